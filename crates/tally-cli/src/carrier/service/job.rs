//! One carrier's work in one round: send, claim, and check the awards.
//!
//! Each step reads what to do from the carrier's directory, so it also continues after a restart.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use tally_protocol::{ItemKind, Timestamp, VerifiedRound};
use tokio::sync::{Mutex, Notify};

use super::Service;
use super::error::ErrorCode;
use super::events::Payload;
use super::registry::ServedCarrier;
use super::round::{Progress, ServedRound, Stage};
use crate::carrier::award_proof::ExportArguments;
use crate::carrier::awards::check_awards;
use crate::carrier::claim::{ClaimOptions, declare_saved_bids};
use crate::carrier::confirmed::{BookChanges, encrypt_unsent_bids};
use crate::carrier::retry::draw_retry_interval;
use crate::carrier::send::{SendOptions, resend_items, send_items};
use crate::carrier::session::{Carrier, Session};
use crate::carrier::status::{STOLEN_KEY_ADVICE, VerdictSummary};
use crate::carrier::submit::summarize_bids;
use crate::exit::ExitStatus;
use crate::lane_errors::{LaneError, LaneErrors};

/// The limits of the interval between attempts while a deadline runs, and afterwards.
const URGENT_RETRY_INTERVALS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(4);
const RETRY_INTERVALS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(300);

pub struct Job {
    service: Arc<Service>,
    round: Arc<ServedRound>,
    carrier: Arc<ServedCarrier>,
    /// A step or a request holds this, so that they queue instead of failing at the directory's lock.
    pub lock: Arc<Mutex<()>>,
    /// Notified when a request may have changed the schedule.
    pub has_changed: Notify,
}

fn create_unavailable_error(message: &str) -> anyhow::Error {
    ExitStatus::Unavailable.attach(anyhow!("{message}"))
}

impl Job {
    pub fn new(
        service: &Arc<Service>,
        round: &Arc<ServedRound>,
        carrier: &Arc<ServedCarrier>,
    ) -> Self {
        Self {
            service: service.clone(),
            round: round.clone(),
            carrier: carrier.clone(),
            lock: Arc::default(),
            has_changed: Notify::new(),
        }
    }

    /// Returns whether `carrier` has saved or scheduled bids in `round`.
    pub fn has_work(carrier: &ServedCarrier, round: &VerifiedRound) -> bool {
        (["bids", "schedule"].iter()).any(|extension| carrier.directory.has_file(round, extension))
    }

    fn append_event(&self, payload: Payload) -> anyhow::Result<()> {
        (self.round.events).append_event(Some(&self.carrier.carrier_id), payload)
    }

    /// Reports the verdicts, once a bid has been sent.
    fn report_bids(&self, session: &Session, carrier: &Carrier) -> anyhow::Result<()> {
        if !(carrier.book.lanes().values()).any(|saved| saved.bid().is_sent()) {
            return Ok(());
        }
        let summary = VerdictSummary::new(session, carrier, ItemKind::Bid, Some(false));
        self.append_event(Payload::Bids(summary))
    }

    /// Sends the scheduled bids if it is time, and otherwise returns that time. It also resends the
    /// bids that have no verdict.
    fn send_bids(
        &self,
        session: &Session,
        close_time: Timestamp,
    ) -> anyhow::Result<Option<Timestamp>> {
        let (directory, output) = (&session.directory, &self.carrier.output);
        let (mut carrier, options) = (session.lock_carrier()?, SendOptions::default());
        let mut send_time = None;
        if let Some(schedule) = directory.read_schedule(&session.round, carrier.key.public_key())? {
            send_time = Some(schedule.send_time.get_time(close_time));
            // The book lacks the schedule's offers only after a crash between the two writes.
            if encrypt_unsent_bids(session, &mut carrier, schedule.offers, output)?
                != BookChanges::default()
            {
                session.save_book(&carrier)?;
            }
        }
        let now = self.service.view.borrow().clock.get_time();
        if send_time.take_if(|time| *time <= now).is_some() {
            send_items(
                session,
                &mut carrier,
                ItemKind::Bid,
                Some(close_time),
                &options,
                output,
            )?;
            directory.remove_schedule(&session.round)?;
        } else {
            resend_items(session, &mut carrier, ItemKind::Bid, &options, output)?;
        }
        if carrier.book.has_duplicates() {
            self.append_event(Payload::Bids(summarize_bids(session, &mut carrier, output)))?;
        }
        self.report_bids(session, &carrier)?;
        match carrier.book.has_undecided_items(ItemKind::Bid) {
            true => Err(create_unavailable_error("some bids have no answer")),
            false => Ok(send_time),
        }
    }

    /// Reports and removes a schedule whose time has passed while the service could not send.
    fn report_missed_schedule(&self, session: &Session) -> anyhow::Result<()> {
        if !session.directory.has_file(&session.round, "schedule") {
            return Ok(());
        }
        let carrier = session.lock_carrier()?;
        let schedule = session
            .directory
            .read_schedule(&session.round, carrier.key.public_key());
        let is_sent =
            |lane| (carrier.book.lanes().get(&lane)).is_some_and(|saved| saved.bid().is_sent());
        let result = schedule.and_then(|schedule| {
            let offers = schedule.iter().flat_map(|schedule| &schedule.offers);
            let errors = (offers.filter(|(lane, _)| !is_sent(*lane)))
                .map(|(lane, _)| LaneError::new(&session.get_lane(*lane).id, "not sent"));
            Ok(LaneErrors::check_list(
                "the round closed before the service could send these bids",
                errors,
            )?)
        });
        if let Err(error) = result {
            self.append_event(Payload::Error(ExitStatus::Failed.attach(error).into()))?;
        }
        session.directory.remove_schedule(&session.round).map(drop)
    }

    fn claim_bids(&self, session: &Session) -> anyhow::Result<()> {
        let options = ClaimOptions::unattended(&SendOptions::default());
        let claimant = declare_saved_bids(session, &options, &self.carrier.output)?;
        let report = claimant.create_report();
        let summary = format!(
            "these bids are from another device, and are not declared. {STOLEN_KEY_ADVICE} If they are \
             yours, run `tally carrier claim --confirm-recovered`"
        );
        let errors = (report.list_unconfirmed_ids()).map(|id| LaneError::new(id, "not confirmed"));
        if let Err(error) = LaneErrors::check_list(&summary, errors) {
            self.append_event(Payload::Error(ExitStatus::Failed.attach(error).into()))?;
        }
        self.report_bids(session, &claimant.carrier)?;
        self.append_event(Payload::Claims(report.claims))?;
        match report.exit_status {
            ExitStatus::Unavailable => Err(create_unavailable_error(
                "some declarations have no answer, or bids from other devices may be missing",
            )),
            _ => Ok(()),
        }
    }

    fn report_awards(&self, session: &Session) -> anyhow::Result<()> {
        let report = check_awards(session, &ExportArguments::default(), &self.carrier.output)?;
        self.report_bids(session, &session.read_carrier()?)?;
        match report.exit_status {
            ExitStatus::Unavailable => Err(create_unavailable_error(&report.conclusion)),
            _ => self.append_event(Payload::Awards(report)),
        }
    }

    /// Does what is due at `progress`, and returns the time of the next step if it has one.
    fn run_step(&self, progress: Progress) -> anyhow::Result<Option<Timestamp>> {
        let session = self
            .round
            .create_session(&self.service, &self.carrier.directory);
        if progress.stage == Stage::Cancelled || !Self::has_work(&self.carrier, &session.round) {
            return Ok(None);
        }
        if progress.stage <= Stage::Closing {
            return self.send_bids(&session, progress.close_time);
        }
        self.report_missed_schedule(&session)?;
        match progress.stage {
            Stage::Claiming => self.claim_bids(&session)?,
            Stage::Awarded => self.report_awards(&session)?,
            _ => {}
        }
        Ok(None)
    }

    /// Does [`Self::run_step`], and reports its error unless that has the code `last_code`.
    async fn try_step(
        self: &Arc<Self>,
        progress: Progress,
        last_code: Option<ErrorCode>,
    ) -> Result<Option<Timestamp>, ErrorCode> {
        let (_guard, job) = (self.lock.lock().await, self.clone());
        let error = match self
            .service
            .run_blocking(move |_| job.run_step(progress))
            .await
        {
            Ok(send_time) => return Ok(send_time),
            Err(error) => error,
        };
        let (code, job) = (error.code, self.clone());
        if last_code != Some(code) {
            let report_error = move |_: &_| {
                let result = job.append_event(Payload::Error(error.clone()));
                job.carrier
                    .output
                    .print_message(&format!("Warning: {}", error.message));
                result
            };
            _ = self.service.run_blocking(report_error).await;
        }
        Err(code)
    }

    /// Runs a step after each change and at each send time, and repeats it after an error.
    pub async fn run(self: Arc<Self>) {
        let mut receiver = self.round.progress.subscribe();
        _ = receiver.wait_for(Option::is_some).await;
        let mut failure: Option<(ErrorCode, Instant)> = None;
        loop {
            let Some(progress) = *receiver.borrow_and_update() else {
                return;
            };
            let result = self.try_step(progress, failure.map(|(code, _)| code)).await;
            if progress.stage >= Stage::Awarded && matches!(result, Ok(_) | Err(ErrorCode::Failed))
            {
                return;
            }
            let failed_at = failure.map_or_else(Instant::now, |(_, time)| time);
            failure = result.err().map(|code| (code, failed_at));
            let (clock, intervals) = (
                self.service.view.borrow().clock,
                match progress.stage {
                    Stage::Ended | Stage::Awarded => RETRY_INTERVALS,
                    _ => URGENT_RETRY_INTERVALS,
                },
            );
            let wait_for_step = async {
                match result {
                    Ok(None) => std::future::pending().await,
                    Ok(Some(send_time)) => clock.sleep_until(send_time).await,
                    Err(_) => tokio::time::sleep(draw_retry_interval(failed_at, intervals)).await,
                }
            };
            tokio::select! {
                () = wait_for_step => {}
                _ = receiver.changed() => failure = None,
                () = self.has_changed.notified() => failure = None,
            }
        }
    }
}

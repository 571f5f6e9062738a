//! One carrier's work in one round: send, claim, and check the awards.
//!
//! Each step reads what to do from the carrier's directory, so it also continues after a restart.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use tally_client::Report;
use tally_protocol::{ItemKind, Timestamp, VerifiedRound};
use tokio::sync::{Mutex, Notify};

use super::Service;
use super::error::{ErrorCode, ServiceError};
use super::events::Payload;
use super::registry::ServedCarrier;
use super::round::{Progress, ServedRound, Stage};
use crate::carrier::award_proof::ExportArguments;
use crate::carrier::awards::check_awards;
use crate::carrier::claim::{ClaimOptions, declare_saved_bids};
use crate::carrier::confirmed::{BookChanges, encrypt_unsent_bids};
use crate::carrier::retry::draw_retry_interval;
use crate::carrier::send::{Delivery, SendOptions, save_verdicts};
use crate::carrier::session::{Carrier, Session};
use crate::carrier::status::{STOLEN_KEY_ADVICE, VerdictSummary};
use crate::carrier::submit::summarize_bids;
use crate::exit::ExitStatus;
use crate::lane_errors::{LaneError, LaneErrors};

/// The limits of the interval between attempts while a deadline runs, and afterwards.
const URGENT_RETRY_INTERVALS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(4);
const RETRY_INTERVALS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(300);

/// The steps that run at once. They reuse their threads, which are costly to start: `journal/carrier-service.md`.
pub const STEP_PERMIT_COUNT: usize = 64;
/// A step that takes longer goes on without its permit, so that slow carriers cannot block the others.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// A carrier's locked state while its bids are sent.
struct Sending {
    session: Session,
    carrier: Carrier,
    delivery: Option<Delivery>,
    /// The time of the scheduled bids, unless `delivery` has them.
    send_time: Option<Timestamp>,
}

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

    /// Returns the carrier's session, unless it has no bids.
    fn create_session(&self) -> Option<Session> {
        Self::has_work(&self.carrier, self.round.get_terms()).then(|| {
            self.round
                .create_session(&self.service, &self.carrier.directory)
        })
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

    /// Locks the carrier's state, and releases the scheduled bids if it is time. Bids without a verdict
    /// are released again in any case.
    fn start_sending(&self, close_time: Timestamp) -> anyhow::Result<Option<Sending>> {
        let Some(session) = self.create_session() else {
            return Ok(None);
        };
        let (mut carrier, options) = (session.lock_carrier()?, SendOptions::default());
        let schedule =
            (session.directory).read_schedule(&session.round, carrier.key.public_key())?;
        let mut send_time = None;
        if let Some(schedule) = schedule {
            send_time = Some(schedule.send_time.get_time(close_time));
            let changes = encrypt_unsent_bids(
                &session,
                &mut carrier,
                schedule.offers,
                &self.carrier.output,
            )?;
            // The book lacks the schedule's offers only after a crash between the two writes.
            if changes != BookChanges::default() {
                session.save_book(&carrier)?;
            }
        }
        let (now, kind) = (self.service.view.borrow().clock.get_time(), ItemKind::Bid);
        let delivery = if send_time.take_if(|time| *time <= now).is_some() {
            let delivery =
                Delivery::release_items(&session, &mut carrier, kind, Some(close_time), &options)?;
            session.directory.remove_schedule(&session.round)?;
            delivery
        } else {
            Delivery::resume_items(&session, &mut carrier, kind, |_| true, &options)?
        };
        Ok(Some(Sending {
            session,
            carrier,
            delivery,
            send_time,
        }))
    }

    /// Saves and reports the verdicts of `reports`, and returns the time of the bids that are still unsent.
    fn finish_sending(
        &self,
        sending: Sending,
        reports: &[Report],
    ) -> anyhow::Result<Option<Timestamp>> {
        let Sending {
            session,
            mut carrier,
            send_time,
            ..
        } = sending;
        let output = &self.carrier.output;
        if !reports.is_empty() {
            save_verdicts(&session, &mut carrier, ItemKind::Bid, reports, output)?;
        }
        if carrier.book.has_duplicates() {
            self.append_event(Payload::Bids(summarize_bids(
                &session,
                &mut carrier,
                output,
            )))?;
        }
        self.report_bids(&session, &carrier)?;
        match carrier.book.has_undecided_items(ItemKind::Bid) {
            true => Err(create_unavailable_error("some bids have no answer")),
            false => Ok(send_time),
        }
    }

    /// All carriers may send at the same time, so the wait for the verdicts takes no thread.
    async fn send_bids(
        self: &Arc<Self>,
        close_time: Timestamp,
    ) -> Result<Option<Timestamp>, ServiceError> {
        let Some(mut sending) = self
            .run_queued(move |job| job.start_sending(close_time))
            .await?
        else {
            return Ok(None);
        };
        let reports = match sending.delivery.take() {
            Some(delivery) => {
                delivery
                    .send_submissions(&sending.session.client, || ())
                    .await
            }
            None => Vec::new(),
        };
        self.run_queued(move |job| job.finish_sending(sending, &reports))
            .await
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

    /// Does what is due at a `stage` after the close.
    fn run_later_step(&self, stage: Stage) -> anyhow::Result<()> {
        let Some(session) = self.create_session() else {
            return Ok(());
        };
        self.report_missed_schedule(&session)?;
        match stage {
            Stage::Claiming => self.claim_bids(&session),
            Stage::Awarded => self.report_awards(&session),
            _ => Ok(()),
        }
    }

    /// Runs `step` on a thread, after the steps that other jobs have queued before.
    async fn run_queued<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let (permit, job) = (self.service.step_permits.acquire().await, self.clone());
        let mut result = pin!(self.service.run_blocking(move |_| step(&job)));
        if let Ok(result) = tokio::time::timeout(PERMIT_TIMEOUT, &mut result).await {
            return result;
        }
        drop(permit);
        result.await
    }

    /// Does what is due at `progress`, and returns the time of the next step if it has one. It reports an
    /// error unless that has the code `last_code`.
    async fn run_step(
        self: &Arc<Self>,
        Progress { stage, close_time }: Progress,
        last_code: Option<ErrorCode>,
    ) -> Result<Option<Timestamp>, ErrorCode> {
        let _guard = self.lock.lock().await;
        let result = match stage {
            Stage::Bidding | Stage::Closing => self.send_bids(close_time).await,
            Stage::Cancelled => Ok(None),
            _ => (self.run_queued(move |job| job.run_later_step(stage)).await).map(|()| None),
        };
        let error = match result {
            Ok(send_time) => return Ok(send_time),
            Err(error) => error,
        };
        let code = error.code;
        if last_code != Some(code) {
            let report_error = move |job: &Self| {
                let message = format!("Warning: {}.", error.message);
                let result = job.append_event(Payload::Error(error));
                job.carrier.output.print_message(&message);
                result
            };
            _ = self.run_queued(report_error).await;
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
            let result = self.run_step(progress, failure.map(|(code, _)| code)).await;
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

//! One carrier's work in one round: send, claim, and check the awards.
//!
//! Each step reads what to do from the carrier's directory, so it also continues after a restart.

use std::fs::File;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures_util::future::OptionFuture;
use tally_client::Report;
use tally_protocol::{ItemKind, Timestamp, VerifiedRound};
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinHandle;

use super::error::{ErrorCode, ServiceError};
use super::events::{Payload, Stage};
use super::registry::ServedCarrier;
use super::round::{Progress, ServedRound};
use super::{Service, lock_mutex};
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

/// A [`Delivery`] in flight. It has every bid of the carrier that was sent and has no verdict.
struct Transfer {
    reports: JoinHandle<Vec<Report>>,
    /// Keeps the commands from signing the bids again before their verdicts are saved.
    directory_lock: Arc<File>,
}

/// What a job waits for while the round takes bids.
#[derive(Default)]
struct Pending {
    transfer: Option<Transfer>,
    /// The time of the scheduled bids.
    send_time: Option<Timestamp>,
}

pub struct Job {
    service: Arc<Service>,
    round: Arc<ServedRound>,
    carrier: Arc<ServedCarrier>,
    /// A step or a request holds this, while it changes the carrier's files. A transfer does not.
    pub lock: Arc<Mutex<()>>,
    directory_lock: std::sync::Mutex<Weak<File>>,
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
            directory_lock: std::sync::Mutex::default(),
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

    /// Returns the lock of the carrier's directory, which the holder of [`Self::lock`] shares with a transfer.
    pub fn lock_directory(&self) -> anyhow::Result<Arc<File>> {
        let mut shared = lock_mutex(&self.directory_lock);
        let lock = match shared.upgrade() {
            Some(lock) => lock,
            None => Arc::new(self.carrier.directory.lock()?),
        };
        *shared = Arc::downgrade(&lock);
        Ok(lock)
    }

    /// Starts to send the scheduled bids if it is time. Otherwise it resends the bids without a verdict,
    /// unless the job `has_transfer` for them. All carriers may send at once, so a transfer takes no thread.
    fn start_sending(&self, close_time: Timestamp, has_transfer: bool) -> anyhow::Result<Pending> {
        let Some(session) = self.create_session() else {
            return Ok(Pending::default());
        };
        let (directory_lock, options) = (self.lock_directory()?, SendOptions::default());
        let mut carrier = session.read_locked_carrier(directory_lock.clone())?;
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
        } else if has_transfer {
            None
        } else {
            Delivery::resume_items(&session, &mut carrier, kind, |_| true, &options)?
        };
        // A crash may have followed the verdicts. The schedule stands even if this fails.
        if delivery.is_none()
            && !has_transfer
            && let Err(error) = self.report_bids(&session, &carrier)
        {
            (self.carrier.output).print_message(&format!("Warning: {error:#}."));
        }
        let transfer = delivery.map(|delivery| {
            let client = session.client.clone();
            let send = async move { delivery.send_submissions(&client, || ()).await };
            Transfer {
                reports: session.runtime.spawn(send),
                directory_lock,
            }
        });
        Ok(Pending {
            transfer,
            send_time,
        })
    }

    /// Saves and reports the verdicts of a transfer that held `directory_lock`.
    fn finish_sending(&self, reports: &[Report], directory_lock: Arc<File>) -> anyhow::Result<()> {
        let session = self
            .round
            .create_session(&self.service, &self.carrier.directory);
        let (mut carrier, output) = (
            session.read_locked_carrier(directory_lock)?,
            &self.carrier.output,
        );
        save_verdicts(&session, &mut carrier, ItemKind::Bid, reports, output)?;
        // Getting the bids that count takes requests, which must not delay scheduled bids.
        if carrier.book.has_duplicates() && !carrier.book.has_unsent_bids() {
            self.append_event(Payload::Bids(summarize_bids(
                &session,
                &mut carrier,
                output,
            )))?;
        }
        self.report_bids(&session, &carrier)?;
        match carrier.book.has_undecided_items(ItemKind::Bid) {
            true => Err(create_unavailable_error("some bids have no answer")),
            false => Ok(()),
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

    /// Runs `step` on a thread, under [`Self::lock`], after the steps that other jobs have queued before.
    async fn run_queued<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let _guard = self.lock.lock().await;
        let (permit, job) = (self.service.step_permits.acquire().await, self.clone());
        let mut result = pin!(self.service.run_blocking(move |_| step(&job)));
        if let Ok(result) = tokio::time::timeout(PERMIT_TIMEOUT, &mut result).await {
            return result;
        }
        drop(permit);
        result.await
    }

    /// Does what is due at `progress`, and updates `pending`.
    async fn run_step(
        self: &Arc<Self>,
        progress: Progress,
        pending: &mut Pending,
    ) -> Result<(), ServiceError> {
        let (Progress { stage, close_time }, has_transfer) = (progress, pending.transfer.is_some());
        pending.send_time = None;
        if stage > Stage::Closing {
            return match has_transfer || stage == Stage::Cancelled {
                true => Ok(()),
                false => self.run_queued(move |job| job.run_later_step(stage)).await,
            };
        }
        let started = self
            .run_queued(move |job| job.start_sending(close_time, has_transfer))
            .await?;
        pending.send_time = started.send_time;
        // An earlier transfer goes on uploading, and the new one gets the verdicts of both.
        pending.transfer = started.transfer.or(pending.transfer.take());
        Ok(())
    }

    async fn report_error(self: &Arc<Self>, error: ServiceError) {
        let report = move |job: &Self| {
            let message = format!("Warning: {}.", error.message);
            let result = job.append_event(Payload::Error(error));
            job.carrier.output.print_message(&message);
            result
        };
        _ = self.run_queued(report).await;
    }

    /// Runs a step after each change and at each send time, and repeats it after an error.
    pub async fn run(self: Arc<Self>) {
        let mut receiver = self.round.progress.subscribe();
        _ = receiver.wait_for(Option::is_some).await;
        let (mut pending, mut failure) = (Pending::default(), None::<(ErrorCode, Instant)>);
        while let Some(progress) = { *receiver.borrow_and_update() } {
            let mut result = self.run_step(progress, &mut pending).await;
            loop {
                let code = result.as_ref().err().map(|error| error.code);
                let failed_at = failure.map_or_else(Instant::now, |(_, time)| time);
                match result {
                    Err(error) => {
                        let last = failure.replace((error.code, failed_at));
                        if last.map(|(code, _)| code) != code {
                            self.report_error(error).await;
                        }
                    }
                    Ok(()) if pending.transfer.is_none() => failure = None,
                    Ok(()) => {}
                }
                let is_final = matches!(code, None | Some(ErrorCode::Failed));
                if progress.stage >= Stage::Awarded && pending.transfer.is_none() && is_final {
                    return;
                }
                let intervals = match progress.stage {
                    Stage::Ended | Stage::Awarded => RETRY_INTERVALS,
                    _ => URGENT_RETRY_INTERVALS,
                };
                let clock = self.service.view.borrow().clock;
                let send_time =
                    OptionFuture::from(pending.send_time.map(|time| clock.sleep_until(time)));
                let transfer = OptionFuture::from(
                    pending
                        .transfer
                        .as_mut()
                        .map(|transfer| &mut transfer.reports),
                );
                let reports = tokio::select! {
                    Some(reports) = transfer => reports.unwrap_or_default(),
                    Some(()) = send_time => break,
                    () = tokio::time::sleep(draw_retry_interval(failed_at, intervals)), if code.is_some() => break,
                    () = self.has_changed.notified() => break,
                    _ = receiver.changed() => {
                        failure = None;
                        break;
                    }
                };
                let Some(Transfer { directory_lock, .. }) = pending.transfer.take() else {
                    break;
                };
                result = self
                    .run_queued(move |job| job.finish_sending(&reports, directory_lock))
                    .await;
                // The step of a later stage has waited for the transfer, and gets the missing verdicts.
                if progress.stage > Stage::Closing {
                    break;
                }
            }
        }
    }
}

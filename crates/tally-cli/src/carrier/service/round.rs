//! Follows one round to its awards, and tells its jobs how far it is.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tally_protocol::api::Phase;
use tally_protocol::{LaneIndex, Timestamp, VerifiedRound};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::events::{self, EventLog, Payload, RoundState, Stage};
use super::job::Job;
use super::registry::ServedCarrier;
use super::{Service, lock_mutex};
use crate::carrier::directory::Directory;
use crate::carrier::progress::get_close_time;
use crate::carrier::retry::draw_retry_interval;
use crate::carrier::session::Session;
use crate::round::list_lane_ids;

pub const FINISHED_EXTENSION: &str = "finished";
/// The limits of the interval at which an ended round is checked for the exchange's awards.
const AWARD_POLL_INTERVALS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(60);

/// What a job's next step depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub stage: Stage,
    pub close_time: Timestamp,
}

pub struct ServedRound {
    /// The session of the service's own directory.
    session: Session,
    pub lane_indices: HashMap<String, LaneIndex>,
    pub events: EventLog,
    /// `None` until the committee has answered.
    pub progress: watch::Sender<Option<Progress>>,
    jobs: Mutex<HashMap<String, Arc<Job>>>,
    tasks: Mutex<Vec<JoinHandle<()>>>,
}

impl ServedRound {
    /// Opens the round of `session`, and follows it unless it is finished.
    pub fn start(service: &Arc<Service>, session: Session) -> anyhow::Result<Arc<Self>> {
        let (directory, terms) = (&session.directory, &session.round);
        if !directory.has_file(terms, events::EXTENSION) {
            directory.save_file(terms, events::EXTENSION, &[])?;
        }
        let lane_ids = terms.manifest().lanes.iter().map(|lane| lane.id.clone());
        let events_path =
            directory.get_round_path(terms.committee(), terms.id(), events::EXTENSION);
        let round = Arc::new(Self {
            lane_indices: lane_ids.zip((0..).map(LaneIndex)).collect(),
            events: EventLog::open(events_path)?,
            progress: watch::Sender::default(),
            jobs: Mutex::default(),
            tasks: Mutex::default(),
            session,
        });
        if !round.is_finished() {
            let (service, round) = (service.clone(), round.clone());
            std::thread::Builder::new().spawn(move || round.follow_round(&service))?;
        }
        Ok(round)
    }

    pub fn get_terms(&self) -> &VerifiedRound {
        &self.session.round
    }

    pub fn is_finished(&self) -> bool {
        (self.session.directory).has_file(self.get_terms(), FINISHED_EXTENSION)
    }

    /// Returns a session for the carrier's `directory`, with the committee's last status.
    pub fn create_session(&self, service: &Service, directory: &Directory) -> Session {
        let view = service.view.borrow().clone();
        Session {
            client: service.get_client(),
            directory: directory.clone(),
            status: view.status,
            withdrawn_lanes: view.withdrawn_lanes,
            ..self.session.clone()
        }
    }

    /// Returns the session of the service's own directory, with the committee's last status.
    pub fn get_session(&self, service: &Service) -> Session {
        self.create_session(service, &self.session.directory)
    }

    /// Returns the job of `carrier`, which the first call starts.
    pub fn start_job(
        self: &Arc<Self>,
        service: &Arc<Service>,
        carrier: &Arc<ServedCarrier>,
    ) -> Arc<Job> {
        let mut jobs = lock_mutex(&self.jobs);
        let job = jobs.entry(carrier.carrier_id.clone()).or_insert_with(|| {
            let job = Arc::new(Job::new(service, self, carrier));
            lock_mutex(&self.tasks).push(service.runtime.spawn(job.clone().run()));
            job
        });
        job.clone()
    }

    /// Publishes `stage`. If that is new, it starts a job for each carrier with bids, also from commands.
    fn publish_stage(self: &Arc<Self>, service: &Arc<Service>, session: &Session, stage: Stage) {
        let status = session.status.filter(|_| stage < Stage::Ended);
        let state = RoundState {
            stage,
            close_time: status.and_then(|status| status.close_time),
            is_held: status.is_some_and(|status| status.is_held),
            claim_deadline: status.and_then(|status| status.claim_deadline),
            withdrawn_lanes: status.map_or_else(Vec::new, |_| {
                list_lane_ids(session.round.manifest(), &session.withdrawn_lanes)
            }),
        };
        let mut result = self.events.append_event(None, Payload::Round(state));
        let progress = Some(Progress {
            stage,
            close_time: get_close_time(session),
        });
        if self
            .progress
            .send_if_modified(|last| std::mem::replace(last, progress) != progress)
        {
            result = result.and(service.registry.scan_directories());
            for carrier in service.registry.list_carriers() {
                if Job::has_work(&carrier, self.get_terms()) {
                    self.start_job(service, &carrier);
                }
            }
        }
        if let Err(error) = result {
            service
                .output
                .print_message(&format!("Warning: {error:#}."));
        }
    }

    /// Publishes each stage for as long as the round is the committee's current one.
    fn follow_phases(self: &Arc<Self>, service: &Arc<Service>) {
        let (id, mut views) = (self.get_terms().id(), service.view.subscribe());
        loop {
            let session = self.get_session(service);
            let stage = match session.status.filter(|status| status.round >= id) {
                None => None,
                Some(status) if status.round > id => return,
                Some(status) => match status.phase {
                    Phase::AwaitingManifest | Phase::KeyGeneration => None,
                    Phase::Bidding => Some(Stage::Bidding),
                    Phase::Closing => Some(Stage::Closing),
                    Phase::Decrypting => Some(Stage::Decrypting),
                    Phase::Claiming => Some(Stage::Claiming),
                    Phase::Concluding => Some(Stage::Ended),
                    Phase::Cancelled => return,
                },
            };
            if stage == Some(Stage::Claiming) {
                // This fills the cache that the jobs share. Without it, each downloads the result.
                _ = session.get_summaries();
            }
            stage.inspect(|stage| self.publish_stage(service, &session, *stage));
            _ = service.runtime.block_on(views.changed());
        }
    }

    /// Returns the last stage. The exchange may take days, so one poll serves all carriers.
    fn wait_for_awards(self: &Arc<Self>, service: &Arc<Service>) -> Stage {
        let started_at = Instant::now();
        loop {
            let session = self.get_session(service);
            let is_cancelled = session.fetch_cancellation();
            if is_cancelled == Some(true) {
                return Stage::Cancelled;
            }
            self.publish_stage(service, &session, Stage::Ended);
            // The exchange posts this after the notices. It is only a hint: each job checks its own.
            let request =
                (session.client).get_document(session.round.id(), "awards", None, |_| Ok(()));
            match service.runtime.block_on(request) {
                Err(error) if !error.is_final(session.client.committee()) => {}
                _ if is_cancelled.is_none() => {}
                _ => {
                    _ = (session.get_summaries(), session.get_overview());
                    return Stage::Awarded;
                }
            }
            std::thread::sleep(draw_retry_interval(started_at, AWARD_POLL_INTERVALS));
        }
    }

    fn follow_round(self: &Arc<Self>, service: &Arc<Service>) {
        self.follow_phases(service);
        let stage = self.wait_for_awards(service);
        self.publish_stage(service, &self.get_session(service), stage);
        let tasks = std::mem::take(&mut *lock_mutex(&self.tasks));
        service
            .runtime
            .block_on(futures_util::future::join_all(tasks));
        lock_mutex(&self.jobs).clear();
        let result = (self.events.append_event(None, Payload::Finished)).and_then(|()| {
            (self.session.directory).save_file(self.get_terms(), FINISHED_EXTENSION, &[])
        });
        if let Err(error) = result {
            service
                .output
                .print_message(&format!("Warning: {error:#}."));
        }
    }
}

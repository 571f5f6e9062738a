//! Turns admitted submissions into batches (`docs/spec/replication.md`, section 2).
//!
//! A node screens its bids before it broadcasts them, so that an invalid one costs one node and not
//! all. Screening only saves work, and must not make a bid late. So what is not screened in
//! time is published as it is, and so is everything that still waits when admission ends. See
//! `journal/entry-screening.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, ItemKind};

use super::Environment;
use super::certifier::ArrivalCertifier;
use super::duplicates::Duplicates;
use super::queue::{Admitted, Position, Queue};
use super::screening::{Screened, screen_group};
use super::uncounted::OmissionLog;
use crate::context::PATH_TARGET;
use crate::execution::Omission;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{Batch, BatchId};

/// Submissions that arrive within this time of the last group share the next one.
const GROUP_INTERVAL: Duration = Duration::from_millis(50);
/// A group whose screening takes longer is published unscreened, as are those behind it. So is one
/// that still waits for a worker this long after its virtual time.
const SCREENING_TIMEOUT: Duration = Duration::from_millis(400);
/// A queue of this many bytes overflows into unscreened batches, or declines if it is the penalized
/// one. What waits when admission ends has to be synced within the grace period.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The most items of penalized carriers that wait for screening.
const MAX_PENALIZED_ITEMS: usize = 512;
/// What screening one of them may take. Every node would have to check one that left unscreened, so
/// the queue holds only what can be screened before admission ends.
const PENALIZED_ITEM_TIME: Duration = Duration::from_millis(2);

struct RunningJob {
    position: Position,
    started_at: Duration,
    /// `None` once the group has been published unscreened.
    group: Option<Arc<[Admitted]>>,
}

#[derive(Default)]
pub(super) struct Batcher {
    pub certifier: ArrivalCertifier,
    queue: Queue,
    next_group: Duration,
    jobs: BTreeMap<u64, RunningJob>,
    job_count: u64,
    /// The batch of each submission that is stored here, from any entry node.
    stored_submissions: BTreeMap<Digest, BatchId>,
    /// The same for those that this node has published, whole or in part.
    own_batches: BTreeMap<Digest, BatchId>,
    duplicates: Duplicates,
    omissions: BTreeMap<ItemId, Omission>,
    has_new_omissions: bool,
    omission_log: OmissionLog,
    /// The items that have joined the queue since it last had to wait for a worker, or was empty.
    unlogged_ids: Vec<ItemId>,
}

impl Batcher {
    /// Stores and spreads the `batch` of a group, which has a `position` if it was in the queue.
    pub fn publish_batch(
        &mut self,
        environment: &mut Environment,
        position: Option<Position>,
        group: &[Admitted],
        batch: Batch,
    ) {
        (self.own_batches).extend(
            group
                .iter()
                .map(|entry| (entry.submission.id(), batch.id())),
        );
        for entry in group {
            tracing::debug!(target: PATH_TARGET, submission = %entry.submission.id(), batch = %batch.id().digest, "published");
        }
        self.certifier.add_batch(environment.context, &batch, group);
        let delay = position.map_or(Duration::ZERO, |position| match position.is_penalized {
            true => Duration::MAX,
            false => (position.virtual_time).saturating_sub(environment.context.now.monotonic),
        });
        (environment.mempool).publish_batch(
            environment.context,
            &environment.close,
            environment.peers,
            batch,
            delay,
        );
    }

    fn publish_unscreened(
        &mut self,
        environment: &mut Environment,
        position: Position,
        group: &[Admitted],
    ) {
        if let Some(first) = group.first() {
            let submissions = group.iter().map(|admitted| admitted.submission.clone());
            let batch =
                Batch::from_submissions(first.submission.header().kind, submissions.collect());
            let batch = (environment.mempool).assign_origin(environment.context, batch);
            self.publish_batch(environment, Some(position), group, batch);
        }
    }

    /// Returns whether the disk has lost the batch in which this node published a submission, once.
    pub fn take_lost(&mut self, mempool: &Mempool, submission_id: &Digest) -> bool {
        let is_lost = |id| !mempool.contains(id) && !mempool.availability.is_settled(id);
        self.own_batches.get(submission_id).is_some_and(is_lost)
            && self.own_batches.remove(submission_id).is_some()
    }

    /// Notes a synced batch, so that a resend of its submissions is not broadcast again.
    pub fn index_batch(&mut self, mempool: &mut Mempool, batch: &Batch) {
        mempool.add_copy(batch, |id| self.stored_submissions.get(id).copied());
        let complete = batch
            .submissions()
            .iter()
            .filter(|entry| entry.is_complete());
        (self.stored_submissions).extend(complete.map(|entry| (entry.id(), batch.id())));
    }

    /// Returns the synced batch with this submission. A client that fails over resends what another
    /// node has usually spread already, and this node's acknowledgement then announces it too.
    pub fn find_batch(&self, mempool: &Mempool, submission_id: &Digest) -> Option<BatchId> {
        let id = self.stored_submissions.get(submission_id)?;
        (mempool.contains(id) || mempool.availability.is_settled(id)).then_some(*id)
    }

    /// Checks that the queue has room for a submission of `carrier`, `time_left` before admission ends.
    /// It always has unless the carrier is penalized.
    pub fn check_penalty(
        &self,
        carrier: CarrierIndex,
        time_left: Duration,
    ) -> Result<(), ApiError> {
        let item_count = self.count_penalized_items();
        if !self.queue.is_penalized(carrier)
            || item_count < MAX_PENALIZED_ITEMS
                && PENALIZED_ITEM_TIME * item_count as u32 <= time_left
                && self.queue.get_size(true).byte_count < MAX_QUEUED_BYTES
        {
            return Ok(());
        }
        let message = format!(
            "most of the carrier's bids were invalid or duplicates, and {item_count} bids of such carriers wait to be checked"
        );
        Err(ApiError::new(ErrorCode::QuotaExceeded, message))
    }

    fn count_penalized_items(&self) -> usize {
        let jobs = self.jobs.values().filter(|job| job.position.is_penalized);
        let running = jobs.flat_map(|job| job.group.as_deref().unwrap_or_default());
        let running_count: usize = running.map(|entry| entry.submission.items().len()).sum();
        self.queue.get_size(true).item_count + running_count
    }

    pub fn push_submission(&mut self, environment: &Environment, admitted: Admitted) {
        let submission = &admitted.submission;
        if (self.find_batch(environment.mempool, &submission.id())).is_some() {
            return;
        }
        let item_count = submission.items().len();
        tracing::debug!(target: PATH_TARGET, submission = %submission.id(), carrier = admitted.carrier.0, item_count, "admitted");
        let duplicates = submission.items().filter(|(id, item)| {
            submission.header().kind == ItemKind::Bid
                && (self.duplicates).is_duplicate(environment, admitted.carrier, item.lane, id)
        });
        let (now, duplicate_count) = (environment.context.now.monotonic, duplicates.count());
        let ids = submission.header().item_ids.clone();
        match (self.queue.push_submission(now, admitted, duplicate_count)).is_penalized {
            // Its screening has no timeout.
            true => ids.into_iter().for_each(|id| self.omission_log.push(id)),
            false => self.unlogged_ids.extend(ids),
        }
    }

    /// Returns why this node left item `id` out of its batches.
    pub fn get_omission(&self, id: &ItemId) -> Option<Omission> {
        self.omissions.get(id).copied()
    }

    /// Returns whether an item has been omitted since the last call.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_new_omissions)
    }

    pub fn handle_screened(&mut self, environment: &mut Environment, screened: Screened) {
        for (carrier, lane, id, omission) in screened.bids {
            self.queue.count_screened_bid(carrier, omission.is_some());
            if let Some(omission) = omission {
                if matches!(omission, Omission::Duplicate(..)) {
                    self.omission_log.push(id);
                }
                self.omissions.insert(id, omission);
                self.has_new_omissions = true;
            } else {
                self.duplicates.add_published(carrier, lane, id);
            }
        }
        let job = self.jobs.remove(&screened.job_number);
        if let (
            Some(RunningJob {
                position,
                group: Some(group),
                ..
            }),
            Some(batch),
        ) = (job, screened.batch)
        {
            let batch = (environment.mempool).assign_origin(environment.context, batch);
            if !environment.mempool.contains(&batch.id()) {
                (environment.execution).add_screened_bids(batch.id(), screened.kept_bids);
            }
            self.publish_batch(environment, Some(position), &group, batch);
        }
    }

    /// Starts the screening jobs that are due, and publishes what cannot wait for one.
    pub fn publish_batches(&mut self, environment: &mut Environment) {
        self.take_due_groups(environment);
        if self.queue.get_size(false).is_full_group() {
            (environment.execution).yield_to_screening(environment.context);
        }
        let is_due = environment.context.now.monotonic >= self.next_group
            || self.queue.get_size(false).is_full_group();
        if self.queue.get_size(false).item_count == 0 {
            self.unlogged_ids.clear();
        } else if is_due {
            // The wait for a worker has no bound, and a crash during it must not make a bid `late`.
            (self.unlogged_ids.drain(..)).for_each(|id| self.omission_log.push(id));
        }
        self.omission_log.flush_omissions(environment.context);
        let find_batch = |id: &Digest| self.stored_submissions.get(id).copied();
        (environment.mempool).supersede_batches(&environment.close, find_batch);
    }

    fn take_due_groups(&mut self, environment: &mut Environment) {
        let now = environment.context.now.monotonic;
        let admission_end = now + environment.close.admission_time_left();
        let mut overdue = Vec::new();
        for job in self.jobs.values_mut() {
            let deadline = match job.position.is_penalized {
                true => admission_end,
                false => admission_end.min(job.started_at + SCREENING_TIMEOUT),
            };
            let context = &mut *environment.context;
            let is_overdue = |_: &mut _| context.poll_deadline(Timer::ScreeningTimeout, deadline);
            overdue.extend(
                job.group
                    .take_if(is_overdue)
                    .map(|group| (job.position, group)),
            );
        }
        for (position, group) in overdue {
            self.publish_unscreened(environment, position, &group);
        }
        while let Some(position) = self.queue.get_first_position() {
            let start_time = self.get_start_time(environment, position, admission_end);
            let context = &mut *environment.context;
            let is_same_class =
                |job: &&RunningJob| job.position.is_penalized == position.is_penalized;
            let jobs = self.jobs.values().filter(is_same_class);
            let screening_end = match position.is_penalized {
                true => admission_end,
                false if self.queue.get_size(false).byte_count >= MAX_QUEUED_BYTES => now,
                false => admission_end.min(position.virtual_time + SCREENING_TIMEOUT),
            };
            let may_screen = !context.poll_deadline(Timer::ScreeningTimeout, screening_end)
                && jobs.clone().all(|job| job.group.is_some());
            let max_job_count = match position.is_penalized {
                true => context.worker_count().div_ceil(2),
                false => context.worker_count().max(2),
            };
            if !context.poll_deadline(Timer::Screening, start_time.min(admission_end))
                || may_screen && jobs.count() >= max_job_count
            {
                return;
            }
            if !position.is_penalized {
                self.next_group = now + GROUP_INTERVAL;
            }
            let mut group = self.queue.take_group(position);
            group.retain(|entry| {
                self.find_batch(environment.mempool, &entry.submission.id())
                    .is_none()
            });
            let is_bid = |first: &Admitted| first.submission.header().kind == ItemKind::Bid;
            if may_screen && group.first().is_some_and(is_bid) {
                self.start_job(environment, position, group.into());
            } else {
                self.publish_unscreened(environment, position, &group);
            }
        }
    }

    /// Returns when the group that starts at `position` may leave the queue.
    fn get_start_time(
        &self,
        environment: &Environment,
        position: Position,
        admission_end: Duration,
    ) -> Duration {
        if !position.is_penalized && !self.queue.get_size(false).is_full_group() {
            self.next_group
        } else if position.is_penalized
            && environment.execution.are_workers_busy(environment.context)
        {
            admission_end.saturating_sub(PENALIZED_ITEM_TIME * self.count_penalized_items() as u32)
        } else {
            Duration::ZERO
        }
    }

    fn start_job(
        &mut self,
        environment: &mut Environment,
        position: Position,
        group: Arc<[Admitted]>,
    ) {
        let round = Arc::clone(environment.round.expect("admission needs the round"));
        let mut statuses = Vec::new();
        for admitted in group.iter() {
            statuses.extend(admitted.submission.items().map(|(id, item)| {
                (self.duplicates).classify_bid(environment, admitted.carrier, item.lane, &id)
            }));
        }
        let context = &mut *environment.context;
        self.job_count += 1;
        let (job_number, started_at) = (self.job_count, context.now.monotonic);
        let job = RunningJob {
            position,
            started_at,
            group: Some(group.clone()),
        };
        self.jobs.insert(job_number, job);
        context.schedule(Timer::ScreeningTimeout, SCREENING_TIMEOUT);
        context.run_urgent_job("screen_bids", move |_, rng| {
            screen_group(&round, job_number, &group, &statuses, rng)
        });
    }
}

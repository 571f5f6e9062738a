//! Turns admitted submissions into batches (`docs/spec/replication.md`, section 2).
//!
//! A node screens its bids before it broadcasts them, so that an invalid one costs one node and not
//! all. Screening and pacing only save work: neither may make a bid late. So what is not screened in
//! time is published as it is, and so is everything that still waits when admission ends. See
//! `journal/entry-screening.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, ItemKind, Submission};

use super::Environment;
use super::pacer::Pacer;
use super::queue::{Admitted, Priority, QueueKey, Queues};
use super::screening::{LogStatus, Omission, Screened, screen_group};
use super::uncounted::OmissionLog;
use crate::context::Context;
use crate::execution::Execution;
use crate::job::Output;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{Batch, BatchId};

/// Express submissions that arrive within this time of the last group share the next one.
const GROUP_INTERVAL: Duration = Duration::from_millis(50);
/// A group whose screening takes longer is published unscreened, as are those behind it.
const SCREENING_TIMEOUT: Duration = Duration::from_millis(400);
/// A queue of this many bytes is full. What waits when admission ends has to be synced within the
/// grace period.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The most items of penalized carriers that wait for screening.
const MAX_PENALIZED_ITEMS: usize = 512;
/// What screening one of them may take. Every node would have to check one that left unscreened, so
/// the queue holds only what can be screened before admission ends.
const PENALIZED_ITEM_TIME: Duration = Duration::from_millis(2);
/// How long they wait while this node has more than this many items to verify, for each worker.
const MAX_PENALIZED_DELAY: Duration = Duration::from_secs(3);
const BACKLOG_ITEMS_PER_WORKER: usize = 512;

/// Where a group was in the queues, which its batch keeps in the pacer's.
#[derive(Clone, Copy)]
struct Position {
    priority: Priority,
    key: QueueKey,
    carrier: CarrierIndex,
}

struct RunningJob {
    position: Position,
    started_at: Duration,
    /// `None` once the group has been published unscreened.
    group: Option<Arc<[Admitted]>>,
}

#[derive(Default)]
pub(super) struct Batcher {
    queues: Queues,
    pacer: Pacer,
    next_express_group: Duration,
    jobs: BTreeMap<u64, RunningJob>,
    job_count: u64,
    /// The batch of each submission that is stored here, from any entry node.
    stored_submissions: BTreeMap<Digest, BatchId>,
    omissions: BTreeMap<ItemId, Omission>,
    has_new_omissions: bool,
    omission_log: OmissionLog,
}

/// Returns the batch of a `group` that is not screened, or `None` if it is empty.
fn create_unscreened_batch(group: &[Admitted]) -> Option<Batch> {
    let kind = group.first()?.submission.header().kind;
    let submissions = group.iter().map(|admitted| admitted.submission.clone());
    Some(Batch::from_submissions(kind, submissions.collect()))
}

impl Batcher {
    /// Notes a synced batch, so that a resend of its submissions is not broadcast again.
    pub fn index_batch(&mut self, batch: &Batch) {
        let complete = batch
            .submissions()
            .iter()
            .filter(|entry| entry.is_complete());
        (self.stored_submissions).extend(complete.map(|entry| (entry.id(), batch.id())));
    }

    pub fn is_stored(&self, submission: &Submission) -> bool {
        self.stored_submissions.contains_key(&submission.id())
    }

    /// Adopts the stored batch with `submission`, and returns whether there is one. A client that
    /// fails over resends what another node has usually broadcast already.
    fn adopt_copy(&self, mempool: &mut Mempool, submission: &Submission) -> bool {
        (self.stored_submissions.get(&submission.id())).is_some_and(|id| mempool.adopt(*id))
    }

    /// Checks that the queue that `admitted` would join has room, `time_left` before admission ends.
    pub fn check_capacity(&self, admitted: &Admitted, time_left: Duration) -> Result<(), ApiError> {
        let (priority, _) = self.queues.classify(admitted);
        let queue = self.queues.get(priority);
        if queue.byte_count() >= MAX_QUEUED_BYTES {
            let message = "too many submissions wait for this node's workers";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        if priority != Priority::Penalized {
            return Ok(());
        }
        let groups = (self
            .jobs
            .values()
            .filter(|job| job.position.priority == priority))
        .flat_map(|job| job.group.as_deref().unwrap_or_default());
        let item_count = queue.item_count()
            + (groups.map(|admitted| admitted.submission.items().len())).sum::<usize>();
        if item_count < MAX_PENALIZED_ITEMS && PENALIZED_ITEM_TIME * item_count as u32 <= time_left
        {
            return Ok(());
        }
        let message = format!(
            "most of the carrier's bids were invalid or duplicates, and {item_count} bids of such carriers wait to be checked"
        );
        Err(ApiError::new(ErrorCode::QuotaExceeded, message))
    }

    pub fn push(&mut self, mempool: &mut Mempool, admitted: Admitted) {
        if !self.adopt_copy(mempool, &admitted.submission) {
            self.queues.push(admitted);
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

    pub fn handle_screened(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        execution: &mut Execution,
        screened: Screened,
    ) {
        for (carrier, id, omission) in screened.bids {
            self.queues.count_screened_bid(carrier, omission.is_some());
            if let Some(omission) = omission {
                if matches!(omission, Omission::DuplicateOf(_)) {
                    self.omission_log.push(id);
                }
                self.omissions.insert(id, omission);
                self.has_new_omissions = true;
            }
        }
        let job = self.jobs.remove(&screened.job_number);
        if let Some(job) = job.filter(|job| job.group.is_some()) {
            let id = screened.batch.as_ref().map(Batch::id);
            if let Some(id) = id.filter(|id| !mempool.contains(id)) {
                execution.add_screened_bids(id, screened.kept_bids);
            }
            self.publish_batch(context, mempool, job.position, screened.batch);
        }
    }

    fn publish_batch(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        position: Position,
        batch: Option<Batch>,
    ) {
        match batch {
            Some(batch) if position.priority == Priority::Express => {
                mempool.publish_batch(context, batch)
            }
            Some(batch) => {
                self.pacer
                    .hold_batch(context, mempool, position.key, position.carrier, batch)
            }
            None => {}
        }
    }

    /// Starts the screening jobs that are due, and publishes what cannot wait for one.
    pub fn advance(&mut self, environment: &mut Environment) {
        let Environment {
            context,
            mempool,
            close,
            ..
        } = environment;
        self.omission_log.advance(context);
        let admission_end = context.now.monotonic + close.admission_time_left();
        let take_overdue_group = |job: &mut RunningJob| {
            let deadline = match job.position.priority {
                Priority::Penalized => admission_end,
                _ => admission_end.min(job.started_at + SCREENING_TIMEOUT),
            };
            let group = (job.group).take_if(|_| context.poll_deadline(Timer::Batch, deadline))?;
            Some((job.position, group))
        };
        let overdue: Vec<_> = self
            .jobs
            .values_mut()
            .filter_map(take_overdue_group)
            .collect();
        for (position, group) in overdue {
            self.publish_batch(context, mempool, position, create_unscreened_batch(&group));
        }
        for priority in Priority::ALL {
            self.advance_queue(environment, priority, admission_end);
        }
        self.pacer.release_batches(environment, &self.queues);
    }

    fn advance_queue(
        &mut self,
        environment: &mut Environment,
        priority: Priority,
        admission_end: Duration,
    ) {
        while let Some((&key, first)) = self.queues.get(priority).get_first() {
            let position = Position {
                priority,
                key,
                carrier: first.carrier,
            };
            let start_time = self.get_start_time(environment, priority, first, admission_end);
            let Environment {
                context, mempool, ..
            } = environment;
            let jobs = || {
                self.jobs
                    .values()
                    .filter(|job| job.position.priority == priority)
            };
            let may_screen = !context.poll_deadline(Timer::Batch, admission_end)
                && jobs().all(|job| job.group.is_some());
            let max_job_count = match priority {
                Priority::Express => context.worker_count().max(2),
                Priority::Bulk | Priority::Penalized => context.worker_count().div_ceil(2),
            };
            if !context.poll_deadline(Timer::Batch, start_time.min(admission_end))
                || may_screen && jobs().count() >= max_job_count
            {
                return;
            }
            if priority == Priority::Express {
                self.next_express_group = context.now.monotonic + GROUP_INTERVAL;
            }
            let mut group = self.queues.get_mut(priority).take_group();
            group.retain(|admitted| !self.adopt_copy(mempool, &admitted.submission));
            let is_bid = |first: &Admitted| first.submission.header().kind == ItemKind::Bid;
            if may_screen && group.first().is_some_and(is_bid) {
                self.start_job(environment, position, group.into());
            } else {
                self.publish_batch(context, mempool, position, create_unscreened_batch(&group));
            }
        }
    }

    /// Returns when the group that starts with `first` may leave the queue of `priority`.
    fn get_start_time(
        &self,
        environment: &Environment,
        priority: Priority,
        first: &Admitted,
        admission_end: Duration,
    ) -> Duration {
        let queue = self.queues.get(priority);
        let max_backlog = BACKLOG_ITEMS_PER_WORKER * environment.context.worker_count();
        match priority {
            Priority::Express if !queue.has_full_group() => self.next_express_group,
            Priority::Penalized if environment.execution.queued_item_count() > max_backlog => {
                let screening_time = PENALIZED_ITEM_TIME * queue.item_count() as u32;
                (first.admitted_at + MAX_PENALIZED_DELAY)
                    .min(admission_end.saturating_sub(screening_time))
            }
            _ => Duration::ZERO,
        }
    }

    fn start_job(
        &mut self,
        environment: &mut Environment,
        position: Position,
        group: Arc<[Admitted]>,
    ) {
        let Environment {
            context,
            round,
            execution,
            ..
        } = environment;
        let round = Arc::clone(round.expect("admission needs the round"));
        let outcomes = &execution.outcomes;
        let mut statuses = Vec::new();
        for Admitted {
            carrier,
            submission,
            ..
        } in group.iter()
        {
            let omits_duplicates =
                outcomes.get_refused_count(*carrier) >= context.limits().carrier_logged_refusals;
            statuses.extend(submission.items().map(|(id, item)| {
                let first = || outcomes.bids.find_on_lane(*carrier, item.lane);
                match outcomes.find(&id) {
                    Some(_) => LogStatus::Decided,
                    None if omits_duplicates => {
                        first().map_or(LogStatus::Undecided, LogStatus::DuplicateOf)
                    }
                    None => LogStatus::Undecided,
                }
            }));
        }
        self.job_count += 1;
        let (job_number, started_at) = (self.job_count, context.now.monotonic);
        let job = RunningJob {
            position,
            started_at,
            group: Some(group.clone()),
        };
        self.jobs.insert(job_number, job);
        context.schedule(Timer::Batch, SCREENING_TIMEOUT);
        context.run_job("screen_bids", move |_, rng| {
            Output::Screened(screen_group(&round, job_number, &group, &statuses, rng))
        });
    }
}

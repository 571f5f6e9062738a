//! Chooses which stored batches to verify next, and how many at once.
//!
//! Verification runs beside ordering. Ordering takes a few round trips, so a batch can wait a
//! little for others: one large multiscalar multiplication is cheaper than many small ones.
//!
//! Screening comes first. A bid that misses it is published without decompression hints, and then
//! costs every node half as much again (`journal/execution-costs.md`).

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::ItemKind;

use super::JOB_SIZE;
use super::verify::{Input, VerifiedBatch, Verifier};
use crate::context::Context;
use crate::timer::Timer;
use crate::{Batch, BatchId};

/// [`JOB_SIZE`] in a long backlog. It saves 6% a bid, and makes other jobs wait four times as long.
const LARGE_JOB_SIZE: usize = 4 * JOB_SIZE;
/// Above the size of a bid with its hints in any default layout. An item with many units fills more of a job.
const MAX_BID_SIZE: usize = 6 << 10;
/// A backlog is long if it has this many items for each worker.
const LONG_BACKLOG_ITEM_COUNT: usize = 4 * LARGE_JOB_SIZE;
/// For this long after bids have waited for screening, no job is large or queued behind another.
const SCREENING_MEMORY: Duration = Duration::from_secs(1);
/// While they wait, a job starts at this interval, so that receipts never stop.
const YIELDING_INTERVAL: Duration = Duration::from_millis(200);
/// How long a batch waits for a full job.
const COALESCING_DELAY: Duration = Duration::from_millis(70);

/// From highest to lowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A receipt is waiting for it.
    Ordered,
    Unordered,
    /// Its block, at this height, already has outcomes.
    Decided(u64),
}

/// Bids come first, since no declaration can be verified before all of them are. The last element
/// is a sequence number.
type QueueKey = (Option<ItemKind>, Priority, u64);

struct Queued {
    input: Input,
    item_count: usize,
    /// Whether `item_count` is only assumed, because the batch has not been read.
    is_unread: bool,
    arrival: Duration,
}

enum State {
    Absent,
    Queued(Queued),
    Running,
    Verified(VerifiedBatch),
}

struct Entry {
    queue_key: QueueKey,
    state: State,
}

#[derive(Default)]
pub(super) struct Scheduler {
    entries: HashMap<BatchId, Entry>,
    queue: BTreeMap<QueueKey, BatchId>,
    sequence: u64,
    queued_item_count: usize,
    /// The part of `queued_item_count` that is [`Priority::Decided`].
    decided_item_count: usize,
    cached_bytes: usize,
    running_job_count: usize,
    last_job_start: Duration,
    /// The last poll in which a full group of bids waited for a screening job.
    pub last_screening_wait: Option<Duration>,
    /// The mean number of items in the batches of the last job.
    recent_item_count: Option<usize>,
}

impl Scheduler {
    pub fn queued_item_count(&self) -> usize {
        self.queued_item_count
    }

    /// The number of queued items that have no outcome.
    pub fn undecided_item_count(&self) -> usize {
        self.queued_item_count - self.decided_item_count
    }

    /// The number of batches that are not executed, whether or not they are verified.
    pub fn batch_count(&self) -> usize {
        self.entries.len()
    }

    fn create_queue_key(&mut self, id: &BatchId, priority: Priority) -> QueueKey {
        self.sequence += 1;
        (id.kind, priority, self.sequence)
    }

    pub fn is_known(&self, id: &BatchId) -> bool {
        self.entries.contains_key(id)
    }

    /// Queues a synced batch.
    pub fn add_batch(&mut self, context: &Context, mut input: Input) {
        let id = input.id;
        if !self.is_known(&id) {
            self.set_priority(id, Priority::Unordered);
        }
        if !matches!(self.entries[&id].state, State::Absent) {
            return;
        }
        let item_count =
            (input.batch.as_ref()).map_or(Batch::ASSUMED_ITEM_COUNT, |batch| batch.item_count());
        let is_unread = input.batch.is_none();
        if self.cached_bytes >= context.limits().max_cached_bytes {
            input = Input::from_disk(id);
        }
        self.enqueue(Queued {
            input,
            item_count,
            is_unread,
            arrival: context.now.monotonic,
        });
    }

    /// Moves `id` behind the other batches of `priority`. It keeps its content or its verdicts.
    pub fn set_priority(&mut self, id: BatchId, priority: Priority) {
        let (queue_key, queued) = (self.create_queue_key(&id, priority), self.dequeue(&id));
        let entry = self.entries.entry(id).or_insert(Entry {
            queue_key,
            state: State::Absent,
        });
        entry.queue_key = queue_key;
        if let Some(queued) = queued {
            self.enqueue(queued);
        }
    }

    /// Drops the batches of `kind` that were not ordered.
    pub fn close(&mut self, kind: ItemKind) {
        let is_void = |key: &QueueKey| (key.0, key.1) == (Some(kind), Priority::Unordered);
        let queued = self.queue.iter().filter(|(key, _)| is_void(key));
        let ids = Vec::from_iter(queued.map(|(_, id)| *id));
        ids.iter().for_each(|id| _ = self.dequeue(id));
        self.entries.retain(|_, entry| !is_void(&entry.queue_key));
    }

    pub fn running_job_count(&self) -> usize {
        self.running_job_count
    }

    fn enqueue(&mut self, queued: Queued) {
        let id = queued.input.id;
        let entry = self
            .entries
            .get_mut(&id)
            .expect("`set_priority` has added the entry");
        self.queued_item_count += queued.item_count;
        if let Priority::Decided(_) = entry.queue_key.1 {
            self.decided_item_count += queued.item_count;
        }
        self.cached_bytes += queued.input.get_cached_size();
        self.queue.insert(entry.queue_key, id);
        entry.state = State::Queued(queued);
    }

    /// Marks `id` as running, if it is queued.
    fn dequeue(&mut self, id: &BatchId) -> Option<Queued> {
        let entry = self.entries.get_mut(id)?;
        self.queue.remove(&entry.queue_key)?;
        let State::Queued(queued) = std::mem::replace(&mut entry.state, State::Running) else {
            unreachable!("`queue` has exactly the queued batches");
        };
        self.queued_item_count -= queued.item_count;
        if let Priority::Decided(_) = entry.queue_key.1 {
            self.decided_item_count -= queued.item_count;
        }
        self.cached_bytes -= queued.input.get_cached_size();
        Some(queued)
    }

    fn peek(&self) -> Option<(Priority, &Queued)> {
        let ((_, priority, _), id) = self.queue.first_key_value()?;
        match &self.entries.get(id)?.state {
            State::Queued(queued) => Some((*priority, queued)),
            _ => None,
        }
    }

    /// Returns the size of the job that may start now. With full jobs each worker has a second one, so
    /// that it never waits for the replica's next poll.
    fn choose_job_size(&self, context: &mut Context) -> Option<usize> {
        let (now, worker_count) = (context.now.monotonic, context.worker_count());
        let (jobs_per_worker, job_size) = match self.last_screening_wait {
            Some(time) if time == now => {
                let start = self.last_job_start + YIELDING_INTERVAL;
                let is_due = context.poll_deadline(Timer::Verification, start);
                (usize::from(is_due), JOB_SIZE)
            }
            Some(time) if now < time + SCREENING_MEMORY => (1, JOB_SIZE),
            _ if self.queued_item_count < JOB_SIZE => (1, JOB_SIZE),
            _ if self.queued_item_count < LONG_BACKLOG_ITEM_COUNT * worker_count => (2, JOB_SIZE),
            _ => (2, LARGE_JOB_SIZE),
        };
        (self.running_job_count < jobs_per_worker * worker_count).then_some(job_size)
    }

    pub fn start_jobs(&mut self, context: &mut Context, verifier: &Verifier) {
        while let Some((first_priority, first)) = self.peek()
            && let Some(job_size) = self.choose_job_size(context)
        {
            let kind = first.input.id.kind;
            if !verifier.can_verify(&first.input.id)
                || first_priority == Priority::Unordered
                    && self.queued_item_count < JOB_SIZE
                    && !context.poll_deadline(Timer::Verification, first.arrival + COALESCING_DELAY)
            {
                return;
            }
            let inputs = self.take_job_inputs(kind, job_size);
            self.last_job_start = context.now.monotonic;
            let verifier = verifier.clone();
            let name = match first_priority {
                Priority::Decided(_) => "verify_backlog",
                _ => "verify_batches",
            };
            context.run_job(name, move |source, rng| {
                verifier.verify(inputs, source, rng)
            });
        }
    }

    /// Takes the next batches of `kind`. Those that an earlier run stored are usually as large as their
    /// neighbours, which may be one bid each.
    fn take_job_inputs(&mut self, kind: Option<ItemKind>, job_size: usize) -> Vec<Input> {
        let guess = self.recent_item_count.map(|count| count.max(1));
        let (mut inputs, mut item_count) = (Vec::new(), 0);
        while item_count < job_size
            && let Some((_, queued)) = self.peek()
            && queued.input.id.kind == kind
        {
            let count = (guess.filter(|_| queued.is_unread)).unwrap_or(queued.item_count);
            item_count += count.max(queued.input.get_cached_size() / MAX_BID_SIZE);
            let id = queued.input.id;
            inputs.extend(self.dequeue(&id).map(|queued| queued.input));
        }
        self.running_job_count += 1;
        inputs
    }

    /// Takes a job's output, and returns the batches that it could not read.
    pub fn handle_verdicts(
        &mut self,
        verdicts: Vec<(BatchId, Option<VerifiedBatch>)>,
    ) -> Vec<BatchId> {
        self.running_job_count -= 1;
        let batches = verdicts.iter().flat_map(|(_, verified)| verified);
        let item_count: usize = batches.clone().map(|batch| batch.items.len()).sum();
        self.recent_item_count = item_count.checked_div(batches.count());
        let mut unreadable = Vec::new();
        for (id, verified) in verdicts {
            let entry = self.entries.get_mut(&id);
            let Some(entry) = entry.filter(|entry| matches!(entry.state, State::Running)) else {
                continue;
            };
            let Some(verified) = verified else {
                entry.state = State::Absent;
                unreadable.push(id);
                continue;
            };
            entry.state = State::Verified(verified);
        }
        unreadable
    }

    /// Takes the verdicts on ordered `batches`, for which no job was started.
    #[cfg(test)]
    pub fn insert_verified(&mut self, batches: Vec<VerifiedBatch>) {
        for batch in batches {
            let queue_key = self.create_queue_key(&batch.id, Priority::Ordered);
            let (id, state) = (*batch.id, State::Verified(batch));
            self.entries.insert(id, Entry { queue_key, state });
        }
    }

    /// Returns the verdicts of `ids`, once all of them are verified.
    pub fn take_verified(&mut self, ids: &[BatchId]) -> Option<Vec<VerifiedBatch>> {
        let is_verified = |id| {
            matches!(
                self.entries.get(id),
                Some(Entry {
                    state: State::Verified(_),
                    ..
                })
            )
        };
        // The last batch is usually the last to be verified.
        if !ids.iter().rev().all(is_verified) {
            return None;
        }
        let take = |id| match self.entries.remove(id)?.state {
            State::Verified(verified) => Some(verified),
            _ => None,
        };
        ids.iter().map(take).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tally_protocol::{Item, LaneIndex, Submission};

    use super::*;
    use crate::harness::{Harness, create_digest};
    use crate::harness::{ROUND, derive_key};
    use crate::{Limits, StoredState};

    fn create_id(kind: ItemKind, number: u32) -> BatchId {
        BatchId {
            kind: Some(kind),
            digest: create_digest(number),
        }
    }

    #[test]
    fn bids_come_before_claims_and_decided_batches_come_last_in_log_order() {
        let harness = Harness::new(Limits::default(), StoredState::default());
        let mut scheduler = Scheduler::default();
        let expected = [
            (ItemKind::Bid, Priority::Ordered),
            (ItemKind::Bid, Priority::Unordered),
            (ItemKind::Bid, Priority::Decided(1)),
            (ItemKind::Bid, Priority::Decided(2)),
            (ItemKind::Claim, Priority::Ordered),
        ];
        let ids = Vec::from_iter(
            (expected.iter().zip(0..)).map(|(key, number)| create_id(key.0, number)),
        );
        for (id, (_, priority)) in ids.iter().zip(expected).rev() {
            scheduler.add_batch(&harness.replica.context, Input::from_disk(*id));
            scheduler.set_priority(*id, priority);
        }
        assert_eq!(
            scheduler.undecided_item_count(),
            3 * Batch::ASSUMED_ITEM_COUNT
        );
        let inputs = [ItemKind::Bid, ItemKind::Claim]
            .map(|kind| scheduler.take_job_inputs(Some(kind), JOB_SIZE));
        assert_eq!(
            Vec::from_iter(inputs.iter().flatten().map(|input| input.id)),
            ids
        );
        assert_eq!(scheduler.undecided_item_count(), 0);
    }

    #[test]
    fn import_keeps_the_verdicts_of_a_running_job() {
        let harness = Harness::new(Limits::default(), StoredState::default());
        let (mut scheduler, id) = (Scheduler::default(), create_id(ItemKind::Bid, 0));
        scheduler.add_batch(&harness.replica.context, Input::from_disk(id));
        assert_eq!(scheduler.take_job_inputs(id.kind, JOB_SIZE).len(), 1);
        scheduler.set_priority(id, Priority::Decided(1));
        scheduler.close(ItemKind::Bid);
        scheduler.add_batch(&harness.replica.context, Input::from_disk(id));
        assert!(scheduler.take_job_inputs(id.kind, JOB_SIZE).is_empty());
        let verified = VerifiedBatch {
            id: id.into(),
            items: Vec::new(),
        };
        scheduler.handle_verdicts(vec![(id, Some(verified))]);
        assert!(scheduler.take_verified(&[id]).is_some());
    }

    #[test]
    fn verification_yields_to_screening_without_stopping() {
        let mut harness = Harness::new(Limits::default(), StoredState::default());
        let (context, mut scheduler) = (&mut harness.replica.context, Scheduler::default());
        let (start, worker_count) = (context.now.monotonic, context.worker_count());
        scheduler.queued_item_count = LONG_BACKLOG_ITEM_COUNT * worker_count;
        scheduler.last_job_start = start;
        let mut choose_size = |elapsed, is_screening_waiting: bool, running_job_count| {
            context.now.monotonic = start + elapsed;
            if is_screening_waiting {
                scheduler.last_screening_wait = Some(start + elapsed);
            }
            scheduler.running_job_count = running_job_count;
            scheduler.choose_job_size(context)
        };
        assert_eq!(choose_size(Duration::ZERO, true, 0), None);
        assert_eq!(choose_size(YIELDING_INTERVAL, true, 0), Some(JOB_SIZE));
        assert_eq!(choose_size(SCREENING_MEMORY, false, 0), Some(JOB_SIZE));
        assert_eq!(choose_size(SCREENING_MEMORY, false, worker_count), None);
        let later = 2 * SCREENING_MEMORY;
        assert_eq!(
            choose_size(later, false, worker_count),
            Some(LARGE_JOB_SIZE)
        );
        assert_eq!(choose_size(later, false, 2 * worker_count), None);
    }

    #[test]
    fn items_with_many_units_fill_a_job_sooner() {
        let harness = Harness::new(Limits::default(), StoredState::default());
        let count_job_batches = |unit_count: usize| {
            let (mut scheduler, kind) = (Scheduler::default(), ItemKind::Bid);
            let (lane, bytes) = (LaneIndex(0), vec![0; 3_400 * unit_count].into());
            let items = vec![Item { lane, bytes }; 8];
            let submission =
                Submission::sign(&harness.committee, &derive_key(100), kind, ROUND, &items);
            let batch = Arc::new(Batch::from_submissions(kind, vec![submission.unwrap()]));
            for digest in (0..40).map(create_digest) {
                let id = BatchId {
                    kind: Some(kind),
                    digest,
                };
                let input = Input {
                    batch: Some(batch.clone()),
                    ..Input::from_disk(id)
                };
                scheduler.add_batch(&harness.replica.context, input);
            }
            scheduler.take_job_inputs(Some(kind), JOB_SIZE).len()
        };
        assert_eq!([1, 16].map(count_job_batches), [32, 4]);
    }

    #[test]
    fn jobs_take_more_unread_batches_once_those_prove_small() {
        let harness = Harness::new(Limits::default(), StoredState::default());
        let (mut scheduler, kind) = (Scheduler::default(), Some(ItemKind::Bid));
        for digest in (0..600).map(create_digest) {
            let input = Input::from_disk(BatchId { kind, digest });
            scheduler.add_batch(&harness.replica.context, input);
        }
        let run_job = |item_count: usize| {
            let inputs = scheduler.take_job_inputs(kind, JOB_SIZE);
            let verify_batch = |&Input { id, .. }: &Input| {
                (
                    id,
                    Some(VerifiedBatch {
                        id: id.into(),
                        items: vec![None; item_count],
                    }),
                )
            };
            scheduler.handle_verdicts(inputs.iter().map(verify_batch).collect());
            inputs.len()
        };
        assert_eq!([1, 1, 128, 128].map(run_job), [8, 256, 256, 2]);
    }
}

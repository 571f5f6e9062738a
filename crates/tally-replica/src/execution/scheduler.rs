//! Chooses which stored batches to verify next, and how many at once.
//!
//! Verification runs beside ordering. Ordering takes a few round trips, so a batch can wait a
//! little for others: one large multiscalar multiplication is cheaper than many small ones.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::ItemKind;

use super::verify::{Input, VerifiedBatch, Verifier};
use crate::context::Context;
use crate::timer::Timer;
use crate::{Batch, BatchId};

/// A job takes no further batch once it has this many items.
pub(super) const JOB_SIZE: usize = 256;
/// How long a batch waits for a full job.
const COALESCING_DELAY: Duration = Duration::from_millis(70);

/// From highest to lowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A receipt is waiting for it.
    Ordered,
    Unordered,
}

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
    queue_key: (Priority, u64),
    state: State,
}

#[derive(Default)]
pub(super) struct Scheduler {
    entries: HashMap<BatchId, Entry>,
    queue: BTreeMap<(Priority, u64), BatchId>,
    sequence: u64,
    queued_item_count: usize,
    cached_bytes: usize,
    running_job_count: usize,
    /// The mean number of items in the batches of the last job.
    recent_item_count: Option<usize>,
}

impl Scheduler {
    pub fn backlog(&self) -> usize {
        self.queued_item_count
    }

    /// The number of batches that are not executed, whether or not they are verified.
    pub fn batch_count(&self) -> usize {
        self.entries.len()
    }

    fn create_queue_key(&mut self, priority: Priority) -> (Priority, u64) {
        self.sequence += 1;
        (priority, self.sequence)
    }

    pub fn is_known(&self, id: &BatchId) -> bool {
        self.entries.contains_key(id)
    }

    /// Queues a synced batch.
    pub fn add_batch(&mut self, context: &Context, mut input: Input) {
        let id = input.id;
        let queue_key = self.create_queue_key(Priority::Unordered);
        let entry = self.entries.entry(id).or_insert(Entry {
            queue_key,
            state: State::Absent,
        });
        if !matches!(entry.state, State::Absent) {
            return;
        }
        let item_count = input
            .batch
            .as_ref()
            .map_or(Batch::ASSUMED_ITEM_COUNT, |batch| batch.item_count());
        let is_unread = input.batch.is_none();
        if self.cached_bytes >= context.limits().max_cached_bytes {
            input = Input::from_disk(id);
        }
        self.cached_bytes += input.batch.as_ref().map_or(0, |batch| batch.bytes().len());
        self.queued_item_count += item_count;
        entry.state = State::Queued(Queued {
            input,
            item_count,
            is_unread,
            arrival: context.now.monotonic,
        });
        self.queue.insert(entry.queue_key, id);
    }

    /// Moves `id` ahead of every unordered batch, and behind the batches ordered before it.
    pub fn mark_ordered(&mut self, id: BatchId) {
        let queue_key = self.create_queue_key(Priority::Ordered);
        let entry = self.entries.entry(id).or_insert(Entry {
            queue_key,
            state: State::Absent,
        });
        if self
            .queue
            .remove(&std::mem::replace(&mut entry.queue_key, queue_key))
            .is_some()
        {
            self.queue.insert(queue_key, id);
        }
    }

    /// Drops the batches of `kind` that were not ordered.
    pub fn close(&mut self, kind: ItemKind) {
        let is_void =
            |id: &BatchId, priority| id.kind == Some(kind) && priority != Priority::Ordered;
        let queued: Vec<_> = self
            .queue
            .iter()
            .filter(|((priority, _), id)| is_void(id, *priority))
            .map(|(_, id)| *id)
            .collect();
        queued.iter().for_each(|id| _ = self.dequeue(id));
        self.entries
            .retain(|id, entry| !is_void(id, entry.queue_key.0));
    }

    pub fn running_job_count(&self) -> usize {
        self.running_job_count
    }

    /// Forgets `id`, and any verdicts on it.
    pub fn remove(&mut self, id: &BatchId) {
        self.dequeue(id);
        self.entries.remove(id);
    }

    fn dequeue(&mut self, id: &BatchId) -> Option<Input> {
        let entry = self.entries.get_mut(id)?;
        self.queue.remove(&entry.queue_key);
        let State::Queued(queued) = std::mem::replace(&mut entry.state, State::Running) else {
            return None;
        };
        self.queued_item_count -= queued.item_count;
        self.cached_bytes -= queued
            .input
            .batch
            .as_ref()
            .map_or(0, |batch| batch.bytes().len());
        Some(queued.input)
    }

    fn peek(&self) -> Option<(Priority, &Queued)> {
        let ((priority, _), id) = self.queue.first_key_value()?;
        match &self.entries.get(id)?.state {
            State::Queued(queued) => Some((*priority, queued)),
            _ => None,
        }
    }

    pub fn start_jobs(&mut self, context: &mut Context, verifier: &Verifier) {
        while self.running_job_count < context.worker_count()
            && let Some((first_priority, first)) = self.peek()
        {
            let kind = first.input.id.kind;
            if !verifier.can_verify(&first.input.id)
                || first_priority == Priority::Unordered
                    && self.queued_item_count < JOB_SIZE
                    && !context.poll_deadline(Timer::Verification, first.arrival + COALESCING_DELAY)
            {
                return;
            }
            let inputs = self.take_job_inputs(kind);
            let verifier = verifier.clone();
            context.run_job("verify_batches", move |source, rng| {
                verifier.verify(inputs, source, rng)
            });
        }
    }

    /// Takes the next batches of `kind`. Those that an earlier run stored are usually as large as their
    /// neighbours, which may be one bid each.
    fn take_job_inputs(&mut self, kind: Option<ItemKind>) -> Vec<Input> {
        let guess = self.recent_item_count.map(|count| count.max(1));
        let (mut inputs, mut item_count) = (Vec::new(), 0);
        while item_count < JOB_SIZE
            && let Some((_, queued)) = self.peek()
            && queued.input.id.kind == kind
        {
            item_count += guess
                .filter(|_| queued.is_unread)
                .unwrap_or(queued.item_count);
            let id = queued.input.id;
            inputs.extend(self.dequeue(&id));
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
            let Some(entry) = self.entries.get_mut(&id) else {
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
        if !ids.iter().all(is_verified) {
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
    use super::*;
    use crate::harness::{Harness, create_digest};
    use crate::{Limits, StoredState};

    #[test]
    fn jobs_take_more_unread_batches_once_those_prove_small() {
        let harness = Harness::new(Limits::default(), StoredState::default());
        let (mut scheduler, kind) = (Scheduler::default(), Some(ItemKind::Bid));
        for digest in (0..600).map(create_digest) {
            let input = Input::from_disk(BatchId { kind, digest });
            scheduler.add_batch(&harness.replica.context, input);
        }
        let run_job = |item_count: usize| {
            let inputs = scheduler.take_job_inputs(kind);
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

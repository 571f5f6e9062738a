//! Decides when this node acknowledges the batches that it has synced, and when it repeats that
//! (`docs/spec/replication.md`, section 2).
//!
//! Repeats are sweeps over the unordered batches, oldest first, of one message at a time. A peer is
//! in one sweep at most, so a longer backlog makes a sweep longer and never its rate higher. See
//! `journal/backlogs.md`.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::{ItemKind, NodeSet};

use crate::context::Context;
use crate::timer::Timer;
use crate::{Acknowledgement, BatchId, Block};

/// While the log is idle, batches synced within this time share one acknowledgement.
const IDLE_INTERVAL: Duration = Duration::from_millis(15);
/// While a block is being decided, acknowledgements leave with this node's votes, or after this
/// time. The next leader cannot use them before it has the precommits anyway.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// The age from which an acknowledgement may have been lost, and the least time between the starts
/// of two periodic sweeps.
const REPEAT_DELAY: Duration = Duration::from_millis(500);
/// After the expiry, that time is one [`REPEAT_DELAY`] for this many batches, up to `MAX_DELAY_FACTOR`.
/// No announcement can then become late, and the sweeps of all peers could fill a slow link.
const BATCHES_PER_DELAY: usize = 16;
const MAX_DELAY_FACTOR: usize = 8;
/// The time between two messages of a periodic sweep, which is at most 43 kB/s.
const PERIODIC_STEP: Duration = Duration::from_millis(200);
/// After the expiry, that time is one [`PERIODIC_STEP`] for this many batches, up to `MAX_DELAY_FACTOR`. Such
/// sweeps never pause, and those of 20 peers would take a fifth of a core from the drain.
const BATCHES_PER_STEP: usize = 1_024;
/// The time for the sweep of a peer that has reconnected, and so may lack every acknowledgement.
const RECONNECTION_STEP: Duration = Duration::from_millis(15);

struct Sweep {
    peers: NodeSet,
    /// The sequence numbers that are left. Batches that are added later wait for the next sweep.
    remaining: std::ops::Range<u64>,
    is_periodic: bool,
    next_step: Duration,
}

#[derive(Default)]
pub(super) struct Acknowledger {
    /// The synced, unordered batches by sequence number, each with the time of its sync.
    backlog: BTreeMap<u64, (BatchId, Duration)>,
    sequence_numbers: HashMap<BatchId, u64>,
    /// The sequence numbers of the batches that wait for their first acknowledgement.
    unacknowledged: std::ops::Range<u64>,
    last_acknowledgement: Duration,
    proposed_height: u64,
    /// The old batches of the latest proposal, and when those of another may be repeated.
    proposed: Vec<BatchId>,
    next_proposal_repeat: Duration,
    sweeps: Vec<Sweep>,
    next_periodic_sweep: Duration,
    /// Whether the expiry of the open set has passed.
    pub is_expired: bool,
}

impl Acknowledger {
    /// Adds an unordered batch that was synced at `time`.
    pub fn add_synced(&mut self, id: BatchId, time: Duration) {
        self.remove(&id);
        self.sequence_numbers.insert(id, self.unacknowledged.end);
        self.backlog.insert(self.unacknowledged.end, (id, time));
        self.unacknowledged.end += 1;
    }

    /// Stops acknowledging `id`.
    pub fn remove(&mut self, id: &BatchId) {
        if let Some(sequence_number) = self.sequence_numbers.remove(id) {
            self.backlog.remove(&sequence_number);
        }
    }

    /// Stops acknowledging the batches of `kind`.
    pub fn close(&mut self, kind: ItemKind) {
        self.sequence_numbers.retain(|id, _| id.kind != Some(kind));
        self.backlog.retain(|_, (id, _)| id.kind != Some(kind));
    }

    /// Returns when the oldest unordered batch was synced.
    pub fn get_oldest_sync_time(&self) -> Option<Duration> {
        self.backlog.values().next().map(|(_, time)| *time)
    }

    /// Returns a key that sorts batches by the time of their sync, and unsynced ones last.
    pub fn get_age_rank(&self, id: &BatchId) -> u64 {
        self.sequence_numbers.get(id).copied().unwrap_or(u64::MAX)
    }

    /// Notes a proposed `block`. If its height had a proposal before, voters may lack an
    /// acknowledgement, and must not wait for a sweep, whose length depends on the backlog.
    pub fn handle_proposal(&mut self, context: &Context, block: &Block) {
        if std::mem::replace(&mut self.proposed_height, block.height) != block.height {
            return;
        }
        let is_old = |id: &BatchId| {
            let sync_time = |number| self.backlog[number].1;
            (self.sequence_numbers.get(id))
                .is_some_and(|number| sync_time(number) + REPEAT_DELAY <= context.now.monotonic)
        };
        self.proposed = block.batches.iter().copied().filter(is_old).collect();
    }

    /// Returns the batches of the latest proposal whose acknowledgement is to be repeated now.
    pub fn take_proposed(&mut self, context: &mut Context) -> Vec<BatchId> {
        if self.proposed.is_empty()
            || !context.poll_deadline(Timer::ProposalAcknowledgement, self.next_proposal_repeat)
        {
            return Vec::new();
        }
        self.next_proposal_repeat = context.now.monotonic + REPEAT_DELAY;
        let mut ids = std::mem::take(&mut self.proposed);
        ids.retain(|id| self.sequence_numbers.contains_key(id));
        ids
    }

    /// Returns the batches whose first acknowledgement is due.
    pub fn take_new(&mut self, context: &mut Context, is_log_busy: bool) -> Vec<BatchId> {
        let interval = if is_log_busy {
            BUSY_INTERVAL
        } else {
            IDLE_INTERVAL
        };
        if self.unacknowledged.is_empty()
            || !(context.is_sending_vote()
                || context
                    .poll_deadline(Timer::Acknowledgement, self.last_acknowledgement + interval))
        {
            return Vec::new();
        }
        self.last_acknowledgement = context.now.monotonic;
        let entries = self.backlog.range(self.unacknowledged.clone());
        self.unacknowledged.start = self.unacknowledged.end;
        entries.map(|(_, (id, _))| *id).collect()
    }

    /// Returns the repeats that are due, each with its recipients. `reconnected` are those of the
    /// `live` peers that were silent until now.
    pub fn take_repeats(
        &mut self,
        context: &mut Context,
        live: NodeSet,
        reconnected: NodeSet,
    ) -> Vec<(NodeSet, Vec<BatchId>)> {
        self.start_sweeps(context, live, reconnected);
        let mut repeats = Vec::new();
        let periodic_step = PERIODIC_STEP * self.get_delay_factor(BATCHES_PER_STEP);
        self.sweeps.retain_mut(|sweep| {
            let mut entries = self.backlog.range(sweep.remaining.clone()).peekable();
            if sweep.peers.is_empty() || entries.peek().is_none() {
                return false;
            }
            if context.poll_deadline(Timer::AcknowledgementSweep, sweep.next_step) {
                let chunk = entries.by_ref().take(Acknowledgement::MAX_BATCHES);
                repeats.push((sweep.peers, chunk.map(|(_, (id, _))| *id).collect()));
                let Some((next, _)) = entries.next() else {
                    return false;
                };
                sweep.remaining.start = *next;
                let step = if sweep.is_periodic {
                    periodic_step
                } else {
                    RECONNECTION_STEP
                };
                sweep.next_step = context.schedule(Timer::AcknowledgementSweep, step);
            }
            true
        });
        repeats
    }

    fn get_delay_factor(&self, batches_per_unit: usize) -> u32 {
        match self.is_expired {
            true => (self.backlog.len() / batches_per_unit).clamp(1, MAX_DELAY_FACTOR) as u32,
            false => 1,
        }
    }

    fn start_sweeps(&mut self, context: &mut Context, live: NodeSet, reconnected: NodeSet) {
        let now = context.now.monotonic;
        let mut idle = live.difference(reconnected);
        for sweep in &mut self.sweeps {
            sweep.peers = sweep.peers.intersection(idle);
            idle = idle.difference(sweep.peers);
        }
        let acknowledged = 0..self.unacknowledged.start;
        if !reconnected.is_empty() {
            self.sweeps.push(Sweep {
                peers: reconnected,
                remaining: acknowledged.clone(),
                is_periodic: false,
                next_step: now,
            });
        }
        if self.backlog.is_empty()
            || !context.poll_deadline(Timer::AcknowledgementSweep, self.next_periodic_sweep)
        {
            return;
        }
        let factor = self.get_delay_factor(BATCHES_PER_DELAY);
        self.next_periodic_sweep =
            context.schedule(Timer::AcknowledgementSweep, REPEAT_DELAY * factor);
        let mut entries = self.backlog.range(acknowledged);
        if let Some((newest, _)) = entries.rfind(|(_, (_, time))| *time + REPEAT_DELAY <= now) {
            self.sweeps.push(Sweep {
                peers: idle,
                remaining: 0..newest + 1,
                is_periodic: true,
                next_step: now,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::NodeId;

    use super::*;
    use crate::harness::{Harness, create_digest};

    #[test]
    fn periodic_sweep_of_a_long_backlog_slows_down_after_the_expiry() {
        for (batch_count, is_expired, expected_count) in
            [(16_384, false, 20), (16_384, true, 3), (2_047, true, 8)]
        {
            let mut node = Harness::new(Default::default(), Default::default());
            let context = &mut node.replica.context;
            let mut acknowledger = Acknowledger {
                is_expired,
                ..Acknowledger::default()
            };
            for digest in (0..batch_count).map(create_digest) {
                acknowledger.add_synced(BatchId { kind: None, digest }, Duration::ZERO);
            }
            context.now.monotonic += REPEAT_DELAY;
            acknowledger.take_new(context, false);
            let count_repeats = |_| {
                context.now.monotonic += PERIODIC_STEP;
                (acknowledger.take_repeats(context, NodeId(8).into(), NodeSet::default())).len()
            };
            assert_eq!((0..20).map(count_repeats).sum::<usize>(), expected_count);
        }
    }
}

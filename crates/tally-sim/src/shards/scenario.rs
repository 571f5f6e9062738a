//! What happens in a run with shards, and the generator of such runs.

use std::num::NonZeroU8;
use std::ops::Range;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tally_protocol::{NodeId, NodeSet, ShardIndex};

use crate::Random;

/// One of a round's logs. Each firm has one machine for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogId {
    /// The coordinators' log.
    Control,
    /// The log of this shard.
    Shard(ShardIndex),
}

/// What happens to some machines of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineFaultKind {
    /// They lose power, and restart at the end.
    Crash,
    /// The same, but they restart with empty disks.
    Replace,
    /// They reach each other, and no other machine of their log.
    Partition,
    /// They exchange no reports with the other machines of their firms.
    LostReports,
}

/// A fault of the machines of `nodes` in `log`.
#[derive(Clone, Debug)]
pub struct MachineFault {
    /// What happens.
    pub kind: MachineFaultKind,
    /// The log.
    pub log: LogId,
    /// The firms.
    pub nodes: NodeSet,
    /// When it lasts, in milliseconds from the manifest's close.
    pub period_ms: Range<i64>,
}

/// What the exchange proposes after the opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amendment {
    /// A close this many milliseconds after the manifest's.
    Extend(u64),
    /// The release of the manifest's close.
    Release,
    /// The cancellation of the round.
    Cancel,
}

/// One round of a committee whose coordinators and shard replicas are separate machines.
#[derive(Clone, Debug)]
pub struct ShardScenario {
    /// Determines every delay and key.
    pub seed: u64,
    /// The number of firms.
    pub node_count: u8,
    /// The size of a quorum.
    pub threshold: u8,
    /// The number of shards.
    pub shard_count: NonZeroU8,
    /// The manifest's `outage_hold_ms`.
    pub outage_hold_ms: u64,
    /// The number of carriers. Each sends one bid, and repeats it until it has a verdict.
    pub carrier_count: u32,
    /// Each proposal, with its time in milliseconds from the manifest's close.
    pub amendments: Vec<(i64, Amendment)>,
    /// The faults.
    pub faults: Vec<MachineFault>,
}

impl MachineFault {
    /// The end of `period_ms` for machines that never return.
    pub const NEVER: i64 = 1 << 40;
}

impl ShardScenario {
    /// Returns a round without faults or amendments.
    ///
    /// # Panics
    ///
    /// If `shard_count` is 0.
    pub fn new(seed: u64, node_count: u8, threshold: u8, shard_count: u8) -> Self {
        Self {
            seed,
            node_count,
            threshold,
            shard_count: NonZeroU8::new(shard_count).expect("shard_count is at least 1"),
            outage_hold_ms: 8_000,
            carrier_count: 24,
            amendments: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// Adds a fault.
    #[must_use]
    pub fn with_fault(
        mut self,
        kind: MachineFaultKind,
        log: LogId,
        nodes: NodeSet,
        period_ms: Range<i64>,
    ) -> Self {
        self.faults.push(MachineFault {
            kind,
            log,
            nodes,
            period_ms,
        });
        self
    }

    /// Adds a proposal at `offset_ms` from the manifest's close.
    #[must_use]
    pub fn with_amendment(mut self, offset_ms: i64, amendment: Amendment) -> Self {
        self.amendments.push((offset_ms, amendment));
        self
    }

    /// Returns the control log, then the shards' logs.
    pub fn list_logs(&self) -> Vec<LogId> {
        let shards = (0..self.shard_count.get()).map(|index| LogId::Shard(ShardIndex(index)));
        [LogId::Control].into_iter().chain(shards).collect()
    }

    pub(super) fn list_nodes(&self) -> NodeSet {
        (1..=self.node_count).map(NodeId).collect()
    }

    /// Returns a round with 1 to 4 shards, in which faults and amendments race the close.
    pub fn generate(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let (node_count, threshold) = [(4, 3), (7, 5), (7, 5), (10, 7)][random.random_range(0..4)];
        let mut scenario = Self::new(seed, node_count, threshold, random.random_range(1..=4));
        scenario.outage_hold_ms = [0, 3_000, 8_000, 20_000][random.random_range(0..4)];
        for _ in 0..random.random_range(0..=2) {
            let amendment = match random.random_range(0..8) {
                0 => Amendment::Cancel,
                1 | 2 => Amendment::Release,
                _ => Amendment::Extend(random.random_range(500..25_000)),
            };
            let latest_ms = [500, 3_000, 15_000][random.random_range(0..3)];
            (scenario.amendments).push((random.random_range(-1_500..latest_ms), amendment));
        }
        for log in scenario.list_logs() {
            scenario.add_random_faults(log, random);
        }
        scenario
    }

    /// Either a minority of `log` is lost or replaced, or any number of its machines fail for a time.
    fn add_random_faults(&mut self, log: LogId, random: &mut Random) {
        use MachineFaultKind::{Crash, LostReports, Partition, Replace};
        let is_minority = random.random_bool(0.3);
        let (fault_count, max_count) = match is_minority {
            true => (1, self.node_count - self.threshold),
            false => (random.random_range(0..=2), self.node_count),
        };
        for _ in 0..fault_count {
            let count = random.random_range(1..=max_count).into();
            let nodes = self
                .list_nodes()
                .iter()
                .sample(random, count)
                .into_iter()
                .collect();
            let start_ms = random.random_range(-5_000..4_000);
            let end_ms = start_ms + random.random_range(100..12_000);
            let (kind, end_ms) = match (is_minority, random.random_range(0..5)) {
                (true, 0..3) => (Crash, MachineFault::NEVER),
                (true, _) => (Replace, end_ms),
                (false, 0) => (LostReports, end_ms),
                (false, 1 | 2) => (Partition, end_ms),
                (false, _) => (Crash, end_ms),
            };
            self.faults.push(MachineFault {
                kind,
                log,
                nodes,
                period_ms: start_ms..end_ms,
            });
        }
    }
}

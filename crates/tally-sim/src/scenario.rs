//! The complete description of one run. Equal scenarios give equal runs.

use std::num::NonZeroU8;
use std::ops::RangeInclusive;

use tally_protocol::{MaxUnits, NodeId, NodeSet};
use tally_replica::Directory;

use crate::MaliciousBehaviour;

/// A committee, its workload and its faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every random choice of the run.
    pub seed: u64,
    /// The number of nodes.
    pub node_count: u8,
    /// The quorum.
    pub threshold: u8,
    /// The one-way delay of a message. Each message draws its own, so links reorder.
    pub delay_ms: RangeInclusive<u64>,
    /// The duration of a sync.
    pub sync_ms: RangeInclusive<u64>,
    /// The duration of a job.
    pub job_ms: RangeInclusive<u64>,
    /// The number of verification jobs that a node runs at once.
    pub worker_count: usize,
    /// Multiplies the processor time of handshakes and requests, as if each carrier were this many.
    pub api_cost_factor: u32,
    /// The probability that a message passes through its wire encoding.
    pub encoding_probability: f64,
    /// The nodes' `Limits::carrier_logged_refusals`.
    pub carrier_logged_refusals: u32,
    /// Whether the nodes cache no batch, and their quotas hold only a few.
    pub has_tight_limits: bool,
    /// Whether every element with a bid counts as hard, so that the nodes search for it together.
    /// A round of one chunk then also has a combiner and a plaintext check.
    pub has_shared_search: bool,
    /// Whether nodes that mutate a batch of submissions mostly sign it as its origin. Such batches
    /// multiply, so `max_origin_bytes` is then scaled to the rounds.
    pub signs_mutated_batches: bool,
    /// The nodes on the portable backend. The others use the fastest of the processor.
    pub portable_nodes: NodeSet,
    /// The nodes whose policy has `allow_extension = false`.
    pub extension_declining_nodes: NodeSet,
    /// The manifests' `grace_ms`.
    pub grace_ms: u32,
    /// The nodes whose wall clocks differ from simulated time, and by how much.
    pub clock_offsets_ms: Vec<(NodeId, i64)>,
    /// The malicious nodes.
    pub malicious: Vec<(NodeId, MaliciousBehaviour)>,
    /// The index of the machine on which each firm runs each shard. Machine 0 runs the coordinator, and
    /// the shards beyond the end of this list.
    pub shard_machines: Vec<u8>,
    /// The consecutive rounds.
    pub rounds: Vec<RoundPlan>,
    /// The faults.
    pub faults: Vec<ScheduledFault>,
}

/// What the exchange and the carriers do in one round.
#[derive(Clone, Debug)]
pub struct RoundPlan {
    /// The time from the proposal to the close.
    pub bidding_period_ms: u64,
    /// Half of the carriers bid this long before the close or later, and the others at any time.
    pub burst_period_ms: u64,
    /// The manifest's `claim_period_ms`. With 0, no carrier sends a claim.
    pub claim_period_ms: u64,
    /// The manifest's `outage_hold_ms`.
    pub outage_hold_ms: u64,
    /// The manifest's `shard_count`.
    pub shard_count: NonZeroU8,
    /// The `max_units` of two in three lanes. A carrier offers one unit, and pads its bid with the others.
    pub max_units: MaxUnits,
    /// The size of the roster.
    pub carrier_count: u32,
    /// The number of lanes, at least 3. The last one gets too few bids to be decrypted.
    pub lane_count: u32,
    /// Whether the last carrier bids after the close. It never bids before it.
    pub has_late_bids: bool,
    /// Whether carriers also send duplicates, resends and invalid bids, and some can upload to only one node.
    pub has_faulty_carriers: bool,
    /// A carrier splits its bids into submissions of at most this many, each at its own time. Above
    /// `Submission::MAX_ITEMS`, it sends all at one time, in the submissions that the page would make.
    pub max_submission_size: usize,
    /// The manifest's `step_count`.
    pub step_count: u16,
    /// When the exchange proposes an extension, relative to the close, and the length of it.
    pub extension_ms: Option<(i64, u64)>,
    /// When the exchange proposes to withdraw a lane, relative to the close, and the lane's index.
    pub withdrawal_ms: Option<(i64, u32)>,
    /// When the exchange proposes a cancellation, relative to the close.
    pub cancellation_ms: Option<i64>,
    /// When the exchange proposes to release an outage hold, relative to the close.
    pub release_ms: Option<i64>,
    /// When the exchange proposes to void the round, relative to the close. Every operator approves.
    pub voiding_ms: Option<i64>,
}

impl Default for RoundPlan {
    fn default() -> Self {
        Self {
            bidding_period_ms: 8_000,
            burst_period_ms: 300,
            claim_period_ms: 4_000,
            outage_hold_ms: 0,
            shard_count: NonZeroU8::MIN,
            max_units: MaxUnits::ONE,
            carrier_count: 6,
            lane_count: 3,
            has_late_bids: true,
            has_faulty_carriers: true,
            max_submission_size: usize::MAX,
            step_count: 6,
            extension_ms: None,
            withdrawal_ms: None,
            cancellation_ms: None,
            release_ms: None,
            voiding_ms: None,
        }
    }
}

/// The first occurrence of an event in a round, on any honest node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    /// The exchange proposes the manifest.
    Proposal,
    /// A node sends its dealing.
    Dealing,
    /// A node sends its confirmation of the dealings.
    Confirmation,
    /// A node serves the certified keys.
    Open,
    /// The manifest's `close_time`. It is known from [`Self::Open`] on, so offsets can be negative.
    Close,
    /// The `close_time` of an extension, known from its adoption on.
    ExtendedClose,
    /// A node sends its seal of the bids.
    Seal,
    /// A node sends decryption shares.
    Shares,
    /// A node serves the certified result.
    Result,
    /// The manifest's claim period after [`Self::Result`], and known from then on.
    ClaimDeadline,
    /// A node ends the round.
    Checkpoint,
}

/// A time relative to a milestone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trigger {
    /// An index into [`Scenario::rounds`].
    pub round_index: usize,
    /// The milestone.
    pub milestone: Milestone,
    /// The time after the milestone.
    pub offset_ms: i64,
}

impl Milestone {
    /// Returns the time `offset_ms` after this milestone of the first round.
    pub fn offset_by(self, offset_ms: i64) -> Trigger {
        Trigger {
            round_index: 0,
            milestone: self,
            offset_ms,
        }
    }
}

/// When a fault ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultEnd {
    /// This many milliseconds after its start.
    After(u64),
    /// At a trigger, which the committee must reach in spite of the fault.
    At(Trigger),
}

/// What a crash does to a directory, beyond losing unsynced writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Damage {
    /// Nothing.
    #[default]
    Intact,
    /// It is restored to a random earlier state.
    Old,
    /// It is emptied.
    Empty,
    /// It is restored from a backup that was taken at this time, or stays intact before that time.
    Backup(Trigger),
}

/// Where a crash falls relative to a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncSide {
    /// The sync's writes are lost.
    Before,
    /// The sync's writes are durable, but the replica is not told.
    After,
}

/// Something that goes wrong for a while.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// The nodes are down. Each directory keeps a random prefix of its unsynced writes.
    Crash {
        /// The nodes.
        nodes: NodeSet,
        /// The damage to their data directories.
        data: Damage,
        /// The damage to their key directories. It is skipped where it would exceed the fault bound.
        key: Damage,
    },
    /// The node crashes at one of its syncs. [`FaultEnd::After`] counts from the crash.
    CrashAtSync {
        /// The node.
        node: NodeId,
        /// The number of its syncs that complete after the trigger and before the crash.
        sync_index: u64,
        /// The side of the sync.
        side: SyncSide,
    },
    /// The nodes' wall clocks step by this many milliseconds, and step back when the fault ends.
    ClockStep(NodeSet, i64),
    /// The nodes handle no event, and their queues grow.
    Pause(NodeSet),
    /// Messages between the nodes and all others are dropped.
    Partition(NodeSet),
    /// The machines of the nodes exchange no reports with the other machines of their own firms.
    InternalPartition(NodeSet),
    /// Only batches of submissions are dropped between the nodes and all others, as on a congested
    /// link. Votes and seals can then overtake bids.
    BulkPartition(NodeSet),
    /// The bulk channel between each node of one set and each of the other has no connection. It
    /// carries no record either, and the transport reports that.
    BulkDisconnection(NodeSet, NodeSet),
    /// Batches of submissions reach the nodes later than other messages, by between half of this
    /// many milliseconds and all of them.
    SlowBulkLinks(NodeSet, u64),
    /// Every message of a peer reaches the nodes this many milliseconds later.
    AddedLatency(NodeSet, u64),
    /// Everything that one of the nodes receives, from peers and clients, shares one inbound link.
    LimitedBandwidth {
        /// The nodes.
        nodes: NodeSet,
        /// The capacity of each link.
        bytes_per_second: u64,
        /// The depth of the link's FIFO buffer. Bulk messages beyond it wait in their senders'
        /// queues, where other messages overtake them.
        buffer_ms: u64,
    },
    /// Messages in one direction are dropped.
    OneWayPartition {
        /// The senders.
        from: NodeSet,
        /// The receivers.
        to: NodeSet,
    },
    /// Messages from and to the nodes are lost, duplicated and delayed.
    UnreliableLinks {
        /// The nodes.
        nodes: NodeSet,
        /// The probability of a loss, and also that of a duplicate.
        probability: f64,
        /// The largest added delay.
        max_delay_ms: u64,
    },
    /// The nodes finish no job until the fault ends.
    JobBacklog(NodeSet),
    /// Each job of the nodes takes this many more milliseconds.
    SlowWorkers(NodeSet, u64),
    /// Each sync of this directory of the nodes takes up to this many more milliseconds.
    SlowDisk(NodeSet, Directory, u64),
    /// About half of the node's stored batches become unreadable, until they are written again.
    CorruptBatches(NodeId),
}

impl Fault {
    /// Returns a crash that damages no directory.
    pub fn crash(nodes: NodeSet) -> Self {
        Self::Crash {
            nodes,
            data: Damage::Intact,
            key: Damage::Intact,
        }
    }

    /// Returns the nodes that are down while this fault is active.
    pub(crate) fn get_crashed_nodes(&self) -> NodeSet {
        match self {
            Self::Crash { nodes, .. } => *nodes,
            Self::CrashAtSync { node, .. } => (*node).into(),
            _ => NodeSet::default(),
        }
    }

    /// Returns whether this fault drops the batches of submissions from `sender` to `receiver`.
    pub(crate) fn blocks_link(&self, sender: NodeId, receiver: NodeId) -> bool {
        match self {
            Self::Partition(nodes) | Self::BulkPartition(nodes) => {
                nodes.contains(sender) != nodes.contains(receiver)
            }
            Self::BulkDisconnection(first, second) => {
                sender != receiver
                    && (first.contains(sender) && second.contains(receiver)
                        || second.contains(sender) && first.contains(receiver))
            }
            Self::OneWayPartition { from, to } => from.contains(sender) && to.contains(receiver),
            _ => false,
        }
    }
}

/// A fault with its start and end.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    /// The start. A fault whose milestone is never reached does not happen.
    pub start: Trigger,
    /// The end.
    pub end: FaultEnd,
    /// The fault.
    pub fault: Fault,
    /// The index of the one machine of each affected firm that it hits, or `None` for all of them.
    pub machine: Option<u8>,
}

impl ScheduledFault {
    pub(crate) fn hits_machine(&self, index: u8) -> bool {
        self.machine.is_none_or(|machine| machine == index)
    }
}

/// Returns the nodes with these numbers.
pub fn select_nodes(numbers: impl IntoIterator<Item = u8>) -> NodeSet {
    numbers.into_iter().map(NodeId).collect()
}

impl Scenario {
    /// Returns one round without faults, at round trips of 30 to 80 ms, in a committee that mixes
    /// both arithmetic backends.
    pub fn new(seed: u64, node_count: u8, threshold: u8) -> Self {
        Self {
            seed,
            node_count,
            threshold,
            delay_ms: 15..=40,
            sync_ms: 1..=5,
            job_ms: 0..=5,
            worker_count: 2,
            api_cost_factor: 1,
            encoding_probability: 0.1,
            carrier_logged_refusals: 1,
            has_tight_limits: false,
            has_shared_search: false,
            signs_mutated_batches: true,
            portable_nodes: (2..=node_count).step_by(2).map(NodeId).collect(),
            extension_declining_nodes: NodeSet::default(),
            grace_ms: 2_000,
            clock_offsets_ms: Vec::new(),
            malicious: Vec::new(),
            shard_machines: Vec::new(),
            rounds: vec![RoundPlan::default()],
            faults: Vec::new(),
        }
    }

    /// Adds a fault of whole firms.
    pub fn with_fault(mut self, start: Trigger, end: FaultEnd, fault: Fault) -> Self {
        self.faults.push(ScheduledFault {
            start,
            end,
            fault,
            machine: None,
        });
        self
    }

    /// Adds a fault of the machines with index `machine`.
    pub fn with_machine_fault(
        mut self,
        machine: u8,
        start: Trigger,
        end: FaultEnd,
        fault: Fault,
    ) -> Self {
        self.faults.push(ScheduledFault {
            start,
            end,
            fault,
            machine: Some(machine),
        });
        self
    }

    /// Sets [`RoundPlan::max_units`] of every round.
    #[must_use]
    pub fn with_max_units(mut self, max_units: MaxUnits) -> Self {
        self.rounds
            .iter_mut()
            .for_each(|plan| plan.max_units = max_units);
        self
    }

    /// Gives every round `shard_count` shards, and runs shard `j` alone on machine `j + 1`.
    pub fn with_shards(mut self, shard_count: NonZeroU8) -> Self {
        self.rounds
            .iter_mut()
            .for_each(|plan| plan.shard_count = shard_count);
        self.shard_machines = (1..=shard_count.get()).collect();
        self
    }

    /// Crashes every group of nodes at `start`, and restarts each group at its own time.
    pub fn with_outage(
        self,
        start: Trigger,
        restarts: impl IntoIterator<Item = (NodeSet, Trigger)>,
    ) -> Self {
        restarts.into_iter().fold(self, |scenario, (nodes, end)| {
            scenario.with_fault(start, FaultEnd::At(end), Fault::crash(nodes))
        })
    }

    /// Gives the first round about 4,800 bids, most of them in the last 4 s, and each node one
    /// worker, so that limited links and slow workers overload the nodes.
    pub fn enlarge_first_round(&mut self) {
        self.rounds[0] = RoundPlan {
            burst_period_ms: 4_000,
            claim_period_ms: 0,
            carrier_count: 150,
            lane_count: 33,
            step_count: 4,
            ..self.rounds[0]
        };
        self.worker_count = 1;
        // The portable backend would dominate the time of the run.
        self.portable_nodes = NodeSet::default();
    }

    /// All nodes.
    pub fn nodes(&self) -> NodeSet {
        select_nodes(1..=self.node_count)
    }

    /// Returns the nodes that are not malicious.
    pub fn get_honest_nodes(&self) -> NodeSet {
        self.nodes()
            .difference(self.malicious.iter().map(|(node, _)| *node).collect())
    }

    /// Returns the offset of the wall clock of `node`.
    pub(crate) fn get_clock_offset_ms(&self, node: NodeId) -> i64 {
        let entry = self
            .clock_offsets_ms
            .iter()
            .find(|(other, _)| *other == node);
        entry.map_or(0, |(_, offset_ms)| *offset_ms)
    }

    /// Returns the honest nodes whose clocks are off by less than the grace period.
    pub(crate) fn get_correct_nodes(&self) -> NodeSet {
        let has_correct_clock =
            |node: &NodeId| self.get_clock_offset_ms(*node).unsigned_abs() < self.grace_ms.into();
        self.get_honest_nodes()
            .iter()
            .filter(has_correct_clock)
            .collect()
    }
}

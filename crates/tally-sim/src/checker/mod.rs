//! Checks the promises against what nodes write, send and answer. It never looks inside a replica.
//!
//! | Module | Checks |
//! |---|---|
//! | [`model`] | Nothing: it executes the log independently, and gives the expected verdicts. |
//! | [`shard_model`] | The same for a shard's own log, and the close across the logs. |
//! | [`shards`] | What the hosts of shards run, sign and serve, as it happens. |
//! | [`logs`] | Each committed block, as it happens. |
//! | [`messages`] | Each write and message of an honest node, as it happens. |
//! | [`votes`] | Each vote and proposal of an honest node, as it happens. |
//! | [`answers`] | Each answer to a client, as it happens. |
//! | [`history`] | The clients' bids and the time of the close, by the rules of `tally-history`. |
//! | [`failover`] | That a client with time to spare finds the nodes that can take its bid. |
//! | [`awards`] | What the exchange derives and each carrier is told, against the plaintext bids. |
//! | [`conclusion`] | The result, shares and claims of each round, after the run. |
//! | [`archives`] | Each honest firm's archive, after the run. |
//! | [`liveness`] | That a round stalls only without a quorum of share holders. |

mod answers;
mod archives;
mod awards;
mod claims;
mod conclusion;
mod coverage;
mod failover;
mod history;
mod links;
mod liveness;
mod logs;
mod messages;
mod model;
mod public_archive;
mod shard_model;
mod shards;
mod votes;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tally_client::PreparedBid;
use tally_history::{LogId, Timeline};
use tally_protocol::{
    Certificate, Checkpoint, Committee, Digest, ItemId, ItemKind, NodeId, NodeSet, PublishedResult,
    Reason, RoundId, Signature, Timestamp, VerifiedRound,
};
use tally_replica::{Batch, BatchId, Envelope, Message, RequestId};

use self::answers::{Arrival, OpenRequest};
pub(crate) use self::archives::count_lost_outcomes;
pub(crate) use self::conclusion::select_chunk;
use self::logs::LogRecord;
use self::model::RoundModel;
use crate::disk::Disk;
use crate::fixture::{get_round_id, get_round_index};
use crate::host::Host;
use crate::topology::{HostId, Hosts, MachineId};
use crate::{Milestone, Scenario};

/// Returns a [`Violation`](crate::Violation) of the promise unless the condition holds.
macro_rules! require {
    ($promise:expr, $condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Violation { promise: $promise, message: format!($($message)+) });
        }
    };
}
pub(crate) use require;

/// What only the carrier knows about an item.
pub(crate) struct ItemFacts {
    pub(crate) kind: ItemKind,
    pub(crate) carrier_index: u32,
    /// The log of the carrier's shard.
    pub(crate) log: LogId,
    pub(crate) content: PreparedBid,
    /// Why the item must be refused wherever it is in the log.
    pub(crate) defect: Option<Reason>,
    pub(crate) created_at: Duration,
}

/// Everything that was observed about one round.
#[derive(Default)]
pub(crate) struct RoundRecord {
    pub(crate) round: Option<Arc<VerifiedRound>>,
    /// The round that the shards' hosts run. A malicious coordinator can have it before `round` is known.
    pub(crate) shard_round: Option<Arc<VerifiedRound>>,
    pub(crate) result: Option<Arc<PublishedResult>>,
    pub(crate) checkpoint: Option<Certificate<Checkpoint>>,
    pub(crate) model: RoundModel,
    pub(crate) logs: BTreeMap<LogId, LogRecord>,
    pub(crate) items: BTreeMap<ItemId, ItemFacts>,

    /// The decryption shares that honest nodes sent, by node and chunk.
    shares: BTreeSet<(NodeId, u32, Vec<u8>)>,
    /// The items with a certified acceptance.
    accepted_items: BTreeSet<ItemId>,
    /// The items with a certified refusal, or one that an honest node signed.
    refused_items: BTreeSet<ItemId>,
    /// The items that honest entry nodes have logged as being in none of their batches yet.
    omitted_items: BTreeSet<ItemId>,
    /// The arrivals of submissions, by the client's index and the request.
    arrivals: BTreeMap<(usize, RequestId), Arrival>,
    /// See [`Report::max_erasure_delay`](crate::Report::max_erasure_delay).
    max_erasure_delay: Duration,
    /// The nodes that have served the result.
    result_servers: NodeSet,
    /// When a node first committed the block that closes the set.
    closed_set_time: Option<Duration>,
    closed_set_digest: OnceCell<Digest>,
    /// The reason for which each node has refused an item since its replica started.
    refusals: BTreeMap<(HostId, u64, ItemId), Reason>,
    /// When the log first had a quorum of `HoldsShare` records.
    holder_quorum_time: Option<Duration>,
    /// When an honest node first showed an outage hold, for each close.
    hold_times: BTreeMap<Timestamp, Duration>,
    /// The counts of bids in the statuses that honest hosts have served since the set was closed.
    served_bid_counts: BTreeSet<u64>,
    /// When the control log first had an outage, for each close.
    logged_hold_times: BTreeMap<Timestamp, Duration>,
    /// How often each race between the logs has occurred, for [`Report::case_counts`](crate::Report::case_counts).
    race_counts: BTreeMap<&'static str, u64>,
    /// When a node first committed an extension.
    extension_time: Option<Duration>,
    /// When an honest node first sealed the claims.
    claim_seal_time: Option<Duration>,
}

impl RoundRecord {
    fn new(scenario: &Scenario) -> Self {
        let logs = scenario.list_logs().into_iter();
        Self {
            logs: logs.map(|log| (log, LogRecord::default())).collect(),
            ..Self::default()
        }
    }

    fn count_races(&mut self, name: &'static str, count: usize) {
        if count > 0 {
            *self.race_counts.entry(name).or_default() += count as u64;
        }
    }

    fn count_sealed_shards(&self, close_time: Option<Timestamp>) -> usize {
        let is_sealed =
            |log: &&LogRecord| close_time.is_some_and(|time| log.shard.has_sealed(time));
        self.logs.values().filter(is_sealed).count()
    }

    fn get_log_mut(&mut self, log: LogId) -> &mut LogRecord {
        self.logs
            .get_mut(&log)
            .expect("the log is one of the scenario")
    }

    fn iterate_arrivals(&self, client_index: usize) -> impl Iterator<Item = &Arrival> {
        let keys = (client_index, RequestId(0))..=(client_index, RequestId(u64::MAX));
        self.arrivals.range(keys).map(|(_, arrival)| arrival)
    }
}

/// A host at the moment at which it does something.
#[derive(Clone, Copy)]
pub(crate) struct ObservedNode<'a> {
    id: HostId,
    host: &'a Host,
    now: Duration,
}

impl<'a> ObservedNode<'a> {
    pub(crate) fn new(hosts: &'a Hosts, id: HostId, now: Duration) -> Self {
        Self {
            id,
            host: &hosts[id],
            now,
        }
    }
}

/// The observations of one run. It can change nothing in the run, and draws no random number.
pub(crate) struct Checker<'a> {
    scenario: &'a Scenario,
    committee: Committee,
    /// One per round of the scenario, and one for the round that the nodes enter last.
    rounds: Vec<RoundRecord>,
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The nodes on whose disks each item has been durable.
    holders: BTreeMap<(LogId, ItemId), NodeSet>,
    /// When each item had been durable on the disks of a quorum.
    replication_times: BTreeMap<(LogId, ItemId), Duration>,
    /// The acknowledgements that peers have relayed to their signers since those last crashed.
    returned_acknowledgements: BTreeMap<HostId, HashSet<Signature>>,
    /// When uploads delayed the messages on each machine's limited link, and by how much.
    upload_queues: BTreeMap<MachineId, Vec<(Duration, Duration)>>,
    /// The longest queue of each machine's link in each second.
    peak_queues: BTreeMap<(MachineId, u64), Duration>,
    /// When a node first sent each item to a peer.
    send_times: BTreeMap<ItemId, Duration>,
    requests: BTreeMap<RequestId, OpenRequest>,
    /// The faults of each log, in milliseconds of simulated time.
    timelines: BTreeMap<LogId, Timeline>,
    data_loss_counts: BTreeMap<HostId, u32>,
    /// The hosts whose key directory was ever damaged.
    pub(crate) key_losers: BTreeSet<HostId>,
    milestones: BTreeMap<(usize, Milestone), Duration>,
    /// The milestones that the simulation has not taken yet, with their round indices.
    pub(crate) new_milestones: Vec<(usize, Milestone, Duration)>,
    pub(crate) last_api_stall_time: Option<Duration>,
    commit_times: Vec<Duration>,
    repair_request_count: u64,
    accused_nodes: NodeSet,
}

impl<'a> Checker<'a> {
    pub(crate) fn new(scenario: &'a Scenario, committee: Committee) -> Self {
        let mut checker = Self {
            scenario,
            committee,
            rounds: (0..=scenario.rounds.len())
                .map(|_| RoundRecord::new(scenario))
                .collect(),
            batches: BTreeMap::new(),
            holders: BTreeMap::new(),
            replication_times: BTreeMap::new(),
            returned_acknowledgements: BTreeMap::new(),
            upload_queues: BTreeMap::new(),
            peak_queues: BTreeMap::new(),
            send_times: BTreeMap::new(),
            requests: BTreeMap::new(),
            timelines: BTreeMap::new(),
            data_loss_counts: BTreeMap::new(),
            key_losers: BTreeSet::new(),
            milestones: BTreeMap::new(),
            new_milestones: Vec::new(),
            last_api_stall_time: None,
            commit_times: Vec::new(),
            repair_request_count: 0,
            accused_nodes: NodeSet::default(),
        };
        for log in scenario.list_logs() {
            checker.observe_faults(log, i64::MIN, &[]);
        }
        checker
    }

    fn is_malicious(&self, node: NodeId) -> bool {
        !self.scenario.get_honest_nodes().contains(node)
    }

    /// Returns the committee under which the hosts of `log` sign in `round`.
    pub(crate) fn get_committee(&self, round: RoundId, log: LogId) -> &Committee {
        match (log, &self.get_round(round).shard_round) {
            (LogId::Shard(shard), Some(round)) => round.get_shard_committee(shard),
            _ => &self.committee,
        }
    }

    /// Returns the round that has opened and not ended, if it needs the hosts of the shard `log`.
    pub(crate) fn find_open_round(&self, log: LogId) -> Option<&Arc<VerifiedRound>> {
        let record = self
            .rounds
            .iter()
            .find(|record| record.checkpoint.is_none())?;
        let round = record.round.as_ref()?;
        (log != LogId::Control && LogId::list_all(round.shard_count()).contains(&log))
            .then_some(round)
    }

    /// Fixes the time of a milestone, unless it has one.
    fn set_milestone(&mut self, round_index: usize, milestone: Milestone, time: Duration) {
        self.milestones
            .entry((round_index, milestone))
            .or_insert_with(|| {
                self.new_milestones.push((round_index, milestone, time));
                time
            });
    }

    pub(crate) fn get_round(&self, round: RoundId) -> &RoundRecord {
        &self.rounds[get_round_index(round)]
    }

    pub(crate) fn get_round_mut(&mut self, round: RoundId) -> &mut RoundRecord {
        &mut self.rounds[get_round_index(round)]
    }

    pub(crate) fn observe_transmission(&mut self, time: Duration, envelope: &Envelope) {
        if let Message::Batch(batch) = &envelope.message {
            for (id, _) in batch.items() {
                self.send_times.entry(id).or_insert(time);
            }
        }
    }

    pub(crate) fn observe_arrival(&mut self, id: HostId, envelope: &Envelope) {
        if let Message::Acknowledge(signed) = &envelope.message
            && signed.signer == id.node
        {
            let signatures = self.returned_acknowledgements.entry(id).or_default();
            signatures.insert(signed.signature);
        }
    }

    /// Forgets what `id` had only in memory. `disk` is what the crash has left.
    pub(crate) fn observe_crash(&mut self, id: HostId, disk: &Disk) {
        self.returned_acknowledgements.remove(&id);
        for (index, record) in self.rounds.iter_mut().enumerate() {
            let files = disk.get_files(get_round_id(index));
            let plan = files.and_then(|files| files.read_archive_plan());
            let plan_writers = &mut record.get_log_mut(id.log).plan_writers;
            plan_writers.remove(id.node);
            if plan.is_some_and(|plan| plan.round.is_some()) {
                plan_writers.insert(id.node);
            }
        }
    }

    pub(crate) fn observe_durable_batches(
        &mut self,
        HostId { log, node }: HostId,
        disk: &mut Disk,
        now: Duration,
    ) {
        for batch in disk.newly_durable.drain(..) {
            for (id, _) in batch.items() {
                let holders = self.holders.entry((log, id)).or_default();
                if holders.insert(node) && holders.len() == self.committee.threshold() {
                    self.replication_times.insert((log, id), now);
                }
            }
        }
    }
}

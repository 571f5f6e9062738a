//! A firm's processes, and the logs that each of them runs (`docs/spec/storage.md`, section 6).
//!
//! | Value | From | To |
//! |---|---|---|
//! | [`ControlReport`] | The control log's host | Every slot |
//! | [`Plan`] | The coordinator's `planner` | Every process's `slots` |
//! | [`ShardReport`] | A slot's host | The control log's host |
//!
//! [`Firm`] holds the latest of each in every process. A `link` copies them between processes, so a
//! host does not know whether the other end is local.

mod assignment;
mod link;
mod planner;
mod slots;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::{Mutex, RwLock};
use tally_protocol::api::EndedRound;
use tally_protocol::{
    Committee, Digest, Member, NodeId, Placements, PublicKey, RoundId, ShardIndex, SigningKey,
};
use tally_replica::{ControlReport, ShardReport};
use tokio::sync::watch;

pub(crate) use self::assignment::{load_placement, read_plan_file};
use self::link::Caller;
pub(crate) use self::link::start_links;
pub(crate) use self::planner::Planner;
pub(crate) use self::slots::Slots;
use crate::admin::MachineStatus;
use crate::config::NodeConfig;
use crate::host::Log;
use crate::inbox::{Inbox, Input, Priority};
use crate::shards::{ShardLink, Shards};
use crate::transport::Endpoint;

/// Which shards run where, and with which keys.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    /// Every firm's latest placement.
    pub placements: Arc<Placements>,
    /// Whether a quorum has told the coordinator of its placements in this run.
    pub is_confirmed: bool,
    /// The greatest shard count of the rounds that have needed slots in this run.
    pub slot_count: u8,
    /// The round of `keys`.
    pub round: RoundId,
    /// A further machine has only the keys of its own shards.
    pub keys: BTreeMap<ShardIndex, SigningKey>,
}

/// What one process knows of its firm.
pub(crate) struct Firm {
    pub config: NodeConfig,
    pub committee: Committee,
    pub node: NodeId,
    /// The identity's public key on the coordinator, and the machine key's elsewhere.
    pub process_key: PublicKey,
    pub shards: Arc<Shards>,
    /// The inbox of the control log, or of a further machine's main thread. It stops the process.
    pub inbox: Arc<Inbox>,
    control_report: watch::Sender<ControlReport>,
    plan: watch::Sender<Arc<Plan>>,
    /// The version and the encoding of the plan's placements, which all responses share.
    encoded_placements: Mutex<(Digest, Bytes)>,
    shard_reports: watch::Sender<BTreeMap<ShardIndex, ShardReport>>,
    /// The slots that run in this process.
    logs: RwLock<BTreeMap<ShardIndex, Arc<Log>>>,
    /// On a further machine, the ended rounds as the coordinator last listed them.
    pub ended_rounds: Mutex<Option<Vec<EndedRound>>>,
    /// One for each further machine of the configuration.
    callers: BTreeMap<PublicKey, Arc<Caller>>,
    /// The linked processes of this firm, with the latest status of each further machine.
    links: Mutex<BTreeMap<PublicKey, Option<MachineStatus>>>,
}

impl Firm {
    pub fn new(
        config: NodeConfig,
        (committee, node): (Committee, NodeId),
        process_key: PublicKey,
        placements: Placements,
    ) -> Arc<Self> {
        let encoded_placements = Mutex::new((placements.get_version(), placements.encode().into()));
        let plan = Plan {
            placements: Arc::new(placements),
            ..Plan::default()
        };
        Arc::new(Self {
            callers: (config.machines.iter())
                .map(|machine| (machine.public_key, Arc::default()))
                .collect(),
            config,
            committee,
            node,
            process_key,
            shards: Arc::default(),
            inbox: Arc::default(),
            control_report: watch::Sender::default(),
            plan: watch::Sender::new(Arc::new(plan)),
            encoded_placements,
            shard_reports: watch::Sender::default(),
            logs: RwLock::default(),
            ended_rounds: Mutex::default(),
            links: Mutex::default(),
        })
    }

    pub fn is_coordinator(&self) -> bool {
        self.config.coordinator.is_none()
    }

    pub fn get_member(&self, node: NodeId) -> &Member {
        (self.committee.get_member(node)).expect("the node is a member")
    }

    pub fn get_retention_period(&self) -> Duration {
        Duration::from_secs(u64::from(self.config.retention.period_days) * 86_400)
    }

    pub fn get_plan(&self) -> Arc<Plan> {
        self.plan.borrow().clone()
    }

    pub fn get_encoded_placements(&self) -> (Digest, Bytes) {
        self.encoded_placements.lock().clone()
    }

    pub fn get_control_report(&self) -> ControlReport {
        self.control_report.borrow().clone()
    }

    pub fn get_shard_reports(&self) -> BTreeMap<ShardIndex, ShardReport> {
        self.shard_reports.borrow().clone()
    }

    pub fn get_shard_report(&self, shard: ShardIndex) -> Option<ShardReport> {
        self.shard_reports.borrow().get(&shard).cloned()
    }

    /// Returns the slots that run in this process.
    pub fn list_logs(&self) -> Vec<Arc<Log>> {
        self.logs.read().values().cloned().collect()
    }

    /// Returns the linked processes of this firm, with the latest status of each further machine.
    pub fn list_links(&self) -> BTreeMap<PublicKey, Option<MachineStatus>> {
        self.links.lock().clone()
    }

    /// Returns a link to each further machine of the configuration.
    pub fn list_machine_links(&self) -> Vec<Arc<dyn ShardLink>> {
        Vec::from_iter(self.callers.values().map(|caller| caller.clone() as _))
    }

    /// Returns each further machine's file of timings for `round`, unless it does not answer.
    pub async fn fetch_timings(&self, round: RoundId) -> Vec<Option<Vec<u8>>> {
        join_all(
            self.callers
                .values()
                .map(|caller| caller.fetch_timings(round)),
        )
        .await
    }

    fn notify_slots(&self) {
        for log in self.logs.read().values() {
            log.inbox.push(Priority::High, Input::ControlChanged);
        }
    }

    pub fn publish_control_report(&self, report: ControlReport) {
        if *self.control_report.borrow() == report {
            return;
        }
        self.shards.set_round(report.round().cloned());
        self.control_report.send_replace(report);
        self.notify_slots();
        if !self.is_coordinator() {
            self.inbox.push(Priority::High, Input::ControlChanged);
        }
    }

    pub fn publish_shard_report(&self, shard: ShardIndex, report: ShardReport) {
        let is_changed = self.shard_reports.send_if_modified(|reports| {
            let is_changed = reports.get(&shard) != Some(&report);
            reports.insert(shard, report);
            is_changed
        });
        if is_changed && self.is_coordinator() {
            self.inbox.push(Priority::High, Input::ShardChanged(shard));
        }
    }

    fn publish_plan(&self, plan: Plan) {
        *self.encoded_placements.lock() = (
            plan.placements.get_version(),
            plan.placements.encode().into(),
        );
        self.plan.send_replace(Arc::new(plan));
        self.notify_slots();
    }

    /// Returns the key of the process that runs this firm's replica of `shard`.
    pub fn get_shard_process(&self, plan: &Plan, shard: ShardIndex) -> PublicKey {
        (plan
            .placements
            .get_machine(self.get_member(self.node), shard))
        .public_key
    }

    /// Returns this process's index in its firm's placement, if it has one.
    pub fn find_machine_index(&self, plan: &Plan) -> Option<usize> {
        if self.is_coordinator() {
            return Some(0);
        }
        let signed = (plan.placements).get_signed(&self.get_member(self.node).public_key)?;
        let mut machines = signed.placement.machines.iter();
        Some(machines.position(|machine| machine.public_key == self.process_key)? + 1)
    }

    /// Returns the process of `peer` that runs the log of `shard`, or the control log.
    pub fn get_endpoint(&self, plan: &Plan, peer: NodeId, shard: Option<ShardIndex>) -> Endpoint {
        let member = self.get_member(peer);
        let (machine, index) = match shard.zip(plan.placements.get_signed(&member.public_key)) {
            Some((shard, signed)) => (
                plan.placements.get_machine(member, shard),
                signed.placement.get_machine_index(shard),
            ),
            None => (member.into(), 0),
        };
        let address = (self.config.peer_addresses.get(&peer.0))
            .filter(|_| self.find_machine_index(plan) == Some(index));
        Endpoint {
            public_key: machine.public_key,
            address: address.cloned().unwrap_or(machine.peer_address),
        }
    }
}

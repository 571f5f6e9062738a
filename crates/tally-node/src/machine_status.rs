//! What the operator sees of each of the firm's machines and shards.

use serde::{Deserialize, Serialize};
use tally_protocol::api::{Alarm, NodeStatus};
use tally_protocol::{PublicKey, RoundId, ShardIndex};

use crate::api::Api;
use crate::metrics::Metrics;
use crate::storage::get_available_bytes;

/// One running shard replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The shard.
    pub shard: ShardIndex,
    /// The replica's round.
    pub round: RoundId,
    /// The committed blocks of its log.
    pub height: u64,
    /// The replicas of this shard that it has heard recently, and itself.
    pub live_count: usize,
    /// Whether it is catching up, or fetching or verifying bids that it missed.
    pub is_catching_up: bool,
}

impl ShardStatus {
    pub(crate) fn new(shard: ShardIndex, status: &NodeStatus) -> Self {
        Self {
            shard,
            round: status.round,
            height: status.height,
            live_count: status.peers.iter().filter(|peer| peer.is_live).count() + 1,
            is_catching_up: status.is_recovering || status.is_resuming,
        }
    }
}

/// One running process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineStatus {
    /// The software version.
    pub version: String,
    /// The free space for its data directory, unless that cannot be read.
    pub data_available_bytes: Option<u64>,
    /// Whether a write or a read of any of its logs has waited over 5 s.
    pub is_disk_stalled: bool,
    /// Its own active alarms.
    pub alarms: Vec<Alarm>,
    /// Its replicas.
    pub shards: Vec<ShardStatus>,
}

/// One machine of the firm's placement or configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineReport {
    /// Its number in the placement, where the coordinator has 1. A machine that waits for the end of the
    /// round has none.
    pub number: Option<usize>,
    /// The identity's public key, or the machine key's.
    pub public_key: PublicKey,
    /// The shards of the current round that the placement gives it, if that has several.
    pub assigned_shards: Vec<ShardIndex>,
    /// Its status, unless it is not connected.
    pub status: Option<MachineStatus>,
}

pub(crate) fn describe_process(api: &Api) -> MachineStatus {
    let logs = api.firm.list_logs();
    MachineStatus {
        version: crate::VERSION.to_owned(),
        data_available_bytes: get_available_bytes(&api.firm.config.data_directory).ok(),
        is_disk_stalled: api.list_log_metrics().iter().any(Metrics::is_disk_stalled),
        alarms: api.metrics.alarms.list_active(),
        shards: logs
            .iter()
            .filter_map(|log| log.status.lock().clone())
            .collect(),
    }
}

/// Returns all of the firm's machines on its coordinator, and only this one elsewhere.
pub(crate) fn list_machines(api: &Api) -> Vec<MachineReport> {
    let (firm, plan, links) = (&api.firm, api.firm.get_plan(), api.firm.list_links());
    let identity = firm.get_member(firm.node).public_key;
    let signed = plan.placements.get_signed(&identity);
    let further = signed.iter().flat_map(|signed| &signed.placement.machines);
    let placed = Vec::from_iter(
        [identity]
            .into_iter()
            .chain(further.map(|machine| machine.public_key)),
    );
    let keys = if firm.is_coordinator() {
        let configured = firm
            .config
            .machines
            .iter()
            .map(|machine| machine.public_key);
        Vec::from_iter(
            placed
                .iter()
                .copied()
                .chain(configured.filter(|key| !placed.contains(key))),
        )
    } else {
        vec![firm.process_key]
    };
    let report = firm.get_control_report();
    let round = report.round().filter(|round| round.shard_count().get() > 1);
    let describe_machine = |public_key| MachineReport {
        number: placed
            .iter()
            .position(|key| *key == public_key)
            .map(|index| index + 1),
        public_key,
        assigned_shards: (round.iter().flat_map(|round| round.list_shards()))
            .filter(|shard| firm.get_shard_process(&plan, *shard) == public_key)
            .collect(),
        status: match public_key == firm.process_key {
            true => Some(describe_process(api)),
            false => links.get(&public_key).cloned().flatten(),
        },
    };
    keys.into_iter().map(describe_machine).collect()
}

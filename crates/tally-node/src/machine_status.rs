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

impl MachineReport {
    /// Returns "machine N", or its key if it has no number.
    pub fn get_name(&self) -> String {
        let number = self.number.map(|number| number.to_string());
        format!(
            "machine {}",
            number.unwrap_or_else(|| self.public_key.to_string())
        )
    }

    /// Returns the status of its replica of `shard`, if that runs.
    pub fn find_shard(&self, shard: ShardIndex) -> Option<&ShardStatus> {
        (self.status.as_ref()?.shards.iter()).find(|status| status.shard == shard)
    }

    /// Returns why the machine does not do its part. `threshold` is the committee's.
    pub fn find_fault(&self, threshold: usize) -> Option<String> {
        let name = self.get_name();
        let Some(status) = &self.status else {
            return Some(format!("{name} is not connected to its coordinator"));
        };
        if status.is_disk_stalled {
            return Some(format!(
                "a write or a read has waited over 5 s for a disk of {name}"
            ));
        }
        self.assigned_shards.iter().find_map(|&shard| match self.find_shard(shard) {
            None => Some(format!("shard {shard} does not run on {name}")),
            Some(ShardStatus { live_count, .. }) => (*live_count < threshold).then(|| {
                format!("shard {shard} on {name} hears {live_count} of the {threshold} replicas needed")
            }),
        })
    }

    /// Returns whether one of its replicas is catching up.
    pub fn is_catching_up(&self) -> bool {
        (self.status.iter().flat_map(|status| &status.shards)).any(|shard| shard.is_catching_up)
    }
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
    let round = report.find_shard_round(ShardIndex(0), &[]);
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

/// Returns why this process cannot do its part for its shards.
pub(crate) fn find_shard_obstacle(api: &Api) -> Option<String> {
    let firm = &api.firm;
    if !firm.is_coordinator() && firm.list_links().is_empty() {
        return Some("this machine is not connected to its coordinator".to_owned());
    }
    let has_machines = !firm.is_coordinator() || !firm.config.machines.is_empty();
    if has_machines && !firm.get_plan().is_confirmed {
        return Some("a quorum has not reported its placements yet".to_owned());
    }
    let own = list_machines(api)
        .into_iter()
        .find(|machine| machine.public_key == firm.process_key)?;
    (own.find_fault(api.committee.threshold())).or_else(|| {
        own.is_catching_up()
            .then(|| "a shard is catching up".to_owned())
    })
}

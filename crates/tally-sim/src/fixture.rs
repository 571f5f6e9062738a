//! The keys, committee and manifests of a run.

use std::sync::LazyLock;
use std::time::Duration;

use tally_history::LogId;
use tally_protocol::encoding::hash;
use tally_protocol::{
    Carrier, Committee, CommitteeFile, Lane, Manifest, Member, NodeId, Price, RoundId, SigningKey,
    Timestamp, VerifiedRound,
};

use crate::topology::HostId;
use crate::{RoundPlan, Scenario};

/// The wall time at which every run starts.
const EPOCH: Timestamp = Timestamp(1_800_000_000_000);
const FIRST_ROUND: u64 = 1;

pub(crate) const MIN_BIDS: u32 = Manifest::LOWEST_MIN_BIDS;

/// Deriving a key costs a scalar multiplication, so all runs share the same ones.
static KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
    (0..256u32)
        .map(|index| SigningKey::from_seed(&hash("tally-sim key", &index).0))
        .collect()
});

pub(crate) fn get_exchange_key() -> &'static SigningKey {
    &KEYS[0]
}

pub(crate) fn get_node_key(node: NodeId) -> &'static SigningKey {
    &KEYS[usize::from(node.0)]
}

/// Returns the key with which `id` signs in `round`.
pub(crate) fn derive_host_key(round: &VerifiedRound, id: HostId) -> SigningKey {
    match id.log {
        LogId::Control => get_node_key(id.node).clone(),
        LogId::Shard(shard) => round.derive_shard_key(get_node_key(id.node), shard),
    }
}

pub(crate) fn get_carrier_key(carrier_index: u32) -> &'static SigningKey {
    &KEYS[100 + carrier_index as usize]
}

pub(crate) fn get_round_id(round_index: usize) -> RoundId {
    RoundId(FIRST_ROUND + round_index as u64)
}

pub(crate) fn get_round_index(round: RoundId) -> usize {
    (round.0 - FIRST_ROUND) as usize
}

/// Returns what a clock that is off by `offset_ms` shows at simulated time `time`.
pub(crate) fn to_wall_time(time: Duration, offset_ms: i64) -> Timestamp {
    Timestamp((EPOCH + time).0.saturating_add_signed(offset_ms))
}

/// Returns the simulated time at which a correct clock shows `wall_time`.
pub(crate) fn to_simulated_time(wall_time: Timestamp) -> Duration {
    Duration::from_millis(wall_time.0.saturating_sub(EPOCH.0))
}

pub(crate) fn to_milliseconds(time: Duration) -> i64 {
    time.as_millis() as i64
}

/// Returns `time + offset_ms`, or zero if that is negative.
pub(crate) fn add_offset(time: Duration, offset_ms: i64) -> Duration {
    let offset = Duration::from_millis(offset_ms.unsigned_abs());
    if offset_ms < 0 {
        time.saturating_sub(offset)
    } else {
        time + offset
    }
}

pub(crate) fn create_committee(scenario: &Scenario) -> Committee {
    let members = scenario.nodes().iter().map(|node| Member {
        name: format!("node {node}"),
        public_key: get_node_key(node).public_key(),
        peer_address: String::new(),
        api_url: String::new(),
        api_certificate: None,
        succession_key: None,
    });
    let file = CommitteeFile {
        version: CommitteeFile::VERSION,
        threshold: scenario.threshold.into(),
        first_round: get_round_id(0),
        exchange_key: get_exchange_key().public_key(),
        members: members.collect(),
    };
    Committee::new(file).expect("the scenario's node_count and threshold form a committee")
}

pub(crate) fn create_manifest(plan: &RoundPlan, grace_ms: u32, close_time: Timestamp) -> Manifest {
    let lanes = (0..plan.lane_count).map(|index| Lane {
        id: format!("L{index}"),
        origin: String::new(),
        destination: String::new(),
        min_price: Price(100_000),
        price_step: Price(1_000),
        demand: 2 + index % 3,
        max_units: if index % 3 < 2 {
            plan.max_units
        } else {
            Default::default()
        },
        ..Lane::default()
    });
    let carriers = (0..plan.carrier_count).map(|index| Carrier {
        id: format!("C{index}"),
        public_key: get_carrier_key(index).public_key(),
    });
    Manifest {
        title: "Simulated round".to_owned(),
        close_time,
        grace_ms,
        outage_hold_ms: plan.outage_hold_ms,
        claim_period_ms: plan.claim_period_ms,
        min_bids: MIN_BIDS,
        step_count: plan.step_count,
        steps_per_element: 3,
        lanes: lanes.collect(),
        shard_count: plan.shard_count,
        carriers: carriers.collect(),
        ..Manifest::default()
    }
}

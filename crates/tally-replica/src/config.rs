//! A node's identity, approval policy and limits.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tally_crypto::Backend;
use tally_crypto::bid::{Decoder, Walks};
use tally_protocol::{Committee, Manifest, Motion, SigningKey, Timestamp};

/// What a replica is created from, besides its stored state.
#[derive(Clone, Debug)]
pub struct Config {
    /// The committee.
    pub committee: Committee,
    /// This node's identity. Its public key must be in the committee.
    pub identity: SigningKey,
    /// Which proposals this node approves.
    pub policy: Policy,
    /// Resource limits and timeouts.
    pub limits: Limits,
    /// The number of jobs that the host runs at once.
    pub worker_count: usize,
    /// The curve arithmetic. It affects only speed, so nodes need not agree on it.
    pub backend: Backend,
    /// Whether the firm has further machines. It then delegates their keys at the start of each round, so
    /// that they can run their shards even if this node misses the key generation.
    pub has_machines: bool,
}

/// The rules by which a node approves the exchange's proposals without its operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Leave every proposal to the operator, even one that satisfies the rules below.
    pub require_operator_approval: bool,
    /// The lowest `min_bids` of a manifest.
    pub min_bids: u32,
    /// The lowest `grace_ms` of a manifest.
    pub min_grace_ms: u32,
    /// The highest `grace_ms` of a manifest.
    pub max_grace_ms: u32,
    /// The shortest time from a new round's approval to its close, and the shortest claim period.
    pub min_period_ms: u64,
    /// The furthest that a close may be from now, and the longest claim period.
    pub max_period_days: u32,
    /// The largest number of lanes.
    pub max_lanes: usize,
    /// The largest roster.
    pub max_carriers: usize,
    /// Approve extensions.
    pub allow_extension: bool,
    /// Approve the cancellation of a round, and the withdrawal of lanes.
    pub allow_cancellation: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            require_operator_approval: false,
            min_bids: Manifest::DEFAULT_MIN_BIDS,
            min_grace_ms: 1_000,
            max_grace_ms: 10_000,
            min_period_ms: 600_000,
            max_period_days: 14,
            max_lanes: Manifest::MAX_LANES,
            max_carriers: Manifest::MAX_CARRIERS,
            allow_extension: true,
            allow_cancellation: true,
        }
    }
}

impl Policy {
    /// Returns the default rules without a minimum period, for test committees.
    pub fn for_tests() -> Self {
        Self {
            min_period_ms: 0,
            ..Self::default()
        }
    }

    /// Returns whether only the operator can approve `motion`. Voiding discards receipted bids, so no
    /// policy approves it.
    pub fn requires_operator(&self, motion: &Motion) -> bool {
        self.require_operator_approval || motion.is_void()
    }

    /// Returns the first rule that `motion` breaks at wall time `now`.
    pub fn find_objection(&self, motion: &Motion, now: Timestamp) -> Option<String> {
        let max_period_ms = u64::from(self.max_period_days) * 86_400_000;
        let check_range = |name: &str, value: u64, lowest: u64, highest: u64| {
            let (bound, limit) = if value < lowest {
                ("least", lowest)
            } else {
                ("most", highest)
            };
            (!(lowest..=highest).contains(&value))
                .then(|| format!("{name} is {value}; the policy allows at {bound} {limit}"))
        };
        // The text does not depend on `now`, so that equal policies give equal objections.
        let check_period = |name: &str, period_ms: u64| {
            let day_count = self.max_period_days;
            (period_ms > max_period_ms)
                .then(|| format!("{name} exceeds the policy's {day_count} days"))
        };
        let check_minimum = |name: &str, period_ms: u64| {
            let minimum = self.min_period_ms;
            (period_ms < minimum)
                .then(|| format!("{name} is shorter than the policy's min_period_ms, {minimum}"))
        };
        let check_close = |close_time: Timestamp| match close_time.0.checked_sub(now.0) {
            Some(ahead_ms) => check_period("the time until the close", ahead_ms),
            None => Some("close_time is in the past".to_owned()),
        };
        match motion {
            Motion::Open(manifest) => [
                check_range(
                    "min_bids",
                    manifest.min_bids.into(),
                    self.min_bids.into(),
                    u32::MAX.into(),
                ),
                check_range(
                    "grace_ms",
                    manifest.grace_ms.into(),
                    self.min_grace_ms.into(),
                    self.max_grace_ms.into(),
                ),
                check_period("the outage hold", manifest.outage_hold_ms),
                check_period("the claim period", manifest.claim_period_ms),
                check_range(
                    "the lane count",
                    manifest.lanes.len() as u64,
                    1,
                    self.max_lanes as u64,
                ),
                check_range(
                    "the carrier count",
                    manifest.carriers.len() as u64,
                    1,
                    self.max_carriers as u64,
                ),
                check_close(manifest.close_time),
                check_minimum(
                    "the time until the close",
                    manifest.close_time.0.saturating_sub(now.0),
                ),
                check_minimum("the claim period", manifest.claim_period_ms),
            ]
            .into_iter()
            .find_map(|objection| objection),
            Motion::Extend { close_time } if self.allow_extension => check_close(*close_time),
            Motion::Extend { .. } => Some("the policy allows no extension".to_owned()),
            Motion::Void { .. } | Motion::LateVoid { .. } | Motion::Release { .. } => None,
            Motion::Cancel { .. } | Motion::WithdrawLanes { .. } if self.allow_cancellation => None,
            Motion::Cancel { .. } | Motion::WithdrawLanes { .. } => {
                Some("the policy allows no cancellation".to_owned())
            }
        }
    }
}

/// Resource limits and timeouts. Nodes of one committee need to agree only on `max_origin_bytes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How often a node sends heartbeats, clamped to 150 to 300. A peer is silent after three missed ones.
    pub heartbeat_interval_ms: u64,
    /// How long each phase of key generation waits for absent nodes.
    pub key_generation_timeout_ms: u64,
    /// The number of client requests that can wait for outcomes.
    pub max_waiting_requests: usize,
    /// The bytes that one peer can have stored here without 7 acknowledgements.
    pub max_uncertified_bytes: usize,
    /// The bytes of submissions, and of records, that one node can publish in a round. It admits no
    /// submission beyond three quarters, so no peer's value may be lower than its own.
    pub max_origin_bytes: u64,
    /// The bytes of batches that can wait for a sync.
    pub max_unsynced_bytes: usize,
    /// The bytes of batches kept in memory until verification. Others are read back from disk.
    pub max_cached_bytes: usize,
    /// The newly verified bids after which the totals are saved. A restart verifies unsaved bids again.
    pub snapshot_bid_count: usize,
    /// The longest pause between two such snapshots. The shortest is half of it.
    pub snapshot_interval_ms: u64,
    /// The items that this node admits from one carrier in a round, beyond four per lane.
    pub carrier_spare_items: u32,
    /// The refusals in the log, beyond one per lane, after which this node admits nothing from a carrier.
    pub carrier_spare_invalid_items: u32,
    /// The refusals in the log after which this node omits a carrier's duplicates from its batches.
    /// Until then a duplicate gets a receipt.
    pub carrier_logged_refusals: u32,
    /// Not part of a node's configuration file.
    #[serde(skip)]
    pub search: SearchLimits,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            heartbeat_interval_ms: 150,
            key_generation_timeout_ms: 15_000,
            max_waiting_requests: 20_000,
            max_uncertified_bytes: 64 << 20,
            max_origin_bytes: 4 << 30,
            max_unsynced_bytes: 256 << 20,
            max_cached_bytes: 512 << 20,
            snapshot_bid_count: 4096,
            snapshot_interval_ms: 6_000,
            carrier_spare_items: 10_000,
            carrier_spare_invalid_items: 5_000,
            carrier_logged_refusals: 32,
            search: SearchLimits::default(),
        }
    }
}

impl Limits {
    /// A node derives its peers' timeout from its own interval, so none may have thrice another's.
    pub(crate) fn heartbeat_interval(&self) -> Duration {
        Duration::from_millis(self.heartbeat_interval_ms.clamp(150, 300))
    }
}

/// How a node decrypts and decodes totals. Only tests, whose rounds are small, change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchLimits {
    /// See [`Decoder::with_candidate_limit`].
    pub max_local_candidates: u64,
    /// The number of walks in a job.
    pub walk_count: usize,
    /// The fewest chunks that the nodes divide among themselves.
    pub min_divided_chunk_count: usize,
    /// The least time for which a node keeps the share sets of such chunks from the other nodes.
    pub min_replication_delay: Duration,
}

impl Default for SearchLimits {
    fn default() -> Self {
        Self {
            max_local_candidates: Decoder::DEFAULT_CANDIDATE_LIMIT,
            walk_count: Walks::DEFAULT_COUNT,
            min_divided_chunk_count: 2,
            min_replication_delay: Duration::ZERO,
        }
    }
}

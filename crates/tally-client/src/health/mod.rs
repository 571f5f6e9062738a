//! What a client has learnt about the nodes, shared by all of its operations.
//!
//! A client ranks the nodes in a random order of its own, and stays with the first that works. So a
//! crowd of clients spreads evenly, each costs the committee about one connection, and none moves to
//! a node because it has just returned.
//!
//! `liveness` decides whether a node answers, `pacing` how often to try when none does, and
//! `summary` what the nodes' statuses say. Statuses are unsigned, so they only steer requests and
//! never decide a verdict.

mod liveness;
mod pacing;
mod summary;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{Committee, NodeId, NodeSet};

pub use self::liveness::ALTERNATIVE_NODE_COUNT;
use self::liveness::Liveness;
pub(crate) use self::liveness::{PROBE_INTERVAL, ProbeScope};
use self::pacing::Pacing;
use self::summary::{Medians, Summary};
pub use self::summary::{get_median, is_status_usable};
use crate::{Call, Request, Response};

/// How long a node is avoided after it answered that it cannot take submissions.
const BUSY_PENALTY: Duration = Duration::from_millis(500);
/// How long a node is avoided after it stalled a request or sent something invalid.
const FAULT_PENALTY: Duration = Duration::from_secs(10);
/// A speculative resend costs this many credits. Each submission earns one, and so does each
/// [`CREDIT_INTERVAL`].
const RESEND_COST: u32 = 10;
const CREDIT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CREDITS: u32 = 64 * RESEND_COST;

/// How suitable a node is as an entry node, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    /// It answers promptly and reaches enough peers.
    Healthy,
    /// It has not been heard recently, or its reply to a probe is slightly late.
    Unknown,
    /// It is much slower than the others, or has recently declined or stalled a submission.
    Degraded,
    /// It answers, but says that it reaches too few peers.
    Isolated,
    /// It does not answer.
    Unreachable,
}

/// Whose submissions a client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// One carrier's, over an uplink of unknown rate. It uses one node and a standby.
    Carrier,
    /// Many carriers', over a fast link. It spreads them over all nodes, and never queues one.
    Pooled,
}

#[derive(Clone, Debug, Default)]
struct NodeRecord {
    liveness: Liveness,
    summary: Option<Summary>,
    avoided_until: Duration,
}

/// The health of the nodes as one client sees it. Share one among all concurrent operations.
#[derive(Debug)]
pub struct NodeHealth(Mutex<HealthTable>);

impl NodeHealth {
    /// Starts a [`Profile::Carrier`] without knowledge. `seed` must differ between clients, to spread
    /// their load.
    pub fn new(committee: &Committee, seed: u64) -> Self {
        Self::with_profile(committee, seed, Profile::Carrier)
    }

    /// Does what [`Self::new`] does for any `profile`.
    pub fn with_profile(committee: &Committee, seed: u64, profile: Profile) -> Self {
        let mut table = HealthTable {
            committee: committee.clone(),
            profile,
            nodes: vec![NodeRecord::default(); committee.node_count()],
            order: committee.nodes().iter().collect(),
            random_state: seed,
            credits: MAX_CREDITS,
            credited_at: Duration::ZERO,
            newest_completed_start: None,
            next_comparison_at: Duration::ZERO,
            comparison_count: 0,
            upload_delay: Duration::ZERO,
            medians: Medians::default(),
            pacing: Pacing::default(),
        };
        for index in 1..table.order.len() {
            let other_index = table.draw_index(index + 1);
            table.order.swap(index, other_index);
        }
        Self(Mutex::new(table))
    }

    /// Records that the headers of a successful response to `request`, and `received_size` bytes of
    /// its body, have arrived.
    pub fn handle_progress(&self, now: Duration, request: &Request, received_size: usize) {
        self.lock().record_progress(now, request, received_size);
    }

    /// Records how `request` ended. Call it for every request that was not cancelled, also after
    /// its operation has finished.
    pub fn handle_response(&self, now: Duration, request: &Request, response: &Response) {
        self.lock().handle_response(now, request, response);
    }

    /// Returns all nodes, the most suitable first.
    pub fn rank_nodes(&self, now: Duration) -> Vec<NodeId> {
        let (mut table, mut ranked) = (self.lock(), NodeSet::default());
        let choose_next = || {
            let (node, _) = table.choose_node(now, ranked)?;
            ranked.insert(node);
            Some(node)
        };
        std::iter::from_fn(choose_next).collect()
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, HealthTable> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug)]
pub(crate) struct HealthTable {
    pub committee: Committee,
    pub profile: Profile,
    nodes: Vec<NodeRecord>,
    /// The client's preference among nodes in equal condition.
    order: Vec<NodeId>,
    random_state: u64,
    credits: u32,
    credited_at: Duration,
    /// When the newest submission that has its verdicts started.
    newest_completed_start: Option<Duration>,
    /// When a node may next be probed for comparison with a silent one, and how many of those probes
    /// in a row had no reply.
    next_comparison_at: Duration,
    comparison_count: u32,
    /// How long the last acknowledged submission occupied the uplink. Replies can be delayed as much.
    pub upload_delay: Duration,
    medians: Medians,
    pacing: Pacing,
}

impl HealthTable {
    fn get_record(&self, node: NodeId) -> &NodeRecord {
        &self.nodes[usize::from(node.0) - 1]
    }

    fn get_record_mut(&mut self, node: NodeId) -> &mut NodeRecord {
        &mut self.nodes[usize::from(node.0) - 1]
    }

    fn handle_response(&mut self, now: Duration, request: &Request, response: &Response) {
        if self.committee.get_member(request.node).is_none() {
            return;
        }
        let is_busy = match response {
            Response::Failed(_) => return self.record_failure(now, request),
            Response::Status(status) if status.committee != *self.committee.id() => {
                return self.record_failure(now, request);
            }
            Response::Status(status) => !is_status_usable(status),
            Response::Error(error) => {
                matches!(error.code, ErrorCode::Recovering | ErrorCode::Overloaded)
            }
            Response::Answers(_) | Response::Body(_) => false,
        };
        self.record_reply(now, request);
        if is_busy {
            self.avoid_node(request.node, now + BUSY_PENALTY);
        }
        if let Response::Status(status) = response {
            if request.call == Call::Status {
                self.record_round_trip(now, request);
            }
            self.record_status(now, request.node, status);
        }
    }

    fn avoid_node(&mut self, node: NodeId, end: Duration) {
        let record = self.get_record_mut(node);
        record.avoided_until = record.avoided_until.max(end);
    }

    /// Makes `node` a second choice for a while, and afterwards the last among equals.
    pub fn penalize_node(&mut self, now: Duration, node: NodeId) {
        self.avoid_node(node, now + FAULT_PENALTY);
        self.order.sort_by_key(|other| *other == node);
    }

    /// Makes `node` the first among equals, because the client keeps a connection to it.
    pub fn prefer_node(&mut self, node: NodeId) {
        self.order.sort_by_key(|other| *other != node);
    }

    pub fn get_condition(&self, now: Duration, node: NodeId) -> Condition {
        if self.is_unreachable(now, node) {
            Condition::Unreachable
        } else if self.is_isolated(node) {
            Condition::Isolated
        } else if now < self.get_record(node).avoided_until
            || self.is_distant(node)
            || self.is_lagging(node)
        {
            Condition::Degraded
        } else if self.is_likely_live(now, node) {
            Condition::Healthy
        } else {
            Condition::Unknown
        }
    }

    /// Returns the first `count` nodes of the client's order whose condition is at least `worst`.
    pub fn list_preferred_nodes(
        &self,
        now: Duration,
        worst: Condition,
        count: usize,
    ) -> impl Iterator<Item = NodeId> {
        let is_suitable = move |node: &NodeId| self.get_condition(now, *node) <= worst;
        self.order.iter().copied().filter(is_suitable).take(count)
    }

    /// Chooses among the nodes in the best condition that are not in `excluded`.
    pub fn choose_node(&mut self, now: Duration, excluded: NodeSet) -> Option<(NodeId, Condition)> {
        let (mut best_condition, mut best_nodes) = (Condition::Unreachable, NodeSet::default());
        for node in self.committee.nodes().difference(excluded).iter() {
            let condition = self.get_condition(now, node);
            if condition < best_condition {
                (best_condition, best_nodes) = (condition, NodeSet::default());
            }
            if condition == best_condition {
                best_nodes.insert(node);
            }
        }
        // Any of the unreachable nodes may be the first to return.
        let node = if self.profile == Profile::Pooled || best_condition == Condition::Unreachable {
            best_nodes.iter().nth(self.draw_index(best_nodes.len()))
        } else {
            self.order
                .iter()
                .copied()
                .find(|node| best_nodes.contains(*node))
        };
        Some((node?, best_condition))
    }

    fn draw_index(&mut self, length: usize) -> usize {
        (self.draw_fraction() * length as f64) as usize
    }

    /// Returns a duration between half of `duration` and all of it.
    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + self.draw_fraction() / 2.0)
    }

    /// Returns a number in `[0, 1)` for load spreading and jitter, which need no unpredictability.
    pub fn draw_fraction(&mut self) -> f64 {
        // The output function of SplitMix64, so that consecutive seeds give unrelated sequences.
        self.random_state = self.random_state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut value = self.random_state;
        value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (value >> 32) as f64 / (1u64 << 32) as f64
    }

    /// Records that a submission that started at `started_at` has its verdicts.
    pub fn record_completion(&mut self, started_at: Duration) {
        self.newest_completed_start = self.newest_completed_start.max(Some(started_at));
    }

    /// Returns whether a submission that started after `time` has its verdicts.
    pub fn has_completion_after(&self, time: Duration) -> bool {
        self.newest_completed_start > Some(time)
    }

    /// Credits the resend budget for a new submission.
    pub fn earn_credit(&mut self) {
        self.credits = (self.credits + 1).min(MAX_CREDITS);
    }

    /// Pays for a speculative resend, and returns whether the budget allowed it.
    pub fn spend_credits(&mut self, now: Duration) -> bool {
        let earned = now
            .saturating_sub(self.credited_at)
            .div_duration_f64(CREDIT_INTERVAL) as u32;
        if earned > 0 {
            (self.credits, self.credited_at) =
                (self.credits.saturating_add(earned).min(MAX_CREDITS), now);
        }
        let Some(credits) = self.credits.checked_sub(RESEND_COST) else {
            return false;
        };
        self.credits = credits;
        true
    }
}

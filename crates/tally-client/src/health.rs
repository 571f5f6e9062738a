//! What a client has learnt about the nodes, shared by all of its submissions.
//!
//! A missing receipt does not tell a paused node from a slow committee, and the two need opposite
//! reactions. Status probes do: a live node answers one within a round trip, whatever its backlog.
//! Statuses are unsigned, so they only steer requests and never decide a verdict.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tally_protocol::api::{ErrorCode, NodeStatus};
use tally_protocol::{Committee, Digest, ItemKind, NodeId, NodeSet, RoundId, Timestamp};

use crate::{Request, Response};

/// A node that holds a submission is probed when it has not been heard for this long.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Every node is probed this often while submissions keep starting.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time without a reply to a probe after which a node is silent.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The round trip that is assumed before the first probe returns.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// How long a node is avoided after it answered that it cannot take submissions.
const BUSY_PENALTY: Duration = Duration::from_millis(500);
/// A node with this many unverified items is at least a few hundred milliseconds behind.
const CONGESTED_BACKLOG: u64 = 5_000;
/// A node whose backlog exceeds twice the median by this many items gives receipts noticeably later.
/// A limit within the normal variation would steer all clients to half of the nodes, and fill their
/// uplinks.
const LAGGING_BACKLOG: u64 = 1_000;
/// A speculative resend costs this many credits. Each submission earns one, and so does each
/// [`CREDIT_INTERVAL`].
const RESEND_COST: u32 = 10;
const CREDIT_INTERVAL: Duration = Duration::from_millis(5);
/// The most credits that can be saved: one resend for each submission of a 4,096-lane sheet.
const MAX_CREDITS: u32 = 64 * RESEND_COST;

/// How suitable a node is as an entry node, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    /// It answers promptly and reaches a quorum.
    Healthy,
    /// It has not been heard recently, or its reply to a probe is slightly late.
    Unknown,
    /// It is much slower than the others, or has recently declined or stalled a submission.
    Degraded,
    /// It answers, but says that it does not reach a quorum.
    Isolated,
    /// It does not answer.
    Unreachable,
}

/// What a node's last status said.
#[derive(Clone, Copy, Debug)]
struct Summary {
    round: RoundId,
    /// The last instants at which to send a bid and a claim, on the caller's clock.
    deadlines: [Option<Duration>; 2],
    /// The node's round trip to its nearest quorum, if it reaches one.
    quorum_round_trip: Option<Duration>,
    backlog: u64,
}

#[derive(Clone, Debug, Default)]
struct NodeRecord {
    heard_at: Option<Duration>,
    probed_at: Option<Duration>,
    /// When the oldest probe since `heard_at` was sent.
    unanswered_since: Option<Duration>,
    /// When the newest request that the node has answered was sent.
    answered_request_at: Option<Duration>,
    has_failed: bool,
    avoided_until: Duration,
    round_trip: Option<Duration>,
    summary: Option<Summary>,
}

impl NodeRecord {
    fn get_path_delay(&self) -> Option<Duration> {
        Some(self.round_trip? + self.summary?.quorum_round_trip?)
    }
}

/// The health of the nodes as one client sees it. Share one among all concurrent submissions.
#[derive(Debug)]
pub struct NodeHealth(Mutex<HealthTable>);

impl NodeHealth {
    /// Starts without knowledge. `seed` must differ between clients, to spread their load.
    pub fn new(committee: &Committee, seed: u64) -> Self {
        Self(Mutex::new(HealthTable {
            committee_id: *committee.id(),
            threshold: committee.threshold(),
            nodes: vec![NodeRecord::default(); committee.node_count()],
            random_state: seed,
            credits: MAX_CREDITS,
            credited_at: Duration::ZERO,
            newest_completed_start: None,
            heard_at: Duration::ZERO,
            compared_at: None,
            round_trip: INITIAL_ROUND_TRIP,
            path_delay: INITIAL_ROUND_TRIP,
            backlog: 0,
            deadlines: None,
        }))
    }

    /// Records how `request` ended. Call it for every request, also after its
    /// [`Delivery`](crate::Delivery) has finished.
    pub fn handle_response(&self, now: Duration, request: &Request, response: &Response) {
        self.lock().handle_response(now, request, response);
    }

    /// Returns all nodes, the most suitable first, and in random order among equals.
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
    committee_id: Digest,
    threshold: usize,
    nodes: Vec<NodeRecord>,
    random_state: u64,
    credits: u32,
    credited_at: Duration,
    /// When the newest submission that has its verdicts started.
    newest_completed_start: Option<Duration>,
    /// When any node last answered.
    heard_at: Duration,
    /// When a node was last probed for comparison with a silent one.
    compared_at: Option<Duration>,
    /// The medians over the nodes.
    round_trip: Duration,
    path_delay: Duration,
    backlog: u64,
    deadlines: Option<(RoundId, [Option<Duration>; 2])>,
}

/// Returns the upper median, which a minority of false reports cannot move past the true ones.
pub fn get_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

fn is_recent(time: Option<Duration>, now: Duration, interval: Duration) -> bool {
    time.is_some_and(|time| now < time + interval)
}

impl HealthTable {
    fn get_record(&self, node: NodeId) -> &NodeRecord {
        &self.nodes[usize::from(node.0) - 1]
    }

    fn handle_response(&mut self, now: Duration, request: &Request, response: &Response) {
        let index = usize::from(request.node.0).wrapping_sub(1);
        let Some(record) = self.nodes.get_mut(index) else {
            return;
        };
        let is_usable = match response {
            Response::Failed(_) => false,
            Response::Status(status) => status.committee == self.committee_id,
            _ => true,
        };
        if !is_usable {
            // The timeout of an old request says nothing once a newer one has been answered.
            record.has_failed |= record.answered_request_at <= Some(request.sent_at)
                || now < request.sent_at + request.timeout();
            return;
        }
        (record.heard_at, record.unanswered_since, record.has_failed) = (Some(now), None, false);
        self.heard_at = self.heard_at.max(now);
        record.answered_request_at = record.answered_request_at.max(Some(request.sent_at));
        let is_busy = match response {
            Response::Status(status) => status.is_recovering,
            Response::Error(error) => {
                matches!(error.code, ErrorCode::Recovering | ErrorCode::Overloaded)
            }
            _ => false,
        };
        if is_busy {
            self.penalize_node(request.node, now + BUSY_PENALTY);
        }
        if let Response::Status(status) = response {
            self.handle_status(now, index, now.saturating_sub(request.sent_at), status);
        }
    }

    fn handle_status(
        &mut self,
        now: Duration,
        index: usize,
        sample: Duration,
        status: &NodeStatus,
    ) {
        let record = &mut self.nodes[index];
        // A probe that waited for a handshake or a pause is an outlier, so decreases apply at once.
        let round_trip = record
            .round_trip
            .map_or(sample, |old| sample.min((old + sample) / 2));
        record.round_trip = Some(round_trip);

        let live_peers = status.peers.iter().filter(|peer| peer.is_live);
        let mut delays_ms: Vec<_> = live_peers
            .map(|peer| peer.round_trip_ms.unwrap_or(0))
            .collect();
        delays_ms.push(0);
        delays_ms.sort_unstable();
        let quorum_delay_ms = delays_ms
            .get(self.threshold - 1)
            .filter(|_| !status.is_recovering);
        // The status travelled one way, and a submission has to travel back.
        let convert_deadline = |deadline: Timestamp| {
            let remaining = Duration::from_millis(deadline.0.abs_diff(status.time.0));
            let local = if deadline > status.time {
                now + remaining
            } else {
                now.saturating_sub(remaining)
            };
            local.saturating_sub(round_trip)
        };
        record.summary = Some(Summary {
            round: status.round,
            deadlines: [status.close_time, status.claim_deadline]
                .map(|time| time.map(convert_deadline)),
            quorum_round_trip: quorum_delay_ms.map(|delay_ms| Duration::from_millis(*delay_ms)),
            backlog: status.verification_backlog,
        });

        let records = || self.nodes.iter();
        let summaries = || records().filter_map(|record| record.summary);
        self.round_trip =
            get_median(records().filter_map(|record| record.round_trip)).unwrap_or(sample);
        self.path_delay =
            get_median(records().filter_map(NodeRecord::get_path_delay)).unwrap_or(sample);
        self.backlog = get_median(summaries().map(|summary| summary.backlog)).unwrap_or(0);
        self.deadlines = get_median(summaries().map(|summary| summary.round)).map(|round| {
            let get_deadline = |kind: usize| {
                let current = summaries().filter(|summary| summary.round == round);
                get_median(current.filter_map(|summary| summary.deadlines[kind]))
            };
            (round, [0, 1].map(get_deadline))
        });
    }

    /// Makes `node` a second choice until `end`.
    pub fn penalize_node(&mut self, node: NodeId, end: Duration) {
        let record = &mut self.nodes[usize::from(node.0) - 1];
        record.avoided_until = record.avoided_until.max(end);
    }

    /// Returns the nodes to probe now, and records the probes as sent. `holders` are the nodes that
    /// the caller has been waiting for since `age` ago; the others are probed less often with age.
    pub fn take_due_probes(&mut self, now: Duration, holders: NodeSet, age: Duration) -> NodeSet {
        let refresh_interval = REFRESH_INTERVAL.max(age / 2);
        let mut due_nodes = NodeSet::default();
        for (record, node) in self.nodes.iter_mut().zip((1..).map(NodeId)) {
            let is_watched = holders.contains(node)
                && record.unanswered_since.is_none()
                && !is_recent(record.heard_at, now, PROBE_INTERVAL / 2)
                && !is_recent(record.probed_at, now, PROBE_INTERVAL);
            if is_watched || !is_recent(record.probed_at, now, refresh_interval) {
                record.probed_at = Some(now);
                record.unanswered_since.get_or_insert(now);
                due_nodes.insert(node);
            }
        }
        // A holder only counts as silent if another node answers meanwhile, so ask one.
        let needs_comparison = holders.iter().any(|node| {
            let overdue_at = self
                .get_record(node)
                .unanswered_since
                .map(|time| time + PROBE_INTERVAL);
            overdue_at.is_some_and(|time| now >= time && self.heard_at < time)
        });
        if needs_comparison && !is_recent(self.compared_at, now, PROBE_INTERVAL) {
            self.compared_at = Some(now);
            let records = self.nodes.iter().zip((1..).map(NodeId));
            let probed = records.filter(|(record, _)| record.unanswered_since.is_some());
            if let Some((node, _)) = self.choose_node(now, probed.map(|(_, node)| node).collect()) {
                self.nodes[usize::from(node.0) - 1].unanswered_since = Some(now);
                due_nodes.insert(node);
            }
        }
        due_nodes
    }

    /// Returns when `node` becomes unreachable unless it answers its pending probe. It never does
    /// while no other node answers either, since then the client or its link is what has stalled.
    pub fn get_silence_deadline(&self, node: NodeId) -> Option<Duration> {
        let record = self.get_record(node);
        let own_allowance = (2 * record.round_trip.unwrap_or_default()).min(REFRESH_INTERVAL);
        let timeout = MIN_SILENCE_TIMEOUT
            .max(3 * self.round_trip)
            .max(own_allowance);
        let since = record
            .unanswered_since
            .filter(|since| self.heard_at >= *since + PROBE_INTERVAL)?;
        Some(since + timeout)
    }

    /// Returns whether `node` is behind most others. A node answers only after its own verification, so
    /// the slowest nodes would set the p99.
    pub fn is_lagging(&self, node: NodeId) -> bool {
        let limit = self
            .backlog
            .saturating_mul(2)
            .saturating_add(LAGGING_BACKLOG);
        (self.get_record(node).summary).is_some_and(|summary| summary.backlog > limit)
    }

    pub fn get_condition(&self, now: Duration, node: NodeId) -> Condition {
        let record = self.get_record(node);
        let slow_limit = 2 * self.path_delay + Duration::from_millis(100);
        if record.has_failed
            || self
                .get_silence_deadline(node)
                .is_some_and(|end| now >= end)
        {
            Condition::Unreachable
        } else if record
            .summary
            .is_some_and(|summary| summary.quorum_round_trip.is_none())
        {
            Condition::Isolated
        } else if now < record.avoided_until
            || record.get_path_delay() > Some(slow_limit)
            || self.is_lagging(node)
        {
            Condition::Degraded
        } else if self.is_likely_live(now, node) {
            Condition::Healthy
        } else {
            Condition::Unknown
        }
    }

    /// Returns whether `node` has answered within about one refresh of all nodes, and is not late
    /// with the reply to a probe.
    pub fn is_likely_live(&self, now: Duration, node: NodeId) -> bool {
        let record = self.get_record(node);
        let allowance = record.round_trip.unwrap_or(self.round_trip) + PROBE_INTERVAL / 4;
        !record.has_failed
            && is_recent(record.heard_at, now, 2 * REFRESH_INTERVAL)
            && record
                .unanswered_since
                .is_none_or(|since| now < since + allowance)
    }

    /// When `node` last answered.
    pub fn get_heard_at(&self, node: NodeId) -> Option<Duration> {
        self.get_record(node).heard_at
    }

    /// Returns whether `node` was running when a request sent at `time` reached it.
    pub fn is_heard_after(&self, node: NodeId, time: Duration) -> bool {
        let record = self.get_record(node);
        record.answered_request_at >= Some(time)
            || record.heard_at >= Some(time + record.round_trip.unwrap_or(self.round_trip))
    }

    /// Chooses uniformly among the nodes in the best condition that are not in `excluded`.
    pub fn choose_node(&mut self, now: Duration, excluded: NodeSet) -> Option<(NodeId, Condition)> {
        let nodes = (1..=self.nodes.len() as u8)
            .map(NodeId)
            .filter(|node| !excluded.contains(*node));
        let (mut best_condition, mut best_nodes) = (Condition::Unreachable, NodeSet::default());
        for node in nodes {
            let condition = self.get_condition(now, node);
            if condition < best_condition {
                (best_condition, best_nodes) = (condition, NodeSet::default());
            }
            if condition == best_condition {
                best_nodes.insert(node);
            }
        }
        let index = (self.draw_fraction() * best_nodes.len() as f64) as usize;
        Some((best_nodes.iter().nth(index)?, best_condition))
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

    /// The median round trip of a probe.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the last instant at which to send an item, by the median of the nodes' own clocks.
    pub fn get_deadline(&self, round: RoundId, kind: ItemKind) -> Option<Duration> {
        let (_, [bids, claims]) = self.deadlines.filter(|(current, _)| *current == round)?;
        match kind {
            ItemKind::Bid => bids,
            ItemKind::Claim => claims,
        }
    }

    /// Returns whether most nodes that answer report a backlog or no quorum, so that a missing
    /// receipt is not the fault of one node.
    pub fn is_committee_slow(&self) -> bool {
        let balance: i32 = self
            .nodes
            .iter()
            .filter(|record| !record.has_failed)
            .filter_map(|record| record.summary)
            .map(|summary| {
                if summary.backlog >= CONGESTED_BACKLOG || summary.quorum_round_trip.is_none() {
                    1
                } else {
                    -1
                }
            })
            .sum();
        balance > 0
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

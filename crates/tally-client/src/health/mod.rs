//! What a client has learnt about the nodes, shared by all of its operations.
//!
//! A client ranks the nodes in a random order of its own, and stays with the first that works. So a
//! crowd of clients spreads evenly, each costs the committee about one connection, and none moves to
//! a node because it has just returned. Only the responses to its own requests change the order. What
//! a status says does not.

mod budget;
mod upload_queue;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_protocol::{Committee, ItemKind, NodeId, NodeSet, RoundId};

pub(crate) use self::budget::{
    Budget, LONG_ATTEMPT_INTERVAL, MIN_ATTEMPT_INTERVAL, SHORT_ATTEMPT_INTERVAL,
};
pub(crate) use self::upload_queue::Ticket;
use self::upload_queue::UploadQueue;
use crate::{Call, Request, Response};

/// The round trip that is assumed before the first response.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A node closes a connection that is idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a node gets no upload after its connection has failed.
const FAILURE_DELAY: Duration = Duration::from_millis(250);
/// How long a node is a second choice after it fell silent, or dropped or forged something.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

/// Whose submissions a client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// One carrier's. It uses one node at a time, within a budget of attempts.
    Carrier,
    /// Many carriers', over a fast link. It spreads them over all nodes, and has no budget.
    Pooled,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct NodeRecord {
    /// When a byte of a response last arrived, and when the acknowledgement of an upload did.
    pub heard_at: Option<Duration>,
    pub acknowledged_at: Duration,
    round_trip: Option<Duration>,
    /// Whether its last status has said that no proxy is on the path.
    pub is_direct: bool,
    /// Whether the budget has paid for it, and it has not failed or declined since.
    is_in_use: bool,
    has_failed: bool,
    /// The end of its `Retry-After`.
    pub retry_at: Duration,
    penalized_until: Duration,
    /// Any byte from the node ends this period.
    silent_until: Duration,
}

impl NodeRecord {
    /// Returns whether the node has not lately failed, declined, misbehaved or been silent.
    pub fn is_suitable(&self, now: Duration) -> bool {
        now >= (self.retry_at.max(self.penalized_until)).max(self.silent_until)
    }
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
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut order = Vec::from_iter(committee.nodes().iter());
        order.shuffle(&mut random);
        Self(Mutex::new(HealthTable {
            committee: committee.clone(),
            profile,
            nodes: vec![NodeRecord::default(); committee.node_count()],
            order,
            random,
            budget: Budget::default(),
            download_budget: Budget::default(),
            has_timed_out: false,
            upload_delay: Duration::ZERO,
            upload_queue: UploadQueue::default(),
            deadline: None,
            clock_offset_ms: None,
        }))
    }

    /// Records that the headers of a successful response to `request`, and `received_size` bytes of
    /// its body, have arrived.
    pub fn handle_progress(&self, now: Duration, request: &Request, received_size: usize) {
        let mut table = self.lock();
        if received_size == 0 && matches!(request.call, Call::Heartbeats | Call::Status) {
            table.record_round_trip(now, request);
        }
        table.record_reply(now, request.node);
    }

    /// Records how `request` ended. Call it for every request that was not cancelled.
    pub fn handle_response(&self, now: Duration, request: &Request, response: &Response) {
        let mut table = self.lock();
        if table.committee.get_member(request.node).is_none() {
            return;
        }
        match response {
            Response::Failed(_) => return table.record_failure(now, request),
            Response::Status(status) if status.committee != *table.committee.id() => {
                return table.record_failure(now, request);
            }
            Response::Status(status) => {
                table.get_record_mut(request.node).is_direct = status.is_direct_connection;
                table.record_success();
            }
            Response::Body(_) => table.record_success(),
            Response::Answers(_) | Response::Error(_) => {}
        }
        table.record_reply(now, request.node);
    }

    /// Records the `Retry-After` header of a response to `request`, if it is a number of seconds.
    pub fn handle_retry_after(&self, now: Duration, request: &Request, header: &str) {
        if let Ok(delay) = header.parse().map(Duration::from_secs)
            && matches!(request.call, Call::Submit { .. })
        {
            (self.lock()).demote_node(request.node, now + delay.min(LONG_ATTEMPT_INTERVAL));
        }
    }

    /// Returns all nodes, the most suitable first.
    pub fn rank_nodes(&self, now: Duration) -> Vec<NodeId> {
        let (mut table, mut ranked) = (self.lock(), NodeSet::default());
        let choose_next = || {
            let node = table.choose_node(now, ranked)?;
            ranked.insert(node);
            Some(node)
        };
        std::iter::from_fn(choose_next).collect()
    }

    /// Sorts `nodes`: the suitable ones first, and then by their round trips, with the unknown ones last.
    pub fn sort_by_round_trip(&self, now: Duration, nodes: &mut [NodeId]) {
        let table = self.lock();
        nodes.sort_by_key(|node| {
            let record = table.get_record(*node);
            (
                !record.is_suitable(now),
                record.round_trip.unwrap_or(Duration::MAX),
            )
        });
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
    order: Vec<NodeId>,
    random: ChaCha8Rng,
    budget: Budget,
    /// A download ends when an attempt is refused, and uploads that keep failing use all of `budget`.
    download_budget: Budget,
    /// Whether the last failure was a timeout, which an overload may have caused.
    has_timed_out: bool,
    /// How long a submission occupies the uplink. Small requests can be delayed as much.
    pub upload_delay: Duration,
    pub upload_queue: UploadQueue,
    /// When nodes stop admitting which items, if a [`Watch`](crate::Watch) knows that.
    pub deadline: Option<(RoundId, ItemKind, Duration)>,
    /// The committee's time in milliseconds minus the monotonic time, if a `Watch` knows that.
    pub clock_offset_ms: Option<i64>,
}

impl HealthTable {
    pub fn get_record(&self, node: NodeId) -> &NodeRecord {
        &self.nodes[usize::from(node.0) - 1]
    }

    pub fn get_record_mut(&mut self, node: NodeId) -> &mut NodeRecord {
        &mut self.nodes[usize::from(node.0) - 1]
    }

    fn record_reply(&mut self, now: Duration, node: NodeId) {
        let record = self.get_record_mut(node);
        (record.heard_at, record.has_failed) = (Some(now), false);
        record.silent_until = Duration::ZERO;
    }

    fn record_round_trip(&mut self, now: Duration, request: &Request) {
        let round_trip_count = self.count_round_trips(request.sent_at, request.node);
        let sample = now.saturating_sub(request.sent_at) / round_trip_count;
        let round_trip = &mut self.get_record_mut(request.node).round_trip;
        *round_trip = Some(round_trip.map_or(sample, |known| known.min(sample)));
    }

    fn record_failure(&mut self, now: Duration, request: &Request) {
        self.has_timed_out = now >= request.sent_at + SHORT_ATTEMPT_INTERVAL;
        // Finding out once which nodes are down costs the committee nothing.
        let record = self.get_record_mut(request.node);
        if !std::mem::replace(&mut record.has_failed, true)
            && record.is_in_use
            && !self.has_timed_out
        {
            match request.call {
                Call::Document(_) => self.refund_download_attempt(),
                _ => self.budget.refund_attempt(),
            }
        }
        self.demote_node(request.node, now + FAILURE_DELAY);
    }

    pub fn refund_download_attempt(&mut self) {
        self.download_budget.refund_attempt();
    }

    /// Records that a node was of use, which restores the budgets.
    pub fn record_success(&mut self) {
        self.budget.record_success();
        self.download_budget.record_success();
    }

    /// Makes `node` the last choice, and keeps uploads from it until `retry_at`.
    pub fn demote_node(&mut self, node: NodeId, retry_at: Duration) {
        let record = self.get_record_mut(node);
        (record.is_in_use, record.retry_at) = (false, record.retry_at.max(retry_at));
        self.order.sort_by_key(|other| *other == node);
    }

    /// Demotes `node`, which has dropped a submission or sent something invalid.
    pub fn penalize_node(&mut self, now: Duration, node: NodeId) {
        self.get_record_mut(node).penalized_until = now + AVOIDANCE_PERIOD;
        self.demote_node(node, now + FAILURE_DELAY);
    }

    /// Makes `node` a second choice until it is heard.
    pub fn mark_silent(&mut self, now: Duration, node: NodeId) {
        self.get_record_mut(node).silent_until = now + AVOIDANCE_PERIOD;
    }

    /// Makes `node` the first choice, because the client has a working connection to it.
    pub fn prefer_node(&mut self, node: NodeId) {
        self.order.sort_by_key(|other| *other != node);
    }

    /// Chooses the most suitable node that is not in `excluded`.
    pub fn choose_node(&mut self, now: Duration, excluded: NodeSet) -> Option<NodeId> {
        let candidates = (self.order.iter().copied()).filter(|node| !excluded.contains(*node));
        let mut suitable = candidates
            .clone()
            .filter(|node| self.nodes[usize::from(node.0) - 1].is_suitable(now));
        let choice = match self.profile {
            Profile::Carrier => suitable.next(),
            Profile::Pooled => suitable.choose(&mut self.random),
        };
        choice.or(candidates.clone().next())
    }

    /// Pays for a request to `node` unless it is in use, or returns when the budget allows that. The
    /// default of `max_interval`, the longest time between two attempts, is for background requests.
    pub fn reserve_node(
        &mut self,
        now: Duration,
        node: NodeId,
        max_interval: Option<Duration>,
    ) -> Result<(), Duration> {
        self.charge_request(now, node, max_interval, |table| &mut table.budget)
    }

    /// Does the same for a download, from the downloads' budget.
    pub fn reserve_download_node(&mut self, now: Duration, node: NodeId) -> Result<(), Duration> {
        self.charge_request(now, node, None, |table| &mut table.download_budget)
    }

    fn charge_request(
        &mut self,
        now: Duration,
        node: NodeId,
        max_interval: Option<Duration>,
        select_budget: fn(&mut Self) -> &mut Budget,
    ) -> Result<(), Duration> {
        let is_paid = self.get_record(node).is_in_use
            && (max_interval.is_some() || self.is_connected(now, node));
        if self.profile == Profile::Carrier && !is_paid {
            let max_interval = max_interval.unwrap_or(match self.has_timed_out {
                true => LONG_ATTEMPT_INTERVAL,
                false => SHORT_ATTEMPT_INTERVAL,
            });
            let jitter = self.draw_jitter();
            select_budget(self).charge_attempt(now, max_interval, jitter)?;
        }
        self.get_record_mut(node).is_in_use = true;
        Ok(())
    }

    /// Does [`Self::reserve_node`] for a submission. In a pooled client each one pays from its
    /// `own_budget`, so that it backs off as a carrier does without delaying the others.
    pub fn reserve_delivery_node(
        &mut self,
        now: Duration,
        node: NodeId,
        max_interval: Duration,
        own_budget: &mut Budget,
    ) -> Result<(), Duration> {
        if self.profile == Profile::Pooled {
            own_budget.charge_attempt(now, max_interval, self.draw_jitter())?;
        }
        self.reserve_node(now, node, Some(max_interval))
    }

    /// Returns whether `node` was heard so shortly before `time` that its connection is still open.
    pub fn is_connected(&self, time: Duration, node: NodeId) -> bool {
        let record = self.get_record(node);
        !record.has_failed
            && record
                .heard_at
                .is_some_and(|heard| time < heard + IDLE_TIMEOUT)
    }

    /// Returns the round trips to the first byte of a response: a new connection adds TCP and TLS.
    pub fn count_round_trips(&self, time: Duration, node: NodeId) -> u32 {
        if self.is_connected(time, node) { 1 } else { 3 }
    }

    /// Returns the round trip to `node`, or else the longest to any node.
    pub fn get_round_trip(&self, node: NodeId) -> Duration {
        let longest = || {
            self.nodes
                .iter()
                .filter_map(|record| record.round_trip)
                .max()
        };
        (self.get_record(node).round_trip.or_else(longest)).unwrap_or(INITIAL_ROUND_TRIP)
    }

    fn draw_jitter(&mut self) -> f64 {
        self.random.random_range(0.75..1.0)
    }

    /// Returns a duration between three quarters of `duration` and all of it.
    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.draw_jitter())
    }

    /// Returns a duration between zero and `duration`.
    pub fn draw_delay(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.random.random())
    }
}

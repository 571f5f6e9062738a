//! The last status of each node that a [`Watch`](super::Watch) has asked.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::api::{EndedRound, NodeStatus};
use tally_protocol::{Committee, LaneIndex, NodeId, NodeSet, RoundId};

use crate::{RoundStatus, has_quorum, list_withdrawn_lanes, summarize_statuses};

/// Counts come from the statuses that are at most this much older than the newest.
const COUNT_WINDOW: Duration = Duration::from_millis(1_400);
/// A status that is older than this is out of date.
const MAX_AGE: Duration = Duration::from_secs(90);

/// Returns the upper median, which a minority of false reports cannot move past the true ones.
pub(super) fn get_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

/// What the nodes report besides the round's phase and deadlines. None of it is signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// The number of accepted bids.
    pub accepted_bid_count: u64,
    /// The number of items that the log refused.
    pub refused_count: u64,
    /// The number of accepted claims.
    pub accepted_claim_count: u64,
    /// What the round is waiting for, if a weak quorum reports a delay.
    pub delay_reason: Option<String>,
    /// The earlier rounds that a weak quorum reports as cancelled.
    pub cancelled_rounds: Vec<RoundId>,
    /// The earlier rounds that any node reports as cancelled. That is a hint to download their ending.
    pub possibly_cancelled_rounds: Vec<RoundId>,
    /// The earlier rounds whose awards any node reports as posted. That is a hint to download them.
    pub awarded_rounds: Vec<RoundId>,
    /// The lanes of the current round that a weak quorum reports as withdrawn.
    pub withdrawn_lanes: Vec<LaneIndex>,
}

#[derive(Debug)]
struct Entry {
    received_at: Duration,
    clock_offset_ms: i64,
    status: Box<NodeStatus>,
}

#[derive(Debug, Default)]
pub(super) struct StatusTable(BTreeMap<NodeId, Entry>);

impl StatusTable {
    pub fn add_status(
        &mut self,
        received_at: Duration,
        node: NodeId,
        clock_offset_ms: i64,
        status: Box<NodeStatus>,
    ) {
        self.0.insert(
            node,
            Entry {
                received_at,
                clock_offset_ms,
                status,
            },
        );
    }

    pub fn get_status(&self, node: NodeId) -> Option<&NodeStatus> {
        Some(&self.0.get(&node)?.status)
    }

    pub fn remove_older_statuses(&mut self, time: Duration) {
        self.0.retain(|_, entry| entry.received_at >= time);
    }

    /// Returns the statuses received since `time`.
    pub fn list_statuses(
        &self,
        time: Duration,
    ) -> impl Iterator<Item = (NodeId, &NodeStatus)> + Clone {
        let entries = self
            .0
            .iter()
            .filter(move |(_, entry)| entry.received_at >= time);
        entries.map(|(node, entry)| (*node, &*entry.status))
    }

    /// Combines the statuses received since `time`, if they are a weak quorum.
    pub fn summarize(&self, committee: &Committee, time: Duration) -> Option<RoundStatus> {
        let statuses: Vec<_> = self
            .list_statuses(time)
            .map(|(_, status)| status.clone())
            .collect();
        summarize_statuses(committee, &statuses)
    }

    /// Returns the median of the nodes' Unix time minus the caller's monotonic time.
    pub fn get_clock_offset_ms(&self) -> Option<i64> {
        get_median(self.0.values().map(|entry| entry.clock_offset_ms))
    }

    fn get_newest_time(&self) -> Duration {
        let times = self.0.values().map(|entry| entry.received_at);
        times.max().unwrap_or_default()
    }

    /// Returns the nodes for which `is_reported` holds in at least half of the last statuses.
    pub fn find_reported_nodes(
        &self,
        committee: &Committee,
        is_reported: fn(&NodeStatus, NodeId) -> bool,
    ) -> NodeSet {
        let recent = self.list_statuses(self.get_newest_time().saturating_sub(COUNT_WINDOW));
        // A node that hears a quorum refutes those that are cut off from it.
        let is_refuted = recent
            .clone()
            .any(|(_, status)| has_quorum(committee, status));
        let recent = recent.filter(|(_, status)| !is_refuted || has_quorum(committee, status));
        let has_majority = |node: &NodeId| {
            let reports = recent
                .clone()
                .filter(|(_, status)| is_reported(status, *node));
            2 * reports.count() >= recent.clone().count().max(1)
        };
        committee.nodes().iter().filter(has_majority).collect()
    }

    pub fn get_activity(&self, committee: &Committee, current: RoundStatus) -> Activity {
        let newest = self.get_newest_time();
        let recent = self.list_statuses(newest.saturating_sub(COUNT_WINDOW));
        let get_count = |get_field: fn(&NodeStatus) -> u64| {
            let statuses = recent
                .clone()
                .filter(|(_, status)| status.round == current.round);
            get_median(statuses.map(|(_, status)| get_field(status))).unwrap_or(0)
        };
        // The wording varies with each node's view, so this takes the middle one.
        let reasons = self
            .list_statuses(newest.saturating_sub(MAX_AGE))
            .filter(|(_, status)| (status.round, status.phase) == (current.round, current.phase))
            .filter_map(|(_, status)| status.delay_reason.as_deref());
        let is_delayed = reasons.clone().count() >= committee.weak_quorum()
            && recent
                .clone()
                .any(|(_, status)| status.delay_reason.is_some());
        Activity {
            accepted_bid_count: get_count(|status| status.accepted_bid_count),
            refused_count: get_count(|status| status.refused_count),
            accepted_claim_count: get_count(|status| status.accepted_claim_count),
            delay_reason: get_median(reasons)
                .filter(|_| is_delayed)
                .map(|reason| reason.chars().take(300).collect()),
            cancelled_rounds: self
                .list_ended_rounds(|ended| ended.is_cancelled, committee.weak_quorum()),
            possibly_cancelled_rounds: self.list_ended_rounds(|ended| ended.is_cancelled, 1),
            awarded_rounds: self.list_ended_rounds(|ended| ended.has_awards, 1),
            withdrawn_lanes: self.list_withdrawn_lanes(committee, current),
        }
    }

    /// One node's list suffices if it has the digest that a certificate has established.
    fn list_withdrawn_lanes(&self, committee: &Committee, current: RoundStatus) -> Vec<LaneIndex> {
        let statuses = self.list_statuses(Duration::ZERO).map(|(_, status)| status);
        let mut lists = statuses.clone().map(|status| &status.withdrawn_lanes);
        match lists.find(|lanes| RoundStatus::hash_lanes(lanes) == current.withdrawn_lanes_digest) {
            Some(lanes) => lanes.iter().copied().map(LaneIndex).collect(),
            None => list_withdrawn_lanes(committee, current.round, statuses),
        }
    }

    /// Returns the ended rounds for which `is_selected` holds at `min_node_count` nodes.
    fn list_ended_rounds(
        &self,
        is_selected: fn(&&EndedRound) -> bool,
        min_node_count: usize,
    ) -> Vec<RoundId> {
        let mut reporters = BTreeMap::<_, NodeSet>::new();
        for (node, status) in self.list_statuses(Duration::ZERO) {
            for ended in status.ended_rounds.iter().filter(is_selected) {
                reporters.entry(ended.round).or_default().insert(node);
            }
        }
        reporters.retain(|_, nodes| nodes.len() >= min_node_count);
        reporters.into_keys().collect()
    }
}

//! How far the nodes' clocks may move a deadline from its true time.
//!
//! Fewer than a weak quorum of wrong clocks move nothing, however many are wrong in turn.

use std::ops::RangeInclusive;

use tally_protocol::{NodeId, NodeSet};

use super::Run;
use crate::NodeState;

/// How long a node may rely on a reading of a peer's clock, and may take to get the first one.
const READING_LIFETIME_MS: i64 = 3_000;

/// The direction of a clock's error.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Direction {
    Ahead,
    Behind,
}

impl Direction {
    /// A malicious node can report any time.
    fn get_error_ms(self, state: NodeState) -> i64 {
        match self {
            _ if state.is_malicious => i64::MAX,
            Self::Ahead => state.clock_offset_ms,
            Self::Behind => state.clock_offset_ms.saturating_neg(),
        }
    }
}

impl Run<'_> {
    /// Returns whether the node is honest and its clock is within `grace` of the true time.
    pub(super) fn is_correct(&self, state: NodeState) -> bool {
        !state.is_malicious && state.clock_offset_ms.saturating_abs() <= self.get_grace_ms()
    }

    /// Returns the largest of `errors_ms`, one per node, that a weak quorum reaches.
    fn select_witnessed_error_ms(&self, errors_ms: impl Iterator<Item = i64>) -> i64 {
        let mut errors_ms: Vec<_> = errors_ms.collect();
        errors_ms.sort_unstable();
        errors_ms[errors_ms.len() - self.committee.weak_quorum()]
    }

    /// Iterates over each period's interval, and the error that a weak quorum has in it.
    fn list_witnessed_errors(
        &self,
        direction: Direction,
    ) -> impl Iterator<Item = (RangeInclusive<i64>, i64)> {
        self.timeline.list_periods().map(move |(interval, period)| {
            let states = self
                .committee
                .nodes()
                .iter()
                .map(|node| period.get_state(node));
            (
                interval,
                self.select_witnessed_error_ms(states.map(|state| direction.get_error_ms(state))),
            )
        })
    }

    /// Returns the first time at which the grace period is over on a weak quorum of clocks at once.
    /// It is inside the true grace period, whatever the clocks say.
    pub(super) fn find_earliest_expiry_ms(&self) -> i64 {
        let times_ms =
            self.list_witnessed_errors(Direction::Ahead)
                .filter_map(|(interval, lead_ms)| {
                    let time_ms = self
                        .get_grace_ms()
                        .saturating_sub(lead_ms)
                        .max(*interval.start());
                    interval.contains(&time_ms).then_some(time_ms)
                });
        times_ms.min().unwrap_or(0).clamp(0, self.get_grace_ms())
    }

    /// Returns the last time at which the grace period lasts on a weak quorum of clocks at once.
    pub(super) fn find_latest_expiry_ms(&self) -> i64 {
        let times_ms =
            self.list_witnessed_errors(Direction::Behind)
                .filter_map(|(interval, lag_ms)| {
                    let time_ms = self
                        .get_grace_ms()
                        .saturating_add(lag_ms)
                        .min(*interval.end());
                    interval.contains(&time_ms).then_some(time_ms)
                });
        times_ms.max().unwrap_or(0).max(0)
    }

    /// Returns the largest error of the time by which `node` admits bids in `interval`.
    ///
    /// A node may follow a weak quorum of the clocks that it reaches, and admits nothing once their
    /// grace period is over. While it reaches a quorum, it must not be further off than a weak
    /// quorum of all clocks is.
    pub(super) fn find_max_admission_error_ms(
        &self,
        node: NodeId,
        direction: Direction,
        interval: &RangeInclusive<i64>,
    ) -> i64 {
        let (committee, timeline) = (self.committee, self.timeline);
        if timeline.get_state(node, 0).is_malicious {
            return i64::MAX;
        }
        let interval = interval.start().saturating_sub(READING_LIFETIME_MS)..=*interval.end();
        let compute_error_ms = || {
            let get_error_ms = |node| {
                let states = timeline.get_states(node, &interval);
                states
                    .map(|state| direction.get_error_ms(state))
                    .max()
                    .unwrap_or(0)
            };
            let is_honest = |node: &NodeId| !timeline.get_state(*node, 0).is_malicious;
            let honest_nodes: NodeSet = committee.nodes().iter().filter(is_honest).collect();
            let peers = timeline.find_connected_nodes(node, honest_nodes, &interval);
            let witnessed_ms =
                self.select_witnessed_error_ms(committee.nodes().iter().map(get_error_ms));

            let mut peer_errors_ms: Vec<_> = peers.iter().map(get_error_ms).collect();
            peer_errors_ms.sort_unstable();
            let corroborated_ms = peer_errors_ms.get(committee.weak_quorum() - 1);
            let followed_ms =
                corroborated_ms.map_or(witnessed_ms, |error_ms| witnessed_ms.min(*error_ms));

            let mut own_ms = get_error_ms(node);
            let states = peers
                .iter()
                .flat_map(|peer| timeline.get_states(peer, &interval));
            let added_delay_ms = states.map(|state| state.added_delay_ms).max().unwrap_or(0);
            let reading_age_ms = i64::from(self.options.link_delay_ms) + i64::from(added_delay_ms);
            // A queue hides a part of a wrong clock's lead if it has delayed every heartbeat of the node.
            let is_far_ahead = direction == Direction::Ahead && own_ms > self.get_grace_ms();
            let heartbeat_delay_ms = self.history.min_heartbeat_delays_ms.get(&node);
            let queue_delay_ms = *heartbeat_delay_ms.filter(|_| is_far_ahead).unwrap_or(&0);
            if peers.len() >= committee.threshold() {
                own_ms = own_ms.min(witnessed_ms.saturating_add(reading_age_ms + queue_delay_ms));
            }
            if let (Some(error_ms), Direction::Behind) = (corroborated_ms, direction) {
                own_ms = own_ms.min(error_ms + self.get_grace_ms() + reading_age_ms);
            }
            own_ms.max(followed_ms)
        };
        let key = (node, direction, timeline.find_period_indices(&interval));
        *self
            .admission_errors_ms
            .borrow_mut()
            .entry(key)
            .or_insert_with(compute_error_ms)
    }
}

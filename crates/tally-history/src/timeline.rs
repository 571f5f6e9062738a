//! The faults that were in force at each time.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Committee, NodeId, NodeSet};

/// How long a restarted node may take to recover while it is connected to a quorum.
const RECOVERY_TIME_MS: i64 = 5_000;

/// The faults that are in force on one node. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeState {
    /// Whether it is killed or paused.
    pub is_down: bool,
    /// Its side of the partition.
    pub side: u8,
    /// What is added to the round trip time of its links.
    pub added_rtt_ms: u32,
    /// Its wall clock minus the true time.
    pub clock_offset_ms: i64,
    /// Whether a fault has ever removed or damaged synced content of its data directory.
    pub has_lost_data: bool,
    /// Whether a fault has ever removed or damaged synced content of its key directory.
    pub has_lost_keys: bool,
}

/// The state of every node from each change on, in milliseconds after the close.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeline(Vec<(i64, Vec<NodeState>)>);

impl Timeline {
    /// Records that node `i` is in `states[i - 1]` from `start_ms` on. Calls must be in time order.
    pub fn add_change(&mut self, start_ms: i64, states: Vec<NodeState>) {
        self.0.push((start_ms, states));
    }

    /// Returns the time of the last change.
    pub(crate) fn get_last_change_ms(&self) -> Option<i64> {
        self.0.last().map(|(start_ms, _)| *start_ms)
    }

    /// Returns each state that `node` was in from `start_ms` to `end_ms`. All nodes get equally many.
    pub(crate) fn get_states(
        &self,
        node: NodeId,
        start_ms: i64,
        end_ms: i64,
    ) -> impl Iterator<Item = NodeState> {
        let count_changes = |time_ms| self.0.partition_point(|(start_ms, _)| *start_ms <= time_ms);
        (count_changes(start_ms)..=count_changes(end_ms.max(start_ms))).map(move |count| {
            let states = count
                .checked_sub(1)
                .map_or(&[][..], |index| &self.0[index].1);
            states
                .get(usize::from(node.0).wrapping_sub(1))
                .copied()
                .unwrap_or_default()
        })
    }

    /// Returns the state of `node` at `time_ms`.
    pub(crate) fn get_state(&self, node: NodeId, time_ms: i64) -> NodeState {
        self.get_states(node, time_ms, time_ms)
            .next()
            .unwrap_or_default()
    }

    /// Returns the first time from `start_ms` on at which `node` is up.
    pub(crate) fn find_first_uptime_ms(&self, node: NodeId, start_ms: i64) -> Option<i64> {
        let change_times_ms = self.0.iter().map(|(time_ms, _)| *time_ms);
        std::iter::once(start_ms)
            .chain(change_times_ms.filter(|time_ms| *time_ms > start_ms))
            .find(|time_ms| !self.get_state(node, *time_ms).is_down)
    }

    /// Returns whether `node` was connected to a quorum for [`RECOVERY_TIME_MS`] between its last
    /// downtime and `time_ms`. A restarted node admits no bid until a quorum has answered it.
    pub(crate) fn could_recover(&self, node: NodeId, committee: &Committee, time_ms: i64) -> bool {
        let has_quorum = |start_ms: i64| {
            let interval = (start_ms, start_ms.saturating_add(RECOVERY_TIME_MS));
            let group = self.find_connected_nodes(node, committee.nodes(), interval, |_, _| true);
            interval.1 <= time_ms && group.len() >= committee.threshold()
        };
        let change_times_ms = self.0.iter().rev().map(|(start_ms, _)| *start_ms);
        change_times_ms
            .filter(|start_ms| *start_ms <= time_ms)
            .chain([i64::MIN])
            .take_while(|start_ms| !self.get_state(node, *start_ms).is_down)
            .any(has_quorum)
    }

    /// Returns the highest value of `get_value` that `weak_quorum` nodes each reach in some
    /// state from `start_ms` on.
    pub(crate) fn get_weak_quorum_maximum(
        &self,
        committee: &Committee,
        start_ms: i64,
        get_value: impl Fn(NodeState) -> i64,
    ) -> i64 {
        let get_maximum = |node| {
            let states = self.get_states(node, start_ms, i64::MAX);
            states.map(&get_value).max().unwrap_or(0)
        };
        let mut values: Vec<_> = committee.nodes().iter().map(get_maximum).collect();
        values.sort_unstable();
        values[values.len() - committee.weak_quorum()]
    }

    /// Returns those of `nodes` that were up and on the side of `node` from `start_ms` to `end_ms`,
    /// with `is_suitable` true of the state of `node` and their own. It is empty if `node` was down.
    pub(crate) fn find_connected_nodes(
        &self,
        node: NodeId,
        nodes: NodeSet,
        (start_ms, end_ms): (i64, i64),
        is_suitable: impl Fn(NodeState, NodeState) -> bool,
    ) -> NodeSet {
        let is_connected = |peer: &NodeId| {
            let states = self.get_states(node, start_ms, end_ms);
            states
                .zip(self.get_states(*peer, start_ms, end_ms))
                .all(|(own, other)| {
                    !own.is_down
                        && !other.is_down
                        && own.side == other.side
                        && is_suitable(own, other)
                })
        };
        nodes.iter().filter(is_connected).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_anywhere_in_the_interval_disconnects_a_node() {
        let healthy = NodeState::default();
        let mut timeline = Timeline::default();
        let (down, split) = (
            NodeState {
                is_down: true,
                ..healthy
            },
            NodeState { side: 1, ..healthy },
        );
        timeline.add_change(10, vec![healthy, down, split]);
        timeline.add_change(20, vec![healthy; 3]);
        let nodes = (1..=3).map(NodeId).collect();
        let count_nodes = |node, interval| {
            timeline
                .find_connected_nodes(NodeId(node), nodes, interval, |_, _| true)
                .len()
        };
        assert_eq!(
            [(0, 9), (0, 10), (19, 30), (20, 30)].map(|i| count_nodes(1, i)),
            [3, 1, 1, 3]
        );
        assert_eq!(count_nodes(2, (0, 30)), 0);
    }
}

//! The faults that were in force at each time.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_protocol::{NodeId, NodeSet};

/// The state of a node's process.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// It runs.
    #[default]
    Running,
    /// It handles no event, but keeps its memory.
    Paused,
    /// It has lost its memory.
    Killed,
}

/// The faults that are in force on one node. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeState {
    /// The state of its process.
    pub process: ProcessState,
    /// Whether it departs from the protocol.
    pub is_malicious: bool,
    /// The peers that get none of its messages.
    pub unreachable_peers: NodeSet,
    /// The peers that may lose some of its messages.
    pub lossy_peers: NodeSet,
    /// The longest time that faults add to a message's way to its disk.
    pub added_delay_ms: u32,
    /// The largest random delay of its messages on a lossy link.
    pub jitter_ms: u32,
    /// Its wall clock minus the true time.
    pub clock_offset_ms: i64,
    /// How often a fault has removed or damaged synced content of its data directory.
    pub data_loss_count: u32,
    /// Whether a fault has ever removed or damaged synced content of its key directory.
    pub has_lost_keys: bool,
}

impl NodeState {
    pub(crate) fn is_running(self) -> bool {
        self.process == ProcessState::Running
    }
}

/// The states of all nodes from `start_ms` until the next period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Period {
    pub start_ms: i64,
    states: Vec<NodeState>,
}

impl Period {
    pub fn get_state(&self, node: NodeId) -> NodeState {
        let state = self.states.get(usize::from(node.0).wrapping_sub(1));
        state.copied().unwrap_or_default()
    }

    /// Returns whether both nodes run and get each other's messages.
    pub fn are_connected(&self, first: NodeId, second: NodeId) -> bool {
        [(first, second), (second, first)]
            .into_iter()
            .all(|(node, peer)| {
                let state = self.get_state(node);
                state.is_running()
                    && !state
                        .unreachable_peers
                        .union(state.lossy_peers)
                        .contains(peer)
            })
    }
}

/// The period before the first change.
static FAULTLESS_PERIOD: Period = Period {
    start_ms: i64::MIN,
    states: Vec::new(),
};

/// The state of every node from each change on, in true time.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeline(Vec<Period>);

impl Timeline {
    /// Records that node `i` is in `states[i - 1]` from `start_ms` on. Calls must be in time order.
    pub fn add_change(&mut self, start_ms: i64, states: Vec<NodeState>) {
        self.0.push(Period { start_ms, states });
    }

    /// Returns this timeline with its times counted from `origin_ms`.
    pub fn with_origin(mut self, origin_ms: i64) -> Self {
        self.0
            .iter_mut()
            .for_each(|period| period.start_ms = period.start_ms.saturating_sub(origin_ms));
        self
    }

    /// Identifies the periods that overlap `interval`, so that it can be a cache key.
    pub(crate) fn find_period_indices(
        &self,
        interval: &RangeInclusive<i64>,
    ) -> RangeInclusive<usize> {
        let find_index =
            |time_ms: &i64| self.0.partition_point(|period| period.start_ms <= *time_ms);
        find_index(interval.start())..=find_index(interval.end().max(interval.start()))
    }

    /// Iterates over the periods that overlap `interval`, of which there is at least one.
    pub(crate) fn get_periods(
        &self,
        interval: &RangeInclusive<i64>,
    ) -> impl Iterator<Item = &Period> + use<'_> {
        self.find_period_indices(interval).map(|index| {
            index
                .checked_sub(1)
                .map_or(&FAULTLESS_PERIOD, |index| &self.0[index])
        })
    }

    /// Iterates over all periods, each with the times from its start to the next one's.
    pub(crate) fn list_periods(&self) -> impl Iterator<Item = (RangeInclusive<i64>, &Period)> {
        let end_times_ms = self
            .0
            .iter()
            .map(|period| period.start_ms)
            .chain([i64::MAX]);
        let periods = [&FAULTLESS_PERIOD].into_iter().chain(&self.0);
        periods
            .zip(end_times_ms)
            .map(|(period, end_ms)| (period.start_ms..=end_ms, period))
    }

    /// Iterates over the states of `node` in `interval`.
    pub fn get_states(
        &self,
        node: NodeId,
        interval: &RangeInclusive<i64>,
    ) -> impl Iterator<Item = NodeState> + use<'_> {
        self.get_periods(interval)
            .map(move |period| period.get_state(node))
    }

    /// Returns the state of `node` at `time_ms`.
    pub fn get_state(&self, node: NodeId, time_ms: i64) -> NodeState {
        self.get_states(node, &(time_ms..=time_ms))
            .next()
            .unwrap_or_default()
    }

    /// Returns the first time from `start_ms` on at which `node` runs.
    pub(crate) fn find_first_uptime_ms(&self, node: NodeId, start_ms: i64) -> Option<i64> {
        self.get_periods(&(start_ms..=i64::MAX))
            .find(|period| period.get_state(node).is_running())
            .map(|period| period.start_ms.max(start_ms))
    }

    /// Returns whether `node` loses no data in `interval`.
    pub fn keeps_data(&self, node: NodeId, interval: &RangeInclusive<i64>) -> bool {
        let count_losses = |time_ms: &i64| self.get_state(node, *time_ms).data_loss_count;
        count_losses(interval.end()) <= count_losses(interval.start())
    }

    /// Returns those of `nodes` that are connected to `node` throughout `interval`. A running node
    /// is connected to itself.
    pub fn find_connected_nodes(
        &self,
        node: NodeId,
        nodes: NodeSet,
        interval: &RangeInclusive<i64>,
    ) -> NodeSet {
        let is_connected = |peer: &NodeId| {
            self.get_periods(interval)
                .all(|period| period.are_connected(node, *peer))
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
        let killed = NodeState {
            process: ProcessState::Killed,
            ..healthy
        };
        let cut_off = NodeState {
            unreachable_peers: NodeId(1).into(),
            ..healthy
        };
        let mut timeline = Timeline::default();
        timeline.add_change(10, vec![healthy, killed, cut_off]);
        timeline.add_change(20, vec![healthy; 3]);
        let nodes = (1..=3).map(NodeId).collect();
        let count_nodes = |node, interval| {
            timeline
                .find_connected_nodes(NodeId(node), nodes, &interval)
                .len()
        };
        assert_eq!(
            [0..=9, 0..=10, 19..=30, 20..=30].map(|interval| count_nodes(1, interval)),
            [3, 1, 1, 3]
        );
        assert_eq!(count_nodes(2, 0..=30), 0);
    }
}

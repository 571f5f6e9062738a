//! The faults that are in force on a committee, and what they leave possible.

use serde::{Deserialize, Serialize};
pub use tally_history::ProcessState;
use tally_protocol::{NodeId, NodeSet};

use crate::workload::{Action, NodeAction, NodeName};

/// The faults that are in force on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeConditions {
    /// The state of its process.
    pub process: ProcessState,
    /// What is added to the round trip time of its links.
    pub added_rtt_ms: u32,
    /// Its wall clock minus the true time.
    pub clock_offset_ms: i64,
    /// Its side of the partition.
    pub side: u8,
    /// Whether a snapshot of its directories exists.
    pub has_snapshot: bool,
    /// How often its data directory was wiped, rolled back or damaged.
    pub data_loss_count: u32,
    /// Whether its key directory was ever wiped or rolled back.
    pub has_lost_keys: bool,
}

/// The faults that are in force on one process of each node: those with the same index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions(Vec<NodeConditions>);

impl Conditions {
    /// Returns `node_count` running and connected nodes.
    pub fn new(node_count: usize) -> Self {
        Self(vec![NodeConditions::default(); node_count])
    }

    /// Returns the conditions of `node`. Panics if there is no such node.
    pub fn get_node(&self, node: NodeId) -> &NodeConditions {
        &self.0[usize::from(node.0) - 1]
    }

    /// Iterates over the nodes in order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &NodeConditions)> {
        (1..=u8::MAX).map(NodeId).zip(&self.0)
    }

    /// Returns the nodes whose conditions satisfy `predicate`.
    pub fn find_nodes(&self, predicate: impl Fn(&NodeConditions) -> bool) -> NodeSet {
        self.iter()
            .filter(|(_, node)| predicate(node))
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns the nodes that are neither paused nor killed.
    pub fn get_running_nodes(&self) -> NodeSet {
        self.find_nodes(|node| node.process == ProcessState::Running)
    }

    /// Returns the running nodes of each side of the partition that has any, largest side first.
    pub fn get_components(&self) -> Vec<NodeSet> {
        let side_count = self.0.iter().map(|node| node.side).max().unwrap_or(0);
        let mut components: Vec<_> = (0..=side_count)
            .map(|side| self.find_nodes(|node| node.side == side))
            .map(|nodes| nodes.intersection(self.get_running_nodes()))
            .filter(|nodes| !nodes.is_empty())
            .collect();
        components.sort_by_key(|nodes| std::cmp::Reverse(nodes.len()));
        components
    }

    /// Returns the running and connected nodes, if there are at least `threshold`.
    pub fn find_quorum(&self, threshold: usize) -> Option<NodeSet> {
        self.get_components()
            .first()
            .copied()
            .filter(|nodes| nodes.len() >= threshold)
    }

    /// Replaces the partition. The nodes that are in none of `sides` form one more side.
    pub fn set_partition(&mut self, sides: &[NodeSet]) {
        for (node, id) in self.0.iter_mut().zip(1..) {
            let index = sides.iter().position(|side| side.contains(NodeId(id)));
            node.side = index.map_or(0, |index| index as u8 + 1);
        }
    }

    /// Returns the conditions that `action` leads through, of which the last stay in force: a
    /// restart kills a running process first. Only names of whole nodes count.
    pub(crate) fn list_transitions(&self, action: &Action) -> Result<Vec<Self>, String> {
        let collect_nodes = |names: &Vec<NodeName>| -> NodeSet {
            names.iter().filter_map(NodeName::get_number).collect()
        };
        let (mut conditions, mut transitions) = (self.clone(), Vec::new());
        match action {
            Action::Partition(sides) => {
                conditions.set_partition(&Vec::from_iter(sides.iter().map(collect_nodes)));
            }
            Action::Nodes(action, names) => {
                let nodes = collect_nodes(names);
                for node in nodes.iter().filter(|_| *action == NodeAction::Restart) {
                    conditions.apply_action(node, NodeAction::Kill)?;
                }
                transitions.extend((conditions != *self).then(|| conditions.clone()));
                for node in nodes.iter() {
                    conditions.apply_action(node, *action)?;
                }
            }
        }
        transitions.push(conditions);
        Ok(transitions)
    }

    /// Records `action` on the node `id`, or returns why it cannot be applied.
    pub fn apply_action(&mut self, id: NodeId, action: NodeAction) -> Result<(), String> {
        use NodeAction::*;
        let node_count = self.0.len();
        let node = usize::from(id.0)
            .checked_sub(1)
            .and_then(|index| self.0.get_mut(index));
        let node = node.ok_or(format!("node {id} is not in a committee of {node_count}"))?;
        match action {
            Rollback | Wipe | RollbackKeys | WipeKeys | Corrupt | Tear
                if node.process != ProcessState::Killed =>
            {
                return Err(format!(
                    "{action} needs a killed node, but node {id} is not killed"
                ));
            }
            Rollback | RollbackKeys if !node.has_snapshot => {
                return Err(format!("{action} needs an earlier snapshot of node {id}"));
            }
            Pause | Resume if node.process == ProcessState::Killed => {}
            Kill => node.process = ProcessState::Killed,
            Pause => node.process = ProcessState::Paused,
            Restart | Resume => node.process = ProcessState::Running,
            Slow(added_rtt_ms) => node.added_rtt_ms = added_rtt_ms,
            Clock(offset_ms) => node.clock_offset_ms = offset_ms,
            Snapshot => node.has_snapshot = true,
            Rollback | Wipe | Corrupt | Tear => node.data_loss_count += 1,
            RollbackKeys | WipeKeys => node.has_lost_keys = true,
        }
        Ok(())
    }
}

//! The faults of a run over time, and the preconditions of the promises that follow from them.

use serde::{Deserialize, Serialize};
use tally_protocol::{Committee, NodeSet};

use crate::conditions::Conditions;
use crate::workload::Action;

/// What P5 says about a result under some faults. The greatest of all logs' is the round's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    /// A quorum runs, is connected and has its key shares and the bids, so it must finish.
    Required,
    /// A quorum runs and is connected, but may have lost key shares or bids.
    Possible,
    /// No quorum runs and is connected, so the round must not advance.
    Impossible,
}

/// The conditions over time of one process of each node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    /// The conditions before the first fault.
    pub initial: Conditions,
    /// The time of each fault in milliseconds since the Unix epoch, and the conditions after it.
    pub changes: Vec<(f64, Conditions)>,
}

impl Timeline {
    pub(crate) fn new(initial: Conditions) -> Self {
        Self {
            initial,
            changes: Vec::new(),
        }
    }

    pub(crate) fn add_change(&mut self, time_ms: f64, conditions: Conditions) {
        self.changes.push((time_ms, conditions));
    }

    /// Records `action` at `time_ms`, or returns why it cannot be applied.
    pub(crate) fn add_action(&mut self, time_ms: f64, action: &Action) -> Result<(), String> {
        for conditions in self.get_final_conditions().list_transitions(action)? {
            self.add_change(time_ms, conditions);
        }
        Ok(())
    }

    /// Returns the conditions after the last fault.
    pub fn get_final_conditions(&self) -> &Conditions {
        self.changes
            .last()
            .map_or(&self.initial, |(_, conditions)| conditions)
    }

    /// Returns every state that was in force at some time from `start_ms` to `end_ms`, in order.
    pub(crate) fn list_conditions(&self, start_ms: f64, end_ms: f64) -> Vec<&Conditions> {
        let index = self
            .changes
            .partition_point(|(time_ms, _)| *time_ms <= start_ms);
        let (earlier, later) = self.changes.split_at(index);
        let first = earlier
            .last()
            .map_or(&self.initial, |(_, conditions)| conditions);
        let later = later.iter().take_while(|(time_ms, _)| *time_ms <= end_ms);
        [first]
            .into_iter()
            .chain(later.map(|(_, conditions)| conditions))
            .collect()
    }

    /// `crashed` nodes stopped without a fault; `without_share` say that they hold no key share;
    /// the round's keys were certified at `keys_time_ms`.
    pub(crate) fn get_liveness(
        &self,
        committee: &Committee,
        crashed: NodeSet,
        without_share: NodeSet,
        keys_time_ms: f64,
    ) -> Liveness {
        let (conditions, threshold) = (self.get_final_conditions(), committee.threshold());
        let quorum = conditions
            .find_quorum(threshold)
            .unwrap_or_default()
            .difference(crashed);
        if quorum.len() < threshold {
            return Liveness::Impossible;
        }
        // A missing share is excused if the node lost its keys, or was away while they were dealt.
        let is_excused = |node: &_| {
            let mut states = self.list_conditions(f64::MIN, keys_time_ms).into_iter();
            conditions.get_node(*node).has_lost_keys
                || states.any(|state| {
                    !state
                        .find_quorum(threshold)
                        .unwrap_or_default()
                        .contains(*node)
                })
        };
        let holders = quorum.difference(without_share.iter().filter(is_excused).collect());
        // A recorded bid is on `threshold` disks, so any `n - threshold + 1` intact ones have it.
        let intact = quorum.difference(conditions.find_nodes(|node| node.data_loss_count > 0));
        if holders.len() >= threshold && intact.len() > committee.node_count() - threshold {
            Liveness::Required
        } else {
            Liveness::Possible
        }
    }
}

//! Applies a workload's faults to a local committee on schedule, and records when.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::try_join_all;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tokio::sync::watch;

use super::LocalCommittee;
use crate::conditions::Conditions;
use crate::monitor::Monitor;
use crate::progress::Progress;
use crate::timeline::Timeline;
use crate::workload::{Action, Anchor, Fault, NodeName, WorkloadError};
use crate::{get_wall_time_ms, lock_mutex, sleep_until_wall_time};

/// Refuses faults that cannot be applied, before anything is started.
pub(super) fn validate_faults(faults: &[Fault], node_count: u8) -> Result<(), WorkloadError> {
    // With several anchors, the order of the faults is only known during the run.
    let is_ordered = faults.iter().all(|fault| fault.anchor == faults[0].anchor);
    let mut conditions = Conditions::new(node_count.into());
    for fault in faults {
        let fail = |cause| WorkloadError(format!("faults.csv at {} ms: {cause}", fault.at_ms));
        for node in fault.get_numbered_nodes().iter() {
            if node.0 > node_count {
                return Err(fail(format!(
                    "node {node} is not in a committee of {node_count}"
                )));
            }
            if let (Action::Nodes(action, _), true) = (&fault.action, is_ordered) {
                conditions.apply_action(node, *action).map_err(fail)?;
            }
        }
    }
    Ok(())
}

pub(crate) struct FaultInjector<'a> {
    committee: &'a LocalCommittee,
    monitor: &'a Monitor,
    progress: &'a Progress,
    timeline: Mutex<Timeline>,
    /// The node that `leader` last stood for.
    selected_leader: Mutex<Option<NodeId>>,
}

impl<'a> FaultInjector<'a> {
    pub(crate) fn new(
        committee: &'a LocalCommittee,
        monitor: &'a Monitor,
        progress: &'a Progress,
    ) -> Self {
        let conditions = Conditions::new(committee.processes.len());
        progress.update_state(|state| state.conditions = Some(conditions.clone()));
        let timeline = Mutex::new(Timeline::new(conditions));
        Self {
            committee,
            monitor,
            progress,
            timeline,
            selected_leader: Mutex::default(),
        }
    }

    pub(crate) fn get_timeline(&self) -> Timeline {
        lock_mutex(&self.timeline).clone()
    }

    /// Applies `faults`, and decrements `pending_count` for each one. A fault is pending from the
    /// time at which its anchor is known.
    pub(crate) async fn apply_faults(
        &self,
        faults: &[Fault],
        round: RoundId,
        close_time_ms: &watch::Sender<Option<f64>>,
        pending_count: &watch::Sender<usize>,
    ) -> Result<()> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        faults
            .iter()
            .for_each(|fault| groups.entry(fault.anchor).or_default().push(fault));
        let apply_group = async |(anchor, faults): (Anchor, Vec<&Fault>)| {
            let anchor_time_ms = match anchor {
                Anchor::Phase(phase) => self.monitor.wait_for_phase(round, phase).await,
                Anchor::Close => close_time_ms
                    .subscribe()
                    .wait_for(Option::is_some)
                    .await?
                    .unwrap_or_default(),
            };
            pending_count.send_modify(|count| *count += faults.len());
            for fault in faults {
                sleep_until_wall_time(anchor_time_ms + fault.at_ms as f64).await;
                let description = self.apply_fault(fault).await?;
                self.progress.add_message(description);
                pending_count.send_modify(|count| *count -= 1);
            }
            anyhow::Ok(())
        };
        try_join_all(groups.into_iter().map(apply_group))
            .await
            .map(drop)
    }

    /// Returns the node that `leader` stands for in `fault`. If the fault also names the leader by
    /// number, that is the next running node, so that the number of affected nodes is as written.
    async fn select_leader(&self, fault: &Fault) -> Result<NodeId> {
        let is_continuation =
            matches!(fault.action, Action::Nodes(action, _) if action.continues_fault());
        if let Some(node) = lock_mutex(&self.selected_leader).filter(|_| is_continuation) {
            return Ok(node);
        }
        let running_nodes = self
            .get_timeline()
            .get_final_conditions()
            .get_running_nodes();
        let leader = self
            .monitor
            .fetch_leader(running_nodes)
            .await
            .unwrap_or_default();
        let candidates = running_nodes.difference(fault.get_numbered_nodes());
        let node = candidates
            .iter()
            .find(|node| *node >= leader)
            .or(candidates.iter().next());
        *lock_mutex(&self.selected_leader) = node;
        node.ok_or_else(|| {
            anyhow!(
                "faults.csv at {} ms: no running node can be leader",
                fault.at_ms
            )
        })
    }

    async fn apply_fault(&self, fault: &Fault) -> Result<String> {
        let has_leader = fault.get_names().contains(&NodeName::Leader);
        let leader = if has_leader {
            Some(self.select_leader(fault).await?)
        } else {
            None
        };
        let resolve_names = |names: &Vec<NodeName>| -> NodeSet {
            let resolve_name = |name: &NodeName| match name {
                NodeName::Number(node) => Some(*node),
                NodeName::Leader => leader,
            };
            names.iter().filter_map(resolve_name).collect()
        };
        let format_nodes = |nodes: &NodeSet| {
            nodes
                .iter()
                .map(|node| node.to_string())
                .collect::<Vec<_>>()
                .join(" ")
        };

        let mut timeline = lock_mutex(&self.timeline);
        let mut conditions = timeline.get_final_conditions().clone();
        let description = match &fault.action {
            Action::Nodes(action, names) => {
                let nodes = resolve_names(names);
                if let Some(intermediate) = conditions.get_intermediate(*action, nodes) {
                    timeline.add_change(get_wall_time_ms(), intermediate);
                }
                for node in nodes.iter() {
                    let result = conditions.apply_action(node, *action);
                    ensure!(
                        result.is_ok(),
                        WorkloadError(result.err().unwrap_or_default())
                    );
                    self.committee.processes[usize::from(node.0) - 1].send_action(*action);
                }
                format!("{action} {}", format_nodes(&nodes))
            }
            Action::Partition(sides) => {
                let sides: Vec<_> = sides.iter().map(resolve_names).collect();
                conditions.set_partition(&sides);
                let sides: Vec<_> = sides.iter().map(format_nodes).collect();
                if sides.is_empty() {
                    "heal".into()
                } else {
                    format!("partition {}", sides.join(" | "))
                }
            }
        };
        if let Some(network) = &self.committee.network {
            network.set_conditions(&conditions);
        }
        self.progress
            .update_state(|state| state.conditions = Some(conditions.clone()));
        timeline.add_change(get_wall_time_ms(), conditions);
        Ok(format!("fault: {description}"))
    }
}

//! Applies a workload's faults to a local committee on schedule, and records when.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use tally_protocol::{NodeId, RoundId};
use tokio::sync::watch;

use super::{LocalCommittee, LocalOptions};
use crate::conditions::Conditions;
use crate::monitor::Monitor;
use crate::progress::Progress;
use crate::timeline::Timeline;
use crate::workload::{Action, Anchor, Fault, NodeName, WorkloadError};
use crate::{get_wall_time_ms, lock_mutex, sleep_until_wall_time};

/// Refuses faults that cannot be applied, before anything is started.
pub(super) fn validate_faults(
    faults: &[Fault],
    options: &LocalOptions,
) -> Result<(), WorkloadError> {
    let (node_count, process_count) = (options.node_count, options.processes_per_node);
    // With several anchors, the order of the faults is only known during the run.
    let is_ordered = faults.iter().all(|fault| fault.anchor == faults[0].anchor);
    let mut timelines = create_timelines(node_count.into(), process_count.into());
    for fault in faults {
        let fail = |cause| WorkloadError(format!("faults.csv at {} ms: {cause}", fault.at_ms));
        for name in fault.action.get_names() {
            match name {
                NodeName::Number(node) | NodeName::Process(node, _) if node.0 > node_count => {
                    return Err(fail(format!(
                        "node {node} is not in a committee of {node_count}"
                    )));
                }
                NodeName::Process(_, index) if index >= process_count => {
                    return Err(fail(format!(
                        "process {name} does not exist with --processes-per-node {process_count}"
                    )));
                }
                _ => {}
            }
        }
        for (index, timeline) in timelines.iter_mut().enumerate().filter(|_| is_ordered) {
            let action = fault.action.select_process(index);
            timeline.add_action(0.0, &action).map_err(fail)?;
        }
    }
    Ok(())
}

fn create_timelines(node_count: usize, process_count: usize) -> Vec<Timeline> {
    vec![Timeline::new(Conditions::new(node_count)); process_count]
}

pub(crate) struct FaultInjector<'a> {
    committee: &'a LocalCommittee,
    monitor: &'a Monitor,
    progress: &'a Progress,
    /// One timeline per process index.
    timelines: Mutex<Vec<Timeline>>,
    /// The node that `leader` last stood for.
    selected_leader: Mutex<Option<NodeId>>,
}

impl<'a> FaultInjector<'a> {
    pub(crate) fn new(
        committee: &'a LocalCommittee,
        monitor: &'a Monitor,
        progress: &'a Progress,
    ) -> Self {
        let node_count = committee.deployment.committee.node_count();
        progress.update_state(|state| state.conditions = Some(Conditions::new(node_count)));
        Self {
            committee,
            monitor,
            progress,
            timelines: Mutex::new(create_timelines(node_count, committee.groups.len())),
            selected_leader: Mutex::default(),
        }
    }

    /// Returns the timeline of each process index. The first is the coordinators'.
    pub(crate) fn get_timelines(&self) -> Vec<Timeline> {
        lock_mutex(&self.timelines).clone()
    }

    /// Returns the conditions that are in force on the coordinators' processes.
    pub(crate) fn get_coordinator_conditions(&self) -> Conditions {
        let timelines = lock_mutex(&self.timelines);
        timelines[0].get_final_conditions().clone()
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
        let running_nodes = self.get_coordinator_conditions().get_running_nodes();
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
        let has_leader = fault.action.get_names().contains(&NodeName::Leader);
        let leader = if has_leader {
            Some(self.select_leader(fault).await?)
        } else {
            None
        };
        let resolved = fault.action.map_names(|name| match name {
            NodeName::Leader => leader.map(NodeName::Number),
            NodeName::Number(_) | NodeName::Process(..) => Some(name),
        });
        let (mut timelines, time_ms) = (lock_mutex(&self.timelines), get_wall_time_ms());
        for (index, group) in self.committee.groups.iter().enumerate() {
            let (action, timeline) = (resolved.select_process(index), &mut timelines[index]);
            timeline
                .add_action(time_ms, &action)
                .map_err(WorkloadError)?;
            if let Action::Nodes(action, names) = action {
                for node in names.iter().filter_map(NodeName::get_number) {
                    group.processes[usize::from(node.0) - 1].send_action(action);
                }
            }
            if let Some(network) = &group.network {
                network.set_conditions(timeline.get_final_conditions());
            }
        }
        let conditions = timelines[0].get_final_conditions().clone();
        self.progress
            .update_state(|state| state.conditions = Some(conditions));
        let names = resolved.format_names();
        Ok(match resolved {
            Action::Nodes(action, _) => format!("fault: {action} {names}"),
            Action::Partition(sides) if sides.is_empty() => "fault: heal".to_owned(),
            Action::Partition(_) => format!("fault: partition {}", names.replace('|', " | ")),
        })
    }
}

//! Starts and ends the faults of a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tally_replica::{Directory, Replica};

use crate::fixture::{add_offset, to_milliseconds};
use crate::host::HostTask;
use crate::simulation::{Simulation, Task};
use crate::{Damage, Fault, FaultEnd, Scenario, SyncSide, Trigger};

/// The state of each of [`Scenario::faults`], by index.
#[derive(Default)]
pub(crate) struct FaultSchedule {
    active: BTreeSet<usize>,
    /// The number of syncs left before each [`Fault::CrashAtSync`] that has not happened yet.
    countdowns: BTreeMap<usize, u64>,
    /// The latest time at which a fault is scheduled to start or end.
    pub(crate) last_event_time: Duration,
    /// The nodes that count as faulty since they lost their signing state, each with the round and
    /// the height at which it has recovered.
    key_losses: BTreeMap<NodeId, Option<(RoundId, u64)>>,
}

impl FaultSchedule {
    /// Ends the key loss of an honest node two blocks after its recovery, as the threat model does.
    /// Until then it may lack the lock on a block that it has precommitted.
    pub(crate) fn update_key_loss(&mut self, node: NodeId, replica: &Replica) {
        let Some(recovery) = self.key_losses.get_mut(&node) else {
            return;
        };
        let status = replica.get_status();
        if !status.is_recovering {
            let (round, height) = *recovery.get_or_insert((status.round, status.height));
            if (status.round, status.height) >= (round, height + 2) {
                self.key_losses.remove(&node);
            }
        }
    }

    pub(crate) fn iterate_active<'a>(
        &self,
        scenario: &'a Scenario,
    ) -> impl Iterator<Item = &'a Fault> {
        self.active
            .iter()
            .map(|index| &scenario.faults[*index].fault)
    }
}

impl Simulation<'_> {
    pub(crate) fn has_fault(&self, predicate: impl Fn(&Fault) -> bool) -> bool {
        self.faults.iterate_active(self.scenario).any(predicate)
    }

    pub(crate) fn is_paused(&self, node: NodeId) -> bool {
        self.has_fault(|fault| matches!(fault, Fault::Pause(nodes) if nodes.contains(node)))
    }

    fn is_kept_down(&self, node: NodeId) -> bool {
        self.has_fault(|fault| fault.get_crashed_nodes().contains(node))
    }

    pub(crate) fn start_fault(&mut self, index: usize) {
        if let FaultEnd::At(Trigger {
            round_index,
            milestone,
            offset_ms,
        }) = self.scenario.faults[index].end
            && let Some(time) = self.report.milestones.get(&(round_index, milestone))
            && add_offset(*time, offset_ms) <= self.now()
        {
            return;
        }
        match self.scenario.faults[index].fault {
            Fault::CrashAtSync { sync_index, .. } => {
                self.faults.countdowns.insert(index, sync_index);
                return;
            }
            Fault::Crash { nodes, data, key } => {
                nodes
                    .iter()
                    .for_each(|node| self.crash_node(node, data, key));
            }
            Fault::ClockStep(nodes, step_ms) => self.step_clocks(nodes, step_ms),
            Fault::CorruptBatches(node) => {
                self.hosts[usize::from(node.0) - 1]
                    .disk
                    .corrupt_batches(&mut self.random);
            }
            _ => {}
        }
        self.activate_fault(index);
    }

    fn activate_fault(&mut self, index: usize) {
        let scheduled = &self.scenario.faults[index];
        tracing::info!(now = ?self.now(), ?scheduled.fault, "fault starts");
        self.report.fault_count += 1;
        self.faults.active.insert(index);
        self.checker.observe_damage(&scheduled.fault);
        self.report_active_faults();
        if let FaultEnd::After(duration_ms) = scheduled.end {
            let end_time = self.now() + Duration::from_millis(duration_ms);
            self.schedule_fault_task(end_time, Task::EndFault(index));
        }
    }

    /// A slow sync counts until it ends, which can be after its fault.
    pub(crate) fn report_active_faults(&mut self) {
        let slow_syncs = self
            .hosts
            .iter()
            .flat_map(|host| &host.slow_syncs)
            .flatten();
        let active = self.faults.iterate_active(self.scenario);
        let faults: Vec<_> = active.chain(slow_syncs).collect();
        self.checker
            .observe_faults(to_milliseconds(self.queue.now()), &faults);
    }

    /// Schedules the start or end of a fault. The run does not finish before `time`, and a stall
    /// is measured from the end.
    pub(crate) fn schedule_fault_task(&mut self, time: Duration, task: Task) {
        self.faults.last_event_time = self.faults.last_event_time.max(time);
        if matches!(task, Task::EndFault(_)) {
            self.progress_time = self.progress_time.max(time);
        }
        self.queue.schedule_at(time, task);
    }

    /// Nothing wakes the replicas, whose timers are on the monotonic clock.
    fn step_clocks(&mut self, nodes: NodeSet, step_ms: i64) {
        for node in nodes.iter() {
            self.host_mut(node).clock_offset_ms += step_ms;
        }
    }

    pub(crate) fn end_fault(&mut self, index: usize) {
        let now = self.now();
        tracing::info!(?now, fault = ?self.scenario.faults[index].fault, "fault ends");
        if !self.faults.active.remove(&index) {
            return;
        }
        self.report_active_faults();
        if let Fault::ClockStep(nodes, step_ms) = self.scenario.faults[index].fault {
            self.step_clocks(nodes, -step_ms);
        }
        for node in self.scenario.nodes().iter() {
            if self.host(node).replica.is_some() {
                self.resume_host(node);
            } else if !self.is_kept_down(node) {
                self.start_replica(node);
            }
        }
    }

    /// Ends the faults that wait for a milestone which a cancelled round never reached.
    pub(crate) fn end_faults_of_skipped_milestones(&mut self, round_index: usize) {
        for index in self.faults.active.clone() {
            if let FaultEnd::At(end) = self.scenario.faults[index].end
                && end.round_index == round_index
                && !self
                    .report
                    .milestones
                    .contains_key(&(round_index, end.milestone))
            {
                self.schedule_fault_task(self.now(), Task::EndFault(index));
            }
        }
    }

    /// Returns whether any fault was active.
    pub(crate) fn end_all_faults(&mut self) -> bool {
        let indices = self.faults.active.clone();
        indices.iter().for_each(|index| self.end_fault(*index));
        !indices.is_empty()
    }

    /// Counts a sync of `node`, and starts the fault that crashes the node at it, if there is one.
    pub(crate) fn count_sync(&mut self, node: NodeId) -> Option<SyncSide> {
        let mut due_fault = None;
        for (index, countdown) in &mut self.faults.countdowns {
            match self.scenario.faults[*index].fault {
                Fault::CrashAtSync {
                    node: target, side, ..
                } if target == node => match countdown.checked_sub(1) {
                    Some(remaining_count) => *countdown = remaining_count,
                    None => due_fault = Some((*index, side)),
                },
                _ => {}
            }
        }
        let (index, side) = due_fault?;
        self.faults.countdowns.remove(&index);
        self.activate_fault(index);
        Some(side)
    }

    pub(crate) fn crash_node(&mut self, node: NodeId, data: Damage, key: Damage) {
        let key = if key != Damage::Intact && self.reserve_key_loss(node) {
            key
        } else {
            Damage::Intact
        };
        let other_index = self.random.random_range(0..self.hosts.len());
        let foreign_cache = self.hosts[other_index].disk.choose_cache(&mut self.random);
        let host = &mut self.hosts[usize::from(node.0) - 1];
        let was_running = host.replica.is_some();
        host.stop_replica();
        host.disk.lose_power(&mut self.random);
        host.disk
            .apply_damage(Directory::Data, data, &mut self.random);
        host.disk
            .apply_damage(Directory::Key, key, &mut self.random);
        host.disk
            .current_cache()
            .apply_damage(&foreign_cache, &mut self.random);
        self.checker
            .observe_durable_batches(node, &mut host.disk, self.queue.now());
        self.checker.observe_crash(node, &host.disk);
        self.reset_connections(node);
        // A killed process closes its connections. A machine that loses power does not.
        if was_running && self.random.random() {
            for peer in self.scenario.nodes().difference(node.into()).iter() {
                let delay = self.draw_network_delay();
                self.queue
                    .schedule_after(delay, Task::Host(peer, HostTask::Disconnect(node)));
            }
        }
    }

    /// Returns whether `node` can lose its signing state inside the fault bound, and notes it if so.
    fn reserve_key_loss(&mut self, node: NodeId) -> bool {
        let mut reliable = self
            .scenario
            .get_correct_nodes()
            .difference(self.faults.key_losses.keys().copied().collect());
        reliable.remove(node);
        let is_allowed =
            self.committee.node_count() - reliable.len() < self.committee.weak_quorum();
        if is_allowed {
            self.faults.key_losses.insert(node, None);
            self.checker.key_losers.insert(node);
            self.report.key_loss_count += 1;
        }
        is_allowed
    }
}

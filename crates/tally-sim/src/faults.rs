//! Starts and ends the faults of a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use tally_history::LogId;
use tally_protocol::{NodeSet, RoundId};
use tally_replica::{Directory, Driver};

use crate::fixture::{add_offset, to_milliseconds};
use crate::host::HostTask;
use crate::simulation::{Simulation, Task};
use crate::topology::{HostId, MachineId};
use crate::{Damage, Fault, FaultEnd, Scenario, ScheduledFault, SyncSide, Trigger};

/// The state of each of [`Scenario::faults`], by index.
#[derive(Default)]
pub(crate) struct FaultSchedule {
    active: BTreeSet<usize>,
    /// The number of syncs left before each [`Fault::CrashAtSync`] that has not happened yet.
    countdowns: BTreeMap<usize, u64>,
    /// The latest time at which a fault is scheduled to start or end.
    pub(crate) last_event_time: Duration,
    /// The hosts whose firms count as faulty since they lost their signing state, each with the round and
    /// the height at which it has recovered.
    key_losses: BTreeMap<HostId, Option<(RoundId, u64)>>,
}

impl FaultSchedule {
    /// Ends the key loss of an honest node two blocks after its recovery, as the threat model does.
    /// Until then it may lack the lock on a block that it has precommitted.
    pub(crate) fn update_key_loss(&mut self, id: HostId, replica: &Driver) {
        let Some(recovery) = self.key_losses.get_mut(&id) else {
            return;
        };
        let status = replica.get_status();
        if !status.is_recovering {
            let (round, height) = *recovery.get_or_insert((status.round, status.height));
            if (status.round, status.height) >= (round, height + 2) {
                self.key_losses.remove(&id);
            }
        }
    }

    pub(crate) fn iterate_active<'a>(
        &self,
        scenario: &'a Scenario,
    ) -> impl Iterator<Item = &'a ScheduledFault> {
        self.active.iter().map(|index| &scenario.faults[*index])
    }

    /// Iterates over the active faults that hit the machines of `log`.
    pub(crate) fn iterate_for_log<'a>(
        &self,
        scenario: &'a Scenario,
        log: LogId,
    ) -> impl Iterator<Item = &'a Fault> {
        let machine_index = scenario.get_machine_index(log);
        self.iterate_active(scenario)
            .filter(move |scheduled| scheduled.hits_machine(machine_index))
            .map(|scheduled| &scheduled.fault)
    }
}

impl Simulation<'_> {
    pub(crate) fn has_fault(&self, log: LogId, predicate: impl Fn(&Fault) -> bool) -> bool {
        self.faults
            .iterate_for_log(self.scenario, log)
            .any(predicate)
    }

    pub(crate) fn is_paused(&self, HostId { log, node }: HostId) -> bool {
        self.has_fault(
            log,
            |fault| matches!(fault, Fault::Pause(nodes) if nodes.contains(node)),
        )
    }

    fn is_kept_down(&self, HostId { log, node }: HostId) -> bool {
        self.has_fault(log, |fault| fault.get_crashed_nodes().contains(node))
    }

    /// Returns the hosts of `nodes` on the machines that the fault with `index` hits.
    fn list_affected_hosts(&self, index: usize, nodes: NodeSet) -> Vec<HostId> {
        let mut hosts = self.scenario.list_hosts();
        hosts.retain(|id| {
            nodes.contains(id.node)
                && self.scenario.faults[index].hits_machine(self.scenario.get_machine_index(id.log))
        });
        hosts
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
                let hosts = self.list_affected_hosts(index, nodes);
                for machine in
                    BTreeSet::from_iter(hosts.iter().map(|id| self.scenario.get_machine(*id)))
                {
                    self.crash_machine(machine, data, key);
                }
                if data != Damage::Intact {
                    hosts
                        .iter()
                        .for_each(|id| self.checker.observe_data_loss(*id));
                }
            }
            Fault::ClockStep(nodes, step_ms) => self.step_clocks(index, nodes, step_ms),
            Fault::CorruptBatches(node) => {
                for id in self.list_affected_hosts(index, node.into()) {
                    self.hosts[id].disk.corrupt_batches(&mut self.random);
                    self.checker.observe_corruption(id);
                }
            }
            _ => {}
        }
        self.activate_fault(index);
    }

    fn activate_fault(&mut self, index: usize) {
        let scheduled = &self.scenario.faults[index];
        tracing::info!(now = ?self.now(), ?scheduled.fault, scheduled.machine, "fault starts");
        self.report.fault_count += 1;
        self.faults.active.insert(index);
        self.disconnect_seams();

        self.report_active_faults();
        if let FaultEnd::After(duration_ms) = scheduled.end {
            let end_time = self.now() + Duration::from_millis(duration_ms);
            self.schedule_fault_task(end_time, Task::EndFault(index));
        }
    }

    /// A slow sync counts until it ends, which can be after its fault. A shard's host that lacks the open
    /// round counts as cut off.
    pub(crate) fn report_active_faults(&mut self) {
        for log in self.scenario.list_logs() {
            let hosts = self
                .hosts
                .as_slice()
                .iter()
                .filter(|host| host.id.log == log);
            let round = self.checker.find_open_round(log);
            let absent_hosts = hosts
                .clone()
                .filter(|host| host.replica.is_none() && round.is_some());
            let absences =
                Vec::from_iter(absent_hosts.map(|host| Fault::Partition(host.id.node.into())));
            let slow_syncs = hosts.flat_map(|host| &host.slow_syncs).flatten();
            let active = self.faults.iterate_for_log(self.scenario, log);
            let faults: Vec<_> = active.chain(slow_syncs).chain(&absences).collect();
            self.checker
                .observe_faults(log, to_milliseconds(self.queue.now()), &faults);
        }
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
    fn step_clocks(&mut self, fault_index: usize, nodes: NodeSet, step_ms: i64) {
        for id in self.list_affected_hosts(fault_index, nodes) {
            self.hosts[id].clock_offset_ms += step_ms;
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
            self.step_clocks(index, nodes, -step_ms);
        }
        for id in self.scenario.list_hosts() {
            if self.hosts[id].is_running {
                self.resume_host(id);
            } else if !self.is_kept_down(id) {
                self.start_host(id);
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

    /// Counts a sync of `id`, and starts the fault that crashes its machine at it, if there is one.
    pub(crate) fn count_sync(&mut self, id: HostId) -> Option<SyncSide> {
        let machine = self.scenario.get_machine(id);
        let mut due_fault = None;
        for (index, countdown) in &mut self.faults.countdowns {
            let scheduled = &self.scenario.faults[*index];
            match scheduled.fault {
                Fault::CrashAtSync { node, side, .. }
                    if node == id.node && scheduled.hits_machine(machine.index) =>
                {
                    match countdown.checked_sub(1) {
                        Some(remaining_count) => *countdown = remaining_count,
                        None => due_fault = Some((*index, side)),
                    }
                }
                _ => {}
            }
        }
        let (index, side) = due_fault?;
        self.faults.countdowns.remove(&index);
        self.activate_fault(index);
        let hosts = self.list_affected_hosts(index, id.node.into()).into_iter();
        for other in BTreeSet::from_iter(hosts.map(|id| self.scenario.get_machine(id))) {
            if other != machine {
                self.crash_machine(other, Damage::Intact, Damage::Intact);
            }
        }
        Some(side)
    }

    pub(crate) fn crash_machine(&mut self, machine: MachineId, data: Damage, key: Damage) {
        let hosts = self.scenario.list_machine_hosts(machine);
        let was_running = self.hosts[hosts[0]].is_running;
        hosts.iter().for_each(|id| self.crash_host(*id, data, key));
        self.links.remove(&machine);
        self.reset_connections(machine);
        // A killed process closes its connections. A machine that loses power does not.
        if was_running && self.random.random() {
            for id in hosts {
                for peer in self.scenario.nodes().difference(id.node.into()).iter() {
                    let (delay, task) = (self.draw_network_delay(), HostTask::Disconnect(id.node));
                    self.queue
                        .schedule_after(delay, Task::Host(id.with_node(peer), task));
                }
            }
        }
    }

    fn crash_host(&mut self, id: HostId, data: Damage, key: Damage) {
        let key = if key != Damage::Intact && self.reserve_key_loss(id) {
            key
        } else {
            Damage::Intact
        };
        let other_index = self.random.random_range(0..self.hosts.as_slice().len());
        let foreign_cache = self.hosts.as_slice()[other_index]
            .disk
            .choose_cache(&mut self.random);
        self.reset_seams(id);
        self.backfills.stop_host(id);
        let host = &mut self.hosts[id];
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
            .observe_durable_batches(id, &mut host.disk, self.queue.now());
        self.checker.observe_crash(id, &host.disk);
    }

    /// Returns whether `id` can lose its signing state inside the fault bound, and notes it if so.
    fn reserve_key_loss(&mut self, id: HostId) -> bool {
        let losers = self.faults.key_losses.keys().chain([&id]);
        let reliable =
            (self.scenario.get_correct_nodes()).difference(losers.map(|id| id.node).collect());
        let is_allowed =
            self.committee.node_count() - reliable.len() < self.committee.weak_quorum();
        if is_allowed {
            self.faults.key_losses.insert(id, None);
            self.checker.key_losers.insert(id);
            self.report.key_loss_count += 1;
        }
        is_allowed
    }
}

//! The event loop, which owns every part of a run.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tally_history::{LogId, VERDICT_TIMEOUT};
use tally_protocol::{Committee, NodeId, NodeSet};

use crate::backfill::Backfills;
use crate::carriers::{CarrierTask, Carriers};
use crate::checker::Checker;
use crate::exchange::{Exchange, ExchangeTask};
use crate::faults::FaultSchedule;
use crate::fixture::{add_offset, create_committee, get_round_id, to_wall_time};
use crate::host::HostTask;
use crate::malicious::FirmMemory;
use crate::network::InboundLink;
use crate::queue::EventQueue;
use crate::seam::{Seam, SeamReport};
use crate::topology::{HostId, Hosts, MachineId};
use crate::{Damage, Fault, FaultEnd, Milestone, Random, Report, Scenario, Trigger, Violation};

/// How long the committee may go without reaching a milestone while no timed fault is active.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
/// The same while workers are slowed. Verifying 4,800 bids again at 3 s a job takes about 100 s.
const SLOW_WORKER_PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

/// How long a run waits for backfill. That gives an absent peer a minute, and is within `PROGRESS_TIMEOUT`.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(80);

/// Something that happens at a scheduled time.
pub(crate) enum Task {
    Host(HostId, HostTask),
    /// A report arrives on the seam of this shard's host, on the connection with this generation.
    Report(HostId, u64, SeamReport),
    Exchange(ExchangeTask),
    Carrier(CarrierTask),
    /// The index is into [`Scenario::faults`].
    StartFault(usize),
    EndFault(usize),
    TakeBackups(Trigger),
}

pub(crate) struct Simulation<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) committee: Committee,
    pub(crate) random: Random,
    pub(crate) queue: EventQueue<Task>,
    pub(crate) hosts: Hosts,
    pub(crate) backfills: Backfills,
    pub(crate) links: BTreeMap<MachineId, InboundLink>,
    /// One for each shard's host.
    pub(crate) seams: BTreeMap<HostId, Seam>,
    pub(crate) firm_memories: BTreeMap<NodeId, FirmMemory>,
    pub(crate) faults: FaultSchedule,
    pub(crate) exchange: Exchange,
    pub(crate) carriers: Carriers,
    pub(crate) checker: Checker<'a>,
    pub(crate) report: Report,
    /// Hashes every message with its time, sender and recipients.
    pub(crate) trace: blake3::Hasher,
    /// The latest milestone, or end of a timed fault. It can be in the future.
    pub(crate) progress_time: Duration,
}

impl<'a> Simulation<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let committee = create_committee(scenario);
        Self {
            scenario,
            random: Random::seed_from_u64(scenario.seed),
            queue: EventQueue::new(),
            hosts: Hosts::new(scenario),
            backfills: Backfills::new(scenario.seed),
            links: BTreeMap::new(),
            seams: (scenario.list_hosts().into_iter())
                .filter(|id| id.log != LogId::Control)
                .map(|id| (id, Seam::default()))
                .collect(),
            firm_memories: BTreeMap::new(),
            faults: FaultSchedule::default(),
            exchange: Exchange::default(),
            carriers: Carriers::default(),
            checker: Checker::new(scenario, committee.clone()),
            report: Report::default(),
            trace: blake3::Hasher::new(),
            progress_time: Duration::ZERO,
            committee,
        }
    }

    /// Runs until every honest node has ended the last round and the clients are done, and checks
    /// the promises.
    pub(crate) fn run(mut self) -> Result<Report, Violation> {
        for id in self.scenario.list_hosts() {
            self.start_host(id);
        }
        self.queue
            .schedule_after(Duration::ZERO, Task::Exchange(ExchangeTask::Poll));
        while !self.is_finished() {
            if self.is_stalled() && !self.resolve_stall()? {
                self.checker.check_final_stall(&self.hosts)?;
                self.report.blocked_round_count += 1;
                break;
            }
            match self
                .queue
                .pop_event()
                .expect("the exchange always polls again")
            {
                Task::Host(id, task) => self.run_host_task(id, task)?,
                Task::Report(id, generation, report) => self.receive_report(id, generation, report),
                Task::Exchange(task) => self.run_exchange_task(task),
                Task::Carrier(task) => self.run_carrier_task(task)?,
                Task::StartFault(index) => self.start_fault(index),
                Task::EndFault(index) => self.end_fault(index),
                Task::TakeBackups(trigger) => {
                    for id in self.scenario.list_hosts() {
                        self.hosts[id].disk.take_backup(trigger);
                    }
                }
            }
        }
        let has_faults = self.faults.iterate_active(self.scenario).next().is_some();
        if self.report.blocked_round_count == 0 && !has_faults {
            self.checker.check_restored_rounds(&self.hosts)?;
            (self.report.case_counts)
                .insert("skipped_round_is_restored", self.report.skipped_round_count);
        }
        self.checker.check_rounds(
            &self.hosts,
            &self.carriers.into_submissions(&mut self.report),
            self.queue.now(),
            &mut self.report,
        )?;
        self.report.duration = self.queue.now();
        self.report.trace_digest = self.trace.finalize().into();
        Ok(self.report)
    }

    fn is_stalled(&self) -> bool {
        let elapsed = self.now().saturating_sub(self.progress_time);
        elapsed > SLOW_WORKER_PROGRESS_TIMEOUT
            || elapsed > PROGRESS_TIMEOUT
                && !(self.faults.iterate_active(self.scenario))
                    .any(|scheduled| matches!(scheduled.fault, Fault::SlowWorkers(..)))
    }

    /// Checks that a stall is one that the promises allow, and returns whether there is a remedy:
    /// the absent nodes return, or the exchange ends a round that cannot get keys or a result.
    fn resolve_stall(&mut self) -> Result<bool, Violation> {
        self.checker.check_stall(
            &self.hosts,
            self.progress_time..self.now(),
            self.exchange.has_given_up,
        )?;
        self.report.stall_count += 1;
        self.progress_time = self.now();
        Ok(self.end_all_faults() || self.cancel_unopened_round() || self.void_closed_round())
    }

    fn is_finished(&self) -> bool {
        let round_count = self.scenario.rounds.len();
        self.report
            .milestones
            .contains_key(&(round_count - 1, Milestone::Checkpoint))
            && self.now() > self.faults.last_event_time
            && self
                .hosts
                .as_slice()
                .iter()
                .all(|host| host.is_malicious || host.has_ended(round_count))
            && (self.carriers.is_idle() || self.now() > self.progress_time + VERDICT_TIMEOUT)
            && (self.list_unready_nodes().is_empty()
                || self.now() > self.progress_time + BACKFILL_TIMEOUT)
    }

    /// Returns the honest firms that still restore a part of some round.
    fn list_unready_nodes(&self) -> NodeSet {
        let end = get_round_id(self.scenario.rounds.len());
        let nodes = self.scenario.get_honest_nodes().iter();
        nodes
            .filter(|node| !self.backfills.is_ready(*node, end))
            .collect()
    }

    pub(crate) fn now(&self) -> Duration {
        self.queue.now()
    }

    pub(crate) fn choose_node(&mut self) -> NodeId {
        NodeId(self.random.random_range(1..=self.scenario.node_count))
    }

    /// Draws a duration from `range_ms`, with microsecond resolution.
    pub(crate) fn draw_duration(&mut self, range_ms: &RangeInclusive<u64>) -> Duration {
        Duration::from_micros(
            self.random
                .random_range(range_ms.start() * 1000..=range_ms.end() * 1000),
        )
    }

    /// Schedules what follows from the milestones that the checker has seen since the last call.
    pub(crate) fn handle_new_milestones(&mut self) {
        for (round_index, milestone, time) in std::mem::take(&mut self.checker.new_milestones) {
            self.set_milestone(round_index, milestone, time);
            if matches!(milestone, Milestone::Open | Milestone::Checkpoint)
                && !self.seams.is_empty()
            {
                self.report_active_faults();
            }
            match milestone {
                Milestone::Close => {
                    self.schedule_bids(round_index, time);
                    self.schedule_amendments(round_index, to_wall_time(time, 0));
                }
                Milestone::Result => self.schedule_claims(round_index),
                Milestone::Checkpoint => {
                    self.end_faults_of_skipped_milestones(round_index);
                    (self.scenario.list_hosts().into_iter()).for_each(|id| self.start_backfill(id));
                }
                _ => {}
            }
        }
    }

    /// Fixes the time of a milestone unless it has one, and schedules what depends on it. Returns
    /// whether it was new.
    pub(crate) fn set_milestone(
        &mut self,
        round_index: usize,
        milestone: Milestone,
        time: Duration,
    ) -> bool {
        if self
            .report
            .milestones
            .contains_key(&(round_index, milestone))
        {
            return false;
        }
        tracing::info!(now = ?self.now(), round_index, ?milestone, ?time, "milestone");
        self.report
            .milestones
            .insert((round_index, milestone), time);
        self.progress_time = self.progress_time.max(time);
        let get_time = |trigger: Trigger| {
            let is_due = (trigger.round_index, trigger.milestone) == (round_index, milestone);
            is_due.then(|| add_offset(time, trigger.offset_ms))
        };
        // If bidding opens late, all clock steps are postponed equally, so that they still come in turn.
        let is_step = |fault: &Fault| matches!(fault, Fault::ClockStep(..));
        let steps = (self.scenario.faults.iter()).filter(|fault| is_step(&fault.fault));
        let first_step_time = steps.filter_map(|fault| get_time(fault.start)).min();
        let step_delay = (self.now()).saturating_sub(first_step_time.unwrap_or(Duration::MAX));
        for (index, fault) in self.scenario.faults.iter().enumerate() {
            if let Some(start_time) = get_time(fault.start) {
                let delay = step_delay * u32::from(is_step(&fault.fault));
                self.schedule_fault_task(start_time + delay, Task::StartFault(index));
            }
            if let FaultEnd::At(trigger) = fault.end
                && let Some(end_time) = get_time(trigger)
            {
                self.schedule_fault_task(end_time, Task::EndFault(index));
            }
            if let Fault::Crash { data, key, .. } = fault.fault {
                for damage in [data, key] {
                    if let Damage::Backup(trigger) = damage
                        && let Some(backup_time) = get_time(trigger)
                    {
                        self.queue
                            .schedule_at(backup_time, Task::TakeBackups(trigger));
                    }
                }
            }
        }
        true
    }
}

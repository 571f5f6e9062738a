//! Simulates coordinators and shard replicas as separate machines, each with its own log, disk and keys,
//! from the manifest to the closed set of bids (replication.md, section 5.6).
//!
//! It checks the close across the logs. Clocks are exact, no node is malicious, and the carriers only
//! repeat their uploads. [`Scenario`] covers the rest, on one log.

mod bids;
mod checker;
mod machine;
mod scenario;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tally_protocol::{
    Committee, Manifest, Motion, NodeId, NodeSet, Proposal, ShardIndex, SignedProposal,
    VerifiedRound, derive_award_secret,
};
use tally_replica::CoordinatorReplica;

use self::bids::Bid;
use self::checker::CloseChecker;
use self::machine::{Machine, MachineTask, Process, derive_committee};
pub use self::scenario::{Amendment, LogId, MachineFault, MachineFaultKind, ShardScenario};
use crate::checker::require;
use crate::fixture::{
    add_offset, create_committee, create_manifest, get_exchange_key, get_round_id, to_milliseconds,
    to_simulated_time, to_wall_time,
};
use crate::queue::EventQueue;
use crate::{Milestone, Promise, Random, Report, RoundPlan, Scenario, Violation, catch_panic};

/// The manifest's close. Bidding opens within the first half of this time.
const FIRST_CLOSE: Duration = Duration::from_secs(10);
const GRACE: Duration = Duration::from_secs(2);
const LANE_COUNT: u32 = 3;
/// The interval at which a firm's machines exchange reports, and the exchange repeats its proposals.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// Every generated fault, extension and hold ends a minute earlier.
const TIMEOUT: Duration = Duration::from_secs(150);

/// A machine.
type Address = (LogId, NodeId);

enum Task {
    Machine(Address, MachineTask),
    ExchangeReports,
    ApplyFaults,
    Propose(Motion),
    StartBid(u32),
    /// The index is into [`ShardSimulation::bids`].
    SendBid(usize),
}

struct ShardSimulation<'a> {
    scenario: &'a ShardScenario,
    committees: BTreeMap<LogId, Committee>,
    random: Random,
    queue: EventQueue<Task>,
    machines: BTreeMap<Address, Machine>,
    /// The latest time at which a fault starts or ends.
    last_fault_change: Duration,
    proposals: Vec<SignedProposal>,
    /// The round, once a coordinator has served it.
    round: Option<Arc<VerifiedRound>>,
    bids: Vec<Bid>,
    request_count: u64,
    checker: CloseChecker,
    report: Report,
    trace: blake3::Hasher,
}

impl ShardScenario {
    /// Simulates this scenario, and returns the first violation of a promise if there is one. In the report,
    /// [`Milestone::Seal`] is when the control log closed the set.
    pub fn run(&self) -> Result<Report, Violation> {
        catch_panic(|| ShardSimulation::new(self).run())
    }
}

impl<'a> ShardSimulation<'a> {
    fn new(scenario: &'a ShardScenario) -> Self {
        let committee = create_committee(&Scenario::new(
            scenario.seed,
            scenario.node_count,
            scenario.threshold,
        ));
        let logs = scenario.list_logs().into_iter();
        Self {
            scenario,
            committees: logs
                .map(|log| (log, derive_committee(&committee, log)))
                .collect(),
            random: Random::seed_from_u64(scenario.seed),
            queue: EventQueue::new(),
            machines: BTreeMap::new(),
            last_fault_change: Duration::ZERO,
            proposals: Vec::new(),
            round: None,
            bids: Vec::new(),
            request_count: 0,
            checker: CloseChecker::new(scenario, to_wall_time(FIRST_CLOSE, 0)),
            report: Report::default(),
            trace: blake3::Hasher::new(),
        }
    }

    fn run(mut self) -> Result<Report, Violation> {
        self.apply_faults();
        self.schedule_scenario();
        while let Some(task) = self.queue.pop_event() {
            match task {
                Task::Machine(address, task) => self.run_machine_task(address, task)?,
                Task::ExchangeReports
                    if self.queue.now() > self.last_fault_change && self.is_settled() =>
                {
                    break;
                }
                Task::ExchangeReports => {
                    require!(
                        Promise::P5,
                        self.queue.now() < TIMEOUT,
                        "the round has not settled; the set was closed at {:?}",
                        self.checker.closed_at
                    );
                    self.exchange_reports();
                    self.repeat_proposals();
                    let served = self
                        .iterate_coordinators()
                        .find_map(|(_, replica)| replica.get_round());
                    self.round = self.round.take().or(served);
                    self.queue
                        .schedule_after(REPORT_INTERVAL, Task::ExchangeReports);
                }
                Task::ApplyFaults => self.apply_faults(),
                Task::Propose(motion) => {
                    let (committee, round) = (&self.committees[&LogId::Control], get_round_id(0));
                    let proposal = Proposal { round, motion };
                    (self.proposals).push(SignedProposal::new(
                        committee,
                        get_exchange_key(),
                        proposal,
                    ));
                }
                Task::StartBid(carrier_index) => self.start_bid(carrier_index),
                Task::SendBid(index) => self.send_bid(index),
            }
        }
        self.check_bids(FIRST_CLOSE)?;
        self.create_report()
    }

    fn schedule_scenario(&mut self) {
        let scenario = self.scenario;
        let manifest = self.create_manifest();
        let close_time = manifest.close_time;
        (self.queue).schedule_at(
            Duration::ZERO,
            Task::Propose(Motion::Open(Arc::new(manifest))),
        );
        self.queue
            .schedule_at(Duration::ZERO, Task::ExchangeReports);
        let mut closes = vec![FIRST_CLOSE];
        for (offset_ms, amendment) in &scenario.amendments {
            let motion = match *amendment {
                Amendment::Extend(length_ms) => {
                    let close_time = close_time + Duration::from_millis(length_ms);
                    closes.push(to_simulated_time(close_time));
                    Motion::Extend { close_time }
                }
                Amendment::Release => Motion::Release { close_time },
                Amendment::Cancel => Motion::Cancel {
                    reason: "Simulated".to_owned(),
                },
            };
            (self.queue).schedule_at(add_offset(FIRST_CLOSE, *offset_ms), Task::Propose(motion));
        }
        for carrier_index in 0..scenario.carrier_count {
            let close = closes[carrier_index as usize % closes.len()];
            let offset_ms = match self.random.random() {
                true => self.random.random_range(-300..100),
                false => self.random.random_range(-4_000..2_500),
            };
            (self.queue).schedule_at(add_offset(close, offset_ms), Task::StartBid(carrier_index));
        }
        let changes =
            (scenario.faults.iter()).flat_map(|fault| [fault.period_ms.start, fault.period_ms.end]);
        for offset_ms in changes.filter(|offset_ms| *offset_ms != MachineFault::NEVER) {
            let time = add_offset(FIRST_CLOSE, offset_ms);
            self.last_fault_change = self.last_fault_change.max(time);
            self.queue.schedule_at(time, Task::ApplyFaults);
        }
    }

    fn create_manifest(&self) -> Manifest {
        let plan = RoundPlan {
            carrier_count: self.scenario.carrier_count,
            lane_count: LANE_COUNT,
            outage_hold_ms: self.scenario.outage_hold_ms,
            ..RoundPlan::default()
        };
        let committee = &self.committees[&LogId::Control];
        let secret = derive_award_secret(committee, get_exchange_key(), get_round_id(0));
        Manifest {
            award_key: secret.get_public_keys(),
            ..create_manifest(
                &plan,
                GRACE.as_millis() as u32,
                to_wall_time(FIRST_CLOSE, 0),
            )
        }
    }

    /// Schedules `task` after a random number of milliseconds in `range_ms`.
    fn schedule_task(&mut self, range_ms: RangeInclusive<u64>, task: Task) {
        let delay_us =
            (self.random).random_range(range_ms.start() * 1_000..=range_ms.end() * 1_000);
        self.queue
            .schedule_after(Duration::from_micros(delay_us), task);
    }

    /// Returns the firms of each active fault of `kind` in `log`.
    fn iterate_faults(&self, kind: MachineFaultKind, log: LogId) -> impl Iterator<Item = NodeSet> {
        let offset_ms = to_milliseconds(self.queue.now()) - to_milliseconds(FIRST_CLOSE);
        let faults = self.scenario.faults.iter();
        let active = faults.filter(move |fault| {
            (fault.kind, fault.log) == (kind, log) && fault.period_ms.contains(&offset_ms)
        });
        active.map(|fault| fault.nodes)
    }

    fn has_fault(&self, kind: MachineFaultKind, (log, node): Address) -> bool {
        self.iterate_faults(kind, log)
            .any(|nodes| nodes.contains(node))
    }

    fn iterate_coordinators(&self) -> impl Iterator<Item = (NodeId, &CoordinatorReplica)> {
        (self.machines.iter()).filter_map(|((_, node), machine)| match &machine.process {
            Some(Process::Coordinator(replica)) => Some((*node, &**replica)),
            _ => None,
        })
    }

    /// Passes each coordinator's report to its firm's shard replicas, and theirs to it.
    fn exchange_reports(&mut self) {
        let controls = self
            .iterate_coordinators()
            .map(|(node, replica)| (node, replica.get_report()));
        for (node, control) in Vec::from_iter(controls) {
            for shard in (0..self.scenario.shard_count.get()).map(ShardIndex) {
                let addresses = [(LogId::Control, node), (LogId::Shard(shard), node)];
                let is_cut = (addresses.iter())
                    .any(|address| self.has_fault(MachineFaultKind::LostReports, *address));
                let (Some(Process::Shard(replica)), false) =
                    (&mut self.machine_mut(addresses[1]).process, is_cut)
                else {
                    continue;
                };
                replica.handle_report(control.clone());
                let report = replica.get_report();
                if let Some(Process::Coordinator(replica)) =
                    &mut self.machine_mut(addresses[0]).process
                {
                    replica.handle_report(shard, report);
                }
                for address in addresses {
                    self.schedule_poll(address, Duration::ZERO);
                }
            }
        }
    }

    /// Posts every proposal to one coordinator, which refuses those that no longer apply.
    fn repeat_proposals(&mut self) {
        let address = (
            LogId::Control,
            NodeId(self.random.random_range(1..=self.scenario.node_count)),
        );
        if let Some(Process::Coordinator(replica)) =
            &mut self.machines.entry(address).or_default().process
        {
            for proposal in &self.proposals {
                let _ = replica.propose(proposal.clone());
            }
            self.schedule_poll(address, Duration::ZERO);
        }
    }

    fn create_report(self) -> Result<Report, Violation> {
        let (checker, mut report) = (self.checker, self.report);
        let is_over = checker.closed_at.is_some() != checker.is_cancelled;
        require!(
            Promise::Agreement,
            is_over,
            "the coordinators report an end that their log lacks"
        );
        let close = to_simulated_time(checker.close.0);
        let milestones = [
            (Milestone::Close, Some(FIRST_CLOSE)),
            (
                Milestone::ExtendedClose,
                Some(close).filter(|close| *close != FIRST_CLOSE),
            ),
            (Milestone::Seal, checker.closed_at),
        ];
        report.milestones = (milestones.into_iter())
            .filter_map(|(milestone, time)| Some(((0, milestone), time?)))
            .collect();
        let held = (checker.votes.iter())
            .filter(|((log, _), votes)| *log == LogId::Control && votes.held_at.is_some());
        report.held_close_count = held.count() as u64;
        report.case_counts.insert("a hold", report.held_close_count);
        (report.case_counts).insert(
            "a sealed shard that an extension reopened",
            checker.reopened_count,
        );
        report.cancellation_count = checker.is_cancelled.into();
        report.fault_count = self.scenario.faults.len() as u64;
        report.duration = self.queue.now();
        report.trace_digest = self.trace.finalize().into();
        Ok(report)
    }
}

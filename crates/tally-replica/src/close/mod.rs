//! A shard's part of the close (replication.md, section 5): no item that an honest node admitted in time
//! is left out. It serves bids and claims.
//!
//! | Module | What it decides |
//! |---|---|
//! | `deadline` | Until when items are admitted, and batches are timely |
//! | `outage` | Whether the shard had an outage. The coordinator then holds the round. |
//! | `drain` | When every timely batch is ordered, so that this node can seal |
//!
//! ```text
//!      deadline    + grace     all is ordered,   quorum's clocks,     frozen batches
//!         |           |           or quiet       and no hold          are ordered
//! Open ---+-> Grace --+-> Draining ---+-> Drained ---+-> Frozen ----------+-> Sealed
//! ```
//!
//! The ledger closes the set at the 14th seal, so any 8 nodes can keep it open until their batches
//! are in. Other parts learn what is admitted and what is timely from a [`CloseView`].

mod deadline;
mod drain;
mod drain_clock;
mod meter;
mod opening;
mod outage;
mod state;
mod timing;
mod uptime;

use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{ItemKind, NodeId, Timestamp, VerifiedRound};

use self::deadline::{Schedule, create_collecting_view, find_deadline, find_reported_expiry};
use self::drain::Drain;
pub(crate) use self::meter::UptimeMeter;
use self::opening::Opening;
use self::outage::OutageMonitor;
use self::uptime::Uptime;
use crate::clock::{get_interval, subtract_duration};
use crate::close_view::{CloseView, ServiceView};
use crate::context::Context;
use crate::log::Log;
use crate::seam::{CloseReport, FinalDeadline, Outage, RoundState, Stage};
use crate::shard::ShardLedger;
use crate::{Deadline, DowntimeReport, UptimeReport};

/// An extension makes up for an earlier outage if at least this much of it is left when it is adopted.
const MIN_EXTENSION_PERIOD: Duration = Duration::from_secs(5);

/// The time for a host to start a shard's log once the round is certified. It is not downtime.
const SHARD_START_ALLOWANCE: Duration = Duration::from_secs(5);
/// That allowance ends this long before the close, so a log that has not started by then has an outage.
const MIN_SHARD_PERIOD: Duration = Duration::from_secs(2);

/// The parts of the shard that the close depends on.
pub(crate) struct Environment<'a> {
    pub ledger: &'a ShardLedger,
    pub control: &'a RoundState,
    pub log: &'a Log,
}

/// The set that the ledger has open.
struct OpenSet {
    schedule: Schedule,
    meter: UptimeMeter,
    /// Present for bids.
    monitor: Option<OutageMonitor>,
    drain: Drain,
}

#[derive(Default)]
pub(crate) struct Close {
    set: Option<OpenSet>,
    /// The expiry of the bids while peers have opened that set, and this node's ledger has not.
    reported_expiry: Option<Timestamp>,
    /// What earlier runs measured, oldest first.
    stored_uptimes: Vec<Uptime>,
    /// The latest time at which the node was synchronized with a quorum.
    synchronized_at: Timestamp,
    opening: Opening,
    claim_deadline: Option<Timestamp>,
    /// The last [`RoundState::claim_deadline`] that came before this node's seal.
    min_claim_end: Timestamp,
}

impl Close {
    pub fn new(uptime_records: &[Bytes]) -> Self {
        let uptimes = uptime_records
            .iter()
            .filter_map(|bytes| decode_versioned(bytes).ok());
        Self {
            stored_uptimes: uptimes.collect(),
            ..Self::default()
        }
    }

    pub fn get_view(&self, context: &Context) -> CloseView {
        self.get_past_view(context, Duration::ZERO)
    }

    /// Returns the view with the admission as it was `age` ago.
    pub fn get_past_view(&self, context: &Context, age: Duration) -> CloseView {
        match (&self.set, self.reported_expiry) {
            (Some(set), _) => set.drain.get_view(context, &set.schedule, age),
            (None, Some(expiry)) => create_collecting_view(context, ItemKind::Bid, expiry),
            (None, None) => CloseView::default(),
        }
    }

    pub fn get_close_report(&self, ledger: &ShardLedger) -> Option<CloseReport> {
        self.set.as_ref().map(|set| CloseReport {
            deadline: set.schedule.deadline,
            admission_end: set.schedule.admission_end,
            outage: set
                .monitor
                .as_ref()
                .map_or(Outage::RuledOut, OutageMonitor::outage),
            is_sealed: ledger.is_sealed() && ledger.deadline() == Some(set.schedule.deadline),
            quorum_uptime: set.meter.uptime.quorum_uptime(),
        })
    }

    /// The end of the claim period when the node last had a quorum. A node without one cannot tell
    /// whether the period is running for the others.
    pub fn claim_deadline(&self) -> Option<Timestamp> {
        self.claim_deadline
    }

    pub fn get_uptime_report(&self) -> Option<UptimeReport> {
        self.set.as_ref().map(|set| set.meter.get_report())
    }

    pub fn add_downtime_report(&mut self, context: &Context, peer: NodeId, report: DowntimeReport) {
        if let Some(set) = &mut self.set
            && let Some(monitor) = &mut set.monitor
        {
            monitor.add_downtime_report(context, &mut set.meter.uptime, peer, report);
        }
    }

    /// Opens the set of the current deadline, unless it is open.
    pub fn update_set(&mut self, environment: &Environment) {
        let stored = self.stored_uptimes.last().map(|uptime| uptime.deadline);
        let deadline = find_deadline(environment, stored);
        if self.set.as_ref().map(|set| set.schedule.deadline) != deadline {
            self.set = deadline
                .map(|deadline| self.open_set(environment.control.round.as_deref(), deadline));
        }
    }

    pub fn measure_availability(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        mut service: ServiceView,
    ) {
        let Environment { ledger, log, .. } = environment;
        self.update_set(environment);
        self.reported_expiry = find_reported_expiry(context, environment);
        if log.connectivity.is_synchronized {
            self.synchronized_at = context.get_time();
            if environment.control.terms.is_none() {
                self.opening = Opening::new(self.synchronized_at);
            }
        }
        let Some(set) = &mut self.set else {
            return self.measure_opening(context, environment);
        };
        if let Some(monitor) = &mut set.monitor {
            service.is_serving &=
                (set.schedule.get_view(context, Duration::ZERO)).is_clock_confirmed;
            let has_sealed = set.drain.has_sealed();
            monitor.update_outage(context, environment, &mut set.meter, service, has_sealed);
            set.drain.was_held |= monitor.outage() == Outage::Confirmed && !ledger.is_released();
        } else {
            // Carriers of every shard see the certified deadline. A claim that is admitted after the
            // seals would never count.
            if !set.drain.has_sealed() && !ledger.is_sealed() {
                self.min_claim_end = environment.control.claim_deadline.unwrap_or_default();
            }
            (set.schedule).update_claim_period(context, log, &mut set.meter, self.min_claim_end);
            if log.connectivity.is_synchronized {
                self.claim_deadline = Some(set.schedule.measured_end);
            }
        }
        set.drain
            .advance_time(context, log, set.meter.get_running_time(context));
    }

    fn measure_opening(&mut self, context: &mut Context, environment: &Environment) {
        let Environment { ledger, log, .. } = environment;
        self.opening
            .update_allowance(context, log.connectivity.has_quorum);
        if let Some((_, time)) = environment.control.terms
            && ledger.stage() == Stage::Preparing
            && self.stored_uptimes.is_empty()
        {
            let (kind, start) = (ItemKind::Bid, self.get_measurement_start(time));
            (self.opening).write_start(context, Deadline { kind, time }, start);
        }
    }

    /// Votes on an outage, drains the open set, and seals it if its deadline is `final_deadline`.
    pub fn advance_set(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        final_deadline: Option<FinalDeadline>,
    ) {
        if let Some(set) = &mut self.set {
            let deadline = set.schedule.deadline;
            if let Some(monitor) = &mut set.monitor {
                monitor.publish_vote(context, deadline.time);
            }
            let is_final = final_deadline == Some(FinalDeadline(deadline));
            (set.drain).apply_transitions(context, environment, &set.schedule, is_final);
        }
    }

    /// Returns from when the time without a set for `deadline` is downtime.
    fn get_measurement_start(&self, deadline: Timestamp) -> Timestamp {
        let is_first = self.set.is_none() && self.synchronized_at < deadline;
        match is_first {
            true => (self.synchronized_at).min(self.opening.get_allowance_end(deadline)),
            false => self.synchronized_at,
        }
    }

    /// Returns from when shards with logs of their own have downtime. It takes the place of
    /// [`Self::update_set`] once a round with several shards is certified.
    pub fn get_opening_time(&self, close_time: Timestamp) -> Timestamp {
        let stored = self.stored_uptimes.iter().map(Uptime::available_at).max();
        let start = stored.unwrap_or(self.get_measurement_start(close_time));
        let limit = subtract_duration(close_time, MIN_SHARD_PERIOD);
        (start + SHARD_START_ALLOWANCE).min(limit).max(start)
    }

    fn open_set(&self, round: Option<&VerifiedRound>, deadline: Deadline) -> OpenSet {
        let mut uptime = Uptime::new(deadline, self.get_measurement_start(deadline.time));
        let had_outage = self
            .set
            .as_ref()
            .is_some_and(|set| set.meter.uptime.has_outage());
        if had_outage && get_interval(self.synchronized_at, deadline.time) < MIN_EXTENSION_PERIOD {
            uptime.mark_outage();
        }
        let stored = self
            .stored_uptimes
            .iter()
            .rfind(|stored| stored.deadline == deadline);
        let manifest = round.map(VerifiedRound::manifest);
        let period_ms = manifest.map_or(0, |manifest| match deadline.kind {
            ItemKind::Bid => manifest.outage_hold_ms,
            ItemKind::Claim => manifest.claim_period_ms,
        });
        let grace = manifest.map_or(Duration::ZERO, |manifest| manifest.grace());
        OpenSet {
            schedule: Schedule {
                deadline,
                admission_end: deadline.time,
                measured_end: deadline.time,
                grace,
            },
            meter: UptimeMeter::new(
                stored.copied().unwrap_or(uptime),
                Duration::from_millis(period_ms),
            ),
            monitor: (deadline.kind == ItemKind::Bid).then(OutageMonitor::default),
            drain: Drain::new(grace),
        }
    }
}

#[cfg(test)]
mod tests;

//! Closes a set without leaving out an item that an honest node admitted in time. This module owns
//! every rule of replication.md, section 5, for bids and for claims.
//!
//! ```text
//!      deadline    + grace     all is ordered,   quorum's clocks,     frozen batches
//!         |           |           or quiet       and no hold          are ordered
//! Open ---+-> Grace --+-> Draining ---+-> Drained ---+-> Frozen ----------+-> Sealed
//! ```
//!
//! The ledger closes the set at the 14th seal, so any 8 nodes can keep it open until their batches
//! are in. Other parts learn what is admitted and what is timely from a [`CloseView`].

mod drain_clock;
mod opening;
mod outage;
mod state;
mod timing;
mod uptime;

use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{ItemKind, NodeSet, RecordBody, Timestamp, VerifiedRound};

use self::drain_clock::DrainClock;
use self::opening::Opening;
use self::outage::OutageMonitor;
use self::state::{Observation, State};
use self::timing::CloseTiming;
use self::uptime::Uptime;
use crate::clock::{get_interval, subtract_duration};
use crate::close_view::CloseView;
use crate::context::Context;
use crate::log::Log;
use crate::mempool::Relay;
use crate::seam::{CloseReport, ControlReport, FinalDeadline, Outage, Stage};
use crate::shard::ShardLedger;
use crate::timer::Timer;
use crate::{BatchId, Deadline, DowntimeReport, UptimeReport};

/// An extension makes up for an earlier outage if at least this much of it is left when it is adopted.
const MIN_EXTENSION_PERIOD: Duration = Duration::from_secs(5);

/// The parts of the shard that the close depends on.
pub(crate) struct Environment<'a> {
    pub ledger: &'a ShardLedger,
    pub control: &'a ControlReport,
    pub log: &'a Log,
}

/// The set that the ledger has open.
struct OpenSet {
    timing: CloseTiming,
    state: State,
    monitor: OutageMonitor,
    drain_clock: DrainClock,
    has_quorum: bool,
    /// Whether the node awaits a batch without a quorum that answers its requests, which stops `drain_clock`.
    is_drain_suspended: bool,
    /// See [`Observation::connected_since`].
    connected_since: Option<Duration>,
    /// The peers that have been live since before the expiry, and so have heard what was announced.
    steady_peers: NodeSet,
    /// The peers that have been live since a grace period before the deadline, if only for a moment.
    /// Their clients had no time to use another node, so the drain waits for them to return.
    recent_peers: NodeSet,
    /// Whether an outage has held this set.
    was_held: bool,
    /// The batches that must be ordered before this node's seal.
    frozen_batches: Vec<BatchId>,
    /// Whether they are listed again once they are ordered. Without a limit, malicious nodes could
    /// keep the set open by releasing announced batches one at a time.
    may_list_again: bool,
    relay: Relay,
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
        match (&self.set, self.reported_expiry) {
            (Some(set), _) => set.get_view(context),
            (None, Some(expiry)) => create_view(context, ItemKind::Bid, expiry),
            (None, None) => CloseView::default(),
        }
    }

    /// Returns the view with the admission as it was `age` ago.
    pub fn get_past_view(&self, context: &Context, age: Duration) -> CloseView {
        let time = subtract_duration(context.get_time(), age);
        CloseView {
            admission: self.set.as_ref().and_then(|set| set.get_admission(time)),
            ..self.get_view(context)
        }
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.set.as_ref().map(OpenSet::deadline)
    }

    pub fn get_close_report(&self) -> Option<CloseReport> {
        self.set.as_ref().map(|set| CloseReport {
            deadline: set.deadline(),
            admission_end: set.monitor.effective_deadline(),
            outage: set.monitor.outage(),
            quorum_uptime: set.monitor.uptime.quorum_uptime(),
        })
    }

    /// The end of the claim period when the node last had a quorum. A node without one cannot tell
    /// whether the period is running for the others.
    pub fn claim_deadline(&self) -> Option<Timestamp> {
        self.claim_deadline
    }

    pub fn get_uptime_report(&self) -> Option<UptimeReport> {
        self.set.as_ref().map(|set| set.monitor.uptime.get_report())
    }

    pub fn add_downtime_report(
        &mut self,
        context: &Context,
        peer: tally_protocol::NodeId,
        report: DowntimeReport,
    ) {
        if let Some(set) = &mut self.set {
            set.monitor.add_downtime_report(context, peer, report);
        }
    }

    /// Opens the set of the current deadline, unless it is open.
    pub fn update_set(&mut self, environment: &Environment) {
        let deadline = self.find_deadline(environment);
        if self.deadline() != deadline {
            self.set = deadline
                .map(|deadline| self.open_set(environment.control.round.as_deref(), deadline));
        }
    }

    /// `is_serving` is whether the node reads and admits clients' submissions promptly.
    pub fn measure_availability(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        is_serving: bool,
    ) {
        let Environment { ledger, log, .. } = environment;
        self.update_set(environment);
        let (peers, committee) = (&log.peers, context.committee());
        // A node that still verifies the dealings can admit no bid, but can store its peers' batches.
        let is_preparing = ledger.stage() == Stage::Preparing;
        self.reported_expiry = ledger
            .manifest()
            .filter(|_| is_preparing)
            .and_then(|manifest| {
                let deadline = peers.find_reported_deadline(committee.weak_quorum())?;
                (deadline.kind == ItemKind::Bid).then(|| deadline.time + manifest.grace())
            });
        let (has_quorum, is_synchronized) = (
            log.connectivity.has_quorum,
            log.connectivity.is_synchronized,
        );
        if is_synchronized {
            self.synchronized_at = context.get_time();
            if ledger.manifest().is_none() {
                self.opening = Opening::new(self.synchronized_at);
            }
        }

        let Some(set) = &mut self.set else {
            self.opening.update_allowance(context, has_quorum);
            if let Some(time) = ledger.close_time()
                && is_preparing
                && self.stored_uptimes.is_empty()
            {
                let kind = ItemKind::Bid;
                let start = self.get_measurement_start(time);
                (self.opening).write_start(context, Deadline { kind, time }, start);
            }
            return;
        };
        let silent_peers = context.peers().difference(peers.live());
        let is_connected = has_quorum && silent_peers.len() < committee.weak_quorum();
        let is_serving = is_serving && set.get_view(context).is_clock_confirmed;
        let elapsed = (set.monitor).update(context, environment, is_serving, set.state.is_sealed());
        set.has_quorum = has_quorum;
        let elapsed = if set.is_drain_suspended {
            Duration::ZERO
        } else {
            elapsed
        };
        (set.drain_clock).advance_time(context, &log.mempool, elapsed);
        set.connected_since =
            is_connected.then(|| set.connected_since.unwrap_or(set.drain_clock.now));
        if is_synchronized && set.deadline().kind == ItemKind::Claim {
            self.claim_deadline = Some(set.monitor.effective_deadline());
        }
        set.was_held |= set.monitor.outage() == Outage::Confirmed && !ledger.is_released();
    }

    /// Votes on an outage, drains the open set, and seals it if its deadline is `final_deadline`.
    pub fn advance_set(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        final_deadline: Option<FinalDeadline>,
    ) {
        if let Some(set) = &mut self.set {
            set.monitor.publish_vote(context);
            let is_final = final_deadline == Some(FinalDeadline(set.deadline()));
            set.apply_transitions(context, environment, is_final);
        }
    }

    /// Returns the ledger's deadline or, while the ledger is on its way there, the latest one that an
    /// earlier run stored, a weak quorum reports or the log has further on. So a restarted node
    /// admits items without waiting for its log to be replayed.
    fn find_deadline(&self, environment: &Environment) -> Option<Deadline> {
        let Environment {
            ledger,
            control,
            log,
        } = environment;
        let stored = self.stored_uptimes.last().map(|uptime| uptime.deadline);
        // A crash can keep the round and lose its first deadline. Extensions only move that later.
        let earlier = control
            .round
            .as_ref()
            .filter(|_| !log.is_ready())
            .map(|round| {
                let weak_quorum = round.committee().weak_quorum();
                let reported = log.peers.find_reported_deadline(weak_quorum);
                let kind = ItemKind::Bid;
                let extended = (control.ordered_close_time).map(|time| Deadline { kind, time });
                stored.max(reported).max(extended).unwrap_or(Deadline {
                    kind,
                    time: round.manifest().close_time,
                })
            });
        let is_usable = |earlier: &Deadline| !ledger.is_closed(earlier.kind);
        ledger.deadline().max(earlier.filter(is_usable))
    }

    /// Returns from when the time without a set for `deadline` is downtime.
    fn get_measurement_start(&self, deadline: Timestamp) -> Timestamp {
        let is_first = self.set.is_none() && self.synchronized_at < deadline;
        match is_first {
            true => (self.synchronized_at).min(self.opening.get_allowance_end(deadline)),
            false => self.synchronized_at,
        }
    }

    fn open_set(&self, round: Option<&VerifiedRound>, deadline: Deadline) -> OpenSet {
        let mut uptime = Uptime::new(deadline, self.get_measurement_start(deadline.time));
        let had_outage = self
            .set
            .as_ref()
            .is_some_and(|set| set.monitor.uptime.has_outage());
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
        OpenSet {
            timing: CloseTiming::new(manifest.map_or(Duration::ZERO, |manifest| manifest.grace())),
            state: State::Open,
            monitor: OutageMonitor::new(
                stored.copied().unwrap_or(uptime),
                Duration::from_millis(period_ms),
            ),
            drain_clock: DrainClock::default(),
            has_quorum: false,
            is_drain_suspended: false,
            connected_since: None,
            steady_peers: NodeSet::default(),
            recent_peers: NodeSet::default(),
            was_held: false,
            frozen_batches: Vec::new(),
            may_list_again: false,
            relay: Relay::default(),
        }
    }
}

/// Returns the view of a set of `kind` that admits no items, and collects batches until `expiry`.
fn create_view(context: &Context, kind: ItemKind, expiry: Timestamp) -> CloseView {
    let (now, time) = (context.now.monotonic, context.get_time());
    CloseView {
        kind: Some(kind),
        expiry: (now.saturating_add(get_interval(time, expiry)))
            .saturating_sub(get_interval(expiry, time)),
        now,
        ..CloseView::default()
    }
}

impl OpenSet {
    fn deadline(&self) -> Deadline {
        self.monitor.uptime.deadline
    }

    fn get_admission(&self, time: Timestamp) -> Option<(ItemKind, Duration)> {
        let deadline = self.monitor.effective_deadline();
        (time < deadline).then(|| (self.deadline().kind, get_interval(time, deadline)))
    }

    fn get_view(&self, context: &Context) -> CloseView {
        let expiry = self.monitor.effective_deadline() + self.timing.grace;
        // A hold delays the seal. It gives an origin no more time to deliver what it has announced.
        let is_cut_off = self.was_held
            && matches!(
                self.state,
                State::Drained | State::Frozen | State::Sealed { .. }
            );
        let time = context.get_time();
        // A clock that is slow by more than `grace` is of no harm until the true deadline.
        let deadline = self.monitor.effective_deadline();
        let limit = deadline.max(time + self.timing.grace);
        let ceiling = context.clock.get_ceiling(context.committee(), context.now);
        CloseView {
            admission: self.get_admission(time),
            is_clock_confirmed: ceiling.is_some_and(|ceiling| ceiling <= limit),
            may_be_past_deadline: time < deadline && ceiling > Some(deadline),
            is_cut_off,
            ..create_view(context, self.deadline().kind, expiry)
        }
    }

    fn observe(&self, context: &Context, environment: &Environment, is_final: bool) -> Observation {
        let clock = &self.drain_clock;
        // The search takes time in proportion to the backlog, so it waits until it can matter.
        let is_quiet = clock.now >= clock.last_timely_sync.reading + self.timing.quiet_period;
        Observation {
            now: clock.now,
            deadline: self.monitor.effective_deadline(),
            time: context.get_time(),
            quorum_time: context.get_quorum_time(),
            is_current: environment.log.is_current(),
            last_timely_sync: clock.last_timely_sync.reading,
            last_certification: clock.last_certification.reading,
            last_quorum_delivery: Some(clock.last_quorum_delivery.reading),
            connected_since: self.connected_since,
            may_have_unordered_batch: environment.log.mempool.has_unordered(self.deadline().kind),
            is_awaiting_batch: matches!(self.state, State::Draining { .. })
                && (is_quiet || !self.has_quorum)
                && (environment.log.mempool).is_awaiting_batch(
                    context,
                    &self.get_view(context),
                    self.recent_peers,
                    self.steady_peers,
                ),
            was_held: environment.ledger.outage() == Outage::Confirmed,
            is_released: is_final,
            are_frozen_batches_ordered: self.frozen_batches.is_empty(),
        }
    }

    /// Takes every transition that applies, and arms the timer of the next one.
    fn apply_transitions(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        is_final: bool,
    ) {
        let Environment { ledger, log, .. } = environment;
        let Log { mempool, peers, .. } = log;
        let Deadline {
            kind,
            time: deadline,
        } = self.deadline();
        self.steady_peers = match self.state {
            State::Grace => peers.live(),
            _ => self.steady_peers.intersection(peers.live()),
        };
        let is_early = context.get_time() + self.timing.grace < self.monitor.effective_deadline();
        self.recent_peers = match is_early {
            true => peers.live(),
            // Without a quorum, the clients of a silent peer may have found no better node.
            false if !self.has_quorum && log.is_ready() => context.peers(),
            false => self.recent_peers.union(peers.live()),
        };
        let observation = loop {
            // A batch that the disk has lost may have had no other copy.
            while self
                .frozen_batches
                .pop_if(|id| mempool.availability.is_settled(id) || !mempool.contains(id))
                .is_some()
            {}
            // Further batches may have got their weak certificates meanwhile.
            if self.frozen_batches.is_empty() && std::mem::take(&mut self.may_list_again) {
                self.frozen_batches = mempool.find_weakly_certified(context, kind);
            }
            let observation = self.observe(context, environment, is_final);
            let state = self.state.get_next(&self.timing, &observation);
            if std::mem::replace(&mut self.state, state) == state {
                break observation;
            }
            tracing::debug!(node = %context.node, ?kind, ?state, "the close has advanced");
            match (state, observation.quorum_time) {
                (State::Frozen, _) => {
                    self.frozen_batches = mempool.find_weakly_certified(context, kind);
                    self.may_list_again = true;
                }
                (State::Sealed { .. }, Some(time)) if !ledger.has_seal_of(context.node) => {
                    context.publish_record(RecordBody::DatedSeal {
                        kind,
                        deadline,
                        time,
                    });
                }
                _ => {}
            }
        };
        self.is_drain_suspended = observation.is_awaiting_batch
            && (!self.has_quorum || mempool.is_fetching_blocked(context, &self.get_view(context)));
        // Heartbeats and blocks cause the polls that the other transitions need.
        let get_delay = |time| get_interval(observation.time, time);
        match self.state {
            State::Open => {
                _ = context.schedule(Timer::CloseDeadline, get_delay(observation.deadline))
            }
            State::Grace => {
                _ = context.schedule(
                    Timer::GraceEnd,
                    get_delay(observation.deadline + self.timing.grace),
                )
            }
            State::Frozen => (self.relay).relay_acknowledgements(
                context,
                &mempool.availability,
                peers.live(),
                &self.frozen_batches,
            ),
            state => {
                if let Some(end) = state.get_drain_end(&self.timing, &observation)
                    && !self.is_drain_suspended
                {
                    context.schedule(Timer::Drain, end.saturating_sub(observation.now));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;

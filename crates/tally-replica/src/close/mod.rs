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
pub(crate) use self::outage::Hold;
use self::outage::OutageMonitor;
use self::state::{Observation, State};
use self::timing::CloseTiming;
use self::uptime::Uptime;
use crate::clock::{get_interval, subtract_duration};
use crate::close_view::CloseView;
use crate::context::Context;
use crate::ledger::{HoldDecision, Ledger, Stage};
use crate::mempool::{Mempool, Relay};
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{BatchId, Deadline, DowntimeReport, UptimeReport};

/// An extension makes up for an earlier outage if at least this much of it is left when it is adopted.
const MIN_EXTENSION_PERIOD: Duration = Duration::from_secs(5);
/// See [`is_log_stopped`].
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);

/// The parts of the replica that the close depends on.
pub(crate) struct Environment<'a> {
    pub ledger: &'a Ledger,
    /// The certified round, from the ledger or from an earlier run.
    pub round: Option<&'a VerifiedRound>,
    pub mempool: &'a Mempool,
    pub peers: &'a Peers,
    /// Whether the node has caught up after its start.
    pub is_ready: bool,
    /// Whether it reads and admits clients' submissions promptly.
    pub is_serving: bool,
    /// Whether the seal waits for the decision on an amendment that was proposed in time.
    pub is_awaiting_amendment: bool,
    /// The number of committed blocks.
    pub height: u64,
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
    /// Whether the node has a quorum, its clocks, and every block that the quorum has committed.
    is_synchronized: bool,
    /// The latest time at which that held.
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

    pub fn hold(&self) -> Hold {
        self.set
            .as_ref()
            .map_or(Hold::Released, |set| set.monitor.hold())
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// The end of the claim period when the node last had a quorum. A node without one cannot tell
    /// whether the period is running for the others.
    pub fn claim_deadline(&self) -> Option<Timestamp> {
        self.claim_deadline
    }

    pub fn get_report(&self) -> Option<UptimeReport> {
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
            self.set = deadline.map(|deadline| self.open_set(environment.round, deadline));
        }
    }

    pub fn update_state(&mut self, context: &mut Context, environment: &Environment) {
        let Environment { ledger, peers, .. } = environment;
        self.update_set(environment);
        let committee = context.committee();
        // A node that still verifies the dealings can admit no bid, but can store its peers' batches.
        let terms = (ledger.terms.as_ref()).filter(|_| ledger.stage == Stage::Preparing);
        self.reported_expiry = terms.and_then(|terms| {
            let deadline = peers.find_reported_deadline(committee.weak_quorum())?;
            (deadline.kind == ItemKind::Bid).then(|| deadline.time + terms.manifest.grace())
        });
        let voters = peers.get_voters().intersection(peers.get_reachable());
        // After a pause, queued messages make peers look live. Only fresh heartbeats show a quorum.
        let has_quorum = environment.is_ready
            && !context.has_stalled_directory()
            && voters.intersection(context.get_fresh_peers()).len() + 1 >= committee.threshold()
            && !is_log_stopped(context, environment, voters);
        let peers_ahead = peers.select(|heartbeat| heartbeat.height > environment.height);
        self.is_synchronized =
            has_quorum && ledger.is_idle() && peers_ahead.len() < committee.weak_quorum();
        if self.is_synchronized {
            self.synchronized_at = context.get_time();
            if ledger.terms.is_none() {
                self.opening = Opening::new(self.synchronized_at);
            }
        }

        let Some(set) = &mut self.set else {
            self.opening.update_allowance(context, has_quorum);
            if let Some(terms) = terms.filter(|_| self.stored_uptimes.is_empty()) {
                let (kind, time) = (ItemKind::Bid, terms.close_time);
                let start = self.get_measurement_start(time);
                (self.opening).write_start(context, Deadline { kind, time }, start);
            }
            return;
        };
        let silent_peers = context.peers().difference(peers.live());
        let is_connected = has_quorum && silent_peers.len() < committee.weak_quorum();
        let environment = &Environment {
            is_serving: environment.is_serving && set.get_view(context).is_clock_confirmed,
            ..*environment
        };
        let elapsed = (set.monitor).update(context, environment, has_quorum, set.state.is_sealed());
        set.has_quorum = has_quorum;
        let elapsed = if set.is_drain_suspended {
            Duration::ZERO
        } else {
            elapsed
        };
        (set.drain_clock).advance_time(context, environment.mempool, elapsed);
        set.connected_since =
            is_connected.then(|| set.connected_since.unwrap_or(set.drain_clock.now));
        if self.is_synchronized && set.deadline().kind == ItemKind::Claim {
            self.claim_deadline = Some(set.monitor.effective_deadline());
        }
        if let (Hold::Held { remaining }, false) = (set.monitor.hold(), set.was_held) {
            tracing::warn!(round = %context.round, ?remaining, "an outage at the close holds the result");
            set.was_held = true;
        }
        set.apply_transitions(context, environment);
    }

    /// Returns the ledger's deadline or, while the ledger is on its way there, the latest one that an
    /// earlier run stored, a weak quorum reports or the log has further on. So a restarted node
    /// admits items without waiting for its log to be replayed.
    fn find_deadline(&self, environment: &Environment) -> Option<Deadline> {
        let Environment {
            ledger,
            round,
            is_ready,
            ..
        } = environment;
        let stored = self.stored_uptimes.last().map(|uptime| uptime.deadline);
        // A crash can keep the round and lose its first deadline. Extensions only move that later.
        let earlier = round.filter(|_| !is_ready).map(|round| {
            let weak_quorum = round.committee().weak_quorum();
            let reported = environment.peers.find_reported_deadline(weak_quorum);
            let kind = ItemKind::Bid;
            let extended = (ledger.extensions.close_time).map(|time| Deadline { kind, time });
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

/// Returns whether lost bulk connections keep `voters` from ordering batches. Peers relay around a few
/// lost ones, so the lack of a quorum of connections alone must not stop the close.
fn is_log_stopped(context: &Context, environment: &Environment, voters: NodeSet) -> bool {
    let Environment { peers, mempool, .. } = environment;
    let connected = voters.difference(peers.select(|heartbeat| heartbeat.is_bulk_down));
    let running = voters.union(context.node.into());
    connected.len() + 1 < context.committee().threshold()
        && (peers.is_isolated(context)
            || (mempool.availability).has_overdue_batch(context, running, ORDERING_TIMEOUT))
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

    fn observe(&self, context: &Context, environment: &Environment) -> Observation {
        let clock = &self.drain_clock;
        // The search takes time in proportion to the backlog, so it waits until it can matter.
        let is_quiet = clock.now >= clock.last_timely_sync.reading + self.timing.quiet_period;
        Observation {
            now: clock.now,
            deadline: self.monitor.effective_deadline(),
            time: context.get_time(),
            quorum_time: context.get_quorum_time(),
            is_current: environment.is_ready && environment.ledger.is_idle(),
            last_timely_sync: clock.last_timely_sync.reading,
            last_certification: clock.last_certification.reading,
            last_quorum_delivery: Some(clock.last_quorum_delivery.reading),
            connected_since: self.connected_since,
            may_have_unordered_batch: environment.mempool.has_unordered(self.deadline().kind),
            is_awaiting_batch: matches!(self.state, State::Draining { .. })
                && (is_quiet || !self.has_quorum)
                && (environment.mempool).is_awaiting_batch(
                    context,
                    &self.get_view(context),
                    self.recent_peers,
                    self.steady_peers,
                ),
            was_held: environment.ledger.hold.decision == HoldDecision::Held,
            is_released: self.monitor.hold() == Hold::Released
                && !environment.is_awaiting_amendment,
            are_frozen_batches_ordered: self.frozen_batches.is_empty(),
        }
    }

    /// Takes every transition that applies, and arms the timer of the next one.
    fn apply_transitions(&mut self, context: &mut Context, environment: &Environment) {
        let Environment {
            ledger,
            mempool,
            peers,
            ..
        } = environment;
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
            false if !self.has_quorum && environment.is_ready => context.peers(),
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
            let observation = self.observe(context, environment);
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
                (State::Sealed { .. }, Some(time))
                    if !ledger.get_sealers().contains(context.node) =>
                {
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

//! Drains the announced batches of one deadline, gets the certified ones ordered, and publishes this
//! node's seal (replication.md, section 5.2). [`State`] has the transitions.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet, RecordBody};

use super::Environment;
use super::deadline::Schedule;
use super::drain_clock::DrainClock;
use super::state::{Observation, State};
use super::timing::CloseTiming;
use crate::BatchId;
use crate::clock::get_interval;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::log::Log;
use crate::mempool::Relay;
use crate::seam::Outage;
use crate::timer::Timer;

pub(super) struct Drain {
    timing: CloseTiming,
    state: State,
    clock: DrainClock,
    /// Whether the node awaits a batch without a quorum that answers its requests, which stops `clock`.
    is_suspended: bool,
    /// See [`Observation::connected_since`].
    connected_since: Option<Duration>,
    /// The peers that have been live since before the expiry, and so have heard what was announced.
    steady_peers: NodeSet,
    /// The peers that have been live since a grace period before the deadline, if only for a moment.
    /// Their clients had no time to use another node, so the drain waits for them to return.
    recent_peers: NodeSet,
    /// The last reading of `clock` during the drain at which each peer was live.
    last_live: BTreeMap<NodeId, Duration>,
    /// Whether an outage has held this set.
    pub was_held: bool,
    /// The batches that must be ordered before this node's seal.
    frozen_batches: Vec<BatchId>,
    /// Whether they are listed again once they are ordered. Without a limit, malicious nodes could
    /// keep the set open by releasing announced batches one at a time.
    may_list_again: bool,
    relay: Relay,
}

impl Drain {
    pub fn new(grace: Duration) -> Self {
        Self {
            timing: CloseTiming::new(grace),
            state: State::Open,
            clock: DrainClock::default(),
            is_suspended: false,
            connected_since: None,
            steady_peers: NodeSet::default(),
            recent_peers: NodeSet::default(),
            last_live: BTreeMap::new(),
            was_held: false,
            frozen_batches: Vec::new(),
            may_list_again: false,
            relay: Relay::default(),
        }
    }

    /// Whether this node has published its seal in this run.
    pub fn has_sealed(&self) -> bool {
        self.state.is_sealed()
    }

    /// Returns the view, with the admission as it was `age` ago.
    pub fn get_view(&self, context: &Context, schedule: &Schedule, age: Duration) -> CloseView {
        CloseView {
            // A hold delays the seal. It gives an origin no more time to deliver what it has announced.
            is_cut_off: self.was_held
                && matches!(
                    self.state,
                    State::Drained | State::Frozen | State::Sealed { .. }
                ),
            readmission_period: self.timing.max_drain,
            ..schedule.get_view(context, age)
        }
    }

    /// `running_time` is the time since the last call, or zero after a pause.
    pub fn advance_time(&mut self, context: &Context, log: &Log, running_time: Duration) {
        let elapsed = match self.is_suspended {
            true => Duration::ZERO,
            false => running_time,
        };
        self.clock.advance_time(context, &log.mempool, elapsed);
        let silent_peers = context.peers().difference(log.peers.live());
        let is_connected =
            log.connectivity.has_quorum && silent_peers.len() < context.committee().weak_quorum();
        self.connected_since = is_connected.then(|| self.connected_since.unwrap_or(self.clock.now));
    }

    /// Takes every transition that applies, and arms the timer of the next one. The seal waits until
    /// the deadline `is_final`.
    pub fn apply_transitions(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        schedule: &Schedule,
        is_final: bool,
    ) {
        let Environment { ledger, log, .. } = environment;
        let (mempool, kind) = (&log.mempool, schedule.deadline.kind);
        self.update_peers(context, log, schedule);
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
            let observation = self.observe(context, environment, schedule, is_final);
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
                        deadline: schedule.deadline.time,
                        time,
                    });
                }
                _ => {}
            }
        };
        self.is_suspended = observation.is_awaiting_batch
            && (!log.connectivity.has_quorum
                || mempool.is_fetching_blocked(
                    context,
                    &self.get_view(context, schedule, Duration::ZERO),
                ));
        self.arm_timer(context, log, &observation);
    }

    fn update_peers(&mut self, context: &Context, log: &Log, schedule: &Schedule) {
        let live = log.peers.live();
        self.steady_peers = match self.state {
            State::Grace => live,
            _ => self.steady_peers.intersection(live),
        };
        let is_early = context.get_time() + schedule.grace < schedule.admission_end;
        self.recent_peers = match is_early {
            true => live,
            // Without a quorum, the clients of a silent peer may have found no better node.
            false if !log.connectivity.has_quorum && log.is_ready() => context.peers(),
            false => self.recent_peers.union(live),
        };
        if matches!(self.state, State::Draining { .. }) {
            (self.last_live).extend(live.iter().map(|peer| (peer, self.clock.now)));
        }
    }

    /// Returns the peers that have been silent for `max_drain` of the drain. The deliveries of other peers
    /// prolong the drain, and must not prolong the wait for these.
    fn find_abandoned_peers(&self, context: &Context) -> NodeSet {
        let State::Draining { start: Some(start) } = self.state else {
            return NodeSet::default();
        };
        let is_abandoned = |peer: &NodeId| {
            let silent_since = self
                .last_live
                .get(peer)
                .map_or(start, |time| start.max(*time));
            self.clock.now >= silent_since + self.timing.max_drain
        };
        context.peers().iter().filter(is_abandoned).collect()
    }

    fn observe(
        &self,
        context: &Context,
        Environment { ledger, log, .. }: &Environment,
        schedule: &Schedule,
        is_final: bool,
    ) -> Observation {
        let (clock, abandoned) = (&self.clock, self.find_abandoned_peers(context));
        // The search takes time in proportion to the backlog, so it waits until it can matter.
        let is_quiet = clock.now >= clock.last_timely_sync.reading + self.timing.quiet_period;
        Observation {
            now: clock.now,
            deadline: schedule.admission_end,
            time: context.get_time(),
            quorum_time: context.get_quorum_time(),
            is_current: log.is_current(),
            last_timely_sync: clock.last_timely_sync.reading,
            last_certification: clock.last_certification.reading,
            last_quorum_delivery: Some(clock.last_quorum_delivery.reading),
            connected_since: self.connected_since,
            may_have_unordered_batch: log.mempool.has_unordered(schedule.deadline.kind, abandoned),
            is_awaiting_batch: matches!(self.state, State::Draining { .. })
                && (is_quiet || !log.connectivity.has_quorum)
                && log.mempool.is_awaiting_batch(
                    context,
                    &self.get_view(context, schedule, Duration::ZERO),
                    self.recent_peers,
                    self.steady_peers,
                    abandoned,
                ),
            was_held: ledger.outage() == Outage::Confirmed,
            is_released: is_final,
            are_frozen_batches_ordered: self.frozen_batches.is_empty(),
        }
    }

    /// Heartbeats and blocks cause the polls that the transitions without a timer need.
    fn arm_timer(&mut self, context: &mut Context, log: &Log, observation: &Observation) {
        let get_delay = |time| get_interval(observation.time, time);
        match self.state {
            State::Open => {
                context.schedule(Timer::CloseDeadline, get_delay(observation.deadline));
            }
            State::Grace => {
                let expiry = observation.deadline + self.timing.grace;
                context.schedule(Timer::GraceEnd, get_delay(expiry));
            }
            State::Frozen => (self.relay).relay_acknowledgements(
                context,
                &log.mempool.availability,
                log.peers.live(),
                &self.frozen_batches,
            ),
            state => {
                if let Some(end) = state.get_drain_end(&self.timing, observation)
                    && !self.is_suspended
                {
                    context.schedule(Timer::Drain, end.saturating_sub(observation.now));
                }
            }
        }
    }
}

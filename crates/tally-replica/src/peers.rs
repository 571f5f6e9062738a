//! Heartbeats, and what they tell about the other nodes: who is live, how far away and how far along.
//! Their clocks go to [`crate::clock`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::PeerStatus;
use tally_protocol::{NodeId, NodeSet, ReceiptDelay, RoundId, RoundStatus, Signed};

use crate::context::Context;
use crate::timer::Timer;
use crate::{Deadline, Directory, Heartbeat, Message, MonotonicTime, UptimeReport};

/// The round trip time is the lowest of this many samples, which filters out pauses and queues.
const SAMPLE_COUNT: usize = 4;
/// Bounds the timeouts that a peer can cause by answering slowly.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// The sudden queueing delay after which a heartbeat still counts as fresh.
const FRESHNESS_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Peer {
    round: RoundId,
    last_heard: Option<Duration>,
    /// The latest heartbeat of this round, and when it came.
    heartbeat: Option<(Heartbeat, Duration)>,
    round_trips: VecDeque<Duration>,
    /// When the first of `round_trips` was begun.
    sampled_at: Duration,
    clock_offset_ms: Option<i64>,
}

impl Peer {
    fn round_trip(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }

    /// Samples within `window` count as one. Otherwise the heartbeats that a broken link delivers
    /// all at once would displace every earlier sample.
    fn add_sample(&mut self, now: Duration, window: Duration, sample: Duration) {
        match self.round_trips.front_mut() {
            Some(latest) if now < self.sampled_at + window => *latest = sample.min(*latest),
            _ => {
                self.sampled_at = now;
                self.round_trips.push_front(sample);
                self.round_trips.truncate(SAMPLE_COUNT);
            }
        }
    }
}

/// The part of a heartbeat that is the same for every receiver.
#[derive(Default)]
pub(crate) struct OwnState {
    pub height: u64,
    pub is_recovering: bool,
    pub has_key_share: bool,
    pub credit: u32,
    pub uptime: Option<UptimeReport>,
    pub status: Option<Arc<Signed<RoundStatus>>>,
    pub receipt_delay: Option<Arc<Signed<ReceiptDelay>>>,
}

#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    live: NodeSet,
    quorum_round_trip: Duration,
    next_heartbeat: Duration,
}

impl Peers {
    /// Notes any message from `node`.
    pub fn handle_activity(&mut self, context: &Context, node: NodeId, round: RoundId) {
        let peer = self.peers.entry(node).or_default();
        peer.round = round;
        if round == context.round {
            peer.last_heard = Some(context.now.monotonic);
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().last_heard = None;
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context, node: NodeId, heartbeat: Heartbeat) {
        let now = context.now;
        let peer = self.peers.entry(node).or_default();
        let echo = context.clock.read_echo(&heartbeat);
        if let Some(sample) = echo.and_then(|echo| now.monotonic.checked_sub(echo)) {
            let window = context.limits().heartbeat_interval() / 2;
            peer.add_sample(now.monotonic, window, sample.min(MAX_ROUND_TRIP));
            let arrival_time = heartbeat.time + sample / 2;
            peer.clock_offset_ms = arrival_time.0.checked_signed_diff(now.wall.0);
        }
        let max_age = FRESHNESS_MARGIN
            + context.limits().heartbeat_interval() * 3
            + peer.round_trip().unwrap_or_default() * 2;
        (context.clock).add_sample(&context.config.committee, now, node, &heartbeat, max_age);
        peer.heartbeat = Some((heartbeat, now.monotonic));
    }

    /// Recomputes which peers are live, and returns those that were not live before.
    pub fn update_liveness(&mut self, context: &Context) -> NodeSet {
        let silence = context.limits().heartbeat_interval() * 3;
        let is_live = |peer: &Peer| {
            let timeout = silence + peer.round_trip().unwrap_or_default();
            peer.last_heard
                .is_some_and(|time| context.now.monotonic < time + timeout)
        };
        let live = self
            .peers
            .iter()
            .filter(|(_, peer)| is_live(peer))
            .map(|(node, _)| *node)
            .collect();
        let previous = std::mem::replace(&mut self.live, live);
        self.live.difference(previous)
    }

    pub fn send_heartbeats(&mut self, context: &mut Context, state: &OwnState) {
        let interval = context.limits().heartbeat_interval();
        let advance = if context.is_sending_vote() {
            interval / 2
        } else {
            Duration::ZERO
        };
        if !(context.now.monotonic + advance >= self.next_heartbeat
            || context.poll_deadline(Timer::Heartbeat, self.next_heartbeat))
        {
            return;
        }
        self.next_heartbeat = context.schedule(Timer::Heartbeat, interval);
        let now = context.now;
        let corrected_time = context.clock.get_corrected_time(context.committee(), now);
        for node in context.peers().iter() {
            let received = self
                .peers
                .get(&node)
                .and_then(|peer| peer.heartbeat.as_ref());
            let heartbeat = Heartbeat {
                sent_at: context.clock.get_monotonic_time(now),
                echo: received.map(|(heartbeat, time)| {
                    let age_us = (now.monotonic - *time).as_micros() as u64;
                    MonotonicTime {
                        elapsed_us: heartbeat.sent_at.elapsed_us.saturating_add(age_us),
                        ..heartbeat.sent_at
                    }
                }),
                time: now.wall,
                corrected_time,
                height: state.height,
                is_recovering: state.is_recovering,
                has_key_share: state.has_key_share,
                credit: state.credit,
                is_receiver_live: self.live.contains(node),
                is_bulk_down: false,
                uptime: state.uptime,
                status: state.status.clone(),
                receipt_delay: state.receipt_delay.clone(),
            };
            context.send(node, Message::Heartbeat(heartbeat));
        }
        let mut round_trips: Vec<_> = self
            .live
            .iter()
            .filter_map(|node| self.get_round_trip(node))
            .collect();
        round_trips.sort_unstable();
        round_trips.truncate(context.committee().threshold() - 1);
        self.quorum_round_trip = round_trips.pop().unwrap_or_default();
    }

    /// The peers that were heard recently in this round.
    pub fn live(&self) -> NodeSet {
        self.live
    }

    /// The round trip time to the slowest peer of the fastest quorum.
    pub fn quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// Returns the round trip time to the slowest live peer.
    pub fn get_max_round_trip(&self) -> Duration {
        let round_trips = (self.live.iter()).filter_map(|node| self.get_round_trip(node));
        round_trips.max().unwrap_or_default()
    }

    /// Returns the [`Heartbeat::credit`] that `node` has last granted.
    pub fn get_credit(&self, node: NodeId) -> usize {
        let latest = self
            .peers
            .get(&node)
            .and_then(|peer| peer.heartbeat.as_ref());
        latest.map_or(0, |(heartbeat, _)| heartbeat.credit as usize)
    }

    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.peers.get(&node)?.round_trip()
    }

    /// Returns the peers, live or not, whose latest heartbeat satisfies `predicate`.
    pub fn select(&self, predicate: impl Fn(&Heartbeat) -> bool) -> NodeSet {
        let matches = |peer: &Peer| {
            peer.heartbeat
                .as_ref()
                .is_some_and(|(heartbeat, _)| predicate(heartbeat))
        };
        self.peers
            .iter()
            .filter(|(_, peer)| matches(peer))
            .map(|(node, _)| *node)
            .collect()
    }

    /// Returns the live peers that also hear this node.
    pub fn get_reachable(&self) -> NodeSet {
        self.live
            .intersection(self.select(|heartbeat| heartbeat.is_receiver_live))
    }

    /// Returns whether this node and its live peers are too few to keep a set open. A peer that says
    /// that it does not hear this node does not count, nor does one without a bulk connection.
    /// A node with a stalled data directory reaches none.
    pub fn is_isolated(&self, context: &Context) -> bool {
        let unreachable =
            self.select(|heartbeat| !heartbeat.is_receiver_live || heartbeat.is_bulk_down);
        self.live.difference(unreachable).len() + 1 < context.committee().blocking_minority()
            || context.is_stalled(Directory::Data)
    }

    /// Returns the monotonic time at which the latest heartbeat of `node` arrived.
    pub fn get_heartbeat_time(&self, node: NodeId) -> Option<Duration> {
        Some(self.peers.get(&node)?.heartbeat.as_ref()?.1)
    }

    fn iterate_all_reports(&self) -> impl Iterator<Item = UptimeReport> {
        let peers = self.peers.values();
        peers.filter_map(|peer| peer.heartbeat.as_ref()?.0.uptime)
    }

    /// Returns the latest reports on `deadline`, of peers live or not.
    pub fn iterate_reports(&self, deadline: Deadline) -> impl Iterator<Item = UptimeReport> {
        let reports = self.iterate_all_reports();
        reports.filter(move |report| report.deadline == deadline)
    }

    /// Returns the latest deadline on which at least `peer_count` peers report.
    pub fn find_reported_deadline(&self, peer_count: usize) -> Option<Deadline> {
        let deadlines = self.iterate_all_reports().map(|report| report.deadline);
        let deadlines: BTreeSet<_> = deadlines.collect();
        (deadlines.into_iter())
            .rfind(|deadline| self.iterate_reports(*deadline).count() >= peer_count)
    }

    /// Returns the live peers that are not catching up after a start.
    pub fn get_voters(&self) -> NodeSet {
        self.live
            .difference(self.select(|heartbeat| heartbeat.is_recovering))
    }

    /// Returns the peers that would make poor leaders at `height`.
    pub fn get_unresponsive(&self, context: &Context, height: u64) -> NodeSet {
        const MAX_LAG: u64 = 32;
        let slow_round_trip = self.quorum_round_trip * 3 / 2 + Duration::from_millis(50);
        let lagging = self.select(|heartbeat| heartbeat.height < height.saturating_sub(MAX_LAG));
        let is_fast = |node: &NodeId| {
            self.get_round_trip(*node)
                .is_none_or(|time| time <= slow_round_trip)
        };
        let responsive = self
            .get_voters()
            .difference(lagging)
            .iter()
            .filter(is_fast)
            .collect();
        context.peers().difference(responsive)
    }

    pub fn get_statuses(&self, context: &Context) -> Vec<PeerStatus> {
        let unheard = Peer::default();
        let get_status = |node| {
            let peer = self.peers.get(&node).unwrap_or(&unheard);
            let heartbeat = peer.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat);
            PeerStatus {
                node,
                is_live: self.live.contains(node),
                is_recovering: heartbeat.is_some_and(|heartbeat| heartbeat.is_recovering),
                has_key_share: heartbeat.is_some_and(|heartbeat| heartbeat.has_key_share),
                round: peer.round,
                height: heartbeat.map_or(0, |heartbeat| heartbeat.height),
                round_trip_ms: peer.round_trip().map(|time| time.as_millis() as u64),
                clock_offset_ms: peer.clock_offset_ms,
            }
        };
        context.peers().iter().map(get_status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_queued_heartbeats_keeps_the_round_trip_but_a_slow_link_raises_it() {
        let [window, fast] = [75, 50].map(Duration::from_millis);
        let mut peer = Peer::default();
        peer.add_sample(Duration::ZERO, window, fast);
        for index in 0..400 {
            peer.add_sample(
                Duration::from_micros(60_000_000 + index),
                window,
                MAX_ROUND_TRIP,
            );
        }
        assert_eq!(peer.round_trip(), Some(fast));
        for second in 61..64 {
            peer.add_sample(Duration::from_secs(second), window, MAX_ROUND_TRIP);
        }
        assert_eq!(peer.round_trip(), Some(MAX_ROUND_TRIP));
    }
}

//! What the nodes' statuses say about their load, their peers and the deadlines.

use std::cmp::Reverse;
use std::time::Duration;

use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{ItemKind, NodeId, RoundId, Timestamp};

use super::liveness::MAX_REFRESH_INTERVAL;
use super::{Condition, HealthTable, NodeRecord, Profile};

/// The round trip that is assumed before the first probe returns.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A status is forgotten once the node has missed a refresh.
const MAX_SUMMARY_AGE: Duration = MAX_REFRESH_INTERVAL.saturating_mul(3);
/// A node with this many unverified items is at least a few hundred milliseconds behind.
const CONGESTED_BACKLOG: u64 = 5_000;
/// A node whose backlog exceeds twice the median by this many items gives receipts noticeably later.
/// A limit within the normal variation would steer all clients to half of the nodes, and fill their
/// uplinks.
const LAGGING_BACKLOG: u64 = 1_000;
/// The longest receipt delay that is believed, which is also assumed of a node with a backlog.
const MAX_RECEIPT_DELAY: Duration = Duration::from_secs(10);
/// The receipt delay that is assumed of a node without a quorum.
const OUTAGE_DELAY: Duration = Duration::from_secs(40);
/// A healthy committee's receipts take less than this.
const NORMAL_RECEIPT_DELAY: Duration = Duration::from_millis(500);

/// Returns whether the node takes submissions and reports the present round and phase.
pub fn is_status_usable(status: &NodeStatus) -> bool {
    !status.is_recovering || status.is_admitting
}

/// Returns the upper median, which a minority of false reports cannot move past the true ones.
pub fn get_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

/// Of a carrier's two nodes, this makes the better one the reference for the other.
fn get_lower_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    get_median(values.map(Reverse)).map(|median| median.0)
}

/// What a node's last status said.
#[derive(Clone, Copy, Debug)]
pub(super) struct Summary {
    received_at: Duration,
    round: RoundId,
    phase: Phase,
    /// The last instants at which to send a bid and a claim, on the caller's clock.
    deadlines: [Option<Duration>; 2],
    /// The node's round trip to its nearest quorum, if it reaches one.
    quorum_round_trip: Option<Duration>,
    /// Whether it is catching up, or reaches too few peers for its batches to count. A node that
    /// reaches more, but no quorum, is as good as any: the other nodes are too few for a quorum too.
    is_isolated: bool,
    backlog: u64,
    /// Its backlog is then low only because it has not fetched what it missed.
    is_resuming: bool,
    receipt_delay: Duration,
}

impl Summary {
    /// Returns whether the node reports a cause of late receipts, whatever their present delay.
    fn is_slow(self) -> bool {
        self.backlog >= CONGESTED_BACKLOG || self.is_resuming || self.quorum_round_trip.is_none()
    }
}

/// The medians over the nodes that have answered.
#[derive(Debug, Default)]
pub(super) struct Medians {
    round_trip: Option<Duration>,
    path_delay: Option<Duration>,
    backlog: u64,
    receipt_delay: Duration,
    deadlines: Option<(RoundId, [Option<Duration>; 2])>,
}

impl NodeRecord {
    fn get_path_delay(&self) -> Option<Duration> {
        let round_trip = self
            .liveness
            .round_trip
            .filter(|_| self.liveness.has_clean_sample);
        Some(round_trip? + self.summary?.quorum_round_trip?)
    }
}

impl HealthTable {
    pub(super) fn record_status(&mut self, now: Duration, node: NodeId, status: &NodeStatus) {
        let live_peers = status.peers.iter().filter(|peer| peer.is_live);
        let mut delays_ms: Vec<_> = live_peers
            .map(|peer| peer.round_trip_ms.unwrap_or(0))
            .collect();
        delays_ms.push(0);
        delays_ms.sort_unstable();
        let quorum_delay_ms = delays_ms
            .get(self.committee.threshold() - 1)
            .filter(|_| !status.is_recovering);
        let is_isolated = quorum_delay_ms.is_none()
            && (status.is_recovering || delays_ms.len() <= self.committee.weak_quorum());
        let record = self.get_record_mut(node);
        // The status travelled one way, and a submission has to travel back.
        let round_trip = record.liveness.round_trip.unwrap_or(INITIAL_ROUND_TRIP);
        let convert_deadline = |deadline: Timestamp| {
            (now + Duration::from_millis(deadline.0))
                .saturating_sub(Duration::from_millis(status.time.0) + round_trip)
        };
        record.summary = Some(Summary {
            received_at: now,
            round: status.round,
            phase: status.phase,
            deadlines: [status.close_time, status.claim_deadline]
                .map(|time| time.map(convert_deadline)),
            quorum_round_trip: quorum_delay_ms.map(|delay_ms| Duration::from_millis(*delay_ms)),
            is_isolated,
            backlog: status.verification_backlog,
            is_resuming: status.is_resuming,
            receipt_delay: MAX_RECEIPT_DELAY.min(Duration::from_millis(status.receipt_delay_ms)),
        });
        self.update_medians(now);
    }

    fn list_summaries(&self) -> impl Iterator<Item = Summary> {
        self.nodes.iter().filter_map(|record| record.summary)
    }

    pub(super) fn update_medians(&mut self, now: Duration) {
        for record in &mut self.nodes {
            record
                .summary
                .take_if(|summary| now > summary.received_at + MAX_SUMMARY_AGE);
        }
        let get_deadlines = |round| {
            let get_deadline = |kind: usize| {
                let current = self
                    .list_summaries()
                    .filter(|summary| summary.round == round);
                get_median(current.filter_map(|summary| summary.deadlines[kind]))
            };
            (round, [0, 1].map(get_deadline))
        };
        let livenesses = || self.nodes.iter().map(|record| &record.liveness);
        self.medians = Medians {
            round_trip: get_lower_median(
                livenesses()
                    .filter(|liveness| liveness.has_clean_sample)
                    .filter_map(|liveness| liveness.round_trip),
            )
            .or_else(|| {
                livenesses()
                    .filter_map(|liveness| liveness.round_trip)
                    .min()
            }),
            path_delay: get_lower_median(self.nodes.iter().filter_map(NodeRecord::get_path_delay)),
            backlog: get_lower_median(self.list_summaries().map(|summary| summary.backlog))
                .unwrap_or(0),
            receipt_delay: get_lower_median(
                self.list_summaries().map(|summary| summary.receipt_delay),
            )
            .unwrap_or_default(),
            deadlines: get_median(self.list_summaries().map(|summary| summary.round))
                .map(get_deadlines),
        };
    }

    /// The median round trip of a probe.
    pub fn round_trip(&self) -> Duration {
        self.medians.round_trip.unwrap_or(INITIAL_ROUND_TRIP)
    }

    pub(super) fn is_isolated(&self, node: NodeId) -> bool {
        (self.get_record(node).summary).is_some_and(|summary| summary.is_isolated)
    }

    /// Returns the time from `now` to the deadline for bids, unless it is unknown or has passed.
    pub(super) fn get_time_to_close(&self, now: Duration) -> Option<Duration> {
        let (_, [deadline, _]) = self.medians.deadlines?;
        deadline?.checked_sub(now)
    }

    /// Returns whether the path through `node` to a quorum is much longer than most.
    pub(super) fn is_distant(&self, node: NodeId) -> bool {
        let delays = self
            .get_record(node)
            .get_path_delay()
            .zip(self.medians.path_delay);
        delays
            .is_some_and(|(own, median)| own > 2 * median + INITIAL_ROUND_TRIP + self.upload_delay)
    }

    /// Returns whether `node` is behind most others. A node answers only after its own verification, so
    /// the slowest nodes would set the p99.
    pub fn is_lagging(&self, node: NodeId) -> bool {
        let limit = self
            .medians
            .backlog
            .saturating_mul(2)
            .saturating_add(LAGGING_BACKLOG);
        let max_delay = 2 * self.medians.receipt_delay + 2 * NORMAL_RECEIPT_DELAY;
        (self.get_record(node).summary).is_some_and(|summary| {
            summary.backlog > limit || summary.is_resuming || summary.receipt_delay > max_delay
        })
    }

    /// Returns whether `node` reports a backlog that delays receipts.
    pub fn is_congested(&self, node: NodeId) -> bool {
        (self.get_record(node).summary).is_some_and(|summary| summary.backlog >= CONGESTED_BACKLOG)
    }

    /// Returns whether another node will know a verdict sooner than `node`. A carrier knows too few
    /// nodes for a median, and a false report only costs it a query.
    pub fn has_late_verdicts(&self, node: NodeId) -> bool {
        self.is_lagging(node)
            || (self.profile == Profile::Carrier
                && self.is_congested(node)
                && self
                    .list_summaries()
                    .any(|summary| summary.backlog < LAGGING_BACKLOG && !summary.is_resuming))
    }

    /// Returns the last instant at which to send an item, by the median of the nodes' own clocks.
    pub fn get_deadline(&self, round: RoundId, kind: ItemKind) -> Option<Duration> {
        let (_, [bids, claims]) = self
            .medians
            .deadlines
            .filter(|(current, _)| *current == round)?;
        if kind == ItemKind::Bid { bids } else { claims }
    }

    /// Returns whether `is_reported` holds for most reachable nodes. It is false until so many have
    /// answered or failed that faulty nodes cannot be the majority.
    fn is_reported_by_majority(
        &self,
        now: Duration,
        is_reported: impl Fn(Summary) -> bool,
    ) -> bool {
        let (mut known_count, mut balance) = (0, 0);
        for node in self.committee.nodes().iter() {
            if self.is_unreachable(now, node) {
                known_count += 1;
            } else if let Some(summary) = self.get_record(node).summary {
                known_count += 1;
                balance += if is_reported(summary) { 1 } else { -1 };
            }
        }
        known_count >= self.committee.threshold() && balance > 0
    }

    /// Returns whether most nodes report a backlog or no quorum, so that a missing receipt is not the
    /// fault of one node.
    pub fn is_committee_slow(&self, now: Duration) -> bool {
        self.is_reported_by_majority(now, Summary::is_slow)
    }

    fn get_receipt_delay(&self, node: NodeId) -> Duration {
        match self.get_record(node).summary {
            Some(summary) if summary.quorum_round_trip.is_none() => OUTAGE_DELAY,
            Some(summary) if summary.is_slow() => MAX_RECEIPT_DELAY,
            Some(summary) => summary.receipt_delay,
            None => Duration::ZERO,
        }
    }

    /// Returns how much later than normal `node` says that its receipts are.
    pub fn get_excess_delay(&self, node: NodeId) -> Duration {
        (self.get_receipt_delay(node)).saturating_sub(NORMAL_RECEIPT_DELAY)
    }

    /// Returns the receipt delay that a whole weak quorum reports, and so an honest node.
    pub fn get_confirmed_delay(&self, now: Duration) -> Duration {
        let nodes =
            self.list_preferred_nodes(now, Condition::Isolated, self.committee.weak_quorum());
        let delays: Vec<_> = nodes.map(|node| self.get_receipt_delay(node)).collect();
        let is_complete = delays.len() == self.committee.weak_quorum();
        delays
            .into_iter()
            .min()
            .filter(|_| is_complete)
            .unwrap_or_default()
    }

    /// Returns whether most nodes have stopped admitting items of this `kind` for `round`.
    pub fn has_admission_ended(&self, now: Duration, round: RoundId, kind: ItemKind) -> bool {
        let phase = if kind == ItemKind::Bid {
            Phase::Bidding
        } else {
            Phase::Claiming
        };
        self.is_reported_by_majority(now, |summary| {
            (summary.round, summary.phase) > (round, phase)
        })
    }
}

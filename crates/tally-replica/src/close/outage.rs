//! What outages do to a deadline: they hold the seal of the bids (replication.md, section 5.3), and
//! suspend the claim period (section 5.4).

use std::time::Duration;

use tally_protocol::encoding::encode_versioned;
use tally_protocol::{ItemKind, Timestamp};

use super::uptime::{OUTAGE_WINDOW, Uptime};
use crate::clock::{find_nth_highest, get_interval, subtract_duration};
use crate::context::Context;
use crate::peers::Peers;
use crate::{UptimeReport, Write};

/// An interruption of up to this length, besides one heartbeat interval, is not downtime.
const MAX_GAP: Duration = Duration::from_secs(1);
/// The shortest interval between two writes of the measurements. A crash loses as much of them.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_WRITES_PER_PERIOD: u32 = 1_000;
/// The claim deadline follows the measurements in steps of at least this size.
const DEADLINE_RESOLUTION_MS: u64 = 100;

/// Whether an outage delays the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hold {
    /// The close has not come, or too few nodes have reported on it.
    Undecided,
    /// There was an outage. The seal waits for this much more time with a quorum.
    Held { remaining: Duration },
    /// There was no outage, or the hold has ended.
    Released,
}

pub(super) struct OutageMonitor {
    pub uptime: Uptime,
    /// The time with a quorum that is waited for: the outage hold, or the claim period.
    period: Duration,
    /// The ledger's deadline, which for claims is moved by the time without a quorum.
    effective_deadline: Timestamp,
    hold: Hold,
    last_update: Option<Duration>,
    last_available: Option<Duration>,
    /// The monotonic time and the content of the last write.
    last_write: Option<(Duration, Uptime)>,
}

impl OutageMonitor {
    pub fn new(uptime: Uptime, period: Duration) -> Self {
        Self {
            uptime,
            period,
            effective_deadline: uptime.deadline.time,
            hold: Hold::Undecided,
            last_update: None,
            last_available: None,
            last_write: None,
        }
    }

    pub fn effective_deadline(&self) -> Timestamp {
        self.effective_deadline
    }

    pub fn hold(&self) -> Hold {
        self.hold
    }

    /// Ends the hold, because the log has adopted the exchange's release. The claim period stays.
    pub fn release_hold(&mut self) {
        if self.uptime.deadline.kind == ItemKind::Bid {
            self.period = Duration::ZERO;
        }
    }

    pub fn update(&mut self, context: &mut Context, peers: &Peers, has_quorum: bool) {
        let (now, time) = (context.now.monotonic, context.get_time());
        let deadline = self.uptime.deadline;
        let max_gap = MAX_GAP + context.limits().heartbeat_interval();
        let elapsed = now - self.last_update.replace(now).unwrap_or(now);
        let had_quorum = has_quorum && elapsed <= max_gap;
        let is_counting = match deadline.kind {
            ItemKind::Bid => had_quorum && time >= deadline.time,
            // A claim deadline that has passed stays where it is.
            ItemKind::Claim => had_quorum || self.get_remaining().is_zero(),
        };
        // A node that was away takes over what a weak quorum, and so an honest node, has counted.
        let reported_ms = peers
            .iterate_reports(deadline)
            .map(|report| report.quorum_uptime_ms);
        let reported_ms = find_nth_highest(reported_ms, context.committee().weak_quorum());
        self.uptime.add_quorum_uptime(
            if is_counting { elapsed } else { Duration::ZERO },
            Duration::from_millis(reported_ms.unwrap_or(0)),
        );

        let is_measuring = match deadline.kind {
            ItemKind::Bid => {
                if can_take_bids(context, peers) {
                    let elapsed = self.last_available.replace(now).map(|time| now - time);
                    self.uptime.mark_available(time, elapsed, max_gap);
                }
                self.hold = self.decide_hold(context, peers);
                self.hold != Hold::Released && get_interval(time, deadline.time) <= OUTAGE_WINDOW
            }
            ItemKind::Claim => {
                let end = subtract_duration(time + self.period, self.uptime.quorum_uptime());
                if end.0.abs_diff(self.effective_deadline.0) >= DEADLINE_RESOLUTION_MS {
                    self.effective_deadline = end.max(deadline.time);
                }
                self.hold = Hold::Released;
                !self.get_remaining().is_zero()
            }
        };
        self.write_uptime(context, is_measuring);
    }

    fn get_remaining(&self) -> Duration {
        self.period.saturating_sub(self.uptime.quorum_uptime())
    }

    /// The reports of any quorum decide: they include 7 without an outage, or 8 with one.
    fn decide_hold(&self, context: &Context, peers: &Peers) -> Hold {
        let count_reports = |had_outage| {
            let reports = peers.iterate_reports(self.uptime.deadline);
            let is_matching = |report: &UptimeReport| report.had_outage == Some(had_outage);
            reports
                .chain([self.uptime.get_report()])
                .filter(is_matching)
                .count()
        };
        let (committee, remaining) = (context.committee(), self.get_remaining());
        // The reports with an outage may merely be the first to arrive.
        let has_waited = self.uptime.quorum_uptime() >= context.limits().heartbeat_interval() * 3;
        if remaining.is_zero() || count_reports(false) >= committee.weak_quorum() {
            Hold::Released
        } else if has_waited && count_reports(true) > committee.node_count() - committee.threshold()
        {
            Hold::Held { remaining }
        } else {
            Hold::Undecided
        }
    }

    fn write_uptime(&mut self, context: &mut Context, is_measuring: bool) {
        let interval = match self.uptime.quorum_uptime() {
            Duration::ZERO => MIN_WRITE_INTERVAL,
            _ => MIN_WRITE_INTERVAL.max(self.period / MAX_WRITES_PER_PERIOD),
        };
        let now = context.now.monotonic;
        let get_outcome = |uptime: Uptime| {
            (
                uptime.get_report().had_outage,
                uptime.quorum_uptime() >= self.period,
            )
        };
        let is_outdated = self.last_write.is_none_or(|(time, written)| {
            get_outcome(written) != get_outcome(self.uptime)
                || is_measuring && written != self.uptime && now >= time + interval
        });
        if is_outdated {
            self.last_write = Some((now, self.uptime));
            context.write(Write::Uptime(encode_versioned(&self.uptime).into()));
        }
    }
}

/// Returns whether this node and the peers that it reaches can keep the set open until their
/// batches are ordered, so that a bid which it admits is counted.
fn can_take_bids(context: &Context, peers: &Peers) -> bool {
    let committee = context.committee();
    // Batches that were queued before a split make their senders look reachable.
    let peer_count = context.count_fresh_peers().min(peers.get_reachable().len());
    peer_count >= committee.node_count() - committee.threshold()
}

//! What outages do to a deadline: they hold the seal of the bids (replication.md, section 5.3), and
//! suspend the claim period (section 5.4).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{Format, ItemKind, NodeId, RecordBody, Timestamp};

use super::Environment;
use super::uptime::{
    FINAL_WINDOW, MAX_SHORT_INTERRUPTION, MIN_WRITE_INTERVAL, OUTAGE_WINDOW, Uptime,
};
use crate::clock::{find_nth_highest, get_interval, subtract_duration};
use crate::context::Context;
use crate::peers::Peers;
use crate::seam::Outage;
use crate::shard::ShardLedger;
use crate::{Directory, DowntimeReport, Message, UptimeReport};

/// The heartbeat intervals that two nodes may need to confirm that they hear each other.
const HANDSHAKE_INTERVAL_COUNT: u32 = 3;
/// The time with a quorum for which a node waits for reports that could still rule out a hold.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// The quorum uptime that a decision gets even if the hold is shorter, so that the archive records the outage.
const MIN_DECISION_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`MIN_WRITE_INTERVAL`] within [`FINAL_WINDOW`], where a lost second would be half an outage.
const FINAL_WRITE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WRITES_PER_PERIOD: u32 = 1_000;
/// The interval between two [`DowntimeReport`]s. A node that takes one over counts its age as downtime.
const DOWNTIME_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The claim deadline follows the measurements in steps of at least this size.
const DEADLINE_RESOLUTION_MS: u64 = 100;

pub(super) struct OutageMonitor {
    pub uptime: Uptime,
    /// The time with a quorum that is waited for: the outage hold, or the claim period.
    period: Duration,
    /// The ledger's deadline, which for claims is moved by the time without a quorum.
    effective_deadline: Timestamp,
    outage: Outage,
    /// Whether the reports call for a `Hold` of this node.
    is_vote_due: bool,
    /// Whether this node has published `Hold`. It then seals only if the log decides against that.
    has_voted_to_hold: bool,
    last_update: Option<Duration>,
    /// Whether there was a quorum then. An interval counts only with one at both ends.
    had_quorum: bool,
    last_available: Option<Duration>,
    /// The last result of [`find_contact_time`].
    last_contact: Option<Duration>,
    /// The monotonic time and the content of the last write.
    last_write: Option<(Duration, Uptime)>,
    downtime_reports: BTreeMap<NodeId, DowntimeReport>,
    next_downtime_report: Duration,
}

impl OutageMonitor {
    pub fn new(uptime: Uptime, period: Duration) -> Self {
        Self {
            uptime,
            period,
            effective_deadline: uptime.deadline.time,
            outage: Outage::Undecided,
            is_vote_due: false,
            has_voted_to_hold: false,
            last_update: None,
            had_quorum: false,
            last_available: None,
            last_contact: None,
            last_write: None,
            downtime_reports: BTreeMap::new(),
            next_downtime_report: Duration::ZERO,
        }
    }

    pub fn effective_deadline(&self) -> Timestamp {
        self.effective_deadline
    }

    pub fn outage(&self) -> Outage {
        self.outage
    }

    /// `has_sealed` is whether this node has published its seal in this run. Returns the time since the
    /// last call if the node has run for all of it, and zero after a pause.
    pub fn update(
        &mut self,
        context: &mut Context,
        Environment {
            ledger,
            control,
            log,
        }: &Environment,
        is_serving: bool,
        has_sealed: bool,
    ) -> Duration {
        let (peers, has_quorum) = (&log.peers, log.connectivity.has_quorum);
        let (now, time) = (context.now.monotonic, context.get_time());
        let deadline = self.uptime.deadline;
        let max_gap = MAX_SHORT_INTERRUPTION + context.limits().heartbeat_interval();
        if deadline.kind == ItemKind::Claim && self.last_update.is_none() {
            self.uptime.resume_after_period(time, self.period);
        }
        let was_running = !self.get_remaining().is_zero();
        let elapsed = now - self.last_update.replace(now).unwrap_or(now);
        let had_quorum =
            std::mem::replace(&mut self.had_quorum, has_quorum) && has_quorum && elapsed <= max_gap;
        let counted = match deadline.kind {
            ItemKind::Bid if had_quorum => elapsed.min(get_interval(deadline.time, time)),
            // A claim deadline that has passed stays where it is.
            ItemKind::Claim if had_quorum || self.get_remaining().is_zero() => elapsed,
            _ => Duration::ZERO,
        };
        // A node that was away takes over what a weak quorum, and so an honest node, has counted.
        let reported_ms = peers
            .iterate_reports(deadline)
            .map(|report| report.quorum_uptime_ms);
        let reported_ms = find_nth_highest(reported_ms, context.committee().weak_quorum());
        self.uptime
            .add_quorum_uptime(counted, Duration::from_millis(reported_ms.unwrap_or(0)));

        let is_measuring = match deadline.kind {
            ItemKind::Bid => {
                self.update_availability(context, peers, is_serving, elapsed);
                // A node of an earlier release closes a connection that brings an unknown message.
                if control
                    .round
                    .as_ref()
                    .is_some_and(|round| round.manifest().format >= Format::V4)
                {
                    self.send_downtime_report(context, peers);
                }
                // The ledger of a restarted node may still be at an earlier deadline.
                if ledger.deadline() == Some(deadline) {
                    self.update_outage(context, ledger, peers, has_sealed);
                }
                self.is_blocking_seal(ledger) && get_interval(time, deadline.time) <= OUTAGE_WINDOW
            }
            ItemKind::Claim => {
                let end = subtract_duration(time + self.period, self.uptime.quorum_uptime());
                if was_running && self.get_remaining().is_zero() {
                    self.uptime.set_period_end(end);
                }
                if end.0.abs_diff(self.effective_deadline.0) >= DEADLINE_RESOLUTION_MS {
                    self.effective_deadline = end.max(deadline.time);
                }
                self.outage = Outage::RuledOut;
                !self.get_remaining().is_zero()
            }
        };
        self.write_uptime(context, is_measuring);
        if elapsed <= max_gap {
            elapsed
        } else {
            Duration::ZERO
        }
    }

    /// Measures whether the node can take bids. `elapsed` is the time since the last call.
    ///
    /// Peers look live for a timeout after their last heartbeat. That time counts only if they are heard
    /// again, and so the deadline passes only with heartbeats that arrive after it.
    fn update_availability(
        &mut self,
        context: &Context,
        peers: &Peers,
        is_serving: bool,
        elapsed: Duration,
    ) {
        let (now, time) = (context.now.monotonic, context.get_time());
        let deadline = self.uptime.deadline.time;
        let has_report = self.uptime.get_report().had_outage.is_some();
        let Some(contact_time) = find_contact_time(context, peers) else {
            if let Some((available_at, contact_time)) =
                self.last_available.zip(self.last_contact.take())
                && !has_report
            {
                self.uptime
                    .revoke_availability(available_at.saturating_sub(contact_time));
                self.last_available = Some(available_at.min(contact_time));
            }
            return;
        };
        self.last_contact = Some(contact_time);
        // A node that stops serving clients after the deadline has turned no bid away.
        let is_available = match time < deadline {
            true => is_serving,
            false => subtract_duration(time, now - contact_time) >= deadline,
        };
        if is_available {
            let gap = self.last_available.replace(now).map(|time| now - time);
            // A running node is polled once per heartbeat interval at least.
            let interval_count = match gap == Some(elapsed) {
                true => 1,
                false => HANDSHAKE_INTERVAL_COUNT,
            };
            let tolerance = context.limits().heartbeat_interval() * interval_count;
            self.uptime.mark_available(time, gap, tolerance);
        }
    }

    /// Reports to each live peer if this node has downtime, or that peer has reported some.
    fn send_downtime_report(&mut self, context: &mut Context, peers: &Peers) {
        let now = context.now.monotonic;
        let Some(report) =
            (self.uptime.get_downtime_report()).filter(|_| now >= self.next_downtime_report)
        else {
            return;
        };
        self.next_downtime_report = now + DOWNTIME_REPORT_INTERVAL;
        let has_downtime = |report: &DowntimeReport| {
            Duration::from_millis(report.downtime_ms) > MAX_SHORT_INTERRUPTION
        };
        for peer in peers.live().iter() {
            if has_downtime(&report) || self.downtime_reports.get(&peer).is_some_and(has_downtime) {
                context.send(peer, Message::Downtime(report));
            }
        }
    }

    /// Lowers this node's downtime to what a weak quorum, and so an honest node, has not exceeded. Clients
    /// could use those nodes, so outages add up to a hold only if they overlap.
    pub fn add_downtime_report(&mut self, context: &Context, peer: NodeId, report: DowntimeReport) {
        let own = self.uptime.get_downtime_report();
        let Some(own) = own.filter(|own| own.close_time == report.close_time) else {
            return;
        };
        self.downtime_reports.insert(peer, report);
        // A peer may have been down ever since its report.
        let get_upper_bound = |report: &DowntimeReport| {
            let age_ms = own.measured_at.0.saturating_sub(report.measured_at.0);
            Reverse(report.downtime_ms.saturating_add(age_ms))
        };
        let bounds = self.downtime_reports.values().map(get_upper_bound);
        if let Some(Reverse(bound)) = find_nth_highest(bounds, context.committee().weak_quorum()) {
            self.uptime.limit_downtime(bound);
        }
    }

    fn get_remaining(&self) -> Duration {
        self.period.saturating_sub(self.uptime.quorum_uptime())
    }

    /// Returns whether this node seals although the log has not decided on a hold.
    fn is_decision_overdue(&self) -> bool {
        self.period.is_zero()
            || self.uptime.quorum_uptime() >= self.period.max(MIN_DECISION_TIMEOUT)
    }

    /// Returns whether an outage at this deadline is undecided, or holds the round.
    fn is_blocking_seal(&self, ledger: &ShardLedger) -> bool {
        match self.outage {
            Outage::Undecided => true,
            Outage::Confirmed => !ledger.is_released(),
            Outage::RuledOut => false,
        }
    }

    /// Follows the log's decision, and until there is one, the reports.
    fn update_outage(
        &mut self,
        context: &Context,
        ledger: &ShardLedger,
        peers: &Peers,
        has_sealed: bool,
    ) {
        if ledger.is_released() {
            self.period = Duration::ZERO;
        }
        self.has_voted_to_hold |= ledger.has_hold_of(context.node);
        let has_sealed = has_sealed || ledger.has_seal_of(context.node);
        let finding = self.evaluate_reports(context, peers);
        self.outage = match ledger.outage() {
            Outage::Undecided if self.is_decision_overdue() => Outage::RuledOut,
            Outage::Undecided if self.has_voted_to_hold => Outage::Undecided,
            Outage::Undecided if has_sealed || finding == Some(false) => Outage::RuledOut,
            outage => outage,
        };
        // A node that votes after the decision adds its signature to the archive's evidence.
        self.is_vote_due = self.is_blocking_seal(ledger) && finding == Some(true);
    }

    /// Publishes this node's `Hold`, if it is due.
    pub fn publish_vote(&mut self, context: &mut Context) {
        if self.is_vote_due && !std::mem::replace(&mut self.has_voted_to_hold, true) {
            let close_time = self.uptime.deadline.time;
            context.publish_record(RecordBody::Hold { close_time });
        }
    }

    /// Returns whether the committee had an outage. The reports of any quorum decide: they include
    /// 7 without an outage, or 8 with one.
    fn evaluate_reports(&self, context: &Context, peers: &Peers) -> Option<bool> {
        let count_reports = |had_outage| {
            let reports = peers.iterate_reports(self.uptime.deadline);
            let is_matching = |report: &UptimeReport| report.had_outage == Some(had_outage);
            reports
                .chain([self.uptime.get_report()])
                .filter(is_matching)
                .count()
        };
        let (committee, outage_count) = (context.committee(), count_reports(true));
        if count_reports(false) >= committee.weak_quorum() {
            return Some(false);
        }
        // The reports with an outage may merely be the first to arrive.
        let timeout = match committee.node_count() - outage_count < committee.weak_quorum() {
            true => context.limits().heartbeat_interval() * HANDSHAKE_INTERVAL_COUNT,
            false => REPORT_TIMEOUT,
        };
        (outage_count >= committee.blocking_minority() && self.uptime.quorum_uptime() >= timeout)
            .then_some(true)
    }

    fn write_uptime(&mut self, context: &mut Context, is_measuring: bool) {
        let time_left = get_interval(context.get_time(), self.uptime.deadline.time);
        let interval = match self.uptime.quorum_uptime() {
            Duration::ZERO if time_left <= FINAL_WINDOW => FINAL_WRITE_INTERVAL,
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
            self.uptime.write_record(context);
        }
    }
}

/// Returns the latest monotonic time since which this node has had heartbeats from enough peers to keep
/// the set open until their batches are ordered, or `None` if it does not reach that many. Its data
/// directory must have made progress since then too.
fn find_contact_time(context: &Context, peers: &Peers) -> Option<Duration> {
    // Batches that were queued before a split make their senders look reachable.
    let reachable = context
        .get_fresh_peers()
        .intersection(peers.get_reachable())
        .difference(peers.select(|heartbeat| heartbeat.is_bulk_down));
    let times = reachable
        .iter()
        .filter_map(|peer| peers.get_heartbeat_time(peer));
    find_nth_highest(
        times.chain([context.now.monotonic]),
        context.committee().blocking_minority(),
    )
    .filter(|_| !context.is_stalled(Directory::Data))
    .map(|time| time.min(context.get_sync_progress_time(Directory::Data)))
}

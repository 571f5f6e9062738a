//! Decides whether this shard had an outage at the close of bidding: measures whether the node could
//! take bids, compares that with its peers' reports, and votes (replication.md, section 5.3).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{NodeId, RecordBody, Timestamp};

use super::Environment;
use super::meter::UptimeMeter;
use super::uptime::{MAX_SHORT_INTERRUPTION, OUTAGE_WINDOW, Uptime};
use crate::clock::{find_nth_highest, get_interval, subtract_duration};
use crate::close_view::ServiceView;
use crate::context::Context;
use crate::peers::Peers;
use crate::seam::Outage;
use crate::shard::ShardLedger;
use crate::{Directory, DowntimeReport, Message, UptimeReport};

/// The heartbeat intervals that two nodes may need to confirm that they hear each other.
const HANDSHAKE_INTERVAL_COUNT: u32 = 3;
/// The time with a quorum for which a node waits for reports that could still rule out a hold.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is behind with its clients reports no outage this long after the deadline at the latest.
const MAX_REPORT_DEFERRAL: Duration = Duration::from_secs(5);
/// The quorum uptime that a decision gets even if the hold is shorter, so that the archive records the outage.
const MIN_DECISION_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval between two [`DowntimeReport`]s. A node that takes one over counts its age as downtime.
const DOWNTIME_REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OutageMonitor {
    outage: Outage,
    /// Whether the reports call for a `Hold` of this node.
    is_vote_due: bool,
    /// Whether this node has published `Hold`. It then seals only if the log decides against that.
    has_voted_to_hold: bool,
    /// Whether its heartbeats of this run say if it had an outage.
    has_reported: bool,
    last_available: Option<Duration>,
    /// The last result of [`find_contact_time`].
    last_contact: Option<Duration>,
    downtime_reports: BTreeMap<NodeId, DowntimeReport>,
    next_downtime_report: Duration,
}

impl OutageMonitor {
    pub fn outage(&self) -> Outage {
        self.outage
    }

    /// Updates `meter` and the finding. `has_sealed` is whether the node has published its seal in this run.
    pub fn update_outage(
        &mut self,
        context: &mut Context,
        Environment {
            ledger,
            control,
            log,
        }: &Environment,
        meter: &mut UptimeMeter,
        service: ServiceView,
        has_sealed: bool,
    ) {
        let (peers, deadline) = (&log.peers, meter.uptime.deadline);
        if let Some(start) = control.opened_at.filter(|_| self.last_available.is_none()) {
            meter.uptime.raise_start(start);
        }
        meter.count_quorum_time(context, log);
        let elapsed = meter.interval();
        self.update_availability(
            context,
            peers,
            &mut meter.uptime,
            service.is_serving,
            elapsed,
        );
        if !self.has_reported {
            if service.is_overrun && !meter.uptime.has_outage() {
                tracing::warn!("this node has read timely uploads too late, and reports an outage");
                meter.uptime.mark_outage();
            }
            let had_outage = meter.uptime.get_report().had_outage;
            meter.is_report_deferred = had_outage == Some(false)
                && service.is_behind
                && context.get_time() < deadline.time + MAX_REPORT_DEFERRAL;
            self.has_reported = had_outage.is_some() && !meter.is_report_deferred;
        }
        if control.round.is_some() {
            self.send_downtime_report(context, peers, &meter.uptime);
        }
        // The ledger of a restarted node may still be at an earlier deadline.
        if ledger.deadline() == Some(deadline) {
            self.follow_ballot(context, ledger, peers, meter, has_sealed);
        }
        let is_near = get_interval(context.get_time(), deadline.time) <= OUTAGE_WINDOW;
        meter.write_uptime(context, is_near && self.is_blocking_seal(ledger));
    }

    /// Measures whether the node can take bids. `elapsed` is the time since the last call.
    ///
    /// Peers look live for a timeout after their last heartbeat. That time counts only if they are heard
    /// again, and so the deadline passes only with heartbeats that arrive after it.
    fn update_availability(
        &mut self,
        context: &Context,
        peers: &Peers,
        uptime: &mut Uptime,
        is_serving: bool,
        elapsed: Duration,
    ) {
        let (now, time) = (context.now.monotonic, context.get_time());
        let deadline = uptime.deadline.time;
        let has_report = uptime.get_report().had_outage.is_some();
        let Some(contact_time) = find_contact_time(context, peers) else {
            if let Some((available_at, contact_time)) =
                self.last_available.zip(self.last_contact.take())
                && !has_report
            {
                uptime.revoke_availability(available_at.saturating_sub(contact_time));
                self.last_available = Some(available_at.min(contact_time));
            }
            return;
        };
        self.last_contact = Some(contact_time);
        // After the deadline, only the uploads that it has delayed count against a node.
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
            uptime.mark_available(time, gap, tolerance);
        }
    }

    /// Reports to each live peer if this node has downtime, or that peer has reported some.
    fn send_downtime_report(&mut self, context: &mut Context, peers: &Peers, uptime: &Uptime) {
        let now = context.now.monotonic;
        let Some(report) =
            (uptime.get_downtime_report()).filter(|_| now >= self.next_downtime_report)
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
    pub fn add_downtime_report(
        &mut self,
        context: &Context,
        uptime: &mut Uptime,
        peer: NodeId,
        report: DowntimeReport,
    ) {
        let own = uptime.get_downtime_report();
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
            uptime.limit_downtime(bound);
        }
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
    fn follow_ballot(
        &mut self,
        context: &Context,
        ledger: &ShardLedger,
        peers: &Peers,
        meter: &mut UptimeMeter,
        has_sealed: bool,
    ) {
        if ledger.is_released() {
            meter.period = Duration::ZERO;
        }
        self.has_voted_to_hold |= ledger.has_hold_of(context.node);
        let has_sealed = has_sealed || ledger.has_seal_of(context.node);
        let finding = evaluate_reports(context, peers, meter);
        // The node then seals although the log has not decided.
        let is_overdue = meter.period.is_zero()
            || meter.uptime.quorum_uptime() >= meter.period.max(MIN_DECISION_TIMEOUT);
        self.outage = match ledger.outage() {
            Outage::Undecided if is_overdue => Outage::RuledOut,
            Outage::Undecided if self.has_voted_to_hold => Outage::Undecided,
            Outage::Undecided if has_sealed || finding == Some(false) => Outage::RuledOut,
            outage => outage,
        };
        // A node that votes after the decision adds its signature to the archive's evidence.
        self.is_vote_due = self.is_blocking_seal(ledger) && finding == Some(true);
    }

    /// Publishes this node's `Hold`, if it is due.
    pub fn publish_vote(&mut self, context: &mut Context, close_time: Timestamp) {
        if self.is_vote_due && !std::mem::replace(&mut self.has_voted_to_hold, true) {
            context.publish_record(RecordBody::Hold { close_time });
        }
    }
}

/// Returns whether the shard had an outage. The reports of any quorum decide: they include
/// 7 without an outage, or 8 with one.
fn evaluate_reports(context: &Context, peers: &Peers, meter: &UptimeMeter) -> Option<bool> {
    let uptime = &meter.uptime;
    let count_reports = |had_outage| {
        let reports = peers.iterate_reports(uptime.deadline);
        let is_matching = |report: &UptimeReport| report.had_outage == Some(had_outage);
        reports
            .chain([meter.get_report()])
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
    (outage_count >= committee.blocking_minority() && uptime.quorum_uptime() >= timeout)
        .then_some(true)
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

//! Whether a node answers.
//!
//! A missing receipt does not tell a paused node from a slow committee or a slow uplink, and they
//! need opposite reactions. A live node answers a status probe within a round trip, whatever its
//! backlog. While an upload is in flight, a probe would queue behind it, so the node sends heartbeats
//! instead, which need no uplink. A node that is overdue with either is *silent* once another node
//! has answered a later request. Without that, the client or its link is what has stalled.

use std::time::Duration;

use tally_protocol::api::{HEARTBEAT_DURATION, HEARTBEAT_INTERVAL};
use tally_protocol::{NodeId, NodeSet};

use super::{Condition, HealthTable, Profile};
use crate::{Call, Request};

/// A node that holds a submission is probed when it has not been heard for this long.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The nodes in use are probed this often while submissions keep starting.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval for an old submission or for many nodes, and the limit on a slow uplink.
const SLOW_REFRESH_INTERVAL: Duration = Duration::from_secs(4);
pub(super) const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(15);
/// The shortest time without a reply after which a node is silent.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LOAD_ALLOWANCE: Duration = Duration::from_secs(8);
/// A further node that has confirmed a delay is asked again just before its status is forgotten.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(40);
/// The first request on a connection also waits for the TCP and TLS handshakes.
const FIRST_REQUEST_ROUND_TRIPS: u32 = 3;
/// A carrier's entry node and its standby.
const CARRIER_NODE_COUNT: usize = 2;
/// With a third of 21 nodes down, these include a live one 999 times in 1,000.
pub const ALTERNATIVE_NODE_COUNT: usize = 5;

/// Which nodes a delivery needs statuses of, besides those that it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProbeScope {
    /// The nodes that it may fail over to.
    Standby,
    /// Enough to include one without a backlog, unless most have one.
    Alternatives,
    /// Enough to include an honest node, which confirms or refutes that receipts are late everywhere.
    WeakQuorum,
    /// A quorum, of which most are honest, because admission seems to have ended or is refused.
    Quorum,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Liveness {
    heard_at: Option<Duration>,
    probed_at: Option<Duration>,
    /// When the oldest probe since `heard_at` was sent.
    unanswered_since: Option<Duration>,
    /// When the node would have been heard, going by another node's reply to a later request.
    overtaken_at: Option<Duration>,
    /// When the newest request that the node has answered was sent.
    answered_request_at: Option<Duration>,
    has_failed: bool,
    heartbeats_until: Duration,
    uploading_until: Duration,
    pub round_trip: Option<Duration>,
    /// Whether `round_trip` has a sample that waited for neither a handshake nor an upload.
    pub has_clean_sample: bool,
}

impl Liveness {
    /// Returns the time from which a reply or a heartbeat is awaited.
    fn get_awaited_since(&self) -> Option<Duration> {
        match self.heard_at {
            Some(time) if time < self.heartbeats_until => Some(time + HEARTBEAT_INTERVAL / 2),
            _ => self.unanswered_since,
        }
    }
}

fn is_recent(time: Option<Duration>, now: Duration, interval: Duration) -> bool {
    time.is_some_and(|time| now < time + interval)
}

impl HealthTable {
    fn get_liveness(&self, node: NodeId) -> &Liveness {
        &self.get_record(node).liveness
    }

    fn get_liveness_mut(&mut self, node: NodeId) -> &mut Liveness {
        &mut self.get_record_mut(node).liveness
    }

    fn is_uploading(&self, now: Duration) -> bool {
        self.nodes
            .iter()
            .any(|record| now < record.liveness.uploading_until)
    }

    /// Records that uploads to `node` are in flight, at most until `end`.
    pub fn set_upload_end(&mut self, node: NodeId, end: Duration) {
        self.get_liveness_mut(node).uploading_until = end;
    }

    /// Records that no further heartbeat of `node` is due.
    pub fn stop_heartbeats(&mut self, node: NodeId) {
        let liveness = self.get_liveness_mut(node);
        if liveness.overtaken_at.is_some() {
            liveness.unanswered_since = liveness.get_awaited_since();
        }
        liveness.heartbeats_until = Duration::ZERO;
    }

    /// Records a probe of `node` as sent, and returns false if one is already awaited.
    pub fn start_probe(&mut self, now: Duration, node: NodeId) -> bool {
        let liveness = self.get_liveness_mut(node);
        let is_needed = liveness.unanswered_since.is_none();
        if is_needed {
            (liveness.probed_at, liveness.unanswered_since) = (Some(now), Some(now));
        }
        is_needed
    }

    fn mark_heard(&mut self, now: Duration, request: &Request) {
        let liveness = self.get_liveness_mut(request.node);
        (liveness.heard_at, liveness.has_failed) = (Some(now), false);
        (liveness.unanswered_since, liveness.overtaken_at) = (None, None);
        liveness.answered_request_at = liveness.answered_request_at.max(Some(request.sent_at));
    }

    pub(super) fn record_progress(
        &mut self,
        now: Duration,
        request: &Request,
        received_size: usize,
    ) {
        if request.call == Call::Status {
            return;
        }
        self.mark_heard(now, request);
        match request.call {
            // A proxy that buffers responses may pass on the headers, but no heartbeat.
            Call::Heartbeats if received_size > 0 => {
                let until = &mut self.get_liveness_mut(request.node).heartbeats_until;
                *until =
                    (request.sent_at + HEARTBEAT_DURATION - 2 * HEARTBEAT_INTERVAL).max(*until);
            }
            Call::Document { .. } if received_size == 0 => {
                self.record_round_trip(now, request);
                self.update_medians(now);
            }
            _ => {}
        }
    }

    pub(super) fn record_reply(&mut self, now: Duration, request: &Request) {
        // If this probe has queued on the client's link, so may the packets of an overdue node.
        let queue_delay = if request.call == Call::Status && self.is_uploading(now) {
            now.saturating_sub(request.sent_at + self.get_reply_time(request.node))
        } else {
            Duration::ZERO
        };
        self.mark_heard(now, request);
        self.comparison_count = 0;
        self.count_reply();
        for record in &mut self.nodes {
            let since = record.liveness.get_awaited_since();
            if since.is_some_and(|since| since <= request.sent_at && since + PROBE_INTERVAL <= now)
            {
                record
                    .liveness
                    .overtaken_at
                    .get_or_insert(now + 2 * queue_delay);
            }
        }
    }

    pub(super) fn record_failure(&mut self, now: Duration, request: &Request) {
        let load_allowance = self.get_load_allowance(request.node);
        let liveness = self.get_liveness_mut(request.node);
        let is_timeout = now >= request.sent_at + request.timeout();
        // A timeout says nothing if the request was behind an upload, or the node was heard since.
        let is_explained = now < liveness.uploading_until
            || liveness.answered_request_at > Some(request.sent_at)
            || is_recent(liveness.get_awaited_since(), now, load_allowance)
            || is_recent(liveness.heard_at, now, REFRESH_INTERVAL);
        liveness.has_failed |= !(is_timeout && is_explained);
        if is_timeout && !is_explained {
            self.count_timeout();
        }
    }

    pub(super) fn record_round_trip(&mut self, now: Duration, request: &Request) {
        let (sample, is_uploading) = (now.saturating_sub(request.sent_at), self.is_uploading(now));
        let expected = self.get_reply_time(request.node);
        let liveness = self.get_liveness_mut(request.node);
        liveness.has_clean_sample |= liveness.round_trip.is_some() && !is_uploading;
        // A sample that includes a handshake, a pause or an upload is an outlier.
        liveness.round_trip = Some(match liveness.round_trip {
            _ if is_uploading => sample.min(expected),
            None => sample,
            Some(old) => sample.min((old + sample) / 2),
        });
    }

    /// Returns how long `node` should take to answer a probe.
    pub fn get_reply_time(&self, node: NodeId) -> Duration {
        let first_reply_time = FIRST_REQUEST_ROUND_TRIPS * self.round_trip();
        self.get_liveness(node)
            .round_trip
            .unwrap_or(first_reply_time)
    }

    /// Returns the nodes to probe now, and records the probes as sent. `holders` are the nodes that
    /// the caller has been waiting for since `age` ago. Probes become rarer with age.
    pub fn take_due_probes(
        &mut self,
        now: Duration,
        holders: NodeSet,
        age: Duration,
        scope: ProbeScope,
    ) -> NodeSet {
        let select_nodes = |count| {
            self.list_preferred_nodes(now, Condition::Isolated, count)
                .collect::<NodeSet>()
        };
        let refreshed = match (self.profile, scope) {
            (Profile::Pooled, _) => self.committee.nodes(),
            (_, ProbeScope::Standby) => select_nodes(CARRIER_NODE_COUNT),
            (_, ProbeScope::Alternatives) => select_nodes(ALTERNATIVE_NODE_COUNT),
            (_, ProbeScope::WeakQuorum) => select_nodes(self.committee.weak_quorum()),
            (_, ProbeScope::Quorum) => Some(select_nodes(self.committee.threshold()))
                .filter(|nodes| nodes.len() == self.committee.threshold())
                .unwrap_or(self.committee.nodes()),
        };
        let standby_nodes = select_nodes(CARRIER_NODE_COUNT).union(holders);
        let is_wide = self.profile == Profile::Carrier && scope != ProbeScope::Standby;
        let refresh_interval = if is_wide {
            SLOW_REFRESH_INTERVAL.max(age / 2)
        } else {
            (age / 2).clamp(REFRESH_INTERVAL, SLOW_REFRESH_INTERVAL)
        };
        let refresh_interval = (refresh_interval + 4 * self.upload_delay).min(MAX_REFRESH_INTERVAL);
        let watch_interval = (age / 8).clamp(PROBE_INTERVAL, REFRESH_INTERVAL) + self.upload_delay;
        let mut due_nodes = NodeSet::default();
        for node in refreshed.union(holders).iter() {
            let excess_delay = self.get_excess_delay(node);
            // A node that says that receipts are late is not asked ten times a second whether it runs.
            let max_interval = (age / 2).clamp(REFRESH_INTERVAL, 2 * SLOW_REFRESH_INTERVAL);
            let watch_interval = watch_interval.max(excess_delay.min(max_interval));
            let refresh_interval = match scope {
                _ if self.profile == Profile::Pooled => refresh_interval,
                // An old report of prompt receipts must not cause a resend.
                ProbeScope::WeakQuorum if excess_delay.is_zero() => {
                    REFRESH_INTERVAL + self.upload_delay
                }
                ProbeScope::WeakQuorum if !standby_nodes.contains(node) => CONFIRMATION_INTERVAL,
                _ => refresh_interval,
            };
            let liveness = self.get_liveness(node);
            let is_uploading = now < liveness.uploading_until;
            let is_watched = holders.contains(node)
                && !is_uploading
                && liveness.get_awaited_since().is_none()
                && !is_recent(liveness.heard_at, now, PROBE_INTERVAL / 2)
                && !is_recent(liveness.probed_at, now, watch_interval);
            let is_due = is_watched || !is_recent(liveness.probed_at, now, refresh_interval);
            if is_due && (holders.contains(node) || self.take_request_permit(now).is_ok()) {
                let liveness = self.get_liveness_mut(node);
                liveness.probed_at = Some(now);
                if !is_uploading {
                    liveness.unanswered_since.get_or_insert(now);
                }
                due_nodes.insert(node);
            }
        }
        let comparison = self.take_comparison_probe(now, holders);
        due_nodes.union(comparison.into_iter().collect())
    }

    /// A holder only counts as silent if another node answers meanwhile, so this chooses one to ask.
    fn take_comparison_probe(&mut self, now: Duration, holders: NodeSet) -> Option<NodeId> {
        let is_overdue = |node| {
            let liveness = self.get_liveness(node);
            let allowance = self
                .get_silence_timeout(node)
                .saturating_sub(2 * self.round_trip())
                .max(PROBE_INTERVAL);
            liveness.overtaken_at.is_none()
                && liveness
                    .get_awaited_since()
                    .is_some_and(|since| now >= since + allowance)
        };
        if now < self.next_comparison_at || !holders.iter().any(is_overdue) {
            return None;
        }
        self.next_comparison_at = now + PROBE_INTERVAL * (1 << (self.comparison_count / 2).min(5));
        self.comparison_count += 1;
        let is_occupied = |node: &NodeId| {
            let liveness = self.get_liveness(*node);
            liveness.get_awaited_since().is_some() || now < liveness.uploading_until
        };
        let occupied = self.committee.nodes().iter().filter(is_occupied).collect();
        let (node, _) = self.choose_node(now, occupied)?;
        self.get_liveness_mut(node).unanswered_since = Some(now);
        Some(node)
    }

    fn get_silence_timeout(&self, node: NodeId) -> Duration {
        let own_allowance = match self.get_liveness(node).round_trip {
            Some(round_trip) => 2 * round_trip,
            None => self.get_reply_time(node) + MIN_SILENCE_TIMEOUT,
        };
        let timeout = MIN_SILENCE_TIMEOUT.max(3 * self.round_trip());
        timeout.max(own_allowance.min(REFRESH_INTERVAL))
            + self.upload_delay
            + self.get_load_allowance(node)
    }

    /// A node that is behind with receipts is often slow to answer too, and a failover would add to
    /// everyone's load. It gets more time, but never most of what is left until the close.
    fn get_load_allowance(&self, node: NodeId) -> Duration {
        let awaited_since = self.get_liveness(node).get_awaited_since();
        let time_to_close = awaited_since.and_then(|time| self.get_time_to_close(time));
        (self.get_excess_delay(node).min(MAX_LOAD_ALLOWANCE))
            .min(time_to_close.unwrap_or(Duration::MAX) / 2)
    }

    /// Returns when `node` becomes unreachable unless it is heard.
    pub fn get_silence_deadline(&self, node: NodeId) -> Option<Duration> {
        let liveness = self.get_liveness(node);
        let overtaken_at = liveness.overtaken_at?;
        Some(overtaken_at.max(liveness.get_awaited_since()? + self.get_silence_timeout(node)))
    }

    pub fn is_unreachable(&self, now: Duration, node: NodeId) -> bool {
        self.get_liveness(node).has_failed
            || self
                .get_silence_deadline(node)
                .is_some_and(|end| now >= end)
    }

    /// Returns whether `node` has answered within about one refresh, and is not late with the reply
    /// to a probe.
    pub fn is_likely_live(&self, now: Duration, node: NodeId) -> bool {
        let liveness = self.get_liveness(node);
        let round_trip = liveness.round_trip.unwrap_or(self.round_trip());
        let allowance = round_trip + PROBE_INTERVAL / 4 + self.upload_delay;
        !liveness.has_failed
            && is_recent(liveness.heard_at, now, 2 * REFRESH_INTERVAL)
            && liveness
                .unanswered_since
                .is_none_or(|since| now < since + allowance)
    }

    /// When `node` last answered.
    pub fn get_heard_at(&self, node: NodeId) -> Option<Duration> {
        self.get_liveness(node).heard_at
    }

    /// Returns whether `node` was running when a request sent at `time` reached it.
    pub fn is_heard_after(&self, node: NodeId, time: Duration) -> bool {
        let liveness = self.get_liveness(node);
        liveness.answered_request_at >= Some(time)
            || liveness.heard_at >= Some(time + liveness.round_trip.unwrap_or(self.round_trip()))
    }
}

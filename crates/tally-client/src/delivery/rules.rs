//! When a submission is uploaded again, and which nodes are asked for its outcomes.
//!
//! Each upload can cost the committee a broadcast, so a submission normally has one holder, and gets
//! another only by these rules (journal/client-failover.md):
//!
//! 1. **No holder.** Upload at once, with backoff after repeated failures.
//! 2. **Every holder is unreachable or isolated.** Upload to a node in better condition, if one is
//!    known to answer. If none does, the fault is on the client's side or everywhere.
//! 3. **The deadline is near, and no holder has been heard since its upload.** There is no time to
//!    find out, so upload to several nodes.
//! 4. **The holder has the upload, but gives no verdict.** Poll outcomes. Upload again only with
//!    exponential backoff. Unless later submissions have overtaken this one, stay within the
//!    client's budget, and wait much longer if the committee says that it is slow.
//!
//! A holder that lags in verification has still broadcast the submission, so it causes no upload.
//! Another node is asked for the outcomes.

use std::time::Duration;

use tally_protocol::api::OutcomesRequest;
use tally_protocol::{ItemId, ItemKind, NodeId, NodeSet};

use super::{Delivery, Holder, Upload};
use crate::health::{Condition, HealthTable, ProbeScope};
use crate::{Call, Request};

/// How long a node may hold a request while it waits for verdicts.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(5);
/// A query waits longer the older its submission is, since an outage makes thousands of them wait.
const MAX_QUERY_WAIT: Duration = Duration::from_secs(20);
/// The shortest time between two polls, in case a node answers without waiting.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Rule 1: the first and the longest delay between uploads that keep failing.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// Rule 3: how long before the deadline the last uploads leave, to allow for jitter.
pub(super) const DEADLINE_MARGIN: Duration = Duration::from_millis(60);
/// Rule 3: a node that was heard longer ago than this may have stopped.
const FRESH_REPLY_AGE: Duration = Duration::from_millis(300);
/// Rule 4: the time without a verdict before a second upload. It doubles with each further one.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Rule 4: the factor on [`STALL_TIMEOUT`] while the committee says that it is slow.
const SLOW_COMMITTEE_FACTOR: u32 = 16;
/// Rule 4: no second upload before this multiple of the receipt delay that a weak quorum reports.
const REPORTED_DELAY_FACTOR: u32 = 3;
/// Rule 4: the factor for an upload that nodes pace, unless the deadline is only a few timeouts away.
const PACED_FACTOR: u32 = 4;

impl Delivery {
    /// Returns the delay before the next upload under rule 1. There is none until more nodes have
    /// failed than can be down in a working committee, or three working ones have declined.
    pub(super) fn get_backoff(&self, now: Duration, health: &mut HealthTable) -> Duration {
        // After the deadline, a query waits for the closed set, and an upload only helps after an extension.
        let header = self.submission.header();
        let is_late = health.has_admission_ended(now, header.round, header.kind);
        if is_late && self.is_closing && self.decline_count >= 2 {
            return MAX_WAIT;
        }
        if let Some(exponent) = self.count_excess_quota_declines() {
            return health.add_jitter(MAX_BACKOFF * (1 << exponent.min(4)));
        }
        let by_failures = self
            .failure_count
            .checked_sub(self.get_holder_limit() as u32);
        by_failures
            .max(self.decline_count.checked_sub(3))
            .map_or(Duration::ZERO, |exponent| {
                health.add_jitter(MAX_BACKOFF.min(MIN_BACKOFF * (1 << exponent.min(8))))
            })
    }

    /// Returns `None` until a weak quorum has found the carrier over its quota. From then on, uploads
    /// back off for longer and are not hedged.
    fn count_excess_quota_declines(&self) -> Option<u32> {
        self.quota_decline_count
            .checked_sub(self.committee.weak_quorum() as u32)
    }

    /// A client's two nodes can both be faulty, so it consults more before it accepts a reason
    /// to wait or to stop uploading.
    pub(super) fn get_probe_scope(&self, now: Duration, health: &HealthTable) -> ProbeScope {
        let is_delay_reported = |holder: &Holder| {
            now >= holder.arrived_at + health.upload_delay + STALL_TIMEOUT / 2
                && !health.get_excess_delay(holder.node).is_zero()
        };
        // The nodes that answer may all be faulty, and only a probe shows that others have returned.
        let is_failing = self.stall_count > 1 || self.uploads.len() > self.get_holder_limit();
        if is_failing || self.is_closing || !self.tracker.get_refusing_nodes().is_empty() {
            ProbeScope::Quorum
        } else if self.holders.iter().any(is_delay_reported) {
            ProbeScope::WeakQuorum
        } else if self.holders.iter().any(|holder| health.is_congested(holder.node))
            // A failover would have no time for a handshake.
            || self.get_deadline(health).is_some_and(|deadline| now < deadline && deadline < now + STALL_TIMEOUT / 2)
        {
            ProbeScope::Alternatives
        } else {
            ProbeScope::Standby
        }
    }

    /// Chooses a node for a new request, preferring those that have not failed this delivery.
    fn choose_node(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        excluded: NodeSet,
    ) -> Option<(NodeId, Condition)> {
        let excluded = excluded.union(self.uploading).union(self.get_holders());
        let untried = health.choose_node(now, excluded.union(self.failed));
        if untried.is_some_and(|(_, condition)| condition < Condition::Unreachable) {
            return untried;
        }
        let any = health.choose_node(now, excluded);
        if untried.is_some()
            && any.is_some_and(|(_, condition)| condition == Condition::Unreachable)
        {
            return untried;
        }
        self.failed = self.rejecting;
        any
    }

    fn start_upload(&mut self, now: Duration, node: NodeId, requests: &mut Vec<Request>) {
        self.holders.push(Holder {
            node,
            sent_at: now,
            arrived_at: now,
        });
        self.uploading.insert(node);
        self.late_check.add_upload(node);
        self.uploads.push(Upload {
            node,
            sent_after: now.saturating_sub(self.created_at),
            acknowledged_after: None,
            answered_after: None,
        });
        let call = Call::Submit {
            submission: self.submission.clone(),
            wait: MAX_WAIT,
        };
        requests.push(Request {
            node,
            call,
            sent_at: now,
        });
    }

    /// Rules 1 and 2.
    pub(super) fn replace_holders(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        refusing: NodeSet,
        requests: &mut Vec<Request>,
    ) {
        if self.uploads.is_empty() {
            health.earn_credit();
            let is_member = |node: &NodeId| self.committee.get_member(*node).is_some();
            if let Some(node) = self.options.first_node.filter(is_member) {
                return self.start_upload(now, node, requests);
            }
        }
        if now < self.next_upload_at {
            return;
        }
        let pending = self.get_pending();
        // No reply will show whether such a holder has restarted and lost the submission.
        let is_lost = |holder: &Holder| {
            !pending.contains(holder.node) && health.is_unreachable(now, holder.node)
        };
        self.holders.retain(|holder| !is_lost(holder));
        let conditions = self
            .holders
            .iter()
            .map(|holder| health.get_condition(now, holder.node));
        match conditions.min() {
            None => {
                // A node signs a refusal of a submission only if it gets the bytes. Doubling the
                // uploads is fast if the refusal is true, and costs one broadcast if it is not.
                let signed_count = self.refusing_submission.len();
                let missing_count = self.committee.weak_quorum().saturating_sub(signed_count);
                for _ in 0..signed_count.min(missing_count).max(1) {
                    if let Some((node, _)) = self.choose_node(now, health, refusing) {
                        self.start_upload(now, node, requests);
                    }
                }
            }
            Some(best)
                if best >= Condition::Isolated && self.holders.len() < self.get_holder_limit() =>
            {
                let candidate = self.choose_node(now, health, refusing);
                if let Some((node, _)) = candidate.filter(|(_, condition)| *condition < best) {
                    self.start_upload(now, node, requests);
                }
            }
            _ => {}
        }
    }

    /// The number of holders that include a live one if the committee has a quorum.
    fn get_holder_limit(&self) -> usize {
        self.committee.node_count() - self.committee.threshold() + 1
    }

    /// Rule 3.
    pub(super) fn hedge_deadline(
        &mut self,
        now: Duration,
        deadline: Duration,
        health: &mut HealthTable,
        refusing: NodeSet,
        requests: &mut Vec<Request>,
    ) {
        // The estimate of the deadline can be early, so the rule also applies just after it.
        let is_near = now + DEADLINE_MARGIN >= deadline && now < deadline + DEADLINE_MARGIN;
        if !is_near
            || self.count_excess_quota_declines().is_some()
            || std::mem::replace(&mut self.is_deadline_hedged, true)
        {
            return;
        }
        if self
            .holders
            .iter()
            .any(|holder| health.is_heard_after(holder.node, holder.sent_at))
        {
            return;
        }
        while self.holders.len() < self.get_holder_limit()
            && self
                .holders
                .iter()
                .filter(|holder| {
                    health.is_likely_live(now, holder.node)
                        && health.get_heard_at(holder.node) >= now.checked_sub(FRESH_REPLY_AGE)
                })
                .count()
                < 2
        {
            // A node that has just stopped still looks healthy, but others were heard after it.
            let candidates = [(); 4].map(|()| self.choose_node(now, health, refusing));
            let nodes = candidates.into_iter().flatten().map(|(node, _)| node);
            let Some(node) = nodes.max_by_key(|node| health.get_heard_at(*node)) else {
                return;
            };
            self.start_upload(now, node, requests);
        }
    }

    /// Rule 4.
    pub(super) fn resend_stalled(
        &mut self,
        now: Duration,
        deadline: Option<Duration>,
        health: &mut HealthTable,
        refusing: NodeSet,
        requests: &mut Vec<Request>,
    ) {
        let Some(&holder) = self.holders.last() else {
            return;
        };
        // The receipts share the client's link too.
        let uploaded_at = holder.arrived_at + health.upload_delay;
        let waited = now.saturating_sub(uploaded_at);
        if waited < STALL_TIMEOUT / 2 || now < self.next_upload_at {
            return;
        }
        // A later submission has its verdicts, so the committee works and the holder is at fault.
        let is_overtaken = health.has_completion_after(uploaded_at + STALL_TIMEOUT / 2);
        let backoff = 1 << self.stall_count.min(6);
        if !is_overtaken
            && waited < REPORTED_DELAY_FACTOR * backoff * health.get_confirmed_delay(now)
        {
            return;
        }
        let is_committee_slow = !is_overtaken && health.is_committee_slow(now);
        let factor = if is_committee_slow {
            SLOW_COMMITTEE_FACTOR
        } else if self.is_paced
            && deadline.is_none_or(|deadline| deadline > now + 3 * PACED_FACTOR * STALL_TIMEOUT)
        {
            PACED_FACTOR
        } else {
            1
        };
        let is_deadline_near = !is_committee_slow
            && deadline
                .is_some_and(|deadline| now < deadline && deadline < now + STALL_TIMEOUT / 4);
        let timeout = STALL_TIMEOUT * factor * backoff;
        if waited < timeout && !is_deadline_near {
            return;
        }
        if self.holders.len() >= self.get_holder_limit() {
            // The oldest holder may have restarted and lost the submission.
            self.holders.remove(0);
        }
        // Prefer a node whose report has refuted the delay.
        let delayed: NodeSet = (self.committee.nodes().iter())
            .filter(|node| !health.get_excess_delay(*node).is_zero())
            .collect();
        let is_live = |(_, condition): &(NodeId, Condition)| *condition < Condition::Isolated;
        let prompt = self
            .choose_node(now, health, refusing.union(delayed))
            .filter(is_live);
        let Some((node, _)) = prompt.or_else(|| self.choose_node(now, health, refusing)) else {
            return;
        };
        if is_overtaken || health.spend_credits(now) {
            if !is_committee_slow {
                health.penalize_node(now, holder.node);
            }
            self.stall_count += 1;
            self.start_upload(now, node, requests);
        }
    }

    /// Keeps a query pending at one live node, or at enough nodes to confirm a refusal.
    pub(super) fn poll_outcomes(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        refusing: NodeSet,
        requests: &mut Vec<Request>,
    ) {
        if now >= self.next_poll_at {
            self.polled = NodeSet::default();
        }
        let signed_count = refusing.difference(self.refusing_submission).len();
        // The round ends with its set of claims, and only a waiting query still gets a refusal.
        let is_late_claim = self.is_closing && self.submission.header().kind == ItemKind::Claim;
        let expected_count = match signed_count {
            // Without a holder, the next upload asks for the outcomes. Only after the deadline is
            // it worth waiting at a node for the closed set.
            0 if !is_late_claim => usize::from(!self.holders.is_empty() || self.is_closing),
            // Two spare queries hide a slow node.
            _ => self.committee.weak_quorum().saturating_sub(signed_count) + 2,
        };
        let is_live =
            |health: &HealthTable, node| health.get_condition(now, node) < Condition::Unreachable;
        let pending_count = self
            .get_pending()
            .iter()
            .filter(|node| is_live(health, *node))
            .count();
        let lagging: NodeSet = self
            .committee
            .nodes()
            .iter()
            .filter(|node| is_live(health, *node) && health.has_late_verdicts(*node))
            .collect();
        // No verdict is due before the first poll interval, and most lags are shorter.
        let discount = if now < self.started_at + POLL_INTERVAL {
            0
        } else {
            self.get_pending().intersection(lagging).len()
        };
        // A node that has just answered without a verdict keeps its slot until the next poll.
        let idle_count = self
            .polled
            .difference(self.get_pending())
            .difference(refusing)
            .len();
        for index in pending_count - discount + idle_count..expected_count {
            let excluded = refusing.union(self.polled);
            let idle_holders = self
                .get_holders()
                .difference(self.get_pending())
                .difference(excluded)
                .difference(lagging);
            let holder = idle_holders
                .iter()
                .find(|node| health.get_condition(now, *node) < Condition::Isolated);
            let node = holder.or_else(|| {
                let excluded = excluded.union(self.get_pending());
                // A faulty node can stay without an answer, so the nodes take turns.
                [
                    excluded.union(self.queried).union(lagging),
                    excluded.union(lagging),
                    // A lagging node is better than none, but does not replace another.
                    if index + discount < expected_count {
                        excluded
                    } else {
                        self.committee.nodes()
                    },
                ]
                .into_iter()
                .find_map(|excluded| {
                    let (node, condition) = health.choose_node(now, excluded)?;
                    (condition < Condition::Unreachable).then_some(node)
                })
            });
            let Some(node) = node else { return };
            if self.polled.is_empty() {
                self.next_poll_at = now
                    + POLL_INTERVAL
                        .max(now.saturating_sub(self.started_at) / 8)
                        .min(MAX_WAIT);
            }
            if holder.is_none() && self.queried.contains(node) {
                self.queried = NodeSet::default();
            }
            self.polled.insert(node);
            requests.push(self.start_query(now, node, self.tracker.get_unknown_ids()));
        }
    }

    pub(super) fn start_query(&mut self, now: Duration, node: NodeId, ids: Vec<ItemId>) -> Request {
        self.querying.insert(node);
        // The check of a late verdict gives up on a node that is silent for longer than `MAX_WAIT`.
        let max_wait = if self.tracker.is_complete() {
            MAX_WAIT
        } else {
            MAX_QUERY_WAIT
        };
        let header = self.submission.header();
        let query = OutcomesRequest {
            kind: header.kind,
            ids,
        };
        let call = Call::Outcomes {
            round: header.round,
            query,
            wait: (now.saturating_sub(self.started_at) / 2).clamp(MAX_WAIT, max_wait),
        };
        Request {
            node,
            call,
            sent_at: now,
        }
    }
}

//! The state machine of one submission. Trouble makes it ask, and only an answer makes it upload.
//!
//! 1. Upload to one node. It answers with the verdicts, or after [`USUAL_DELAY`] says that it has
//!    stored the submission, and in which batch. Wait there with a long poll.
//! 2. If no node can have the submission, because each one has failed or declined, upload to the next.
//! 3. If a node falls silent or the verdict is late, *ask* the next node for the submission. That node
//!    fetches the batch at once, so no entry node can censor by withholding it.
//! 4. Upload again only to a node that answers `missing`.
//! 5. While the verdict is late, ask further nodes by the [`AskSchedule`], each in place of the last.

use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, OutcomesRequest, Storage, StorageState};
use tally_protocol::{DelayCertificate, Digest, ItemId, NodeId, NodeSet, Submission};

use super::attempt::{Attempt, Purpose, get_spare_time};
use super::items::{ItemTracker, Refused};
use super::late::LateCheck;
use super::schedule::{AskSchedule, USUAL_DELAY};
use super::transfer::{Context, Pending, SharedState};
use super::{Report, Upload};
use crate::health::{Budget, LONG_ATTEMPT_INTERVAL, MIN_ATTEMPT_INTERVAL, SHORT_ATTEMPT_INTERVAL};
use crate::{
    Call, EvidenceError, Failure, Profile, RequestId, Response, SUBMISSION_SIZE, WARM_NODE_COUNT,
};

/// How long a node that is asked has to fetch the batch, unless the committee is overloaded.
const FETCH_WAIT: Duration = Duration::from_millis(1_500);
/// The most nodes that are asked at once in place of stalled ones.
const MAX_PARALLEL_ASKS: usize = 4;
const POLL_WAIT: Duration = Duration::from_secs(20);
/// The shortest time between two polls, in case a node answers without waiting.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// That time doubles up to this while polls return early, and further if the node has no quorum for a verdict.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(8);
/// How long a node that has declined gets no upload. Nodes send the same value as `Retry-After`.
const DECLINE_DELAY: Duration = Duration::from_secs(1);
/// With this time and two round trips left, an upload replaces a stalled one without asking first.
const URGENT_PERIOD: Duration = Duration::from_millis(200);
/// An upload that starts this close to the deadline leaves time for only one copy.
const LAST_COPY_PERIOD: Duration = Duration::from_millis(1_500);

/// What remains of a [`Response`] once its evidence is verified and recorded.
pub(super) enum Reply {
    Answers(
        Option<Storage>,
        Option<DelayCertificate>,
        Result<Refused, EvidenceError>,
    ),
    Failure(Failure),
}

/// Returns whether the node that reports `storage` hears so few peers that the others can be a quorum.
fn is_isolated(storage: Storage) -> bool {
    storage.is_lagging && !storage.has_quorum
}

#[derive(Debug)]
pub(super) struct Delivery {
    index: usize,
    submission: Submission,
    pub tracker: ItemTracker,
    pub late_check: LateCheck,
    pub attempts: Vec<Attempt>,
    /// Whether it has made a request.
    pub has_started: bool,
    /// Whether only a pipeline or an earlier transfer has carried it. A copy then waits for the window.
    pub waits_for_window: bool,
    /// Whether an earlier transfer may have sent it, and no node has answered yet.
    pub is_resuming: bool,
    /// The node that gets the next upload.
    pub target: Option<NodeId>,
    /// The first node that has said that it holds the submission, and has not lost it since.
    holder: Option<NodeId>,
    batch: Option<Digest>,
    /// Whether a node has said that enough nodes hold it to keep the set open.
    is_replicated: bool,
    /// Whether the last node to say that it holds the submission had no quorum, but was not isolated.
    is_quorum_lost: bool,
    /// The nodes that have answered `missing`, and are asked again. No later question cancels that.
    confirming: NodeSet,
    /// Whether a node that is not known to have lost or refused it may have received it.
    may_be_held: bool,
    /// The nodes that get a long poll.
    polled: NodeSet,
    /// Those of them that have answered `closing`, and so have not said whether they lag.
    closing: NodeSet,
    /// The nodes that have answered `recovering` after the deadline, and have not admitted items since.
    /// Repeated uploads would fill the link over which they catch up, so they get a query instead.
    recovering: NodeSet,
    /// The nodes that were left because they lag.
    lagging_count: usize,
    /// The nodes that were asked, and those that got an upload, since every node was last tried.
    tried: NodeSet,
    uploaded: NodeSet,
    /// The nodes that answered with a final error.
    rejecting: NodeSet,
    /// Once a node has deleted the round, the nodes that may still have it.
    unasked_holders: Option<NodeSet>,
    is_over_quota: bool,
    /// Whether a node has answered without a storage state, as one does for an ended round.
    may_have_ended: bool,
    budget: Budget,
    next_poll_at: Duration,
    /// The time from the last poll to the next, and when the wait of the last ends.
    poll_interval: Duration,
    poll_ends_at: Duration,
    /// The limit of `poll_interval` that the last response allows.
    max_poll_interval: Duration,
    schedule: AskSchedule,
    uploads: Vec<Upload>,
    last_error: Option<String>,
}

impl Delivery {
    pub fn new(index: usize, submission: Submission) -> Self {
        Self {
            index,
            tracker: ItemTracker::new(&submission),
            submission,
            late_check: LateCheck::default(),
            attempts: Vec::new(),
            has_started: false,
            waits_for_window: false,
            is_resuming: false,
            target: None,
            holder: None,
            batch: None,
            is_replicated: false,
            is_quorum_lost: false,
            confirming: NodeSet::default(),
            may_be_held: false,
            polled: NodeSet::default(),
            closing: NodeSet::default(),
            recovering: NodeSet::default(),
            lagging_count: 0,
            tried: NodeSet::default(),
            uploaded: NodeSet::default(),
            rejecting: NodeSet::default(),
            unasked_holders: None,
            is_over_quota: false,
            may_have_ended: false,
            budget: Budget::default(),
            next_poll_at: Duration::ZERO,
            poll_interval: POLL_INTERVAL,
            poll_ends_at: Duration::ZERO,
            max_poll_interval: POLL_INTERVAL,
            schedule: AskSchedule::default(),
            uploads: Vec::new(),
            last_error: None,
        }
    }

    pub fn submission(&self) -> &Submission {
        &self.submission
    }

    /// Notes that an earlier transfer may have sent the submission to any of `nodes`, so that it asks
    /// before it uploads.
    pub fn mark_resent(&mut self, nodes: NodeSet) {
        (nodes.iter()).for_each(|node| self.late_check.add_upload(node));
        (self.may_be_held, self.waits_for_window, self.is_resuming) = (true, true, true);
    }

    /// Returns whether only an earlier transfer has uploaded it, and no refusal is expected.
    pub fn was_delivered_earlier(&self, context: &Context) -> bool {
        self.uploads.is_empty() && self.confirming.is_empty() && !context.state.is_closing
    }

    /// Lets a resent submission that has made no request be uploaded without a query.
    pub fn skip_resume_query(&mut self) {
        if !self.has_started && std::mem::take(&mut self.is_resuming) {
            (self.may_be_held, self.waits_for_window) = (false, false);
        }
    }

    /// Returns whether its next request is an upload that only the window delays.
    pub fn is_unsent(&self) -> bool {
        (self.waits_for_window || !self.has_started)
            && (!self.may_be_held || self.target.is_some())
            && self.attempts.is_empty()
    }

    /// Returns the nodes that it waits at, unless they can stop without a loss.
    pub fn get_critical_holders(&self) -> NodeSet {
        match self.is_replicated || self.tracker.is_complete() {
            true => NodeSet::default(),
            false => self.polled.union(self.get_queried_nodes()),
        }
    }

    /// Cancels an unacknowledged upload to `slow_node`, so that it is repeated at `node`.
    pub fn move_upload(&mut self, context: &mut Context, slow_node: NodeId, node: NodeId) {
        let is_slow =
            |attempt: &Attempt| attempt.node == slow_node && attempt.is_unacknowledged_upload();
        if self.attempts.iter().any(is_slow) || self.target == Some(slow_node) {
            self.cancel_attempts(context, is_slow);
            (self.target, self.waits_for_window) = (Some(node), true);
        }
    }

    /// Repeats an unacknowledged upload to `silent_node` at `node`, which lacks an earlier submission.
    pub fn redirect_upload(&mut self, silent_node: NodeId, node: NodeId) {
        let is_silent =
            |attempt: &Attempt| attempt.node == silent_node && attempt.is_unacknowledged_upload();
        if self.holder.is_none()
            && self.attempts.iter().any(is_silent)
            && !self.uploaded.contains(node)
        {
            self.target.get_or_insert(node);
        }
    }

    pub fn into_report(self) -> Report {
        Report {
            items: self.tracker.into_items(),
            uploads: self.uploads,
            last_error: self.last_error,
        }
    }

    /// Sends the requests that are due, and returns whether the delivery continues. Unless `may_ask`,
    /// a late verdict alone does not make it ask another node.
    pub fn send_requests(&mut self, context: &mut Context, may_ask: bool) -> bool {
        // A final error is unsigned, so it ends the delivery but proves no verdict.
        if self.rejecting.len() >= context.health.committee.weak_quorum() {
            return self.ask_remaining_nodes(context);
        }
        if self.tracker.is_complete() {
            return self.check_late_items(context);
        }
        let (mut waiting, mut stalled) = (self.polled, NodeSet::default());
        for attempt in &self.attempts {
            // The queries of a resumed transfer queue behind each other.
            let margin = context.limit_wait(FETCH_WAIT) * u32::from(self.is_resuming) / 2;
            let stall_time = attempt.get_stall_time(context).map(|time| time + margin);
            if stall_time.is_some_and(|time| context.poll_deadline(time)) {
                context.health.mark_silent(context.now, attempt.node);
                waiting.remove(attempt.node);
                // A holder that is slow to answer a check is more likely busy than one of many failed nodes.
                if !attempt.is_waiting_query() {
                    stalled.insert(attempt.node);
                }
            } else if attempt.is_upload() {
                return true;
            } else {
                waiting.insert(attempt.node);
            }
        }
        let round_trips = self
            .attempts
            .iter()
            .map(|attempt| context.health.get_round_trip(attempt.node));
        let urgent_period = URGENT_PERIOD + 2 * round_trips.max().unwrap_or_default();
        let is_urgent = (context.state.deadline).is_some_and(|deadline| {
            context.poll_deadline(deadline.saturating_sub(urgent_period)) && context.now <= deadline
        });
        let is_lost = !self.may_be_held
            || is_urgent
                && waiting.is_empty()
                && self
                    .attempts
                    .iter()
                    .all(|attempt| !attempt.is_waiting_query() && attempt.is_unheard(context))
                && self.may_upload_copy(context);
        if self.target.is_some() || is_lost && !context.state.is_closing {
            if self.waits_for_window && !context.state.uplink.has_room_after(0) {
                return true;
            }
            let copy_time = self.get_last_copy_time(context);
            if !is_urgent && copy_time.is_some_and(|time| !context.poll_deadline(time)) {
                return true;
            }
            if let Some(node) = self.select_entry_node(context) {
                if self.recovering.contains(node) {
                    self.ask_recovering_node(context, node);
                    return self.send_requests(context, may_ask);
                }
                if !is_urgent && copy_time.is_none() {
                    self.cancel_attempts(context, Attempt::is_unacknowledged_upload);
                }
                self.start_upload(context, node, Vec::new());
                // Just before the deadline, every open connection gets a copy.
                let next = context.health.choose_node(context.now, self.tried);
                if self
                    .attempts
                    .iter()
                    .all(|attempt| attempt.is_stalled(context))
                    && next.is_some_and(|node| context.health.is_connected(context.now, node))
                    && self.may_upload_copy(context)
                {
                    return self.send_requests(context, may_ask);
                }
            }
            return true;
        }
        if self.holder.is_none()
            && !stalled
                .intersection(context.state.suspected_nodes)
                .is_empty()
        {
            return true;
        }
        // A receipt shows that the log has the submission, so its other receipts can wait for the uploads.
        let can_wait = self.was_delivered_earlier(context)
            && self
                .tracker
                .items()
                .iter()
                .any(|item| item.latency.is_some())
            && context.state.uplink.get_remaining_size() > 0;
        self.ask_nodes(
            context,
            waiting.len(),
            2 * (stalled.len() + self.lagging_count),
            may_ask && !can_wait,
        );
        if may_ask || !self.was_delivered_earlier(context) {
            self.send_polls(context, may_ask);
        }
        true
    }

    /// Uses the turn of `node` for an upload to ask whether it admits items.
    fn ask_recovering_node(&mut self, context: &mut Context, node: NodeId) {
        self.uploaded.insert(node);
        (context.health).demote_node(node, context.now + DECLINE_DELAY);
        if !self.get_queried_nodes().contains(node) {
            let ids = self.tracker.get_unknown_ids();
            self.start_query(context, node, Purpose::FirstQuery, ids, Duration::ZERO);
        }
    }

    /// Asks each node once that may not have deleted the round, and returns whether one is awaited.
    fn ask_remaining_nodes(&mut self, context: &mut Context) -> bool {
        let Some(unasked) = self.unasked_holders.filter(|_| !self.tracker.is_complete()) else {
            return false;
        };
        self.cancel_attempts(context, |attempt| attempt.purpose != Purpose::FirstQuery);
        let answered = self.rejecting.union(self.tracker.get_refusing_nodes());
        let count = MAX_PARALLEL_ASKS.saturating_sub(self.attempts.len());
        let nodes: NodeSet = unasked.difference(answered).iter().take(count).collect();
        self.unasked_holders = Some(unasked.difference(nodes));
        for node in nodes.iter() {
            let ids = self.tracker.get_unknown_ids();
            self.start_query(context, node, Purpose::FirstQuery, ids, FETCH_WAIT);
        }
        !self.attempts.is_empty()
    }

    /// Returns when to copy a stalled upload of the last moments, if there is one and nothing else to send.
    ///
    /// Its bytes are in the socket's buffer, and its node may only be distant. If they take under half of
    /// the time left, a copy at half time arrives too. If not, an earlier copy would make both late.
    fn get_last_copy_time(&self, context: &Context) -> Option<Duration> {
        let upload = self
            .attempts
            .iter()
            .find(|attempt| attempt.is_unacknowledged_upload())?;
        let time_left = context.state.deadline?.checked_sub(upload.sent_at)?;
        let round_trip = context.health.get_round_trip(upload.node);
        let is_small = context.state.uplink.get_remaining_size() < 3 * SUBMISSION_SIZE;
        (is_small && time_left < LAST_COPY_PERIOD)
            .then(|| upload.sent_at + time_left.saturating_sub(round_trip + URGENT_PERIOD / 2) / 2)
    }

    /// Returns whether one more node may get the submission unasked. In a small committee, every node
    /// has it before the limit, and [`Self::select_node`] would start over without end.
    fn may_upload_copy(&self, context: &Context) -> bool {
        let used = self.uploaded.union(self.tracker.get_refusing_nodes());
        self.uploaded.len() < WARM_NODE_COUNT && used != context.health.committee.nodes()
    }

    fn send_polls(&mut self, context: &mut Context, may_ask: bool) {
        let idle = self.polled.difference(self.get_queried_nodes());
        // One node without a quorum must not delay the polls at the others.
        self.next_poll_at = self.next_poll_at.min(context.now + self.max_poll_interval);
        if !idle.is_empty() && context.poll_deadline(self.next_poll_at) {
            self.poll_interval = match context.now < self.poll_ends_at {
                true => self.max_poll_interval.min(2 * self.poll_interval),
                false => POLL_INTERVAL,
            };
            self.next_poll_at =
                context.now + context.limit_wait(self.poll_interval).max(POLL_INTERVAL);
            for node in idle.iter() {
                let ids = self.tracker.get_unknown_ids();
                let wait = self.schedule.get_poll_wait(context, node);
                let wait = wait.filter(|_| may_ask).unwrap_or(POLL_WAIT).min(POLL_WAIT);
                let purpose = match self.closing.contains(node) {
                    true => Purpose::FirstQuery,
                    false => Purpose::Poll,
                };
                self.closing.remove(node);
                self.poll_ends_at = context.now + wait;
                self.start_query(context, node, purpose, ids, wait);
            }
        }
    }

    /// Asks further nodes. `waiting_count` nodes that work have a request. Without one, the chance of a
    /// further failure decides how many are asked at once, `spare_count`.
    fn ask_nodes(
        &mut self,
        context: &mut Context,
        waiting_count: usize,
        spare_count: usize,
        may_ask: bool,
    ) {
        // A refusal without a receipt needs a weak quorum. Doubling finds one soon if the refusal is
        // true, and costs little if it is not.
        let signed_count = self.tracker.get_refusing_nodes().len();
        let missing_count = (context.health.committee.weak_quorum()).saturating_sub(signed_count);
        let expected_count = match context.state.is_closing {
            true => (2 * signed_count).clamp(1, missing_count + 1),
            false => 1,
        };
        let is_due = may_ask
            && context.poll_deadline(self.schedule.next_ask_at.max(context.get_downlink_time()));
        let count = match waiting_count {
            0 => expected_count.max(spare_count).min(MAX_PARALLEL_ASKS),
            _ => (expected_count.saturating_sub(waiting_count)).max(usize::from(is_due)),
        };
        for _ in 0..count {
            let Some(node) = self.select_node(context, false) else {
                return;
            };
            if waiting_count >= expected_count {
                self.end_polls(context);
            }
            self.schedule.record_ask(context);
            context.poll_deadline(self.schedule.next_ask_at);
            // A slow fetch would end as `missing`, and so cause an upload.
            let wait = match self.holder.is_some() && self.schedule.is_overloaded() {
                true => POLL_WAIT / 4,
                false => context.limit_wait(FETCH_WAIT),
            };
            let mut ids = self.tracker.get_unknown_ids();
            // One id shows whether the node has the submission.
            if self.is_resuming && !context.state.is_closing {
                ids.truncate(1);
            }
            self.start_query(context, node, Purpose::FirstQuery, ids, wait);
        }
    }

    /// Stops waiting at every node but the holder, unless nodes are about to sign refusals.
    fn end_polls(&mut self, context: &mut Context) {
        if !context.state.is_closing {
            let kept = self.confirming.union(self.holder.into_iter().collect());
            self.polled = self.polled.intersection(kept);
            self.cancel_attempts(context, |attempt| {
                attempt.purpose == Purpose::Poll && !kept.contains(attempt.node)
            });
        }
    }

    pub fn cancel_attempts(
        &mut self,
        context: &mut Context,
        is_obsolete: impl Fn(&Attempt) -> bool,
    ) {
        for attempt in self.attempts.extract_if(.., |attempt| is_obsolete(attempt)) {
            context.state.uplink.remove_flight(attempt.id);
            (context.state.downlink).end_body(context.now, attempt.id);
            context.state.requests.cancel_request(attempt.id);
        }
    }

    pub fn get_queried_nodes(&self) -> NodeSet {
        let queries = self.attempts.iter().filter(|attempt| !attempt.is_upload());
        queries.map(|attempt| attempt.node).collect()
    }

    /// Returns the next node for an upload or a query, once its `Retry-After` and the budget allow it.
    fn select_node(&mut self, context: &mut Context, is_upload: bool) -> Option<NodeId> {
        let refusing = self.tracker.get_refusing_nodes();
        let get_excluded = |delivery: &Self| match is_upload {
            true => delivery.uploaded,
            false => (delivery.tried.union(delivery.polled)).union(delivery.get_queried_nodes()),
        };
        if get_excluded(self).union(refusing) == context.health.committee.nodes() {
            (self.tried, self.uploaded) = (self.rejecting, self.rejecting);
        }
        let node = (context.health).choose_node(context.now, get_excluded(self).union(refusing))?;
        if !context.poll_deadline(context.health.get_record(node).retry_at) {
            return None;
        }
        let max_interval = match self.is_over_quota {
            true => LONG_ATTEMPT_INTERVAL,
            false => context
                .limit_wait(SHORT_ATTEMPT_INTERVAL)
                .max(MIN_ATTEMPT_INTERVAL),
        };
        match (context.health).reserve_delivery_node(
            context.now,
            node,
            max_interval,
            &mut self.budget,
        ) {
            Ok(()) => Some(node),
            Err(time) => {
                context.poll_deadline(time);
                None
            }
        }
    }

    pub fn select_entry_node(&mut self, context: &mut Context) -> Option<NodeId> {
        // While this one waited for the window, another submission may have found its target faulty.
        let is_usable = |node: &NodeId| {
            !self.waits_for_window || context.health.get_record(*node).is_suitable(context.now)
        };
        (self.target.take().filter(is_usable)).or_else(|| self.select_node(context, true))
    }

    /// Notes that a request to `node` has the submission.
    pub fn record_upload(&mut self, context: &Context, node: NodeId) {
        (self.may_be_held, self.target, self.is_resuming) = (true, None, false);
        self.late_check.add_upload(node);
        self.uploads.push(Upload {
            node,
            sent_after: context.get_age(),
            acknowledged_after: None,
            answered_after: None,
        });
    }

    pub fn start_upload(
        &mut self,
        context: &mut Context,
        node: NodeId,
        preceding: Vec<Submission>,
    ) -> RequestId {
        self.cancel_attempts(context, |attempt| attempt.node == node);
        (self.attempts.iter()).for_each(|attempt| context.state.uplink.remove_flight(attempt.id));
        self.polled.remove(node);
        self.waits_for_window = false;
        self.record_upload(context, node);
        context.request_heartbeats(node);
        let (submission, wait) = (self.submission.clone(), context.limit_wait(USUAL_DELAY));
        let parts = preceding.iter().chain([&submission]);
        let sizes = Vec::from_iter(parts.map(|part| part.bytes().len()));
        let id = context.send_request(
            node,
            Call::Submit {
                preceding,
                submission,
                wait,
            },
            Pending::Delivery(self.index),
        );
        let allowance =
            context
                .state
                .uplink
                .add_flight(context.now, context.health, id, node, &sizes);
        let allowance = allowance.max(2 * context.health.upload_delay) + USUAL_DELAY;
        self.add_attempt(context, id, node, Purpose::Upload { allowance, wait }, None);
        id
    }

    /// Notes that `node` has admitted the submission, and returns whether it is the first to.
    pub fn record_admission(&mut self, context: &Context, node: NodeId) -> bool {
        if context.get_time_left().is_some() {
            self.tracker.timely_receivers.insert(node);
        }
        let is_first = (self.uploads.iter()).all(|upload| upload.acknowledged_after.is_none());
        if let Some(upload) = self.uploads.iter_mut().rfind(|upload| upload.node == node) {
            upload.acknowledged_after.get_or_insert(context.get_age());
        }
        is_first
    }

    /// Returns whether it still relies on `node`, which has yet to answer its upload or is polled in the
    /// quiet period.
    pub fn is_waiting_at(&self, context: &Context, node: NodeId) -> bool {
        let is_quiet = self.schedule.is_quiet(context.now) && self.polled.contains(node);
        let last_upload = self.attempts.iter().rfind(|attempt| attempt.is_upload());
        last_upload.map_or(is_quiet, |upload| upload.node == node)
            && self.holder.is_none_or(|holder| holder == node)
            && !(self.target.is_some() || self.tracker.is_complete() || context.state.is_closing)
    }

    /// Continues after another submission's upload has carried this one to `node`, which acknowledged
    /// that `elapsed` ago. The query stands in for the response to an upload of its own. If the node has
    /// failed since, the delivery asks another one instead.
    pub fn request_answers(&mut self, context: &mut Context, node: NodeId, elapsed: Duration) {
        if !elapsed.is_zero() && !context.health.get_record(node).is_suitable(context.now) {
            self.tried.insert(node);
            return;
        }
        let allowance = USUAL_DELAY;
        let wait = context.limit_wait(USUAL_DELAY).saturating_sub(elapsed);
        let ids = self.tracker.get_unknown_ids();
        self.start_query(
            context,
            node,
            Purpose::Upload { allowance, wait },
            ids,
            wait,
        );
    }

    pub fn start_query(
        &mut self,
        context: &mut Context,
        node: NodeId,
        purpose: Purpose,
        ids: Vec<ItemId>,
        wait: Duration,
    ) {
        let is_overdue = (context.state.deadline).is_some_and(|deadline| context.now > deadline);
        let may_cause_copy = purpose == Purpose::FirstQuery
            && self.holder.is_none()
            && !(context.state.is_closing || is_overdue);
        let entry_node = (self.attempts.iter().rfind(|attempt| attempt.is_upload()))
            .filter(|upload| may_cause_copy && upload.is_node_silent(context))
            .map(|upload| upload.node);
        let wait = match entry_node {
            Some(_) => get_spare_time(context, context.now).min(USUAL_DELAY),
            None => wait,
        };
        let header = self.submission.header();
        let call = Call::Outcomes {
            round: header.round,
            query: OutcomesRequest {
                kind: header.kind,
                ids,
                submission: Some(self.submission.id()),
                batch: self.batch,
                entry_node,
            },
            wait,
            is_first: purpose != Purpose::Poll,
        };
        let id = context.send_request(node, call, Pending::Delivery(self.index));
        self.add_attempt(context, id, node, purpose, entry_node);
    }

    fn add_attempt(
        &mut self,
        context: &mut Context,
        id: RequestId,
        node: NodeId,
        purpose: Purpose,
        entry_node: Option<NodeId>,
    ) {
        let attempt = Attempt {
            id,
            node,
            purpose,
            entry_node,
            sent_at: context.now,
            round_trip_count: context.health.count_round_trips(context.now, node),
            acknowledged_at: None,
        };
        if let Some(time) = attempt.get_stall_time(context) {
            context.poll_deadline(time);
        }
        if attempt.is_upload() {
            self.uploaded.insert(node);
        }
        self.tried.insert(node);
        self.attempts.push(attempt);
        self.has_started = true;
    }

    /// Records that the response to request `id` has started, and returns whether that is the first
    /// acknowledgement of an upload.
    pub fn handle_acknowledgement(&mut self, context: &mut Context, id: RequestId) -> bool {
        let is_new = |attempt: &&mut Attempt| attempt.id == id && attempt.acknowledged_at.is_none();
        let Some(attempt) = self.attempts.iter_mut().find(is_new) else {
            return false;
        };
        attempt.acknowledged_at = Some(context.now);
        self.schedule.add_reached(attempt.node);
        if !attempt.is_upload() {
            return false;
        }
        let time_left = context.get_time_left();
        (context.state.uplink).handle_acknowledgement(context.now, context.health, id, time_left);
        let node = attempt.node;
        self.cancel_silence_queries(context, node);
        self.record_admission(context, node)
    }

    /// Cancels the queries that the silence of `node` has caused, since it was only busy.
    fn cancel_silence_queries(&mut self, context: &mut Context, node: NodeId) {
        let is_obsolete = |attempt: &Attempt| attempt.entry_node == Some(node);
        for attempt in self.attempts.iter().filter(|attempt| is_obsolete(attempt)) {
            self.tried.remove(attempt.node);
        }
        self.cancel_attempts(context, is_obsolete);
    }

    /// Ends the attempt that `response` answers, and verifies the evidence in it. That is slow, so it
    /// must not need the [`HealthTable`](crate::health::HealthTable), which other transfers share.
    pub fn verify_response(
        &mut self,
        now: Duration,
        state: &SharedState,
        id: RequestId,
        response: Response,
    ) -> Option<(Attempt, Reply)> {
        let attempt = (self.attempts.extract_if(.., |attempt| attempt.id == id)).next()?;
        let (node, age) = (attempt.node, now.saturating_sub(state.created_at));
        if attempt.is_upload() && !matches!(response, Response::Failed(_)) {
            if let Some(upload) = self.uploads.iter_mut().rfind(|upload| upload.node == node) {
                upload.answered_after = Some(age);
            }
            // The answer to a later repeat says nothing about the upload that the node acknowledged in time.
            if (attempt.acknowledged_at.zip(state.deadline)).is_some_and(|(time, end)| time <= end)
            {
                self.tracker.timely_receivers.remove(node);
            }
        }
        self.late_check.handle_response(now, &attempt, &response);
        let reply = match response {
            Response::Answers(mut answers) => {
                self.is_resuming = false;
                let (storage, delay) = (answers.storage, answers.delay.take());
                let (committee, entry_nodes) =
                    (&state.committee, self.late_check.get_entry_nodes());
                let refused = (self.tracker).add_answers(
                    committee,
                    &self.submission,
                    node,
                    entry_nodes,
                    answers,
                    age,
                );
                Reply::Answers(storage, delay, refused)
            }
            response => Reply::Failure(response.into_failure()),
        };
        Some((attempt, reply))
    }

    pub fn handle_reply(&mut self, context: &mut Context, attempt: Attempt, reply: Reply) {
        let node = attempt.node;
        context.state.uplink.remove_flight(attempt.id);
        self.polled.remove(node);
        self.confirming.remove(node);
        self.max_poll_interval = POLL_INTERVAL;
        let is_declined = matches!(reply, Reply::Failure(Failure::Api(_)));
        let error = match reply {
            Reply::Answers(storage, delay, refused) => {
                self.update_schedule(context, node, storage, delay);
                match refused {
                    Ok(refused) => return self.handle_answers(context, &attempt, storage, refused),
                    Err(error) => {
                        context.health.penalize_node(context.now, node);
                        error.to_string()
                    }
                }
            }
            Reply::Failure(Failure::Api(error)) => self.handle_error(context, node, error),
            Reply::Failure(Failure::Other(message)) => message,
        };
        self.last_error = Some(format!("node {node}: {error}"));
        self.holder.take_if(|holder| *holder == node);
        let is_unreceived = is_declined || attempt.is_upload() && attempt.acknowledged_at.is_none();
        if is_unreceived && self.holder.is_none() && !context.state.is_closing {
            self.may_be_held = false;
        }
    }

    /// Returns the message of `error`.
    fn handle_error(&mut self, context: &mut Context, node: NodeId, error: ApiError) -> String {
        self.is_over_quota = error.code == ErrorCode::QuotaExceeded;
        context.state.is_closing = error.code == ErrorCode::Closing;
        if context.state.is_closing {
            self.polled.insert(node);
            self.closing.insert(node);
        } else if !(self.is_over_quota && context.health.profile == Profile::Pooled) {
            // One carrier's quota must not keep the others of a shared client from the node.
            (context.health).demote_node(node, context.now + DECLINE_DELAY);
        }
        let is_overdue = (context.state.deadline).is_some_and(|deadline| context.now > deadline);
        if error.code == ErrorCode::Recovering && is_overdue {
            self.recovering.insert(node);
        }
        if error.code == ErrorCode::RoundEnded {
            self.unasked_holders
                .get_or_insert(context.health.committee.nodes());
        }
        if !error.code.is_retryable() {
            self.rejecting.insert(node);
        }
        error.message
    }

    /// Notes what an answer of `node` says about the time for further questions.
    fn update_schedule(
        &mut self,
        context: &mut Context,
        node: NodeId,
        storage: Option<Storage>,
        delay: Option<DelayCertificate>,
    ) {
        self.schedule.add_reached(node);
        let is_isolated = storage.is_some_and(is_isolated);
        if let Some(storage) = storage
            && (is_isolated || !storage.is_admitting || storage.state == StorageState::Replicated)
        {
            self.schedule.may_be_isolated = is_isolated
                && storage.is_admitting
                && (!self.is_replicated || self.holder == Some(node));
        }
        // Without a quorum, the delay shows no overload, and a third node may have one.
        if !is_isolated
            && storage.is_none_or(|storage| storage.has_quorum || self.tried.len() > 2)
            && let Some((certificate, time)) = delay.zip(context.get_wall_time())
            && let Some(delay) = certificate.verify(&context.health.committee, time)
        {
            let has_batch = storage.is_some_and(|storage| storage.batch.is_some());
            self.schedule.add_proven_delay(context, delay, has_batch);
            self.schedule.start_quiet_period(context);
        }
    }

    fn handle_answers(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        storage: Option<Storage>,
        refused: Refused,
    ) {
        let (node, is_isolated) = (attempt.node, storage.is_some_and(is_isolated));
        match refused {
            _ if self.tracker.is_complete() => {}
            Refused::Items => {
                self.may_be_held = self.holder.is_some();
                context.state.is_closing = true;
                self.schedule.reset_intervals(context.now);
            }
            // Another node signs this refusal only if it gets the bytes.
            Refused::Submission => (self.may_be_held, context.state.is_closing) = (false, false),
            Refused::Nothing => {
                self.handle_storage(context, attempt, storage);
                // The other holders may be cut off with it.
                self.is_replicated &= !(is_isolated && self.holder == Some(node));
                if storage.is_some_and(|storage| storage.is_lagging) {
                    self.leave_lagging_node(context, attempt, is_isolated);
                } else if storage.is_some_and(|storage| storage.has_quorum) {
                    // The nodes that were left no longer suggest that all are as bad.
                    self.lagging_count = 0;
                }
                return;
            }
        }
        context.health.record_success();
    }

    /// Stops waiting at the node of `attempt`, unless no other is likely to be better.
    fn leave_lagging_node(&mut self, context: &mut Context, attempt: &Attempt, is_isolated: bool) {
        let committee = &context.health.committee;
        // Only a quorum of isolated nodes rules out a group that can keep the set open.
        let max_count = match is_isolated {
            true => committee.threshold(),
            false if self.schedule.is_overloaded() || attempt.purpose == Purpose::Poll => 0,
            false => committee.weak_quorum(),
        };
        if self.lagging_count < max_count {
            self.lagging_count += 1;
            self.polled.remove(attempt.node);
            (context.health).demote_node(attempt.node, context.now + DECLINE_DELAY);
            if is_isolated {
                self.schedule.remove_reached(attempt.node);
            }
        }
    }

    /// Handles the report of a node that has answered `attempt` without a verdict.
    fn handle_storage(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        storage: Option<Storage>,
    ) {
        let node = attempt.node;
        // This node may never have the verdict, but others have it by now.
        if storage.is_none() && !std::mem::replace(&mut self.may_have_ended, true) {
            self.schedule.reset_intervals(context.now);
        }
        self.max_poll_interval = match storage {
            Some(storage) if !storage.has_quorum => MAX_OUTAGE_POLL_INTERVAL,
            _ if context.state.is_closing => POLL_INTERVAL,
            _ => MAX_POLL_INTERVAL,
        };
        let Some(storage) = storage.filter(|storage| storage.state == StorageState::Missing) else {
            self.polled.insert(node);
            self.holder.get_or_insert(node);
            if let Some(storage) = storage {
                context.health.record_success();
                self.batch = storage.batch.or(self.batch);
                if !storage.is_lagging {
                    self.cancel_silence_queries(context, node);
                }
                self.is_quorum_lost = !storage.has_quorum && !storage.is_lagging;
                self.is_replicated |=
                    storage.state == StorageState::Replicated && !storage.is_lagging;
                if attempt.is_upload() && !storage.is_lagging {
                    self.target = None;
                }
            }
            return;
        };
        self.holder.take_if(|holder| *holder == node);
        context.state.is_closing &= !storage.is_admitting;
        let is_moving = |attempt: &Attempt| attempt.is_upload() && !attempt.is_stalled(context);
        // The node may have been asked before the holder had the bytes.
        let sent_after = context
            .get_age()
            .saturating_sub(context.now - attempt.sent_at);
        let is_outdated = (self.uploads.iter()).any(|upload| {
            Some(upload.node) == self.holder && upload.acknowledged_after > Some(sent_after)
        });
        let was_recovering = self.recovering.contains(node);
        if was_recovering && storage.is_admitting {
            self.recovering.remove(node);
            self.uploaded.remove(node);
        }
        if !storage.is_admitting {
            // A node that is cut off learns of no extension, so a wait there would miss it.
            let is_cut_off = is_isolated(storage) && self.holder.is_none();
            if !was_recovering && !is_cut_off {
                self.polled.insert(node);
            }
        } else if attempt.purpose == Purpose::FirstQuery
            && self.holder.is_some()
            && self.is_quorum_lost
        {
            // A node that resumes can answer before it has read the holder's announcement.
            self.polled.insert(node);
            self.confirming.insert(node);
            self.next_poll_at = context.now + POLL_INTERVAL;
        } else if self.uploaded.contains(node) {
            context.health.penalize_node(context.now, node);
        } else if is_outdated || self.target.is_some() || self.attempts.iter().any(is_moving) {
            self.tried.remove(node);
        } else if storage.has_quorum
            || !(self.is_replicated || storage.is_lagging && self.holder.is_some())
        {
            // Otherwise the node may be on the other side of a split, and a copy would add nothing.
            if let Some(holder) = self.holder.take() {
                context.health.penalize_node(context.now, holder);
            }
            context.health.prefer_node(node);
            self.target = Some(node);
        }
    }
}

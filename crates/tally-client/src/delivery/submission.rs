//! What is known about the delivery of one submission, and its pending requests.

use std::time::Duration;

use tally_protocol::api::{OutcomesRequest, encode_base64};
use tally_protocol::{ArrivalCertificate, Digest, ItemId, NodeId, NodeSet, Submission};

use super::attempt::{Attempt, Purpose, get_spare_time};
use super::context::{Context, Pending, SharedState};
use super::items::ItemTracker;
use super::late::LateCheck;
use super::polls::Polls;
use super::report::{Report, Upload};
use super::schedule::{AskSchedule, USUAL_DELAY};
use crate::health::{Budget, LONG_ATTEMPT_INTERVAL, MIN_ATTEMPT_INTERVAL, SHORT_ATTEMPT_INTERVAL};
use crate::{Call, RequestId};

/// How long a node that has declined gets no upload. Nodes send the same value as `Retry-After`.
pub(super) const DECLINE_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Delivery {
    index: usize,
    pub submission: Submission,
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
    pub holder: Option<NodeId>,
    pub batch: Option<Digest>,
    /// Its arrival certificate, and the nodes that have been shown that.
    pub arrival: Option<String>,
    pub arrival_recipients: NodeSet,
    /// Whether the node that gets the next upload has said that it also admits that after the deadline.
    pub is_announced: bool,
    /// Whether a node has said that enough nodes hold it to keep the set open.
    pub is_replicated: bool,
    /// Whether the last node to say that it holds the submission had no quorum, but was not isolated.
    pub is_quorum_lost: bool,
    /// Whether a node that is not known to have lost or refused it may have received it.
    pub may_be_held: bool,
    /// The nodes that have answered `recovering` after the deadline, and have not admitted items since.
    /// Repeated uploads would fill the link over which they catch up, so they get a query instead.
    pub recovering: NodeSet,
    /// The nodes that were left because they lag.
    pub lagging_count: usize,
    /// The nodes that were asked, and those that got an upload, since every node was last tried.
    pub tried: NodeSet,
    pub uploaded: NodeSet,
    /// The nodes that answered with a final error.
    pub rejecting: NodeSet,
    /// Once a node has deleted the round, the nodes that may still have it.
    pub unasked_holders: Option<NodeSet>,
    pub is_over_quota: bool,
    /// Whether a node has answered without a storage state, as one does for an ended round.
    pub may_have_ended: bool,
    budget: Budget,
    pub polls: Polls,
    pub schedule: AskSchedule,
    pub uploads: Vec<Upload>,
    pub last_error: Option<String>,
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
            arrival: None,
            arrival_recipients: NodeSet::default(),
            is_announced: false,
            is_replicated: false,
            is_quorum_lost: false,
            may_be_held: false,
            recovering: NodeSet::default(),
            lagging_count: 0,
            tried: NodeSet::default(),
            uploaded: NodeSet::default(),
            rejecting: NodeSet::default(),
            unasked_holders: None,
            is_over_quota: false,
            may_have_ended: false,
            budget: Budget::default(),
            polls: Polls::default(),
            schedule: AskSchedule::default(),
            uploads: Vec::new(),
            last_error: None,
        }
    }

    /// Notes that an earlier transfer may have sent the submission to any of `nodes`, so that it asks
    /// before it uploads.
    pub fn mark_resent(&mut self, nodes: NodeSet) {
        (nodes.iter()).for_each(|node| self.late_check.add_upload(node));
        (self.may_be_held, self.waits_for_window, self.is_resuming) = (true, true, true);
    }

    /// Returns whether only an earlier transfer has uploaded it, and no refusal is expected.
    pub fn was_delivered_earlier(&self, context: &Context) -> bool {
        self.uploads.is_empty() && self.polls.confirming.is_empty() && !context.state.is_closing
    }

    /// Lets a resent submission that has made no request be uploaded without a query.
    pub fn skip_resume_query(&mut self) {
        if !self.has_started && std::mem::take(&mut self.is_resuming) {
            (self.may_be_held, self.waits_for_window) = (false, false);
        }
    }

    /// Returns whether its next request is an upload that only the window delays, and that the deadline applies to.
    pub fn is_unsent(&self) -> bool {
        (self.waits_for_window || !self.has_started)
            && (!self.may_be_held || self.target.is_some())
            && self.attempts.is_empty()
            && !self.is_announced
    }

    /// Returns whether it may still need the uplink before the deadline.
    pub fn is_urgent(&self) -> bool {
        let is_acknowledged =
            |attempt: &Attempt| attempt.is_upload() && attempt.acknowledged_at.is_some();
        !(self.is_announced
            || self.schedule.is_certified()
            || self.holder.is_some()
            || self.tracker.is_complete()
            || self.attempts.iter().any(is_acknowledged))
    }

    /// Keeps `certificate` if it proves more than the last one. Returns `false` if it is invalid.
    pub fn add_arrival(&mut self, state: &SharedState, certificate: ArrivalCertificate) -> bool {
        let header = self.submission.header();
        let committee = state.get_signing_committee(header.round);
        let has_quorum = certificate.has_quorum(committee);
        if self.schedule.is_certified() || self.arrival.is_some() && !has_quorum {
            return true;
        }
        if !certificate.is_about(header.round, header.kind, &self.submission.id())
            || !certificate.verify(committee)
        {
            return false;
        }
        if let Some(upload) = self.uploads.first().filter(|_| has_quorum) {
            let sent_at = state.created_at + upload.sent_after;
            self.schedule.set_certificate(sent_at, &certificate);
        }
        self.batch = Some(certificate.arrival.batch);
        self.arrival = Some(encode_base64(&certificate.to_weak(committee)));
        true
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

    /// Returns the silent node that has not acknowledged its last upload, while it awaits another node's
    /// answer about that. The later submissions have then not reached that node either.
    pub fn find_suspected_node(&self, context: &Context) -> Option<NodeId> {
        let upload = self.attempts.iter().rfind(|attempt| attempt.is_upload())?;
        let node = upload.acknowledged_at.is_none().then_some(upload.node)?;
        let is_awaited =
            |attempt: &Attempt| attempt.entry_node == Some(node) && !attempt.is_stalled(context);
        (self.holder.is_none() && self.attempts.iter().any(is_awaited)).then_some(node)
    }

    /// Makes it unsent again, since its upload has reached no node.
    pub fn reset_upload(&mut self, context: &mut Context) {
        self.cancel_attempts(context, |_| true);
        (self.may_be_held, self.waits_for_window, self.has_started) = (false, false, false);
    }

    pub fn into_report(self) -> Report {
        Report {
            items: self.tracker.into_items(),
            uploads: self.uploads,
            last_error: self.last_error,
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
    pub fn select_node(&mut self, context: &mut Context, is_upload: bool) -> Option<NodeId> {
        let refusing = self.tracker.get_refusing_nodes();
        let skipped = self.schedule.get_skipped_nodes(context, self.holder);
        let get_excluded = |delivery: &Self| match is_upload {
            true => delivery.uploaded,
            false => (delivery.tried.union(delivery.polls.nodes))
                .union(delivery.get_queried_nodes().union(skipped)),
        };
        // Other deliveries can renew a node's `retry_at` without end, so an idle one does not wait for it.
        let nodes = context.health.committee.nodes();
        let is_postponed = |node: &NodeId| {
            self.attempts.is_empty() && context.health.get_record(*node).retry_at > context.now
        };
        let postponed: NodeSet = nodes.iter().filter(is_postponed).collect();
        if get_excluded(self).union(refusing).union(postponed) == nodes {
            (self.tried, self.uploaded) = (self.rejecting, self.rejecting);
        }
        let excluded = get_excluded(self).union(refusing);
        let mut node = context.health.choose_node(context.now, excluded)?;
        // Queries restart the turns, so a faulty node could otherwise get every upload.
        let is_unused = |node: &NodeId| {
            context.health.is_connected(context.now, *node)
                && !excluded.contains(*node)
                && self.uploads.iter().all(|upload| upload.node != *node)
        };
        if is_upload && self.uploads.iter().any(|upload| upload.node == node) {
            node = (context.health.committee.nodes().iter().find(is_unused)).unwrap_or(node);
        }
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
        self.polls.nodes.remove(node);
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
        let is_quiet = self.polls.nodes.contains(node)
            && (self.schedule.is_quiet(context)
                || self.schedule.is_awaiting_certificate(context.now));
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
        let may_cause_copy = purpose == Purpose::FirstQuery
            && self.holder.is_none()
            && !(context.state.is_closing || context.is_overdue());
        let entry_node = (self.attempts.iter().rfind(|attempt| attempt.is_upload()))
            .filter(|upload| may_cause_copy && upload.is_node_silent(context))
            .map(|upload| upload.node);
        let wait = match entry_node {
            Some(_) => get_spare_time(context, context.now).min(USUAL_DELAY),
            None => wait,
        };
        let arrival = (self.arrival.clone())
            .filter(|_| self.holder != Some(node) && !self.tracker.is_complete());
        if arrival.is_some() {
            self.arrival_recipients.insert(node);
        }
        let header = self.submission.header();
        let call = Call::Outcomes {
            round: header.round,
            query: OutcomesRequest {
                kind: header.kind,
                ids,
                submission: Some(self.submission.id()),
                batch: self.batch,
                entry_node,
                arrival,
            },
            wait,
            is_first: !matches!(purpose, Purpose::Poll(_)),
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
}

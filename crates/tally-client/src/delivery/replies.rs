//! The transitions that a node's acknowledgement, answers or error cause in a delivery.

use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, Storage, StorageState};
use tally_protocol::{DelayCertificate, NodeId, NodeSet};

use super::attempt::{Attempt, Purpose};
use super::context::{Context, SharedState};
use super::items::Refused;
use super::submission::{DECLINE_DELAY, Delivery, State};
use crate::{Failure, Profile, RequestId, Response};

/// The shortest time between two polls, in case a node answers without waiting. It doubles while they
/// return early, twice or, if the node has no quorum for a verdict, five times.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What remains of a [`Response`] once its evidence is verified and recorded.
pub(super) enum Reply {
    Answers(Refused, Option<Storage>, Option<DelayCertificate>),
    Invalid(String),
    Failure(Failure),
}

/// What a reply means for the other submissions of the transfer.
pub(super) enum Finding {
    /// This node fails, declines or lags, so that it should get no more of them.
    Unfit(NodeId),
    /// This node may have lost those that it has acknowledged, too.
    Dropped(NodeId),
}

impl Delivery {
    /// Records that `size` bytes of the response to request `id` have arrived.
    pub fn handle_progress(&mut self, context: &mut Context, id: RequestId, size: usize) {
        let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.id == id) else {
            return;
        };
        attempt.record_progress(context, size);
        let (node, is_new) = (attempt.node, attempt.acknowledged_at.is_none());
        attempt.acknowledged_at.get_or_insert(context.now);
        if is_new && attempt.is_upload() {
            self.cancel_silence_queries(context, node);
            if self.state != State::Searching {
                self.record_admission(context, node, State::Searching);
            }
        }
    }

    /// Cancels the queries that the silence of `node` has caused, since it was only busy.
    fn cancel_silence_queries(&mut self, context: &mut Context, node: NodeId) {
        let is_obsolete = |attempt: &Attempt| attempt.purpose == Purpose::Question(Some(node));
        for attempt in self.attempts.iter().filter(|attempt| is_obsolete(attempt)) {
            self.nodes.asked.remove(attempt.node);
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
            if attempt
                .acknowledged_at
                .is_some_and(|time| Some(time) <= state.deadline)
            {
                self.tracker.timely_receivers.remove(node);
            }
        }
        let Response::Answers(mut answers) = response else {
            return Some((attempt, Reply::Failure(response.into_failure())));
        };
        let (storage, delay) = (answers.storage, answers.delay.take());
        let entry_nodes = self.nodes.entries.iter().copied().collect();
        let reply = (self.tracker)
            .add_answers(state, &self.submission, (node, entry_nodes), answers, age)
            .map_or_else(
                |error| Reply::Invalid(error.to_string()),
                |refused| Reply::Answers(refused, storage, delay),
            );
        Some((attempt, reply))
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        attempt: Attempt,
        reply: Reply,
    ) -> Option<Finding> {
        let (node, was_open) = (attempt.node, self.is_open());
        self.nodes.polled.remove(node);
        self.pace_polls(context, &attempt, &reply);
        let is_unreceived = matches!(reply, Reply::Failure(Failure::Api(_)))
            || attempt.is_upload() && self.state == State::Uploading;
        let message = match reply {
            Reply::Answers(refused, storage, delay) if was_open => {
                return self.handle_answers(context, &attempt, refused, storage, delay);
            }
            Reply::Answers(..) => return None,
            Reply::Invalid(message) => {
                context.health.penalize_node(context.now, node);
                message
            }
            Reply::Failure(Failure::Api(error)) => self.handle_error(context, &attempt, error),
            Reply::Failure(Failure::Other(message)) => message,
        };
        self.last_error = Some(format!("node {node}: {message}"));
        self.nodes.holder.take_if(|holder| *holder == node);
        self.nodes.failure_count = self.nodes.failure_count.max(1);
        if was_open && is_unreceived {
            self.state = match self.nodes.holder.is_none() && !context.state.is_closing {
                true => State::Queued,
                false => State::Searching,
            };
        }
        Some(Finding::Unfit(node))
    }

    /// Returns whether a reply can still cause an upload or a question.
    fn is_open(&self) -> bool {
        !matches!(
            self.state,
            State::Rejected | State::Explaining(_) | State::Finished
        )
    }

    fn pace_polls(&mut self, context: &Context, attempt: &Attempt, reply: &Reply) {
        let factor = match reply {
            _ if attempt.is_upload() => return,
            _ if context.now >= attempt.sent_at + attempt.wait => 1,
            Reply::Answers(_, Some(storage), _) if !storage.has_quorum => 32,
            Reply::Answers(..) if !context.state.is_closing => 4,
            _ => 1,
        };
        self.poll_interval = (2 * self.poll_interval).clamp(POLL_INTERVAL, POLL_INTERVAL * factor);
        self.next_poll_at = attempt.sent_at + context.limit_wait(self.poll_interval);
    }

    /// Returns the message of `error`.
    fn handle_error(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        error: ApiError,
    ) -> String {
        let (node, nodes) = (attempt.node, &mut self.nodes);
        nodes.is_over_quota = error.code == ErrorCode::QuotaExceeded;
        nodes.has_deleted_round |= error.code == ErrorCode::RoundEnded;
        context.state.is_closing = error.code == ErrorCode::Closing;
        if context.state.is_closing {
            nodes.polled.insert(node);
        } else if !(nodes.is_over_quota && context.health.profile == Profile::Pooled) {
            // One carrier's quota must not keep the others of a shared client from the node.
            (context.health).demote_node(node, context.now + DECLINE_DELAY);
        }
        if !error.code.is_retryable() {
            nodes.rejecting.insert(node);
            nodes.entries.retain(|entry| *entry != node);
        } else if error.code == ErrorCode::Recovering {
            // It may remember what it declines, and so stays an entry node.
            if context.is_overdue() {
                nodes.recovering.insert(node);
            }
        } else if let Some(index) = nodes.entries.iter().position(|entry| *entry == node)
            && attempt.is_upload()
        {
            nodes.entries.remove(index);
        }
        error.message
    }

    fn handle_answers(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        refused: Refused,
        storage: Option<Storage>,
        delay: Option<DelayCertificate>,
    ) -> Option<Finding> {
        let (node, is_lagging) = (
            attempt.node,
            storage.is_some_and(|storage| storage.is_lagging),
        );
        // It hears so few peers that the others can be a quorum.
        let is_isolated = is_lagging && storage.is_some_and(|storage| !storage.has_quorum);
        if !is_isolated {
            self.nodes.isolated.remove(node);
            self.schedule.reached.insert(node);
            self.add_delay(context, storage, delay);
        }
        if attempt.is_upload() || self.state == State::Unlocated {
            self.state = State::Searching;
        }
        let mut finding = None;
        match (refused, storage) {
            _ if self.tracker.is_complete() => context.health.record_success(),
            (Refused::Items, _) => {
                (self.state, context.state.is_closing) = (State::Searching, true);
                self.schedule.reset_intervals(context.now);
                context.health.record_success();
            }
            // Another node signs this refusal only if it gets the bytes.
            (Refused::Submission, _) => {
                (self.state, context.state.is_closing) = (State::Queued, false);
                context.health.record_success();
            }
            (_, Some(storage)) if storage.state == StorageState::Missing => {
                finding = self.handle_missing(context, attempt, storage);
            }
            (_, storage) => self.handle_held(context, attempt, storage),
        }
        // An isolated node is of no use. One that lags is, if the others are likely to lag too.
        let is_usual = self.is_overloaded()
            || attempt.purpose == Purpose::Poll
            || self.nodes.failure_count >= 2 * context.health.committee.weak_quorum();
        if !is_lagging || !is_isolated && is_usual {
            self.nodes.failure_count = 0;
            return finding;
        }
        self.nodes.failure_count += 2;
        if is_isolated {
            self.nodes.isolated.insert(node);
            self.schedule.reached.remove(node);
            // The other holders may be cut off with it.
            self.nodes.is_replicated &= self.nodes.holder != Some(node);
        }
        if !is_isolated || self.nodes.holder != Some(node) {
            self.nodes.polled.remove(node);
        }
        // The uploads return to a node that lags only if no other works, and then stay there.
        let is_known = !context.state.lagging_nodes.insert(node);
        if is_known && !matches!(attempt.purpose, Purpose::Question(_)) {
            return finding;
        }
        (context.health).demote_node(node, context.now + DECLINE_DELAY);
        finding.or(Some(Finding::Unfit(node)))
    }

    fn add_delay(
        &mut self,
        context: &mut Context,
        storage: Option<Storage>,
        delay: Option<DelayCertificate>,
    ) {
        let committee = (context.state).get_signing_committee(self.submission.header().round);
        // Without a quorum, the delay shows no overload, and a third node may have one.
        if let Some(storage) =
            storage.filter(|storage| storage.has_quorum || self.nodes.asked.len() > 2)
            && let Some((certificate, time)) = delay.zip(context.get_wall_time())
            && let Some(delay) = certificate.verify(committee, time)
        {
            context.state.proven_delay = context.state.proven_delay.max(delay);
            (self.schedule).add_proven_delay(context, delay, storage.batch.is_some());
        }
    }

    /// Waits at the node of `attempt`, which does not deny that it has the submission.
    fn handle_held(&mut self, context: &mut Context, attempt: &Attempt, storage: Option<Storage>) {
        let (node, nodes) = (attempt.node, &mut self.nodes);
        nodes.polled.insert(node);
        nodes.holder.get_or_insert(node);
        if nodes.target.is_none() && self.state != State::Queued {
            self.state = State::Searching;
        }
        let Some(storage) = storage else {
            // This node may never have the verdict, but others have it by now.
            if !std::mem::replace(&mut nodes.may_have_ended, true) {
                self.schedule.reset_intervals(context.now);
            }
            return;
        };
        (self.batch, nodes.storage) = (storage.batch.or(self.batch), Some(storage));
        if !storage.is_lagging {
            nodes.is_replicated |= storage.state == StorageState::Replicated;
            context.health.record_success();
            self.cancel_silence_queries(context, node);
        }
    }

    /// Uploads to the node of `attempt`, which lacks the submission, unless that would add nothing.
    fn handle_missing(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        storage: Storage,
    ) -> Option<Finding> {
        let (node, nodes) = (attempt.node, &mut self.nodes);
        nodes.holder.take_if(|holder| *holder == node);
        context.state.is_closing &= !storage.is_admitting;
        if !storage.is_admitting {
            if self.state != State::Queued {
                self.state = State::Searching;
                nodes.polled.insert(node);
            }
            return None;
        }
        context.state.is_extended |= context.has_expired();
        if nodes.recovering.contains(node) {
            nodes.recovering.remove(node);
            nodes.uploaded.remove(node);
        }
        // The node may have been asked before the entry node had the bytes.
        let sent_after = attempt.sent_at.saturating_sub(context.state.created_at);
        let is_outdated =
            (self.uploads.iter()).any(|upload| upload.acknowledged_after > Some(sent_after));
        let entry_node = self.uploads.last().map(|upload| upload.node);
        let is_moving = |attempt: &Attempt| attempt.is_upload() && !attempt.is_stalled(context);
        let is_quorum_lost = (nodes.holder.and(nodes.storage))
            .is_some_and(|storage| !storage.has_quorum && !storage.is_lagging);
        if attempt.purpose != Purpose::Poll && is_quorum_lost {
            // A node that resumes can answer before it has read the holder's announcement.
            nodes.polled.insert(node);
            self.next_poll_at = context.now + POLL_INTERVAL;
            let time = self.next_poll_at + 2 * context.health.get_round_trip(node);
            self.schedule.postpone_question(time);
        } else if entry_node == Some(node) && nodes.uploaded.contains(node) {
            // It has dropped or declined the submission, and so gets no copy before its next turn.

            nodes.uploaded.remove(node);
            context.health.penalize_node(context.now, node);
        } else if is_outdated || nodes.target.is_some() || self.attempts.iter().any(is_moving) {
            nodes.asked.remove(node);
        } else if storage.has_quorum
            || !(nodes.is_replicated || storage.is_lagging && nodes.holder.is_some())
        {
            // Otherwise the node may be on the other side of a split.
            (self.state, nodes.target, context.state.target) =
                (State::Queued, Some(node), Some(node));

            nodes.polled = NodeSet::default();
            let left = (nodes.holder.take().or(entry_node)).filter(|left| *left != node);
            left.inspect(|left| context.health.penalize_node(context.now, *left));
            context.health.prefer_node(node);
            return left.map(Finding::Dropped);
        }
        None
    }
}

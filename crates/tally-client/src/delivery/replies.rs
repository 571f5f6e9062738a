//! Applies a node's acknowledgement, answers or error to the delivery of one submission.

use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, Storage, StorageState};
use tally_protocol::{DelayCertificate, NodeId};

use super::attempt::{Attempt, Purpose};
use super::context::{Context, SharedState};
use super::items::Refused;
use super::polls::POLL_INTERVAL;
use super::submission::{DECLINE_DELAY, Delivery};
use crate::{EvidenceError, Failure, Profile, RequestId, Response};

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

impl Delivery {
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
                let entry_nodes = self.late_check.get_entry_nodes();
                let refused = (self.tracker).add_answers(
                    state,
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
        self.polls.handle_reply(node);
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
            self.polls.nodes.insert(node);
            self.polls.closing.insert(node);
            // The node admits it once a query has shown the certificate.
            if self.arrival.is_some() && !self.arrival_recipients.contains(node) {
                self.uploaded.remove(node);
            }
        } else if !(self.is_over_quota && context.health.profile == Profile::Pooled) {
            // One carrier's quota must not keep the others of a shared client from the node.
            (context.health).demote_node(node, context.now + DECLINE_DELAY);
        }
        if error.code == ErrorCode::Recovering && context.is_overdue() {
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
        match is_isolated {
            true => _ = self.schedule.isolated.insert(node),
            false => self.schedule.isolated.remove(node),
        }
        if let Some(storage) = storage
            && (is_isolated || !storage.is_admitting || storage.state == StorageState::Replicated)
        {
            self.schedule.may_be_isolated = is_isolated
                && (storage.is_admitting
                    || self
                        .schedule
                        .get_skipped_nodes(context, self.holder)
                        .contains(node))
                && (!self.is_replicated || self.holder == Some(node));
        }
        // Without a quorum, the delay shows no overload, and a third node may have one.
        if !is_isolated
            && storage.is_none_or(|storage| storage.has_quorum || self.tried.len() > 2)
            && let Some((certificate, time)) = delay.zip(context.get_wall_time())
            && let Some(delay) = certificate.verify(
                context
                    .state
                    .get_signing_committee(self.submission.header().round),
                time,
            )
        {
            let has_batch = storage.is_some_and(|storage| storage.batch.is_some());
            self.schedule.add_proven_delay(context, delay, has_batch);
            // A censor can replay an old certificate, but that proves no delay.
            if !delay.is_zero() {
                context.state.proven_delay = context.state.proven_delay.max(delay);
                self.schedule.await_certificate(context);
            }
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
            false if self.schedule.is_overloaded() || attempt.is_poll() => 0,
            false => committee.weak_quorum(),
        };
        if self.lagging_count < max_count {
            self.lagging_count += 1;
            self.polls.nodes.remove(attempt.node);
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
        self.polls.allow_backoff(context, storage);
        let Some(storage) = storage.filter(|storage| storage.state == StorageState::Missing) else {
            self.polls.nodes.insert(node);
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
                self.polls.nodes.insert(node);
            }
        } else if attempt.purpose == Purpose::FirstQuery
            && self.holder.is_some()
            && self.is_quorum_lost
        {
            // A node that resumes can answer before it has read the holder's announcement.
            self.polls.nodes.insert(node);
            self.polls.confirming.insert(node);
            self.polls.next_at = context.now + POLL_INTERVAL;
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
            (self.target, self.is_announced) = (Some(node), storage.batch.is_some());
        }
    }
}

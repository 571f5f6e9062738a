//! The state machine of one submission. Trouble makes it ask, and only an answer makes it upload.
//!
//! 1. Upload to one node. It answers with the verdicts, or after [`USUAL_DELAY`] says that it has
//!    stored the submission, and in which batch. Wait there with a long poll.
//! 2. If no node can have the submission, because each one has failed or declined, upload to the next.
//! 3. If a node falls silent or the verdict is late, *ask* the next node for the submission. That node
//!    fetches the batch at once, so no entry node can censor by withholding it.
//! 4. Upload again only to a node that answers `missing`.
//! 5. While the verdict is late, ask further nodes by the [`AskSchedule`], each in place of the last.
//! 6. A query shows the arrival certificate, with which 3 to 5 also work after the deadline.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::attempt::{Attempt, Purpose};
use super::context::Context;
use super::late::ENTRY_NODE_WAIT;
use super::polls::POLL_WAIT;
use super::submission::{DECLINE_DELAY, Delivery};
use crate::{SUBMISSION_SIZE, WARM_NODE_COUNT};

/// How long a node that is asked has to fetch the batch, unless the committee is overloaded.
const FETCH_WAIT: Duration = Duration::from_millis(1_500);
/// The most nodes that are asked at once in place of stalled ones.
const MAX_PARALLEL_ASKS: usize = 4;
/// With this time and two round trips left, an upload replaces a stalled one without asking first.
const URGENT_PERIOD: Duration = Duration::from_millis(200);
/// An upload that starts this close to the deadline leaves time for only one copy.
const LAST_COPY_PERIOD: Duration = Duration::from_millis(1_500);

/// Where a delivery stands. It follows from the replies so far and the time.
enum State {
    /// A weak quorum has answered with a final error. That is unsigned, so it proves no verdict.
    Rejected,
    /// Every item has a verdict.
    Decided,
    /// An upload is on its way, or its node has yet to answer it.
    Uploading,
    /// No node is thought to hold it, or one has said that it lacks it.
    Unheld { is_urgent: bool },
    /// A node may hold it. The `waiting` nodes work and have a request, and the `stalled` ones are silent.
    Held { waiting: NodeSet, stalled: NodeSet },
}

impl Delivery {
    /// Sends the requests that are due, and returns whether the delivery continues. Unless `may_ask`,
    /// a late verdict alone does not make it ask another node.
    pub fn send_requests(&mut self, context: &mut Context, may_ask: bool) -> bool {
        match self.determine_state(context) {
            State::Rejected => return self.ask_remaining_nodes(context),
            State::Decided => return self.check_late_items(context),
            State::Uploading => {}
            State::Unheld { is_urgent } => {
                if self.send_upload(context, is_urgent) {
                    return self.send_requests(context, may_ask);
                }
            }
            State::Held { waiting, stalled } => {
                self.send_queries(context, waiting, stalled, may_ask)
            }
        }
        true
    }

    /// Also marks the silent nodes, and sets the timer for the next change of the state.
    fn determine_state(&self, context: &mut Context) -> State {
        if self.rejecting.len() >= context.health.committee.weak_quorum() {
            return State::Rejected;
        }
        if self.tracker.is_complete() {
            return State::Decided;
        }
        let (mut waiting, mut stalled) = (self.polls.nodes, NodeSet::default());
        for attempt in &self.attempts {
            // The queries of a resumed transfer queue behind each other.
            let margin = context.limit_wait(FETCH_WAIT) * u32::from(self.is_resuming) / 2;
            let stall_time = attempt.get_stall_time(context).map(|time| time + margin);
            if stall_time.is_some_and(|time| context.poll_deadline(time)) {
                context.health.mark_silent(context.now, attempt.node);
                waiting.remove(attempt.node);
                // A holder that is slow to answer a poll is more likely busy than one of many failed nodes.
                if !attempt.is_poll() {
                    stalled.insert(attempt.node);
                }
            } else if attempt.is_upload() {
                return State::Uploading;
            } else {
                waiting.insert(attempt.node);
            }
        }
        let round_trips =
            (self.attempts.iter()).map(|attempt| context.health.get_round_trip(attempt.node));
        let urgent_period = URGENT_PERIOD + 2 * round_trips.max().unwrap_or_default();
        let is_urgent = (context.state.deadline).is_some_and(|deadline| {
            context.poll_deadline(deadline.saturating_sub(urgent_period)) && context.now <= deadline
        });
        let is_unheard =
            |attempt: &Attempt| !attempt.is_waiting_query() && attempt.is_unheard(context);
        let is_lost = !self.may_be_held
            || is_urgent
                && !self.schedule.is_quiet(context)
                && waiting.is_empty()
                && self.attempts.iter().all(is_unheard)
                && self.may_upload_copy(context);
        match self.target.is_some() || is_lost && !context.state.is_closing {
            true => State::Unheld { is_urgent },
            false => State::Held { waiting, stalled },
        }
    }

    /// Uploads to the next node once that is due. Returns whether a further request may be due at once.
    fn send_upload(&mut self, context: &mut Context, is_urgent: bool) -> bool {
        let is_deferred = self.is_announced
            && context.state.has_urgent_upload
            && (context.state.deadline).is_some_and(|deadline| !context.poll_deadline(deadline));
        if is_deferred || self.waits_for_window && !context.state.uplink.has_room_after(0) {
            return false;
        }
        let copy_time = self.get_last_copy_time(context);
        if !is_urgent && copy_time.is_some_and(|time| !context.poll_deadline(time)) {
            return false;
        }
        let Some(node) = self.select_entry_node(context) else {
            return false;
        };
        if self.recovering.contains(node) {
            self.ask_recovering_node(context, node);
            return true;
        }
        if !is_urgent && copy_time.is_none() {
            self.cancel_attempts(context, Attempt::is_unacknowledged_upload);
        }
        self.start_upload(context, node, Vec::new());
        // Just before the deadline, every open connection gets a copy.
        let next = context.health.choose_node(context.now, self.tried);
        (self.attempts.iter()).all(|attempt| attempt.is_stalled(context))
            && next.is_some_and(|node| context.health.is_connected(context.now, node))
            && self.may_upload_copy(context)
    }

    /// Polls the nodes that it waits at, and asks others in place of the `stalled` ones.
    fn send_queries(
        &mut self,
        context: &mut Context,
        mut waiting: NodeSet,
        stalled: NodeSet,
        may_ask: bool,
    ) {
        let suspected = stalled.intersection(context.state.suspected_nodes);
        if self.holder.is_none() && !suspected.is_empty() {
            return;
        }
        // A receipt shows that the log has the submission, so its other receipts can wait for the uploads.
        let can_wait = self.was_delivered_earlier(context)
            && (self.tracker.items().iter()).any(|item| item.latency.is_some())
            && context.state.uplink.get_remaining_size() > 0;
        // A poll cannot show that the holder still runs, so a second node that fails is replaced.
        if let Some(holder) = self
            .holder
            .filter(|holder| may_ask && self.schedule.needs_second_node(context, *holder))
        {
            waiting.remove(holder);
        }
        let spare_count = 2 * (stalled.len() + self.lagging_count);
        self.ask_nodes(context, waiting.len(), spare_count, may_ask && !can_wait);
        if may_ask || !self.was_delivered_earlier(context) {
            self.send_polls(context, may_ask);
        }
    }

    fn send_polls(&mut self, context: &mut Context, may_ask: bool) {
        let queried = self.get_queried_nodes();
        for node in self.polls.take_due_nodes(context, queried).iter() {
            let ids = self.tracker.get_unknown_ids();
            let check_wait =
                (self.schedule.get_check_wait(context)).filter(|_| may_ask && !self.is_replicated);
            let wait = check_wait.or_else(|| self.schedule.get_poll_wait(context, node));
            let wait = wait.filter(|_| may_ask).unwrap_or(POLL_WAIT).min(POLL_WAIT);
            let purpose = match self.polls.closing.contains(node) {
                true => Purpose::FirstQuery,
                false => Purpose::Poll(check_wait.map(|_| wait)),
            };
            self.polls.closing.remove(node);
            self.polls.ends_at = context.now + wait;
            self.start_query(context, node, purpose, ids, wait);
        }
    }

    /// Asks the entry nodes whose reason for a `late` item is not known. Returns whether one is awaited.
    fn check_late_items(&mut self, context: &mut Context) -> bool {
        if !self.late_check.has_started() {
            // An earlier request can wait for longer than the silence timeout.
            self.cancel_attempts(context, |_| true);
        }
        let unheard = (self.tracker).find_unheard_nodes(self.late_check.get_entry_nodes());
        let queried = self.get_queried_nodes();
        let Some(nodes) = self.late_check.take_due_nodes(context, unheard, queried) else {
            return false;
        };
        for node in nodes.iter() {
            let ids = self.tracker.get_late_ids();
            self.start_query(context, node, Purpose::Poll(None), ids, ENTRY_NODE_WAIT);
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
        let ask_time = self.schedule.get_ask_time(context);
        let is_due = may_ask && context.poll_deadline(ask_time.max(context.get_downlink_time()));
        let count = match waiting_count {
            0 if !context.poll_deadline(self.schedule.get_failover_time(context)) => 0,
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
            self.schedule.record_ask(context, node);
            context.poll_deadline(self.schedule.get_ask_time(context));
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
            let kept = self
                .polls
                .confirming
                .union(self.holder.into_iter().collect());
            self.polls.nodes = self.polls.nodes.intersection(kept);
            self.cancel_attempts(context, |attempt| {
                attempt.is_poll() && !kept.contains(attempt.node)
            });
        }
    }
}

//! The requests that the state of a delivery calls for, and the transitions that time causes.
//!
//! A node that is asked fetches the submission's batch at once, so no entry node can censor by withholding
//! it. A query shows the arrival certificate, with which that also works after the deadline.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::attempt::{Attempt, Purpose, get_spare_time};
use super::context::{Context, USUAL_DELAY};
use super::submission::{DECLINE_DELAY, Delivery, State};
use crate::WARM_NODE_COUNT;

const POLL_WAIT: Duration = Duration::from_secs(20);
/// How long a node that is asked has to fetch the batch, unless the committee is overloaded.
const FETCH_WAIT: Duration = Duration::from_millis(1_500);
/// The same in an overload, and how long an entry node has to say whether a `late` item was on time.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// The most nodes that are asked at once in place of stalled ones.
const MAX_QUESTION_COUNT: usize = 4;

impl Delivery {
    /// Makes the transitions that follow from the verdicts, the errors and the deadline.
    pub fn update_state(&mut self, context: &mut Context) {
        // A query gets a refusal as well as an upload does.
        let is_late = context.state.is_closing
            || context.has_expired() && !context.state.is_extended && self.uploads.is_empty();
        match self.state {
            State::Finished | State::Explaining(_) => {}
            _ if self.tracker.is_complete() => {
                self.set_final_state(context, State::Explaining(context.now))
            }
            State::Rejected if self.attempts.is_empty() => self.state = State::Finished,
            State::Rejected => {}
            _ if self.nodes.rejecting.len() >= context.health.committee.weak_quorum() => {
                self.ask_remaining_nodes(context)
            }
            State::Queued if is_late && self.nodes.target.is_none() => {
                self.state = State::Unlocated
            }
            _ => {}
        }
    }

    /// Sends the queries that are due. Unless `may_ask`, neither a late verdict nor a stalled upload makes
    /// it ask another node.
    pub fn send_requests(&mut self, context: &mut Context, may_ask: bool) {
        match self.state {
            State::Explaining(started_at) => self.ask_entry_nodes(context, started_at),
            State::Uploading if self.attempts.is_empty() => {}
            State::Uploading | State::Unlocated | State::Searching => self.search(context, may_ask),
            State::Queued | State::Following(_) | State::Rejected | State::Finished => {}
        }
    }

    /// Cancels every request, and continues in `state`, from which it uploads nothing more.
    pub fn set_final_state(&mut self, context: &mut Context, state: State) {
        self.cancel_attempts(context, |_| true);
        (self.state, self.next_poll_at) = (state, context.now);
    }

    /// Polls the nodes that it waits at, and asks others if too few of those work or the verdict is late.
    fn search(&mut self, context: &mut Context, may_ask: bool) {
        let (mut waiting, mut stalled_count) = (self.nodes.polled, 0);
        for attempt in &self.attempts {
            if context.poll_time(attempt.get_stall_time(context)) {
                context.health.mark_silent(context.now, attempt.node);
                waiting.remove(attempt.node);
                // A holder that is slow to answer a poll is more likely busy than one of many failed nodes.
                stalled_count += usize::from(attempt.purpose != Purpose::Poll);
            } else if attempt.is_upload() {
                return;
            } else if attempt.purpose != Purpose::Poll {
                waiting.insert(attempt.node);
            }
        }
        if self.state == State::Uploading && waiting.is_empty() && self.needs_copy(context) {
            self.state = State::Queued;
        } else if self.state != State::Uploading || may_ask {
            // A poll cannot show that the holder still runs, so a second node that fails is replaced.
            let failure_count = (2 * stalled_count).max(self.nodes.failure_count);
            if let Some(holder) = (self.nodes.holder)
                .filter(|holder| failure_count > 0 || self.nodes.isolated.contains(*holder))
            {
                waiting.remove(holder);
            }
            self.ask_nodes(context, waiting.len(), failure_count, may_ask);
            // The receipts of an earlier transfer are fetched one submission at a time.
            if may_ask || context.state.is_closing || !self.uploads.is_empty() {
                self.send_polls(context, may_ask);
            }
        }
    }

    /// Returns whether the stalled upload is to be repeated at the next node without a question.
    fn needs_copy(&self, context: &mut Context) -> bool {
        let used = (self.nodes.uploaded).union(self.tracker.get_refusing_nodes());
        let is_lost =
            |attempt: &Attempt| attempt.is_last_chance(context) && attempt.is_unheard(context);
        self.attempts.iter().all(is_lost)
            && self.uploads.len() < WARM_NODE_COUNT
            && (context.health.choose_node(context.now, used)).is_some_and(|node| {
                let time = context.get_first_byte_time(node) - context.health.get_round_trip(node);
                Some(time) <= context.state.deadline
            })
    }

    /// Asks further nodes. `waiting_count` nodes that work have a request. Without one, the `failure_count`
    /// shows the chance of a further failure, and so how many are asked at once.
    fn ask_nodes(
        &mut self,
        context: &mut Context,
        waiting_count: usize,
        failure_count: usize,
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
        let ask_time = (self.schedule.get_ask_time(context)).max(context.get_downlink_time());
        // A receipt shows that the log has it, so its other receipts can wait for the uploads.
        let can_wait = !context.state.is_uplink_free
            && self.tracker.count_unknown() < self.tracker.items().len();
        let is_due = may_ask && !can_wait && context.poll_time(ask_time);
        let failover_time = self.schedule.find_failover_time(context);
        let count = match waiting_count {
            0 if failover_time.is_some_and(|time| !context.poll_time(time)) => 0,
            0 => expected_count.max(failure_count).min(MAX_QUESTION_COUNT),
            _ => (expected_count.saturating_sub(waiting_count)).max(usize::from(is_due)),
        };
        let may_cause_copy =
            self.nodes.holder.is_none() && !(context.state.is_closing || context.is_overdue());
        let silent_node = (self.attempts.iter().rfind(|attempt| attempt.is_upload()))
            .filter(|upload| may_cause_copy && upload.is_node_silent(context))
            .map(|upload| upload.node);
        let wait = match silent_node {
            Some(_) => get_spare_time(context, context.now).min(USUAL_DELAY),
            // A slow fetch would end as `missing`, and so cause an upload.
            None if self.nodes.holder.is_some() && self.is_overloaded() => LONG_WAIT,
            None => context.limit_wait(FETCH_WAIT),
        };
        for _ in 0..count {
            let Some(node) = self.select_node(context, false) else {
                return;
            };
            // The new node replaces every other but the holder, unless they are about to sign refusals.
            if waiting_count > 0 && !context.state.is_closing {
                let holder = NodeSet::from_iter(self.nodes.holder);
                self.nodes.polled = self.nodes.polled.intersection(holder);
                self.cancel_attempts(context, |attempt| {
                    attempt.purpose == Purpose::Poll && !holder.contains(attempt.node)
                });
            }
            self.schedule.record_question(context);
            context.poll_time(self.schedule.get_ask_time(context));
            self.send_query(context, node, Purpose::Question(silent_node), wait);
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.schedule.proven_delay >= USUAL_DELAY
    }

    fn send_polls(&mut self, context: &mut Context, may_ask: bool) {
        let idle = self.nodes.polled.difference(self.get_queried_nodes());
        if idle.is_empty() || !context.poll_time(self.next_poll_at) {
            return;
        }
        for node in idle.iter() {
            let wait = (self.schedule).find_poll_wait(context, context.health.get_round_trip(node));
            let wait = wait.filter(|_| may_ask).unwrap_or(POLL_WAIT).min(POLL_WAIT);
            // A node that has only answered `closing` has not said whether it lags.
            let (purpose, wait) = match self.state {
                State::Explaining(_) => (Purpose::Poll, LONG_WAIT),
                _ if self
                    .schedule
                    .reached
                    .union(self.nodes.isolated)
                    .contains(node) =>
                {
                    (Purpose::Poll, wait)
                }
                _ if self.nodes.holder == Some(node) => (Purpose::Poll, wait),
                _ => (Purpose::Question(None), wait),
            };
            self.send_query(context, node, purpose, wait);
        }
    }

    /// Polls the entry nodes whose reason for a `late` item is not known, for the time of one poll.
    fn ask_entry_nodes(&mut self, context: &mut Context, started_at: Duration) {
        let entry_nodes = self.nodes.entries.iter().copied().collect();
        self.nodes.polled = self.tracker.find_unheard_nodes(entry_nodes);
        let ends_at = started_at + LONG_WAIT + DECLINE_DELAY;
        match self.nodes.polled.is_empty() || context.poll_time(ends_at) {
            true => self.set_final_state(context, State::Finished),
            false => self.send_polls(context, false),
        }
    }

    /// Asks each node once that may not have deleted the round, since retention differs.
    fn ask_remaining_nodes(&mut self, context: &mut Context) {
        self.set_final_state(context, State::Rejected);
        let answered = (self.nodes.rejecting).union(self.tracker.get_refusing_nodes());
        for node in context.health.committee.nodes().difference(answered).iter() {
            if self.nodes.has_deleted_round {
                self.send_query(context, node, Purpose::Question(None), FETCH_WAIT);
            }
        }
    }

    /// Returns whether it has a working request at `node`, or is about to poll that.
    pub fn is_waiting_at(&self, context: &Context, node: NodeId) -> bool {
        let attempt = self.attempts.iter().find(|attempt| attempt.node == node);
        self.state == State::Searching
            && !context.state.is_closing
            && attempt.map_or(self.nodes.polled.contains(node), |attempt| {
                !attempt.is_stalled(context)
            })
    }

    /// Ends [`State::Following`] unless `leader` stands in for it. Its first query then stands in for the
    /// response to an upload of its own.
    pub fn follow_leader(&mut self, context: &mut Context, leader: &Self, may_ask: bool) {
        let Some(node) = self.uploads.last().map(|upload| upload.node) else {
            return;
        };
        (self.schedule).add_proven_delay(
            context,
            leader.schedule.proven_delay,
            leader.batch.is_some(),
        );
        let ask_time = self.schedule.get_ask_time(context);
        let is_unanswered = leader.attempts.iter().any(Attempt::is_upload);
        if leader.is_waiting_at(context, node)
            && (is_unanswered || !may_ask || !context.poll_time(ask_time))
        {
            return;
        }
        self.state = State::Searching;
        self.nodes.asked.insert(node);
        if context.health.get_record(node).is_suitable(context.now) {
            let wait = context
                .limit_wait(USUAL_DELAY)
                .min(ask_time.saturating_sub(context.now));
            self.send_query(context, node, Purpose::Upload(USUAL_DELAY), wait);
        }
    }

    /// Stops relying on `node`, which has dropped another submission of the transfer.
    pub fn leave_node(&mut self, context: &mut Context, node: NodeId) {
        if self.state == State::Searching {
            self.nodes.polled.remove(node);
            self.cancel_attempts(context, |attempt| attempt.node == node);
        }
    }

    /// Returns the node for the next upload, once one may get it.
    pub fn select_entry_node(&mut self, context: &mut Context) -> Option<NodeId> {
        let used = (self.nodes.uploaded).union(self.tracker.get_refusing_nodes());
        let is_usable = |node: &NodeId| {
            !used.contains(*node) && context.health.get_record(*node).is_suitable(context.now)
        };
        let node = (self.nodes.target.take())
            .or(context.state.target.filter(is_usable))
            .or_else(|| self.select_node(context, true))?;
        if !self.nodes.recovering.contains(node) {
            return Some(node);
        }
        // Repeated uploads would fill the link over which it catches up, so it gets a query instead.
        self.nodes.uploaded.insert(node);
        (context.health).demote_node(node, context.now + DECLINE_DELAY);
        if !self.get_queried_nodes().contains(node) {
            self.send_query(context, node, Purpose::Question(None), Duration::ZERO);
        }
        self.select_entry_node(context)
    }
}

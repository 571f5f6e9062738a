//! Asks the entry nodes before items are reported as `late` (replication.md, section 5.5).
//!
//! Any weak quorum proves that the closed set lacks an item. Only a node that received the item
//! knows whether it was on time, and then refuses it as `not_recorded_before_close`.

use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{NodeId, NodeSet};

use super::attempt::{Attempt, Purpose};
use super::submission::{Delivery, POLL_INTERVAL};
use super::transfer::Context;
use crate::Response;

/// How long an entry node may hold a query.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// How long entry nodes that do not answer are waited for.
const SILENCE_TIMEOUT: Duration = MAX_WAIT.saturating_add(Duration::from_secs(1));
/// How long entry nodes that answer, but have not executed the closed set, are waited for.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct LateCheck {
    /// One entry per upload that the node is not known to have declined. One that is `recovering` may
    /// remember what it declines.
    entry_nodes: Vec<NodeId>,
    /// When every item had a verdict.
    started_at: Option<Duration>,
    /// When an entry node last answered.
    heard_at: Duration,
    next_poll_at: Duration,
}

impl LateCheck {
    pub fn add_upload(&mut self, node: NodeId) {
        self.entry_nodes.push(node);
    }

    pub fn get_entry_nodes(&self) -> NodeSet {
        self.entry_nodes.iter().copied().collect()
    }

    pub fn handle_response(&mut self, now: Duration, attempt: &Attempt, response: &Response) {
        let Some(index) = self
            .entry_nodes
            .iter()
            .position(|node| *node == attempt.node)
        else {
            return;
        };
        let is_final = match response {
            Response::Answers(_) => false,
            Response::Error(error) => !error.code.is_retryable(),
            _ => return,
        };
        self.heard_at = now;
        if is_final {
            self.entry_nodes.retain(|node| *node != attempt.node);
        } else if attempt.is_upload()
            && matches!(response, Response::Error(error) if error.code != ErrorCode::Recovering)
        {
            self.entry_nodes.remove(index);
        }
    }
}

impl Delivery {
    /// Asks the entry nodes whose reason for a `late` item is not known, once every item has a verdict.
    /// Returns whether to wait for one of them.
    pub(super) fn check_late_items(&mut self, context: &mut Context) -> bool {
        let unheard = (self.tracker).find_unheard_nodes(self.late_check.get_entry_nodes());
        if self.late_check.started_at.is_none() {
            // An earlier request can wait for longer than the silence timeout.
            self.cancel_attempts(context, |_| true);
        }
        let idle = unheard.difference(self.get_queried_nodes());
        let check = &mut self.late_check;
        let started_at = *check.started_at.get_or_insert(context.now);
        let ends_at =
            (started_at.max(check.heard_at) + SILENCE_TIMEOUT).min(started_at + TOTAL_TIMEOUT);
        if unheard.is_empty() || context.poll_deadline(ends_at) {
            return false;
        }
        if !idle.is_empty() && context.poll_deadline(check.next_poll_at) {
            check.next_poll_at = context.now + POLL_INTERVAL;
            for node in idle.iter() {
                self.start_query(
                    context,
                    node,
                    Purpose::Poll,
                    self.tracker.get_late_ids(),
                    MAX_WAIT,
                );
            }
        }
        true
    }
}

//! Asks the entry nodes before items are reported as `late` (replication.md, section 5.5).
//!
//! Any weak quorum proves that the closed set lacks an item. Only a node that received the item
//! knows whether it was on time, and then refuses it as `not_recorded_before_close`.

use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{NodeId, NodeSet};

use super::attempt::Attempt;
use super::context::Context;
use super::polls::POLL_INTERVAL;
use crate::Response;

/// How long an entry node may hold a query.
pub(super) const ENTRY_NODE_WAIT: Duration = Duration::from_secs(5);
/// How long entry nodes that do not answer are waited for.
const SILENCE_TIMEOUT: Duration = ENTRY_NODE_WAIT.saturating_add(Duration::from_secs(1));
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

    pub fn has_started(&self) -> bool {
        self.started_at.is_some()
    }

    /// Returns which of the `unheard` entry nodes to ask now, or `None` once none is waited for. The
    /// `queried` ones have a pending request.
    pub fn take_due_nodes(
        &mut self,
        context: &mut Context,
        unheard: NodeSet,
        queried: NodeSet,
    ) -> Option<NodeSet> {
        let started_at = *self.started_at.get_or_insert(context.now);
        let ends_at =
            (started_at.max(self.heard_at) + SILENCE_TIMEOUT).min(started_at + TOTAL_TIMEOUT);
        if unheard.is_empty() || context.poll_deadline(ends_at) {
            return None;
        }
        let idle = unheard.difference(queried);
        if idle.is_empty() || !context.poll_deadline(self.next_poll_at) {
            return Some(NodeSet::default());
        }
        self.next_poll_at = context.now + POLL_INTERVAL;
        Some(idle)
    }
}

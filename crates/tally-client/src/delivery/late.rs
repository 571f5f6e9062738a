//! Asks the entry nodes before items are reported as `late` (replication.md, section 5.5).
//!
//! Any weak quorum proves that the closed set lacks an item. Only a node that received the item
//! knows whether it was on time, and then refuses it as `not_recorded_before_close`.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::Delivery;
use super::rules::{MAX_WAIT, POLL_INTERVAL};
use crate::{Call, Request, Response};

/// How long entry nodes that do not answer are waited for.
const SILENCE_TIMEOUT: Duration = MAX_WAIT.saturating_add(Duration::from_secs(1));
/// How long entry nodes that answer, but have not executed the closed set, are waited for.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct LateCheck {
    /// One entry per upload that the node is not known to have declined.
    entry_nodes: Vec<NodeId>,
    /// When every item had a verdict.
    started_at: Option<Duration>,
    /// When an entry node last answered.
    heard_at: Duration,
}

impl LateCheck {
    pub fn add_upload(&mut self, node: NodeId) {
        self.entry_nodes.push(node);
    }

    pub fn get_entry_nodes(&self) -> NodeSet {
        self.entry_nodes.iter().copied().collect()
    }

    pub fn handle_response(&mut self, now: Duration, request: &Request, response: &Response) {
        let Some(index) = self
            .entry_nodes
            .iter()
            .position(|node| *node == request.node)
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
            self.entry_nodes.retain(|node| *node != request.node);
        } else if let (Call::Submit { .. }, Response::Error(_)) = (&request.call, response) {
            self.entry_nodes.remove(index);
        }
    }
}

impl Delivery {
    /// Returns the entry nodes whose reason for a `late` item is not known.
    fn find_unheard_nodes(&self) -> NodeSet {
        self.tracker
            .find_unheard_nodes(self.late_check.get_entry_nodes())
    }

    /// Returns whether an entry node can still correct the reason of a refused item.
    pub(super) fn needs_late_check(&self) -> bool {
        !self.find_unheard_nodes().is_empty()
    }

    /// Returns the requests of a delivery whose items all have a verdict, or ends it.
    pub(super) fn poll_late_check(&mut self, now: Duration) -> Vec<Request> {
        let check = &mut self.late_check;
        let is_first_poll = check.started_at.is_none();
        let started_at = *check.started_at.get_or_insert(now);
        let ends_at =
            (started_at.max(check.heard_at) + SILENCE_TIMEOUT).min(started_at + TOTAL_TIMEOUT);
        if now >= ends_at || !self.needs_late_check() {
            self.next_wakeup = None;
            return Vec::new();
        }
        // An earlier request can wait for longer than the silence timeout, so it delays no query.
        let nodes = match (is_first_poll, now >= self.next_poll_at) {
            (true, _) => self.find_unheard_nodes(),
            (false, true) => self.find_unheard_nodes().difference(self.get_pending()),
            (false, false) => NodeSet::default(),
        };
        if is_first_poll || now >= self.next_poll_at {
            self.next_poll_at = now + POLL_INTERVAL;
        }
        self.next_wakeup = Some(self.next_poll_at);
        nodes
            .iter()
            .map(|node| self.start_query(now, node, self.tracker.get_late_ids()))
            .collect()
    }
}

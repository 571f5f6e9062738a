//! The nodes at which one submission waits with long polls, and the pace of those polls.

use std::time::Duration;

use tally_protocol::api::Storage;
use tally_protocol::{NodeId, NodeSet};

use super::context::Context;

pub(super) const POLL_WAIT: Duration = Duration::from_secs(20);
/// The shortest time between two polls, in case a node answers without waiting.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// That time doubles up to this while polls return early, and further if the node has no quorum for a verdict.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Polls {
    /// The nodes that get a long poll.
    pub nodes: NodeSet,
    /// Those of them that have answered `closing`, and so have not said whether they lag.
    pub closing: NodeSet,
    /// Those that have answered `missing`, and are asked again. No later question cancels that.
    pub confirming: NodeSet,
    pub next_at: Duration,
    /// When the wait of the last poll ends.
    pub ends_at: Duration,
    /// The time from the last poll to the next, and the limit of it that the last response allows.
    interval: Duration,
    max_interval: Duration,
}

impl Default for Polls {
    fn default() -> Self {
        Self {
            nodes: NodeSet::default(),
            closing: NodeSet::default(),
            confirming: NodeSet::default(),
            next_at: Duration::ZERO,
            ends_at: Duration::ZERO,
            interval: POLL_INTERVAL,
            max_interval: POLL_INTERVAL,
        }
    }
}

impl Polls {
    /// Notes that a request to `node` has ended. The node is polled again only if it is added again.
    pub fn handle_reply(&mut self, node: NodeId) {
        self.nodes.remove(node);
        self.confirming.remove(node);
        self.max_interval = POLL_INTERVAL;
    }

    /// Lets the interval grow, since an answer with `storage` had no verdict.
    pub fn allow_backoff(&mut self, context: &Context, storage: Option<Storage>) {
        self.max_interval = match storage {
            Some(storage) if !storage.has_quorum => MAX_OUTAGE_POLL_INTERVAL,
            _ if context.state.is_closing => POLL_INTERVAL,
            _ => MAX_POLL_INTERVAL,
        };
    }

    /// Returns the nodes to poll now. The `queried` ones have a pending request.
    pub fn take_due_nodes(&mut self, context: &mut Context, queried: NodeSet) -> NodeSet {
        let idle = self.nodes.difference(queried);
        // One node without a quorum must not delay the polls at the others.
        self.next_at = self.next_at.min(context.now + self.max_interval);
        if idle.is_empty() || !context.poll_deadline(self.next_at) {
            return NodeSet::default();
        }
        self.interval = match context.now < self.ends_at {
            true => self.max_interval.min(2 * self.interval),
            false => POLL_INTERVAL,
        };
        self.next_at = context.now + context.limit_wait(self.interval).max(POLL_INTERVAL);
        idle
    }
}

//! Whether a log can make progress, as this node sees it (replication.md, section 5.3).

use std::time::Duration;

use tally_protocol::NodeSet;

use super::Log;
use crate::context::Context;

/// Without bulk connections to a quorum, a batch that is unordered for this long shows that the log is stopped.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an overdue batch still shows that the log is stopped. Clients can get it ordered by uploading
/// it to both sides of a split, which leaves nothing overdue and repairs no link.
const STOP_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(crate) struct Connectivity {
    /// Whether the node has applied the log once since its start.
    pub is_ready: bool,
    /// Whether it is ready, can write, and exchanges fresh heartbeats with a quorum that orders batches.
    pub has_quorum: bool,
    /// Whether it also has applied every block that the quorum has committed.
    pub is_synchronized: bool,
    /// When a batch was last overdue, since the node last had bulk connections to a quorum.
    overdue_at: Option<Duration>,
}

impl Log {
    /// Updates [`Log::connectivity`], after the entries are applied.
    pub fn update_connectivity(&mut self, context: &Context) {
        let (peers, committee) = (&self.peers, context.committee());
        let is_ready =
            self.connectivity.is_ready || !self.consensus.is_recovering() && self.is_idle();
        let voters = peers.get_voters().intersection(peers.get_reachable());
        let is_connected = self.has_bulk_quorum(context, voters);
        let (now, running) = (context.now.monotonic, voters.union(context.node.into()));
        let overdue_at = match is_connected {
            true => None,
            // The search takes time in proportion to the backlog, and too few voters are no quorum anyway.
            false if running.len() < committee.threshold() => self.connectivity.overdue_at,
            false => (self.mempool.availability)
                .has_overdue_batch(context, running, ORDERING_TIMEOUT)
                .then_some(now)
                .or(self.connectivity.overdue_at),
        };
        // Peers relay around a few lost connections, so their lack alone must not stop the close.
        let is_stopped = !is_connected
            && (peers.is_isolated(context)
                || overdue_at.is_some_and(|time| now < time + STOP_MEMORY));
        // After a pause, queued messages make peers look live. Only fresh heartbeats show a quorum.
        let has_quorum = is_ready
            && !context.has_stalled_directory()
            && voters.intersection(context.get_fresh_peers()).len() + 1 >= committee.threshold()
            && !is_stopped;
        let peers_ahead = peers.select(|heartbeat| heartbeat.height > self.consensus.height());
        self.connectivity = Connectivity {
            is_ready,
            has_quorum,
            overdue_at,
            is_synchronized: has_quorum
                && self.is_idle()
                && peers_ahead.len() < committee.weak_quorum(),
        };
    }

    fn has_bulk_quorum(&self, context: &Context, voters: NodeSet) -> bool {
        let connected = voters.difference(self.peers.select(|heartbeat| heartbeat.is_bulk_down));
        connected.len() + 1 >= context.committee().threshold()
    }
}

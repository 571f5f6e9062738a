//! Whether a log can make progress, as this node sees it (replication.md, section 5.3).

use std::time::Duration;

use tally_protocol::NodeSet;

use super::Log;
use crate::context::Context;

/// See [`Log::is_ordering_stopped`].
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(crate) struct Connectivity {
    /// Whether the node has applied the log once since its start.
    pub is_ready: bool,
    /// Whether it is ready, can write, and exchanges fresh heartbeats with a quorum that orders batches.
    pub has_quorum: bool,
    /// Whether it also has applied every block that the quorum has committed.
    pub is_synchronized: bool,
}

impl Log {
    /// Updates [`Log::connectivity`], after the entries are applied.
    pub fn update_connectivity(&mut self, context: &Context) {
        let (peers, committee) = (&self.peers, context.committee());
        let is_ready =
            self.connectivity.is_ready || !self.consensus.is_recovering() && self.is_idle();
        let voters = peers.get_voters().intersection(peers.get_reachable());
        // After a pause, queued messages make peers look live. Only fresh heartbeats show a quorum.
        let has_quorum = is_ready
            && !context.has_stalled_directory()
            && voters.intersection(context.get_fresh_peers()).len() + 1 >= committee.threshold()
            && !self.is_ordering_stopped(context, voters);
        let peers_ahead = peers.select(|heartbeat| heartbeat.height > self.consensus.height());
        self.connectivity = Connectivity {
            is_ready,
            has_quorum,
            is_synchronized: has_quorum
                && self.is_idle()
                && peers_ahead.len() < committee.weak_quorum(),
        };
    }

    /// Returns whether lost bulk connections keep `voters` from ordering batches. Peers relay around a few
    /// lost ones, so the lack of a quorum of connections alone must not stop the close.
    fn is_ordering_stopped(&self, context: &Context, voters: NodeSet) -> bool {
        let connected = voters.difference(self.peers.select(|heartbeat| heartbeat.is_bulk_down));
        let running = voters.union(context.node.into());
        connected.len() + 1 < context.committee().threshold()
            && (self.peers.is_isolated(context)
                || (self.mempool.availability).has_overdue_batch(
                    context,
                    running,
                    ORDERING_TIMEOUT,
                ))
    }
}

//! Sends this node's share sets to the nodes that combine them, and replicates them later
//! (replication.md, section 6.1).
//!
//! Every set is stored as a record at once, but announced only after the result or a timeout. So
//! the archive gets the sets, and the result does not wait for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{MAX_CHUNKS, NodeId, NodeSet, RecordBody};

use super::schedule::get_primary_combiner;
use crate::Message;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;

/// How often [`Message::SharesReady`] is repeated.
const READY_INTERVAL: Duration = Duration::from_millis(500);
/// Signing and hashing this many records takes the replica's thread about 10 ms.
const MAX_RECORDS_PER_POLL: usize = 16;

#[derive(Default)]
struct Chunk {
    /// This node's share set, until the result is certified.
    shares: Option<Arc<Vec<u8>>>,
    requesters: NodeSet,
    /// The peers that were sent `shares`. None gets them twice.
    recipients: NodeSet,
}

#[derive(Default)]
pub(super) struct ShareExchange {
    chunks: BTreeMap<usize, Chunk>,
    unstored_sets: VecDeque<(usize, Arc<Vec<u8>>)>,
    /// The nodes that are known to have released shares, which includes this one once it has all.
    pub ready_nodes: NodeSet,
    next_ready_time: Duration,
    is_replicating: bool,
}

impl ShareExchange {
    /// Whether the share sets go to every node, as records.
    pub fn is_replicating(&self) -> bool {
        self.is_replicating
    }

    /// Takes this node's `shares` of the chunk at `index`, for its primary among `combiners`.
    pub fn add_own_set(&mut self, combiners: NodeSet, index: usize, shares: Arc<Vec<u8>>) {
        self.unstored_sets.push_back((index, shares.clone()));
        if !self.is_replicating {
            let chunk = self.chunks.entry(index).or_default();
            chunk.shares = Some(shares);
            if let Some(primary) = get_primary_combiner(combiners, index) {
                chunk.requesters.insert(primary);
            }
        }
    }

    pub fn add_request(&mut self, peer: NodeId, index: usize) {
        if index < MAX_CHUNKS {
            self.chunks
                .entry(index)
                .or_default()
                .requesters
                .insert(peer);
        }
    }

    /// Sends the sets that peers wait for, and stores further ones.
    pub fn send_sets(&mut self, context: &mut Context, mempool: &mut Mempool) {
        for (&index, chunk) in &mut self.chunks {
            if let Some(shares) =
                (chunk.shares.as_ref()).filter(|_| chunk.requesters != chunk.recipients)
            {
                let message = Message::ChunkShares {
                    chunk: index as u32,
                    shares: shares.clone(),
                };
                context.send(chunk.requesters.difference(chunk.recipients), message);
                chunk.recipients = chunk.requesters;
            }
        }
        // The sync of these records causes the next poll.
        let record_count = self.unstored_sets.len().min(MAX_RECORDS_PER_POLL);
        for (index, shares) in self.unstored_sets.drain(..record_count) {
            let body = RecordBody::Shares {
                chunk: index as u32,
                shares: Arc::unwrap_or_clone(shares),
            };
            match self.is_replicating {
                true => mempool.publish_record(context, body),
                false => mempool.store_record(context, body),
            }
        }
    }

    /// Tells the peers that this node has released every set. Their timeouts start at a quorum of those.
    pub fn report_readiness(&mut self, context: &mut Context) {
        self.ready_nodes.insert(context.node);
        if !self.is_replicating && context.poll_deadline(Timer::SharesReady, self.next_ready_time) {
            self.next_ready_time = context.schedule(Timer::SharesReady, READY_INTERVAL);
            context.broadcast(Message::SharesReady);
        }
    }

    pub fn start_replication(&mut self, context: &Context, mempool: &mut Mempool) {
        if !std::mem::replace(&mut self.is_replicating, true) {
            mempool.announce_records(context);
        }
    }

    /// Frees the sets in memory, once no combiner needs them.
    pub fn discard_sets(&mut self) {
        self.chunks.clear();
    }
}

//! Holds backfill's one outstanding request, and the replies to it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::{NodeId, NodeSet};

#[derive(Default)]
pub(crate) struct Exchange {
    /// The request and its recipients, until the host takes them.
    pub unsent: Option<(NodeSet, Vec<u8>)>,
    pub nonce: u64,
    /// The peers that have not answered.
    pub awaited: NodeSet,
    pub replies: Vec<(NodeId, Vec<u8>)>,
    /// The monotonic time at which the wait ends.
    pub deadline: Duration,
}

/// The input of a [`Backfill`](crate::Backfill). Any thread may use it, also during a long step.
#[derive(Default)]
pub struct Mailbox {
    pub(crate) exchange: Mutex<Exchange>,
    is_closed: AtomicBool,
}

impl Mailbox {
    /// Takes the content of a [`Message::BackfillReply`](tally_replica::Message::BackfillReply), unless it
    /// is not awaited. Returns whether backfill is due for a poll.
    pub fn add_reply(&self, peer: NodeId, bytes: Vec<u8>) -> bool {
        let mut exchange = self.exchange.lock();
        if !exchange.awaited.contains(peer) || !bytes.starts_with(&exchange.nonce.to_le_bytes()) {
            return false;
        }
        exchange.awaited.remove(peer);
        exchange.replies.push((peer, bytes));
        exchange.awaited.is_empty()
    }

    /// Ends a long step early. The host then drops the backfill.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }
}

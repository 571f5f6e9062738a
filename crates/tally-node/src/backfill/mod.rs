//! Restores the archives and awards of ended rounds from peers (`docs/spec/storage.md`, "Backfill").
//!
//! A node lacks an archive if it skipped to the round's checkpoint or lost its data directory, and
//! a part of one if a read finds a damaged batch. It fetches only the batches that it does not have,
//! and serves the archive only after a full audit.

mod awards;
mod chain;
mod client;
mod protocol;
mod restore;
mod server;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Sender, bounded, unbounded};
use parking_lot::Mutex;
use tally_protocol::{Committee, NodeId, NodeSet, RoundId, Timestamp};
use tally_replica::Message;

use self::awards::AwardStates;
use self::client::Client;
use self::protocol::{ArchiveState, MAX_REQUEST_SIZE};
use crate::inbox::Inbox;
use crate::storage::Storage;
use crate::workers::{lower_priority, spawn_thread};

const MAX_QUEUED_REQUESTS: usize = 256;
const NICENESS: i32 = 19;

type SendMessage = Arc<dyn Fn(NodeSet, Message) + Send + Sync>;

/// Which archives and awards this node has.
pub(crate) struct Inventory {
    storage: Arc<Storage>,
    committee: Committee,
    retention_period: Duration,
    states: Mutex<BTreeMap<RoundId, ArchiveState>>,
    /// The rounds with a complete archive whose outcomes are lost.
    lost_outcomes: Mutex<BTreeSet<RoundId>>,
    awards: Mutex<AwardStates>,
    /// Whether a quorum has reported the committees before the earliest one that this node knows.
    has_chain_quorum_read: AtomicBool,
    /// The current round's close, until it has a result.
    pub pending_close: Mutex<Option<Timestamp>>,
}

impl Inventory {
    pub fn new(storage: Arc<Storage>, committee: Committee, retention_period: Duration) -> Self {
        Self {
            storage,
            committee,
            retention_period,
            states: Mutex::default(),
            lost_outcomes: Mutex::default(),
            awards: Mutex::default(),
            has_chain_quorum_read: AtomicBool::new(false),
            pending_close: Mutex::default(),
        }
    }

    /// The ended rounds of all known committees, latest first.
    fn list_rounds(&self) -> impl Iterator<Item = RoundId> + use<> {
        (self.storage.get_chain().get_earliest_round().0..self.storage.get_current_round().0)
            .rev()
            .map(RoundId)
    }

    fn get_state(&self, round: RoundId) -> Option<ArchiveState> {
        self.states.lock().get(&round).copied()
    }

    /// Returns whether `round` is past the retention period, and this node lacks its archive.
    pub fn is_expired(&self, round: RoundId) -> bool {
        self.get_state(round) == Some(ArchiveState::Expired)
    }

    /// Returns the rounds within the retention period whose archive this node lacks.
    pub fn list_missing(&self) -> Vec<RoundId> {
        let states = self.states.lock();
        let missing = states
            .iter()
            .filter(|(_, state)| matches!(state, ArchiveState::Missing | ArchiveState::Lost));
        missing.map(|(round, _)| *round).collect()
    }

    /// Names something that is not inspected yet, or that a peer may still supply.
    pub fn find_pending(&self) -> Option<String> {
        let is_pending =
            |round: &RoundId| matches!(self.get_state(*round), None | Some(ArchiveState::Missing));
        if !self.has_chain_quorum_read.load(Ordering::Relaxed) {
            Some("the earlier committees".to_owned())
        } else if let Some(round) = self.list_rounds().find(is_pending) {
            Some(format!("the archive of round {round}"))
        } else {
            let round = self.find_pending_awards()?;
            Some(format!("the awards of round {round}"))
        }
    }

    /// Returns whether this node has heard from a quorum what there is to restore.
    fn has_quorum_read(&self) -> bool {
        self.has_chain_quorum_read.load(Ordering::Relaxed) && self.awards.lock().has_quorum_read
    }
}

/// The threads that restore archives and that answer peers. Dropping it stops them.
pub(crate) struct Backfill {
    requests: Sender<(NodeId, Vec<u8>)>,
    replies: Sender<(NodeId, Vec<u8>)>,
    /// The nonce of the outstanding request, and the peers that have not answered it.
    awaited: Arc<Mutex<(u64, NodeSet)>>,
    _threads: Threads,
}

/// Waits for the threads, which hold the storage's locks.
struct Threads(Vec<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        // The threads catch their own panics.
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Backfill {
    pub fn start(
        inventory: &Arc<Inventory>,
        node: NodeId,
        audit_thread_count: usize,
        inbox: &Arc<Inbox>,
        send_message: SendMessage,
    ) -> Result<Self> {
        let ((requests, request_receiver), (replies, reply_receiver)) =
            (bounded(MAX_QUEUED_REQUESTS), unbounded());
        let client = Client {
            inventory: inventory.clone(),
            node,
            peers: inventory.committee.nodes().difference(node.into()),
            audit_thread_count,
            send_message: send_message.clone(),
            replies: reply_receiver,
            awaited: Arc::default(),
            resolver: Mutex::default(),
            started_at: Instant::now(),
        };
        let (awaited, inventory) = (client.awaited.clone(), inventory.clone());
        let threads = vec![
            spawn_thread("backfill", inbox, move || {
                lower_priority(NICENESS).map(|()| client.run())
            })?,
            spawn_thread("backfill-server", inbox, move || {
                lower_priority(NICENESS)
                    .map(|()| server::run(&inventory, &request_receiver, &send_message))
            })?,
        ];
        Ok(Self {
            requests,
            replies,
            awaited,
            _threads: Threads(threads),
        })
    }

    /// Drops the request if the queue is full. The peer asks again.
    pub fn handle_request(&self, peer: NodeId, bytes: Vec<u8>) {
        if bytes.len() <= MAX_REQUEST_SIZE {
            let _ = self.requests.try_send((peer, bytes));
        }
    }

    pub fn handle_reply(&self, peer: NodeId, bytes: Vec<u8>) {
        let (nonce, peers) = &mut *self.awaited.lock();
        if peers.contains(peer) && bytes.starts_with(&nonce.to_le_bytes()) {
            peers.remove(peer);
            // This fails only after the thread has panicked, which stops the node.
            let _ = self.replies.send((peer, bytes));
        }
    }
}

//! Restores all that a node serves of ended rounds (`docs/spec/storage.md`, "Backfill").
//!
//! A node lacks an archive if it skipped to the round's checkpoint or lost its data directory, and
//! a part of one if a read finds a damaged batch. It fetches only the batches that it does not have,
//! and serves the archive only after a full audit.

mod abandonment;
mod attempts;
mod awards;
mod chain;
mod client;
mod documents;
mod inspection;
mod outcomes;
mod protocol;
mod replay;
mod reports;
mod restore;
mod selection;
mod server;
mod shards;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Sender, bounded, unbounded};
use parking_lot::Mutex;
use tally_protocol::{Committee, NodeId, NodeSet, RoundId, ShardIndex, SigningKey, Timestamp};
use tally_replica::Message;

use self::attempts::{Attempts, Part};
use self::awards::AwardStates;
use self::client::Client;
use self::inspection::RoundState;
use self::protocol::{ArchiveState, MAX_REQUEST_SIZE};
use self::shards::ShardReader;
pub(crate) use self::shards::{ShardState, ShardUpdate};
use crate::inbox::Inbox;
use crate::storage::Storage;
use crate::workers::{lower_priority, spawn_thread};

const MAX_QUEUED_REQUESTS: usize = 256;
const NICENESS: i32 = 19;

type SendMessage = Arc<dyn Fn(NodeSet, Message) + Send + Sync>;

/// What one log of this node has of each ended round.
pub(crate) struct Inventory {
    storage: Arc<Storage>,
    committee: Committee,
    /// Only the coordinator's inventory has it.
    identity: Option<SigningKey>,
    retention_period: Duration,
    /// It is false for a further machine, whose slots have its rounds.
    restores_rounds: bool,
    states: Mutex<BTreeMap<RoundId, RoundState>>,
    attempts: Attempts,
    /// Called after the files of an ended round have changed.
    pub change_listener: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// The number of those changes.
    change_count: AtomicU64,
    awards: Mutex<AwardStates>,
    /// Whether a quorum has reported the committees before the earliest one that this node knows. A shard
    /// has them from its coordinator.
    has_chain_quorum_read: AtomicBool,
    /// The current round's close, until it has a result.
    pub pending_close: Mutex<Option<Timestamp>>,
    /// The round trip time to a quorum, from the replica's heartbeats.
    pub round_trip: Mutex<Duration>,
    /// The same to the slowest live peer.
    pub max_round_trip: Mutex<Duration>,
    /// Whether a quorum has failed to supply a missing part in this run. Queries then wait for the slowest peer.
    has_lost_part: AtomicBool,
    /// The last replies of a coordinator's shards.
    shard_states: Mutex<BTreeMap<ShardIndex, ShardState>>,
    /// Whether a shard has gained or lost a round since the last pass.
    has_shard_change: AtomicBool,
    pub shard_reader: OnceLock<ShardReader>,
    /// Locked while a [`ShardUpdate`] is applied.
    update_lock: Mutex<()>,
}

impl Inventory {
    pub fn new(
        storage: Arc<Storage>,
        committee: Committee,
        identity: SigningKey,
        retention_period: Duration,
    ) -> Self {
        Self {
            identity: Some(identity),
            restores_rounds: true,
            ..Self::for_shard(storage, committee, retention_period)
        }
    }

    /// Returns the inventory of a shard's slot, or of a further machine.
    pub fn for_shard(
        storage: Arc<Storage>,
        committee: Committee,
        retention_period: Duration,
    ) -> Self {
        Self {
            restores_rounds: storage.shard().is_some(),
            storage,
            attempts: Attempts::new(committee.weak_quorum()),
            committee,
            identity: None,
            retention_period,
            states: Mutex::default(),
            change_listener: OnceLock::new(),
            change_count: AtomicU64::new(0),
            awards: Mutex::default(),
            has_chain_quorum_read: AtomicBool::new(false),
            pending_close: Mutex::default(),
            round_trip: Mutex::default(),
            max_round_trip: Mutex::default(),
            has_lost_part: AtomicBool::new(false),
            shard_states: Mutex::default(),
            has_shard_change: AtomicBool::new(false),
            shard_reader: OnceLock::new(),
            update_lock: Mutex::default(),
        }
    }

    /// Makes a slot restore no round unless `is_permanent`. A coordinator runs another machine's shard
    /// only for a round whose key generation it has missed, and has no space for the earlier ones.
    pub fn with_restoration(self, is_permanent: bool) -> Self {
        Self {
            restores_rounds: is_permanent,
            ..self
        }
    }

    fn is_coordinator(&self) -> bool {
        self.identity.is_some()
    }

    /// The ended rounds of all known committees, latest first. A slot has only those that have used it.
    fn list_rounds(&self) -> impl Iterator<Item = RoundId> + use<> {
        let ended =
            self.storage.get_chain().get_earliest_round().0..self.storage.get_current_round().0;
        let ended = if self.restores_rounds { ended } else { 0..0 };
        let used =
            (!self.is_coordinator()).then(|| self.storage.list_slot_rounds().unwrap_or_default());
        (ended.rev().map(RoundId)).filter(move |round| {
            used.as_ref()
                .is_none_or(|used| used.binary_search(round).is_ok())
        })
    }

    fn get_round_state(&self, round: RoundId) -> Option<RoundState> {
        self.states.lock().get(&round).copied()
    }

    fn get_state(&self, round: RoundId) -> Option<ArchiveState> {
        Some(match self.get_round_state(round)?.archive {
            ArchiveState::Missing if self.attempts.is_lost(round, Part::Archive) => {
                ArchiveState::Lost
            }
            state => state,
        })
    }

    /// Makes the API and the server read the files of ended rounds again.
    fn report_change(&self) {
        self.change_count.fetch_add(1, Ordering::Relaxed);
        if let Some(listener) = self.change_listener.get() {
            listener();
        }
    }

    /// Returns whether this node lacks the archive of `round` because of retention.
    pub fn is_expired(&self, round: RoundId) -> bool {
        self.get_state(round) == Some(ArchiveState::Expired)
    }

    /// Returns the rounds of which this node should have the archive, receipts or documents, and does not.
    pub fn list_missing(&self) -> Vec<RoundId> {
        let mut rounds = BTreeSet::new();
        for state in self.shard_states.lock().values() {
            rounds.extend(&state.missing_rounds);
        }
        let states = self.states.lock();
        let missing =
            (states.iter()).filter(|(_, state)| state.list_missing_parts().next().is_some());
        rounds.extend(missing.map(|(round, _)| *round));
        Vec::from_iter(rounds)
    }

    /// Names something that is not inspected yet, or that a peer may still supply.
    pub fn find_pending(&self) -> Option<String> {
        if !self.has_chain_quorum_read.load(Ordering::Relaxed) {
            return Some(match self.is_coordinator() {
                true => "the earlier committees".to_owned(),
                false => "the list of ended rounds from its coordinator".to_owned(),
            });
        }
        let find_part = |round| match self.get_round_state(round) {
            None => Some(Part::Archive),
            Some(state) => {
                (state.list_unconfirmed_parts()).find(|part| !self.attempts.is_lost(round, *part))
            }
        };
        let (round, part) = (self.list_rounds())
            .find_map(|round| Some((round, find_part(round)?)))
            .or_else(|| Some((self.find_pending_awards()?, Part::Awards)))?;
        Some(format!("the {} of round {round}", part.name()))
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
            replayed_rounds: Mutex::default(),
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

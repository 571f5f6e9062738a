//! Runs [`tally_backfill`] for one log: a thread that restores its ended rounds, and one that answers peers.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, bounded};
use tally_backfill::protocol::MAX_REQUEST_SIZE;
use tally_backfill::{Mailbox, Server};
use tally_protocol::api::EndedRound;
use tally_protocol::{Checkpoint, NodeId, NodeSet};
use tally_replica::{MAX_ENDED_ROUNDS, Message};

use crate::clock::get_now;
use crate::inbox::Inbox;
use crate::storage::{Storage, StoredRound};
use crate::workers::{SYSTEM_RNG, lower_priority, spawn_thread};

const MAX_QUEUED_REQUESTS: usize = 256;
const NICENESS: i32 = 19;
/// An unused round is closed after this long, so that deleting its files frees their space.
const SERVER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type Inventory = tally_backfill::Inventory<Storage>;
type SendMessage = Arc<dyn Fn(NodeSet, Message) + Send + Sync>;

/// Returns the latest ended rounds, including restored and abandoned ones, without reading the disk.
pub(crate) fn list_ended_rounds(inventory: &Inventory) -> Vec<EndedRound> {
    let checkpoints = inventory.storage.list_checkpoints(MAX_ENDED_ROUNDS);
    let describe_round = |checkpoint: Checkpoint| EndedRound {
        round: checkpoint.round,
        is_cancelled: checkpoint.conclusion.get_cancellation().is_some(),
        is_abandoned: false,
        has_awards: inventory.has_received_awards(checkpoint.round),
    };
    let mut rounds = Vec::from_iter(checkpoints.into_iter().map(describe_round));
    for round in inventory.storage.list_abandoned_rounds() {
        rounds.push(EndedRound {
            round,
            is_cancelled: true,
            is_abandoned: true,
            has_awards: false,
        });
    }
    rounds.sort_by_key(|ended| ended.round);
    rounds
}

/// Lists the ended rounds on disk, with the batches of the shards at their last update.
pub(crate) fn list_stored_rounds(inventory: &Inventory) -> Result<Vec<StoredRound>> {
    let mut rounds = inventory.storage.list_ended_rounds()?;
    for stored in &mut rounds {
        stored.batch_bytes += inventory.get_shard_batch_size(stored.round);
    }
    Ok(rounds)
}

/// Dropping it stops both threads.
pub(crate) struct Backfill {
    requests: Sender<(NodeId, Vec<u8>)>,
    wakeups: Sender<()>,
    mailbox: Arc<Mailbox>,
    _threads: Threads,
}

impl Drop for Backfill {
    fn drop(&mut self) {
        self.mailbox.close();
    }
}

/// Waits for the threads, which hold the storage's locks.
struct Threads(Vec<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        // The threads catch their own panics.
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn answer_requests(
    inventory: &Inventory,
    requests: &Receiver<(NodeId, Vec<u8>)>,
    send_message: &SendMessage,
) {
    for first in requests {
        let mut server = Server::default();
        let later = std::iter::from_fn(|| requests.recv_timeout(SERVER_IDLE_TIMEOUT).ok());
        for (peer, bytes) in std::iter::once(first).chain(later) {
            if let Some(reply) = server.handle_request(inventory, &bytes) {
                send_message(peer.into(), Message::BackfillReply(reply));
            }
        }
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
        let ((requests, request_receiver), (wakeups, wakeup_receiver)) =
            (bounded(MAX_QUEUED_REQUESTS), bounded(1));
        let mailbox = Arc::<Mailbox>::default();
        let shared = (inventory.clone(), mailbox.clone(), send_message.clone());
        let restore_rounds = move || {
            lower_priority(NICENESS)?;
            let ((inventory, mailbox, send_message), rng) = (shared, &mut { SYSTEM_RNG });
            let mut backfill = tally_backfill::Backfill::new(
                inventory,
                mailbox.clone(),
                node,
                audit_thread_count,
                rng,
            );
            while !mailbox.is_closed() {
                if let Some((peers, bytes)) = backfill.poll_request() {
                    send_message(peers, Message::BackfillRequest(bytes));
                }
                let timeout = backfill.next_wakeup().saturating_sub(get_now().monotonic);
                _ = wakeup_receiver.recv_timeout(timeout);
            }
            Ok(())
        };
        let inventory = inventory.clone();
        let threads = vec![
            spawn_thread("backfill", inbox, restore_rounds)?,
            spawn_thread("backfill-server", inbox, move || {
                lower_priority(NICENESS)
                    .map(|()| answer_requests(&inventory, &request_receiver, &send_message))
            })?,
        ];
        Ok(Self {
            requests,
            wakeups,
            mailbox,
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
        if self.mailbox.add_reply(peer, bytes) {
            // One queued wake-up is enough.
            let _ = self.wakeups.try_send(());
        }
    }
}

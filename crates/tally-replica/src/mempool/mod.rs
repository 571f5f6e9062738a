//! Spreads batches to every node's disk, apart from ordering them.
//!
//! The rules, for 21 nodes with a quorum of 14:
//!
//! 1. A node stores a batch that arrives or is first acknowledged in time, that 7 nodes have
//!    acknowledged (one of them is honest), or that the log needs.
//! 2. It acknowledges every unordered batch that it has synced, to all nodes, and repeats that
//!    until the batch is ordered. So "on disk" means "acknowledged", also after a restart.
//! 3. It fetches a batch that others have acknowledged and that rule 1 would let it store.
//! 4. A batch with 14 acknowledgements can be ordered. Any 14 live honest nodes include 7 that
//!    acknowledged it or one that can supply it, so by rules 1 to 3 all of them come to hold it.
//!
//! The link authenticates an acknowledgement, so its signature is checked only when it is relayed.

mod acknowledger;
mod availability;
mod broadcast;
mod congestion;
mod fetch;
mod quota;

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{ItemKind, NodeId, NodeSet, Record, RecordBody, Signed};

use self::acknowledger::Acknowledger;
use self::availability::Availability;
pub(crate) use self::broadcast::Broadcaster;
use self::fetch::Fetcher;
pub(crate) use self::fetch::WINDOW as FETCH_WINDOW;
use self::quota::{Account, Quotas};
use crate::context::{Context, WriteTicket};
use crate::peers::Peers;
use crate::{Acknowledgement, Action, Batch, BatchId, Message, Write};

/// A batch whose write has been synced, and the node that sent it.
pub(crate) struct SyncedBatch {
    pub batch: Arc<Batch>,
    pub sender: NodeId,
}

#[derive(Default)]
pub(crate) struct Mempool {
    stored: HashMap<BatchId, WriteTicket>,
    unsynced: VecDeque<(WriteTicket, SyncedBatch)>,
    unsynced_bytes: usize,
    pub availability: Availability,
    /// The batches that this node needs whatever their acknowledgements, and does not have.
    required: HashSet<BatchId>,
    /// The batches of other nodes that this node answers for, and has not sent.
    adopted: BTreeSet<BatchId>,
    last_timely_sync: Duration,
    acknowledger: Acknowledger,
    quotas: Quotas,
    fetcher: Fetcher,
}

impl Mempool {
    /// Starts with the batches on disk. Those that stay unordered are acknowledged again.
    pub fn new(stored: &[BatchId]) -> Self {
        let mut mempool = Self::default();
        for id in stored {
            mempool.stored.insert(*id, WriteTicket::default());
            mempool.acknowledger.add_synced(*id);
        }
        mempool
    }

    /// Forgets the unordered batches of `kind`, which can no longer count.
    pub fn close(&mut self, kind: ItemKind) {
        for id in self.availability.close(kind) {
            self.quotas.release(&id);
        }
    }

    fn is_required_or_certified(&self, context: &Context, id: &BatchId) -> bool {
        self.required.contains(id) || self.availability.has_weak_certificate(context, id)
    }

    /// When this node last synced an unordered batch of submissions that was in time.
    pub fn last_timely_sync(&self) -> Duration {
        self.last_timely_sync
    }

    /// Returns how long batches wait on this node's inbound links.
    pub fn get_inbound_delay(&self, context: &Context) -> Duration {
        self.fetcher.congestion.get_lateness(context)
    }

    /// Returns whether this node can take more submissions from clients.
    pub fn has_capacity(&self, context: &Context) -> bool {
        self.unsynced_bytes < context.limits().max_unsynced_bytes / 2
            && self
                .quotas
                .has_capacity(context.limits(), Account::SentItems(context.node))
    }

    /// Stores a batch of this node, and returns it if it is new. Its acknowledgement announces it.
    pub fn store_own(&mut self, context: &mut Context, batch: Batch) -> Option<Arc<Batch>> {
        let batch = Some(Arc::new(batch)).filter(|batch| !self.stored.contains_key(&batch.id()))?;
        let account = Account::select(&batch, context.node, false);
        self.store(context, context.node, account, batch.clone());
        Some(batch)
    }

    /// Signs and publishes a record of this node.
    pub fn publish_record(&mut self, context: &mut Context, body: RecordBody) {
        let record = context.sign(Record {
            round: context.round,
            body,
        });
        if let Some(batch) = self.store_own(context, Batch::from_record(record)) {
            context.broadcast(Message::Batch(batch));
        }
    }

    pub fn handle_batch(&mut self, context: &mut Context, sender: NodeId, batch: Arc<Batch>) {
        let id = batch.id();
        let account = Account::select(&batch, sender, self.fetcher.is_awaited(sender, &id));
        self.fetcher.handle_arrival(context, sender, &id);
        let limits = context.limits();
        if self.stored.contains_key(&id) || self.unsynced_bytes >= limits.max_unsynced_bytes {
            return;
        }
        let is_admissible = self.is_required_or_certified(context, &id)
            || self.availability.is_timely(&id) && self.quotas.has_capacity(limits, account);
        let is_authentic = |record: &Arc<Signed<Record>>| {
            record.statement.round == context.round && record.verify(context.committee()).is_ok()
        };
        if is_admissible && batch.record().is_none_or(is_authentic) {
            self.store(context, sender, account, batch);
        }
    }

    fn store(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        account: Account,
        batch: Arc<Batch>,
    ) {
        let id = batch.id();
        if !self.availability.is_settled(&id) && !self.is_required_or_certified(context, &id) {
            self.quotas.charge_batch(account, &batch);
            self.availability.insert(context, id);
        }
        let ticket = context.write(Write::Batch(batch.clone()));
        self.required.remove(&id);
        self.stored.insert(id, ticket);
        self.unsynced_bytes += batch.bytes().len();
        self.unsynced
            .push_back((ticket, SyncedBatch { batch, sender }));
    }

    /// Returns the next batch whose write has been synced.
    pub fn take_synced(&mut self, context: &Context) -> Option<SyncedBatch> {
        let (_, synced) = self
            .unsynced
            .pop_front_if(|(ticket, _)| context.is_synced(*ticket))?;
        self.unsynced_bytes -= synced.batch.bytes().len();
        let id = synced.batch.id();
        if id.kind.is_some() && self.availability.is_timely(&id) {
            self.last_timely_sync = context.now.monotonic;
        }
        self.acknowledger.add_synced(id);
        Some(synced)
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: &Arc<Signed<Acknowledgement>>,
    ) {
        let Acknowledgement { round, batches } = &message.statement;
        let is_relayed = message.signer != sender;
        if *round != context.round
            || batches.len() > Acknowledgement::MAX_BATCHES
            || is_relayed && message.verify(context.committee()).is_err()
        {
            return;
        }

        for id in batches {
            if self.availability.is_settled(id) {
                continue;
            }
            if !self.stored.contains_key(id) {
                let holders = self.availability.get_acknowledgers(id);
                let is_new = !holders.contains(message.signer);
                if is_new
                    && let Some(displaced) = self.quotas.add_unknown_batch(message.signer, *id)
                {
                    self.forget_acknowledgement(context, message.signer, &displaced);
                }
                // A congested origin names a batch long before it sends it. The second holder shows that
                // it is only now on its way.
                if is_new && holders.len() == 1 && !self.required.contains(id) {
                    self.fetcher.cancel_request(id);
                }
                self.fetcher.request_if_overdue(*id, context.now.monotonic);
            }
            self.count_acknowledgement(context, *id, message);
        }
    }

    /// Drops the acknowledgement of `node`, unless `id` has since been stored, required or weakly certified.
    fn forget_acknowledgement(&mut self, context: &Context, node: NodeId, id: &BatchId) {
        if !self.stored.contains_key(id)
            && !self.is_required_or_certified(context, id)
            && self.availability.forget_acknowledgement(node, id)
        {
            self.quotas.release(id);
            self.fetcher.cancel(id);
        }
    }

    fn count_acknowledgement(
        &mut self,
        context: &Context,
        id: BatchId,
        message: &Arc<Signed<Acknowledgement>>,
    ) {
        if self
            .availability
            .count_acknowledgement(context, id, message)
        {
            self.quotas.release(&id);
        }
    }

    pub fn handle_fetch(&mut self, context: &mut Context, peer: NodeId, ids: &[BatchId]) {
        let is_missing = |id: &BatchId| !self.send_batch(context, peer.into(), id);
        let missing: Vec<_> = ids.iter().copied().filter(is_missing).collect();
        if !missing.is_empty() {
            context.send(peer, Message::Missing(missing));
        }
    }

    pub fn handle_missing(&mut self, peer: NodeId, ids: &[BatchId]) {
        ids.iter()
            .take(FETCH_WINDOW)
            .for_each(|id| self.fetcher.handle_reply(peer, id));
    }

    /// Sends a batch, and returns whether this node has it.
    fn send_batch(&self, context: &mut Context, to: NodeSet, id: &BatchId) -> bool {
        let Some(ticket) = self.stored.get(id) else {
            return false;
        };
        if context.is_synced(*ticket) {
            context.push_action(Action::SendStored(to, *id));
        } else if let Some((_, synced)) = self
            .unsynced
            .iter()
            .find(|(_, synced)| synced.batch.id() == *id)
        {
            context.send(to, Message::Batch(synced.batch.clone()));
        }
        true
    }

    /// Takes responsibility for another node's batch. Returns `false` if it is unordered and this
    /// node no longer has it.
    pub fn adopt(&mut self, id: BatchId) -> bool {
        let is_held = self.stored.contains_key(&id);
        if is_held && !self.availability.is_settled(&id) {
            self.adopted.insert(id);
        }
        is_held || self.availability.is_settled(&id)
    }

    /// Sends the adopted batches to the live peers that have not acknowledged them.
    pub fn send_adopted(&mut self, context: &mut Context, peers: &Peers) {
        for id in std::mem::take(&mut self.adopted) {
            let to = peers
                .live()
                .difference(self.availability.get_acknowledgers(&id));
            if !to.is_empty() && !self.availability.is_settled(&id) {
                self.send_batch(context, to, &id);
            }
        }
    }

    /// Marks `id` as ordered, and returns whether this is its first occurrence in the log.
    pub fn mark_ordered(&mut self, id: BatchId) -> bool {
        self.quotas.release(&id);
        self.adopted.remove(&id);
        self.availability.mark_ordered(id)
    }

    /// Fetches `id` from any peer unless it is stored.
    pub fn require(&mut self, context: &Context, id: BatchId) {
        if !self.stored.contains_key(&id) {
            self.required.insert(id);
            self.fetcher.request(id, context.now.monotonic);
        }
    }

    /// Fetches a stored batch again, because the disk did not return it.
    pub fn handle_unreadable(&mut self, context: &Context, id: BatchId) {
        if self
            .stored
            .get(&id)
            .is_some_and(|ticket| context.is_synced(*ticket))
        {
            tracing::warn!(batch = %id.digest, "a stored batch is unreadable; fetching it again");
            self.stored.remove(&id);
            self.require(context, id);
        }
    }

    /// Returns the stored, unordered batches of `kind` for which this node can show 7 valid
    /// signatures. Only those can it get ordered whatever the other nodes have seen.
    pub fn find_weakly_certified(&self, context: &Context, kind: ItemKind) -> Vec<BatchId> {
        let is_held = |id: &BatchId| id.kind == Some(kind) && self.stored.contains_key(id);
        self.availability
            .find_with_valid_weak_certificate(context, is_held)
    }

    /// Sends the acknowledgements that are due. `reconnected` are the peers that were silent until now.
    pub fn send_acknowledgements(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        reconnected: NodeSet,
    ) {
        let ids = self.acknowledger.take_new(context, &self.availability);
        self.acknowledge(context, context.peers(), &ids);
        if let Some((to, ids)) =
            self.acknowledger
                .take_repeats(context, peers, &self.availability, reconnected)
        {
            self.acknowledge(context, to, &ids);
        }
    }

    /// Sends the requests that are due, unless the disk is behind.
    pub fn fetch_missing(&mut self, context: &mut Context, peers: &Peers) {
        if self.unsynced_bytes < context.limits().max_unsynced_bytes / 2 {
            let mut fetcher = std::mem::take(&mut self.fetcher);
            let all_peers = context.peers();
            let weak_quorum = context.committee().weak_quorum();
            fetcher.advance(context, peers, |id| {
                if self.required.contains(id) {
                    return Some(all_peers);
                }
                let holders = self.availability.get_acknowledgers(id);
                let is_needed = !self.stored.contains_key(id)
                    && !holders.is_empty()
                    && (self.availability.is_timely(id) || holders.len() >= weak_quorum);
                is_needed.then_some(holders)
            });
            self.fetcher = fetcher;
        }
    }

    fn acknowledge(&mut self, context: &mut Context, to: NodeSet, ids: &[BatchId]) {
        for batches in ids.chunks(Acknowledgement::MAX_BATCHES) {
            let statement = Acknowledgement {
                round: context.round,
                batches: batches.to_vec(),
            };
            let message = Arc::new(context.sign(statement));
            batches
                .iter()
                .for_each(|id| self.count_acknowledgement(context, *id, &message));
            context.send(to, Message::Acknowledge(message));
        }
    }
}

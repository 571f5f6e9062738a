//! Spreads batches to every node's disk, apart from ordering them (`docs/spec/replication.md`,
//! section 2).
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
//! | Module | What it knows or decides |
//! |---|---|
//! | `store` | Which batches are on this node's disk |
//! | `broadcast` | When this node's own batches are sent |
//! | `acknowledger` | When this node's acknowledgements are sent and repeated |
//! | `availability`, `certificate` | Who has acknowledged a batch, and whether it can be ordered |
//! | `relay` | When other nodes' acknowledgements are passed on |
//! | `fetch`, `congestion` | When a missing batch is requested, and from whom |
//! | `quota` | How much one peer can make this node store |

mod acknowledger;
mod availability;
mod broadcast;
mod certificate;
mod congestion;
mod fetch;
mod quota;
mod relay;
mod store;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{ItemKind, NodeId, NodeSet, Record, RecordBody, Signed};

use self::acknowledger::Acknowledger;
use self::availability::Availability;
use self::broadcast::Broadcaster;
use self::certificate::SharedAcknowledgement;
use self::fetch::Fetcher;
use self::quota::{Account, Quotas};
pub(crate) use self::relay::Relay;
use self::store::Store;
use crate::close::{CloseView, Cutoff};
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{Acknowledgement, Batch, BatchId, Block, Message};

/// A leader adds no further batch to a block with twice the items of the last one, within these
/// limits. Receipts come when a whole block is executed, so the first ones after a stall come soon,
/// and keep flowing while the backlog drains. A fixed small limit would cap the throughput.
const MIN_FULL_BLOCK_ITEMS: usize = 4_096;
const MAX_FULL_BLOCK_ITEMS: usize = 16_384;

/// The links are full if batches wait this long on them.
const SATURATED_LINK_DELAY: Duration = Duration::from_millis(30);
/// The workers are full if more items than this wait for each.
const SATURATED_WORKER_ITEMS: usize = 512;

#[derive(Default)]
pub(crate) struct Mempool {
    store: Store,
    pub availability: Availability,
    /// The batches that this node needs whatever their acknowledgements, and does not have.
    required: HashSet<BatchId>,
    last_timely_sync: Duration,
    /// The kind of the last timely batch of submissions for which there was no capacity.
    dropped_kind: Option<ItemKind>,
    last_block_item_count: usize,
    ordered_totals: (u64, usize),
    acknowledger: Acknowledger,
    broadcaster: Broadcaster,
    quotas: Quotas,
    fetcher: Fetcher,
}

impl Mempool {
    /// Starts with the batches on disk.
    pub fn new(stored: &[BatchId]) -> Self {
        Self {
            store: Store::new(stored),
            ..Self::default()
        }
    }

    /// Acknowledges again those of the `stored` batches that the stored log has not ordered.
    pub fn acknowledge_unordered(&mut self, stored: &[BatchId]) {
        for id in stored.iter().filter(|id| !self.availability.is_settled(id)) {
            self.acknowledger.add_synced(*id, Duration::ZERO);
        }
    }

    /// Forgets the unordered batches of `kind`, which can no longer count.
    pub fn close(&mut self, kind: ItemKind) {
        for id in self.availability.close(kind) {
            self.quotas.release(&id);
        }
        self.acknowledger.close(kind);
    }

    fn is_required_or_certified(&self, context: &Context, id: &BatchId) -> bool {
        self.required.contains(id) || self.availability.has_weak_certificate(context, id)
    }

    /// When this node last synced an unordered batch of submissions that was in time.
    pub fn last_timely_sync(&self) -> Duration {
        self.last_timely_sync
    }

    /// Returns whether a batch of `kind` that this node has heard of may not be ordered yet.
    pub fn has_unordered(&self, kind: ItemKind) -> bool {
        self.availability.has_unordered(kind) || self.dropped_kind == Some(kind)
    }

    /// Returns whether a timely batch of submissions is still in transit: from one of the `live` peers
    /// to this node, or from this node to the `steady` peers that it needs for a weak certificate.
    pub fn is_awaiting_batch(
        &self,
        context: &Context,
        view: &CloseView,
        live: NodeSet,
        steady: NodeSet,
    ) -> bool {
        let weak_quorum = context.committee().weak_quorum();
        (self.availability.iterate_timely(view)).any(|(id, holders)| {
            match self.store.contains(id) {
                true => holders.len() < weak_quorum && holders.union(steady).len() >= weak_quorum,
                false => !holders.intersection(live).is_empty(),
            }
        })
    }

    /// When this node last sent an own batch that congestion had delayed.
    pub fn last_delayed_send(&self) -> Option<Duration> {
        self.broadcaster.last_delayed_send()
    }

    /// Returns whether the links are full near a deadline, so that verification has to wait.
    pub fn is_congested(&self) -> bool {
        self.broadcaster.is_congested()
    }

    /// Returns whether this node is faster without hints, which add 21% to the bytes and save 30% of
    /// verification (`journal/decompression-hints.md`). A congestion causes a backlog by itself.
    pub fn declines_hints(&self, context: &Context, backlog: usize) -> bool {
        let has_backlog = backlog > SATURATED_WORKER_ITEMS * context.worker_count();
        self.is_congested()
            || !has_backlog && self.fetcher.congestion.get_lateness(context) >= SATURATED_LINK_DELAY
    }

    /// Returns whether this node can take more submissions from clients.
    pub fn has_capacity(&self, context: &Context) -> bool {
        self.store.unsynced_bytes() < context.limits().max_unsynced_bytes / 2
            && self
                .quotas
                .has_capacity(context.limits(), Account::SentItems(context.node))
    }

    /// Stores a batch of this node, and returns it if it is new. Its acknowledgement announces it.
    fn store_own(&mut self, context: &mut Context, batch: Batch) -> Option<Arc<Batch>> {
        let batch = Some(Arc::new(batch)).filter(|batch| !self.store.contains(&batch.id()))?;
        let account = Account::select(&batch, context.node, false);
        self.store_batch(context, account, batch.clone());
        Some(batch)
    }

    /// Stores an own batch of submissions, and queues it for [`Self::send_batches`].
    pub fn publish_batch(&mut self, context: &mut Context, batch: Batch) {
        if let Some(batch) = self.store_own(context, batch) {
            self.broadcaster.queue_batch(batch);
        }
    }

    /// Stores an own batch of submissions, and returns it if it is new. This run neither announces nor
    /// verifies it before [`Self::release_batch`], unless another node publishes the same batch.
    pub fn hold_batch(&mut self, context: &mut Context, batch: Batch) -> Option<Arc<Batch>> {
        let batch = self.store_own(context, batch)?;
        let id = batch.id();
        if !self.availability.is_settled(&id) && self.availability.get_acknowledgers(&id).is_empty()
        {
            self.store.hold_batch(id);
        }
        Some(batch)
    }

    /// Publishes a `batch` of [`Self::hold_batch`].
    pub fn release_batch(&mut self, batch: Arc<Batch>) {
        self.store.release_batch(&batch.id());
        if !self.availability.is_settled(&batch.id()) {
            self.broadcaster.queue_batch(batch);
        }
    }

    /// Sends the own and adopted batches that are due.
    pub fn send_batches(&mut self, context: &mut Context, peers: &Peers, cutoff: Cutoff) {
        if self.store.has_released_batches() {
            context.schedule(Timer::Batch, Duration::ZERO);
        }
        let links = broadcast::Links {
            peers,
            inbound_delay: self.fetcher.congestion.get_lateness(context),
        };
        self.broadcaster
            .advance(context, &self.store, &self.availability, &links, cutoff);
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

    pub fn handle_batch(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        sender: NodeId,
        batch: Arc<Batch>,
    ) {
        let id = batch.id();
        let account = Account::select(&batch, sender, self.fetcher.is_awaited(sender, &id));
        self.fetcher.handle_arrival(context, sender, &id);
        let limits = context.limits();
        if self.store.contains(&id) {
            return;
        }
        let is_timely = self.availability.is_timely(view, &id);
        let is_admissible = self.store.unsynced_bytes() < limits.max_unsynced_bytes
            && (self.is_required_or_certified(context, &id)
                || is_timely && self.quotas.has_capacity(limits, account));
        if is_timely && !is_admissible {
            self.dropped_kind = id.kind.or(self.dropped_kind);
        }
        let is_authentic = |record: &Arc<Signed<Record>>| {
            record.statement.round == context.round && record.verify(context.committee()).is_ok()
        };
        if is_admissible && batch.record().is_none_or(is_authentic) {
            self.store_batch(context, account, batch);
        }
    }

    fn store_batch(&mut self, context: &mut Context, account: Account, batch: Arc<Batch>) {
        let id = batch.id();
        if !self.availability.is_settled(&id) && !self.is_required_or_certified(context, &id) {
            self.quotas.charge_batch(account, &batch);
            self.availability.insert(id);
        }
        self.required.remove(&id);
        self.store.write_batch(context, batch);
    }

    /// Returns the next batch whose write has been synced.
    pub fn take_synced(&mut self, context: &Context, view: &CloseView) -> Option<Arc<Batch>> {
        let synced = self.store.take_synced(context)?;
        let id = synced.id();
        if id.kind.is_some() && self.availability.is_timely(view, &id) {
            self.last_timely_sync = context.now.monotonic;
        }
        if !self.availability.is_settled(&id) {
            self.acknowledger.add_synced(id, context.now.monotonic);
        }
        Some(synced)
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        sender: NodeId,
        message: &Arc<Signed<Acknowledgement>>,
    ) {
        let (Acknowledgement { round, batches }, signer) = (&message.statement, message.signer);
        if *round != context.round || batches.len() > Acknowledgement::MAX_BATCHES {
            return;
        }
        let shared = SharedAcknowledgement::new(message.clone());
        let is_uncounted = |id: &BatchId| {
            !self.availability.is_settled(id)
                && !self.availability.get_acknowledgers(id).contains(signer)
        };
        // Every holder relays the same certificates, so most copies need no signature check.
        if signer != sender
            && !(batches.iter().any(is_uncounted) && shared.verify(context.committee()))
        {
            return;
        }

        for id in batches {
            if self.availability.is_settled(id) {
                continue;
            }
            self.store.release_batch(id);
            if !self.store.contains(id) {
                self.expect_batch(context, view, signer, *id);
            }
            self.count_acknowledgement(context, *id, &shared);
        }
    }

    /// Notes that `holder` has acknowledged batch `id`, which is not stored here.
    fn expect_batch(&mut self, context: &Context, view: &CloseView, holder: NodeId, id: BatchId) {
        let holders = self.availability.get_acknowledgers(&id);
        if !holders.contains(holder) {
            if let Some(displaced) = self.quotas.add_unknown_batch(holder, id) {
                self.forget_acknowledgement(context, view, holder, &displaced);
            }
            // A congested origin names a batch long before it sends it. The second holder shows
            // that it is only now on its way.
            if holders.len() == 1 && !self.required.contains(&id) {
                self.fetcher.cancel_request(&id);
            }
        }
        self.fetcher.request_if_overdue(id, context.now.monotonic);
    }

    /// Drops the acknowledgement of `node`, unless `id` has since been stored, required or weakly certified.
    fn forget_acknowledgement(
        &mut self,
        context: &Context,
        view: &CloseView,
        node: NodeId,
        id: &BatchId,
    ) {
        if !self.store.contains(id)
            && !self.is_required_or_certified(context, id)
            && self.availability.forget_acknowledgement(view, node, id)
        {
            self.quotas.release(id);
            self.fetcher.cancel(id);
        }
    }

    fn count_acknowledgement(
        &mut self,
        context: &Context,
        id: BatchId,
        acknowledgement: &Arc<SharedAcknowledgement>,
    ) {
        if self
            .availability
            .count_acknowledgement(context, id, acknowledgement)
        {
            self.quotas.release(&id);
        }
    }

    pub fn handle_fetch(&mut self, context: &mut Context, peer: NodeId, ids: &[BatchId]) {
        let ids = ids.iter().take(fetch::WINDOW).copied();
        // `Missing` makes the peer ask again soon, where no answer would cost it a timeout.
        let is_missing = |id: &BatchId| {
            self.broadcaster.is_just_sent(context, id)
                || !self.store.send_batch(context, peer.into(), id)
        };
        let requested = ids.filter(|id| !self.broadcaster.is_waiting(id));
        let missing: Vec<_> = requested.filter(is_missing).collect();
        if !missing.is_empty() {
            context.send(peer, Message::Missing(missing));
        }
    }

    pub fn handle_missing(&mut self, context: &Context, peer: NodeId, ids: &[BatchId]) {
        ids.iter()
            .take(fetch::WINDOW)
            .for_each(|id| self.fetcher.handle_missing(context, peer, id));
    }

    /// Takes responsibility for another node's batch. Returns `false` if it is unordered and this
    /// node no longer has it.
    pub fn adopt(&mut self, id: BatchId) -> bool {
        let is_held = self.store.contains(&id);
        if is_held && !self.availability.is_settled(&id) {
            self.broadcaster.adopted.insert(id);
        }
        is_held || self.availability.is_settled(&id)
    }

    /// Returns the content of the next block: records, then the batches that were certified first.
    pub fn select_block_batches(&self) -> Vec<BatchId> {
        let limit =
            (2 * self.last_block_item_count).clamp(MIN_FULL_BLOCK_ITEMS, MAX_FULL_BLOCK_ITEMS);
        let mut item_count = 0;
        let has_room = |id: &BatchId| {
            let has_room = item_count < limit;
            item_count += self.store.estimate_item_count(id);
            has_room
        };
        let orderable = self.availability.iterate_orderable();
        (orderable.take(Block::MAX_BATCHES).take_while(has_room)).collect()
    }

    /// Notes the `block` of an authentic proposal for the next height.
    pub fn handle_proposal(&mut self, context: &mut Context, block: &Block) {
        self.acknowledger.handle_proposal(context, block);
        self.acknowledge_proposed(context);
    }

    fn acknowledge_proposed(&mut self, context: &mut Context) {
        let ids = self.acknowledger.take_proposed(context);
        self.acknowledge(context, context.peers(), &ids);
    }

    /// Marks the batches of `block` as ordered, and returns those that are new in the log.
    pub fn mark_ordered(&mut self, block: &Block) -> Vec<BatchId> {
        let mut ids = block.batches.clone();
        ids.retain(|id| {
            self.store.release_batch(id);
            self.quotas.release(id);
            self.broadcaster.adopted.remove(id);
            self.acknowledger.remove(id);
            self.availability.mark_ordered(*id)
        });
        self.last_block_item_count =
            (ids.iter().map(|id| self.store.estimate_item_count(id))).sum();
        self.ordered_totals = (
            block.height,
            self.ordered_totals.1 + self.last_block_item_count,
        );
        ids
    }

    /// Returns the height of the log, and an estimate of the number of its items.
    pub fn get_ordered_totals(&self) -> (u64, usize) {
        self.ordered_totals
    }

    /// Estimates the number of items of each published, unordered batch that was not announced before
    /// the monotonic time `since`.
    pub fn iterate_unordered_sizes(&self, since: Duration) -> impl Iterator<Item = usize> {
        // A batch that trails its announcement is on a full link, and so is probably large.
        const IN_TRANSIT_ITEM_COUNT: usize = 128;
        let estimate_size = |id| match self.store.contains(id) {
            true => self.store.estimate_item_count(id),
            false => IN_TRANSIT_ITEM_COUNT,
        };
        let ids = self.availability.iterate_recent(since);
        (ids.filter(|id| !self.store.is_held(id))).map(estimate_size)
    }

    /// Returns whether batch `id` is stored, or being stored.
    pub fn contains(&self, id: &BatchId) -> bool {
        self.store.contains(id)
    }

    /// Returns whether batch `id` is durable on this node.
    pub fn is_synced(&self, context: &Context, id: &BatchId) -> bool {
        self.store.is_synced(context, id)
    }

    /// Fetches `id` from any peer unless it is stored.
    pub fn require(&mut self, context: &Context, id: BatchId) {
        if !self.store.contains(&id) {
            self.required.insert(id);
            self.fetcher.request(id, context.now.monotonic);
        }
    }

    /// Fetches a stored batch again, because the disk did not return it.
    pub fn handle_unreadable(&mut self, context: &Context, id: BatchId) {
        if self.store.remove_synced(context, &id) {
            tracing::warn!(batch = %id.digest, "a stored batch is unreadable; fetching it again");
            self.require(context, id);
        }
    }

    /// Returns the stored, unordered batches of `kind` for which this node can show 7 valid
    /// signatures, oldest first. Only those can it get ordered whatever the others have seen.
    pub fn find_weakly_certified(&self, context: &Context, kind: ItemKind) -> Vec<BatchId> {
        let is_held = |id: &BatchId| id.kind == Some(kind) && self.store.contains(id);
        let mut ids = (self.availability).find_with_valid_weak_certificate(context, is_held);
        ids.sort_by_cached_key(|id| self.acknowledger.get_age_rank(id));
        ids
    }

    /// Sends the acknowledgements that are due. `reconnected` are the peers that were silent until now.
    pub fn send_acknowledgements(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        reconnected: NodeSet,
    ) {
        for (to, ids) in (self.acknowledger).take_repeats(context, peers.live(), reconnected) {
            self.acknowledge(context, to, &ids);
        }
        self.acknowledge_proposed(context);
        let is_log_busy = self.availability.has_orderable();
        let ids = self.acknowledger.take_new(context, is_log_busy);
        self.acknowledge(context, context.peers(), &ids);
    }

    /// Sends the requests that are due, unless the disk is behind.
    pub fn fetch_missing(&mut self, context: &mut Context, view: &CloseView, peers: &Peers) {
        if self.store.unsynced_bytes() < context.limits().max_unsynced_bytes / 2 {
            let mut fetcher = std::mem::take(&mut self.fetcher);
            let all_peers = context.peers();
            let weak_quorum = context.committee().weak_quorum();
            fetcher.advance(context, peers, |id| {
                if self.required.contains(id) {
                    return Some(all_peers);
                }
                let holders = self.availability.get_acknowledgers(id);
                let is_needed = !self.store.contains(id)
                    && !holders.is_empty()
                    && (self.availability.is_timely(view, id) || holders.len() >= weak_quorum);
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
            let shared = SharedAcknowledgement::new(message.clone());
            for id in batches {
                self.count_acknowledgement(context, *id, &shared);
            }
            context.send(to, Message::Acknowledge(message));
        }
    }
}

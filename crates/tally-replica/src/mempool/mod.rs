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
//! | `storing` | Whether a peer's batch is stored |
//! | `push` | Which peers get a new batch of this node at once |
//! | `acknowledger` | When this node's acknowledgements are sent and repeated |
//! | `availability`, `certificate` | Who has acknowledged a batch, and whether it can be ordered |
//! | `relay` | When other nodes' acknowledgements are passed on |
//! | `fetch`, `window` | When a missing batch is requested, and from whom; the credit for pushes |
//! | `latency` | Whether a longer round trip is this node's own queue |
//! | `credit` | Which peers push beyond that credit |
//! | `queue_detector` | Whether this node's link has a queue |
//! | `announcements` | Which missing batches stay in time across a restart |
//! | `certificate_log` | Which weak certificates outlast a restart |
//! | `quota` | How much one peer can make this node store |
//! | `witness` | Which announced submissions this node has signed for, and still lacks |

mod acknowledger;
mod announcements;
mod availability;
mod certificate;
mod certificate_log;
mod credit;
mod fetch;
#[cfg(test)]
mod flow_tests;
mod latency;
#[cfg(test)]
mod link_tests;
mod push;
mod queue_detector;
mod quota;
mod relay;
mod store;
mod storing;
#[cfg(test)]
mod tests;
mod window;
mod witness;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::{ItemKind, NodeId, NodeSet, Record, RecordBody, Signed};

use self::acknowledger::Acknowledger;
use self::announcements::AnnouncementLog;
use self::availability::Availability;
use self::certificate::SharedAcknowledgement;
use self::certificate_log::{CertificateLog, load_acknowledgements};
use self::credit::CreditEnforcer;
use self::fetch::Fetcher;
use self::push::Pusher;
use self::quota::{Account, Owner, Quotas, has_carrier_signature};
pub(crate) use self::relay::Relay;
use self::store::Store;
use self::storing::{StoreReason, StoreRule};
use self::witness::Witness;
use crate::clock::find_nth_highest;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::peers::Peers;
use crate::{Acknowledgement, Batch, BatchId, Block, Message, Offer};

/// A leader adds no further batch to a block with twice the items of the last one, within these
/// limits. Receipts come when a whole block is executed, so the first ones after a stall come soon,
/// and keep flowing while the backlog drains. A fixed small limit would cap the throughput.
const MIN_FULL_BLOCK_ITEMS: usize = 4_096;
const MAX_FULL_BLOCK_ITEMS: usize = 32_768;

#[derive(Default)]
pub(crate) struct Mempool {
    store: Store,
    pub availability: Availability,
    /// The batches that this node needs whatever their acknowledgements, and does not have.
    required: HashSet<BatchId>,
    /// The batches that are fetched only because a client has asked.
    expedited: HashSet<BatchId>,
    /// The stored records that this node does not acknowledge yet, oldest first.
    unannounced: Vec<BatchId>,
    last_timely_sync: Duration,
    /// The same for the batches of each origin.
    last_deliveries: BTreeMap<NodeId, Duration>,
    last_certification: Duration,
    /// The kind of the last timely batch of submissions for which there was no capacity.
    dropped_kind: Option<ItemKind>,
    last_block_item_count: usize,
    acknowledger: Acknowledger,
    announcement_log: AnnouncementLog,
    certificate_log: CertificateLog,
    pusher: Pusher,
    credit_enforcer: CreditEnforcer,
    quotas: Quotas,
    fetcher: Fetcher,
    witness: Witness,
}

impl Mempool {
    /// Starts with the batches on disk.
    pub fn new(stored: &[BatchId]) -> Self {
        Self {
            store: Store::new(stored),
            quotas: Quotas::new(stored),
            ..Self::default()
        }
    }

    /// Acknowledges again those of the `stored` batches that the stored log has not ordered, and
    /// expects those that the `announcements` of earlier runs name.
    pub fn restore_unordered(
        &mut self,
        context: &Context,
        stored: &[BatchId],
        announcements: &[Bytes],
    ) {
        for id in stored.iter().filter(|id| !self.availability.is_settled(id)) {
            self.acknowledger.add_synced(*id, Duration::ZERO);
        }
        self.quotas.load_totals(announcements);
        let is_missing = |id: &_| !self.store.contains(id) && !self.availability.is_settled(id);
        for (origin, id) in self
            .announcement_log
            .load_records(announcements, is_missing)
        {
            self.availability.restore_timely(origin, id);
        }
        for signed in load_acknowledgements(announcements) {
            let shared = SharedAcknowledgement::new(Arc::new(signed));
            for id in &shared.signed.statement.batches {
                if id.kind.is_some() && self.store.contains(id) && !self.availability.is_settled(id)
                {
                    self.count_acknowledgement(context, *id, &shared);
                }
            }
        }
    }

    /// Forgets the unordered batches of `kind`, which can no longer count.
    pub fn close(&mut self, kind: ItemKind) {
        for id in self.availability.close(kind) {
            self.quotas.release(&id);
        }
        self.acknowledger.close(kind);
        self.witness.close(kind);
    }

    /// When this node last synced an unordered batch of submissions that was in time.
    pub fn last_timely_sync(&self) -> Duration {
        self.last_timely_sync
    }

    /// When a stored batch of submissions last got its weak certificate, or one that had it was synced.
    pub fn last_certification(&self) -> Duration {
        self.last_certification
    }

    /// The latest time since which a weak quorum of origins, and so an honest one, has delivered a
    /// batch that was in time.
    pub fn last_quorum_delivery(&self, context: &Context) -> Option<Duration> {
        let times = self.last_deliveries.values().copied();
        find_nth_highest(times, context.committee().weak_quorum())
    }

    /// Returns how long the oldest synced batch that is not ordered has waited at `now`.
    pub fn get_ordering_delay(&self, now: Duration) -> Duration {
        now.saturating_sub(self.acknowledger.get_oldest_sync_time().unwrap_or(now))
    }

    /// Returns whether a batch of `kind` that this node has heard of may not be ordered yet. One that
    /// only the `abandoned` peers have does not count.
    pub fn has_unordered(&self, kind: ItemKind, abandoned: NodeSet) -> bool {
        let is_superseded = |id: &BatchId| self.witness.is_superseded(id);
        (self.availability).has_unordered(kind, abandoned, is_superseded)
            || self.witness.is_awaiting(Some(kind), abandoned)
            || self.dropped_kind == Some(kind)
    }

    /// Returns whether a timely batch of submissions is still in transit: from one of the `senders`
    /// to this node, or from this node to the `steady` peers that it needs for a weak certificate.
    /// One that only the `abandoned` peers have is not. A submission that this node has signed for is too.
    pub fn is_awaiting_batch(
        &self,
        context: &Context,
        view: &CloseView,
        senders: NodeSet,
        steady: NodeSet,
        abandoned: NodeSet,
    ) -> bool {
        if !view.is_cut_off && self.witness.is_awaiting(view.kind, abandoned) {
            return true;
        }
        let weak_quorum = context.committee().weak_quorum();
        // This node's own acknowledgement follows only the sync of a batch that has just arrived.
        let steady = steady.union(context.node.into());
        (self.availability.iterate_timely(view)).any(|(id, holders)| {
            match self.store.contains(id) {
                true if self.witness.is_superseded_copy(id) => false,
                true => holders.len() < weak_quorum && holders.union(steady).len() >= weak_quorum,
                false if self.availability.is_abandoned(id, abandoned) => false,
                false if self.witness.is_superseded(id) => false,
                // An id has no holder after a restart, or while its origin waits for a sync.
                false => holders.is_empty() || !holders.intersection(senders).is_empty(),
            }
        })
    }

    /// Returns whether every quorum has a holder of a missing timely batch that does not answer requests.
    pub fn is_fetching_blocked(&self, context: &Context, view: &CloseView) -> bool {
        let holders = (self.availability.iterate_timely(view))
            .map(|(id, _)| self.fetcher.get_unresponsive_holders(id));
        holders.fold(NodeSet::default(), NodeSet::union).len()
            >= context.committee().blocking_minority()
    }

    /// Returns the bytes that each peer may push: see [`crate::Heartbeat::credit`].
    pub fn get_credit(&self, context: &Context, peers: &Peers) -> u32 {
        match self.has_disk_capacity(context) {
            true => self.fetcher.get_credit(peers),
            false => 0,
        }
    }

    /// Returns [`Self::get_credit`], and enforces it from now on.
    pub fn grant_credit(&mut self, context: &Context, peers: &Peers) -> u32 {
        let credit = self.get_credit(context, peers);
        self.credit_enforcer.set_credit(credit as usize);
        credit
    }

    /// Returns whether the disk keeps up with the writes.
    pub fn has_disk_capacity(&self, context: &Context) -> bool {
        self.store.unsynced_bytes() < context.limits().max_unsynced_bytes / 2
    }

    /// Stores a batch of this node, and returns it if it is new. Its acknowledgement announces it.
    fn store_own(&mut self, context: &mut Context, batch: Batch) -> Option<Arc<Batch>> {
        let batch = Some(Arc::new(batch)).filter(|batch| !self.store.contains(&batch.id()))?;
        let account = Account::select(&batch, context.node, false);
        self.store_batch(context, account, batch.clone());
        Some(batch)
    }

    /// Returns a new `batch` of submissions with this node as its origin, if it needs one.
    pub fn assign_origin(&self, context: &Context, batch: Batch) -> Batch {
        match self.quotas.is_within_allowance(&batch) {
            true => batch,
            false => batch.sign_origin(context.round, |statement| context.sign(statement)),
        }
    }

    /// Stores an own batch of submissions, and pushes or offers it. `delay` is [`Offer::delay_ms`].
    pub fn publish_batch(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        peers: &Peers,
        batch: Batch,
        delay: Duration,
    ) {
        // The copy of an earlier run may be damaged, and no peer may have another.
        if !self.availability.is_settled(&batch.id()) {
            self.store.remove_restored(&batch.id());
        }
        if let Some(batch) = self.store_own(context, batch) {
            self.pusher.push_batch(context, view, peers, batch, delay);
        }
    }

    fn store_own_record(&mut self, context: &mut Context, body: RecordBody) -> Option<Arc<Batch>> {
        let record = context.sign(Record {
            round: context.round,
            body,
        });
        self.store_own(context, Batch::from_record(record))
    }

    /// Signs and publishes a record of this node.
    pub fn publish_record(&mut self, context: &mut Context, body: RecordBody) {
        if let Some(batch) = self.store_own_record(context, body) {
            context.broadcast(Message::Batch(batch));
        }
    }

    /// Signs and stores a record that peers learn of only after [`Self::announce_records`] or a restart.
    pub fn store_record(&mut self, context: &mut Context, body: RecordBody) {
        let batch = self.store_own_record(context, body);
        self.unannounced.extend(batch.map(|batch| batch.id()));
    }

    /// Does [`Self::store_record`] for a record that is signed already.
    pub fn store_signed_record(&mut self, context: &mut Context, batch: Batch) {
        let batch = self.store_own(context, batch);
        self.unannounced.extend(batch.map(|batch| batch.id()));
    }

    /// Treats a peer's record `id`, which is not synced yet, like one of [`Self::store_record`].
    pub fn withhold_acknowledgement(&mut self, id: BatchId) {
        self.unannounced.push(id);
    }

    /// Acknowledges the records of [`Self::store_record`], so that peers fetch them.
    pub fn announce_records(&mut self, context: &Context) {
        for id in self.unannounced.clone() {
            self.announce_record(context, id);
        }
    }

    /// Does [`Self::announce_records`] for record `id` alone.
    pub fn announce_record(&mut self, context: &Context, id: BatchId) {
        if self
            .unannounced
            .extract_if(.., |other| *other == id)
            .count()
            > 0
            && self.store.is_synced(context, &id)
            && !self.availability.is_settled(&id)
        {
            self.acknowledger.add_synced(id, context.now.monotonic);
        }
    }

    pub fn handle_batch(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        peers: &Peers,
        sender: NodeId,
        batch: Arc<Batch>,
    ) {
        let id = batch.id();
        // Requests stop while the disk is behind, so their replies exceed its limit by one window at most.
        let has_write_capacity = self.store.unsynced_bytes() < context.limits().max_unsynced_bytes
            || self.fetcher.is_in_window(sender, &batch);
        if id.kind.is_some() && !self.fetcher.was_requested(sender, &id) {
            (self.credit_enforcer).handle_push(context, sender, batch.bytes().len());
        }
        let is_relayed = self.fetcher.handle_arrival(context, peers, sender, &batch);
        let account = Account::select(&batch, sender, is_relayed);
        if self.store.contains(&id) {
            return;
        }
        let owner = Owner::select(&batch);
        let is_admissible = has_write_capacity
            && match self
                .store_rule()
                .find_reason(context, view, &id, Some(owner), Some(account))
            {
                Some(StoreReason::Timely) => has_carrier_signature(context, &batch),
                reason => reason.is_some(),
            };
        if !is_admissible && self.availability.is_timely(view, &id) {
            self.dropped_kind = id.kind.or(self.dropped_kind);
        }
        // An honest holder has checked the origin. Its signature is outside the id, so a disk can
        // damage it unnoticed, and this may be the last copy.
        if is_admissible
            && (self.has_honest_holder(context, &id)
                || batch.is_authentic(context.committee(), context.round))
        {
            self.store_batch(context, account, batch);
        } else {
            self.availability.set_owner(&id, owner);
        }
    }

    /// Returns whether `origin` may publish more submissions of `kind`, or records if that is `None`.
    /// Peers then store its batches, also if further ones reach them first. Bids and declarations
    /// share a quota, so an eighth of it is reserved for the latter.
    pub fn has_spare_quota(
        &self,
        context: &Context,
        origin: NodeId,
        kind: Option<ItemKind>,
    ) -> bool {
        let eighth_count = if kind == Some(ItemKind::Claim) { 7 } else { 6 };
        self.quotas.get_total(origin, kind.is_none())
            < context.limits().max_origin_bytes / 8 * eighth_count
    }

    fn store_batch(&mut self, context: &mut Context, account: Account, batch: Arc<Batch>) {
        let id = batch.id();
        if !self.availability.is_settled(&id)
            && !self.store_rule().is_required_or_certified(context, &id)
        {
            self.quotas.charge_batch(account, &batch);
            self.availability.insert(id);
        }
        self.quotas.charge_owner(context, &batch);
        self.required.remove(&id);
        self.witness.remove_batch(&id);
        self.fetcher.remove_batch(&id);
        self.store.write_batch(context, batch);
    }

    /// Returns the next batch whose write has been synced.
    pub fn take_synced(&mut self, context: &mut Context, view: &CloseView) -> Option<Arc<Batch>> {
        let synced = self.store.take_synced(context)?;
        let id = synced.id();
        if id.kind.is_some() && self.availability.is_timely(view, &id) {
            self.last_timely_sync = context.now.monotonic;
            // Readmissions of one faulty origin's submissions must not renew the drain's cap.
            if let Some(origin) = self.availability.get_origin(&id)
                && !self.availability.is_readmitted(&id)
            {
                self.last_deliveries.insert(origin, context.now.monotonic);
            }
        }
        // Certified batches can fill the link while a timely one waits behind them.
        if self.has_honest_holder(context, &id) {
            self.last_certification = context.now.monotonic;
        }
        if !self.availability.is_settled(&id) && !self.unannounced.contains(&id) {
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

        self.pusher.handle_acknowledgement(signer, batches);
        for id in batches {
            if self.availability.is_settled(id) {
                continue;
            }
            if !self.store.contains(id) {
                self.expect_batch(context, view, signer, *id);
                self.fetcher.add_holder(context, *id, signer);
            }
            self.count_acknowledgement(context, *id, &shared);
        }
    }

    /// Notes that `holder` has acknowledged or announced batch `id`, which is not stored here.
    fn expect_batch(&mut self, context: &Context, view: &CloseView, holder: NodeId, id: BatchId) {
        let holders = self.availability.get_acknowledgers(&id);
        if holders.is_empty() && id.kind.is_some() {
            if self.witness.contains(&id) {
                self.availability.restore_timely(holder, id);
            }
            self.announcement_log.add_announcement(context, holder, id);
        }
        if !holders.contains(holder) {
            let is_unknown = |id: &BatchId| {
                !(self.store.contains(id)
                    || self.availability.is_settled(id)
                    || self.availability.has_weak_certificate(context, id))
            };
            for displaced in self.quotas.add_unknown_batch(holder, id, is_unknown) {
                self.forget_acknowledgement(context, view, holder, &displaced);
            }
        }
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
            && !self.store_rule().is_required_or_certified(context, id)
            && self.availability.forget_acknowledgement(view, node, id)
        {
            self.quotas.release(id);
            self.fetcher.remove_batch(id);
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
            if id.kind.is_some() && self.store.contains(&id) {
                self.last_certification = context.now.monotonic;
            }
        }
    }

    pub fn handle_offer(
        &mut self,
        context: &Context,
        view: &CloseView,
        origin: NodeId,
        offer: &Offer,
    ) {
        if offer.id.kind.is_some()
            && !self.store.contains(&offer.id)
            && (self.availability).add_announcement(context.now.monotonic, origin, offer.id)
        {
            self.expect_batch(context, view, origin, offer.id);
        }
        // The origin's disk may have stalled, and it can serve the batch from memory.
        let is_unsynced = self.availability.get_origin(&offer.id) == Some(origin)
            && !self
                .availability
                .get_acknowledgers(&offer.id)
                .contains(origin);
        if is_unsynced && !self.store.contains(&offer.id) {
            self.fetcher.add_holder(context, offer.id, origin);
        }
        self.fetcher
            .handle_offer(context, origin, offer, is_unsynced);
    }

    pub fn handle_fetch(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        ids: &[BatchId],
        with_hints: bool,
    ) {
        let ids = ids.iter().take(fetch::MAX_REQUEST_IDS).copied();
        let is_missing = |id: &BatchId| match self.pusher.take_cached(peer, id) {
            Some(batch) => {
                context.send(peer, Message::Batch(batch.select_encoding(with_hints)));
                false
            }
            None => !self.store.send_batch(context, peer, id, with_hints),
        };
        let missing: Vec<_> = ids.filter(is_missing).collect();
        if !missing.is_empty() {
            context.send(peer, Message::Missing(missing));
        }
    }

    pub fn handle_missing(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        peer: NodeId,
        ids: &[BatchId],
    ) {
        for id in ids.iter().take(fetch::MAX_REQUEST_IDS) {
            self.fetcher.handle_missing(context, peers, peer, *id);
        }
    }

    /// Fetches batch `id` ahead of the backlog, because a client waits for it. Returns whether it is
    /// on its way to this node's disk.
    pub fn expedite_batch(&mut self, context: &Context, id: BatchId) -> bool {
        if self.fetcher.is_deferred(&id) {
            self.expedited.insert(id);
        }
        match self.availability.is_ordered(&id) {
            true => self.require(context, id),
            false => self.fetcher.prioritize_batch(context, id),
        }
        self.fetcher.is_missing(&id) || self.contains(&id) && !self.is_synced(context, &id)
    }

    /// Returns whether batch `id` is unordered, and neither this node nor a `live` peer holds it.
    pub fn is_stranded(&self, id: &BatchId, live: NodeSet) -> bool {
        let live_holders = self.availability.get_acknowledgers(id).intersection(live);
        live_holders.is_empty() && !self.contains(id) && !self.availability.is_ordered(id)
    }

    /// Returns whether batch `id` is being stored, or only waits for its turn at a `live` holder.
    pub fn is_arriving(&self, id: &BatchId, live: NodeSet) -> bool {
        self.contains(id) || self.fetcher.is_arriving(id, live)
    }

    /// Returns whether the synced batch `id` is ahead of its turn. Verifying it before it is ordered
    /// would delay the batches that the other nodes work on.
    pub fn take_expedited(&mut self, id: &BatchId) -> bool {
        self.expedited.remove(id) && !self.availability.is_settled(id)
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
            self.quotas.release(id);
            self.acknowledger.remove(id);
            self.witness.remove_batch(id);
            self.availability.mark_ordered(*id)
        });
        self.last_block_item_count =
            (ids.iter().map(|id| self.store.estimate_item_count(id))).sum();
        ids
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
            self.fetcher.require_batch(context, id);
        }
    }

    /// Fetches a stored batch again, because the disk did not return it. An unordered batch of submissions
    /// may have no other copy, so it waits for a peer's acknowledgement like a new one.
    pub fn handle_unreadable(&mut self, context: &Context, id: BatchId) {
        if self.store.remove_synced(context, &id) {
            tracing::warn!(batch = %id.digest, "a stored batch is unreadable; fetching it again");
            if id.kind.is_none() || self.availability.is_ordered(&id) {
                self.require(context, id);
            }
        }
    }

    /// Returns the stored, unordered batches of `kind` for which this node can show 7 valid
    /// signatures, oldest first. Only those can it get ordered whatever the others have seen.
    pub fn find_weakly_certified(&self, context: &Context, kind: ItemKind) -> Vec<BatchId> {
        let is_stored = |id: &BatchId| id.kind == Some(kind) && self.store.contains(id);
        let mut ids = (self.availability).find_with_valid_weak_certificate(context, is_stored);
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
        for (recipients, offer) in ids.iter().filter_map(|id| self.pusher.take_offer(id)) {
            context.send(recipients, Message::Offer(offer));
        }
    }

    /// Sends the requests that are due, unless the disk is behind. While `are_workers_busy`, new batches
    /// wait at their origins, where a small submission can still overtake them.
    pub fn fetch_missing(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        peers: &Peers,
        are_workers_busy: bool,
    ) {
        if view.is_cut_off {
            self.announcement_log.void_ids(context);
        }
        self.acknowledger.is_expired = view.kind.is_some() && view.now >= view.expiry;
        self.pusher.announce_unsynced(context, view, &self.store);
        let is_awaited = |id: &_| !self.store.contains(id) && self.availability.is_timely(view, id);
        self.announcement_log.write_ids(context, is_awaited);
        (self.certificate_log).write_certificates(context, view, &self.availability, &self.store);
        if !self.has_disk_capacity(context) {
            return;
        }
        let rule = StoreRule {
            availability: &self.availability,
            required: &self.required,
            quotas: &self.quotas,
        };
        let would_store = |context: &Context, id: &BatchId, peer, is_offered: bool| {
            let owner = self.availability.get_owner(id);
            let account = match id.kind {
                Some(_) => Some(Account::select_for_items(peer, !is_offered)),
                None => match owner {
                    Some(Owner::Node(signer)) => Some(Account::Records(signer)),
                    _ => None,
                },
            };
            let reason = rule.find_reason(context, view, id, owner, account);
            matches!(reason, Some(StoreReason::Needed | StoreReason::Timely))
        };
        let environment = fetch::Environment {
            peers,
            are_workers_busy,
            // After the deadline nothing can overtake, and the close waits for replication.
            may_defer: view.admission.is_some(),
            requires_pacing: view.requires_pacing(),
            would_store: &would_store,
        };
        self.fetcher.send_requests(context, &environment);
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

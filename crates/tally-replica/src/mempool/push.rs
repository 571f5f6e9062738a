//! Sends this node's new batches to the peers that have granted credit, and offers them to the others
//! (replication.md, section 2.2).
//!
//! A push saves the round trip of a request. An offered batch waits on this node's disk, so a backlog
//! takes no queue on a link, and only a bounded cache.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::fetch::get_transfer_timeout;
use super::store::Store;
use crate::close_view::CloseView;
use crate::context::{Context, PATH_TARGET};
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{Batch, BatchId, Message, Offer};

/// Every peer may request an offered batch, so the latest ones stay in memory, up to this size.
const MAX_CACHED_BYTES: usize = 64 << 20;
/// Near the deadline, a batch that is not synced after this time is announced by an offer.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(200);
const ANNOUNCEMENT_REPEAT_DELAY: Duration = Duration::from_secs(2);

struct Push {
    id: BatchId,
    size: usize,
    sent_at: Duration,
}

#[derive(Default)]
pub(super) struct Pusher {
    /// The pushes that each peer has not acknowledged, oldest first.
    pushes: BTreeMap<NodeId, VecDeque<Push>>,
    /// The offers that wait for the acknowledgement of their batches, with their recipients.
    offers: HashMap<BatchId, (NodeSet, Offer)>,
    /// The offered batches, each with the recipients that have not requested it.
    cache: HashMap<BatchId, (NodeSet, Arc<Batch>)>,
    /// Their ids, oldest first. Some have left the cache.
    cache_order: VecDeque<BatchId>,
    cached_bytes: usize,
    /// The offers of the batches that may not be synced yet, each with the time at which it is due.
    announcements: Vec<(Offer, Duration)>,
}

impl Pusher {
    /// Pushes a new `batch` of this node. Peers that fetch it do so `delay` later than other new ones.
    pub fn push_batch(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        peers: &Peers,
        batch: Arc<Batch>,
        delay: Duration,
    ) {
        let (id, size, now) = (batch.id(), batch.bytes().len(), context.now.monotonic);
        // Without pacing, the last push may exceed the credit.
        let reserved_size = if view.requires_pacing() { size } else { 0 };
        let mut recipients = NodeSet::default();
        for peer in peers.live().iter() {
            let pushes = self.pushes.entry(peer).or_default();
            pushes.retain(|push| now < push.sent_at + get_transfer_timeout(peers));
            if pushes.iter().map(|push| push.size).sum::<usize>() + reserved_size
                < peers.get_credit(peer)
            {
                let sent_at = now;
                pushes.push_back(Push { id, size, sent_at });
                recipients.insert(peer);
            }
        }
        context.send(recipients, Message::Batch(batch.clone()));
        let offer = Offer {
            id,
            size: size as u32,
            delay_ms: u16::try_from(delay.as_millis()).unwrap_or(u16::MAX),
        };
        self.announcements.push((offer, now + ANNOUNCEMENT_DELAY));
        let others = peers.live().difference(recipients);
        tracing::debug!(target: PATH_TARGET, batch = %id.digest, size, offer_count = others.len(), "pushed");
        if !others.is_empty() {
            self.offers.insert(id, (others, offer));
            self.remove_cached(&id);
            self.cache.insert(id, (others, batch));
            self.cache_order.push_back(id);
            self.cached_bytes += size;
        }
        while let Some(id) = (self.cache_order)
            .pop_front_if(|id| self.cached_bytes > MAX_CACHED_BYTES || !self.cache.contains_key(id))
        {
            self.remove_cached(&id);
        }
    }

    /// Announces the batches whose slow sync could make their acknowledgement miss the expiry.
    pub fn announce_unsynced(&mut self, context: &mut Context, view: &CloseView, store: &Store) {
        self.announcements.retain_mut(|(offer, due_at)| {
            let is_unsynced = store.contains(&offer.id) && !store.is_synced(context, &offer.id);
            if is_unsynced
                && view.requires_pacing()
                && context.poll_deadline(Timer::Acknowledgement, *due_at)
            {
                context.broadcast(Message::Offer(*offer));
                *due_at = context.now.monotonic + ANNOUNCEMENT_REPEAT_DELAY;
            }
            is_unsynced
        });
    }

    fn remove_cached(&mut self, id: &BatchId) {
        if let Some((_, batch)) = self.cache.remove(id) {
            self.cached_bytes -= batch.bytes().len();
        }
    }

    /// Returns batch `id` for a request of `peer`, if it is in memory.
    pub fn take_cached(&mut self, peer: NodeId, id: &BatchId) -> Option<Arc<Batch>> {
        let (recipients, batch) = self.cache.get_mut(id)?;
        recipients.remove(peer);
        let batch = batch.clone();
        if recipients.is_empty() {
            self.remove_cached(id);
        }
        Some(batch)
    }

    /// Returns the offer of batch `id`, which has been acknowledged, and its recipients.
    pub fn take_offer(&mut self, id: &BatchId) -> Option<(NodeSet, Offer)> {
        self.offers.remove(id)
    }

    /// Returns the credit of the batches that `peer` has acknowledged, and of those pushed before them.
    pub fn handle_acknowledgement(&mut self, peer: NodeId, ids: &[BatchId]) {
        if let Some(pushes) = self.pushes.get_mut(&peer)
            && let Some(index) = pushes.iter().rposition(|push| ids.contains(&push.id))
        {
            pushes.drain(..=index);
        }
    }
}

//! Where each batch stands on its way into the log: whether it is in time, who has acknowledged it,
//! and whether it can be or has been ordered. It knows batches only by their ids.
//!
//! The acknowledgements of a weak quorum (7) are a weak certificate: an honest node holds the batch.
//! Those of a quorum (14) are an availability certificate, with which the batch can be ordered.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{ItemKind, NodeId, NodeSet, Signed};

use crate::context::Context;
use crate::peers::Peers;
use crate::{Acknowledgement, BatchId, Block, Message};

/// A batch that is not ordered yet.
#[derive(Default)]
struct Unordered {
    first_seen: Duration,
    /// Whether a peer named it in time. Its content was then fixed, however late it arrives.
    is_announced: bool,
    acknowledgers: NodeSet,
    /// One message per acknowledger.
    acknowledgements: Vec<Arc<Signed<Acknowledgement>>>,
    /// The key in [`Availability::orderable`].
    orderable_key: Option<(bool, u64)>,
}

#[derive(Default)]
pub(crate) struct Availability {
    unordered: BTreeMap<BatchId, Unordered>,
    /// The unordered batches with a quorum of acknowledgements: records first, then oldest first.
    orderable: BTreeMap<(bool, u64), BatchId>,
    orderable_count: u64,
    ordered: HashSet<BatchId>,
    /// The kind of items that is in time if it arrives now.
    timely_kind: Option<ItemKind>,
    closed_kinds: Vec<ItemKind>,
}

impl Availability {
    pub fn set_timely_kind(&mut self, kind: Option<ItemKind>) {
        self.timely_kind = kind;
    }

    /// Forgets the unordered batches of `kind`, which can no longer count, and returns them.
    pub(super) fn close(&mut self, kind: ItemKind) -> Vec<BatchId> {
        self.closed_kinds.push(kind);
        let ids = self.unordered.keys().filter(|id| id.kind == Some(kind));
        let ids: Vec<_> = ids.copied().collect();
        ids.iter().for_each(|id| self.remove(id));
        ids
    }

    /// Returns whether this is the first occurrence of `id` in the log.
    pub(super) fn mark_ordered(&mut self, id: BatchId) -> bool {
        self.remove(&id);
        self.ordered.insert(id)
    }

    /// Returns whether acknowledgements for `id` no longer matter.
    pub fn is_settled(&self, id: &BatchId) -> bool {
        self.ordered.contains(id)
            || id
                .kind
                .is_some_and(|kind| self.closed_kinds.contains(&kind))
    }

    pub(super) fn is_timely(&self, id: &BatchId) -> bool {
        let is_announced = || {
            self.unordered
                .get(id)
                .is_some_and(|entry| entry.is_announced)
        };
        !self.is_settled(id) && (id.kind.is_none() || id.kind == self.timely_kind || is_announced())
    }

    pub(super) fn get_acknowledgers(&self, id: &BatchId) -> NodeSet {
        self.unordered
            .get(id)
            .map(|entry| entry.acknowledgers)
            .unwrap_or_default()
    }

    /// Returns whether `id` is unordered and has 7 acknowledgements.
    pub fn has_weak_certificate(&self, context: &Context, id: &BatchId) -> bool {
        self.get_acknowledgers(id).len() >= context.committee().weak_quorum()
    }

    pub(super) fn has_unordered(&self) -> bool {
        !self.unordered.is_empty()
    }

    /// Returns the unordered batches that this node has acknowledged and has known for `min_age`.
    pub(super) fn find_acknowledged(&self, context: &Context, min_age: Duration) -> Vec<BatchId> {
        let entries = self.unordered.iter().filter(|(_, entry)| {
            entry.acknowledgers.contains(context.node)
                && entry.first_seen + min_age <= context.now.monotonic
        });
        entries.map(|(id, _)| *id).collect()
    }

    /// Starts to track `id`, which is not settled.
    pub(super) fn insert(&mut self, context: &Context, id: BatchId) {
        self.get_entry(context, id);
    }

    fn get_entry(&mut self, context: &Context, id: BatchId) -> &mut Unordered {
        let first_seen = context.now.monotonic;
        self.unordered.entry(id).or_insert_with(|| Unordered {
            first_seen,
            ..Unordered::default()
        })
    }

    fn remove(&mut self, id: &BatchId) {
        if let Some(key) = self
            .unordered
            .remove(id)
            .and_then(|entry| entry.orderable_key)
        {
            self.orderable.remove(&key);
        }
    }

    /// Counts `message` for `id`, which is not settled, and returns whether `id` is then weakly certified.
    pub(super) fn count_acknowledgement(
        &mut self,
        context: &Context,
        id: BatchId,
        message: &Arc<Signed<Acknowledgement>>,
    ) -> bool {
        let next_key = (id.kind.is_some(), self.orderable_count);
        let is_timely = id.kind.is_some() && id.kind == self.timely_kind;
        let entry = self.get_entry(context, id);
        entry.is_announced |= is_timely;
        let is_new = entry.acknowledgers.insert(message.signer);
        let count = entry.acknowledgers.len();
        if is_new {
            entry.acknowledgements.push(message.clone());
            if count == context.committee().threshold() {
                entry.orderable_key = Some(next_key);
                self.orderable.insert(next_key, id);
                self.orderable_count += 1;
            }
        }
        count >= context.committee().weak_quorum()
    }

    /// Drops the acknowledgement of `node`, and returns whether that leaves `id` without any.
    pub(super) fn forget_acknowledgement(&mut self, node: NodeId, id: &BatchId) -> bool {
        let Some(entry) = self.unordered.get_mut(id) else {
            return false;
        };
        entry.acknowledgers.remove(node);
        entry
            .acknowledgements
            .retain(|message| message.signer != node);
        let is_empty = entry.acknowledgers.is_empty();
        // After the expiry, a repeated acknowledgement cannot restore `is_announced`. No entry
        // gains it then either, so the number that is kept stays bounded.
        if is_empty && (!entry.is_announced || id.kind == self.timely_kind) {
            self.remove(id);
        }
        is_empty
    }

    pub fn has_orderable(&self) -> bool {
        !self.orderable.is_empty()
    }

    /// Returns the content of the next block.
    pub fn get_orderable(&self) -> Vec<BatchId> {
        self.orderable
            .values()
            .take(Block::MAX_BATCHES)
            .copied()
            .collect()
    }

    /// Returns whether a block may name `id`: it has a quorum, or the log will ignore it.
    pub fn is_available(&self, id: &BatchId) -> bool {
        self.unordered
            .get(id)
            .is_some_and(|entry| entry.orderable_key.is_some())
            || self.is_settled(id)
    }

    /// Returns the unordered batches that satisfy `predicate` and have 7 valid signatures.
    pub(super) fn find_with_valid_weak_certificate(
        &self,
        context: &Context,
        predicate: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let committee = context.committee();
        let mut verdicts = HashMap::new();
        let mut has_weak_certificate = |entry: &Unordered| {
            let valid = entry.acknowledgements.iter().filter(|message| {
                *verdicts
                    .entry(Arc::as_ptr(message))
                    .or_insert_with(|| message.verify(committee).is_ok())
            });
            valid.take(committee.weak_quorum()).count() == committee.weak_quorum()
        };
        let entries = self.unordered.iter();
        entries
            .filter(|(id, entry)| predicate(id) && has_weak_certificate(entry))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Relays the acknowledgements of `ids` to the live peers that have not acknowledged them.
    pub fn relay_acknowledgements(&self, context: &mut Context, peers: &Peers, ids: &[BatchId]) {
        let mut relayed = HashSet::new();
        for entry in ids.iter().filter_map(|id| self.unordered.get(id)) {
            let lacking = peers.live().difference(entry.acknowledgers);
            for message in &entry.acknowledgements {
                let is_new = |peer: &NodeId| relayed.insert((*peer, Arc::as_ptr(message)));
                let to: NodeSet = lacking.iter().filter(is_new).collect();
                context.send(to, Message::Acknowledge(message.clone()));
            }
        }
    }
}

//! Where each batch stands on its way into the log: whether it is in time, who has acknowledged it,
//! and whether it can be or has been ordered. It knows batches only by their ids (replication.md,
//! sections 2 and 5.2).
//!
//! A quorum of acknowledgements is a batch's availability certificate, and a weak quorum, which
//! includes an honest node, is its weak certificate.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{Digest, ItemKind, NodeId, NodeSet};

use super::certificate::{PartialCertificate, SharedAcknowledgement};
use super::quota::{MAX_UNKNOWN_BATCHES, Owner};
use crate::BatchId;
use crate::close_view::CloseView;
use crate::context::{Context, PATH_TARGET};

/// A batch that is not ordered yet.
#[derive(Default)]
struct Unordered {
    /// When a node first acknowledged or offered it. Its content was then fixed, however late it arrives.
    announced_at: Option<Duration>,
    /// That node, unless it is this one.
    origin: Option<NodeId>,
    /// Whether an earlier run found the announcement in time.
    was_timely: bool,
    /// The node that has published it after the deadline, if only that makes it timely.
    readmitted_by: Option<NodeId>,
    /// The owner of a batch that has arrived and was not stored.
    owner: Option<Owner>,
    certificate: PartialCertificate,
    /// The key in [`Availability::orderable`].
    orderable_key: Option<(bool, u64)>,
}

impl Unordered {
    fn is_abandoned(&self, abandoned: NodeSet) -> bool {
        self.origin.is_some_and(|origin| abandoned.contains(origin))
            && self.certificate.signers().difference(abandoned).is_empty()
    }

    fn is_timely(&self, view: &CloseView, id: &BatchId) -> bool {
        view.is_timely(id, self.announced_at)
            || (self.was_timely || self.readmitted_by.is_some()) && view.is_collecting(id)
    }
}

#[derive(Default)]
pub(crate) struct Availability {
    unordered: BTreeMap<BatchId, Unordered>,
    /// The unordered batches with a quorum of acknowledgements: records first, then oldest first.
    orderable: BTreeMap<(bool, u64), BatchId>,
    orderable_count: u64,
    ordered: HashSet<BatchId>,
    closed_kinds: Vec<ItemKind>,
    /// The number of unordered batches that each node has readmitted.
    readmitted_counts: BTreeMap<NodeId, usize>,
}

impl Availability {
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

    pub fn is_ordered(&self, id: &BatchId) -> bool {
        self.ordered.contains(id)
    }

    /// Returns whether acknowledgements for `id` no longer matter.
    pub fn is_settled(&self, id: &BatchId) -> bool {
        self.is_ordered(id)
            || id
                .kind
                .is_some_and(|kind| self.closed_kinds.contains(&kind))
    }

    pub(super) fn is_timely(&self, view: &CloseView, id: &BatchId) -> bool {
        let unannounced = Unordered::default();
        let entry = self.unordered.get(id).unwrap_or(&unannounced);
        !self.is_settled(id) && entry.is_timely(view, id)
    }

    /// Notes that `origin` had announced `id` in time, to an earlier run or with its submissions.
    pub(super) fn restore_timely(&mut self, origin: NodeId, id: BatchId) {
        let entry = self.unordered.entry(id).or_default();
        (entry.origin, entry.was_timely) = (Some(origin), true);
    }

    /// Notes that `origin` has published `id`, whose submission was announced in time. Returns `false` if
    /// too many such batches of `origin` are unordered.
    pub(super) fn mark_readmitted(&mut self, origin: NodeId, id: BatchId) -> bool {
        let count = self.readmitted_counts.entry(origin).or_default();
        if *count >= MAX_UNKNOWN_BATCHES {
            return false;
        }
        let entry = self.unordered.entry(id).or_default();
        if entry.readmitted_by.is_none() {
            *count += 1;
            (entry.origin, entry.readmitted_by) = (Some(origin), Some(origin));
        }
        true
    }

    pub(super) fn is_readmitted(&self, id: &BatchId) -> bool {
        (self.unordered.get(id)).is_some_and(|entry| entry.readmitted_by.is_some())
    }

    /// Notes that `origin` has announced `id` before acknowledging it, and returns whether `id` is new.
    pub(super) fn add_announcement(&mut self, now: Duration, origin: NodeId, id: BatchId) -> bool {
        let is_new = !self.is_settled(&id) && !self.unordered.contains_key(&id);
        if is_new {
            let entry = self.unordered.entry(id).or_default();
            (entry.announced_at, entry.origin) = (Some(now), Some(origin));
        }
        is_new
    }

    /// Returns the peer that announced the unordered batch `id` first.
    pub(super) fn get_origin(&self, id: &BatchId) -> Option<NodeId> {
        self.unordered.get(id)?.origin
    }

    /// Notes who pays for batch `id`, which its id does not show.
    pub(super) fn set_owner(&mut self, id: &BatchId, owner: Owner) {
        if let Some(entry) = self.unordered.get_mut(id) {
            entry.owner = Some(owner);
        }
    }

    pub(super) fn get_owner(&self, id: &BatchId) -> Option<Owner> {
        self.unordered.get(id)?.owner
    }

    /// Returns the acknowledgements of `id`, if it is unordered.
    pub(super) fn get_certificate(&self, id: &BatchId) -> Option<&PartialCertificate> {
        self.unordered.get(id).map(|entry| &entry.certificate)
    }

    pub fn get_acknowledgers(&self, id: &BatchId) -> NodeSet {
        self.get_certificate(id)
            .map(PartialCertificate::signers)
            .unwrap_or_default()
    }

    /// Returns whether `id` is unordered and a weak quorum has acknowledged it.
    pub fn has_weak_certificate(&self, context: &Context, id: &BatchId) -> bool {
        self.get_acknowledgers(id).len() >= context.committee().weak_quorum()
    }

    /// Starts to track `id`, which is not settled.
    pub(super) fn insert(&mut self, id: BatchId) {
        self.unordered.entry(id).or_default();
    }

    fn remove(&mut self, id: &BatchId) {
        let Some(entry) = self.unordered.remove(id) else {
            return;
        };
        if let Some(key) = entry.orderable_key {
            self.orderable.remove(&key);
        }
        if let Some(node) = entry.readmitted_by {
            *self.readmitted_counts.entry(node).or_default() -= 1;
        }
    }

    /// Counts `acknowledgement` for `id`, which is not settled, and returns whether that completes
    /// the weak certificate of `id`.
    pub(super) fn count_acknowledgement(
        &mut self,
        context: &Context,
        id: BatchId,
        acknowledgement: &Arc<SharedAcknowledgement>,
    ) -> bool {
        let entry = self.unordered.entry(id).or_default();
        if entry.announced_at.is_none() {
            entry.announced_at = Some(context.now.monotonic);
            let signer = Some(acknowledgement.signed.signer).filter(|node| *node != context.node);
            entry.origin = entry.origin.or(signer);
        }
        if !entry.certificate.insert(acknowledgement) {
            return false;
        }
        let signer_count = entry.certificate.signers().len();
        if signer_count == context.committee().threshold() {
            let key = (id.kind.is_some(), self.orderable_count);
            entry.orderable_key = Some(key);
            self.orderable.insert(key, id);
            self.orderable_count += 1;
            if entry.origin.is_none() {
                tracing::debug!(target: PATH_TARGET, batch = %id.digest, "available");
            }
        }
        signer_count == context.committee().weak_quorum()
    }

    /// Drops the acknowledgement of `node`, and returns whether that leaves `id` without any.
    pub(super) fn forget_acknowledgement(
        &mut self,
        view: &CloseView,
        node: NodeId,
        id: &BatchId,
    ) -> bool {
        // After the expiry, a repeated acknowledgement cannot make a batch timely again. Only a limited
        // number of readmitted ones become timely then, so the number that is kept stays bounded.
        let must_keep = self.is_timely(view, id) && !view.is_timely(id, None);
        let Some(entry) = self.unordered.get_mut(id) else {
            return false;
        };
        entry.certificate.remove(node);
        let is_empty = entry.certificate.signers().is_empty();
        if is_empty && !must_keep {
            self.remove(id);
        }
        is_empty
    }

    /// Returns whether a batch of `kind` is stored or acknowledged, and is not ordered, abandoned or superseded.
    pub(super) fn has_unordered(
        &self,
        kind: ItemKind,
        abandoned: NodeSet,
        is_superseded: impl Fn(&BatchId) -> bool,
    ) -> bool {
        let (kind, digest) = (Some(kind), Digest([0; 32]));
        (self.unordered.range(BatchId { kind, digest }..))
            .take_while(|(id, _)| id.kind == kind)
            .any(|(id, entry)| !entry.is_abandoned(abandoned) && !is_superseded(id))
    }

    /// Returns whether only the `abandoned` peers have acknowledged or announced batch `id`.
    pub(super) fn is_abandoned(&self, id: &BatchId, abandoned: NodeSet) -> bool {
        (self.unordered.get(id)).is_some_and(|entry| entry.is_abandoned(abandoned))
    }

    /// Iterates over the unordered batches of submissions that are in time, with their acknowledgers.
    pub(super) fn iterate_timely(
        &self,
        view: &CloseView,
    ) -> impl Iterator<Item = (&BatchId, NodeSet)> {
        let entries = (self.unordered.iter())
            .filter(|(id, entry)| id.kind.is_some() && entry.is_timely(view, id));
        entries.map(|(id, entry)| (id, entry.certificate.signers()))
    }

    /// Returns whether a batch that a weak quorum of `nodes` holds has been known, and not ordered, for `timeout`.
    pub fn has_overdue_batch(&self, context: &Context, nodes: NodeSet, timeout: Duration) -> bool {
        self.unordered.values().any(|entry| {
            let holders = entry.certificate.signers().intersection(nodes);
            (entry.announced_at).is_some_and(|time| time + timeout <= context.now.monotonic)
                && holders.len() >= context.committee().weak_quorum()
        })
    }

    pub fn has_orderable(&self) -> bool {
        !self.orderable.is_empty()
    }

    /// Returns the unordered batches with an availability certificate: records, then oldest first.
    pub(super) fn iterate_orderable(&self) -> impl Iterator<Item = BatchId> {
        self.orderable.values().copied()
    }

    /// Returns whether a block may name `id`: it has a quorum, or the log will ignore it.
    pub fn is_available(&self, id: &BatchId) -> bool {
        self.unordered
            .get(id)
            .is_some_and(|entry| entry.orderable_key.is_some())
            || self.is_settled(id)
    }

    /// Returns the unordered batches that satisfy `predicate` and have a weak certificate of valid
    /// signatures.
    pub(super) fn find_with_valid_weak_certificate(
        &self,
        context: &Context,
        predicate: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let committee = context.committee();
        let entries = self.unordered.iter().filter(|(id, entry)| {
            predicate(id) && entry.certificate.find_weak_certificate(committee).is_some()
        });
        entries.map(|(id, _)| *id).collect()
    }
}

//! Signs peers' announcements, and remembers the submissions that the drain must then await
//! (replication.md, section 2.3).
//!
//! A client with a quorum of these signatures may wait until after the deadline. So the table is apart
//! from [`Availability`](super::availability::Availability), where further announcements can displace a batch.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::{ArrivalRoot, Digest, ItemKind, NodeId, NodeSet};

use super::Mempool;
use super::quota::MAX_UNKNOWN_BATCHES;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::{Announcement, ArrivalMessage, Batch, BatchId, Message, ReadmittedBatch};

/// What a batch counts for at least, in submissions.
const MIN_CHARGE: usize = 32;
/// The missing submissions of one origin beyond which this node signs no more. They take about 30 MiB.
const MAX_CHARGE: usize = MIN_CHARGE * MAX_UNKNOWN_BATCHES;
/// How much a client's estimate of the deadline may differ from this node's.
const CLOCK_MARGIN: Duration = Duration::from_secs(5);
/// The time between two searches for submissions that other batches have delivered.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

struct MissingBatch {
    submissions: Vec<Digest>,
    /// The number of leading ones that are known to be ordered in other batches.
    ordered_count: usize,
    /// The first origin, and what its account is charged.
    charge: (NodeId, usize),
    /// The origins that announced it so near the deadline that its clients may rely on the signature.
    awaited_origins: NodeSet,
}

impl MissingBatch {
    fn is_superseded(&self) -> bool {
        self.ordered_count == self.submissions.len()
    }
}

/// A stored batch that has one readmitted submission, and is not ordered.
struct StoredCopy {
    submission: Digest,
    /// The batch with that submission that this node had synced before.
    earlier_batch: Option<BatchId>,
    /// Whether another batch with that submission is ordered.
    is_superseded: bool,
}

#[derive(Default)]
pub(super) struct Witness {
    copies: BTreeMap<BatchId, StoredCopy>,
    batches: BTreeMap<BatchId, MissingBatch>,
    /// The first of those batches that has each submission.
    submissions: HashMap<Digest, BatchId>,
    charges: BTreeMap<NodeId, usize>,
    next_sweep: Duration,
}

impl Witness {
    /// Forgets batch `id`, which is stored or ordered.
    pub fn remove_batch(&mut self, id: &BatchId) {
        self.copies.remove(id);
        let Some(batch) = self.batches.remove(id) else {
            return;
        };
        *self.charges.entry(batch.charge.0).or_default() -= batch.charge.1;
        for submission in &batch.submissions {
            if self.submissions.get(submission) == Some(id) {
                self.submissions.remove(submission);
            }
        }
    }

    pub fn contains(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    pub fn close(&mut self, kind: ItemKind) {
        self.copies.retain(|id, _| id.kind != Some(kind));
        let ids = (self.batches.keys().copied()).filter(|id| id.kind == Some(kind));
        (Vec::from_iter(ids).iter()).for_each(|id| self.remove_batch(id));
    }

    /// Returns whether other batches have got all submissions of the missing batch `id` ordered.
    pub fn is_superseded(&self, id: &BatchId) -> bool {
        (self.batches.get(id)).is_some_and(MissingBatch::is_superseded)
    }

    /// Returns whether the stored batch `id` was readmitted, and another has got its submission ordered. Peers
    /// that had that one do not store it, so it may never get a weak certificate.
    pub fn is_superseded_copy(&self, id: &BatchId) -> bool {
        self.copies.get(id).is_some_and(|copy| copy.is_superseded)
    }

    /// Returns whether a client may still upload a submission of `kind` again, because this node has
    /// signed for it. That ends once its origin is among the `abandoned` peers.
    pub fn is_awaiting(&self, kind: Option<ItemKind>, abandoned: NodeSet) -> bool {
        self.batches.iter().any(|(id, batch)| {
            id.kind == kind
                && !batch.is_superseded()
                && !batch.awaited_origins.difference(abandoned).is_empty()
        })
    }
}

impl Mempool {
    /// Signs the `announcement` of `origin`, if it is in time and this node can remember it.
    pub fn sign_announcement(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        origin: NodeId,
        announcement: Announcement,
    ) {
        let (kind, witness) = (announcement.kind, &mut self.witness);
        let charge = witness.charges.entry(origin).or_default();
        let submission_count = announcement.count_submissions();
        if !(view.is_readmitting(kind) && view.now < view.expiry)
            || *charge >= MAX_CHARGE
            || submission_count > ArrivalRoot::MAX_LEAF_COUNT
            || announcement.batches.len() > submission_count
        {
            return;
        }
        let Some((statement, ..)) =
            announcement.build_root(context.round, origin, view.readmission_period)
        else {
            return;
        };
        for announced in announcement.batches {
            let id = announced.get_id(kind, origin);
            if self.store.contains(&id) || self.availability.is_settled(&id) {
                continue;
            }
            let batch = witness.batches.entry(id).or_insert_with(|| {
                let size = announced.submissions.len().max(MIN_CHARGE);
                *charge += size;
                for submission in &announced.submissions {
                    witness.submissions.entry(*submission).or_insert(id);
                }
                MissingBatch {
                    submissions: announced.submissions,
                    ordered_count: 0,
                    charge: (origin, size),
                    awaited_origins: NodeSet::default(),
                }
            });
            if view.admission_time_left() < ArrivalRoot::MAX_AWAITED_AGE + CLOCK_MARGIN {
                batch.awaited_origins.insert(origin);
            }
        }
        let message = ArrivalMessage::Signature(statement.root, context.sign(statement).signature);
        context.send(origin, Message::Arrival(message));
    }

    /// Returns a missing batch of `kind` that has `submission`, if this node has signed for one.
    pub fn find_announced_batch(&self, kind: ItemKind, submission: &Digest) -> Option<BatchId> {
        (self.witness.submissions.get(submission).copied()).filter(|id| id.kind == Some(kind))
    }

    /// Notes the synced `batch` if it was readmitted. `find_batch` returns an earlier batch that has a submission.
    pub fn add_copy(&mut self, batch: &Batch, find_batch: impl Fn(&Digest) -> Option<BatchId>) {
        if let [submission] = batch.submissions()
            && self.availability.is_readmitted(&batch.id())
        {
            let copy = StoredCopy {
                submission: submission.id(),
                earlier_batch: find_batch(&submission.id()),
                is_superseded: false,
            };
            self.witness.copies.insert(batch.id(), copy);
        }
    }

    /// Notes which missing or readmitted submissions are in another batch that is ordered, once only the drain is left.
    /// `find_batch` returns a stored batch that has a submission.
    pub fn supersede_batches(
        &mut self,
        view: &CloseView,
        find_batch: impl Fn(&Digest) -> Option<BatchId>,
    ) {
        if view.admission.is_none() && view.now >= self.witness.next_sweep {
            self.witness.next_sweep = view.now + SWEEP_INTERVAL;
            let is_ordered = |id: &&Digest| {
                find_batch(id).is_some_and(|batch| self.availability.is_ordered(&batch))
            };
            for batch in self.witness.batches.values_mut() {
                let remaining = batch.submissions[batch.ordered_count..].iter();
                batch.ordered_count += remaining.take_while(is_ordered).count();
            }
            for copy in self.witness.copies.values_mut() {
                copy.is_superseded |= is_ordered(&&copy.submission)
                    || (copy.earlier_batch).is_some_and(|id| self.availability.is_ordered(&id));
            }
        }
    }

    /// Makes this node's batch `id` timely, since its submission was announced in time.
    pub fn readmit_batch(&mut self, context: &Context, id: BatchId) {
        if !self.availability.is_settled(&id) {
            self.availability.mark_readmitted(context.node, id);
        }
    }

    /// Makes the `batches` of `sender` timely, up to the first whose certificate is invalid.
    pub fn handle_readmissions(
        &mut self,
        context: &Context,
        view: &CloseView,
        sender: NodeId,
        batches: &[ReadmittedBatch],
    ) {
        // The message about the sender's last admission needs time to arrive.
        let readmission_period = view.readmission_period * 11 / 10;
        let view = &CloseView {
            readmission_period,
            ..*view
        };
        for batch in batches.iter().take(ReadmittedBatch::MAX_COUNT) {
            let id = batch.get_id(sender);
            if self.availability.is_settled(&id) || self.availability.is_timely(view, &id) {
                continue;
            }
            if !view.is_readmitting(batch.kind) {
                return;
            }
            match &batch.certificate {
                _ if (self.find_announced_batch(batch.kind, &batch.submission)).is_some() => {}
                None => continue,
                Some(certificate)
                    if certificate.is_about(context.round, batch.kind, &batch.submission)
                        && certificate.verify(context.committee()) => {}
                Some(_) => return,
            }
            if !self.availability.mark_readmitted(sender, id) {
                return;
            }
            if !self.store.contains(&id) {
                self.announcement_log.add_announcement(context, sender, id);
            }
        }
    }
}

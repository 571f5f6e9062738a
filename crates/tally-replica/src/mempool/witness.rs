//! Signs peers' announcements, and remembers the submissions that the drain must then await
//! (replication.md, section 2.3).
//!
//! A client with a quorum of these signatures may wait until after the deadline. So the table is apart
//! from [`Availability`](super::availability::Availability), where further announcements can displace a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{ArrivalRoot, Digest, ItemKind, NodeId, NodeSet};

use super::Mempool;
use super::quota::MAX_UNKNOWN_BATCHES;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::{Announcement, ArrivalMessage, BatchId, Message, ReadmittedBatch};

/// What a batch counts for at least, in submissions.
const MIN_CHARGE: usize = 32;
/// The missing submissions of one origin beyond which this node signs no more. Their ids take 8 MiB.
const MAX_CHARGE: usize = MIN_CHARGE * MAX_UNKNOWN_BATCHES;
/// How much a client's estimate of the deadline may differ from this node's.
const CLOCK_MARGIN: Duration = Duration::from_secs(5);
/// The time between two searches for submissions that other batches have delivered.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

struct MissingBatch {
    /// The submissions that are not known to be ordered in another batch.
    submissions: Vec<Digest>,
    /// The first origin, and what its account is charged.
    charge: (NodeId, usize),
    /// The origins that announced it so near the deadline that its clients may rely on the signature.
    awaited_origins: NodeSet,
}

#[derive(Default)]
pub(super) struct Witness {
    batches: BTreeMap<BatchId, MissingBatch>,
    charges: BTreeMap<NodeId, usize>,
    next_sweep: Duration,
}

impl Witness {
    /// Forgets batch `id`, which is stored or ordered.
    pub fn remove_batch(&mut self, id: &BatchId) {
        if let Some(MissingBatch { charge, .. }) = self.batches.remove(id) {
            *self.charges.entry(charge.0).or_default() -= charge.1;
        }
    }

    pub fn close(&mut self, kind: ItemKind) {
        let ids = (self.batches.keys().copied()).filter(|id| id.kind == Some(kind));
        (Vec::from_iter(ids).iter()).for_each(|id| self.remove_batch(id));
    }

    /// Returns whether other batches have got all submissions of the missing batch `id` ordered.
    pub fn is_superseded(&self, id: &BatchId) -> bool {
        (self.batches.get(id)).is_some_and(|batch| batch.submissions.is_empty())
    }

    /// Returns whether a client may still upload a submission of `kind` again, because this node has
    /// signed for it. That ends once its origin is among the `abandoned` peers.
    pub fn is_awaiting(&self, kind: Option<ItemKind>, abandoned: NodeSet) -> bool {
        self.batches.iter().any(|(id, batch)| {
            id.kind == kind
                && !batch.submissions.is_empty()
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
                MissingBatch {
                    submissions: announced.submissions,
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

    /// Notes which missing submissions are in another batch that is ordered, once only the drain is left.
    /// `find_batch` returns a stored batch that has a submission.
    pub fn supersede_batches(
        &mut self,
        view: &CloseView,
        find_batch: impl Fn(&Digest) -> Option<BatchId>,
    ) {
        if view.admission.is_none() && view.now >= self.witness.next_sweep {
            self.witness.next_sweep = view.now + SWEEP_INTERVAL;
            let is_ordered = |id: &mut Digest| {
                find_batch(id).is_some_and(|batch| self.availability.is_ordered(&batch))
            };
            for batch in self.witness.batches.values_mut() {
                while batch.submissions.pop_if(is_ordered).is_some() {}
            }
        }
    }

    /// Makes this node's batch `id` timely, since its submission has an arrival certificate.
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
        for batch in batches.iter().take(ReadmittedBatch::MAX_COUNT) {
            let (id, statement) = (batch.get_id(sender), batch.certificate.statement);
            if self.availability.is_settled(&id) || self.availability.is_timely(view, &id) {
                continue;
            }
            if !(statement.round == context.round
                && view.is_readmitting(statement.kind)
                && batch.certificate.verify(context.committee()))
            {
                return;
            }
            self.availability.mark_readmitted(sender, id);
            if !self.store.contains(&id) {
                self.announcement_log.add_announcement(context, sender, id);
            }
        }
    }
}

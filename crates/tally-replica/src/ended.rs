//! Gives a verdict on any item of a round that has ended (replication.md, section 5.5).
//! The replica of that round is gone, so the host calls this with what it has stored.

use std::collections::HashSet;

use bytes::Bytes;
use tally_protocol::{
    Answers, Committee, ItemId, ItemKind, Refusal, RoundId, Signed, SigningKey, Submission,
    VerifiedRound,
};

use crate::refusal::{Cause, Refuser};
use crate::{ArchivePlan, BatchId, BatchSource, StoredOutcomes, read_omissions};

/// The items that a node received in time, among which are those that it knows were not late.
#[derive(Default)]
pub struct ReceivedItems(HashSet<ItemId>);

impl ReceivedItems {
    /// Reads those of the stored `batches` that the archive of `plan` lacks, and the records of the
    /// omission log. The items of the other batches have outcomes.
    pub fn load(
        source: &dyn BatchSource,
        plan: &ArchivePlan,
        batches: &[BatchId],
        omissions: &[Bytes],
    ) -> Self {
        let archived: HashSet<_> = plan.list_batches().into_iter().collect();
        let mut items = read_omissions(omissions);
        let is_uncounted = |id: &&BatchId| id.kind.is_some() && !archived.contains(id);
        for batch in (batches.iter().filter(is_uncounted)).filter_map(|id| source.read_batch(id)) {
            let submissions = batch.submissions().iter();
            items.extend(submissions.flat_map(|submission| &submission.header().item_ids));
        }
        Self(items)
    }
}

/// Refuses `ids` of the cancelled `round`. They are unknown unless `key` is in `committee`, which is that of
/// the items' shard.
pub fn refuse_cancelled_items(
    committee: &Committee,
    key: Option<&SigningKey>,
    round: RoundId,
    kind: ItemKind,
    ids: &[ItemId],
) -> Answers {
    create_refuser(committee, key, round, kind).refuse_items(ids, Cause::Cancellation)
}

fn create_refuser<'a>(
    committee: &'a Committee,
    key: Option<&'a SigningKey>,
    round: RoundId,
    kind: ItemKind,
) -> Refuser<impl FnOnce(Refusal) -> Signed<Refusal> + 'a> {
    let signer = key.and_then(|key| Some((committee.find_node(&key.public_key())?, key)));
    let sign = signer.map(|(node, key)| move |refusal| Signed::new(committee, node, key, refusal));
    Refuser { round, kind, sign }
}

/// What one node knows about the items of an ended round.
pub struct EndedItems<'a> {
    /// The round.
    pub round: &'a VerifiedRound,
    /// The committee of the items' shard.
    pub committee: &'a Committee,
    /// The node's key. It signs refusals only if it is in `committee`.
    pub key: Option<&'a SigningKey>,
    /// The outcomes. Unless they have every block, an item without one is unknown.
    pub outcomes: &'a StoredOutcomes,
    /// The certificates of `outcomes`.
    pub source: &'a dyn BatchSource,
    /// See [`ReceivedItems`].
    pub received: &'a ReceivedItems,
}

impl EndedItems<'_> {
    /// Returns the receipt of each of `ids` that has an outcome, and a signed refusal of the others.
    /// `submission` is the one with these items, if the client has sent it.
    pub fn get_answers(
        &self,
        kind: ItemKind,
        ids: &[ItemId],
        submission: Option<&Submission>,
    ) -> Answers {
        let refuser = create_refuser(self.committee, self.key, self.round.id(), kind);
        if let Some(submission) = submission
            && let Err(reason) = self.round.authenticate(submission)
        {
            return refuser.refuse_items(ids, Cause::Defect(submission.id(), reason));
        }
        let was_received = |id: &ItemId| self.received.0.contains(id);
        refuser.sign_answers(self.outcomes.get_answers(self.source, ids, was_received))
    }
}

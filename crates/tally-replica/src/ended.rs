//! Gives a verdict on any item of a round that has ended (replication.md, section 5.5).
//! The replica of that round is gone, so the host calls this with what it has stored.

use std::collections::HashSet;

use bytes::Bytes;
use tally_protocol::{
    Answer, Answers, Committee, ItemId, ItemKind, Reason, Refusal, RefusalScope, RoundId, Signed,
    SigningKey, Submission, VerifiedRound,
};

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

/// Refuses `ids` of the cancelled `round`. They are unknown if `identity` is not in its committee.
pub fn refuse_cancelled_items(
    chain: &Committee,
    identity: &SigningKey,
    round: RoundId,
    kind: ItemKind,
    ids: &[ItemId],
) -> Answers {
    let (committee, reason) = (chain.get_round_committee(round), Reason::RoundCancelled);
    let signer = committee.find_node(&identity.public_key());
    let answer = signer.map_or(Answer::Unknown, |_| Answer::Refused(reason));
    let scope = RefusalScope::Items(kind, ids.iter().map(|id| (*id, reason)).collect());
    Answers {
        items: ids.iter().map(|id| (*id, answer.clone())).collect(),
        refusal: (signer.filter(|_| !ids.is_empty()))
            .map(|signer| Signed::new(committee, signer, identity, Refusal { round, scope })),
        ..Answers::default()
    }
}

/// What one node knows about the items of an ended round.
pub struct EndedItems<'a> {
    /// The round.
    pub round: &'a VerifiedRound,
    /// The node's identity. It signs refusals only if it is in the round's committee.
    pub identity: &'a SigningKey,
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
        let committee = self.round.committee();
        let signer = committee.find_node(&self.identity.public_key());
        let defect = submission.and_then(|submission| {
            Some((submission.id(), self.round.authenticate(submission).err()?))
        });
        let decided = match defect {
            Some(_) => vec![None; ids.len()],
            None => self.outcomes.get_answers(self.source, ids),
        };
        let mut refused = Vec::new();
        let mut refuse = |id: &ItemId| {
            let reason = match defect {
                _ if signer.is_none() => return Answer::Unknown,
                Some((_, reason)) => reason,
                None if !self.outcomes.has_every_block() => return Answer::Unknown,
                None if self.received.0.contains(id) => Reason::NotRecordedBeforeClose,
                None => Reason::Late,
            };
            refused.push((*id, reason));
            Answer::Refused(reason)
        };
        let items = (ids.iter().zip(decided))
            .map(|(id, answer)| (*id, answer.unwrap_or_else(|| refuse(id))))
            .collect();
        let refusal = signer.filter(|_| !refused.is_empty()).map(|signer| {
            let scope = match defect {
                Some((id, reason)) => RefusalScope::Submission(id, reason),
                None => RefusalScope::Items(kind, refused),
            };
            let round = self.round.id();
            Signed::new(committee, signer, self.identity, Refusal { round, scope })
        });
        Answers {
            storage: None,
            delay: None,
            items,
            refusal,
        }
    }
}

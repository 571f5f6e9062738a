//! The plans of a round with several shards.
//!
//! The coordinator's plan has no batch of submissions, and each shard's plan has only those. The summary
//! of a shard's claims binds them, so its certificate lets a node take them from a single peer. Malicious
//! signers can keep that from the honest ones, of which a weak quorum then have the same plan.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{encode, hash};
use tally_protocol::{
    Certificate, CertificateError, Checkpoint, Committee, Conclusion, Digest, ItemKind,
    ResultError, RoundError, ShardIndex, VerifiedRound,
};

use super::ArchivePlan;
use crate::summary::ClaimPart;
use crate::{Summary, SummaryStatement};

/// What only a shard's [`ArchivePlan`] has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardPlan {
    /// The shard.
    pub index: ShardIndex,
    /// [`Summary::part_digests`] of its claims. The list is empty until they are closed.
    pub part_digests: Vec<Digest>,
    /// The certificate of that summary, once this replica has it.
    pub certificate: Option<Certificate<SummaryStatement>>,
}

/// Why a peer's plan is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The manifest or the keys are not certified.
    #[error(transparent)]
    Round(#[from] RoundError),
    /// The result is not certified.
    #[error("the plan's result is invalid: {0}")]
    Result(#[from] ResultError),
    /// The shard's committee did not certify the summary.
    #[error("the plan's summary is not certified: {0}")]
    Certificate(#[from] CertificateError),
    /// The named part is missing, or is not the certified one.
    #[error("the plan does not have the certified {0}")]
    Mismatch(&'static str),
}

fn ensure_match(is_match: bool, part_name: &'static str) -> Result<(), PlanError> {
    is_match.then_some(()).ok_or(PlanError::Mismatch(part_name))
}

impl ArchivePlan {
    /// Returns the first plan of the shard at `index`, which is also the final one of a cancelled round.
    pub fn create_for_shard(round: &VerifiedRound, index: ShardIndex) -> Self {
        Self {
            round: Some(round.certified().clone()),
            shard: Some(ShardPlan {
                index,
                part_digests: Vec::new(),
                certificate: None,
            }),
            ..Self::default()
        }
    }

    /// Returns the plan of the whole archive: this plan of a coordinator, with the batches of `shards`, which
    /// are in order. It is not stored, and reading it takes a source with the batches of every log.
    #[must_use]
    pub fn with_shards(&self, shards: &[Arc<Self>]) -> Self {
        let mut plan = self.clone();
        for shard in shards.iter().filter(|_| self.result.is_some()) {
            plan.bids.extend_from_slice(&shard.bids);
            // A shard's plan has its claims before the coordinator's is final.
            if self.declarations.is_some() {
                plan.declaration_batches
                    .extend_from_slice(&shard.declaration_batches);
            }
        }
        plan
    }

    /// Returns the digest of the part of a final plan that is the same on all honest nodes.
    pub fn hash_content(&self) -> Digest {
        let content = (&self.records, &self.bids, &self.declaration_batches);
        hash("tally v2 archive content", &content)
    }

    /// Binds the batches of submissions, and which of their items are accepted.
    pub(crate) fn hash_batches(&self) -> Digest {
        hash(
            "tally v5 shard batches",
            &(&self.bids, &self.declaration_batches),
        )
    }

    /// [`Self::is_final`] for the plan of `shard`.
    pub(super) fn is_final_for_shard(&self, shard: &ShardPlan, checkpoint: &Checkpoint) -> bool {
        match (&self.result, checkpoint.conclusion) {
            (Some(own), Conclusion::Declared { result, .. }) => {
                own.certificate.statement == result && !shard.part_digests.is_empty()
            }
            (result, conclusion) => result.is_none() && conclusion.get_cancellation().is_some(),
        }
    }

    /// Checks that this is the final plan of the shard at `index`, in the round that the verified `checkpoint`
    /// ends. A batch's id is its hash, so the batches that the plan lists then need no audit. It needs no
    /// certificate if `witness_count`, the number of nodes with the same [`Self::hash_content`], is a weak quorum.
    pub fn verify_shard(
        &self,
        chain: &Committee,
        index: ShardIndex,
        checkpoint: &Checkpoint,
        witness_count: usize,
    ) -> Result<(), PlanError> {
        let certified = self.round.clone().ok_or(PlanError::Mismatch("round"))?;
        let round = VerifiedRound::new(chain, certified)?;
        ensure_match(round.id() == checkpoint.round, "round")?;
        let shard = (self.shard.as_ref())
            .filter(|shard| shard.index == index && index.0 < round.shard_count().get())
            .ok_or(PlanError::Mismatch("shard"))?;
        ensure_match(self.is_final(checkpoint), "conclusion")?;
        let has_only_submissions = self.records.is_empty()
            && self.shares.is_empty()
            && self.claims.is_empty()
            && self.declarations.is_none();
        ensure_match(has_only_submissions, "batches")?;
        let Some(result) = &self.result else {
            return ensure_match(self.list_batches().is_empty(), "batches");
        };
        result.verify(&round)?;
        let Some(certificate) = &shard.certificate else {
            return ensure_match(witness_count >= chain.weak_quorum(), "summary");
        };
        certificate.verify(round.get_shard_committee(index))?;
        let expected = SummaryStatement {
            round: round.id(),
            kind: ItemKind::Claim,
            digest: Summary::compute_digest(ItemKind::Claim, &shard.part_digests),
        };
        ensure_match(certificate.statement == expected, "summary")?;
        let first_part = Summary::hash_part(&encode(&ClaimPart::Batches(self.hash_batches())));
        ensure_match(shard.part_digests.first() == Some(&first_part), "batches")
    }
}

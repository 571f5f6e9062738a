//! The summary of a shard's claims, and the round's declarations that follow from all shards'.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use tally_crypto::bid::award::Ciphertext;
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{
    CarrierIndex, DeclarationSummary, Declarations, Digest, ItemId, ItemKind, LaneIndex,
    PublishedResult, Ranking, VerifiedRound, derive_blinding,
};

use super::Summary;

/// A part of a summary of claims. Their order does not affect the declarations.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ClaimPart {
    /// Binds the batches of the shard's [`ArchivePlan`](crate::ArchivePlan). It is part 0.
    Batches(Digest),
    /// [`sum_bid_ids`](tally_protocol::sum_bid_ids) of the shard's accepted bids.
    IdSum(ItemId),
    /// Accepted bids.
    Bids(Vec<(LaneIndex, CarrierIndex)>),
    /// Accepted declarations.
    Answers(Vec<(LaneIndex, CarrierIndex, Ciphertext)>),
}

impl ClaimPart {
    /// The most elements of one part, which then has 3.5 MB of answers.
    pub const MAX_LENGTH: usize = 49_152;

    fn get_id_sum(&self) -> Option<ItemId> {
        match self {
            Self::IdSum(sum) => Some(*sum),
            _ => None,
        }
    }

    fn get_bids(&self) -> &[(LaneIndex, CarrierIndex)] {
        match self {
            Self::Bids(bids) => bids,
            _ => &[],
        }
    }

    fn get_answers(&self) -> &[(LaneIndex, CarrierIndex, Ciphertext)] {
        match self {
            Self::Answers(answers) => answers,
            _ => &[],
        }
    }
}

/// Summarizes the `parts` of a shard whose plan has `batch_digest`.
pub(crate) fn summarize_claims(batch_digest: Digest, mut parts: Vec<ClaimPart>) -> Summary {
    parts.insert(0, ClaimPart::Batches(batch_digest));
    let encode_part = |part: ClaimPart| Bytes::from(encode(&part));
    Summary::new(
        ItemKind::Claim,
        parts.into_par_iter().map(encode_part).collect(),
    )
}

/// Returns the parts of all certified `summaries`.
pub(super) fn decode_claims(summaries: &[Arc<Summary>]) -> Vec<ClaimPart> {
    let parts = summaries.par_iter().flat_map(|summary| summary.parts());
    (parts.map(|part| decode(part).expect("a quorum has built this summary"))).collect()
}

/// Ranks the declarations of each lane. `parts` are those of every shard.
pub(crate) fn merge_declarations(
    round: &VerifiedRound,
    result: &PublishedResult,
    parts: Vec<ClaimPart>,
) -> (DeclarationSummary, Arc<Declarations>) {
    let blinding = derive_blinding(round, parts.iter().filter_map(ClaimPart::get_id_sum));
    let bids = parts.iter().flat_map(ClaimPart::get_bids).copied();
    let answers = parts.iter().flat_map(ClaimPart::get_answers).copied();
    let declarations = Declarations::new(result, blinding, bids, answers);
    drop(parts);
    let summary = Ranking::new(round, &declarations).summarize();
    (summary, Arc::new(declarations))
}

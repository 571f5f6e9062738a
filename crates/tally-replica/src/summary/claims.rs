//! The summary of a shard's claims, and the round's declarations that follow from all shards'.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use tally_crypto::bid::award::Ciphertext;
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{
    CarrierIndex, Declarations, Digest, ItemId, ItemKind, LaneDeclarations, LaneIndex, LaneResult,
    PublishedResult, Ranking, VerifiedRound, derive_blinding,
};

use super::Summary;
use crate::PlanDeclarations;

const LANES_PER_TASK: u32 = 64;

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
    /// The size in bytes of the elements of a full part. A summary then holds 44,000,000 declared bids.
    pub const LIST_SIZE: usize = 3_538_944;

    fn get_id_sum(&self) -> Option<ItemId> {
        match self {
            Self::IdSum(sum) => Some(*sum),
            _ => None,
        }
    }

    fn sort_by_lane(&mut self) {
        match self {
            Self::Bids(bids) => bids.sort_unstable_by_key(|bid| bid.0),
            Self::Answers(answers) => answers.sort_unstable_by_key(|answer| answer.0),
            Self::Batches(_) | Self::IdSum(_) => {}
        }
    }
}

/// Returns the elements of `sorted` whose lanes are in `range`.
fn select_lanes<'a, T>(
    sorted: &'a [T],
    range: &Range<u32>,
    get_lane: fn(&T) -> LaneIndex,
) -> &'a [T] {
    let find_start = |lane| sorted.partition_point(|element| get_lane(element).0 < lane);
    &sorted[find_start(range.start)..find_start(range.end)]
}

/// Returns the bidders and the answers of the lanes in `range`. Each of `parts` is sorted by lane.
fn group_lanes(parts: &[ClaimPart], range: Range<u32>) -> Vec<LaneDeclarations> {
    let (mut bids, mut answers) = (Vec::new(), Vec::new());
    for part in parts {
        match part {
            ClaimPart::Bids(list) => bids.push(select_lanes(list, &range, |bid| bid.0)),
            ClaimPart::Answers(list) => answers.push(select_lanes(list, &range, |each| each.0)),
            ClaimPart::Batches(_) | ClaimPart::IdSum(_) => {}
        }
    }
    let get_offset = |lane: &LaneIndex| (lane.0 - range.start) as usize;
    // Lists that grow would touch twice as many new pages, which costs more than the rest of the grouping.
    let mut counts = vec![0; range.len()];
    (answers.iter().copied().flatten()).for_each(|(lane, ..)| counts[get_offset(lane)] += 1);
    let create_lane = |count| LaneDeclarations {
        declarers: Vec::with_capacity(count),
        ..LaneDeclarations::default()
    };
    let mut lanes = Vec::from_iter(counts.into_iter().map(create_lane));
    for (lane, carrier, answer) in answers.into_iter().flatten() {
        lanes[get_offset(lane)].declarers.push((*carrier, *answer));
    }
    for (lane, carrier) in bids.into_iter().flatten() {
        lanes[get_offset(lane)].non_declarers.push(*carrier);
    }
    lanes
}

/// Bounds the size of a summary's parts, apart from a few bytes each. One shard may have every bid.
pub(crate) fn get_max_claim_summary_size(round: &VerifiedRound, result: &PublishedResult) -> usize {
    const BID_SIZE: usize = size_of::<(LaneIndex, CarrierIndex)>();
    const ANSWER_SIZE: usize = size_of::<(LaneIndex, CarrierIndex, Ciphertext)>();
    let get_size = |(index, lane): (u32, &LaneResult)| {
        let unit_count = (round.manifest()).count_units(LaneIndex(index), lane.bids.bid_count);
        unit_count as usize * (BID_SIZE + ANSWER_SIZE)
    };
    (0..).zip(&result.lanes).map(get_size).sum()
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
    mut parts: Vec<ClaimPart>,
) -> PlanDeclarations {
    let blinding = derive_blinding(round, parts.iter().filter_map(ClaimPart::get_id_sum));
    parts.par_iter_mut().for_each(ClaimPart::sort_by_lane);
    let lane_count = result.lanes.len() as u32;
    let starts = (0..lane_count)
        .into_par_iter()
        .step_by(LANES_PER_TASK as usize);
    let group_task =
        |start: u32| group_lanes(&parts, start..lane_count.min(start + LANES_PER_TASK));
    let lanes = starts.flat_map_iter(group_task).collect();
    drop(parts);
    let declarations = Declarations::rank_lanes(result, blinding, lanes);
    let ranking = Ranking::new(round, &declarations);
    PlanDeclarations {
        summary: ranking.summarize(),
        totals: Some(ranking.list_totals()),
        list: Some(Arc::new(declarations)),
    }
}

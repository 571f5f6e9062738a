//! The summary of a shard's bids, and the sum of all shards'.
//!
//! Part 0 is the [`ShardSet`]. Each further part has the encoded totals of [`LANES_PER_PART`] consecutive
//! lanes of the manifest, whatever their number of bids: `min_bids` and withdrawals apply to the sum.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use tally_crypto::bid::LaneTotal;
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{ClosedSet, ItemKind, LaneIndex, ShardSet, VerifiedRound};

use super::{AcceptedSet, Summary};
use crate::BatchSource;
use crate::execution::{AcceptedBids, HashedPrefix, TotalError};

/// A part has at most 1.1 MB, and a summary at most 392 parts.
const LANES_PER_PART: usize = 128;

fn decode_set(summary: &Summary) -> Option<ShardSet> {
    decode(summary.parts().first()?).ok()
}

/// Returns the total of `lane` in `summary`, whose totals have `size` bytes each.
fn get_total(summary: &Summary, lane: LaneIndex, size: usize) -> Option<&[u8]> {
    let index = lane.0 as usize;
    let part = summary.parts().get(1 + index / LANES_PER_PART)?;
    part.chunks_exact(size).nth(index % LANES_PER_PART)
}

/// Summarizes `bids`. `draft` is this shard's summary of fewer bids, which supplies the totals of the
/// lanes that have accepted none since.
pub(crate) fn summarize_bids(
    round: &VerifiedRound,
    bids: &AcceptedBids,
    prefix: &HashedPrefix,
    draft: Option<&Summary>,
    source: &dyn BatchSource,
) -> Result<Summary, TotalError> {
    let (set, size) = (
        bids.build_shard_set(round, prefix),
        round.layout().ciphertext_size(),
    );
    let draft = draft.and_then(|draft| Some((draft, decode_set(draft)?)));
    let find_unchanged_total = |lane| {
        let (draft, draft_set) = draft.as_ref()?;
        get_total(draft, lane, size)
            .filter(|_| draft_set.get_bid_count(lane) == set.get_bid_count(lane))
    };
    let encode_part = |lanes: &[LaneIndex]| {
        let mut part = Vec::with_capacity(lanes.len() * size);
        for &lane in lanes {
            match find_unchanged_total(lane) {
                Some(total) => part.extend_from_slice(total),
                None => part.extend(bids.sum_lane(round, lane, source)?),
            }
        }
        Ok(Bytes::from(part))
    };
    let lanes = Vec::from_iter((0..round.manifest().lanes.len() as u32).map(LaneIndex));
    // Every part is encoded, so that the error does not depend on the order of the threads.
    let totals: Vec<_> = lanes.par_chunks(LANES_PER_PART).map(encode_part).collect();
    let parts = std::iter::once(Ok(encode(&set).into())).chain(totals);
    Ok(Summary::new(
        ItemKind::Bid,
        parts.collect::<Result<_, _>>()?,
    ))
}

/// One summary of bids for each shard, in order. An uncertified one may hold any bytes.
pub(super) struct MergedBids(pub Vec<Arc<Summary>>);

impl MergedBids {
    fn add_totals(&self, round: &VerifiedRound, lane: LaneIndex) -> Option<Vec<u8>> {
        let (layout, backend) = (round.layout(), round.encryption_key().get_backend());
        let totals = (self.0.iter()).map(|part| get_total(part, lane, layout.ciphertext_size()));
        let mut totals = totals.collect::<Option<Vec<_>>>()?;
        // The identity is encoded as zeros.
        totals.retain(|total| total.iter().any(|byte| *byte != 0));
        if let [total] = totals[..] {
            return Some(total.to_vec());
        }
        let mut sum = LaneTotal::with_backend(layout, backend);
        (totals.into_iter()).try_for_each(|total| sum.add_encoded(total).ok())?;
        Some(sum.to_bytes())
    }
}

impl AcceptedSet for MergedBids {
    fn build_set(&self, round: &VerifiedRound) -> Option<ClosedSet> {
        let sets = self.0.iter().map(|summary| decode_set(summary));
        ClosedSet::merge(round, &sets.collect::<Option<Vec<_>>>()?)
    }

    fn sum_lane(
        &self,
        round: &VerifiedRound,
        lane: LaneIndex,
        _: &dyn BatchSource,
    ) -> Result<Vec<u8>, TotalError> {
        Ok(self.add_totals(round, lane).unwrap_or_default())
    }
}

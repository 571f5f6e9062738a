//! The summary of a shard's bids, and the sum of all shards'.
//!
//! Its *head* is the [`ShardSet`] and a part with the `R` of each lane's total. Decryption shares need no
//! more, so a draft of the head alone precedes the whole summary, which is 40 times as large. Each further part
//! has the other points of [`LANES_PER_PART`] consecutive lanes. Every lane of the manifest has a total,
//! whatever its number of bids: `min_bids` and withdrawals apply to the sum.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use tally_crypto::{PointBatch, PointBytes};
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{ClosedSet, Digest, ItemKind, LaneIndex, LaneSet, ShardSet, VerifiedRound};

use super::{AcceptedSet, Summary};
use crate::BatchSource;
use crate::execution::{AcceptedBids, HashedPrefix, TotalError};

pub(crate) const HEAD_PART_COUNT: usize = 2;
/// The most that fit in [`Summary::MAX_PART_SIZE`]. A download from another firm takes a round trip for
/// every few parts.
const LANES_PER_PART: usize = 512;

/// Returns the size of a summary's parts, apart from about 4 kB.
pub(crate) fn get_max_bid_summary_size(round: &VerifiedRound) -> usize {
    round.manifest().lanes.len() * (size_of::<LaneSet>() + round.layout().ciphertext_size())
}

/// Returns what identifies the head of `summary`.
pub(super) fn get_head_digests(summary: &Summary) -> Option<&[Digest]> {
    summary.part_digests().get(..HEAD_PART_COUNT)
}

/// Returns whether `summary` is more than a head.
pub(super) fn has_elements(summary: &Summary) -> bool {
    summary.parts().len() > HEAD_PART_COUNT
}

fn decode_set(summary: &Summary) -> Option<ShardSet> {
    decode(summary.parts().first()?).ok()
}

fn get_base(summary: &Summary, lane: LaneIndex) -> Option<&[PointBytes]> {
    let bases = summary.parts().get(1)?.as_chunks().0;
    bases.get(lane.0 as usize).map(std::slice::from_ref)
}

fn get_elements(summary: &Summary, lane: LaneIndex, element_count: usize) -> Option<&[PointBytes]> {
    let index = lane.0 as usize;
    let part = (summary.parts()).get(HEAD_PART_COUNT + index / LANES_PER_PART)?;
    (part.as_chunks().0.chunks_exact(element_count)).nth(index % LANES_PER_PART)
}

/// Calls `encode_part` for every [`LANES_PER_PART`] lanes, on the current Rayon pool.
fn encode_parts(
    round: &VerifiedRound,
    encode_part: impl Fn(&[LaneIndex]) -> Result<Vec<PointBytes>, TotalError> + Send + Sync,
) -> Result<Vec<Vec<PointBytes>>, TotalError> {
    let lanes = Vec::from_iter((0..round.manifest().lanes.len() as u32).map(LaneIndex));
    // Every part is encoded, so that the error does not depend on the order of the threads.
    let parts: Vec<_> = lanes.par_chunks(LANES_PER_PART).map(encode_part).collect();
    parts.into_iter().collect()
}

/// Returns the head of the summary of `bids`.
pub(crate) fn summarize_bases(
    round: &VerifiedRound,
    bids: &AcceptedBids,
    prefix: &HashedPrefix,
    source: &dyn BatchSource,
) -> Result<Summary, TotalError> {
    let encode_bases = |lanes: &[_]| Ok(bids.sum_bases(round, lanes, source)?.compress());
    let (set, bases) = rayon::join(
        || encode(&bids.build_shard_set(round, prefix)),
        || encode_parts(round, encode_bases),
    );
    let parts = vec![set.into(), bases?.concat().into_flattened().into()];
    Ok(Summary::new(ItemKind::Bid, parts))
}

/// Returns the whole summary of `bids`, which have `head`. `draft` is this shard's summary of fewer bids,
/// which supplies the elements of the lanes that have accepted none since.
pub(crate) fn summarize_elements(
    round: &VerifiedRound,
    bids: &AcceptedBids,
    head: &Summary,
    draft: Option<&Summary>,
    source: &dyn BatchSource,
) -> Result<Summary, TotalError> {
    let element_count = round.layout().element_count();
    let draft = draft.and_then(|draft| Some((draft, decode_set(draft)?, decode_set(head)?)));
    let find_unchanged_elements = |lane| {
        let (draft, draft_set, set) = draft.as_ref()?;
        get_elements(draft, lane, element_count)
            .filter(|_| draft_set.get_bid_count(lane) == set.get_bid_count(lane))
    };
    let encode_elements = |lanes: &[LaneIndex]| {
        let is_changed = |lane: &LaneIndex| find_unchanged_elements(*lane).is_none();
        let changed_lanes = Vec::from_iter(lanes.iter().copied().filter(is_changed));
        bids.sum_bases(round, &changed_lanes, source)?;
        let changed = bids.sum_elements(round, &changed_lanes).compress();
        let mut changed = changed.chunks(element_count);
        let select = |lane: &LaneIndex| find_unchanged_elements(*lane).or_else(|| changed.next());
        Ok(Vec::from_iter(lanes.iter().filter_map(select)).concat())
    };
    let elements = encode_parts(round, encode_elements)?.into_iter();
    let elements = elements.map(|part| Bytes::from(part.into_flattened()));
    let parts = head.parts().iter().cloned().chain(elements);
    Ok(Summary::new(ItemKind::Bid, parts.collect()))
}

/// One summary of bids for each shard, in order. An uncertified one may hold any bytes.
pub(super) struct MergedBids(pub Vec<Arc<Summary>>);

impl MergedBids {
    /// Adds up the `count` points that `get_points` finds for each of `lanes` in each summary. A missing or
    /// invalid point counts as the identity, whose encoding is zeros.
    fn add_points(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
        count: usize,
        get_points: impl Fn(&Summary, LaneIndex) -> Option<&[PointBytes]>,
    ) -> PointBatch {
        let (backend, zeros) = (round.encryption_key().get_backend(), vec![[0; 32]; count]);
        let decompress = |summary: &Arc<Summary>| {
            let get_points = |lane: &LaneIndex| get_points(summary, *lane).unwrap_or(&zeros);
            let encodings = Vec::from_iter(lanes.iter().map(get_points)).concat();
            backend.decompress_each(&encodings).0
        };
        let add = |mut sum: PointBatch, points: PointBatch| {
            sum.add_each(&points);
            sum
        };
        (self.0.iter().map(decompress).reduce(add)).expect("a round has a shard")
    }
}

impl AcceptedSet for MergedBids {
    fn build_set(&self, round: &VerifiedRound) -> Option<ClosedSet> {
        let sets = self.0.iter().map(|summary| decode_set(summary));
        ClosedSet::merge(round, &sets.collect::<Option<Vec<_>>>()?)
    }

    fn sum_bases(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
        _: &dyn BatchSource,
    ) -> Result<PointBatch, TotalError> {
        Ok(self.add_points(round, lanes, 1, get_base))
    }

    fn sum_elements(&self, round: &VerifiedRound, lanes: &[LaneIndex]) -> PointBatch {
        let count = round.layout().element_count();
        self.add_points(round, lanes, count, |summary, lane| {
            get_elements(summary, lane, count)
        })
    }
}

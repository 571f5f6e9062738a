//! Builds the closed set in a job, from the outcomes and the digests of the ciphertexts.

use std::iter::{repeat, repeat_n};
use std::sync::Arc;

use rayon::prelude::*;
use tally_protocol::{Digest, LaneBids, MultisetHash, Outcome, ShardSet, VerifiedRound};

use super::outcome_list::OutcomeList;

/// About 20 ms of work.
const BIDS_PER_TASK: usize = 32_768;

/// For each block of bids, the digests of its accepted ones' ciphertexts. It is empty until the block
/// is verified, and can be in rounds before version 3, whose sets do not need it.
#[derive(Clone, Default)]
pub(super) struct CiphertextDigests(Vec<Arc<[Digest]>>);

impl CiphertextDigests {
    pub fn set_block(&mut self, index: u32, digests: &[Digest]) {
        if self.0.len() <= index as usize {
            self.0.resize(index as usize + 1, Arc::default());
        }
        self.0[index as usize] = digests.into();
    }
}

/// The hash of a shard's first accepted ciphertexts, in a round with several shards. That is most of the
/// work on its set, so it is done before the close.
#[derive(Clone, Default)]
pub(crate) struct HashedPrefix {
    pub bid_count: usize,
    hash: MultisetHash,
}

/// Lists the first `bid_count` accepted `outcomes`, each with its ciphertext's digest unless that is in `prefix`.
fn list_bids<'a>(
    outcomes: &'a OutcomeList,
    bid_count: usize,
    digests: &'a CiphertextDigests,
    prefix: &HashedPrefix,
) -> impl Iterator<Item = (&'a Outcome, Option<&'a Digest>)> {
    let accepted = outcomes.iter().filter(|outcome| outcome.refusal.is_none());
    let digests = digests.0.iter().flat_map(|block| &block[..]);
    let digests = (repeat_n(None, prefix.bid_count))
        .chain(digests.skip(prefix.bid_count).map(Some))
        .chain(repeat(None));
    accepted.take(bid_count).zip(digests)
}

/// Extends `prefix` to the first `bid_count` accepted `outcomes`, all of whose blocks are verified.
pub(super) fn extend_prefix(
    outcomes: &OutcomeList,
    bid_count: usize,
    digests: &CiphertextDigests,
    prefix: &HashedPrefix,
) -> HashedPrefix {
    let bids = list_bids(outcomes, bid_count, digests, prefix);
    let bids = Vec::from_iter(bids.filter_map(|(bid, digest)| Some((bid.lane, *digest?))));
    let hash_bids = |bids: &[(_, Digest)]| {
        let mut hash = MultisetHash::default();
        (bids.iter()).for_each(|(lane, digest)| hash.add_ciphertexts(*lane, &[*digest]));
        hash
    };
    let hash = (bids.par_chunks(BIDS_PER_TASK).map(hash_bids))
        .reduce(MultisetHash::default, |left, right| left.merge(&right));
    HashedPrefix {
        bid_count,
        hash: hash.merge(&prefix.hash),
    }
}

/// Returns the set of the first `bid_count` accepted `outcomes`, all of whose blocks are verified.
pub(super) fn build_shard_set(
    round: &VerifiedRound,
    outcomes: &OutcomeList,
    bid_count: usize,
    digests: &CiphertextDigests,
    prefix: &HashedPrefix,
) -> ShardSet {
    let list_bids = || list_bids(outcomes, bid_count, digests, prefix);
    let mut bid_counts = vec![0; round.manifest().lanes.len()];
    list_bids().for_each(|(bid, _)| bid_counts[bid.lane.0 as usize] += 1);
    let mut lanes = Vec::from_iter(bid_counts.into_iter().map(Vec::with_capacity));
    list_bids().for_each(|bid| lanes[bid.0.lane.0 as usize].push(bid));
    // A loop that only copies waits for many cache misses at once.
    let copy_lane = |bids: Vec<(&Outcome, Option<&Digest>)>| LaneBids {
        ids: bids.iter().map(|(bid, _)| bid.id).collect(),
        ciphertexts: bids.iter().filter_map(|bid| bid.1.copied()).collect(),
    };
    ShardSet::new(round, lanes.into_par_iter().map(copy_lane)).with_ciphertexts(&prefix.hash)
}

#[cfg(test)]
mod tests {
    use tally_protocol::{ClosedSet, ClosedSetBuilder, LaneIndex};

    use super::*;
    use crate::certified_outcomes::create_outcomes;
    use crate::harness::{Harness, create_digest};
    use crate::{Limits, StoredState};

    #[test]
    fn set_has_the_first_accepted_bids_whatever_the_order_of_verification() {
        const BID_COUNT: usize = 100;
        let round = Harness::new(Limits::default(), StoredState::default()).create_round();
        let lane_count = round.manifest().lanes.len();
        let (mut outcomes, mut ciphertexts) = (OutcomeList::default(), Vec::new());
        let mut expected = ClosedSetBuilder::new(lane_count);
        for (outcome, number) in create_outcomes(2 * BID_COUNT).into_iter().zip(0..) {
            let lane = LaneIndex(number * 5 % lane_count as u32);
            outcomes.push(Outcome { lane, ..outcome });
            if outcome.refusal.is_none() && ciphertexts.len() < BID_COUNT {
                ciphertexts.push(create_digest(number));
                expected.add_bid(lane, &outcome.id);
                expected.add_ciphertext(lane, create_digest(number));
            }
        }
        let mut digests = CiphertextDigests::default();
        digests.set_block(2, &ciphertexts[30..]);
        digests.set_block(0, &ciphertexts[..30]);
        let set = build_shard_set(
            &round,
            &outcomes,
            BID_COUNT,
            &digests,
            &HashedPrefix::default(),
        );
        assert_eq!(
            ClosedSet::merge(&round, &[set]),
            Some(expected.build(&round))
        );
    }
}

//! Builds the closed set in a job, from the outcomes and the digests of the ciphertexts.

use std::sync::Arc;

use rayon::prelude::*;
use tally_protocol::{Digest, LaneBids, Outcome, ShardSet, VerifiedRound};

use super::outcome_list::OutcomeList;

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

/// Returns the set of the first `bid_count` accepted `outcomes`, all of whose blocks are verified.
pub(super) fn build_shard_set(
    round: &VerifiedRound,
    outcomes: &OutcomeList,
    bid_count: usize,
    digests: &CiphertextDigests,
) -> ShardSet {
    let accepted = || (outcomes.iter().filter(|outcome| outcome.refusal.is_none())).take(bid_count);
    let mut bid_counts = vec![0; round.manifest().lanes.len()];
    accepted().for_each(|bid| bid_counts[bid.lane.0 as usize] += 1);
    let mut lanes = Vec::from_iter(bid_counts.into_iter().map(Vec::with_capacity));
    let mut digests = digests.0.iter().flat_map(|block| &block[..]);
    accepted().for_each(|bid| lanes[bid.lane.0 as usize].push((bid, digests.next())));
    // A loop that only copies waits for many cache misses at once.
    let copy_lane = |bids: Vec<(&Outcome, Option<&Digest>)>| LaneBids {
        ids: bids.iter().map(|(bid, _)| bid.id).collect(),
        ciphertexts: bids.iter().filter_map(|bid| bid.1.copied()).collect(),
    };
    ShardSet::new(round, lanes.into_par_iter().map(copy_lane))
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
                expected.add_ciphertext(lane, outcome.carrier, create_digest(number));
            }
        }
        let mut digests = CiphertextDigests::default();
        digests.set_block(2, &ciphertexts[30..]);
        digests.set_block(0, &ciphertexts[..30]);
        let set = build_shard_set(&round, &outcomes, BID_COUNT, &digests);
        assert_eq!(
            ClosedSet::merge(&round, &[set]),
            Some(expected.build(&round))
        );
    }
}

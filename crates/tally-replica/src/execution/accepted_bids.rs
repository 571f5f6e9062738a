//! What a job needs of the bids that a shard has accepted so far.

use std::sync::{Arc, OnceLock};

use tally_crypto::PointBatch;
use tally_crypto::bid::LaneTotal;
use tally_protocol::{ClosedSet, LaneIndex, ShardSet, VerifiedRound};

use super::closed_set::{CiphertextDigests, HashedPrefix, build_shard_set, extend_prefix};
use super::outcome_list::OutcomeList;
use super::{TotalError, Totals};
use crate::BatchSource;
use crate::summary::AcceptedSet;

/// The first `bid_count` accepted `outcomes`. The total of a lane also has any bid that it accepts later.
pub(crate) struct AcceptedBids {
    pub(super) outcomes: OutcomeList,
    pub(super) bid_count: usize,
    pub(super) digests: CiphertextDigests,
    pub(super) totals: Arc<Totals>,
    /// The total of each lane when it was first summed.
    pub(super) summed_totals: Vec<OnceLock<Arc<LaneTotal>>>,
}

impl AcceptedBids {
    /// Returns this shard's contribution to the closed set.
    pub fn build_shard_set(&self, round: &VerifiedRound, prefix: &HashedPrefix) -> ShardSet {
        build_shard_set(round, &self.outcomes, self.bid_count, &self.digests, prefix)
    }

    /// Extends `prefix` to all of these bids.
    pub fn extend_prefix(&self, prefix: &HashedPrefix) -> HashedPrefix {
        extend_prefix(&self.outcomes, self.bid_count, &self.digests, prefix)
    }
}

impl AcceptedSet for AcceptedBids {
    fn build_set(&self, round: &VerifiedRound) -> Option<ClosedSet> {
        ClosedSet::merge(
            round,
            &[self.build_shard_set(round, &HashedPrefix::default())],
        )
    }

    fn sum_bases(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
        source: &dyn BatchSource,
    ) -> Result<PointBatch, TotalError> {
        let mut bases = round.encryption_key().get_backend().create_identities(0);
        for lane in lanes {
            let total = self.totals.reconcile(*lane, source)?;
            bases.append(&(self.summed_totals[lane.0 as usize].get_or_init(|| total)).get_base());
        }
        Ok(bases)
    }

    fn sum_elements(&self, round: &VerifiedRound, lanes: &[LaneIndex]) -> PointBatch {
        let get_elements = |lane: &LaneIndex| {
            let total = self.summed_totals[lane.0 as usize].get();
            total.expect("the bases are summed first").get_elements()
        };
        (round.encryption_key().get_backend()).concatenate(lanes.iter().map(get_elements))
    }
}

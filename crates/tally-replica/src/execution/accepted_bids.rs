//! What a job needs of the bids that a shard has accepted so far.

use std::sync::Arc;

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

    fn sum_lane(
        &self,
        _: &VerifiedRound,
        lane: LaneIndex,
        source: &dyn BatchSource,
    ) -> Result<Vec<u8>, TotalError> {
        self.totals.reconcile(lane, source)
    }
}

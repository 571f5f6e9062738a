//! What a job needs of the bids that a shard has accepted so far.

use std::sync::Arc;

use tally_protocol::{ClosedSet, LaneIndex, ShardSet, VerifiedRound};

use super::closed_set::{CiphertextDigests, build_shard_set};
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
    pub fn build_shard_set(&self, round: &VerifiedRound) -> ShardSet {
        build_shard_set(round, &self.outcomes, self.bid_count, &self.digests)
    }
}

impl AcceptedSet for AcceptedBids {
    fn build_set(&self, round: &VerifiedRound) -> Option<ClosedSet> {
        ClosedSet::merge(round, &[self.build_shard_set(round)])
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

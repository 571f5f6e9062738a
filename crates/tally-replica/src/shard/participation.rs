//! Counts who has bid and claimed, for the exchange.

use tally_protocol::api::participation::{BidCounts, Participation};
use tally_protocol::{LaneResult, Manifest};

use super::Shard;

impl Shard {
    /// Counts the accepted items so far, in one pass over them for each [`BidCounts`].
    pub fn count_participation(
        &self,
        manifest: &Manifest,
        results: Option<&[LaneResult]>,
    ) -> Participation {
        let outcomes = &self.execution.outcomes;
        let count_unclaimed = |results: &[LaneResult]| {
            let bids = outcomes.bids.list_items().filter(|&(carrier, lane)| {
                results[lane.0 as usize].clearing_step.is_some()
                    && outcomes.claims.find_on_lane(carrier, lane).is_none()
            });
            BidCounts::count(manifest, bids)
        };
        Participation {
            accepted: BidCounts::count(manifest, outcomes.bids.list_items()),
            unclaimed: results.map(count_unclaimed),
        }
    }
}

//! Finds the duplicates that an entry node omits (replication.md, section 2.1).
//!
//! The log shows a duplicate only once it has decided the first bid, which a flood delays. So a bid
//! that this node has published takes its lane at once.

use std::collections::HashMap;

use tally_protocol::{CarrierIndex, ItemId, LaneIndex};

use super::Environment;
use super::screening::LogStatus;

#[derive(Default)]
pub(super) struct Duplicates {
    /// The first valid bid of each carrier and lane that this node has published.
    first_bids: HashMap<(CarrierIndex, LaneIndex), ItemId>,
    /// The duplicates of each carrier that this node has left to the log.
    published_counts: HashMap<CarrierIndex, u32>,
}

impl Duplicates {
    pub fn add_published(&mut self, carrier: CarrierIndex, lane: LaneIndex, id: ItemId) {
        self.first_bids.entry((carrier, lane)).or_insert(id);
    }

    /// Returns whether a bid of `carrier` other than `id` is to count on `lane`.
    pub fn is_duplicate(
        &self,
        environment: &Environment,
        carrier: CarrierIndex,
        lane: LaneIndex,
        id: &ItemId,
    ) -> bool {
        let accepted = &environment.execution.outcomes.bids;
        (self.first_bids.get(&(carrier, lane))).is_some_and(|first| first != id)
            || accepted.find_on_lane(carrier, lane).is_some()
    }

    /// Decides how bid `id` is screened. A carrier's first duplicates go to the log, for a receipt.
    pub fn classify_bid(
        &mut self,
        environment: &Environment,
        carrier: CarrierIndex,
        lane: LaneIndex,
        id: &ItemId,
    ) -> LogStatus {
        let outcomes = &environment.execution.outcomes;
        if outcomes.find(id).is_some() {
            return LogStatus::Decided;
        }
        if self.is_duplicate(environment, carrier, lane, id) {
            let count = self.published_counts.entry(carrier).or_default();
            let limit = environment.context.limits().carrier_logged_refusals;
            if outcomes.get_refused_count(carrier).max(*count) >= limit {
                return LogStatus::Duplicate;
            }
            *count += 1;
        }
        LogStatus::Undecided
    }
}

//! Finds the duplicates that an entry node omits (replication.md, section 2.1).
//!
//! The log shows a duplicate only once it has decided the first bid, which a flood delays. So a bid
//! that this node has published takes its lane at once.

use std::collections::HashMap;
use std::time::Duration;

use tally_protocol::{CarrierIndex, ItemId, LaneIndex};

use super::Environment;
use super::screening::LogStatus;

/// This node leaves one duplicate to the log in this time, and saves up for [`MAX_SAVED_TIME`]. Hundreds
/// of carriers could otherwise each spend their allowance at every node before the log has counted it.
const LOGGED_DUPLICATE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SAVED_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Duplicates {
    /// The first valid bid of each carrier and lane that this node has published.
    first_bids: HashMap<(CarrierIndex, LaneIndex), ItemId>,
    /// The duplicates of each carrier that this node has left to the log.
    published_counts: HashMap<CarrierIndex, u32>,
    /// A virtual clock that each of those advances.
    virtual_time: Duration,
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
            let now = environment.context.now.monotonic;
            if outcomes.get_refused_count(carrier).max(*count) >= limit
                || self.virtual_time >= now + MAX_SAVED_TIME
            {
                return LogStatus::Duplicate;
            }
            *count += 1;
            self.virtual_time = self.virtual_time.max(now) + LOGGED_DUPLICATE_INTERVAL;
        }
        LogStatus::Undecided
    }
}

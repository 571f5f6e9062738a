//! Whether this node serves clients, and which carriers it has turned away (replication.md, section 5.3).

use std::collections::BTreeSet;
use std::time::Duration;

use tally_protocol::CarrierIndex;
use tally_protocol::api::ErrorCode;

/// A node does not serve clients for this long after it has declined a submission for its capacity.
const DECLINE_PERIOD: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct Service {
    /// See [`Event::ApiStalled`](crate::Event::ApiStalled).
    pub is_api_stalled: bool,
    declining_until: Duration,
    turned_away: BTreeSet<CarrierIndex>,
}

impl Service {
    pub fn is_serving(&self, now: Duration) -> bool {
        !self.is_api_stalled && now >= self.declining_until
    }

    /// The number of carriers whose last submission of bids came too late or found no capacity.
    pub fn turned_away_count(&self) -> usize {
        self.turned_away.len()
    }

    /// Notes that a submission of bids was admitted, or declined with `error`. A carrier's own quota
    /// says nothing about the node.
    pub(super) fn record_submission(
        &mut self,
        now: Duration,
        carrier: CarrierIndex,
        error: Option<ErrorCode>,
    ) {
        match error {
            Some(ErrorCode::Overloaded | ErrorCode::Closing) => {
                _ = self.turned_away.insert(carrier)
            }
            Some(_) => {}
            None => _ = self.turned_away.remove(&carrier),
        }
        if error == Some(ErrorCode::Overloaded) {
            self.declining_until = now + DECLINE_PERIOD;
        }
    }
}

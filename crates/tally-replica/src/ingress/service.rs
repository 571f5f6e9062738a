//! Whether this node serves clients, and which carriers it has turned away (replication.md, section 5.3).

use std::collections::BTreeSet;
use std::time::Duration;

use tally_protocol::CarrierIndex;
use tally_protocol::api::ErrorCode;

use crate::close_view::{CloseView, ServiceView};

/// A submission that was declined for capacity, or that has waited this long, counts for this long.
const SERVICE_WINDOW: Duration = Duration::from_millis(600);
/// An upload is lost by this node's fault if it would otherwise have arrived this long before the deadline.
const LOSS_MARGIN: Duration = Duration::from_secs(1);
/// The number of carriers with such an upload at which the node is overrun.
const OVERRUN_CARRIER_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Service {
    /// See [`Event::ApiStalled`](crate::Event::ApiStalled).
    pub is_api_stalled: bool,
    declining_until: Duration,
    behind_until: Duration,
    turned_away: BTreeSet<CarrierIndex>,
    /// The carriers whose uploads this node's delay has made miss the current deadline.
    delayed_carriers: BTreeSet<CarrierIndex>,
}

impl Service {
    /// Forgets the delayed uploads if an extension has reopened the admission in the current view `close`.
    pub fn follow_close(&mut self, close: &CloseView) {
        if close.admission.is_some() {
            self.delayed_carriers.clear();
        }
    }

    pub fn get_view(&self, close: &CloseView) -> ServiceView {
        ServiceView {
            is_serving: !self.is_api_stalled && close.now >= self.declining_until,
            is_behind: self.is_api_stalled || close.now < self.behind_until,
            is_overrun: self.delayed_carriers.len() >= OVERRUN_CARRIER_COUNT,
        }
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
            self.declining_until = now + SERVICE_WINDOW;
        }
    }

    /// Notes a new submission of bids that a prompt node would have handled at the monotonic time `due_at`.
    /// `close` has the admission at its arrival.
    pub(super) fn record_delay(
        &mut self,
        close: &CloseView,
        grace: Duration,
        carrier: CarrierIndex,
        due_at: Duration,
    ) {
        if close.now >= due_at + SERVICE_WINDOW {
            self.behind_until = close.now + SERVICE_WINDOW;
        }
        // From the expiry on, no announcement is in time.
        let is_lost = close.admission.is_none() || close.now >= close.expiry;
        if is_lost && due_at + LOSS_MARGIN + grace <= close.expiry {
            self.delayed_carriers.insert(carrier);
        }
    }
}

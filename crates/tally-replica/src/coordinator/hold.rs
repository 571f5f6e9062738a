//! Holds the round after an outage, and decides when a deadline is final (replication.md, section 5.3).

use std::time::Duration;

use tally_protocol::{RecordBody, Timestamp};

use crate::context::Context;
use crate::ledger::Ledger;
use crate::seam::{CloseReport, Outage};

/// Whether an outage delays the seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Hold {
    /// It is not known yet whether there was an outage.
    Undecided,
    /// There was one. The seal waits for this much more time with a quorum.
    Held { remaining: Duration },
    /// There was none, or the hold has ended.
    #[default]
    Released,
}

#[derive(Default)]
pub(super) struct HoldTimer {
    hold: Hold,
    /// The close whose `HoldExpired` this node has published in this run.
    expired_close: Option<Timestamp>,
}

impl HoldTimer {
    pub fn hold(&self) -> Hold {
        self.hold
    }

    /// Follows the shard's `report`, and publishes `HoldExpired` when the hold has lasted its period.
    pub fn update_hold(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        report: Option<&CloseReport>,
    ) {
        let previous = std::mem::take(&mut self.hold);
        let Some(report) = report else { return };
        if report.outage == Outage::Undecided {
            self.hold = Hold::Undecided;
        } else if let Some(terms) = &ledger.terms
            && report.outage == Outage::Confirmed
            && ledger.ballot.is_held()
        {
            let period = Duration::from_millis(terms.manifest.outage_hold_ms);
            let remaining = period.saturating_sub(report.quorum_uptime);
            self.hold = Hold::Held { remaining };
            if !matches!(previous, Hold::Held { .. }) {
                tracing::warn!(round = %context.round, ?remaining, "an outage at the close holds the result");
            }
            let close_time = report.deadline.time;
            if remaining.is_zero() && self.expired_close.replace(close_time) != Some(close_time) {
                context.publish_record(RecordBody::HoldExpired { close_time });
            }
        }
    }
}

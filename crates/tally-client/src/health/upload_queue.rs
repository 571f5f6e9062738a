//! The order in which the transfers of one carrier use its uplink.
//!
//! Transfers that shared the uplink would all end together, perhaps after the deadline. An entry is a
//! lease, since a caller can drop a transfer at any time.

use std::collections::BTreeMap;
use std::time::Duration;

/// A transfer that uploads is polled at each heartbeat of its node.
const LEASE_DURATION: Duration = Duration::from_secs(1);

/// Identifies a transfer. An earlier one has a lower value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Debug, Default)]
pub(crate) struct UploadQueue {
    ticket_count: u64,
    /// When the lease of each transfer ends.
    leases: BTreeMap<Ticket, Duration>,
}

impl UploadQueue {
    pub fn create_ticket(&mut self) -> Ticket {
        self.ticket_count += 1;
        Ticket(self.ticket_count)
    }

    /// Returns whether a transfer before `ticket` needs the uplink.
    pub fn has_earlier_lease(&self, now: Duration, ticket: Ticket) -> bool {
        self.leases.range(..ticket).any(|(_, end)| now < *end)
    }

    /// Renews the lease of `ticket` if its transfer `needs_uplink`, and otherwise ends it.
    pub fn update_lease(&mut self, now: Duration, ticket: Ticket, needs_uplink: bool) {
        self.leases
            .retain(|other, end| *other != ticket && now < *end);
        if needs_uplink {
            self.leases.insert(ticket, now + LEASE_DURATION);
        }
    }
}

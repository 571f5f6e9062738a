//! The order in which the transfers of one carrier use its uplink (journal/broker-queue.md).
//!
//! Transfers that shared the uplink would all end together, perhaps after the deadline. An entry is a
//! lease, since a caller can drop a transfer at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::SUBMISSION_SIZE;

/// A transfer that uploads is polled at each heartbeat of its node.
const LEASE_DURATION: Duration = Duration::from_secs(1);
/// A transfer starts once the earlier ones need the uplink for at most this time and three reply times.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// The same in bytes, until the rate of the uplink is known.
const INITIAL_BACKLOG_SIZE: usize = 8 * SUBMISSION_SIZE;

/// Identifies a transfer. An earlier one has a lower value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Debug, Default)]
pub(crate) struct UploadQueue {
    ticket_count: u64,
    /// When the lease of each transfer ends, and its bytes that are queued or unacknowledged.
    leases: BTreeMap<Ticket, (Duration, usize)>,
    /// The bytes of all transfers that nodes have acknowledged.
    pub acknowledged_size: usize,
    /// The decaying sums of the samples' bytes and durations.
    rate: Option<(usize, Duration)>,
    /// The shortest time to a first heartbeat since the queue was empty. It includes a busy node's delay.
    reply_time: Option<Duration>,
}

impl UploadQueue {
    pub fn create_ticket(&mut self) -> Ticket {
        self.ticket_count += 1;
        Ticket(self.ticket_count)
    }

    /// Returns whether the transfers before `ticket` fill the uplink. If the deadline `is_near`, short
    /// ones do not wait for the first sample of its rate.
    pub fn is_full(&self, now: Duration, ticket: Ticket, is_near: bool) -> bool {
        let leases = (self.leases.range(..ticket)).filter(|(_, (end, _))| now < *end);
        let mut sizes = leases.map(|(_, (_, size))| *size);
        match self.rate {
            Some((size, duration)) => {
                let backlog = MAX_BACKLOG + 3 * self.reply_time.unwrap_or_default();
                sizes.sum::<usize>() as f64 > size as f64 * backlog.div_duration_f64(duration)
            }
            None if is_near => sizes.any(|size| size > INITIAL_BACKLOG_SIZE),
            None => sizes.sum::<usize>() > INITIAL_BACKLOG_SIZE,
        }
    }

    /// Notes an upload whose first heartbeat took `reply_time`, and whose acknowledgement took `duration`
    /// more. A busy node delays both alike. `old_size` is [`Self::acknowledged_size`] at that heartbeat.
    pub fn add_sample(&mut self, reply_time: Duration, old_size: usize, duration: Duration) {
        self.reply_time = Some(
            self.reply_time
                .map_or(reply_time, |time| time.min(reply_time)),
        );
        let (size_sum, duration_sum) = self.rate.unwrap_or_default();
        self.rate = Some((
            size_sum / 4 * 3 + (self.acknowledged_size - old_size),
            duration_sum / 4 * 3 + duration,
        ));
    }

    /// Renews the lease of `ticket` for `size` bytes, or ends it if that is 0.
    pub fn update_lease(&mut self, now: Duration, ticket: Ticket, size: usize) {
        (self.leases).retain(|other, (end, _)| *other != ticket && now < *end);
        if size > 0 {
            self.leases.insert(ticket, (now + LEASE_DURATION, size));
        } else if self.leases.is_empty() {
            self.reply_time = None;
        }
    }
}

//! Slows a client whose requests time out at more nodes than can be down.
//!
//! The cause is then its own link or an overload. Every request to a further node is a handshake, so
//! a crowd that kept trying all nodes would sustain that overload (journal/crowd.md). Uploads are
//! never paced: they have a deadline, and a budget of their own.

use std::time::Duration;

use super::HealthTable;

/// The interval between requests doubles from this value with each further timeout.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DOUBLING_COUNT: usize = 6;

#[derive(Debug, Default)]
pub(super) struct Pacing {
    /// A timeout adds one, and a reply halves it.
    timeout_count: usize,
    next_request_at: Duration,
}

impl HealthTable {
    fn get_first_paced_count(&self) -> usize {
        self.committee.node_count() - self.committee.threshold() + 1
    }

    pub(super) fn count_timeout(&mut self) {
        let limit = self.get_first_paced_count() + MAX_DOUBLING_COUNT;
        self.pacing.timeout_count = limit.min(self.pacing.timeout_count + 1);
    }

    pub(super) fn count_reply(&mut self) {
        self.pacing.timeout_count /= 2;
    }

    /// Takes the permission for one request other than an upload, or returns when there is one.
    pub fn take_request_permit(&mut self, now: Duration) -> Result<(), Duration> {
        let first_paced_count = self.get_first_paced_count();
        let Some(exponent) = self.pacing.timeout_count.checked_sub(first_paced_count) else {
            return Ok(());
        };
        if now < self.pacing.next_request_at {
            return Err(self.pacing.next_request_at);
        }
        self.pacing.next_request_at = now + self.add_jitter(MIN_INTERVAL * (1 << exponent));
        Ok(())
    }
}

//! How long submissions wait for their receipts at this node.
//!
//! A stalled leader or one slow signer delays every receipt without any backlog here. Clients that
//! could not see that would all send their bids again (journal/crowd.md).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A submission that never gets a receipt stops counting at this age.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// A receipt that comes sooner was already known, and says nothing about earlier submissions.
const MIN_DELAY: Duration = Duration::from_millis(20);

/// The arrival times of the waiting submissions that no later one has overtaken.
#[derive(Default)]
pub(super) struct ReceiptDelay(Mutex<BTreeSet<Instant>>);

impl ReceiptDelay {
    pub fn add_submission(&self, now: Instant) {
        // This drops the expired entries, even if nobody asks for a status.
        self.get_delay(now);
        self.0.lock().insert(now);
    }

    /// Records that the submission of `arrived_at` was answered without waiting for the committee.
    pub fn remove_submission(&self, arrived_at: Instant) {
        self.0.lock().remove(&arrived_at);
    }

    /// Records a receipt for the submission of `arrived_at`. An earlier one that still waits does so
    /// for a reason of its own, such as its carrier's turn.
    pub fn record_receipt(&self, now: Instant, arrived_at: Instant) {
        if now < arrived_at + MIN_DELAY {
            return self.remove_submission(arrived_at);
        }
        self.0.lock().retain(|time| *time > arrived_at);
    }

    pub fn get_delay(&self, now: Instant) -> Duration {
        let mut times = self.0.lock();
        while times.first().is_some_and(|time| now > *time + MAX_DELAY) {
            times.pop_first();
        }
        times.first().map_or(Duration::ZERO, |time| now - *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_age_of_the_oldest_submission_that_was_not_overtaken() {
        let (delay, start) = (ReceiptDelay::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        (0..5).for_each(|seconds| delay.add_submission(get_time(seconds)));
        delay.record_receipt(get_time(4), get_time(4));
        assert_eq!(delay.get_delay(get_time(5)).as_secs(), 5);
        delay.record_receipt(get_time(5), get_time(1));
        assert_eq!(delay.get_delay(get_time(5)).as_secs(), 3);
        delay.remove_submission(get_time(2));
        assert_eq!(delay.get_delay(get_time(13)).as_secs(), 10);
        assert_eq!(delay.get_delay(get_time(14)), Duration::ZERO);
    }
}

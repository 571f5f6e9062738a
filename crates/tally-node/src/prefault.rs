//! Faults in the heap that a closing burst will need (`journal/last-second-burst.md`).
//!
//! A burst fills the queues and caches within a second. In a virtual machine, the first touch of those
//! pages takes a third of the time of the threads that admit bids.

use std::time::Duration;

use tally_protocol::Timestamp;

/// How long before the close the pages are touched. The allocator keeps free pages for 30 s.
const LEAD: Duration = Duration::from_secs(20);
/// A carrier's connection and its bids, at one of several nodes.
const SIZE_PER_CARRIER: usize = 16 << 10;
/// The screening queue, the caches of batches and the connections.
const MAX_SIZE: usize = 320 << 20;
/// About the size of a batch.
const BLOCK_SIZE: usize = 256 << 10;

/// Returns whether `now` is in the last seconds before `close`, in which the heap keeps its free pages.
pub(crate) fn is_burst_period(now: Timestamp, close: Timestamp) -> bool {
    now < close && close <= now + LEAD
}

/// Decides when to fault in how much.
#[derive(Default)]
pub(crate) struct PrefaultSchedule {
    prepared_close: Option<Timestamp>,
}

impl PrefaultSchedule {
    /// Returns the number of blocks for [`touch_blocks`], once for each `close` that is near.
    pub fn take_block_count(
        &mut self,
        now: Timestamp,
        close: Timestamp,
        carrier_count: usize,
    ) -> Option<usize> {
        let is_due =
            is_burst_period(now, close) && self.prepared_close.replace(close) != Some(close);
        let block_count = MAX_SIZE.min(SIZE_PER_CARRIER * carrier_count) / BLOCK_SIZE;
        (is_due && block_count > 0).then_some(block_count)
    }
}

/// Writes `block_count` blocks, and returns them to the allocator.
pub(crate) fn touch_blocks(block_count: usize) {
    let blocks = Vec::from_iter((0..block_count).map(|_| vec![1_u8; BLOCK_SIZE]));
    drop(std::hint::black_box(blocks));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heap_is_faulted_in_once_for_each_close_in_proportion_to_the_roster() {
        let mut schedule = PrefaultSchedule::default();
        let mut take = |now_s: u64, close_s: u64, carrier_count| {
            let [now, close] = [now_s, close_s].map(|time_s| Timestamp(1_000 * time_s));
            schedule.take_block_count(now, close, carrier_count)
        };
        assert_eq!(
            [79, 80, 81].map(|now_s| take(now_s, 100, 1_600)),
            [None, Some(100), None]
        );
        assert_eq!(take(190, 200, 400_000), Some(MAX_SIZE / BLOCK_SIZE));
        assert_eq!([take(290, 300, 10), take(400, 400, 1_600)], [None, None]);
    }
}

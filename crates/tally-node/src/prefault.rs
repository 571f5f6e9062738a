//! Faults in the heap that a closing burst will need (`journal/last-second-burst.md`).
//!
//! A burst fills the queues and caches within a second. In a virtual machine, the first touch of those
//! pages takes a third of the time of the threads that admit bids.

use std::time::Duration;

use tally_protocol::Timestamp;

/// How long before the close the pages are touched. The allocator keeps free pages for 30 s. Earlier
/// bids use some up, and the second time replaces only those.
const LEADS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(6)];
/// A carrier's connection and its bids, at one of several nodes.
const SIZE_PER_CARRIER: usize = 28 << 10;
/// The screening queue, the caches of batches and the connections.
const MAX_SIZE: usize = 512 << 20;
/// The smallest page of the supported processors.
const PAGE_SIZE: usize = 4 << 10;
/// About the size of a batch.
const BLOCK_SIZE: usize = 256 << 10;

/// Returns whether `now` is in the last seconds before `close`, in which the heap keeps its free pages.
pub(crate) fn is_burst_period(now: Timestamp, close: Timestamp) -> bool {
    now < close && close <= now + LEADS[0]
}

/// Decides when to fault in how much.
#[derive(Default)]
pub(crate) struct PrefaultSchedule {
    /// The close, and the number of its leads that had begun.
    prepared: Option<(Timestamp, usize)>,
}

impl PrefaultSchedule {
    /// Returns the number of blocks for [`touch_blocks`], once for each lead of `close`.
    pub fn take_block_count(
        &mut self,
        now: Timestamp,
        close: Timestamp,
        carrier_count: usize,
    ) -> Option<usize> {
        let lead_count = LEADS.iter().filter(|lead| close <= now + **lead).count();
        let is_due = is_burst_period(now, close)
            && self.prepared.replace((close, lead_count)) != Some((close, lead_count));
        let block_count = MAX_SIZE.min(SIZE_PER_CARRIER * carrier_count) / BLOCK_SIZE;
        (is_due && block_count > 0).then_some(block_count)
    }
}

/// Writes a byte to each page of `block_count` blocks, and returns them to the allocator.
pub(crate) fn touch_blocks(block_count: usize) {
    let create_block = |_| {
        let mut block = Vec::<u8>::with_capacity(BLOCK_SIZE);
        let pages = block.spare_capacity_mut().iter_mut().step_by(PAGE_SIZE);
        pages.for_each(|byte| _ = byte.write(1));
        block
    };
    let blocks = Vec::from_iter((0..block_count).map(create_block));
    drop(std::hint::black_box(blocks));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heap_is_faulted_in_twice_for_each_close_in_proportion_to_the_roster() {
        let mut schedule = PrefaultSchedule::default();
        let mut take = |now_s: u64, close_s: u64, carrier_count| {
            let [now, close] = [now_s, close_s].map(|time_s| Timestamp(1_000 * time_s));
            schedule.take_block_count(now, close, carrier_count)
        };
        assert_eq!(
            [79, 80, 81, 94, 95].map(|now_s| take(now_s, 100, 1_600)),
            [None, Some(175), None, Some(175), None]
        );
        assert_eq!(take(190, 200, 400_000), Some(MAX_SIZE / BLOCK_SIZE));
        assert_eq!([take(290, 300, 9), take(400, 400, 1_600)], [None, None]);
    }
}

//! Estimates how long a batch that is published now waits for its receipts.
//!
//! Every node sees every batch and every outcome signature, so it knows how many items are on their
//! way through the committee, and how many leave each second. By Little's law the quotient is their
//! latency, whether links, disks or processors are the bottleneck, and it rises as soon as items enter.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::mempool::Mempool;

/// The period over which the throughput is measured.
const THROUGHPUT_WINDOW: Duration = Duration::from_secs(1);
/// The throughput that an idle committee is assumed to have, in items a second for each worker.
const MIN_THROUGHPUT_PER_WORKER: usize = 2_048;
/// Older items do not count: a batch may never be ordered, and a block may have no outcomes.
const MAX_ITEM_AGE: Duration = Duration::from_secs(5);

struct PendingBlock {
    height: u64,
    item_count: usize,
    ordered_at: Duration,
}

#[derive(Default)]
pub(super) struct CommitteeLoad {
    /// The latest [`Mempool::get_ordered_totals`] count.
    ordered_item_count: usize,
    /// The blocks whose outcomes a quorum has not signed.
    pending_blocks: VecDeque<PendingBlock>,
    /// When recent blocks were signed, and their numbers of items.
    signed_blocks: VecDeque<(Duration, usize)>,
}

impl CommitteeLoad {
    /// Takes the height and the number of items of the log, and the last height that a quorum has signed.
    pub fn update(
        &mut self,
        now: Duration,
        (height, item_count): (u64, usize),
        signed_height: u64,
    ) {
        let new_count = item_count - std::mem::replace(&mut self.ordered_item_count, item_count);
        if new_count > 0 {
            self.pending_blocks.push_back(PendingBlock {
                height,
                item_count: new_count,
                ordered_at: now,
            });
        }
        let is_signed = |block: &mut PendingBlock| block.height <= signed_height;
        while let Some(block) = self.pending_blocks.pop_front_if(is_signed) {
            self.signed_blocks.push_back((now, block.item_count));
        }
        (self.pending_blocks).retain(|block| now < block.ordered_at + MAX_ITEM_AGE);
        (self.signed_blocks).retain(|(time, _)| now < *time + THROUGHPUT_WINDOW);
    }

    /// Returns the estimate, or at least `max_latency` if it is higher than that.
    pub fn estimate_latency(
        &self,
        context: &Context,
        mempool: &Mempool,
        max_latency: Duration,
    ) -> Duration {
        let signed_count: usize = self.signed_blocks.iter().map(|(_, count)| count).sum();
        let throughput = signed_count.max(MIN_THROUGHPUT_PER_WORKER * context.worker_count());
        let item_time = THROUGHPUT_WINDOW / throughput as u32;
        let ordered_counts = self.pending_blocks.iter().map(|block| block.item_count);
        let since = context.now.monotonic.saturating_sub(MAX_ITEM_AGE);
        let mut latency = Duration::ZERO;
        for item_count in ordered_counts.chain(mempool.iterate_unordered_sizes(since)) {
            latency += item_time * item_count as u32;
            if latency >= max_latency {
                break;
            }
        }
        latency
    }
}

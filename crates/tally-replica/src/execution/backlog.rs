//! The blocks that have outcomes, and that this run has not verified.
//!
//! These are imported blocks, and restored ones whose bids are not in the snapshot of the totals.
//! Only a window of their batches is fetched at a time, so they never queue ahead of new batches.

use std::collections::VecDeque;

use super::scheduler::{Priority, Scheduler};
use super::verify::{Input, VerifiedBatch, Verifier};
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::mempool::Mempool;

/// The window takes no further block once it has two, and this many items for each worker. That covers
/// a sync and several requests to peers that lack a batch.
const WINDOW_ITEMS_PER_WORKER: usize = 8_192;

struct PendingBlock {
    /// Its index among the blocks with outcomes.
    index: u32,
    block: OrderedBlock,
    /// An estimate: repeated items have no outcome.
    item_count: usize,
}

#[derive(Default)]
pub(super) struct Backlog {
    blocks: VecDeque<PendingBlock>,
    item_count: usize,
    /// The number of leading `blocks` in the window, and of their items.
    window: (usize, usize),
}

impl Backlog {
    pub fn front(&self) -> Option<&OrderedBlock> {
        self.blocks.front().map(|pending| &pending.block)
    }

    pub fn item_count(&self) -> usize {
        self.item_count
    }

    pub fn push(&mut self, index: u32, outcome_count: usize, block: OrderedBlock) {
        let item_count = outcome_count.max(block.batches.len());
        self.item_count += item_count;
        self.blocks.push_back(PendingBlock {
            index,
            block,
            item_count,
        });
    }

    /// Takes further blocks into the window, and passes their batches to `scheduler`. Without
    /// `may_fetch` it stops at a block that lacks a batch.
    pub fn extend_window(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        scheduler: &mut Scheduler,
        verifier: &Verifier,
        may_fetch: bool,
    ) {
        let max_item_count = WINDOW_ITEMS_PER_WORKER * context.worker_count().max(2);
        while (self.window.0 < 2 || self.window.1 < max_item_count)
            && let Some(PendingBlock {
                block, item_count, ..
            }) = self.blocks.get(self.window.0)
            && verifier.can_verify(&block.batches[0])
            && (may_fetch || (block.batches.iter()).all(|id| mempool.is_synced(context, id)))
        {
            for id in &block.batches {
                mempool.require(context, *id);
                scheduler.set_priority(*id, Priority::Decided(block.height));
                if mempool.is_synced(context, id) {
                    scheduler.add_batch(context, Input::from_disk(*id));
                }
            }
            self.window = (self.window.0 + 1, self.window.1 + item_count);
        }
    }

    /// Returns the first block with its index and verdicts, once all of its batches are verified.
    pub fn take_verified(
        &mut self,
        context: &Context,
        scheduler: &mut Scheduler,
    ) -> Option<(u32, OrderedBlock, Vec<VerifiedBatch>)> {
        let block = self
            .front()
            .filter(|block| context.is_synced(block.ticket))?;
        let batches = scheduler.take_verified(&block.batches)?;
        let pending = self.blocks.pop_front()?;
        self.item_count -= pending.item_count;
        if let (block_count @ 1.., item_count) = self.window {
            self.window = (block_count - 1, item_count - pending.item_count);
        }
        Some((pending.index, pending.block, batches))
    }
}

//! Verifies the blocks that already have outcomes, with the workers that new bids leave idle.
//!
//! These are imported blocks, and restored ones whose bids are not in the snapshot of the totals.
//! Only a window of their batches is fetched at a time, so they never queue ahead of new batches.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use super::ExecutionOutput;
use super::scheduler::JOB_SIZE;
use super::verify::{Input, VerifiedBatch, Verifier};
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::{Batch, BatchId};

/// The window takes no further block once it has this many items. At the rate at which two cores
/// verify, it covers a sync and several requests to peers that lack a batch.
const WINDOW_ITEM_COUNT: usize = 16_384;
/// About the size of a window of valid bids. Batches beyond it are read back from disk.
const MAX_CACHED_BYTES: usize = 64 << 20;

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
    /// The batches of the window that no job has taken, each with its estimated item count.
    waiting: Vec<(Input, usize)>,
    /// Whether no batch of `waiting` has been synced since the last search for one.
    is_starved: bool,
    verified: HashMap<BatchId, VerifiedBatch>,
    running_job_count: usize,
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

    /// Notes that ordered batch `id` has been synced. Its `content` saves a read from disk.
    pub fn handle_synced(&mut self, id: BatchId, content: Option<Arc<Batch>>) {
        let batches = self.waiting.iter().flat_map(|(input, _)| &input.batch);
        if batches.map(|batch| batch.bytes().len()).sum::<usize>() < MAX_CACHED_BYTES
            && let Some((input, _)) = self.waiting.iter_mut().find(|(input, _)| input.id == id)
        {
            input.batch = content;
        }
        self.is_starved = false;
    }

    /// Takes further blocks into the window. Without `may_fetch` it stops at one that lacks a batch.
    pub fn extend_window(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        verifier: &Verifier,
        may_fetch: bool,
    ) {
        while self.window.1 < WINDOW_ITEM_COUNT
            && let Some(PendingBlock {
                block, item_count, ..
            }) = self.blocks.get(self.window.0)
            && verifier.can_verify(&block.batches[0])
            && (may_fetch
                || block
                    .batches
                    .iter()
                    .all(|id| mempool.is_synced(context, id)))
        {
            for id in &block.batches {
                mempool.require(context, *id);
                self.waiting
                    .push((Input::from_disk(*id), item_count / block.batches.len()));
            }
            self.window = (self.window.0 + 1, self.window.1 + item_count);
            self.is_starved = false;
        }
    }

    /// Starts jobs until `max_job_count` of them are running.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        verifier: &Verifier,
        max_job_count: usize,
    ) {
        while !self.is_starved && self.running_job_count < max_job_count {
            let mut job_size = 0;
            let is_taken = |(Input { id, .. }, item_count): &mut (Input, usize)| {
                let is_taken = job_size < JOB_SIZE
                    && verifier.can_verify(id)
                    && mempool.is_synced(context, id);
                job_size += if is_taken { *item_count } else { 0 };
                is_taken
            };
            let inputs: Vec<_> = self
                .waiting
                .extract_if(.., is_taken)
                .map(|(input, _)| input)
                .collect();
            self.is_starved = inputs.is_empty();
            if !self.is_starved {
                self.running_job_count += 1;
                let verifier = verifier.clone();
                context.run_job("verify_backlog", move |source, rng| {
                    ExecutionOutput::BacklogVerdicts(verifier.verify(inputs, source, rng))
                });
            }
        }
    }

    /// Takes a job's output, and returns the batches that it could not verify.
    pub fn handle_verdicts(
        &mut self,
        verdicts: Vec<(BatchId, Option<VerifiedBatch>)>,
    ) -> Vec<BatchId> {
        let mut unverified = Vec::new();
        self.running_job_count -= 1;
        for (id, verified) in verdicts {
            if let Some(verified) = verified {
                self.verified.insert(id, verified);
            } else {
                unverified.push(id);
                self.waiting.insert(0, (Input::from_disk(id), 1));
                self.is_starved = false;
            }
        }
        unverified
    }

    /// Returns the first block with its index and verdicts, once all of its batches are verified.
    pub fn take_verified(
        &mut self,
        context: &Context,
    ) -> Option<(u32, OrderedBlock, Vec<VerifiedBatch>)> {
        let is_verified = |pending: &mut PendingBlock| {
            context.is_synced(pending.block.ticket)
                && pending
                    .block
                    .batches
                    .iter()
                    .all(|id| self.verified.contains_key(id))
        };
        let PendingBlock {
            index,
            block,
            item_count,
        } = self.blocks.pop_front_if(is_verified)?;
        self.item_count -= item_count;
        self.window = (self.window.0 - 1, self.window.1 - item_count);
        let batches = block
            .batches
            .iter()
            .filter_map(|id| self.verified.remove(id))
            .collect();
        Some((index, block, batches))
    }
}

//! Folds the accepted bids at their lanes' clearing steps, which is half the cost of a declaration.
//!
//! Each batch is read once: by the first declaration that needs it, or earlier by an idle worker.

use std::sync::{Arc, OnceLock};

use tally_crypto::bid::award::{Ciphertext, fold_bids};
use tally_protocol::{PublishedResult, VerifiedRound};

use super::{ExecutionOutput, JOB_SIZE};
use crate::context::Context;
use crate::{AcceptedItems, BatchId, BatchSource};

/// The accepted bids of one batch that are on cleared lanes.
#[derive(Clone)]
pub(super) struct FoldedBatch {
    /// The position of each unit's item, in ascending order.
    positions: Vec<u32>,
    ciphertexts: Vec<Ciphertext>,
}

impl FoldedBatch {
    /// Returns the folded bid of each unit of the item at `position`.
    pub fn list_units(&self, position: u32) -> impl Iterator<Item = Ciphertext> {
        let start = self.positions.partition_point(|other| *other < position);
        let units = self.positions[start..]
            .iter()
            .zip(&self.ciphertexts[start..]);
        units.map_while(move |(other, ciphertext)| (*other == position).then_some(*ciphertext))
    }
}

/// A cache of 68 bytes for each bid.
pub(super) struct FoldedBids {
    round: Arc<VerifiedRound>,
    result: Arc<PublishedResult>,
    batches: Vec<AcceptedItems>,
    /// One element for each of `batches`. The first job allocates them.
    ciphertexts: OnceLock<Vec<OnceLock<FoldedBatch>>>,
}

impl FoldedBids {
    pub fn new(
        round: Arc<VerifiedRound>,
        result: Arc<PublishedResult>,
        batches: Vec<AcceptedItems>,
    ) -> Self {
        Self {
            round,
            result,
            batches,
            ciphertexts: OnceLock::new(),
        }
    }

    /// Lists the batch index and the position of each accepted bid, in log order.
    pub fn list_positions(&self) -> impl Iterator<Item = (u32, u32)> {
        (0..)
            .zip(&self.batches)
            .flat_map(|(batch_index, (_, flags))| {
                let positions = (0..).zip(flags).filter(|(_, is_accepted)| **is_accepted);
                positions.map(move |(position, _)| (batch_index, position))
            })
    }

    /// Folds the batch at `index`, once. The error is the batch's id, if it is unreadable.
    pub fn load_batch(
        &self,
        index: usize,
        source: &dyn BatchSource,
    ) -> Result<&FoldedBatch, BatchId> {
        let (id, accepted_flags) = &self.batches[index];
        let create_cache = || vec![OnceLock::new(); self.batches.len()];
        let cached = &self.ciphertexts.get_or_init(create_cache)[index];
        if let Some(ciphertexts) = cached.get() {
            return Ok(ciphertexts);
        }
        let batch = source.read_batch(id).ok_or(*id)?;
        let (mut positions, mut bids, hints) = (Vec::new(), Vec::new(), batch.get_hints());
        for (position, (_, item)) in batch.items().enumerate() {
            if accepted_flags[position]
                && let Some(step) = self.result.lanes[item.lane.0 as usize].clearing_step
            {
                let mut hints = hints.get(position).copied().unwrap_or_default();
                for bid in item.bytes.chunks(self.round.layout().bid_size()) {
                    positions.push(position as u32);
                    // Only the first unit has hints.
                    bids.push((bid, std::mem::take(&mut hints), step));
                }
            }
        }
        let ciphertexts =
            fold_bids(self.round.encryption_key(), &bids).expect("an accepted bid is well-formed");
        positions.shrink_to_fit();
        Ok(cached.get_or_init(|| FoldedBatch {
            positions,
            ciphertexts,
        }))
    }
}

/// Fills [`FoldedBids`] in log order.
#[derive(Default)]
pub(super) struct FoldPrefetcher {
    next_index: usize,
    pub running_job_count: usize,
}

impl FoldPrefetcher {
    /// Starts jobs until `max_job_count` of them run.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        bids: &Arc<FoldedBids>,
        max_job_count: usize,
    ) {
        while self.running_job_count < max_job_count && self.next_index < bids.batches.len() {
            self.start_job(context, bids);
        }
    }

    fn start_job(&mut self, context: &mut Context, bids: &Arc<FoldedBids>) {
        let (start, mut item_count) = (self.next_index, 0);
        while item_count < JOB_SIZE
            && let Some((_, accepted_flags)) = bids.batches.get(self.next_index)
        {
            item_count += accepted_flags.len();
            self.next_index += 1;
        }
        self.running_job_count += 1;
        let (bids, indices) = (bids.clone(), start..self.next_index);
        context.run_job("fold_bids", move |source, _| {
            // A declaration that needs an unreadable batch has it fetched again.
            indices.for_each(|index| _ = bids.load_batch(index, source));
            ExecutionOutput::BidsFolded
        });
    }
}

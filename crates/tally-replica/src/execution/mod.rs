//! Verifies bids and claims, and executes them in log order.
//!
//! Only synced batches get here, and a block is executed only after its commit is synced. That is
//! why a receipt means that the bid is on its signers' disks.

mod outcomes;
mod receipts;
mod scheduler;
mod totals;
mod verify;

use std::collections::VecDeque;
use std::sync::Arc;

use tally_protocol::{
    ClosedSet, ClosedSetBuilder, ItemKind, NodeId, PublishedResult, Receipt, VerifiedRound,
};

use self::outcomes::Outcomes;
use self::receipts::Receipts;
use self::scheduler::Scheduler;
pub(crate) use self::totals::Totals;
pub(crate) use self::verify::VerifiedBatch;
use self::verify::Verifier;
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::{Batch, BatchId};

/// The number of hints that can wait for the sync of their batch.
const MAX_EARLY_HINTS: usize = 256;

#[derive(Default)]
pub(crate) struct Execution {
    scheduler: Scheduler,
    /// Present once bidding is open.
    state: Option<(Verifier, ClosedSetBuilder)>,
    /// The blocks that count and are not executed yet.
    blocks: VecDeque<OrderedBlock>,
    closed_kinds: Vec<ItemKind>,
    early_hints: VecDeque<(NodeId, BatchId, Vec<u32>)>,
    pub outcomes: Outcomes,
    pub receipts: Receipts,
}

impl Execution {
    pub fn backlog(&self) -> usize {
        self.scheduler.backlog()
    }

    /// Takes a synced batch. `content` is the batch and its sender, if it has just arrived.
    pub fn add_batch(
        &mut self,
        context: &Context,
        id: BatchId,
        content: Option<(Arc<Batch>, NodeId)>,
    ) {
        if self.scheduler.is_known(&id)
            || id
                .kind
                .is_some_and(|kind| !self.closed_kinds.contains(&kind))
        {
            self.scheduler.add_batch(context, id, content);
        }
        for (sender, _, suspects) in self
            .early_hints
            .iter()
            .filter(|(_, hinted_id, _)| *hinted_id == id)
        {
            self.scheduler.set_suspects(*sender, &id, suspects.clone());
        }
    }

    pub fn handle_suspects(&mut self, sender: NodeId, id: BatchId, mut suspects: Vec<u32>) {
        suspects.truncate(Batch::MAX_ITEMS);
        suspects.shrink_to_fit();
        if self.scheduler.is_known(&id) {
            self.scheduler.set_suspects(sender, &id, suspects);
        } else {
            self.early_hints.push_front((sender, id, suspects));
            self.early_hints.truncate(MAX_EARLY_HINTS);
        }
    }

    pub fn add_block(&mut self, context: &Context, mempool: &mut Mempool, block: OrderedBlock) {
        for id in &block.batches {
            mempool.require(context, *id);
            self.scheduler.mark_ordered(*id);
        }
        self.blocks.push_back(block);
    }

    /// Notes that every block with items of `kind` has been added, and returns whether that is new.
    pub fn close(&mut self, kind: ItemKind) -> bool {
        let is_new = !self.closed_kinds.contains(&kind);
        if is_new {
            self.closed_kinds.push(kind);
            self.scheduler.close(kind);
        }
        is_new
    }

    /// Returns whether every item of `kind` that will ever have an outcome has it.
    pub fn is_complete(&self, kind: ItemKind) -> bool {
        self.closed_kinds.contains(&kind)
            && self
                .blocks
                .front()
                .is_none_or(|block| block.batches[0].kind > Some(kind))
    }

    /// Returns whether no block waits for execution.
    pub fn is_caught_up(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Returns whether no block waits for execution, and no batch for a verification job.
    pub fn is_idle(&self) -> bool {
        self.blocks.is_empty() && self.backlog() == 0
    }

    /// Returns the set of the bids accepted so far, and the totals that they are added to.
    pub fn get_accepted_set(&self) -> Option<(ClosedSet, Arc<Totals>)> {
        let (verifier, builder) = self.state.as_ref()?;
        Some((builder.build(&verifier.round), verifier.totals.clone()))
    }

    /// Returns the receipt for the outcome at `index`, once a quorum has signed it.
    pub fn get_receipt(&mut self, context: &Context, index: u32) -> Option<Receipt> {
        self.receipts
            .get_receipt(context, &self.outcomes.list, index)
    }

    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        verdicts: Vec<(BatchId, Option<VerifiedBatch>)>,
    ) {
        for id in self.scheduler.handle_verdicts(context, verdicts) {
            mempool.handle_unreadable(context, id);
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        round: &Arc<VerifiedRound>,
        result: Option<&Arc<PublishedResult>>,
        may_verify: bool,
    ) {
        let (verifier, closed_set) = self.state.get_or_insert_with(|| {
            self.outcomes.reserve(round.manifest().carriers.len());
            let lane_count = round.manifest().lanes.len();
            let totals = Arc::new(Totals::new(round.encryption_key(), lane_count));
            (
                Verifier {
                    round: round.clone(),
                    totals,
                    result: None,
                },
                ClosedSetBuilder::new(lane_count),
            )
        });
        verifier.result = result.cloned();
        if may_verify {
            self.scheduler.start_jobs(context, verifier);
        }
        while let Some(block) = self.blocks.front()
            && context.is_synced(block.ticket)
            && let Some(kind) = block.batches[0].kind
            && let Some(batches) = self.scheduler.take_verified(&block.batches)
        {
            for batch in batches {
                self.outcomes.execute(batch, &verifier.totals, closed_set);
            }
            self.receipts
                .add_block(context, kind, block.height, &self.outcomes.list);
            self.blocks.pop_front();
        }
        self.receipts.advance(context);
    }
}

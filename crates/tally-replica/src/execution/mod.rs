//! Verifies bids and claims, and executes them in log order (`docs/spec/replication.md`, "Execution").
//!
//! A block gets its outcomes in one of three ways:
//!
//! | Way | When | The node signs them |
//! |---|---|---|
//! | Executed | Its batches are verified | At once |
//! | Restored | An earlier run stored them | At once, if that run had verified the block |
//! | Imported | A peer has their certificate first | Once the [`Backlog`] has verified the block |
//!
//! Only synced batches are verified, and a root is signed only after its commit is synced. That is
//! why a receipt means that the bid is on its signers' disks.

mod accepted_bids;
mod backlog;
#[cfg(test)]
mod benchmark;
mod closed_set;
mod declarations;
mod export;
mod folded_bids;
mod id_index;
mod import;
mod merger;
mod outcome_list;
mod outcomes;
mod receipts;
mod restore;
mod scheduler;
mod stored;
mod totals;
mod verdict;
mod verify;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Certificate, Digest, ItemKind, NodeId, Outcome, OutcomeRoot, PublishedResult, Receipt,
    ValidBid, VerifiedRound,
};

pub(crate) use self::accepted_bids::AcceptedBids;
use self::backlog::Backlog;
use self::closed_set::CiphertextDigests;
pub(crate) use self::closed_set::HashedPrefix;
pub(crate) use self::declarations::ClosedBids;
use self::export::Exporter;
use self::folded_bids::FoldPrefetcher;
use self::import::{CheckedBlock, Importer, WaitingBlocks};
pub use self::merger::{OutcomeMerger, OutcomeSummary};
use self::outcomes::{Outcomes, VerifiedBlock};
use self::receipts::Receipts;
use self::restore::{Restored, RestoredBlock, Snapshotter};
use self::scheduler::{Priority, Scheduler};
use self::stored::OutcomeRecord;
pub use self::stored::StoredOutcomes;
pub(crate) use self::totals::{TotalError, Totals};
pub(crate) use self::verdict::{Omission, Verdict};
pub(crate) use self::verify::Verdicts;
use self::verify::{Input, Verifier};
use crate::certified_outcomes::OutcomeTree;
use crate::consensus::OrderedBlock;
use crate::context::{Context, PATH_TARGET};
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::summary::ReadClaims;
use crate::timer::Timer;
use crate::{Action, Batch, BatchId, CacheWrite, CertifiedOutcomes};

/// A job takes no further batch once it has this many items.
const JOB_SIZE: usize = 256;

/// The batches of the next blocks that are fetched at once. Later blocks may yet be imported, and
/// fetching theirs would delay the batches that no quorum has verified.
const PREFETCHED_BATCH_COUNT: usize = 256;
/// Unordered batches are in the totals once they are verified, so a draft of the closed set has to read
/// and subtract each. A long split leaves thousands.
const MAX_IDLE_BATCH_COUNT: usize = 32;
/// How long no bid must have been accepted, after the close, before a draft starts.
const SETTLING_TIME: Duration = Duration::from_millis(250);
/// About 200 ms of verification.
const BUSY_ITEMS_PER_WORKER: usize = 1_024;
/// The outcomes after which one poll executes, imports or confirms no further block.
const MAX_OUTCOMES_PER_POLL: usize = 8192;

pub(crate) enum ExecutionOutput {
    Restored(Box<Restored>),
    Snapshot(Option<Bytes>),
    /// The stored certificate of each block index.
    Certificates(Vec<(u32, Option<Certificate<OutcomeRoot>>)>),
    /// The reply to a peer's request, with the index of its first block.
    Exported(NodeId, u32, Vec<CertifiedOutcomes>),
    /// The valid prefix of a peer's reply.
    Imported(NodeId, Vec<CheckedBlock>),
    BidsFolded,
}

#[derive(Default)]
pub(crate) struct Execution {
    scheduler: Scheduler,
    /// The bids of the own batches that are screened and not yet synced.
    screened_bids: BTreeMap<BatchId, Vec<ValidBid>>,
    /// The ids of the blocks that earlier runs committed, until the restore job takes them.
    stored_block_ids: Option<Vec<Digest>>,
    /// Present once bidding is open and the stored outcomes are restored.
    verifier: Option<Verifier>,
    ciphertexts: CiphertextDigests,
    /// The blocks that were added before `verifier`, each with its arrival.
    early_blocks: Vec<(OrderedBlock, Duration)>,
    /// The blocks with restored outcomes that the ledger has not added yet.
    restored_blocks: VecDeque<RestoredBlock>,
    /// The blocks that count and have no outcomes yet.
    blocks: WaitingBlocks,
    /// The number of leading `blocks` whose batches are being fetched, and of those batches.
    prefetched: (usize, usize),
    closed_kinds: Vec<ItemKind>,
    /// When a bid was last accepted.
    acceptance_time: Duration,
    backlog: Backlog,
    closed_bids: Option<Arc<ClosedBids>>,
    fold_prefetcher: FoldPrefetcher,
    /// The executed batches that are being fetched again.
    missing_batches: BTreeSet<BatchId>,
    snapshotter: Snapshotter,
    /// The height of a block whose verification contradicts its imported or restored outcomes.
    pub diverged_height: Option<u64>,
    pub importer: Importer,
    pub exporter: Exporter,
    pub outcomes: Outcomes,
    pub receipts: Receipts,
}

impl Execution {
    /// `stored_block_ids` are the ids of the committed blocks, from height 1.
    pub fn new(stored_block_ids: Vec<Digest>) -> Self {
        Self {
            stored_block_ids: Some(stored_block_ids),
            ..Self::default()
        }
    }

    /// The number of items without an outcome that wait for verification.
    pub fn backlog(&self) -> usize {
        self.scheduler.undecided_item_count()
    }

    /// Like [`Self::backlog`], with the items whose outcomes are imported or restored.
    pub fn unverified_count(&self) -> usize {
        self.backlog() + self.backlog.item_count()
    }

    /// Returns whether the workers would have enough to do until a batch that is requested now arrives.
    pub fn are_workers_busy(&self, context: &Context) -> bool {
        // Until the close, new bids must not wait for those that have outcomes.
        let is_result_waiting =
            self.closed_kinds.contains(&ItemKind::Bid) && !self.is_complete(ItemKind::Bid);
        let item_count = match is_result_waiting {
            true => self.scheduler.queued_item_count(),
            false => self.backlog(),
        };
        item_count > BUSY_ITEMS_PER_WORKER * context.worker_count()
    }

    /// Returns how long the oldest block without outcomes has waited at `now`.
    pub fn get_delay(&self, now: Duration) -> Duration {
        (self.early_blocks.first().or(self.blocks.front()))
            .map_or(Duration::ZERO, |(_, arrival)| now.saturating_sub(*arrival))
    }

    /// Notes that bids wait for screening in this poll, so that verification leaves the workers to it.
    pub fn yield_to_screening(&mut self, context: &Context) {
        self.scheduler.last_screening_wait = Some(context.now.monotonic);
    }

    /// Takes every bid of batch `id`, which is being stored, so that they are not verified again.
    pub fn add_screened_bids(&mut self, id: BatchId, bids: Vec<ValidBid>) {
        self.screened_bids.insert(id, bids);
    }

    /// Takes a synced batch. `content` is present if it has just arrived.
    pub fn add_batch(
        &mut self,
        context: &Context,
        mempool: &Mempool,
        id: BatchId,
        content: Option<Arc<Batch>>,
    ) {
        self.missing_batches.remove(&id);
        let screened_bids = self.screened_bids.remove(&id).unwrap_or_default();
        if self.scheduler.is_known(&id) || !mempool.availability.is_settled(&id) {
            let input = Input {
                id,
                batch: content,
                screened_bids,
            };
            self.scheduler.add_batch(context, input);
        }
    }

    pub fn add_block(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        block: OrderedBlock,
        arrival: Duration,
    ) {
        if self.verifier.is_none() {
            return self.early_blocks.push((block, arrival));
        }
        if let Some(restored) = self.restored_blocks.pop_front() {
            let is_stored = context.is_synced(block.ticket)
                && block
                    .batches
                    .iter()
                    .all(|id| mempool.is_synced(context, id));
            if is_stored && restored.is_verified {
                self.receipts.allow_signing(context, restored.index);
            }
            if !(is_stored && restored.is_summed) {
                self.backlog.push(
                    restored.index,
                    self.receipts.get_range(restored.index).len(),
                    block,
                );
            }
            return;
        }
        for id in &block.batches {
            self.scheduler.set_priority(*id, Priority::Ordered);
            if mempool.is_synced(context, id) {
                self.scheduler.add_batch(context, Input::from_disk(*id));
            }
        }
        self.blocks.push_back((block, arrival));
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

    /// Returns whether every item of `kind` that will ever have an outcome has it, and this node has
    /// verified them all.
    pub fn is_complete(&self, kind: ItemKind) -> bool {
        self.closed_kinds.contains(&kind)
            && self.has_verified_outcomes(kind)
            && self
                .blocks
                .front()
                .is_none_or(|(block, _)| block.batches[0].kind > Some(kind))
    }

    /// Returns whether both sets are closed, and every block of them is executed and certified.
    pub fn has_every_receipt(&self) -> bool {
        self.receipts.has_every_certificate()
    }

    /// Returns whether this node has verified every block up to `min_height`, and each later one that
    /// arrived before the last moments.
    pub fn is_caught_up(&self, context: &Context, min_height: u64) -> bool {
        let is_recent = |(block, arrival): &(OrderedBlock, Duration)| {
            block.height > min_height && context.now.monotonic < *arrival + import::DELAY
        };
        self.has_verified_outcomes(ItemKind::Claim)
            && self.blocks.len() <= 2
            && self.blocks.iter().all(is_recent)
    }

    /// Returns whether every block with outcomes of `kind`, or of an earlier kind, is verified.
    pub fn has_verified_outcomes(&self, kind: ItemKind) -> bool {
        self.early_blocks.is_empty()
            && self.restored_blocks.is_empty()
            && self
                .backlog
                .front()
                .is_none_or(|block| block.batches[0].kind > Some(kind))
            && self.diverged_height.is_none()
    }

    /// Returns whether no block waits for execution, no batch for a verification job, few to be ordered,
    /// and no bid was accepted in the last moments.
    pub fn poll_settled(&self, context: &mut Context) -> bool {
        self.blocks.is_empty()
            && self.backlog() == 0
            && self.scheduler.batch_count() <= MAX_IDLE_BATCH_COUNT
            && context.poll_deadline(Timer::DecryptionDraft, self.acceptance_time + SETTLING_TIME)
    }

    /// Returns the bids accepted so far, unless one is not in the totals.
    pub fn get_accepted_bids(&self) -> Option<AcceptedBids> {
        let verifier =
            (self.verifier.as_ref()).filter(|_| self.has_verified_outcomes(ItemKind::Bid))?;
        Some(AcceptedBids {
            outcomes: self.outcomes.list.clone(),
            bid_count: self.outcomes.bids.count(),
            digests: self.ciphertexts.clone(),
            totals: verifier.totals.clone(),
            summed_totals: vec![Default::default(); verifier.totals.lane_count()],
        })
    }

    /// Returns the reader of the declarations, once the claims are complete and no batch is missing.
    pub fn get_claim_reader(&self) -> Option<ReadClaims> {
        let bids = (self.get_closed_bids()).filter(|_| self.is_complete(ItemKind::Claim))?;
        let batches = self.outcomes.claims.get_batches();
        Some(Box::new(move |source| bids.read_claims(&batches, source)))
    }

    /// Returns the receipt for the outcome at `index`, once a quorum has signed it.
    pub fn get_receipt(&mut self, index: u32) -> Option<Receipt> {
        self.receipts.get_receipt(&self.outcomes.list, index)
    }

    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        verdicts: Verdicts,
    ) {
        let missing_bids = verdicts.missing_bids;
        for id in self.scheduler.handle_verdicts(verdicts.batches) {
            match missing_bids {
                Some(_) => self.add_batch(context, mempool, id, None),
                None => mempool.handle_unreadable(context, id),
            }
        }
        if let Some(id) = missing_bids {
            self.refetch_batch(context, mempool, id);
        }
    }

    /// Fetches an executed batch that a job could not read. No claim is verified until it arrives.
    pub fn refetch_batch(&mut self, context: &Context, mempool: &mut Mempool, id: BatchId) {
        mempool.handle_unreadable(context, id);
        mempool.require(context, id);
        self.missing_batches.insert(id);
    }

    /// Returns the closed set and its result, if both are known and no batch is being refetched.
    pub fn get_closed_bids(&self) -> Option<Arc<ClosedBids>> {
        (self.closed_bids.clone()).filter(|_| !self.has_missing_batches())
    }

    /// Returns whether an executed batch is being refetched.
    pub fn has_missing_batches(&self) -> bool {
        !self.missing_batches.is_empty()
    }

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        output: ExecutionOutput,
    ) {
        match output {
            ExecutionOutput::Restored(restored) => {
                (self.verifier, self.ciphertexts) = (Some(restored.verifier), restored.ciphertexts);
                (self.outcomes, self.restored_blocks) = (restored.outcomes, restored.blocks);
                self.receipts
                    .restore(restored.roots, restored.trees, restored.uncertified);
                self.snapshotter.last_block_id = restored.last_block_id;
                for (block, arrival) in std::mem::take(&mut self.early_blocks) {
                    self.add_block(context, mempool, block, arrival);
                }
                self.restored_blocks.shrink_to_fit();
            }
            ExecutionOutput::BidsFolded => self.fold_prefetcher.running_job_count -= 1,
            ExecutionOutput::Snapshot(bytes) => self.snapshotter.handle_output(context, bytes),
            ExecutionOutput::Certificates(certificates) => {
                self.receipts.handle_stored(context, certificates)
            }
            ExecutionOutput::Exported(peer, start, blocks) => {
                self.exporter.send_reply(context, peer, start, blocks)
            }
            ExecutionOutput::Imported(peer, blocks) => {
                self.importer.handle_checked(context, peer, blocks)
            }
        }
    }

    /// Starts to restore the stored outcomes, once. It need not wait for the replay of the log.
    pub fn start_restore(&mut self, context: &mut Context, round: &Arc<VerifiedRound>) {
        if let Some(block_ids) = self.stored_block_ids.take() {
            restore::start_job(context, round.clone(), block_ids);
        }
    }

    pub fn process_blocks(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peers: &Peers,
        round: &Arc<VerifiedRound>,
        result: Option<&Arc<PublishedResult>>,
    ) {
        let (Some(verifier), None) = (&self.verifier, self.diverged_height) else {
            return;
        };
        if let (None, Some(result)) = (&self.closed_bids, result)
            && self.is_complete(ItemKind::Bid)
        {
            let (outcomes, batches) =
                (self.outcomes.list.clone(), self.outcomes.bids.get_batches());
            let bids = ClosedBids::new(round.clone(), result.clone(), outcomes, batches);
            self.closed_bids = Some(Arc::new(bids));
        }
        let verifier = Verifier {
            closed_bids: self.get_closed_bids(),
            ..verifier.clone()
        };
        let mut outcome_count = 0;
        while let Some(count) = (self.execute_block(context, &verifier.totals))
            .or_else(|| self.confirm_block(context, &verifier.totals))
        {
            outcome_count += count;
            if outcome_count >= MAX_OUTCOMES_PER_POLL {
                context.schedule(Timer::OutcomeImport, Duration::ZERO);
                break;
            }
        }
        let is_importing = self.importer.is_importing_in_bulk(context, &self.blocks);
        if is_importing {
            self.prefetch_last_blocks(context, mempool, peers);
        } else {
            self.prefetch_batches(context, mempool);
        }
        (self.backlog).extend_window(
            context,
            mempool,
            &mut self.scheduler,
            &verifier,
            !is_importing,
        );
        self.scheduler.start_jobs(context, &verifier);
        if let Some(bids) = &verifier.closed_bids
            && !self.closed_kinds.contains(&ItemKind::Claim)
        {
            let idle_count =
                (context.worker_count()).saturating_sub(self.scheduler.running_job_count());
            (self.fold_prefetcher).start_jobs(context, &bids.folded_bids, idle_count);
        }
        let start = self.receipts.block_count();
        let signers =
            (self.blocks.front()).map(|(block, _)| self.receipts.get_signers(block.height));
        (self.importer).send_requests(
            context,
            peers,
            start,
            &self.blocks,
            signers.unwrap_or_default(),
        );
        self.exporter
            .start_jobs(context, &self.receipts, &self.outcomes.list);
        if self.is_complete(ItemKind::Claim) {
            self.receipts.start_scan(context);
        }
        self.receipts.exchange_signatures(context);
        let unverified_count = self.unverified_count();
        self.snapshotter.start_due_snapshot(
            context,
            &verifier.totals,
            &self.receipts,
            self.outcomes.list.len(),
            unverified_count,
        );
    }

    /// Receipts may be waiting for this node's verdicts on the last blocks of the committee's log.
    fn prefetch_last_blocks(&self, context: &Context, mempool: &mut Mempool, peers: &Peers) {
        let last_height = self.blocks.back().map_or(0, |(block, _)| block.height);
        let ahead = peers.select(|heartbeat| {
            heartbeat.height > last_height + import::FAR_BEHIND_BLOCK_COUNT as u64
        });
        if ahead.len() < context.committee().weak_quorum() {
            let blocks = self.blocks.iter().rev();
            let newest = blocks.flat_map(|(block, _)| &block.batches);
            (newest.take(PREFETCHED_BATCH_COUNT)).for_each(|id| mempool.require(context, *id));
        }
    }

    fn prefetch_batches(&mut self, context: &Context, mempool: &mut Mempool) {
        let (block_count, batch_count) = &mut self.prefetched;
        while *batch_count < PREFETCHED_BATCH_COUNT
            && let Some((block, _)) = self.blocks.get(*block_count)
        {
            block
                .batches
                .iter()
                .for_each(|id| mempool.require(context, *id));
            *block_count += 1;
            *batch_count += block.batches.len();
        }
    }

    /// Gives outcomes to the next block, from its verdicts or else from a peer, and returns their number.
    fn execute_block(&mut self, context: &mut Context, totals: &Totals) -> Option<usize> {
        let (block, _) =
            (self.blocks.front()).filter(|(block, _)| context.is_synced(block.ticket))?;
        let (kind, index) = (block.batches[0].kind?, self.receipts.block_count());
        let (outcomes, tree, accepted) = match self.scheduler.take_verified(&block.batches) {
            Some(batches) => {
                let start = self.outcomes.list.len();
                let accepted = self.outcomes.execute(kind, batches, totals);
                let outcomes = (self.outcomes.list).copy_range(start..self.outcomes.list.len());
                let tree = OutcomeTree::new(&outcomes);
                (outcomes, tree, Some(accepted))
            }
            None => {
                let (imported, tree) = self.importer.take_block(index)?;
                (imported.outcomes.iter()).for_each(|outcome| self.outcomes.push(kind, *outcome));
                (self.receipts).store_certificate(context, index, imported.certificate);
                (imported.outcomes, tree, None)
            }
        };
        if kind == ItemKind::Bid {
            totals.expect_bids(&outcomes);
            if outcomes.iter().any(|outcome| outcome.refusal.is_none()) {
                self.acceptance_time = context.now.monotonic;
            }
        }
        let (block, _) = self.blocks.pop_front()?;
        if let (block_count @ 1.., batch_count) = self.prefetched {
            self.prefetched = (block_count - 1, batch_count - block.batches.len());
        }
        self.snapshotter.last_block_id = Some(block.id);
        let (outcome_count, is_verified) = (outcomes.len(), accepted.is_some());
        tracing::debug!(target: PATH_TARGET, height = block.height, is_verified, "executed");
        let root = OutcomeRoot {
            round: context.round,
            kind,
            height: block.height,
            leaf_count: outcome_count as u32,
            root: tree.get_root(),
        };
        self.receipts.add_block(root, tree);
        if is_verified {
            self.receipts.allow_signing(context, index);
        }
        self.store_outcomes(context, index, block.id, outcomes, accepted);
        if !is_verified {
            let priority = Priority::Decided(block.height);
            (block.batches.iter()).for_each(|id| self.scheduler.set_priority(*id, priority));
            self.backlog.push(index, outcome_count, block);
        }
        Some(outcome_count)
    }

    /// Compares the verdicts on the backlog's first block with its outcomes, and returns their number.
    fn confirm_block(&mut self, context: &mut Context, totals: &Totals) -> Option<usize> {
        let (index, block, batches) = self.backlog.take_verified(context, &mut self.scheduler)?;
        let (kind, range) = (
            self.receipts.get_root(index).kind,
            self.receipts.get_range(index),
        );
        let accepted = self.outcomes.confirm(kind, range.clone(), batches, totals);
        if accepted.is_none() {
            tracing::error!(
                height = block.height,
                "a block's verdicts differ from its recorded outcomes; execution has halted"
            );
            self.diverged_height = Some(block.height);
            return None;
        }
        self.receipts.allow_signing(context, index);
        let outcomes = self.outcomes.list.copy_range(range.clone());
        self.store_outcomes(context, index, block.id, outcomes, accepted);
        Some(range.len())
    }

    fn store_outcomes(
        &mut self,
        context: &mut Context,
        index: u32,
        block: Digest,
        outcomes: Vec<Outcome>,
        accepted: Option<VerifiedBlock>,
    ) {
        let root = self.receipts.get_root(index).clone();
        let (accepted, ciphertexts) = accepted.map_or((None, Vec::new()), |block| {
            (Some(block.batches), block.ciphertexts)
        });
        if accepted.is_some() && root.kind == ItemKind::Bid {
            self.snapshotter.new_bid_count += root.leaf_count as usize;
            self.ciphertexts.set_block(index, &ciphertexts);
        }
        let record = OutcomeRecord {
            ciphertexts,
            index,
            block,
            root,
            outcomes,
            accepted,
        };
        context.push_action(Action::WriteCache(CacheWrite::Outcomes(
            encode_versioned(&record).into(),
        )));
    }
}

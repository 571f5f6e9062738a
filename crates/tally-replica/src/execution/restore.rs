//! Takes snapshots of the totals, and restores execution from them and from the stored outcomes.
//!
//! Both are caches. Each names the block that it follows, and is dropped unless the log has that
//! block. Whatever is dropped or missing is verified again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Digest, ItemKind, VerifiedRound};

use super::ExecutionOutput;
use super::closed_set::CiphertextDigests;
use super::outcomes::Outcomes;
use super::receipts::Receipts;
use super::stored::{OutcomeRecord, Roots, StoredBlock, load_records, read_certificate};
use super::totals::{Location, SnapshotLoader, Totals, TotalsSnapshot};
use super::verify::Verifier;
use crate::certified_outcomes::OutcomeTree;
use crate::context::Context;
use crate::timer::Timer;
use crate::{Action, BatchSource, CacheKey, CacheWrite};

/// A snapshot's time and bytes for one lane are about those of one or two bids. With this many new bids
/// for each lane, snapshots are a small part of the work.
const NEW_BIDS_PER_LANE: usize = 32;
/// With fewer new bids, `snapshot_interval_ms` is multiplied by the number of lanes over this.
const LANES_PER_INTERVAL: usize = 256;
/// A node that catches up has no idle time, so it verifies this many times more bids between snapshots.
const CATCH_UP_FACTOR: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    /// The number of blocks with outcomes, and the id of the last one.
    block_count: u32,
    last_block_id: Option<Digest>,
    /// The number of leading blocks whose certificates were written before this.
    certified_count: u32,
    totals: TotalsSnapshot,
}

#[derive(Default)]
pub(super) struct Snapshotter {
    /// The bids that were verified since the last snapshot began.
    pub new_bid_count: usize,
    pub last_block_id: Option<Digest>,
    /// The earliest start of the next snapshot, with and without [`NEW_BIDS_PER_LANE`].
    next_starts: [Duration; 2],
    lane_count: usize,
}

impl Snapshotter {
    pub fn start_due_snapshot(
        &mut self,
        context: &mut Context,
        totals: &Arc<Totals>,
        receipts: &Receipts,
        outcome_count: usize,
        backlog_count: usize,
    ) {
        let mut min_bid_count = context.limits().snapshot_bid_count.max(1);
        if backlog_count > min_bid_count {
            min_bid_count = min_bid_count.saturating_mul(CATCH_UP_FACTOR);
        }
        self.lane_count = totals.lane_count();
        let has_few_bids = self.new_bid_count < NEW_BIDS_PER_LANE * self.lane_count;
        let next_start = self.next_starts[usize::from(has_few_bids)];
        if self.new_bid_count < min_bid_count || !context.poll_deadline(Timer::Snapshot, next_start)
        {
            return;
        }
        (self.new_bid_count, self.next_starts) = (0, [Duration::MAX; 2]);
        let (totals, last_block_id) = (totals.clone(), self.last_block_id);
        let (block_count, certified_count) = (receipts.block_count(), receipts.certified_count());
        context.run_job("snapshot_totals", move |_, _| {
            let encode = |totals| {
                encode_versioned(&Snapshot {
                    block_count,
                    last_block_id,
                    certified_count,
                    totals,
                })
                .into()
            };
            ExecutionOutput::Snapshot(totals.take_snapshot(outcome_count).map(encode))
        });
    }

    pub fn handle_output(&mut self, context: &mut Context, bytes: Option<Bytes>) {
        // The jitter keeps a quorum from taking its snapshots at the same time.
        let interval_ms = context.limits().snapshot_interval_ms;
        let delay_ms = interval_ms - context.rng.next_u64() % (interval_ms / 2 + 1);
        let factors = [1, (self.lane_count / LANES_PER_INTERVAL).max(1) as u32];
        self.next_starts =
            factors.map(|factor| context.now.monotonic + Duration::from_millis(delay_ms) * factor);
        if let Some(bytes) = bytes {
            context.push_action(Action::WriteCache(CacheWrite::Snapshot(bytes)));
        }
    }
}

pub(super) struct RestoredBlock {
    pub index: u32,
    /// Whether an earlier run verified it.
    pub is_verified: bool,
    /// Whether it is verified, and the totals account for all of its accepted bids.
    pub is_summed: bool,
}

pub(crate) struct Restored {
    pub(super) verifier: Verifier,
    pub(super) ciphertexts: CiphertextDigests,
    pub(super) outcomes: Outcomes,
    pub(super) roots: Roots,
    pub(super) trees: Vec<OutcomeTree>,
    pub(super) blocks: VecDeque<RestoredBlock>,
    pub(super) uncertified: BTreeSet<u32>,
    pub(super) last_block_id: Option<Digest>,
}

/// `block_ids` are the ids of the committed blocks, from height 1.
pub(super) fn start_job(context: &mut Context, round: Arc<VerifiedRound>, block_ids: Vec<Digest>) {
    context.run_job("restore_execution", move |source, _| {
        ExecutionOutput::Restored(Box::new(restore_execution(round, &block_ids, source)))
    });
}

pub(super) fn restore_execution(
    round: Arc<VerifiedRound>,
    block_ids: &[Digest],
    source: &dyn BatchSource,
) -> Restored {
    let is_usable = |record: &OutcomeRecord| {
        block_ids.get((record.root.height as usize).wrapping_sub(1)) == Some(&record.block)
            && record.has_every_ciphertext()
    };
    let lane_count = round.manifest().lanes.len();
    let (roots, mut outcomes, stored_blocks) = load_records(source, is_usable);

    let create_totals = || Totals::new(round.encryption_key(), lane_count);
    let snapshot = source.read_cache(CacheKey::Snapshot).pop();
    let restored_totals = snapshot.and_then(|bytes| {
        let restored = restore_totals(create_totals(), bytes, &roots, &outcomes, &stored_blocks);
        if restored.is_none() {
            tracing::warn!(
                "discarded a snapshot of the totals that does not match the stored outcomes"
            );
        }
        restored
    });
    let (totals, summed_flags, certified_count) =
        restored_totals.unwrap_or_else(|| (create_totals(), vec![false; stored_blocks.len()], 0));

    let last_block_id = stored_blocks.last().map(|block| block.id);
    let (mut ciphertexts, mut blocks) = (CiphertextDigests::default(), VecDeque::new());
    let (mut unsummed_count, mut trees) = (0, Vec::new());
    for ((block, is_summed), index) in stored_blocks.into_iter().zip(summed_flags).zip(0..) {
        let (kind, range) = (roots.get(index).kind, roots.get_range(index));
        let items = outcomes.list.copy_range(range.clone());
        trees.push(OutcomeTree::new(&items));
        if kind == ItemKind::Bid {
            totals.expect_bids(&items);
            ciphertexts.set_block(index, &block.ciphertexts);
        }
        let is_verified = block.accepted.is_some();
        let is_summed = is_verified && (is_summed || kind != ItemKind::Bid);
        unsummed_count += if is_summed { 0 } else { range.len() };
        blocks.push_back(RestoredBlock {
            index,
            is_verified,
            is_summed,
        });
        outcomes.index_batches(kind, range.start, block.accepted.into_iter().flatten());
    }
    let is_uncertified =
        |index: &u32| read_certificate(source, *index, roots.get(*index)).is_none();
    let uncertified = (certified_count..roots.count())
        .filter(is_uncertified)
        .collect();
    if !blocks.is_empty() {
        tracing::info!(
            outcome_count = outcomes.list.len(),
            unsummed_count,
            "restored the stored outcomes"
        );
    }
    let verifier = Verifier {
        round,
        totals: Arc::new(totals),
        closed_bids: None,
    };
    Restored {
        verifier,
        ciphertexts,
        outcomes,
        roots,
        trees,
        blocks,
        uncertified,
        last_block_id,
    }
}

/// Loads a snapshot into the empty `totals`. It also returns whether they account for the accepted
/// bids of each of `blocks`, and the snapshot's `certified_count`.
fn restore_totals(
    totals: Totals,
    bytes: Bytes,
    roots: &Roots,
    outcomes: &Outcomes,
    blocks: &[StoredBlock],
) -> Option<(Totals, Vec<bool>, u32)> {
    let snapshot: Snapshot = decode_versioned(&bytes).ok()?;
    drop(bytes);
    let last_block = blocks.get((snapshot.block_count as usize).checked_sub(1)?)?;
    if Some(last_block.id) != snapshot.last_block_id {
        return None;
    }
    let mut loader = SnapshotLoader::new(totals, snapshot.totals)?;
    let mut summed_flags = vec![true; blocks.len()];
    for ((block, is_summed), index) in blocks.iter().zip(&mut summed_flags).zip(0..) {
        if roots.get(index).kind != ItemKind::Bid {
            break;
        }
        let mut locations = block.accepted.iter().flatten().flat_map(|(id, flags)| {
            let batch = Arc::new(*id);
            let positions = flags.iter().zip(0..).filter(|(flag, _)| **flag);
            positions.map(move |(_, position)| Location {
                batch: batch.clone(),
                position,
            })
        });
        for outcome_index in roots.get_range(index) {
            let bid = &outcomes.list[outcome_index];
            if let Some(location) = bid.refusal.is_none().then(|| locations.next()).flatten() {
                *is_summed &= loader.add_bid(bid, outcome_index as u32, location);
            }
        }
    }
    Some((loader.finish()?, summed_flags, snapshot.certified_count))
}

//! Checks that the nodes agree on each log's blocks, and passes each new block to the models.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use tally_history::LogId;
use tally_protocol::{Digest, ItemKind, NodeId, NodeSet, RoundId, Timestamp};
use tally_replica::{Batch, BatchId, Block};

use super::shard_model::ShardModel;
use super::votes::SignedBlocks;
use super::{Checker, ObservedNode, require};
use crate::fixture::{get_round_index, to_simulated_time};
use crate::{Milestone, Promise, Violation};

/// What was observed about one log of one round.
#[derive(Default)]
pub(crate) struct LogRecord {
    pub(super) blocks: Vec<Block>,
    /// The height at which each batch is first ordered.
    pub(crate) heights: BTreeMap<BatchId, u64>,
    /// The height of the last block whose bids count.
    pub(super) last_open_height: u64,
    pub(super) signed_blocks: SignedBlocks,
    /// The nodes that have the certified round on their disks, or are writing it.
    pub(super) plan_writers: NodeSet,
    /// The latest close that each honest node has learned of since it last lost data, and when it did.
    pub(super) known_close_times: BTreeMap<NodeId, (Timestamp, Duration)>,
    /// The digest of a shard's summary of each set, and the honest nodes that have signed it.
    pub(super) summaries: BTreeMap<ItemKind, (Digest, NodeSet)>,
    /// It stays empty in the control log.
    pub(super) shard: ShardModel,
}

impl Checker<'_> {
    pub(super) fn observe_block(
        &mut self,
        ObservedNode { id, now, .. }: ObservedNode,
        round: RoundId,
        block: Block,
    ) -> Result<(), Violation> {
        let mut other_logs = (self.get_round(round).logs.iter()).filter(|(log, _)| **log != id.log);
        // Stored outcomes name their block, so they would then be valid in both logs.
        require!(
            Promise::Agreement,
            block.height > 1
                || !other_logs.any(|(_, log)| {
                    (log.blocks.first()).is_some_and(|first| first.parent == block.parent)
                }),
            "node {id} commits a first block with the parent of another log's"
        );
        let (log, height) = (self.get_round_mut(round).get_log_mut(id.log), block.height);
        if let Some(known) = log.blocks.get(height as usize - 1) {
            require!(
                Promise::Agreement,
                *known == block,
                "node {id} commits {block:?}, another node {known:?}"
            );
            return Ok(());
        }
        tracing::debug!(?now, node = %id, ?block, "commit");
        let next_height = log.blocks.len() as u64 + 1;
        require!(
            Promise::Agreement,
            height == next_height,
            "node {id} commits height {height} before {next_height}"
        );
        let is_new = |id: &&BatchId| match log.heights.entry(**id) {
            Entry::Vacant(entry) => *entry.insert(height) == height,
            Entry::Occupied(_) => false,
        };
        // A block's submissions are executed before its records.
        let (records, submissions): (Vec<BatchId>, Vec<BatchId>) =
            (block.batches.iter().filter(is_new)).partition(|id| id.kind.is_none());
        log.blocks.push(block);
        self.commit_times.push(now);
        match id.log {
            LogId::Control => {
                self.execute_control_block(round, height, &submissions, &records, now)
            }
            LogId::Shard(_) => {
                self.execute_shard_block(round, id.log, height, submissions, &records, now)
            }
        }
    }

    fn execute_control_block(
        &mut self,
        round: RoundId,
        height: u64,
        submissions: &[BatchId],
        records: &[BatchId],
        now: Duration,
    ) -> Result<(), Violation> {
        let model = &self.get_round(round).model;
        let (was_closed, close_time) = (model.is_closed, model.close_time);
        let (was_cancelled, sealed_count) = (
            model.is_cancelled,
            self.get_round(round).count_sealed_shards(close_time),
        );
        let has_shard_logs = self.scenario.get_shard_count(round).get() > 1;
        if !was_closed && !was_cancelled && !has_shard_logs {
            self.count_bids(round, LogId::Control, height, submissions)?;
        }
        for id in records {
            let batch = self.get_ordered_batch(height, id)?;
            let model = &mut self.rounds[get_round_index(round)].model;
            batch
                .record()
                .into_iter()
                .for_each(|record| model.execute_record(&self.committee, record));
        }
        let record = &mut self.rounds[get_round_index(round)];
        if record.model.holders.len() >= self.committee.threshold() {
            record.holder_quorum_time.get_or_insert(now);
        }
        if let Some(time) = record.model.close_time.filter(|_| record.model.is_held) {
            record.logged_hold_times.entry(time).or_insert(now);
        }
        if let Some((earlier, extended)) = close_time.zip(record.model.close_time)
            && earlier < extended
        {
            record.extension_time = Some(now);
            record.count_races("sealed_shard_is_reopened", sealed_count);
            let time = to_simulated_time(extended);
            self.set_milestone(get_round_index(round), Milestone::ExtendedClose, time);
        }
        let record = self.get_round_mut(round);
        if !record.model.is_closed {
            if record.model.is_cancelled && !was_cancelled {
                record.count_races("sealed_shard_is_cancelled", sealed_count);
            }
        } else if !was_closed {
            record.closed_set_time = Some(now);
            if has_shard_logs {
                self.check_close_across_logs(round, now)?;
            }
        }
        Ok(())
    }

    /// Executes the bids among `batches`, which `log` has ordered at `height` while its set is open.
    pub(super) fn count_bids(
        &mut self,
        round: RoundId,
        log: LogId,
        height: u64,
        batches: &[BatchId],
    ) -> Result<(), Violation> {
        self.get_round_mut(round).get_log_mut(log).last_open_height = height;
        for id in batches {
            let batch = self.get_ordered_batch(height, id)?;
            let record = &mut self.rounds[get_round_index(round)];
            if id.kind == Some(ItemKind::Bid) {
                (record.model).execute_bids(&self.committee, log, &record.items, &batch);
            }
        }
        Ok(())
    }

    pub(super) fn get_ordered_batch(
        &self,
        height: u64,
        id: &BatchId,
    ) -> Result<Arc<Batch>, Violation> {
        self.batches.get(id).cloned().ok_or_else(|| Violation {
            promise: Promise::P1,
            message: format!("height {height} orders {id:?}, which no node has stored"),
        })
    }
}

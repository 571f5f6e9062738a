//! Finds the items that an earlier run of this node stored in time and that a closed set lacks, so
//! that their refusal gives the true reason (replication.md, section 5.5).
//!
//! A stored batch is the durable record of an admission. Those that the log counted have outcomes,
//! so only the others are read, and only once their set is closed. A valid duplicate that screening
//! omits is in no batch, nor is a bid that waits for a worker, so their ids go to a log of their own.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{ItemId, ItemKind};

use crate::context::Context;
use crate::shard::ShardLedger;
use crate::timer::Timer;
use crate::{BatchId, Write};

/// The ids that are omitted within this time share one write, so that a flood adds few syncs.
const OMISSION_WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// Declined items count against no quota, so no further ones are remembered at this many ids.
const MAX_ITEM_COUNT: usize = 1 << 20;

/// Returns the ids that the `records` of [`Write::Omissions`] list, and do not retract later.
///
/// A record is a list of ids. A retraction is an empty list, followed by a list of the retracted ids.
pub fn read_omissions(records: &[Bytes]) -> HashSet<ItemId> {
    let mut items = HashSet::new();
    for bytes in records {
        if let Ok(ids) = decode_versioned::<Vec<ItemId>>(bytes) {
            items.extend(ids);
        } else if let Ok((0, ids)) = decode_versioned::<(u32, Vec<ItemId>)>(bytes) {
            ids.iter().for_each(|id| _ = items.remove(id));
        }
    }
    items
}

#[derive(Default)]
pub(super) struct OmissionLog {
    unwritten_ids: Vec<ItemId>,
    next_write: Duration,
}

impl OmissionLog {
    pub fn push(&mut self, id: ItemId) {
        self.unwritten_ids.push(id);
    }

    fn retract_ids(&mut self, context: &mut Context, ids: &[ItemId]) {
        self.unwritten_ids.retain(|id| !ids.contains(id));
        context.write(Write::Omissions(encode_versioned(&(0_u32, ids)).into()));
    }

    pub fn flush_omissions(&mut self, context: &mut Context) {
        if !self.unwritten_ids.is_empty()
            && context.poll_deadline(Timer::OmissionWrite, self.next_write)
        {
            self.next_write = context.now.monotonic + OMISSION_WRITE_INTERVAL;
            let record = encode_versioned(&std::mem::take(&mut self.unwritten_ids));
            context.write(Write::Omissions(record.into()));
        }
    }
}

#[derive(Default)]
pub(crate) struct UncountedItems {
    /// The batches of earlier runs that the log has not counted, and that are not read yet.
    batches: BTreeSet<BatchId>,
    is_reading: bool,
    items: HashSet<ItemId>,
    pub(super) declined_log: OmissionLog,
}

impl UncountedItems {
    pub fn add_stored_batch(&mut self, id: BatchId) {
        self.batches.insert(id);
    }

    /// Takes the `records` that the [`OmissionLog`] of earlier runs wrote.
    pub fn add_omissions(&mut self, records: &[Bytes]) {
        self.items.extend(read_omissions(records));
    }

    /// Notes items that were on time by this node's clock, and were deferred or declined because it was unconfirmed.
    /// Returns those that are new.
    pub fn add_declined(&mut self, ids: &[ItemId]) -> Vec<ItemId> {
        let is_new = |id: &ItemId| self.items.len() < MAX_ITEM_COUNT && self.items.insert(*id);
        let new_ids = Vec::from_iter(ids.iter().copied().filter(is_new));
        new_ids.iter().for_each(|id| self.declined_log.push(*id));
        new_ids
    }

    /// Undoes [`Self::add_declined`], because the items were late after all.
    pub fn remove_declined(&mut self, context: &mut Context, ids: &[ItemId]) {
        if !ids.is_empty() {
            ids.iter().for_each(|id| _ = self.items.remove(id));
            self.declined_log.retract_ids(context, ids);
        }
    }

    pub fn mark_counted(&mut self, ids: &[BatchId]) {
        ids.iter().for_each(|id| _ = self.batches.remove(id));
    }

    pub fn contains(&self, id: &ItemId) -> bool {
        self.items.contains(id)
    }

    /// Returns whether every uncounted item of `kind` is known.
    pub fn is_complete(&self, kind: ItemKind) -> bool {
        !self.is_reading && self.batches.first().is_none_or(|id| id.kind > Some(kind))
    }

    pub fn read_closed_batches(&mut self, context: &mut Context, ledger: &ShardLedger) {
        let is_closed = |id: &BatchId| id.kind.is_some_and(|kind| ledger.is_closed(kind));
        if self.is_reading || ledger.is_cancelled() || !self.batches.first().is_some_and(is_closed)
        {
            return;
        }
        self.is_reading = true;
        let ids: Vec<_> = self.batches.extract_if(.., is_closed).collect();
        context.run_job("read_uncounted", move |source, _| {
            let mut items: Vec<ItemId> = Vec::new();
            for batch in ids.iter().filter_map(|id| source.read_batch(id)) {
                let submissions = batch.submissions().iter();
                items.extend(submissions.flat_map(|submission| &submission.header().item_ids));
            }
            items
        });
    }

    pub fn handle_items(&mut self, items: Vec<ItemId>) {
        self.is_reading = false;
        self.items.extend(items);
    }
}

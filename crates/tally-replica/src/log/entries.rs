//! The ordered entries that no ledger has applied yet (replication.md, section 4).

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tally_protocol::{Record, RecordBody, Signed};

use crate::BatchId;
use crate::consensus::OrderedBlock;

const IDLE_QUEUE_CAPACITY: usize = 256;

/// A record's index among the log's records, and its batch.
pub(crate) type Position = (u64, BatchId);

enum Entry {
    /// A block's batches of submissions. They come before its records.
    Items(OrderedBlock),
    Record(Position),
}

#[derive(Default)]
pub(crate) struct EntryQueue {
    entries: VecDeque<Entry>,
    /// Synced records that are not applied yet, or `None` for one whose order does not matter.
    records: HashMap<BatchId, Option<Arc<Signed<Record>>>>,
    ordered_record_count: u64,
    /// Grows whenever [`Self::iterate_records`] may have gained a record.
    revision: u64,
}

impl EntryQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Takes the content of a record batch that is authentic and synced.
    pub fn add_record(&mut self, id: BatchId, record: &Arc<Signed<Record>>) {
        let body = &record.statement.body;
        let is_ignored =
            body.is_result_proof() || matches!(body, RecordBody::EndorseCheckpoint { .. });
        self.records
            .insert(id, (!is_ignored).then(|| record.clone()));
        self.revision += u64::from(!is_ignored);
    }

    /// Appends the entries of `block`, and returns the ids of its records.
    pub fn add_block(&mut self, mut block: OrderedBlock) -> Vec<BatchId> {
        let ids = Vec::from_iter(block.batches.extract_if(.., |id| id.kind.is_none()));
        self.entries.push_back(Entry::Items(block));
        for id in &ids {
            let position = (self.ordered_record_count, *id);
            self.entries.push_back(Entry::Record(position));
            self.ordered_record_count += 1;
            self.revision += 1;
        }
        ids
    }

    /// Returns the waiting records in log order, without those whose content is missing.
    pub fn iterate_records(&self) -> impl Iterator<Item = (Position, &Signed<Record>)> {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Record(position) => {
                Some((*position, self.records.get(&position.1)?.as_deref()?))
            }
            Entry::Items(_) => None,
        })
    }

    /// Passes records to `try_apply` up to the next block's submissions, and returns those. It stops
    /// at a record that is missing or that `try_apply` returns `false` for.
    pub fn apply_records(
        &mut self,
        mut try_apply: impl FnMut(Position, &Signed<Record>) -> bool,
    ) -> Option<OrderedBlock> {
        while let Some(Entry::Record(position)) = self.entries.front() {
            if let Some(record) = self.records.get(&position.1)?
                && !try_apply(*position, record)
            {
                return None;
            }
            self.records.remove(&position.1);
            self.entries.pop_front();
        }
        let Some(Entry::Items(block)) = self.entries.pop_front() else {
            // At a start the queue held the whole log.
            self.entries.shrink_to(IDLE_QUEUE_CAPACITY);
            return None;
        };
        Some(block)
    }
}

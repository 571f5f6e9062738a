//! Finds an outcome by its item's id.
//!
//! An entry has 8 bytes, and a table grows without reading the outcomes. One table would stop every
//! node when it grows, and all of them at the same block. So there are many, whose shares of the ids
//! differ, so that they grow at different blocks.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use tally_protocol::ItemId;

use super::outcome_list::OutcomeList;

const TABLE_COUNT: u64 = 256;

#[derive(Clone, Copy)]
struct Entry {
    /// A part of the id's hash.
    tag: u32,
    index: u32,
}

/// Returns the hash for a table, which reads both its lowest and its highest bits.
fn expand_tag(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

pub(super) struct IdIndex {
    tables: Vec<HashTable<Entry>>,
    /// Keyed, since a carrier can search for ids with equal bits.
    hasher: RandomState,
}

impl Default for IdIndex {
    fn default() -> Self {
        Self {
            tables: vec![HashTable::new(); TABLE_COUNT as usize],
            hasher: RandomState::new(),
        }
    }
}

impl IdIndex {
    /// Returns the table and the tag of `id`. The first table gets twice as many ids as the last one.
    fn locate_id(&self, id: &ItemId) -> (usize, u32) {
        let prefix = u128::from_le_bytes(id.0.as_chunks().0[0]);
        let hash = self.hasher.hash_one(prefix);
        // With `x` uniform in [1, 2) as 16.16 bits, (x² − 1) / 3 is in [0, 1), and its slope doubles.
        let x = (1 << 16) + (hash >> 48);
        let table_index = (x * x - (1 << 32)) * TABLE_COUNT / (3 << 32);
        (table_index as usize, hash as u32)
    }

    pub fn find(&self, list: &OutcomeList, id: &ItemId) -> Option<u32> {
        let (table_index, tag) = self.locate_id(id);
        let is_equal = |entry: &Entry| entry.tag == tag && list[entry.index as usize].id == *id;
        let entry = self.tables[table_index].find(expand_tag(tag), is_equal)?;
        Some(entry.index)
    }

    /// Adds the new `id`, whose outcome is at `index`.
    pub fn insert(&mut self, id: &ItemId, index: u32) {
        let (table_index, tag) = self.locate_id(id);
        let hash_entry = |entry: &Entry| expand_tag(entry.tag);
        self.tables[table_index].insert_unique(expand_tag(tag), Entry { tag, index }, hash_entry);
    }
}

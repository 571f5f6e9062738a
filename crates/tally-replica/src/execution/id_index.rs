//! Finds an outcome by its item's id.
//!
//! The tables hold only positions in the list of outcomes, so a round's index takes a few megabytes
//! and a start rebuilds it quickly. One table would stop every node for 100 ms when it grows, and all
//! of them at the same block, so there is one for each first byte of an id.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use tally_protocol::{ItemId, Outcome};

const TABLE_COUNT: usize = 256;

pub(super) struct IdIndex {
    tables: Vec<HashTable<u32>>,
    /// Keyed, since a carrier can search for ids with equal bits.
    hasher: RandomState,
}

impl Default for IdIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl IdIndex {
    pub fn with_capacity(id_count: usize) -> Self {
        let create_table = |_| HashTable::with_capacity(id_count / TABLE_COUNT);
        Self {
            tables: (0..TABLE_COUNT).map(create_table).collect(),
            hasher: RandomState::new(),
        }
    }

    pub fn find(&self, list: &[Outcome], id: &ItemId) -> Option<u32> {
        let is_equal = |index: &u32| list[*index as usize].id == *id;
        let table = &self.tables[usize::from(id.0[0])];
        table.find(self.hasher.hash_one(id), is_equal).copied()
    }

    /// Adds the outcome at `index` of `list`, whose id is new.
    pub fn insert(&mut self, list: &[Outcome], index: u32) {
        let hash_outcome = |index: &u32| self.hasher.hash_one(list[*index as usize].id);
        let table = &mut self.tables[usize::from(list[index as usize].id.0[0])];
        table.insert_unique(hash_outcome(&index), index, hash_outcome);
    }
}

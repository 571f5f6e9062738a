//! A round's cached outcomes and snapshots, and every way in which they can be useless after a crash.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tally_replica::{CacheKey, CacheWrite};

use crate::Random;

#[derive(Clone, Default)]
pub(crate) struct Cache {
    outcomes: Vec<Bytes>,
    certificates: BTreeMap<u32, Bytes>,
    /// Every snapshot that was written. The last one is current.
    snapshots: Vec<Bytes>,
    block_count: Option<Bytes>,
}

impl Cache {
    pub(crate) fn write(&mut self, write: CacheWrite) {
        match write {
            CacheWrite::Outcomes(bytes) => self.outcomes.push(bytes),
            CacheWrite::Certificate(index, bytes) => _ = self.certificates.insert(index, bytes),
            CacheWrite::Snapshot(bytes) => self.snapshots.push(bytes),
            CacheWrite::BlockCount(bytes) => self.block_count = Some(bytes),
        }
    }

    pub(crate) fn read(&self, key: CacheKey) -> Vec<Bytes> {
        match key {
            CacheKey::Outcomes => self.outcomes.clone(),
            CacheKey::Certificate(index) => Vec::from_iter(self.certificates.get(&index).cloned()),
            CacheKey::Snapshot => Vec::from_iter(self.snapshots.last().cloned()),
            CacheKey::BlockCount => Vec::from_iter(self.block_count.clone()),
        }
    }

    /// Applies no damage, or several kinds. `foreign` is the cache of another node or round. The host's
    /// checksums turn a corrupt record into a missing one.
    pub(crate) fn apply_damage(&mut self, foreign: &Self, random: &mut Random) {
        while random.random_bool(0.6) {
            let is_snapshot = random.random();
            let (records, foreign_records) = if is_snapshot {
                (&mut self.snapshots, &foreign.snapshots)
            } else {
                (&mut self.outcomes, &foreign.outcomes)
            };
            match random.random_range(0..6) {
                0 => records.truncate(random.random_range(0..=records.len())),
                1 => records.retain(|_| random.random_bool(0.8)),
                2 => {
                    if let Some(torn) = records.last_mut() {
                        torn.truncate(random.random_range(0..=torn.len()));
                    }
                }
                3 => records.clone_from(foreign_records),
                // Unlike a loss of many records, this often leaves a block's earlier record.
                4 if !records.is_empty() => {
                    _ = records.remove(random.random_range(0..records.len()))
                }
                _ => self.certificates.retain(|_, _| random.random()),
            }
        }
    }
}

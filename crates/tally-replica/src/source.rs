//! What jobs read from the disk: batches and caches.

use std::sync::Arc;

use bytes::Bytes;

use crate::{Batch, BatchId};

/// A part of a batch's [bytes](Batch::bytes).
pub type BatchRange = (BatchId, std::ops::Range<usize>);

/// Reads batches whose writes are synced, and the caches.
pub trait BatchSource: Sync {
    /// Returns the batch, or `None` if it is missing, unreadable or does not hash to `id`.
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>>;

    /// Returns a part of the batch's [bytes](Batch::bytes), which the caller has to check.
    fn read_range(&self, id: &BatchId, range: std::ops::Range<usize>) -> Option<Vec<u8>> {
        Some(self.read_batch(id)?.bytes().get(range)?.to_vec())
    }

    /// Returns the concatenated [`Self::read_range`] of each of `ranges`.
    fn read_ranges(&self, ranges: &[BatchRange]) -> Option<Vec<u8>> {
        let parts = (ranges.iter()).map(|(id, range)| self.read_range(id, range.clone()));
        Some(parts.collect::<Option<Vec<_>>>()?.concat())
    }

    /// Returns the intact records under `key`. A source need not have any.
    fn read_cache(&self, _key: CacheKey) -> Vec<Bytes> {
        Vec::new()
    }
}

/// A change to data that no vote or receipt waits for. The host syncs it before a later
/// [`Write::ArchivePlan`](crate::Write::ArchivePlan) and before the round ends, and must never return it
/// altered.
#[derive(Clone)]
pub enum CacheWrite {
    /// Appends to the outcome log.
    Outcomes(Bytes),
    /// Stores the certificate of the block with this index. All have the same length.
    Certificate(u32, Bytes),
    /// Replaces the snapshot of the totals. It is useless without the earlier writes.
    Snapshot(Bytes),
    /// Stores the encoded number of blocks with outcomes, once no further block can have any.
    BlockCount(Bytes),
}

/// What [`BatchSource::read_cache`] reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CacheKey {
    /// Every [`CacheWrite::Outcomes`], in order. A replica reads them once, before its first write.
    Outcomes,
    /// One [`CacheWrite::Certificate`].
    Certificate(u32),
    /// The last [`CacheWrite::Snapshot`].
    Snapshot,
    /// The last [`CacheWrite::BlockCount`].
    BlockCount,
}

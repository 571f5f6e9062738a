//! The state that lives as long as one round's replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{Committee, RoundId, Signed, SigningKey};
use tally_replica::{Batch, BatchId, BatchSource, CacheKey, Driver, Replica};

use crate::responder::Responders;
use crate::storage::{BatchIndex, Cache, ReadTimer, Writer};

const SCRUBBED_BYTES_PER_SECOND: usize = 4 << 20;

/// The replica of the current round, and what serves only it.
pub(crate) struct CurrentRound {
    pub replica: Driver,
    pub batches: Arc<RoundBatches>,
    pub data_writer: Writer,
    pub key_writer: Writer,
    pub cache_writer: Writer<()>,
    /// Dropping a responder tells its client to retry.
    pub responders: Responders,
}

impl CurrentRound {
    /// Returns the replica of the control log.
    pub fn get_control(&mut self) -> Result<&mut Replica, ApiError> {
        (self.replica.as_control_mut()).ok_or_else(|| {
            ApiError::new(
                ErrorCode::WrongShard,
                "only the coordinator takes this request",
            )
        })
    }
}

impl Drop for CurrentRound {
    fn drop(&mut self) {
        self.batches.has_ended.store(true, Ordering::Relaxed);
    }
}

/// The batches of the round that a replica runs.
pub(crate) struct RoundBatches {
    pub round: RoundId,
    pub committee: Committee,
    pub identity: SigningKey,
    pub index: Arc<BatchIndex>,
    pub cache: Arc<Cache>,
    pub read_timer: ReadTimer,
    /// Tells the replica of a batch that cannot be read.
    pub report_unreadable: Box<dyn Fn(BatchId) + Send + Sync>,
    pub has_ended: AtomicBool,
}

impl BatchSource for RoundBatches {
    fn read_range(&self, id: &BatchId, range: std::ops::Range<usize>) -> Option<Vec<u8>> {
        self.read_timer
            .time_read(|| self.index.read_range(id, range))
    }

    fn read_cache(&self, key: CacheKey) -> Vec<Bytes> {
        self.read_timer.time_read(|| self.cache.read(key))
    }

    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let batch = self.read_timer.time_read(|| self.index.read_batch(id));
        if batch.is_none() {
            (self.report_unreadable)(*id);
        }
        batch
    }
}

impl RoundBatches {
    /// Reads a batch, and also checks its origin's signature, which its digest does not cover. This node
    /// signs an own batch again. Another's stays as it is, since peers take it once it is certified.
    pub fn read_signed_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let (batch, committee) = (self.read_batch(id)?, &self.committee);
        if id.kind.is_none() || batch.is_authentic(committee, self.round) {
            return Some(batch);
        }
        tracing::warn!(batch = %id.digest, "a stored batch has a damaged origin signature");
        let node = committee.find_node(&self.identity.public_key());
        let Some(node) = node.filter(|node| batch.origin() == Some(*node)) else {
            return Some(batch);
        };
        let sign = |statement| Signed::new(committee, node, &self.identity, statement);
        Some(Arc::new(
            Arc::into_inner(batch)?.sign_origin(self.round, sign),
        ))
    }

    /// Slowly reads the batches of earlier runs, which a restart does not verify again, so that the
    /// replica fetches the damaged ones while its peers are still in the round.
    pub fn scrub(&self, ids: &[BatchId]) {
        let mut byte_count = 0;
        for id in ids
            .iter()
            .take_while(|_| !self.has_ended.load(Ordering::Relaxed))
        {
            byte_count += self
                .read_signed_batch(id)
                .map_or(0, |batch| batch.bytes().len());
            if byte_count >= SCRUBBED_BYTES_PER_SECOND {
                byte_count = 0;
                std::thread::sleep(Duration::from_secs(1));
            }
        }
    }
}

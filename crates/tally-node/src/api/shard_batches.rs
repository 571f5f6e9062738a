//! Reads the batches of an archive from the coordinator's disk, its own slots and further machines.
//!
//! A batch can be as small as one bid, so a call for each would make the round trip the limit.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tally_protocol::{RoundId, ShardIndex};
use tally_replica::{ArchivePlan, Batch, BatchId, BatchSource};
use tokio::runtime::Handle;

use super::Api;
use super::archive::Batches;
use super::shard_requests::ShardQuery;

/// A reply takes no further batch once it has this many bytes.
const PREFETCH_SIZE: usize = 1 << 20;
const MAX_PREFETCH_COUNT: usize = 256;
/// The replies that are kept until they are read, and so the downloads that do not evict each other's.
const MAX_PREFETCHED_REPLIES: usize = 8;

type BatchRange = (BatchId, Range<usize>);

/// Returns the bytes of the first of `ids`, up to an unreadable one or to [`PREFETCH_SIZE`].
pub(super) fn read_leading_batches(source: &dyn BatchSource, ids: &[BatchId]) -> Vec<Vec<u8>> {
    let mut size = 0;
    let read_batch = |id| {
        let batch = (size < PREFETCH_SIZE).then(|| source.read_batch(id))??;
        size += batch.bytes().len();
        Some(batch.bytes().to_vec())
    };
    ids.iter().map_while(read_batch).collect()
}

/// The batches of a shard on a further machine.
pub(super) struct RemoteBatches {
    api: Weak<Api>,
    runtime: Handle,
    round: RoundId,
    shard: ShardIndex,
}

impl RemoteBatches {
    pub fn new(api: &Arc<Api>, round: RoundId, shard: ShardIndex) -> Self {
        Self {
            api: Arc::downgrade(api),
            runtime: Handle::current(),
            round,
            shard,
        }
    }

    /// Sends `query`, and returns a function that blocks until the reply.
    fn start_query<T: BorshDeserialize + Send + 'static>(
        &self,
        query: ShardQuery,
    ) -> impl FnOnce() -> Option<T> {
        let (api, shard) = (self.api.upgrade(), self.shard);
        // A shutdown of the runtime cancels the task, and so ends the wait.
        let task = self.runtime.spawn(async move {
            let result = api?.ask_shard(shard, query).await;
            (result.inspect_err(|error| {
                tracing::info!(error = error.0.message, "cannot read a batch")
            }))
            .ok()
        });
        move || self.runtime.block_on(task).ok()?
    }

    /// Returns some of `ids`, by the ids that their bytes have.
    fn fetch_batches(&self, ids: &[BatchId]) -> HashMap<BatchId, Arc<Batch>> {
        let wait_for_reply = self.start_query(ShardQuery::Batches(self.round, ids.to_vec()));
        let encodings: Vec<Vec<u8>> = wait_for_reply().unwrap_or_default();
        let batches = (encodings.into_iter()).filter_map(|bytes| Batch::parse(bytes.into()).ok());
        batches.map(|batch| (batch.id(), Arc::new(batch))).collect()
    }
}

/// Where the batches of one log are.
pub(super) enum Source {
    Local(Batches),
    Remote(RemoteBatches),
}

impl Source {
    /// Starts [`BatchSource::read_ranges`], and returns a function that completes it.
    fn start_read(&self, ranges: Vec<BatchRange>) -> Box<dyn FnOnce() -> Option<Vec<u8>> + '_> {
        match self {
            Self::Remote(remote) if !ranges.is_empty() => {
                Box::new(remote.start_query(ShardQuery::Ranges(remote.round, ranges)))
            }
            Self::Remote(_) => Box::new(|| Some(Vec::new())),
            Self::Local(batches) => Box::new(move || batches.read_ranges(&ranges)),
        }
    }
}

/// The batches of all logs of a round. Its reads block.
pub(super) struct MergedBatches {
    /// The coordinator's and then each shard's, with the ids of a shard's batches in the archive's order.
    sources: Vec<(Source, Vec<BatchId>)>,
    /// For each of those ids, the index in `sources` and among that source's ids.
    locations: HashMap<BatchId, (usize, usize)>,
    /// The batches that a reply had besides the requested one, the latest reply last.
    prefetched: Mutex<VecDeque<HashMap<BatchId, Arc<Batch>>>>,
}

impl MergedBatches {
    pub fn new(coordinator: Batches, shards: Vec<(Arc<ArchivePlan>, Source)>) -> Self {
        let mut sources = vec![(Source::Local(coordinator), Vec::new())];
        let mut locations = HashMap::new();
        for (plan, source) in shards {
            let ids = Vec::from_iter(
                plan.bids
                    .iter()
                    .chain(&plan.claim_batches)
                    .map(|(id, _)| *id),
            );
            locations
                .extend((ids.iter().enumerate()).map(|(index, id)| (*id, (sources.len(), index))));
            sources.push((source, ids));
        }
        Self {
            sources,
            locations,
            prefetched: Mutex::default(),
        }
    }

    fn get_location(&self, id: &BatchId) -> (usize, usize) {
        self.locations.get(id).copied().unwrap_or_default()
    }

    fn take_prefetched(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let mut replies = self.prefetched.lock();
        let batch = replies.iter_mut().find_map(|reply| reply.remove(id));
        replies.retain(|reply| !reply.is_empty());
        batch
    }
}

impl BatchSource for MergedBatches {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let (source_index, index) = self.get_location(id);
        let (remote, ids) = match &self.sources[source_index] {
            (Source::Local(batches), _) => return batches.read_batch(id),
            (Source::Remote(remote), ids) => (remote, &ids[index..]),
        };
        self.take_prefetched(id).or_else(|| {
            let mut reply = remote.fetch_batches(&ids[..ids.len().min(MAX_PREFETCH_COUNT)]);
            let (batch, mut replies) = (reply.remove(id)?, self.prefetched.lock());
            if replies.len() == MAX_PREFETCHED_REPLIES {
                replies.pop_front();
            }
            replies.push_back(reply);
            Some(batch)
        })
    }

    /// Asks each source once, and all machines at the same time.
    fn read_ranges(&self, ranges: &[BatchRange]) -> Option<Vec<u8>> {
        let mut requests = vec![Vec::new(); self.sources.len()];
        for range in ranges {
            requests[self.get_location(&range.0).0].push(range.clone());
        }
        let reads = (self.sources.iter().zip(requests))
            .map(|((source, _), ranges)| source.start_read(ranges));
        let replies = Vec::from_iter(reads)
            .into_iter()
            .map(|complete_read| complete_read());
        let replies: Vec<_> = replies.collect::<Option<_>>()?;
        let mut unread = Vec::from_iter(replies.iter().map(Vec::as_slice));
        let parts = (ranges.iter())
            .map(|(id, range)| unread[self.get_location(id).0].split_off(..range.len()));
        Some(parts.collect::<Option<Vec<_>>>()?.concat())
    }
}

//! Reads a full or public archive in chunks, from the coordinator's disk and from its shards.
//!
//! Each chunk is read by a task of its own, so a slow reader holds neither a thread nor a turn at the disk.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use headers::ETag;
use tally_protocol::encoding::encode;
use tally_protocol::{Certificate, Checkpoint, ItemKind, RoundId, ShardIndex};
use tally_replica::{
    AcceptedItems, ArchivePiece, ArchivePlan, BatchId, CiphertextIndexer, CiphertextRun,
    LocatedBids,
};

use super::Api;
use super::representation::create_etag;
use super::shard_batches::{BatchQuery, Batches, convert_read_error};
use crate::http::{Connection, HttpResult};
use crate::network::{join_task, run_blocking};

/// A chunk takes no further batch once it has this many bids, which is about 256 kB.
const BIDS_PER_CHUNK: usize = 64;
/// A declaration has an eighth of a bid's size.
const DECLARATIONS_PER_BID: usize = 8;
/// The chunks that a fast download reads at once. They fill a link of 2 Gbit/s to a shard that is 60 ms away.
pub(super) const READ_AHEAD_CHUNKS: usize = 64;
/// The bids that one query of the index locates, and the queries that each shard has at once.
const BIDS_PER_INDEX_QUERY: usize = 2048;
const CONCURRENT_INDEX_QUERIES: usize = 2;

/// What both archives of a round are read from.
#[derive(Clone)]
pub(super) struct Source {
    pub round: RoundId,
    pub plan: Arc<ArchivePlan>,
    pub checkpoint: Option<Certificate<Checkpoint>>,
    /// Those of the control log.
    pub batches: Batches,
    /// The shard that has each other batch of `plan`.
    pub shards: Arc<HashMap<BatchId, ShardIndex>>,
    /// See [`Replica::has_provisional_archive`](tally_replica::Replica::has_provisional_archive).
    pub is_provisional: bool,
}

impl Source {
    fn find_shard(&self, id: &BatchId) -> Option<ShardIndex> {
        self.shards.get(id).copied()
    }

    /// Divides `batches` into ranges that are each in one log, and that end once they have `bid_count` bids.
    /// A `None` is a range by itself.
    fn group_batches<'a>(
        &self,
        batches: impl Iterator<Item = Option<&'a AcceptedItems>>,
        bid_count: usize,
    ) -> Vec<Range<usize>> {
        let (mut groups, mut weight, mut previous_log) = (Vec::<Range<usize>>::new(), 0, None);
        for (index, items) in batches.enumerate() {
            let log = items.map(|(id, _)| self.find_shard(id));
            match groups.last_mut() {
                Some(group)
                    if log.is_some()
                        && log == previous_log
                        && weight < bid_count * DECLARATIONS_PER_BID =>
                {
                    group.end += 1;
                }
                _ => (_, weight) = (groups.push(index..index + 1), 0),
            }
            weight += items.map_or(0, |(id, flags)| match id.kind {
                Some(ItemKind::Bid) => flags.len() * DECLARATIONS_PER_BID,
                _ => flags.len(),
            });
            previous_log = log;
        }
        groups
    }
}

fn get_items(piece: &ArchivePiece) -> Option<&AcceptedItems> {
    match piece {
        ArchivePiece::Items(items) => Some(items),
        _ => None,
    }
}

pub(super) struct Archive {
    pieces: Vec<ArchivePiece>,
    /// The pieces of each chunk, and its size once it has been read.
    chunks: Vec<(Range<usize>, OnceLock<u64>)>,
    pub source: Source,
    pub etag: ETag,
}

impl Archive {
    fn new(source: Source, pieces: Vec<ArchivePiece>, name: &str) -> Self {
        let attach_size = |range: Range<usize>| match &pieces[range.start] {
            ArchivePiece::Ciphertexts(run) => (range, (run.get_frame_size() as u64).into()),
            _ => (range, OnceLock::new()),
        };
        let groups = source.group_batches(pieces.iter().map(get_items), BIDS_PER_CHUNK);
        // The checkpoint binds the declarations, which an old round's plan has whole.
        let plan = ArchivePlan {
            declarations: None,
            ..ArchivePlan::clone(&source.plan)
        };
        Self {
            chunks: groups.into_iter().map(attach_size).collect(),
            pieces,
            etag: create_etag(&encode(&(name, &plan, &source.checkpoint))),
            source,
        }
    }

    pub fn create_full(source: Source) -> Self {
        let pieces = source.plan.list_pieces(source.checkpoint.as_ref());
        Self::new(source, pieces, "full")
    }

    /// Returns the archive's length if every chunk has been read.
    pub fn get_known_length(&self) -> Option<u64> {
        self.chunks.iter().map(|(_, size)| size.get()).sum()
    }

    /// Returns the chunks that overlap `range`, and the bytes to skip in the first. Unless `range` starts at
    /// 0, the length must be known.
    pub fn locate_range(&self, range: &Range<u64>) -> (Range<usize>, u64) {
        let (mut indices, mut skipped_size, mut end) = (0..self.chunks.len(), range.start, 0);
        for (index, size) in (self.chunks.iter().map_while(|(_, size)| size.get())).enumerate() {
            end += size;
            if end <= range.start {
                (indices.start, skipped_size) = (index + 1, range.start - end);
            } else if end >= range.end {
                indices.end = index + 1;
                break;
            }
        }
        (indices, skipped_size)
    }

    pub fn list_unmeasured_chunks(&self) -> Vec<usize> {
        Vec::from_iter((0..self.chunks.len()).filter(|index| self.chunks[*index].1.get().is_none()))
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }
}

/// How the chunks of one download are read.
#[derive(Clone)]
pub(super) struct ReadOptions {
    /// The number of chunks that are read before the client takes them.
    pub chunk_count: usize,
    /// The connection that pays for the processor time.
    pub payer: Option<Arc<Connection>>,
}

impl Api {
    async fn read_ciphertexts(
        self: &Arc<Self>,
        source: &Source,
        run: &CiphertextRun,
    ) -> HttpResult<Vec<u8>> {
        let (ranges, scope) = (run.list_ranges(), (source.round, &source.batches));
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for range in &ranges {
            let shard = source.find_shard(&range.0);
            requests.entry(shard).or_default().push(range.clone());
        }
        let read_ranges = |(shard, ranges): (&_, &Vec<_>)| {
            self.query_batches::<Vec<u8>>(scope, *shard, BatchQuery::Ranges(ranges.clone()))
        };
        let replies = try_join_all(requests.iter().map(read_ranges)).await?;
        let mut unread =
            BTreeMap::from_iter(requests.keys().zip(replies.iter().map(Vec::as_slice)));
        let parts = (ranges.iter()).map_while(|(id, range)| {
            unread
                .get_mut(&source.find_shard(id))?
                .split_off(..range.len())
        });
        let (bids, run) = (Vec::from_iter(parts).concat(), run.clone());
        let frame = self.read_disk(move || run.encode_frame(&bids)).await;
        if frame.is_err() {
            for (shard, ranges) in requests {
                let ids = ranges.into_iter().map(|(id, _)| id).collect();
                (self.query_batches::<()>(scope, shard, BatchQuery::Check(ids))).await?;
            }
        }
        frame.map_err(convert_read_error)
    }

    async fn read_chunk(self: Arc<Self>, archive: Arc<Archive>, index: usize) -> HttpResult<Bytes> {
        let ((range, size), source) = (&archive.chunks[index], &archive.source);
        let bytes = match &archive.pieces[range.start] {
            ArchivePiece::Items((id, _)) => {
                let batches = archive.pieces[range.clone()].iter().filter_map(get_items);
                let query = BatchQuery::Frames(batches.cloned().collect());
                let scope = (source.round, &source.batches);
                (self.query_batches(scope, source.find_shard(id), query)).await?
            }
            ArchivePiece::Ciphertexts(run) => self.read_ciphertexts(source, run).await?,
            _ => {
                let (archive, index) = (archive.clone(), range.start);
                let read = move || archive.pieces[index].encode(&*archive.source.batches);
                self.read_disk(read).await.map_err(convert_read_error)?
            }
        };
        let (actual, expected) = (bytes.len() as u64, *size.get_or_init(|| bytes.len() as u64));
        (actual == expected).then(|| bytes.into()).ok_or_else(|| {
            convert_read_error(format!(
                "chunk {index} has {actual} bytes; expected {expected}"
            ))
        })
    }

    /// Streams the chunks at `indices`. `get_archive` is called for each.
    pub(super) fn read_chunks<G, I>(
        self: &Arc<Self>,
        get_archive: G,
        indices: I,
        options: ReadOptions,
    ) -> impl Stream<Item = HttpResult<Bytes>> + use<G, I>
    where
        G: Fn() -> HttpResult<Arc<Archive>>,
        I: IntoIterator<Item = usize>,
    {
        let (api, ReadOptions { chunk_count, payer }) = (self.clone(), options);
        let start_read = move |index| {
            let read = get_archive().map(|archive| api.clone().read_chunk(archive, index));
            let read = async { read?.await };
            join_task(match payer.clone() {
                Some(connection) => tokio::spawn(connection.run_task(read)),
                None => tokio::spawn(read),
            })
        };
        stream::iter(indices).map(start_read).buffered(chunk_count)
    }

    /// Lays out the public archive. Each shard reads its own batches, and all do so at once.
    pub(super) async fn index_public_archive(
        self: Arc<Self>,
        source: Source,
    ) -> HttpResult<Archive> {
        let (api, bids) = (&self, &source.plan.bids);
        let groups = source.group_batches(bids.iter().map(Some), BIDS_PER_INDEX_QUERY);
        let find_shard = |group: &Range<usize>| source.find_shard(&bids[group.start].0);
        let mut shards = Vec::new();
        for groups in groups.chunk_by(|left, right| find_shard(left) == find_shard(right)) {
            let mut queries = Vec::new();
            for group in groups {
                let (scope, shard) = ((source.round, &source.batches), find_shard(group));
                queries.push(async move {
                    let query = BatchQuery::Bids(bids[group.clone()].to_vec());
                    let located: Vec<LocatedBids> = api.query_batches(scope, shard, query).await?;
                    HttpResult::Ok((group.clone(), located))
                });
            }
            shards.push(
                stream::iter(queries)
                    .buffered(CONCURRENT_INDEX_QUERIES)
                    .boxed(),
            );
        }
        let round = self.get_round(source.round).await?.0.clone();
        let mut indexer = CiphertextIndexer::new(round, source.plan.clone());
        let mut replies = stream::select_all(shards);
        while let Some((group, located)) = replies.try_next().await? {
            (group.zip(located))
                .try_for_each(|(index, bids)| indexer.add_batch(index, bids))
                .map_err(convert_read_error)?;
        }
        drop(replies);
        run_blocking(move || {
            let pieces = indexer.list_pieces(source.checkpoint.as_ref());
            Ok(Archive::new(
                source,
                pieces.map_err(convert_read_error)?,
                "public",
            ))
        })
        .await
    }
}

//! Streams a round's full or public archive from its plan and the batch store.
//!
//! A piece is read only when the client has taken the previous one, so a slow reader holds neither
//! a thread nor a turn at the disk.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use headers::ETag;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode;
use tally_protocol::{Certificate, Checkpoint, ReadToken, RoundId};
use tally_replica::{ArchivePiece, ArchivePlan, BatchSource, CiphertextIndexer, Driver, Replica};

use super::access::{Confidential, Reader};
use super::openapi::Binary;
use super::representation::{Selection, create_etag};
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{HttpError, HttpResult};
use crate::inbox::Priority;
use crate::network::run_blocking;

/// One turn at the disk reads pieces until it has this many bytes.
const MIN_CHUNK_SIZE: usize = 256 << 10;
/// The number of pieces that one turn at the disk measures, and the turns taken at once.
const PIECES_PER_MEASUREMENT: usize = 32;
const CONCURRENT_MEASUREMENTS: usize = 2;

/// How long a request waits for the index of a public archive. Clients wait twice as long for headers.
const INDEX_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type Batches = Arc<dyn BatchSource + Send + Sync>;

pub(super) struct Archive {
    /// Each piece, and its size once it has been read.
    pieces: Vec<(ArchivePiece, OnceLock<u64>)>,
    source: Source,
    etag: ETag,
}

/// What both archives of a round are read from.
#[derive(Clone)]
struct Source {
    plan: Arc<ArchivePlan>,
    checkpoint: Option<Certificate<Checkpoint>>,
    batches: Batches,
    /// See [`Replica::has_provisional_archive`].
    is_provisional: bool,
}

/// A piece's index, and the offset in the archive at which it starts.
#[derive(Clone, Copy, Default)]
struct Cursor {
    index: usize,
    offset: u64,
}

impl Archive {
    fn new(source: Source, pieces: Vec<ArchivePiece>, name: &str) -> Self {
        let attach_size = |piece| {
            let size = match &piece {
                ArchivePiece::Ciphertexts(run) => (run.get_frame_size() as u64).into(),
                _ => OnceLock::new(),
            };
            (piece, size)
        };
        // The checkpoint binds the declarations, which can have hundreds of megabytes.
        let plan = ArchivePlan {
            declarations: None,
            ..ArchivePlan::clone(&source.plan)
        };
        Self {
            pieces: pieces.into_iter().map(attach_size).collect(),
            etag: create_etag(&encode(&(name, &plan, &source.checkpoint))),
            source,
        }
    }

    fn create_full(source: Source) -> Self {
        let pieces = source.plan.list_pieces(source.checkpoint.as_ref());
        Self::new(source, pieces, "full")
    }

    /// Returns the archive's length if every piece has been read.
    fn get_known_length(&self) -> Option<u64> {
        self.pieces.iter().map(|(_, size)| size.get()).sum()
    }

    fn read_piece(&self, index: usize) -> io::Result<Vec<u8>> {
        let (piece, size) = &self.pieces[index];
        let bytes = piece.encode(&*self.source.batches)?;
        size.get_or_init(|| bytes.len() as u64);
        Ok(bytes)
    }

    /// Returns the next bytes of `range` from `cursor` on, or `None` at its end.
    fn read_chunk(
        &self,
        mut cursor: Cursor,
        range: &Range<u64>,
    ) -> io::Result<Option<(Bytes, Cursor)>> {
        let mut chunk = Vec::new();
        while chunk.len() < MIN_CHUNK_SIZE
            && cursor.offset < range.end
            && let Some((_, size)) = self.pieces.get(cursor.index)
        {
            cursor.offset += match size.get() {
                Some(size) if cursor.offset + size <= range.start => *size,
                _ => {
                    let bytes = self.read_piece(cursor.index)?;
                    let locate = |offset: u64| {
                        offset.saturating_sub(cursor.offset).min(bytes.len() as u64) as usize
                    };
                    let part = &bytes[locate(range.start)..locate(range.end)];
                    chunk.reserve_exact(part.len());
                    chunk.extend_from_slice(part);
                    bytes.len() as u64
                }
            };
            cursor.index += 1;
        }
        Ok((!chunk.is_empty()).then(|| (chunk.into(), cursor)))
    }
}

fn has_provisional_archive(driver: &Driver) -> bool {
    (driver.as_control()).is_some_and(Replica::has_provisional_archive)
}

impl Api {
    async fn load_ended_source(&self, round: RoundId) -> HttpResult<Option<Source>> {
        let storage = self.storage.clone();
        let stored = self.read_disk(move || storage.open_ended_round(round));
        Ok(stored.await?.map(|stored| Source {
            plan: Arc::new(stored.plan),
            checkpoint: Some(stored.checkpoint),
            batches: stored.files,
            is_provisional: false,
        }))
    }

    async fn load_current_source(&self, round: RoundId) -> HttpResult<Option<Source>> {
        let call = self.inbox.call(Priority::High, move |current| {
            let has_result = current.replica.get_result().is_some();
            (has_result && current.batches.round == round).then(|| {
                (
                    current.replica.get_archive_plan(),
                    has_provisional_archive(&current.replica),
                    current.batches.clone(),
                )
            })
        });
        let Some((plan, is_provisional, batches)) = call.await? else {
            return Ok(None);
        };
        let plan = plan.ok_or_else(|| {
            let message = format!("this node is verifying the decryption shares of round {round}");
            HttpError::new(ErrorCode::Overloaded, message)
        })?;
        Ok(Some(Source {
            plan,
            checkpoint: None,
            batches,
            is_provisional,
        }))
    }

    /// Returns whether `archive` lists a plaintext check although the share sets have arrived since.
    async fn is_outdated(&self, archive: &Archive) -> HttpResult<bool> {
        if !archive.source.is_provisional {
            return Ok(false);
        }
        let call = (self.inbox).call(Priority::High, |current| {
            has_provisional_archive(&current.replica)
        });
        Ok(!call.await?)
    }

    async fn get_full_archive(self: &Arc<Self>, round: RoundId) -> HttpResult<Arc<Archive>> {
        let archive = self.get_cached_archive(round).await?;
        if !self.is_outdated(&archive).await? {
            return Ok(archive);
        }
        self.release_archives();
        self.get_cached_archive(round).await
    }

    async fn get_cached_archive(self: &Arc<Self>, round: RoundId) -> HttpResult<Arc<Archive>> {
        self.check_not_abandoned(round)?;
        let (api, cache) = (self.clone(), &self.get_caches(round).archives);
        let load = async move {
            let source = if api.has_ended(round) {
                api.load_ended_source(round).await?
            } else {
                api.load_current_source(round).await?
            };
            let mut source = source.ok_or_else(|| create_unavailable_error("archive", round))?;
            (source.plan, source.batches) = api.attach_shards(source.plan, source.batches).await?;
            Ok(run_blocking(|| Archive::create_full(source)).await)
        };
        cache.get_or_load(round, load).await
    }

    async fn load_public_archive(
        self: Arc<Self>,
        round: RoundId,
        source: Source,
    ) -> HttpResult<Archive> {
        let verified = self.get_round(round).await?.0.clone();
        let mut indexer = CiphertextIndexer::new(verified, source.plan.clone());
        while !indexer.is_complete() {
            let batches = source.batches.clone();
            let read = self.read_disk(move || indexer.read_batches(&*batches).map(|()| indexer));
            indexer = (read.await).map_err(|error| self.report_damage(round, &error))?;
        }
        let create = move || {
            let pieces = indexer.list_pieces(source.checkpoint.as_ref());
            Archive::new(source, pieces, "public")
        };
        Ok(run_blocking(create).await)
    }

    /// Returns the archive that anyone may read. It is the full one if that names no private bidder.
    async fn get_public_archive(self: &Arc<Self>, round: RoundId) -> HttpResult<Arc<Archive>> {
        let full = self.get_full_archive(round).await?;
        if !full.source.plan.has_private_bids() {
            return Ok(full);
        }
        let load = self.clone().load_public_archive(round, full.source.clone());
        // The checkpoint changes the archive, so the cache follows the source and not the clock.
        let cache = &self.caches[usize::from(full.source.checkpoint.is_some())].public_archives;
        let archive = tokio::time::timeout(INDEX_TIMEOUT, cache.get_or_load(round, load));
        archive.await.unwrap_or_else(|_| {
            let message = format!("this node is sorting the public archive of round {round}");
            Err(HttpError::new(ErrorCode::Overloaded, message))
        })
    }

    fn report_damage(&self, round: RoundId, error: &io::Error) -> HttpError {
        tracing::info!(%round, %error, "cannot read an archive");
        if self.has_ended(round) {
            // Backfill stores the damaged batch in a segment that this archive does not know.
            self.release_archives();
        }
        create_unavailable_error("archive", round)
    }

    /// Reads the pieces whose sizes are not known yet.
    async fn measure_archive(&self, archive: &Arc<Archive>) -> io::Result<()> {
        let measure_pieces = |start: usize| {
            let archive = archive.clone();
            self.read_disk(move || {
                (start..archive.pieces.len().min(start + PIECES_PER_MEASUREMENT))
                    .filter(|index| archive.pieces[*index].1.get().is_none())
                    .try_for_each(|index| archive.read_piece(index).map(drop))
            })
        };
        let starts = stream::iter((0..archive.pieces.len()).step_by(PIECES_PER_MEASUREMENT));
        starts
            .map(measure_pieces)
            .buffer_unordered(CONCURRENT_MEASUREMENTS)
            .try_collect()
            .await
    }
}

/// Download a round's public archive, once its result is certified.
///
/// It is the full archive if the bidder list is public. The archive gains the checkpoint when the
/// round ends. If the node cannot read a part of it, the response is aborted, never ended early.
/// `Range` with `If-Range` resumes a download from the same node.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/archive", params(("round" = u64, Path, description = "The round")),
    responses((status = 200, description = "The archive", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_archive(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let archive = api.get_public_archive(round).await?;
    stream_archive(api, round, archive, &headers).await
}

/// Download a round's full archive, which has every carrier's submissions.
///
/// The exchange or a node must sign the request, unless the bidder list is public.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/archive/full", params(("round" = u64, Path, description = "The round"), ReadToken),
    responses((status = 200, description = "The archive", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_full_archive(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
    uri: Uri,
    headers: HeaderMap,
) -> HttpResult<Confidential<Response>> {
    api.authorize(round, &uri, Reader::ExchangeOrNode).await?;
    let archive = api.get_full_archive(round).await?;
    (stream_archive(api, round, archive, &headers).await).map(Confidential)
}

async fn stream_archive(
    api: Arc<Api>,
    round: RoundId,
    archive: Arc<Archive>,
    headers: &HeaderMap,
) -> HttpResult<Response> {
    let selection = Selection::new(headers, &archive.etag);
    if matches!(selection, Selection::Part(_)) && archive.get_known_length().is_none() {
        let result = api.measure_archive(&archive).await;
        result.map_err(|error| api.report_damage(round, &error))?;
    }
    let (etag, length) = (archive.etag.clone(), archive.get_known_length());
    Ok(selection.respond(etag, length, |range| {
        let owner = api.clone();
        let chunks = stream::try_unfold(Cursor::default(), move |cursor| {
            let (api, archive, range) = (api.clone(), archive.clone(), range.clone());
            async move {
                api.read_disk(move || archive.read_chunk(cursor, &range))
                    .await
            }
        });
        Body::from_stream(chunks.inspect_err(move |error| _ = owner.report_damage(round, error)))
    }))
}

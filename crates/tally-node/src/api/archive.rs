//! Streams a round's archive from its plan and the batch store.
//!
//! A piece is read only when the client has taken the previous one, so a slow reader holds neither
//! a thread nor a turn at the disk.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use headers::ETag;
use tally_protocol::encoding::encode;
use tally_protocol::{Certificate, Checkpoint, RoundId};
use tally_replica::{ArchivePiece, ArchivePlan, BatchSource};

use super::openapi::Binary;
use super::representation::{Selection, create_etag};
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::HttpResult;
use crate::inbox::Priority;
use crate::network::run_blocking;

/// One turn at the disk reads pieces until it has this many bytes.
const MIN_CHUNK_SIZE: usize = 256 << 10;
/// The number of pieces that one turn at the disk measures, and the turns taken at once.
const PIECES_PER_MEASUREMENT: usize = 32;
const CONCURRENT_MEASUREMENTS: usize = 2;

pub(super) type Batches = Arc<dyn BatchSource + Send + Sync>;

pub(super) struct Archive {
    /// Each piece, and its size once it has been read.
    pieces: Vec<(ArchivePiece, OnceLock<u64>)>,
    batches: Batches,
    etag: ETag,
}

/// A piece's index, and the offset in the archive at which it starts.
#[derive(Clone, Copy, Default)]
struct Cursor {
    index: usize,
    offset: u64,
}

impl Archive {
    fn new(
        plan: &ArchivePlan,
        checkpoint: Option<&Certificate<Checkpoint>>,
        batches: Batches,
    ) -> Self {
        let pieces = plan.list_pieces(checkpoint).into_iter();
        Self {
            pieces: pieces.map(|piece| (piece, OnceLock::new())).collect(),
            batches,
            etag: create_etag(&encode(&(plan, checkpoint))),
        }
    }

    /// Returns the archive's length if every piece has been read.
    fn get_known_length(&self) -> Option<u64> {
        self.pieces.iter().map(|(_, size)| size.get()).sum()
    }

    fn read_piece(&self, index: usize) -> io::Result<Vec<u8>> {
        let (piece, size) = &self.pieces[index];
        let bytes = piece.encode(&*self.batches)?;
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

impl Api {
    async fn load_ended_archive(&self, round: RoundId) -> HttpResult<Option<Archive>> {
        let storage = self.storage.clone();
        self.read_disk(move || {
            let stored = storage.open_ended_round(round)?;
            Ok(stored
                .map(|stored| Archive::new(&stored.plan, Some(&stored.checkpoint), stored.files)))
        })
        .await
    }

    async fn load_current_archive(&self, round: RoundId) -> HttpResult<Option<Archive>> {
        let call = self.inbox.call(Priority::High, move |current| {
            let plan = current.replica.get_archive_plan();
            plan.filter(|_| current.batches.round == round)
                .zip(Some(current.batches.clone()))
        });
        let found = call.await?;
        Ok(run_blocking(|| found.map(|(plan, batches)| Archive::new(&plan, None, batches))).await)
    }

    async fn get_archive(self: &Arc<Self>, round: RoundId) -> HttpResult<Arc<Archive>> {
        let (api, cache) = (self.clone(), &self.get_caches(round).archives);
        let load = async move {
            let archive = if api.has_ended(round) {
                api.load_ended_archive(round).await?
            } else {
                api.load_current_archive(round).await?
            };
            archive.ok_or_else(|| create_unavailable_error("archive", round))
        };
        cache.get_or_load(round, load).await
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

/// Download a round's archive, once its result is certified.
///
/// The archive gains the claims and the checkpoint when the round ends. If the node cannot read a
/// part of it, the response is aborted, never ended early. `Range` with `If-Range` resumes a
/// download from the same node.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/archive", params(("round" = u64, Path, description = "The round")),
    responses((status = 200, description = "The archive", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_archive(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let archive = api.get_archive(round).await?;
    let selection = Selection::new(&headers, &archive.etag);
    if matches!(selection, Selection::Part(_)) && archive.get_known_length().is_none() {
        let result = api.measure_archive(&archive).await;
        result.map_err(|_| create_unavailable_error("archive", round))?;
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
        Body::from_stream(chunks.inspect_err(move |error| {
            tracing::info!(%round, %error, "aborted an archive download");
            if owner.has_ended(round) {
                // Backfill stores the damaged batch in a segment that this archive does not know.
                owner.release_archives();
            }
        }))
    }))
}

//! Serves a round's full or public archive.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use tally_protocol::api::ErrorCode;
use tally_protocol::{ReadToken, RoundId};
use tally_replica::{Driver, Replica};

use super::access::{Confidential, Reader};
use super::archive_stream::{Archive, READ_AHEAD_CHUNKS, ReadOptions, Source};
use super::openapi::Binary;
use super::representation::Selection;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{Connection, HttpError, HttpResult};
use crate::inbox::Priority;
use crate::network::run_blocking;
use crate::storage::PlanScope;

/// How long a request waits for the index of a public archive. Clients wait twice as long for headers.
const INDEX_TIMEOUT: Duration = Duration::from_secs(5);
/// The downloads that read ahead, besides the exchange's. Any further one reads one chunk at a time.
pub(super) const MAX_FAST_DOWNLOADS: usize = 2;

fn has_provisional_archive(driver: &Driver) -> bool {
    (driver.as_control()).is_some_and(Replica::has_provisional_archive)
}

impl Api {
    async fn load_ended_source(&self, round: RoundId) -> HttpResult<Option<Source>> {
        let storage = self.storage.clone();
        let stored = self.read_disk(move || storage.open_ended_round(round, PlanScope::Head));
        Ok(stored.await?.map(|stored| Source {
            round,
            shards: Arc::default(),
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
            round,
            shards: Arc::default(),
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
            let source = source.ok_or_else(|| create_unavailable_error("archive", round))?;
            let source = api.attach_shards(source).await?;
            Ok(run_blocking(|| Archive::create_full(source)).await)
        };
        cache.get_or_load(round, load).await
    }

    /// Returns the archive that anyone may read. It is the full one if that names no private bidder.
    async fn get_public_archive(self: &Arc<Self>, round: RoundId) -> HttpResult<Arc<Archive>> {
        let full = self.get_full_archive(round).await?;
        if !full.source.plan.has_private_bids() {
            return Ok(full);
        }
        let (api, index) = (
            self.clone(),
            self.clone().index_public_archive(full.source.clone()),
        );
        let load = async move {
            index
                .await
                .map_err(|error| api.report_damage(round, &error))
        };
        // The checkpoint changes the archive, so the cache follows the source and not the clock.
        let cache = &self.caches[usize::from(full.source.checkpoint.is_some())].public_archives;
        let archive = tokio::time::timeout(INDEX_TIMEOUT, cache.get_or_load(round, load));
        archive.await.unwrap_or_else(|_| {
            let message = format!("this node is sorting the public archive of round {round}");
            Err(HttpError::new(ErrorCode::Overloaded, message))
        })
    }

    fn report_damage(&self, round: RoundId, error: &HttpError) -> HttpError {
        tracing::info!(%round, error = error.0.message, "cannot read an archive");
        if self.has_ended(round) {
            // Backfill stores the damaged batch in a segment that this archive does not know.
            self.release_archives();
        }
        create_unavailable_error("archive", round)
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
    stream_archive(api, archive, &headers, false).await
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
    let is_exchange = api.authorize_exchange(round, &uri).is_ok();
    (stream_archive(api, archive, &headers, is_exchange).await).map(Confidential)
}

/// The exchange's download is not limited to its address's share of the processor.
async fn stream_archive(
    api: Arc<Api>,
    archive: Arc<Archive>,
    headers: &HeaderMap,
    is_exchange: bool,
) -> HttpResult<Response> {
    let (round, etag) = (archive.source.round, archive.etag.clone());
    let permit = (!is_exchange).then(|| api.fast_downloads.clone().try_acquire_owned());
    let options = ReadOptions {
        chunk_count: match permit {
            Some(Err(_)) => 1,
            _ => READ_AHEAD_CHUNKS,
        },
        payer: Connection::get_current().filter(|_| !is_exchange),
    };
    let selection = Selection::new(headers, &etag);
    if matches!(selection, Selection::Part(_)) {
        let indices = archive.list_unmeasured_chunks();
        let chunks = api.read_chunks(|| Ok(archive.clone()), indices, options.clone());
        let result = chunks.try_for_each(async |_| Ok(())).await;
        result.map_err(|error| api.report_damage(round, &error))?;
    }
    Ok(
        selection.respond(etag, archive.get_known_length(), |range| {
            let (indices, mut skipped_size) = archive.locate_range(&range);
            let mut remaining_size = range.end - range.start;
            let lease = api.leases.create_lease(round, &archive);
            let reader = lease.clone();
            let chunks = api.read_chunks(move || reader.get_value(), indices, options);
            let trim_chunk = move |chunk: HttpResult<Bytes>| {
                let _permit = &permit;
                let chunk = chunk.map_err(|error| match lease.get_value() {
                    Ok(_) => api.report_damage(round, &error),
                    Err(revocation) => revocation,
                });
                let chunk = chunk.map_err(|error| io::Error::other(error.0.message))?;
                lease.record_progress(chunk.len());
                let start = std::mem::take(&mut skipped_size) as usize;
                let size = remaining_size.min((chunk.len() - start) as u64);
                remaining_size -= size;
                io::Result::Ok(chunk.slice(start..start + size as usize))
            };
            Body::from_stream(chunks.map(trim_chunk))
        }),
    )
}

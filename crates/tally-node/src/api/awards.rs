//! Carriers' standings, and the notices and openings that the exchange posts after a round.
//!
//! None of this passes through the log, and the exchange signs all that is posted, so anyone may
//! relay it.

use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::Uri;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Certificate, Checkpoint, Committee, Digest, ExchangeSigned, LaneIndex, LaneOpenings, Notice,
    PublicKey, PublishedDeclarations, ReadToken, RoundId, SelectionRequest, Statement,
};
use tally_replica::PlanDeclarations;

use super::access::{Confidential, Reader};
use super::carriers::find_carrier;
use super::openapi::Binary;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{Connection, HttpError, HttpResult};
use crate::network::run_blocking;
use crate::storage::PlanScope;
use crate::storage::{AwardStore, PostError};

/// Returns whether the body had a notice that the node lacked.
type StoreBody = fn(&Committee, &RoundAwards, &[u8]) -> HttpResult<Result<bool, PostError>>;

/// What a node has of an ended round's awards.
pub(super) struct RoundAwards {
    store: Arc<AwardStore>,
    checkpoint: Certificate<Checkpoint>,
    checkpoint_digest: Digest,
    /// The round's committee, which may be an earlier one.
    committee: Committee,
    /// The size in bytes of the openings if every lane is re-listed.
    max_openings_size: usize,
}

impl RoundAwards {
    /// Checks that the exchange signed `signed`, which names `checkpoint`, for this round.
    fn authenticate<T: Statement>(
        &self,
        committee: &Committee,
        signed: &ExchangeSigned<T>,
        checkpoint: Digest,
    ) -> HttpResult<()> {
        if checkpoint == self.checkpoint_digest && signed.verify_signature(committee).is_ok() {
            return Ok(());
        }
        let message = "the body is not signed for this round by this committee's exchange_key";
        Err(HttpError::new(ErrorCode::BadSignature, message))
    }
}

impl Api {
    /// Returns the certified declarations of an ended round, as far as `scope` has them.
    pub(super) async fn read_plan_declarations(
        &self,
        round: RoundId,
        scope: PlanScope,
    ) -> HttpResult<(PlanDeclarations, Certificate<Checkpoint>)> {
        self.check_not_cancelled(round)?;
        let ending = self.read_final_plan(round, scope).await?;
        let (plan, checkpoint) =
            ending.ok_or_else(|| create_unavailable_error("declarations", round))?;
        let declarations = plan.declarations.ok_or_else(|| {
            let message = format!("round {round} has format version 1, whose claims are public");
            HttpError::new(ErrorCode::NotFound, message)
        })?;
        Ok((declarations, checkpoint))
    }

    pub(super) async fn read_declarations(
        &self,
        round: RoundId,
    ) -> HttpResult<PublishedDeclarations> {
        let (stored, checkpoint) = self.read_plan_declarations(round, PlanScope::Whole).await?;
        Ok(PublishedDeclarations {
            declarations: stored.list.expect("a whole plan has the list"),
            checkpoint,
        })
    }

    async fn get_awards(self: &Arc<Self>, id: RoundId) -> HttpResult<Arc<RoundAwards>> {
        self.check_not_abandoned(id)?;
        let unavailable = move || create_unavailable_error("standings", id);
        let (api, checkpoint) = (
            self.clone(),
            self.storage.get_checkpoint(id).ok_or_else(unavailable)?,
        );
        let load = async move {
            let round = api.get_round(id).await?.0.clone();
            let open_store = || {
                let storage = api.storage.clone();
                run_blocking(move || storage.open_award_store(id))
            };
            let mut store = open_store().await?;
            if store.is_none() {
                let declarations = api.read_declarations(id).await?.declarations;
                let (storage, round) = (api.storage.clone(), round.clone());
                run_blocking(move || storage.write_standings(&round, &declarations)).await?;
                store = open_store().await?;
            }
            let lanes = (0..round.manifest().lanes.len() as u32).map(LaneIndex);
            Ok(RoundAwards {
                max_openings_size: LaneOpenings::get_max_size(&round, lanes),
                store: store.ok_or_else(unavailable)?,
                checkpoint_digest: checkpoint.statement.get_digest(round.committee()),
                checkpoint,
                committee: round.committee().clone(),
            })
        };
        self.awards.get_or_load(id, load).await
    }

    /// Does [`Self::get_awards`], and meanwhile charges what HTTP/2 buffers of the unread `body`.
    async fn get_awards_for_post(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        round: RoundId,
        body: &mut Body,
    ) -> HttpResult<Arc<RoundAwards>> {
        let size = body.size_hint().exact().unwrap_or(u64::MAX);
        let _reservation = connection.reserve(size.min(Notice::MAX_UPLOAD_SIZE as u64) as usize)?;
        self.get_awards(round).await
    }

    /// Reads a body of the exchange, and passes it to `store` off the network threads.
    async fn handle_post(
        self: Arc<Self>,
        connection: Arc<Connection>,
        round: RoundId,
        mut body: Body,
        get_max_size: fn(&RoundAwards) -> usize,
        store: StoreBody,
    ) -> HttpResult<()> {
        let awards = (self.get_awards_for_post(&connection, round, &mut body)).await?;
        let (bytes, reservation) = connection.read_body(body, get_max_size(&awards)).await?;
        let result = run_blocking(move || {
            let (start, _reservation) = (Instant::now(), reservation);
            let result = store(&awards.committee, &awards, &bytes);
            // Only the exchange can sign new notices, so its upload is not throttled.
            if !matches!(result, Ok(Ok(true))) {
                connection.charge_work(start.elapsed());
            }
            result
        });
        result.await?.map(drop).map_err(HttpError::malformed)
    }
}

/// Get a carrier's declarations and its ranks in the draw, once the round has ended.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/carriers/{key}/standing",
    params(("round" = u64, Path, description = "The round"), ("key" = String, Path, description = "The carrier's public key"), ReadToken),
    responses((status = 200, description = "A `PublishedStanding`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_standing(
    State(api): State<Arc<Api>>,
    ApiPath((round, key)): ApiPath<(RoundId, PublicKey)>,
    uri: Uri,
) -> HttpResult<Confidential<Vec<u8>>> {
    api.authorize(round, &uri, Reader::Carrier(key)).await?;
    let awards = api.get_awards(round).await?;
    let round = api.get_round(round).await?.0.clone();
    let carrier = find_carrier(&round, &key)?;
    let read = move || (awards.store).read_standing(&round, carrier, awards.checkpoint.clone());
    Ok(Confidential(encode_versioned(&api.read_disk(read).await?)))
}

/// Get the exchange's sealed notice to a carrier that declared, once the awards are published.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/carriers/{key}/notice",
    params(("round" = u64, Path, description = "The round"), ("key" = String, Path, description = "The carrier's public key"), ReadToken),
    responses((status = 200, description = "An `ExchangeSigned<Notice>`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_notice(
    State(api): State<Arc<Api>>,
    ApiPath((round, key)): ApiPath<(RoundId, PublicKey)>,
    uri: Uri,
) -> HttpResult<Confidential<Vec<u8>>> {
    api.authorize(round, &uri, Reader::Carrier(key)).await?;
    let awards = api.get_awards(round).await?;
    let carrier = find_carrier(&api.get_round(round).await?.0, &key)?;
    let checkpoint = awards.checkpoint_digest;
    let notice = api.read_disk(move || awards.store.read_notice(carrier));
    let (sealed, signature) =
        (notice.await?).ok_or_else(|| create_unavailable_error("notice", round))?;
    let statement = Notice {
        checkpoint,
        carrier,
        sealed,
    };
    Ok(Confidential(encode_versioned(&ExchangeSigned {
        statement,
        signature,
    })))
}

/// Get the exchange's proofs of each lane's number of awards, once it has published them.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/awards", params(("round" = u64, Path, description = "The round")),
    responses((status = 200, description = "An `ExchangeSigned<LaneOpenings>`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_openings(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
) -> HttpResult<Vec<u8>> {
    api.check_not_cancelled(round)?;
    let storage = api.storage.clone();
    let openings = api.read_disk(move || storage.read_openings(round)).await?;
    openings.ok_or_else(|| create_unavailable_error("awards", round))
}

/// Fix the lanes that the exchange re-lists in an ended round, before it signs any notice.
#[utoipa::path(
    post, path = "/v1/rounds/{round}/selection", params(("round" = u64, Path, description = "The round")),
    request_body(content = Binary, content_type = "application/octet-stream", description = "An `ExchangeSigned<SelectionRequest>`"),
    responses((status = 200, description = "The `SelectionState` that is on disk", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn post_selection(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath(round): ApiPath<RoundId>,
    mut body: Body,
) -> HttpResult<Confidential<Vec<u8>>> {
    let awards = (api.get_awards_for_post(&connection, round, &mut body)).await?;
    let (bytes, reservation) = (connection.read_body(body, SelectionRequest::MAX_SIZE)).await?;
    run_blocking(move || {
        let _reservation = reservation;
        connection.run_charged(|| {
            let request: ExchangeSigned<SelectionRequest> =
                decode_versioned(&bytes).map_err(HttpError::malformed)?;
            awards.authenticate(&awards.committee, &request, request.statement.checkpoint)?;
            let state = api.storage.update_selection(round, request)?;
            Ok(Confidential(encode_versioned(&state)))
        })
    })
    .await
}

/// Store some of the exchange's notices for an ended round. They are served once it is published.
#[utoipa::path(
    post, path = "/v1/rounds/{round}/notices", params(("round" = u64, Path, description = "The round")),
    request_body(content = Binary, content_type = "application/octet-stream", description = "A list of `ExchangeSigned<Notice>`"),
    responses((status = 200, description = "The notices are stored")),
)]
pub(super) async fn post_notices(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath(round): ApiPath<RoundId>,
    body: Body,
) -> HttpResult<()> {
    let get_max_size =
        |awards: &RoundAwards| Notice::MAX_UPLOAD_SIZE + awards.store.max_notice_size;
    api.handle_post(
        connection,
        round,
        body,
        get_max_size,
        |committee, awards, bytes| {
            let notices: Vec<ExchangeSigned<Notice>> =
                decode_versioned(bytes).map_err(HttpError::malformed)?;
            let mut new_notices = Vec::new();
            for notice in notices {
                if !awards.store.contains_notice(&notice)? {
                    awards.authenticate(committee, &notice, notice.statement.checkpoint)?;
                    new_notices.push(notice);
                }
            }
            let result = awards.store.write_notices(&new_notices)?;
            Ok(result.map(|()| !new_notices.is_empty()))
        },
    )
    .await
}

/// Publish the awards of an ended round. The node must have the notice of every declarer.
#[utoipa::path(
    post, path = "/v1/rounds/{round}/awards", params(("round" = u64, Path, description = "The round")),
    request_body(content = Binary, content_type = "application/octet-stream", description = "An `ExchangeSigned<LaneOpenings>`"),
    responses((status = 200, description = "The notices and openings are on disk, and are served")),
)]
pub(super) async fn post_openings(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath(round): ApiPath<RoundId>,
    body: Body,
) -> HttpResult<()> {
    let get_max_size = |awards: &RoundAwards| awards.max_openings_size.min(LaneOpenings::MAX_SIZE);
    let post = api.clone().handle_post(
        connection,
        round,
        body,
        get_max_size,
        |committee, awards, bytes| {
            let openings: ExchangeSigned<LaneOpenings> =
                decode_versioned(bytes).map_err(HttpError::malformed)?;
            awards.authenticate(committee, &openings, openings.statement.checkpoint)?;
            Ok(awards.store.publish_openings(bytes)?.map(|()| false))
        },
    );
    post.await.inspect(|()| api.inventory.record_awards(round))
}

//! A round's certified documents. They never change, so each is encoded and compressed once.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::response::Response;
use serde::Deserialize;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Digest, ExcerptSource, Format, LaneCurve, LaneIndex, PublishedClaims, PublishedTotals,
    ReadToken, ResultExcerpt, RoundId,
};

use super::access::{Confidential, Reader};
use super::openapi::Binary;
use super::representation::Representations;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{HttpError, HttpResult};
use crate::network::run_blocking;
use crate::storage::PlanScope;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Document {
    Round,
    Terms,
    Result,
    Overview,
    Claims,
    Declarations,
    Totals,
    Ending,
}

type Encoder = Box<dyn FnOnce() -> Vec<u8> + Send>;

async fn get_encoder(api: Arc<Api>, id: RoundId, document: Document) -> HttpResult<Encoder> {
    Ok(match document {
        Document::Round => {
            let round = api.get_round(id).await?;
            Box::new(move || encode_versioned(round.0.certified()))
        }
        Document::Terms => {
            let round = api.get_round(id).await?;
            Box::new(move || encode_versioned(&round.0.certified().get_terms()))
        }
        Document::Result => {
            let result = api.get_result(id).await?;
            Box::new(move || encode_versioned(&result.0))
        }
        Document::Overview => {
            let result = api.get_result(id).await?;
            if !api.get_round(id).await?.0.has_result_overview() {
                let message = format!("round {id} has format version 1, which has no overview");
                return Err(HttpError::new(ErrorCode::NotFound, message));
            }
            Box::new(move || encode_versioned(&result.0.get_overview()))
        }
        Document::Claims => {
            api.check_not_cancelled(id)?;
            if !api.get_round(id).await?.0.has_public_claims() {
                let message = format!("round {id} has declarations in place of public claims");
                return Err(HttpError::new(ErrorCode::NotFound, message));
            }
            let ending = api.read_final_plan(id, PlanScope::Head).await?;
            let (plan, checkpoint) =
                ending.ok_or_else(|| create_unavailable_error("claims", id))?;
            let claims = plan.claims;
            Box::new(move || encode_versioned(&PublishedClaims { claims, checkpoint }))
        }
        Document::Declarations => {
            let published = api.read_declarations(id).await?;
            Box::new(move || encode_versioned(&published))
        }
        Document::Ending => {
            let ending = api.get_ending(id).await?;
            Box::new(move || encode_versioned(&*ending))
        }
        Document::Totals => {
            let (stored, checkpoint) = api.read_plan_declarations(id, PlanScope::Head).await?;
            let round = api.get_round(id).await?;
            Box::new(move || {
                encode_versioned(&PublishedTotals {
                    totals: (stored.list_totals(&round.0))
                        .expect("a head has the totals or the list"),
                    checkpoint,
                })
            })
        }
    })
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct CacheParameters {
    /// The committee's fingerprint. It makes the URL name one immutable document, so that caches
    /// need not revalidate it.
    committee: Option<Digest>,
}

pub(super) struct DocumentRequest {
    api: Arc<Api>,
    round: RoundId,
    headers: HeaderMap,
    is_immutable: bool,
}

impl FromRequestParts<Arc<Api>> for DocumentRequest {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> HttpResult<Self> {
        let ApiPath(round) = ApiPath::from_request_parts(parts, api).await?;
        let query = Query::<CacheParameters>::try_from_uri(&parts.uri);
        Ok(Self {
            api: api.clone(),
            round,
            headers: std::mem::take(&mut parts.headers),
            is_immutable: query.is_ok_and(|query| {
                query.committee == Some(*api.storage.get_chain().get_round_committee(round).id())
            }),
        })
    }
}

impl DocumentRequest {
    async fn respond(self, document: Document) -> HttpResult<Response> {
        if matches!(document, Document::Result | Document::Overview) {
            self.api.status.wait_for_announced_result(self.round).await;
        }
        let encoder = get_encoder(self.api.clone(), self.round, document);
        let load = async move {
            let encode = encoder.await?;
            // The declarations are random points, so gzip would take long and save little.
            let is_compressible = document != Document::Declarations;
            Ok(run_blocking(move || Representations::new(encode(), is_compressible)).await)
        };
        let cache = &self.api.get_caches(self.round).documents;
        let representations = cache.get_or_load((self.round, document), load).await?;
        let lease = self.api.leases.create_lease(self.round, &representations);
        let mut response = representations.respond(lease, &self.headers);
        let status = response.status();
        let policy = if !status.is_success() && status != StatusCode::NOT_MODIFIED {
            // A cache would answer every request for the URL with this 412 or 416.
            "no-store"
        } else if self.is_immutable {
            "public, max-age=31536000, immutable"
        } else {
            "public, no-cache"
        };
        (response.headers_mut()).insert(header::CACHE_CONTROL, HeaderValue::from_static(policy));
        Ok(response)
    }
}

macro_rules! define_handlers {
    ($($(#[doc = $summary:tt])+ $name:ident: $path:tt, $document:ident, $description:tt;)+) => {$(
        $(#[doc = $summary])+
        #[utoipa::path(
            get, path = $path, params(("round" = u64, Path, description = "The round"), CacheParameters),
            responses((status = 200, description = $description, body = Binary, content_type = "application/octet-stream")),
        )]
        pub(super) async fn $name(request: DocumentRequest) -> HttpResult<Response> {
            request.respond(Document::$document).await
        }
    )+};
}

define_handlers! {
    /// Get a round's manifest and keys, once the committee has certified them.
    get_round: "/v1/rounds/{round}", Round, "A `CertifiedRound`";
    /// Get a round's manifest and keys without the roster.
    get_terms: "/v1/rounds/{round}/terms", Terms, "A `CertifiedRound` whose roster is omitted";
    /// Get a round's certified curves and clearing prices.
    get_result: "/v1/rounds/{round}/result", Result, "A `PublishedResult`";
    /// Get a round's certified clearing prices without the curves.
    get_overview: "/v1/rounds/{round}/result/overview", Overview, "A `ResultOverview`";
    /// Get the public claims of a version 1 round that has ended.
    get_claims: "/v1/rounds/{round}/claims", Claims, "A `PublishedClaims`";
    /// Get the sum of each lane's encrypted answers, once the round has ended.
    get_totals: "/v1/rounds/{round}/declarations/totals", Totals, "A `PublishedTotals`";
    /// Get the final close of a round that has ended, or the reason for its cancellation.
    get_ending: "/v1/rounds/{round}/ending", Ending, "A `PublishedEnding`";
}

/// Get every encrypted answer of a round that has ended, and the bidders that gave none.
///
/// The exchange must sign the request, unless the bidder list is public.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/declarations", params(("round" = u64, Path, description = "The round"), ReadToken),
    responses((status = 200, description = "A `PublishedDeclarations`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_declarations(
    uri: Uri,
    request: DocumentRequest,
) -> HttpResult<Confidential<Response>> {
    (request.api.authorize(request.round, &uri, Reader::Exchange)).await?;
    request
        .respond(Document::Declarations)
        .await
        .map(Confidential)
}

/// Get one lane's curve, with the proof that it belongs to the result's overview.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/result/lanes/{lane}",
    params(("round" = u64, Path, description = "The round"), ("lane" = u32, Path, description = "The lane's index in the manifest")),
    responses((status = 200, description = "A `LaneCurve`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_curve(
    State(api): State<Arc<Api>>,
    ApiPath((round, lane)): ApiPath<(RoundId, LaneIndex)>,
) -> HttpResult<Vec<u8>> {
    let (result, tree) = &*api.get_result(round).await?;
    let result = (result.lanes.get(lane.0 as usize).cloned())
        .ok_or_else(|| create_lane_error(round, lane))?;
    let path = tree.get_path(lane.0);
    Ok(encode_versioned(&LaneCurve { lane, result, path }))
}

fn create_lane_error(round: RoundId, lane: LaneIndex) -> HttpError {
    let message = format!("round {round} has no lane with index {lane}");
    HttpError::new(ErrorCode::NotFound, message)
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ExcerptParameters {
    /// The indices of up to 256 lanes, separated by commas.
    lanes: Option<String>,
}

fn parse_lanes(
    query: Result<Query<ExcerptParameters>, QueryRejection>,
) -> HttpResult<Vec<LaneIndex>> {
    let lanes: Option<Vec<_>> = query.ok().and_then(|query| {
        let texts = query
            .lanes
            .iter()
            .flat_map(|list| list.split_terminator(','));
        texts.map(|text| text.parse().ok().map(LaneIndex)).collect()
    });
    let lanes = lanes
        .ok_or_else(|| HttpError::malformed("lanes must be whole numbers, separated by commas"))?;
    let (count, limit) = (lanes.len(), ResultExcerpt::MAX_LANE_COUNT);
    if count > limit {
        let message = format!("lanes has {count} entries; the limit is {limit}");
        return Err(HttpError::new(ErrorCode::TooLarge, message));
    }
    Ok(lanes)
}

/// Get the certified clearing prices of some lanes, with the proof that they belong to the result.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/result/excerpt",
    params(("round" = u64, Path, description = "The round"), ExcerptParameters),
    responses((status = 200, description = "A `ResultExcerpt`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_excerpt(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
    query: Result<Query<ExcerptParameters>, QueryRejection>,
) -> HttpResult<Vec<u8>> {
    let (lanes, loader) = (parse_lanes(query)?, api.clone());
    api.status.wait_for_announced_result(round).await;
    let load = async move {
        let result = loader.get_result(round).await?;
        if loader.get_round(round).await?.0.manifest().format < Format::V5 {
            let message =
                format!("round {round} has a format version below 5, which has no excerpts");
            return Err(HttpError::new(ErrorCode::NotFound, message));
        }
        Ok(run_blocking(move || ExcerptSource::new(result.0.get_overview())).await)
    };
    let source = api
        .get_caches(round)
        .excerpts
        .get_or_load(round, load)
        .await?;
    let excerpt = source.create_excerpt(&lanes);
    Ok(encode_versioned(
        &excerpt.map_err(|lane| create_lane_error(round, lane))?,
    ))
}

//! The HTTP API of the service, and its OpenAPI document.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Path, Query, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tally_protocol::api::Phase;
use tally_protocol::encoding::hash;
use tally_protocol::{AwardRule, BidderList, Digest, Price, RoundId, Timestamp};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::Service;
use super::bids::{BidsRequest, BidsResponse, read_bids, replace_bids};
use super::error::{ErrorCode, ErrorResponse, ServiceError};
use super::events::EventPage;
use super::registry::ServedCarrier;
use super::round::ServedRound;
use crate::carrier::progress::get_close_time;

const MAX_BODY_SIZE: usize = 16 << 20;
const MAX_WAIT_MS: u64 = 60_000;

type ApiResult<T = Response> = Result<T, ServiceError>;

fn reject_input(cause: impl ToString) -> ServiceError {
    ServiceError::new(ErrorCode::InvalidInput, cause.to_string())
}

fn create_json_response(body: impl IntoResponse) -> Response {
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

/// An extractor whose rejection is a [`ServiceError`].
struct Checked<T>(T);

impl<S: Sync, T: FromRequestParts<S, Rejection: ToString>> FromRequestParts<S> for Checked<T> {
    type Rejection = ServiceError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        (T::from_request_parts(parts, state).await)
            .map(Self)
            .map_err(reject_input)
    }
}

async fn load_round(service: &Arc<Service>, id: RoundId) -> ApiResult<Arc<ServedRound>> {
    if let Some(round) = service.find_round(id) {
        return Ok(round);
    }
    let current = service.view.borrow().status.map(|status| status.round);
    // The status can lag behind a round that has just opened.
    if id.0 == 0 || current.is_some_and(|current| id.0 > current.0 + 1) {
        return Err(ServiceError::new(
            ErrorCode::NotFound,
            format!("there is no round {id}"),
        ));
    }
    service
        .run_blocking(move |service| service.load_round(id))
        .await
}

fn get_carrier(service: &Service, carrier_id: &str) -> ApiResult<Arc<ServedCarrier>> {
    service.registry.find_carrier(carrier_id).ok_or_else(|| {
        let message = format!(
            "the service has no carrier {carrier_id:?}; PUT /v1/carriers/{{carrier_id}} adds one"
        );
        ServiceError::new(ErrorCode::NotFound, message)
    })
}

/// The committee's last known state.
#[derive(Serialize, ToSchema)]
struct Status {
    round: RoundId,
    /// The round takes bids in `bidding`.
    phase: Phase,
    /// The close, with extensions.
    close_time: Option<Timestamp>,
    claim_deadline: Option<Timestamp>,
}

/// Get the current round and its phase.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = Status)))]
async fn get_status(State(service): State<Arc<Service>>) -> ApiResult<Json<Status>> {
    let status = service.view.borrow().status;
    let status = status.ok_or_else(|| {
        ServiceError::new(ErrorCode::Unavailable, "the committee has not answered yet")
    })?;
    Ok(Json(Status {
        round: status.round,
        phase: status.phase,
        close_time: status.close_time,
        claim_deadline: status.claim_deadline,
    }))
}

#[derive(Serialize, ToSchema)]
struct CarrierList<'a> {
    carriers: Vec<&'a ServedCarrier>,
}

/// List the carriers, with those whose directories were added since the start.
#[utoipa::path(get, path = "/v1/carriers", responses((status = 200, description = "The carriers", body = CarrierList)))]
async fn list_carriers(State(service): State<Arc<Service>>) -> ApiResult {
    let scan = |service: &Arc<Service>| {
        (service.registry.scan_directories()).map(|()| service.registry.list_carriers())
    };
    let carriers = service.run_blocking(scan).await?;
    let carriers = carriers.iter().map(Arc::as_ref).collect();
    Ok(Json(CarrierList { carriers }).into_response())
}

/// Make a carrier's key and enrolment request. An existing key is never replaced.
#[utoipa::path(
    put, path = "/v1/carriers/{carrier_id}",
    params(("carrier_id" = String, Path, description = "The id under which the exchange knows the carrier")),
    responses((status = 200, description = "The carrier", body = ServedCarrier)),
)]
async fn put_carrier(
    State(service): State<Arc<Service>>,
    Checked(Path(carrier_id)): Checked<Path<String>>,
) -> ApiResult {
    let carrier = service
        .run_blocking(move |service| service.registry.create_carrier(&carrier_id))
        .await?;
    Ok(Json(&*carrier).into_response())
}

/// A lane, whose grid has the prices from `min_price` to `max_price` in steps of `price_step`.
#[derive(Serialize, ToSchema)]
struct LaneTerms<'a> {
    lane_id: &'a str,
    origin: &'a str,
    destination: &'a str,
    currency: &'a str,
    #[schema(value_type = String)]
    min_price: Price,
    #[schema(value_type = String)]
    max_price: Price,
    #[schema(value_type = String)]
    price_step: Price,
    /// The number of carriers needed.
    demand: u32,
    /// The most units that one carrier can offer.
    max_units: u8,
    details: BTreeMap<&'a String, &'a String>,
}

/// What the committee has certified about a round.
#[derive(Serialize, ToSchema)]
struct RoundTerms<'a> {
    round: RoundId,
    title: &'a str,
    /// The close, with extensions while the round is the current one.
    close_time: Timestamp,
    /// `draw` or `cheapest-first`.
    #[schema(value_type = String)]
    award_rule: AwardRule,
    /// `private` or `public`.
    #[schema(value_type = String)]
    bidder_list: BidderList,
    lanes: Vec<LaneTerms<'a>>,
}

/// Get a round's terms and lanes.
#[utoipa::path(
    get, path = "/v1/rounds/{round}", params(("round" = u64, Path)),
    responses((status = 200, description = "The terms", body = RoundTerms)),
)]
async fn get_round(
    State(service): State<Arc<Service>>,
    Checked(Path(id)): Checked<Path<RoundId>>,
) -> ApiResult {
    let session = load_round(&service, id).await?.get_session(&service);
    let manifest = session.round.manifest();
    let lanes = manifest.lanes.iter().map(|lane| LaneTerms {
        lane_id: &lane.id,
        origin: &lane.origin,
        destination: &lane.destination,
        currency: &lane.currency,
        min_price: lane.min_price,
        max_price: lane.get_price(manifest.step_count - 1),
        price_step: lane.price_step,
        demand: lane.demand,
        max_units: lane.max_units.get(),
        details: manifest.detail_names.iter().zip(&lane.details).collect(),
    });
    let terms = RoundTerms {
        round: id,
        title: &manifest.title,
        close_time: get_close_time(&session),
        award_rule: manifest.award_rule,
        bidder_list: manifest.bidder_list,
        lanes: lanes.collect(),
    };
    Ok(Json(terms).into_response())
}

/// Replace a carrier's unsent bids, and say when to send them.
///
/// The response follows their encryption and a write to disk, and `bids` events report their verdicts.
/// A repeated request never makes a second bid.
#[utoipa::path(
    put, path = "/v1/rounds/{round}/carriers/{carrier_id}/bids",
    params(("round" = u64, Path), ("carrier_id" = String, Path)),
    request_body = BidsRequest,
    responses((status = 200, description = "All of the carrier's bids", body = BidsResponse)),
)]
async fn put_bids(
    State(service): State<Arc<Service>>,
    Checked(Path((id, carrier_id))): Checked<Path<(RoundId, String)>>,
    body: Result<Bytes, BytesRejection>,
) -> ApiResult {
    let body =
        body.map_err(|error| reject_input(format!("{error}; the limit is {MAX_BODY_SIZE} bytes")))?;
    let request: BidsRequest = serde_json::from_slice(&body).map_err(reject_input)?;
    let (carrier, round) = (
        get_carrier(&service, &carrier_id)?,
        load_round(&service, id).await?,
    );
    let job = round.start_job(&service, &carrier);
    let guard = job.lock.clone().lock_owned().await;
    // The closure runs to its end even if the client disconnects.
    let replace = move |service: &Arc<Service>| {
        let result = replace_bids(service, &round, (&carrier, &job), &request);
        job.has_changed.notify_one();
        drop(guard);
        result
    };
    Ok(create_json_response(service.run_blocking(replace).await?))
}

/// Get a carrier's saved bids, with their verdicts and receipts.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/carriers/{carrier_id}/bids",
    params(("round" = u64, Path), ("carrier_id" = String, Path)),
    responses((status = 200, description = "All of the carrier's bids", body = BidsResponse)),
)]
async fn get_bids(
    State(service): State<Arc<Service>>,
    Checked(Path((id, carrier_id))): Checked<Path<(RoundId, String)>>,
) -> ApiResult {
    let (carrier, round) = (
        get_carrier(&service, &carrier_id)?,
        load_round(&service, id).await?,
    );
    let body = service
        .run_blocking(move |service| read_bids(service, &round, &carrier))
        .await?;
    Ok(create_json_response(body))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EventQuery {
    /// The id of the last event that the caller has. The default is 0.
    after: usize,
    /// How long to wait for an event, at most 60000. The default is 0.
    wait_ms: u64,
}

/// Get a round's events in order. They keep their ids across restarts.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/events", params(("round" = u64, Path), EventQuery),
    responses((status = 200, description = "The next events, if any", body = EventPage)),
)]
async fn list_events(
    State(service): State<Arc<Service>>,
    Checked(Path(id)): Checked<Path<RoundId>>,
    Checked(Query(EventQuery { after, wait_ms })): Checked<Query<EventQuery>>,
) -> ApiResult {
    if wait_ms > MAX_WAIT_MS {
        return Err(reject_input(format!(
            "wait_ms={wait_ms} exceeds the limit of {MAX_WAIT_MS}"
        )));
    }
    let round = load_round(&service, id).await?;
    round
        .events
        .wait_for_event(after, Duration::from_millis(wait_ms))
        .await;
    Ok(create_json_response(
        service
            .run_blocking(move |_| round.events.read_page(after))
            .await?,
    ))
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tally carrier service",
        version = "1",
        description = "The local API of `tally carrier serve`. Prices are decimal strings, and times \
                       are milliseconds since the Unix epoch. New fields and event types can appear.",
    ),
    paths(get_status, list_carriers, put_carrier, get_round, put_bids, get_bids, list_events),
    components(schemas(ErrorResponse)),
    security(("token" = [])),
)]
struct ServiceApi;

async fn get_openapi() -> ApiResult {
    let mut document = ServiceApi::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    (document.components.get_or_insert_default()).add_security_scheme("token", scheme);
    let content = Content::new(Some(Ref::from_schema_name("ErrorResponse")));
    let error = ResponseBuilder::new()
        .description("An error")
        .content("application/json", content)
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.put].into_iter().flatten() {
            operation.tags = None;
            (operation.responses.responses).insert("default".to_owned(), error.clone().into());
        }
    }
    let text = document.to_pretty_json().map_err(anyhow::Error::from)?;
    Ok(create_json_response(text + "\n"))
}

/// Tokens are compared by their digests, so that the time of a comparison says nothing about the token.
fn hash_token(token: &str) -> Digest {
    hash("tally v5 service token", token)
}

async fn check_token(State(expected): State<Digest>, request: Request, next: Next) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let credentials = header.and_then(|value| value.to_str().ok()?.split_once(' '));
    if credentials.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("Bearer") && hash_token(token.trim()) == expected
    }) {
        return next.run(request).await;
    }
    let message = "expected the header `Authorization: Bearer TOKEN`, with the content of the service's file `token`";
    (
        [(WWW_AUTHENTICATE, "Bearer")],
        ServiceError::new(ErrorCode::Unauthorized, message),
    )
        .into_response()
}

async fn reject_path() -> ServiceError {
    ServiceError::new(
        ErrorCode::NotFound,
        "there is no such path or method; see /v1/openapi.json",
    )
}

/// Every request but that for the OpenAPI document needs `token`.
pub fn create_router(service: Arc<Service>, token: &str) -> Router {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/carriers", get(list_carriers))
        .route("/v1/carriers/{carrier_id}", put(put_carrier))
        .route("/v1/rounds/{round}", get(get_round))
        .route(
            "/v1/rounds/{round}/carriers/{carrier_id}/bids",
            get(get_bids).put(put_bids),
        )
        .route("/v1/rounds/{round}/events", get(list_events))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_path)
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::from_fn_with_state(
            hash_token(token),
            check_token,
        ))
        .route("/v1/openapi.json", get(get_openapi))
        .with_state(service)
}

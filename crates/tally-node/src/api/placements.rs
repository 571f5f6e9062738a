//! Which machine of each firm runs each shard.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use tally_protocol::{Digest, Placements};

use super::Api;
use super::openapi::Binary;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PlacementParameters {
    /// The version of the client's placements. If this node has the same, the list is empty.
    known: Option<Digest>,
}

/// Get the latest signed placement of each firm that has several machines.
#[utoipa::path(
    get, path = "/v1/placements", params(PlacementParameters),
    responses((status = 200, description = "A list of `SignedPlacement`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_placements(
    State(api): State<Arc<Api>>,
    query: Result<Query<PlacementParameters>, QueryRejection>,
) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let (version, mut body) = api.firm.get_encoded_placements();
    if query.is_ok_and(|query| query.known == Some(version)) {
        body = Placements::default().encode().into();
    }
    (headers, body).into_response()
}

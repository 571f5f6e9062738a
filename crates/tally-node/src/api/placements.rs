//! Which machine of each firm runs each shard.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};

use super::Api;
use super::openapi::Binary;

/// Get the latest signed placement of each firm that has several machines.
#[utoipa::path(
    get, path = "/v1/placements",
    responses((status = 200, description = "A list of `SignedPlacement`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_placements(State(api): State<Arc<Api>>) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, api.firm.get_encoded_placements()).into_response()
}

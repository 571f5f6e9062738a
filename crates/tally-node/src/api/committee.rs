//! The chain of committees, from which a client with an earlier file follows successions.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};

use super::Api;

/// Get the committees that this node knows, as a committee file.
///
/// Trust a later committee only by its `succession`, and an earlier one only if a weak quorum
/// reports it.
#[utoipa::path(
    get, path = "/v1/committee",
    responses((status = 200, description = "A committee file", body = String, content_type = "application/toml")),
)]
pub(super) async fn get_committee(State(api): State<Arc<Api>>) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "application/toml"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
    (headers, api.storage.get_chain_text()).into_response()
}

//! The OpenAPI document, generated from the handlers and their types.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::IntoResponse;
use tally_protocol::api::ApiError;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{OpenApi, ToSchema};

use super::{archive, awards, carriers, documents, requests, status};

/// Bytes in the format that the specification defines for the type named in the description.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct Binary(#[expect(dead_code, reason = "the type only names a schema")] Vec<u8>);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tally node API",
        version = "1",
        description = "The public API of each node of a tally committee. Receipts, refusals and \
                       documents are signed: check them against the committee file.",
    ),
    paths(
        status::get_status,
        super::committee::get_committee,
        super::placements::get_placements,
        super::progress::get_heartbeats,
        requests::post_submission,
        requests::query_outcomes,
        requests::post_proposal,
        documents::get_round,
        documents::get_terms,
        carriers::get_roster_entry,
        carriers::get_submissions,
        super::participation::get_participation,
        documents::get_result,
        documents::get_overview,
        documents::get_excerpt,
        documents::get_curve,
        documents::get_claims,
        documents::get_declarations,
        documents::get_totals,
        documents::get_ending,
        awards::get_standing,
        awards::get_notice,
        awards::get_openings,
        awards::post_selection,
        awards::post_notices,
        awards::post_openings,
        archive::get_archive,
        archive::get_full_archive,
        super::timings::get_timings,
    ),
    components(schemas(ApiError))
)]
struct PublicApi;

/// Returns the public API's OpenAPI document as JSON.
pub fn get_openapi_document() -> &'static str {
    static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
        let mut document = PublicApi::openapi();
        let error = ResponseBuilder::new()
            .description("An error. Status 503 is retryable, and every other status is final.")
            .content(
                "application/json",
                Content::new(Some(Ref::from_schema_name("ApiError"))),
            )
            .build();
        for path in document.paths.paths.values_mut() {
            for operation in [&mut path.get, &mut path.post].into_iter().flatten() {
                operation.tags = None;
                operation
                    .responses
                    .responses
                    .insert("default".to_owned(), error.clone().into());
            }
        }
        document
            .to_pretty_json()
            .expect("the document has a JSON representation")
            + "\n"
    });
    &DOCUMENT
}

pub(super) async fn get_openapi() -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, "application/json")],
        get_openapi_document(),
    )
}

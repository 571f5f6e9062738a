//! Tells the exchange who has bid and claimed in the current round.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use tally_protocol::api::ErrorCode;
use tally_protocol::api::participation::Participation;
use tally_protocol::{ReadToken, RoundId};

use super::access::Confidential;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{HttpError, HttpResult};
use crate::inbox::Priority;

/// Get the numbers of accepted and unclaimed bids of each carrier and each lane in the current round.
///
/// The exchange must sign the request, even if the bidder list is public. The counts are not certified.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/participation",
    params(("round" = u64, Path, description = "The round"), ReadToken),
    responses((status = 200, description = "The counts", body = Participation)),
)]
pub(super) async fn get_participation(
    State(api): State<Arc<Api>>,
    ApiPath(round): ApiPath<RoundId>,
    uri: Uri,
) -> HttpResult<Confidential<Json<Participation>>> {
    api.authorize_exchange(round, &uri)?;
    if api.has_ended(round) {
        let message = format!("round {round} has ended");
        return Err(HttpError::new(ErrorCode::RoundEnded, message));
    }
    let call = api.inbox.call(Priority::Low, move |current| {
        (current.replica.round() == round).then(|| current.replica.count_participation())?
    });
    let participation = call.await?;
    (participation.map(|participation| Confidential(Json(participation))))
        .ok_or_else(|| create_unavailable_error("participation", round))
}

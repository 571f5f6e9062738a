//! Tells the exchange who has bid and claimed in the current round.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use futures_util::future::try_join_all;
use tally_protocol::api::ErrorCode;
use tally_protocol::api::participation::{BidCounts, Participation};
use tally_protocol::{ReadToken, RoundId};

use super::access::Confidential;
use super::shard_requests::ShardQuery;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{HttpError, HttpResult};
use crate::inbox::Priority;
use crate::shards::Slot;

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
    let sharded = api.shards.find_round(round);
    let counts = match sharded.filter(|round| round.shard_count().get() > 1) {
        None => count_bids(&api.main_slot, round).await?,
        Some(verified) => {
            let ask_shard = |shard| api.ask_shard(shard, ShardQuery::Participation(round));
            let parts = try_join_all(verified.list_shards().map(ask_shard)).await?;
            (parts.into_iter().reduce(add_participation)).expect("a round has a shard")
        }
    };
    Ok(Confidential(Json(counts)))
}

/// Returns the counts of the carriers of `slot`.
pub(super) async fn count_bids(slot: &Slot, round: RoundId) -> HttpResult<Participation> {
    let call = slot.inbox.call(Priority::Low, move |current| {
        (current.replica.round() == round).then(|| current.replica.count_participation())?
    });
    (call.await?).ok_or_else(|| create_unavailable_error("participation", round))
}

/// The sum has the unclaimed bids only if both shards have the result.
fn add_participation(first: Participation, second: Participation) -> Participation {
    let add_lists = |first: Vec<u32>, second: Vec<u32>| {
        Vec::from_iter(std::iter::zip(first, second).map(|(a, b)| a.saturating_add(b)))
    };
    let add_counts = |(first, second): (BidCounts, BidCounts)| BidCounts {
        by_carrier: add_lists(first.by_carrier, second.by_carrier),
        by_lane: add_lists(first.by_lane, second.by_lane),
    };
    Participation {
        accepted: add_counts((first.accepted, second.accepted)),
        unclaimed: first.unclaimed.zip(second.unclaimed).map(add_counts),
    }
}

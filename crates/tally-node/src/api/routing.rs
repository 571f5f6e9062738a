//! Selects the log of this process that answers a request about a carrier's items.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use tally_protocol::api::ErrorCode;
use tally_protocol::{PublicKey, RoundId, ShardIndex, VerifiedRound};

use super::Api;
use super::sources::create_unavailable_error;
use crate::http::{HttpError, HttpResult};
use crate::shards::Slot;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ShardParameters {
    /// The carrier's shard. A query for outcomes needs it if the round has several.
    #[param(value_type = Option<u8>)]
    pub shard: Option<ShardIndex>,
}

impl<S: Sync> FromRequestParts<S> for ShardParameters {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let query = Query::try_from_uri(&parts.uri).map(|Query(parameters)| parameters);
        query.map_err(|_| HttpError::malformed("shard must be one whole number below 256"))
    }
}

/// What names the shard of a request.
#[derive(Clone, Copy)]
pub(super) enum Target {
    Carrier(PublicKey),
    Parameter(Option<ShardIndex>),
}

impl Target {
    fn select_shard(self, round: &VerifiedRound) -> HttpResult<ShardIndex> {
        let count = round.shard_count().get();
        match self {
            Self::Carrier(key) => Ok(round.get_carrier_shard(&key)),
            Self::Parameter(Some(shard)) if shard.0 < count => Ok(shard),
            Self::Parameter(None) if count == 1 => Ok(ShardIndex(0)),
            Self::Parameter(_) => Err(HttpError::malformed(format!(
                "round {} has shard_count {count}, so shard must be the carrier's shard, from 0 to {}",
                round.id(),
                count - 1
            ))),
        }
    }
}

/// Refuses the request on a further machine.
pub(super) async fn require_coordinator(
    State(api): State<Arc<Api>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    api.check_coordinator()?;
    Ok(next.run(request).await)
}

impl Api {
    fn check_coordinator(&self) -> HttpResult<()> {
        let message = "only the node's coordinator serves this request";
        (self.role.identity().map(drop))
            .ok_or_else(|| HttpError::new(ErrorCode::WrongShard, message))
    }

    pub(super) fn get_shard_slot(&self, shard: ShardIndex) -> HttpResult<Arc<Slot>> {
        self.shards.get_slot(shard).ok_or_else(|| {
            let message = format!("this machine does not run shard {shard}");
            HttpError::new(ErrorCode::WrongShard, message)
        })
    }

    /// Returns the slot that has the items of `target` in round `id`. For a round that this process does
    /// not know, that is the control log, which says why.
    pub(super) async fn find_slot(
        self: &Arc<Self>,
        id: RoundId,
        target: Target,
    ) -> HttpResult<Arc<Slot>> {
        let mut round = self.shards.find_round(id);
        if round.is_none() && self.has_ended(id) {
            round = self.get_round(id).await.ok().map(|found| found.0.clone());
        }
        match round {
            Some(round) => {
                let shard = target.select_shard(&round)?;
                if round.shard_count().get() > 1 {
                    return self.get_shard_slot(shard);
                }
                self.check_coordinator()?;
            }
            None if self.role.identity().is_some() => {}
            None if self.has_ended(id) => {
                self.check_not_cancelled(id)?;
                return Err(create_unavailable_error("manifest and keys", id));
            }
            None => {
                let message = format!("round {id} is not open on this machine");
                return Err(HttpError::new(ErrorCode::NotOpen, message));
            }
        }
        Ok(self.main_slot.clone())
    }
}

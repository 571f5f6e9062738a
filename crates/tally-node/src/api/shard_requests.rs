//! What a coordinator asks its shards. A slot of its own process and one on a further machine run the
//! same handler.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::encoding::encode;
use tally_protocol::{RoundId, ShardIndex};

use super::Api;
use crate::http::{HttpError, HttpResult};

/// Each variant names the type of its reply.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ShardQuery {
    /// `Participation`.
    Participation(RoundId),
}

/// The encoded reply, or the message of an error.
type Reply = Result<Vec<u8>, String>;

impl Api {
    /// Sends `query` to `shard`, wherever it runs, and decodes the reply.
    pub(super) async fn ask_shard<T: BorshDeserialize>(
        self: &Arc<Self>,
        shard: ShardIndex,
        query: ShardQuery,
    ) -> HttpResult<T> {
        let reply = match self.shards.get_link(shard) {
            None => self.answer_shard_query(shard, query).await,
            Some(link) => match link.call(encode(&(shard, query))).await {
                Ok(bytes) => {
                    borsh::from_slice(&bytes).unwrap_or_else(|error| Err(error.to_string()))
                }
                Err(error) => Err(error.message),
            },
        };
        let value = reply.and_then(|bytes| borsh::from_slice(&bytes).map_err(|e| e.to_string()));
        value.map_err(|cause| {
            let message = format!("shard {shard} of this node is not available: {cause}");
            HttpError(ApiError::new(ErrorCode::NotAvailable, message))
        })
    }

    /// Answers a request that the coordinator has sent over its [`ShardLink`](crate::shards::ShardLink).
    #[allow(dead_code, reason = "the host does not run further machines yet")]
    pub async fn handle_shard_request(self: &Arc<Self>, request: &[u8]) -> Vec<u8> {
        encode(&match borsh::from_slice(request) {
            Ok((shard, query)) => self.answer_shard_query(shard, query).await,
            Err(error) => Err(format!("the machine cannot decode the request: {error}")),
        })
    }

    async fn answer_shard_query(self: &Arc<Self>, shard: ShardIndex, query: ShardQuery) -> Reply {
        let answer = async {
            let slot = self.get_shard_slot(shard)?;
            HttpResult::Ok(match query {
                ShardQuery::Participation(round) => {
                    encode(&super::participation::count_bids(&slot, round).await?)
                }
            })
        };
        answer.await.map_err(|error| error.0.message)
    }
}

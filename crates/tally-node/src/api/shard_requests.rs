//! What a coordinator asks its shards. A slot of its own process and one on a further machine run the
//! same handler.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_backfill::ShardUpdate;
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::encoding::encode;
use tally_protocol::{RoundId, ShardIndex};

use super::Api;
use super::participation::count_bids;
use super::shard_batches::BatchQuery;
use super::sources::create_unavailable_error;
use crate::http::{HttpError, HttpResult};
use crate::network::run_blocking;

/// Each variant names the type of its reply.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ShardQuery {
    /// `Participation`.
    Participation(RoundId),
    /// A `PlanPage`.
    Plan {
        round: RoundId,
        start: u32,
        has_claims: bool,
    },
    /// The reply to that query.
    Batches(RoundId, BatchQuery),
    /// A `ShardState`.
    Update(ShardUpdate),
    /// The same for a further machine's own directories. It ignores the shard.
    MachineUpdate(ShardUpdate),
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
    pub async fn handle_shard_request(self: &Arc<Self>, request: &[u8]) -> Vec<u8> {
        encode(&match borsh::from_slice(request) {
            Ok((shard, query)) => self.answer_shard_query(shard, query).await,
            Err(error) => Err(format!("the machine cannot decode the request: {error}")),
        })
    }

    async fn answer_shard_query(self: &Arc<Self>, shard: ShardIndex, query: ShardQuery) -> Reply {
        let open_archive = async |round| {
            let slot = self.get_shard_slot(shard)?;
            self.open_shard_archive(&slot, round).await
        };
        let answer = async {
            match query {
                ShardQuery::Participation(round) => Ok(encode(
                    &count_bids(&*self.get_shard_slot(shard)?, round).await?,
                )),
                ShardQuery::Plan {
                    round,
                    start,
                    has_claims,
                } => {
                    let archive = open_archive(round).await?;
                    let read = move || Some(encode(&archive.get_page(start, has_claims)?));
                    (run_blocking(read).await)
                        .ok_or_else(|| create_unavailable_error("archive", round))
                }
                ShardQuery::Batches(round, query) => {
                    let batches = open_archive(round).await?.batches.clone();
                    self.answer_batch_query(round, batches, query).await
                }
                ShardQuery::Update(update) => Ok(encode(&self.apply_update(shard, update).await?)),
                ShardQuery::MachineUpdate(update) => {
                    let inventory = self.inventory.clone();
                    Ok(encode(
                        &run_blocking(move || inventory.apply_update(&update)).await?,
                    ))
                }
            }
        };
        answer.await.map_err(|error| error.0.message)
    }
}

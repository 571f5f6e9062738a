//! Reads an archive's batches of submissions on the machine that stores them.
//!
//! That machine checks and encodes them, so only the archive's own bytes cross the link to the coordinator.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::encode;
use tally_protocol::{RoundId, ShardIndex};
use tally_replica::{AcceptedItems, ArchivePiece, BatchId, BatchRange, BatchSource, LocatedBids};

use super::Api;
use super::shard_requests::ShardQuery;
use crate::http::{HttpError, HttpResult};
use tally_protocol::api::ErrorCode;

pub(super) type Batches = Arc<dyn BatchSource + Send + Sync>;

/// Each variant names the type of its reply.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum BatchQuery {
    /// The bytes of these batches' entries in the full archive.
    Frames(Vec<AcceptedItems>),
    /// The [`LocatedBids`] of each batch.
    Bids(Vec<AcceptedItems>),
    /// The concatenated bytes.
    Ranges(Vec<BatchRange>),
    /// `()`. Reading a batch whole starts its repair if it is damaged.
    Check(Vec<BatchId>),
}

pub(super) fn convert_read_error(error: impl ToString) -> HttpError {
    HttpError::new(ErrorCode::NotAvailable, error.to_string())
}

fn encode_frames(batches: Vec<AcceptedItems>, source: &dyn BatchSource) -> io::Result<Vec<u8>> {
    let frames = (batches.into_iter()).map(|items| ArchivePiece::Items(items).encode(source));
    Ok(encode(&frames.collect::<io::Result<Vec<_>>>()?.concat()))
}

impl Api {
    /// Returns the encoded reply to `query`, whose batches of `round` are in `source`.
    pub(super) async fn answer_batch_query(
        self: &Arc<Self>,
        round: RoundId,
        source: Batches,
        query: BatchQuery,
    ) -> HttpResult<Vec<u8>> {
        let reply = match query {
            BatchQuery::Frames(batches) => {
                (self.read_disk(move || encode_frames(batches, &*source))).await
            }
            BatchQuery::Bids(batches) => {
                let round = self.get_round(round).await?.0.clone();
                let locate = move |items| LocatedBids::read(&round, &items, &*source);
                let read = || {
                    batches
                        .into_iter()
                        .map(locate)
                        .collect::<io::Result<Vec<_>>>()
                };
                self.read_disk(|| Ok(encode(&read()?))).await
            }
            BatchQuery::Ranges(ranges) => {
                let read = move || encode(&source.read_ranges(&ranges).unwrap_or_default());
                Ok(self.read_disk(read).await)
            }
            BatchQuery::Check(ids) => {
                let read = move || ids.iter().for_each(|id| _ = source.read_batch(id));
                self.read_disk(read).await;
                Ok(Vec::new())
            }
        };
        reply.map_err(convert_read_error)
    }

    /// Sends `query` to `shard`. Without one, the round has no slots, and its batches are in `own_batches`.
    pub(super) async fn query_batches<T: BorshDeserialize>(
        self: &Arc<Self>,
        (round, own_batches): (RoundId, &Batches),
        shard: Option<ShardIndex>,
        query: BatchQuery,
    ) -> HttpResult<T> {
        let Some(shard) = shard else {
            let reply = self.answer_batch_query(round, own_batches.clone(), query);
            return borsh::from_slice(&reply.await?).map_err(convert_read_error);
        };
        self.ask_shard(shard, ShardQuery::Batches(round, query))
            .await
    }
}

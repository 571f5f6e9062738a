//! Joins the shards' parts of a round's archive to the coordinator's.

use std::pin::pin;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use tally_protocol::{CertifiedRound, ItemKind, RoundId, ShardIndex};
use tally_replica::{AcceptedItems, ArchivePlan};
use tokio::sync::mpsc;

use super::Api;
use super::archive_stream::{Archive, READ_AHEAD_CHUNKS, ReadOptions, Source};
use super::shard_batches::Batches;
use super::shard_requests::ShardQuery;
use super::sources::create_unavailable_error;
use crate::http::HttpResult;
use crate::inbox::Priority;
use crate::network::run_blocking;
use crate::shards::Slot;
use crate::storage::PlanScope;

/// With [`MAX_ITEMS`](tally_replica::Batch::MAX_ITEMS) flags each, a page of this many batches has under 9 MB.
const PAGE_LENGTH: usize = 8192;

/// A shard's part of an archive.
pub(super) struct ShardArchive {
    plan: Arc<ArchivePlan>,
    /// Whether `plan` has the claims.
    is_final: bool,
    pub batches: Batches,
}

/// Consecutive batches of a shard's plan.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PlanPage(Vec<AcceptedItems>);

impl ShardArchive {
    /// Returns the page that starts at index `start` of the bids, which the claims follow if `has_claims`.
    pub fn get_page(&self, start: u32, has_claims: bool) -> Option<PlanPage> {
        let claims = self.plan.declaration_batches.iter().filter(|_| has_claims);
        let batches = self.plan.bids.iter().chain(claims).skip(start as usize);
        (self.is_final || !has_claims)
            .then(|| PlanPage(batches.take(PAGE_LENGTH).cloned().collect()))
    }
}

impl Api {
    /// Returns the part of `slot`, once it has the result of `round`.
    pub(super) async fn open_shard_archive(
        &self,
        slot: &Slot,
        round: RoundId,
    ) -> HttpResult<Arc<ShardArchive>> {
        let unavailable = move || create_unavailable_error("archive", round);
        if !slot.has_ended(round) {
            let call = slot.inbox.call(Priority::High, move |current| {
                let plan = (current.replica.get_archive_plan())
                    .filter(|plan| plan.result.is_some() && current.batches.round == round)?;
                let is_final = !plan.shard.as_ref()?.part_digests.is_empty();
                let batches = current.batches.clone();
                Some(Arc::new(ShardArchive {
                    plan,
                    is_final,
                    batches,
                }))
            });
            return call.await?.ok_or_else(unavailable);
        }
        let storage = slot.storage.clone();
        let load = run_blocking(move || {
            let stored = storage
                .open_ended_round(round, PlanScope::Head)?
                .ok_or_else(unavailable)?;
            Ok(ShardArchive {
                // The roster and the result would take most of the memory.
                plan: Arc::new(ArchivePlan {
                    bids: stored.plan.bids,
                    declaration_batches: stored.plan.declaration_batches,
                    ..ArchivePlan::default()
                }),
                is_final: true,
                batches: stored.files,
            })
        });
        (self.get_slot_caches(slot).archives)
            .get_or_load(round, load)
            .await
    }

    /// Returns a plan with only the batches of `shard`.
    async fn fetch_shard_plan(
        self: &Arc<Self>,
        (round, has_claims): (RoundId, bool),
        shard: ShardIndex,
    ) -> HttpResult<Arc<ArchivePlan>> {
        let mut items = Vec::new();
        loop {
            let query = ShardQuery::Plan {
                round,
                start: items.len() as u32,
                has_claims,
            };
            let PlanPage(page) = self.ask_shard(shard, query).await?;
            let is_last = page.len() < PAGE_LENGTH;
            items.extend(page);
            if is_last {
                break;
            }
        }
        let mut plan = ArchivePlan::default();
        (plan.bids, plan.declaration_batches) =
            (items.into_iter()).partition(|(id, _)| id.kind == Some(ItemKind::Bid));
        Ok(Arc::new(plan))
    }

    /// Returns the source of the whole archive, given that of the coordinator's part.
    pub(super) async fn attach_shards(self: &Arc<Self>, source: Source) -> HttpResult<Source> {
        let (plan, is_sharded) = (&source.plan, |round: &&CertifiedRound| {
            round.manifest.shard_count.get() > 1
        });
        let Some(round) = (plan.result.as_ref().and(plan.round.as_ref())).filter(is_sharded) else {
            return Ok(source);
        };
        let scope = (source.round, plan.declarations.is_some());
        let fetch_plan = |index| self.fetch_shard_plan(scope, ShardIndex(index));
        let plans = try_join_all((0..round.manifest.shard_count.get()).map(fetch_plan)).await?;
        Ok(run_blocking(move || {
            let shards = (0..).map(ShardIndex).zip(&plans).flat_map(|(shard, plan)| {
                (plan.bids.iter().chain(&plan.declaration_batches)).map(move |(id, _)| (*id, shard))
            });
            Source {
                shards: Arc::new(shards.collect()),
                plan: Arc::new(source.plan.with_shards(&plans)),
                ..source
            }
        })
        .await)
    }

    /// Sends the full archive of a plan that is not stored yet to `sender`, until that is closed.
    pub(super) async fn send_archive(
        self: Arc<Self>,
        source: Source,
        sender: mpsc::Sender<Bytes>,
    ) -> HttpResult<()> {
        let source = self.attach_shards(source).await?;
        let archive = Arc::new(run_blocking(|| Archive::create_full(source)).await);
        let options = ReadOptions {
            chunk_count: READ_AHEAD_CHUNKS,
            payer: None,
        };
        let indices = 0..archive.chunk_count();
        let mut chunks = pin!(self.read_chunks(|| Ok(archive.clone()), indices, options));
        while let Some(chunk) = chunks.try_next().await?
            && sender.send(chunk).await.is_ok()
        {}
        Ok(())
    }
}

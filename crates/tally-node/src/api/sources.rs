//! Finds a round's certified values: in the replica while it runs, and on disk once it has ended.

use std::sync::Arc;

use tally_backfill::Store;
use tally_protocol::api::ErrorCode;
use tally_protocol::merkle::MerkleTree;
use tally_protocol::{
    Certificate, Checkpoint, ExcerptSource, PublishedEnding, PublishedResult, RoundId,
    VerifiedRound, build_curve_tree,
};
use tally_replica::{ArchivePlan, Driver};

use super::Api;
use super::archive_stream::Archive;
use super::cache::Cache;
use super::documents::Document;
use super::ended::EndedOutcomes;
use super::representation::Representations;
use super::shard_archives::ShardArchive;
use crate::http::{Connection, HttpError, HttpResult};
use crate::inbox::Priority;
use crate::network::run_blocking;
use crate::shards::Slot;
use crate::storage::PlanScope;

/// A certified value, and the tree that proves its parts.
pub(super) type WithTree<T> = (Arc<T>, MerkleTree);

pub(super) struct Caches {
    rounds: Cache<RoundId, WithTree<VerifiedRound>>,
    results: Cache<RoundId, WithTree<PublishedResult>>,
    pub excerpts: Cache<RoundId, ExcerptSource>,
    pub documents: Cache<(RoundId, Document), Representations>,
    pub archives: Cache<RoundId, Archive>,
    /// Each takes 8 bytes a bid, but loading one reads every batch of the round.
    pub public_archives: Cache<RoundId, Archive>,
    /// Each takes 2 kB, but loading one indexes the round's batches.
    pub endings: Cache<RoundId, PublishedEnding>,
}

impl Caches {
    pub fn new(charges_loads: bool) -> Self {
        Self {
            rounds: Cache::new(2, charges_loads),
            results: Cache::new(2, charges_loads),
            excerpts: Cache::new(2, charges_loads),
            documents: Cache::new(8, charges_loads),
            archives: Cache::new(1, charges_loads),
            public_archives: Cache::new(4, charges_loads),
            endings: Cache::new(256, charges_loads),
        }
    }
}

/// What is loaded of the rounds that have ended in one log.
pub(super) struct SlotCaches {
    pub outcomes: Cache<RoundId, EndedOutcomes>,
    pub archives: Cache<RoundId, ShardArchive>,
}

impl SlotCaches {
    pub fn new() -> Self {
        Self {
            outcomes: Cache::new(2, true),
            // The coordinator's archive, which loads these, has been charged.
            archives: Cache::new(4, false),
        }
    }
}

pub(super) fn create_unavailable_error(name: &str, round: RoundId) -> HttpError {
    HttpError::new(
        ErrorCode::NotAvailable,
        format!("this node does not have the {name} of round {round}"),
    )
}

impl Api {
    pub(super) fn has_ended(&self, round: RoundId) -> bool {
        round < self.storage.get_current_round()
    }

    /// Ended rounds have their own caches, so that requests for them cannot evict the current one.
    pub(super) fn get_caches(&self, round: RoundId) -> &Caches {
        &self.caches[usize::from(self.has_ended(round))]
    }

    pub(super) fn get_slot_caches(&self, slot: &Slot) -> &SlotCaches {
        &self.slot_caches[slot.shard().map_or(0, |shard| usize::from(shard.0) + 1)]
    }

    /// Runs `read` off the network threads, after the disk reads that were requested before it. A
    /// handler's client pays for its processor time.
    pub(super) async fn read_disk<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // The permit moves with the work, which continues if the client disconnects.
        let permit = self.disk_readers.clone().acquire_owned().await;
        let connection = Connection::get_current();
        run_blocking(move || {
            let _permit = permit;
            match connection {
                Some(connection) => connection.run_charged(read),
                None => read(),
            }
        })
        .await
    }

    /// Returns the slots that can have a round's manifest and result.
    fn list_document_slots(&self) -> Vec<Arc<Slot>> {
        match self.role.identity() {
            Some(_) => vec![self.main_slot.clone()],
            None => self.shards.list_slots(),
        }
    }

    /// Returns what `select` finds in a stored plan of `round`.
    async fn read_document<T: Send + 'static>(
        &self,
        round: RoundId,
        select: fn(ArchivePlan) -> Option<T>,
    ) -> HttpResult<Option<T>> {
        let slots = self.list_document_slots();
        let read = move || {
            let plans = slots
                .iter()
                .map(|slot| slot.storage.read_archive_plan(round, PlanScope::Head));
            let mut documents = plans.filter_map(|plan| plan.map(|plan| select(plan?)).transpose());
            documents.next().transpose()
        };
        Ok(self.read_disk(read).await?)
    }

    /// Returns the final plan and the checkpoint of a round that has ended.
    pub(super) async fn read_final_plan(
        &self,
        round: RoundId,
        scope: PlanScope,
    ) -> HttpResult<Option<(ArchivePlan, Certificate<Checkpoint>)>> {
        let storage = self.storage.clone();
        Ok(self
            .read_disk(move || storage.read_final_plan(round, scope))
            .await?)
    }

    async fn ask_replica<T: Send + 'static>(
        &self,
        round: RoundId,
        get_value: fn(&Driver) -> Option<T>,
    ) -> Option<T> {
        for slot in self.list_document_slots() {
            let call = slot.inbox.call(Priority::High, move |current| {
                get_value(&current.replica).filter(|_| current.replica.round() == round)
            });
            // A slot that the round does not use has no replica.
            if let Ok(Some(value)) = call.await {
                return Some(value);
            }
        }
        None
    }

    pub(super) async fn get_round(
        self: &Arc<Self>,
        id: RoundId,
    ) -> HttpResult<Arc<WithTree<VerifiedRound>>> {
        let api = self.clone();
        let load = async move {
            let round = if api.has_ended(id) {
                let certified = api.read_document(id, |plan| plan.round).await?;
                run_blocking(move || {
                    VerifiedRound::new(&api.storage.get_chain(), certified?)
                        .ok()
                        .map(Arc::new)
                })
                .await
            } else if api.role.identity().is_none() {
                // A shard's replica knows only its own carriers.
                api.shards.find_round(id)
            } else {
                api.ask_replica(id, Driver::get_round).await
            };
            let round = round.ok_or_else(|| create_unavailable_error("manifest and keys", id))?;
            Ok(run_blocking(move || (round.clone(), round.manifest().carriers.build_tree())).await)
        };
        self.get_caches(id).rounds.get_or_load(id, load).await
    }

    pub(super) async fn get_result(
        self: &Arc<Self>,
        id: RoundId,
    ) -> HttpResult<Arc<WithTree<PublishedResult>>> {
        let api = self.clone();
        let load = async move {
            let result = if api.has_ended(id) {
                // A round can be abandoned after its result was published.
                if !api.storage.is_abandoned(id) {
                    api.check_not_cancelled(id)?;
                }
                api.read_document(id, |plan| plan.result).await?
            } else {
                api.ask_replica(id, Driver::get_result).await
            };
            let result = result.ok_or_else(|| create_unavailable_error("result", id))?;
            Ok(run_blocking(move || (result.clone(), build_curve_tree(&result.lanes))).await)
        };
        self.get_caches(id).results.get_or_load(id, load).await
    }

    pub(super) fn check_not_abandoned(&self, round: RoundId) -> HttpResult<()> {
        if self.storage.is_abandoned(round) {
            let message = format!("round {round} was abandoned by its committee");
            return Err(HttpError::new(ErrorCode::RoundEnded, message));
        }
        Ok(())
    }

    pub(super) fn check_not_cancelled(&self, round: RoundId) -> HttpResult<()> {
        self.check_not_abandoned(round)?;
        let checkpoint = self.storage.get_checkpoint(round);
        match checkpoint.map(|checkpoint| checkpoint.statement.conclusion) {
            Some(conclusion) if conclusion.get_cancellation().is_some() => Err(HttpError::new(
                ErrorCode::RoundEnded,
                format!("round {round} was cancelled"),
            )),
            _ => Ok(()),
        }
    }
}

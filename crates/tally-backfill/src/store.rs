//! What backfill needs of one log's disk. `docs/spec/storage.md` describes each file.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Committee, ExchangeSigned, Notice, PublishedEnding,
    RoundId, SelectionRequest, SelectionState, ShardIndex, Signature, SigningKey, Timestamp,
};
use tally_replica::{ArchivePlan, Batch, BatchSource, CacheWrite, Now, StoredState};

/// How much of an archive plan is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PlanScope {
    /// All but the list of declarations, which is most of a large round's plan.
    Head,
    /// The plan counts as missing if that list is damaged.
    Whole,
}

/// What a node knows about an earlier committee's round of which it has no checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Abandonment {
    /// This node has left the round while it was open. It may have ended on other nodes.
    Declared,
    /// So many nodes have left it that it cannot have ended, or a quorum of operators says that it has not.
    Confirmed,
    /// Its operator has set `unfinished_round`. That is reported to peers, and never stored.
    Asserted,
}

/// The ended rounds that reads have found incomplete. The store adds them, and backfill removes them.
#[derive(Default)]
pub struct ReadFailures {
    /// Those with a damaged batch since their last restoration.
    pub damaged_rounds: Mutex<BTreeSet<RoundId>>,
    /// Those with a missing part since their last inspection.
    pub suspect_rounds: Mutex<BTreeSet<RoundId>>,
}

/// A round that has ended, and of whose archive every batch is stored.
pub struct EndedRound<F> {
    /// The final plan.
    pub plan: ArchivePlan,
    /// The certified end.
    pub checkpoint: Certificate<Checkpoint>,
    /// The batches and the outcomes.
    pub files: Arc<F>,
}

/// The batches and the outcomes of an ended round.
pub trait RoundFiles: BatchSource + Send + 'static {
    /// Applies `write`.
    fn write_cache(&self, write: CacheWrite) -> Result<()>;
    /// Makes the writes durable.
    fn sync_cache(&self) -> Result<()>;
    /// Fails if [`BatchSource::read_cache`] has returned nothing because of an error.
    fn check_cache_reads(&self) -> Result<()>;
}

/// An attempt to complete a round's archive. Dropping it unfinished deletes the batches that it added.
pub trait Restoration {
    /// Returns the round's batches, including those that are added later.
    fn get_batches(&self) -> Arc<dyn BatchSource + Send + Sync>;
    /// Durably adds `batches`.
    fn store_batches(&mut self, batches: Vec<Arc<Batch>>) -> Result<()>;
    /// Keeps the added batches.
    fn finish(self);
}

/// The standings of an ended round, with room for the exchange's notices and openings.
pub trait AwardFiles {
    /// The size of the roster.
    fn carrier_count(&self) -> u32;
    /// Returns the sealed bytes and the signature of the published notice to `carrier`.
    fn read_notice(&self, carrier: CarrierIndex) -> Result<Option<(Vec<u8>, Signature)>>;
    /// Stores `notices`, or fails unless the exchange has signed each for this round.
    fn store_notices(&self, notices: &[ExchangeSigned<Notice>]) -> Result<()>;
    /// Fails unless the exchange has signed the openings in `body` for this round.
    fn verify_openings(&self, body: &[u8]) -> Result<()>;
    /// Durably stores the verified `body`, or fails unless every declarer has its notice.
    fn store_openings(&self, body: &[u8]) -> Result<()>;
}

/// What the exchange has posted about ended rounds.
pub trait AwardStorage {
    /// Returns whether the notices and openings of `round` are published on this node.
    fn has_awards(&self, round: RoundId) -> bool;
    /// Returns whether this node has ever had the awards of `round`, and makes the disk remember that.
    fn reconcile_award_marker(&self, round: RoundId) -> Result<bool>;
    /// Returns the rounds in whose award files a read has failed since the last call.
    fn take_suspect_awards(&self) -> BTreeSet<RoundId>;
    /// Repairs the standings, and unpublishes damaged awards. Returns whether it has changed a file.
    fn check_awards(&self, round: RoundId) -> Result<bool>;
    /// Writes the standings from the round's declarations, unless they exist.
    fn create_standings(&self, round: RoundId) -> Result<()>;
    /// Returns `None` without the standings.
    fn open_award_files(&self, round: RoundId) -> Result<Option<Arc<dyn AwardFiles>>>;
    /// Returns the body of [`AwardFiles::store_openings`], unless it is damaged.
    fn read_openings(&self, round: RoundId) -> Result<Option<Vec<u8>>>;
    /// Returns the exchange's selection of re-listed lanes.
    fn read_selection(&self, round: RoundId) -> Result<SelectionState>;
    /// Durably applies the verified `request`, and returns the new state.
    fn update_selection(
        &self,
        round: RoundId,
        request: ExchangeSigned<SelectionRequest>,
    ) -> Result<SelectionState>;
}

/// The ended rounds of a coordinator, of a shard's slot or of a further machine. Every write is durable.
///
/// The provided methods are those of a store that has one committee, no awards and no retention.
pub trait Store: Send + Sync + 'static {
    /// See [`EndedRound::files`].
    type Files: RoundFiles;

    /// Reads the host's clocks.
    fn get_now(&self) -> Now;
    /// The shard, if this is a slot.
    fn shard(&self) -> Option<ShardIndex>;
    /// Returns the known committees.
    fn get_chain(&self) -> Committee;
    /// Returns the round after the last one that has ended.
    fn get_current_round(&self) -> RoundId;
    /// Returns the rounds that have used this slot, in ascending order.
    fn list_slot_rounds(&self) -> Result<Vec<RoundId>>;
    /// Adds `round` to [`Self::list_slot_rounds`], with the shard's signing key if this is a slot.
    fn add_slot_round(&self, round: RoundId, key: Option<SigningKey>) -> Result<()>;
    /// Returns the shard's signing key of `round`.
    fn read_shard_key(&self, round: RoundId) -> Result<Option<SigningKey>>;
    /// Returns the checkpoint of `round`, unless it has not ended or this node skipped past it.
    fn get_checkpoint(&self, round: RoundId) -> Option<Certificate<Checkpoint>>;
    /// Returns when this node learned that `round`, or a later one, had ended.
    fn get_end_time(&self, round: RoundId) -> Option<Timestamp>;
    /// Stores the verified `checkpoint` of an earlier round than the current one.
    fn end_round(&self, checkpoint: Certificate<Checkpoint>, time: Timestamp) -> Result<()>;
    /// Reads the latest plan of `round`, which need not be final.
    fn read_archive_plan(&self, round: RoundId, scope: PlanScope) -> Result<Option<ArchivePlan>>;
    /// Stores the verified `plan` of an ended round.
    fn store_plan(&self, round: RoundId, plan: &ArchivePlan) -> Result<()>;
    /// Returns `None` if a part of the round's archive is missing.
    fn open_ended_round(
        &self,
        round: RoundId,
        scope: PlanScope,
    ) -> Result<Option<EndedRound<Self::Files>>>;
    /// Returns what a replica needs to execute the log of `ended` again.
    fn read_log_state(&self, ended: &EndedRound<Self::Files>) -> Result<StoredState>;
    /// Starts to add batches to the ended `round`.
    fn start_restoration(&self, round: RoundId) -> Result<impl Restoration>;
    /// Returns the free space for batches.
    fn measure_available_bytes(&self) -> Result<u64>;
    /// Returns the final number of blocks with outcomes in `round`, if this node knows it.
    fn read_block_count(&self, round: RoundId) -> Result<Option<u32>>;
    /// Stores that number.
    fn store_block_count(&self, round: RoundId, block_count: u32) -> Result<()>;
    /// Returns the ending that [`Self::store_ending`] has stored.
    fn read_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>>;
    /// Stores the verified `ending` of a round without its archive.
    fn store_ending(&self, ending: &PublishedEnding) -> Result<()>;
    /// The rounds that need an inspection.
    fn read_failures(&self) -> &ReadFailures;

    /// Returns the result of `read`, during which retention deletes no file.
    fn pause_retention<T>(&self, read: impl FnOnce() -> T) -> T {
        read()
    }
    /// Returns the ended rounds on disk, each with the size in bytes of its batches.
    fn list_batch_sizes(&self) -> Result<Vec<(RoundId, u64)>> {
        Ok(Vec::new())
    }
    /// Returns whether retention has left the batches of `round`.
    fn has_batches(&self, _round: RoundId) -> Result<bool> {
        Ok(true)
    }
    /// Returns whether this firm has exported and audited the archive of `round`.
    fn is_exported(&self, _round: RoundId) -> Result<bool> {
        Ok(false)
    }
    /// Records that. `note` says where it is.
    fn mark_exported(&self, _round: RoundId, _note: &str) -> Result<()> {
        bail!("this store has no retention")
    }
    /// Returns whether the node does not need the archive of `round`.
    fn is_marked_expired(&self, _round: RoundId) -> Result<bool> {
        Ok(false)
    }
    /// Records that. With `has_honest_exporter`, retention deletes the part of it that this node has.
    fn mark_expired(&self, _round: RoundId, _has_honest_exporter: bool) -> Result<()> {
        bail!("this store has no retention")
    }
    /// Reverses [`Self::mark_expired`].
    fn unmark_expired(&self, _round: RoundId) -> Result<()> {
        Ok(())
    }
    /// Returns [`Self::get_chain`] as a committee file.
    fn get_chain_text(&self) -> String {
        self.get_chain().to_toml()
    }
    /// Replaces the known committees.
    fn update_chain(&self, _update: impl FnOnce(&Committee) -> Committee) -> Result<()> {
        bail!("this store has one committee")
    }
    /// Returns whether `round` is an earlier committee's, and has no checkpoint on this node.
    fn can_be_abandoned(&self, _round: RoundId) -> bool {
        false
    }
    /// Returns the state of such a round.
    fn get_abandonment(&self, _round: RoundId) -> Option<Abandonment> {
        None
    }
    /// Stores [`Abandonment::Confirmed`] for such a round.
    fn confirm_abandonment(&self, _round: RoundId, _time: Timestamp) -> Result<()> {
        bail!("this store has one committee")
    }
    /// Returns `None` if the store keeps no awards.
    fn awards(&self) -> Option<&dyn AwardStorage> {
        None
    }

    /// Returns whether the abandonment of `round` is confirmed.
    fn is_abandoned(&self, round: RoundId) -> bool {
        self.get_abandonment(round) == Some(Abandonment::Confirmed)
    }

    /// Has `round` inspected again, because a read has found a part of it missing.
    fn report_suspect_round(&self, round: RoundId) {
        if round < self.get_current_round() {
            self.read_failures().suspect_rounds.lock().insert(round);
        }
    }

    /// Returns the plan and the checkpoint of `round`, if that plan has the documents which it certifies.
    fn read_documents(
        &self,
        round: RoundId,
    ) -> Result<Option<(ArchivePlan, Certificate<Checkpoint>)>> {
        let plan = self.read_archive_plan(round, PlanScope::Whole)?;
        let stored = plan.zip(self.get_checkpoint(round));
        Ok(stored.filter(|(plan, checkpoint)| plan.has_documents(&checkpoint.statement)))
    }

    /// Stores the verified `plan` of the round that `checkpoint` ended at `end_time`.
    fn store_final_plan(
        &self,
        plan: &ArchivePlan,
        checkpoint: Certificate<Checkpoint>,
        end_time: Timestamp,
    ) -> Result<()> {
        self.store_plan(checkpoint.statement.round, plan)?;
        self.end_round(checkpoint, end_time)
    }

    /// Selects the ending from the records of the archive, unless one of them is missing.
    fn derive_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>> {
        if self.shard().is_some() {
            return Ok(None);
        }
        let stored = self.open_ended_round(round, PlanScope::Head)?;
        Ok(stored.and_then(|stored| {
            let batches = (stored.plan.records.iter()).map(|id| stored.files.read_batch(id));
            let batches = batches.collect::<Option<Vec<_>>>()?;
            let records = batches.iter().filter_map(|batch| Some(&**batch.record()?));
            Some(PublishedEnding::new(
                &self.get_chain(),
                stored.checkpoint,
                records,
            ))
        }))
    }

    /// Returns the stored ending, or else that of the archive.
    fn find_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>> {
        match self.read_ending(round)? {
            None => self.derive_ending(round),
            stored => Ok(stored),
        }
    }
}

//! A host's simulated disk, as its backfill sees it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use bytes::Bytes;
use tally_backfill::{EndedRound, PlanScope, ReadFailures, Restoration, RoundFiles, Store};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Certificate, Checkpoint, Committee, PublishedEnding, RoundId, ShardIndex, SigningKey, Timestamp,
};
use tally_replica::{
    ArchivePlan, Batch, BatchId, BatchSource, CacheKey, CacheWrite, Now, StoredState, Write,
};

use crate::disk::{self, Disk};

/// The simulation lends the disk, and updates the rest, for each call into the backfill.
pub(super) struct HostState {
    pub disk: Disk,
    pub now: Now,
    pub current_round: RoundId,
    /// The keys of a slot's rounds. Its disk only notes which it has.
    pub shard_keys: BTreeMap<RoundId, SigningKey>,
    /// The number of archives, or shards' parts with bids, that were restored.
    pub restored_count: u64,
}

pub(super) struct Shared {
    state: Mutex<HostState>,
    read_failures: ReadFailures,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, HostState> {
        self.state.lock().expect("a panic ends the run")
    }

    fn read_files<T>(
        &self,
        round: RoundId,
        read: impl FnOnce(&disk::RoundFiles) -> Option<T>,
    ) -> Option<T> {
        read(self.lock_state().disk.get_files(round)?)
    }
}

pub(super) struct HostStore {
    shard: Option<ShardIndex>,
    committee: Committee,
    chain_text: String,
    shared: Arc<Shared>,
}

impl HostStore {
    pub fn new(committee: &Committee, shard: Option<ShardIndex>, now: Now) -> Self {
        let state = HostState {
            disk: Disk::default(),
            now,
            current_round: RoundId::default(),
            shard_keys: BTreeMap::new(),
            restored_count: 0,
        };
        Self {
            shard,
            committee: committee.clone(),
            chain_text: committee.to_toml(),
            shared: Arc::new(Shared {
                state: Mutex::new(state),
                read_failures: ReadFailures::default(),
            }),
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, HostState> {
        self.shared.lock_state()
    }

    pub fn open_files(&self, round: RoundId) -> Arc<Files> {
        Arc::new(Files {
            shared: self.shared.clone(),
            round,
            added: Mutex::default(),
        })
    }
}

/// One round's files.
pub(super) struct Files {
    shared: Arc<Shared>,
    round: RoundId,
    /// The batches of an unfinished [`Restoration`].
    added: Mutex<BTreeMap<BatchId, Arc<Batch>>>,
}

impl Files {
    fn lock_added(&self) -> MutexGuard<'_, BTreeMap<BatchId, Arc<Batch>>> {
        self.added.lock().expect("a panic ends the run")
    }
}

impl BatchSource for Files {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let added = self.lock_added().get(id).cloned();
        added.or_else(|| {
            self.shared.read_files(self.round, |files| {
                let batch = files.read_batch(id);
                if batch.is_none() && files.has_batch(id) {
                    (self.shared.read_failures.damaged_rounds.lock()).insert(self.round);
                }
                batch
            })
        })
    }

    fn read_cache(&self, key: CacheKey) -> Vec<Bytes> {
        let records = self
            .shared
            .read_files(self.round, |files| Some(files.read_cache(key)));
        records.unwrap_or_default()
    }
}

impl RoundFiles for Files {
    fn write_cache(&self, write: CacheWrite) -> Result<()> {
        self.shared
            .lock_state()
            .disk
            .get_cache(self.round)
            .write(write);
        Ok(())
    }

    fn sync_cache(&self) -> Result<()> {
        Ok(())
    }

    fn check_cache_reads(&self) -> Result<()> {
        Ok(())
    }
}

struct AddedBatches(Arc<Files>);

impl Restoration for AddedBatches {
    fn get_batches(&self) -> Arc<dyn BatchSource + Send + Sync> {
        self.0.clone()
    }

    fn store_batches(&mut self, batches: Vec<Arc<Batch>>) -> Result<()> {
        (self.0.lock_added()).extend(batches.into_iter().map(|batch| (batch.id(), batch)));
        Ok(())
    }

    fn finish(self) {
        let mut state = self.0.shared.lock_state();
        for batch in self.0.lock_added().values() {
            state
                .disk
                .restore_file(self.0.round, Write::Batch(batch.clone()));
        }
    }
}

impl Store for HostStore {
    type Files = Files;

    fn get_now(&self) -> Now {
        self.lock_state().now
    }

    fn shard(&self) -> Option<ShardIndex> {
        self.shard
    }

    fn get_chain(&self) -> Committee {
        self.committee.clone()
    }

    fn get_chain_text(&self) -> String {
        self.chain_text.clone()
    }

    fn get_current_round(&self) -> RoundId {
        self.lock_state().current_round
    }

    fn list_slot_rounds(&self) -> Result<Vec<RoundId>> {
        Ok(self.lock_state().shard_keys.keys().copied().collect())
    }

    fn add_slot_round(&self, round: RoundId, key: Option<SigningKey>) -> Result<()> {
        let mut state = self.lock_state();
        if !(state.disk.get_files(round)).is_some_and(|files| files.has_shard_key) {
            state.disk.store_shard_key(round);
        }
        state.shard_keys.extend(key.map(|key| (round, key)));
        Ok(())
    }

    fn read_shard_key(&self, round: RoundId) -> Result<Option<SigningKey>> {
        Ok(self.lock_state().shard_keys.get(&round).cloned())
    }

    fn get_checkpoint(&self, round: RoundId) -> Option<Certificate<Checkpoint>> {
        self.shared
            .read_files(round, |files| files.checkpoint.clone())
    }

    fn get_end_time(&self, _: RoundId) -> Option<Timestamp> {
        Some(Timestamp(0))
    }

    fn end_round(&self, checkpoint: Certificate<Checkpoint>, _: Timestamp) -> Result<()> {
        self.lock_state().disk.restore_checkpoint(checkpoint);
        Ok(())
    }

    fn read_archive_plan(&self, round: RoundId, _: PlanScope) -> Result<Option<ArchivePlan>> {
        Ok(self
            .shared
            .read_files(round, disk::RoundFiles::read_archive_plan))
    }

    fn store_plan(&self, round: RoundId, plan: &ArchivePlan) -> Result<()> {
        let mut state = self.lock_state();
        let is_shard_with_bids = plan.shard.is_some() && plan.result.is_some();
        state.restored_count += u64::from(is_shard_with_bids || !plan.records.is_empty());
        (state.disk).restore_file(round, Write::ArchivePlan(plan.encode_records().into()));
        Ok(())
    }

    fn open_ended_round(&self, round: RoundId, _: PlanScope) -> Result<Option<EndedRound<Files>>> {
        Ok(self.shared.read_files(round, |files| {
            let checkpoint = files.checkpoint.clone()?;
            Some(EndedRound {
                plan: files.read_whole_plan(&checkpoint.statement)?,
                checkpoint,
                files: self.open_files(round),
            })
        }))
    }

    fn read_log_state(&self, ended: &EndedRound<Files>) -> Result<StoredState> {
        let state =
            (self.shared).read_files(ended.files.round, |files| Some(files.read_log_state()));
        Ok(state.unwrap_or_default())
    }

    fn start_restoration(&self, round: RoundId) -> Result<impl Restoration> {
        Ok(AddedBatches(self.open_files(round)))
    }

    fn measure_available_bytes(&self) -> Result<u64> {
        Ok(u64::MAX)
    }

    fn read_block_count(&self, round: RoundId) -> Result<Option<u32>> {
        let bytes = self
            .open_files(round)
            .read_cache(CacheKey::BlockCount)
            .pop();
        Ok(bytes.map(|bytes| decode_versioned(&bytes)).transpose()?)
    }

    fn store_block_count(&self, round: RoundId, block_count: u32) -> Result<()> {
        (self.open_files(round)).write_cache(CacheWrite::BlockCount(
            encode_versioned(&block_count).into(),
        ))
    }

    fn read_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>> {
        Ok(self.shared.read_files(round, |files| files.ending.clone()))
    }

    fn store_ending(&self, ending: &PublishedEnding) -> Result<()> {
        self.lock_state().disk.restore_ending(ending.clone());
        Ok(())
    }

    fn read_failures(&self) -> &ReadFailures {
        &self.shared.read_failures
    }
}

//! Reads the rounds that have ended, and writes the ones that are restored from peers.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use tally_backfill::ReadFailures;
use tally_protocol::{Certificate, Checkpoint, RoundId};
use tally_replica::{
    ArchivePlan, Batch, BatchId, BatchSource, CacheKey, CacheWrite, ReceivedItems, StoredState,
};

use super::batches::BatchWriter;
use super::commits::CommitLog;
use super::files::create_directory;
use super::log::Log;
use super::record::RecordCodec;
use super::{BatchIndex, Cache, PlanScope, Storage, get_available_bytes};

/// A round's batches and caches.
pub(crate) struct RoundFiles {
    pub batches: Arc<BatchIndex>,
    pub cache: Cache,
    round: RoundId,
    read_failures: Arc<ReadFailures>,
}

impl BatchSource for RoundFiles {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let batch = self.batches.read_batch(id);
        if batch.is_none() && self.batches.contains(id) {
            self.read_failures.damaged_rounds.lock().insert(self.round);
        }
        batch
    }

    fn read_range(&self, id: &BatchId, range: std::ops::Range<usize>) -> Option<Vec<u8>> {
        self.batches.read_range(id, range)
    }

    fn read_cache(&self, key: CacheKey) -> Vec<Bytes> {
        self.cache.read(key)
    }
}

impl tally_backfill::RoundFiles for RoundFiles {
    fn write_cache(&self, write: CacheWrite) -> Result<()> {
        self.cache.write(write)
    }

    fn sync_cache(&self) -> Result<()> {
        self.cache.sync()
    }

    fn check_cache_reads(&self) -> Result<()> {
        self.cache.check_reads()
    }
}

pub(crate) type EndedRound = tally_backfill::EndedRound<RoundFiles>;

/// An attempt to complete a round's archive. Dropping it unfinished deletes the batches that it added.
pub(crate) struct Restoration<'a> {
    storage: &'a Storage,
    round: RoundId,
    batches: Arc<BatchIndex>,
    writer: BatchWriter,
    /// The segments to keep, unless all are kept.
    earlier_segments: Option<Vec<PathBuf>>,
}

impl Storage {
    /// Returns the final plan and the checkpoint of a round that has ended.
    pub fn read_final_plan(
        &self,
        round: RoundId,
        scope: PlanScope,
    ) -> Result<Option<(ArchivePlan, Certificate<Checkpoint>)>> {
        let Some(checkpoint) = self.get_checkpoint(round) else {
            return Ok(None);
        };
        let plan = self.read_archive_plan(round, scope)?;
        Ok(plan
            .filter(|plan| plan.is_final(&checkpoint.statement))
            .zip(Some(checkpoint)))
    }

    /// Durably stores the verified `plan` of `round`, which must not be the current one.
    pub fn store_plan(&self, round: RoundId, plan: &ArchivePlan) -> Result<()> {
        create_directory(&self.data_rounds.get_path(round.0))?;
        (self.codec).replace_records(&self.get_plan_path(round), &plan.encode_records())
    }

    /// Returns `None` if a part of the round's archive is missing.
    pub fn open_ended_round(&self, round: RoundId, scope: PlanScope) -> Result<Option<EndedRound>> {
        self.report_if_missing(round, self.load_ended_round(round, scope))
    }

    fn load_ended_round(&self, round: RoundId, scope: PlanScope) -> Result<Option<EndedRound>> {
        let Some((plan, checkpoint)) = self.read_final_plan(round, scope)? else {
            return Ok(None);
        };
        let batches = Arc::new(self.load_batches(round)?);
        let has_only_documents = plan.records.is_empty() && self.shard.is_none();
        if has_only_documents || !plan.list_batches().iter().all(|id| batches.contains(id)) {
            return Ok(None);
        }
        let files = Arc::new(self.open_files(round, batches)?);
        Ok(Some(EndedRound {
            plan,
            checkpoint,
            files,
        }))
    }

    /// Returns the items that this node received in time for `ended`, and that its archive lacks.
    pub fn read_received_items(&self, ended: &EndedRound) -> Result<ReceivedItems> {
        let EndedRound { plan, files, .. } = ended;
        let path = self.data_rounds.get_path(files.round.0).join("omissions");
        let (_, omissions) = Log::open_cache(&path, self.codec)?;
        let batches = files.batches.list_ids();
        Ok(ReceivedItems::load(
            &*files.batches,
            plan,
            &batches,
            &omissions,
        ))
    }

    fn open_files(&self, round: RoundId, batches: Arc<BatchIndex>) -> Result<RoundFiles> {
        Ok(RoundFiles {
            batches,
            cache: self.open_cache(round, self.codec)?,
            round,
            read_failures: self.read_failures.clone(),
        })
    }

    /// Has `round` inspected again, because a read has found a part of it missing.
    pub fn report_suspect_round(&self, round: RoundId) {
        if round < self.get_current_round() {
            self.read_failures.suspect_rounds.lock().insert(round);
        }
    }

    pub(super) fn report_if_missing<T>(
        &self,
        round: RoundId,
        result: Result<Option<T>>,
    ) -> Result<Option<T>> {
        if !matches!(result, Ok(Some(_))) {
            self.report_suspect_round(round);
        }
        result
    }

    /// Returns what a replica needs to execute the log of `ended` again.
    pub fn read_log_state(&self, ended: &EndedRound) -> Result<StoredState> {
        let directory = self.data_rounds.get_path(ended.files.round.0);
        Ok(StoredState {
            batches: ended.files.batches.list_ids(),
            commits: CommitLog::open(&directory, self.codec)?.1,
            archive_plan: Some(ended.plan.clone()),
            ..StoredState::default()
        })
    }

    pub(super) fn open_cache(&self, round: RoundId, codec: RecordCodec) -> Result<Cache> {
        Cache::open(
            &self.data_rounds.get_path(round.0),
            codec,
            self.get_chain().get_round_committee(round),
        )
    }

    pub fn measure_available_bytes(&self) -> Result<u64> {
        get_available_bytes(&self.data_rounds.directory)
    }

    /// `round` must have ended.
    pub fn start_restoration(&self, round: RoundId) -> Result<Restoration<'_>> {
        let directory = self.data_rounds.get_path(round.0);
        create_directory(&directory)?;
        let batches = Arc::new(self.load_batches(round)?);
        Ok(Restoration {
            storage: self,
            round,
            writer: BatchWriter::new(&directory, self.codec, batches.clone()),
            batches,
            earlier_segments: Some(self.list_segments(round)?),
        })
    }
}

impl tally_backfill::Restoration for Restoration<'_> {
    fn get_batches(&self) -> Arc<dyn BatchSource + Send + Sync> {
        self.batches.clone()
    }

    fn store_batches(&mut self, batches: Vec<Arc<Batch>>) -> Result<()> {
        batches
            .into_iter()
            .for_each(|batch| self.writer.append(batch));
        self.writer.sync()
    }

    fn finish(mut self) {
        self.earlier_segments = None;
    }
}

impl Drop for Restoration<'_> {
    fn drop(&mut self) {
        let Some(kept) = &self.earlier_segments else {
            return;
        };
        let segments = self.storage.list_segments(self.round).unwrap_or_default();
        for path in segments.iter().filter(|path| !kept.contains(path)) {
            if let Err(error) = fs::remove_file(path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete an unaudited segment");
            }
        }
    }
}

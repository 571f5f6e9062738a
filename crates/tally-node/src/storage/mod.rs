//! The key directory and the data directory, as specified in `docs/spec/storage.md`.

mod abandonment;
mod appender;
mod award_checks;
mod awards;
mod backfill;
mod batches;
mod cache;
mod chain;
mod commits;
mod documents;
mod ended;
mod files;
mod handover;
mod index;
mod keys;
mod log;
mod old_rounds;
mod owner;
mod record;
mod retention;
mod selection;
mod slots;
mod stalls;
mod succession_keys;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
pub(crate) use tally_backfill::PlanScope;
use tally_backfill::ReadFailures;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Certificate, Checkpoint, Committee, PublicKey, RoundId, ShardIndex, SigningKey, Timestamp,
};
use tally_replica::{ArchivePlan, StoredState, get_current_round};

use self::abandonment::{Abandonments, read_abandonments};
pub(crate) use self::awards::{AwardStore, PostError};
pub(crate) use self::batches::BatchIndex;
use self::batches::BatchWriter;
pub(crate) use self::cache::Cache;
use self::commits::CommitLog;
pub(crate) use self::ended::{EndedRound, RoundFiles};
pub(crate) use self::files::replace_file;
use self::files::{Series, create_directory};
use self::handover::claim_directories;
use self::keys::{KeyStore, erase_round};
use self::log::Log;
use self::owner::{DirectoryLock, Owner, lock_directory};
use self::record::RecordCodec;
pub use self::retention::{DiskStatus, StoredRound, get_available_bytes};
pub(crate) use self::stalls::{ReadTimer, WriteTimer};
pub use self::succession_keys::SuccessionKeys;
use self::writer::DataStore;
pub(crate) use self::writer::{Store, Writer, run_writer};

const ROUND_PREFIX: &str = "round";
const PLAN_FILE_NAME: &str = "archive-plan";
const CHECKPOINTS_FILE_NAME: &str = "checkpoints";
const LAST_ENDING_FILE_NAME: &str = "last-checkpoint";

/// A round that has ended, as the checkpoint log records it.
#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Ending {
    checkpoint: Certificate<Checkpoint>,
    /// When this node stored the checkpoint.
    time: Timestamp,
}

impl Ending {
    fn round(&self) -> RoundId {
        self.checkpoint.statement.round
    }
}

/// The current round's files, and what earlier runs stored in them.
pub(crate) struct OpenRound {
    pub state: StoredState,
    pub batches: Arc<BatchIndex>,
    pub cache: Arc<Cache>,
    pub data_store: DataStore,
    pub key_store: KeyStore,
}

/// Both directories of a coordinator, a shard's slot or a further machine, locked against other processes.
pub(crate) struct Storage {
    committee: Committee,
    /// The public key of the node's identity.
    public_key: PublicKey,
    shard: Option<ShardIndex>,
    /// A slot skips the rounds that do not use it, also without their checkpoints.
    min_current_round: AtomicU64,
    /// The shard's signing keys that have been read or written. It is locked during either.
    shard_keys: Mutex<BTreeMap<RoundId, SigningKey>>,
    succession_keys: SuccessionKeys,
    is_succession_key_missing: AtomicBool,
    /// The known committees, and their stored text.
    chain: RwLock<(Committee, Bytes)>,
    /// Locked while a file of standings is written or opened.
    award_stores: Mutex<BTreeMap<RoundId, Weak<AwardStore>>>,
    codec: RecordCodec,
    key_rounds: Series,
    data_rounds: Series,
    checkpoint_log: Mutex<Log>,
    endings: RwLock<Vec<Ending>>,
    abandonments: RwLock<Abandonments>,
    /// The setting `unfinished_round`.
    asserted_round: Option<RoundId>,
    /// Locked while a round's `ending` file is written.
    ending_lock: Mutex<()>,
    retention_lock: Mutex<()>,
    /// Whether a quorum has been seen to run the committee.
    is_confirmed: AtomicBool,
    read_failures: Arc<ReadFailures>,
    suspect_awards: Arc<Mutex<BTreeSet<RoundId>>>,
    _locks: [DirectoryLock; 2],
}

impl Storage {
    /// Opens or initializes the directories.
    pub fn open(
        key_directory: &Path,
        data_directory: &Path,
        committee: &Committee,
        identity: &SigningKey,
    ) -> Result<Self> {
        let locks = [
            lock_directory(key_directory)?,
            lock_directory(data_directory)?,
        ];
        let storage = Self::open_directories(
            [key_directory, data_directory],
            locks,
            committee,
            &Owner::new(committee, identity.public_key()),
            RecordCodec::new(identity),
        )?;
        storage.check_succession_key(identity)?;
        Ok(storage)
    }

    fn open_directories(
        [key_directory, data_directory]: [&Path; 2],
        locks: [DirectoryLock; 2],
        committee: &Committee,
        owner: &Owner,
        codec: RecordCodec,
    ) -> Result<Self> {
        let key_rounds = Series::new(key_directory, ROUND_PREFIX);
        let data_rounds = Series::new(data_directory, ROUND_PREFIX);
        claim_directories(owner, &key_rounds, &data_rounds, codec)?;

        let (checkpoint_log, records) =
            Log::open(&data_directory.join(CHECKPOINTS_FILE_NAME), codec)?;
        let endings = records.iter().map(|record| decode_versioned(record));
        let mut endings: Vec<Ending> = endings
            .collect::<Result<_, _>>()
            .context("cannot read a stored checkpoint")?;
        endings.sort_by_key(Ending::round);
        let storage = Self {
            succession_keys: SuccessionKeys::new(key_directory),
            is_succession_key_missing: AtomicBool::new(false),
            committee: committee.clone(),
            public_key: owner.public_key,
            shard: owner.shard.map(ShardIndex),
            min_current_round: AtomicU64::new(0),
            shard_keys: Mutex::default(),
            chain: RwLock::new((Self::read_chain(key_directory, committee)?, Bytes::new())),
            award_stores: Mutex::default(),
            codec,
            key_rounds,
            data_rounds,
            checkpoint_log: Mutex::new(checkpoint_log),
            endings: RwLock::new(endings),
            abandonments: RwLock::new(read_abandonments(key_directory, codec)?),
            asserted_round: None,
            ending_lock: Mutex::default(),
            retention_lock: Mutex::default(),
            is_confirmed: AtomicBool::new(false),
            read_failures: Arc::default(),
            suspect_awards: Arc::default(),
            _locks: locks,
        };
        storage.reconcile_endings()?;
        storage.update_chain(Committee::clone)?;
        Ok(storage)
    }

    /// Copies the last ending to the directory that lacks it: either one may be an old copy, or empty.
    fn reconcile_endings(&self) -> Result<()> {
        let bytes = self
            .codec
            .read_single_record(&self.get_last_ending_path())?;
        let in_keys = bytes
            .map(|bytes| decode_versioned::<Ending>(&bytes))
            .transpose()
            .context("cannot read the key directory's checkpoint")?;
        let in_data = self.endings.read().last().cloned();
        if in_keys.as_ref().map(Ending::round) == in_data.as_ref().map(Ending::round) {
            return Ok(());
        }
        let latest = in_keys.into_iter().chain(in_data).max_by_key(Ending::round);
        latest.map_or(Ok(()), |ending| {
            self.end_round(ending.checkpoint, ending.time)
        })
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.data_rounds.directory
    }

    fn get_last_ending_path(&self) -> PathBuf {
        self.key_rounds.directory.join(LAST_ENDING_FILE_NAME)
    }

    /// Returns the round after the last one that has ended.
    pub fn get_current_round(&self) -> RoundId {
        let endings = self.endings.read();
        let last_checkpoint = endings
            .last()
            .map(|ending| std::slice::from_ref(&ending.checkpoint));
        get_current_round(&self.committee, last_checkpoint.unwrap_or_default())
            .max(RoundId(self.min_current_round.load(Ordering::Relaxed)))
    }

    /// Erases the secrets and votes of all earlier rounds, and opens the current round.
    pub fn open_round(&self) -> Result<OpenRound> {
        let checkpoints = self
            .endings
            .read()
            .iter()
            .map(|end| end.checkpoint.clone())
            .collect();
        let mut state = StoredState {
            checkpoints,
            ..StoredState::default()
        };
        let (round, codec) = (self.get_current_round(), self.codec.require_tags());
        // Later rounds stay: with an old data directory, their secrets are still needed.
        for number in self
            .key_rounds
            .list_numbers()?
            .into_iter()
            .filter(|n| *n < round.0)
        {
            erase_round(&self.key_rounds.get_path(number))?;
        }
        let key_store = KeyStore::open(&self.key_rounds.get_path(round.0), codec, &mut state)?;

        let directory = self.data_rounds.get_path(round.0);
        create_directory(&directory)?;
        let (batches, ids) = BatchIndex::load(&directory, codec)?;
        let batches = Arc::new(batches);
        let (commits, records) = CommitLog::open(&directory, codec)?;
        (state.batches, state.commits) = (ids, records);
        let (uptimes, records) = Log::open(&directory.join("uptime"), codec)?;
        state.uptimes = records;
        let (omissions, records) = Log::open(&directory.join("omissions"), codec)?;
        state.omissions = records;
        let (announcements, records) = Log::open(&directory.join("announcements"), codec)?;
        state.announcements = records;
        // The replica lays a damaged plan out again.
        state.archive_plan = self.read_archive_plan(round, PlanScope::Head)?;
        let cache = Arc::new(self.open_cache(round, codec)?);
        let data_store = DataStore {
            batches: BatchWriter::new(&directory, codec, batches.clone()),
            commits,
            uptimes,
            omissions,
            announcements,
            cache: cache.clone(),
            plan_path: self.get_plan_path(round),
            codec,
        };
        Ok(OpenRound {
            cache,
            state,
            batches,
            data_store,
            key_store,
        })
    }

    /// Durably records the end of a round at wall time `time`. The key directory keeps the last one.
    pub fn end_round(&self, checkpoint: Certificate<Checkpoint>, time: Timestamp) -> Result<()> {
        let ending = Ending { checkpoint, time };
        let (round, bytes) = (ending.round(), encode_versioned(&ending));
        let mut log = self.checkpoint_log.lock();
        if self
            .endings
            .read()
            .last()
            .is_none_or(|last| last.round() <= round)
        {
            self.codec
                .replace_single_record(&self.get_last_ending_path(), &bytes)?;
        }
        let search = self
            .endings
            .read()
            .binary_search_by_key(&round, Ending::round);
        if let Err(index) = search {
            log.append(&bytes);
            log.sync()?;
            self.endings.write().insert(index, ending);
        }
        self.delete_abandonment(round)
    }

    /// Returns the last `max_count` checkpoints' statements, oldest first.
    pub fn list_checkpoints(&self, max_count: usize) -> Vec<Checkpoint> {
        let endings = self.endings.read();
        let latest = &endings[endings.len().saturating_sub(max_count)..];
        Vec::from_iter(latest.iter().map(|ending| ending.checkpoint.statement))
    }

    /// Returns the checkpoint of `round`, unless it has not ended or this node skipped past it.
    pub fn get_checkpoint(&self, round: RoundId) -> Option<Certificate<Checkpoint>> {
        let endings = self.endings.read();
        let ending = endings
            .iter()
            .find(|ending| ending.checkpoint.statement.round == round)?;
        Some(ending.checkpoint.clone())
    }

    fn get_plan_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds.get_path(round.0).join(PLAN_FILE_NAME)
    }

    /// Reads the latest archive plan that the replica of `round` stored.
    pub fn read_archive_plan(
        &self,
        round: RoundId,
        scope: PlanScope,
    ) -> Result<Option<ArchivePlan>> {
        let record_count = 1 + usize::from(scope == PlanScope::Whole);
        let read_plan = || {
            let records =
                (self.codec).read_leading_records(&self.get_plan_path(round), record_count)?;
            let list = records.get(1).map(Vec::as_slice);
            let plan = records
                .first()
                .map(|head| ArchivePlan::decode_records(head, list));
            let plan = plan.transpose().context("cannot read an archive plan")?;
            Ok(plan.filter(|plan| scope == PlanScope::Head || !plan.lacks_declaration_list()))
        };
        self.report_if_missing(round, read_plan())
    }

    /// Indexes the batches of a round that has ended.
    pub fn load_batches(&self, round: RoundId) -> Result<BatchIndex> {
        Ok(BatchIndex::load(&self.data_rounds.get_path(round.0), self.codec)?.0)
    }
}

//! A host's two directories, with the difference between written and durable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Certificate, CertifiedRound, Checkpoint, PublishedEnding, RoundId};
use tally_replica::{
    ArchivePlan, Batch, BatchId, BatchSource, CacheKey, Commit, Directory, EncodedPlan,
    StoredState, Write,
};
use zeroize::Zeroizing;

use crate::cache::Cache;
use crate::{Damage, Random, Trigger};

pub(crate) const DIRECTORIES: [Directory; 2] = [Directory::Data, Directory::Key];

#[derive(Clone)]
enum Change {
    Write(RoundId, Write),
    ShardKey(RoundId),
    EndRound(Box<Certificate<Checkpoint>>),
    Ending(Box<PublishedEnding>),
}

/// The durable files of one round.
#[derive(Default)]
pub(crate) struct RoundFiles {
    pub(crate) batch_order: Vec<BatchId>,
    batches: BTreeMap<BatchId, Arc<Batch>>,
    corrupt_batches: BTreeSet<BatchId>,
    commits: Vec<Bytes>,
    pub(crate) cache: Cache,
    uptimes: Vec<Bytes>,
    pub(crate) omissions: Vec<Bytes>,
    announcements: Vec<Bytes>,
    archive_plan: Option<EncodedPlan>,
    previous_votes: Vec<Bytes>,
    current_votes: Vec<Bytes>,
    pub(crate) secrets: Option<Zeroizing<Vec<u8>>>,
    pub(crate) has_shard_key: bool,
    pub(crate) checkpoint: Option<Certificate<Checkpoint>>,
    pub(crate) ending: Option<PublishedEnding>,
}

impl RoundFiles {
    fn apply_write(&mut self, write: Write) {
        match write {
            Write::Batch(batch) => {
                self.corrupt_batches.remove(&batch.id());
                if self.batches.insert(batch.id(), batch.clone()).is_none() {
                    self.batch_order.push(batch.id());
                }
            }
            Write::Commit(record) => self.commits.push(record),
            Write::Uptime(record) => self.uptimes.push(record),
            Write::Omissions(record) => self.omissions.push(record),
            Write::Announcements(record) => self.announcements.push(record),
            Write::ArchivePlan(plan) => self.archive_plan = Some(plan),
            Write::Votes(record) => self.current_votes.push(record),
            Write::RotateVotes => self.previous_votes = std::mem::take(&mut self.current_votes),
            Write::Secrets(secrets) => self.secrets = Some(secrets),
        }
    }

    /// Returns whether a write of the batch was synced. The node cannot know of later corruption.
    pub(crate) fn has_batch(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    pub(crate) fn read_archive_plan(&self) -> Option<ArchivePlan> {
        let plan = self.archive_plan.as_ref()?.decode();
        Some(plan.expect("the stored plan is an encoded ArchivePlan"))
    }

    /// Returns the plan of the whole archive that `checkpoint` ends, if each of its batches was stored.
    pub(crate) fn read_whole_plan(&self, checkpoint: &Checkpoint) -> Option<ArchivePlan> {
        self.read_archive_plan().filter(|plan| {
            plan.is_final(checkpoint)
                && (plan.shard.is_some() || !plan.records.is_empty())
                && plan.list_batches().iter().all(|id| self.has_batch(id))
        })
    }

    /// Returns what a replica needs to execute the log again.
    pub(crate) fn read_log_state(&self) -> StoredState {
        StoredState {
            batches: self.batch_order.clone(),
            commits: self.commits.clone(),
            archive_plan: self.read_archive_plan(),
            ..StoredState::default()
        }
    }

    pub(crate) fn has_commit(&self, height: u64) -> bool {
        let last_commit = self
            .commits
            .last()
            .and_then(|record| decode_versioned::<Commit>(record).ok());
        last_commit.is_some_and(|commit| commit.certificate.statement.height >= height)
    }

    pub(crate) fn iterate_vote_records(&self) -> impl DoubleEndedIterator<Item = &Bytes> {
        self.previous_votes.iter().chain(&self.current_votes)
    }
}

impl BatchSource for RoundFiles {
    fn read_cache(&self, key: CacheKey) -> Vec<Bytes> {
        self.cache.read(key)
    }

    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.batches
            .get(id)
            .filter(|_| !self.corrupt_batches.contains(id))
            .cloned()
    }
}

#[derive(Default)]
struct DirectoryLog {
    /// Every durable change, so that any earlier state can be restored.
    history: Vec<Change>,
    /// Copies of `history`, by the time at which they were taken.
    backups: BTreeMap<Trigger, Vec<Change>>,
    unsynced: VecDeque<Write>,
    /// The number of the running replica's writes that are durable.
    synced_count: u64,
}

/// The storage of one host.
#[derive(Default)]
pub(crate) struct Disk {
    logs: [DirectoryLog; 2],
    pub(crate) checkpoints: Vec<Certificate<Checkpoint>>,
    rounds: BTreeMap<RoundId, RoundFiles>,
    round: RoundId,
    /// The batches that became durable since the simulation last took them.
    pub(crate) newly_durable: Vec<Arc<Batch>>,
}

impl Disk {
    /// Directs later writes to `round`, and returns what a new replica of it starts from.
    pub(crate) fn open_round(&mut self, round: RoundId) -> StoredState {
        self.round = round;
        for log in &mut self.logs {
            log.unsynced.clear();
            log.synced_count = 0;
        }
        let files = self.rounds.entry(round).or_default();
        StoredState {
            checkpoints: self.checkpoints.clone(),
            uptimes: files.uptimes.clone(),
            omissions: files.omissions.clone(),
            announcements: files.announcements.clone(),
            votes: files.iterate_vote_records().cloned().collect(),
            secrets: files.secrets.clone(),
            ..files.read_log_state()
        }
    }

    /// Stores the key with which a shard's host signs in `round`.
    pub(crate) fn store_shard_key(&mut self, round: RoundId) {
        self.record_change(Directory::Key, Change::ShardKey(round));
    }

    /// Returns the first round that a shard's host has with its key, and has not ended.
    pub(crate) fn find_unfinished_round(&self) -> Option<CertifiedRound> {
        let last_ended = self.checkpoints.last().map(|last| last.statement.round);
        let rounds = self.rounds.iter();
        rounds
            .filter(|(round, files)| Some(**round) > last_ended && files.has_shard_key)
            .find_map(|(_, files)| files.read_archive_plan()?.round)
    }

    /// The files of the round that was opened last.
    pub(crate) fn current_files(&self) -> &RoundFiles {
        &self.rounds[&self.round]
    }

    pub(crate) fn current_cache(&mut self) -> &mut Cache {
        self.get_cache(self.round)
    }

    pub(crate) fn get_cache(&mut self, round: RoundId) -> &mut Cache {
        &mut self.rounds.entry(round).or_default().cache
    }

    /// Durably stores a file of the ended `round`.
    pub(crate) fn restore_file(&mut self, round: RoundId, write: Write) {
        self.record_change(Directory::Data, Change::Write(round, write));
    }

    pub(crate) fn restore_checkpoint(&mut self, checkpoint: Certificate<Checkpoint>) {
        for directory in DIRECTORIES {
            self.record_change(directory, Change::EndRound(checkpoint.clone().into()));
        }
    }

    pub(crate) fn restore_ending(&mut self, ending: PublishedEnding) {
        self.record_change(Directory::Data, Change::Ending(ending.into()));
    }

    /// Returns the cache of a random round.
    pub(crate) fn choose_cache(&self, random: &mut Random) -> Cache {
        self.rounds
            .values()
            .choose(random)
            .map(|files| files.cache.clone())
            .unwrap_or_default()
    }

    pub(crate) fn get_files(&self, round: RoundId) -> Option<&RoundFiles> {
        self.rounds.get(&round)
    }

    /// Returns the current round's secrets as they are once every write is synced.
    pub(crate) fn get_latest_secrets(&self) -> &[u8] {
        let unsynced = self.logs[Directory::Key as usize]
            .unsynced
            .iter()
            .rev()
            .find_map(|write| match write {
                Write::Secrets(secrets) => Some(secrets),
                _ => None,
            });
        unsynced
            .or(self.current_files().secrets.as_ref())
            .map_or(&[], |secrets| secrets)
    }

    pub(crate) fn queue_write(&mut self, write: Write) {
        self.logs[write.directory() as usize]
            .unsynced
            .push_back(write);
    }

    pub(crate) fn count_unsynced(&self, directory: Directory) -> usize {
        self.logs[directory as usize].unsynced.len()
    }

    /// Makes the oldest `write_count` unsynced writes durable, and returns the total so far.
    pub(crate) fn sync_writes(&mut self, directory: Directory, write_count: usize) -> u64 {
        let writes: Vec<_> = self.logs[directory as usize]
            .unsynced
            .drain(..write_count)
            .collect();
        for write in writes {
            if let Write::Batch(batch) = &write {
                self.newly_durable.push(batch.clone());
            }
            self.record_change(directory, Change::Write(self.round, write));
        }
        self.logs[directory as usize].synced_count += write_count as u64;
        self.logs[directory as usize].synced_count
    }

    pub(crate) fn discard_unsynced(&mut self, directory: Directory) {
        self.logs[directory as usize].unsynced.clear();
    }

    /// Stores the certificate, and erases the round's secrets and vote logs.
    pub(crate) fn end_round(&mut self, certificate: Certificate<Checkpoint>) {
        self.restore_checkpoint(certificate);
        let erasure = Write::Secrets(Zeroizing::default());
        for write in [Write::RotateVotes, Write::RotateVotes, erasure] {
            self.record_change(Directory::Key, Change::Write(self.round, write));
        }
    }

    /// Keeps none, all or a random prefix of each directory's unsynced writes.
    pub(crate) fn lose_power(&mut self, random: &mut Random) {
        for directory in DIRECTORIES {
            let unsynced_count = self.count_unsynced(directory);
            let choices = [0, unsynced_count, random.random_range(0..=unsynced_count)];
            self.sync_writes(directory, choices[random.random_range(0..choices.len())]);
            self.discard_unsynced(directory);
        }
    }

    /// Copies the durable state of both directories, for [`Damage::Backup`].
    pub(crate) fn take_backup(&mut self, trigger: Trigger) {
        for log in &mut self.logs {
            log.backups.insert(trigger, log.history.clone());
        }
    }

    /// Restores `directory` to an earlier state. Only a node that is down may be damaged.
    pub(crate) fn apply_damage(
        &mut self,
        directory: Directory,
        damage: Damage,
        random: &mut Random,
    ) {
        let DirectoryLog {
            history, backups, ..
        } = &mut self.logs[directory as usize];
        match damage {
            Damage::Intact => return,
            Damage::Empty => history.clear(),
            Damage::Backup(trigger) => match backups.get(&trigger) {
                Some(backup) => history.clone_from(backup),
                None => return,
            },
            // A state that is only a few writes old is the hardest to notice.
            Damage::Old if random.random() => {
                history.truncate(history.len().saturating_sub(random.random_range(1..=6)));
            }
            Damage::Old => history.truncate(random.random_range(0..=history.len())),
        }
        self.checkpoints.clear();
        // The caches stay, so they can be ahead of the log, as in a backup that was not atomic.
        for files in self.rounds.values_mut() {
            let is_emptied = (directory, damage) == (Directory::Data, Damage::Empty);
            let cache = if is_emptied {
                Cache::default()
            } else {
                std::mem::take(&mut files.cache)
            };
            *files = RoundFiles {
                cache,
                ..RoundFiles::default()
            };
        }
        let changes: Vec<_> = self
            .logs
            .iter()
            .flat_map(|log| log.history.clone())
            .collect();
        changes
            .into_iter()
            .for_each(|change| self.apply_change(change));
    }

    pub(crate) fn corrupt_batches(&mut self, random: &mut Random) {
        let files = self.rounds.entry(self.round).or_default();
        files
            .corrupt_batches
            .extend(files.batch_order.iter().filter(|_| random.random()));
    }

    fn record_change(&mut self, directory: Directory, change: Change) {
        self.logs[directory as usize].history.push(change.clone());
        self.apply_change(change);
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Write(round, write) => self.rounds.entry(round).or_default().apply_write(write),
            Change::ShardKey(round) => self.rounds.entry(round).or_default().has_shard_key = true,
            Change::Ending(ending) => {
                let round = ending.checkpoint.statement.round;
                self.rounds.entry(round).or_default().ending = Some(*ending);
            }
            Change::EndRound(certificate) => {
                let round = certificate.statement.round;
                self.rounds.entry(round).or_default().checkpoint = Some(*certificate.clone());
                if self
                    .checkpoints
                    .last()
                    .is_none_or(|last| last.statement.round < round)
                {
                    self.checkpoints.push(*certificate);
                }
            }
        }
    }
}

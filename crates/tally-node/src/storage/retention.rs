//! Deletes the bids of a round once its retention period is over and its archive is safe elsewhere.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tally_backfill::Store;
use tally_protocol::api::encode_base64;
use tally_protocol::{RoundId, Timestamp};

use super::batches::{INDEX_PREFIX, SEGMENT_PREFIX};
use super::files::{
    PathContext, Series, allow_missing, check_existence, create_directory, replace_file,
};
use super::owner::lock_directory;
use super::slots::SLOT_PREFIX;
use super::{ROUND_PREFIX, Storage};

const PEER_EXPORT_TEXT: &[u8] = b"exported by a weak quorum\n";

/// The node's use of its disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// The free space for the key directory.
    pub key_available_bytes: u64,
    /// The free space for the data directory.
    pub data_available_bytes: u64,
    /// The ended rounds on disk.
    pub stored_rounds: Vec<StoredRound>,
}

/// What a node stores of a round that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRound {
    /// The round.
    pub round: RoundId,
    /// When this node learned that the round had ended.
    pub end_time: Timestamp,
    /// The size of its batches on disk.
    pub batch_bytes: u64,
    /// Whether the operator has exported and audited its archive.
    pub is_exported: bool,
    /// Whether its committee has abandoned it. It then has no archive, and retention needs no export.
    #[serde(default)]
    pub is_abandoned: bool,
    /// The round's `Checkpoint` in base64, if this node has it.
    #[serde(default)]
    pub checkpoint: Option<String>,
}

impl Storage {
    fn get_export_marker_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds.get_path(round.0).join("exported")
    }

    /// Returns when this node learned that `round`, or a later one, had ended.
    pub fn get_end_time(&self, round: RoundId) -> Option<Timestamp> {
        self.get_abandonment_time(round).or_else(|| {
            let endings = self.endings.read();
            Some(endings.iter().find(|ending| ending.round() >= round)?.time)
        })
    }

    pub fn has_batches(&self, round: RoundId) -> Result<bool> {
        Ok(!self.list_segments(round)?.is_empty())
    }

    pub fn is_exported(&self, round: RoundId) -> Result<bool> {
        check_existence(&self.get_export_marker_path(round))
    }

    fn get_expiry_marker_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds.get_path(round.0).join("expired")
    }

    /// Records that this node does not need the archive of `round`. With `has_honest_exporter`, retention
    /// deletes the part of it that this node has.
    pub fn mark_expired(&self, round: RoundId, has_honest_exporter: bool) -> Result<()> {
        create_directory(&self.data_rounds.get_path(round.0))?;
        let text = has_honest_exporter.then_some(PEER_EXPORT_TEXT);
        replace_file(&self.get_expiry_marker_path(round), text.as_slice())
    }

    fn is_exported_by_peers(&self, round: RoundId) -> bool {
        fs::read(self.get_expiry_marker_path(round)).is_ok_and(|text| text == PEER_EXPORT_TEXT)
    }

    pub fn unmark_expired(&self, round: RoundId) -> Result<()> {
        let path = self.get_expiry_marker_path(round);
        allow_missing(fs::remove_file(&path))
            .with_path("delete", &path)
            .map(drop)
    }

    pub fn is_marked_expired(&self, round: RoundId) -> Result<bool> {
        check_existence(&self.get_expiry_marker_path(round))
    }

    pub(super) fn list_segments(&self, round: RoundId) -> Result<Vec<PathBuf>> {
        Series::new(&self.data_rounds.get_path(round.0), SEGMENT_PREFIX).list_paths()
    }

    /// Lists the rounds on disk that have ended, including those that this node skipped.
    pub fn list_ended_rounds(&self) -> Result<Vec<StoredRound>> {
        let mut rounds = Vec::new();
        for round in self.data_rounds.list_numbers()?.into_iter().map(RoundId) {
            let Some(end_time) = self.get_end_time(round) else {
                continue;
            };
            let mut batch_bytes = 0;
            for path in self.list_segments(round)? {
                let metadata = allow_missing(fs::metadata(&path)).with_path("read", &path)?;
                batch_bytes += metadata.map_or(0, |metadata| metadata.len());
            }
            let is_exported = self.is_exported(round)?;
            rounds.push(StoredRound {
                round,
                end_time,
                batch_bytes,
                is_exported,
                is_abandoned: self.is_abandoned(round),
                checkpoint: (self.get_checkpoint(round)).map(|end| encode_base64(&end.statement)),
            });
        }
        Ok(rounds)
    }

    /// Records that the archive of `round` was exported and audited. `note` says where it is.
    pub fn mark_exported(&self, round: RoundId, note: &str) -> Result<()> {
        create_directory(&self.data_rounds.get_path(round.0))?;
        replace_file(
            &self.get_export_marker_path(round),
            &[note.as_bytes(), b"\n"],
        )
    }

    /// Deletes the batches and blocks of the exported or abandoned rounds that ended more than `period`
    /// before `now`. The plan, the ending and the awards stay, so the round's documents are still served.
    /// It returns whether anything was deleted.
    pub fn delete_expired_rounds(&self, period: Duration, now: Timestamp) -> Result<bool> {
        let (mut has_deleted, mut first_error) = (false, None);
        for stored in self.list_ended_rounds()? {
            let is_deletable = stored.is_exported
                || stored.is_abandoned
                || self.is_exported_by_peers(stored.round);
            if is_deletable && now >= stored.end_time + period {
                has_deleted |= stored.batch_bytes > 0;
                first_error = first_error.or(self.expire_round(&stored).err());
            }
        }
        first_error.map_or(Ok(has_deleted), Err)
    }

    /// The marker keeps the archive from counting as missing if the period is raised later.
    fn expire_round(&self, stored: &StoredRound) -> Result<()> {
        if stored.batch_bytes > 0 {
            self.delete_bids(stored.round)?;
            tracing::info!(round = %stored.round, byte_count = stored.batch_bytes, "deleted an expired round's bids");
        }
        self.expire_unused_slots(stored.round)?;
        match stored.is_exported && !self.is_marked_expired(stored.round)? {
            true => self.mark_expired(stored.round, false),
            false => Ok(()),
        }
    }

    /// Deletes the bids of `round` in the slots that this process no longer runs. The others are locked, and
    /// apply retention themselves.
    fn expire_unused_slots(&self, round: RoundId) -> Result<()> {
        for slot in Series::new(&self.data_rounds.directory, SLOT_PREFIX).list_paths()? {
            let directory = Series::new(&slot, ROUND_PREFIX).get_path(round.0);
            let segments = Series::new(&directory, SEGMENT_PREFIX).list_numbers()?;
            if !segments.is_empty()
                && let Ok(_lock) = lock_directory(&slot)
            {
                delete_bid_files(&directory)?;
            }
        }
        Ok(())
    }

    /// An ending that cannot be stored does not keep the bids, since peers and the export have it.
    fn delete_bids(&self, round: RoundId) -> Result<()> {
        let _guard = self.retention_lock.lock();
        let unstored_ending = (self.derive_ending(round))
            .map(|ending| ending.filter(|ending| self.store_ending(ending).is_err()));
        delete_bid_files(&self.data_rounds.get_path(round.0))?;
        // A full disk has space now.
        unstored_ending?.map_or(Ok(()), |ending| self.store_ending(&ending))
    }
}

/// Deletes the batches, blocks and outcomes in a round's `directory`.
fn delete_bid_files(directory: &Path) -> Result<()> {
    let names = ["omissions", "announcements"]
        .into_iter()
        .chain(super::commits::FILE_NAMES)
        .chain(super::cache::FILE_NAMES);
    for path in names
        .map(|name| directory.join(name))
        .chain(Series::new(directory, INDEX_PREFIX).list_paths()?)
        .chain(Series::new(directory, SEGMENT_PREFIX).list_paths()?)
    {
        allow_missing(fs::remove_file(&path)).with_path("delete", &path)?;
    }
    Ok(())
}

/// Returns the bytes that this user can still write on the file system of `directory`.
pub fn get_available_bytes(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory).map_err(std::io::Error::from);
    let statistics = statistics.with_path("get the free space of", directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

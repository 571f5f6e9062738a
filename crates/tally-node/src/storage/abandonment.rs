//! The rounds that a committee left open when it was replaced (`docs/spec/storage.md`, "Abandoned rounds").

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tally_backfill::{Abandonment, Store};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{RoundId, Timestamp};

use super::PlanScope;
use super::Storage;
use super::files::{PathContext, Series, allow_missing, check_existence};
use super::record::RecordCodec;

pub(super) const FILE_PREFIX: &str = "abandoned";

/// By round, the state and the wall time at which this node first stored one.
pub(super) type Abandonments = BTreeMap<RoundId, (Abandonment, Timestamp)>;

pub(super) fn read_abandonments(key_directory: &Path, codec: RecordCodec) -> Result<Abandonments> {
    let (files, mut entries) = (Series::new(key_directory, FILE_PREFIX), BTreeMap::new());
    for number in files.list_numbers()? {
        let path = files.get_path(number);
        if let Some(bytes) = codec.read_single_record(&path)? {
            let entry = decode_versioned(&bytes)
                .with_context(|| format!("cannot decode {}", path.display()))?;
            entries.insert(RoundId(number), entry);
        }
    }
    Ok(entries)
}

impl Storage {
    fn get_abandonment_path(&self, round: RoundId) -> PathBuf {
        Series::new(&self.key_rounds.directory, FILE_PREFIX).get_path(round.0)
    }

    /// Applies the setting `abandoned_round`. It has no effect unless `round` is an earlier committee's, and
    /// this node has files of it but has signed no checkpoint. Call it before [`Self::open_round`] erases its keys.
    pub fn declare_abandonment(&self, round: RoundId, now: Timestamp) -> Result<()> {
        if !self.can_be_abandoned(round) {
            return Ok(());
        }
        let has_files = check_existence(&self.data_rounds.get_path(round.0))?
            || check_existence(&self.key_rounds.get_path(round.0))?;
        match has_files && !self.may_have_signed_checkpoint(round)? {
            true => self.store_abandonment(round, Abandonment::Declared, now),
            false => Ok(()),
        }
    }

    /// A node signs once it has stored the whole plan. Its signature counts even if it never sees the certificate.
    fn may_have_signed_checkpoint(&self, round: RoundId) -> Result<bool> {
        Ok(match self.read_archive_plan(round, PlanScope::Head)? {
            Some(plan) if plan.result.is_some() => plan.get_conclusion().is_some(),
            Some(cancelled_plan) => !cancelled_plan.records.is_empty(),
            // The plan may be damaged.
            None => check_existence(&self.get_plan_path(round))?,
        })
    }

    /// Applies the setting `unfinished_round`.
    pub fn assert_abandonment(&mut self, round: RoundId) {
        self.asserted_round = Some(round);
    }

    /// Durably stores the first state of `round`, or its confirmation. Calls must not overlap.
    pub fn store_abandonment(
        &self,
        round: RoundId,
        state: Abandonment,
        now: Timestamp,
    ) -> Result<()> {
        let entry = match self.abandonments.read().get(&round) {
            Some((stored, _)) if *stored == state || state != Abandonment::Confirmed => {
                return Ok(());
            }
            Some((_, time)) => (state, *time),
            None => (state, now),
        };
        let path = self.get_abandonment_path(round);
        (self.codec).replace_single_record(&path, &encode_versioned(&entry))?;
        self.abandonments.write().insert(round, entry);
        Ok(())
    }

    /// Deletes the state of `round`, which its checkpoint has overruled.
    pub(super) fn delete_abandonment(&self, round: RoundId) -> Result<()> {
        if self.abandonments.write().remove(&round).is_some() {
            let path = self.get_abandonment_path(round);
            allow_missing(fs::remove_file(&path)).with_path("delete", &path)?;
        }
        Ok(())
    }

    /// Returns whether `round` is an earlier committee's, and has no checkpoint on this node.
    pub fn can_be_abandoned(&self, round: RoundId) -> bool {
        round < self.committee.file().first_round && self.get_checkpoint(round).is_none()
    }

    pub fn get_abandonment(&self, round: RoundId) -> Option<Abandonment> {
        let state = match self.abandonments.read().get(&round) {
            Some((Abandonment::Confirmed, _)) => Abandonment::Confirmed,
            _ if self.asserted_round == Some(round) => Abandonment::Asserted,
            stored => stored?.0,
        };
        self.can_be_abandoned(round).then_some(state)
    }

    /// Returns the start of the retention period of `round`, if it is abandoned.
    pub(super) fn get_abandonment_time(&self, round: RoundId) -> Option<Timestamp> {
        let (_, time) = *self.abandonments.read().get(&round)?;
        self.is_abandoned(round).then_some(time)
    }

    pub fn list_abandoned_rounds(&self) -> Vec<RoundId> {
        let mut rounds = Vec::from_iter(self.abandonments.read().keys().copied());
        rounds.retain(|round| self.is_abandoned(*round));
        rounds
    }
}

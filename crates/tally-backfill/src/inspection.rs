//! Finds out what the disk has of each ended round.

use std::time::Duration;

use anyhow::Result;
use tally_protocol::encoding::hash;
use tally_protocol::{Digest, Format, RoundId, Timestamp};
use tally_replica::{ArchivePlan, OutcomeMerger};

use crate::Inventory;
use crate::PlanScope;
use crate::attempts::Part;
use crate::protocol::{AbandonedDocuments, ArchiveState, RoundSummary};
use crate::{RoundFiles, Store};

/// It bounds the work that requests for a missing part can cause.
pub(crate) const MIN_INSPECTION_INTERVAL: Duration = Duration::from_secs(10);
const PARTS: [Part; 3] = [Part::Archive, Part::Outcomes, Part::Documents];

#[derive(Clone, Copy)]
pub(crate) struct RoundState {
    pub archive: ArchiveState,
    pub summary: RoundSummary,
    /// The archive stays complete meanwhile, so that its intact batches can repair peers.
    has_damaged_batch: bool,
    /// Release 0.1.0 stored no outcomes, so a version 1 round need not have any.
    pub requires_outcomes: bool,
    /// It is 1 if the manifest is missing.
    pub shard_count: u8,
    /// A slot has no documents but those in its plan.
    is_slot: bool,
    /// A slot then keeps only the manifest and keys, and need not have those.
    is_cancelled: bool,
    /// An abandoned round has no archive, receipts or checkpoint to restore.
    is_abandoned: bool,
    pub abandoned_documents: AbandonedDocuments,
    /// A monotonic time.
    inspected_at: Duration,
}

pub(crate) fn get_shard_count(plan: &ArchivePlan) -> u8 {
    (plan.round.as_ref()).map_or(1, |round| round.manifest.shard_count.get())
}

/// Returns the `content` and `shares` of [`ArchiveState::Complete`].
pub(crate) fn hash_plan(plan: &ArchivePlan) -> [Digest; 2] {
    [
        plan.hash_content(),
        hash("tally v5 archive shares", &plan.shares),
    ]
}

impl RoundState {
    /// Returns the number of shards whose parts an audit of this log's part needs.
    pub fn count_required_shards(&self) -> u8 {
        match self.is_slot || self.is_cancelled || self.shard_count == 1 {
            true => 0,
            false => self.shard_count,
        }
    }

    /// Returns whether the node should have `part`, and does not.
    pub fn is_missing(&self, part: Part) -> bool {
        match part {
            _ if self.is_abandoned || self.is_slot && self.is_cancelled => false,
            Part::Archive => self.archive == ArchiveState::Missing || self.has_damaged_batch,
            Part::Outcomes => {
                self.requires_outcomes && (self.summary.outcomes).is_some_and(|own| !own.is_intact)
            }
            Part::Documents => !self.summary.has_documents && !self.is_slot,
            Part::Awards => false,
        }
    }

    /// Returns whether `part` is missing, or only peers can tell that there is no more of it.
    pub fn is_unconfirmed(&self, part: Part) -> bool {
        self.is_missing(part)
            || match part {
                Part::Outcomes => (self.summary.outcomes).is_some_and(|own| !own.is_complete),
                Part::Documents => {
                    !(self.is_slot
                        || matches!(self.archive, ArchiveState::Complete { .. })
                        || self.summary.has_manifest && self.summary.has_ending)
                }
                Part::Archive => self.is_cancelled && self.archive == ArchiveState::Missing,
                Part::Awards => false,
            }
    }

    pub fn list_missing_parts(self) -> impl Iterator<Item = Part> {
        PARTS.into_iter().filter(move |part| self.is_missing(*part))
    }

    pub fn list_unconfirmed_parts(self) -> impl Iterator<Item = Part> {
        PARTS
            .into_iter()
            .filter(move |part| self.is_unconfirmed(*part))
    }
}

impl<S: Store> Inventory<S> {
    pub(crate) fn has_expired(&self, end_time: Timestamp) -> bool {
        end_time + self.retention_period <= self.storage.get_now().wall
    }

    /// Returns when `round` ended at the latest. A new firm's node has seen no round end.
    pub(crate) fn get_end_time(&self, round: RoundId) -> Timestamp {
        (self.storage.get_end_time(round)).unwrap_or_else(|| self.storage.get_now().wall)
    }

    /// Inspects `round`, if its state is unknown or retention has changed it.
    pub fn inspect_round(&self, round: RoundId) {
        let is_current = self
            .get_round_state(round)
            .is_some_and(|state| match state.archive {
                ArchiveState::Complete { end_time, .. } if self.has_expired(end_time) => {
                    matches!(self.storage.has_batches(round), Ok(true))
                }
                ArchiveState::Missing => matches!(self.is_past_retention(round), Ok(false)),
                _ => true,
            });
        if !is_current {
            self.update_state(round);
        }
    }

    /// Inspects the rounds in which a read has failed, and returns whether a state has changed.
    pub(crate) fn inspect_suspect_rounds(&self) -> bool {
        let get_content = |state: RoundState| {
            (
                state.archive,
                state.summary,
                state.has_damaged_batch,
                state.abandoned_documents,
                (state.is_abandoned, state.is_cancelled),
            )
        };
        let (mut has_changed, failures) = (false, self.storage.read_failures());
        let damaged = failures.damaged_rounds.lock().clone();
        let suspects = failures.suspect_rounds.lock().clone();
        for &round in damaged.iter().chain(&suspects) {
            let is_due = |state: &RoundState| match damaged.contains(&round) {
                true => !state.has_damaged_batch,
                false => {
                    self.storage.get_now().monotonic >= state.inspected_at + MIN_INSPECTION_INTERVAL
                }
            };
            if let Some(previous) = self.get_round_state(round).filter(is_due) {
                let state = self.read_state(round);
                if get_content(state) != get_content(previous) {
                    self.report_change();
                    has_changed = true;
                }
                self.states.lock().insert(round, state);
            }
        }
        has_changed
    }

    /// Inspects `round` after a change of its files by the host.
    pub fn reinspect_round(&self, round: RoundId) {
        self.update_state(round);
    }

    /// Inspects `round` after a change of its files.
    pub(crate) fn update_state(&self, round: RoundId) -> RoundState {
        let state = self.read_state(round);
        if self.get_round_state(round).is_some() {
            self.report_change();
        }
        self.states.lock().insert(round, state);
        for part in PARTS
            .into_iter()
            .filter(|part| !state.is_unconfirmed(*part))
        {
            self.attempts.clear_part(round, part);
        }
        state
    }

    /// What an error hides counts as missing, until a later inspection succeeds.
    fn read_state(&self, round: RoundId) -> RoundState {
        let mut state = RoundState {
            archive: ArchiveState::Missing,
            summary: RoundSummary::default(),
            has_damaged_batch: false,
            requires_outcomes: false,
            is_cancelled: (self.storage.get_checkpoint(round))
                .is_some_and(|end| end.statement.conclusion.get_cancellation().is_some()),
            shard_count: 1,
            is_slot: !self.is_coordinator(),
            is_abandoned: self.storage.is_abandoned(round),
            abandoned_documents: AbandonedDocuments::None,
            inspected_at: self.storage.get_now().monotonic,
        };
        let failures = self.storage.read_failures();
        match self
            .storage
            .pause_retention(|| self.fill_state(round, &mut state))
        {
            Ok(()) => _ = failures.suspect_rounds.lock().remove(&round),
            Err(error) => {
                tracing::warn!(%round, error = format!("{error:#}"), "cannot open an ended round");
                self.storage.report_suspect_round(round);
            }
        }
        if !matches!(state.archive, ArchiveState::Complete { .. }) {
            failures.damaged_rounds.lock().remove(&round);
        }
        state.has_damaged_batch = failures.damaged_rounds.lock().contains(&round);
        state
    }

    fn is_past_retention(&self, round: RoundId) -> Result<bool> {
        Ok(self.storage.is_marked_expired(round)?
            || self.has_expired(self.get_end_time(round)) && self.storage.is_exported(round)?)
    }

    fn fill_state(&self, round: RoundId, state: &mut RoundState) -> Result<()> {
        let (storage, summary, end_time) =
            (&self.storage, &mut state.summary, self.get_end_time(round));
        summary.end_time = storage.get_checkpoint(round).map(|_| end_time);
        if self.is_past_retention(round)? {
            state.archive = ArchiveState::Expired;
        }
        let Some(stored) = storage.open_ended_round(round, PlanScope::Whole)? else {
            if let Some((plan, _)) = storage.read_documents(round)? {
                (summary.has_documents, summary.has_manifest) = (true, plan.round.is_some());
                state.shard_count = get_shard_count(&plan);
            }
            if storage.get_abandonment(round).is_some()
                && let Some(plan) = storage.read_archive_plan(round, PlanScope::Head)?
            {
                state.abandoned_documents = (&plan).into();
                state.shard_count = get_shard_count(&plan);
            }
            summary.has_ending = storage.read_ending(round)?.is_some();
            return Ok(());
        };
        let (plan, files) = (stored.plan, stored.files);
        let [content, shares] = hash_plan(&plan);
        (summary.has_documents, summary.has_ending) = (true, true);
        summary.has_manifest = plan.round.is_some();
        state.shard_count = get_shard_count(&plan);
        let has_outcomes = plan.result.is_some() && (state.shard_count == 1 || state.is_slot);
        summary.outcomes = has_outcomes.then(|| OutcomeMerger::load(&*files, &plan).get_summary());
        state.requires_outcomes =
            (plan.round).is_some_and(|round| round.manifest.format != Format::V1);
        state.archive = ArchiveState::Complete {
            end_time,
            content,
            shares,
        };
        files.check_cache_reads()
    }
}

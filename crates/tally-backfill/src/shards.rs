//! What a coordinator and its shards tell each other about ended rounds.
//!
//! The coordinator decides which rounds have used a shard, and whether they are exported or abandoned. The
//! shard's slot restores its own part of each from the same shard of the other nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{
    Certificate, Checkpoint, Committee, RoundId, ShardIndex, SigningKey, Timestamp, VerifiedRound,
    derive_delegated_key,
};
use tally_replica::{ArchivePlan, BatchSource};

use crate::Inventory;
use crate::Store;
use crate::protocol::ArchiveState;

/// A coordinator's plan, the checkpoint and the plan's batches.
pub type ControlArchive = (
    Arc<ArchivePlan>,
    Certificate<Checkpoint>,
    Arc<dyn BatchSource + Send + Sync>,
);

/// The bytes of a full archive. Reading them blocks.
pub type ArchiveChunks = Box<dyn Iterator<Item = Result<Bytes>>>;

/// Returns the full archive, with the shards' parts.
pub(crate) type ShardReader = Box<dyn Fn(ControlArchive) -> Result<ArchiveChunks> + Send + Sync>;

/// A coordinator's whole state for one shard, so an update that is lost or repeated does no harm.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardUpdate {
    /// The known committees, as a committee file.
    chain: String,
    rounds: Vec<RoundUpdate>,
    /// The coordinator's [`Inventory::pending_close`], which a slot without a replica does not know.
    pending_close: Option<Timestamp>,
    /// Its [`Inventory::round_trip`] and [`Inventory::max_round_trip`], in milliseconds.
    round_trips_ms: [u64; 2],
}

/// An ended round that has used the shard.
#[derive(BorshSerialize, BorshDeserialize)]
struct RoundUpdate {
    round: RoundId,
    /// An abandoned round has none.
    checkpoint: Option<Certificate<Checkpoint>>,
    end_time: Timestamp,
    is_exported: bool,
    /// The seed of the shard's signing key, unless the update is for a whole machine.
    seed: Option<[u8; 32]>,
}

impl ShardUpdate {
    /// Whether no ended round has used the shard.
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }
}

/// What a shard's slot has of the ended rounds.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ShardState {
    /// See [`Inventory::find_pending`].
    pending: Option<String>,
    /// The rounds whose plan and batches it has.
    complete_rounds: Vec<RoundId>,
    /// The rounds of which no peer supplies those, or retention has deleted them.
    unavailable_rounds: Vec<RoundId>,
    /// See [`Inventory::list_missing`].
    pub(crate) missing_rounds: Vec<RoundId>,
    batch_sizes: Vec<(RoundId, u64)>,
}

/// Whether the shards' parts of an archive can be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Availability {
    Complete,
    Pending,
    Unavailable,
}

impl<S: Store> Inventory<S> {
    /// Returns the ended rounds that have used `shard`, as far as this coordinator has their manifests.
    fn list_rounds_with_shard(&self, shard: ShardIndex) -> Vec<RoundId> {
        let states = self.states.lock();
        let rounds = (states.iter()).filter(|(_, state)| state.shard_count > shard.0.max(1));
        rounds.map(|(round, _)| *round).collect()
    }

    /// Returns whether an ended round has used `shard`.
    pub fn has_rounds_with_shard(&self, shard: ShardIndex) -> bool {
        !self.list_rounds_with_shard(shard).is_empty()
    }

    /// Returns the update for `shard`, or for a further machine's own directories. That has every round
    /// with several shards, since the machine may still have the bids of any shard.
    pub fn create_update(&self, shard: Option<ShardIndex>) -> Result<ShardUpdate> {
        let identity = (self.identity.as_ref()).context("only a coordinator updates shards")?;
        let (storage, chain, mut rounds) = (&self.storage, self.storage.get_chain(), Vec::new());
        for round in self.list_rounds_with_shard(shard.unwrap_or_default()) {
            let checkpoint = storage.get_checkpoint(round);
            if checkpoint.is_some() || storage.is_abandoned(round) {
                let committee = chain.get_round_committee(round);
                rounds.push(RoundUpdate {
                    round,
                    checkpoint,
                    end_time: self.get_end_time(round),
                    is_exported: storage.is_exported(round)?,
                    seed: shard.map(|shard| {
                        *derive_delegated_key(committee, round, identity, shard).as_seed()
                    }),
                });
            }
        }
        Ok(ShardUpdate {
            chain: storage.get_chain_text(),
            rounds,
            pending_close: *self.pending_close.lock(),
            round_trips_ms: [&self.round_trip, &self.max_round_trip]
                .map(|time| time.lock().as_millis() as u64),
        })
    }

    /// Stores what is new in `update`, in a slot or in a further machine's own directories.
    pub fn apply_update(&self, update: &ShardUpdate) -> Result<ShardState> {
        let (storage, _guard) = (&self.storage, self.update_lock.lock());
        *self.pending_close.lock() = update.pending_close;
        [*self.round_trip.lock(), *self.max_round_trip.lock()] =
            update.round_trips_ms.map(Duration::from_millis);
        if storage.get_chain_text() != update.chain {
            let known = Committee::from_toml(&update.chain)?;
            storage.update_chain(|chain| {
                let own = chain.continue_chain(&known);
                own.adopt_successors(&known).unwrap_or(own)
            })?;
        }
        // The replica of a later round may still be writing its files.
        let current_round = storage.get_current_round();
        for ended in (update.rounds.iter()).filter(|ended| ended.round < current_round) {
            self.apply_round_update(ended)?;
        }
        self.has_chain_quorum_read.store(true, Ordering::Relaxed);
        let running = (update.rounds.iter()).find(|ended| ended.round >= current_round);
        let select_rounds = |predicate: fn(ArchiveState) -> bool| {
            let is_selected = |round: &RoundId| self.get_state(*round).is_some_and(predicate);
            Vec::from_iter(self.list_rounds().filter(is_selected))
        };
        Ok(ShardState {
            pending: (running.map(|ended| format!("the end of round {}", ended.round)))
                .or_else(|| self.find_pending()),
            complete_rounds: select_rounds(|state| matches!(state, ArchiveState::Complete { .. })),
            unavailable_rounds: select_rounds(|state| {
                matches!(state, ArchiveState::Lost | ArchiveState::Expired)
            }),
            missing_rounds: self.list_missing(),
            batch_sizes: storage.list_batch_sizes()?,
        })
    }

    fn apply_round_update(&self, ended: &RoundUpdate) -> Result<()> {
        let (storage, round) = (&self.storage, ended.round);
        match &ended.checkpoint {
            Some(checkpoint) if storage.get_checkpoint(round).is_none() => {
                storage.end_round(checkpoint.clone(), ended.end_time)?;
                storage.report_suspect_round(round);
            }
            None if storage.can_be_abandoned(round) && !storage.is_abandoned(round) => {
                storage.confirm_abandonment(round, ended.end_time)?;
                storage.report_suspect_round(round);
            }
            _ => {}
        }
        storage.add_slot_round(round, ended.seed.as_ref().map(SigningKey::from_seed))?;
        if ended.is_exported && !storage.is_exported(round)? {
            storage.mark_exported(round, "see the coordinator's data directory")?;
        }
        Ok(())
    }

    /// Records the reply of `shard` to an update, or why there is none.
    pub fn record_shard_state(&self, shard: ShardIndex, reply: Result<ShardState, String>) {
        let mut states = self.shard_states.lock();
        let state = states.entry(shard).or_default();
        let previous = match reply {
            Ok(reply) => std::mem::replace(state, reply),
            Err(cause) => {
                let has_rounds = self.has_rounds_with_shard(shard);
                state.pending = has_rounds.then(|| format!("the ended rounds, but {cause}"));
                ShardState {
                    complete_rounds: std::mem::take(&mut state.complete_rounds),
                    ..state.clone()
                }
            }
        };
        if (previous.complete_rounds, previous.unavailable_rounds)
            != (
                state.complete_rounds.clone(),
                state.unavailable_rounds.clone(),
            )
        {
            self.has_shard_change.store(true, Ordering::Relaxed);
        }
    }

    /// Like [`Self::find_pending`], for the shards at their last update.
    pub fn find_pending_shard(&self) -> Option<String> {
        (self.shard_states.lock().iter())
            .find_map(|(shard, state)| Some(format!("{} (shard {shard})", state.pending.as_ref()?)))
    }

    /// Returns whether this coordinator can read the parts of `round` that its first `shard_count` shards have.
    pub(crate) fn get_shard_availability(&self, round: RoundId, shard_count: u8) -> Availability {
        let states = self.shard_states.lock();
        let get_availability = |index| match states.get(&ShardIndex(index)) {
            Some(state) if state.complete_rounds.contains(&round) => Availability::Complete,
            Some(state) if state.unavailable_rounds.contains(&round) => Availability::Unavailable,
            _ => Availability::Pending,
        };
        ((0..shard_count).map(get_availability).max()).unwrap_or(Availability::Complete)
    }

    /// Returns the size in bytes of the shards' batches of `round`, at their last update.
    pub fn get_shard_batch_size(&self, round: RoundId) -> u64 {
        let states = self.shard_states.lock();
        let sizes = states.values().flat_map(|state| &state.batch_sizes);
        sizes
            .filter(|(other, _)| *other == round)
            .map(|(_, size)| size)
            .sum()
    }

    /// Returns the committee that certifies the outcomes of this log in `round`, and this node's key.
    pub(crate) fn load_signer(
        &self,
        round: RoundId,
        plan: &ArchivePlan,
    ) -> Result<(Committee, Option<SigningKey>)> {
        let chain = self.storage.get_chain();
        let Some(shard) = self.storage.shard() else {
            return Ok((
                chain.get_round_committee(round).clone(),
                self.identity.clone(),
            ));
        };
        let certified = plan.round.clone().context("the plan lacks the manifest")?;
        let committee = VerifiedRound::new(&chain, certified)?
            .get_shard_committee(shard)
            .clone();
        Ok((committee, self.storage.read_shard_key(round)?))
    }
}

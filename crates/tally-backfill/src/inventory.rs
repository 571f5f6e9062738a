//! What one log of a node has of its ended rounds, and what it still awaits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::{Committee, RoundId, ShardIndex, SigningKey, Timestamp};

use crate::attempts::{Attempts, Part};
use crate::awards::AwardStates;
use crate::inspection::RoundState;
use crate::protocol::ArchiveState;
use crate::shards::ShardReader;
use crate::{ShardState, Store};

/// What one log of this node has of each ended round.
pub struct Inventory<S> {
    /// The log's disk.
    pub storage: Arc<S>,
    /// The running committee.
    pub committee: Committee,
    /// Only the coordinator's inventory has it.
    pub identity: Option<SigningKey>,
    /// How long an exported round's bids are kept.
    pub retention_period: Duration,
    /// It is false for a further machine, whose slots have its rounds.
    pub(crate) restores_rounds: bool,
    pub(crate) states: Mutex<BTreeMap<RoundId, RoundState>>,
    pub(crate) attempts: Attempts,
    /// Called after the files of an ended round have changed.
    pub change_listener: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// The number of those changes.
    pub(crate) change_count: AtomicU64,
    pub(crate) awards: Mutex<AwardStates>,
    /// Whether a quorum has reported the committees before the earliest one that this node knows. A shard
    /// has them from its coordinator.
    pub(crate) has_chain_quorum_read: AtomicBool,
    /// The current round's close, until it has a result.
    pub pending_close: Mutex<Option<Timestamp>>,
    /// The round trip time to a quorum, from the replica's heartbeats.
    pub round_trip: Mutex<Duration>,
    /// The same to the slowest live peer.
    pub max_round_trip: Mutex<Duration>,
    /// Whether a quorum has failed to supply a missing part in this run. Queries then wait for the slowest peer.
    pub(crate) has_lost_part: AtomicBool,
    /// The last replies of a coordinator's shards.
    pub(crate) shard_states: Mutex<BTreeMap<ShardIndex, ShardState>>,
    /// Whether a shard has gained or lost a round since the last pass.
    pub(crate) has_shard_change: AtomicBool,
    /// Lets a coordinator audit an archive with its shards' parts.
    pub shard_reader: OnceLock<ShardReader>,
    /// Locked while a [`ShardUpdate`] is applied.
    pub(crate) update_lock: Mutex<()>,
}

impl<S: Store> Inventory<S> {
    /// Returns the inventory of a coordinator.
    pub fn new(
        storage: Arc<S>,
        committee: Committee,
        identity: SigningKey,
        retention_period: Duration,
    ) -> Self {
        Self {
            identity: Some(identity),
            restores_rounds: true,
            ..Self::for_shard(storage, committee, retention_period)
        }
    }

    /// Returns the inventory of a shard's slot, or of a further machine.
    pub fn for_shard(storage: Arc<S>, committee: Committee, retention_period: Duration) -> Self {
        Self {
            restores_rounds: storage.shard().is_some(),
            storage,
            attempts: Attempts::new(committee.weak_quorum()),
            committee,
            identity: None,
            retention_period,
            states: Mutex::default(),
            change_listener: OnceLock::new(),
            change_count: AtomicU64::new(0),
            awards: Mutex::default(),
            has_chain_quorum_read: AtomicBool::new(false),
            pending_close: Mutex::default(),
            round_trip: Mutex::default(),
            max_round_trip: Mutex::default(),
            has_lost_part: AtomicBool::new(false),
            shard_states: Mutex::default(),
            has_shard_change: AtomicBool::new(false),
            shard_reader: OnceLock::new(),
            update_lock: Mutex::default(),
        }
    }

    /// Makes a slot restore no round unless `is_permanent`. A coordinator runs another machine's shard
    /// only for a round whose key generation it has missed, and has no space for the earlier ones.
    pub fn with_restoration(self, is_permanent: bool) -> Self {
        Self {
            restores_rounds: is_permanent,
            ..self
        }
    }

    pub(crate) fn is_coordinator(&self) -> bool {
        self.identity.is_some()
    }

    /// The ended rounds of all known committees, latest first. A slot has only those that have used it.
    pub fn list_rounds(&self) -> impl Iterator<Item = RoundId> + use<S> {
        let ended =
            self.storage.get_chain().get_earliest_round().0..self.storage.get_current_round().0;
        let ended = if self.restores_rounds { ended } else { 0..0 };
        let used =
            (!self.is_coordinator()).then(|| self.storage.list_slot_rounds().unwrap_or_default());
        (ended.rev().map(RoundId)).filter(move |round| {
            used.as_ref()
                .is_none_or(|used| used.binary_search(round).is_ok())
        })
    }

    pub(crate) fn get_round_state(&self, round: RoundId) -> Option<RoundState> {
        self.states.lock().get(&round).copied()
    }

    /// Returns what this log has of the archive of `round`, once that is inspected.
    pub fn get_state(&self, round: RoundId) -> Option<ArchiveState> {
        Some(match self.get_round_state(round)?.archive {
            ArchiveState::Missing if self.attempts.is_lost(round, Part::Archive) => {
                ArchiveState::Lost
            }
            state => state,
        })
    }

    /// Makes the API and the server read the files of ended rounds again.
    pub(crate) fn report_change(&self) {
        self.change_count.fetch_add(1, Ordering::Relaxed);
        if let Some(listener) = self.change_listener.get() {
            listener();
        }
    }

    /// Returns whether this node lacks the archive of `round` because of retention.
    pub fn is_expired(&self, round: RoundId) -> bool {
        self.get_state(round) == Some(ArchiveState::Expired)
    }

    /// Returns the rounds of which this node should have the archive, receipts or documents, and does not.
    pub fn list_missing(&self) -> Vec<RoundId> {
        let mut rounds = BTreeSet::new();
        for state in self.shard_states.lock().values() {
            rounds.extend(&state.missing_rounds);
        }
        let states = self.states.lock();
        let missing =
            (states.iter()).filter(|(_, state)| state.list_missing_parts().next().is_some());
        rounds.extend(missing.map(|(round, _)| *round));
        Vec::from_iter(rounds)
    }

    /// Names something that is not inspected yet, or that a peer may still supply.
    pub fn find_pending(&self) -> Option<String> {
        if !self.has_chain_quorum_read.load(Ordering::Relaxed) {
            return Some(match self.is_coordinator() {
                true => "the earlier committees".to_owned(),
                false => "the list of ended rounds from its coordinator".to_owned(),
            });
        }
        let find_part = |round| match self.get_round_state(round) {
            None => Some(Part::Archive),
            Some(state) => {
                (state.list_unconfirmed_parts()).find(|part| !self.attempts.is_lost(round, *part))
            }
        };
        let (round, part) = (self.list_rounds())
            .find_map(|round| Some((round, find_part(round)?)))
            .or_else(|| Some((self.find_pending_awards()?, Part::Awards)))?;
        Some(format!("the {} of round {round}", part.name()))
    }
}

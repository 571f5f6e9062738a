//! The coordinator's task that exchanges placements with other firms, and publishes the [`Plan`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    NodeId, NodeSet, Placement, RoundId, ShardIndex, SignedPlacement, SigningKey,
};
use tally_replica::{ControlReport, Envelope, Message};
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use super::assignment::{
    KeyState, MoveState, count_remaining, is_temporary, moves_shard, select_placement,
    write_plan_file,
};
use super::{Firm, Plan};
use crate::backfill::Inventory;
use crate::clock::get_wall_time;
use crate::host::Log;
use crate::network::run_blocking;
use crate::transport::Transport;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a peer's [`MoveState`] counts.
const STATE_LIFETIME: Duration = Duration::from_secs(3);
/// The time that the shards have to report what they lack after a move.
const INSPECTION_TIME: Duration = Duration::from_secs(10);
/// The messages of one peer that are handled in each interval.
const MAX_MESSAGE_COUNT: u32 = 4;

/// The content of a [`Message::Placements`].
#[derive(BorshSerialize, BorshDeserialize)]
enum Gossip {
    /// The sequence number of each node's placement that the sender has, or 0; and its own state.
    Sequences(Vec<u64>, MoveState),
    /// All of the sender's placements, for a peer that lacks one.
    Placements(Vec<u8>),
}

pub(crate) struct Planner {
    firm: Arc<Firm>,
    identity: SigningKey,
    configured: Placement,
    transport: Transport,
    inventory: Arc<Inventory>,
    moved_at: Option<Instant>,
    peer_states: BTreeMap<NodeId, (MoveState, Instant)>,
    plan: Plan,
    granted_round: Option<RoundId>,
    /// The peers that know no later placement of this firm than this node does.
    confirming_peers: NodeSet,
    message_counts: BTreeMap<NodeId, u32>,
}

impl Planner {
    pub fn new(
        firm: &Arc<Firm>,
        identity: SigningKey,
        (configured, granted_round): (Placement, Option<RoundId>),
        log: &Log,
    ) -> Self {
        Self {
            plan: Plan::clone(&firm.get_plan()),
            firm: firm.clone(),
            identity,
            configured,
            transport: log.transport.clone(),
            inventory: log.inventory.clone(),
            moved_at: None,
            peer_states: BTreeMap::new(),
            granted_round,
            confirming_peers: NodeSet::default(),
            message_counts: BTreeMap::new(),
        }
    }

    /// Runs until a write fails. `required_count` is the number of slots that ended rounds need.
    pub async fn run(
        mut self,
        mut messages: mpsc::Receiver<(NodeId, Vec<u8>)>,
        mut required_count: watch::Receiver<u8>,
    ) -> Result<()> {
        let mut reports = self.firm.control_report.subscribe();
        let mut ticks = tokio::time::interval(ANNOUNCEMENT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    self.message_counts.clear();
                    self.announce_sequences();
                }
                Some((peer, bytes)) = messages.recv() => self.handle_message(peer, &bytes),
                Ok(()) = required_count.changed() => {
                    self.plan.slot_count = self.plan.slot_count.max(*required_count.borrow());
                }
                _ = reports.changed() => {}
            }
            let report = reports.borrow_and_update().clone();
            self.update_plan(&report).await?;
        }
    }

    fn get_sequence(&self, node: NodeId) -> u64 {
        let signed = (self.plan.placements).get_signed(&self.firm.get_member(node).public_key);
        signed.map_or(0, |signed| signed.placement.sequence)
    }

    fn get_own_placement(&self) -> Option<&Placement> {
        let signed = self.plan.placements.get_signed(&self.firm.process_key);
        signed.map(|signed| &signed.placement)
    }

    fn get_move_state(&self) -> MoveState {
        let known = self.get_own_placement();
        if self
            .moved_at
            .is_some_and(|time| time.elapsed() < INSPECTION_TIME)
            || known.is_some_and(is_temporary)
            || self.inventory.find_pending_shard().is_some()
        {
            MoveState::Restoring
        } else if moves_shard(known, &self.configured) {
            MoveState::Waiting
        } else {
            MoveState::Settled
        }
    }

    /// Returns whether a shard that moved now has no ended round, or an honest firm to restore it from.
    fn can_restore(&self) -> bool {
        let fresh =
            (self.peer_states.iter()).filter(|(_, (_, time))| time.elapsed() < STATE_LIFETIME);
        let remaining_count = count_remaining(
            self.firm.node,
            fresh.map(|(peer, (state, _))| (*peer, *state)),
        );
        remaining_count >= self.firm.committee.blocking_minority()
            || self.granted_round.is_none() && !self.inventory.has_rounds_with_shard(ShardIndex(0))
    }

    fn send_gossip(&self, peers: NodeSet, gossip: &Gossip) {
        let envelope = Envelope {
            round: self.firm.control_report.borrow().round_id(),
            message: Message::Placements(encode_versioned(gossip)),
        };
        self.transport.send(peers, &envelope);
    }

    fn announce_sequences(&self) {
        let nodes = self.firm.committee.nodes();
        let sequences = nodes.iter().map(|node| self.get_sequence(node)).collect();
        self.send_gossip(nodes, &Gossip::Sequences(sequences, self.get_move_state()));
    }

    fn handle_message(&mut self, peer: NodeId, bytes: &[u8]) {
        let count = self.message_counts.entry(peer).or_default();
        *count += 1;
        if *count > MAX_MESSAGE_COUNT {
            return;
        }
        match decode_versioned(bytes) {
            Ok(Gossip::Sequences(sequences, state)) => {
                self.peer_states.insert(peer, (state, Instant::now()));
                let mut is_behind = false;
                for (node, sequence) in self.firm.committee.nodes().iter().zip(sequences) {
                    is_behind |= sequence < self.get_sequence(node);
                    if node == self.firm.node && sequence <= self.get_sequence(node) {
                        self.confirming_peers.insert(peer);
                    }
                }
                if is_behind {
                    let placements = Gossip::Placements(self.plan.placements.encode());
                    self.send_gossip(peer.into(), &placements);
                }
            }
            Ok(Gossip::Placements(bytes)) => {
                let mut placements = (*self.plan.placements).clone();
                if placements.merge(&self.firm.committee, &bytes) == Ok(true) {
                    self.plan.placements = Arc::new(placements);
                }
            }
            Err(error) => tracing::debug!(%peer, %error, "ignored invalid placements"),
        }
    }

    /// Signs a new placement if the configuration or the round requires one, and returns whether it did.
    fn update_placement(&mut self, keys: KeyState) -> Result<bool> {
        let known = self.get_own_placement();
        // Most calls change nothing, and must not read the ended rounds.
        let can_restore = moves_shard(known, &self.configured) && self.can_restore();
        let mut selected = select_placement(known, &self.configured, keys, can_restore);
        selected.sequence = self.get_sequence(self.firm.node);
        if selected == known.cloned().unwrap_or_default() {
            return Ok(false);
        }
        if moves_shard(known, &selected) {
            self.moved_at = Some(Instant::now());
        }
        // The time also exceeds the number of a placement that no reachable node has any more.
        selected.sequence = selected.sequence.saturating_add(1).max(get_wall_time().0);
        tracing::info!(
            sequence = selected.sequence,
            machine_count = selected.machines.len() + 1,
            is_as_configured = (&selected.machines, &selected.shard_machines)
                == (&self.configured.machines, &self.configured.shard_machines),
            "published this firm's placement"
        );
        let signed = SignedPlacement::new(&self.identity, selected)?;
        Ok(Arc::make_mut(&mut self.plan.placements).insert(&self.firm.committee, signed)?)
    }

    async fn update_plan(&mut self, report: &ControlReport) -> Result<()> {
        let (firm, stored_round) = (self.firm.clone(), self.granted_round);
        let round = report.round().filter(|round| round.shard_count().get() > 1);
        let is_identity = round.is_some_and(|round| {
            let committee = round.get_shard_committee(Default::default());
            committee.find_node(&firm.process_key).is_some()
        });
        let keys = KeyState {
            is_granted: stored_round >= Some(report.round_id()),
            may_exist: round.is_some() || report.status().is_none_or(|status| status.is_recovering),
            is_identity,
        };
        self.plan.is_confirmed = self.confirming_peers.len() + 1 >= firm.committee.threshold();
        let is_signed = self.plan.is_confirmed && self.update_placement(keys)?;
        if self.plan.round != report.round_id() {
            (self.plan.round, self.plan.keys) = (report.round_id(), BTreeMap::new());
        }
        if let Some(round) = round
            && self.plan.keys.is_empty()
            && (self.plan.is_confirmed || stored_round == Some(round.id()))
        {
            let derive_key = |shard| (shard, round.derive_shard_key(&self.identity, shard));
            self.plan.keys = round.list_shards().map(derive_key).collect();
            self.plan.slot_count = self.plan.slot_count.max(round.shard_count().get());
            self.granted_round = stored_round.max(Some(round.id()));
        }

        let (published, plan) = (firm.get_plan(), self.plan.clone());
        let has_placements = !Arc::ptr_eq(&published.placements, &plan.placements);
        if has_placements || self.granted_round != stored_round {
            let (firm, placements) = (firm.clone(), plan.placements.clone());
            let round = self.granted_round;
            run_blocking(move || write_plan_file(&firm.config.key_directory, &placements, round))
                .await?;
        }
        if is_signed {
            let own = Vec::from_iter(plan.placements.get_signed(&firm.process_key));
            let gossip = Gossip::Placements(encode_versioned(&own));
            self.send_gossip(firm.committee.nodes(), &gossip);
        }
        let summarize = |plan: &Plan| {
            (
                plan.is_confirmed,
                plan.slot_count,
                plan.round,
                plan.keys.len(),
            )
        };
        if has_placements || summarize(&published) != summarize(&plan) {
            firm.publish_plan(plan);
        }
        Ok(())
    }
}

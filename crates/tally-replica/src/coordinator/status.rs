//! Describes a replica's state for operators and the public page.

use std::sync::Arc;

use tally_protocol::api::{
    Alarm, AlarmKind, EndedRound, HoldStatus, NodeStatus, Phase, encode_base64,
};
use tally_protocol::{
    Digest, ItemKind, NodeId, NodeSet, RoundId, RoundStatus, Signed, TimeoutPhase, Timestamp,
};

use super::hold::Hold;
use super::{Coordinator, ShardTracker};
use crate::context::Context;
use crate::log::Log;
use crate::seam::{ShardStatus, Stage};

/// The most entries of [`NodeStatus::ended_rounds`].
pub const MAX_ENDED_ROUNDS: usize = 100;
const HOLD_REASON: &str =
    "an outage at the close holds the result; the exchange can extend, cancel or release";

/// Returns the status of `node` while it knows nothing of `round`, at time 0.
pub fn create_empty_status(node: NodeId, committee: Digest, round: RoundId) -> NodeStatus {
    NodeStatus {
        node,
        committee,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        time: Timestamp::default(),
        is_recovering: true,
        is_resuming: false,
        is_admitting: false,
        round,
        phase: Phase::AwaitingManifest,
        close_time: None,
        withdrawn_lanes: Vec::new(),
        hold: None,
        claim_deadline: None,
        certificate: None,
        delay_reason: None,
        height: 0,
        leader: None,
        accepted_bid_count: 0,
        refused_count: 0,
        accepted_claim_count: 0,
        turned_away_carrier_count: 0,
        verification_backlog: 0,
        has_key_share: false,
        confirmation_count: 0,
        alarms: Vec::new(),
        faulty_nodes: Vec::new(),
        peers: Vec::new(),
        proposals: Vec::new(),
        ended_rounds: Vec::new(),
        missing_archives: Vec::new(),
        missing_awards: Vec::new(),
        is_disk_stalled: false,
        lacks_succession_key: false,
        is_direct_connection: false,
    }
}

/// Returns the fields of a status that are about `log`. The others are those of a round without a manifest.
pub(crate) fn create_log_status(context: &Context, log: &Log) -> NodeStatus {
    let (live_count, threshold) = (log.peers.live().len() + 1, context.committee().threshold());
    NodeStatus {
        time: context.now.wall,
        is_recovering: !log.has_reported_blocks(),
        delay_reason: match log.has_reported_blocks() {
            _ if live_count < threshold => Some(describe_wait(context, "live nodes", live_count)),
            true => None,
            false => Some("this node is catching up after a start".to_owned()),
        },
        height: log.consensus.height(),
        leader: log.consensus.leader(),
        faulty_nodes: log.consensus.double_voters().iter().collect(),
        peers: log.peers.get_statuses(context),
        ..create_empty_status(context.node, *context.round_committee.id(), context.round)
    }
}

fn describe_wait(context: &Context, what: &str, count: usize) -> String {
    let threshold = context.committee().threshold();
    format!("waiting for {what}: {count} of the {threshold} needed")
}

impl Coordinator {
    /// Returns this node's view of itself and of the round.
    pub fn get_status(
        &self,
        context: &Context,
        log: &Log,
        shard: &ShardStatus,
        shards: Option<&ShardTracker>,
    ) -> NodeStatus {
        let own = create_log_status(context, log);
        let ledger = &self.ledger;
        let RoundStatus {
            phase,
            close_time,
            claim_deadline,
            ..
        } = self.get_round_status(context, shard);
        let faulty_sets = [
            ledger.key_generation.faulty_nodes,
            self.repair.culprits,
            self.decryption.faulty_nodes,
            log.consensus.double_voters(),
            shards
                .map(ShardTracker::get_faulty_nodes)
                .unwrap_or_default(),
        ];
        let faulty_nodes: NodeSet = faulty_sets.into_iter().flat_map(NodeSet::iter).collect();
        let checkpoints =
            &self.checkpoints[self.checkpoints.len().saturating_sub(MAX_ENDED_ROUNDS)..];
        let ended_rounds = checkpoints.iter().map(|checkpoint| EndedRound {
            round: checkpoint.statement.round,
            is_cancelled: checkpoint.statement.conclusion.get_cancellation().is_some(),
            is_abandoned: false,
            has_awards: false,
        });
        NodeStatus {
            is_admitting: (self.close)
                .is_some_and(|close| context.get_time() < close.admission_end),
            phase,
            close_time,
            withdrawn_lanes: self.list_withdrawn_lanes(),
            hold: match self.hold_timer.hold() {
                Hold::Held { remaining } => Some(HoldStatus {
                    end_time: context.get_time() + remaining,
                }),
                Hold::Undecided | Hold::Released => None,
            },
            claim_deadline,
            certificate: self.status_certifier.certificate().map(encode_base64),
            delay_reason: (self.get_blocking_reason(context, log, shard))
                .or(own.delay_reason.clone())
                .or_else(|| self.get_delay_reason(context, shard, shards, phase)),
            accepted_bid_count: shard.accepted_bid_count as u64,
            refused_count: shard.refused_count as u64,
            accepted_claim_count: shard.accepted_claim_count as u64,
            turned_away_carrier_count: shard.turned_away_carrier_count as u64,
            verification_backlog: shard.unverified_count as u64,
            has_key_share: self.has_key_share() || self.has_stored_key_share(),
            confirmation_count: ledger.key_generation.confirmations.len() as u32,
            is_resuming: shard.is_resuming,
            alarms: (self.get_halt_alarm(shard).into_iter())
                .chain(self.share_monitor.get_alarm(context))
                .collect(),
            faulty_nodes: faulty_nodes.iter().collect(),
            proposals: ledger
                .proposals
                .iter()
                .map(|proposal| ledger.get_proposal_status(proposal))
                .chain(ledger.successors.list_statuses(context))
                .collect(),
            ended_rounds: ended_rounds.collect(),
            ..own
        }
    }

    /// After a restart, the stored round names the dealers before the ledger has replayed them.
    fn has_stored_key_share(&self) -> bool {
        let stored_round = self.checkpointer.round.as_ref();
        let dealers = stored_round.map(|round| round.certified().keys.statement.dealers);
        dealers.is_some_and(|dealers| self.secrets.get_key_share(dealers).is_some())
    }

    fn list_withdrawn_lanes(&self) -> Vec<u32> {
        let lanes = (self.ledger.terms.iter()).flat_map(|terms| &terms.withdrawn_lanes);
        lanes.map(|lane| lane.0).collect()
    }

    /// Signs the round's status once `log` is ready, and returns it for the heartbeats.
    pub fn certify_status(
        &mut self,
        context: &Context,
        log: &Log,
        shard: &ShardStatus,
    ) -> Option<Arc<Signed<RoundStatus>>> {
        if log.is_ready() {
            let status = self.get_round_status(context, shard);
            self.status_certifier.update_status(context, status);
        }
        self.status_certifier.own_status()
    }

    pub fn get_round_status(&self, context: &Context, shard: &ShardStatus) -> RoundStatus {
        let get_deadline = |kind| {
            let deadline = self
                .close
                .map(|close| close.deadline)
                .filter(|deadline| deadline.kind == kind);
            deadline.map(|deadline| deadline.time)
        };
        let terms = self.ledger.terms.as_ref();
        let withdrawn_lanes = self.list_withdrawn_lanes();
        RoundStatus {
            withdrawn_lane_count: withdrawn_lanes.len(),
            withdrawn_lanes_digest: RoundStatus::hash_lanes(&withdrawn_lanes),
            round: context.round,
            phase: self.get_phase(context),
            close_time: get_deadline(ItemKind::Bid).or(terms.map(|terms| terms.close_time)),
            is_held: matches!(self.hold_timer.hold(), Hold::Held { .. }),
            claim_deadline: (shard.claim_deadline)
                .or(get_deadline(ItemKind::Claim))
                .or(self.ledger.claim_deadline),
        }
    }

    fn get_halt_alarm(&self, shard: &ShardStatus) -> Option<Alarm> {
        let cause = match (
            shard.diverged_height,
            (self.decryption.partial.mismatched_lane).or(shard.mismatched_lane),
        ) {
            (Some(height), _) => {
                format!("its verdicts on block {height} differ from the recorded outcomes")
            }
            (_, Some(lane)) => format!(
                "its total of lane {} differs from the accepted bids",
                lane.0
            ),
            (None, None) => return None,
        };
        Some(Alarm {
            kind: AlarmKind::ExecutionHalted,
            peer: None,
            detail: format!("this node has halted: {cause}"),
        })
    }

    fn get_phase(&self, context: &Context) -> Phase {
        let is_past_deadline =
            (self.close).is_some_and(|close| context.get_time() >= close.admission_end);
        match (self.close).map_or(self.ledger.stage, |close| Stage::Open(close.deadline)) {
            Stage::Preparing if self.ledger.terms.is_none() => Phase::AwaitingManifest,
            stage => stage.get_phase(is_past_deadline, self.get_result(context).is_some()),
        }
    }

    /// Returns what stops this node or the round whatever the phase.
    fn get_blocking_reason(
        &self,
        context: &Context,
        log: &Log,
        shard: &ShardStatus,
    ) -> Option<String> {
        if let Some(alarm) = self.get_halt_alarm(shard) {
            return Some(alarm.detail);
        }
        Some(match self.get_succession(log)?.signatures.len() {
            count if count < context.committee().threshold() => {
                describe_wait(context, "signatures on the successor", count)
            }
            _ => "waiting for the operators to start the committee's successor".to_owned(),
        })
    }

    fn get_delay_reason(
        &self,
        context: &Context,
        shard: &ShardStatus,
        shards: Option<&ShardTracker>,
        phase: Phase,
    ) -> Option<String> {
        let threshold = context.committee().threshold();
        let describe = |what: &str, count: usize| Some(describe_wait(context, what, count));
        match phase {
            Phase::AwaitingManifest | Phase::Bidding | Phase::Claiming => None,
            Phase::KeyGeneration => match self.ledger.key_generation.get_waiting_phase() {
                Some((phase, done)) => {
                    let what = match phase {
                        TimeoutPhase::TransportKeys => "transport keys",
                        TimeoutPhase::Dealings => "dealings",
                        TimeoutPhase::Confirmations => "confirmations",
                    };
                    let node_count = context.committee().node_count();
                    Some(format!(
                        "waiting for {what}: {} of {node_count}, or {threshold} after a timeout",
                        done.len()
                    ))
                }
                None => describe(
                    "signatures on the keys",
                    self.ledger.key_endorsements.signers().len(),
                ),
            },
            Phase::Closing if matches!(self.hold_timer.hold(), Hold::Held { .. }) => {
                Some(HOLD_REASON.to_owned())
            }
            Phase::Closing | Phase::Decrypting | Phase::Concluding
                if !self.ledger.voiding.is_allowed
                    && let Some(reason) = shards
                        .and_then(|shards| shards.get_delay_reason(context, &self.ledger)) =>
            {
                Some(reason)
            }
            Phase::Closing | Phase::Concluding if self.ledger.deadline().is_some() => {
                describe("seals", self.ledger.ballot.seals.len())
            }
            Phase::Decrypting if self.ledger.voiding.is_allowed => Some(format!(
                "{} nodes hold no key share; the exchange can void the round{}",
                self.ledger.voiding.shareless.len(),
                match self.ledger.voiding.has_holder_quorum {
                    true => " with --late, and any node may know the result",
                    false => "",
                }
            )),
            Phase::Decrypting if !self.ledger.voiding.has_holder_quorum => {
                describe("holders of key shares", self.ledger.voiding.holders.len())
            }
            Phase::Decrypting => match self.decryption.get_share_count() {
                None => Some(format!(
                    "verifying the closed set: {} bids are queued",
                    shard.unverified_count
                )),
                Some(count) if count < threshold => describe("nodes' decryption shares", count),
                Some(_) => describe(
                    "signatures on the result",
                    self.decryption.endorsements.signers().len(),
                ),
            },
            _ => describe(
                "signatures on the end of the round",
                self.checkpointer.endorsements.signers().len(),
            ),
        }
    }
}

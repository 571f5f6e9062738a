//! The round's state machine: applies ordered records, and decides which batches count
//! (replication.md, sections 4 to 6).
//!
//! Its state is a function of the log alone, so it is the same on every node. It never waits for a
//! bid, so a verification backlog does not delay the close.

mod endorsements;
mod extensions;
mod hold;
mod key_generation;
mod proposals;
mod succession;
#[cfg(test)]
mod tests;
mod voiding;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::bid::BidLayout;
use tally_crypto::threshold::Dealing;
use tally_protocol::{
    CertifiedRound, Conclusion, Digest, Format, ItemKind, LaneIndex, Manifest, Motion, NodeId,
    NodeSet, Record, RecordBody, ResultSummary, RoundEvents, RoundKeys, Signature, Signed,
    Timestamp, VerifiedRound, is_valid_withdrawal,
};

pub(crate) use self::endorsements::Endorsements;
use self::extensions::OrderedExtensions;
use self::hold::HoldBallot;
pub(crate) use self::hold::HoldDecision;
pub(crate) use self::key_generation::{FinalKeys, KeyGeneration};
pub(crate) use self::proposals::{MAX_OBJECTION_LENGTH, ProposalState, Proposals};
use self::succession::Successors;
pub(crate) use self::succession::check_candidate;
use self::voiding::Voiding;
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::{BatchId, Deadline};

const IDLE_QUEUE_CAPACITY: usize = 256;

/// A record's index among the round's records, and its batch.
type Position = (u64, BatchId);

/// The adopted manifest.
pub(crate) struct Terms {
    pub manifest: Arc<Manifest>,
    digest: Digest,
    layout: BidLayout,
    /// The close of bidding, including extensions.
    pub close_time: Timestamp,
    /// The lanes that are never decrypted. They are final once the set of bids is closed.
    pub withdrawn_lanes: BTreeSet<LaneIndex>,
}

/// What the log allows at its current position. Stages only move forward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The manifest or the keys are not certified yet.
    #[default]
    Preparing,
    /// Items count until a quorum seals this deadline.
    Open(Deadline),
    /// The set of bids is closed, and the result is not in the log yet.
    BidsClosed,
    /// The set of claims is closed.
    ClaimsClosed,
    /// The proposal with this digest cancelled the round.
    Cancelled(Digest),
}

/// Evidence that a quorum has sealed the set of bids, and that a quorum has stated that it holds key
/// shares. Only the ledger gives it out, and no partial decryption is released without it.
pub(crate) struct SealedSet(());

enum Entry {
    /// A block's batches of submissions. They come before its records.
    Items(OrderedBlock),
    Record(BatchId),
}

#[derive(Default)]
enum DealingCheck {
    #[default]
    NotStarted,
    Running,
    Done(Option<Arc<Dealing>>),
}

/// A job's result: the dealing that the ledger waits for, or `None` if it is invalid.
pub(crate) struct VerifiedDealing(pub Option<Arc<Dealing>>);

#[derive(Default)]
pub(crate) struct Ledger {
    pub stage: Stage,
    pub proposals: Proposals,
    pub terms: Option<Terms>,
    pub extensions: OrderedExtensions,
    pub key_generation: KeyGeneration,
    pub voiding: Voiding,
    pub successors: Successors,
    pub key_endorsements: Endorsements<RoundKeys>,
    pub round: Option<Arc<VerifiedRound>>,
    /// The seals of the open deadline.
    seals: BTreeMap<NodeId, Position>,
    sealed_set: Option<SealedSet>,
    pub hold: HoldBallot,
    /// They are final once the set of bids is closed, unless a void follows.
    pub events: RoundEvents,
    result_endorsements: Endorsements<ResultSummary>,
    result_times: BTreeMap<NodeId, Timestamp>,
    pub claim_deadline: Option<Timestamp>,
    /// The records that belong in the archive.
    transcript: BTreeSet<Position>,

    queue: VecDeque<Entry>,
    /// Synced records that are not applied yet, or `None` for one that the ledger ignores.
    records: HashMap<BatchId, Option<Arc<Signed<Record>>>>,
    record_count: u64,
    dealing_check: DealingCheck,
}

impl Ledger {
    pub fn deadline(&self) -> Option<Deadline> {
        match self.stage {
            Stage::Open(deadline) => Some(deadline),
            _ => None,
        }
    }

    /// Returns whether no further item of `kind` can count.
    pub fn is_closed(&self, kind: ItemKind) -> bool {
        match self.stage {
            Stage::Preparing => false,
            Stage::Open(deadline) => kind < deadline.kind,
            Stage::BidsClosed => kind == ItemKind::Bid,
            Stage::ClaimsClosed | Stage::Cancelled(_) => true,
        }
    }

    pub fn sealed_set(&self) -> Option<&SealedSet> {
        (self.sealed_set.as_ref()).filter(|_| self.voiding.has_holder_quorum)
    }

    /// Returns what the checkpoint certifies, if a proposal has ended the round.
    pub fn get_cancellation(&self) -> Option<Conclusion> {
        let Stage::Cancelled(digest) = self.stage else {
            return None;
        };
        let is_late_void = self.proposals.get(&digest)?.is_late_void();
        let defaulters = is_late_void.then(|| self.voiding.get_defaulters());
        let format = self.terms.as_ref().map(|terms| terms.manifest.format);
        let events = format.and_then(|format| self.events.get_digest(format));
        Some(Conclusion::from_cancellation(digest, defaulters, events))
    }

    pub fn is_cancelled(&self) -> bool {
        matches!(self.stage, Stage::Cancelled(_))
    }

    /// Returns whether every committed block has been applied.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn get_sealers(&self) -> NodeSet {
        self.seals.keys().copied().collect()
    }

    pub fn get_transcript(&self) -> Vec<BatchId> {
        let mut positions = self.transcript.clone();
        positions.extend(&self.key_generation.records);
        positions.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns whether no approval of a late void by `node` can take effect any more. Any two quorums share
    /// an honest node, so a round never gets both a certified result and a late void.
    pub fn may_endorse_result(&self, node: NodeId) -> bool {
        self.voiding.decrypters.contains(node)
            || !self.proposals.iter().any(ProposalState::is_late_void)
    }

    /// Returns whether the log has neither opened nor cancelled the round, nor adopted a successor.
    pub fn can_adopt_successor(&self) -> bool {
        self.terms.is_none() && !self.is_cancelled() && self.successors.adopted.is_none()
    }

    /// Returns why `motion` cannot take effect now.
    pub fn check_motion(&self, motion: &Motion) -> Result<(), &'static str> {
        let is_too_long = |text: &str| text.len() > Manifest::MAX_TEXT_LENGTH;
        match (motion, &self.terms) {
            _ if self.is_cancelled() => Err("the round is cancelled"),
            _ if self.successors.adopted.is_some() => {
                Err("the committee has adopted a successor, which runs this round once it starts")
            }
            _ if motion.get_reason().is_some_and(is_too_long) => {
                Err("the reason is longer than 200 bytes")
            }
            (Motion::Void { .. } | Motion::LateVoid { .. }, _) => match self.stage {
                _ if !self.is_closed(ItemKind::Bid) => {
                    Err("the round's set of bids is not closed; cancel the round instead")
                }
                Stage::BidsClosed => {
                    (self.voiding).check_motion(matches!(motion, Motion::LateVoid { .. }))
                }
                _ => Err("the round has a result"),
            },
            _ if self.is_closed(ItemKind::Bid) => Err("the round's set of bids is already closed"),
            (Motion::Open(_), Some(_)) => Err("the round already has a manifest"),
            (Motion::Open(manifest), _) if is_too_long(&manifest.title) => {
                Err("the title is longer than 200 bytes")
            }
            (Motion::Release { close_time }, terms)
                if terms
                    .as_ref()
                    .is_none_or(|terms| terms.close_time != *close_time) =>
            {
                Err("the release is not for the round's current close_time")
            }
            (Motion::WithdrawLanes { lanes, .. }, terms)
                if (terms.as_ref())
                    .is_none_or(|terms| !is_valid_withdrawal(&terms.manifest, lanes)) =>
            {
                Err("the withdrawal does not name lanes of the round's manifest in ascending order")
            }
            // Nodes of 0.3.0 lack these two rules, and apply the logs of version 3 rounds too.
            (Motion::Release { .. }, Some(terms))
                if terms.manifest.format >= Format::V4 && self.hold.is_released =>
            {
                Err("the outage hold has already ended")
            }
            (Motion::Extend { .. }, Some(terms))
                if terms.manifest.format >= Format::V4 && self.proposals.has_adopted_release() =>
            {
                Err("the exchange has released the round")
            }
            (Motion::Extend { .. }, None) => Err("the round has no manifest to extend"),
            (Motion::Extend { close_time }, Some(terms)) if *close_time <= terms.close_time => {
                Err("the new close_time is not after the current one")
            }

            _ => Ok(()),
        }
    }

    /// Takes the content of a record batch that is authentic and synced.
    pub fn add_record(&mut self, context: &Context, id: BatchId, record: &Arc<Signed<Record>>) {
        self.extensions.add_record(context, &id, record);
        let is_ignored = matches!(
            record.statement.body,
            RecordBody::Shares { .. } | RecordBody::EndorseCheckpoint { .. }
        );
        self.records
            .insert(id, (!is_ignored).then(|| record.clone()));
    }

    pub fn add_block(&mut self, context: &Context, mempool: &mut Mempool, mut block: OrderedBlock) {
        let records: Vec<_> = block
            .batches
            .extract_if(.., |id| id.kind.is_none())
            .collect();
        self.queue.push_back(Entry::Items(block));
        for id in records {
            mempool.require(context, id);
            self.extensions.add_id(id);
            if let Some(Some(record)) = self.records.get(&id) {
                self.extensions.add_record(context, &id, record);
            }
            self.queue.push_back(Entry::Record(id));
        }
    }

    pub fn handle_dealing_check(&mut self, dealing: Option<Arc<Dealing>>) {
        self.dealing_check = DealingCheck::Done(dealing);
    }

    /// Applies entries until one is not ready, and returns the next block whose items count.
    pub fn apply_entries(&mut self, context: &mut Context) -> Option<OrderedBlock> {
        loop {
            let Some(entry) = self.queue.pop_front() else {
                // At a start the queue held the whole log.
                self.queue.shrink_to(IDLE_QUEUE_CAPACITY);
                return None;
            };
            match entry {
                Entry::Items(mut block) => {
                    let open_kind = self.deadline().map(|deadline| deadline.kind);
                    block.batches.retain(|id| id.kind == open_kind);
                    if !block.batches.is_empty() {
                        return Some(block);
                    }
                }
                Entry::Record(id) => {
                    let record = self.records.get(&id).cloned();
                    if !record.is_some_and(|record| {
                        record.is_none_or(|record| self.try_apply(context, id, &record))
                    }) {
                        self.queue.push_front(Entry::Record(id));
                        return None;
                    }
                    self.records.remove(&id);
                    self.record_count += 1;
                }
            }
        }
    }

    /// Applies `record`, or returns `false` if a job has to check it first.
    fn try_apply(
        &mut self,
        context: &mut Context,
        id: BatchId,
        record: &Arc<Signed<Record>>,
    ) -> bool {
        let (node, position) = (record.signer, (self.record_count, id));
        let keys = &mut self.key_generation;
        let mut is_archived = false;
        let (attempt, body) = record.statement.body.split_attempt();
        match body {
            _ if body.is_dkg_step() && attempt != keys.attempt => return true,
            _ if matches!(self.stage, Stage::Cancelled(_)) => return true,
            RecordBody::TransportKey { .. }
            | RecordBody::Timeout(_)
            | RecordBody::Dealing(_)
            | RecordBody::Complaint { .. }
            | RecordBody::Confirm(_) => match self.try_apply_dkg_step(context, node, body) {
                Some(has_effect) => is_archived = has_effect,
                None => return false,
            },
            RecordBody::RestartKeyGeneration(attempt) => {
                keys.add_restart_request(context.committee(), node, *attempt)
            }
            RecordBody::NoKeyShare if self.stage == Stage::BidsClosed => self
                .voiding
                .add_shareless(context.committee(), node, position),
            RecordBody::HoldsShare => self.voiding.add_holder(context.committee(), node, position),
            RecordBody::Decrypted => {
                self.voiding.decrypters.insert(node);
                self.proposals.withdraw_from_late_voids(node);
            }
            RecordBody::NoKeyShare | RecordBody::Retry { .. } => {}
            RecordBody::EndorseKeys(signature) => {
                self.add_key_endorsement(context, node, *signature)
            }
            RecordBody::Propose(signed) => {
                if signed.proposal.round == context.round
                    && self.check_motion(&signed.proposal.motion).is_ok()
                    && self.check_capacity(&signed.proposal.motion).is_ok()
                    && let Some(digest) = signed.verify(context.committee())
                {
                    self.proposals
                        .add(digest, &signed.proposal.motion, position);
                }
            }
            RecordBody::Approve(digest) => self.add_approval(context, node, digest, position),
            RecordBody::Decline { proposal, reason } => {
                self.proposals.add_objection(proposal, node, reason)
            }
            body @ (RecordBody::Seal { .. } | RecordBody::DatedSeal { .. }) => {
                if let Some(terms) = &self.terms
                    && let Some((kind, time)) = body.get_sealed_deadline(terms.manifest.format)
                {
                    self.add_seal(context, node, Deadline { kind, time }, position);
                }
            }
            RecordBody::Hold { close_time } if self.is_bidding_until(*close_time) => {
                let records = self.hold.add_hold(context.committee(), node, position);
                self.transcript.extend(records);
                if self.hold.decision == HoldDecision::Held {
                    self.events.held_closes.insert(*close_time);
                }
            }
            RecordBody::HoldExpired { close_time } if self.is_bidding_until(*close_time) => {
                self.hold.add_expiry(context.committee(), node)
            }
            RecordBody::Hold { .. } | RecordBody::HoldExpired { .. } => {}
            RecordBody::EndorseResult {
                summary,
                signature,
                time,
            } => {
                if summary.round == context.round
                    && self
                        .result_endorsements
                        .add(context.committee(), node, summary, *signature)
                {
                    self.result_times.insert(node, *time);
                    self.open_claims();
                }
            }
            RecordBody::ApproveSuccessor(candidate) => {
                if self.can_adopt_successor() {
                    self.successors.add_approval(context, node, candidate);
                }
            }
            RecordBody::SignSuccessor(signature) => self.successors.add_signature(node, *signature),
            RecordBody::Shares { .. } | RecordBody::EndorseCheckpoint { .. } => {}
        }
        if is_archived {
            self.key_generation.records.push(position);
        }
        if let (Stage::Preparing, Some(terms)) = (self.stage, &self.terms) {
            self.key_generation
                .update_phase(context.committee(), context.round, terms);
        }
        true
    }

    fn add_key_endorsement(&mut self, context: &mut Context, node: NodeId, signature: Signature) {
        if let Some(keys) = &self.key_generation.keys {
            self.key_endorsements
                .add(context.committee(), node, &keys.statement, signature);
            self.open_bidding(context);
        }
    }

    /// Returns whether `step` has an effect, or `None` if a job has to check it first.
    fn try_apply_dkg_step(
        &mut self,
        context: &mut Context,
        node: NodeId,
        step: &RecordBody,
    ) -> Option<bool> {
        let keys = &mut self.key_generation;
        Some(match step {
            RecordBody::TransportKey { sequence, key } => {
                keys.add_transport_key(node, *sequence, *key)
            }
            RecordBody::Timeout(phase) => keys.add_timeout(node, *phase),
            RecordBody::Complaint { dealer, proof } => keys.add_complaint(node, *dealer, proof),
            RecordBody::Confirm(dealers) => keys.add_confirmation(node, *dealers),
            RecordBody::Dealing(bytes)
                if let Some(parameters) = keys.get_dealing_parameters(node).cloned() =>
            {
                match std::mem::replace(&mut self.dealing_check, DealingCheck::Running) {
                    DealingCheck::NotStarted => {
                        let (bytes, backend) = (bytes.clone(), context.config.backend);
                        context.run_job("verify_dealing", move |_, _| {
                            let dealing =
                                Dealing::verify_with_backend(&parameters, node.0, &bytes, backend);
                            VerifiedDealing(dealing.ok().map(Arc::new))
                        });
                        return None;
                    }
                    DealingCheck::Running => return None,
                    DealingCheck::Done(dealing) => {
                        self.dealing_check = DealingCheck::NotStarted;
                        keys.add_dealing(node, dealing)
                    }
                }
            }
            _ => false,
        })
    }

    fn add_approval(
        &mut self,
        context: &Context,
        node: NodeId,
        digest: &Digest,
        position: Position,
    ) {
        let is_applicable = self
            .proposals
            .get(digest)
            .is_some_and(|proposal| self.check_motion(&proposal.motion).is_ok());
        let Some(proposal) = self.proposals.get_mut(digest).filter(|_| is_applicable) else {
            return;
        };
        if proposal.is_late_void() && self.voiding.decrypters.contains(node)
            || !proposal.approvals.insert(node)
        {
            return;
        }
        proposal.records.push(position);
        if proposal.approvals.len() < context.committee().threshold() {
            return;
        }
        match &proposal.motion {
            Motion::Open(manifest) => {
                // An honest node validated the manifest before approving it.
                let Ok(layout) = manifest.get_layout() else {
                    return;
                };
                let (digest, close_time) = (manifest.get_digest(), manifest.close_time);
                self.terms = Some(Terms {
                    manifest: manifest.clone(),
                    digest,
                    layout,
                    close_time,
                    withdrawn_lanes: BTreeSet::new(),
                });
            }
            Motion::Extend { close_time } => {
                self.terms
                    .iter_mut()
                    .for_each(|terms| terms.close_time = *close_time);
                if let Stage::Open(deadline) = &mut self.stage {
                    deadline.time = *close_time;
                }
                self.seals.clear();
                self.hold = HoldBallot::default();
            }
            Motion::Release { .. } => self.hold.is_released = true,
            Motion::WithdrawLanes { lanes, .. } => {
                (self.terms.iter_mut()).for_each(|terms| terms.withdrawn_lanes.extend(lanes));
            }
            Motion::Cancel { .. } => self.stage = Stage::Cancelled(*digest),
            Motion::Void { .. } | Motion::LateVoid { .. } => {
                self.stage = Stage::Cancelled(*digest);
                self.transcript.extend(&self.voiding.records);
            }
        }
        proposal.is_adopted = true;
        self.events.proposals.insert(*digest);
        self.transcript.extend(&proposal.records);
        tracing::info!(round = %context.round, proposal = %proposal.get_status().summary, "adopted a proposal");
    }

    fn open_bidding(&mut self, context: &Context) {
        if let (Stage::Preparing, Some(terms), Some(keys)) =
            (self.stage, &self.terms, self.key_endorsements.certificate())
            && let Ok(round) = VerifiedRound::new(
                context.committee(),
                CertifiedRound {
                    manifest: terms.manifest.clone(),
                    keys: keys.clone(),
                },
            )
        {
            tracing::info!(round = %context.round, confirmations = keys.statement.confirmations.len(), "bidding is open");
            self.round = Some(Arc::new(round.with_backend(context.config.backend)));
            self.stage = Stage::Open(Deadline {
                kind: ItemKind::Bid,
                time: terms.close_time,
            });
        }
    }

    fn is_bidding_until(&self, time: Timestamp) -> bool {
        let kind = ItemKind::Bid;
        self.stage == Stage::Open(Deadline { kind, time })
    }

    fn add_seal(
        &mut self,
        context: &Context,
        node: NodeId,
        deadline: Deadline,
        position: Position,
    ) {
        if self.stage != Stage::Open(deadline) || self.hold.is_in_force() {
            return;
        }
        self.seals.entry(node).or_insert(position);
        (self.hold).set_seal_count(context.committee(), self.seals.len());
        if self.seals.len() < context.committee().threshold() {
            return;
        }
        tracing::info!(round = %context.round, kind = ?deadline.kind, "the set is closed");
        let seals = std::mem::take(&mut self.seals);
        self.stage = match deadline.kind {
            ItemKind::Bid => {
                self.transcript.extend(seals.values());
                self.sealed_set = Some(SealedSet(()));
                Stage::BidsClosed
            }
            ItemKind::Claim => Stage::ClaimsClosed,
        };
    }

    /// Starts the claim period at the median clock of the result's signers, which lies between
    /// two honest clocks. Nodes seal later than that if they lose time without a quorum.
    fn open_claims(&mut self) {
        if let (Stage::BidsClosed, Some(terms), Some(certificate)) = (
            self.stage,
            &self.terms,
            self.result_endorsements.certificate(),
        ) {
            let mut times: Vec<_> = certificate
                .signatures
                .iter()
                .map(|(node, _)| self.result_times[node])
                .collect();
            times.sort_unstable();
            let time =
                times[times.len() / 2] + Duration::from_millis(terms.manifest.claim_period_ms);
            self.claim_deadline = Some(time);
            self.stage = Stage::Open(Deadline {
                kind: ItemKind::Claim,
                time,
            });
        }
    }
}

//! The coordinator's state machine: applies the ordered records of proposals, key generation, the
//! hold and the result (replication.md, sections 4 to 6).
//!
//! Its state is a function of the log alone, so it is the same on every node.

#[cfg(test)]
mod benchmark;
mod endorsements;
mod extensions;
mod key_generation;
mod proposals;
mod succession;
#[cfg(test)]
mod tests;
mod voiding;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::bid::BidLayout;
use tally_crypto::threshold::Dealing;
use tally_protocol::{
    CertifiedRound, Conclusion, Digest, Directive, Format, ItemKind, LaneIndex, Manifest, Motion,
    NodeId, NodeSet, Record, RecordBody, ResultSummary, RoundEvents, RoundKeys, Signature, Signed,
    SignedProposal, Timestamp, VerifiedRound, is_valid_withdrawal,
};

pub(crate) use self::endorsements::Endorsements;
pub(crate) use self::extensions::ExtensionPreview;
pub(crate) use self::key_generation::{FinalKeys, KeyGeneration};
pub(crate) use self::proposals::{MAX_OBJECTION_LENGTH, ProposalState, Proposals};
use self::succession::Successors;
pub(crate) use self::succession::check_candidate;
pub(crate) use self::voiding::Combiners;
use self::voiding::Voiding;
use crate::ballot::Ballot;
use crate::context::Context;
use crate::log::Position;
use crate::seam::Outage;
pub(crate) use crate::seam::Stage;
use crate::{BatchId, Deadline};

/// The adopted manifest.
#[derive(Clone)]
pub(crate) struct Terms {
    pub manifest: Arc<Manifest>,
    digest: Digest,
    layout: BidLayout,
    /// The close of bidding, including extensions.
    pub close_time: Timestamp,
    /// The lanes that are never decrypted. They are final once the set of bids is closed.
    pub withdrawn_lanes: BTreeSet<LaneIndex>,
}

impl Terms {
    /// Returns `None` if `manifest` is invalid. An honest node validates it before approving it.
    fn new(manifest: &Arc<Manifest>) -> Option<Self> {
        Some(Self {
            layout: manifest.get_layout().ok()?,
            manifest: manifest.clone(),
            digest: manifest.get_digest(),
            close_time: manifest.close_time,
            withdrawn_lanes: BTreeSet::new(),
        })
    }
}

/// Evidence that a quorum has sealed the set of bids, and that a quorum has stated that it holds key
/// shares. Only the ledger gives it out, and no partial decryption is released without it.
pub(crate) struct SealedSet(());

#[derive(Default)]
enum DealingCheck {
    #[default]
    NotStarted,
    Running,
    Done(Option<Arc<Dealing>>),
}

/// A job's result: the dealing that the ledger waits for, or `None` if it is invalid.
pub(crate) struct VerifiedDealing(pub Option<Arc<Dealing>>);

/// A job's result: the roster of the proposal with this digest has its Merkle root and its index of keys.
pub(crate) struct IndexedRoster(pub Digest);

#[derive(Default)]
pub(crate) struct Ledger {
    pub stage: Stage,
    pub proposals: Proposals,
    pub terms: Option<Terms>,
    pub key_generation: KeyGeneration,
    pub voiding: Voiding,
    pub successors: Successors,
    pub key_endorsements: Endorsements<RoundKeys>,
    pub round: Option<Arc<VerifiedRound>>,
    sealed_set: Option<SealedSet>,
    /// The votes on the open deadline.
    pub ballot: Ballot,
    /// The nodes at which its hold has expired.
    expiry_signers: NodeSet,
    /// They are final once the set of bids is closed, unless a void follows.
    pub events: RoundEvents,
    result_endorsements: Endorsements<ResultSummary>,
    result_times: BTreeMap<NodeId, Timestamp>,
    pub claim_deadline: Option<Timestamp>,
    /// The records that belong in the archive.
    transcript: BTreeSet<Position>,
    dealing_check: DealingCheck,
    /// The proposals whose [`IndexedRoster`] is still being computed.
    unindexed_rosters: BTreeSet<Digest>,
}

impl Ledger {
    pub fn deadline(&self) -> Option<Deadline> {
        self.stage.deadline()
    }

    /// Returns whether no further item of `kind` can count.
    pub fn is_closed(&self, kind: ItemKind) -> bool {
        self.stage.is_closed(kind)
    }

    /// Returns the state that the shards follow.
    pub fn get_directive(&self) -> Option<Directive> {
        self.stage.to_directive(self.ballot.is_released)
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
        self.stage.is_cancelled()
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
            // The log of an ended round of version 3 is executed again without these two rules.
            (Motion::Release { .. }, Some(terms))
                if terms.manifest.format >= Format::V4 && self.ballot.is_released =>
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

    pub fn handle_dealing_check(&mut self, dealing: Option<Arc<Dealing>>) {
        self.dealing_check = DealingCheck::Done(dealing);
    }

    pub fn handle_indexed_roster(&mut self, proposal: Digest) {
        self.unindexed_rosters.remove(&proposal);
    }

    /// Applies `record`, or returns `false` if a job has to check it first.
    pub fn try_apply(
        &mut self,
        context: &mut Context,
        position: Position,
        record: &Signed<Record>,
    ) -> bool {
        let node = record.signer;
        let keys = &mut self.key_generation;
        let mut is_archived = false;
        let (attempt, body) = record.statement.body.split_attempt();
        match body {
            _ if body.is_dkg_step() && attempt != keys.attempt => return true,
            _ if self.stage.is_cancelled() => return true,
            RecordBody::TransportKey { .. }
            | RecordBody::Timeout(_)
            | RecordBody::Dealing(_)
            | RecordBody::Complaint { .. }
            | RecordBody::Confirm(_) => match self.try_apply_dkg_step(context, node, body) {
                Some(has_effect) => is_archived = has_effect,
                None => return false,
            },
            RecordBody::Delegate(delegation) => {
                let terms = self.terms.as_ref();
                is_archived = keys.add_delegation(context, terms, (node, position), delegation)
            }
            RecordBody::RestartKeyGeneration(attempt) => {
                keys.add_restart_request(context.committee(), node, *attempt)
            }
            RecordBody::NoKeyShare if self.stage == Stage::BidsClosed => self
                .voiding
                .add_shareless(context.committee(), node, position),
            RecordBody::HoldsShare => {
                let is_closed = self.is_closed(ItemKind::Bid);
                (self.voiding).add_holder(context.committee(), node, position, is_closed)
            }
            RecordBody::Decrypted => {
                self.voiding.decrypters.insert(node);
                self.proposals.withdraw_from_late_voids(node);
            }
            RecordBody::NoKeyShare | RecordBody::Retry { .. } => {}
            RecordBody::EndorseKeys(signature) => {
                self.add_key_endorsement(context, node, *signature)
            }
            RecordBody::Propose(signed) => {
                if let Some(digest) = self.add_proposal(context, signed, position)
                    && let Motion::Open(manifest) = &signed.proposal.motion
                {
                    // That takes 0.1 s for 400,000 carriers, and the adoption needs it.
                    let manifest = manifest.clone();
                    self.unindexed_rosters.insert(digest);
                    context.run_job("index_roster", move |_, _| {
                        manifest.carriers.fill_caches();
                        IndexedRoster(digest)
                    });
                }
            }
            RecordBody::Approve(digest) if self.unindexed_rosters.contains(digest) => return false,
            RecordBody::Approve(digest) => {
                if let Some(proposal) = self.add_approval(context, node, digest, position) {
                    let summary = proposal.get_status().summary;
                    tracing::info!(round = %context.round, proposal = %summary, "adopted a proposal");
                }
            }
            RecordBody::Decline { proposal, reason } => {
                self.proposals.add_objection(proposal, node, reason)
            }
            RecordBody::HoldExpired { close_time } => {
                if self.is_bidding_until(*close_time) {
                    self.expiry_signers.insert(node);
                    self.ballot.is_released |=
                        self.expiry_signers.len() >= context.committee().weak_quorum();
                }
            }
            RecordBody::Seal { .. } | RecordBody::DatedSeal { .. } | RecordBody::Hold { .. } => {
                self.add_vote(context, position, record)
            }
            RecordBody::Directive(_) | RecordBody::Decision(..) => {}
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
            RecordBody::Shares { .. }
            | RecordBody::Plaintext { .. }
            | RecordBody::CheckShares { .. }
            | RecordBody::EndorseCheckpoint { .. } => {}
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

    /// Returns the proposal's digest if it is valid and new.
    fn add_proposal(
        &mut self,
        context: &Context,
        signed: &SignedProposal,
        position: Position,
    ) -> Option<Digest> {
        let motion = &signed.proposal.motion;
        if signed.proposal.round == context.round
            && self.check_motion(motion).is_ok()
            && self.check_capacity(motion).is_ok()
            && let Some(digest) = signed.verify(context.committee())
            && self.proposals.get(&digest).is_none()
        {
            self.proposals.add(digest, motion, position);
            return Some(digest);
        }
        None
    }

    /// Counts the approval of `node`, and returns the proposal if that adopts it.
    fn add_approval(
        &mut self,
        context: &Context,
        node: NodeId,
        digest: &Digest,
        position: Position,
    ) -> Option<&ProposalState> {
        self.check_motion(&self.proposals.get(digest)?.motion)
            .ok()?;
        let proposal = self.proposals.get_mut(digest)?;
        if proposal.is_late_void() && self.voiding.decrypters.contains(node)
            || !proposal.approvals.insert(node)
        {
            return None;
        }
        proposal.records.push(position);
        if proposal.approvals.len() < context.committee().threshold() {
            return None;
        }
        match &proposal.motion {
            Motion::Open(manifest) => {
                self.terms = Some(Terms::new(manifest)?);
            }
            Motion::Extend { close_time } => {
                (self.terms.iter_mut()).for_each(|terms| terms.close_time = *close_time);
                if let Stage::Open(deadline) = &mut self.stage {
                    deadline.time = *close_time;
                }
                (self.ballot, self.expiry_signers) = Default::default();
            }
            Motion::Release { .. } => {
                self.ballot.is_released = true;
            }
            Motion::WithdrawLanes { lanes, .. } => {
                (self.terms.iter_mut()).for_each(|terms| terms.withdrawn_lanes.extend(lanes));
            }
            Motion::Cancel { .. } | Motion::Void { .. } | Motion::LateVoid { .. } => {
                self.stage = Stage::Cancelled(*digest);
                if proposal.motion.is_void() {
                    self.transcript.extend(&self.voiding.records);
                }
            }
        }
        proposal.is_adopted = true;
        self.events.proposals.insert(*digest);
        self.transcript.extend(&proposal.records);
        Some(proposal)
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

    fn add_vote(&mut self, context: &Context, position: Position, record: &Signed<Record>) {
        let Some(deadline) = self.deadline() else {
            return;
        };
        (self.ballot).add_vote(context.committee(), deadline, position, record);
        if self.ballot.outage == Outage::Confirmed {
            self.events.held_closes.insert(deadline.time);
            self.transcript.extend(self.ballot.holds.values());
        }
        if !self.ballot.is_sealed {
            return;
        }
        tracing::info!(round = %context.round, kind = ?deadline.kind, "the set is closed");
        let seals = std::mem::take(&mut self.ballot).seals;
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

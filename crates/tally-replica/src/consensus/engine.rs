//! Runs Malachite's core for one height, and performs its effects.
//!
//! Every input is authenticated before it gets here, and every signature of this node is made here.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use malachite_consensus::{
    Effect, Input, LivenessMsg, LocallyProposedValue, Params, Resume, SignedConsensusMsg, State,
    process,
};
use malachite_types::{
    CommitCertificate, Round, SignedMessage, ThresholdParam, ThresholdParams, Timeout,
    ValuePayload, VoteExtensionPolicy,
};
use tally_protocol::{Certificate, NodeId, Signature, Signed};

use super::malachite::{self, Height, Leaders, Log, Node, get_view};
use super::recovery::Recovery;
use super::wal::{Record, Step, Wal};
use super::{Block, BlockProposal, Commit, ConsensusMessage, Vote, VoteKind};
use crate::Message;
use crate::context::Context;

/// Marks a proposal that this node declined to sign. The core has no way to be told so.
const UNSIGNED: Signature = Signature([0; 64]);

/// What the engine borrows while it runs.
pub(super) struct Environment<'a> {
    pub context: &'a mut Context,
    pub log: &'a mut Wal,
    pub recovery: &'a Recovery,
}

/// What the core has asked for and not yet got.
#[derive(Default)]
pub(super) struct Requests {
    /// The timeouts of the current view, each with the time at which it started to run.
    pub timeouts: BTreeMap<Step, Option<Duration>>,
    /// Whether this node leads the current view and has not proposed.
    pub needs_block: bool,
    certificate: Option<Certificate<Vote>>,
}

pub(super) struct Engine {
    state: State<Log>,
    leaders: Leaders,
    pub requests: Requests,
}

impl Engine {
    /// Starts `height`, and replays what an earlier run logged for it.
    pub fn start(environment: &mut Environment, height: u64, leaders: Vec<NodeId>) -> Self {
        let context = &environment.context;
        let committee = context.committee();
        // Malachite compares strictly, so "more than 13/21" is a quorum of exactly 14.
        let at_least =
            |count: usize| ThresholdParam::new(count as u64 - 1, committee.node_count() as u64);
        let params = Params {
            address: Node(context.node),
            threshold_params: ThresholdParams {
                quorum: at_least(committee.threshold()),
                honest: at_least(committee.weak_quorum()),
            },
            value_payload: ValuePayload::ProposalAndParts,
            enabled: true,
        };
        let leaders = Leaders(leaders.into_iter().map(Node).collect());
        let state = State::new(
            Log(context.round),
            Height(height),
            leaders.clone(),
            params,
            1,
            1,
        );
        let mut engine = Self {
            state,
            leaders: leaders.clone(),
            requests: Requests::default(),
        };
        let start = Input::StartHeight(
            Height(height),
            leaders,
            false,
            None,
            VoteExtensionPolicy::default(),
        );
        engine.process_input(environment, start);
        // A proposal or vote of this node may be more views ahead than the core normally accepts.
        engine.state.index_wal_entries([]);
        for record in environment.log.get_records(height).to_vec() {
            engine.apply(environment, &record);
        }
        engine.state.reset_entries_index();
        engine
    }

    pub fn height(&self) -> u64 {
        self.state.height().0
    }

    pub fn view(&self) -> u32 {
        get_view(self.state.round())
    }

    pub fn get_leader(&self, view: u32) -> NodeId {
        self.leaders.get_leader(view).0
    }

    /// Returns whether a block is decided by a certificate that `node` has signed.
    pub fn is_decided_with(&self, node: NodeId) -> bool {
        let mut certificates = self.requests.certificate.iter();
        certificates.any(|certificate| certificate.signatures.iter().any(|entry| entry.0 == node))
    }

    /// Returns the decided block, once.
    pub fn take_commit(&mut self) -> Option<Commit> {
        let certificate = self.requests.certificate.take()?;
        let (_, value) = self.state.decided_value()?;
        Some(Commit {
            blocks: vec![(*value.block).clone()],
            certificate,
        })
    }

    pub fn apply(&mut self, environment: &mut Environment, record: &Record) {
        for input in malachite::import_record(record) {
            self.process_input(environment, input);
        }
    }

    pub fn propose(&mut self, environment: &mut Environment, block: Block) {
        let value =
            LocallyProposedValue::new(self.state.height(), self.state.round(), block.into());
        self.process_input(environment, Input::Propose(value));
    }

    /// Sends this node's proposal, votes and reason for being in its view again.
    pub fn rebroadcast(&mut self, environment: &mut Environment) {
        let proposal = environment.log.find_proposal(self.height(), self.view());
        if let Some(proposal) =
            proposal.filter(|proposal| proposal.signer == environment.context.node)
        {
            let message = ConsensusMessage::Proposal(proposal.clone());
            environment.broadcast(message);
        }
        self.process_input(
            environment,
            Input::TimeoutElapsed(Timeout::rebroadcast(Round::new(self.view()))),
        );
    }

    fn process_input(&mut self, environment: &mut Environment, input: Input<Log>) {
        let height = self.height();
        let requests = &mut self.requests;
        let result: Result<(), malachite_consensus::Error<Log>> = process!(
            input: input,
            state: &mut self.state,
            metrics: &(),
            with: effect => Ok::<_, Infallible>(environment.perform(requests, height, effect))
        );
        if let Err(error) = result {
            tracing::warn!(height, %error, "the consensus core rejected an input");
        }
    }
}

impl Environment<'_> {
    fn assemble_certificate(
        &self,
        height: u64,
        certificate: &CommitCertificate<Log>,
    ) -> Option<Certificate<Vote>> {
        let (round, view, block) = (
            self.context.round,
            get_view(certificate.round),
            Some(certificate.value_id),
        );
        let vote = Vote {
            round,
            height,
            view,
            kind: VoteKind::Precommit,
            block,
        };
        let signatures = certificate
            .commit_signatures
            .iter()
            .map(|entry| (entry.address.0, entry.signature));
        Certificate::assemble(self.context.committee(), vote, signatures)
    }

    /// Appends `input` to the write-ahead log, if a restart has to replay it.
    fn append_input(&mut self, height: u64, input: Input<Log>) {
        let record = match input {
            Input::Vote(vote) => Some(Record::Message(ConsensusMessage::Vote(
                malachite::export_vote(&vote),
            ))),
            Input::Proposal(proposal) => Some(Record::Message(ConsensusMessage::Proposal(
                malachite::export_proposal(&proposal),
            ))),
            Input::PolkaCertificate(polka) => Log(self.context.round)
                .export_polka(&polka)
                .map(Record::Message),
            Input::TimeoutElapsed(timeout) => {
                malachite::get_step(timeout).map(|step| Record::Timeout {
                    height,
                    view: get_view(timeout.round),
                    step,
                })
            }
            _ => None,
        };
        record
            .into_iter()
            .for_each(|record| self.log.append(record));
    }

    /// No effect can fail: writes are queued, and the host stops if one fails.
    fn perform(
        &mut self,
        requests: &mut Requests,
        height: u64,
        effect: Effect<Log>,
    ) -> Resume<Log> {
        let log = Log(self.context.round);
        match effect {
            Effect::SignVote(vote, _) => {
                return Resume::SignedVote(malachite::import_vote(&self.sign_vote(vote.vote)));
            }
            Effect::SignProposal(proposal, _) => {
                let signature = self.sign_proposal(proposal.to_statement());
                if signature == UNSIGNED {
                    // A leader that proposes a block again gets no timeout from the core, and
                    // without one it would never prevote in this view.
                    requests.timeouts.entry(Step::Propose).or_default();
                }
                return Resume::SignedProposal(SignedMessage::new(proposal, signature));
            }
            Effect::VerifySignature(message, ..) => {
                return Resume::SignatureValidity(message.signature != UNSIGNED);
            }
            Effect::VerifyCommitCertificate(..)
            | Effect::VerifyExtendedCommitCertificate(..)
            | Effect::VerifyPolkaCertificate(..)
            | Effect::VerifyRoundCertificate(..) => return Resume::CertificateValidity(Ok(())),
            Effect::ExtendVote(..) => return Resume::VoteExtension(None),
            Effect::VerifyVoteExtension(..) => return Resume::VoteExtensionValidity(Ok(())),

            Effect::CancelAllTimeouts(_) => requests.timeouts.clear(),
            Effect::CancelTimeout(timeout, _) => {
                _ = malachite::get_step(timeout).map(|step| requests.timeouts.remove(&step))
            }
            Effect::ScheduleTimeout(timeout, _) => requests
                .timeouts
                .extend(malachite::get_step(timeout).map(|step| (step, None))),
            Effect::StartRound(..) => requests.needs_block = false,
            Effect::GetValue(..) => requests.needs_block = true,
            Effect::Decide(certificate, ..) => {
                requests.certificate = self.assemble_certificate(height, &certificate);
            }

            Effect::WalAppend(_, input, _) => self.append_input(height, input),

            Effect::PublishConsensusMsg(SignedConsensusMsg::Vote(vote), _)
            | Effect::PublishLivenessMsg(LivenessMsg::Vote(vote), _)
            | Effect::RepublishVote(vote, _) => {
                self.broadcast(ConsensusMessage::Vote(malachite::export_vote(&vote)))
            }
            Effect::PublishConsensusMsg(SignedConsensusMsg::Proposal(proposal), _) => {
                if proposal.signature != UNSIGNED {
                    self.broadcast(ConsensusMessage::Proposal(malachite::export_proposal(
                        &proposal,
                    )));
                }
            }
            Effect::PublishLivenessMsg(LivenessMsg::PolkaCertificate(polka), _) => {
                if let Some(ConsensusMessage::Polka(mut polka)) = log.export_polka(&polka) {
                    polka
                        .signatures
                        .truncate(self.context.committee().threshold());
                    self.broadcast(ConsensusMessage::Polka(polka));
                }
            }
            Effect::RepublishRoundCertificate(certificate, _) => {
                self.broadcast(log.export_view_change(&certificate))
            }

            // Peers normally see the same votes, so a view change is explained only when a view
            // lasts until the rebroadcast. A proposal carries its whole block, and committed blocks
            // are fetched outside the core.
            Effect::PublishLivenessMsg(LivenessMsg::SkipRoundCertificate(_), _)
            | Effect::RestreamProposal(..)
            | Effect::CertVerifiedSyncValue(..)
            | Effect::CertRejectedSyncValue(..)
            | Effect::Finalize(..) => {}
        }
        Resume::Continue
    }

    fn broadcast(&mut self, message: ConsensusMessage) {
        self.log.flush(self.context);
        self.context.broadcast(Message::Consensus(message));
    }

    /// Signs at most one block per view and step: it repeats a known vote, and votes nil, which
    /// can commit nothing, where an earlier run may have voted.
    fn sign_vote(&mut self, mut vote: Vote) -> Signed<Vote> {
        let node = self.context.node;
        if let Some(known) = self
            .log
            .get_votes(vote.height, vote.view, vote.kind)
            .find(|known| known.signer == node)
        {
            return known.clone();
        }
        if self.recovery.is_in_doubt(vote.height, vote.view) {
            vote.block = None;
        }
        let signed = self.context.sign(vote);
        self.log.append_own(ConsensusMessage::Vote(signed.clone()));
        signed
    }

    fn sign_proposal(&mut self, proposal: BlockProposal) -> Signature {
        let (height, view) = (proposal.block.height, proposal.view);
        match self.log.find_proposal(height, view) {
            Some(known) if known.statement == proposal => known.signature,
            None if !self.recovery.is_in_doubt(height, view) => {
                let signed = self.context.sign(proposal);
                self.log
                    .append_own(ConsensusMessage::Proposal(signed.clone()));
                signed.signature
            }
            _ => UNSIGNED,
        }
    }
}

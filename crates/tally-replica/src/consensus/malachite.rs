//! The types through which Malachite sees this log, and conversions to and from messages.

use std::convert::Infallible;
use std::sync::Arc;

use malachite_consensus::{Input, ProposedValue};
use malachite_types as core;
use malachite_types::{
    NilOrVal, Round, RoundCertificateType, SignedMessage, Timeout, TimeoutKind, VoteType,
};
use tally_protocol::{Certificate, Digest, NodeId, RoundId, Signature, Signed};

use super::wal::{Record, Step};
use super::{Block, BlockProposal, ConsensusMessage, Vote, VoteKind};

/// Malachite's `Context`: the log of one bidding round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Log(pub RoundId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Height(pub u64);

/// A node, as both address and validator. The host checks signatures, so it has no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Node(pub NodeId);

/// The committee, in the order in which it leads the views of one height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Leaders(pub Arc<[Node]>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Value {
    id: Digest,
    pub block: Arc<Block>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct CoreProposal {
    round: RoundId,
    view: Round,
    valid_view: Round,
    value: Value,
    proposer: Node,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct CoreVote {
    pub vote: Vote,
    value: NilOrVal<Digest>,
    voter: Node,
}

/// Stands for the parts of Malachite's interface that this log does not use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Unused;

impl Leaders {
    pub fn get_leader(&self, view: u32) -> &Node {
        &self.0[view as usize % self.0.len()]
    }
}

impl From<Block> for Value {
    fn from(block: Block) -> Self {
        Self {
            id: block.get_id(),
            block: Arc::new(block),
        }
    }
}

impl CoreVote {
    fn new(vote: Vote, voter: Node) -> Self {
        Self {
            vote,
            value: vote.block.map_or(NilOrVal::Nil, NilOrVal::Val),
            voter,
        }
    }
}

impl CoreProposal {
    pub fn to_statement(&self) -> BlockProposal {
        BlockProposal {
            round: self.round,
            view: get_view(self.view),
            valid_view: self.valid_view.as_u32(),
            block: (*self.value.block).clone(),
        }
    }
}

pub(super) fn get_view(round: Round) -> u32 {
    round.as_u32().unwrap_or(0)
}

pub(super) fn get_step(timeout: Timeout) -> Option<Step> {
    match timeout.kind {
        TimeoutKind::Propose => Some(Step::Propose),
        TimeoutKind::Prevote => Some(Step::Prevote),
        TimeoutKind::Precommit => Some(Step::Precommit),
        TimeoutKind::Rebroadcast | TimeoutKind::FinalizeHeight(_) => None,
    }
}

pub(super) fn export_vote(vote: &core::SignedVote<Log>) -> Signed<Vote> {
    Signed {
        statement: vote.vote,
        signer: vote.voter.0,
        signature: vote.signature,
    }
}

pub(super) fn import_vote(vote: &Signed<Vote>) -> core::SignedVote<Log> {
    SignedMessage::new(
        CoreVote::new(vote.statement, Node(vote.signer)),
        vote.signature,
    )
}

pub(super) fn export_proposal(proposal: &core::SignedProposal<Log>) -> Signed<BlockProposal> {
    Signed {
        statement: proposal.to_statement(),
        signer: proposal.proposer.0,
        signature: proposal.signature,
    }
}

impl Log {
    fn create_vote(
        &self,
        kind: VoteKind,
        height: Height,
        view: Round,
        value: NilOrVal<Digest>,
        voter: Node,
    ) -> CoreVote {
        let block = value.map(Some).value_or_default();
        CoreVote::new(
            Vote {
                round: self.0,
                height: height.0,
                view: get_view(view),
                kind,
                block,
            },
            voter,
        )
    }

    pub fn export_polka(&self, polka: &core::PolkaCertificate<Log>) -> Option<ConsensusMessage> {
        let votes: Vec<_> = polka.votes(self).map(|vote| export_vote(&vote)).collect();
        let mut signatures: Vec<_> = votes
            .iter()
            .map(|vote| (vote.signer, vote.signature))
            .collect();
        signatures.sort_unstable();
        Some(ConsensusMessage::Polka(Certificate {
            statement: votes.first()?.statement,
            signatures,
        }))
    }

    pub fn export_view_change(
        &self,
        certificate: &core::RoundCertificate<Log>,
    ) -> ConsensusMessage {
        ConsensusMessage::ViewChange {
            is_skip: certificate.cert_type == RoundCertificateType::Skip,
            votes: certificate
                .votes(self)
                .map(|vote| export_vote(&vote))
                .collect(),
        }
    }
}

/// Returns the inputs that stand for `record`.
pub(super) fn import_record(record: &Record) -> Vec<Input<Log>> {
    let height = |message: &ConsensusMessage| Height(message.height());
    match record {
        Record::Timeout { view, step, .. } => {
            let kind = match step {
                Step::Propose => TimeoutKind::Propose,
                Step::Prevote => TimeoutKind::Prevote,
                Step::Precommit => TimeoutKind::Precommit,
            };
            vec![Input::TimeoutElapsed(Timeout::new(Round::new(*view), kind))]
        }
        Record::Message(ConsensusMessage::Vote(vote)) => vec![Input::Vote(import_vote(vote))],
        Record::Message(message @ ConsensusMessage::Proposal(signed)) => {
            let BlockProposal {
                round,
                view,
                valid_view,
                block,
            } = signed.statement.clone();
            let (view, valid_view, proposer) =
                (Round::new(view), valid_view.into(), Node(signed.signer));
            let proposal = CoreProposal {
                round,
                view,
                valid_view,
                value: block.into(),
                proposer,
            };
            let value = ProposedValue {
                height: height(message),
                round: view,
                valid_round: valid_view,
                proposer,
                value: proposal.value.clone(),
                validity: core::Validity::Valid,
            };
            vec![
                Input::Proposal(SignedMessage::new(proposal, signed.signature)),
                Input::ProposedValue(value, core::ValueOrigin::Consensus),
            ]
        }
        Record::Message(message @ ConsensusMessage::Polka(polka)) => {
            let import = |&(node, signature): &(NodeId, Signature)| {
                core::PolkaSignature::new(Node(node), signature)
            };
            let certificate = polka
                .statement
                .block
                .map(|value_id| core::PolkaCertificate {
                    height: height(message),
                    round: Round::new(polka.statement.view),
                    value_id,
                    polka_signatures: polka.signatures.iter().map(import).collect(),
                });
            certificate
                .into_iter()
                .map(Input::PolkaCertificate)
                .collect()
        }
        Record::Message(message @ ConsensusMessage::ViewChange { is_skip, votes }) => {
            let kind = if *is_skip {
                RoundCertificateType::Skip
            } else {
                RoundCertificateType::Precommit
            };
            let view = votes.first().map(|vote| vote.statement.view).into();
            let votes = votes.iter().map(import_vote).collect();
            vec![Input::RoundCertificate(
                core::RoundCertificate::new_from_votes(height(message), view, kind, votes),
            )]
        }
    }
}

impl core::Context for Log {
    type Address = Node;
    type Height = Height;
    type ProposalPart = Unused;
    type Proposal = CoreProposal;
    type Validator = Node;
    type ValidatorSet = Leaders;
    type Timeouts = core::LinearTimeouts;
    type Value = Value;
    type Vote = CoreVote;
    type Extension = ();
    type SigningScheme = Unused;

    fn select_proposer<'a>(&self, leaders: &'a Leaders, _: Height, view: Round) -> &'a Node {
        leaders.get_leader(get_view(view))
    }

    fn new_proposal(
        &self,
        _: Height,
        view: Round,
        value: Value,
        valid_view: Round,
        proposer: Node,
    ) -> CoreProposal {
        CoreProposal {
            round: self.0,
            view,
            valid_view,
            value,
            proposer,
        }
    }

    fn new_prevote(
        &self,
        height: Height,
        view: Round,
        value: NilOrVal<Digest>,
        voter: Node,
    ) -> CoreVote {
        self.create_vote(VoteKind::Prevote, height, view, value, voter)
    }

    fn new_precommit(
        &self,
        height: Height,
        view: Round,
        value: NilOrVal<Digest>,
        voter: Node,
    ) -> CoreVote {
        self.create_vote(VoteKind::Precommit, height, view, value, voter)
    }
}

impl std::fmt::Display for Height {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl core::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }

    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl std::fmt::Display for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl core::Address for Node {}

impl core::Validator<Log> for Node {
    fn address(&self) -> &Node {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl core::ValidatorSet<Log> for Leaders {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, address: &Node) -> Option<&Node> {
        self.0.iter().find(|node| *node == address)
    }

    fn get_by_index(&self, index: usize) -> Option<&Node> {
        self.0.get(index)
    }
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.id.cmp(&other.id)
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl core::Value for Value {
    type Id = Digest;

    fn id(&self) -> Digest {
        self.id
    }
}

impl core::Proposal<Log> for CoreProposal {
    fn height(&self) -> Height {
        Height(self.value.block.height)
    }

    fn round(&self) -> Round {
        self.view
    }

    fn value(&self) -> &Value {
        &self.value
    }

    fn take_value(self) -> Value {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.valid_view
    }

    fn validator_address(&self) -> &Node {
        &self.proposer
    }
}

impl core::Vote<Log> for CoreVote {
    fn height(&self) -> Height {
        Height(self.vote.height)
    }

    fn round(&self) -> Round {
        Round::new(self.vote.view)
    }

    fn value(&self) -> &NilOrVal<Digest> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Digest> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        match self.vote.kind {
            VoteKind::Prevote => VoteType::Prevote,
            VoteKind::Precommit => VoteType::Precommit,
        }
    }

    fn validator_address(&self) -> &Node {
        &self.voter
    }

    fn extension(&self) -> Option<&core::SignedExtension<Log>> {
        None
    }

    fn take_extension(&mut self) -> Option<core::SignedExtension<Log>> {
        None
    }

    fn extend(self, _: core::SignedExtension<Log>) -> Self {
        self
    }
}

impl core::ProposalPart<Log> for Unused {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl core::SigningScheme for Unused {
    type DecodingError = std::array::TryFromSliceError;
    type Signature = Signature;
    type PublicKey = ();
    type PrivateKey = Infallible;

    fn decode_signature(bytes: &[u8]) -> Result<Signature, Self::DecodingError> {
        bytes.try_into().map(Signature)
    }

    fn encode_signature(signature: &Signature) -> Vec<u8> {
        signature.0.to_vec()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Self::DecodingError> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}

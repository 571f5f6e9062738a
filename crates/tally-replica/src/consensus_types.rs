//! Blocks, votes and the messages of consensus.
//!
//! Tendermint's rounds are called views here, because a round is a bidding round.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::hash;
use tally_protocol::{Certificate, Committee, Digest, NodeId, NodeSet, RoundId, Signed, Statement};

use crate::BatchId;

/// One position of a round's log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The position, from 1.
    pub height: u64,
    /// The id of the previous block, or [`Block::get_first_parent`].
    pub parent: Digest,
    /// The leader that first proposed this block.
    pub author: NodeId,
    /// The nodes that the author would not want as leaders: silent, slow or lagging ones.
    pub unresponsive: NodeSet,
    /// At most [`Block::MAX_BATCHES`] batches.
    pub batches: Vec<BatchId>,
}

impl Block {
    /// The largest number of batches.
    pub const MAX_BATCHES: usize = 1024;

    /// Returns the hash that votes name.
    pub fn get_id(&self) -> Digest {
        hash("tally v1 block", self)
    }

    /// Returns the parent of the first block of the control log of `round`.
    pub fn get_first_parent(round: RoundId) -> Digest {
        hash("tally v1 first parent", &round)
    }

    /// Returns the same for the log of a shard with a `committee` of its own. So no block id, and no cache
    /// that names one, is valid in two logs.
    pub fn get_first_shard_parent(committee: &Committee) -> Digest {
        hash("tally v5 first shard parent", committee.id())
    }
}

/// The two voting steps of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    /// A quorum of these locks a block.
    Prevote,
    /// A quorum of these commits a block.
    Precommit,
}

/// A vote for a block, or for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The bidding round.
    pub round: RoundId,
    /// The height.
    pub height: u64,
    /// The view.
    pub view: u32,
    /// The step.
    pub kind: VoteKind,
    /// The block's id, or `None` for a nil vote.
    pub block: Option<Digest>,
}

impl Statement for Vote {
    const DOMAIN: &'static str = "tally v1 vote";
}

/// A leader's proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProposal {
    /// The bidding round.
    pub round: RoundId,
    /// The view.
    pub view: u32,
    /// The earlier view in which a quorum prevoted for this block, if it is proposed again.
    pub valid_view: Option<u32>,
    /// The block.
    pub block: Block,
}

impl Statement for BlockProposal {
    const DOMAIN: &'static str = "tally v1 block proposal";
}

/// A message about one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    /// A proposal.
    Proposal(Signed<BlockProposal>),
    /// A vote.
    Vote(Signed<Vote>),
    /// A quorum of prevotes for one block.
    Polka(Certificate<Vote>),
    /// The votes of one view that made the sender change views.
    ViewChange {
        /// `true` for votes of 7 nodes, which justify entering their view; `false` for a quorum
        /// of precommits, which justify leaving it.
        is_skip: bool,
        /// The votes.
        votes: Vec<Signed<Vote>>,
    },
}

impl ConsensusMessage {
    /// The height that the message is about.
    pub fn height(&self) -> u64 {
        match self {
            Self::Proposal(proposal) => proposal.statement.block.height,
            Self::Vote(vote) => vote.statement.height,
            Self::Polka(polka) => polka.statement.height,
            Self::ViewChange { votes, .. } => votes.first().map_or(0, |vote| vote.statement.height),
        }
    }
}

/// Consecutive committed blocks. The certificate of the last one covers its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// At most [`Commit::MAX_BLOCKS`] blocks.
    pub blocks: Vec<Block>,
    /// A quorum of precommits for the last block.
    pub certificate: Certificate<Vote>,
}

impl Commit {
    /// The largest number of blocks.
    pub const MAX_BLOCKS: usize = 256;
}

/// What a peer tells a node that has just started. Every part is signed evidence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReport {
    /// The number in the request.
    pub nonce: u64,
    /// The certificate of the sender's last block.
    pub last_commit: Option<Certificate<Vote>>,
    /// The votes of the latest view in which the sender has seen 7 nodes vote, height by height.
    pub latest_votes: Vec<Signed<Vote>>,
    /// The latest votes of the starting node that the sender has seen.
    pub requester_votes: Vec<Signed<Vote>>,
}

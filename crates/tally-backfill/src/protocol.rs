//! The content of [`tally_replica::Message::BackfillRequest`] and of its reply.

#![allow(missing_docs, reason = "only tests of a host name these types")]

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Digest, ExchangeSigned, NodeId, Notice, PublishedEnding,
    RoundId, SelectionState, Signature, Timestamp,
};
use tally_replica::{BatchId, CertifiedOutcomes, OutcomeSummary};

use crate::Abandonment;

/// A reply takes no further batch or notice once it has this many bytes.
pub(crate) const REPLY_SIZE: usize = 4 << 20;
pub(crate) const MAX_REQUESTED_BATCHES: usize = 1024;
pub(crate) const MAX_REQUESTED_SIGNATURES: usize = 1024;
pub const MAX_REQUEST_SIZE: usize = 64 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The reply starts with this.
    pub nonce: u64,
    pub round: RoundId,
    pub query: Query,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Query {
    Report,
    /// The encoded plan and checkpoint, from this offset on.
    Plan(u32),
    Batches(Vec<BatchId>),
    /// The receiver's certified blocks of outcomes by ascending height, from this index on.
    Outcomes(u32),
    /// Like [`Self::Plan`], with only the round's certified documents.
    Documents(u32),
    /// The rounds whose awards the receiver has.
    Awarded,
    /// The notices from this carrier on.
    Notices(CarrierIndex),
    Openings,
    /// The committees that the receiver knows.
    Chain,
    Ending,
    /// The receiver's signatures on the roots of the blocks at these heights.
    OutcomeSignatures(Vec<u64>),
    /// The exchange's selection of re-listed lanes.
    Selection,
    /// Like [`Self::Documents`], for an abandoned round and so without a checkpoint.
    AbandonedDocuments(u32),
    /// The final number of blocks with outcomes.
    BlockCount,
}

/// The variant of the [`Query`]. An empty list ends the plan or the outcomes.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The sender does not have what the query asks for.
    Unavailable,
    Report(Box<Report>),
    Plan(Vec<u8>),
    /// The first of the requested batches that the sender can read.
    Batches(Vec<Vec<u8>>),
    Outcomes(Vec<CertifiedOutcomes>),
    Awarded(Vec<RoundId>),
    /// Fewer than `REPLY_SIZE` bytes end the notices.
    Notices(Vec<ExchangeSigned<Notice>>),
    Openings(Vec<u8>),
    /// The text of a committee file.
    Chain(String),
    Ending(Box<PublishedEnding>),
    /// The sender's number in the round's committee, and one entry per requested height.
    OutcomeSignatures(NodeId, Vec<Option<Signature>>),
    Selection(Box<SelectionState>),
    BlockCount(Option<u32>),
}

/// What a node has of an ended round.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub archive: ArchiveState,
    pub summary: RoundSummary,
    pub abandonment: AbandonmentReport,
}

/// What a node knows about the end of an earlier committee's round.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AbandonmentReport {
    pub checkpoint: Option<Certificate<Checkpoint>>,
    pub state: Option<Abandonment>,
    /// What the node has if `state` is present.
    pub documents: AbandonedDocuments,
}

/// The certified documents that a node has of a round without a checkpoint.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum AbandonedDocuments {
    #[default]
    None,
    Manifest,
    ManifestAndResult,
}

/// What a node has of an ended round, besides its [`ArchiveState`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundSummary {
    /// Present if the node has the round's checkpoint.
    pub end_time: Option<Timestamp>,
    pub is_exported: bool,
    /// Whether it has the checkpoint, and the result and declarations that this certifies.
    pub has_documents: bool,
    /// A round that was cancelled before its keys has no manifest.
    pub has_manifest: bool,
    pub has_ending: bool,
    /// Present if the node has the archive, and that has a result.
    pub outcomes: Option<OutcomeSummary>,
}

/// What a node has of an ended round's archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveState {
    Complete {
        end_time: Timestamp,
        /// The digest of the part of the plan that is the same on all honest nodes.
        content: Digest,
        /// That of its records with decryption shares, which honest nodes can select differently.
        shares: Digest,
    },
    /// It is exported, and retention has deleted it or would.
    Expired,
    Missing,
    /// No peer supplies it.
    Lost,
}

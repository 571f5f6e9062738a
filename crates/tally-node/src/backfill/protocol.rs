//! The content of [`tally_replica::Message::BackfillRequest`] and of its reply.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{CarrierIndex, Digest, ExchangeSigned, Notice, RoundId, Timestamp};
use tally_replica::{BatchId, CertifiedOutcomes};

/// A reply takes no further batch or notice once it has this many bytes.
pub(super) const REPLY_SIZE: usize = 4 << 20;
pub(super) const MAX_REQUESTED_BATCHES: usize = 1024;
pub(super) const MAX_REQUEST_SIZE: usize = 64 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Request {
    /// The reply starts with this.
    pub nonce: u64,
    pub round: RoundId,
    pub query: Query,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Query {
    State,
    /// The encoded plan and checkpoint, from this offset on.
    Plan(u32),
    Batches(Vec<BatchId>),
    /// Certified outcomes, from this block index on.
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
}

/// The variant of the [`Query`]. An empty list ends the plan or the outcomes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Reply {
    State(ArchiveState),
    Plan(Vec<u8>),
    /// The first of the requested batches that the sender can read.
    Batches(Vec<Vec<u8>>),
    Outcomes(Vec<CertifiedOutcomes>),
    Awarded(Vec<RoundId>),
    /// Fewer than [`REPLY_SIZE`] bytes end the notices.
    Notices(Vec<ExchangeSigned<Notice>>),
    Openings(Vec<u8>),
    /// The text of a committee file.
    Chain(String),
}

/// What a node has of an ended round's archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ArchiveState {
    Complete {
        end_time: Timestamp,
        /// The digest of the part of the plan that is the same on all honest nodes.
        content: Digest,
    },
    /// Its retention period is over.
    Expired,
    Missing,
    /// Every other node lacks it too.
    Lost,
}

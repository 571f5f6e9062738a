//! What replicas send to each other (replication.md, section 1).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_crypto::PointBytes;
use tally_crypto::bid::{Solution, Trail};
use tally_protocol::encoding::{DecodeError, decode_versioned, encode_versioned};
use tally_protocol::{
    Certificate, Checkpoint, Digest, ItemKind, NodeId, PublishedResult, ReceiptDelay, RoundId,
    RoundStatus, ShardIndex, Signature, Signed, Statement, StatusCertificate, Timestamp,
};

use crate::{
    ArrivalMessage, Batch, BatchId, CertifiedOutcomes, Commit, ConsensusMessage, RecoveryReport,
    SummaryStatement,
};

/// A close of bidding or of claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Deadline {
    /// What closes.
    pub kind: ItemKind,
    /// When.
    pub time: Timestamp,
}

/// "These batches are on my disk, and I heard of them in time or 7 nodes have acknowledged them."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    /// The round.
    pub round: RoundId,
    /// At most [`Acknowledgement::MAX_BATCHES`] batches.
    pub batches: Vec<BatchId>,
}

impl Acknowledgement {
    /// The largest number of batches under one signature.
    pub const MAX_BATCHES: usize = 256;
}

impl Statement for Acknowledgement {
    const DOMAIN: &'static str = "tally v1 acknowledgement";
}

/// A reading of a node's monotonic clock, whose origin differs in each run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MonotonicTime {
    /// A random number that identifies the run.
    pub run_id: u64,
    /// The time since the clock's origin.
    pub elapsed_us: u64,
}

/// A periodic summary of the sender's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's monotonic clock.
    pub sent_at: MonotonicTime,
    /// The receiver's latest `sent_at`, plus the time for which the sender has held it.
    pub echo: Option<MonotonicTime>,
    /// The sender's wall clock.
    pub time: Timestamp,
    /// The sender's wall clock, as its peers' clocks correct it.
    pub corrected_time: Timestamp,
    /// The number of blocks that the sender has committed.
    pub height: u64,
    /// Whether the sender is catching up after a start, or cannot vote because a disk has stalled.
    pub is_recovering: bool,
    /// Whether the sender holds usable key shares.
    pub has_key_share: bool,
    /// The receiver may push a batch while its pushes that the sender has not acknowledged have fewer
    /// bytes than this.
    pub credit: u32,
    /// Whether the sender has heard the receiver recently.
    pub is_receiver_live: bool,
    /// Whether no batch can pass between the two nodes. It is not sent: the receiver's host sets it.
    #[borsh(skip)]
    pub is_bulk_down: bool,
    /// What the sender has measured for the open deadline.
    pub uptime: Option<UptimeReport>,
    /// The sender's view of the round, once it has caught up. A shard replica sends the first status of its
    /// latest certificate.
    pub status: Option<Arc<Signed<RoundStatus>>>,
    /// The sender's receipt delay, if that is unusual.
    pub receipt_delay: Option<Arc<Signed<ReceiptDelay>>>,
}

/// "I have not pushed this new batch of mine. Request it."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The batch. Unless the sender has acknowledged it, the offer only announces it.
    pub id: BatchId,
    /// Its bytes, with hints.
    pub size: u32,
    /// How far its carriers are ahead of their fair share. It queues as if it were this much newer.
    pub delay_ms: u16,
}

/// What a node has measured for one deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UptimeReport {
    /// The deadline, as the log has it.
    pub deadline: Deadline,
    /// Whether the node had an outage at the close of bidding, once that has passed.
    pub had_outage: Option<bool>,
    /// The time with a quorum: for bids since the deadline, for claims since their set opened.
    pub quorum_uptime_ms: u64,
}

/// A node's downtime so far, for a close of bidding that is still ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DowntimeReport {
    /// The close.
    pub close_time: Timestamp,
    /// The time up to which the node has measured.
    pub measured_at: Timestamp,
    /// The downtime until then.
    pub downtime_ms: u64,
}

/// Names the summary of one set of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SummaryId {
    /// The shard.
    pub shard: ShardIndex,
    /// The set.
    pub kind: ItemKind,
}

/// A message between replicas of one round.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A batch, from its entry node or in reply to [`Message::Fetch`].
    Batch(#[borsh(serialize_with = "skip_batch", deserialize_with = "reject_batch")] Arc<Batch>),
    /// See [`Heartbeat`].
    Heartbeat(Heartbeat),
    /// The sender's acknowledgement, or another node's that the sender relays at a deadline.
    Acknowledge(Arc<Signed<Acknowledgement>>),
    /// Asks for batches.
    Fetch {
        /// The batches.
        ids: Vec<BatchId>,
        /// Whether to include their decompression hints.
        with_hints: bool,
    },
    /// The sender does not have these batches.
    Missing(Vec<BatchId>),
    /// A proposal, vote or set of votes.
    Consensus(ConsensusMessage),
    /// Asks for the blocks after this many.
    GetCommit(u64),
    /// Committed blocks.
    Commit(Commit),
    /// Asks what the receiver knows of the sender's votes. The number identifies this start.
    GetRecoveryReport(u64),
    /// The reply to [`Message::GetRecoveryReport`].
    RecoveryReport(RecoveryReport),
    /// The sender's signatures on the outcome roots of these heights.
    OutcomeSignatures(Vec<(u64, Signature)>),
    /// Asks for signatures on the outcome roots of these heights.
    GetOutcomeSignatures(Vec<u64>),
    /// Asks for a contribution to the repair of the sender's key shares.
    GetRepair {
        /// The holders that are asked.
        helpers: Vec<NodeId>,
        /// The key to encrypt the contribution to. It also identifies the attempt.
        transport_key: PointBytes,
    },
    /// The reply to [`Message::GetRepair`].
    Repair {
        /// The key of the request.
        transport_key: PointBytes,
        /// The blinded contribution.
        contribution: Vec<u8>,
    },
    /// The sender's latest work in the search for the hard elements of the totals.
    Trails(Vec<Trail>),
    /// The reply to [`Message::Trails`] of elements that the sender has solved.
    Solutions(Vec<Solution>),
    /// The end of a round, for a peer that is still in it or in an earlier one.
    Checkpoint(Certificate<Checkpoint>),
    /// Asks for certified outcomes, by indices among the blocks whose items count.
    GetOutcomes(std::ops::Range<u32>),
    /// The reply to [`Message::GetOutcomes`].
    Outcomes {
        /// The first requested index.
        start: u32,
        /// A prefix of the requested blocks, which may be empty.
        blocks: Vec<CertifiedOutcomes>,
    },
    /// Asks for a part of an ended round's archive. Hosts exchange this, and replicas ignore it.
    BackfillRequest(Vec<u8>),
    /// The reply to [`Message::BackfillRequest`].
    BackfillReply(Vec<u8>),
    /// See [`Offer`].
    Offer(Offer),
    /// The sender's share set of one chunk, for a node that combines it.
    ChunkShares {
        /// The index of the chunk in the closed set.
        chunk: u32,
        /// The shares and their proof.
        shares: Arc<Vec<u8>>,
    },
    /// Asks for [`Message::ChunkShares`] of the chunk at this index, as soon as they are released.
    GetShares(u32),
    /// See [`DowntimeReport`].
    Downtime(DowntimeReport),
    /// The sender has released its share set of every chunk.
    SharesReady,
    /// The placements of the firms' machines. Hosts exchange this, and replicas ignore it.
    Placements(Vec<u8>),
    /// A shard replica's signature on its summary of a closed set.
    SummarySignature {
        /// The signature.
        signed: Signed<SummaryStatement>,
        /// Whether the sender repeats it, because it still lacks the certificate.
        needs_certificate: bool,
    },
    /// The reply to a repeated [`Message::SummarySignature`].
    SummaryCertificate(Arc<Certificate<SummaryStatement>>),
    /// Asks a coordinator for [`Message::SummaryIndex`], as soon as it has that summary.
    GetSummaryIndex(SummaryId),
    /// The sender has this certified summary.
    SummaryIndex {
        /// The summary.
        id: SummaryId,
        /// The signatures of its shard's replicas.
        certificate: Arc<Certificate<SummaryStatement>>,
        /// See [`Summary::part_digests`](crate::Summary::part_digests).
        part_digests: Vec<Digest>,
    },
    /// Asks a coordinator for [`Message::SummaryPart`].
    GetSummaryPart {
        /// The summary.
        id: SummaryId,
        /// The index of the part.
        index: u32,
    },
    /// One part of a certified summary.
    SummaryPart {
        /// The summary.
        id: SummaryId,
        /// The index of the part.
        index: u32,
        /// The part.
        bytes: Bytes,
    },
    /// Asks a shard replica for [`Message::Status`].
    GetStatus,
    /// The latest status certificate that the sender has.
    Status(Arc<StatusCertificate>),
    /// Asks a shard replica for [`Message::Result`].
    GetResult,
    /// The round's certified result.
    Result(Arc<PublishedResult>),
    /// See [`ArrivalMessage`].
    Arrival(ArrivalMessage),
}

// A batch's bytes follow the Borsh encoding of its envelope, so that they are never copied.
fn skip_batch<W>(_: &Arc<Batch>, _: &mut W) -> std::io::Result<()> {
    Ok(())
}

fn reject_batch<R>(_: &mut R) -> std::io::Result<Arc<Batch>> {
    Err(std::io::Error::other(
        "a batch is parsed by Envelope::decode",
    ))
}

/// A message with the sender's round.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    /// The sender's round.
    pub round: RoundId,
    /// The message.
    pub message: Message,
}

impl Envelope {
    /// The longest encoding.
    pub const MAX_SIZE: usize = Batch::MAX_SIZE + 64;
    /// The longest encoding of a message that is not [bulk](Self::is_bulk).
    pub const MAX_CONTROL_SIZE: usize = 1 << 20;
    /// The version, the round and the message's tag.
    const HEADER_SIZE: usize = 10;

    /// Whether the message can be large, and so belongs on another connection than votes.
    pub fn is_bulk(&self) -> bool {
        match &self.message {
            Message::Batch(_)
            | Message::RecoveryReport(_)
            | Message::Trails(_)
            | Message::ChunkShares { .. }
            | Message::Outcomes { .. }
            | Message::SummaryPart { .. }
            | Message::Result(_)
            | Message::BackfillReply(_) => true,
            Message::Commit(commit) => commit.blocks.len() > 1,
            _ => false,
        }
    }

    /// Whether the message may wait a few tens of milliseconds for the packet of a later one. Near the
    /// deadline these would otherwise be a third of all packets.
    pub fn is_deferrable(&self) -> bool {
        matches!(
            self.message,
            Message::Arrival(ArrivalMessage::Announce(_) | ArrivalMessage::Signature(..))
        )
    }

    /// Returns the encoding, as two parts to be concatenated.
    pub fn encode(&self) -> [Bytes; 2] {
        let tail = match &self.message {
            Message::Batch(batch) => batch.bytes().clone(),
            _ => Bytes::new(),
        };
        [encode_versioned(self).into(), tail]
    }

    /// Parses an encoding. It hashes a batch, so a host calls it off the replica's thread.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        if bytes.get(Self::HEADER_SIZE - 1) != Some(&0) {
            return decode_versioned(&bytes);
        }
        let round = decode_versioned(&bytes[..Self::HEADER_SIZE - 1])?;
        let batch = Batch::parse(bytes.slice(Self::HEADER_SIZE..))?;
        Ok(Self {
            round,
            message: Message::Batch(Arc::new(batch)),
        })
    }
}

//! Everything that passes between a [`Replica`](crate::Replica) and its host.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::api::{ApiError, OutcomesRequest};
use tally_protocol::{
    Answers, Certificate, Checkpoint, Committee, ItemId, ItemKind, NodeId, NodeSet, RoundId,
    Submission, Timestamp,
};
use zeroize::Zeroizing;

use crate::archive_plan::EncodedPlan;
use crate::{ArchivePlan, Batch, BatchId, CacheWrite, Envelope, Job, JobOutput};

/// The host's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases.
    pub monotonic: Duration,
    /// The wall clock, which deadlines refer to.
    pub wall: Timestamp,
}

/// The two directories, whose writes are synced independently so that votes never wait for bids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directory {
    /// Batches, committed blocks and archive plans. Peers can replace all of it.
    Data,
    /// Secrets and this node's votes.
    Key,
}

/// A change to the current round's storage.
#[derive(Clone)]
pub enum Write {
    /// Stores a batch. A later write of the same id replaces a corrupt copy.
    Batch(Arc<Batch>),
    /// Appends to the commit log.
    Commit(Bytes),
    /// Appends to the log of this node's uptime before deadlines.
    Uptime(Bytes),
    /// Appends to the log of the duplicates that this node admitted and left out of its batches.
    Omissions(Bytes),
    /// Appends to the log of the batches that peers announced in time and have not delivered.
    Announcements(Bytes),
    /// Atomically replaces the round's encoded [`ArchivePlan`].
    ArchivePlan(EncodedPlan),
    /// Appends to the current WAL.
    Votes(Bytes),
    /// Deletes the previous WAL, and makes the current one the previous one.
    RotateVotes,
    /// Atomically replaces the round's secrets, and erases the replaced ones.
    Secrets(Zeroizing<Vec<u8>>),
}

impl Write {
    /// The directory that this write goes to.
    pub fn directory(&self) -> Directory {
        match self {
            Self::Batch(_)
            | Self::Commit(_)
            | Self::Uptime(_)
            | Self::Omissions(_)
            | Self::Announcements(_)
            | Self::ArchivePlan(_) => Directory::Data,
            Self::Votes(_) | Self::RotateVotes | Self::Secrets(_) => Directory::Key,
        }
    }
}

/// What earlier runs stored. All of it must be durable; any of it may be old or missing.
#[derive(Clone, Default)]
pub struct StoredState {
    /// The certificates of [`Action::EndRound`], oldest first.
    pub checkpoints: Vec<Certificate<Checkpoint>>,
    /// The batches of the current round, in the order stored.
    pub batches: Vec<BatchId>,
    /// The intact records of the current round's commit log.
    pub commits: Vec<Bytes>,
    /// The intact records of the current round's uptime log.
    pub uptimes: Vec<Bytes>,
    /// The intact records of the current round's omission log.
    pub omissions: Vec<Bytes>,
    /// The intact records of the current round's announcement log.
    pub announcements: Vec<Bytes>,
    /// The current round's archive plan.
    pub archive_plan: Option<ArchivePlan>,
    /// The intact records of the current round's previous WAL, then of its current one.
    pub votes: Vec<Bytes>,
    /// The current round's secrets.
    pub secrets: Option<Zeroizing<Vec<u8>>>,
}

/// Returns the round that a node with these stored `checkpoints` is in.
pub fn get_current_round(
    committee: &Committee,
    checkpoints: &[Certificate<Checkpoint>],
) -> RoundId {
    let next_round = checkpoints
        .last()
        .map(|checkpoint| checkpoint.statement.round.next());
    next_round
        .unwrap_or_default()
        .max(committee.file().first_round)
}

/// The host's name for a client's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// What a client asks.
#[derive(Clone, Debug)]
pub enum Request {
    /// Admit this submission, and report the outcomes of its items.
    Submit(Submission),
    /// Report the outcomes of these items.
    Query {
        /// The round.
        round: RoundId,
        /// The items.
        query: OutcomesRequest,
    },
}

impl Request {
    /// Returns the round, the kind and the ids of the items that the answers are about.
    pub fn get_subject(&self) -> (RoundId, ItemKind, &[ItemId]) {
        match self {
            Self::Submit(submission) => {
                let header = submission.header();
                (header.round, header.kind, &header.item_ids)
            }
            Self::Query { round, query } => (*round, query.kind, &query.ids),
        }
    }
}

/// The carrier that has signed a submission, or why the submission is refused.
pub type Authentication = Result<tally_protocol::CarrierIndex, tally_protocol::Reason>;

/// An input to a replica.
pub enum Event {
    /// A message from an authenticated peer. Links may lose, delay, repeat and reorder messages.
    Message(NodeId, Envelope),
    /// The link from this peer broke. Optional: it only makes leader failover faster.
    Disconnected(NodeId),
    /// This replica's first `write_count` writes to `directory` are durable.
    Synced {
        /// The directory.
        directory: Directory,
        /// The number of writes, counted from this replica's creation.
        write_count: u64,
    },
    /// A job of this replica has finished.
    JobDone(JobOutput),
    /// The host could not read a stored batch. The replica fetches it again.
    BatchUnreadable(BatchId),
    /// From now on, the host's reads of the data directory are stalled, or no longer are.
    ReadsStalled(bool),
    /// From now on, the host does not, or does again, read new clients' requests promptly and have
    /// capacity for them.
    ApiStalled(bool),
    /// A client's request. Unless cancelled, it gets exactly one [`Action::Respond`], within `max_wait`.
    Request {
        /// The host's name for it.
        id: RequestId,
        /// The request.
        request: Request,
        /// How long to wait for outcomes that are not yet known.
        max_wait: Duration,
        /// Whether to answer at once if [`Storage::is_lagging`](tally_protocol::api::Storage::is_lagging).
        reports_lag: bool,
        /// How long ago the host read its last byte. A deadline applies to that moment.
        age: Duration,
        /// How much earlier that would have been if the host had always read its connection at once.
        read_delay: Duration,
        /// For a submission, the result of [`VerifiedRound::authenticate`](tally_protocol::VerifiedRound::authenticate)
        /// with [`Replica::get_round`](crate::Replica::get_round), if the host has computed it.
        authentication: Option<Authentication>,
    },
    /// The client of a request has gone, so it needs no response. An admitted submission stays admitted.
    RequestCancelled(RequestId),
}

/// An output of a replica.
pub enum Action {
    /// Send a message now, or drop it if the link is down or full. The replica has already waited
    /// for the syncs that the message depends on. The set never includes this node.
    Send(NodeSet, Envelope),
    /// Read a stored batch and send it as a [`Message::Batch`](crate::Message::Batch).
    SendStored {
        /// The recipient.
        peer: NodeId,
        /// The batch.
        id: BatchId,
        /// The argument of [`Batch::select_encoding`].
        with_hints: bool,
    },
    /// Read no [bulk](Envelope::is_bulk) message of a peer for a time, so that TCP holds it back.
    PauseBulkReads {
        /// The sender.
        peer: NodeId,
        /// The time from now.
        duration: Duration,
    },
    /// Write and sync, in order per directory, then report [`Event::Synced`]. After a failed write
    /// or sync the host must stop without reporting it.
    Write(Write),
    /// Write in order, without delaying [`Self::Write`] and without a report.
    WriteCache(CacheWrite),
    /// Run a job on any thread, at lower priority than I/O, then report [`Event::JobDone`].
    Run(Job),
    /// Answer a client.
    Respond(RequestId, Result<Answers, ApiError>),
    /// The last action of this replica. The host syncs the certificate to both directories, so that
    /// restoring one cannot reopen the round. It then erases the round's secrets and WALs,
    /// discards outstanding events, and creates a replica for the next round.
    EndRound(Certificate<Checkpoint>),
}

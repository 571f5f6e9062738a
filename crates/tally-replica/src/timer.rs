//! Every reason for which a replica asks to be polled without an event.
//!
//! A part keeps its own deadlines and arms them again in each poll, so no timer is ever cancelled.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    /// The next heartbeats are sent.
    Heartbeat,

    /// The next group of admitted submissions is screened.
    Screening,
    /// Admitted submissions are published unscreened.
    ScreeningTimeout,
    /// The ids of omitted duplicates are stored.
    OmissionWrite,
    /// Published submissions are announced, or the certificates of readmitted ones are repeated.
    Announcement,
    /// A client's `max_wait` ends.
    ClientRequest,

    /// Synced batches are acknowledged.
    Acknowledgement,
    /// The batches of the latest proposal are acknowledged again.
    ProposalAcknowledgement,
    /// A sweep, which repeats earlier acknowledgements, takes its next step.
    AcknowledgementSweep,
    /// The ids of announced batches that are still missing are stored.
    AnnouncementWrite,
    /// A missing batch is requested, or its request times out.
    Fetch,

    /// A step of Tendermint times out.
    ConsensusStep,
    /// The votes of an undecided height are sent again.
    VoteRebroadcast,
    /// Committed blocks are requested from a peer that is ahead.
    CatchUpRequest,
    /// The rate limit on replies with committed blocks allows the next one.
    CatchUpReply,
    /// Recovery reports are requested again.
    RecoveryRequest,
    /// Catching up with the recovery reports times out.
    RecoveryTimeout,

    /// Queued bids are verified although their job is not full.
    Verification,
    /// Missing signatures on outcome roots are requested.
    OutcomeSignatureRequest,
    /// Certified outcomes are requested from a peer.
    OutcomeRequest,
    /// A request for certified outcomes times out.
    OutcomeRequestTimeout,
    /// The rate limit on replies with certified outcomes allows the next one.
    OutcomeReply,
    /// The imported outcomes that exceeded one poll's limit are applied.
    OutcomeImport,
    /// A node that is far behind stops waiting for imported outcomes.
    BulkImportTimeout,
    /// A snapshot of the totals is taken.
    Snapshot,

    /// A phase of key generation times out.
    DkgPhase,
    /// An attempt of key generation has stalled.
    DkgRestart,
    /// A shortage of key shares has lasted long enough for the alarm.
    ShareAlarm,
    /// An attempt to repair this node's key share starts.
    ShareRepairAttempt,
    /// That attempt times out.
    ShareRepairTimeout,
    /// The wait for the repair of peers' key shares ends, and decryption shares are released.
    ShareRelease,

    /// The deadline of the open set.
    CloseDeadline,
    /// The grace period after that deadline ends.
    GraceEnd,
    /// The wait for announced batches ends.
    Drain,
    /// The acknowledgements of frozen batches are relayed.
    AcknowledgementRelay,
    /// The weak certificates of unordered batches are stored.
    CertificateWrite,

    /// A shard replica repeats its signature on a summary.
    SummarySignature,
    /// A coordinator asks its peers for a summary, or its request for a part times out.
    SummaryRequest,
    /// A shard replica asks a peer for the status certificate or the result.
    DocumentRequest,

    /// Partial decryptions are drafted for the bids accepted so far.
    DecryptionDraft,
    /// This node repeats that it has released its decryption shares.
    SharesReady,
    /// This node combines a chunk whose plaintext is overdue or may be wrong.
    BackupCombiner,
    /// This node's share sets are replicated, after the result or because it is overdue.
    ShareReplication,
    /// The wait for the share sets of a certified result ends, and the archive lists its check.
    ShareSets,
    /// A certified round ends although some live nodes have not finished their archive.
    Linger,
}

/// The earliest armed timer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wakeup {
    pub deadline: Duration,
    pub timer: Timer,
}

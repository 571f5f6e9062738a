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
    /// A client's `max_wait` ends.
    ClientRequest,

    /// Synced batches are acknowledged, or acknowledged again.
    Acknowledgement,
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
    /// Recovery reports are requested again, or catching up with them times out.
    Recovery,

    /// Queued bids are verified although their job is not full.
    Verification,
    /// Missing signatures on outcome roots are requested.
    OutcomeSignatureRequest,
    /// Certified outcomes are requested from a peer, sent to one, or applied.
    OutcomeImport,
    /// A snapshot of the totals is taken.
    Snapshot,

    /// A phase of key generation times out.
    DkgPhase,
    /// An attempt of key generation has stalled.
    DkgRestart,
    /// A shortage of key shares has lasted long enough for the alarm.
    ShareAlarm,
    /// An attempt to repair this node's key share starts or times out.
    ShareRepair,
    /// The wait for the repair of peers' key shares ends, and decryption shares are released.
    ShareRelease,

    /// The deadline of the open set, or the end of its grace period.
    CloseDeadline,
    /// The wait for announced batches ends.
    Drain,
    /// The acknowledgements of frozen batches are relayed.
    AcknowledgementRelay,

    /// Partial decryptions are drafted for the bids accepted so far.
    DecryptionDraft,
    /// A certified round ends although some live nodes have not finished their archive.
    Linger,
}

/// The earliest armed timer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wakeup {
    pub deadline: Duration,
    pub timer: Timer,
}

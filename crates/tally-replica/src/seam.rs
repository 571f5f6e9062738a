//! Everything that passes between the [`coordinator`](crate::coordinator) and a
//! [`shard`](crate::shard). Neither names the other, and every value here is owned.
//!
//! | Value | From | Takes effect |
//! |---|---|---|
//! | [`Directive`] | The coordinator's ledger | At one position of the shard's log, on every node |
//! | [`Decision`] | The shard's ledger | At one position of the control log, on every node |
//! | [`ControlReport`], [`FinalDeadline`] | This node's coordinator | On arrival |
//! | [`CloseReport`], [`ShardStatus`], [`ShardSource`] | This node's shard | On arrival |

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    ClosedSet, Digest, ItemKind, Manifest, PublishedResult, Timestamp, VerifiedRound,
};

use crate::execution::{ClosedBids, Totals};
use crate::log::Position;
use crate::{AcceptedItems, Deadline};

/// What a log allows at its current position. Stages only move forward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The manifest or the keys are not certified yet.
    #[default]
    Preparing,
    /// Items count until a quorum seals this deadline.
    Open(Deadline),
    /// The set of bids is closed, and the result is not in the log yet.
    BidsClosed,
    /// The set of claims is closed.
    ClaimsClosed,
    /// The proposal with this digest cancelled the round.
    Cancelled(Digest),
}

impl Stage {
    pub fn deadline(self) -> Option<Deadline> {
        match self {
            Self::Open(deadline) => Some(deadline),
            _ => None,
        }
    }

    /// Returns whether no further item of `kind` can count.
    pub fn is_closed(self, kind: ItemKind) -> bool {
        match self {
            Self::Preparing => false,
            Self::Open(deadline) => kind < deadline.kind,
            Self::BidsClosed => kind == ItemKind::Bid,
            Self::ClaimsClosed | Self::Cancelled(_) => true,
        }
    }

    pub fn is_cancelled(self) -> bool {
        matches!(self, Self::Cancelled(_))
    }

    /// Returns the stage that follows the closing of the set of `kind`.
    pub fn from_closed_set(kind: ItemKind) -> Self {
        match kind {
            ItemKind::Bid => Self::BidsClosed,
            ItemKind::Claim => Self::ClaimsClosed,
        }
    }

    /// Moves the deadline to `time`, if a set is open.
    pub fn move_deadline(&mut self, time: Timestamp) {
        if let Self::Open(deadline) = self {
            deadline.time = time;
        }
    }
}

/// What the control log has decided for every shard.
#[derive(Clone)]
pub(crate) enum Directive {
    /// The terms. Their keys are not certified yet.
    Adopt(Arc<Manifest>),
    /// Bids count from here on.
    OpenBids(Arc<VerifiedRound>),
    /// The new close of bidding. It voids the seals and the votes on an outage.
    Extend(Timestamp),
    /// An outage at the current close no longer delays the seal.
    Release,
    /// Claims count from here on, until at least this time.
    OpenClaims(Timestamp),
    /// The proposal with this digest has ended the round.
    Cancel(Digest),
}

/// What a shard's log has decided, with the records that prove it.
pub(crate) enum Decision {
    /// The shard had an outage at `close_time`. Each later vote repeats this, with one more record.
    Outage {
        close_time: Timestamp,
        votes: Vec<Position>,
    },
    /// No further item of `kind` counts.
    Closed {
        kind: ItemKind,
        seals: Vec<Position>,
    },
}

/// What the coordinator knows ahead of its log. A restarted shard serves clients with it at once.
#[derive(Clone, Default)]
pub(crate) struct ControlReport {
    /// The certified round, from the log or from an earlier run.
    pub round: Option<Arc<VerifiedRound>>,
    /// The close of bidding after every ordered extension, while the log is being replayed.
    pub ordered_close_time: Option<Timestamp>,
    /// The certified result, which claims are checked against.
    pub result: Option<Arc<PublishedResult>>,
}

/// No hold and no undecided amendment can move this deadline any more, so the shard may seal it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FinalDeadline(pub Deadline);

/// Whether a shard had an outage at a deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Outage {
    /// The deadline has not come, or too few nodes have reported or voted on it.
    #[default]
    Undecided,
    /// The shard's log has decided that it had one.
    Confirmed,
    /// It had none, or the decision is overdue.
    RuledOut,
}

/// The state of a shard's open set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CloseReport {
    pub deadline: Deadline,
    /// When admission ends. For claims, time without a quorum moves that past `deadline`.
    pub admission_end: Timestamp,
    pub outage: Outage,
    /// The time with a quorum since the close of bidding.
    pub quorum_uptime: Duration,
}

/// A shard's part of [`NodeStatus`](tally_protocol::api::NodeStatus).
pub(crate) struct ShardStatus {
    /// The end of the claim period when the shard last had a quorum.
    pub claim_deadline: Option<Timestamp>,
    pub seal_count: usize,
    pub accepted_bid_count: usize,
    pub accepted_claim_count: usize,
    pub refused_count: usize,
    pub turned_away_carrier_count: usize,
    pub unverified_count: usize,
    pub is_resuming: bool,
    /// The height of a block whose verification contradicts its imported or restored outcomes.
    pub diverged_height: Option<u64>,
}

/// Builds the set of the accepted bids. It sorts every lane, so it belongs in a job.
pub(crate) type BuildSet = Box<dyn FnOnce() -> ClosedSet + Send>;

/// What decryption and the checkpoint ask a shard for.
pub(crate) trait ShardSource {
    /// Bids are only ever added, so their number identifies the accepted set.
    fn get_accepted_bid_count(&self) -> usize;

    /// Returns whether no bid waits for verification, and few for ordering.
    fn is_idle(&self) -> bool;

    /// Returns whether the set of `kind` is closed, and this node has verified all of it.
    fn is_complete(&self, kind: ItemKind) -> bool;

    /// Returns whether both sets are complete, and every block of them is certified.
    fn has_every_receipt(&self) -> bool;

    /// Returns the bids accepted so far and their encrypted totals, unless a bid is not in the totals.
    fn get_accepted_set(&self) -> Option<(BuildSet, Arc<Totals>)>;

    /// Returns the closed set with its result, if both are known and none of its batches is missing.
    fn get_closed_bids(&self) -> Option<Arc<ClosedBids>>;

    /// Returns the batches with an accepted item of `kind`, in log order.
    fn list_accepted_batches(&self, kind: ItemKind) -> Vec<AcceptedItems>;

    /// Returns the accepted claims of a round with public claims, in the order of the archive.
    fn list_claims(&self) -> Vec<tally_protocol::Claim>;
}

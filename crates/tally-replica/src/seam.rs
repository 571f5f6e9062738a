//! Everything that passes between the [`coordinator`](crate::coordinator) and a
//! [`shard`](crate::shard). Neither names the other, and every value here is owned.
//!
//! | Value | From | Says |
//! |---|---|---|
//! | [`Directive`] | The control log | Which set is open, until when, and whether it is closed. It takes effect at one position of the shard's log. |
//! | [`RoundState`] | This firm's coordinator | The terms, the keys and the result |
//! | [`CloseReport`], [`ShardStatus`] | This firm's shard | Whether it had an outage and has sealed; its counts |
//! | [`FinalDeadline`] | The coordinator | That nothing delays this node's seal |
//! | [`ShardSource`](crate::summary::ShardSource) | The shard, on request | The accepted set, its totals and its batches |
//!
//! Between separate logs, the [reports](crate::report) carry these values.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::api::Phase;
use tally_protocol::{
    Decision, Digest, Directive, ItemKind, LaneIndex, Manifest, PublishedResult, Timestamp,
    VerifiedRound,
};

use crate::Deadline;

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

    /// Returns the phase of a round with a manifest. `is_past_deadline` is whether the open set admits no more.
    pub fn get_phase(self, is_past_deadline: bool, has_result: bool) -> Phase {
        match self {
            Self::Cancelled(_) => Phase::Cancelled,
            Self::Preparing => Phase::KeyGeneration,
            Self::Open(deadline) if deadline.kind == ItemKind::Bid => match is_past_deadline {
                true => Phase::Closing,
                false => Phase::Bidding,
            },
            _ if !has_result => Phase::Decrypting,
            Self::ClaimsClosed => Phase::Concluding,
            _ if is_past_deadline => Phase::Concluding,
            _ => Phase::Claiming,
        }
    }

    /// Returns the directive that puts a shard into this stage. `is_released` applies to open bids.
    pub fn to_directive(self, is_released: bool) -> Option<Directive> {
        Some(match self {
            Self::Preparing => return None,
            Self::Open(Deadline { kind, time }) => match kind {
                ItemKind::Bid => Directive::OpenBids {
                    close_time: time,
                    is_released,
                },
                ItemKind::Claim => Directive::OpenClaims(time),
            },
            Self::BidsClosed => Directive::CloseBids,
            Self::ClaimsClosed => Directive::CloseClaims,
            Self::Cancelled(digest) => Directive::Cancel(digest),
        })
    }
}

impl From<Directive> for Stage {
    fn from(directive: Directive) -> Self {
        let open = |kind, time| Self::Open(Deadline { kind, time });
        match directive {
            Directive::OpenBids { close_time, .. } => open(ItemKind::Bid, close_time),
            Directive::CloseBids => Self::BidsClosed,
            Directive::OpenClaims(time) => open(ItemKind::Claim, time),
            Directive::CloseClaims => Self::ClaimsClosed,
            Directive::Cancel(digest) => Self::Cancelled(digest),
        }
    }
}

/// What a shard knows of the round besides its own log.
#[derive(Clone, Default)]
pub(crate) struct RoundState {
    /// The adopted manifest, and its close of bidding including extensions.
    pub terms: Option<(Arc<Manifest>, Timestamp)>,
    /// The certified round, from the log or from an earlier run.
    pub round: Option<Arc<VerifiedRound>>,
    /// The close of bidding after every ordered extension, while the log is being replayed.
    pub ordered_close_time: Option<Timestamp>,
    /// From when a shard that has a log of its own and cannot take bids has downtime.
    pub opened_at: Option<Timestamp>,
    /// The certified end of the claim period, which an outage of another shard may have moved.
    pub claim_deadline: Option<Timestamp>,
    /// The certified result, which claims are checked against.
    pub result: Option<Arc<PublishedResult>>,
}

impl RoundState {
    pub fn manifest(&self) -> Option<&Manifest> {
        Some(&self.terms.as_ref()?.0)
    }
}

/// No hold and no undecided amendment can move this deadline any more, so this node may seal it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FinalDeadline(pub Deadline);

/// Whether a shard had an outage at a deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CloseReport {
    pub deadline: Deadline,
    /// When admission ends. For claims, time without a quorum moves that past `deadline`.
    pub admission_end: Timestamp,
    pub outage: Outage,
    /// Whether the shard's log has a quorum's seals of `deadline`.
    pub is_sealed: bool,
    /// The time with a quorum since the close of bidding.
    #[borsh(skip)]
    pub quorum_uptime: Duration,
}

impl CloseReport {
    /// Returns what the shard's log has decided about `deadline`.
    pub fn list_decisions(&self) -> impl Iterator<Item = Decision> + use<> {
        let Deadline { kind, time } = self.deadline;
        let outage = (self.outage == Outage::Confirmed).then_some(Decision::Outage(time));
        outage
            .into_iter()
            .chain(self.is_sealed.then_some(Decision::Sealed(kind, time)))
    }
}

/// A shard's part of [`NodeStatus`](tally_protocol::api::NodeStatus).
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardStatus {
    /// The end of the claim period when the shard last had a quorum.
    pub claim_deadline: Option<Timestamp>,
    pub accepted_bid_count: usize,
    pub accepted_claim_count: usize,
    pub refused_count: usize,
    pub turned_away_carrier_count: usize,
    pub unverified_count: usize,
    pub is_resuming: bool,
    /// The height of a block whose verification contradicts its imported or restored outcomes.
    pub diverged_height: Option<u64>,
    /// A lane whose total differs from its accepted bids.
    pub mismatched_lane: Option<LaneIndex>,
}

impl ShardStatus {
    /// Returns the status of two shards together.
    pub fn combine(self, other: Self) -> Self {
        Self {
            claim_deadline: self.claim_deadline.max(other.claim_deadline),
            accepted_bid_count: self.accepted_bid_count + other.accepted_bid_count,
            accepted_claim_count: self.accepted_claim_count + other.accepted_claim_count,
            refused_count: self.refused_count + other.refused_count,
            turned_away_carrier_count: self.turned_away_carrier_count
                + other.turned_away_carrier_count,
            unverified_count: self.unverified_count + other.unverified_count,
            is_resuming: self.is_resuming || other.is_resuming,
            diverged_height: self.diverged_height.or(other.diverged_height),
            mismatched_lane: self.mismatched_lane.or(other.mismatched_lane),
        }
    }
}

//! The statement that ends a round.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DeclarationSummary, Digest, NodeSet, ResultSummary, RoundId, Statement};

/// How a round ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Conclusion {
    /// The claim period of a version 1 round is over.
    Completed {
        /// The result.
        result: ResultSummary,
        /// The hash of the accepted claims, in ascending order.
        claims: Digest,
    },
    /// The round was cancelled or voided by the proposal with this digest.
    Cancelled(Digest),
    /// The claim period is over.
    Declared {
        /// The result.
        result: ResultSummary,
        /// The accepted declarations.
        declarations: DeclarationSummary,
    },
    /// The round was voided after a quorum had stated that it holds key shares, so any node may
    /// know the result.
    VoidedLate {
        /// The digest of the proposal.
        proposal: Digest,
        /// The nodes that stated both that they hold a key share and that they hold none.
        defaulters: NodeSet,
    },
    /// A round whose manifest has version 4 was cancelled or voided.
    CancelledWithEvents {
        /// The digest of the proposal.
        proposal: Digest,
        /// Those of [`Self::VoidedLate`], if the proposal is a late void.
        defaulters: Option<NodeSet>,
        /// [`RoundEvents::get_digest`](crate::RoundEvents::get_digest).
        events: Digest,
    },
}

impl Conclusion {
    /// Returns the conclusion of a round that `proposal` ended. Only a late void has `defaulters`,
    /// and only a round with a manifest of version 4 has `events`.
    pub fn from_cancellation(
        proposal: Digest,
        defaulters: Option<NodeSet>,
        events: Option<Digest>,
    ) -> Self {
        match (defaulters, events) {
            (None, None) => Self::Cancelled(proposal),
            (Some(defaulters), None) => Self::VoidedLate {
                proposal,
                defaulters,
            },
            (_, Some(events)) => Self::CancelledWithEvents {
                proposal,
                defaulters,
                events,
            },
        }
    }

    /// Returns the defaulters of a late void.
    pub fn get_defaulters(&self) -> Option<NodeSet> {
        match *self {
            Self::VoidedLate { defaulters, .. } => Some(defaulters),
            Self::CancelledWithEvents { defaulters, .. } => defaulters,
            Self::Completed { .. } | Self::Cancelled(_) | Self::Declared { .. } => None,
        }
    }

    /// Returns the digest of the round's events, if its manifest has version 4.
    pub fn get_events(&self) -> Option<Digest> {
        match *self {
            Self::Declared { result, .. } => result.events,
            Self::CancelledWithEvents { events, .. } => Some(events),
            Self::Completed { .. } | Self::Cancelled(_) | Self::VoidedLate { .. } => None,
        }
    }

    /// Returns the digest of the proposal that ended the round without a result, if one did.
    pub fn get_cancellation(&self) -> Option<Digest> {
        match *self {
            Self::Cancelled(proposal)
            | Self::VoidedLate { proposal, .. }
            | Self::CancelledWithEvents { proposal, .. } => Some(proposal),
            Self::Completed { .. } | Self::Declared { .. } => None,
        }
    }
}

/// The statement that ends a round. With its certificate, a node can skip to the next round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The round.
    pub round: RoundId,
    /// How it ended.
    pub conclusion: Conclusion,
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "tally v1 checkpoint";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

//! The statement that ends a round.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash;
use crate::{Claim, DeclarationSummary, Digest, ResultSummary, RoundId, Statement};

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
    /// The round was cancelled by the proposal with this digest.
    Cancelled(Digest),
    /// The claim period is over.
    Declared {
        /// The result.
        result: ResultSummary,
        /// The accepted declarations.
        declarations: DeclarationSummary,
    },
}

impl Conclusion {
    /// Returns the conclusion of a version 1 round with this result and these sorted claims.
    pub fn completed(result: ResultSummary, claims: &[Claim]) -> Self {
        Self::Completed {
            result,
            claims: hash("tally v1 claims", claims),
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

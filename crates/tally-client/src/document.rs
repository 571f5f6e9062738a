//! Checks what nodes serve about a round.

use serde::Serialize;
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::encoding::{DecodeError, decode_versioned};
use tally_protocol::{
    Committee, PublishedClaims, PublishedResult, ResultError, RoundError, RoundId, Timestamp,
    VerifiedRound,
};

/// The largest round, result or claim list that a driver has to read.
pub const MAX_DOCUMENT_SIZE: usize = 128 << 20;

/// Why a served document is not used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DocumentError {
    /// It cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The committee did not certify this manifest and these keys.
    #[error(transparent)]
    Round(#[from] RoundError),
    /// It is a certified round, but another one.
    #[error("the document is for round {actual}, expected round {expected}")]
    WrongRound {
        /// The document's round.
        actual: RoundId,
        /// The requested round.
        expected: RoundId,
    },
    /// The committee did not certify this result or claim list.
    #[error("invalid result or claim list: {0}")]
    Result(#[from] ResultError),
}

/// Decodes and verifies the body of `GET /v1/rounds/{expected}`.
pub fn decode_round(
    committee: &Committee,
    expected: RoundId,
    bytes: &[u8],
) -> Result<VerifiedRound, DocumentError> {
    let round = VerifiedRound::new(committee, decode_versioned(bytes)?)?;
    if round.id() != expected {
        return Err(DocumentError::WrongRound {
            actual: round.id(),
            expected,
        });
    }
    Ok(round)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/result`.
pub fn decode_result(
    round: &VerifiedRound,
    bytes: &[u8],
) -> Result<PublishedResult, DocumentError> {
    let result: PublishedResult = decode_versioned(bytes)?;
    result.verify(round)?;
    Ok(result)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/claims`.
pub fn decode_claims(
    round: &VerifiedRound,
    result: &PublishedResult,
    bytes: &[u8],
) -> Result<PublishedClaims, DocumentError> {
    let claims: PublishedClaims = decode_versioned(bytes)?;
    claims.verify(round, result)?;
    Ok(claims)
}

/// How far the committee is, by the word of [`Committee::weak_quorum`] nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RoundStatus {
    /// The current round.
    pub round: RoundId,
    /// Its phase.
    pub phase: Phase,
    /// The close of bidding, including extensions.
    pub close_time: Option<Timestamp>,
    /// The end of the claim period.
    pub claim_deadline: Option<Timestamp>,
}

/// Combines `statuses`, at most one per node, or returns `None` if there are too few.
///
/// Every field only grows. Taking its `weak_quorum`-th highest value gives one that an honest
/// node has reached.
pub fn summarize_statuses(committee: &Committee, statuses: &[NodeStatus]) -> Option<RoundStatus> {
    fn select<T: Ord>(
        committee: &Committee,
        statuses: &[NodeStatus],
        get_field: impl Fn(&NodeStatus) -> T,
    ) -> Option<(RoundId, T)> {
        let current = statuses
            .iter()
            .filter(|status| status.committee == *committee.id());
        let mut values: Vec<_> = current
            .map(|status| (status.round, get_field(status)))
            .collect();
        values.sort_unstable();
        values.into_iter().rev().nth(committee.weak_quorum() - 1)
    }
    let (round, phase) = select(committee, statuses, |status| status.phase)?;
    let (_, close_time) = select(committee, statuses, |status| status.close_time)?;
    let (_, claim_deadline) = select(committee, statuses, |status| status.claim_deadline)?;
    Some(RoundStatus {
        round,
        phase,
        close_time,
        claim_deadline,
    })
}

//! The awards of a round: how the exchange derives them, and what a carrier learns of them.

mod dispute;
mod exchange;
mod outcome;
mod proof;

use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    AwardError, Checkpoint, ExchangeSigned, LaneOpenings, Notice, PublicKey, PublishedDeclarations,
    PublishedStanding, PublishedTotals, VerifiedRound,
};

pub use self::dispute::{Dispute, DisputeError, ProvenFault};
pub use self::exchange::{
    AwardKeyMismatch, Awards, LaneNotShort, NonDeclarer, Publication, SelectionError,
};
pub use self::outcome::{CarrierAwards, LaneOutcome, OpenedLane, OutcomeKind, SealedLane};
pub use self::proof::{AwardProof, AwardProofError, AwardRecord, ProvenAwards, ProvenLane};
use crate::DocumentError;

/// Decodes and verifies the body of `GET /v1/rounds/{round}/declarations`.
pub fn decode_declarations(
    round: &VerifiedRound,
    bytes: &[u8],
) -> Result<PublishedDeclarations, DocumentError> {
    let declarations: PublishedDeclarations = decode_versioned(bytes)?;
    declarations.verify(round)?;
    Ok(declarations)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/declarations/totals`.
pub fn decode_totals(
    round: &VerifiedRound,
    bytes: &[u8],
) -> Result<PublishedTotals, DocumentError> {
    let totals: PublishedTotals = decode_versioned(bytes)?;
    totals.verify(round)?;
    Ok(totals)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/carriers/{key}/standing`.
pub fn decode_standing(
    round: &VerifiedRound,
    key: &PublicKey,
    bytes: &[u8],
) -> Result<PublishedStanding, DocumentError> {
    let published: PublishedStanding = decode_versioned(bytes)?;
    published.verify(round)?;
    if published.standing.public_key != *key {
        return Err(AwardError::Mismatch("carrier").into());
    }
    Ok(published)
}

/// Decodes the body of `GET /v1/rounds/{round}/carriers/{key}/notice`, and verifies its signature.
pub fn decode_notice(
    round: &VerifiedRound,
    standing: &PublishedStanding,
    bytes: &[u8],
) -> Result<ExchangeSigned<Notice>, DocumentError> {
    let notice = decode_versioned(bytes)?;
    standing.verify_notice(round, &notice)?;
    Ok(notice)
}

/// Decodes the body of `GET /v1/rounds/{round}/awards`, and verifies that the exchange signed it for
/// the round that `checkpoint` ended.
pub fn decode_openings(
    round: &VerifiedRound,
    checkpoint: &Checkpoint,
    bytes: &[u8],
) -> Result<ExchangeSigned<LaneOpenings>, DocumentError> {
    let openings: ExchangeSigned<LaneOpenings> = decode_versioned(bytes)?;
    openings.verify(round, checkpoint)?;
    Ok(openings)
}

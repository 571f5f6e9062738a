//! The public claims of a version 1 round, and the draw among them.
//!
//! In such a round, an item of the kind `Claim` is the bid, followed by a public proof that it says yes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::get_draw_key;
use crate::encoding::hash;
use crate::{
    CarrierIndex, Certificate, Checkpoint, Conclusion, Format, LaneAward, LaneIndex, Manifest,
    PublishedResult, ResultError, ResultSummary, VerifiedRound,
};

/// An accepted claim: the carrier proved that its bid says yes at the lane's clearing price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The lane.
    pub lane: LaneIndex,
    /// The carrier.
    pub carrier: CarrierIndex,
}

impl VerifiedRound {
    /// Returns whether the round has public claims in place of declarations, as those of version 1 do.
    pub fn has_public_claims(&self) -> bool {
        self.manifest().format == Format::V1
    }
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

/// The accepted claims of a completed round, as a node serves them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedClaims {
    /// The claims, in ascending order.
    pub claims: Vec<Claim>,
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
}

impl PublishedClaims {
    /// Checks that the committee certified exactly these claims for `result`.
    pub fn verify(
        &self,
        round: &VerifiedRound,
        result: &PublishedResult,
    ) -> Result<(), ResultError> {
        self.checkpoint.verify(round.committee())?;
        let conclusion = Conclusion::completed(result.certificate.statement, &self.claims);
        if self.checkpoint.statement
            != (Checkpoint {
                round: round.id(),
                conclusion,
            })
        {
            return Err(ResultError::Mismatch("claims"));
        }
        Ok(())
    }
}

/// Derives the awards of every cleared lane.
pub fn draw_awards(
    manifest: &Manifest,
    result: &PublishedResult,
    claims: &[Claim],
) -> Vec<LaneAward> {
    let seed = result.certificate.statement.seed;
    let mut ranking = claims.to_vec();
    ranking
        .sort_by_cached_key(|claim| (claim.lane, get_draw_key(&seed, claim.lane, claim.carrier)));
    let lanes = (0..)
        .map(LaneIndex)
        .zip(manifest.lanes.iter().zip(&result.lanes));
    lanes
        .filter(|(_, (_, lane_result))| lane_result.clearing_step.is_some())
        .map(|(lane, (terms, _))| {
            let start = ranking.partition_point(|claim| claim.lane < lane);
            let lane_claims = ranking[start..]
                .iter()
                .take_while(|claim| claim.lane == lane);
            let mut winners: Vec<_> = lane_claims.map(|claim| claim.carrier).collect();
            let unsuccessful = winners.split_off(winners.len().min(terms.demand as usize));
            LaneAward {
                is_relisted: false,
                lane,
                shortfall: terms.demand - winners.len() as u32,
                winners,
                unsuccessful,
            }
        })
        .collect()
}

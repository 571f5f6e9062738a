//! What one carrier gets: its certified standing, and the exchange's notice (sections 6.3 and 7.1).

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::{Ciphertext, LaneBounds, Position};

use super::{AwardError, DeclarationSummary, ExchangeSigned, StandingTree};
use crate::encoding::hash;
use crate::{
    CarrierIndex, Certificate, Checkpoint, Digest, LaneIndex, PublicKey, Statement, VerifiedRound,
};

/// A declaration in the ranking of its lane. All of it follows from the full archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneStanding {
    /// The lane.
    pub lane: LaneIndex,
    /// The number of answers that rank ahead.
    pub rank: u32,
    /// The number of carriers that declared.
    pub declarer_count: u32,
    /// The number of bids that say yes at the clearing step.
    pub supply: u32,
    /// The declared answer.
    pub answer: Ciphertext,
    /// The sum of the answers that rank ahead.
    pub ahead: Ciphertext,
    /// The sum of all answers.
    pub total: Ciphertext,
}

impl LaneStanding {
    fn get_bounds(&self, round: &VerifiedRound) -> LaneBounds {
        LaneBounds {
            demand: round.manifest().lanes[self.lane.0 as usize].demand,
            supply: self.supply,
        }
    }

    /// Returns what seals and opens the notice of this declaration by `carrier`.
    ///
    /// # Panics
    /// If `round` has no such lane.
    pub fn to_position<'a>(&self, round: &'a VerifiedRound, carrier: &PublicKey) -> Position<'a> {
        Position {
            key: round.award_key(),
            context: round.get_claim_context(carrier, self.lane),
            bounds: self.get_bounds(round),
            answer: self.answer,
            ahead: self.ahead,
            total: self.total,
        }
    }
}

/// Every accepted declaration of one carrier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// The carrier's roster position.
    pub carrier: CarrierIndex,
    /// Its key.
    pub public_key: PublicKey,
    /// Its declarations, one per unit, in ascending order of lane, then of rank.
    pub lanes: Vec<LaneStanding>,
}

impl Standing {
    /// Returns the size in bytes of the sealed notice of each of `lanes`. It is the same for every
    /// declarer of a lane.
    pub fn list_notice_sizes(&self, round: &VerifiedRound) -> impl Iterator<Item = usize> {
        (self.lanes.iter()).map(|entry| round.award_key().get_notice_size(entry.get_bounds(round)))
    }

    pub(super) fn get_leaf(&self) -> Digest {
        hash("tally v2 standing", self)
    }
}

/// A standing, as a node serves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedStanding {
    /// The standing.
    pub standing: Standing,
    /// Its Merkle path to [`DeclarationSummary::standings`].
    pub path: Vec<Digest>,
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
}

impl PublishedStanding {
    /// Checks that the committee certified the standing for `round`, whose roster may be omitted.
    pub fn verify(&self, round: &VerifiedRound) -> Result<(), AwardError> {
        let summary = DeclarationSummary::from_checkpoint(round, &self.checkpoint)?;
        let root = StandingTree::compute_root(round, &self.standing, &self.path);
        let is_certified = root == Some(summary.standings);
        is_certified
            .then_some(())
            .ok_or(AwardError::Mismatch("standings"))
    }

    /// Checks that the exchange signed `notice` in reply to this standing.
    pub fn verify_notice(
        &self,
        round: &VerifiedRound,
        notice: &ExchangeSigned<Notice>,
    ) -> Result<(), AwardError> {
        let checkpoint = self.checkpoint.statement.get_digest(round.committee());
        let statement = &notice.statement;
        if (statement.checkpoint, statement.carrier) != (checkpoint, self.standing.carrier) {
            return Err(AwardError::Mismatch("checkpoint or carrier"));
        }
        notice.verify_signature(round.committee())
    }
}

/// The exchange's reply to all declarations of one carrier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The digest of the round's [`Checkpoint`].
    pub checkpoint: Digest,
    /// The carrier.
    pub carrier: CarrierIndex,
    /// One sealed notice per lane of the carrier's [`Standing`], concatenated.
    pub sealed: Vec<u8>,
}

impl Notice {
    /// The longest request that posts notices, beyond the round's largest notice.
    pub const MAX_UPLOAD_SIZE: usize = 4 << 20;

    /// Returns the part of `sealed` for each lane of `standing`. If `sealed` has the wrong length,
    /// every part is empty, which is malformed.
    pub fn split_lanes(&self, round: &VerifiedRound, standing: &Standing) -> Vec<&[u8]> {
        let mut rest = &self.sealed[..];
        let parts = (standing.list_notice_sizes(round)).map(|size| rest.split_off(..size));
        let parts: Option<Vec<_>> = parts.collect();
        (parts.filter(|_| rest.is_empty())).unwrap_or_else(|| vec![&[][..]; standing.lanes.len()])
    }
}

impl Statement for Notice {
    const DOMAIN: &'static str = "tally v2 award notice";
}

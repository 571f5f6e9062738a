//! From the accepted declarations to the awards (awards.md sections 6 to 8).

mod blinding;
mod claims;
mod counts;
mod declarations;
mod openings;
mod selection;
mod standing;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::AwardSecret;

pub use self::blinding::{StandingTree, derive_blinding, sum_bid_ids};
pub use self::claims::{Claim, PublishedClaims, draw_awards};
pub use self::counts::{DeclaredTotal, LaneCount, PublishedTotals, count_awards};
pub use self::declarations::{
    DeclarationSummary, Declarations, LaneDeclarations, PublishedDeclarations, Ranking,
};
pub use self::openings::{LaneOpenings, create_shortfall};
pub use self::selection::{Ballot, SelectionRequest, SelectionState};
pub use self::standing::{LaneStanding, Notice, PublishedStanding, Standing};
use crate::encoding::hash;
use crate::{
    CarrierIndex, CertificateError, Committee, Digest, LaneIndex, RoundId, Signature, SigningKey,
    Statement,
};

/// Why a document about a round's declarations or awards is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AwardError {
    /// The committee did not certify the checkpoint.
    #[error("the checkpoint is not certified: {0}")]
    Certificate(#[from] CertificateError),
    /// A certificate or signature is for something else.
    #[error("the document does not match the round's {0}")]
    Mismatch(&'static str),
    /// The exchange did not sign it.
    #[error("the exchange's signature is invalid")]
    Signature,
    /// The exchange signed a false or incomplete list of openings.
    #[error("the exchange has signed no valid count for lane {0:?}")]
    Opening(String),
    /// The exchange signed more openings than there are opened lanes.
    #[error("the exchange has signed {0} more openings than the round has opened lanes")]
    SurplusOpenings(usize),
    /// The exchange signed a re-listing with an invalid proof.
    #[error("the exchange re-lists lane {0:?} without proving that it is short")]
    Shortfall(String),
}

/// Returns the exchange's award keys for `round`. It needs no backup besides `exchange_key`.
pub fn derive_award_secret(
    committee: &Committee,
    exchange_key: &SigningKey,
    round: RoundId,
) -> AwardSecret {
    let context = hash("tally v2 award context", &(committee.id(), round));
    AwardSecret::derive(&exchange_key.derive_root_secret(), &context.0)
}

/// Returns what the draw sorts by before version 3. The roster position was fixed before anyone could know `seed`.
fn get_draw_key(seed: &Digest, lane: LaneIndex, carrier: CarrierIndex) -> Digest {
    hash("tally v1 award draw", &(seed, lane, carrier))
}

/// A statement with the signature of the committee file's `exchange_key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExchangeSigned<T> {
    /// What is signed.
    pub statement: T,
    /// The signature on the statement's digest.
    pub signature: Signature,
}

impl<T: Statement> ExchangeSigned<T> {
    /// Signs `statement`.
    pub fn new(committee: &Committee, exchange_key: &SigningKey, statement: T) -> Self {
        let signature = exchange_key.sign(&statement.get_digest(committee));
        Self {
            statement,
            signature,
        }
    }

    /// Checks the signature.
    pub fn verify_signature(&self, committee: &Committee) -> Result<(), AwardError> {
        let digest = self.statement.get_digest(committee);
        let is_valid = (committee.file().exchange_key).verify(&digest, &self.signature);
        is_valid.then_some(()).ok_or(AwardError::Signature)
    }
}

/// The awards of one cleared lane. From version 2 on, only the exchange can derive them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneAward {
    /// The lane.
    pub lane: LaneIndex,
    /// The carrier of each unit that is awarded at the clearing price, in draw order.
    pub winners: Vec<CarrierIndex>,
    /// The carrier of each unit that said yes but lost the draw, in draw order.
    pub unsuccessful: Vec<CarrierIndex>,
    /// The demand that is left because too few carriers claimed.
    pub shortfall: u32,
    /// Whether the exchange awards the short lane to nobody, so that all of its demand is left.
    pub is_relisted: bool,
}

//! A carrier's proof that the exchange signed a wrong notice (awards.md section 8).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::{DISCLOSURE_SIZE, Decision, NoticeFault};
use tally_protocol::{
    AwardError, CertifiedRound, Committee, ExchangeSigned, LaneIndex, LaneOpenings, Notice,
    PublicKey, PublishedStanding, RoundError, RoundId, VerifiedRound,
};

/// Evidence that anyone can check with the committee file. It reveals the carrier's answer on one
/// lane, which can imply its price: see [`LaneOutcome::describe_disclosure`](crate::LaneOutcome::describe_disclosure).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dispute {
    /// The round's terms.
    pub round: CertifiedRound,
    /// The carrier's standing.
    pub standing: PublishedStanding,
    /// The exchange's notice to the carrier.
    pub notice: ExchangeSigned<Notice>,
    /// The disputed lane.
    pub lane: LaneIndex,
    /// What opens the notice of that lane.
    pub disclosure: [u8; DISCLOSURE_SIZE],
    /// The exchange's public statement, which a dispute about a re-listed lane needs.
    #[borsh(
        serialize_with = "serialize_trailing",
        deserialize_with = "deserialize_trailing"
    )]
    pub openings: Option<ExchangeSigned<LaneOpenings>>,
}

/// `None` has no bytes, as in the disputes of version 2.
fn serialize_trailing<T: BorshSerialize>(
    value: &Option<T>,
    writer: &mut impl Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

fn deserialize_trailing<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty())
        .then(|| borsh::from_slice(&rest))
        .transpose()
}

/// What a valid [`Dispute`] proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenFault {
    /// The round.
    pub round: RoundId,
    /// The lane's identifier.
    pub lane_id: String,
    /// The carrier's key.
    pub carrier: PublicKey,
    /// What is wrong with the notice.
    pub fault: NoticeFault,
}

/// Why a [`Dispute`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisputeError {
    /// The round is not this committee's.
    #[error(transparent)]
    Round(#[from] RoundError),
    /// The standing is not certified, or the notice is not signed.
    #[error(transparent)]
    Document(#[from] AwardError),
    /// The disclosure does not open a declaration.
    #[error("the disclosure does not open the carrier's declaration on the disputed lane")]
    Disclosure,
    /// The exchange is not at fault.
    #[error("the notice of the disputed lane is correct")]
    NoFault,
}

impl Dispute {
    /// The longest encoding, which has four downloaded documents.
    pub const MAX_SIZE: usize = 4 * crate::MAX_DOCUMENT_SIZE;

    /// Checks the dispute offline.
    pub fn verify(&self, committee: &Committee) -> Result<ProvenFault, DisputeError> {
        let round = VerifiedRound::new(committee, self.round.clone())?;
        self.standing.verify(&round)?;
        self.standing.verify_notice(&round, &self.notice)?;
        let standing = &self.standing.standing;
        let notices = self.notice.statement.split_lanes(&round, standing);
        // The disclosure opens one of the lane's units.
        let (entry, verdict) = (standing.lanes.iter().zip(notices))
            .filter(|(entry, _)| entry.lane == self.lane)
            .find_map(|(entry, notice)| {
                let position = entry.to_position(&round, &standing.public_key);
                Some((entry, position.verify_disclosure(&self.disclosure, notice)?))
            })
            .ok_or(DisputeError::Disclosure)?;
        let fault = match (verdict, &self.openings) {
            (Err(fault), _) => fault,
            (Ok(Decision::Relisted), Some(openings)) => {
                openings.verify(&round, &self.standing.checkpoint.statement)?;
                if (openings.statement).proves_shortfall(&round, self.lane, entry.total) {
                    return Err(DisputeError::NoFault);
                }
                NoticeFault::UnprovenShortfall
            }
            (Ok(Decision::Awarded), Some(openings))
                if openings.statement.relisted_lanes.contains_key(&self.lane) =>
            {
                openings.verify(&round, &self.standing.checkpoint.statement)?;
                NoticeFault::RelistingIgnored
            }
            (Ok(_), _) => return Err(DisputeError::NoFault),
        };
        Ok(ProvenFault {
            round: round.id(),
            lane_id: round.manifest().lanes[self.lane.0 as usize].id.clone(),
            carrier: standing.public_key,
            fault,
        })
    }
}

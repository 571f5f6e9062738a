//! A carrier's own copy of its notice, and its proof of an award (awards.md section 8).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tally_crypto::bid::award::{DISCLOSURE_SIZE, Decision};
use tally_protocol::{
    AwardError, Carrier, CertifiedRound, Committee, ExchangeSigned, LaneIndex, Notice, Price,
    PublicKey, PublishedStanding, ResultOverview, RosterEntry, RoundId, SigningKey, VerifiedRound,
};

use super::CarrierAwards;
use super::outcome::find_secret;
use crate::{BidBook, DocumentError};

/// The documents from which a carrier's final outcomes follow without any node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AwardRecord {
    /// The clearing prices.
    pub overview: ResultOverview,
    /// The carrier's standing.
    pub standing: PublishedStanding,
    /// The exchange's reply to it.
    pub notice: ExchangeSigned<Notice>,
}

impl AwardRecord {
    /// Returns the record of `awards`, once that has a notice.
    pub fn new(overview: ResultOverview, awards: &CarrierAwards) -> Option<Self> {
        Some(Self {
            overview,
            standing: awards.standing.clone()?,
            notice: awards.notice.clone()?,
        })
    }

    /// Checks that the documents are certified for `round`, and are those of `carrier`.
    pub fn verify(&self, round: &VerifiedRound, carrier: &PublicKey) -> Result<(), DocumentError> {
        self.overview.verify(round)?;
        self.standing.verify(round)?;
        if self.standing.standing.public_key != *carrier {
            return Err(AwardError::Mismatch("carrier").into());
        }
        Ok(self.standing.verify_notice(round, &self.notice)?)
    }

    /// Returns the proof of each awarded lane for which `is_selected` holds.
    pub fn create_proof(
        self,
        round: &VerifiedRound,
        (key, entry): (&SigningKey, RosterEntry),
        book: &BidBook,
        is_selected: impl Fn(LaneIndex) -> bool,
    ) -> AwardProof {
        let standing = &self.standing.standing;
        let notices = self.notice.statement.split_lanes(round, standing);
        let disclosures = (standing.lanes.iter().zip(notices))
            .filter(|(declared, _)| is_selected(declared.lane))
            .filter_map(|(declared, notice)| {
                let secret = find_secret(round, key, book, declared)?;
                let position = declared.to_position(round, &standing.public_key);
                let is_awarded = position.open_notice(&secret, notice)? == Ok(Decision::Awarded);
                let disclosure = is_awarded.then(|| position.disclose_notice(&secret))??;
                Some((declared.lane, disclosure))
            })
            .collect();
        AwardProof {
            round: round.certified().get_terms(),
            entry,
            record: self,
            disclosures,
        }
    }
}

impl From<AwardRecord> for CarrierAwards {
    fn from(record: AwardRecord) -> Self {
        Self {
            standing: Some(record.standing),
            notice: Some(record.notice),
            ..Self::default()
        }
    }
}

/// Evidence that the exchange awarded lanes to a carrier, which needs only the committee file. It
/// reveals the lanes that the carrier declared, and its answer on each proven one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AwardProof {
    /// The round's terms.
    pub round: CertifiedRound,
    /// The carrier's entry on the roster.
    pub entry: RosterEntry,
    /// The certified and signed documents.
    pub record: AwardRecord,
    /// What opens the notice of each proven unit, in the order of the standing.
    pub disclosures: Vec<(LaneIndex, [u8; DISCLOSURE_SIZE])>,
}

/// What a valid [`AwardProof`] proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProvenAwards {
    /// The round.
    pub round: RoundId,
    /// Its title.
    pub title: String,
    /// The carrier.
    pub carrier: Carrier,
    /// The awarded lanes.
    pub lanes: Vec<ProvenLane>,
}

/// A lane that the carrier hauls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProvenLane {
    /// The lane's identifier.
    pub lane_id: String,
    /// The number of units that it hauls, at least.
    pub units: u8,
    /// The price at which it hauls.
    pub clearing_price: Price,
    /// The currency of that price.
    pub currency: String,
}

/// Why an [`AwardProof`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AwardProofError {
    /// A document is not certified or signed.
    #[error(transparent)]
    Document(#[from] DocumentError),
    /// The list of lanes is empty or out of order.
    #[error("it has no lanes, or they are not in ascending order")]
    LaneOrder,
    /// The disclosure of this lane is invalid, or opens another decision.
    #[error("the notice of the lane with index {0} is not shown to be an award")]
    NotAwarded(LaneIndex),
}

impl AwardProof {
    /// The longest encoding, which has four downloaded documents. The rest fits beside the standing.
    pub const MAX_SIZE: usize = 4 * crate::MAX_DOCUMENT_SIZE;

    /// Checks the proof offline.
    pub fn verify(&self, committee: &Committee) -> Result<ProvenAwards, AwardProofError> {
        let round = VerifiedRound::new(committee, self.round.clone());
        let round = &round.map_err(DocumentError::from)?;
        let (manifest, carrier) = (round.manifest(), &self.entry.carrier);
        if !manifest.carriers.contains_entry(&self.entry) {
            return Err(DocumentError::RosterEntry.into());
        }
        self.record.verify(round, &carrier.public_key)?;
        if self.disclosures.is_empty() || !self.disclosures.is_sorted_by_key(|(lane, _)| lane) {
            return Err(AwardProofError::LaneOrder);
        }
        let standing = &self.record.standing.standing;
        let notices = self.record.notice.statement.split_lanes(round, standing);
        // Each element of the standing is consumed, so no unit is proven twice.
        let mut declared = standing.lanes.iter().zip(notices);
        let mut verify_lane = |disclosures: &[(LaneIndex, _)]| {
            for (lane, disclosure) in disclosures {
                let mut units = declared.by_ref().filter(|(entry, _)| entry.lane == *lane);
                let decision = units.find_map(|(entry, notice)| {
                    (entry.to_position(round, &carrier.public_key))
                        .verify_disclosure(disclosure, notice)
                })?;
                (decision == Ok(Decision::Awarded)).then_some(())?;
            }
            let lane = disclosures[0].0;
            let summary = self.record.overview.summaries.lanes.get(lane.0 as usize)?;
            let (terms, clearing_step) = manifest.get_lane(lane).zip(summary.clearing_step)?;
            Some(ProvenLane {
                lane_id: terms.id.clone(),
                units: disclosures.len() as u8,
                clearing_price: terms.get_price(clearing_step),
                currency: terms.currency.clone(),
            })
        };
        let lanes = (self.disclosures.chunk_by(|left, right| left.0 == right.0))
            .map(|units| verify_lane(units).ok_or(AwardProofError::NotAwarded(units[0].0)));
        Ok(ProvenAwards {
            round: round.id(),
            title: manifest.title.clone(),
            carrier: carrier.clone(),
            lanes: lanes.collect::<Result<_, _>>()?,
        })
    }
}

//! What anyone can verify about the awards: how many there are on each lane (section 7.2).

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::{Ciphertext, verify_total};

use super::{AwardError, DeclarationSummary, LaneAward, LaneOpenings};
use crate::encoding::hash;
use crate::{Certificate, Checkpoint, Digest, LaneIndex, LaneSummary, VerifiedRound};

/// A total is opened only if the declarers and the non-declarers each include this many carriers
/// that said no for every unit, whatever the count is. With none, the count could show that a whole group said yes. With one,
/// it could show that to the carrier that said no.
const MIN_NO_COUNT: u32 = 2;

/// The sum of a lane's encrypted answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeclaredTotal {
    /// The number of carriers that declared, each with one answer per unit.
    pub declarer_count: u32,
    /// The sum of their answers.
    pub sum: Ciphertext,
}

impl DeclaredTotal {
    /// Returns [`DeclarationSummary::totals`] for the totals of all lanes.
    pub fn hash_all(totals: &[Self]) -> Digest {
        hash("tally v2 declared totals", totals)
    }

    /// Returns whether the exchange opens this total of a lane with `summary`. The rule reads only
    /// public numbers, so withholding an opening says nothing about the answers. If few bidders
    /// are missing from either group, the curve already bounds the count closely.
    pub fn is_opened(&self, summary: &LaneSummary) -> bool {
        let group_size = self.declarer_count.min(self.count_non_declarers(summary));
        get_clearing_supply(summary).is_some_and(|supply| group_size >= supply + MIN_NO_COUNT)
    }

    fn count_non_declarers(&self, summary: &LaneSummary) -> u32 {
        summary.bid_count.saturating_sub(self.declarer_count)
    }
}

pub(super) fn get_clearing_supply(summary: &LaneSummary) -> Option<u32> {
    summary.clearing_step.and(summary.supply)
}

/// The declared totals of an ended round, as a node serves them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedTotals {
    /// One per lane of the manifest.
    pub totals: Vec<DeclaredTotal>,
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
}

impl PublishedTotals {
    /// Checks that the committee certified these totals for `round`.
    pub fn verify(&self, round: &VerifiedRound) -> Result<(), AwardError> {
        let summary = DeclarationSummary::from_checkpoint(round, &self.checkpoint)?;
        let is_certified = summary.totals == DeclaredTotal::hash_all(&self.totals);
        is_certified
            .then_some(())
            .ok_or(AwardError::Mismatch("declared totals"))
    }
}

/// The public outcome of a cleared lane. `awarded + shortfall + undisclosed` is its demand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneCount {
    /// The lane.
    pub lane: LaneIndex,
    /// The number of units that are known to be awarded.
    pub awarded: u32,
    /// The number of units that are known to have lost the draw.
    pub unsuccessful: u32,
    /// The demand that is known to be left.
    pub shortfall: u32,
    /// The demand of which only the exchange knows whether it is met.
    pub undisclosed: u32,
    /// Whether the exchange awards the lane to nobody, so that `shortfall` is all of its demand.
    pub is_relisted: bool,
}

impl From<&LaneAward> for LaneCount {
    fn from(award: &LaneAward) -> Self {
        Self {
            lane: award.lane,
            awarded: award.winners.len() as u32,
            unsuccessful: award.unsuccessful.len() as u32,
            shortfall: award.shortfall,
            undisclosed: 0,
            is_relisted: award.is_relisted,
        }
    }
}

/// Returns the count of every cleared lane. Without `openings`, more demand is undisclosed.
pub fn count_awards(
    round: &VerifiedRound,
    summaries: &[LaneSummary],
    totals: &[DeclaredTotal],
    openings: Option<&LaneOpenings>,
) -> Result<Vec<LaneCount>, AwardError> {
    let statement = openings;
    let mut openings = statement.map(|statement| statement.openings.iter());
    let mut counts = Vec::new();
    let lanes = (0..).map(LaneIndex).zip(&round.manifest().lanes);
    for ((lane, terms), (summary, total)) in lanes.zip(summaries.iter().zip(totals)) {
        let Some(clearing_supply) = get_clearing_supply(summary) else {
            continue;
        };
        // The bounds on the number of declared units that would haul.
        let (min_supply, max_supply) = match &mut openings {
            Some(openings) if total.is_opened(summary) => {
                let (key, context) = (round.award_key(), round.get_lane_context(lane));
                let answers = (openings.next())
                    .and_then(|opening| verify_total(key, &context, &total.sum, opening))
                    .ok_or_else(|| AwardError::Opening(terms.id.clone()))?;
                (answers.supply(), answers.supply())
            }
            _ => {
                let count_units = |carrier_count| terms.max_units.count_units(carrier_count);
                (
                    clearing_supply.saturating_sub(count_units(total.count_non_declarers(summary))),
                    clearing_supply.min(count_units(total.declarer_count)),
                )
            }
        };
        let relisting = statement.filter(|statement| statement.relisted_lanes.contains_key(&lane));
        let (min_supply, max_supply) = match relisting {
            None => (min_supply, max_supply),
            Some(statement) if statement.proves_shortfall(round, lane, total.sum) => (0, 0),
            Some(_) => return Err(AwardError::Shortfall(terms.id.clone())),
        };
        let (awarded, max_awarded) = (min_supply.min(terms.demand), max_supply.min(terms.demand));
        counts.push(LaneCount {
            lane,
            awarded,
            unsuccessful: min_supply - awarded,
            shortfall: terms.demand - max_awarded,
            undisclosed: max_awarded - awarded,
            is_relisted: relisting.is_some(),
        });
    }
    let relisted_count = counts.iter().filter(|count| count.is_relisted).count();
    if statement.is_some_and(|statement| statement.relisted_lanes.len() != relisted_count) {
        return Err(AwardError::Mismatch("cleared lanes"));
    }
    match openings.map_or(0, Iterator::count) {
        0 => Ok(counts),
        surplus_count => Err(AwardError::SurplusOpenings(surplus_count)),
    }
}

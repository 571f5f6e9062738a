//! Results, curves and awards as flat rows: the form that every export and page shows.

use serde::Serialize;

use crate::{
    CarrierIndex, ItemId, Lane, LaneAward, LaneCount, LaneIndex, LaneResult, LaneStatus,
    LaneSummary, Manifest, Price, Reason, RoundId,
};

/// The result of one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ResultRow<'a> {
    /// The lane's identifier.
    pub lane_id: &'a str,
    /// How the lane ended.
    pub status: LaneStatus,
    /// The number of counted bids.
    pub bid_count: u32,
    /// The number of carriers needed.
    pub demand: u32,
    /// The lowest price at which supply meets demand.
    pub clearing_price: Option<Price>,
    /// The supply at the clearing price, or at the highest price if the lane is uncleared.
    pub supply: Option<u32>,
}

/// One step of a supply curve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CurveRow<'a> {
    /// The lane's identifier.
    pub lane_id: &'a str,
    /// The step, from 0.
    pub step: u16,
    /// The step's price.
    pub price: Price,
    /// The number of carriers that say yes at this price.
    pub supply: u32,
}

/// The fields of [`ResultRow`], in order.
pub const RESULT_COLUMNS: [&str; 6] = [
    "lane_id",
    "status",
    "bid_count",
    "demand",
    "clearing_price",
    "supply",
];

/// The fields of [`CurveRow`], in order.
pub const CURVE_COLUMNS: [&str; 4] = ["lane_id", "step", "price", "supply"];

/// Returns one row per lane, in the manifest's order.
pub fn list_results<'a>(
    manifest: &'a Manifest,
    results: &'a [LaneResult],
) -> impl Iterator<Item = ResultRow<'a>> {
    list_summaries(manifest, results.iter().map(LaneSummary::from))
}

/// Does what [`list_results`] does without the curves.
pub fn list_summaries(
    manifest: &Manifest,
    summaries: impl IntoIterator<Item = LaneSummary>,
) -> impl Iterator<Item = ResultRow<'_>> {
    manifest
        .lanes
        .iter()
        .zip(summaries)
        .map(|(lane, result)| ResultRow {
            lane_id: &lane.id,
            status: result.status(),
            bid_count: result.bid_count,
            demand: lane.demand,
            clearing_price: result.clearing_step.map(|step| lane.get_price(step)),
            supply: result.supply,
        })
}

/// Returns one row per step of every decrypted lane.
pub fn list_curves<'a>(
    manifest: &'a Manifest,
    results: &'a [LaneResult],
) -> impl Iterator<Item = CurveRow<'a>> {
    manifest
        .lanes
        .iter()
        .zip(results)
        .flat_map(|(lane, result)| {
            (0..=u16::MAX)
                .zip(&result.supply)
                .map(|(step, &supply)| CurveRow {
                    lane_id: &lane.id,
                    step,
                    price: lane.get_price(step),
                    supply,
                })
        })
}

/// What became of a claim, or of demand that nobody claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AwardStatus {
    /// The carrier hauls at the clearing price.
    Awarded,
    /// The carrier hauls unless the exchange re-lists the lane, which the source does not tell.
    Provisional,
    /// The carrier claimed, but lost the draw.
    Unsuccessful,
    /// Too few carriers claimed.
    Shortfall,
    /// The demand is awarded or short, and only the exchange knows which.
    Undisclosed,
    /// The lane is provably short, and the exchange offers its whole demand again.
    Relisted,
}

impl AwardStatus {
    fn from_unmet_demand(is_relisted: bool) -> Self {
        if is_relisted {
            Self::Relisted
        } else {
            Self::Shortfall
        }
    }

    /// The code in JSON and CSV.
    pub fn code(self) -> &'static str {
        match self {
            Self::Awarded => "awarded",
            Self::Provisional => "provisional",
            Self::Unsuccessful => "unsuccessful",
            Self::Shortfall => "shortfall",
            Self::Undisclosed => "undisclosed",
            Self::Relisted => "relisted",
        }
    }
}

/// One claim, or the shortfall of one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AwardRow<'a> {
    /// The lane's identifier.
    pub lane_id: &'a str,
    /// The lane's clearing price.
    pub clearing_price: Price,
    /// What this row is.
    pub status: AwardStatus,
    /// The claimant's identifier, or `None` for a row that names nobody.
    pub carrier_id: Option<&'a str>,
    /// The number of units that this row stands for. A carrier has a row for each of its units.
    pub count: u32,
}

/// The fields of [`AwardRow`], in order.
pub const AWARD_COLUMNS: [&str; 5] = ["lane_id", "clearing_price", "status", "carrier_id", "count"];

/// Returns a row of a cleared lane, unless `count` is 0.
fn create_award_row<'a>(
    manifest: &'a Manifest,
    results: &[LaneSummary],
    lane: LaneIndex,
    (status, carrier, count): (AwardStatus, Option<CarrierIndex>, u32),
) -> Option<AwardRow<'a>> {
    let terms = manifest.get_lane(lane).filter(|_| count > 0)?;
    Some(AwardRow {
        lane_id: &terms.id,
        clearing_price: terms.get_price(results.get(lane.0 as usize)?.clearing_step?),
        status,
        carrier_id: carrier.and_then(|index| Some(&*manifest.get_carrier(index)?.id)),
        count,
    })
}

/// Returns the rows of `awards`, which name the carriers, in draw order.
pub fn list_awards<'a>(
    manifest: &'a Manifest,
    results: &[LaneSummary],
    awards: &[LaneAward],
) -> Vec<AwardRow<'a>> {
    let mut rows = Vec::new();
    for award in awards {
        let create_row = |fields| create_award_row(manifest, results, award.lane, fields);
        for (status, carriers) in [
            (AwardStatus::Awarded, &award.winners),
            (AwardStatus::Unsuccessful, &award.unsuccessful),
        ] {
            let fields = carriers.iter().map(|carrier| (status, Some(*carrier), 1));
            rows.extend(fields.filter_map(create_row));
        }
        let status = AwardStatus::from_unmet_demand(award.is_relisted);
        rows.extend(create_row((status, None, award.shortfall)));
    }
    rows
}

/// Returns the rows of `counts`, which name no carrier.
pub fn list_award_counts<'a>(
    manifest: &'a Manifest,
    results: &[LaneSummary],
    counts: &[LaneCount],
) -> Vec<AwardRow<'a>> {
    let mut rows = Vec::new();
    for count in counts {
        let fields = [
            (AwardStatus::Awarded, None, count.awarded),
            (AwardStatus::Unsuccessful, None, count.unsuccessful),
            (AwardStatus::Undisclosed, None, count.undisclosed),
            (
                AwardStatus::from_unmet_demand(count.is_relisted),
                None,
                count.shortfall,
            ),
        ];
        let create_row = |fields| create_award_row(manifest, results, count.lane, fields);
        rows.extend(fields.into_iter().filter_map(create_row));
    }
    rows
}

/// Returns the lanes whose demand `awards` do not meet, each with the demand that is left. A lane
/// without a clearing price has no awards. A withdrawn lane is left out, since its terms were wrong.
pub fn list_unfilled_lanes(
    manifest: &Manifest,
    results: &[LaneSummary],
    awards: &[LaneAward],
) -> Vec<Lane> {
    let mut lanes = manifest.lanes.clone();
    for (lane, _) in (lanes.iter_mut().zip(results)).filter(|(_, result)| result.is_withdrawn) {
        lane.demand = 0;
    }
    for award in awards {
        lanes[award.lane.0 as usize].demand = award.shortfall;
    }
    lanes.retain(|lane| lane.demand > 0);
    lanes
}

/// The state of one bid, with its evidence and without its price.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptRow {
    /// The lane's identifier.
    pub lane_id: String,
    /// `accepted`, `refused`, `unknown` or `not_sent`.
    pub status: String,
    /// Why the bid is refused.
    pub reason: Option<Reason>,
    /// The bid.
    pub bid_id: ItemId,
    /// The receipt in base64, if the log has a verdict.
    pub receipt: Option<String>,
    /// The round.
    pub round: RoundId,
    /// Further evidence of a refusal, in base64 (protocol.md 8.6).
    pub evidence: Option<String>,
}

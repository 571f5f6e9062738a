//! How the prices of a carrier's bid on one lane are shown.

use serde::Serialize;
use tally_protocol::{Lane, Price, PriceTier, UnitSteps};
use tally_sheets::DECOY;
use utoipa::ToSchema;

/// Returns the prices of `steps`, or the word for a bid that says no at every step.
pub fn format_steps(lane: &Lane, steps: UnitSteps) -> String {
    lane.format_steps(steps).unwrap_or_else(|| DECOY.to_owned())
}

/// The units that a bid offers at one price.
#[derive(Clone, Serialize, ToSchema)]
struct Tier {
    #[schema(value_type = String)]
    price: Price,
    units: u8,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct BidPrice {
    /// The lowest price on the grid, or null for a decoy.
    #[schema(value_type = Option<String>)]
    pub bid_price: Option<Price>,
    /// Each price with its units, in ascending order. Only a lane with `max_units` has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    tiers: Option<Vec<Tier>>,
    #[serde(skip)]
    pub text: String,
}

impl BidPrice {
    pub fn new(lane: &Lane, steps: UnitSteps) -> Self {
        let tiers = lane.list_tiers(steps).into_iter();
        let tiers = tiers.map(|PriceTier { price, units }| Tier { price, units });
        Self {
            bid_price: steps.get_lowest().map(|step| lane.get_price(step)),
            tiers: (!lane.max_units.is_one()).then(|| tiers.collect()),
            text: format_steps(lane, steps),
        }
    }
}

//! Typed and uploaded prices, checked and rounded by `tally-sheets`.

use std::collections::BTreeMap;

use serde::Deserialize;
use tally_protocol::{LaneIndex, PriceTier, UnitSteps};
use tally_sheets::{
    DecimalSeparator, Offer, OfferSheet, OtherRound, group_offers, parse_offers, read_offers,
};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::identity::Identity;
use crate::round::Round;

/// How amounts are written.
#[derive(Clone, Copy, Debug, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum Notation {
    /// The other amounts or the lane's grid decide.
    Detect,
    /// `1,850.00`
    Point,
    /// `1.850,00`
    Comma,
}

impl Notation {
    fn separator(self) -> Option<DecimalSeparator> {
        match self {
            Self::Detect => None,
            Self::Point => Some(DecimalSeparator::Point),
            Self::Comma => Some(DecimalSeparator::Comma),
        }
    }
}

/// The valid prices on one lane, as [`tally_protocol::Lane::format_tiers`] writes them. A decoy has
/// neither prices nor steps.
#[derive(Clone, Debug, PartialEq, serde::Serialize, Deserialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct OfferView {
    lane: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    entered_price: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rounded_price: Option<String>,
    steps: Vec<u16>,
    is_rounded_up: bool,
    is_hidden: bool,
}

impl OfferView {
    /// Returns the lane and the steps.
    pub(crate) fn get_choice(self) -> Result<(LaneIndex, UnitSteps), JsError> {
        let steps = UnitSteps::new(self.steps).ok_or_else(|| JsError::new("too many units"))?;
        Ok((LaneIndex(self.lane), steps))
    }
}

define_views! {
    /// The offers of a sheet, or else all of its faults.
    pub struct SheetView {
        offers: Vec<OfferView>,
        errors: Vec<String>,
        /// See [`tally_sheets::OfferSheet::warnings`].
        warnings: Vec<String>,
        /// A warning that the carrier has to confirm: see [`OtherRound`].
        #[serde(skip_serializing_if = "Option::is_none")]
        other_round: Option<String>,
        /// See [`tally_sheets::OfferSheet::unverified_name`].
        #[serde(skip_serializing_if = "Option::is_none")]
        unverified_name: Option<String>,
    }
}

impl Round {
    /// Returns one view for each lane of `offers`.
    fn describe_offers(&self, offers: &[Offer]) -> Vec<OfferView> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for offer in offers {
            lanes.entry(offer.lane).or_default().push(offer);
        }
        let describe_lane = |(lane, steps): (LaneIndex, UnitSteps)| {
            let (terms, offers) = (
                &self.verified.manifest().lanes[lane.0 as usize],
                &lanes[&lane],
            );
            let get_tier = |offer: &&Offer| {
                Some(PriceTier {
                    price: offer.price?,
                    units: offer.units,
                })
            };
            let is_rounded_up =
                |offer: &&Offer| offer.price != offer.step.map(|step| terms.get_price(step));
            OfferView {
                lane: lane.0,
                entered_price: terms
                    .format_tiers(&Vec::from_iter(offers.iter().filter_map(get_tier))),
                rounded_price: terms.format_steps(steps),
                steps: steps.as_slice().to_vec(),
                is_rounded_up: offers.iter().any(is_rounded_up),
                is_hidden: offers.iter().any(|offer| offer.is_hidden),
            }
        };
        group_offers(offers)
            .into_iter()
            .map(describe_lane)
            .collect()
    }
}

#[wasm_bindgen]
impl Round {
    /// Checks a typed price, or on a lane with units several. A blank `text` is no offer.
    #[wasm_bindgen(js_name = parseOffer)]
    pub fn parse_offer(
        &self,
        lane: u32,
        text: &str,
        notation: Ts<Notation>,
    ) -> Result<Option<Ts<OfferView>>, JsError> {
        let separator = notation.to_rust()?.separator();
        let offers = parse_offers(self.verified.manifest(), LaneIndex(lane), text, separator)?;
        let view = self.describe_offers(&offers).pop();
        Ok(view.map(|view| view.into_ts()).transpose()?)
    }

    /// Reads a filled-in lane sheet of `identity`, as CSV or xlsx.
    #[wasm_bindgen(js_name = readOffers)]
    pub fn read_offers(
        &self,
        identity: &Identity,
        bytes: &[u8],
        notation: Ts<Notation>,
    ) -> Result<Ts<SheetView>, JsError> {
        let entry = (self.find_entry(&identity.0.public_key()))
            .ok_or_else(|| JsError::new("the key's roster entry is not loaded"))?;
        let mut view = SheetView {
            warnings: Vec::new(),
            offers: Vec::new(),
            errors: Vec::new(),
            other_round: None,
            unverified_name: None,
        };
        match read_offers(
            self.verified.manifest(),
            &entry.carrier,
            bytes,
            notation.to_rust()?.separator(),
        ) {
            Ok(OfferSheet {
                offers,
                warnings,
                unverified_name,
            }) => {
                view.unverified_name = unverified_name.map(|warning| warning.to_string());
                view.warnings
                    .extend(warnings.iter().map(ToString::to_string));
                let other_round = OtherRound::find(&offers, self.verified.id());
                view.other_round = other_round.map(|other| other.to_string());
                view.offers = self.describe_offers(&offers);
            }
            Err(errors) => view.errors.extend(errors.0.iter().map(ToString::to_string)),
        }
        Ok(view.into_ts()?)
    }
}

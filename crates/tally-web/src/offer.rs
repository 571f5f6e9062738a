//! Typed and uploaded prices, checked and rounded by `tally-sheets`.

use serde::Deserialize;
use tally_protocol::{LaneIndex, Price};
use tally_sheets::{DecimalSeparator, Offer, OfferSheet, OtherRound, parse_offer, read_offers};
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

/// A valid price on one lane. A decoy has neither prices nor a step.
#[derive(Clone, Debug, PartialEq, serde::Serialize, Deserialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct OfferView {
    lane: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    entered_price: Option<Price>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rounded_price: Option<Price>,
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<u16>,
    is_hidden: bool,
}

impl OfferView {
    /// Returns the lane and the step.
    pub(crate) fn get_choice(&self) -> (LaneIndex, Option<u16>) {
        (LaneIndex(self.lane), self.step)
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
    }
}

impl Round {
    fn describe_offer(&self, offer: Offer) -> OfferView {
        let lane = self.verified.manifest().get_lane(offer.lane);
        OfferView {
            lane: offer.lane.0,
            entered_price: offer.price,
            rounded_price: lane
                .zip(offer.step)
                .map(|(lane, step)| lane.get_price(step)),
            step: offer.step,
            is_hidden: offer.is_hidden,
        }
    }
}

#[wasm_bindgen]
impl Round {
    /// Checks a typed price. A blank `text` is no offer.
    #[wasm_bindgen(js_name = parseOffer)]
    pub fn parse_offer(
        &self,
        lane: u32,
        text: &str,
        notation: Ts<Notation>,
    ) -> Result<Option<Ts<OfferView>>, JsError> {
        let separator = notation.to_rust()?.separator();
        let offer = parse_offer(self.verified.manifest(), LaneIndex(lane), text, separator)?;
        Ok(offer
            .map(|offer| self.describe_offer(offer).into_ts())
            .transpose()?)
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
        };
        match read_offers(
            self.verified.manifest(),
            &entry.carrier,
            bytes,
            notation.to_rust()?.separator(),
        ) {
            Ok(OfferSheet { offers, warnings }) => {
                view.warnings
                    .extend(warnings.iter().map(ToString::to_string));
                let other_round = OtherRound::find(&offers, self.verified.id());
                view.other_round = other_round.map(|other| other.to_string());
                (view.offers).extend(offers.into_iter().map(|offer| self.describe_offer(offer)));
            }
            Err(errors) => view.errors.extend(errors.0.iter().map(ToString::to_string)),
        }
        Ok(view.into_ts()?)
    }
}

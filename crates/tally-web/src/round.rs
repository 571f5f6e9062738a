//! A verified round, with its result and awards once they are published.

use serde::Deserialize;
use tally_client::{decode_claims, decode_result};
use tally_protocol::{
    CarrierIndex, Lane, LaneAward, LaneIndex, LaneStatus, Price, PublishedResult, VerifiedRound,
    draw_awards,
};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::convert_views;

/// What a node serves about a round.
#[derive(Clone, Copy, Debug, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum DocumentKind {
    /// The manifest and keys.
    Round,
    /// The curves and clearing prices.
    Result,
    /// The accepted claims.
    Claims,
}

define_views! {
    /// The terms of a round.
    pub struct RoundView {
        id: u64,
        title: String,
        /// The original close, as a Unix time.
        close_time: u64,
        min_bids: u32,
        carrier_count: usize,
    }

    /// The terms of a lane.
    pub struct LaneView {
        index: u32,
        id: String,
        origin: String,
        destination: String,
        min_price: Price,
        max_price: Price,
        demand: u32,
        currency: String,
        /// The names and texts of the details that are not blank.
        details: Vec<(String, String)>,
    }

    /// The result of a lane. The awards are known once the claim period is over.
    pub struct LaneResultView {
        status: LaneStatus,
        bid_count: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        clearing_step: Option<u16>,
        #[serde(skip_serializing_if = "Option::is_none")]
        clearing_price: Option<Price>,
        #[serde(skip_serializing_if = "Option::is_none")]
        winner_count: Option<usize>,
        #[serde(skip_serializing_if = "Option::is_none")]
        shortfall: Option<u32>,
    }

    /// The ids of a lane's claimants, in draw order.
    pub struct AwardView {
        winners: Vec<String>,
        unsuccessful: Vec<String>,
    }
}

/// The documents of one round that have been verified.
#[wasm_bindgen]
pub struct Round {
    pub(crate) verified: VerifiedRound,
    pub(crate) result: Option<PublishedResult>,
    /// In ascending order of lane.
    pub(crate) awards: Option<Vec<LaneAward>>,
}

impl Round {
    pub(crate) fn new(verified: VerifiedRound) -> Self {
        Self {
            verified,
            result: None,
            awards: None,
        }
    }

    pub(crate) fn get_result(&self) -> Result<&PublishedResult, JsError> {
        self.result
            .as_ref()
            .ok_or_else(|| JsError::new("the round's result is not loaded"))
    }

    pub(crate) fn get_lane(&self, lane: LaneIndex) -> Result<&Lane, JsError> {
        let terms = self.verified.manifest().get_lane(lane);
        terms.ok_or_else(|| JsError::new(&format!("the round has no lane with index {lane}")))
    }

    pub(crate) fn find_award(&self, lane: LaneIndex) -> Option<&LaneAward> {
        let awards = self.awards.as_ref()?;
        awards.get(
            awards
                .binary_search_by_key(&lane, |award| award.lane)
                .ok()?,
        )
    }
}

#[wasm_bindgen]
impl Round {
    /// Returns the terms.
    pub fn describe(&self) -> Result<Ts<RoundView>, JsError> {
        let manifest = self.verified.manifest();
        let view = RoundView {
            id: self.verified.id().0,
            title: manifest.title.clone(),
            close_time: manifest.close_time.0,
            min_bids: manifest.min_bids,
            carrier_count: manifest.carriers.len(),
        };
        Ok(view.into_ts()?)
    }

    /// Returns every lane, in order.
    #[wasm_bindgen(js_name = listLanes)]
    pub fn list_lanes(&self) -> Result<Vec<Ts<LaneView>>, JsError> {
        let manifest = self.verified.manifest();
        convert_views(manifest.lanes.iter().zip(0..).map(|(lane, index)| {
            LaneView {
                index,
                id: lane.id.clone(),
                origin: lane.origin.clone(),
                destination: lane.destination.clone(),
                min_price: lane.min_price,
                max_price: lane.get_price(manifest.step_count.saturating_sub(1)),
                demand: lane.demand,
                currency: lane.currency.clone(),
                details: manifest
                    .detail_names
                    .iter()
                    .cloned()
                    .zip(lane.details.iter().cloned())
                    .filter(|(_, text)| !text.is_empty())
                    .collect(),
            }
        }))
    }

    /// Verifies and keeps the result, or after it the claims.
    #[wasm_bindgen(js_name = addDocument)]
    pub fn add_document(&mut self, kind: Ts<DocumentKind>, bytes: &[u8]) -> Result<(), JsError> {
        match kind.to_rust()? {
            DocumentKind::Round => return Err(JsError::new("the manifest is already loaded")),
            DocumentKind::Result => self.result = Some(decode_result(&self.verified, bytes)?),
            DocumentKind::Claims => {
                let result = self.get_result()?;
                let claims = decode_claims(&self.verified, result, bytes)?.claims;
                self.awards = Some(draw_awards(self.verified.manifest(), result, &claims));
            }
        }
        Ok(())
    }

    /// Returns the result of every lane, in order.
    #[wasm_bindgen(js_name = listResults)]
    pub fn list_results(&self) -> Result<Vec<Ts<LaneResultView>>, JsError> {
        let lanes = self
            .verified
            .manifest()
            .lanes
            .iter()
            .zip(&self.get_result()?.lanes);
        convert_views(lanes.zip(0..).map(|((lane, result), index)| {
            let award = self.find_award(LaneIndex(index));
            LaneResultView {
                status: result.status(),
                bid_count: result.bids.bid_count,
                clearing_step: result.clearing_step,
                clearing_price: result.clearing_step.map(|step| lane.get_price(step)),
                winner_count: award.map(|award| award.winners.len()),
                shortfall: award.map(|award| award.shortfall),
            }
        }))
    }

    /// Returns the supply at each step of `lane`, which is empty unless the lane is decrypted.
    #[wasm_bindgen(js_name = getSupply)]
    pub fn get_supply(&self, lane: usize) -> Result<Vec<u32>, JsError> {
        let result = self.get_result()?.lanes.get(lane);
        Ok(result
            .map(|result| result.supply.clone())
            .unwrap_or_default())
    }

    /// Returns the price of `step` on `lane`.
    #[wasm_bindgen(js_name = getPrice)]
    pub fn get_price(&self, lane: u32, step: u16) -> Result<String, JsError> {
        Ok(self.get_lane(LaneIndex(lane))?.get_price(step).to_string())
    }

    /// Returns the claimants of a cleared `lane`, once the claims are loaded.
    #[wasm_bindgen(js_name = getAward)]
    pub fn get_award(&self, lane: u32) -> Result<Option<Ts<AwardView>>, JsError> {
        let list_ids = |indices: &[CarrierIndex]| {
            let carriers = indices
                .iter()
                .filter_map(|index| self.verified.manifest().get_carrier(*index));
            carriers.map(|carrier| carrier.id.clone()).collect()
        };
        let view = self.find_award(LaneIndex(lane)).map(|award| AwardView {
            winners: list_ids(&award.winners),
            unsuccessful: list_ids(&award.unsuccessful),
        });
        Ok(view.map(|view| view.into_ts()).transpose()?)
    }
}

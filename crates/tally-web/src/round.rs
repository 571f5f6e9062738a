//! A verified round, with its result and awards once they are published.

use std::collections::BTreeMap;

use serde::Deserialize;
use tally_client::{
    KnownSummaries, SummaryLookup, decode_claims, decode_curve, decode_excerpt, decode_openings,
    decode_overview, decode_result, decode_roster_entry, decode_totals, decode_whole_round,
    get_excerpt_resource,
};
use tally_protocol::{
    CarrierIndex, Lane, LaneAward, LaneCount, LaneIndex, LaneResult, LaneStatus, LaneSummary,
    Price, PublicKey, PublishedResult, PublishedTotals, ResultOverview, RosterEntry, VerifiedRound,
    count_awards, draw_awards,
};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::identity::Identity;
use crate::views::convert_views;

/// What a node serves about a round.
#[derive(Clone, Copy, Debug, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum DocumentKind {
    /// The lanes and keys.
    Terms,
    /// The same with every carrier.
    Roster,
    /// The clearing prices.
    Overview,
    /// The curves and clearing prices.
    Result,
    /// The public claims of a version 1 round.
    Claims,
    /// The sums of the declarations.
    Totals,
    /// The exchange's proofs of what those sums hold.
    Openings,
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
        /// The rule, and what it reveals.
        award_rule: &'static str,
        /// Who can see on which lanes a carrier bid.
        bidder_list: &'static str,
        has_public_claims: bool,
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
        max_units: u8,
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
        winner_count: Option<u32>,
        /// The demand that is known to be left: all of it unless the lane has cleared.
        #[serde(skip_serializing_if = "Option::is_none")]
        unfilled: Option<u32>,
        #[serde(skip_serializing_if = "Option::is_none")]
        undisclosed: Option<u32>,
        is_relisted: bool,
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
    entries: Vec<RosterEntry>,
    pub(crate) overview: Option<ResultOverview>,
    /// The summaries from excerpts, which matter until the overview is loaded.
    excerpts: KnownSummaries,
    curves: BTreeMap<usize, LaneResult>,
    pub(crate) result: Option<PublishedResult>,
    /// Those of a version 1 round, in ascending order of lane.
    pub(crate) awards: Option<Vec<LaneAward>>,
    totals: Option<PublishedTotals>,
    /// In ascending order of lane.
    pub(crate) counts: Vec<LaneCount>,
}

impl Round {
    pub(crate) fn new(verified: VerifiedRound) -> Self {
        Self {
            verified,
            entries: Vec::new(),
            overview: None,
            excerpts: KnownSummaries::new(),
            curves: BTreeMap::new(),
            result: None,
            awards: None,
            totals: None,
            counts: Vec::new(),
        }
    }

    pub(crate) fn find_entry(&self, key: &PublicKey) -> Option<&RosterEntry> {
        self.entries
            .iter()
            .find(|entry| entry.carrier.public_key == *key)
    }

    pub(crate) fn get_overview(&self) -> Result<&ResultOverview, JsError> {
        self.overview
            .as_ref()
            .ok_or_else(|| JsError::new("the round's clearing prices are not loaded"))
    }

    pub(crate) fn get_summaries(&self) -> Result<&[LaneSummary], JsError> {
        Ok(&self.get_overview()?.summaries.lanes)
    }

    pub(crate) fn get_known_summaries(&self) -> &dyn SummaryLookup {
        match &self.overview {
            Some(overview) => &overview.summaries.lanes,
            None => &self.excerpts,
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

    fn find_award(&self, lane: LaneIndex) -> Option<&LaneAward> {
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
            award_rule: manifest.award_rule.description(),
            bidder_list: manifest.bidder_list.description(),
            has_public_claims: self.verified.has_public_claims(),
        };
        Ok(view.into_ts()?)
    }

    /// Returns every lane, in order.
    #[wasm_bindgen(js_name = listLanes, unchecked_return_type = "LaneView[]")]
    pub fn list_lanes(&self) -> Result<JsValue, JsError> {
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
                max_units: lane.max_units.get(),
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

    /// Verifies and keeps a document. The claims need the roster and the result.
    #[wasm_bindgen(js_name = addDocument)]
    pub fn add_document(&mut self, kind: Ts<DocumentKind>, bytes: &[u8]) -> Result<(), JsError> {
        match kind.to_rust()? {
            DocumentKind::Terms => return Err(JsError::new("the terms are already loaded")),
            DocumentKind::Roster => {
                self.verified =
                    decode_whole_round(self.verified.committee(), self.verified.id(), bytes)?
            }
            DocumentKind::Overview => self.overview = Some(decode_overview(&self.verified, bytes)?),
            DocumentKind::Result => {
                let result = self.result.insert(decode_result(&self.verified, bytes)?);
                self.overview.get_or_insert_with(|| result.get_overview());
            }
            DocumentKind::Totals => {
                let published = decode_totals(&self.verified, bytes)?;
                self.counts = count_awards(
                    &self.verified,
                    self.get_summaries()?,
                    &published.totals,
                    None,
                )?;
                self.totals = Some(published);
            }
            DocumentKind::Openings => {
                let published = self
                    .totals
                    .as_ref()
                    .ok_or_else(|| JsError::new("the totals are not loaded"))?;
                let openings =
                    decode_openings(&self.verified, &published.checkpoint.statement, bytes)?
                        .statement;
                self.counts = count_awards(
                    &self.verified,
                    self.get_summaries()?,
                    &published.totals,
                    Some(&openings),
                )?;
            }
            DocumentKind::Claims => {
                let result = self.get_result()?;
                let claims = decode_claims(&self.verified, result, bytes)?.claims;
                let awards = draw_awards(self.verified.manifest(), result, &claims);
                self.counts = awards.iter().map(LaneCount::from).collect();
                self.awards = Some(awards);
            }
        }
        Ok(())
    }

    /// See [`get_excerpt_resource`].
    #[wasm_bindgen(js_name = getExcerptResource)]
    pub fn get_excerpt_resource(&self, lanes: Vec<u32>) -> Option<String> {
        let lanes = Vec::from_iter(lanes.into_iter().map(LaneIndex));
        get_excerpt_resource(&self.verified, &lanes)
    }

    /// Verifies and keeps the excerpt for `lanes`, and returns the withdrawn lanes in it.
    #[wasm_bindgen(js_name = addExcerpt)]
    pub fn add_excerpt(&mut self, lanes: Vec<u32>, bytes: &[u8]) -> Result<Vec<u32>, JsError> {
        let lanes = Vec::from_iter(lanes.into_iter().map(LaneIndex));
        (self.excerpts).extend(decode_excerpt(&self.verified, &lanes, bytes)?);
        let withdrawn = (self.excerpts.iter()).filter(|(_, summary)| summary.is_withdrawn);
        Ok(withdrawn.map(|(lane, _)| lane.0).collect())
    }

    /// Verifies and keeps the roster entry of `identity`.
    #[wasm_bindgen(js_name = addRosterEntry)]
    pub fn add_roster_entry(&mut self, identity: &Identity, bytes: &[u8]) -> Result<(), JsError> {
        self.entries.push(decode_roster_entry(
            &self.verified,
            &identity.0.public_key(),
            bytes,
        )?);
        Ok(())
    }

    /// Returns the id under which `identity` is on the roster, once its entry is loaded.
    #[wasm_bindgen(js_name = findCarrierId)]
    pub fn find_carrier_id(&self, identity: &Identity) -> Option<String> {
        let entry = self.find_entry(&identity.0.public_key())?;
        Some(entry.carrier.id.clone())
    }

    /// Verifies and keeps the curve of `lane`.
    #[wasm_bindgen(js_name = addCurve)]
    pub fn add_curve(&mut self, lane: u32, bytes: &[u8]) -> Result<(), JsError> {
        let curve = decode_curve(self.get_overview()?, LaneIndex(lane), bytes)?;
        self.curves.insert(lane as usize, curve.result);
        Ok(())
    }

    /// Returns the result of every lane, in order.
    #[wasm_bindgen(js_name = listResults, unchecked_return_type = "LaneResultView[]")]
    pub fn list_results(&self) -> Result<JsValue, JsError> {
        let lanes = self
            .verified
            .manifest()
            .lanes
            .iter()
            .zip(&self.get_overview()?.summaries.lanes);
        convert_views(lanes.zip(0..).map(|((lane, result), index)| {
            let position = self
                .counts
                .binary_search_by_key(&LaneIndex(index), |count| count.lane);
            let count = position.ok().map(|position| self.counts[position]);
            LaneResultView {
                status: result.status(),
                bid_count: result.bid_count,
                clearing_step: result.clearing_step,
                clearing_price: result.clearing_step.map(|step| lane.get_price(step)),
                winner_count: count.map(|count| count.awarded),
                unfilled: match result.clearing_step {
                    Some(_) => count.map(|count| count.shortfall),
                    None if result.is_withdrawn => Some(0),
                    None => Some(lane.demand),
                },
                undisclosed: count.map(|count| count.undisclosed),
                is_relisted: count.is_some_and(|count| count.is_relisted),
            }
        }))
    }

    /// Returns the supply at each step of `lane`, which is empty unless its curve is decrypted and
    /// loaded.
    #[wasm_bindgen(js_name = getSupply)]
    pub fn get_supply(&self, lane: usize) -> Vec<u32> {
        let result = match &self.result {
            Some(result) => result.lanes.get(lane),
            None => self.curves.get(&lane),
        };
        result
            .map(|result| result.supply.clone())
            .unwrap_or_default()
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

//! The carrier's declarations and awards.

use tally_client::{
    CarrierAwards, LaneOutcome, OpenedLane, decode_notice, decode_openings, decode_standing,
};
use tally_protocol::encoding::{decode, encode_versioned};
use tally_protocol::{Item, LaneIndex, Price};
use wasm_bindgen::prelude::*;

use crate::book::{Book, split_jobs};
use crate::identity::Identity;
use crate::job::{Job, JobOutput};
use crate::round::Round;
use crate::views::ViewCache;

define_views! {
    /// See [`tally_client::LaneOutcome`].
    pub struct OutcomeView {
        lane: u32,
        /// The prices of the bid's steps. A decoy has none.
        #[serde(skip_serializing_if = "Option::is_none")]
        price: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        clearing_price: Option<Price>,
        #[tsify(type = "OutcomeCode")]
        code: &'static str,
        awarded_units: u8,
        explanation: String,
        /// Whether [`Awards::add_openings`] is needed to check the outcome.
        needs_openings: bool,
    }
}

#[wasm_bindgen(typescript_custom_section)]
const OUTCOME_CODES: &str = r#"
export type OutcomeCode = "awarded" | "lost_draw" | "bid_not_counted" | "bid_unknown"
  | "no_clearing_price" | "above_clearing_price" | "not_claimed" | "claimed" | "can_claim"
  | "invalid_notice" | "withdrawn" | "relisted";
"#;

/// See [`CarrierAwards`].
#[wasm_bindgen]
#[derive(Default)]
pub struct Awards {
    /// The documents of which `opened_lanes` are the content.
    pub(crate) documents: CarrierAwards,
    opened_lanes: Vec<OpenedLane>,
    /// The same with a further document, until its lanes are opened.
    pending_documents: Option<CarrierAwards>,
    views: ViewCache<OutcomeView>,
}

#[wasm_bindgen]
impl Awards {
    /// Starts without documents.
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Verifies the standing of `identity`. It takes effect with [`Self::add_opened_lanes`].
    #[wasm_bindgen(js_name = addStanding)]
    pub fn add_standing(
        &mut self,
        round: &Round,
        identity: &Identity,
        bytes: &[u8],
    ) -> Result<(), JsError> {
        let standing = decode_standing(&round.verified, &identity.0.public_key(), bytes)?;
        self.pending_documents = Some(CarrierAwards {
            standing: Some(standing),
            ..self.documents.clone()
        });
        Ok(())
    }

    /// Verifies the exchange's notice. It takes effect with [`Self::add_opened_lanes`].
    #[wasm_bindgen(js_name = addNotice)]
    pub fn add_notice(&mut self, round: &Round, bytes: &[u8]) -> Result<(), JsError> {
        let standing = self
            .documents
            .standing
            .as_ref()
            .ok_or_else(|| JsError::new("the standing is not loaded"))?;
        self.pending_documents = Some(CarrierAwards {
            notice: Some(decode_notice(&round.verified, standing, bytes)?),
            ..self.documents.clone()
        });
        Ok(())
    }

    /// Returns the jobs that open the lanes of a document that has not taken effect.
    #[wasm_bindgen(js_name = createOpeningJobs, unchecked_return_type = "Uint8Array[]")]
    pub fn create_opening_jobs(
        &self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Vec<JsValue> {
        let lanes = (self.pending_documents.as_ref())
            .map(|documents| documents.list_sealed_lanes(&round.verified, &book.book));
        split_jobs(&lanes.unwrap_or_default(), |lanes| Job::OpenLanes {
            seed: *identity.0.as_seed(),
            lanes,
        })
    }

    /// Takes the outputs of all jobs of [`Self::create_opening_jobs`].
    #[wasm_bindgen(js_name = addOpenedLanes)]
    pub fn add_opened_lanes(&mut self, outputs: Vec<js_sys::Uint8Array>) -> Result<(), JsError> {
        let mut opened_lanes = Vec::new();
        for output in outputs {
            opened_lanes.extend(decode::<Vec<OpenedLane>>(&output.to_vec())?);
        }
        if let Some(documents) = self.pending_documents.take() {
            (self.documents, self.opened_lanes) = (documents, opened_lanes);
        }
        Ok(())
    }

    /// Verifies and adds the exchange's public statement.
    #[wasm_bindgen(js_name = addOpenings)]
    pub fn add_openings(&mut self, round: &Round, bytes: &[u8]) -> Result<(), JsError> {
        let standing = self.documents.standing.as_ref();
        let standing = standing.ok_or_else(|| JsError::new("the standing is not loaded"))?;
        let checkpoint = &standing.checkpoint.statement;
        self.documents.openings = Some(decode_openings(&round.verified, checkpoint, bytes)?);
        Ok(())
    }

    /// See [`CarrierAwards::is_awaiting_notice`].
    #[wasm_bindgen(getter, js_name = isAwaitingNotice)]
    pub fn is_awaiting_notice(&self) -> bool {
        self.documents.is_awaiting_notice()
    }

    /// Whether the notice is loaded, which [`Self::create_proof_job`] requires.
    #[wasm_bindgen(getter, js_name = hasNotice)]
    pub fn has_notice(&self) -> bool {
        self.documents.notice.is_some()
    }

    /// Whether the last [`Self::update_outcomes`] is final.
    #[wasm_bindgen(getter, js_name = isFinal)]
    pub fn is_final(&self) -> bool {
        self.documents.is_final()
    }

    /// Returns the outcome on each of the carrier's lanes, or none before the result. An unchanged one
    /// is its index in the last call's array.
    #[wasm_bindgen(js_name = updateOutcomes, unchecked_return_type = "(OutcomeView | number)[]")]
    pub fn update_outcomes(
        &mut self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Result<JsValue, JsError> {
        let (summaries, manifest) = (round.get_known_summaries(), round.verified.manifest());
        self.documents.public_awards.clone_from(&round.awards);
        let outcomes = self.documents.list_opened_outcomes(
            &round.verified,
            summaries,
            &identity.0,
            &book.book,
            &self.opened_lanes,
        );
        self.views.update_views(outcomes.iter().map(|outcome| {
            let get_price = |step| manifest.lanes[outcome.lane.0 as usize].get_price(step);
            let view = OutcomeView {
                lane: outcome.lane.0,
                price: manifest.lanes[outcome.lane.0 as usize].format_steps(outcome.steps),
                awarded_units: outcome.awarded_units,
                clearing_price: outcome.summary.clearing_step.map(get_price),
                code: outcome.kind.code(),
                needs_openings: outcome.needs_openings(),
                explanation: outcome.explain(manifest.award_rule),
            };
            (view.lane, view)
        }))
    }

    /// Returns what the file of [`Self::export_dispute`] reveals. Show it before exporting.
    #[wasm_bindgen(js_name = describeDispute)]
    pub fn describe_dispute(
        &self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Option<String> {
        let outcome = self.find_disputed(round, identity, book)?;
        Some(outcome.describe_disclosure(&round.verified))
    }

    /// Returns the file for `tally carrier verify --dispute`, about one wrong notice.
    #[wasm_bindgen(js_name = exportDispute)]
    pub fn export_dispute(
        &self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Result<Vec<u8>, JsError> {
        let lane = self
            .find_disputed(round, identity, book)
            .map(|outcome| outcome.lane);
        lane.and_then(|lane| {
            self.documents
                .create_dispute(&round.verified, &identity.0, &book.book, lane)
        })
        .map(|dispute| encode_versioned(&dispute))
        .ok_or_else(|| JsError::new("no notice is wrong"))
    }
}

impl Awards {
    fn find_disputed(
        &self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Option<LaneOutcome> {
        let summaries = round.get_known_summaries();
        let outcomes = self.documents.list_opened_outcomes(
            &round.verified,
            summaries,
            &identity.0,
            &book.book,
            &self.opened_lanes,
        );
        LaneOutcome::select_disputed(&round.verified, &outcomes).copied()
    }
}

#[wasm_bindgen]
impl Book {
    /// Returns the number of bids that [`Self::create_claim_jobs`] would declare.
    #[wasm_bindgen(js_name = countUndeclaredBids)]
    pub fn count_undeclared_bids(&self, round: &Round) -> usize {
        self.book
            .list_undeclared_bids(round.get_known_summaries())
            .len()
    }

    /// Returns the jobs that declare every bid on a cleared lane.
    #[wasm_bindgen(js_name = createClaimJobs, unchecked_return_type = "Uint8Array[]")]
    pub fn create_claim_jobs(
        &self,
        round: &Round,
        identity: &Identity,
    ) -> Result<Vec<JsValue>, JsError> {
        let bids = self.book.list_undeclared_bids(round.get_known_summaries());
        Ok(split_jobs(&bids, |bids| {
            Job::Declare(identity.0.public_key(), bids)
        }))
    }

    /// See [`tally_client::BidBook::list_unconfirmed_lanes`].
    #[wasm_bindgen(js_name = listUnconfirmedLanes)]
    pub fn list_unconfirmed_lanes(&self, round: &Round) -> Vec<u32> {
        let summaries = round.get_known_summaries();
        let lanes = self.book.list_unconfirmed_lanes(summaries);
        lanes.into_iter().map(|lane| lane.0).collect()
    }

    /// See [`tally_client::BidBook::confirm_bid`].
    #[wasm_bindgen(js_name = confirmBid)]
    pub fn confirm_bid(&mut self, lane: u32) {
        self.book.confirm_bid(LaneIndex(lane));
    }

    /// Adds the output of a job of [`Self::create_claim_jobs`] or of a recovery.
    #[wasm_bindgen(js_name = addJobOutput)]
    pub fn add_job_output(&mut self, output: &[u8]) -> Result<(), JsError> {
        match decode(output)? {
            JobOutput::Bids(bids) => {
                for bid in bids {
                    self.book.insert_recovered_bid(bid.decode());
                }
            }
            JobOutput::Claims(claims) => {
                for (lane, bytes) in claims {
                    self.book.insert_claim(&Item {
                        lane,
                        bytes: bytes.into(),
                    })?;
                }
            }
        }
        Ok(())
    }
}

//! Exports a carrier's proof of its awards, and checks one.

use tally_client::{AwardProof, AwardRecord};
use tally_protocol::Price;
use tally_protocol::encoding::{decode_versioned, encode};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::awards::Awards;
use crate::book::Book;
use crate::identity::Identity;
use crate::job::Job;
use crate::network::Network;
use crate::round::Round;

define_views! {
    /// See [`tally_client::ProvenLane`].
    pub struct ProvenLaneView {
        id: String,
        units: u8,
        clearing_price: Price,
        currency: String,
    }

    /// See [`tally_client::ProvenAwards`].
    pub struct ProvenAwardsView {
        round: u64,
        title: String,
        carrier_id: String,
        lanes: Vec<ProvenLaneView>,
    }
}

#[wasm_bindgen]
impl Awards {
    /// Returns the job that writes the file for `tally carrier verify --award`, with every awarded lane.
    #[wasm_bindgen(js_name = createProofJob)]
    pub fn create_proof_job(
        &self,
        round: &Round,
        identity: &Identity,
        book: &Book,
    ) -> Result<Vec<u8>, JsError> {
        let record = AwardRecord::new(round.get_overview()?.clone(), &self.documents);
        let (record, entry) = (record.zip(round.find_entry(&identity.0.public_key())))
            .ok_or_else(|| JsError::new("the notice or the roster entry is not loaded"))?;
        Ok(encode(&Job::ProveAwards {
            seed: *identity.0.as_seed(),
            record: Box::new(record),
            entry: entry.clone(),
            book: book.book.to_bytes().to_vec(),
        }))
    }
}

#[wasm_bindgen]
impl Network {
    /// Checks any carrier's proof of its awards, without a request.
    #[wasm_bindgen(js_name = verifyAwardProof)]
    pub fn verify_award_proof(&self, bytes: &[u8]) -> Result<Ts<ProvenAwardsView>, JsError> {
        let proven = decode_versioned::<AwardProof>(bytes)?.verify(&self.committee)?;
        let lanes = proven.lanes.into_iter().map(|lane| ProvenLaneView {
            id: lane.lane_id,
            units: lane.units,
            clearing_price: lane.clearing_price,
            currency: lane.currency,
        });
        let view = ProvenAwardsView {
            round: proven.round.0,
            title: proven.title,
            carrier_id: proven.carrier.id,
            lanes: lanes.collect(),
        };
        Ok(view.into_ts()?)
    }
}

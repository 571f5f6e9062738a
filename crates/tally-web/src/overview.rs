//! What a [`Watch`] knows, for display.

use tally_protocol::api::Phase;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::operation::Watch;

define_views! {
    /// How far the current round is. One node can report a number that is no safe integer.
    pub struct Progress {
        round: f64,
        phase: Phase,
        /// A Unix time that includes extensions.
        #[serde(skip_serializing_if = "Option::is_none")]
        close_time: Option<f64>,
        /// A Unix time.
        #[serde(skip_serializing_if = "Option::is_none")]
        claim_deadline: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        delay_reason: Option<String>,
        accepted_bid_count: f64,
        refused_count: f64,
        accepted_claim_count: f64,
    }

    /// What the nodes say.
    pub struct Overview {
        /// Whether so few nodes answer that the rest may be out of date.
        is_unavailable: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        progress: Option<Progress>,
        /// The nodes' Unix time minus the page's monotonic time.
        clock_offset_ms: f64,
        /// The nodes that at least half of the answering nodes hear.
        live_nodes: Vec<u8>,
        cancelled_rounds: Vec<u64>,
    }
}

#[wasm_bindgen]
impl Watch {
    /// Returns what is known so far.
    #[wasm_bindgen(js_name = getOverview)]
    pub fn get_overview(&self) -> Result<Ts<Overview>, JsError> {
        let activity = self.machine.get_activity();
        let overview = Overview {
            is_unavailable: self.machine.is_unavailable(),
            progress: self.machine.status().map(|status| Progress {
                round: status.round.0 as f64,
                phase: status.phase,
                close_time: status.close_time.map(|time| time.0 as f64),
                claim_deadline: status.claim_deadline.map(|time| time.0 as f64),
                delay_reason: activity.delay_reason,
                accepted_bid_count: activity.accepted_bid_count as f64,
                refused_count: activity.refused_count as f64,
                accepted_claim_count: activity.accepted_claim_count as f64,
            }),
            clock_offset_ms: self.machine.get_clock_offset_ms() as f64,
            live_nodes: activity.live_nodes.iter().map(|node| node.0).collect(),
            cancelled_rounds: activity
                .cancelled_rounds
                .iter()
                .map(|round| round.0)
                .collect(),
        };
        Ok(overview.into_ts()?)
    }
}

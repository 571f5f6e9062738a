//! What a [`Watch`] knows, for display.

use tally_client::{Availability, Failure};
use tally_protocol::api::{ErrorCode, Phase};
use tally_protocol::{NodeSet, RoundId};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::convert_time;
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
        hold_end_time: Option<f64>,
        /// A Unix time.
        #[serde(skip_serializing_if = "Option::is_none")]
        claim_deadline: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        delay_reason: Option<String>,
        withdrawn_lanes: Vec<u32>,
        /// Whether the following counts are known.
        has_counts: bool,
        accepted_bid_count: f64,
        refused_count: f64,
        accepted_claim_count: f64,
    }

    /// What the nodes say.
    pub struct Overview {
        /// See [`tally_client::Availability`].
        #[tsify(type = r#""connecting" | "available" | "delayed" | "partly_reachable" | "unreachable""#)]
        availability: Availability,
        #[serde(skip_serializing_if = "Option::is_none")]
        progress: Option<Progress>,
        /// The nodes' Unix time minus the page's monotonic time.
        clock_offset_ms: f64,
        ready_nodes: Vec<u8>,
        recovering_nodes: Vec<u8>,
        cancelled_rounds: Vec<f64>,
        possibly_cancelled_rounds: Vec<f64>,
        awarded_rounds: Vec<f64>,
        /// See [`tally_client::Watch::may_be_replaced`].
        may_be_replaced: bool,
        /// The number of nodes whose last answer was a status of another committee.
        other_committee_count: usize,
    }
}

#[wasm_bindgen]
impl Watch {
    /// Returns what is known at `now_ms`.
    #[wasm_bindgen(js_name = getOverview)]
    pub fn get_overview(&self, now_ms: f64) -> Result<Ts<Overview>, JsError> {
        let activity = self.machine.get_activity();
        let outlook = self.machine.get_outlook(convert_time(now_ms));
        let list_ids = |nodes: NodeSet| nodes.iter().map(|node| node.0).collect();
        let list_rounds = |rounds: &[RoundId]| rounds.iter().map(|round| round.0 as f64).collect();
        let is_other = |failure: &&Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::OtherCommittee);
        let overview = Overview {
            availability: outlook.availability,
            progress: outlook.status.map(|status| Progress {
                round: status.round.0 as f64,
                phase: status.phase,
                close_time: status.close_time.map(|time| time.0 as f64),
                hold_end_time: outlook.hold_end_time.map(|time| time.0 as f64),
                claim_deadline: status.claim_deadline.map(|time| time.0 as f64),
                delay_reason: activity.delay_reason,
                withdrawn_lanes: activity.withdrawn_lanes.iter().map(|lane| lane.0).collect(),
                has_counts: self.machine.status().is_some(),
                accepted_bid_count: activity.accepted_bid_count as f64,
                refused_count: activity.refused_count as f64,
                accepted_claim_count: activity.accepted_claim_count as f64,
            }),
            clock_offset_ms: self.machine.get_clock_offset_ms() as f64,
            ready_nodes: list_ids(outlook.ready_nodes),
            recovering_nodes: list_ids(outlook.recovering_nodes),
            cancelled_rounds: list_rounds(&activity.cancelled_rounds),
            possibly_cancelled_rounds: list_rounds(&activity.possibly_cancelled_rounds),
            may_be_replaced: self.machine.may_be_replaced(),
            other_committee_count: self.machine.failures().values().filter(is_other).count(),
            awarded_rounds: list_rounds(&activity.awarded_rounds),
        };
        Ok(overview.into_ts()?)
    }
}

//! The pinned committee, and what the page has learnt about its nodes.

use rand_core::Rng;
use tally_client::{Call, MAX_DOCUMENT_SIZE, NodeHealth, Request, Response, decode_round};
use tally_protocol::{Committee, NodeId, RoundId};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::overview::{Overview, StatusTable};
use crate::request::{HttpRequest, HttpResponse, get_url};
use crate::round::{DocumentKind, Round};
use crate::{convert_time, create_rng};

define_views! {
    /// One firm's node.
    pub struct NodeView {
        id: u8,
        name: String,
    }

    /// The committee's constants.
    pub struct CommitteeView {
        fingerprint: String,
        threshold: usize,
        weak_quorum: usize,
        first_round: u64,
        max_document_size: usize,
        nodes: Vec<NodeView>,
    }
}

/// The committee and the state of its nodes.
#[wasm_bindgen]
pub struct Network {
    pub(crate) committee: Committee,
    pub(crate) health: NodeHealth,
    statuses: StatusTable,
}

#[wasm_bindgen]
impl Network {
    /// Checks the text of a committee file.
    #[wasm_bindgen(constructor)]
    pub fn new(committee_text: &str) -> Result<Self, JsError> {
        let committee = Committee::from_toml(committee_text)?;
        Ok(Self {
            health: NodeHealth::new(&committee, create_rng().next_u64()),
            statuses: StatusTable::new(&committee),
            committee,
        })
    }

    /// Returns the committee's constants.
    pub fn describe(&self) -> Result<Ts<CommitteeView>, JsError> {
        let file = self.committee.file();
        let nodes = file.members.iter().zip(1..).map(|(member, id)| NodeView {
            id,
            name: member.name.clone(),
        });
        let view = CommitteeView {
            fingerprint: self.committee.id().to_string(),
            threshold: file.threshold,
            weak_quorum: self.committee.weak_quorum(),
            first_round: file.first_round.0,
            max_document_size: MAX_DOCUMENT_SIZE,
            nodes: nodes.collect(),
        };
        Ok(view.into_ts()?)
    }

    /// Returns a request for the status of `node`.
    #[wasm_bindgen(js_name = createProbe)]
    pub fn create_probe(&self, node: u8, now_ms: f64) -> Result<HttpRequest, JsError> {
        let request = Request {
            node: NodeId(node),
            call: Call::Status,
            sent_at: convert_time(now_ms),
        };
        HttpRequest::new(&self.committee, request)
    }

    /// Records how a request ended. Call it for probes and for the requests of deliveries.
    #[wasm_bindgen(js_name = handleResponse)]
    pub fn handle_response(&mut self, now_ms: f64, request: &HttpRequest, response: &HttpResponse) {
        let (now, request) = (convert_time(now_ms), &request.request);
        self.health.handle_response(now, request, &response.0);
        if let Response::Status(status) = &response.0 {
            self.statuses
                .add_status(request.node, request.sent_at, now, status);
        }
    }

    /// Combines the statuses received so far.
    #[wasm_bindgen(js_name = getOverview)]
    pub fn get_overview(&self, now_ms: f64) -> Result<Ts<Overview>, JsError> {
        Ok(self.statuses.get_overview(convert_time(now_ms)).into_ts()?)
    }

    /// Returns all nodes, the most suitable for a download first.
    #[wasm_bindgen(js_name = rankNodes)]
    pub fn rank_nodes(&self, now_ms: f64) -> Vec<u8> {
        self.health
            .rank_nodes(convert_time(now_ms))
            .iter()
            .map(|node| node.0)
            .collect()
    }

    /// Returns where `node` serves a document of `round`.
    #[wasm_bindgen(js_name = getDocumentUrl)]
    pub fn get_document_url(
        &self,
        node: u8,
        round: f64,
        kind: Ts<DocumentKind>,
    ) -> Result<String, JsError> {
        let suffix = match kind.to_rust()? {
            DocumentKind::Round => "",
            DocumentKind::Result => "/result",
            DocumentKind::Claims => "/claims",
        };
        get_url(
            &self.committee,
            NodeId(node),
            &format!("/v1/rounds/{round}{suffix}"),
        )
    }

    /// Verifies that the committee certified `bytes` as the manifest and keys of `round`.
    #[wasm_bindgen(js_name = decodeRound)]
    pub fn decode_round(&self, round: f64, bytes: &[u8]) -> Result<Round, JsError> {
        Ok(Round::new(decode_round(
            &self.committee,
            RoundId(round as u64),
            bytes,
        )?))
    }
}

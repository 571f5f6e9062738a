//! Follows the successions that the pinned committee has certified.

use tally_client::{Document, Response};
use tally_protocol::Committee;
use wasm_bindgen::prelude::*;

use crate::network::Network;
use crate::operation::Download;

/// The pinned committee, and the successors that are verified so far.
#[wasm_bindgen]
pub struct Chain {
    pinned: Committee,
    /// The part that the user has confirmed, or that needed no confirmation.
    accepted: Committee,
    latest: Committee,
    fork: Option<String>,
}

#[wasm_bindgen]
impl Chain {
    /// Checks the text of the pinned committee file.
    #[wasm_bindgen(constructor)]
    pub fn new(pinned_text: &str) -> Result<Self, JsError> {
        let pinned = Committee::from_toml(pinned_text)?;
        Ok(Self {
            accepted: pinned.clone(),
            latest: pinned.clone(),
            pinned,
            fork: None,
        })
    }

    /// Adds the certified successors in the untrusted committee file `text`, or records a fork.
    #[wasm_bindgen(js_name = addSuccessors)]
    pub fn add_successors(&mut self, text: &str) -> Result<(), JsError> {
        match self.latest.adopt_successors(&Committee::from_toml(text)?) {
            Ok(latest) => self.latest = latest,
            Err(error) => self.fork = Some(error.to_string()),
        }
        Ok(())
    }

    /// Accepts the latest committee.
    #[wasm_bindgen(js_name = acceptLatest)]
    pub fn accept_latest(&mut self) {
        self.accepted = self.latest.clone();
    }

    /// The committee file of the latest committee.
    #[wasm_bindgen(getter)]
    pub fn text(&self) -> String {
        self.latest.to_toml()
    }

    /// The fingerprint of the latest committee.
    #[wasm_bindgen(getter)]
    pub fn fingerprint(&self) -> String {
        self.latest.id().to_string()
    }

    /// The description of two conflicting successors, if there are any.
    #[wasm_bindgen(getter)]
    pub fn fork(&self) -> Option<String> {
        self.fork.clone()
    }

    /// See [`Committee::list_trust_changes`].
    #[wasm_bindgen(js_name = listTrustChanges)]
    pub fn list_trust_changes(&self) -> Vec<String> {
        self.latest.list_trust_changes(&self.accepted)
    }

    /// Returns how many nodes of the latest committee have an address of the pinned one. The page's
    /// Content Security Policy allows those.
    #[wasm_bindgen(js_name = countReachableNodes)]
    pub fn count_reachable_nodes(&self) -> usize {
        let pinned = &self.pinned.file().members;
        (self.latest.file().members.iter())
            .filter(|member| pinned.iter().any(|other| other.api_url == member.api_url))
            .count()
    }
}

impl Network {
    pub(crate) fn observe_response(&self, response: &Response) {
        if matches!(response, Response::Status(status) if status.committee != *self.committee.id())
        {
            self.has_seen_other_committee.set(true);
        }
    }
}

#[wasm_bindgen]
impl Network {
    /// Returns whether a status has named another committee since the last call.
    #[wasm_bindgen(js_name = takeOtherCommitteeReport)]
    pub fn take_other_committee_report(&self) -> bool {
        self.has_seen_other_committee.take()
    }

    /// Starts to download a node's chain.
    #[wasm_bindgen(js_name = createChainDownload)]
    pub fn create_chain_download(&self, now_ms: f64) -> Download {
        Download::from_document(Document::for_chain(&self.committee), now_ms)
    }
}

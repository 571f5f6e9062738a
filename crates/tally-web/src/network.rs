//! The pinned committee, and what the page has learnt about its nodes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tally_client::{NodeHealth, Router, decode_ending, decode_round};
use tally_protocol::encoding::hash;
use tally_protocol::{Committee, ItemId, LaneIndex, PublicKey, RoundEnding, RoundId};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::convert_time;
use crate::request::HttpRequest;
use crate::round::Round;

/// The items of one transfer.
pub(crate) type ItemIds = BTreeMap<LaneIndex, ItemId>;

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
        /// That of the earliest committee in the chain.
        first_round: u64,
        nodes: Vec<NodeView>,
    }

    /// How a round ended. A cancelled one has `close_time` only if it was extended.
    pub struct EndingView {
        /// A Unix time that includes extensions.
        #[serde(skip_serializing_if = "Option::is_none")]
        close_time: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        cancellation_reason: Option<String>,
        /// The sentence that says how it was cancelled or voided, and who may know its result.
        #[serde(skip_serializing_if = "Option::is_none")]
        cancellation_text: Option<String>,
    }
}

/// The committee and the state of its nodes.
#[wasm_bindgen]
pub struct Network {
    pub(crate) committee: Committee,
    pub(crate) health: NodeHealth,
    pub(crate) router: RefCell<Router>,
    /// Selects the page's shard: the carrier's key, or else random bytes.
    pub(crate) home_key: Cell<PublicKey>,
    pub(crate) has_seen_other_committee: Cell<bool>,
    transfers: RefCell<Vec<Weak<ItemIds>>>,
}

impl Network {
    /// Counts `item_ids` as in a transfer until the returned value is dropped.
    pub(crate) fn register_transfer(&self, item_ids: ItemIds) -> Rc<ItemIds> {
        let (item_ids, mut transfers) = (Rc::new(item_ids), self.transfers.borrow_mut());
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers.push(Rc::downgrade(&item_ids));
        item_ids
    }

    pub(crate) fn is_in_transfer(&self, lane: LaneIndex, id: ItemId) -> bool {
        (self.transfers.borrow().iter())
            .filter_map(Weak::upgrade)
            .any(|item_ids| item_ids.get(&lane) == Some(&id))
    }
}

#[wasm_bindgen]
impl Network {
    /// Checks the text of a committee file. `seed` determines which nodes the page prefers.
    #[wasm_bindgen(constructor)]
    pub fn new(committee_text: &str, seed: u32) -> Result<Self, JsError> {
        let committee = Committee::from_toml(committee_text)?;
        Ok(Self {
            health: NodeHealth::new(&committee, seed.into()),
            router: RefCell::new(Router::new(&committee)),
            home_key: Cell::new(PublicKey(hash("tally v5 page seed", &seed).0)),
            has_seen_other_committee: Cell::default(),
            transfers: RefCell::default(),
            committee,
        })
    }

    /// Records the `Retry-After` header of the response to `request`.
    #[wasm_bindgen(js_name = handleRetryAfter)]
    pub fn handle_retry_after(&self, now_ms: f64, request: &HttpRequest, header: &str) {
        (self.health).handle_retry_after(convert_time(now_ms), &request.request, header);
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
            first_round: self.committee.get_earliest_round().0,
            nodes: nodes.collect(),
        };
        Ok(view.into_ts()?)
    }

    /// Returns the fingerprint of the committee that runs `round`. It names what is stored about the
    /// round, which therefore also opens in the page of a later committee.
    #[wasm_bindgen(js_name = getRoundFingerprint)]
    pub fn get_round_fingerprint(&self, round: f64) -> String {
        let committee = self.committee.get_round_committee(RoundId(round as u64));
        committee.id().to_string()
    }

    /// Verifies that `bytes` show how `round` ended.
    #[wasm_bindgen(js_name = decodeEnding)]
    pub fn decode_ending(&self, round: f64, bytes: &[u8]) -> Result<Ts<EndingView>, JsError> {
        let (close_time, cancellation) =
            match decode_ending(&self.committee, RoundId(round as u64), bytes)? {
                RoundEnding::Completed { close_time } => (Some(close_time), None),
                RoundEnding::Cancelled {
                    cancellation,
                    extended_close_time,
                } => (extended_close_time, Some(cancellation)),
            };
        Ok(EndingView {
            close_time: close_time.map(|time| time.0 as f64),
            cancellation_text: (cancellation.as_ref())
                .map(|cancellation| format!("The round {}.", cancellation.describe())),
            cancellation_reason: cancellation.map(|cancellation| cancellation.reason),
        }
        .into_ts()?)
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

//! The carrier's saved bids and claims of one round.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tally_client::{BidBook, SavedItem, SavedLane};
use tally_protocol::api::ItemStatus;
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{ItemKind, LaneIndex, UnitSteps};
use tally_sheets::{Format, write_receipts};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::identity::Identity;
use crate::job::{Job, JobOutput};
use crate::network::Network;
use crate::offer::OfferView;
use crate::operation::Transfer;
use crate::round::Round;
use crate::views::ViewCache;

/// Small enough to spread 20 bids over several workers, and to report progress often.
const ITEMS_PER_JOB: usize = 8;

define_views! {
    /// Why an item is refused.
    pub struct RefusalView {
        code: &'static str,
        description: &'static str,
        remedy: &'static str,
    }

    /// The state of a bid or claim.
    pub struct ItemView {
        is_sent: bool,
        status: ItemStatus,
        #[serde(skip_serializing_if = "Option::is_none")]
        refusal: Option<RefusalView>,
    }

    /// The outcome of loading a file of saved bids.
    pub struct MergeView {
        sentences: Vec<String>,
        /// Whether the file has a bid that may still count and was not taken.
        has_conflict: bool,
    }

    /// A lane with a saved bid.
    pub struct SavedLaneView {
        lane: u32,
        /// The prices of the bid's steps. A decoy has none.
        #[serde(skip_serializing_if = "Option::is_none")]
        price: Option<String>,
        /// Whether the lane takes no other bid.
        is_final: bool,
        /// See [`SavedLane::is_unconfirmed`].
        is_unconfirmed: bool,
        bid: ItemView,
        #[serde(skip_serializing_if = "Option::is_none")]
        claim: Option<ItemView>,
    }
}

/// What is submitted.
#[derive(Clone, Copy, Debug, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Bids.
    Bid,
    /// Award claims.
    Claim,
}

fn convert_kind(kind: Ts<Kind>) -> Result<ItemKind, JsError> {
    Ok(match kind.to_rust()? {
        Kind::Bid => ItemKind::Bid,
        Kind::Claim => ItemKind::Claim,
    })
}

fn describe_item(item: &SavedItem) -> ItemView {
    ItemView {
        is_sent: item.is_sent(),
        status: item.verdict().status(),
        refusal: item.verdict().reason().map(|reason| RefusalView {
            code: reason.code(),
            description: reason.description(),
            remedy: reason.remedy(),
        }),
    }
}

fn convert_offers(offers: Vec<Ts<OfferView>>) -> Result<Vec<(LaneIndex, UnitSteps)>, JsError> {
    let offers = offers.into_iter().map(|offer| offer.to_rust());
    offers.map(|offer| offer?.get_choice()).collect()
}

pub(crate) fn split_jobs<T: Clone>(
    inputs: &[T],
    create_job: impl Fn(Vec<T>) -> Job,
) -> Vec<JsValue> {
    let jobs = inputs
        .chunks(ITEMS_PER_JOB)
        .map(|chunk| encode(&create_job(chunk.to_vec())));
    jobs.map(|job| job.into_boxed_slice().into()).collect()
}

/// A [`BidBook`]. Its bytes are the file that `tally carrier` keeps for a round.
#[wasm_bindgen]
pub struct Book {
    pub(crate) book: BidBook,
    views: ViewCache<SavedLaneView>,
}

#[wasm_bindgen]
impl Book {
    /// Returns a book without bids.
    #[wasm_bindgen(constructor)]
    pub fn new(round: &Round, identity: &Identity) -> Self {
        Self {
            book: BidBook::new(&round.verified, identity.0.public_key()),
            views: ViewCache::default(),
        }
    }

    /// Replaces the content by the `bytes` that this browser has saved, whose verdicts it has verified,
    /// or without them by no bids.
    pub fn restore(
        &mut self,
        round: &Round,
        identity: &Identity,
        bytes: Option<Vec<u8>>,
    ) -> Result<(), JsError> {
        let (round, carrier) = (&round.verified, identity.0.public_key());
        self.book = BidBook::new(round, carrier);
        if let Some(bytes) = bytes {
            self.book = BidBook::from_bytes(round, &carrier, &bytes)?;
        }
        Ok(())
    }

    /// See [`BidBook::merge`].
    pub fn merge(&mut self, round: &Round, bytes: &[u8]) -> Result<Ts<MergeView>, JsError> {
        let report = self.book.merge(&round.verified, bytes)?;
        let view = MergeView {
            sentences: report.describe(&round.verified),
            has_conflict: !(report.undecided.is_empty() && report.kept_unsent.is_empty()),
        };
        Ok(view.into_ts()?)
    }

    /// Returns the bytes to save. They reveal the prices.
    pub fn encode(&self) -> js_sys::Uint8Array {
        self.book.to_bytes()[..].into()
    }

    /// Returns the CSV file that `tally carrier status --output` writes. It has no prices.
    #[wasm_bindgen(js_name = exportReceipts)]
    pub fn export_receipts(&self, round: &Round) -> Result<Vec<u8>, JsError> {
        Ok(write_receipts(
            Format::Csv,
            &self.book.list_receipt_rows(&round.verified),
        )?)
    }

    /// Returns every lane with a bid, in order. An unchanged one is its index in the last call's array.
    #[wasm_bindgen(js_name = updateLanes, unchecked_return_type = "(SavedLaneView | number)[]")]
    pub fn update_lanes(&mut self, round: &Round) -> Result<JsValue, JsError> {
        let describe_lane = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let terms = round.verified.manifest().get_lane(lane)?;
            Some(SavedLaneView {
                lane: lane.0,
                price: terms.format_steps(saved.steps()),
                is_final: saved.is_final(),
                is_unconfirmed: saved.is_unconfirmed(),
                bid: describe_item(saved.bid()),
                claim: saved.get_item(ItemKind::Claim).map(describe_item),
            })
        };
        let views = self.book.lanes().iter().filter_map(describe_lane);
        self.views.update_views(views.map(|view| (view.lane, view)))
    }

    /// Returns the jobs that encrypt those of `offers` that the book does not have yet.
    #[wasm_bindgen(js_name = createBidJobs, unchecked_return_type = "Uint8Array[]")]
    pub fn create_bid_jobs(
        &self,
        identity: &Identity,
        offers: Vec<Ts<OfferView>>,
    ) -> Result<Vec<JsValue>, JsError> {
        let steps = self.book.list_missing_bids(&convert_offers(offers)?)?;
        Ok(split_jobs(&steps, |steps| Job::EncryptBids {
            seed: *identity.0.as_seed(),
            steps,
        }))
    }

    /// See [`BidBook::replace_unsent_bids`]. `outputs` are those of [`Self::create_bid_jobs`].
    #[wasm_bindgen(js_name = replaceUnsentBids)]
    pub fn replace_unsent_bids(
        &mut self,
        offers: Vec<Ts<OfferView>>,
        outputs: Vec<js_sys::Uint8Array>,
    ) -> Result<(), JsError> {
        let mut bids = Vec::new();
        for output in outputs {
            let JobOutput::Bids(encoded_bids) = decode(&output.to_vec())? else {
                return Err(JsError::new("the job's output has no bids"));
            };
            for bid in encoded_bids {
                bids.push(bid.decode());
            }
        }
        self.book
            .replace_unsent_bids(&convert_offers(offers)?, bids)?;
        Ok(())
    }

    /// Returns the transfer of the sent items without a verdict. With `should_send_unsent`, it
    /// first marks the unsent items as sent. **Save the book before polling the transfer.**
    /// It omits the items of transfers that have not been freed, and the sent items on
    /// `other_tab_lanes`, since copies would share the uplink.
    #[wasm_bindgen(js_name = releaseTransfer)]
    #[expect(
        clippy::too_many_arguments,
        reason = "the bindings cannot group references"
    )]
    pub fn release_transfer(
        &mut self,
        network: &Network,
        round: &Round,
        identity: &Identity,
        kind: Ts<Kind>,
        should_send_unsent: bool,
        other_tab_lanes: &[u32],
        now_ms: f64,
    ) -> Result<Transfer, JsError> {
        let kind = convert_kind(kind)?;
        let (book, verified) = (&self.book, &round.verified);
        let other_tab_lanes = BTreeSet::from_iter(other_tab_lanes);
        let (mut item_ids, mut is_resent) = (BTreeMap::new(), false);
        for (&lane, saved) in book.lanes() {
            if let Some(item) = saved.get_item(kind)
                && item.verdict().status() == ItemStatus::Unknown
                && (item.is_sent() || should_send_unsent)
                && !(item.is_sent() && other_tab_lanes.contains(&lane.0))
                && let Some(id) = book.get_item_id(verified, kind, lane)
                && !network.is_in_transfer(lane, id)
            {
                item_ids.insert(lane, id);
                is_resent |= item.is_sent();
            }
        }
        let is_selected = |lane, _: &_| item_ids.contains_key(&lane);
        let submissions =
            (self.book).sign_undecided_items(verified, &identity.0, kind, is_selected)?;
        let mut transfer = Transfer::new(network, kind, submissions, item_ids, now_ms);
        transfer.machine.set_shard(verified);
        if let Some(entry) = round.find_entry(&identity.0.public_key()) {
            transfer.machine.set_carrier_index(entry.index);
        }
        if is_resent {
            transfer.machine.mark_resent();
        }
        Ok(transfer)
    }

    /// Records the new verdicts of `transfer`, and returns whether there were any.
    #[wasm_bindgen(js_name = recordVerdicts)]
    pub fn record_verdicts(&mut self, round: &Round, transfer: &mut Transfer) -> bool {
        let mut has_changed = false;
        for (_, _, report) in transfer.machine.take_verdicts() {
            let saved = self
                .book
                .lanes()
                .get(&report.lane)
                .and_then(|saved| saved.get_item(transfer.kind));
            if report.verdict.status() != ItemStatus::Unknown
                && saved.is_some_and(|item| item.verdict().status() == ItemStatus::Unknown)
            {
                self.book
                    .record_verdict(&round.verified, transfer.kind, report);
                has_changed = true;
            }
        }
        has_changed
    }
}

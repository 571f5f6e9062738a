//! The carrier's saved bids and claims of one round.

use serde::Deserialize;
use tally_client::{BidBook, BidPlan, BookError, SavedItem, SavedLane};
use tally_protocol::api::{ItemStatus, encode_base64};
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{Item, ItemKind, LaneIndex, Price, PublicKey};
use tally_sheets::{Format, Offer, ReceiptRow, write_receipts};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::convert_views;
use crate::delivery::Delivery;
use crate::identity::Identity;
use crate::job::{EncodedBid, Job, JobOutput};
use crate::network::Network;
use crate::offer::OfferView;
use crate::round::Round;

/// Small enough to spread 20 bids over several workers, and to report progress often.
const ITEMS_PER_JOB: usize = 8;

/// From this many bids on, each of 8 workers encrypts enough to repay its own fixed-base tables
/// (journal/browser-page.md).
const TABLE_THRESHOLD: usize = 160;

const KINDS: [ItemKind; 2] = [ItemKind::Bid, ItemKind::Claim];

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

    /// A lane on which the bid says yes at the clearing price.
    pub struct ClaimOption {
        clearing_price: Price,
        reveals_price: bool,
        /// Whether the carrier has won, once the awards are drawn.
        #[serde(skip_serializing_if = "Option::is_none")]
        is_awarded: Option<bool>,
    }

    /// A lane with a saved bid.
    pub struct SavedLaneView {
        lane: u32,
        /// The price of the bid's step. A decoy has none.
        #[serde(skip_serializing_if = "Option::is_none")]
        price: Option<Price>,
        /// Whether the lane takes no other bid.
        is_final: bool,
        bid: ItemView,
        #[serde(skip_serializing_if = "Option::is_none")]
        claim_option: Option<ClaimOption>,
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

fn split_jobs<T: Clone>(inputs: &[T], create_job: impl Fn(Vec<T>) -> Job) -> Vec<JsValue> {
    let jobs = inputs
        .chunks(ITEMS_PER_JOB)
        .map(|chunk| encode(&create_job(chunk.to_vec())));
    jobs.map(|job| job.into_boxed_slice().into()).collect()
}

/// A [`BidBook`]. Its bytes are the file that `tally carrier` keeps for a round.
#[wasm_bindgen]
pub struct Book {
    book: BidBook,
    carrier: PublicKey,
}

#[wasm_bindgen]
impl Book {
    /// Returns a book without bids.
    #[wasm_bindgen(constructor)]
    pub fn new(round: &Round, identity: &Identity) -> Self {
        let carrier = identity.0.public_key();
        Self {
            book: BidBook::new(&round.verified, carrier),
            carrier,
        }
    }

    /// Replaces the content with that of a saved book, after verifying each of its verdicts. The
    /// saved book must have every item that this one has sent, so that no secret is lost.
    pub fn restore(&mut self, round: &Round, bytes: &[u8]) -> Result<(), JsError> {
        let restored = BidBook::from_bytes(&round.verified, &self.carrier, bytes)?;
        let fail = |lane, message: &dyn std::fmt::Display| {
            Err(JsError::new(&format!(
                "lane {:?}: {message}",
                round.get_lane(lane)?.id
            )))
        };
        for kind in KINDS {
            for &lane in restored.lanes().keys() {
                if let Err(error) = restored.verify_verdict(&round.verified, kind, lane) {
                    return fail(lane, &error);
                }
            }
            for &lane in self.book.lanes().keys() {
                let get_sent_id = |book: &BidBook| {
                    book.lanes()
                        .get(&lane)?
                        .get_item(kind)
                        .filter(|item| item.is_sent())?;
                    book.get_item_id(&round.verified, kind, lane)
                };
                if get_sent_id(&self.book).is_some_and(|id| get_sent_id(&restored) != Some(id)) {
                    return fail(
                        lane,
                        &"the file lacks what this browser has sent, so it is not restored",
                    );
                }
            }
        }
        self.book = restored;
        Ok(())
    }

    /// Returns the bytes to save. They reveal the prices.
    pub fn encode(&self) -> Vec<u8> {
        self.book.to_bytes().to_vec()
    }

    /// Returns the CSV file that `tally carrier status --output` writes. It has no prices.
    #[wasm_bindgen(js_name = exportReceipts)]
    pub fn export_receipts(&self, round: &Round) -> Result<Vec<u8>, JsError> {
        let create_row = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let verdict = saved.bid().verdict();
            Some(ReceiptRow {
                lane_id: &round.verified.manifest().get_lane(lane)?.id,
                status: saved.bid().status_code(),
                reason: verdict.reason(),
                bid_id: self
                    .book
                    .get_item_id(&round.verified, ItemKind::Bid, lane)?,
                receipt: verdict.receipt().map(encode_base64),
            })
        };
        Ok(write_receipts(
            Format::Csv,
            self.book.lanes().iter().filter_map(create_row),
        )?)
    }

    /// Returns every lane with a bid, in order.
    #[wasm_bindgen(js_name = listLanes)]
    pub fn list_lanes(&self, round: &Round) -> Result<Vec<Ts<SavedLaneView>>, JsError> {
        let previews = round
            .result
            .as_ref()
            .map(|result| self.book.preview_claims(result))
            .unwrap_or_default();
        let carrier_index = round.verified.find_carrier(&self.carrier);
        let describe_lane = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let terms = round.verified.manifest().get_lane(lane)?;
            let preview = previews
                .binary_search_by_key(&lane, |preview| preview.lane)
                .ok()
                .map(|index| previews[index]);
            Some(SavedLaneView {
                lane: lane.0,
                price: saved.step().map(|step| terms.get_price(step)),
                // No grid has this step, so the plan is a conflict exactly if the bid is final.
                is_final: matches!(
                    self.book.plan_bid(lane, Some(u16::MAX)),
                    BidPlan::Conflict(_)
                ),
                bid: describe_item(saved.bid()),
                claim_option: preview.map(|preview| ClaimOption {
                    clearing_price: terms.get_price(preview.clearing_step),
                    reveals_price: preview.reveals_price(),
                    is_awarded: round.find_award(lane).map(|award| {
                        carrier_index.is_some_and(|index| award.winners.contains(&index))
                    }),
                }),
                claim: saved.get_item(ItemKind::Claim).map(describe_item),
            })
        };
        convert_views(self.book.lanes().iter().filter_map(describe_lane))
    }

    /// Returns the jobs that encrypt those of `offers` that the book does not have yet.
    #[wasm_bindgen(js_name = createBidJobs, unchecked_return_type = "Uint8Array[]")]
    pub fn create_bid_jobs(
        &self,
        identity: &Identity,
        offers: Vec<Ts<OfferView>>,
    ) -> Result<Vec<JsValue>, JsError> {
        let mut steps = Vec::new();
        for offer in offers {
            let Offer { lane, step, .. } = offer.to_rust()?.into();
            match self.book.plan_bid(lane, step) {
                BidPlan::Encrypt => steps.push((lane, step)),
                BidPlan::Keep => {}
                BidPlan::Conflict(_) => return Err(BookError::AlreadySent(lane).into()),
            }
        }
        let should_build_tables = steps.len() >= TABLE_THRESHOLD;
        Ok(split_jobs(&steps, |steps| Job::EncryptBids {
            seed: *identity.0.as_seed(),
            steps,
            should_build_tables,
        }))
    }

    /// Returns the jobs that prove the claims on those of `lanes` that have none yet.
    #[wasm_bindgen(js_name = createClaimJobs, unchecked_return_type = "Uint8Array[]")]
    pub fn create_claim_jobs(&self, lanes: &[u32]) -> Result<Vec<JsValue>, JsError> {
        let mut bids = Vec::new();
        for &lane in lanes {
            bids.extend(
                self.book
                    .get_unclaimed_bid(LaneIndex(lane))?
                    .as_ref()
                    .map(EncodedBid::new),
            );
        }
        Ok(split_jobs(&bids, |bids| {
            Job::ProveClaims(self.carrier, bids)
        }))
    }

    /// Adds the bids or claims that a job has produced.
    #[wasm_bindgen(js_name = addJobOutput)]
    pub fn add_job_output(&mut self, output: &[u8]) -> Result<(), JsError> {
        match decode(output)? {
            JobOutput::Bids(bids) => bids
                .into_iter()
                .try_for_each(|bid| Ok(self.book.insert_bid(bid.decode()?)?)),
            JobOutput::Claims(claims) => claims.into_iter().try_for_each(|(lane, bytes)| {
                Ok(self.book.insert_claim(&Item {
                    lane,
                    bytes: bytes.into(),
                })?)
            }),
        }
    }

    /// Removes the bids that were never sent.
    #[wasm_bindgen(js_name = removeUnsentBids)]
    pub fn remove_unsent_bids(&mut self) {
        self.book.remove_unsent_bids(|_| false);
    }

    /// Marks the items without a verdict as sent, and returns their deliveries.
    /// **Save the book before polling them.**
    #[wasm_bindgen(js_name = releaseDeliveries)]
    pub fn release_deliveries(
        &mut self,
        network: &Network,
        round: &Round,
        identity: &Identity,
        kind: Ts<Kind>,
        now_ms: f64,
    ) -> Result<Vec<Delivery>, JsError> {
        let kind = convert_kind(kind)?;
        let submissions = self
            .book
            .release_submissions(&round.verified, &identity.0, kind)?;
        Ok(submissions
            .into_iter()
            .map(|submission| Delivery::new(network, submission, now_ms))
            .collect())
    }

    /// Records the new verdicts of `delivery`, and returns whether there were any.
    #[wasm_bindgen(js_name = recordVerdicts)]
    pub fn record_verdicts(&mut self, round: &Round, delivery: &Delivery) -> bool {
        let mut has_changed = false;
        for report in delivery.machine.items() {
            let saved = self
                .book
                .lanes()
                .get(&report.lane)
                .and_then(|saved| saved.get_item(delivery.kind));
            if report.verdict.status() != ItemStatus::Unknown
                && saved.is_some_and(|item| item.verdict().status() == ItemStatus::Unknown)
            {
                self.book
                    .record_verdict(&round.verified, delivery.kind, report);
                has_changed = true;
            }
        }
        has_changed
    }
}

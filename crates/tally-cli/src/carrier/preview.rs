//! What a sheet would bid, with the terms of each lane.

use std::collections::BTreeMap;

use serde::Serialize;
use tally_client::BidPlan;
use tally_protocol::{Lane, Price, PriceTier, RoundId, Timestamp};
use tally_sheets::{DECOY, Offer, group_offers};

use super::progress::{describe_close, get_close_time};
use super::session::{Carrier, Session};
use crate::output::format_lane_table;

#[derive(Serialize)]
struct PreviewRow<'a> {
    #[serde(skip)]
    lane: &'a Lane,
    lane_id: &'a str,
    origin: &'a str,
    destination: &'a str,
    currency: &'a str,
    details: BTreeMap<&'a String, &'a String>,
    entered_price: Option<Price>,
    bid_price: Option<Price>,
    step: Option<u16>,
    /// A lane with `max_units` has a row for each of its prices.
    units: u8,
    is_sent: bool,
    is_hidden: bool,
}

#[derive(Serialize)]
pub struct Preview<'a> {
    round: RoundId,
    close_time: Timestamp,
    bids: Vec<PreviewRow<'a>>,
}

impl<'a> Preview<'a> {
    pub fn new(session: &'a Session, carrier: &Carrier, offers: &[Offer]) -> Self {
        let detail_names = &session.round.manifest().detail_names;
        let steps = BTreeMap::from_iter(group_offers(offers));
        let create_row = |offer: &Offer| {
            let lane = session.get_lane(offer.lane);
            let is_kept = carrier.book.plan_bid(offer.lane, steps[&offer.lane]) == BidPlan::Keep;
            PreviewRow {
                lane,
                lane_id: &lane.id,
                origin: &lane.origin,
                destination: &lane.destination,
                currency: &lane.currency,
                details: detail_names.iter().zip(&lane.details).collect(),
                entered_price: offer.price,
                bid_price: offer.step.map(|step| lane.get_price(step)),
                step: offer.step,
                units: offer.step.map_or(0, |_| offer.units),
                is_sent: is_kept && carrier.book.lanes()[&offer.lane].bid().is_sent(),
                is_hidden: offer.is_hidden,
            }
        };
        Self {
            round: session.round.id(),
            close_time: get_close_time(session),
            bids: offers.iter().map(create_row).collect(),
        }
    }

    pub fn has_unsent_bids(&self) -> bool {
        self.bids.iter().any(|row| !row.is_sent)
    }

    pub fn format_text(&self, session: &Session) -> String {
        let is_rounded = |row: &PreviewRow| row.entered_price != row.bid_price;
        let rows = self.bids.iter().map(|row| {
            let notes = [
                row.is_hidden.then_some("HIDDEN in the sheet"),
                row.is_sent.then_some("already sent"),
                (!row.is_sent && is_rounded(row)).then_some("rounded up"),
            ];
            let [entered, bid] = [row.entered_price, row.bid_price].map(|price| {
                let tier = price.map(|price| PriceTier {
                    price,
                    units: row.units,
                });
                (row.lane.format_tiers(tier.as_slice())).unwrap_or_else(|| DECOY.to_owned())
            });
            (
                row.lane,
                [
                    entered,
                    bid,
                    Vec::from_iter(notes.into_iter().flatten()).join(", "),
                ],
            )
        });
        format!(
            "{}\nBids in {}: {}, of which {} rounded up to the grid.\n{}\n{}",
            format_lane_table(session.round.manifest(), ["entered", "bid", ""], rows),
            session.describe_round(),
            self.bids.len(),
            self.bids.iter().filter(|row| is_rounded(row)).count(),
            session.round.manifest().describe_disclosure(),
            describe_close(session)
        )
    }
}

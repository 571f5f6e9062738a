//! Replaces and reads a carrier's bids for the API.

use std::collections::HashMap;

use anyhow::{anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tally_protocol::api::Phase;
use tally_protocol::{ItemKind, LaneIndex, Manifest, Price, Timestamp};
use tally_sheets::{DECOY, DecimalSeparator, Offer, check_units, group_offers, parse_offer};
use utoipa::ToSchema;

use super::Service;
use super::job::Job;
use super::registry::ServedCarrier;
use super::round::ServedRound;
use crate::carrier::bid::check_offers;
use crate::carrier::confirmed::encrypt_unsent_bids;
use crate::carrier::progress::{describe_close, get_close_time};
use crate::carrier::schedule::{Schedule, SendTime};
use crate::carrier::session::{Carrier, Session};
use crate::carrier::status::VerdictSummary;
use crate::exit::ExitStatus;
use crate::lane_errors::{LaneError, LaneErrors};
use crate::round::list_lane_ids;

/// The `send_at` of bids that are only prepared.
const NEVER: &str = "never";

/// A price on one lane. A lane with `max_units` can have several.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RequestedBid {
    /// Exactly as in the round's lanes.
    lane_id: String,
    /// A decimal string such as "1850.25", which is rounded up to the lane's grid, or "decoy".
    #[serde(default)]
    #[schema(value_type = String, required)]
    price: Value,
    /// The number of units at this price, by default 1. A lane's sum is at most its `max_units`.
    units: Option<u8>,
}

/// A carrier's unsent bids, and when to send them.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BidsRequest {
    /// These replace all unsent bids. A bid that was sent may be omitted or repeated, but not changed.
    bids: Vec<RequestedBid>,
    /// "now"; "close-5m", which follows extensions; a time such as "2027-03-04T22:55:00Z"; or "never".
    send_at: String,
}

/// A carrier's bids in a round.
#[derive(Serialize, ToSchema)]
pub struct BidsResponse<'a> {
    #[serde(flatten)]
    verdicts: VerdictSummary<'a>,
    /// When the bids with the status `not_sent` will be sent, unless the round is extended. Null if never.
    send_time: Option<Timestamp>,
    /// The carrier's lanes that the exchange has withdrawn from the running round.
    withdrawn_lanes: Vec<&'a str>,
}

fn parse_bid(manifest: &Manifest, lane: LaneIndex, price: &Value) -> anyhow::Result<Offer> {
    let Some(text) = price.as_str() else {
        bail!("price is {price}, but expected a decimal string such as \"1850.25\", or {DECOY:?}");
    };
    // A program's price gets none of the guesses that a person's does.
    if text != DECOY {
        text.parse::<Price>()?;
    }
    let offer = parse_offer(manifest, lane, text, Some(DecimalSeparator::Point))?;
    offer.ok_or_else(|| anyhow!("price {text:?} is no bid"))
}

impl BidsRequest {
    fn parse_offers(&self, round: &ServedRound) -> Result<Vec<Offer>, LaneErrors> {
        let (mut offers, mut errors, mut lanes) = (Vec::new(), Vec::new(), HashMap::new());
        let manifest = round.get_terms().manifest();
        for bid in &self.bids {
            let mut add_offer = |lane: LaneIndex| {
                let terms = &manifest.lanes[lane.0 as usize];
                let is_repeated = lanes.contains_key(&lane) && terms.max_units.is_one();
                let lane_offers: &mut Vec<Offer> = lanes.entry(lane).or_default();
                ensure!(!is_repeated, "the request repeats the lane");
                let units = bid.units.unwrap_or(1);
                let offer = Offer {
                    units,
                    ..parse_bid(manifest, lane, &bid.price)?
                };
                check_units(terms, &[&lane_offers[..], &[offer]].concat())?;
                lane_offers.push(offer);
                Ok(offer)
            };
            let result = match round.lane_indices.get(&bid.lane_id) {
                None => Err(anyhow!("the round has no such lane")),
                Some(lane) => add_offer(*lane),
            };
            match result {
                Ok(offer) => offers.push(offer),
                Err(error) => errors.push(LaneError::new(&bid.lane_id, error)),
            }
        }
        LaneErrors::check_list("some bids are invalid, so nothing was changed", errors)?;
        Ok(offers)
    }

    fn parse_send_time(&self, close_time: Timestamp) -> anyhow::Result<Option<SendTime>> {
        if self.send_at == NEVER {
            return Ok(None);
        }
        let send_time: SendTime = (self.send_at.parse())
            .map_err(|error| anyhow!("send_at {:?} is invalid: {error}", self.send_at))?;
        send_time.check_before_close(close_time)?;
        Ok(Some(send_time))
    }
}

/// Returns the JSON of a [`BidsResponse`].
fn format_bids(
    service: &Service,
    round: &ServedRound,
    (session, carrier): (&Session, &Carrier),
    send_time: Option<SendTime>,
) -> anyhow::Result<Vec<u8>> {
    let status = session.status.filter(|_| session.is_current());
    let is_cancelled = (status.map(|status| status.phase == Phase::Cancelled))
        .or_else(|| round.get_session(service).read_cancellation());
    let mut withdrawn_lanes = session.withdrawn_lanes.clone();
    withdrawn_lanes.retain(|lane| status.is_some() && carrier.book.lanes().contains_key(lane));
    let now = service.view.borrow().clock.get_time();
    Ok(serde_json::to_vec(&BidsResponse {
        verdicts: VerdictSummary::new(session, carrier, ItemKind::Bid, is_cancelled),
        send_time: (send_time
            .filter(|_| carrier.book.has_unsent_bids() && takes_bids(round, session)))
        .map(|time| time.get_time(get_close_time(session)).max(now)),
        withdrawn_lanes: list_lane_ids(session.round.manifest(), &withdrawn_lanes),
    })?)
}

/// Returns whether a new bid may still count, as far as the service knows.
fn takes_bids(round: &ServedRound, session: &Session) -> bool {
    session.status.map_or_else(
        || !round.is_finished(),
        |status| {
            status.is_held && session.is_current()
                || (status.round, status.phase) <= (session.round.id(), Phase::Bidding)
        },
    )
}

/// Encrypts and saves the bids of `request`, and returns the JSON of a [`BidsResponse`].
pub fn replace_bids(
    service: &Service,
    round: &ServedRound,
    (served, job): (&ServedCarrier, &Job),
    request: &BidsRequest,
) -> anyhow::Result<Vec<u8>> {
    let session = round.create_session(service, &served.directory);
    let (directory, terms) = (&session.directory, &session.round);
    if !takes_bids(round, &session) {
        let cause = match session.is_current() {
            true => describe_close(&session),
            false => "It has ended.".to_owned(),
        };
        let error = anyhow!("{} takes no bids. {cause}", session.describe_round());
        return Err(ExitStatus::Failed.attach(error));
    }
    let offers = request.parse_offers(round)?;
    let send_time = request.parse_send_time(get_close_time(&session))?;
    let mut carrier = session.read_locked_carrier(job.lock_directory()?)?;
    ensure!(
        carrier.key.public_key() == served.public_key,
        "{} is not the key of carrier {:?} in {}",
        directory.get_key_path().display(),
        served.carrier_id,
        directory.get_enrolment_path().display()
    );
    if !offers.is_empty() {
        check_offers(&session, &carrier, &offers)
            .map_err(|error| ExitStatus::Failed.attach(error))?;
    }
    let offers = group_offers(&offers);
    encrypt_unsent_bids(&session, &mut carrier, offers.clone(), &served.output)?;
    // From this write on, the service sends these offers or none, whatever the saved book has.
    match send_time.filter(|_| carrier.book.has_unsent_bids()) {
        Some(send_time) => {
            directory.save_schedule(terms, served.public_key, &Schedule { send_time, offers })?;
        }
        None => _ = directory.remove_schedule(terms)?,
    }
    directory.remove_offers(terms)?;
    session.save_book(&carrier)?;
    // The terms are only a cache, with which the commands work offline.
    _ = directory.link_round(&service.directory, terms);
    format_bids(service, round, (&session, &carrier), send_time)
}

/// Returns the JSON of a [`BidsResponse`] with what is saved.
pub fn read_bids(
    service: &Service,
    round: &ServedRound,
    served: &ServedCarrier,
) -> anyhow::Result<Vec<u8>> {
    let session = round.create_session(service, &served.directory);
    // The schedule is removed after the bids are sent, so this order never shows them as forgotten.
    let schedule = (session.directory).read_schedule(&session.round, served.public_key)?;
    let send_time = schedule.map(|schedule| schedule.send_time);
    format_bids(
        service,
        round,
        (&session, &session.read_carrier()?),
        send_time,
    )
}

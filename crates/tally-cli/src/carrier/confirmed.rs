//! Turns a confirmed sheet into the unsent bids of the book, also across an interruption.
//!
//! The sheet's offers are saved before their encryption starts, and removed once the saved book has
//! them. So a resumed `submit` sends that sheet, and never the draft that it replaces.

use tally_client::{BidPlan, prepare_bid};
use tally_protocol::LaneIndex;
use tally_sheets::Offer;

use super::send::prove_in_parallel;
use super::session::{Carrier, Session};
use crate::output::Output;
use crate::random::create_rng;
use crate::round::format_lanes;

/// A lane, and the step of its price or `None` for a decoy.
pub type LaneStep = (LaneIndex, Option<u16>);

/// Makes `offers` the unsent bids of the carrier's saved book.
pub fn encrypt_offers(
    session: &Session,
    carrier: &mut Carrier,
    offers: &[Offer],
    output: &Output,
) -> anyhow::Result<()> {
    let offers = Vec::from_iter(offers.iter().map(|offer| (offer.lane, offer.step)));
    (session.directory).save_offers(&session.round, carrier.key.public_key(), &offers)?;
    finish_encryption(session, carrier, output)
}

/// Does the rest of an [`encrypt_offers`] that has started, if there is one.
pub fn finish_encryption(
    session: &Session,
    carrier: &mut Carrier,
    output: &Output,
) -> anyhow::Result<()> {
    let (round, key) = (&session.round, &carrier.key);
    let Some(mut offers) = session.directory.read_offers(round, key.public_key())? else {
        return Ok(());
    };
    let conflicts = offers.extract_if(.., |(lane, step)| {
        matches!(carrier.book.plan_bid(*lane, *step), BidPlan::Conflict(_))
    });
    let conflicts = Vec::from_iter(conflicts.map(|(lane, _)| lane));
    if !conflicts.is_empty() {
        output.print_message(&format!(
            "Warning: the interrupted sheet's prices do not count where another device has bid: {}.",
            format_lanes(round.manifest(), &conflicts)
        ));
    }
    let bids = prove_in_parallel(
        &carrier.book.list_missing_bids(&offers)?,
        output.start_progress("Encrypting"),
        |&(lane, step)| Ok(prepare_bid(round, key, lane, step, &mut create_rng())?),
    )?;
    let discarded_count = carrier.book.replace_unsent_bids(&offers, bids)?;
    if discarded_count > 0 {
        output.print_message(&format!(
            "Unsent bids discarded because the sheet has no price for them: {discarded_count}."
        ));
    }
    session.save_book(carrier)?;
    session.directory.remove_offers(round)
}

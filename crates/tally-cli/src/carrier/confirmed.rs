//! Turns a confirmed sheet into the unsent bids of the book, also across an interruption.
//!
//! The sheet's offers are saved before their encryption starts, and removed once the saved book has
//! them. So a resumed `submit` sends that sheet, and never the draft that it replaces. Nobody has
//! confirmed the sheet of a `prepare`, so it saves an empty list, after which neither is sent.

use std::collections::BTreeSet;

use anyhow::bail;
use tally_client::{BidPlan, SavedLane, prepare_bid};
use tally_sheets::{Offer, group_offers};

use super::bid_price::format_steps;
use super::schedule::LaneStep;
use super::send::prove_in_parallel;
use super::session::{Carrier, Session};
use crate::output::{Output, format_table};
use crate::random::create_rng;
use crate::round::format_lanes;

const INTERRUPTED_PREPARE: &str =
    "an interrupted `prepare` has discarded the unsent bids: pass their sheet again";

/// Makes `offers` the unsent bids of the carrier's saved book.
pub fn encrypt_offers(
    session: &Session,
    carrier: &mut Carrier,
    offers: &[Offer],
    is_confirmed: bool,
    output: &Output,
) -> anyhow::Result<()> {
    let offers = group_offers(offers);
    let saved: &[_] = if is_confirmed { &offers } else { &[] };
    let (directory, key) = (&session.directory, carrier.key.public_key());
    // A new sheet is also the remedy for a damaged file.
    let interrupted = directory.read_offers(&session.round, key).ok().flatten();
    if directory.remove_schedule(&session.round)? {
        output.print_message("Warning: this sheet replaces the bids that `tally carrier serve` was to send, so it will send none.");
    }
    directory.save_offers(&session.round, key, saved)?;
    let lanes = BTreeSet::from_iter(offers.iter().map(|(lane, _)| lane));
    let discarded_count = (interrupted.iter().flatten())
        .filter(|(lane, _)| !lanes.contains(lane))
        .filter(|(lane, _)| {
            !carrier
                .book
                .lanes()
                .get(lane)
                .is_some_and(SavedLane::is_final)
        })
        .count();
    if discarded_count > 0 {
        output.print_message(&format!(
            "Unsent prices of an interrupted `submit` discarded because the sheet has no price for them: {discarded_count}."
        ));
    }
    replace_unsent_bids(session, carrier, offers, output)
}

/// Does the rest of an [`encrypt_offers`] that has started, if there is one.
pub fn finish_encryption(
    session: &Session,
    carrier: &mut Carrier,
    output: &Output,
) -> anyhow::Result<()> {
    let (directory, round) = (&session.directory, &session.round);
    match directory.read_offers(round, carrier.key.public_key())? {
        None => Ok(()),
        Some(offers) if offers.is_empty() => {
            carrier.book.replace_unsent_bids(&[], Vec::new())?;
            session.save_book(carrier)?;
            directory.remove_offers(round)?;
            bail!("nothing was done, since {INTERRUPTED_PREPARE}")
        }
        Some(offers) => replace_unsent_bids(session, carrier, offers, output),
    }
}

/// Returns what to say about an interrupted sheet, if there is one. It removes the drafts that the
/// sheet replaces from the book, without saving that.
pub fn describe_interrupted_sheet(
    session: &Session,
    carrier: &mut Carrier,
) -> anyhow::Result<Option<String>> {
    let key = carrier.key.public_key();
    let Some(offers) = session.directory.read_offers(&session.round, key)? else {
        return Ok(None);
    };
    let (kept, new): (Vec<_>, Vec<_>) = (offers.iter().copied())
        .partition(|(lane, step)| carrier.book.plan_bid(*lane, *step) == BidPlan::Keep);
    carrier.book.replace_unsent_bids(&kept, Vec::new())?;
    let rows = new.into_iter().map(|(lane, step)| {
        let terms = session.get_lane(lane);
        [terms.id.clone(), format_steps(terms, step)]
    });
    Ok(Some(match offers.is_empty() {
        true => format!("Warning: {INTERRUPTED_PREPARE}."),
        false => format!(
            "These prices are confirmed, but NOT SENT: run `tally carrier submit`.\n{}",
            format_table(["lane", "bid"], rows)
        ),
    }))
}

fn replace_unsent_bids(
    session: &Session,
    carrier: &mut Carrier,
    offers: Vec<LaneStep>,
    output: &Output,
) -> anyhow::Result<()> {
    let discarded_count = encrypt_unsent_bids(session, carrier, offers, output)?.discarded_count;
    if discarded_count > 0 {
        output.print_message(&format!(
            "Unsent bids discarded because the sheet has no price for them: {discarded_count}."
        ));
    }
    session.save_book(carrier)?;
    session.directory.remove_offers(&session.round)
}

/// How [`encrypt_unsent_bids`] has changed a book.
#[derive(Default, PartialEq, Eq)]
pub struct BookChanges {
    encrypted_count: usize,
    discarded_count: usize,
}

/// Makes `offers` the unsent bids of the carrier's book, without saving it.
pub fn encrypt_unsent_bids(
    session: &Session,
    carrier: &mut Carrier,
    mut offers: Vec<LaneStep>,
    output: &Output,
) -> anyhow::Result<BookChanges> {
    let (round, key) = (&session.round, &carrier.key);
    let conflicts = offers.extract_if(.., |(lane, step)| {
        matches!(carrier.book.plan_bid(*lane, *step), BidPlan::Conflict(_))
    });
    let conflicts = Vec::from_iter(conflicts.map(|(lane, _)| lane));
    if !conflicts.is_empty() {
        output.print_message(&format!(
            "Warning: the saved prices do not count where another device has bid: {}.",
            format_lanes(round.manifest(), &conflicts)
        ));
    }
    let bids = prove_in_parallel(
        &carrier.book.list_missing_bids(&offers)?,
        output.start_progress("Encrypting"),
        |&(lane, step)| Ok(prepare_bid(round, key, lane, step, &mut create_rng())?),
    )?;
    Ok(BookChanges {
        encrypted_count: bids.len(),
        discarded_count: carrier.book.replace_unsent_bids(&offers, bids)?,
    })
}

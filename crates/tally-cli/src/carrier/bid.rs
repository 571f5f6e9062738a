//! `tally carrier lanes`, `preview` and `prepare`: from the lane sheet to encrypted bids.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_client::BidPlan;
use tally_protocol::RoundId;
use tally_sheets::{
    DecimalSeparator, Format, Offer, OfferSheet, OtherRound, group_offers, read_offers,
    write_lane_sheet,
};

use super::bid_price::format_steps;
use super::confirmed::encrypt_offers;
use super::preview::Preview;
use super::progress::{describe_close, get_close_time};
use super::session::{Carrier, DefaultRound, Options, Session};
use super::withdrawals::warn_about_withdrawals;
use crate::exit::ExitStatus;
use crate::files::write_private_file;
use crate::input_errors::InputErrors;
use crate::lane_errors::{LaneError, LaneErrors};
use crate::output::Output;
use crate::sheets::{confirm_warnings, print_warnings};

/// Download the round's lanes as a sheet with an empty price column
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier lanes lanes.xlsx
  tally carrier lanes lanes.csv --round 7")]
pub struct LanesArguments {
    /// The .xlsx or .csv file to create.
    sheet: PathBuf,
    /// Replace the file if it exists.
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub(super) struct SheetOptions {
    /// How to read amounts such as 1,850 and 1.850: `point` or `comma` [default: as the other
    /// prices are written, or the only reading on the lane's grid].
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Take the prices of a sheet that was downloaded for this other round. Otherwise only a
    /// terminal is asked.
    #[arg(long, value_name = "NUMBER")]
    from_round: Option<u64>,
}

/// Check a sheet and show the prices that would be bid, after rounding up to the grid
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier preview lanes.xlsx
  tally carrier preview lanes.csv --decimal-separator comma")]
pub struct PreviewArguments {
    /// A CSV or xlsx file with the columns lane_id and price. A blank price is no bid.
    sheet: PathBuf,
    #[command(flatten)]
    sheet_options: SheetOptions,
    #[command(flatten)]
    options: Options,
}

/// Encrypt and save a sheet's bids without sending them
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally carrier prepare lanes.xlsx && tally carrier submit

The sheet replaces any bids that were prepared before and not sent.")]
pub struct PrepareArguments {
    /// Confirm the sheet's warnings, such as notes that are not interpreted.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    input: PreviewArguments,
}

pub fn run_lanes(arguments: LanesArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (format, name) = (
        Format::from_path(&arguments.sheet)?,
        arguments.sheet.display().to_string(),
    );
    ensure!(
        arguments.overwrite || !arguments.sheet.exists(),
        "{name} exists and may hold your prices: choose another name, or pass --overwrite"
    );
    let mut session = Session::open(arguments.options, DefaultRound::Current, output)?;
    session.status =
        (session.get_committee_status()).filter(|status| status.round == session.round.id());
    // This saves the roster entry for an offline `prepare`. The lanes are public, so it may fail.
    _ = session.read_carrier();
    let manifest = session.round.manifest();
    let bytes = write_lane_sheet(manifest, session.round.id(), format)?;
    write_private_file(&arguments.sheet, |file| file.write_all(&bytes))?;
    let withdrawn_lanes = warn_about_withdrawals(&session, session.status, |_| true, output);
    let value = serde_json::json!({
        "round": session.round.id(),
        "title": manifest.title,
        "withdrawn_lanes": session.status.map(|_| crate::round::list_lane_ids(manifest, &withdrawn_lanes)),
        "award_rule": manifest.award_rule,
        "bidder_list": manifest.bidder_list,
        "close_time": get_close_time(&session),
        "lane_count": manifest.lanes.len(),
        "file": name,
    });
    let columns = match manifest.find_max_units().is_one() {
        true => "price column",
        false => "units and price columns, with a row for each price of a lane",
    };
    output.print_result(&value, || {
        format!(
            "Wrote the {} lanes of {} to {name}.\n{}\n{}\nFill in the {columns}, then run `tally carrier submit {name}`.",
            manifest.lanes.len(),
            session.describe_round(),
            manifest.describe_disclosure(),
            describe_close(&session)
        )
    });
    Ok(ExitStatus::Success)
}

/// Fails if the sheet was downloaded for another round, unless the carrier confirms that.
fn confirm_sheet_round(
    session: &Session,
    offers: &[Offer],
    options: &SheetOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let mut offers = offers.to_vec();
    offers.retain(|offer| offer.sheet_round != options.from_round.map(RoundId));
    let Some(other) = OtherRound::find(&offers, session.round.id()) else {
        return Ok(());
    };
    ensure!(
        output.ask_confirmation(&format!("Warning: {other}. Use them?")) == Some(true),
        "{other}; run `tally carrier lanes` for a new sheet, or pass --from-round {}",
        other.sheet_round
    );
    Ok(())
}

/// Reads the sheet, and refuses it if it would change a bid that has been sent.
pub(super) fn read_sheet(
    session: &Session,
    carrier: &Carrier,
    path: &Path,
    options: &SheetOptions,
    are_warnings_confirmed: bool,
    output: &Output,
) -> anyhow::Result<Vec<Offer>> {
    let manifest = session.round.manifest();
    let bidder = match manifest.get_carrier(carrier.index) {
        Some(bidder) => bidder.clone(),
        None => {
            (session.find_roster_entry(&carrier.key.public_key())?)
                .context("the key has no roster entry")?
                .carrier
        }
    };
    let mut errors = InputErrors::default();
    let OfferSheet {
        offers,
        warnings,
        unverified_name,
    } = errors.read_sheet(path, |bytes| {
        read_offers(manifest, &bidder, bytes, options.decimal_separator)
    });
    errors.into_result()?;
    let name_warning = unverified_name.map(|warning| warning.to_string());
    print_warnings(path, name_warning.as_slice(), output);
    warn_about_withdrawals(
        session,
        session.status,
        |lane| offers.iter().any(|offer| offer.lane == *lane),
        output,
    );
    confirm_sheet_round(session, &offers, options, output)
        .with_context(|| format!("cannot use {}", path.display()))?;
    let hidden_count = offers.iter().filter(|offer| offer.is_hidden).count();
    if hidden_count > 0 {
        output.print_message(&format!(
            "Warning: prices in hidden rows or columns also count: {hidden_count}."
        ));
    }
    check_offers(session, carrier, &offers)
        .with_context(|| format!("cannot use {}", path.display()))?;
    confirm_warnings(path, warnings, are_warnings_confirmed, output)?;
    Ok(offers)
}

/// Fails if `offers` are none, or would change a bid that has been sent.
pub(super) fn check_offers(
    session: &Session,
    carrier: &Carrier,
    offers: &[Offer],
) -> anyhow::Result<()> {
    ensure!(!offers.is_empty(), "the price column is blank in every row");
    let find_conflict = |(lane, steps)| {
        let BidPlan::Conflict(sent_steps) = carrier.book.plan_bid(lane, steps) else {
            return None;
        };
        let lane = session.get_lane(lane);
        let [sent, new] = [sent_steps, steps].map(|steps| format_steps(lane, steps));
        let message = format!("{sent} was sent, but the new bid is {new}");
        Some(LaneError::new(&lane.id, message))
    };
    let summary = "the first bid on a lane is final; restore or clear these prices";
    Ok(LaneErrors::check_list(
        summary,
        group_offers(offers).into_iter().filter_map(find_conflict),
    )?)
}

pub fn run_preview(arguments: PreviewArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(arguments.options, DefaultRound::Current, output)?;
    let carrier = session.read_carrier()?;
    let offers = read_sheet(
        &session,
        &carrier,
        &arguments.sheet,
        &arguments.sheet_options,
        true,
        output,
    )?;
    let preview = Preview::new(&session, &carrier, &offers);
    output.print_result(&preview, || {
        preview.format_text(&session) + "\nNothing was saved or sent."
    });
    Ok(ExitStatus::Success)
}

pub fn run_prepare(arguments: PrepareArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let PreviewArguments {
        sheet,
        sheet_options,
        options,
    } = arguments.input;
    let session = Session::open(options, DefaultRound::Current, output)?;
    let mut carrier = session.read_carrier()?;
    let offers = read_sheet(
        &session,
        &carrier,
        &sheet,
        &sheet_options,
        arguments.yes,
        output,
    )?;
    // The lock follows the question, as in `submit`.
    carrier = session.lock_carrier()?;
    check_offers(&session, &carrier, &offers)?;
    encrypt_offers(&session, &mut carrier, &offers, false, output)?;
    if session.is_current() && session.round.shard_count().get() > 1 {
        session.runtime.block_on(session.client.load_placements());
        session.save_placements();
    }
    let preview = Preview::new(&session, &carrier, &offers);
    output.print_result(&preview, || {
        preview.format_text(&session)
            + "\nThe bids are saved, but NOT SENT: run `tally carrier submit`."
    });
    Ok(ExitStatus::Success)
}

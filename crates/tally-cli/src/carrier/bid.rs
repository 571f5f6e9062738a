//! `tally carrier lanes`, `preview`, `prepare` and `submit`: from the lane sheet to receipts.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use tally_client::{BidPlan, RecoveryScope, SavedLane, Verdict};
use tally_protocol::api::Phase;
use tally_protocol::{ItemKind, RoundId, Timestamp};
use tally_sheets::{DecimalSeparator, Format, Offer, OtherRound, read_offers, write_lane_sheet};

use super::confirmed::{encrypt_offers, finish_encryption};
use super::preview::Preview;
use super::recover::recover_items;
use super::send::{SendOptions, send_items};
use super::session::{Carrier, DefaultRound, Options, Session};
use super::status::{VerdictSummary, format_bid_price};
use super::withdrawals::warn_about_withdrawals;
use crate::exit::ExitStatus;
use crate::files::write_private_file;
use crate::output::Output;
use crate::sheets::InputErrors;
use crate::time::format_time;

const CLAIM_REMINDER: &str =
    "A bid wins nothing unless you claim it after the result: run `tally carrier claim --wait`.";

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
struct SheetOptions {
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
    #[command(flatten)]
    input: PreviewArguments,
}

/// Encrypt, save and send a sheet's bids, or send the saved bids that have no answer yet
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier submit lanes.xlsx
  tally carrier submit                    send prepared bids, or resume after an interruption

The first bid on a lane is final. Running the command again never makes a second bid.
Exit codes: 0 all accepted, 1 some refused, or the saved bids are of a cancelled or earlier round,
2 the sheet is invalid and nothing was sent, 3 some not yet known: run it again.")]
pub struct SubmitArguments {
    /// A CSV or xlsx file with the columns lane_id and price. A blank price is no bid.
    sheet: Option<PathBuf>,
    /// Do not ask for confirmation. Only a terminal is asked.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    sheet_options: SheetOptions,
    #[command(flatten)]
    send_options: SendOptions,
    #[command(flatten)]
    options: Options,
}

/// Returns the close with extensions if the committee was asked, and otherwise the original one.
pub(super) fn get_close_time(session: &Session) -> Timestamp {
    session
        .status
        .and_then(|status| status.close_time)
        .unwrap_or(session.round.manifest().close_time)
}

pub(super) fn describe_close(session: &Session) -> String {
    let close_time = format_time(get_close_time(session));
    match session.status.map(|status| status.phase) {
        Some(Phase::KeyGeneration | Phase::Bidding) => format!("Bidding closes {close_time}."),
        Some(Phase::Cancelled) => "The round is cancelled.".to_owned(),
        Some(Phase::Closing) if session.status.is_some_and(|status| status.is_held) => format!(
            "Bidding closed {close_time}, but the round is held: a new bid counts only if the exchange extends it."
        ),
        Some(_) => format!("Bidding closed {close_time}; new bids are refused."),
        None => format!("The close is {close_time}, unless the round was extended."),
    }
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
    output.print_result(&value, || {
        format!(
            "Wrote the {} lanes of {} to {name}.\n{}\n{}\nFill in the price column, then run `tally carrier submit {name}`.",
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
fn read_sheet(
    session: &Session,
    carrier: &Carrier,
    path: &Path,
    options: &SheetOptions,
    output: &Output,
) -> anyhow::Result<Vec<Offer>> {
    let mut errors = InputErrors::default();
    let offers = errors.read_sheet(path, |bytes| {
        read_offers(session.round.manifest(), bytes, options.decimal_separator)
    });
    errors.into_result()?;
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
    Ok(offers)
}

fn check_offers(session: &Session, carrier: &Carrier, offers: &[Offer]) -> anyhow::Result<()> {
    ensure!(!offers.is_empty(), "the price column is blank in every row");
    let describe_conflict = |offer: &Offer| {
        let BidPlan::Conflict(sent_step) = carrier.book.plan_bid(offer.lane, offer.step) else {
            return None;
        };
        let lane = session.get_lane(offer.lane);
        let [sent, new] = [sent_step, offer.step]
            .map(|step| format_bid_price(step.map(|step| lane.get_price(step))));
        Some(format!(
            "\n  lane {:?}: {sent} was sent, but the sheet bids {new}",
            lane.id
        ))
    };
    let conflicts: String = offers.iter().filter_map(describe_conflict).collect();
    if !conflicts.is_empty() {
        bail!("the first bid on a lane is final; restore or clear these prices:{conflicts}");
    }
    Ok(())
}

pub fn run_preview(arguments: PreviewArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(arguments.options, DefaultRound::Current, output)?;
    let carrier = session.read_carrier()?;
    let offers = read_sheet(
        &session,
        &carrier,
        &arguments.sheet,
        &arguments.sheet_options,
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
    let offers = read_sheet(&session, &carrier, &sheet, &sheet_options, output)?;
    // The lock follows the question, as in `run_submit`.
    carrier = session.lock_carrier()?;
    check_offers(&session, &carrier, &offers)?;
    encrypt_offers(&session, &mut carrier, &offers, false, output)?;
    let preview = Preview::new(&session, &carrier, &offers);
    output.print_result(&preview, || {
        preview.format_text(&session)
            + "\nThe bids are saved, but NOT SENT: run `tally carrier submit`."
    });
    Ok(ExitStatus::Success)
}

/// Fails if the saved round's receipts could be mistaken for bids that count in the open round.
/// `is_round_intended` says that the carrier named the round, or had open questions in it.
fn check_saved_round(
    session: &Session,
    is_round_intended: bool,
    output: &Output,
) -> anyhow::Result<()> {
    let (round, name) = (session.round.id(), session.describe_round());
    let Some(status) = session.status else {
        let message =
            format!("too few nodes answer to tell whether {name} is still the current round");
        if !is_round_intended {
            return Err(ExitStatus::Unavailable.attach(anyhow!("nothing was sent, and {message}")));
        }
        output.print_message(&format!("Warning: {message}."));
        return Ok(());
    };
    let is_between_rounds = status.phase == Phase::AwaitingManifest;
    let latest = status.round.0.saturating_sub(is_between_rounds.into());
    let open_round = (latest > round.0).then(|| {
        let time = if is_between_rounds {
            " in the next round"
        } else {
            ""
        };
        format!("Nothing was sent for round {latest}: run `tally carrier submit SHEET`{time}")
    });
    let is_round_cancelled = match status.round == round {
        true => status.phase == Phase::Cancelled,
        false => session.fetch_cancellation() == Some(true),
    };
    let message = match open_round {
        _ if is_round_cancelled => format!(
            "{name} {}, so none of its bids counts. {}",
            session.describe_ending(),
            open_round
                .as_deref()
                .unwrap_or("Submit the sheet again in the next round")
        ),
        Some(advice) => format!("the saved bids are of {name}, which has ended. {advice}"),
        None => return Ok(()),
    };
    if is_round_cancelled || !is_round_intended {
        return Err(ExitStatus::Failed.attach(anyhow!(message)));
    }
    output.print_message(&format!("Warning: {message}."));
    Ok(())
}

pub fn run_submit(arguments: SubmitArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let default_round = if arguments.sheet.is_some() {
        DefaultRound::Reported
    } else {
        DefaultRound::LatestSaved
    };
    let is_round_named = arguments.options.round.is_some();
    let mut session = Session::open(arguments.options, default_round, output)?;
    // The lock follows the questions, since an unanswered one must not block a `claim --wait`.
    let mut carrier;
    if let Some(path) = &arguments.sheet {
        carrier = session.read_carrier()?;
        let offers = read_sheet(&session, &carrier, path, &arguments.sheet_options, output)?;
        let preview = Preview::new(&session, &carrier, &offers);
        if !arguments.yes && preview.has_unsent_bids() {
            let question = preview.format_text(&session)
                + "\nThe first bid on a lane is final. Send these bids?";
            if output.ask_confirmation(&question) == Some(false) {
                return Err(ExitStatus::Failed.attach(anyhow!("not confirmed; nothing was sent")));
            }
        }
        carrier = session.lock_carrier()?;
        check_offers(&session, &carrier, &offers)?;
        encrypt_offers(&session, &mut carrier, &offers, true, output)?;
    } else {
        carrier = session.lock_carrier()?;
        finish_encryption(&session, &mut carrier, output)?;
    }
    ensure!(
        !carrier.book.lanes().is_empty(),
        "no bids are saved for {}: pass a sheet",
        session.describe_round()
    );
    let mut saved_lanes = carrier.book.lanes().values();
    let has_undecided_bids = saved_lanes.any(|saved| *saved.bid().verdict() == Verdict::Unknown);
    let has_unsent_bids = (carrier.book.lanes().values()).any(|saved| !saved.bid().is_sent());
    let deadline = Some(get_close_time(&session));
    send_items(
        &session,
        &mut carrier,
        ItemKind::Bid,
        deadline,
        &arguments.send_options,
        output,
    )?;
    // A receipt for a new bid shows that a quorum is in the round, and spares the nodes a query at
    // their busiest time. The query follows the bids, so that it cannot make them late.
    let has_new_receipts = has_unsent_bids
        && (carrier.book.lanes().values())
            .all(|saved| matches!(saved.bid().verdict(), Verdict::Accepted(_)));
    if !has_new_receipts || session.status.is_none() {
        session.refresh_status()?;
        let is_new = |lane: &_| {
            carrier.book.lanes().contains_key(lane) && !session.withdrawn_lanes.contains(lane)
        };
        warn_about_withdrawals(&session, session.status, is_new, output);
    }
    check_saved_round(&session, is_round_named || has_undecided_bids, output)?;
    Ok(print_submission(&session, &mut carrier, output))
}

/// Prints the verdicts, and for each duplicate the bid that counts.
fn print_submission(session: &Session, carrier: &mut Carrier, output: &Output) -> ExitStatus {
    let is_current = session
        .status
        .is_some_and(|status| status.round == session.round.id());
    let is_cancelled = is_current
        .then_some(false)
        .or_else(|| session.read_cancellation());
    let mut summary = VerdictSummary::new(session, carrier, ItemKind::Bid, is_cancelled);
    if carrier.book.has_duplicates() {
        if let Err(error) = recover_items(
            session,
            carrier,
            RecoveryScope::OneNode,
            &SendOptions::default(),
            output,
        ) {
            output.print_message(&format!(
                "Warning: cannot get the bids that count: {error:#}."
            ));
        }
        summary.add_counted_bids(session, carrier);
    }
    let status = summary.print(session, output);
    if is_current && carrier.book.lanes().values().any(SavedLane::may_be_counted) {
        output.print_message(CLAIM_REMINDER);
    }
    status
}

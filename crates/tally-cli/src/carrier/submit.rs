//! `tally carrier submit`: sends bids now or at a set time, and can stay to claim them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde::Serialize;
use tally_client::{RecoveryScope, SavedLane, Verdict};
use tally_protocol::ItemKind;
use tally_protocol::api::Phase;

use super::bid::{SheetOptions, check_offers, read_sheet};
use super::calendar::CalendarOption;
use super::claim::{ClaimOptions, ClaimReport, claim_round};
use super::confirmed::{encrypt_offers, finish_encryption};
use super::preview::Preview;
use super::progress::get_close_time;
use super::recovery::recover_items;
use super::retry::Retry;
use super::schedule::SendTime;
use super::send::{SendOptions, send_items};
use super::send_time::wait_for_send_time;
use super::session::{Carrier, DefaultRound, Options, Session};
use super::status::VerdictSummary;
use super::withdrawals::warn_about_withdrawals;
use crate::exit::ExitStatus;
use crate::output::Output;

const CLAIM_REMINDER: &str = "A bid wins nothing unless you claim it after the result: run \
    `tally carrier claim --wait`. `tally carrier status --calendar claim.ics` writes a reminder.";

/// Encrypt, save and send a sheet's bids, or send the saved bids that have no answer yet
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier submit lanes.xlsx --claim
  tally carrier submit lanes.xlsx --at close-5m --claim
  tally carrier submit lanes.xlsx --calendar claim.ics
  tally carrier submit                    send prepared bids, or resume after an interruption

The first bid on a lane is final. Running the command again never makes a second bid.
Exit codes: 0 all accepted, 1 some refused, or the saved bids are of a cancelled or earlier round,
2 the sheet is invalid and nothing was sent, 3 some not yet known: run it again.")]
pub struct Arguments {
    /// A CSV or xlsx file with the columns lane_id and price. A blank price is no bid.
    sheet: Option<PathBuf>,
    /// Do not ask for confirmation. Only a terminal is asked; without one, a sheet that has
    /// warnings needs this option.
    #[arg(long, short)]
    yes: bool,
    /// Stay until this time, and then send the prepared bids: `close-5m`, which follows extensions,
    /// or a time such as "2027-03-04 16:55 America/Chicago". Until then, `prepare` can replace them.
    #[arg(long = "at", value_name = "TIME", default_value = "now")]
    send_time: SendTime,
    /// Stay until the result, and claim the bids as `tally carrier claim --wait` does.
    #[arg(long)]
    claim: bool,
    #[command(flatten)]
    calendar: CalendarOption,
    #[command(flatten)]
    sheet_options: SheetOptions,
    #[command(flatten)]
    send_options: SendOptions,
    #[command(flatten)]
    options: Options,
}

/// The result of `submit --claim`.
#[derive(Serialize)]
struct ClaimedSubmission<'a> {
    #[serde(flatten)]
    bids: &'a VerdictSummary<'a>,
    claim: &'a ClaimReport<'a>,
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

/// Locks the carrier's state, and makes the sheet at `path` its unsent bids.
fn prepare_sheet(
    session: &Session,
    path: &Path,
    arguments: &Arguments,
    output: &Output,
) -> anyhow::Result<Carrier> {
    let carrier = session.read_carrier()?;
    let offers = read_sheet(
        session,
        &carrier,
        path,
        &arguments.sheet_options,
        arguments.yes,
        output,
    )?;
    let preview = Preview::new(session, &carrier, &offers);
    if !arguments.yes && preview.has_unsent_bids() {
        let question =
            preview.format_text(session) + "\nThe first bid on a lane is final. Send these bids?";
        if output.ask_confirmation(&question) == Some(false) {
            return Err(ExitStatus::Failed.attach(anyhow!("not confirmed; nothing was sent")));
        }
    }
    // The lock follows the questions, since an unanswered one must not block a `claim --wait`.
    let mut carrier = session.lock_carrier()?;
    check_offers(session, &carrier, &offers)?;
    encrypt_offers(session, &mut carrier, &offers, true, output)?;
    Ok(carrier)
}

/// Locks the carrier's state, with the bids of a confirmed sheet that was interrupted.
fn load_prepared_bids(session: &Session, output: &Output) -> anyhow::Result<Carrier> {
    let mut carrier = session.lock_carrier()?;
    finish_encryption(session, &mut carrier, output)?;
    ensure!(
        !carrier.book.lanes().is_empty(),
        "no bids are saved for {}: pass a sheet",
        session.describe_round()
    );
    Ok(carrier)
}

/// Keeps the text and the exit status of `error`, but not its cause. For some causes the command is
/// run again with an updated committee file, which after a wait would bid the sheet in a later round.
fn remove_cause(error: anyhow::Error) -> anyhow::Error {
    ExitStatus::from_error(&error).attach(anyhow!("{error:#}"))
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let default_round = if arguments.sheet.is_some() {
        DefaultRound::Reported
    } else {
        DefaultRound::LatestSaved
    };
    let session = Session::open(arguments.options.clone(), default_round, output)?;
    let carrier = match &arguments.sheet {
        Some(path) => prepare_sheet(&session, path, &arguments, output)?,
        None => load_prepared_bids(&session, output)?,
    };
    let may_wait = arguments.claim || arguments.send_time != SendTime::Now;
    let result = submit_bids(session, carrier, &arguments, output);
    result.map_err(|error| if may_wait { remove_cause(error) } else { error })
}

fn submit_bids(
    mut session: Session,
    mut carrier: Carrier,
    arguments: &Arguments,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let retry = Retry::new(session.client.committee().clone(), Duration::MAX, output);
    if arguments.send_time != SendTime::Now && carrier.book.has_unsent_bids() {
        drop(carrier);
        wait_for_send_time(&mut session, arguments.send_time, output)?;
        carrier = retry.run_step(|| true, || load_prepared_bids(&session, output))?;
    }
    let mut saved_lanes = carrier.book.lanes().values();
    let has_undecided_bids = saved_lanes.any(|saved| *saved.bid().verdict() == Verdict::Unknown);
    let has_unsent_bids = carrier.book.has_unsent_bids();
    let (deadline, options) = (Some(get_close_time(&session)), &arguments.send_options);
    let send_bids = || {
        send_items(
            &session,
            &mut carrier,
            ItemKind::Bid,
            deadline,
            options,
            output,
        )?;
        let needs_resend = arguments.claim
            && carrier.book.has_undecided_items(ItemKind::Bid)
            && session.may_precede(Phase::Decrypting);
        match needs_resend {
            true => Err(ExitStatus::Unavailable.attach(anyhow!("some bids have no answer"))),
            false => Ok(()),
        }
    };
    retry.run_step(|| arguments.claim, send_bids)?;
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
    let is_round_named = arguments.options.round.is_some();
    check_saved_round(&session, is_round_named || has_undecided_bids, output)?;
    // The bids are sent, so their verdicts are still printed.
    if let Err(error) = arguments.calendar.write_calendar(&session, output) {
        output.print_message(&format!("Warning: {error:#}."));
    }

    let summary = summarize_bids(&session, &mut carrier, output);
    let needs_claim = carrier.book.lanes().values().any(SavedLane::may_be_counted);
    drop(carrier);
    if arguments.claim && needs_claim {
        return claim_bids(&session, summary, options, &retry, output);
    }
    let status = summary.print(&session, output);
    if needs_claim && session.is_current() {
        output.print_message(CLAIM_REMINDER);
    }
    Ok(status)
}

/// Waits for the result, declares the bids of `summary`, and prints both.
fn claim_bids(
    session: &Session,
    summary: VerdictSummary,
    send_options: &SendOptions,
    retry: &Retry,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    if !output.is_json() {
        summary.print(session, output);
    }
    output.print_message("Keep this command running: it claims the bids after the result.");
    let (mut claim_session, options) = (session.clone(), ClaimOptions::unattended(send_options));
    let claimant = claim_round(&mut claim_session, &options, retry, output)?;
    // The claim has fetched the verdicts that were missing.
    let bids = match summary.get_exit_status() {
        ExitStatus::Unavailable => claimant.summarize_bids(),
        _ => summary,
    };
    let claim = claimant.create_report();
    let value = ClaimedSubmission {
        bids: &bids,
        claim: &claim,
    };
    output.print_result(&value, || claimant.format_text(&claim));
    Ok(match (bids.get_exit_status(), claim.exit_status) {
        (ExitStatus::Success, status) | (_, status @ ExitStatus::Unavailable) | (status, _) => {
            status
        }
    })
}

/// Returns the verdicts, and for each duplicate the bid that counts.
pub(super) fn summarize_bids<'a>(
    session: &'a Session,
    carrier: &mut Carrier,
    output: &Output,
) -> VerdictSummary<'a> {
    let is_cancelled =
        (session.is_current().then_some(false)).or_else(|| session.read_cancellation());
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
    summary
}

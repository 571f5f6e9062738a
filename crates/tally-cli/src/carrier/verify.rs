//! `tally carrier verify`: checks the saved verdicts, alone and against an archive.

use std::path::PathBuf;

use anyhow::ensure;
use serde::Serialize;
use tally_audit::{ArchiveState, Report};
use tally_protocol::{Claim, ItemKind, RoundId};

use super::award_proof::verify_award;
use super::evidence::{audit_round, read_cancellation, verify_dispute, verify_receipts};
use super::recovery::RefreshOptions;
use super::session::{Carrier, DefaultRound, Options, Session};
use super::status::{VerdictRow, describe_cancellation, list_verdicts};
use crate::exit::ExitStatus;
use crate::output::{Output, format_table};

/// Check the saved receipts against the committee file, and optionally against the round's archive
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier verify
  tally carrier verify --round 7 --archive round-7.archive
  tally carrier verify --receipts receipts.csv
  tally carrier verify --award round-7.award

Exit codes: 0 everything agrees, 1 a receipt or the archive is invalid, they contradict each other,
or the round was cancelled, 3 too few nodes say whether it was.")]
pub struct Arguments {
    /// Audit this archive, and check that it counts exactly the accepted bids and claims.
    #[arg(long, value_name = "FILE")]
    archive: Option<PathBuf>,
    /// Check any carrier's exported receipts and refusals instead. This needs no key.
    #[arg(long, value_name = "FILE", conflicts_with = "round")]
    receipts: Option<PathBuf>,
    /// Check any carrier's evidence against the exchange instead. This needs no key or network.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["round", "archive", "receipts"])]
    dispute: Option<PathBuf>,
    /// Check any carrier's proof of its awards instead. This needs no key or network.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["round", "archive", "receipts", "dispute"])]
    award: Option<PathBuf>,
    #[command(flatten)]
    refresh_options: RefreshOptions,
    #[command(flatten)]
    options: Options,
}

#[derive(Serialize)]
struct CheckedItem<'a> {
    lane_id: &'a str,
    kind: ItemKind,
    status: &'static str,
    /// Whether the archive counts the item, if the archive can tell.
    is_counted: Option<bool>,
    error: Option<String>,
}

#[derive(Serialize)]
struct Summary<'a> {
    round: RoundId,
    is_valid: bool,
    is_cancelled: Option<bool>,
    archive_state: Option<ArchiveState>,
    is_public_archive: bool,
    items: Vec<CheckedItem<'a>>,
}

/// Returns whether the public `archive` counts the item of `row`, if it can tell.
fn find_ciphertext(
    session: &Session,
    carrier: &Carrier,
    archive: &Report,
    kind: ItemKind,
    row: &VerdictRow<'_>,
) -> Option<bool> {
    let ciphertexts = (archive.ciphertexts.as_ref()).filter(|_| kind == ItemKind::Bid)?;
    let bid = carrier.book.lanes().get(&row.lane)?.bid().bytes();
    let is_listed = ciphertexts.contains_bid(&session.round, row.lane, bid);
    // A refused bid has the ciphertext of the carrier's counted bid at the same price.
    (!is_listed || row.reason.is_none()).then_some(is_listed)
}

fn check_item<'a>(
    session: &Session,
    carrier: &Carrier,
    archive: Option<&Report>,
    kind: ItemKind,
    row: &VerdictRow<'a>,
) -> CheckedItem<'a> {
    let is_counted = archive.and_then(|archive| match (kind, archive.state()) {
        _ if archive.is_public() => find_ciphertext(session, carrier, archive, kind, row),
        (ItemKind::Bid, ArchiveState::ResultPublished | ArchiveState::Completed) => {
            Some(archive.bids.find_bid(carrier.index, row.lane) == Some(row.id))
        }
        // An archive lists claims by lane and carrier, so a duplicate's first claim is there too.
        (ItemKind::Claim, ArchiveState::Completed) if row.reason.is_none() => Some(
            archive
                .claims
                .binary_search(&Claim {
                    lane: row.lane,
                    carrier: carrier.index,
                })
                .is_ok(),
        ),
        _ => None,
    });
    let contradiction = match (row.status, is_counted) {
        ("accepted", Some(false)) => Some("it has a receipt, but the archive does not count it"),
        ("refused", Some(true)) => Some("it was refused, but the archive counts it"),
        _ => None,
    };
    let error = carrier
        .book
        .verify_verdict(&session.round, kind, row.lane)
        .err()
        .map(|error| error.to_string());
    let error = error.or(contradiction.map(str::to_owned));
    CheckedItem {
        lane_id: row.lane_id,
        kind,
        status: row.status,
        is_counted,
        error,
    }
}

impl Summary<'_> {
    fn format_text(&self, session: &Session) -> String {
        let is_decided = |item: &&CheckedItem| matches!(item.status, "accepted" | "refused");
        let format_row = |item: &CheckedItem| {
            let finding = match (&item.error, item.is_counted) {
                (Some(error), _) => format!("INVALID: {error}"),
                _ if is_decided(&item) => return None,
                (None, Some(true)) => "counted, according to the archive".to_owned(),
                (None, Some(false)) => "not counted, according to the archive".to_owned(),
                (None, None) => "nothing to check".to_owned(),
            };
            let kind = if item.kind == ItemKind::Bid {
                "bid"
            } else {
                "claim"
            };
            Some([
                item.lane_id.to_owned(),
                kind.to_owned(),
                item.status.replace('_', " "),
                finding,
            ])
        };
        let rows: Vec<_> = self.items.iter().filter_map(format_row).collect();
        let table = if rows.is_empty() {
            String::new()
        } else {
            format_table(["lane", "item", "status", "finding"], rows) + "\n"
        };
        let conclusion = match self.archive_state {
            _ if !self.is_valid => {
                "Verification FAILED. Keep the directory and the archive as evidence."
            }
            _ if self.is_cancelled == Some(true) => &describe_cancellation(session),
            _ if self.is_public_archive => {
                "They are signed by the committee, and the audited archive agrees on the bids. A public archive lists no claims."
            }
            Some(ArchiveState::Completed) => {
                "They are signed by the committee, and the audited archive agrees."
            }
            Some(ArchiveState::ResultPublished) => {
                "They are signed by the committee, and the audited archive agrees on the bids. It has no claims yet."
            }
            _ => "They are signed by the committee.",
        };
        let decided_count = self.items.iter().filter(is_decided).count();
        format!(
            "{table}Receipts and refusals checked in {}: {decided_count}.\n{conclusion}",
            session.describe_round()
        )
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    if let Some(path) = &arguments.award {
        return verify_award(&arguments.options.committee.load()?, path, output);
    }
    if let Some(path) = &arguments.dispute {
        return verify_dispute(&arguments.options.committee.load()?, path, output);
    }
    if let Some(path) = &arguments.receipts {
        return verify_receipts(
            arguments.options.committee.load()?,
            path,
            arguments.archive.as_deref(),
            output,
        );
    }
    let session = Session::open(arguments.options, DefaultRound::LatestSaved, output)?;
    let (carrier, is_cancelled) = arguments.refresh_options.load_carrier(&session, output)?;
    ensure!(
        !carrier.book.lanes().is_empty() || is_cancelled == Some(true),
        "no bids are saved for {}",
        session.describe_round()
    );
    let archive = arguments
        .archive
        .map(|path| {
            audit_round(
                session.client.committee(),
                session.round.id(),
                &path,
                output,
            )
        })
        .transpose()?;
    let is_same_round = |report: &Report| {
        report.round.as_ref().map(|round| round.digest()) == Some(session.round.digest())
    };
    ensure!(
        archive.as_ref().is_none_or(is_same_round),
        "the archive has another manifest or other keys than the saved round {}",
        session.round.id()
    );
    let mut items = Vec::new();
    for kind in [ItemKind::Bid, ItemKind::Claim] {
        let rows = list_verdicts(&session, &carrier, kind);
        items.extend(
            rows.iter()
                .map(|row| check_item(&session, &carrier, archive.as_ref(), kind, row)),
        );
    }
    let is_valid = items.iter().all(|item| item.error.is_none());
    let summary = Summary {
        round: session.round.id(),
        is_valid,
        is_cancelled: archive
            .as_ref()
            .and_then(read_cancellation)
            .or(is_cancelled),
        is_public_archive: archive.as_ref().is_some_and(Report::is_public),
        archive_state: archive.map(|archive| archive.state()),
        items,
    };
    output.print_result(&summary, || summary.format_text(&session));
    Ok(if is_valid && summary.is_cancelled != Some(true) {
        (arguments.refresh_options).qualify_status(
            &session,
            ExitStatus::Success,
            summary.is_cancelled,
        )
    } else {
        ExitStatus::Failed
    })
}

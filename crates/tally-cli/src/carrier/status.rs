//! `tally carrier status`: each lane's saved verdict.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::PathBuf;

use serde::Serialize;
use tally_client::SavedLane;
use tally_protocol::api::encode_base64;
use tally_protocol::{ItemId, ItemKind, LaneIndex, Price, Reason, RoundId};
use tally_sheets::{DECOY, Format, write_receipts};

use super::recover::read_or_recover_carrier;
use super::session::{Carrier, DefaultRound, Options, Session};
use crate::exit::ExitStatus;
use crate::files::write_file;
use crate::output::{Output, format_table};

/// Show each saved bid as accepted, refused, not yet known or not sent, without the network
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier status
  tally carrier status --round 7 --output receipts.xlsx

Exit codes: 0 all accepted, 1 some refused, 3 some not yet known or not sent.")]
pub struct Arguments {
    /// Also write the lanes and their receipts to this .xlsx or .csv file. It has no prices.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

/// Returns a bid's price, or the word for a bid that says no at every step.
pub fn format_bid_price(price: Option<Price>) -> String {
    price.map_or(DECOY.to_owned(), |price| price.to_string())
}

/// The state of one saved bid or claim.
#[derive(Serialize)]
pub struct VerdictRow<'a> {
    #[serde(skip)]
    pub lane: LaneIndex,
    pub lane_id: &'a str,
    pub bid_price: Option<Price>,
    /// `accepted`, `refused`, `unknown` or `not_sent`.
    pub status: &'static str,
    pub reason: Option<Reason>,
    remedy: Option<&'static str>,
    pub id: ItemId,
    receipt: Option<String>,
}

/// Returns the carrier's saved items of this `kind`, in the order of the manifest.
pub fn list_verdicts<'a>(
    session: &'a Session,
    carrier: &Carrier,
    kind: ItemKind,
) -> Vec<VerdictRow<'a>> {
    let create_row = |(&lane, saved): (&LaneIndex, &SavedLane)| {
        let (item, terms) = (saved.get_item(kind)?, session.get_lane(lane));
        let verdict = item.verdict();
        Some(VerdictRow {
            lane,
            lane_id: &terms.id,
            bid_price: saved.step().map(|step| terms.get_price(step)),
            status: item.status_code(),
            reason: verdict.reason(),
            remedy: verdict.reason().map(Reason::remedy),
            id: carrier.book.get_item_id(&session.round, kind, lane)?,
            receipt: verdict.receipt().map(encode_base64),
        })
    };
    carrier.book.lanes().iter().filter_map(create_row).collect()
}

/// The states of a carrier's bids or claims.
#[derive(Serialize)]
pub struct VerdictSummary<'a> {
    round: RoundId,
    kind: ItemKind,
    accepted_count: usize,
    refused_count: usize,
    unknown_count: usize,
    not_sent_count: usize,
    lanes: Vec<VerdictRow<'a>>,
}

impl<'a> VerdictSummary<'a> {
    pub fn new(session: &'a Session, carrier: &Carrier, kind: ItemKind) -> Self {
        let lanes = list_verdicts(session, carrier, kind);
        let count_rows = |status| lanes.iter().filter(|row| row.status == status).count();
        Self {
            round: session.round.id(),
            kind,
            accepted_count: count_rows("accepted"),
            refused_count: count_rows("refused"),
            unknown_count: count_rows("unknown"),
            not_sent_count: count_rows("not_sent"),
            lanes,
        }
    }

    /// An open question takes precedence over a refusal, since only it calls for a retry.
    pub fn get_exit_status(&self) -> ExitStatus {
        match (self.unknown_count + self.not_sent_count, self.refused_count) {
            (0, 0) => ExitStatus::Success,
            (0, _) => ExitStatus::Failed,
            _ => ExitStatus::Unavailable,
        }
    }

    pub fn format_text(&self, session: &Session) -> String {
        let format_row = |row: &VerdictRow| {
            let status = match (row.status, row.reason) {
                (_, Some(reason)) => format!("refused: {reason}"),
                ("unknown", _) => "not yet known".to_owned(),
                (status, _) => status.replace('_', " "),
            };
            [
                row.lane_id.to_owned(),
                format_bid_price(row.bid_price),
                status,
                format!("{:.16}", row.id),
            ]
        };
        let (noun, command) = match self.kind {
            ItemKind::Bid => ("Bids", "submit"),
            ItemKind::Claim => ("Declarations", "claim"),
        };
        let mut text = String::new();
        if !self.lanes.is_empty() {
            text = format_table(
                ["lane", "bid", "status", "id"],
                self.lanes.iter().map(format_row),
            ) + "\n";
        }
        let Self {
            accepted_count,
            refused_count,
            unknown_count,
            not_sent_count,
            ..
        } = self;
        let _ = writeln!(
            text,
            "{noun} in {}: {accepted_count} accepted, {refused_count} refused, {unknown_count} not yet known.",
            session.describe_round()
        );
        for reason in self
            .lanes
            .iter()
            .filter_map(|row| row.reason)
            .collect::<BTreeSet<_>>()
        {
            let _ = writeln!(
                text,
                "{reason}: {} Remedy: {}",
                reason.description(),
                reason.remedy()
            );
        }
        if *unknown_count > 0 {
            let _ = writeln!(
                text,
                "Not yet known: run `tally carrier {command}` again, which resends the same bytes. Once the \
                 round has ended, `tally carrier verify --archive FILE` tells what was counted."
            );
        }
        if *not_sent_count > 0 {
            let _ = writeln!(
                text,
                "Prepared but NOT SENT: {not_sent_count}. Run `tally carrier {command}`."
            );
        }
        text
    }
}

/// Prints the states of the carrier's items of this `kind`, and returns their exit status.
pub fn print_verdicts(
    session: &Session,
    carrier: &Carrier,
    kind: ItemKind,
    output: &Output,
) -> ExitStatus {
    let summary = VerdictSummary::new(session, carrier, kind);
    output.print_result(&summary, || summary.format_text(session));
    summary.get_exit_status()
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(arguments.options, DefaultRound::LatestSaved)?;
    let carrier = read_or_recover_carrier(&session, output)?;
    if let Some(path) = &arguments.output {
        let bytes = write_receipts(
            Format::from_path(path)?,
            &carrier.book.list_receipt_rows(&session.round),
        )?;
        write_file(path, |file| file.write_all(&bytes))?;
        output.print_message(&format!("Wrote the receipts to {}.", path.display()));
    }
    Ok(print_verdicts(&session, &carrier, ItemKind::Bid, output))
}

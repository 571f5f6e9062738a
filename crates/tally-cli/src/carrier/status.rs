//! `tally carrier status`: each lane's saved verdict.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::PathBuf;

use serde::Serialize;
use tally_client::SavedLane;
use tally_protocol::api::encode_base64;
use tally_protocol::{ItemId, ItemKind, LaneIndex, Reason, RoundId};
use tally_sheets::{Format, write_receipts};
use utoipa::ToSchema;

use super::bid_price::BidPrice;
use super::calendar::CalendarOption;
use super::confirmed::describe_interrupted_sheet;
use super::recovery::RefreshOptions;
use super::session::{Carrier, DefaultRound, Options, Session};
use crate::exit::ExitStatus;
use crate::files::write_private_file;
use crate::output::{Output, format_table};

/// Show each bid of the key as accepted, refused, not yet known or not sent
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier status
  tally carrier status --round 7 --output receipts.xlsx
  tally carrier status --calendar claim.ics

Exit codes: 0 all accepted, 1 some refused, or the round was cancelled, 3 some not yet known or not sent,
or too few nodes say whether the round was cancelled.")]
pub struct Arguments {
    /// Also write the lanes and their receipts to this .xlsx or .csv file, replacing it. It has no prices.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    calendar: CalendarOption,
    #[command(flatten)]
    refresh_options: RefreshOptions,
    #[command(flatten)]
    options: Options,
}

/// The state of one saved bid or claim.
#[derive(Serialize, ToSchema)]
pub struct VerdictRow<'a> {
    #[serde(skip)]
    pub lane: LaneIndex,
    pub lane_id: &'a str,
    #[serde(flatten)]
    price: BidPrice,
    /// `accepted`, `refused`, `unknown` or `not_sent`.
    pub status: &'static str,
    /// Whether the bid is from another device, and the carrier has not confirmed it.
    is_unconfirmed: bool,
    /// For a duplicate, the bid that counts, if it was recovered.
    counted_bid: Option<BidPrice>,
    pub reason: Option<Reason>,
    remedy: Option<&'static str>,
    pub id: ItemId,
    receipt: Option<String>,
}

impl VerdictRow<'_> {
    fn format_cells(&self) -> [String; 4] {
        let mut status = match (self.status, self.reason) {
            (_, Some(reason)) => format!("refused: {reason}"),
            ("unknown", _) => "not yet known".to_owned(),
            (status, _) => status.replace('_', " "),
        };
        if let Some(counted) = &self.counted_bid {
            status += &format!("; the bid that counts is {}", counted.text);
        } else if self.is_unconfirmed {
            status += ", from another device";
        }
        [
            self.lane_id.to_owned(),
            self.price.text.clone(),
            status,
            format!("{:.16}", self.id),
        ]
    }
}

/// What to do about bids that the carrier does not recognize.
pub const STOLEN_KEY_ADVICE: &str =
    "If they are not yours, your key is stolen: tell the exchange, and ask it to replace the key.";

/// Returns the sentences for a carrier whose round was cancelled.
pub fn describe_cancellation(session: &Session) -> String {
    format!(
        "CANCELLED: {} {}, so none of its bids counts. Submit a sheet in the next round.",
        session.describe_round(),
        session.describe_ending()
    )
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
            price: BidPrice::new(terms, saved.steps()),
            status: item.status_code(),
            is_unconfirmed: saved.is_unconfirmed(),
            counted_bid: None,
            reason: verdict.reason(),
            remedy: verdict.reason().map(Reason::remedy),
            id: carrier.book.get_item_id(&session.round, kind, lane)?,
            receipt: verdict.receipt().map(encode_base64),
        })
    };
    carrier.book.lanes().iter().filter_map(create_row).collect()
}

/// The states of a carrier's bids or claims.
#[derive(Serialize, ToSchema)]
pub struct VerdictSummary<'a> {
    round: RoundId,
    /// If true, no bid counts. Null if the committee was not asked or did not answer.
    is_cancelled: Option<bool>,
    kind: ItemKind,
    accepted_count: usize,
    refused_count: usize,
    unknown_count: usize,
    not_sent_count: usize,
    lanes: Vec<VerdictRow<'a>>,
}

impl<'a> VerdictSummary<'a> {
    pub fn new(
        session: &'a Session,
        carrier: &Carrier,
        kind: ItemKind,
        is_cancelled: Option<bool>,
    ) -> Self {
        let lanes = list_verdicts(session, carrier, kind);
        let count_rows = |status| lanes.iter().filter(|row| row.status == status).count();
        Self {
            round: session.round.id(),
            is_cancelled,
            kind,
            accepted_count: count_rows("accepted"),
            refused_count: count_rows("refused"),
            unknown_count: count_rows("unknown"),
            not_sent_count: count_rows("not_sent"),
            lanes,
        }
    }

    /// Adds to each duplicate the bid that has since replaced it in the book of `carrier`.
    pub fn add_counted_bids(&mut self, session: &Session, carrier: &Carrier) {
        for row in &mut self.lanes {
            let saved = &carrier.book.lanes()[&row.lane];
            let terms = session.get_lane(row.lane);
            row.counted_bid = (row.reason.is_some() && saved.may_be_counted())
                .then(|| BidPrice::new(terms, saved.steps()));
        }
    }

    /// An open question takes precedence over a refusal, since only it calls for a retry.
    pub fn get_exit_status(&self) -> ExitStatus {
        match (self.unknown_count + self.not_sent_count, self.refused_count) {
            _ if self.is_cancelled == Some(true) => ExitStatus::Failed,
            (0, 0) => ExitStatus::Success,
            (0, _) => ExitStatus::Failed,
            _ => ExitStatus::Unavailable,
        }
    }

    pub fn format_text(&self, session: &Session) -> String {
        if self.is_cancelled == Some(true) {
            return describe_cancellation(session);
        }
        let (noun, command) = match self.kind {
            ItemKind::Bid => ("Bids", "submit"),
            ItemKind::Claim => ("Declarations", "claim"),
        };
        let mut text = String::new();
        if !self.lanes.is_empty() {
            text = format_table(
                ["lane", "bid", "status", "id"],
                self.lanes.iter().map(VerdictRow::format_cells),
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
        let unconfirmed_count = self.lanes.iter().filter(|row| row.is_unconfirmed).count();
        if unconfirmed_count > 0 {
            let _ = writeln!(
                text,
                "Bids from another device: {unconfirmed_count}. {STOLEN_KEY_ADVICE}"
            );
        }
        text
    }

    /// Prints the states, and returns their exit status.
    pub fn print(&self, session: &Session, output: &Output) -> ExitStatus {
        output.print_result(self, || self.format_text(session));
        self.get_exit_status()
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let mut session = Session::open(arguments.options, DefaultRound::LatestSaved, output)?;
    if arguments.calendar.is_set() && !arguments.refresh_options.offline {
        session.status = session.get_committee_status();
    }
    arguments.calendar.write_calendar(&session, output)?;
    let (mut carrier, is_cancelled) = arguments.refresh_options.load_carrier(&session, output)?;
    let interruption = describe_interrupted_sheet(&session, &mut carrier)?;
    if let Some(path) = &arguments.output {
        let bytes = write_receipts(
            Format::from_path(path)?,
            &carrier.book.list_receipt_rows(&session.round),
        )?;
        write_private_file(path, |file| file.write_all(&bytes))?;
        output.print_message(&format!("Wrote the receipts to {}.", path.display()));
    }
    let status = VerdictSummary::new(&session, &carrier, ItemKind::Bid, is_cancelled)
        .print(&session, output);
    let Some(message) = interruption.filter(|_| is_cancelled != Some(true)) else {
        return Ok((arguments.refresh_options).qualify_status(&session, status, is_cancelled));
    };
    output.print_message(&message);
    Ok(ExitStatus::Unavailable)
}

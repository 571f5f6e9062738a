//! `tally carrier awards`: the carrier's outcome on each lane, with the exchange's notice checked.

use std::path::PathBuf;

use serde::Serialize;
use tally_client::{
    AwardRecord, CarrierAwards, LaneOutcome, OutcomeKind, SummaryLookup, decode_openings,
};
use tally_protocol::api::Phase;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Checkpoint, ExchangeSigned, LaneOpenings, LaneStatus, Manifest, Price, RoundId,
};
use tally_sheets::{DECOY, Format, Value, WriteError, write_rows};
use utoipa::ToSchema;

use super::award_proof::ExportArguments;
use super::bid_price::BidPrice;
use super::recovery::read_or_recover_carrier;
use super::send::prove_in_parallel;
use super::session::{Carrier, DefaultRound, Options, Session};
use crate::exit::ExitStatus;
use crate::files::write_private_file;
use crate::output::{Output, format_table};

/// Show the clearing price and the carrier's outcome on each lane that it bid on
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier awards --round 7 --output awards.xlsx
  tally carrier awards --round 7 --export round-7.award

The exchange's notice is checked against what the committee certified, and saved. If it is wrong,
the evidence is saved for `tally carrier verify --dispute`.
Exit codes: 0 the awards are final, 1 the exchange broke the award rule, 3 there is no result yet,
the claim period is not over, or the exchange has not posted its notices.")]
pub struct Arguments {
    /// Also write each lane's route, prices and outcome to this .xlsx or .csv file, replacing it.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    export: ExportArguments,
    #[command(flatten)]
    options: Options,
}

#[derive(Serialize, ToSchema)]
struct OutcomeRow<'a> {
    lane_id: &'a str,
    origin: &'a str,
    destination: &'a str,
    currency: &'a str,
    #[serde(flatten)]
    price: BidPrice,
    #[schema(value_type = String)]
    lane_status: LaneStatus,
    #[schema(value_type = Option<String>)]
    clearing_price: Option<Price>,
    outcome: &'static str,
    /// The number of units that the carrier hauls. Without `max_units`, it is 0 or 1.
    awarded_units: u8,
    #[serde(skip)]
    offered_units: usize,
    explanation: String,
}

impl<'a> OutcomeRow<'a> {
    fn new(session: &'a Session, outcome: &LaneOutcome) -> Self {
        let terms = session.get_lane(outcome.lane);
        Self {
            lane_id: &terms.id,
            origin: &terms.origin,
            destination: &terms.destination,
            currency: &terms.currency,
            price: BidPrice::new(terms, outcome.steps),
            awarded_units: outcome.awarded_units,
            offered_units: outcome.steps.as_slice().len(),
            lane_status: outcome.summary.status(),
            clearing_price: outcome
                .summary
                .clearing_step
                .map(|step| terms.get_price(step)),
            outcome: outcome.kind.code(),
            explanation: outcome.explain(session.round.manifest().award_rule),
        }
    }

    fn format_cells(&self) -> [String; 4] {
        [
            self.lane_id.to_owned(),
            self.price.text.clone(),
            (self.clearing_price).map_or(self.lane_status.code().to_owned(), |price| {
                price.to_string()
            }),
            match (self.awarded_units, self.offered_units) {
                (awarded @ 1.., offered @ 2..) => format!(
                    "{}: {awarded} of {offered} units",
                    self.outcome.replace('_', " ")
                ),
                _ => self.outcome.replace('_', " "),
            },
        ]
    }
}

/// What the carrier has of a round's end.
struct Documents {
    summaries: Box<dyn SummaryLookup>,
    awards: CarrierAwards,
    record: Option<AwardRecord>,
    /// Why the awards are not final.
    delay: Option<String>,
}

/// Reads the saved notice. Without one, it asks the nodes, and saves the notice once they have it.
fn load_documents(session: &Session, carrier: &Carrier) -> anyhow::Result<Documents> {
    let (directory, round) = (&session.directory, &session.round);
    if let Some(record) = directory.read_award_record(round, &carrier.key.public_key())? {
        return Ok(Documents {
            summaries: Box::new(record.overview.summaries.lanes.clone()),
            awards: record.clone().into(),
            record: Some(record),
            delay: None,
        });
    }
    let mut delay = (session.describe_current_phase()).map(|phase| format!("it {phase}"));
    let summaries: Box<dyn SummaryLookup> = match delay {
        Some(_) => Box::new(session.get_own_summaries(carrier.book.lanes().keys().copied())?),
        // A standing can have lanes that the book lacks.
        None => Box::new(session.get_summaries()?),
    };
    let mut awards = CarrierAwards::default();
    if delay.is_none() {
        let request = (session.client).fetch_carrier_awards(round, &carrier.key, &mut awards);
        if let Err(error) = session.runtime.block_on(request) {
            session.check_not_abandoned(&error)?;
            delay = Some(match awards.is_awaiting_notice() {
                true => "the exchange has not posted its notices".to_owned(),
                false => error.to_string(),
            });
        }
    }
    let mut record = None;
    if awards.notice.is_some() {
        record = AwardRecord::new(session.get_overview()?, &awards);
        (record.iter()).try_for_each(|record| directory.save_award_record(round, record))?;
    }
    Ok(Documents {
        summaries,
        awards,
        record,
        delay,
    })
}

/// Reads the exchange's saved openings, or else downloads and saves them.
fn load_openings(
    session: &Session,
    checkpoint: &Checkpoint,
) -> anyhow::Result<ExchangeSigned<LaneOpenings>> {
    let (directory, round) = (&session.directory, &session.round);
    let saved = directory.read_openings(round)?;
    if let Some(Ok(openings)) = saved.map(|bytes| decode_openings(round, checkpoint, &bytes)) {
        return Ok(openings);
    }
    let openings = session
        .runtime
        .block_on(session.client.get_openings(round, checkpoint))?;
    // It is only a cache for offline use.
    _ = directory.save_openings(round, &encode_versioned(&openings));
    Ok(openings)
}

/// A carrier's outcome on each of its lanes.
#[derive(Serialize, ToSchema)]
pub struct AwardReport<'a> {
    round: RoundId,
    /// Whether no outcome will change.
    is_final: bool,
    lanes: Vec<OutcomeRow<'a>>,
    /// The proof that `--export` has written.
    award_file: Option<String>,
    /// The saved evidence of a notice that breaks the award rule.
    dispute_file: Option<String>,
    /// What that file reveals.
    dispute_disclosure: Option<String>,
    /// The summary for a person.
    #[serde(skip)]
    pub conclusion: String,
    #[serde(skip)]
    pub exit_status: ExitStatus,
}

/// Checks and saves the exchange's notice, and the evidence if it is wrong.
pub fn check_awards<'a>(
    session: &'a Session,
    export: &ExportArguments,
    output: &Output,
) -> anyhow::Result<AwardReport<'a>> {
    let saved = session.read_carrier()?;
    let Documents {
        mut summaries,
        mut awards,
        record,
        delay,
    } = load_documents(session, &saved)?;
    // The standing alone gives the outcome of every declared lane.
    let carrier = read_or_recover_carrier(session, output).or_else(|error| {
        if awards.standing.is_none() {
            return Err(error);
        }
        output.print_message(&format!(
            "Warning: only declared lanes are shown: {error:#}."
        ));
        Ok(saved)
    })?;
    let lanes = carrier.book.lanes().keys().copied();
    if (lanes.clone()).any(|lane| summaries.get_summary(lane).is_none()) {
        summaries = Box::new(session.get_own_summaries(lanes)?);
    }
    let Carrier { key, book, .. } = &carrier;
    let opened_lanes = prove_in_parallel(
        &awards.list_sealed_lanes(&session.round, book),
        output.start_progress("Checking"),
        |lane| Ok(lane.open(&session.round, key)),
    )?;
    let opened_lanes = Vec::from_iter(opened_lanes.into_iter().flatten());
    let list_outcomes = |awards: &CarrierAwards| {
        awards.list_opened_outcomes(&session.round, &*summaries, key, book, &opened_lanes)
    };
    let mut outcomes = list_outcomes(&awards);
    if let Some(standing) = &awards.standing
        && outcomes.iter().any(LaneOutcome::needs_openings)
    {
        match load_openings(session, &standing.checkpoint.statement) {
            Ok(openings) => awards.openings = Some(openings),
            Err(error) => output.print_message(&format!(
                "Warning: the exchange's list of re-listed lanes is not checked: {error}."
            )),
        }
        outcomes = list_outcomes(&awards);
    }
    let rows: Vec<_> = outcomes
        .iter()
        .map(|outcome| OutcomeRow::new(session, outcome))
        .collect();
    let disputed = LaneOutcome::select_disputed(&session.round, &outcomes);
    let disclosure = disputed.map(|outcome| outcome.describe_disclosure(&session.round));
    let dispute_path = disputed
        .and_then(|outcome| {
            awards.create_dispute(&session.round, &carrier.key, &carrier.book, outcome.lane)
        })
        .map(|dispute| session.directory.save_dispute(&session.round, &dispute))
        .transpose()?
        .map(|path| path.display().to_string());
    let proof_path = export.export_proof(session, &carrier, record, awards.is_final())?;

    let round = session.describe_round();
    let conclusion = match (&delay, disputed.zip(dispute_path.as_ref())) {
        (_, Some((outcome, path))) => format!(
            "Lane {:?}: {}\nThe evidence is saved privately. {}\nIf you share it, anyone can check \
             it with `tally carrier verify --dispute {path}`.",
            session.get_lane(outcome.lane).id,
            outcome.explain(session.round.manifest().award_rule),
            disclosure.as_deref().unwrap_or_default()
        ),
        (Some(cause), _) if !awards.has_ended() => format!(
            "The awards of {round} are not final: {cause}.\nLanes left for `tally carrier claim`: {}.",
            carrier.book.list_open_lanes(&*summaries).len()
                + carrier.book.list_unconfirmed_lanes(&*summaries).len()
        ),
        (Some(cause), _) => format!("The awards of {round} are not final: {cause}."),
        (None, _) => {
            let awarded = (outcomes.iter()).filter(|outcome| outcome.kind == OutcomeKind::Awarded);
            format!(
                "Lanes awarded in {round}: {} of {}.",
                awarded.count(),
                rows.len()
            )
        }
    };
    let is_proven = awards.is_final() && !outcomes.iter().any(LaneOutcome::is_unproven);
    Ok(AwardReport {
        round: session.round.id(),
        is_final: awards.is_final(),
        lanes: rows,
        award_file: proof_path.map(|path| path.display().to_string()),
        dispute_file: dispute_path,
        dispute_disclosure: disclosure,
        conclusion,
        exit_status: match (disputed, is_proven) {
            (Some(_), _) => ExitStatus::Failed,
            (None, true) => ExitStatus::Success,
            (None, false) => ExitStatus::Unavailable,
        },
    })
}

/// Returns the file of `--output`. It says in each row whether the outcome is final.
fn write_outcomes(
    format: Format,
    manifest: &Manifest,
    report: &AwardReport,
) -> Result<Vec<u8>, WriteError> {
    let mut header = vec![
        "round_id",
        "lane_id",
        "origin",
        "destination",
        "currency",
        "bid_price",
        "clearing_price",
        "outcome",
        "is_final",
        "explanation",
    ];
    let has_units = !manifest.find_max_units().is_one();
    if has_units {
        header.extend(["offered_units", "awarded_units"]);
    }
    let is_final = if report.is_final { "yes" } else { "no" };
    let rows = report.lanes.iter().map(|row| {
        let mut cells = vec![
            Value::Integer(report.round.0),
            row.lane_id.into(),
            row.origin.into(),
            row.destination.into(),
            row.currency.into(),
            row.price.bid_price.map_or(DECOY.into(), Value::Price),
            row.clearing_price.into(),
            row.outcome.into(),
            is_final.into(),
            row.explanation.as_str().into(),
        ];
        if has_units {
            cells.extend([row.offered_units as u64, row.awarded_units.into()].map(Value::Integer));
        }
        cells
    });
    write_rows(format, &header, rows)
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let format = arguments
        .output
        .as_deref()
        .map(Format::from_path)
        .transpose()?;
    let session = Session::open(
        arguments.options,
        DefaultRound::LatestKnownFrom(Phase::Claiming),
        output,
    )?;
    let report = check_awards(&session, &arguments.export, output)?;
    if let Some((path, format)) = arguments.output.as_deref().zip(format) {
        let bytes = write_outcomes(format, session.round.manifest(), &report)?;
        write_private_file(path, |file| file.write_all(&bytes))?;
        output.print_message(&format!("Wrote the outcomes to {}.", path.display()));
    }
    output.print_result(&report, || {
        let header = ["lane", "bid", "clearing price", "outcome"];
        let table = format_table(header, report.lanes.iter().map(OutcomeRow::format_cells));
        let export = (report.award_file.as_ref()).map_or(String::new(), |path| {
            format!("Anyone can check your awards with `tally carrier verify --award {path}`.")
        });
        format!("{table}\n{}\n{export}", report.conclusion)
    });
    Ok(report.exit_status)
}

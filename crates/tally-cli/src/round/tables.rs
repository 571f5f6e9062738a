//! `tally round result` and `curves`, and the output of a table as text, JSON, CSV or xlsx.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::bail;
use serde::Serialize;
use tally_protocol::rows::{
    CURVE_COLUMNS, CurveRow, RESULT_COLUMNS, ResultRow, list_curves, list_summaries,
};
use tally_protocol::{RoundId, VerifiedRound};
use tally_sheets::{Format, WriteError, write_curves, write_results};

use super::source::{Milestone, SourceArguments};
use crate::audit::LaneCounts;
use crate::files::{write_file, write_private_file};
use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Only this lane. Repeat it for several.
    #[arg(long = "lane", value_name = "LANE_ID")]
    lanes: Vec<String>,
    /// Write a .csv or .xlsx file instead of printing the rows.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    pub source: SourceArguments,
}

#[derive(Serialize)]
struct TableDocument<'a, Row> {
    round: RoundId,
    title: &'a str,
    row_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    output: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows: Option<Vec<Row>>,
}

impl Arguments {
    pub fn check_output_format(&self) -> anyhow::Result<()> {
        self.output.as_deref().map(Format::from_path).transpose()?;
        Ok(())
    }

    pub fn select_lanes(
        &self,
        round: &VerifiedRound,
    ) -> anyhow::Result<impl Fn(&str) -> bool + use<'_>> {
        let known_ids: HashSet<_> = round.manifest().lanes.iter().map(|lane| &lane.id).collect();
        if let Some(id) = self.lanes.iter().find(|id| !known_ids.contains(id)) {
            bail!("round {} has no lane {id:?}", round.id());
        }
        let ids: HashSet<_> = self.lanes.iter().map(String::as_str).collect();
        Ok(move |id: &str| ids.is_empty() || ids.contains(id))
    }

    /// Exports or prints `rows`, followed by `summary`. Only the owner can read a file that `is_private`.
    pub fn print_table<Row: Serialize, const N: usize>(
        &self,
        (round, summary, is_private): (&VerifiedRound, String, bool),
        rows: Vec<Row>,
        header: [&str; N],
        format_row: fn(&Row) -> [String; N],
        write_rows: impl FnOnce(Format, Vec<Row>) -> Result<Vec<u8>, WriteError>,
        output: &Output,
    ) -> anyhow::Result<()> {
        let (round, title, row_count) = (round.id(), &round.manifest().title, rows.len());
        let mut table = TableDocument {
            round,
            title,
            row_count,
            output: None,
            rows: None,
        };
        match &self.output {
            Some(path) => {
                let bytes = write_rows(Format::from_path(path)?, rows)?;
                match is_private {
                    true => write_private_file(path, |file| file.write_all(&bytes))?,
                    false => write_file(path, |file| file.write_all(&bytes))?,
                }
                table.output = Some(path.display().to_string());
            }
            None => table.rows = Some(rows),
        }
        output.print_result(&table, || {
            let content = match &table.output {
                Some(path) => format!("Wrote {row_count} rows to {path}.\n"),
                None => format_table(header, table.rows.iter().flatten().map(format_row)),
            };
            format!("{content}Round {round} ({title}): {summary}.")
        });
        Ok(())
    }
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

pub fn print_results(arguments: &Arguments, output: &Output) -> anyhow::Result<()> {
    arguments.check_output_format()?;
    let (round, summaries) = arguments.source.load_summaries(output)?;
    let is_selected = arguments.select_lanes(&round)?;
    let rows = list_summaries(round.manifest(), summaries);
    let rows: Vec<_> = rows.filter(|row| is_selected(row.lane_id)).collect();
    let summary = LaneCounts::from_iter(rows.iter().map(|row| row.status)).to_string();
    let format_row = |row: &ResultRow| {
        let [bid_count, demand, supply] =
            [Some(row.bid_count), Some(row.demand), row.supply].map(format_optional);
        [
            row.lane_id.to_owned(),
            row.status.code().to_owned(),
            bid_count,
            demand,
            format_optional(row.clearing_price),
            supply,
        ]
    };
    arguments.print_table(
        (&round, summary, false),
        rows,
        RESULT_COLUMNS,
        format_row,
        write_results,
        output,
    )
}

pub fn print_curves(arguments: &Arguments, output: &Output) -> anyhow::Result<()> {
    arguments.check_output_format()?;
    let documents = arguments.source.load_documents(Milestone::Result, output)?;
    let is_selected = arguments.select_lanes(&documents.round)?;
    let rows = list_curves(documents.round.manifest(), &documents.result.lanes);
    let mut rows: Vec<_> = rows.filter(|row| is_selected(row.lane_id)).collect();
    let mut summary = format!(
        "{} decrypted lanes",
        rows.iter().filter(|row| row.step == 0).count()
    );
    if arguments.output.is_none() && !output.is_json() {
        rows.dedup_by_key(|row| (row.lane_id, row.supply));
        summary += "; steps that leave the supply unchanged are omitted";
    }
    let format_row = |row: &CurveRow| {
        [
            row.lane_id.to_owned(),
            row.step.to_string(),
            row.price.to_string(),
            row.supply.to_string(),
        ]
    };
    arguments.print_table(
        (&documents.round, summary, false),
        rows,
        CURVE_COLUMNS,
        format_row,
        write_curves,
        output,
    )
}

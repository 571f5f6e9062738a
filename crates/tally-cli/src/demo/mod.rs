//! `tally demo`: one small round on 21 node processes, with faults at the close, then the audit.

mod narration;
mod plot;
mod report;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use tally_testnet::replay::{LOG_DIRECTORY_NAME, ReplayOptions};
use tally_testnet::run::ARCHIVE_FILE_NAME;
use tally_testnet::workload::{
    GenerateOptions, ScheduleOptions, Workload, generate_workload, parse_faults,
};

use crate::exit::ExitStatus;
use crate::output::Output;
use crate::testnet::run_replay;
use narration::Narrator;

/// Seven of the 21 nodes are impaired, so every quorum needs both slow ones.
const FAULTS: &str = "at_ms,action,nodes,value
-4000,pause,2 6 11 15 20,
-4000,slow,8 17,300
";

/// Run a small round on 21 node processes, with 5 paused and 2 slow at the close, and audit it.
#[derive(Args)]
#[command(after_help = "Examples:
  tally demo
  tally demo --output demo && tally audit demo/archive --committee demo/committee.toml")]
pub struct Arguments {
    /// Keep the archive, the committee file, the results and the nodes' logs in this directory.
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

/// 21 nodes check every proof, so the size is what two cores verify in the time given.
fn create_workload() -> Result<Workload> {
    let defaults = GenerateOptions::default();
    let mut workload = generate_workload(&GenerateOptions {
        bid_count: 1_000,
        carrier_count: Some(250),
        lane_count: 30,
        lane_skew: 1.6,
        min_lane_bids: 1,
        schedule: ScheduleOptions {
            duration_ms: 15_000,
            lead_ms: 5_000,
            margin_ms: 1_000,
            ..defaults.schedule
        },
        invalid_fraction: 0.003,
        duplicate_fraction: 0.003,
        late_fraction: 0.003,
        ..defaults
    })?;
    workload.faults = parse_faults(FAULTS.as_bytes())?;
    Ok(workload)
}

/// Runs `tally demo`.
pub fn run(arguments: &Arguments, output: &Output) -> Result<ExitStatus> {
    let temporary_directory = tempfile::Builder::new().prefix("tally-demo-").tempdir();
    let temporary_directory = temporary_directory.context("cannot create a temporary directory")?;
    let directory = arguments
        .output_directory
        .as_deref()
        .unwrap_or(temporary_directory.path());
    let workload = Arc::new(create_workload()?);

    let mut narrator = Narrator::new(&workload, output);
    let result = run_replay(
        Arc::clone(&workload),
        &ReplayOptions::new(directory),
        |state| narrator.show_state(state),
    );
    drop(narrator);
    let status = match &result {
        Ok((_, summary)) if summary.violation_count == 0 => ExitStatus::Success,
        Ok(_) => ExitStatus::Failed,
        Err(error) => ExitStatus::from_error(error),
    };
    if let Ok((run, summary)) = &result {
        output.print_result(summary, || {
            let hint = match &arguments.output_directory {
                None => {
                    "Run `tally demo --output DIRECTORY` to keep the archive and audit it yourself."
                        .to_owned()
                }
                Some(directory) => format!(
                    "Audit it yourself: tally audit {} --committee {}",
                    directory.join(ARCHIVE_FILE_NAME).display(),
                    directory.join("committee.toml").display()
                ),
            };
            format!(
                "{}\n\n{hint}",
                report::format_report(&workload, run, summary)
            )
        });
    }
    if status == ExitStatus::Failed {
        let directory = arguments
            .output_directory
            .clone()
            .unwrap_or_else(|| temporary_directory.keep());
        let log_directory = directory.join(LOG_DIRECTORY_NAME);
        output.print_message(&format!(
            "The nodes' logs are in {}",
            log_directory.display()
        ));
    }
    result.map(|_| status)
}

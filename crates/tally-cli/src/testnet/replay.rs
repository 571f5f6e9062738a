//! `tally testnet replay` and `tally testnet merge`.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use tally_testnet::get_wall_time_ms;
use tally_testnet::progress::{Progress, ProgressState, Stage};
use tally_testnet::replay::{
    ReplayAborted, ReplayOptions, merge_runs, replay_without_checks, replay_workload,
};
use tally_testnet::run::Run;
use tally_testnet::summary::Summary;
use tally_testnet::workload::{Workload, read_faults};

use super::{create_interruption_error, run_until_signal};
use crate::exit::ExitStatus;
use crate::output::Output;

const MAX_PRINTED_VIOLATIONS: usize = 10;

/// Replay a workload through real node processes, and check the promises.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet replay thursday --output run
  tally testnet replay small --output run --nodes 4 --threshold 3 --rtt-ms 0
  tally testnet replay thursday --output run-2 --committee committee --generator 2/4

Exit codes: 0 every promise held, 1 one was broken or the round could not be run, 2 invalid input.")]
pub struct Arguments {
    /// The directory with lanes.csv, bids.csv and optionally faults.csv.
    workload_directory: PathBuf,
    /// Apply this fault file instead of the workload's faults.csv.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    #[command(flatten)]
    options: ReplayOptions,
}

/// Combine the outputs of several load generators, and check the whole round.
#[derive(Args)]
#[command(after_help = "Example:
  tally testnet merge thursday run-1 run-2 run-3 run-4 --output run")]
pub struct MergeArguments {
    /// The workload that was replayed.
    workload_directory: PathBuf,
    /// The output directory of each generator. The archive is audited if one of them has it.
    #[arg(required = true)]
    inputs: Vec<PathBuf>,
    /// The directory for the combined files.
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
}

pub(super) fn run(arguments: Arguments, output: &Output) -> Result<ExitStatus> {
    let mut workload = Workload::read(&arguments.workload_directory)?;
    if let Some(path) = &arguments.faults {
        workload.faults = read_faults(path)?;
    }
    let mut line = output.start_progress("replay");
    let show_state = |state: &ProgressState| {
        for message in &state.messages {
            // Dropping the progress line erases it.
            line = output.start_progress("replay");
            output.print_message(message);
        }
        line.set_text(&describe_state(state));
    };
    let (workload, options) = (Arc::new(workload), &arguments.options);
    if options.skip_checks {
        let replay =
            async |progress: &Progress| replay_without_checks(workload, options, progress).await;
        run_with_progress(replay, show_state)?;
        drop(line);
        let directory = &options.output_directory;
        output.print_result(&serde_json::json!({ "directory": directory }), || {
            format!(
                "Wrote the inputs of `tally testnet merge` to {}",
                directory.display()
            )
        });
        return Ok(ExitStatus::Success);
    }
    let (_, summary) = run_replay(workload, options, show_state)?;
    drop(line);
    Ok(print_summary(&summary, output))
}

pub(super) fn run_merge(arguments: &MergeArguments, output: &Output) -> Result<ExitStatus> {
    let workload = Workload::read(&arguments.workload_directory)?;
    let summary = merge_runs(&workload, &arguments.inputs, &arguments.output_directory)?;
    Ok(print_summary(&summary, output))
}

/// Replays `workload`, and passes its state to `show_state` ten times a second and at the end.
pub(crate) fn run_replay(
    workload: Arc<Workload>,
    options: &ReplayOptions,
    show_state: impl FnMut(&ProgressState),
) -> Result<(Run, Summary)> {
    let replay = async |progress: &Progress| replay_workload(workload, options, progress).await;
    run_with_progress(replay, show_state)
}

fn run_with_progress<T>(
    replay: impl AsyncFnOnce(&Progress) -> Result<T>,
    mut show_state: impl FnMut(&ProgressState),
) -> Result<T> {
    let progress = Progress::default();
    let result = run_until_signal(async {
        let show_progress = async {
            loop {
                show_state(&progress.take_state());
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            result = replay(&progress) => result,
            never = show_progress => match never as Infallible {},
        }
    });
    show_state(&progress.take_state());
    match result {
        Err(error) if error.is::<ReplayAborted>() => Err(ExitStatus::Failed.attach(error)),
        result => result?.ok_or_else(create_interruption_error),
    }
}

fn describe_state(state: &ProgressState) -> String {
    let ProgressState {
        row_count,
        prepared_count,
        sent_count,
        accepted_count,
        refused_count,
        ..
    } = state;
    match (state.stage, state.close_time_ms.zip(state.phase)) {
        (Stage::Starting, _) => "waiting for the nodes".to_owned(),
        (Stage::KeyGeneration, _) => "generating keys".to_owned(),
        (Stage::Encrypting, _) | (Stage::Replaying, None) => {
            format!("encrypted {prepared_count} of {row_count}")
        }
        (Stage::Replaying, Some((close_time_ms, phase))) => format!(
            "close {:+.1} s, {phase:?}: {sent_count} sent, {accepted_count} accepted, {refused_count} refused",
            (get_wall_time_ms() - close_time_ms) / 1e3
        ),
        (Stage::Downloading, _) => format!(
            "downloading the archive, {} MB",
            state.archive_size / 1_000_000
        ),
        (Stage::Checking, _) => "auditing and checking".to_owned(),
    }
}

/// Returns one line per broken promise, up to a limit.
pub(crate) fn describe_violations(summary: &Summary) -> Vec<String> {
    let violations = summary.violations.iter().take(MAX_PRINTED_VIOLATIONS);
    let mut lines: Vec<_> = violations
        .map(|violation| format!("BROKEN {:?}: {}", violation.promise, violation.message))
        .collect();
    if summary.violation_count > lines.len() {
        lines.push(format!(
            "and {} more",
            summary.violation_count - lines.len()
        ));
    }
    lines
}

fn print_summary(summary: &Summary, output: &Output) -> ExitStatus {
    output.print_result(summary, || format_summary(summary).join("\n"));
    if summary.violation_count == 0 {
        ExitStatus::Success
    } else {
        ExitStatus::Failed
    }
}

fn format_summary(summary: &Summary) -> Vec<String> {
    let format_value =
        |value: Option<f64>| value.map_or("-".to_owned(), |value| format!("{value:.0}"));
    let format_counts = |counts: &std::collections::BTreeMap<&str, usize>| {
        counts
            .iter()
            .map(|(name, count)| format!(", {count} {name}"))
            .collect::<String>()
    };
    let Summary {
        row_count,
        accepted_count,
        unknown_count,
        on_time_uncounted,
        ..
    } = summary;
    let mut lines = vec![
        format!(
            "Rows      {row_count}: {accepted_count} accepted{}, {unknown_count} unknown",
            format_counts(&summary.refusal_counts)
        ),
        format!("Uncounted {on_time_uncounted} valid on-time bids"),
        format!(
            "Receipts  p50 {} ms, p99 {} ms, max {} ms, worst 10 s p99 {} ms, {} accepted/s",
            format_value(summary.receipt_p50_ms),
            format_value(summary.receipt_p99_ms),
            format_value(summary.receipt_max_ms),
            format_value(summary.receipt_worst_window_p99_ms),
            format_value(summary.achieved_bids_per_second),
        ),
        match summary.close_to_result_ms {
            Some(time_ms) => format!(
                "Result    {time_ms} ms after the close{}{}",
                if summary.was_held {
                    ", after an outage hold"
                } else {
                    ""
                },
                format_counts(&summary.lane_counts)
            ),
            None => format!(
                "Result    not published (under the final faults: {:?})",
                summary.liveness
            ),
        },
        format!(
            "Curves    {} lanes equal the plaintext sums of the counted bids",
            summary.exact_lane_count
        ),
        format!(
            "Audit     {}",
            summary
                .audit_passed
                .map_or("not run", |has_passed| if has_passed {
                    "passed"
                } else {
                    "FAILED"
                })
        ),
    ];
    if let Some(rate) = summary.backlog.receipts_per_second {
        lines.push(format!(
            "Backlog   {} s, of up to {} rows, with {rate:.0} accepted/s",
            summary.backlog.second_count, summary.backlog.max_overdue_count,
        ));
    }
    if let Some(crowd) = &summary.crowd {
        lines.push(format!(
            "Uploads   worst 10 s p99 {} ms beyond the upload time, {} uncounted that had time to arrive",
            format_value(crowd.beyond_upload_worst_window_p99_ms),
            crowd.uploadable_uncounted,
        ));
        lines.push(format!(
            "Clients   {} timely bids uncounted, {} times the payload sent, {} connections a page",
            crowd.timely_uncounted, crowd.sent_to_payload_ratio, crowd.connections_per_page,
        ));
        lines.push(format!(
            "Pages     {} of {} verified the result, all within {} ms; the median carrier received {} bytes",
            crowd.page_count - crowd.pages_without_result,
            crowd.page_count,
            format_value(crowd.result_to_all_verified_ms),
            format_value(crowd.received_bytes_p50),
        ));
    }
    if let Some((seconds, size)) = summary
        .node_cpu_seconds_max
        .zip(summary.node_peak_rss_bytes_max)
    {
        lines.push(format!(
            "Nodes     at most {seconds:.1} CPU seconds and {} MiB resident",
            size >> 20
        ));
    }
    lines.extend(describe_violations(summary));
    lines.extend((summary.violation_count == 0).then(|| "Every checked promise held.".to_owned()));
    lines
}

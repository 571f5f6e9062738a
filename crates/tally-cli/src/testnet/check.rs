//! `tally testnet check` and `tally testnet inventory`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use tally_history::{Check, CheckOptions, Report};
use tally_protocol::RoundId;
use tally_testnet::history::{CheckInputs, check_outputs, take_inventory};
use tally_testnet::workload::read_faults;

use crate::exit::ExitStatus;
use crate::output::{Output, format_table};

/// Check every promise against the clients' history, the nodes' disks and the archive.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet replay small --output run --history && tally testnet check run
  tally testnet check run-1 run-2 --faults applied.csv --clock-skew-ms 100 --inventory disks/*

Exit codes: 0 every promise held, 1 one was broken, 2 invalid input.")]
pub struct Arguments {
    /// The output directory of `replay --history`, or that of each load generator.
    #[arg(required = true)]
    directories: Vec<PathBuf>,
    /// The output of `tally testnet inventory`, for nodes that the replay did not start.
    #[arg(long = "inventory", value_name = "FILE", num_args = 1..)]
    inventory_paths: Vec<PathBuf>,
    /// The faults that another tool applied, in the format of faults.csv.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// The largest offset between a node's clock and a load generator's that is not a fault.
    #[arg(long, default_value_t = CheckOptions::default().clock_tolerance_ms)]
    clock_skew_ms: u32,
}

/// Summarize what a stopped node's directories hold of one round, for `tally testnet check`.
#[derive(Args)]
#[command(after_help = "Example:
  tally testnet inventory --config node-7/node.toml --output disks/node-7")]
pub struct InventoryArguments {
    /// The node's configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The round.
    #[arg(long, default_value_t = 1)]
    round: u64,
    /// The file to write. It contains no secret.
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
}

pub(super) fn run(arguments: Arguments, output: &Output) -> Result<ExitStatus> {
    output.print_message("auditing the archive and checking the history");
    let report = check_outputs(&CheckInputs {
        directories: arguments.directories,
        inventory_paths: arguments.inventory_paths,
        faults: arguments.faults.as_deref().map(read_faults).transpose()?,
        options: CheckOptions {
            clock_tolerance_ms: arguments.clock_skew_ms,
            ..CheckOptions::default()
        },
    })?;
    output.print_result(&report, || format_report(&report));
    let has_passed = report.get_failed_checks().next().is_none();
    Ok(if has_passed {
        ExitStatus::Success
    } else {
        ExitStatus::Failed
    })
}

pub(super) fn run_inventory(arguments: &InventoryArguments, output: &Output) -> Result<ExitStatus> {
    let inventory = take_inventory(&arguments.config, RoundId(arguments.round))?;
    inventory.write(&arguments.output_path)?;
    let (node, path) = (inventory.node(), arguments.output_path.display());
    let value = serde_json::json!({ "node": node, "round": arguments.round });
    output.print_result(&value, || {
        format!("Wrote the inventory of node {node} to {path}")
    });
    Ok(ExitStatus::Success)
}

/// Returns one line per example of a violation.
pub(super) fn describe_violations(report: &Report) -> impl Iterator<Item = String> {
    report.get_failed_checks().flat_map(
        |Check {
             promise,
             name,
             examples,
             ..
         }| {
            examples
                .iter()
                .map(move |example| format!("BROKEN {promise} {name}: {example}"))
        },
    )
}

fn format_report(report: &Report) -> String {
    let rows = report.checks.iter().map(|check| {
        let [cases, violations] =
            [check.case_count, check.violation_count].map(|count| count.to_string());
        [
            check.promise.to_string(),
            check.name.to_owned(),
            cases,
            violations,
        ]
    });
    let mut lines = vec![format_table(
        ["promise", "check", "cases", "violations"],
        rows,
    )];
    let missing = &report.statistics.missing_inventories;
    lines.extend(
        missing
            .iter()
            .map(|node| format!("Node {node} has no inventory, so its disk is unchecked.")),
    );
    lines.extend(describe_violations(report));
    lines.extend(
        report
            .get_failed_checks()
            .next()
            .is_none()
            .then(|| "Every promise held.".to_owned()),
    );
    lines.join("\n")
}

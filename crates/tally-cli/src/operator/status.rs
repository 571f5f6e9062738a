//! `tally status`: the state of every node, and the committee's margin.

use serde::Serialize;
use tally_protocol::ShardIndex;
use tally_protocol::api::{ErrorCode, NodeStatus};

use super::checks::{Check, NodeReport, format_checks, get_exit_status};
use super::format_shards;
use super::reports::NodeReports;
use crate::committee::update_file;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::block_on;
use crate::output::{Output, escape_text, format_table};
use crate::time::format_time;

/// Show every machine's round, version, clock and key shares, and the margin above the threshold
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally status --committee committee.toml
  tally status --strict --json

Exit codes: 0 the committee can finish the round, 1 it cannot (with --strict: or there is a
warning), 3 no node answered.")]
pub struct Arguments {
    #[command(flatten)]
    committee: CommitteeArgument,
    /// Treat warnings as failures.
    #[arg(long)]
    strict: bool,
}

#[derive(Serialize)]
struct Report {
    checks: Vec<Check>,
    #[serde(flatten)]
    node_reports: NodeReports,
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let mut committee = arguments.committee.load()?;
    let mut node_reports = block_on(NodeReports::collect(&committee))?;
    // A pipe cannot be updated.
    if count_other_nodes(&node_reports) >= committee.weak_quorum()
        && arguments.committee.path.is_file()
    {
        match update_file(&arguments.committee, None, output) {
            Ok(chain) if chain.id() != committee.id() => {
                node_reports = block_on(NodeReports::collect(&chain))?;
                committee = chain;
            }
            Ok(_) => {}
            Err(error) => output.print_message(&format!("Warning: {error:#}")),
        }
    }
    let report = Report {
        checks: node_reports.run_checks(&committee),
        node_reports,
    };
    let Report {
        checks,
        node_reports,
    } = &report;
    let other_count = count_other_nodes(node_reports);
    output.print_result(&report, || {
        let nodes = format_processes(node_reports);
        let round = node_reports
            .get_median_status()
            .map(|status| match other_count < committee.weak_quorum() {
                true => format_round(status),
                false => {
                    format!("The round is unknown: {other_count} nodes run another committee.\n")
                }
            })
            .unwrap_or_default();
        format!("{round}{nodes}\n{}", format_checks(checks))
    });
    Ok(match node_reports.get_median_status() {
        Some(_) => get_exit_status(checks, arguments.strict),
        None if other_count > 0 => ExitStatus::Failed,
        None => ExitStatus::Unavailable,
    })
}

/// Returns the number of nodes that run another committee.
fn count_other_nodes(reports: &NodeReports) -> usize {
    (reports.nodes.iter())
        .filter(|node| node.error_code == Some(ErrorCode::OtherCommittee))
        .count()
}

fn format_phase(status: &NodeStatus) -> String {
    serde_json::json!(status.phase)
        .as_str()
        .unwrap_or_default()
        .replace('_', " ")
}

fn format_round(status: &NodeStatus) -> String {
    let mut text = format!(
        "Round {}: {}, {} bids accepted\n",
        status.round,
        format_phase(status),
        status.accepted_bid_count
    );
    if let Some(close_time) = status.close_time {
        text += &format!("Close: {}\n", format_time(close_time));
    }
    if let Some(reason) = &status.delay_reason {
        text += &format!("Waiting: {}\n", escape_text(reason));
    }
    text + "\n"
}

/// Lists each coordinator, followed by its firm's further machines.
fn format_processes(reports: &NodeReports) -> String {
    let header = [
        "node", "name", "version", "round", "height", "peers", "shares", "clock", "state",
    ];
    let rows = reports.nodes.iter().flat_map(|coordinator| {
        let (node, further) = (coordinator.node, &reports.further);
        let machines = (further.machines.iter()).filter(move |machine| machine.report.node == node);
        let rows = machines.map(|machine| {
            let mut row = format_row(machine.get_label(), &machine.report, &machine.shards);
            // Only a coordinator has key shares.
            row[6] = "-".to_owned();
            row
        });
        let shards = further.list_coordinator_shards(node);
        [format_row(node.to_string(), coordinator, &shards)]
            .into_iter()
            .chain(rows)
    });
    format_table(header, rows)
}

fn format_row(label: String, report: &NodeReport, shards: &[ShardIndex]) -> [String; 9] {
    let get_cell =
        |format: fn(&NodeStatus) -> String| report.status.as_ref().map_or("-".to_owned(), format);
    [
        label,
        match shards {
            [] => report.name.clone(),
            _ => format!("{}, {}", report.name, format_shards(shards)),
        },
        get_cell(|status| status.version.clone()),
        get_cell(|status| status.round.to_string()),
        get_cell(|status| status.height.to_string()),
        get_cell(|status| {
            status
                .peers
                .iter()
                .filter(|peer| peer.is_live)
                .count()
                .to_string()
        }),
        get_cell(|status| if status.has_key_share { "yes" } else { "no" }.to_owned()),
        report
            .clock_offset_ms
            .map_or("-".to_owned(), |offset| format!("{offset:+} ms")),
        report.error.clone().unwrap_or_else(|| {
            get_cell(|status| {
                if status.is_recovering {
                    "recovering".to_owned()
                } else {
                    format_phase(status)
                }
            })
        }),
    ]
}

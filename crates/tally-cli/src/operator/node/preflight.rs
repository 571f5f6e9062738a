//! `tally node check`: what an operator verifies before a start and before a close.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use tally_client::Client;
use tally_node::admin::AdminStatus;
use tally_node::{NodeSetup, get_available_bytes};
use tally_os::connect_to_host;
use tally_protocol::Placements;
use tally_protocol::api::Phase;

use super::admin_client::AdminClient;
use super::capacity::check_capacity;
use super::machine_checks::{check_machines, check_slots};
use crate::exit::ExitStatus;
use crate::operator::checks::{Check, Severity, format_checks, get_exit_status, list_alarms};
use crate::operator::format_size;
use crate::operator::reports::NodeReports;
use crate::output::Output;

/// Room for three rounds of 800,000 bids.
const RECOMMENDED_DATA_BYTES: u64 = 10_000_000_000;
/// A fifth of the documented key disk, which is never entirely free.
const RECOMMENDED_KEY_BYTES: u64 = 20_000_000;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Check the configuration, disks, clock, speed, peers and key shares, even if the node is stopped
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally node check --config node.toml
  tally node check --strict --json

Exit codes: 0 no check failed, 1 a check failed (with --strict: or warned), 2 the node cannot start
with this configuration.")]
pub struct Arguments {
    /// Treat warnings as failures.
    #[arg(long)]
    strict: bool,
}

pub async fn run(
    arguments: Arguments,
    setup: &NodeSetup,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let (config, committee) = (&setup.config, &setup.committee);
    let get_status = async { AdminClient::new(setup)?.get_status().await };
    let (status, node_reports) = tokio::join!(get_status, NodeReports::collect(committee));
    let node_reports = node_reports?;
    let peer_ports = check_peer_ports(setup, &node_reports.further.placements).await;
    let round = match node_reports
        .get_median_status()
        .filter(|status| status.phase >= Phase::Bidding)
    {
        Some(status) => Client::new(committee.clone())?
            .get_round(status.round)
            .await
            .ok(),
        None => None,
    };
    let identity = format!("node {} of committee {}", setup.node, committee.id());
    let mut checks = vec![
        Check::new("configuration", Severity::Ok, identity),
        check_key_files(setup)?,
        Check::judge_space(
            "key disk",
            get_space(&config.key_directory)?,
            RECOMMENDED_KEY_BYTES,
        ),
        Check::judge_space(
            "data disk",
            get_space(&config.data_directory)?,
            RECOMMENDED_DATA_BYTES,
        ),
        node_reports.check_local_clock(),
        peer_ports,
        check_capacity(setup, round.as_deref())?,
    ];
    checks.extend(check_slots(setup)?);
    let certificate_alarm = setup.find_certificate_alarm();
    checks.extend(
        certificate_alarm.map(|alarm| Check::from_alarm("certificate file", &alarm, [setup.node])),
    );
    let mut committee_checks = node_reports.run_checks(committee);
    match status {
        Ok(status) => {
            checks.extend(check_running_node(&status, setup));
            checks.extend(check_machines(&status, setup, RECOMMENDED_DATA_BYTES));
            // The reports have this node's alarms, unless they keep its API from answering.
            if node_reports
                .statuses()
                .all(|other| other.node != setup.node)
            {
                checks.extend(list_alarms([&status.node]));
            }
        }
        Err(error) => {
            checks.push(Check::new(
                "this node",
                Severity::Warning,
                format!("{error:#}"),
            ));
            // A committee that lacks nodes is no reason to keep this one from starting.
            for check in &mut committee_checks {
                check.severity = check.severity.min(Severity::Warning);
            }
        }
    }
    checks.extend(committee_checks);
    output.print_result(&serde_json::json!({ "checks": checks }), || {
        format_checks(&checks)
    });
    Ok(get_exit_status(&checks, arguments.strict))
}

fn check_key_files(setup: &NodeSetup) -> anyhow::Result<Check> {
    let (severity, detail) = match &setup.list_key_file_problems()?[..] {
        [] => (Severity::Ok, "all are private and erasable".to_owned()),
        problems => (Severity::Warning, problems.join("; ")),
    };
    Ok(Check::new("key files", severity, detail))
}

/// Returns the free space where `directory` is, or will be created.
fn get_space(directory: &Path) -> anyhow::Result<u64> {
    let directory = std::path::absolute(directory)?;
    get_available_bytes(
        directory
            .ancestors()
            .find(|path| path.exists())
            .unwrap_or(&directory),
    )
}

/// Connects to each process of another firm that this one has a link to, in a round of any shard count.
async fn check_peer_ports(setup: &NodeSetup, placements: &Placements) -> Check {
    let attempts =
        setup
            .list_peer_addresses(placements)
            .into_iter()
            .map(|(node, address)| async move {
                let result = tokio::time::timeout(CONNECT_TIMEOUT, connect_to_host(&address)).await;
                (!matches!(result, Ok(Ok(_)))).then_some(node)
            });
    let unreachable = BTreeSet::from_iter(join_all(attempts).await.into_iter().flatten());
    Check::warn_about(
        "peer ports",
        unreachable,
        "cannot connect to",
        "all accept connections",
    )
}

fn check_running_node(status: &AdminStatus, setup: &NodeSetup) -> Vec<Check> {
    let AdminStatus { node, disk, .. } = status;
    let live_count = node.peers.iter().filter(|peer| peer.is_live).count() + 1;
    let needs_shares = setup.config.coordinator.is_none()
        && (Phase::Bidding..=Phase::Decrypting).contains(&node.phase);
    let (severity, state) = match (node.is_recovering, needs_shares, node.has_key_share) {
        (true, _, _) => (Severity::Warning, "catching up"),
        (_, true, false) => (
            Severity::Failure,
            "without usable key shares, and waiting for repair",
        ),
        (_, true, true) => (Severity::Ok, "with usable key shares"),
        (_, false, _) if setup.config.coordinator.is_some() => {
            (Severity::Ok, "as a further machine")
        }
        (_, false, _) => (Severity::Ok, "and needs no key shares in this phase"),
    };
    let unexported = disk
        .stored_rounds
        .iter()
        .filter(|round| !round.is_exported && !round.is_abandoned && round.batch_bytes > 0);
    let unexported: Vec<_> = unexported.map(|round| round.round.to_string()).collect();
    let retention = format!(
        "ended rounds use {}; not exported: {}",
        format_size(
            disk.stored_rounds
                .iter()
                .map(|round| round.batch_bytes)
                .sum()
        ),
        if unexported.is_empty() {
            "none".to_owned()
        } else {
            unexported.join(" ")
        }
    );
    vec![
        Check::new(
            "this node",
            severity,
            format!("in round {}, {state}", node.round),
        ),
        Check::judge_margin("nodes heard", live_count, &setup.committee),
        Check::new("retention", Severity::Ok, retention),
    ]
}

//! Lists, shows and approves the exchange's proposals.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use serde::Serialize;
use tally_client::Client;
use tally_node::admin::Command;
use tally_node::{NodeSetup, get_wall_time};
use tally_protocol::api::ProposalStatus;
use tally_protocol::{Digest, Manifest, Motion};

use super::admin_client::AdminClient;
use super::roster_changes::RosterChanges;
use crate::exit::ExitStatus;
use crate::files::write_file;
use crate::output::{Output, escape_text};
use crate::round::describe_proposal;
use crate::round::{format_lanes, list_lane_ids};
use crate::time::format_time;

/// How long `approve` waits for the log. Until then, the approval is only in the node's memory.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Show a proposal's terms, and what this node's policy says of it
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tally node inspect DIGEST --manifest manifest.json --config node.toml"
)]
pub struct InspectArguments {
    /// The proposal's digest, from `tally node proposals`.
    digest: Digest,
    /// Write the whole manifest, with its lanes and roster, to this file as JSON.
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
}

pub async fn list_proposals(setup: &NodeSetup, output: &Output) -> anyhow::Result<ExitStatus> {
    let status = AdminClient::new(setup)?.get_status().await?.node;
    output.print_result(&status.proposals, || match &status.proposals[..] {
        [] => format!("Round {} has no proposal.", status.round),
        proposals => proposals
            .iter()
            .map(|proposal| format_proposal(proposal, setup))
            .collect(),
    });
    Ok(ExitStatus::Success)
}

fn format_proposal(proposal: &ProposalStatus, setup: &NodeSetup) -> String {
    let objection = proposal
        .objections
        .iter()
        .find(|objection| objection.node == setup.node);
    let decision = match objection {
        _ if proposal.approvals.contains(&setup.node) => "approved".to_owned(),
        Some(objection) => format!("not approved: {}", escape_text(&objection.reason)),
        None if !proposal.is_adopted
            && !proposal.is_expired
            && setup.config.policy.require_operator_approval =>
        {
            "waits for `tally node approve`".to_owned()
        }
        None => "not approved".to_owned(),
    };
    format!(
        "{}\n  {}\n  {} of {} approvals{}\n  This node: {decision}\n\n",
        proposal.digest,
        describe_proposal(proposal),
        proposal.approvals.len(),
        setup.committee.threshold(),
        if proposal.is_adopted { "; adopted" } else { "" },
    )
}

/// A term's name, its value for `--json`, and its text.
struct Term(&'static str, serde_json::Value, String);

impl Term {
    fn new(name: &'static str, value: impl Serialize + ToString) -> Self {
        Self(
            name,
            serde_json::json!(value),
            escape_text(&value.to_string()),
        )
    }

    fn from_time(name: &'static str, time: tally_protocol::Timestamp) -> Self {
        Self(name, time.0.into(), format_time(time))
    }
}

fn list_manifest_terms(manifest: &Manifest) -> Vec<Term> {
    vec![
        Term::new("motion", "open"),
        Term::new("title", &manifest.title),
        Term::from_time("close_time", manifest.close_time),
        Term::new("grace_ms", manifest.grace_ms),
        Term::new("outage_hold_ms", manifest.outage_hold_ms),
        Term::new("claim_period_ms", manifest.claim_period_ms),
        Term::new("min_bids", manifest.min_bids),
        Term::new("step_count", manifest.step_count),
        Term::new("steps_per_element", manifest.steps_per_element),
        Term::new("bidder_list", manifest.bidder_list.code()),
        Term::new("lane_count", manifest.lanes.len()),
        Term::new("max_units", manifest.find_max_units()),
        Term::new("carrier_count", manifest.carriers.len()),
    ]
}

pub async fn inspect_proposal(
    arguments: InspectArguments,
    setup: &NodeSetup,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let proposal = AdminClient::new(setup)?
        .get_proposal(arguments.digest)
        .await?
        .proposal;
    let mut terms = vec![Term::new("round", proposal.round)];
    terms.extend(match &proposal.motion {
        Motion::Open(manifest) => list_manifest_terms(manifest),
        Motion::Release { close_time } => vec![
            Term::new("motion", "release"),
            Term::from_time("close_time", *close_time),
        ],
        Motion::Extend { close_time } => {
            vec![
                Term::new("motion", "extend"),
                Term::from_time("close_time", *close_time),
            ]
        }
        Motion::Void { reason } => vec![Term::new("motion", "void"), Term::new("reason", reason)],
        Motion::LateVoid { reason } => vec![
            Term::new("motion", "late_void"),
            Term::new("reason", reason),
            Term::new("warning", "any node may know the result"),
        ],
        Motion::WithdrawLanes { lanes, reason } => {
            let round = Client::new(setup.committee.clone())?
                .get_terms(proposal.round)
                .await?;
            let ids = serde_json::json!(list_lane_ids(round.manifest(), lanes));
            vec![
                Term::new("motion", "withdraw_lanes"),
                Term("lanes", ids, format_lanes(round.manifest(), lanes)),
                Term::new("reason", reason),
            ]
        }
        Motion::Cancel { reason } => {
            vec![Term::new("motion", "cancel"), Term::new("reason", reason)]
        }
    });
    if let Motion::Open(manifest) = &proposal.motion {
        let changes = RosterChanges::download(&setup.committee, proposal.round, manifest).await?;
        let text = changes.as_ref().map_or(
            "no node serves an earlier roster".to_owned(),
            ToString::to_string,
        );
        terms.push(Term("roster_changes", serde_json::json!(changes), text));
    }
    let objection = setup
        .config
        .policy
        .find_objection(&proposal.motion, get_wall_time());
    let objection_text = objection.clone().unwrap_or_else(|| "none".to_owned());
    terms.push(Term("policy_objection", objection.into(), objection_text));
    if let Some(path) = &arguments.manifest {
        let Motion::Open(manifest) = &proposal.motion else {
            anyhow::bail!("--manifest needs a proposal that opens a round");
        };
        write_file(path, |file| {
            Ok(serde_json::to_writer_pretty(file, manifest)?)
        })?;
    }
    let value: serde_json::Map<_, _> = terms
        .iter()
        .map(|term| (term.0.to_owned(), term.1.clone()))
        .collect();
    output.print_result(&value, || {
        terms
            .iter()
            .map(|term| format!("{:<18} {}\n", term.0, term.2))
            .collect()
    });
    Ok(ExitStatus::Success)
}

pub async fn approve_proposal(
    digest: Digest,
    setup: &NodeSetup,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let client = AdminClient::new(setup)?;
    let round = client.get_status().await?.node.round;
    client.send_command(Command::Approve(digest)).await?;
    wait_for_approval(&client, round, digest).await?;
    output.print_result(
        &serde_json::json!({ "node": setup.node, "approved": digest }),
        || format!("Node {} approves {digest}.", setup.node),
    );
    Ok(ExitStatus::Success)
}

/// Waits until the log of `round` has the node's approval of the proposal or successor `digest`.
pub(super) async fn wait_for_approval(
    client: &AdminClient<'_>,
    round: tally_protocol::RoundId,
    digest: Digest,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + APPROVAL_TIMEOUT;
    loop {
        let status = client.get_status().await?.node;
        let mut proposals = status.proposals.iter();
        match proposals.find(|proposal| proposal.digest == digest) {
            // An adopted cancellation ends the round, and takes its proposals with it.
            None if status.round > round => break,
            Some(proposal) if proposal.is_adopted || proposal.approvals.contains(&status.node) => {
                break;
            }
            Some(proposal) if proposal.is_expired => {
                let error = anyhow!("proposal {digest} can no longer take effect");
                return Err(ExitStatus::Failed.attach(error));
            }
            _ if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            _ => {
                return Err(ExitStatus::Unavailable.attach(anyhow!(
                    "the approval of {digest} is not in the log yet; the node adds it once it has \
                     a quorum, unless it restarts first, so run the command again"
                )));
            }
        }
    }
    Ok(())
}

//! `tally node approve-successor`: the operator's vote for the next committee.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use tally_node::NodeSetup;
use tally_node::admin::Command;
use tally_protocol::api::decode_base64;
use tally_protocol::{Candidate, Certificate, Committee, Endorsement, Member, Signed};

use super::admin_client::AdminClient;
use super::proposals::wait_for_approval;
use crate::exit::ExitStatus;
use crate::files::{read_committee, read_file};
use crate::operator::reports::NodeReports;
use crate::output::Output;

/// Approve the committee that is to run the current round and all later ones. An approval cannot be
/// withdrawn
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally node approve-successor next.toml endorsements/* --expect FINGERPRINT --config node.toml

Exit codes: 0 approved, 1 the fingerprint differs, the round is already open, too few nodes can sign,
or no node stays, 3 the approval is not in the log yet.")]
pub struct Arguments {
    /// The successor's committee file.
    #[arg(value_name = "FILE")]
    successor: PathBuf,
    /// The files from `tally identity endorse`, of at least the successor's threshold.
    #[arg(required = true, value_name = "ENDORSEMENT_FILE")]
    endorsements: Vec<PathBuf>,
    /// The successor's fingerprint, as the other firms have confirmed it.
    #[arg(long, value_name = "FINGERPRINT")]
    expect: tally_protocol::Digest,
    /// Approve a successor without any node of this committee. It serves no earlier round.
    #[arg(long)]
    discard_earlier_rounds: bool,
}

fn read_endorsement(
    path: &Path,
    successor: &Committee,
    expected: Endorsement,
) -> anyhow::Result<Signed<Endorsement>> {
    let bytes = read_file(path, 1 << 10)?;
    let signed: Signed<Endorsement> = decode_base64(str::from_utf8(&bytes)?.trim())?;
    ensure!(
        signed.statement == expected,
        "it is for another predecessor, or for a committee file with other content"
    );
    signed.verify(successor)?;
    Ok(signed)
}

pub async fn run(
    arguments: Arguments,
    setup: &NodeSetup,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let successor = read_committee(&arguments.successor)?;
    crate::committee::check_fingerprint(&successor, arguments.expect)?;
    let statement = Endorsement::new(&setup.committee, successor.file());
    let mut signatures = Vec::new();
    for path in &arguments.endorsements {
        let signed = read_endorsement(path, &successor, statement)
            .with_context(|| format!("cannot use the endorsement {}", path.display()))?;
        signatures.push((signed.signer, signed.signature));
    }
    let endorsement = Certificate::assemble(&successor, statement, signatures);
    let candidate = Candidate {
        successor: successor.file().clone(),
        endorsement: endorsement.with_context(|| {
            let threshold = successor.threshold();
            format!("expected the endorsements of {threshold} distinct nodes of the successor")
        })?,
    };
    let is_staying = |member: &Member| setup.committee.find_node(&member.public_key).is_some();
    let obstacle = match successor.file().members.iter().any(is_staying) || arguments.discard_earlier_rounds {
        true => (NodeReports::collect(&setup.committee).await?).find_signer_shortage(&setup.committee),
        false => Some(
            "no node of this committee is in the successor, which therefore could not serve or award the \
             earlier rounds; replace the nodes in two steps, or give --discard-earlier-rounds".to_owned(),
        ),
    };
    if let Some(message) = obstacle {
        return Err(ExitStatus::Failed.attach(anyhow!(message)));
    }
    let (client, digest) = (AdminClient::new(setup)?, *candidate.digest());
    client
        .send_command(Command::ApproveSuccessor(candidate))
        .await?;
    wait_for_approval(&client, successor.file().first_round, digest).await?;
    let changes = (successor.without_chain()).list_trust_changes(&setup.committee);
    let value = serde_json::json!({ "node": setup.node, "approved": statement.0, "trust_changes": changes });
    output.print_result(&value, || {
        let notes: String = (changes.iter())
            .map(|change| format!("Every client will ask its user to confirm that {change}.\n"))
            .collect();
        format!(
            "Node {} approves the successor {}.\n{notes}`tally node proposals` shows the approvals.",
            setup.node,
            successor.id()
        )
    });
    Ok(ExitStatus::Success)
}

//! `tally node export`: saves and audits an archive, after which retention may delete the round.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use tally_client::Client;
use tally_node::NodeSetup;
use tally_node::admin::Command;
use tally_protocol::RoundId;
use tally_protocol::api::encode_base64;

use super::admin_client::AdminClient;
use crate::archive::{DownloadOptions, ExpectedArchive, audit_download};
use crate::exit::ExitStatus;
use crate::files::read_committee;
use crate::output::Output;

/// Save and audit an ended round's full archive, so that retention may delete the round's bids
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally node export --round 7 --archive /mnt/archives/round-7-full.archive --config node.toml

Exit codes: 0 exported, 1 the audit failed or the round was abandoned, 3 the round has not ended or no node has its archive.")]
pub struct Arguments {
    /// The round.
    #[arg(long)]
    round: u64,
    /// Where to keep the archive. If this file exists, it is audited and nothing is downloaded.
    #[arg(long, value_name = "FILE")]
    archive: PathBuf,
    /// The committee file of that round, if this node does not know that committee.
    #[arg(long, value_name = "FILE")]
    round_committee: Option<PathBuf>,
}

pub async fn run(
    arguments: Arguments,
    setup: &NodeSetup,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let (round, path) = (
        RoundId(arguments.round),
        std::path::absolute(&arguments.archive)?,
    );
    let committee = match arguments.round_committee {
        Some(path) => read_committee(&path)?,
        None => setup.committee.clone(),
    };
    let first_round = committee.get_earliest_round();
    ensure!(
        round >= first_round,
        "the committee's first_round is {first_round}; give the file of round {round} as --round-committee"
    );
    let directory = path.parent().unwrap_or(&path);
    let directory = directory
        .canonicalize()
        .with_context(|| format!("cannot open {}", directory.display()))?;
    ensure!(
        !setup
            .config
            .data_directory
            .canonicalize()
            .is_ok_and(|data| directory.starts_with(data)),
        "--archive must be outside data_directory"
    );
    let admin = AdminClient::new(setup)?;
    let status = admin.get_status().await?;
    if round >= status.node.round {
        return Err(
            ExitStatus::Unavailable.attach(anyhow!("round {round} has not ended on this node"))
        );
    }
    if (status.node.ended_rounds.iter()).any(|ended| ended.round == round && ended.is_abandoned) {
        return Err(ExitStatus::Failed.attach(anyhow!(
            "round {round} was abandoned, so it has no archive; retention deletes its bids without an export"
        )));
    }

    let expected = ExpectedArchive {
        committee,
        round,
        requires_checkpoint: true,
        is_full: true,
        thread_count: 0,
    };
    let report = if path.exists() {
        expected
            .check_file(&path, output)?
            .map_err(|defect| ExitStatus::Failed.attach(anyhow!("{} {defect}", path.display())))?
    } else {
        let client = Client::new(setup.committee.clone())?;
        let options = DownloadOptions {
            reader_key: Some(&setup.key),
            first_node: Some(setup.node),
            path: Some(&path),
        };
        let (_, copy) = audit_download(&client, &expected, options, output).await?;
        copy.report
    };
    let stored = (status.disk.stored_rounds.into_iter()).find(|stored| stored.round == round);
    let actual = (report.checkpoint.as_ref()).map(|end| encode_base64(&end.statement));
    if stored.is_some_and(|stored| stored.checkpoint.is_some() && stored.checkpoint != actual) {
        let error = anyhow!(
            "{} has another checkpoint than round {round} on this node",
            path.display()
        );
        return Err(ExitStatus::Failed.attach(error));
    }
    let bid_count = report.bids.len();
    for path in [&path, &directory] {
        File::open(path)
            .and_then(|file| file.sync_all())
            .with_context(|| format!("cannot sync {}", path.display()))?;
    }
    admin
        .send_command(Command::MarkExported {
            round,
            location: path.display().to_string(),
        })
        .await?;
    let period_days = setup.config.retention.period_days;
    let value = serde_json::json!({ "round": round, "archive": path.to_string_lossy(), "bid_count": bid_count });
    output.print_result(&value, || {
        format!(
            "Round {round}, with {bid_count} bids, is audited and saved in {}.\n\
             The node deletes its own copy of the bids {period_days} days after the round's end.",
            path.display()
        )
    });
    Ok(ExitStatus::Success)
}

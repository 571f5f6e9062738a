//! `tally round archive`: downloads an archive from any node whose copy passes the audit.

use std::fs;
use std::path::{Path, PathBuf};

use tally_client::Client;

use super::source::{Milestone, RoundArguments};
use crate::archive::{ExpectedArchive, check_unaudited_output, download_archive};
use crate::audit::Summary;
use crate::exchange_key::KeyArgument;
use crate::network::block_on;
use crate::output::Output;

/// Download and audit a round's public archive, or with the exchange's key its full one
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally round archive
  tally round archive --full --key /secure/exchange.key
  tally round archive --round 12 --require-checkpoint --wait 1h --output /srv/archives/12.archive")]
pub struct Arguments {
    /// Where to save it [default: round-NUMBER.archive, or round-NUMBER-full.archive].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Accept only the final archive, which exists once the claim period is over.
    #[arg(long)]
    require_checkpoint: bool,
    /// Save the first node's copy unchecked, for example to audit it on another machine.
    #[arg(long, conflicts_with = "require_checkpoint")]
    no_audit: bool,
    /// Get the full archive, which says who bid where. Keep it confidential unless the round's
    /// bidder list is public.
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    key: KeyArgument,
    #[command(flatten)]
    round: RoundArguments,
}

pub fn save_archive(arguments: &Arguments, output: &Output) -> anyhow::Result<()> {
    let committee = arguments.round.committee.load()?;
    let key = (arguments.full.then(|| arguments.key.load(&committee))).transpose()?;
    block_on(async {
        let client = Client::new(committee.clone())?;
        let milestone = if arguments.require_checkpoint {
            Milestone::End
        } else {
            Milestone::Result
        };
        let round = arguments
            .round
            .wait_for_round(&client, milestone, output)
            .await?;
        let suffix = if arguments.full { "-full" } else { "" };
        let path = arguments
            .output
            .clone()
            .unwrap_or_else(|| format!("round-{round}{suffix}.archive").into());
        anyhow::ensure!(
            fs::metadata(&path).map_or(true, |metadata| metadata.is_file()),
            "--output {} is not a regular file",
            path.display()
        );
        if arguments.no_audit {
            check_unaudited_output(&path)?;
        }
        let expected = ExpectedArchive {
            committee: &committee,
            round,
            requires_checkpoint: arguments.require_checkpoint,
            is_full: arguments.full,
        };
        let check_copy = |path: &Path| match arguments.no_audit {
            true => Ok(Ok(None)),
            false => Ok(expected.check_file(path, output)?.map(Some)),
        };
        let (node, report) = download_archive(
            &client,
            round,
            key.as_ref(),
            None,
            &path,
            output,
            check_copy,
        )
        .await?;
        let size = fs::metadata(&path)?.len();

        let summary = report
            .as_ref()
            .map(|report| Summary::new(&committee, report));
        let path = path.display().to_string();
        let value = serde_json::json!({ "round": round, "output": path, "size": size, "node": node, "audit": summary });
        output.print_result(&value, || {
            let verdict = summary.map_or("It is not audited.".to_owned(), |summary| {
                summary.format_text()
            });
            format!("Saved {path} ({size} bytes) from node {node}.\n{verdict}")
        });
        Ok(())
    })
}

//! `tally round archive` and `tally round audit`: get an archive from any node whose copy passes the audit.

use std::fs;
use std::path::PathBuf;

use tally_client::Client;
use tally_protocol::{NodeSet, SigningKey};

use super::source::{Milestone, RoundArguments};
use crate::archive::{DownloadOptions, ExpectedArchive, audit_download, check_unaudited_output};
use crate::audit::{AuditOptions, Summary};
use crate::exchange_key::KeyArgument;
use crate::network::block_on_with_io_thread;
use crate::output::Output;

/// The options that select an archive of a running committee.
#[derive(clap::Args)]
struct ArchiveArguments {
    /// Get the full archive, which says who bid where. Keep it confidential unless the round's
    /// bidder list is public.
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    key: KeyArgument,
    #[command(flatten)]
    round: RoundArguments,
}

impl ArchiveArguments {
    /// Returns a client, the selected archive once its round has one, and the key that it needs.
    async fn wait_for_archive(
        &self,
        requires_checkpoint: bool,
        output: &Output,
    ) -> anyhow::Result<(Client, ExpectedArchive, Option<SigningKey>)> {
        let committee = self.round.committee.load()?;
        let key = (self.full.then(|| self.key.load(&committee))).transpose()?;
        let client = Client::new(committee.clone())?;
        let milestone = match requires_checkpoint {
            true => Milestone::End,
            false => Milestone::Result,
        };
        let expected = ExpectedArchive {
            committee,
            round: (self.round.wait_for_round(&client, milestone, output)).await?,
            requires_checkpoint,
            is_full: self.full,
            thread_count: 0,
        };
        Ok((client, expected, key))
    }
}

/// Download and audit a round's public archive, or with the exchange's key its full one
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally round archive
  tally round archive --full --key /secure/exchange.key
  tally round archive --round 12 --require-checkpoint --wait 1h --output /srv/archives/12.archive")]
pub struct SaveArguments {
    /// Where to save it [default: round-NUMBER.archive, or round-NUMBER-full.archive].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Accept only the final archive, which exists once the claim period is over.
    #[arg(long)]
    require_checkpoint: bool,
    /// Save the first node's copy unchecked, for example to audit it on another machine.
    #[arg(long, conflicts_with = "require_checkpoint")]
    no_audit: bool,
    #[command(flatten)]
    archive: ArchiveArguments,
}

pub fn save_archive(arguments: &SaveArguments, output: &Output) -> anyhow::Result<()> {
    block_on_with_io_thread(async {
        let selection = (arguments.archive).wait_for_archive(arguments.require_checkpoint, output);
        let (client, expected, key) = selection.await?;
        let (round, suffix) = (expected.round, if expected.is_full { "-full" } else { "" });
        let path = (arguments.output.clone())
            .unwrap_or_else(|| format!("round-{round}{suffix}.archive").into());
        anyhow::ensure!(
            fs::metadata(&path).map_or(true, |metadata| metadata.is_file()),
            "--output {} is not a regular file",
            path.display()
        );
        let (node, report) = if arguments.no_audit {
            check_unaudited_output(&path)?;
            let progress = output.start_progress("Downloading");
            let report_size = |size| progress.set_text(&format!("{} MB", size / 1_000_000));
            let excluded = NodeSet::default();
            let download =
                client.download_archive(round, key.as_ref(), &path, excluded, report_size);
            (download.await?, None)
        } else {
            let options = DownloadOptions {
                reader_key: key.as_ref(),
                first_node: None,
                path: Some(&path),
            };
            let (node, copy) = audit_download(&client, &expected, options, output).await?;
            (node, Some(copy.report))
        };
        let size = fs::metadata(&path)?.len();

        let summary = (report.as_ref()).map(|report| Summary::new(&expected.committee, report));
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

/// Audit a round's archive as it arrives from a node, without storing it
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally round audit
  tally round audit --round 12 --full --require-checkpoint --list-bids counted.csv

Exit codes: 0 a node's copy verifies, 1 none does, 3 no node serves the archive yet.")]
pub struct AuditArguments {
    #[command(flatten)]
    options: AuditOptions,
    #[command(flatten)]
    archive: ArchiveArguments,
}

pub fn audit_round(arguments: &AuditArguments, output: &Output) -> anyhow::Result<()> {
    let AuditArguments { options, archive } = arguments;
    block_on_with_io_thread(async {
        let selection = archive.wait_for_archive(options.require_checkpoint, output);
        let (client, mut expected, key) = selection.await?;
        expected.thread_count = options.thread_count();
        let download_options = DownloadOptions {
            reader_key: key.as_ref(),
            ..DownloadOptions::default()
        };
        let (node, copy) = audit_download(&client, &expected, download_options, output).await?;
        options.write_bid_list(&copy.report)?;

        let (summary, size) = (Summary::new(&expected.committee, &copy.report), copy.size);
        let value = serde_json::json!({ "round": expected.round, "size": size, "node": node, "audit": summary });
        output.print_result(&value, || {
            format!(
                "Read {size} bytes from node {node}.\n{}",
                summary.format_text()
            )
        });
        Ok(())
    })
}

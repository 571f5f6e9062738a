//! `tally round report`: where a round's time went, from the timings that the nodes keep.

mod analysis;
mod causes;
mod plot;
#[cfg(test)]
mod tests;
mod text;
mod timeline;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use tally_client::{Client, ClientError};
use tally_protocol::api::timings::{Activity, Step};
use tally_protocol::api::{ErrorCode, Phase};
use tally_protocol::{NodeId, RoundId};

use self::analysis::{MissingNode, Report};
use self::plot::Plot;
use self::timeline::Timeline;
use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, write_file};
use crate::network::{block_on, collect_statuses};
use crate::output::Output;

const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
/// Further machines of one node are ignored, so that one node cannot make the report slow.
const MAX_MACHINE_COUNT: usize = 64;

/// Explain where a round's time went, and why its last machines were last
#[derive(clap::Args)]
#[command(
    after_help = "The nodes' timings are unsigned, so the report is a diagnosis and no evidence.

Examples:
  tally round report
  tally round report --round 12 --plot round-12.svg
  tally round report --round 12 --json

Exit codes: 0 at least one node has timings, 1 the answering nodes have none, 3 no node answers."
)]
pub struct Arguments {
    #[command(flatten)]
    committee: CommitteeArgument,
    /// The round [default: the latest that was created].
    #[arg(long, value_name = "NUMBER")]
    round: Option<u64>,
    /// Also write the timeline to this file, as SVG.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

fn format_seconds(time_ms: f64) -> String {
    format!("{:.1} s", time_ms / 1000.0 + 0.0)
}

fn format_offset(time_ms: f64) -> String {
    format!("{:+.1} s", time_ms / 1000.0)
}

fn describe_step(step: Step) -> &'static str {
    match step {
        Step::KeyGeneration => "key generation",
        Step::Bidding => "last 10 s of bids",
        Step::Closing => "closing",
        Step::Verifying => "verifying",
        Step::Decrypting => "decrypting",
        Step::Claiming => "claiming",
        Step::Concluding => "concluding",
        Step::Ended => "ended",
        Step::Cancelled => "cancelled",
    }
}

fn describe_activity(activity: Activity) -> &'static str {
    match activity {
        Activity::Computing => "computing",
        Activity::CpuWait => "waiting for a CPU",
        Activity::Sending => "sending",
        Activity::Disk => "on disk",
        Activity::Waiting => "waiting",
        Activity::Hold => "held",
        Activity::NoQuorum => "without a quorum",
        Activity::CatchingUp => "catching up",
        Activity::Paused => "paused",
        Activity::Down => "down",
    }
}

/// Returns the latest round that the median node has a manifest for. It needs no quorum.
async fn find_latest_round(client: &Client) -> anyhow::Result<RoundId> {
    let statuses = collect_statuses(client, STRAGGLER_TIMEOUT).await;
    let mut rounds = Vec::from_iter(statuses.iter().map(|status| {
        (status.round.0).saturating_sub((status.phase == Phase::AwaitingManifest).into())
    }));
    rounds.sort_unstable();
    let message = "no node has caught up and answers; select a round with --round";
    let round = (rounds.get(rounds.len() / 2))
        .ok_or_else(|| ExitStatus::Unavailable.attach(anyhow!(message)))?;
    Ok(RoundId(*round).max(client.committee().get_earliest_round()))
}

async fn download_timelines(
    client: &Client,
    node: NodeId,
    round: RoundId,
) -> Result<Vec<Timeline>, ClientError> {
    let mut machines = client.get_timings(node, round).await?.machines;
    machines.sort_by_key(|timings| timings.machine);
    machines.dedup_by_key(|timings| timings.machine);
    machines.truncate(MAX_MACHINE_COUNT);
    machines.retain(|timings| !timings.spans.is_empty());
    if machines.first().is_none_or(|first| first.machine != 0) {
        let message = "its timings have no span of machine 0".to_owned();
        return Err(ClientError::Node { node, message });
    }
    Ok(Vec::from_iter(
        machines
            .into_iter()
            .map(|timings| Timeline::new(node, timings)),
    ))
}

async fn create_report(
    client: &Client,
    round: Option<u64>,
) -> anyhow::Result<(Report, Vec<Timeline>)> {
    let round = match round {
        Some(number) => RoundId(number),
        None => find_latest_round(client).await?,
    };
    let downloads = (client.committee().nodes().iter())
        .map(async |node| (node, download_timelines(client, node, round).await));
    let (mut timelines, mut missing_nodes, mut is_absent) = (Vec::new(), Vec::new(), false);
    for (node, result) in join_all(downloads).await {
        match result {
            Ok(machines) => timelines.extend(machines),
            Err(error) => {
                is_absent |= error.code() == Some(ErrorCode::NotFound);
                missing_nodes.push(MissingNode {
                    node,
                    error: error.to_string(),
                });
            }
        }
    }
    match missing_nodes.first().filter(|_| timelines.is_empty()) {
        Some(_) if is_absent => Err(ExitStatus::Failed.attach(anyhow!(
            "no answering node has timings of round {round}; nodes keep those of their last 100 rounds"
        ))),
        Some(first) => Err(ExitStatus::Unavailable.attach(anyhow!(
            "no node has sent its timings of round {round}, for example {}",
            first.error
        ))),
        None => Ok((Report::new(round, client.committee().threshold(), &timelines, missing_nodes), timelines)),
    }
}

pub fn print_report(arguments: &Arguments, output: &Output) -> anyhow::Result<()> {
    let committee = arguments.committee.load()?;
    let (report, timelines) =
        block_on(async { create_report(&Client::new(committee)?, arguments.round).await })?;
    let plot =
        (report.plot_period.clone().zip(report.close_time)).map(|(period, close_time)| Plot {
            timelines: &timelines,
            period,
            close_time: close_time.0 as f64,
        });
    if let Some(path) = &arguments.plot {
        let plot = (plot.as_ref()).with_context(|| {
            format!(
                "--plot needs a round whose close has passed, and round {} has none",
                report.round
            )
        })?;
        write_file(path, |file| {
            file.write_all(plot.draw_svg(&report.format_title()).as_bytes())
        })?;
    }
    output.print_result(&report, || {
        format!(
            "{}\n\n{}",
            report.format_text(),
            plot.as_ref().map(Plot::draw_text).unwrap_or_default()
        )
    });
    Ok(())
}

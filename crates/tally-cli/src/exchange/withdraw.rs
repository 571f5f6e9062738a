//! `tally exchange withdraw-lane`.

use anyhow::anyhow;
use tally_protocol::api::Phase;
use tally_protocol::{Motion, Proposal};

use super::amend::{ReasonArguments, select_round};
use super::proposal::Proposer;
use crate::exit::ExitStatus;
use crate::network::block_on;
use crate::output::Output;
use crate::round::{describe_phase, explain_cancellation, find_lanes, format_lanes, is_cancelled};

/// Withdraw lanes before the close. They are never decrypted, and this cannot be undone
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tally exchange withdraw-lane CHI-DAL CHI-HOU --round 12 --reason \"Wrong price grid\""
)]
pub struct Arguments {
    /// The ids of the lanes.
    #[arg(required = true, value_name = "LANE")]
    lane_ids: Vec<String>,
    #[command(flatten)]
    options: ReasonArguments,
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (round, reason) = arguments.options.check()?;
    block_on(async {
        let proposer = Proposer::new(&arguments.options.proposal)?;
        let (_, status) = select_round(&proposer, Some(round)).await?;
        if (status.round, status.phase) < (round, Phase::Bidding) {
            let error = anyhow!("round {round} {}", describe_phase(&status));
            return Err(ExitStatus::Unavailable.attach(error));
        }
        let terms = match proposer.client.get_terms(round).await {
            // A round that was cancelled before it had keys has no terms.
            Err(_) if is_cancelled(&proposer.client, round).await => {
                return Err(explain_cancellation(&proposer.client, round).await);
            }
            result => result?,
        };
        let lanes = find_lanes(terms.manifest(), &arguments.lane_ids)?;
        let effect = format!(
            "Withdrawn from round {round}, and never decrypted: {}.",
            format_lanes(terms.manifest(), &lanes)
        );
        let motion = Motion::WithdrawLanes { lanes, reason };
        let report = proposer.propose(Proposal { round, motion }, output).await?;
        let value = serde_json::json!({ "lane_ids": arguments.lane_ids, "proposal": report });
        output.print_result(&value, || {
            report.format_text(proposer.client.committee(), &effect)
        });
        Ok(report.exit_status())
    })
}

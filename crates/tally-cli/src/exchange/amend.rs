//! `tally exchange extend`, `cancel`, `void` and `release`.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use tally_client::{Client, RoundStatus};
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{
    Cancellation, Manifest, Motion, Proposal, RoundEnding, RoundId, Statement, Timestamp,
};

use super::proposal::{Decision, ProposalArguments, Proposer};
use crate::exit::ExitStatus;
use crate::network::{block_on, collect_statuses};
use crate::output::Output;
use crate::round::describe_phase;
use crate::time::{format_deadline, parse_duration, parse_time};

const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);

/// Move the current round's close to a later time. Bids already made stay valid
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("time").required(true), after_help = "Examples:
  tally exchange extend --by 30m
  tally exchange extend --round 12 --close \"2027-03-04 18:00 America/Chicago\"")]
pub struct ExtendArguments {
    /// The new close, with a time zone. Repeating the command with the same time and --round is safe.
    #[arg(long, group = "time", value_name = "TIME", value_parser = parse_time)]
    close: Option<Timestamp>,
    /// How much later than the current close.
    #[arg(long, group = "time", value_name = "DURATION", value_parser = parse_duration)]
    by: Option<Duration>,
    /// The round, so that a repeated command cannot affect the next one. Without it, the current round.
    #[arg(long, value_name = "NUMBER")]
    round: Option<u64>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// End a round before its set of bids is closed. Nothing is decrypted, and this cannot be undone
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tally exchange cancel --round 12 --reason \"Wrong price grid on 40 lanes\""
)]
pub struct CancelArguments {
    #[command(flatten)]
    ending: ReasonArguments,
}

/// End a closed round that too few nodes hold key shares to decrypt. Operators must approve it
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tally exchange void --round 12 --reason \"Eight nodes lost their key shares\""
)]
pub struct VoidArguments {
    /// Void a round whose decryption shares may have been released. Every client then says that
    /// any node may know the result.
    #[arg(long)]
    late: bool,
    #[command(flatten)]
    ending: ReasonArguments,
}

#[derive(clap::Args)]
pub(super) struct ReasonArguments {
    /// The round, so that a repeated command cannot affect the next one.
    #[arg(long, value_name = "NUMBER")]
    round: u64,
    /// A public explanation of at most 200 bytes.
    #[arg(long, value_name = "TEXT")]
    reason: String,
    #[command(flatten)]
    pub proposal: ProposalArguments,
}

impl ReasonArguments {
    /// Returns the round and the reason.
    pub fn check(&self) -> anyhow::Result<(RoundId, String)> {
        let (length, limit) = (self.reason.len(), Manifest::MAX_TEXT_LENGTH);
        ensure!(
            (1..=limit).contains(&length),
            "--reason has {length} bytes; expected 1 to {limit}"
        );
        Ok((RoundId(self.round), self.reason.clone()))
    }
}

/// End an outage hold, so that the bids received so far are decrypted. Bidding cannot be reopened afterwards
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tally exchange release --round 12")]
pub struct ReleaseArguments {
    /// The round, so that a repeated command cannot end a later hold. Without it, the hold in effect now.
    #[arg(long, value_name = "NUMBER")]
    round: Option<u64>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

fn create_round_error(round: RoundId, status: &RoundStatus) -> anyhow::Error {
    let current = status.round;
    ExitStatus::Failed.attach(anyhow!(
        "--round is {round}, but the committee is in round {current}"
    ))
}

/// Returns the round `selected` or else the current one, and the committee's status. That is of a later
/// round if a repeated command finds that its round has ended.
pub(super) async fn select_round(
    proposer: &Proposer,
    selected: Option<RoundId>,
) -> anyhow::Result<(RoundId, RoundStatus)> {
    let first_round = proposer.client.committee().get_earliest_round();
    ensure!(
        selected.is_none_or(|round| round >= first_round),
        "this committee starts at round {first_round}"
    );
    let status = proposer.client.get_current_round_urgently().await?;
    match selected.unwrap_or(status.round) {
        round if round > status.round => Err(create_round_error(round, &status)),
        round => Ok((round, status)),
    }
}

pub fn extend_round(arguments: ExtendArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    block_on(async {
        let proposer = Proposer::new(&arguments.proposal)?;
        let (round, status) = select_round(&proposer, arguments.round.map(RoundId)).await?;
        let current_close = status.close_time.filter(|_| round == status.round);
        let close_time = match (arguments.close, current_close) {
            (Some(close_time), _) if round < status.round => close_time,
            (_, Some(time)) => (arguments.close).unwrap_or(time + arguments.by.unwrap_or_default()),
            _ if round < status.round => return Err(create_round_error(round, &status)),
            _ => return Err(ExitStatus::Failed.attach(anyhow!("round {round} is not created yet"))),
        };
        let report = proposer
            .propose(
                Proposal {
                    round,
                    motion: Motion::Extend { close_time },
                },
                output,
            )
            .await?;
        let close_time = match report.decision {
            Decision::Superseded | Decision::Expired => {
                report.close_time.or(current_close).unwrap_or(close_time)
            }
            _ => close_time,
        };
        output.print_result(
            &serde_json::json!({ "close_time": close_time, "proposal": report }),
            || {
                let effect = format!("Round {round} now closes {}.", format_deadline(close_time));
                report.format_text(proposer.client.committee(), &effect)
            },
        );
        Ok(report.exit_status())
    })
}

pub fn cancel_round(arguments: CancelArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    end_round(arguments.ending, |reason| Motion::Cancel { reason }, output)
}

pub fn void_round(arguments: VoidArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let create_motion = match arguments.late {
        true => |reason| Motion::LateVoid { reason },
        false => |reason| Motion::Void { reason },
    };
    end_round(arguments.ending, create_motion, output)
}

fn end_round(
    arguments: ReasonArguments,
    create_motion: fn(String) -> Motion,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let (round, reason) = arguments.check()?;
    block_on(async {
        let proposer = Proposer::new(&arguments.proposal)?;
        select_round(&proposer, Some(round)).await?;
        let motion = create_motion(reason);
        let needs_operators = motion.is_void();
        let effect = Cancellation::from_motion(&motion).map(|ending| ending.describe());
        let report = proposer.propose(Proposal { round, motion }, output).await?;
        output.print_result(&serde_json::json!({ "proposal": report }), || {
            let effect = format!("Round {round} {}.", effect.unwrap_or_default());
            let text = report.format_text(proposer.client.committee(), &effect);
            if needs_operators && report.exit_status() == ExitStatus::Unavailable {
                let digest = report.digest;
                format!("{text}\nAsk the operators to run `tally node approve {digest}`.")
            } else {
                text
            }
        });
        Ok(report.exit_status())
    })
}

/// Fails if the log has a release of `round` for an earlier close, and none for `close_time`. A command
/// that repeats that release must not end the hold of a later outage.
async fn check_earlier_releases(
    client: &Client,
    round: RoundId,
    close_time: Timestamp,
) -> anyhow::Result<()> {
    let committee = client.committee();
    let has_release = |status: &NodeStatus, close_time| {
        let motion = Motion::Release { close_time };
        let digest = Proposal { round, motion }.get_digest(committee);
        (status.proposals.iter()).any(|proposal| proposal.digest == digest)
    };
    let is_repeat = |status: &&NodeStatus| {
        let mut close_times = (status.proposals.iter()).filter_map(|proposal| proposal.close_time);
        !has_release(status, close_time) && close_times.any(|time| has_release(status, time))
    };
    let statuses = collect_statuses(client, STRAGGLER_TIMEOUT).await;
    let (repeats, others): (Vec<_>, Vec<_>) = (statuses.iter())
        .filter(|status| (status.round, status.close_time) == (round, Some(close_time)))
        .partition(is_repeat);
    if others.len() >= committee.weak_quorum() {
        Ok(())
    } else if repeats.len() >= committee.weak_quorum() {
        Err(ExitStatus::Failed.attach(anyhow!(
            "an extension has overtaken the release of round {round} for an earlier close; to end the hold of its present close too, run the command without --round"
        )))
    } else {
        Err(ExitStatus::Unavailable.attach(anyhow!(
            "too few nodes say whether round {round} has a release for an earlier close"
        )))
    }
}

pub fn release_round(arguments: ReleaseArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    block_on(async {
        let proposer = Proposer::new(&arguments.proposal)?;
        let (round, status) = select_round(&proposer, arguments.round.map(RoundId)).await?;
        let may_be_repeated = arguments.round.is_some() && status.phase > Phase::Closing;
        let close_time = match status.close_time {
            _ if round < status.round => match proposer.find_ending(round).await? {
                Some(RoundEnding::Completed { close_time }) => close_time,
                _ => return Err(ExitStatus::Failed.attach(anyhow!("round {round} was cancelled"))),
            },
            Some(close_time) if status.phase == Phase::Closing || may_be_repeated => close_time,
            _ => {
                let error = anyhow!(
                    "round {round} is not in an outage hold: it {}",
                    describe_phase(&status)
                );
                return Err(ExitStatus::Failed.attach(error));
            }
        };
        let is_closing = (status.round, status.phase) == (round, Phase::Closing);
        if is_closing && arguments.round.is_some() {
            check_earlier_releases(&proposer.client, round, close_time).await?;
        }
        let motion = Motion::Release { close_time };
        let report = proposer.propose(Proposal { round, motion }, output).await?;
        output.print_result(&serde_json::json!({ "proposal": report }), || {
            let effect = match is_closing {
                true => format!("Round {round} is released. Its totals are being decrypted."),
                false => format!("Round {round} was released."),
            };
            report.format_text(proposer.client.committee(), &effect)
        });
        Ok(report.exit_status())
    })
}

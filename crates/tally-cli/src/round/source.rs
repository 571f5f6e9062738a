//! Gets a round's verified result and claims, from the committee or from an archive.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tally_audit::{AuditError, Report};
use tally_client::{Client, RoundStatus, decode_ending};
use tally_protocol::api::{ErrorCode, Phase};
use tally_protocol::{
    Cancellation, Committee, LaneSummary, PublishedResult, RoundEnding, RoundId, VerifiedRound,
};

use super::describe_phase;
use crate::archive::audit_file;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::{block_on, collect_statuses};
use crate::output::Output;
use crate::time::parse_duration;

const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// The options that select a round of a running committee.
#[derive(clap::Args)]
pub struct RoundArguments {
    #[command(flatten)]
    pub committee: CommitteeArgument,
    /// The round [default: the latest that was created].
    #[arg(long, value_name = "NUMBER")]
    round: Option<u64>,
    /// Wait this long for a round that is not that far yet.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    wait: Duration,
}

/// How far a round must be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Milestone {
    Result,
    End,
}

impl RoundArguments {
    /// Returns the selected round once it has reached `milestone` or has ended.
    pub async fn wait_for_round(
        &self,
        client: &Client,
        milestone: Milestone,
        output: &Output,
    ) -> anyhow::Result<RoundId> {
        let progress = output.start_progress("Waiting");
        let (first_round, mut selected) = (
            client.committee().get_earliest_round(),
            self.round.map(RoundId),
        );
        anyhow::ensure!(
            selected.is_none_or(|round| round >= first_round),
            "this committee starts at round {first_round}"
        );
        let mut watcher = client.create_watcher();
        let mut timeout = std::pin::pin!(tokio::time::sleep(self.wait));
        // One node's word neither selects the round, nor shows that it has no result.
        watcher.confirm_status();
        let mut result = watcher.get_status().await;
        let mut terms_round = None;
        loop {
            let status = result.as_ref().ok().copied();
            let error = match result {
                Ok(status) => {
                    let is_between_rounds =
                        status.phase == Phase::AwaitingManifest && status.round > first_round;
                    let round = *selected
                        .get_or_insert(RoundId(status.round.0 - u64::from(is_between_rounds)));
                    match milestone.check_status(round, status) {
                        Ok(()) => return Ok(round),
                        Err(error) => error,
                    }
                }
                Err(error)
                    if error.code() == Some(ErrorCode::OtherCommittee)
                        && (self.wait.is_zero() || error.is_final(client.committee())) =>
                {
                    // A replaced committee's rounds have ended, and its successor serves them.
                    return match selected {
                        Some(round) if client.get_terms(round).await.is_ok() => Ok(round),
                        _ => Err(error.into()),
                    };
                }
                // Documents are certified, so one reachable node is enough for a round given by number.
                Err(_)
                    if let Some(round) = selected
                        && (self.wait.is_zero() || milestone.is_certified(client, round).await) =>
                {
                    return Ok(round);
                }
                Err(error) => error.into(),
            };
            if self.wait.is_zero() {
                return Err(error);
            }
            progress.set_text(&error.to_string());
            let wait_for_change = async {
                // With the terms, one node's status suffices when the result is published.
                if let Some(current) = status
                    && current.phase == Phase::Bidding
                    && terms_round.replace(current.round) != Some(current.round)
                    && let Ok(terms) = client.get_terms(current.round).await
                {
                    watcher.add_round(&terms);
                }
                watcher
                    .wait_until(|new_status| Some(new_status) != status)
                    .await
            };
            result = tokio::select! {
                result = wait_for_change => result,
                () = &mut timeout => return Err(error),
            };
        }
    }
}

impl Milestone {
    /// Returns whether a node serves a document which proves that `round` has come this far.
    async fn is_certified(self, client: &Client, round: RoundId) -> bool {
        let decode = |bytes: &[u8]| decode_ending(client.committee(), round, bytes);
        (self == Self::Result && has_result(client, round).await)
            || (client.get_document(round, "ending", None, decode).await).is_ok()
    }

    /// Checks that `round` has reached this milestone or has ended.
    fn check_status(self, round: RoundId, status: RoundStatus) -> anyhow::Result<()> {
        let has_result =
            round == status.round && matches!(status.phase, Phase::Claiming | Phase::Concluding);
        let subject = match self {
            _ if round < status.round => return Ok(()),
            Self::Result if has_result => return Ok(()),
            Self::Result => "has no result yet",
            Self::End => "has not ended yet",
        };
        let cause = if round == status.round {
            "it".to_owned()
        } else {
            format!("round {}", status.round)
        };
        Err(ExitStatus::Unavailable.attach(anyhow!(
            "round {round} {subject}: {cause} {}",
            describe_phase(&status)
        )))
    }
}

/// The options that say where a result comes from.
#[derive(clap::Args)]
pub struct SourceArguments {
    #[command(flatten)]
    round: RoundArguments,
    /// Audit this archive and read from it, offline, instead of asking the committee.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["round", "wait"])]
    archive: Option<PathBuf>,
}

/// The certified documents of a round.
pub struct Documents {
    pub round: Arc<VerifiedRound>,
    pub result: Arc<PublishedResult>,
    /// The audit's report, if they come from an archive.
    pub report: Option<Report>,
}

/// Returns the error for a request for the result of a cancelled round.
fn report_cancellation(round: RoundId) -> anyhow::Error {
    ExitStatus::Failed.attach(anyhow!("round {round} was cancelled, so it has no result"))
}

/// Does [`report_cancellation`], with the certified kind of cancellation if a node serves it.
pub async fn explain_cancellation(client: &Client, round: RoundId) -> anyhow::Error {
    let decode = |bytes: &[u8]| decode_ending(client.committee(), round, bytes);
    match client.get_document(round, "ending", None, decode).await {
        Ok(RoundEnding::Cancelled { cancellation, .. }) => report_certified(round, &cancellation),
        _ if has_result(client, round).await => {
            ExitStatus::Failed.attach(anyhow!(describe_abandonment(round)))
        }
        _ => report_cancellation(round),
    }
}

fn describe_abandonment(round: RoundId) -> String {
    format!(
        "round {round} was cancelled: its committee abandoned it after the result, so it has no awards"
    )
}

fn report_certified(round: RoundId, cancellation: &Cancellation) -> anyhow::Error {
    ExitStatus::Failed.attach(anyhow!("round {round} {}", cancellation.describe()))
}

impl SourceArguments {
    pub fn load_documents(
        &self,
        milestone: Milestone,
        output: &Output,
    ) -> anyhow::Result<Documents> {
        let committee = self.round.committee.load()?;
        if let Some(path) = &self.archive {
            return read_archive(&committee, path, milestone, output);
        }
        self.download(committee, milestone, output, async |client, round| {
            let round = client.get_terms(round).await?;
            let result = Arc::new(client.get_result(&round).await?);
            Ok(Documents {
                round,
                result,
                report: None,
            })
        })
    }

    /// Returns the round and its result without the roster and the curves, which are most of the bytes.
    pub fn load_summaries(
        &self,
        output: &Output,
    ) -> anyhow::Result<(Arc<VerifiedRound>, Vec<LaneSummary>)> {
        if self.archive.is_some() {
            let Documents { round, result, .. } = self.load_documents(Milestone::Result, output)?;
            return Ok((round, result.lanes.iter().map(LaneSummary::from).collect()));
        }
        self.download(
            self.round.committee.load()?,
            Milestone::Result,
            output,
            async |client, round| {
                let round = client.get_terms(round).await?;
                let summaries = client.get_lane_summaries(&round).await?;
                Ok((round, summaries))
            },
        )
    }

    pub fn load_committee(&self) -> anyhow::Result<Committee> {
        self.round.committee.load()
    }

    pub fn is_archive(&self) -> bool {
        self.archive.is_some()
    }

    /// Waits for `milestone`, and calls `fetch` with the selected round.
    pub fn download<T>(
        &self,
        committee: Committee,
        milestone: Milestone,
        output: &Output,
        fetch: impl AsyncFnOnce(&Client, RoundId) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        block_on(async {
            let client = Client::new(committee)?;
            let round = self
                .round
                .wait_for_round(&client, milestone, output)
                .await?;
            match fetch(&client, round).await {
                Err(_) if is_cancelled(&client, round).await => {
                    Err(explain_cancellation(&client, round).await)
                }
                // Only an earlier committee's round can be abandoned.
                Ok(value)
                    if round < client.committee().file().first_round
                        && milestone == Milestone::Result
                        && is_cancelled(&client, round).await =>
                {
                    output.print_message(&format!("Warning: {}.", describe_abandonment(round)));
                    Ok(value)
                }
                result => result,
            }
        })
    }
}

/// Returns whether a node serves the certified result of `round`.
pub async fn has_result(client: &Client, round: RoundId) -> bool {
    let request = async {
        client
            .get_lane_summaries(&*client.get_terms(round).await?)
            .await
    };
    request.await.is_ok()
}

/// Returns whether enough nodes to include an honest one report `round` as cancelled.
pub async fn is_cancelled(client: &Client, round: RoundId) -> bool {
    let mut statuses = collect_statuses(client, STRAGGLER_TIMEOUT).await;
    statuses.retain(|status| {
        status
            .ended_rounds
            .iter()
            .any(|ended| ended.round == round && ended.is_cancelled)
    });
    statuses.len() >= client.committee().weak_quorum()
}

fn read_archive(
    committee: &Committee,
    path: &Path,
    milestone: Milestone,
    output: &Output,
) -> anyhow::Result<Documents> {
    let report = audit_file(committee, path, 0, output).map_err(|error| match error {
        AuditError::Invalid(finding) => ExitStatus::Failed.attach(finding),
        error => error.into(),
    });
    let report = report.with_context(|| format!("cannot use {}", path.display()))?;
    if let Some(cancellation) = &report.cancellation {
        return Err(report_certified(report.round_id, cancellation));
    }
    let (round, result) = (report.round.clone())
        .zip(report.result.clone())
        .ok_or_else(|| report_cancellation(report.round_id))?;
    if milestone == Milestone::End && report.checkpoint.is_none() {
        let error = anyhow!(
            "the archive ends before the claims are certified; download it again after the round has ended"
        );
        return Err(ExitStatus::Unavailable.attach(error));
    }
    Ok(Documents {
        round,
        result,
        report: Some(report),
    })
}

//! Signs a proposal, sends it, and follows the nodes' answers until it is decided.

use std::time::Duration;

use anyhow::anyhow;
use serde::Serialize;
use tally_client::{Client, ClientError};
use tally_protocol::api::{NodeStatus, Objection, ProposalStatus};
use tally_protocol::{
    Cancellation, Committee, Digest, Proposal, RoundId, SignedProposal, SigningKey, Statement,
};
use tokio::time::{Instant, sleep};

use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::collect_statuses;
use crate::output::Output;
use crate::round::{find_proposal, format_answers};
use crate::time::parse_duration;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node can fail between taking a proposal and logging it.
const RESEND_INTERVAL: Duration = Duration::from_secs(10);

/// The options of every command that proposes something.
#[derive(clap::Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    committee: CommitteeArgument,
    #[command(flatten)]
    key: KeyArgument,
    /// How long to wait for the committee. A proposal stays pending afterwards.
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = parse_duration)]
    pub timeout: Duration,
}

/// What became of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// It has taken effect.
    Adopted,
    /// So many nodes object that it takes effect only if operators overrule their policies.
    Declined,
    /// The round has ended without it.
    Expired,
    /// The timeout passed first.
    Pending,
}

/// A proposal's decision, with the nodes' answers unless the round ended before they were seen.
#[derive(Serialize)]
pub struct ProposalReport {
    pub round: RoundId,
    pub digest: Digest,
    pub decision: Decision,
    pub answers: Option<ProposalStatus>,
}

impl ProposalReport {
    pub fn exit_status(&self) -> ExitStatus {
        match self.decision {
            Decision::Adopted => ExitStatus::Success,
            Decision::Declined | Decision::Expired => ExitStatus::Failed,
            Decision::Pending => ExitStatus::Unavailable,
        }
    }

    /// `effect` is what an adopted proposal has done.
    pub fn format_text(&self, committee: &Committee, effect: &str) -> String {
        let objections = self.answers.iter().flat_map(|answers| &answers.objections);
        let past_close_count = objections
            .filter(|objection| objection.reason == Objection::PAST_CLOSE)
            .count();
        let is_past_close = past_close_count > committee.node_count() - committee.threshold();
        let verdict = match self.decision {
            Decision::Adopted => effect,
            Decision::Declined if is_past_close => {
                "Declined. The close has passed, and no operator can approve an extension or a withdrawal now."
            }
            Decision::Declined => {
                "Declined. It takes effect only if the objecting nodes' operators approve it."
            }
            Decision::Expired => "The round has ended without it.",
            Decision::Pending => {
                "Not decided yet. It can still take effect; `tally round status` shows its state."
            }
        };
        let answers = self
            .answers
            .as_ref()
            .map(|answers| format_answers(committee, answers));
        format!(
            "Proposal {} for round {}\n{}{verdict}",
            self.digest,
            self.round,
            answers.unwrap_or_default()
        )
    }
}

/// A client with the exchange's key.
pub struct Proposer {
    pub client: Client,
    pub key: SigningKey,
    timeout: Duration,
}

impl Proposer {
    pub fn new(arguments: &ProposalArguments) -> anyhow::Result<Self> {
        let committee = arguments.committee.load()?;
        let key = arguments.key.load(&committee.without_chain())?;
        Ok(Self {
            client: Client::new(committee)?,
            key,
            timeout: arguments.timeout,
        })
    }

    /// Sends `proposal`, which has no further effect if the nodes already have it.
    pub async fn propose(
        &self,
        proposal: Proposal,
        output: &Output,
    ) -> anyhow::Result<ProposalReport> {
        let committee = self.client.committee();
        let (round, digest) = (proposal.round, proposal.get_digest(committee));
        let is_cancellation = Cancellation::from_motion(&proposal.motion).is_some();
        let signed = SignedProposal::new(committee, &self.key, proposal);
        let (progress, start_time) = (
            output.start_progress("Waiting for approvals"),
            Instant::now(),
        );
        self.client
            .propose(&signed)
            .await
            .map_err(explain_refusal)?;

        let mut report = ProposalReport {
            round,
            digest,
            decision: Decision::Pending,
            answers: None,
        };
        let mut send_time = Instant::now();
        loop {
            let statuses = collect_statuses(&self.client, POLL_INTERVAL).await;
            report.answers = find_proposal(committee, &statuses, digest)
                .cloned()
                .or(report.answers);
            report.decision = decide_proposal(committee, &statuses, round, digest, is_cancellation);
            if report.decision != Decision::Pending || start_time.elapsed() >= self.timeout {
                let is_adopted = report.decision == Decision::Adopted;
                report
                    .answers
                    .take_if(|answers| is_adopted && !answers.is_adopted);
                return Ok(report);
            }
            match &report.answers {
                Some(ProposalStatus {
                    approvals,
                    objections,
                    ..
                }) => progress.set_text(&format!(
                    "{} of {} needed, {} objections",
                    approvals.len(),
                    committee.threshold(),
                    objections.len()
                )),
                None if send_time.elapsed() >= RESEND_INTERVAL => {
                    // An error here does not undo the first attempt, so the statuses still decide.
                    let _ = self.client.propose(&signed).await;
                    send_time = Instant::now();
                }
                None => progress.set_text(&format!(
                    "not in the log yet; {} nodes answer",
                    statuses.len()
                )),
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Reports a final refusal by the nodes' reason, and not as a failure to reach them.
fn explain_refusal(error: ClientError) -> anyhow::Error {
    match error.get_api_error() {
        Some(cause) if !cause.code.is_retryable() => {
            ExitStatus::Failed.attach(anyhow!("the nodes refuse the proposal: {cause}"))
        }
        _ => error.into(),
    }
}

/// Statuses are unsigned, so each conclusion needs enough of them to include an honest node's.
fn decide_proposal(
    committee: &Committee,
    statuses: &[NodeStatus],
    round: RoundId,
    digest: Digest,
    is_cancellation: bool,
) -> Decision {
    let has_weak_quorum = |predicate: &dyn Fn(&NodeStatus) -> bool| {
        statuses.iter().filter(|status| predicate(status)).count() >= committee.weak_quorum()
    };
    let is_proposal = |status: &NodeStatus, predicate: &dyn Fn(&ProposalStatus) -> bool| {
        status
            .proposals
            .iter()
            .any(|proposal| proposal.digest == digest && predicate(proposal))
    };
    // A cancelled round can end, and take its proposals with it, between two polls.
    let has_ended = |status: &NodeStatus, is_adoption: bool| {
        let mut ended_rounds = status.ended_rounds.iter();
        ended_rounds.any(|ended| {
            ended.round == round && (is_cancellation && ended.is_cancelled) == is_adoption
        })
    };
    let spare_count = committee.node_count() - committee.threshold();
    if has_weak_quorum(&|status| {
        is_proposal(status, &|proposal| proposal.is_adopted) || has_ended(status, true)
    }) {
        Decision::Adopted
    } else if has_weak_quorum(&|status| {
        is_proposal(status, &|proposal| proposal.objections.len() > spare_count)
    }) {
        Decision::Declined
    } else if has_weak_quorum(&|status| has_ended(status, false)) {
        Decision::Expired
    } else {
        Decision::Pending
    }
}

//! Signs a proposal, sends it, and follows the nodes' answers until it is decided.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::anyhow;
use serde::Serialize;
use tally_client::{Client, ClientError, decode_ending};
use tally_protocol::api::{ErrorCode, NodeStatus, Objection, Phase, ProposalStatus};
use tally_protocol::{
    Cancellation, Committee, Digest, Motion, NodeId, Proposal, RoundEnding, RoundId,
    SignedProposal, SigningKey, Statement, Timestamp,
};
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{DownloadOptions, ExpectedArchive, audit_download};
use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::collect_statuses;
use crate::output::Output;
use crate::round::{find_proposal, format_answers};
use crate::time::{format_deadline, parse_duration};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The node that took a proposal can fail, or be cut off from the log. So another gets it too.
const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// The same for a manifest, which takes longer to replicate and is not urgent.
const MANIFEST_RESEND_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a failed download of an ended round's archive.
const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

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
    /// It had taken effect, but a later extension or a cancellation has undone that.
    Superseded,
    /// The round has moved on without it.
    Expired,
    /// The timeout passed first.
    Pending,
}

impl Decision {
    fn from_ended_round(is_adopted: bool) -> Self {
        match is_adopted {
            true => Self::Adopted,
            false => Self::Expired,
        }
    }
}

/// A proposal's decision, with the nodes' answers unless the round ended before they were seen.
#[derive(Serialize)]
pub struct ProposalReport {
    pub round: RoundId,
    pub digest: Digest,
    pub decision: Decision,
    pub answers: Option<ProposalStatus>,
    /// The round's close on the nodes that have adopted the proposal.
    #[serde(skip)]
    pub close_time: Option<Timestamp>,
}

impl ProposalReport {
    pub fn exit_status(&self) -> ExitStatus {
        match self.decision {
            Decision::Adopted => ExitStatus::Success,
            Decision::Declined | Decision::Superseded | Decision::Expired => ExitStatus::Failed,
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
            Decision::Declined if self.answers.iter().any(|answers| answers.is_expired) => {
                "Declined. The round has moved on, so it can no longer take effect."
            }
            Decision::Declined => {
                "Declined. It takes effect only if the objecting nodes' operators approve it."
            }
            Decision::Superseded => &match self.close_time {
                Some(time) => format!(
                    "A later extension has replaced it, and a close cannot move back. Round {} closes {}.",
                    self.round,
                    format_deadline(time)
                ),
                None => "It was adopted, but the round has been cancelled since.".to_owned(),
            },
            Decision::Expired => "The round has moved on, so it can no longer take effect.",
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

    /// Returns the certified ending of `round`, or `None` if the nodes say that it has none, as an abandoned round.
    pub async fn find_ending(&self, round: RoundId) -> Result<Option<RoundEnding>, ClientError> {
        let decode = |bytes: &[u8]| decode_ending(self.client.committee(), round, bytes);
        match (self.client.get_document(round, "ending", None, decode)).await {
            Err(error) if error.is_final(self.client.committee()) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the digests of the proposals that the ended `round` has adopted, from its public archive.
    async fn fetch_adopted_proposals(
        &self,
        round: RoundId,
        output: &Output,
    ) -> anyhow::Result<BTreeSet<Digest>> {
        let expected = ExpectedArchive {
            committee: self.client.committee().clone(),
            round,
            requires_checkpoint: true,
            is_full: false,
            thread_count: 0,
        };
        let download = audit_download(&self.client, &expected, DownloadOptions::default(), output);
        Ok(download.await?.1.report.adopted_proposals)
    }

    /// Decides `proposal` by the documents that outlast its round's archive, if they show whether it is in
    /// effect. `final_close` is `None` for a cancelled round. It fails if the proposal is either superseded or expired.
    async fn decide_by_effect(
        &self,
        Proposal { round, motion }: &Proposal,
        final_close: Option<Timestamp>,
    ) -> anyhow::Result<Option<Decision>> {
        let fail = |cause| {
            let error = anyhow!("round {round} {cause}, so the proposal has no effect");
            Err(ExitStatus::Failed.attach(error))
        };
        let Some(final_close) = final_close else {
            return fail("was cancelled");
        };
        let is_adopted = match motion {
            _ if is_undone(motion, Some(final_close), false) => return fail("closed later"),
            Motion::Extend { close_time } => {
                let terms = self.client.get_terms(*round).await?;
                *close_time == final_close && terms.manifest().close_time < final_close
            }
            Motion::WithdrawLanes { lanes, .. } => {
                let terms = self.client.get_terms(*round).await?;
                let summaries = self.client.get_lane_summaries(&terms).await?;
                (lanes.iter()).all(|lane| {
                    (summaries.get(lane.0 as usize)).is_some_and(|summary| summary.is_withdrawn)
                })
            }
            _ => return Ok(None),
        };
        Ok(Some(Decision::from_ended_round(is_adopted)))
    }

    /// Decides `proposal` by the certified documents of its ended round, and returns the close of a completed
    /// one too. A round can end, and take its proposals with it, between two polls.
    async fn decide_by_ending(
        &self,
        proposal: &Proposal,
        ending: RoundEnding,
        output: &Output,
    ) -> anyhow::Result<(Decision, Option<Timestamp>)> {
        let (final_close, cancellation) = match ending {
            RoundEnding::Completed { close_time } => (Some(close_time), None),
            RoundEnding::Cancelled { cancellation, .. } => (None, Some(cancellation)),
        };
        if let Some(proposed) = Cancellation::from_motion(&proposal.motion) {
            let is_adopted = cancellation.is_some_and(|adopted| {
                adopted.kind == proposed.kind && adopted.reason == proposed.reason
            });
            return Ok((Decision::from_ended_round(is_adopted), final_close));
        }
        let round = proposal.round;
        let digests = match self.fetch_adopted_proposals(round, output).await {
            Ok(digests) => digests,
            Err(error) => {
                let decision = self.decide_by_effect(proposal, final_close).await?;
                return decision.map(|decision| (decision, final_close)).ok_or_else(|| {
                    ExitStatus::Unavailable.attach(error.context(format!(
                        "round {round} has ended, and only its archive tells whether it had adopted the proposal"
                    )))
                });
            }
        };
        let is_adopted = digests.contains(&proposal.get_digest(self.client.committee()));
        let decision =
            match is_adopted && is_undone(&proposal.motion, final_close, cancellation.is_some()) {
                true => Decision::Superseded,
                false => Decision::from_ended_round(is_adopted),
            };
        Ok((decision, final_close))
    }

    /// Sends `proposal`, which has no further effect if the nodes already have it.
    pub async fn propose(
        &self,
        proposal: Proposal,
        output: &Output,
    ) -> anyhow::Result<ProposalReport> {
        let committee = self.client.committee();
        let (round, digest) = (proposal.round, proposal.get_digest(committee));
        let signed = SignedProposal::new(committee, &self.key, proposal);
        let resend_interval = match signed.proposal.motion {
            Motion::Open(_) => MANIFEST_RESEND_INTERVAL,
            _ => RESEND_INTERVAL,
        };
        let (progress, start_time) = (
            output.start_progress("Waiting for approvals"),
            Instant::now(),
        );
        let mut report = ProposalReport {
            round,
            digest,
            decision: Decision::Pending,
            answers: None,
            close_time: None,
        };
        let first_node = self.client.post_proposal(&signed, |_| 0).await;
        if let Err(error) = &first_node
            && error.code() == Some(ErrorCode::RoundEnded)
            && let Some(ending) = self.find_ending(round).await?
        {
            (report.decision, report.close_time) =
                (self.decide_by_ending(&signed.proposal, ending, output)).await?;
            return Ok(report);
        }
        let mut entry_nodes = vec![first_node.map_err(explain_refusal)?];
        let mut send_time = Instant::now();
        loop {
            let statuses = collect_statuses(&self.client, POLL_INTERVAL).await;
            report.answers = find_proposal(committee, &statuses, digest)
                .cloned()
                .or(report.answers);
            report.close_time = find_close_time(committee, &statuses, digest);
            report.decision = decide_proposal(committee, &statuses, &signed.proposal, digest);
            if report.decision == Decision::Pending
                && statuses.iter().any(|status| status.round > round)
                && let Ok(Some(ending)) = self.find_ending(round).await
            {
                match (self.decide_by_ending(&signed.proposal, ending, output)).await {
                    Ok(outcome) => (report.decision, report.close_time) = outcome,
                    Err(error) if start_time.elapsed() >= self.timeout => return Err(error),
                    Err(_) => {
                        sleep(ARCHIVE_RETRY_INTERVAL).await;
                        continue;
                    }
                }
            }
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
                None if send_time.elapsed() >= resend_interval => {
                    let get_penalty = |node| {
                        let attempt_count =
                            entry_nodes.iter().filter(|used| **used == node).count();
                        2 * attempt_count + usize::from(!has_quorum(committee, &statuses, node))
                    };
                    let resend = self.client.post_proposal(&signed, get_penalty);
                    match timeout(self.timeout.saturating_sub(start_time.elapsed()), resend).await {
                        Ok(Ok(node)) => entry_nodes.push(node),
                        Ok(Err(error)) if is_inapplicable(committee, &error) => {
                            return Err(explain_refusal(error));
                        }
                        // Another error does not undo the first attempt, so the statuses still decide.
                        _ => {}
                    }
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

/// Returns whether a weak quorum has refused a proposal that it has not adopted.
fn is_inapplicable(committee: &Committee, error: &ClientError) -> bool {
    let ClientError::Unavailable { errors, .. } = error else {
        return false;
    };
    let is_refusal = |error: &&ClientError| error.code() == Some(ErrorCode::InvalidProposal);
    errors.iter().filter(is_refusal).count() >= committee.weak_quorum()
}

fn has_quorum(committee: &Committee, statuses: &[NodeStatus], node: NodeId) -> bool {
    let status = statuses.iter().filter(|status| status.node == node);
    let peers = status.flat_map(|status| &status.peers);
    peers.filter(|peer| peer.is_live).count() + 1 >= committee.threshold()
}

/// Returns the latest close that a weak quorum has reached since it adopted the proposal `digest`,
/// unless the round is cancelled.
fn find_close_time(
    committee: &Committee,
    statuses: &[NodeStatus],
    digest: Digest,
) -> Option<Timestamp> {
    let is_adoption = |proposal: &ProposalStatus| proposal.digest == digest && proposal.is_adopted;
    let mut close_times: Vec<_> = (statuses.iter())
        .filter(|status| {
            status.phase != Phase::Cancelled && status.proposals.iter().any(is_adoption)
        })
        .filter_map(|status| status.close_time)
        .collect();
    close_times.sort_unstable();
    close_times
        .into_iter()
        .rev()
        .nth(committee.weak_quorum() - 1)
}

/// Returns whether the adopted `motion` has lost its effect in a round that closes at `current_close`.
fn is_undone(motion: &Motion, current_close: Option<Timestamp>, is_cancelled: bool) -> bool {
    match motion {
        Motion::Extend { close_time } | Motion::Release { close_time }
            if current_close > Some(*close_time) =>
        {
            true
        }
        _ => is_cancelled && Cancellation::from_motion(motion).is_none(),
    }
}

/// Statuses are unsigned, so each conclusion needs enough of them to include an honest node's.
fn decide_proposal(
    committee: &Committee,
    statuses: &[NodeStatus],
    Proposal { motion, .. }: &Proposal,
    digest: Digest,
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
    let spare_count = committee.node_count() - committee.threshold();
    let is_adopted = |status: &NodeStatus| is_proposal(status, &|proposal| proposal.is_adopted);
    let is_undone = |status: &NodeStatus| {
        is_undone(motion, status.close_time, status.phase == Phase::Cancelled)
    };
    if has_weak_quorum(&|status| is_adopted(status) && is_undone(status)) {
        Decision::Superseded
    } else if has_weak_quorum(&|status| is_adopted(status) && !is_undone(status)) {
        Decision::Adopted
    } else if has_weak_quorum(&|status| {
        is_proposal(status, &|proposal| proposal.objections.len() > spare_count)
    }) {
        Decision::Declined
    } else if has_weak_quorum(&|status| is_proposal(status, &|proposal| proposal.is_expired)) {
        Decision::Expired
    } else {
        Decision::Pending
    }
}

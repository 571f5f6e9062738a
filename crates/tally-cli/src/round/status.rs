//! `tally round status`: the current round, as a weak quorum of nodes reports it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use tally_client::{
    Client, ClientError, RoundStatus, has_quorum, is_cut_off_minority, summarize_statuses,
};
use tally_protocol::api::{AlarmKind, HoldStatus, NodeStatus, Phase, ProposalStatus};
use tally_protocol::{Committee, Digest, NodeId, NodeSet, RoundId, Timestamp};

use super::lanes::name_withdrawn_lanes;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::{block_on, collect_statuses};
use crate::output::{Output, escape_text, format_fields, format_nodes};
use crate::time::format_deadline;

const KEY_SHARE_WARNING: &str = "too few live nodes hold key shares to decrypt this round; \
    unless the other holders return, cancel it before the close";
const SUSPENSION_WARNING: &str =
    "the claim period is suspended; its end moves by the time without a quorum";

/// Show the current round's phase, deadline, live nodes, bid count and proposals
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tally round status\n  tally round status --json")]
pub struct Arguments {
    #[command(flatten)]
    committee: CommitteeArgument,
}

/// Returns the predicate of a sentence whose subject is the round.
pub fn describe_phase(status: &RoundStatus) -> String {
    let format_limit = |time: Option<_>| {
        time.map(|time| format!(" until {}", format_deadline(time)))
            .unwrap_or_default()
    };
    match status.phase {
        Phase::AwaitingManifest => "is not created yet".to_owned(),
        Phase::KeyGeneration => "is generating its keys".to_owned(),
        Phase::Bidding => format!("takes bids{}", format_limit(status.close_time)),
        Phase::Closing if status.is_held => {
            "had an outage at its close, and is held for the exchange to decide".to_owned()
        }
        Phase::Closing => {
            "is past its close, and the nodes are agreeing on the set of bids".to_owned()
        }
        Phase::Decrypting => "is closed, and its totals are being decrypted".to_owned(),
        Phase::Claiming => format!(
            "has a result, and takes claims{}",
            format_limit(status.claim_deadline)
        ),
        Phase::Concluding => "has a result, and its claims are being certified".to_owned(),
        Phase::Cancelled => "is cancelled".to_owned(),
    }
}

/// Returns a value whose `get_key` an honest node has reached, if enough nodes report one.
fn select_by_weak_quorum<T, K: Ord>(
    committee: &Committee,
    values: impl Iterator<Item = T>,
    get_key: impl Fn(&T) -> K,
) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_by_key(|value| Reverse(get_key(value)));
    values.into_iter().nth(committee.weak_quorum() - 1)
}

/// Returns one node's view of the proposal with `digest`, no further along than an honest node's.
pub fn find_proposal<'a>(
    committee: &Committee,
    statuses: &'a [NodeStatus],
    digest: Digest,
) -> Option<&'a ProposalStatus> {
    let views = statuses.iter().filter_map(|status| {
        status
            .proposals
            .iter()
            .find(|proposal| proposal.digest == digest)
    });
    select_by_weak_quorum(committee, views, |view| {
        (
            view.is_adopted,
            view.approvals.len() + view.objections.len(),
        )
    })
}

/// Returns one line that says what `proposal` would do.
pub fn describe_proposal(proposal: &ProposalStatus) -> String {
    let close = proposal
        .close_time
        .map(|time| format!(", closing {}", format_deadline(time)));
    escape_text(&proposal.summary) + &close.unwrap_or_default()
}

/// Returns the approvals of `proposal`, and its objections grouped by reason.
pub fn format_answers(committee: &Committee, proposal: &ProposalStatus) -> String {
    let mut objectors = BTreeMap::<_, Vec<_>>::new();
    for objection in &proposal.objections {
        objectors
            .entry(&objection.reason)
            .or_default()
            .push(objection.node);
    }
    let approvers =
        format_nodes(proposal.approvals.iter().copied()).map(|nodes| format!(": {nodes}"));
    let (count, threshold) = (proposal.approvals.len(), committee.threshold());
    let approvals = format!(
        "{count} of {threshold} needed{}",
        approvers.unwrap_or_default()
    );
    let format_objection = |(reason, nodes)| {
        (
            "Objection",
            format_nodes(nodes).map(|nodes| format!("{nodes}: {reason}")),
        )
    };
    format_fields(
        [("Approvals", Some(approvals))]
            .into_iter()
            .chain(objectors.into_iter().map(format_objection)),
    )
}

/// Prints what the nodes that answer report, although they are too few to include an honest one.
fn print_unconfirmed_status(
    committee: &Committee,
    statuses: &[NodeStatus],
    output: &Output,
) -> ExitStatus {
    let live_nodes = statuses.iter().map(|status| status.node).collect();
    let absent_nodes: Vec<_> = committee.nodes().difference(live_nodes).iter().collect();
    let (live_count, node_count, threshold) = (
        statuses.len(),
        committee.node_count(),
        committee.threshold(),
    );
    let condition = match live_count < committee.weak_quorum() {
        true => "",
        false => " that are not cut off from the others",
    };
    let message = format!(
        "{live_count} of {node_count} nodes answer; {}{condition} are needed to confirm the round's state, and {threshold} for receipts and results",
        committee.weak_quorum()
    );
    let describe_report = |status: &NodeStatus| {
        let mut report = serde_json::json!(RoundStatus::from(status));
        report["node"] = serde_json::json!(status.node);
        report["accepted_bid_count"] = status.accepted_bid_count.into();
        report
    };
    let value = serde_json::json!({
        "error": { "code": ExitStatus::Unavailable, "message": message },
        "node_count": node_count,
        "threshold": threshold,
        "live_node_count": live_count,
        "absent_nodes": absent_nodes,
        "unconfirmed_reports": Vec::from_iter(statuses.iter().map(describe_report)),
    });
    output.print_result(&value, || {
        let mut reporters = BTreeMap::<_, Vec<_>>::new();
        for status in statuses {
            let (round, phase) = (status.round, describe_phase(&status.into()));
            let report = format!(
                "round {round} {phase}; accepted bids: {}",
                status.accepted_bid_count
            );
            reporters.entry(report).or_default().push(status.node);
        }
        let reports = reporters.into_iter().map(|(report, nodes)| {
            (
                "Unconfirmed",
                format_nodes(nodes).map(|nodes| format!("{nodes}: {report}")),
            )
        });
        let fields = format_fields(reports.chain([("No answer", format_nodes(absent_nodes))]));
        format!("Only {message}.\n{fields}")
    });
    ExitStatus::Unavailable
}

pub fn print_status(arguments: &Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let committee = arguments.committee.load()?;
    let (mut statuses, withdrawn_lanes) = block_on(async {
        let client = Client::new(committee.clone())?;
        // This outlasts a change of round, and its error says why the nodes fail.
        let result = match client.get_current_round().await {
            Err(error @ ClientError::Replaced) => return Err(error.into()),
            result => result,
        };
        let statuses = collect_statuses(&client, Duration::from_millis(500)).await;
        let withdrawn_lanes = match (summarize_statuses(&committee, &statuses), result) {
            (Some(summary), _) => name_withdrawn_lanes(&client, summary.round, &statuses).await,
            (None, Err(error)) if statuses.is_empty() => return Err(error.into()),
            (None, _) => Vec::new(),
        };
        Ok((statuses, withdrawn_lanes))
    })?;
    let summary = summarize_statuses(&committee, &statuses);
    let Some(summary) = summary.filter(|_| !is_cut_off_minority(&committee, statuses.iter()))
    else {
        return Ok(print_unconfirmed_status(&committee, &statuses, output));
    };
    let live_nodes = statuses.iter().map(|status| status.node).collect();
    statuses.retain(|status| status.round == summary.round);
    let report = Report::new(&committee, &summary, live_nodes, &statuses, withdrawn_lanes);
    output.print_result(&report, || report.format_text(&committee, &summary));
    Ok(ExitStatus::Success)
}

/// The state of the round that a weak quorum confirms.
#[derive(Serialize)]
struct Report<'a> {
    round: RoundId,
    phase: Phase,
    close_time: Option<Timestamp>,
    hold: Option<HoldStatus>,
    claim_deadline: Option<Timestamp>,
    delay_reason: Option<&'a String>,
    node_count: usize,
    threshold: usize,
    live_node_count: usize,
    /// Whether a node that answers hears a quorum.
    #[serde(skip)]
    has_quorum: bool,
    absent_nodes: Vec<NodeId>,
    key_holder_count: usize,
    lacks_key_shares: bool,
    accepted_bid_count: u64,
    accepted_claim_count: u64,
    turned_away_carrier_count: u64,
    withdrawn_lanes: Vec<String>,
    proposals: Vec<&'a ProposalStatus>,
}

impl<'a> Report<'a> {
    /// `current` has the statuses of those of `live_nodes` that are in the round of `summary`.
    fn new(
        committee: &Committee,
        summary: &RoundStatus,
        live_nodes: NodeSet,
        current: &'a [NodeStatus],
        withdrawn_lanes: Vec<String>,
    ) -> Self {
        let select_count = |get_count: fn(&NodeStatus) -> u64| {
            select_by_weak_quorum(committee, current.iter().map(get_count), |count| *count)
        };
        let bid_count = select_count(|status| status.accepted_bid_count).unwrap_or(0);
        let claim_count = select_count(|status| status.accepted_claim_count).unwrap_or(0);
        let holds = current.iter().filter_map(|status| status.hold);
        let hold = select_by_weak_quorum(committee, holds, |hold| hold.end_time);
        let alarms = current
            .iter()
            .filter(|status| status.has_alarm(AlarmKind::KeyShareShortage));
        let lacks_key_shares = alarms.count() >= committee.weak_quorum();
        let key_holder_count = current.iter().filter(|status| status.has_key_share).count();
        let connected_count = current
            .iter()
            .filter(|status| has_quorum(committee, status))
            .count();
        let delay_reasons: Vec<_> = current
            .iter()
            .filter(|status| status.phase == summary.phase)
            .filter(|status| {
                connected_count < committee.weak_quorum() || has_quorum(committee, status)
            })
            .filter_map(|status| status.delay_reason.as_ref())
            .collect();
        let count_reason = |reason: &&String| {
            delay_reasons
                .iter()
                .filter(|other| *other == reason)
                .count()
        };
        let delay_reason = delay_reasons
            .iter()
            .copied()
            .max_by_key(count_reason)
            .filter(|_| delay_reasons.len() >= committee.weak_quorum());
        let digests: BTreeSet<_> = current
            .iter()
            .flat_map(|status| &status.proposals)
            .map(|proposal| proposal.digest)
            .collect();
        let proposals: Vec<_> = digests
            .into_iter()
            .filter_map(|digest| find_proposal(committee, current, digest))
            .collect();

        Self {
            round: summary.round,
            phase: summary.phase,
            close_time: summary.close_time,
            hold,
            claim_deadline: summary.claim_deadline,
            delay_reason,
            node_count: committee.node_count(),
            threshold: committee.threshold(),
            live_node_count: live_nodes.len(),
            has_quorum: connected_count > 0,
            absent_nodes: committee.nodes().difference(live_nodes).iter().collect(),
            key_holder_count,
            lacks_key_shares,
            accepted_bid_count: bid_count,
            accepted_claim_count: claim_count,
            turned_away_carrier_count: (current.iter())
                .map(|status| status.turned_away_carrier_count)
                .fold(0, u64::saturating_add),
            withdrawn_lanes,
            proposals,
        }
    }

    fn format_text(&self, committee: &Committee, summary: &RoundStatus) -> String {
        let (node_count, threshold) = (self.node_count, self.threshold);
        let (bid_count, claim_count) = (self.accepted_bid_count, self.accepted_claim_count);
        let key_holder_count = self.key_holder_count;
        let needs_keys = (Phase::Bidding..=Phase::Decrypting).contains(&summary.phase);
        let has_result = matches!(summary.phase, Phase::Claiming | Phase::Concluding);
        let warning = match summary.phase {
            Phase::Bidding if self.lacks_key_shares => Some(KEY_SHARE_WARNING),
            Phase::Claiming if !self.has_quorum => Some(SUSPENSION_WARNING),
            _ => None,
        };
        let mut text = format!("Round {} {}.\n", summary.round, describe_phase(summary));
        text += &format_fields([
            ("Delay", self.delay_reason.cloned()),
            ("Warning", warning.map(str::to_owned)),
            (
                "Held until",
                self.hold.map(|hold| format_deadline(hold.end_time)),
            ),
            (
                "Close",
                summary
                    .close_time
                    .filter(|_| summary.phase != Phase::Bidding)
                    .map(format_deadline),
            ),
            (
                "Live nodes",
                Some(format!(
                    "{} of {node_count}; {threshold} are needed",
                    self.live_node_count
                )),
            ),
            (
                "Withdrawn",
                (!self.withdrawn_lanes.is_empty()).then(|| self.withdrawn_lanes.join(", ")),
            ),
            ("No answer", format_nodes(self.absent_nodes.iter().copied())),
            (
                "Key shares",
                needs_keys.then(|| format!("on {key_holder_count} live nodes")),
            ),
            (
                "Bids",
                (needs_keys || has_result).then(|| format!("{bid_count} accepted")),
            ),
            (
                "Turned away",
                (self.hold.is_some() || self.turned_away_carrier_count > 0).then(|| {
                    format!(
                        "{} carriers, by the nodes' unsigned counts",
                        self.turned_away_carrier_count
                    )
                }),
            ),
            (
                "Claims",
                has_result.then(|| format!("{claim_count} accepted")),
            ),
        ]);
        for proposal in self
            .proposals
            .iter()
            .filter(|proposal| !proposal.is_adopted)
        {
            text += &format!(
                "Not adopted: proposal {}\n  {}\n",
                proposal.digest,
                describe_proposal(proposal)
            );
            text += &format_answers(committee, proposal);
        }
        text
    }
}

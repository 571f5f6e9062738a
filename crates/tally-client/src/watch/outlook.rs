//! What to tell a person about the round, also while too few nodes answer to establish its status.

use std::time::Duration;

use serde::Serialize;
use tally_protocol::api::{ErrorCode, NodeStatus, Phase};
use tally_protocol::{NodeId, NodeSet, Timestamp};

use super::census::LiveNodes;
use super::table::get_median;
use super::{POLL_WAIT, Watch};
use crate::statuses::list_live_nodes;
use crate::{Failure, RoundStatus};

/// A node whose last status is older than this has missed a poll.
const MAX_STATUS_AGE: Duration = POLL_WAIT.saturating_mul(2);

/// Whether the committee can give receipts and results, as far as the caller can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// No request has an answer yet, or other nodes are being asked.
    Connecting,
    /// A quorum is live and has caught up.
    Available,
    /// The nodes that answer report that fewer are.
    Delayed,
    /// Too few nodes answer to establish the status, although they hear a quorum.
    PartlyReachable,
    /// No node answers.
    Unreachable,
}

/// The state of the round and of the nodes, for display. Nothing may be decided by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// [`Watch::status`], or else the least advanced report. Bidding ends by the clock.
    pub status: Option<RoundStatus>,
    /// See [`Availability`].
    pub availability: Availability,
    /// The nodes that are live and have caught up.
    pub ready_nodes: NodeSet,
    /// The nodes that are live, but still catch up after a start.
    pub recovering_nodes: NodeSet,
    /// When an outage hold ends, if most answering nodes report one.
    pub hold_end_time: Option<Timestamp>,
}

fn is_reported_live(status: &NodeStatus, node: NodeId) -> bool {
    status.node == node
        || status
            .peers
            .iter()
            .any(|peer| peer.node == node && peer.is_live)
}

fn is_reported_recovering(status: &NodeStatus, node: NodeId) -> bool {
    let is_peer = status
        .peers
        .iter()
        .any(|peer| peer.node == node && peer.is_live && peer.is_recovering);
    is_peer || (status.node == node && status.is_recovering)
}

impl Watch {
    /// Returns what is known at `now`.
    pub fn get_outlook(&self, now: Duration) -> Outlook {
        let answers = self.list_answers(now);
        let live_nodes = self.census.select_nodes(self.find_live_nodes(now));
        let (ready_nodes, recovering_nodes) = (live_nodes.ready, live_nodes.recovering);
        let is_silent = answers.is_empty() && self.accepted.is_some();
        let lacks_quorum = ready_nodes.len() < self.committee.threshold();
        let availability = match (self.is_unavailable(), live_nodes.is_empty()) {
            (false, _) if self.accepted.is_none() => Availability::Connecting,
            // The polled node has failed, and the next one is being asked.
            (false, true)
                if is_silent && self.recently_failed.len() < self.committee.weak_quorum() =>
            {
                Availability::Connecting
            }
            (_, true) => Availability::Unreachable,
            (false, _) if lacks_quorum && self.is_in_doubt() => Availability::Connecting,
            _ if lacks_quorum => Availability::Delayed,
            (true, _) => Availability::PartlyReachable,
            (false, _) => Availability::Available,
        };
        let reports = answers.iter().map(|status| RoundStatus::from(*status));
        let least_advanced =
            reports.min_by_key(|report| (report.round, report.phase, report.close_time));
        let unconfirmed = least_advanced
            .filter(|report| self.is_unavailable() && report.phase != Phase::Cancelled);
        let status = self
            .accepted
            .or(unconfirmed)
            .map(|status| self.apply_close(now, status, &answers));
        let close_time = status.and_then(|status| status.close_time);
        let current = answers
            .iter()
            .filter(|answer| answer.close_time == close_time);
        let hold = get_median(current.map(|status| Some(status.hold?.end_time)));
        Outlook {
            status,
            availability,
            ready_nodes,
            recovering_nodes,
            hold_end_time: hold
                .flatten()
                .filter(|_| status.is_some_and(|status| status.phase == Phase::Closing)),
        }
    }

    fn list_answers(&self, now: Duration) -> Vec<&NodeStatus> {
        let statuses = self.table.list_statuses(now.saturating_sub(MAX_STATUS_AGE));
        let answers = statuses.filter(|(node, _)| !self.failures.contains_key(node));
        answers.map(|(_, status)| status).collect()
    }

    pub(super) fn find_live_nodes(&self, now: Duration) -> LiveNodes {
        let is_recovering = |failure: &Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::Recovering);
        if self.list_answers(now).is_empty() {
            let failures = self
                .failures
                .iter()
                .filter(|(_, failure)| is_recovering(failure));
            return LiveNodes {
                ready: NodeSet::default(),
                recovering: failures.map(|(node, _)| *node).collect(),
            };
        }
        let mut live_nodes = self
            .table
            .find_reported_nodes(&self.committee, is_reported_live);
        // Nodes in different parts of a split agree on no node.
        if live_nodes.is_empty() {
            let parts = (self.list_answers(now).into_iter())
                .map(|status| list_live_nodes(&self.committee, status));
            live_nodes = parts.min_by_key(|nodes| nodes.len()).unwrap_or_default();
        }
        let recovering = self
            .table
            .find_reported_nodes(&self.committee, is_reported_recovering);
        LiveNodes {
            ready: live_nodes.difference(recovering),
            recovering,
        }
    }

    /// Ends bidding at the close, unless the nodes report an extension that is not yet confirmed.
    fn apply_close(
        &self,
        now: Duration,
        status: RoundStatus,
        answers: &[&NodeStatus],
    ) -> RoundStatus {
        let reported = get_median(answers.iter().map(|status| status.close_time)).flatten();
        let time =
            Timestamp((now.as_millis() as u64).saturating_add_signed(self.get_clock_offset_ms()));
        match status.close_time.max(reported) {
            Some(close_time) if status.phase == Phase::Bidding && close_time <= time => {
                RoundStatus {
                    phase: Phase::Closing,
                    ..status
                }
            }
            _ => status,
        }
    }
}

//! Leaves a polled node that may be out of date for one that hears a quorum.
//!
//! A node cannot tell an outage from being cut off. So other nodes are asked, one at a time and first
//! those that it does not hear. That costs one connection if only a minority is cut off.

use std::time::Duration;

use tally_protocol::api::{ErrorCode, NodeStatus, Phase};
use tally_protocol::{Committee, NodeId, NodeSet};

use super::{MIN_CHECK_INTERVAL, Purpose, Watch};
use crate::health::HealthTable;
use crate::statuses::{has_adopted_successor, has_quorum, is_cut_off, list_live_nodes};
use crate::{Call, Failure, RoundStatus};

/// How long a quorum read waits for a node before it asks another, and for a quorum once a weak one has
/// answered. It doubles each time that a quorum read grows beyond a weak quorum.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// How long a doubt lasts before another node is asked. Every node reports no peers for a moment when
/// a round starts.
const SURVEY_DELAY: Duration = Duration::from_secs(6);

/// Returns whether the committee may be in another round, phase or claim period than `status` says.
pub(super) fn is_doubtful(committee: &Committee, status: &NodeStatus) -> bool {
    is_cut_off(committee, status)
        || has_adopted_successor(status)
        || (status.phase == Phase::Claiming && !has_quorum(committee, status))
}

/// The search for a node whose status is not doubtful.
#[derive(Debug)]
pub(super) struct Survey {
    /// The nodes that have given a doubtful answer, or none.
    doubtful_nodes: NodeSet,
    asked: NodeSet,
    next_request_at: Duration,
}

impl Watch {
    /// Whether the nodes that have answered leave room for a quorum that is further along.
    pub fn is_in_doubt(&self) -> bool {
        (self.survey.as_ref())
            .is_some_and(|survey| survey.doubtful_nodes.len() < self.committee.blocking_minority())
    }

    /// Whether a node indicates that a successor has replaced the committee, and no running round
    /// contradicts it. Only the chain of committees proves that.
    pub fn may_be_replaced(&self) -> bool {
        let is_running = (self.accepted)
            .is_some_and(|status| status.phase != Phase::AwaitingManifest)
            && !self.is_from_minority
            && self.survey.is_none();
        let is_other = |failure: &Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::OtherCommittee);
        let mut statuses = self.table.list_statuses(Duration::ZERO);
        (self.is_unavailable() || (self.accepted.is_some() && !is_running))
            && (self.failures.values().any(is_other)
                || statuses.any(|(_, status)| has_adopted_successor(status)))
    }

    /// Takes a doubtful report of open bidding as the first status, because no better one has come.
    /// Its node still admits bids. Returns whether there was one, and no confirmation was asked for.
    pub(super) fn accept_doubtful_report(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
    ) -> bool {
        if self.accepted.is_some() || self.next_read_at.is_some() {
            return false;
        }
        let reports = (self.table.list_statuses(Duration::ZERO)).filter_map(|(node, status)| {
            Some((
                node,
                self.find_news(now, status.into(), status.get_certificate())?,
            ))
        });
        let Some((node, (status, is_certified))) = reports.max_by_key(|(_, news)| news.1) else {
            return false;
        };
        self.end_quorum_read(now, health);
        (self.is_certified, self.is_from_minority) = (is_certified, true);
        self.accept_status(now, health, status);
        self.select_home(now, health, node, Some(status));
        self.update_survey(now, health, node);
        true
    }

    /// Starts, advances or ends the survey after an answer or a failure of `node`.
    pub(super) fn update_survey(&mut self, now: Duration, health: &mut HealthTable, node: NodeId) {
        let status = (self.table.get_status(node)).filter(|status| {
            !self.failures.contains_key(&node) && !is_doubtful(&self.committee, status)
        });
        let home = self.home.map(|(home, _)| home);
        if let Some(report) = status.map(RoundStatus::from) {
            if self.survey.is_some() && home != Some(node) {
                self.select_home(now, health, node, Some(report));
            }
            self.survey = None;
        } else if home == Some(node) && self.survey.is_none() {
            self.survey = Some(Survey {
                doubtful_nodes: node.into(),
                asked: NodeSet::default(),
                next_request_at: self.draw_connection_time(
                    now + SURVEY_DELAY,
                    health,
                    Duration::ZERO,
                ),
            });
        } else if let Some(mut survey) = self.survey.take() {
            let is_new = !survey.doubtful_nodes.contains(node);
            survey.doubtful_nodes.insert(node);
            if is_new
                && survey.asked.contains(node)
                && survey.doubtful_nodes.len() < self.committee.blocking_minority()
            {
                survey.next_request_at = self.draw_connection_time(now, health, Duration::ZERO);
            }
            self.survey = Some(survey);
        }
    }

    /// Asks the next node when that is due, and returns when to do so again.
    pub(super) fn poll_survey(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
    ) -> Option<Duration> {
        let interval = match self.is_in_doubt() {
            true => HEDGE_DELAY,
            false => MIN_CHECK_INTERVAL,
        };
        let mut survey = self.survey.take()?;
        if now >= survey.next_request_at {
            // Without a polled node, `poll_home` already tries one node after the other.
            if let Some((home, _)) = self.home {
                if survey.asked.union(home.into()) == self.committee.nodes() {
                    survey.asked = NodeSet::default();
                }
                let pending = self.requests.pending.values().map(|(node, _)| *node);
                let excluded = survey.asked.union(pending.chain([home]).collect());
                let heard = (self.table.get_status(home))
                    .map_or(excluded, |status| list_live_nodes(&self.committee, status));
                let choice = (health.choose_node(now, excluded.union(heard)))
                    .or_else(|| health.choose_node(now, excluded));
                if let Some(node) =
                    choice.filter(|node| health.reserve_node(now, *node, None).is_ok())
                {
                    survey.asked.insert(node);
                    (self.requests).send_request(now, node, Call::Status, (node, Purpose::Check));
                }
            }
            let earliest = now + health.add_jitter(interval);
            survey.next_request_at = self.draw_connection_time(earliest, health, Duration::ZERO);
        }
        Some(self.survey.insert(survey).next_request_at)
    }
}

//! Asks a weak quorum for a status that one node cannot establish.
//!
//! A survey costs a handshake at each of those nodes, and an extension makes every open page need
//! one. So surveys are spread over a time that grows with the roster (journal/crowd.md).

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::{MAX_SPREAD, Purpose, WARM_UP_LEAD, Watch};
use crate::health::HealthTable;
use crate::{Call, RoundStatus};

/// The least spread of a survey that all open clients need at once. The delay doubles after one
/// without news.
pub(super) const SURVEY_DELAY: Duration = Duration::from_secs(3);

/// How long a survey waits for a node before it asks another, and for a quorum once a weak one has
/// answered. It doubles each time that a survey grows beyond a weak quorum.
const SURVEY_HEDGE_DELAY: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Survey {
    started_at: Duration,
    asked: NodeSet,
    /// The number of nodes that are to have answered or be pending.
    width: usize,
    widens_at: Duration,
    hedge_delay: Duration,
}

impl Survey {
    pub fn new(now: Duration, width: usize) -> Self {
        Self {
            started_at: now,
            asked: NodeSet::default(),
            width,
            widens_at: now + SURVEY_HEDGE_DELAY,
            hedge_delay: SURVEY_HEDGE_DELAY,
        }
    }
}

impl Watch {
    /// Schedules a survey within `spread`, or later if the last ones brought no news.
    pub(super) fn schedule_survey(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        spread: Duration,
    ) {
        let delay = match self.accepted {
            None if !self.has_survey_failed => Duration::ZERO,
            _ if self.fruitless_survey_count == 0 && !self.has_survey_failed => {
                spread.mul_f64(health.draw_fraction())
            }
            _ => {
                let backoff = SURVEY_DELAY * (1 << self.fruitless_survey_count.min(5));
                health.add_jitter(spread.max(backoff))
            }
        };
        self.next_survey_at.get_or_insert(now + delay);
    }

    /// Returns the time over which the surveys of all carriers are spread.
    pub(super) fn get_survey_spread(&self) -> Duration {
        let (weak_quorum, node_count) = (self.committee.weak_quorum(), self.committee.node_count());
        self.get_spread(weak_quorum as f64, node_count, SURVEY_DELAY)
    }

    /// A carrier with unsent bids learns of an extension before the old close, if there is time.
    pub(super) fn advance_urgent_survey(&mut self, now: Duration, health: &mut HealthTable) {
        let is_urgent =
            self.has_unsent_bids && self.fruitless_survey_count == 0 && !self.has_survey_failed;
        let close_time = self.accepted.and_then(|status| status.close_time);
        if let Some(close_time) = close_time.filter(|_| is_urgent) {
            let remaining = self.convert_time(close_time).saturating_sub(now);
            let spread = remaining.saturating_sub(WARM_UP_LEAD).max(SURVEY_DELAY);
            if self.next_survey_at > Some(now + spread) {
                self.next_survey_at = Some(now + spread.mul_f64(health.draw_fraction()));
            }
        }
    }

    /// Advances the survey, and returns when to do so next.
    pub(super) fn poll_survey(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
    ) -> Option<Duration> {
        let (weak_quorum, threshold) = (self.committee.weak_quorum(), self.committee.threshold());
        if self.next_survey_at.is_some_and(|time| now >= time) {
            let survey = self.survey.get_or_insert(Survey::new(now, weak_quorum));
            if survey.width < weak_quorum {
                (survey.width, survey.widens_at) = (weak_quorum, now + survey.hedge_delay);
            }
        }
        let Some(survey) = &mut self.survey else {
            return self.next_survey_at;
        };
        let reports: Vec<_> = self
            .table
            .list_statuses(survey.started_at)
            .map(|(_, status)| RoundStatus::from(status))
            .collect();
        let summary = self.table.summarize(&self.committee, survey.started_at);
        let matching_count = reports
            .iter()
            .filter(|report| Some(**report) == summary)
            .count();
        let is_overdue = now >= survey.widens_at;
        let is_decided = matching_count >= weak_quorum
            || reports.len() >= threshold
            || (summary.is_some() && is_overdue && survey.width >= threshold);
        if !is_decided {
            if is_overdue || reports.len() >= survey.width {
                if is_overdue && survey.width >= weak_quorum {
                    survey.hedge_delay = MAX_SPREAD.min(2 * survey.hedge_delay);
                }
                // While answers arrive, the missing ones are more likely slow than lost.
                let added_count = match weak_quorum.saturating_sub(reports.len()) {
                    missing_count @ 1.. if !reports.is_empty() => missing_count,
                    _ => survey.width,
                };
                survey.width = (survey.width + added_count).min(self.committee.node_count());
                survey.widens_at = now + survey.hedge_delay;
            }
            let is_survey = |(_, purpose): &&(NodeId, Purpose)| *purpose == Purpose::Survey;
            let pending_count = self.requests.pending.values().filter(is_survey).count();
            for _ in pending_count + reports.len()..survey.width {
                if let Some((node, _)) = health.choose_node(now, survey.asked)
                    && health.take_request_permit(now).is_ok()
                {
                    survey.asked.insert(node);
                    self.requests
                        .send_request(now, node, Call::Status, (node, Purpose::Survey));
                }
            }
            if self
                .requests
                .pending
                .values()
                .any(|value| is_survey(&value))
            {
                return Some(survey.widens_at);
            }
        }
        let started_at = survey.started_at;
        self.finish_survey(now, health, started_at, summary);
        self.next_survey_at
    }

    fn finish_survey(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        started_at: Duration,
        summary: Option<RoundStatus>,
    ) {
        self.requests
            .cancel_requests(|(_, purpose)| *purpose == Purpose::Survey);
        (self.survey, self.next_survey_at) = (None, None);
        self.has_survey_failed = summary.is_none();
        let Some(summary) = summary else {
            return self.schedule_survey(now, health, self.get_survey_spread());
        };
        self.table.remove_older_statuses(started_at);
        self.clock_offset_ms = self
            .table
            .get_clock_offset_ms()
            .unwrap_or(self.clock_offset_ms);
        self.fruitless_survey_count += 1;
        self.is_surveyed = true;
        self.accept_status(now, health, summary);
        let is_contradicted = |(_, known): &mut (NodeId, Option<RoundStatus>)| {
            known.is_some_and(|known| {
                (known.round, known.phase, known.close_time)
                    != (summary.round, summary.phase, summary.close_time)
            })
        };
        if let Some((node, _)) = self.home.take_if(is_contradicted) {
            health.penalize_node(now, node);
            self.requests
                .cancel_requests(|(_, purpose)| *purpose == Purpose::Poll);
        }
    }
}

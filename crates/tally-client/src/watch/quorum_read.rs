//! Asks a weak quorum for what no certificate shows: that a status is current, and the time.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::doubt::HEDGE_DELAY;
use super::doubt::is_doubtful;
use super::{Purpose, Watch};
use crate::health::{HealthTable, LONG_ATTEMPT_INTERVAL};
use crate::statuses::{is_cut_off_minority, is_irreversibly_after};
use crate::{Call, RoundStatus};

/// The longest delay of a quorum read that is not the first. It doubles after one without news.
const READ_DELAY: Duration = Duration::from_secs(3);
/// How long a read without any answer waits instead, unless an upload needs it. The nodes may be busy
/// with a crowd's handshakes, to which each further request adds one.
const UNANSWERED_HEDGE_DELAY: Duration = Duration::from_millis(1_500);

/// A command asks this many more nodes than it lacks if their first replacements are overdue too.
/// With the exact number, each further paused node would cost twice the time of the last.
const SPARE_NODE_COUNT: usize = 3;
/// A command's read is urgent if a node reports a claim deadline that is at most this far away.
const URGENT_CLAIM_TIME: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(super) struct QuorumRead {
    started_at: Duration,
    asked: NodeSet,
    /// The nodes that were asked at least a hedge delay ago.
    overdue: NodeSet,
    /// The number of nodes that are to have answered or be pending.
    width: usize,
    widens_at: Duration,
    hedge_delay: Duration,
    has_answer: bool,
}

impl QuorumRead {
    pub fn new(now: Duration, width: usize) -> Self {
        Self {
            started_at: now,
            asked: NodeSet::default(),
            overdue: NodeSet::default(),
            width,
            widens_at: now + HEDGE_DELAY,
            hedge_delay: HEDGE_DELAY,
            has_answer: false,
        }
    }

    /// Returns when more nodes are asked. `may_wait` says that no upload needs the first answer.
    fn update_hedge_time(&mut self, now: Duration, has_answer: bool, may_wait: bool) -> Duration {
        let had_answer = std::mem::replace(&mut self.has_answer, has_answer);
        let latest = self.widens_at + UNANSWERED_HEDGE_DELAY.saturating_sub(self.hedge_delay);
        if may_wait && !has_answer {
            return latest;
        }
        // The other nodes get as long again as the first has taken.
        if may_wait && !had_answer {
            let time = now + now.saturating_sub(self.started_at);
            self.widens_at = time.clamp(self.widens_at, latest);
        }
        self.widens_at
    }
}

impl Watch {
    /// Schedules a quorum read, the later the more of them have brought no news.
    pub(super) fn schedule_quorum_read(&mut self, now: Duration, health: &mut HealthTable) {
        let delay = match self.accepted {
            None if !self.has_read_failed => Duration::ZERO,
            _ if self.has_read_failed
                && let Some(interval) = self.get_max_interval(now) =>
            {
                health.add_jitter(interval)
            }
            _ => health.add_jitter(READ_DELAY * (1 << self.fruitless_read_count.min(5))),
        };
        self.next_read_at.get_or_insert(now + delay);
    }

    fn is_read_urgent(&self, now: Duration) -> bool {
        let statuses = self.table.list_statuses(Duration::ZERO);
        let mut deadlines = statuses.filter_map(|(_, status)| status.claim_deadline);
        let is_near = |time| (now..now + URGENT_CLAIM_TIME).contains(&self.convert_time(time));
        self.is_urgent || (!self.is_page && deadlines.any(is_near))
    }

    /// Advances the quorum read, and returns when to do so next.
    pub(super) fn poll_quorum_read(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
    ) -> Option<Duration> {
        let (weak_quorum, threshold) = (self.committee.weak_quorum(), self.committee.threshold());
        if self.next_read_at.is_some_and(|time| now >= time) {
            let read = self
                .quorum_read
                .get_or_insert(QuorumRead::new(now, weak_quorum));
            if read.width < weak_quorum {
                (read.width, read.widens_at) = (weak_quorum, now + read.hedge_delay);
            }
        }
        let (max_interval, is_urgent) = (self.get_max_interval(now), self.is_read_urgent(now));
        let Some(read) = &mut self.quorum_read else {
            return self.next_read_at;
        };
        let reports: Vec<_> = self
            .table
            .list_statuses(read.started_at)
            .map(|(_, status)| RoundStatus::from(status))
            .collect();
        let summary = self.table.summarize(&self.committee, read.started_at);
        let statuses = (self.table.list_statuses(read.started_at)).map(|(_, status)| status);
        let matching_count = (statuses.clone())
            .filter(|status| !is_doubtful(&self.committee, status))
            .filter(|status| summary.is_some_and(|summary| summary.is_matching((*status).into())))
            .count();
        let is_from_minority = is_cut_off_minority(&self.committee, statuses);
        // A weak quorum includes a running node, so more requests would not bring an answer sooner.
        let is_page = self.is_page;
        let get_hedge_time = |read: &mut QuorumRead| {
            let may_wait = is_page || read.width >= weak_quorum;
            read.update_hedge_time(now, !reports.is_empty(), may_wait)
        };
        let is_overdue = now >= get_hedge_time(read);
        if is_overdue {
            read.overdue = read.asked;
        }
        let is_decided = matching_count >= weak_quorum
            || reports.len() >= threshold
            || (summary.is_some() && is_overdue && read.width >= threshold && !is_from_minority);
        // A first status need not be confirmed, and waiting for more would delay an upload.
        let is_exhausted = !is_decided && is_overdue && read.width > weak_quorum;
        if is_exhausted && self.accept_doubtful_report(now, health) {
            return None;
        }
        let read = self.quorum_read.as_mut()?;
        if !is_decided {
            if is_overdue || reports.len() >= read.width {
                let was_narrow = read.width < threshold;
                if is_overdue && read.width >= weak_quorum && !(is_urgent && was_narrow) {
                    read.hedge_delay = max_interval
                        .unwrap_or(LONG_ATTEMPT_INTERVAL)
                        .min(2 * read.hedge_delay);
                }
                // While answers arrive, the missing ones are more likely slow than lost.
                let added_count = match weak_quorum.saturating_sub(reports.len()) {
                    missing_count @ 1.. if !reports.is_empty() => {
                        let has_widened = !is_page && read.width > weak_quorum;
                        missing_count + usize::from(has_widened) * SPARE_NODE_COUNT
                    }
                    _ => read.width,
                };
                // While the committee has a quorum, any quorum includes a weak quorum of running nodes.
                let min_width = if is_urgent { threshold } else { 0 };
                read.width =
                    (read.width + added_count).clamp(min_width, self.committee.node_count());
                read.widens_at = now + read.hedge_delay;
            }
            let is_read = |(_, purpose): &&(NodeId, Purpose)| *purpose == Purpose::QuorumRead;
            let pending_count = self.requests.pending.values().filter(is_read).count();
            for _ in pending_count + reports.len()..read.width {
                if let Some(node) = health.choose_node(now, read.asked)
                    && health.reserve_node(now, node, max_interval).is_ok()
                {
                    read.asked.insert(node);
                    self.requests.send_request(
                        now,
                        node,
                        Call::Status,
                        (node, Purpose::QuorumRead),
                    );
                }
            }
            if self.requests.pending.values().any(|value| is_read(&value)) {
                return Some(get_hedge_time(read));
            }
        }
        let started_at = read.started_at;
        if summary.is_some() || !self.accept_doubtful_report(now, health) {
            self.finish_quorum_read(now, health, started_at, summary);
        }
        self.next_read_at
    }

    /// Ends the quorum read. If a node has given a credible answer, the nodes that it has overtaken
    /// and those with a doubtful one become the last choice.
    pub(super) fn end_quorum_read(&mut self, now: Duration, health: &mut HealthTable) {
        let Some(read) = self.quorum_read.take() else {
            return;
        };
        let statuses = self.table.list_statuses(read.started_at);
        let answered: NodeSet = statuses.clone().map(|(node, _)| node).collect();
        let doubtful = statuses.filter(|(_, status)| is_doubtful(&self.committee, status));
        let doubtful: NodeSet = doubtful.map(|(node, _)| node).collect();
        if doubtful != answered {
            for node in read.overdue.difference(answered).union(doubtful).iter() {
                health.demote_node(node, now);
            }
        }
    }

    fn finish_quorum_read(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        started_at: Duration,
        summary: Option<RoundStatus>,
    ) {
        self.requests
            .cancel_requests(|(_, purpose)| *purpose == Purpose::QuorumRead);
        self.end_quorum_read(now, health);
        self.next_read_at = None;
        self.has_read_failed = summary.is_none();
        let Some(summary) = summary else {
            return self.schedule_quorum_read(now, health);
        };
        self.table.remove_older_statuses(started_at);
        let statuses = self
            .table
            .list_statuses(started_at)
            .map(|(_, status)| status);
        self.is_from_minority = is_cut_off_minority(&self.committee, statuses);
        let summary = (self.accepted)
            .filter(|accepted| {
                (self.is_certified || self.is_confirmed)
                    && is_irreversibly_after(*accepted, summary)
            })
            .unwrap_or(summary);
        self.clock_offset_ms = self
            .table
            .get_clock_offset_ms()
            .unwrap_or(self.clock_offset_ms);
        self.fruitless_read_count += 1;
        self.is_confirmed = true;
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

//! Follows the committee's round and phase at the cost of one idle connection.
//!
//! A watch keeps a long poll at one node. Statuses are unsigned, so that node's word only counts for
//! what the certified terms and the clock predict (`schedule`). Anything else starts a *survey* of a
//! weak quorum. A node could also withhold a change, so another is asked when one is overdue, and
//! every few minutes otherwise (journal/crowd.md).

mod outlook;
mod schedule;
mod survey;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, NodeStatus, Phase};
use tally_protocol::{Committee, NodeId, NodeSet, Timestamp, VerifiedRound};

pub use self::outlook::{Availability, Outlook};
use self::schedule::{Assessment, CLOCK_TOLERANCE, Schedule, assess_report};
use self::survey::{SURVEY_DELAY, Survey};
pub use self::table::Activity;
use self::table::StatusTable;
use crate::health::{ALTERNATIVE_NODE_COUNT, Condition, HealthTable};
use crate::operation::RequestTable;
use crate::{Call, Command, Failure, NodeHealth, Operation, RequestId, Response, RoundStatus};

// Jitter shortens each of these intervals by up to half.
/// How long a node may hold a poll.
const POLL_WAIT: Duration = Duration::from_secs(20);
/// The time between the starts of two polls, in case a node answers without waiting.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The least time over which the clients of a failed node spread their moves to others.
const RECONNECT_DELAY: Duration = Duration::from_secs(2);
const BIDDING_RECONNECT_FACTOR: f64 = 6.0;
/// Connections that all carriers open at once are spread so that a node gets one per this interval.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_SPREAD: Duration = Duration::from_secs(120);
/// The first and the longest interval at which a second node is asked.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(16);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A carrier that still has bids to send connects to its alternatives at least this long before the
/// close.
pub const WARM_UP_LEAD: Duration = Duration::from_secs(3);
/// It does so at a random time up to this long before the close, within the nodes' idle timeout.
const MAX_WARM_UP_LEAD: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Poll,
    Check,
    Survey,
}

/// Follows the committee's progress. As an [`Operation`] it never finishes.
#[derive(Debug)]
pub struct Watch {
    committee: Committee,
    requests: RequestTable<(NodeId, Purpose)>,
    table: StatusTable,
    accepted: Option<RoundStatus>,
    accepted_at: Duration,
    is_surveyed: bool,
    schedule: Option<Schedule>,
    /// The Unix time minus the caller's monotonic time.
    clock_offset_ms: i64,
    /// The polled node, and its last report.
    home: Option<(NodeId, Option<RoundStatus>)>,
    next_poll_at: Duration,
    next_check_at: Duration,
    checked: NodeSet,
    survey: Option<Survey>,
    /// When the next survey starts, if one is needed.
    next_survey_at: Option<Duration>,
    fruitless_survey_count: u32,
    /// The nodes whose last request failed.
    failures: BTreeMap<NodeId, Failure>,
    has_survey_failed: bool,
    has_unsent_bids: bool,
    warm_up_lead: Option<Duration>,
    /// The close for which further connections have been opened.
    prepared_close_time: Option<Timestamp>,
    next_wakeup: Duration,
}

impl Watch {
    /// Starts to watch. `wall_time` is the caller's own clock at `now`.
    pub fn new(committee: &Committee, now: Duration, wall_time: Timestamp) -> Self {
        Self {
            committee: committee.clone(),
            requests: RequestTable::new(),
            table: StatusTable::default(),
            accepted: None,
            accepted_at: now,
            is_surveyed: false,
            schedule: None,
            clock_offset_ms: get_clock_offset_ms(wall_time, now),
            home: None,
            next_poll_at: now,
            next_check_at: Duration::MAX,
            checked: NodeSet::default(),
            // It ends early with a first report that is credible by itself.
            survey: Some(Survey::new(now, 1)),
            next_survey_at: None,
            fruitless_survey_count: 0,
            failures: BTreeMap::new(),
            has_survey_failed: false,
            has_unsent_bids: false,
            warm_up_lead: None,
            prepared_close_time: None,
            next_wakeup: now,
        }
    }

    /// The current round and its phase, once known.
    pub fn status(&self) -> Option<RoundStatus> {
        self.accepted
    }

    /// Whether [`Self::status`] is being established or checked.
    pub fn is_surveying(&self) -> bool {
        self.survey.is_some() || self.next_survey_at.is_some()
    }

    /// Whether so few nodes answer that [`Self::status`] may be out of date.
    pub fn is_unavailable(&self) -> bool {
        self.has_survey_failed || self.failures.len() == self.committee.node_count()
    }

    /// The nodes whose last request failed.
    pub fn failures(&self) -> &BTreeMap<NodeId, Failure> {
        &self.failures
    }

    /// The committee's Unix time minus the caller's monotonic time, in milliseconds. It errs on the
    /// side of an early deadline.
    pub fn get_clock_offset_ms(&self) -> i64 {
        let reported = self
            .table
            .get_clock_offset_ms()
            .filter(|offset_ms| self.is_clock_plausible(*offset_ms));
        reported.map_or(self.clock_offset_ms, |offset_ms| {
            offset_ms.max(self.clock_offset_ms)
        })
    }

    /// Returns what else the nodes report.
    pub fn get_activity(&self) -> Activity {
        (self.accepted).map_or_else(Activity::default, |status| {
            self.table.get_activity(&self.committee, status)
        })
    }

    /// Checks the status against the certified terms of `round`.
    pub fn add_round(&mut self, now: Duration, round: &VerifiedRound) {
        let schedule = Schedule::from(round);
        if let Some(status) = self
            .accepted
            .filter(|status| status.round == schedule.round)
        {
            self.schedule = Some(schedule);
            if status.close_time != Some(schedule.close_time) {
                self.confirm_status(now);
            }
        }
    }

    /// Has a weak quorum confirm the status, unless one has. Call it when a document that the status
    /// implies cannot be had.
    pub fn confirm_status(&mut self, now: Duration) {
        if !self.is_surveyed && !self.has_survey_failed {
            (self.next_survey_at, self.next_wakeup) = (Some(now), now);
        }
    }

    /// Says whether an upload may follow just before the close, when a failover has no time for
    /// handshakes. The watch then opens connections for it.
    pub fn set_has_unsent_bids(&mut self, has_unsent_bids: bool) {
        self.has_unsent_bids = has_unsent_bids;
    }

    /// Opens those connections when they are due, and otherwise returns that time.
    fn poll_warm_up(&mut self, now: Duration, health: &mut HealthTable) -> Option<Duration> {
        let lead = *self.warm_up_lead.get_or_insert_with(|| {
            WARM_UP_LEAD + (MAX_WARM_UP_LEAD - WARM_UP_LEAD).mul_f64(health.draw_fraction())
        });
        let status = self
            .accepted
            .filter(|status| self.has_unsent_bids && status.phase == Phase::Bidding)?;
        let due_at = self.convert_time(status.close_time?).saturating_sub(lead);
        if now >= due_at
            && std::mem::replace(&mut self.prepared_close_time, status.close_time)
                != status.close_time
        {
            for node in
                health.list_preferred_nodes(now, Condition::Isolated, ALTERNATIVE_NODE_COUNT)
            {
                self.requests
                    .send_request(now, node, Call::Status, (node, Purpose::Check));
            }
        }
        (now < due_at).then_some(due_at)
    }

    fn convert_time(&self, time: Timestamp) -> Duration {
        Duration::from_millis(
            time.0
                .saturating_add_signed(self.clock_offset_ms.saturating_neg()),
        )
    }

    /// Returns the time in which `node_count` nodes take `connection_count` connections from every
    /// carrier of the round, and at least `minimum`.
    fn get_spread(&self, connection_count: f64, node_count: usize, minimum: Duration) -> Duration {
        let carrier_count = self.schedule.map_or(0, |schedule| schedule.carrier_count);
        let handshake_count = carrier_count as f64 * connection_count / node_count as f64;
        (HANDSHAKE_INTERVAL.mul_f64(handshake_count)).clamp(minimum, MAX_SPREAD)
    }

    /// Returns the time over which the pages of failed nodes move to the others. Those also take over
    /// the uploads, so during bidding the pages come more slowly, but in time for the result.
    fn get_reconnect_spread(&self, now: Duration) -> Duration {
        let threshold = self.committee.threshold();
        let failed_fraction = 1.0 - threshold as f64 / self.committee.node_count() as f64;
        let get_spread =
            |factor: f64| self.get_spread(factor * failed_fraction, threshold, RECONNECT_DELAY);
        let close_time = self.accepted.and_then(|status| status.close_time);
        let limit = close_time.map_or(Duration::ZERO, |time| {
            self.convert_time(time) + RECONNECT_DELAY
        });
        limit
            .saturating_sub(now)
            .clamp(get_spread(1.0), get_spread(BIDDING_RECONNECT_FACTOR))
    }

    fn is_clock_plausible(&self, offset_ms: i64) -> bool {
        u128::from(offset_ms.abs_diff(self.clock_offset_ms)) <= CLOCK_TOLERANCE.as_millis()
    }

    fn get_wall_time(&self, now: Duration) -> Timestamp {
        Timestamp((now.as_millis() as u64).saturating_add_signed(self.clock_offset_ms))
    }

    fn accept_status(&mut self, now: Duration, health: &mut HealthTable, status: RoundStatus) {
        if self.accepted.replace(status) != Some(status) {
            (self.accepted_at, self.fruitless_survey_count) = (now, 0);
            self.schedule_check(now, health);
        }
    }

    /// Checks become rarer the longer a change is overdue.
    fn schedule_check(&mut self, now: Duration, health: &mut HealthTable) {
        let convert_time = |time| self.convert_time(time);
        let change_due_at = self.accepted.and_then(|status| match status.phase {
            Phase::AwaitingManifest => None,
            Phase::Bidding => status.close_time.map(convert_time),
            Phase::Claiming => status.claim_deadline.map(convert_time),
            _ => Some(self.accepted_at),
        });
        self.next_check_at = now + health.add_jitter(MAX_CHECK_INTERVAL);
        if let Some(due_at) = change_due_at {
            let interval =
                health.add_jitter(MIN_CHECK_INTERVAL.max(now.saturating_sub(due_at) / 4));
            self.next_check_at = self.next_check_at.min(due_at.max(now) + interval);
        }
    }

    fn handle_status(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        node: NodeId,
        status: Box<NodeStatus>,
    ) {
        let report = RoundStatus::from(&*status);
        // The node read its clock less than a round trip ago.
        let offset_ms = get_clock_offset_ms(
            status.time,
            now.saturating_sub(health.round_trip().min(CLOCK_TOLERANCE / 4)),
        );
        self.table.add_status(now, node, offset_ms, status);
        self.failures.remove(&node);
        let assessment = assess_report(
            self.accepted,
            self.schedule,
            report,
            self.get_wall_time(now),
        );
        // Once the clock is confirmed, an earlier reading only shows that the reply was delayed.
        let is_delayed = self.accepted.is_some() && offset_ms < self.clock_offset_ms;
        if !is_delayed && !self.is_clock_plausible(offset_ms) {
            self.schedule_survey(now, health, SURVEY_DELAY);
        } else if assessment == Assessment::Unpredicted {
            self.schedule_survey(now, health, self.get_survey_spread());
        } else if assessment == Assessment::Predicted && self.next_survey_at.is_none() {
            (self.survey, self.is_surveyed) = (None, false);
            self.accept_status(now, health, report);
            // A polled node that has not reported this change is stalled or withholds it.
            self.requests
                .cancel_requests(|(_, purpose)| *purpose == Purpose::Poll);
            self.home = Some((node, None));
        }
        if let Some((home, known)) = &mut self.home
            && *home == node
        {
            *known = Some(report);
        }
    }

    /// Keeps a poll pending, and returns when to send one if none is.
    fn poll_home(&mut self, now: Duration, health: &mut HealthTable) -> Option<Duration> {
        if self.accepted.is_none()
            || self
                .requests
                .pending
                .values()
                .any(|(_, purpose)| *purpose == Purpose::Poll)
        {
            return None;
        }
        if now < self.next_poll_at {
            return Some(self.next_poll_at);
        }
        if let Err(time) = health.take_request_permit(now) {
            return Some(time);
        }
        // A backlog or a lost quorum is often everywhere, and a crowd that moved because of one would
        // only cause handshakes. A check finds the changes that such a node misses.
        self.home
            .take_if(|(node, _)| health.is_unreachable(now, *node));
        let node = match self.home {
            Some((node, _)) => node,
            None => health.choose_node(now, NodeSet::default())?.0,
        };
        health.prefer_node(node);
        // A long poll would take too long to show that an untried node does not answer.
        let status = (self.table.list_statuses(now.saturating_sub(POLL_WAIT))).find_map(
            |(other, status)| {
                (other == node && !self.failures.contains_key(&node)).then_some(status)
            },
        );
        self.home = Some((node, status.map(RoundStatus::from)));
        let wait = health.add_jitter(POLL_WAIT);
        let call = status.map_or(Call::Status, |status| Call::StatusChange {
            since: status.get_state_tag(),
            wait,
        });
        self.requests
            .send_request(now, node, call, (node, Purpose::Poll));
        self.next_poll_at = now + health.add_jitter(POLL_INTERVAL);
        None
    }

    fn poll_check(&mut self, now: Duration, health: &mut HealthTable) {
        if now < self.next_check_at {
            return;
        }
        let home: NodeSet = self.home.iter().map(|(node, _)| *node).collect();
        if self.checked.union(home) == self.committee.nodes() {
            self.checked = NodeSet::default();
        }
        if let Some((node, _)) = health.choose_node(now, self.checked.union(home))
            && health.take_request_permit(now).is_ok()
        {
            self.checked.insert(node);
            self.requests
                .send_request(now, node, Call::Status, (node, Purpose::Check));
        }
        self.schedule_check(now, health);
    }
}

fn get_clock_offset_ms(wall_time: Timestamp, now: Duration) -> i64 {
    i64::try_from(wall_time.0).unwrap_or(i64::MAX) - now.as_millis() as i64
}

impl Operation for Watch {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let health = &mut *health.lock();
        self.advance_urgent_survey(now, health);
        let timers = [
            self.poll_survey(now, health),
            self.poll_home(now, health),
            self.poll_warm_up(now, health),
        ];
        self.poll_check(now, health);
        let latest = self.next_check_at.min(now + MAX_CHECK_INTERVAL);
        self.next_wakeup = timers.into_iter().flatten().fold(latest, Duration::min);
        self.requests.take_commands()
    }

    fn handle_progress(&mut self, _: Duration, _: &NodeHealth, _: RequestId, _: usize) {}

    fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        response: Response,
    ) {
        let Some((node, purpose)) = self.requests.pending.remove(&id) else {
            return;
        };
        let health = &mut *health.lock();
        let failure = match response.into_status(&self.committee) {
            Ok(status) if crate::is_status_usable(&status) => {
                return self.handle_status(now, health, node, status);
            }
            // A node that is catching up reports a round or phase that has passed.
            Ok(_) => Failure::Api(ApiError::new(
                ErrorCode::Recovering,
                "it is catching up after a start",
            )),
            Err(failure) => failure,
        };
        self.failures.insert(node, failure);
        if purpose == Purpose::Poll {
            // Only the loss of a node that has answered is common to a whole crowd.
            let has_answered = self.home.take().is_some_and(|(_, known)| known.is_some());
            if has_answered {
                let spread = self.get_reconnect_spread(now);
                self.next_poll_at =
                    (self.next_poll_at).max(now + spread.mul_f64(health.draw_fraction()));
            } else if self.is_unavailable() {
                self.next_poll_at = now + health.add_jitter(RECONNECT_DELAY);
            }
        }
    }

    fn next_wakeup(&self) -> Option<Duration> {
        Some(self.next_wakeup)
    }
}

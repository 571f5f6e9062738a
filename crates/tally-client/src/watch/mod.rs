//! Follows the committee's round and phase at the cost of one idle connection.
//!
//! A watch keeps a long poll at one node, which relays each change with a [`StatusCertificate`]. That
//! node could withhold a change, so another is asked when one is overdue, and every few minutes
//! otherwise. A certificate can be old, so a first status other than open bidding takes a `quorum_read`.
//! A node that is cut off knows of no change, so its status raises a `doubt`.

mod census;
mod doubt;
mod outlook;
mod quorum_read;
mod table;
mod warm_up;

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, NodeStatus, Phase};
use tally_protocol::{
    Committee, ItemKind, NodeId, NodeSet, RoundId, StatusCertificate, Timestamp, VerifiedRound,
};

use self::census::{CONFIRMATION_POLL_WAIT, Census};
use self::doubt::{Survey, is_doubtful};
pub use self::outlook::{Availability, Outlook};
use self::quorum_read::QuorumRead;
pub use self::table::Activity;
use self::table::StatusTable;
use self::warm_up::WarmUp;
pub use self::warm_up::{WARM_NODE_COUNT, WARM_UP_LEAD};
use crate::health::{HealthTable, SHORT_ATTEMPT_INTERVAL};
use crate::operation::RequestTable;
use crate::statuses::is_irreversibly_after;
use crate::{Call, Command, Failure, NodeHealth, Operation, RequestId, Response, RoundStatus};

// Jitter shortens each of these intervals by up to a quarter.
/// How long a node may hold a poll.
const POLL_WAIT: Duration = Duration::from_secs(20);
/// The time between the starts of two polls, in case a node answers without waiting.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The least time over which the clients of a failed node spread their moves to others.
const RECONNECT_DELAY: Duration = Duration::from_secs(2);
/// Connections that all carriers open at once are spread so that a node gets one per this interval.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(5);
/// A page without unsent bids does not reconnect in this last part of bidding, unless the crowd is small.
const BURST_PERIOD: Duration = Duration::from_secs(120);
/// Two clocks agree if they differ by at most this.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
/// The first and the longest interval at which a second node is asked.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(16);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A running node reports the close within a second. After this time without that, a second one is asked.
const CLOSE_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// From then until the result, the pages of failed nodes move within this fraction of a whole crowd's spread.
const CLOSE_SPREAD_DIVISOR: u32 = 16;
/// While declarations wait, this many checks fit into a claim period, so that the faulty nodes can hide
/// less than half of it. Their interval is at least [`MIN_CLAIM_CHECK_INTERVAL`].
const CLAIM_CHECK_COUNT: u32 = 16;
const MIN_CLAIM_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How many nodes in a row take the place of a second node that fails.
const MAX_CHECK_RETRY_COUNT: u32 = 3;
/// A check that fails after this time has timed out.
const SLOW_CHECK_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Poll,
    Check,
    QuorumRead,
}

/// Follows the committee's progress. As an [`Operation`] it never finishes.
#[derive(Debug)]
pub struct Watch {
    committee: Committee,
    requests: RequestTable<(NodeId, Purpose)>,
    table: StatusTable,
    census: Census,
    accepted: Option<RoundStatus>,
    accepted_at: Duration,
    is_confirmed: bool,
    is_certified: bool,
    /// Whether the last quorum read has reached only a minority that is cut off.
    is_from_minority: bool,
    /// The round of [`Self::add_round`], and its original close.
    terms: Option<(RoundId, Timestamp)>,
    survey: Option<Survey>,
    carrier_count: usize,
    claim_period: Option<Duration>,
    /// The Unix time minus the caller's monotonic time.
    clock_offset_ms: i64,
    /// The polled node, and its last report.
    home: Option<(NodeId, Option<RoundStatus>)>,
    next_poll_at: Duration,
    next_check_at: Duration,
    checked: NodeSet,
    /// When the last check was sent.
    checked_at: Duration,
    /// How many more nodes are asked if the last check fails.
    check_retry_count: u32,
    quorum_read: Option<QuorumRead>,
    /// When the next quorum read starts, if one is needed.
    next_read_at: Option<Duration>,
    fruitless_read_count: u32,
    /// The nodes whose last request failed.
    failures: BTreeMap<NodeId, Failure>,
    /// Those of them that have failed since the last status of any node.
    recently_failed: NodeSet,
    has_read_failed: bool,
    is_page: bool,
    is_urgent: bool,
    has_unsent_bids: bool,
    has_undeclared_bids: bool,
    warm_up: WarmUp,
    next_wakeup: Duration,
}

impl Watch {
    /// Starts to watch. `wall_time` is the caller's own clock at `now`.
    pub fn new(committee: &Committee, now: Duration, wall_time: Timestamp) -> Self {
        Self {
            committee: committee.clone(),
            requests: RequestTable::new(),
            table: StatusTable::default(),
            census: Census::default(),
            accepted: None,
            accepted_at: now,
            is_confirmed: false,
            is_certified: false,
            is_from_minority: false,
            terms: None,
            survey: None,
            carrier_count: 0,
            claim_period: None,
            clock_offset_ms: get_clock_offset_ms(wall_time, now),
            home: None,
            next_poll_at: now,
            next_check_at: Duration::MAX,
            checked: NodeSet::default(),
            checked_at: now,
            check_retry_count: 0,
            // It ends early with a first report that is credible by itself.
            quorum_read: Some(QuorumRead::new(now, 1)),
            next_read_at: None,
            fruitless_read_count: 0,
            failures: BTreeMap::new(),
            recently_failed: NodeSet::default(),
            has_read_failed: false,
            is_page: false,
            is_urgent: false,
            has_unsent_bids: false,
            has_undeclared_bids: false,
            warm_up: WarmUp::default(),
            next_wakeup: now,
        }
    }

    /// Does what [`Self::new`] does for a client whose uploads do not wait for the first status, such
    /// as a page. It gives each node longer, so that a crowd does not multiply its handshakes.
    pub fn for_page(committee: &Committee, now: Duration, wall_time: Timestamp) -> Self {
        Self {
            is_page: true,
            ..Self::new(committee, now, wall_time)
        }
    }

    /// The current round and its phase, once known.
    pub fn status(&self) -> Option<RoundStatus> {
        self.accepted
    }

    /// Whether [`Self::status`] is being established or checked.
    pub fn is_confirming(&self) -> bool {
        self.quorum_read.is_some() || self.next_read_at.is_some()
    }

    /// Whether so few nodes answer that [`Self::status`] may be out of date.
    pub fn is_unavailable(&self) -> bool {
        self.has_read_failed || self.recently_failed == self.committee.nodes()
    }

    /// Whether [`Self::status`] is the word of nodes that are cut off, because no others answer.
    pub fn is_from_minority(&self) -> bool {
        self.is_from_minority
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

    /// Checks the status, or else the first one, against the certified terms of `round`.
    pub fn add_round(&mut self, now: Duration, round: &VerifiedRound) {
        if self
            .accepted
            .is_none_or(|status| status.round == round.id())
        {
            self.terms = Some((round.id(), round.manifest().close_time));
            self.carrier_count = round.manifest().carriers.len();
            self.claim_period = Some(Duration::from_millis(round.manifest().claim_period_ms));
            if !self.is_certified
                && self
                    .accepted
                    .is_some_and(|status| !self.matches_terms(status))
            {
                self.confirm_status(now);
            }
        }
    }

    fn matches_terms(&self, status: RoundStatus) -> bool {
        (self.terms)
            .is_none_or(|(round, time)| (round, Some(time)) == (status.round, status.close_time))
    }

    /// Has a weak quorum confirm the status, unless one has. Call it when a document that the status
    /// implies cannot be had.
    pub fn confirm_status(&mut self, now: Duration) {
        if !self.is_confirmed && !self.has_read_failed {
            (self.next_read_at, self.next_wakeup) = (Some(now), now);
        }
    }

    /// Says whether an upload may follow just before the close, when a failover has no time for
    /// handshakes. The watch then opens connections for it.
    pub fn set_has_unsent_bids(&mut self, has_unsent_bids: bool) {
        self.has_unsent_bids = has_unsent_bids;
    }

    /// Says whether declarations are to follow the result. An outage only suspends the claim period, so
    /// the watch must then notice its end within seconds.
    pub fn set_has_undeclared_bids(&mut self, has_undeclared_bids: bool) {
        self.has_undeclared_bids = has_undeclared_bids;
    }

    /// Says whether a request with a deadline waits for the status, and no crowd makes the same. A quorum
    /// read then replaces its overdue nodes by so many that paused ones cannot delay it again.
    pub fn set_is_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    /// Returns the longest interval between attempts, or `None` for that of background requests.
    /// Before the close, and during a crowd's burst, timeouts more likely mean an overload.
    fn get_max_interval(&self, now: Duration) -> Option<Duration> {
        let close_time = (self.accepted.and_then(|status| status.close_time))
            .or(self.terms.map(|(_, time)| time))?;
        let burst_end = match self.get_connection_spread() > RECONNECT_DELAY {
            true => close_time + BURST_PERIOD,
            false => close_time,
        };
        (self.has_undeclared_bids && now >= self.convert_time(burst_end))
            .then_some(SHORT_ATTEMPT_INTERVAL)
    }

    /// Opens the connections for a failover when they are due, and otherwise returns that time.
    fn poll_warm_up(&mut self, now: Duration, health: &mut HealthTable) -> Option<Duration> {
        let status = self
            .accepted
            .filter(|status| self.has_unsent_bids && status.phase == Phase::Bidding)?;
        let close = (status.close_time?, self.convert_time(status.close_time?));
        let spread = self.get_connection_spread();
        for node in self
            .warm_up
            .take_due_nodes(now, health, close, spread)
            .iter()
        {
            self.checked_at = now;
            (self.requests).send_request(now, node, Call::Status, (node, Purpose::Check));
        }
        self.warm_up.next_step
    }

    fn convert_time(&self, time: Timestamp) -> Duration {
        Duration::from_millis(
            time.0
                .saturating_add_signed(self.clock_offset_ms.saturating_neg()),
        )
    }

    /// Returns the time that the nodes need to accept one connection from every carrier.
    fn get_connection_spread(&self) -> Duration {
        HANDSHAKE_INTERVAL * (self.carrier_count / self.committee.node_count()) as u32
    }

    /// Returns the time over which pages spread a read of a weak quorum that all of them make.
    pub fn get_read_spread(&self) -> Duration {
        self.get_connection_spread() * self.committee.weak_quorum() as u32
    }

    /// Returns whether such a read would compete with a crowd's last uploads or their receipts.
    pub fn is_in_burst(&self, now: Duration) -> bool {
        let close_time = self.accepted.and_then(|status| status.close_time);
        self.get_connection_spread() > RECONNECT_DELAY
            && close_time.is_some_and(|time| self.convert_time(time).abs_diff(now) < BURST_PERIOD)
    }

    /// Returns when a page reconnects whose node has failed, as a whole crowd then does.
    fn draw_reconnect_time(&self, now: Duration, health: &mut HealthTable) -> Duration {
        match self.accepted.map(|status| status.phase) {
            Some(Phase::Closing | Phase::Decrypting) => {
                let spread = self.get_connection_spread() / CLOSE_SPREAD_DIVISOR;
                now + health.draw_delay(spread.max(RECONNECT_DELAY))
            }
            _ => self.draw_connection_time(now, health, RECONNECT_DELAY),
        }
    }

    /// Returns when, from `now` on, a page opens a connection that a whole crowd opens.
    fn draw_connection_time(
        &self,
        now: Duration,
        health: &mut HealthTable,
        min_spread: Duration,
    ) -> Duration {
        let spread = self.get_connection_spread();
        let close_time = self.accepted.and_then(|status| status.close_time);
        let may_wait = |close: &Duration| {
            spread > RECONNECT_DELAY && !self.has_unsent_bids && *close < now + BURST_PERIOD
        };
        let start = close_time
            .map(|time| self.convert_time(time))
            .filter(may_wait);
        now.max(start.unwrap_or(now)) + health.draw_delay(spread.max(min_spread))
    }

    fn is_clock_plausible(&self, offset_ms: i64) -> bool {
        u128::from(offset_ms.abs_diff(self.clock_offset_ms)) <= CLOCK_TOLERANCE.as_millis()
    }

    fn get_wall_time(&self, now: Duration) -> Timestamp {
        Timestamp((now.as_millis() as u64).saturating_add_signed(self.clock_offset_ms))
    }

    fn accept_status(&mut self, now: Duration, health: &mut HealthTable, status: RoundStatus) {
        if self.accepted.replace(status) != Some(status) {
            (self.accepted_at, self.fruitless_read_count) = (now, 0);
            self.schedule_check(now, health);
        }
        let deadline = match status.claim_deadline {
            Some(time) => Some((ItemKind::Claim, time)),
            None => status.close_time.map(|time| (ItemKind::Bid, time)),
        };
        health.clock_offset_ms = Some(self.clock_offset_ms);
        health.deadline =
            deadline.map(|(kind, time)| (status.round, kind, self.convert_time(time)));
    }

    /// Returns the longest interval between the checks for an overdue change. The claim period runs
    /// whether or not the polled node reports it.
    fn get_max_check_interval(&self) -> Duration {
        match self.claim_period.filter(|_| self.has_undeclared_bids) {
            Some(period) => (period / CLAIM_CHECK_COUNT)
                .max(self.get_connection_spread())
                .max(MIN_CLAIM_CHECK_INTERVAL),
            None => Duration::MAX,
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
            let interval = MIN_CHECK_INTERVAL.max(now.saturating_sub(due_at) / 4);
            let interval = health.add_jitter(interval.min(self.get_max_check_interval()));
            // If the result is late because the nodes are busy, a crowd's checks delay it further.
            let spread = match self.is_in_burst(due_at.max(now)) {
                true => health.draw_delay((4 * self.get_connection_spread()).min(BURST_PERIOD)),
                false => Duration::ZERO,
            };
            let interval = (interval + spread).min(self.get_max_check_interval());
            self.next_check_at = self.next_check_at.min(due_at.max(now) + interval);
            if now < due_at
                && self
                    .accepted
                    .is_some_and(|status| status.phase == Phase::Bidding)
            {
                let spread = health.draw_delay(self.get_connection_spread() / CLOSE_SPREAD_DIVISOR);
                self.next_check_at =
                    (self.next_check_at).min(due_at + CLOSE_REPORT_TIMEOUT + spread);
            }
        }
    }

    fn handle_answer(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        (node, purpose): (NodeId, Purpose),
        response: Response,
    ) {
        self.recently_failed.insert(node);
        let failure = match response.into_status(&self.committee) {
            Ok(status) if crate::is_status_usable(&status) => {
                if purpose == Purpose::Check {
                    self.check_retry_count = 0;
                }
                return self.handle_status(now, health, node, status);
            }
            // A node that is catching up reports a round or phase that has passed. After a restart of
            // all nodes or at the start of a round, no other node is any better.
            Ok(_) => {
                let error = ApiError::new(ErrorCode::Recovering, "it is catching up after a start");
                self.failures.insert(node, Failure::Api(error));
                return;
            }
            Err(failure) => failure,
        };
        self.failures.insert(node, failure);
        if purpose == Purpose::Check {
            health.demote_node(node, now);
            // The polled node may be paused too, and the next regular check is 12 s or more away.
            // After a timeout, the time does not suffice for one node after the other.
            let count = match now >= self.checked_at + SLOW_CHECK_TIME {
                true => self.check_retry_count,
                false => self.check_retry_count.min(1),
            };
            self.check_retry_count -= count;
            let home: NodeSet = self.home.iter().map(|(node, _)| *node).collect();
            (0..count).for_each(|_| self.check_node(now, health, self.checked.union(home)));
        }
        if purpose == Purpose::Poll {
            health.demote_node(node, now);
            // Only the loss of a node that has answered is common to a whole crowd.
            if self.home.take().is_some_and(|(_, known)| known.is_some()) {
                self.next_poll_at = self.next_poll_at.max(self.draw_reconnect_time(now, health));
            }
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
            now.saturating_sub(health.get_round_trip(node).min(CLOCK_TOLERANCE / 4)),
        );
        let is_credible = !is_doubtful(&self.committee, &status);
        let is_home = self.home.is_some_and(|(home, _)| home == node);
        let news = (self.find_news(now, report, status.get_certificate())).filter(|(news, _)| {
            is_credible
                || is_home
                || (self.accepted).is_some_and(|accepted| is_irreversibly_after(*news, accepted))
        });
        // A false status can be after every true one, so that no certificate would ever replace it.
        let is_contradicted = !self.is_certified
            && !self.is_confirmed
            && self
                .accepted
                .is_some_and(|accepted| accepted.is_after(report));
        // A minority that was cut off postpones its claim deadline, and takes that back after the heal.
        let is_deadline_earlier = self.accepted.is_some_and(|accepted| {
            accepted.is_after(report)
                && report.claim_deadline.is_some()
                && (report.round, report.phase) == (accepted.round, accepted.phase)
        });
        let withdrawn_count = status.withdrawn_lanes.len();
        self.table.add_status(now, node, offset_ms, status);
        self.failures.remove(&node);
        self.recently_failed = NodeSet::default();
        // Once the clock is confirmed, an earlier reading only shows that the reply was delayed.
        let is_delayed = self.accepted.is_some() && offset_ms < self.clock_offset_ms;
        let is_clock_wrong = !is_delayed && !self.is_clock_plausible(offset_ms);
        // After a doubtful first report, the next node's may still be credible by itself.
        let is_inconclusive = self.accepted.is_none() && news.is_none() && is_credible;
        if is_clock_wrong || is_deadline_earlier || is_contradicted || is_inconclusive {
            self.schedule_quorum_read(now, health);
        }
        if let Some((status, is_certified)) = news
            && (self.accepted.is_some() || self.next_read_at.is_none())
        {
            if self.next_read_at.is_none() {
                self.end_quorum_read(now, health);
            }
            (self.is_confirmed, self.is_certified) = (false, is_certified);
            self.is_from_minority &= !is_credible;
            self.accept_status(now, health, status);
            // A polled node that has not reported this change is stalled or withholds it.
            self.select_home(now, health, node, None);
        }
        // No certificate covers withdrawals. Every page hears of one, so their reads are spread.
        if self
            .accepted
            .is_some_and(|accepted| accepted.round == report.round)
            && self.next_read_at.is_none()
            && withdrawn_count > self.get_activity().withdrawn_lanes.len()
        {
            self.schedule_quorum_read(now, health);
            self.next_read_at = self.next_read_at.max(Some(self.draw_connection_time(
                now,
                health,
                RECONNECT_DELAY,
            )));
        }
        if let Some((home, known)) = &mut self.home
            && *home == node
        {
            *known = Some(report);
        }
    }

    /// Polls `node` from now on, and makes it the first choice of every other request.
    fn select_home(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        node: NodeId,
        report: Option<RoundStatus>,
    ) {
        self.requests
            .cancel_requests(|(_, purpose)| *purpose == Purpose::Poll);
        let previous = self.home.replace((node, report)).map(|(home, _)| home);
        if previous != Some(node) {
            if let Some(doubtful) = previous.filter(|_| self.survey.is_some()) {
                health.demote_node(doubtful, now);
            }
            health.prefer_node(node);
            // The delay after the failure of the previous node only spreads new connections.
            self.next_poll_at = self.next_poll_at.min(now + POLL_INTERVAL);
        }
    }

    /// Returns the status that one node establishes with its `report` and `certificate`, if that is
    /// new, and whether it is certified.
    fn find_news(
        &self,
        now: Duration,
        report: RoundStatus,
        certificate: Option<StatusCertificate>,
    ) -> Option<(RoundStatus, bool)> {
        let is_new = |status: RoundStatus| match self.accepted {
            Some(accepted) => status.is_after(accepted),
            None => {
                status.phase == Phase::Bidding && status.close_time > Some(self.get_wall_time(now))
            }
        };
        let certificate = certificate.filter(|signed| signed.get_status().is_some_and(is_new));
        match certificate.and_then(|certificate| certificate.verify(&self.committee)) {
            Some(status) => Some((status, true)),
            // The round's terms confirm this report, or else they start a quorum read.
            None => (self.accepted.is_none()
                && is_new(report)
                && report.withdrawn_lane_count == 0
                && self.matches_terms(report))
            .then_some((report, false)),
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
        let node = match self.home {
            Some((node, _)) => node,
            None => health.choose_node(now, NodeSet::default())?,
        };
        if let Err(time) = health.reserve_node(now, node, self.get_max_interval(now)) {
            return Some(time);
        }
        if self.home.is_none() {
            health.prefer_node(node);
        }
        // A long poll would take too long to show that an untried node does not answer.
        let status = self.table.get_status(node);
        let known = status.filter(|_| !self.failures.contains_key(&node));
        self.home = Some((node, known.map(RoundStatus::from)));
        let certified = status.and_then(|status| status.get_certificate()?.get_status());
        let call = match health.is_connected(now, node) {
            true => Call::StatusChange {
                since: certified
                    .map(RoundStatus::get_certified_tag)
                    .unwrap_or_default(),
                wait: health.add_jitter(match self.census.is_confirming() {
                    true => CONFIRMATION_POLL_WAIT,
                    false => POLL_WAIT,
                }),
            },
            false => Call::Status,
        };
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
        self.check_node(now, health, self.checked.union(home));
        self.check_retry_count = MAX_CHECK_RETRY_COUNT;
        self.schedule_check(now, health);
    }

    /// Asks one node that is not in `excluded` for its status, if the budget allows it.
    fn check_node(&mut self, now: Duration, health: &mut HealthTable, excluded: NodeSet) {
        if let Some(node) = health.choose_node(now, excluded)
            && health.reserve_node(now, node, None).is_ok()
        {
            self.checked.insert(node);
            self.checked_at = now;
            (self.requests).send_request(now, node, Call::Status, (node, Purpose::Check));
        }
    }
}

pub(crate) fn get_clock_offset_ms(wall_time: Timestamp, now: Duration) -> i64 {
    i64::try_from(wall_time.0).unwrap_or(i64::MAX) - now.as_millis() as i64
}

impl Operation for Watch {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let health = &mut *health.lock();
        let timers = [
            self.poll_quorum_read(now, health),
            self.poll_home(now, health),
            self.poll_survey(now, health),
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
        self.handle_answer(now, health, (node, purpose), response);
        self.update_survey(now, health, node);
        (self.census).add_report(now, self.find_live_nodes(now), self.committee.threshold());
    }

    fn next_wakeup(&self) -> Option<Duration> {
        Some(self.next_wakeup)
    }
}

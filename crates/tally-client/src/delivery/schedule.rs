//! When a late verdict makes a delivery ask one more node (journal/delay-certificate.md).
//!
//! Nodes that say that they hold a submission may be censors, or the committee may be overloaded.
//! Questions escape the former and worsen the latter. So they follow each other quickly, unless a
//! [`DelayCertificate`](tally_protocol::DelayCertificate) proves that receipts are slow for everyone.
//! Near the deadline, an [`ArrivalCertificate`] lets them wait until the other carriers' uploads are over.

use std::time::Duration;

use tally_protocol::{ArrivalCertificate, ArrivalRoot, NodeId, NodeSet};

use super::context::Context;
use crate::health::LONG_ATTEMPT_INTERVAL;

/// Most verdicts take less than this.
pub(super) const USUAL_DELAY: Duration = Duration::from_millis(700);
/// A verdict is late after this multiple of the proven delay.
const DELAY_FACTOR: u32 = 2;
/// This close to the deadline, a submission with an arrival certificate causes no question.
const QUIET_PERIOD: Duration = Duration::from_secs(5);
/// Without an overload, the first question after the deadline, or after a failure, is spread over this time.
const SPREAD: Duration = Duration::from_secs(1);
/// In an overload, the holder of such a submission has to answer a poll this often after the deadline.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// What a busy node may add to the round trip of a poll.
const POLL_MARGIN: Duration = Duration::from_millis(200);
/// While only isolated nodes may hold a submission, an interval is at most this fraction of the time left.
const ISOLATED_DIVISOR: u32 = 4;
/// The same after the known deadline, which an outage can extend.
const ISOLATED_INTERVAL: Duration = Duration::from_secs(3);

/// What a quorum's arrival certificate allows.
#[derive(Clone, Copy, Debug)]
struct Protection {
    /// When the submission was first uploaded.
    sent_at: Duration,
    /// For how long after the deadline nodes admit it.
    period: Duration,
    /// A number from 0 to 1 that spreads the clients' questions.
    jitter: f64,
}

#[derive(Debug, Default)]
pub(super) struct AskSchedule {
    /// The nodes that have responded. A weak quorum of them includes an honest one.
    reached: NodeSet,
    /// The nodes whose last answer said that they are isolated.
    pub isolated: NodeSet,
    /// The longest delay that a certificate has shown.
    proven_delay: Duration,
    /// When the first and the last node were asked.
    ask_times: Option<(Duration, Duration)>,
    last_asked: Option<NodeId>,
    /// Whether an isolated node has answered, and the submission is not known to be replicated.
    pub may_be_isolated: bool,
    next_ask_at: Duration,
    /// Until when the first question has waited for an arrival certificate.
    awaited_until: Option<Duration>,
    protection: Option<Protection>,
}

impl AskSchedule {
    pub fn add_reached(&mut self, node: NodeId) {
        self.reached.insert(node);
    }

    /// Forgets that `node` has responded, since it is isolated and can rescue no submission.
    pub fn remove_reached(&mut self, node: NodeId) {
        self.reached.remove(node);
    }

    /// Returns to short intervals, because a node has executed the closed set at `now`.
    pub fn reset_intervals(&mut self, now: Duration) {
        (self.proven_delay, self.ask_times) = (Duration::ZERO, Some((now, now)));
        self.next_ask_at = self.next_ask_at.min(now + USUAL_DELAY);
        (self.protection, self.isolated) = (None, NodeSet::default());
    }

    /// Notes a quorum's `certificate` of a submission that was first uploaded at `sent_at`.
    pub fn set_certificate(&mut self, sent_at: Duration, certificate: &ArrivalCertificate) {
        // The answer that brings it can be early, and then shows no late verdict.
        self.next_ask_at = self.next_ask_at.max(sent_at + USUAL_DELAY);
        self.protection = Some(Protection {
            sent_at,
            period: Duration::from_millis(certificate.statement.readmission_period_ms),
            jitter: f64::from(certificate.arrival.submission.0[0]) / 256.0,
        });
    }

    pub fn is_certified(&self) -> bool {
        self.protection.is_some()
    }

    /// Returns the deadline and the protection, if the set stays open for the submission after it.
    fn get_protection(&self, context: &Context) -> Option<(Duration, Protection)> {
        (context.state.deadline.zip(self.protection)).filter(|(deadline, protection)| {
            *deadline < protection.sent_at + ArrivalRoot::MAX_AWAITED_AGE
        })
    }

    /// Returns the start and the end of the time without questions, unless one has followed the deadline.
    fn get_quiet_period(&self, context: &Context) -> Option<std::ops::Range<Duration>> {
        let (deadline, Protection { period, jitter, .. }) = self.get_protection(context)?;
        let delay = (3 * context.state.proven_delay).clamp(SPREAD, period.mul_f64(0.7).max(SPREAD));
        let delay = delay.mul_f64(0.65 + 0.35 * jitter);
        (self.ask_times.is_none_or(|(_, time)| time < deadline))
            .then(|| deadline.saturating_sub(QUIET_PERIOD)..deadline + delay)
    }

    /// Returns when a late verdict causes the next question.
    pub fn get_ask_time(&self, context: &Context) -> Duration {
        (self.get_quiet_period(context))
            .filter(|period| self.next_ask_at.max(context.now) >= period.start)
            .map_or(self.next_ask_at, |period| period.end)
    }

    /// Returns whether a node other than `holder` has had time to answer a question so near the deadline
    /// that no later one may be in time. A question also waits behind the carrier's own uploads.
    pub fn needs_second_node(&self, context: &mut Context, holder: NodeId) -> bool {
        let is_last_chance = match self.get_protection(context) {
            Some(_) => self.get_quiet_period(context).is_none(),
            None => context
                .get_time_left()
                .is_some_and(|time| time < QUIET_PERIOD),
        };
        is_last_chance
            && self.last_asked != Some(holder)
            && context.state.uplink.get_remaining_size() == 0
            && (self.ask_times)
                .is_some_and(|(_, time)| context.poll_deadline(time + 2 * POLL_MARGIN))
    }

    /// Returns when a failed node is replaced. In an overload, the time before the deadline is left to the
    /// uploads that have no certificate.
    pub fn get_failover_time(&self, context: &Context) -> Duration {
        (self.get_protection(context))
            .filter(|_| context.is_delay_proven() && self.is_quiet(context))
            .map_or(Duration::ZERO, |(deadline, protection)| {
                deadline + SPREAD.mul_f64(protection.jitter)
            })
    }

    /// Returns the wait of a poll that shows whether the holder still runs, while an overload postpones all
    /// questions. That costs far less than a connection to another node.
    pub fn get_check_wait(&self, context: &Context) -> Option<Duration> {
        let (deadline, protection) = self.get_protection(context)?;
        let check_time = deadline + SPREAD.mul_f64(protection.jitter);
        (context.is_delay_proven()
            && self.get_quiet_period(context).is_some()
            && self.get_ask_time(context) > check_time)
            .then(|| {
                check_time
                    .checked_sub(context.now)
                    .unwrap_or(CHECK_INTERVAL)
            })
    }

    pub fn is_quiet(&self, context: &Context) -> bool {
        (self.get_quiet_period(context)).is_some_and(|period| period.contains(&context.now))
    }

    pub fn is_awaiting_certificate(&self, now: Duration) -> bool {
        Some(now) < self.awaited_until
    }

    pub fn is_overloaded(&self) -> bool {
        self.proven_delay >= USUAL_DELAY
    }

    /// Returns the isolated nodes if the deadline has passed and the others can be a quorum. Only those
    /// others can then know of an extension. The `holder` must be one, since only its poll keeps that current.
    pub fn get_skipped_nodes(&self, context: &Context, holder: Option<NodeId>) -> NodeSet {
        let can_skip = self.isolated.len() < context.health.committee.blocking_minority()
            && holder.is_some_and(|holder| self.isolated.contains(holder));
        match can_skip && context.is_overdue() {
            true => self.isolated,
            false => NodeSet::default(),
        }
    }

    /// Returns whether a further node could still rescue a censored submission.
    fn is_censorable(&self, context: &Context) -> bool {
        let period = self
            .protection
            .map_or(Duration::ZERO, |protection| protection.period);
        self.reached.len() < context.health.committee.weak_quorum()
            && (context.state.deadline).is_none_or(|deadline| context.now < deadline + period)
    }

    /// Notes a proven `delay`. Without an arrival certificate, the first question gives the submission a
    /// second holder, so it waits only for a node that `has_batch` to name, and only briefly.
    pub fn add_proven_delay(&mut self, context: &mut Context, delay: Duration, has_batch: bool) {
        self.proven_delay = self.proven_delay.max(delay);
        let interval = context.health.add_jitter(delay * DELAY_FACTOR);
        self.next_ask_at = match self.ask_times {
            Some((_, last_time)) => {
                // After the deadline the backlog only shrinks, and other nodes may have finished it.
                let limit = (context.state.deadline).map_or(Duration::MAX, |deadline| {
                    deadline.max(last_time) + LONG_ATTEMPT_INTERVAL
                });
                self.next_ask_at.max(last_time + interval).min(limit)
            }
            None if let Some(protection) = self.protection => {
                self.next_ask_at.max(protection.sent_at + interval)
            }
            None if has_batch => context.now,
            None if self.next_ask_at.is_zero() => context.now + interval.min(3 * USUAL_DELAY),
            None => self.next_ask_at,
        };
    }

    /// Gives the entry node up to half of the time left for an arrival certificate, once.
    pub fn await_certificate(&mut self, context: &Context) {
        if let Some(time_left) = context.get_time_left().filter(|_| self.ask_times.is_none()) {
            let time = context.now + (time_left / 2).clamp(POLL_MARGIN, USUAL_DELAY);
            self.next_ask_at = (self.next_ask_at).max(*self.awaited_until.get_or_insert(time));
        }
    }

    /// Notes that `node` is asked now.
    pub fn record_ask(&mut self, context: &mut Context, node: NodeId) {
        self.last_asked = Some(node);
        let now = context.now;
        let first_time = self.ask_times.map_or(now, |(time, _)| time);
        self.ask_times = Some((first_time, now));
        self.next_ask_at = now
            + match self.is_censorable(context) {
                true => context.limit_wait(USUAL_DELAY),
                false => (context.health).add_jitter(
                    ((now - first_time).max(USUAL_DELAY * 2) * DELAY_FACTOR)
                        .min(LONG_ATTEMPT_INTERVAL),
                ),
            };
        self.add_proven_delay(context, self.proven_delay, true);
        // A split can change at any time, and only a question finds the nodes that have reconnected.
        if self.may_be_isolated {
            let interval = (context.get_time_left()).map_or(ISOLATED_INTERVAL, |time| {
                USUAL_DELAY.max(time / ISOLATED_DIVISOR)
            });
            self.next_ask_at = self
                .next_ask_at
                .min(now + context.health.add_jitter(interval));
        }
    }

    /// Returns the wait of a poll at `node` whose reply brings a new certificate before the next question.
    pub fn get_poll_wait(&self, context: &Context, node: NodeId) -> Option<Duration> {
        let reply_time = context.now + context.health.get_round_trip(node) + POLL_MARGIN;
        let wait = self.get_ask_time(context).checked_sub(reply_time);
        self.is_censorable(context)
            .then(|| wait.unwrap_or(USUAL_DELAY))
    }
}

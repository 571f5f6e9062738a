//! When a late verdict makes a delivery ask one more node (journal/delay-certificate.md).
//!
//! Nodes that say that they hold a submission may be censors, or the committee may be overloaded.
//! Questions escape the former and worsen the latter. So they follow each other quickly, unless a
//! [`DelayCertificate`](tally_protocol::DelayCertificate) proves that receipts are slow for everyone.
//! Near the deadline, a quorum's arrival certificate lets them wait until the other carriers' uploads are over.

use std::time::Duration;

use tally_protocol::{ArrivalRoot, NodeSet};

use super::context::{Context, MIN_WAIT, USUAL_DELAY};
use crate::health::LONG_ATTEMPT_INTERVAL;

/// This close to the deadline, a submission with an arrival certificate causes no question. After the
/// deadline, its holder has to answer a poll this often.
const QUIET_PERIOD: Duration = Duration::from_secs(5);
/// Without an overload, the first question after the deadline, or after a failure, is spread over this time.
const SPREAD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Schedule {
    /// A number from 0 to 1 that spreads the clients' questions.
    pub jitter: f64,
    /// When the submission was first uploaded.
    pub sent_at: Option<Duration>,
    /// With a quorum's arrival certificate, for how long after the deadline nodes admit it.
    pub readmission_period: Option<Duration>,
    /// The nodes that have responded, and are not isolated. A weak quorum of them includes an honest one.
    pub reached: NodeSet,
    /// The longest delay that a certificate has shown.
    pub proven_delay: Duration,
    /// When the first and the last node were asked.
    ask_times: Option<(Duration, Duration)>,
    next_ask_at: Duration,
}

impl Schedule {
    pub fn postpone_question(&mut self, time: Duration) {
        self.next_ask_at = self.next_ask_at.max(time);
    }

    /// Returns to short intervals, because a node has executed the closed set at `now`.
    pub fn reset_intervals(&mut self, now: Duration) {
        (self.proven_delay, self.readmission_period) = (Duration::ZERO, None);
        self.ask_times = Some((now, now));
        self.next_ask_at = self.next_ask_at.min(now + USUAL_DELAY);
    }

    /// Notes a proven `delay`. Without an arrival certificate, the first question gives the submission a
    /// second holder. So it waits only briefly, for that certificate or for a node that `has_batch` to name.
    pub fn add_proven_delay(&mut self, context: &Context, delay: Duration, has_batch: bool) {
        let is_first = self.proven_delay.is_zero() && !delay.is_zero();
        self.proven_delay = self.proven_delay.max(delay);
        let interval = delay.mul_f64(1.5 + self.jitter / 2.0);
        let time = match (self.ask_times, self.readmission_period.and(self.sent_at)) {
            // After the deadline the backlog only shrinks, and other nodes may have finished it.
            (Some((_, time)), _) => (context.state.deadline).map_or(time + interval, |deadline| {
                (time + interval).min(deadline.max(time) + LONG_ATTEMPT_INTERVAL)
            }),
            (None, Some(sent_at)) => sent_at + interval,
            (None, None) if !is_first => return,
            (None, None) if has_batch => context.now + context.limit_wait(USUAL_DELAY),
            (None, None) => context.now + interval.clamp(USUAL_DELAY, 3 * USUAL_DELAY),
        };
        self.postpone_question(time);
    }

    /// Notes that a node is asked now.
    pub fn record_question(&mut self, context: &mut Context) {
        let (first_time, _) = self.ask_times.unwrap_or((context.now, context.now));
        self.ask_times = Some((first_time, context.now));
        let interval = 2 * (context.now - first_time).max(2 * USUAL_DELAY);
        let interval = match self.is_censorable(context) {
            true => context.limit_wait(USUAL_DELAY),
            false => (context.health).add_jitter(interval.min(LONG_ATTEMPT_INTERVAL)),
        };
        self.next_ask_at = context.now + interval;
        self.add_proven_delay(context, self.proven_delay, true);
    }

    /// Returns whether a further node could still rescue a censored submission.
    fn is_censorable(&self, context: &Context) -> bool {
        let period = self.readmission_period.unwrap_or_default();
        self.reached.len() < context.health.committee.weak_quorum()
            && (context.state.deadline).is_none_or(|deadline| context.now < deadline + period)
    }

    /// Returns the deadline and the end of the time without questions, if the set stays open for the
    /// submission and no question has followed the deadline.
    fn get_quiet_period(&self, context: &Context) -> Option<(Duration, Duration)> {
        let (deadline, period) = context.state.deadline.zip(self.readmission_period)?;
        let delay = (3 * context.state.proven_delay).clamp(SPREAD, period.mul_f64(0.7).max(SPREAD));
        (deadline < self.sent_at? + ArrivalRoot::MAX_AWAITED_AGE
            && self.ask_times.is_none_or(|(_, time)| time < deadline))
        .then(|| {
            (
                deadline,
                deadline + delay.mul_f64(0.65 + 0.35 * self.jitter),
            )
        })
    }

    /// Returns when a late verdict causes the next question.
    pub fn get_ask_time(&self, context: &Context) -> Duration {
        (self.get_quiet_period(context))
            .filter(|(deadline, _)| self.next_ask_at.max(context.now) + QUIET_PERIOD >= *deadline)
            .map_or(self.next_ask_at, |(_, end)| end)
    }

    /// Returns from when a failed holder is replaced, if an overload leaves the time before the deadline to
    /// the uploads that have no certificate.
    pub fn find_failover_time(&self, context: &Context) -> Option<Duration> {
        let (deadline, end) = self.get_quiet_period(context)?;
        (!context.state.proven_delay.is_zero() && self.get_ask_time(context) == end)
            .then(|| end.min(deadline + SPREAD.mul_f64(self.jitter)))
    }

    /// Returns the longest wait of a poll. Its reply is to bring a new delay certificate before the next
    /// question, or to show that the holder still runs, which costs far less than a question.
    pub fn find_poll_wait(&self, context: &Context, round_trip: Duration) -> Option<Duration> {
        let wait = (self.get_ask_time(context)).checked_sub(context.now + round_trip + MIN_WAIT);
        match self.find_failover_time(context) {
            Some(time) => Some(time.checked_sub(context.now).unwrap_or(QUIET_PERIOD)),
            None => (self.is_censorable(context)).then(|| wait.unwrap_or(USUAL_DELAY)),
        }
    }
}

//! When a late verdict makes a delivery ask one more node (journal/delay-certificate.md).
//!
//! Nodes that say that they hold a submission may be censors, or the committee may be overloaded.
//! Questions escape the former and worsen the latter. So they follow each other quickly, unless a
//! [`DelayCertificate`](tally_protocol::DelayCertificate) proves that receipts are slow for everyone.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::context::Context;
use crate::health::LONG_ATTEMPT_INTERVAL;

/// Most verdicts take less than this.
pub(super) const USUAL_DELAY: Duration = Duration::from_millis(700);
/// A verdict is late after this multiple of the proven delay.
const DELAY_FACTOR: u32 = 2;
/// This close to the deadline, questions in an overload cost more bids than censors could.
const QUIET_PERIOD: Duration = Duration::from_secs(5);
/// That period is at most this multiple of the proven delay: 3 s for the shortest that nodes report.
const QUIET_FACTOR: u32 = 6;
/// What a busy node may add to the round trip of a poll.
const POLL_MARGIN: Duration = Duration::from_millis(200);
/// While only isolated nodes may hold a submission, an interval is at most this fraction of the time left.
const ISOLATED_DIVISOR: u32 = 4;
/// The same if they admit items after the known deadline, since an outage extends the claim period.
const ISOLATED_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct AskSchedule {
    /// The nodes that have responded. A weak quorum of them includes an honest one.
    reached: NodeSet,
    /// The longest delay that a certificate has shown.
    proven_delay: Duration,
    /// When the first and the last node were asked.
    ask_times: Option<(Duration, Duration)>,
    /// Whether an isolated node that admits items has answered, and the submission is not known to be replicated.
    pub may_be_isolated: bool,
    pub next_ask_at: Duration,
    /// Before this time, no poll ends early to renew the certificate.
    quiet_until: Duration,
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
    }

    pub fn is_quiet(&self, now: Duration) -> bool {
        now < self.quiet_until
    }

    pub fn is_overloaded(&self) -> bool {
        self.proven_delay >= USUAL_DELAY
    }

    /// Returns whether a further node could still rescue a censored submission.
    fn is_censorable(&self, context: &Context) -> bool {
        self.reached.len() < context.health.committee.weak_quorum()
            && (context.state.deadline).is_none_or(|deadline| context.now < deadline)
    }

    /// Notes a proven `delay`. The first question gives the submission a second holder, so it waits only
    /// for a node that `has_batch` to name, and only briefly.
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
            None if has_batch => context.now,
            None if self.next_ask_at.is_zero() => context.now + interval.min(3 * USUAL_DELAY),
            None => self.next_ask_at,
        };
    }

    /// Postpones all questions until after the deadline, if that is near in proportion to `proven_delay`.
    /// A censor can replay an old certificate, but that proves no delay.
    pub fn start_quiet_period(&mut self, context: &mut Context, proven_delay: Duration) {
        let period = QUIET_PERIOD.min(proven_delay * QUIET_FACTOR);
        if let Some(time_left) = context.get_time_left().filter(|time| *time < period) {
            let delay = QUIET_PERIOD / 2 + context.health.draw_delay(QUIET_PERIOD * 3 / 2);
            self.next_ask_at = context.now + time_left + delay;
            self.quiet_until = self.next_ask_at;
        }
    }

    /// Notes that a node is asked now.
    pub fn record_ask(&mut self, context: &mut Context) {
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
        let wait = self.next_ask_at.checked_sub(reply_time);
        (self.is_censorable(context) && !self.is_quiet(context.now))
            .then(|| wait.unwrap_or(USUAL_DELAY))
    }
}

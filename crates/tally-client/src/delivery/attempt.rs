//! One pending request of a delivery, and when it counts as stalled.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::HEARTBEAT_INTERVAL;

use super::context::{Context, FINAL_PERIOD, MIN_WAIT, REPLY_MARGIN};
use crate::RequestId;

/// What a busy node may add to the time of a reply, unless an overload is proven.
const BUSY_MARGIN: Duration = Duration::from_millis(400);
/// The longest time for which answers that yield no verdict excuse other requests.
const MAX_DOWNLINK_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The node sends heartbeats meanwhile. It has this long to acknowledge the bytes, counted from
    /// its last acknowledgement of any upload.
    Upload(Duration),
    /// A query at a further node, which acknowledges it at once. It names the silent node that has caused it.
    Question(Option<NodeId>),
    /// A long poll at a node that has answered before.
    Poll,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub id: RequestId,
    pub node: NodeId,
    pub purpose: Purpose,
    /// How long the node may wait for a verdict.
    pub wait: Duration,
    pub sent_at: Duration,
    /// When the acknowledgement is due on an idle uplink, and when it came.
    pub due_at: Duration,
    pub acknowledged_at: Option<Duration>,
    /// When the first bytes of the answer came, and how many have.
    pub body: Option<(Duration, usize)>,
}

/// Returns how long from `time` a silent node can be waited for, if further queries and a copy are to fit
/// before the deadline.
pub(super) fn get_spare_time(context: &Context, time: Duration) -> Duration {
    let deadline = context.state.deadline.filter(|_| !context.is_overdue());
    deadline.map_or(Duration::MAX, |deadline| {
        deadline.saturating_sub(time + 2 * BUSY_MARGIN) / 2
    })
}

impl Attempt {
    pub fn is_upload(&self) -> bool {
        matches!(self.purpose, Purpose::Upload(_))
    }

    /// Returns when the request stalls unless its node is heard.
    pub fn get_stall_time(&self, context: &Context) -> Duration {
        self.get_due_time(context).max(context.get_downlink_time())
    }

    /// Returns the same for an idle downlink.
    fn get_due_time(&self, context: &Context) -> Duration {
        let (health, record) = (&*context.health, context.health.get_record(self.node));
        // In an overload after the deadline, replacing busy nodes would slow all of them down.
        let max_margin = match context.is_overdue() && !context.state.proven_delay.is_zero() {
            true => FINAL_PERIOD,
            false => BUSY_MARGIN,
        };
        let add_margin =
            |time| time + get_spare_time(context, time).clamp(REPLY_MARGIN, max_margin);
        let answer_time = match (self.purpose, self.acknowledged_at) {
            (Purpose::Question(_), None) => return add_margin(self.due_at + health.upload_delay),
            (Purpose::Question(_) | Purpose::Poll, _) => {
                return self.due_at + health.upload_delay + self.wait + FINAL_PERIOD;
            }
            (Purpose::Upload(allowance), None) => {
                self.due_at.max(record.acknowledged_at) + allowance
            }
            (Purpose::Upload(_), Some(time)) => time + self.wait,
        };
        // Heartbeats raise `upload_delay`, so it must not postpone `answer_time`.
        let heartbeat_time = record.heard_at.unwrap_or_default() + HEARTBEAT_INTERVAL;
        let round_trip = health.get_round_trip(self.node);
        let time = answer_time.min(self.due_at.max(heartbeat_time) + health.upload_delay);
        let time = time + round_trip + REPLY_MARGIN;
        match context.state.deadline {
            _ if context.is_overdue() || !self.is_unheard(context) => add_margin(time),
            // A copy must leave in time, although this upload may only be unconfirmed.
            Some(deadline) if heartbeat_time <= self.sent_at => {
                time.min(deadline.saturating_sub(round_trip / 2 + REPLY_MARGIN))
            }
            _ => time,
        }
    }

    /// Returns whether no byte has come from the node since the request.
    pub fn is_unheard(&self, context: &Context) -> bool {
        context.health.get_record(self.node).heard_at <= Some(self.sent_at)
    }

    /// Returns whether a heartbeat of the node is overdue.
    pub fn is_node_silent(&self, context: &Context) -> bool {
        let heard_at = context.health.get_record(self.node).heard_at;
        heard_at.is_none_or(|time| context.now > time + HEARTBEAT_INTERVAL + REPLY_MARGIN)
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        context.now >= self.get_stall_time(context)
    }

    /// Returns whether the time to the deadline holds a copy of this upload, but no question before that.
    pub fn is_last_chance(&self, context: &Context) -> bool {
        let period = MIN_WAIT + 2 * context.health.get_round_trip(self.node);
        context.get_time_left().is_some_and(|time| time <= period)
    }

    /// Notes that `size` bytes of the response have arrived. Line feeds precede the answer.
    pub fn record_progress(&mut self, context: &mut Context, size: usize) {
        if size >= 64 {
            let (started_at, known_size) = self.body.get_or_insert((context.now, 0));
            if context.now > *started_at + REPLY_MARGIN {
                let added_size = size.saturating_sub(std::mem::replace(known_size, size));
                let max_wait = context.limit_wait(MAX_DOWNLINK_TIME);
                (context.state.downlink).add_part(context.now, added_size, max_wait);
            }
        }
    }
}

//! One pending request of a delivery, and when it counts as stalled.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::HEARTBEAT_INTERVAL;

use super::context::Context;
use crate::RequestId;

/// What a busy node or a lost packet may add to the time of a reply.
const REPLY_MARGIN: Duration = Duration::from_millis(60);
/// The same for a node that has shown since the request that it runs. It is more likely busy than stopped.
const HEARD_MARGIN: Duration = Duration::from_millis(400);

/// The same in an overload after the deadline, where replacing busy nodes would slow all of them down.
const OVERLOAD_MARGIN: Duration = Duration::from_secs(3);

/// Returns how long from `time` a silent node can be waited for, if further queries and a copy are to fit
/// before the deadline.
pub(super) fn get_spare_time(context: &Context, time: Duration) -> Duration {
    (context.state.deadline).map_or(Duration::MAX, |deadline| {
        deadline.saturating_sub(time + 2 * HEARD_MARGIN) / 2
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The node sends heartbeats meanwhile. It has `allowance` to acknowledge the bytes, counted from
    /// its last acknowledgement of any upload, and then `wait` to answer.
    Upload { allowance: Duration, wait: Duration },
    /// The first query at a node, which acknowledges it at once.
    FirstQuery,
    /// A long poll at a node that has answered before. If it has a wait, the node stalls by exceeding that.
    Poll(Option<Duration>),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub id: RequestId,
    pub node: NodeId,
    pub purpose: Purpose,
    /// For a query, the node whose silence during an upload has caused it.
    pub entry_node: Option<NodeId>,
    pub sent_at: Duration,
    /// The round trips that the first byte takes.
    pub round_trip_count: u32,
    pub acknowledged_at: Option<Duration>,
}

impl Attempt {
    pub fn is_upload(&self) -> bool {
        matches!(self.purpose, Purpose::Upload { .. })
    }

    pub fn is_unacknowledged_upload(&self) -> bool {
        self.is_upload() && self.acknowledged_at.is_none()
    }

    pub fn is_poll(&self) -> bool {
        matches!(self.purpose, Purpose::Poll(_))
    }

    /// Returns whether it is a query that its node may keep waiting.
    pub fn is_waiting_query(&self) -> bool {
        self.is_poll() || !self.is_upload() && self.acknowledged_at.is_some()
    }

    /// Returns when the request stalls unless its node is heard, or `None` if it can wait for long.
    pub fn get_stall_time(&self, context: &Context) -> Option<Duration> {
        Some(self.get_due_time(context)?.max(context.get_downlink_time()))
    }

    /// Returns the same for an idle downlink.
    fn get_due_time(&self, context: &Context) -> Option<Duration> {
        let health = &*context.health;
        let (record, round_trip) = (
            health.get_record(self.node),
            health.get_round_trip(self.node),
        );
        let first_byte_time = self.sent_at + round_trip * self.round_trip_count;
        if let Purpose::Poll(Some(wait)) = self.purpose {
            return Some(first_byte_time + wait + OVERLOAD_MARGIN);
        }
        if self.is_waiting_query() {
            return None;
        }
        if context.is_delay_proven() && context.is_overdue() {
            let answer_time = first_byte_time.max(record.acknowledged_at) + OVERLOAD_MARGIN;
            return Some(answer_time + health.upload_delay);
        }
        let Purpose::Upload { allowance, wait } = self.purpose else {
            // Several silent nodes in a row are more likely all busy than all stopped.
            let margin = match self.entry_node {
                Some(_) => {
                    get_spare_time(context, first_byte_time).clamp(REPLY_MARGIN, HEARD_MARGIN)
                }
                None => REPLY_MARGIN,
            };
            return Some(first_byte_time + margin + health.upload_delay);
        };
        let heard_at = record.heard_at.unwrap_or_default();
        let answer_time = match self.acknowledged_at {
            Some(time) => time + wait,
            None => first_byte_time.max(record.acknowledged_at) + allowance,
        };
        // Heartbeats raise `upload_delay`, so it must not postpone `answer_time`.
        let heartbeat_time =
            first_byte_time.max(heard_at + HEARTBEAT_INTERVAL) + health.upload_delay;
        let time = answer_time.min(heartbeat_time) + round_trip + REPLY_MARGIN;
        if !self.is_unheard(context) {
            // The margin shrinks with the time left, and is gone when only one more attempt fits.
            let time_left = (context.state.deadline).and_then(|end| end.checked_sub(time));
            let spare_time = time_left.map(|left| left.saturating_sub(HEARD_MARGIN) / 2);
            return Some(time + HEARD_MARGIN.min(spare_time.unwrap_or(HEARD_MARGIN)));
        }
        // An upload to another node must leave in time, although this one may only be unconfirmed.
        let last_chance = (context.get_time_left())
            .filter(|_| heard_at + HEARTBEAT_INTERVAL <= self.sent_at)
            .map(|time_left| {
                (context.now + time_left).saturating_sub(round_trip / 2 + REPLY_MARGIN)
            });
        Some(time.min(last_chance.unwrap_or(time)))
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
        (self.get_stall_time(context)).is_some_and(|time| context.now >= time)
    }
}

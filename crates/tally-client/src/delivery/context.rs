//! What the deliveries of one transfer share: its requests, its deadline and its timer.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::HEARTBEAT_DURATION;
use tally_protocol::{
    CarrierIndex, Committee, NodeId, NodeSet, RoundId, ShardIndex, Timestamp, VerifiedRound,
};

use super::downlink::Downlink;
use crate::health::HealthTable;
use crate::operation::RequestTable;
use crate::{Call, RequestId};

/// Most verdicts take less than this.
pub(super) const USUAL_DELAY: Duration = Duration::from_millis(700);
/// What a lost packet or a short stall of a node may add to the time of a reply.
pub(super) const REPLY_MARGIN: Duration = Duration::from_millis(60);
/// The deadline shortens no wait below this.
pub(super) const MIN_WAIT: Duration = Duration::from_millis(200);
/// How long a node may still admit items after the deadline that the client has estimated.
pub(super) const CLOCK_MARGIN: Duration = Duration::from_secs(1);
/// This close to the deadline, all submissions may ask other nodes, and the queued ones are pipelined.
pub(super) const FINAL_PERIOD: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) enum Pending {
    /// A request of the delivery with this index.
    Delivery(usize),
    /// A heartbeat stream, and when it was requested.
    Heartbeats(NodeId, Duration),
    RateProbe,
}

#[derive(Debug)]
pub(super) struct SharedState {
    pub committee: Committee,
    /// The carrier's shard and its committee, in a round with several shards.
    pub shard: Option<(ShardIndex, Committee)>,
    /// With these, one node's refusal of a bid's bytes, and of a duplicate, can be checked.
    pub round: Option<Arc<VerifiedRound>>,
    pub carrier_index: Option<CarrierIndex>,
    pub requests: RequestTable<Pending>,
    pub downlink: Downlink,
    /// The node that gets the next uploads, in place of the client's preferred one.
    pub target: Option<NodeId>,
    /// The nodes that the uploads have left because they lag.
    pub lagging_nodes: NodeSet,
    /// The longest delay of everyone's receipts that a node has proven.
    pub proven_delay: Duration,
    /// Whether the last node to say anything about it has stopped admitting the items.
    pub is_closing: bool,
    /// Whether a node still admitted items when `deadline` had expired, as it does after an extension.
    pub is_extended: bool,
    /// Whether no submission is queued or pipelined.
    pub is_uplink_free: bool,
    pub created_at: Duration,
    pub deadline: Option<Duration>,
    pub clock_offset_ms: Option<i64>,
    pub next_wakeup: Option<Duration>,
}

impl SharedState {
    /// Returns the committee that signs the statements about the items of `round`.
    pub fn get_signing_committee(&self, round: RoundId) -> &Committee {
        match &self.shard {
            Some((_, committee)) => committee,
            None => self.committee.get_round_committee(round),
        }
    }
}

/// What a delivery acts on.
pub(super) struct Context<'a> {
    pub now: Duration,
    pub health: &'a mut HealthTable,
    pub state: &'a mut SharedState,
}

impl Context<'_> {
    /// Returns whether `time` has come, and otherwise asks to be woken then.
    pub fn poll_time(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.state.next_wakeup = self.state.next_wakeup.min(Some(time));
        }
        time <= self.now
    }

    /// Returns the time since the creation of the transfer.
    pub fn get_age(&self) -> Duration {
        self.now.saturating_sub(self.state.created_at)
    }

    /// Returns the time to the deadline, unless that is unknown or has passed.
    pub fn get_time_left(&self) -> Option<Duration> {
        self.state.deadline?.checked_sub(self.now)
    }

    pub fn is_final(&self) -> bool {
        self.get_time_left()
            .is_some_and(|time| time <= FINAL_PERIOD)
    }

    /// Returns whether the deadline is known to have passed.
    pub fn is_overdue(&self) -> bool {
        (self.state.deadline).is_some_and(|deadline| self.now > deadline)
    }

    /// Returns whether the deadline has passed during the transfer, even if the client's clock is fast.
    pub fn has_expired(&self) -> bool {
        (self.state.deadline)
            .is_some_and(|time| self.state.created_at < time && self.now >= time + CLOCK_MARGIN)
    }

    /// Shortens `wait` to half of the time to the deadline, so that another attempt can follow.
    pub fn limit_wait(&self, wait: Duration) -> Duration {
        (self.get_time_left()).map_or(wait, |time| wait.min(MIN_WAIT.max(time / 2)))
    }

    /// Returns until when receipts on the downlink excuse a late response. They never do near the deadline.
    pub fn get_downlink_time(&self) -> Duration {
        let deadline = self.state.deadline.filter(|deadline| self.now < *deadline);
        let limit = deadline.map_or(Duration::MAX, |time| time.saturating_sub(FINAL_PERIOD));
        self.state.downlink.get_busy_time().min(limit)
    }

    /// Returns when the first byte of the response to a request that starts now is due.
    pub fn get_first_byte_time(&self, node: NodeId) -> Duration {
        self.now + self.health.get_round_trip(node) * self.health.count_round_trips(self.now, node)
    }

    /// Returns the time on the committee's clocks, if a watch or the caller has given one.
    pub fn get_wall_time(&self) -> Option<Timestamp> {
        let offset_ms = self.health.clock_offset_ms.or(self.state.clock_offset_ms)?;
        let time_ms = (self.now.as_millis() as u64).saturating_add_signed(offset_ms);
        Some(Timestamp(time_ms))
    }

    pub fn send_request(&mut self, node: NodeId, call: Call, pending: Pending) -> RequestId {
        (self.state.requests).send_request(self.now, node, call, pending)
    }

    /// Opens a heartbeat stream from `node` unless one will last for a while. The request for the next
    /// one can queue behind a window of uploads.
    pub fn request_heartbeats(&mut self, node: NodeId) {
        let is_recent = |pending: &Pending| {
            matches!(pending, Pending::Heartbeats(other, time)
                if *other == node && self.now < *time + HEARTBEAT_DURATION * 2 / 3)
        };
        if !self.state.requests.pending.values().any(is_recent) {
            self.send_request(node, Call::Heartbeats, Pending::Heartbeats(node, self.now));
        }
    }
}

//! What the deliveries of one transfer share: its requests, its links, its deadline and its timer.

use std::time::Duration;

use tally_protocol::api::HEARTBEAT_DURATION;
use tally_protocol::{Committee, NodeId, NodeSet, RoundId, ShardIndex, Timestamp};

use super::downlink::Downlink;
use super::uplink::Uplink;
use crate::health::HealthTable;
use crate::operation::RequestTable;
use crate::{Call, RequestId};

/// This close to the deadline, all submissions may ask other nodes, and the queued ones are pipelined.
pub(super) const FINAL_PERIOD: Duration = Duration::from_secs(3);
/// The shortest time between two measurements of a node's reply time.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
/// The deadline shortens no wait below this.
const MIN_WAIT: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) enum Pending {
    /// A request of the delivery with this index.
    Delivery(usize),
    /// A heartbeat stream, and when it was requested.
    Heartbeats(NodeId, Duration),
    RateProbe,
}

/// What the deliveries of a transfer share.
#[derive(Debug)]
pub(super) struct SharedState {
    pub committee: Committee,
    /// The carrier's shard and its committee, in a round with several shards.
    pub shard: Option<(ShardIndex, Committee)>,
    pub requests: RequestTable<Pending>,
    pub uplink: Uplink,
    pub downlink: Downlink,
    /// The heartbeat stream whose first byte gives the uplink a reply time, and the round trips in that.
    pub measurement: Option<(RequestId, u32)>,
    /// The longest delay of everyone's receipts that a node has proven.
    pub proven_delay: Duration,
    /// Whether the last node to say anything about it has stopped admitting the items.
    pub is_closing: bool,
    /// Whether a submission may need the uplink before the deadline, so that announced ones wait.
    pub has_urgent_upload: bool,
    /// The silent nodes about which an earlier delivery has a pending query.
    pub suspected_nodes: NodeSet,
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

    /// Returns the number with which `node` signs them. A node of a successor has its number in the
    /// round's own committee.
    pub fn find_signer(&self, round: RoundId, node: NodeId) -> Option<NodeId> {
        let identity = &self.committee.get_member(node)?.public_key;
        self.committee
            .get_round_committee(round)
            .find_node(identity)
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
    pub fn poll_deadline(&mut self, time: Duration) -> bool {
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

    pub fn is_delay_proven(&self) -> bool {
        !self.state.proven_delay.is_zero()
    }

    /// Returns whether the deadline is known to have passed.
    pub fn is_overdue(&self) -> bool {
        (self.state.deadline).is_some_and(|deadline| self.now > deadline)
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

    /// Returns the time on the committee's clocks, if a watch or the caller has given one.
    pub fn get_wall_time(&self) -> Option<Timestamp> {
        let offset_ms = self.health.clock_offset_ms.or(self.state.clock_offset_ms)?;
        Some(Timestamp(
            (self.now.as_millis() as u64).saturating_add_signed(offset_ms),
        ))
    }

    pub fn send_request(&mut self, node: NodeId, call: Call, pending: Pending) -> RequestId {
        (self.state.requests).send_request(self.now, node, call, pending)
    }

    /// Opens a heartbeat stream from `node` unless one will last for a while. The request for the next
    /// one can queue behind a window of uploads. It comes earlier if the uplink needs a measurement.
    pub fn request_heartbeats(&mut self, node: NodeId) {
        let can_measure = self.state.uplink.can_measure();
        let max_age = match can_measure && self.state.uplink.needs_measurement {
            true => MEASUREMENT_INTERVAL,
            false => HEARTBEAT_DURATION * 2 / 3,
        };
        let is_recent = |pending: &Pending| {
            matches!(pending, Pending::Heartbeats(other, time)
                if *other == node && self.now < *time + max_age)
        };
        if !self.state.requests.pending.values().any(is_recent) {
            let id = self.send_request(node, Call::Heartbeats, Pending::Heartbeats(node, self.now));
            let round_trip_count = self.health.count_round_trips(self.now, node);
            self.state.measurement = can_measure.then_some((id, round_trip_count));
        }
    }
}

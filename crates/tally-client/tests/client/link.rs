//! One client's connections and uplink in the committee model.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

/// The bytes of a request without its body, and of the client's side of a handshake.
const HEADER_SIZE: usize = 120;
const HANDSHAKE_SIZE: usize = 700;
const INITIAL_TCP_WINDOW: usize = 14_600;
const BURST_KBIT_PER_SECOND: u32 = 100_000;

/// How an uplink shares its rate among connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queueing {
    /// Every packet waits behind all earlier ones, even a TCP acknowledgement.
    FirstInFirstOut,
    /// A small request overtakes the uploads of other connections.
    Fair,
}

#[derive(Clone, Copy, Debug)]
pub struct Uplink {
    pub kbit_per_second: u32,
    pub queueing: Queueing,
}

#[derive(Debug, Default)]
pub struct Link {
    pub uplink: Option<Uplink>,
    pub added_delay: Duration,
    /// The first bytes, which a traffic shaper passes at `BURST_KBIT_PER_SECOND`.
    pub burst_size: usize,
    pub sent_size: usize,
    idle_at: Duration,
    /// For each connection with a slow start, when that began and the bytes since.
    slow_starts: BTreeMap<NodeId, (Duration, usize)>,
    /// When each connection has sent all its requests.
    pub connections: BTreeMap<NodeId, Duration>,
}

pub fn get_one_way_delay(node: NodeId) -> Duration {
    Duration::from_millis(15 + u64::from(node.0) * 11 % 26)
}

impl Link {
    /// Returns when the last byte of a request with a body of `size` bytes reaches `node`.
    pub fn send_request(&mut self, now: Duration, node: NodeId, size: usize) -> Duration {
        let delay = get_one_way_delay(node) + self.added_delay;
        let mut size = size + HEADER_SIZE;
        let ready_at = self.connections.entry(node).or_insert_with(|| {
            size += HANDSHAKE_SIZE;
            now + 4 * delay
        });
        self.sent_size += size;
        *ready_at = now.max(*ready_at);
        if let Some(uplink) = self.uplink {
            let rate = match self.sent_size <= self.burst_size {
                true => BURST_KBIT_PER_SECOND,
                false => uplink.kbit_per_second,
            };
            let duration = Duration::from_millis(8 * size as u64) / rate;
            let can_overtake = uplink.queueing == Queueing::Fair && size < 3 * HANDSHAKE_SIZE;
            self.idle_at = self.idle_at.max(now) + duration;
            *ready_at = (*ready_at + duration).max(if can_overtake { now } else { self.idle_at });
        }
        *ready_at + delay
    }

    /// Returns when TCP, whose window doubles in each `round_trip`, sends `size` more bytes to `node`.
    pub fn get_slow_start_time(
        &mut self,
        now: Duration,
        node: NodeId,
        size: usize,
        round_trip: Duration,
    ) -> Duration {
        let (started_at, sent_size) = self.slow_starts.entry(node).or_insert((now, 0));
        *sent_size += size;
        *started_at + round_trip * (1 + *sent_size / INITIAL_TCP_WINDOW).ilog2()
    }

    /// Makes the last request to `node` occupy its connection for `duration` more, and returns that.
    pub fn delay_connection(&mut self, node: NodeId, duration: Duration) -> Duration {
        *self.connections.entry(node).or_default() += duration;
        duration
    }

    /// Returns when a stream that needs TCP acknowledgements can continue.
    pub fn get_acknowledgement_time(&self, now: Duration) -> Duration {
        match self.uplink.map(|uplink| uplink.queueing) {
            Some(Queueing::FirstInFirstOut) => self.idle_at.max(now),
            _ => now,
        }
    }
}

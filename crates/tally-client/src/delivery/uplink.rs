//! The window of unacknowledged bytes on a client's uplink, whose rate is unknown.
//!
//! Concurrent uploads share the uplink, so they would all end together, perhaps after the deadline.
//! Submissions therefore start in order, within this window (journal/slow-uplinks.md).

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use crate::health::HealthTable;
use crate::{RequestId, SUBMISSION_SIZE};

/// One submission is on the wire while the acknowledgement of the previous one returns.
const MIN_WINDOW: usize = SUBMISSION_SIZE + SUBMISSION_SIZE / 2;
const MAX_WINDOW: usize = 8 << 20;
/// The window holds what the uplink carries in this time and two round trips. It exceeds the time to
/// a receipt, because a proxy that buffers responses delays acknowledgements until then.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The payload rate in bytes per second that a 128 kbit/s uplink always reaches.
const MIN_UPLOAD_RATE: f64 = 12_000.0;
/// The longest time between two acknowledgements of a node that counts as progress.
const MAX_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(25);
const MAX_UPLOAD_DELAY: Duration = MAX_ACKNOWLEDGEMENT_INTERVAL.checked_div(2).unwrap();
/// How many times larger the first flight can make the window, if latency took most of its time.
const INITIAL_GROWTH_FACTOR: usize = 8;
/// A node is slow if an upload is unacknowledged for this long, besides the round trips of a connection.
const SLOW_UPLOAD_TIME: Duration = Duration::from_millis(800);

/// An upload that its node has not acknowledged.
#[derive(Debug)]
struct Flight {
    node: NodeId,
    size: usize,
    submission_count: u32,
    sent_at: Duration,
    /// [`Uplink::acknowledged_size`] at `sent_at`.
    acknowledged_size: usize,
}

#[derive(Debug)]
pub(super) struct Uplink {
    flights: BTreeMap<RequestId, Flight>,
    window: usize,
    acknowledged_size: usize,
    /// The moving average of the window, and its maximum.
    mean_window: usize,
    peak_window: usize,
    /// The longest time from an upload to its acknowledgement.
    peak_latency: Duration,
    /// The time to the first heartbeat, when little was queued ahead of its request. Unlike the lowest
    /// round trip, it includes a busy node's delay and a rise in latency.
    reply_time: Duration,
    /// Whether slow acknowledgements keep the window too small for the deadline, so that `reply_time`
    /// is to be measured again.
    pub needs_measurement: bool,
    /// The bytes of the submissions that wait for the window.
    pub queued_size: usize,
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            flights: BTreeMap::new(),
            window: MIN_WINDOW,
            acknowledged_size: 0,
            mean_window: MIN_WINDOW,
            peak_window: MIN_WINDOW,
            peak_latency: Duration::ZERO,
            reply_time: Duration::ZERO,
            needs_measurement: false,
            queued_size: 0,
        }
    }

    fn get_flight_size(&self) -> usize {
        self.flights.values().map(|flight| flight.size).sum()
    }

    /// Returns whether an upload could start after `size` more bytes.
    pub fn has_room_after(&self, size: usize) -> bool {
        self.get_flight_size() + size < self.window
    }

    pub fn has_flight(&self, id: RequestId) -> bool {
        self.flights.contains_key(&id)
    }

    /// Returns the bytes that no node has acknowledged yet.
    pub fn get_remaining_size(&self) -> usize {
        self.get_flight_size() + self.queued_size
    }

    /// Returns whether the window is known to keep the uplink full: replies are fast, acknowledgements
    /// wait for the queue that the window allows, and neither is one overdue nor has the window shrunk.
    pub fn is_saturated(&self, now: Duration) -> bool {
        let duration = WINDOW_DURATION + 2 * self.reply_time;
        self.reply_time < WINDOW_DURATION / 2
            && self.acknowledged_size > 2 * MIN_WINDOW
            && self.peak_latency > duration * 3 / 4
            && self.window > MIN_WINDOW
            && self.mean_window > self.peak_window * 2 / 3
            && (self.flights.values()).all(|flight| now < flight.sent_at + 2 * duration)
    }

    /// Returns whether a request would queue behind at most the smallest window.
    pub fn can_measure(&self) -> bool {
        self.get_flight_size() < MIN_WINDOW
    }

    pub fn set_reply_time(&mut self, reply_time: Duration) {
        self.reply_time = reply_time;
    }

    /// Returns the node of the oldest upload if that is slow although the node has been heard since, and an upper bound
    /// on its rate in bytes per second.
    pub fn find_slow_node(&self, now: Duration, health: &HealthTable) -> Option<(NodeId, f64)> {
        let oldest = self.flights.values().next()?;
        let round_trip = health.get_round_trip(oldest.node);
        let elapsed = now.saturating_sub(oldest.sent_at + 3 * round_trip);
        // Concurrent requests share the rate, so no other is further than the oldest.
        let sizes = self
            .flights
            .values()
            .map(|flight| flight.size.min(oldest.size));
        let size = sizes.sum::<usize>() + self.acknowledged_size - oldest.acknowledged_size;
        let is_heard = health.get_record(oldest.node).heard_at > Some(oldest.sent_at);
        (is_heard && elapsed >= SLOW_UPLOAD_TIME)
            .then(|| (oldest.node, size as f64 / elapsed.as_secs_f64()))
    }

    /// Counts an upload of submissions with these `sizes` as in flight, and returns how long the slowest
    /// uplink takes to deliver it.
    pub fn add_flight(
        &mut self,
        now: Duration,
        id: RequestId,
        node: NodeId,
        sizes: &[usize],
    ) -> Duration {
        let flight = Flight {
            node,
            size: sizes.iter().sum(),
            submission_count: sizes.len() as u32,
            sent_at: now,
            acknowledged_size: self.acknowledged_size,
        };
        self.flights.insert(id, flight);
        let duration = Duration::from_secs_f64(self.get_flight_size() as f64 / MIN_UPLOAD_RATE);
        duration.min(MAX_ACKNOWLEDGEMENT_INTERVAL)
    }

    /// Stops counting an upload that has failed, or has been replaced.
    pub fn remove_flight(&mut self, id: RequestId) {
        self.flights.remove(&id);
    }

    /// Notes a heartbeat of `node`. An upload that it has not acknowledged still occupies the uplink.
    pub fn handle_heartbeat(&self, now: Duration, health: &mut HealthTable, node: NodeId) {
        if let Some(flight) = self.flights.values().find(|flight| flight.node == node) {
            let start = flight.sent_at.max(health.get_record(node).acknowledged_at);
            let elapsed = now.saturating_sub(start + 3 * health.get_round_trip(node));
            health.upload_delay = health
                .upload_delay
                .max(elapsed / flight.submission_count)
                .min(MAX_UPLOAD_DELAY);
        }
    }

    /// Notes that a node has every byte of upload `id`, with `time_left` to the deadline.
    pub fn handle_acknowledgement(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        id: RequestId,
        time_left: Option<Duration>,
    ) {
        let Some(flight) = self.flights.remove(&id) else {
            return;
        };
        health.get_record_mut(flight.node).acknowledged_at = now;
        self.acknowledged_size += flight.size;
        let round_trip = health.get_round_trip(flight.node);
        let elapsed = (now.saturating_sub(flight.sent_at)).max(Duration::from_millis(1));
        let rate =
            (self.acknowledged_size - flight.acknowledged_size) as f64 / elapsed.as_secs_f64();
        self.reply_time = self.reply_time.min(elapsed);
        let mut target = rate * (WINDOW_DURATION + 2 * round_trip).as_secs_f64();
        // A traffic shaper lets a first burst pass at once, so the window at most doubles per flight.
        let mut max_window = self.window + flight.size;
        // A long queue risks the order of arrival, so only an upload that is behind allows for slow replies.
        let needed_time = self.get_remaining_size() as f64 / rate;
        let is_behind = time_left.is_some_and(|time| 2.0 * needed_time > time.as_secs_f64());
        if is_behind {
            target = target.max(rate * (WINDOW_DURATION + 2 * self.reply_time).as_secs_f64());
            let is_latency_bound = self.reply_time > (WINDOW_DURATION / 2).max(elapsed * 3 / 4);
            if flight.acknowledged_size == 0 && is_latency_bound {
                max_window = INITIAL_GROWTH_FACTOR * self.acknowledged_size;
                target = max_window as f64;
            }
        }
        self.window = (target as usize)
            .min(max_window)
            .clamp(MIN_WINDOW, MAX_WINDOW);
        self.needs_measurement = is_behind && self.window < 2 * MIN_WINDOW;
        self.mean_window = (3 * self.mean_window + self.window) / 4;
        self.peak_window = self.peak_window.max(self.mean_window);
        self.peak_latency = self.peak_latency.max(elapsed);
        health.upload_delay = (elapsed.saturating_sub(round_trip))
            .min(Duration::from_secs_f64(flight.size as f64 / rate))
            .div_f64(flight.submission_count.into())
            .min(MAX_UPLOAD_DELAY);
    }
}

//! The window of unacknowledged bytes on a client's uplink, whose rate is unknown.
//!
//! Concurrent uploads share the uplink, so they would all end together, perhaps after the deadline.
//! Submissions therefore start in order, within this window (journal/slow-uplinks.md).

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::HEARTBEAT_INTERVAL;

use crate::health::HealthTable;
use crate::{RequestId, SUBMISSION_SIZE};

/// One submission is on the wire while the acknowledgement of the previous one returns.
const MIN_WINDOW: usize = SUBMISSION_SIZE + SUBMISSION_SIZE / 2;
const MAX_WINDOW: usize = 8 << 20;
/// A shorter upload makes no later transfer wait, unless the uplink is known to be slow.
const LONG_UPLOAD_SIZE: usize = 8 * SUBMISSION_SIZE;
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
/// A heartbeat that is this late shows a busy node or a rise in latency.
const HEARTBEAT_MARGIN: Duration = Duration::from_millis(60);
/// The same for the first heartbeat of a new connection, whose round trip may be unknown.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A transfer time that is this many times shorter than its flight is within the jitter.
const MAX_LATENCY_RATIO: u32 = 16;
/// If the estimated rate rises by more than this factor, the uplink did not cause the earlier delay.
const MAX_RATE_INCREASE: f64 = 6.0;
/// A node is slow if an upload is unacknowledged for this long, besides the round trips of a connection.
const SLOW_UPLOAD_TIME: Duration = Duration::from_millis(800);

/// An upload that its node has not acknowledged.
#[derive(Debug)]
struct Flight {
    node: NodeId,
    size: usize,
    submission_count: u32,
    sent_at: Duration,
    /// The round trips that the first byte of a reply takes.
    round_trip_count: u32,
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
    /// The longest time from the upload of one submission to its acknowledgement.
    peak_latency: Duration,
    /// The time to the first heartbeat, when little was queued ahead of its request. Unlike the lowest
    /// round trip, it includes a busy node's delay and a rise in latency.
    reply_time: Duration,
    /// The lowest round trip to the node of the last upload.
    pub round_trip: Duration,
    last_node: Option<NodeId>,
    /// The most bytes per second that were acknowledged during a flight, without `reply_time`. A later
    /// sample can be lower only because parallel requests are unfinished.
    pub estimated_rate: Option<f64>,
    /// The same, but no more than all bytes in flight would have made of a later sample.
    pub recent_rate: f64,
    /// Whether `reply_time` took most of the last flight's time.
    pub is_latency_bound: bool,
    last_heartbeat_at: Option<Duration>,
    /// Whether something other than the uplink has delayed a heartbeat or an acknowledgement.
    has_delayed_reply: bool,
    /// Whether slow acknowledgements keep the window too small for the deadline, so that `reply_time`
    /// is to be measured again.
    pub needs_measurement: bool,
    /// The bytes of the submissions that wait for the window.
    pub queued_size: usize,
    /// Whether an earlier transfer of the carrier needs the uplink, which closes the window.
    pub is_yielding: bool,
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
            round_trip: Duration::ZERO,
            last_node: None,
            estimated_rate: None,
            recent_rate: 0.0,
            is_latency_bound: true,
            last_heartbeat_at: None,
            has_delayed_reply: false,
            needs_measurement: false,
            queued_size: 0,
            is_yielding: false,
        }
    }

    pub fn get_flight_size(&self) -> usize {
        self.flights.values().map(|flight| flight.size).sum()
    }

    /// Returns whether an upload could start after `size` more bytes.
    pub fn has_room_after(&self, size: usize) -> bool {
        self.get_flight_size() + size < self.window && !self.is_yielding
    }

    /// Returns whether the rest of the upload is long enough for later transfers to wait. Each wait leaves
    /// the uplink idle for a round trip.
    pub fn is_needed(&self) -> bool {
        let size = self.get_remaining_size();
        let min_size = (self.estimated_rate).map_or(LONG_UPLOAD_SIZE, |rate| {
            LONG_UPLOAD_SIZE.min((rate * WINDOW_DURATION.as_secs_f64()) as usize)
        });
        (self.is_yielding || !self.flights.is_empty()) && size > self.window.max(min_size)
    }

    /// Returns whether the node of the last upload is known to have no proxy. Its status can follow that upload.
    pub fn is_direct(&self, health: &HealthTable) -> bool {
        (self.last_node).is_some_and(|node| health.get_record(node).is_direct)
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
        let duration = self.get_window_duration();
        self.reply_time < WINDOW_DURATION / 2
            && self.acknowledged_size > 2 * MIN_WINDOW
            && self.peak_latency > duration * 3 / 4
            && self.window > MIN_WINDOW
            && self.mean_window > self.peak_window * 2 / 3
            && (self.flights.values()).all(|flight| now < flight.sent_at + 2 * duration)
    }

    /// Returns until when the node of the oldest upload is known to reply without delay, so that its
    /// acknowledgements show the rate of the uplink.
    pub fn get_prompt_end(&self, health: &HealthTable) -> Duration {
        let Some(oldest) = self.flights.values().next() else {
            return match self.has_delayed_reply || self.reply_time > WINDOW_DURATION / 2 {
                true => Duration::ZERO,
                false => Duration::MAX,
            };
        };
        let max_reply_time = health.get_round_trip(oldest.node) + HEARTBEAT_MARGIN;
        if self.has_delayed_reply || self.reply_time > max_reply_time {
            return Duration::ZERO;
        }
        let heard_at = health.get_record(oldest.node).heard_at.unwrap_or_default();
        let reply_timeout = match oldest.round_trip_count {
            1 => self.round_trip,
            _ if heard_at > oldest.sent_at => Duration::ZERO,
            _ => CONNECTION_TIMEOUT,
        };
        (oldest.sent_at + reply_timeout).max(heard_at + HEARTBEAT_INTERVAL) + HEARTBEAT_MARGIN
    }

    /// Returns the time of the uplink that the bytes in flight must cover to keep it busy.
    pub fn get_window_duration(&self) -> Duration {
        WINDOW_DURATION + 2 * self.reply_time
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
        health: &HealthTable,
        id: RequestId,
        node: NodeId,
        sizes: &[usize],
    ) -> Duration {
        self.round_trip = health.get_round_trip(node);
        self.last_node = Some(node);
        let flight = Flight {
            node,
            size: sizes.iter().sum(),
            submission_count: sizes.len() as u32,
            sent_at: now,
            round_trip_count: health.count_round_trips(now, node),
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
    pub fn handle_heartbeat(&mut self, now: Duration, health: &mut HealthTable, node: NodeId) {
        self.has_delayed_reply |= (self.last_heartbeat_at.replace(now))
            .is_some_and(|time| now > time + HEARTBEAT_INTERVAL + HEARTBEAT_MARGIN);
        if let Some(flight) = self.flights.values().find(|flight| flight.node == node) {
            let start = flight.sent_at.max(health.get_record(node).acknowledged_at);
            let elapsed = now.saturating_sub(start + 3 * health.get_round_trip(node));
            health.upload_delay = health
                .upload_delay
                .max(elapsed / flight.submission_count)
                .min(MAX_UPLOAD_DELAY);
        }
    }

    /// Notes that `flight` was acknowledged after `elapsed`.
    fn update_estimated_rate(&mut self, flight: &Flight, elapsed: Duration) {
        let handshake_time = self.reply_time * (flight.round_trip_count - 1);
        let elapsed = elapsed.saturating_sub(handshake_time).max(self.reply_time);
        let transfer_time = (elapsed - self.reply_time).max(elapsed / MAX_LATENCY_RATIO);
        let rate = (self.acknowledged_size - flight.acknowledged_size) as f64
            / transfer_time.as_secs_f64();
        let max_rate = rate + self.get_flight_size() as f64 / transfer_time.as_secs_f64();
        self.recent_rate = self.recent_rate.clamp(rate, max_rate);
        let previous_rate = self.estimated_rate.unwrap_or(rate);
        self.estimated_rate = Some(rate.max(previous_rate));
        self.has_delayed_reply |=
            !self.is_latency_bound && rate > MAX_RATE_INCREASE * previous_rate;
        self.is_latency_bound = self.reply_time > elapsed * 3 / 4;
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
        self.round_trip = round_trip;
        self.update_estimated_rate(&flight, elapsed);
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
        if flight.submission_count == 1 {
            self.peak_latency = self.peak_latency.max(elapsed);
        }
        health.upload_delay = (elapsed.saturating_sub(round_trip))
            .min(Duration::from_secs_f64(flight.size as f64 / rate))
            .div_f64(flight.submission_count.into())
            .min(MAX_UPLOAD_DELAY);
    }
}

//! Puts the queued submissions on a client's uplink, whose rate is unknown.
//!
//! Concurrent uploads share the uplink, so they would all end together, perhaps after the deadline. So:
//!
//! 1. Each submission has its own request, within a window of unacknowledged bytes (journal/slow-uplinks.md).
//! 2. If the acknowledgements that open the window are slow or needless, what has to leave in the next
//!    [`FINAL_PERIOD`] is *pipelined*: one request has several submissions, which the node admits in order.
//! 3. The submissions of a request that is given up are repeated in reverse order. The client does not know
//!    how many have arrived, and so it need not ask.

use std::cmp::Reverse;
use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::{HEARTBEAT_INTERVAL, MAX_PRECEDING_COUNT};

use super::attempt::Purpose;
use super::context::{CLOCK_MARGIN, Context, FINAL_PERIOD, REPLY_MARGIN, USUAL_DELAY};
use super::rate_probe::Path;
use super::submission::{Delivery, State};
use crate::{Call, RequestId, SUBMISSION_SIZE};

/// One submission is on the wire while the acknowledgement of the previous one returns.
const MIN_WINDOW: usize = SUBMISSION_SIZE + SUBMISSION_SIZE / 2;
const MAX_WINDOW: usize = 8 << 20;
/// The most bytes in pipelined requests. Proxies must pass 48 MiB.
const MAX_PIPELINED_SIZE: usize = 32 << 20;
/// What follows the first submission behind a proxy, until an acknowledgement shows the rate.
const FIRST_PIPELINE_SIZE: usize = 8 * SUBMISSION_SIZE - MIN_WINDOW;
/// The same if fewer than [`MIN_ROUND_TRIP_COUNT`] round trips are left, so that the window cannot open in time.
const LAST_PIPELINE_SIZE: usize = 24 * SUBMISSION_SIZE;
const MIN_ROUND_TRIP_COUNT: u32 = 6;
/// The window holds what the uplink carries in this time and two round trips. It exceeds the time to
/// a receipt, because a proxy that buffers responses delays acknowledgements until then.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The most by which the rate that sizes the window at a busy node exceeds the measured one.
const MAX_RATE_FACTOR: f64 = 3.0;
/// The payload rate in bytes per second that a 128 kbit/s uplink always reaches.
const MIN_UPLOAD_RATE: f64 = 12_000.0;
/// The longest time between two acknowledgements of a node that counts as progress.
const MAX_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(25);
/// The default flow control window of HTTP/2. A proxy may pass only this much of a request in a round trip.
const STREAM_WINDOW: f64 = 65_535.0;
const INITIAL_TCP_WINDOW: f64 = 14_600.0;
const MAX_STREAM_COUNT: usize = 32;
/// An upload is at risk if the time to the deadline is less than this multiple of the time that it needs.
const RISK_FACTOR: f64 = 8.0;

/// An upload that its node has not acknowledged.
#[derive(Debug)]
struct Flight {
    id: RequestId,
    node: NodeId,
    /// The delivery that the node answers for, and those that the request has first.
    leader: usize,
    followers: Vec<usize>,
    size: usize,
    sent_at: Duration,
    /// The round trips that the first heartbeat takes, and when that came.
    round_trip_count: u32,
    heard_at: Option<Duration>,
    /// Whether no earlier upload has opened the window of TCP, or can have delayed that heartbeat.
    is_first: bool,
    /// [`Uplink::acknowledged_size`] at `sent_at`.
    acknowledged_size: usize,
    /// The same of all transfers at `heard_at`, if that heartbeat was the first of its stream.
    shared_size: Option<usize>,
}

impl Flight {
    fn get_reply_time(&self, now: Duration) -> Duration {
        self.heard_at.unwrap_or(now) - self.sent_at
    }
}

#[derive(Debug, Default)]
pub(super) struct Uplink {
    flights: Vec<Flight>,
    /// What the measured rate allows, which may be less than [`MIN_WINDOW`].
    window: usize,
    acknowledged_size: usize,
    upload_count: usize,
    /// The highest rate in bytes per second that the last acknowledgement allows.
    max_rate: Option<f64>,
    /// Whether a heartbeat has been late, which shows a busy node or a rise in latency.
    is_node_busy: bool,
}

/// Returns the indices of the queued `deliveries`, in the order of their uploads. Those that a node has
/// acknowledged are last, since they may count anyway, or also after the deadline.
fn list_queued(deliveries: &[Delivery]) -> Vec<usize> {
    let indices = (0..deliveries.len()).filter(|index| deliveries[*index].state == State::Queued);
    let mut indices = Vec::from_iter(indices);
    indices.sort_by_key(|index| {
        let delivery = &deliveries[*index];
        (
            delivery.was_acknowledged(),
            Reverse(delivery.sequence_number),
        )
    });
    indices
}

impl Uplink {
    fn get_flight_size(&self) -> usize {
        self.flights.iter().map(|flight| flight.size).sum()
    }

    /// Returns the bytes that are queued or unacknowledged.
    pub fn get_remaining_size(&self, deliveries: &[Delivery]) -> usize {
        let queued = (deliveries.iter()).filter(|delivery| delivery.state == State::Queued);
        self.get_flight_size() + queued.map(Delivery::get_size).sum::<usize>()
    }

    /// Returns the delivery of the oldest upload. The later ones share its fate, and so need not ask.
    pub fn get_oldest_leader(&self) -> Option<usize> {
        self.flights.first().map(|flight| flight.leader)
    }

    pub fn is_pipelining(&self) -> bool {
        (self.flights.iter()).any(|flight| !flight.followers.is_empty())
    }

    /// Returns the path of the oldest upload, with those of its limits that put the deadline at risk.
    pub fn find_slow_path(&self, context: &Context, deliveries: &[Delivery]) -> Option<Path> {
        let (oldest, time_left) = (self.flights.first()?, context.get_time_left()?);
        let (node, elapsed) = (oldest.node, context.now - oldest.sent_at);
        let needed_rate = self.get_remaining_size(deliveries) as f64 / time_left.as_secs_f64();
        let mut rate = (self.max_rate.filter(|rate| *rate < needed_rate)).unwrap_or(f64::INFINITY);
        let transfer_time = elapsed.saturating_sub(3 * context.health.get_round_trip(node));
        let max_rate = self.get_max_rate(oldest, transfer_time);
        if oldest.heard_at.is_some()
            && transfer_time > USUAL_DELAY
            && max_rate < needed_rate * RISK_FACTOR
        {
            rate = rate.min(max_rate);
        }
        let size = match context.is_final() {
            true => self.get_remaining_size(deliveries),
            false => self.get_flight_size(),
        };
        // TCP at most doubles its window in each round trip.
        let round_trip_count = 1.5 * (1.0 + size as f64 / INITIAL_TCP_WINDOW).log2();
        let round_trip = oldest.get_reply_time(context.now) / oldest.round_trip_count;
        let is_distant = oldest.is_first
            && size > 2 * MIN_WINDOW
            && round_trip > HEARTBEAT_INTERVAL + REPLY_MARGIN
            && round_trip.mul_f64(round_trip_count) + USUAL_DELAY / 2 > elapsed + time_left;
        let round_trip = if is_distant {
            round_trip
        } else {
            Duration::ZERO
        };
        Some(Path {
            node,
            rate,
            round_trip,
        })
    }

    /// Returns the highest rate of the path at which `flight` takes `transfer_time`. Concurrent requests share it.
    fn get_max_rate(&self, flight: &Flight, transfer_time: Duration) -> f64 {
        let sizes = (self.flights.iter()).map(|other| other.size.min(flight.size));
        (sizes.sum::<usize>() + self.acknowledged_size - flight.acknowledged_size) as f64
            / transfer_time.as_secs_f64()
    }

    /// Notes whether a heartbeat of the node of the oldest upload is late.
    fn check_heartbeats(&mut self, context: &mut Context) {
        if let Some(oldest) = self.flights.first() {
            let heard_at = context
                .health
                .get_record(oldest.node)
                .heard_at
                .unwrap_or_default();
            let time = (oldest.sent_at
                + context.health.get_round_trip(oldest.node) * oldest.round_trip_count)
                .max(heard_at + HEARTBEAT_INTERVAL)
                + context.health.upload_delay;
            self.is_node_busy |= context.poll_time(time + REPLY_MARGIN);
        }
    }

    /// Starts the next request if one is due, and returns whether it did.
    pub fn start_upload(
        &mut self,
        context: &mut Context,
        deliveries: &mut [Delivery],
    ) -> Option<()> {
        self.check_heartbeats(context);
        let mut indices = list_queued(deliveries);
        let sizes = Vec::from_iter(indices.iter().map(|index| deliveries[*index].get_size()));
        let (first, window) = (&deliveries[*indices.first()?], self.window.max(MIN_WINDOW));
        let is_direct = |flight: &Flight| context.health.get_record(flight.node).is_direct;
        // The first submission of a long upload goes by itself, so that its answer tests the node.
        let takes_all = context.is_final()
            && (self.flights.last()).is_some_and(|last| self.is_node_busy || is_direct(last))
            && !(first.was_acknowledged() && self.is_pipelining());
        if self.get_flight_size()
            >= if takes_all {
                MAX_PIPELINED_SIZE
            } else {
                window
            }
        {
            return None;
        }
        let node = deliveries[indices[0]].select_entry_node(context)?;
        let is_direct = context.health.get_record(node).is_direct;
        let round_trip = context.health.get_round_trip(node);
        let is_short = sizes[1..].iter().sum::<usize>() < window;
        let time_left = context.get_time_left().unwrap_or_default();
        let max_size = match context.is_final() {
            true if takes_all || is_direct && is_short => MAX_PIPELINED_SIZE,
            true if self.window == 0 && !self.flights.is_empty() => {
                match time_left < MIN_ROUND_TRIP_COUNT * round_trip {
                    true => LAST_PIPELINE_SIZE,
                    false => FIRST_PIPELINE_SIZE,
                }
            }
            true if !is_direct => (window - self.get_flight_size()).min(window / 2),
            _ => 0,
        };
        let (mut count, mut size) = (1, sizes[0]);
        while count < sizes.len().min(MAX_PRECEDING_COUNT + 1) && size < max_size {
            (count, size) = (count + 1, size + sizes[count]);
        }
        indices.truncate(count);
        for index in &indices {
            self.upload_count += 1;
            deliveries[*index].sequence_number = self.upload_count;
        }
        // Behind a proxy, enough requests share them to pass its flow control in a third of the time left.
        let round_trip_count = (time_left.min(FINAL_PERIOD) / 3).div_duration_f64(round_trip);
        let stream_count = match is_direct {
            true => 1,
            false => (size.div_ceil((STREAM_WINDOW * round_trip_count.max(1.0)) as usize))
                .min(MAX_STREAM_COUNT.min(count.div_ceil(2))),
        };
        for first in 0..stream_count {
            let indices = indices[first..].iter().step_by(stream_count).copied();
            self.send_request(context, deliveries, node, indices.collect());
        }
        Some(())
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        deliveries: &mut [Delivery],
        node: NodeId,
        mut indices: Vec<usize>,
    ) {
        let mut preceding = Vec::new();
        for index in &indices {
            deliveries[*index].record_upload(context, node);
            deliveries[*index].nodes.polled.remove(node);
            deliveries[*index].cancel_attempts(context, |attempt| {
                attempt.node == node || matches!(attempt.purpose, Purpose::Question(_))
            });
            preceding.push(deliveries[*index].submission.clone());
        }
        let size = preceding.iter().map(|part| part.bytes().len()).sum();
        let (Some(leader), Some(submission)) = (indices.pop(), preceding.pop()) else {
            return;
        };
        let duration =
            Duration::from_secs_f64((self.get_flight_size() + size) as f64 / MIN_UPLOAD_RATE);
        let allowance = duration.max(2 * context.health.upload_delay);
        let purpose = Purpose::Upload(allowance.min(MAX_ACKNOWLEDGEMENT_INTERVAL) + USUAL_DELAY);
        let wait = context.limit_wait(USUAL_DELAY);
        let call = Call::Submit {
            preceding,
            submission,
            wait,
        };
        context.request_heartbeats(node);
        self.flights.push(Flight {
            id: deliveries[leader].send_request(context, node, call, purpose, wait),
            node,
            leader,
            followers: indices,
            size,
            sent_at: context.now,
            round_trip_count: context.health.count_round_trips(context.now, node),
            heard_at: None,
            is_first: self.window == 0 && context.health.upload_delay < REPLY_MARGIN,
            acknowledged_size: self.acknowledged_size,
            shared_size: None,
        });
    }

    /// Gives up the uploads that are of no more use. Those to the `unfit_node` continue only if they are
    /// short and moving, so that their bytes may have left already, and the node is not `is_slow`.
    pub fn end_flights(
        &mut self,
        context: &mut Context,
        deliveries: &mut [Delivery],
        unfit_node: Option<NodeId>,
        is_slow: bool,
    ) {
        self.flights.retain(|flight| {
            let (leader, is_pipelined) =
                (&mut deliveries[flight.leader], !flight.followers.is_empty());
            let attempt = leader
                .attempts
                .iter()
                .find(|attempt| attempt.id == flight.id)
                .copied();
            let is_stalled = attempt.is_some_and(|attempt| attempt.is_node_silent(context));
            let expiry_time =
                (context.state.deadline.filter(|_| is_pipelined)).map(|time| time + CLOCK_MARGIN);
            // If another node turns out to hold the leader, its followers still need the request.
            let is_needed = leader.state == State::Uploading
                || leader.state == State::Searching && is_pipelined && attempt.is_some();
            if is_needed
                && !(unfit_node == Some(flight.node) && (is_pipelined || is_stalled || is_slow))
                && expiry_time.is_none_or(|time| !context.poll_time(time))
            {
                return true;
            }
            if (is_needed || leader.state != State::Searching)
                && attempt.is_some_and(|attempt| !attempt.is_last_chance(context))
            {
                leader.cancel_attempts(context, |attempt| attempt.id == flight.id);
            }
            (self.window, self.max_rate) = (0, None);
            let is_late = context.state.is_closing || context.is_overdue();
            for index in flight.followers.iter().chain([&flight.leader]) {
                if deliveries[*index].state == State::Uploading {
                    deliveries[*index].state = if is_late {
                        State::Unlocated
                    } else {
                        State::Queued
                    };
                }
            }
            false
        });
    }

    /// Notes a heartbeat of `node`. An upload that it has not acknowledged still occupies the uplink.
    pub fn handle_heartbeat(&mut self, context: &mut Context, node: NodeId) {
        for flight in self.flights.iter_mut().filter(|flight| flight.node == node) {
            if flight.heard_at.is_none() && self.window == 0 {
                flight.shared_size = Some(context.health.upload_queue.acknowledged_size);
            }
            flight.heard_at.get_or_insert(context.now);
        }
        let health = &mut *context.health;
        if let Some(flight) = self.flights.iter().find(|flight| flight.node == node) {
            let start = flight.sent_at.max(health.get_record(node).acknowledged_at);
            let elapsed = (context.now).saturating_sub(start + 3 * health.get_round_trip(node));
            let delay = (elapsed / (flight.followers.len() as u32 + 1)).max(health.upload_delay);
            health.upload_delay = delay.min(MAX_ACKNOWLEDGEMENT_INTERVAL / 2);
        }
    }

    /// Notes that a node has every byte of request `id`, if that is an upload in flight.
    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        deliveries: &mut [Delivery],
        id: RequestId,
    ) {
        let Some(position) = self.flights.iter().position(|flight| flight.id == id) else {
            return;
        };
        let flight = &self.flights[position];
        let transfer_time = context.now - flight.heard_at.unwrap_or(context.now);
        let max_rate = *self
            .max_rate
            .insert(self.get_max_rate(flight, transfer_time));
        let flight = self.flights.remove(position);
        for index in &flight.followers {
            deliveries[*index].record_admission(
                context,
                flight.node,
                State::Following(flight.leader),
            );
        }
        let time_left = context.get_time_left().unwrap_or(Duration::MAX);
        let (now, health) = (context.now, &mut *context.health);
        health.get_record_mut(flight.node).acknowledged_at = now;
        self.acknowledged_size += flight.size;
        health.upload_queue.acknowledged_size += flight.size;
        if let Some(size) = flight.shared_size {
            (health.upload_queue).add_sample(flight.get_reply_time(now), size, transfer_time);
        }
        let round_trip = health.get_round_trip(flight.node);
        let elapsed = (now.saturating_sub(flight.sent_at)).max(Duration::from_millis(1));
        let rate =
            (self.acknowledged_size - flight.acknowledged_size) as f64 / elapsed.as_secs_f64();
        let is_behind =
            2.0 * self.get_remaining_size(deliveries) as f64 > rate * time_left.as_secs_f64();
        // A traffic shaper lets a first burst pass at once, so the window at most doubles per flight.
        let max_size = (self
            .window
            .max(MIN_WINDOW)
            .max(self.get_flight_size() + flight.size)
            + flight.size) as f64;
        let duration = WINDOW_DURATION + 2 * round_trip;
        let size = match time_left.saturating_sub(round_trip) {
            time if time < FINAL_PERIOD => {
                max_size.min(max_rate * time.min(duration * 3 / 2).as_secs_f64())
            }
            // The node's delay is part of `rate`, so that can be far below the uplink's.
            _ if self.is_node_busy && is_behind => {
                max_rate.clamp(rate, MAX_RATE_FACTOR * rate) * FINAL_PERIOD.as_secs_f64()
            }
            _ => max_size.min(rate * duration.as_secs_f64()),
        };
        self.window = MAX_WINDOW.min(size as usize);
        health.upload_delay = (elapsed.saturating_sub(round_trip))
            .min(Duration::from_secs_f64(flight.size as f64 / rate))
            .div_f64(flight.followers.len() as f64 + 1.0)
            .min(MAX_ACKNOWLEDGEMENT_INTERVAL / 2);
    }
}

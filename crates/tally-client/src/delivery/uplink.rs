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
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            flights: BTreeMap::new(),
            window: MIN_WINDOW,
            acknowledged_size: 0,
        }
    }

    fn get_flight_size(&self) -> usize {
        self.flights.values().map(|flight| flight.size).sum()
    }

    /// Returns whether an upload could start after `size` more bytes.
    pub fn has_room_after(&self, size: usize) -> bool {
        self.get_flight_size() + size < self.window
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

    /// Notes that a node has every byte of upload `id`.
    pub fn handle_acknowledgement(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        id: RequestId,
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
        let target = rate * (WINDOW_DURATION + 2 * round_trip).as_secs_f64();
        // A traffic shaper lets a first burst pass at once, so the window at most doubles per flight.
        self.window = (target as usize)
            .min(self.window + flight.size)
            .clamp(MIN_WINDOW, MAX_WINDOW);
        health.upload_delay = (elapsed.saturating_sub(round_trip))
            .min(Duration::from_secs_f64(flight.size as f64 / rate))
            .div_f64(flight.submission_count.into())
            .min(MAX_UPLOAD_DELAY);
    }
}

//! The round trip without the queue that this node's requests cause (replication.md, section 2.2).
//!
//! A window that follows the measured round trip feeds its own queue. One that ignores a rise in latency
//! gets less than its size in a period, and so shrinks. A probe tells the two apart: it halves the bytes
//! in flight, which shortens only a queue. See `journal/bug-latency-rise-shrinks-the-window.md`.

use std::time::Duration;

use super::window::{QUEUE_DELAY, Window, get_period};

/// A longer round trip is not probed, which bounds the factor by which a wrong result widens the window.
const MAX_PROBED_ROUND_TRIP: Duration = Duration::from_millis(750);

/// What the node observes at one poll.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub now: Duration,
    /// The round trip to a quorum. It shows a fall one round trip and `sampling_time` later.
    pub round_trip: Duration,
    pub sampling_time: Duration,
    /// See [`Clock::get_latest_echo`](crate::clock::Clock::get_latest_echo).
    pub latest_echo: Duration,
    pub in_flight_size: usize,
    /// Whether the window is too small to cause a queue.
    pub is_window_minimal: bool,
}

#[derive(Clone, Copy)]
struct Probe {
    /// The round trip at its start.
    round_trip: Duration,
    max_in_flight_size: usize,
    /// The window's size before it shrank. The link may also have become slower, so this is at most one and a
    /// half times its size at the start.
    earlier_size: usize,
    /// It is set once at most `max_in_flight_size` is in flight.
    ends_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Latency {
    round_trip: Duration,
    probe: Option<Probe>,
}

impl Latency {
    pub fn get_period(&self) -> Duration {
        get_period(self.round_trip)
    }

    /// Returns the part of `window` that may be in flight.
    pub fn limit_window(&self, window: &Window) -> usize {
        let max_size = (self.probe).map_or(usize::MAX, |probe| probe.max_in_flight_size);
        window.size().min(max_size)
    }

    /// Updates the estimate. If a probe has found a rise, it returns the size that `window` needs for its
    /// earlier rate.
    pub fn update_estimate(&mut self, observation: Observation, window: &Window) -> Option<usize> {
        let Observation {
            now, round_trip, ..
        } = observation;
        if observation.is_window_minimal || round_trip < self.round_trip {
            (self.round_trip, self.probe) = (round_trip, None);
        }
        let rise = round_trip - self.round_trip;
        // Heartbeats that wait in a growing queue leave the measured round trip unchanged.
        let sample_time = round_trip + observation.sampling_time;
        let is_stale = now > observation.latest_echo + sample_time;
        if is_stale || rise <= QUEUE_DELAY / 2 || round_trip > MAX_PROBED_ROUND_TRIP {
            self.probe = None;
            return None;
        }
        (self.probe).take_if(|probe| round_trip.abs_diff(probe.round_trip) >= rise / 4);
        if self.probe.is_none() && window.size() < window.get_earlier_size() / 4 * 3 {
            self.probe = Some(Probe {
                round_trip,
                max_in_flight_size: window.size() / 2,
                earlier_size: window.get_earlier_size().min(window.size() / 2 * 3),
                ends_at: None,
            });
        }
        let probe = self.probe.as_mut()?;
        if observation.in_flight_size <= probe.max_in_flight_size {
            probe.ends_at.get_or_insert(now + sample_time);
        }
        let probe = (self.probe).take_if(|probe| probe.ends_at.is_some_and(|end| end <= now))?;
        let factor = get_period(round_trip).div_duration_f64(self.get_period());
        self.round_trip = round_trip;
        Some((probe.earlier_size as f64 * factor) as usize)
    }
}

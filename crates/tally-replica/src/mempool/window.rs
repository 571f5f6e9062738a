//! The flow control of replication: how many bytes of batches may be on their way to this node
//! (replication.md, section 2.2).
//!
//! A window is the most that has recently arrived in one *period*, which is a round trip plus
//! [`QUEUE_DELAY`]. While the link has room, a window's bytes arrive in less than a period, so the
//! window grows. On a full link it stays at the link's rate times the period, which leaves a queue of
//! `QUEUE_DELAY` for uploads and votes to pass. See `journal/replication-by-credit.md`.

use std::time::Duration;

/// The queue that batches may keep on a full link.
pub(super) const QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A window loses this fraction, 1 in 8, in each period in which less arrives.
const DECAY_DIVISOR: usize = 8;
/// The memory of its earlier size loses this fraction.
const SLOW_DECAY_DIVISOR: usize = 32;

/// Returns the period of a path with this `round_trip`.
pub(super) fn get_period(round_trip: Duration) -> Duration {
    round_trip + QUEUE_DELAY
}

#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    period_start: Duration,
    period_size: usize,
    /// The decayed maximum over the earlier periods.
    peak_size: usize,
    /// The same with [`SLOW_DECAY_DIVISOR`].
    slow_peak_size: usize,
}

impl Window {
    /// The bytes that may be in flight.
    pub fn size(&self) -> usize {
        self.peak_size.max(self.period_size)
    }

    /// Returns about the largest size of the last few seconds.
    pub fn get_earlier_size(&self) -> usize {
        self.slow_peak_size
    }

    /// Multiplies the window by `factor`, because its period has grown.
    pub fn scale_size(&mut self, factor: f64) {
        self.peak_size = (self.size() as f64 * factor) as usize;
    }

    /// Ends the periods that are over at `now`.
    pub fn advance_time(&mut self, now: Duration, period: Duration) {
        let period_count = now.saturating_sub(self.period_start).as_nanos() / period.as_nanos();
        if period_count == 0 {
            return;
        }
        for _ in 0..period_count.min(256) {
            let decayed_size = self.peak_size - self.peak_size.div_ceil(DECAY_DIVISOR);
            self.peak_size = decayed_size.max(std::mem::take(&mut self.period_size));
            self.slow_peak_size -= self.slow_peak_size.div_ceil(SLOW_DECAY_DIVISOR);
            self.slow_peak_size = self.slow_peak_size.max(self.peak_size);
        }
        self.period_start = now;
    }

    /// Counts `size` bytes that arrived at `now`.
    pub fn add_arrival(&mut self, now: Duration, period: Duration, size: usize) {
        self.advance_time(now, period);
        self.period_size += size;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(60);
    const BATCH_SIZE: usize = 50_000;

    /// Keeps the window full for 10 s at each of the link's `rates`, in bytes per second. Returns the
    /// utilization and the longest queue of the last 5 s.
    fn fill_link(rates: &[f64]) -> (f64, Duration) {
        let (mut window, period) = (Window::default(), get_period(ROUND_TRIP));
        let (mut arrivals, mut idle_at) = (VecDeque::new(), Duration::ZERO);
        let (mut busy_time, mut max_queue) = (Duration::ZERO, Duration::ZERO);
        let end_ms = 10_000 * rates.len();
        for time_ms in 0..end_ms {
            let now = Duration::from_millis(time_ms as u64);
            let duration = Duration::from_secs_f64(BATCH_SIZE as f64 / rates[time_ms / 10_000]);
            window.advance_time(now, period);
            while arrivals.pop_front_if(|time| *time <= now).is_some() {
                window.add_arrival(now, period, BATCH_SIZE);
            }
            while arrivals.is_empty() || arrivals.len() * BATCH_SIZE < window.size() {
                idle_at = idle_at.max(now + ROUND_TRIP) + duration;
                arrivals.push_back(idle_at);
                if time_ms >= end_ms - 5_000 {
                    busy_time += duration;
                    max_queue = max_queue.max(idle_at - now - ROUND_TRIP);
                }
            }
        }
        (busy_time.as_secs_f64() / 5.0, max_queue)
    }

    #[test]
    fn window_fills_a_link_of_any_rate_and_keeps_its_queue_short() {
        for rates in [&[5e6][..], &[2e8], &[2e8, 1e7], &[5e6, 2e8]] {
            let (utilization, max_queue) = fill_link(rates);
            assert!(utilization > 0.98, "{rates:?}: {utilization}");
            assert!(max_queue < QUEUE_DELAY * 5 / 4, "{rates:?}: {max_queue:?}");
        }
    }
}

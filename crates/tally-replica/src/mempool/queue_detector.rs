//! Tells a queue on this node's link from a rise in latency (replication.md, section 2.2).
//!
//! Both delay the heartbeats of all peers. A queue drains once pacing has stopped the batches, or
//! grows if uploads cause it. A delay that does neither is the new latency of the path.

use std::time::Duration;

use super::window::QUEUE_DELAY;

#[derive(Default)]
pub(super) struct QueueDetector {
    /// The part of the heartbeats' delay that is latency.
    base_delay: Duration,
    /// When to compare the delay with an earlier one, and that delay.
    comparison: Option<(Duration, Duration)>,
}

impl QueueDetector {
    /// Takes the `delay` of the latest heartbeats, and returns whether batches have to stop. A stop
    /// takes `period` to reach the senders and to show in their heartbeats.
    pub fn detect_queue(&mut self, now: Duration, delay: Duration, period: Duration) -> bool {
        let comparison = self.comparison.take_if(|(time, _)| *time <= now);
        let is_constant =
            comparison.is_some_and(|(_, earlier)| delay.abs_diff(earlier) < QUEUE_DELAY / 3);
        if is_constant || delay < self.base_delay {
            self.base_delay = delay;
        }
        let has_queue = delay > self.base_delay + QUEUE_DELAY;
        self.comparison = has_queue.then(|| self.comparison.unwrap_or((now + period, delay)));
        has_queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many milliseconds of the first 2,000 a queue is detected.
    fn measure_stop_ms(get_delay_ms: fn(u64) -> u64) -> usize {
        let mut detector = QueueDetector::default();
        let has_queue = |time_ms: &u64| {
            let [now, delay, period] =
                [*time_ms, get_delay_ms(*time_ms), 500].map(Duration::from_millis);
            detector.detect_queue(now, delay, period)
        };
        (0..2_000).filter(has_queue).count()
    }

    #[test]
    fn constant_delay_stops_batches_for_one_period() {
        assert_eq!(measure_stop_ms(|_| 200), 500);
    }

    #[test]
    fn queue_that_grows_or_drains_stops_batches_while_it_lasts() {
        assert_eq!(measure_stop_ms(|time_ms| 200 + time_ms / 4), 2_000);
        assert_eq!(measure_stop_ms(|time_ms| 550 - time_ms / 4), 1_600);
    }
}

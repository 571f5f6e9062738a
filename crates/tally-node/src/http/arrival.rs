//! When the bytes of a client's connection arrived, and how long they waited for this node.

use std::time::Duration;

use tokio::time::Instant;

/// An upload that is read later after the deadline could be announced in time to only a few peers, and those
/// would await it for the whole drain. It leaves a third of the default `grace`.
const MAX_RECEIVE_AGE: Duration = Duration::from_millis(1_300);
/// Bytes that arrive this long after the previous read did not wait for that read.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The arrival of all that has been read from a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Arrival {
    /// How long ago, at least, the last byte arrived. A deadline applies to that moment.
    pub age: Duration,
    /// How much earlier it would have arrived if the node had read the earlier ones at once.
    pub read_delay: Duration,
}

#[derive(Default)]
pub(super) struct ArrivalClock {
    /// The time of the last read, and how long its last byte had waited.
    last_read: Option<(Instant, Duration)>,
    /// The time since the connection was last idle for which bytes have waited for busy threads.
    wait: Duration,
}

impl ArrivalClock {
    /// Notes a read whose last byte has waited for `age`. A client can make its own bytes wait, so that
    /// is a delay only if the network threads are busy.
    pub fn record_read(&mut self, now: Instant, age: Duration, is_busy: impl FnOnce() -> bool) {
        let previous = self.last_read.replace((now, age));
        let interval = previous.map_or(Duration::MAX, |(time, _)| now - time);
        if interval >= age + IDLE_INTERVAL {
            self.wait = Duration::ZERO;
        }
        if !age.is_zero() && is_busy() {
            self.wait += age.min(interval);
        }
    }

    pub fn get_arrival(&self, now: Instant) -> Arrival {
        let Some((read_at, age)) = self.last_read else {
            return Arrival::default();
        };
        let since_read = now - read_at;
        let age = (since_read + age).min(MAX_RECEIVE_AGE);
        // A request can also wait behind a long poll of its connection, for as long as its client chooses.
        let read_delay = (since_read.min(self.wait) + self.wait).saturating_sub(age);
        Arrival { age, read_delay }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_behind_a_long_poll_is_not_delayed_by_the_node() {
        for (is_busy, expected_ms) in [(false, 0), (true, 300)] {
            let (mut clock, start) = (ArrivalClock::default(), Instant::now());
            clock.record_read(start, Duration::from_millis(800), || is_busy);
            let arrival = clock.get_arrival(start + Duration::from_secs(30));
            assert_eq!(arrival.read_delay.as_millis(), expected_ms);
        }
    }

    #[test]
    fn waits_for_busy_threads_add_up_until_the_connection_is_idle() {
        let (mut clock, start) = (ArrivalClock::default(), Instant::now());
        // The time of a read, its age, whether the threads are busy, and the expected arrival.
        for (time_ms, age_ms, is_busy, expected_ms) in [
            (0, 700, true, (700, 0)),
            (900, 800, true, (800, 700)),
            // A further read of the same bytes adds only its own wait.
            (910, 810, true, (810, 700)),
            (3_000, 2_000, true, (1_300, 2_210)),
            (4_500, 500, true, (500, 0)),
            (9_000, 3_000, false, (1_300, 0)),
        ] {
            let now = start + Duration::from_millis(time_ms);
            clock.record_read(now, Duration::from_millis(age_ms), || is_busy);
            let Arrival { age, read_delay } = clock.get_arrival(now);
            assert_eq!((age.as_millis(), read_delay.as_millis()), expected_ms);
        }
    }
}

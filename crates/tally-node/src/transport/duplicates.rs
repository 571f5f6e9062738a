//! Detects two machines that run with one peer's identity.
//!
//! A peer dials only while it has no connection. So if its identity keeps dialling while the link to
//! it works, another machine has that identity.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::SILENCE_TIMEOUT;

/// Overlapping attempts of one machine arrive together, and count once.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_secs(20);
/// A restarted peer dials until its old connection times out, which takes half as many intervals.
const ALARM_COUNT: usize = 2 * SILENCE_TIMEOUT.as_secs() as usize;

#[derive(Default)]
pub(super) struct RedundantDials(VecDeque<Instant>);

impl RedundantDials {
    /// Records a handshake on a connected link, and returns whether one machine cannot explain it.
    pub fn record(&mut self, now: Instant) -> bool {
        self.0.retain(|time| now - *time < WINDOW);
        if self.0.back().is_none_or(|time| now - *time >= MIN_INTERVAL) {
            self.0.push_back(now);
        }
        self.0.len() >= ALARM_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_dialling_is_a_duplicate() {
        let has_alarm = |count: u32, interval_ms| {
            let (mut dials, start) = (RedundantDials::default(), Instant::now());
            (0..count).any(|index| dials.record(start + Duration::from_millis(interval_ms) * index))
        };
        assert!(has_alarm(468, 22) && has_alarm(10, 1_100));
        assert!(!has_alarm(100, 1) && !has_alarm(7, 1_000) && !has_alarm(100, 5_000));
    }
}

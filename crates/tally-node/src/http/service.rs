//! Measures whether the API serves clients, which the outage hold depends on (replication.md,
//! section 5.3).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How often an idle accept loop reports that nothing waits for it.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Clients are not served if a new connection has waited this long, or one was refused within it.
const MAX_DELAY: Duration = Duration::from_millis(600);

/// The network threads are busy if the accept loop reports this rarely.
const BUSY_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
struct Times {
    idle_at: Option<Instant>,
    refused_at: Option<Instant>,
    /// When the network threads were last busy.
    busy_at: Option<Instant>,
}

/// Clones share the measurements.
#[derive(Clone, Default)]
pub(crate) struct ServiceMonitor(Arc<Mutex<Times>>);

impl ServiceMonitor {
    /// Notes that the network threads have run, and have found the listen queue empty.
    pub(super) fn record_idle(&self, now: Instant) {
        let mut times = self.0.lock();
        if (times.idle_at.replace(now)).is_some_and(|time| now >= time + BUSY_INTERVAL) {
            times.busy_at = Some(now);
        }
    }

    /// Returns whether the network threads have recently been slow to get to a socket.
    pub(super) fn is_busy(&self, now: Instant) -> bool {
        let times = self.0.lock();
        times.busy_at.is_some_and(|time| now < time + MAX_DELAY)
            || times
                .idle_at
                .is_some_and(|time| now >= time + BUSY_INTERVAL)
    }

    /// Notes a refusal for the server's capacity, as opposed to the client's share of it.
    pub(super) fn record_refusal(&self, now: Instant) {
        self.0.lock().refused_at = Some(now);
    }

    pub fn is_serving(&self, now: Instant) -> bool {
        let times = self.0.lock();
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + MAX_DELAY);
        is_recent(times.idle_at) && !is_recent(times.refused_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn api_serves_while_its_listen_queue_empties_and_it_refuses_nobody() {
        let (monitor, start) = (ServiceMonitor::default(), Instant::now());
        monitor.record_idle(start);
        assert!(
            monitor.is_serving(start + MAX_DELAY / 2) && !monitor.is_serving(start + MAX_DELAY)
        );
        monitor.record_refusal(start + MAX_DELAY);
        monitor.record_idle(start + MAX_DELAY * 3 / 2);
        assert!(!monitor.is_serving(start + MAX_DELAY * 3 / 2));
        assert!(monitor.is_serving(start + MAX_DELAY * 2));
    }

    #[test]
    fn threads_are_busy_during_a_long_turn_and_shortly_after_it() {
        let (monitor, start) = (ServiceMonitor::default(), Instant::now());
        monitor.record_idle(start);
        assert!(!monitor.is_busy(start + REPORT_INTERVAL));
        let end = start + BUSY_INTERVAL;
        assert!(monitor.is_busy(end));
        for (index, expected) in [true, true, true, true, true, true, false]
            .into_iter()
            .enumerate()
        {
            let now = end + REPORT_INTERVAL * index as u32;
            monitor.record_idle(now);
            assert_eq!(monitor.is_busy(now), expected);
        }
    }
}

//! Measures whether the API serves clients, which the outage hold depends on (replication.md,
//! section 5.3).

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How often an idle accept loop reports that nothing waits for it.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Clients are not served if a new connection or most uploads have waited this long, or one was refused within it.
const MAX_DELAY: Duration = Duration::from_millis(600);

/// The reads of uploads that are judged together.
const READ_GROUP_SIZE: u32 = 256;
/// The network threads are busy if the accept loop reports this rarely.
const BUSY_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
struct Times {
    idle_at: Option<Instant>,
    refused_at: Option<Instant>,
    /// When the network threads were last busy.
    busy_at: Option<Instant>,
    /// When most reads of a group were last late.
    behind_at: Option<Instant>,
    /// The reads of the current group, and the late ones among them.
    read_count: u32,
    late_read_count: u32,
    /// The addresses of those, if they have limits of their own.
    late_addresses: HashSet<IpAddr>,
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

    /// Notes a read of a part of an upload that had waited for `age`. A client can make its own bytes
    /// wait, so that counts only while the network threads are busy, and once a group for each `limited_address`.
    pub(super) fn record_read(&self, now: Instant, age: Duration, limited_address: Option<IpAddr>) {
        let mut times = self.0.lock();
        let is_busy = times.busy_at.is_some_and(|time| now < time + MAX_DELAY);
        let is_late = is_busy && age >= MAX_DELAY;
        if is_late && limited_address.is_some_and(|address| !times.late_addresses.insert(address)) {
            return;
        }
        times.read_count += 1;
        times.late_read_count += u32::from(is_late);
        if times.read_count == READ_GROUP_SIZE {
            if 2 * times.late_read_count > READ_GROUP_SIZE {
                times.behind_at = Some(now);
            }
            (times.read_count, times.late_read_count) = (0, 0);
            times.late_addresses.clear();
        }
    }

    /// Notes a refusal for the server's capacity, as opposed to the client's share of it.
    pub(super) fn record_refusal(&self, now: Instant) {
        self.0.lock().refused_at = Some(now);
    }

    pub fn is_serving(&self, now: Instant) -> bool {
        let times = self.0.lock();
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + MAX_DELAY);
        is_recent(times.idle_at) && !is_recent(times.refused_at) && !is_recent(times.behind_at)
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
    fn api_does_not_serve_while_busy_threads_read_most_uploads_late() {
        for (turn_ms, late_count, address_count, expected) in [
            (200, 129, 256, false),
            (200, 128, 256, true),
            (100, 256, 256, true),
            (200, 256, 128, true),
        ] {
            let (monitor, start) = (ServiceMonitor::default(), Instant::now());
            let now = start + Duration::from_millis(turn_ms);
            monitor.record_idle(start);
            monitor.record_idle(now);
            for index in 0..READ_GROUP_SIZE {
                let address = IpAddr::from((index % address_count).to_be_bytes());
                monitor.record_read(
                    now,
                    MAX_DELAY * u32::from(index < late_count),
                    Some(address),
                );
            }
            assert_eq!(monitor.is_serving(now), expected);
            monitor.record_idle(now + MAX_DELAY);
            assert!(monitor.is_serving(now + MAX_DELAY));
        }
    }
}

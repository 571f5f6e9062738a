//! The capacity of a node's link in one direction, which all its connections share.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock_mutex;

/// A first-in, first-out queue in front of a link with a fixed rate.
#[derive(Debug)]
pub(super) struct Bottleneck {
    bytes_per_second: f64,
    /// When the last queued byte has left.
    idle_at: Mutex<Instant>,
}

impl Bottleneck {
    pub(super) fn new(mbit_per_second: u32) -> Self {
        Self {
            bytes_per_second: f64::from(mbit_per_second) * 125_000.0,
            idle_at: Mutex::new(Instant::now()),
        }
    }

    /// Queues `size` bytes at `now`, and returns when the last of them leaves.
    pub(super) fn enqueue_bytes(&self, size: usize, now: Instant) -> Instant {
        let mut idle_at = lock_mutex(&self.idle_at);
        *idle_at = now.max(*idle_at) + Duration::from_secs_f64(size as f64 / self.bytes_per_second);
        *idle_at
    }
}

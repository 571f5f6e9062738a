//! Releases bulk uploads only as fast as the committee can verify them.
//!
//! Blocks are executed in order, so whatever is broadcast delays every later receipt. Each node
//! verifies all nodes' batches, so its own verification backlog measures the committee's load, and
//! entry nodes need no messages to share the spare capacity. They stop while there is a backlog, and
//! pause at random between releases, so that they do not all resume at once. See
//! `journal/fleet-uploads.md`.

use std::time::Duration;

use crate::context::Context;

/// A node is congested if more items than this, for each worker, wait for verification.
const CONGESTED_ITEMS_PER_WORKER: usize = 512;
/// A backlog that outlasts this is not due to bulk uploads, so they stop waiting for it: the node
/// is slower than its peers, it is catching up, or small submissions alone overload it.
const MAX_CONGESTION: Duration = Duration::from_secs(3);
/// After this time without congestion, a node whose queue is short makes no pause.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);
/// A queue with more items than this, for each worker, may be one of many.
const SHORT_QUEUE_ITEMS_PER_WORKER: usize = 128;
/// The longest pause after a release, for each item and node, divided by the number of workers. If
/// all nodes contend, they release 8,000 items a second for each worker, about what it verifies.
const PAUSE_PER_ITEM: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct Pacer {
    congested_since: Option<Duration>,
    contention_end: Duration,
    next_release: Duration,
    /// The releases since the last congestion or empty queue. Each shortens the pauses by a quarter.
    release_count: u32,
    updated_at: Duration,
}

impl Pacer {
    /// Takes the number of items that wait for verification.
    pub fn update_backlog(&mut self, context: &Context, item_count: usize) {
        let now = context.now.monotonic;
        let previous_update = std::mem::replace(&mut self.updated_at, now);
        // A pause does not elapse during a congestion.
        if (self.congested_since).is_some_and(|start| now < start + MAX_CONGESTION) {
            self.next_release = now + self.next_release.saturating_sub(previous_update);
            self.contention_end = now + CONTENTION_PERIOD;
            self.release_count = 0;
        }
        let is_congested = item_count > CONGESTED_ITEMS_PER_WORKER * context.worker_count();
        self.congested_since = is_congested.then(|| self.congested_since.unwrap_or(now));
    }

    /// Returns the time of the next release, unless the backlog changes.
    pub fn get_release_time(&self) -> Duration {
        (self.congested_since).map_or(self.next_release, |start| start + MAX_CONGESTION)
    }

    /// Notes the release of `item_count` items, after which `queued_count` still wait.
    pub fn handle_release(
        &mut self,
        context: &mut Context,
        item_count: usize,
        queued_count: usize,
    ) {
        let (now, worker_count) = (context.now.monotonic, context.worker_count());
        if now >= self.contention_end && queued_count <= SHORT_QUEUE_ITEMS_PER_WORKER * worker_count
        {
            self.release_count = 0;
            return;
        }
        let weight = item_count * context.committee().node_count() / worker_count;
        let max_pause =
            (0..self.release_count).fold(PAUSE_PER_ITEM * weight as u32, |pause, _| pause * 3 / 4);
        let pause = max_pause * (context.rng.next_u32() % 256) / 256;
        self.next_release = self.next_release.max(now) + pause;
        self.release_count += u32::from(!max_pause.is_zero());
    }
}

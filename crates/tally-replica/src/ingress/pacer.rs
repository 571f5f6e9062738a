//! Releases bulk uploads only as fast as the committee can verify them.
//!
//! Blocks are executed in order, so whatever is broadcast delays every later receipt. Each node
//! verifies all nodes' batches, so its own verification backlog measures the committee's load, and
//! entry nodes need no messages to share the spare capacity. They stop while there is a backlog, and
//! pause at random between releases, so that they do not all resume at once.
//!
//! A batch waits on disk, so pacing loses nothing in a crash. See `journal/fleet-uploads.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::queue::QueueKey;
use crate::Batch;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;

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
/// Nothing waits during this last part of the admission period, or for longer than [`MAX_DELAY`].
const UNPACED_PERIOD: Duration = Duration::from_millis(1_500);
const MAX_DELAY: Duration = Duration::from_secs(20);
/// A queue of more bytes is not paced. Whatever waits at the end has to be sent within the grace period.
const MAX_QUEUED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Pacer {
    /// The held batches, each with the time at which it was stored.
    queue: BTreeMap<QueueKey, (Arc<Batch>, Duration)>,
    queued_item_count: usize,
    queued_bytes: usize,
    congested_since: Option<Duration>,
    contention_end: Duration,
    next_release: Duration,
    /// The releases since the last congestion or short queue. Each shortens the pauses by a quarter.
    release_count: u32,
    updated_at: Duration,
}

impl Pacer {
    /// Stores `batch`, and holds it until those with a lower `key` are released.
    pub fn hold_batch(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        key: QueueKey,
        batch: Batch,
    ) {
        if let Some(batch) = mempool.hold_batch(context, batch) {
            self.queued_item_count += batch.item_count();
            self.queued_bytes += batch.bytes().len();
            self.queue.insert(key, (batch, context.now.monotonic));
        }
    }

    /// Takes the number of items that wait for verification.
    pub fn update_backlog(&mut self, context: &Context, item_count: usize) {
        let now = context.now.monotonic;
        let previous_update = std::mem::replace(&mut self.updated_at, now);
        // A pause does not elapse during a congestion.
        if now < self.get_congestion_end() {
            self.next_release = now + self.next_release.saturating_sub(previous_update);
            self.contention_end = now + CONTENTION_PERIOD;
            self.release_count = 0;
        }
        let is_congested = item_count > CONGESTED_ITEMS_PER_WORKER * context.worker_count();
        self.congested_since = is_congested.then(|| self.congested_since.unwrap_or(now));
    }

    /// Returns until when work that is not urgent has to wait, unless the backlog changes.
    pub fn get_congestion_end(&self) -> Duration {
        (self.congested_since).map_or(Duration::ZERO, |start| start + MAX_CONGESTION)
    }

    /// Releases the batches that are due. Admission ends at the monotonic time `admission_end`, and
    /// `upcoming_item_count` items wait for screening.
    pub fn release_batches(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        admission_end: Duration,
        upcoming_item_count: usize,
    ) {
        while let Some((_, stored_at)) = self.queue.values().next()
            && (self.queued_bytes > MAX_QUEUED_BYTES || {
                let latest =
                    (*stored_at + MAX_DELAY).min(admission_end.saturating_sub(UNPACED_PERIOD));
                let paced = self.next_release.max(self.get_congestion_end());
                context.poll_deadline(Timer::Batch, paced.min(latest))
            })
            && let Some((_, (batch, _))) = self.queue.pop_first()
        {
            self.queued_item_count -= batch.item_count();
            self.queued_bytes -= batch.bytes().len();
            self.start_pause(
                context,
                batch.item_count(),
                self.queued_item_count + upcoming_item_count,
            );
            mempool.release_batch(context, batch);
        }
    }

    /// Delays the next release after one of `item_count` items, behind which `queued_count` wait.
    fn start_pause(&mut self, context: &mut Context, item_count: usize, queued_count: usize) {
        let (now, worker_count) = (context.now.monotonic, context.worker_count());
        if now >= self.contention_end && queued_count <= SHORT_QUEUE_ITEMS_PER_WORKER * worker_count
        {
            self.release_count = 0;
            return;
        }
        let weight = item_count * context.committee().node_count() / worker_count;
        let max_pause =
            (0..self.release_count).fold(PAUSE_PER_ITEM * weight as u32, |pause, _| pause * 3 / 4);
        self.next_release = now + max_pause * (context.rng.next_u32() % 256) / 256;
        self.release_count += u32::from(!max_pause.is_zero());
    }
}

//! Releases bulk uploads only as fast as the committee can take them without delaying other receipts.
//!
//! Blocks are executed in order, so whatever is broadcast delays every later receipt. An entry node
//! releases nothing while the [estimated latency](super::load) is above a target. Nodes see each
//! other's releases only later, so they also pause at random, for longer the nearer that target is.
//!
//! A batch waits on disk, so pacing loses nothing in a crash. See `journal/fleet-uploads.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::CarrierIndex;

use super::Environment;
use super::load::CommitteeLoad;
use super::queue::{QueueKey, Queues};
use crate::Batch;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;

/// The target is this much, plus the round trips from a broadcast to its receipts.
const TARGET_MARGIN: Duration = Duration::from_millis(120);
const TARGET_ROUND_TRIPS: u32 = 5;
/// An upload of fewer items than this, for each worker, has shorter pauses in proportion, and a
/// target that is up to 80% higher. So short uploads go first across the committee.
const LARGE_UPLOAD_ITEMS_PER_WORKER: usize = 1_024;
/// The longest pause after a release, for each item and node, divided by the number of workers. If
/// all nodes contend, they release 8,000 items a second for each worker, about what it verifies.
const PAUSE_PER_ITEM: Duration = Duration::from_micros(250);
/// The longest time without a release. A client takes 2 s without progress for a failure.
const MAX_RELEASE_INTERVAL: Duration = Duration::from_millis(1_800);
/// The most bytes that are held. All that is held at the deadline must reach every node before the
/// drain ends, so the limit falls toward it, by [`DRAINED_BYTES_PER_SECOND`].
const MAX_HELD_BYTES: usize = 32 << 20;
const MAX_HELD_BYTES_AT_DEADLINE: usize = 8 << 20;
const DRAINED_BYTES_PER_SECOND: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Pacer {
    /// The held batches, each with the carrier of its first submission.
    queue: BTreeMap<QueueKey, (Arc<Batch>, CarrierIndex)>,
    held_bytes: usize,
    load: CommitteeLoad,
    /// The end of the pause. It is postponed for as long as the latency is above the target.
    next_release: Duration,
    is_blocked: bool,
    /// When the last batch was released, or the first one held.
    released_at: Duration,
    updated_at: Duration,
}

impl Pacer {
    /// Stores `batch`, and holds it until those with a lower `key` are released.
    pub fn hold_batch(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        key: QueueKey,
        carrier: CarrierIndex,
        batch: Batch,
    ) {
        if let Some(batch) = mempool.hold_batch(context, batch) {
            if self.queue.is_empty() {
                self.released_at = context.now.monotonic;
            }
            self.held_bytes += batch.bytes().len();
            self.queue.insert(key, (batch, carrier));
        }
    }

    /// Releases the batches that are due.
    pub fn release_batches(&mut self, environment: &mut Environment, queues: &Queues) {
        let Environment {
            context,
            mempool,
            execution,
            peers,
            close,
            ..
        } = environment;
        let now = context.now.monotonic;
        self.load.update(
            now,
            mempool.get_ordered_totals(),
            execution.receipts.signed_height(),
        );
        let previous_update = std::mem::replace(&mut self.updated_at, now);
        if std::mem::take(&mut self.is_blocked) {
            self.next_release = now + self.next_release.saturating_sub(previous_update);
        }
        let time_left = close.admission_time_left();
        let drainable_bytes = DRAINED_BYTES_PER_SECOND as f64 * time_left.as_secs_f64();
        let max_held_bytes =
            MAX_HELD_BYTES.min(MAX_HELD_BYTES_AT_DEADLINE + drainable_bytes as usize);
        // Without a quorum there are no receipts to protect, and a batch is safer on other disks.
        let has_quorum = peers.get_voters().len() + 1 >= context.committee().threshold();
        let worker_count = context.worker_count();

        while let Some(entry) = self.queue.first_entry() {
            let large_size = LARGE_UPLOAD_ITEMS_PER_WORKER * worker_count;
            let weight =
                queues.get_upload_size(entry.get().1).min(large_size) as f64 / large_size as f64;
            let target = (TARGET_MARGIN + peers.quorum_round_trip() * TARGET_ROUND_TRIPS)
                .mul_f64(1.8 - 0.8 * weight);
            let latest = (self.released_at + MAX_RELEASE_INTERVAL).min(now + time_left);
            let mut latency = target;
            if has_quorum
                && self.held_bytes <= max_held_bytes
                && !context.poll_deadline(Timer::Batch, latest)
            {
                latency = self.load.estimate_latency(context, mempool, target);
                self.is_blocked = latency >= target;
                if self.is_blocked || !context.poll_deadline(Timer::Batch, self.next_release) {
                    return;
                }
            }
            let (batch, _) = entry.remove();
            let item_count = batch.item_count() * context.committee().node_count() / worker_count;
            let random_fraction = f64::from(context.rng.next_u32()) / f64::from(u32::MAX);
            let factor = weight * latency.div_duration_f64(target) * random_fraction;
            self.next_release = now + (PAUSE_PER_ITEM * item_count as u32).mul_f64(factor);
            self.released_at = now;
            self.held_bytes -= batch.bytes().len();
            mempool.release_batch(batch);
        }
    }
}

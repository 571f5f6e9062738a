//! Turns clients' submissions into batches.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, Submission};

use crate::context::Context;
use crate::dissemination::Pool;
use crate::peers::Peers;
use crate::{Batch, BatchId, Message};

/// Submissions that arrive within this time of the last batch share the next one.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A batch with this many items leaves at once, so that none is large enough to block a link.
const FULL_BATCH_ITEMS: usize = 128;
const FULL_BATCH_BYTES: usize = 512 << 10;
/// How long the ids of held batches travel alone, so that no node's batches delay another's ids.
const ANNOUNCEMENT_LEAD: Duration = Duration::from_millis(150);
/// A resend and a duplicate or two on every lane stay within a carrier's quota.
const ITEMS_PER_LANE: u32 = 4;

#[derive(Default)]
pub(super) struct Admission {
    buffer: VecDeque<Submission>,
    buffered_items: usize,
    buffered_bytes: usize,
    was_holding: bool,
    /// Held batches that are stored and not yet sent, and when to send them.
    unsent_batches: Vec<Arc<Batch>>,
    send_time: Option<Duration>,
    next_batch: Duration,
    /// The batch of each submission that is stored here, from any entry node.
    batches: HashMap<Digest, BatchId>,
    /// The submissions and items that this node has taken responsibility for.
    admitted_submissions: HashSet<Digest>,
    admitted_items: HashSet<ItemId>,
    item_counts: HashMap<CarrierIndex, u32>,
}

impl Admission {
    pub fn index_batch(&mut self, batch: &Batch) {
        self.batches.extend(
            batch
                .submissions()
                .iter()
                .map(|submission| (submission.id(), batch.id())),
        );
    }

    /// Returns whether `submission` is on its way into the log, as far as this node knows.
    pub fn is_in_flight(&self, submission: &Submission) -> bool {
        self.batches.contains_key(&submission.id())
            || self.admitted_submissions.contains(&submission.id())
    }

    pub fn was_admitted(&self, id: &ItemId) -> bool {
        self.admitted_items.contains(id)
    }

    /// Checks the quotas of `carrier`, `invalid_count` of whose items the log has found invalid.
    pub fn check_quota(
        &self,
        context: &Context,
        lane_count: u32,
        carrier: CarrierIndex,
        invalid_count: u32,
    ) -> Result<(), ApiError> {
        let limits = context.limits();
        let item_count = self.item_counts.get(&carrier).copied().unwrap_or(0);
        let (name, count, limit) = if invalid_count
            >= limits
                .carrier_spare_invalid_items
                .saturating_add(lane_count)
        {
            (
                "invalid items",
                invalid_count,
                limits
                    .carrier_spare_invalid_items
                    .saturating_add(lane_count),
            )
        } else {
            (
                "items",
                item_count,
                limits
                    .carrier_spare_items
                    .saturating_add(ITEMS_PER_LANE * lane_count),
            )
        };
        if count < limit {
            return Ok(());
        }
        let message = format!(
            "the carrier has sent {count} {name} in this round; this node's limit is {limit}"
        );
        Err(ApiError::new(ErrorCode::QuotaExceeded, message))
    }

    /// Makes sure that every peer is sent `submission`. It counts against the carrier's quota by its
    /// items, or by its bytes in units of `max_item_size` if that is more.
    pub fn admit(
        &mut self,
        context: &mut Context,
        pool: &mut Pool,
        peers: &Peers,
        carrier: CarrierIndex,
        submission: Submission,
        max_item_size: usize,
    ) {
        if !self.admitted_submissions.insert(submission.id()) {
            return;
        }
        self.admitted_items.extend(&submission.header().item_ids);
        let item_bytes: usize = submission.items().map(|(_, item)| item.bytes.len()).sum();
        let charge = submission.items().len().max(item_bytes / max_item_size);
        let item_count = self.item_counts.entry(carrier).or_default();
        *item_count = item_count.saturating_add(charge as u32);
        // A client that fails over resends what another node has usually broadcast already.
        if self
            .batches
            .get(&submission.id())
            .is_some_and(|id| pool.adopt(context, peers, id))
        {
            return;
        }
        self.buffered_items += submission.items().len();
        self.buffered_bytes += submission.bytes().len();
        self.buffer.push_back(submission);
    }

    /// Publishes the batches that are due. With `should_hold`, they wait while there is room.
    pub fn advance(&mut self, context: &mut Context, pool: &mut Pool, should_hold: bool) {
        let is_holding =
            should_hold && self.buffered_bytes < context.limits().max_unwitnessed_bytes / 2;
        let has_released = std::mem::replace(&mut self.was_holding, is_holding) && !is_holding;
        // Seconds of traffic from every node at once can delay anything behind it, so the ids go first.
        while has_released && !self.buffer.is_empty() {
            let batch = self.take_batch(context);
            self.unsent_batches.extend(pool.store_own(context, batch));
            self.send_time = None;
        }
        self.send_announced(context, pool);
        if is_holding {
            return;
        }
        while !self.buffer.is_empty()
            && (is_full(self.buffered_items, self.buffered_bytes)
                || context.is_due(self.next_batch))
        {
            let batch = self.take_batch(context);
            pool.publish(context, batch);
        }
    }

    fn send_announced(&mut self, context: &mut Context, pool: &Pool) {
        if self.unsent_batches.is_empty()
            || self
                .unsent_batches
                .iter()
                .any(|batch| pool.tracker.is_unannounced(context, &batch.id()))
        {
            return;
        }
        if context.is_due(
            *self
                .send_time
                .get_or_insert(context.now.monotonic + ANNOUNCEMENT_LEAD),
        ) {
            self.unsent_batches
                .drain(..)
                .for_each(|batch| context.broadcast(Message::Batch(batch)));
        }
    }

    fn take_batch(&mut self, context: &Context) -> Batch {
        let kind = self.buffer[0].header().kind;
        let (mut submissions, mut item_count, mut byte_count) = (Vec::new(), 0, 0);
        while !is_full(item_count, byte_count)
            && let Some(submission) = self
                .buffer
                .pop_front_if(|submission| submission.header().kind == kind)
        {
            item_count += submission.items().len();
            byte_count += submission.bytes().len();
            submissions.push(submission);
        }
        self.buffered_items -= item_count;
        self.buffered_bytes -= byte_count;
        self.next_batch = context.now.monotonic + BATCH_INTERVAL;
        Batch::from_submissions(kind, submissions)
    }
}

fn is_full(item_count: usize, byte_count: usize) -> bool {
    item_count >= FULL_BATCH_ITEMS || byte_count >= FULL_BATCH_BYTES
}

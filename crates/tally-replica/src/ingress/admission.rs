//! Records what this node has admitted, so that it broadcasts a submission once and keeps to quotas.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, Submission};

use super::batcher::Batcher;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::{Batch, BatchId};

/// A resend and a duplicate or two on every lane stay within a carrier's quota.
const ITEMS_PER_LANE: u32 = 4;

#[derive(Default)]
pub(super) struct Admission {
    pub batcher: Batcher,
    /// The batch of each submission that is stored here, from any entry node.
    batches: BTreeMap<Digest, BatchId>,
    /// The submissions and items that this node has taken responsibility for.
    admitted_submissions: BTreeSet<Digest>,
    admitted_items: BTreeSet<ItemId>,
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

    /// Queues `submission` for a batch, or adopts the stored batch that has it. It counts against the
    /// carrier's quota by its items, or by its bytes in units of `max_item_size` if that is more.
    pub fn admit(
        &mut self,
        mempool: &mut Mempool,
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
            .is_some_and(|id| mempool.adopt(*id))
        {
            return;
        }
        self.batcher.push(submission);
    }
}

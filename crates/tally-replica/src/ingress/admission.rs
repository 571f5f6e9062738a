//! Records what this node has admitted, so that it broadcasts a submission once and keeps to quotas.

use std::collections::{BTreeSet, HashMap};

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, Submission};

use super::queue::Admitted;
use crate::context::Context;

/// A resend and a duplicate or two on every lane stay within a carrier's quota.
const ITEMS_PER_LANE: u32 = 4;

#[derive(Default)]
pub(super) struct Admission {
    /// The submissions and items that this node has taken responsibility for.
    admitted_submissions: BTreeSet<Digest>,
    admitted_items: BTreeSet<ItemId>,
    item_counts: HashMap<CarrierIndex, u32>,
}

impl Admission {
    pub fn contains(&self, submission: &Submission) -> bool {
        self.admitted_submissions.contains(&submission.id())
    }

    pub fn was_admitted(&self, id: &ItemId) -> bool {
        self.admitted_items.contains(id)
    }

    /// Checks the quotas of `carrier`, `refused_count` of whose items the log has refused.
    pub fn check_quota(
        &self,
        context: &Context,
        lane_count: u32,
        carrier: CarrierIndex,
        refused_count: u32,
    ) -> Result<(), ApiError> {
        let limits = context.limits();
        let item_count = self.item_counts.get(&carrier).copied().unwrap_or(0);
        let (name, count, limit) = if refused_count
            >= limits
                .carrier_spare_invalid_items
                .saturating_add(lane_count)
        {
            (
                "refused items",
                refused_count,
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

    /// Records `admitted`, and returns whether it is new. It counts against the carrier's quota by its
    /// items, or by its bytes in units of `max_item_size` if that is more.
    pub fn admit(&mut self, admitted: &Admitted, max_item_size: usize) -> bool {
        let (carrier, submission) = (admitted.carrier, &admitted.submission);
        if !self.admitted_submissions.insert(submission.id()) {
            return false;
        }
        self.admitted_items.extend(&submission.header().item_ids);
        let item_bytes: usize = submission.items().map(|(_, item)| item.bytes.len()).sum();
        let charge = submission.items().len().max(item_bytes / max_item_size);
        let item_count = self.item_counts.entry(carrier).or_default();
        *item_count = item_count.saturating_add(charge as u32);
        true
    }
}

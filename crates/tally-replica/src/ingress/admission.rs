//! Records what this node has admitted, so that it broadcasts a submission once and keeps to quotas.

use std::collections::{HashMap, HashSet, VecDeque};

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{CarrierIndex, Digest, ItemId, ItemKind};

use super::queue::Admitted;
use crate::context::Context;

/// A resend and a duplicate or two on every lane stay within a carrier's quota.
const ITEMS_PER_LANE: u32 = 4;
/// The undecided items of a carrier, beyond one per lane, at which this node admits no more. The log
/// cannot limit duplicates that it has not reached, so this bounds them when it is slow or stopped.
const SPARE_UNDECIDED_ITEMS: u32 = 256;

/// What one carrier has sent to this node, in items.
#[derive(Default)]
struct Usage {
    total_count: u32,
    /// The items that may be undecided, oldest first, each with what it counts for.
    undecided: VecDeque<(ItemKind, ItemId, u32)>,
    undecided_count: u32,
}

#[derive(Default)]
pub(super) struct Admission {
    /// The submissions and items that this node has taken responsibility for.
    admitted_submissions: HashSet<Digest>,
    admitted_items: HashSet<ItemId>,
    /// The submissions that are no longer admitted, and still count against the quotas.
    lost_submissions: HashSet<Digest>,
    usages: HashMap<CarrierIndex, Usage>,
}

impl Admission {
    pub fn contains(&self, submission_id: &Digest) -> bool {
        self.admitted_submissions.contains(submission_id)
    }

    /// Lets the submission be admitted again.
    pub fn remove_submission(&mut self, submission_id: &Digest) {
        self.admitted_submissions.remove(submission_id);
        self.lost_submissions.insert(*submission_id);
    }

    pub fn was_admitted(&self, id: &ItemId) -> bool {
        self.admitted_items.contains(id)
    }

    /// Stops counting as undecided the oldest items of `carrier` that satisfy `is_decided`.
    pub fn release_decided(
        &mut self,
        carrier: CarrierIndex,
        is_decided: impl Fn(ItemKind, &ItemId) -> bool,
    ) {
        if let Some(usage) = self.usages.get_mut(&carrier) {
            while let Some((.., charge)) = usage
                .undecided
                .pop_front_if(|(kind, id, _)| is_decided(*kind, id))
            {
                usage.undecided_count -= charge;
            }
        }
    }

    /// Checks the quotas of `carrier`, `refused_count` of whose items the log has refused.
    pub fn check_quota(
        &self,
        context: &Context,
        lane_count: u32,
        carrier: CarrierIndex,
        refused_count: u32,
    ) -> Result<(), ApiError> {
        let (limits, usage) = (context.limits(), self.usages.get(&carrier));
        let (total_count, undecided_count) =
            usage.map_or((0, 0), |usage| (usage.total_count, usage.undecided_count));
        let quotas = [
            (
                "refused items",
                refused_count,
                limits.carrier_spare_invalid_items,
                1,
            ),
            (
                "items",
                total_count,
                limits.carrier_spare_items,
                ITEMS_PER_LANE,
            ),
            ("undecided items", undecided_count, SPARE_UNDECIDED_ITEMS, 1),
        ];
        for (name, count, spare_count, count_per_lane) in quotas {
            let limit = spare_count.saturating_add(count_per_lane * lane_count);
            if count >= limit {
                let message = format!(
                    "the carrier has {count} {name} in this round; this node's limit is {limit}"
                );
                return Err(ApiError::new(ErrorCode::QuotaExceeded, message));
            }
        }
        Ok(())
    }

    /// Records `admitted`, and returns whether it is new. An item that is larger than `max_item_size`
    /// counts as several against the carrier's quotas.
    pub fn admit(&mut self, admitted: &Admitted, max_item_size: usize) -> bool {
        let (carrier, submission) = (admitted.carrier, &admitted.submission);
        if !self.admitted_submissions.insert(submission.id()) {
            return false;
        }
        if self.lost_submissions.remove(&submission.id()) {
            return true;
        }
        self.admitted_items.extend(&submission.header().item_ids);
        let usage = self.usages.entry(carrier).or_default();
        for (id, item) in submission.items() {
            let charge = (item.bytes.len() / max_item_size).max(1) as u32;
            usage.total_count = usage.total_count.saturating_add(charge);
            usage.undecided_count += charge;
            usage
                .undecided
                .push_back((submission.header().kind, id, charge));
        }
        true
    }
}

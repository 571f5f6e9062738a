//! The rule for storing a peer's batch (replication.md, section 2, rule 1). Arrivals and requests
//! both follow it.

use std::collections::HashSet;

use super::Mempool;
use super::availability::Availability;
use super::quota::{Account, Owner, Quotas};
use crate::BatchId;
use crate::close_view::CloseView;
use crate::context::Context;

/// Why a node stores a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StoreReason {
    /// The log needs it now, or a weak quorum has acknowledged it.
    Needed,
    /// It is ordered. It is requested only once it is needed, since its outcomes may be imported.
    Ordered,
    /// It is in time, and within the quotas.
    Timely,
}

/// The parts of the mempool that the rule reads.
pub(super) struct StoreRule<'a> {
    pub availability: &'a Availability,
    pub required: &'a HashSet<BatchId>,
    pub quotas: &'a Quotas,
}

impl StoreRule<'_> {
    /// Returns why this node would store batch `id`, or `None` if it would not. Before the batch
    /// arrives, its `owner` and `account` may be unknown, and are then taken to have capacity.
    pub(super) fn find_reason(
        &self,
        context: &Context,
        view: &CloseView,
        id: &BatchId,
        owner: Option<Owner>,
        account: Option<Account>,
    ) -> Option<StoreReason> {
        if self.is_required_or_certified(context, id) {
            return Some(StoreReason::Needed);
        }
        if self.availability.is_ordered(id) {
            return Some(StoreReason::Ordered);
        }
        let quotas = self.quotas;
        let is_storable = self.availability.is_timely(view, id)
            && account.is_none_or(|account| quotas.has_capacity(context.limits(), view, account))
            && owner.is_none_or(|owner| quotas.has_owner_capacity(context, id, owner));
        is_storable.then_some(StoreReason::Timely)
    }

    pub(super) fn is_required_or_certified(&self, context: &Context, id: &BatchId) -> bool {
        self.required.contains(id) || self.availability.has_weak_certificate(context, id)
    }
}

impl Mempool {
    pub(super) fn store_rule(&self) -> StoreRule<'_> {
        StoreRule {
            availability: &self.availability,
            required: &self.required,
            quotas: &self.quotas,
        }
    }

    /// Returns whether `id` is a batch of submissions that an honest node has stored.
    pub(super) fn has_honest_holder(&self, context: &Context, id: &BatchId) -> bool {
        id.kind.is_some()
            && (self.availability.is_ordered(id)
                || self.availability.has_weak_certificate(context, id))
    }
}

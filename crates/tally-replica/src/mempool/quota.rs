//! Bounds on what one node can make another store or remember before 7 nodes acknowledge it.

use std::collections::{BTreeMap, HashMap};

use tally_protocol::NodeId;

use crate::close_view::CloseView;
use crate::{Batch, BatchId, Limits};

/// The number of one peer's acknowledgements that are always kept for batches that are neither stored
/// here nor weakly certified. An origin makes about 20 batches a second, so this is minutes of backlog.
pub(super) const MAX_UNKNOWN_BATCHES: usize = 8192;
/// Records are ordered before bids, so each signer has a fixed number in a round. An honest node
/// needs at most 391 for shares, 3,100 for proposals and about 130 others.
const MAX_RECORDS_PER_SIGNER: u64 = 4096;
/// Bookkeeping makes a tiny record or item cost more than its bytes.
const MIN_ENTRY_SIZE: usize = 1024;

/// Whose quota a batch counts against. Nothing that a malicious node makes an honest one store and
/// pass on may use up the quota for the honest node's own bids or records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Account {
    /// The submissions that this node pushed or offered.
    SentItems(NodeId),
    /// The submissions that were otherwise fetched from this node, which may have them from anyone.
    FetchedItems(NodeId),
    /// The records that this node signed, whoever sent them.
    Records(NodeId),
}

impl Account {
    pub fn select(batch: &Batch, sender: NodeId, is_fetched: bool) -> Self {
        match batch.record() {
            Some(record) => Self::Records(record.signer),
            None => Self::select_for_items(sender, is_fetched),
        }
    }

    pub fn select_for_items(sender: NodeId, is_fetched: bool) -> Self {
        match is_fetched {
            true => Self::FetchedItems(sender),
            false => Self::SentItems(sender),
        }
    }
}

/// What one batch costs until [`Quotas::release`].
struct Charge {
    account: Account,
    amount: usize,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    uncertified_bytes: usize,
    total_bytes: u64,
    batch_count: u64,
}

#[derive(Default)]
pub(super) struct Quotas {
    usages: BTreeMap<Account, Usage>,
    charges: HashMap<BatchId, Charge>,
    unknown_batches: BTreeMap<NodeId, Vec<BatchId>>,
}

impl Quotas {
    /// Returns whether `account` may store another batch.
    ///
    /// Nodes can fill their quotas with different batches of an origin, so that none gets a weak
    /// certificate. So once admission has ended, only the total limits the submissions.
    pub fn has_capacity(&self, limits: &Limits, view: &CloseView, account: Account) -> bool {
        let is_record = matches!(account, Account::Records(_));
        let usage = self.usages.get(&account).copied().unwrap_or_default();
        (usage.uncertified_bytes < limits.max_uncertified_bytes
            || !is_record && view.admission.is_none())
            && usage.total_bytes < limits.max_origin_bytes
            && (usage.batch_count < MAX_RECORDS_PER_SIGNER || !is_record)
    }

    pub fn charge_batch(&mut self, account: Account, batch: &Batch) {
        self.release(&batch.id());
        let min_amount = MIN_ENTRY_SIZE * batch.item_count().max(1);
        let amount = batch.bytes().len().max(min_amount);
        let usage = self.usages.entry(account).or_default();
        usage.uncertified_bytes += amount;
        usage.total_bytes += amount as u64;
        usage.batch_count += 1;
        self.charges.insert(batch.id(), Charge { account, amount });
    }

    /// Notes that `node` acknowledged a batch that is not stored here, and returns those that this
    /// displaces among the ones that satisfy `is_unknown`. The oldest are displaced, because an honest
    /// node may hold many batches that no other will store, and its later acknowledgements must count.
    pub fn add_unknown_batch(
        &mut self,
        node: NodeId,
        id: BatchId,
        is_unknown: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let ids = self.unknown_batches.entry(node).or_default();
        ids.push(id);
        if ids.len() < 2 * MAX_UNKNOWN_BATCHES {
            return Vec::new();
        }
        ids.retain(is_unknown);
        Vec::from_iter(ids.drain(..ids.len().saturating_sub(MAX_UNKNOWN_BATCHES)))
    }

    /// Stops counting batch `id` as uncertified.
    pub fn release(&mut self, id: &BatchId) {
        if let Some(Charge { account, amount }) = self.charges.remove(id) {
            self.usages.entry(account).or_default().uncertified_bytes -= amount;
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::encoding::encode;
    use tally_protocol::{ItemKind, Submission};

    use super::*;

    /// Returns a batch of `item_count` empty items, which take 8 bytes each.
    fn create_batch(item_count: usize) -> Batch {
        let items = vec![(0_u32, Vec::<u8>::new()); item_count];
        let bytes = encode(&(1_u8, ItemKind::Bid, 1_u64, [0_u8; 32], items, [0_u8; 64]));
        let submission = Submission::parse(bytes.into()).expect("the encoding is valid");
        Batch::from_submissions(ItemKind::Bid, vec![submission])
    }

    #[test]
    fn fetched_empty_items_use_up_only_the_quota_for_fetches() {
        let limits = Limits {
            max_origin_bytes: 100 << 10,
            ..Limits::default()
        };
        let (mut quotas, batch) = (Quotas::default(), create_batch(100));
        let [sent, fetched] =
            [false, true].map(|is_fetched| Account::select(&batch, NodeId(2), is_fetched));
        quotas.charge_batch(fetched, &batch);
        quotas.release(&batch.id());
        assert!(!quotas.has_capacity(&limits, &CloseView::default(), fetched));
        assert!(quotas.has_capacity(&limits, &CloseView::default(), sent));
    }
}

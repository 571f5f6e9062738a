//! Bounds on what one node can make another store or remember.
//!
//! A batch counts against its sender until 7 nodes have acknowledged it, and against its [`Owner`] for the
//! whole round. The first honest node that stores a batch checks both, so a certificate evades neither.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{NodeId, PublicKey, Submission};

use crate::close_view::CloseView;
use crate::context::Context;
use crate::{Batch, BatchId, Limits, Write};

/// The number of one peer's acknowledgements that are always kept for batches that are neither stored
/// here nor weakly certified. An origin makes about 20 batches a second, so this is minutes of backlog.
pub(super) const MAX_UNKNOWN_BATCHES: usize = 8192;
/// Records are ordered before bids, so each signer has a fixed number in a round. An honest node
/// needs at most 391 for shares, 3,100 for proposals and about 130 others.
const MAX_RECORDS_PER_SIGNER: u64 = 4096;
/// Bookkeeping makes a tiny record or item cost more than its bytes.
const MIN_ENTRY_SIZE: usize = 1024;
/// The totals are stored whenever one has grown by this fraction of its limit, which a restart can forget.
const TOTAL_WRITE_DIVISOR: u64 = 256;

/// The bytes of one carrier that one node publishes without an origin: about 1,100 bids.
const CARRIER_ALLOWANCE: usize = 4 << 20;

/// Who pays for a batch. Its id determines that, so all nodes agree.
#[derive(Clone, Copy)]
pub(super) enum Owner {
    /// The signer of a record, or the origin of submissions.
    Node(NodeId),
    /// The signer of the only submission, which is complete. No node can derive another such batch from
    /// it, and all that publish it give it one id, so it crosses each link once.
    Carrier(PublicKey),
    /// Nobody, so only a certificate lets a node store it.
    Absent,
}

impl Owner {
    pub fn select(batch: &Batch) -> Self {
        match (batch.origin(), batch.submissions()) {
            (Some(node), _) => Self::Node(node),
            (None, [submission]) if submission.is_complete() => {
                Self::Carrier(submission.header().carrier)
            }
            (None, _) => Self::Absent,
        }
    }
}

/// Returns whether a carrier that would pay for `batch` has signed it for this round.
pub(super) fn has_carrier_signature(context: &Context, batch: &Batch) -> bool {
    let is_signed = |submission: &Submission| {
        let header = submission.header();
        header.round == context.round
            && header.verify(&context.round_committee, submission.signature())
    };
    batch.origin().is_some() || batch.submissions().iter().all(is_signed)
}

/// The records, if `true`, or else the submissions that one node has signed.
type TotalKey = (NodeId, bool);
/// A record in the file of announcements, whose other records have no such start.
type TotalsRecord = ([u32; 2], BTreeMap<TotalKey, u64>);

/// Whose quota an uncertified batch counts against. Nothing that a malicious node makes an honest one store and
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

#[derive(Default)]
pub(super) struct Quotas {
    uncertified_bytes: BTreeMap<Account, usize>,
    total_bytes: BTreeMap<TotalKey, u64>,
    record_counts: BTreeMap<NodeId, u64>,
    carrier_bytes: HashMap<PublicKey, usize>,
    /// Whether an earlier run stored submissions, which `carrier_bytes` lacks and peers have counted.
    has_uncharged_batches: bool,
    charges: HashMap<BatchId, Charge>,
    unknown_batches: BTreeMap<NodeId, Vec<BatchId>>,
}

fn get_cost(batch: &Batch) -> usize {
    (batch.size_without_hints()).max(MIN_ENTRY_SIZE * batch.item_count().max(1))
}

impl Quotas {
    /// Starts with the `stored` batches of earlier runs.
    pub fn new(stored: &[BatchId]) -> Self {
        Self {
            has_uncharged_batches: stored.iter().any(|id| id.kind.is_some()),
            ..Self::default()
        }
    }

    /// Takes the latest totals among the `records` of earlier runs.
    pub fn load_totals(&mut self, records: &[Bytes]) {
        let decode_record = |bytes: &Bytes| decode_versioned::<TotalsRecord>(bytes).ok();
        let mut records = records.iter().rev().filter_map(decode_record);
        if let Some((_, totals)) = records.find(|(prefix, _)| *prefix == [0, 0]) {
            self.total_bytes = totals;
        }
    }

    /// Returns the cost of the stored records, or submissions, of `origin` in this round.
    pub fn get_total(&self, origin: NodeId, is_record: bool) -> u64 {
        self.total_bytes
            .get(&(origin, is_record))
            .copied()
            .unwrap_or(0)
    }

    /// Returns whether `owner` may store batch `id` in this round without a certificate.
    pub fn has_owner_capacity(&self, context: &Context, id: &BatchId, owner: Owner) -> bool {
        let (limits, is_record) = (context.limits(), id.kind.is_none());
        let origin = match owner {
            Owner::Node(origin) => origin,
            // Every node can use the allowance before it hears of the others' batches.
            Owner::Carrier(key) => {
                let limit = context.committee().nodes().len() * CARRIER_ALLOWANCE;
                return context.roster.find_carrier(&key).is_some()
                    && self.get_carrier_total(&key) < limit;
            }
            Owner::Absent => return false,
        };
        let record_count = self.record_counts.get(&origin).copied().unwrap_or(0);
        self.get_total(origin, is_record) < limits.max_origin_bytes
            && (record_count < MAX_RECORDS_PER_SIGNER || !is_record)
    }

    fn get_carrier_total(&self, key: &PublicKey) -> usize {
        self.carrier_bytes.get(key).copied().unwrap_or(0)
    }

    /// Returns whether this node may publish `batch` at its carrier's expense.
    pub fn is_within_allowance(&self, batch: &Batch) -> bool {
        !self.has_uncharged_batches
            && matches!(Owner::select(batch), Owner::Carrier(key)
            if self.get_carrier_total(&key) + get_cost(batch) <= CARRIER_ALLOWANCE)
    }

    /// Counts a `batch` that is being stored, whatever its acknowledgements, against its owner.
    pub fn charge_owner(&mut self, context: &mut Context, batch: &Batch) {
        let (origin, is_record) = match Owner::select(batch) {
            Owner::Node(origin) => (origin, batch.record().is_some()),
            Owner::Carrier(key) if context.roster.find_carrier(&key).is_some() => {
                return *self.carrier_bytes.entry(key).or_default() += get_cost(batch);
            }
            Owner::Carrier(_) | Owner::Absent => return,
        };
        *self.record_counts.entry(origin).or_default() += u64::from(is_record);
        let step = (context.limits().max_origin_bytes / TOTAL_WRITE_DIVISOR).max(1);
        let total = self.total_bytes.entry((origin, is_record)).or_default();
        let step_count = *total / step;
        *total += get_cost(batch) as u64;
        if *total / step > step_count {
            let record: TotalsRecord = ([0, 0], self.total_bytes.clone());
            context.write(Write::Announcements(encode_versioned(&record).into()));
        }
    }

    /// Returns whether `account` may store another batch.
    ///
    /// Nodes can fill their quotas with different batches of an origin, so that none gets a weak
    /// certificate. So once admission has ended, only the origin's total limits the submissions.
    pub fn has_capacity(&self, limits: &Limits, view: &CloseView, account: Account) -> bool {
        let is_record = matches!(account, Account::Records(_));
        let byte_count = self.uncertified_bytes.get(&account).copied().unwrap_or(0);
        byte_count < limits.max_uncertified_bytes || !is_record && view.admission.is_none()
    }

    pub fn charge_batch(&mut self, account: Account, batch: &Batch) {
        self.release(&batch.id());
        let amount = get_cost(batch).max(batch.bytes().len());
        *self.uncertified_bytes.entry(account).or_default() += amount;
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
            *self.uncertified_bytes.entry(account).or_default() -= amount;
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
            max_uncertified_bytes: 100 << 10,
            ..Limits::default()
        };
        let (mut quotas, batch) = (Quotas::default(), create_batch(100));
        let [sent, fetched] =
            [false, true].map(|is_fetched| Account::select(&batch, NodeId(2), is_fetched));
        quotas.charge_batch(fetched, &batch);
        let view = CloseView {
            admission: Some((ItemKind::Bid, std::time::Duration::MAX)),
            ..CloseView::default()
        };
        assert!(!quotas.has_capacity(&limits, &view, fetched));
        assert!(quotas.has_capacity(&limits, &view, sent));
    }
}

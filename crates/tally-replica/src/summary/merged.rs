//! The summaries that a coordinator has of the round's shards.

use std::num::NonZeroU8;
use std::sync::Arc;

use tally_protocol::{ItemKind, ShardIndex};

use super::bids::{MergedBids, get_head_digests, has_elements};
use super::claims::decode_claims;
use super::{AcceptedSet, ReadClaims, ShardSource, Summary};
use crate::AcceptedItems;
use crate::context::Context;

#[derive(Clone, Default)]
struct Slot {
    /// The certified summary, or else a draft of the bids.
    bids: Option<Arc<Summary>>,
    are_bids_certified: bool,
    /// The certified summary.
    claims: Option<Arc<Summary>>,
}

/// Presents all shards as one. Its bids are complete only with a certified summary of every shard, so
/// neither one shard's total nor a draft is ever decrypted.
pub(crate) struct ShardSummaries {
    slots: Vec<Slot>,
    bid_version: usize,
    element_version: usize,
}

impl ShardSummaries {
    pub fn new(shard_count: NonZeroU8) -> Self {
        Self {
            slots: vec![Slot::default(); shard_count.get().into()],
            bid_version: 0,
            element_version: 0,
        }
    }

    /// Takes the uncertified summary of the bids of this firm's replica of `shard`, if it has one.
    pub fn set_draft(&mut self, shard: ShardIndex, summary: Option<Arc<Summary>>) {
        self.replace_bids(shard, summary, false);
    }

    /// Takes a `summary` whose digest a quorum of the committee of `shard` has signed.
    pub fn set_certified(&mut self, shard: ShardIndex, summary: Arc<Summary>) {
        match summary.kind() {
            ItemKind::Bid => self.replace_bids(shard, Some(summary), true),
            ItemKind::Claim => self.slots[usize::from(shard.0)].claims = Some(summary),
        }
    }

    fn replace_bids(&mut self, shard: ShardIndex, bids: Option<Arc<Summary>>, is_certified: bool) {
        let slot = &mut self.slots[usize::from(shard.0)];
        if !slot.are_bids_certified {
            let [old_head, head] =
                [&slot.bids, &bids].map(|summary| summary.as_deref().map(get_head_digests));
            self.bid_version += usize::from(old_head != head);
            self.element_version += usize::from(slot.bids != bids);
            (slot.bids, slot.are_bids_certified) = (bids, is_certified);
        }
    }
}

impl ShardSource for ShardSummaries {
    fn get_bid_version(&self) -> usize {
        self.bid_version
    }

    fn get_element_version(&self) -> Option<usize> {
        let is_whole = |slot: &Slot| slot.bids.as_deref().is_some_and(has_elements);
        (self.slots.iter().all(is_whole)).then_some(self.element_version)
    }

    /// A shard drafts its summary only once its bids have settled.
    fn poll_settled(&self, _: &mut Context) -> bool {
        true
    }

    fn is_complete(&self, kind: ItemKind) -> bool {
        self.slots.iter().all(|slot| match kind {
            ItemKind::Bid => slot.are_bids_certified,
            ItemKind::Claim => slot.claims.is_some(),
        })
    }

    fn has_every_receipt(&self) -> bool {
        true
    }

    fn get_accepted_set(&self) -> Option<Arc<dyn AcceptedSet>> {
        let summaries = self.slots.iter().map(|slot| slot.bids.clone());
        Some(Arc::new(MergedBids(summaries.collect::<Option<_>>()?)))
    }

    fn get_claim_reader(&self) -> Option<ReadClaims> {
        let summaries = self.slots.iter().map(|slot| slot.claims.clone());
        let summaries = summaries.collect::<Option<Vec<_>>>()?;
        Some(Box::new(move |_| Ok(decode_claims(&summaries))))
    }

    fn list_accepted_batches(&self, _: ItemKind) -> Vec<AcceptedItems> {
        Vec::new()
    }
}

//! Gives each ordered item its one verdict.
//!
//! The indices are B-trees. A hash table of all bids would stop every node for 100 ms when it grows,
//! and all of them at the same block.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tally_protocol::{
    CarrierIndex, Claim, ClosedSetBuilder, ItemId, ItemKind, LaneIndex, Outcome, Reason,
};

use super::totals::{Location, Totals};
use super::verify::{VerifiedBatch, VerifiedItem};
use crate::AcceptedItems;

/// The accepted items of one kind.
#[derive(Default)]
pub(crate) struct Accepted {
    /// The index in [`Outcomes::list`] of the item of each carrier on each lane.
    indices: BTreeMap<(CarrierIndex, LaneIndex), u32>,
    pub batches: Vec<AcceptedItems>,
    /// For each of `batches`, the length of [`Outcomes::list`] after it.
    batch_ends: Vec<u32>,
}

impl Accepted {
    pub fn count(&self) -> usize {
        self.indices.len()
    }

    /// Returns the batches with an accepted item of `carrier`, in log order.
    pub fn list_batches(&self, carrier: CarrierIndex) -> impl Iterator<Item = &AcceptedItems> {
        let own = self
            .indices
            .range((carrier, LaneIndex(0))..=(carrier, LaneIndex(u32::MAX)));
        let find_batch =
            |(_, index): (_, &u32)| self.batch_ends.partition_point(|end| end <= index);
        let positions = BTreeSet::from_iter(own.map(find_batch));
        positions
            .into_iter()
            .map(|position| &self.batches[position])
    }
}

#[derive(Default)]
pub(crate) struct Outcomes {
    /// Every outcome, in log order.
    pub(super) list: Vec<Outcome>,
    indices: BTreeMap<ItemId, u32>,
    pub bids: Accepted,
    pub claims: Accepted,
    invalid_counts: HashMap<CarrierIndex, u32>,
}

/// A little above the usual number of bids of a carrier.
const EXPECTED_OUTCOMES_PER_CARRIER: usize = 32;

impl Outcomes {
    /// Makes room for a usual round, so that the list is not copied during the closing burst.
    pub(super) fn reserve(&mut self, carrier_count: usize) {
        self.list
            .reserve(carrier_count * EXPECTED_OUTCOMES_PER_CARRIER);
    }

    /// Returns the position in log order of the outcome of `id`.
    pub fn find(&self, id: &ItemId) -> Option<u32> {
        self.indices.get(id).copied()
    }

    /// Returns the position of the accepted item that the one at `index` is a duplicate of.
    pub fn find_first(&self, index: u32, kind: ItemKind) -> Option<u32> {
        let outcome = &self.list[index as usize];
        let accepted = if kind == ItemKind::Bid {
            &self.bids
        } else {
            &self.claims
        };
        let first = accepted.indices.get(&(outcome.carrier, outcome.lane));
        first
            .filter(|_| outcome.refusal == Some(Reason::Duplicate))
            .copied()
    }

    pub fn refused_count(&self) -> usize {
        self.list.len() - self.bids.count() - self.claims.count()
    }

    /// Returns how many of the carrier's items were refused for another reason than `duplicate`.
    pub fn get_invalid_count(&self, carrier: CarrierIndex) -> u32 {
        self.invalid_counts.get(&carrier).copied().unwrap_or(0)
    }

    pub fn get_sorted_claims(&self) -> Vec<Claim> {
        let mut claims: Vec<_> = self
            .claims
            .indices
            .keys()
            .map(|&(carrier, lane)| Claim { lane, carrier })
            .collect();
        claims.sort_unstable();
        claims
    }

    /// Appends the outcomes of `batch`. An item that has one already gets no second one.
    pub(super) fn execute(
        &mut self,
        batch: VerifiedBatch,
        totals: &Totals,
        closed_set: &mut ClosedSetBuilder,
    ) {
        let is_bid = batch.id.kind == Some(ItemKind::Bid);
        let mut accepted_flags = vec![false; batch.items.len()];
        for (position, item) in batch.items.into_iter().enumerate() {
            let Some(VerifiedItem {
                mut outcome,
                claimed_bid,
            }) = item
            else {
                continue;
            };
            let index = self.list.len() as u32;
            if *self.indices.entry(outcome.id).or_insert(index) != index {
                continue;
            }
            let slot = (outcome.carrier, outcome.lane);
            let get_accepted_bid = || {
                self.bids
                    .indices
                    .get(&slot)
                    .map(|index| self.list[*index as usize].id)
            };
            if claimed_bid.is_some() && claimed_bid != get_accepted_bid() {
                outcome.refusal = Some(Reason::UnknownBid);
            }
            let accepted = if is_bid {
                &mut self.bids
            } else {
                &mut self.claims
            };
            if outcome.refusal.is_some() {
                *self.invalid_counts.entry(outcome.carrier).or_default() += 1;
            } else if *accepted.indices.entry(slot).or_insert(index) != index {
                outcome.refusal = Some(Reason::Duplicate);
            } else {
                accepted_flags[position] = true;
                if is_bid {
                    totals.accept(
                        &outcome,
                        Location {
                            batch: batch.id.clone(),
                            position: position as u32,
                        },
                    );
                    closed_set.add_bid(outcome.lane, &outcome.id);
                }
            }
            self.list.push(outcome);
        }
        if accepted_flags.contains(&true) {
            let accepted = if is_bid {
                &mut self.bids
            } else {
                &mut self.claims
            };
            accepted.batches.push((*batch.id, accepted_flags));
            accepted.batch_ends.push(self.list.len() as u32);
        }
    }
}

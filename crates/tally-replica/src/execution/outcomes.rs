//! Gives each ordered item its one verdict.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use tally_protocol::api::participation::{BidCounts, Participation};
use tally_protocol::{
    CarrierIndex, Digest, ItemId, ItemKind, LaneIndex, LaneResult, Manifest, Outcome, Reason,
};

use super::id_index::IdIndex;
use super::outcome_list::OutcomeList;
use super::totals::{Acceptance, Location, Totals};
use super::verify::{VerifiedBatch, VerifiedItem};
use crate::AcceptedItems;

/// The accepted items of one kind.
#[derive(Default)]
pub(crate) struct Accepted {
    /// By carrier index, its lanes in ascending order, each with its item's index in [`Outcomes::list`].
    indices: Vec<Vec<(LaneIndex, u32)>>,
    count: usize,
    /// By lane index, the number of items.
    lane_counts: Vec<u32>,
    /// The verified batches, by the index of their first accepted item.
    batches: BTreeMap<u32, AcceptedItems>,
}

impl Accepted {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Returns the verified batches with an accepted item, in log order.
    pub fn get_batches(&self) -> Vec<AcceptedItems> {
        self.batches.values().cloned().collect()
    }

    /// Returns the batches with an accepted item of `carrier`, in log order. The list is complete
    /// only if every block with outcomes is verified, and is empty unless there are more than
    /// `known_count` such items.
    pub fn list_batches(
        &self,
        carrier: CarrierIndex,
        known_count: usize,
    ) -> impl Iterator<Item = &AcceptedItems> {
        let own = self.indices.get(carrier.0 as usize);
        let own = own
            .filter(|own| own.len() > known_count)
            .into_iter()
            .flatten();
        let find_batch = |(_, index): &(_, u32)| Some(self.batches.range(..=index).next_back()?.0);
        let keys = BTreeSet::from_iter(own.filter_map(find_batch));
        keys.into_iter().map(|key| &self.batches[key])
    }

    /// Counts the items on the lanes that are not `excluded`, which has a flag for each lane of `manifest`.
    /// Unless a lane with an item is excluded, it reads no item.
    fn count_items(&self, manifest: &Manifest, excluded: &[bool]) -> BidCounts {
        let mut by_lane = self.lane_counts.clone();
        by_lane.resize(manifest.lanes.len(), 0);
        let mut excluded_count = 0;
        for (count, _) in by_lane.iter_mut().zip(excluded).filter(|(_, flag)| **flag) {
            excluded_count += std::mem::take(count);
        }
        let count_own = |lanes: &Vec<(LaneIndex, u32)>| match excluded_count {
            0 => lanes.len() as u32,
            _ => (lanes
                .iter()
                .map(|(lane, _)| u32::from(!excluded[lane.0 as usize])))
            .sum(),
        };
        let mut by_carrier = Vec::from_iter(self.indices.iter().map(count_own));
        by_carrier.resize(manifest.carriers.len(), 0);
        BidCounts {
            by_carrier,
            by_lane,
        }
    }

    fn find(&self, outcome: &Outcome) -> Option<u32> {
        self.find_on_lane(outcome.carrier, outcome.lane)
    }

    /// Returns the position in log order of the accepted item of `carrier` on `lane`.
    pub fn find_on_lane(&self, carrier: CarrierIndex, lane: LaneIndex) -> Option<u32> {
        let lanes = self.indices.get(carrier.0 as usize)?;
        let position = lanes.binary_search_by_key(&lane, |(lane, _)| *lane).ok()?;
        Some(lanes[position].1)
    }

    fn insert(&mut self, outcome: &Outcome, index: u32) {
        let carrier_index = outcome.carrier.0 as usize;
        if carrier_index >= self.indices.len() {
            self.indices.resize(carrier_index + 1, Vec::new());
        }
        let lanes = &mut self.indices[carrier_index];
        let position = lanes.partition_point(|(lane, _)| *lane < outcome.lane);
        lanes.insert(position, (outcome.lane, index));
        self.count += 1;
        let lane_index = outcome.lane.0 as usize;
        if lane_index >= self.lane_counts.len() {
            self.lane_counts.resize(lane_index + 1, 0);
        }
        self.lane_counts[lane_index] += 1;
    }
}

#[derive(Default)]
pub(crate) struct Outcomes {
    /// Every outcome, in log order.
    pub(super) list: OutcomeList,
    indices: IdIndex,
    pub bids: Accepted,
    pub claims: Accepted,
    refused_counts: HashMap<CarrierIndex, u32>,
}

/// What only a node that has verified a block knows about it.
#[derive(Default)]
pub(super) struct VerifiedBlock {
    /// The batches with an accepted item.
    pub batches: Vec<AcceptedItems>,
    /// The digest of each accepted bid's ciphertext.
    pub ciphertexts: Vec<Digest>,
}

impl Outcomes {
    fn get_accepted(&self, kind: ItemKind) -> &Accepted {
        if kind == ItemKind::Bid {
            &self.bids
        } else {
            &self.claims
        }
    }

    fn get_accepted_mut(&mut self, kind: ItemKind) -> &mut Accepted {
        if kind == ItemKind::Bid {
            &mut self.bids
        } else {
            &mut self.claims
        }
    }

    /// Returns the position in log order of the outcome of `id`.
    pub fn find(&self, id: &ItemId) -> Option<u32> {
        self.indices.find(&self.list, id)
    }

    /// Returns the position of the accepted item that the one at `index` is a duplicate of.
    pub fn find_first(&self, index: u32) -> Option<u32> {
        let outcome = &self.list[index as usize];
        // Every claim follows every bid.
        let find_claim = || self.claims.find(outcome).filter(|first| *first < index);
        (outcome.refusal == Some(Reason::Duplicate))
            .then(|| find_claim().or_else(|| self.bids.find(outcome)))?
    }

    pub fn refused_count(&self) -> usize {
        self.list.len() - self.bids.count() - self.claims.count()
    }

    /// Returns how many of the carrier's items were refused.
    pub fn get_refused_count(&self, carrier: CarrierIndex) -> u32 {
        self.refused_counts.get(&carrier).copied().unwrap_or(0)
    }

    /// Counts the accepted bids and, given the `results`, those on cleared lanes that have no claim.
    pub fn count_participation(
        &self,
        manifest: &Manifest,
        results: Option<&[LaneResult]>,
    ) -> Participation {
        let no_lanes = vec![false; manifest.lanes.len()];
        let count_unclaimed = |results: &[LaneResult]| {
            let uncleared = Vec::from_iter(results.iter().map(|lane| lane.clearing_step.is_none()));
            let mut counts = self.bids.count_items(manifest, &uncleared);
            // Every accepted claim is on a cleared lane, and has an accepted bid.
            let claims = self.claims.count_items(manifest, &no_lanes);
            let by_carrier = counts.by_carrier.iter_mut().zip(claims.by_carrier);
            for (count, claim_count) in
                by_carrier.chain(counts.by_lane.iter_mut().zip(claims.by_lane))
            {
                *count = count.saturating_sub(claim_count);
            }
            counts
        };
        Participation {
            accepted: self.bids.count_items(manifest, &no_lanes),
            unclaimed: results.map(count_unclaimed),
        }
    }

    /// Adds `batches`, which hold the accepted items from index `start` on, and returns the index
    /// after their last one. Returns `None` if the list ends before that.
    pub(super) fn index_batches(
        &mut self,
        kind: ItemKind,
        mut start: usize,
        batches: impl Iterator<Item = AcceptedItems>,
    ) -> Option<usize> {
        for batch in batches {
            let mut accepted = (start..self.list.len())
                .filter(|index| self.list[*index].refusal.is_none())
                .peekable();
            let first_index = *accepted.peek()? as u32;
            start = accepted.nth(
                batch
                    .1
                    .iter()
                    .filter(|flag| **flag)
                    .count()
                    .checked_sub(1)?,
            )? + 1;
            self.get_accepted_mut(kind)
                .batches
                .insert(first_index, batch);
        }
        Some(start)
    }

    /// Appends the outcome of an item that has none.
    pub(super) fn push(&mut self, kind: ItemKind, outcome: Outcome) {
        let index = self.list.len() as u32;
        self.list.push(outcome);
        self.indices.insert(&outcome.id, index);
        if outcome.refusal.is_none() {
            self.get_accepted_mut(kind).insert(&outcome, index);
        } else {
            *self.refused_counts.entry(outcome.carrier).or_default() += 1;
        }
    }

    /// Returns the outcome of `item` after the first `index` outcomes, unless it is among them.
    fn decide_item(&self, kind: ItemKind, index: u32, item: VerifiedItem) -> Option<Outcome> {
        let mut outcome = item.outcome;
        let is_earlier = |other: Option<u32>| other.is_some_and(|other| other < index);
        if is_earlier(self.find(&outcome.id)) {
            return None;
        }
        if outcome.refusal.is_none() && is_earlier(self.get_accepted(kind).find(&outcome)) {
            outcome.refusal = Some(Reason::Duplicate);
        }
        Some(outcome)
    }

    /// Appends the outcomes of the next block.
    pub(super) fn execute(
        &mut self,
        kind: ItemKind,
        batches: Vec<VerifiedBatch>,
        totals: &Totals,
    ) -> VerifiedBlock {
        let result = self.apply_block(kind, self.list.len(), batches, totals);
        result.expect("no outcome follows the end of the list").1
    }

    /// Like [`Self::execute`] for a block whose outcomes are already at `range`. Returns `None` if
    /// they differ from those of `batches`.
    pub(super) fn confirm(
        &mut self,
        kind: ItemKind,
        range: Range<usize>,
        batches: Vec<VerifiedBatch>,
        totals: &Totals,
    ) -> Option<VerifiedBlock> {
        let (end, accepted) = self.apply_block(kind, range.start, batches, totals)?;
        (end == range.end).then_some(accepted)
    }

    /// Decides the items of `batches` from index `start` on. It appends the outcomes that are past
    /// the end of the list, and compares the others.
    fn apply_block(
        &mut self,
        kind: ItemKind,
        start: usize,
        batches: Vec<VerifiedBatch>,
        totals: &Totals,
    ) -> Option<(usize, VerifiedBlock)> {
        let (mut index, mut accepted) = (start as u32, VerifiedBlock::default());
        let mut acceptances = Vec::new();
        for batch in batches {
            let (mut flags, mut first_index) = (vec![false; batch.items.len()], None);
            for (position, item) in batch.items.into_iter().enumerate() {
                let Some(outcome) = item.and_then(|item| self.decide_item(kind, index, item))
                else {
                    continue;
                };
                match self.list.get(index as usize) {
                    None => self.push(kind, outcome),
                    Some(recorded) if *recorded == outcome => {}
                    Some(_) => return None,
                }
                if outcome.refusal.is_none() {
                    flags[position] = true;
                    first_index.get_or_insert(index);
                    accepted
                        .ciphertexts
                        .extend(item.and_then(|item| item.ciphertext));
                    if kind == ItemKind::Bid {
                        let location = Location {
                            batch: batch.id.clone(),
                            position: position as u32,
                        };
                        acceptances.push(Acceptance {
                            bid: outcome,
                            index,
                            location,
                        });
                    }
                }
                index += 1;
            }
            if let Some(first_index) = first_index {
                self.get_accepted_mut(kind)
                    .batches
                    .insert(first_index, (*batch.id, flags.clone()));
                accepted.batches.push((*batch.id, flags));
            }
        }
        totals.queue_acceptances(acceptances);
        Some((index as usize, accepted))
    }
}

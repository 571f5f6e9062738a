//! Copies the totals while verification goes on, and loads such a copy.
//!
//! A sum can hold bids that are not accepted yet, and lack some that are. So a snapshot says exactly
//! which bids are in each sum, and loading it checks that against the sum's checksum.

use std::num::Wrapping;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{CarrierIndex, ItemId, LaneIndex, Outcome};

use super::{Checksum, Lane, Location, RestoredBid, Summand, Totals, get_checksum, lock};

/// How the totals account for an accepted bid.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Inclusion {
    /// Not at all, or only speculatively.
    Absent,
    Summed,
    /// It is verified, and [`Totals::reconcile`] will add it.
    Deferred,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LaneSnapshot {
    /// The encoded total, and its checksum.
    sum: Option<(Vec<u8>, u128)>,
    /// The bids in `sum` that are not [`Inclusion::Summed`].
    pub speculative: Vec<(CarrierIndex, ItemId, Location)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TotalsSnapshot {
    /// One entry per outcome, in log order.
    pub(super) inclusions: Vec<Inclusion>,
    pub(super) lanes: Vec<LaneSnapshot>,
}

impl Totals {
    /// Copies the lanes one at a time. Bids that are accepted after the first `outcome_count` outcomes
    /// count as speculative. Returns `None` if such a bid has been reconciled.
    pub fn take_snapshot(&self, outcome_count: usize) -> Option<TotalsSnapshot> {
        self.apply_acceptances(lock(&self.acceptance_guard));
        let (mut inclusions, mut lanes) = (vec![Inclusion::Absent; outcome_count], Vec::new());
        for lane in (0..self.lanes.len() as u32).map(LaneIndex) {
            let (lane, mut speculative) = (self.lock_lane(lane), Vec::new());
            for bid in &lane.restored {
                *inclusions.get_mut(bid.index as usize)? = Inclusion::Summed;
            }
            for (carrier, summand) in &lane.summands {
                match summand
                    .index
                    .and_then(|index| inclusions.get_mut(index as usize))
                {
                    Some(inclusion) => *inclusion = Inclusion::Summed,
                    None => speculative.push((*carrier, summand.id, summand.location.clone())),
                }
            }
            for (index, correction) in &lane.corrections {
                match (inclusions.get_mut(*index as usize), correction.is_applied) {
                    (Some(inclusion), true) => *inclusion = Inclusion::Summed,
                    (Some(inclusion), false) => *inclusion = Inclusion::Deferred,
                    (None, true) => return None,
                    (None, false) => {}
                }
            }
            let sum = lane.sum.clone();
            drop(lane);
            speculative.sort_unstable_by_key(|(carrier, ..)| *carrier);
            lanes.push(LaneSnapshot {
                sum: sum.map(|sum| (sum.total.to_cache_bytes(), sum.checksum.0)),
                speculative,
            });
        }
        Some(TotalsSnapshot { inclusions, lanes })
    }

    fn get_lane_mut(&mut self, index: usize) -> &mut Lane {
        self.lanes[index]
            .get_mut()
            .expect("no job has had the totals")
    }
}

pub(crate) struct SnapshotLoader {
    totals: Totals,
    /// Those of the bids that are not added yet.
    inclusions: Vec<Inclusion>,
    /// For each lane, the checksum of the bids in its sum that are not listed yet.
    unlisted: Vec<Checksum>,
}

impl SnapshotLoader {
    /// Loads the sums of `snapshot` into the empty `totals`.
    pub fn new(mut totals: Totals, snapshot: TotalsSnapshot) -> Option<Self> {
        if snapshot.lanes.len() != totals.lanes.len() {
            return None;
        }
        let mut unlisted = vec![Checksum::default(); totals.lanes.len()];
        for (index, stored) in snapshot.lanes.into_iter().enumerate() {
            if let Some((bytes, checksum)) = stored.sum {
                let mut sum = totals.empty_sum.clone();
                Arc::make_mut(&mut sum.total).add_cache_bytes(&bytes).ok()?;
                (sum.checksum, unlisted[index]) = (Wrapping(checksum), Wrapping(checksum));
                totals.get_lane_mut(index).sum = Some(sum);
            }
            for (carrier, id, location) in stored.speculative {
                unlisted[index] -= get_checksum(&id);
                let summand = Summand {
                    id,
                    location,
                    index: None,
                };
                totals.get_lane_mut(index).summands.insert(carrier, summand);
            }
        }
        Some(Self {
            totals,
            inclusions: snapshot.inclusions,
            unlisted,
        })
    }

    /// Like [`Totals::queue_acceptances`] for a bid that an earlier run verified. Returns `false`, and does nothing,
    /// if the snapshot does not account for it.
    pub fn add_bid(&mut self, bid: &Outcome, index: u32, location: Location) -> bool {
        let lane = self.totals.get_lane_mut(bid.lane.0 as usize);
        let inclusion = self.inclusions.get_mut(index as usize);
        match inclusion.map(|inclusion| std::mem::replace(inclusion, Inclusion::Absent)) {
            None | Some(Inclusion::Absent) => return lane.accept_summand(bid, index, &location),
            Some(Inclusion::Summed) => {
                self.unlisted[bid.lane.0 as usize] -= get_checksum(&bid.id);
                lane.restored.push(RestoredBid {
                    carrier: bid.carrier,
                    index,
                    location,
                });
            }
            Some(Inclusion::Deferred) => _ = lane.corrections.insert(index, location.into()),
        }
        true
    }

    /// Returns `None` unless every sum holds exactly the bids that are listed for it. One with a bid
    /// whose record of verification is lost would get that bid a second time.
    pub fn finish(mut self) -> Option<Totals> {
        for index in 0..self.unlisted.len() {
            let restored = &mut self.totals.get_lane_mut(index).restored;
            restored.sort_unstable_by_key(|bid| bid.carrier);
        }
        let is_exact = !self.inclusions.contains(&Inclusion::Summed)
            && self.unlisted.iter().all(|checksum| checksum.0 == 0);
        is_exact.then_some(self.totals)
    }
}

//! The encrypted lane totals.
//!
//! A verification job adds a bid while its points are still decompressed, before the log has
//! accepted it. No point is then kept or decompressed twice, however far ordering lags. The few
//! wrong guesses (a duplicate that lost a race, a batch that was never ordered) are corrected from
//! disk after the close.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::{EncryptionKey, LaneTotal, VerifiedBids};
use tally_protocol::{CarrierIndex, ItemId, LaneIndex, Outcome};

use crate::{BatchId, BatchSource};

/// Where a bid's bytes are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Location {
    pub batch: Arc<BatchId>,
    pub position: u32,
}

/// A valid bid that is in its lane's sum.
struct Summand {
    id: ItemId,
    location: Location,
    /// The index of its outcome, once the log has accepted it.
    index: Option<u32>,
}

/// An accepted bid that was not added speculatively.
struct Correction {
    index: u32,
    location: Location,
    is_applied: bool,
}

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
struct LaneSnapshot {
    sum: Option<Vec<u8>>,
    /// The bids in `sum` that are not [`Inclusion::Summed`].
    speculative: Vec<(CarrierIndex, ItemId, Location)>,
}

/// Each lane's sum, and exactly which bids are in it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TotalsSnapshot {
    /// One entry per outcome, in log order.
    inclusions: Vec<Inclusion>,
    lanes: Vec<LaneSnapshot>,
}

#[derive(Default)]
struct Lane {
    sum: Option<LaneTotal>,
    summands: HashMap<CarrierIndex, Summand>,
    corrections: Vec<Correction>,
}

impl Lane {
    /// Marks `bid` as accepted if it was added speculatively, and returns whether it was.
    fn accept_summand(&mut self, bid: &Outcome, index: u32, location: &Location) -> bool {
        let summand = self.summands.get_mut(&bid.carrier);
        let Some(summand) = summand.filter(|summand| summand.id == bid.id) else {
            return false;
        };
        (summand.location, summand.index) = (location.clone(), Some(index));
        true
    }
}

pub(crate) struct Totals {
    empty_sum: LaneTotal,
    lanes: Vec<Mutex<Lane>>,
}

impl Totals {
    pub(super) fn new(key: &EncryptionKey, lane_count: usize) -> Self {
        Self {
            empty_sum: LaneTotal::with_backend(key.layout(), key.get_backend()),
            lanes: (0..lane_count).map(|_| Mutex::default()).collect(),
        }
    }

    fn lock_lane(&self, lane: LaneIndex) -> MutexGuard<'_, Lane> {
        self.lanes[lane.0 as usize]
            .lock()
            .expect("a panic in a job stops the node")
    }

    /// Returns whether this very bid has been verified before, in any batch.
    pub(super) fn is_verified(&self, bid: &Outcome) -> bool {
        self.lock_lane(bid.lane)
            .summands
            .get(&bid.carrier)
            .is_some_and(|summand| summand.id == bid.id)
    }

    /// Adds a valid bid, unless the sum already has one of that carrier.
    pub(super) fn add_speculatively(
        &self,
        bid: &Outcome,
        location: Location,
        verified: &VerifiedBids,
        index: usize,
    ) {
        let Lane { sum, summands, .. } = &mut *self.lock_lane(bid.lane);
        if let Entry::Vacant(entry) = summands.entry(bid.carrier) {
            entry.insert(Summand {
                id: bid.id,
                location,
                index: None,
            });
            sum.get_or_insert_with(|| self.empty_sum.clone())
                .add_verified(verified, index);
        }
    }

    /// Notes that the outcome at `index` accepts `bid`, which an ordered batch holds at `location`.
    /// A second call for the same outcome has no effect.
    pub(super) fn accept(&self, bid: &Outcome, index: u32, location: Location) {
        let lane = &mut *self.lock_lane(bid.lane);
        if lane
            .corrections
            .iter()
            .all(|correction| correction.index != index)
            && !lane.accept_summand(bid, index, &location)
        {
            lane.corrections.push(Correction {
                index,
                location,
                is_applied: false,
            });
        }
    }

    /// Copies the lanes one at a time, while verification goes on. Bids that are accepted after the first
    /// `outcome_count` outcomes count as speculative. Returns `None` if such a bid has been reconciled.
    pub(super) fn take_snapshot(&self, outcome_count: usize) -> Option<TotalsSnapshot> {
        let (mut inclusions, mut lanes) = (vec![Inclusion::Absent; outcome_count], Vec::new());
        for lane in (0..self.lanes.len() as u32).map(LaneIndex) {
            let (lane, mut speculative) = (self.lock_lane(lane), Vec::new());
            for (carrier, summand) in &lane.summands {
                match summand
                    .index
                    .and_then(|index| inclusions.get_mut(index as usize))
                {
                    Some(inclusion) => *inclusion = Inclusion::Summed,
                    None => speculative.push((*carrier, summand.id, summand.location.clone())),
                }
            }
            for correction in &lane.corrections {
                match (
                    inclusions.get_mut(correction.index as usize),
                    correction.is_applied,
                ) {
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
                sum: sum.as_ref().map(LaneTotal::to_cache_bytes),
                speculative,
            });
        }
        Some(TotalsSnapshot { inclusions, lanes })
    }

    /// Loads the sums into empty totals. The caller passes each returned inclusion to [`Self::restore_bid`].
    pub(super) fn load_snapshot(&self, snapshot: TotalsSnapshot) -> Option<Vec<Inclusion>> {
        if snapshot.lanes.len() != self.lanes.len() {
            return None;
        }
        for (stored, index) in snapshot.lanes.into_iter().zip(0..) {
            let lane = &mut *self.lock_lane(LaneIndex(index));
            if let Some(bytes) = stored.sum {
                lane.sum
                    .insert(self.empty_sum.clone())
                    .add_cache_bytes(&bytes)
                    .ok()?;
            }
            for (carrier, id, location) in stored.speculative {
                lane.summands.insert(
                    carrier,
                    Summand {
                        id,
                        location,
                        index: None,
                    },
                );
            }
        }
        Some(snapshot.inclusions)
    }

    /// Like [`Self::accept`] for a bid that an earlier run verified. Returns `false`, and does nothing,
    /// if the snapshot does not account for it.
    pub(super) fn restore_bid(
        &self,
        bid: &Outcome,
        index: u32,
        location: Location,
        inclusion: Inclusion,
    ) -> bool {
        let lane = &mut *self.lock_lane(bid.lane);
        match (inclusion, lane.summands.entry(bid.carrier)) {
            (Inclusion::Absent, _) => return lane.accept_summand(bid, index, &location),
            (Inclusion::Summed, Entry::Vacant(entry)) => {
                entry.insert(Summand {
                    id: bid.id,
                    location,
                    index: Some(index),
                });
            }
            _ => lane.corrections.push(Correction {
                index,
                location,
                is_applied: inclusion == Inclusion::Summed,
            }),
        }
        true
    }

    /// Returns the sum of exactly the bids that `lane` has accepted so far. On an unreadable batch
    /// it returns that batch's id, and can be called again after a repair.
    pub fn reconcile(&self, lane: LaneIndex, source: &dyn BatchSource) -> Result<Vec<u8>, BatchId> {
        let read_bid = |location: &Location| {
            let batch = source.read_batch(&location.batch)?;
            batch
                .items()
                .nth(location.position as usize)
                .map(|(_, item)| item.bytes.clone())
        };
        let Lane {
            sum,
            summands,
            corrections,
        } = &mut *self.lock_lane(lane);
        let sum = sum.get_or_insert_with(|| self.empty_sum.clone());
        let rejected: Vec<_> = summands
            .extract_if(|_, summand| summand.index.is_none())
            .collect();
        let subtract = |(_, summand): &(_, Summand)| {
            read_bid(&summand.location).is_some_and(|bid| sum.subtract_encoded(&bid).is_ok())
        };
        if !rejected.iter().all(subtract) {
            // No peer need have a batch that was never ordered, so start from zero instead.
            *sum = self.empty_sum.clone();
            corrections
                .iter_mut()
                .for_each(|correction| correction.is_applied = false);
            corrections.extend(summands.drain().filter_map(|(_, summand)| {
                Some(Correction {
                    index: summand.index?,
                    location: summand.location,
                    is_applied: false,
                })
            }));
            corrections.sort_by_key(|correction| correction.index);
        }
        for correction in corrections
            .iter_mut()
            .filter(|correction| !correction.is_applied)
        {
            read_bid(&correction.location)
                .and_then(|bid| sum.add_encoded(&bid).ok())
                .ok_or(*correction.location.batch)?;
            correction.is_applied = true;
        }
        Ok(sum.to_bytes())
    }
}

//! The encrypted lane totals.
//!
//! A verification job adds a bid while its points are still decompressed, before the log has
//! accepted it. No point is then kept or decompressed twice, however far ordering lags. The few
//! wrong guesses (a duplicate that lost a race, a batch that was never ordered) are corrected from
//! disk after the close.
//!
//! Shares of a wrong total could reveal a bid, so the bookkeeping is checked: each sum carries a
//! checksum of the bids in it, which must equal that of the lane's accepted outcomes.
//!
//! Only workers lock a lane. They have a low priority, so the replica could wait long for such a lock.

mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::num::Wrapping;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_crypto::bid::{EncryptionKey, LaneTotal, VerifiedBids};
use tally_protocol::{CarrierIndex, ItemId, LaneIndex, Outcome};

pub(super) use self::snapshot::{SnapshotLoader, TotalsSnapshot};
use crate::{BatchId, BatchSource};

/// Why a lane has no total.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum TotalError {
    /// This batch has to be fetched again.
    Unreadable(BatchId),
    /// The sum holds other bids than the lane has accepted.
    Mismatch(LaneIndex),
}

/// The sum of some bids' ids. Like a total, it does not depend on their order.
type Checksum = Wrapping<u128>;

fn get_checksum(id: &ItemId) -> Checksum {
    Wrapping(u128::from_le_bytes(id.0.as_chunks().0[0]))
}

/// A sum of ciphertexts. Whatever changes `total` changes `checksum` by the same bid.
#[derive(Clone)]
struct Sum {
    /// A draft of the shares keeps the total as it was.
    total: Arc<LaneTotal>,
    checksum: Checksum,
}

impl Sum {
    fn add_verified(&mut self, id: &ItemId, verified: &VerifiedBids, indices: Range<usize>) {
        let total = Arc::make_mut(&mut self.total);
        indices.for_each(|index| total.add_verified(verified, index));
        self.checksum += get_checksum(id);
    }

    fn add_stored(&mut self, location: &Location, source: &dyn BatchSource) -> Option<()> {
        let (id, bytes) = location.read_bid(source)?;
        Arc::make_mut(&mut self.total).add_encoded(&bytes).ok()?;
        self.checksum += get_checksum(&id);
        Some(())
    }

    fn subtract_stored(&mut self, location: &Location, source: &dyn BatchSource) -> Option<()> {
        let (id, bytes) = location.read_bid(source)?;
        Arc::make_mut(&mut self.total)
            .subtract_encoded(&bytes)
            .ok()?;
        self.checksum -= get_checksum(&id);
        Some(())
    }
}

/// Where a bid's bytes are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Location {
    pub batch: Arc<BatchId>,
    pub position: u32,
}

impl Location {
    fn read_bid(&self, source: &dyn BatchSource) -> Option<(ItemId, Bytes)> {
        let batch = source.read_batch(&self.batch)?;
        let (id, item) = batch.items().nth(self.position as usize)?;
        Some((id, item.bytes.clone()))
    }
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
    location: Location,
    is_applied: bool,
}

impl From<Location> for Correction {
    fn from(location: Location) -> Self {
        Self {
            location,
            is_applied: false,
        }
    }
}

/// The outcome at `index` accepts `bid`, which an ordered batch holds at `location`.
pub(super) struct Acceptance {
    pub bid: Outcome,
    pub index: u32,
    pub location: Location,
}

/// An accepted bid that a snapshot's sum holds. It is a quarter of the size of a [`Summand`] in its
/// table, and a start creates one for nearly every bid of the round.
struct RestoredBid {
    carrier: CarrierIndex,
    index: u32,
    location: Location,
}

#[derive(Default)]
struct Lane {
    sum: Option<Sum>,
    summands: HashMap<CarrierIndex, Summand>,
    /// Sorted by carrier.
    restored: Vec<RestoredBid>,
    /// By the index of the outcome.
    corrections: BTreeMap<u32, Correction>,
}

impl Lane {
    fn has_restored_bid(&self, carrier: CarrierIndex) -> bool {
        (self
            .restored
            .binary_search_by_key(&carrier, |bid| bid.carrier))
        .is_ok()
    }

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
    empty_sum: Sum,
    lanes: Vec<Mutex<Lane>>,
    /// For each lane, the checksum of its accepted outcomes.
    expected_checksums: Mutex<Vec<Checksum>>,
    /// One element for each block that `lanes` do not reflect yet.
    acceptances: Mutex<Vec<Vec<Acceptance>>>,
    /// Locked while acceptances are in neither `acceptances` nor `lanes`.
    acceptance_guard: Mutex<()>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in a job stops the node")
}

impl Totals {
    pub(super) fn new(key: &EncryptionKey, lane_count: usize) -> Self {
        Self {
            empty_sum: Sum {
                total: LaneTotal::with_backend(key.layout(), key.get_backend()).into(),
                checksum: Checksum::default(),
            },
            lanes: (0..lane_count).map(|_| Mutex::default()).collect(),
            expected_checksums: Mutex::new(vec![Checksum::default(); lane_count]),
            acceptances: Mutex::default(),
            acceptance_guard: Mutex::default(),
        }
    }

    pub(super) fn lane_count(&self) -> usize {
        self.lanes.len()
    }

    fn lock_lane(&self, lane: LaneIndex) -> MutexGuard<'_, Lane> {
        lock(&self.lanes[lane.0 as usize])
    }

    /// Returns whether this very bid has been verified before, in any batch.
    pub(super) fn is_verified(&self, bid: &Outcome) -> bool {
        self.lock_lane(bid.lane)
            .summands
            .get(&bid.carrier)
            .is_some_and(|summand| summand.id == bid.id)
    }

    /// Adds a valid bid, whose units are at `indices`, unless the sum already has one of that carrier.
    pub(super) fn add_speculatively(
        &self,
        bid: &Outcome,
        location: Location,
        verified: &VerifiedBids,
        indices: Range<usize>,
    ) {
        let lane = &mut *self.lock_lane(bid.lane);
        if lane.has_restored_bid(bid.carrier) {
            return;
        }
        let Lane { sum, summands, .. } = lane;
        if let Entry::Vacant(entry) = summands.entry(bid.carrier) {
            entry.insert(Summand {
                id: bid.id,
                location,
                index: None,
            });
            sum.get_or_insert_with(|| self.empty_sum.clone())
                .add_verified(&bid.id, verified, indices);
        }
    }

    /// Notes the outcomes of bids. It is called once for each, whether or not its bid is verified.
    pub(super) fn expect_bids<'a>(&self, bids: impl IntoIterator<Item = &'a Outcome>) {
        let mut checksums = lock(&self.expected_checksums);
        for bid in bids.into_iter().filter(|bid| bid.refusal.is_none()) {
            checksums[bid.lane.0 as usize] += get_checksum(&bid.id);
        }
    }

    /// Notes the accepted bids of a verified block. A repeated one has no effect.
    pub(super) fn queue_acceptances(&self, acceptances: Vec<Acceptance>) {
        if !acceptances.is_empty() {
            lock(&self.acceptances).push(acceptances);
        }
    }

    /// Applies the queued acceptances, unless another worker is doing so.
    pub(super) fn try_apply_acceptances(&self) {
        if let Ok(guard) = self.acceptance_guard.try_lock() {
            self.apply_acceptances(guard);
        }
    }

    /// When this returns, the lanes reflect every acceptance that was queued before the call.
    fn apply_acceptances(&self, _guard: MutexGuard<'_, ()>) {
        let blocks = std::mem::take(&mut *lock(&self.acceptances));
        for Acceptance {
            bid,
            index,
            location,
        } in blocks.into_iter().flatten()
        {
            let lane = &mut *self.lock_lane(bid.lane);
            if !lane.has_restored_bid(bid.carrier)
                && !lane.corrections.contains_key(&index)
                && !lane.accept_summand(&bid, index, &location)
            {
                lane.corrections.insert(index, location.into());
            }
        }
    }

    /// Returns the sum of exactly the bids that `lane` has accepted so far. After an unreadable batch is
    /// repaired, it can be called again.
    pub fn reconcile(
        &self,
        lane: LaneIndex,
        source: &dyn BatchSource,
    ) -> Result<Arc<LaneTotal>, TotalError> {
        self.apply_acceptances(lock(&self.acceptance_guard));
        let Lane {
            sum,
            summands,
            restored,
            corrections,
        } = &mut *self.lock_lane(lane);
        let sum = sum.get_or_insert_with(|| self.empty_sum.clone());
        let rejected: Vec<_> = summands
            .extract_if(|_, summand| summand.index.is_none())
            .collect();
        let subtract =
            |(_, summand): &(_, Summand)| sum.subtract_stored(&summand.location, source).is_some();
        if !rejected.iter().all(subtract) {
            // No peer need have a batch that was never ordered, so start from zero instead.
            *sum = self.empty_sum.clone();
            corrections
                .values_mut()
                .for_each(|correction| correction.is_applied = false);
            let summed = summands
                .drain()
                .filter_map(|(_, bid)| Some((bid.index?, bid.location)));
            let restored = restored.drain(..).map(|bid| (bid.index, bid.location));
            corrections.extend(
                summed
                    .chain(restored)
                    .map(|(index, location)| (index, location.into())),
            );
        }
        for correction in corrections
            .values_mut()
            .filter(|correction| !correction.is_applied)
        {
            sum.add_stored(&correction.location, source)
                .ok_or(TotalError::Unreadable(*correction.location.batch))?;
            correction.is_applied = true;
        }
        if sum.checksum != lock(&self.expected_checksums)[lane.0 as usize] {
            return Err(TotalError::Mismatch(lane));
        }
        Ok(sum.total.clone())
    }
}

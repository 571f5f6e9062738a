//! The bids that a full archive counts.

use tally_protocol::{CarrierIndex, ItemId, LaneIndex};

/// A bid of the closed set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CountedBid {
    /// Its carrier.
    pub carrier: CarrierIndex,
    /// Its lane.
    pub lane: LaneIndex,
    /// The id on its receipt.
    pub id: ItemId,
}

/// The bids of the closed set, including those on withheld lanes.
#[derive(Clone, Debug, Default)]
pub struct CountedBids {
    /// The bids of each lane, in ascending order of carrier.
    pub(crate) lanes: Vec<Vec<(CarrierIndex, ItemId)>>,
}

impl CountedBids {
    /// The number of bids.
    pub fn len(&self) -> usize {
        self.lanes.iter().map(Vec::len).sum()
    }

    /// Whether there is no bid.
    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(Vec::is_empty)
    }

    /// Iterates by lane, then by carrier.
    pub fn iter(&self) -> impl Iterator<Item = CountedBid> {
        (0..)
            .map(LaneIndex)
            .zip(&self.lanes)
            .flat_map(|(lane, bids)| {
                bids.iter()
                    .map(move |&(carrier, id)| CountedBid { carrier, lane, id })
            })
    }

    /// Returns the id of the bid of `carrier` on `lane`.
    pub fn find_bid(&self, carrier: CarrierIndex, lane: LaneIndex) -> Option<ItemId> {
        let bids = self.lanes.get(lane.0 as usize)?;
        Some(bids[bids.binary_search_by_key(&carrier, |bid| bid.0).ok()?].1)
    }
}

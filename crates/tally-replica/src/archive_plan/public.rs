//! The layout of a round's public archive, which has each lane's ciphertexts in place of submissions.
//!
//! The batches hold the bids in log order. One pass over them finds where each ciphertext is, and the
//! archive is then read from those offsets, so it takes no further disk space.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tally_protocol::archive::Entry;
use tally_protocol::encoding::hash;
use tally_protocol::{
    Certificate, Checkpoint, ClosedSet, ClosedSetBuilder, Digest, ItemId, LaneIndex, ShardIndex,
    VerifiedRound,
};

use super::{AcceptedItems, ArchivePiece, ArchivePlan, read_batch};
use crate::{BatchId, BatchRange, BatchSource};

/// The number of ciphertexts in one entry, which is about 300 kB.
const RUN_LENGTH: usize = 128;

/// Where a ciphertext starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    /// An index in [`ArchivePlan::bids`].
    batch_index: u32,
    offset: u32,
}

/// The accepted bids of one batch, in a fiftieth of its size.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LocatedBids {
    /// That of all their carriers.
    shard: ShardIndex,
    /// Each bid's lane and id, the digest of its ciphertexts, and their offset in the batch.
    bids: Vec<(LaneIndex, ItemId, Digest, u32)>,
}

impl LocatedBids {
    /// Reads one of [`ArchivePlan::bids`].
    pub fn read(
        round: &VerifiedRound,
        (id, flags): &AcceptedItems,
        source: &dyn BatchSource,
    ) -> io::Result<Self> {
        let batch = read_batch(id, source)?;
        let accepted = (batch.locate_items().zip(flags))
            .filter_map(|(bid, is_accepted)| is_accepted.then_some(bid));
        let bids = Vec::from_iter(accepted);
        let carriers = (batch.submissions().iter())
            .flat_map(|each| each.items().map(|_| &each.header().carrier));
        let carrier = carriers.zip(flags).find(|(_, is_accepted)| **is_accepted);
        let digests = round.hash_ciphertexts(bids.iter().map(|(_, item, _)| &item.bytes[..]));
        let bids = (bids.into_iter().zip(digests))
            .map(|((id, item, offset), digest)| (item.lane, id, digest, offset as u32));
        Ok(Self {
            shard: carrier
                .map_or_else(ShardIndex::default, |(key, _)| round.get_carrier_shard(key)),
            bids: bids.collect(),
        })
    }
}

/// Sorts the ciphertexts of a plan's accepted bids.
pub struct CiphertextIndexer {
    round: Arc<VerifiedRound>,
    plan: Arc<ArchivePlan>,
    ids: ClosedSetBuilder,
    lanes: Vec<Vec<(Digest, Location)>>,
}

fn create_mismatch_error() -> io::Error {
    io::Error::other("the located bids are not those that the result certifies")
}

impl CiphertextIndexer {
    /// Starts on `plan`, which has the result of `round`.
    pub fn new(round: Arc<VerifiedRound>, plan: Arc<ArchivePlan>) -> Self {
        let lane_count = round.manifest().lanes.len();
        Self {
            round,
            plan,
            ids: ClosedSetBuilder::new(lane_count),
            lanes: vec![Vec::new(); lane_count],
        }
    }

    /// Adds the batch at `batch_index` of [`ArchivePlan::bids`]. Those of one shard must be added in order.
    pub fn add_batch(&mut self, batch_index: usize, located: LocatedBids) -> io::Result<()> {
        if located.shard.0 >= self.round.shard_count().get() {
            return Err(create_mismatch_error());
        }
        self.ids.select_shard(located.shard);
        for (lane, id, digest, offset) in located.bids {
            let location = Location {
                batch_index: batch_index as u32,
                offset,
            };
            let bids = self.lanes.get_mut(lane.0 as usize);
            bids.ok_or_else(create_mismatch_error)?
                .push((digest, location));
            self.ids.add_bid(lane, &id);
        }
        Ok(())
    }

    /// Returns the public archive's pieces in order. It fails unless the added bids are the result's.
    pub fn list_pieces(
        self,
        checkpoint: Option<&Certificate<Checkpoint>>,
    ) -> io::Result<Vec<ArchivePiece>> {
        let id_digests = self.ids.list_id_digests(&self.round);
        let list_digests = |bids: &Vec<(Digest, _)>| Vec::from_iter(bids.iter().map(|bid| bid.0));
        let sets = (id_digests.par_iter().copied()).zip(self.lanes.par_iter().map(list_digests));
        let certified = self.plan.result.iter().flat_map(|result| &result.lanes);
        if !(certified.map(|lane| lane.bids))
            .eq(ClosedSet::from_ciphertexts(&self.round, sets).lanes)
        {
            return Err(create_mismatch_error());
        }
        let batches: Arc<[BatchId]> = self.plan.bids.iter().map(|(id, _)| *id).collect();
        let mut pieces = vec![Entry::IdDigests(id_digests).into()];
        for (lane, mut bids) in (0..).map(LaneIndex).zip(self.lanes) {
            bids.sort_unstable();
            let run_length =
                RUN_LENGTH / usize::from(self.round.manifest().get_max_units(lane).get());
            pieces.extend(bids.chunks(run_length).map(|run| {
                let (digests, locations): (Vec<_>, _) = run.iter().copied().unzip();
                ArchivePiece::Ciphertexts(CiphertextRun {
                    round: self.round.clone(),
                    batches: batches.clone(),
                    lane,
                    locations,
                    checksum: compute_checksum(&digests),
                })
            }));
        }
        let declarations = self.plan.declarations.iter();
        let totals = (declarations.flat_map(|declarations| declarations.list_totals(&self.round)))
            .map(|totals| Entry::DeclaredTotals(totals).into());
        Ok((self.plan).arrange_pieces(pieces.into_iter(), totals, checkpoint))
    }
}

fn compute_checksum(digests: &[Digest]) -> Digest {
    hash("tally v3 ciphertext run", digests)
}

/// Consecutive ciphertexts of a lane's sorted list.
#[derive(Clone, Debug)]
pub struct CiphertextRun {
    round: Arc<VerifiedRound>,
    batches: Arc<[BatchId]>,
    lane: LaneIndex,
    locations: Vec<Location>,
    checksum: Digest,
}

impl CiphertextRun {
    /// Returns the size in bytes of the run's frame.
    pub fn get_frame_size(&self) -> usize {
        let header = Entry::Ciphertexts(self.lane, Vec::new()).to_frame();
        header.len() + self.locations.len() * self.round.get_ciphertexts_size(self.lane)
    }

    /// The bytes from the first unit's ciphertext to the end of the last unit's.
    fn get_range_size(&self) -> usize {
        let layout = self.round.layout();
        let unit_count = usize::from(self.round.manifest().get_max_units(self.lane).get());
        (unit_count - 1) * layout.bid_size() + layout.ciphertext_size()
    }

    /// Returns where the ciphertexts are.
    pub fn list_ranges(&self) -> Vec<BatchRange> {
        let size = self.get_range_size();
        Vec::from_iter(self.locations.iter().map(|location| {
            let start = location.offset as usize;
            (
                self.batches[location.batch_index as usize],
                start..start + size,
            )
        }))
    }

    /// Returns the run's frame, given the concatenated content of [`Self::list_ranges`]. After an error,
    /// read those batches whole, which starts the repair of a damaged one.
    pub fn encode_frame(&self, bids: &[u8]) -> io::Result<Vec<u8>> {
        let bids = bids.chunks_exact(self.get_range_size());
        let bytes = Vec::from_iter(bids.map(|bid| self.round.extract_ciphertexts(bid))).concat();
        if compute_checksum(&self.round.hash_ciphertext_run(self.lane, &bytes)) != self.checksum {
            let message = format!("a ciphertext of lane {} was misread", self.lane);
            return Err(io::Error::other(message));
        }
        Ok(Entry::Ciphertexts(self.lane, bytes).to_frame())
    }
}

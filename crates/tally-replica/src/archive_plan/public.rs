//! The layout of a round's public archive, which has each lane's ciphertexts in place of submissions.
//!
//! The batches hold the bids in log order. One pass over them finds where each ciphertext is, and the
//! archive is then read from those offsets, so it takes no further disk space.

use std::io;
use std::sync::Arc;

use tally_protocol::archive::Entry;
use tally_protocol::encoding::hash;
use tally_protocol::{
    Certificate, Checkpoint, ClosedSetBuilder, Digest, LaneIndex, Ranking, VerifiedRound,
};

use super::{ArchivePiece, ArchivePlan, read_batch};
use crate::{BatchId, BatchSource};

/// The number of ciphertexts in one entry, which is about 300 kB.
const RUN_LENGTH: usize = 128;
/// The number of bytes after which [`CiphertextIndexer::read_batches`] returns.
const READ_SIZE: usize = 16 << 20;

/// Where a ciphertext starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    /// An index in [`ArchivePlan::bids`].
    batch_index: u32,
    offset: u32,
}

/// Finds the ciphertexts of a plan's accepted bids.
pub struct CiphertextIndexer {
    round: Arc<VerifiedRound>,
    plan: Arc<ArchivePlan>,
    next_batch_index: usize,
    ids: ClosedSetBuilder,
    lanes: Vec<Vec<(Digest, Location)>>,
}

impl CiphertextIndexer {
    /// Starts on `plan`, which has the result of `round`.
    pub fn new(round: Arc<VerifiedRound>, plan: Arc<ArchivePlan>) -> Self {
        let lane_count = round.manifest().lanes.len();
        Self {
            round,
            plan,
            next_batch_index: 0,
            ids: ClosedSetBuilder::new(lane_count),
            lanes: vec![Vec::new(); lane_count],
        }
    }

    /// Whether every batch has been read.
    pub fn is_complete(&self) -> bool {
        self.next_batch_index == self.plan.bids.len()
    }

    /// Reads the next few batches.
    pub fn read_batches(&mut self, source: &dyn BatchSource) -> io::Result<()> {
        let mut size = 0;
        while size < READ_SIZE
            && let Some((id, flags)) = self.plan.bids.get(self.next_batch_index)
        {
            let batch = read_batch(id, source)?;
            let accepted = (batch.locate_items().zip(flags))
                .filter_map(|(bid, is_accepted)| is_accepted.then_some(bid));
            let bids = Vec::from_iter(accepted);
            // Every accepted item of a batch is of one shard.
            let carriers = (batch.submissions().iter())
                .flat_map(|each| each.items().map(|_| &each.header().carrier));
            if let Some((key, _)) = carriers.zip(flags).find(|(_, is_accepted)| **is_accepted) {
                self.ids.select_shard(self.round.get_carrier_shard(key));
            }
            let digests =
                (self.round).hash_ciphertexts(bids.iter().map(|(_, item, _)| &item.bytes[..]));
            for ((id, item, offset), digest) in bids.into_iter().zip(digests) {
                let location = Location {
                    batch_index: self.next_batch_index as u32,
                    offset: offset as u32,
                };
                self.ids.add_bid(item.lane, &id);
                self.lanes[item.lane.0 as usize].push((digest, location));
            }
            size += batch.bytes().len();
            self.next_batch_index += 1;
        }
        Ok(())
    }

    /// Returns the public archive's pieces in order, once [`Self::is_complete`].
    pub fn list_pieces(self, checkpoint: Option<&Certificate<Checkpoint>>) -> Vec<ArchivePiece> {
        let batches: Arc<[BatchId]> = self.plan.bids.iter().map(|(id, _)| *id).collect();
        let mut pieces = vec![Entry::IdDigests(self.ids.list_id_digests(&self.round)).into()];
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
        let totals = self.plan.declarations.iter().map(|(_, declarations)| {
            Entry::DeclaredTotals(Ranking::new(&self.round, declarations).list_totals()).into()
        });
        self.plan
            .arrange_pieces(pieces.into_iter(), totals, checkpoint)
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

    pub(crate) fn read_entry(&self, source: &dyn BatchSource) -> io::Result<Entry> {
        let layout = self.round.layout();
        let unit_count = usize::from(self.round.manifest().get_max_units(self.lane).get());
        // It reaches from the first unit's ciphertext to the end of the last unit's.
        let size = (unit_count - 1) * layout.bid_size() + layout.ciphertext_size();
        let get_id = |location: &Location| &self.batches[location.batch_index as usize];
        let ranges = Vec::from_iter(self.locations.iter().map(|location| {
            let start = location.offset as usize;
            (*get_id(location), start..start + size)
        }));
        let bids = source.read_ranges(&ranges).unwrap_or_default();
        let ciphertexts = (bids.chunks_exact(size)).map(|bid| self.round.extract_ciphertexts(bid));
        let bytes = Vec::from_iter(ciphertexts).concat();
        if compute_checksum(&self.round.hash_ciphertext_run(self.lane, &bytes)) != self.checksum {
            // Reading a damaged batch whole starts its repair.
            for location in &self.locations {
                read_batch(get_id(location), source)?;
            }
            let message = format!("a ciphertext of lane {} was misread", self.lane);
            return Err(io::Error::other(message));
        }
        Ok(Entry::Ciphertexts(self.lane, bytes))
    }
}

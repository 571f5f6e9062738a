//! The bids: their proofs, the closed set and the re-added totals (section 4).

use std::io::Read;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rayon::ThreadPool;
use tally_crypto::PointBatch;
use tally_crypto::bid::{LaneTotal, verify_bids};
use tally_crypto::threshold::EncodedTotal;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::{ClosedSet, ClosedSetBuilder, Digest, ItemKind, LaneIndex, VerifiedRound};

use crate::declarations::{FoldedBid, FoldedBids, fold_batch};
use crate::pipeline::run_pipeline;
use crate::reader::EntryReader;
use crate::submissions::{ShardOrder, authenticate_batch, read_batch, report_item};
use crate::{AuditError, CountedBid, CountedBids, Finding};

/// The encrypted total of each lane, allocated at its first bid. Addition commutes, so threads add
/// in any order.
pub(crate) struct Totals(Vec<Mutex<Option<LaneTotal>>>);

impl Totals {
    pub(crate) fn new(lane_count: usize) -> Self {
        Self((0..lane_count).map(|_| Mutex::default()).collect())
    }

    pub(crate) fn lock_lane(&self, lane: LaneIndex) -> MutexGuard<'_, Option<LaneTotal>> {
        self.0[lane.0 as usize]
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the shares and the result are checked against.
pub(crate) struct SummedSet {
    pub(crate) closed_set: ClosedSet,
    pub(crate) totals: Totals,
}

impl SummedSet {
    /// Returns the totals of the chunk at `index`, and their elements.
    pub(crate) fn get_totals(
        &self,
        round: &VerifiedRound,
        index: usize,
    ) -> (Vec<EncodedTotal>, PointBatch) {
        let backend = round.encryption_key().get_backend();
        let (mut totals, mut elements) = (Vec::new(), backend.create_identities(0));
        for &lane in &self.closed_set.chunks[index] {
            let mut total = self.totals.lock_lane(lane);
            let total = total.get_or_insert_with(|| LaneTotal::new(round.layout()));
            totals.push(self.closed_set.encode_total(round.manifest(), lane, total));
            elements.append(&total.get_elements());
        }
        (totals, elements)
    }
}

/// Takes, checks and adds every bid.
pub(crate) fn check_bids(
    pool: &ThreadPool,
    round: &VerifiedRound,
    reader: &mut EntryReader<impl Read>,
) -> Result<(SummedSet, CountedBids, FoldedBids), AuditError> {
    let lane_count = round.manifest().lanes.len();
    let totals = Totals::new(lane_count);
    let mut builder = ClosedSetBuilder::new(lane_count);
    let mut lanes = vec![Vec::new(); lane_count];
    let clearing_steps = reader.take_clearing_steps()?;
    let (mut folded_bids, mut order) = (Vec::new(), ShardOrder::default());
    run_pipeline(
        pool,
        || read_batch(reader, ItemKind::Bid),
        |batch| {
            verify_batch(
                round,
                &totals,
                clearing_steps.as_deref().unwrap_or_default(),
                &batch,
            )
        },
        |output| {
            let VerifiedBatch {
                bids,
                ciphertexts,
                folded,
            } = output?;
            folded_bids.extend(folded);
            for (CountedBid { carrier, lane, id }, ciphertext) in bids.into_iter().zip(ciphertexts)
            {
                builder.select_shard(order.check_item(round, ItemKind::Bid, id, carrier, lane)?);
                builder.add_bid(lane, &id);
                builder.add_ciphertext(lane, ciphertext);
                lanes[lane.0 as usize].push((carrier, id));
            }
            Ok(())
        },
    )?;

    for (lane, bids) in (0..).map(LaneIndex).zip(&mut lanes) {
        bids.sort_by_key(|(carrier, _)| *carrier);
        if let Some([(_, first), (carrier, id)]) = bids.array_windows().find(|[a, b]| a.0 == b.0) {
            let key = &round.manifest().carriers[carrier.0 as usize].public_key;
            let cause = format!("the carrier already has bid {first} on this lane");
            return Err(report_item(round, ItemKind::Bid, *id, key, lane, cause).into());
        }
    }
    let closed_set = pool.install(|| builder.build(round));
    Ok((
        SummedSet { closed_set, totals },
        CountedBids { lanes },
        FoldedBids::new(clearing_steps, folded_bids),
    ))
}

struct VerifiedBatch {
    bids: Vec<CountedBid>,
    /// The digest of each bid's ciphertext.
    ciphertexts: Vec<Digest>,
    folded: Vec<FoldedBid>,
}

fn verify_batch(
    round: &VerifiedRound,
    totals: &Totals,
    clearing_steps: &[Option<u16>],
    batch: &[ArchivedSubmission],
) -> Result<VerifiedBatch, Finding> {
    let items = authenticate_batch(round, batch)?;
    let mut inputs = Vec::with_capacity(items.len());
    let ranges = Vec::from_iter(items.iter().map(|item| {
        round.push_bid_inputs(&mut inputs, (item.carrier_key, item.lane), item.bytes, &[])
    }));
    let verified = verify_bids(round.encryption_key(), &inputs, &mut rand::rng());
    let (mut bids, mut units) = (Vec::with_capacity(items.len()), Vec::new());
    for (item, indices) in items.iter().zip(ranges) {
        (verified.get_joint_verdict(indices.clone())).map_err(|error| item.report(round, error))?;
        let mut total = totals.lock_lane(item.lane);
        let total = total.get_or_insert_with(|| LaneTotal::new(round.layout()));
        for (index, unit) in indices.zip(0..) {
            total.add_verified(&verified, index);
            units.push((item.carrier, item.lane, unit));
        }
        bids.push(CountedBid {
            carrier: item.carrier,
            lane: item.lane,
            id: item.id,
        });
    }
    Ok(VerifiedBatch {
        folded: fold_batch(round, clearing_steps, &units, &verified)?,
        ciphertexts: round.hash_ciphertexts(items.iter().map(|item| item.bytes)),
        bids,
    })
}

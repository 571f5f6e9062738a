//! The ciphertexts of a public archive, which has no proofs, signatures or names (section 10).

use std::collections::BTreeSet;
use std::io::Read;

use rayon::ThreadPool;
use rayon::prelude::*;
use tally_crypto::bid::LaneTotal;
use tally_protocol::{ClosedSet, Digest, Format, LaneIndex, VerifiedRound};

use crate::bids::{SummedSet, Totals};
use crate::error::describe_lane;
use crate::pipeline::run_pipeline;
use crate::reader::EntryReader;
use crate::{AuditError, Finding};

/// The ciphertexts of the closed set, including those on withheld lanes.
#[derive(Clone, Debug)]
pub struct CountedCiphertexts {
    /// The digests of each lane, in ascending order.
    lanes: Vec<Vec<Digest>>,
}

impl CountedCiphertexts {
    /// Returns whether `lane` counts the ciphertext of `bid`. Two bids of one carrier at one price
    /// have the same ciphertext.
    pub fn contains_bid(&self, round: &VerifiedRound, lane: LaneIndex, bid: &[u8]) -> bool {
        let digest = round.hash_ciphertexts([bid])[0];
        (self.lanes.get(lane.0 as usize)).is_some_and(|list| list.binary_search(&digest).is_ok())
    }
}

fn report_lane(round: &VerifiedRound, lane: LaneIndex, cause: impl ToString) -> Finding {
    Finding::Lane {
        lane: describe_lane(round.manifest(), lane),
        cause: cause.to_string(),
    }
}

/// Takes and adds every ciphertext. `id_digests` are those of the entry that precedes them.
pub(crate) fn check_ciphertexts(
    pool: &ThreadPool,
    round: &VerifiedRound,
    id_digests: Vec<Digest>,
    withdrawn_lanes: BTreeSet<LaneIndex>,
    reader: &mut EntryReader<impl Read>,
) -> Result<(SummedSet, CountedCiphertexts), AuditError> {
    let (actual, expected) = (id_digests.len(), round.manifest().lanes.len());
    if round.manifest().format < Format::V3 {
        let cause = "a round before version 3 has no public archive";
        return Err(reader.report_format(cause.to_owned()));
    } else if actual != expected {
        let cause = format!("the preceding entry has {actual} digests; expected {expected}");
        return Err(reader.report_format(cause));
    }
    let (totals, mut lanes) = (Totals::new(expected), vec![Vec::new(); expected]);
    let mut previous = None;
    run_pipeline(
        pool,
        || reader.take_ciphertexts(),
        |(lane, bytes)| add_ciphertexts(round, &totals, lane, &bytes).map(|list| (lane, list)),
        |output| {
            let (lane, digests) = output?;
            for digest in &digests {
                if previous.replace((lane, *digest)) > Some((lane, *digest)) {
                    let cause = "its ciphertexts are not in ascending order of lane and digest";
                    return Err(report_lane(round, lane, cause).into());
                }
            }
            lanes[lane.0 as usize].extend(digests);
            Ok(())
        },
    )?;
    let sets = id_digests.into_par_iter().zip(lanes.par_iter().cloned());
    let closed_set = (pool.install(|| ClosedSet::from_ciphertexts(round, sets)))
        .with_withdrawn_lanes(round, withdrawn_lanes);
    Ok((
        SummedSet { closed_set, totals },
        CountedCiphertexts { lanes },
    ))
}

/// Adds the concatenated `ciphertexts` to the total of `lane`, and returns their digests.
fn add_ciphertexts(
    round: &VerifiedRound,
    totals: &Totals,
    lane: LaneIndex,
    ciphertexts: &[u8],
) -> Result<Vec<Digest>, Finding> {
    let (length, size) = (ciphertexts.len(), round.get_ciphertexts_size(lane));
    if round.manifest().get_lane(lane).is_none() {
        return Err(report_lane(round, lane, "the round has no such lane"));
    } else if length == 0 || !length.is_multiple_of(size) {
        let cause = format!("an entry has {length} bytes; expected a positive multiple of {size}");
        return Err(report_lane(round, lane, cause));
    }
    // Consecutive entries are of one lane, so each is summed outside that lane's lock.
    let mut sum = LaneTotal::new(round.layout());
    let report = |_| report_lane(round, lane, "a ciphertext has an invalid point");
    (ciphertexts
        .chunks(round.layout().ciphertext_size())
        .try_for_each(|each| sum.add_encoded(each)))
    .map_err(report)?;
    let sum = sum.to_cache_bytes();
    (totals.lock_lane(lane))
        .get_or_insert_with(|| LaneTotal::new(round.layout()))
        .add_cache_bytes(&sum)
        .map_err(report)?;
    Ok(round.hash_ciphertext_run(lane, ciphertexts))
}

//! The declarations (section 6), checked against bids that were folded when they were read.

use std::io::Read;
use std::ops::Range;

use rayon::ThreadPool;
use tally_crypto::bid::VerifiedBids;
use tally_crypto::bid::award::{Ciphertext, fold_verified_bids, verify_declarations};
use tally_protocol::{
    CarrierIndex, Claim, Declarations, LaneIndex, PublishedResult, VerifiedRound, derive_blinding,
};

use crate::claims::take_claims;
use crate::reader::EntryReader;
use crate::submissions::SignedItem;
use crate::{AuditError, CountedBids, Finding};

/// A carrier, a lane and the index of a unit.
pub(crate) type Unit = (CarrierIndex, LaneIndex, u8);
pub(crate) type FoldedBid = (Unit, Ciphertext);

fn report_wrong_steps() -> Finding {
    let cause = "the clearing steps before the bids are not those of the result".to_owned();
    Finding::Result { cause }
}

/// Folds those of the valid `bids` whose lanes have a step in `clearing_steps`.
pub(crate) fn fold_batch(
    round: &VerifiedRound,
    clearing_steps: &[Option<u16>],
    bids: &[Unit],
    verified: &VerifiedBids,
) -> Result<Vec<FoldedBid>, Finding> {
    let get_step = |index: usize| Some((index, (*clearing_steps.get(bids[index].1.0 as usize)?)?));
    let steps: Vec<_> = (0..bids.len()).filter_map(get_step).collect();
    let folded = fold_verified_bids(round.encryption_key(), verified, &steps);
    let slots = steps.iter().map(|&(index, _)| bids[index]);
    Ok(slots
        .zip(folded.map_err(|_| report_wrong_steps())?)
        .collect())
}

/// The bids on cleared lanes, or none if the archive has no `ClearingSteps` entry.
pub(crate) struct FoldedBids {
    clearing_steps: Option<Vec<Option<u16>>>,
    /// In ascending order.
    bids: Vec<FoldedBid>,
}

impl FoldedBids {
    pub(crate) fn new(clearing_steps: Option<Vec<Option<u16>>>, mut bids: Vec<FoldedBid>) -> Self {
        bids.sort_unstable_by_key(|bid| bid.0);
        Self {
            clearing_steps,
            bids,
        }
    }

    /// Checks that the bids were folded at the clearing steps of `result`.
    pub(crate) fn check_steps(
        &self,
        round: &VerifiedRound,
        result: &PublishedResult,
    ) -> Result<(), Finding> {
        let expected = result.lanes.iter().map(|lane| &lane.clearing_step);
        let is_valid = (self.clearing_steps.as_ref())
            .is_none_or(|steps| !round.has_public_claims() && expected.eq(steps));
        is_valid.then_some(()).ok_or_else(report_wrong_steps)
    }

    /// Takes and checks every declaration.
    pub(crate) fn check_declarations(
        self,
        pool: &ThreadPool,
        round: &VerifiedRound,
        bids: &CountedBids,
        result: &PublishedResult,
        reader: &mut EntryReader<impl Read>,
    ) -> Result<(Vec<Claim>, Declarations), AuditError> {
        let (claims, answers) = take_claims(pool, round, reader, move |items| {
            self.check_batch(round, result, items)
        })?;
        let declarations = pool.install(|| {
            Declarations::new(
                result,
                derive_blinding(round, bids.iter().map(|bid| bid.id)),
                bids.iter().map(|bid| (bid.lane, bid.carrier)),
                (claims.iter().zip(answers)).flat_map(|(&Claim { lane, carrier }, answers)| {
                    (answers.into_iter()).map(move |answer| (lane, carrier, answer))
                }),
            )
        });
        Ok((claims, declarations))
    }

    fn check_batch(
        &self,
        round: &VerifiedRound,
        result: &PublishedResult,
        items: &[SignedItem<'_>],
    ) -> Result<Vec<Box<[Ciphertext]>>, Finding> {
        let (mut inputs, mut ranges) = (Vec::with_capacity(items.len()), Vec::new());
        for item in items {
            if self.clearing_steps.is_none() {
                return Err(item.report(round, "no clearing steps precede the archive's bids"));
            }
            let Some(clearing_step) = result.lanes[item.lane.0 as usize].clearing_step else {
                return Err(item.report(round, "the lane has no clearing price"));
            };
            let Ok(index) =
                (self.bids).binary_search_by_key(&(item.carrier, item.lane, 0), |bid| bid.0)
            else {
                return Err(item.report(round, "the carrier has no counted bid on this lane"));
            };
            ranges.push(round.push_declaration_inputs(
                &mut inputs,
                (item.carrier_key, item.lane),
                item.bytes,
                clearing_step,
                self.bids[index..].iter().map(|bid| bid.1),
            ));
        }
        let verdicts = verify_declarations(round.award_key(), &inputs, &mut rand::rng());
        let get_answers = |(item, indices): (&SignedItem<'_>, Range<usize>)| {
            (verdicts[indices].iter().try_for_each(|verdict| *verdict))
                .map_err(|error| item.report(round, error))?;
            Ok(round.list_answers(item.bytes).collect())
        };
        items.iter().zip(ranges).map(get_answers).collect()
    }
}

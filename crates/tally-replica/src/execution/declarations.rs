//! Verifies declarations against the accepted bids, which are read from the batch store.
//!
//! A declaration does not repeat its bid, which is eight times its size.

use std::sync::{Arc, LazyLock};

use rand_core::CryptoRng;
use rayon::prelude::*;
use tally_crypto::bid::award::verify_declarations;
use tally_protocol::{
    CarrierIndex, LaneIndex, Outcome, PublishedResult, Reason, VerifiedRound, sum_bid_ids,
};

use super::folded_bids::FoldedBids;
use super::outcome_list::OutcomeList;
use crate::summary::ClaimPart;
use crate::{AcceptedItems, BatchId, BatchSource, read_accepted_items};

/// Where the accepted bid of a carrier on a lane is stored.
struct BidLocation {
    slot: (CarrierIndex, LaneIndex),
    batch_index: u32,
    position: u32,
}

type SortLocations = Box<dyn FnOnce() -> Vec<BidLocation> + Send>;

fn sort_locations(outcomes: &OutcomeList, bids: &FoldedBids) -> Vec<BidLocation> {
    let accepted = outcomes.iter().filter(|outcome| outcome.refusal.is_none());
    let mut locations = Vec::with_capacity(outcomes.len());
    locations.extend((bids.list_positions().zip(accepted)).map(
        |((batch_index, position), outcome)| BidLocation {
            slot: (outcome.carrier, outcome.lane),
            batch_index,
            position,
        },
    ));
    locations.sort_unstable_by_key(|location| location.slot);
    locations
}

/// Splits `list` into the contents of consecutive [`ClaimPart`]s.
fn split_list<T>(mut list: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let take_part =
        move || Vec::from_iter(list.by_ref().take(ClaimPart::LIST_SIZE / size_of::<T>()));
    std::iter::repeat_with(take_part).take_while(|part| !part.is_empty())
}

/// The bids of a closed set, with their result.
pub(crate) struct ClosedBids {
    pub round: Arc<VerifiedRound>,
    pub result: Arc<PublishedResult>,
    /// It starts with the outcomes of all bids.
    outcomes: Arc<OutcomeList>,
    pub(super) folded_bids: Arc<FoldedBids>,
    /// In ascending order of slot. The first job that needs them sorts them.
    locations: LazyLock<Vec<BidLocation>, SortLocations>,
}

impl ClosedBids {
    /// `outcomes` start with those of every bid, in the order of `batches`.
    pub(super) fn new(
        round: Arc<VerifiedRound>,
        result: Arc<PublishedResult>,
        outcomes: OutcomeList,
        batches: Vec<AcceptedItems>,
    ) -> Self {
        let folded_bids = Arc::new(FoldedBids::new(round.clone(), result.clone(), batches));
        let outcomes = Arc::new(outcomes);
        Self {
            round,
            result,
            outcomes: outcomes.clone(),
            folded_bids: folded_bids.clone(),
            locations: LazyLock::new(Box::new(move || sort_locations(&outcomes, &folded_bids))),
        }
    }

    /// Reads the declarations in `declaration_batches`, and lists the bids. It fails with the id of a batch that
    /// is missing or unreadable.
    pub(super) fn read_claims(
        &self,
        declaration_batches: &[AcceptedItems],
        source: &dyn BatchSource,
    ) -> Result<Vec<ClaimPart>, BatchId> {
        let read_answers = |items: &AcceptedItems| {
            let mut answers = Vec::with_capacity(items.1.len());
            for submission in read_accepted_items(items, source).map_err(|_| items.0)? {
                let carrier = self.round.find_carrier(&submission.header.carrier);
                let carrier = carrier.expect("an accepted claim's carrier is on the roster");
                for (lane, bytes) in submission.items.iter().flatten() {
                    let declared = self.round.list_answers(bytes);
                    answers.extend(declared.map(|answer| (*lane, carrier, answer)));
                }
            }
            Ok(answers)
        };
        // Every batch is read, so that the error does not depend on the order of the threads.
        let batches: Vec<Result<_, BatchId>> =
            declaration_batches.par_iter().map(read_answers).collect();
        let answers = batches
            .into_iter()
            .collect::<Result<Vec<_>, _>>()?
            .into_iter()
            .flatten();
        let accepted = (self.outcomes.iter()).filter(|outcome| outcome.refusal.is_none());
        let bid_ids = accepted.take(self.locations.len()).map(|bid| bid.id);
        let mut parts = vec![ClaimPart::IdSum(sum_bid_ids(bid_ids))];
        parts.extend(split_list(self.list_bids()).map(ClaimPart::Bids));
        parts.extend(split_list(answers).map(ClaimPart::Answers));
        Ok(parts)
    }

    /// Returns the lane and carrier of every bid.
    fn list_bids(&self) -> impl Iterator<Item = (LaneIndex, CarrierIndex)> {
        (self.locations.iter()).map(|location| (location.slot.1, location.slot.0))
    }

    /// Returns the bid that a declaration is about, and its lane's clearing step.
    fn find_bid(&self, declaration: &Outcome) -> Result<(&BidLocation, u16), Reason> {
        let step = self.result.lanes[declaration.lane.0 as usize].clearing_step;
        let step = step.ok_or(Reason::LaneNotCleared)?;
        let slot = (declaration.carrier, declaration.lane);
        let index = (self.locations).binary_search_by_key(&slot, |location| location.slot);
        Ok((
            &self.locations[index.map_err(|_| Reason::UnknownBid)?],
            step,
        ))
    }

    /// Returns why each of `declarations`, whose lanes exist, is refused. It fails with the id of
    /// a batch of bids that is missing or unreadable.
    pub(super) fn verify_declarations(
        &self,
        declarations: &[(Outcome, &[u8])],
        source: &dyn BatchSource,
        rng: &mut dyn CryptoRng,
    ) -> Result<Vec<Option<Reason>>, BatchId> {
        let mut refusals = vec![None; declarations.len()];
        let (mut indices, mut inputs) = (Vec::new(), Vec::new());
        for (index, (outcome, bytes)) in declarations.iter().enumerate() {
            let (location, clearing_step) = match self.find_bid(outcome) {
                Ok(bid) => bid,
                Err(reason) => {
                    refusals[index] = Some(reason);
                    continue;
                }
            };
            let folded_bids = self
                .folded_bids
                .load_batch(location.batch_index as usize, source)?;
            let key = &self.round.manifest().carriers[outcome.carrier.0 as usize].public_key;
            let units = self.round.push_declaration_inputs(
                &mut inputs,
                (key, outcome.lane),
                bytes,
                clearing_step,
                folded_bids.list_units(location.position),
            );
            indices.push((index, units));
        }
        let verdicts = verify_declarations(self.round.award_key(), &inputs, rng);
        for (index, units) in indices {
            refusals[index] =
                (verdicts[units].iter()).find_map(|each| each.err().map(Reason::from));
        }
        Ok(refusals)
    }
}

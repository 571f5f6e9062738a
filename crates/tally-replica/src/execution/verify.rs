//! The job that checks every signature and proof of some batches.

use std::sync::Arc;

use rand_core::CryptoRng;
use tally_crypto::bid::{BidError, BidInput, WeightSize, verify_bids_with_weights, verify_claim};
use tally_protocol::{
    Item, ItemId, ItemKind, Outcome, PublicKey, PublishedResult, Reason, VerifiedRound,
};

use super::totals::{Location, Totals};
use crate::{Batch, BatchId, BatchSource};

/// An item whose carrier signed it, with the verdict that follows from its bytes alone.
#[derive(Clone, Copy)]
pub(super) struct VerifiedItem {
    pub outcome: Outcome,
    /// For a claim with a valid proof, the bid that it is about.
    pub claimed_bid: Option<ItemId>,
}

/// One entry per item of a batch, or `None` where the submission is not authentic. Such an item
/// gets no outcome: anyone can send it, and its carrier may yet send it properly signed.
pub(crate) struct VerifiedBatch {
    pub(super) id: Arc<BatchId>,
    pub(super) items: Vec<Option<VerifiedItem>>,
}

pub(super) struct Input {
    pub id: BatchId,
    /// The content, unless it has to be read from disk.
    pub batch: Option<Arc<Batch>>,
    pub suspects: Vec<u32>,
}

impl Input {
    pub fn from_disk(id: BatchId) -> Self {
        Self {
            id,
            batch: None,
            suspects: Vec::new(),
        }
    }
}

#[derive(Clone)]
pub(super) struct Verifier {
    pub round: Arc<VerifiedRound>,
    pub totals: Arc<Totals>,
    /// Present whenever claims are verified.
    pub result: Option<Arc<PublishedResult>>,
}

impl Verifier {
    /// Claims can be verified only once the result is known.
    pub fn can_verify(&self, id: &BatchId) -> bool {
        id.kind == Some(ItemKind::Bid) || self.result.is_some()
    }

    /// Verifies all bids of `inputs` together, and adds the valid ones to the totals.
    pub fn verify(
        &self,
        mut inputs: Vec<Input>,
        source: &dyn BatchSource,
        rng: &mut dyn CryptoRng,
    ) -> Vec<(BatchId, Option<VerifiedBatch>)> {
        for input in &mut inputs {
            input.batch = input.batch.take().or_else(|| source.read_batch(&input.id));
        }
        let mut outputs = Vec::with_capacity(inputs.len());
        let mut bids = Vec::new();
        // For each entry of `bids`, the index in `outputs` and the position in that batch.
        let mut origins = Vec::new();
        for Input {
            id,
            batch,
            suspects,
        } in &inputs
        {
            let Some(batch) = batch else {
                outputs.push((*id, None));
                continue;
            };
            let mut items = Vec::new();
            for submission in batch.submissions() {
                let key = &submission.header().carrier;
                let Ok(carrier) = self.round.authenticate(submission) else {
                    items.extend(submission.items().map(|_| None));
                    continue;
                };
                for (item_id, item) in submission.items() {
                    let mut outcome = Outcome {
                        id: item_id,
                        carrier,
                        lane: item.lane,
                        refusal: None,
                    };
                    let mut claimed_bid = None;
                    if self.round.manifest().get_lane(item.lane).is_none() {
                        outcome.refusal = Some(Reason::UnknownLane);
                    } else if id.kind == Some(ItemKind::Claim) {
                        let verdict = self.verify_claim(key, item);
                        (claimed_bid, outcome.refusal) = (verdict.ok(), verdict.err());
                    } else if !self.totals.is_verified(&outcome) {
                        let context = self.round.get_bid_context(key, item.lane);
                        let is_suspect = suspects.contains(&(items.len() as u32));
                        bids.push(BidInput {
                            context,
                            bytes: &item.bytes,
                            hints: &[],
                            is_suspect,
                        });
                        origins.push((outputs.len(), items.len()));
                    }
                    items.push(Some(VerifiedItem {
                        outcome,
                        claimed_bid,
                    }));
                }
            }
            outputs.push((
                *id,
                Some(VerifiedBatch {
                    id: Arc::new(*id),
                    items,
                }),
            ));
        }

        let verified =
            verify_bids_with_weights(self.round.encryption_key(), &bids, WeightSize::Short, rng);
        for (index, (output_index, position)) in origins.into_iter().enumerate() {
            let (_, Some(batch)) = &mut outputs[output_index] else {
                continue;
            };
            let Some(VerifiedItem { outcome, .. }) = &mut batch.items[position] else {
                continue;
            };
            outcome.refusal = verified.get_verdict(index).err().map(get_reason);
            if outcome.refusal.is_none() {
                let location = Location {
                    batch: batch.id.clone(),
                    position: position as u32,
                };
                self.totals
                    .add_speculatively(outcome, location, &verified, index);
            }
        }
        outputs
    }

    /// Returns the id of the bid that the claim proves to say yes at the clearing price.
    fn verify_claim(&self, carrier: &PublicKey, item: &Item) -> Result<ItemId, Reason> {
        let result = self
            .result
            .as_ref()
            .expect("claims are verified only after the result");
        let step = result.lanes[item.lane.0 as usize]
            .clearing_step
            .ok_or(Reason::LaneNotCleared)?;
        let (bid, proof) = item
            .bytes
            .split_at_checked(self.round.layout().bid_size())
            .ok_or(Reason::Malformed)?;
        let context = self.round.get_claim_context(carrier, item.lane);
        verify_claim(self.round.encryption_key(), &context, bid, step, proof)
            .map_err(get_reason)?;
        Ok(ItemId::new(
            ItemKind::Bid,
            self.round.id(),
            carrier,
            item.lane,
            bid,
        ))
    }
}

fn get_reason(error: BidError) -> Reason {
    match error {
        BidError::Malformed => Reason::Malformed,
        BidError::InvalidProof => Reason::InvalidProof,
    }
}

//! The job that checks every signature and proof of some batches.

use std::ops::Range;
use std::sync::Arc;

use rand_core::CryptoRng;
use tally_crypto::bid::{BidInput, WeightSize, verify_bids_with_weights};
use tally_protocol::{Digest, ItemKind, Outcome, Reason, ValidBid, VerifiedRound};

use super::declarations::ClosedBids;
use super::totals::{Location, Totals};
use crate::{Batch, BatchId, BatchSource};

/// A job verifies what it has read once that has this many bytes. The size of a stored batch is only
/// guessed, so this bounds the job's memory.
const MAX_READ_SIZE: usize = 8 << 20;

/// An item whose carrier signed it, with the verdict that follows from its bytes alone.
#[derive(Clone, Copy)]
pub(super) struct VerifiedItem {
    pub outcome: Outcome,
    /// For a valid bid, the digest of its ciphertext.
    pub ciphertext: Option<Digest>,
}

/// One entry per item of a batch, or `None` where the submission is not authentic. Such an item
/// gets no outcome: anyone can send it, and its carrier may yet send it properly signed.
pub(crate) struct VerifiedBatch {
    pub(super) id: Arc<BatchId>,
    pub(super) items: Vec<Option<VerifiedItem>>,
}

/// The verdicts on a batch, or `None` if it could not be verified.
type BatchVerdicts = (BatchId, Option<VerifiedBatch>);
/// The index of an item's batch among a job's inputs, and its position in that batch.
type Origin = (usize, usize);

/// The output of a verification job.
pub(crate) struct Verdicts {
    pub(super) batches: Vec<BatchVerdicts>,
    /// An unreadable batch of bids that a declaration refers to. Without one, each batch that has
    /// no verdicts is itself unreadable.
    pub(super) missing_bids: Option<BatchId>,
}

pub(super) struct Input {
    pub id: BatchId,
    /// The content, unless it has to be read from disk.
    pub batch: Option<Arc<Batch>>,
    /// Every item of `batch`, if this node has screened it, and otherwise none.
    pub screened_bids: Vec<ValidBid>,
}

impl Input {
    pub fn from_disk(id: BatchId) -> Self {
        Self {
            id,
            batch: None,
            screened_bids: Vec::new(),
        }
    }

    pub fn get_cached_size(&self) -> usize {
        self.batch.as_ref().map_or(0, |batch| batch.bytes().len())
    }
}

#[derive(Clone)]
pub(super) struct Verifier {
    pub round: Arc<VerifiedRound>,
    pub totals: Arc<Totals>,
    /// Present whenever claims are verified.
    pub closed_bids: Option<Arc<ClosedBids>>,
}

impl Verifier {
    /// Claims can be verified only once the result is known.
    pub fn can_verify(&self, id: &BatchId) -> bool {
        id.kind == Some(ItemKind::Bid) || self.closed_bids.is_some()
    }

    /// Verifies the items of `inputs`, and adds the valid bids to the totals.
    pub fn verify(
        &self,
        inputs: Vec<Input>,
        source: &dyn BatchSource,
        rng: &mut dyn CryptoRng,
    ) -> Verdicts {
        self.totals.try_apply_acceptances();
        let (mut batches, mut missing_bids) = (Vec::with_capacity(inputs.len()), None);
        let mut inputs = inputs.into_iter();
        while inputs.len() > 0 {
            let (mut group, mut read_size) = (Vec::new(), 0);
            while read_size < MAX_READ_SIZE
                && let Some(mut input) = inputs.next()
            {
                if input.batch.is_none() {
                    input.batch = source.read_batch(&input.id);
                    read_size += input.get_cached_size();
                }
                group.push(input);
            }
            let verdicts = self.verify_together(group, source, rng);
            batches.extend(verdicts.batches);
            missing_bids = missing_bids.or(verdicts.missing_bids);
        }
        Verdicts {
            batches,
            missing_bids,
        }
    }

    fn verify_together(
        &self,
        inputs: Vec<Input>,
        source: &dyn BatchSource,
        rng: &mut dyn CryptoRng,
    ) -> Verdicts {
        let batches = inputs.iter().flat_map(|input| &input.batch);
        let signatures = (batches.flat_map(|batch| batch.submissions()))
            .map(|submission| (submission.header(), submission.signature()));
        let mut signers = self.round.authenticate_each(signatures, rng).into_iter();
        let mut outputs = Vec::with_capacity(inputs.len());
        let mut bids = Vec::new();
        let mut origins = Vec::new();
        let (mut declarations, mut declaration_origins) = (Vec::new(), Vec::new());
        for Input {
            id,
            batch,
            screened_bids,
        } in &inputs
        {
            let Some(batch) = batch else {
                outputs.push((*id, None));
                continue;
            };
            let (shared_id, mut items, hints) = (Arc::new(*id), Vec::new(), batch.get_hints());
            for (submission, signer) in batch.submissions().iter().zip(&mut signers) {
                let key = &submission.header().carrier;
                let Ok(carrier) = signer else {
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
                    if self.round.manifest().get_lane(item.lane).is_none() {
                        outcome.refusal = Some(Reason::UnknownLane);
                    } else if id.kind == Some(ItemKind::Claim) {
                        declarations.push((outcome, &item.bytes[..]));
                        declaration_origins.push((outputs.len(), items.len()));
                    } else if let Some(ValidBid { bids, indices }) = screened_bids.get(items.len())
                    {
                        let location = Location {
                            batch: shared_id.clone(),
                            position: items.len() as u32,
                        };
                        self.totals
                            .add_speculatively(&outcome, location, bids, indices.clone());
                    } else if !self.totals.is_verified(&outcome) {
                        let hints = hints.get(items.len()).copied().unwrap_or_default();
                        let indices = (self.round).push_bid_inputs(
                            &mut bids,
                            (key, item.lane),
                            &item.bytes,
                            hints,
                        );
                        origins.push(((outputs.len(), items.len()), indices));
                    }
                    items.push(Some(VerifiedItem {
                        outcome,
                        ciphertext: None,
                    }));
                }
            }
            let verified = VerifiedBatch {
                id: shared_id,
                items,
            };
            outputs.push((*id, Some(verified)));
        }

        self.verify_bids(&bids, origins, &mut outputs, rng);
        self.hash_ciphertexts(&inputs, &mut outputs);
        let verdict = self.verify_declarations(
            &declarations,
            declaration_origins,
            &mut outputs,
            source,
            rng,
        );
        if verdict.is_err() {
            outputs.iter_mut().for_each(|(_, batch)| *batch = None);
        }
        Verdicts {
            batches: outputs,
            missing_bids: verdict.err(),
        }
    }

    /// Verifies `bids`, and sets the verdicts of the items at their `origins` in `outputs`. Each has
    /// the indices of its units in `bids`.
    fn verify_bids(
        &self,
        bids: &[BidInput<'_>],
        origins: Vec<(Origin, Range<usize>)>,
        outputs: &mut [BatchVerdicts],
        rng: &mut dyn CryptoRng,
    ) {
        let verified =
            verify_bids_with_weights(self.round.encryption_key(), bids, WeightSize::Short, rng);
        for ((output_index, position), indices) in origins {
            let (_, Some(batch)) = &mut outputs[output_index] else {
                continue;
            };
            let Some(VerifiedItem { outcome, .. }) = &mut batch.items[position] else {
                continue;
            };
            outcome.refusal = verified
                .get_joint_verdict(indices.clone())
                .err()
                .map(Reason::from);
            if outcome.refusal.is_none() {
                let location = Location {
                    batch: batch.id.clone(),
                    position: position as u32,
                };
                self.totals
                    .add_speculatively(outcome, location, &verified, indices);
            }
        }
    }

    /// Does the same for `declarations`. The error is an unreadable batch of the bids that they refer to.
    fn verify_declarations(
        &self,
        declarations: &[(Outcome, &[u8])],
        origins: Vec<Origin>,
        outputs: &mut [BatchVerdicts],
        source: &dyn BatchSource,
        rng: &mut dyn CryptoRng,
    ) -> Result<(), BatchId> {
        if declarations.is_empty() {
            return Ok(());
        }
        let refusals = self
            .get_closed_bids()
            .verify_declarations(declarations, source, rng)?;
        for ((output_index, position), refusal) in origins.into_iter().zip(refusals) {
            if let (_, Some(batch)) = &mut outputs[output_index]
                && let Some(item) = &mut batch.items[position]
            {
                item.outcome.refusal = refusal;
            }
        }
        Ok(())
    }

    /// Sets the `ciphertext` of each valid bid in `outputs`, which has one element per input.
    fn hash_ciphertexts(&self, inputs: &[Input], outputs: &mut [BatchVerdicts]) {
        let (bids, digests): (Vec<_>, Vec<_>) = (inputs.iter().zip(outputs))
            .filter(|(input, _)| input.id.kind == Some(ItemKind::Bid))
            .filter_map(|(input, (_, output))| input.batch.as_ref().zip(output.as_mut()))
            .flat_map(|(batch, output)| batch.items().zip(&mut output.items))
            .filter_map(|((_, item), verified)| {
                let valid = (verified.as_mut()).filter(|item| item.outcome.refusal.is_none())?;
                Some((&item.bytes[..], &mut valid.ciphertext))
            })
            .unzip();
        for (target, digest) in digests.into_iter().zip(self.round.hash_ciphertexts(bids)) {
            *target = Some(digest);
        }
    }

    fn get_closed_bids(&self) -> &ClosedBids {
        (self.closed_bids.as_ref()).expect("claims are verified only after the result")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use rand_core::SeedableRng;
    use tally_protocol::{Item, LaneIndex, Submission};

    use super::*;
    use crate::harness::{Harness, ROUND, create_digest, derive_key};
    use crate::{Limits, StoredState};

    /// Returns `batch` for every id, and records the most references that the job has held at once.
    struct CountingSource {
        batch: Arc<Batch>,
        max_reference_count: AtomicUsize,
    }

    impl BatchSource for CountingSource {
        fn read_batch(&self, _: &BatchId) -> Option<Arc<Batch>> {
            let count = Arc::strong_count(&self.batch);
            self.max_reference_count.fetch_max(count, Ordering::Relaxed);
            Some(self.batch.clone())
        }
    }

    #[test]
    fn job_releases_stored_batches_at_the_read_limit() {
        const ITEM_SIZE: usize = 1 << 20;
        let node = Harness::new(Limits::default(), StoredState::default());
        let round = node.create_round();
        let totals = Totals::new(round.encryption_key(), round.manifest().lanes.len());
        let verifier = Verifier {
            round,
            totals: Arc::new(totals),
            closed_bids: None,
        };
        let items = [Item {
            lane: LaneIndex(0),
            bytes: vec![0; ITEM_SIZE].into(),
        }];
        let kind = ItemKind::Bid;
        let submission = Submission::sign(&node.committee, &derive_key(100), kind, ROUND, &items);
        let source = CountingSource {
            batch: Arc::new(Batch::from_submissions(kind, vec![submission.unwrap()])),
            max_reference_count: AtomicUsize::new(0),
        };
        let ids = Vec::from_iter((0..20).map(|number| BatchId {
            kind: Some(kind),
            digest: create_digest(number),
        }));
        let inputs = ids.iter().copied().map(Input::from_disk).collect();
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let batches = verifier.verify(inputs, &source, rng).batches;
        let verified_ids = (batches.iter()).filter_map(|(_, batch)| Some(*batch.as_ref()?.id));
        assert_eq!(Vec::from_iter(verified_ids), ids);
        assert_eq!(
            source.max_reference_count.into_inner(),
            MAX_READ_SIZE / ITEM_SIZE
        );
    }
}

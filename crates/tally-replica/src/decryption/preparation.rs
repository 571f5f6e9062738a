//! Work for the check and for decoding that needs no share of a peer. It runs on idle workers, usually
//! in the grace period, on the draft of the closed set.

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_crypto::bid::Decoder;
use tally_crypto::threshold::{PublicKeySet, WeightSeed, WeightedTotals};
use tally_protocol::ClosedSet;

use super::partial::TotalsId;
use super::{DecryptionOutput, PartialDecryption};
use crate::context::Context;

pub(crate) enum PreparationOutput {
    Table,
    /// The weight seed, which identifies the draft, the index of the chunk, and its totals.
    Weighted([u8; 32], usize, Option<Arc<WeightedTotals>>),
}

#[derive(Default)]
pub(super) struct Preparation {
    /// The draft, and the secret from which its weights are derived.
    draft: Option<(TotalsId, [u8; 32])>,
    /// By chunk. It is `None` while the job runs.
    weighted_totals: BTreeMap<usize, Option<Arc<WeightedTotals>>>,
    has_started_table: bool,
    running_job_count: usize,
}

impl Preparation {
    /// Drops the work on any draft but the current one of `partial`.
    pub fn discard_stale_totals(&mut self, partial: &PartialDecryption) {
        let is_stale = |(id, _): &mut (TotalsId, _)| Some(*id) != partial.get_totals_id();
        if self.draft.take_if(is_stale).is_some() {
            self.weighted_totals.clear();
        }
    }

    pub fn get_weighted_totals(&self, index: usize) -> Option<Arc<WeightedTotals>> {
        self.weighted_totals.get(&index)?.clone()
    }

    /// Returns whether every job for `set` has finished.
    pub fn is_complete(&self, set: &ClosedSet) -> bool {
        self.running_job_count == 0 && self.weighted_totals.len() == set.chunks.len()
    }

    /// Starts jobs until `max_job_count` of them run or are queued.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        key_set: &Arc<PublicKeySet>,
        decoder: &Arc<Decoder>,
        partial: &PartialDecryption,
        max_job_count: usize,
    ) {
        let Some(set) = partial.draft_set() else {
            return;
        };
        // A combiner needs the table before any node needs the weighted totals.
        if self.running_job_count < max_job_count
            && !std::mem::replace(&mut self.has_started_table, true)
        {
            let (set, decoder) = (set.clone(), decoder.clone());
            context.run_job("build_table", move |_, _| {
                decoder.prepare_table(set.lanes.iter().map(|lane| u64::from(lane.bid_count)).sum());
                DecryptionOutput::Preparation(PreparationOutput::Table)
            });
            self.running_job_count += 1;
        }
        let Some(id) = partial.get_totals_id() else {
            return;
        };
        let (_, weight_seed) = *self.draft.get_or_insert_with(|| {
            let mut seed = [0; 32];
            context.rng.fill_bytes(&mut seed);
            (id, seed)
        });
        for index in 0..set.chunks.len() {
            if self.running_job_count < max_job_count
                && !self.weighted_totals.contains_key(&index)
                && let Some(totals) = partial.get_totals(index)
            {
                let key_set = key_set.clone();
                context.run_job("weigh_totals", move |_, _| {
                    let totals = WeightedTotals::new(
                        &key_set,
                        &totals.get_share_context(),
                        &totals.encoded,
                        &totals.sum_elements(),
                        &WeightSeed::Secret(weight_seed),
                    );
                    let output =
                        PreparationOutput::Weighted(weight_seed, index, totals.map(Arc::new));
                    DecryptionOutput::Preparation(output)
                });
                self.weighted_totals.insert(index, None);
                self.running_job_count += 1;
            }
        }
    }

    pub fn handle_output(&mut self, output: PreparationOutput) {
        self.running_job_count -= 1;
        if let PreparationOutput::Weighted(seed, index, totals) = output
            && self.draft.is_some_and(|(_, current)| current == seed)
        {
            self.weighted_totals.insert(index, totals);
        }
    }
}

//! Proves reported plaintexts with a quorum's shares of one [`PlaintextCheck`] (decryption.md,
//! section 5).
//!
//! A check is named by the digests of its plaintexts. A node contributes to the check of its own
//! choice, and verifies every check that a quorum has contributed to. Plaintexts and shares count
//! only as synced records, so a node that endorses the result keeps its proof and offers it to all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::bid::{Decoder, LanePlaintext};
use tally_crypto::threshold::{
    FoldedChunk, KeyShare, PlaintextCheck, WeightedTotals, create_decryption_shares,
};
use tally_protocol::encoding::{decode, hash};
use tally_protocol::{Digest, NodeId, NodeSet, RecordBody};

use super::combination::{Failure, ShareSource, combine_sets, read_record};
use super::plaintexts::Plaintexts;
use super::preparation::Preparation;
use super::{DecryptionOutput, RoundKeys};
use crate::BatchId;
use crate::context::Context;

/// The checks that a node contributes to in one run. Its choice changes when a faulty node is
/// exposed. Beyond this number, the replicated share sets give the result.
const MAX_OWN_CHECKS: usize = 32;

pub(crate) enum CheckOutput {
    /// The chunk's index and the digest of its plaintext, and their folding.
    Folded((usize, Digest), Result<Arc<FoldedChunk>, Failure>),
    /// This node's record of check shares.
    Contributed(Box<RecordBody>),
    /// The key of the check, and the verdict.
    Verified(Digest, Result<PassedCheck, Failure>),
}

pub(crate) struct PassedCheck {
    chunks: Vec<Arc<FoldedChunk>>,
    pub seed: [u8; 32],
    /// The proof, in the order of an archive.
    pub records: Vec<BatchId>,
}

impl PassedCheck {
    pub fn iterate_lanes(&self) -> impl Iterator<Item = &LanePlaintext> {
        self.chunks.iter().flat_map(|chunk| &chunk.lanes)
    }
}

#[derive(Default)]
struct Check {
    /// The synced records that are not known to be invalid.
    records: Vec<(NodeId, BatchId)>,
    /// It is kept only once an honest node has contributed, which bounds the memory.
    plaintexts: Option<Arc<[Digest]>>,
    is_running: bool,
    /// When a quorum's shares showed that a plaintext is wrong.
    refutation_time: Option<Duration>,
}

/// What the jobs of a check read.
pub(super) struct CheckInputs<'a> {
    pub keys: &'a RoundKeys,
    pub preparation: &'a Preparation,
    pub plaintexts: &'a Plaintexts,
}

#[derive(Default)]
pub(super) struct Checks {
    /// By chunk and digest. It is `None` while the job runs.
    folded_chunks: BTreeMap<(usize, Digest), Option<Arc<FoldedChunk>>>,
    /// By [`derive_key`].
    checks: BTreeMap<Digest, Check>,
    own_choices: Vec<Vec<Digest>>,
    pub passed: Option<PassedCheck>,
}

fn derive_key(plaintexts: &[Digest]) -> Digest {
    hash("tally v5 checked plaintexts", &plaintexts)
}

impl Checks {
    /// Takes a synced record of check shares.
    pub fn add_record(
        &mut self,
        context: &Context,
        signer: NodeId,
        id: BatchId,
        plaintexts: &[Digest],
    ) {
        let check = self.checks.entry(derive_key(plaintexts)).or_default();
        if !check.records.contains(&(signer, id)) {
            check.records.push((signer, id));
        }
        let signers: NodeSet = check.records.iter().map(|(node, _)| *node).collect();
        if signers.len() >= context.committee().weak_quorum() {
            check.plaintexts.get_or_insert_with(|| plaintexts.into());
        }
    }

    /// Returns when the check of `plaintexts` showed that one of them is wrong.
    pub fn get_refutation_time(&self, plaintexts: &[Digest]) -> Option<Duration> {
        self.checks.get(&derive_key(plaintexts))?.refutation_time
    }

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        output: CheckOutput,
    ) -> Result<(), Failure> {
        match output {
            CheckOutput::Folded(plaintext, outcome) => {
                self.folded_chunks.remove(&plaintext);
                self.folded_chunks.insert(plaintext, Some(outcome?));
            }
            CheckOutput::Contributed(body) => context.publish_record(*body),
            CheckOutput::Verified(key, verdict) => {
                let check = self.checks.entry(key).or_default();
                check.is_running = false;
                match &verdict {
                    Ok(_) => {}
                    Err(Failure::Unreadable(id)) => check.records.retain(|(_, other)| other != id),
                    Err(Failure::Invalid(sets)) => {
                        (check.records).retain(|(node, id)| !sets.contains(&(*node, Some(*id))))
                    }
                    Err(Failure::Undecodable(_)) => {
                        tracing::warn!(
                            "a reported plaintext is wrong; other nodes decrypt its chunk"
                        );
                        check.refutation_time = Some(context.now.monotonic);
                        return Ok(());
                    }
                }
                self.passed = Some(verdict?);
                tracing::info!("the plaintext check has passed");
            }
        }
        Ok(())
    }

    /// Returns the folding of the plaintext with `digest`, or starts its job. Jobs of a check are
    /// short, so they do not wait for an idle worker.
    pub fn poll_folded_chunk(
        &mut self,
        context: &mut Context,
        inputs: &CheckInputs,
        index: usize,
        digest: Digest,
    ) -> Option<Arc<FoldedChunk>> {
        if let Some(folded) = self.folded_chunks.get(&(index, digest)) {
            return folded.clone();
        }
        let (signer, id) = inputs.plaintexts.find_record(index, digest)?;
        let totals = inputs.preparation.get_weighted_totals(index)?;
        let decoder = inputs.keys.decoder.clone();
        self.folded_chunks.insert((index, digest), None);
        context.run_job("fold_plaintext", move |source, _| {
            let outcome = read_record(source, id).and_then(|record| {
                let folded = fold_record(&decoder, &totals, &record.statement.body);
                folded.ok_or(Failure::Invalid(vec![(signer, Some(id))]))
            });
            DecryptionOutput::Check(CheckOutput::Folded((index, digest), outcome))
        });
        None
    }

    fn poll_folded_chunks(
        &mut self,
        context: &mut Context,
        inputs: &CheckInputs,
        plaintexts: &[Digest],
    ) -> Option<Vec<Arc<FoldedChunk>>> {
        let poll =
            |(index, digest): (_, &_)| self.poll_folded_chunk(context, inputs, index, *digest);
        // Every job starts, also after the first chunk that is not folded.
        let chunks = Vec::from_iter(plaintexts.iter().enumerate().map(poll));
        chunks.into_iter().collect()
    }

    /// Publishes this node's shares of the check of `choice`, which has a digest for each chunk.
    pub fn contribute_shares(
        &mut self,
        context: &mut Context,
        inputs: &CheckInputs,
        choice: Vec<Digest>,
        share: Arc<KeyShare>,
    ) {
        if self.own_choices.len() < MAX_OWN_CHECKS
            && !self.own_choices.contains(&choice)
            && let Some(chunks) = self.poll_folded_chunks(context, inputs, &choice)
        {
            self.own_choices.push(choice.clone());
            let key_set = inputs.keys.key_set.clone();
            context.run_secret_job("prepare_check", move |_, rng| {
                let check = PlaintextCheck::new(&key_set, chunks.iter().map(Arc::as_ref));
                let shares =
                    create_decryption_shares(&key_set, &share, &check.context, &check.totals, rng);
                let plaintexts = choice;
                let body = RecordBody::CheckShares { plaintexts, shares };
                DecryptionOutput::Check(CheckOutput::Contributed(body.into()))
            });
        }
    }

    /// Starts to verify each check that has a quorum's records.
    pub fn verify_checks(&mut self, context: &mut Context, inputs: &CheckInputs) {
        let (threshold, chunk_count) = (
            context.committee().threshold(),
            inputs.keys.set.chunks.len(),
        );
        let select_quorum = |(key, check): (&Digest, &Check)| {
            let plaintexts = check.plaintexts.as_ref().filter(|plaintexts| {
                plaintexts.len() == chunk_count
                    && !check.is_running
                    && check.refutation_time.is_none()
            })?;
            let mut nodes = NodeSet::default();
            let records = check.records.iter().filter(|(node, _)| nodes.insert(*node));
            let records = Vec::from_iter(records.copied().take(threshold));
            (records.len() == threshold).then(|| (*key, plaintexts.clone(), records))
        };
        for (key, plaintexts, quorum) in
            Vec::from_iter(self.checks.iter().filter_map(select_quorum))
        {
            let find_record =
                |(index, digest): (_, &_)| inputs.plaintexts.find_record(index, *digest);
            let reports: Option<Vec<_>> = plaintexts.iter().enumerate().map(find_record).collect();
            let chunks = self.poll_folded_chunks(context, inputs, &plaintexts);
            let Some((chunks, reports)) = chunks.zip(reports) else {
                continue;
            };
            self.checks.entry(key).or_default().is_running = true;
            let key_set = inputs.keys.key_set.clone();
            context.run_job("verify_check", move |source, _| {
                let check = PlaintextCheck::new(&key_set, chunks.iter().map(Arc::as_ref));
                let sources = Vec::from_iter(
                    quorum
                        .iter()
                        .map(|(node, id)| (*node, ShareSource::Record(*id))),
                );
                let seed = combine_sets(&sources, source, |sets| check.verify(&key_set, sets));
                let records = reports.iter().chain(&quorum).map(|(_, id)| *id).collect();
                let verdict = seed.map(|seed| PassedCheck {
                    chunks,
                    seed,
                    records,
                });
                DecryptionOutput::Check(CheckOutput::Verified(key, verdict))
            });
        }
    }
}

/// Returns `None` unless `body` has a well-formed and plausible plaintext for `totals`.
fn fold_record(
    decoder: &Decoder,
    totals: &WeightedTotals,
    body: &RecordBody,
) -> Option<Arc<FoldedChunk>> {
    let RecordBody::Plaintext { plaintext, .. } = body else {
        return None;
    };
    let folded = FoldedChunk::new(decoder, totals, &decode(plaintext).ok()?)?;
    (folded.lanes.iter().all(|lane| decoder.is_plausible(lane))).then(|| Arc::new(folded))
}

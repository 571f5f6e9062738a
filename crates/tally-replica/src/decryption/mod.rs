//! Decrypts the totals of the closed set, chunk by chunk, and certifies the result
//! (replication.md, section 6).
//!
//! Shares and endorsements prove themselves and any valid quorum of them gives the same result, so
//! they are used as soon as they are synced. The log only makes sure that every node gets them.

mod partial;
mod search;

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_crypto::Context as ShareContext;
use tally_crypto::bid::Decoder;
use tally_crypto::threshold::{self, EncodedTotal, PublicKeySet, ThresholdError, decrypt_totals};
use tally_protocol::{
    ClosedSet, Digest, LANES_PER_CHUNK, LaneResult, Manifest, NodeId, NodeSet, PublishedResult,
    Record, RecordBody, ResultSummary, Signed, VerifiedRound,
};

pub(crate) use self::partial::{PartialDecryption, PartialDecryptionOutput};
pub use self::search::SearchLimits;
use self::search::SharedSearch;
use crate::context::Context;
use crate::mempool::Mempool;

use crate::job::Output;
use crate::ledger::{Endorsements, FinalKeys};
use crate::{BatchId, BatchSource};

const MAX_CHUNKS: usize = Manifest::MAX_LANES.div_ceil(LANES_PER_CHUNK);

pub(crate) struct DecryptionOutput {
    chunk: usize,
    result: Result<Plaintext, Failure>,
}

/// The plaintext of a chunk, and the records that it was combined from.
type Plaintext = (threshold::Decryption, Vec<BatchId>);

enum Failure {
    Unreadable(BatchId),
    InvalidShares(Vec<(NodeId, BatchId)>),
    Undecodable(ThresholdError),
}

#[derive(Default)]
struct Chunk {
    /// The synced records of shares that are not known to be invalid, in order of arrival.
    candidates: Vec<(NodeId, BatchId)>,
    plaintext: Option<Plaintext>,
    is_running: bool,
}

impl Chunk {
    /// Returns one candidate per node. A faulty node's come last but are not excluded: the others
    /// may have finished with a valid record of it, and then erased their key shares.
    fn choose_candidates(&self, faulty_nodes: NodeSet) -> Vec<(NodeId, BatchId)> {
        let mut candidates = self.candidates.clone();
        candidates.sort_by_key(|(node, _)| faulty_nodes.contains(*node));
        let mut nodes = NodeSet::default();
        candidates.retain(|(node, _)| nodes.insert(*node));
        candidates
    }
}

#[derive(Default)]
pub(crate) struct Decryption {
    pub partial: PartialDecryption,
    pub search: SharedSearch,
    decoder: Option<Arc<Decoder>>,
    chunks: BTreeMap<usize, Chunk>,
    running_job_count: usize,
    pub faulty_nodes: NodeSet,
    /// What this node decrypted, until it is certified.
    own_result: Option<(ResultSummary, Vec<LaneResult>)>,
    has_endorsed: bool,
    pub endorsements: Endorsements<ResultSummary>,
    pub result: Option<Arc<PublishedResult>>,
}

impl Decryption {
    /// Takes an authentic, synced record.
    pub fn add_record(&mut self, context: &Context, id: BatchId, record: &Signed<Record>) {
        match &record.statement.body {
            RecordBody::Shares { chunk, .. } if (*chunk as usize) < MAX_CHUNKS => {
                if record.signer == context.node {
                    self.partial.released_chunks.insert(*chunk as usize);
                }
                let chunk = self.chunks.entry(*chunk as usize).or_default();
                if !chunk.candidates.contains(&(record.signer, id)) {
                    chunk.candidates.push((record.signer, id));
                }
            }
            RecordBody::EndorseResult {
                summary, signature, ..
            } if summary.round == context.round => {
                self.endorsements
                    .add(context.committee(), record.signer, summary, *signature);
            }
            _ => {}
        }
    }

    /// Returns whether this node, which is `node`, has decrypted the totals in this run or an earlier one.
    pub fn has_decrypted(&self, node: NodeId) -> bool {
        self.own_result.is_some()
            || self.result.is_some()
            || self.endorsements.signers().contains(node)
    }

    /// Returns the number of nodes whose shares of the least advanced chunk are here.
    pub fn get_share_count(&self) -> Option<usize> {
        let chunks =
            (0..self.partial.closed_set()?.chunks.len()).map(|index| self.chunks.get(&index));
        chunks
            .map(|chunk| chunk.map_or(0, |chunk| chunk.choose_candidates(self.faulty_nodes).len()))
            .min()
    }

    /// Returns the records that the result was combined from, chunk by chunk.
    pub fn get_share_records(&self) -> Vec<BatchId> {
        self.chunks
            .values()
            .flat_map(|chunk| &chunk.plaintext)
            .flat_map(|(_, ids)| ids)
            .copied()
            .collect()
    }

    pub fn handle_output(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        output: DecryptionOutput,
    ) {
        self.running_job_count -= 1;
        let chunk = self.chunks.entry(output.chunk).or_default();
        chunk.is_running = false;
        match output.result {
            Ok(plaintext) => chunk.plaintext = Some(plaintext),
            // The record becomes a candidate again if a peer has it. None may have this node's own.
            Err(Failure::Unreadable(id)) => {
                mempool.handle_unreadable(context, id);
                if chunk.candidates.contains(&(context.node, id)) {
                    self.partial.released_chunks.remove(&output.chunk);
                }
                chunk.candidates.retain(|(_, candidate)| *candidate != id);
            }
            Err(Failure::InvalidShares(invalid)) => {
                chunk
                    .candidates
                    .retain(|candidate| !invalid.contains(candidate));
                for (node, _) in invalid {
                    tracing::warn!(%node, chunk = output.chunk, "skipping invalid decryption shares");
                    self.faulty_nodes.insert(node);
                }
            }
            Err(Failure::Undecodable(error)) => {
                report_undecodable(&format_args!("chunk {}: {error}", output.chunk));
                chunk.is_running = true;
            }
        }
    }

    pub fn produce_result(
        &mut self,
        context: &mut Context,
        round: &VerifiedRound,
        keys: &FinalKeys,
        may_endorse: bool,
    ) {
        let Some(set) = self.partial.closed_set().cloned() else {
            return;
        };
        if self.own_result.is_none() {
            self.start_jobs(context, round, &keys.key_set, &set);
            self.compute_result(context, round, &set);
        }
        if let Some((summary, _)) = self.own_result
            && may_endorse
            && !std::mem::replace(&mut self.has_endorsed, true)
            && !self.endorsements.signers().contains(context.node)
        {
            let signature = context.sign(summary).signature;
            context.publish_record(RecordBody::EndorseResult {
                summary,
                signature,
                time: context.get_time(),
            });
        }
        if let Some(certificate) = self.endorsements.certificate()
            && let Some((_, lanes)) = self
                .own_result
                .take_if(|(summary, _)| *summary == certificate.statement)
        {
            tracing::info!(round = %context.round, "the result is certified");
            self.result = Some(Arc::new(PublishedResult {
                lanes,
                certificate: certificate.clone(),
            }));
        }
    }

    /// Uses the workers that this node's own shares, which every peer may be waiting for, leave idle.
    fn start_jobs(
        &mut self,
        context: &mut Context,
        round: &VerifiedRound,
        key_set: &Arc<PublicKeySet>,
        set: &ClosedSet,
    ) {
        let threshold = context.committee().threshold();
        let decoder = self.decoder.get_or_insert_with(|| {
            let decoder = Decoder::with_backend(round.layout(), key_set.get_backend());
            Arc::new(decoder.with_candidate_limit(context.limits().search.max_local_candidates))
        });
        for (&index, chunk) in self.chunks.range_mut(..set.chunks.len()) {
            if self.running_job_count + self.partial.running_job_count >= context.worker_count() {
                return;
            }
            if chunk.is_running || chunk.plaintext.is_some() {
                continue;
            }
            let mut candidates = chunk.choose_candidates(self.faulty_nodes);
            candidates.truncate(threshold);
            let Some(totals) = self
                .partial
                .get_totals(index)
                .filter(|_| candidates.len() == threshold)
            else {
                continue;
            };
            let (key_set, decoder, share_context) = (
                key_set.clone(),
                decoder.clone(),
                set.get_share_context(index as u32),
            );
            context.run_job("decrypt_totals", move |source, _| {
                let result = decrypt_chunk(
                    &key_set,
                    &decoder,
                    &share_context,
                    &totals,
                    &candidates,
                    source,
                );
                Output::Decryption(DecryptionOutput {
                    chunk: index,
                    result,
                })
            });
            chunk.is_running = true;
            self.running_job_count += 1;
        }
    }

    /// Computes the result once every chunk is decrypted from synced shares.
    fn compute_result(&mut self, context: &mut Context, round: &VerifiedRound, set: &ClosedSet) {
        let decryptions = (0..set.chunks.len())
            .map(|index| Some(&self.chunks.get(&index)?.plaintext.as_ref()?.0));
        let Some(decryptions) = decryptions.collect::<Option<Vec<_>>>() else {
            return;
        };
        if !self.search.is_started()
            && let Some(decoder) = &self.decoder
        {
            let lanes = decryptions.iter().flat_map(|decryption| &decryption.lanes);
            self.search.start(decoder, lanes.cloned().collect());
        }
        let Some(histograms) = self.search.poll_histograms(context) else {
            return;
        };
        let lanes = set.clear_lanes(round.manifest(), histograms);
        let summary = set.summarize(context.round, &lanes, Digest(decryptions[0].seed));
        self.own_result = Some((summary, lanes));
    }
}

/// Valid shares of a sum of valid bids always decode. Otherwise, publishing nothing is safe.
fn report_undecodable(error: &dyn std::fmt::Display) {
    tracing::error!(%error, "a total cannot be decoded; this node signs no result");
}

fn decrypt_chunk(
    key_set: &PublicKeySet,
    decoder: &Decoder,
    context: &ShareContext,
    totals: &[EncodedTotal],
    candidates: &[(NodeId, BatchId)],
    source: &dyn BatchSource,
) -> Result<Plaintext, Failure> {
    let ids: Vec<_> = candidates.iter().map(|(_, id)| *id).collect();
    let read_record = |id: &BatchId| {
        source
            .read_batch(id)
            .and_then(|batch| batch.record().cloned())
            .ok_or(Failure::Unreadable(*id))
    };
    let records = ids.iter().map(read_record).collect::<Result<Vec<_>, _>>()?;
    let shares: Vec<_> = records
        .iter()
        .filter_map(|record| match &record.statement.body {
            RecordBody::Shares { shares, .. } => Some((record.signer.0, &shares[..])),
            _ => None,
        })
        .collect();
    let decryption = decrypt_totals(key_set, decoder, context, totals, &shares).map_err(
        |error| match error {
            ThresholdError::InvalidShares { nodes } => Failure::InvalidShares(
                candidates
                    .iter()
                    .filter(|(node, _)| nodes.contains(&node.0))
                    .copied()
                    .collect(),
            ),
            error => Failure::Undecodable(error),
        },
    )?;
    Ok((decryption, ids))
}

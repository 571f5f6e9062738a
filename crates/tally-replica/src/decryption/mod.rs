//! Decrypts the totals of the closed set, chunk by chunk, and certifies the result
//! (replication.md, section 6).
//!
//! Shares and endorsements prove themselves and any valid quorum of them gives the same result, so
//! they are used as soon as they are synced. The log only makes sure that every node gets them.
//!
//! Each node first decrypts a part of the chunks, and takes the others from its peers' [`Reports`].
//! It decrypts those too after the result, to find valid records for its archive.

mod partial;
mod reports;
mod search;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::Context as ShareContext;
use tally_crypto::bid::{Decoder, LanePlaintext, ReportedPlaintext};
use tally_crypto::threshold::{
    self, EncodedTotal, KeyShare, PublicKeySet, ThresholdError, decrypt_totals,
};
use tally_protocol::{
    ClosedSet, Digest, LANES_PER_CHUNK, LaneResult, Manifest, NodeId, NodeSet, PublishedResult,
    Record, RecordBody, ResultSummary, RoundEvents, Signed, VerifiedRound,
};

pub(crate) use self::partial::{PartialDecryption, PartialDecryptionOutput};
use self::reports::{ReportOutput, Reports};
use self::search::SharedSearch;
use crate::context::Context;
use crate::ledger::{Endorsements, FinalKeys};
use crate::mempool::Mempool;
use crate::message::ChunkReport;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{BatchId, BatchSource};

const MAX_CHUNKS: usize = Manifest::MAX_LANES.div_ceil(LANES_PER_CHUNK);
/// How long the workers stay free for the check of the reports.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum DecryptionOutput {
    /// The outcome for the chunk at this index.
    Chunk(usize, Result<(Plaintext, ReportedPlaintext), Failure>),
    Report(ReportOutput),
}

/// What a job needs to decrypt totals.
#[derive(Clone)]
pub(crate) struct RoundKeys {
    key_set: Arc<PublicKeySet>,
    decoder: Arc<Decoder>,
}

/// The plaintext of a chunk, and the records that it was combined from.
type Plaintext = (threshold::Decryption, Vec<BatchId>);

pub(crate) enum Failure {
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
    pub reports: Reports,
    keys: Option<RoundKeys>,
    /// When this node starts to decrypt the chunks that have reports, if there is no result.
    check_deadline: Option<Duration>,
    /// Known once the search has started.
    seed: Option<Digest>,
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
                let index = *chunk as usize;
                if record.signer == context.node {
                    self.partial.released_chunks.insert(index);
                }
                let chunk = self.chunks.entry(index).or_default();
                if !chunk.candidates.contains(&(record.signer, id)) {
                    chunk.candidates.push((record.signer, id));
                }
                self.reports
                    .adopt_plaintext(context, index, &chunk.candidates);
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

    pub fn add_report(&mut self, context: &Context, peer: NodeId, report: ChunkReport) {
        let index = report.chunk as usize;
        self.reports.add_report(context, peer, report);
        if let Some(chunk) = self.chunks.get(&index) {
            self.reports
                .adopt_plaintext(context, index, &chunk.candidates);
        }
        self.record_false_reporters(index);
    }

    fn record_false_reporters(&mut self, index: usize) {
        for node in self.reports.find_false_reporters(index) {
            if self.faulty_nodes.insert(node) {
                tracing::warn!(%node, chunk = index, "a peer has reported a wrong plaintext");
            }
        }
    }

    /// Returns whether the result is certified, and this node has decrypted every chunk itself.
    pub fn is_finished(&self) -> bool {
        self.result.is_some() && self.list_own_plaintexts().is_some()
    }

    /// Returns the plaintexts of the closed set, once this node has decrypted every chunk itself.
    fn list_own_plaintexts(&self) -> Option<impl Iterator<Item = &threshold::Decryption>> {
        let chunk_count = self.partial.closed_set()?.chunks.len();
        let plaintexts = (self.chunks.range(..chunk_count))
            .filter_map(|(_, chunk)| Some(&chunk.plaintext.as_ref()?.0));
        (plaintexts.clone().count() == chunk_count).then_some(plaintexts)
    }

    /// Returns whether the closed set has enough chunks for the nodes to exchange reports.
    fn is_divided(&self, context: &Context) -> bool {
        let min_chunk_count = context.limits().search.min_divided_chunk_count;
        (self.partial.closed_set()).is_some_and(|set| set.chunks.len() >= min_chunk_count)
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
        context: &mut Context,
        mempool: &mut Mempool,
        output: DecryptionOutput,
    ) {
        let (index, result) = match output {
            DecryptionOutput::Chunk(index, result) => (index, result),
            DecryptionOutput::Report(output) => return self.reports.handle_output(context, output),
        };
        self.running_job_count -= 1;
        let is_divided = self.is_divided(context);
        let chunk = self.chunks.entry(index).or_default();
        chunk.is_running = false;
        match result {
            Ok((plaintext, reported)) => {
                let report = ChunkReport {
                    chunk: index as u32,
                    records: plaintext.1.clone(),
                    plaintext: Arc::new(reported),
                };
                chunk.plaintext = Some(plaintext);
                if is_divided {
                    self.reports.publish_report(context, report);
                    self.record_false_reporters(index);
                }
            }
            // The record becomes a candidate again if a peer has it. None may have this node's own.
            Err(Failure::Unreadable(id)) => {
                mempool.handle_unreadable(context, id);
                if chunk.candidates.contains(&(context.node, id)) {
                    self.partial.released_chunks.remove(&index);
                }
                chunk.candidates.retain(|(_, candidate)| *candidate != id);
            }
            Err(Failure::InvalidShares(invalid)) => {
                chunk
                    .candidates
                    .retain(|candidate| !invalid.contains(candidate));
                for (node, _) in invalid {
                    tracing::warn!(%node, chunk = index, "skipping invalid decryption shares");
                    self.faulty_nodes.insert(node);
                }
            }
            Err(Failure::Undecodable(error)) => {
                report_undecodable(&format_args!("chunk {index}: {error}"));
                chunk.is_running = true;
            }
        }
    }

    pub fn produce_result(
        &mut self,
        context: &mut Context,
        round: &VerifiedRound,
        events: &RoundEvents,
        may_endorse: bool,
    ) {
        self.compute_result(context, round, events);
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

    /// Starts the jobs that decrypt the closed set. `share` is the output of
    /// [`PartialDecryption::produce_shares`].
    pub fn decrypt_chunks(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        round: &VerifiedRound,
        keys: &FinalKeys,
        share: Option<Arc<KeyShare>>,
    ) {
        let Some(set) = self.partial.closed_set().cloned() else {
            return;
        };
        let create_keys = || {
            let decoder = Decoder::with_backend(round.layout(), keys.key_set.get_backend())
                .with_candidate_limit(context.limits().search.max_local_candidates);
            RoundKeys {
                key_set: keys.key_set.clone(),
                decoder: Arc::new(decoder),
            }
        };
        let keys = self.keys.get_or_insert_with(create_keys).clone();
        if self.is_divided(context) && self.result.is_none() {
            (self.reports).start_jobs(context, &keys, &set, &self.partial, share);
        }
        for index in self.order_chunks(context, peers, set.chunks.len()) {
            // This node's own shares, which every peer may be waiting for, come first.
            if self.running_job_count + self.partial.running_job_count >= context.worker_count() {
                return;
            }
            self.start_chunk(context, &keys, &set, index);
        }
    }

    /// Lists the chunks to decrypt now, most urgent first.
    fn order_chunks(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        chunk_count: usize,
    ) -> Vec<usize> {
        let (mut unreported, reported): (Vec<_>, Vec<_>) = (0..chunk_count)
            .partition(|&index| !self.is_divided(context) || !self.reports.has_plaintext(index));
        let nodes = peers.live().union(context.node.into());
        let position = nodes.iter().filter(|node| *node < context.node).count();
        let weak_quorum = context.committee().weak_quorum();
        unreported
            .sort_by_key(|&index| get_assignment_rank(index, position, nodes.len(), weak_quorum));
        if unreported.is_empty() {
            let deadline =
                *(self.check_deadline).get_or_insert(context.now.monotonic + CHECK_TIMEOUT);
            if self.endorsements.certificate().is_some()
                || self.seed.is_none() && context.poll_deadline(Timer::PlaintextCheck, deadline)
            {
                return reported;
            }
        }
        unreported
    }

    fn start_chunk(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        set: &ClosedSet,
        index: usize,
    ) {
        let threshold = context.committee().threshold();
        let chunk = self.chunks.entry(index).or_default();
        if chunk.is_running || chunk.plaintext.is_some() || chunk.candidates.len() < threshold {
            return;
        }
        let mut candidates = chunk.choose_candidates(self.faulty_nodes);
        candidates.truncate(threshold);
        let totals = self.partial.get_totals(index);
        let Some(totals) = totals.filter(|_| candidates.len() == threshold) else {
            return;
        };
        let (keys, share_context) = (keys.clone(), set.get_share_context(index as u32));
        context.run_job("decrypt_totals", move |source, _| {
            let result = decrypt_chunk(&keys, &share_context, &totals, &candidates, source);
            DecryptionOutput::Chunk(index, result)
        });
        chunk.is_running = true;
        self.running_job_count += 1;
    }

    /// Computes the result once every chunk is decrypted from synced shares, or checked.
    fn compute_result(
        &mut self,
        context: &mut Context,
        round: &VerifiedRound,
        events: &RoundEvents,
    ) {
        let (Some(set), Some(keys)) = (self.partial.closed_set(), &self.keys) else {
            return;
        };
        if self.seed.is_none()
            && let Some((lanes, seed)) = self.get_plaintext()
        {
            self.search.start(&keys.decoder, lanes);
            self.seed = Some(Digest(seed));
        }
        if let (Some(seed), Some(histograms)) = (self.seed, self.search.poll_histograms(context)) {
            let lanes = set.clear_lanes(round.manifest(), histograms);
            self.own_result = Some((set.summarize(context.round, &lanes, seed, events), lanes));
        }
    }

    /// Returns the lanes of all chunks, and the seed.
    fn get_plaintext(&self) -> Option<(Vec<LanePlaintext>, [u8; 32])> {
        let Some(plaintexts) = self.list_own_plaintexts() else {
            let (lanes, seed) = self.reports.get_checked_lanes()?;
            return Some((lanes.cloned().collect(), seed));
        };
        let mut plaintexts = plaintexts.peekable();
        let seed = plaintexts.peek()?.seed;
        Some((
            plaintexts.flat_map(|chunk| chunk.lanes.clone()).collect(),
            seed,
        ))
    }
}

/// Returns 0 if the chunk at `index` is assigned to the node at `position` among `node_count` live
/// ones, and otherwise the node's rank among the substitutes. Each chunk has `weak_quorum` nodes.
fn get_assignment_rank(
    index: usize,
    position: usize,
    node_count: usize,
    weak_quorum: usize,
) -> usize {
    let offset = (position + node_count - index * weak_quorum % node_count) % node_count;
    (offset + 1).saturating_sub(weak_quorum)
}

/// Valid shares of a sum of valid bids always decode. Otherwise, publishing nothing is safe.
fn report_undecodable(error: &dyn std::fmt::Display) {
    tracing::error!(%error, "a total cannot be decoded; this node signs no result");
}

fn decrypt_chunk(
    RoundKeys { key_set, decoder }: &RoundKeys,
    context: &ShareContext,
    totals: &[EncodedTotal],
    candidates: &[(NodeId, BatchId)],
    source: &dyn BatchSource,
) -> Result<(Plaintext, ReportedPlaintext), Failure> {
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
    let reported = decoder.report_lanes(&decryption.lanes);
    Ok(((decryption, ids), reported))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_chunk_is_assigned_to_a_weak_quorum_and_nodes_have_equal_loads() {
        for (node_count, expected_chunk_count) in [(21, 8), (14, 12)] {
            let is_assigned =
                |index, position| get_assignment_rank(index, position, node_count, 7) == 0;
            for index in 0..24 {
                let positions = (0..node_count).filter(|&position| is_assigned(index, position));
                assert_eq!(positions.count(), 7);
            }
            for position in 0..node_count {
                let indices = (0..24).filter(|&index| is_assigned(index, position));
                assert_eq!(indices.count(), expected_chunk_count);
            }
        }
    }
}

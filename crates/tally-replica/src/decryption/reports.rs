//! Takes the plaintext of a chunk from the peers that have decrypted it (replication.md, section 6.1).
//!
//! Equal reports of a weak quorum show that this node's disk has valid shares of the chunk. That the
//! plaintext is right rests on no such trust: a [`PlaintextCheck`] proves it before it is used.
//! Nothing here is stored or repeated, since every node eventually decrypts every chunk.

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_crypto::bid::{LanePlaintext, ReportedPlaintext};
use tally_crypto::threshold::{
    FoldedChunk, KeyShare, PlaintextCheck, ThresholdError, create_decryption_shares,
};
use tally_protocol::{ClosedSet, Digest, NodeId};

use super::{DecryptionOutput, MAX_CHUNKS, PartialDecryption, RoundKeys};
use crate::context::Context;
use crate::{BatchId, ChunkReport, Message};

/// A share set for one total of 256 elements.
const MAX_CHECK_SHARES_SIZE: usize = 32 * (256 + 7);

pub(crate) enum ReportOutput {
    /// `None` if the plaintext of the chunk at this index is malformed.
    Folded(usize, Option<Arc<FoldedChunk>>),
    /// The check, and this node's share set of it.
    Prepared(Arc<PlaintextCheck>, Option<Vec<u8>>),
    /// The check, and the seed.
    Verified(Arc<PlaintextCheck>, Result<[u8; 32], ThresholdError>),
}

#[derive(Default)]
struct Chunk {
    /// The digest of each peer's first plaintext, and its records.
    reports: BTreeMap<NodeId, (Digest, Vec<BatchId>)>,
    /// The digest of the plaintext that this node has decrypted itself.
    own_digest: Option<Digest>,
    /// The plaintext of a weak quorum, whose records may not be here yet.
    agreed_plaintext: Option<(Digest, Arc<ReportedPlaintext>)>,
    /// This node's plaintext, or that of a weak quorum whose records are all synced.
    plaintext: Option<Arc<ReportedPlaintext>>,
    is_fold_started: bool,
    folded: Option<Arc<FoldedChunk>>,
}

#[derive(Default)]
enum CheckState {
    #[default]
    AwaitingChunks,
    Running,
    AwaitingShares(Arc<PlaintextCheck>),
    /// With the seed.
    Passed([u8; 32]),
    Failed,
}

#[derive(Default)]
pub(crate) struct Reports {
    chunks: BTreeMap<usize, Chunk>,
    state: CheckState,
    /// Each node's first share set of the check, or `None` once that has proved invalid.
    check_shares: BTreeMap<NodeId, Option<Vec<u8>>>,
}

impl Reports {
    /// Returns whether the chunk at `index` has a plaintext for the check.
    pub fn has_plaintext(&self, index: usize) -> bool {
        (self.chunks.get(&index)).is_some_and(|chunk| chunk.plaintext.is_some())
    }

    /// Returns the lanes of all chunks and the seed, once the check has passed.
    pub fn get_checked_lanes(&self) -> Option<(impl Iterator<Item = &LanePlaintext>, [u8; 32])> {
        let CheckState::Passed(seed) = self.state else {
            return None;
        };
        let chunks = self.chunks.values().flat_map(|chunk| &chunk.folded);
        Some((chunks.flat_map(|chunk| &chunk.lanes), seed))
    }

    /// Returns the peers whose report of the chunk at `index` differs from this node's plaintext.
    pub fn find_false_reporters(&self, index: usize) -> impl Iterator<Item = NodeId> {
        self.chunks.get(&index).into_iter().flat_map(|chunk| {
            (chunk.reports.iter())
                .filter(|(_, (digest, _))| chunk.own_digest.is_some_and(|own| own != *digest))
                .map(|(peer, _)| *peer)
        })
    }

    pub fn publish_report(&mut self, context: &mut Context, report: ChunkReport) {
        let chunk = self.chunks.entry(report.chunk as usize).or_default();
        chunk.own_digest = Some(report.hash_plaintext());
        // Otherwise, a weak quorum has already sent its reports to all nodes.
        if chunk.plaintext.is_none() {
            chunk.plaintext = Some(report.plaintext.clone());
            context.broadcast(Message::ChunkReport(report));
        }
    }

    pub fn add_report(&mut self, context: &Context, peer: NodeId, report: ChunkReport) {
        let (index, committee) = (report.chunk as usize, context.committee());
        if index >= MAX_CHUNKS || report.records.len() != committee.threshold() {
            return;
        }
        let chunk = self.chunks.entry(index).or_default();
        if chunk.reports.contains_key(&peer) {
            return;
        }
        let digest = report.hash_plaintext();
        chunk.reports.insert(peer, (digest, report.records));
        let equal_reports = chunk.reports.values().filter(|(other, _)| *other == digest);
        if equal_reports.count() >= committee.weak_quorum() {
            chunk
                .agreed_plaintext
                .get_or_insert((digest, report.plaintext));
        }
    }

    /// Adopts a weak quorum's plaintext of the chunk at `index` if `synced_records` has all of their
    /// records. One of them is honest, so this node can then decrypt the chunk without any peer.
    pub fn adopt_plaintext(
        &mut self,
        context: &Context,
        index: usize,
        synced_records: &[(NodeId, BatchId)],
    ) {
        let is_synced = |id: &BatchId| synced_records.iter().any(|(_, synced)| synced == id);
        if let Some(chunk) = self.chunks.get_mut(&index)
            && let (None, Some((expected, plaintext))) = (&chunk.plaintext, &chunk.agreed_plaintext)
        {
            let usable_reports = (chunk.reports.values())
                .filter(|(digest, records)| digest == expected && records.iter().all(is_synced));
            if usable_reports.count() >= context.committee().weak_quorum() {
                chunk.plaintext = Some(plaintext.clone());
            }
        }
    }

    pub fn add_check_shares(&mut self, node: NodeId, shares: Vec<u8>) {
        let shares = Some(shares).filter(|shares| shares.len() <= MAX_CHECK_SHARES_SIZE);
        self.check_shares.entry(node).or_insert(shares);
    }

    pub fn handle_output(&mut self, context: &mut Context, output: ReportOutput) {
        self.state = match output {
            ReportOutput::Folded(index, folded @ Some(_)) => {
                self.chunks.entry(index).or_default().folded = folded;
                return;
            }
            ReportOutput::Prepared(check, shares) => {
                if let Some(shares) = shares {
                    self.add_check_shares(context.node, shares.clone());
                    context.broadcast(Message::CheckShares(shares));
                }
                CheckState::AwaitingShares(check)
            }
            ReportOutput::Verified(_, Ok(seed)) => CheckState::Passed(seed),
            ReportOutput::Verified(check, Err(ThresholdError::InvalidShares { nodes })) => {
                (self.check_shares).extend(nodes.into_iter().map(|node| (NodeId(node), None)));
                CheckState::AwaitingShares(check)
            }
            ReportOutput::Folded(..) | ReportOutput::Verified(..) => {
                tracing::error!("a weak quorum has reported a wrong plaintext, which is ignored");
                CheckState::Failed
            }
        };
    }

    /// Starts the next jobs of the check. They are short, so they do not wait for an idle worker.
    /// `share` is this node's key share, if it may release shares of `set`.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        set: &ClosedSet,
        partial: &PartialDecryption,
        share: Option<Arc<KeyShare>>,
    ) {
        match &self.state {
            CheckState::AwaitingChunks => {
                self.start_folds(context, keys, set, partial);
                self.start_preparation(context, keys, set, share);
            }
            CheckState::AwaitingShares(check) => {
                self.start_verification(context, keys, check.clone())
            }
            _ => {}
        }
    }

    fn start_folds(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        set: &ClosedSet,
        partial: &PartialDecryption,
    ) {
        for (&index, chunk) in self.chunks.range_mut(..set.chunks.len()) {
            if !chunk.is_fold_started
                && let Some(plaintext) = chunk.plaintext.clone()
                && let Some(totals) = partial.get_totals(index)
            {
                chunk.is_fold_started = true;
                let (keys, share_context) = (keys.clone(), set.get_share_context(index as u32));
                run_job(context, "fold_plaintext", move || {
                    let RoundKeys { key_set, decoder } = &keys;
                    let folded =
                        FoldedChunk::new(key_set, decoder, &share_context, &totals, &plaintext);
                    ReportOutput::Folded(index, folded.map(Arc::new))
                });
            }
        }
    }

    fn start_preparation(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        set: &ClosedSet,
        share: Option<Arc<KeyShare>>,
    ) {
        let chunks = (0..set.chunks.len()).map(|index| self.chunks.get(&index)?.folded.clone());
        let Some(chunks) = chunks.collect::<Option<Vec<_>>>() else {
            return;
        };
        self.state = CheckState::Running;
        let key_set = keys.key_set.clone();
        context.run_secret_job("prepare_check", move |_, rng| {
            let check = PlaintextCheck::new(&key_set, chunks.iter().map(Arc::as_ref));
            let shares = share.map(|share| {
                create_decryption_shares(&key_set, &share, &check.context, &check.totals, rng)
            });
            DecryptionOutput::Report(ReportOutput::Prepared(Arc::new(check), shares))
        });
    }

    fn start_verification(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        check: Arc<PlaintextCheck>,
    ) {
        let threshold = context.committee().threshold();
        let candidates = (self.check_shares.iter())
            .filter_map(|(node, shares)| Some((node.0, shares.as_ref()?)))
            .take(threshold);
        if candidates.clone().count() < threshold {
            return;
        }
        let candidates = Vec::from_iter(candidates.map(|(node, shares)| (node, shares.clone())));
        self.state = CheckState::Running;
        let keys = keys.clone();
        run_job(context, "verify_check", move || {
            let shares = Vec::from_iter(candidates.iter().map(|(node, bytes)| (*node, &bytes[..])));
            let verdict = check.verify(&keys.key_set, &keys.decoder, &shares);
            ReportOutput::Verified(check, verdict)
        });
    }
}

fn run_job(
    context: &mut Context,
    name: &'static str,
    work: impl FnOnce() -> ReportOutput + Send + 'static,
) {
    context.run_job(name, move |_, _| DecryptionOutput::Report(work()));
}

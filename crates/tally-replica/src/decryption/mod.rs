//! Decrypts the totals of the closed set, and certifies the result (replication.md, section 6).
//!
//! Shares and endorsements prove themselves and any valid quorum of them gives the same result, so
//! they are used without waiting for the log, which only makes sure that every node gets them.
//!
//! | Module | Step |
//! |---|---|
//! | `partial` | Sums the lanes, and creates this node's share sets |
//! | `preparation` | Does the work of later steps that needs only the totals |
//! | `exchange`, `schedule` | Gets each chunk's sets to one combiner, or to a backup |
//! | `combination` | Decrypts a chunk from a quorum's sets |
//! | `plaintexts`, `check` | Takes the other chunks from their combiners, and proves them all at once |
//! | `search` | Decodes the elements with very many bids |
//!
//! The sets are replicated after the result, and every node then verifies them for its archive. A
//! round that is not *divided* starts with that step, and one whose check is overdue falls back to it.

mod check;
mod combination;
mod exchange;
mod partial;
mod plaintexts;
mod preparation;
mod schedule;
mod search;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tally_crypto::bid::{DecodeError, Decoder, LanePlaintext};
use tally_crypto::threshold::{KeyShare, PublicKeySet, get_share_set_size};
use tally_protocol::{
    ClosedSet, Digest, Format, LANES_PER_CHUNK, LaneResult, MAX_CHUNKS, NodeId, NodeSet,
    PublishedResult, Record, RecordBody, ResultSummary, RoundEvents, Signed, VerifiedRound,
};

use self::check::{CheckInputs, CheckOutput, Checks};
use self::combination::{Combination, Combined, Failure};
use self::exchange::ShareExchange;
use self::partial::JOBS_PER_WORKER;
pub(crate) use self::partial::{PartialDecryption, PartialDecryptionOutput};
use self::plaintexts::Plaintexts;
use self::preparation::{Preparation, PreparationOutput};
use self::schedule::{Schedule, get_combiner_timeout, get_primary_combiner};
pub(crate) use self::search::SearchOutput;
use self::search::SharedSearch;
use crate::context::Context;
use crate::ledger::{Combiners, Endorsements, FinalKeys};
use crate::log::Log;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{BatchId, Message};

/// After this many of a combiner's timeouts without a finished job, a node replicates its sets.
const FALLBACK_TIMEOUT_COUNT: u32 = 3;
/// The pause between the result and the replication, in which the links carry the result to carriers.
const REPLICATION_DELAY_PER_CHUNK: Duration = Duration::from_millis(20);
/// After the result, the archive lists the check if no further chunk has been verified for this long.
const SHARE_SET_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) enum DecryptionOutput {
    /// The outcome for the chunk at this index.
    Chunk(usize, Result<Combined, Failure>),
    Check(CheckOutput),
    Preparation(PreparationOutput),
    Cleared(Result<(ResultSummary, Vec<LaneResult>), DecodeError>),
}

/// What a job needs to decrypt totals.
#[derive(Clone)]
pub(crate) struct RoundKeys {
    key_set: Arc<PublicKeySet>,
    decoder: Arc<Decoder>,
    set: Arc<ClosedSet>,
}

#[derive(Default)]
pub(crate) struct Decryption {
    pub partial: PartialDecryption,
    pub search: SharedSearch,
    exchange: ShareExchange,
    combination: Combination,
    plaintexts: Plaintexts,
    checks: Checks,
    preparation: Preparation,
    decoder: Option<Arc<Decoder>>,
    keys: Option<RoundKeys>,
    /// The chunks whose share sets this node has requested.
    requested_chunks: BTreeSet<usize>,
    /// When a quorum was first known to have released its shares.
    quorum_time: Option<Duration>,
    /// When a job last decrypted or folded a chunk.
    progress_time: Duration,
    certificate_time: Option<Duration>,
    are_share_sets_overdue: bool,
    /// Known once the search has started.
    seed: Option<Digest>,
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
        let signer = record.signer;
        match &record.statement.body {
            RecordBody::Shares { chunk, .. } if (*chunk as usize) < MAX_CHUNKS => {
                if signer == context.node {
                    self.partial.released_chunks.insert(*chunk as usize);
                } else {
                    self.exchange.ready_nodes.insert(signer);
                }
                self.combination.add_record(*chunk as usize, signer, id);
            }
            RecordBody::Plaintext { chunk, plaintext } if (*chunk as usize) < MAX_CHUNKS => {
                let faulty = (self.plaintexts).add_report(*chunk as usize, signer, id, plaintext);
                self.add_faulty_nodes(faulty, "has reported a wrong plaintext");
            }
            RecordBody::CheckShares { plaintexts, .. } => {
                self.checks.add_record(context, signer, id, plaintexts)
            }
            RecordBody::EndorseResult {
                summary, signature, ..
            } if summary.round == context.round => {
                self.endorsements
                    .add(context.committee(), signer, summary, *signature);
            }
            _ => {}
        }
    }

    /// Handles a `message` about decryption, and ignores any other. `round` is the certified round.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        round: Option<&VerifiedRound>,
        peer: NodeId,
        message: Message,
    ) {
        match message {
            Message::Trails(trails) => self.search.handle_trails(context, peer, trails),
            Message::Solutions(solutions) => self.search.handle_solutions(peer, solutions),
            Message::SharesReady => _ = self.exchange.ready_nodes.insert(peer),
            Message::GetShares(chunk) => self.exchange.add_request(peer, chunk as usize),
            // A peer can fill only as much memory as its sets of the largest closed set take.
            Message::ChunkShares { chunk, shares }
                if let Some(round) = round.filter(|_| self.seed.is_none())
                    && (chunk as usize)
                        < (round.manifest().lanes.len().div_ceil(LANES_PER_CHUNK))
                            .max(1)
                            .next_multiple_of(round.committee().node_count())
                    && shares.len()
                        <= get_share_set_size(LANES_PER_CHUNK, round.layout().element_count()) =>
            {
                self.combination.add_message(chunk as usize, peer, shares)
            }
            _ => {}
        }
    }

    fn add_faulty_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>, fault: &str) {
        for node in nodes {
            if self.faulty_nodes.insert(node) {
                tracing::warn!(%node, "a peer {fault}");
            }
        }
    }

    /// Returns whether the result is certified, and this node has verified share records of every chunk.
    pub fn is_finished(&self) -> bool {
        let has_every_chunk = |keys: &RoundKeys| {
            (self.combination.list_verified_chunks(keys.set.chunks.len())).is_some()
        };
        self.result.is_some() && self.keys.as_ref().is_some_and(has_every_chunk)
    }

    /// Returns whether this node, which is `node`, has decrypted the totals in this run or an earlier one.
    pub fn has_decrypted(&self, node: NodeId) -> bool {
        self.own_result.is_some()
            || self.result.is_some()
            || self.endorsements.signers().contains(node)
    }

    /// Returns the number of nodes whose shares are known to be released, once the set is closed.
    pub fn get_share_count(&self) -> Option<usize> {
        (self.partial.closed_set()).map(|_| self.exchange.ready_nodes.len())
    }

    /// Returns the verified share records, chunk by chunk, once [`Self::is_finished`].
    pub fn get_share_records(&self) -> Vec<BatchId> {
        let chunk_count = self.keys.as_ref().map_or(0, |keys| keys.set.chunks.len());
        let chunks = self
            .combination
            .list_verified_chunks(chunk_count)
            .into_iter();
        chunks.flatten().flat_map(|(_, ids)| ids).copied().collect()
    }

    /// Returns the records of the check that proves the result, once its share records are overdue.
    pub fn get_check_records(&self) -> Option<&[BatchId]> {
        let check = self.checks.passed.as_ref();
        Some(&check.filter(|_| self.are_share_sets_overdue)?.records)
    }

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        output: DecryptionOutput,
    ) {
        let outcome = match output {
            DecryptionOutput::Chunk(index, outcome) => {
                let had_own_record = self.combination.get_signers(index).contains(context.node);
                let plaintext = self.combination.handle_outcome(index, outcome);
                // No peer may have a copy of this node's own record.
                if had_own_record && !self.combination.get_signers(index).contains(context.node) {
                    self.partial.released_chunks.remove(&index);
                }
                plaintext.map(|plaintext| {
                    let nodes = self.plaintexts.add_own_plaintext(index, plaintext);
                    self.add_faulty_nodes(nodes.iter(), "has reported a wrong plaintext");
                })
            }
            DecryptionOutput::Check(output) => self.checks.handle_output(context, output),
            DecryptionOutput::Preparation(output) => {
                self.preparation.handle_output(output);
                Ok(())
            }
            DecryptionOutput::Cleared(outcome) => {
                self.own_result = outcome.inspect_err(|error| report_undecodable(error)).ok();
                Ok(())
            }
        };
        match outcome {
            Ok(()) => self.progress_time = context.now.monotonic,
            // The record is added again once it has been fetched.
            Err(Failure::Unreadable(id)) => {
                mempool.handle_unreadable(context, id);
                self.plaintexts.remove_record(id);
            }
            Err(Failure::Invalid(sources)) => {
                for (node, record) in sources {
                    self.add_faulty_nodes(
                        [node],
                        "has sent invalid decryption shares or a malformed plaintext",
                    );
                    record.inspect(|id| self.plaintexts.remove_record(*id));
                }
            }
            Err(Failure::Undecodable(error)) => report_undecodable(&error),
        }
    }

    /// Sends shares, and starts the jobs that decrypt the closed set. `share` is the output of
    /// [`PartialDecryption::produce_shares`].
    pub fn decrypt_chunks(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        round: &VerifiedRound,
        keys: &FinalKeys,
        combiners: Combiners,
        share: Option<Arc<KeyShare>>,
    ) {
        self.preparation.discard_stale_totals(&self.partial);
        let Some(set) = self.partial.draft_set().cloned() else {
            return;
        };
        let create_decoder = || {
            let decoder = Decoder::with_backend(round.layout(), keys.key_set.get_backend());
            Arc::new(decoder.with_candidate_limit(context.limits().search.max_local_candidates))
        };
        let keys = RoundKeys {
            key_set: keys.key_set.clone(),
            decoder: self.decoder.get_or_insert_with(create_decoder).clone(),
            set,
        };
        if self.partial.closed_set().is_some() {
            self.keys = Some(keys.clone());
            let primaries = combiners.select_primaries(keys.set.chunks.len());
            self.decrypt_closed_set(context, log, &keys, primaries, share);
        }
        if is_divided(context, &keys.set) && self.seed.is_none() {
            let idle_count = context
                .worker_count()
                .saturating_sub(self.count_running_jobs());
            (self.preparation).start_jobs(
                context,
                &keys.key_set,
                &keys.decoder,
                &self.partial,
                JOBS_PER_WORKER * idle_count,
            );
        }
    }

    /// Counts the long jobs. This node's own shares, which every peer may be waiting for, come first.
    fn count_running_jobs(&self) -> usize {
        self.combination.running_job_count + self.partial.running_job_count
    }

    fn decrypt_closed_set(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        keys: &RoundKeys,
        combiners: NodeSet,
        share: Option<Arc<KeyShare>>,
    ) {
        let (chunk_count, is_divided) = (keys.set.chunks.len(), is_divided(context, &keys.set));
        if self.endorsements.certificate().is_some() {
            self.certificate_time.get_or_insert(context.now.monotonic);
        }
        let live = log.peers.live().union(context.node.into());
        let schedule = Schedule {
            combiners,
            candidates: (self.exchange.ready_nodes.intersection(live))
                .difference(self.faulty_nodes),
            timeout: get_combiner_timeout(
                self.partial.creation_time,
                log.peers.quorum_round_trip(),
            ),
        };
        if !is_divided || self.poll_replication(context, &schedule, chunk_count) {
            self.exchange.start_replication(context, &mut log.mempool);
        }
        self.send_shares(context, &mut log.mempool, combiners, chunk_count);

        let has_proof = self.seed.is_some() || self.checks.passed.is_some();
        let mut indices = Vec::new();
        if is_divided && !has_proof {
            indices = self.advance_check(context, keys, &schedule, share);
        }
        let decrypts_every_chunk = match has_proof {
            // Between the check and the result, the workers are left to the search.
            true => self.certificate_time.is_some(),
            // A late node needs far less work to verify the check of the others.
            false => {
                (self.exchange.is_replicating() || self.certificate_time.is_some())
                    && (!is_divided || self.preparation.is_complete(&keys.set))
            }
        };
        if decrypts_every_chunk {
            // Nodes start at different chunks, so that a check can still pass early.
            let first =
                usize::from(context.node.0) * chunk_count / context.committee().nodes().len();
            indices.extend((0..chunk_count).map(|offset| (first + offset) % chunk_count));
        }
        for index in indices {
            if self.count_running_jobs() >= context.worker_count() {
                break;
            }
            if let Some(totals) = self.partial.get_totals(index) {
                (self.combination).start_job(context, keys, self.faulty_nodes, index, totals);
            }
        }
    }

    /// Returns whether it is time to replicate this node's share sets.
    fn poll_replication(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        chunk_count: usize,
    ) -> bool {
        let now = context.now.monotonic;
        if self.exchange.ready_nodes.len() >= context.committee().threshold() {
            self.quorum_time.get_or_insert(now);
        }
        let deadline = match (self.certificate_time, self.quorum_time) {
            (Some(time), _) => time + REPLICATION_DELAY_PER_CHUNK * chunk_count as u32,
            (None, Some(time)) => {
                time.max(self.progress_time) + schedule.timeout * FALLBACK_TIMEOUT_COUNT
            }
            (None, None) => return false,
        };
        let deadline = deadline + context.limits().search.min_replication_delay;
        let is_due = context.poll_deadline(Timer::ShareReplication, deadline);
        let has_passed = self.seed.is_some() || self.certificate_time.is_some();
        if is_due && !has_passed && !self.exchange.is_replicating() {
            tracing::warn!(
                "the plaintext check is overdue; sending every decryption share to every node"
            );
        }
        is_due
    }

    fn send_shares(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        combiners: NodeSet,
        chunk_count: usize,
    ) {
        for (index, shares) in self.partial.take_released_sets() {
            let shares = Arc::new(shares);
            if !self.exchange.is_replicating() {
                (self.combination).add_message(index, context.node, shares.clone());
            }
            self.exchange.add_own_set(combiners, index, shares);
        }
        if self.partial.released_chunks.len() >= chunk_count {
            self.exchange.report_readiness(context);
        }
        self.exchange.send_sets(context, mempool);
    }

    /// Publishes plaintexts and check shares, and returns the chunks that this node has to combine.
    fn advance_check(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        schedule: &Schedule,
        share: Option<Arc<KeyShare>>,
    ) -> Vec<usize> {
        let (chunk_count, faulty_nodes) = (keys.set.chunks.len(), self.faulty_nodes);
        if self.certificate_time.is_none() {
            self.plaintexts.publish_plaintexts(context, faulty_nodes);
        }
        let choose =
            |index| (self.plaintexts).choose_plaintext(index, schedule.combiners, faulty_nodes);
        let choices = Vec::from_iter((0..chunk_count).map(choose));
        let inputs = CheckInputs {
            keys,
            preparation: &self.preparation,
            plaintexts: &self.plaintexts,
        };
        self.checks.verify_checks(context, &inputs);
        if self.certificate_time.is_some() {
            return Vec::new();
        }
        for (index, digest) in choices.iter().enumerate() {
            if let Some(digest) = digest {
                (self.checks).poll_folded_chunk(context, &inputs, index, *digest);
            }
        }
        let choice: Option<Vec<_>> = choices.into_iter().collect();
        let refutation_time =
            (choice.as_ref()).and_then(|choice| self.checks.get_refutation_time(choice));
        // Nodes erase their key shares at the result. So the signers of a check must keep their sets.
        let is_stored = |index| self.combination.get_signers(index).contains(context.node);
        if let Some((choice, share)) = choice.zip(share)
            && (0..chunk_count).all(is_stored)
        {
            self.checks
                .contribute_shares(context, &inputs, choice, share);
        }

        let mut indices = self.plaintexts.list_disputes(chunk_count, faulty_nodes);
        // A dispute may already involve the wrong plaintext. Otherwise a backup has to cause one.
        let refutation_time = refutation_time.filter(|_| indices.is_empty());
        let node = context.node;
        for index in 0..chunk_count {
            let get_deadline = || match self.plaintexts.is_reported(index, faulty_nodes) {
                false => Some(self.quorum_time? + schedule.get_backup_delay(node, index)?),
                true => Some(
                    refutation_time? + schedule.timeout * schedule.get_backup_rank(node, index)?,
                ),
            };
            if get_deadline()
                .is_some_and(|deadline| context.poll_deadline(Timer::BackupCombiner, deadline))
            {
                indices.push(index);
            }
        }
        for &index in &indices {
            if !self.plaintexts.has_own_plaintext(index) && self.requested_chunks.insert(index) {
                tracing::info!(chunk = index, "requesting the decryption shares of a chunk");
                context.broadcast(Message::GetShares(index as u32));
            }
        }
        let is_primary =
            |index: &usize| get_primary_combiner(schedule.combiners, *index) == Some(node);
        (0..chunk_count).filter(is_primary).chain(indices).collect()
    }

    pub fn produce_result(
        &mut self,
        context: &mut Context,
        round: &Arc<VerifiedRound>,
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
        let Some(certificate) = self.endorsements.certificate() else {
            return;
        };
        if let Some((_, lanes)) =
            (self.own_result).take_if(|(summary, _)| *summary == certificate.statement)
        {
            tracing::info!(round = %context.round, "the result is certified");
            self.result = Some(Arc::new(PublishedResult {
                lanes,
                certificate: certificate.clone(),
            }));
            self.exchange.discard_sets();
            self.combination.discard_messages();
            self.progress_time = context.now.monotonic;
        }
        if self.result.is_some() && !self.are_share_sets_overdue {
            let deadline = self.progress_time + SHARE_SET_TIMEOUT;
            self.are_share_sets_overdue = context.poll_deadline(Timer::ShareSets, deadline);
        }
    }

    /// Computes the result once synced records prove the plaintext of every chunk.
    fn compute_result(
        &mut self,
        context: &mut Context,
        round: &Arc<VerifiedRound>,
        events: &RoundEvents,
    ) {
        let Some(RoundKeys { decoder, set, .. }) = &self.keys else {
            return;
        };
        if self.seed.is_none()
            && let Some((lanes, seed)) = self.get_plaintext(set.chunks.len())
        {
            self.search.start(decoder, lanes);
            self.seed = Some(Digest(seed));
        }
        if let (Some(seed), Some(lanes)) = (self.seed, self.search.poll_lanes(context)) {
            let (round, set, events) = (round.clone(), set.clone(), events.clone());
            context.run_job("clear_lanes", move |_, _| {
                DecryptionOutput::Cleared(clear_lanes(&round, &set, &lanes, seed, &events))
            });
        }
    }

    /// Returns the lanes of all chunks, and the seed.
    fn get_plaintext(&self, chunk_count: usize) -> Option<(Vec<LanePlaintext>, [u8; 32])> {
        if let Some(check) = &self.checks.passed {
            return Some((check.iterate_lanes().cloned().collect(), check.seed));
        }
        let mut chunks = self
            .combination
            .list_verified_chunks(chunk_count)?
            .peekable();
        let seed = chunks.peek()?.0.seed;
        Some((
            chunks.flat_map(|(chunk, _)| chunk.lanes.clone()).collect(),
            seed,
        ))
    }
}

/// Returns the result of `set`, whose decrypted lanes are `plaintexts`, on the current Rayon pool.
pub(crate) fn clear_lanes(
    round: &VerifiedRound,
    set: &ClosedSet,
    plaintexts: &[LanePlaintext],
    seed: Digest,
    events: &RoundEvents,
) -> Result<(ResultSummary, Vec<LaneResult>), DecodeError> {
    let histograms = plaintexts.par_iter().map(LanePlaintext::get_histogram);
    let lanes = set.clear_lanes(round.manifest(), histograms.collect::<Result<Vec<_>, _>>()?);
    Ok((set.summarize(round.id(), &lanes, seed, events), lanes))
}

/// Returns whether combiners and a plaintext check decrypt `set`.
fn is_divided(context: &Context, set: &ClosedSet) -> bool {
    set.format >= Format::V5 && set.chunks.len() >= context.limits().search.min_divided_chunk_count
}

/// Valid shares of a sum of valid bids always decode. Otherwise, publishing nothing is safe.
fn report_undecodable(error: &dyn std::fmt::Display) {
    tracing::error!(%error, "a total cannot be decoded; this node signs no result");
}

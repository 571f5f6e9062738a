//! Sums the lanes and releases this node's decryption shares, for the closed set only.
//!
//! The last bid is usually executed seconds before the set is closed, and the workers are idle in
//! between. So the node drafts its shares in memory for the bids accepted so far. If one more is
//! accepted, the draft is dropped; nothing leaves until the draft's set is the closed one. With several
//! shards, a draft rests on the heads of uncertified summaries, and is dropped unless exactly those are certified.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::threshold::{EncodedTotal, KeyShare, PublicKeySet, create_decryption_shares};
use tally_crypto::{PointBatch, PointBytes};
use tally_protocol::{ClosedSet, ItemKind, LaneIndex, VerifiedRound};
use zeroize::Zeroizing;

use crate::context::Context;
use crate::dkg::{ReleaseGate, Secrets};
use crate::execution::TotalError;
use crate::ledger::{FinalKeys, Ledger};
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::summary::{AcceptedSet, ShardSource};
use crate::{BatchId, BatchSource};

/// The job of a chunk is short, so a worker's next one is queued before the replica's thread has its output.
pub(super) const JOBS_PER_WORKER: usize = 2;

pub(crate) enum PartialDecryptionOutput {
    /// The empty draft for this [`ShardSource::get_bid_version`], unless a summary is malformed.
    Draft(usize, Option<Draft>),
    Chunk {
        draft: DraftId,
        chunk: usize,
        progress: Progress,
    },
    /// The shares of a dropped draft are wiped.
    Wiped,
}

/// Identifies a draft within one run. The digest of its set does not, since that does not bind the totals
/// of an uncertified summary.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct DraftId(usize);

/// Identifies a draft and the elements of its totals, which can change while its shares stay valid.
pub(super) type TotalsId = (DraftId, usize);

/// The totals of one chunk of a draft.
pub(super) struct ChunkTotals {
    pub encoded: Arc<[EncodedTotal]>,
    index: usize,
    round: Arc<VerifiedRound>,
    set: Arc<ClosedSet>,
    bids: Arc<dyn AcceptedSet>,
}

impl ChunkTotals {
    pub fn get_share_context(&self) -> tally_crypto::Context {
        self.set.get_share_context(self.index as u32)
    }

    /// Returns the `C_j` of each total, which belongs in a job.
    pub fn sum_elements(&self) -> PointBatch {
        (self.bids).sum_elements(&self.round, &self.set.chunks[self.index])
    }
}

pub(crate) enum Progress {
    Summed(Result<Vec<EncodedTotal>, TotalError>),
    Shared(Zeroizing<Vec<u8>>),
}

#[derive(Clone, Default)]
struct Chunk {
    totals: Option<Arc<[EncodedTotal]>>,
    /// Wiped on drop: a quorum's shares of a dropped draft and of the closed set reveal their
    /// difference, which may be one bid.
    unreleased_shares: Option<Zeroizing<Vec<u8>>>,
    is_running: bool,
    /// The batch that has to be fetched again before the next job.
    unreadable: Option<BatchId>,
}

pub(crate) struct Draft {
    id: DraftId,
    round: Arc<VerifiedRound>,
    set: Arc<ClosedSet>,
    bids: Arc<dyn AcceptedSet>,
    /// The [`ShardSource::get_element_version`] of `bids`.
    element_version: Option<usize>,
    chunks: Vec<Chunk>,
}

#[derive(Default)]
pub(crate) struct PartialDecryption {
    /// The [`ShardSource::get_bid_version`] of `draft`.
    bid_version: usize,
    /// Whether no draft can be built for `bid_version`.
    is_malformed: bool,
    draft: Option<Draft>,
    last_draft_id: DraftId,
    is_building_set: bool,
    is_closed: bool,
    gate: ReleaseGate,
    /// The chunks whose shares this node has released in this run, or stored in an earlier one.
    pub released_chunks: BTreeSet<usize>,
    released_sets: Vec<(usize, Vec<u8>)>,
    /// When the current draft was built.
    draft_time: Duration,
    /// The time from then until its latest share set.
    pub creation_time: Duration,
    pub running_job_count: usize,
    /// A lane whose total failed its check. The node then releases nothing until it is restarted.
    pub mismatched_lane: Option<LaneIndex>,
}

impl PartialDecryption {
    /// The closed set, once this node has executed it.
    pub fn closed_set(&self) -> Option<&Arc<ClosedSet>> {
        self.draft
            .as_ref()
            .filter(|_| self.is_closed)
            .map(|draft| &draft.set)
    }

    /// The set of the bids accepted so far, once it is drafted. It may still change.
    pub fn draft_set(&self) -> Option<&Arc<ClosedSet>> {
        self.draft.as_ref().map(|draft| &draft.set)
    }

    /// Identifies [`Self::draft_set`] and its totals, once those have elements.
    pub(super) fn get_totals_id(&self) -> Option<TotalsId> {
        let draft = self.draft.as_ref()?;
        Some((draft.id, draft.element_version?))
    }

    /// Returns the totals of the chunk at `index` of [`Self::draft_set`], once they are summed.
    pub(super) fn get_totals(&self, index: usize) -> Option<ChunkTotals> {
        let draft = (self.draft.as_ref()).filter(|draft| draft.element_version.is_some())?;
        Some(ChunkTotals {
            encoded: draft.chunks[index].totals.clone()?,
            index,
            round: draft.round.clone(),
            set: draft.set.clone(),
            bids: draft.bids.clone(),
        })
    }

    /// Returns the share sets that may now leave, each with the index of its chunk.
    pub fn take_released_sets(&mut self) -> Vec<(usize, Vec<u8>)> {
        std::mem::take(&mut self.released_sets)
    }

    /// Resumes the chunks that wait for batch `id`, which has been synced.
    pub fn handle_synced(&mut self, id: BatchId) {
        for chunk in self.draft.iter_mut().flat_map(|draft| &mut draft.chunks) {
            chunk.unreadable.take_if(|unreadable| *unreadable == id);
        }
    }

    pub fn handle_output(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        output: PartialDecryptionOutput,
    ) {
        self.running_job_count -= 1;
        let (id, index, progress) = match output {
            PartialDecryptionOutput::Draft(bid_version, draft) => {
                (self.is_building_set, self.draft_time) = (false, context.now.monotonic);
                if bid_version == self.bid_version {
                    (self.is_malformed, self.draft) = (draft.is_none(), draft);
                }
                return;
            }
            PartialDecryptionOutput::Wiped => return,
            PartialDecryptionOutput::Chunk {
                draft,
                chunk,
                progress,
            } => (draft, chunk, progress),
        };
        let Some(draft) = self.draft.as_mut().filter(|draft| draft.id == id) else {
            return;
        };
        let chunk = &mut draft.chunks[index];
        chunk.is_running = false;
        match progress {
            Progress::Summed(Ok(totals)) => chunk.totals = Some(totals.into()),
            Progress::Summed(Err(TotalError::Mismatch(lane))) => {
                tracing::error!(
                    lane = lane.0,
                    "a lane's total differs from its accepted bids; this node releases no share"
                );
                self.mismatched_lane = Some(lane);
            }
            Progress::Summed(Err(TotalError::Unreadable(id))) => {
                mempool.handle_unreadable(context, id);
                chunk.unreadable = Some(id);
            }
            Progress::Shared(shares) => {
                chunk.unreleased_shares = Some(shares);
                self.creation_time = context.now.monotonic - self.draft_time;
            }
        }
    }

    /// Returns the key share while shares of the closed set may leave.
    pub fn produce_shares(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        ledger: &Ledger,
        keys: &FinalKeys,
        shard: &dyn ShardSource,
        secrets: &mut Secrets,
    ) -> Option<Arc<KeyShare>> {
        self.update_draft(context, ledger, shard);
        let share = secrets.get_key_share(keys.statement.dealers).cloned();
        let sealed_set =
            (share.as_ref()).and_then(|_| self.gate.poll_release(context, peers, ledger));
        let (Some(draft), None) = (&mut self.draft, self.mismatched_lane) else {
            return None;
        };
        let may_release = self.is_closed
            && sealed_set
                .is_some_and(|sealed| secrets.try_release(context, sealed, draft.set.digest));
        for index in 0..draft.chunks.len() {
            let chunk = &mut draft.chunks[index];
            if let Some(mut shares) = chunk.unreleased_shares.take_if(|_| may_release)
                && self.released_chunks.insert(index)
            {
                self.released_sets
                    .push((index, std::mem::take(&mut *shares)));
            }
            if chunk.is_running
                || chunk.unreadable.is_some()
                || self.running_job_count >= JOBS_PER_WORKER * context.worker_count()
            {
                continue;
            }
            let needs_shares =
                chunk.unreleased_shares.is_none() && !self.released_chunks.contains(&index);
            match (chunk.totals.clone(), &share) {
                (None, _) => draft.start_sum(context, index),
                (Some(totals), Some(share)) if needs_shares => {
                    draft.start_shares(context, index, totals, &keys.key_set, share)
                }
                _ => continue,
            }
            draft.chunks[index].is_running = true;
            self.running_job_count += 1;
        }
        share.filter(|_| may_release)
    }

    /// Wiping the shares of 30,000 lanes would stop the replica's thread for too long.
    fn drop_draft(&mut self, context: &mut Context) {
        if let Some(draft) = self.draft.take() {
            self.running_job_count += 1;
            context.run_job("wipe_draft", move |_, _| {
                drop(draft);
                PartialDecryptionOutput::Wiped
            });
        }
    }

    /// Makes sure that the draft, if any, is for exactly the bids accepted and the lanes withdrawn so far.
    fn update_draft(&mut self, context: &mut Context, ledger: &Ledger, shard: &dyn ShardSource) {
        let bid_version = shard.get_bid_version();
        if bid_version != self.bid_version {
            (self.bid_version, self.is_malformed) = (bid_version, false);
            self.drop_draft(context);
        }
        let (Some(round), Some(terms)) = (&ledger.round, &ledger.terms) else {
            return;
        };
        if (self.draft_set()).is_some_and(|set| set.withdrawn_lanes != terms.withdrawn_lanes) {
            self.drop_draft(context);
        }
        let element_version = shard.get_element_version();
        if let Some(draft) = &mut self.draft
            && draft.element_version != element_version
            && let Some(bids) = shard.get_accepted_set()
        {
            (draft.bids, draft.element_version) = (bids, element_version);
        }
        // Certified summaries can arrive before this node's control log has the last withdrawal.
        self.is_closed = shard.is_complete(ItemKind::Bid) && ledger.is_closed(ItemKind::Bid);
        let is_past_close = context.get_time() >= terms.close_time;
        if self.draft.is_none()
            && !self.is_building_set
            && !self.is_malformed
            && (self.is_closed || is_past_close && shard.poll_settled(context))
            && let Some(bids) = shard.get_accepted_set()
        {
            self.is_building_set = true;
            self.running_job_count += 1;
            self.last_draft_id.0 += 1;
            let (id, round) = (self.last_draft_id, round.clone());
            let withdrawn_lanes = terms.withdrawn_lanes.clone();
            context.run_job("build_closed_set", move |_, _| {
                let draft = bids.build_set(&round).map(|set| {
                    let set = Arc::new(set.with_withdrawn_lanes(&round, withdrawn_lanes));
                    Draft {
                        id,
                        chunks: vec![Chunk::default(); set.chunks.len()],
                        round,
                        set,
                        bids,
                        element_version,
                    }
                });
                PartialDecryptionOutput::Draft(bid_version, draft)
            });
        }
    }
}

impl Draft {
    fn start_sum(&self, context: &mut Context, chunk: usize) {
        let (draft, round) = (self.id, self.round.clone());
        let (set, bids) = (self.set.clone(), self.bids.clone());
        context.run_job("sum_lanes", move |source: &dyn BatchSource, _| {
            let lanes = &set.chunks[chunk];
            let encode_total = |(lane, base): (&LaneIndex, PointBytes)| EncodedTotal {
                ciphertext: base.into(),
                bid_count: set.count_units(round.manifest(), *lane),
            };
            let totals = (bids.sum_bases(&round, lanes, source)).map(|bases| {
                lanes
                    .iter()
                    .zip(bases.compress())
                    .map(encode_total)
                    .collect()
            });
            PartialDecryptionOutput::Chunk {
                draft,
                chunk,
                progress: Progress::Summed(totals),
            }
        });
    }

    fn start_shares(
        &self,
        context: &mut Context,
        chunk: usize,
        totals: Arc<[EncodedTotal]>,
        key_set: &Arc<PublicKeySet>,
        share: &Arc<KeyShare>,
    ) {
        let (draft, share_context) = (self.id, self.set.get_share_context(chunk as u32));
        let (key_set, share) = (key_set.clone(), share.clone());
        context.run_secret_job("create_shares", move |_, rng| {
            let shares = create_decryption_shares(&key_set, &share, &share_context, &totals, rng);
            PartialDecryptionOutput::Chunk {
                draft,
                chunk,
                progress: Progress::Shared(Zeroizing::new(shares)),
            }
        });
    }
}

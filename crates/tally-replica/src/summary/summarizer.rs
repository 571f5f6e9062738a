//! Builds the summaries of a shard that has a log of its own, and stores its archive plan.
//!
//! The summary of the claims may be signed only once the plan is synced. So when the checkpoint exists, a
//! quorum of each shard's replicas has that shard's part of the archive.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    Certificate, Checkpoint, ItemKind, LaneIndex, ShardIndex, Timestamp, VerifiedRound,
};

use super::bids::{has_elements, summarize_bases, summarize_elements};
use super::claims::summarize_claims;
use super::{Summary, SummaryStatement};
use crate::checkpoint::{LINGER_TIMEOUT, PLANNING_TIMEOUT};
use crate::context::{Context, WriteTicket};
use crate::execution::{Execution, HashedPrefix, TotalError};
use crate::timer::Timer;
use crate::{ArchivePlan, BatchId, ShardPlan, Write};

/// The ciphertexts are hashed whenever this many times `snapshot_bid_count` bids are new. By default that
/// leaves at most 20 ms of hashing for the close.
const HASHING_INTERVAL: usize = 8;

pub(crate) enum SummaryOutput {
    Prefix(HashedPrefix),
    /// The number of accepted bids when the job started, and their summary or its head.
    Bids(usize, Result<Summary, TotalError>),
    /// The final plan and the summary, or an unreadable batch.
    Claims(Result<(Arc<ArchivePlan>, Summary), BatchId>),
}

#[derive(Default)]
pub(crate) struct Summarizer {
    /// The latest summary of bids or its head, with their number. Bids are only ever added, so that identifies them.
    bids: Option<(usize, Arc<Summary>)>,
    /// The latest whole one.
    whole_bids: Option<Arc<Summary>>,
    prefix: HashedPrefix,
    claims: Option<Arc<Summary>>,
    is_running: bool,
    /// A lane whose total failed its check. The replica then signs no summary until it is restarted.
    pub mismatched_lane: Option<LaneIndex>,
    /// The latest plan, from the result on.
    pub plan: Option<Arc<ArchivePlan>>,
    plan_ticket: WriteTicket,
    /// When this replica first had the checkpoint.
    checkpoint_time: Option<Duration>,
}

impl Summarizer {
    pub fn new(stored_plan: Option<&ArchivePlan>) -> Self {
        let plan = stored_plan.filter(|plan| plan.result.is_some());
        Self {
            plan: plan.cloned().map(Arc::new),
            ..Self::default()
        }
    }

    /// Returns the summary of the items accepted so far. That of the bids may be a draft, or only its head.
    pub fn get_summary(&self, execution: &Execution, kind: ItemKind) -> Option<Arc<Summary>> {
        match kind {
            ItemKind::Bid => {
                let (bid_count, summary) = self.bids.as_ref()?;
                (*bid_count == execution.outcomes.bids.count()).then(|| summary.clone())
            }
            ItemKind::Claim => self.claims.clone(),
        }
    }

    /// Returns the summary once this replica may sign it.
    pub fn get_final_summary(
        &self,
        context: &Context,
        execution: &Execution,
        kind: ItemKind,
    ) -> Option<Arc<Summary>> {
        let summary = (self.get_summary(execution, kind)).filter(|_| execution.is_complete(kind));
        summary.filter(|summary| match kind {
            ItemKind::Bid => has_elements(summary),
            ItemKind::Claim => context.is_synced(self.plan_ticket),
        })
    }

    /// Starts the job for the next summary of `shard`, and stores the plan once there is a result.
    pub fn advance_summaries(
        &mut self,
        context: &mut Context,
        execution: &Execution,
        round: &Arc<VerifiedRound>,
        shard: ShardIndex,
        close_time: Option<Timestamp>,
    ) {
        if let (None, Some(bids)) = (&self.plan, execution.get_closed_bids()) {
            let plan = ArchivePlan {
                bids: execution.outcomes.bids.get_batches(),
                result: Some(bids.result.clone()),
                ..ArchivePlan::create_for_shard(round, shard)
            };
            self.store_plan(context, plan.into());
        }
        if self.is_running || self.mismatched_lane.is_some() || execution.has_missing_batches() {
            return;
        }
        self.is_running = match self.get_summary(execution, ItemKind::Bid) {
            None => self.start_bid_job(context, execution, round, close_time),
            Some(head) if !has_elements(&head) => {
                self.start_element_job(context, execution, round, head)
            }
            Some(_) => self.claims.is_none() && self.start_claim_job(context, execution),
        };
    }

    fn start_bid_job(
        &self,
        context: &mut Context,
        execution: &Execution,
        round: &Arc<VerifiedRound>,
        close_time: Option<Timestamp>,
    ) -> bool {
        let is_due = execution.is_complete(ItemKind::Bid)
            || close_time.is_some_and(|time| context.get_time() >= time)
                && execution.poll_settled(context);
        let (bid_count, prefix) = (execution.outcomes.bids.count(), &self.prefix);
        let is_prefix_short = (bid_count - prefix.bid_count) / HASHING_INTERVAL
            >= context.limits().snapshot_bid_count.max(1);
        let bids = (is_due || is_prefix_short).then(|| execution.get_accepted_bids());
        let Some(bids) = bids.flatten() else {
            return false;
        };
        let (round, prefix) = (round.clone(), prefix.clone());
        match is_due {
            true => context.run_job("summarize_bases", move |source, _| {
                SummaryOutput::Bids(bid_count, summarize_bases(&round, &bids, &prefix, source))
            }),
            false => context.run_job("hash_ciphertexts", move |_, _| {
                SummaryOutput::Prefix(bids.extend_prefix(&prefix))
            }),
        }
        true
    }

    fn start_element_job(
        &self,
        context: &mut Context,
        execution: &Execution,
        round: &Arc<VerifiedRound>,
        head: Arc<Summary>,
    ) -> bool {
        let Some(bids) = execution.get_accepted_bids() else {
            return false;
        };
        let bid_count = execution.outcomes.bids.count();
        let (round, draft) = (round.clone(), self.whole_bids.clone());
        context.run_job("summarize_elements", move |source, _| {
            let summary = summarize_elements(&round, &bids, &head, draft.as_deref(), source);
            SummaryOutput::Bids(bid_count, summary)
        });
        true
    }

    fn start_claim_job(&self, context: &mut Context, execution: &Execution) -> bool {
        let (Some(plan), Some(read_claims)) = (self.plan.clone(), execution.get_claim_reader())
        else {
            return false;
        };
        let declaration_batches = execution.outcomes.claims.get_batches();
        context.run_job("summarize_claims", move |source, _| {
            SummaryOutput::Claims(read_claims(source).map(|parts| {
                let mut plan = ArchivePlan {
                    declaration_batches,
                    ..ArchivePlan::clone(&plan)
                };
                let summary = summarize_claims(plan.hash_batches(), parts);
                if let Some(shard) = &mut plan.shard {
                    shard.part_digests = summary.part_digests().to_vec();
                }
                (plan.into(), summary)
            }))
        });
        true
    }

    /// Takes a job's `output`. An error names a batch that has to be fetched again.
    pub fn handle_output(
        &mut self,
        context: &mut Context,
        execution: &Execution,
        output: SummaryOutput,
    ) -> Result<(), BatchId> {
        self.is_running = false;
        match output {
            SummaryOutput::Prefix(prefix) => self.prefix = prefix,
            SummaryOutput::Bids(bid_count, Ok(summary)) => {
                let summary = Arc::new(summary);
                if has_elements(&summary) {
                    self.whole_bids = Some(summary.clone());
                }
                self.bids = Some((bid_count, summary));
            }
            SummaryOutput::Bids(_, Err(TotalError::Unreadable(id))) => return Err(id),
            // A bid that is accepted during the job can fail the check of a correct total.
            SummaryOutput::Bids(bid_count, _) if bid_count != execution.outcomes.bids.count() => {}
            SummaryOutput::Bids(_, Err(TotalError::Mismatch(lane))) => {
                tracing::error!(
                    lane = lane.0,
                    "a lane's total differs from its accepted bids; this replica signs no summary"
                );
                self.mismatched_lane = Some(lane);
            }
            SummaryOutput::Claims(output) => {
                let (plan, summary) = output?;
                if self.get_shard_plan() != plan.shard.as_ref() {
                    self.store_plan(context, plan);
                }
                self.claims = Some(summary.into());
            }
        }
        Ok(())
    }

    fn get_shard_plan(&self) -> Option<&ShardPlan> {
        self.plan.as_ref()?.shard.as_ref()
    }

    fn store_plan(&mut self, context: &mut Context, plan: Arc<ArchivePlan>) {
        self.plan_ticket = context.write(Write::ArchivePlan(plan.clone().into()));
        self.plan = Some(plan);
    }

    /// Adds the verified `certificate` to the plan, if it is that of this replica's summary of the claims.
    pub fn set_certificate(
        &mut self,
        context: &mut Context,
        certificate: &Certificate<SummaryStatement>,
    ) {
        if let (Some(plan), Some(shard), Some(claims)) =
            (&self.plan, self.get_shard_plan(), &self.claims)
            && shard.certificate.is_none()
            && claims.digest() == certificate.statement.digest
        {
            let plan = ArchivePlan {
                shard: Some(ShardPlan {
                    certificate: Some(certificate.clone()),
                    ..shard.clone()
                }),
                ..ArchivePlan::clone(plan)
            };
            self.store_plan(context, plan.into());
        }
    }

    /// Returns whether it is time to leave the round that `checkpoint` has ended. Nobody signs an outcome
    /// or a summary after that, so the replica first waits until it `is_done`, and has a certified plan.
    pub fn poll_end(
        &mut self,
        context: &mut Context,
        round: Option<&VerifiedRound>,
        shard: ShardIndex,
        checkpoint: &Checkpoint,
        is_done: bool,
    ) -> bool {
        if checkpoint.round > context.round {
            return true;
        } else if checkpoint.conclusion.get_cancellation().is_some() {
            // A late void can follow the result.
            if let Some(round) = round.filter(|_| self.plan.is_some()) {
                self.store_plan(context, ArchivePlan::create_for_shard(round, shard).into());
            }
            return true;
        }
        let start = *self.checkpoint_time.get_or_insert(context.now.monotonic);
        let timeout = match self.is_running {
            true => PLANNING_TIMEOUT,
            false => LINGER_TIMEOUT,
        };
        let is_certified = (self.get_shard_plan()).is_some_and(|plan| plan.certificate.is_some());
        is_done && is_certified || context.poll_deadline(Timer::Linger, start + timeout)
    }
}

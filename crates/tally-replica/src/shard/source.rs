//! How a shard's items reach the coordinator: directly on a shared log, and otherwise as summaries.

use std::sync::Arc;

use tally_protocol::{Certificate, Checkpoint, ItemKind, ShardIndex};

use super::Shard;
use crate::context::Context;
use crate::log::Log;
use crate::seam::Stage;
use crate::summary::{AcceptedSet, ReadClaims, ShardSource};
use crate::{AcceptedItems, ArchivePlan, Summary, SummaryStatement};

impl ShardSource for Shard {
    /// Bids are only ever added, so their number identifies the accepted set.
    fn get_bid_version(&self) -> usize {
        self.execution.outcomes.bids.count()
    }

    fn get_element_version(&self) -> Option<usize> {
        Some(0)
    }

    fn poll_settled(&self, context: &mut Context) -> bool {
        self.execution.poll_settled(context)
    }

    fn is_complete(&self, kind: ItemKind) -> bool {
        self.execution.is_complete(kind)
    }

    fn has_every_receipt(&self) -> bool {
        self.execution.has_every_receipt()
    }

    fn get_accepted_set(&self) -> Option<Arc<dyn AcceptedSet>> {
        Some(Arc::new(self.execution.get_accepted_bids()?))
    }

    fn get_claim_reader(&self) -> Option<ReadClaims> {
        self.execution.get_claim_reader()
    }

    fn list_accepted_batches(&self, kind: ItemKind) -> Vec<AcceptedItems> {
        match kind {
            ItemKind::Bid => self.execution.outcomes.bids.get_batches(),
            ItemKind::Claim => self.execution.outcomes.claims.get_batches(),
        }
    }
}

/// Only a shard with a log of its own uses these. `index` says which shard it is.
impl Shard {
    /// Builds the next summary, and stores the shard's plan.
    pub fn advance_summaries(&mut self, context: &mut Context, log: &Log, index: ShardIndex) {
        let stage = self.ledger.stage();
        if let Some(round) = &self.control.round
            && log.is_ready()
            && !matches!(stage, Stage::Preparing | Stage::Cancelled(_))
        {
            let close_time = stage.deadline().map(|deadline| deadline.time);
            (self.summarizer).advance_summaries(context, &self.execution, round, index, close_time);
        }
    }

    /// Returns the summary of the items accepted so far. That of the bids may be a draft.
    pub fn get_summary(&self, kind: ItemKind) -> Option<Arc<Summary>> {
        self.summarizer.get_summary(&self.execution, kind)
    }

    /// Returns the summary once this replica may sign it. A cancellation does not make a draft final.
    pub fn get_final_summary(&self, context: &Context, kind: ItemKind) -> Option<Arc<Summary>> {
        (self.summarizer)
            .get_final_summary(context, &self.execution, kind)
            .filter(|_| !self.ledger.is_cancelled())
    }

    /// Takes a verified `certificate` of either kind. A repeated call has no effect.
    pub fn set_summary_certificate(
        &mut self,
        context: &mut Context,
        certificate: &Certificate<SummaryStatement>,
    ) {
        self.summarizer.set_certificate(context, certificate);
    }

    /// Returns the shard's plan, from the result on.
    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        self.summarizer.plan.clone()
    }

    /// Returns whether it is time to leave the round that `checkpoint` has ended. `are_peers_done` says
    /// whether every live peer has signed the summary of the claims.
    pub fn poll_end(
        &mut self,
        context: &mut Context,
        index: ShardIndex,
        checkpoint: &Checkpoint,
        are_peers_done: bool,
    ) -> bool {
        let is_done = are_peers_done && self.execution.has_every_receipt();
        let round = self.control.round.as_deref();
        (self.summarizer).poll_end(context, round, index, checkpoint, is_done)
    }
}

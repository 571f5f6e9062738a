//! Lays out the archive, and certifies the end of the round (replication.md, section 6, rule 5).
//!
//! A node signs the checkpoint only after its archive is synced. So once the certificate exists, a
//! node that is behind can skip the round.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    Certificate, Checkpoint, Conclusion, ItemKind, PublishedResult, Record, RecordBody, Signed,
    VerifiedRound,
};

use crate::archive_plan::EncodedPlan;
use crate::context::{Context, WriteTicket};
use crate::decryption::Decryption;
use crate::ledger::{Endorsements, Ledger, Stage};
use crate::peers::Peers;
use crate::summary::{ShardSource, merge_declarations};
use crate::timer::Timer;
use crate::{ArchivePlan, BatchId, Write};

/// How long a certified round stays open for live nodes that have not finished their archive, and for
/// this node's receipts.
pub(crate) const LINGER_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a certified round stays open for the job that completes this replica's plan. In a large round
/// that job takes many seconds, and a backfill would take far longer.
pub(crate) const PLANNING_TIMEOUT: Duration = Duration::from_secs(60);

/// A job's result: the conclusion and the encoded plan of the whole archive, or an unreadable batch.
pub(crate) struct FinalPlan(pub Result<(Box<Conclusion>, EncodedPlan), BatchId>);

#[derive(Default)]
pub(crate) struct Checkpointer {
    /// The certified round, once it is in the stored plan.
    pub round: Option<Arc<VerifiedRound>>,
    /// The certified result, and the write of the first plan that has it.
    result: Option<(Arc<PublishedResult>, WriteTicket)>,
    /// The archive up to the result. It is stored, so that a restarted node serves it without a
    /// quorum. The whole one replaces it when the round ends.
    pub plan: Option<Arc<ArchivePlan>>,
    /// Whether `plan` lists a plaintext check, since share sets are overdue. It is then not stored,
    /// and is replaced if they arrive before the claims are closed.
    pub is_provisional: bool,
    /// The statement to sign when the write of the whole plan is synced.
    unsigned: Option<(Checkpoint, WriteTicket)>,
    is_planned: bool,
    /// Whether the job for the whole plan runs.
    is_planning: bool,
    pub endorsements: Endorsements<Checkpoint>,
    /// That of the whole plan, if an earlier run stored it.
    stored_conclusion: Option<Conclusion>,
    /// A peer's proof that this round, or a later one, is over.
    pub received_end: Option<Certificate<Checkpoint>>,
    /// When this node first had the certificate.
    certificate_time: Option<Duration>,
}

impl Checkpointer {
    pub fn new(context: &Context, stored_plan: Option<ArchivePlan>) -> Self {
        let round = stored_plan
            .as_ref()
            .and_then(|plan| VerifiedRound::new(context.committee(), plan.round.clone()?).ok());
        let truncate = |plan: ArchivePlan| ArchivePlan {
            round: plan.round,
            records: plan.records,
            bids: plan.bids,
            shares: plan.shares,
            result: plan.result,
            ..ArchivePlan::default()
        };
        let result = stored_plan.as_ref().and_then(|plan| plan.result.clone());
        let plan = stored_plan.filter(|plan| plan.result.is_some() && !plan.records.is_empty());
        Self {
            result: result.map(|result| (result, WriteTicket::default())),
            round: round.map(|round| Arc::new(round.with_backend(context.config.backend))),
            stored_conclusion: plan.as_ref().and_then(ArchivePlan::get_conclusion),
            plan: plan.map(truncate).map(Arc::new),
            ..Self::default()
        }
    }

    /// Returns the result once it is synced, so that a restarted node still serves it.
    pub fn get_result(&self, context: &Context) -> Option<Arc<PublishedResult>> {
        let (result, ticket) = self.result.as_ref()?;
        context.is_synced(*ticket).then(|| result.clone())
    }

    /// Takes an authentic, synced record.
    pub fn add_record(&mut self, context: &Context, record: &Signed<Record>) {
        if let RecordBody::EndorseCheckpoint {
            checkpoint,
            signature,
        } = &record.statement.body
            && checkpoint.round == context.round
        {
            self.endorsements
                .add(context.committee(), record.signer, checkpoint, *signature);
        }
    }

    /// Stores the round as soon as it is certified, so that a restarted node can take bids at once.
    pub fn store_round(&mut self, context: &mut Context, ledger: &Ledger) {
        if let Some(round) = &ledger.round
            && self.round.replace(round.clone()).is_none()
        {
            let plan = ArchivePlan {
                round: Some(round.certified().clone()),
                ..ArchivePlan::default()
            };
            context.write(Write::ArchivePlan(Arc::new(plan).into()));
        }
    }

    pub fn prepare_checkpoint(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        shard: &dyn ShardSource,
        decryption: &Decryption,
    ) {
        let create_plan = || ArchivePlan {
            round: ledger.round.as_ref().map(|round| round.certified().clone()),
            records: ledger.get_transcript(),
            ..ArchivePlan::default()
        };
        let create_result_plan = |shares| ArchivePlan {
            bids: shard.list_accepted_batches(ItemKind::Bid),
            shares,
            result: decryption.result.clone(),
            ..create_plan()
        };
        let awaits_share_sets = self.plan.is_none() || self.is_provisional && !self.is_planned;
        if awaits_share_sets && decryption.is_finished() {
            let plan = Arc::new(create_result_plan(decryption.get_share_records()));
            self.store_result(context, &plan);
            (self.plan, self.is_provisional) = (Some(plan), false);
        } else if let (None, Some(result)) = (&self.result, &decryption.result) {
            // The share sets are not verified yet.
            let plan = ArchivePlan {
                result: Some(result.clone()),
                records: Vec::new(),
                ..create_plan()
            };
            self.store_result(context, &Arc::new(plan));
        } else if let (None, Some(records)) = (&self.plan, decryption.get_check_records()) {
            let plan = create_result_plan(records.to_vec());
            (self.plan, self.is_provisional) = (Some(Arc::new(plan)), true);
        }
        match (ledger.stage, &self.plan) {
            _ if self.is_planned => {}
            _ if let Some(conclusion) = ledger.get_cancellation() => {
                let plan = create_plan().encode_records().into();
                self.store_plan(context, conclusion, plan);
            }
            (Stage::ClaimsClosed, Some(plan)) if let Some(round) = &ledger.round => {
                self.is_planned = start_final_plan(context, round, shard, plan);
                self.is_planning = self.is_planned;
            }
            _ => {}
        }
        if let Some((checkpoint, _)) = self
            .unsigned
            .take_if(|(_, ticket)| context.is_synced(*ticket))
        {
            let signature = context.sign(checkpoint).signature;
            context.publish_record(RecordBody::EndorseCheckpoint {
                checkpoint,
                signature,
            });
        }
    }

    fn store_result(&mut self, context: &mut Context, plan: &Arc<ArchivePlan>) {
        let ticket = context.write(Write::ArchivePlan(plan.clone().into()));
        self.result = (self.result.take()).or(plan.result.clone().zip(Some(ticket)));
    }

    fn store_plan(&mut self, context: &mut Context, conclusion: Conclusion, plan: EncodedPlan) {
        let (round, ticket) = (context.round, context.write(Write::ArchivePlan(plan)));
        self.unsigned = Some((Checkpoint { round, conclusion }, ticket));
        self.is_planned = true;
    }

    /// Takes the job's output. After an error, the job runs again once that batch is fetched.
    pub fn handle_final_plan(
        &mut self,
        context: &mut Context,
        output: Result<(Box<Conclusion>, EncodedPlan), BatchId>,
    ) -> Result<(), BatchId> {
        (self.is_planned, self.is_planning) = (false, false);
        output.map(|(conclusion, plan)| self.store_plan(context, *conclusion, plan))
    }

    /// Returns the certificate once it is time to leave the round. Nobody signs an outcome after that,
    /// so a node that has lost some of its receipts in a restart first collects them again.
    pub fn get_end(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        shard: &dyn ShardSource,
    ) -> Option<Certificate<Checkpoint>> {
        let certificate = (self.received_end.as_ref()).or(self.endorsements.certificate())?;
        let signers = self.endorsements.signers();
        let start = *self.certificate_time.get_or_insert(context.now.monotonic);
        if self.is_planning
            && certificate.statement.round == context.round
            && !context.poll_deadline(Timer::Linger, start + PLANNING_TIMEOUT)
        {
            return None;
        }
        let is_everyone_done =
            signers.contains(context.node) && peers.live().difference(signers).is_empty();
        let has_receipts = shard.has_every_receipt()
            || (certificate.statement.conclusion.get_cancellation()).is_some();
        let is_done = match self.received_end {
            // A crash of all nodes can leave this log as the only source of the last outcomes.
            Some(_) => {
                self.stored_conclusion != Some(certificate.statement.conclusion)
                    || shard.is_complete(ItemKind::Claim)
            }
            None => is_everyone_done && has_receipts,
        };
        (is_done || context.poll_deadline(Timer::Linger, start + LINGER_TIMEOUT))
            .then(|| certificate.clone())
    }
}

/// Starts the job that adds the claims to `plan`, and returns whether they were ready for it.
fn start_final_plan(
    context: &mut Context,
    round: &Arc<VerifiedRound>,
    shard: &dyn ShardSource,
    plan: &Arc<ArchivePlan>,
) -> bool {
    let (Some(read_claims), Some(result)) = (shard.get_claim_reader(), plan.result.clone()) else {
        return false;
    };
    let (plan, declaration_batches) = (plan.clone(), shard.list_accepted_batches(ItemKind::Claim));
    let round = round.clone();
    context.run_job("plan_archive", move |source, _| {
        let mut plan = ArchivePlan {
            declaration_batches,
            ..ArchivePlan::clone(&plan)
        };
        match read_claims(source) {
            Ok(parts) => plan.declarations = Some(merge_declarations(&round, &result, parts)),
            Err(missing) => return FinalPlan(Err(missing)),
        }
        let conclusion = plan.get_conclusion().expect("the plan is complete");
        FinalPlan(Ok((conclusion.into(), plan.encode_records().into())))
    });
    true
}

//! All work per round: proposals, key generation, the hold, decryption, the result, succession and
//! the checkpoint.
//!
//! The coordinator runs on a [`Log`], holds the key shares, and learns of the bids only through
//! [`crate::seam`].

mod approval;
mod commands;
mod delayed_amendments;
mod hold;
mod shards;
mod status;
mod status_certifier;
mod summaries;

use std::collections::BTreeSet;
use std::sync::Arc;

use tally_crypto::threshold::KeyShare;
use tally_protocol::{
    Certificate, Checkpoint, Digest, Directive, NodeId, PublishedResult, Record, RoundId, Signed,
    StatusCertificate, Timestamp, VerifiedRound,
};

use self::approval::Approval;
pub(crate) use self::approval::ManifestCheck;
use self::hold::{Hold, HoldTimer};
pub(crate) use self::shards::{Relays, ShardTracker};
pub(crate) use self::status::create_log_status;
pub use self::status::{MAX_ENDED_ROUNDS, create_empty_status};
use self::status_certifier::StatusCertifier;
pub(crate) use self::summaries::HashedPart;
use crate::checkpoint::{Checkpointer, FinalPlan};
use crate::context::Context;
use crate::decryption::Decryption;
use crate::dkg::{Participant, Repair, Secrets, ShareMonitor};
use crate::job_output::CoordinatorOutput;
use crate::ledger::{ExtensionPreview, IndexedRoster, Ledger, VerifiedDealing};
use crate::log::{Log, Position};
use crate::seam::{CloseReport, FinalDeadline, RoundState};
use crate::summary::ShardSource;
use crate::{ArchivePlan, Batch, BatchId, Directory, Message, StoredState};

pub(crate) struct Coordinator {
    /// The ends of the earlier rounds, oldest first.
    checkpoints: Vec<Certificate<Checkpoint>>,
    ledger: Ledger,
    extension_preview: ExtensionPreview,
    approval: Approval,
    relayed_proposals: BTreeSet<Digest>,
    secrets: Secrets,
    participant: Participant,
    repair: Repair,
    share_monitor: ShareMonitor,
    /// The shard's latest report, if it has an open set.
    close: Option<CloseReport>,
    hold_timer: HoldTimer,
    decryption: Decryption,
    checkpointer: Checkpointer,
    status_certifier: StatusCertifier,
}

impl Coordinator {
    /// Takes the archive plan and the secrets out of `stored`.
    pub fn new(context: &Context, stored: &mut StoredState) -> Self {
        Self {
            checkpoints: stored.checkpoints.clone(),
            ledger: Ledger::default(),
            extension_preview: ExtensionPreview::default(),
            approval: Approval::default(),
            relayed_proposals: BTreeSet::new(),
            secrets: Secrets::load(stored.secrets.take()),
            participant: Participant::default(),
            repair: Repair::default(),
            share_monitor: ShareMonitor::default(),
            close: None,
            hold_timer: HoldTimer::default(),
            decryption: Decryption::default(),
            checkpointer: Checkpointer::new(context, stored.archive_plan.take()),
            status_certifier: StatusCertifier::default(),
        }
    }

    pub fn get_round(&self) -> Option<Arc<VerifiedRound>> {
        self.checkpointer.round.clone()
    }

    pub fn get_result(&self, context: &Context) -> Option<Arc<PublishedResult>> {
        self.checkpointer.get_result(context)
    }

    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        self.checkpointer.plan.clone()
    }

    pub fn has_provisional_archive(&self) -> bool {
        self.checkpointer.is_provisional
    }

    pub fn get_pending_close(&self) -> Option<Timestamp> {
        let terms = self.ledger.terms.as_ref()?;
        self.decryption.result.is_none().then_some(terms.close_time)
    }

    /// Returns whether this node has its share of the round's final keys.
    pub fn has_key_share(&self) -> bool {
        self.get_key_share().is_some()
    }

    fn get_key_share(&self) -> Option<Arc<KeyShare>> {
        let keys = self.ledger.key_generation.keys.as_ref()?;
        self.secrets.get_key_share(keys.statement.dealers).cloned()
    }

    pub fn get_directive(&self) -> Option<Directive> {
        self.ledger.get_directive()
    }

    /// Returns the certified round if its shards have logs of their own.
    pub fn get_sharded_round(&self) -> Option<&Arc<VerifiedRound>> {
        let round = (self.ledger.round.as_ref()).or(self.checkpointer.round.as_ref());
        round.filter(|round| round.shard_count().get() > 1)
    }

    /// Returns the latest checkpoint that this node knows of.
    pub fn get_latest_checkpoint(&self) -> Option<&Certificate<Checkpoint>> {
        (self.checkpointer.received_end.as_ref())
            .or(self.checkpointer.endorsements.certificate())
            .or(self.checkpoints.last())
    }

    pub fn status_certificate(&self) -> Option<&StatusCertificate> {
        self.status_certifier.certificate()
    }

    pub fn get_round_state(&self) -> RoundState {
        let stored_result = || self.checkpointer.plan.as_ref()?.result.clone();
        RoundState {
            terms: (self.ledger.terms.as_ref())
                .map(|terms| (terms.manifest.clone(), terms.close_time)),
            round: self.get_round(),
            ordered_close_time: self.extension_preview.close_time(),
            opened_at: None,
            claim_deadline: None,
            result: self.decryption.result.clone().or_else(stored_result),
        }
    }

    /// Reads a `message` of a peer that is in `round`, which may be any round.
    pub fn observe_message(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        round: RoundId,
        message: &Message,
    ) {
        match message {
            Message::Checkpoint(certificate)
                if certificate.statement.round >= context.round
                    && certificate.verify(context.committee()).is_ok() =>
            {
                self.checkpointer.received_end = Some(certificate.clone());
            }
            Message::Heartbeat(_) if round < context.round => {
                if let Some(certificate) = self.checkpoints.last() {
                    context.send(peer, Message::Checkpoint(certificate.clone()));
                }
            }
            Message::Heartbeat(heartbeat) if round == context.round => {
                if let Some(status) = &heartbeat.status {
                    self.status_certifier.handle_status(context, peer, status);
                }
            }
            _ => {}
        }
    }

    /// Handles a `message` of this round, or ignores it if it is not for a coordinator.
    pub fn handle_message(&mut self, context: &mut Context, peer: NodeId, message: Message) {
        match message {
            Message::GetRepair {
                helpers,
                transport_key,
            } => {
                if let (Some(keys), Some(share)) =
                    (&self.ledger.key_generation.keys, self.get_key_share())
                {
                    let repair = &mut self.repair;
                    repair.handle_request(context, keys, &share, peer, &helpers, transport_key);
                }
            }
            Message::Repair {
                transport_key,
                contribution,
            } => (self.repair).handle_contribution(peer, transport_key, contribution),
            message => {
                let round = self.ledger.round.as_deref();
                (self.decryption).handle_message(context, round, peer, message)
            }
        }
    }

    /// Takes a job's `output`. An error names a batch that the shard has to fetch again.
    pub fn handle_output(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        output: CoordinatorOutput,
    ) -> Result<(), BatchId> {
        let (mempool, secrets) = (&mut log.mempool, &mut self.secrets);
        match output {
            CoordinatorOutput::FinalPlan(FinalPlan(output)) => {
                self.checkpointer.handle_final_plan(context, output)?
            }
            CoordinatorOutput::Dealing(VerifiedDealing(dealing)) => {
                self.ledger.handle_dealing_check(dealing)
            }
            CoordinatorOutput::Roster(IndexedRoster(proposal)) => {
                self.ledger.handle_indexed_roster(proposal)
            }
            CoordinatorOutput::ManifestCheck(ManifestCheck(digest, defect)) => {
                self.approval.handle_manifest_check(digest, defect)
            }
            CoordinatorOutput::Keys(output) => {
                (self.participant).handle_output(context, &self.ledger, secrets, output)
            }
            CoordinatorOutput::EncodedRecord(record) => {
                mempool.store_signed_record(context, record.0)
            }
            CoordinatorOutput::Repair(output) => {
                self.repair.handle_output(context, secrets, output)
            }
            CoordinatorOutput::PartialDecryption(output) => {
                (self.decryption.partial).handle_output(context, mempool, output)
            }
            CoordinatorOutput::Decryption(output) => {
                self.decryption.handle_output(context, mempool, output)
            }
            CoordinatorOutput::Search(output) => {
                self.decryption.search.handle_output(context, output)
            }
        }
        Ok(())
    }

    /// Resumes the jobs that could not read batch `id`, which has been synced.
    pub fn handle_synced(&mut self, id: BatchId) {
        self.decryption.partial.handle_synced(id);
    }

    /// Takes a synced `batch` with a record, whether or not it is ordered.
    pub fn add_record(&mut self, context: &Context, batch: &Batch) {
        if let Some(record) = batch.record() {
            self.approval
                .add_record(context, self.close.as_ref(), record);
            self.decryption.add_record(context, batch.id(), record);
            self.checkpointer.add_record(context, record);
        }
    }

    /// Applies the next `record` of the log, or returns `false` if a job has to check it first.
    pub fn try_apply_record(
        &mut self,
        context: &mut Context,
        position: Position,
        record: &Signed<Record>,
    ) -> bool {
        self.ledger.try_apply(context, position, record)
    }

    /// Updates what a restarted shard needs, after the entries of `log` are applied.
    pub fn update_round(&mut self, context: &mut Context, log: &Log) {
        self.checkpointer.store_round(context, &self.ledger);
        if let Some(round) = self.checkpointer.round.as_ref().filter(|_| !log.is_ready()) {
            (self.extension_preview).update_close_time(context, &self.ledger, round, &log.entries);
        }
    }

    /// Takes the shard's `report` on its open set, and returns that deadline if it is final.
    pub fn handle_close_report(
        &mut self,
        context: &mut Context,
        report: Option<CloseReport>,
    ) -> Option<FinalDeadline> {
        self.close = report;
        (self.hold_timer).update_hold(context, &self.ledger, report.as_ref());
        let is_final = self.hold_timer.hold() == Hold::Released
            && !(self.approval.delayed).is_delaying_seal(context, &self.ledger);
        is_final.then_some(FinalDeadline(report?.deadline))
    }

    /// Votes on the close of `shards` that have logs of their own, and collects their summaries. On a
    /// shared log, the shard's votes are also the coordinator's.
    pub fn close_shards(&mut self, context: &mut Context, log: &Log, shards: &mut ShardTracker) {
        let report = shards.update_close(context, log, &self.ledger);
        let final_deadline = self.handle_close_report(context, report);
        if let Some(report) = report.filter(|_| log.is_current()) {
            shards.publish_votes(context, &self.ledger, &report, final_deadline);
        }
        shards.collect_summaries(context, log, &self.ledger);
    }

    /// Erases the secrets of an abandoned attempt, or of a round that needs no further decryption.
    pub fn erase_unneeded_secrets(&mut self, context: &mut Context) {
        (self.secrets).enter_attempt(context, self.ledger.key_generation.attempt);
        let has_result = self.checkpointer.get_result(context).is_some()
            || self.decryption.endorsements.certificate().is_some();
        // Records count only once they are synced, so a stalled disk hides the result and a cancellation.
        let is_reported_over = context.is_stalled(Directory::Data)
            && self.status_certifier.is_decryption_over(context);
        if self.ledger.is_cancelled() || has_result || is_reported_over {
            self.erase_secrets(context);
        }
    }

    pub fn erase_secrets(&mut self, context: &mut Context) {
        self.secrets.erase(context);
        self.repair.cancel_attempt();
    }

    /// Answers proposals, and generates or repairs keys.
    pub fn perform_duties(&mut self, context: &mut Context, log: &Log) {
        // A duty that acted on an old state of the ledger could replace good secrets.
        if !log.is_current() {
            return;
        }
        // An answer is final, so it must rest neither on one clock nor on an old close_time. A record
        // that is not read yet may be this node's objection.
        if log.connectivity.is_synchronized && !log.is_loading_records() {
            (self.approval).answer_proposals(context, &self.ledger, self.hold_timer.hold());
        }
        self.maintain_key_share(context, log);
    }

    pub fn prepare_checkpoint(
        &mut self,
        context: &mut Context,
        log: &Log,
        shard: &dyn ShardSource,
    ) {
        if log.is_current() {
            (self.checkpointer).prepare_checkpoint(context, &self.ledger, shard, &self.decryption);
        }
    }

    pub fn decrypt_totals(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        shard: &dyn ShardSource,
    ) {
        let Self {
            ledger,
            secrets,
            decryption,
            ..
        } = self;
        if let (Some(round), Some(keys)) = (&ledger.round, &ledger.key_generation.keys)
            && log.is_ready()
            && !ledger.is_cancelled()
            && !decryption.is_finished()
        {
            let (peers, combiners) = (&log.peers, ledger.voiding.combiners);
            let share =
                (decryption.partial).produce_shares(context, peers, ledger, keys, shard, secrets);
            decryption.decrypt_chunks(context, log, round, keys, combiners, share);
            let may_endorse = ledger.may_endorse_result(context.node);
            decryption.produce_result(context, round, &ledger.events, may_endorse);
            if decryption.has_decrypted(context.node) {
                self.share_monitor.handle_decryption(context, ledger);
            }
        }
    }

    fn maintain_key_share(&mut self, context: &mut Context, log: &Log) {
        let (ledger, peers) = (&self.ledger, &log.peers);
        let has_share = self.has_key_share() || self.participant.is_opening();
        let needs_shares = ledger.round.is_some()
            && !self.secrets.is_erased()
            && !self.decryption.has_decrypted(context.node);
        (self.share_monitor).check_shares(context, peers, ledger, needs_shares, has_share);
        if self.secrets.is_erased() {
            return;
        }
        (self.participant).run_phase(context, peers, ledger, &mut self.secrets);
        if let Some(keys) = &ledger.key_generation.keys
            && !self.has_key_share()
            && !self.participant.is_opening()
        {
            self.repair.run_attempts(context, peers, keys);
        }
    }

    /// Returns the checkpoint's certificate once it is time to leave the round.
    pub fn poll_end(
        &mut self,
        context: &mut Context,
        log: &Log,
        shard: &dyn ShardSource,
    ) -> Option<Certificate<Checkpoint>> {
        self.checkpointer.get_end(context, &log.peers, shard)
    }
}

#[cfg(test)]
impl Coordinator {
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    /// Acts as if an earlier run had stored `round`.
    pub fn set_round(&mut self, round: Arc<VerifiedRound>) {
        self.checkpointer.round = Some(round);
    }
}

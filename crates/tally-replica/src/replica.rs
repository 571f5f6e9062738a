//! Routes events to the parts of a replica, and advances them in the order in which data flows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand_core::CryptoRng;
use tally_crypto::threshold::KeyShare;
use tally_protocol::{
    Certificate, Checkpoint, Digest, ItemKind, NodeId, NodeSet, PublishedResult, RoundId,
    VerifiedRound,
};

use crate::approval::{Approval, ManifestCheck};
use crate::checkpoint::{Checkpointer, FinalPlan};
use crate::close::{self, Close};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::decryption::Decryption;
use crate::dkg::{Participant, Repair, Secrets, ShareMonitor};
use crate::execution::Execution;
use crate::ingress::{self, ClientRequest, Ingress, StartupQueue};
use crate::job_output::Output;
use crate::ledger::{Ledger, VerifiedDealing};
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::{OwnState, Peers};
use crate::status_certifier::StatusCertifier;
use crate::{
    Action, ArchivePlan, Batch, BatchId, Config, Envelope, Event, Message, Now, StoredState,
    get_current_round,
};

/// The number of stored records that one job reads at a start.
const RECORDS_PER_JOB: usize = 16;

/// One node's state machine for one round.
///
/// The host calls [`Self::handle_event`] for each event that it has, then [`Self::poll_actions`]
/// once, and performs the actions in order. It polls again after the next event or at
/// [`Self::next_wakeup`], whichever is first.
pub struct Replica {
    pub(crate) context: Context,
    pub(crate) checkpoints: Vec<Certificate<Checkpoint>>,
    pub(crate) peers: Peers,
    pub(crate) mempool: Mempool,
    pub(crate) consensus: Consensus,
    pub(crate) ledger: Ledger,
    pub(crate) execution: Execution,
    pub(crate) ingress: Ingress,

    startup_queue: StartupQueue,
    outbox: Outbox,
    pub(crate) secrets: Secrets,
    pub(crate) approval: Approval,
    pub(crate) relayed_proposals: BTreeSet<Digest>,
    participant: Participant,
    pub(crate) repair: Repair,
    pub(crate) share_monitor: ShareMonitor,
    pub(crate) close: Close,
    pub(crate) decryption: Decryption,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) status_certifier: StatusCertifier,

    /// The records of an earlier run that are not read yet.
    unloaded_records: Vec<BatchId>,
    is_loading_records: bool,
    /// Whether the ledger has caught up with the committee since this start.
    pub(crate) is_ready: bool,
    /// Whether execution has not yet caught up with the ledger since this start.
    pub(crate) is_resuming: bool,
    has_ended: bool,
}

impl Replica {
    /// Creates the replica for the round after the last of `stored.checkpoints`.
    ///
    /// # Panics
    ///
    /// If `config.identity` is not in `config.committee`.
    pub fn new(
        config: Config,
        stored: StoredState,
        rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let approval = Approval::new(&stored.checkpoints);
        let round = get_current_round(&config.committee, &stored.checkpoints);
        let mut context = Context::new(config, round, rng, now);
        let mut mempool = Mempool::new(&stored.batches);
        let consensus = Consensus::new(&mut context, &mut mempool, &stored.commits, &stored.votes);
        mempool.restore_unordered(&context, &stored.batches, &stored.announcements);
        let checkpointer = Checkpointer::new(&context, stored.archive_plan);
        if let Some(round) = &checkpointer.round {
            context.set_manifest(round.manifest());
        }
        let mut execution = Execution::new(consensus.get_ordered_block_ids());
        let (mut records, items): (Vec<_>, Vec<_>) =
            stored.batches.into_iter().partition(|id| id.kind.is_none());
        records.reverse();
        let mut ingress = Ingress::default();
        ingress.uncounted.add_omissions(&stored.omissions);
        for id in items {
            execution.add_batch(&context, &mempool, id, None);
            ingress.uncounted.add_stored_batch(id);
        }
        // A request can come before the first poll.
        let (peers, ledger) = (Peers::default(), Ledger::default());
        let mut close = Close::new(&stored.uptimes);
        close.update_set(&close::Environment {
            ledger: &ledger,
            round: checkpointer.round.as_deref(),
            mempool: &mempool,
            peers: &peers,
            is_ready: false,
            is_serving: true,
            is_awaiting_amendment: false,
            height: consensus.height(),
        });
        Self {
            context,
            checkpoints: stored.checkpoints,
            peers,
            mempool,
            consensus,
            ledger,
            execution,
            ingress,
            startup_queue: StartupQueue::new(now.monotonic),
            outbox: Outbox::default(),
            secrets: Secrets::load(stored.secrets),
            approval,
            relayed_proposals: BTreeSet::new(),
            participant: Participant::default(),
            repair: Repair::default(),
            share_monitor: ShareMonitor::default(),
            close,
            decryption: Decryption::default(),
            checkpointer,
            status_certifier: StatusCertifier::default(),
            unloaded_records: records,
            is_loading_records: false,
            is_ready: false,
            is_resuming: true,
            has_ended: false,
        }
    }

    /// This node.
    pub fn node(&self) -> NodeId {
        self.context.node
    }

    /// This replica's round.
    pub fn round(&self) -> RoundId {
        self.context.round
    }

    /// Returns the manifest and keys, once they are certified.
    pub fn get_round(&self) -> Option<Arc<VerifiedRound>> {
        self.checkpointer.round.clone()
    }

    /// Returns the result, once a quorum has signed it and this node has stored it.
    pub fn get_result(&self) -> Option<Arc<PublishedResult>> {
        self.checkpointer.get_result(&self.context)
    }

    /// Returns the layout of the archive up to the result, once that is certified and this node has
    /// verified the shares of every chunk.
    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        self.checkpointer.plan.clone()
    }

    /// Returns the batches with an accepted item of `carrier`, once this node has caught up.
    pub fn list_carrier_batches(
        &self,
        carrier: tally_protocol::CarrierIndex,
        query: tally_protocol::RecordQuery,
    ) -> Option<Vec<crate::AcceptedItems>> {
        let outcomes = &self.execution.outcomes;
        let batches = (outcomes.bids.list_batches(carrier, query.known_bids))
            .chain(outcomes.claims.list_batches(carrier, query.known_claims));
        let is_behind = !self.execution.has_verified_outcomes(ItemKind::Claim)
            || match self.ledger.is_closed(ItemKind::Bid) {
                true => !self.execution.is_complete(ItemKind::Bid),
                false => query.require_closed,
            };
        (self.has_reported_blocks() && !is_behind).then(|| batches.cloned().collect())
    }

    /// Returns whether this node has the log that its peers had at its start. After a timeout it does its
    /// duties without that.
    pub(crate) fn has_reported_blocks(&self) -> bool {
        self.is_ready && self.consensus.height() >= self.consensus.reported_height()
    }

    /// Returns the close of bidding, including extensions, until the round has a result.
    pub fn get_pending_close(&self) -> Option<tally_protocol::Timestamp> {
        let terms = self.ledger.terms.as_ref()?;
        self.decryption.result.is_none().then_some(terms.close_time)
    }

    /// Returns the round trip time to the slowest peer of the fastest quorum.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.peers.quorum_round_trip()
    }

    /// Returns the round trip time to the slowest live peer.
    pub fn get_max_round_trip(&self) -> Duration {
        let round_trips =
            (self.peers.live().iter()).filter_map(|node| self.peers.get_round_trip(node));
        round_trips.max().unwrap_or_default()
    }

    /// The monotonic time at which to poll if no event comes first.
    pub fn next_wakeup(&self) -> Duration {
        self.context.next_wakeup()
    }

    /// Takes one input. Its consequences come out of the next [`Self::poll_actions`].
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.context.now = now;
        match event {
            Event::Message(peer, envelope) => self.handle_envelope(peer, envelope),
            Event::Disconnected(peer) => self.peers.handle_disconnect(peer),
            Event::Synced {
                directory,
                write_count,
            } => self.context.handle_synced(directory, write_count),
            Event::JobDone(output) => self.handle_output(output.into_output()),
            Event::BatchUnreadable(id) => self.mempool.handle_unreadable(&self.context, id),
            Event::ReadsStalled(is_stalled) => self.context.has_stalled_reads = is_stalled,
            Event::ApiStalled(is_stalled) => self.ingress.service.is_api_stalled = is_stalled,
            Event::RequestCancelled(id) => self.ingress.cancel_request(id),
            Event::Request {
                id,
                request,
                max_wait,
                reports_lag,
                age,
            } => {
                let request = ClientRequest {
                    id: Some(id),
                    request,
                    max_wait,
                    reports_lag,
                    read_at: now.monotonic.saturating_sub(age),
                    noted_ids: Vec::new(),
                };
                let view = self.close.get_view(&self.context);
                if let Some(request) = self.startup_queue.defer_request(
                    &view,
                    self.checkpointer.round.as_deref(),
                    &mut self.ingress.uncounted,
                    request,
                ) {
                    self.handle_request(request, age);
                }
            }
        }
    }

    /// Handles a `request` whose last byte was read `age` ago.
    fn handle_request(&mut self, request: ClientRequest, age: Duration) {
        let close = self.close.get_past_view(&self.context, age);
        self.serve_clients(|ingress, environment| {
            environment.close = close;
            let max_wait = match request.reports_lag && environment.is_lagging() {
                true => Duration::ZERO,
                false => request.max_wait,
            };
            ingress.handle_request(environment, request.id, request.request, max_wait)
        });
    }

    fn handle_envelope(&mut self, peer: NodeId, Envelope { round, message }: Envelope) {
        if !self.context.peers().contains(peer) {
            return;
        }
        self.peers.handle_activity(&self.context, peer, round);
        match message {
            Message::Checkpoint(certificate)
                if certificate.statement.round >= self.round()
                    && certificate.verify(self.context.committee()).is_ok() =>
            {
                self.checkpointer.received_end = Some(certificate);
            }
            Message::Heartbeat(_) if round < self.round() => {
                if let Some(certificate) = self.checkpoints.last() {
                    self.context
                        .send(peer, Message::Checkpoint(certificate.clone()));
                }
            }
            message if round == self.round() => self.handle_message(peer, message),
            _ => {}
        }
    }

    fn handle_message(&mut self, peer: NodeId, message: Message) {
        let Self {
            context,
            mempool,
            consensus,
            execution,
            ..
        } = self;
        match message {
            Message::Heartbeat(heartbeat) => {
                if let Some(status) = &heartbeat.status {
                    self.status_certifier.handle_status(context, peer, status);
                }
                let delay = heartbeat.receipt_delay.as_ref();
                (self.ingress.delay_certifier).handle_measurement(context, peer, delay);
                self.peers.handle_heartbeat(context, peer, heartbeat)
            }
            Message::Batch(batch) => {
                let view = self.close.get_view(context);
                mempool.handle_batch(context, &view, &self.peers, peer, batch);
            }
            Message::Acknowledge(message) => {
                let view = self.close.get_view(context);
                mempool.handle_acknowledgement(context, &view, peer, &message);
            }
            Message::Offer(offer) => {
                mempool.handle_offer(context, &self.close.get_view(context), peer, &offer)
            }
            Message::Fetch { ids, with_hints } => {
                mempool.handle_fetch(context, peer, &ids, with_hints)
            }
            Message::Missing(ids) => mempool.handle_missing(context, &self.peers, peer, &ids),
            Message::Consensus(message) => consensus.handle_message(context, peer, message),
            Message::GetCommit(height) => consensus.handle_commit_request(peer, height),
            Message::Commit(commit) => consensus.handle_commit(context, mempool, commit),
            Message::GetRecoveryReport(nonce) => {
                consensus.send_recovery_report(context, peer, nonce)
            }
            Message::RecoveryReport(report) => {
                consensus.handle_recovery_report(context, peer, report)
            }
            Message::OutcomeSignatures(signatures) => {
                execution
                    .receipts
                    .handle_signatures(context, peer, &signatures, consensus.height())
            }
            Message::GetOutcomeSignatures(heights) => {
                execution.receipts.send_signatures(context, peer, &heights)
            }
            Message::GetOutcomes(indices) => execution.exporter.handle_request(peer, indices),
            Message::Outcomes { start, blocks } => execution
                .importer
                .handle_reply(context, peer, start, blocks),
            Message::GetRepair {
                helpers,
                transport_key,
            } => {
                if let (Some(keys), Some(share)) =
                    (&self.ledger.key_generation.keys, self.get_key_share())
                {
                    self.repair.handle_request(
                        &mut self.context,
                        keys,
                        &share,
                        peer,
                        &helpers,
                        transport_key,
                    );
                }
            }
            Message::Repair {
                transport_key,
                contribution,
            } => self
                .repair
                .handle_contribution(peer, transport_key, contribution),
            Message::Trails(trails) => self.decryption.search.handle_trails(context, peer, trails),
            Message::Solutions(solutions) => {
                self.decryption.search.handle_solutions(peer, solutions)
            }
            Message::ChunkReport(report) => self.decryption.add_report(context, peer, report),
            Message::CheckShares(shares) => self.decryption.reports.add_check_shares(peer, shares),
            Message::Downtime(report) => self.close.add_downtime_report(context, peer, report),
            Message::Checkpoint(_) | Message::BackfillRequest(_) | Message::BackfillReply(_) => {}
        }
    }

    fn handle_output(&mut self, output: Output) {
        let Self {
            context,
            mempool,
            ledger,
            secrets,
            ..
        } = self;
        match output {
            Output::Verdicts(verdicts) => {
                self.execution.handle_verdicts(context, mempool, verdicts)
            }
            Output::Execution(output) => self.execution.handle_output(context, mempool, output),
            Output::FinalPlan(FinalPlan(output)) => {
                if let Err(missing) = self.checkpointer.handle_final_plan(context, output) {
                    self.execution.refetch_batch(context, mempool, missing);
                }
            }
            Output::Screened(screened) => self.serve_clients(|ingress, environment| {
                ingress.handle_screened(environment, screened)
            }),
            Output::Dealing(VerifiedDealing(dealing)) => ledger.handle_dealing_check(dealing),
            Output::ManifestCheck(ManifestCheck(digest, defect)) => {
                self.approval.handle_manifest_check(digest, defect)
            }
            Output::UncountedItems(items) => self.ingress.uncounted.handle_items(items),
            Output::Keys(output) => self
                .participant
                .handle_output(context, ledger, secrets, output),
            Output::Repair(output) => self.repair.handle_output(context, secrets, output),
            Output::PartialDecryption(output) => self
                .decryption
                .partial
                .handle_output(context, mempool, output),
            Output::Decryption(output) => self.decryption.handle_output(context, mempool, output),
            Output::Walks(walks) => self.decryption.search.handle_walks(context, walks),
            Output::Records(batches) => {
                self.is_loading_records = false;
                for (id, batch) in batches {
                    match batch {
                        Some(batch) => self.add_record(&batch),
                        None => self.mempool.handle_unreadable(&self.context, id),
                    }
                }
            }
        }
    }

    /// Advances every part, and returns what the host has to do.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.context.now = now;
        self.context.reset_wakeup();
        if !self.has_ended {
            let reconnected = self.peers.update_liveness(&self.context);
            self.take_stored_batches();
            self.advance_log(reconnected);
            let view = self.close.get_view(&self.context);
            for mut request in self.startup_queue.take_requests(&mut self.context, &view) {
                // Timestamps have whole milliseconds. Rounding down could move the arrival past the deadline.
                let age_ns = (now.monotonic - request.read_at).as_nanos();
                let age = Duration::from_millis(age_ns.div_ceil(1_000_000) as u64);
                request.max_wait = request.max_wait.saturating_sub(age);
                if (self.close.get_past_view(&self.context, age).admission).is_none() {
                    request.handle_expiry(&mut self.context, &mut self.ingress.uncounted);
                }
                self.handle_request(request, age);
            }
            self.serve_clients(Ingress::publish_batches);
            self.advance_round();
            self.serve_clients(Ingress::process_requests);
            self.execution.receipts.start_read(&mut self.context);
            if self.is_ready {
                let status = self.get_round_status();
                self.status_certifier.update_status(&self.context, status);
            }
            // The delay of an isolated node says nothing about the receipts of the others.
            let delay = match self.peers.is_isolated(&self.context) {
                true => Duration::ZERO,
                false => {
                    self.mempool.get_ordering_delay(now.monotonic)
                        + self.execution.get_delay(now.monotonic)
                }
            };
            let state = OwnState {
                receipt_delay: (self.ingress.delay_certifier).report_delay(&self.context, delay),
                height: self.consensus.height(),
                is_recovering: self.consensus.is_recovering()
                    || self.context.has_stalled_directory(),
                has_key_share: self.get_key_share().is_some(),
                credit: self.mempool.grant_credit(&self.context, &self.peers),
                uptime: self.close.get_report(),
                status: self.status_certifier.own_status(),
            };
            self.peers.send_heartbeats(&mut self.context, &state);
            self.end_round();
        }
        self.context.take_actions()
    }

    /// Hands each batch that is now known to be on disk to the parts that read it.
    fn take_stored_batches(&mut self) {
        if !self.is_loading_records && !self.unloaded_records.is_empty() {
            self.is_loading_records = true;
            let ids = self
                .unloaded_records
                .split_off(self.unloaded_records.len().saturating_sub(RECORDS_PER_JOB));
            self.context.run_job("load_records", move |source, _| {
                Output::Records(
                    ids.into_iter()
                        .rev()
                        .map(|id| (id, source.read_batch(&id)))
                        .collect(),
                )
            });
        }
        let view = self.close.get_view(&self.context);
        while let Some(batch) = self.mempool.take_synced(&mut self.context, &view) {
            self.decryption.partial.handle_synced(batch.id());
            if batch.record().is_some() {
                self.add_record(&batch);
            } else {
                // Peers may refuse the batch of an origin near its quota, so a resend is published again.
                let has_spare_quota = |origin| {
                    self.mempool
                        .has_spare_quota(&self.context, origin, batch.id().kind)
                };
                if batch
                    .origin()
                    .is_none_or(|origin| origin == self.context.node || has_spare_quota(origin))
                {
                    self.ingress.index_batch(&batch);
                }
                if self.mempool.take_expedited(&batch.id()) {
                    continue;
                }
                self.execution
                    .add_batch(&self.context, &self.mempool, batch.id(), Some(batch));
            }
        }
    }

    fn add_record(&mut self, batch: &Batch) {
        if let Some(record) = batch.record() {
            self.outbox.add_record(&self.context, batch.id(), record);
            self.ledger.add_record(&self.context, batch.id(), record);
            (self.approval.delayed).add_record(&self.context, &self.close, record);
            self.decryption
                .add_record(&self.context, batch.id(), record);
            self.checkpointer.add_record(&self.context, record);
        }
    }

    /// Dissemination, ordering, the ledger and the close.
    fn advance_log(&mut self, reconnected: NodeSet) {
        let Self {
            context,
            mempool,
            peers,
            consensus,
            ledger,
            execution,
            ..
        } = self;
        mempool.send_acknowledgements(context, peers, reconnected);
        consensus.decide_blocks(context, mempool, peers, reconnected);
        for block in consensus.take_ordered_blocks() {
            ledger.add_block(context, mempool, block);
        }
        while let Some(block) = ledger.apply_entries(context) {
            self.ingress.uncounted.mark_counted(&block.batches);
            execution.add_block(context, mempool, block, context.now.monotonic);
        }
        if let Some(terms) = &ledger.terms {
            context.set_manifest(&terms.manifest);
        }
        for kind in [ItemKind::Bid, ItemKind::Claim] {
            if ledger.is_closed(kind) && execution.close(kind) {
                mempool.close(kind);
            }
        }
        self.is_ready |= !consensus.is_recovering() && ledger.is_idle();
        self.checkpointer.store_round(context, ledger);
        let environment = close::Environment {
            ledger,
            round: self.checkpointer.round.as_deref(),
            mempool,
            peers,
            is_ready: self.is_ready,
            is_serving: self.ingress.service.is_serving(context.now.monotonic),
            is_awaiting_amendment: self.approval.delayed.is_delaying_seal(context, ledger),
            height: consensus.height(),
        };
        self.close.update_state(context, &environment);
    }

    /// Execution, and this node's duties.
    fn advance_round(&mut self) {
        let has_reported_blocks = self.has_reported_blocks();
        let Self {
            context,
            mempool,
            peers,
            ledger,
            execution,
            secrets,
            decryption,
            ..
        } = self;
        secrets.enter_attempt(context, ledger.key_generation.attempt);
        let has_result = self.checkpointer.get_result(context).is_some()
            || decryption.endorsements.certificate().is_some();
        // Records count only once they are synced, so a stalled disk hides the result and a cancellation.
        let is_reported_over = context.is_stalled(crate::Directory::Data)
            && self.status_certifier.is_decryption_over(context);
        if ledger.is_cancelled() || has_result || is_reported_over {
            secrets.erase(context);
            self.repair.cancel_attempt();
        }
        if let Some(round) = &self.checkpointer.round {
            execution.start_restore(context, round);
        }
        if let (Some(round), Some(keys), false) = (
            &ledger.round,
            &ledger.key_generation.keys,
            ledger.is_cancelled(),
        ) {
            let stored_result = || self.checkpointer.plan.as_ref()?.result.as_ref();
            let result = decryption.result.as_ref().or_else(stored_result);
            execution.process_blocks(context, mempool, peers, round, result);
            if self.is_ready && !decryption.is_finished() {
                let share = (decryption.partial)
                    .produce_shares(context, peers, ledger, keys, execution, secrets);
                decryption.decrypt_chunks(context, peers, round, keys, share);
                let may_endorse = ledger.may_endorse_result(context.node);
                decryption.produce_result(context, round, &ledger.events, may_endorse);
                if decryption.has_decrypted(context.node) {
                    self.share_monitor.handle_decryption(context, ledger);
                }
            }
        }
        // A duty that acted on an old state of the ledger could replace good secrets.
        if self.is_ready && ledger.is_idle() {
            // A record that is not read yet may be this node's objection.
            if !self.is_loading_records {
                self.approval.answer_proposals(context, ledger, &self.close);
            }
            self.is_resuming &= !has_reported_blocks
                || !execution.is_caught_up(context, self.consensus.reported_height());
            let keys = ledger.key_generation.keys.as_ref();
            let has_share = keys
                .is_some_and(|keys| secrets.get_key_share(keys.statement.dealers).is_some())
                || self.participant.is_opening();
            let needs_shares = ledger.round.is_some()
                && !secrets.is_erased()
                && !decryption.has_decrypted(context.node);
            self.share_monitor
                .check_shares(context, peers, ledger, needs_shares, has_share);
            if !secrets.is_erased() {
                self.participant.run_phase(context, peers, ledger, secrets);
                if let Some(keys) = &ledger.key_generation.keys
                    && secrets.get_key_share(keys.statement.dealers).is_none()
                    && !self.participant.is_opening()
                {
                    self.repair.run_attempts(context, peers, keys);
                }
            }
            self.checkpointer
                .prepare_checkpoint(context, ledger, execution, decryption);
        }
        self.outbox.restore_records(context, mempool);
        for body in context.take_records() {
            mempool.publish_record(context, body);
        }
        let view = self.close.get_view(context);
        mempool.fetch_missing(context, &view, peers, execution.are_workers_busy(context));
    }

    fn end_round(&mut self) {
        let end = (self.checkpointer).get_end(&mut self.context, &self.peers, &self.execution);
        if let Some(certificate) = end {
            tracing::info!(round = %certificate.statement.round, "the round has ended");
            self.serve_clients(Ingress::respond_to_all);
            // The host erases the round's keys only after a sync of the data directory.
            self.secrets.erase(&mut self.context);
            self.repair.cancel_attempt();
            self.context.push_action(Action::EndRound(certificate));
            self.has_ended = true;
        }
    }

    fn serve_clients(&mut self, serve: impl FnOnce(&mut Ingress, &mut ingress::Environment)) {
        let environment = &mut ingress::Environment {
            close: self.close.get_view(&self.context),
            context: &mut self.context,
            mempool: &mut self.mempool,
            ledger: &self.ledger,
            peers: &self.peers,
            round: self.checkpointer.round.as_ref(),
            execution: &mut self.execution,
            checkpoints: &self.checkpoints,
            is_ready: self.is_ready,
            is_resuming: self.is_resuming,
        };
        serve(&mut self.ingress, environment);
    }

    /// Returns this node's share of the round's final keys.
    pub(crate) fn get_key_share(&self) -> Option<Arc<KeyShare>> {
        let keys = self.ledger.key_generation.keys.as_ref()?;
        self.secrets.get_key_share(keys.statement.dealers).cloned()
    }
}

//! A shard on a log of its own (replication.md, section 5.6).

mod certifier;
mod documents;
#[cfg(test)]
pub(crate) mod fixture;
mod status;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use rand_core::CryptoRng;
use tally_protocol::api::NodeStatus;
use tally_protocol::api::participation::Participation;
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Directive, ItemKind, NodeId, PublishedResult,
    RecordBody, RecordQuery, RoundId, ShardIndex, Timestamp, VerifiedRound,
};

use self::certifier::SummaryCertifier;
use self::documents::Documents;
pub(crate) use self::documents::VerifiedResult;
use crate::context::Context;
use crate::job_output::{LogOutput, Output, ShardReplicaOutput};
use crate::log::Log;
use crate::peers::OwnState;
use crate::report::{KINDS, Part, REFRESH_INTERVAL, SummaryReport};
use crate::seam::{CloseReport, RoundState, Stage};
use crate::shard::Shard;
use crate::{
    AcceptedItems, Action, ArchivePlan, Config, ControlReport, Envelope, Event, Message, Now,
    ShardReport, StoredState, Write,
};

/// A replica that is more blocks than this behind a weak quorum is not [current](ShardReport::is_current).
const MAX_BLOCK_LAG: u64 = 4;

/// One firm's replica of one shard, for one round that has several.
///
/// A host drives it like a [`Replica`](crate::Replica), and also carries the reports between the two. It
/// goes on without that coordinator, with what its peers hear from theirs.
pub struct ShardReplica {
    pub(crate) context: Context,
    pub(crate) log: Log,
    shard: Shard,
    index: ShardIndex,
    /// The round with the carriers of this shard only.
    round: Arc<VerifiedRound>,
    /// The latest close of bidding that this replica knows of.
    close_time: Timestamp,
    /// The greatest directive that the coordinator has reported.
    directive: Option<Directive>,
    /// The greatest directive that this replica has relayed in this run.
    relayed: Option<Directive>,
    /// See [`RoundState::opened_at`].
    opened_at: Timestamp,
    /// The coordinator's latest status in this round.
    firm_status: Option<Arc<NodeStatus>>,
    documents: Documents,
    /// The end of this shard's previous round, for a peer that is still in it.
    previous_end: Option<Certificate<Checkpoint>>,
    /// Indexed by [`ItemKind`].
    certifiers: [SummaryCertifier; 2],
    report: ShardReport,
    next_refresh: Duration,
    has_sent_checkpoint: bool,
    has_ended: bool,
}

impl ShardReplica {
    /// Creates the replica of shard `index` of `round`. `config` has the coordinators' committee, and the
    /// key of [`VerifiedRound::derive_shard_key`] as its `identity`. `stored` is that of this shard and round.
    ///
    /// # Panics
    ///
    /// If `round` has no such shard, or `config.identity` is not in that shard's committee.
    pub fn new(
        mut config: Config,
        round: Arc<VerifiedRound>,
        index: ShardIndex,
        mut stored: StoredState,
        rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let round = VerifiedRound::clone(&round).with_shard(index, round.shard_count());
        let round = Arc::new(round.with_backend(config.backend));
        let shard_committee = round.get_shard_committee(index).clone();
        let round_committee = std::mem::replace(&mut config.committee, shard_committee);
        let mut context = Context::new(config, round.id(), rng, now);
        context.round_committee = round_committee;
        // This round's key must sign no refusal for an earlier round.
        let previous_end = std::mem::take(&mut stored.checkpoints).pop();
        if (stored.archive_plan.as_ref()).is_none_or(|plan| plan.round.is_none()) {
            let plan = ArchivePlan::create_for_shard(&round, index);
            context.write(Write::ArchivePlan(Arc::new(plan).into()));
        }
        let result = (stored.archive_plan.as_ref()).and_then(|plan| plan.result.clone());
        let (log, close_time) = (Log::new(&mut context, &stored), round.manifest().close_time);
        let state = RoundState {
            round: Some(round.clone()),
            result: result.clone(),
            ..RoundState::default()
        };
        let mut shard = Shard::new(&mut context, &log, &stored, state);
        // The certified round proves this state of the control log, so the first bid waits for no block.
        shard.apply_directive(Directive::OpenBids {
            close_time,
            is_released: false,
        });
        Self {
            report: ShardReport {
                round_id: context.round,
                status: shard.get_status(),
                ..ShardReport::default()
            },
            context,
            log,
            shard,
            index,
            round,
            close_time,
            directive: None,
            relayed: None,
            opened_at: Timestamp::default(),
            firm_status: None,
            documents: Documents::new(result),
            previous_end,
            certifiers: Default::default(),
            next_refresh: Duration::ZERO,
            has_sent_checkpoint: false,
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

    /// This replica's shard.
    pub fn shard_index(&self) -> ShardIndex {
        self.index
    }

    /// Returns the round, in which the carriers of other shards are unknown.
    pub fn get_round(&self) -> Arc<VerifiedRound> {
        self.round.clone()
    }

    /// Returns the certified result.
    pub fn get_result(&self) -> Option<Arc<PublishedResult>> {
        self.documents.result().cloned()
    }

    /// Returns the layout of this shard's part of the archive.
    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        self.shard.get_archive_plan()
    }

    /// Returns the batches with an accepted item of `carrier`, once this replica has caught up.
    pub fn list_carrier_batches(
        &self,
        carrier: CarrierIndex,
        query: RecordQuery,
    ) -> Option<Vec<AcceptedItems>> {
        self.shard.list_carrier_batches(&self.log, carrier, query)
    }

    /// Returns the counts of this shard alone, once this replica has caught up.
    pub fn count_participation(&self) -> Option<Participation> {
        let results = self.documents.result().map(|result| &result.lanes[..]);
        (self.log.has_reported_blocks())
            .then(|| (self.shard).count_participation(self.round.manifest(), results))
    }

    /// Returns the close of bidding, including extensions, until the round has a result.
    pub fn get_pending_close(&self) -> Option<Timestamp> {
        self.documents.result().is_none().then_some(self.close_time)
    }

    /// Returns the report for the firm's coordinator, as of the last poll.
    pub fn get_report(&self) -> ShardReport {
        self.report.clone()
    }

    /// Takes a `report` of the firm's coordinator, which may be in any round.
    pub fn handle_report(&mut self, report: ControlReport) {
        self.documents.handle_report(&self.context, &report);
        if report.round_id == self.context.round {
            self.directive = self.directive.max(report.directive);
            self.opened_at = self.opened_at.max(report.opened_at);
            self.firm_status = report.status.0.or(self.firm_status.take());
        }
    }

    /// The monotonic time at which to poll if no event comes first.
    pub fn next_wakeup(&self) -> Duration {
        self.context.next_wakeup()
    }

    /// Takes one input. Its consequences come out of the next [`Self::poll_actions`].
    pub fn handle_event(&mut self, now: Now, event: Event) {
        let (context, log, shard) = (&mut self.context, &mut self.log, &mut self.shard);
        let event = log.handle_event(context, now, event);
        match event.and_then(|event| shard.handle_event(context, log, event)) {
            Some(Event::Message(peer, Envelope { round, message })) => match message {
                Message::Checkpoint(checkpoint) => {
                    self.documents.add_checkpoint(context, &checkpoint)
                }
                Message::Heartbeat(_)
                    if let Some(end) = &self.previous_end
                        && round <= end.statement.round =>
                {
                    context.send(peer, Message::Checkpoint(end.clone()))
                }
                _ if round != context.round => {}
                message => {
                    if let Some(message) = shard.handle_message(context, log, peer, message) {
                        self.handle_message(peer, message);
                    }
                }
            },
            Some(Event::JobDone(output)) => match output.into_output() {
                Output::Log(LogOutput::Records(records)) => {
                    _ = log.handle_records(context, records)
                }
                Output::Shard(output) => shard.handle_output(context, log, output),
                Output::ShardReplica(ShardReplicaOutput::Result(result)) => {
                    self.documents.handle_verified_result(result)
                }
                Output::Coordinator(_) | Output::ShardTracker(_) => {
                    unreachable!("a shard starts no job of a coordinator")
                }
            },
            _ => {}
        }
    }

    fn handle_message(&mut self, peer: NodeId, message: Message) {
        let (context, certifiers) = (&mut self.context, &mut self.certifiers);
        match message {
            Message::SummarySignature {
                signed,
                needs_certificate,
            } => {
                let certifier = &mut certifiers[signed.statement.kind as usize];
                certifier.handle_signature(context, peer, &signed, needs_certificate)
            }
            Message::SummaryCertificate(certificate) => {
                let certifier = &mut certifiers[certificate.statement.kind as usize];
                certifier.handle_certificate(context, certificate)
            }
            message => (self.documents).handle_message(context, &self.round, peer, message),
        }
    }

    /// Advances the log and the shard, and returns what the host has to do.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.context.start_poll(now);
        if !self.has_ended {
            self.advance_log();
            self.follow_control_log();
            self.advance_shard();
            self.certify_summaries();
            self.send_heartbeats();
            self.update_report();
            self.end_round();
        }
        self.context.take_actions()
    }

    fn advance_log(&mut self) {
        let (context, log, shard) = (&mut self.context, &mut self.log, &mut self.shard);
        log.start_poll(context);
        let view = shard.get_view(context);
        while let Some(batch) = log.take_synced(context, &view) {
            if batch.record().is_none() {
                shard.add_batch(context, log, batch);
            }
        }
        log.order_batches(context);
        while let Some(block) = log.entries.apply_records(|position, record| {
            shard.apply_record(context, position, record);
            if let Some(Directive::OpenBids { close_time, .. }) = shard.directive() {
                self.close_time = self.close_time.max(close_time);
            }
            true
        }) {
            shard.apply_block(context, log, block);
        }
        log.update_connectivity(context);
    }

    /// Relays a new directive to the shard's log, and asks peers for what the coordinator has not delivered.
    fn follow_control_log(&mut self) {
        let context = &mut self.context;
        if let Some(directive) = self.directive
            && Some(directive) > self.relayed.max(self.shard.directive())
        {
            self.relayed = Some(directive);
            context.publish_record(RecordBody::Directive(directive));
        }
        if let Some(Directive::OpenBids { close_time, .. }) = self.directive {
            self.close_time = self.close_time.max(close_time);
        }
        let has_result = match self.shard.stage() {
            Stage::Open(deadline) => deadline.kind == ItemKind::Claim,
            stage => stage == Stage::ClaimsClosed,
        };
        (self.documents).request_missing(context, &self.log.peers, has_result);
    }

    fn advance_shard(&mut self) {
        let (context, log, shard) = (&mut self.context, &mut self.log, &mut self.shard);
        let state = RoundState {
            terms: Some((self.round.certified().manifest.clone(), self.close_time)),
            round: Some(self.round.clone()),
            opened_at: Some(self.opened_at),
            claim_deadline: self.documents.get_claim_deadline(),
            result: self.documents.result().cloned(),
            ..RoundState::default()
        };
        shard.update_close(context, log, state);
        shard.advance_close(context, log, shard.find_unheld_deadline());
        shard.publish_submissions(context, log);
        shard.execute_blocks(context, log);
        shard.advance_summaries(context, log, self.index);
        shard.exchange_batches(context, log);
        shard.answer_requests(context, log);
    }

    fn certify_summaries(&mut self) {
        for (kind, certifier) in KINDS.into_iter().zip(&mut self.certifiers) {
            if let Some(summary) = self.shard.get_final_summary(&self.context, kind) {
                certifier.sign_summary(&mut self.context, &summary);
            }
            if let Some(certificate) = certifier.certificate() {
                (self.shard).set_summary_certificate(&mut self.context, certificate);
            }
            self.report.summaries[kind as usize] = SummaryReport {
                summary: Part(self.shard.get_summary(kind)),
                certificate: Part(certifier.certificate().cloned()),
            };
        }
    }

    fn send_heartbeats(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let state = OwnState {
            status: self.documents.get_signed_status(),
            receipt_delay: self.shard.report_delay(context, log),
            uptime: self.shard.get_uptime_report(),
            ..log.create_own_state(context)
        };
        log.peers.send_heartbeats(context, &state);
    }

    fn update_report(&mut self) {
        // The coordinator times a hold itself.
        self.report.close = self.shard.get_close_report().map(|close| CloseReport {
            quorum_uptime: Duration::ZERO,
            ..close
        });
        if self.context.now.monotonic >= self.next_refresh {
            self.next_refresh = self.context.now.monotonic + REFRESH_INTERVAL;
            self.report.refresh_count += 1;
            self.report.status = self.shard.get_status();
            let (log, max_height) = (&self.log, self.log.consensus.height() + MAX_BLOCK_LAG);
            let ahead = log.peers.select(|heartbeat| heartbeat.height > max_height);
            self.report.is_current = log.connectivity.has_quorum
                && ahead.len() < self.context.committee().weak_quorum()
                && !self.report.status.is_resuming;
        }
    }

    fn end_round(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let Some(checkpoint) = self.documents.checkpoint() else {
            return;
        };
        if !std::mem::replace(&mut self.has_sent_checkpoint, true) {
            context.broadcast(Message::Checkpoint(checkpoint.clone()));
        }
        // A peer that lags needs this replica's signatures for its receipts.
        let finished = self.certifiers[ItemKind::Claim as usize].get_signers();
        let are_peers_done = log.peers.live().difference(finished).is_empty();
        if (self.shard).poll_end(context, self.index, &checkpoint.statement, are_peers_done) {
            tracing::info!(round = %context.round, shard = self.index.0, "the shard's round has ended");
            self.shard.end_round(context, log);
            context.push_action(Action::EndRound(checkpoint.clone()));
            self.has_ended = true;
        }
    }
}

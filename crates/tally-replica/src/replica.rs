//! The driver of the control log: routes events to the coordinator and the shard, carries the values of
//! [`crate::seam`] between them, and advances them in the order in which data flows.
//!
//! If the certified round has several shards, this log's shard never opens a set, and a [`ShardTracker`]
//! takes its place.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand_core::CryptoRng;
use tally_protocol::api::participation::Participation;
use tally_protocol::api::{ApiError, NodeStatus};
use tally_protocol::{
    Candidate, CarrierIndex, Certificate, Checkpoint, Digest, NodeId, PublishedResult, RecordBody,
    RecordQuery, RoundId, RoundStatus, ShardIndex, Signature, SignedProposal, StatusCertificate,
    Succession, Timestamp, VerifiedRound,
};

use crate::context::Context;
use crate::coordinator::{Coordinator, Relays, ShardTracker};
use crate::job_output::{LogOutput, Output, ShardTrackerOutput};
use crate::log::Log;
use crate::peers::OwnState;
use crate::report::{Part, REFRESH_INTERVAL};
use crate::seam::{RoundState, ShardStatus};
use crate::shard::Shard;
use crate::summary::ShardSource;
use crate::{
    AcceptedItems, Action, ArchivePlan, Batch, Config, ControlReport, Envelope, Event, Now,
    ShardReport, StoredState, get_current_round,
};

/// One node's state machine for one round.
///
/// The host calls [`Self::handle_event`] for each event that it has, then [`Self::poll_actions`]
/// once, and performs the actions in order. It polls again after the next event or at
/// [`Self::next_wakeup`], whichever is first.
pub struct Replica {
    pub(crate) context: Context,
    pub(crate) log: Log,
    pub(crate) coordinator: Coordinator,
    pub(crate) shard: Shard,
    /// Present once the round is certified, if it has several shards.
    pub(crate) shards: Option<ShardTracker>,
    /// What `shards` starts from.
    pending: PendingShards,
    report: ControlReport,
    next_refresh: Duration,
    /// The status of the round in `report`.
    reported_status: Option<RoundStatus>,
    has_ended: bool,
}

/// What a node learns about separate shards before it has the certified round.
#[derive(Default)]
struct PendingShards {
    relays: Relays,
    uptime_records: Vec<Bytes>,
}

/// Returns what decryption and the checkpoint read.
fn select_source<'a>(shard: &'a Shard, shards: &'a Option<ShardTracker>) -> &'a dyn ShardSource {
    match shards {
        Some(shards) => &shards.summaries,
        None => shard,
    }
}

impl Replica {
    /// Creates the replica for the round after the last of `stored.checkpoints`.
    ///
    /// # Panics
    ///
    /// If `config.identity` is not in `config.committee`.
    pub fn new(
        config: Config,
        mut stored: StoredState,
        rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let round = get_current_round(&config.committee, &stored.checkpoints);
        let mut context = Context::new(config, round, rng, now);
        let log = Log::new(&mut context, &stored);
        let mut coordinator = Coordinator::new(&context, &mut stored);
        let state = match coordinator.get_sharded_round() {
            Some(_) => RoundState::default(),
            None => coordinator.get_round_state(),
        };
        let shard = Shard::new(&mut context, &log, &stored, state);
        coordinator.handle_close_report(&mut context, shard.get_close_report());
        let mut replica = Self {
            context,
            log,
            coordinator,
            shard,
            shards: None,
            pending: PendingShards {
                uptime_records: stored.uptimes,
                ..PendingShards::default()
            },
            report: ControlReport {
                round_id: round,
                ..ControlReport::default()
            },
            next_refresh: Duration::ZERO,
            reported_status: None,
            has_ended: false,
        };
        replica.start_tracking_shards();
        replica.update_report();
        replica
    }

    /// This node.
    pub fn node(&self) -> NodeId {
        self.context.node
    }

    /// This replica's round.
    pub fn round(&self) -> RoundId {
        self.context.round
    }

    /// Returns this node's view of itself and of the round.
    pub fn get_status(&self) -> NodeStatus {
        let (counts, shards) = (self.get_shard_status(), self.shards.as_ref());
        (self.coordinator).get_status(&self.context, &self.log, &counts, shards)
    }

    fn get_shard_status(&self) -> ShardStatus {
        (self.shards.as_ref()).map_or_else(|| self.shard.get_status(), ShardTracker::get_status)
    }

    /// Returns the report for the firm's shard replicas, as of the last poll.
    pub fn get_control_report(&self) -> ControlReport {
        self.report.clone()
    }

    /// Takes a `report` of the firm's replica of `shard`, which may be in any round. One that comes before
    /// this node has the round is dropped, since a running replica's report keeps changing.
    pub fn handle_shard_report(&mut self, shard: ShardIndex, report: ShardReport) {
        if let Some(shards) = &mut self.shards
            && report.round_id == self.context.round
        {
            shards.handle_report(&self.context, shard, report);
        }
    }

    /// Returns the manifest and keys, once they are certified.
    pub fn get_round(&self) -> Option<Arc<VerifiedRound>> {
        self.coordinator.get_round()
    }

    /// Returns the result, once a quorum has signed it and this node has stored it.
    pub fn get_result(&self) -> Option<Arc<PublishedResult>> {
        self.coordinator.get_result(&self.context)
    }

    /// Returns the layout of the archive up to the result, once that is certified and this node has
    /// verified the shares of every chunk.
    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        self.coordinator.get_archive_plan()
    }

    /// Returns whether [`Self::get_archive_plan`] lists a plaintext check, which share sets may yet replace.
    pub fn has_provisional_archive(&self) -> bool {
        self.coordinator.has_provisional_archive()
    }

    /// Returns the batches with an accepted item of `carrier`, once this node has caught up. Separate
    /// shards answer that themselves.
    pub fn list_carrier_batches(
        &self,
        carrier: CarrierIndex,
        query: RecordQuery,
    ) -> Option<Vec<AcceptedItems>> {
        (self.shard.list_carrier_batches(&self.log, carrier, query))
            .filter(|_| self.shards.is_none())
    }

    /// Returns the counts of bids and claims, once this node has the round and has caught up. Separate
    /// shards answer that themselves.
    pub fn count_participation(&self) -> Option<Participation> {
        let round = self
            .get_round()
            .filter(|_| self.log.has_reported_blocks() && self.shards.is_none())?;
        let result = self.get_result();
        let results = result.as_ref().map(|result| &result.lanes[..]);
        Some(self.shard.count_participation(round.manifest(), results))
    }

    /// Returns the close of bidding, including extensions, until the round has a result.
    pub fn get_pending_close(&self) -> Option<Timestamp> {
        self.coordinator.get_pending_close()
    }

    /// Returns the successor that the log has adopted, with the unverified signatures so far.
    pub fn get_succession(&self) -> Option<&Succession> {
        self.coordinator.get_succession(&self.log)
    }

    /// Returns the round trip time to the slowest peer of the fastest quorum.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.log.peers.quorum_round_trip()
    }

    /// Returns the round trip time to the slowest live peer.
    pub fn get_max_round_trip(&self) -> Duration {
        self.log.peers.get_max_round_trip()
    }

    /// Passes a proposal of the exchange to the log, and returns its digest.
    pub fn propose(&mut self, signed: SignedProposal) -> Result<Digest, ApiError> {
        (self.coordinator).propose(&mut self.context, &self.log, signed)
    }

    /// Approves a logged proposal at the operator's command, whatever the policy says.
    pub fn approve(&mut self, digest: Digest) -> Result<(), ApiError> {
        self.coordinator.approve(&self.context, &self.log, digest)
    }

    /// Passes the operator's approval of `candidate` to the log.
    pub fn approve_successor(&mut self, candidate: Candidate) -> Result<(), ApiError> {
        (self.coordinator).approve_successor(&mut self.context, &self.log, candidate)
    }

    /// Passes this node's signature on the adopted successor to the log.
    pub fn add_successor_signature(&mut self, signature: Signature) {
        (self.context).publish_record(RecordBody::SignSuccessor(signature));
    }

    /// The monotonic time at which to poll if no event comes first.
    pub fn next_wakeup(&self) -> Duration {
        self.context.next_wakeup()
    }

    /// Takes one input. Its consequences come out of the next [`Self::poll_actions`].
    pub fn handle_event(&mut self, now: Now, event: Event) {
        let (context, log) = (&mut self.context, &mut self.log);
        let event = log.handle_event(context, now, event);
        match event.and_then(|event| self.shard.handle_event(context, log, event)) {
            Some(Event::Message(peer, Envelope { round, message })) => {
                (self.coordinator).observe_message(context, peer, round, &message);
                if round == context.round
                    && let Some(message) = self.shard.handle_message(context, log, peer, message)
                    && let Some(message) = match &mut self.shards {
                        Some(shards) => shards.handle_message(context, peer, message),
                        None => Some(message),
                    }
                {
                    self.coordinator.handle_message(context, peer, message);
                }
            }
            Some(Event::JobDone(output)) => self.handle_output(output.into_output()),
            _ => {}
        }
    }

    fn handle_output(&mut self, output: Output) {
        let (context, log) = (&mut self.context, &mut self.log);
        match output {
            Output::Log(LogOutput::Records(records)) => {
                for batch in log.handle_records(context, records) {
                    self.add_record(&batch);
                }
            }
            Output::Shard(output) => self.shard.handle_output(context, log, output),
            Output::Coordinator(output) => {
                if let Err(missing) = self.coordinator.handle_output(context, log, output) {
                    self.shard.refetch_batch(context, log, missing);
                }
            }
            Output::ShardTracker(ShardTrackerOutput::SummaryPart(part)) => {
                let shards = self
                    .shards
                    .as_mut()
                    .expect("only a tracker starts that job");
                shards.handle_hashed_part(part)
            }
            Output::ShardReplica(_) => unreachable!("only a `ShardReplica` starts that job"),
        }
    }

    fn add_record(&mut self, batch: &Batch) {
        self.coordinator.add_record(&self.context, batch);
        let relays =
            (self.shards.as_mut()).map_or(&mut self.pending.relays, |shards| &mut shards.relays);
        (batch.record().into_iter()).for_each(|record| relays.add_record(record));
    }

    /// Advances every part, and returns what the host has to do.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.context.start_poll(now);
        if !self.has_ended {
            self.log.start_poll(&mut self.context);
            self.take_synced_batches();
            self.log.order_batches(&mut self.context);
            self.apply_entries();
            self.start_tracking_shards();
            self.advance_close();
            self.advance_round();
            self.send_heartbeats();
            self.update_report();
            self.end_round();
        }
        self.context.take_actions()
    }

    /// Hands each batch that is now known to be on disk to the part that reads it.
    fn take_synced_batches(&mut self) {
        let view = self.shard.get_view(&self.context);
        while let Some(batch) = self.log.take_synced(&mut self.context, &view) {
            self.coordinator.handle_synced(batch.id());
            match batch.record() {
                Some(_) => self.add_record(&batch),
                None => self.shard.add_batch(&self.context, &mut self.log, batch),
            }
        }
    }

    /// Applies the log to both ledgers. They share it, so both count the same votes, and a
    /// directive takes effect at the position of the record that caused it.
    fn apply_entries(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let (coordinator, shard) = (&mut self.coordinator, &mut self.shard);
        while let Some(block) = log.entries.apply_records(|position, record| {
            let is_applied = coordinator.try_apply_record(context, position, record);
            if is_applied && coordinator.get_sharded_round().is_none() {
                shard.apply_record(context, position, record);
                (coordinator.get_directive().into_iter())
                    .for_each(|directive| shard.apply_directive(directive));
            }
            is_applied
        }) {
            shard.apply_block(context, log, block);
        }
        log.update_connectivity(context);
        coordinator.update_round(context, log);
    }

    /// Hands over from this log's shard, once the round is known to have several.
    fn start_tracking_shards(&mut self) {
        if let (None, Some(round)) = (&self.shards, self.coordinator.get_sharded_round()) {
            let close_time =
                (self.coordinator.get_pending_close()).unwrap_or(round.manifest().close_time);
            self.report.opened_at = self.shard.get_opening_time(close_time);
            let PendingShards {
                relays,
                uptime_records,
            } = std::mem::take(&mut self.pending);
            self.shards = Some(ShardTracker::new(round.clone(), relays, uptime_records));
        }
    }

    /// The shard reports whether it had an outage, and seals once the coordinator finds the deadline final.
    fn advance_close(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let (coordinator, shard) = (&mut self.coordinator, &mut self.shard);
        if let Some(shards) = &mut self.shards {
            return coordinator.close_shards(context, log, shards);
        }
        shard.update_close(context, log, coordinator.get_round_state());
        let final_deadline = coordinator.handle_close_report(context, shard.get_close_report());
        shard.advance_close(context, log, final_deadline);
    }

    fn advance_round(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let (coordinator, shard) = (&mut self.coordinator, &mut self.shard);
        shard.publish_submissions(context, log);
        coordinator.erase_unneeded_secrets(context);
        shard.execute_blocks(context, log);
        let source = select_source(shard, &self.shards);
        coordinator.decrypt_totals(context, log, source);
        coordinator.perform_duties(context, log);
        coordinator.prepare_checkpoint(context, log, source);
        shard.exchange_batches(context, log);
        shard.answer_requests(context, log);
    }

    fn send_heartbeats(&mut self) {
        let counts = self.get_shard_status();
        let (context, log) = (&mut self.context, &mut self.log);
        let state = OwnState {
            status: (self.coordinator).certify_status(context, log, &counts),
            has_key_share: self.coordinator.has_key_share(),
            receipt_delay: self.shard.report_delay(context, log),
            uptime: match &self.shards {
                Some(shards) => shards.get_uptime_report(),
                None => self.shard.get_uptime_report(),
            },
            ..log.create_own_state(context)
        };
        log.peers.send_heartbeats(context, &state);
    }

    /// Changes only the parts of the report that are outdated, since a link sends each new one.
    fn update_report(&mut self) {
        let (context, coordinator) = (&self.context, &self.coordinator);
        let status = coordinator.get_round_status(context, &self.get_shard_status());
        let certificate = coordinator.status_certificate();
        let has_new_certificate = certificate.and_then(StatusCertificate::get_status)
            != (self.report.certificate.as_deref()).and_then(StatusCertificate::get_status);
        if has_new_certificate {
            self.report.certificate = Part(certificate.cloned().map(Arc::new));
        }
        if self.reported_status.replace(status) != Some(status)
            || has_new_certificate
            || context.now.monotonic >= self.next_refresh
        {
            self.next_refresh = context.now.monotonic + REFRESH_INTERVAL;
            self.report.status = Part(Some(Arc::new(self.get_status())));
        }
        let (report, state) = (&mut self.report, coordinator.get_round_state());
        report.directive = coordinator.get_directive();
        report.round.0 = report.round.0.take().or(state.round);
        let certified = report
            .round()
            .map(|round| round.certified().manifest.clone());
        report.manifest.0 = certified.or(state.terms.map(|(manifest, _)| manifest));
        report.result.0 = report.result.0.take().or(state.result);
        let checkpoint = coordinator.get_latest_checkpoint();
        let get_round = |checkpoint: &Certificate<Checkpoint>| checkpoint.statement.round;
        if checkpoint.map(get_round) != report.checkpoint().map(get_round) {
            report.checkpoint = Part(checkpoint.cloned().map(Arc::new));
        }
    }

    fn end_round(&mut self) {
        let (context, log) = (&mut self.context, &mut self.log);
        let source = select_source(&self.shard, &self.shards);
        if let Some(certificate) = self.coordinator.poll_end(context, log, source) {
            tracing::info!(round = %certificate.statement.round, "the round has ended");
            self.shard.end_round(context, log);
            // The host erases the round's keys only after a sync of the data directory.
            self.coordinator.erase_secrets(context);
            context.push_action(Action::EndRound(certificate));
            self.has_ended = true;
        }
    }

    /// Opens the set of `deadline` in both ledgers, which otherwise takes a whole key generation.
    #[cfg(test)]
    pub(crate) fn open_set(&mut self, deadline: crate::Deadline) {
        let stage = crate::seam::Stage::Open(deadline);
        self.coordinator.ledger_mut().stage = stage;
        (self.shard).apply_directive(stage.to_directive(false).expect("the stage is open"));
    }
}

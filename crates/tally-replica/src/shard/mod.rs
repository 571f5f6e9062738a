//! All work per bid: admission, verification, receipts, the encrypted totals and the close.
//!
//! A shard runs on a [`Log`], holds no key share, and learns of the round only through
//! [`crate::seam`].

mod ledger;
mod participation;
mod requests;
mod source;

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Directive, ItemKind, NodeId, ReceiptDelay, Record,
    RecordQuery, Signed, Timestamp,
};

pub(crate) use self::ledger::ShardLedger;
use crate::close::{self, Close};
use crate::close_view::CloseView;
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::execution::Execution;
use crate::ingress::{Ingress, StartupQueue};
use crate::job_output::ShardOutput;
use crate::log::{Log, Position};
use crate::seam::{CloseReport, FinalDeadline, Outage, RoundState, ShardStatus, Stage};
use crate::summary::Summarizer;
use crate::{AcceptedItems, ArrivalMessage, Batch, BatchId, Message, StoredState, UptimeReport};

pub(crate) struct Shard {
    /// The ends of the earlier rounds, oldest first.
    checkpoints: Vec<Certificate<Checkpoint>>,
    control: RoundState,
    ledger: ShardLedger,
    close: Close,
    ingress: Ingress,
    startup_queue: StartupQueue,
    execution: Execution,
    summarizer: Summarizer,
    /// Whether execution has not yet caught up with the log since this start.
    is_resuming: bool,
}

impl Shard {
    pub fn new(
        context: &mut Context,
        log: &Log,
        stored: &StoredState,
        control: RoundState,
    ) -> Self {
        if let Some(round) = &control.round {
            context.set_manifest(round.manifest());
        }
        let mut execution = Execution::new(log.consensus.get_ordered_block_ids());
        let mut ingress = Ingress::default();
        ingress.uncounted.add_omissions(&stored.omissions);
        for id in stored.batches.iter().filter(|id| id.kind.is_some()) {
            execution.add_batch(context, &log.mempool, *id, None);
            ingress.uncounted.add_stored_batch(*id);
        }
        // A request can come before the first poll.
        let (ledger, mut close) = (ShardLedger::default(), Close::new(&stored.uptimes));
        close.update_set(&close::Environment {
            ledger: &ledger,
            control: &control,
            log,
        });
        Self {
            checkpoints: stored.checkpoints.clone(),
            control,
            ledger,
            close,
            ingress,
            startup_queue: StartupQueue::new(context.now.monotonic),
            execution,
            summarizer: Summarizer::new(stored.archive_plan.as_ref()),
            is_resuming: true,
        }
    }

    /// Returns which items are admitted now, and which batches are timely.
    pub fn get_view(&self, context: &Context) -> CloseView {
        self.close.get_view(context)
    }

    pub fn get_close_report(&self) -> Option<CloseReport> {
        self.close.get_close_report(&self.ledger)
    }

    /// The latest directive in the shard's log.
    pub fn directive(&self) -> Option<Directive> {
        self.ledger.directive()
    }

    pub fn stage(&self) -> Stage {
        self.ledger.stage()
    }

    /// Returns [`RoundState::opened_at`] for the shards that take over from this one, with `close_time`.
    pub fn get_opening_time(&self, close_time: Timestamp) -> Timestamp {
        self.close.get_opening_time(close_time)
    }

    /// Returns the open deadline, unless an outage of this shard is undecided or holds it. That is all
    /// that delays a seal in a log of the shard's own, since an extension can still reopen the set.
    pub fn find_unheld_deadline(&self) -> Option<FinalDeadline> {
        let close = self.get_close_report()?;
        let is_unheld = close.outage == Outage::RuledOut
            || close.outage == Outage::Confirmed && self.ledger.is_released();
        is_unheld.then_some(FinalDeadline(close.deadline))
    }

    pub fn get_status(&self) -> ShardStatus {
        let outcomes = &self.execution.outcomes;
        ShardStatus {
            claim_deadline: self.close.claim_deadline(),
            accepted_bid_count: outcomes.bids.count(),
            accepted_claim_count: outcomes.claims.count(),
            refused_count: outcomes.refused_count(),
            turned_away_carrier_count: self.ingress.service.turned_away_count(),
            unverified_count: self.execution.unverified_count(),
            is_resuming: self.is_resuming,
            diverged_height: self.execution.diverged_height,
            mismatched_lane: self.summarizer.mismatched_lane,
        }
    }

    /// Returns the batches with an accepted item of `carrier`, once this node has caught up.
    pub fn list_carrier_batches(
        &self,
        log: &Log,
        carrier: CarrierIndex,
        query: RecordQuery,
    ) -> Option<Vec<AcceptedItems>> {
        let outcomes = &self.execution.outcomes;
        let batches = (outcomes.bids.list_batches(carrier, query.known_bids))
            .chain(outcomes.claims.list_batches(carrier, query.known_claims));
        let is_behind = !self.execution.has_verified_outcomes(ItemKind::Claim)
            || match self.ledger.is_closed(ItemKind::Bid) {
                true => !self.execution.is_complete(ItemKind::Bid),
                false => query.require_closed,
            };
        (log.has_reported_blocks() && !is_behind).then(|| batches.cloned().collect())
    }

    /// Publishes the records of this poll, and requests missing batches.
    pub fn exchange_batches(&self, context: &mut Context, log: &mut Log) {
        let are_workers_busy = self.execution.are_workers_busy(context);
        log.exchange_batches(context, &self.get_view(context), are_workers_busy);
    }

    /// Returns [`Heartbeat::uptime`](crate::Heartbeat::uptime).
    pub fn get_uptime_report(&self) -> Option<UptimeReport> {
        self.close.get_uptime_report()
    }

    /// Measures and returns [`Heartbeat::receipt_delay`](crate::Heartbeat::receipt_delay).
    pub fn report_delay(
        &mut self,
        context: &Context,
        log: &Log,
    ) -> Option<Arc<Signed<ReceiptDelay>>> {
        let now = context.now.monotonic;
        // The delay of an isolated node says nothing about the receipts of the others.
        let delay = match log.peers.is_isolated(context) {
            true => Duration::ZERO,
            false => log.mempool.get_ordering_delay(now) + self.execution.get_delay(now),
        };
        self.ingress.delay_certifier.report_delay(context, delay)
    }

    /// Handles `message`, or returns it if it is neither for the shard nor for its `log`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        peer: NodeId,
        message: Message,
    ) -> Option<Message> {
        if let Message::Heartbeat(heartbeat) = &message {
            let delay = heartbeat.receipt_delay.as_ref();
            (self.ingress.delay_certifier).handle_measurement(context, peer, delay);
        }
        let get_view = |context: &Context| self.close.get_view(context);
        let execution = &mut self.execution;
        match log.handle_message(context, get_view, peer, message)? {
            Message::OutcomeSignatures(signatures) => {
                let height = log.consensus.height();
                (execution.receipts).handle_signatures(context, peer, &signatures, height)
            }
            Message::GetOutcomeSignatures(heights) => {
                execution.receipts.send_signatures(context, peer, &heights)
            }
            Message::GetOutcomes(indices) => execution.exporter.handle_request(peer, indices),
            Message::Outcomes { start, blocks } => {
                (execution.importer).handle_reply(context, peer, start, blocks)
            }
            Message::Arrival(ArrivalMessage::Signature(root, signature)) => {
                (self.ingress).handle_arrival_signature(context, peer, &root, signature)
            }
            Message::Downtime(report) => self.close.add_downtime_report(context, peer, report),
            message => return Some(message),
        }
        None
    }

    pub fn handle_output(&mut self, context: &mut Context, log: &mut Log, output: ShardOutput) {
        let mempool = &mut log.mempool;
        match output {
            ShardOutput::Verdicts(verdicts) => {
                self.execution.handle_verdicts(context, mempool, verdicts)
            }
            ShardOutput::Execution(output) => {
                self.execution.handle_output(context, mempool, output)
            }
            ShardOutput::Summary(output) => {
                if let Err(id) = (self.summarizer).handle_output(context, &self.execution, output) {
                    self.execution.refetch_batch(context, mempool, id);
                }
            }
            ShardOutput::Screened(screened) => {
                self.serve_clients(context, log, |ingress, environment| {
                    ingress.handle_screened(environment, screened)
                })
            }
            ShardOutput::UncountedItems(items) => self.ingress.uncounted.handle_items(items),
        }
    }

    /// Fetches the executed batch `id` again, because a job could not read it.
    pub fn refetch_batch(&mut self, context: &Context, log: &mut Log, id: BatchId) {
        self.execution.refetch_batch(context, &mut log.mempool, id);
    }

    /// Takes a synced batch of submissions.
    pub fn add_batch(&mut self, context: &Context, log: &mut Log, batch: Arc<Batch>) {
        let (id, mempool) = (batch.id(), &mut log.mempool);
        // Peers may refuse the batch of an origin near its quota, so a resend is published again.
        if batch.origin().is_none_or(|origin| {
            origin == context.node || mempool.has_spare_quota(context, origin, id.kind)
        }) {
            self.ingress.index_batch(mempool, &batch);
        }
        if !mempool.take_expedited(&id) {
            self.execution.add_batch(context, mempool, id, Some(batch));
        }
    }

    pub fn apply_directive(&mut self, directive: Directive) {
        self.ledger.apply_directive(directive);
    }

    /// Applies the next `record` of the log.
    pub fn apply_record(&mut self, context: &Context, position: Position, record: &Signed<Record>) {
        (self.ledger).apply_record(context.committee(), position, record);
    }

    /// Applies the submissions of the next `block` of the log.
    pub fn apply_block(&mut self, context: &mut Context, log: &Log, block: OrderedBlock) {
        self.ledger.apply_block(block);
        self.queue_counted_blocks(context, log);
    }

    fn queue_counted_blocks(&mut self, context: &mut Context, log: &Log) {
        for block in self.ledger.take_counted_blocks() {
            self.ingress.uncounted.mark_counted(&block.batches);
            (self.execution).add_block(context, &log.mempool, block, context.now.monotonic);
        }
    }

    /// Follows the ledger and `control`, and measures the availability at the open deadline.
    pub fn update_close(&mut self, context: &mut Context, log: &mut Log, control: RoundState) {
        self.control = control;
        if let Some(manifest) = self.control.manifest() {
            context.set_manifest(manifest);
        }
        // A directive may have ended the suspension of some.
        self.queue_counted_blocks(context, log);
        for kind in [ItemKind::Bid, ItemKind::Claim] {
            if self.ledger.is_closed(kind) && self.execution.close(kind) {
                log.mempool.close(kind);
            }
        }
        let environment = &close::Environment {
            ledger: &self.ledger,
            control: &self.control,
            log,
        };
        let view = self.close.get_view(context);
        self.ingress.service.follow_close(&view);
        let service = self.ingress.service.get_view(&view);
        (self.close).measure_availability(context, environment, service);
    }

    /// Votes on an outage, drains the open set, and seals it if its deadline is `final_deadline`.
    pub fn advance_close(
        &mut self,
        context: &mut Context,
        log: &Log,
        final_deadline: Option<FinalDeadline>,
    ) {
        let environment = &close::Environment {
            ledger: &self.ledger,
            control: &self.control,
            log,
        };
        self.close.advance_set(context, environment, final_deadline);
    }

    /// Verifies batches, and gives outcomes to the blocks that count.
    pub fn execute_blocks(&mut self, context: &mut Context, log: &mut Log) {
        let RoundState { round, result, .. } = &self.control;
        if let Some(round) = round {
            self.execution.start_restore(context, round);
        }
        let has_opened = !matches!(self.ledger.stage(), Stage::Preparing | Stage::Cancelled(_));
        if let Some(round) = round.as_ref().filter(|_| has_opened) {
            let (mempool, peers) = (&mut log.mempool, &log.peers);
            (self.execution).process_blocks(context, mempool, peers, round, result.as_ref());
        }
        if log.is_current() {
            self.is_resuming &= !log.has_reported_blocks()
                || !(self.execution).is_caught_up(context, log.consensus.reported_height());
        }
    }
}

#[cfg(test)]
impl Shard {
    pub fn close(&self) -> &Close {
        &self.close
    }

    pub fn close_mut(&mut self) -> &mut Close {
        &mut self.close
    }

    pub fn ingress(&self) -> &Ingress {
        &self.ingress
    }

    pub fn ingress_mut(&mut self) -> &mut Ingress {
        &mut self.ingress
    }

    pub fn execution_mut(&mut self) -> &mut Execution {
        &mut self.execution
    }
}

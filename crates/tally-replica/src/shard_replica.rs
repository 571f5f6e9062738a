//! A shard on a log of its own.

use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use rand_core::CryptoRng;
use tally_protocol::{CertifiedRound, Committee, Directive, RecordBody, ShardIndex, VerifiedRound};

use crate::context::Context;
use crate::job_output::{LogOutput, Output};
use crate::log::Log;
use crate::peers::OwnState;
use crate::shard::Shard;
use crate::{
    Action, ArchivePlan, Config, ControlReport, Envelope, Event, Now, ShardReport, StoredState,
    Write,
};

/// Which shard of which committee a replica serves.
#[derive(Clone)]
pub struct ShardConfig {
    /// The committee of the coordinators, which the round's documents and the carriers' signatures name.
    pub round_committee: Committee,
    /// The shard.
    pub index: ShardIndex,
    /// The number of the round's shards.
    pub shard_count: NonZeroU8,
}

impl ShardConfig {
    /// Returns `certified` as this shard sees it: with its own carriers only.
    fn verify_round(
        &self,
        context: &Context,
        certified: CertifiedRound,
    ) -> Option<Arc<VerifiedRound>> {
        let round = VerifiedRound::new(&self.round_committee, certified).ok()?;
        let round = round.with_shard(self.index, self.shard_count);
        (round.id() == context.round).then(|| Arc::new(round.with_backend(context.config.backend)))
    }
}

/// One firm's replica of one shard for one round, apart from its [`CoordinatorReplica`](crate::CoordinatorReplica).
///
/// A host drives it like a [`Replica`](crate::Replica), and also carries the reports between it and the
/// coordinator. Once it has the round, it goes on without that coordinator. Only the simulator hosts it.
pub struct ShardReplica {
    context: Context,
    log: Log,
    shard: Shard,
    config: ShardConfig,
    /// The coordinator's latest report.
    control: ControlReport,
    /// The round, once this shard's log has opened it in this run or an earlier one. A bid that was
    /// admitted sooner could be ordered before the opening, and would then never count.
    round: Option<Arc<VerifiedRound>>,
    /// The greatest directive that this node has relayed in this run.
    relayed: Option<Directive>,
}

impl ShardReplica {
    /// Creates the replica for the first round of `config.committee`. That committee has the keys that the
    /// firms use for this shard and round alone, so no vote, receipt or refusal is valid in another shard.
    ///
    /// # Panics
    ///
    /// If `config.identity` is not in `config.committee`.
    pub fn new(
        config: Config,
        shard_config: ShardConfig,
        mut stored: StoredState,
        rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let round_id = config.committee.file().first_round;
        let mut context = Context::new(config, round_id, rng, now);
        context.round_committee = shard_config.round_committee.clone();
        let log = Log::new(&mut context, &stored);
        let certified = stored.archive_plan.take().and_then(|plan| plan.round);
        let round = certified.and_then(|certified| shard_config.verify_round(&context, certified));
        let control = ControlReport {
            round: round.clone(),
            ..ControlReport::default()
        };
        Self {
            shard: Shard::new(&mut context, &log, &stored, control),
            context,
            log,
            config: shard_config,
            control: ControlReport::default(),
            round,
            relayed: None,
        }
    }

    /// Returns what the host has to repeat to the firm's coordinator.
    pub fn get_report(&self) -> ShardReport {
        ShardReport {
            close: self.shard.get_close_report(),
            status: self.shard.get_status(),
        }
    }

    /// Takes the `report` of the firm's coordinator. Reports may be lost or repeated.
    pub fn handle_report(&mut self, report: ControlReport) {
        self.control = report;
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
            Some(Event::Message(peer, Envelope { round, message })) if round == context.round => {
                shard.handle_message(context, log, peer, message);
            }
            Some(Event::JobDone(output)) => match output.into_output() {
                Output::Log(LogOutput::Records(records)) => {
                    _ = log.handle_records(context, records)
                }
                Output::Shard(output) => shard.handle_output(context, log, output),
                Output::Coordinator(_) => unreachable!("a shard starts no job of a coordinator"),
            },
            _ => {}
        }
    }

    /// Advances the log and the shard, and returns what the host has to do.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.context.start_poll(now);
        self.advance_log();
        self.follow_coordinator();
        let (context, log, shard) = (&mut self.context, &mut self.log, &mut self.shard);
        // An open set without its manifest would have no grace period.
        if self.round.is_some() || shard.directive().is_none() {
            let control = ControlReport {
                round: self.round.clone(),
                ..self.control.clone()
            };
            shard.update_close(context, log, control);
            shard.advance_close(context, log, shard.find_unheld_deadline());
        }
        shard.publish_submissions(context, log);
        shard.execute_blocks(context, log);
        shard.exchange_batches(context, log);
        shard.answer_requests(context, log);
        let state = OwnState {
            receipt_delay: shard.report_delay(context, log),
            uptime: shard.get_uptime_report(),
            ..log.create_own_state(context)
        };
        log.peers.send_heartbeats(context, &state);
        context.take_actions()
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
            true
        }) {
            shard.apply_block(context, log, block);
        }
        log.update_connectivity(context);
    }

    /// Relays a new directive to the shard's log, and stores the round once that log has opened it.
    fn follow_coordinator(&mut self) {
        let (context, logged) = (&mut self.context, self.shard.directive());
        if let Some(directive) = self.control.directive
            && Some(directive) > self.relayed.max(logged)
        {
            self.relayed = Some(directive);
            context.publish_record(RecordBody::Directive(directive));
        }
        if self.round.is_none()
            && logged.is_some()
            && let Some(round) = &self.control.round
            && let Some(round) = self.config.verify_round(context, round.certified().clone())
        {
            let plan = ArchivePlan {
                round: Some(round.certified().clone()),
                ..ArchivePlan::default()
            };
            context.write(Write::ArchivePlan(Arc::new(plan).into()));
            context.set_manifest(round.manifest());
            self.round = Some(round);
        }
    }
}

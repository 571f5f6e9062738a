//! A coordinator on a control log of its own.

use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use rand_core::CryptoRng;
use tally_protocol::api::{ApiError, NodeStatus};
use tally_protocol::{Digest, ShardIndex, SignedProposal, VerifiedRound};

use crate::close_view::CloseView;
use crate::context::Context;
use crate::coordinator::{Coordinator, ShardTracker};
use crate::job_output::{LogOutput, Output};
use crate::log::Log;
use crate::peers::OwnState;
use crate::{
    Action, Batch, Config, ControlReport, Envelope, Event, Now, ShardReport, StoredState,
    get_current_round,
};

/// One firm's coordinator for one round, apart from its [`ShardReplica`](crate::ShardReplica)s.
///
/// A host drives it like a [`Replica`](crate::Replica), and also carries the reports between it and the
/// firm's shards. It runs a round until the set of bids is closed or the round is cancelled. It does not
/// decrypt, since no format sums the totals of several shards. Only the simulator hosts it.
pub struct CoordinatorReplica {
    context: Context,
    log: Log,
    coordinator: Coordinator,
    shards: ShardTracker,
}

impl CoordinatorReplica {
    /// Creates the coordinator of `shard_count` shards for the round after the last of `stored.checkpoints`.
    ///
    /// # Panics
    ///
    /// If `config.identity` is not in `config.committee`.
    pub fn new(
        config: Config,
        shard_count: NonZeroU8,
        mut stored: StoredState,
        rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let round = get_current_round(&config.committee, &stored.checkpoints);
        let mut context = Context::new(config, round, rng, now);
        Self {
            log: Log::new(&mut context, &stored),
            coordinator: Coordinator::new(&context, &mut stored),
            shards: ShardTracker::new(shard_count, stored.uptimes),
            context,
        }
    }

    /// Returns this node's view of the round, with the sums of its shards' counts.
    pub fn get_status(&self) -> NodeStatus {
        (self.coordinator).get_status(&self.context, &self.log, &self.shards.get_status())
    }

    /// Returns the manifest and keys, once they are certified.
    pub fn get_round(&self) -> Option<Arc<VerifiedRound>> {
        self.coordinator.get_round()
    }

    /// Returns what the host has to repeat to each of the firm's shards.
    pub fn get_report(&self) -> ControlReport {
        self.coordinator.get_control_report()
    }

    /// Takes the `report` of the firm's replica of `shard`. Reports may be lost or repeated.
    pub fn handle_report(&mut self, shard: ShardIndex, report: ShardReport) {
        self.shards.handle_report(&mut self.context, shard, report);
    }

    /// Passes a proposal of the exchange to the log, and returns its digest.
    pub fn propose(&mut self, signed: SignedProposal) -> Result<Digest, ApiError> {
        (self.coordinator).propose(&mut self.context, &self.log, signed)
    }

    /// The monotonic time at which to poll if no event comes first.
    pub fn next_wakeup(&self) -> Duration {
        self.context.next_wakeup()
    }

    /// Takes one input. It ignores those about clients, whose requests are for a shard.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        let (context, log) = (&mut self.context, &mut self.log);
        match log.handle_event(context, now, event) {
            Some(Event::Message(peer, Envelope { round, message })) => {
                (self.coordinator).observe_message(context, peer, round, &message);
                if round == context.round
                    && let Some(message) =
                        log.handle_message(context, |_| CloseView::default(), peer, message)
                {
                    self.coordinator.handle_message(context, peer, message);
                }
            }
            Some(Event::JobDone(output)) => match output.into_output() {
                Output::Log(LogOutput::Records(records)) => {
                    for batch in log.handle_records(context, records) {
                        self.add_record(&batch);
                    }
                }
                Output::Coordinator(output) => {
                    let result = self.coordinator.handle_output(context, log, output);
                    result.expect("no job of this coordinator reads a batch of submissions");
                }
                Output::Shard(_) => unreachable!("a coordinator starts no job of a shard"),
            },
            _ => {}
        }
    }

    fn add_record(&mut self, batch: &Batch) {
        self.coordinator.add_record(&self.context, batch);
        (batch.record().into_iter()).for_each(|record| self.shards.add_record(record));
    }

    /// Advances the log and the coordinator, and returns what the host has to do.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        let view = CloseView::default();
        self.context.start_poll(now);
        self.log.start_poll(&mut self.context);
        while let Some(batch) = self.log.take_synced(&mut self.context, &view) {
            self.add_record(&batch);
        }
        let Self {
            context,
            log,
            coordinator,
            shards,
        } = self;
        log.order_batches(context);
        while (log.entries)
            .apply_records(|position, record| {
                coordinator.try_apply_record(context, position, record)
            })
            .is_some()
        {}
        log.update_connectivity(context);
        coordinator.update_round(context, log);
        coordinator.close_shards(context, log, shards);
        coordinator.erase_unneeded_secrets(context);
        coordinator.perform_duties(context, log);
        log.exchange_batches(context, &view, false);
        let state = OwnState {
            status: coordinator.certify_status(context, log, &shards.get_status()),
            has_key_share: coordinator.has_key_share(),
            uptime: shards.get_uptime_report(),
            ..log.create_own_state(context)
        };
        log.peers.send_heartbeats(context, &state);
        context.take_actions()
    }
}

//! One log's replica thread: it drains the inbox, polls once, and dispatches the actions. The control log
//! and each shard's slot have one.

mod recent_batches;
mod rounds;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::{Certificate, Checkpoint, Committee, NodeId, RoundId, ShardIndex};
use tally_replica::{
    Action, Config, Directory, Driver, Envelope, Event, Message, Now, StoredState, Write,
};
use tokio::sync::mpsc;
use tokio::time::Instant;

use self::recent_batches::RecentBatches;
pub(crate) use self::rounds::run_machine;
use crate::admin::ShardStatus;
use crate::authenticator::Authenticator;
use crate::backfill::{Backfill, Inventory};
use crate::clock::{get_now, get_thread_time};
use crate::current_round::{CurrentRound, RoundBatches};
use crate::firm::Firm;
use crate::inbox::{ClientRequest, Inbox, Input};
use crate::metrics::Metrics;
use crate::prefault::{PrefaultSchedule, touch_blocks};
use crate::responder::Responders;
use crate::storage::{Storage, Store, Writer, run_writer};
use crate::succession::SuccessionProgress;
use crate::transport::{FlushSchedule, PeerListener, PeerThread, Transport};
use crate::workers::{WORKER_NICENESS, WorkerPool, Workers, lower_priority, spawn_thread};

/// A step that uses more processor time than this is logged. Its duration also counts the waits for a core.
const SLOW_STEP_TIME: Duration = Duration::from_millis(50);
/// The longest sleep. It bounds how late the replica notices a step of the wall clock.
const MAX_SLEEP: Duration = Duration::from_millis(250);
/// How often a shard's host updates [`Log::status`].
const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// What the logs of a process share.
#[derive(Clone)]
pub(crate) struct Resources {
    pub firm: Arc<Firm>,
    pub listener: Arc<PeerListener>,
    pub pool: Arc<WorkerPool>,
    pub metrics: Metrics,
    /// Takes the content of each [`Message::Placements`] of the control log.
    pub gossip: mpsc::Sender<(NodeId, Vec<u8>)>,
}

/// The parts of one log that other threads use.
pub(crate) struct Log {
    pub storage: Arc<Storage>,
    pub inventory: Arc<Inventory>,
    pub inbox: Arc<Inbox>,
    pub authenticator: Arc<Authenticator>,
    pub transport: Transport,
    pub metrics: Metrics,
    /// The state of a slot's replica, while it has one.
    pub status: Mutex<Option<ShardStatus>>,
}

impl Log {
    /// Starts the links of the log that `storage` belongs to, on `thread`.
    pub fn start(
        resources: &Resources,
        thread: &PeerThread,
        storage: Arc<Storage>,
        inventory: Arc<Inventory>,
    ) -> Result<Arc<Self>> {
        let (firm, shard) = (&resources.firm, storage.shard());
        let (inbox, metrics) = match shard {
            None => (firm.inbox.clone(), resources.metrics.clone()),
            Some(shard) => (Arc::default(), resources.metrics.create_for_shard(shard)),
        };
        let plan = firm.get_plan();
        let transport = Transport::start(
            thread,
            &resources.listener,
            (firm.node, shard),
            |peer| firm.get_endpoint(&plan, peer, shard),
            inbox.clone(),
            &metrics,
        );
        Ok(Arc::new(Self {
            authenticator: Authenticator::start(&inbox)?,
            storage,
            inventory,
            inbox,
            transport,
            metrics,
            status: Mutex::default(),
        }))
    }
}

/// What serves one log's replicas of all rounds.
pub(crate) struct Host {
    firm: Arc<Firm>,
    log: Arc<Log>,
    workers: Workers,
    backfill: Backfill,
    gossip: mpsc::Sender<(NodeId, Vec<u8>)>,
}

impl Host {
    pub fn start(resources: &Resources, log: &Arc<Log>) -> Result<Self> {
        let (transport, storage) = (log.transport.clone(), log.storage.clone());
        let send_message = move |peers, message| {
            let round = storage.get_current_round();
            transport.send(peers, &Envelope { round, message });
        };
        let (node, pool) = (resources.firm.node, &resources.pool);
        let (worker_count, send_message) = (pool.get_worker_count(), Arc::new(send_message));
        Ok(Self {
            firm: resources.firm.clone(),
            log: log.clone(),
            workers: Workers::start(pool, &log.inbox, &log.transport, &log.metrics)?,
            backfill: Backfill::start(
                &log.inventory,
                node,
                worker_count,
                &log.inbox,
                send_message,
            )?,
            gossip: resources.gossip.clone(),
        })
    }

    fn start_round(
        &self,
        config: &Config,
        create_driver: impl FnOnce(StoredState) -> Driver,
    ) -> Result<CurrentRound> {
        let stored = self.log.storage.open_round()?;
        let (batch_count, commit_count) = (stored.state.batches.len(), stored.state.commits.len());
        let stored_ids = stored.state.batches.clone();
        let replica = create_driver(stored.state);
        let round = replica.round();
        tracing::info!(%round, batch_count, commit_count, "opened the round's storage");
        let (index, inbox) = (stored.batches, self.log.inbox.clone());
        let cache = stored.cache;
        let cache_writer = Writer::start(|signals| {
            let cache = cache.clone();
            spawn_thread("cache-writer", &self.log.inbox, move || {
                cache.run_writer(&signals)
            })
        })?;
        let batches = Arc::new(RoundBatches {
            round,
            committee: get_signing_committee(config, &replica),
            identity: config.identity.clone(),
            index,
            cache,
            read_timer: self.log.metrics.read_timer.clone(),
            report_unreadable: Box::new(move |id| {
                inbox.push_local(round, Event::BatchUnreadable(id))
            }),
            has_ended: AtomicBool::new(false),
        });
        let scrubbed = batches.clone();
        spawn_thread("scrubber", &self.log.inbox, move || {
            scrubbed.scrub(&stored_ids);
            Ok(())
        })?;
        Ok(CurrentRound {
            replica,
            batches,
            data_writer: self.start_writer(round, Directory::Data, stored.data_store)?,
            key_writer: self.start_writer(round, Directory::Key, stored.key_store)?,
            cache_writer,
            responders: Responders::default(),
        })
    }

    fn start_writer(
        &self,
        round: RoundId,
        directory: Directory,
        store: impl Store + 'static,
    ) -> Result<Writer> {
        let name = match directory {
            Directory::Data => "data-writer",
            Directory::Key => "key-writer",
        };
        let inbox = self.log.inbox.clone();
        let report_synced = move |write_count| {
            let event = Event::Synced {
                directory,
                write_count,
            };
            inbox.push_local(round, event);
        };
        let store = self.log.metrics.write_timers[directory as usize].wrap_store(store);
        let group_seconds = self.log.metrics.get_sync_histogram(directory);
        Writer::start(|writes| {
            spawn_thread(name, &self.log.inbox, move || {
                run_writer(store, &writes, &group_seconds, report_synced)
            })
        })
    }

    /// Returns the round's checkpoint, or `None` if the log was stopped.
    fn run_round(
        &self,
        config: &Config,
        create_driver: impl FnOnce(StoredState) -> Driver,
    ) -> Result<Option<Certificate<Checkpoint>>> {
        let mut current = self.start_round(config, create_driver)?;
        self.deliver_control_report(&mut current.replica);
        for shard in self.firm.get_shard_reports().into_keys() {
            self.deliver_shard_report(&mut current.replica, shard);
        }
        let mut next_status = Duration::ZERO;
        let mut inputs = Vec::new();
        let mut prefault = PrefaultSchedule::default();
        let mut recent_batches = RecentBatches::default();
        let mut flushes = FlushSchedule::default();
        let mut succession = SuccessionProgress::default();
        let (mut timeout, mut was_stalled, mut was_overdue) = (Duration::ZERO, false, false);
        loop {
            self.workers.release_memory();
            self.log.inbox.take_inputs(timeout, &mut inputs);
            let (start, start_thread_time) = (get_now(), get_thread_time());
            let input_count = inputs.len();
            for id in current.responders.remove_cancelled(start.monotonic) {
                (current.replica).handle_event(start, Event::RequestCancelled(id));
            }
            for input in inputs.drain(..) {
                if let Some(result) = self.handle_input(&mut current, start, input) {
                    return result.map(|()| None);
                }
            }
            if let Some(replica) = current.replica.as_control_mut() {
                succession.follow_log(replica, config, &self.log.storage)?;
            }
            let is_stalled = !self.log.metrics.http.service.is_serving(Instant::now());
            if std::mem::replace(&mut was_stalled, is_stalled) != is_stalled {
                (current.replica).handle_event(start, Event::ApiStalled(is_stalled));
            }
            let is_overdue = self
                .log
                .metrics
                .read_timer
                .is_overdue(Instant::now().into());
            if std::mem::replace(&mut was_overdue, is_overdue) != is_overdue {
                (current.replica).handle_event(start, Event::ReadsStalled(is_overdue));
            }
            let poll_start = get_now();
            let mut actions = current.replica.poll_actions(poll_start);
            let (poll_end, action_count) = (get_now().monotonic, actions.len());
            for action in &mut actions {
                recent_batches.rewrite_action(current.batches.round, action);
            }
            self.prepare_admission(&current.replica, &mut prefault, start)?;
            *self.log.inventory.pending_close.lock() = current.replica.get_pending_close();
            *self.log.inventory.round_trip.lock() = current.replica.get_quorum_round_trip();
            *self.log.inventory.max_round_trip.lock() = current.replica.get_max_round_trip();
            if (actions.iter()).any(|action| matches!(action, Action::Write(Write::Commit(_)))) {
                self.log.storage.confirm_committee()?;
            }
            let flushed_peers = flushes.take_due_peers(start.monotonic, &actions);
            let checkpoint = actions
                .into_iter()
                .find_map(|action| self.dispatch_action(&mut current, action));
            current.responders.acknowledge_requests();
            self.log.transport.flush(flushed_peers);
            self.publish_report(&current.replica);
            if let Some(shard) = current.replica.shard_index()
                && start.monotonic >= next_status
            {
                next_status = start.monotonic + STATUS_INTERVAL;
                let status = ShardStatus::new(shard, &current.replica.get_status());
                *self.log.status.lock() = Some(status);
            }
            if checkpoint.is_some() {
                return current.batches.cache.sync_queue().map(|()| checkpoint);
            }
            let end = get_now().monotonic;
            self.log
                .metrics
                .step_seconds
                .observe((end - start.monotonic).as_secs_f64());
            if end - start.monotonic > SLOW_STEP_TIME
                && let processor_time = get_thread_time().saturating_sub(start_thread_time)
                && processor_time > SLOW_STEP_TIME
            {
                tracing::info!(
                    processor_ms = processor_time.as_millis(),
                    input_count,
                    input_ms = (poll_start.monotonic - start.monotonic).as_millis(),
                    poll_ms = (poll_end - poll_start.monotonic).as_millis(),
                    action_count,
                    action_ms = (end - poll_end).as_millis(),
                    "a step of the replica was slow"
                );
            }
            timeout = current
                .replica
                .next_wakeup()
                .min(flushes.get_deadline())
                .saturating_sub(end)
                .min(MAX_SLEEP);
        }
    }

    fn publish_report(&self, driver: &Driver) {
        match driver {
            Driver::Control(replica) => self
                .firm
                .publish_control_report(replica.get_control_report()),
            Driver::Shard(replica) => {
                (self.firm).publish_shard_report(replica.shard_index(), replica.get_report());
            }
        }
    }

    fn deliver_control_report(&self, driver: &mut Driver) {
        if let Some(replica) = driver.as_shard_mut() {
            replica.handle_report(self.firm.get_control_report());
        }
    }

    fn deliver_shard_report(&self, driver: &mut Driver, shard: ShardIndex) {
        if let Some((replica, report)) = driver
            .as_control_mut()
            .zip(self.firm.get_shard_report(shard))
        {
            replica.handle_shard_report(shard, report);
        }
    }

    /// Gives the authenticator the round, and faults in the heap before the close.
    fn prepare_admission(
        &self,
        replica: &Driver,
        prefault: &mut PrefaultSchedule,
        now: Now,
    ) -> Result<()> {
        let round = replica.get_round();
        if let Some((round, close)) = round.as_ref().zip(replica.get_pending_close())
            && let shard_count = usize::from(round.shard_count().get())
            && (shard_count > 1) == replica.shard_index().is_some()
            && let carrier_count = round.manifest().carriers.len() / shard_count
            && let Some(block_count) = prefault.take_block_count(now.wall, close, carrier_count)
        {
            spawn_thread("prefault", &self.log.inbox, move || {
                lower_priority(WORKER_NICENESS).map(|()| touch_blocks(block_count))
            })?;
        }
        self.log.authenticator.set_round(round);
        Ok(())
    }

    /// Returns the checkpoint if `action` ends the round.
    fn dispatch_action(
        &self,
        current: &mut CurrentRound,
        action: Action,
    ) -> Option<Certificate<Checkpoint>> {
        match action {
            Action::Send(peers, envelope) => self.log.transport.queue_message(peers, &envelope),
            Action::SendStored {
                peer,
                id,
                with_hints,
            } => (self.workers).queue_stored_send((current.batches.clone(), peer, id, with_hints)),
            Action::PauseBulkReads { peer, duration } => {
                self.log.transport.pause_bulk_reads(peer, duration)
            }
            Action::Write(write) => match write.directory() {
                Directory::Data => current.data_writer.queue_write(write),
                Directory::Key => current.key_writer.queue_write(write),
            },
            Action::WriteCache(write) => {
                current.batches.cache.queue_write(write);
                current.cache_writer.send_signal();
            }
            Action::Run(job) => self.workers.queue_job(&current.batches, job),
            Action::Respond(id, response) => {
                self.log.metrics.record_refusals(&response);
                if let Some(responder) = current.responders.remove(&id) {
                    // The client may have gone.
                    let _ = responder.sender.send(response);
                }
            }
            Action::EndRound(checkpoint) => return Some(checkpoint),
        }
        None
    }

    /// Returns `event` unless it is for backfill or the planner.
    fn filter_peer_event(&self, event: Event) -> Option<Event> {
        let Event::Message(peer, Envelope { round, message }) = event else {
            return Some(event);
        };
        match message {
            Message::BackfillRequest(bytes) => self.backfill.handle_request(peer, bytes),
            Message::BackfillReply(bytes) => self.backfill.handle_reply(peer, bytes),
            // If the queue is full, the peer sends them again.
            Message::Placements(bytes) if self.log.storage.shard().is_none() => {
                _ = self.gossip.try_send((peer, bytes));
            }
            message => return Some(Event::Message(peer, Envelope { round, message })),
        }
        None
    }

    /// Returns the log's result if `input` stops it.
    fn handle_input(
        &self,
        current: &mut CurrentRound,
        now: Now,
        input: Input,
    ) -> Option<Result<()>> {
        let limits = &self.firm.config.limits;
        match input {
            Input::Peer(event, _permit) => {
                if let Some(event) = self.filter_peer_event(event) {
                    current.replica.handle_event(now, event);
                }
            }
            Input::ControlChanged => self.deliver_control_report(&mut current.replica),
            Input::ShardChanged(shard) => self.deliver_shard_report(&mut current.replica, shard),
            Input::Local(round, event) if round == current.batches.round => {
                current.replica.handle_event(now, event);
            }
            Input::Local(..) => {}
            Input::Request(ClientRequest {
                request,
                mut max_wait,
                reports_lag,
                read_at,
                read_delay,
                authentication,
                mut responder,
            }) => {
                responder.release_body(&request);
                if !(current.responders).is_within_share(&responder, limits.max_waiting_requests) {
                    max_wait = Duration::ZERO;
                }
                let id = current.responders.insert(responder);
                current.replica.handle_event(
                    now,
                    Event::Request {
                        id,
                        request,
                        max_wait,
                        reports_lag,
                        age: now.monotonic.saturating_sub(read_at),
                        read_delay,
                        authentication,
                    },
                );
            }
            Input::Call(function) => function(current),
            Input::Stop(result) => return Some(result),
        }
        None
    }
}

/// Returns the committee under which `driver` signs its batches.
fn get_signing_committee(config: &Config, driver: &Driver) -> Committee {
    match driver.get_round().zip(driver.shard_index()) {
        Some((round, shard)) => round.get_shard_committee(shard).clone(),
        None => config.committee.clone(),
    }
}

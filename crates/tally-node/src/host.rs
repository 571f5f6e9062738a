//! The replica's thread: it drains the inbox, polls once, and dispatches the actions.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use tally_protocol::{Certificate, Checkpoint, RoundId};
use tally_replica::{Action, Config, Directory, Envelope, Event, Message, Now, Replica, Write};
use tokio::time::Instant;

use crate::authenticator::Authenticator;
use crate::backfill::{Backfill, Inventory};
use crate::clock::get_now;
use crate::current_round::{CurrentRound, RoundBatches};
use crate::inbox::{ClientRequest, Inbox, Input};
use crate::metrics::Metrics;
use crate::prefault::{PrefaultSchedule, touch_blocks};
use crate::responder::Responders;
use crate::storage::{Storage, Store, Writer, run_writer};
use crate::succession::SuccessionProgress;
use crate::transport::Transport;
use crate::workers::{SYSTEM_RNG, WORKER_NICENESS, Workers, lower_priority, spawn_thread};

/// The longest sleep. It bounds how late the replica notices a step of the wall clock.
const MAX_SLEEP: Duration = Duration::from_millis(250);

/// What serves the replicas of all rounds.
pub(crate) struct Host {
    pub config: Config,
    pub storage: Arc<Storage>,
    pub inbox: Arc<Inbox>,
    pub authenticator: Arc<Authenticator>,
    pub transport: Transport,
    pub workers: Workers,
    pub backfill: Backfill,
    pub inventory: Arc<Inventory>,
    pub metrics: Metrics,
}

impl Host {
    /// Runs one round after another, until the node is stopped or fails.
    pub fn run(self) -> Result<()> {
        while let Some(checkpoint) = self.run_round()? {
            self.storage.end_round(checkpoint, get_now().wall)?;
        }
        Ok(())
    }

    fn start_round(&self) -> Result<CurrentRound> {
        let stored = self.storage.open_round()?;
        let (batch_count, commit_count) = (stored.state.batches.len(), stored.state.commits.len());
        let stored_ids = stored.state.batches.clone();
        let replica = Replica::new(
            self.config.clone(),
            stored.state,
            Box::new(SYSTEM_RNG),
            get_now(),
        );
        let round = replica.round();
        tracing::info!(%round, batch_count, commit_count, "opened the round's storage");
        let (index, inbox) = (stored.batches, self.inbox.clone());
        let cache = stored.cache;
        let cache_writer = Writer::start(|signals| {
            let cache = cache.clone();
            spawn_thread("cache-writer", &self.inbox, move || {
                cache.run_writer(&signals)
            })
        })?;
        let batches = Arc::new(RoundBatches {
            round,
            committee: self.config.committee.clone(),
            identity: self.config.identity.clone(),
            index,
            cache,
            read_timer: self.metrics.read_timer.clone(),
            report_unreadable: Box::new(move |id| {
                inbox.push_local(round, Event::BatchUnreadable(id))
            }),
            has_ended: AtomicBool::new(false),
        });
        let scrubbed = batches.clone();
        spawn_thread("scrubber", &self.inbox, move || {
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
        let inbox = self.inbox.clone();
        let report_synced = move |write_count| {
            let event = Event::Synced {
                directory,
                write_count,
            };
            inbox.push_local(round, event);
        };
        let store = self.metrics.write_timers[directory as usize].wrap_store(store);
        let group_seconds = self.metrics.get_sync_histogram(directory);
        Writer::start(|writes| {
            spawn_thread(name, &self.inbox, move || {
                run_writer(store, &writes, &group_seconds, report_synced)
            })
        })
    }

    /// Returns the round's checkpoint, or `None` if the node was stopped.
    fn run_round(&self) -> Result<Option<Certificate<Checkpoint>>> {
        let mut current = self.start_round()?;
        let mut inputs = Vec::new();
        let mut prefault = PrefaultSchedule::default();
        let mut succession = SuccessionProgress::default();
        let (mut timeout, mut was_stalled, mut was_overdue) = (Duration::ZERO, false, false);
        loop {
            self.workers.release_memory();
            self.inbox.take_inputs(timeout, &mut inputs);
            let start = get_now();
            for id in current.responders.remove_cancelled(start.monotonic) {
                (current.replica).handle_event(start, Event::RequestCancelled(id));
            }
            for input in inputs.drain(..) {
                if let Some(result) = handle_input(&mut current, self, start, input) {
                    return result.map(|()| None);
                }
            }
            succession.follow_log(&mut current.replica, &self.config, &self.storage)?;
            let is_stalled = !self.metrics.http.service.is_serving(Instant::now());
            if std::mem::replace(&mut was_stalled, is_stalled) != is_stalled {
                (current.replica).handle_event(start, Event::ApiStalled(is_stalled));
            }
            let is_overdue = self.metrics.read_timer.is_overdue(Instant::now().into());
            if std::mem::replace(&mut was_overdue, is_overdue) != is_overdue {
                (current.replica).handle_event(start, Event::ReadsStalled(is_overdue));
            }
            let actions = current.replica.poll_actions(get_now());
            self.prepare_admission(&current.replica, &mut prefault, start)?;
            *self.inventory.pending_close.lock() = current.replica.get_pending_close();
            *self.inventory.round_trip.lock() = current.replica.get_quorum_round_trip();
            *self.inventory.max_round_trip.lock() = current.replica.get_max_round_trip();
            if (actions.iter()).any(|action| matches!(action, Action::Write(Write::Commit(_)))) {
                self.storage.confirm_committee()?;
            }
            let has_messages = actions
                .iter()
                .any(|action| matches!(action, Action::Send(..)));
            let checkpoint = actions
                .into_iter()
                .find_map(|action| self.dispatch_action(&mut current, action));
            current.responders.acknowledge_requests();
            if has_messages {
                self.transport.flush(self.config.committee.nodes());
            }
            if checkpoint.is_some() {
                return current.batches.cache.sync_queue().map(|()| checkpoint);
            }
            let end = get_now().monotonic;
            self.metrics
                .step_seconds
                .observe((end - start.monotonic).as_secs_f64());
            timeout = current
                .replica
                .next_wakeup()
                .saturating_sub(end)
                .min(MAX_SLEEP);
        }
    }

    /// Gives the authenticator the round, and faults in the heap before the close.
    fn prepare_admission(
        &self,
        replica: &Replica,
        prefault: &mut PrefaultSchedule,
        now: Now,
    ) -> Result<()> {
        let round = replica.get_round();
        if let Some((round, close)) = round.as_ref().zip(replica.get_pending_close())
            && let Some(block_count) =
                prefault.take_block_count(now.wall, close, round.manifest().carriers.len())
        {
            spawn_thread("prefault", &self.inbox, move || {
                lower_priority(WORKER_NICENESS).map(|()| touch_blocks(block_count))
            })?;
        }
        self.authenticator.set_round(round);
        Ok(())
    }

    /// Returns the checkpoint if `action` ends the round.
    fn dispatch_action(
        &self,
        current: &mut CurrentRound,
        action: Action,
    ) -> Option<Certificate<Checkpoint>> {
        match action {
            Action::Send(peers, envelope) => self.transport.queue_message(peers, &envelope),
            Action::SendStored {
                peer,
                id,
                with_hints,
            } => (self.workers).queue_stored_send((current.batches.clone(), peer, id, with_hints)),
            Action::PauseBulkReads { peer, duration } => {
                self.transport.pause_bulk_reads(peer, duration)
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
                self.metrics.record_refusals(&response);
                if let Some(responder) = current.responders.remove(&id) {
                    // The client may have gone.
                    let _ = responder.sender.send(response);
                }
            }
            Action::EndRound(checkpoint) => return Some(checkpoint),
        }
        None
    }
}

/// Returns the node's result if `input` stops it.
fn handle_input(
    current: &mut CurrentRound,
    host: &Host,
    now: Now,
    input: Input,
) -> Option<Result<()>> {
    let (backfill, limits) = (&host.backfill, &host.config.limits);
    match input {
        Input::Peer(Event::Message(peer, Envelope { round, message }), _permit) => match message {
            Message::BackfillRequest(bytes) => backfill.handle_request(peer, bytes),
            Message::BackfillReply(bytes) => backfill.handle_reply(peer, bytes),
            message => current
                .replica
                .handle_event(now, Event::Message(peer, Envelope { round, message })),
        },
        Input::Peer(event, _permit) => current.replica.handle_event(now, event),
        Input::Local(round, event) if round == current.batches.round => {
            current.replica.handle_event(now, event);
        }
        Input::Local(..) => {}
        Input::Request(ClientRequest {
            request,
            mut max_wait,
            reports_lag,
            read_at,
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
                    authentication,
                },
            );
        }
        Input::Call(function) => function(current),
        Input::Stop(result) => return Some(result),
    }
    None
}

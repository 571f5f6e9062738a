//! Drives one replica as `tally-node` does, with simulated storage, workers and clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tally_crypto::Backend;
use tally_history::LogId;
use tally_protocol::{NodeId, NodeSet, RoundId, SigningKey};
use tally_replica::{
    Action, BatchSource, Config, Directory, Driver, Envelope, Event, Job, Limits, Message, Now,
    Policy, Replica, SearchLimits, ShardReplica, get_current_round,
};

use crate::checker::{ObservedNode, count_lost_outcomes, require};
use crate::disk::{DIRECTORIES, Disk};
use crate::fixture::{MIN_BIDS, derive_host_key, get_node_key, to_wall_time};
use crate::malicious::Behaviour;
use crate::simulation::{Simulation, Task};
use crate::topology::HostId;
use crate::{Damage, Fault, MaliciousBehaviour, Promise, Random, Scenario, SyncSide, Violation};

/// The longest time from an event to the poll that handles it and those queued after it.
const MAX_POLL_DELAY: Duration = Duration::from_millis(2);
/// That of the production host's timers.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = 300;
const SNAPSHOT_INTERVAL_MS: u64 = 1_000;
pub(crate) const KEY_GENERATION_TIMEOUT_MS: u64 = 1_500;

/// Something that happens to one host. `generation` discards what an earlier replica started.
pub(crate) enum HostTask {
    /// The message reaches the machine's inbound link.
    EnterLink(NodeId, Envelope),
    Receive(NodeId, Envelope),
    Disconnect(NodeId),
    Poll,
    PollBackfill,
    FinishSync {
        generation: u64,
        directory: Directory,
        write_count: usize,
    },
    FinishJob {
        generation: u64,
        job: Job,
    },
}

/// One firm's part of one log.
pub(crate) struct Host {
    pub(crate) id: HostId,
    /// Whether its machine is up.
    pub(crate) is_running: bool,
    pub(crate) is_malicious: bool,
    pub(crate) clock_offset_ms: i64,
    pub(crate) disk: Disk,
    /// The end of each peer's [`Action::PauseBulkReads`]. Its messages still cross the link, since a
    /// whole round here is about as large as a real socket's window.
    pause_ends: BTreeMap<NodeId, Duration>,
    /// `None` while the machine is down, or a shard's host has no round.
    pub(crate) replica: Option<Driver>,
    pub(crate) behaviour: Option<Box<dyn Behaviour>>,
    /// The number of replicas that have stopped.
    pub(crate) generation: u64,
    /// The origin of the monotonic clock, which a crash resets.
    boot_time: Option<Duration>,
    pub(crate) inbox: Vec<Event>,
    poll_time: Option<Duration>,
    is_syncing: [bool; 2],
    /// For each directory, the [`Fault::SlowDisk`] of this node alone that delays its running sync.
    pub(crate) slow_syncs: [Option<Fault>; 2],
    /// The jobs that a [`Fault::JobBacklog`] delays.
    backlog: Vec<Job>,
}

impl Host {
    pub(crate) fn new(scenario: &Scenario, id: HostId) -> Self {
        let is_malicious = scenario.find_behaviour(id).is_some();
        Self::create_stopped(id, is_malicious, scenario.get_clock_offset_ms(id.node))
    }

    fn create_stopped(id: HostId, is_malicious: bool, clock_offset_ms: i64) -> Self {
        Self {
            id,
            is_running: false,
            is_malicious,
            clock_offset_ms,
            disk: Disk::default(),
            pause_ends: BTreeMap::new(),
            replica: None,
            behaviour: None,
            generation: 0,
            boot_time: None,
            inbox: Vec::new(),
            poll_time: None,
            is_syncing: [false; 2],
            slow_syncs: [None, None],
            backlog: Vec::new(),
        }
    }

    pub(crate) fn has_ended(&self, round_count: usize) -> bool {
        match &self.replica {
            Some(replica) => crate::fixture::get_round_index(replica.round()) >= round_count,
            None => self.is_running,
        }
    }

    /// Discards the replica, its outstanding work and the monotonic clock.
    pub(crate) fn stop_replica(&mut self) {
        *self = Self {
            disk: std::mem::take(&mut self.disk),
            generation: self.generation + 1,
            ..Self::create_stopped(self.id, self.is_malicious, self.clock_offset_ms)
        };
    }

    pub(crate) fn read_clocks(&self, time: Duration) -> Now {
        let monotonic = time - self.boot_time.unwrap_or(time);
        Now {
            monotonic,
            wall: to_wall_time(time, self.clock_offset_ms),
        }
    }
}

fn create_tight_limits() -> Limits {
    Limits {
        max_waiting_requests: 4,
        max_uncertified_bytes: 4 << 10,
        max_unsynced_bytes: 32 << 10,
        max_cached_bytes: 0,
        ..Limits::default()
    }
}

/// Mutated batches multiply until their origin's quota ends that. The default would take hours to
/// simulate, so it is scaled to the rounds: 16 times the cost of a bid of each carrier on each lane.
fn get_origin_quota(scenario: &Scenario) -> u64 {
    const MIN_QUOTA: u64 = 512 << 10;
    let is_mutating = |(_, behaviour): &(NodeId, MaliciousBehaviour)| {
        *behaviour == MaliciousBehaviour::MutatedMessages
    };
    if !scenario.signs_mutated_batches || !scenario.malicious.iter().any(is_mutating) {
        return Limits::default().max_origin_bytes;
    }
    let quotas = scenario.rounds.iter().map(|plan| {
        let bid_cost = 1024 + 32 * u64::from(plan.step_count);
        16 * u64::from(plan.carrier_count * plan.lane_count) * bid_cost
    });
    quotas.fold(MIN_QUOTA, u64::max)
}

impl Simulation<'_> {
    fn create_config(&self, id: HostId, identity: SigningKey) -> Config {
        let limits = Limits {
            heartbeat_interval_ms: HEARTBEAT_INTERVAL_MS,
            carrier_logged_refusals: self.scenario.carrier_logged_refusals,
            key_generation_timeout_ms: KEY_GENERATION_TIMEOUT_MS,
            max_origin_bytes: get_origin_quota(self.scenario),
            snapshot_bid_count: 1,
            snapshot_interval_ms: SNAPSHOT_INTERVAL_MS,
            search: if self.scenario.has_shared_search {
                SearchLimits {
                    max_local_candidates: 0,
                    min_divided_chunk_count: 1,
                    min_replication_delay: Duration::ZERO,
                    // One walk per job makes the search for a few elements last long enough for faults to
                    // hit it. The time grows with the number of elements, and so of lanes.
                    walk_count: match self
                        .scenario
                        .rounds
                        .iter()
                        .map(|plan| plan.lane_count)
                        .max()
                    {
                        Some(lane_count @ ..128) => (lane_count as usize / 4).max(1),
                        _ => SearchLimits::default().walk_count,
                    },
                }
            } else {
                SearchLimits::default()
            },
            ..if self.scenario.has_tight_limits {
                create_tight_limits()
            } else {
                Limits::default()
            }
        };
        Config {
            committee: self.committee.clone(),
            has_machines: id.node.0 % 2 == 1
                && self
                    .scenario
                    .rounds
                    .iter()
                    .any(|plan| plan.shard_count.get() > 1),
            identity,
            policy: Policy {
                min_bids: MIN_BIDS,
                allow_extension: !self.scenario.extension_declining_nodes.contains(id.node),
                ..Policy::for_tests()
            },
            limits,
            worker_count: self.scenario.worker_count,
            backend: if self.scenario.portable_nodes.contains(id.node) {
                Backend::PORTABLE
            } else {
                Backend::detect()
            },
        }
    }

    /// Starts a host whose machine has booted, or whose round has ended. That of a shard looks for a round in each poll.
    pub(crate) fn start_host(&mut self, id: HostId) {
        let (time, host) = (self.now(), &mut self.hosts[id]);
        host.is_running = true;
        host.boot_time.get_or_insert(time);
        let stored =
            (host.disk).open_round(get_current_round(&self.committee, &host.disk.checkpoints));
        if id.log == LogId::Control {
            let config = self.create_config(id, get_node_key(id.node).clone());
            self.start_replica(id, |random, now| {
                Replica::new(config, stored, random, now).into()
            });
        }
        self.schedule_poll(id, time);
        self.start_backfill(id);
    }

    fn start_replica(
        &mut self,
        id: HostId,
        create_driver: impl FnOnce(Box<Random>, Now) -> Driver,
    ) {
        let (time, random) = (self.now(), Box::new(Random::from_rng(&mut self.random)));
        let _span = tracing::error_span!("node", node = %id, now = ?time).entered();
        let host = &mut self.hosts[id];
        host.replica = Some(create_driver(random, host.read_clocks(time)));
        host.behaviour = self
            .scenario
            .find_behaviour(id)
            .map(MaliciousBehaviour::create_instance);
        self.repeat_reports(id);
    }

    /// Starts the replica of the idle host `id` of a shard, if it has a round to run.
    fn start_shard_replica(&mut self, id: HostId) -> Result<(), Violation> {
        if let (LogId::Shard(shard), Some(round)) = (id.log, self.find_shard_round(id)?) {
            let config = self.create_config(id, derive_host_key(&round, id));
            let stored = self.hosts[id].disk.open_round(round.id());
            self.checker.observe_shard_round(id, &round)?;
            self.start_replica(id, |random, now| {
                ShardReplica::new(config, round, shard, stored, random, now).into()
            });
            self.report_active_faults();
        }
        Ok(())
    }

    /// Continues whatever an ended fault delayed.
    pub(crate) fn resume_host(&mut self, id: HostId) {
        for job in std::mem::take(&mut self.hosts[id].backlog) {
            self.start_job(id, job);
        }
        self.resume_api(self.scenario.get_machine(id));
        self.schedule_poll(id, self.now());
    }

    pub(crate) fn run_host_task(&mut self, id: HostId, task: HostTask) -> Result<(), Violation> {
        let (time, host) = (self.now(), &self.hosts[id]);
        match task {
            HostTask::EnterLink(sender, envelope) => self.queue_on_link(id, sender, envelope),
            HostTask::Receive(sender, envelope) => {
                if let Some(&end) = host.pause_ends.get(&sender)
                    && end > time
                    && envelope.is_bulk()
                {
                    self.queue
                        .schedule_at(end, Task::Host(id, HostTask::Receive(sender, envelope)));
                    return Ok(());
                }
                if let Message::BackfillRequest(_) | Message::BackfillReply(_) = envelope.message {
                    return self.receive_backfill_message(id, sender, envelope);
                }
                self.checker.observe_arrival(id, &envelope);
                if self.accept_message(id, sender, &envelope)? {
                    self.queue_event(id, Event::Message(sender, envelope));
                }
            }
            HostTask::PollBackfill => self.poll_backfill(id)?,
            HostTask::Disconnect(peer) => self.queue_event(id, Event::Disconnected(peer)),
            HostTask::Poll if host.poll_time == Some(time) => self.poll_replica(id)?,
            HostTask::FinishSync {
                generation,
                directory,
                write_count,
            } if generation == host.generation => {
                self.finish_sync(id, directory, write_count);
            }
            HostTask::FinishJob { generation, job } if generation == host.generation => {
                self.finish_job(id, job);
            }
            HostTask::Poll | HostTask::FinishSync { .. } | HostTask::FinishJob { .. } => {}
        }
        Ok(())
    }

    pub(crate) fn queue_event(&mut self, id: HostId, event: Event) {
        if self.hosts[id].is_running {
            self.hosts[id].inbox.push(event);
            if self.hosts[id].inbox.len() == 1 {
                let delay = self.random.random_range(Duration::ZERO..MAX_POLL_DELAY);
                self.schedule_poll(id, self.now() + delay);
            }
        }
    }

    pub(crate) fn schedule_poll(&mut self, id: HostId, time: Duration) {
        let host = &mut self.hosts[id];
        if host.poll_time.is_none_or(|poll_time| time < poll_time) {
            host.poll_time = Some(time);
            self.queue.schedule_at(time, Task::Host(id, HostTask::Poll));
        }
    }

    fn poll_replica(&mut self, id: HostId) -> Result<(), Violation> {
        self.hosts[id].poll_time = None;
        if self.is_paused(id) || !self.hosts[id].is_running {
            return Ok(());
        }
        if self.hosts[id].replica.is_none() {
            self.start_shard_replica(id)?;
        }
        let time = self.now();
        for event in &self.hosts[id].inbox {
            if let Event::Request { id: request_id, .. } = event {
                self.checker
                    .observe_request(ObservedNode::new(&self.hosts, id, time), *request_id);
            }
        }
        self.answer_ended_requests(id)?;
        self.read_reports(id);
        let host = &mut self.hosts[id];
        let now = host.read_clocks(time);
        let Some(replica) = &mut host.replica else {
            return self.answer_heartbeats(id);
        };
        let span = tracing::error_span!("node", node = %id, now = ?time).entered();
        for event in host.inbox.drain(..) {
            replica.handle_event(now, event);
        }
        let actions = replica.poll_actions(now);
        drop(span);
        if !host.is_malicious {
            self.faults.update_key_loss(id, replica);
        }
        let (round, generation) = (replica.round(), host.generation);
        let wakeup_delay = replica.next_wakeup().saturating_sub(now.monotonic);

        for action in actions {
            require!(
                Promise::HostContract,
                self.hosts[id].generation == generation,
                "node {id} has an action after EndRound"
            );
            self.perform_action(id, round, action)?;
        }
        if self.hosts[id].generation == generation {
            self.checker
                .observe_replica(ObservedNode::new(&self.hosts, id, time))?;
            self.handle_new_milestones();
            self.poll_behaviour(id)?;
            self.send_reports(id)?;
            DIRECTORIES
                .into_iter()
                .for_each(|directory| self.start_sync(id, directory));
            self.schedule_poll(id, time + wakeup_delay.max(TIMER_RESOLUTION));
        }
        Ok(())
    }

    fn perform_action(
        &mut self,
        id: HostId,
        round: RoundId,
        action: Action,
    ) -> Result<(), Violation> {
        match action {
            Action::Send(recipients, envelope) => self.send_message(id, recipients, envelope)?,
            Action::SendStored {
                peer,
                id: batch_id,
                with_hints,
            } => match self.hosts[id].disk.current_files().read_batch(&batch_id) {
                Some(batch) => {
                    self.send_message(
                        id,
                        peer.into(),
                        Envelope {
                            round,
                            message: Message::Batch(batch.select_encoding(with_hints)),
                        },
                    )?;
                }
                None => self.queue_event(id, Event::BatchUnreadable(batch_id)),
            },
            Action::PauseBulkReads { peer, duration } => {
                let end = self.now() + duration;
                self.hosts[id].pause_ends.insert(peer, end);
            }
            Action::Write(write) => {
                let observed = ObservedNode::new(&self.hosts, id, self.now());
                self.checker.observe_write(observed, round, &write)?;
                self.hosts[id].disk.queue_write(write);
            }
            Action::WriteCache(write) => self.hosts[id].disk.current_cache().write(write),
            Action::Run(job) => self.start_job(id, job),
            Action::Respond(request_id, response) => {
                self.respond_to_client(id, request_id, response)?
            }
            Action::EndRound(certificate) => {
                let observed = ObservedNode::new(&self.hosts, id, self.now());
                self.checker.observe_end_of_round(observed, &certificate)?;
                self.handle_new_milestones();
                let host = &mut self.hosts[id];
                let boot_time = host.boot_time;
                for directory in DIRECTORIES {
                    host.disk
                        .sync_writes(directory, host.disk.count_unsynced(directory));
                }
                self.checker
                    .observe_durable_batches(id, &mut host.disk, self.queue.now());
                if !host.is_malicious {
                    count_lost_outcomes(&host.disk, &certificate.statement, &mut self.report);
                }
                host.disk.end_round(certificate);
                host.stop_replica();
                host.boot_time = boot_time;
                self.fail_requests(id);
                self.start_host(id);
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        id: HostId,
        recipients: NodeSet,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        require!(
            Promise::HostContract,
            !recipients.contains(id.node)
                && recipients.difference(self.scenario.nodes()).is_empty(),
            "node {id} sends to {recipients:?}"
        );
        if self.hosts[id].is_malicious {
            return self.send_through_behaviour(id, recipients, envelope.message);
        }
        let observed = ObservedNode::new(&self.hosts, id, self.now());
        self.checker.observe_message(observed, &envelope)?;
        self.transmit(id, recipients, envelope)
    }

    fn start_sync(&mut self, id: HostId, directory: Directory) {
        let host = &mut self.hosts[id];
        let (write_count, generation) = (host.disk.count_unsynced(directory), host.generation);
        if write_count == 0 || std::mem::replace(&mut host.is_syncing[directory as usize], true) {
            return;
        }
        let mut range_ms = self.scenario.sync_ms.clone();
        for fault in self.faults.iterate_for_log(self.scenario, id.log) {
            if let Fault::SlowDisk(nodes, slow_directory, max_delay_ms) = fault
                && nodes.contains(id.node)
                && *slow_directory == directory
            {
                range_ms = *range_ms.start()..=range_ms.end() + max_delay_ms;
                self.hosts[id].slow_syncs[directory as usize] =
                    Some(Fault::SlowDisk(id.node.into(), directory, *max_delay_ms));
            }
        }
        let delay = self.draw_duration(&range_ms);
        let task = HostTask::FinishSync {
            generation,
            directory,
            write_count,
        };
        self.queue.schedule_after(delay, Task::Host(id, task));
    }

    fn finish_sync(&mut self, id: HostId, directory: Directory, write_count: usize) {
        self.report.sync_count += 1;
        if (self.hosts[id].slow_syncs[directory as usize].take()).is_some() {
            self.report_active_faults();
        }
        let crash_side = self.count_sync(id);
        let host = &mut self.hosts[id];
        if crash_side != Some(SyncSide::Before) {
            let write_count = host.disk.sync_writes(directory, write_count);
            host.is_syncing[directory as usize] = false;
            self.checker
                .observe_durable_batches(id, &mut host.disk, self.queue.now());
            self.queue_event(
                id,
                Event::Synced {
                    directory,
                    write_count,
                },
            );
        }
        if crash_side.is_some() {
            self.hosts[id].disk.discard_unsynced(directory);
            self.crash_machine(
                self.scenario.get_machine(id),
                Damage::Intact,
                Damage::Intact,
            );
        }
    }

    fn start_job(&mut self, id: HostId, job: Job) {
        let task = HostTask::FinishJob {
            generation: self.hosts[id].generation,
            job,
        };
        let mut delay = self.draw_duration(&self.scenario.job_ms);
        for fault in self.faults.iterate_for_log(self.scenario, id.log) {
            if let Fault::SlowWorkers(nodes, delay_ms) = *fault
                && nodes.contains(id.node)
            {
                delay += Duration::from_millis(delay_ms);
            }
        }
        self.queue.schedule_after(delay, Task::Host(id, task));
    }

    fn finish_job(&mut self, id: HostId, job: Job) {
        if self.has_fault(
            id.log,
            |fault| matches!(fault, Fault::JobBacklog(nodes) if nodes.contains(id.node)),
        ) {
            return self.hosts[id].backlog.push(job);
        }
        tracing::trace!(now = ?self.now(), node = %id, name = job.name(), "job");
        *self.report.job_counts.entry(job.name()).or_default() += 1;
        let files = self.hosts[id].disk.current_files();
        // A batch verification of signatures stops drawing at an invalid one, in hash table order.
        let output = job.run(files, &mut Random::from_rng(&mut self.random));
        self.queue_event(id, Event::JobDone(output));
    }
}

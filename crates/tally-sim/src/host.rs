//! Drives one replica as `tally-node` does, with simulated storage, workers and clocks.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tally_crypto::Backend;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tally_replica::{
    Action, BatchSource, Config, Directory, Envelope, Event, Job, Limits, Message, Now, Policy,
    Replica, SearchLimits, get_current_round,
};

use crate::checker::{ObservedNode, require};
use crate::disk::{DIRECTORIES, Disk};
use crate::fixture::{MIN_BIDS, get_node_key, to_wall_time};
use crate::malicious::Behaviour;
use crate::simulation::{Simulation, Task};
use crate::{Damage, Fault, Promise, Random, Scenario, SyncSide, Violation};

/// The longest time from an event to the poll that handles it and those queued after it.
const MAX_POLL_DELAY: Duration = Duration::from_millis(2);
/// That of the production host's timers.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = 300;
const SNAPSHOT_INTERVAL_MS: u64 = 1_000;
pub(crate) const KEY_GENERATION_TIMEOUT_MS: u64 = 1_500;

/// Something that happens to one node. `generation` discards what an earlier replica started.
pub(crate) enum HostTask {
    /// The message reaches the node's inbound link.
    EnterLink(NodeId, Envelope),
    Receive(NodeId, Envelope),
    Disconnect(NodeId),
    Poll,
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

/// One machine.
#[derive(Default)]
pub(crate) struct Host {
    pub(crate) is_malicious: bool,
    pub(crate) clock_offset_ms: i64,
    pub(crate) disk: Disk,
    /// When the inbound link will have carried everything that has reached it.
    pub(crate) link_idle_time: Duration,
    /// The same if only clients used the link.
    pub(crate) upload_idle_time: Duration,
    /// The end of each peer's [`Action::PauseBulkReads`]. Its messages still cross the link, since a
    /// whole round here is about as large as a real socket's window.
    pause_ends: std::collections::BTreeMap<NodeId, Duration>,
    /// `None` while the node is down.
    pub(crate) replica: Option<Replica>,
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
    pub(crate) fn new(scenario: &Scenario, node: NodeId) -> Self {
        Self {
            is_malicious: !scenario.get_honest_nodes().contains(node),
            clock_offset_ms: scenario.get_clock_offset_ms(node),
            ..Self::default()
        }
    }

    pub(crate) fn has_ended(&self, round_count: usize) -> bool {
        self.replica
            .as_ref()
            .is_some_and(|replica| crate::fixture::get_round_index(replica.round()) >= round_count)
    }

    /// Discards the replica, its outstanding work and the monotonic clock.
    pub(crate) fn stop_replica(&mut self) {
        *self = Self {
            is_malicious: self.is_malicious,
            clock_offset_ms: self.clock_offset_ms,
            disk: std::mem::take(&mut self.disk),
            generation: self.generation + 1,
            ..Self::default()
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
    let is_mutating = |(_, behaviour): &(NodeId, crate::MaliciousBehaviour)| {
        *behaviour == crate::MaliciousBehaviour::MutatedMessages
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
    pub(crate) fn start_replica(&mut self, node: NodeId) {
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
        let config = Config {
            committee: self.committee.clone(),
            identity: get_node_key(node).clone(),
            policy: Policy {
                min_bids: MIN_BIDS,
                allow_extension: !self.scenario.extension_declining_nodes.contains(node),
                ..Policy::for_tests()
            },
            limits,
            worker_count: self.scenario.worker_count,
            backend: if self.scenario.portable_nodes.contains(node) {
                Backend::PORTABLE
            } else {
                Backend::detect()
            },
        };
        let (time, random) = (self.now(), Box::new(Random::from_rng(&mut self.random)));
        let host = &mut self.hosts[usize::from(node.0) - 1];
        let stored = host
            .disk
            .open_round(get_current_round(&self.committee, &host.disk.checkpoints));
        host.boot_time.get_or_insert(time);
        let _span = tracing::error_span!("node", %node, now = ?time).entered();
        host.replica = Some(Replica::new(config, stored, random, host.read_clocks(time)));
        let entry = self
            .scenario
            .malicious
            .iter()
            .find(|(malicious_node, _)| *malicious_node == node);
        host.behaviour = entry.map(|(_, behaviour)| behaviour.create_instance());
        self.schedule_poll(node, time);
    }

    /// Continues whatever an ended fault delayed.
    pub(crate) fn resume_host(&mut self, node: NodeId) {
        for job in std::mem::take(&mut self.host_mut(node).backlog) {
            self.start_job(node, job);
        }
        self.resume_api(node);
        self.schedule_poll(node, self.now());
    }

    pub(crate) fn run_host_task(&mut self, node: NodeId, task: HostTask) -> Result<(), Violation> {
        let (time, host) = (self.now(), self.host(node));
        match task {
            HostTask::EnterLink(sender, envelope) => self.queue_on_link(node, sender, envelope),
            HostTask::Receive(sender, envelope) => {
                if let Some(&end) = host.pause_ends.get(&sender)
                    && end > time
                    && envelope.is_bulk()
                {
                    self.queue
                        .schedule_at(end, Task::Host(node, HostTask::Receive(sender, envelope)));
                    return Ok(());
                }
                self.checker.observe_arrival(node, &envelope);
                if self.accept_message(node, sender, &envelope)? {
                    self.queue_event(node, Event::Message(sender, envelope));
                }
            }
            HostTask::Disconnect(peer) => self.queue_event(node, Event::Disconnected(peer)),
            HostTask::Poll if host.poll_time == Some(time) => self.poll_replica(node)?,
            HostTask::FinishSync {
                generation,
                directory,
                write_count,
            } if generation == host.generation => {
                self.finish_sync(node, directory, write_count);
            }
            HostTask::FinishJob { generation, job } if generation == host.generation => {
                self.finish_job(node, job);
            }
            HostTask::Poll | HostTask::FinishSync { .. } | HostTask::FinishJob { .. } => {}
        }
        Ok(())
    }

    pub(crate) fn queue_event(&mut self, node: NodeId, event: Event) {
        if self.host(node).replica.is_some() {
            self.host_mut(node).inbox.push(event);
            if self.host(node).inbox.len() == 1 {
                let delay = self.random.random_range(Duration::ZERO..MAX_POLL_DELAY);
                self.schedule_poll(node, self.now() + delay);
            }
        }
    }

    pub(crate) fn schedule_poll(&mut self, node: NodeId, time: Duration) {
        let host = self.host_mut(node);
        if host.poll_time.is_none_or(|poll_time| time < poll_time) {
            host.poll_time = Some(time);
            self.queue
                .schedule_at(time, Task::Host(node, HostTask::Poll));
        }
    }

    fn poll_replica(&mut self, node: NodeId) -> Result<(), Violation> {
        self.host_mut(node).poll_time = None;
        if self.is_paused(node) {
            return Ok(());
        }
        let time = self.now();
        for event in &self.hosts[usize::from(node.0) - 1].inbox {
            if let Event::Request { id, .. } = event {
                self.checker
                    .observe_request(ObservedNode::new(&self.hosts, node, time), *id);
            }
        }
        self.answer_ended_requests(node)?;
        let host = &mut self.hosts[usize::from(node.0) - 1];
        let now = host.read_clocks(time);
        let Some(replica) = &mut host.replica else {
            return Ok(());
        };
        let span = tracing::error_span!("node", %node, now = ?time).entered();
        for event in host.inbox.drain(..) {
            replica.handle_event(now, event);
        }
        let actions = replica.poll_actions(now);
        drop(span);
        if !host.is_malicious {
            self.faults.update_key_loss(node, replica);
        }
        let (round, generation) = (replica.round(), host.generation);
        let wakeup_delay = replica.next_wakeup().saturating_sub(now.monotonic);

        for action in actions {
            require!(
                Promise::HostContract,
                self.host(node).generation == generation,
                "node {node} has an action after EndRound"
            );
            self.perform_action(node, round, action)?;
        }
        if self.host(node).generation == generation {
            self.checker
                .observe_replica(ObservedNode::new(&self.hosts, node, time))?;
            self.handle_new_milestones();
            self.poll_behaviour(node)?;
            DIRECTORIES
                .into_iter()
                .for_each(|directory| self.start_sync(node, directory));
            self.schedule_poll(node, time + wakeup_delay.max(TIMER_RESOLUTION));
        }
        Ok(())
    }

    fn perform_action(
        &mut self,
        node: NodeId,
        round: RoundId,
        action: Action,
    ) -> Result<(), Violation> {
        match action {
            Action::Send(recipients, envelope) => self.send_message(node, recipients, envelope)?,
            Action::SendStored {
                peer,
                id,
                with_hints,
            } => match self.host(node).disk.current_files().read_batch(&id) {
                Some(batch) => {
                    self.send_message(
                        node,
                        peer.into(),
                        Envelope {
                            round,
                            message: Message::Batch(batch.select_encoding(with_hints)),
                        },
                    )?;
                }
                None => self.queue_event(node, Event::BatchUnreadable(id)),
            },
            Action::PauseBulkReads { peer, duration } => {
                let end = self.now() + duration;
                self.host_mut(node).pause_ends.insert(peer, end);
            }
            Action::Write(write) => {
                let observed = ObservedNode::new(&self.hosts, node, self.now());
                self.checker.observe_write(observed, round, &write)?;
                self.host_mut(node).disk.queue_write(write);
            }
            Action::WriteCache(write) => self.host_mut(node).disk.current_cache().write(write),
            Action::Run(job) => self.start_job(node, job),
            Action::Respond(id, response) => self.respond_to_client(node, id, response)?,
            Action::EndRound(certificate) => {
                let observed = ObservedNode::new(&self.hosts, node, self.now());
                self.checker.observe_end_of_round(observed, &certificate)?;
                self.handle_new_milestones();
                let host = &mut self.hosts[usize::from(node.0) - 1];
                let boot_time = host.boot_time;
                for directory in DIRECTORIES {
                    host.disk
                        .sync_writes(directory, host.disk.count_unsynced(directory));
                }
                self.checker
                    .observe_durable_batches(node, &mut host.disk, self.queue.now());
                host.disk.end_round(certificate);
                host.stop_replica();
                host.boot_time = boot_time;
                self.fail_requests(node);
                self.start_replica(node);
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        node: NodeId,
        recipients: NodeSet,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        require!(
            Promise::HostContract,
            !recipients.contains(node) && recipients.difference(self.scenario.nodes()).is_empty(),
            "node {node} sends to {recipients:?}"
        );
        if self.host(node).is_malicious {
            return self.send_through_behaviour(node, recipients, envelope.message);
        }
        let observed = ObservedNode::new(&self.hosts, node, self.now());
        self.checker.observe_message(observed, &envelope)?;
        self.transmit(node, recipients, envelope)
    }

    fn start_sync(&mut self, node: NodeId, directory: Directory) {
        let host = self.host_mut(node);
        let (write_count, generation) = (host.disk.count_unsynced(directory), host.generation);
        if write_count == 0 || std::mem::replace(&mut host.is_syncing[directory as usize], true) {
            return;
        }
        let mut range_ms = self.scenario.sync_ms.clone();
        for fault in self.faults.iterate_active(self.scenario) {
            if let Fault::SlowDisk(nodes, slow_directory, max_delay_ms) = fault
                && nodes.contains(node)
                && *slow_directory == directory
            {
                range_ms = *range_ms.start()..=range_ms.end() + max_delay_ms;
                self.hosts[usize::from(node.0) - 1].slow_syncs[directory as usize] =
                    Some(Fault::SlowDisk(node.into(), directory, *max_delay_ms));
            }
        }
        let delay = self.draw_duration(&range_ms);
        let task = HostTask::FinishSync {
            generation,
            directory,
            write_count,
        };
        self.queue.schedule_after(delay, Task::Host(node, task));
    }

    fn finish_sync(&mut self, node: NodeId, directory: Directory, write_count: usize) {
        self.report.sync_count += 1;
        if (self.host_mut(node).slow_syncs[directory as usize].take()).is_some() {
            self.report_active_faults();
        }
        let crash_side = self.count_sync(node);
        let host = &mut self.hosts[usize::from(node.0) - 1];
        if crash_side != Some(SyncSide::Before) {
            let write_count = host.disk.sync_writes(directory, write_count);
            host.is_syncing[directory as usize] = false;
            self.checker
                .observe_durable_batches(node, &mut host.disk, self.queue.now());
            self.queue_event(
                node,
                Event::Synced {
                    directory,
                    write_count,
                },
            );
        }
        if crash_side.is_some() {
            self.host_mut(node).disk.discard_unsynced(directory);
            self.crash_node(node, Damage::Intact, Damage::Intact);
        }
    }

    fn start_job(&mut self, node: NodeId, job: Job) {
        let task = HostTask::FinishJob {
            generation: self.host(node).generation,
            job,
        };
        let mut delay = self.draw_duration(&self.scenario.job_ms);
        for fault in self.faults.iterate_active(self.scenario) {
            if let Fault::SlowWorkers(nodes, delay_ms) = *fault
                && nodes.contains(node)
            {
                delay += Duration::from_millis(delay_ms);
            }
        }
        self.queue.schedule_after(delay, Task::Host(node, task));
    }

    fn finish_job(&mut self, node: NodeId, job: Job) {
        if self.has_fault(|fault| matches!(fault, Fault::JobBacklog(nodes) if nodes.contains(node)))
        {
            return self.host_mut(node).backlog.push(job);
        }
        tracing::trace!(now = ?self.now(), %node, name = job.name(), "job");
        *self.report.job_counts.entry(job.name()).or_default() += 1;
        let files = self.hosts[usize::from(node.0) - 1].disk.current_files();
        // A batch verification of signatures stops drawing at an invalid one, in hash table order.
        let output = job.run(files, &mut Random::from_rng(&mut self.random));
        self.queue_event(node, Event::JobDone(output));
    }
}

//! Hosts one coordinator or shard replica, with its own disk and links.

use std::time::Duration;

use rand::SeedableRng;
use tally_crypto::Backend;
use tally_protocol::encoding::hash;
use tally_protocol::{Committee, NodeId, NodeSet, SigningKey};
use tally_replica::{
    Action, BatchSource, Config, CoordinatorReplica, Envelope, Event, Limits, Message, Now, Policy,
    ShardConfig, ShardReplica,
};

use super::{Address, LogId, MachineFaultKind, ShardSimulation, Task};
use crate::disk::{DIRECTORIES, Disk};
use crate::fixture::{MIN_BIDS, get_node_key, get_round_id, to_wall_time};
use crate::host::{HEARTBEAT_INTERVAL_MS, KEY_GENERATION_TIMEOUT_MS, TIMER_RESOLUTION};
use crate::{Random, Violation};

pub(super) enum Process {
    Coordinator(Box<CoordinatorReplica>),
    Shard(Box<ShardReplica>),
}

impl Process {
    /// Handles `events`, and returns the actions and the next wakeup.
    fn poll_actions(&mut self, now: Now, events: Vec<Event>) -> (Vec<Action>, Duration) {
        match self {
            Self::Coordinator(replica) => {
                (events.into_iter()).for_each(|event| replica.handle_event(now, event));
                (replica.poll_actions(now), replica.next_wakeup())
            }
            Self::Shard(replica) => {
                (events.into_iter()).for_each(|event| replica.handle_event(now, event));
                (replica.poll_actions(now), replica.next_wakeup())
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Machine {
    disk: Disk,
    /// `None` while the machine is down.
    pub process: Option<Process>,
    /// The number of starts. It discards the syncs and jobs of an earlier process.
    generation: u64,
    inbox: Vec<Event>,
    poll_time: Option<Duration>,
    is_syncing: [bool; 2],
}

pub(super) enum MachineTask {
    Poll,
    Receive(NodeId, Box<Envelope>),
    FinishSync {
        generation: u64,
        directory: tally_replica::Directory,
        write_count: usize,
    },
    FinishJob {
        generation: u64,
        job: tally_replica::Job,
    },
}

fn derive_key((log, node): Address) -> SigningKey {
    match log {
        LogId::Control => get_node_key(node).clone(),
        LogId::Shard(shard) => {
            SigningKey::from_seed(&hash("tally-sim shard key", &(shard, node)).0)
        }
    }
}

/// Returns `committee` with the keys that its firms use in `log`.
pub(super) fn derive_committee(committee: &Committee, log: LogId) -> Committee {
    let mut file = committee.file().clone();
    for (node, member) in committee.nodes().iter().zip(&mut file.members) {
        member.public_key = derive_key((log, node)).public_key();
    }
    Committee::new(file).expect("the keys are distinct")
}

impl ShardSimulation<'_> {
    pub(super) fn machine_mut(&mut self, address: Address) -> &mut Machine {
        self.machines.entry(address).or_default()
    }

    fn read_clocks(&self) -> Now {
        let monotonic = self.queue.now();
        let wall = to_wall_time(monotonic, 0);
        Now { monotonic, wall }
    }

    /// Stops or starts each machine as the active faults require.
    pub(super) fn apply_faults(&mut self) {
        for log in self.scenario.list_logs() {
            for address in self.scenario.list_nodes().iter().map(|node| (log, node)) {
                let is_replaced = self.has_fault(MachineFaultKind::Replace, address);
                let is_down = is_replaced || self.has_fault(MachineFaultKind::Crash, address);
                let machine = self.machines.entry(address).or_default();
                if is_down && machine.process.take().is_some() {
                    machine.disk.lose_power(&mut self.random);
                } else if !is_down && machine.process.is_none() {
                    self.start_process(address);
                }
                if is_replaced {
                    self.machine_mut(address).disk = Disk::default();
                }
            }
        }
    }

    fn start_process(&mut self, address: Address) {
        let config = Config {
            committee: self.committees[&address.0].clone(),
            identity: derive_key(address),
            policy: Policy {
                min_bids: MIN_BIDS,
                ..Policy::for_tests()
            },
            limits: Limits {
                heartbeat_interval_ms: HEARTBEAT_INTERVAL_MS,
                key_generation_timeout_ms: KEY_GENERATION_TIMEOUT_MS,
                ..Limits::default()
            },
            worker_count: 2,
            backend: Backend::detect(),
        };
        let (now, rng) = (
            self.read_clocks(),
            Box::new(Random::from_rng(&mut self.random)),
        );
        let (round_committee, shard_count) = (
            self.committees[&LogId::Control].clone(),
            self.scenario.shard_count,
        );
        let machine = self.machine_mut(address);
        let mut disk = std::mem::take(&mut machine.disk);
        let stored = disk.open_round(get_round_id(0));
        let process = match address.0 {
            LogId::Control => Process::Coordinator(
                CoordinatorReplica::new(config, shard_count, stored, rng, now).into(),
            ),
            LogId::Shard(index) => {
                let shard_config = ShardConfig {
                    round_committee,
                    index,
                    shard_count,
                };
                Process::Shard(ShardReplica::new(config, shard_config, stored, rng, now).into())
            }
        };
        *machine = Machine {
            disk,
            process: Some(process),
            generation: machine.generation + 1,
            ..Machine::default()
        };
        self.schedule_poll(address, Duration::ZERO);
    }

    pub(super) fn schedule_poll(&mut self, address: Address, delay: Duration) {
        let time = self.queue.now() + delay;
        let machine = self.machine_mut(address);
        if machine.poll_time.is_none_or(|poll_time| time < poll_time) {
            machine.poll_time = Some(time);
            (self.queue).schedule_at(time, Task::Machine(address, MachineTask::Poll));
        }
    }

    pub(super) fn queue_event(&mut self, address: Address, event: Event) {
        let machine = self.machine_mut(address);
        if machine.process.is_some() {
            machine.inbox.push(event);
            self.schedule_poll(address, TIMER_RESOLUTION);
        }
    }

    pub(super) fn run_machine_task(
        &mut self,
        address: Address,
        task: MachineTask,
    ) -> Result<(), Violation> {
        let machine = self.machines.entry(address).or_default();
        let current_generation = machine.process.as_ref().map(|_| machine.generation);
        let event = match task {
            MachineTask::Poll if machine.poll_time == Some(self.queue.now()) => {
                return self.poll_machine(address);
            }
            MachineTask::Receive(sender, envelope) => Event::Message(sender, *envelope),
            MachineTask::FinishSync {
                generation,
                directory,
                write_count,
            } if Some(generation) == current_generation => {
                machine.is_syncing[directory as usize] = false;
                let write_count = machine.disk.sync_writes(directory, write_count);
                Event::Synced {
                    directory,
                    write_count,
                }
            }
            MachineTask::FinishJob { generation, job }
                if Some(generation) == current_generation =>
            {
                let rng = &mut Random::from_rng(&mut self.random);
                Event::JobDone(job.run(machine.disk.current_files(), rng))
            }
            _ => return Ok(()),
        };
        self.queue_event(address, event);
        Ok(())
    }

    fn poll_machine(&mut self, address: Address) -> Result<(), Violation> {
        let now = self.read_clocks();
        let machine = self.machine_mut(address);
        machine.poll_time = None;
        let Some(process) = &mut machine.process else {
            return Ok(());
        };
        let span = tracing::error_span!("machine", log = ?address.0, node = %address.1, now = ?now.monotonic);
        let (actions, wakeup) =
            span.in_scope(|| process.poll_actions(now, std::mem::take(&mut machine.inbox)));
        for action in actions {
            self.perform_action(address, action)?;
        }
        for directory in DIRECTORIES {
            let machine = self.machine_mut(address);
            let (generation, write_count) =
                (machine.generation, machine.disk.count_unsynced(directory));
            if write_count > 0
                && !std::mem::replace(&mut machine.is_syncing[directory as usize], true)
            {
                let task = MachineTask::FinishSync {
                    generation,
                    directory,
                    write_count,
                };
                self.schedule_task(1..=5, Task::Machine(address, task));
            }
        }
        self.schedule_poll(
            address,
            wakeup.saturating_sub(now.monotonic).max(TIMER_RESOLUTION),
        );
        Ok(())
    }

    fn perform_action(&mut self, address: Address, action: Action) -> Result<(), Violation> {
        let machine = self.machines.entry(address).or_default();
        match action {
            Action::Send(recipients, envelope) => self.send_message(address, recipients, &envelope),
            Action::SendStored {
                peer,
                id,
                with_hints,
            } => match machine.disk.current_files().read_batch(&id) {
                Some(batch) => {
                    let (round, message) = (
                        get_round_id(0),
                        Message::Batch(batch.select_encoding(with_hints)),
                    );
                    self.send_message(address, peer.into(), &Envelope { round, message });
                }
                None => self.queue_event(address, Event::BatchUnreadable(id)),
            },
            Action::Write(write) => {
                let committee = &self.committees[&address.0];
                (self.checker).observe_write(committee, address, self.queue.now(), &write)?;
                machine.disk.queue_write(write);
            }
            Action::WriteCache(write) => machine.disk.current_cache().write(write),
            Action::Run(job) => {
                let generation = machine.generation;
                let task = MachineTask::FinishJob { generation, job };
                self.schedule_task(0..=5, Task::Machine(address, task));
            }
            Action::Respond(id, response) => self.handle_response(address, id, response)?,
            // No link has a limit on its bandwidth, so no sender needs to be held back.
            Action::PauseBulkReads { .. } => {}
            Action::EndRound(_) => unreachable!("these replicas stop at the closed set"),
        }
        Ok(())
    }

    fn send_message(&mut self, (log, sender): Address, recipients: NodeSet, envelope: &Envelope) {
        let now_ns = self.queue.now().as_nanos();
        self.trace
            .update(&now_ns.to_le_bytes())
            .update(&envelope.encode()[0]);
        for recipient in recipients.iter() {
            let is_cut = self
                .iterate_faults(MachineFaultKind::Partition, log)
                .any(|nodes| nodes.contains(sender) != nodes.contains(recipient));
            if !is_cut {
                self.report.message_count += 1;
                let task = MachineTask::Receive(sender, envelope.clone().into());
                self.schedule_task(15..=40, Task::Machine((log, recipient), task));
            }
        }
    }
}

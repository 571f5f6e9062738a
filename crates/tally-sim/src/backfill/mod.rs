//! Runs each host's production backfill, from the end of the first round on.
//!
//! Real rounds are a week apart, so no close ever pauses it here. Hosts keep no awards, and delete nothing.

mod store;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use rand::{RngExt, SeedableRng};
use tally_backfill::{Backfill, ControlArchive, Mailbox, PlanScope, Server, Store};
use tally_history::LogId;
use tally_protocol::{NodeId, NodeSet, RoundId, ShardIndex};
use tally_replica::{Batch, BatchId, BatchSource, Envelope, Message, get_current_round};

use self::store::HostStore;
use crate::checker::count_lost_outcomes;
use crate::fixture::{get_node_key, get_round_id};
use crate::host::{HostTask, TIMER_RESOLUTION};
use crate::simulation::{Simulation, Task};
use crate::topology::HostId;
use crate::{Milestone, Random, Violation};

/// It outlasts every simulated time.
const RETENTION_PERIOD: Duration = Duration::from_secs(1_000 * 365 * 86_400);
/// How often a paused host looks whether it may continue.
const PAUSE_INTERVAL: Duration = Duration::from_millis(100);

type Inventory = tally_backfill::Inventory<HostStore>;

struct HostBackfill {
    inventory: Arc<Inventory>,
    mailbox: Arc<Mailbox>,
    backfill: Backfill,
    poll_time: Option<Duration>,
    /// For a coordinator, the current round when its node was last ready.
    ready_round: Option<RoundId>,
}

/// The backfills of the running hosts.
pub(crate) struct Backfills {
    hosts: BTreeMap<HostId, HostBackfill>,
    /// The slots of each firm, for its coordinator's audits.
    slots: Arc<std::sync::Mutex<BTreeMap<HostId, Weak<Inventory>>>>,
    /// Its own generator leaves the rest of a seed's schedule as it would be without backfill.
    random: Random,
}

impl Backfills {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            hosts: BTreeMap::new(),
            slots: Arc::default(),
            random: Random::seed_from_u64(!seed),
        }
    }

    pub(crate) fn stop_host(&mut self, id: HostId) {
        self.hosts.remove(&id);
    }

    /// Returns whether the firm `node` has reported that it is ready after all rounds before `round`.
    pub(crate) fn is_ready(&self, node: NodeId, round: RoundId) -> bool {
        (self.hosts.get(&HostId::coordinator(node)))
            .is_some_and(|host| host.ready_round >= Some(round))
    }
}

struct FirmBatches(Vec<Arc<dyn BatchSource + Send + Sync>>);

impl BatchSource for FirmBatches {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.0.iter().find_map(|source| source.read_batch(id))
    }
}

/// Returns the full archive of a coordinator's plan. `find_slot` returns a running shard of its firm.
fn read_sharded_archive(
    (plan, checkpoint, batches): ControlArchive,
    find_slot: impl Fn(ShardIndex) -> Option<Arc<Inventory>>,
) -> anyhow::Result<Vec<u8>> {
    let (mut plans, mut sources, mut archive) = (Vec::new(), vec![batches], Vec::new());
    let round = plan.result.as_ref().and(plan.round.as_ref());
    for shard in (0..round.map_or(0, |round| round.manifest.shard_count.get())).map(ShardIndex) {
        let slot = find_slot(shard).context("a shard is down")?;
        let stored =
            (slot.storage).open_ended_round(checkpoint.statement.round, PlanScope::Head)?;
        let stored = stored.context("a shard lacks its part")?;
        plans.push(Arc::new(stored.plan));
        sources.push(stored.files);
    }
    (plan.with_shards(&plans)).write_archive(
        Some(&checkpoint),
        &FirmBatches(sources),
        &mut archive,
    )?;
    Ok(archive)
}

impl Simulation<'_> {
    /// Starts the backfill of `id`, if that runs and a round has ended.
    pub(crate) fn start_backfill(&mut self, id: HostId) {
        if !self.hosts[id].is_running
            || self.backfills.hosts.contains_key(&id)
            || !(self.report.milestones).contains_key(&(0, Milestone::Checkpoint))
        {
            return;
        }
        // A crash after the end of a round must not have lost its receipts either.
        for round in (0..self.scenario.rounds.len()).map(get_round_id) {
            let host = &self.hosts[id];
            if let Some(files) = host.disk.get_files(round).filter(|_| !host.is_malicious)
                && let Some(checkpoint) = &files.checkpoint
            {
                count_lost_outcomes(&host.disk, &checkpoint.statement, &mut self.report);
            }
        }
        let (committee, slots) = (self.committee.clone(), self.backfills.slots.clone());
        let create_store = |shard| {
            let now = self.hosts[id].read_clocks(self.now());
            Arc::new(HostStore::new(&self.committee, shard, now))
        };
        let inventory = Arc::new(match id.log {
            LogId::Shard(shard) => {
                Inventory::for_shard(create_store(Some(shard)), committee, RETENTION_PERIOD)
            }
            LogId::Control => {
                let identity = get_node_key(id.node).clone();
                Inventory::new(create_store(None), committee, identity, RETENTION_PERIOD)
            }
        });
        (slots.lock().expect("a panic ends the run")).insert(id, Arc::downgrade(&inventory));
        let find_slot = move |shard| {
            let slots = slots.lock().expect("a panic ends the run");
            slots
                .get(&HostId::new(LogId::Shard(shard), id.node))?
                .upgrade()
        };
        inventory.shard_reader.get_or_init(|| {
            Box::new(move |archive| {
                let archive = read_sharded_archive(archive, &find_slot)?;
                Ok(Box::new(std::iter::once(Ok(archive.into()))))
            })
        });
        let (mailbox, random) = (Arc::<Mailbox>::default(), &mut self.backfills.random);
        let host = HostBackfill {
            backfill: Backfill::new(inventory.clone(), mailbox.clone(), id.node, 1, random),
            inventory,
            mailbox,
            poll_time: None,
            ready_round: None,
        };
        self.backfills.hosts.insert(id, host);
        self.schedule_backfill(id, self.now() + TIMER_RESOLUTION);
    }

    fn schedule_backfill(&mut self, id: HostId, time: Duration) {
        if let Some(host) = self.backfills.hosts.get_mut(&id)
            && host.poll_time.is_none_or(|poll_time| time < poll_time)
        {
            host.poll_time = Some(time);
            (self.queue).schedule_at(time, Task::Host(id, HostTask::PollBackfill));
        }
    }

    /// Returns the first round whose files the replica of `id` may still write.
    fn get_host_round(&self, id: HostId) -> RoundId {
        let host = &self.hosts[id];
        if let Some(replica) = &host.replica {
            return replica.round();
        }
        let checkpoint = self.find_slot_checkpoint(id).map(std::slice::from_ref);
        (host.disk.find_unfinished_round()).map_or_else(
            || get_current_round(&self.committee, checkpoint.unwrap_or_default()),
            |round| round.keys.statement.round,
        )
    }

    /// Runs `work` while the stores of `ids` have those hosts' disks.
    fn lend_disks<T>(&mut self, ids: &[HostId], work: impl FnOnce(&mut Backfills) -> T) -> T {
        let swap_disks = |simulation: &mut Self, is_return: bool| {
            for &id in ids {
                let Some(host) = simulation.backfills.hosts.get(&id) else {
                    continue;
                };
                let mut state = host.inventory.storage.lock_state();
                if !is_return {
                    state.now = simulation.hosts[id].read_clocks(simulation.now());
                    state.current_round = simulation.get_host_round(id);
                }
                let host = &mut simulation.hosts[id];
                std::mem::swap(&mut state.disk, &mut host.disk);
                simulation.report.skipped_round_count +=
                    std::mem::take(&mut state.restored_count) * u64::from(!host.is_malicious);
            }
        };
        swap_disks(self, false);
        let output = work(&mut self.backfills);
        swap_disks(self, true);
        output
    }

    fn send_backfill_message(
        &mut self,
        id: HostId,
        peers: NodeSet,
        message: Message,
    ) -> Result<(), Violation> {
        let round = get_round_id(0);
        std::mem::swap(&mut self.random, &mut self.backfills.random);
        let result = self.transmit(id, peers, Envelope { round, message });
        std::mem::swap(&mut self.random, &mut self.backfills.random);
        result
    }

    pub(crate) fn poll_backfill(&mut self, id: HostId) -> Result<(), Violation> {
        let time = self.now();
        let host = self.backfills.hosts.get_mut(&id);
        if host
            .and_then(|host| host.poll_time.take_if(|due| *due == time))
            .is_none()
        {
            return Ok(());
        } else if self.is_paused(id) {
            self.schedule_backfill(id, time + PAUSE_INTERVAL);
            return Ok(());
        }
        let logs = self
            .scenario
            .list_logs()
            .into_iter()
            .filter(|_| id.log == LogId::Control);
        let slots = Vec::from_iter(logs.skip(1).map(|log| HostId::new(log, id.node)));
        let is_reachable = |slot: &HostId| self.is_seam_connected(*slot) && !self.is_paused(*slot);
        let ids = Vec::from_iter(slots.iter().copied().filter(is_reachable).chain([id]));
        let _span = tracing::error_span!("backfill", node = %id, now = ?time).entered();
        let (request, delay) = self.lend_disks(&ids, |backfills| {
            let host = backfills.hosts.get_mut(&id).expect("it was found above");
            let (request, inventory) = (host.backfill.poll_request(), host.inventory.clone());
            let delay =
                (host.backfill.next_wakeup()).saturating_sub(inventory.storage.get_now().monotonic);
            let is_complete = inventory.find_pending().is_none();
            for slot in &slots {
                let LogId::Shard(shard) = slot.log else {
                    continue;
                };
                let slot = backfills.hosts.get(slot).filter(|_| ids.contains(slot));
                let reply = (slot.context("the shard does not reply")).and_then(|slot| {
                    slot.inventory
                        .apply_update(&inventory.create_update(Some(shard))?)
                });
                inventory.record_shard_state(shard, reply.map_err(|error| error.to_string()));
            }
            let is_ready = is_complete && inventory.find_pending_shard().is_none();
            let host = backfills.hosts.get_mut(&id).expect("it was found above");
            host.ready_round = is_ready.then(|| inventory.storage.get_current_round());
            (request, delay)
        });
        self.schedule_backfill(id, time + delay.max(TIMER_RESOLUTION));
        request.map_or(Ok(()), |(peers, bytes)| {
            self.send_backfill_message(id, peers, Message::BackfillRequest(bytes))
        })
    }

    /// Takes a request or a reply. A malicious host alters a byte in half of its replies.
    pub(crate) fn receive_backfill_message(
        &mut self,
        id: HostId,
        sender: NodeId,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        let Some(host) = self.backfills.hosts.get(&id) else {
            return Ok(());
        };
        match envelope.message {
            Message::BackfillReply(bytes) => {
                if host.mailbox.add_reply(sender, bytes) {
                    self.schedule_backfill(id, self.now());
                }
            }
            Message::BackfillRequest(_) if self.is_paused(id) => {
                let task = Task::Host(id, HostTask::Receive(sender, envelope));
                self.queue.schedule_after(PAUSE_INTERVAL, task);
            }
            Message::BackfillRequest(bytes) => {
                let inventory = host.inventory.clone();
                let answer = |_: &mut _| Server::default().handle_request(&inventory, &bytes);
                let mut reply = self
                    .lend_disks(&[id], answer)
                    .expect("the request is well-formed");
                let random = &mut self.backfills.random;
                if self.hosts[id].is_malicious && random.random() {
                    let index = random.random_range(size_of::<u64>()..reply.len());
                    reply[index] ^= 1 << random.random_range(0..8);
                }
                self.send_backfill_message(id, sender.into(), Message::BackfillReply(reply))?;
            }
            _ => unreachable!("the caller passes only the messages of backfill"),
        }
        Ok(())
    }
}

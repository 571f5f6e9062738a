//! Starts and stops this process's shard slots, as the [`Plan`](super::Plan) says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tally_protocol::ShardIndex;
use tally_protocol::api::{Alarm, AlarmKind};
use tokio::sync::watch;

use super::assignment::is_temporary;
use crate::backfill::Inventory;
use crate::host::{Host, Log, Resources};
use crate::network::run_blocking;
use crate::shards::Slot;
use crate::storage::Storage;
use crate::transport::PeerThread;
use crate::workers::spawn_thread;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

struct RunningSlot {
    log: Arc<Log>,
    thread: Option<JoinHandle<()>>,
    _peer_thread: PeerThread,
}

impl Drop for RunningSlot {
    fn drop(&mut self) {
        self.log.inbox.stop_node(Ok(()));
        // The thread catches its own panics.
        _ = self.thread.take().map(JoinHandle::join);
    }
}

pub(crate) struct Slots {
    resources: Resources,
    /// The slots that were on disk at the start.
    stored: BTreeSet<ShardIndex>,
    /// The number of slots that ended rounds need.
    pub required_count: watch::Sender<u8>,
    /// `None` once the process is stopping.
    running: Mutex<Option<BTreeMap<ShardIndex, RunningSlot>>>,
}

impl Slots {
    /// Starts the stored slots that belong to this process.
    pub fn start(resources: Resources) -> Result<Arc<Self>> {
        let (firm, config) = (resources.firm.clone(), &resources.firm.config);
        let stored = Storage::list_shard_slots(&config.key_directory, &config.data_directory)?;
        let slots = Arc::new(Self {
            stored: stored.into_iter().collect(),
            resources,
            required_count: watch::Sender::new(0),
            running: Mutex::new(Some(BTreeMap::new())),
        });
        let required_count = slots.required_count.clone();
        let require_slot = move |shard: ShardIndex| {
            let count = shard.0.saturating_add(1);
            required_count.send_if_modified(|old| std::mem::replace(old, count.max(*old)) < count);
        };
        firm.shards
            .slot_opener
            .get_or_init(|| Box::new(require_slot));
        slots.apply_plan().map(|()| slots)
    }

    /// Applies each new plan. A slot that cannot start raises an alarm, and the others go on.
    pub async fn follow_plan(self: Arc<Self>) {
        let mut plans = self.resources.firm.plan.subscribe();
        let mut required_count = self.required_count.subscribe();
        loop {
            let slots = self.clone();
            if let Err(error) = run_blocking(move || slots.apply_plan()).await {
                self.resources.metrics.alarms.raise(Alarm {
                    kind: AlarmKind::ShardUnavailable,
                    peer: None,
                    detail: error.to_string(),
                });
                tracing::error!(error = format!("{error:#}"), "cannot start a slot");
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
            tokio::select! {
                _ = plans.changed() => {}
                _ = required_count.changed() => {}
            }
        }
    }

    /// Stops every slot for good, and waits for its threads.
    pub fn stop(&self) {
        let running = self.running.lock().take().unwrap_or_default();
        for (shard, slot) in &running {
            self.unregister_slot(*shard);
            slot.log.inbox.stop_node(Ok(()));
        }
    }

    fn unregister_slot(&self, shard: ShardIndex) {
        let firm = &self.resources.firm;
        firm.shards.remove_slot(shard);
        firm.logs.write().remove(&shard);
        (firm.shard_reports).send_if_modified(|reports| reports.remove(&shard).is_some());
    }

    fn apply_plan(&self) -> Result<()> {
        let (firm, mut running) = (&self.resources.firm, self.running.lock());
        let (Some(running), plan) = (running.as_mut(), firm.get_plan()) else {
            return Ok(());
        };
        let is_local =
            |shard: &ShardIndex| firm.get_shard_process(&plan, *shard) == firm.process_key;
        for (shard, _slot) in running.extract_if(.., |shard, _| !is_local(shard)) {
            tracing::info!(%shard, "stopped a slot that the placement gives to another machine");
            self.unregister_slot(shard);
        }
        let count = plan.slot_count.max(*self.required_count.borrow());
        let needed = (0..count)
            .map(ShardIndex)
            .chain(self.stored.iter().copied());
        let mut result = Ok(());
        for shard in needed.filter(is_local) {
            if let Some(slot) = running.get(&shard) {
                (slot.log.transport)
                    .set_endpoints(|peer| firm.get_endpoint(&plan, peer, Some(shard)));
                continue;
            }
            let slot =
                (self.start_slot(shard)).with_context(|| format!("cannot start shard {shard}"));
            result = result.and(slot.map(|slot| _ = running.insert(shard, slot)));
        }
        result
    }

    fn start_slot(&self, shard: ShardIndex) -> Result<RunningSlot> {
        let (firm, config) = (&self.resources.firm, &self.resources.firm.config);
        let storage = Arc::new(Storage::open_shard(
            &config.key_directory,
            &config.data_directory,
            &firm.committee,
            firm.get_member(firm.node).public_key,
            shard,
        )?);
        let period = firm.get_retention_period();
        let plan = firm.get_plan();
        let own = plan.placements.get_signed(&firm.process_key);
        let is_permanent = !own.is_some_and(|signed| is_temporary(&signed.placement))
            || config.get_machine_number(shard) == 1;
        let inventory = Inventory::for_shard(storage.clone(), firm.committee.clone(), period);
        let inventory = Arc::new(inventory.with_restoration(is_permanent));
        let peer_thread = PeerThread::start()?;
        let log = Log::start(&self.resources, &peer_thread, storage, inventory)?;
        let host = Host::start(&self.resources, &log)?;
        firm.logs.write().insert(shard, log.clone());
        firm.shards.add_slot(Slot {
            storage: log.storage.clone(),
            inventory: log.inventory.clone(),
            inbox: log.inbox.clone(),
            authenticator: log.authenticator.clone(),
        });
        let thread = spawn_thread("replica", &firm.inbox, move || {
            let _span = tracing::error_span!("shard", index = shard.0).entered();
            (host.run_shard(shard)).with_context(|| format!("shard {shard} has failed"))
        })?;
        tracing::info!(%shard, "started a slot");
        Ok(RunningSlot {
            log,
            thread: Some(thread),
            _peer_thread: peer_thread,
        })
    }
}

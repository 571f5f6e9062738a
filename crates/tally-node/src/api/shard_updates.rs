//! Keeps a node's shards informed of its ended rounds, and collects what they store of those.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures_util::future::join_all;
use tally_backfill::{ShardState, ShardUpdate};
use tally_protocol::encoding::encode;
use tally_protocol::{Manifest, ShardIndex};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::Api;
use super::archive_stream::Source;
use super::shard_requests::ShardQuery;
use crate::http::HttpResult;
use crate::network::run_blocking;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// It is below the timeout of a readiness probe.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(3);

impl Api {
    /// Applies the coordinator's `update`, and starts the slot of `shard` if a round needs it.
    pub(super) async fn apply_update(
        self: &Arc<Self>,
        shard: ShardIndex,
        update: ShardUpdate,
    ) -> HttpResult<ShardState> {
        let api = self.clone();
        run_blocking(move || {
            if api.shards.get_slot(shard).is_none() && !update.is_empty() {
                api.shards.slot_opener.get().inspect(|open| open(shard));
            }
            Ok(match api.get_shard_slot(shard) {
                Err(_) if update.is_empty() => ShardState::default(),
                slot => slot?.inventory.apply_update(&update)?,
            })
        })
        .await
    }

    async fn update_shard(self: &Arc<Self>, shard: ShardIndex) {
        let inventory = self.inventory.clone();
        let is_known =
            self.shards.get_slot(shard).is_some() || self.shards.get_link(shard).is_some();
        if !is_known && !inventory.has_rounds_with_shard(shard) {
            return inventory.record_shard_state(shard, Ok(ShardState::default()));
        }
        let exchange = async {
            let update = run_blocking(move || inventory.create_update(Some(shard))).await?;
            self.ask_shard(shard, ShardQuery::Update(update)).await
        };
        let state = match tokio::time::timeout(UPDATE_TIMEOUT, exchange).await {
            Ok(result) => result.map_err(|error| error.0.message),
            Err(_) => Err(format!(
                "shard {shard} has not replied for {UPDATE_TIMEOUT:?}"
            )),
        };
        self.inventory.record_shard_state(shard, state);
    }

    /// Updates every further machine, also one without a shard. Its retention needs to know of exports.
    async fn update_machines(&self) {
        let (links, inventory) = (self.firm.list_machine_links(), self.inventory.clone());
        if !links.is_empty()
            && let Ok(update) = run_blocking(move || inventory.create_update(None)).await
        {
            let request = encode(&(ShardIndex::default(), ShardQuery::MachineUpdate(update)));
            let calls = links.iter().map(|link| link.call(request.clone()));
            // The next update repeats this one.
            _ = tokio::time::timeout(UPDATE_TIMEOUT, join_all(calls)).await;
        }
    }

    async fn update_shards(self: &Arc<Self>) {
        let shards = (0..Manifest::MAX_SHARDS).map(ShardIndex);
        let updates = join_all(shards.map(|shard| self.update_shard(shard)));
        tokio::join!(updates, self.update_machines());
    }

    /// Names a part of an ended round that this node is still restoring. A further machine considers only
    /// its own slots.
    pub async fn find_pending_restoration(self: &Arc<Self>) -> Option<String> {
        if self.role.identity().is_some() {
            // The coordinator may have learned of a round since the last update.
            let own = self.inventory.find_pending();
            self.update_shards().await;
            return self.inventory.find_pending_shard().or(own);
        }
        let slots = self.shards.list_slots();
        (self.inventory.find_pending())
            .or_else(|| slots.iter().find_map(|slot| slot.inventory.find_pending()))
    }

    /// Updates a coordinator's shards periodically, and lets its backfill read them for an audit.
    pub async fn maintain_shards(self: Arc<Self>) {
        if self.role.identity().is_none() {
            return;
        }
        let (weak_api, runtime) = (Arc::downgrade(&self), Handle::current());
        self.inventory.shard_reader.get_or_init(|| {
            Box::new(move |(plan, checkpoint, batches)| {
                let api = weak_api.upgrade().context("the node is stopping")?;
                let source = Source {
                    round: checkpoint.statement.round,
                    plan,
                    checkpoint: Some(checkpoint),
                    batches,
                    shards: Arc::default(),
                    is_provisional: false,
                };
                let (sender, mut chunks) = mpsc::channel(1);
                // A shutdown of the runtime cancels the task, and so ends both waits.
                let task = runtime.spawn(api.send_archive(source, sender));
                let runtime = runtime.clone();
                let check_end = move || {
                    let result = runtime.block_on(task)?.map(|()| Bytes::new());
                    result.map_err(|error| anyhow!(error.0.message))
                };
                let chunks = std::iter::from_fn(move || chunks.blocking_recv().map(Ok));
                Ok(Box::new(chunks.chain(std::iter::once_with(check_end))))
            })
        });
        loop {
            self.update_shards().await;
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }
}

//! How the API reaches each shard: as a slot of this process, or over a link to another machine.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use tally_protocol::api::ApiError;
use tally_protocol::{RoundId, ShardIndex, VerifiedRound};

use crate::authenticator::Authenticator;
use crate::backfill::Inventory;
use crate::inbox::Inbox;
use crate::storage::Storage;

/// One log of this process, in all rounds.
///
/// While it has no replica, its host must keep the current round of `storage` equal to the coordinator's.
pub(crate) struct Slot {
    pub storage: Arc<Storage>,
    pub inventory: Arc<Inventory>,
    pub inbox: Arc<Inbox>,
    pub authenticator: Arc<Authenticator>,
}

impl Slot {
    /// Returns the shard, or `None` for the control log, which also has the only shard of a round.
    pub fn shard(&self) -> Option<ShardIndex> {
        self.storage.shard()
    }

    pub fn has_ended(&self, round: RoundId) -> bool {
        round < self.storage.get_current_round()
    }
}

/// A coordinator's link to a further machine of its node.
pub(crate) trait ShardLink: Send + Sync {
    /// Returns what [`Api::handle_shard_request`](crate::api::Api::handle_shard_request) returns there,
    /// which has at most 32 MiB. Calls may overlap, and each must fail after a timeout.
    fn call(&self, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ApiError>>;
}

/// The shards that this process can reach.
#[derive(Default)]
pub(crate) struct Shards {
    slots: RwLock<BTreeMap<ShardIndex, Arc<Slot>>>,
    links: RwLock<BTreeMap<ShardIndex, Arc<dyn ShardLink>>>,
    round: RwLock<Option<Arc<VerifiedRound>>>,
    /// Starts the slot that an ended round needs, if the placement assigns it to this process.
    pub slot_opener: OnceLock<Box<dyn Fn(ShardIndex) + Send + Sync>>,
    /// Called after a slot is removed, or its files of an ended round have changed.
    pub change_listener: OnceLock<Arc<dyn Fn() + Send + Sync>>,
}

impl Shards {
    pub fn add_slot(&self, slot: Slot) {
        let shard = slot.shard().expect("the storage is a shard's");
        if let Some(listener) = self.change_listener.get().cloned() {
            (slot.inventory.change_listener).get_or_init(|| Box::new(move || listener()));
        }
        self.slots.write().insert(shard, Arc::new(slot));
    }

    pub fn remove_slot(&self, shard: ShardIndex) {
        self.slots.write().remove(&shard);
        self.change_listener.get().inspect(|listener| listener());
    }

    pub fn get_slot(&self, shard: ShardIndex) -> Option<Arc<Slot>> {
        self.slots.read().get(&shard).cloned()
    }

    pub fn list_slots(&self) -> Vec<Arc<Slot>> {
        self.slots.read().values().cloned().collect()
    }

    /// Sets the link to the machine that runs `shard`, or removes it.
    pub fn set_link(&self, shard: ShardIndex, link: Option<Arc<dyn ShardLink>>) {
        match link {
            Some(link) => self.links.write().insert(shard, link),
            None => self.links.write().remove(&shard),
        };
    }

    pub fn get_link(&self, shard: ShardIndex) -> Option<Arc<dyn ShardLink>> {
        self.links.read().get(&shard).cloned()
    }

    /// Sets the current round, with the carriers of all shards, once it is certified.
    pub fn set_round(&self, round: Option<Arc<VerifiedRound>>) {
        *self.round.write() = round;
    }

    /// Returns the round of the last [`Self::set_round`], if that is round `id`.
    pub fn find_round(&self, id: RoundId) -> Option<Arc<VerifiedRound>> {
        self.round.read().clone().filter(|round| round.id() == id)
    }
}

//! Which batches this node has written to disk, and which of those writes are synced.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tally_protocol::NodeId;

use crate::context::{Context, WriteTicket};
use crate::{Action, Batch, BatchId, Message, Write};

#[derive(Clone, Copy, Default)]
struct Stored {
    ticket: WriteTicket,
    /// `None` for a batch that an earlier run stored.
    item_count: Option<u16>,
}

#[derive(Default)]
pub(super) struct Store {
    batches: HashMap<BatchId, Stored>,
    unsynced: VecDeque<(WriteTicket, Arc<Batch>)>,
    unsynced_bytes: usize,
}

impl Store {
    /// Starts with the batches that an earlier run synced.
    pub fn new(ids: &[BatchId]) -> Self {
        Self {
            batches: ids.iter().map(|id| (*id, Stored::default())).collect(),
            ..Self::default()
        }
    }

    pub fn contains(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    pub fn is_synced(&self, context: &Context, id: &BatchId) -> bool {
        self.batches
            .get(id)
            .is_some_and(|stored| context.is_synced(stored.ticket))
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Returns the number of items of batch `id`, or a guess if this run has not seen them.
    pub fn estimate_item_count(&self, id: &BatchId) -> usize {
        let item_count = self.batches.get(id).and_then(|stored| stored.item_count);
        item_count.map_or(Batch::ASSUMED_ITEM_COUNT, usize::from)
    }

    pub fn write_batch(&mut self, context: &mut Context, batch: Arc<Batch>) {
        let ticket = context.write(Write::Batch(batch.clone()));
        let item_count = Some(batch.item_count() as u16);
        self.batches
            .insert(batch.id(), Stored { ticket, item_count });
        self.unsynced_bytes += batch.bytes().len();
        self.unsynced.push_back((ticket, batch));
    }

    /// Returns the next batch whose write has been synced.
    pub fn take_synced(&mut self, context: &Context) -> Option<Arc<Batch>> {
        let (_, batch) = (self.unsynced).pop_front_if(|(ticket, _)| context.is_synced(*ticket))?;
        self.unsynced_bytes -= batch.bytes().len();
        Some(batch)
    }

    /// Forgets batch `id` if its write was synced, and returns whether it was.
    pub fn remove_synced(&mut self, context: &Context, id: &BatchId) -> bool {
        self.is_synced(context, id) && self.batches.remove(id).is_some()
    }

    /// Forgets batch `id` if an earlier run stored it.
    pub fn remove_restored(&mut self, id: &BatchId) {
        if (self.batches.get(id)).is_some_and(|stored| stored.item_count.is_none()) {
            self.batches.remove(id);
        }
    }

    /// Sends batch `id` to `peer`, and returns whether this node has it.
    pub fn send_batch(
        &self,
        context: &mut Context,
        peer: NodeId,
        id: &BatchId,
        with_hints: bool,
    ) -> bool {
        let Some(stored) = self.batches.get(id) else {
            return false;
        };
        let mut unsynced = self.unsynced.iter().map(|(_, batch)| batch);
        if context.is_synced(stored.ticket) {
            context.push_action(Action::SendStored {
                peer,
                id: *id,
                with_hints,
            });
        } else if let Some(batch) = unsynced.find(|batch| batch.id() == *id) {
            context.send(peer, Message::Batch(batch.select_encoding(with_hints)));
        }
        true
    }
}

//! Which batches this node has written to disk, and which of those writes are synced.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tally_protocol::NodeSet;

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
    /// The batches that [`Self::take_synced`] does not return yet, with their content once synced.
    held: HashMap<BatchId, Option<Arc<Batch>>>,
    released: VecDeque<Arc<Batch>>,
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

    pub fn hold_batch(&mut self, id: BatchId) {
        self.held.insert(id, None);
    }

    pub fn is_held(&self, id: &BatchId) -> bool {
        self.held.contains_key(id)
    }

    /// Ends any hold of batch `id`.
    pub fn release_batch(&mut self, id: &BatchId) {
        self.released.extend(self.held.remove(id).flatten());
    }

    /// Returns whether released batches wait for [`Self::take_synced`].
    pub fn has_released_batches(&self) -> bool {
        !self.released.is_empty()
    }

    /// Returns the next batch whose write has been synced, and that is not held.
    pub fn take_synced(&mut self, context: &Context) -> Option<Arc<Batch>> {
        while let Some((_, batch)) =
            (self.unsynced).pop_front_if(|(ticket, _)| context.is_synced(*ticket))
        {
            self.unsynced_bytes -= batch.bytes().len();
            match self.held.get_mut(&batch.id()) {
                Some(content) => *content = Some(batch),
                None => return Some(batch),
            }
        }
        self.released.pop_front()
    }

    /// Forgets batch `id` if its write was synced, and returns whether it was.
    pub fn remove_synced(&mut self, context: &Context, id: &BatchId) -> bool {
        self.is_synced(context, id) && self.batches.remove(id).is_some()
    }

    /// Sends batch `id` to the nodes in `to`, and returns whether this node has it.
    pub fn send_batch(&self, context: &mut Context, to: NodeSet, id: &BatchId) -> bool {
        let Some(stored) = self.batches.get(id) else {
            return false;
        };
        let mut unsynced = self.unsynced.iter().map(|(_, batch)| batch);
        if context.is_synced(stored.ticket) {
            context.push_action(Action::SendStored(to, *id));
        } else if let Some(batch) = unsynced.find(|batch| batch.id() == *id) {
            context.send(to, Message::Batch(batch.clone()));
        }
        true
    }
}

//! Answers peers' requests from the batches that are still in memory.
//!
//! After the deadline, nodes relay a backlog to each other while it waits for their own workers. Reading
//! and hashing those batches again took 4% of a saturated machine (`journal/receipt-tail.md`).

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use tally_protocol::RoundId;
use tally_replica::{Action, Batch, BatchId, Envelope, Message, Write};

/// The fewest entries at which the freed ones are removed.
const MIN_SWEEP_COUNT: usize = 1024;

/// It keeps no batch alive, so the limits of the replica's caches still bound the memory.
#[derive(Default)]
pub(super) struct RecentBatches {
    batches: HashMap<BatchId, Weak<Batch>>,
    /// The number of entries after the last sweep.
    swept_count: usize,
}

impl RecentBatches {
    /// Notes the batch that `action` writes, or replaces its read of such a batch by a send.
    pub fn rewrite_action(&mut self, round: RoundId, action: &mut Action) {
        match action {
            Action::Write(Write::Batch(batch)) => {
                if self.batches.len() >= MIN_SWEEP_COUNT.max(2 * self.swept_count) {
                    self.batches.retain(|_, batch| batch.strong_count() > 0);
                    self.swept_count = self.batches.len();
                }
                self.batches.insert(batch.id(), Arc::downgrade(batch));
            }
            &mut Action::SendStored {
                peer,
                id,
                with_hints,
            } => {
                if let Some(batch) = self.batches.get(&id).and_then(Weak::upgrade) {
                    let message = Message::Batch(batch.select_encoding(with_hints));
                    *action = Action::Send(peer.into(), Envelope { round, message });
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{ItemKind, NodeId};

    use super::*;

    #[test]
    fn batch_is_sent_from_memory_only_while_another_owner_has_it() {
        let batch = Arc::new(Batch::from_submissions(ItemKind::Bid, Vec::new()));
        let (mut recent, round, id) = (RecentBatches::default(), RoundId(1), batch.id());
        recent.rewrite_action(round, &mut Action::Write(Write::Batch(batch.clone())));
        let mut request_batch = || {
            let (peer, with_hints) = (NodeId(2), true);
            let mut action = Action::SendStored {
                peer,
                id,
                with_hints,
            };
            recent.rewrite_action(round, &mut action);
            matches!(action, Action::Send(peers, _) if peers == peer.into())
        };
        assert!(request_batch());
        drop(batch);
        assert!(!request_batch());
    }
}

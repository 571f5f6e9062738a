//! Sends each batch of submissions to a few random nodes only, acknowledges whatever an accomplice
//! does and some batches that do not exist, and answers no request for a batch.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tally_protocol::{Digest, NodeId, NodeSet};
use tally_replica::{BatchId, Message};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct WithheldBatch {
    seen_batches: BTreeSet<BatchId>,
}

impl Behaviour for WithheldBatch {
    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        match message {
            Message::Fetch { .. } => {
                context.count_action();
                return false;
            }
            Message::Acknowledge(signed) if !context.honest_nodes.contains(sender) => {
                let batches = signed.statement.batches.iter().copied();
                let batches: Vec<_> = batches.filter(|id| self.seen_batches.insert(*id)).collect();
                if !batches.is_empty() {
                    context.acknowledge_batches(context.peers(), batches);
                }
            }
            _ => {}
        }
        true
    }

    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match &message {
            Message::Batch(batch) if batch.id().kind.is_some() => {
                if self.seen_batches.insert(batch.id()) {
                    let absent_id = BatchId {
                        digest: Digest(context.random.random()),
                        ..batch.id()
                    };
                    context.acknowledge_batches(context.peers(), vec![absent_id]);
                    let count = context
                        .random
                        .random_range(0..=context.committee.weak_quorum());
                    let recipients = context.honest_nodes.iter().sample(context.random, count);
                    context.send_forgery(recipients.into_iter().collect(), message);
                }
            }
            _ => context.forward_message(recipients, message),
        }
    }
}

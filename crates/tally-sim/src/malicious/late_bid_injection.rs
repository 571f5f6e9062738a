//! Broadcasts and acknowledges every submission that it gets, however late or invalid, and adds its
//! acknowledgement to those of its accomplices. As leader it puts these batches into its blocks.

use std::collections::BTreeSet;

use rand::RngExt;
use tally_protocol::{Answers, NodeId, NodeSet};
use tally_replica::{Batch, BatchId, ConsensusMessage, Message, Request};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct LateBidInjection {
    injected_batches: BTreeSet<BatchId>,
}

impl Behaviour for LateBidInjection {
    fn answer_request(&mut self, context: &mut Context, request: &Request) -> Option<Answers> {
        if let Request::Submit(submission) = request {
            let batch = Batch::from_submissions(submission.header().kind, vec![submission.clone()]);
            let batch = context.sign_batch(batch);
            self.injected_batches.insert(batch.id());
            context.publish_batch(context.peers(), batch);
        }
        None
    }

    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        if let Message::Batch(batch) = message
            && batch.id().kind.is_some()
            && !context.honest_nodes.contains(sender)
            && self.injected_batches.insert(batch.id())
        {
            context.send_forgery(context.peers(), message.clone());
            context.acknowledge_batches(context.peers(), vec![batch.id()]);
        }
        true
    }

    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let heights = &context.record.logs[&context.log].heights;
        let unordered = self
            .injected_batches
            .iter()
            .filter(|id| !heights.contains_key(id));
        match message {
            Message::Consensus(ConsensusMessage::Proposal(mut signed))
                if unordered.clone().count() > 0 && context.random.random() =>
            {
                signed
                    .statement
                    .block
                    .batches
                    .splice(..0, unordered.copied());
                context.send_proposal(recipients, signed.statement);
            }
            message => context.forward_message(recipients, message),
        }
    }
}

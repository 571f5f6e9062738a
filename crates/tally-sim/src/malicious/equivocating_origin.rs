//! Sends each of its batches to half of the honest nodes, and a conflicting one to the rest: the
//! same bids in another batch with false hints, another transport key, or another dealing.

use std::collections::BTreeSet;

use tally_crypto::threshold::{TransportSecret, create_dealing};
use tally_protocol::{NodeSet, RecordBody};
use tally_replica::{Batch, BatchId, Message};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct EquivocatingOrigin {
    seen_batches: BTreeSet<BatchId>,
}

impl Behaviour for EquivocatingOrigin {
    fn send_message(&mut self, context: &mut Context, mut recipients: NodeSet, message: Message) {
        if let Message::Batch(batch) = &message
            && recipients == context.peers()
            && self.seen_batches.insert(batch.id())
        {
            let [first_half, second_half] = context.split_peers(self.seen_batches.len() as u64);
            if let Some(kind) = batch.id().kind {
                let submissions = batch
                    .submissions()
                    .iter()
                    .rev()
                    .chain(batch.submissions())
                    .cloned();
                let hints = vec![1; 2 * batch.get_hints().concat().len()];
                let conflicting =
                    Batch::from_screened_submissions(kind, submissions.collect(), &hints);
                context.publish_batch(second_half, conflicting);
                recipients = first_half;
            } else if let Some(body) = context
                .get_own_record(&message)
                .and_then(|body| forge_record(context, body))
            {
                context.publish_record(second_half, body);
                recipients = first_half;
            }
        }
        context.forward_message(recipients, message);
    }
}

fn forge_record(context: &mut Context, body: &RecordBody) -> Option<RecordBody> {
    match body {
        RecordBody::TransportKey { sequence, .. } => {
            let key = TransportSecret::generate(context.random).public_key();
            Some(RecordBody::TransportKey {
                sequence: *sequence,
                key,
            })
        }
        RecordBody::Dealing(dealing) => {
            let parameters = context.record.model.find_dkg_parameters(
                context.committee,
                context.round,
                context.node,
                dealing,
            )?;
            Some(RecordBody::Dealing(create_dealing(
                &parameters,
                context.node.0,
                context.random,
            )))
        }
        _ => None,
    }
}

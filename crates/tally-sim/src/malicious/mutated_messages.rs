//! Overwrites random bytes of its messages with extreme values, signs the result where it can, and
//! replays old messages. This looks for panics and stalls that no specific attack aims at.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tally_protocol::NodeSet;
use tally_replica::{Batch, ConsensusMessage, Envelope, Message};

use super::{Behaviour, Context};

const MAX_REPLAYED_MESSAGES: usize = 64;

#[derive(Default)]
pub(super) struct MutatedMessages {
    sent_messages: Vec<Message>,
}

impl Behaviour for MutatedMessages {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        if context.random.random_bool(0.3)
            && let Some(mutated) = mutate_message(context, message.clone())
        {
            let mutated = sign_again(context, mutated);
            context.send_forgery(recipients, mutated);
        }
        if context.random.random_bool(0.05) {
            if let Some(old_message) = self.sent_messages.choose(context.random) {
                context.send_forgery(context.peers(), old_message.clone());
            }
            self.sent_messages.insert(0, message.clone());
            self.sent_messages.truncate(MAX_REPLAYED_MESSAGES);
        }
        context.forward_message(recipients, message);
    }
}

/// Returns `None` if the changed bytes do not decode.
fn mutate_message(context: &mut Context, message: Message) -> Option<Message> {
    let mut bytes = Envelope {
        round: context.round,
        message,
    }
    .encode()
    .concat();
    // Integers and tags are mostly near the start, after the version and the round.
    let end = bytes
        .len()
        .min(*[40, 128, usize::MAX].choose(context.random)?);
    let offset = context.random.random_range(9..end);
    let length = *[1, 1, 4, 8].choose(context.random)?;
    let value = *[0, 1, 0x7f, 0xff, 0xff, bytes[offset].wrapping_add(1)].choose(context.random)?;
    bytes
        .iter_mut()
        .skip(offset)
        .take(length)
        .for_each(|byte| *byte = value);
    Some(Envelope::decode(bytes.into()).ok()?.message)
}

fn sign_again(context: &mut Context, message: Message) -> Message {
    match message {
        Message::Consensus(ConsensusMessage::Vote(vote)) => {
            Message::Consensus(ConsensusMessage::Vote(context.sign(vote.statement)))
        }
        Message::Consensus(ConsensusMessage::Proposal(proposal)) => {
            Message::Consensus(ConsensusMessage::Proposal(context.sign(proposal.statement)))
        }
        Message::Acknowledge(signed) => {
            Message::Acknowledge(Arc::new(context.sign(signed.statement.clone())))
        }
        Message::Batch(batch) => Message::Batch(match batch.record() {
            Some(record) => Arc::new(Batch::from_record(context.sign(record.statement.clone()))),
            None if context.scenario.signs_mutated_batches && context.random.random_bool(0.75) => {
                let copy = Batch::parse(batch.bytes().clone()).expect("it was decoded");
                Arc::new(context.sign_batch(copy))
            }
            // The mutation may have changed the origin or its signature.
            None => batch,
        }),
        message => message,
    }
}

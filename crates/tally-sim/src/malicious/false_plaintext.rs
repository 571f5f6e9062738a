//! Combiners that lie about the plaintext of a chunk.

use curve25519_dalek::RistrettoPoint;
use tally_crypto::bid::{ReportedElement, ReportedPlaintext};
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::{Behaviour, Context};

/// Returns a well-formed record that gives the first lane of `chunk` one bid, and the others none.
pub(super) fn create_false_record(chunk: u32) -> RecordBody {
    let plaintext = encode(&ReportedPlaintext(vec![(0, ReportedElement::Solved(1))]));
    RecordBody::Plaintext { chunk, plaintext }
}

/// Reports a wrong plaintext of the chunk whose shares are in `message`, if any are.
pub(super) fn volunteer_false_record(context: &mut Context, message: &Message) {
    if let Message::ChunkShares { chunk, .. } = message {
        context.publish_record(context.peers(), create_false_record(*chunk));
    }
}

fn get_reported_chunk(body: &RecordBody) -> Option<u32> {
    match body {
        RecordBody::Plaintext { chunk, .. } => Some(*chunk),
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct FalsePlaintext(RecordReplacer);

impl Behaviour for FalsePlaintext {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        (self.0).send_message(context, recipients, message, |_, body| {
            get_reported_chunk(body).map(create_false_record)
        });
    }
}

#[derive(Default)]
pub(super) struct MalformedPlaintext(RecordReplacer);

impl Behaviour for MalformedPlaintext {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        (self.0).send_message(context, recipients, message, |_, body| {
            let (chunk, plaintext) = (get_reported_chunk(body)?, vec![0xff; 5]);
            Some(RecordBody::Plaintext { chunk, plaintext })
        });
    }
}

#[derive(Default)]
pub(super) struct InflatedPlaintext(RecordReplacer);

impl Behaviour for InflatedPlaintext {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        (self.0).send_message(context, recipients, message, |_, body| {
            let RecordBody::Plaintext { chunk, plaintext } = body else {
                return None;
            };
            let ReportedPlaintext(entries) = decode(plaintext).ok()?;
            let identity = ReportedElement::Hard([0; 32]);
            let mut inflated =
                Vec::from_iter((0..=entries.last()?.0).map(|index| (index, identity)));
            for (index, element) in entries {
                inflated[usize::from(index)].1 = match element {
                    ReportedElement::Solved(value) => {
                        ReportedElement::Hard(RistrettoPoint::mul_base(&value.into()).compress().0)
                    }
                    hard => hard,
                };
            }
            let (chunk, plaintext) = (*chunk, encode(&ReportedPlaintext(inflated)));
            Some(RecordBody::Plaintext { chunk, plaintext })
        });
    }
}

#[derive(Default)]
pub(super) struct EquivocatingCombiner;

impl Behaviour for EquivocatingCombiner {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let Some(chunk) = (context.get_own_record(&message)).and_then(get_reported_chunk) else {
            return context.forward_message(recipients, message);
        };
        let [first, second] = context
            .split_peers(0)
            .map(|half| half.intersection(recipients));
        context.forward_message(first, message);
        context.publish_record(second, create_false_record(chunk));
    }
}

#[derive(Default)]
pub(super) struct UnsolicitedPlaintexts(FalsePlaintext);

impl Behaviour for UnsolicitedPlaintexts {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        volunteer_false_record(context, &message);
        self.0.send_message(context, recipients, message);
    }
}

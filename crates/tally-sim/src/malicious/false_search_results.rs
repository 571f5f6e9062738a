//! Lies in the search for hard elements: it changes its own trails and solutions, contradicts the
//! trails of others, and answers them with invented solutions. It also reports a wrong plaintext of
//! each chunk, the same as its accomplices, and sometimes corrupts its shares of their check.

use rand::RngExt;
use tally_crypto::bid::Solution;
use tally_protocol::{NodeId, NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::false_plaintext::{create_false_record, volunteer_false_record};
use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseSearchResults(RecordReplacer);

impl FalseSearchResults {
    fn send_record(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        volunteer_false_record(context, &message);
        (self.0).send_message(context, recipients, message, |context, body| {
            match body.clone() {
                RecordBody::Plaintext { chunk, .. } => Some(create_false_record(chunk)),
                RecordBody::CheckShares {
                    plaintexts,
                    mut shares,
                } if context.random.random() => {
                    shares.rotate_left(32);
                    Some(RecordBody::CheckShares { plaintexts, shares })
                }
                _ => None,
            }
        });
    }
}

impl Behaviour for FalseSearchResults {
    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        if let Message::Trails(trails) = message
            && context.honest_nodes.contains(sender)
        {
            let elements = trails
                .iter()
                .filter_map(|trail| trail.element)
                .chain([u32::MAX]);
            let solutions = elements.flat_map(|element| {
                [0, u128::MAX].map(|plaintext| Solution { element, plaintext })
            });
            context.send_forgery(sender.into(), Message::Solutions(solutions.collect()));
            self.send_message(context, context.honest_nodes, message.clone());
        }
        true
    }

    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        match &mut message {
            Message::Trails(trails) => {
                for trail in trails {
                    trail.offset = trail
                        .offset
                        .wrapping_add(1 + u128::from(trail.element.is_some()));
                }
            }
            Message::Solutions(solutions) => {
                for solution in solutions {
                    solution.plaintext ^= 1;
                }
            }
            _ => return self.send_record(context, recipients, message),
        }
        context.send_forgery(recipients, message);
    }
}

//! Lies in the search for hard elements: it changes its own trails and solutions, contradicts the
//! trails of others, and answers them with invented solutions. It also reports a wrong plaintext of
//! each chunk, the same as its accomplices, and sometimes corrupts its shares of their check.

use std::sync::Arc;

use rand::RngExt;
use tally_crypto::bid::{ReportedElement, ReportedPlaintext, Solution};
use tally_protocol::{NodeId, NodeSet};
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseSearchResults;

impl Behaviour for FalseSearchResults {
    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        if let Message::Trails(trails) = message
            && context.honest_nodes.contains(sender)
        {
            let elements = trails
                .iter()
                .filter_map(|trail| trail.element)
                .chain([u32::MAX]);
            let solutions = elements
                .flat_map(|element| [0, u64::MAX].map(|plaintext| Solution { element, plaintext }));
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
                        .wrapping_add(1 + u64::from(trail.element.is_some()));
                }
            }
            Message::Solutions(solutions) => {
                for solution in solutions {
                    solution.plaintext ^= 1;
                }
            }
            Message::ChunkReport(report) => {
                let elements = vec![(0, ReportedElement::Solved(1))];
                report.plaintext = Arc::new(ReportedPlaintext(elements));
            }
            Message::CheckShares(shares) if context.random.random() => shares.rotate_left(32),
            _ => return context.forward_message(recipients, message),
        }
        context.send_forgery(recipients, message);
    }
}

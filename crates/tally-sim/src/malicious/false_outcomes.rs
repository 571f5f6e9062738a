//! Gives a node that catches up altered, incomplete, reordered, unrequested or uncertified outcomes.

use rand::RngExt;
use tally_protocol::merkle::MerkleTree;
use tally_protocol::{NodeSet, Outcome, Reason};
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseOutcomes;

impl Behaviour for FalseOutcomes {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let (mut start, mut blocks) = match message {
            Message::Outcomes { start, blocks } if !blocks.is_empty() => (start, blocks),
            message => return context.forward_message(recipients, message),
        };
        let index = context.random.random_range(0..blocks.len());
        match context.random.random_range(0..7) {
            0 => _ = blocks.remove(index),
            1 => blocks[index..].reverse(),
            2 => _ = blocks[index].outcomes.pop(),
            5 => start += 1,
            6 => _ = blocks[index].certificate.signatures.pop(),
            choice => {
                let block = &mut blocks[index];
                for outcome in &mut block.outcomes {
                    outcome.refusal = outcome.refusal.xor(Some(Reason::InvalidProof));
                }
                let tree = MerkleTree::new(block.outcomes.iter().map(Outcome::get_leaf).collect());
                if let (3, Some(root)) = (choice, tree.root()) {
                    block.certificate.statement.root = root;
                }
            }
        }
        context.send_forgery(recipients, Message::Outcomes { start, blocks });
    }
}

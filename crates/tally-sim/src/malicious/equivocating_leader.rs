//! Proposes one block to half of the honest nodes and another to the rest. Accomplices get both,
//! and vote for each towards the half that has it.

use tally_protocol::{NodeId, NodeSet};
use tally_replica::{ConsensusMessage, Message};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct EquivocatingLeader;

impl Behaviour for EquivocatingLeader {
    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        if let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message
            && !context.honest_nodes.contains(sender)
        {
            // The second block is marked by calling its own author unresponsive.
            let block = &proposal.statement.block;
            let half =
                context.split_peers(block.height)[usize::from(block.unresponsive.contains(sender))];
            context.send_votes(half, &proposal.statement);
        }
        true
    }

    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let Message::Consensus(ConsensusMessage::Proposal(signed)) = message else {
            return context.forward_message(recipients, message);
        };
        let (first, mut second) = (signed.statement.clone(), signed.statement);
        second.block.batches.pop();
        second.block.unresponsive.insert(context.node);
        let [first_half, second_half] = context.split_peers(first.block.height);
        context.send_proposal(first_half, first);
        context.send_proposal(second_half, second);
    }
}

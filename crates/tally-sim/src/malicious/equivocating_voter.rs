//! Prevotes and precommits every proposal that it sees, whatever its lock, towards half of the
//! honest nodes. The other half gets a vote for nil or for an unknown block, and sometimes both.

use rand::RngExt;
use tally_protocol::{Digest, NodeId, NodeSet};
use tally_replica::{ConsensusMessage, Message, Vote};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct EquivocatingVoter;

impl Behaviour for EquivocatingVoter {
    fn accept_message(
        &mut self,
        context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> bool {
        if let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message {
            let block = &proposal.statement.block;
            let [half, _] = context.split_peers(block.height);
            context.send_votes(half, &proposal.statement);
        }
        true
    }

    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let Message::Consensus(ConsensusMessage::Vote(vote)) = &message else {
            return context.forward_message(recipients, message);
        };
        let [first_half, second_half] = context.split_peers(vote.statement.height);
        let block = context
            .random
            .random_bool(0.5)
            .then(|| Digest(context.random.random()));
        let forged = context.sign(Vote {
            block,
            ..vote.statement
        });
        context.send_forgery(
            second_half,
            Message::Consensus(ConsensusMessage::Vote(forged)),
        );
        let recipients = if context.random.random_bool(0.2) {
            recipients
        } else {
            first_half
        };
        context.forward_message(recipients, message);
    }
}

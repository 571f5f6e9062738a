//! Sends the peers in each of its logs what honest nodes have sent it in its other logs: votes, seals,
//! acknowledgements, batches, arrivals, and signatures on outcomes and summaries.

use tally_protocol::NodeId;
use tally_replica::Message;

use super::{Behaviour, Context};

/// The most messages that wait for a poll of another log.
const MAX_MESSAGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ReplayedStatements;

impl Behaviour for ReplayedStatements {
    fn accept_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) -> bool {
        let is_signed = matches!(
            message,
            Message::Batch(_)
                | Message::Acknowledge(_)
                | Message::Consensus(_)
                | Message::Commit(_)
                | Message::Arrival(_)
                | Message::OutcomeSignatures(_)
                | Message::SummarySignature { .. }
                | Message::SummaryCertificate(_)
        );
        // Each of the firms replays one honest node, which bounds the traffic.
        let honest_count = context.honest_nodes.len();
        let source = context
            .honest_nodes
            .iter()
            .nth(usize::from(context.node.0) % honest_count);
        if is_signed && Some(sender) == source {
            context
                .firm
                .messages
                .push_front((context.log, message.clone()));
            context.firm.messages.truncate(MAX_MESSAGE_COUNT);
        }
        true
    }

    fn poll(&mut self, context: &mut Context) {
        for (log, message) in std::mem::take(&mut context.firm.messages) {
            match log == context.log {
                true => context.firm.messages.push_back((log, message)),
                false => context.send_forgery(context.honest_nodes, message),
            }
        }
    }
}

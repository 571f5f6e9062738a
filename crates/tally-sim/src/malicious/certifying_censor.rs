//! Gets its clients' submissions certified, tells them that it has stored those, and gives no peer its
//! batches or their ids.

use tally_protocol::NodeSet;
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct CertifyingCensor;

impl Behaviour for CertifyingCensor {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match &message {
            Message::Batch(batch) if batch.id().kind.is_some() => context.count_action(),
            Message::Acknowledge(_) | Message::Offer(_) => {}
            _ => context.forward_message(recipients, message),
        }
    }
}

//! Announces that it takes part in the search for hard elements, but sends no trail or solution, and
//! nothing about the chunks that it decrypts.

use tally_protocol::NodeSet;
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct WithheldSearchResults;

impl Behaviour for WithheldSearchResults {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match message {
            Message::Trails(_)
            | Message::Solutions(_)
            | Message::ChunkReport(_)
            | Message::CheckShares(_) => {
                context.send_forgery(recipients, Message::Trails(Vec::new()))
            }
            message => context.forward_message(recipients, message),
        }
    }
}

//! Announces that it takes part in the search for hard elements, but sends no trail or solution, and
//! nothing about the chunks that it decrypts.

use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct WithheldSearchResults;

impl Behaviour for WithheldSearchResults {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let is_withheld = match context.get_own_record(&message) {
            Some(RecordBody::Plaintext { .. } | RecordBody::CheckShares { .. }) => true,
            _ => matches!(message, Message::Trails(_) | Message::Solutions(_)),
        };
        match is_withheld {
            true => context.send_forgery(recipients, Message::Trails(Vec::new())),
            false => context.forward_message(recipients, message),
        }
    }
}

//! Sends its shares to the combiners and takes part in the check, but serves no record of its share
//! sets. The honest nodes erase their key shares at the result, so nobody can make up for those.

use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct WithheldShareSets;

impl Behaviour for WithheldShareSets {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match context.get_own_record(&message) {
            Some(RecordBody::Shares { .. }) => context.count_action(),
            _ => context.forward_message(recipients, message),
        }
    }
}

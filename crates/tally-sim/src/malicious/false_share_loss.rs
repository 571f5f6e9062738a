//! Says that it has no key share instead of publishing its decryption shares.

use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseShareLoss(RecordReplacer);

impl Behaviour for FalseShareLoss {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        self.0
            .send_message(context, recipients, message, |_, body| {
                matches!(body, RecordBody::Shares { .. }).then_some(RecordBody::NoKeyShare)
            });
    }
}

//! Says that it has no key share instead of publishing its decryption shares.

use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseShareLoss(RecordReplacer);

impl Behaviour for FalseShareLoss {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        if let Message::ChunkShares { .. } = message {
            return context.publish_record(context.peers(), RecordBody::NoKeyShare);
        }
        (self.0).send_message(context, recipients, message, |_, body| {
            body.is_result_proof().then_some(RecordBody::NoKeyShare)
        });
    }
}

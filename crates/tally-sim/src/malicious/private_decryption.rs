//! Refuses repairs, states that it has no key share, and decrypts with the honest nodes' shares.

use tally_protocol::{NodeSet, RecordBody, RoundId};
use tally_replica::Message;

use super::{Behaviour, Context};

/// With `STATES_SHARE`, it first publishes `HoldsShare`, so that the honest nodes release.
#[derive(Default)]
pub(super) struct Decrypter<const STATES_SHARE: bool> {
    /// The last round in which it stated that it has no key share.
    denied_round: Option<RoundId>,
}

pub(super) type PrivateDecryption = Decrypter<true>;
pub(super) type ConcealedShare = Decrypter<false>;

impl<const STATES_SHARE: bool> Behaviour for Decrypter<STATES_SHARE> {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.has_key_share &= !context.record.model.is_closed;
        }
        let is_withheld = match context.get_own_record(&message) {
            Some(RecordBody::HoldsShare) => !STATES_SHARE,
            Some(
                RecordBody::Shares { .. }
                | RecordBody::Plaintext { .. }
                | RecordBody::CheckShares { .. }
                | RecordBody::Decrypted
                | RecordBody::EndorseResult { .. },
            ) => true,
            _ => matches!(
                message,
                Message::Repair { .. } | Message::ChunkShares { .. } | Message::SharesReady
            ),
        };
        match is_withheld {
            true => context.count_action(),
            false => context.forward_message(recipients, message),
        }
    }

    fn poll(&mut self, context: &mut Context) {
        if context.record.model.is_closed
            && self.denied_round.replace(context.round) != Some(context.round)
        {
            context.publish_record(context.peers(), RecordBody::NoKeyShare);
        }
    }
}

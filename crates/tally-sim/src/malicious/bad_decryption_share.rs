//! Replaces a point of its decryption shares, or truncates them.

use std::sync::Arc;

use curve25519_dalek::RistrettoPoint;
use rand::RngExt;
use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::reference::encode_point;
use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct BadDecryptionShare(RecordReplacer);

impl Behaviour for BadDecryptionShare {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        if let Message::ChunkShares { shares, .. } = &mut message {
            corrupt_shares(context, Arc::make_mut(shares));
            return context.send_forgery(recipients, message);
        }
        (self.0).send_message(context, recipients, message, |context, body| {
            let mut body = body.clone();
            let (RecordBody::Shares { shares, .. } | RecordBody::CheckShares { shares, .. }) =
                &mut body
            else {
                return None;
            };
            corrupt_shares(context, shares);
            Some(body)
        });
    }
}

fn corrupt_shares(context: &mut Context, shares: &mut Vec<u8>) {
    if context.random.random_bool(0.8) {
        shares[..32].copy_from_slice(&encode_point(&RistrettoPoint::random(context.random)));
    } else {
        shares.pop();
    }
}

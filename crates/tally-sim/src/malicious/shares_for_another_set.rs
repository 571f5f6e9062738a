//! Uses its real key share on totals that lack one bid per lane, whose difference from the real
//! totals would reveal that bid. It publishes such shares at its seal, and again after the close.

use tally_crypto::threshold::{create_decryption_shares, open_dealings};
use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::{Behaviour, Context};
use crate::checker::select_chunk;

#[derive(Default)]
pub(super) struct SharesForAnotherSet {
    replacer: RecordReplacer,
    has_sealed: bool,
}

impl Behaviour for SharesForAnotherSet {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        if matches!(
            context.get_own_record(&message),
            Some(RecordBody::DatedSeal { .. })
        ) && !std::mem::replace(&mut self.has_sealed, true)
            && let Some(shares) = forge_shares(context)
        {
            context.publish_record(context.peers(), shares);
        }
        if let Message::ChunkShares { chunk, .. } = message
            && let Some(RecordBody::Shares { shares, .. }) = forge_shares(context)
        {
            let shares = shares.into();
            return context.send_forgery(recipients, Message::ChunkShares { chunk, shares });
        }
        self.replacer
            .send_message(context, recipients, message, |context, body| {
                matches!(body, RecordBody::Shares { .. }).then(|| forge_shares(context))?
            });
    }
}

fn forge_shares(context: &mut Context) -> Option<RecordBody> {
    let (round, record) = (context.replica.get_round()?, context.record);
    let (parameters, keys) = record.combine_keys(&round)?;
    let dealings = record
        .model
        .get_dealings(&parameters, round.certified().keys.statement.dealers);
    let secret = context.find_transport_secret(&parameters)?;
    let key_share = open_dealings(
        &parameters,
        &dealings,
        context.node.0,
        &secret,
        context.random,
    )
    .ok()?;
    let share_context = record.build_closed_set(&round).get_share_context(0);
    let shares = create_decryption_shares(
        &keys,
        &key_share,
        &share_context,
        select_chunk(&round, &record.compute_totals(&round, 1), 0),
        context.random,
    );
    Some(RecordBody::Shares { chunk: 0, shares })
}

//! Tries to hold the close open. It never seals or says that time is up, and from the close on it
//! keeps offering new batches to single nodes. Its accomplices acknowledge them, some with invalid
//! signatures, so that a node might wait for a batch that it cannot get ordered.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tally_protocol::{NodeSet, RecordBody, Timestamp};
use tally_replica::{Acknowledgement, Message};

use super::{Behaviour, Context};

const OFFER_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct DelayedClose {
    next_offer_time: Timestamp,
}

impl Behaviour for DelayedClose {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        if let Some(RecordBody::DatedSeal { .. }) = context.get_own_record(&message) {
            return context.count_action();
        }
        if let Message::Heartbeat(heartbeat) = &mut message {
            (heartbeat.time, heartbeat.corrected_time) = Default::default();
            if let Some(report) = &mut heartbeat.uptime {
                (report.had_outage, report.quorum_uptime_ms) = (Some(true), 0);
            }
        }
        context.forward_message(recipients, message);
    }

    fn poll(&mut self, context: &mut Context) {
        let (model, now) = (&context.record.model, context.wall_time);
        if model.is_closed
            || model
                .close_time
                .is_none_or(|time| now < time.max(self.next_offer_time))
        {
            return;
        }
        self.next_offer_time = now + OFFER_INTERVAL;
        let batch = context.create_junk_batch();
        let victim: NodeSet = context
            .honest_nodes
            .iter()
            .choose(context.random)
            .into_iter()
            .collect();
        for signer in context
            .committee
            .nodes()
            .difference(context.honest_nodes)
            .iter()
        {
            let statement = Acknowledgement {
                round: context.round,
                batches: vec![batch.id()],
            };
            let mut signed = context.sign_as(signer, statement);
            signed.signature.0[32] ^= u8::from(context.random.random_bool(0.1));
            context.send_forgery(victim, Message::Acknowledge(Arc::new(signed)));
        }
        context.send_forgery(victim, Message::Batch(Arc::new(batch)));
    }
}

//! Tries to hold the close open with batches that it announces in time and then sends one by one,
//! each less than a grace period after the last. It never seals.

use tally_protocol::{NodeSet, RecordBody, Timestamp};
use tally_replica::{Batch, Message};

use super::{Behaviour, Context};

/// At two per grace period, these last twice as long as a node may wait.
const BATCH_COUNT: usize = 120;

#[derive(Default)]
pub(super) struct TrickledBatches {
    announced_close: Option<Timestamp>,
    unsent_batches: Vec<Batch>,
    next_send_time: Timestamp,
}

impl Behaviour for TrickledBatches {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match context.get_own_record(&message) {
            Some(RecordBody::DatedSeal { .. }) => context.count_action(),
            _ => context.forward_message(recipients, message),
        }
    }

    fn poll(&mut self, context: &mut Context) {
        let (model, now) = (&context.record.model, context.wall_time);
        let (Some(manifest), Some(close_time)) = (&model.manifest, model.close_time) else {
            return;
        };
        if model.is_closed || now < close_time.max(self.next_send_time) {
            return;
        }
        self.next_send_time = now + manifest.grace() / 2;
        if self.announced_close.replace(close_time) != Some(close_time) {
            self.unsent_batches = (0..BATCH_COUNT)
                .map(|_| context.create_junk_batch())
                .collect();
            context.acknowledge_batches(
                context.peers(),
                self.unsent_batches.iter().map(Batch::id).collect(),
            );
        }
        if let Some(batch) = self.unsent_batches.pop() {
            context.publish_batch(context.peers(), batch);
        }
    }
}

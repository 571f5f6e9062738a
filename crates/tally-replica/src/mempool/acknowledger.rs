//! Decides when this node acknowledges the batches that it has synced, and when it repeats that.

use std::time::Duration;

use tally_protocol::NodeSet;

use super::Availability;
use crate::BatchId;
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;

/// While the log is idle, batches synced within this time share one acknowledgement.
const IDLE_INTERVAL: Duration = Duration::from_millis(15);
/// While a block is being decided, acknowledgements leave with this node's votes, or after this
/// time. The next leader cannot use them before it has the precommits anyway.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Acknowledger {
    unacknowledged: Vec<BatchId>,
    last_acknowledgement: Duration,
    next_repeat: Duration,
}

impl Acknowledger {
    pub fn add_synced(&mut self, id: BatchId) {
        self.unacknowledged.push(id);
    }

    /// Returns the batches whose first acknowledgement is due.
    pub fn take_new(&mut self, context: &mut Context, availability: &Availability) -> Vec<BatchId> {
        let interval = if availability.has_orderable() {
            BUSY_INTERVAL
        } else {
            IDLE_INTERVAL
        };
        if self.unacknowledged.is_empty()
            || !(context.is_sending_vote()
                || context
                    .poll_deadline(Timer::Acknowledgement, self.last_acknowledgement + interval))
        {
            return Vec::new();
        }
        self.last_acknowledgement = context.now.monotonic;
        let mut ids = std::mem::take(&mut self.unacknowledged);
        ids.retain(|id| !availability.is_settled(id));
        ids
    }

    /// Returns the peers and batches for which a repeat is due. `reconnected` are the peers that
    /// were silent until now.
    pub fn take_repeats(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        availability: &Availability,
        reconnected: NodeSet,
    ) -> Option<(NodeSet, Vec<BatchId>)> {
        if availability.has_unordered()
            && context.poll_deadline(Timer::Acknowledgement, self.next_repeat)
        {
            let ids = availability.find_acknowledged(context, REPEAT_INTERVAL);
            // A long stall leaves many batches unordered; this bounds the bandwidth of repeats.
            let backoff = Duration::from_micros(200) * ids.len() as u32;
            self.next_repeat = context.schedule(Timer::Acknowledgement, REPEAT_INTERVAL + backoff);
            return Some((peers.live(), ids));
        }
        (!reconnected.is_empty()).then(|| {
            (
                reconnected,
                availability.find_acknowledged(context, Duration::ZERO),
            )
        })
    }
}

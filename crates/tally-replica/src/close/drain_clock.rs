//! The clock of the drain's timeouts (replication.md, section 5.2). It stops during a pause, and while a
//! node awaits a batch without a quorum that can send batches. So neither uses up the time in which announced batches can arrive.

use std::time::Duration;

use crate::context::Context;
use crate::mempool::Mempool;

/// The latest occurrence of an event.
#[derive(Clone, Copy, Default)]
pub(super) struct EventTime {
    monotonic: Duration,
    /// The same on the [`DrainClock`].
    pub reading: Duration,
}

#[derive(Default)]
pub(super) struct DrainClock {
    pub now: Duration,
    pub last_timely_sync: EventTime,
    pub last_certification: EventTime,
    pub last_quorum_delivery: EventTime,
}

impl DrainClock {
    /// Adds `elapsed`, and dates the new events of `mempool`.
    pub fn advance_time(&mut self, context: &Context, mempool: &Mempool, elapsed: Duration) {
        self.now += elapsed;
        let quorum_delivery = mempool.last_quorum_delivery(context).unwrap_or_default();
        for (event, monotonic) in [
            (&mut self.last_timely_sync, mempool.last_timely_sync()),
            (&mut self.last_certification, mempool.last_certification()),
            (&mut self.last_quorum_delivery, quorum_delivery),
        ] {
            if std::mem::replace(&mut event.monotonic, monotonic) != monotonic {
                event.reading = self.now;
            }
        }
    }
}

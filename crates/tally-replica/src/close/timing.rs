//! The timeouts of a close, all derived from the manifest's `grace` (replication.md, section 5.7).

use std::time::Duration;

/// The time that the mempool needs to recover a lost batch: a repeated acknowledgement, then a fetch.
const MIN_QUIET_PERIOD: Duration = Duration::from_secs(1);
const MAX_DRAIN_PERIODS: u32 = 10;
const MAX_EXTENDED_DRAIN_PERIODS: u32 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CloseTiming {
    /// From the deadline to its expiry, by which the id of a batch must have arrived.
    pub grace: Duration,
    /// The drain ends when no timely batch has arrived for this long.
    pub quiet_period: Duration,
    /// The longest wait for an announced batch, from the start of the drain or from the last delivery.
    pub max_drain: Duration,
    /// The longest drain, from its start or from when a weak quorum of origins last delivered. It bounds
    /// how long malicious nodes can delay the close by announcing batches and then sending them slowly.
    pub max_extended_drain: Duration,
}

impl CloseTiming {
    pub fn new(grace: Duration) -> Self {
        let quiet_period = grace.max(MIN_QUIET_PERIOD);
        Self {
            grace,
            quiet_period,
            max_drain: quiet_period * MAX_DRAIN_PERIODS,
            max_extended_drain: quiet_period * MAX_EXTENDED_DRAIN_PERIODS,
        }
    }
}

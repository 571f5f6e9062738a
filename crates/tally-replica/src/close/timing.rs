//! The timeouts of a close, all derived from the manifest's `grace` (replication.md, section 5.2).

use std::time::Duration;

/// The time that the mempool needs to recover a lost batch: a repeated acknowledgement, then a fetch.
pub(crate) const MIN_QUIET_PERIOD: Duration = Duration::from_secs(1);
const MAX_DRAIN_PERIODS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CloseTiming {
    /// From the deadline to its expiry, by which the id of a batch must have arrived.
    pub grace: Duration,
    /// The drain ends when no timely batch has arrived for this long.
    pub quiet_period: Duration,
    /// The drain also lasts this long after the node sent a batch that congestion had delayed.
    pub delayed_send_timeout: Duration,
    /// The longest drain. It bounds how long a malicious node can delay the close by announcing
    /// batches in time and then sending them slowly.
    pub max_drain: Duration,
}

impl CloseTiming {
    pub fn new(grace: Duration) -> Self {
        let quiet_period = grace.max(MIN_QUIET_PERIOD);
        let timing = Self {
            grace,
            quiet_period,
            delayed_send_timeout: grace + quiet_period,
            max_drain: quiet_period * MAX_DRAIN_PERIODS,
        };
        assert!(
            timing.quiet_period >= grace,
            "quiet_period must cover the acknowledgements of a batch that arrives at the expiry"
        );
        assert!(
            (grace * 2..timing.max_drain).contains(&timing.delayed_send_timeout),
            "delayed_send_timeout must cover a batch and its acknowledgements, within max_drain"
        );
        timing
    }
}

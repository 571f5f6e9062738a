//! Measures how much of the time without the round's keys is not downtime (replication.md, section 5.3).

use std::time::Duration;

use tally_protocol::Timestamp;

use super::uptime::{FINAL_WINDOW, MAX_SHORT_INTERRUPTION, MIN_WRITE_INTERVAL, Uptime};
use crate::Deadline;
use crate::clock::subtract_duration;
use crate::context::Context;

/// The time for a key generation that waits for no node.
const BASE_ALLOWANCE: Duration = Duration::from_secs(15);
/// The phases of key generation that can wait for an absent node.
const TIMEOUT_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Opening {
    /// A lower bound on the time at which the log adopted the manifest.
    unadopted_at: Timestamp,
    /// The time with a quorum since then, up to that of a key generation with absent nodes.
    allowance: Duration,
    /// The monotonic time of the last update, if the node had a quorum then.
    last_quorum: Option<Duration>,
    /// The last `start` that [`Self::write_start`] has written.
    written_start: Timestamp,
}

impl Opening {
    pub fn new(unadopted_at: Timestamp) -> Self {
        Self {
            unadopted_at,
            ..Self::default()
        }
    }

    pub fn update_allowance(&mut self, context: &Context, has_quorum: bool) {
        let (now, limits) = (context.now.monotonic, context.limits());
        let previous = std::mem::replace(&mut self.last_quorum, has_quorum.then_some(now));
        if let Some(elapsed) = previous.filter(|_| has_quorum).map(|time| now - time)
            && elapsed <= MAX_SHORT_INTERRUPTION + limits.heartbeat_interval()
        {
            let timeout = Duration::from_millis(limits.key_generation_timeout_ms);
            self.allowance =
                (self.allowance + elapsed).min(BASE_ALLOWANCE + timeout * TIMEOUT_COUNT);
        }
    }

    /// Stores that there was no downtime for `deadline` before `start`. A node that restarts without a
    /// record counts all earlier time as downtime, since it cannot tell when the round began.
    pub fn write_start(&mut self, context: &mut Context, deadline: Deadline, start: Timestamp) {
        if start >= self.written_start + MIN_WRITE_INTERVAL {
            self.written_start = start;
            Uptime::new(deadline, start).write_record(context);
        }
    }

    /// Returns from when the lack of keys is downtime. The wait for absent nodes excuses none within
    /// [`FINAL_WINDOW`] of `deadline`.
    pub fn get_allowance_end(&self, deadline: Timestamp) -> Timestamp {
        (self.unadopted_at + self.allowance)
            .min(subtract_duration(deadline, FINAL_WINDOW))
            .max(self.unadopted_at + BASE_ALLOWANCE)
    }
}

//! The clocks that the replica is given, and the processor time of a thread.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
pub use tally_protocol::get_wall_time;
use tally_replica::Now;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn get_now() -> Now {
    Now {
        monotonic: ORIGIN.elapsed(),
        wall: get_wall_time(),
    }
}

/// Returns the processor time that this thread has used.
pub(crate) fn get_thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

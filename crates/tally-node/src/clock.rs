//! The clocks that the replica is given.

use std::sync::LazyLock;
use std::time::Instant;

pub use tally_protocol::get_wall_time;
use tally_replica::Now;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn get_now() -> Now {
    Now {
        monotonic: ORIGIN.elapsed(),
        wall: get_wall_time(),
    }
}

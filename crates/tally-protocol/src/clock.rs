//! The one place where a [`Timestamp`] is read from the system.

use std::time::SystemTime;

use crate::Timestamp;

/// Reads the system's wall clock.
pub fn get_wall_time() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

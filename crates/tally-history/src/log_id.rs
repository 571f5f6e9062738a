//! Names the logs of a round.

use std::fmt;
use std::num::NonZeroU8;

use tally_protocol::{PublicKey, ShardIndex};

/// One of a round's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogId {
    /// The coordinators' log. In a round with one shard it also orders the submissions.
    Control,
    /// The log of this shard, in a round with several.
    Shard(ShardIndex),
}

impl LogId {
    /// Returns the log that orders the submissions of the carrier with `key`.
    pub fn select(key: &PublicKey, shard_count: NonZeroU8) -> Self {
        match shard_count {
            NonZeroU8::MIN => Self::Control,
            _ => Self::Shard(ShardIndex::select(key, shard_count)),
        }
    }

    /// Returns the logs that order submissions in a round with `shard_count` shards.
    pub fn list_submission_logs(shard_count: NonZeroU8) -> Vec<Self> {
        match shard_count.get() {
            1 => vec![Self::Control],
            count => (0..count).map(ShardIndex).map(Self::Shard).collect(),
        }
    }

    /// Returns all logs of a round with `shard_count` shards, the control log first.
    pub fn list_all(shard_count: NonZeroU8) -> Vec<Self> {
        let mut logs = Self::list_submission_logs(shard_count);
        logs.insert(0, Self::Control);
        logs.dedup();
        logs
    }

    /// Returns the index of this log in [`Self::list_all`].
    pub fn get_index(self) -> usize {
        match self {
            Self::Control => 0,
            Self::Shard(shard) => usize::from(shard.0) + 1,
        }
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Control => formatter.write_str("the control log"),
            Self::Shard(shard) => write!(formatter, "shard {}", shard.0),
        }
    }
}

//! What a control log and the logs of its shards tell each other (replication.md, section 5.6).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash;
use crate::{Digest, ItemKind, PublicKey, Timestamp};

/// A shard, counted from 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ShardIndex(pub u8);

impl fmt::Display for ShardIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl ShardIndex {
    /// Returns which of `shard_count` shards takes the items of the carrier with `key`.
    pub fn select(key: &PublicKey, shard_count: std::num::NonZeroU8) -> Self {
        if shard_count.get() == 1 {
            return Self(0);
        }
        let number = u64::from_le_bytes(hash("tally v5 shard", key).0.as_chunks().0[0]);
        Self((number % u64::from(shard_count.get())) as u8)
    }
}

/// The state of the control log, as far as it concerns a shard. A later state compares as greater, so
/// a shard needs only the greatest that it has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Directive {
    /// Bids count until the shard has sealed `close_time`.
    OpenBids {
        /// The close of bidding, including extensions.
        close_time: Timestamp,
        /// Whether an outage at that close no longer delays the seal.
        is_released: bool,
    },
    /// The last sealed set of bids is final.
    CloseBids,
    /// Claims count until the shard has sealed this deadline.
    OpenClaims(Timestamp),
    /// The sealed set of claims is final.
    CloseClaims,
    /// The proposal with this digest has ended the round.
    Cancel(Digest),
}

/// What a shard's log has decided, irrevocably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Decision {
    /// The shard had an outage at this close of bidding.
    Outage(Timestamp),
    /// No further item of this kind counts, unless this deadline is extended.
    Sealed(ItemKind, Timestamp),
}

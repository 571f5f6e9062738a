//! The decisions of a round's log that an archive must not omit (protocol.md 9.6).

use std::collections::BTreeSet;

use borsh::BorshSerialize;

use crate::encoding::hash;
use crate::{Digest, Format, Timestamp};

/// What the log decided up to the close of the set of bids, or up to the proposal that ended the round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct RoundEvents {
    /// The digests of the adopted proposals.
    pub proposals: BTreeSet<Digest>,
    /// The closes at which an outage held the result.
    pub held_closes: BTreeSet<Timestamp>,
}

impl RoundEvents {
    /// Returns the hash that the committee certifies, which it does from version 4 on.
    pub fn get_digest(&self, format: Format) -> Option<Digest> {
        (format >= Format::V4).then(|| hash("tally v4 round events", self))
    }
}

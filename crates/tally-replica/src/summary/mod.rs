//! What a shard with a log of its own hands to the coordinators when a set is closed (replication.md,
//! section 5.7).
//!
//! A summary is deterministic, so the honest replicas of a shard sign the same digest. It consists of
//! parts, each of which can be fetched and checked alone.
//!
//! | Module | Side | Job |
//! |---|---|---|
//! | `bids`, `claims` | Both | The content of a summary, and the merge of all shards' |
//! | `summarizer` | A shard | When to build each summary, and the shard's archive plan |
//! | `merged` | The coordinator | Which summaries it has, and which are certified |
//! | `source` | The coordinator | What decryption and the checkpoint read, with one shard or several |

mod bids;
mod claims;
mod merged;
mod source;
mod summarizer;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use tally_protocol::encoding::hash;
use tally_protocol::{Digest, ItemKind, RoundId, Statement};

pub(crate) use self::bids::{HEAD_PART_COUNT, get_max_bid_summary_size};
pub(crate) use self::claims::{ClaimPart, get_max_claim_summary_size, merge_declarations};
pub(crate) use self::merged::ShardSummaries;
pub(crate) use self::source::{AcceptedSet, ReadClaims, ShardSource};
pub(crate) use self::summarizer::{Summarizer, SummaryOutput};
#[cfg(test)]
pub(crate) use self::{
    bids::{summarize_bases, summarize_elements},
    claims::summarize_claims,
};

/// One shard's accepted items of one kind, reduced to what decryption or the checkpoint needs.
#[derive(Clone, Debug)]
pub struct Summary {
    kind: ItemKind,
    parts: Vec<Bytes>,
    part_digests: Vec<Digest>,
    digest: Digest,
}

impl Summary {
    /// The most parts of a summary.
    pub const MAX_PART_COUNT: usize = 1024;
    /// The size in bytes of the longest part.
    pub const MAX_PART_SIZE: usize = 4 << 20;

    /// Hashes `parts`, which belongs in a job.
    pub fn new(kind: ItemKind, parts: Vec<Bytes>) -> Self {
        let part_digests = parts.par_iter().map(|part| Self::hash_part(part)).collect();
        Self::from_parts(kind, parts, part_digests)
    }

    /// Like [`Self::new`], for a caller that has checked [`Self::hash_part`] of each part against
    /// `part_digests`.
    pub fn from_parts(kind: ItemKind, parts: Vec<Bytes>, part_digests: Vec<Digest>) -> Self {
        Self {
            kind,
            digest: Self::compute_digest(kind, &part_digests),
            parts,
            part_digests,
        }
    }

    /// Returns the digest of one part.
    pub fn hash_part(part: &[u8]) -> Digest {
        hash("tally v5 summary part", part)
    }

    /// Returns [`Self::digest`] of the summary whose parts have `part_digests`.
    pub fn compute_digest(kind: ItemKind, part_digests: &[Digest]) -> Digest {
        hash("tally v5 summary parts", &(kind, part_digests))
    }

    /// The kind of the items.
    pub fn kind(&self) -> ItemKind {
        self.kind
    }

    /// The content.
    pub fn parts(&self) -> &[Bytes] {
        &self.parts
    }

    /// [`Self::hash_part`] of each part.
    pub fn part_digests(&self) -> &[Digest] {
        &self.part_digests
    }

    /// Binds the kind and every part.
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

impl PartialEq for Summary {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Summary {}

/// What a shard's replica signs for a final [`Summary`]. The shard's committee identifies the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SummaryStatement {
    /// The round.
    pub round: RoundId,
    /// [`Summary::kind`].
    pub kind: ItemKind,
    /// [`Summary::digest`].
    pub digest: Digest,
}

impl Statement for SummaryStatement {
    const DOMAIN: &'static str = "tally v5 shard summary";
}

//! What a result certifies about the bids of each lane, and how shards' sets merge (protocol.md 9.1).
//!
//! From version 3 on, a lane's digest has two parts. The hash of the ids binds who bid, and only a
//! reader of the full archive can compute it. The digests of the ciphertexts bind the public archive.
//! With one shard they are sorted and hashed. With several they go into one [`MultisetHash`], so that a
//! coordinator merges the shards' sets without any work per bid.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use crate::encoding::hash;
use crate::hash_many::hash_many;
use crate::multiset_hash::MultisetHash;
use crate::{ClosedSet, Digest, Format, ItemId, LaneIndex, ShardIndex, VerifiedRound};

/// The accepted bids of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneSet {
    /// The number of carriers that bid, whatever their units.
    pub bid_count: u32,
    /// Binds their ids in log order, and from version 3 on their ciphertexts.
    pub digest: Digest,
}

impl VerifiedRound {
    /// Returns the digest of the ciphertexts in each of the accepted items `bids`.
    pub fn hash_ciphertexts<'a>(&self, bids: impl IntoIterator<Item = &'a [u8]>) -> Vec<Digest> {
        let ciphertexts = bids.into_iter().map(|bid| self.extract_ciphertexts(bid));
        hash_many(CIPHERTEXT_DOMAIN, &Vec::from_iter(ciphertexts))
    }

    /// Does the same for items on `lane`, given the concatenation of their
    /// [ciphertexts](Self::extract_ciphertexts).
    pub fn hash_ciphertext_run(&self, lane: LaneIndex, ciphertexts: &[u8]) -> Vec<Digest> {
        let items = ciphertexts.chunks(self.get_ciphertexts_size(lane));
        hash_many(CIPHERTEXT_DOMAIN, &Vec::from_iter(items))
    }
}

const CIPHERTEXT_DOMAIN: &str = "tally v3 ciphertext";

/// The accepted bids of one lane in one shard.
#[derive(Clone, Debug, Default)]
pub struct LaneBids {
    /// Their ids, in log order.
    pub ids: Vec<ItemId>,
    /// Their [digests](VerifiedRound::hash_ciphertexts), in any order. Rounds before version 3 need none.
    pub ciphertexts: Vec<Digest>,
}

impl LaneBids {
    fn hash_ids(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key("tally v1 lane set");
        for id in &self.ids {
            hasher.update(&id.0);
        }
        Digest(hasher.finalize().into())
    }
}

/// The accepted bids of one shard, in a size that does not depend on their number. Its counts narrow
/// down who bid, so it is only for nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardSet {
    /// With one shard these are the round's. With several, each digest is that of the ids alone.
    lanes: Vec<LaneSet>,
    /// It is empty with one shard.
    ciphertexts: MultisetHash,
}

impl ShardSet {
    /// Hashes `lanes`, which has one element per lane of `round`, on the current Rayon pool.
    pub fn new(
        round: &VerifiedRound,
        lanes: impl IndexedParallelIterator<Item = LaneBids>,
    ) -> Self {
        let lanes = lanes.map(|bids| (bids.ids.len() as u32, bids.hash_ids(), bids.ciphertexts));
        Self::from_digests(round, lanes)
    }

    /// Each of `lanes` is a number of bids, the hash of their ids and the digests of their ciphertexts.
    fn from_digests(
        round: &VerifiedRound,
        lanes: impl IndexedParallelIterator<Item = (u32, Digest, Vec<Digest>)>,
    ) -> Self {
        let add_lane = |mut set: Self, (index, (bid_count, mut digest, mut ciphertexts))| {
            let ciphertexts: &mut Vec<Digest> = &mut ciphertexts;
            if round.shard_count().get() > 1 {
                (set.ciphertexts).add_ciphertexts(LaneIndex(index as u32), ciphertexts);
            } else if round.manifest().format >= Format::V3 {
                ciphertexts.sort_unstable_by(|left, right| {
                    // One integer comparison decides almost every pair, and is faster than `memcmp`.
                    let get_prefix = |each: &Digest| u64::from_be_bytes(each.0.as_chunks().0[0]);
                    (get_prefix(left).cmp(&get_prefix(right))).then_with(|| left.cmp(right))
                });
                digest = hash("tally v3 lane set", &(digest, &*ciphertexts));
            }
            set.lanes.push(LaneSet { bid_count, digest });
            set
        };
        let create_empty = || Self {
            lanes: Vec::new(),
            ciphertexts: MultisetHash::default(),
        };
        // The first lanes may hold most of the bids, so tasks are short.
        let parts = (lanes.enumerate().with_max_len(LANES_PER_TASK)).fold(create_empty, add_lane);
        parts.reduce(create_empty, |mut left, right| {
            left.lanes.extend(right.lanes);
            left.ciphertexts = left.ciphertexts.merge(&right.ciphertexts);
            left
        })
    }

    /// Adds the `ciphertexts` that [`Self::new`] was not given, in a round with several shards.
    #[must_use]
    pub fn with_ciphertexts(mut self, ciphertexts: &MultisetHash) -> Self {
        self.ciphertexts = self.ciphertexts.merge(ciphertexts);
        self
    }

    /// Returns the number of bids on `lane`, or 0 if the set has no such lane.
    pub fn get_bid_count(&self, lane: LaneIndex) -> u32 {
        (self.lanes.get(lane.0 as usize)).map_or(0, |lane| lane.bid_count)
    }
}

const LANES_PER_TASK: usize = 16;

/// Returns the hash of one lane's ids in a round whose shards' ids of that lane hash to `digests`.
fn merge_id_digests(digests: &[Digest]) -> Digest {
    match digests {
        [digest] => *digest,
        _ => hash("tally v5 lane ids", digests),
    }
}

impl ClosedSet {
    /// Returns the union of `shards`, which are in ascending order. Returns `None` unless there is one
    /// for each shard of `round`, each with all of its lanes.
    pub fn merge(round: &VerifiedRound, shards: &[ShardSet]) -> Option<Self> {
        let lane_count = round.manifest().lanes.len();
        if shards.len() != usize::from(round.shard_count().get())
            || shards.iter().any(|shard| shard.lanes.len() != lane_count)
        {
            return None;
        }
        let merge_lane = |index: usize| {
            let mut parts = shards.iter().map(|shard| shard.lanes[index]);
            let digests = Vec::from_iter(parts.clone().map(|part| part.digest));
            Some(LaneSet {
                bid_count: parts.try_fold(0_u32, |sum, part| sum.checked_add(part.bid_count))?,
                digest: merge_id_digests(&digests),
            })
        };
        let sum = (shards.iter()).fold(MultisetHash::default(), |sum, shard| {
            sum.merge(&shard.ciphertexts)
        });
        let union = ShardSet {
            lanes: (0..lane_count).map(merge_lane).collect::<Option<_>>()?,
            ciphertexts: sum,
        };
        Some(Self::from_union(round, union))
    }

    /// Returns the set of a public archive. Each of `lanes` is an element of its
    /// [`IdDigests`](crate::archive::Entry::IdDigests) and the digests of that lane's ciphertexts.
    pub fn from_ciphertexts(
        round: &VerifiedRound,
        lanes: impl IndexedParallelIterator<Item = (Digest, Vec<Digest>)>,
    ) -> Self {
        let lanes = lanes.map(|(ids, ciphertexts)| (ciphertexts.len() as u32, ids, ciphertexts));
        Self::from_union(round, ShardSet::from_digests(round, lanes))
    }

    fn from_union(round: &VerifiedRound, mut union: ShardSet) -> Self {
        if round.shard_count().get() > 1 {
            let ciphertexts = union.ciphertexts.get_digest();
            for lane in &mut union.lanes {
                lane.digest = hash("tally v5 lane set", &(lane.digest, ciphertexts));
            }
        }
        Self::new(round, union.lanes, BTreeSet::new())
    }
}

/// Collects the accepted bids of a round, each shard's in its log order.
#[derive(Clone, Debug)]
pub struct ClosedSetBuilder {
    /// By shard, then by lane.
    shards: Vec<Vec<LaneBids>>,
    selected_index: usize,
}

impl ClosedSetBuilder {
    /// Starts with no bid on any of `lane_count` lanes, and with shard 0 selected.
    pub fn new(lane_count: usize) -> Self {
        Self {
            shards: vec![vec![LaneBids::default(); lane_count]],
            selected_index: 0,
        }
    }

    /// Makes `shard` the one to which bids are added.
    pub fn select_shard(&mut self, shard: ShardIndex) {
        self.selected_index = shard.0.into();
        while self.shards.len() <= self.selected_index {
            self.shards.push(self.create_empty_shard());
        }
    }

    fn create_empty_shard(&self) -> Vec<LaneBids> {
        vec![LaneBids::default(); self.shards[0].len()]
    }

    fn get_lane_mut(&mut self, lane: LaneIndex) -> &mut LaneBids {
        &mut self.shards[self.selected_index][lane.0 as usize]
    }

    /// Adds an accepted bid. Panics if the round has no such lane.
    pub fn add_bid(&mut self, lane: LaneIndex, id: &ItemId) {
        self.get_lane_mut(lane).ids.push(*id);
    }

    /// Adds the [digest](VerifiedRound::hash_ciphertexts) of an accepted bid on `lane`, in any order.
    pub fn add_ciphertext(&mut self, lane: LaneIndex, ciphertext: Digest) {
        self.get_lane_mut(lane).ciphertexts.push(ciphertext);
    }

    fn get_lane(&self, shard: ShardIndex, index: usize) -> Option<&LaneBids> {
        Some(&self.shards.get(usize::from(shard.0))?[index])
    }

    /// Returns the hash of each lane's ids, for [`IdDigests`](crate::archive::Entry::IdDigests).
    pub fn list_id_digests(&self, round: &VerifiedRound) -> Vec<Digest> {
        let empty = LaneBids::default();
        let hash_lane = |index| {
            let lanes = round.list_shards().map(|shard| self.get_lane(shard, index));
            let digests = lanes.map(|bids| bids.unwrap_or(&empty).hash_ids());
            merge_id_digests(&Vec::from_iter(digests))
        };
        (0..self.shards[0].len()).map(hash_lane).collect()
    }

    /// Returns the set of the bids added so far to `shard`.
    pub fn build_shard_set(&self, round: &VerifiedRound, shard: ShardIndex) -> ShardSet {
        let indices = (0..self.shards[0].len()).into_par_iter();
        let get_lane = |index| self.get_lane(shard, index).cloned().unwrap_or_default();
        ShardSet::new(round, indices.map(get_lane))
    }

    /// Returns the set of all bids added so far. Panics if `round` has another number of lanes.
    pub fn build(&self, round: &VerifiedRound) -> ClosedSet {
        let shards = (round.list_shards()).map(|shard| self.build_shard_set(round, shard));
        ClosedSet::merge(round, &Vec::from_iter(shards)).expect("the builder has the round's lanes")
    }
}

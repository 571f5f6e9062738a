//! Keeps the draw and the checkpoint's digests from naming a bidder (sections 6.2 and 6.4).
//!
//! A hash hides only what cannot be guessed. A list of a few roster positions can be, and so can the
//! standing of a neighbour in the Merkle tree. From version 3 on, both are hashed with a secret.

use std::cmp::Ordering;

use rayon::prelude::*;
use tally_crypto::bid::award::Ciphertext;

use super::Standing;
use crate::encoding::hash;
use crate::hash_many::hash_many;
use crate::merkle::{MerkleTree, compute_root};
use crate::{CarrierIndex, Digest, Format, ItemId, LaneIndex, VerifiedRound};

/// Returns the secret of a round whose accepted bids have `bid_ids`, in any order, or `None` before
/// version 3. Every node can compute it, and nobody who lacks one of the ids.
pub fn derive_blinding(
    round: &VerifiedRound,
    bid_ids: impl IntoIterator<Item = ItemId>,
) -> Option<Digest> {
    (round.manifest().format >= Format::V3)
        .then(|| hash("tally v3 blinding", &sum_bid_ids(bid_ids).0))
}

/// Returns the XOR of `bid_ids`, which can replace them in [`derive_blinding`].
pub fn sum_bid_ids(bid_ids: impl IntoIterator<Item = ItemId>) -> ItemId {
    let add_id = |sum: [u8; 32], id: ItemId| std::array::from_fn(|index| sum[index] ^ id.0[index]);
    ItemId(bid_ids.into_iter().fold([0; 32], add_id))
}

/// Returns the indices of `values` in ascending order of those, and of `compare_equal` among equal ones.
fn sort_indices(
    values: &[[u8; 32]],
    compare_equal: impl Fn(usize, usize) -> Ordering,
) -> Vec<usize> {
    let get_prefix = |value: &[u8; 32]| u64::from_be_bytes(value.as_chunks().0[0]);
    let mut entries = Vec::from_iter(values.iter().map(get_prefix).zip(0..));
    // The prefix decides almost every pair.
    entries.sort_unstable_by(
        |&(left_prefix, left): &(_, usize), &(right_prefix, right)| {
            (left_prefix.cmp(&right_prefix)).then_with(|| {
                values[left]
                    .cmp(&values[right])
                    .then_with(|| compare_equal(left, right))
            })
        },
    );
    entries.into_iter().map(|(_, index)| index).collect()
}

/// Returns `declarers`, which may be in any order, in the order of the draw. It depends on
/// each bid's `R`, which was fixed before anyone could know `seed`.
pub(super) fn rank_by_ciphertext(
    seed: &Digest,
    lane: LaneIndex,
    declarers: &[(CarrierIndex, Ciphertext)],
) -> Vec<(CarrierIndex, Ciphertext)> {
    let points = Vec::from_iter(declarers.iter().map(|(_, [point, _])| *point));
    let indices = sort_indices(&points, |left, right| {
        declarers[left].cmp(&declarers[right])
    });
    // Colluding carriers can share an `R`. Adjacent ranks would win them more than their share.
    let uses = indices.chunk_by(|left, right| points[*left] == points[*right]);
    let inputs = (uses.flat_map(|indices| indices.iter().zip(0_u32..)))
        .map(|(index, use_count)| (seed, lane, &points[*index], use_count));
    let keys = hash_many("tally v3 award draw", &Vec::from_iter(inputs));
    let ranks = sort_indices(
        &Vec::from_iter(keys.into_iter().map(|key| key.0)),
        |_, _| Ordering::Equal,
    );
    Vec::from_iter(ranks.into_iter().map(|index| declarers[indices[index]]))
}

/// The Merkle tree of a round's standings. From version 3 on, each has a secret salt as its sibling.
#[derive(Clone, Debug)]
pub struct StandingTree {
    tree: MerkleTree,
    leaves_per_carrier: u32,
}

impl StandingTree {
    pub(super) fn new(
        standings: impl ParallelIterator<Item = Standing>,
        blinding: Option<Digest>,
    ) -> Self {
        let hash_standing = |standing: Standing| {
            let derive_salt =
                |blinding| hash("tally v3 standing salt", &(blinding, standing.carrier));
            std::iter::once(standing.get_leaf()).chain(blinding.map(derive_salt))
        };
        let leaves = standings.flat_map_iter(hash_standing).collect();
        Self {
            tree: MerkleTree::new(leaves),
            leaves_per_carrier: 1 + u32::from(blinding.is_some()),
        }
    }

    /// The root, or `None` without carriers.
    pub fn root(&self) -> Option<Digest> {
        self.tree.root()
    }

    /// Returns the path of the standing of the carrier at `index`.
    pub fn get_path(&self, index: u32) -> Vec<Digest> {
        self.tree.get_path(index * self.leaves_per_carrier)
    }

    /// Returns the root that `path` leads to from `standing`.
    pub(super) fn compute_root(
        round: &VerifiedRound,
        standing: &Standing,
        path: &[Digest],
    ) -> Option<Digest> {
        let manifest = round.manifest();
        let leaves_per_carrier = 1 + u32::from(manifest.format >= Format::V3);
        let index = standing.carrier.0.checked_mul(leaves_per_carrier)?;
        let leaf_count = (manifest.carriers.len() as u32).checked_mul(leaves_per_carrier)?;
        compute_root(standing.get_leaf(), index, leaf_count, path)
    }
}

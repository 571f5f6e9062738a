//! Binary Merkle trees. A level's last node moves up unchanged if it has no sibling.

use std::sync::LazyLock;

use tally_crypto::ParallelHasher;

use crate::Digest;
use crate::hash_many::hash_many;

const PARENT_DOMAIN: &str = "tally v1 merkle node";

static PARENT_HASHER: LazyLock<blake3::Hasher> =
    LazyLock::new(|| blake3::Hasher::new_derive_key(PARENT_DOMAIN));

fn hash_pair(left: &Digest, right: &Digest) -> Digest {
    Digest(
        PARENT_HASHER
            .clone()
            .update(&left.0)
            .update(&right.0)
            .finalize()
            .into(),
    )
}

/// Every level of a tree, from the leaves up.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree over `leaves`, which the caller has hashed in its own domain.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, last) = level.as_chunks();
            let mut parents = match pairs.len() < 2 * ParallelHasher::LANE_COUNT {
                true => Vec::from_iter(pairs.iter().map(|[left, right]| hash_pair(left, right))),
                false => hash_many(PARENT_DOMAIN, pairs),
            };
            parents.extend(last);
            levels.push(parents);
        }
        Self { levels }
    }

    /// Returns the tree whose leaves are the roots of each `2^height` leaves of this one.
    #[must_use]
    pub fn remove_lower_levels(mut self, height: usize) -> Self {
        self.levels.drain(..height.min(self.levels.len() - 1));
        self
    }

    /// The root, or `None` without leaves.
    pub fn root(&self) -> Option<Digest> {
        self.levels.last()?.first().copied()
    }

    /// Returns the siblings on the path from leaf `index` to the root.
    pub fn get_path(&self, index: u32) -> Vec<Digest> {
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1))
            .copied()
            .collect()
    }
}

/// Returns the root that `path` leads to from `leaf`, or `None` if `index` or the path's length
/// does not fit a tree of `leaf_count` leaves.
pub fn compute_root(leaf: Digest, index: u32, leaf_count: u32, path: &[Digest]) -> Option<Digest> {
    if index >= leaf_count {
        return None;
    }
    let (mut node, mut index, mut width, mut siblings) = (leaf, index, leaf_count, path.iter());
    while width > 1 {
        if index % 2 == 1 {
            node = hash_pair(siblings.next()?, &node);
        } else if index + 1 < width {
            node = hash_pair(&node, siblings.next()?);
        }
        (index, width) = (index / 2, width.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}

//! The carriers of a round, and the Merkle proof of one carrier's entry (protocol.md 5.1).

use std::collections::HashMap;
use std::ops::{Index, IndexMut};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::{deserialize_bounded, hash};
use crate::hash_many::hash_many;
use crate::merkle::{MerkleTree, compute_root};
use crate::{CarrierIndex, Digest, Manifest, PublicKey};

/// A carrier on the roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Carrier {
    /// The exchange's identifier, unique in the round.
    pub id: String,
    /// The key that signs the carrier's submissions.
    pub public_key: PublicKey,
}

impl Carrier {
    const LEAF_DOMAIN: &str = "tally v2 roster entry";

    fn get_leaf(&self) -> Digest {
        hash(Self::LEAF_DOMAIN, self)
    }
}

/// A list of carriers. Its Merkle root and its index of keys take 0.1 s for 400,000, so they are
/// computed once.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CarrierList {
    #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_CARRIERS }, _>")]
    carriers: Vec<Carrier>,
    #[borsh(skip)]
    #[serde(skip)]
    root: OnceLock<Digest>,
    #[borsh(skip)]
    #[serde(skip)]
    indices: OnceLock<HashMap<PublicKey, CarrierIndex>>,
}

impl PartialEq for CarrierList {
    fn eq(&self, other: &Self) -> bool {
        self.carriers == other.carriers
    }
}

impl Eq for CarrierList {}

/// The carriers of a round. Both forms give a manifest the same digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Roster {
    /// Every carrier, as the exchange, nodes and auditors need it.
    Complete(Arc<CarrierList>),
    /// Only a commitment, against which a carrier checks its own [`RosterEntry`].
    Omitted {
        /// The number of carriers.
        count: u32,
        /// The root of [`Roster::build_tree`].
        root: Digest,
    },
}

impl Roster {
    /// The number of carriers, whether or not they are listed.
    pub fn len(&self) -> usize {
        match self {
            Self::Complete(list) => list.carriers.len(),
            Self::Omitted { count, .. } => *count as usize,
        }
    }

    /// Returns whether the round has no carriers.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The carriers in order, or none if the roster is omitted.
    pub fn listed(&self) -> &[Carrier] {
        match self {
            Self::Complete(list) => &list.carriers,
            Self::Omitted { .. } => &[],
        }
    }

    /// Returns the position of the last listed carrier with `key`.
    pub fn find_carrier(&self, key: &PublicKey) -> Option<CarrierIndex> {
        let Self::Complete(list) = self else {
            return None;
        };
        let keys = list.carriers.iter().map(|carrier| carrier.public_key);
        let build_index = || keys.zip((0..).map(CarrierIndex)).collect();
        list.indices.get_or_init(build_index).get(key).copied()
    }

    /// Does the work that the first [`Self::find_carrier`] and the first digest of the manifest would do.
    pub fn fill_caches(&self) {
        self.find_carrier(&PublicKey([0; 32]));
        self.get_commitment();
    }

    /// Builds the Merkle tree of the listed carriers.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_many(Carrier::LEAF_DOMAIN, self.listed()))
    }

    /// Returns the [`Roster::Omitted`] form.
    pub(super) fn to_omitted(&self) -> Self {
        let (count, root) = self.get_commitment();
        Self::Omitted { count, root }
    }

    fn get_commitment(&self) -> (u32, Digest) {
        match self {
            Self::Complete(list) => {
                let compute_root = || self.build_tree().root().unwrap_or(Digest([0; 32]));
                (
                    list.carriers.len() as u32,
                    *list.root.get_or_init(compute_root),
                )
            }
            Self::Omitted { count, root } => (*count, *root),
        }
    }

    /// Returns whether the path of `entry` proves that it is on this roster.
    pub fn contains_entry(&self, entry: &RosterEntry) -> bool {
        let (count, root) = self.get_commitment();
        compute_root(entry.carrier.get_leaf(), entry.index.0, count, &entry.path) == Some(root)
    }
}

impl Default for Roster {
    fn default() -> Self {
        Self::Complete(Arc::default())
    }
}

impl FromIterator<Carrier> for Roster {
    fn from_iter<T: IntoIterator<Item = Carrier>>(carriers: T) -> Self {
        Self::Complete(Arc::new(CarrierList {
            carriers: carriers.into_iter().collect(),
            ..CarrierList::default()
        }))
    }
}

impl Index<usize> for Roster {
    type Output = Carrier;

    fn index(&self, index: usize) -> &Carrier {
        &self.listed()[index]
    }
}

impl IndexMut<usize> for Roster {
    fn index_mut(&mut self, index: usize) -> &mut Carrier {
        let Self::Complete(list) = self else {
            panic!("the roster is omitted");
        };
        let list = Arc::make_mut(list);
        (list.root, list.indices) = Default::default();
        &mut list.carriers[index]
    }
}

/// One carrier with the proof of its position on a roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterEntry {
    /// The position.
    pub index: CarrierIndex,
    /// The carrier.
    pub carrier: Carrier,
    /// The siblings from the carrier's leaf to the roster's root.
    pub path: Vec<Digest>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_clone_has_its_own_root_and_index() {
        let create_carrier = |number: u8| Carrier {
            id: number.to_string(),
            public_key: PublicKey([number; 32]),
        };
        let original = Roster::from_iter([1, 2].map(create_carrier));
        original.fill_caches();
        let mut changed = original.clone();
        changed[1] = create_carrier(3);
        let expected = Roster::from_iter([1, 3].map(create_carrier));
        assert_eq!(changed.to_omitted(), expected.to_omitted());
        let key = PublicKey([3; 32]);
        assert_eq!(changed.find_carrier(&key), Some(CarrierIndex(1)));
        assert_eq!(original.find_carrier(&key), None);
    }
}

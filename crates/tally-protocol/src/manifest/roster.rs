//! The carriers of a round, and the Merkle proof of one carrier's entry (protocol.md 5.1).

use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::{deserialize_bounded, hash};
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
    fn get_leaf(&self) -> Digest {
        hash("tally v2 roster entry", self)
    }
}

/// The carriers of a round. Both forms give a manifest the same digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Roster {
    /// Every carrier, as the exchange, nodes and auditors need it.
    Complete(
        #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_CARRIERS }, _>")]
        Vec<Carrier>,
    ),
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
            Self::Complete(carriers) => carriers.len(),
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
            Self::Complete(carriers) => carriers,
            Self::Omitted { .. } => &[],
        }
    }

    /// Builds the Merkle tree of the listed carriers.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(self.listed().iter().map(Carrier::get_leaf).collect())
    }

    /// Returns the [`Roster::Omitted`] form.
    pub(super) fn to_omitted(&self) -> Self {
        let (count, root) = self.get_commitment();
        Self::Omitted { count, root }
    }

    fn get_commitment(&self) -> (u32, Digest) {
        match self {
            Self::Complete(carriers) => {
                let root = self.build_tree().root().unwrap_or(Digest([0; 32]));
                (carriers.len() as u32, root)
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
        Self::Complete(Vec::new())
    }
}

impl FromIterator<Carrier> for Roster {
    fn from_iter<T: IntoIterator<Item = Carrier>>(carriers: T) -> Self {
        Self::Complete(carriers.into_iter().collect())
    }
}

impl Index<usize> for Roster {
    type Output = Carrier;

    fn index(&self, index: usize) -> &Carrier {
        &self.listed()[index]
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

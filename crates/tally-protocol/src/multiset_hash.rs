//! A hash of a multiset that can be added up from its parts (protocol.md 9.1).
//!
//! This is the lattice hash of Bellare and Micciancio, with 1,024 words of 32 bits.

use blake3::hazmat::{HasherExt, hash_derive_key_context};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash;
use crate::{Digest, LaneIndex};

const WORD_COUNT: usize = 1024;

/// The sum of the expansions of some ciphertexts' lanes and digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultisetHash(Box<[u32; WORD_COUNT]>);

impl Default for MultisetHash {
    fn default() -> Self {
        Self(Box::new([0; WORD_COUNT]))
    }
}

impl MultisetHash {
    /// Adds the `digests` of ciphertexts on `lane`.
    pub fn add_ciphertexts(&mut self, lane: LaneIndex, digests: &[Digest]) {
        let key = hash_derive_key_context("tally v5 ciphertext expansion");
        let mut expansion = [[0; 4]; WORD_COUNT];
        for digest in digests {
            let mut hasher = blake3::Hasher::new_from_context_key(&key);
            hasher.update(&lane.0.to_le_bytes()).update(&digest.0);
            hasher.finalize_xof().fill(expansion.as_flattened_mut());
            self.add_words(expansion.iter().map(|word| u32::from_le_bytes(*word)));
        }
    }

    /// Returns the hash of both multisets together.
    #[must_use]
    pub fn merge(mut self, other: &Self) -> Self {
        self.add_words(other.0.iter().copied());
        self
    }

    fn add_words(&mut self, words: impl Iterator<Item = u32>) {
        for (sum, word) in self.0.iter_mut().zip(words) {
            *sum = sum.wrapping_add(word);
        }
    }

    pub(crate) fn get_digest(&self) -> Digest {
        hash("tally v5 ciphertexts", self)
    }
}

//! What a result certifies about the bids of one lane (protocol.md 9.1).
//!
//! From version 3 on, the digest has two parts. The hash of the ids binds who bid, and only a reader
//! of the full archive can compute it. The sorted digests of the ciphertexts bind the public archive.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash;
use crate::hash_many::hash_many;
use crate::{CarrierIndex, Digest, Format, ItemId, VerifiedRound};

/// The accepted bids of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneSet {
    /// The number of bids.
    pub bid_count: u32,
    /// Binds their ids in log order, and from version 3 on their sorted ciphertexts.
    pub digest: Digest,
}

impl LaneSet {
    /// Returns the version 3 set whose ids hash to `id_digest`. `ciphertexts` are the outputs of
    /// [`VerifiedRound::hash_ciphertexts`], in ascending order.
    pub fn new(id_digest: Digest, ciphertexts: &[Digest]) -> Self {
        Self {
            bid_count: ciphertexts.len() as u32,
            digest: hash("tally v3 lane set", &(id_digest, ciphertexts)),
        }
    }
}

impl VerifiedRound {
    /// Returns the digest of the ciphertext with which each of `bids` starts.
    pub fn hash_ciphertexts<'a>(&self, bids: impl IntoIterator<Item = &'a [u8]>) -> Vec<Digest> {
        let size = self.layout().ciphertext_size();
        let ciphertexts = bids.into_iter().map(|bid| bid.get(..size).unwrap_or(bid));
        hash_many("tally v3 ciphertext", &Vec::from_iter(ciphertexts))
    }
}

/// Collects the accepted bids of one lane. A clone shares the list of ciphertexts.
#[derive(Clone, Debug)]
pub(crate) struct LaneSetBuilder {
    bid_count: u32,
    ids: blake3::Hasher,
    ciphertexts: Arc<Vec<(Digest, CarrierIndex)>>,
}

impl LaneSetBuilder {
    pub fn new() -> Self {
        Self {
            bid_count: 0,
            ids: blake3::Hasher::new_derive_key("tally v1 lane set"),
            ciphertexts: Arc::default(),
        }
    }

    pub fn add_id(&mut self, id: &ItemId) {
        self.bid_count += 1;
        self.ids.update(&id.0);
    }

    pub fn add_ciphertext(&mut self, carrier: CarrierIndex, ciphertext: Digest) {
        Arc::make_mut(&mut self.ciphertexts).push((ciphertext, carrier));
    }

    pub fn get_id_digest(&self) -> Digest {
        Digest(self.ids.finalize().into())
    }

    pub fn build(&self, format: Format) -> LaneSet {
        let (bid_count, mut digest) = (self.bid_count, self.get_id_digest());
        if format >= Format::V3 {
            let mut entries = self.ciphertexts.to_vec();
            entries.sort_unstable_by(|left, right| {
                // One integer comparison decides almost every pair, and is faster than `memcmp`.
                let get_prefix = |digest: &Digest| u64::from_be_bytes(digest.0.as_chunks().0[0]);
                (get_prefix(&left.0).cmp(&get_prefix(&right.0))).then_with(|| left.cmp(right))
            });
            entries.dedup();
            let ciphertexts = Vec::from_iter(entries.iter().map(|entry| entry.0));
            digest = LaneSet::new(digest, &ciphertexts).digest;
        }
        LaneSet { bid_count, digest }
    }
}

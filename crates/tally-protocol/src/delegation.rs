//! The keys with which a firm's shard replicas sign in one round (protocol.md 7.5).

use std::num::NonZeroU8;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use crate::encoding::hash;
use crate::{
    Committee, Digest, Manifest, NodeId, PublicKey, RoundId, ShardIndex, Signature, SigningKey,
};

/// One key of a node for each shard, each with a proof of possession.
///
/// Without the proofs, a node could list another node's key, and so take that node's number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation(pub Vec<(PublicKey, Signature)>);

impl Delegation {
    /// Returns the delegation of `node`, whose key is `identity`. It has no randomness.
    pub fn new(
        committee: &Committee,
        round: RoundId,
        node: NodeId,
        identity: &SigningKey,
        shard_count: NonZeroU8,
    ) -> Self {
        let keys = (0..shard_count.get()).map(ShardIndex).map(|shard| {
            let key = derive_delegated_key(committee, round, identity, shard);
            let digest = hash_possession(committee, round, node, shard);
            (key.public_key(), key.sign(&digest))
        });
        Self(keys.collect())
    }

    /// The `shard_count` of a delegation that precedes the manifest, and so fits every round.
    pub const EARLY_SHARD_COUNT: NonZeroU8 = NonZeroU8::new(Manifest::MAX_SHARDS).unwrap();

    /// Returns the keys, if `node` has proved [`Self::EARLY_SHARD_COUNT`] of them, or one for each of at
    /// least two shards. Without a manifest, `shard_count` is 1.
    pub fn verify(
        &self,
        committee: &Committee,
        round: RoundId,
        node: NodeId,
        shard_count: NonZeroU8,
    ) -> Option<Vec<PublicKey>> {
        let is_proved = |((key, proof), shard): (&(PublicKey, Signature), u8)| {
            let digest = hash_possession(committee, round, node, ShardIndex(shard));
            key.is_valid() && key.verify(&digest, proof)
        };
        let counts = [shard_count, Self::EARLY_SHARD_COUNT].map(|count| usize::from(count.get()));
        let is_valid = self.0.len() > 1
            && counts.contains(&self.0.len())
            && self.0.iter().zip(0..).all(is_proved);
        is_valid.then(|| self.0.iter().map(|(key, _)| *key).collect())
    }
}

fn hash_possession(
    committee: &Committee,
    round: RoundId,
    node: NodeId,
    shard: ShardIndex,
) -> Digest {
    hash(
        "tally v5 key possession",
        &(committee.id(), round, node, shard),
    )
}

/// Derives a key that reveals nothing about `identity`, or about any other round's or shard's key.
pub fn derive_delegated_key(
    committee: &Committee,
    round: RoundId,
    identity: &SigningKey,
    shard: ShardIndex,
) -> SigningKey {
    let scope = hash("tally v5 shard key", &(committee.id(), round, shard));
    let seed = Zeroizing::new(blake3::keyed_hash(identity.as_seed(), &scope.0));
    SigningKey::from_seed(seed.as_bytes())
}

/// Returns the committee of each shard of the round with `round_digest`, or `None` if `shard_keys` has
/// the wrong shape.
pub(crate) fn build_shard_committees(
    committee: &Committee,
    round_digest: Digest,
    shard_count: NonZeroU8,
    shard_keys: &[Vec<PublicKey>],
) -> Option<Vec<Committee>> {
    if shard_count.get() == 1 {
        return shard_keys.is_empty().then(|| vec![committee.clone()]);
    }
    let key_counts = [0, usize::from(shard_count.get())];
    let is_valid = shard_keys.len() == committee.node_count()
        && (shard_keys.iter()).all(|keys| key_counts.contains(&keys.len()));
    let build_committee = |shard: u8| {
        let id = hash("tally v5 shard committee", &(round_digest, shard));
        committee.replace_keys(id, |node| {
            (shard_keys[usize::from(node.0) - 1].get(usize::from(shard))).copied()
        })
    };
    is_valid.then(|| (0..shard_count.get()).map(build_committee).collect())
}

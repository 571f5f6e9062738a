//! The committee file: the one input that clients, nodes and auditors trust.

mod chain;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::chain::ForkError;
pub use self::succession::{Candidate, Endorsement, Succession, SuccessionError, SuccessionKey};
use crate::encoding::hash;
use crate::{
    CertificateError, Digest, NodeId, NodeSet, PublicKey, RoundId, Signature, SignatureCache,
};

/// One firm's entry in the committee file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The firm's name, for display.
    pub name: String,
    /// The node's identity.
    pub public_key: PublicKey,
    /// The `host:port` that other nodes connect to.
    pub peer_address: String,
    /// The base URL of the node's public API.
    pub api_url: String,
    /// A PEM certificate to trust for `api_url`, if no public authority issued the server's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_certificate: Option<String>,
    /// The key with which the node signs this committee's successor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succession_key: Option<SuccessionKey>,
}

/// The unchecked description of one committee in `committee.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CommitteeFile {
    /// The file format, [`CommitteeFile::VERSION`] or [`CommitteeFile::EXTENDED_VERSION`].
    pub version: u32,
    /// The number of nodes that certify a statement or decrypt a total.
    pub threshold: usize,
    /// The first round that this committee runs.
    pub first_round: RoundId,
    /// The key with which the exchange signs its proposals.
    pub exchange_key: PublicKey,
    /// The nodes, numbered from 1 in this order.
    #[serde(rename = "node")]
    pub members: Vec<Member>,
}

impl CommitteeFile {
    /// The format of one committee without succession keys.
    pub const VERSION: u32 = 1;
    /// The format that can also have succession keys and a chain.
    pub const EXTENDED_VERSION: u32 = 3;
}

/// Why a committee file is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid committee file: {0}")]
pub struct CommitteeError(String);

/// A checked committee, and the chain of those before it. Clones are cheap and share one [`SignatureCache`].
#[derive(Clone)]
pub struct Committee {
    file: Arc<CommitteeFile>,
    id: Digest,
    cache: Arc<SignatureCache>,
    /// The caches of the committees from [`Self::replace_keys`] that are in use, by their ids.
    derived_caches: Arc<Mutex<BTreeMap<Digest, Weak<SignatureCache>>>>,
    predecessor: Option<Arc<Committee>>,
    succession: Option<Arc<Succession>>,
    placement_hints: Option<Arc<Vec<u8>>>,
}

impl Committee {
    /// Checks `file`.
    pub fn new(file: CommitteeFile) -> Result<Self, CommitteeError> {
        let fail = |message| Err(CommitteeError(message));
        let (node_count, threshold) = (file.members.len(), file.threshold);
        let versions = [CommitteeFile::VERSION, CommitteeFile::EXTENDED_VERSION];
        if !versions.contains(&file.version) {
            let (actual, [first, second]) = (file.version, versions);
            return fail(format!(
                "version is {actual}, but this build reads versions {first} and {second}"
            ));
        }
        if !(2..=NodeSet::CAPACITY).contains(&node_count) {
            return fail(format!(
                "it has {node_count} nodes; expected 2 to {}",
                NodeSet::CAPACITY
            ));
        }
        if threshold > node_count || 2 * threshold <= node_count {
            let lowest = node_count / 2 + 1;
            return fail(format!(
                "threshold is {threshold}; expected {lowest} to {node_count}"
            ));
        }
        if !file.exchange_key.is_valid() {
            return fail("exchange_key is not a valid Ed25519 public key".to_owned());
        }
        let keys: Vec<_> = file
            .members
            .iter()
            .map(|member| member.public_key)
            .collect();
        let mut distinct_keys = BTreeSet::from([file.exchange_key]);
        for (key, node) in keys.iter().zip(1..) {
            if !key.is_valid() {
                return fail(format!(
                    "public_key of node {node} is not a valid Ed25519 key"
                ));
            }
            if !distinct_keys.insert(*key) {
                return fail(format!("public_key of node {node} appears twice"));
            }
        }
        for (member, node) in file.members.iter().zip(1..) {
            if (member.succession_key).is_some_and(|key| !key.is_valid(&member.public_key)) {
                return fail(format!(
                    "succession_key of node {node} is not signed by its public_key"
                ));
            }
        }
        let identity = (threshold as u8, file.first_round, file.exchange_key, keys);
        let id = hash("tally v1 committee", &identity);
        Ok(Self {
            file: Arc::new(file),
            id,
            cache: Arc::default(),
            derived_caches: Arc::default(),
            predecessor: None,
            succession: None,
            placement_hints: None,
        })
    }

    /// Returns a committee without a chain, whose nodes have the same numbers and addresses. A node
    /// for which `get_key` returns `None` keeps its identity.
    pub(crate) fn replace_keys(
        &self,
        id: Digest,
        get_key: impl Fn(NodeId) -> Option<PublicKey>,
    ) -> Self {
        let mut file = CommitteeFile::clone(&self.file);
        for (member, node) in file.members.iter_mut().zip(1..) {
            member.public_key = get_key(NodeId(node)).unwrap_or(member.public_key);
            member.succession_key = None;
        }
        Self {
            file: Arc::new(file),
            id,
            cache: self.share_derived_cache(id),
            derived_caches: Arc::default(),
            predecessor: None,
            succession: None,
            placement_hints: None,
        }
    }

    /// The encoded [`Placements`](crate::Placements) of the file. They are unverified, and may be outdated.
    pub fn placement_hints(&self) -> Option<&[u8]> {
        self.placement_hints.as_deref().map(Vec::as_slice)
    }

    /// Replaces [`Self::placement_hints`].
    #[must_use]
    pub fn with_placement_hints(self, encoding: Vec<u8>) -> Self {
        Self {
            placement_hints: Some(Arc::new(encoding)),
            ..self
        }
    }

    /// Returns the cache of the derived committee `id`, so that all copies of a round verify a signature once.
    fn share_derived_cache(&self, id: Digest) -> Arc<SignatureCache> {
        let mut caches = (self.derived_caches.lock()).unwrap_or_else(PoisonError::into_inner);
        caches.retain(|_, cache| cache.strong_count() > 0);
        let cache = caches.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        caches.insert(id, Arc::downgrade(&cache));
        cache
    }

    /// This committee's part of the file.
    pub fn file(&self) -> &CommitteeFile {
        &self.file
    }

    /// The fingerprint. It covers keys, threshold and first round, but no name, address or
    /// earlier committee.
    pub fn id(&self) -> &Digest {
        &self.id
    }

    /// The number of nodes, n.
    pub fn node_count(&self) -> usize {
        self.file.members.len()
    }

    /// The quorum and the decryption threshold, t: 14 of 21.
    pub fn threshold(&self) -> usize {
        self.file.threshold
    }

    /// The number of matching statements that include an honest one: 7 of 21. It is the overlap of
    /// two quorums, but no more than the `n - t + 1` nodes that can block a quorum.
    pub fn weak_quorum(&self) -> usize {
        let (node_count, threshold) = (self.node_count(), self.threshold());
        (2 * threshold - node_count).min(node_count - threshold + 1)
    }

    /// The smallest number of nodes without which no quorum remains.
    pub fn blocking_minority(&self) -> usize {
        self.node_count() - self.threshold() + 1
    }

    /// All nodes.
    pub fn nodes(&self) -> NodeSet {
        (1..=self.node_count() as u8).map(NodeId).collect()
    }

    /// Returns the entry of `node`.
    pub fn get_member(&self, node: NodeId) -> Option<&Member> {
        self.file.members.get(usize::from(node.0).checked_sub(1)?)
    }

    /// Returns the node whose identity is `key`.
    pub fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        let index = self
            .file
            .members
            .iter()
            .position(|member| member.public_key == *key)?;
        Some(NodeId(index as u8 + 1))
    }

    /// Returns the nodes whose identities are members of `other` too.
    pub fn select_members_of(&self, other: &Self) -> NodeSet {
        (other.file().members.iter())
            .filter_map(|member| self.find_node(&member.public_key))
            .collect()
    }

    /// Checks that `signature` is the signature of `node` on `digest`.
    pub fn verify(
        &self,
        node: NodeId,
        digest: &Digest,
        signature: &Signature,
    ) -> Result<(), CertificateError> {
        match self.get_member(node) {
            Some(member) if self.cache.verify(&member.public_key, digest, signature) => Ok(()),
            _ => Err(CertificateError::InvalidSignature(node)),
        }
    }
}

impl std::fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Committee({:?})", self.id)
    }
}

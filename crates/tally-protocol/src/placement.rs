//! Which machine of a firm runs each shard, by the firm's own signed word.
//!
//! A placement only routes requests. Whatever a machine answers is still checked against the committee,
//! so an old or withheld placement costs time and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, decode_versioned, encode_versioned, hash};
use crate::{
    Committee, Digest, Manifest, Member, NodeId, PublicKey, ShardIndex, Signature, SigningKey,
};

/// One process of a firm, and how peers and clients reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The key of its TLS connections to peers. A coordinator's is the firm's identity.
    pub public_key: PublicKey,
    /// The `host:port` that other firms' machines connect to.
    pub peer_address: String,
    /// The base URL of its public API.
    pub api_url: String,
    /// A PEM certificate to trust for `api_url`, if no public authority issued the server's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_certificate: Option<String>,
}

impl From<&Member> for Machine {
    /// Returns the firm's coordinator.
    fn from(member: &Member) -> Self {
        Self {
            public_key: member.public_key,
            peer_address: member.peer_address.clone(),
            api_url: member.api_url.clone(),
            api_certificate: member.api_certificate.clone(),
        }
    }
}

/// A firm's machines and their shards. Machine 0 is the coordinator, at its addresses in the committee
/// file. A placement names no committee or round, so it outlasts both.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// A placement replaces those of its firm with a lower sequence number.
    pub sequence: u64,
    /// Machines 1 and up.
    pub machines: Vec<Machine>,
    /// The machine index of each shard. A shard `j` beyond this table runs on machine
    /// `j % (machines.len() + 1)`.
    pub shard_machines: Vec<u8>,
}

/// Why a placement is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid placement: {0}")]
pub struct PlacementError(String);

impl Placement {
    /// The most machines besides the coordinator: one for each shard of the largest round.
    pub const MAX_MACHINE_COUNT: usize = 16;
    /// The largest encoding, in bytes.
    pub const MAX_SIZE: usize = 64 << 10;

    /// Returns the index of the machine that runs `shard`.
    pub fn get_machine_index(&self, shard: ShardIndex) -> usize {
        let shard = usize::from(shard.0);
        let listed = self.shard_machines.get(shard).copied();
        listed.map_or(shard % (self.machines.len() + 1), usize::from)
    }

    /// Returns the machine that runs `shard`, or `None` if the coordinator does.
    pub fn get_machine(&self, shard: ShardIndex) -> Option<&Machine> {
        (self.machines).get(self.get_machine_index(shard).checked_sub(1)?)
    }

    fn get_digest(&self, firm: &PublicKey) -> Digest {
        hash("tally v5 placement", &(firm, self))
    }

    fn check(&self, firm: &PublicKey) -> Result<(), PlacementError> {
        let fail = |message| Err(PlacementError(message));
        let (machine_count, size) = (self.machines.len(), encode_versioned(self).len());
        if machine_count > Self::MAX_MACHINE_COUNT {
            return fail(format!(
                "it has {machine_count} machines besides the coordinator; the limit is {}",
                Self::MAX_MACHINE_COUNT
            ));
        }
        if size > Self::MAX_SIZE {
            return fail(format!(
                "it has {size} bytes; the limit is {}",
                Self::MAX_SIZE
            ));
        }
        let mut distinct_keys = BTreeSet::from([*firm]);
        for (machine, index) in self.machines.iter().zip(1..) {
            if !machine.public_key.is_valid() {
                return fail(format!(
                    "public_key of machine {index} is not a valid Ed25519 key"
                ));
            }
            if !distinct_keys.insert(machine.public_key) {
                return fail(format!("public_key of machine {index} appears twice"));
            }
        }
        for (shard, &index) in self.shard_machines.iter().enumerate() {
            if usize::from(index) > machine_count {
                return fail(format!(
                    "shard {shard} is on machine {index}; expected 0 to {machine_count}"
                ));
            }
        }
        Ok(())
    }
}

/// A placement with the signature of its firm's identity.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPlacement {
    /// The firm's identity.
    pub firm: PublicKey,
    /// What is signed.
    pub placement: Placement,
    /// The signature.
    pub signature: Signature,
}

impl SignedPlacement {
    /// Checks `placement`, and signs it with the firm's `identity`.
    pub fn new(identity: &SigningKey, placement: Placement) -> Result<Self, PlacementError> {
        let firm = identity.public_key();
        placement.check(&firm)?;
        Ok(Self {
            firm,
            signature: identity.sign(&placement.get_digest(&firm)),
            placement,
        })
    }

    /// Checks the placement and its signature, and returns the node of `committee` that signed.
    pub fn verify(&self, committee: &Committee) -> Result<NodeId, PlacementError> {
        let node = committee
            .find_node(&self.firm)
            .ok_or_else(|| PlacementError(format!("firm {} is not in the committee", self.firm)))?;
        self.placement.check(&self.firm)?;
        // Nobody reviews a placement, so it must not point clients to a server without a certificate.
        let has_tls = |api_url: &str| api_url.starts_with("https://");
        let mut machines = self.placement.machines.iter();
        if committee
            .get_member(node)
            .is_some_and(|member| has_tls(&member.api_url))
            && let Some(index) = machines.position(|machine| !has_tls(&machine.api_url))
        {
            return Err(PlacementError(format!(
                "api_url of machine {} does not start with https://, as that of node {node} does",
                index + 1
            )));
        }
        let digest = self.placement.get_digest(&self.firm);
        (committee.verify(node, &digest, &self.signature))
            .map_err(|error| PlacementError(error.to_string()))?;
        Ok(node)
    }
}

/// The latest verified placement of each firm that has one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placements(BTreeMap<PublicKey, SignedPlacement>);

impl Placements {
    /// The path at which every machine serves [`Self::encode`].
    pub const API_PATH: &str = "/v1/placements";
    /// The largest result of [`Self::encode`], in bytes.
    pub const MAX_SIZE: usize = crate::NodeSet::CAPACITY * (Placement::MAX_SIZE + 128);

    /// Returns the valid placements in the file of `committee`.
    pub fn from_hints(committee: &Committee) -> Self {
        let mut placements = Self::default();
        _ = placements.merge(committee, committee.placement_hints().unwrap_or_default());
        placements
    }

    /// Adds `signed` unless a placement of its firm with that sequence number or a higher one is known,
    /// and returns whether it was added.
    pub fn insert(
        &mut self,
        committee: &Committee,
        signed: SignedPlacement,
    ) -> Result<bool, PlacementError> {
        let known = self.get_signed(&signed.firm);
        if known.is_some_and(|known| known.placement.sequence >= signed.placement.sequence) {
            return Ok(false);
        }
        signed.verify(committee)?;
        self.0.insert(signed.firm, signed);
        Ok(true)
    }

    /// Adds the newer placements in `bytes`, a result of [`Self::encode`], and returns whether there
    /// were any. It skips an invalid one, such as that of a firm that has left the committee.
    pub fn merge(&mut self, committee: &Committee, bytes: &[u8]) -> Result<bool, DecodeError> {
        let mut has_changed = false;
        let entries: Vec<SignedPlacement> = decode_versioned(bytes)?;
        for signed in entries.into_iter().take(crate::NodeSet::CAPACITY) {
            has_changed |= self.insert(committee, signed) == Ok(true);
        }
        Ok(has_changed)
    }

    /// Returns the form in which placements are served and stored.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(&Vec::from_iter(self.iter()))
    }

    /// Returns a digest of every firm's sequence number, with which a client says what it has.
    pub fn get_version(&self) -> Digest {
        let sequences = (self.iter()).map(|signed| (signed.firm, signed.placement.sequence));
        hash("tally v5 placement sequences", &Vec::from_iter(sequences))
    }

    /// Returns the median number of machines on which a firm of `committee` runs shards.
    pub fn count_machines(&self, committee: &Committee) -> NonZeroU8 {
        let count_own = |member: &Member| {
            let signed = self.get_signed(&member.public_key)?;
            let shards = (0..Manifest::MAX_SHARDS).map(ShardIndex);
            let indices = shards.map(|shard| signed.placement.get_machine_index(shard));
            NonZeroU8::new(BTreeSet::from_iter(indices).len() as u8)
        };
        let mut counts = Vec::from_iter(committee.file().members.iter().map(count_own));
        counts.sort_unstable();
        counts[counts.len() / 2].unwrap_or(NonZeroU8::MIN)
    }

    /// Returns every placement, in the order of the firms' identities.
    pub fn iter(&self) -> impl Iterator<Item = &SignedPlacement> {
        self.0.values()
    }

    /// Returns the placement of the firm whose identity is `firm`.
    pub fn get_signed(&self, firm: &PublicKey) -> Option<&SignedPlacement> {
        self.0.get(firm)
    }

    /// Returns the machine that runs `shard` for the firm `member`.
    pub fn get_machine(&self, member: &Member, shard: ShardIndex) -> Machine {
        (self.get_signed(&member.public_key))
            .and_then(|signed| signed.placement.get_machine(shard))
            .map_or_else(|| member.into(), Machine::clone)
    }
}

//! A committee's certificate for its successor (protocol.md, section 4.7).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Committee, CommitteeError, CommitteeFile};
use crate::encoding::hash;
use crate::{
    Certificate, CertificateError, Digest, NodeId, NodeSet, PublicKey, Signature, SigningKey,
    Statement,
};

/// The key with which a node signs its committee's successor, and which it then erases. So a later
/// theft of the node's keys yields no other successor.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SuccessionKey {
    /// The key.
    pub public_key: PublicKey,
    /// The node's identity vouches for the key, which the fingerprint does not cover.
    pub signature: Signature,
}

impl SuccessionKey {
    /// Binds `public_key` to `identity`.
    pub fn new(identity: &SigningKey, public_key: PublicKey) -> Self {
        Self {
            public_key,
            signature: identity.sign(&Self::get_digest(&public_key)),
        }
    }

    fn get_digest(public_key: &PublicKey) -> Digest {
        hash("tally v3 succession key", public_key)
    }

    pub(super) fn is_valid(&self, identity: &PublicKey) -> bool {
        self.public_key.is_valid()
            && identity.verify(&Self::get_digest(&self.public_key), &self.signature)
    }
}

/// A node of the successor agrees to the succession with this digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement(pub Digest);

impl Statement for Endorsement {
    const DOMAIN: &'static str = "tally v3 succession endorsement";
}

impl Endorsement {
    /// Returns the statement that `successor` replaces `predecessor`. It covers the successor's
    /// addresses and succession keys too, since clients take those from it.
    pub fn new(predecessor: &Committee, successor: &CommitteeFile) -> Self {
        Self(hash("tally v3 succession", &(predecessor.id(), successor)))
    }
}

/// Why a committee cannot succeed another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    /// The successor is no valid committee.
    #[error(transparent)]
    Successor(#[from] CommitteeError),
    /// It would run rounds from the predecessor's first.
    #[error("the successor's first_round is not after its predecessor's")]
    FirstRound,
    /// This node of the successor has a succession key that is to be erased.
    #[error(
        "node {0} of the successor has a succession_key of the predecessor; its firm must run \
         `tally identity renew`"
    )]
    ReusedKey(NodeId),
    /// The endorsements are for other content.
    #[error("the endorsements are for another committee file or predecessor")]
    Mismatch,
    /// The successor's quorum has not endorsed it.
    #[error("the successor's endorsement is invalid: {0}")]
    Endorsement(#[from] CertificateError),
    /// The predecessor's quorum has not signed it.
    #[error("{actual} nodes of the predecessor have signed, but its threshold is {expected}")]
    SignatureCount {
        /// The number of valid signatures.
        actual: usize,
        /// The predecessor's threshold.
        expected: usize,
    },
}

/// A successor that its own quorum has endorsed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Candidate {
    /// The successor.
    pub successor: CommitteeFile,
    /// Its nodes' signatures.
    pub endorsement: Certificate<Endorsement>,
}

impl Candidate {
    /// The digest that the predecessor's nodes sign.
    pub fn digest(&self) -> &Digest {
        &self.endorsement.statement.0
    }

    /// Checks that the successor can follow `predecessor`, and returns it without a chain.
    pub fn verify(&self, predecessor: &Committee) -> Result<Committee, SuccessionError> {
        let successor = Committee::new(self.successor.clone())?;
        predecessor.check_successor(&successor)?;
        if self.endorsement.statement != Endorsement::new(predecessor, &self.successor) {
            return Err(SuccessionError::Mismatch);
        }
        self.endorsement.verify(&successor)?;
        Ok(successor)
    }
}

/// A candidate that the predecessor's log has adopted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The successor.
    pub candidate: Candidate,
    /// The predecessor's signatures on [`Candidate::digest`]. A reader skips invalid ones, since its
    /// file may have an older succession key of a node that lost its key disk.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl Succession {
    /// Checks that both committees agreed, and returns the successor with `predecessor` as its chain.
    pub fn verify(&self, predecessor: &Committee) -> Result<Committee, SuccessionError> {
        let signers: NodeSet = (self.signatures.iter().take(predecessor.node_count()))
            .filter(|(node, signature)| {
                (predecessor.get_succession_key(*node))
                    .is_some_and(|key| key.verify(self.candidate.digest(), signature))
            })
            .map(|(node, _)| *node)
            .collect();
        let (actual, expected) = (signers.len(), predecessor.threshold());
        if actual < expected {
            return Err(SuccessionError::SignatureCount { actual, expected });
        }
        Ok(Committee {
            predecessor: Some(Arc::new(predecessor.clone())),
            succession: Some(Arc::new(self.clone())),
            ..self.candidate.verify(predecessor)?
        })
    }
}

impl Committee {
    /// Returns the key with which `node` signs a successor: its identity if it has no other.
    pub fn get_succession_key(&self, node: NodeId) -> Option<PublicKey> {
        let member = self.get_member(node)?;
        Some((member.succession_key).map_or(member.public_key, |key| key.public_key))
    }

    /// Checks the conditions on `successor` that need no signature.
    pub fn check_successor(&self, successor: &Self) -> Result<(), SuccessionError> {
        if successor.file.first_round <= self.file.first_round {
            return Err(SuccessionError::FirstRound);
        }
        let is_reused = |node: &NodeId| {
            let key = (successor.get_member(*node)).and_then(|member| member.succession_key);
            key.is_some() && (self.file.members.iter()).any(|member| member.succession_key == key)
        };
        let reusing = successor.nodes().iter().find(is_reused);
        reusing.map_or(Ok(()), |node| Err(SuccessionError::ReusedKey(node)))
    }
}

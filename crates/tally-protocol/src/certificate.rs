//! Statements signed by one node, or certified by a quorum.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash;
use crate::{Committee, Digest, NodeId, RoundId, Signature, SigningKey};

/// A value that can be signed.
pub trait Statement: BorshSerialize {
    /// The BLAKE3 context string. No two statement types share one.
    const DOMAIN: &'static str;

    /// The round whose committee signs this, if a reader may get it from an earlier committee.
    fn round(&self) -> Option<RoundId> {
        None
    }

    /// Returns the committee of `chain` that this statement is checked against.
    fn select_committee<'a>(&self, chain: &'a Committee) -> &'a Committee {
        (self.round()).map_or(chain, |round| chain.get_round_committee(round))
    }

    /// Returns the digest that is signed: the hash of the committee's id and this value.
    fn get_digest(&self, committee: &Committee) -> Digest {
        hash(Self::DOMAIN, &(self.select_committee(committee).id(), self))
    }
}

/// Why a signed statement or a certificate is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The signature is invalid, or the node is not in the committee.
    #[error("the signature of node {0} is invalid for this committee")]
    InvalidSignature(NodeId),
    /// The signers are repeated or out of order.
    #[error("signer {0} is repeated or not in ascending order")]
    UnorderedSigner(NodeId),
    /// The number of signatures is not the threshold.
    #[error("the certificate has {actual} signatures, but the threshold is {expected}")]
    SignatureCount {
        /// The number of signatures present.
        actual: usize,
        /// The committee's threshold.
        expected: usize,
    },
}

/// A statement with one node's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What is signed.
    pub statement: T,
    /// The node that signed.
    pub signer: NodeId,
    /// The signature on the statement's digest.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Signs `statement` as node `signer`, whose identity is `key`.
    pub fn new(committee: &Committee, signer: NodeId, key: &SigningKey, statement: T) -> Self {
        let signature = key.sign(&statement.get_digest(committee));
        Self {
            statement,
            signer,
            signature,
        }
    }

    /// Checks the signature.
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.statement.select_committee(committee).verify(
            self.signer,
            &self.statement.get_digest(committee),
            &self.signature,
        )
    }
}

/// A statement with the signatures of exactly `threshold` nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate<T> {
    /// What is signed.
    pub statement: T,
    /// The signatures, in ascending order of signer.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl<T: Statement> Certificate<T> {
    /// Takes the first `threshold` valid signatures of distinct nodes, if there are that many.
    pub fn assemble(
        committee: &Committee,
        statement: T,
        candidates: impl IntoIterator<Item = (NodeId, Signature)>,
    ) -> Option<Self> {
        let committee = statement.select_committee(committee);
        let digest = statement.get_digest(committee);
        let mut signers = crate::NodeSet::default();
        let mut signatures: Vec<_> = candidates
            .into_iter()
            .filter(|(node, signature)| {
                committee.verify(*node, &digest, signature).is_ok() && signers.insert(*node)
            })
            .take(committee.threshold())
            .collect();
        signatures.sort_unstable();
        (signatures.len() == committee.threshold()).then_some(Self {
            statement,
            signatures,
        })
    }

    /// Checks that `threshold` distinct nodes of `committee` signed the statement.
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        let committee = self.statement.select_committee(committee);
        let (actual, expected) = (self.signatures.len(), committee.threshold());
        if actual != expected {
            return Err(CertificateError::SignatureCount { actual, expected });
        }
        if let Some([_, (node, _)]) = self.signatures.array_windows().find(|[a, b]| a.0 >= b.0) {
            return Err(CertificateError::UnorderedSigner(*node));
        }
        let digest = self.statement.get_digest(committee);
        self.signatures
            .iter()
            .try_for_each(|(node, signature)| committee.verify(*node, &digest, signature))
    }
}

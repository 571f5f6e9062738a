//! The acknowledgements of one batch, at most one per node.
//!
//! The link authenticates a node's own acknowledgement, so a signature is checked only if the
//! acknowledgement is relayed, or this node may have to relay it.

use std::sync::{Arc, OnceLock};

use tally_protocol::{Committee, NodeId, NodeSet, Signed};

use crate::Acknowledgement;

/// An acknowledgement, shared by the certificates of all its batches.
pub(super) struct SharedAcknowledgement {
    pub signed: Arc<Signed<Acknowledgement>>,
    is_valid: OnceLock<bool>,
}

impl SharedAcknowledgement {
    pub fn new(signed: Arc<Signed<Acknowledgement>>) -> Arc<Self> {
        let is_valid = OnceLock::new();
        Arc::new(Self { signed, is_valid })
    }

    /// Returns whether the signature is valid. Only the first call checks it.
    pub fn verify(&self, committee: &Committee) -> bool {
        *(self.is_valid).get_or_init(|| self.signed.verify(committee).is_ok())
    }

    /// Of two acknowledgements of one signer, a certificate keeps the one of higher rank. A verified
    /// one is never replaced by an unverified one, and a long one serves more batches for each
    /// signature that is checked or relayed.
    fn get_rank(&self) -> (bool, usize) {
        let is_verified = self.is_valid.get() == Some(&true);
        (is_verified, self.signed.statement.batches.len())
    }
}

/// An availability certificate in the making.
#[derive(Default)]
pub(super) struct PartialCertificate {
    signers: NodeSet,
    acknowledgements: Vec<(NodeId, Arc<SharedAcknowledgement>)>,
}

impl PartialCertificate {
    pub fn signers(&self) -> NodeSet {
        self.signers
    }

    /// Adds `acknowledgement`, and returns whether its signer is new.
    pub fn insert(&mut self, acknowledgement: &Arc<SharedAcknowledgement>) -> bool {
        let signer = acknowledgement.signed.signer;
        if self.signers.insert(signer) {
            self.acknowledgements
                .push((signer, acknowledgement.clone()));
            return true;
        }
        let mut entries = self.acknowledgements.iter_mut();
        if let Some((_, kept)) = entries.find(|(node, _)| *node == signer)
            && kept.get_rank() < acknowledgement.get_rank()
        {
            *kept = acknowledgement.clone();
        }
        false
    }

    pub fn remove(&mut self, signer: NodeId) {
        self.signers.remove(signer);
        self.acknowledgements.retain(|(node, _)| *node != signer);
    }

    /// Returns a weak quorum of acknowledgements with valid signatures, if there are that many.
    pub fn find_weak_certificate(
        &self,
        committee: &Committee,
    ) -> Option<Vec<&Arc<Signed<Acknowledgement>>>> {
        let weak_quorum = committee.weak_quorum();
        if self.signers.len() < weak_quorum {
            return None;
        }
        let mut candidates: Vec<_> = self.acknowledgements.iter().collect();
        candidates.sort_by_key(|(_, shared)| std::cmp::Reverse(shared.get_rank()));
        let valid: Vec<_> = (candidates.into_iter())
            .filter(|(_, shared)| shared.verify(committee))
            .map(|(_, shared)| &shared.signed)
            .take(weak_quorum)
            .collect();
        (valid.len() == weak_quorum).then_some(valid)
    }
}

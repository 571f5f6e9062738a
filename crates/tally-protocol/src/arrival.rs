//! The proof that a submission reached the committee in time, which no backlog delays (protocol.md,
//! section 10.6).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::deserialize_bounded;
use crate::hash_many::hash_many;
use crate::merkle::{MerkleTree, compute_root};
use crate::{Committee, Digest, ItemKind, NodeId, NodeSet, RoundId, Signature, Statement};

/// "`origin` announced these submissions to me before my expiry."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArrivalRoot {
    /// The round.
    pub round: RoundId,
    /// What the submissions' items are.
    pub kind: ItemKind,
    /// The node that has published the submissions.
    pub origin: NodeId,
    /// For how long after the expiry nodes admit them with a certificate.
    pub readmission_period_ms: u64,
    /// The number of submissions.
    pub leaf_count: u32,
    /// The root of [`Arrival::build_tree`].
    pub root: Digest,
}

impl Statement for ArrivalRoot {
    const DOMAIN: &'static str = "tally v5 arrival root";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

impl ArrivalRoot {
    /// The largest `leaf_count` that a node signs.
    pub const MAX_LEAF_COUNT: usize = 4096;
    /// A signer's drain awaits a submission that was first uploaded at most this long before the deadline.
    pub const MAX_AWAITED_AGE: Duration = Duration::from_secs(30);
}

/// One announced submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    /// The digest of the batch in which the origin has published it.
    pub batch: Digest,
    /// The submission's id.
    pub submission: Digest,
}

impl Arrival {
    const LEAF_DOMAIN: &str = "tally v5 arrival";

    /// Builds the Merkle tree of `arrivals`. A path in it shows no other submission's id.
    pub fn build_tree(arrivals: &[Self]) -> MerkleTree {
        MerkleTree::new(hash_many(Self::LEAF_DOMAIN, arrivals))
    }
}

/// Nodes' signatures on an [`ArrivalRoot`], and the path from one submission to it. It is no receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArrivalCertificate {
    /// The submission.
    pub arrival: Arrival,
    /// Its index among the leaves.
    pub index: u32,
    /// The Merkle path.
    #[borsh(
        deserialize_with = "deserialize_bounded::<{ ArrivalRoot::MAX_LEAF_COUNT.ilog2() as usize }, _>"
    )]
    pub path: Vec<Digest>,
    /// What is signed.
    pub statement: ArrivalRoot,
    /// With a weak quorum, any node admits the submission after the deadline. With a quorum, the set
    /// also stays open for that.
    #[borsh(deserialize_with = "deserialize_bounded::<{ NodeSet::CAPACITY }, _>")]
    pub signatures: Vec<(NodeId, Signature)>,
}

impl ArrivalCertificate {
    /// Returns whether it names `submission`, with items of `kind` for `round`.
    pub fn is_about(&self, round: RoundId, kind: ItemKind, submission: &Digest) -> bool {
        (self.statement.round, self.statement.kind) == (round, kind)
            && self.arrival.submission == *submission
    }

    /// Returns whether the path is valid, and a weak quorum or more has signed. Every signature must be
    /// valid and of another node, so an invalid certificate costs one failed check.
    pub fn verify(&self, committee: &Committee) -> bool {
        let committee = self.statement.select_committee(committee);
        let leaf = crate::encoding::hash(Arrival::LEAF_DOMAIN, &self.arrival);
        let root = compute_root(leaf, self.index, self.statement.leaf_count, &self.path);
        let (digest, mut signers) = (self.statement.get_digest(committee), NodeSet::default());
        root == Some(self.statement.root)
            && self.signatures.len() >= committee.weak_quorum()
            && self.signatures.iter().all(|(node, signature)| {
                committee.verify(*node, &digest, signature).is_ok() && signers.insert(*node)
            })
    }

    /// Returns whether it has the signatures of a quorum, which [`Self::verify`] checks.
    pub fn has_quorum(&self, committee: &Committee) -> bool {
        self.signatures.len() >= self.statement.select_committee(committee).threshold()
    }

    /// Returns the certificate with only the signatures that an admission needs.
    #[must_use]
    pub fn to_weak(&self, committee: &Committee) -> Self {
        let mut certificate = self.clone();
        let committee = self.statement.select_committee(committee);
        certificate.signatures.truncate(committee.weak_quorum());
        certificate
    }
}

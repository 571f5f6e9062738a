//! One block's outcomes as they are passed between nodes, and their Merkle tree.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::merkle::MerkleTree;
use tally_protocol::{Certificate, Committee, Digest, Outcome, OutcomeRoot, RoundId};

/// Every outcome of one block, and the quorum's signatures on them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedOutcomes {
    /// The certified root.
    pub certificate: Certificate<OutcomeRoot>,
    /// Its leaves.
    pub outcomes: Vec<Outcome>,
}

impl CertifiedOutcomes {
    /// The largest number of blocks in one message.
    pub const MAX_BLOCKS: usize = 256;

    /// Returns whether `committee` certified exactly these outcomes for a block of `round`.
    pub fn is_valid(&self, committee: &Committee, round: RoundId) -> bool {
        let statement = &self.certificate.statement;
        statement.round == round
            && statement.leaf_count as usize == self.outcomes.len()
            && self.certificate.verify(committee).is_ok()
            && statement.root == get_tree_root(&build_tree(&self.outcomes))
    }
}

pub(crate) fn build_tree(outcomes: &[Outcome]) -> MerkleTree {
    MerkleTree::new(outcomes.iter().map(Outcome::get_leaf).collect())
}

/// A block of repeated items has no outcome. Its root is zero, and is certified like any other, so
/// that an importer can tell it from a gap.
pub(crate) fn get_tree_root(tree: &MerkleTree) -> Digest {
    tree.root().unwrap_or(Digest([0; 32]))
}

//! One block's outcomes as they are passed between nodes, and their Merkle tree.

use std::ops::Range;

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
        self.verify_tree(committee, round).is_some()
    }

    /// Returns the tree of these outcomes if they are [valid](Self::is_valid).
    pub(crate) fn verify_tree(&self, committee: &Committee, round: RoundId) -> Option<OutcomeTree> {
        let statement = &self.certificate.statement;
        let is_certified = statement.round == round
            && statement.leaf_count as usize == self.outcomes.len()
            && self.certificate.verify(committee).is_ok();
        (is_certified.then(|| OutcomeTree::new(&self.outcomes)))
            .filter(|tree| tree.get_root() == statement.root)
    }
}

const GROUP_HEIGHT: usize = 4;
const GROUP_LENGTH: usize = 1 << GROUP_HEIGHT;

/// The upper levels of a block's Merkle tree, which take 4 bytes an outcome. A path then costs the
/// hashes of one group of [`GROUP_LENGTH`] outcomes, whatever the size of the block.
pub(crate) struct OutcomeTree(MerkleTree);

impl OutcomeTree {
    pub fn new(outcomes: &[Outcome]) -> Self {
        Self(MerkleTree::new(Outcome::hash_leaves(outcomes)).remove_lower_levels(GROUP_HEIGHT))
    }

    /// A block of repeated items has no outcome. Its root is zero, and is certified like any other, so
    /// that an importer can tell it from a gap.
    pub fn get_root(&self) -> Digest {
        self.0.root().unwrap_or(Digest([0; 32]))
    }
}

/// Completes the paths of [`OutcomeTree`]s. It keeps the last group, since a submission's outcomes are adjacent.
#[derive(Default)]
pub(crate) struct PathBuilder {
    last_group: Option<(Range<usize>, MerkleTree)>,
}

impl PathBuilder {
    /// Returns the path of the outcome at `index` of a list, in which `tree` covers the range `block`.
    /// `copy_range` must read the same list in every call.
    pub fn build_path(
        &mut self,
        tree: &OutcomeTree,
        block: Range<usize>,
        index: usize,
        copy_range: impl FnOnce(Range<usize>) -> Vec<Outcome>,
    ) -> Vec<Digest> {
        let leaf_index = index - block.start;
        self.last_group
            .take_if(|(range, _)| !range.contains(&index));
        let (range, group) = self.last_group.get_or_insert_with(|| {
            let start = index - leaf_index % GROUP_LENGTH;
            let range = start..block.end.min(start + GROUP_LENGTH);
            let leaves = Outcome::hash_leaves(&copy_range(range.clone()));
            (range, MerkleTree::new(leaves))
        });
        let mut path = group.get_path((index - range.start) as u32);
        path.extend(tree.0.get_path((leaf_index / GROUP_LENGTH) as u32));
        path
    }
}

/// Returns `count` different outcomes.
#[cfg(test)]
pub(crate) fn create_outcomes(count: usize) -> Vec<Outcome> {
    let create_outcome = |number| Outcome {
        id: tally_protocol::ItemId(tally_protocol::encoding::hash("test", &number).0),
        carrier: tally_protocol::CarrierIndex(number),
        lane: tally_protocol::LaneIndex(0),
        refusal: (number % 7 == 0).then_some(tally_protocol::Reason::Duplicate),
    };
    (0..count as u32).map(create_outcome).collect()
}

#[cfg(test)]
mod tests {
    use tally_protocol::merkle::compute_root;

    use super::*;

    #[test]
    fn every_path_leads_to_the_root_in_blocks_of_any_length() {
        let lengths = (1..=70).chain([255, 256, 257, 1000]);
        let outcomes = create_outcomes(lengths.clone().sum());
        let (mut builder, mut start) = (PathBuilder::default(), 0);
        for length in lengths {
            let block = start..start + length;
            let tree = OutcomeTree::new(&outcomes[block.clone()]);
            for index in block.clone().chain(block.clone().rev()) {
                let copy_range = |range: Range<usize>| outcomes[range].to_vec();
                let path = builder.build_path(&tree, block.clone(), index, copy_range);
                let (leaf, leaf_index) = (outcomes[index].get_leaf(), (index - start) as u32);
                let root = compute_root(leaf, leaf_index, length as u32, &path);
                assert_eq!(root, Some(tree.get_root()), "leaf {leaf_index} of {length}");
            }
            start = block.end;
        }
        assert_eq!(OutcomeTree::new(&[]).get_root(), Digest([0; 32]));
    }
}

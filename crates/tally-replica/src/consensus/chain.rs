//! The committed blocks of a round, and the order of leaders that follows from them
//! (replication.md, section 3, rule 3).

use std::collections::{BTreeMap, VecDeque};

use tally_protocol::{Certificate, Committee, Digest, NodeId, NodeSet, RoundId};

use super::{Block, Commit, Vote, VoteKind};
use crate::context::Context;

pub(super) struct Chain {
    round: RoundId,
    blocks: Vec<Block>,
    last_id: Digest,
    /// The certificate of the last block, and of at least one in any `Commit::MAX_BLOCKS`.
    certificates: BTreeMap<u64, Certificate<Vote>>,
    /// The latest `unresponsive` sets of the last 7 distinct authors, newest first.
    recent_authors: VecDeque<(NodeId, NodeSet)>,
}

/// Returns whether `certificate` commits a block of `round`.
pub(super) fn is_valid_commit(
    committee: &Committee,
    round: RoundId,
    certificate: &Certificate<Vote>,
) -> bool {
    let vote = &certificate.statement;
    vote.round == round
        && vote.kind == VoteKind::Precommit
        && vote.block.is_some()
        && certificate.verify(committee).is_ok()
}

impl Chain {
    pub fn new(context: &Context) -> Self {
        Self {
            round: context.round,
            blocks: Vec::new(),
            last_id: match context.committee().id() == context.round_committee.id() {
                true => Block::get_first_parent(context.round),
                false => Block::get_first_shard_parent(context.committee()),
            },
            certificates: BTreeMap::new(),
            recent_authors: VecDeque::new(),
        }
    }

    /// The number of committed blocks.
    pub fn height(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn last_id(&self) -> Digest {
        self.last_id
    }

    pub fn last_certificate(&self) -> Option<&Certificate<Vote>> {
        self.certificates.values().next_back()
    }

    /// Drops the blocks of `commit` that are already here, and returns the rest if they continue
    /// this chain up to the block that the certificate names. Signatures are not checked.
    pub fn trim_commit(&self, mut commit: Commit) -> Option<Commit> {
        commit.blocks.retain(|block| block.height > self.height());
        let (mut height, mut parent) = (self.height(), self.last_id);
        for block in &commit.blocks {
            height += 1;
            if block.height != height || block.parent != parent {
                return None;
            }
            parent = block.get_id();
        }
        let vote = &commit.certificate.statement;
        let is_certified =
            (vote.round, vote.height, vote.block) == (self.round, height, Some(parent));
        (is_certified && (1..=Commit::MAX_BLOCKS).contains(&commit.blocks.len())).then_some(commit)
    }

    /// Appends a commit that [`Self::trim_commit`] returned.
    pub fn append(&mut self, committee: &Committee, commit: Commit) {
        for block in commit.blocks {
            self.recent_authors
                .retain(|(author, _)| *author != block.author);
            self.recent_authors
                .push_front((block.author, block.unresponsive));
            self.recent_authors.truncate(committee.weak_quorum());
            self.blocks.push(block);
        }
        let anchor = self.certificates.keys().nth_back(1).copied().unwrap_or(0);
        if self.height() - anchor <= Commit::MAX_BLOCKS as u64 {
            self.certificates.pop_last();
        }
        self.last_id = commit.certificate.statement.block.unwrap_or(self.last_id);
        self.certificates.insert(self.height(), commit.certificate);
    }

    /// Returns the blocks after `height`, up to the next one that has a certificate.
    pub fn get_commit_after(&self, height: u64) -> Option<Commit> {
        let (end, certificate) = self.certificates.range(height.checked_add(1)?..).next()?;
        let blocks = self.blocks[height as usize..*end as usize].to_vec();
        Some(Commit {
            blocks,
            certificate: certificate.clone(),
        })
    }

    /// Returns the leader of each view of the next height, cyclically.
    ///
    /// The order goes round the committee from the last author. A node moves to the end if each of
    /// the last 7 distinct authors found it unresponsive. One of those is honest, so malicious
    /// leaders cannot always choose one another.
    pub fn get_leaders(&self, committee: &Committee) -> Vec<NodeId> {
        let last_author = self
            .recent_authors
            .front()
            .map_or(NodeId(0), |(author, _)| *author);
        let skipped = if self.recent_authors.len() == committee.weak_quorum() {
            let sets = self
                .recent_authors
                .iter()
                .map(|(_, unresponsive)| *unresponsive);
            sets.fold(committee.nodes(), NodeSet::intersection)
        } else {
            NodeSet::default()
        };
        let mut leaders: Vec<_> = committee.nodes().iter().collect();
        leaders.sort_by_key(|node| (skipped.contains(*node), *node <= last_author));
        leaders
    }
}

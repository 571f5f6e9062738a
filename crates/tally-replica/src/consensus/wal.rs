//! The write-ahead log of consensus: every input that shaped this node's votes, and the votes
//! (replication.md, section 3, rule 4).
//!
//! Replaying a height's records restores the node's view and lock. Records are buffered, and written
//! only before one of the node's own signatures leaves.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Digest, NodeId, NodeSet, Signed};

use super::{BlockProposal, Commit, ConsensusMessage, Vote, VoteKind};
use crate::Write;
use crate::context::{Context, WriteTicket};

const ROTATION_SIZE: usize = 1 << 20;
/// The least that a frame counts towards [`ROTATION_SIZE`], since the host pads each sync to 4 KiB.
const MIN_FRAME_SIZE: usize = 512;

/// A step of a view that ends by timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Step {
    Propose,
    Prevote,
    Precommit,
}

/// An input to the consensus core. A message is authentic, and a proposal's batches are available.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    Message(ConsensusMessage),
    Timeout { height: u64, view: u32, step: Step },
}

impl Record {
    fn height(&self) -> u64 {
        match self {
            Self::Message(message) => message.height(),
            Self::Timeout { height, .. } => *height,
        }
    }
}

/// One write. It repeats the commits that the data directory has not synced yet, so that a node
/// that votes at a height never forgets the blocks before it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Frame {
    commits: Vec<Commit>,
    records: Vec<Record>,
}

#[derive(Default)]
pub(super) struct Wal {
    /// The records of the heights that are not committed.
    records: BTreeMap<u64, Vec<Record>>,
    /// The votes in `records`, by height and view.
    votes: BTreeMap<(u64, u32), Vec<Signed<Vote>>>,
    unwritten_records: Vec<Record>,
    unwritten_commits: Vec<(WriteTicket, Commit)>,
    has_unwritten_signature: bool,
    /// The last write of a frame.
    frame_ticket: WriteTicket,
    file_size: usize,
    /// The last commit that the previous file may repeat.
    rotation_ticket: WriteTicket,
    /// The nodes that voted for two blocks in one step. A nil vote conflicts with none, since a node
    /// that lost its WAL casts one where it may have voted before.
    pub double_voters: NodeSet,
}

impl Wal {
    /// Loads stored frames, and returns the commits in them.
    pub fn load(frames: &[Bytes]) -> (Self, Vec<Commit>) {
        let mut log = Self {
            file_size: frames
                .iter()
                .map(|frame| frame.len().max(MIN_FRAME_SIZE))
                .sum(),
            ..Self::default()
        };
        let mut commits = Vec::new();
        for frame in frames
            .iter()
            .filter_map(|bytes| decode_versioned::<Frame>(bytes).ok())
        {
            commits.extend(frame.commits);
            frame
                .records
                .iter()
                .for_each(|record| _ = log.index_record(record));
        }
        (log, commits)
    }

    /// Adds `record` to the in-memory state, and returns whether it is new.
    fn index_record(&mut self, record: &Record) -> bool {
        let records = self.records.entry(record.height()).or_default();
        if records.contains(record) {
            return false;
        }
        records.push(record.clone());
        let mut add_vote = |vote: Signed<Vote>| {
            let Vote {
                height,
                view,
                kind,
                block,
                ..
            } = vote.statement;
            let votes = self.votes.entry((height, view)).or_default();
            let conflicting = votes.iter().find(|other| {
                (other.signer, other.statement.kind) == (vote.signer, kind)
                    && block
                        .zip(other.statement.block)
                        .is_some_and(|(new, old)| new != old)
            });
            if let Some(first) = conflicting
                && self.double_voters.insert(vote.signer)
            {
                let evidence = tally_protocol::api::encode_base64(&(first, &vote));
                tracing::warn!(node = %vote.signer, height, view, evidence, "a node voted for two blocks");
            }
            votes.push(vote);
        };
        match record {
            Record::Message(ConsensusMessage::Vote(vote)) => add_vote(vote.clone()),
            Record::Message(ConsensusMessage::Polka(polka)) => {
                for &(signer, signature) in &polka.signatures {
                    add_vote(Signed {
                        statement: polka.statement,
                        signer,
                        signature,
                    });
                }
            }
            _ => {}
        }
        true
    }

    pub fn append(&mut self, record: Record) {
        if self.index_record(&record) {
            self.unwritten_records.push(record);
        }
    }

    /// Appends a message that this node has just signed.
    pub fn append_own(&mut self, message: ConsensusMessage) {
        self.append(Record::Message(message));
        self.has_unwritten_signature = true;
    }

    /// Writes the buffered records if this node has signed one of them.
    pub fn flush(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.has_unwritten_signature) {
            return;
        }
        let commits = self
            .unwritten_commits
            .drain(..)
            .filter(|(ticket, _)| !context.is_synced(*ticket));
        let commits = commits.map(|(_, commit)| commit).collect();
        let bytes = encode_versioned(&Frame {
            commits,
            records: std::mem::take(&mut self.unwritten_records),
        });
        self.file_size += bytes.len().max(MIN_FRAME_SIZE);
        self.frame_ticket = context.write(Write::Votes(bytes.into()));
    }

    /// Flushes the records, and returns whether everything that this node has signed is durable.
    pub fn poll_sync(&mut self, context: &mut Context) -> bool {
        self.flush(context);
        context.is_synced(self.frame_ticket)
    }

    /// Notes a commit that `ticket` writes to the data directory.
    pub fn handle_commit(&mut self, context: &mut Context, ticket: WriteTicket, commit: &Commit) {
        self.flush(context);
        self.forget_committed(commit.certificate.statement.height);
        self.unwritten_commits
            .retain(|(ticket, _)| !context.is_synced(*ticket));
        self.unwritten_commits.push((ticket, commit.clone()));
        if self.file_size >= ROTATION_SIZE
            && self.records.is_empty()
            && context.is_synced(self.rotation_ticket)
        {
            context.write(Write::RotateVotes);
            (self.file_size, self.rotation_ticket) = (0, ticket);
        }
    }

    /// Returns the height up to which this node may have cast votes that the loaded frames no longer
    /// hold. It is at most two below the latest vote, so a quorum has stored every block up to it.
    pub fn get_forgotten_height(&self) -> u64 {
        let mut heights = self.records.keys();
        let first = heights.next().copied().unwrap_or(0);
        let last = heights.next_back().copied().unwrap_or(first);
        first.saturating_sub(1).min(last.saturating_sub(2))
    }

    pub fn forget_committed(&mut self, height: u64) {
        self.records = self.records.split_off(&(height + 1));
        self.votes = self.votes.split_off(&(height + 1, 0));
        self.unwritten_records
            .retain(|record| record.height() > height);
    }

    pub fn get_records(&self, height: u64) -> &[Record] {
        self.records.get(&height).map_or(&[], Vec::as_slice)
    }

    pub fn get_votes(
        &self,
        height: u64,
        view: u32,
        kind: VoteKind,
    ) -> impl Iterator<Item = &Signed<Vote>> + Clone {
        self.votes
            .get(&(height, view))
            .into_iter()
            .flatten()
            .filter(move |vote| vote.statement.kind == kind)
    }

    /// Returns the nodes that have voted for `block` in any view of `height`.
    pub fn get_supporters(&self, height: u64, block: Digest) -> NodeSet {
        let votes = self
            .votes
            .range((height, 0)..=(height, u32::MAX))
            .flat_map(|(_, votes)| votes);
        get_signers(votes.filter(|vote| vote.statement.block == Some(block)))
    }

    pub fn find_proposal(&self, height: u64, view: u32) -> Option<&Signed<BlockProposal>> {
        self.get_records(height)
            .iter()
            .find_map(|record| match record {
                Record::Message(ConsensusMessage::Proposal(proposal))
                    if proposal.statement.view == view =>
                {
                    Some(proposal)
                }
                _ => None,
            })
    }

    /// Returns one vote per signer of the latest view in which `count` nodes have voted: of the
    /// latest height, and then of each earlier one that went beyond view 0. There are earlier ones
    /// if this node has lost blocks that it had committed.
    pub fn find_latest_views(&self, count: usize) -> Vec<Vec<Signed<Vote>>> {
        let mut views = Vec::new();
        for &height in self.records.keys().rev() {
            let mut entries = self.votes.range((height, 0)..=(height, u32::MAX));
            let has_changed_view = entries.clone().any(|((_, view), _)| *view > 0);
            if (views.is_empty() || has_changed_view)
                && let Some((_, votes)) =
                    entries.rfind(|(_, votes)| get_signers(votes.iter()).len() >= count)
            {
                let mut signers = NodeSet::default();
                let distinct = votes.iter().filter(|vote| signers.insert(vote.signer));
                views.push(distinct.cloned().collect());
            }
        }
        views
    }

    /// Returns the votes of `node`, latest first.
    pub fn get_votes_of(&self, node: NodeId) -> impl Iterator<Item = &Signed<Vote>> {
        self.votes
            .values()
            .rev()
            .flatten()
            .filter(move |vote| vote.signer == node)
    }
}

pub(super) fn get_signers<'a>(votes: impl Iterator<Item = &'a Signed<Vote>>) -> NodeSet {
    votes.map(|vote| vote.signer).collect()
}

/// Returns the height and view of `votes` if they are valid votes of distinct nodes in one view.
pub(super) fn verify_view(context: &Context, votes: &[Signed<Vote>]) -> Option<(u64, u32)> {
    let Vote { height, view, .. } = votes.first()?.statement;
    let is_valid = |vote: &Signed<Vote>| {
        let statement = &vote.statement;
        (statement.round, statement.height, statement.view) == (context.round, height, view)
            && vote.verify(context.committee()).is_ok()
    };
    (get_signers(votes.iter()).len() == votes.len() && votes.iter().all(is_valid))
        .then_some((height, view))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_before_the_first_frame_are_forgotten_except_the_last_two() {
        for (heights, expected) in [
            (&[][..], 0),
            (&[1, 900], 0),
            (&[700, 900], 699),
            (&[900], 898),
        ] {
            let create_frame = |&height| {
                let records = vec![Record::Timeout {
                    height,
                    view: 0,
                    step: Step::Propose,
                }];
                encode_versioned(&Frame {
                    commits: Vec::new(),
                    records,
                })
                .into()
            };
            let frames: Vec<_> = heights.iter().map(create_frame).collect();
            assert_eq!(Wal::load(&frames).0.get_forgotten_height(), expected);
        }
    }
}

//! The summary of what one process's directories hold of one round. It contains no secret.

mod disk;
mod filter;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, BufRead};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    Certificate, Committee, Digest, ItemKind, Manifest, Motion, NodeId, NodeSet, Record,
    RecordBody, ResultSummary, RoundId, ShardIndex, Signature, Signed, Statement, Timestamp,
    VerifiedRound,
};
use tally_replica::{ArchivePlan, Block, Commit, ConsensusMessage, Vote, VoteKind};

pub(crate) use self::filter::BidFilter;
use crate::file::{Magic, read_file, write_file};
use crate::shares::ShareSummary;

const MAGIC: Magic = *b"TALLYIN\x01";

/// The first bytes of a block's id or a batch's digest.
pub(crate) type ShortId = [u8; 8];

fn shorten_id(id: Digest) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}

/// The height, view and step of a vote.
pub(crate) type VoteSlot = (u64, u32, VoteKind);

/// What a record that matters to the promises says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordContent {
    /// A seal of the bids for this deadline.
    Seal(Timestamp),
    Shares(ShareSummary),
    Result(ResultSummary),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredRecord {
    pub id: ShortId,
    pub signer: NodeId,
    pub content: RecordContent,
    /// The first block on this disk that orders it.
    pub height: Option<u64>,
}

/// One write to a vote log.
#[derive(BorshDeserialize)]
struct VoteFrame {
    commits: Vec<Commit>,
    inputs: Vec<ConsensusInput>,
}

#[derive(BorshDeserialize)]
enum ConsensusInput {
    Message(Box<ConsensusMessage>),
    Timeout { _height: u64, _view: u32, _step: u8 },
}

/// The transport secret, the dealers and key share, the released set, the erasure flag and the attempt.
type Secrets = (
    Option<[u8; 32]>,
    Option<(NodeSet, Vec<u8>)>,
    Option<Digest>,
    bool,
    Attempt,
);

/// The attempt of key generation. Erased secrets, and those of version 1, end before it.
struct Attempt;

impl BorshDeserialize for Attempt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match io::copy(reader, &mut io::sink())? {
            0 | 4 => Ok(Self),
            size => Err(io::Error::other(format!(
                "the attempt has {size} bytes; expected 0 or 4"
            ))),
        }
    }
}

/// What one process stores of one round.
#[derive(Clone, Debug)]
pub struct Inventory {
    /// It is not empty.
    pub(crate) logs: Vec<LogInventory>,
}

/// What one node stores of one log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogInventory {
    /// The id of the log's committee, which tells a round's logs apart.
    pub(crate) committee: Digest,
    pub(crate) round: RoundId,
    pub(crate) node: NodeId,
    /// The bids in intact batches.
    pub(crate) bids: BidFilter,
    /// The records with a valid signature, in the order first stored.
    pub(crate) records: Vec<StoredRecord>,
    /// The height, parent and id of each committed block.
    pub(crate) blocks: Vec<(u64, ShortId, ShortId)>,
    /// The heights of the commits that lack `threshold` valid precommits for their block.
    pub(crate) uncertified_heights: Vec<u64>,
    /// The signers of each non-nil vote, in the commit log or the vote logs.
    pub(crate) votes: BTreeMap<(VoteSlot, ShortId), NodeSet>,
    /// The result in the archive plan, which is stored at the end of the claim period.
    pub(crate) result: Option<ResultSummary>,
    /// Whether a file of the round holds a key share or a transport secret.
    pub(crate) has_secrets: bool,
}

/// Returns the nodes whose signature on `statement` is valid. The checks count them by themselves,
/// so that they do not depend on the quorum that [`Certificate::verify`] demands.
pub(crate) fn get_valid_signers(
    committee: &Committee,
    statement: &impl Statement,
    signatures: &[(NodeId, Signature)],
) -> NodeSet {
    let digest = statement.get_digest(committee);
    let signatures = signatures.iter();
    let valid =
        signatures.filter(|(node, signature)| committee.verify(*node, &digest, signature).is_ok());
    valid.map(|(node, _)| *node).collect()
}

impl Inventory {
    /// Reads the directories of one process of `node`, with those of its shards, without changing them. The node should not be running.
    pub fn take(
        committee: &Committee,
        round: RoundId,
        node: NodeId,
        key_directory: &Path,
        data_directory: &Path,
    ) -> Result<Self> {
        ensure!(
            committee.nodes().contains(node),
            "the committee has no node {node}"
        );
        for directory in [key_directory, data_directory] {
            ensure!(
                directory.is_dir(),
                "{} is not a directory",
                directory.display()
            );
        }
        let list_directories = |prefix: &str| {
            [key_directory, data_directory].map(|d| d.join(format!("{prefix}round-{round}")))
        };
        let mut logs = Vec::new();
        for shard in (0..Manifest::MAX_SHARDS).map(ShardIndex) {
            let directories = list_directories(&format!("shard-{shard}/"));
            let plans =
                disk::read_leading_values::<ArchivePlan>(&directories[1].join("archive-plan"), 1)?;
            if let Some(certified) = plans.into_iter().find_map(|plan| plan.round) {
                let verified = VerifiedRound::new(committee, certified)?;
                ensure!(
                    verified.list_shards().any(|other| other == shard),
                    "{} has a round without shard {shard}",
                    directories[1].display()
                );
                logs.push(LogInventory::take(
                    verified.get_shard_committee(shard),
                    round,
                    node,
                    directories,
                )?);
            }
        }
        // A firm's further machines have no control log.
        let directories = list_directories("");
        if logs.is_empty() || directories.iter().any(|directory| directory.exists()) {
            logs.insert(0, LogInventory::take(committee, round, node, directories)?);
        }
        Ok(Self { logs })
    }

    /// The node.
    pub fn node(&self) -> NodeId {
        self.logs[0].node
    }

    /// Writes the inventory to `path`.
    pub fn write(&self, path: &Path) -> Result<()> {
        write_file(path, MAGIC, |output| {
            self.logs.iter().try_for_each(|log| log.serialize(output))
        })
    }

    /// Reads the inventory at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        read_file(path, MAGIC, |input| {
            let mut logs = Vec::new();
            while logs.is_empty() || !input.fill_buf()?.is_empty() {
                logs.push(LogInventory::deserialize_reader(input)?);
            }
            Ok(Self { logs })
        })
    }
}

impl LogInventory {
    /// Whether it has no batch and no block.
    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty() && self.blocks.is_empty() && !self.has_secrets
    }

    fn take(
        committee: &Committee,
        round: RoundId,
        node: NodeId,
        [keys, data]: [PathBuf; 2],
    ) -> Result<Self> {
        let (mut bids, mut records, mut batch_ids) = (HashSet::new(), Vec::new(), HashSet::new());
        for path in disk::list_files(&data, "batches")? {
            for batch in disk::read_batches(&path)? {
                if batch.id().kind == Some(ItemKind::Bid) {
                    bids.extend(batch.items().map(|(id, _)| id));
                } else if let Some(record) = batch.record()
                    && batch_ids.insert(batch.id())
                    && record.verify(committee).is_ok()
                {
                    records.push((batch.id().digest, Signed::clone(record)));
                }
            }
        }
        let plans = disk::read_leading_values::<ArchivePlan>(&data.join("archive-plan"), 1)?;
        let mut inventory = Self {
            committee: *committee.id(),
            round,
            node,
            bids: BidFilter::new(node, bids.iter()),
            records: Vec::new(),
            blocks: Vec::new(),
            uncertified_heights: Vec::new(),
            votes: BTreeMap::new(),
            result: plans
                .iter()
                .find_map(|plan| Some(plan.result.as_ref()?.certificate.statement)),
            has_secrets: false,
        };
        for path in disk::list_files(&keys, "secrets")? {
            let secrets = disk::read_values::<Secrets>(&path)?;
            inventory.has_secrets |= secrets.iter().any(|s| s.0.is_some() || s.1.is_some());
        }

        let mut commits = disk::read_values::<Commit>(&data.join("commits"))?;
        for path in disk::list_files(&keys, "votes")? {
            for frame in disk::read_values::<VoteFrame>(&path)? {
                commits.extend(frame.commits);
                frame
                    .inputs
                    .iter()
                    .for_each(|input| inventory.add_input(committee, input));
            }
        }
        let heights = inventory.add_commits(committee, &commits);
        inventory.add_records(&records, &heights);
        Ok(inventory)
    }

    fn add_votes(
        &mut self,
        committee: &Committee,
        vote: &Vote,
        signatures: &[(NodeId, Signature)],
    ) {
        if let Some(block) = vote.block {
            let key = ((vote.height, vote.view, vote.kind), shorten_id(block));
            let signers = self.votes.entry(key).or_default();
            *signers = signers.union(get_valid_signers(committee, vote, signatures));
        }
    }

    fn add_input(&mut self, committee: &Committee, input: &ConsensusInput) {
        let ConsensusInput::Message(message) = input else {
            return;
        };
        let votes = match &**message {
            ConsensusMessage::Proposal(_) => return,
            ConsensusMessage::Polka(polka) => {
                return self.add_votes(committee, &polka.statement, &polka.signatures);
            }
            ConsensusMessage::Vote(vote) => std::slice::from_ref(vote),
            ConsensusMessage::ViewChange { votes, .. } => votes,
        };
        for vote in votes {
            self.add_votes(committee, &vote.statement, &[(vote.signer, vote.signature)]);
        }
    }

    /// Returns the first height of each ordered record.
    fn add_commits(&mut self, committee: &Committee, commits: &[Commit]) -> HashMap<Digest, u64> {
        let mut heights = HashMap::new();
        for Commit {
            blocks,
            certificate:
                Certificate {
                    statement: vote,
                    signatures,
                },
        } in commits
        {
            self.add_votes(committee, vote, signatures);
            if get_valid_signers(committee, vote, signatures).len() < committee.threshold()
                || (vote.round, vote.kind) != (self.round, VoteKind::Precommit)
                || vote.block != blocks.last().map(Block::get_id)
            {
                self.uncertified_heights.push(vote.height);
            }
            for block in blocks {
                self.blocks.push((
                    block.height,
                    shorten_id(block.parent),
                    shorten_id(block.get_id()),
                ));
                for id in block.batches.iter().filter(|id| id.kind.is_none()) {
                    let height = heights.entry(id.digest).or_insert(block.height);
                    *height = block.height.min(*height);
                }
            }
        }
        self.blocks.sort_unstable();
        self.blocks.dedup();
        heights
    }

    fn add_records(
        &mut self,
        records: &[(Digest, Signed<Record>)],
        heights: &HashMap<Digest, u64>,
    ) {
        let manifest = records
            .iter()
            .rev()
            .find_map(|(_, record)| match &record.statement.body {
                RecordBody::Propose(signed) => match &signed.proposal.motion {
                    Motion::Open(manifest) => Some(manifest),
                    _ => None,
                },
                _ => None,
            });
        for (digest, record) in records {
            let content = match &record.statement.body {
                RecordBody::DatedSeal {
                    kind: ItemKind::Bid,
                    deadline,
                    ..
                } => RecordContent::Seal(*deadline),
                RecordBody::EndorseResult { summary, .. } => RecordContent::Result(*summary),
                RecordBody::Shares { chunk, shares } => {
                    // A node that is still catching up can hold its peers' shares but no manifest.
                    let Some(manifest) = manifest else { continue };
                    RecordContent::Shares(ShareSummary::new(manifest, *chunk, shares))
                }
                _ => continue,
            };
            let (id, height) = (shorten_id(*digest), heights.get(digest).copied());
            self.records.push(StoredRecord {
                id,
                signer: record.signer,
                content,
                height,
            });
        }
    }
}

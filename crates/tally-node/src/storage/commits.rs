//! One round's commit log, and its index.
//!
//! A commit's signatures take ten times the bytes of its block. The index repeats the blocks with one
//! certificate for each [`Commit::MAX_BLOCKS`] of them, so that a start reads a tenth of the log.

use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_replica::Commit;

use super::files::open_or_create;
use super::index::{IndexWriter, read_prefix};
use super::log::Log;
use super::record::{Record, RecordCodec};

pub(super) const LOG_FILE_NAME: &str = "commits";
const INDEX_FILE_NAME: &str = "commit-index";
/// The files that retention deletes.
pub(super) const FILE_NAMES: [&str; 2] = [LOG_FILE_NAME, INDEX_FILE_NAME];

pub(super) struct CommitLog {
    pub(super) log: Log,
    index: IndexWriter,
    /// The payloads after the index's last entry.
    unindexed: Vec<Bytes>,
    /// The last record that this run has appended.
    last_record: Option<Record>,
}

impl CommitLog {
    /// Opens the log in `directory`, and returns encoded commits with all of its blocks.
    pub fn open(directory: &Path, codec: RecordCodec) -> Result<(Self, Vec<Bytes>)> {
        let [path, index_path] = FILE_NAMES.map(|name| directory.join(name));
        let prefix = read_prefix::<Vec<Vec<u8>>>(&index_path, codec, &open_or_create(&path)?)?;
        let (log, unindexed) = Log::open_tail(&path, codec, prefix.end)?;
        let indexed = prefix.summaries.into_iter().flatten().map(Bytes::from);
        let commits = indexed.chain(unindexed.iter().cloned()).collect();
        let log = Self {
            log,
            index: IndexWriter::open(&index_path, codec, prefix.end)?,
            unindexed,
            last_record: None,
        };
        Ok((log, commits))
    }

    /// Adds an encoded commit, which is durable after the next [`sync`](Self::sync).
    pub fn append(&mut self, bytes: Bytes) {
        self.last_record = Some(self.log.append(&bytes));
        self.unindexed.push(bytes);
    }

    pub fn sync(&mut self) -> Result<()> {
        self.log.sync()?;
        match self.last_record {
            Some(record) if self.unindexed.len() >= Commit::MAX_BLOCKS => {
                let merged = merge_commits(&std::mem::take(&mut self.unindexed));
                self.index.append(record, merged)
            }
            _ => Ok(()),
        }
    }
}

/// Joins each commit to the previous one if it continues it, up to [`Commit::MAX_BLOCKS`] blocks.
fn merge_commits(encodings: &[Bytes]) -> Vec<Vec<u8>> {
    let mut merged = Vec::<Commit>::new();
    let commits = encodings
        .iter()
        .map(|bytes| decode_versioned::<Commit>(bytes));
    for commit in commits.flatten() {
        match merged.last_mut() {
            Some(last)
                if last.certificate.statement.block
                    == commit.blocks.first().map(|block| block.parent)
                    && last.blocks.len() + commit.blocks.len() <= Commit::MAX_BLOCKS =>
            {
                last.blocks.extend(commit.blocks);
                last.certificate = commit.certificate;
            }
            _ => merged.push(commit),
        }
    }
    merged.iter().map(encode_versioned).collect()
}

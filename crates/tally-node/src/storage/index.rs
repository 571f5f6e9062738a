//! A cache beside a segment or the commit log, which spares a start from reading each of its records
//! (`docs/spec/storage.md`, "Outcomes and caches").
//!
//! An entry summarizes a span of records, and is written after they are synced. So an index can lag
//! behind its file, but is never ahead of it unless the file was damaged or restored from a copy.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{decode_versioned, encode_versioned};

use super::files::{PathContext, allow_missing};
use super::log::Log;
use super::record::{Record, RecordCodec};

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry<T> {
    /// The end of the previous entry's last record, or 0.
    start: u64,
    last_record: Record,
    summary: T,
}

/// The summaries of the records of a file up to offset `end`.
pub(super) struct Prefix<T> {
    pub summaries: Vec<T>,
    pub end: u64,
}

/// Reads the index at `path` of `file`. The prefix is empty if the index is missing, has a gap, or ends
/// with a record that `file` lacks.
pub(super) fn read_prefix<T: BorshDeserialize>(
    path: &Path,
    codec: RecordCodec,
    file: &File,
) -> Result<Prefix<T>> {
    let bytes = allow_missing(fs::read(path)).with_path("read", path)?;
    let (payloads, _) = codec.parse_records(&bytes.unwrap_or_default().into(), 0, path);
    let (mut summaries, mut last_record) = (Vec::new(), None::<Record>);
    let get_end = |record: Option<Record>| record.map_or(0, |record| record.end());
    for payload in &payloads {
        match decode_versioned::<Entry<T>>(payload) {
            Ok(entry) if entry.start == get_end(last_record) => {
                summaries.push(entry.summary);
                last_record = Some(entry.last_record);
            }
            _ => break,
        }
    }
    if let Some(record) = last_record
        && (summaries.len() < payloads.len()
            || !(codec.has_record(file, &record)).with_path("check", path)?)
    {
        tracing::warn!(path = %path.display(), "ignored an index that does not match its file");
        (summaries, last_record) = (Vec::new(), None);
    }
    Ok(Prefix {
        summaries,
        end: get_end(last_record),
    })
}

pub(super) struct IndexWriter {
    log: Log,
    end: u64,
}

impl IndexWriter {
    /// Continues the index at `path`, whose [`Prefix`] ends at `end`. With an `end` of 0 it starts anew.
    pub fn open(path: &Path, codec: RecordCodec, end: u64) -> Result<Self> {
        if end == 0 {
            allow_missing(fs::remove_file(path)).with_path("delete", path)?;
        }
        let (log, _) = Log::open_cache(path, codec)?;
        Ok(Self { log, end })
    }

    /// Adds the `summary` of the records after the previous entry up to `last_record`, which is synced.
    pub fn append(&mut self, last_record: Record, summary: impl BorshSerialize) -> Result<()> {
        self.log.append(&encode_versioned(&Entry {
            start: std::mem::replace(&mut self.end, last_record.end()),
            last_record,
            summary,
        }));
        self.log.flush()
    }
}

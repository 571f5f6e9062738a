//! A read-only reader of a node's files, written from `docs/spec/storage.md`.
//!
//! It shares no code with the node's reader, which repairs what it opens. It needs no identity key,
//! since it checks each payload against its digest and ignores the header's keyed checksum.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use bytes::Bytes;
use tally_protocol::encoding::decode_versioned;
use tally_replica::Batch;

const MARKER: [u8; 4] = *b"TLR\x01";

#[derive(BorshDeserialize)]
struct Header {
    marker: [u8; 4],
    length: u32,
    _synced_length: u64,
    _kind: u8,
    digest: [u8; 32],
    _checksum: [u8; 15],
}

/// Treats a missing file or directory as `T::default()`.
fn allow_missing<T: Default>(result: std::io::Result<T>, path: &Path) -> Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result.with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns the files `prefix-K` of `directory`, in the order of `K`.
pub(super) fn list_files(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut files: Vec<(u64, _)> = allow_missing(entries, directory)?
        .into_iter()
        .filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            Some((
                name.strip_prefix(prefix)?.strip_prefix('-')?.parse().ok()?,
                entry.path(),
            ))
        })
        .collect();
    files.sort();
    Ok(files.into_iter().map(|(_, path)| path).collect())
}

/// Returns the records of `path` for which `parse` accepts the digest and the payload.
fn read_records<T>(path: &Path, parse: impl Fn([u8; 32], Bytes) -> Option<T>) -> Result<Vec<T>> {
    let content = Bytes::from(allow_missing(fs::read(path), path)?);
    let parse_record = |mut input: &[u8]| {
        let header = Header::deserialize(&mut input)
            .ok()
            .filter(|header| header.marker == MARKER)?;
        let payload = input.split_off(..header.length as usize)?;
        Some((
            parse(header.digest, content.slice_ref(payload))?,
            content.len() - input.len(),
        ))
    };
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < content.len() {
        let input = &content[offset..];
        match input
            .starts_with(&MARKER)
            .then(|| parse_record(input))
            .flatten()
        {
            Some((record, end)) => {
                records.push(record);
                offset = end;
            }
            None => offset += 1,
        }
    }
    Ok(records)
}

/// Returns the intact batches of a segment, in the order stored.
pub(super) fn read_batches(path: &Path) -> Result<Vec<Batch>> {
    read_records(path, |digest, payload| {
        Batch::parse(payload)
            .ok()
            .filter(|batch| batch.id().digest.0 == digest)
    })
}

/// Returns the intact values of a log or a one-record file. An intact record of another type is an
/// error, since it means that this reader is out of date.
pub(super) fn read_values<T: BorshDeserialize>(path: &Path) -> Result<Vec<T>> {
    read_leading_values(path, usize::MAX)
}

/// Like [`read_values`], for the first `max_count` of them.
pub(super) fn read_leading_values<T: BorshDeserialize>(
    path: &Path,
    max_count: usize,
) -> Result<Vec<T>> {
    let payloads = read_records(path, |digest, payload| {
        (blake3::hash(&payload) == digest).then_some(payload)
    })?;
    let values = payloads
        .iter()
        .take(max_count)
        .map(|payload| decode_versioned(payload));
    values
        .collect::<Result<_, _>>()
        .with_context(|| format!("cannot decode {}", path.display()))
}

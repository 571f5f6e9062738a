//! The record format that all binary files share (`docs/spec/storage.md`, section 2).
//!
//! A header's checksum is keyed and covers its offset. A scan that searches for the next record
//! after damage therefore cannot be misled by a header that a carrier embedded in a bid. A header also has
//! the [`FileTag`] of its file, since a crash can expose a deleted file's blocks in another one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::SigningKey;

use super::files::{PathContext, allow_missing, replace_file, sync_and_evict};

/// The first bytes of a header. The last one is the format version.
const MARKER: [u8; 4] = *b"TLR\x01";
pub(super) const HEADER_SIZE: usize = 64;
/// The most that a power loss tears. Writes that follow a sync start at a multiple of it.
pub(super) const BLOCK_SIZE: usize = 4 << 10;
const CHECKSUM_OFFSET: usize = 49;
const SEARCH_WINDOW_SIZE: usize = 64 << 10;
/// The files of records that are not in a round's directory.
const TOP_LEVEL_PREFIXES: [&str; 4] = [
    super::CHECKPOINTS_FILE_NAME,
    super::LAST_ENDING_FILE_NAME,
    super::abandonment::FILE_PREFIX,
    super::slots::SHARD_KEY_PREFIX,
];

/// Returns the first start of a block at or after `offset`.
pub(super) fn align_offset(offset: u64) -> u64 {
    offset.next_multiple_of(BLOCK_SIZE as u64)
}

/// Logs the bytes from `offset` to `record`, unless they can be the padding of a block.
fn report_gap(path: &Path, offset: u64, record: &Record) {
    if ![offset, align_offset(offset)].contains(&record.offset) {
        let byte_count = record.offset - offset;
        tracing::warn!(path = %path.display(), offset, byte_count, "skipped damaged bytes");
    }
}

/// Identifies the file that a record was written to. Releases up to 0.3.0 wrote 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct FileTag(u32);

impl FileTag {
    pub const ABSENT: Self = Self(0);

    /// Hashes the part of `path` below the key or data directory, so that those can be moved.
    pub fn from_path(path: &Path) -> Self {
        let get_name = |path: Option<&Path>| {
            let name = path.and_then(Path::file_name).unwrap_or_default();
            name.to_string_lossy().into_owned()
        };
        let mut name = get_name(Some(path));
        if !TOP_LEVEL_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix))
        {
            name = format!("{}/{name}", get_name(path.parent()));
        }
        let mut bytes = [0; 4];
        (blake3::Hasher::new().update(name.as_bytes()).finalize_xof()).fill(&mut bytes);
        Self(u32::from_le_bytes(bytes).max(1))
    }
}

/// What precedes a record's payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    /// The length of the payload.
    pub length: u32,
    /// The length of the file's prefix that was durable when this record was written.
    pub synced_length: u32,
    pub file_tag: FileTag,
    /// 0 if `digest` is the BLAKE3 hash of the payload; otherwise the kind of a batch.
    pub kind: u8,
    /// What the payload is checked against.
    pub digest: [u8; 32],
}

impl Header {
    /// Returns the header of a record that is not a batch.
    pub fn for_payload(payload: &[u8], file_tag: FileTag) -> Self {
        let length = u32::try_from(payload.len()).expect("no record has 2^32 bytes");
        Self {
            length,
            synced_length: 0,
            file_tag,
            kind: 0,
            digest: blake3::hash(payload).into(),
        }
    }
}

/// A record whose header is intact and whose payload lies within the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub offset: u64,
    pub header: Header,
}

impl Record {
    pub fn end(&self) -> u64 {
        self.offset + HEADER_SIZE as u64 + u64::from(self.header.length)
    }

    /// Reads the payload of a record that is not a batch, or returns `None` if it is damaged.
    pub fn read_checked_payload(&self, file: &File) -> io::Result<Option<Vec<u8>>> {
        let mut payload = vec![0; self.header.length as usize];
        file.read_exact_at(&mut payload, self.offset + HEADER_SIZE as u64)?;
        Ok((blake3::hash(&payload) == self.header.digest).then_some(payload))
    }
}

/// Writes and checks headers with one node's checksum key.
#[derive(Clone, Copy)]
pub(super) struct RecordCodec {
    key: [u8; 32],
    /// Whether it reads the records of releases up to 0.3.0, which have no tag.
    allows_untagged: bool,
}

impl RecordCodec {
    pub fn new(identity: &SigningKey) -> Self {
        Self::from_key(blake3::derive_key(
            "tally v1 storage checksum",
            identity.as_seed(),
        ))
    }

    pub fn from_key(key: [u8; 32]) -> Self {
        Self {
            key,
            allows_untagged: true,
        }
    }

    /// Returns the codec of the current round, in which a record without a tag can be a deleted file's block.
    pub fn require_tags(self) -> Self {
        Self {
            allows_untagged: false,
            ..self
        }
    }

    pub fn encode_header(&self, header: &Header, offset: u64) -> [u8; HEADER_SIZE] {
        let mut bytes = [0; HEADER_SIZE];
        let (fields, checksum) = bytes.split_at_mut(CHECKSUM_OFFSET);
        (MARKER, header)
            .serialize(&mut &mut *fields)
            .expect("the fields have a fixed size");
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher
            .update(&offset.to_le_bytes())
            .update(fields)
            .finalize_xof()
            .fill(checksum);
        bytes
    }

    fn decode_header(&self, bytes: &[u8], offset: u64, file_tag: FileTag) -> Option<Record> {
        let header = Header::deserialize(&mut bytes.strip_prefix(&MARKER)?).ok()?;
        let is_own = header.file_tag == file_tag
            || header.file_tag == FileTag::ABSENT && self.allows_untagged;
        let is_intact = is_own && self.encode_header(&header, offset) == bytes;
        is_intact.then_some(Record { offset, header })
    }

    /// Returns the first intact header at or after `offset`.
    fn find_header(
        &self,
        file: &File,
        file_tag: FileTag,
        mut offset: u64,
        end: u64,
    ) -> io::Result<Option<Record>> {
        let mut window_size = HEADER_SIZE;
        while end.saturating_sub(offset) >= HEADER_SIZE as u64 {
            let mut window = vec![0; (end - offset).min(window_size as u64) as usize];
            file.read_exact_at(&mut window, offset)?;
            for candidate in window.windows(HEADER_SIZE) {
                if let Some(record) = self.decode_header(candidate, offset, file_tag) {
                    return Ok(Some(record));
                }
                offset += 1;
            }
            window_size = SEARCH_WINDOW_SIZE.min(2 * window_size + BLOCK_SIZE);
        }
        Ok(None)
    }

    /// Returns whether `file` has the header of `record`, and is long enough for its payload.
    pub fn has_record(&self, file: &File, record: &Record) -> io::Result<bool> {
        let header_end = record.offset + HEADER_SIZE as u64;
        Ok(record.end() <= file.metadata()?.len()
            && self.find_header(file, record.header.file_tag, record.offset, header_end)?
                == Some(*record))
    }

    /// Lists the records of `file` from `offset` on, skipping damage. It reads no payload of an intact
    /// header.
    pub fn scan_records(&self, file: &File, path: &Path, mut offset: u64) -> Result<Vec<Record>> {
        let end = file.metadata().with_path("read", path)?.len();
        let (mut records, file_tag) = (Vec::new(), FileTag::from_path(path));
        while let Some(record) = self
            .find_header(file, file_tag, offset, end)
            .with_path("read", path)?
        {
            report_gap(path, offset, &record);
            offset = record.end();
            records.extend((offset <= end).then_some(record));
        }
        Ok(records)
    }

    /// Returns the intact payloads in `bytes`, which start at `start` in the file at `path`, and the
    /// offset after the last one.
    pub fn parse_records(&self, bytes: &Bytes, start: u64, path: &Path) -> (Vec<Bytes>, u64) {
        let (mut payloads, mut position, mut end) = (Vec::new(), 0, start);
        let file_tag = FileTag::from_path(path);
        while let Some(candidate) = bytes.get(position..position + HEADER_SIZE) {
            let Some(record) = self.decode_header(candidate, start + position as u64, file_tag)
            else {
                position += 1;
                continue;
            };
            let range = position + HEADER_SIZE..(record.end() - start) as usize;
            position = range.end;
            if bytes
                .get(range.clone())
                .is_some_and(|payload| blake3::hash(payload) == record.header.digest)
            {
                report_gap(path, end, &record);
                payloads.push(bytes.slice(range));
                end = record.end();
            }
        }
        (payloads, end)
    }

    /// Reads the record at exactly `offset`. Returns `None` if it is missing or damaged.
    pub fn read_record_at(
        &self,
        file: &File,
        file_tag: FileTag,
        offset: u64,
    ) -> io::Result<Option<Vec<u8>>> {
        let read = || match self.find_header(file, file_tag, offset, offset + HEADER_SIZE as u64)? {
            Some(record) => record.read_checked_payload(file),
            None => Ok(None),
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            result => result,
        }
    }

    /// Durably replaces `path` with a file of one record.
    pub fn replace_single_record(&self, path: &Path, payload: &[u8]) -> Result<()> {
        self.replace_records(path, &[payload])
    }

    /// Durably replaces `path` with a file of one record for each of `payloads`.
    pub fn replace_records(&self, path: &Path, payloads: &[impl AsRef<[u8]>]) -> Result<()> {
        let (file_tag, mut offset) = (FileTag::from_path(path), 0);
        let headers = Vec::from_iter(payloads.iter().map(AsRef::as_ref).map(|payload| {
            let header = self.encode_header(&Header::for_payload(payload, file_tag), offset);
            offset += (HEADER_SIZE + payload.len()) as u64;
            header
        }));
        let records = headers.iter().zip(payloads);
        let parts = records.flat_map(|(header, payload)| [&header[..], payload.as_ref()]);
        replace_file(path, &Vec::from_iter(parts))
    }

    /// Syncs and reads a file of one record. Returns `None` if it is missing or damaged.
    pub fn read_single_record(&self, path: &Path) -> Result<Option<Vec<u8>>> {
        Ok(self.read_leading_records(path, 1)?.pop())
    }

    /// Syncs a file of [`Self::replace_records`], and reads up to `max_count` records that precede any damage.
    pub fn read_leading_records(&self, path: &Path, max_count: usize) -> Result<Vec<Vec<u8>>> {
        let Some(file) = allow_missing(File::open(path)).with_path("open", path)? else {
            return Ok(Vec::new());
        };
        sync_and_evict(&file, path)?;
        let (file_tag, end) = (
            FileTag::from_path(path),
            file.metadata().with_path("read", path)?.len(),
        );
        let (mut payloads, mut offset) = (Vec::new(), 0);
        while payloads.len() < max_count && (offset == 0 || offset < end) {
            let payload = self.read_record_at(&file, file_tag, offset);
            let Some(payload) = payload.with_path("read", path)? else {
                tracing::warn!(path = %path.display(), "ignored a damaged file");
                break;
            };
            offset += (HEADER_SIZE + payload.len()) as u64;
            payloads.push(payload);
        }
        Ok(payloads)
    }
}

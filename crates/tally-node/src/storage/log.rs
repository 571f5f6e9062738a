//! An append-only file of small records.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;

use super::files::{PathContext, open_or_create, sync_and_evict, sync_parent};
use super::record::{Header, Record, RecordCodec};

/// The file grows by this many zeros at a time. A sync that overwrites them changes no metadata, so
/// it needs no file system journal commit. See `journal/storage.md`.
const GROWTH_SIZE: u64 = 128 << 10;

pub(super) struct Log {
    pub(super) file: File,
    path: PathBuf,
    codec: RecordCodec,
    /// The end of the last written record.
    length: u64,
    file_size: u64,
    /// Records that the next sync writes.
    buffer: Vec<u8>,
    /// Whether bytes of an earlier run follow `length`.
    has_old_tail: bool,
    /// Whether the file has changed since its last sync.
    is_dirty: bool,
}

impl Log {
    /// Opens or creates the log, and returns its intact records, which are durable.
    pub fn open(path: &Path, codec: RecordCodec) -> Result<(Self, Vec<Bytes>)> {
        Self::open_tail(path, codec, 0)
    }

    /// Like [`Self::open`], but skips the records before `offset`, which is the end of one.
    pub fn open_tail(path: &Path, codec: RecordCodec, offset: u64) -> Result<(Self, Vec<Bytes>)> {
        let file = open_or_create(path)?;
        sync_and_evict(&file, path)?;
        let (mut log, payloads) = Self::read(file, path, codec, offset)?;
        log.truncate().and_then(|()| log.sync())?;
        sync_parent(path)?;
        Ok((log, payloads))
    }

    /// Like [`Self::open`], but the records need not be durable. The file changes only with the first write.
    pub fn open_cache(path: &Path, codec: RecordCodec) -> Result<(Self, Vec<Bytes>)> {
        Self::read(open_or_create(path)?, path, codec, 0)
    }

    fn read(
        file: File,
        path: &Path,
        codec: RecordCodec,
        offset: u64,
    ) -> Result<(Self, Vec<Bytes>)> {
        let file_size = file.metadata().with_path("read", path)?.len();
        let mut bytes = vec![0; file_size.saturating_sub(offset) as usize];
        file.read_exact_at(&mut bytes, offset)
            .with_path("read", path)?;
        let (payloads, length) = codec.parse_records(&bytes.into(), offset, path);
        let log = Self {
            file,
            path: path.to_owned(),
            codec,
            length,
            file_size,
            buffer: Vec::new(),
            has_old_tail: file_size > length,
            is_dirty: false,
        };
        Ok((log, payloads))
    }

    /// A torn record's header must not outlive the records that overwrite its payload.
    fn truncate(&mut self) -> Result<()> {
        if self.has_old_tail {
            self.file
                .set_len(self.length)
                .with_path("truncate", &self.path)?;
            (self.file_size, self.has_old_tail, self.is_dirty) = (self.length, false, true);
        }
        Ok(())
    }

    /// Adds a record, which is durable after the next [`sync`](Self::sync).
    pub fn append(&mut self, payload: &[u8]) -> Record {
        let offset = self.length + self.buffer.len() as u64;
        let header = Header::for_payload(payload);
        self.buffer
            .extend(self.codec.encode_header(&header, offset));
        self.buffer.extend_from_slice(payload);
        Record { offset, header }
    }

    /// Makes the appended records durable, with one write and one `fdatasync`.
    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        if std::mem::take(&mut self.is_dirty) {
            self.file.sync_data().with_path("sync", &self.path)?;
        }
        Ok(())
    }

    /// Writes the appended records, which then survive the process but not a power loss.
    pub fn flush(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        self.truncate()?;
        let mut buffer = std::mem::take(&mut self.buffer);
        let end = self.length + buffer.len() as u64;
        if end > self.file_size {
            self.file_size = end.next_multiple_of(GROWTH_SIZE);
            buffer.resize((self.file_size - self.length) as usize, 0);
        }
        self.file
            .write_all_at(&buffer, self.length)
            .with_path("write", &self.path)?;
        (self.length, self.is_dirty) = (end, true);
        Ok(())
    }
}

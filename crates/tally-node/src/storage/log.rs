//! An append-only file of small records.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;

use super::files::{PathContext, open_or_create, sync_and_evict, sync_parent};
use super::record::{FileTag, Header, Record, RecordCodec, align_offset};

/// The file grows by this many zeros at a time. A sync that overwrites them changes no metadata, so
/// it needs no file system journal commit. See `journal/storage.md`.
const GROWTH_SIZE: u64 = 128 << 10;

pub(super) struct Log {
    pub(super) file: File,
    path: PathBuf,
    codec: RecordCodec,
    file_tag: FileTag,
    /// Where the first record of `buffer` is written.
    length: u64,
    file_size: u64,
    /// Records that the next sync writes.
    buffer: Vec<u8>,
    /// The start of the bytes of an earlier run that follow its last record.
    old_tail_offset: Option<u64>,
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
        let bytes = Bytes::from(bytes);
        let (payloads, end) = codec.parse_records(&bytes, offset, path);
        let length = align_offset(end);
        let tail = bytes.iter().skip((end - offset) as usize);
        let is_padded = tail.take((length - end) as usize).all(|byte| *byte == 0);
        let log = Self {
            file,
            path: path.to_owned(),
            codec,
            file_tag: FileTag::from_path(path),
            length,
            file_size,
            buffer: Vec::new(),
            old_tail_offset: Some(if is_padded { length } else { end })
                .filter(|start| *start < file_size),
            is_dirty: false,
        };
        Ok((log, payloads))
    }

    /// A torn record's header must not outlive the records that overwrite its payload.
    fn truncate(&mut self) -> Result<()> {
        if let Some(offset) = self.old_tail_offset {
            self.file
                .set_len(offset)
                .with_path("truncate", &self.path)?;
            (self.file_size, self.old_tail_offset, self.is_dirty) = (offset, None, true);
        }
        Ok(())
    }

    /// Adds a record, which is durable after the next [`sync`](Self::sync).
    pub fn append(&mut self, payload: &[u8]) -> Record {
        let offset = self.length + self.buffer.len() as u64;
        let header = Header::for_payload(payload, self.file_tag);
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
            // A torn write of a later record must not reach the synced ones.
            self.length = align_offset(self.length);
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

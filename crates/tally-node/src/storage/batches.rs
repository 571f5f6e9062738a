//! One round's batches: append-only segment files and an index in memory.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use tally_protocol::{Digest, ItemKind};
use tally_replica::{Batch, BatchId, BatchSource};

use super::appender::Appender;
use super::files::{PathContext, Series, open_or_create, sync_and_evict, sync_parent};
use super::index::{IndexWriter, read_prefix};
use super::record::{FileTag, Header, Record, RecordCodec};

pub(super) const SEGMENT_PREFIX: &str = "batches";
pub(super) const INDEX_PREFIX: &str = "batch-index";
/// The batches after which a segment's index gets an entry. A start reads the headers of the others.
pub(super) const INDEX_INTERVAL: usize = 32;
const SEGMENT_SIZE: u64 = 256 << 20;
/// The number of segments that are scanned at once. A scan is a chain of small dependent reads.
const SCAN_THREAD_COUNT: usize = 16;

/// The content kinds of batches. `Header::kind` is the index here plus one.
const KINDS: [Option<ItemKind>; 3] = [None, Some(ItemKind::Bid), Some(ItemKind::Claim)];

/// Where a batch's bytes are. The index has one for each batch of the round, so it is small.
#[derive(Clone)]
struct Location {
    file: Arc<File>,
    offset: u64,
    length: u32,
}

impl Location {
    /// Returns `None` if `record` is not a batch.
    fn from_record(file: &Arc<File>, record: &Record) -> Option<(BatchId, Self)> {
        let Header {
            kind,
            digest,
            length,
            ..
        } = record.header;
        let id = BatchId {
            kind: *KINDS.get(usize::from(kind).checked_sub(1)?)?,
            digest: Digest(digest),
        };
        let (file, offset) = (file.clone(), record.end() - u64::from(length));
        Some((
            id,
            Self {
                file,
                offset,
                length,
            },
        ))
    }

    fn read_batch(&self, id: &BatchId) -> Option<Batch> {
        let mut bytes = vec![0; self.length as usize];
        self.file.read_exact_at(&mut bytes, self.offset).ok()?;
        Batch::parse(bytes.into())
            .ok()
            .filter(|batch| batch.id() == *id)
    }
}

/// Finds and reads the stored batches of one round.
#[derive(Default)]
pub(crate) struct BatchIndex(RwLock<HashMap<BatchId, Location>>);

impl BatchIndex {
    /// Indexes the segments in `directory`, and returns the ids in the order first stored.
    pub(super) fn load(directory: &Path, codec: RecordCodec) -> Result<(Self, Vec<BatchId>)> {
        let segments = &Series::new(directory, SEGMENT_PREFIX);
        let numbers = segments.list_numbers()?;
        let (mut index, mut ids) = (HashMap::new(), Vec::new());
        for group in numbers.chunks(SCAN_THREAD_COUNT) {
            let scans: Vec<_> = std::thread::scope(|scope| {
                let spawn_scan = |number: &u64| {
                    let (path, is_last) =
                        (segments.get_path(*number), numbers.last() == Some(number));
                    let index_path = Series::new(directory, INDEX_PREFIX).get_path(*number);
                    scope.spawn(move || scan_segment(&path, &index_path, codec, is_last))
                };
                let threads: Vec<_> = group.iter().map(spawn_scan).collect();
                threads
                    .into_iter()
                    .map(|thread| thread.join().expect("no scan panics"))
                    .collect()
            });
            let scans = scans.into_iter().collect::<Result<Vec<_>>>()?;
            let batch_count = scans.iter().map(Vec::len).sum();
            index.reserve(batch_count);
            ids.reserve(batch_count);
            for (id, location) in scans.into_iter().flatten() {
                ids.extend(index.insert(id, location).is_none().then_some(id));
            }
        }
        Ok((Self(RwLock::new(index)), ids))
    }

    pub fn contains(&self, id: &BatchId) -> bool {
        self.0.read().contains_key(id)
    }

    pub fn list_ids(&self) -> Vec<BatchId> {
        self.0.read().keys().copied().collect()
    }
}

impl BatchSource for BatchIndex {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        let location = self.0.read().get(id)?.clone();
        let batch = location.read_batch(id);
        if batch.is_none() {
            tracing::warn!(batch = %id.digest, "a stored batch is damaged or unreadable");
        }
        batch.map(Arc::new)
    }

    fn read_range(&self, id: &BatchId, range: Range<usize>) -> Option<Vec<u8>> {
        let location = self.0.read().get(id)?.clone();
        let (mut bytes, start) = (vec![0; range.len()], location.offset + range.start as u64);
        location.file.read_exact_at(&mut bytes, start).ok()?;
        Some(bytes)
    }
}

/// Lists a segment's batches. Only those that no later header shows to be synced can be torn, so
/// only they are hashed. Later damage to the others is found when they are read.
fn scan_segment(
    path: &Path,
    index_path: &Path,
    codec: RecordCodec,
    is_last: bool,
) -> Result<Vec<(BatchId, Location)>> {
    let file = Arc::new(File::open(path).with_path("open", path)?);
    if is_last {
        sync_and_evict(&file, path)?;
    } else {
        file.sync_data().with_path("sync", path)?;
    }
    let prefix = read_prefix::<Vec<Record>>(index_path, codec, &file)?;
    let records = codec.scan_records(&file, path, prefix.end)?;
    let synced_length = records
        .last()
        .map_or(0, |record| u64::from(record.header.synced_length))
        .max(prefix.end);
    let records = prefix.summaries.into_iter().flatten().chain(records);
    let check_record = |record: Record| {
        let is_synced = record.end() <= synced_length;
        Location::from_record(&file, &record)
            .filter(|(id, location)| is_synced || location.read_batch(id).is_some())
    };
    Ok(records.filter_map(check_record).collect())
}

/// The segment that is being written.
pub(super) struct Segment {
    pub(super) appender: Appender,
    /// A separate handle, whose reads need no alignment.
    pub(super) reader: Arc<File>,
    path: PathBuf,
    index: IndexWriter,
    /// The records after the last entry of `index`.
    unindexed: Vec<Record>,
}

/// Appends batches. It never continues a segment of an earlier run, whose tail may be torn.
pub(super) struct BatchWriter {
    segments: Series,
    codec: RecordCodec,
    index: Arc<BatchIndex>,
    pub(super) segment: Option<Segment>,
    /// Batches that the next sync writes.
    pending: Vec<Arc<Batch>>,
}

impl BatchWriter {
    pub fn new(directory: &Path, codec: RecordCodec, index: Arc<BatchIndex>) -> Self {
        let segments = Series::new(directory, SEGMENT_PREFIX);
        Self {
            segments,
            codec,
            index,
            segment: None,
            pending: Vec::new(),
        }
    }

    /// Adds a batch, which is durable and readable after the next [`sync`](Self::sync).
    pub fn append(&mut self, batch: Arc<Batch>) {
        self.pending.push(batch);
    }

    fn create_segment(&self) -> Result<Segment> {
        let number = self
            .segments
            .list_numbers()?
            .last()
            .map_or(0, |last| last.saturating_add(1));
        let path = self.segments.get_path(number);
        let index_path = Series::new(&self.segments.directory, INDEX_PREFIX).get_path(number);
        let index = IndexWriter::open(&index_path, self.codec, 0)?;
        let appender = Appender::new(open_or_create(&path)?);
        sync_parent(&path)?;
        Ok(Segment {
            appender,
            reader: Arc::new(File::open(&path).with_path("open", &path)?),
            path,
            index,
            unindexed: Vec::new(),
        })
    }

    /// Makes the appended batches durable, with one `fdatasync`.
    pub fn sync(&mut self) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let mut segment = match self.segment.take() {
            Some(segment) if segment.appender.len() < SEGMENT_SIZE => segment,
            _ => self.create_segment()?,
        };
        let Segment {
            appender,
            reader,
            path,
            index,
            unindexed,
        } = &mut segment;
        // It is below `SEGMENT_SIZE`.
        let (synced_length, file_tag) = (appender.len() as u32, FileTag::from_path(path));
        let mut locations = Vec::new();
        for batch in &self.pending {
            let id = batch.id();
            let kind = KINDS
                .iter()
                .position(|kind| *kind == id.kind)
                .expect("KINDS has every kind");
            let length = batch.bytes().len() as u32;
            let header = Header {
                length,
                synced_length,
                file_tag,
                kind: kind as u8 + 1,
                digest: id.digest.0,
            };
            let offset = appender.len();
            appender
                .append(&self.codec.encode_header(&header, offset))
                .and_then(|()| appender.append(batch.bytes()))
                .with_path("write", path)?;
            let record = Record { offset, header };
            unindexed.push(record);
            locations.extend(Location::from_record(reader, &record));
        }
        (appender.end_block().and_then(|()| appender.flush())).with_path("write", path)?;
        appender.file.sync_data().with_path("sync", path)?;
        if let [.., last] = unindexed[..]
            && unindexed.len() >= INDEX_INTERVAL
        {
            index.append(last, std::mem::take(unindexed))?;
        }
        // A batch is stored again because a read failed. That must not repeat until the disk is full.
        for (id, location) in locations.iter().filter(|(id, _)| self.index.contains(id)) {
            ensure!(
                location.read_batch(id).is_some(),
                "cannot read a batch that was just written to {}",
                path.display()
            );
        }
        self.index.0.write().extend(locations);
        self.pending.clear();
        self.segment = Some(segment);
        Ok(())
    }
}

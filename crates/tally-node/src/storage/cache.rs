//! One round's outcomes, their certificates, and the snapshot of its totals.
//!
//! No vote or receipt waits for these files. An error in the snapshot is only logged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use crossbeam_channel::Receiver;
use parking_lot::Mutex;
use tally_protocol::Committee;
use tally_replica::{CacheKey, CacheWrite};

use super::appender::Appender;
use super::files::{PathContext, open_or_create};
use super::log::Log;
use super::record::{FileTag, HEADER_SIZE, Header, RecordCodec};

const OUTCOMES_FILE_NAME: &str = "outcomes";
const CERTIFICATES_FILE_NAME: &str = "certificates";
pub(super) const BLOCK_COUNT_FILE_NAME: &str = "block-count";
pub(super) const SNAPSHOT_FILE_NAME: &str = "snapshot";
/// The files that retention deletes. The block count stays, for the peers that keep the round for longer.
pub(super) const FILE_NAMES: [&str; 3] = [
    OUTCOMES_FILE_NAME,
    CERTIFICATES_FILE_NAME,
    SNAPSHOT_FILE_NAME,
];
/// Bounds the verification that is repeated after a power loss.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Cache {
    directory: PathBuf,
    codec: RecordCodec,
    /// Opened by the first use, which is off the replica's thread.
    outcomes: Mutex<Option<Log>>,
    certificates: File,
    certificates_tag: FileTag,
    /// The distance between two records of `certificates`.
    slot_size: u64,
    queue: Mutex<Vec<CacheWrite>>,
    /// Locked while queued writes are applied. Linux reports a failed sync only once.
    has_write_error: Mutex<bool>,
    has_read_error: AtomicBool,
}

impl Cache {
    pub(super) fn open(
        directory: &Path,
        codec: RecordCodec,
        committee: &Committee,
    ) -> Result<Self> {
        let certificates_path = directory.join(CERTIFICATES_FILE_NAME);
        Ok(Self {
            directory: directory.to_owned(),
            codec,
            outcomes: Mutex::default(),
            certificates: open_or_create(&certificates_path)?,
            certificates_tag: FileTag::from_path(&certificates_path),
            slot_size: (HEADER_SIZE + 64 + 65 * committee.threshold()) as u64,
            queue: Mutex::default(),
            has_write_error: Mutex::default(),
            has_read_error: AtomicBool::default(),
        })
    }

    /// Implements [`tally_replica::BatchSource::read_cache`].
    pub fn read(&self, key: CacheKey) -> Vec<Bytes> {
        self.try_read(key).unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot read a cache");
            self.has_read_error.store(true, Ordering::Relaxed);
            Vec::new()
        })
    }

    /// Fails if [`Self::read`] has returned nothing because of an error.
    pub fn check_reads(&self) -> Result<()> {
        ensure!(
            !self.has_read_error.load(Ordering::Relaxed),
            "cannot read the outcomes in {}",
            self.directory.display()
        );
        Ok(())
    }

    fn try_read(&self, key: CacheKey) -> Result<Vec<Bytes>> {
        let payload = match key {
            CacheKey::Outcomes => {
                let mut outcomes = self.outcomes.lock();
                let (log, records) =
                    Log::open_cache(&self.directory.join(OUTCOMES_FILE_NAME), self.codec)?;
                *outcomes = Some(log);
                return Ok(records);
            }
            CacheKey::Certificate(index) => {
                let payload = self.codec.read_record_at(
                    &self.certificates,
                    self.certificates_tag,
                    u64::from(index) * self.slot_size,
                );
                payload.with_path("read a certificate in", &self.directory)?
            }
            CacheKey::Snapshot => self
                .codec
                .read_single_record(&self.directory.join(SNAPSHOT_FILE_NAME))?,
            CacheKey::BlockCount => self
                .codec
                .read_single_record(&self.directory.join(BLOCK_COUNT_FILE_NAME))?,
        };
        Ok(payload.into_iter().map(Bytes::from).collect())
    }

    pub fn write(&self, write: CacheWrite) -> Result<()> {
        match write {
            CacheWrite::Outcomes(bytes) => {
                if self.outcomes.lock().is_none() {
                    self.try_read(CacheKey::Outcomes)?;
                }
                self.outcomes.lock().iter_mut().try_for_each(|log| {
                    log.append(&bytes);
                    log.flush()
                })
            }
            CacheWrite::Certificate(index, bytes) => {
                let offset = u64::from(index) * self.slot_size;
                let record = [
                    &self
                        .codec
                        .encode_header(&Header::for_payload(&bytes, self.certificates_tag), offset),
                    &bytes[..],
                ]
                .concat();
                ensure!(
                    record.len() as u64 <= self.slot_size,
                    "certificate {index} has {} bytes",
                    bytes.len()
                );
                self.certificates
                    .write_all_at(&record, offset)
                    .with_path("write a certificate in", &self.directory)
            }
            CacheWrite::Snapshot(bytes) => self.sync().map(|()| {
                if let Err(error) = self.replace_snapshot(&bytes) {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "cannot write a snapshot; a restart will take longer"
                    );
                }
            }),
            CacheWrite::BlockCount(bytes) => self.sync().and_then(|()| {
                let path = self.directory.join(BLOCK_COUNT_FILE_NAME);
                self.codec.replace_single_record(&path, &bytes)
            }),
        }
    }

    /// It bypasses the page cache, so a sync of batches never waits for megabytes of dirty pages.
    fn replace_snapshot(&self, payload: &[u8]) -> Result<()> {
        let path = self.directory.join(SNAPSHOT_FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        let mut appender = Appender::new(open_or_create(&temporary_path)?);
        let header = Header::for_payload(payload, FileTag::from_path(&path));
        let header = self.codec.encode_header(&header, 0);
        (appender.file.set_len(0))
            .and_then(|()| appender.append(&header))
            .and_then(|()| appender.append(payload))
            .and_then(|()| appender.flush())
            .and_then(|()| appender.file.sync_data())
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_path("replace", &path)
    }

    pub fn sync(&self) -> Result<()> {
        self.certificates
            .sync_data()
            .with_path("sync the certificates in", &self.directory)?;
        self.outcomes.lock().iter_mut().try_for_each(Log::sync)
    }

    /// Adds a write for [`Self::run_writer`] or [`Self::sync_queue`].
    pub fn queue_write(&self, write: CacheWrite) {
        self.queue.lock().push(write);
    }

    fn apply_queue(&self, finish: fn(&Self) -> Result<()>) -> Result<()> {
        let mut has_write_error = self.has_write_error.lock();
        ensure!(
            !*has_write_error,
            "an earlier write of the outcomes in {} has failed",
            self.directory.display()
        );
        let writes = std::mem::take(&mut *self.queue.lock());
        let result = (writes.into_iter().try_for_each(|write| self.write(write)))
            .and_then(|()| finish(self));
        *has_write_error = result.is_err();
        result
    }

    /// Makes every write that is queued so far durable. Any thread may call this.
    pub fn sync_queue(&self) -> Result<()> {
        self.apply_queue(Self::sync)
    }

    /// Applies the queued writes after each of `signals`, until the channel closes or a write fails.
    pub fn run_writer(&self, signals: &Receiver<()>) -> Result<()> {
        for () in signals {
            let sync_time = Instant::now() + SYNC_INTERVAL;
            loop {
                self.apply_queue(|_| Ok(()))?;
                if signals.recv_deadline(sync_time).is_err() {
                    break;
                }
            }
            self.sync_queue()?;
        }
        Ok(())
    }
}

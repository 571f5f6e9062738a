//! One round's outcomes, their certificates, and the snapshot of its totals.
//!
//! The replica can compute all of these again, so an error here is logged and does not stop the node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError};
use parking_lot::Mutex;
use tally_protocol::Committee;
use tally_replica::{CacheKey, CacheWrite};

use super::appender::Appender;
use super::files::{PathContext, open_or_create};
use super::log::Log;
use super::record::{HEADER_SIZE, Header, RecordCodec};

const OUTCOMES_FILE_NAME: &str = "outcomes";
const CERTIFICATES_FILE_NAME: &str = "certificates";
pub(super) const SNAPSHOT_FILE_NAME: &str = "snapshot";
/// The files that retention deletes.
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
    /// The distance between two records of `certificates`.
    slot_size: u64,
}

impl Cache {
    pub(super) fn open(
        directory: &Path,
        codec: RecordCodec,
        committee: &Committee,
    ) -> Result<Self> {
        Ok(Self {
            directory: directory.to_owned(),
            codec,
            outcomes: Mutex::default(),
            certificates: open_or_create(&directory.join(CERTIFICATES_FILE_NAME))?,
            slot_size: (HEADER_SIZE + 64 + 65 * committee.threshold()) as u64,
        })
    }

    /// Implements [`tally_replica::BatchSource::read_cache`].
    pub fn read(&self, key: CacheKey) -> Vec<Bytes> {
        self.try_read(key).unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot read a cache");
            Vec::new()
        })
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
                let payload = self
                    .codec
                    .read_record_at(&self.certificates, u64::from(index) * self.slot_size);
                payload.with_path("read a certificate in", &self.directory)?
            }
            CacheKey::Snapshot => self
                .codec
                .read_single_record(&self.directory.join(SNAPSHOT_FILE_NAME))?,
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
                        .encode_header(&Header::for_payload(&bytes), offset),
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
            CacheWrite::Snapshot(bytes) => self.sync().and_then(|()| self.replace_snapshot(&bytes)),
        }
    }

    /// It bypasses the page cache, so a sync of batches never waits for megabytes of dirty pages.
    fn replace_snapshot(&self, payload: &[u8]) -> Result<()> {
        let path = self.directory.join(SNAPSHOT_FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        let mut appender = Appender::new(open_or_create(&temporary_path)?);
        let header = self.codec.encode_header(&Header::for_payload(payload), 0);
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

    /// Applies `writes` until the channel closes.
    pub fn run_writer(&self, writes: &Receiver<CacheWrite>) {
        let mut has_failed = false;
        let mut report = |result: Result<()>| {
            if let Err(error) = result
                && !std::mem::replace(&mut has_failed, true)
            {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot write a cache; a restart will take longer"
                );
            }
        };
        for first in writes {
            let sync_time = Instant::now() + SYNC_INTERVAL;
            let mut next: Result<_, RecvTimeoutError> = Ok(first);
            while let Ok(write) = next {
                report(self.write(write));
                next = writes.recv_deadline(sync_time);
            }
            report(self.sync());
        }
    }
}

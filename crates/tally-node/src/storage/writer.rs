//! Applies a replica's writes with group commit: whatever queues up during one sync shares the next.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, unbounded};
use prometheus_client::metrics::histogram::Histogram;
use tally_replica::{Directory, Write};

use super::batches::BatchWriter;
use super::cache::Cache;
use super::commits::CommitLog;
use super::keys::KeyStore;
use super::log::Log;
use super::record::RecordCodec;

/// The bytes of batches after which a group ends. It bounds the wait for one sync.
const MAX_GROUP_SIZE: usize = 8 << 20;

/// One round's files in one of the two directories.
pub(crate) trait Store: Send {
    /// The shortest time between the starts of two groups that are not full, unless the writer's
    /// thread is unparked.
    const MIN_GROUP_INTERVAL: Duration = Duration::ZERO;

    /// Applies `write`, which must be for this directory.
    fn apply(&mut self, write: Write) -> Result<()>;
    /// Makes every applied write durable.
    fn sync(&mut self) -> Result<()>;
}

/// One round's files in the data directory.
pub(crate) struct DataStore {
    pub(super) batches: BatchWriter,
    pub(super) commits: CommitLog,
    pub(super) uptimes: Log,
    pub(super) omissions: Log,
    pub(super) announcements: Log,
    pub(super) cache: Arc<Cache>,
    pub(super) plan_path: PathBuf,
    pub(super) codec: RecordCodec,
}

impl Store for DataStore {
    /// A sync costs the kernel about as much CPU as verifying a batch, and acknowledgements wait
    /// for the next vote anyway. That vote follows a commit, which [`is_urgent`].
    const MIN_GROUP_INTERVAL: Duration = Duration::from_millis(50);

    fn apply(&mut self, write: Write) -> Result<()> {
        match write {
            Write::Batch(batch) => self.batches.append(batch),
            Write::Commit(bytes) => self.commits.append(bytes),
            Write::Uptime(bytes) => _ = self.uptimes.append(&bytes),
            Write::Omissions(bytes) => _ = self.omissions.append(&bytes),
            Write::Announcements(bytes) => _ = self.announcements.append(&bytes),
            Write::ArchivePlan(plan) => {
                self.sync()?;
                // The checkpoint is signed after this write, so its signers have every outcome.
                self.cache.sync_queue()?;
                self.codec
                    .replace_records(&self.plan_path, &plan.to_records())?;
            }
            _ => unreachable!("the write is for the key directory"),
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.batches.sync()?;
        self.uptimes.sync()?;
        self.omissions.sync()?;
        self.announcements.sync()?;
        self.commits.sync()
    }
}

impl Store for KeyStore {
    fn apply(&mut self, write: Write) -> Result<()> {
        match write {
            Write::Votes(bytes) => _ = self.votes.append(&bytes),
            Write::RotateVotes => self.rotate_votes()?,
            Write::Secrets(secrets) => self.replace_secrets(&secrets)?,
            _ => unreachable!("the write is for the data directory"),
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.votes.sync()
    }
}

/// The queue of a writing thread. Dropping it waits for the queued writes.
pub(crate) struct Writer<W = Write>(Option<(Sender<W>, JoinHandle<()>)>);

impl<W> Writer<W> {
    /// `spawn` starts the thread on the other end of the queue.
    pub fn start(spawn: impl FnOnce(Receiver<W>) -> Result<JoinHandle<()>>) -> Result<Self> {
        let (sender, writes) = unbounded();
        Ok(Self(Some((sender, spawn(writes)?))))
    }
}

impl Writer<()> {
    /// Tells the thread that there is work.
    pub fn send_signal(&self) {
        if let Some((sender, _)) = &self.0 {
            // This fails only after the thread has failed, which stops the node.
            let _ = sender.send(());
        }
    }
}

impl Writer {
    pub fn queue_write(&self, write: Write) {
        let Some((sender, thread)) = &self.0 else {
            return;
        };
        let is_urgent = is_urgent(&write);
        // This fails only after the thread has failed, which stops the node.
        let _ = sender.send(write);
        if is_urgent {
            thread.thread().unpark();
        }
    }
}

impl<W> Drop for Writer<W> {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            // The thread catches its own panics.
            let _ = thread.join();
        }
    }
}

/// Returns whether `write` needs a sync before [`Store::MIN_GROUP_INTERVAL`] is over.
fn is_urgent(write: &Write) -> bool {
    match write {
        Write::Batch(batch) => batch.record().is_some(),
        _ => write.directory() == Directory::Data,
    }
}

/// Applies `writes` until the channel closes, and calls `report_synced` with the number that are
/// durable after each group. It returns at the first failure, without reporting that group.
pub(crate) fn run_writer<S: Store>(
    mut store: S,
    writes: &Receiver<Write>,
    group_seconds: &Histogram,
    report_synced: impl Fn(u64),
) -> Result<()> {
    let mut write_count = 0;
    for first in crate::memory::receive_messages(writes) {
        let start = Instant::now();
        // This group takes the writes for which the thread has been unparked so far.
        std::thread::park_timeout(Duration::ZERO);
        let mut group_size = 0;
        for write in std::iter::once(first).chain(writes.try_iter().take(writes.len())) {
            if let Write::Batch(batch) = &write {
                group_size += batch.bytes().len();
            }
            store.apply(write)?;
            write_count += 1;
            if group_size >= MAX_GROUP_SIZE {
                break;
            }
        }
        store.sync()?;
        group_seconds.observe(start.elapsed().as_secs_f64());
        report_synced(write_count);
        if group_size < MAX_GROUP_SIZE {
            std::thread::park_timeout(S::MIN_GROUP_INTERVAL.saturating_sub(start.elapsed()));
        }
    }
    Ok(())
}

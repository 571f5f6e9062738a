//! Streams an archive to a reader, such as the audit, and resumes by range after an interruption.
//!
//! A reader can reject a copy at its first false byte, but a node could send a true prefix slowly. Other nodes
//! are therefore tried beside it, at doubling intervals. A faster copy may be false too, so it replaces none.

mod copy;
mod search;
mod sizes;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufWriter};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tally_protocol::{NodeId, NodeSet, RoundId, SigningKey};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::copy::ArchiveReader;
use self::copy::{CopyProgress, PartialCopy, SpawnReader};
use self::search::Search;
use self::sizes::{ArchiveSizes, UNCHECKED_SIZE};
use super::{Client, ClientError};
use crate::{Document, Failure};

/// How often one node may interrupt the download before it is not asked again.
const MAX_INTERRUPTION_COUNT: u32 = 20;
/// Another node is tried at this age of a download, and whenever the age has doubled.
const FIRST_TRIAL_AGE: Duration = Duration::from_secs(5);
/// A trial lasts this long, and then until it has [`UNCHECKED_SIZE`] or has taken the age divided by
/// [`TRIAL_DIVISOR`]. So on any link a small archive eventually fits into one.
const MIN_TRIAL_DURATION: Duration = Duration::from_secs(2);
const TRIAL_DIVISOR: u32 = 8;
/// The tried node has started over, and shares the link, so it continues only if it is this many times faster.
const TRIAL_FACTOR: f64 = 2.0;
/// No node is tried while a copy waits for its reader for this share of the time, since none could be faster.
const MAX_BLOCKED_SHARE: f64 = 0.25;

/// Which archive to get.
#[derive(Clone, Copy)]
pub struct ArchiveRequest<'a> {
    /// The round.
    pub round: RoundId,
    /// The exchange's key or a node's identity for the full archive, or `None` for the public one.
    pub reader_key: Option<&'a SigningKey>,
    /// The nodes that are not asked.
    pub excluded: NodeSet,
}

impl Client {
    /// Streams the archive to `read_copy`, one node's copy after another, until that returns a value for one.
    /// Returns that node and the value. `on_progress` gets the size of the longest copy so far.
    ///
    /// Each call of `read_copy` has a thread of its own, and several can run at once. It returns `None` to
    /// reject its copy. An interrupted copy resumes at the same node, or is abandoned, and its value ignored.
    pub async fn stream_archive<T: Send + 'static>(
        &self,
        request: ArchiveRequest<'_>,
        read_copy: impl Fn(ArchiveReader) -> Option<T> + Send + Sync + 'static,
        on_progress: impl FnMut(u64),
    ) -> Result<(NodeId, T), ClientError> {
        let (read_copy, (guard, mut readers)) = (Arc::new(read_copy), mpsc::channel::<()>(1));
        let spawn_reader = move |reader| {
            let (read_copy, guard) = (read_copy.clone(), guard.clone());
            spawn_blocking(move || (read_copy(reader), drop(guard)).0)
        };
        let download = Download {
            client: self,
            request,
            spawn_reader: &spawn_reader,
            max_size: UNCHECKED_SIZE.into(),
            copies: watch::Sender::default(),
            rejected: watch::Sender::default(),
        };
        let result = download.read_copies(on_progress).await;
        drop(download);
        // The readers of abandoned copies may have temporary files to delete.
        drop(spawn_reader);
        readers.recv().await;
        result
    }

    /// Saves one node's unverified copy at `path`, which appears only when it is complete, and returns that
    /// node. The other parameters are those of [`ArchiveRequest`] and [`Self::stream_archive`].
    pub async fn download_archive(
        &self,
        round: RoundId,
        reader_key: Option<&SigningKey>,
        path: &Path,
        excluded: NodeSet,
        on_progress: impl FnMut(u64),
    ) -> Result<NodeId, ClientError> {
        let (target, is_private) = (path.to_owned(), reader_key.is_some());
        let save_copy = move |mut reader| {
            let file = create_archive_file(&target, is_private)?;
            let mut writer = BufWriter::with_capacity(1 << 20, file);
            io::copy(&mut reader, &mut writer)?;
            let file = writer.into_inner()?;
            file.as_file().sync_all().map(|()| file)
        };
        let request = ArchiveRequest {
            round,
            reader_key,
            excluded,
        };
        let read_copy = move |reader| Some(save_copy(reader));
        let (node, file) = self.stream_archive(request, read_copy, on_progress).await?;
        let result = file.and_then(|file| Ok(file.persist(path)?));
        let path = path.to_owned();
        result.map_or_else(|error| Err(ClientError::File { path, error }), |_| Ok(node))
    }
}

/// Creates a temporary file beside `path`. Only its owner can read it if `is_private`.
pub fn create_archive_file(path: &Path, is_private: bool) -> io::Result<tempfile::NamedTempFile> {
    let directory = path.parent().filter(|parent| *parent != Path::new(""));
    let (builder, directory) = (
        tempfile::Builder::new(),
        directory.unwrap_or(Path::new(".")),
    );
    match is_private {
        true => builder.tempfile_in(directory),
        false => builder.make_in(directory, |path| std::fs::File::create_new(path)),
    }
}

/// The copies that are being downloaded, by their index.
type Copies = BTreeMap<usize, CopyProgress>;

struct Download<'a, T> {
    client: &'a Client,
    request: ArchiveRequest<'a>,
    spawn_reader: SpawnReader<'a, T>,
    /// The largest size of a copy, as far as it is known.
    max_size: AtomicU64,
    copies: watch::Sender<Copies>,
    /// The nodes whose copy a reader has rejected.
    rejected: watch::Sender<NodeSet>,
}

/// A copy that a trial has started, or the output of its reader.
enum Trial<T> {
    Promising(PartialCopy<T>),
    Accepted(NodeId, T),
}

impl<T> Download<'_, T> {
    async fn fetch_sizes(&self) -> ArchiveSizes {
        let (client, round) = (self.client, self.request.round);
        let sizes = match client.get_terms(round).await {
            Ok(terms) => {
                let lanes = client.get_lane_summaries(&terms).await.ok();
                ArchiveSizes::new(&terms, lanes.as_deref(), self.request.reader_key.is_some())
            }
            Err(_) => ArchiveSizes::without_terms(client.committee().get_round_committee(round)),
        };
        self.max_size.fetch_max(sizes.max, Ordering::Relaxed);
        sizes
    }

    fn get_max_size(&self) -> u64 {
        self.max_size.load(Ordering::Relaxed)
    }

    async fn check_size(&self, size: u64) -> Result<(), String> {
        if size > self.get_max_size() {
            self.fetch_sizes().await;
        }
        let max_size = self.get_max_size();
        (size <= max_size).then_some(()).ok_or_else(|| {
            format!("the archive exceeds the {max_size} bytes that its round can have")
        })
    }

    /// Completes `copy` from the first node in `queue` whose copy the reader accepts. It can be cancelled
    /// and called again.
    async fn complete_copy(
        &self,
        copy: &mut PartialCopy<T>,
        queue: VecDeque<NodeId>,
        on_progress: impl Fn(CopyProgress),
    ) -> Result<(NodeId, T), ClientError> {
        let (client, round) = (self.client, self.request.round);
        let mut search = Search {
            client,
            document: match self.request.reader_key {
                Some(key) => client.sign_document(round, "archive/full", key),
                None => Document::new(client.committee(), round, "archive"),
            },
            queue,
            failures: BTreeMap::new(),
        };
        let mut interruption_counts = BTreeMap::new();
        loop {
            if copy.awaits_verdict {
                match copy.wait_for_verdict().await {
                    (node, Some(output)) => return Ok((node, output)),
                    (node, None) => self.rejected.send_modify(|nodes| _ = nodes.insert(node)),
                }
            }
            for node in self.rejected.borrow().iter() {
                search.queue.retain(|other| *other != node);
                let failure = Failure::Other("its archive is unusable".to_owned());
                search.failures.insert(node, failure);
            }
            let (node, response) = search.open_next(copy).await?;
            let (old_size, old_min_rate) = (copy.progress.size, copy.min_rate);
            let check_progress = |progress: CopyProgress| {
                on_progress(progress);
                self.check_size(progress.size)
            };
            let read_response = async {
                copy.accept_headers(node, &response, self.spawn_reader)?;
                on_progress(copy.progress);
                copy.read_body(response, check_progress).await
            };
            let Err(message) = read_response.await else {
                continue;
            };
            search.failures.insert(node, Failure::Other(message));
            let interruption_count = interruption_counts.entry(node).or_insert(0);
            *interruption_count += 1;
            if *interruption_count > MAX_INTERRUPTION_COUNT
                || copy.progress.size > self.get_max_size()
            {
                continue;
            }
            if copy.min_rate < old_min_rate {
                search.queue.push_back(node);
            } else if copy.entity_tag.is_some() && copy.progress.size != old_size {
                search.queue.push_front(node);
            }
        }
    }

    /// Returns once every copy is larger than an ordinary archive of the round. It asks for that size only
    /// in a download that is long enough for a trial.
    async fn wait_for_oversize(&self, started_at: Instant) {
        sleep_until(started_at + FIRST_TRIAL_AGE).await;
        let usual_size = self.fetch_sizes().await.usual;
        let is_oversize = |copies: &Copies| {
            !copies.is_empty() && copies.values().all(|copy| copy.size > usual_size)
        };
        // The sender outlives this call.
        _ = self.copies.subscribe().wait_for(is_oversize).await;
    }

    /// Runs `copy` against the nodes of `queue` for the duration of a trial.
    async fn run_trial(
        &self,
        copy: &mut PartialCopy<T>,
        queue: VecDeque<NodeId>,
        age: Duration,
    ) -> Option<(NodeId, T)> {
        let (sender, mut size) = watch::channel(0);
        let report_size = |progress: CopyProgress| _ = sender.send_replace(progress.size);
        let wait_for_end = async {
            let end = Instant::now() + age / TRIAL_DIVISOR;
            sleep(MIN_TRIAL_DURATION).await;
            _ = tokio::time::timeout_at(end, size.wait_for(|size| *size > UNCHECKED_SIZE)).await;
        };
        tokio::select! {
            result = self.complete_copy(copy, queue, report_size) => result.ok(),
            () = wait_for_end => None,
        }
    }

    /// Tries the nodes of `queue` in turn, until one sends an accepted copy or is much faster than all
    /// current copies.
    async fn find_better_copy(&self, mut queue: VecDeque<NodeId>, started_at: Instant) -> Trial<T> {
        loop {
            let (initial, initial_time) = (self.copies.borrow().clone(), Instant::now());
            sleep_until(started_at + FIRST_TRIAL_AGE.max(2 * started_at.elapsed())).await;
            // The time since the last trial counts, so neither a short stall nor an early burst decides.
            let get_max_rate = |get_value: fn(&CopyProgress) -> f64| {
                let get_growth =
                    |(index, copy)| get_value(copy) - initial.get(index).map_or(0.0, get_value);
                let growth = self
                    .copies
                    .borrow()
                    .iter()
                    .map(get_growth)
                    .fold(0.0, f64::max);
                growth / initial_time.elapsed().as_secs_f64()
            };
            let sources = self.list_sources();
            if sources.is_empty()
                || get_max_rate(|copy| copy.blocked_time.as_secs_f64()) > MAX_BLOCKED_SHARE
            {
                continue;
            }
            let others = (queue.iter().copied()).filter(|node| !sources.contains(*node));
            let (mut copy, trial_start) = (PartialCopy::new(), Instant::now());
            let trial = self.run_trial(&mut copy, others.collect(), started_at.elapsed());
            if let Some((node, output)) = trial.await {
                return Trial::Accepted(node, output);
            }
            let CopyProgress { node, size, .. } = copy.progress;
            let rate = size as f64 / trial_start.elapsed().as_secs_f64();
            let is_faster = rate > TRIAL_FACTOR * get_max_rate(|copy| copy.size as f64);
            if copy.awaits_verdict || is_faster && size <= self.get_max_size() {
                return Trial::Promising(copy);
            }
            let tried_index = queue.iter().position(|other| Some(*other) == node);
            queue.rotate_left(tried_index.unwrap_or(0) + 1);
        }
    }

    fn list_sources(&self) -> NodeSet {
        (self.copies.borrow().values().filter_map(|copy| copy.node)).collect()
    }

    async fn read_copies(
        &self,
        mut on_progress: impl FnMut(u64),
    ) -> Result<(NodeId, T), ClientError> {
        let (started_at, client) = (Instant::now(), self.client);
        let mut nodes = VecDeque::from(client.0.health.rank_nodes(client.now()));
        nodes.retain(|node| !self.request.excluded.contains(*node));
        client.prefer_near_nodes(nodes.make_contiguous()).await;
        let run_copy = |index: usize, mut copy: PartialCopy<T>, queue: VecDeque<NodeId>| {
            let report_progress = move |progress| {
                (self.copies).send_modify(|copies| _ = copies.insert(index, progress))
            };
            report_progress(copy.progress);
            async move {
                let result = self.complete_copy(&mut copy, queue, report_progress).await;
                (index, result)
            }
        };
        let first_copy = run_copy(0, PartialCopy::new(), nodes.clone());
        let (mut downloads, mut copy_count) = (FuturesUnordered::from_iter([first_copy]), 1);
        let mut trials = pin!(self.find_better_copy(nodes.clone(), started_at));
        let mut oversize = pin!(self.wait_for_oversize(started_at));
        let (mut has_reserve_copy, mut changes) = (false, self.copies.subscribe());
        loop {
            let (copy, queue) = tokio::select! {
                Some((index, result)) = downloads.next() => match result {
                    Err(_) if index > 0 => {
                        self.copies.send_modify(|copies| _ = copies.remove(&index));
                        continue;
                    }
                    result => return result,
                },
                trial = &mut trials => match trial {
                    Trial::Accepted(node, output) => return Ok((node, output)),
                    // It does not start over at other nodes, as the first copy does.
                    Trial::Promising(copy) => {
                        trials.set(self.find_better_copy(nodes.clone(), started_at));
                        let queue = VecDeque::from_iter(copy.progress.node);
                        (copy, queue)
                    }
                },
                () = &mut oversize, if !has_reserve_copy => {
                    has_reserve_copy = true;
                    let sources = self.list_sources();
                    let others = nodes.iter().filter(|node| !sources.contains(**node));
                    (PartialCopy::new(), others.copied().collect())
                }
                _ = changes.changed() => {
                    on_progress(changes.borrow().values().map(|copy| copy.size).max().unwrap_or(0));
                    continue;
                }
            };
            downloads.push(run_copy(copy_count, copy, queue));
            copy_count += 1;
        }
    }
}

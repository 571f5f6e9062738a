//! Streams an archive to a file, and resumes by range after an interruption.
//!
//! Only the audit of a whole copy shows that it is false, so a node could send one slowly. Other nodes
//! are therefore tried beside it, at doubling intervals. A faster copy may be false too, so it replaces none.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::StatusCode;
use hyper::header::{CONTENT_RANGE, ETAG, HeaderValue, IF_RANGE, RANGE};
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode;
use tally_protocol::{NodeId, NodeSet, RoundId, SigningKey};
use tempfile::TempPath;
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt, BufWriter};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::body::{HttpResponse, describe_error, read_chunk};
use super::{Client, ClientError, check_response};
use crate::{Document, Failure};

/// How long a node may take to start a response before the next node is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long the headers or the next chunk may take.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that falls [`IDLE_TIMEOUT`] behind this rate in bytes per second is asked again only after
/// the others. The limit halves each time, since the client's own link may be the cause.
const INITIAL_MIN_RATE: f64 = 8_000.0;
/// How long, and how often, nodes that are at a limit, or are sorting the archive, are asked again.
const BUSY_TIMEOUT: Duration = Duration::from_secs(300);
const BUSY_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often one node may interrupt the download before it is not asked again.
const MAX_INTERRUPTION_COUNT: u32 = 20;
/// Another node is tried at this age of a download, and whenever the age has doubled.
const FIRST_TRIAL_AGE: Duration = Duration::from_secs(5);
/// A trial lasts this long, or the age divided by [`TRIAL_DIVISOR`] if that is longer. So on any link
/// a small archive eventually fits into one.
const MIN_TRIAL_DURATION: Duration = Duration::from_secs(2);
const TRIAL_DIVISOR: u32 = 8;
/// The tried node has started over, and shares the link, so it continues only if it is this many times faster.
const TRIAL_FACTOR: f64 = 4.0;
/// An archive may have this size whatever its round. The limit of a larger one takes two requests.
const UNCHECKED_SIZE: u64 = 32 << 20;
/// Generous limits of the bytes that an archive has for each part of its round.
const MAX_MANIFEST_SIZE: u64 = 64 << 20;
const MAX_SIZE_PER_CARRIER: u64 = 1 << 10;
const MAX_SETUP_SIZE_PER_NODE: u64 = 4 << 20;
const MAX_SHARE_SIZE_PER_LANE: u64 = 32 << 10;
/// A bid and its declaration can each be the only accepted item of a submission with 256 ids.
const MAX_SIZE_PER_BID: u64 = 128 << 10;

/// The node and the size of each copy that is being downloaded, by its index.
type Progress = BTreeMap<usize, (NodeId, u64)>;

fn get_largest_size(progress: &Progress) -> u64 {
    progress.values().map(|(_, size)| *size).max().unwrap_or(0)
}

/// A prefix of one node's archive. No other node continues it, so that a failed audit has one culprit.
struct PartialCopy {
    writer: BufWriter<File>,
    path: TempPath,
    size: u64,
    node: Option<NodeId>,
    /// The `ETag` of that node's archive, if it sent one.
    entity_tag: Option<HeaderValue>,
    min_rate: f64,
    max_size: u64,
}

impl PartialCopy {
    /// Creates an empty temporary file beside `path`.
    fn new(path: &Path, is_private: bool) -> io::Result<Self> {
        let directory = path
            .parent()
            .filter(|parent| *parent != Path::new(""))
            .unwrap_or(Path::new("."));
        // A temporary file is for its owner only. The public archive gets the usual permissions.
        let builder = tempfile::Builder::new();
        let temporary = match is_private {
            true => builder.tempfile_in(directory),
            false => builder.make_in(directory, |path| std::fs::File::create_new(path)),
        };
        let (file, path) = temporary?.into_parts();
        Ok(Self {
            writer: BufWriter::with_capacity(1 << 20, File::from_std(file)),
            path,
            size: 0,
            node: None,
            entity_tag: None,
            min_rate: INITIAL_MIN_RATE,
            max_size: UNCHECKED_SIZE,
        })
    }

    /// Returns the `ETag` with which `node` can continue this copy.
    fn get_entity_tag(&self, node: NodeId) -> Option<&HeaderValue> {
        (self.entity_tag.as_ref()).filter(|_| self.node == Some(node) && self.size > 0)
    }

    async fn persist_file(mut self, path: &Path) -> io::Result<()> {
        self.writer.flush().await?;
        self.writer.get_ref().sync_all().await?;
        Ok(self.path.persist(path)?)
    }

    /// Appends the body of `response`, or starts over with it. The inner error is the node's.
    async fn write_body(
        &mut self,
        node: NodeId,
        mut response: HttpResponse,
        on_progress: &mut impl FnMut(NodeId, u64),
    ) -> io::Result<Result<(), String>> {
        if response.status() == StatusCode::PARTIAL_CONTENT {
            let expected = format!("bytes {}-", self.size);
            let range = response.headers().get(CONTENT_RANGE);
            if !range.is_some_and(|range| range.as_bytes().starts_with(expected.as_bytes())) {
                return Ok(Err(format!(
                    "the response does not start at byte {}",
                    self.size
                )));
            }
        } else {
            (self.size, self.node) = (0, Some(node));
            self.entity_tag = response.headers().get(ETAG).cloned();
        }
        // A call that was cancelled may have written a part of a chunk beyond `size`.
        self.writer.seek(io::SeekFrom::Start(self.size)).await?;
        self.writer.get_ref().set_len(self.size).await?;
        on_progress(node, self.size);
        let (started_at, initial_size) = (Instant::now(), self.size);
        loop {
            match read_chunk(&mut response, IDLE_TIMEOUT).await {
                Ok(Some(chunk)) => {
                    self.writer.write_all(&chunk).await?;
                    self.size += chunk.len() as u64;
                }
                result => return Ok(result.map(drop).map_err(describe_error)),
            }
            on_progress(node, self.size);
            if self.size > self.max_size {
                return Ok(Err(format!(
                    "the archive exceeds the {} bytes that its round can have",
                    self.max_size
                )));
            }
            let expected_size = self.min_rate
                * started_at
                    .elapsed()
                    .saturating_sub(IDLE_TIMEOUT)
                    .as_secs_f64();
            if ((self.size - initial_size) as f64) < expected_size {
                self.min_rate /= 2.0;
                return Ok(Err(format!(
                    "the response is slower than {} bytes/s",
                    2.0 * self.min_rate
                )));
            }
        }
    }
}

/// Finds nodes that serve the archive, and remembers why the others did not.
struct Search<'a> {
    client: &'a Client,
    document: Document,
    queue: VecDeque<NodeId>,
    failures: BTreeMap<NodeId, Failure>,
}

impl Search<'_> {
    /// Returns the first successful response to a request for the rest of `copy`.
    async fn open_next(
        &mut self,
        copy: &PartialCopy,
    ) -> Result<(NodeId, HttpResponse), ClientError> {
        let (client, document) = (self.client, &self.document);
        let open = |node, delay| async move {
            sleep(delay).await;
            let mut builder = hyper::Request::builder();
            if let Some(entity_tag) = copy.get_entity_tag(node) {
                builder = builder
                    .header(RANGE, format!("bytes={}-", copy.size))
                    .header(IF_RANGE, entity_tag);
            }
            let path = document.get_path(node);
            let result = client
                .send_request(node, builder, (&path, None), IDLE_TIMEOUT)
                .await;
            (node, check_response(result).await)
        };
        let (mut requests, mut pending) = (FuturesUnordered::new(), NodeSet::default());
        let started_at = Instant::now();
        loop {
            if let Some(node) = self.queue.pop_front() {
                pending.insert(node);
                requests.push(open(node, Duration::ZERO));
            }
            // Another node would start over, so it is not asked while the source may still answer.
            let is_resuming = pending.len() == 1
                && pending
                    .iter()
                    .any(|node| copy.get_entity_tag(node).is_some());
            match timeout(
                if is_resuming {
                    IDLE_TIMEOUT
                } else {
                    HEDGE_DELAY
                },
                requests.next(),
            )
            .await
            {
                Ok(Some((node, Ok(response)))) => {
                    self.queue.extend(pending.difference(node.into()).iter());
                    return Ok((node, response));
                }
                Ok(Some((node, Err(Failure::Api(error)))))
                    if error.code == ErrorCode::Overloaded
                        && started_at.elapsed() < BUSY_TIMEOUT =>
                {
                    requests.push(open(node, BUSY_RETRY_INTERVAL));
                }
                Ok(Some((node, Err(failure)))) => {
                    pending.remove(node);
                    self.failures.insert(node, failure);
                }
                Ok(None) => {
                    return Err(ClientError::from_failures(
                        self.document.subject.clone(),
                        &self.failures,
                    ));
                }
                Err(_) => {}
            }
        }
    }
}

impl Client {
    /// Returns the limit that follows from the certified documents. A cancelled round has no result
    /// and no bids in its archive, and may have no terms.
    async fn get_max_archive_size(&self, round: RoundId) -> u64 {
        let node_count = self.committee().get_round_committee(round).node_count() as u64;
        let setup_size = UNCHECKED_SIZE + node_count * MAX_SETUP_SIZE_PER_NODE;
        let Ok(terms) = self.get_terms(round).await else {
            return setup_size + MAX_MANIFEST_SIZE;
        };
        let manifest_size = encode(terms.certified()).len() as u64
            + terms.manifest().carriers.len() as u64 * MAX_SIZE_PER_CARRIER;
        let lanes = self.get_lane_summaries(&terms).await.unwrap_or_default();
        let lane_sizes = (lanes.iter()).map(|lane| {
            node_count * MAX_SHARE_SIZE_PER_LANE + u64::from(lane.bid_count) * MAX_SIZE_PER_BID
        });
        setup_size + 2 * manifest_size + lane_sizes.sum::<u64>()
    }

    /// Returns a download of the archive of `round` to `path`, which has not asked any node yet.
    ///
    /// It is the full archive with `reader_key`, the exchange's key or a node's identity, and otherwise
    /// the public one.
    pub fn create_archive_download<'a>(
        &'a self,
        round: RoundId,
        reader_key: Option<&'a SigningKey>,
        path: &Path,
    ) -> ArchiveDownload<'a> {
        ArchiveDownload {
            target: Target {
                client: self,
                round,
                reader_key,
                path: path.to_owned(),
            },
            copies: Vec::new(),
        }
    }

    /// Calls [`ArchiveDownload::read_copy`] once.
    pub async fn download_archive(
        &self,
        round: RoundId,
        reader_key: Option<&SigningKey>,
        path: &Path,
        excluded: NodeSet,
        on_progress: impl FnMut(u64),
    ) -> Result<NodeId, ClientError> {
        let mut download = self.create_archive_download(round, reader_key, path);
        download.read_copy(excluded, on_progress).await
    }
}

/// Which archive is downloaded, and to which path.
struct Target<'a> {
    client: &'a Client,
    round: RoundId,
    reader_key: Option<&'a SigningKey>,
    path: PathBuf,
}

impl Target<'_> {
    fn convert_error(&self, error: io::Error) -> ClientError {
        let path = self.path.clone();
        ClientError::File { path, error }
    }

    fn create_copy(&self) -> Result<PartialCopy, ClientError> {
        PartialCopy::new(&self.path, self.reader_key.is_some())
            .map_err(|error| self.convert_error(error))
    }

    /// Completes `copy` from the first node in `queue` that can, and returns that node. It can be
    /// cancelled and called again.
    async fn complete_copy(
        &self,
        copy: &mut PartialCopy,
        queue: VecDeque<NodeId>,
        mut on_progress: impl FnMut(NodeId, u64),
    ) -> Result<NodeId, ClientError> {
        let (client, round) = (self.client, self.round);
        let mut search = Search {
            client,
            document: match self.reader_key {
                Some(key) => client.sign_document(round, "archive/full", key),
                None => Document::new(client.committee(), round, "archive"),
            },
            queue,
            failures: BTreeMap::new(),
        };
        let mut interruption_counts = BTreeMap::new();
        loop {
            let (node, response) = search.open_next(copy).await?;
            let (old_size, old_min_rate) = (copy.size, copy.min_rate);
            let result = copy.write_body(node, response, &mut on_progress).await;
            let Err(message) = result.map_err(|error| self.convert_error(error))? else {
                return Ok(node);
            };
            search.failures.insert(node, Failure::Other(message));
            if copy.size > copy.max_size {
                copy.max_size = copy.max_size.max(client.get_max_archive_size(round).await);
                if copy.size <= copy.max_size {
                    search.queue.push_front(node);
                }
                continue;
            }
            let interruption_count = interruption_counts.entry(node).or_insert(0);
            *interruption_count += 1;
            if *interruption_count > MAX_INTERRUPTION_COUNT {
                continue;
            }
            if copy.min_rate < old_min_rate {
                search.queue.push_back(node);
            } else if copy.entity_tag.is_some() && copy.size != old_size {
                search.queue.push_front(node);
            }
        }
    }

    /// Tries the nodes of `queue` in turn, until one sends a whole copy or is much faster than all
    /// copies in `progress`. Returns that node's copy, and the node if it is whole.
    async fn find_better_copy(
        &self,
        mut queue: VecDeque<NodeId>,
        progress: watch::Receiver<Progress>,
        started_at: Instant,
    ) -> Result<(PartialCopy, Option<NodeId>), ClientError> {
        loop {
            let (initial, initial_time) = (progress.borrow().clone(), Instant::now());
            sleep_until(started_at + FIRST_TRIAL_AGE.max(2 * started_at.elapsed())).await;
            let sources: NodeSet = progress.borrow().values().map(|(node, _)| *node).collect();
            if sources.is_empty() {
                continue;
            }
            let others = (queue.iter().copied()).filter(|node| !sources.contains(*node));
            let duration = MIN_TRIAL_DURATION.max(started_at.elapsed() / TRIAL_DIVISOR);
            let mut copy = self.create_copy()?;
            let trial = self.complete_copy(&mut copy, others.collect(), |_, _| {});
            if let Ok(Ok(node)) = timeout(duration, trial).await {
                return Ok((copy, Some(node)));
            }
            // The rate since the last trial counts, so neither a short stall nor an early burst decides.
            let get_growth = |(index, (_, size)): (&usize, &(NodeId, u64))| {
                size.saturating_sub(initial.get(index).map_or(0, |(_, size)| *size))
            };
            let growth = progress.borrow().iter().map(get_growth).max();
            let source_rate = growth.unwrap_or(0) as f64 / initial_time.elapsed().as_secs_f64();
            if copy.size as f64 > TRIAL_FACTOR * source_rate * duration.as_secs_f64()
                && copy.size <= copy.max_size
            {
                return Ok((copy, None));
            }
            let tried_index = queue.iter().position(|node| Some(*node) == copy.node);
            queue.rotate_left(tried_index.unwrap_or(0) + 1);
        }
    }
}

/// The download of one archive, until a copy passes the caller's audit.
pub struct ArchiveDownload<'a> {
    target: Target<'a>,
    /// What had arrived of the other copies when the last one was complete.
    copies: Vec<PartialCopy>,
}

impl ArchiveDownload<'_> {
    /// Streams one node's copy to the path, and returns that node. An interrupted download resumes at
    /// the same node, or starts over at another. The path appears only when the copy is complete.
    ///
    /// The content is unverified. If the audit fails, call again with that node in `excluded`.
    /// `on_progress` gets the size of the copy so far.
    pub async fn read_copy(
        &mut self,
        excluded: NodeSet,
        mut on_progress: impl FnMut(u64),
    ) -> Result<NodeId, ClientError> {
        let (target, started_at) = (&self.target, Instant::now());
        let mut nodes = target.client.0.health.rank_nodes(target.client.now());
        nodes.retain(|node| !excluded.contains(*node));
        let mut copies = std::mem::take(&mut self.copies);
        copies.retain(|copy| copy.node.is_none_or(|node| !excluded.contains(node)));
        if copies.is_empty() {
            copies.push(target.create_copy()?);
        }
        let (sender, mut progress) = watch::channel(Progress::new());
        let (stop_sender, stop) = watch::channel(());
        // Only the first copy starts over at other nodes.
        let run_copy = |index: usize, mut copy: PartialCopy| {
            let (sender, mut stop, mut queue) = (&sender, stop.clone(), nodes.clone());
            queue.retain(|node| index == 0 || Some(*node) == copy.node);
            queue.sort_by_key(|node| Some(*node) != copy.node);
            async move {
                let report_progress = |node, size| {
                    sender.send_modify(|entries| _ = entries.insert(index, (node, size)))
                };
                let result = tokio::select! {
                    biased;
                    _ = stop.changed() => None,
                    result = target.complete_copy(&mut copy, queue.into(), report_progress) => Some(result),
                };
                (index, copy, result)
            }
        };
        let mut copy_count = copies.len();
        let mut downloads: FuturesUnordered<_> = (copies.into_iter().enumerate())
            .map(|(index, copy)| run_copy(index, copy))
            .collect();
        let start_trials =
            || target.find_better_copy(nodes.clone().into(), sender.subscribe(), started_at);
        let mut trials = pin!(start_trials());
        let (whole_copy, node) = loop {
            tokio::select! {
                Some((index, copy, Some(result))) = downloads.next() => match result {
                    Err(_) if index > 0 => sender.send_modify(|entries| _ = entries.remove(&index)),
                    result => break (copy, result?),
                },
                result = &mut trials => match result? {
                    (copy, Some(node)) => break (copy, node),
                    (copy, None) => {
                        downloads.push(run_copy(copy_count, copy));
                        copy_count += 1;
                        trials.set(start_trials());
                    }
                },
                _ = progress.changed() => on_progress(get_largest_size(&progress.borrow())),
            }
        };
        stop_sender.send_replace(());
        self.copies = downloads.map(|(_, copy, _)| copy).collect().await;
        let result = whole_copy.persist_file(&target.path).await;
        result.map_err(|error| target.convert_error(error))?;
        Ok(node)
    }
}

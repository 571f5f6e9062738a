//! Streams an archive to a file, and resumes by range after an interruption.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::StatusCode;
use hyper::header::{CONTENT_RANGE, ETAG, HeaderValue, IF_RANGE, RANGE};
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode;
use tally_protocol::{NodeId, NodeSet, RoundId, SigningKey};
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt, BufWriter};
use tokio::time::{Instant, sleep, timeout};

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
/// An archive may have this size whatever its round. The limit of a larger one takes two requests.
const UNCHECKED_SIZE: u64 = 32 << 20;
/// Generous limits of the bytes that an archive has for each part of its round.
const MAX_MANIFEST_SIZE: u64 = 64 << 20;
const MAX_SIZE_PER_CARRIER: u64 = 1 << 10;
const MAX_SETUP_SIZE_PER_NODE: u64 = 4 << 20;
const MAX_SHARE_SIZE_PER_LANE: u64 = 32 << 10;
/// A bid and its declaration can each be the only accepted item of a submission with 256 ids.
const MAX_SIZE_PER_BID: u64 = 128 << 10;

/// A prefix of one node's archive. No other node continues it, so that a failed audit has one culprit.
struct PartialCopy {
    writer: BufWriter<File>,
    size: u64,
    /// The node and the `ETag` of its archive, if it sent one.
    source: Option<(NodeId, HeaderValue)>,
    min_rate: f64,
    max_size: u64,
}

impl PartialCopy {
    /// Returns the `ETag` with which `node` can continue this copy.
    fn get_entity_tag(&self, node: NodeId) -> Option<&HeaderValue> {
        let (source, entity_tag) = self.source.as_ref()?;
        (*source == node && self.size > 0).then_some(entity_tag)
    }

    /// Appends the body of `response`, or starts over with it. The inner error is the node's.
    async fn write_body(
        &mut self,
        node: NodeId,
        mut response: HttpResponse,
        on_progress: &mut impl FnMut(u64),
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
            self.writer.rewind().await?;
            self.writer.get_ref().set_len(0).await?;
            (self.size, self.source) = (0, Some(node).zip(response.headers().get(ETAG).cloned()));
        }
        let (started_at, initial_size) = (Instant::now(), self.size);
        loop {
            match read_chunk(&mut response, IDLE_TIMEOUT).await {
                Ok(Some(chunk)) => {
                    self.writer.write_all(&chunk).await?;
                    self.size += chunk.len() as u64;
                }
                result => return Ok(result.map(drop).map_err(describe_error)),
            }
            on_progress(self.size);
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

    /// Streams the archive of `round` to `path`, and returns the node that served it. An
    /// interrupted download resumes at the same node, or starts over at another. `path` appears only when
    /// the download is complete.
    ///
    /// It is the full archive with `reader_key`, the exchange's key or a node's identity, and otherwise
    /// the public one.
    ///
    /// The content is unverified. If the audit fails, call again with that node in `excluded`.
    /// `on_progress` gets the size of the copy so far.
    pub async fn download_archive(
        &self,
        round: RoundId,
        reader_key: Option<&SigningKey>,
        path: &Path,
        excluded: NodeSet,
        mut on_progress: impl FnMut(u64),
    ) -> Result<NodeId, ClientError> {
        let fail = |error| ClientError::File {
            path: path.to_owned(),
            error,
        };
        let directory = path
            .parent()
            .filter(|parent| *parent != Path::new(""))
            .unwrap_or(Path::new("."));
        // A temporary file is for its owner only. The public archive gets the usual permissions.
        let builder = tempfile::Builder::new();
        let (temporary, document) = match reader_key {
            Some(key) => (
                builder.tempfile_in(directory),
                self.sign_document(round, "archive/full", key),
            ),
            None => (
                builder.make_in(directory, |path| std::fs::File::create_new(path)),
                Document::new(self.committee(), round, "archive"),
            ),
        };
        let (file, temporary_path) = temporary.map_err(fail)?.into_parts();
        let mut copy = PartialCopy {
            writer: BufWriter::with_capacity(1 << 20, File::from_std(file)),
            size: 0,
            source: None,
            min_rate: INITIAL_MIN_RATE,
            max_size: UNCHECKED_SIZE,
        };
        let nodes = self.0.health.rank_nodes(self.now()).into_iter();
        let mut search = Search {
            client: self,
            document,
            queue: nodes.filter(|node| !excluded.contains(*node)).collect(),
            failures: BTreeMap::new(),
        };
        let mut interruption_counts = BTreeMap::new();
        loop {
            let (node, response) = search.open_next(&copy).await?;
            let (old_size, old_min_rate) = (copy.size, copy.min_rate);
            let Err(message) = copy
                .write_body(node, response, &mut on_progress)
                .await
                .map_err(fail)?
            else {
                copy.writer.flush().await.map_err(fail)?;
                copy.writer.get_ref().sync_all().await.map_err(fail)?;
                temporary_path
                    .persist(path)
                    .map_err(|error| fail(error.error))?;
                return Ok(node);
            };
            search.failures.insert(node, Failure::Other(message));
            if copy.size > copy.max_size {
                copy.max_size = copy.max_size.max(self.get_max_archive_size(round).await);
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
            } else if copy.source.is_some() && copy.size != old_size {
                search.queue.push_front(node);
            }
        }
    }
}

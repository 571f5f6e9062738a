//! A prefix of one node's archive, and the thread that reads it.

use std::io::{self, Read};
use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{CONTENT_RANGE, ETAG, HeaderValue};
use tally_protocol::NodeId;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::http::body::{HttpResponse, describe_error, read_chunk};

/// How long the headers or the next chunk may take.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that falls [`IDLE_TIMEOUT`] behind this rate in bytes per second is asked again only after
/// the others. The limit halves each time, since the client's own link may be the cause.
const INITIAL_MIN_RATE: f64 = 8_000.0;
/// The chunks that wait for a reader. With HTTP/2 that is at most 4 MiB.
const MAX_QUEUED_CHUNKS: usize = 256;

/// `None` is the end of the archive.
type Chunk = Option<Bytes>;

/// One node's archive as it arrives. Reads block, and fail once the download has abandoned this copy.
#[derive(Debug)]
pub struct ArchiveReader {
    node: NodeId,
    chunks: mpsc::Receiver<Chunk>,
    unread: Chunk,
}

impl ArchiveReader {
    /// The node that sends this copy.
    pub fn node(&self) -> NodeId {
        self.node
    }
}

impl Read for ArchiveReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.as_ref().is_some_and(Bytes::is_empty) {
            let chunk = (!self.chunks.is_closed()).then(|| self.chunks.blocking_recv());
            self.unread = chunk.flatten().ok_or(io::ErrorKind::ConnectionAborted)?;
        }
        self.unread.as_mut().map_or(Ok(0), |unread| {
            let part = unread.split_to(unread.len().min(buffer.len()));
            (&part[..]).read(buffer)
        })
    }
}

/// Starts a thread that reads a copy. Its output is `None` if it rejects the copy.
pub(super) type SpawnReader<'a, T> = &'a (dyn Fn(ArchiveReader) -> JoinHandle<Option<T>> + Sync);

#[derive(Clone, Copy, Default)]
pub(super) struct CopyProgress {
    pub node: Option<NodeId>,
    pub size: u64,
    /// How long the download has waited for the reader, and so not for the node.
    pub blocked_time: Duration,
}

/// No other node continues a copy, so that a rejected one has one culprit.
pub(super) struct PartialCopy<T> {
    pub progress: CopyProgress,
    /// The `ETag` of that node's archive, if it sent one.
    pub entity_tag: Option<HeaderValue>,
    pub min_rate: f64,
    reader: Option<(mpsc::Sender<Chunk>, JoinHandle<Option<T>>)>,
    /// Whether the reader takes no more bytes, because it has them all or has stopped.
    pub awaits_verdict: bool,
}

impl<T> PartialCopy<T> {
    pub fn new() -> Self {
        Self {
            progress: CopyProgress::default(),
            entity_tag: None,
            min_rate: INITIAL_MIN_RATE,
            reader: None,
            awaits_verdict: false,
        }
    }

    /// Returns the `ETag` with which `node` can continue this copy.
    pub fn get_entity_tag(&self, node: NodeId) -> Option<&HeaderValue> {
        let can_continue = self.progress.node == Some(node) && self.progress.size > 0;
        self.entity_tag.as_ref().filter(|_| can_continue)
    }

    /// Checks that `response` continues this copy, or else starts over with a new reader.
    pub fn accept_headers(
        &mut self,
        node: NodeId,
        response: &HttpResponse,
        spawn_reader: SpawnReader<T>,
    ) -> Result<(), String> {
        if response.status() == StatusCode::PARTIAL_CONTENT {
            let size = self.progress.size;
            let range = response.headers().get(CONTENT_RANGE);
            let is_expected = self.get_entity_tag(node).is_some()
                && range.is_some_and(|range| {
                    (range.as_bytes()).starts_with(format!("bytes {size}-").as_bytes())
                });
            return (is_expected.then_some(()))
                .ok_or_else(|| format!("the response does not start at byte {size}"));
        }
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let unread = Some(Bytes::new());
        let thread = spawn_reader(ArchiveReader {
            node,
            chunks,
            unread,
        });
        (self.progress.node, self.progress.size) = (Some(node), 0);
        self.entity_tag = response.headers().get(ETAG).cloned();
        self.reader = Some((sender, thread));
        Ok(())
    }

    /// Passes the body of `response` to the reader, until [`Self::awaits_verdict`]. `check_progress` runs
    /// after each chunk. The error is the node's.
    pub async fn read_body<F: Future<Output = Result<(), String>>>(
        &mut self,
        mut response: HttpResponse,
        mut check_progress: impl FnMut(CopyProgress) -> F,
    ) -> Result<(), String> {
        let (sender, _) = self.reader.as_ref().expect("the headers are accepted");
        let (started_at, initial) = (Instant::now(), self.progress);
        loop {
            let chunk = tokio::select! {
                chunk = read_chunk(&mut response, IDLE_TIMEOUT) => chunk.map_err(describe_error)?,
                () = sender.closed() => None,
            };
            let (length, arrival) = (chunk.as_ref().map(Bytes::len), Instant::now());
            let (Ok(()), Some(length)) = (sender.send(chunk).await, length) else {
                self.awaits_verdict = true;
                return Ok(());
            };
            self.progress.size += length as u64;
            check_progress(self.progress).await?;
            self.progress.blocked_time += arrival.elapsed();
            let blocked_time = self.progress.blocked_time - initial.blocked_time;
            let due_time = (started_at.elapsed()).saturating_sub(IDLE_TIMEOUT + blocked_time);
            if ((self.progress.size - initial.size) as f64) < self.min_rate * due_time.as_secs_f64()
            {
                let message = format!("the response is slower than {} bytes/s", self.min_rate);
                self.min_rate /= 2.0;
                return Err(message);
            }
        }
    }

    /// Returns the node and the reader's output, and empties this copy.
    pub async fn wait_for_verdict(&mut self) -> (NodeId, Option<T>) {
        let (node, (_, thread)) =
            (self.progress.node.zip(self.reader.as_mut())).expect("the copy awaits a verdict");
        let output = thread.await;
        (self.reader, self.entity_tag, self.awaits_verdict) = (None, None, false);
        let resume_panic =
            |error: tokio::task::JoinError| std::panic::resume_unwind(error.into_panic());
        (node, output.unwrap_or_else(resume_panic))
    }
}

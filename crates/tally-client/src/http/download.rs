//! Requests that any one node can answer: documents, archives and proposals.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Digest, NodeId, NodeSet, PublishedClaims, PublishedResult, RoundId, SignedProposal, Statement,
    VerifiedRound,
};
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::time::{Instant, sleep_until};

use super::connection::Body;
use super::{Client, ClientError};
use crate::{DocumentError, MAX_DOCUMENT_SIZE, decode_claims, decode_result, decode_round};

/// How long a node may take to start a response before the next node is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The time between requests while waiting for a document that does not exist yet.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// A node checks every key of a roster before it answers a proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(60);
const PROPOSAL_HEDGE_DELAY: Duration = Duration::from_secs(3);

/// Finds nodes that answer one `GET`, and remembers why the others did not.
struct Search<'a> {
    client: &'a Client,
    path: String,
    subject: String,
    queue: VecDeque<NodeId>,
    /// Until then a node that fails is asked again. Without it, each node is asked once.
    retry_until: Option<Instant>,
    errors: BTreeMap<NodeId, ClientError>,
}

impl Search<'_> {
    /// Returns the first successful response. Only its body is read.
    async fn open_next(&mut self) -> Result<(NodeId, Body), ClientError> {
        let (client, path) = (self.client, self.path.as_str());
        let open = |node| async move {
            let result = async {
                client
                    .get_connection(node)?
                    .open(path, None, HEADER_TIMEOUT)
                    .await
            };
            (node, result.await)
        };
        let (mut requests, mut pending) = (FuturesUnordered::new(), NodeSet::default());
        let (mut next_request_at, mut request_count) = (Instant::now(), 1);
        while !(requests.is_empty() && self.queue.is_empty())
            && self.retry_until.is_none_or(|end| Instant::now() < end)
        {
            tokio::select! {
                biased;
                Some((node, result)) = requests.next() => {
                    pending.remove(node);
                    match result {
                        Ok(body) => {
                            self.queue.extend(pending.iter());
                            return Ok((node, body));
                        }
                        Err(error) => self.errors.insert(node, error),
                    };
                    if self.retry_until.is_some() {
                        self.queue.push_back(node);
                        next_request_at = next_request_at.min(Instant::now() + POLL_INTERVAL);
                    } else {
                        (next_request_at, request_count) = (Instant::now(), 2);
                    }
                }
                () = sleep_until(next_request_at) => {
                    for node in self.queue.drain(..self.queue.len().min(request_count)) {
                        pending.insert(node);
                        requests.push(open(node));
                    }
                    next_request_at = Instant::now() + HEDGE_DELAY;
                }
            }
        }
        let errors = std::mem::take(&mut self.errors).into_values().collect();
        Err(ClientError::Unavailable {
            subject: self.subject.clone(),
            errors,
        })
    }

    /// Records that the body from `node` is unusable. The node is not asked again.
    fn reject_node(&mut self, node: NodeId, message: String) {
        self.errors
            .insert(node, ClientError::Node { node, message });
    }

    async fn get_document<T>(
        mut self,
        decode: impl Fn(&[u8]) -> Result<T, DocumentError>,
    ) -> Result<T, ClientError> {
        loop {
            let (node, body) = self.open_next().await?;
            let bytes = body.read_to_end(MAX_DOCUMENT_SIZE).await;
            match bytes.and_then(|bytes| decode(&bytes).map_err(|error| error.to_string())) {
                Ok(document) => return Ok(document),
                Err(message) => self.reject_node(node, message),
            }
        }
    }

    fn with_timeout(self, timeout: Duration) -> Self {
        // A year stands for "no timeout", which `Instant` cannot represent.
        let timeout = timeout.min(Duration::from_secs(365 * 86_400));
        Self {
            retry_until: Some(Instant::now() + timeout),
            ..self
        }
    }
}

impl Client {
    /// Starts a search for `/v1/rounds/{round}` or one of its `resource`s.
    fn create_search(&self, round: RoundId, resource: Option<&str>) -> Search<'_> {
        let (path, subject) = match resource {
            None => (format!("/v1/rounds/{round}"), format!("round {round}")),
            Some(name) => (
                format!("/v1/rounds/{round}/{name}"),
                format!("the {name} of round {round}"),
            ),
        };
        let queue = self.0.health.rank_nodes(self.now()).into();
        Search {
            client: self,
            path,
            subject,
            queue,
            retry_until: None,
            errors: BTreeMap::new(),
        }
    }

    /// Returns the certified manifest and keys of `round`, from the first node that has them.
    pub async fn get_round(&self, round: RoundId) -> Result<Arc<VerifiedRound>, ClientError> {
        let decode = |bytes: &[u8]| decode_round(self.committee(), round, bytes);
        self.create_search(round, None)
            .get_document(decode)
            .await
            .map(Arc::new)
    }

    /// Repeats [`Self::get_round`] until it succeeds or `timeout` passes.
    pub async fn wait_for_round(
        &self,
        round: RoundId,
        timeout: Duration,
    ) -> Result<Arc<VerifiedRound>, ClientError> {
        let decode = |bytes: &[u8]| decode_round(self.committee(), round, bytes);
        self.create_search(round, None)
            .with_timeout(timeout)
            .get_document(decode)
            .await
            .map(Arc::new)
    }

    /// Returns the certified result of `round`, from the first node that has it.
    pub async fn get_result(&self, round: &VerifiedRound) -> Result<PublishedResult, ClientError> {
        let search = self.create_search(round.id(), Some("result"));
        search
            .get_document(|bytes| decode_result(round, bytes))
            .await
    }

    /// Repeats [`Self::get_result`] until it succeeds or `timeout` passes.
    pub async fn wait_for_result(
        &self,
        round: &VerifiedRound,
        timeout: Duration,
    ) -> Result<PublishedResult, ClientError> {
        let search = self
            .create_search(round.id(), Some("result"))
            .with_timeout(timeout);
        search
            .get_document(|bytes| decode_result(round, bytes))
            .await
    }

    /// Returns the certified claims of a completed round, from the first node that has them.
    pub async fn get_claims(
        &self,
        round: &VerifiedRound,
        result: &PublishedResult,
    ) -> Result<PublishedClaims, ClientError> {
        let search = self.create_search(round.id(), Some("claims"));
        search
            .get_document(|bytes| decode_claims(round, result, bytes))
            .await
    }

    /// Streams the archive of `round` to `path`, starting again on another node if one fails, and
    /// returns the node that served it. `path` appears only when the download is complete.
    ///
    /// The content is unverified. If the audit fails, call again with that node in `excluded`.
    /// `on_progress` gets the number of bytes received from the current node.
    pub async fn download_archive(
        &self,
        round: RoundId,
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
        let mut search = self.create_search(round, Some("archive"));
        search.queue.retain(|node| !excluded.contains(*node));
        loop {
            let (node, mut body) = search.open_next().await?;
            // An archive is public, so it gets the usual permissions instead of a temporary file's.
            let temporary =
                tempfile::Builder::new().make_in(directory, |path| std::fs::File::create_new(path));
            let (file, temporary_path) = temporary.map_err(fail)?.into_parts();
            let mut writer = BufWriter::with_capacity(1 << 20, tokio::fs::File::from_std(file));
            let message = loop {
                match body.read_chunk().await {
                    Ok(Some(chunk)) => writer.write_all(&chunk).await.map_err(fail)?,
                    Ok(None) => {
                        writer.flush().await.map_err(fail)?;
                        writer.get_ref().sync_all().await.map_err(fail)?;
                        temporary_path
                            .persist(path)
                            .map_err(|error| fail(error.error))?;
                        return Ok(node);
                    }
                    Err(message) => break message,
                }
                on_progress(body.size());
            };
            search.reject_node(node, message);
        }
    }

    /// Passes `proposal` to the log through one node, and returns the digest to look for in the
    /// nodes' statuses. Only they show whether it was logged and adopted; if it does not appear,
    /// proposing it again is safe.
    pub async fn propose(&self, proposal: &SignedProposal) -> Result<Digest, ClientError> {
        let bytes = Bytes::from(encode_versioned(proposal));
        let post = |node| {
            let body = Some(("application/octet-stream", bytes.clone()));
            async move {
                self.get_connection(node)?
                    .open("/v1/proposals", body, PROPOSAL_TIMEOUT)
                    .await
            }
        };
        let mut queue = self.0.health.rank_nodes(self.now()).into_iter();
        let (mut requests, mut errors) = (FuturesUnordered::new(), Vec::<ClientError>::new());
        let is_final = |error: &&ClientError| error.code().is_some_and(|code| !code.is_retryable());
        while errors.iter().filter(is_final).count() < self.committee().weak_quorum() {
            requests.extend(queue.next().map(post));
            match tokio::time::timeout(PROPOSAL_HEDGE_DELAY, requests.next()).await {
                Ok(Some(Ok(_))) => return Ok(proposal.proposal.get_digest(self.committee())),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(ClientError::Unavailable {
            subject: "an acknowledgement of the proposal".to_owned(),
            errors,
        })
    }
}

//! Finds a node that serves an archive, or the rest of one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::header::{IF_RANGE, RANGE};
use tally_protocol::api::ErrorCode;
use tally_protocol::{NodeId, NodeSet};
use tokio::time::{Instant, sleep, timeout};

use super::copy::{IDLE_TIMEOUT, PartialCopy};
use crate::http::body::HttpResponse;
use crate::http::{Client, ClientError, check_response};
use crate::{Document, Failure};

/// How long a node may take to start a response before the next node is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long, and how often, nodes that are at a limit, or are sorting the archive, are asked again.
const BUSY_TIMEOUT: Duration = Duration::from_secs(300);
const BUSY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A node reads the rest of the archive before it resumes a download, to learn its length. The copy's size
/// at this rate, in bytes per second, is the allowance for that.
const MIN_MEASURING_RATE: u64 = 100_000_000;

/// The nodes to ask, and why the others did not serve the archive.
pub(super) struct Search<'a> {
    pub client: &'a Client,
    pub document: Document,
    pub queue: VecDeque<NodeId>,
    pub failures: BTreeMap<NodeId, Failure>,
}

impl Search<'_> {
    /// Returns the first successful response to a request for the rest of `copy`.
    pub async fn open_next<T>(
        &mut self,
        copy: &PartialCopy<T>,
    ) -> Result<(NodeId, HttpResponse), ClientError> {
        let (client, document) = (self.client, &self.document);
        let resume_timeout =
            IDLE_TIMEOUT + Duration::from_secs(copy.progress.size / MIN_MEASURING_RATE);
        let open = |node, delay| async move {
            sleep(delay).await;
            let (mut builder, mut header_timeout) = (hyper::Request::builder(), IDLE_TIMEOUT);
            if let Some(entity_tag) = copy.get_entity_tag(node) {
                builder = builder
                    .header(RANGE, format!("bytes={}-", copy.progress.size))
                    .header(IF_RANGE, entity_tag);
                header_timeout = resume_timeout;
            }
            let path = document.get_path(node);
            let result = client
                .send_request(node, builder, (&path, None), header_timeout)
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
                    resume_timeout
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

//! Requests that any one node can answer: documents and proposals.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Digest, LaneCurve, LaneIndex, NodeId, PublicKey, PublishedResult, ResultOverview, RosterEntry,
    RoundId, SignedProposal, SigningKey, Statement, VerifiedRound,
};

use super::driver::Driver;
use super::{Client, ClientError, check_response};
use crate::{
    Document, DocumentError, Download, decode_curve, decode_overview, decode_result,
    decode_roster_entry, decode_round, decode_whole_round, find_shard,
};

/// A node checks every key of a roster before it answers a proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(60);
const PROPOSAL_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A proposal with more bytes is uploaded to one node at a time.
const MAX_HEDGED_SIZE: usize = 64 << 10;
/// From this size on, TCP's windows make an upload take over ten round trips, so it goes to a near node.
const MIN_PROBED_SIZE: usize = 8 << 20;
/// The bytes per second that the first delay and the timeout allow for.
const EXPECTED_UPLOAD_RATE: f64 = 2e6;
const MIN_UPLOAD_RATE: f64 = 32e3;

impl Client {
    /// Returns `/v1/rounds/{round}/{resource}` from the first node whose copy passes `decode`. With a
    /// `timeout`, nodes that do not have it are asked again until then.
    pub async fn get_document<T>(
        &self,
        round: RoundId,
        resource: &str,
        timeout: Option<Duration>,
        decode: impl Fn(&[u8]) -> Result<T, DocumentError>,
    ) -> Result<T, ClientError> {
        let document = Document::new(self.committee(), round, resource);
        self.download_document(document, timeout, decode).await
    }

    /// Names `/v1/rounds/{round}/{resource}`, in a request that `key` signs.
    pub(super) fn sign_document(
        &self,
        round: RoundId,
        resource: &str,
        key: &SigningKey,
    ) -> Document {
        let document = Document::new(self.committee(), round, resource);
        document.sign(self.committee(), key, super::get_wall_time())
    }

    pub(super) async fn download_document<T>(
        &self,
        document: Document,
        timeout: Option<Duration>,
        decode: impl Fn(&[u8]) -> Result<T, DocumentError>,
    ) -> Result<T, ClientError> {
        let retry_until = timeout.map(|timeout| self.now().saturating_add(timeout));
        let mut driver = Driver::new(
            self,
            Download::new(document.clone(), self.now(), retry_until),
        );
        loop {
            driver.run_until(|_| false).await;
            let download = &mut driver.operation;
            match download.body().map(|body| decode(body)) {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) => {
                    download.reject_body(self.now(), &self.0.health, error.to_string())
                }
                None if download.is_absent(self.committee()) => {
                    return Err(ClientError::Absent {
                        subject: document.subject,
                    });
                }
                None => {
                    // With an outdated committee file every copy is invalid, and only a status says why.
                    if let Some(node) = download.last_invalid_source()
                        && let Err(error) = self.get_status(node).await
                        && error.code() == Some(ErrorCode::OtherCommittee)
                    {
                        // One node's error is not final, so a waiting command would retry with that file.
                        return Err(match self.get_current_round().await {
                            Err(confirmed) if confirmed.code() == error.code() => confirmed,
                            _ => error,
                        });
                    }
                    return Err(ClientError::from_failures(
                        document.subject,
                        download.failures(),
                    ));
                }
            }
        }
    }

    /// Returns the certified lanes and keys of `round`, without its roster.
    pub async fn get_terms(&self, round: RoundId) -> Result<Arc<VerifiedRound>, ClientError> {
        let decode = |bytes: &[u8]| decode_round(self.committee(), round, bytes).map(Arc::new);
        self.get_document(round, "terms", None, decode).await
    }

    /// Repeats [`Self::get_terms`] until it succeeds or `timeout` passes.
    pub async fn wait_for_terms(
        &self,
        round: RoundId,
        timeout: Duration,
    ) -> Result<Arc<VerifiedRound>, ClientError> {
        let decode = |bytes: &[u8]| decode_round(self.committee(), round, bytes).map(Arc::new);
        (self.get_document(round, "terms", Some(timeout), decode)).await
    }

    /// Returns the roster entry of `key`, or `None` if a weak quorum says that it has none.
    pub async fn find_roster_entry(
        &self,
        round: &VerifiedRound,
        key: &PublicKey,
    ) -> Result<Option<RosterEntry>, ClientError> {
        let decode = |bytes: &[u8]| decode_roster_entry(round, key, bytes).map(Some);
        // A pooled client has no home shard.
        let shard = find_shard(round, key).filter(|_| !self.0.shard_health.is_empty());
        let document = Document::new(self.committee(), round.id(), &format!("carriers/{key}"));
        match (self.download_document(document.with_shard(shard), None, decode)).await {
            Err(ClientError::Absent { .. }) => Ok(None),
            result => result,
        }
    }

    /// Returns the certified manifest and keys of `round`, with its roster.
    pub async fn get_round(&self, round: RoundId) -> Result<Arc<VerifiedRound>, ClientError> {
        self.get_document(round, "", None, |bytes| {
            decode_whole_round(self.committee(), round, bytes).map(Arc::new)
        })
        .await
    }

    /// Repeats [`Self::get_round`] until it succeeds or `timeout` passes.
    pub async fn wait_for_round(
        &self,
        round: RoundId,
        timeout: Duration,
    ) -> Result<Arc<VerifiedRound>, ClientError> {
        self.get_document(round, "", Some(timeout), |bytes| {
            decode_whole_round(self.committee(), round, bytes).map(Arc::new)
        })
        .await
    }

    /// Returns the certified result of `round`, with every curve.
    pub async fn get_result(&self, round: &VerifiedRound) -> Result<PublishedResult, ClientError> {
        self.get_document(round.id(), "result", None, |bytes| {
            decode_result(round, bytes)
        })
        .await
    }

    /// Repeats [`Self::get_result`] until it succeeds or `timeout` passes.
    pub async fn wait_for_result(
        &self,
        round: &VerifiedRound,
        timeout: Duration,
    ) -> Result<PublishedResult, ClientError> {
        self.get_document(round.id(), "result", Some(timeout), |bytes| {
            decode_result(round, bytes)
        })
        .await
    }

    /// Returns the certified result of `round` without its curves.
    pub async fn get_result_overview(
        &self,
        round: &VerifiedRound,
    ) -> Result<ResultOverview, ClientError> {
        self.get_document(round.id(), "result/overview", None, |bytes| {
            decode_overview(round, bytes)
        })
        .await
    }

    /// Returns the curve of one `lane` of `overview`.
    pub async fn get_lane_curve(
        &self,
        overview: &ResultOverview,
        lane: LaneIndex,
    ) -> Result<LaneCurve, ClientError> {
        let (round, resource) = (
            overview.certificate.statement.round,
            format!("result/lanes/{lane}"),
        );
        self.get_document(round, &resource, None, |bytes| {
            decode_curve(overview, lane, bytes)
        })
        .await
    }

    /// Passes `proposal` to the log through one node, and returns the digest to look for in the
    /// nodes' statuses. Only they show whether it was logged and adopted; if it does not appear,
    /// proposing it again is safe.
    pub async fn propose(&self, proposal: &SignedProposal) -> Result<Digest, ClientError> {
        let node = self.post_proposal(proposal, |_| 0).await?;
        // That node may be cut off from the log, so the next call starts with another.
        self.0.health.lock().demote_node(node, self.now());
        Ok(proposal.proposal.get_digest(self.committee()))
    }

    /// Does what [`Self::propose`] does, but tries the nodes with the lowest `get_penalty` first,
    /// and returns the node that took the proposal.
    pub async fn post_proposal(
        &self,
        proposal: &SignedProposal,
        get_penalty: impl Fn(NodeId) -> usize,
    ) -> Result<NodeId, ClientError> {
        let bytes = Bytes::from(encode_versioned(proposal));
        let get_upload_time = |rate| Duration::from_secs_f64(bytes.len() as f64 / rate);
        let max_timeout = PROPOSAL_TIMEOUT + get_upload_time(MIN_UPLOAD_RATE);
        let post = |node| {
            let target = (
                "/v1/proposals",
                Some(("application/octet-stream", bytes.clone())),
            );
            async move {
                let request =
                    self.send_request(node, hyper::Request::builder(), target, max_timeout);
                (check_response(request.await).await)
                    .map(|_| node)
                    .map_err(|failure| ClientError::from_failure(node, failure))
            }
        };
        let mut nodes = self.0.health.rank_nodes(self.now());
        if bytes.len() >= MIN_PROBED_SIZE {
            self.prefer_near_nodes(&mut nodes).await;
        }
        nodes.sort_by_key(|node| get_penalty(*node));
        let mut queue = nodes.into_iter();
        let (mut requests, mut errors) = (FuturesUnordered::new(), Vec::<ClientError>::new());
        let is_final = |error: &&ClientError| error.code().is_some_and(|code| !code.is_retryable());
        let mut delay = PROPOSAL_HEDGE_DELAY + get_upload_time(EXPECTED_UPLOAD_RATE);
        while errors.iter().filter(is_final).count() < self.committee().weak_quorum() {
            requests.extend(queue.next().map(post));
            match tokio::time::timeout(delay, requests.next()).await {
                Ok(Some(Ok(node))) => return Ok(node),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => break,
                // The client's own link may be slow, and copies would share it.
                Err(_) if bytes.len() > MAX_HEDGED_SIZE && queue.len() > 0 => {
                    requests.clear();
                    delay = max_timeout.min(delay * 2);
                }
                Err(_) => {}
            }
        }
        Err(ClientError::Unavailable {
            subject: "an acknowledgement of the proposal".to_owned(),
            errors,
        })
    }
}

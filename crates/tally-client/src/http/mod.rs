//! Drives the core with tokio and HTTP. A node's connection is shared by all requests to it.

mod archive;
mod awards;
mod body;
mod chain;
mod download;
mod driver;
mod endpoint;
mod participation;
mod placements;
mod pool;
mod routing;
mod selection;
mod timings;
mod watcher;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::Method;
use hyper::header::CONTENT_TYPE;
use tally_protocol::api::{ApiError, ErrorCode, NodeStatus};
use tally_protocol::{
    Committee, Manifest, NodeId, Submission, Timestamp, VerifiedRound, get_wall_time,
};
use tokio::sync::OnceCell;
use tokio::time::Instant;

pub use self::archive::{ArchiveReader, ArchiveRequest, create_archive_file};
pub use self::awards::RecordReader;
use self::body::{HttpResponse, describe_error, read_body};
use self::driver::Driver;
use self::endpoint::BoxError;
pub use self::endpoint::{Socket, SocketLayer};
use self::pool::Pool;
use self::routing::{Connections, ShardedRoundCache};
pub use self::selection::SelectionRegister;
pub use self::watcher::Watcher;
use crate::request::parse_error;
use crate::watch::get_clock_offset_ms;
use crate::{
    Call, DeliveryOptions, Failure, ItemReport, NodeHealth, Profile, Report, Request, Router,
    Transfer, find_shard,
};

const MAX_ERROR_SIZE: usize = 64 << 10;
/// A new connection and a status take this long at a round trip of 50 ms.
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);

/// Why a request to the committee failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The committee file's entry for a node is unusable.
    #[error("cannot use node {node}: {message}")]
    Configuration {
        /// The node.
        node: NodeId,
        /// What is wrong.
        message: String,
    },
    /// A node answered with an error.
    #[error("node {node}: {error}")]
    Api {
        /// The node.
        node: NodeId,
        /// Its answer.
        error: ApiError,
    },
    /// A node did not answer, or its answer is invalid.
    #[error("node {node}: {message}")]
    Node {
        /// The node.
        node: NodeId,
        /// What failed.
        message: String,
    },
    /// Other runs kept overtaking [`SelectionRegister::commit_lanes`].
    #[error("another run is selecting the re-listed lanes of the round; try again")]
    Preempted,
    /// No node gave a usable answer.
    #[error(
        "cannot get {subject} from the committee ({})",
        describe_errors(errors)
    )]
    Unavailable {
        /// What was requested.
        subject: String,
        /// The last error of each node that failed.
        errors: Vec<ClientError>,
    },
    /// A weak quorum says that there is no such document.
    #[error("the committee does not have {subject}")]
    Absent {
        /// What was requested.
        subject: String,
    },
    /// A certified successor runs the rounds now.
    #[error("a successor has replaced the committee: run `tally committee update`")]
    Replaced,
    /// A local file cannot be written.
    #[error("cannot write {}: {error}", path.display())]
    File {
        /// The file.
        path: std::path::PathBuf,
        /// The cause.
        error: std::io::Error,
    },
}

impl ClientError {
    fn from_failure(node: NodeId, failure: Failure) -> Self {
        match failure {
            Failure::Api(error) => Self::Api { node, error },
            Failure::Other(message) => Self::Node { node, message },
        }
    }

    fn from_failures(subject: String, failures: &BTreeMap<NodeId, Failure>) -> Self {
        let errors = failures
            .iter()
            .map(|(node, failure)| Self::from_failure(*node, failure.clone()));
        Self::Unavailable {
            subject,
            errors: errors.collect(),
        }
    }

    /// The code that the node answered, or that most of the answering nodes did.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Absent { .. } => Some(ErrorCode::NotFound),
            Self::Replaced => Some(ErrorCode::OtherCommittee),
            _ => self.get_api_error().map(|error| error.code),
        }
    }

    /// Returns whether a retry cannot succeed, by a certificate or the word of a weak quorum.
    pub fn is_final(&self, committee: &Committee) -> bool {
        match self {
            Self::Api { .. } | Self::Node { .. } => false,
            Self::Unavailable { errors, .. } => {
                let codes = errors.iter().filter_map(Self::code);
                codes.filter(|code| !code.is_retryable()).count() >= committee.weak_quorum()
            }
            _ => true,
        }
    }

    /// Returns a node's answer with [`Self::code`].
    pub fn get_api_error(&self) -> Option<&ApiError> {
        match self {
            Self::Api { error, .. } => Some(error),
            Self::Unavailable { errors, .. } => find_typical_error(errors)?.get_api_error(),
            _ => None,
        }
    }
}

/// Returns an error with the most frequent API code, or any error if no node answered with one.
fn find_typical_error(errors: &[ClientError]) -> Option<&ClientError> {
    errors.iter().max_by_key(|error| {
        errors
            .iter()
            .filter(|other| other.code().is_some() && other.code() == error.code())
            .count()
    })
}

fn describe_errors(errors: &[ClientError]) -> String {
    match (errors.len(), find_typical_error(errors)) {
        (_, None) => "no node answered in time".to_owned(),
        (1, Some(error)) => error.to_string(),
        (count, Some(error)) => format!("{count} nodes failed, for example {error}"),
    }
}

/// The parameters of [`Client::submit`].
#[derive(Clone, Debug)]
pub struct SubmitOptions {
    /// How long to try, after the last submission that reached a node, before reporting the
    /// remaining items as unknown.
    pub timeout: Duration,
    /// When nodes stop admitting these items. See [`DeliveryOptions::deadline`].
    pub deadline: Option<Timestamp>,
    /// Whether an earlier call has sent some of these items. See [`Transfer::mark_resent`].
    pub is_resent: bool,
    /// The node to try first, instead of the client's preferred one.
    pub first_node: Option<NodeId>,
    /// The submissions' round, for [`Transfer::set_round`]. Without it, the client downloads the round's
    /// terms during its first upload, and starts again if the round has several shards.
    pub round: Option<Arc<VerifiedRound>>,
    /// The carrier's index in the roster, for [`Transfer::set_carrier_index`].
    pub carrier_index: Option<tally_protocol::CarrierIndex>,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            timeout: DeliveryOptions::default().timeout,
            deadline: None,
            is_resent: false,
            first_node: None,
            round: None,
            carrier_index: None,
        }
    }
}

/// A client of one committee. Clones share connections and what is known about the nodes' health.
#[derive(Clone, Debug)]
pub struct Client(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    committee: Committee,
    connections: Connections,
    router: Mutex<Router>,
    /// Set once a download of the placements has ended.
    placements_load: OnceCell<()>,
    /// Held during a download of the placements that `wrong_shard` has caused.
    refresh_lock: tokio::sync::Mutex<()>,
    /// Separate clients share it.
    sharded_round: Arc<ShardedRoundCache>,
    health: NodeHealth,
    /// For a [`Profile::Pooled`], the health of each shard's machines.
    shard_health: Vec<NodeHealth>,
    created_at: Instant,
}

impl Client {
    /// Creates one carrier's client. It connects to a node when it first needs to.
    pub fn new(committee: Committee) -> Result<Self, ClientError> {
        Self::with_profile(committee, Profile::Carrier)
    }

    /// Does what [`Self::new`] does for any `profile`.
    pub fn with_profile(committee: Committee, profile: Profile) -> Result<Self, ClientError> {
        let (connections, router) = (Connections::new(&committee)?, Router::new(&committee));
        let routing = (router, OnceCell::new(), Arc::default());
        Ok(Self::from_parts(committee, connections, routing, profile))
    }

    /// Returns another carrier's client, which shares only the committee and the TLS settings with
    /// this one, and starts with its placements. Its sockets pass through `layer`.
    pub fn create_separate(&self, layer: Arc<dyn SocketLayer>) -> Self {
        let connections = self.0.connections.create_separate(layer);
        let routing = (
            self.lock_router().create_separate(),
            self.0.placements_load.clone(),
            self.0.sharded_round.clone(),
        );
        Self::from_parts(
            self.committee().clone(),
            connections,
            routing,
            Profile::Carrier,
        )
    }

    fn from_parts(
        committee: Committee,
        connections: Connections,
        (router, placements_load, sharded_round): (Router, OnceCell<()>, Arc<ShardedRoundCache>),
        profile: Profile,
    ) -> Self {
        let create_health =
            || NodeHealth::with_profile(&committee, RandomState::new().hash_one(()), profile);
        let shard_count = match profile {
            Profile::Carrier => 0,
            Profile::Pooled => Manifest::MAX_SHARDS,
        };
        Self(Arc::new(Shared {
            health: create_health(),
            shard_health: (0..shard_count).map(|_| create_health()).collect(),
            committee,
            connections,
            router: Mutex::new(router),
            placements_load,
            sharded_round,
            refresh_lock: tokio::sync::Mutex::default(),
            created_at: Instant::now(),
        }))
    }

    /// The pinned committee.
    pub fn committee(&self) -> &Committee {
        &self.0.committee
    }

    fn now(&self) -> Duration {
        self.0.created_at.elapsed()
    }

    /// Does [`send_request`] with the coordinator of `node`.
    async fn send_request(
        &self,
        node: NodeId,
        builder: hyper::http::request::Builder,
        target: (&str, Option<(&str, Bytes)>),
        header_timeout: Duration,
    ) -> Result<HttpResponse, BoxError> {
        let pool = self.0.connections.get_coordinator_pool(node)?;
        send_request(&pool, builder, target, header_timeout).await
    }

    /// Sends `submission` with failover until every item has a verified verdict or the timeout
    /// passes. Sending the same bytes again, also from another process, is always safe.
    pub async fn submit(&self, submission: Submission, options: SubmitOptions) -> Report {
        self.submit_all(vec![submission], options).await.remove(0)
    }

    /// Does what [`Self::submit`] does for one carrier's `submissions`, and keeps their order.
    pub async fn submit_all(
        &self,
        submissions: Vec<Submission>,
        options: SubmitOptions,
    ) -> Vec<Report> {
        self.submit_with_progress(submissions, options, |_, _, _| {})
            .await
    }

    /// Does what [`Self::submit_all`] does. As soon as an item is accepted or refused, `on_verdict`
    /// gets the index of its submission and its index in that.
    pub async fn submit_with_progress(
        &self,
        submissions: Vec<Submission>,
        options: SubmitOptions,
        mut on_verdict: impl FnMut(usize, usize, &ItemReport),
    ) -> Vec<Report> {
        let (None, Some(first)) = (&options.round, submissions.first()) else {
            return self.run_transfer(submissions, options, on_verdict).await;
        };
        // The upload does not wait for the terms, which a round with one shard does not need.
        let sharded_round = self.wait_for_sharded_round(first.header().round, options.timeout);
        let mut is_resent = options.is_resent;
        let first_transfer = async {
            is_resent = true;
            (self.run_transfer(submissions.clone(), options.clone(), &mut on_verdict)).await
        };
        let round = tokio::select! {
            biased;
            Some(round) = sharded_round => Some(round),
            reports = first_transfer => return reports,
        };
        let options = SubmitOptions {
            round,
            is_resent,
            ..options
        };
        self.run_transfer(submissions, options, on_verdict).await
    }

    async fn run_transfer(
        &self,
        submissions: Vec<Submission>,
        options: SubmitOptions,
        mut on_verdict: impl FnMut(usize, usize, &ItemReport),
    ) -> Vec<Report> {
        if let Some((round, first)) = options.round.as_ref().zip(submissions.first())
            && find_shard(round, &first.header().carrier).is_some()
        {
            self.lock_router().add_round(round);
            self.load_placements().await;
        }
        let offset_ms = get_clock_offset_ms(get_wall_time(), self.now());
        let convert_time =
            |time: Timestamp| Duration::from_millis(time.0.saturating_add_signed(-offset_ms));
        let delivery_options = DeliveryOptions {
            timeout: options.timeout,
            deadline: options.deadline.map(convert_time),
            clock_offset_ms: Some(offset_ms),
            first_node: options.first_node,
        };
        let mut transfer =
            Transfer::new(self.committee(), submissions, self.now(), delivery_options);
        if let Some(round) = &options.round {
            transfer.set_round(round);
        }
        if let Some(index) = options.carrier_index {
            transfer.set_carrier_index(index);
        }
        if options.is_resent {
            transfer.mark_resent();
        }
        let mut driver = Driver::new(self, transfer);
        driver.shard = driver.operation.shard();
        let report_verdicts = |transfer: &mut Transfer| {
            for (index, item_index, item) in transfer.take_verdicts() {
                on_verdict(index, item_index, item);
            }
            false
        };
        driver.run_until(report_verdicts).await;
        driver.operation.into_reports()
    }

    /// Returns one node's unsigned view.
    pub async fn get_status(&self, node: NodeId) -> Result<NodeStatus, ClientError> {
        let request = Request {
            node,
            call: Call::Status,
            sent_at: self.now(),
        };
        let status = self
            .execute(&request, None, |_| {})
            .await
            .into_status(self.committee());
        Ok(*status.map_err(|failure| ClientError::from_failure(node, failure))?)
    }

    /// Sorts the first weak quorum of the ranked `nodes` by their round trips, since one TCP connection
    /// carries only a few MB in each. A demoted node is not among those, however near it is.
    async fn prefer_near_nodes(&self, nodes: &mut [NodeId]) {
        let candidate_count = nodes.len().min(self.committee().weak_quorum());
        let candidates = &mut nodes[..candidate_count];
        let probes = join_all(candidates.iter().map(|node| self.get_status(*node)));
        _ = tokio::time::timeout(PROBE_TIMEOUT, probes).await;
        self.0.health.sort_by_round_trip(self.now(), candidates);
    }

    /// Asks all nodes at once. A node that does not answer delays the reply by three seconds.
    pub async fn get_statuses(&self) -> Vec<(NodeId, Result<NodeStatus, ClientError>)> {
        let nodes = self.committee().nodes().iter();
        join_all(nodes.map(|node| async move { (node, self.get_status(node).await) })).await
    }
}

/// Sends a `POST` if there is a `body` with its content type, and otherwise a `GET`.
async fn send_request(
    pool: &Arc<Pool>,
    builder: hyper::http::request::Builder,
    (path, body): (&str, Option<(&str, Bytes)>),
    header_timeout: Duration,
) -> Result<HttpResponse, BoxError> {
    let builder = builder.uri(format!("{}{path}", pool.endpoint.base_url));
    let request = match body {
        Some((content_type, bytes)) => builder
            .method(Method::POST)
            .header(CONTENT_TYPE, content_type)
            .body(bytes.into()),
        None => builder.body(Bytes::new().into()),
    };
    pool.send_request(request?, header_timeout).await
}

/// Returns the response if its status is a success, and otherwise why the request failed.
async fn check_response(result: Result<HttpResponse, BoxError>) -> Result<HttpResponse, Failure> {
    let convert_error = |error| Failure::Other(describe_error(error));
    let response = result.map_err(convert_error)?;
    let http_status = response.status();
    if http_status.is_success() {
        return Ok(response);
    }
    let body = read_body(response, MAX_ERROR_SIZE, |_| {});
    let body = tokio::time::timeout(Request::IDLE_TIMEOUT, body)
        .await
        .unwrap_or_else(|error| Err(error.into()));
    Err(
        parse_error(http_status.as_u16(), &body.map_err(convert_error)?)
            .map_or_else(Failure::Other, Failure::Api),
    )
}

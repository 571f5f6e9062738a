//! Drives the core with tokio and HTTP/2: one connection per node, shared by all requests.

mod connection;
mod download;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tally_protocol::api::{ApiError, ErrorCode, NodeStatus};
use tally_protocol::{Committee, NodeId, Submission, Timestamp};
use tokio::time::{Instant, sleep_until, timeout_at};

use self::connection::Connection;
use crate::{
    Call, Delivery, DeliveryOptions, ItemReport, NodeHealth, Report, Request, Response,
    RoundStatus, summarize_statuses,
};

/// How long [`Client::get_current_round`] waits for a quorum once it has enough statuses to answer.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);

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
    /// The code that the node answered, or that most of the answering nodes did.
    pub fn code(&self) -> Option<ErrorCode> {
        self.get_api_error().map(|error| error.code)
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubmitOptions {
    /// How long to try before reporting the remaining items as unknown.
    pub timeout: Duration,
    /// When nodes stop admitting these items. The client learns it from the nodes within a round
    /// trip, so this only matters for a new client's first submission, just before the deadline.
    pub deadline: Option<Timestamp>,
    /// The node to try first, instead of a random healthy one.
    pub first_node: Option<NodeId>,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            timeout: DeliveryOptions::default().timeout,
            deadline: None,
            first_node: None,
        }
    }
}

/// A client of one committee. Clones share connections and what is known about the nodes' health.
#[derive(Clone, Debug)]
pub struct Client(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    committee: Committee,
    connections: Vec<Connection>,
    health: NodeHealth,
    created_at: Instant,
}

impl Client {
    /// Creates a client. It connects to a node when it first needs to.
    pub fn new(committee: Committee) -> Result<Self, ClientError> {
        use std::hash::{BuildHasher, RandomState};
        let connections = Connection::create_all(&committee)?;
        let health = NodeHealth::new(&committee, RandomState::new().hash_one(()));
        Ok(Self(Arc::new(Shared {
            committee,
            connections,
            health,
            created_at: Instant::now(),
        })))
    }

    /// The pinned committee.
    pub fn committee(&self) -> &Committee {
        &self.0.committee
    }

    fn now(&self) -> Duration {
        self.0.created_at.elapsed()
    }

    fn get_connection(&self, node: NodeId) -> Result<&Connection, ClientError> {
        let connection = self.0.connections.get(usize::from(node.0).wrapping_sub(1));
        connection.ok_or_else(|| {
            let message = format!("the committee has nodes 1 to {}", self.0.connections.len());
            ClientError::Configuration { node, message }
        })
    }

    async fn execute(&self, request: Request) -> (Request, Response) {
        let response = match self.get_connection(request.node) {
            Ok(connection) => connection.execute(&request).await,
            Err(error) => Response::Failed(error.to_string()),
        };
        self.0
            .health
            .handle_response(self.now(), &request, &response);
        (request, response)
    }

    /// Sends `submission` with failover until every item has a verified verdict or the timeout
    /// passes. Sending the same bytes again, also from another process, is always safe.
    pub async fn submit(&self, submission: Submission, options: SubmitOptions) -> Report {
        self.submit_with_progress(submission, options, |_, _| {})
            .await
    }

    /// Does what [`Self::submit`] does, and calls `on_verdict` with the index of each item as soon
    /// as it is accepted or refused.
    pub async fn submit_with_progress(
        &self,
        submission: Submission,
        options: SubmitOptions,
        mut on_verdict: impl FnMut(usize, &ItemReport),
    ) -> Report {
        let mut is_reported = vec![false; submission.items().len()];
        let SubmitOptions {
            timeout,
            deadline,
            first_node,
        } = options;
        let deadline = deadline.map(|deadline| {
            let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            (self.now() + Duration::from_millis(deadline.0)).saturating_sub(wall_time)
        });
        let options = DeliveryOptions {
            timeout,
            deadline,
            first_node,
        };
        let mut delivery = Delivery::new(self.committee(), submission, self.now(), options);
        let (mut calls, mut probes) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            for request in delivery.poll_requests(self.now(), &self.0.health) {
                if request.call == Call::Status {
                    // Other submissions rely on the probe, so it outlives this one.
                    let client = self.clone();
                    probes.push(tokio::spawn(
                        async move { drop(client.execute(request).await) },
                    ));
                } else {
                    calls.push(self.execute(request));
                }
            }
            let Some(wakeup) = delivery.next_wakeup() else {
                return delivery.into_report();
            };
            tokio::select! {
                biased;
                Some((request, response)) = calls.next() => {
                    delivery.handle_response(self.now(), &self.0.health, &request, response);
                    for (index, item) in delivery.items().iter().enumerate() {
                        if item.latency.is_some() && !std::mem::replace(&mut is_reported[index], true) {
                            on_verdict(index, item);
                        }
                    }
                }
                Some(_) = probes.next() => {}
                () = sleep_until(self.0.created_at + wakeup) => {}
            }
        }
    }

    /// Does what [`Self::submit`] does for all `submissions` at once, and keeps their order.
    pub async fn submit_all(
        &self,
        submissions: Vec<Submission>,
        options: SubmitOptions,
    ) -> Vec<Report> {
        join_all(
            submissions
                .into_iter()
                .map(|submission| self.submit(submission, options)),
        )
        .await
    }

    /// Returns one node's unsigned view.
    pub async fn get_status(&self, node: NodeId) -> Result<NodeStatus, ClientError> {
        let request = Request {
            node,
            call: Call::Status,
            sent_at: self.now(),
        };
        let message = match self.execute(request).await.1 {
            Response::Status(status) if status.committee != *self.committee().id() => {
                let (actual, expected) = (status.committee, self.committee().id());
                format!("it runs committee {actual:.16}, but the committee file is {expected:.16}")
            }
            Response::Status(status) => return Ok(*status),
            Response::Error(error) => return Err(ClientError::Api { node, error }),
            Response::Failed(message) => message,
            Response::Answers(_) => "invalid response: expected a status".to_owned(),
        };
        Err(ClientError::Node { node, message })
    }

    /// Asks all nodes at once. A node that does not answer delays the reply by three seconds.
    pub async fn get_statuses(&self) -> Vec<(NodeId, Result<NodeStatus, ClientError>)> {
        let nodes = self.committee().nodes().iter();
        join_all(nodes.map(|node| async move { (node, self.get_status(node).await) })).await
    }

    /// Returns the current round and its phase, by the first `threshold` nodes that answer, or by
    /// at least `weak_quorum` if no more do soon after. A carrier just before the close cannot
    /// wait for paused nodes.
    ///
    /// All nodes recover for a moment when a round starts, so that answer is retried for a while.
    pub async fn get_current_round(&self) -> Result<RoundStatus, ClientError> {
        const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
        const RETRY_INTERVAL: Duration = Duration::from_millis(100);
        // One query can take as long as the timeout, so it starts at the first such answer.
        let mut deadline = None;
        loop {
            match self.query_current_round().await {
                Err(error)
                    if error.code() == Some(ErrorCode::Recovering)
                        && Instant::now()
                            < *deadline.get_or_insert(Instant::now() + RECOVERY_TIMEOUT) =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    async fn query_current_round(&self) -> Result<RoundStatus, ClientError> {
        let nodes = self.committee().nodes().iter();
        let mut responses: FuturesUnordered<_> = nodes.map(|node| self.get_status(node)).collect();
        let (mut statuses, mut errors) = (Vec::new(), Vec::new());
        let (started_at, mut deadline) = (Instant::now(), None);
        while statuses.len() < self.committee().threshold() {
            if statuses.len() >= self.committee().weak_quorum() {
                deadline.get_or_insert_with(|| {
                    Instant::now() + STRAGGLER_TIMEOUT.max(2 * started_at.elapsed())
                });
            }
            let response = match deadline {
                Some(deadline) => timeout_at(deadline, responses.next()).await.ok().flatten(),
                None => responses.next().await,
            };
            match response {
                // A node that is catching up reports a round or phase that has passed.
                Some(Ok(status)) if status.is_recovering => {
                    let error =
                        ApiError::new(ErrorCode::Recovering, "it is catching up after a start");
                    errors.push(ClientError::Api {
                        node: status.node,
                        error,
                    });
                }
                Some(Ok(status)) => statuses.push(status),
                Some(Err(error)) => errors.push(error),
                None => break,
            }
        }
        summarize_statuses(self.committee(), &statuses).ok_or_else(|| ClientError::Unavailable {
            subject: "the current round".to_owned(),
            errors,
        })
    }
}

//! The requests that an [`Operation`](crate::Operation) makes, and their form in HTTP.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::api::{
    AnswersResponse, ApiError, ErrorCode, NodeStatus, OutcomesRequest, Storage,
};
use tally_protocol::{Answer, Answers, Committee, Digest, NodeId, RoundId, Submission};

use crate::{Document, MAX_DOCUMENT_SIZE};

/// The bytes per second from which a busy node builds a document before it starts the response.
const MIN_BUILD_RATE: u64 = 4 << 20;

/// What a node is asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Uploads a submission, and has the response start as soon as the node has all of it.
    Submit {
        /// The submissions that the same request has first. The node admits each as it arrives.
        preceding: Vec<Submission>,
        /// The submission that the node answers for.
        submission: Submission,
        /// How long the node may wait for the outcomes.
        wait: Duration,
    },
    /// Asks for outcomes without uploading the items.
    Outcomes {
        /// The round.
        round: RoundId,
        /// The items.
        query: OutcomesRequest,
        /// How long the node may wait for the outcomes.
        wait: Duration,
        /// Whether the node is to start its response at once, and to end it at once if it lags.
        is_first: bool,
    },
    /// Asks for the node's status.
    Status,
    /// Asks for the node's status once it has the certificate of another round, phase or deadline.
    StatusChange {
        /// The tag of the node's last certified status, or nothing.
        since: String,
        /// How long the node may wait for a change.
        wait: Duration,
    },
    /// Asks for a byte at short intervals.
    Heartbeats,
    /// Asks for a document.
    Document(Document),
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Submit {
                preceding,
                submission,
                wait,
            } => {
                write!(formatter, "upload, wait {wait:.0?}")?;
                (preceding.iter().chain([submission])).try_for_each(|part| {
                    write!(
                        formatter,
                        ", {:.6} of {} bytes",
                        part.id(),
                        part.bytes().len()
                    )
                })
            }
            Self::Outcomes { query, wait, .. } => write!(
                formatter,
                "query of {:.6}, wait {wait:.0?}, entry node {:?}, certificate {}",
                query.submission.unwrap_or(Digest([0; 32])),
                query.entry_node.map(|node| node.0),
                query.arrival.is_some()
            ),
            call => write!(formatter, "{call:?}"),
        }
    }
}

/// One request to one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The node.
    pub node: NodeId,
    /// What it is asked.
    pub call: Call,
    /// When the request was made, on the caller's monotonic clock.
    pub sent_at: Duration,
}

/// How a [`Request`] ended. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The reply to [`Call::Submit`] or [`Call::Outcomes`].
    Answers(Answers),
    /// The reply to [`Call::Status`].
    Status(Box<NodeStatus>),
    /// The reply to [`Call::Document`] or [`Call::Heartbeats`].
    Body(Bytes),
    /// The node answered with an error.
    Error(ApiError),
    /// The connection failed, the request timed out, or the reply cannot be parsed.
    Failed(String),
}

impl fmt::Display for Response {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Answers(answers) => {
                let count = |is_counted: fn(&Answer) -> bool| {
                    (answers.items.iter().filter(|item| is_counted(&item.1))).count()
                };
                write!(
                    formatter,
                    "{} receipts, {} refusals, {} arrival certificates, delay certificate {}, {:?}",
                    count(|answer| matches!(answer, Answer::Decided { .. })),
                    count(|answer| matches!(answer, Answer::Refused(_))),
                    answers.arrivals.len(),
                    answers.delay.is_some(),
                    answers.storage.map(|storage| Storage {
                        batch: None,
                        ..storage
                    })
                )
            }
            Self::Status(status) => write!(formatter, "status {:?}", status.phase),
            Self::Body(bytes) => write!(formatter, "{} bytes", bytes.len()),
            Self::Error(error) => write!(formatter, "{error}"),
            Self::Failed(message) => write!(formatter, "{message}"),
        }
    }
}

/// Why a node gave no usable answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// It answered with an error.
    #[error("{0}")]
    Api(ApiError),
    /// It did not answer, or its answer is invalid.
    #[error("{0}")]
    Other(String),
}

impl Response {
    /// Describes a response that is not the expected reply.
    pub(crate) fn into_failure(self) -> Failure {
        match self {
            Self::Error(error) => Failure::Api(error),
            Self::Failed(message) => Failure::Other(message),
            _ => Failure::Other("invalid response: it answers another request".to_owned()),
        }
    }

    /// Returns the status, if this is one of a node of `committee`.
    pub(crate) fn into_status(self, committee: &Committee) -> Result<Box<NodeStatus>, Failure> {
        match self {
            Self::Status(status) if status.committee == *committee.id() => Ok(status),
            Self::Status(status) if committee.find_committee(&status.committee).is_some() => {
                let message =
                    "it still runs an earlier committee, and the successor may not have started";
                Err(Failure::Api(ApiError::new(
                    ErrorCode::NotAvailable,
                    message,
                )))
            }
            Self::Status(status) => {
                let (actual, expected) = (status.committee, committee.id());
                let message = format!(
                    "it runs committee {actual:.16}, but the committee file is {expected:.16}; \
                     one is outdated, and the exchange has the current file"
                );
                Err(Failure::Api(ApiError::new(
                    ErrorCode::OtherCommittee,
                    message,
                )))
            }
            response => Err(response.into_failure()),
        }
    }
}

impl Request {
    /// The time without a byte of a response's body after which the request has failed.
    pub const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

    /// The largest reply that a driver has to read.
    pub fn max_response_size(&self) -> usize {
        match &self.call {
            Call::Document(document) => {
                MAX_DOCUMENT_SIZE.max(document.source_size.try_into().unwrap_or(usize::MAX))
            }
            // Two receipts for each of 256 items, from a committee of 64.
            _ => 4 << 20,
        }
    }

    /// The time without the response's headers after which the driver reports [`Response::Failed`].
    /// Failover does not wait for it.
    pub fn timeout(&self) -> Duration {
        match self.call {
            // A full window takes this long if the uplink drops to 128 kbit/s.
            Call::Submit { .. } => Duration::from_secs(600),
            Call::Outcomes { wait, .. } | Call::StatusChange { wait, .. } => {
                wait + Duration::from_secs(5)
            }
            Call::Status => Duration::from_secs(3),
            Call::Heartbeats => Self::IDLE_TIMEOUT,
            Call::Document(ref document) => {
                Duration::from_secs((document.source_size / MIN_BUILD_RATE).max(5))
            }
        }
    }

    /// Returns the time after the headers by which the body must have ended. The operations bound the
    /// other responses, by asking further nodes.
    pub fn get_body_timeout(&self, is_success: bool) -> Option<Duration> {
        let is_status = matches!(self.call, Call::Status | Call::StatusChange { .. });
        (is_status || !is_success).then_some(Duration::from_secs(10))
    }

    /// Returns the path and query, to be appended to the node's `api_url`.
    pub fn get_path(&self) -> String {
        match &self.call {
            Call::Outcomes {
                round,
                wait,
                is_first,
                ..
            } => format!(
                "/v1/rounds/{round}/outcomes?wait_ms={}&acknowledge={is_first}&report_lag={is_first}&compact=true",
                wait.as_millis()
            ),
            Call::Submit {
                preceding, wait, ..
            } => {
                let path = format!(
                    "/v1/submissions?wait_ms={}&acknowledge=true&report_lag=true&compact=true",
                    wait.as_millis()
                );
                let sizes = preceding
                    .iter()
                    .map(|submission| submission.bytes().len().to_string());
                match preceding.is_empty() {
                    true => path,
                    false => format!("{path}&preceding_sizes={}", Vec::from_iter(sizes).join(",")),
                }
            }
            Call::Status => "/v1/status".to_owned(),
            Call::StatusChange { since, wait } => {
                format!(
                    "/v1/status?certified_since={since}&wait_ms={}",
                    wait.as_millis()
                )
            }
            Call::Heartbeats => "/v1/heartbeats".to_owned(),
            Call::Document(document) => document.get_path(self.node),
        }
    }

    /// Returns the content type and body of a `POST`, or `None` for a `GET`.
    pub fn get_body(&self) -> Option<(&'static str, Bytes)> {
        match &self.call {
            Call::Submit {
                preceding,
                submission,
                ..
            } => {
                let parts = preceding
                    .iter()
                    .chain([submission])
                    .map(|part| &part.bytes()[..]);
                let body = match preceding.is_empty() {
                    true => submission.bytes().clone(),
                    false => Vec::from_iter(parts).concat().into(),
                };
                Some(("application/octet-stream", body))
            }
            Call::Outcomes { query, .. } => {
                let body = serde_json::to_vec(query).expect("a query has only strings");
                Some(("application/json", body.into()))
            }
            _ => None,
        }
    }

    /// Parses the HTTP response to this request.
    pub fn parse_response(&self, http_status: u16, body: &[u8]) -> Response {
        // After an acknowledgement, only the body can report an error.
        if http_status == 202
            && let Ok(error) = parse_error(http_status, body)
        {
            return Response::Error(error);
        }
        if !matches!(http_status, 200 | 202) {
            return parse_error(http_status, body).map_or_else(Response::Failed, Response::Error);
        }
        let parse = || -> Result<_, Box<dyn std::error::Error>> {
            Ok(match self.call {
                Call::Status | Call::StatusChange { .. } => {
                    Response::Status(serde_json::from_slice(body)?)
                }
                Call::Heartbeats | Call::Document(_) => {
                    Response::Body(Bytes::copy_from_slice(body))
                }
                _ => {
                    Response::Answers(serde_json::from_slice::<AnswersResponse>(body)?.try_into()?)
                }
            })
        };
        parse().unwrap_or_else(|error| {
            Response::Failed(sanitize_text(&format!("invalid response: {error}")))
        })
    }
}

/// Parses the body of a response whose status is not 200.
pub(crate) fn parse_error(http_status: u16, body: &[u8]) -> Result<ApiError, String> {
    const PROXY_LIMIT: &str = "a proxy in front of the node refuses the size of the request (HTTP \
        status 413); its operator must raise the limit, in nginx client_max_body_size";
    match serde_json::from_slice::<ApiError>(body) {
        Ok(error) => Ok(ApiError::new(error.code, sanitize_text(&error.message))),
        Err(_) if http_status == ErrorCode::TooLarge.http_status() => {
            Ok(ApiError::new(ErrorCode::TooLarge, PROXY_LIMIT))
        }
        Err(_) => Err(format!(
            "HTTP status {http_status} without an API error in the body"
        )),
    }
}

/// Bounds text from a node and removes control characters, since it ends up on a terminal.
fn sanitize_text(text: &str) -> String {
    text.chars()
        .filter(|character| !character.is_control())
        .take(300)
        .collect()
}

//! The requests that have a body: submissions, outcome queries and proposals.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use tally_protocol::api::{
    AnswersResponse, ApiError, ErrorCode, MAX_PRECEDING_COUNT, OutcomesRequest, ProposalResponse,
};
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    Answer, Answers, Digest, ItemId, RoundId, SignedProposal, Submission, SubmissionError,
};
use tally_replica::Request;
use tokio::sync::oneshot;

use super::openapi::Binary;
use super::progress::AcknowledgeParameters;
use super::routing::{ShardParameters, Target};
use super::{Api, ApiPath};
use crate::clock::get_now;
use crate::http::{BodyReader, Connection, HttpError, HttpResult, Reservation};
use crate::inbox::{ClientRequest, Input, Priority};
use crate::network::run_sized_work;
use crate::responder::{Acknowledgement, Responder};
use crate::shards::Slot;

const DEFAULT_WAIT_MS: u64 = 5_000;
const MAX_WAIT_MS: u64 = 30_000;
const MAX_QUERY_SIZE: usize = 64 << 10;
/// The capacity of a receipt's Merkle path in a full block.
const PATH_CAPACITY: usize = 16;
/// The memory of one item in [`Answers`], with a path, which is larger than an entry in a refusal.
const ANSWER_SIZE: usize = size_of::<(ItemId, Answer)>() + PATH_CAPACITY * size_of::<Digest>();

fn get_answers_size(request: &Request) -> usize {
    let (_, _, ids) = request.get_subject();
    ids.len() * ANSWER_SIZE
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitParameters {
    /// How long the node may wait before it answers. The default is 5000, and a value above
    /// 30000 counts as 30000.
    wait_ms: Option<u64>,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AnswerParameters {
    /// Answer without waiting if `storage.is_lagging` would be true.
    report_lag: Option<bool>,
    /// Allow `receipt_delta` in place of `receipt`.
    compact: Option<bool>,
}

/// How a request is answered.
#[derive(Clone, Copy, Default)]
struct AnswerOptions {
    max_wait: Duration,
    /// Whether a lag ends the wait.
    reports_lag: bool,
    is_compact: bool,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PipelineParameters {
    /// The sizes in bytes, separated by commas, of up to 256 submissions that the body has first.
    /// The node admits each as it arrives, and answers only for the last one.
    preceding_sizes: Option<String>,
}

type PipelineQuery = Result<Query<PipelineParameters>, QueryRejection>;
type AnswerQuery = Result<Query<AnswerParameters>, QueryRejection>;
pub(super) type WaitQuery = Result<Query<WaitParameters>, QueryRejection>;

pub(super) fn get_max_wait(query: WaitQuery) -> HttpResult<Duration> {
    let query = query.map_err(|_| HttpError::malformed("wait_ms must be one whole number"))?;
    Ok(Duration::from_millis(
        query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS),
    ))
}

fn parse_options(wait: WaitQuery, query: AnswerQuery) -> HttpResult<AnswerOptions> {
    let query =
        query.map_err(|_| HttpError::malformed("report_lag and compact must be true or false"))?;
    Ok(AnswerOptions {
        max_wait: get_max_wait(wait)?,
        reports_lag: query.report_lag == Some(true),
        is_compact: query.compact == Some(true),
    })
}

fn parse_preceding_sizes(query: PipelineQuery) -> HttpResult<Vec<usize>> {
    let parse_size = |text: &str| {
        text.parse()
            .ok()
            .filter(|size| *size <= Submission::MAX_SIZE)
    };
    let sizes: Option<Vec<_>> = query.ok().and_then(|query| {
        let texts = query
            .preceding_sizes
            .iter()
            .flat_map(|list| list.split(','));
        texts.map(parse_size).collect()
    });
    (sizes.filter(|sizes| sizes.len() <= MAX_PRECEDING_COUNT)).ok_or_else(|| {
        HttpError::malformed(format!(
            "preceding_sizes must be at most {MAX_PRECEDING_COUNT} whole numbers up to {}, separated by commas",
            Submission::MAX_SIZE
        ))
    })
}

/// It runs on the network thread, since the handler is dropped at its next wait if the client has disconnected.
fn parse_submission(bytes: Bytes) -> HttpResult<Submission> {
    Submission::parse(bytes).map_err(|error| match error {
        SubmissionError::TooLarge => HttpError::new(ErrorCode::TooLarge, error),
        SubmissionError::Malformed(_) => HttpError::malformed(error),
    })
}

/// A response is charged by its length until the client has read it, so it keeps no spare capacity.
fn encode_answers(answers: &Answers, options: AnswerOptions) -> Response {
    let response = AnswersResponse::new(answers, options.is_compact);
    let json = serde_json::to_vec(&response).expect("answers are JSON");
    let body = Bytes::copy_from_slice(&json);
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

/// Returns a monotonic time by which all that has been read from `connection` had arrived, and its
/// [`ClientRequest::read_delay`].
fn get_arrival(connection: &Connection) -> (Duration, Duration) {
    let arrival = connection.get_arrival();
    let read_at = get_now().monotonic.saturating_sub(arrival.age);
    (read_at, arrival.read_delay)
}

fn is_round_ended(result: &Result<Answers, ApiError>) -> bool {
    matches!(result, Err(error) if error.code == ErrorCode::RoundEnded)
}

/// Returns the error in the `result` for a preceding submission. The last part of an ended round is
/// answered from its stored outcomes.
fn check_part(result: Option<Result<Answers, ApiError>>) -> HttpResult<()> {
    result
        .filter(|result| !is_round_ended(result))
        .transpose()?;
    Ok(())
}

impl Slot {
    fn queue_request(
        &self,
        request: Request,
        options: AnswerOptions,
        (read_at, read_delay): (Duration, Duration),
        (reservation, acknowledgement): (Reservation, Acknowledgement),
    ) -> oneshot::Receiver<Result<Answers, ApiError>> {
        let (sender, receiver) = oneshot::channel();
        let responder = Responder {
            sender,
            reservation,
            acknowledgement,
        };
        let request = ClientRequest {
            request,
            max_wait: options.max_wait,
            reports_lag: options.reports_lag,
            read_at,
            read_delay,
            authentication: None,
            responder,
        };
        match request.request {
            Request::Submit(_) => self.authenticator.queue_request(request),
            Request::Query { .. } => self.inbox.push(Priority::Client, Input::Request(request)),
        }
        receiver
    }
}

impl Api {
    /// Parses a submission, and returns it with the slot of its carrier.
    async fn route_submission(self: &Arc<Self>, bytes: Bytes) -> HttpResult<(Arc<Slot>, Request)> {
        let submission = parse_submission(bytes)?;
        let header = submission.header();
        let slot = self.find_slot(header.round, Target::Carrier(header.carrier));
        Ok((slot.await?, Request::Submit(submission)))
    }

    async fn answer_request(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        (slot, request): (Arc<Slot>, Request),
        options: AnswerOptions,
        arrival: (Duration, Duration),
        (reservation, acknowledgement): (Reservation, Acknowledgement),
    ) -> HttpResult<Response> {
        // The replica can answer all waiting requests at once, before any response is charged.
        let _answers_reservation = connection.reserve(get_answers_size(&request))?;
        let had_ended = slot.has_ended(request.get_subject().0);
        // Loading an ended round can take long.
        let acknowledgement = (Some(acknowledgement).filter(|_| !had_ended)).unwrap_or_default();
        if let Some(answers) = self.answer_for_ended_round(&slot, &request).await? {
            return Ok(encode_answers(&answers, options));
        }
        let receiver =
            slot.queue_request(request, options, arrival, (reservation, acknowledgement));
        // If the round has ended while the request was queued, a retry gets the stored answers.
        let is_final = |result: &_| had_ended || !is_round_ended(result);
        let answers = receiver.await.ok().filter(is_final).ok_or_else(|| {
            HttpError::new(
                ErrorCode::NotAvailable,
                "the round ended, or the node is stopping",
            )
        })??;
        Ok(encode_answers(&answers, options))
    }
}

/// Submit a carrier's signed bids or claims, and wait for their outcomes.
///
/// Sending the same bytes again, to any node, is safe and returns the same receipts.
#[utoipa::path(
    post, path = "/v1/submissions",
    params(WaitParameters, AnswerParameters, AcknowledgeParameters, PipelineParameters),
    request_body(content = Binary, content_type = "application/octet-stream", description = "A `Submission`"),
    responses(
        (status = 200, description = "One answer per item", body = AnswersResponse),
        (status = 202, description = "With `acknowledge`: the `AnswersResponse` or `ApiError` follows", body = Object),
    ),
)]
pub(super) async fn post_submission(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    (wait, answer_query, pipeline): (WaitQuery, AnswerQuery, PipelineQuery),
    acknowledgement: Acknowledgement,
    body: Body,
) -> HttpResult<Response> {
    let options = parse_options(wait, answer_query)?;
    let (mut reader, mut parts) = (BodyReader::new(connection.clone(), body), Vec::new());
    for size in parse_preceding_sizes(pipeline)? {
        let mut overhead = connection.charge_request(0)?;
        connection.wait_until_resumed().await;
        let (bytes, reservation) = reader.read_part(size).await?;
        let arrival = get_arrival(&connection);
        let (slot, request) = api.route_submission(bytes).await?;
        overhead.grow(get_answers_size(&request))?;
        let guards = (reservation, Acknowledgement::default());
        let receiver = slot.queue_request(request, AnswerOptions::default(), arrival, guards);
        parts.push((receiver, overhead));
        // The next read does not wait for the replica. An error that is known saves the rest of the upload.
        for (receiver, _) in &mut parts {
            check_part(receiver.try_recv().ok())?;
        }
    }
    let (bytes, reservation) = reader.read_to_end(Submission::MAX_SIZE).await?;
    let arrival = get_arrival(&connection);
    let request = api.route_submission(bytes).await?;
    let guards = (reservation, acknowledgement.clone());
    let answer = api.answer_request(&connection, request, options, arrival, guards);
    // The acknowledgement is for every part, so it waits for their errors.
    let check_parts = async move {
        let _acknowledgement = acknowledgement;
        for (receiver, _overhead) in parts
            .into_iter()
            .filter(|(receiver, _)| !receiver.is_terminated())
        {
            check_part(receiver.await.ok())?;
        }
        Ok(())
    };
    Ok(tokio::try_join!(answer, check_parts)?.0)
}

/// Get the outcomes of bids or claims by their ids.
#[utoipa::path(
    post, path = "/v1/rounds/{round}/outcomes",
    params(("round" = u64, Path, description = "The round"), ShardParameters, WaitParameters, AnswerParameters, AcknowledgeParameters),
    request_body = OutcomesRequest,
    responses(
        (status = 200, description = "One answer per id", body = AnswersResponse),
        (status = 202, description = "With `acknowledge`: the `AnswersResponse` or `ApiError` follows", body = Object),
    ),
)]
pub(super) async fn query_outcomes(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath(round): ApiPath<RoundId>,
    ShardParameters { shard }: ShardParameters,
    (wait, answer_query): (WaitQuery, AnswerQuery),
    acknowledgement: Acknowledgement,
    body: Body,
) -> HttpResult<Response> {
    let options = parse_options(wait, answer_query)?;
    let (bytes, reservation) = connection.read_body(body, MAX_QUERY_SIZE).await?;
    let query: OutcomesRequest = serde_json::from_slice(&bytes)
        .map_err(|error| HttpError::malformed(format!("invalid outcomes request: {error}")))?;
    // While the query waits, only its ids are charged.
    drop(bytes);
    if query.ids.len() > Submission::MAX_ITEMS {
        let message = format!(
            "ids has {} entries; the limit is {}",
            query.ids.len(),
            Submission::MAX_ITEMS
        );
        return Err(HttpError::new(ErrorCode::TooLarge, message));
    }
    let slot = api.find_slot(round, Target::Parameter(shard)).await?;
    api.answer_request(
        &connection,
        (slot, Request::Query { round, query }),
        options,
        (get_now().monotonic, Duration::ZERO),
        (reservation, acknowledgement),
    )
    .await
}

/// Pass a proposal of the exchange to the committee.
#[utoipa::path(
    post, path = "/v1/proposals",
    request_body(content = Binary, content_type = "application/octet-stream", description = "A `SignedProposal`"),
    responses((status = 200, description = "The proposal is passed to the log", body = ProposalResponse)),
)]
pub(super) async fn post_proposal(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    body: Body,
) -> HttpResult<Response> {
    let (bytes, reservation) = connection.read_body(body, SignedProposal::MAX_SIZE).await?;
    let committee = api.committee.clone();
    // Only what the exchange signed reaches the replica's thread, where hashing it would delay votes.
    let (proposal, reservation) = run_sized_work(bytes.len(), move || {
        let decode = || decode_versioned::<SignedProposal>(&bytes).map_err(HttpError::malformed);
        if connection.run_charged(|| SignedProposal::verify_encoding(&bytes, &committee)) {
            return Ok((decode()?, reservation));
        }
        // A decoded proposal can take several times its size, so only a small one is diagnosed.
        if bytes.len() <= MAX_QUERY_SIZE {
            decode()?;
        }
        let message = "the proposal is not signed by this committee's exchange_key";
        Err(HttpError::new(ErrorCode::BadSignature, message))
    })
    .await?;
    let call = api.inbox.call(Priority::Client, move |current| {
        let _reservation = reservation;
        current.get_control()?.propose(proposal)
    });
    let digest = call.await??;
    Ok(Json(ProposalResponse { digest }).into_response())
}

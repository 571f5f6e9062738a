//! The requests that have a body: submissions, outcome queries and proposals.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tally_protocol::api::{AnswersResponse, ErrorCode, OutcomesRequest, ProposalResponse};
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{SignedProposal, Submission, SubmissionError};
use tally_replica::Request;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::openapi::Binary;
use super::{Api, RoundPath};
use crate::http::{HttpError, HttpResult};
use crate::inbox::{Input, Priority, Responder};
use crate::network::run_sized_work;

const DEFAULT_WAIT_MS: u64 = 5_000;
const MAX_WAIT_MS: u64 = 30_000;
const MAX_QUERY_SIZE: usize = 64 << 10;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitParameters {
    /// How long to wait for outcomes that are not yet known. The default is 5000, and a value above
    /// 30000 counts as 30000.
    wait_ms: Option<u64>,
}

type WaitQuery = Result<Query<WaitParameters>, QueryRejection>;

fn get_max_wait(query: WaitQuery) -> HttpResult<Duration> {
    let query = query.map_err(|_| HttpError::malformed("wait_ms must be one whole number"))?;
    Ok(Duration::from_millis(
        query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS),
    ))
}

impl Api {
    pub(super) fn create_json_response(&self, value: &impl Serialize) -> HttpResult<Response> {
        let json = serde_json::to_vec(value).expect("every API type has a JSON representation");
        let body = self.response_budget.track_bytes(json)?;
        Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
    }

    async fn answer_request(
        &self,
        request: Request,
        max_wait: Duration,
        permit: OwnedSemaphorePermit,
    ) -> HttpResult<Response> {
        let (sender, receiver) = oneshot::channel();
        let responder = Responder { sender, permit };
        self.inbox
            .push(Priority::Low, Input::Request(request, max_wait, responder));
        let answers = receiver.await.map_err(|_| {
            HttpError::new(
                ErrorCode::NotAvailable,
                "the round ended, or the node is stopping",
            )
        })??;
        self.create_json_response(&AnswersResponse::from(&answers))
    }
}

/// Submit a carrier's signed bids or claims, and wait for their outcomes.
///
/// Sending the same bytes again, to any node, is safe and returns the same receipts.
#[utoipa::path(
    post, path = "/v1/submissions", params(WaitParameters),
    request_body(content = Binary, content_type = "application/octet-stream", description = "A `Submission`"),
    responses((status = 200, description = "One answer per item", body = AnswersResponse)),
)]
pub(super) async fn post_submission(
    State(api): State<Arc<Api>>,
    query: WaitQuery,
    body: Body,
) -> HttpResult<Response> {
    let max_wait = get_max_wait(query)?;
    let (bytes, permit) = api
        .request_budget
        .read_body(body, Submission::MAX_SIZE, api.client_timeout)
        .await?;
    let submission = run_sized_work(bytes.len(), || Submission::parse(bytes)).await;
    let submission = submission.map_err(|error| match error {
        SubmissionError::TooLarge => HttpError::new(ErrorCode::TooLarge, error),
        SubmissionError::Malformed(_) => HttpError::malformed(error),
    })?;
    api.answer_request(Request::Submit(submission), max_wait, permit)
        .await
}

/// Get the outcomes of bids or claims by their ids.
#[utoipa::path(
    post, path = "/v1/rounds/{round}/outcomes",
    params(("round" = u64, Path, description = "The round"), WaitParameters),
    request_body = OutcomesRequest,
    responses((status = 200, description = "One answer per id", body = AnswersResponse)),
)]
pub(super) async fn query_outcomes(
    State(api): State<Arc<Api>>,
    RoundPath(round): RoundPath,
    query: WaitQuery,
    body: Body,
) -> HttpResult<Response> {
    let max_wait = get_max_wait(query)?;
    let (bytes, permit) = api
        .request_budget
        .read_body(body, MAX_QUERY_SIZE, api.client_timeout)
        .await?;
    let OutcomesRequest { kind, ids } = serde_json::from_slice(&bytes)
        .map_err(|error| HttpError::malformed(format!("invalid outcomes request: {error}")))?;
    if ids.len() > Submission::MAX_ITEMS {
        let message = format!(
            "ids has {} entries; the limit is {}",
            ids.len(),
            Submission::MAX_ITEMS
        );
        return Err(HttpError::new(ErrorCode::TooLarge, message));
    }
    api.answer_request(Request::Query { round, kind, ids }, max_wait, permit)
        .await
}

/// Pass a proposal of the exchange to the committee.
#[utoipa::path(
    post, path = "/v1/proposals",
    request_body(content = Binary, content_type = "application/octet-stream", description = "A `SignedProposal`"),
    responses((status = 200, description = "The proposal is passed to the log", body = ProposalResponse)),
)]
pub(super) async fn post_proposal(State(api): State<Arc<Api>>, body: Body) -> HttpResult<Response> {
    let (bytes, permit) = api
        .request_budget
        .read_body(body, SignedProposal::MAX_SIZE, api.client_timeout)
        .await?;
    let committee = api.committee.clone();
    // Only what the exchange signed reaches the replica's thread, where hashing it would delay votes.
    let (proposal, permit) = run_sized_work(bytes.len(), move || {
        let proposal: SignedProposal = decode_versioned(&bytes).map_err(HttpError::malformed)?;
        let message = "the proposal is not signed by this committee's exchange_key";
        proposal
            .verify(&committee)
            .ok_or_else(|| HttpError::new(ErrorCode::BadSignature, message))?;
        HttpResult::Ok((proposal, permit))
    })
    .await?;
    let call = api.inbox.call(Priority::Low, move |current| {
        let _permit = permit;
        current.replica.propose(proposal)
    });
    api.create_json_response(&ProposalResponse {
        digest: call.await??,
    })
}

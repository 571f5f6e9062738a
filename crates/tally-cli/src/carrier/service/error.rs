//! Errors in responses and events.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;

use crate::exit::ExitStatus;
use crate::lane_errors::{LaneError, LaneErrors};

/// `invalid_input` (400), `unauthorized` (401), `not_found` (404) and `failed` (409) are final.
/// After `internal` (500) or `unavailable` (503), repeat the request.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    Unauthorized,
    NotFound,
    Failed,
    Internal,
    Unavailable,
}

/// Why a request or a step of the service has failed.
#[derive(Serialize, ToSchema)]
pub struct ServiceError {
    pub code: ErrorCode,
    pub message: String,
    /// The lanes at fault, if the error is about lanes.
    lane_errors: Vec<LaneError>,
}

/// The body of every response with a status of 400 or more.
#[derive(Serialize, ToSchema)]
pub struct ErrorResponse {
    error: ServiceError,
}

impl ServiceError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            lane_errors: Vec::new(),
        }
    }
}

impl From<anyhow::Error> for ServiceError {
    fn from(error: anyhow::Error) -> Self {
        let lane_errors = ExitStatus::find_cause::<LaneErrors>(&error);
        let is_local = (error.chain())
            .any(|cause| cause.is::<std::io::Error>() || cause.is::<tokio::task::JoinError>());
        Self {
            code: match ExitStatus::from_error(&error) {
                ExitStatus::Failed => ErrorCode::Failed,
                ExitStatus::Unavailable => ErrorCode::Unavailable,
                _ if is_local => ErrorCode::Internal,
                _ => ErrorCode::InvalidInput,
            },
            message: format!("{error:#}"),
            lane_errors: lane_errors.map_or_else(Vec::new, |cause| cause.errors.clone()),
        }
    }
}

impl IntoResponse for ServiceError {
    fn into_response(self) -> Response {
        let status = match self.code {
            ErrorCode::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::Failed => StatusCode::CONFLICT,
            ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(ErrorResponse { error: self })).into_response()
    }
}

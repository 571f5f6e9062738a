//! What the public API and the admin API share: the server, memory budgets and error responses.

mod arrival;
mod body;
mod connection;
mod frames;
mod metrics;
mod plaintext;
mod server;
mod service;
mod socket;
mod table;
mod tls;

use axum::Json;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use tally_protocol::api::{ApiError, ErrorCode};

pub(crate) use self::body::BodyReader;
pub(crate) use self::connection::{Connection, Reservation};
pub(crate) use self::metrics::HttpMetrics;
pub(crate) use self::server::Server;
pub(crate) use self::tls::ApiCertificate;

/// An [`ApiError`] as a response.
pub(crate) struct HttpError(pub ApiError);

pub(crate) type HttpResult<T> = Result<T, HttpError>;

impl HttpError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message.to_string()))
    }

    pub fn malformed(message: impl ToString) -> Self {
        Self::new(ErrorCode::Malformed, message)
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl From<anyhow::Error> for HttpError {
    /// Logs a storage error, whose paths are not for clients.
    fn from(error: anyhow::Error) -> Self {
        tracing::error!(error = format!("{error:#}"), "cannot serve a request");
        Self::new(ErrorCode::NotAvailable, "this node cannot read its storage")
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.code.http_status()).expect("every status is valid");
        let mut response = (status, Json(&self.0)).into_response();
        if self.0.retryable {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

/// Answers a request for which there is no route.
pub(crate) async fn refuse_unknown_route(method: Method, uri: Uri) -> HttpError {
    HttpError::new(
        ErrorCode::NotFound,
        format!("there is no {method:.20} {:.200}", uri.path()),
    )
}

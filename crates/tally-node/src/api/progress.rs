//! Tells a client how its upload is doing. The client cannot see that itself: its socket accepts
//! bytes long before they leave, and its probes queue behind them.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderName, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use tally_protocol::api::{HEARTBEAT_DURATION, HEARTBEAT_INTERVAL};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Api;
use super::routing::ShardParameters;
use crate::http::{Connection, HttpResult};
use crate::responder::Acknowledgement;

/// A response that has started gets a byte at this interval, so that no idle timeout ends it.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// JSON may start with whitespace.
const LINE_FEED: Bytes = Bytes::from_static(b"\n");

/// Returns headers that make proxies and browsers pass on each byte at once.
fn create_streaming_headers(content_type: &'static str) -> [(HeaderName, &'static str); 3] {
    [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store, no-transform"),
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ]
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AcknowledgeParameters {
    /// Answer with status 202 as soon as the node has admitted the submission, or taken the query.
    acknowledge: Option<bool>,
}

impl<S: Sync> FromRequestParts<S> for Acknowledgement {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.remove().unwrap_or_default())
    }
}

/// Gives the handler an [`Acknowledgement`]. With `acknowledge=true`, answers 202 once that is dropped.
/// The handler's answer or error follows as the body of that response.
pub(super) async fn acknowledge_request(
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Response {
    let parameters = Query::<AcknowledgeParameters>::try_from_uri(request.uri());
    if !parameters.is_ok_and(|parameters| parameters.acknowledge == Some(true)) {
        return next.run(request).await;
    }
    let (sender, receiver) = oneshot::channel::<()>();
    let _sender = Some(Arc::new(sender));
    request.extensions_mut().insert(Acknowledgement { _sender });
    let mut response = next.run(request).boxed();
    tokio::select! {
        biased;
        response = &mut response => response,
        _ = receiver => {
            // The replica's thread can respond and acknowledge between the two polls above.
            if let Some(response) = response.as_mut().now_or_never() {
                return response;
            }
            let wait_for_answer = async |pending: Option<(BoxFuture<'static, Response>, Arc<Connection>)>| {
                let (mut response, connection) = pending?;
                // The socket ignores writes as small as a line feed.
                connection.record_output();
                Some(match timeout(KEEP_ALIVE_INTERVAL, &mut response).await {
                    Ok(response) => (response.into_body(), None),
                    Err(_) => (Body::from(LINE_FEED), Some((response, connection))),
                })
            };
            let parts = stream::unfold(Some((response, connection)), wait_for_answer)
                .flat_map(Body::into_data_stream);
            let body = stream::once(ready(Ok(LINE_FEED))).chain(parts);
            let headers = create_streaming_headers("application/json");
            (StatusCode::ACCEPTED, headers, Body::from_stream(body)).into_response()
        }
    }
}

/// Get a line feed every 100 ms for 20 s, which shows during an upload that the node is running.
#[utoipa::path(
    get, path = "/v1/heartbeats", params(ShardParameters),
    responses((status = 200, description = "The line feeds", content_type = "text/event-stream", body = String)),
)]
pub(super) async fn get_heartbeats(
    State(api): State<Arc<Api>>,
    ShardParameters { shard }: ShardParameters,
) -> HttpResult<Response> {
    shard.map(|shard| api.get_shard_slot(shard)).transpose()?;
    let count = HEARTBEAT_DURATION.as_millis() / HEARTBEAT_INTERVAL.as_millis();
    let heartbeats = stream::iter(0..=count).then(|index| async move {
        if index > 0 {
            sleep(HEARTBEAT_INTERVAL).await;
        }
        Ok::<_, Infallible>(LINE_FEED)
    });
    let headers = create_streaming_headers("text/event-stream");
    Ok((headers, Body::from_stream(heartbeats)).into_response())
}

//! The client's requests in the form that `fetch` needs, and their responses.

use tally_client::{Call, Request, Response, Route, Router};
use tally_protocol::ShardIndex;
use wasm_bindgen::prelude::*;

/// A request for the page to send.
#[wasm_bindgen]
pub struct HttpRequest {
    pub(crate) request: Request,
    pub(crate) shard: Option<ShardIndex>,
    pub(crate) route: Route,
    url: String,
}

/// A request to start or to cancel.
#[wasm_bindgen]
pub struct Command {
    /// The request's id within its operation.
    #[wasm_bindgen(readonly)]
    pub id: u32,
    request: Option<HttpRequest>,
}

/// How an [`HttpRequest`] ended.
#[wasm_bindgen]
pub struct HttpResponse(pub(crate) Response);

impl HttpRequest {
    pub(crate) fn new(
        router: &Router,
        request: Request,
        (shard, route): (Option<ShardIndex>, Route),
    ) -> Result<Self, JsError> {
        let api_url = (router.get_api_url(request.node, &route))
            .ok_or_else(|| JsError::new(&format!("the committee has no node {}", request.node)))?;
        Ok(Self {
            url: format!("{api_url}{}", route.path),
            request,
            shard,
            route,
        })
    }
}

impl Command {
    /// `shard` is as in [`Router::get_route`].
    pub(crate) fn new(
        router: &Router,
        command: tally_client::Command,
        shard: Option<ShardIndex>,
    ) -> Result<Self, JsError> {
        let (id, request) = match command {
            tally_client::Command::Cancel(id) => (id, None),
            tally_client::Command::Send(id, request) => {
                let route = router.get_route(&request, shard);
                (id, Some(HttpRequest::new(router, request, (shard, route))?))
            }
        };
        Ok(Self { id: id.0, request })
    }
}

#[wasm_bindgen]
impl Command {
    /// Returns the request to start, or `None` for a cancellation.
    #[wasm_bindgen(js_name = takeRequest)]
    pub fn take_request(&mut self) -> Option<HttpRequest> {
        self.request.take()
    }
}

#[wasm_bindgen]
impl HttpRequest {
    /// The full URL.
    #[wasm_bindgen(getter)]
    pub fn url(&self) -> String {
        self.url.clone()
    }

    /// The body of a `POST`.
    #[wasm_bindgen(getter)]
    pub fn body(&self) -> Option<Vec<u8>> {
        self.request.get_body().map(|(_, body)| body.into())
    }

    /// Whether the response is a document, which the browser may cache.
    #[wasm_bindgen(getter, js_name = isDocument)]
    pub fn is_document(&self) -> bool {
        matches!(self.request.call, Call::Document(_))
    }

    /// The time without a byte of the body after which the request has failed.
    #[wasm_bindgen(getter, js_name = idleTimeoutMs)]
    pub fn idle_timeout_ms(&self) -> f64 {
        Request::IDLE_TIMEOUT.as_millis() as f64
    }

    /// See [`Request::get_body_timeout`].
    #[wasm_bindgen(js_name = getBodyTimeoutMs)]
    pub fn get_body_timeout_ms(&self, is_success: bool) -> Option<f64> {
        Some(self.request.get_body_timeout(is_success)?.as_millis() as f64)
    }

    /// The time without headers after which the request has failed.
    #[wasm_bindgen(getter, js_name = timeoutMs)]
    pub fn timeout_ms(&self) -> f64 {
        self.request.timeout().as_millis() as f64
    }

    /// The largest response to read, in bytes.
    #[wasm_bindgen(getter, js_name = maxResponseSize)]
    pub fn max_response_size(&self) -> usize {
        self.request.max_response_size()
    }

    /// Parses what the node sent.
    #[wasm_bindgen(js_name = parseResponse)]
    pub fn parse_response(&self, http_status: u16, body: &[u8]) -> HttpResponse {
        HttpResponse(self.request.parse_response(http_status, body))
    }
}

#[wasm_bindgen]
impl HttpResponse {
    /// Returns the response to a request that failed or timed out.
    #[wasm_bindgen(js_name = fromFailure)]
    pub fn from_failure(message: String) -> Self {
        Self(Response::Failed(message))
    }
}

//! A proxy in front of a node's API, which can answer in the node's place.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::workspace::Workspace;

type Interceptor = Box<dyn FnMut(usize, &Uri) -> Option<Response> + Send>;

/// The proxies of a committee of four.
pub struct Proxies {
    runtime: Runtime,
    upstream_addresses: [SocketAddr; 4],
    interceptor: Arc<Mutex<Interceptor>>,
}

/// Sends a request to the node at `api_url`, and returns its response.
pub async fn forward_request(
    api_url: &str,
    method: Method,
    uri: &Uri,
    body: Bytes,
) -> Result<(StatusCode, Bytes), StatusCode> {
    _ = tally_node::get_crypto_provider().install_default();
    let exchange = async {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()?;
        let url = format!("{api_url}{}", uri.path_and_query().unwrap());
        let response = client.request(method, url).body(body).send().await?;
        reqwest::Result::Ok((response.status(), response.bytes().await?))
    };
    exchange.await.map_err(|_| StatusCode::BAD_GATEWAY)
}

impl Proxies {
    /// Starts the committee of `workspace` behind proxies.
    pub fn start_committee(workspace: &mut Workspace) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let proxies = Self {
            runtime: builder.worker_threads(1).enable_all().build().unwrap(),
            upstream_addresses: std::array::from_fn(|_| workspace.reserve_addresses()[0]),
            interceptor: Arc::new(Mutex::new(Box::new(|_, _| None))),
        };
        workspace.start_committee(|node, config| {
            let upstream = proxies.upstream_addresses[node - 1];
            proxies.start_proxy(node, std::mem::replace(&mut config.api_listen, upstream));
        });
        proxies
    }

    fn start_proxy(&self, node: usize, address: SocketAddr) {
        let (upstream, interceptor) = (self.upstream_addresses[node - 1], self.interceptor.clone());
        let handle_request = move |method: Method, uri: Uri, body: Bytes| {
            let response = interceptor.lock().unwrap()(node, &uri);
            async move {
                match response {
                    Some(response) => response,
                    None => (forward_request(&format!("http://{upstream}"), method, &uri, body)
                        .await)
                        .into_response(),
                }
            }
        };
        let listener = (self
            .runtime
            .block_on(tokio::net::TcpListener::bind(address)))
        .unwrap();
        let router = axum::Router::new().fallback(handle_request);
        self.runtime
            .spawn(async { axum::serve(listener, router).await });
    }

    /// From now on, a request to a node is forwarded only if `interceptor` has no response to it.
    pub fn intercept_requests(
        &self,
        interceptor: impl FnMut(usize, &Uri) -> Option<Response> + Send + 'static,
    ) {
        *self.interceptor.lock().unwrap() = Box::new(interceptor);
    }

    /// Has the node that is asked next, and no other, answer with `status` from then on.
    pub fn replace_first_status(&self, status: Value) {
        let mut first_node = None;
        self.intercept_requests(move |node, uri| {
            (uri.path() == "/v1/status" && *first_node.get_or_insert(node) == node)
                .then(|| status.to_string().into_response())
        });
    }

    /// Returns the true status of node 1, once it is in the phase of bidding and hears its peers.
    pub fn get_bidding_status(&self) -> Value {
        crate::operators::wait_until(|| {
            let uri = Uri::from_static("/v1/status");
            let api_url = format!("http://{}", self.upstream_addresses[0]);
            let request = forward_request(&api_url, Method::GET, &uri, Bytes::new());
            let status: Value =
                serde_json::from_slice(&self.runtime.block_on(request).ok()?.1).ok()?;
            (status["phase"] == "bidding" && status["delay_reason"].is_null()).then_some(status)
        })
    }
}

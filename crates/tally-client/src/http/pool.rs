//! The open connections to one node: usually one with HTTP/2, or one per concurrent request with HTTP/1.1.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::header::HOST;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tally_os::Addresses;
use tokio::time::{Instant, timeout};

use super::endpoint::{BoxError, Endpoint, Protocol, SocketLayer};

/// Flow control windows that keep a 1 Gbit/s path with an 80 ms round trip busy.
const STREAM_WINDOW: u32 = 16 << 20;
const CONNECTION_WINDOW: u32 = 64 << 20;
/// A handshake outlives the request that started it. Otherwise a busy node would spend its time on
/// connections that their clients have already abandoned (journal/crowd.md).
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// For the same reason, a connection is only replaced when it has not answered for this long.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// Half of a node's limit of streams on a connection, which leaves room for open response bodies.
/// At that limit a new upload would queue behind the long polls of older submissions.
const MAX_PENDING_REQUESTS: usize = 512;

#[derive(Clone, Debug)]
struct Http2Sender {
    sender: http2::SendRequest<Full<Bytes>>,
    /// The pool has one reference, and so does each request that waits for its response's headers.
    references: Arc<()>,
}

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(Http2Sender),
}

#[derive(Debug, Default)]
struct State {
    addresses: Option<Addresses>,
    http2: Vec<Http2Sender>,
    /// Each is ready once the body of its last response has been read.
    http1: Vec<http1::SendRequest<Full<Bytes>>>,
    is_http1: bool,
    /// When the headers of a response last arrived.
    answered_at: Option<Instant>,
    /// When the first request that has timed out since then was sent.
    silent_since: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Pool {
    pub endpoint: Arc<Endpoint>,
    layer: Option<Arc<dyn SocketLayer>>,
    state: Mutex<State>,
    /// These make concurrent requests share one name lookup and one handshake.
    lookup_lock: tokio::sync::Mutex<()>,
    handshake_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Pool {
    pub fn new(endpoint: Arc<Endpoint>, layer: Option<Arc<dyn SocketLayer>>) -> Arc<Self> {
        Arc::new(Self {
            endpoint,
            layer,
            state: Mutex::default(),
            lookup_lock: tokio::sync::Mutex::default(),
            handshake_lock: Arc::default(),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sends `request`, and returns at the response's headers. `header_timeout` starts once the
    /// node's name is resolved.
    pub async fn send_request(
        self: &Arc<Self>,
        request: Request<Full<Bytes>>,
        header_timeout: Duration,
    ) -> Result<Response<Incoming>, BoxError> {
        let addresses = self.get_addresses().await?;
        let started_at = Instant::now();
        let exchange = async {
            self.exchange(self.get_sender(addresses).await?, request)
                .await
        };
        let result = timeout(header_timeout, exchange).await;
        let mut state = self.lock_state();
        let is_broken = match result {
            Ok(Ok(_)) => {
                (state.answered_at, state.silent_since) = (Some(Instant::now()), None);
                false
            }
            _ if state.answered_at >= Some(started_at) => false,
            Ok(Err(_)) => true,
            Err(_) => state.silent_since.get_or_insert(started_at).elapsed() >= MAX_SILENCE,
        };
        // The node may have moved, or a NAT may have dropped the connection without a reset.
        if is_broken {
            *state = State::default();
        }
        result.unwrap_or_else(|_| Err(format!("no response within {header_timeout:?}").into()))
    }

    async fn get_addresses(&self) -> Result<Addresses, BoxError> {
        let _guard = self.lookup_lock.lock().await;
        if let Some(addresses) = self.lock_state().addresses.clone() {
            return Ok(addresses);
        }
        let addresses = self.endpoint.resolve_addresses().await?;
        Ok(self.lock_state().addresses.insert(addresses).clone())
    }

    fn take_open_sender(&self) -> Option<Sender> {
        let mut state = self.lock_state();
        state.http2.retain(|http2| !http2.sender.is_closed());
        let has_capacity =
            |http2: &&Http2Sender| Arc::strong_count(&http2.references) <= MAX_PENDING_REQUESTS;
        if let Some(http2) = state.http2.iter().find(has_capacity) {
            return Some(Sender::Http2(http2.clone()));
        }
        state.http1.retain(|sender| !sender.is_closed());
        let index = state.http1.iter().position(|sender| sender.is_ready())?;
        Some(Sender::Http1(state.http1.swap_remove(index)))
    }

    async fn get_sender(self: &Arc<Self>, addresses: Addresses) -> Result<Sender, BoxError> {
        let guard = self.handshake_lock.clone().lock_owned().await;
        if let Some(sender) = self.take_open_sender() {
            return Ok(sender);
        }
        let (pool, guard) = (self.clone(), (!self.lock_state().is_http1).then_some(guard));
        let handshake = async move {
            let _guard = guard;
            timeout(HANDSHAKE_TIMEOUT, pool.open_sender(addresses)).await?
        };
        tokio::spawn(handshake).await?
    }

    async fn open_sender(&self, addresses: Addresses) -> Result<Sender, BoxError> {
        let (socket, protocol) = self.endpoint.connect(addresses, self.layer.clone()).await?;
        self.lock_state().is_http1 = protocol == Protocol::Http1;
        if protocol == Protocol::Http1 {
            let (sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
            tokio::spawn(connection);
            return Ok(Sender::Http1(sender));
        }
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .handshake(TokioIo::new(socket))
            .await?;
        tokio::spawn(connection);
        let mut state = self.lock_state();
        let references = Arc::default();
        let http2 = Http2Sender { sender, references };
        if state.http2.is_empty() {
            state.silent_since = None;
        }
        state.http2.push(http2.clone());
        Ok(Sender::Http2(http2))
    }

    async fn exchange(
        &self,
        sender: Sender,
        mut request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, BoxError> {
        match sender {
            Sender::Http2(mut http2) => Ok(http2.sender.send_request(request).await?),
            Sender::Http1(mut sender) => {
                let parts = std::mem::take(request.uri_mut()).into_parts();
                if let Some((authority, path)) = parts.authority.zip(parts.path_and_query) {
                    request
                        .headers_mut()
                        .insert(HOST, authority.as_str().parse()?);
                    *request.uri_mut() = path.into();
                }
                let response = sender.send_request(request).await?;
                self.lock_state().http1.push(sender);
                Ok(response)
            }
        }
    }
}

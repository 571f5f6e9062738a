//! Serves a router over HTTP/1.1 and HTTP/2, with or without TLS, within the limits of a [`Table`].

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper::{Request, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;

use super::frames::{FrameCounter, OpenStream};
use super::plaintext::PlaintextStream;
use super::service::REPORT_INTERVAL;
use super::socket::{ClientSocket, FIXED_BUFFER_SIZE};
use super::table::{Eviction, Table};
use super::{Connection, HttpMetrics};
use crate::config::ApiConfig;
use crate::network::{accept_connection, get_source_address};

/// An evicted connection keeps its file descriptor until its task runs.
const MAX_CLOSING_SOCKETS: usize = 256;
/// Open connections get their turn after this many new ones, so a wave of handshakes waits in the
/// listen queue instead of delaying bids.
const ACCEPTS_PER_TURN: usize = 8;
const MAX_STREAMS: u32 = 1024;
const STREAM_WINDOW_SIZE: u32 = 4 << 20;
const CONNECTION_WINDOW_SIZE: u32 = 16 << 20;
const MAX_HEADER_SIZE: u32 = 16 << 10;
/// The size of an entry in a map of header fields. A request's overhead covers `FIXED_HEADER_COUNT`.
const HEADER_ENTRY_SIZE: usize = 128;
const FIXED_HEADER_COUNT: usize = 24;
/// The processor time of a connection with its handshake.
const CONNECTION_COST: Duration = Duration::from_micros(300);

/// Spawns the task of an HTTP/2 stream, which its connection pays for.
#[derive(Clone)]
struct StreamExecutor;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, task: F) {
        let connection = Connection::get_current().expect("a connection's task starts its streams");
        tokio::spawn(connection.run_task(task));
    }
}

pub(crate) struct Server {
    router: TowerToHyperService<Router>,
    tls: Option<TlsAcceptor>,
    config: ApiConfig,
    metrics: HttpMetrics,
    builder: auto::Builder<StreamExecutor>,
    table: Arc<Mutex<Table>>,
}

impl Server {
    pub fn new(
        router: Router,
        tls: Option<TlsAcceptor>,
        config: ApiConfig,
        metrics: HttpMetrics,
    ) -> Arc<Self> {
        let mut builder = auto::Builder::new(StreamExecutor);
        builder.http1().max_buf_size(4 * MAX_HEADER_SIZE as usize);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_STREAMS)
            .max_pending_accept_reset_streams(MAX_STREAMS as usize)
            .initial_stream_window_size(STREAM_WINDOW_SIZE)
            .initial_connection_window_size(CONNECTION_WINDOW_SIZE)
            .max_send_buf_size(64 << 10)
            .max_header_list_size(MAX_HEADER_SIZE);
        Arc::new(Self {
            router: TowerToHyperService::new(router),
            tls,
            table: Arc::new(Mutex::new(Table::new(config.clone(), metrics.clone()))),
            config,
            metrics,
            builder,
        })
    }

    /// Runs the accept loop. A refused or evicted connection is closed, and its client fails over.
    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        let max_connections = self.config.max_connections;
        let closing_count = max_connections.div_ceil(8).min(MAX_CLOSING_SOCKETS);
        let sockets = Arc::new(Semaphore::new(
            (max_connections.saturating_add(closing_count)).min(Semaphore::MAX_PERMITS),
        ));
        for index in (0..ACCEPTS_PER_TURN).cycle() {
            if index == 0 {
                tokio::task::yield_now().await;
            }
            let permit = sockets.clone().acquire_owned().await;
            let (socket, address) = self.accept_socket(&listener).await;
            if let Some((connection, eviction)) = self.admit_connection(address.ip()) {
                let server = self.clone();
                tokio::spawn(async move {
                    let serving = server.serve_socket(socket, &connection);
                    tokio::select! {
                        biased;
                        _ = eviction => {}
                        () = connection.clone().run_task(serving) => connection.close(),
                    }
                    connection.release_blocked_bytes();
                    drop(permit);
                });
            }
        }
    }

    /// Accepts the next connection, and reports whenever there is none.
    async fn accept_socket(&self, listener: &TcpListener) -> (TcpStream, SocketAddr) {
        let mut accept = pin!(accept_connection(listener));
        let mut accepted = accept.as_mut().now_or_never();
        loop {
            if let Some(accepted) = accepted {
                return accepted;
            }
            self.metrics.service.record_idle(Instant::now());
            accepted = timeout(REPORT_INTERVAL, accept.as_mut()).await.ok();
        }
    }

    fn admit_connection(&self, address: IpAddr) -> Option<(Arc<Connection>, Eviction)> {
        let (address, source) = (address.to_canonical(), get_source_address(address));
        let is_trusted = self.config.is_behind_proxy
            || !self.config.has_address_limits
            || address == Ipv4Addr::LOCALHOST
            || address == Ipv6Addr::LOCALHOST;
        let (id, eviction) = self
            .table
            .lock()
            .admit(source, is_trusted, Instant::now())?;
        let connection = Connection::new(self.table.clone(), id, self.config.client_timeout());
        connection.charge_work(CONNECTION_COST);
        Some((connection, eviction))
    }

    async fn serve_socket(&self, socket: TcpStream, connection: &Arc<Connection>) {
        let Some(tls) = &self.tls else {
            let socket =
                ClientSocket::new(socket, connection.clone(), self.metrics.service.clone());
            return self.serve_stream(socket, connection).await;
        };
        // A client that disconnected while it was in the listen queue must not cost a signature.
        let readiness = timeout(connection.timeout, socket.ready(Interest::READABLE)).await;
        if !matches!(readiness, Ok(Ok(readiness)) if !readiness.is_read_closed()) {
            self.metrics.failed_handshakes.inc();
            return;
        }
        let socket = ClientSocket::new(socket, connection.clone(), self.metrics.service.clone());
        let handshake = tls.accept(BufReader::with_capacity(16 << 10, socket));
        let Ok(Ok(stream)) = timeout(connection.timeout, handshake).await else {
            self.metrics.failed_handshakes.inc();
            return;
        };
        self.metrics.handshakes.inc();
        self.serve_stream(stream, connection).await;
    }

    /// Serves until the client closes the connection, or it has been inactive for the timeout.
    async fn serve_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Arc<Connection>,
    ) {
        let service = service_fn(|request| self.serve_request(request, connection.clone()));
        let stream = PlaintextStream {
            stream,
            connection: connection.clone(),
            frames: FrameCounter::new(connection.clone()),
            has_reached_end: false,
        };
        let mut serving = pin!(self.builder.serve_connection(TokioIo::new(stream), service));
        // The second period serves the requests that crossed the notice of the shutdown.
        for period in [connection.timeout, connection.timeout * 5 / 4] {
            let inactivity =
                connection.wait_for_stall(period, |activity| match activity.handler_count {
                    0 => activity.last_output,
                    _ => Instant::now(),
                });
            tokio::select! {
                _ = serving.as_mut() => return,
                () = inactivity => serving.as_mut().graceful_shutdown(),
            }
        }
    }

    /// Runs the handler, and charges the stream to the budget until its response is written.
    fn serve_request(
        &self,
        mut request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        let headers = request.headers();
        let field_size: usize = (headers.iter())
            .map(|(name, value)| name.as_str().len() + value.len() + 64)
            .sum();
        let entry_count = headers.capacity().max(headers.len());
        let header_size =
            field_size + entry_count.saturating_sub(FIXED_HEADER_COUNT) * HEADER_ENTRY_SIZE;
        let target_size = request
            .uri()
            .path_and_query()
            .map_or(0, |target| target.as_str().len());
        if request.version() < Version::HTTP_2 {
            let mut activity = connection.activity.lock();
            activity.keeps_read_buffer |= activity.unhandled_plaintext > 2 * FIXED_BUFFER_SIZE;
        }
        connection.record_input();
        let overhead = connection.charge_request(header_size + target_size);
        let handler = RunningHandler::start(connection.clone());
        let stream = OpenStream(connection.clone());
        request.extensions_mut().insert(connection.clone());
        let response = self.router.call(request);
        async move {
            let _handler = handler;
            Ok(match overhead {
                Ok(overhead) => response
                    .await?
                    .map(|body| connection.charge_response(body, (overhead, stream))),
                // Even a refusal would hold a stream until the client reads it.
                Err(error) => {
                    connection.close();
                    error.into_response()
                }
            })
        }
    }
}

/// Keeps a connection from counting as inactive.
struct RunningHandler(Arc<Connection>);

impl RunningHandler {
    fn start(connection: Arc<Connection>) -> Self {
        connection.activity.lock().handler_count += 1;
        Self(connection)
    }
}

impl Drop for RunningHandler {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        activity.handler_count -= 1;
        activity.last_output = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::routing::{MethodRouter, get, post};
    use futures_util::stream;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::super::connection::tests::exceed_work_share;
    use super::*;
    use crate::get_crypto_provider;

    async fn start_server(handler: MethodRouter) -> (SocketAddr, HttpMetrics) {
        let (router, metrics) = (Router::new().route("/", handler), HttpMetrics::default());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let server = Server::new(router, None, ApiConfig::default(), metrics.clone());
        tokio::spawn(server.run(listener));
        (address, metrics)
    }

    #[tokio::test]
    async fn handler_gets_a_body_after_which_the_client_stops_sending() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let handler = async move |body: String| _ = sender.send(body.len());
        let (address, _) = start_server(post(handler)).await;
        for size in (1..400_000).step_by(10_000) {
            let head = format!("POST / HTTP/1.1\r\nhost: node\r\ncontent-length: {size}\r\n\r\n");
            let request = head + &"x".repeat(size);
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.shutdown().await.unwrap();
            stream.read_to_end(&mut Vec::new()).await.unwrap();
            assert_eq!(receiver.try_recv(), Ok(size));
        }
    }

    async fn create_costly_response() -> Body {
        Body::from_stream(stream::once(async {
            exceed_work_share();
            let connection = Connection::get_current();
            connection.map(|_| "chunk").ok_or("nobody pays")
        }))
    }

    #[tokio::test]
    async fn address_pays_for_all_work_of_its_connection_and_streams() {
        let _ = get_crypto_provider().install_default();
        let builders = [
            reqwest::Client::builder().http1_only(),
            reqwest::Client::builder().http2_prior_knowledge(),
        ];
        for builder in builders {
            let (address, metrics) = start_server(get(create_costly_response)).await;
            let url = format!("http://{address}/");
            let builder = builder.local_address(IpAddr::from([127, 0, 0, 2]));
            let http = builder.no_proxy().tls_certs_only([]).build().unwrap();
            let response = http.get(url).send().await.unwrap();
            assert_eq!(response.text().await.unwrap(), "chunk");
            assert!(metrics.throttled_operations.get() > 0);
        }
    }
}

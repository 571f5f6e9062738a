//! One channel to one peer: it gets a connection, serves it, and gets another when that one fails.
//!
//! Both nodes dial, so one working direction suffices. The node with the lower number selects one of
//! the connections by sending its opening frame on it.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustls::AlertDescription;
use tally_protocol::api::{Alarm, AlarmKind};
use tally_protocol::{NodeId, PublicKey};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::duplicates::RedundantDials;
use super::frames::read_opening_frame;
use super::listener::Inbound;
use super::queue::SendQueue;
use super::socket::{SendProbe, Stream, move_to_runtime};
use super::tls::PeerTls;
use super::{Channel, Endpoint, HANDSHAKE_TIMEOUT};
use crate::alarms::Alarms;
use crate::inbox::Inbox;
use crate::metrics::LinkMetrics;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
/// The longest time between the starts of two attempts. They overlap, so that one that was lost in
/// a partition does not delay the reconnection by [`HANDSHAKE_TIMEOUT`].
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The timeout of one attempt at a time, which leaves [`HANDSHAKE_TIMEOUT`] each for the name lookup, TCP
/// and TLS. If all attempts had it, a partition would hold three times as many sockets.
const LONG_DIAL_TIMEOUT: Duration = HANDSHAKE_TIMEOUT.saturating_mul(3);
/// The most that one system call writes. Each call ends in a partial segment, so rustls's default of
/// 64 KiB sends more packets.
const TLS_BUFFER_SIZE: usize = 512 << 10;

pub(super) struct Link {
    pub peer: NodeId,
    pub channel: Channel,
    /// Whether this node has the lower number.
    pub is_selecting: bool,
    pub endpoint: watch::Sender<Endpoint>,
    /// The ALPN name that this node dials with.
    pub protocol: String,
    /// The runtime of the log's peer thread.
    pub runtime: Handle,
    pub queue: SendQueue,
    /// The socket of the connection that is being served.
    pub probe: Mutex<Weak<SendProbe>>,
    pub tls: PeerTls,
    /// Takes the connections that the peer has dialled, and on which it has sent its opening frame.
    pub accepted: mpsc::Sender<Stream>,
    /// The received bytes that can wait for the replica. It outlives connections.
    pub allowance: Arc<Semaphore>,
    /// Since when the bulk channel to the peer has had no connection. Both of its links share this.
    pub bulk_down_since: Arc<Mutex<Option<Instant>>>,
    /// No frame's content is read before this time. It outlives connections.
    pub paused_until: Mutex<Instant>,
    pub inbox: Arc<Inbox>,
    /// Signalled after a message is added to `inbox`.
    pub has_messages: Arc<Notify>,
    pub metrics: LinkMetrics,
    pub alarms: Alarms,
    pub redundant_dials: Mutex<RedundantDials>,
}

impl Link {
    /// Notes a completed handshake that the peer's identity dialled.
    fn record_inbound_handshake(&self) {
        if self.metrics.is_connected.get() == 1
            && self.redundant_dials.lock().record(Instant::now())
        {
            let problem =
                "keeps connecting although it is connected, so two machines have its identity";
            self.raise_alarm(AlarmKind::DuplicateIdentity, problem);
        }
    }

    /// Raises an alarm if `error` shows that a node answers at the peer's address, but not the
    /// expected one.
    fn diagnose_handshake(&self, error: &io::Error) {
        let problem = match error.get_ref().and_then(|source| source.downcast_ref()) {
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                "has another committee file or protocol version; compare `tally committee show` and `tally --version`"
            }
            Some(rustls::Error::InvalidCertificate(_)) => {
                "answers with another key than that of the committee file or its placement"
            }
            _ => return,
        };
        self.raise_alarm(AlarmKind::IncompatiblePeer, problem);
    }

    fn raise_alarm(&self, kind: AlarmKind, problem: &str) {
        let (peer, detail) = (Some(self.peer), format!("node {} {problem}", self.peer));
        self.alarms.raise(Alarm { kind, peer, detail });
    }

    /// Reconnects the link after each failure or change of its endpoint. `accepted` is the other end of [`Link::accepted`].
    pub async fn run(self: Arc<Self>, mut accepted: mpsc::Receiver<Stream>) {
        let mut endpoints = self.endpoint.subscribe();
        loop {
            let serve_endpoint = async {
                match self.is_selecting {
                    true => self.select_connections(&mut accepted).await,
                    false => self.offer_connections(&mut accepted).await,
                }
            };
            tokio::select! {
                () = serve_endpoint => {}
                _ = endpoints.changed() => {}
            }
            self.record_disconnection(&io::Error::other("the peer's placement has changed"));
        }
    }

    /// Serves the first connection that either node dials, and closes further ones until that fails.
    async fn select_connections(self: &Arc<Self>, accepted: &mut mpsc::Receiver<Stream>) {
        loop {
            let (stream, is_opened) = tokio::select! {
                stream = self.connect() => (stream, false),
                Some(stream) = accepted.recv() => (stream, true),
            };
            tokio::select! {
                () = self.serve_connection(stream, is_opened) => {}
                () = async { while accepted.recv().await.is_some() {} } => {}
            }
        }
    }

    /// Serves the connection that the peer has selected last, and dials while there is none.
    async fn offer_connections(self: &Arc<Self>, accepted: &mut mpsc::Receiver<Stream>) {
        let mut selected = None;
        loop {
            let serve_connections = async {
                if let Some(stream) = selected.take() {
                    self.serve_connection(stream, true).await;
                }
                loop {
                    let mut stream = self.connect().await;
                    let offer = async {
                        stream.write_all(&[0; 4]).await?;
                        stream.flush().await?;
                        read_opening_frame(&mut stream).await
                    };
                    if let Ok(Ok(())) = timeout(HANDSHAKE_TIMEOUT, offer).await {
                        self.serve_connection(stream, true).await;
                    } else {
                        drop(stream);
                        sleep(MAX_RETRY_DELAY).await;
                    }
                }
            };
            selected = tokio::select! {
                stream = accepted.recv() => stream,
                never = serve_connections => never,
            };
        }
    }

    fn set_down_since(&self, time: Option<Instant>) {
        if self.channel == Channel::Bulk {
            *self.bulk_down_since.lock() = time;
        }
    }

    /// Returns whether the link was connected.
    fn record_disconnection(&self, error: &io::Error) -> bool {
        let was_connected = self.metrics.is_connected.set(0) == 1;
        if was_connected {
            let (peer, channel) = (self.peer.0, self.channel.name());
            tracing::info!(peer, channel, %error, "lost the connection to a peer");
            self.set_down_since(Some(Instant::now()));
            self.report_disconnection(error);
        }
        was_connected
    }

    /// Returns once `stream` has failed and it is time to dial again. `is_opened` says whether the peer's
    /// opening frame has been read.
    async fn serve_connection(&self, mut stream: Stream, is_opened: bool) {
        let (peer, channel, start) = (self.peer.0, self.channel.name(), Instant::now());
        match &mut stream {
            Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_SIZE)),
            Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_SIZE)),
        }
        let widening = match self.channel {
            Channel::Bulk => stream.get_ref().0.get_ref().widen_receive_window(),
            Channel::Control => Ok(()),
        };
        let probe =
            (self.channel == Channel::Bulk).then(|| stream.get_ref().0.get_ref().create_probe());
        let probe = probe.and_then(Result::ok).map(Arc::new);
        *self.probe.lock() = probe.as_ref().map(Arc::downgrade).unwrap_or_default();
        let (mut reader, writer) = tokio::io::split(stream);
        let read_connection = async {
            widening?;
            if !is_opened {
                timeout(HANDSHAKE_TIMEOUT, read_opening_frame(&mut reader)).await??;
            }
            self.metrics.is_connected.set(1);
            self.set_down_since(None);
            tracing::info!(peer, channel, "connected to a peer");
            self.read_frames(reader).await
        };
        let Err(error) = tokio::select! {
            result = read_connection => result,
            result = self.write_frames(writer) => result,
        };
        drop(probe);
        if !self.record_disconnection(&error) {
            // In TLS 1.3, a client learns only after its handshake that its key was refused.
            tracing::debug!(peer, channel, %error, "a peer refused the connection");
            sleep_until(start + MAX_RETRY_DELAY).await;
        }
        sleep(MIN_RETRY_DELAY).await;
    }

    /// Dials until a handshake succeeds. Each new attempt drops the frames queued before it.
    async fn connect(self: &Arc<Self>) -> Stream {
        let mut attempts = JoinSet::new();
        let mut long_attempt = None;
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut last_error = String::new();
        let mut next_attempt = Instant::now();
        loop {
            // If each failure started an attempt besides those of the timer, their number would keep growing.
            if attempts.is_empty() || Instant::now() >= next_attempt {
                if attempts.is_empty() || self.queue.is_full() || retry_delay == MAX_RETRY_DELAY {
                    self.metrics
                        .dropped_messages
                        .inc_by(self.queue.clear() as u64);
                }
                let attempt = self.clone().dial();
                if long_attempt.as_ref().is_none_or(AbortHandle::is_finished) {
                    long_attempt = Some(attempts.spawn(timeout(LONG_DIAL_TIMEOUT, attempt)));
                } else {
                    attempts.spawn(timeout(HANDSHAKE_TIMEOUT, attempt));
                }
                next_attempt = Instant::now() + MAX_RETRY_DELAY;
            }
            tokio::select! {
                Some(Ok(result)) = attempts.join_next() => {
                    let error = match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                        Ok(connection) => return connection,
                        Err(error) => error.to_string(),
                    };
                    if error != last_error && self.channel == Channel::Control {
                        let (peer, address) = (self.peer.0, self.endpoint.borrow().address.clone());
                        tracing::info!(peer, address, error, "cannot connect to a peer");
                    }
                    last_error = error;
                    if attempts.is_empty() {
                        sleep(retry_delay).await;
                    }
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
                () = sleep_until(next_attempt) => retry_delay = MAX_RETRY_DELAY,
            }
        }
    }

    async fn dial(self: Arc<Self>) -> io::Result<Stream> {
        let endpoint = self.endpoint.borrow().clone();
        let stream = self.tls.dial(&endpoint, &self.protocol).await;
        stream.inspect_err(|error| self.diagnose_handshake(error))
    }
}

impl Inbound for Link {
    fn get_client_key(&self) -> PublicKey {
        self.endpoint.borrow().public_key
    }

    fn accept_stream(self: Arc<Self>, mut stream: Stream) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async move {
            self.record_inbound_handshake();
            // Of a peer's overlapping attempts, only the one that it keeps sends the opening frame.
            read_opening_frame(&mut stream).await?;
            move_to_runtime(&mut stream, &self.runtime)?;
            self.accepted.send(stream).await.map_err(io::Error::other)
        })
    }
}

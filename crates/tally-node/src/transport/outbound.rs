//! The sending end of a link: it dials, writes frames, and dials again when the connection fails.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use tally_protocol::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::queue::SendQueue;
use super::{Channel, HANDSHAKE_TIMEOUT, KEEPALIVE_INTERVAL, SILENCE_TIMEOUT};
use crate::metrics::LinkMetrics;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
/// The longest time between the starts of two attempts. They overlap, so that one that was lost in
/// a partition does not delay the reconnection by [`HANDSHAKE_TIMEOUT`].
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The most that one system call writes. Each call ends in a partial segment, so rustls's default of
/// 64 KiB sends more packets.
const TLS_BUFFER_SIZE: usize = 512 << 10;

/// One channel to one peer.
pub(super) struct Link {
    pub peer: NodeId,
    pub channel: Channel,
    pub address: String,
    pub connector: TlsConnector,
    pub queue: SendQueue,
    /// Signalled when the peer has connected to this node, and so is worth dialling at once.
    pub peer_is_up: Notify,
    pub metrics: LinkMetrics,
}

impl Link {
    /// Keeps the link connected for ever.
    pub async fn run(self: Arc<Self>) {
        let (peer, channel) = (self.peer.0, self.channel.name());
        loop {
            let stream = self.connect().await;
            let start = Instant::now();
            let (reader, writer) = tokio::io::split(stream);
            let Err(error) = tokio::select! {
                result = self.read_keepalives(reader) => result,
                result = self.write_frames(writer) => result,
            };
            if self.metrics.is_connected.set(0) == 1 {
                tracing::info!(peer, channel, %error, "lost the connection to a peer");
            } else {
                // In TLS 1.3, a client learns only after its handshake that its key was refused.
                tracing::debug!(peer, channel, %error, "a peer refused the connection");
                sleep_until(start + MAX_RETRY_DELAY).await;
            }
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    /// Dials until a handshake succeeds. Each new attempt drops the frames queued before it.
    async fn connect(self: &Arc<Self>) -> TlsStream<TcpStream> {
        let mut attempts = JoinSet::new();
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut last_error = String::new();
        loop {
            if attempts.is_empty() || self.queue.is_full() || retry_delay == MAX_RETRY_DELAY {
                self.metrics
                    .dropped_messages
                    .inc_by(self.queue.clear() as u64);
            }
            attempts.spawn(timeout(HANDSHAKE_TIMEOUT, self.clone().dial()));
            tokio::select! {
                Some(Ok(result)) = attempts.join_next() => {
                    let error = match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                        Ok(stream) => return stream,
                        Err(error) => error.to_string(),
                    };
                    if error != last_error && self.channel == Channel::Control {
                        let (peer, address) = (self.peer.0, &self.address);
                        tracing::info!(peer, address, error, "cannot connect to a peer");
                    }
                    last_error = error;
                    if attempts.is_empty() {
                        let _ = timeout(retry_delay, self.peer_is_up.notified()).await;
                    }
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
                () = sleep(MAX_RETRY_DELAY) => retry_delay = MAX_RETRY_DELAY,
            }
        }
    }

    async fn dial(self: Arc<Self>) -> io::Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        // The verifier checks the pinned key and ignores the name.
        let name = ServerName::from(socket.peer_addr()?.ip());
        let mut stream = self.connector.connect(name, socket).await?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_SIZE));
        Ok(stream)
    }

    async fn read_keepalives(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        timeout(HANDSHAKE_TIMEOUT, reader.read_u8()).await??;
        self.metrics.is_connected.set(1);
        tracing::info!(
            peer = self.peer.0,
            channel = self.channel.name(),
            "connected to a peer"
        );
        loop {
            timeout(SILENCE_TIMEOUT, reader.read_u8()).await??;
        }
    }

    async fn write_frames(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        loop {
            // A frame of length 0 opens the connection, and is the keepalive afterwards.
            writer.write_all(&[0; 4]).await?;
            writer.flush().await?;
            while let Ok(frames) = timeout(KEEPALIVE_INTERVAL, self.queue.take_frames()).await {
                let mut slices: Vec<_> =
                    frames.iter().flat_map(|frame| frame.as_slices()).collect();
                let mut remaining = &mut slices[..];
                while !remaining.is_empty() {
                    let byte_count = writer.write_vectored(remaining).await?;
                    if byte_count == 0 {
                        return Err(io::ErrorKind::WriteZero.into());
                    }
                    IoSlice::advance_slices(&mut remaining, byte_count);
                    self.metrics.sent_bytes.inc_by(byte_count as u64);
                }
                writer.flush().await?;
            }
        }
    }
}

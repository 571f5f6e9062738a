//! The receiving end of all links: it authenticates connections, and reads and decodes frames.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::BufMut;
use parking_lot::Mutex;
use tally_protocol::NodeId;
use tally_replica::{Envelope, Event};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::outbound::Link;
use super::socket::DelayedAckSocket;
use super::tls::PeerTls;
use super::{Channel, HANDSHAKE_TIMEOUT, KEEPALIVE_INTERVAL, SILENCE_TIMEOUT, Transport};
use crate::inbox::{Inbox, Input, Priority};
use crate::network::{accept_connection, run_sized_work};

/// The number of unauthenticated connections. A further one evicts the oldest.
const MAX_HANDSHAKES: usize = 1024;
/// rustls asks the socket for only a few kilobytes at a time. See `journal/transport.md`.
const SOCKET_BUFFER_SIZE: usize = 128 << 10;
/// What a message costs of its link's allowance beyond its size, which bounds the number of small
/// messages that one peer can put ahead of the others'.
const MESSAGE_OVERHEAD: usize = 8 << 10;

type Stream = TlsStream<BufReader<DelayedAckSocket>>;

/// What outlives the connections of one channel from one peer.
struct Source {
    /// The bytes that can wait for the replica.
    allowance: Arc<Semaphore>,
    reader: AbortHandle,
}

pub(super) struct Receiver {
    tls: PeerTls,
    acceptor: TlsAcceptor,
    transport: Transport,
    inbox: Arc<Inbox>,
    /// Signalled when a reader has added to the inbox.
    has_messages: Notify,
    sources: Mutex<HashMap<(NodeId, Channel), Source>>,
}

impl Receiver {
    pub fn new(
        tls: PeerTls,
        acceptor: TlsAcceptor,
        transport: Transport,
        inbox: Arc<Inbox>,
    ) -> Self {
        Self {
            tls,
            acceptor,
            transport,
            inbox,
            has_messages: Notify::new(),
            sources: Mutex::default(),
        }
    }

    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        tokio::spawn(self.clone().wake_replica());
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let (socket, address) = accept_connection(&listener).await;
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() >= MAX_HANDSHAKES {
                handshakes.pop_front().inspect(|oldest| oldest.abort());
            }
            let receiver = self.clone();
            let handshake = tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, receiver.authenticate(socket)).await;
                match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    Ok((link, stream)) => receiver.start_reader(link, stream),
                    Err(error) => {
                        receiver.transport.failed_handshakes.inc();
                        tracing::debug!(%address, %error, "refused a peer connection");
                    }
                }
            });
            handshakes.push_back(handshake.abort_handle());
        }
    }

    /// Wakes the replica once for all readers that are ready, since this task is queued behind them.
    async fn wake_replica(self: Arc<Self>) {
        loop {
            self.has_messages.notified().await;
            self.inbox.wake_replica();
        }
    }

    /// Returns the connection, and the link that runs the other way.
    async fn authenticate(&self, socket: TcpStream) -> io::Result<(Arc<Link>, Stream)> {
        let socket = BufReader::with_capacity(SOCKET_BUFFER_SIZE, DelayedAckSocket(socket));
        let mut stream = self.acceptor.accept(socket).await?;
        let client = self.tls.identify_client(stream.get_ref().1);
        let link = client.and_then(|(peer, channel)| self.transport.get_link(peer, channel));
        let link = link.ok_or_else(|| io::Error::other("the client named no channel"))?;
        // Of a peer's overlapping attempts, only the one that it keeps sends the opening frame.
        if stream.read_u32_le().await? != 0 {
            return Err(io::Error::other("the opening frame is not empty"));
        }
        Ok((link.clone(), stream))
    }

    /// Reads from `stream` instead of the peer's previous connection on the channel.
    fn start_reader(self: &Arc<Self>, link: Arc<Link>, stream: Stream) {
        link.peer_is_up.notify_one();
        let key = (link.peer, link.channel);
        let mut sources = self.sources.lock();
        let allowance = match sources.remove(&key) {
            Some(previous) => {
                previous.reader.abort();
                previous.allowance
            }
            None => Arc::new(Semaphore::new(link.channel.receive_allowance())),
        };
        let task = read_connection(link, stream, allowance.clone(), self.clone());
        sources.insert(
            key,
            Source {
                allowance,
                reader: tokio::spawn(task).abort_handle(),
            },
        );
    }
}

async fn read_connection(
    link: Arc<Link>,
    stream: Stream,
    allowance: Arc<Semaphore>,
    receiver: Arc<Receiver>,
) {
    let (reader, writer) = tokio::io::split(stream);
    let Err(error) = tokio::select! {
        result = read_frames(&link, reader, &allowance, &receiver) => result,
        result = write_keepalives(writer) => result,
    };
    let (peer, channel) = (link.peer.0, link.channel.name());
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(peer, channel, %error, "closed a connection on which a peer sent invalid data");
    }
    if link.channel == Channel::Control {
        receiver.inbox.push(
            Priority::High,
            Input::Peer(Event::Disconnected(link.peer), None),
        );
    }
}

async fn write_keepalives(mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
    loop {
        writer.write_u8(0).await?;
        writer.flush().await?;
        sleep(KEEPALIVE_INTERVAL).await;
    }
}

async fn read_frames(
    link: &Link,
    mut reader: impl AsyncRead + Unpin,
    allowance: &Arc<Semaphore>,
    receiver: &Receiver,
) -> io::Result<Infallible> {
    let invalid_data = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let (channel, max_size) = (link.channel, link.channel.max_message_size());
    loop {
        let size = timeout(SILENCE_TIMEOUT, reader.read_u32_le()).await?? as usize;
        if size == 0 {
            continue;
        }
        if size > max_size {
            return Err(invalid_data(format!(
                "a frame has {size} bytes; the limit is {max_size}"
            )));
        }
        // While this waits, TCP flow control holds the peer back.
        let cost = (size + MESSAGE_OVERHEAD).min(channel.receive_allowance()) as u32;
        let permit = allowance
            .clone()
            .acquire_many_owned(cost)
            .await
            .map_err(io::Error::other)?;
        let mut buffer = Vec::with_capacity(size).limit(size);
        while buffer.has_remaining_mut() {
            if timeout(SILENCE_TIMEOUT, reader.read_buf(&mut buffer)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        link.metrics.received_bytes.inc_by(size as u64 + 4);
        let bytes = buffer.into_inner().into();
        let envelope = run_sized_work(size, || Envelope::decode(bytes)).await;
        let envelope = envelope.map_err(|error| invalid_data(error.to_string()))?;
        let priority = if channel == Channel::Control {
            Priority::High
        } else {
            Priority::Low
        };
        receiver.inbox.push_deferred(
            priority,
            Input::Peer(Event::Message(link.peer, envelope), Some(permit)),
        );
        receiver.has_messages.notify_one();
    }
}

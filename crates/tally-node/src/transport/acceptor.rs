//! Authenticates the connections that peers dial, and passes them to their links.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::{NodeId, NodeSet};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::frames::{read_opening_frame, write_keepalives};
use super::link::Link;
use super::socket::{Stream, wrap_socket};
use super::tls::PeerTls;
use super::{Channel, HANDSHAKE_TIMEOUT, Mode, Transport};
use crate::network::accept_connection;

/// The number of unauthenticated connections. A further one evicts the oldest.
const MAX_HANDSHAKES: usize = 1024;

pub(super) struct Acceptor {
    tls: Arc<PeerTls>,
    acceptor: TlsAcceptor,
    transport: Transport,
    simplex_readers: Mutex<HashMap<(NodeId, Channel), AbortHandle>>,
}

impl Acceptor {
    pub fn new(tls: Arc<PeerTls>, peers: NodeSet, transport: Transport) -> Result<Self> {
        Ok(Self {
            acceptor: Arc::new(tls.create_server_config(peers)?).into(),
            tls,
            transport,
            simplex_readers: Mutex::default(),
        })
    }

    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let (socket, address) = accept_connection(&listener).await;
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() >= MAX_HANDSHAKES {
                handshakes.pop_front().inspect(|oldest| oldest.abort());
            }
            let acceptor = self.clone();
            let handshake = tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, acceptor.admit_socket(socket)).await;
                if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    acceptor.transport.failed_handshakes.inc();
                    tracing::debug!(%address, %error, "refused a peer connection");
                }
            });
            handshakes.push_back(handshake.abort_handle());
        }
    }

    async fn admit_socket(&self, socket: TcpStream) -> io::Result<()> {
        let mut stream = self.acceptor.accept(wrap_socket(socket)).await?;
        let connection = stream.get_ref().1;
        let client = self.tls.identify_client(connection);
        let (link, mode) = client
            .zip(self.tls.get_protocol(connection))
            .and_then(|(peer, (channel, mode))| {
                Some((self.transport.get_link(peer, channel)?, mode))
            })
            .ok_or_else(|| io::Error::other("the client named no channel"))?;
        if mode == Mode::Simplex || link.is_duplex_dialler() {
            link.peer_is_up.notify_one();
        }
        if mode == Mode::Duplex && link.is_duplex_dialler() {
            return Ok(());
        }
        // Of a peer's overlapping attempts, only the one that it keeps sends the opening frame.
        read_opening_frame(&mut stream).await?;
        match mode {
            Mode::Duplex => link
                .accepted
                .send(stream.into())
                .await
                .map_err(io::Error::other)?,
            Mode::Simplex => {
                let reader = tokio::spawn(read_simplex_connection(link.clone(), stream.into()));
                let mut readers = self.simplex_readers.lock();
                let previous = readers.insert((link.peer, link.channel), reader.abort_handle());
                previous.inspect(AbortHandle::abort);
            }
        }
        Ok(())
    }
}

async fn read_simplex_connection(link: Arc<Link>, stream: Stream) {
    let (reader, writer) = tokio::io::split(stream);
    let Err(error) = tokio::select! {
        result = link.read_frames(reader) => result,
        result = write_keepalives(writer) => result,
    };
    link.report_disconnection(&error);
}

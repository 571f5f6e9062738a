//! Authenticates the connections that peers dial, and passes them to their links.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use tally_protocol::NodeSet;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::frames::read_opening_frame;
use super::socket::wrap_socket;
use super::tls::PeerTls;
use super::{HANDSHAKE_TIMEOUT, Transport};
use crate::network::accept_connection;

/// The number of unauthenticated connections. A further one evicts the oldest.
const MAX_HANDSHAKES: usize = 1024;

pub(super) struct Acceptor {
    tls: Arc<PeerTls>,
    acceptor: TlsAcceptor,
    transport: Transport,
}

impl Acceptor {
    pub fn new(tls: Arc<PeerTls>, peers: NodeSet, transport: Transport) -> Result<Self> {
        Ok(Self {
            acceptor: Arc::new(tls.create_server_config(peers)?).into(),
            tls,
            transport,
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
        let link = client
            .zip(self.tls.get_channel(connection))
            .and_then(|(peer, channel)| self.transport.get_link(peer, channel))
            .ok_or_else(|| io::Error::other("the client named no channel"))?;
        link.record_inbound_handshake();
        if link.is_dialler() {
            link.peer_is_up.notify_one();
            return Ok(());
        }
        // Of a peer's overlapping attempts, only the one that it keeps sends the opening frame.
        read_opening_frame(&mut stream).await?;
        link.accepted
            .send(stream.into())
            .await
            .map_err(io::Error::other)
    }
}

//! Authenticates the connections that peers dial, and passes them to their links.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use tally_protocol::NodeSet;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::frames::read_opening_frame;
use super::socket::wrap_socket;
use super::tls::PeerTls;
use super::{HANDSHAKE_TIMEOUT, Transport};
use crate::network::{accept_connection, get_source_address};

/// The number of unauthenticated connections, unless file descriptors are short. A further one
/// evicts the oldest of the address that has the most.
const MAX_HANDSHAKES: u64 = 1024;

/// Returns the index of the first of `addresses` that is as frequent as any other.
fn find_most_frequent(mut addresses: impl Iterator<Item = IpAddr> + Clone) -> Option<usize> {
    let mut counts = HashMap::<_, usize>::new();
    for address in addresses.clone() {
        *counts.entry(address).or_default() += 1;
    }
    let max_count = *counts.values().max()?;
    addresses.position(|address| counts[&address] == max_count)
}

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
        // A storage error stops the node, so outsiders must not use up its file descriptors.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_count = MAX_HANDSHAKES.min(descriptor_limit / 8) as usize;
        let mut handshakes = VecDeque::<(IpAddr, JoinHandle<()>)>::new();
        loop {
            let (socket, address) = accept_connection(&listener).await;
            handshakes.retain(|(_, handshake)| !handshake.is_finished());
            if handshakes.len() >= max_count
                && let Some(index) = find_most_frequent(handshakes.iter().map(|entry| entry.0))
                && let Some((_, oldest)) = handshakes.remove(index)
            {
                oldest.abort();
                // Its socket stays open until its task has run.
                let _ = oldest.await;
            }
            let acceptor = self.clone();
            let handshake = tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, acceptor.admit_socket(socket)).await;
                if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    acceptor.transport.failed_handshakes.inc();
                    tracing::debug!(%address, %error, "refused a peer connection");
                }
            });
            handshakes.push_back((get_source_address(address.ip()), handshake));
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
        // Of a peer's overlapping attempts, only the one that it keeps sends the opening frame.
        read_opening_frame(&mut stream).await?;
        link.accepted
            .send(stream.into())
            .await
            .map_err(io::Error::other)
    }
}

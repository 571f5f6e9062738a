//! Authenticates the connections that other processes dial, and routes them by their ALPN names.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use anyhow::Result;
use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use rustix::process::{Resource, getrlimit};
use rustls::server::Acceptor;
use tally_protocol::{Committee, PublicKey, SigningKey};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::socket::{Stream, wrap_socket};
use super::tls::{PeerTls, format_protocol_name, get_peer_key};
use super::{Channel, HANDSHAKE_TIMEOUT, PeerThread};
use crate::metrics::Metrics;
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

/// Takes the connections that one other process dials.
pub(crate) trait Inbound: Send + Sync {
    /// Returns the key that the client must have.
    fn get_client_key(&self) -> PublicKey;

    /// Takes an authenticated connection. The result counts as part of the handshake.
    fn accept_stream(self: Arc<Self>, stream: Stream) -> BoxFuture<'static, io::Result<()>>;
}

/// The process's one listener for peers and for its firm's other machines.
pub(crate) struct PeerListener {
    pub tls: PeerTls,
    pub committee: Committee,
    /// By ALPN name.
    routes: RwLock<HashMap<String, Vec<Weak<dyn Inbound>>>>,
    failed_handshakes: Counter,
}

impl PeerListener {
    pub fn new(committee: &Committee, key: &SigningKey, metrics: &Metrics) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            tls: PeerTls::new(key)?,
            committee: committee.clone(),
            routes: RwLock::default(),
            failed_handshakes: metrics.failed_handshakes.clone(),
        }))
    }

    /// Starts to accept connections on `thread`.
    pub fn start(self: &Arc<Self>, thread: &PeerThread, listener: TcpListener) -> Result<()> {
        let _runtime_guard = thread.runtime.enter();
        // A socket belongs to the runtime that registered it.
        tokio::spawn(
            self.clone()
                .run(TcpListener::from_std(listener.into_std()?)?),
        );
        Ok(())
    }

    /// Passes connections with the ALPN name `protocol` to `inbound`, until that is dropped.
    pub fn add_route(&self, protocol: &str, inbound: &Arc<impl Inbound + 'static>) {
        let mut routes = self.routes.write();
        let candidates = routes.entry(protocol.to_owned()).or_default();
        candidates.retain(|candidate| candidate.strong_count() > 0);
        candidates.push(Arc::downgrade(inbound) as _);
    }

    /// Returns the candidates for `protocol`, the latest first.
    fn find_route(&self, protocol: &str) -> Vec<Arc<dyn Inbound>> {
        let routes = self.routes.read();
        let candidates = routes.get(protocol).into_iter().flatten();
        candidates.rev().filter_map(Weak::upgrade).collect()
    }

    async fn run(self: Arc<Self>, listener: TcpListener) {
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
                    acceptor.failed_handshakes.inc();
                    tracing::debug!(%address, %error, "refused a peer connection");
                }
            });
            handshakes.push_back((get_source_address(address.ip()), handshake));
        }
    }

    async fn admit_socket(&self, socket: TcpStream) -> io::Result<()> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), wrap_socket(socket)).await?;
        let offered = (handshake.client_hello().alpn()).and_then(|mut names| names.next());
        let offered = String::from_utf8_lossy(offered.unwrap_or_default()).into_owned();
        let candidates = self.find_route(&offered);
        let own_names =
            Channel::ALL.map(|channel| format_protocol_name(channel.name(), &self.committee));
        let protocol = match candidates.is_empty() {
            false => &offered,
            // An alert would tell the client that the committee or the version differs.
            true if own_names.iter().any(|name| offered.starts_with(name)) => {
                return Err(io::Error::other(
                    "this process does not run the client's log",
                ));
            }
            true => &own_names[0],
        };
        let keys = Vec::from_iter(candidates.iter().map(|inbound| inbound.get_client_key()));
        let config = self.tls.create_server_config(keys.clone(), protocol);
        let stream = handshake.into_stream(Arc::new(config)).await?;
        let client = get_peer_key(stream.get_ref().1);
        let (inbound, _) = (candidates.into_iter().zip(keys))
            .find(|(_, key)| Some(*key) == client)
            .ok_or_else(|| io::Error::other("the client has no known key"))?;
        inbound.accept_stream(stream.into()).await
    }
}

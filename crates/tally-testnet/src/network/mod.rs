//! A simulated wide-area network on loopback: one TCP proxy per directed link.

mod capacity;
mod proxy;
mod relay;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_protocol::NodeId;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::conditions::Conditions;
use capacity::Bottleneck;
use relay::Relay;

/// How long a target has to accept a connection, and to close one that its dialler has closed. A
/// paused node does neither, and its peers' redials would use up the proxy's file descriptors.
const TARGET_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LinkState {
    /// The one-way delay.
    delay: Duration,
    is_blocked: bool,
}

type LinkReceiver = watch::Receiver<LinkState>;

/// The receive buffer of a proxy's socket on a limited link. Loopback's default of megabytes would
/// hide the link's queue from the sender.
const LIMITED_BUFFER_SIZE: u32 = 64 << 10;

/// What the connections of one proxy pass through.
#[derive(Clone)]
struct Route {
    link: LinkReceiver,
    /// The bottlenecks of the dialler's bytes, then those of the target's.
    bottlenecks: [Arc<[Arc<Bottleneck>]>; 2],
}

impl Route {
    fn create_socket(&self) -> io::Result<TcpSocket> {
        let socket = TcpSocket::new_v4()?;
        if !self.bottlenecks[0].is_empty() {
            socket.set_recv_buffer_size(LIMITED_BUFFER_SIZE)?;
        }
        Ok(socket)
    }
}

/// The range from which each link's round trip time is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RttRange {
    /// The lowest round trip time.
    pub min_ms: u32,
    /// The highest round trip time.
    pub max_ms: u32,
}

impl FromStr for RttRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match crate::parse_range(text) {
            Some((min_ms, max_ms)) => Ok(Self { min_ms, max_ms }),
            None => Err("expected milliseconds, or an ascending range such as 30-80".to_owned()),
        }
    }
}

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    /// The clients, which no partition affects.
    Clients,
    /// A node.
    Node(NodeId),
}

struct Link {
    base_rtt: Duration,
    state: watch::Sender<LinkState>,
}

/// The links between the nodes of a local committee, and from clients to each node.
pub struct Network {
    /// Keyed by the lower endpoint, then the higher one.
    links: BTreeMap<(Endpoint, Endpoint), Link>,
    /// The outbound and the inbound bottleneck of each node whose link is limited.
    bottlenecks: BTreeMap<Endpoint, [Arc<Bottleneck>; 2]>,
    /// Opens connections on its own thread, so that the load generator's work cannot delay them.
    runtime: Option<Runtime>,
    relays: Vec<Relay>,
}

impl Network {
    /// Draws a round trip time for every link between `node_count` nodes and the clients. Each
    /// node sends at most `node_mbit` Mbit/s, and receives at most as much.
    pub fn new(
        node_count: u8,
        rtt: RttRange,
        node_mbit: Option<u32>,
        seed: u64,
    ) -> io::Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let nodes = (1..=node_count).map(|number| Endpoint::Node(NodeId(number)));
        let endpoints: Vec<_> = [Endpoint::Clients].into_iter().chain(nodes).collect();
        let mut links = BTreeMap::new();
        for (index, higher) in endpoints.iter().enumerate() {
            for lower in &endpoints[..index] {
                let range = u64::from(rtt.min_ms) * 1_000..=u64::from(rtt.max_ms) * 1_000;
                let base_rtt = Duration::from_micros(rng.random_range(range));
                let state = watch::Sender::new(LinkState {
                    delay: base_rtt / 2,
                    is_blocked: false,
                });
                links.insert((*lower, *higher), Link { base_rtt, state });
            }
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("proxy")
            .enable_all()
            .build()?;
        let relay_count = crate::get_core_count().div_ceil(4).min(node_count.into());
        let relays = (0..relay_count).map(|_| Relay::start());
        let create_bottlenecks = |node: &Endpoint| {
            let mbit = node_mbit?;
            Some((*node, [(); 2].map(|()| Arc::new(Bottleneck::new(mbit)))))
        };
        Ok(Self {
            links,
            bottlenecks: endpoints[1..]
                .iter()
                .filter_map(create_bottlenecks)
                .collect(),
            relays: relays.collect::<io::Result<_>>()?,
            runtime: Some(runtime),
        })
    }

    /// Returns the address at which `source` reaches `target`, a listener of `destination`.
    pub fn add_proxy(
        &self,
        source: Endpoint,
        destination: NodeId,
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        // One thread writes everything that a node receives in a tick, so the node wakes once.
        let relay = self.relays[usize::from(destination.0) % self.relays.len()].clone();
        let destination = Endpoint::Node(destination);
        let link = self
            .links
            .get(&(source.min(destination), source.max(destination)));
        let (Some(link), Some(runtime)) = (link, &self.runtime) else {
            return Err(io::Error::other(format!(
                "no link from {source:?} to {destination:?}"
            )));
        };
        let _context = runtime.enter();
        let list_bottlenecks = |ends: [Endpoint; 2]| {
            let ends = ends.iter().enumerate();
            ends.filter_map(|(side, end)| Some(self.bottlenecks.get(end)?[side].clone()))
                .collect()
        };
        let route = Route {
            link: link.state.subscribe(),
            bottlenecks: [[source, destination], [destination, source]].map(list_bottlenecks),
        };
        let socket = route.create_socket()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(4_096)?;
        let address = listener.local_addr()?;
        runtime.spawn(proxy::accept_connections(listener, target, route, relay));
        Ok(address)
    }

    /// Applies the added delays and the partition of `conditions` to every link.
    pub fn set_conditions(&self, conditions: &Conditions) {
        let get_node = |endpoint| match endpoint {
            Endpoint::Clients => None,
            Endpoint::Node(node) => Some(conditions.get_node(node)),
        };
        for ((lower, higher), link) in &self.links {
            let ends = [get_node(*lower), get_node(*higher)];
            let added_ms = ends
                .iter()
                .flatten()
                .map(|node| u64::from(node.added_rtt_ms))
                .sum();
            let state = LinkState {
                delay: (link.base_rtt + Duration::from_millis(added_ms)) / 2,
                is_blocked: matches!(ends, [Some(left), Some(right)] if left.side != right.side),
            };
            link.state
                .send_if_modified(|current| std::mem::replace(current, state) != state);
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which another runtime's task must not do.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

//! Authenticated, lossy links to the other nodes.
//!
//! Each pair of nodes has two connections for each log, so that a vote never waits behind a batch. Nothing is
//! retransmitted here: the replica repairs losses.

mod duplicates;
mod flush;
mod frames;
mod link;
mod listener;
mod queue;
mod socket;
#[cfg(test)]
mod tests;
mod thread;
mod tls;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::{Committee, NodeId, NodeSet, PublicKey, ShardIndex};
use tally_replica::Envelope;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::time::Instant;

pub(crate) use self::flush::FlushSchedule;
use self::link::Link;
pub(crate) use self::listener::{Inbound, PeerListener};
use self::queue::{Frame, SendQueue};
pub(crate) use self::socket::{Stream, move_to_runtime};
pub(crate) use self::thread::PeerThread;
pub(crate) use self::tls::{PeerTls, format_protocol_name};
use crate::inbox::Inbox;
use crate::metrics::Metrics;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection on which nothing arrives for this long is dead.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A bulk channel is down once it has had no connection for this long.
const BULK_RECONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Channel {
    Control,
    Bulk,
}

impl Channel {
    const ALL: [Self; 2] = [Self::Control, Self::Bulk];

    fn name(self) -> &'static str {
        match self {
            Self::Control => "control",
            Self::Bulk => "bulk",
        }
    }

    fn max_message_size(self) -> usize {
        match self {
            Self::Control => Envelope::MAX_CONTROL_SIZE,
            Self::Bulk => Envelope::MAX_SIZE,
        }
    }

    /// The queued bytes at which further messages to a peer are dropped.
    fn send_queue_size(self) -> usize {
        match self {
            Self::Control => 2 << 20,
            Self::Bulk => 32 << 20,
        }
    }

    /// The bytes from one peer that can wait for the replica. One larger message waits alone.
    fn receive_allowance(self) -> usize {
        match self {
            Self::Control => 1 << 20,
            Self::Bulk => 8 << 20,
        }
    }
}

/// Where another process listens, and the key that it must have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Endpoint {
    pub public_key: PublicKey,
    pub address: String,
}

/// Returns the ALPN name with which node `from` dials node `to`. That of a shard names both, since a
/// firm's placement can list another firm's machine.
fn format_link_name(
    committee: &Committee,
    shard: Option<ShardIndex>,
    channel: Channel,
    [from, to]: [NodeId; 2],
) -> String {
    let name = format_protocol_name(channel.name(), committee);
    match shard {
        None => name,
        Some(shard) => format!("{name}/shard-{}/{from}/{to}", shard.0),
    }
}

/// Sends messages to the peers of one log. Clones share the links.
#[derive(Clone)]
pub(crate) struct Transport {
    links: Arc<BTreeMap<(NodeId, Channel), Arc<Link>>>,
    thread: std::thread::Thread,
}

impl Transport {
    /// Starts to serve the links of `node` for the log of `shard`, or the control log, on `thread`.
    /// The peers' messages go to `inbox`.
    pub fn start(
        thread: &PeerThread,
        listener: &PeerListener,
        (node, shard): (NodeId, Option<ShardIndex>),
        get_endpoint: impl Fn(NodeId) -> Endpoint,
        inbox: Arc<Inbox>,
        metrics: &Metrics,
    ) -> Self {
        let _runtime_guard = thread.runtime.enter();
        let (committee, has_messages) = (&listener.committee, Arc::new(Notify::new()));
        tokio::spawn(wake_replica(has_messages.clone(), inbox.clone()));
        let mut links = BTreeMap::new();
        for peer in committee.nodes().difference(node.into()).iter() {
            let bulk_down_since = Arc::new(Mutex::new(Some(Instant::now())));
            for channel in Channel::ALL {
                let (accepted, accepted_receiver) = mpsc::channel(1);
                let link = Arc::new(Link {
                    peer,
                    channel,
                    is_selecting: node < peer,
                    endpoint: watch::Sender::new(get_endpoint(peer)),
                    protocol: format_link_name(committee, shard, channel, [node, peer]),
                    runtime: thread.runtime.clone(),
                    queue: SendQueue::new(channel.send_queue_size()),
                    probe: Default::default(),
                    tls: listener.tls.clone(),
                    accepted,
                    allowance: Arc::new(Semaphore::new(channel.receive_allowance())),
                    bulk_down_since: bulk_down_since.clone(),
                    paused_until: parking_lot::Mutex::new(Instant::now()),
                    inbox: inbox.clone(),
                    has_messages: has_messages.clone(),
                    metrics: metrics.get_link_metrics(peer, channel.name()),
                    alarms: metrics.alarms.clone(),
                    redundant_dials: Default::default(),
                });
                listener.add_route(
                    &format_link_name(committee, shard, channel, [peer, node]),
                    &link,
                );
                tokio::spawn(link.clone().run(accepted_receiver));
                links.insert((peer, channel), link);
            }
        }
        Self {
            links: Arc::new(links),
            thread: thread.thread.clone(),
        }
    }

    /// Reconnects each link whose endpoint has changed.
    pub fn set_endpoints(&self, get_endpoint: impl Fn(NodeId) -> Endpoint) {
        for link in self.links.values() {
            let endpoint = get_endpoint(link.peer);
            (link.endpoint)
                .send_if_modified(|current| std::mem::replace(current, endpoint) != *current);
        }
    }

    fn get_link(&self, peer: NodeId, channel: Channel) -> Option<&Arc<Link>> {
        self.links.get(&(peer, channel))
    }

    /// Queues `envelope` and starts to write it.
    pub fn send(&self, peers: NodeSet, envelope: &Envelope) {
        self.queue_message(peers, envelope);
        self.flush([peers; 2]);
    }

    /// Starts to write what is queued for the `peers` of each channel.
    pub fn flush(&self, peers: [NodeSet; 2]) {
        for (channel, peers) in Channel::ALL.into_iter().zip(peers) {
            peers
                .iter()
                .filter_map(|peer| self.get_link(peer, channel))
                .for_each(|link| link.queue.flush());
        }
        if peers != [NodeSet::default(); 2] {
            self.thread.unpark();
        }
    }

    /// Encodes `envelope` once, and queues it for each of `peers` whose queue is not full.
    pub fn queue_message(&self, peers: NodeSet, envelope: &Envelope) {
        let frame = Arc::new(Frame::new(envelope));
        let is_bulk = envelope.is_bulk() || frame.size() > Channel::Control.max_message_size();
        let channel = if is_bulk {
            Channel::Bulk
        } else {
            Channel::Control
        };
        for link in peers.iter().filter_map(|peer| self.get_link(peer, channel)) {
            if !link.queue.push(&frame) {
                link.metrics.dropped_messages.inc();
            }
        }
    }

    /// Starts to read no frame of the bulk connection of `peer` for `duration`.
    pub fn pause_bulk_reads(&self, peer: NodeId, duration: Duration) {
        if let Some(link) = self.get_link(peer, Channel::Bulk) {
            let now = Instant::now();
            if std::mem::replace(&mut *link.paused_until.lock(), now + duration) <= now {
                tracing::info!(%peer, "a peer has exceeded its credit; pausing its bulk connection");
            }
        }
    }

    /// Returns whether most bulk connections wait for the network, so that no single peer is the cause.
    pub fn is_sending(&self) -> bool {
        let probes = Vec::from_iter(
            self.links
                .values()
                .filter_map(|link| link.probe.lock().upgrade()),
        );
        2 * probes
            .iter()
            .filter(|probe| probe.has_unsent_bytes())
            .count()
            > probes.len()
    }

    /// Returns the bytes sent to and received from all peers.
    pub fn count_bytes(&self) -> [u64; 2] {
        let metrics = || self.links.values().map(|link| &link.metrics);
        [
            metrics().map(|link| link.sent_bytes.get()).sum(),
            metrics().map(|link| link.received_bytes.get()).sum(),
        ]
    }

    /// Returns whether a batch would now be queued for any of `peers`.
    pub fn has_bulk_capacity(&self, peers: NodeSet) -> bool {
        let mut links = peers
            .iter()
            .filter_map(|peer| self.get_link(peer, Channel::Bulk));
        links.any(|link| !link.queue.is_full())
    }
}

/// Wakes the replica once for all readers that are ready, since this task is queued behind them.
async fn wake_replica(has_messages: Arc<Notify>, inbox: Arc<Inbox>) {
    loop {
        has_messages.notified().await;
        inbox.wake_replica();
    }
}

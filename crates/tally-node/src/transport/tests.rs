use std::net::SocketAddr;

use rustls::pki_types::ServerName;
use tally_protocol::{Committee, RoundId};
use tally_replica::{Event, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::inbox::Input;
use crate::test_support::{create_batch, create_committee, create_key};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const KEY_NUMBERS: [u8; 3] = [1, 2, 3];

struct TestNode {
    transport: Transport,
    inbox: Arc<Inbox>,
    address: SocketAddr,
    /// The log's and the listener's.
    _threads: [PeerThread; 2],
}

fn create_tls(key_number: u8) -> PeerTls {
    PeerTls::new(&create_key(key_number)).unwrap()
}

/// Returns a configuration that accepts node 1 on both channels of `committee`.
fn create_server_config(tls: &PeerTls, committee: &Committee) -> rustls::ServerConfig {
    let mut config = tls.create_server_config(vec![create_key(1).public_key()], "");
    let format_name = |channel: Channel| format_protocol_name(channel.name(), committee).into();
    config.alpn_protocols = Channel::ALL.map(format_name).into();
    config
}

async fn bind_loopback() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll)
        .await
        .expect("the condition never held");
}

impl TestNode {
    fn start(node: u8, listener: TcpListener, peers: &[(u8, SocketAddr)]) -> Self {
        Self::start_log(node, node, None, listener, peers)
    }

    /// Starts the links of `node` for `shard`, in a process with the key `key_number`.
    fn start_log(
        node: u8,
        key_number: u8,
        shard: Option<ShardIndex>,
        socket: TcpListener,
        peers: &[(u8, SocketAddr)],
    ) -> Self {
        let (inbox, address) = (Arc::new(Inbox::default()), socket.local_addr().unwrap());
        let (committee, metrics) = (create_committee(&KEY_NUMBERS, 1), Metrics::new());
        let listener = PeerListener::new(&committee, &create_key(key_number), &metrics).unwrap();
        let get_endpoint = |peer: NodeId| {
            let member = committee.get_member(peer).unwrap();
            let entry = peers.iter().find(|entry| entry.0 == peer.0);
            Endpoint {
                public_key: member.public_key,
                address: entry.map_or(member.peer_address.clone(), |entry| entry.1.to_string()),
            }
        };
        let threads = [(); 2].map(|()| PeerThread::start().unwrap());
        let log = (NodeId(node), shard);
        let transport = Transport::start(
            &threads[0],
            &listener,
            log,
            get_endpoint,
            inbox.clone(),
            &metrics,
        );
        listener.start(&threads[1], socket).unwrap();
        Self {
            transport,
            inbox,
            address,
            _threads: threads,
        }
    }

    async fn wait_for_connections(&self, peer: u8) {
        let get_link = |channel| self.transport.get_link(NodeId(peer), channel).unwrap();
        wait_until(|| {
            Channel::ALL
                .iter()
                .all(|channel| get_link(*channel).metrics.is_connected.get() == 1)
        })
        .await;
    }

    /// Waits for `count` or more events. Their permits hold the sender back until they are dropped.
    async fn receive_events(&self, count: usize) -> Vec<(Event, Option<OwnedSemaphorePermit>)> {
        let mut inputs = Vec::new();
        wait_until(|| {
            self.inbox.take_inputs(Duration::ZERO, &mut inputs);
            inputs.len() >= count
        })
        .await;
        let into_event = |input| match input {
            Input::Peer(event, permit) => (event, permit),
            _ => panic!("the transport sends only peer events"),
        };
        inputs.into_iter().map(into_event).collect()
    }

    /// Dials this endpoint as if it were node `server`, and returns the stream if both ends accept.
    async fn connect_as(
        &self,
        key_number: u8,
        committee: &Committee,
        server: u8,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        self.connect_with(&create_tls(key_number), committee, server)
            .await
    }

    async fn connect_with(
        &self,
        tls: &PeerTls,
        committee: &Committee,
        server: u8,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let config = tls.create_client_config(
            create_key(server).public_key(),
            &format_protocol_name("control", committee),
        );
        let socket = TcpStream::connect(self.address).await?;
        let name = ServerName::from(self.address.ip());
        let mut stream = TlsConnector::from(Arc::new(config))
            .connect(name, socket)
            .await?;
        stream.write_u32_le(0).await?;
        stream.flush().await?;
        stream.read_u8().await.map(|_| stream)
    }
}

/// Returns node 2, and node 1 once it can send to node 2.
async fn start_pair() -> (TestNode, TestNode) {
    let receiver = TestNode::start(2, bind_loopback().await, &[]);
    let sender = TestNode::start(1, bind_loopback().await, &[(2, receiver.address)]);
    sender.wait_for_connections(2).await;
    (receiver, sender)
}

fn wrap(message: Message) -> Envelope {
    Envelope {
        round: RoundId(1),
        message,
    }
}

#[tokio::test]
async fn messages_arrive_in_order_with_their_sender() {
    let (receiver, sender) = start_pair().await;
    let batch = create_batch(&vec![7; 3 << 20]);
    sender
        .transport
        .send(NodeId(2).into(), &wrap(Message::Batch(batch.clone())));
    for height in 0..100 {
        sender
            .transport
            .send(NodeId(2).into(), &wrap(Message::GetCommit(height)));
    }
    let (mut heights, mut batch_ids) = (Vec::new(), Vec::new());
    for (event, _) in receiver.receive_events(101).await {
        let Event::Message(NodeId(1), envelope) = event else {
            panic!("expected a message of node 1")
        };
        match envelope.message {
            Message::GetCommit(height) => heights.push(height),
            Message::Batch(batch) => batch_ids.push(batch.id()),
            message => panic!("unexpected {message:?}"),
        }
    }
    assert_eq!(heights, Vec::from_iter(0..100));
    assert_eq!(batch_ids, [batch.id()]);
}

#[tokio::test]
async fn paused_peer_delivers_control_messages_and_no_batch() {
    let (receiver, sender) = start_pair().await;
    receiver
        .transport
        .pause_bulk_reads(NodeId(1), 100 * TEST_TIMEOUT);
    let send = |message| sender.transport.send(NodeId(2).into(), &wrap(message));
    send(Message::Batch(create_batch(&[7])));
    for height in 0..20 {
        send(Message::GetCommit(height));
        let events = receiver.receive_events(1).await;
        assert!(matches!(&events[..], [(Event::Message(_, envelope), _)] if !envelope.is_bulk()));
    }
}

#[tokio::test]
async fn only_the_pinned_keys_and_committee_complete_a_handshake() {
    let node = TestNode::start(2, bind_loopback().await, &[]);
    let committee = create_committee(&KEY_NUMBERS, 1);
    assert!(
        node.connect_as(9, &committee, 2).await.is_err(),
        "a client outside the committee"
    );
    assert!(
        node.connect_as(2, &committee, 2).await.is_err(),
        "the node's own key"
    );
    assert!(
        node.connect_as(1, &committee, 3).await.is_err(),
        "another server than the one dialled"
    );
    assert!(
        node.connect_as(1, &create_committee(&KEY_NUMBERS, 2), 2)
            .await
            .is_err(),
        "another committee"
    );
    assert!(node.connect_as(1, &committee, 2).await.is_ok());
}

#[tokio::test]
async fn public_key_without_its_private_key_is_refused() {
    let node = TestNode::start(2, bind_loopback().await, &[]);
    let committee = create_committee(&KEY_NUMBERS, 1);
    let [honest, mut impostor] = [1, 9].map(create_tls);
    Arc::make_mut(&mut impostor.key).cert = honest.key.cert.clone();
    assert!(node.connect_with(&impostor, &committee, 2).await.is_err());
    assert!(node.connect_with(&honest, &committee, 2).await.is_ok());
}

#[tokio::test]
async fn oversize_or_undecodable_frame_closes_the_connection() {
    let node = TestNode::start(2, bind_loopback().await, &[]);
    let oversize = (Envelope::MAX_CONTROL_SIZE as u32 + 1).to_le_bytes();
    for bytes in [&oversize[..], &[3, 0, 0, 0, 9, 9, 9]] {
        let mut stream = node
            .connect_as(1, &create_committee(&KEY_NUMBERS, 1), 2)
            .await
            .unwrap();
        stream.write_all(bytes).await.unwrap();
        // Keepalives continue, so that silence cannot be what closes the connection.
        let send_keepalives = async {
            while stream.write_u32_le(0).await.is_ok() && stream.read_u8().await.is_ok() {}
        };
        timeout(TEST_TIMEOUT, send_keepalives).await.unwrap();
        assert!(matches!(
            node.receive_events(1).await[..],
            [(Event::Disconnected(NodeId(1)), _)]
        ));
    }
}

#[tokio::test]
async fn stalled_replica_bounds_both_ends_and_does_not_block_control_messages() {
    let (receiver, sender) = start_pair().await;
    let envelope = wrap(Message::Batch(create_batch(&vec![7; 1 << 20])));
    let link = sender.transport.get_link(NodeId(2), Channel::Bulk).unwrap();
    let mut unhandled = Vec::new();
    while unhandled.len() < 7 || link.metrics.dropped_messages.get() < 100 {
        sender.transport.send(NodeId(2).into(), &envelope);
        unhandled.extend(receiver.receive_events(0).await);
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(unhandled.len(), 7, "the allowance of 8 MiB holds 7 batches");
    assert!(!sender.transport.has_bulk_capacity(NodeId(2).into()));

    sender
        .transport
        .send(NodeId(2).into(), &wrap(Message::GetCommit(5)));
    let events = receiver.receive_events(1).await;
    assert!(matches!(
        events[..],
        [(
            Event::Message(
                _,
                Envelope {
                    message: Message::GetCommit(5),
                    ..
                }
            ),
            _
        )]
    ));
    drop(unhandled);
    assert!(
        matches!(&receiver.receive_events(1).await[0].0, Event::Message(_, envelope) if envelope.is_bulk())
    );
}

#[tokio::test]
async fn link_is_replaced_after_a_partition_that_closes_no_socket() {
    let receiver = TestNode::start(2, bind_loopback().await, &[]);
    let proxy = bind_loopback().await;
    let sender = TestNode::start(
        1,
        bind_loopback().await,
        &[(2, proxy.local_addr().unwrap())],
    );
    let (partition, is_partitioned) = tokio::sync::watch::channel(false);
    let target = receiver.address;
    tokio::spawn(async move {
        loop {
            let (mut near, mut is_partitioned) =
                (proxy.accept().await.unwrap().0, is_partitioned.clone());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.unwrap();
                tokio::select! {
                    biased;
                    _ = is_partitioned.wait_for(|value| *value) => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                }
                std::future::pending().await
            });
        }
    });
    sender.wait_for_connections(2).await;

    partition.send_replace(true);
    assert!(matches!(
        receiver.receive_events(1).await[..],
        [(Event::Disconnected(NodeId(1)), _)]
    ));
    let link = sender
        .transport
        .get_link(NodeId(2), Channel::Control)
        .unwrap();
    wait_until(|| link.metrics.is_connected.get() == 0).await;
    partition.send_replace(false);
    sender.wait_for_connections(2).await;
    sender
        .transport
        .send(NodeId(2).into(), &wrap(Message::GetCommit(1)));
    assert!(matches!(
        receiver.receive_events(1).await[..],
        [(Event::Message(NodeId(1), _), _)]
    ));
}

/// Checks that a message arrives in each direction.
/// The first attempt of each channel hangs, and all later ones fail at once.
#[tokio::test]
async fn failed_attempt_is_not_replaced_early_while_another_is_pending() {
    let (listener, start) = (bind_loopback().await, std::time::Instant::now());
    let _node = TestNode::start(
        1,
        bind_loopback().await,
        &[(2, listener.local_addr().unwrap())],
    );
    let mut pending_streams = Vec::new();
    for _ in 0..4 * Channel::ALL.len() {
        pending_streams.push(
            timeout(TEST_TIMEOUT, listener.accept())
                .await
                .unwrap()
                .unwrap(),
        );
        pending_streams.truncate(Channel::ALL.len());
    }
    assert!(
        start.elapsed() >= Duration::from_secs(3),
        "{:?}",
        start.elapsed()
    );
}

/// A proxy stands for the two round trips of 8 s that the handshakes of TCP and TLS would take.
#[tokio::test]
async fn handshake_of_sixteen_seconds_completes() {
    let (receiver, proxy) = (
        TestNode::start(2, bind_loopback().await, &[]),
        bind_loopback().await,
    );
    let sender = TestNode::start(
        1,
        bind_loopback().await,
        &[(2, proxy.local_addr().unwrap())],
    );
    let target = receiver.address;
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = proxy.accept().await {
            tokio::spawn(async move {
                sleep(Duration::from_secs(16)).await;
                let mut outbound = TcpStream::connect(target).await?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    });
    let connection = timeout(Duration::from_secs(40), sender.wait_for_connections(2)).await;
    assert!(connection.is_ok(), "no attempt outlasted the handshake");
}

async fn exchange_messages(first: &TestNode, second: &TestNode) {
    for (sender, receiver, [from, to]) in [(first, second, [1, 2]), (second, first, [2, 1])] {
        sender.wait_for_connections(to).await;
        let envelope = wrap(Message::GetCommit(1));
        sender.transport.send(NodeId(to).into(), &envelope);
        let events = receiver.receive_events(1).await;
        assert!(matches!(events[..], [(Event::Message(peer, _), _)] if peer == NodeId(from)));
    }
}

#[tokio::test]
async fn one_dialled_connection_carries_both_directions() {
    let (acceptor, dialler) = start_pair().await;
    exchange_messages(&dialler, &acceptor).await;
}

#[tokio::test]
async fn either_end_reconnects_after_a_restart() {
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let peers = [0, 1].map(|index| (index as u8 + 1, listeners[index].local_addr().unwrap()));
    let start_node = |index: usize| {
        let listener = listeners[index].try_clone().unwrap();
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        TestNode::start(index as u8 + 1, listener, &peers)
    };
    let mut nodes = vec![start_node(0), start_node(1)];
    exchange_messages(&nodes[0], &nodes[1]).await;
    for index in [0, 1, 1, 0] {
        drop(nodes.remove(index));
        let events = nodes[0].receive_events(1).await;
        assert!(matches!(events[..], [(Event::Disconnected(_), _)]));
        let get_link = |channel| {
            nodes[0]
                .transport
                .get_link(NodeId(index as u8 + 1), channel)
        };
        let is_down = |channel| get_link(channel).unwrap().metrics.is_connected.get() == 0;
        wait_until(|| Channel::ALL.into_iter().all(is_down)).await;
        nodes.insert(index, start_node(index));
        exchange_messages(&nodes[0], &nodes[1]).await;
    }
}

/// Both ends of the other tests build the names with one function, so they would accept a change.
#[test]
fn protocol_names_match_the_specification() {
    let committee = create_committee(&KEY_NUMBERS, 1);
    let fingerprint = committee.id().0.map(|byte| format!("{byte:02x}")).concat();
    for (channel, name) in [(Channel::Control, "control"), (Channel::Bulk, "bulk")] {
        let format_name =
            |shard| format_link_name(&committee, shard, channel, [NodeId(1), NodeId(2)]);
        assert_eq!(format_name(None), format!("tally/5/{name}/{fingerprint}"));
        assert_eq!(
            format_name(Some(ShardIndex(3))),
            format!("tally/5/{name}/{fingerprint}/shard-3/1/2")
        );
    }
}

/// The dialler attributes messages to the server.
#[tokio::test]
async fn dialler_refuses_a_server_without_the_peers_private_key_or_protocol() {
    let committee = create_committee(&KEY_NUMBERS, 1);
    let create_config = |tls: PeerTls| create_server_config(&tls, &committee);
    let mut impostor = create_tls(3);
    Arc::make_mut(&mut impostor.key).cert = create_tls(2).key.cert.clone();
    let mut without_protocol = create_config(create_tls(2));
    without_protocol.alpn_protocols.clear();
    let cases = [
        ("another member", create_config(create_tls(3)), false),
        ("only the public key", create_config(impostor), false),
        ("no ALPN name", without_protocol, false),
        ("the peer", create_config(create_tls(2)), true),
    ];
    for (description, config, expected) in cases {
        let listener = bind_loopback().await;
        let peers = [(2, listener.local_addr().unwrap())];
        let _dialler = TestNode::start(1, bind_loopback().await, &peers);
        let acceptor = TlsAcceptor::from(Arc::new(config));
        // The dialler abandons a slow attempt once another has succeeded, so several are tried.
        let mut is_opened = false;
        for _ in 0..4 {
            let accept_opening_frame = async {
                let socket = listener.accept().await?.0;
                acceptor.accept(socket).await?.read_u32_le().await
            };
            let result = timeout(TEST_TIMEOUT, accept_opening_frame).await.unwrap();
            is_opened = result.is_ok();
            if is_opened {
                break;
            }
        }
        assert_eq!(is_opened, expected, "{description}");
    }
}

#[tokio::test]
async fn connection_from_the_higher_number_never_replaces_a_working_one() {
    let (acceptor, dialler) = start_pair().await;
    let committee = create_committee(&KEY_NUMBERS, 1);
    assert!(dialler.connect_as(2, &committee, 1).await.is_err());
    exchange_messages(&dialler, &acceptor).await;
}

#[tokio::test]
async fn higher_number_that_cannot_be_dialled_connects_by_itself() {
    let lower = TestNode::start(1, bind_loopback().await, &[]);
    let higher = TestNode::start(2, bind_loopback().await, &[(1, lower.address)]);
    exchange_messages(&lower, &higher).await;
}

async fn wait_for_alarm(endpoint: &TestNode, peer: u8, kind: tally_protocol::api::AlarmKind) {
    let link = endpoint
        .transport
        .get_link(NodeId(peer), Channel::Control)
        .unwrap();
    let expected = (kind, Some(NodeId(peer)));
    wait_until(|| {
        link.alarms
            .list_active()
            .iter()
            .any(|alarm| (alarm.kind, alarm.peer) == expected)
    })
    .await;
}

#[tokio::test]
async fn second_machine_with_one_identity_raises_an_alarm_whichever_side_dials() {
    let kind = tally_protocol::api::AlarmKind::DuplicateIdentity;
    let ((acceptor, _first), (_second, dialler)) = (start_pair().await, start_pair().await);
    let _twins = [
        TestNode::start(1, bind_loopback().await, &[(2, acceptor.address)]),
        TestNode::start(2, bind_loopback().await, &[(1, dialler.address)]),
    ];
    wait_for_alarm(&acceptor, 1, kind).await;
    wait_for_alarm(&dialler, 2, kind).await;
}

#[tokio::test]
async fn peer_with_another_committee_file_raises_an_alarm() {
    let listener = bind_loopback().await;
    let node = TestNode::start(
        1,
        bind_loopback().await,
        &[(2, listener.local_addr().unwrap())],
    );
    let config = create_server_config(&create_tls(2), &create_committee(&KEY_NUMBERS, 2));
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let refuse_all = async {
        while acceptor
            .accept(listener.accept().await.unwrap().0)
            .await
            .is_err()
        {}
    };
    tokio::select! {
        () = wait_for_alarm(&node, 2, tally_protocol::api::AlarmKind::IncompatiblePeer) => {}
        () = refuse_all => panic!("a handshake between two committees succeeded"),
    }
}

/// Gives every peer of `node` the machine with the key `key_number` at `address`.
fn set_machine(node: &TestNode, key_number: u8, address: SocketAddr) {
    node.transport.set_endpoints(|_| Endpoint {
        public_key: create_key(key_number).public_key(),
        address: address.to_string(),
    });
}

/// Node 3 also claims the machine of node 2.
#[tokio::test]
async fn shard_link_follows_its_placement_and_no_other_firm_can_claim_the_machine() {
    let shard = Some(ShardIndex(1));
    let node = TestNode::start_log(1, 1, shard, bind_loopback().await, &[]);
    let mut machines = Vec::new();
    for key_number in [8, 9] {
        let machine = TestNode::start_log(2, key_number, shard, bind_loopback().await, &[]);
        set_machine(&node, key_number, machine.address);
        if !machines.is_empty() {
            let events = node.receive_events(1).await;
            assert!(matches!(events[..], [(Event::Disconnected(NodeId(2)), _)]));
        }
        exchange_messages(&node, &machine).await;
        let link = node
            .transport
            .get_link(NodeId(3), Channel::Control)
            .unwrap();
        let endpoint = link.endpoint.borrow().clone();
        assert!(link.tls.dial(&endpoint, &link.protocol).await.is_err());
        assert!(link.alarms.list_active().is_empty());
        machines.push(machine);
    }
}

#[tokio::test]
async fn listener_reports_another_committee_with_an_alert() {
    let node = TestNode::start(2, bind_loopback().await, &[]);
    let result = node
        .connect_as(1, &create_committee(&KEY_NUMBERS, 2), 2)
        .await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("NoApplicationProtocol")
    );
}

/// Returns a heartbeat of a peer that hears its receiver.
fn create_heartbeat() -> Envelope {
    let heartbeat = tally_replica::Heartbeat {
        is_receiver_live: true,
        ..Default::default()
    };
    Envelope {
        round: RoundId(1),
        message: Message::Heartbeat(heartbeat),
    }
}

#[tokio::test]
async fn peer_without_a_bulk_connection_is_reported_and_stays_a_voter() {
    let receiver = TestNode::start(3, bind_loopback().await, &[]);
    let sender = TestNode::start(2, bind_loopback().await, &[(3, receiver.address)]);
    sender.wait_for_connections(3).await;
    receiver.wait_for_connections(2).await;
    sleep(BULK_RECONNECTION_TIMEOUT).await;
    let committee = create_committee(&KEY_NUMBERS, 1);
    let mut control_stream = receiver.connect_as(1, &committee, 3).await.unwrap();
    let bytes = create_heartbeat().encode().concat();
    let frame = [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat();
    control_stream.write_all(&frame).await.unwrap();
    control_stream.flush().await.unwrap();
    sender.transport.send(NodeId(3).into(), &create_heartbeat());
    for (event, _) in receiver.receive_events(2).await {
        if let Event::Message(peer, envelope) = event
            && let Message::Heartbeat(heartbeat) = envelope.message
        {
            assert_eq!(heartbeat.is_bulk_down, peer == NodeId(1), "node {peer}");
            assert!(
                heartbeat.is_receiver_live,
                "node {peer} must count towards a quorum"
            );
        }
    }
}

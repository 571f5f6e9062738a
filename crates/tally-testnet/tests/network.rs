//! The link proxies, between a test client and an echo server.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use tally_protocol::NodeId;
use tally_testnet::conditions::Conditions;
use tally_testnet::network::{Endpoint, Network};

type Result<T = ()> = anyhow::Result<T>;

fn start_echo_server() -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
        }
    });
    Ok(address)
}

fn create_network(node_mbit: Option<u32>) -> Result<Network> {
    Ok(Network::new(
        2,
        "4-10".parse().map_err(anyhow::Error::msg)?,
        node_mbit,
        1,
    )?)
}

fn read_byte(mut stream: &TcpStream) -> std::io::Result<u8> {
    let mut byte = [0];
    stream.read_exact(&mut byte).map(|()| byte[0])
}

#[test]
fn stream_longer_than_the_window_arrives_intact_with_its_end() -> Result {
    let network = create_network(None)?;
    let stream = TcpStream::connect(network.add_proxy(
        Endpoint::Clients,
        NodeId(1),
        start_echo_server()?,
    )?)?;
    let expected: Vec<u8> = (0..6_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut actual = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            (&stream)
                .write_all(&expected)
                .and_then(|()| stream.shutdown(Shutdown::Write))
        });
        (&stream).read_to_end(&mut actual)
    })?;
    assert!(
        actual == expected,
        "received {} of {} bytes",
        actual.len(),
        expected.len()
    );
    Ok(())
}

/// The bound is a lower one, so a slow machine cannot fail it.
#[test]
fn peers_and_clients_share_the_capacity_of_a_node() -> Result {
    let (network, server) = (create_network(Some(40))?, start_echo_server()?);
    let (expected, start) = (vec![7; 1_000_000], std::time::Instant::now());
    let mut streams = Vec::new();
    for source in [Endpoint::Clients, Endpoint::Node(NodeId(1))] {
        streams.push(TcpStream::connect(network.add_proxy(
            source,
            NodeId(2),
            server,
        )?)?);
    }
    thread::scope(|scope| {
        for mut stream in &streams {
            let expected = &expected;
            scope.spawn(move || stream.write_all(expected));
            scope.spawn(move || {
                let mut actual = vec![0; expected.len()];
                assert!(stream.read_exact(&mut actual).is_ok() && actual == *expected);
            });
        }
    });
    assert!(start.elapsed() >= Duration::from_millis(400));
    Ok(())
}

#[test]
fn partition_holds_peer_traffic_until_it_heals_and_spares_clients() -> Result {
    let (network, server) = (create_network(None)?, start_echo_server()?);
    let peer_address = network.add_proxy(Endpoint::Node(NodeId(1)), NodeId(2), server)?;
    let old_peer = TcpStream::connect(peer_address)?;
    (&old_peer).write_all(&[1])?;
    assert_eq!(read_byte(&old_peer)?, 1);

    let mut conditions = Conditions::new(2);
    conditions.set_partition(&[NodeId(2).into()]);
    network.set_conditions(&conditions);
    let new_peer = TcpStream::connect(peer_address)?;
    let client = TcpStream::connect(network.add_proxy(Endpoint::Clients, NodeId(2), server)?)?;
    for mut stream in [&old_peer, &new_peer, &client] {
        stream.write_all(&[2])?;
    }
    assert_eq!(read_byte(&client)?, 2);
    for stream in [&old_peer, &new_peer] {
        stream.set_read_timeout(Some(Duration::from_millis(300)))?;
        assert_eq!(
            read_byte(stream).map_err(|error| error.kind()),
            Err(ErrorKind::WouldBlock)
        );
        stream.set_read_timeout(None)?;
    }

    network.set_conditions(&Conditions::new(2));
    assert_eq!((read_byte(&old_peer)?, read_byte(&new_peer)?), (2, 2));
    Ok(())
}

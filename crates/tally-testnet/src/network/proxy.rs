//! Accepts a link's connections, dials the target, and passes both streams to a relay.
//!
//! A partition looks as it does on a real network: nothing is reset, connection attempts hang, and
//! a connection that outlives it delivers everything afterwards.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::relay::Relay;
use super::{Route, TARGET_TIMEOUT};

pub(super) async fn accept_connections(
    listener: TcpListener,
    target: SocketAddr,
    route: Route,
    relay: Relay,
) {
    loop {
        match listener.accept().await {
            Ok((inbound, _)) => drop(tokio::spawn(open_connection(
                inbound,
                target,
                route.clone(),
                relay.clone(),
            ))),
            // Out of file descriptors: the connection waits in the listener's backlog.
            Err(error) => {
                static REPORT: std::sync::Once = std::sync::Once::new();
                REPORT.call_once(|| eprintln!("warning: a proxy cannot accept a connection, so bids may be lost outside the nodes: {error}"));
                sleep(Duration::from_millis(50)).await
            }
        }
    }
}

async fn open_connection(
    inbound: TcpStream,
    target: SocketAddr,
    mut route: Route,
    relay: Relay,
) -> io::Result<()> {
    let link = &mut route.link;
    while link.borrow_and_update().is_blocked {
        let _ = timeout(Duration::from_millis(500), link.changed()).await;
        let readiness = timeout(Duration::ZERO, inbound.ready(Interest::READABLE)).await;
        if matches!(readiness, Ok(Ok(readiness)) if readiness.is_read_closed()) {
            return Ok(());
        }
    }
    // The TCP handshake takes one round trip.
    let round_trip = 2 * link.borrow().delay;
    sleep(round_trip).await;
    let outbound = timeout(TARGET_TIMEOUT, route.create_socket()?.connect(target)).await??;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    relay.add_connection([inbound.into_std()?, outbound.into_std()?], route);
    Ok(())
}

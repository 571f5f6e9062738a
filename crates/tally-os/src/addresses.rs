//! Connects to a host without waiting for a lookup or an address that is not needed (RFC 8305).
//!
//! The system's resolver cannot be cancelled, and returns nothing until it has both address families.
//! So each family is looked up on a detached thread, which neither a runtime nor the process joins.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use dns_lookup::{AddrFamily, AddrInfoHints, SockType};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// How long an address that drops packets delays the next one.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
struct Lookup {
    addresses: Vec<SocketAddr>,
    error: Option<String>,
}

/// A host's addresses. There is at least one, and a running lookup may add more.
#[derive(Clone, Debug)]
pub struct Addresses(watch::Receiver<Lookup>);

/// Connects to `address`, a `host:port`.
pub async fn connect_to_host(address: &str) -> io::Result<TcpStream> {
    let parts = address.rsplit_once(':');
    let Some((host, Ok(port))) = parts.map(|(host, port)| (host, port.parse())) else {
        let message = format!("address {address:?} is not host:port");
        return Err(io::Error::new(ErrorKind::InvalidInput, message));
    };
    let addresses = Addresses::resolve(host.trim_matches(['[', ']']), port).await?;
    addresses.connect().await
}

fn look_up_family(host: &str, port: u16, family: AddrFamily) -> io::Result<Vec<SocketAddr>> {
    let hints = AddrInfoHints {
        address: family.into(),
        socktype: SockType::Stream.into(),
        ..AddrInfoHints::default()
    };
    let entries = dns_lookup::getaddrinfo(Some(host), Some(&port.to_string()), Some(hints))?;
    entries.map(|entry| Ok(entry?.sockaddr)).collect()
}

impl Addresses {
    /// Returns as soon as one address of `host` is known. Only the system resolver's timeouts apply.
    pub async fn resolve(host: &str, port: u16) -> io::Result<Self> {
        if let Ok(address) = host.parse() {
            let lookup = Lookup {
                addresses: vec![SocketAddr::new(address, port)],
                error: None,
            };
            return Ok(Self(watch::channel(lookup).1));
        }
        Self::run_lookups([AddrFamily::Inet, AddrFamily::Inet6].map(|family| {
            let host = host.to_owned();
            move || look_up_family(&host, port, family)
        }))
        .await
    }

    async fn run_lookups(
        lookups: impl IntoIterator<Item = impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static>,
    ) -> io::Result<Self> {
        let (sender, mut receiver) = watch::channel(Lookup::default());
        for look_up in lookups {
            let (sender, thread) = (sender.clone(), std::thread::Builder::new());
            thread.name("resolver".to_owned()).spawn(move || {
                let result = look_up();
                sender.send_modify(|lookup| match result {
                    Ok(addresses) => lookup.addresses.extend(addresses),
                    Err(error) => lookup.error = Some(error.to_string()),
                });
            })?;
        }
        drop(sender);
        let has_address = |lookup: &Lookup| !lookup.addresses.is_empty();
        if receiver.wait_for(has_address).await.is_ok() {
            return Ok(Self(receiver));
        }
        let error = receiver.borrow().error.clone();
        Err(io::Error::other(
            error.unwrap_or_else(|| "the host has no address".to_owned()),
        ))
    }

    /// Returns the first connection that any of the addresses accepts, with `TCP_NODELAY` set.
    pub async fn connect(self) -> io::Result<TcpStream> {
        let socket = self.race_attempts(TcpStream::connect).await?;
        socket.set_nodelay(true)?;
        Ok(socket)
    }

    async fn race_attempts<T, F: Future<Output = io::Result<T>>>(
        mut self,
        start_attempt: impl Fn(SocketAddr) -> F,
    ) -> io::Result<T> {
        let (mut attempts, mut started_count) = (FuturesUnordered::new(), 0);
        let (mut is_lookup_running, mut cause) =
            (true, io::Error::from(ErrorKind::NetworkUnreachable));
        loop {
            let next = self
                .0
                .borrow_and_update()
                .addresses
                .get(started_count)
                .copied();
            attempts.extend(next.map(&start_attempt));
            started_count += usize::from(next.is_some());
            tokio::select! {
                Some(result) = attempts.next() => match result {
                    Ok(value) => return Ok(value),
                    // The lack of a route for one family must not hide why the other failed.
                    Err(error) if cause.kind() == ErrorKind::NetworkUnreachable => cause = error,
                    Err(_) => {}
                },
                () = tokio::time::sleep(ATTEMPT_DELAY), if next.is_some() => {}
                change = self.0.changed(), if next.is_none() && is_lookup_running => {
                    is_lookup_running = change.is_ok();
                }
                else => return Err(cause),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Only a failing test waits this long.
    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    /// Returns a lookup that blocks until it is sent the ports of its addresses.
    fn create_lookup() -> (
        mpsc::Sender<Vec<u16>>,
        impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send,
    ) {
        let (sender, receiver) = mpsc::channel::<Vec<u16>>();
        let look_up = move || {
            let ports = receiver
                .recv_timeout(TEST_TIMEOUT)
                .map_err(io::Error::other)?;
            Ok(Vec::from_iter(
                ports.into_iter().map(|port| ([127, 0, 0, 1], port).into()),
            ))
        };
        (sender, look_up)
    }

    /// Port 0 drops packets, port 1 refuses, and port 2 has no route.
    async fn connect_to_mock(address: SocketAddr) -> io::Result<u16> {
        match address.port() {
            0 => std::future::pending().await,
            1 => Err(ErrorKind::ConnectionRefused.into()),
            2 => Err(ErrorKind::NetworkUnreachable.into()),
            port => Ok(port),
        }
    }

    async fn resolve_ports(ports: &[u16]) -> Addresses {
        let (sender, lookup) = create_lookup();
        sender.send(ports.to_vec()).unwrap();
        Addresses::run_lookups([lookup]).await.unwrap()
    }

    #[test]
    fn neither_a_connection_nor_the_runtime_waits_for_a_hanging_lookup() {
        let [(hanging, first), (answered, second)] = [create_lookup(), create_lookup()];
        answered.send(vec![7]).unwrap();
        let runtime = (tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build())
        .unwrap();
        let addresses = runtime
            .block_on(Addresses::run_lookups([first, second]))
            .unwrap();
        assert_eq!(
            runtime
                .block_on(addresses.race_attempts(connect_to_mock))
                .unwrap(),
            7
        );
        drop(runtime);
        assert!(hanging.send(Vec::new()).is_ok(), "the lookup was awaited");
    }

    #[tokio::test(start_paused = true)]
    async fn dead_address_delays_the_next_by_one_attempt_delay() {
        let addresses = resolve_ports(&[0, 1, 2, 7, 8]).await;
        let start = tokio::time::Instant::now();
        assert_eq!(addresses.race_attempts(connect_to_mock).await.unwrap(), 7);
        assert_eq!(start.elapsed(), ATTEMPT_DELAY);
    }

    #[tokio::test]
    async fn slower_family_is_tried_when_the_faster_one_fails() {
        for port in [0, 1] {
            let [(slow, first), (fast, second)] = [create_lookup(), create_lookup()];
            fast.send(vec![port]).unwrap();
            let addresses = Addresses::run_lookups([first, second]).await.unwrap();
            let start_attempt = |address| {
                let _ = slow.send(vec![7]);
                connect_to_mock(address)
            };
            assert_eq!(addresses.race_attempts(start_attempt).await.unwrap(), 7);
        }
    }

    #[tokio::test]
    async fn refusal_is_reported_rather_than_a_missing_route() {
        for ports in [[1, 2], [2, 1]] {
            let result = resolve_ports(&ports)
                .await
                .race_attempts(connect_to_mock)
                .await;
            assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionRefused);
        }
    }

    #[tokio::test]
    async fn name_is_resolved_by_the_system() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let socket = connect_to_host(&format!("localhost:{}", address.port())).await;
        assert_eq!(socket.unwrap().peer_addr().unwrap(), address);
        let error = connect_to_host("localhost").await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
    }
}

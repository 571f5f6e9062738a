//! Socket and scheduling functions that the peer transport and the HTTP servers share.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The input size above which hashing would delay a network thread by more than about 0.3 ms.
const MAX_INLINE_SIZE: usize = 1 << 20;

/// Returns the TLS algorithms that a node uses.
pub fn get_crypto_provider() -> rustls::crypto::CryptoProvider {
    #[allow(
        deprecated,
        reason = "post-quantum key exchange would not protect published ciphertexts"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // A rustls server selects P-384 whenever the client supports it, whatever either side's order.
    // That costs a second ClientHello and four times the CPU time of X25519 (journal/crowd.md).
    (provider.kx_groups).retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

/// Listens on `address`, which is the value of `setting`.
pub(crate) fn bind_listener(setting: &str, address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    };
    bind().with_context(|| format!("cannot listen on {address} ({setting})"))
}

/// Accepts the next connection. It outlasts errors such as a lack of file descriptors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) if socket.set_nodelay(true).is_ok() => return (socket, address),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Returns what limits per address apply to: an IPv4 address, or the /64 that one IPv6 subscriber has.
pub(crate) fn get_source_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Runs `work` off the network threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

/// Returns the output of `task`, and propagates its panic.
pub(crate) async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Runs `work`, whose cost is proportional to `size`, inline only if it is small.
pub(crate) async fn run_sized_work<T: Send + 'static>(
    size: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if size <= MAX_INLINE_SIZE {
        work()
    } else {
        run_blocking(work).await
    }
}

//! TCP ports that stay available to a node across its restarts.
//!
//! A port is reserved by holding the UDP port of the same number. That excludes other testnets,
//! leaves the TCP port free for the node, and ends with the process. The ports are outside the
//! kernel's ephemeral range, so no outgoing connection takes one while its node is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// The ports to choose from if the ephemeral range is Linux's default, or unknown.
const DEFAULT_PORTS: Range<u16> = 20_000..32_768;
const MIN_UNPRIVILEGED_PORT: u16 = 1_024;

/// Returns as many ports as possible, up to the number of [`DEFAULT_PORTS`], next to the ephemeral
/// range that `text` gives. Returns `None` if `text` is invalid or leaves no port.
fn select_ports(text: &str) -> Option<Range<u16>> {
    let mut bounds = text.split_whitespace().map(str::parse::<u16>);
    let (first, last) = (bounds.next()?.ok()?, bounds.next()?.ok()?);
    let count = DEFAULT_PORTS.end - DEFAULT_PORTS.start;
    let below = first.saturating_sub(count).max(MIN_UNPRIVILEGED_PORT)..first;
    let above = last.saturating_add(1)..last.saturating_add(count);
    let ports = if above.len() > below.len() {
        above
    } else {
        below
    };
    (!ports.is_empty()).then_some(ports)
}

/// A loopback port that no other caller of [`reserve_ports`] gets until this is dropped.
pub struct ReservedPort {
    /// The TCP address, which is free to bind.
    pub address: SocketAddr,
    _reservation: UdpSocket,
}

/// Reserves `count` loopback ports.
pub fn reserve_ports(count: usize) -> io::Result<Vec<ReservedPort>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH).unwrap_or_default();
    let range = select_ports(&text).unwrap_or(DEFAULT_PORTS);
    // No process reuses a port soon, so a finished testnet's clients do not reach the next one's nodes.
    static CANDIDATE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let candidates = range.clone().map(|_| {
        let index =
            std::process::id() as usize * 131 + CANDIDATE_COUNT.fetch_add(1, Ordering::Relaxed);
        range.start + (index % range.len()) as u16
    });
    let ports: Vec<_> = candidates.filter_map(reserve_port).take(count).collect();
    if ports.len() < count {
        return Err(io::Error::other(format!(
            "fewer than {count} ports are free in {range:?}"
        )));
    }
    Ok(ports)
}

fn reserve_port(port: u16) -> Option<ReservedPort> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let reservation = UdpSocket::bind(address).ok()?;
    // A child process has a copy of the probe until its `exec`. One that listened would block the port.
    let probe = tokio::net::TcpSocket::new_v4().ok()?;
    probe.set_reuseaddr(cfg!(unix)).ok()?;
    probe.bind(address).ok()?;
    Some(ReservedPort {
        address,
        _reservation: reservation,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_are_outside_the_ephemeral_range() {
        assert_eq!(select_ports("32768\t60999\n"), Some(DEFAULT_PORTS));
        assert_eq!(select_ports("16384\t32767\n"), Some(3_616..16_384));
        assert_eq!(select_ports("1024 50000"), Some(50_001..62_768));
        assert_eq!([select_ports("1024 65535"), select_ports("")], [None, None]);
    }

    #[test]
    fn released_port_is_not_the_next_one_and_listening_port_is_skipped() {
        let address = reserve_ports(1).unwrap()[0].address;
        let next = reserve_ports(1).unwrap()[0].address;
        assert_ne!(next, address);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(reserve_port(listener.local_addr().unwrap().port()).is_none());
    }

    #[test]
    fn concurrent_reservations_are_disjoint() {
        let (first, second) = (reserve_ports(20).unwrap(), reserve_ports(20).unwrap());
        let addresses: std::collections::HashSet<_> = first
            .iter()
            .chain(&second)
            .map(|port| port.address)
            .collect();
        assert_eq!(addresses.len(), 40);
    }
}

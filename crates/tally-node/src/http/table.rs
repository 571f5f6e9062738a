//! Divides a server's connections, memory and processor time among the addresses that use it.
//!
//! No share is reserved, so the many carriers behind one address can use what others leave. At a
//! limit, the least useful connection of the address with the largest share is evicted.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::metrics::{HttpMetrics, Limit};
use crate::config::ApiConfig;

/// A limited address gets this fraction of one core: 1 in 10.
const WORK_DIVISOR: u32 = 10;
/// An address may run this far ahead of its share of processor time.
const WORK_BURST: Duration = Duration::from_secs(2);
/// An address may run this far ahead of its share of time for loads.
const LOAD_BURST: Duration = Duration::from_secs(10);
/// The longest wait for a load. A stalled disk makes loads slow, which is not their address's fault.
const MAX_LOAD_PAUSE: Duration = Duration::from_secs(60);
/// An address that has over this fraction of a limit, 1 in 16, and more connections or bytes than
/// one carrier needs, is not a crowd that the node fails to serve.
const LARGE_SHARE_DIVISOR: usize = 16;
const MAX_CARRIER_CONNECTIONS: usize = 256;
const MAX_CARRIER_BYTES: usize = 16 << 20;
/// An address cannot displace its own connections that were active this recently.
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConnectionId {
    address: IpAddr,
    number: u64,
}

/// Resolves when the connection is evicted.
pub(super) type Eviction = oneshot::Receiver<()>;

struct Entry {
    reserved_bytes: usize,
    /// The integral of `reserved_bytes` from when it was last 0 until `last_charge`.
    byte_seconds: f64,
    last_charge: Instant,
    last_activity: Instant,
    _eviction: oneshot::Sender<()>,
}

impl Entry {
    fn get_byte_seconds(&self, now: Instant) -> f64 {
        self.byte_seconds + self.reserved_bytes as f64 * (now - self.last_charge).as_secs_f64()
    }

    fn set_reserved_bytes(&mut self, reserved_bytes: usize, now: Instant) {
        self.byte_seconds = if reserved_bytes == 0 {
            0.0
        } else {
            self.get_byte_seconds(now)
        };
        (self.reserved_bytes, self.last_charge) = (reserved_bytes, now);
    }
}

struct Source {
    connections: HashMap<u64, Entry>,
    reserved_bytes: usize,
    /// The address's part of [`Table::draining_bytes`].
    draining_bytes: usize,
    /// When the address's share of processor time covers the work done for it so far.
    busy_until: Instant,
    /// The same for its repeated loads of ended rounds, which have a share of their own so that
    /// they pause no bid.
    loading_until: Instant,
    /// The address is this machine or a proxy, so only the server's own limits apply.
    is_trusted: bool,
}

impl Source {
    fn get_buffered_bytes(&self) -> usize {
        self.reserved_bytes + self.draining_bytes
    }
}

pub(super) struct Table {
    config: ApiConfig,
    metrics: HttpMetrics,
    sources: HashMap<IpAddr, Source>,
    connection_count: usize,
    next_number: u64,
    /// The bytes that open connections hold.
    reserved_bytes: usize,
    /// The bytes of closed connections that are still in memory, such as requests in the inbox.
    draining_bytes: usize,
}

impl Table {
    pub fn new(config: ApiConfig, metrics: HttpMetrics) -> Self {
        metrics.max_connections.set(config.max_connections as i64);
        Self {
            config,
            metrics,
            sources: HashMap::new(),
            connection_count: 0,
            next_number: 0,
            reserved_bytes: 0,
            draining_bytes: 0,
        }
    }

    /// Adds a connection from `address`, evicting another if a limit requires it.
    pub fn admit(
        &mut self,
        address: IpAddr,
        is_trusted: bool,
        now: Instant,
    ) -> Option<(ConnectionId, Eviction)> {
        if !self.make_room(address, is_trusted, now) {
            return None;
        }
        // An address without connections stays until its work is covered, or it could reconnect
        // to reset its share.
        if self.next_number.is_multiple_of(4096) {
            self.sources.retain(|_, source| {
                !source.connections.is_empty()
                    || source.draining_bytes > 0
                    || source.busy_until.max(source.loading_until) > now
            });
        }
        let source = self.sources.entry(address).or_insert_with(|| Source {
            connections: HashMap::new(),
            reserved_bytes: 0,
            draining_bytes: 0,
            busy_until: now,
            loading_until: now,
            is_trusted,
        });
        let ((sender, eviction), number) = (oneshot::channel(), self.next_number);
        let entry = Entry {
            reserved_bytes: 0,
            byte_seconds: 0.0,
            last_charge: now,
            last_activity: now,
            _eviction: sender,
        };
        source.connections.insert(number, entry);
        self.next_number += 1;
        self.connection_count += 1;
        self.metrics.connections.inc();
        Some((ConnectionId { address, number }, eviction))
    }

    fn make_room(&mut self, address: IpAddr, is_trusted: bool, now: Instant) -> bool {
        let own_count = (self.sources.get(&address)).map_or(0, |source| source.connections.len());
        let (limit, largest_address) =
            if !is_trusted && own_count >= self.config.max_connections_per_address {
                (Limit::AddressConnections, Some(address))
            } else if self.connection_count >= self.config.max_connections {
                (
                    Limit::Connections,
                    self.find_largest(|source| source.connections.len()),
                )
            } else {
                return true;
            };
        let victim = largest_address.and_then(|largest_address| {
            let connections = &self.sources[&largest_address].connections;
            let (&number, entry) =
                (connections.iter()).min_by_key(|(_, entry)| entry.last_activity)?;
            let is_idle = now - entry.last_activity >= MIN_IDLE_TIME;
            (is_idle || connections.len() > own_count + 1).then_some(ConnectionId {
                address: largest_address,
                number,
            })
        });
        match victim {
            Some(victim) => self.evict(victim, limit, now),
            None => self.record_refusal(limit, address, now),
        }
        victim.is_some()
    }

    fn record_refusal(&mut self, limit: Limit, address: IpAddr, now: Instant) {
        // An address that has much of what is short has only reached its own share.
        let is_large = |own: usize, total: usize, carrier_maximum: usize| {
            2 * own > total || LARGE_SHARE_DIVISOR * own > total && own > carrier_maximum
        };
        let is_own_share = self.sources.get(&address).is_some_and(|source| {
            !source.is_trusted
                && match limit {
                    Limit::AddressConnections => true,
                    Limit::Connections => is_large(
                        source.connections.len(),
                        self.connection_count,
                        MAX_CARRIER_CONNECTIONS,
                    ),
                    Limit::BufferedBytes => is_large(
                        source.get_buffered_bytes(),
                        self.reserved_bytes + self.draining_bytes,
                        MAX_CARRIER_BYTES,
                    ),
                }
        });
        if !is_own_share {
            self.metrics.service.record_refusal(now);
        }
        self.metrics.record_refusal(limit, address, now);
    }

    fn find_largest(&self, get_size: impl Fn(&Source) -> usize) -> Option<IpAddr> {
        let largest = self
            .sources
            .iter()
            .max_by_key(|(_, source)| get_size(source));
        largest.map(|(address, _)| *address)
    }

    fn evict(&mut self, id: ConnectionId, limit: Limit, now: Instant) {
        self.metrics.record_eviction(limit, id.address, now);
        self.remove(id);
    }

    /// Removes a connection, which resolves its [`Eviction`]. Its bytes count until released.
    pub fn remove(&mut self, id: ConnectionId) {
        if let Some(source) = self.sources.get_mut(&id.address)
            && let Some(entry) = source.connections.remove(&id.number)
        {
            source.reserved_bytes -= entry.reserved_bytes;
            source.draining_bytes += entry.reserved_bytes;
            self.reserved_bytes -= entry.reserved_bytes;
            self.draining_bytes += entry.reserved_bytes;
            self.connection_count -= 1;
            self.metrics.connections.dec();
        }
    }

    /// Charges `byte_count` to a connection, evicting others if necessary. It returns `false` if
    /// this connection would be the next to be evicted.
    pub fn reserve(&mut self, id: ConnectionId, byte_count: usize, now: Instant) -> bool {
        let budget = self.config.max_buffered_bytes;
        if self.find_entry(id).is_none() {
            return false;
        }
        // No eviction frees the bytes of closed connections, so one address gets only half of their allowance.
        let source = &self.sources[&id.address];
        let (own_bytes, total_bytes) = (
            source.get_buffered_bytes() + byte_count,
            self.reserved_bytes + self.draining_bytes + byte_count,
        );
        // The last quarter of that allowance is for addresses with no more than one carrier needs.
        let is_within_share = own_bytes <= budget + budget / 4
            && (own_bytes <= MAX_CARRIER_BYTES || total_bytes <= budget + budget / 8 * 3);
        let mut fits = total_bytes <= budget + budget / 2 && (source.is_trusted || is_within_share);
        while fits && self.reserved_bytes + byte_count > budget {
            match self.find_costliest_reservation(now) {
                Some(victim) if victim != id => self.evict(victim, Limit::BufferedBytes, now),
                _ => fits = false,
            }
        }
        if fits {
            self.change_reserved_bytes(id, now, |reserved_bytes| reserved_bytes + byte_count);
        } else {
            self.record_refusal(Limit::BufferedBytes, id.address, now);
        }
        fits
    }

    /// Returns the connection with the most byte-seconds, of the address with the most bytes.
    fn find_costliest_reservation(&self, now: Instant) -> Option<ConnectionId> {
        let address = self.find_largest(|source| match source.reserved_bytes {
            0 => 0,
            _ => source.get_buffered_bytes(),
        })?;
        let connections = self.sources[&address].connections.iter();
        let (&number, _) = connections
            .filter(|(_, entry)| entry.reserved_bytes > 0)
            .max_by_key(|(_, entry)| (entry.get_byte_seconds(now) as u64, entry.reserved_bytes))?;
        Some(ConnectionId { address, number })
    }

    /// Reverses [`Self::reserve`].
    pub fn release(&mut self, id: ConnectionId, byte_count: usize, now: Instant) {
        self.change_reserved_bytes(id, now, |reserved_bytes| reserved_bytes - byte_count);
    }

    fn change_reserved_bytes(
        &mut self,
        id: ConnectionId,
        now: Instant,
        change: impl Fn(usize) -> usize,
    ) {
        let Some(source) = self.sources.get_mut(&id.address) else {
            return;
        };
        if let Some(entry) = source.connections.get_mut(&id.number) {
            entry.set_reserved_bytes(change(entry.reserved_bytes), now);
            source.reserved_bytes = change(source.reserved_bytes);
            self.reserved_bytes = change(self.reserved_bytes);
        } else {
            source.draining_bytes = change(source.draining_bytes);
            self.draining_bytes = change(self.draining_bytes);
        }
        (self.metrics.buffered_bytes).set((self.reserved_bytes + self.draining_bytes) as i64);
    }

    fn find_entry(&mut self, id: ConnectionId) -> Option<&mut Entry> {
        self.sources
            .get_mut(&id.address)?
            .connections
            .get_mut(&id.number)
    }

    fn find_limited_source(&mut self, id: ConnectionId) -> Option<&mut Source> {
        (self.sources.get_mut(&id.address)).filter(|source| !source.is_trusted)
    }

    /// Returns a connection's address, if that has limits of its own.
    pub fn get_limited_address(&mut self, id: ConnectionId) -> Option<IpAddr> {
        self.find_limited_source(id).map(|_| id.address)
    }

    /// Charges a load that took `cost` to a connection's address, and returns how long the address
    /// must wait before its next load.
    pub fn charge_load(&mut self, id: ConnectionId, cost: Duration, now: Instant) -> Duration {
        let Some(source) = self.find_limited_source(id) else {
            return Duration::ZERO;
        };
        source.loading_until = (source.loading_until.max(now) + cost * WORK_DIVISOR)
            .min(now + LOAD_BURST + MAX_LOAD_PAUSE);
        let pause = (source.loading_until - now).saturating_sub(LOAD_BURST);
        if !pause.is_zero() {
            self.metrics.throttled_operations.inc();
        }
        pause
    }

    /// Charges the processor time `cost` to a connection's address, and returns how long the
    /// connection must pause for the address to stay within its share.
    pub fn charge_work(&mut self, id: ConnectionId, cost: Duration, now: Instant) -> Duration {
        if let Some(entry) = self.find_entry(id) {
            entry.last_activity = now;
        }
        // No connection survives a longer pause, so more debt would only outlast the flood.
        let latest = now + WORK_BURST + self.config.client_timeout();
        let Some(source) = self.find_limited_source(id) else {
            return Duration::ZERO;
        };
        source.busy_until = (source.busy_until.max(now) + cost * WORK_DIVISOR).min(latest);
        let pause = (source.busy_until - now).saturating_sub(WORK_BURST);
        if !pause.is_zero() {
            self.metrics.throttled_operations.inc();
        }
        pause
    }
}

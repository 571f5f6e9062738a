//! What a server reports about its connections and limits.

use std::net::IpAddr;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Limit {
    Connections,
    AddressConnections,
    BufferedBytes,
}

/// The name of each [`Limit`] in `node.toml`.
const SETTINGS: [&str; 3] = [
    "max_connections",
    "max_connections_per_address",
    "max_buffered_bytes",
];

type LimitCounter = Family<[(&'static str, &'static str); 1], Counter>;

/// Clones share the values.
#[derive(Clone, Default)]
pub(crate) struct HttpMetrics {
    pub(super) connections: Gauge,
    pub(super) max_connections: Gauge,
    pub buffered_bytes: Gauge,
    pub(super) handshakes: Counter,
    pub(super) failed_handshakes: Counter,
    pub(super) throttled_operations: Counter,
    pub service: super::service::ServiceMonitor,
    refusals: LimitCounter,
    evictions: LimitCounter,
    last_warnings: [Option<Instant>; 3],
}

impl HttpMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        macro_rules! add {
            ($($field:ident: $help:literal,)+) => {$(
                registry.register(concat!("api_", stringify!($field)), $help, metrics.$field.clone());
            )+};
        }
        add! {
            connections: "Open connections of clients",
            max_connections: "The limit of open connections",
            buffered_bytes: "Bytes that requests and responses hold",
            handshakes: "Completed TLS handshakes with clients",
            failed_handshakes: "TLS handshakes with clients that failed or timed out",
            throttled_operations: "Pauses of connections whose address exceeded its processor time",
            refusals: "Connections and requests refused at a limit",
            evictions: "Connections evicted at a limit",
        }
        // An alert on an increase misses the first event of a series that did not exist before.
        for setting in SETTINGS {
            for counter in [&metrics.refusals, &metrics.evictions] {
                drop(counter.get_or_create(&[("limit", setting)]));
            }
        }
        metrics
    }

    pub(super) fn record_refusal(&mut self, limit: Limit, address: IpAddr, now: Instant) {
        self.refusals
            .get_or_create(&[("limit", SETTINGS[limit as usize])])
            .inc();
        self.log_warning(limit, address, now);
    }

    pub(super) fn record_eviction(&mut self, limit: Limit, address: IpAddr, now: Instant) {
        self.evictions
            .get_or_create(&[("limit", SETTINGS[limit as usize])])
            .inc();
        self.log_warning(limit, address, now);
    }

    fn log_warning(&mut self, limit: Limit, address: IpAddr, now: Instant) {
        let last_warning = &mut self.last_warnings[limit as usize];
        if last_warning.is_none_or(|time| now - time >= WARNING_INTERVAL) {
            *last_warning = Some(now);
            tracing::warn!(limit = SETTINGS[limit as usize], %address, "the API is at a limit");
        }
    }
}

//! The Prometheus metrics. `docs/operators.md` lists them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use tally_protocol::api::timings::{Activity, Span};
use tally_protocol::api::{AlarmKind, ApiError, ErrorCode, NodeStatus, PeerStatus};
use tally_protocol::{Answer, Answers, NodeId, Reason, ShardIndex};
use tally_replica::Directory;

use crate::admin::{AdminStatus, MachineReport, ShardStatus};
use crate::alarms::Alarms;
use crate::http::HttpMetrics;
use crate::storage::{DiskStatus, ReadTimer, WriteTimer};
use crate::timings::Stall;

type Labels = Vec<(&'static str, String)>;

/// The metrics of one channel to and from one peer.
pub(crate) struct LinkMetrics {
    pub is_connected: Gauge,
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub dropped_messages: Counter,
}

/// What the node counts as it runs. Clones share the values.
#[derive(Clone)]
pub(crate) struct Metrics {
    /// The shard whose log these count for, unless that is the control log.
    shard: Option<ShardIndex>,
    pub alarms: Alarms,
    /// One for each [`Directory`].
    pub write_timers: [WriteTimer; 2],
    /// It times the reads of the current round.
    pub read_timer: ReadTimer,
    pub http: HttpMetrics,
    pub step_seconds: Histogram,
    pub failed_handshakes: Counter,
    pub result_seconds: Gauge<f64, AtomicU64>,
    activity_seconds: Family<Labels, Counter<f64, AtomicU64>>,
    stalls: Family<Labels, Counter>,
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    request_errors: Family<Labels, Counter>,
    sync_seconds: Family<Labels, Histogram>,
    job_seconds: Family<Labels, Counter<f64, AtomicU64>>,
    jobs: Family<Labels, Counter>,
    responses: Family<Labels, Counter>,
    response_seconds: Family<Labels, Histogram>,
    connected_links: Family<Labels, Gauge>,
    sent_bytes: Family<Labels, Counter>,
    received_bytes: Family<Labels, Counter>,
    dropped_messages: Family<Labels, Counter>,
    registry: Arc<Registry>,
}

/// Buckets from 0.125 ms to 16 s.
fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_125, 2.0, 18))
}

fn register<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("tally");
        let create_histograms = || Family::new_with_constructor(create_histogram as fn() -> _);
        macro_rules! add {
            ($name:literal, $help:literal) => {
                add!($name, $help, Default::default())
            };
            ($name:literal, $help:literal, $metric:expr) => {
                register(&mut registry, $name, $help, $metric)
            };
        }
        let metrics = Self {
            shard: None,
            alarms: Alarms::default(),
            write_timers: Default::default(),
            read_timer: ReadTimer::default(),
            http: HttpMetrics::register(&mut registry),
            step_seconds: add!(
                "replica_step_seconds",
                "Time of one step of the replica thread",
                create_histogram()
            ),
            failed_handshakes: add!(
                "peer_failed_handshakes",
                "Inbound peer connections that did not authenticate"
            ),
            result_seconds: add!(
                "result_seconds",
                "Time from the close to this node's latest result, or 0"
            ),
            activity_seconds: add!("activity_seconds", "Time in rounds, by what it went to"),
            stalls: add!("stalls", "Stalls of a part of this node for over a second"),
            refusals: add!(
                "refusals",
                "Refusals of bids and claims in this node's answers"
            ),
            request_errors: add!(
                "request_errors",
                "Submissions and queries that the replica answered with an error"
            ),
            sync_seconds: add!(
                "sync_seconds",
                "Time to write and sync one group of writes",
                create_histograms()
            ),
            job_seconds: add!("job_seconds", "Elapsed time of jobs"),
            jobs: add!("jobs", "Finished jobs"),
            responses: add!("api_responses", "Responses of the public API"),
            response_seconds: add!(
                "api_response_seconds",
                "Time to the start of a response",
                create_histograms()
            ),
            connected_links: add!("peer_connected", "Whether this node can send to the peer"),
            sent_bytes: add!("peer_sent_bytes", "Bytes sent to a peer"),
            received_bytes: add!("peer_received_bytes", "Bytes received from a peer"),
            dropped_messages: add!(
                "peer_dropped_messages",
                "Messages dropped because a link was full or down"
            ),
            registry: Arc::new(registry),
        };
        metrics.create_series();
        metrics
    }

    /// Returns the same metrics, with timers of their own and a label on those of links and syncs.
    pub fn create_for_shard(&self, shard: ShardIndex) -> Self {
        Self {
            shard: Some(shard),
            write_timers: Default::default(),
            read_timer: ReadTimer::default(),
            ..self.clone()
        }
    }

    fn add_shard_label(&self, mut labels: Labels) -> Labels {
        labels.extend(self.shard.map(|shard| ("shard", shard.to_string())));
        labels
    }

    /// Returns whether a write or a read of this log has waited too long.
    pub fn is_disk_stalled(&self) -> bool {
        self.write_timers.iter().any(WriteTimer::is_stalled) || self.read_timer.is_stalled()
    }

    /// An alert on an increase misses the first event of a series that did not exist before.
    fn create_series(&self) {
        for activity in Activity::RECORDED {
            drop(
                self.activity_seconds
                    .get_or_create(&vec![("activity", format_label(activity))]),
            );
        }
        for stall in Stall::ALL {
            drop(
                self.stalls
                    .get_or_create(&vec![("part", format_label(stall))]),
            );
        }
        for reason in Reason::ALL {
            drop(self.refusals.get_or_create(&[("reason", reason.code())]));
        }
        drop(
            self.request_errors
                .get_or_create(&vec![("code", format_label(ErrorCode::Overloaded))]),
        );
    }

    pub fn record_activities(&self, span: &Span) {
        for (activity, time_ms) in &span.activity_ms {
            let labels = vec![("activity", format_label(activity))];
            self.activity_seconds
                .get_or_create(&labels)
                .inc_by(f64::from(*time_ms) / 1000.0);
        }
    }

    pub fn record_stall(&self, stall: Stall) {
        self.stalls
            .get_or_create(&vec![("part", format_label(stall))])
            .inc();
    }

    /// Counts the refused items of `response`, or its error. A repeated question counts again.
    pub fn record_refusals(&self, response: &Result<Answers, ApiError>) {
        let get_reason = |(_, answer): &(_, Answer)| match answer {
            Answer::Decided { receipt, .. } => receipt.outcome.refusal,
            Answer::Refused(reason) => Some(*reason),
            Answer::Duplicate { .. } => Some(Reason::Duplicate),
            Answer::Unknown => None,
        };
        match response {
            Ok(answers) => {
                for reason in answers.items.iter().filter_map(get_reason) {
                    self.refusals
                        .get_or_create(&[("reason", reason.code())])
                        .inc();
                }
            }
            Err(error) => {
                self.request_errors
                    .get_or_create(&vec![("code", format_label(error.code))])
                    .inc();
            }
        }
    }

    pub fn get_link_metrics(&self, peer: NodeId, channel: &str) -> LinkMetrics {
        let labels = self.add_shard_label(vec![
            ("peer", peer.to_string()),
            ("channel", channel.to_owned()),
        ]);
        LinkMetrics {
            is_connected: self.connected_links.get_or_create(&labels).clone(),
            sent_bytes: self.sent_bytes.get_or_create(&labels).clone(),
            received_bytes: self.received_bytes.get_or_create(&labels).clone(),
            dropped_messages: self.dropped_messages.get_or_create(&labels).clone(),
        }
    }

    pub fn get_sync_histogram(&self, directory: Directory) -> Histogram {
        let labels =
            self.add_shard_label(vec![("directory", format!("{directory:?}").to_lowercase())]);
        self.sync_seconds.get_or_create(&labels).clone()
    }

    pub fn record_job(&self, name: &str, duration: Duration) {
        let labels = vec![("job", name.to_owned())];
        self.jobs.get_or_create(&labels).inc();
        self.job_seconds
            .get_or_create(&labels)
            .inc_by(duration.as_secs_f64());
    }

    /// `route` must be a route's pattern, never a client's text.
    pub fn record_response(&self, route: &str, status: u16, duration: Duration) {
        let mut labels = vec![("route", route.to_owned())];
        self.response_seconds
            .get_or_create(&labels)
            .observe(duration.as_secs_f64());
        labels.push(("status", status.to_string()));
        self.responses.get_or_create(&labels).inc();
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode(&self, status: &AdminStatus, threshold: usize) -> String {
        let mut gauges = describe_status(&status.node, threshold, &status.disk);
        register_machine_gauges(&mut gauges, status);
        let mut text = String::new();
        encode_registry(&mut text, &self.registry)
            .and_then(|()| encode_registry(&mut text, &gauges))
            .and_then(|()| encode_eof(&mut text))
            .expect("writing to a string succeeds");
        text
    }
}

/// Returns the name that the JSON API gives to a variant.
fn format_label(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant)
        .as_str()
        .unwrap_or_default()
        .to_owned()
}

/// Returns the gauges that are derived from the node's status at each scrape.
fn describe_status(status: &NodeStatus, threshold: usize, disk: &DiskStatus) -> Registry {
    let mut registry = Registry::with_prefix("tally");
    let gauges = list_node_gauges(status, threshold)
        .into_iter()
        .chain(list_round_gauges(status))
        .chain(list_disk_gauges(disk));
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }

    let labels = vec![
        ("phase", format_label(status.phase)),
        ("version", crate::VERSION.to_owned()),
    ];
    let state = Family::<Labels, Gauge>::default();
    register(&mut registry, "state", "Always 1", state)
        .get_or_create(&labels)
        .set(1);

    let alarms = register(
        &mut registry,
        "alarms",
        "Active alarms",
        Family::<Labels, Gauge>::default(),
    );
    for kind in AlarmKind::ALL {
        let count = status
            .alarms
            .iter()
            .filter(|alarm| alarm.kind == kind)
            .count();
        alarms
            .get_or_create(&vec![("kind", format_label(kind))])
            .set(count as i64);
    }
    register_peer_gauges(&mut registry, status);
    registry
}

/// The name, help text and value of a gauge without labels.
type GaugeSample = (&'static str, &'static str, u64);

fn list_node_gauges(status: &NodeStatus, threshold: usize) -> Vec<GaugeSample> {
    let live_peers = || status.peers.iter().filter(|peer| peer.is_live);
    let holders = live_peers().filter(|peer| peer.has_key_share && peer.round == status.round);
    vec![
        ("round", "The current round", status.round.0),
        ("height", "Committed blocks of the round", status.height),
        (
            "recovering",
            "Whether the node is catching up",
            status.is_recovering.into(),
        ),
        (
            "outage_hold",
            "Whether an outage at the close holds the result",
            status.hold.is_some().into(),
        ),
        (
            "resuming",
            "Whether the node is fetching or verifying bids that it missed",
            status.is_resuming.into(),
        ),
        (
            "key_share_alarm",
            "Whether too few live nodes hold key shares to decrypt the round",
            status.has_alarm(AlarmKind::KeyShareShortage).into(),
        ),
        (
            "disk_stalled",
            "Whether a write or a read has waited over 5 s for a disk",
            status.is_disk_stalled.into(),
        ),
        (
            "missing_archives",
            "Ended rounds whose archive, receipts or documents the node should have and lacks",
            status.missing_archives.len() as u64,
        ),
        (
            "missing_awards",
            "Ended rounds whose published awards the node lacks",
            status.missing_awards.len() as u64,
        ),
        (
            "threshold",
            "The nodes that a quorum needs",
            threshold as u64,
        ),
        (
            "live_nodes",
            "Nodes heard recently, and this one",
            live_peers().count() as u64 + 1,
        ),
        (
            "has_key_share",
            "Whether this node holds usable key shares",
            status.has_key_share.into(),
        ),
        (
            "live_key_holders",
            "Live nodes with key shares",
            holders.count() as u64 + u64::from(status.has_key_share),
        ),
    ]
}

fn list_round_gauges(status: &NodeStatus) -> Vec<GaugeSample> {
    let undecided = status
        .proposals
        .iter()
        .filter(|proposal| !proposal.is_adopted && !proposal.approvals.contains(&status.node));
    vec![
        (
            "accepted_bids",
            "Accepted bids of the round",
            status.accepted_bid_count,
        ),
        (
            "accepted_claims",
            "Accepted claims of the round",
            status.accepted_claim_count,
        ),
        (
            "refused_items",
            "Bids and claims that the log refused",
            status.refused_count,
        ),
        (
            "verification_backlog",
            "Items that wait for verification",
            status.verification_backlog,
        ),
        (
            "faulty_nodes",
            "Nodes caught misbehaving in the round",
            status.faulty_nodes.len() as u64,
        ),
        (
            "unapproved_proposals",
            "Open proposals that this node has not approved",
            undecided.count() as u64,
        ),
        (
            "close_timestamp_seconds",
            "The close of bidding, or 0",
            status.close_time.map_or(0, |time| time.0 / 1000),
        ),
    ]
}

fn list_disk_gauges(disk: &DiskStatus) -> Vec<GaugeSample> {
    vec![
        (
            "key_available_bytes",
            "Free space for the key directory",
            disk.key_available_bytes,
        ),
        (
            "data_available_bytes",
            "Free space for the data directory",
            disk.data_available_bytes,
        ),
    ]
}

fn register_peer_gauges(registry: &mut Registry, status: &NodeStatus) {
    let mut add_peer_gauge = |name, help, get_value: fn(&PeerStatus) -> Option<f64>| {
        let family = register(
            registry,
            name,
            help,
            Family::<Labels, Gauge<f64, AtomicU64>>::default(),
        );
        for peer in &status.peers {
            if let Some(value) = get_value(peer) {
                family
                    .get_or_create(&vec![("peer", peer.node.to_string())])
                    .set(value);
            }
        }
    };
    add_peer_gauge("peer_live", "Whether the peer was heard recently", |peer| {
        Some(peer.is_live.into())
    });
    add_peer_gauge(
        "peer_round_trip_seconds",
        "The smoothed round trip time",
        |peer| Some(peer.round_trip_ms? as f64 / 1000.0),
    );
    add_peer_gauge(
        "peer_clock_offset_seconds",
        "The peer's clock minus this node's",
        |peer| Some(peer.clock_offset_ms? as f64 / 1000.0),
    );
}

fn register_machine_gauges(registry: &mut Registry, status: &AdminStatus) {
    let get_label = |machine: &MachineReport| {
        let number = machine.number.map(|number| number.to_string());
        (
            "machine",
            number.unwrap_or_else(|| machine.public_key.to_string()),
        )
    };
    let mut add_family =
        |name, help| register(registry, name, help, Family::<Labels, Gauge>::default());
    let connected = add_family(
        "machine_connected",
        "Whether the machine is connected to its coordinator",
    );
    let placed = add_family(
        "machine_placed",
        "Whether the firm's placement has the machine",
    );
    let running = add_family(
        "shard_running",
        "Whether the shard's replica runs in the current round",
    );
    let mut add_shard_family =
        |name, help, get_value: fn(&ShardStatus) -> i64| (add_family(name, help), get_value);
    let shard_families = [
        add_shard_family(
            "shard_live_nodes",
            "Replicas of the shard heard recently, and this one",
            |shard| shard.live_count as i64,
        ),
        add_shard_family(
            "shard_height",
            "Committed blocks of the shard's log",
            |shard| shard.height as i64,
        ),
        add_shard_family(
            "shard_catching_up",
            "Whether the shard's replica is catching up",
            |shard| shard.is_catching_up.into(),
        ),
    ];
    for machine in &status.machines {
        let labels = vec![get_label(machine)];
        let is_connected = (status.is_coordinator_connected).unwrap_or(machine.status.is_some());
        connected.get_or_create(&labels).set(is_connected.into());
        placed
            .get_or_create(&labels)
            .set(machine.number.is_some().into());
        for &shard in &machine.assigned_shards {
            let (labels, replica) = (
                vec![get_label(machine), ("shard", shard.to_string())],
                machine.find_shard(shard),
            );
            running.get_or_create(&labels).set(replica.is_some().into());
            for (family, get_value) in &shard_families {
                replica
                    .inspect(|replica| _ = family.get_or_create(&labels).set(get_value(replica)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::ItemId;

    use super::*;

    #[test]
    fn refusals_are_counted_by_reason_and_errors_by_code() {
        let (metrics, late) = (Metrics::new(), Answer::Refused(Reason::Late));
        let answers = [late.clone(), Answer::Unknown, late];
        metrics.record_refusals(&Ok(Answers {
            items: answers.map(|answer| (ItemId([0; 32]), answer)).into(),
            ..Answers::default()
        }));
        metrics.record_refusals(&Err(ApiError::new(ErrorCode::QuotaExceeded, "")));
        let mut text = String::new();
        encode_registry(&mut text, &metrics.registry).unwrap();
        for expected in [
            "tally_refusals_total{reason=\"late\"} 2\n",
            "tally_refusals_total{reason=\"duplicate\"} 0\n",
            "tally_request_errors_total{code=\"quota_exceeded\"} 1\n",
        ] {
            assert!(text.contains(expected), "{expected}");
        }
    }
}

//! The node's configuration file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tally_protocol::{Committee, NodeId, PublicKey, ShardIndex, Submission};
use tally_replica::{Backend, Limits, Policy};

/// The name of the identity file in the key directory.
pub const IDENTITY_FILE_NAME: &str = "identity";

/// The name of the key file in the key directory of a machine other than the coordinator.
pub const MACHINE_KEY_FILE_NAME: &str = "machine-key";

/// A configuration file that describes every setting and shows its default.
pub const SAMPLE_CONFIG: &str = include_str!("../node.sample.toml");

/// The content of `node.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The committee file.
    pub committee: PathBuf,
    /// The directory of the identity, the key shares and the votes.
    pub key_directory: PathBuf,
    /// The directory of batches, blocks and archives.
    pub data_directory: PathBuf,
    /// Where other nodes connect.
    pub peer_listen: SocketAddr,
    /// Where clients connect.
    pub api_listen: SocketAddr,
    /// Where the operator and the monitoring system connect.
    pub admin_listen: Option<SocketAddr>,
    /// The number of verification threads. The default is the number of cores.
    pub worker_count: Option<usize>,
    /// `auto`, `ifma` or `portable`. The default is `auto`, the fastest of the processor.
    pub arithmetic_backend: Option<String>,
    /// The number of threads for HTTP. The default is a quarter of the cores, from 1 to 4.
    pub network_thread_count: Option<usize>,
    /// The open round that a committee without a certificate of succession may discard.
    pub abandoned_round: Option<u64>,
    /// A replaced committee's round of which the exchange has confirmed that it did not end.
    pub unfinished_round: Option<u64>,
    /// The machine number of shard 0, 1 and so on. Further shards go to each machine in turn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shard_machines: Vec<u8>,
    /// The firm's machines 2 and up. Machine 1 is the coordinator, which alone has this setting.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<MachineConfig>,
    /// The firm's coordinator, if this process is one of its other machines.
    pub coordinator: Option<CoordinatorConfig>,
    /// The `host:port` to dial for a node's machine with this machine's number, instead of its `peer_address`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<u8, String>,
    /// The public API's TLS files and limits.
    #[serde(default)]
    pub api: ApiConfig,
    /// When the data of ended rounds is deleted.
    #[serde(default)]
    pub retention: RetentionConfig,
    /// Which proposals this node approves without its operator.
    #[serde(default)]
    pub policy: Policy,
    /// The replica's limits and timeouts.
    #[serde(default)]
    pub limits: Limits,
}

/// One `[[machines]]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineConfig {
    /// The public key of its [`MACHINE_KEY_FILE_NAME`].
    pub public_key: PublicKey,
    /// The `host:port` at which other firms reach its `peer_listen`.
    pub peer_address: String,
    /// The base URL at which clients reach its `api_listen`.
    pub api_url: String,
    /// A PEM file with a certificate to trust for `api_url`, if no public authority issued the server's.
    pub api_certificate: Option<PathBuf>,
}

/// The `[coordinator]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The firm's `public_key` in the committee file.
    pub public_key: PublicKey,
    /// The `host:port` to dial, instead of the firm's `peer_address` in the committee file.
    pub address: Option<String>,
}

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// A PEM file with the server's certificate chain.
    pub tls_certificate: Option<PathBuf>,
    /// A PEM file with the server's private key.
    pub tls_key: Option<PathBuf>,
    /// Allows cleartext on an address other than loopback, for a proxy that terminates TLS.
    pub is_behind_proxy: bool,
    /// Whether an address other than this machine's or a proxy's has limits of its own. A load test turns
    /// this off, since a generator's thousands of clients share one address.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub has_address_limits: bool,
    /// The number of open connections.
    pub max_connections: usize,
    /// The number of open connections from one address, unless it is this machine or a proxy.
    pub max_connections_per_address: usize,
    /// The bytes that the requests and responses of open connections hold at once.
    pub max_buffered_bytes: usize,
    /// The number of disk reads for clients at once. Any number of downloads share them.
    pub max_archive_streams: usize,
    /// How long a client may take for a handshake or for request headers, and how long it may
    /// stall while it sends a body or reads a response.
    pub client_timeout_ms: u64,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            tls_certificate: None,
            tls_key: None,
            is_behind_proxy: false,
            has_address_limits: true,
            max_connections: 32_768,
            max_connections_per_address: 4096,
            max_buffered_bytes: 256 << 20,
            max_archive_streams: 4,
            client_timeout_ms: 20_000,
        }
    }
}

impl ApiConfig {
    pub(crate) fn client_timeout(&self) -> Duration {
        Duration::from_millis(self.client_timeout_ms)
    }
}

/// The `[retention]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionConfig {
    /// The days for which an ended round's bids are kept. After them, the bids are deleted once the
    /// round's archive has been exported and audited.
    pub period_days: u32,
}

impl Default for RetentionConfig {
    fn default() -> Self {
        Self { period_days: 90 }
    }
}

impl NodeConfig {
    /// Returns a configuration with the committee file `committee`, the directories `keys` and
    /// `data` beside the configuration file, and defaults for everything optional.
    pub fn new(committee: PathBuf, peer_listen: SocketAddr, api_listen: SocketAddr) -> Self {
        Self {
            committee,
            key_directory: "keys".into(),
            data_directory: "data".into(),
            peer_listen,
            api_listen,
            admin_listen: None,
            worker_count: None,
            arithmetic_backend: None,
            network_thread_count: None,
            abandoned_round: None,
            unfinished_round: None,
            shard_machines: Vec::new(),
            machines: Vec::new(),
            coordinator: None,
            peer_addresses: BTreeMap::new(),
            api: ApiConfig::default(),
            retention: RetentionConfig::default(),
            policy: Policy::default(),
            limits: Limits::default(),
        }
    }

    /// Reads and checks the file at `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || -> Result<Self> {
            let mut config: Self = toml::from_str(&std::fs::read_to_string(path)?)?;
            config.resolve_paths(path.parent().unwrap_or(Path::new("")));
            config.validate()?;
            Ok(config)
        };
        load().with_context(|| format!("cannot load the configuration {}", path.display()))
    }

    /// Returns the text of the configuration file.
    pub fn to_toml(&self) -> Result<String> {
        toml::to_string(self).context("cannot write the configuration as TOML")
    }

    fn resolve_paths(&mut self, base: &Path) {
        let required = [
            &mut self.committee,
            &mut self.key_directory,
            &mut self.data_directory,
        ];
        let optional = [&mut self.api.tls_certificate, &mut self.api.tls_key];
        let pinned = (self.machines.iter_mut()).map(|machine| &mut machine.api_certificate);
        let optional = optional.into_iter().chain(pinned).flatten();
        for path in required.into_iter().chain(optional) {
            *path = base.join(&*path);
        }
    }

    /// Checks the settings that do not depend on other files.
    pub fn validate(&self) -> Result<()> {
        let api = &self.api;
        ensure!(
            !self.key_directory.starts_with(&self.data_directory)
                && !self.data_directory.starts_with(&self.key_directory),
            "key_directory and data_directory must be separate directories"
        );
        ensure!(
            api.tls_certificate.is_some() == api.tls_key.is_some(),
            "api.tls_certificate and api.tls_key must be set together"
        );
        ensure!(
            api.tls_key.is_some() || api.is_behind_proxy || self.api_listen.ip().is_loopback(),
            "api_listen is {}, which is not a loopback address: set api.tls_certificate and \
             api.tls_key, or set api.is_behind_proxy if a proxy terminates TLS",
            self.api_listen
        );
        ensure!(
            self.coordinator.is_none()
                || self.machines.is_empty() && self.shard_machines.is_empty(),
            "machines and shard_machines belong in the coordinator's configuration, but this one \
             has a [coordinator] table"
        );
        let machine_count = self.machines.len() + 1;
        for &number in &self.shard_machines {
            ensure!(
                (1..=machine_count).contains(&number.into()),
                "shard_machines names machine {number}, but the firm has machines 1 to {machine_count}"
            );
        }
        let largest = u32::MAX as usize;
        for (name, value, lowest, highest) in [
            ("worker_count", self.worker_count.unwrap_or(1), 1, 1024),
            (
                "network_thread_count",
                self.network_thread_count.unwrap_or(1),
                1,
                1024,
            ),
            ("api.max_connections", api.max_connections, 1, largest),
            (
                "api.max_connections_per_address",
                api.max_connections_per_address,
                1,
                largest,
            ),
            (
                "api.max_buffered_bytes",
                api.max_buffered_bytes,
                2 * Submission::MAX_SIZE,
                largest,
            ),
            ("api.max_archive_streams", api.max_archive_streams, 1, 1024),
            (
                "api.client_timeout_ms",
                api.client_timeout_ms as usize,
                1,
                largest,
            ),
        ] {
            ensure!(
                (lowest..=highest).contains(&value),
                "{name} is {value}; expected {lowest} to {highest}"
            );
        }
        self.get_backend().map(drop)
    }

    /// Resolves `arithmetic_backend` for this processor.
    pub fn get_backend(&self) -> Result<Backend> {
        let name = self.arithmetic_backend.as_deref().unwrap_or("auto");
        name.parse().context("invalid arithmetic_backend")
    }

    /// Returns the number of the machine to which a coordinator's settings give `shard`.
    pub fn get_machine_number(&self, shard: ShardIndex) -> usize {
        let index = usize::from(shard.0);
        let listed = self.shard_machines.get(index).copied();
        listed.map_or(index % (self.machines.len() + 1) + 1, usize::from)
    }

    /// The path of the identity file.
    pub fn identity_path(&self) -> PathBuf {
        self.key_directory.join(IDENTITY_FILE_NAME)
    }

    /// The path of the key file of a machine other than the coordinator.
    pub fn machine_key_path(&self) -> PathBuf {
        self.key_directory.join(MACHINE_KEY_FILE_NAME)
    }

    /// Reads and checks the committee file.
    pub fn load_committee(&self) -> Result<Committee> {
        let load = || -> Result<Committee> {
            Ok(Committee::from_toml(&std::fs::read_to_string(
                &self.committee,
            )?)?)
        };
        let committee = load().with_context(|| {
            format!(
                "cannot load the committee file {}",
                self.committee.display()
            )
        })?;
        for &node in self.peer_addresses.keys() {
            ensure!(
                committee.get_member(NodeId(node)).is_some(),
                "peer_addresses names node {node}, but the committee has nodes 1 to {}",
                committee.node_count()
            );
        }
        Ok(committee)
    }
}

//! The files of a test committee: `committee.toml`, `exchange.key`, and per process a directory with
//! `node.toml` and its key. All paths in them are relative, so the directory can be copied.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tally_node::{
    CoordinatorConfig, IDENTITY_FILE_NAME, MACHINE_KEY_FILE_NAME, MachineConfig, NodeConfig,
};
use tally_protocol::key_file::{create_key_file, read_key_file};
use tally_protocol::{Committee, CommitteeFile, Member, NodeId, RoundId, SigningKey};

/// The name of the committee file.
pub const COMMITTEE_FILE_NAME: &str = "committee.toml";
/// The name of the exchange's private key file.
pub const EXCHANGE_KEY_FILE_NAME: &str = "exchange.key";
/// The name of the configuration file in a node's directory.
pub const NODE_CONFIG_FILE_NAME: &str = "node.toml";
const TLS_CERTIFICATE_FILE_NAME: &str = "api-certificate.pem";
const TLS_KEY_FILE_NAME: &str = "api-key.pem";

/// One setting of `node.toml` in TOML syntax, such as `limits.max_cached_bytes=0`.
#[derive(Clone, Debug)]
pub struct ConfigOverride(toml::Table);

impl FromStr for ConfigOverride {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

fn merge_table(target: &mut toml::Table, source: &toml::Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(toml::Value::Table(target)), toml::Value::Table(source)) => {
                merge_table(target, source);
            }
            _ => drop(target.insert(key.clone(), value.clone())),
        }
    }
}

/// Where one process of a node listens, and where others reach it.
#[derive(Clone, Debug)]
pub struct NodeAddresses {
    /// The address of the peer listener.
    pub peer_listen: SocketAddr,
    /// The address of the API listener.
    pub api_listen: SocketAddr,
    /// The address of the admin listener, on loopback.
    pub admin_listen: SocketAddr,
    /// The `host:port` of the peer listener in the committee file or the placement.
    pub peer_address: String,
    /// The `host:port` of the API in the committee file or the placement.
    pub api_address: String,
    /// The `host:port` that this process dials for a peer's process with the same index.
    pub peer_overrides: BTreeMap<u8, String>,
}

/// A test committee's directory, with its committee file and exchange key loaded.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The directory.
    pub directory: PathBuf,
    /// The committee.
    pub committee: Committee,
    /// The key that signs proposals.
    pub exchange_key: SigningKey,
}

/// Returns `3` for the process of node 3 with `process_index` 0, `3.2` for the next, and so on.
pub fn get_process_name(node: NodeId, process_index: usize) -> String {
    match process_index {
        0 => node.to_string(),
        _ => format!("{node}.{}", process_index + 1),
    }
}

/// The keys and addresses of one process.
struct Process<'a> {
    addresses: &'a NodeAddresses,
    /// The node's identity, or the machine key of a further process.
    key: SigningKey,
    tls: Option<rcgen::CertifiedKey<rcgen::KeyPair>>,
}

impl<'a> Process<'a> {
    fn generate(addresses: &'a NodeAddresses, uses_tls: bool) -> Result<Self> {
        let create_certificate = || {
            let (host, _) = addresses.api_address.rsplit_once(':').unwrap_or_default();
            // rcgen's default is P-384, whose signature would be most of a handshake's cost.
            let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
            let cert =
                rcgen::CertificateParams::new([host.to_owned()])?.self_signed(&signing_key)?;
            Ok::<_, rcgen::Error>(rcgen::CertifiedKey { cert, signing_key })
        };
        Ok(Self {
            addresses,
            key: SigningKey::generate(&mut crate::create_rng()?),
            tls: uses_tls.then(create_certificate).transpose()?,
        })
    }

    fn get_api_url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.addresses.api_address)
    }

    fn create_member(&self, number: usize) -> Member {
        Member {
            name: format!("Firm {number}"),
            public_key: self.key.public_key(),
            peer_address: self.addresses.peer_address.clone(),
            api_url: self.get_api_url(),
            succession_key: None,
            api_certificate: self.tls.as_ref().map(|tls| tls.cert.pem()),
        }
    }
}

/// The name of the coordinator's copy of the API certificate of the process with `process_index`.
fn get_pinned_certificate_name(process_index: usize) -> String {
    format!("machine-{}-{TLS_CERTIFICATE_FILE_NAME}", process_index + 1)
}

impl Deployment {
    /// Generates keys and writes all files. Each of `nodes` lists its processes, the coordinator's
    /// first. `threshold` defaults to two thirds, rounded up. With `uses_tls`, each API gets a
    /// self-signed certificate, which the committee file or the placement pins.
    pub fn create(
        directory: &Path,
        nodes: &[Vec<NodeAddresses>],
        threshold: Option<u8>,
        uses_tls: bool,
        overrides: &[ConfigOverride],
    ) -> Result<Self> {
        let exchange_key = SigningKey::generate(&mut crate::create_rng()?);
        let mut firms = Vec::new();
        for machines in nodes {
            let generate_process = |addresses| Process::generate(addresses, uses_tls);
            let processes = machines.iter().map(generate_process);
            firms.push(processes.collect::<Result<Vec<_>>>()?);
        }
        let members = firms.iter().zip(1..);
        let committee = Committee::new(CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: threshold.map_or((2 * nodes.len()).div_ceil(3), usize::from),
            first_round: RoundId(1),
            exchange_key: exchange_key.public_key(),
            members: (members.map(|(firm, number)| firm[0].create_member(number))).collect(),
        })?;
        let mut configs = Vec::new();
        for (firm, number) in firms.iter().zip(1..) {
            for index in 0..firm.len() {
                let config = create_config(firm, index, overrides)?;
                configs.push((NodeId(number), firm, index, config));
            }
        }

        let deployment = Self {
            directory: directory.to_owned(),
            committee,
            exchange_key,
        };
        let write_files = || -> Result<()> {
            fs::create_dir_all(directory)?;
            ensure!(
                directory.read_dir()?.next().is_none(),
                "the directory is not empty"
            );
            create_key_file(
                &directory.join(EXCHANGE_KEY_FILE_NAME),
                &deployment.exchange_key,
            )?;
            fs::write(
                directory.join(COMMITTEE_FILE_NAME),
                deployment.committee.to_toml(),
            )?;
            for (node, firm, index, config) in &configs {
                let (process, directory) = (
                    &firm[*index],
                    deployment.get_process_directory(*node, *index),
                );
                let key_path = config.key_directory.join(get_key_file_name(config));
                create_key_file(&directory.join(key_path), &process.key)?;
                fs::write(directory.join(NODE_CONFIG_FILE_NAME), config.to_toml()?)?;
                let Some(tls) = &process.tls else { continue };
                fs::write(directory.join(TLS_CERTIFICATE_FILE_NAME), tls.cert.pem())?;
                fs::write(
                    directory.join(TLS_KEY_FILE_NAME),
                    tls.signing_key.serialize_pem(),
                )?;
                if *index > 0 {
                    let coordinator_directory = deployment.get_process_directory(*node, 0);
                    fs::write(
                        coordinator_directory.join(get_pinned_certificate_name(*index)),
                        tls.cert.pem(),
                    )?;
                }
            }
            Ok(())
        };
        write_files().with_context(|| format!("cannot write to {}", directory.display()))?;
        Ok(deployment)
    }

    /// Reads the committee file and the exchange key in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(EXCHANGE_KEY_FILE_NAME);
        let exchange_key =
            read_key_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let committee = read_committee(directory)?;
        ensure!(
            exchange_key.public_key() == committee.file().exchange_key,
            "{} is not the exchange_key of the committee file",
            path.display()
        );
        Ok(Self {
            directory: directory.to_owned(),
            committee,
            exchange_key,
        })
    }

    /// Returns the directory of the process of `node` with `process_index`.
    pub fn get_process_directory(&self, node: NodeId, process_index: usize) -> PathBuf {
        let name = get_process_name(node, process_index);
        self.directory.join(format!("node-{name}"))
    }

    /// Returns the number of processes of `node` whose directories exist.
    pub(crate) fn count_processes(&self, node: NodeId) -> usize {
        let directories = (0..).map(|index| self.get_process_directory(node, index));
        directories
            .take_while(|directory| directory.exists())
            .count()
    }

    /// Returns the highest number of processes of a node, or 0 if no node's directory exists.
    pub fn get_max_process_count(&self) -> u8 {
        let counts = self
            .committee
            .nodes()
            .iter()
            .map(|node| self.count_processes(node));
        u8::try_from(counts.max().unwrap_or(0)).unwrap_or(u8::MAX)
    }
}

/// Returns the name of the one file in the key directory that a process cannot start without.
pub(crate) fn get_key_file_name(config: &NodeConfig) -> &'static str {
    match config.coordinator {
        Some(_) => MACHINE_KEY_FILE_NAME,
        None => IDENTITY_FILE_NAME,
    }
}

pub(crate) fn read_committee(directory: &Path) -> Result<Committee> {
    let path = directory.join(COMMITTEE_FILE_NAME);
    let text = fs::read_to_string(&path);
    Ok(Committee::from_toml(&text.with_context(|| {
        format!("cannot read {}", path.display())
    })?)?)
}

/// Returns the configuration of `firm[index]`.
fn create_config(
    firm: &[Process],
    index: usize,
    overrides: &[ConfigOverride],
) -> Result<NodeConfig> {
    let (node, uses_tls) = (firm[index].addresses, firm[index].tls.is_some());
    let committee_path = Path::new("..").join(COMMITTEE_FILE_NAME);
    let mut config = NodeConfig::new(committee_path, node.peer_listen, node.api_listen);
    config.policy.min_period_ms = 0;
    config.admin_listen = Some(node.admin_listen);
    config.peer_addresses = node.peer_overrides.clone();
    config.api.tls_certificate = uses_tls.then(|| TLS_CERTIFICATE_FILE_NAME.into());
    config.api.tls_key = uses_tls.then(|| TLS_KEY_FILE_NAME.into());
    let is_remote = !node.api_listen.ip().is_loopback();
    // This allows cleartext.
    config.api.is_behind_proxy = is_remote && !uses_tls;
    config.api.has_address_limits = !is_remote;
    if index == 0 {
        let describe_machine = |(index, process): (usize, &Process)| MachineConfig {
            public_key: process.key.public_key(),
            peer_address: process.addresses.peer_address.clone(),
            api_url: process.get_api_url(),
            api_certificate: uses_tls.then(|| get_pinned_certificate_name(index).into()),
        };
        config.machines = firm
            .iter()
            .enumerate()
            .skip(1)
            .map(describe_machine)
            .collect();
    } else {
        config.coordinator = Some(CoordinatorConfig {
            public_key: firm[0].key.public_key(),
            address: None,
        });
    }

    let mut table = config.to_toml()?.parse()?;
    overrides
        .iter()
        .for_each(|setting| merge_table(&mut table, &setting.0));
    let config: NodeConfig = toml::from_str(&table.to_string()).context("invalid node setting")?;
    config.validate().context("invalid node setting")?;
    Ok(config)
}

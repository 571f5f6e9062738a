//! The files of a test committee: `committee.toml`, `exchange.key`, and per node a directory with
//! `node.toml` and the identity. All paths in them are relative, so the directory can be copied.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tally_node::NodeConfig;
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

/// Where one node listens, and where others reach it.
#[derive(Clone, Debug)]
pub struct NodeAddresses {
    /// The address of the peer listener.
    pub peer_listen: SocketAddr,
    /// The address of the API listener.
    pub api_listen: SocketAddr,
    /// The address of the admin listener, on loopback.
    pub admin_listen: SocketAddr,
    /// The `host:port` of the peer listener in the committee file.
    pub peer_address: String,
    /// The `host:port` of the API in the committee file.
    pub api_address: String,
    /// The `host:port` that this node dials for a peer instead of its `peer_address`.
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

impl Deployment {
    /// Generates keys and writes all files. `threshold` defaults to two thirds, rounded up. With
    /// `uses_tls`, each API gets a self-signed certificate, which the committee file pins.
    pub fn create(
        directory: &Path,
        nodes: &[NodeAddresses],
        threshold: Option<u8>,
        uses_tls: bool,
        overrides: &[ConfigOverride],
    ) -> Result<Self> {
        let mut rng = crate::create_rng()?;
        let exchange_key = SigningKey::generate(&mut rng);
        let identities: Vec<_> = nodes
            .iter()
            .map(|_| SigningKey::generate(&mut rng))
            .collect();
        let create_certificate = |node: &NodeAddresses| {
            let (host, _) = node.api_address.rsplit_once(':').unwrap_or_default();
            // rcgen's default is P-384, whose signature would be most of a handshake's cost.
            let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
            let cert =
                rcgen::CertificateParams::new([host.to_owned()])?.self_signed(&signing_key)?;
            Ok::<_, rcgen::Error>(rcgen::CertifiedKey { cert, signing_key })
        };
        let certificates = nodes.iter().filter(|_| uses_tls).map(create_certificate);
        let certificates = certificates.collect::<Result<Vec<_>, _>>()?;
        let scheme = if uses_tls { "https" } else { "http" };
        let members = nodes
            .iter()
            .zip(&identities)
            .zip(1..)
            .map(|((node, key), number)| Member {
                name: format!("Firm {number}"),
                public_key: key.public_key(),
                peer_address: node.peer_address.clone(),
                api_url: format!("{scheme}://{}", node.api_address),
                succession_key: None,
                api_certificate: certificates
                    .get(number - 1)
                    .map(|tls: &rcgen::CertifiedKey<_>| tls.cert.pem()),
            });
        let committee = Committee::new(CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: threshold.map_or((2 * nodes.len()).div_ceil(3), usize::from),
            first_round: RoundId(1),
            exchange_key: exchange_key.public_key(),
            members: members.collect(),
        })?;
        let configs = nodes
            .iter()
            .map(|node| create_config(node, uses_tls, overrides));
        let configs = configs.collect::<Result<Vec<_>>>()?;

        let deployment = Self {
            directory: directory.to_owned(),
            committee,
            exchange_key,
        };
        let write_files = || -> Result<()> {
            std::fs::create_dir_all(directory)?;
            ensure!(
                directory.read_dir()?.next().is_none(),
                "the directory is not empty"
            );
            create_key_file(
                &directory.join(EXCHANGE_KEY_FILE_NAME),
                &deployment.exchange_key,
            )?;
            std::fs::write(
                directory.join(COMMITTEE_FILE_NAME),
                deployment.committee.to_toml(),
            )?;
            for ((config, identity), number) in configs.iter().zip(&identities).zip(1..) {
                let node_directory = deployment.get_node_directory(NodeId(number));
                create_key_file(&node_directory.join(config.identity_path()), identity)?;
                std::fs::write(
                    node_directory.join(NODE_CONFIG_FILE_NAME),
                    config.to_toml()?,
                )?;
            }
            for (tls, number) in certificates.iter().zip(1..) {
                let node_directory = deployment.get_node_directory(NodeId(number));
                std::fs::write(
                    node_directory.join(TLS_CERTIFICATE_FILE_NAME),
                    tls.cert.pem(),
                )?;
                std::fs::write(
                    node_directory.join(TLS_KEY_FILE_NAME),
                    tls.signing_key.serialize_pem(),
                )?;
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

    /// Returns the directory of `node`.
    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("node-{node}"))
    }
}

pub(crate) fn read_committee(directory: &Path) -> Result<Committee> {
    let path = directory.join(COMMITTEE_FILE_NAME);
    let text = std::fs::read_to_string(&path);
    Ok(Committee::from_toml(&text.with_context(|| {
        format!("cannot read {}", path.display())
    })?)?)
}

fn create_config(
    node: &NodeAddresses,
    uses_tls: bool,
    overrides: &[ConfigOverride],
) -> Result<NodeConfig> {
    let committee_path = Path::new("..").join(COMMITTEE_FILE_NAME);
    let mut config = NodeConfig::new(committee_path, node.peer_listen, node.api_listen);
    config.policy.min_period_ms = 0;
    config.admin_listen = Some(node.admin_listen);
    config.peer_addresses = node.peer_overrides.clone();
    config.api.tls_certificate = uses_tls.then(|| TLS_CERTIFICATE_FILE_NAME.into());
    config.api.tls_key = uses_tls.then(|| TLS_KEY_FILE_NAME.into());
    // This allows cleartext, and lifts the per-address limits for a generator's thousands of clients.
    config.api.is_behind_proxy = !node.api_listen.ip().is_loopback();

    let mut table = config.to_toml()?.parse()?;
    overrides
        .iter()
        .for_each(|setting| merge_table(&mut table, &setting.0));
    let config: NodeConfig = toml::from_str(&table.to_string()).context("invalid node setting")?;
    config.validate().context("invalid node setting")?;
    Ok(config)
}

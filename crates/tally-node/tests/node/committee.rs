//! A committee of four nodes with threshold three, on loopback.

use std::time::Duration;

use tally_node::{Node, NodeConfig, NodeSetup, get_crypto_provider};
use tally_protocol::key_file::create_key_file;
use tally_protocol::{Committee, CommitteeFile, Member, RoundId, SigningKey};
use tally_testnet::local::{ReservedPort, reserve_ports};
use tempfile::TempDir;

/// Key generation and a few bids take about 2 s on two cores, so no test races this close.
pub const BIDDING_PERIOD: Duration = Duration::from_secs(40);
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(180);
pub const EXCHANGE: u8 = 200;

pub fn create_key(number: u8) -> SigningKey {
    SigningKey::from_seed(&[number; 32])
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .expect("the condition never held");
}

pub fn create_http_client() -> reqwest::ClientBuilder {
    let _ = get_crypto_provider().install_default();
    reqwest::Client::builder()
        .no_proxy()
        .timeout(TIMEOUT)
        .tls_certs_only([])
}

pub struct TestCommittee {
    nodes: Vec<Option<Node>>,
    pub configs: Vec<NodeConfig>,
    pub committee: Committee,
    pub directory: TempDir,
    _ports: Vec<ReservedPort>,
}

impl TestCommittee {
    /// Writes the nodes' files without starting them. The node at index 3 serves its API over TLS.
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let (mut configs, mut members) = (Vec::new(), Vec::new());
        let ports = reserve_ports(12).unwrap();
        for (number, [peer, api, admin]) in (1..).zip(ports.as_chunks().0) {
            let mut config = NodeConfig::new(get_path("committee.toml"), peer.address, api.address);
            config.policy.min_period_ms = 0;
            config.admin_listen = Some(admin.address);
            config.key_directory = get_path(&format!("keys-{number}"));
            config.data_directory = get_path(&format!("data-{number}"));
            (config.worker_count, config.network_thread_count) = (Some(1), Some(1));
            create_key_file(&config.identity_path(), &create_key(number)).unwrap();
            members.push(Member {
                name: format!("Firm {number}"),
                public_key: create_key(number).public_key(),
                peer_address: config.peer_listen.to_string(),
                api_url: format!("http://{}", config.api_listen),
                api_certificate: None,
                succession_key: None,
            });
            configs.push(config);
        }
        let tls = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(get_path("certificate.pem"), tls.cert.pem()).unwrap();
        std::fs::write(get_path("key.pem"), tls.signing_key.serialize_pem()).unwrap();
        configs[3].api.tls_certificate = Some(get_path("certificate.pem"));
        configs[3].api.tls_key = Some(get_path("key.pem"));
        members[3].api_url = format!("https://{}", configs[3].api_listen);
        members[3].api_certificate = Some(tls.cert.pem());

        let exchange_key = create_key(EXCHANGE).public_key();
        let file = CommitteeFile {
            version: 1,
            threshold: 3,
            first_round: RoundId(1),
            exchange_key,
            members,
        };
        let committee = Committee::new(file).unwrap();
        std::fs::write(get_path("committee.toml"), committee.to_toml()).unwrap();
        Self {
            nodes: configs.iter().map(|_| None).collect(),
            configs,
            committee,
            directory,
            _ports: ports,
        }
    }

    pub fn start_node(&mut self, index: usize) {
        let setup = NodeSetup::load(self.configs[index].clone()).unwrap();
        self.nodes[index] = Some(Node::start(setup).unwrap());
    }

    /// Returns the node's result. A node's runtime cannot be dropped on an asynchronous thread.
    pub fn stop_node(&mut self, index: usize) -> anyhow::Result<()> {
        let node = self.nodes[index].take();
        std::thread::spawn(|| node.map_or(Ok(()), Node::stop))
            .join()
            .unwrap()
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().unwrap()
    }

    pub fn get_api_url(&self, index: usize, path: &str) -> String {
        format!("{}{path}", self.committee.file().members[index].api_url)
    }

    pub fn get_admin_url(&self, index: usize, path: &str) -> String {
        format!("http://{}{path}", self.configs[index].admin_listen.unwrap())
    }

    pub async fn wait_until_ready(&self, index: usize) {
        let (http, url) = (
            create_http_client().build().unwrap(),
            self.get_admin_url(index, "/ready"),
        );
        wait_until(async || http.get(&url).send().await.unwrap().status() == 200).await;
    }
}

impl Drop for TestCommittee {
    fn drop(&mut self) {
        for index in 0..self.nodes.len() {
            let result = self.stop_node(index);
            assert!(result.is_ok() || std::thread::panicking(), "{result:?}");
        }
    }
}

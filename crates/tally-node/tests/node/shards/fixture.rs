//! Four nodes of two machines each, and a round with three shards. Shard 1 is on the further machine.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand_core::UnwrapErr;
use reqwest::{RequestBuilder, StatusCode};
use tally_client::{Client, PreparedBid, prepare_bid};
use tally_node::{CoordinatorConfig, MachineConfig, Node, NodeConfig, NodeSetup, get_wall_time};
use tally_protocol::api::{AnswersResponse, ApiError, ErrorCode, NodeStatus};
use tally_protocol::key_file::create_key_file;
use tally_protocol::{
    Answer, Answers, Committee, CommitteeFile, Item, ItemKind, LaneIndex, Manifest, Motion, Reason,
    RoundId, ShardIndex, SigningKey, Submission, VerifiedRound,
};
use tally_testnet::local::{ReservedPort, reserve_ports};

use crate::committee::{TIMEOUT, TestCommittee, create_http_client, create_key, wait_until};
use crate::rounds::{create_manifest, propose_motion, sign_path};

pub const SHARD_COUNT: u8 = 3;
pub const CARRIERS: std::ops::Range<u8> = 100..112;

/// A node's index, and whether the process is its further machine.
pub type Process = (usize, bool);

pub fn list_processes() -> impl Iterator<Item = Process> {
    (0..4).flat_map(|index| [(index, false), (index, true)])
}

pub fn get_shard_process(index: usize, shard: ShardIndex) -> Process {
    (index, shard.0 == 1)
}

pub struct Network {
    /// The further machines. They stop before `nodes` deletes their directories.
    machines: Machines,
    pub nodes: TestCommittee,
    pub http: reqwest::Client,
    machine_configs: Vec<NodeConfig>,
    _ports: Vec<ReservedPort>,
}

struct Machines([Option<Node>; 4]);

impl Machines {
    /// A node's runtime cannot be dropped on an asynchronous thread.
    fn stop_machine(&mut self, index: usize) -> anyhow::Result<()> {
        let node = self.0[index].take();
        let thread = std::thread::spawn(|| node.map_or(Ok(()), Node::stop));
        thread.join().unwrap()
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for index in 0..self.0.len() {
            let result = self.stop_machine(index);
            assert!(result.is_ok() || std::thread::panicking(), "{result:?}");
        }
    }
}

/// A carrier, and its accepted bid.
pub struct Bidder {
    pub key: SigningKey,
    pub shard: ShardIndex,
    pub bid: PreparedBid,
    pub submission: Submission,
}

impl Network {
    pub async fn start() -> Self {
        let mut network = Self::new();
        network.start_all().await;
        network
    }

    /// Starts no process.
    pub fn new() -> Self {
        let (mut nodes, ports) = (TestCommittee::new(), reserve_ports(12).unwrap());
        let mut machine_configs = Vec::new();
        for (index, [peer, api, admin]) in ports.as_chunks().0.iter().enumerate() {
            let (coordinator, key) = (&mut nodes.configs[index], create_key(50 + index as u8));
            let mut config = coordinator.clone();
            (config.peer_listen, config.api_listen) = (peer.address, api.address);
            config.admin_listen = Some(admin.address);
            config.key_directory.set_extension("2");
            config.data_directory.set_extension("2");
            config.coordinator = Some(CoordinatorConfig {
                public_key: nodes.committee.file().members[index].public_key,
                address: None,
            });
            create_key_file(&config.machine_key_path(), &key).unwrap();
            coordinator.machines.push(MachineConfig {
                public_key: key.public_key(),
                peer_address: peer.address.to_string(),
                api_url: match config.api.tls_certificate {
                    Some(_) => format!("https://{}", api.address),
                    None => format!("http://{}", api.address),
                },
                api_certificate: config.api.tls_certificate.clone(),
            });
            machine_configs.push(config);
        }
        let pem = nodes.committee.file().members[3].api_certificate.as_ref();
        let certificate = reqwest::Certificate::from_pem(pem.unwrap().as_bytes()).unwrap();
        let http = create_http_client().tls_certs_only([certificate]);
        Self {
            machines: Machines(Default::default()),
            nodes,
            // A pooled connection would outlast a restart of its process.
            http: http.pool_max_idle_per_host(0).build().unwrap(),
            machine_configs,
            _ports: ports,
        }
    }

    pub fn get_config(&mut self, (index, is_machine): Process) -> &mut NodeConfig {
        match is_machine {
            true => &mut self.machine_configs[index],
            false => &mut self.nodes.configs[index],
        }
    }

    /// Returns the directory in which the node with `index` has round 1 of `shard`.
    pub fn get_round_directory(&mut self, index: usize, shard: ShardIndex) -> PathBuf {
        let config = self.get_config(get_shard_process(index, shard));
        (config.data_directory).join(format!("shard-{shard}/round-1"))
    }

    pub fn start_process(&mut self, (index, is_machine): Process) {
        if !is_machine {
            return self.nodes.start_node(index);
        }
        let setup = NodeSetup::load(self.machine_configs[index].clone()).unwrap();
        self.machines.0[index] = Some(Node::start(setup).unwrap());
    }

    pub fn stop_process(&mut self, (index, is_machine): Process) {
        match is_machine {
            true => self.machines.stop_machine(index).unwrap(),
            false => self.nodes.stop_node(index).unwrap(),
        }
    }

    /// Stops `process`, and deletes its data and its slots' keys.
    pub fn erase_disk(&mut self, process: Process) {
        self.stop_process(process);
        let config = self.get_config(process);
        std::fs::remove_dir_all(&config.data_directory).unwrap();
        for shard in 0..SHARD_COUNT {
            _ = std::fs::remove_dir_all(config.key_directory.join(format!("shard-{shard}")));
        }
    }

    /// Replaces the committee file with one whose first round is 2, after `change`.
    pub fn replace_committee(&mut self, change: impl FnOnce(&mut CommitteeFile)) {
        let mut file = self.nodes.committee.file().clone();
        file.first_round = RoundId(2);
        change(&mut file);
        let committee = Committee::new(file).unwrap();
        std::fs::write(&self.nodes.configs[0].committee, committee.to_toml()).unwrap();
        self.nodes.committee = committee.continue_chain(&self.nodes.committee);
    }

    pub async fn start_all(&mut self) {
        list_processes().for_each(|process| self.start_process(process));
        for process in list_processes() {
            self.wait_until_ready(process).await;
        }
    }

    pub fn stop_all(&mut self) {
        list_processes().for_each(|process| self.stop_process(process));
    }

    /// Returns the body of `/ready`.
    pub async fn get_readiness(&mut self, process: Process) -> String {
        let url = format!(
            "http://{}/ready",
            self.get_config(process).admin_listen.unwrap()
        );
        let response = self.http.get(url).send().await.unwrap();
        response.text().await.unwrap()
    }

    pub async fn wait_until_ready(&mut self, process: Process) {
        wait_until(async || self.get_readiness(process).await == "ready\n").await;
    }

    pub fn get_url(&self, (index, is_machine): Process, path: &str) -> String {
        match is_machine {
            true => format!("{}{path}", self.nodes.configs[index].machines[0].api_url),
            false => self.nodes.get_api_url(index, path),
        }
    }

    pub async fn get(&self, process: Process, path: &str) -> Result<Vec<u8>, ErrorCode> {
        send_request(self.http.get(self.get_url(process, path))).await
    }

    /// Gets `resource` of round 1 with the signature of `key`.
    pub async fn get_signed(
        &self,
        process: Process,
        resource: &str,
        key: &SigningKey,
    ) -> Result<Vec<u8>, ErrorCode> {
        let path = sign_path(&self.nodes, process.0, resource, key);
        self.get(process, &path).await
    }

    pub async fn get_status(&self, process: Process) -> Option<NodeStatus> {
        Some(serde_json::from_slice(&self.get(process, "/v1/status").await.ok()?).unwrap())
    }

    async fn post(&self, url: String, body: Vec<u8>) -> Result<Answers, ErrorCode> {
        let body = send_request(self.http.post(url).body(body)).await?;
        let response: AnswersResponse = serde_json::from_slice(&body).unwrap();
        Ok(response.try_into().unwrap())
    }

    pub async fn submit(
        &self,
        process: Process,
        submission: &Submission,
    ) -> Result<Answers, ErrorCode> {
        let url = self.get_url(process, "/v1/submissions");
        self.post(url, submission.bytes().to_vec()).await
    }

    /// Asks for the outcomes of the items of `submission`, with the URL's `query`.
    pub async fn query_outcomes(
        &self,
        process: Process,
        query: &str,
        submission: &Submission,
    ) -> Result<Answers, ErrorCode> {
        let header = submission.header();
        let body = serde_json::json!({ "kind": header.kind, "ids": header.item_ids });
        let url = self.get_url(process, &format!("/v1/rounds/1/outcomes?{query}"));
        self.post(url, body.to_string().into()).await
    }

    /// Sends `item` of the carrier with `key` until the log has accepted it.
    pub async fn deliver_item(
        &self,
        round: &VerifiedRound,
        (key, kind): (&SigningKey, ItemKind),
        item: Item,
    ) -> Submission {
        let submission =
            Submission::sign(round.committee(), key, kind, round.id(), &[item]).unwrap();
        let shard = round.get_carrier_shard(&key.public_key());
        let process = get_shard_process(usize::from(key.public_key().0[0] % 4), shard);
        wait_until(async || {
            let answers = self.submit(process, &submission).await;
            answers.is_ok_and(|answers| has_receipt(round, shard, &answers))
        })
        .await;
        submission
    }

    /// Opens round 1, and has each carrier bid on its one lane.
    pub async fn open_round(
        &self,
        close_after: Duration,
        claim_period: Duration,
    ) -> (Arc<VerifiedRound>, Vec<Bidder>) {
        let client = Client::new(self.nodes.committee.clone()).unwrap();
        let manifest = Manifest {
            close_time: get_wall_time() + close_after,
            claim_period_ms: claim_period.as_millis() as u64,
            shard_count: SHARD_COUNT.try_into().unwrap(),
            ..create_manifest(CARRIERS)
        };
        propose_motion(&client, Motion::Open(Arc::new(manifest))).await;
        let round = client.wait_for_round(RoundId(1), TIMEOUT).await.unwrap();
        let deliver_bid = async |(key, step): (SigningKey, u16)| {
            let bid = create_bid(&round, &key, step);
            let submission = self.deliver_item(&round, (&key, ItemKind::Bid), bid.item.clone());
            Bidder {
                submission: submission.await,
                shard: round.get_carrier_shard(&key.public_key()),
                key,
                bid,
            }
        };
        let bids = CARRIERS.map(create_key).zip(3..).map(deliver_bid);
        let bidders = futures_util::future::join_all(bids).await;
        for shard in round.list_shards() {
            assert!(bidders.iter().any(|bidder| bidder.shard == shard));
        }
        (round, bidders)
    }

    pub async fn wait_for_second_round(&mut self) {
        for process in list_processes() {
            let get_round = async || Some(self.get_status(process).await?.round);
            wait_until(async || get_round().await == Some(RoundId(2))).await;
        }
        for process in list_processes() {
            self.wait_until_ready(process).await;
        }
    }
}

pub fn create_bid(round: &VerifiedRound, key: &SigningKey, step: u16) -> PreparedBid {
    let rng = &mut UnwrapErr(getrandom::SysRng);
    prepare_bid(round, key, LaneIndex(0), Some(step), rng).unwrap()
}

/// Returns the body, or the code of the error. An aborted body counts as not available.
pub async fn send_request(request: RequestBuilder) -> Result<Vec<u8>, ErrorCode> {
    let response = request.send().await.map_err(|_| ErrorCode::NotAvailable)?;
    let status = response.status();
    let body = (response.bytes().await).map_err(|_| ErrorCode::NotAvailable)?;
    match status {
        StatusCode::OK | StatusCode::PARTIAL_CONTENT => Ok(body.into()),
        _ => Err(serde_json::from_slice::<ApiError>(&body).unwrap().code),
    }
}

/// Returns whether the one item is accepted. Its receipt must be of the committee of `shard`.
pub fn has_receipt(round: &VerifiedRound, shard: ShardIndex, answers: &Answers) -> bool {
    let [(id, Answer::Decided { receipt, .. })] = &answers.items[..] else {
        return false;
    };
    receipt.verify(round.get_shard_committee(shard)).unwrap();
    assert_eq!(receipt.outcome.id, *id);
    receipt.outcome.refusal.is_none()
}

/// Checks that the one item is refused for `reason`, under the committee of `shard` and no other.
#[track_caller]
pub fn assert_refusal(round: &VerifiedRound, shard: ShardIndex, answers: &Answers, reason: Reason) {
    assert_eq!(answers.items[0].1, Answer::Refused(reason));
    let refusal = answers.refusal.as_ref().unwrap();
    for other in round.list_shards() {
        let result = refusal.verify(round.get_shard_committee(other));
        assert_eq!(result.is_ok(), other == shard);
    }
}

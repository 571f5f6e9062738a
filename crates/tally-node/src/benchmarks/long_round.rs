//! Restarts a node in a round that has been open for days.
//!
//! Two node processes open a round and stop. Bids and signed blocks are then appended to their storage,
//! as fast as the disk takes them, and the nodes verify and certify all of those. One node is then
//! killed and started again.
//!
//! | Variable | Meaning | Default |
//! |---|---|---|
//! | `TALLY` | The program | `target/release/tally` |
//! | `BID_COUNT`, `BLOCK_COUNT` | The round's size | 259,200 each, one per second for three days |

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tally_client::{Client, SubmitOptions, prepare_bid, sign_submissions};
use tally_protocol::api::{ItemStatus, NodeStatus};
use tally_protocol::encoding::{decode_versioned, encode_versioned, hash};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    Carrier, Certificate, Committee, ItemKind, Lane, LaneIndex, Manifest, Motion, NodeId, NodeSet,
    Price, Proposal, RoundId, Signed, SignedProposal, SigningKey, Submission, VerifiedRound,
};
use tally_replica::{Batch, Block, Commit, Vote, VoteKind, Write};
use tally_testnet::deployment::{Deployment, NODE_CONFIG_FILE_NAME, NodeAddresses};
use tally_testnet::local::reserve_ports;

use crate::storage::{Storage, Store};
use crate::workers::SYSTEM_RNG;
use crate::{NodeConfig, get_wall_time};

const CARRIER_COUNT: usize = 40_000;
const LANE_COUNT: usize = 3_000;
const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];
const ROUND: RoundId = RoundId(1);

/// A node process, which is killed when this is dropped.
struct Process(Child);

impl Process {
    fn start(config_path: &Path) -> Self {
        let default = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/release/tally");
        let program = std::env::var_os("TALLY").unwrap_or(default.into());
        let mut command = Command::new(program);
        command.args(["node", "--config"]).arg(config_path);
        Self(command.stderr(Stdio::inherit()).spawn().unwrap())
    }

    /// Returns a field of `/proc/PID/status`, in MiB.
    fn read_memory(&self, name: &str) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with(name)).unwrap();
        let kibibytes: u64 = line.split_whitespace().nth(1).unwrap().parse().unwrap();
        kibibytes >> 10
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn read_count(name: &str) -> usize {
    std::env::var(name).map_or(259_200, |text| text.parse().unwrap())
}

fn derive_carrier_key(index: usize) -> SigningKey {
    SigningKey::from_seed(&hash("tally benchmark carrier", &(index as u64)).0)
}

/// Returns a submission of one bid. No two numbers below 120 million share a carrier and a lane.
fn create_submission(committee: &Committee, round: &VerifiedRound, number: usize) -> Submission {
    let key = derive_carrier_key(number % CARRIER_COUNT);
    let lane = LaneIndex(((number + number / CARRIER_COUNT * 7) % LANE_COUNT) as u32);
    let bid = prepare_bid(round, &key, lane, Some(number as u16 % 256), &mut {
        SYSTEM_RNG
    });
    let submissions = sign_submissions(committee, &key, ItemKind::Bid, ROUND, &[bid.unwrap().item]);
    submissions.unwrap().remove(0)
}

async fn wait_for_status(client: &Client, node: NodeId, predicate: impl Fn(&NodeStatus) -> bool) {
    while !client
        .get_status(node)
        .await
        .is_ok_and(|status| predicate(&status))
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn open_round(client: &Client, deployment: &Deployment) -> Arc<VerifiedRound> {
    let create_lane = |index| Lane {
        id: format!("L{index}"),
        origin: "A".to_owned(),
        destination: "B".to_owned(),
        min_price: Price(100),
        price_step: Price(10),
        demand: 2,
        ..Lane::default()
    };
    let create_carrier = |index| Carrier {
        id: format!("C{index}"),
        public_key: derive_carrier_key(index).public_key(),
    };
    let manifest = Manifest {
        title: "Long round".to_owned(),
        close_time: get_wall_time() + Duration::from_secs(86_400),
        grace_ms: Manifest::DEFAULT_GRACE_MS,
        claim_period_ms: 1_000,
        min_bids: Manifest::DEFAULT_MIN_BIDS,
        step_count: Manifest::DEFAULT_STEP_COUNT,
        steps_per_element: 4,
        lanes: (0..LANE_COUNT).map(create_lane).collect(),
        carriers: (0..CARRIER_COUNT).map(create_carrier).collect(),
        ..Manifest::default()
    };
    let proposal = Proposal {
        round: ROUND,
        motion: Motion::Open(Arc::new(manifest)),
    };
    let signed = SignedProposal::new(client.committee(), &deployment.exchange_key, proposal);
    client.propose(&signed).await.unwrap();
    let round = client.wait_for_round(ROUND, Duration::from_secs(60)).await;
    round.unwrap()
}

/// Appends `block_count` blocks of one batch each to the storage of the stopped nodes.
fn append_blocks(
    config_paths: &[PathBuf; 2],
    committee: &Committee,
    round: &VerifiedRound,
    (bid_count, block_count): (usize, usize),
) {
    let configs = config_paths
        .each_ref()
        .map(|path| NodeConfig::load(path).unwrap());
    let keys = configs
        .each_ref()
        .map(|config| read_key_file(&config.identity_path()).unwrap());
    let mut rounds = [0, 1].map(|index| {
        let NodeConfig {
            key_directory,
            data_directory,
            ..
        } = &configs[index];
        let storage = Storage::open(key_directory, data_directory, committee, &keys[index]);
        storage.unwrap().open_round().unwrap()
    });
    assert_eq!(rounds[0].state.commits.len(), rounds[1].state.commits.len());
    let last: Commit = decode_versioned(rounds[0].state.commits.last().unwrap()).unwrap();
    let mut vote = last.certificate.statement;
    for indices in Vec::from_iter(0..block_count).chunks(128) {
        let create_batch = |index: &usize| {
            let numbers = index * bid_count / block_count..(index + 1) * bid_count / block_count;
            let submissions = numbers.map(|number| create_submission(committee, round, number));
            Arc::new(Batch::from_submissions(
                ItemKind::Bid,
                submissions.collect(),
            ))
        };
        for batch in indices.par_iter().map(create_batch).collect::<Vec<_>>() {
            let block = Block {
                height: vote.height + 1,
                parent: vote.block.unwrap(),
                author: NODES[0],
                unresponsive: NodeSet::default(),
                batches: vec![batch.id()],
            };
            vote = Vote {
                height: block.height,
                view: 0,
                kind: VoteKind::Precommit,
                block: Some(block.get_id()),
                ..vote
            };
            let sign = |(node, key)| (node, Signed::new(committee, node, key, vote).signature);
            let commit = encode_versioned(&Commit {
                blocks: vec![block],
                certificate: Certificate {
                    statement: vote,
                    signatures: NODES.into_iter().zip(&keys).map(sign).collect(),
                },
            });
            for store in rounds.iter_mut().map(|round| &mut round.data_store) {
                store.apply(Write::Batch(batch.clone())).unwrap();
                store.apply(Write::Commit(commit.clone().into())).unwrap();
            }
        }
        for round in &mut rounds {
            round.data_store.sync().unwrap();
        }
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn measure_restart_in_a_long_round() {
    let size @ (bid_count, block_count) = (read_count("BID_COUNT"), read_count("BLOCK_COUNT"));
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(6).unwrap());
    let get_addresses = |index: usize| {
        let [peer, api, admin] = [0, 1, 2].map(|offset| ports[3 * index + offset].address);
        NodeAddresses {
            peer_listen: peer,
            api_listen: api,
            admin_listen: admin,
            peer_address: peer.to_string(),
            api_address: api.to_string(),
            peer_overrides: Default::default(),
        }
    };
    let (addresses, settings) = (
        [0, 1].map(|index| vec![get_addresses(index)]),
        ["worker_count=2".parse().unwrap()],
    );
    let deployment = Deployment::create(directory.path(), &addresses, None, false, &settings);
    let deployment = deployment.unwrap();
    let committee = &deployment.committee;
    let paths = NODES.map(|node| {
        deployment
            .get_process_directory(node, 0)
            .join(NODE_CONFIG_FILE_NAME)
    });
    let start_nodes = || paths.each_ref().map(|path| Process::start(path));
    let client = Client::new(committee.clone()).unwrap();

    let processes = start_nodes();
    for node in NODES {
        wait_for_status(&client, node, |status| !status.is_recovering).await;
    }
    let round = open_round(&client, &deployment).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    drop(processes);
    append_blocks(&paths, committee, &round, size);

    let [mut process, _peer] = start_nodes();
    let has_caught_up =
        |status: &NodeStatus| !status.is_resuming && status.accepted_bid_count >= bid_count as u64;
    let start = Instant::now();
    for node in NODES {
        wait_for_status(&client, node, has_caught_up).await;
    }
    println!(
        "{bid_count} bids in {block_count} blocks: verified in {:.1?}",
        start.elapsed()
    );
    // The last snapshot is taken within `snapshot_interval_ms`.
    tokio::time::sleep(Duration::from_secs(10)).await;
    for number in bid_count..bid_count + 3 {
        let submissions = vec![create_submission(committee, &round, number)];
        drop(process);
        let start = Instant::now();
        process = Process::start(&paths[0]);
        wait_for_status(&client, NODES[0], |status| status.is_admitting).await;
        let admission_time = start.elapsed();
        let client = Client::new(committee.clone()).unwrap();
        let reports = client
            .submit_all(submissions, SubmitOptions::default())
            .await;
        assert_eq!(reports[0].items[0].verdict.status(), ItemStatus::Accepted);
        let receipt_time = start.elapsed();
        wait_for_status(&client, NODES[0], has_caught_up).await;
        println!(
            "restart: admits after {admission_time:.2?}, signs a receipt after {receipt_time:.2?}, \
             is ready after {:.2?}; {} MiB resident, {} MiB at the peak",
            start.elapsed(),
            process.read_memory("VmRSS"),
            process.read_memory("VmHWM"),
        );
    }
}

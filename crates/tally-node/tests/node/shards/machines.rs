//! How a firm's shards are placed on its machines, and what each machine is trusted with.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tally_client::Client;
use tally_node::admin::AdminStatus;
use tally_node::get_wall_time;
use tally_protocol::api::ErrorCode;
use tally_protocol::api::timings::RoundTimings;
use tally_protocol::key_file::{create_key_file, encode_key};
use tally_protocol::{
    ItemKind, Manifest, Motion, NodeId, RoundId, ShardIndex, Submission, VerifiedRound,
    derive_delegated_key,
};
use tally_testnet::local::reserve_ports;

use super::fixture::*;
use super::{HOUR, SECOND, audit_archives, has_batches, mark_exported};
use crate::committee::{BIDDING_PERIOD, EXCHANGE, TIMEOUT, create_key, wait_until};
use crate::rounds::{create_manifest, propose_motion};

const COORDINATOR: Process = (0, false);
const MACHINE: Process = (0, true);

async fn get_admin_text(network: &mut Network, process: Process, path: &str) -> String {
    let address = network.get_config(process).admin_listen.unwrap();
    let body = send_request(network.http.get(format!("http://{address}{path}"))).await;
    String::from_utf8(body.unwrap()).unwrap()
}

/// Returns the shards whose replicas run in `process`.
async fn list_running_shards(network: &mut Network, process: Process) -> Vec<u8> {
    let text = get_admin_text(network, process, "/status").await;
    let status: AdminStatus = serde_json::from_str(&text).unwrap();
    let shards = &status.machines[0].status.as_ref().unwrap().shards;
    shards.iter().map(|status| status.shard.0).collect()
}

async fn wait_for_shards(network: &mut Network, process: Process, expected: &[u8]) {
    wait_until(async || list_running_shards(network, process).await == expected).await;
}

/// Waits until `process` returns the receipt of a bid of a carrier of `shard`.
async fn check_receipt(network: &Network, process: Process, round: &VerifiedRound, shard: u8) {
    let shard = ShardIndex(shard);
    let mut keys = CARRIERS.map(create_key);
    let key = keys
        .find(|key| round.get_carrier_shard(&key.public_key()) == shard)
        .unwrap();
    let items = [create_bid(round, &key, 1).item];
    let submission =
        Submission::sign(round.committee(), &key, ItemKind::Bid, round.id(), &items).unwrap();
    wait_until(async || {
        let answers = network.submit(process, &submission).await;
        answers.is_ok_and(|answers| has_receipt(round, shard, &answers))
    })
    .await;
}

/// Opens a round without bids.
async fn open_round(network: &Network, id: RoundId) -> Arc<VerifiedRound> {
    let client = Client::new(network.nodes.committee.clone()).unwrap();
    let manifest = Manifest {
        close_time: get_wall_time() + HOUR,
        shard_count: SHARD_COUNT.try_into().unwrap(),
        ..create_manifest(CARRIERS)
    };
    let proposal = tally_protocol::Proposal {
        round: id,
        motion: Motion::Open(Arc::new(manifest)),
    };
    let signed =
        tally_protocol::SignedProposal::new(client.committee(), &create_key(EXCHANGE), proposal);
    wait_until(async || client.propose(&signed).await.is_ok()).await;
    client.wait_for_round(id, TIMEOUT).await.unwrap()
}

fn contains_bytes(path: &Path, expected: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| contains_bytes(&entry.unwrap().path(), expected)),
        Err(_) => (fs::read(path).unwrap_or_default().windows(expected.len()))
            .any(|window| window == expected),
    }
}

/// Checks that the further machine's key directory has the keys of `expected` shards, and no identity.
fn check_stored_keys(network: &mut Network, round: &VerifiedRound, expected: &[u8]) {
    let (directory, identity) = (
        network.get_config(MACHINE).key_directory.clone(),
        create_key(1),
    );
    let is_stored = |shard: &ShardIndex| {
        contains_bytes(
            &directory,
            round.derive_shard_key(&identity, *shard).as_seed(),
        )
    };
    let stored = round.list_shards().filter(is_stored).map(|shard| shard.0);
    assert_eq!(Vec::from_iter(stored), expected);
    assert!(!contains_bytes(&directory, identity.as_seed()));
    assert!(!contains_bytes(
        &directory,
        encode_key(&identity).as_bytes()
    ));
}

#[tokio::test]
async fn machine_restarts_and_issues_receipts_without_its_coordinator() {
    let mut network = Network::start().await;
    let round = open_round(&network, RoundId(1)).await;
    network.wait_until_ready(MACHINE).await;
    wait_for_shards(&mut network, MACHINE, &[1]).await;
    check_stored_keys(&mut network, &round, &[1]);
    let expected = [
        "tally_machine_connected{machine=\"2\"} 1",
        "tally_shard_running{machine=\"1\",shard=\"2\"} 1",
        "tally_shard_live_nodes{machine=\"2\",shard=\"1\"} 4",
    ];
    wait_until(async || {
        let metrics = get_admin_text(&mut network, COORDINATOR, "/metrics").await;
        expected.iter().all(|line| metrics.contains(line))
    })
    .await;
    // The timings exist from the first sample on.
    wait_until(async || (network.get(COORDINATOR, "/v1/rounds/1/timings").await).is_ok()).await;
    let timings = network
        .get(COORDINATOR, "/v1/rounds/1/timings")
        .await
        .unwrap();
    assert_eq!(
        serde_json::from_slice::<RoundTimings>(&timings)
            .unwrap()
            .machines
            .len(),
        1
    );
    assert_eq!(
        network.get(MACHINE, "/v1/rounds/1/timings").await,
        Err(ErrorCode::WrongShard)
    );

    // Without a second replica of shard 1, no quorum exists without this machine.
    for process in [COORDINATOR, MACHINE, (1, true)] {
        network.stop_process(process);
    }
    network.start_process(MACHINE);
    check_receipt(&network, MACHINE, &round, 1).await;
    // The shard's log has blocks, and this run has heard nothing of the control log.
    let status = network.get_status(MACHINE).await.unwrap();
    assert_eq!((status.height, status.leader), (0, None));
    assert!(status.peers.iter().all(|peer| peer.height == 0));
    assert!(network.get(MACHINE, "/v1/rounds/1/terms").await.is_ok());
    assert!(
        network
            .get_readiness(MACHINE)
            .await
            .contains("not connected to its coordinator")
    );
    let metrics = get_admin_text(&mut network, (1, false), "/metrics").await;
    assert!(metrics.contains("tally_machine_connected{machine=\"2\"} 0"));
}

#[tokio::test]
async fn shards_change_machines_only_between_rounds() {
    let mut network = Network::start().await;
    let round = open_round(&network, RoundId(1)).await;
    wait_for_shards(&mut network, COORDINATOR, &[0, 2]).await;
    network.get_config(COORDINATOR).shard_machines = vec![2, 1, 1];
    // The second time, only the other firms know the placement under which the keys were handed out.
    for is_file_lost in [false, true] {
        network.stop_process(COORDINATOR);
        if is_file_lost {
            fs::remove_file(
                network
                    .get_config(COORDINATOR)
                    .key_directory
                    .join("placements"),
            )
            .unwrap();
        }
        network.start_process(COORDINATOR);
        for (process, expected) in [(COORDINATOR, &[0, 2][..]), (MACHINE, &[1])] {
            network.wait_until_ready(process).await;
            assert_eq!(list_running_shards(&mut network, process).await, expected);
        }
        check_stored_keys(&mut network, &round, &[1]);
    }

    let client = Client::new(network.nodes.committee.clone()).unwrap();
    let reason = "test".to_owned();
    propose_motion(&client, Motion::Cancel { reason }).await;
    network.wait_for_second_round().await;
    wait_until(async || {
        let mut lists = Vec::new();
        for process in [COORDINATOR, MACHINE] {
            lists.push(network.get_status(process).await.unwrap().ended_rounds);
        }
        lists[0].len() == 1 && lists[0] == lists[1]
    })
    .await;
    let identity = create_key(1).public_key();
    wait_until(async || {
        let placements = client.get_placements(NodeId(2)).await;
        placements
            .get_signed(&identity)
            .unwrap()
            .placement
            .shard_machines
            == [1, 0, 0]
    })
    .await;
    let round = open_round(&network, RoundId(2)).await;
    wait_for_shards(&mut network, COORDINATOR, &[1, 2]).await;
    wait_for_shards(&mut network, MACHINE, &[0]).await;
    check_stored_keys(&mut network, &round, &[0]);
    check_receipt(&network, MACHINE, &round, 0).await;
    check_receipt(&network, COORDINATOR, &round, 1).await;
}

#[tokio::test]
async fn machine_with_an_empty_disk_and_new_addresses_rejoins_during_a_round() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(HOUR, SECOND).await;
    let ports = reserve_ports(2).unwrap();
    network.stop_process(MACHINE);
    let config = network.get_config(MACHINE);
    for directory in [&config.key_directory, &config.data_directory] {
        fs::remove_dir_all(directory).unwrap();
    }
    (config.peer_listen, config.api_listen) = (ports[0].address, ports[1].address);
    // Only its peers can dial, so they must have learned its address.
    let unused_address = |node| (node, "127.0.0.1:0".to_owned());
    config.peer_addresses = (2..=4).map(unused_address).collect();

    // The coordinator tells a process with another key nothing.
    let key_path = config.machine_key_path();
    create_key_file(&key_path, &create_key(99)).unwrap();
    network.start_process(MACHINE);
    tokio::time::sleep(2 * SECOND).await;
    assert!(network.get_readiness(MACHINE).await != "ready\n");
    assert_eq!(
        get_admin_text(&mut network, MACHINE, "/health").await,
        "healthy\n"
    );
    check_stored_keys(&mut network, &round, &[]);
    network.stop_process(MACHINE);
    fs::remove_file(&key_path).unwrap();
    create_key_file(&key_path, &create_key(50)).unwrap();

    network.stop_process(COORDINATOR);
    let entry = &mut network.get_config(COORDINATOR).machines[0];
    entry.peer_address = ports[0].address.to_string();
    entry.api_url = format!("http://{}", ports[1].address);
    network.start_process(COORDINATOR);
    network.start_process(MACHINE);
    network.wait_until_ready(MACHINE).await;
    let bidder = bidders.iter().find(|bidder| bidder.shard.0 == 1).unwrap();
    wait_until(async || {
        let answers = network
            .query_outcomes(MACHINE, "shard=1", &bidder.submission)
            .await;
        answers.is_ok_and(|answers| has_receipt(&round, bidder.shard, &answers))
    })
    .await;
}

#[tokio::test]
async fn firm_that_missed_the_key_generation_keeps_its_shard_on_its_machine() {
    let mut network = Network::start().await;
    let committee = network.nodes.committee.clone();
    let key = derive_delegated_key(&committee, RoundId(1), &create_key(1), ShardIndex(1));
    for index in 1..4 {
        let directory = network.get_config((index, false)).data_directory.clone();
        wait_until(async || contains_bytes(&directory, &key.public_key().0)).await;
    }
    network.stop_process(COORDINATOR);
    let round = open_round(&network, RoundId(1)).await;
    let confirmations = round.certified().keys.statement.confirmations;
    assert!(round.has_delegated_keys(NodeId(1)) && !confirmations.contains(NodeId(1)));
    network.stop_process((1, true));
    network.start_process(COORDINATOR);
    wait_for_shards(&mut network, COORDINATOR, &[0, 2]).await;
    wait_for_shards(&mut network, MACHINE, &[1]).await;
    check_receipt(&network, MACHINE, &round, 1).await;
    check_stored_keys(&mut network, &round, &[1]);
}

#[tokio::test]
async fn firm_that_was_absent_since_the_start_of_the_round_runs_every_shard_on_its_coordinator() {
    let mut network = Network::new();
    for process in list_processes().filter(|process| *process != COORDINATOR) {
        network.start_process(process);
    }
    let round = open_round(&network, RoundId(1)).await;
    assert!(!round.has_delegated_keys(NodeId(1)));
    network.stop_process((1, true));
    network.start_process(COORDINATOR);
    wait_for_shards(&mut network, COORDINATOR, &[0, 1, 2]).await;
    check_receipt(&network, COORDINATOR, &round, 1).await;
    network.wait_until_ready(MACHINE).await;
    assert!(list_running_shards(&mut network, MACHINE).await.is_empty());
    check_stored_keys(&mut network, &round, &[]);
}

#[tokio::test]
async fn retention_deletes_the_bids_on_a_machine_that_has_lost_its_last_shard() {
    let mut network = Network::start().await;
    network.open_round(BIDDING_PERIOD, SECOND).await;
    network.wait_for_second_round().await;
    for process in [COORDINATOR, MACHINE] {
        network.stop_process(process);
    }
    network.get_config(COORDINATOR).shard_machines = vec![1, 1, 1];
    network.get_config(MACHINE).retention.period_days = 0;
    for process in [COORDINATOR, MACHINE] {
        network.start_process(process);
    }
    let restored = (network.get_config(COORDINATOR).data_directory).join("shard-1/round-1");
    wait_until(async || restored.exists()).await;
    network.wait_until_ready(COORDINATOR).await;
    assert!(has_batches(&mut network, 0, 1));
    mark_exported(&network).await;
    wait_until(async || !has_batches(&mut network, 0, 1)).await;
}

#[tokio::test]
async fn ended_round_survives_when_every_firm_moves_its_shards_at_its_end() {
    let mut network = Network::start().await;
    network.open_round(BIDDING_PERIOD, SECOND).await;
    for index in 0..4 {
        network.stop_process((index, false));
        network.get_config((index, false)).shard_machines = vec![2, 1, 2];
        network.start_process((index, false));
        network.wait_until_ready((index, false)).await;
    }
    let client = Client::new(network.nodes.committee.clone()).unwrap();
    wait_until(async || {
        let placements = client.get_placements(NodeId(1)).await;
        let tables = placements
            .iter()
            .map(|signed| &signed.placement.shard_machines);
        tables.filter(|table| **table == [1, 0, 1]).count() == 4
    })
    .await;
    let exchange = create_key(EXCHANGE);
    for index in 0..4 {
        let download = async || {
            network
                .get_signed((index, false), "archive/full", &exchange)
                .await
        };
        wait_until(async || download().await.is_ok()).await;
        audit_archives(&network, index).await;
    }
}

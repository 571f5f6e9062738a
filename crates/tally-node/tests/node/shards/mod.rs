//! The API, storage and backfill of rounds with several shards, on several machines.

mod fixture;
mod machines;

use std::fs;
use std::time::Duration;

use rand_core::UnwrapErr;
use reqwest::header::{ETAG, IF_RANGE, RANGE};
use tally_audit::{ArchiveState, audit_archive};
use tally_client::{Client, UndeclaredBid};
use tally_node::admin::{AdminStatus, Command};
use tally_protocol::api::ErrorCode;
use tally_protocol::api::participation::Participation;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::key_file::create_key_file;
use tally_protocol::{
    Digest, ItemKind, LaneIndex, Motion, NodeId, Reason, RoundId, ShardIndex, Signed, Submission,
    VerifiedRound,
};
use tally_replica::ArchivePlan;

use self::fixture::*;
use crate::committee::{BIDDING_PERIOD, EXCHANGE, TIMEOUT, create_key, wait_until};
use crate::rounds::{propose_motion, sign_path};

const HOUR: Duration = Duration::from_secs(3_600);
const SECOND: Duration = Duration::from_secs(1);

/// Returns both archives of the node with `index`, once they pass the audit with every bid.
async fn audit_archives(network: &Network, index: usize) -> [tally_audit::Report; 2] {
    let exchange = create_key(EXCHANGE);
    let mut reports = Vec::new();
    for resource in ["archive/full", "archive"] {
        let archive = network.get_signed((index, false), resource, &exchange);
        let archive = archive.await.unwrap();
        let report = audit_archive(&network.nodes.committee, &archive[..], 1).unwrap();
        assert_eq!(report.count_bids(), CARRIERS.len());
        reports.push(report);
    }
    assert!(reports[1].is_public());
    reports.try_into().ok().unwrap()
}

async fn list_submissions(
    network: &Network,
    index: usize,
    bidder: &Bidder,
) -> Vec<ArchivedSubmission> {
    let resource = format!("carriers/{}/submissions", bidder.key.public_key());
    let process = get_shard_process(index, bidder.shard);
    let bytes = network.get_signed(process, &resource, &bidder.key).await;
    decode_versioned(&bytes.unwrap()).unwrap()
}

/// Checks that the node with `index` serves everything of the ended round, without any retry.
async fn check_ended_round(
    network: &Network,
    index: usize,
    round: &VerifiedRound,
    bidders: &[Bidder],
) {
    for report in audit_archives(network, index).await {
        assert_eq!(report.state(), ArchiveState::Completed);
    }
    for bidder in bidders {
        let (shard, process) = (bidder.shard, get_shard_process(index, bidder.shard));
        let query = format!("shard={shard}");
        let answers = network.query_outcomes(process, &query, &bidder.submission);
        assert!(has_receipt(round, shard, &answers.await.unwrap()));
        let submissions = list_submissions(network, index, bidder).await;
        assert_eq!(submissions[0].header, *bidder.submission.header());

        let items = [create_bid(round, &bidder.key, 1).item];
        let late = Submission::sign(
            round.committee(),
            &bidder.key,
            ItemKind::Bid,
            round.id(),
            &items,
        );
        let answers = network.submit(process, &late.unwrap()).await.unwrap();
        assert_refusal(round, shard, &answers, Reason::Late);
    }
    let status = network.get_status((index, false)).await.unwrap();
    assert_eq!(status.missing_archives, []);
}

async fn get_participation(network: &Network) -> Result<Participation, ErrorCode> {
    let exchange = create_key(EXCHANGE);
    let bytes = network
        .get_signed((0, false), "participation", &exchange)
        .await?;
    Ok(serde_json::from_slice(&bytes).unwrap())
}

/// Tells the first coordinator that round 1 is exported.
async fn mark_exported(network: &Network) {
    let command = Command::MarkExported {
        round: RoundId(1),
        location: "memory".to_owned(),
    };
    let signed = Signed::new(&network.nodes.committee, NodeId(1), &create_key(1), command);
    let request = network
        .http
        .post(network.nodes.get_admin_url(0, "/commands"));
    send_request(request.body(encode_versioned(&signed)))
        .await
        .unwrap();
}

fn has_batches(network: &mut Network, index: usize, shard: u8) -> bool {
    let directory = network.get_round_directory(index, ShardIndex(shard));
    (fs::read_dir(directory).unwrap()).any(|entry| {
        entry
            .unwrap()
            .file_name()
            .to_string_lossy()
            .starts_with("batches-")
    })
}

#[tokio::test]
async fn public_status_of_a_further_machine_has_the_heights_of_the_control_log() {
    let network = Network::start().await;
    network.open_round(HOUR, SECOND).await;
    let get_heights = async |is_further| {
        let status = network.get_status((0, is_further)).await.unwrap();
        let peer_heights = Vec::from_iter(status.peers.iter().map(|peer| peer.height));
        (status.height, status.leader, peer_heights)
    };
    wait_until(async || get_heights(true).await == get_heights(false).await).await;
}

#[tokio::test]
async fn each_request_is_served_by_its_shards_machine_until_the_round_is_cancelled() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(HOUR, SECOND).await;
    for bidder in &bidders {
        let (process, submission) = (get_shard_process(0, bidder.shard), &bidder.submission);
        let (other, query) = ((0, !process.1), format!("shard={}", bidder.shard));
        let answers = network.query_outcomes(process, &query, submission).await;
        assert!(has_receipt(&round, bidder.shard, &answers.unwrap()));
        // A node can have a receipt from its peers before it has verified the bid, and lists it only then.
        let resource = format!("carriers/{}/submissions", bidder.key.public_key());
        let get_list = async || network.get_signed(process, &resource, &bidder.key).await;
        wait_until(async || get_list().await != Err(ErrorCode::NotAvailable)).await;
        assert_eq!(list_submissions(&network, 0, bidder).await.len(), 1);
        let entry_path = format!("/v1/rounds/1/carriers/{}", bidder.key.public_key());
        assert!(network.get(other, &entry_path).await.is_ok());

        let errors = [
            network.submit(other, submission).await.err(),
            network
                .query_outcomes(other, &query, submission)
                .await
                .err(),
            network
                .get_signed(other, &resource, &bidder.key)
                .await
                .err(),
            network
                .get(other, &format!("/v1/heartbeats?{query}"))
                .await
                .err(),
        ];
        assert_eq!(errors, [Some(ErrorCode::WrongShard); 4]);
        for query in ["", "shard=3", "shard=x"] {
            let result = network.query_outcomes(process, query, submission).await;
            assert_eq!(result.err(), Some(ErrorCode::Malformed), "{query}");
        }
    }
    for resource in ["participation", "archive", "ending"] {
        let path = format!("/v1/rounds/1/{resource}");
        assert_eq!(
            network.get((0, true), &path).await,
            Err(ErrorCode::WrongShard)
        );
    }
    let counts = get_participation(&network).await.unwrap().accepted;
    assert_eq!(
        counts.by_carrier,
        [1; CARRIERS.end as usize - CARRIERS.start as usize]
    );
    assert_eq!(counts.by_lane, [CARRIERS.len() as u32]);
    for process in [(0, false), (0, true)] {
        let get_count = async || Some(network.get_status(process).await?.accepted_bid_count);
        wait_until(async || get_count().await == Some(CARRIERS.len() as _)).await;
    }
    // A count without one of the shards would name bidders as absent.
    network.stop_process((0, true));
    assert_eq!(
        get_participation(&network).await,
        Err(ErrorCode::NotAvailable)
    );
    network.start_process((0, true));

    let client = Client::new(network.nodes.committee.clone()).unwrap();
    let reason = "test".to_owned();
    propose_motion(&client, Motion::Cancel { reason }).await;
    network.wait_for_second_round().await;
    for (bidder, index) in bidders.iter().flat_map(|bidder| [(bidder, 0), (bidder, 1)]) {
        let answers = network.submit(get_shard_process(index, bidder.shard), &bidder.submission);
        assert_refusal(
            &round,
            bidder.shard,
            &answers.await.unwrap(),
            Reason::RoundCancelled,
        );
    }
    let archive = network.get((1, false), "/v1/rounds/1/archive").await;
    let report = audit_archive(&network.nodes.committee, &archive.unwrap()[..], 1).unwrap();
    assert_eq!(report.state(), ArchiveState::Cancelled);
    let status = network.get_status((1, false)).await.unwrap();
    assert_eq!(status.missing_archives, []);
}

#[tokio::test]
async fn archives_join_all_shards_until_retention_deletes_every_slots_bids() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(BIDDING_PERIOD, BIDDING_PERIOD).await;
    let client = Client::new(network.nodes.committee.clone()).unwrap();
    let result = client.wait_for_result(&round, TIMEOUT).await.unwrap();
    assert_eq!(result.lanes[0].clearing_step, Some(4));
    for bidder in &bidders[1..] {
        let bid = UndeclaredBid {
            lane: LaneIndex(0),
            clearing_step: 4,
            secret: bidder.bid.secret.clone(),
        };
        let (key, rng) = (&bidder.key, &mut UnwrapErr(getrandom::SysRng));
        let item = bid.prepare_declaration(&round, &key.public_key(), rng);
        (network.deliver_item(&round, (key, ItemKind::Claim), item.unwrap())).await;
    }
    wait_until(async || {
        let unclaimed = get_participation(&network)
            .await
            .ok()
            .and_then(|all| all.unclaimed);
        unclaimed.is_some_and(|counts| counts.by_lane == [1])
    })
    .await;
    wait_until(async || {
        network
            .get((0, false), "/v1/rounds/1/archive")
            .await
            .is_ok()
    })
    .await;
    for report in audit_archives(&network, 0).await {
        assert!(report.checkpoint.is_none());
    }

    network.wait_for_second_round().await;
    check_ended_round(&network, 0, &round, &bidders).await;
    let [full, _] = audit_archives(&network, 0).await;
    assert_eq!(
        full.declarations.unwrap().1.count_declarers(),
        CARRIERS.len() - 1
    );
    for resource in ["archive", "archive/full"] {
        let path = sign_path(&network.nodes, 0, resource, &create_key(EXCHANGE));
        let url = network.get_url((0, false), &path);
        let response = network.http.get(&url).send().await.unwrap();
        let (etag, whole) = (
            response.headers()[ETAG].clone(),
            response.bytes().await.unwrap(),
        );
        // After a restart, the coordinator has to measure the shards' pieces again.
        network.stop_process((0, false));
        network.start_process((0, false));
        network.wait_until_ready((0, false)).await;
        let start = whole.len() / 2;
        let request = network.http.get(url).header(IF_RANGE, etag);
        let part = send_request(request.header(RANGE, format!("bytes={start}-"))).await;
        assert!(part.unwrap() == whole[start..], "{resource}");
    }

    for process in [(0, false), (0, true)] {
        network.stop_process(process);
        network.get_config(process).retention.period_days = 0;
        network.start_process(process);
    }
    network.wait_until_ready((0, false)).await;
    let get_stored_size = async |network: &Network| {
        let bytes = send_request(network.http.get(network.nodes.get_admin_url(0, "/status")));
        let status: AdminStatus = serde_json::from_slice(&bytes.await.unwrap()).unwrap();
        status.disk.stored_rounds[0].batch_bytes
    };
    assert!((0..SHARD_COUNT).all(|shard| has_batches(&mut network, 0, shard)));
    mark_exported(&network).await;
    wait_until(async || get_stored_size(&network).await == 0).await;
    for shard in 0..SHARD_COUNT {
        assert!(!has_batches(&mut network, 0, shard) && has_batches(&mut network, 1, shard));
    }
    for bidder in &bidders {
        let submit = async || {
            network
                .submit(get_shard_process(0, bidder.shard), &bidder.submission)
                .await
        };
        wait_until(async || submit().await.err() == Some(ErrorCode::RoundEnded)).await;
    }
    assert!(network.get((0, true), "/v1/rounds/1/result").await.is_ok());
}

#[tokio::test]
async fn ended_round_survives_a_missed_close_and_the_replacement_of_every_machines_disk() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(BIDDING_PERIOD, SECOND).await;
    network.stop_process((1, true));
    wait_until(async || {
        network
            .get_readiness((1, false))
            .await
            .contains("shard 1 of this node is not available")
    })
    .await;
    let archive = network.get((1, false), "/v1/rounds/1/archive").await;
    assert_eq!(archive, Err(ErrorCode::NotAvailable));
    network.start_process((1, true));
    network.wait_for_second_round().await;
    check_ended_round(&network, 1, &round, &bidders).await;
    for index in 0..4 {
        // The first node loses both machines at once, and the others one after the other.
        let groups: &[&[bool]] = match index {
            0 => &[&[false, true]],
            _ => &[&[true], &[false]],
        };
        for group in groups {
            for &is_machine in *group {
                network.erase_disk((index, is_machine));
            }
            group
                .iter()
                .for_each(|&is_machine| network.start_process((index, is_machine)));
            network.wait_until_ready((index, false)).await;
            check_ended_round(&network, index, &round, &bidders).await;
        }
    }
}

#[tokio::test]
async fn shard_repairs_a_damaged_batch_and_receipts_that_every_node_has_lost() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(BIDDING_PERIOD, SECOND).await;
    network.wait_for_second_round().await;
    let bidder = bidders.iter().find(|bidder| bidder.shard.0 == 1).unwrap();
    let path = network
        .get_round_directory(0, bidder.shard)
        .join("batches-0");
    let (mut bytes, key) = (fs::read(&path).unwrap(), bidder.key.public_key().0);
    while let Some(offset) = bytes.windows(key.len()).position(|window| window == key) {
        bytes[offset] ^= 1;
    }
    fs::write(path, bytes).unwrap();
    let exchange = create_key(EXCHANGE);
    let download = async || {
        network
            .get_signed((0, false), "archive/full", &exchange)
            .await
    };
    assert_eq!(download().await, Err(ErrorCode::NotAvailable));
    wait_until(async || download().await.is_ok()).await;

    network.stop_all();
    for (index, shard) in (0..4).flat_map(|index| [(index, 0), (index, 1)]) {
        let directory = network.get_round_directory(index, ShardIndex(shard));
        for name in ["outcomes", "certificates", "block-count"] {
            fs::remove_file(directory.join(name)).unwrap();
        }
    }
    network.start_all().await;
    for bidder in &bidders {
        let (process, query) = (
            get_shard_process(0, bidder.shard),
            format!("shard={}", bidder.shard),
        );
        wait_until(async || {
            let answers = network
                .query_outcomes(process, &query, &bidder.submission)
                .await;
            answers.is_ok_and(|answers| has_receipt(&round, bidder.shard, &answers))
        })
        .await;
    }
}

#[tokio::test]
async fn slots_delete_the_bids_of_a_round_that_a_new_committee_has_abandoned() {
    let mut network = Network::start().await;
    let (_, bidders) = network.open_round(HOUR, SECOND).await;
    network.stop_all();
    network.replace_committee(|_| {});
    for process in list_processes() {
        let config = network.get_config(process);
        config.abandoned_round = Some(1).filter(|_| !process.1);
        config.retention.period_days = 0;
    }
    network.start_all().await;
    for bidder in &bidders {
        let result = network.submit(get_shard_process(0, bidder.shard), &bidder.submission);
        assert_eq!(result.await.err(), Some(ErrorCode::RoundEnded));
    }
    for shard in 0..SHARD_COUNT {
        wait_until(async || !has_batches(&mut network, 0, shard)).await;
    }
}

/// Removes a batch of bids from the plan in a slot's round `directory`, and seals the record again
/// (storage.md, section 2).
fn forge_plan(directory: &std::path::Path) {
    let owner = fs::read_to_string(directory.with_file_name("owner.toml")).unwrap();
    let owner: toml::Table = toml::from_str(&owner).unwrap();
    let key: Digest = owner["checksum_key"].as_str().unwrap().parse().unwrap();
    let path = directory.join("archive-plan");
    let bytes = fs::read(&path).unwrap();
    let mut plan: ArchivePlan = decode_versioned(&bytes[64..]).unwrap();
    plan.bids.pop().unwrap();
    let (mut header, payload) = (bytes[..49].to_vec(), encode_versioned(&plan));
    header[4..8].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[17..].copy_from_slice(blake3::hash(&payload).as_bytes());
    let checksum = blake3::keyed_hash(&key.0, &[&[0; 8], &header[..]].concat());
    fs::write(
        path,
        [&header, &checksum.as_bytes()[..15], &payload].concat(),
    )
    .unwrap();
}

#[tokio::test]
async fn new_firm_restores_an_earlier_committees_shards_although_most_peers_forge_a_plan() {
    let mut network = Network::start().await;
    let (round, bidders) = network.open_round(BIDDING_PERIOD, SECOND).await;
    network.wait_for_second_round().await;
    network.stop_all();
    let identity = create_key(9);
    for process in [(0, false), (0, true)] {
        network.erase_disk(process);
        let config = network.get_config(process);
        fs::remove_dir_all(&config.key_directory).unwrap();
        if let Some(coordinator) = &mut config.coordinator {
            coordinator.public_key = identity.public_key();
            create_key_file(&config.machine_key_path(), &create_key(50)).unwrap();
        } else {
            create_key_file(&config.identity_path(), &identity).unwrap();
        }
    }
    for index in [1, 2] {
        forge_plan(&network.get_round_directory(index, ShardIndex(1)));
    }
    network.replace_committee(|file| file.members[0].public_key = identity.public_key());
    network.start_all().await;
    let forged = network
        .get_signed((1, false), "archive/full", &create_key(EXCHANGE))
        .await;
    assert!(audit_archive(&network.nodes.committee, &forged.unwrap()[..], 1).is_err());
    audit_archives(&network, 0).await;
    for bidder in &bidders {
        let (process, query) = (
            get_shard_process(0, bidder.shard),
            format!("shard={}", bidder.shard),
        );
        let answers = network.query_outcomes(process, &query, &bidder.submission);
        assert!(has_receipt(&round, bidder.shard, &answers.await.unwrap()));
    }
}

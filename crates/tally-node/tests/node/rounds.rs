//! Whole rounds through real storage, transport and HTTP.

use std::cell::Cell;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand_core::UnwrapErr;
use tally_audit::{ArchiveState, audit_archive};
use tally_client::{Client, Document, Subject, SubmitOptions, prepare_bid, sign_submissions};
use tally_node::admin::Command;
use tally_node::get_wall_time;
use tally_protocol::api::{ApiError, ErrorCode, ItemStatus};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Carrier, Item, ItemKind, Lane, LaneIndex, Manifest, Motion, NodeId, Price, Proposal, Reason,
    RoundId, Signed, SignedProposal, SigningKey, Submission, VerifiedRound,
};

use crate::committee::{
    BIDDING_PERIOD, EXCHANGE, TIMEOUT, TestCommittee, create_http_client, create_key, wait_until,
};

pub const CARRIERS: std::ops::Range<u8> = 100..106;

pub async fn start_committee() -> (TestCommittee, Client) {
    let mut nodes = TestCommittee::new();
    (0..4).for_each(|index| nodes.start_node(index));
    for index in 0..4 {
        nodes.wait_until_ready(index).await;
    }
    let client = Client::new(nodes.committee.clone()).unwrap();
    (nodes, client)
}

pub async fn propose_motion(client: &Client, motion: Motion) {
    let proposal = Proposal {
        round: RoundId(1),
        motion,
    };
    client
        .propose(&SignedProposal::new(
            client.committee(),
            &create_key(EXCHANGE),
            proposal,
        ))
        .await
        .unwrap();
}

/// Returns a manifest with one lane, the keys with the numbers `carriers`, and no times.
pub fn create_manifest(carriers: std::ops::Range<u8>) -> Manifest {
    let lane = Lane {
        id: "L1".to_owned(),
        origin: "A".to_owned(),
        destination: "B".to_owned(),
        min_price: Price(100),
        price_step: Price(10),
        demand: 2,
        ..Lane::default()
    };
    let create_carrier = |number| Carrier {
        id: format!("C{number}"),
        public_key: create_key(number).public_key(),
    };
    Manifest {
        title: "Test".to_owned(),
        grace_ms: 1_000,
        min_bids: 5,
        step_count: 16,
        steps_per_element: 2,
        lanes: vec![lane],
        carriers: carriers.map(create_carrier).collect(),
        ..Manifest::default()
    }
}

/// Opens round 1, and has each carrier bid on its one lane.
pub async fn open_round_with_bids(
    client: &Client,
    close_after: Duration,
    claim_period_ms: u64,
) -> Arc<VerifiedRound> {
    let manifest = Manifest {
        close_time: get_wall_time() + close_after,
        claim_period_ms,
        ..create_manifest(CARRIERS)
    };
    propose_motion(client, Motion::Open(Arc::new(manifest))).await;
    let round = client.wait_for_round(RoundId(1), TIMEOUT).await.unwrap();
    let mut submissions = Vec::new();
    for (key, step) in CARRIERS.map(create_key).zip(3..) {
        let bid = prepare_bid(
            &round,
            &key,
            LaneIndex(0),
            Some(step),
            &mut UnwrapErr(getrandom::SysRng),
        );
        let items = [bid.unwrap().item];
        submissions.extend(
            sign_submissions(client.committee(), &key, ItemKind::Bid, round.id(), &items).unwrap(),
        );
    }
    for report in client
        .submit_all(submissions, SubmitOptions::default())
        .await
    {
        assert_eq!(
            report.items[0].verdict.status(),
            ItemStatus::Accepted,
            "{report:?}"
        );
    }
    round
}

/// Returns the path of `resource` of round 1 at the node with `index`, signed with `key`.
pub fn sign_path(nodes: &TestCommittee, index: usize, resource: &str, key: &SigningKey) -> String {
    let document = Document::new(&nodes.committee, RoundId(1), resource);
    (document.sign(&nodes.committee, key, get_wall_time())).get_path(NodeId(index as u8 + 1))
}

/// Returns the full archive of round 1, or `None` if the node refuses or aborts it.
pub async fn download_archive(nodes: &TestCommittee, index: usize) -> Option<Vec<u8>> {
    let path = sign_path(nodes, index, "archive/full", &create_key(EXCHANGE));
    download_path(nodes, index, &path).await
}

async fn download_path(nodes: &TestCommittee, index: usize, path: &str) -> Option<Vec<u8>> {
    let request = create_http_client()
        .build()
        .unwrap()
        .get(nodes.get_api_url(index, path));
    let response = request.send().await.ok()?.error_for_status().ok()?;
    Some(response.bytes().await.ok()?.into())
}

async fn wait_for_second_round(client: &Client, node: u8) {
    wait_until(async || {
        client
            .get_status(NodeId(node))
            .await
            .is_ok_and(|status| status.round == RoundId(2))
    })
    .await;
}

#[tokio::test]
async fn round_survives_restarts_and_is_served_until_retention_deletes_it() {
    let (mut nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 1_000).await;
    (0..4).for_each(|index| nodes.stop_node(index).unwrap());
    std::fs::remove_dir_all(&nodes.configs[1].data_directory).unwrap();
    (0..4).for_each(|index| nodes.start_node(index));

    let result = client.wait_for_result(&round, TIMEOUT).await.unwrap();
    assert_eq!(result.lanes[0].clearing_step, Some(4));
    wait_for_second_round(&client, 1).await;
    assert!(!nodes.configs[0].key_directory.join("round-1").exists());

    nodes.stop_node(0).unwrap();
    nodes.configs[0].retention.period_days = 0;
    nodes.start_node(0);
    let archive = download_archive(&nodes, 0).await.unwrap();
    let report = audit_archive(&nodes.committee, &archive[..], 1).unwrap();
    assert_eq!(
        (report.state(), report.bids.len()),
        (ArchiveState::Completed, CARRIERS.len())
    );
    // Each node certifies the result with the first quorum of signatures that it syncs, so two nodes'
    // copies can differ in their signers, and in nothing else.
    let own_result = report.result.unwrap();
    assert_eq!(own_result.lanes, result.lanes);
    assert_eq!(
        own_result.certificate.statement,
        result.certificate.statement
    );

    let http = create_http_client().build().unwrap();
    let command = Command::MarkExported {
        round: RoundId(1),
        location: "memory".to_owned(),
    };
    let body = encode_versioned(&Signed::new(
        &nodes.committee,
        NodeId(1),
        &create_key(1),
        command,
    ));
    assert_eq!(
        http.post(nodes.get_admin_url(0, "/commands"))
            .body(body)
            .send()
            .await
            .unwrap()
            .status(),
        200
    );
    (0..4).for_each(|index| nodes.stop_node(index).unwrap());
    nodes.start_node(0);
    wait_until(async || download_archive(&nodes, 0).await.is_none()).await;
    let client = Client::new(nodes.committee.clone()).unwrap();
    let round = client.get_round(RoundId(1)).await.unwrap();
    assert_eq!(client.get_result(&round).await.unwrap(), *own_result);
    let published = client
        .get_declarations(&round, &create_key(EXCHANGE))
        .await
        .unwrap();
    assert_eq!(published.declarations.count_declarers(), 0);
}

#[tokio::test]
async fn archive_with_a_check_is_replaced_once_the_share_sets_arrive() {
    let mut nodes = TestCommittee::new();
    for index in 0..4 {
        let limits = &mut nodes.configs[index].limits.search;
        (limits.min_divided_chunk_count, limits.min_replication_delay) = (1, 100 * TIMEOUT);
        nodes.start_node(index);
    }
    for index in 0..4 {
        nodes.wait_until_ready(index).await;
    }
    let client = Client::new(nodes.committee.clone()).unwrap();
    open_round_with_bids(&client, BIDDING_PERIOD, 3_600_000).await;
    wait_until(async || download_archive(&nodes, 0).await.is_some()).await;
    let checked = download_archive(&nodes, 0).await.unwrap();

    // A restarted node replicates its sets.
    for index in 1..4 {
        nodes.stop_node(index).unwrap();
        nodes.configs[index].limits.search.min_replication_delay = Duration::ZERO;
        nodes.start_node(index);
    }
    let is_replaced = |archive: Option<Vec<u8>>| archive.is_some_and(|bytes| bytes != checked);
    wait_until(async || is_replaced(download_archive(&nodes, 0).await)).await;
    for archive in [checked, download_archive(&nodes, 0).await.unwrap()] {
        audit_archive(&nodes.committee, &archive[..], 1).unwrap();
    }
}

#[tokio::test]
async fn corrupt_batch_aborts_an_archive_and_is_fetched_again() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 3_600_000).await;
    client.wait_for_result(&round, TIMEOUT).await.unwrap();
    let [original, repaired] = corrupt_and_repair_archive(&nodes).await;
    assert!(repaired == original);
}

#[tokio::test]
async fn ended_round_refuses_a_bid_and_a_claim_that_its_sets_lack() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 1_000).await;
    for node in 1..=4 {
        wait_for_second_round(&client, node).await;
    }
    let (key, random) = (
        create_key(CARRIERS.start),
        &mut UnwrapErr(getrandom::SysRng),
    );
    let bid = prepare_bid(&round, &key, LaneIndex(0), Some(1), random).unwrap();
    // The set is closed, so the bytes of the claim do not matter.
    let items = [bid.item];
    for kind in [ItemKind::Bid, ItemKind::Claim] {
        let submission =
            Submission::sign(&nodes.committee, &key, kind, round.id(), &items).unwrap();
        let subject = Subject {
            round: round.id(),
            kind,
            id: submission.header().item_ids[0],
            submission: submission.id(),
        };
        let reports = client
            .submit_all(vec![submission], SubmitOptions::default())
            .await;
        let verdict = &reports[0].items[0].verdict;
        assert_eq!(verdict.reason(), Some(Reason::Late), "{reports:?}");
        verdict.verify(&nodes.committee, &subject).unwrap();
    }
}

#[tokio::test]
async fn corrupt_batch_of_an_ended_round_is_fetched_again() {
    let (nodes, client) = start_committee().await;
    open_round_with_bids(&client, BIDDING_PERIOD, 1_000).await;
    for node in 1..=4 {
        wait_for_second_round(&client, node).await;
    }
    let [_, repaired] = corrupt_and_repair_archive(&nodes).await;
    // It follows a peer's plan, whose certificates may have other signers.
    let report = audit_archive(&nodes.committee, &repaired[..], 1).unwrap();
    assert_eq!(report.bids.len(), CARRIERS.len());
}

#[tokio::test]
async fn corrupt_ciphertext_aborts_the_public_archive_and_is_fetched_again() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 3_600_000).await;
    client.wait_for_result(&round, TIMEOUT).await.unwrap();
    let download = async || download_path(&nodes, 0, "/v1/rounds/1/archive").await;
    wait_until(async || download().await.is_some()).await;
    let original = download().await.unwrap();
    let report = audit_archive(&nodes.committee, &original[..], 1).unwrap();
    assert!(report.is_public() && report.count_bids() == CARRIERS.len());

    // A bid's randomness follows from the key and the price, so this is the first carrier's `R`.
    let (key, mut rng) = (create_key(CARRIERS.start), UnwrapErr(getrandom::SysRng));
    let bid = prepare_bid(&round, &key, LaneIndex(0), Some(3), &mut rng).unwrap();
    overwrite_stored_bytes(&nodes, &bid.item.bytes[..32]);
    assert_eq!(download().await, None);
    wait_until(async || download().await.is_some()).await;
    assert!(download().await == Some(original));
}

/// Zeroes the last copy of `bytes` in the batches of node 1.
fn overwrite_stored_bytes(nodes: &TestCommittee, bytes: &[u8]) {
    let path = nodes.configs[0].data_directory.join("round-1/batches-0");
    let content = std::fs::read(&path).unwrap();
    let offset = (content.windows(bytes.len())).rposition(|window| window == bytes);
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    (file.write_all_at(&vec![0; bytes.len()], offset.unwrap() as u64)).unwrap();
}

/// Overwrites a part of a bid on node 1, and returns its archive from before that and after its repair.
async fn corrupt_and_repair_archive(nodes: &TestCommittee) -> [Vec<u8>; 2] {
    wait_until(async || download_archive(nodes, 0).await.is_some()).await;
    let original = download_archive(nodes, 0).await.unwrap();

    overwrite_stored_bytes(nodes, &create_key(CARRIERS.start).public_key().0);
    assert_eq!(download_archive(nodes, 0).await, None);
    wait_until(async || download_archive(nodes, 0).await.is_some()).await;
    [original, download_archive(nodes, 0).await.unwrap()]
}

#[tokio::test]
async fn node_whose_disk_fails_stops_and_later_skips_the_cancelled_round() {
    let (mut nodes, client) = start_committee().await;
    open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    nodes.stop_node(2).unwrap();
    nodes.start_node(2);
    nodes.wait_until_ready(2).await;
    // Without its round's directory, the node can create neither a segment nor an archive plan.
    std::fs::rename(
        nodes.configs[2].data_directory.join("round-1"),
        nodes.directory.path().join("lost"),
    )
    .unwrap();
    propose_motion(
        &client,
        Motion::Cancel {
            reason: "test".to_owned(),
        },
    )
    .await;
    wait_for_second_round(&client, 1).await;
    let (http, url) = (
        create_http_client().build().unwrap(),
        nodes.get_admin_url(2, "/health"),
    );
    wait_until(async || http.get(&url).send().await.unwrap().status() == 503).await;
    let error = nodes.stop_node(2).unwrap_err();
    assert!(format!("{error:#}").contains("data-3/round-1"), "{error:#}");

    nodes.start_node(2);
    wait_for_second_round(&client, 3).await;
    assert!(!nodes.configs[2].key_directory.join("round-1").exists());
    nodes.wait_until_ready(2).await;
    let report = audit_archive(
        &nodes.committee,
        &download_archive(&nodes, 2).await.unwrap()[..],
        1,
    )
    .unwrap();
    assert_eq!(report.state(), ArchiveState::Cancelled);
}

#[tokio::test]
async fn archive_and_receipts_survive_a_missed_checkpoint_and_the_replacement_of_every_disk() {
    let (mut nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 1_000).await;
    nodes.stop_node(0).unwrap();
    // A node can stop with a block's outcomes, and without their certificate.
    std::fs::write(
        nodes.configs[0].data_directory.join("round-1/certificates"),
        [],
    )
    .unwrap();
    client.wait_for_result(&round, TIMEOUT).await.unwrap();
    for node in 2..=4 {
        wait_for_second_round(&client, node).await;
    }
    nodes.start_node(0);
    wait_for_second_round(&client, 1).await;
    nodes.wait_until_ready(0).await;
    for index in 1..4 {
        nodes.stop_node(index).unwrap();
        std::fs::remove_dir_all(&nodes.configs[index].data_directory).unwrap();
        nodes.start_node(index);
        nodes.wait_until_ready(index).await;
    }

    let (http, carrier) = (
        create_http_client().build().unwrap(),
        create_key(CARRIERS.start).public_key(),
    );
    for index in 0..3 {
        let archive = download_archive(&nodes, index).await.unwrap();
        let report = audit_archive(&nodes.committee, &archive[..], 1).unwrap();
        assert_eq!(
            (report.state(), report.bids.len()),
            (ArchiveState::Completed, CARRIERS.len())
        );

        let url = nodes.get_api_url(
            index,
            &sign_path(
                &nodes,
                index,
                &format!("carriers/{carrier}/submissions"),
                &create_key(CARRIERS.start),
            ),
        );
        let bytes = http.get(url).send().await.unwrap().bytes().await.unwrap();
        let submissions: Vec<tally_protocol::archive::ArchivedSubmission> =
            tally_protocol::encoding::decode_versioned(&bytes).unwrap();
        let query = serde_json::json!({ "kind": "bid", "ids": submissions[0].header.item_ids });
        let request = http
            .post(nodes.get_api_url(index, "/v1/rounds/1/outcomes"))
            .body(query.to_string());
        let answers = request.send().await.unwrap().text().await.unwrap();
        assert!(answers.contains("\"accepted\""), "{answers}");
    }
}

#[tokio::test]
async fn oversized_items_use_up_a_carriers_quota_by_their_bytes() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    let (http, url) = (
        create_http_client().build().unwrap(),
        nodes.get_api_url(0, "/v1/submissions?wait_ms=0"),
    );
    let post_item = async |carrier, bytes: Vec<u8>| {
        let items = [Item {
            lane: LaneIndex(0),
            bytes: bytes.into(),
        }];
        let submission = Submission::sign(
            &nodes.committee,
            &create_key(carrier),
            ItemKind::Bid,
            round.id(),
            &items,
        );
        let response = http
            .post(&url)
            .body(submission.unwrap().bytes().clone())
            .send()
            .await
            .unwrap();
        serde_json::from_slice::<ApiError>(&response.bytes().await.unwrap())
            .ok()
            .map(|error| error.code)
    };
    // This round's claims have about 1 kB, so each of these counts as more than 3,400 items.
    for byte in 0..3 {
        wait_until(async || {
            post_item(CARRIERS.start, vec![byte; 4_000_000])
                .await
                .is_none()
        })
        .await;
    }
    assert_eq!(
        post_item(CARRIERS.start, vec![3]).await,
        Some(ErrorCode::QuotaExceeded)
    );
    assert_eq!(post_item(CARRIERS.start + 1, vec![3]).await, None);
}

#[tokio::test]
async fn query_at_the_end_of_a_round_gets_no_final_error() {
    let (nodes, client) = start_committee().await;
    open_round_with_bids(&client, BIDDING_PERIOD, 1_000).await;
    let (http, has_ended) = (create_http_client().build().unwrap(), Cell::new(false));
    let query = serde_json::json!({ "kind": "bid", "ids": ["00".repeat(32)] }).to_string();
    let repeat_query = async |index: usize| {
        let url = nodes.get_api_url(index % 3, "/v1/rounds/1/outcomes?wait_ms=0");
        while !has_ended.get() {
            let response = http.post(&url).body(query.clone()).send().await.unwrap();
            assert_ne!(response.status(), 410, "{:?}", response.text().await);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let wait_for_end = async {
        for node in 1..=4 {
            wait_for_second_round(&client, node).await;
        }
        has_ended.set(true);
    };
    tokio::join!(join_all((0..8).map(repeat_query)), wait_for_end);
}

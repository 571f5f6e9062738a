//! What a carrier downloads of a round, and HTTP's validators, compression and ranges.

use std::io::Read;
use std::time::Duration;

use borsh::BorshDeserialize;
use reqwest::Response;
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    LaneCurve, LaneIndex, ResultExcerpt, ResultOverview, RosterEntry, VerifiedRound,
};

use crate::committee::{
    BIDDING_PERIOD, EXCHANGE, TestCommittee, create_http_client, create_key, wait_until,
};
use crate::rounds::{download_archive, open_round_with_bids, sign_path, start_committee};

async fn send_get(nodes: &TestCommittee, path: &str, headers: &[(&str, &str)]) -> Response {
    let builder = create_http_client().no_gzip();
    let request = builder.build().unwrap().get(nodes.get_api_url(0, path));
    let request = (headers.iter()).fold(request, |request, (name, value)| {
        request.header(*name, *value)
    });
    request.send().await.unwrap()
}

async fn download_bytes(nodes: &TestCommittee, path: &str) -> Vec<u8> {
    wait_until(async || send_get(nodes, path, &[]).await.status() == 200).await;
    send_get(nodes, path, &[])
        .await
        .bytes()
        .await
        .unwrap()
        .into()
}

async fn download_value<T: BorshDeserialize>(nodes: &TestCommittee, path: &str) -> T {
    decode_versioned(&download_bytes(nodes, &format!("/v1/rounds/1/{path}")).await).unwrap()
}

async fn get_status(nodes: &TestCommittee, query: &str) -> NodeStatus {
    let response = send_get(nodes, &format!("/v1/status{query}"), &[]).await;
    serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
}

async fn assert_ranges_and_validators(nodes: &TestCommittee, path: &str) {
    let get_range = async |range| send_get(nodes, path, &[("range", range)]).await;
    wait_until(async || get_range("bytes=100-").await.status() == 206).await;
    let whole = download_bytes(nodes, path).await;
    let length = whole.len();
    for (header, range) in [
        ("bytes=100-", 100..length),
        ("bytes=3-300", 3..301),
        ("bytes=-7", length - 7..length),
        ("bytes=9-18446744073709551615", 9..length),
    ] {
        let response = get_range(header).await;
        let expected = format!("bytes {}-{}/{length}", range.start, range.end - 1);
        assert_eq!(response.headers()["content-range"], expected);
        assert_eq!(response.bytes().await.unwrap(), whole[range]);
    }
    let response = get_range("bytes=99999999-").await;
    assert_eq!(response.status(), 416);
    let etag = response.headers()["etag"].to_str().unwrap();
    for (headers, expected) in [
        (&[("if-none-match", etag)][..], 304),
        (&[("if-match", etag)], 200),
        (&[("if-match", "*")], 200),
        (&[("range", "bytes=1-"), ("if-match", etag)], 206),
        (&[("range", "bytes=1-"), ("if-match", "\"other\"")], 412),
        (&[("if-none-match", etag), ("if-match", "\"other\"")], 412),
        (&[("range", "bytes=1-"), ("if-range", etag)], 206),
        (&[("range", "bytes=1-"), ("if-range", "\"other\"")], 200),
    ] {
        assert_eq!(send_get(nodes, path, headers).await.status(), expected);
    }
}

#[tokio::test]
async fn carrier_follows_a_round_without_its_roster_or_curves() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, BIDDING_PERIOD, 3_600_000).await;
    let terms = download_value(&nodes, "terms").await;
    let terms = VerifiedRound::new(&nodes.committee, terms).unwrap();
    assert_eq!(terms.digest(), round.digest());
    assert!(terms.manifest().carriers.listed().is_empty());

    let key = create_key(crate::rounds::CARRIERS.start + 2).public_key();
    let entry: RosterEntry = download_value(&nodes, &format!("carriers/{key}")).await;
    assert!(entry.carrier.public_key == key && terms.manifest().carriers.contains_entry(&entry));
    let path = format!("/v1/rounds/1/carriers/{}", create_key(1).public_key());
    assert_eq!(send_get(&nodes, &path, &[]).await.status(), 404);

    let since = format!("?since=1.bidding.{}.0", terms.manifest().close_time.0);
    // A long poll ends at a change or after 30 s, so three of them outlast the bidding period.
    let mut phase = Phase::Bidding;
    for _ in 0..3 {
        phase = get_status(&nodes, &format!("{since}&wait_ms=30000"))
            .await
            .phase;
    }
    assert!(phase > Phase::Bidding);

    let overview: ResultOverview = download_value(&nodes, "result/overview").await;
    let curve: LaneCurve = download_value(&nodes, "result/lanes/0").await;
    assert_eq!(
        overview.verify(&terms).and(overview.verify_curve(&curve)),
        Ok(())
    );
    assert_eq!(overview.summaries.lanes[0].clearing_step, Some(4));
    let excerpt: ResultExcerpt = download_value(&nodes, "result/excerpt?lanes=0").await;
    let summaries = excerpt.verify(&terms, &[LaneIndex(0)]).unwrap();
    assert_eq!(summaries[&LaneIndex(0)], overview.summaries.lanes[0]);
    let too_many = "0,".repeat(ResultExcerpt::MAX_LANE_COUNT + 1);
    for (lanes, status) in [("", 200), ("0,1", 404), ("0,x", 400), (&too_many, 413)] {
        let path = format!("/v1/rounds/1/result/excerpt?lanes={lanes}");
        assert_eq!(send_get(&nodes, &path, &[]).await.status(), status);
    }

    assert_ranges_and_validators(&nodes, "/v1/rounds/1/archive").await;
    let path = sign_path(&nodes, 0, "archive/full", &create_key(EXCHANGE));
    assert_ranges_and_validators(&nodes, &path).await;
    let signing_key = create_key(crate::rounds::CARRIERS.start + 2);
    let path = sign_path(
        &nodes,
        0,
        &format!("carriers/{key}/submissions"),
        &signing_key,
    );
    let own: Vec<ArchivedSubmission> =
        decode_versioned(&download_bytes(&nodes, &path).await).unwrap();
    assert!(own.len() == 1 && own[0].header.carrier == key);
    let bytes = download_bytes(&nodes, &format!("{path}&known_bids=1&require_closed=true")).await;
    assert!(
        decode_versioned::<Vec<ArchivedSubmission>>(&bytes)
            .unwrap()
            .is_empty()
    );
    let (archive, encoding) = (
        download_archive(&nodes, 0).await.unwrap(),
        borsh::to_vec(&own[0]).unwrap(),
    );
    assert!(
        archive
            .windows(encoding.len())
            .any(|window| window == encoding)
    );
}

#[tokio::test]
async fn open_set_of_bids_is_not_listed_as_closed() {
    let (nodes, client) = start_committee().await;
    open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    let key = create_key(crate::rounds::CARRIERS.start);
    let resource = format!("carriers/{}/submissions", key.public_key());
    let path = sign_path(&nodes, 0, &resource, &key);
    download_bytes(&nodes, &path).await;
    for (query, expected) in [("require_closed=true", 503), ("known_bids=x", 400)] {
        let response = send_get(&nodes, &format!("{path}&{query}"), &[]).await;
        assert_eq!(response.status(), expected, "{query}");
    }
}

#[tokio::test]
async fn documents_are_compressed_and_cacheable() {
    let (nodes, client) = start_committee().await;
    open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    assert_ranges_and_validators(&nodes, "/v1/rounds/1").await;

    let path = format!("/v1/rounds/1?committee={}", nodes.committee.id());
    let response = send_get(&nodes, &path, &[("accept-encoding", "br, gzip;q=0.5")]).await;
    assert_eq!(response.headers()["content-encoding"], "gzip");
    assert!(
        response.headers()["cache-control"]
            .as_bytes()
            .ends_with(b"immutable")
    );
    let (compressed, mut bytes) = (response.bytes().await.unwrap(), Vec::new());
    flate2::read::GzDecoder::new(&*compressed)
        .read_to_end(&mut bytes)
        .unwrap();

    for (header, expected) in [
        (("range", "bytes=99999999-"), 416),
        (("if-match", "\"other\""), 412),
    ] {
        let response = send_get(&nodes, &path, &[header]).await;
        assert_eq!(response.status(), expected);
        assert_eq!(response.headers()["cache-control"], "no-store");
    }

    let response = send_get(&nodes, "/v1/rounds/1", &[("accept-encoding", "gzip;q=0")]).await;
    assert_eq!(response.headers()["cache-control"], "public, no-cache");
    assert_eq!(response.bytes().await.unwrap(), bytes);
}

//! Acknowledged uploads and heartbeats.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use reqwest::StatusCode;
use serde_json::{Value, json};
use tally_protocol::api::ErrorCode;
use tally_protocol::{Item, ItemKind, LaneIndex, RoundId, Submission};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::committee::{create_http_client, create_key, wait_until};
use crate::http::{send_raw, start_first_node};
use crate::rounds::{CARRIERS, open_round_with_bids, start_committee};

#[tokio::test]
async fn heartbeats_arrive_while_an_unfinished_upload_is_not_acknowledged() {
    let nodes = start_first_node(|_| {});
    let header = "POST /v1/submissions?acknowledge=true HTTP/1.1\r\nhost: node\r\n\
                  connection: close\r\ncontent-length: 2\r\n\r\n0";
    let mut upload = send_raw(&nodes, header.as_bytes()).await;

    let request = create_http_client()
        .build()
        .unwrap()
        .get(nodes.get_api_url(0, "/v1/heartbeats"));
    let mut response = request.send().await.unwrap();
    assert_eq!(response.status(), StatusCode::OK);
    let mut heartbeats = Vec::new();
    while heartbeats.len() < 3 {
        heartbeats.extend(response.chunk().await.unwrap().unwrap());
    }
    assert!(heartbeats.starts_with(b"\n\n\n"));
    assert!(
        upload.try_read(&mut [0]).is_err(),
        "the node answered an unfinished upload"
    );

    // The error is the same whether or not an acknowledgement precedes it.
    upload.write_all(b"0").await.unwrap();
    let mut reply = String::new();
    upload.read_to_string(&mut reply).await.unwrap();
    assert!(
        reply.contains(&serde_json::to_string(&ErrorCode::Malformed).unwrap()),
        "{reply}"
    );
}

/// A client takes an acknowledgement as proof that its upload was in time.
#[tokio::test]
async fn declined_submission_is_never_acknowledged() {
    let nodes = start_first_node(|_| {});
    let items = [Item {
        lane: LaneIndex(0),
        bytes: vec![0; 100].into(),
    }];
    let key = create_key(CARRIERS.start);
    let submission = Submission::sign(&nodes.committee, &key, ItemKind::Bid, RoundId(1), &items);
    let body = submission.unwrap().bytes().clone();
    let http = (create_http_client().http2_prior_knowledge().build()).unwrap();
    let url = nodes.get_api_url(0, "/v1/submissions?acknowledge=true");
    let requests = (0..2_000).map(|_| http.post(&url).body(body.clone()).send());
    for response in join_all(requests).await {
        assert_eq!(response.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    }
}

/// The wait is longer than `client_timeout_ms`, which ends a response that sends nothing.
#[tokio::test]
async fn acknowledged_request_lasts_for_the_longest_wait() {
    let (nodes, client) = start_committee().await;
    open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    let path = "/v1/rounds/1/outcomes?acknowledge=true&wait_ms=30000";
    let query = json!({ "kind": "bid", "ids": ["00".repeat(32)] });
    let request = (create_http_client().build().unwrap()).post(nodes.get_api_url(0, path));
    let start_time = Instant::now();
    let response = request.body(query.to_string()).send().await.unwrap();
    let answers: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert!(start_time.elapsed() >= Duration::from_secs(29), "{answers}");
    assert_eq!(answers["items"][0]["status"], "unknown", "{answers}");
}

#[tokio::test]
async fn preceding_submissions_get_verdicts_before_their_request_ends() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, Duration::from_secs(3_600), 1_000).await;
    let submissions = [0, 1, 2].map(|byte| {
        let items = [Item {
            lane: LaneIndex(0),
            bytes: vec![byte; 100].into(),
        }];
        let key = create_key(CARRIERS.start);
        Submission::sign(&nodes.committee, &key, ItemKind::Bid, round.id(), &items).unwrap()
    });
    let http = create_http_client().build().unwrap();
    wait_until(async || {
        let response = http.get(nodes.get_api_url(0, "/v1/status")).send().await;
        response
            .unwrap()
            .text()
            .await
            .unwrap()
            .contains("\"is_admitting\":true")
    })
    .await;
    let body = submissions
        .each_ref()
        .map(|submission| &submission.bytes()[..])
        .concat();
    let (size, length) = (body.len() / 3, body.len());
    let header = format!(
        "POST /v1/submissions?wait_ms=30000&preceding_sizes={size},{size} HTTP/1.1\r\nhost: node\r\n\
         connection: close\r\ncontent-length: {length}\r\n\r\n"
    );
    let mut upload = send_raw(&nodes, &[header.as_bytes(), &body[..length - 1]].concat()).await;
    let is_refused = async |index: usize| {
        let query = json!({ "kind": "bid", "ids": submissions[index].header().item_ids });
        let request = http.post(nodes.get_api_url(0, "/v1/rounds/1/outcomes?wait_ms=0"));
        let response = request.body(query.to_string()).send().await.unwrap();
        response.text().await.unwrap().contains("\"malformed\"")
    };
    wait_until(async || is_refused(0).await && is_refused(1).await).await;
    assert!(!is_refused(2).await);

    upload.write_all(&body[length - 1..]).await.unwrap();
    let mut reply = String::new();
    upload.read_to_string(&mut reply).await.unwrap();
    let id = json!(submissions[2].header().item_ids[0]).to_string();
    assert!(
        reply.contains(&id) && reply.contains("\"malformed\""),
        "{reply}"
    );
}

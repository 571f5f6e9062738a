//! A single node at its limits of connections and memory.

use std::time::Duration;

use tally_protocol::Submission;
use tally_protocol::api::ErrorCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::committee::{TestCommittee, create_http_client, wait_until};
use crate::http::{
    create_post_header, get_error_code, read_until_closed, send_raw, start_first_node,
};

const BUDGET: usize = 8 << 20;
const BYTE_EVICTIONS: &str = "tally_api_evictions_total{limit=\"max_buffered_bytes\"}";

async fn get_metric(nodes: &TestCommittee, name: &str) -> usize {
    let http = create_http_client().build().unwrap();
    let response = http.get(nodes.get_admin_url(0, "/metrics")).send().await;
    let text = response.unwrap().text().await.unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    value.unwrap().trim().parse().unwrap()
}

async fn wait_for_buffered_bytes(nodes: &TestCommittee, condition: impl Fn(usize) -> bool) {
    wait_until(async || condition(get_metric(nodes, "tally_api_buffered_bytes").await)).await;
}

/// Asserts that the node reads the largest submission to its end.
async fn assert_reads_largest_body(nodes: &TestCommittee) {
    let http = create_http_client().build().unwrap();
    let request = http.post(nodes.get_api_url(0, "/v1/submissions"));
    let code = get_error_code(request.body(vec![0; Submission::MAX_SIZE])).await;
    assert_eq!(code, ErrorCode::Malformed);
}

#[tokio::test]
async fn upload_that_progresses_outlasts_the_timeout() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 2_000);
    let mut stream = send_raw(&nodes, &create_post_header(100)).await;
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(50)).await;
        stream.write_all(b"x").await.unwrap();
    }
    let mut response = [0; 12];
    stream.read_exact(&mut response).await.unwrap();
    assert_eq!(&response, b"HTTP/1.1 400");
}

#[tokio::test]
async fn unfinished_uploads_give_way_to_a_new_request() {
    let nodes = start_first_node(|api| api.max_buffered_bytes = BUDGET);
    let mut streams = Vec::new();
    for _ in 0..3 {
        let bytes = [create_post_header(2 << 20), vec![0; (2 << 20) - 1]].concat();
        streams.push(send_raw(&nodes, &bytes).await);
    }
    wait_for_buffered_bytes(&nodes, |count| count > 6 << 20).await;
    assert_reads_largest_body(&nodes).await;
    assert!(get_metric(&nodes, BYTE_EVICTIONS).await > 0);
    drop(streams);
    wait_for_buffered_bytes(&nodes, |count| count == 0).await;
}

#[tokio::test]
async fn unread_responses_count_against_the_budget() {
    let nodes = start_first_node(|api| api.max_buffered_bytes = BUDGET);
    let builder = create_http_client().http2_prior_knowledge();
    let http = builder.http2_initial_stream_window_size(1).build().unwrap();
    let mut responses = Vec::new();
    for _ in 0..600 {
        let request = http.get(nodes.get_api_url(0, "/v1/status"));
        responses.push(request.send().await.unwrap());
    }
    wait_for_buffered_bytes(&nodes, |count| count > BUDGET / 2).await;
    assert_reads_largest_body(&nodes).await;
    assert_eq!(get_metric(&nodes, BYTE_EVICTIONS).await, 1);
    wait_for_buffered_bytes(&nodes, |count| count == 0).await;
}

#[tokio::test]
async fn new_connection_replaces_the_idlest_at_the_limit() {
    let nodes = start_first_node(|api| {
        api.max_connections = 2;
        api.client_timeout_ms = 3_600_000;
    });
    let request = b"GET /v1/status HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\r\n";
    let (idlest, mut newer) = (send_raw(&nodes, b"").await, send_raw(&nodes, b"").await);
    wait_until(async || {
        read_until_closed(send_raw(&nodes, request).await)
            .await
            .contains("200 OK")
    })
    .await;
    assert_eq!(read_until_closed(idlest).await, "");
    newer.write_all(request).await.unwrap();
    assert!(read_until_closed(newer).await.contains("200 OK"));
}

/// A request reserves 8 KiB beyond its head and body, and so does a preceding submission.
#[tokio::test]
async fn preceding_submission_is_charged_as_a_request() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 3_600_000);
    let header = b"POST /v1/submissions?preceding_sizes=100 HTTP/1.1\r\nhost: node\r\n\
                   content-length: 200\r\n\r\n";
    let stream = send_raw(&nodes, header).await;
    wait_for_buffered_bytes(&nodes, |count| count >= 16 << 10).await;
    drop(stream);
    wait_for_buffered_bytes(&nodes, |count| count == 0).await;
}

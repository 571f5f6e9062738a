//! A single node at its limits of connections and memory.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use tally_protocol::api::ErrorCode;
use tally_protocol::{Answer, Digest, ItemId, Submission};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::committee::{TestCommittee, create_http_client, wait_until};
use crate::http::{
    create_post_header, get_error_code, read_until_closed, send_raw, start_first_node,
};

const BUDGET: usize = 8 << 20;
/// What [`send_waiting_query`] reserves: 8 KiB, its target, three headers, and one id with its answer and path.
const WAITING_QUERY_SIZE: usize = (8 << 10)
    + 35
    + (8 + 15 + 16 + 3 * 64)
    + 32
    + size_of::<(ItemId, Answer)>()
    + 16 * size_of::<Digest>();
const BYTE_EVICTIONS: &str = "tally_api_evictions_total{limit=\"max_buffered_bytes\"}";
const BYTE_REFUSALS: &str = "tally_api_refusals_total{limit=\"max_buffered_bytes\"}";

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

/// Only the budget may close a connection, however slow the machine is.
fn limit_memory(api: &mut tally_node::ApiConfig) {
    (api.max_buffered_bytes, api.client_timeout_ms) = (BUDGET, 3_600_000);
}

#[tokio::test]
async fn upload_that_progresses_outlasts_the_timeout() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 10_000);
    let mut stream = send_raw(&nodes, &create_post_header(100)).await;
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        stream.write_all(b"x").await.unwrap();
    }
    let mut response = [0; 12];
    stream.read_exact(&mut response).await.unwrap();
    assert_eq!(&response, b"HTTP/1.1 400");
}

#[tokio::test]
async fn unfinished_uploads_give_way_to_a_new_request() {
    let nodes = start_first_node(limit_memory);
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
    let nodes = start_first_node(limit_memory);
    let builder = create_http_client().http2_prior_knowledge();
    let http = builder.http2_initial_stream_window_size(1).build().unwrap();
    let requests = (0..600).map(|_| http.get(nodes.get_api_url(0, "/v1/status")).send());
    let _responses = try_join_all(requests).await.unwrap();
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

/// Sends `bytes` to `server` from 127.0.0.`host`. Every host but 1 has the limits per address.
async fn send_from_host(host: u8, server: SocketAddr, bytes: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    let mut stream = socket.connect(server).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    stream
}

/// Sends a query for one id that a node without peers cannot answer.
async fn send_waiting_query(nodes: &TestCommittee, host: u8) -> TcpStream {
    send_query(nodes, host, 1, 30_000).await
}

async fn send_query(nodes: &TestCommittee, host: u8, id_count: usize, wait_ms: u32) -> TcpStream {
    let ids = Vec::from_iter((0..id_count).map(|index| format!(r#""{index:064}""#)));
    let body = format!(r#"{{"kind":"bid","ids":[{}]}}"#, ids.join(","));
    let request = format!(
        "POST /v1/rounds/1/outcomes?wait_ms={wait_ms} HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    );
    send_from_host(host, nodes.configs[0].api_listen, request.as_bytes()).await
}

/// Returns whether the node has neither written to `stream` nor closed it.
fn is_pending(stream: TcpStream) -> bool {
    let result = stream.into_std().unwrap().peek(&mut [0]);
    result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[tokio::test]
async fn query_stops_waiting_when_its_client_disconnects() {
    let nodes = start_first_node(|_| {});
    let older = send_waiting_query(&nodes, 2).await;
    wait_for_buffered_bytes(&nodes, |count| count > 8 << 10).await;
    let newer = send_waiting_query(&nodes, 2).await;
    wait_for_buffered_bytes(&nodes, |count| count == 2 * WAITING_QUERY_SIZE).await;
    drop(newer);
    wait_for_buffered_bytes(&nodes, |count| count <= WAITING_QUERY_SIZE).await;
    assert!(is_pending(older));
}

/// Sends `upload` from 127.0.0.2 on one new connection after another, until the node refuses or
/// evicts one for `max_buffered_bytes`. Returns the connections.
async fn fill_budget(nodes: &TestCommittee, upload: &[u8]) -> Vec<TcpStream> {
    let count_rejections =
        async || get_metric(nodes, BYTE_REFUSALS).await + get_metric(nodes, BYTE_EVICTIONS).await;
    let (initial_count, mut streams) = (count_rejections().await, Vec::new());
    while count_rejections().await == initial_count {
        let byte_count = get_metric(nodes, "tally_api_buffered_bytes").await;
        streams.push(send_from_host(2, nodes.configs[0].api_listen, upload).await);
        wait_until(async || {
            get_metric(nodes, "tally_api_buffered_bytes").await != byte_count
                || count_rejections().await > initial_count
        })
        .await;
    }
    streams
}

/// If the closed queries stayed charged to no address, the uploads would reach the limit of all
/// bytes before that of open connections, at which the node evicts.
#[tokio::test]
async fn closed_queries_and_stalled_uploads_of_one_address_block_no_other() {
    let nodes = start_first_node(|api| {
        api.max_buffered_bytes = BUDGET;
        api.client_timeout_ms = 3_600_000;
    });
    // The replica keeps 8 KiB of ids for each of these 640 queries, which is over half of the budget.
    for _ in 0..40 {
        let mut queries = Vec::new();
        for _ in 0..16 {
            queries.push(send_query(&nodes, 2, Submission::MAX_ITEMS, 30_000).await);
        }
        // The response to a later query shows that the replica has taken the others.
        read_until_closed(send_query(&nodes, 2, 1, 0).await).await;
    }
    wait_until(async || get_metric(&nodes, "tally_api_connections ").await == 0).await;
    let mut uploads = Vec::new();
    for size in [512 << 10, 64 << 10, 2] {
        let upload = [create_post_header(size), vec![0; size - 1]].concat();
        uploads.extend(fill_budget(&nodes, &upload).await);
    }

    let status = b"GET /v1/status HTTP/1.1\r\nhost: node\r\n\r\n".to_vec();
    let submission = [create_post_header(1 << 20), vec![0; 1 << 20]].concat();
    for (request, expected) in [(status, "HTTP/1.1 200"), (submission, "HTTP/1.1 400")] {
        let mut stream = send_from_host(3, nodes.configs[0].api_listen, &request).await;
        let mut response = [0; 12];
        stream.read_exact(&mut response).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&response), expected);
    }
}

#[tokio::test]
async fn one_address_gets_only_half_of_the_waiting_requests() {
    let mut nodes = TestCommittee::new();
    nodes.configs[0].limits.max_waiting_requests = 2;
    nodes.start_node(0);
    let first = send_waiting_query(&nodes, 2).await;
    wait_for_buffered_bytes(&nodes, |count| count == WAITING_QUERY_SIZE).await;
    let response = read_until_closed(send_waiting_query(&nodes, 2).await).await;
    assert!(response.contains("unknown"), "{response}");
    assert!(is_pending(first));
}

#[tokio::test]
async fn large_request_head_is_charged_until_its_connection_closes() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 3_600_000);
    let head = format!(
        "GET /v1/status HTTP/1.1\r\nhost: node\r\na: {}",
        "a".repeat(60_000)
    );
    let mut stream = send_from_host(2, nodes.configs[0].api_listen, head.as_bytes()).await;
    wait_for_buffered_bytes(&nodes, |count| count >= head.len()).await;
    stream.write_all(b"\r\n\r\n").await.unwrap();
    while stream.read_u8().await.unwrap() != b'}' {}
    assert!(get_metric(&nodes, "tally_api_buffered_bytes").await >= head.len());
    drop(stream);
    wait_for_buffered_bytes(&nodes, |count| count == 0).await;
}

#[tokio::test]
async fn large_proposal_is_not_decoded_before_its_signature_is_checked() {
    let nodes = start_first_node(|_| {});
    let http = create_http_client().build().unwrap();
    let request = http.post(nodes.get_api_url(0, "/v1/proposals"));
    let code = get_error_code(request.body(vec![1; 1 << 20])).await;
    assert_eq!(code, ErrorCode::BadSignature);
}

#[tokio::test]
async fn pings_do_not_keep_a_stalled_body_open() {
    let encode_frame = |kind: u8, flags: u8, stream_id: u8, payload: &[u8]| {
        [
            &[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream_id],
            payload,
        ]
        .concat()
    };
    // POST, http, and a literal path (RFC 7541, appendix A).
    let head = encode_frame(1, 4, 1, b"\x83\x86\x04\x0f/v1/submissions");
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let nodes = start_first_node(|api| api.client_timeout_ms = 10_000);
    let stream = send_raw(
        &nodes,
        &[preface, encode_frame(4, 0, 0, b""), head].concat(),
    )
    .await;
    let mut received = Vec::new();
    wait_until(async || {
        let _ = stream.try_write(&encode_frame(6, 0, 0, &[0; 8]));
        while stream
            .try_read_buf(&mut received)
            .is_ok_and(|count| count > 0)
        {}
        String::from_utf8_lossy(&received).contains("the request body stalled")
    })
    .await;
}

#[tokio::test]
async fn idle_connections_to_the_peer_port_evict_only_their_own_address() {
    let nodes = start_first_node(|_| {});
    let server = nodes.configs[0].peer_listen;
    let (peer, mut flood) = (send_from_host(2, server, b"").await, Vec::new());
    for _ in 0..1025 {
        flood.push(send_from_host(3, server, b"").await);
    }
    assert_eq!(read_until_closed(flood.remove(0)).await, "");
    assert!(is_pending(peer));
}

#[tokio::test]
async fn idle_connection_holds_no_budget_after_an_upload() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 3_600_000);
    let request = [create_post_header(200_000), vec![0; 200_000]].concat();
    let mut stream = send_from_host(2, nodes.configs[0].api_listen, &request).await;
    while stream.read_u8().await.unwrap() != b'}' {}
    wait_for_buffered_bytes(&nodes, |count| count == 0).await;
    assert!(is_pending(stream));
}

#[tokio::test]
async fn allocator_is_told_when_clients_hold_half_of_the_budget() {
    static HAS_PRESSURE: AtomicBool = AtomicBool::new(false);
    let nodes = start_first_node(|api| {
        api.max_buffered_bytes = BUDGET;
        api.client_timeout_ms = 3_600_000;
    });
    (nodes.get_node(0)).set_memory_handler(|state| {
        HAS_PRESSURE.store(
            state == tally_node::MemoryState::UnderPressure,
            Ordering::Relaxed,
        )
    });
    let bytes = [create_post_header(3 << 20), vec![0; (3 << 20) - 1]].concat();
    let _first = send_raw(&nodes, &bytes).await;
    wait_for_buffered_bytes(&nodes, |count| count > 3 << 20).await;
    assert!(!HAS_PRESSURE.load(Ordering::Relaxed));
    let _second = send_raw(&nodes, &bytes).await;
    wait_until(async || HAS_PRESSURE.load(Ordering::Relaxed)).await;
}

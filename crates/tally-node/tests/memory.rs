//! Compares a node's heap with the bytes that its API has charged. The allocator counts the whole
//! process, so this file has one test.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/committee.rs"]
mod committee;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use tally_protocol::{
    Answer, Digest, Item, ItemId, ItemKind, LaneIndex, RoundId, SigningKey, Submission,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::committee::{TestCommittee, create_http_client, wait_until};

static HEAP_SIZE: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments on to the system's allocator.
#[allow(unsafe_code, reason = "no safe interface counts allocations")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_SIZE.fetch_add(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_SIZE.fetch_sub(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const STREAM_COUNT: usize = 200;
const FULL_BLOCK_PATH_LENGTH: usize = 14;
const MAX_FRAME_SIZE: usize = 16 << 10;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const UNKNOWN: u8 = 0xee;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn encode_frame(kind: u8, flags: u8, stream_id: usize, payload: &[u8]) -> Vec<u8> {
    let [length, stream_id] = [payload.len(), stream_id].map(|value| (value as u32).to_be_bytes());
    [&length[1..], &[kind, flags], &stream_id, payload].concat()
}

fn encode_head(
    stream_id: usize,
    flags: u8,
    (method, path): (&str, &str),
    fields: &[(&str, &str)],
) -> Vec<u8> {
    let pseudo_fields = [
        (":method", method),
        (":scheme", "http"),
        (":authority", "node"),
        (":path", path),
    ];
    let encode_text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let block = (pseudo_fields.iter().chain(fields))
        .flat_map(|(name, value)| [vec![0], encode_text(name), encode_text(value)].concat());
    encode_frame(
        HEADERS,
        flags | END_HEADERS,
        stream_id,
        &Vec::from_iter(block),
    )
}

/// An HTTP/2 request that does not end while the test measures.
struct PendingRequest {
    path: &'static str,
    body: String,
    /// The bytes of the body that are announced and never sent.
    missing_size: usize,
    id_count: usize,
}

impl PendingRequest {
    /// A frame that the server ignores follows, so that no two heads share a read buffer.
    fn encode(&self, stream_id: usize) -> Vec<u8> {
        let length = (self.body.len() + self.missing_size).to_string();
        let fields = [("origin", "null"), ("content-length", &length)];
        let mut frames = encode_head(stream_id, 0, ("POST", self.path), &fields);
        for chunk in self.body.as_bytes().chunks(MAX_FRAME_SIZE) {
            frames.extend(encode_frame(DATA, 0, stream_id, chunk));
        }
        if self.missing_size == 0 {
            frames.extend(encode_frame(DATA, END_STREAM, stream_id, &[]));
        }
        frames.extend(encode_frame(UNKNOWN, 0, 0, &[0; MAX_FRAME_SIZE]));
        frames
    }
}

/// Sends `frames`, and returns what has arrived once the node has read them.
async fn send_frames(stream: &mut TcpStream, frames: Vec<u8>) -> Vec<u8> {
    const PAYLOAD: &[u8] = b"sentinel";
    let bytes = [frames, encode_frame(PING, 0, 0, PAYLOAD)].concat();
    stream.write_all(&bytes).await.unwrap();
    let mut received = Vec::new();
    while !received.windows(PAYLOAD.len()).any(|part| part == PAYLOAD) {
        assert!(stream.read_buf(&mut received).await.unwrap() > 0);
    }
    received
}

async fn get_charged_size(nodes: &TestCommittee) -> usize {
    let http = create_http_client().build().unwrap();
    let response = http.get(nodes.get_admin_url(0, "/metrics")).send().await;
    let text = response.unwrap().text().await.unwrap();
    let mut lines = text.lines();
    let value = lines.find_map(|line| line.strip_prefix("tally_api_buffered_bytes"));
    value.unwrap().trim().parse().unwrap()
}

/// Opens an HTTP/2 connection, once nothing is charged to the earlier ones.
async fn open_connection(nodes: &TestCommittee) -> TcpStream {
    wait_until(async || get_charged_size(nodes).await == 0).await;
    let address = nodes.configs[0].api_listen;
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let settings = encode_frame(SETTINGS, 0, 0, &[]);
    let window = encode_frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 20).to_be_bytes());
    send_frames(&mut stream, [preface, settings, window].concat()).await;
    stream
}

/// Checks what a connection keeps after a burst of frames or of streams, and for many header fields.
async fn check_bursts(nodes: &TestCommittee) {
    let list_stream_ids = |count| (0..count).map(|index| 2 * index + 1);
    let small_frames = [
        encode_head(1, 0, ("POST", "/v1/submissions"), &[]),
        encode_frame(DATA, 0, 1, b"x").repeat(30_000),
        encode_frame(DATA, END_STREAM, 1, &[]),
    ];
    let finished_requests =
        list_stream_ids(1_000).flat_map(|id| encode_head(id, END_STREAM, ("GET", "/v1/x"), &[]));
    let names = Vec::from_iter((0..400).map(|index| format!("{index:03}")));
    let fields = Vec::from_iter(names.iter().map(|name| (name.as_str(), "")));
    let path = "/v1/status?wait_ms=30000&since=1.awaiting_manifest.0.0";
    let large_heads = list_stream_ids(STREAM_COUNT)
        .flat_map(|id| encode_head(id, END_STREAM, ("GET", path), &fields));
    for (name, frames, error_count) in [
        ("small frames", small_frames.concat(), 1),
        ("finished requests", finished_requests.collect(), 1_000),
        ("many header fields", large_heads.collect(), 0),
    ] {
        let mut stream = open_connection(nodes).await;
        let initial_size = HEAP_SIZE.load(Ordering::Relaxed);
        let mut received = send_frames(&mut stream, frames.clone()).await;
        while String::from_utf8_lossy(&received)
            .matches("\"code\"")
            .count()
            < error_count
        {
            assert!(stream.read_buf(&mut received).await.unwrap() > 0);
        }
        drop(received);
        // A stream is charged as a request only once its handler has started.
        send_frames(&mut stream, Vec::new()).await;
        let charged_size = get_charged_size(nodes).await;
        let used_size = (HEAP_SIZE.load(Ordering::Relaxed)).saturating_sub(initial_size);
        assert!(
            used_size <= charged_size * 3 / 2 + (128 << 10),
            "{name}: {used_size} used, {charged_size} charged"
        );
    }
}

/// Checks that a submission which precedes another in its request pays for its answers.
async fn check_preceding_submission(nodes: &TestCommittee) {
    let create_item = |lane| Item {
        lane: LaneIndex(lane),
        bytes: Default::default(),
    };
    let items = Vec::from_iter((0..256).map(create_item));
    let key = SigningKey::from_seed(&[1; 32]);
    let submission = Submission::sign(&nodes.committee, &key, ItemKind::Bid, RoundId(1), &items);
    let bytes = submission.unwrap().bytes().clone();
    let path = format!("/v1/submissions?preceding_sizes={}", bytes.len());
    let head = encode_head(1, 0, ("POST", &path), &[]);
    let frames = [head, encode_frame(DATA, 0, 1, &bytes)].concat();
    // The node has no round, and a request ends if that error is known before its next read.
    wait_until(async || {
        let mut stream = open_connection(nodes).await;
        send_frames(&mut stream, frames.clone()).await;
        get_charged_size(nodes).await > items.len() * size_of::<(ItemId, Answer)>()
    })
    .await;
}

#[tokio::test]
async fn pending_requests_take_no_more_memory_than_they_are_charged() {
    let create_query = |path, id_count, padding_size| {
        let query = serde_json::json!({ "kind": "bid", "ids": vec!["00".repeat(32); id_count] });
        PendingRequest {
            path,
            body: format!("{query}{}", " ".repeat(padding_size)),
            missing_size: 0,
            id_count,
        }
    };
    let create_upload = |path| PendingRequest {
        path,
        body: "x".into(),
        missing_size: 1,
        id_count: 0,
    };
    let requests = [
        create_query("/v1/rounds/1/outcomes?wait_ms=30000", 256, 0),
        create_query("/v1/rounds/1/outcomes?wait_ms=30000", 129, 0),
        create_query("/v1/rounds/1/outcomes?wait_ms=30000", 1, 60_000),
        create_query("/v1/rounds/1/outcomes?wait_ms=30000&acknowledge=true", 1, 0),
        create_upload("/v1/submissions"),
        create_upload("/v1/submissions?acknowledge=true"),
        create_upload("/v1/submissions?preceding_sizes=2"),
        create_upload("/v1/proposals"),
        PendingRequest {
            missing_size: 128 << 10,
            ..create_upload("/v1/submissions")
        },
    ];
    let mut nodes = TestCommittee::new();
    nodes.configs[0].api.client_timeout_ms = 3_600_000;
    nodes.start_node(0);
    for request in requests {
        let mut stream = open_connection(&nodes).await;
        let initial_size = HEAP_SIZE.load(Ordering::Relaxed);
        for index in 0..STREAM_COUNT {
            send_frames(&mut stream, request.encode(2 * index + 1)).await;
        }
        // The replica answers in order, so it then has all queries, and has released their bodies.
        let http = create_http_client().build().unwrap();
        let url = nodes.get_api_url(0, "/v1/rounds/1/outcomes?wait_ms=0");
        let query = http.post(url).body(create_query("", 1, 0).body);
        assert_eq!(query.send().await.unwrap().status(), 200);
        drop(http);
        let charged_size = get_charged_size(&nodes).await;
        let used_size = (HEAP_SIZE.load(Ordering::Relaxed)).saturating_sub(initial_size);
        // The margin is for the connection, and for the tables of the node that grow by doubling.
        let (path, body_size) = (request.path, request.body.len());
        assert!(
            used_size <= charged_size * 3 / 2,
            "{path} with {body_size} bytes: {used_size} used, {charged_size} charged"
        );
        // An announced length costs nothing, and a query pays for the answers that it awaits.
        let path_size = FULL_BLOCK_PATH_LENGTH * size_of::<Digest>();
        let answers_size = request.id_count * (size_of::<(ItemId, Answer)>() + path_size);
        let sizes = answers_size..(24 << 10) + 2 * answers_size;
        assert!(sizes.contains(&(charged_size / STREAM_COUNT)), "{path}");
    }
    check_bursts(&nodes).await;
    check_preceding_submission(&nodes).await;
}

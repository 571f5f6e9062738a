//! Compares a node's heap with the bytes that its API has charged. The allocator counts the whole
//! process, so this file has one test.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/committee.rs"]
mod committee;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use tally_protocol::{Answer, ItemId};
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
const MAX_FRAME_SIZE: usize = 16 << 10;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const UNKNOWN: u8 = 0xee;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn encode_frame(kind: u8, flags: u8, stream_id: usize, payload: &[u8]) -> Vec<u8> {
    let [length, stream_id] = [payload.len(), stream_id].map(|value| (value as u32).to_be_bytes());
    [&length[1..], &[kind, flags], &stream_id, payload].concat()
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
        let fields = [
            (":method", "POST"),
            (":scheme", "http"),
            (":authority", "node"),
            (":path", self.path),
            ("origin", "null"),
            ("content-length", &length),
        ];
        let encode_text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let block = fields.map(|(name, value)| [vec![0], encode_text(name), encode_text(value)]);
        let mut frames = encode_frame(HEADERS, END_HEADERS, stream_id, &block.concat().concat());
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

/// Sends `frames`, and returns once the node has read them.
async fn send_frames(stream: &mut TcpStream, frames: Vec<u8>) {
    const PAYLOAD: &[u8] = b"sentinel";
    let bytes = [frames, encode_frame(PING, 0, 0, PAYLOAD)].concat();
    stream.write_all(&bytes).await.unwrap();
    let mut received = Vec::new();
    while !received.windows(PAYLOAD.len()).any(|part| part == PAYLOAD) {
        assert!(stream.read_buf(&mut received).await.unwrap() > 0);
    }
}

async fn get_charged_size(nodes: &TestCommittee) -> usize {
    let http = create_http_client().build().unwrap();
    let response = http.get(nodes.get_admin_url(0, "/metrics")).send().await;
    let text = response.unwrap().text().await.unwrap();
    let mut lines = text.lines();
    let value = lines.find_map(|line| line.strip_prefix("tally_api_buffered_bytes"));
    value.unwrap().trim().parse().unwrap()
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
        wait_until(async || get_charged_size(&nodes).await == 0).await;
        let address = nodes.configs[0].api_listen;
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        let settings = encode_frame(SETTINGS, 0, 0, &[]);
        send_frames(&mut stream, [preface, settings].concat()).await;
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
        let answers_size = request.id_count * size_of::<(ItemId, Answer)>();
        let sizes = answers_size..(24 << 10) + 2 * answers_size;
        assert!(sizes.contains(&(charged_size / STREAM_COUNT)), "{path}");
    }
}

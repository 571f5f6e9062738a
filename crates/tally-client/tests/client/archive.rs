//! The download of an archive from four mock nodes, of which some are slow.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::io::{BufReader, Read};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures_util::{FutureExt, StreamExt, stream};
use tally_client::{ArchiveReader, ArchiveRequest, Client};
use tally_protocol::NodeSet;
use tally_protocol::encoding::encode_versioned;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::fixture::*;

const CHUNK_SIZE: usize = 2_000;

/// `serve` gets whether its node was the first to be asked, and the first byte of the requested range.
async fn start_nodes(serve: impl Fn(bool, usize) -> Response + Send + Sync + 'static) -> Client {
    start_nodes_with_terms(false, serve).await
}

/// With `has_terms`, the nodes also serve what the archive's usual size of about 1 MB follows from.
async fn start_nodes_with_terms(
    has_terms: bool,
    serve: impl Fn(bool, usize) -> Response + Send + Sync + 'static,
) -> Client {
    let (shared, mut listeners) = (Arc::new((serve, OnceLock::new())), Vec::new());
    for _ in 0..4 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let get_url = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
    let committee = create_committee(3, listeners.iter().map(get_url).collect::<Vec<_>>());
    let round = create_round(&committee, ROUND);
    let terms = encode_versioned(&round.certified().get_terms());
    let overview = encode_versioned(&create_result(&round, [[1, 2, 3]; 3]).get_overview());
    for (index, listener) in listeners.into_iter().enumerate() {
        let shared = shared.clone();
        let handle_request = move |headers: HeaderMap| async move {
            let start = headers.get(header::RANGE).map_or(0, |range| {
                let range = range.to_str().unwrap();
                range["bytes=".len()..range.len() - 1].parse().unwrap()
            });
            (shared.0)(*shared.1.get_or_init(|| index) == index, start)
        };
        let mut router = Router::new().route("/v1/rounds/1/archive", get(handle_request));
        if has_terms {
            router = (router.route("/v1/rounds/1/terms", get(terms.clone())))
                .route("/v1/rounds/1/result/overview", get(overview.clone()));
        }
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    Client::new(committee).unwrap()
}

/// Sends `size` times `byte` from `start` on, with a chunk every `interval_ms`.
fn send_bytes(byte: u8, start: usize, size: usize, interval_ms: u64) -> Response {
    let send_chunk = move |offset| async move {
        tokio::time::sleep(Duration::from_millis(interval_ms)).await;
        Ok::<_, String>(Bytes::from(vec![byte; CHUNK_SIZE.min(size - offset)]))
    };
    let status = match start {
        0 => StatusCode::OK,
        _ => StatusCode::PARTIAL_CONTENT,
    };
    let range = format!("bytes {start}-{}/{size}", size - 1);
    let headers = [
        (header::ETAG, "\"a\"".to_owned()),
        (header::CONTENT_RANGE, range),
    ];
    let chunks = stream::iter((start..size).step_by(CHUNK_SIZE)).then(send_chunk);
    (status, headers, Body::from_stream(chunks)).into_response()
}

/// Streams copies to a reader that rejects any byte but 1. `counter` counts the rejected copies.
async fn read_true_archive(client: &Client, size: usize, counter: Arc<AtomicUsize>) {
    let read_copy = move |reader: ArchiveReader| {
        let mut size = 0;
        for byte in BufReader::new(reader).bytes() {
            if byte.ok()? != 1 {
                counter.fetch_add(1, Ordering::Relaxed);
                return None;
            }
            size += 1;
        }
        Some(size)
    };
    let request = ArchiveRequest {
        round: ROUND,
        reader_key: None,
        excluded: NodeSet::default(),
    };
    let result = client.stream_archive(request, read_copy, |_| {}).await;
    assert_eq!(result.unwrap().1, size);
}

/// The larger archive does not fit into a trial, so it is resumed.
#[tokio::test]
async fn slow_false_archive_is_overtaken() {
    let download = async |size| {
        let client = start_nodes(move |is_first, start| match is_first {
            true => send_bytes(0, start, 900 * CHUNK_SIZE, 100),
            false => send_bytes(1, start, size, 1),
        })
        .await;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("archive");
        let result = client.download_archive(ROUND, None, &path, NodeSet::default(), |_| {});
        result.await.unwrap();
        assert!(std::fs::read(path).unwrap() == vec![1; size], "{size}");
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
    };
    tokio::join!(download(100), download(2_500 * CHUNK_SIZE));
}

#[tokio::test]
async fn false_archive_of_a_tried_node_does_not_restart_the_download() {
    const SIZE: usize = 900 * CHUNK_SIZE;
    let starts = Arc::new(Mutex::new(Vec::new()));
    let rejection_count = Arc::new(AtomicUsize::new(0));
    let (served_starts, counter) = (starts.clone(), rejection_count.clone());
    let client = start_nodes(move |is_first, start| {
        if !is_first {
            return "false".into_response();
        }
        served_starts.lock().unwrap().push(start);
        let (head, body) = send_bytes(1, start, SIZE, 0).into_parts();
        let counter = counter.clone();
        let delay_until_rejection = move |chunk| {
            let delay_ms = 100 * u64::from(counter.load(Ordering::Relaxed) == 0);
            tokio::time::sleep(Duration::from_millis(delay_ms)).map(|()| chunk)
        };
        let chunks = body.into_data_stream().then(delay_until_rejection);
        Response::from_parts(head, Body::from_stream(chunks))
    })
    .await;
    read_true_archive(&client, SIZE, rejection_count.clone()).await;
    let starts = starts.lock().unwrap();
    assert!(
        rejection_count.load(Ordering::Relaxed) > 0 && !starts[1..].contains(&0),
        "{starts:?}"
    );
}

#[tokio::test]
async fn faster_false_archive_of_a_tried_node_does_not_stop_the_download() {
    const SIZE: usize = 100 * CHUNK_SIZE;
    let starts = Arc::new(Mutex::new(Vec::new()));
    let served_starts = starts.clone();
    let client = start_nodes(move |is_first, start| {
        if !is_first {
            return send_bytes(0, start, 150 * SIZE, 5);
        }
        served_starts.lock().unwrap().push(start);
        send_bytes(1, start, SIZE, 100)
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    let result = client.download_archive(ROUND, None, &path, NodeSet::default(), |_| {});
    result.await.unwrap();
    let starts = starts.lock().unwrap();
    assert!(
        std::fs::read(path).unwrap() == vec![1; SIZE] && !starts[1..].contains(&0),
        "{starts:?}"
    );
}

/// The true archive does not fit into the trials of the first minute.
#[tokio::test]
async fn tried_node_continues_beside_a_source_that_was_fast_only_at_first() {
    const SIZE: usize = 80 * CHUNK_SIZE;
    let starts = Arc::new(Mutex::new(Vec::new()));
    let served_starts = starts.clone();
    let client = start_nodes(move |is_first, start| {
        if is_first {
            let burst = Body::from(vec![0; 20 * SIZE]);
            let rest = send_bytes(0, 0, 20 * SIZE, 3_000).into_body();
            let chunks = burst.into_data_stream().chain(rest.into_data_stream());
            return Body::from_stream(chunks).into_response();
        }
        served_starts.lock().unwrap().push(start);
        send_bytes(1, start, SIZE, 100)
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    let result = client.download_archive(ROUND, None, &path, NodeSet::default(), |_| {});
    result.await.unwrap();
    assert!(std::fs::read(path).unwrap() == vec![1; SIZE]);
    let starts = starts.lock().unwrap();
    assert!(starts.iter().any(|start| *start > 0), "{starts:?}");
}

/// The false copy never ends, and no true one arrives before the client has closed it.
#[tokio::test]
async fn false_source_is_left_at_its_first_false_byte() {
    const SIZE: usize = 40 * CHUNK_SIZE;
    let (sender, receiver) = watch::channel(());
    let sender = Mutex::new(Some(sender));
    let client = start_nodes(move |is_first, start| {
        let (guard, mut receiver) = (
            sender.lock().unwrap().take_if(|_| is_first),
            receiver.clone(),
        );
        let chunks = match is_first {
            true => send_bytes(0, start, usize::MAX, 10),
            false => send_bytes(1, start, SIZE, 0),
        };
        let wait_for_close = async move { is_first || receiver.changed().await.is_err() };
        let chunks = stream::once(wait_for_close)
            .filter_map(async |_| None)
            .chain(chunks.into_body().into_data_stream())
            .inspect(move |_| _ = guard.is_some());
        Body::from_stream(chunks).into_response()
    })
    .await;
    let rejection_count = Arc::new(AtomicUsize::new(0));
    read_true_archive(&client, SIZE, Arc::clone(&rejection_count)).await;
    assert_eq!(rejection_count.load(Ordering::Relaxed), 1);
}

/// The source's bytes are never false, and no other node is faster. Those end their copy only once two
/// of them are asked at the same time, which trials alone never do.
#[tokio::test]
async fn second_copy_starts_once_the_source_exceeds_the_usual_size() {
    let other_nodes = Arc::new(());
    let has_second_copy = Arc::new(AtomicBool::new(false));
    let client = start_nodes_with_terms(true, move |is_first, start| {
        let endless = send_bytes(1, start, usize::MAX, 100).into_body();
        if is_first {
            let burst = stream::once(async { Ok(vec![1; 4 << 20].into()) });
            return Body::from_stream(burst.chain(endless.into_data_stream())).into_response();
        }
        let (guard, has_second_copy) = (other_nodes.clone(), has_second_copy.clone());
        let chunks = (endless.into_data_stream().enumerate()).take_while(move |(index, _)| {
            // The response to a request that was only a hedge is closed by then.
            let is_second = *index > 10 && Arc::strong_count(&guard) > 2;
            std::future::ready(!has_second_copy.fetch_or(is_second, Ordering::Relaxed))
        });
        Body::from_stream(chunks.map(|(_, chunk)| chunk)).into_response()
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let (path, mut max_size) = (directory.path().join("archive"), 0);
    let report_size = |size: u64| max_size = size.max(max_size);
    let result = client.download_archive(ROUND, None, &path, NodeSet::default(), report_size);
    let result = tokio::time::timeout(Duration::from_secs(300), result).await;
    result.unwrap().unwrap();
    assert!(std::fs::metadata(path).unwrap().len() < max_size);
}

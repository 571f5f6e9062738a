//! The download of an archive from four mock nodes, of which some are slow.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tally_client::Client;
use tally_protocol::NodeSet;
use tokio::net::TcpListener;

use crate::fixture::*;

const CHUNK_SIZE: usize = 2_000;

/// `serve` gets whether its node was the first to be asked, and the first byte of the requested range.
async fn start_nodes(serve: impl Fn(bool, usize) -> Response + Send + Sync + 'static) -> Client {
    let (shared, mut urls) = (Arc::new((serve, OnceLock::new())), Vec::new());
    for index in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let shared = shared.clone();
        let handle_request = move |headers: HeaderMap| async move {
            let start = headers.get(header::RANGE).map_or(0, |range| {
                let range = range.to_str().unwrap();
                range["bytes=".len()..range.len() - 1].parse().unwrap()
            });
            (shared.0)(*shared.1.get_or_init(|| index) == index, start)
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(handle_request)).into_future());
    }
    Client::new(create_committee(3, urls)).unwrap()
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
    let served_starts = starts.clone();
    let client = start_nodes(move |is_first, start| {
        if !is_first {
            return "false".into_response();
        }
        served_starts.lock().unwrap().push(start);
        send_bytes(1, start, SIZE, if start == 0 { 100 } else { 0 })
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    let mut download = client.create_archive_download(ROUND, None, &path);
    let mut excluded = NodeSet::default();
    while std::fs::read(&path).unwrap_or_default() != vec![1; SIZE] {
        excluded.insert(download.read_copy(excluded, |_| {}).await.unwrap());
    }
    let starts = starts.lock().unwrap();
    assert!(
        excluded.len() > 1 && !starts[1..].contains(&0),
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
            let burst = send_bytes(0, 0, 20 * SIZE, 0).into_body();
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

/// The true archive takes 4 s, which no trial of the first half minute lasts.
#[tokio::test]
#[should_panic(expected = "known issue: a fast false source delays the archive")]
async fn known_issue_fast_false_source_is_left_within_four_times_the_download() {
    let client = start_nodes(|is_first, start| match is_first {
        true => send_bytes(0, start, 15_000 * CHUNK_SIZE, 10),
        false => send_bytes(1, start, 40 * CHUNK_SIZE, 100),
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    let download = client.download_archive(ROUND, None, &path, NodeSet::default(), |_| {});
    let result = tokio::time::timeout(Duration::from_secs(16), download).await;
    assert!(
        result.is_ok(),
        "known issue: a fast false source delays the archive"
    );
}

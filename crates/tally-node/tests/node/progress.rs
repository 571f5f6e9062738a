//! Acknowledged uploads and heartbeats.

use reqwest::StatusCode;
use tally_protocol::api::ErrorCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::committee::create_http_client;
use crate::http::{send_raw, start_first_node};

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

//! The HTTP servers of a single node, with valid, invalid and slow requests.

use reqwest::{Method, RequestBuilder, Version};
use tally_node::admin::Command;
use tally_protocol::api::{ApiError, ErrorCode, NodeStatus};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Digest, Motion, NodeId, Proposal, RoundId, Signed, SignedProposal, Submission,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::committee::{TIMEOUT, TestCommittee, create_http_client, create_key};

pub fn start_first_node(configure: impl FnOnce(&mut tally_node::ApiConfig)) -> TestCommittee {
    let mut nodes = TestCommittee::new();
    configure(&mut nodes.configs[0].api);
    nodes.start_node(0);
    nodes
}

pub async fn get_error_code(request: RequestBuilder) -> ErrorCode {
    let response = request.send().await.unwrap();
    let status = response.status();
    let error: ApiError = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert_eq!(
        (status.as_u16(), error.retryable),
        (error.code.http_status(), error.code.is_retryable())
    );
    error.code
}

pub async fn send_raw(nodes: &TestCommittee, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(nodes.configs[0].api_listen)
        .await
        .unwrap();
    stream.write_all(bytes).await.unwrap();
    stream
}

/// Returns what the node sends before it closes or resets the connection.
pub async fn read_until_closed(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    let _ = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut bytes))
        .await
        .expect("still open");
    String::from_utf8_lossy(&bytes).into_owned()
}

pub fn create_post_header(length: usize) -> Vec<u8> {
    format!("POST /v1/submissions HTTP/1.1\r\nhost: node\r\ncontent-length: {length}\r\n\r\n")
        .into()
}

#[tokio::test]
async fn status_is_served_over_both_http_versions_with_and_without_tls() {
    let mut nodes = start_first_node(|_| {});
    nodes.start_node(3);
    let pem = nodes.committee.file().members[3]
        .api_certificate
        .clone()
        .unwrap();
    for index in [0, 3] {
        let create_client =
            || create_http_client().tls_certs_only(reqwest::Certificate::from_pem(pem.as_bytes()));
        for (client, version) in [
            (create_client().http1_only(), Version::HTTP_11),
            (create_client().http2_prior_knowledge(), Version::HTTP_2),
        ] {
            let response = client
                .build()
                .unwrap()
                .get(nodes.get_api_url(index, "/v1/status"))
                .send()
                .await
                .unwrap();
            assert_eq!(response.version(), version);
            let status: NodeStatus =
                serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
            assert_eq!(
                (status.node, status.is_recovering),
                (NodeId(index as u8 + 1), true)
            );
            assert_eq!(status.is_direct_connection, version == Version::HTTP_2);
        }
    }
}

#[tokio::test]
async fn status_reports_no_direct_connection_behind_a_proxy() {
    for (is_behind_proxy, header_name) in [(true, "x-other"), (false, "x-forwarded-for")] {
        let nodes = start_first_node(|config| config.is_behind_proxy = is_behind_proxy);
        let http = create_http_client().http2_prior_knowledge().build();
        let request = http.unwrap().get(nodes.get_api_url(0, "/v1/status"));
        let response = request.header(header_name, "192.0.2.1").send().await;
        let status: NodeStatus =
            serde_json::from_slice(&response.unwrap().bytes().await.unwrap()).unwrap();
        assert!(!status.is_direct_connection, "{header_name}");
    }
}

#[tokio::test]
async fn page_opened_from_a_file_may_call_the_api() {
    let (nodes, http) = (
        start_first_node(|_| {}),
        create_http_client().build().unwrap(),
    );
    let preflight = http
        .request(Method::OPTIONS, nodes.get_api_url(0, "/v1/submissions"))
        .header("access-control-request-method", "POST")
        .header("access-control-request-headers", "content-type");
    let response = preflight.header("origin", "null").send().await.unwrap();
    assert_eq!(response.status(), 200);
    for name in ["origin", "methods", "headers"] {
        assert_eq!(
            response.headers()[format!("access-control-allow-{name}")],
            "*"
        );
    }
    let response = http
        .get(nodes.get_api_url(0, "/missing"))
        .header("origin", "null")
        .send()
        .await
        .unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
}

#[tokio::test]
async fn invalid_requests_get_their_error_codes() {
    let (nodes, http) = (
        start_first_node(|_| {}),
        create_http_client().build().unwrap(),
    );
    let get = |path| http.get(nodes.get_api_url(0, path));
    let post = |path, body: Vec<u8>| http.post(nodes.get_api_url(0, path)).body(body);
    let create_query = |count| {
        serde_json::json!({ "kind": "bid", "ids": vec!["00".repeat(32); count] })
            .to_string()
            .into()
    };
    let proposal = Proposal {
        round: RoundId(1),
        motion: Motion::Cancel {
            reason: String::new(),
        },
    };
    let forged = encode_versioned(&SignedProposal::new(
        &nodes.committee,
        &create_key(1),
        proposal,
    ));
    for (request, expected) in [
        (get("/v2/status"), ErrorCode::NotFound),
        (get("/v1/submissions"), ErrorCode::NotFound),
        (get("/metrics"), ErrorCode::NotFound),
        (get("/v1/rounds/-1"), ErrorCode::Malformed),
        (get("/v1/rounds/%ff/result"), ErrorCode::Malformed),
        (get("/v1/rounds/1/carriers/00"), ErrorCode::Malformed),
        (get("/v1/rounds/1/result/lanes/0"), ErrorCode::NotAvailable),
        (get("/v1/rounds/0/archive"), ErrorCode::NotAvailable),
        (get("/v1/rounds/1/archive"), ErrorCode::NotAvailable),
        (
            get("/v1/rounds/18446744073709551615/claims"),
            ErrorCode::NotAvailable,
        ),
        (post("/v1/submissions", Vec::new()), ErrorCode::Malformed),
        (
            post("/v1/submissions?preceding_sizes=1,x", Vec::new()),
            ErrorCode::Malformed,
        ),
        (
            post("/v1/submissions?preceding_sizes=9", vec![1]),
            ErrorCode::Malformed,
        ),
        (
            post("/v1/submissions", vec![0xff; 1 << 20]),
            ErrorCode::Malformed,
        ),
        (post("/v1/proposals", vec![1; 100]), ErrorCode::Malformed),
        (post("/v1/proposals", forged), ErrorCode::BadSignature),
        (
            post("/v1/rounds/1/outcomes", vec![b'['; 60_000]),
            ErrorCode::Malformed,
        ),
        (
            post("/v1/rounds/1/outcomes", create_query(257)),
            ErrorCode::TooLarge,
        ),
        (
            post("/v1/rounds/1/outcomes?wait_ms=soon", create_query(1)),
            ErrorCode::Malformed,
        ),
        (
            post("/v1/rounds/2/outcomes?wait_ms=0", create_query(1)),
            ErrorCode::Recovering,
        ),
    ] {
        let description = format!("{request:?}");
        assert_eq!(get_error_code(request).await, expected, "{description}");
    }
}

#[tokio::test]
async fn oversize_body_is_refused_whether_declared_or_chunked() {
    let nodes = start_first_node(|_| {});
    let declared = send_raw(&nodes, &create_post_header(Submission::MAX_SIZE + 1)).await;
    assert!(read_until_closed(declared).await.contains("too_large"));
    let header =
        "POST /v1/rounds/1/outcomes HTTP/1.1\r\nhost: node\r\ntransfer-encoding: chunked\r\n\r\n";
    let chunked = send_raw(
        &nodes,
        format!("{header}20000\r\n{}", " ".repeat(0x10001)).as_bytes(),
    )
    .await;
    assert!(read_until_closed(chunked).await.contains("too_large"));
}

#[tokio::test]
async fn silent_stalled_and_garbled_connections_are_closed() {
    let nodes = start_first_node(|api| api.client_timeout_ms = 10_000);
    let http2_preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let mut streams = Vec::new();
    for bytes in [
        &b""[..],
        b"PRI * HT",
        http2_preface,
        b"GET /v1/status HTTP/1.1\r\nhost",
        &[0x16, 3, 1, 0xff],
    ] {
        streams.push(send_raw(&nodes, bytes).await);
    }
    let stalled = send_raw(&nodes, &create_post_header(1 << 20)).await;
    for stream in streams {
        let response = read_until_closed(stream).await;
        assert!(!response.contains("200 OK"), "{response}");
    }
    assert!(read_until_closed(stalled).await.starts_with("HTTP/1.1 503"));
}

#[tokio::test]
async fn admin_api_reports_and_takes_only_the_nodes_own_commands() {
    let (nodes, http) = (
        start_first_node(|_| {}),
        create_http_client().build().unwrap(),
    );
    let get = |path| http.get(nodes.get_admin_url(0, path));
    assert_eq!(get("/health").send().await.unwrap().status(), 200);
    assert_eq!(get_error_code(get("/ready")).await, ErrorCode::NotAvailable);

    let post = |signer, key_number, command| {
        let signed = Signed::new(
            &nodes.committee,
            NodeId(signer),
            &create_key(key_number),
            command,
        );
        get_error_code(
            http.post(nodes.get_admin_url(0, "/commands"))
                .body(encode_versioned(&signed)),
        )
    };
    let approval = || Command::Approve(Digest([0; 32]));
    assert_eq!(post(2, 2, approval()).await, ErrorCode::BadSignature);
    assert_eq!(post(1, 2, approval()).await, ErrorCode::BadSignature);
    assert_eq!(post(1, 1, approval()).await, ErrorCode::NotFound);
    let export = Command::MarkExported {
        round: RoundId(1),
        location: String::new(),
    };
    assert_eq!(post(1, 1, export).await, ErrorCode::NotAvailable);
}

#[tokio::test]
async fn alert_rules_and_manual_name_only_metrics_that_exist() {
    let (nodes, http) = (
        start_first_node(|_| {}),
        create_http_client().build().unwrap(),
    );
    let request = http.get(nodes.get_admin_url(0, "/metrics"));
    let metrics = request.send().await.unwrap().text().await.unwrap();
    assert!(
        metrics.contains("\ntally_live_nodes 1.0\n") && metrics.ends_with("# EOF\n"),
        "{metrics}"
    );
    let documents = [
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../docs/operators.md"),
    ];
    let words = documents
        .iter()
        .flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let names: Vec<_> = words
        .filter(|word| word.starts_with("tally_") && *word != "tally_")
        .collect();
    assert!(names.len() > 20);
    for name in names {
        let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
        assert!(metrics.contains(&format!("# TYPE {family} ")), "{name}");
    }
}

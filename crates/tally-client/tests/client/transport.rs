//! The transport against servers that behave like middleboxes and unreliable links.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use tally_client::{Client, SubmitOptions, Verdict};
use tally_protocol::api::AnswersResponse;
use tally_protocol::{Committee, NodeId, NodeSet, Submission};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{self, HandshakeKind, NamedGroup, ServerConfig};

use crate::fixture::*;

type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// Returns an acceptor that offers only `protocol`, and its certificate.
fn create_acceptor(protocol: &[u8]) -> TestResult<(TlsAcceptor, String)> {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    #[allow(deprecated, reason = "the client uses the same provider")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider
        .kx_groups
        .retain(|group| group.name() == NamedGroup::X25519);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            vec![identity.cert.der().clone()],
            identity.signing_key.into(),
        )?;
    config.alpn_protocols = vec![protocol.to_vec()];
    Ok((Arc::new(config).into(), identity.cert.pem()))
}

fn create_pinned_committee(url: String, pem: &str) -> TestResult<Committee> {
    let mut file = create_committee(3, vec![url; 4]).file().clone();
    for member in &mut file.members {
        member.api_certificate = Some(pem.to_owned());
    }
    Ok(Committee::new(file)?)
}

/// Terminates TLS without HTTP/2 in front of `target`. Returns its URL and certificate.
async fn start_inspecting_proxy(target: std::net::SocketAddr) -> TestResult<(String, String)> {
    let (acceptor, pem) = create_acceptor(b"http/1.1")?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("https://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let handshake = acceptor.accept(socket);
            tokio::spawn(async move {
                let mut stream = handshake.await?;
                // Without a retry, the client's first key share is for X25519, as nodes expect.
                assert_eq!(
                    stream.get_ref().1.handshake_kind(),
                    Some(HandshakeKind::Full)
                );
                tokio::io::copy_bidirectional(&mut stream, &mut TcpStream::connect(target).await?)
                    .await
            });
        }
    });
    Ok((url, pem))
}

#[tokio::test]
async fn bids_pass_a_proxy_that_lacks_http2_and_buffers_responses() -> TestResult {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (url, pem) = start_inspecting_proxy(listener.local_addr()?).await?;
    let committee = create_pinned_committee(url, &pem)?;
    let client = Client::new(committee.clone())?;
    let submissions = (0..30)
        .map(|seed| create_submission(&committee, seed))
        .collect();
    let accept_submission = move |version: Version, headers: HeaderMap, body: Bytes| async move {
        assert!(version == Version::HTTP_11 && headers.contains_key(header::HOST));
        let submission = Submission::parse(body).expect("the client sends a submission");
        Json(AnswersResponse::from(&accept_items(
            &committee,
            &submission.header().item_ids,
        )))
    };
    let router = Router::new()
        .route("/v1/submissions", post(accept_submission))
        .fallback(std::future::pending::<()>);
    tokio::spawn(axum::serve(listener, router).into_future());
    for report in client
        .submit_all(submissions, SubmitOptions::default())
        .await
    {
        assert!(
            report
                .items
                .iter()
                .all(|item| matches!(item.verdict, Verdict::Accepted(_))),
            "{report:?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn handshake_outlives_the_request_that_started_it() -> TestResult {
    let (acceptor, pem) = create_acceptor(b"h2")?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let committee = create_pinned_committee(format!("https://{}", listener.local_addr()?), &pem)?;
    let status = create_connected_status(&committee, NodeId(1), |_| true);
    let client = Client::new(committee)?;
    let (socket, _) = tokio::select! {
        result = listener.accept() => result?,
        result = client.get_status(NodeId(1)) => panic!("nothing has answered: {result:?}"),
    };
    // The request is cancelled, and no further connection can be made.
    drop(listener);
    let mut stream = acceptor.accept(socket).await?;
    let backend = TcpListener::bind("127.0.0.1:0").await?;
    let mut upstream = TcpStream::connect(backend.local_addr()?).await?;
    let router = Router::new().route("/v1/status", get(Json(status)));
    tokio::spawn(axum::serve(backend, router).into_future());
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
    assert_eq!(client.get_status(NodeId(1)).await?.node, NodeId(1));
    Ok(())
}

#[tokio::test]
async fn request_does_not_queue_behind_512_pending_requests() -> TestResult {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let committee = create_committee(3, vec![format!("http://{}", listener.local_addr()?); 4]);
    let status = create_connected_status(&committee, NodeId(1), |_| true);
    let client = Client::new(committee)?;
    tokio::spawn(async move {
        let _unanswered_connection = listener.accept().await?;
        let router = Router::new().route("/v1/status", get(Json(status)));
        axum::serve(listener, router).await
    });
    let requests = (0..513).map(|_| client.get_status(NodeId(1)));
    let mut responses: stream::FuturesUnordered<_> = requests.collect();
    let first_status = responses.next().await.expect("there are 513 requests")?;
    assert_eq!(first_status.node, NodeId(1));
    Ok(())
}

#[tokio::test]
async fn interrupted_archive_resumes_by_range() -> TestResult {
    const ARCHIVE: &str = "0123456789";
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let client = Client::new(create_committee(
        3,
        vec![format!("http://{}", listener.local_addr()?); 4],
    ))?;
    let (starts, received_size) = (
        Arc::new(Mutex::new(Vec::new())),
        tokio::sync::watch::Sender::new(0),
    );
    let (served_starts, mut progress) = (starts.clone(), received_size.subscribe());
    // Each response fails once the client has four of its bytes.
    let serve_archive = move |headers: HeaderMap| async move {
        let range = headers
            .get(header::RANGE)
            .filter(|_| headers[header::IF_RANGE] == "\"a\"");
        let start = range.map_or(0, |range| {
            usize::from(range.as_bytes()["bytes=".len()] - b'0')
        });
        served_starts.lock().unwrap().push(start);
        let end = ARCHIVE.len().min(start + 4);
        let failure = stream::once(async move {
            drop(progress.wait_for(|size| *size == end as u64).await);
            Err("the link failed")
        });
        let body = stream::iter([Ok(&ARCHIVE[start..end])])
            .chain(failure.take(usize::from(end < ARCHIVE.len())));
        let status = if start > 0 {
            StatusCode::PARTIAL_CONTENT
        } else {
            StatusCode::OK
        };
        let headers = [
            (header::ETAG, "\"a\"".to_owned()),
            (header::CONTENT_RANGE, format!("bytes {start}-9/10")),
        ];
        (status, headers, Body::from_stream(body))
    };
    let router = Router::new().route("/v1/rounds/1/archive", get(serve_archive));
    tokio::spawn(axum::serve(listener, router).into_future());
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("archive");
    client
        .download_archive(ROUND, None, &path, NodeSet::default(), |size| {
            _ = received_size.send_replace(size)
        })
        .await?;
    assert_eq!(std::fs::read_to_string(path)?, ARCHIVE);
    assert_eq!(*starts.lock().unwrap(), [0, 4, 8]);
    Ok(())
}

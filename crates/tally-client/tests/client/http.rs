//! The HTTP driver against four mock nodes on loopback, of which only the last is honest.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use tally_client::{Client, SubmitOptions, Verdict};
use tally_protocol::api::{AnswersResponse, ApiError, ErrorCode};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::*;
use tokio::net::TcpListener;

use crate::fixture::*;

type TestResult<T = ()> = Result<T, Box<dyn Error>>;

const LANE_STEPS: [[usize; 3]; 3] = [[1, 2, 3]; 3];

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Honest,
    /// Serves its own keys and curves, a broken archive, and signed refusals of every bid.
    Forging,
    /// Serves a certified round other than the requested one, and endless bodies.
    Replaying,
    /// Accepts connections and never answers.
    Silent,
}

async fn serve_request(
    State((committee, node, behaviour)): State<(Committee, NodeId, Behaviour)>,
    uri: Uri,
    body: Bytes,
) -> Response {
    let round = create_round(
        &committee,
        if behaviour == Behaviour::Replaying {
            ROUND.next()
        } else {
            ROUND
        },
    );
    let is_forging = behaviour == Behaviour::Forging;
    match (uri.path(), behaviour) {
        (_, Behaviour::Silent) => std::future::pending().await,
        ("/v1/status", _) => Json(create_status(&committee, node)).into_response(),
        ("/v1/rounds/1", _) => {
            let mut certified = round.certified().clone();
            if is_forging {
                certified.keys.statement.encryption_keys.swap(0, 1);
            }
            encode_versioned(&certified).into_response()
        }
        ("/v1/rounds/1/result", _) => {
            let mut result = create_result(&round, LANE_STEPS);
            if is_forging {
                result.lanes[0].clearing_step = Some(200);
            }
            encode_versioned(&result).into_response()
        }
        ("/v1/rounds/1/archive", Behaviour::Honest) => "archive".into_response(),
        ("/v1/rounds/2/archive", Behaviour::Replaying) => {
            let chunk = Ok::<_, String>(Bytes::from(vec![0; 1 << 20]));
            Body::from_stream(stream::repeat(chunk).take(100)).into_response()
        }
        ("/v1/rounds/2/terms", Behaviour::Replaying) => {
            encode_versioned(round.certified()).into_response()
        }
        ("/v1/rounds/1/archive", _) => {
            let failure = stream::once(async {
                tokio::task::yield_now().await;
                Err("the disk failed")
            });
            Body::from_stream(stream::iter([Ok("a longer, truncated archive")]).chain(failure))
                .into_response()
        }
        ("/v1/submissions", Behaviour::Replaying) => {
            Body::from_stream(stream::repeat(Ok::<_, String>(Bytes::from(vec![
                b' ';
                1 << 16
            ]))))
            .into_response()
        }
        ("/v1/submissions", _) => {
            let submission = Submission::parse(body).expect("the client sends a submission");
            let ids = &submission.header().item_ids;
            let answers = if is_forging {
                refuse_items(&committee, node, ids, Reason::Late)
            } else {
                accept_items(&committee, ids)
            };
            Json(AnswersResponse::from(&answers)).into_response()
        }
        _ => (
            StatusCode::SERVICE_UNAVAILABLE,
            Json(ApiError::new(ErrorCode::NotAvailable, "not\x1b yet")),
        )
            .into_response(),
    }
}

/// Starts a committee with threshold 3, in which two nodes are needed for a refusal.
async fn start_committee(behaviours: [Behaviour; 4]) -> TestResult<Committee> {
    let (mut listeners, mut urls) = (Vec::new(), Vec::new());
    for _ in behaviours {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        urls.push(format!("http://{}/", listener.local_addr()?));
        listeners.push(listener);
    }
    let committee = create_committee(3, urls);
    for ((listener, behaviour), node) in listeners.into_iter().zip(behaviours).zip(1..) {
        let router = Router::new().fallback(serve_request).with_state((
            committee.clone(),
            NodeId(node),
            behaviour,
        ));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    Ok(committee)
}

const ONE_HONEST: [Behaviour; 4] = [
    Behaviour::Forging,
    Behaviour::Replaying,
    Behaviour::Silent,
    Behaviour::Honest,
];

#[tokio::test]
async fn bid_is_accepted_whichever_faulty_node_is_tried_first() -> TestResult {
    let committee = start_committee(ONE_HONEST).await?;
    for node in 1..=3 {
        let options = SubmitOptions {
            first_node: Some(NodeId(node)),
            ..SubmitOptions::default()
        };
        let mut indices = Vec::new();
        let (client, submission) = (
            Client::new(committee.clone())?,
            create_submission(&committee, 0),
        );
        let report = client
            .submit_with_progress(vec![submission], options, |_, index, _| indices.push(index))
            .await
            .remove(0);
        assert!(
            report
                .items
                .iter()
                .all(|item| matches!(item.verdict, Verdict::Accepted(_))),
            "{report:?}"
        );
        assert_eq!(
            (report.uploads[0].node, indices),
            (NodeId(node), vec![0, 1])
        );
    }
    Ok(())
}

#[tokio::test]
async fn forged_documents_and_broken_archives_are_skipped() -> TestResult {
    let (committee, directory) = (start_committee(ONE_HONEST).await?, tempfile::tempdir()?);
    let expected = Arc::new(create_round(&committee, ROUND));
    for _ in 0..4 {
        let client = Client::new(committee.clone())?;
        assert_eq!(client.get_round(ROUND).await?.digest(), expected.digest());
        assert_eq!(
            client.get_result(&expected).await?,
            create_result(&expected, LANE_STEPS)
        );
        let path = directory.path().join("archive");
        assert_eq!(
            client
                .download_archive(ROUND, None, &path, NodeSet::default(), |_| {})
                .await?,
            NodeId(4)
        );
        assert_eq!(std::fs::read(&path)?, b"archive");
    }
    assert_eq!(std::fs::read_dir(directory.path())?.count(), 1);
    Ok(())
}

#[tokio::test]
async fn archive_is_limited_to_the_size_that_its_round_can_have() -> TestResult {
    let (client, directory) = (
        Client::new(
            start_committee([
                Behaviour::Replaying,
                Behaviour::Honest,
                Behaviour::Honest,
                Behaviour::Honest,
            ])
            .await?,
        )?,
        tempfile::tempdir()?,
    );
    let path = directory.path().join("archive");
    let result = client
        .download_archive(ROUND.next(), None, &path, NodeSet::default(), |_| {})
        .await;
    assert!(
        format!("{result:?}").contains("that its round can have"),
        "{result:?}"
    );
    Ok(())
}

#[tokio::test]
async fn forged_keys_are_an_error_if_no_node_is_honest() -> TestResult {
    let client = Client::new(start_committee([Behaviour::Forging; 4]).await?)?;
    let message = client
        .get_round(ROUND)
        .await
        .expect_err("the keys are forged")
        .to_string();
    assert!(
        message.contains("4 nodes failed") && message.contains("not certified"),
        "{message}"
    );
    Ok(())
}

#[tokio::test]
async fn missing_document_is_retryable_and_the_node_text_is_inert() -> TestResult {
    let client = Client::new(start_committee([Behaviour::Honest; 4]).await?)?;
    assert_eq!(client.get_current_round().await?.round, ROUND);
    let error = client
        .get_round(ROUND.next())
        .await
        .expect_err("there is no such round");
    assert_eq!(error.code(), Some(ErrorCode::NotAvailable));
    assert!(error.to_string().contains("not yet"), "{error}");
    assert!(
        client
            .wait_for_round(ROUND.next(), Duration::from_millis(200))
            .await
            .is_err()
    );
    Ok(())
}

#[test]
fn unusable_api_url_names_its_node() {
    let urls = ["http://127.0.0.1:1", "localhost:8080"].map(str::to_owned);
    let error = Client::new(create_committee(2, urls)).expect_err("the URL has no scheme");
    assert!(
        error.to_string().starts_with("cannot use node 2"),
        "{error}"
    );
}

/// No node answers. The client must cancel the first request before it sends the third.
#[tokio::test]
async fn manifest_is_uploaded_to_one_node_at_a_time() -> TestResult {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    let committee = create_committee(3, (1..=4).map(|node| format!("http://{address}/{node}")));
    let manifest = Manifest {
        title: "x".repeat(100_000),
        ..Manifest::default()
    };
    let proposal = Proposal {
        round: ROUND,
        motion: Motion::Open(Arc::new(manifest)),
    };
    let signed = SignedProposal::new(&committee, &get_carrier_key(), proposal);
    let client = Client::new(committee)?;
    let _upload = tokio::spawn(async move { client.propose(&signed).await });
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let router = Router::new().fallback(move |_: Bytes| async move {
        let (_guard, cancellation) = tokio::sync::oneshot::channel::<()>();
        _ = sender.send(cancellation);
        std::future::pending::<()>().await
    });
    tokio::spawn(async { axum::serve(listener, router).await });
    let first = requests.recv().await.ok_or("no request")?;
    requests.recv().await;
    tokio::select! {
        biased;
        _ = first => Ok(()),
        _ = requests.recv() => Err("the first upload is still running".into()),
    }
}

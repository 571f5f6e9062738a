//! The client against four mock firms, each with a coordinator and one machine that runs both shards.

use std::num::NonZeroU8;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use tally_client::{
    Call, Client, Document, NodeHealth, Request, Response, Router, SubmitOptions, Verdict,
};
use tally_protocol::api::{AnswersResponse, ApiError, ErrorCode, OutcomesRequest};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::*;
use tokio::net::TcpListener;

use crate::fixture::*;

struct Firms {
    round: Arc<VerifiedRound>,
    /// The committee under which the machines sign receipts.
    signers: Committee,
    placements: Placements,
    /// Whether the placements are withheld, which ends with the first `wrong_shard`.
    is_withholding: AtomicBool,
    /// The firm, the machine index and the URI of each request.
    requests: Mutex<Vec<(NodeId, usize, Uri)>>,
}

fn get_shard_key(node: NodeId, shard: u8) -> SigningKey {
    get_node_key(NodeId(110 + 10 * shard + node.0))
}

/// Returns the answers that accept `ids`, certified by the keys that `signers` lists.
fn accept_in_shard(signers: &Committee, ids: &[ItemId]) -> Answers {
    let mut receipts = create_receipts(
        signers,
        ROUND,
        &Vec::from_iter(ids.iter().map(|id| (*id, None))),
    );
    let statement = receipts[0].certificate.statement.clone();
    let digest = statement.get_digest(signers);
    let signatures = signers.nodes().iter().flat_map(|node| {
        [
            get_node_key(node),
            get_shard_key(node, 0),
            get_shard_key(node, 1),
        ]
        .map(|key| (node, key.sign(&digest)))
    });
    let certificate = Certificate::assemble(signers, statement, signatures);
    let certificate = Arc::new(certificate.expect("every node has signed"));
    for receipt in &mut receipts {
        receipt.certificate = certificate.clone();
    }
    convert_receipts(receipts)
}

/// Returns a round with two shards. Each firm but `absent_node` has a key for both.
fn create_sharded_round(committee: &Committee, absent_node: Option<NodeId>) -> VerifiedRound {
    let CertifiedRound { manifest, keys } = create_round(committee, ROUND).certified().clone();
    let manifest = Manifest {
        shard_count: NonZeroU8::new(2).expect("it is not 0"),
        ..Manifest::clone(&manifest)
    };
    let list_keys = |node| match Some(node) == absent_node {
        true => Vec::new(),
        false => Vec::from_iter((0..2).map(|shard| get_shard_key(node, shard).public_key())),
    };
    let keys = RoundKeys {
        manifest: manifest.get_digest(),
        shard_keys: committee.nodes().iter().map(list_keys).collect(),
        ..keys.statement
    };
    let certified = CertifiedRound {
        manifest: Arc::new(manifest),
        keys: certify(committee, keys),
    };
    VerifiedRound::new(committee, certified).expect("the round is certified")
}

fn create_placements(committee: &Committee, api_urls: &[String]) -> Placements {
    let mut placements = Placements::default();
    for (node, api_url) in committee.nodes().iter().zip(api_urls) {
        let placement = Placement {
            sequence: 1,
            machines: vec![Machine {
                public_key: get_node_key(NodeId(node.0 + 50)).public_key(),
                peer_address: String::new(),
                api_url: api_url.clone(),
                api_certificate: None,
            }],
            shard_machines: vec![1, 1],
        };
        let signed = SignedPlacement::new(&get_node_key(node), placement).expect("it is valid");
        assert_eq!(placements.insert(committee, signed), Ok(true));
    }
    placements
}

async fn serve_request(
    State((firms, node, machine_index)): State<(Arc<Firms>, NodeId, usize)>,
    uri: Uri,
    body: Bytes,
) -> axum::response::Response {
    let entry = (node, machine_index, uri.clone());
    firms.requests.lock().expect("no panic").push(entry);
    match (uri.path(), machine_index) {
        ("/v1/status", _) => Json(create_status(firms.round.committee(), node)).into_response(),
        (Placements::API_PATH, _) if firms.is_withholding.load(Ordering::SeqCst) => {
            Placements::default().encode().into_response()
        }
        (Placements::API_PATH, _) => firms.placements.encode().into_response(),
        ("/v1/rounds/1/terms", _) => encode_versioned(firms.round.certified()).into_response(),
        ("/v1/rounds/1/outcomes", 1) => {
            let query: OutcomesRequest = serde_json::from_slice(&body).expect("a query");
            Json(AnswersResponse::from(&accept_in_shard(
                &firms.signers,
                &query.ids,
            )))
            .into_response()
        }
        ("/v1/submissions", 1) => {
            let submission = Submission::parse(body).expect("the client sends a submission");
            let answers = accept_in_shard(&firms.signers, &submission.header().item_ids);
            Json(AnswersResponse::from(&answers)).into_response()
        }
        (_, 1) => std::future::pending().await,
        _ => {
            firms.is_withholding.store(false, Ordering::SeqCst);
            let error = ApiError::new(ErrorCode::WrongShard, "another machine runs it");
            (StatusCode::SERVICE_UNAVAILABLE, Json(error)).into_response()
        }
    }
}

async fn start_firms(select_signers: fn(&VerifiedRound) -> &Committee) -> Arc<Firms> {
    let (mut listeners, mut urls) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        urls.push(format!("http://{}", listener.local_addr().expect("bound")));
        listeners.push(listener);
    }
    let committee = create_committee(3, urls[..4].to_vec());
    let round = Arc::new(create_sharded_round(&committee, None));
    let firms = Arc::new(Firms {
        signers: select_signers(&round).clone(),
        placements: create_placements(&committee, &urls[4..]),
        is_withholding: AtomicBool::default(),
        requests: Mutex::default(),
        round,
    });
    for (index, listener) in listeners.into_iter().enumerate() {
        let state = (firms.clone(), NodeId(index as u8 % 4 + 1), index / 4);
        let router = axum::Router::new().fallback(serve_request);
        tokio::spawn(axum::serve(listener, router.with_state(state)).into_future());
    }
    firms
}

fn select_own_shard(round: &VerifiedRound) -> &Committee {
    round.get_carrier_committee(&get_carrier_key().public_key())
}

impl Firms {
    async fn submit_bid(&self, client: &Client, timeout: Duration) -> Verdict {
        let options = SubmitOptions {
            timeout,
            round: Some(self.round.clone()),
            ..SubmitOptions::default()
        };
        let submission = create_submission(self.round.committee(), 1);
        let mut report = client.submit(submission, options).await;
        report.items.remove(0).verdict
    }

    /// Returns the firm, the machine index and the query of each request for `path`.
    fn list_requests(&self, path: &str) -> Vec<(NodeId, usize, String)> {
        let requests = self.requests.lock().expect("no panic");
        (requests.iter().filter(|(.., uri)| uri.path() == path))
            .map(|(node, index, uri)| (*node, *index, uri.query().unwrap_or("").to_owned()))
            .collect()
    }
}

#[tokio::test]
async fn carrier_uploads_to_and_watches_a_machine_of_its_shard() {
    let firms = start_firms(select_own_shard).await;
    let client = Client::new(firms.round.committee().clone()).unwrap();
    let key = get_carrier_key().public_key();
    client.select_home_shard(&firms.round, &key);
    let verdict = firms.submit_bid(&client, Duration::from_secs(60)).await;
    assert!(matches!(verdict, Verdict::Accepted(_)), "{verdict:?}");
    let (node, machine_index, query) = firms.list_requests("/v1/submissions").pop().unwrap();
    let shard = firms.round.get_carrier_shard(&key);
    assert!(query.ends_with(&format!("&shard={shard}")), "{query}");
    assert_eq!(machine_index, 1);
    client.get_status(node).await.unwrap();
    let expected = [(node, 1, String::new())];
    assert_eq!(firms.list_requests("/v1/status"), expected);
}

#[tokio::test]
async fn wrong_shard_moves_the_upload_to_the_same_firms_machine() {
    let firms = start_firms(select_own_shard).await;
    firms.is_withholding.store(true, Ordering::SeqCst);
    let client = Client::new(firms.round.committee().clone()).unwrap();
    let verdict = firms.submit_bid(&client, Duration::from_secs(60)).await;
    assert!(matches!(verdict, Verdict::Accepted(_)), "{verdict:?}");
    let uploads = firms.list_requests("/v1/submissions");
    let (node, machine_index, query) = uploads[0].clone();
    assert_eq!(machine_index, 0);
    assert!(uploads.contains(&(node, 1, query)), "{uploads:?}");
}

#[tokio::test]
async fn submission_without_its_round_gets_the_shards_receipt() {
    let firms = start_firms(select_own_shard).await;
    let client = Client::new(firms.round.committee().clone()).unwrap();
    for seed in [1, 2] {
        let submission = create_submission(firms.round.committee(), seed);
        let report = client.submit(submission, SubmitOptions::default()).await;
        assert!(
            matches!(report.items[0].verdict, Verdict::Accepted(_)),
            "{report:?}"
        );
    }
}

#[tokio::test]
async fn receipt_of_another_shard_or_of_the_coordinators_is_no_verdict() {
    fn select_other_shard(round: &VerifiedRound) -> &Committee {
        let own = round.get_carrier_shard(&get_carrier_key().public_key());
        round.get_shard_committee(ShardIndex(1 - own.0))
    }
    for select_signers in [select_other_shard, VerifiedRound::committee] {
        let firms = start_firms(select_signers).await;
        let client = Client::new(firms.round.committee().clone()).unwrap();
        let verdict = firms.submit_bid(&client, Duration::from_secs(2)).await;
        assert_eq!(verdict, Verdict::Unknown);
        let uploads = firms.list_requests("/v1/submissions");
        assert!(uploads.iter().any(|(_, index, _)| *index == 1));
    }
}

#[test]
fn first_visit_opens_at_its_shards_machine_by_the_committee_file() {
    let committee = create_offline_committee();
    let placements = create_placements(&committee, &vec!["http://machine".to_owned(); 21]);
    let mut forged = placements.encode();
    for index in 0..forged.len() - 7 {
        if forged[index..].starts_with(b"machine") {
            forged[index] = b'M';
        }
    }
    for (hints, expected) in [(placements.encode(), true), (forged, false)] {
        let text = committee.clone().with_placement_hints(hints).to_toml();
        let hinted = Committee::from_toml(&text).unwrap();
        assert_eq!(hinted.id(), committee.id());
        let (health, mut router) = (NodeHealth::new(&hinted, 1), Router::new(&hinted));
        router.guess_home_shard(&get_carrier_key().public_key(), &health);
        let terms = Call::Document(Document::new(&hinted, ROUND, "terms"));
        for call in [Call::Status, terms] {
            let request = Request {
                node: NodeId(1),
                call,
                sent_at: Duration::ZERO,
            };
            let route = router.get_route(&request, None);
            assert_eq!(route.machine.is_some(), expected, "{}", route.path);
        }
    }
}

#[test]
fn client_returns_to_the_coordinators_if_its_placements_name_only_dead_machines() {
    for (is_confirmed, failure_count) in [(false, 2), (true, 8)] {
        check_return_to_coordinators(is_confirmed, failure_count);
    }
}

fn check_return_to_coordinators(is_confirmed: bool, failure_count: u8) {
    let committee = create_offline_committee();
    let (health, mut router) = (NodeHealth::new(&committee, 1), Router::new(&committee));
    let placements = create_placements(&committee, &vec!["http://dead".to_owned(); 21]);
    assert!(router.add_placements(&placements.encode(), &health));
    router.set_home_shard(Some((ROUND, ShardIndex(1))), &health);
    if is_confirmed {
        router.start_refresh(Duration::ZERO);
    }
    let create_request = |node| Request {
        node: NodeId(node),
        call: Call::Status,
        sent_at: Duration::ZERO,
    };
    for request in (1..=failure_count).map(create_request) {
        let (route, failure) = (
            router.get_route(&request, None),
            Response::Failed("".into()),
        );
        assert!(route.machine.is_some());
        let refresh = router.handle_response(Duration::ZERO, (&request, &route), &failure);
        assert_eq!(refresh, None);
    }
    let request = create_request(9);
    let route = router.get_route(&request, None);
    assert_eq!(route.machine, None);
    let status = Response::Status(Box::new(create_status(&committee, request.node)));
    let refresh = router.handle_response(Duration::from_secs(60), (&request, &route), &status);
    assert!(
        refresh
            .expect("it is due")
            .route
            .path
            .starts_with("/v1/placements")
    );
}

#[test]
fn firm_without_delegated_keys_gets_uploads_at_its_coordinator() {
    let committee = create_committee(3, vec![String::new(); 4]);
    let (health, mut router) = (NodeHealth::new(&committee, 1), Router::new(&committee));
    let placements = create_placements(&committee, &vec!["http://machine".to_owned(); 4]);
    router.add_placements(&placements.encode(), &health);
    router.add_round(&create_sharded_round(&committee, Some(NodeId(2))));
    let has_machine = |node| {
        let call = Call::Submit {
            preceding: Vec::new(),
            submission: create_submission(&committee, 1),
            wait: Duration::ZERO,
        };
        let request = Request {
            node: NodeId(node),
            call,
            sent_at: Duration::ZERO,
        };
        let route = router.get_route(&request, Some(ShardIndex(0)));
        route.machine.is_some()
    };
    assert_eq!([1, 2, 3, 4].map(has_machine), [true, false, true, true]);
}

#[test]
fn machines_get_only_the_documents_that_they_have() {
    let committee = create_offline_committee();
    let (health, mut router) = (NodeHealth::new(&committee, 1), Router::new(&committee));
    let placements = create_placements(&committee, &["http://machine".to_owned()]);
    router.add_placements(&placements.encode(), &health);
    router.set_home_shard(Some((RoundId(2), ShardIndex(1))), &health);
    for (round, resource, expected) in [
        (2, "terms", true),
        (2, "result/excerpt?lanes=1", true),
        (2, "carriers/key", true),
        (2, "carriers/key/notice", false),
        (2, "ending", false),
        (1, "terms", false),
        (3, "terms", true),
    ] {
        let request = Request {
            node: NodeId(1),
            call: Call::Document(Document::new(&committee, RoundId(round), resource)),
            sent_at: Duration::ZERO,
        };
        let actual = router.get_route(&request, None).machine.is_some();
        assert_eq!(actual, expected, "{resource} of round {round}");
    }
    let request = Request {
        node: NodeId(1),
        call: Call::Document(Document::new(&committee, RoundId(3), "terms")),
        sent_at: Duration::ZERO,
    };
    let route = router.get_route(&request, None);
    let denial = Response::Error(ApiError::new(ErrorCode::NotAvailable, "it has one shard"));
    router.handle_response(Duration::ZERO, (&request, &route), &denial);
    assert_eq!(router.get_route(&request, None).machine, None);
}

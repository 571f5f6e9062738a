//! Real replies conform to the OpenAPI document.

use std::collections::BTreeSet;
use std::time::Duration;

use rand_core::UnwrapErr;
use serde_json::{Value, json};
use tally_client::prepare_bid;
use tally_node::get_openapi_document;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{ItemKind, LaneIndex, Motion, Proposal, Reason, SignedProposal, Submission};

use crate::committee::{EXCHANGE, TestCommittee, create_http_client, create_key};
use crate::rounds::{CARRIERS, open_round_with_bids, start_committee};

fn parse_document() -> Value {
    serde_json::from_str(get_openapi_document()).unwrap()
}

/// Validates `value` against the schema at `pointer`, and refuses fields that it does not list.
#[track_caller]
fn assert_conforms(pointer: &str, value: &Value) {
    const LOCATION: &str = "urn:tally:openapi";
    let mut document = parse_document();
    for schema in document["components"]["schemas"]
        .as_object_mut()
        .unwrap()
        .values_mut()
    {
        if schema.get("properties").is_some() {
            schema["additionalProperties"] = false.into();
        }
    }
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource(LOCATION, document).unwrap();
    let index = compiler
        .compile(&format!("{LOCATION}{pointer}"), &mut schemas)
        .unwrap();
    if let Err(error) = schemas.validate(value, index) {
        panic!("{value:#} does not conform to {pointer}: {error:#}");
    }
}

/// Calls the operation at `template` and validates the reply. Returns its JSON body, if it has one.
async fn call_operation(nodes: &TestCommittee, template: &str, body: Option<Vec<u8>>) -> Value {
    let key = create_key(CARRIERS.start).public_key().to_string();
    let fill_segment = |segment| match segment {
        "{round}" => "1",
        "{key}" => &key,
        _ if segment.starts_with('{') => "0",
        _ => segment,
    };
    let url = nodes.get_api_url(
        0,
        &Vec::from_iter(template.split('/').map(fill_segment)).join("/"),
    );
    let http = create_http_client().build().unwrap();
    let (method, request) = match body {
        Some(body) => ("post", http.post(url + "?wait_ms=20000").body(body)),
        None => ("get", http.get(url)),
    };
    let response = request.send().await.unwrap();
    let responses = &parse_document()["paths"][template][method]["responses"];
    let declared = responses
        .get(response.status().as_str())
        .unwrap_or(&responses["default"]);
    let content_type = response.headers()["content-type"]
        .to_str()
        .unwrap()
        .to_owned();
    let content = &declared["content"][&content_type];
    assert!(
        content.is_object(),
        "{template} does not declare {content_type} for {}",
        response.status()
    );
    if content_type != "application/json" {
        return Value::Null;
    }
    let value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert_conforms(content["schema"]["$ref"].as_str().unwrap(), &value);
    value
}

#[test]
fn document_lists_the_codes_of_all_reasons() {
    assert_eq!(
        parse_document()["components"]["schemas"]["Reason"]["enum"],
        json!(Reason::ALL)
    );
    for reason in Reason::ALL {
        assert_eq!(json!(reason), reason.code());
    }
}

#[tokio::test]
async fn replies_of_every_operation_conform() {
    let (nodes, client) = start_committee().await;
    let round = open_round_with_bids(&client, Duration::from_secs(3_600), 3_600_000).await;
    for (template, operations) in parse_document()["paths"].as_object().unwrap() {
        call_operation(
            &nodes,
            template,
            operations.get("post").map(|_| b"invalid".to_vec()),
        )
        .await;
    }

    let mut reasons = BTreeSet::new();
    for key in [CARRIERS.start, CARRIERS.end].map(create_key) {
        let bid = prepare_bid(
            &round,
            &key,
            LaneIndex(0),
            None,
            &mut UnwrapErr(getrandom::SysRng),
        )
        .unwrap();
        let submission = Submission::sign(
            client.committee(),
            &key,
            ItemKind::Bid,
            round.id(),
            &[bid.item],
        )
        .unwrap();
        // The client's delivery waits for the verdict, so the reply below has one.
        client
            .submit_all(vec![submission.clone()], Default::default())
            .await;
        let reply =
            call_operation(&nodes, "/v1/submissions", Some(submission.bytes().to_vec())).await;
        reasons.insert(reply["items"][0]["reason"].as_str().unwrap().to_owned());
    }
    assert_eq!(json!(reasons), json!(["duplicate", "unknown_carrier"]));

    let proposal = Proposal {
        round: round.id(),
        motion: Motion::Extend {
            close_time: round.manifest().close_time + Duration::from_secs(60),
        },
    };
    let proposal = SignedProposal::new(client.committee(), &create_key(EXCHANGE), proposal);
    let reply = call_operation(&nodes, "/v1/proposals", Some(encode_versioned(&proposal))).await;
    assert!(reply["digest"].is_string(), "{reply}");
    call_operation(&nodes, "/v1/status", None).await;
}

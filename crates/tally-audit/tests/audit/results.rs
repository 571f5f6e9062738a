use std::sync::Arc;

use tally_crypto::threshold::create_decryption_shares;
use tally_protocol::archive::Entry;
use tally_protocol::{ClosedSet, LaneIndex, LaneResult, RecordBody, ResultSummary};

use crate::fixture::*;

/// Flips a bit in the shares of node 2 and returns the new content of the record.
fn corrupt_shares(fixture: &mut Fixture) -> RecordBody {
    let Entry::Record(record) = &mut fixture.shares[1] else {
        panic!("expected a record")
    };
    let body = &mut Arc::make_mut(record).statement.body;
    let RecordBody::Shares { shares, .. } = body else {
        panic!("expected shares")
    };
    shares[100] ^= 2;
    body.clone()
}

/// Asserts the finding for a changed lane result, with the old and with a matching certificate.
#[track_caller]
fn assert_lane_finding(lane: usize, change: impl FnOnce(&mut LaneResult), expected: &str) {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    change(&mut fixture.get_result().lanes[lane]);
    fixture.assert_finding(&[expected]);
    fixture.recertify_result();
    fixture.assert_finding(&[expected]);
}

#[test]
fn changed_share_names_the_node() {
    let mut fixture = Fixture::complete_round();
    let body = corrupt_shares(&mut fixture);
    fixture.assert_finding(&[
        "node 2: its record of decryption shares for chunk 0",
        "invalid signature",
    ]);
    fixture.shares[1] = sign_record(2, body);
    fixture.assert_finding(&[
        "node 2: its record of decryption shares",
        "invalid for the re-added totals",
    ]);
}

#[test]
fn share_for_a_thin_lane_names_the_node() {
    let mut fixture = Fixture::complete_round();
    let digest = fixture.get_result().certificate.statement.closed_set;
    let context = ClosedSet {
        format: tally_protocol::Format::CURRENT,
        digest,
        lanes: Vec::new(),
        withdrawn_lanes: Default::default(),
        chunks: Vec::new(),
    }
    .get_share_context(0);
    let (totals, _) = fixture.add_lane_bids(&[0, 1, 2].map(LaneIndex));
    let Fixture {
        keys,
        key_shares,
        rng,
        ..
    } = &mut fixture;
    let shares = create_decryption_shares(keys, &key_shares[2], &context, &totals, rng);

    fixture.shares.push(sign_record(
        3,
        RecordBody::Shares {
            chunk: 1,
            shares: shares.clone(),
        },
    ));
    fixture.assert_finding(&["node 3: it has shares beyond the 1 chunks"]);
    fixture.shares.truncate(2);
    fixture
        .shares
        .push(sign_record(3, RecordBody::Shares { chunk: 0, shares }));
    fixture.assert_finding(&["node 3", "invalid for the re-added totals"]);
}

#[test]
fn missing_or_repeated_shares_fail() {
    let mut fixture = Fixture::complete_round();
    fixture.shares.pop();
    fixture.assert_finding(&["chunk 0", "2 nodes were supplied"]);
    fixture.shares.push(fixture.shares[0].clone());
    fixture.assert_finding(&["node 1", "appears twice"]);
}

#[test]
fn changed_curve_names_the_lane_and_step() {
    let expected = "lane \"L1\": supply at step 3 is 1, but the bids give 0";
    assert_lane_finding(1, |lane| lane.supply[3] += 1, expected);
}

#[test]
fn changed_clearing_price_names_the_lane() {
    let expected =
        "lane \"L0\": the clearing price is 1075.00 (step 6), but the curve gives 1062.50";
    assert_lane_finding(0, |lane| lane.clearing_step = Some(6), expected);
    assert_lane_finding(
        1,
        |lane| lane.clearing_step = Some(u16::MAX),
        "but the curve gives none",
    );
}

#[test]
fn curve_on_a_thin_lane_or_a_withheld_full_lane_is_named() {
    assert_lane_finding(
        2,
        |lane| lane.supply = vec![2; 16],
        "lane \"L2\": its curve has 16 steps",
    );
    assert_lane_finding(
        1,
        |lane| lane.supply.clear(),
        "lane \"L1\": its curve has 0 steps",
    );
}

#[test]
fn missing_lane_fails() {
    let mut fixture = Fixture::complete_round();
    fixture.get_result().lanes.pop();
    fixture.assert_finding(&["it has 3 lanes, but the manifest has 4"]);
}

#[test]
fn seed_chosen_by_the_quorum_fails() {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    let certificate = &mut fixture.get_result().certificate;
    let summary = certificate.statement;
    *certificate = certify_statement(ResultSummary {
        seed: summary.lanes,
        ..summary
    });
    fixture.assert_finding(&["seed is not the one that the shares give"]);
}

#[test]
fn result_without_a_quorum_fails() {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    fixture.get_result().certificate.signatures.pop();
    fixture.assert_finding(&["result: it is not certified"]);
}

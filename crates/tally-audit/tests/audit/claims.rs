use tally_protocol::ItemKind;

use crate::fixture::*;

fn append_claim(fixture: &mut Fixture, carrier: u8, lane: u32, step: u16) {
    let item = fixture.create_claim(carrier, lane, step);
    fixture
        .claims
        .push(sign_item(carrier, ItemKind::Claim, item));
}

#[test]
fn dropped_claim_fails_the_checkpoint() {
    let mut fixture = Fixture::complete_round();
    fixture.claims.pop();
    fixture.assert_finding(&["checkpoint: it does not certify the archive's result and 3 claims"]);
}

#[test]
fn yes_at_another_step_is_named() {
    let mut fixture = Fixture::complete_round();
    fixture.claims.remove(2);
    append_claim(&mut fixture, 3, 0, 9);
    fixture.assert_finding(&[
        "claim ",
        "carrier \"C3\" on lane \"L0\": the proof does not verify",
    ]);
}

#[test]
fn claim_about_an_uncounted_bid_is_named() {
    let mut fixture = Fixture::complete_round();
    let (item, secret) = fixture.encrypt_bid((3, 0, Some(0)));
    fixture.encrypted_bids.push((3, item, secret));
    append_claim(&mut fixture, 3, 0, 5);
    fixture.assert_finding(&["carrier \"C3\"", "the proof does not verify"]);
}

#[test]
fn claim_on_an_uncleared_lane_is_named() {
    let mut fixture = Fixture::complete_round();
    append_claim(&mut fixture, 0, 1, 15);
    fixture.assert_finding(&["lane \"L1\": the lane has no clearing price"]);
}

#[test]
fn second_claim_of_a_carrier_is_named() {
    let mut fixture = Fixture::complete_round();
    append_claim(&mut fixture, 0, 0, 5);
    fixture.assert_finding(&["carrier \"C0\"", "already has a claim"]);
}

#[test]
fn checkpoint_without_a_quorum_fails() {
    let mut fixture = Fixture::complete_round();
    let signatures = &mut fixture.checkpoint.as_mut().unwrap().signatures;
    signatures[1] = signatures[0];
    fixture.assert_finding(&["checkpoint: signer 1 is repeated"]);
}

#[test]
fn claim_without_a_bid_is_named() {
    let mut fixture = Fixture::complete_round();
    let (item, secret) = fixture.encrypt_bid((5, 0, Some(0)));
    fixture.encrypted_bids.push((5, item, secret));
    append_claim(&mut fixture, 5, 0, 5);
    fixture.assert_finding(&["carrier \"C5\"", "has no counted bid"]);
}

#[test]
fn missing_or_wrong_clearing_steps_fail() {
    let mut fixture = Fixture::complete_round();
    for step in [None, Some(9), Some(u16::MAX)] {
        fixture.clearing_steps = Some(vec![step, None, None, None]);
        fixture.assert_finding(&["clearing steps before the bids"]);
    }
    fixture.clearing_steps = None;
    fixture.assert_finding(&["no clearing steps precede"]);
}

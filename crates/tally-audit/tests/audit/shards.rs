//! Rounds with several shards: the order of their entries, their keys and their merged sets.

use std::collections::BTreeSet;
use std::num::NonZeroU8;

use tally_audit::ArchiveState;
use tally_protocol::{Delegation, RecordBody};

use crate::fixture::*;
use crate::public::{convert_to_public, create_entry, list_ciphertexts};

fn complete_round() -> Fixture {
    Fixture::finish_round(Fixture::open_sharded_round())
}

fn find_delegation(fixture: &Fixture, node: u8) -> usize {
    fixture.find_record(node, |body| matches!(body, RecordBody::Delegate(_)))
}

#[test]
fn both_archives_give_the_curves_of_one_shard() {
    let list_curves = |fixture: &Fixture| {
        let report = fixture.run_audit().unwrap();
        assert_eq!(report.state(), ArchiveState::Completed);
        let lanes = report.result.unwrap().lanes.clone().into_iter();
        Vec::from_iter(lanes.map(|lane| (lane.bids.bid_count, lane.supply)))
    };
    let (fixture, expected) = (complete_round(), list_curves(&Fixture::complete_round()));
    assert!(BTreeSet::from_iter((0..4).map(|carrier| fixture.get_shard(carrier))).len() > 1);
    assert_eq!(list_curves(&fixture), expected);
    assert_eq!(list_curves(&convert_to_public(fixture)), expected);
}

#[test]
fn submission_outside_its_carriers_shard_is_refused() {
    let mut fixture = complete_round();
    fixture.claims.rotate_left(1);
    fixture.assert_finding(&["claim", "but its carrier is in shard"]);
    fixture.bids.rotate_left(1);
    fixture.assert_finding(&["bid", "but its carrier is in shard"]);
}

#[test]
fn missing_bid_is_reported_on_its_lane() {
    let mut fixture = convert_to_public(complete_round());
    fixture.bids[3] = create_entry(&fixture, 2, list_ciphertexts(&fixture, 2).split_off(1));
    fixture.assert_finding(&["lane \"L2\""]);
}

#[test]
fn ciphertexts_exchanged_between_lanes_are_refused() {
    let withdrawn = [1, 2].map(tally_protocol::LaneIndex);
    let mut fixture = Fixture::close_round(Fixture::open_sharded_round(), &BIDS, &withdrawn);
    fixture.declare_answers();
    let mut fixture = convert_to_public(fixture);
    fixture.run_audit().unwrap();
    // Neither lane is decrypted, so only the multiset hash binds their ciphertexts.
    let [mut left, mut right] = [1, 2].map(|lane| list_ciphertexts(&fixture, lane));
    std::mem::swap(&mut left[0], &mut right[0]);
    fixture.bids[2] = create_entry(&fixture, 1, left);
    fixture.bids[3] = create_entry(&fixture, 2, right);
    fixture.assert_finding(&["are not those that the result counts"]);
}

#[test]
fn certified_shard_keys_must_be_those_of_the_records() {
    let expected = "its certified shard keys are not those that it delegated";
    let mut fixture = complete_round();
    fixture.records.remove(find_delegation(&fixture, 2));
    fixture.assert_finding(&["node 2", expected]);

    let mut fixture = complete_round();
    fixture.recertify_keys(|keys| keys.shard_keys[2].clear());
    fixture.assert_finding(&["node 3", expected]);
    fixture.recertify_keys(|keys| keys.shard_keys[0].swap(0, 1));
    fixture.assert_finding(&["node 1", expected]);
    fixture.recertify_keys(|keys| keys.shard_keys.clear());
    fixture.assert_finding(&["do not fit 4 nodes and a shard_count of 3"]);
}

#[test]
fn delegation_needs_one_own_key_per_shard() {
    let mut copied = create_delegation(4, SHARD_COUNT);
    copied.0[1] = create_delegation(1, SHARD_COUNT).0[1];
    let short = create_delegation(4, NonZeroU8::new(2).unwrap());
    let mut fixture = complete_round();
    for delegation in [copied, short, Delegation(Vec::new())] {
        (fixture.records).push(sign_record(4, RecordBody::Delegate(delegation)));
        fixture.assert_finding(&[
            "node 4",
            "delegation does not verify for a shard_count of 3",
        ]);
        fixture.records.pop();
    }
    let mut fixture = Fixture::complete_round();
    let delegation = create_delegation(4, NonZeroU8::MIN);
    (fixture.records).push(sign_record(4, RecordBody::Delegate(delegation)));
    fixture.assert_finding(&["delegation does not verify for a shard_count of 1"]);
}

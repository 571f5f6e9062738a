//! A lane is undecrypted as withdrawn exactly if an adopted proposal withdraws it.

use tally_protocol::archive::Entry;
use tally_protocol::{LaneIndex, LaneStatus, RecordBody};

use crate::fixture::*;

#[test]
fn decryption_of_a_withdrawn_lane_fails() {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    fixture.withdraw_lanes(&[LaneIndex(0)]);
    fixture.assert_finding(&["L0", "a proposal withdraws it"]);
}

#[test]
fn withdrawal_needs_an_adopted_proposal() {
    let mut fixture = Fixture::publish_result_without(4, &BIDS, &[LaneIndex(0)]);
    assert_eq!(
        fixture.get_result().lanes[0].status(),
        LaneStatus::Withdrawn
    );
    let is_proposal = |entry: &Entry| matches!(entry, Entry::Record(record) if matches!(record.statement.body, RecordBody::Propose(_)));
    let index = fixture.records.iter().rposition(is_proposal).unwrap();
    fixture.records.remove(index + 1);
    fixture.assert_finding(&["the withdrawal is approved only by nodes"]);
    fixture.records.drain(index..index + 3);
    fixture.assert_finding(&["L0", "no proposal withdraws it"]);
}

#[test]
fn withdrawal_of_an_unknown_lane_fails() {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    fixture.withdraw_lanes(&[LaneIndex(4)]);
    fixture.assert_finding(&["does not withdraw lanes of the manifest"]);
}

use tally_audit::HoldEnd;
use tally_protocol::{
    Committee, CommitteeFile, ItemKind, Motion, NodeId, RecordBody, RoundId, Timestamp,
};

use crate::fixture::*;

#[track_caller]
fn assert_removal_finding(node: u8, predicate: fn(&RecordBody) -> bool, expected: &str) {
    let mut fixture = Fixture::complete_round();
    fixture.records.remove(fixture.find_record(node, predicate));
    fixture.assert_finding(&[expected]);
}

#[test]
fn different_committee_file_fails() {
    let archive = Fixture::complete_round().encode_archive();
    let changes: [fn(&mut CommitteeFile); 5] = [
        |file| file.members[3].public_key = get_carrier_key(0).public_key(),
        |file| file.members.swap(0, 1),
        |file| file.exchange_key = get_carrier_key(0).public_key(),
        |file| file.threshold = 4,
        |file| file.first_round = RoundId(2),
    ];
    for change in changes {
        let mut file = create_committee().file().clone();
        change(&mut file);
        let finding = audit_bytes(&Committee::new(file).unwrap(), &archive).unwrap_err();
        assert!(
            finding.to_string().contains("keys are not certified"),
            "{finding}"
        );
    }
}

#[test]
fn each_required_record_is_required() {
    use RecordBody::*;
    assert_removal_finding(
        2,
        |body| matches!(body, Approve(_)),
        "the extension is approved only by nodes {1, 3}",
    );
    assert_removal_finding(
        1,
        |body| matches!(body, Propose(_)),
        "which is not in the archive",
    );
    assert_removal_finding(
        1,
        |body| matches!(body, TransportKey { .. }),
        "with the archive's transport keys",
    );
    assert_removal_finding(
        3,
        |body| matches!(body, Dealing(_)),
        "node 3: its dealing is used, but not",
    );
    assert_removal_finding(
        4,
        |body| matches!(body, Dealing(_)),
        "node 2: its complaint accuses node 4",
    );
    assert_removal_finding(
        2,
        |body| matches!(body, Confirm(_)),
        "node 2: its confirmation is counted",
    );
    assert_removal_finding(
        3,
        |body| matches!(body, DatedSeal { .. }),
        "is sealed only by nodes {1, 2}",
    );
}

#[test]
fn repeated_record_names_the_node() {
    let mut fixture = Fixture::complete_round();
    fixture
        .records
        .extend_from_within(fixture.records.len() - 1..);
    fixture.assert_finding(&["node 3: its seal appears twice"]);
}

#[test]
fn seals_before_an_extension_do_not_close_the_round() {
    let mut fixture = Fixture::complete_round();
    let close_time = Timestamp(EXTENDED_CLOSE_TIME.0 + 1);
    fixture
        .records
        .extend(adopt_motion(Motion::Extend { close_time }).1);
    fixture.assert_finding(&["is sealed only by nodes {}"]);
}

#[test]
fn undated_seal_or_one_dated_before_the_close_does_not_count() {
    let (kind, deadline) = (ItemKind::Bid, EXTENDED_CLOSE_TIME);
    let time = Timestamp(deadline.0 - 1);
    for seal in [
        RecordBody::Seal { kind, deadline },
        RecordBody::DatedSeal {
            kind,
            deadline,
            time,
        },
    ] {
        let mut fixture = Fixture::complete_round();
        let index = fixture.find_record(3, |body| matches!(body, RecordBody::DatedSeal { .. }));
        fixture.records[index] = sign_record(3, seal);
        fixture.assert_finding(&["is sealed only by nodes {1, 2}"]);
    }
}

#[test]
fn hold_is_reported_with_its_end_once_a_weak_quorum_states_it() {
    let list_ends = |nodes: &[u8], close_time, is_released| -> Vec<_> {
        let mut fixture = Fixture::open_round(4);
        let holds = nodes
            .iter()
            .map(|node| sign_record(*node, RecordBody::Hold { close_time }));
        fixture.records.extend(holds);
        if is_released {
            fixture
                .records
                .extend(adopt_motion(Motion::Release { close_time }).1);
        }
        let report = Fixture::finish_round(fixture).run_audit().unwrap();
        assert_eq!(
            report.seal_time,
            Some(Timestamp(EXTENDED_CLOSE_TIME.0 + 4_000))
        );
        report.holds.iter().map(|hold| hold.end).collect()
    };
    assert_eq!(list_ends(&[1], EXTENDED_CLOSE_TIME, false), []);
    assert_eq!(
        list_ends(&[1, 2], EXTENDED_CLOSE_TIME, false),
        [HoldEnd::Expired]
    );
    assert_eq!(
        list_ends(&[1, 2], EXTENDED_CLOSE_TIME, true),
        [HoldEnd::Released]
    );
    assert_eq!(list_ends(&[1, 2], Timestamp(1), false), [HoldEnd::Extended]);
}

#[test]
fn false_complaint_names_the_complainer() {
    let mut fixture = Fixture::complete_round();
    fixture.records.push(sign_record(
        4,
        RecordBody::Complaint {
            dealer: NodeId(1),
            proof: vec![0; 96],
        },
    ));
    fixture.assert_finding(&["node 4: its complaint against node 1 does not verify"]);
}

#[test]
fn invalid_dealing_names_the_dealer() {
    let mut fixture = Fixture::complete_round();
    let index = fixture.find_record(3, |body| matches!(body, RecordBody::Dealing(_)));
    fixture.records[index] = sign_record(3, RecordBody::Dealing(vec![0; 64]));
    fixture.assert_finding(&["node 3: its dealing does not verify"]);
}

#[test]
fn certified_keys_that_contradict_the_records_fail() {
    let assert_keys_finding = |change: fn(&mut tally_protocol::RoundKeys), expected| {
        let mut fixture = Fixture::complete_round();
        fixture.recertify_keys(change);
        fixture.assert_finding(&[expected]);
    };
    assert_keys_finding(
        |keys| keys.encryption_keys.swap(0, 1),
        "not the sum of the dealings",
    );
    assert_keys_finding(|keys| keys.key_set.0[0] ^= 1, "not the sum of the dealings");
    assert_keys_finding(
        |keys| keys.transport_keys[3] = None,
        "certified transport keys",
    );
    assert_keys_finding(
        |keys| keys.dealers.remove(NodeId(3)),
        "fewer than the threshold",
    );
    assert_keys_finding(
        |keys| _ = keys.dealers.insert(NodeId(4)),
        "node 4: its dealing is used despite",
    );
    assert_keys_finding(
        |keys| keys.confirmations.remove(NodeId(1)),
        "confirmed only by nodes {2, 3}",
    );
}

#[test]
fn cancelled_round_cannot_be_closed_or_decrypted() {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    fixture.cancel_round();
    fixture.assert_finding(&["both closed and cancelled"]);
    fixture
        .records
        .remove(fixture.find_record(1, |body| matches!(body, RecordBody::DatedSeal { .. })));
    fixture.bids.clear();
    fixture.assert_finding(&["expected the end of the archive, found a record of node 1"]);
}

#[test]
fn archive_without_keys_must_be_cancelled() {
    let mut fixture = Fixture::complete_round();
    fixture.certified = None;
    fixture.assert_finding(&["neither certified keys nor a cancellation"]);
}

#[test]
fn voiding_needs_a_close_and_a_blocking_minority_without_key_shares() {
    let mut fixture = Fixture::void_round();
    fixture
        .records
        .remove(fixture.find_record(1, |body| matches!(body, RecordBody::DatedSeal { .. })));
    fixture.assert_finding(&["is sealed only by nodes"]);
    fixture
        .records
        .remove(fixture.find_record(3, |body| *body == RecordBody::NoKeyShare));
    fixture.assert_finding(&["only nodes {4} hold no key share; expected 2"]);
}

#[test]
fn kind_and_defaulters_of_a_void_follow_from_the_holders() {
    let mut fixture = Fixture::void_round();
    fixture.records.push(sign_record(3, RecordBody::HoldsShare));
    fixture.assert_finding(&["it has a plain void, but nodes {1, 2, 3} hold key shares"]);

    let mut fixture = Fixture::void_round_late();
    fixture.records.push(sign_record(4, RecordBody::HoldsShare));
    fixture.assert_finding(&["does not certify the archive's cancellation"]);
    for node in [3, 4] {
        let index = fixture.find_record(node, |body| *body == RecordBody::HoldsShare);
        fixture.records.remove(index);
    }
    fixture.assert_finding(&["it has a late void, but only nodes {1, 2} hold key shares"]);
}

#[test]
fn records_of_two_attempts_of_key_generation_fail() {
    let mut fixture = Fixture::complete_round();
    let body = RecordBody::Confirm(NodeId(1).into());
    fixture.records.push(sign_record(3, body.with_attempt(1)));
    fixture.assert_finding(&["node 3: its confirmation is for attempt 1"]);
}

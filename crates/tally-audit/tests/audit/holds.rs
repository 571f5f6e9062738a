use tally_audit::HoldEnd;
use tally_protocol::{Format, Motion, RecordBody, Timestamp};

use crate::fixture::*;
use crate::public::convert_to_public;

const SUPERSEDED_EXTENSION: Motion = Motion::Extend {
    close_time: Timestamp(CLOSE_TIME.0 + 1_000),
};

fn open_held_round() -> Fixture {
    let mut fixture = Fixture::open_round(4).hold_closes();
    fixture.records.extend(adopt_motion(SUPERSEDED_EXTENSION).1);
    fixture
}

/// Asserts that the audit fails if a hold, the release or the first extension is deleted.
fn assert_deletions_fail(create_fixture: fn() -> Fixture) {
    let report = create_fixture().run_audit().expect("the archive is valid");
    let ends = Vec::from_iter(report.holds.iter().map(|hold| hold.end));
    assert_eq!(ends, [HoldEnd::Extended, HoldEnd::Released]);
    assert!(report.has_certified_events);

    let list_hold = |close_time| vec![sign_record(1, RecordBody::Hold { close_time })];
    let close_time = EXTENDED_CLOSE_TIME;
    for deleted in [
        list_hold(CLOSE_TIME),
        list_hold(close_time),
        adopt_motion(Motion::Release { close_time }).1,
        adopt_motion(SUPERSEDED_EXTENSION).1,
    ] {
        let mut fixture = create_fixture();
        fixture.records.retain(|entry| !deleted.contains(entry));
        fixture.assert_finding(&["outage holds"]);
    }
}

#[test]
fn result_certifies_every_hold_and_proposal() {
    assert_deletions_fail(|| Fixture::close_round(open_held_round(), &BIDS, &[]));
    assert_deletions_fail(|| Fixture::finish_round(open_held_round()));
    assert_deletions_fail(|| convert_to_public(Fixture::finish_round(open_held_round())));
}

#[test]
fn checkpoint_of_a_cancelled_round_certifies_every_hold_and_proposal() {
    let create_fixture = || {
        let mut fixture = open_held_round();
        fixture.cancel_round();
        fixture
    };
    assert_deletions_fail(create_fixture);

    let mut fixture = create_fixture();
    fixture.checkpoint = None;
    assert!(!fixture.run_audit().unwrap().has_certified_events);

    // Without its manifest, the archive does not say which version the round has.
    let mut fixture = create_fixture();
    fixture.certified = None;
    fixture
        .records
        .drain(..fixture.records.len() - 1 - QUORUM.len());
    fixture.assert_finding(&["outage holds"]);
}

#[test]
fn hold_that_the_log_did_not_decide_fails() {
    let mut fixture = Fixture::complete_round();
    let close_time = EXTENDED_CLOSE_TIME;
    (fixture.records).extend(QUORUM.map(|node| sign_record(node, RecordBody::Hold { close_time })));
    fixture.assert_finding(&["outage holds"]);
}

/// No certificate of such a round covers its records.
#[test]
#[should_panic(expected = "known issue: a version 3 archive is valid without its hold")]
fn known_issue_hold_is_deleted_from_a_version_3_archive() {
    let mut fixture = Fixture::open_round_with_format(4, Format::V3).hold_closes();
    fixture.cancel_round();
    let run_audit = |fixture: &Fixture| {
        let mut archive = fixture.encode_archive();
        archive[tally_protocol::archive::MAGIC.len() - 1] = 3;
        audit_bytes(&create_committee(), &archive)
    };
    assert_eq!(run_audit(&fixture).unwrap().holds.len(), 2);
    (fixture.records).retain(|entry| !matches!(get_record_body(entry), RecordBody::Hold { .. }));
    assert!(
        run_audit(&fixture).is_err(),
        "known issue: a version 3 archive is valid without its hold"
    );
}

use tally_protocol::RecordBody;

use crate::fixture::*;

#[test]
#[should_panic(expected = "known issue: the audit passes an archive whose hold was deleted")]
fn known_issue_archive_without_its_hold_records_fails() {
    let mut fixture = Fixture::complete_round();
    let (record_count, close_time) = (fixture.records.len(), EXTENDED_CLOSE_TIME);
    let holds = (1..=3).map(|node| sign_record(node, RecordBody::Hold { close_time }));
    fixture.records.extend(holds);
    assert_eq!(fixture.run_audit().unwrap().holds.len(), 1);

    fixture.records.truncate(record_count);
    assert!(
        fixture.run_audit().is_err(),
        "known issue: the audit passes an archive whose hold was deleted"
    );
}

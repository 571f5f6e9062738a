//! Extensions that are proposed while the committee has no quorum, and no outage.

use tally_sim::{Milestone, Report, select_nodes};

use crate::{create_full_committee, run_to_result};

/// Eight of the 21 nodes are down from 3 s before the close until 5 s after it.
fn propose_extension(offset_ms: i64) -> Report {
    let absence = (select_nodes(14..=21), Milestone::Close.offset_by(5_000));
    let mut scenario =
        create_full_committee(1).with_outage(Milestone::Close.offset_by(-3_000), [absence]);
    scenario.rounds[0].extension_ms = Some((offset_ms, 25_000));
    run_to_result(&scenario)
}

#[test]
fn extension_that_was_proposed_before_the_close_is_adopted_when_the_quorum_returns() {
    let report = propose_extension(-1_500);
    let extended_close = report.get_time(Milestone::ExtendedClose);
    assert!(extended_close.is_some(), "{report:?}");
    assert!(report.get_time(Milestone::Shares) > extended_close);
}

#[test]
fn extension_that_was_proposed_after_the_close_is_declined_when_the_quorum_returns() {
    let report = propose_extension(500);
    assert_eq!(report.get_time(Milestone::ExtendedClose), None);
}

//! Extensions that are undecided while the committee has no quorum, and no outage.

use tally_sim::{Fault, FaultEnd, Milestone, Report, Scenario, select_nodes};

use crate::{create_full_committee, end_at, get_interval_ms, run_to_result};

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

#[test]
fn undecided_extension_delays_the_result_for_a_bounded_time_under_repeated_pauses() {
    // With node 4 down, the extension has two approvals and one objection, and stays undecided.
    let mut scenario = Scenario::new(1, 4, 3).with_fault(
        Milestone::Close.offset_by(-15_000),
        end_at(Milestone::Result),
        Fault::crash(select_nodes([4])),
    );
    scenario.extension_declining_nodes = select_nodes([1]);
    let plan = &mut scenario.rounds[0];
    (plan.bidding_period_ms, plan.claim_period_ms) = (20_000, 60_000);
    plan.extension_ms = Some((-12_000, 600_000));
    for offset_ms in (-5_000..50_000).step_by(9_000) {
        scenario = scenario.with_fault(
            Milestone::Close.offset_by(offset_ms),
            FaultEnd::After(2_000),
            Fault::Pause(select_nodes([2])),
        );
    }
    let report = run_to_result(&scenario);
    assert_eq!(report.get_time(Milestone::ExtendedClose), None);
    let delay_ms = get_interval_ms(&report, Milestone::Close, Milestone::Result);
    assert!(delay_ms < 20_000, "delay_ms = {delay_ms}");
}

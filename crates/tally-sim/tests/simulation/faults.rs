//! The simulator's faults have the effects that scenarios rely on.

use std::time::Duration;

use tally_sim::{Damage, Fault, FaultEnd, Milestone, Scenario, select_nodes};

use crate::run_to_result;

#[test]
fn clock_step_lasts_until_the_fault_ends() {
    let scenario = Scenario::new(1, 4, 3);
    let step = Fault::ClockStep(scenario.nodes(), -3_600_000);
    let start = Milestone::Close.offset_by(1_500);
    let mut scenario = scenario.with_fault(start, FaultEnd::After(20_000), step);
    scenario.rounds[0].has_late_bids = false;
    let report = run_to_result(&scenario);
    let close_time = report.get_time(Milestone::Close).expect("the round opens");
    assert!(report.get_time(Milestone::Seal) > Some(close_time + Duration::from_secs(21)));
}

#[test]
fn node_that_restores_a_backup_after_the_round_ends_it_again() {
    let restore = Fault::Crash {
        nodes: select_nodes([1]),
        data: Damage::Backup(Milestone::Close.offset_by(-1_000)),
        key: Damage::Intact,
    };
    let start = Milestone::Checkpoint.offset_by(5_000);
    let report =
        run_to_result(&Scenario::new(1, 4, 3).with_fault(start, FaultEnd::After(100), restore));
    let end_time = report
        .get_time(Milestone::Checkpoint)
        .expect("the round ends");
    assert!(report.duration > end_time + Duration::from_millis(5_100));
}

//! Schedules that one generated scenario in thousands had (`journal/rare-seeds.md`). The checks of
//! every run are what catches them.

use tally_sim::Milestone::{Close, Open, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Scenario, select_nodes};

use crate::{end_at, run_to_result};

#[test]
fn node_that_still_verifies_dealings_is_needed_for_a_weak_certificate() {
    let mut scenario = Scenario::new(1, 4, 3);
    (scenario.grace_ms, scenario.rounds[0].carrier_count) = (1_000, 24);
    let data_loss = Fault::Crash {
        nodes: select_nodes([2]),
        data: Damage::Empty,
        key: Damage::Intact,
    };
    let scenario = scenario
        .with_fault(Open.offset_by(400), FaultEnd::After(900), data_loss)
        .with_fault(
            Open.offset_by(0),
            end_at(Shares),
            Fault::SlowWorkers(select_nodes([2]), 8_000),
        )
        .with_fault(
            Close.offset_by(-3_000),
            FaultEnd::After(5_500),
            Fault::Partition(select_nodes([1, 2])),
        );
    run_to_result(&scenario);
}

#[test]
fn hold_counts_no_time_from_before_the_quorum_returned() {
    for heal_ms in (900..1_400).step_by(25) {
        let mut scenario = Scenario::new(heal_ms, 3, 2);
        (scenario.delay_ms, scenario.rounds[0].outage_hold_ms) = (0..=2, 8_000);
        scenario.rounds[0].has_late_bids = false;
        let end = FaultEnd::After(5_000 + heal_ms);
        for number in 1..=2 {
            scenario = scenario.with_fault(
                Close.offset_by(-5_000),
                end,
                Fault::Partition(select_nodes([number])),
            );
        }
        run_to_result(&scenario);
    }
}

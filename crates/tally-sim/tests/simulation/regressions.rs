//! Schedules that broke a promise in 0.1.0. They assert nothing of their own, so the checks of
//! every run are what catches them (`journal/true-time-checks.md`).

use tally_protocol::NodeId;
use tally_replica::Directory;
use tally_sim::Milestone::{Checkpoint, Close, Open, Seal, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Scenario, select_nodes};

use crate::{create_full_committee, end_at, run_to_result};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn seven_clocks_step_past_the_close_in_turn() {
    let mut scenario = create_full_committee(1);
    scenario.rounds[0].bidding_period_ms = 60_000;
    for number in 1..=7 {
        let step = Fault::ClockStep(select_nodes([number]), HOUR_MS);
        scenario = scenario.with_fault(
            Open.offset_by(3_000 * i64::from(number)),
            FaultEnd::After(2_000),
            step,
        );
    }
    run_to_result(&scenario);
}

#[test]
fn two_of_seven_clocks_are_an_hour_slow() {
    for seed in 0..8 {
        let mut scenario = Scenario::new(seed, 7, 5);
        scenario.clock_offsets_ms = vec![(NodeId(1), -HOUR_MS), (NodeId(2), -HOUR_MS)];
        run_to_result(&scenario);
    }
}

#[test]
fn thirteen_nodes_restart_before_the_close_and_the_rest_after_it() {
    let restarts = [
        (select_nodes(1..=13), Close.offset_by(-31_000)),
        (select_nodes(14..=21), Close.offset_by(8_000)),
    ];
    let mut scenario = create_full_committee(1).with_outage(Close.offset_by(-32_000), restarts);
    scenario.rounds[0].bidding_period_ms = 40_000;
    run_to_result(&scenario);
}

#[test]
fn seven_restored_nodes_meet_seven_stale_ones_after_the_round() {
    let backup = Close.offset_by(-3_000);
    let restore = Fault::Crash {
        nodes: select_nodes(8..=14),
        data: Damage::Backup(backup),
        key: Damage::Intact,
    };
    let scenario = create_full_committee(1)
        .with_outage(
            backup,
            [(select_nodes(15..=21), Checkpoint.offset_by(3_000))],
        )
        .with_fault(Checkpoint.offset_by(2_000), FaultEnd::After(1_000), restore)
        .with_fault(
            Checkpoint.offset_by(2_000),
            FaultEnd::After(30_000),
            Fault::crash(select_nodes(1..=7)),
        );
    run_to_result(&scenario);
}

#[test]
fn isolated_entry_node_restarts_before_the_set_closes() {
    let entry_node = select_nodes([1]);
    let mut scenario = Scenario::new(1, 4, 3)
        .with_fault(
            Close.offset_by(-3_000),
            FaultEnd::After(5_500),
            Fault::Partition(entry_node),
        )
        .with_fault(
            Close.offset_by(2_400),
            FaultEnd::After(100),
            Fault::crash(entry_node),
        );
    scenario.rounds[0].carrier_count = 40;
    run_to_result(&scenario);
}

/// The generator of 0.1.0 drew this from the same seed. Node 4 restarts with workers so slow that
/// it gets the batches of node 2 before it has executed its log and knows the deadline.
#[test]
fn restarted_node_gets_a_timely_batch_before_it_knows_the_deadline() {
    let mut scenario = Scenario::new(5_001_423, 4, 3);
    scenario.enlarge_first_round();
    scenario.rounds[0].bidding_period_ms = 7_802;
    (
        scenario.sync_ms,
        scenario.encoding_probability,
        scenario.grace_ms,
    ) = (0..=1, 0.02, 1_000);
    scenario.clock_offsets_ms = (1..).map(NodeId).zip([-12, 20, 8, -6]).collect();
    let (all, select) = (scenario.nodes(), |numbers: &[u8]| {
        select_nodes(numbers.iter().copied())
    });
    let faults = [
        (-2_479, 15, Fault::JobBacklog(select(&[3]))),
        (
            -2_371,
            257,
            Fault::OneWayPartition {
                from: all,
                to: select(&[2]),
            },
        ),
        (-2_170, 27, Fault::crash(select(&[3, 4]))),
        (
            -2_139,
            247,
            Fault::SlowDisk(select(&[3, 4]), Directory::Data, 100),
        ),
        (-1_970, 3, Fault::Partition(select(&[4]))),
        (-1_791, 211, Fault::crash(select(&[1, 3]))),
        (
            -1_763,
            381,
            Fault::UnreliableLinks {
                nodes: select(&[1, 3]),
                probability: 0.1,
                max_delay_ms: 0,
            },
        ),
        (
            -1_509,
            23,
            Fault::OneWayPartition {
                from: select(&[2, 4]),
                to: select(&[1, 4]),
            },
        ),
        (-12, 5_610, Fault::Partition(select(&[2, 4]))),
    ];
    for (offset_ms, duration_ms, fault) in faults {
        scenario = scenario.with_fault(
            Close.offset_by(offset_ms),
            FaultEnd::After(duration_ms),
            fault,
        );
    }
    let links = Fault::LimitedBandwidth {
        nodes: all,
        bytes_per_second: 694_127,
        buffer_ms: 300,
    };
    let scenario = scenario
        .with_fault(
            Seal.offset_by(15),
            FaultEnd::After(7_014),
            Fault::crash(select(&[2, 4])),
        )
        .with_fault(Open.offset_by(0), end_at(Shares), links)
        .with_fault(
            Open.offset_by(0),
            end_at(Shares),
            Fault::SlowWorkers(all, 3_000),
        );
    run_to_result(&scenario);
}

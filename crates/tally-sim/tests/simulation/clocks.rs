//! Wrong or misread clocks must not let a late bid count, or make a timely one late.

use tally_protocol::NodeId;
use tally_sim::Milestone::{Close, Open, Shares};
use tally_sim::{Fault, FaultEnd, MaliciousBehaviour, Promise, Scenario, select_nodes};

use crate::{create_full_committee, end_at, run_scenario, run_to_result};

/// Sets the clocks of each group of nodes back by a minute, between two times relative to the close.
fn step_clocks_back(scenario: Scenario, steps: &[(&[u8], i64, i64)]) -> Scenario {
    steps
        .iter()
        .fold(scenario, |scenario, (nodes, start_ms, end_ms)| {
            scenario.with_fault(
                Close.offset_by(*start_ms),
                FaultEnd::At(Close.offset_by(*end_ms)),
                Fault::ClockStep(select_nodes(nodes.iter().copied()), -60_000),
            )
        })
}

#[test]
fn clocks_that_step_back_in_turn_without_a_quorum_reopen_no_deadline() {
    let restarts = [(select_nodes(8..=21), Close.offset_by(31_000))];
    let scenario = create_full_committee(1).with_outage(Close.offset_by(-3_000), restarts);
    let steps: [(&[u8], _, _); 2] = [
        (&[1], -1_000, 22_000),
        (&[2, 3, 4, 5, 6, 7], 22_000, 27_000),
    ];
    let report = run_to_result(&step_clocks_back(scenario, &steps));
    assert_eq!(report.counted_late_bid_count, 0);
}

#[test]
fn one_slow_clock_at_a_time_reopens_no_deadline() {
    for seed in 0..4 {
        let restarts = [(select_nodes(4..=7), Close.offset_by(31_000))];
        let scenario = Scenario::new(seed, 7, 5).with_outage(Close.offset_by(-3_000), restarts);
        let steps: [(&[u8], _, _); 3] = [
            (&[1], -1_000, 10_000),
            (&[2], 13_000, 18_000),
            (&[3], 21_000, 26_000),
        ];
        let report = run_to_result(&step_clocks_back(scenario, &steps));
        assert_eq!(report.counted_late_bid_count, 0);
    }
}

/// From seed 1016535. The three nodes that run are a weak quorum, and each is slow for a while.
#[test]
fn nodes_that_admit_one_late_bid_in_turn_do_not_certify_it() {
    for seed in 0..4 {
        let restarts = [(select_nodes([1, 2, 4, 7]), Close.offset_by(13_000))];
        let scenario = Scenario::new(seed, 7, 5).with_outage(Close.offset_by(-1_400), restarts);
        let steps: [(&[u8], _, _); 2] = [(&[6, 7], -5_000, 6_000), (&[3, 5], 9_000, 11_000)];
        let report = run_to_result(&step_clocks_back(scenario, &steps));
        assert_eq!(report.counted_late_bid_count, 0);
    }
}

/// From seed 1041126. Node 6 admits a late bid while it hears only node 1. Node 4 is alone, and its
/// clock is slow when the split ends. The three are a weak quorum.
#[test]
fn clocks_that_step_back_in_turn_during_a_split_reopen_no_deadline() {
    for seed in 0..8 {
        let restarts = [(select_nodes([2, 3, 5]), Close.offset_by(20_000))];
        let split = Fault::Partition(select_nodes([1, 6]));
        let mut scenario = Scenario::new(seed, 6, 4)
            .with_outage(Close.offset_by(-4_000), restarts)
            .with_fault(Close.offset_by(-4_000), FaultEnd::After(17_000), split);
        scenario.grace_ms = 1_000;
        let steps: [(&[u8], _, _); 2] = [(&[6], -500, 2_100), (&[4], 4_300, 18_000)];
        let report = run_to_result(&step_clocks_back(scenario, &steps));
        assert_eq!(report.counted_late_bid_count, 0);
    }
}

/// From seed 7706432. Nodes 2, 6 and 8 resume with heartbeats that were queued during their pause.
/// Two of them had just restarted, so those heartbeats echo a later time than their clocks show.
#[test]
fn heartbeats_that_echo_an_earlier_run_do_not_turn_the_time_back() {
    for seed in 0..12 {
        let mut scenario = Scenario::new(seed, 9, 6);
        (scenario.grace_ms, scenario.delay_ms) = (1_000, 0..=2);
        scenario.malicious = vec![(NodeId(3), MaliciousBehaviour::LateBidInjection)];
        scenario.rounds[0].bidding_period_ms = 7_500;
        let (restart, pause) = (select_nodes([2, 6, 7, 9]), select_nodes([2, 5, 6, 8]));
        let resumption = FaultEnd::At(Close.offset_by(7_700 + 50 * seed as i64));
        let scenario = scenario
            .with_fault(
                Close.offset_by(-235),
                FaultEnd::After(127),
                Fault::crash(restart),
            )
            .with_fault(Close.offset_by(-850), resumption, Fault::Pause(pause));
        run_to_result(&scenario);
    }
}

/// From seeds 422 and 1221. Node 1 keeps the right time only through its peers' heartbeats, and the
/// burst delays each of those by the 300 ms of a link's buffer.
#[test]
fn node_with_a_wrong_clock_keeps_the_close_while_the_links_are_full() {
    for step_ms in [3_600_000, 1_500, -3_600_000] {
        let mut scenario = Scenario::new(1, 4, 3);
        scenario.enlarge_first_round();
        scenario.delay_ms = 0..=2;
        let links = Fault::LimitedBandwidth {
            nodes: scenario.nodes(),
            bytes_per_second: 300_000,
            buffer_ms: 300,
        };
        let (start, end) = (Open.offset_by(0), end_at(Shares));
        let step = Fault::ClockStep(select_nodes([1]), step_ms);
        let scenario = (scenario.with_fault(start, end, links)).with_fault(start, end, step);
        let report = run_to_result(&scenario);
        assert!(report.max_link_backlog.as_millis() > 300, "{report:?}");
        assert_eq!(report.timely_refused_as_late_count, 0);
    }
}

#[test]
fn nodes_that_start_with_slow_clocks_in_a_split_admit_no_late_bid() {
    for seed in 0..12 {
        let (nodes, start) = (select_nodes(1..=2), Close.offset_by(-5_000));
        let scenario = Scenario::new(seed, 7, 5)
            .with_outage(start, [(nodes, Close.offset_by(-4_000))])
            .with_fault(start, FaultEnd::After(6_600), Fault::Partition(nodes));
        let report = run_to_result(&step_clocks_back(scenario, &[(&[1, 2], -4_500, 5_000)]));
        assert_eq!(report.counted_late_bid_count, 0);
    }
}

#[test]
fn clock_that_is_corrected_in_a_split_declines_no_timely_bid() {
    let create_scenario = |seed, correction_ms| {
        let correction = FaultEnd::At(Close.offset_by(correction_ms));
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_fault(
                Open.offset_by(0),
                correction,
                Fault::ClockStep(select_nodes(3..=4), 900),
            )
            .with_fault(
                Close.offset_by(-9_000),
                FaultEnd::After(18_000),
                Fault::Partition(select_nodes(3..=4)),
            );
        (
            scenario.rounds[0].bidding_period_ms,
            scenario.rounds[0].carrier_count,
        ) = (15_000, 20);
        scenario
    };
    for (seed_count, correction_ms) in [(4, -11_000), (32, -4_000)] {
        for seed in 0..seed_count {
            run_scenario(&create_scenario(seed, correction_ms));
        }
    }
}

/// The cut-off nodes see the same as if all clocks had been right, and theirs had then stepped back.
#[test]
#[should_panic(expected = "known issue: a corrected clock keeps the committee's lead in a split")]
fn known_issue_clock_keeps_a_lead_that_the_whole_committee_shared() {
    for seed in 0..32 {
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_fault(
                Open.offset_by(0),
                FaultEnd::At(Close.offset_by(-4_000)),
                Fault::ClockStep(select_nodes(1..=4), 900),
            )
            .with_fault(
                Close.offset_by(-9_000),
                FaultEnd::After(18_000),
                Fault::Partition(select_nodes(3..=4)),
            );
        let plan = &mut scenario.rounds[0];
        (plan.bidding_period_ms, plan.carrier_count) = (15_000, 20);
        if let Err(violation) = scenario.run() {
            assert_eq!(violation.promise, Promise::P7, "{violation}");
            panic!(
                "known issue: a corrected clock keeps the committee's lead in a split: {violation}"
            );
        }
    }
}

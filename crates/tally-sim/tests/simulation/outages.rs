//! Outages across a deadline: the hold of the result, and the suspension of the claim period.

use tally_sim::Milestone::{Checkpoint, Close, ExtendedClose, Result, Seal, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Milestone, Report, Scenario, select_nodes};

use crate::parallel::run_cases;
use crate::{create_full_committee, end_at, get_interval_ms, run_to_end, run_to_result};

const HOLD_MS: u64 = 30_000;
/// Two grace periods, and the nil views after a restart.
const SEAL_TIMEOUT_MS: u64 = 8_000;

fn create_round_with_hold(seed: u64) -> Scenario {
    let mut scenario = create_full_committee(seed);
    scenario.rounds[0].outage_hold_ms = HOLD_MS;
    scenario.rounds[0].claim_period_ms = 0;
    scenario.rounds[0].carrier_count = 12;
    scenario
}

/// Crashes all nodes between two times relative to the close.
fn crash_committee(scenario: Scenario, start_ms: i64, end_ms: i64) -> Scenario {
    let restarts = [(scenario.nodes(), Close.offset_by(end_ms))];
    scenario.with_outage(Close.offset_by(start_ms), restarts)
}

/// All nodes are down from 2 s before the close until 5 s after it.
fn create_held_round(seed: u64) -> Scenario {
    crash_committee(create_round_with_hold(seed), -2_000, 5_000)
}

/// Asserts that the first seal, and the first partial decryption, come soon after `expected_ms`.
#[track_caller]
fn assert_sealed_after(report: &Report, start: Milestone, expected_ms: u64) {
    let times_ms = [Seal, Shares].map(|end| get_interval_ms(report, start, end));
    let expected = expected_ms..expected_ms + SEAL_TIMEOUT_MS;
    assert!(
        times_ms.iter().all(|time_ms| expected.contains(time_ms)),
        "{times_ms:?} is not in {expected:?}"
    );
}

#[test]
fn outage_at_the_close_holds_the_result_from_the_return_of_the_quorum() {
    assert_sealed_after(
        &run_to_result(&create_held_round(1)),
        Close,
        5_000 + HOLD_MS,
    );
}

/// With 14 nodes, the decision waits 3 s for the reports of the others.
#[test]
fn hold_that_is_shorter_than_its_decision_is_recorded() {
    let restarts = [
        (select_nodes(1..=14), Close.offset_by(5_000)),
        (select_nodes(15..=21), Close.offset_by(20_000)),
    ];
    let mut scenario = create_round_with_hold(1).with_outage(Close.offset_by(-2_000), restarts);
    scenario.rounds[0].outage_hold_ms = 1_000;
    assert_eq!(run_to_result(&scenario).held_close_count, 1);
}

#[test]
fn long_outage_that_ends_before_the_close_holds_the_result() {
    let mut scenario = crash_committee(create_round_with_hold(2), -14_000, -3_000);
    scenario.rounds[0].bidding_period_ms = 20_000;
    assert_sealed_after(&run_to_result(&scenario), Close, HOLD_MS - 200);
}

#[test]
fn short_outage_in_the_last_seconds_holds_the_result() {
    let mut scenario = crash_committee(create_round_with_hold(17), -9_000, -700);
    scenario.rounds[0].bidding_period_ms = 20_000;
    assert_sealed_after(&run_to_result(&scenario), Close, HOLD_MS - 200);
    let scenario = crash_committee(create_round_with_hold(17), -5_000, -2_000);
    assert_sealed_after(&run_to_result(&scenario), Close, HOLD_MS - 200);
}

/// No single stall is longer than a second.
#[test]
fn nodes_that_are_starved_of_cpu_across_the_close_hold_the_result() {
    let mut scenario = create_round_with_hold(18);
    for start_ms in (-5_500..1_000).step_by(1_000) {
        let stall = Fault::Pause(scenario.nodes());
        scenario = scenario.with_fault(Close.offset_by(start_ms), FaultEnd::After(950), stall);
    }
    assert_sealed_after(&run_to_result(&scenario), Close, HOLD_MS - 200);
}

#[test]
fn one_slow_second_causes_no_hold() {
    for start_ms in [-3_000, -1_100, -500] {
        let scenario = create_round_with_hold(19);
        let stall = Fault::Pause(scenario.nodes());
        let scenario =
            scenario.with_fault(Close.offset_by(start_ms), FaultEnd::After(1_000), stall);
        assert_sealed_after(&run_to_result(&scenario), Close, 2_000);
    }
}

#[test]
fn five_paused_and_two_slow_nodes_cause_no_hold() {
    let slow_links = Fault::UnreliableLinks {
        nodes: select_nodes([15, 16]),
        probability: 0.0,
        max_delay_ms: 3_000,
    };
    let scenario = [Fault::Pause(select_nodes(17..=21)), slow_links]
        .into_iter()
        .fold(create_round_with_hold(20), |scenario, fault| {
            scenario.with_fault(Close.offset_by(-5_000), end_at(Result), fault)
        });
    assert_sealed_after(&run_to_result(&scenario), Close, 2_000);
}

/// Nodes 1 to 8 run at the close. Two of them stop, and the 13 others return at 5 s. Node 7 then
/// restarts at `restart_ms`, with the seventh report of no outage.
fn create_round_with_late_report(restart_ms: i64) -> Scenario {
    let restarts = [
        (select_nodes([7]), Close.offset_by(restart_ms)),
        (select_nodes([8]), Checkpoint.offset_by(0)),
    ];
    create_round_with_hold(21)
        .with_outage(
            Close.offset_by(-3_000),
            [(select_nodes(9..=21), Close.offset_by(5_000))],
        )
        .with_outage(Close.offset_by(2_000), restarts)
}

#[test]
fn hold_lasts_as_shown_when_a_node_without_an_outage_returns() {
    // Nodes 1 to 6 have heard eight reports of no outage, and so seal before the log decides.
    let mut scenario = create_round_with_late_report(15_000);
    assert!(get_interval_ms(&run_to_result(&scenario), Close, Shares) >= 5_000 + HOLD_MS);
    scenario.rounds[0].extension_ms = Some((25_000, 40_000));
    let report = run_to_result(&scenario);
    assert!(get_interval_ms(&report, ExtendedClose, Shares) < SEAL_TIMEOUT_MS);
}

/// The checker of every run requires that a hold which a node has shown lasts.
#[test]
fn report_that_races_the_hold_leaves_a_whole_hold_or_none() {
    let is_held = |restart_ms| {
        let report = run_to_result(&create_round_with_late_report(restart_ms));
        get_interval_ms(&report, Close, Shares) > HOLD_MS
    };
    let outcomes = run_cases((7_600..9_600).step_by(200), is_held);
    assert!(
        outcomes.contains(&true) && outcomes.contains(&false),
        "{outcomes:?}"
    );
}

#[test]
fn split_into_three_parts_holds_the_result() {
    let scenario = [1..=7, 8..=14]
        .into_iter()
        .fold(create_round_with_hold(3), |scenario, part| {
            scenario.with_fault(
                Close.offset_by(-2_000),
                FaultEnd::After(7_000),
                Fault::Partition(select_nodes(part)),
            )
        });
    assert_sealed_after(&run_to_result(&scenario), Close, 5_000 + HOLD_MS);
}

#[test]
fn outage_that_starts_within_a_liveness_timeout_of_the_close_holds_the_result() {
    let pause = Fault::Pause(select_nodes(8..=21));
    let scenario =
        create_round_with_hold(22).with_fault(Close.offset_by(-200), FaultEnd::After(5_200), pause);
    assert_sealed_after(&run_to_result(&scenario), Close, 4_500 + HOLD_MS);
}

#[test]
fn outage_that_starts_in_key_generation_holds_the_result() {
    for create_fault in [Fault::crash, Fault::Pause] {
        let mut scenario = Scenario::new(23, 4, 3);
        (
            scenario.rounds[0].outage_hold_ms,
            scenario.rounds[0].bidding_period_ms,
        ) = (HOLD_MS, 45_000);
        let (end, fault) = (FaultEnd::After(39_000), create_fault(scenario.nodes()));
        let scenario = scenario.with_fault(Milestone::Dealing.offset_by(0), end, fault);
        assert_sealed_after(&run_to_result(&scenario), Close, HOLD_MS - 200);
    }
}

/// Stalled workers prolong key generation beyond the simulator's three short timeouts, so that it is an
/// outage unless their time is allowed for.
#[test]
fn key_generation_with_a_quorum_holds_the_result_only_if_it_outlasts_its_timeouts() {
    for (stall_ms, bidding_period_ms, expected_ms) in [
        (27_000, 60_000, 0),
        (35_000, 60_000, HOLD_MS - 200),
        (19_000, 23_000, HOLD_MS - 200),
    ] {
        let mut scenario = Scenario::new(24, 4, 3);
        let plan = &mut scenario.rounds[0];
        (plan.outage_hold_ms, plan.bidding_period_ms) = (HOLD_MS, bidding_period_ms);
        let (end, fault) = (
            FaultEnd::After(stall_ms),
            Fault::JobBacklog(scenario.nodes()),
        );
        let scenario = scenario.with_fault(Milestone::Dealing.offset_by(0), end, fault);
        assert_sealed_after(&run_to_result(&scenario), Close, expected_ms);
    }
}

#[test]
fn batches_that_arrive_during_a_split_do_not_hide_the_outage() {
    let mut scenario = Scenario::new(16, 6, 4);
    (
        scenario.rounds[0].outage_hold_ms,
        scenario.rounds[0].carrier_count,
    ) = (HOLD_MS, 120);
    let heal = FaultEnd::At(Close.offset_by(5_000));
    let links = Fault::SlowBulkLinks(scenario.nodes(), 5_000);
    scenario = scenario.with_fault(Milestone::Open.offset_by(0), heal, links);
    for part in [1..=2, 3..=4] {
        let split = Fault::Partition(select_nodes(part));
        scenario = scenario.with_fault(Close.offset_by(-3_000), heal, split);
    }
    assert_sealed_after(&run_to_result(&scenario), Close, 5_000 + HOLD_MS);
}

/// The first group resumes without a quorum, and reads what the second sent before its own pause.
#[test]
fn queued_heartbeats_do_not_shorten_the_hold() {
    let mut scenario = Scenario::new(15, 9, 6);
    (scenario.grace_ms, scenario.delay_ms) = (1_000, 1..=120);
    scenario.rounds[0].bidding_period_ms = 20_000;
    scenario.rounds[0].outage_hold_ms = HOLD_MS;
    for (nodes, start_ms, end_ms) in [(1..=4, -5_000, 7_000), (5..=9, -4_500, 19_000)] {
        scenario = scenario.with_fault(
            Close.offset_by(start_ms),
            FaultEnd::At(Close.offset_by(end_ms)),
            Fault::Pause(select_nodes(nodes)),
        );
    }
    assert_sealed_after(&run_to_result(&scenario), Close, 19_000 + HOLD_MS - 200);
}

#[test]
fn restarts_do_not_renew_the_hold() {
    let scenario = crash_committee(create_held_round(4), 25_000, 26_000);
    assert_sealed_after(&run_to_result(&scenario), Close, 6_000 + HOLD_MS);
}

#[test]
fn nodes_that_join_during_the_hold_do_not_renew_it() {
    let restarts = [
        (select_nodes(1..=14), Close.offset_by(5_000)),
        (select_nodes(15..=21), Close.offset_by(25_000)),
    ];
    let scenario = create_round_with_hold(5)
        .with_outage(Close.offset_by(-2_000), restarts)
        .with_fault(
            Close.offset_by(27_000),
            end_at(Checkpoint),
            Fault::crash(select_nodes(1..=7)),
        );
    assert_sealed_after(&run_to_result(&scenario), Close, 5_000 + HOLD_MS);
}

#[test]
fn extension_that_was_proposed_without_a_quorum_is_adopted_after_the_outage() {
    let mut scenario = create_held_round(6).with_fault(
        Close.offset_by(-4_000),
        FaultEnd::At(Close.offset_by(5_000)),
        Fault::crash(select_nodes(14..=21)),
    );
    scenario.rounds[0].extension_ms = Some((-3_500, 20_000));
    assert_sealed_after(&run_to_result(&scenario), ExtendedClose, 0);
}

#[test]
fn extension_that_is_nearly_over_when_it_is_adopted_is_held_again() {
    let mut scenario = create_held_round(7);
    scenario.rounds[0].extension_ms = Some((10_000, 13_000));
    assert_sealed_after(&run_to_result(&scenario), ExtendedClose, HOLD_MS - 200);
}

#[test]
fn cancellation_during_the_hold_decrypts_nothing() {
    let mut scenario = create_held_round(8);
    scenario.rounds[0].cancellation_ms = Some(25_000);
    let report = run_to_end(&scenario);
    assert_eq!(
        (report.cancellation_count, report.get_time(Shares)),
        (1, None)
    );
}

#[test]
fn release_ends_the_hold() {
    let mut scenario = create_held_round(9);
    scenario.rounds[0].release_ms = Some(15_000);
    assert_sealed_after(&run_to_result(&scenario), Close, 15_000);
}

#[test]
fn claim_period_is_still_suspended_after_a_release() {
    let mut scenario = crash_committee(Scenario::new(9, 4, 3), -2_000, 5_000).with_fault(
        Result.offset_by(500),
        FaultEnd::After(20_000),
        Fault::crash(select_nodes(1..=2)),
    );
    let plan = &mut scenario.rounds[0];
    (plan.outage_hold_ms, plan.release_ms, plan.claim_period_ms) = (HOLD_MS, Some(8_000), 15_000);
    // All of only five carriers can draw a time in the outage, and then no bid counts.
    plan.carrier_count = 24;
    let duration_ms = get_interval_ms(&run_to_result(&scenario), Result, Checkpoint);
    assert!(duration_ms >= 33_000, "{duration_ms}");
}

#[test]
fn faults_that_leave_the_committee_able_to_take_bids_cause_no_hold() {
    let (start, end) = (
        Close.offset_by(-3_000),
        FaultEnd::At(Close.offset_by(3_000)),
    );
    let swap = [(select_nodes(15..=21), Close.offset_by(3_000))];
    let scenarios = [
        create_round_with_hold(10).with_fault(start, end, Fault::Partition(select_nodes(1..=10))),
        crash_committee(create_round_with_hold(11), -4_000, -3_000),
        crash_committee(create_round_with_hold(12), 500, 3_000),
        // Exactly 14 nodes are live, and 7 of them have just returned.
        create_round_with_hold(13)
            .with_outage(start, swap)
            .with_fault(
                Close.offset_by(500),
                end_at(Checkpoint),
                Fault::crash(select_nodes(1..=7)),
            ),
    ];
    for (mut scenario, expected_ms) in scenarios.into_iter().zip([3_000, 2_000, 3_000, 3_000]) {
        scenario.rounds[0].extension_ms = Some((300, 20_000));
        let report = run_to_result(&scenario);
        assert_sealed_after(&report, Close, expected_ms);
        assert_eq!(report.get_time(ExtendedClose), None);
    }
}

#[test]
fn claim_period_counts_only_time_with_a_quorum() {
    let mut scenario = Scenario::new(14, 7, 5);
    // Every carrier starts to send its claims during the outage.
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].claim_period_ms,
    ) = (12, 15_000);
    for fault in [
        Fault::crash(scenario.nodes()),
        Fault::crash(select_nodes(1..=3)),
        Fault::Pause(scenario.nodes()),
    ] {
        let report = run_to_result(&scenario.clone().with_fault(
            Result.offset_by(20),
            FaultEnd::After(30_000),
            fault,
        ));
        assert!(report.claim_count > 0);
        assert_eq!(report.unrecorded_claim_count, 0);
        let duration_ms = get_interval_ms(&report, Result, Checkpoint);
        assert!((47_000..56_000).contains(&duration_ms), "{duration_ms}");
    }
}

/// From seed 31004648. Three nodes lose their data just after the first seals, and then vote for a
/// hold. Peers still have those seals.
#[test]
fn hold_that_is_decided_after_the_first_seals_lasts_and_ends() {
    let is_held = |seed| {
        let mut scenario = Scenario::new(seed, 6, 4);
        scenario.rounds = create_round_with_hold(seed).rounds;
        let restarts = [
            (select_nodes([2, 6]), Close.offset_by(4_000)),
            (select_nodes([4]), Checkpoint.offset_by(0)),
        ];
        let data_loss = Fault::Crash {
            nodes: select_nodes([1, 3, 5]),
            data: Damage::Empty,
            key: Damage::Intact,
        };
        let scenario = (scenario.with_outage(Close.offset_by(-2_500), restarts)).with_fault(
            Seal.offset_by(2),
            FaultEnd::After(70),
            data_loss,
        );
        get_interval_ms(&run_to_result(&scenario), Close, Shares) > HOLD_MS
    };
    let outcomes = Vec::from_iter((0..10).map(is_held));
    assert!(outcomes.contains(&true), "{outcomes:?}");
}

/// Three groups of seven nodes are down for 12 s each: the same two, two in turn, or five at once.
#[test]
fn restarts_hold_the_result_only_if_they_overlap() {
    let is_held = |seed, groups: [(u8, u8); 3]| {
        let mut scenario = Scenario::new(seed, 7, 5);
        let plan = &mut scenario.rounds[0];
        (plan.bidding_period_ms, plan.outage_hold_ms) = (80_000, 20_000);
        for ((first, last), offset_ms) in groups.into_iter().zip([-70_000, -50_000, -32_000]) {
            scenario = scenario.with_fault(
                Close.offset_by(offset_ms),
                FaultEnd::After(12_000),
                Fault::crash(select_nodes(first..=last)),
            );
        }
        let statuses = run_to_result(&scenario).statuses;
        statuses.iter().any(|accepted| accepted.status.is_held)
    };
    assert!(!is_held(0, [(1, 2); 3]));
    for seed in 0..16 {
        assert!(!is_held(seed, [(1, 2), (3, 4), (5, 6)]), "seed {seed}");
    }
    assert!(is_held(0, [(1, 5), (3, 4), (6, 7)]));
}

/// The nodes are down for 2 s, long before the close. They have stored no round, or no uptime in it.
#[test]
fn crash_as_a_short_round_opens_causes_no_hold() {
    let starts = [
        Milestone::Confirmation.offset_by(0),
        Milestone::Open.offset_by(0),
    ];
    for (seed, start) in (0..8).zip(starts.into_iter().cycle()) {
        let mut scenario = Scenario::new(seed, 4, 3);
        let plan = &mut scenario.rounds[0];
        (plan.bidding_period_ms, plan.outage_hold_ms) = (40_000, HOLD_MS);
        let crash = Fault::crash(scenario.nodes());
        let report = run_to_result(&scenario.with_fault(start, FaultEnd::After(2_000), crash));
        assert_eq!(report.held_close_count, 0, "{seed}");
    }
}

#[test]
fn long_outage_from_the_opening_of_a_short_round_holds_the_result() {
    let mut scenario = Scenario::new(1, 4, 3);
    let plan = &mut scenario.rounds[0];
    (plan.bidding_period_ms, plan.outage_hold_ms) = (40_000, HOLD_MS);
    let (start, crash) = (Milestone::Open.offset_by(0), Fault::crash(scenario.nodes()));
    let report = run_to_result(&scenario.with_fault(start, FaultEnd::After(12_000), crash));
    assert_eq!(report.held_close_count, 1);
}

/// Returns disconnections of six nodes' bulk channels that leave no quorum: of all, and of two halves.
fn list_bulk_outages() -> [Fault; 2] {
    [(1..=6, 1..=6), (1..=3, 4..=6)]
        .map(|(first, second)| Fault::BulkDisconnection(select_nodes(first), select_nodes(second)))
}

#[test]
fn claim_period_does_not_run_while_lost_bulk_connections_stop_the_log() {
    for fault in list_bulk_outages() {
        let mut scenario = Scenario::new(1, 6, 4);
        (
            scenario.rounds[0].claim_period_ms,
            scenario.rounds[0].carrier_count,
        ) = (20_000, 24);
        let scenario = scenario.with_fault(Result.offset_by(500), FaultEnd::After(40_000), fault);
        let duration_ms = get_interval_ms(&run_to_result(&scenario), Result, Checkpoint);
        assert!(duration_ms > 55_000, "{duration_ms}");
    }
}

/// The exchange proposes its extension in the fault, 5 s after the close.
#[test]
fn hold_does_not_run_while_lost_bulk_connections_stop_the_log() {
    for fault in list_bulk_outages() {
        let mut scenario = crash_committee(Scenario::new(1, 6, 4), -2_000, 1_000);
        let plan = &mut scenario.rounds[0];
        (plan.outage_hold_ms, plan.extension_ms) = (15_000, Some((5_000, 60_000)));
        let end = FaultEnd::At(Close.offset_by(40_000));
        let report = run_to_result(&scenario.with_fault(Close.offset_by(4_000), end, fault));
        assert!(get_interval_ms(&report, Close, Seal) > 60_000);
    }
}

#[test]
fn extension_that_is_pending_through_a_split_of_the_bulk_connections_is_adopted() {
    let ([_, split], mut scenario) = (list_bulk_outages(), Scenario::new(1, 6, 4));
    scenario.rounds[0].extension_ms = Some((-3_000, 40_000));
    let end = FaultEnd::At(Close.offset_by(15_000));
    let report = run_to_result(&scenario.with_fault(Close.offset_by(-5_000), end, split));
    assert!(get_interval_ms(&report, Close, Seal) > 40_000);
}

/// Exactly a quorum runs, and each of its nodes lacks one bulk connection. The others relay batches.
#[test]
fn hold_and_claim_period_end_although_no_node_has_bulk_connections_to_a_quorum() {
    let restarts = [
        (select_nodes(1..=4), Close.offset_by(1_000)),
        (select_nodes(5..=6), Checkpoint.offset_by(0)),
    ];
    let mut scenario = Scenario::new(1, 6, 4).with_outage(Close.offset_by(-2_000), restarts);
    scenario.rounds[0].outage_hold_ms = 10_000;
    for [first, second] in [[1, 2], [3, 4]] {
        let fault = Fault::BulkDisconnection(select_nodes([first]), select_nodes([second]));
        scenario = scenario.with_fault(Close.offset_by(2_000), end_at(Checkpoint), fault);
    }
    assert_eq!(run_to_result(&scenario).held_close_count, 1);
}

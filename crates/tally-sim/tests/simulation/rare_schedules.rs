//! Schedules that one generated scenario in thousands had (`journal/rare-seeds.md`). The checks of
//! every run are what catches them.

use tally_protocol::NodeId;
use tally_sim::Milestone::{Checkpoint, Close, Open, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Scenario, select_nodes};

use crate::{end_at, run_to_end, run_to_result};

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

/// In the queue of node 3, only node 2 says that it hears node 3, and only node 1 is fresh.
#[test]
fn resumed_node_counts_no_quorum_from_its_queue() {
    for crash_ms in (0..500).step_by(50) {
        let mut scenario = Scenario::new(1, 3, 2);
        (scenario.delay_ms, scenario.rounds[0].outage_hold_ms) = (0..=2, 8_000);
        let end = |offset_ms| FaultEnd::At(Close.offset_by(offset_ms));
        let scenario = scenario
            .with_fault(
                Close.offset_by(-6_000),
                end(400),
                Fault::Pause(select_nodes([3])),
            )
            .with_fault(
                Close.offset_by(-5_500 + crash_ms),
                end(7_000),
                Fault::Partition(select_nodes([2])),
            )
            .with_fault(
                Close.offset_by(300),
                end(3_000),
                Fault::Partition(select_nodes([1])),
            );
        run_to_result(&scenario);
    }
}

/// The crash damages the caches. Node 2 returns after the round, and has none of its own.
/// Node 1 or node 3 must end with every certificate. Backfill restores the other.
#[test]
fn certificates_that_a_crash_has_lost_are_collected_before_the_end() {
    for seed in 0..40 {
        let restarts = [
            (select_nodes([1, 3]), Close.offset_by(13_000)),
            (select_nodes([2]), Checkpoint.offset_by(700)),
        ];
        let mut scenario = Scenario::new(seed, 3, 2);
        scenario.rounds[0].carrier_count = 24;
        let report = run_to_result(&scenario.with_outage(Close.offset_by(-1_500), restarts));
        assert_eq!(report.lost_outcome_count, 0, "{seed}");
        assert!(report.lost_certificate_count < 2, "{seed}");
    }
}

/// The crash damages the caches of the nodes that have not ended the round yet.
#[test]
fn outcomes_that_a_crash_at_the_checkpoint_has_lost_are_computed_again() {
    for seed in 0..40 {
        let scenario = Scenario::new(seed, 4, 3);
        let restarts = [(scenario.nodes(), Checkpoint.offset_by(1_000))];
        let report = run_to_result(&scenario.with_outage(Checkpoint.offset_by(1), restarts));
        assert_eq!(report.lost_outcome_count, 0, "{seed}");
    }
}

/// A peer's checkpoint arrives before the workers have computed the outcomes.
#[test]
fn checkpoint_of_a_peer_is_followed_only_after_lost_outcomes_are_computed() {
    for seed in 0..10 {
        let scenario = Scenario::new(seed, 4, 3);
        let nodes = scenario.nodes();
        let scenario = scenario
            .with_outage(
                Checkpoint.offset_by(1),
                [(nodes, Checkpoint.offset_by(1_000))],
            )
            .with_fault(
                Checkpoint.offset_by(500),
                FaultEnd::After(3_000),
                Fault::SlowWorkers(nodes, 200),
            );
        assert_eq!(run_to_result(&scenario).lost_outcome_count, 0, "{seed}");
    }
}

/// Only nodes 1 and 4 have the last batches of their side, and node 4 stays down.
#[test]
fn weak_certificate_outlasts_the_restart_of_its_holder() {
    let mut scenario = Scenario::new(1, 4, 3);
    scenario.rounds[0].carrier_count = 24;
    let restarts = [
        (select_nodes([1]), Close.offset_by(9_000)),
        (select_nodes([4]), Shares.offset_by(0)),
    ];
    let scenario = scenario
        .with_fault(
            Close.offset_by(-1_300),
            FaultEnd::After(10_000),
            Fault::Partition(select_nodes([2, 3])),
        )
        .with_outage(Close.offset_by(8_000), restarts);
    run_to_result(&scenario);
}

/// Node 4 is alone with its batches when they are damaged, and finds that out after the outage.
#[test]
fn submission_whose_batch_was_damaged_is_admitted_again() {
    let mut scenario = Scenario::new(1, 4, 3);
    let plan = &mut scenario.rounds[0];
    (plan.carrier_count, plan.extension_ms) = (24, Some((-5_000, 40_000)));
    let scenario = scenario
        .with_outage(
            Close.offset_by(-2_000),
            [(select_nodes(1..=3), Close.offset_by(9_000))],
        )
        .with_fault(
            Close.offset_by(900),
            FaultEnd::After(100),
            Fault::CorruptBatches(NodeId(4)),
        );
    run_to_result(&scenario);
}

/// Node 4 restarts alone, so the bids of the last moment wait for peers to confirm its clock. That
/// clock has stepped past the close when they do.
#[test]
fn bid_that_waits_for_the_confirmation_of_a_clock_is_not_called_late() {
    for seed in 0..16 {
        let mut scenario = Scenario::new(seed, 4, 3);
        (scenario.grace_ms, scenario.rounds[0].carrier_count) = (1_000, 24);
        let restarts = [
            (select_nodes([4]), Close.offset_by(-250)),
            (select_nodes(1..=3), Close.offset_by(-100)),
        ];
        let step = Fault::ClockStep(select_nodes([4]), 1_500);
        let scenario = scenario
            .with_outage(Close.offset_by(-320), restarts)
            .with_fault(Close.offset_by(30), FaultEnd::After(2_000), step);
        run_to_end(&scenario);
    }
}

/// A weak quorum's clocks lead, so a running node would call the last bids late. Their refusal as
/// `not_recorded_before_close` would claim a violation of P7.
#[test]
fn waiting_bid_stays_late_if_the_clocks_of_peers_overrule_its_node() {
    for seed in 0..8 {
        let mut scenario = Scenario::new(seed, 4, 3);
        (scenario.delay_ms, scenario.rounds[0].carrier_count) = (0..=2, 24);
        scenario.clock_offsets_ms = (2..=4).map(|node| (NodeId(node), 300)).collect();
        let restarts = [(scenario.nodes(), Close.offset_by(-130))];
        run_to_end(&scenario.with_outage(Close.offset_by(-290), restarts));
    }
}

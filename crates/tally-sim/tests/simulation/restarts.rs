//! Stored outcomes, snapshots and imports. Every crash can also damage the caches.

use tally_protocol::NodeId;
use tally_sim::{Damage, Fault, FaultEnd, MaliciousBehaviour, Milestone, Scenario, select_nodes};

use crate::{end_at, run_to_result};

fn create_busy_round(seed: u64, node_count: u8, threshold: u8) -> Scenario {
    let mut scenario = Scenario::new(seed, node_count, threshold);
    scenario.rounds[0].carrier_count = 24;
    scenario.rounds[0].bidding_period_ms = 14_000;
    scenario.rounds[0].burst_period_ms = 8_000;
    scenario
}

#[test]
fn repeated_restarts_with_damaged_caches_give_the_right_totals() {
    for seed in 0..16 {
        let mut scenario = create_busy_round(seed, 4, 3);
        let starts =
            [-7_000, -5_000, -3_000].map(|offset_ms| Milestone::Close.offset_by(offset_ms));
        for start in starts.into_iter().chain([Milestone::Seal.offset_by(0)]) {
            let crash = Fault::crash(scenario.nodes());
            scenario = scenario.with_fault(start, FaultEnd::After(100), crash);
        }
        let report = run_to_result(&scenario);
        assert!(report.job_counts["snapshot_totals"] > 0);
        assert!(report.accused_nodes.is_empty());
    }
}

#[test]
fn node_that_imports_from_lying_peers_is_needed_for_the_result() {
    // A run in which the node asks only honest peers is checked like the others, and does not count.
    let mut deceived_count = 0;
    for seed in 0..16 {
        let (start, handover) = (
            Milestone::Open.offset_by(500),
            Milestone::Close.offset_by(-2_000),
        );
        let mut scenario = create_busy_round(seed, 7, 5)
            .with_outage(start, [(select_nodes([7]), handover)])
            .with_fault(
                handover,
                FaultEnd::After(2_000),
                Fault::BulkPartition(select_nodes([7])),
            )
            .with_fault(
                handover,
                end_at(Milestone::Result),
                Fault::crash(select_nodes([5, 6])),
            );
        scenario.malicious = [1, 2]
            .map(|node| (NodeId(node), MaliciousBehaviour::FalseOutcomes))
            .into();
        let report = run_to_result(&scenario);
        deceived_count += usize::from(report.malicious_action_count > 0);
        assert!(report.job_counts["verify_backlog"] > 0);
    }
    assert!(deceived_count >= 8, "{deceived_count}");
}

/// The node misses dozens of blocks, and two of the peers that it asks for them lie.
#[test]
fn node_with_an_empty_disk_imports_in_bulk_across_restarts_and_signs_with_a_bare_quorum() {
    // After a reply that it ignores, the node can verify every block before it asks another peer.
    // Such a run is checked like the others, and does not count.
    let mut import_count = 0;
    for seed in 0..16 {
        let mut scenario = create_busy_round(seed, 7, 5);
        scenario.rounds[0].carrier_count = 100;
        let (wipe_time, restart_time) = (
            Milestone::Close.offset_by(-2_000),
            Milestone::Close.offset_by(-1_200),
        );
        let wipe = Fault::Crash {
            nodes: select_nodes([7]),
            data: Damage::Empty,
            key: Damage::Intact,
        };
        let mut scenario = scenario
            .with_fault(wipe_time, FaultEnd::After(100), wipe)
            .with_fault(
                restart_time,
                FaultEnd::After(100),
                Fault::crash(select_nodes([7])),
            )
            .with_fault(
                wipe_time,
                end_at(Milestone::Result),
                Fault::crash(select_nodes([5, 6])),
            );
        scenario.malicious = [1, 2]
            .map(|node| (NodeId(node), MaliciousBehaviour::FalseOutcomes))
            .into();
        let report = run_to_result(&scenario);
        assert!(report.commit_times.len() > 48, "{report:?}");
        let has_imported = report.job_counts.contains_key("check_outcomes");
        import_count += usize::from(has_imported && report.malicious_action_count > 0);
        if import_count == 8 {
            return;
        }
    }
    panic!("only {import_count} runs had a forged reply and an import");
}

/// An imported block has a second record once it is verified. A snapshot must not outlive that record.
#[test]
fn restarts_after_an_import_with_damaged_caches_give_the_right_totals() {
    for seed in 0..24 {
        let importer = select_nodes([4]);
        let outage = [(importer, Milestone::Close.offset_by(-3_000))];
        let mut scenario = create_busy_round(seed, 4, 3)
            .with_outage(Milestone::Open.offset_by(500), outage)
            // A block that waits 300 ms for its verdicts starts an import.
            .with_fault(
                Milestone::Close.offset_by(-3_000),
                FaultEnd::After(1_800),
                Fault::SlowWorkers(importer, 350),
            )
            .with_fault(
                Milestone::Close.offset_by(0),
                end_at(Milestone::Result),
                Fault::crash(select_nodes([3])),
            );
        for offset_ms in [-500, 0, 500, 1_000] {
            let start = Milestone::Close.offset_by(offset_ms);
            scenario = scenario.with_fault(start, FaultEnd::After(50), Fault::crash(importer));
        }
        let report = run_to_result(&scenario);
        assert!(report.job_counts["verify_backlog"] > 0);
        assert!(report.accused_nodes.is_empty());
    }
}

/// Each job takes 3 s, so a restarted node must verify many small batches in each.
#[test]
fn restart_with_slow_workers_and_one_bid_a_batch_finishes() {
    let mut scenario = Scenario::new(1, 4, 3);
    scenario.enlarge_first_round();
    let plan = &mut scenario.rounds[0];
    (
        plan.max_submission_size,
        plan.bidding_period_ms,
        plan.burst_period_ms,
    ) = (1, 45_000, 40_000);
    let (workers, crash) = (
        Fault::SlowWorkers(scenario.nodes(), 3_000),
        Fault::crash(scenario.nodes()),
    );
    let scenario = scenario
        .with_fault(
            Milestone::Open.offset_by(0),
            end_at(Milestone::Shares),
            workers,
        )
        .with_fault(Milestone::Seal.offset_by(0), FaultEnd::After(100), crash);
    assert!(run_to_result(&scenario).counted_bid_count > 4_000);
}

//! Rounds of several chunks, which the nodes divide among themselves.

use tally_protocol::NodeId;
use tally_sim::{Fault, FaultEnd, MaliciousBehaviour, Milestone, Report, Scenario, select_nodes};

use crate::{end_at, run_to_result};

/// Returns a round of several chunks.
fn create_scenario(seed: u64, node_count: u8, threshold: u8) -> Scenario {
    let mut scenario = Scenario::new(seed, node_count, threshold);
    (scenario.worker_count, scenario.job_ms) = (1, 20..=40);
    scenario.portable_nodes = select_nodes([2]);
    let round = &mut scenario.rounds[0];
    (round.lane_count, round.step_count, round.carrier_count) = (768, 2, 4);
    (round.burst_period_ms, round.has_late_bids) = (round.bidding_period_ms / 2, false);
    (round.claim_period_ms, round.has_faulty_carriers) = (0, false);
    scenario
}

fn count_jobs(report: &Report, name: &str) -> u64 {
    report.job_counts.get(name).copied().unwrap_or(0)
}

/// Every node checks the reports, and still decrypts every chunk for its archive.
#[test]
fn nodes_take_chunks_from_their_peers() {
    let report = run_to_result(&create_scenario(1, 9, 6));
    let chunk_count = count_jobs(&report, "create_shares") / 9;
    assert!(chunk_count >= 3, "{report:?}");
    assert_eq!(count_jobs(&report, "verify_check"), 9, "{report:?}");
    assert_eq!(count_jobs(&report, "decrypt_totals"), 9 * chunk_count);
}

#[test]
fn bare_quorum_finishes_although_a_node_restarts_and_misses_the_reports() {
    for seed in 0..4 {
        let scenario = create_scenario(seed, 6, 4)
            .with_fault(
                Milestone::Close.offset_by(0),
                end_at(Milestone::Checkpoint),
                Fault::crash(select_nodes([2, 5])),
            )
            .with_fault(
                Milestone::Shares.offset_by(60 + 80 * seed as i64),
                FaultEnd::After(1_000),
                Fault::crash(select_nodes([1])),
            );
        run_to_result(&scenario);
    }
}

#[test]
fn false_or_withheld_reports_and_shares_change_no_result() {
    for behaviour in [
        MaliciousBehaviour::FalseSearchResults,
        MaliciousBehaviour::WithheldSearchResults,
        MaliciousBehaviour::BadDecryptionShare,
    ] {
        let mut scenario = create_scenario(2, 9, 6);
        scenario.malicious = vec![(NodeId(1), behaviour), (NodeId(4), behaviour)];
        let report = run_to_result(&scenario);
        assert!(report.malicious_action_count > 0, "{behaviour:?}");
        if matches!(behaviour, MaliciousBehaviour::FalseSearchResults) {
            assert_eq!(report.accused_nodes, select_nodes([1, 4]));
        }
    }
}

/// The malicious nodes exceed the bound on faulty nodes, so the honest ones adopt their plaintext. With six of
/// those, the check has a quorum's shares, and refutes it.
#[test]
fn weak_quorum_of_false_reports_changes_no_result() {
    let mut scenario = create_scenario(3, 9, 6);
    scenario.malicious = [1, 2, 3]
        .map(|node| (NodeId(node), MaliciousBehaviour::FalseSearchResults))
        .into();
    let report = run_to_result(&scenario);
    assert!(count_jobs(&report, "verify_check") > 0, "{report:?}");
}

//! Rounds of several chunks, which the nodes divide among themselves.

use tally_protocol::NodeId;
use tally_sim::{Fault, FaultEnd, MaliciousBehaviour, Milestone, Report, Scenario, select_nodes};

use crate::parallel::run_cases;
use crate::{end_at, get_interval_ms, run_scenario, run_to_result};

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

fn get_decryption_ms(report: &Report) -> u64 {
    get_interval_ms(report, Milestone::Shares, Milestone::Result)
}

/// One node combines each chunk before the result. Every node verifies it afterwards, for its archive.
#[test]
fn each_chunk_has_one_combiner() {
    let report = run_to_result(&create_scenario(1, 9, 6));
    let chunk_count = count_jobs(&report, "create_shares") / 9;
    assert!(chunk_count >= 3, "{report:?}");
    assert_eq!(count_jobs(&report, "prepare_check"), 9, "{report:?}");
    assert_eq!(count_jobs(&report, "verify_check"), 9, "{report:?}");
    assert_eq!(count_jobs(&report, "decrypt_totals"), (1 + 9) * chunk_count);
    assert_eq!(report.checked_archive_count, 0);
}

/// The lanes would fill five chunks, and one of the four nodes would combine two.
#[test]
fn every_node_combines_equally_many_chunks() {
    let mut scenario = create_scenario(1, 4, 3);
    scenario.rounds[0].lane_count = 1_024;
    let report = run_to_result(&scenario);
    // A node can also create shares for a draft that it then discards, but it folds each chunk once.
    assert_eq!(count_jobs(&report, "fold_plaintext"), 4 * 8, "{report:?}");
    assert_eq!(count_jobs(&report, "decrypt_totals"), (1 + 4) * 8);
}

/// The node starts when every record is replicated, and could decrypt every chunk itself.
#[test]
fn late_node_takes_the_result_from_the_check() {
    let mut scenario = create_scenario(1, 9, 6).with_fault(
        Milestone::Close.offset_by(0),
        FaultEnd::At(Milestone::Result.offset_by(2_000)),
        Fault::crash(select_nodes([9])),
    );
    scenario.rounds[0].claim_period_ms = 8_000;
    let report = run_to_result(&scenario);
    assert_eq!(count_jobs(&report, "verify_check"), 9, "{report:?}");
}

/// Runs `scenario` with each of `behaviours` on the nodes 1 to `malicious_count`.
fn assert_delay_is_bounded(
    scenario: &Scenario,
    malicious_count: u8,
    behaviours: &[MaliciousBehaviour],
) {
    let honest_ms = get_decryption_ms(&run_to_result(scenario));
    for &behaviour in behaviours {
        let mut scenario = scenario.clone();
        scenario.malicious =
            Vec::from_iter((1..=malicious_count).map(|node| (NodeId(node), behaviour)));
        let report = run_to_result(&scenario);
        let actual_ms = get_decryption_ms(&report);
        assert!(report.malicious_action_count > 0, "{behaviour:?}");
        assert!(
            actual_ms <= honest_ms + 3_000,
            "{behaviour:?}: {actual_ms} ms"
        );
        assert_eq!(report.checked_archive_count, 0, "{behaviour:?}");
    }
}

#[test]
fn faulty_combiners_delay_the_result_by_at_most_three_seconds() {
    assert_delay_is_bounded(&create_scenario(4, 9, 6), 2, MaliciousBehaviour::COMBINERS);
}

/// Without a local search, any element may be hard. So the report passes the check, and exposes nobody.
#[test]
fn plausible_report_of_easy_elements_as_hard_delays_the_result_by_at_most_three_seconds() {
    let mut scenario = create_scenario(4, 9, 6);
    (scenario.has_shared_search, scenario.rounds[0].lane_count) = (true, 64);
    scenario.rounds[0].step_count = 16;
    assert_delay_is_bounded(&scenario, 2, &[MaliciousBehaviour::InflatedPlaintext]);
}

#[test]
fn silent_combiners_or_invalid_shares_delay_the_result_by_at_most_three_seconds() {
    let behaviours = [
        MaliciousBehaviour::WithheldSearchResults,
        MaliciousBehaviour::BadDecryptionShare,
    ];
    assert_delay_is_bounded(&create_scenario(4, 9, 6), 2, &behaviours);
}

#[test]
fn six_colluding_combiners_delay_the_result_by_at_most_three_seconds() {
    let behaviours = [MaliciousBehaviour::FalsePlaintext];
    assert_delay_is_bounded(&create_scenario(4, 21, 14), 6, &behaviours);
}

/// Only some nodes have seen a combiner's invalid shares. They must still check its plaintext.
#[test]
fn invalid_shares_of_combiners_cause_no_fallback() {
    let mut scenario = create_scenario(4, 21, 14);
    let behaviour = MaliciousBehaviour::BadDecryptionShare;
    scenario.malicious = Vec::from_iter((1..=6).map(|node| (NodeId(node), behaviour)));
    let actual_ms = get_decryption_ms(&run_to_result(&scenario));
    assert!(actual_ms < 1_500, "{actual_ms} ms");
}

#[test]
fn combiners_that_stop_delay_the_result_by_at_most_three_seconds() {
    let scenario = create_scenario(4, 9, 6);
    let honest_ms = get_decryption_ms(&run_to_result(&scenario));
    for start in [
        Milestone::Close.offset_by(1_000),
        Milestone::Shares.offset_by(50),
    ] {
        let fault = Fault::crash(select_nodes(1..=3));
        let scenario = (scenario.clone()).with_fault(start, end_at(Milestone::Checkpoint), fault);
        let report = run_to_result(&scenario);
        let actual_ms = get_decryption_ms(&report);
        assert!(actual_ms <= honest_ms + 3_000, "{start:?}: {actual_ms} ms");
        assert_eq!(report.checked_archive_count, 0);
    }
}

/// Only five honest nodes of a quorum of six run, until the round has ended.
#[test]
fn result_keeps_its_proof_if_a_node_withholds_its_share_sets() {
    for restarts in [false, true] {
        let mut scenario = create_scenario(5, 9, 6).with_fault(
            Milestone::Close.offset_by(0),
            end_at(Milestone::Checkpoint),
            Fault::crash(select_nodes(7..=9)),
        );
        if restarts {
            let (start, fault) = (
                Milestone::Result.offset_by(0),
                Fault::crash(select_nodes(2..=6)),
            );
            scenario = scenario.with_fault(start, FaultEnd::After(1_000), fault);
        }
        scenario.malicious = vec![(NodeId(1), MaliciousBehaviour::WithheldShareSets)];
        let report = run_to_result(&scenario);
        assert!(report.checked_archive_count > 0, "{report:?}");
    }
}

/// The sets of a stopped node arrive after the others have begun to serve the check.
#[test]
fn archive_gets_share_sets_that_arrive_late_in_the_claim_period() {
    let mut scenario = create_scenario(6, 6, 4)
        .with_fault(
            Milestone::Close.offset_by(0),
            end_at(Milestone::Checkpoint),
            Fault::crash(select_nodes([2, 5])),
        )
        .with_fault(
            Milestone::Result.offset_by(0),
            FaultEnd::After(20_000),
            Fault::crash(select_nodes([1])),
        );
    scenario.rounds[0].claim_period_ms = 5_000;
    assert_eq!(run_to_result(&scenario).checked_archive_count, 0);
}

/// Generated scenarios, in which every round has combiners and every malicious node misbehaves as one.
#[test]
fn faulty_combiners_break_no_promise_under_random_faults() {
    let scenarios = (0..)
        .map(Scenario::generate)
        .filter(|scenario| !scenario.malicious.is_empty());
    let behaviours = MaliciousBehaviour::COMBINERS.iter().cycle();
    run_cases(
        scenarios
            .zip(behaviours)
            .take(4 * MaliciousBehaviour::COMBINERS.len()),
        |(mut scenario, behaviour)| {
            scenario.has_shared_search = true;
            (scenario.malicious.iter_mut()).for_each(|node| node.1 = *behaviour);
            run_scenario(&scenario);
        },
    );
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

/// The malicious nodes exceed the bound on faulty nodes. The check still refutes their plaintexts.
#[test]
fn weak_quorum_of_false_reports_changes_no_result() {
    let mut scenario = create_scenario(3, 9, 6);
    scenario.malicious = [1, 2, 3]
        .map(|node| (NodeId(node), MaliciousBehaviour::FalseSearchResults))
        .into();
    let report = run_to_result(&scenario);
    assert!(count_jobs(&report, "verify_check") > 0, "{report:?}");
}

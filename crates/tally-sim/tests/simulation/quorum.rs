//! Exactly 14 live nodes finish a round, and 13 do not.

use std::time::Duration;

use tally_sim::{Damage, Fault, FaultEnd, Milestone, Report, Scenario, select_nodes};

use crate::{create_full_committee, end_at, lose_both_directories, run_to_result};

fn get_time_after_close(report: &Report, milestone: Milestone) -> Duration {
    let [close_time, time] =
        [Milestone::Close, milestone].map(|milestone| report.get_time(milestone));
    time.expect("the milestone is reached") - close_time.expect("the round opens")
}

#[test]
fn fourteen_nodes_run_a_whole_round() {
    let absent = Fault::crash(select_nodes(1..=7));
    run_to_result(&create_full_committee(1).with_fault(
        Milestone::Proposal.offset_by(0),
        end_at(Milestone::Checkpoint),
        absent,
    ));
}

#[test]
fn five_paused_and_two_slow_nodes_do_not_delay_the_result() {
    let (start, end) = (Milestone::Close.offset_by(-500), end_at(Milestone::Result));
    let slow_links = Fault::UnreliableLinks {
        nodes: select_nodes([6, 7]),
        probability: 0.0,
        max_delay_ms: 20_000,
    };
    let scenario = create_full_committee(2)
        .with_fault(start, end, Fault::Pause(select_nodes(1..=5)))
        .with_fault(start, end, slow_links);
    assert!(
        get_time_after_close(&run_to_result(&scenario), Milestone::Result)
            < Duration::from_secs(10)
    );
}

#[test]
fn thirteen_nodes_release_no_share_until_a_fourteenth_returns() {
    let start = Milestone::Close.offset_by(500);
    let scenario = create_full_committee(3)
        .with_fault(
            start,
            end_at(Milestone::Result),
            Fault::crash(select_nodes(1..=7)),
        )
        .with_fault(
            start,
            FaultEnd::After(15_000),
            Fault::crash(select_nodes([8])),
        );
    assert!(
        get_time_after_close(&run_to_result(&scenario), Milestone::Shares)
            > Duration::from_secs(15)
    );
}

#[test]
fn seven_nodes_that_missed_every_bid_help_to_finish() {
    let handover = Milestone::Close.offset_by(1_500);
    let scenario = create_full_committee(4)
        .with_fault(
            Milestone::Open.offset_by(0),
            FaultEnd::At(handover),
            Fault::crash(select_nodes(1..=7)),
        )
        .with_fault(
            handover,
            end_at(Milestone::Result),
            Fault::crash(select_nodes(8..=14)),
        );
    run_to_result(&scenario);
}

/// Takes down as many nodes as the quorum can spare, until the result.
fn create_bare_quorum(seed: u64, node_count: u8, threshold: u8, end: FaultEnd) -> Scenario {
    let absent = Fault::crash(select_nodes(threshold + 1..=node_count));
    Scenario::new(seed, node_count, threshold).with_fault(Milestone::Open.offset_by(0), end, absent)
}

#[test]
fn last_node_of_the_quorum_restarts_with_any_data_directory() {
    for (node_count, threshold, offsets_ms) in [
        (21, 14, &[50][..]),
        (7, 5, &[-2_000, 50, 2_050, 4_050, 4_300]),
    ] {
        for (seed, data) in (0..).zip([Damage::Intact, Damage::Old, Damage::Empty]) {
            for offset_ms in offsets_ms {
                let restart = Fault::Crash {
                    nodes: select_nodes([2]),
                    data,
                    key: Damage::Intact,
                };
                let scenario =
                    create_bare_quorum(seed, node_count, threshold, end_at(Milestone::Result));
                run_to_result(&scenario.with_fault(
                    Milestone::Close.offset_by(*offset_ms),
                    FaultEnd::After(300),
                    restart,
                ));
            }
        }
    }
}

#[test]
fn result_waits_for_a_fourteenth_share_holder() {
    let scenario = create_bare_quorum(5, 21, 14, FaultEnd::At(Milestone::Close.offset_by(15_000)))
        .with_fault(
            Milestone::Close.offset_by(500),
            FaultEnd::After(300),
            lose_both_directories(select_nodes([2])),
        );
    let report = run_to_result(&scenario);
    assert!(get_time_after_close(&report, Milestone::Shares) < Duration::from_secs(15));
    assert!(get_time_after_close(&report, Milestone::Result) > Duration::from_secs(15));
}

#[test]
fn repaired_shares_of_six_replaced_machines_decrypt() {
    let scenario = create_full_committee(6)
        .with_fault(
            Milestone::Open.offset_by(100),
            FaultEnd::After(300),
            lose_both_directories(select_nodes(1..=6)),
        )
        .with_fault(
            Milestone::Close.offset_by(1_500),
            end_at(Milestone::Result),
            Fault::crash(select_nodes(15..=21)),
        );
    assert_eq!(run_to_result(&scenario).key_loss_count, 6);
}

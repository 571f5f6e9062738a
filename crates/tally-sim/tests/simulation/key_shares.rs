//! No loss of nodes or key shares blocks the committee for ever.

use tally_history::ERASURE_TIMEOUT;
use tally_replica::Directory;
use tally_sim::{
    Damage, Fault, FaultEnd, MaliciousBehaviour, Milestone, Report, RoundPlan, Scenario,
    select_nodes,
};

use crate::{create_full_committee, end_at, lose_both_directories, run_scenario, run_to_result};

#[test]
fn key_generation_restarts_when_one_of_fourteen_recipients_dies() {
    let dealing = Milestone::Dealing.offset_by(0);
    let mut scenario = create_full_committee(1)
        .with_fault(
            Milestone::Proposal.offset_by(0),
            FaultEnd::At(dealing),
            Fault::crash(select_nodes(15..=21)),
        )
        .with_fault(
            dealing,
            end_at(Milestone::Checkpoint),
            Fault::crash(select_nodes([1])),
        );
    scenario.rounds[0].bidding_period_ms = 25_000;
    run_to_result(&scenario);
}

#[test]
fn round_with_thirteen_key_shares_is_voided_and_the_next_one_completes() {
    let (loss, restart) = (
        Milestone::Open.offset_by(2_000),
        Milestone::Open.offset_by(2_500),
    );
    let lose_key_directory = Fault::Crash {
        nodes: select_nodes([1]),
        data: Damage::Intact,
        key: Damage::Empty,
    };
    let mut scenario = create_full_committee(1)
        .with_outage(
            Milestone::Proposal.offset_by(0),
            [(select_nodes(15..=21), restart)],
        )
        .with_fault(loss, FaultEnd::At(restart), lose_key_directory);
    scenario.rounds[0].bidding_period_ms = 20_000;
    scenario.rounds.push(RoundPlan::default());
    let report = run_scenario(&scenario);
    assert_eq!(
        (report.cancellation_count, report.result_count),
        (1, 1),
        "{report:?}"
    );
    assert!(report.get_time(Milestone::Seal).is_some());
    assert_eq!(report.get_time(Milestone::Shares), None);
    assert_eq!(report.get_time(Milestone::Result), None);
    assert_eq!(report.defaulters, []);
}

/// Nodes 5 and 6 are down from `absence_start` until the keys are final, and node 1 stops as they return.
fn create_stop_before_repair(absence_start: Milestone) -> Scenario {
    let restart = Milestone::Open.offset_by(500);
    let mut scenario = Scenario::new(1, 6, 4)
        .with_outage(absence_start.offset_by(0), [(select_nodes(5..=6), restart)])
        .with_outage(
            restart,
            [(select_nodes([1]), Milestone::Checkpoint.offset_by(0))],
        );
    let plan = &mut scenario.rounds[0];
    (plan.bidding_period_ms, plan.voiding_ms) = (15_000, Some(10_000));
    scenario
}

/// Nodes 5 and 6 have registered no transport key, so the dealings have no shares for them. Three holders
/// cannot decrypt, and two nodes without shares cannot void the round.
#[test]
#[should_panic(
    expected = "known issue: a quorum of live nodes can neither finish nor void the round"
)]
fn known_issue_closed_round_waits_for_one_stopped_holder() {
    assert_eq!(
        run_scenario(&create_stop_before_repair(Milestone::Proposal)).stall_count,
        0,
        "known issue: a quorum of live nodes can neither finish nor void the round"
    );
}

#[test]
fn nodes_that_only_registered_transport_keys_replace_a_stopped_holder() {
    let report = run_to_result(&create_stop_before_repair(Milestone::Dealing));
    assert_eq!((report.stall_count, report.repair_request_count), (0, 0));
}

/// Nodes 5 and 6 have no share and node 1 is gone with its own, so a void lacks one statement. Node 2 then
/// deletes its share, as the operators' guide says.
#[test]
fn round_whose_holder_is_gone_is_voided_once_another_holder_deletes_its_share() {
    let delete_share = Fault::Crash {
        nodes: select_nodes([2]),
        data: Damage::Intact,
        key: Damage::Empty,
    };
    let scenario = create_stop_before_repair(Milestone::Proposal).with_fault(
        Milestone::Close.offset_by(4_000),
        FaultEnd::After(100),
        delete_share,
    );
    let report = run_scenario(&scenario);
    assert_eq!((report.stall_count, report.cancellation_count), (0, 1));
}

/// So many nodes miss key generation that 13 honest nodes hold key shares, and the malicious holders
/// refuse their repairs. The exchange proposes both kinds of void, and every operator approves.
fn create_thirteen_honest_holders(malicious_count: u8, behaviour: MaliciousBehaviour) -> Scenario {
    let absent_nodes = select_nodes(14 + malicious_count..=21);
    let mut scenario = create_full_committee(1).with_outage(
        Milestone::Proposal.offset_by(0),
        [(absent_nodes, Milestone::Open.offset_by(2_500))],
    );
    scenario.malicious = (select_nodes(1..=malicious_count).iter())
        .map(|node| (node, behaviour))
        .collect();
    scenario.rounds[0].bidding_period_ms = 20_000;
    scenario.rounds[0].voiding_ms = Some(12_000);
    scenario
}

#[test]
#[should_panic(expected = "known issue: one node reads the curves and prevents the result")]
fn known_issue_fourteenth_holder_chooses_a_void_after_decrypting() {
    let scenario = create_thirteen_honest_holders(1, MaliciousBehaviour::PrivateDecryption);
    let report = run_scenario(&scenario);
    assert!(
        report.get_time(Milestone::Shares).is_none() || report.result_count == 1,
        "known issue: one node reads the curves and prevents the result"
    );
}

fn run_with_thirteen_honest_holders(malicious_count: u8, behaviour: MaliciousBehaviour) -> Report {
    let report = run_scenario(&create_thirteen_honest_holders(malicious_count, behaviour));
    assert_eq!((report.cancellation_count, report.result_count), (1, 0));
    report
}

#[test]
fn void_after_a_private_decryption_is_certified_as_late_and_names_the_malicious_holders() {
    for malicious_count in [1, 6] {
        let report = run_with_thirteen_honest_holders(
            malicious_count,
            MaliciousBehaviour::PrivateDecryption,
        );
        assert!(report.get_time(Milestone::Shares).is_some());
        assert_eq!(report.defaulters, [select_nodes(1..=malicious_count)]);
    }
}

#[test]
fn holder_that_conceals_its_key_share_gets_no_decryption_share() {
    for malicious_count in [1, 6] {
        let report =
            run_with_thirteen_honest_holders(malicious_count, MaliciousBehaviour::ConcealedShare);
        assert_eq!(report.get_time(Milestone::Shares), None);
        assert_eq!(report.defaulters, []);
    }
}

#[test]
fn holders_are_in_the_log_before_the_first_seal_of_a_healthy_round() {
    for seed in 1..=3 {
        let report = run_to_result(&create_full_committee(seed));
        let [close, seal] = [Milestone::Close, Milestone::Seal]
            .map(|milestone| report.get_time(milestone).unwrap());
        let time = report.holder_quorum_time.unwrap();
        println!(
            "holders {:?} and first seal {:?} after the close",
            time - close,
            seal - close
        );
        assert!(time < seal, "{time:?} is not before {seal:?}");
    }
}

/// Node 4 needs all three holders for its repair, and must have its shares when node 2 stops.
#[test]
fn repair_ends_although_a_needed_helper_is_slow() {
    let (start, end) = (Milestone::Open.offset_by(1_000), end_at(Milestone::Result));
    let mut scenario = Scenario::new(1, 4, 3)
        .with_fault(
            start,
            end_at(Milestone::Close),
            Fault::SlowWorkers(select_nodes([1]), 3_000),
        )
        .with_fault(
            start,
            FaultEnd::After(100),
            lose_both_directories(select_nodes([4])),
        )
        .with_fault(
            Milestone::Close.offset_by(-1_000),
            end,
            Fault::crash(select_nodes([2])),
        );
    scenario.rounds[0].bidding_period_ms = 30_000;
    assert!(run_to_result(&scenario).repair_request_count > 1);
}

#[test]
fn node_with_a_stalled_data_disk_erases_its_key_share() {
    for sync_delay_ms in [0, 60_000] {
        let disk = Fault::SlowDisk(select_nodes([4]), Directory::Data, sync_delay_ms);
        let scenario = Scenario::new(1, 4, 3).with_fault(
            Milestone::Close.offset_by(-1_000),
            FaultEnd::After(40_000),
            disk,
        );
        let delay = run_to_result(&scenario).max_erasure_delay;
        assert!(
            delay < ERASURE_TIMEOUT,
            "{delay:?} with syncs of {sync_delay_ms} ms"
        );
    }
}

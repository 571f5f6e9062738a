//! Six of 21 nodes are malicious, with one behaviour per test.

use tally_protocol::{NodeId, NodeSet};
use tally_sim::{Fault, FaultEnd, MaliciousBehaviour, Milestone, Report, Scenario, select_nodes};

use crate::{create_full_committee, run_to_result};

/// Consecutive numbers give the malicious nodes consecutive turns as leader.
fn get_malicious_nodes() -> NodeSet {
    select_nodes(3..=8)
}

fn create_scenario(behaviour: MaliciousBehaviour) -> Scenario {
    let mut scenario = create_full_committee(behaviour as u64);
    scenario.malicious = get_malicious_nodes()
        .iter()
        .map(|node| (node, behaviour))
        .collect();
    scenario.rounds[0].bidding_period_ms = 14_000;
    scenario
}

fn run_attack(scenario: &Scenario) -> Report {
    let report = run_to_result(scenario);
    assert!(
        report.malicious_action_count > 0 && report.guaranteed_bid_count > 0,
        "{report:?}"
    );
    report
}

macro_rules! define_tests {
    ($($name:ident: $behaviour:ident, is_attributed = $is_attributed:literal;)+) => {$(
        #[test]
        fn $name() {
            let report = run_attack(&create_scenario(MaliciousBehaviour::$behaviour));
            assert!(!$is_attributed || !report.accused_nodes.is_empty(), "{report:?}");
        }
    )+};
}

define_tests! {
    equivocating_leaders_do_not_fork_the_log: EquivocatingLeader, is_attributed = false;
    equivocating_voters_do_not_fork_the_log: EquivocatingVoter, is_attributed = true;
    equivocating_origins_get_no_bid_counted_twice: EquivocatingOrigin, is_attributed = false;
    censoring_leaders_exclude_no_bid: CensoringLeader, is_attributed = false;
    withheld_batches_do_not_stall_the_log: WithheldBatch, is_attributed = false;
    injected_late_bids_are_not_counted: LateBidInjection, is_attributed = false;
    false_refusals_convince_no_client: FalseRefusal, is_attributed = false;
    false_omissions_convince_no_client: FalseOmission, is_attributed = false;
    false_share_losses_do_not_stop_the_result: FalseShareLoss, is_attributed = false;
    private_decrypters_do_not_stop_the_result: PrivateDecryption, is_attributed = false;
    concealed_shares_do_not_stop_the_result: ConcealedShare, is_attributed = false;
    forged_round_keys_convince_no_client: ForgedRoundKeys, is_attributed = false;
    bad_dealers_are_disqualified: BadDealing, is_attributed = true;
    false_complaints_disqualify_no_honest_dealer: FalseComplaint, is_attributed = true;
    bad_decryption_shares_are_skipped: BadDecryptionShare, is_attributed = true;
    shares_for_another_set_are_never_combined: SharesForAnotherSet, is_attributed = true;
    early_seals_do_not_close_the_round: EarlySeal, is_attributed = false;
    withheld_seals_and_new_batches_do_not_hold_the_close_open: DelayedClose, is_attributed = false;
    false_endorsements_certify_nothing: FalseEndorsement, is_attributed = false;
    mutated_and_replayed_messages_do_no_harm: MutatedMessages, is_attributed = false;
}

#[test]
fn unsigned_mutated_batches_do_no_harm_under_the_default_limits() {
    let mut scenario = create_scenario(MaliciousBehaviour::MutatedMessages);
    scenario.signs_mutated_batches = false;
    run_attack(&scenario);
}

/// Node 1 misses key generation. The result needs its share, because another node is absent and
/// the malicious ones stop at the close.
#[test]
fn repair_succeeds_in_spite_of_bad_helpers() {
    let stopped = get_malicious_nodes().iter().chain([NodeId(21)]).collect();
    let mut scenario = create_scenario(MaliciousBehaviour::BadRepair)
        .with_fault(
            Milestone::Proposal.offset_by(0),
            crate::end_at(Milestone::Open),
            tally_sim::Fault::crash(select_nodes([1])),
        )
        .with_fault(
            Milestone::Close.offset_by(0),
            FaultEnd::At(Milestone::Result.offset_by(0)),
            tally_sim::Fault::crash(stopped),
        );
    scenario.rounds[0].bidding_period_ms = 30_000;
    // A third of the nodes stop, and P7 covers only a carrier that chose one of the others.
    scenario.rounds[0].carrier_count = 12;
    let report = run_attack(&scenario);
    assert!(report.repair_request_count > 1, "{report:?}");
}

/// A node expires one grace period after the close, and then waits for at most 30 more.
#[test]
fn trickled_batches_delay_the_close_by_a_bounded_time() {
    let scenario = create_scenario(MaliciousBehaviour::TrickledBatches);
    let report = run_attack(&scenario);
    let [close_ms, shares_ms] = [Milestone::Close, Milestone::Shares].map(|milestone| {
        report
            .get_time(milestone)
            .expect("the round has a result")
            .as_millis()
    });
    assert_eq!((shares_ms - close_ms) / u128::from(scenario.grace_ms), 31);
}

/// The paused nodes handle the late acknowledgement before their first poll after the deadline.
#[test]
fn batch_announced_late_to_paused_nodes_is_not_counted() {
    for seed in 0..8 {
        let pause = tally_sim::Fault::Pause(select_nodes([1, 4]));
        let mut scenario = Scenario::new(seed, 4, 3).with_fault(
            Milestone::Close.offset_by(1_000),
            FaultEnd::After(8_000),
            pause,
        );
        scenario.malicious = vec![(NodeId(3), MaliciousBehaviour::LateBidInjection)];
        assert!(run_to_result(&scenario).malicious_action_count > 0);
    }
}

/// The node publishes uploads within the grace period, and crashes before its replica gets them.
#[test]
fn bid_injected_by_a_paused_malicious_node_is_within_its_bound() {
    for seed in 0..8 {
        let (nodes, end) = (select_nodes([4]), crate::end_at(Milestone::Checkpoint));
        let (pause, crash) = (
            tally_sim::Fault::Pause(nodes),
            tally_sim::Fault::crash(nodes),
        );
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_fault(Milestone::Close.offset_by(-500), end, pause)
            .with_fault(Milestone::Shares.offset_by(0), FaultEnd::After(100), crash);
        scenario.malicious = vec![(NodeId(4), MaliciousBehaviour::LateBidInjection)];
        assert!(run_to_result(&scenario).malicious_action_count > 0);
    }
}

/// Node 1 restarts after the others have finished the search, and gets the solutions from them.
#[test]
fn lying_and_withholding_nodes_do_not_change_or_stop_the_shared_search() {
    for behaviour in [
        MaliciousBehaviour::FalseSearchResults,
        MaliciousBehaviour::WithheldSearchResults,
    ] {
        let mut scenario = create_scenario(behaviour).with_fault(
            Milestone::Shares.offset_by(0),
            crate::end_at(Milestone::Result),
            tally_sim::Fault::crash(select_nodes([1])),
        );
        scenario.has_shared_search = true;
        run_attack(&scenario);
    }
}

/// Requests to the honest holders time out during the split. The only holder that is left has also
/// announced older ids that it never delivers, and must not keep the batch in its queue behind those.
#[test]
fn withholding_holder_does_not_starve_the_fetch_of_a_frozen_batch() {
    for seed in 0..8 {
        let mut scenario = Scenario::new(seed, 10, 7);
        (scenario.grace_ms, scenario.rounds[0].carrier_count) = (1_000, 20);
        scenario.malicious = vec![(NodeId(8), MaliciousBehaviour::WithheldBatch)];
        let split = Fault::BulkPartition(select_nodes([2, 4, 5, 7, 9]));
        let start = Milestone::Close.offset_by(-400);
        run_to_result(&scenario.with_fault(start, FaultEnd::After(7_000 + 300 * seed), split));
    }
}

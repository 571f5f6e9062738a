//! Every item gets a verdict with the true reason, also after its round has ended.

use tally_protocol::{NodeId, Reason};
use tally_sim::Milestone::{Checkpoint, Close, Open, Shares};
use tally_sim::{Fault, FaultEnd, MaliciousBehaviour, Scenario, select_nodes};

use crate::{end_at, run_to_result};

#[test]
fn claim_that_is_sent_after_the_end_of_the_round_is_refused() {
    // The fault only keeps the run going until the last claim, 7.5 s after the claim period.
    let idle_fault = Fault::JobBacklog(select_nodes([4]));
    let mut scenario = Scenario::new(1, 4, 3).with_fault(
        Checkpoint.offset_by(0),
        FaultEnd::After(8_000),
        idle_fault,
    );
    let plan = &mut scenario.rounds[0];
    (plan.carrier_count, plan.claim_period_ms, plan.has_late_bids) = (60, 30_000, false);
    let report = run_to_result(&scenario);
    assert!(report.refusal_counts[&Reason::Late] > 0);
    assert_eq!(report.unknown_count, 0);
}

/// From seeds 1010736 and 1015846. Node 1 is cut off with the bids that it has admitted, and returns
/// after the others have ended the round.
#[test]
fn bid_that_was_lost_with_its_entry_node_is_refused_with_the_true_reason() {
    let isolation = Fault::Partition(select_nodes([1]));
    let mut scenario =
        Scenario::new(2, 4, 3).with_fault(Close.offset_by(-3_000), end_at(Checkpoint), isolation);
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].claim_period_ms,
    ) = (60, 0);
    let report = run_to_result(&scenario);
    assert!(report.refusal_counts[&Reason::NotRecordedBeforeClose] > 0);
    assert_eq!(
        (report.unknown_count, report.timely_refused_as_late_count),
        (0, 0)
    );
}

/// From seed 1032576. Late claims wait for the close of their set, which a malicious node delays, and
/// the round ends before their clients have heard from a weak quorum.
#[test]
fn late_claims_get_a_verdict_although_few_requests_can_wait() {
    let mut late_count = 0;
    for seed in 0..6 {
        let mut scenario = Scenario::new(seed, 7, 5);
        (scenario.has_tight_limits, scenario.portable_nodes) = (true, select_nodes([]));
        scenario.malicious = vec![(NodeId(6), MaliciousBehaviour::WithheldBatch)];
        let plan = &mut scenario.rounds[0];
        (plan.carrier_count, plan.burst_period_ms) = (40, 6_000);
        (plan.claim_period_ms, plan.has_late_bids) = (2_000, false);
        let report = run_to_result(&scenario);
        assert_eq!(report.unknown_count, 0);
        late_count += report.unrecorded_claim_count;
    }
    assert!(late_count > 0);
}

/// Only node 1 runs during the bidding, and a partition then keeps its batches out of the set. It has
/// omitted duplicates of their bids. The checks of every run forbid `duplicate` without a counted bid.
#[test]
fn omitted_duplicate_of_a_lost_bid_is_refused_as_not_recorded() {
    for seed in 0..4 {
        let restarts = [(select_nodes(2..=4), Close.offset_by(1_000))];
        let isolation = Fault::Partition(select_nodes([1]));
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_outage(Open.offset_by(3_000), restarts)
            .with_fault(Close.offset_by(0), end_at(Shares), isolation);
        scenario.carrier_logged_refusals = 0;
        let plan = &mut scenario.rounds[0];
        (plan.carrier_count, plan.bidding_period_ms) = (60, 15_000);
        let report = run_to_result(&scenario);
        assert!(report.orphaned_duplicate_count > 0, "{report:?}");
        assert_eq!(
            (report.unknown_count, report.timely_refused_as_late_count),
            (0, 0)
        );
    }
}

/// Some clients can upload only to node 3 or 4, and so return to those nodes many times.
#[test]
fn client_that_has_left_many_isolated_nodes_gets_its_verdict_from_the_quorum() {
    for seed in 0..4 {
        let split = Fault::Partition(select_nodes(3..=4));
        let mut scenario = Scenario::new(seed, 6, 4).with_fault(
            Close.offset_by(-20_000),
            FaultEnd::After(70_000),
            split,
        );
        let plan = &mut scenario.rounds[0];
        (plan.bidding_period_ms, plan.burst_period_ms) = (25_000, 20_000);
        (plan.carrier_count, plan.claim_period_ms) = (60, 0);
        let report = run_to_result(&scenario);
        assert!(report.refusal_counts[&Reason::NotRecordedBeforeClose] > 0);
    }
}

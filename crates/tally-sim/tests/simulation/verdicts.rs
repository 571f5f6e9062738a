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

/// Node 1 is cut off with the bids that it has admitted, and returns after the others have ended the round.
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

/// From seeds 1010736 and 1015846. Node 3 takes bids alone, and its link is too slow to deliver them
/// after the outage. The round ends before the clients hear from it.
#[test]
fn entry_node_that_has_ended_the_round_still_knows_which_bids_were_timely() {
    let mut scenario = Scenario::new(1_015_846, 6, 4);
    scenario.enlarge_first_round();
    (scenario.delay_ms, scenario.sync_ms) = (0..=2, 0..=1);
    (
        scenario.rounds[0].bidding_period_ms,
        scenario.rounds[0].outage_hold_ms,
    ) = (7_494, 8_000);
    let restarts = [
        (select_nodes([3]), Close.offset_by(-558)),
        (select_nodes([1, 2, 4, 5, 6]), Close.offset_by(9_505)),
    ];
    let links = Fault::LimitedBandwidth {
        nodes: select_nodes(3..=6),
        bytes_per_second: 467_402,
        buffer_ms: 50,
    };
    let scenario = scenario
        .with_outage(Close.offset_by(-1_292), restarts)
        .with_fault(Open.offset_by(0), end_at(Shares), links);
    run_to_result(&scenario);
}

/// From seed 1032576. Late claims fill the few slots for waiting requests, while a malicious node
/// delays the close of their set.
#[test]
fn claims_get_a_verdict_after_a_long_split_with_tight_limits() {
    let mut scenario = Scenario::new(1_032_576, 7, 5);
    (scenario.sync_ms, scenario.job_ms, scenario.has_tight_limits) = (0..=1, 0..=1, true);
    scenario.portable_nodes = select_nodes([]);
    scenario.malicious = vec![(NodeId(6), MaliciousBehaviour::WithheldBatch)];
    let plan = &mut scenario.rounds[0];
    (
        plan.bidding_period_ms,
        plan.burst_period_ms,
        plan.claim_period_ms,
    ) = (31_463, 26_463, 2_000);
    (plan.carrier_count, plan.lane_count, plan.step_count) = (40, 12, 4);
    plan.max_submission_size = 1;
    let split = Fault::Partition(select_nodes([3, 5, 6]));
    let heal = FaultEnd::At(Close.offset_by(6_034));
    let report = run_to_result(&scenario.with_fault(Close.offset_by(-26_463), heal, split));
    assert_eq!(report.unknown_count, 0);
}

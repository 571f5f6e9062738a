//! Extensions, cancellations and consecutive rounds.

use tally_protocol::Reason;
use tally_sim::{Fault, FaultEnd, Milestone, RoundPlan, Scenario, Trigger, select_nodes};

use crate::{create_full_committee, end_at, lose_both_directories, run_to_end, run_to_result};

#[test]
fn the_choice_of_backend_changes_nothing() {
    let reports = [select_nodes([]), select_nodes([2, 3]), select_nodes(1..=4)].map(|nodes| {
        let mut scenario = Scenario::new(1, 4, 3);
        scenario.portable_nodes = nodes;
        format!("{:?}", run_to_result(&scenario))
    });
    assert_eq!(reports[0], reports[1]);
    assert_eq!(reports[0], reports[2]);
}

#[test]
fn extension_keeps_earlier_bids_and_admits_later_ones() {
    let mut scenario = create_full_committee(1);
    scenario.rounds[0].extension_ms = Some((-2_000, 7_000));
    let report = run_to_result(&scenario);
    assert!(report.get_time(Milestone::Seal) > report.get_time(Milestone::ExtendedClose));
    assert_eq!(report.counted_bid_count, 14, "{report:?}");
}

#[test]
fn extension_races_the_seals() {
    // The split delays the approvals until after the close.
    let run_race = |offset_ms: i64, add_fault: fn(Scenario, i64) -> Scenario| {
        let split = Fault::Partition(select_nodes([1, 2]));
        let mut scenario = Scenario::new(offset_ms.unsigned_abs(), 4, 3).with_fault(
            Milestone::Close.offset_by(offset_ms),
            FaultEnd::After(6_000),
            split,
        );
        scenario.rounds[0].extension_ms = Some((-1_000, 12_000));
        // A bid in the split would delay the seals until the block that has the approvals.
        scenario.rounds[0].burst_period_ms = 8_000;
        let report = run_to_result(&add_fault(scenario, offset_ms));
        let extended_close = report.get_time(Milestone::ExtendedClose);
        // Whether the extension took effect, and whether it voided a seal.
        extended_close.map(|time| report.get_time(Milestone::Seal) < Some(time))
    };
    let list_outcomes = |add_fault: fn(Scenario, i64) -> Scenario| {
        let offsets_ms = (-1_000..=-400).step_by(40);
        Vec::from_iter(offsets_ms.map(|offset_ms| run_race(offset_ms, add_fault)))
    };
    // A node that has stored the proposal in time does not seal before the decision.
    // The first split starts with the proposal, so only one side has it.
    let outcomes = list_outcomes(|scenario, _| scenario);
    assert!(outcomes[0].is_some());
    assert_eq!(outcomes[1..], [Some(false); 15]);

    // Node 4 has not, and seals at the end of the split.
    let outcomes = list_outcomes(|scenario, offset_ms| {
        let [start, end] = [-1_100, offset_ms + 6_000].map(|ms| Milestone::Close.offset_by(ms));
        scenario.with_fault(
            start,
            FaultEnd::At(end),
            Fault::Partition(select_nodes([4])),
        )
    });
    assert!(outcomes.contains(&Some(true)), "{outcomes:?}");

    // After a restart, no node knows that it has.
    let outcomes = list_outcomes(|scenario, _| {
        let crash = Fault::crash(scenario.nodes());
        scenario.with_fault(
            Milestone::Close.offset_by(3_000),
            FaultEnd::After(100),
            crash,
        )
    });
    assert!(outcomes.contains(&None), "{outcomes:?}");
}

#[test]
fn extension_after_the_close_is_declined() {
    let mut scenario = Scenario::new(1, 4, 3);
    scenario.rounds[0].extension_ms = Some((500, 12_000));
    let report = run_to_result(&scenario);
    assert_eq!(report.get_time(Milestone::ExtendedClose), None);
}

/// The late carrier always bids within 2 s of the close, and has no verdict before the set is
/// closed. With seven nodes down, the seals come at 4 s.
#[test]
fn cancellation_decrypts_nothing_and_answers_pending_bids() {
    let mut scenario = create_full_committee(2).with_fault(
        Milestone::Open.offset_by(0),
        end_at(Milestone::Checkpoint),
        Fault::crash(select_nodes(15..=21)),
    );
    (
        scenario.rounds[0].cancellation_ms,
        scenario.rounds[0].carrier_count,
    ) = (Some(2_500), 4);
    let report = run_to_end(&scenario);
    assert_eq!(
        (
            report.cancellation_count,
            report.get_time(Milestone::Shares)
        ),
        (1, None)
    );
    assert!(
        report.refusal_counts.contains_key(&Reason::RoundCancelled),
        "{report:?}"
    );
}

#[test]
fn cancellation_races_key_generation_and_the_seals() {
    let count_cancellations = |offset_ms: i64| {
        let mut scenario = Scenario::new(offset_ms.unsigned_abs(), 4, 3);
        scenario.rounds[0].cancellation_ms = Some(offset_ms);
        run_to_end(&scenario).cancellation_count
    };
    let offsets_ms = (-8_000..-6_000)
        .step_by(250)
        .chain((1_200..2_400).step_by(80));
    let counts: Vec<_> = offsets_ms.map(count_cancellations).collect();
    assert!(counts.contains(&0) && counts.contains(&1), "{counts:?}");
}

/// Node 4 is left out, and node 1 loses its transport secret, so only two nodes can confirm.
#[test]
fn key_generation_restarts_when_too_few_recipients_can_confirm() {
    let mut scenario = Scenario::new(4, 4, 3)
        .with_fault(
            Milestone::Proposal.offset_by(0),
            end_at(Milestone::Dealing),
            Fault::crash(select_nodes([4])),
        )
        .with_fault(
            Milestone::Dealing.offset_by(0),
            FaultEnd::After(300),
            lose_both_directories(select_nodes([1])),
        );
    scenario.rounds[0].bidding_period_ms = 40_000;
    run_to_result(&scenario);
}

#[test]
fn node_skips_a_round_by_checkpoint_and_is_needed_in_the_next() {
    let in_second_round = |milestone| Trigger {
        round_index: 1,
        milestone,
        offset_ms: 0,
    };
    let mut scenario = Scenario::new(3, 7, 5)
        .with_fault(
            Milestone::Open.offset_by(0),
            FaultEnd::At(in_second_round(Milestone::Proposal)),
            lose_both_directories(select_nodes([1])),
        )
        .with_fault(
            in_second_round(Milestone::Close),
            FaultEnd::At(in_second_round(Milestone::Result)),
            Fault::crash(select_nodes([6, 7])),
        );
    scenario.rounds.push(RoundPlan::default());
    assert!(run_to_result(&scenario).skipped_round_count >= 1);
}

/// The shares take three records, and each carrier's bids several submissions of one transfer.
#[test]
fn round_with_three_hundred_lanes_keeps_every_promise() {
    let mut scenario = Scenario::new(1, 4, 3);
    let plan = &mut scenario.rounds[0];
    (plan.lane_count, plan.carrier_count, plan.step_count) = (300, 5, 4);
    (plan.burst_period_ms, plan.claim_period_ms) = (4_000, 15_000);
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.timely_bid_count);
    assert!(
        report.counted_bid_count >= 4 * 299 && report.claim_count > 0,
        "{report:?}"
    );
}

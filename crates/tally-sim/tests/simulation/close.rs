//! Splits, wrong clocks and backlogs across the close.

use std::time::Duration;

use tally_protocol::{NodeId, Reason};
use tally_sim::{Fault, FaultEnd, Milestone, Scenario, select_nodes};

use crate::{create_full_committee, end_at, get_interval_ms, run_to_result};

#[test]
fn every_kind_of_bad_bid_is_refused_with_its_reason() {
    let mut scenario = Scenario::new(1, 4, 3);
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].claim_period_ms,
    ) = (60, 15_000);
    let report = run_to_result(&scenario);
    let expected = [
        Reason::Late,
        Reason::Duplicate,
        Reason::InvalidProof,
        Reason::UnknownCarrier,
        Reason::UnknownLane,
        Reason::BadSignature,
        Reason::Malformed,
        Reason::UnknownBid,
    ];
    assert!(
        expected
            .iter()
            .all(|reason| report.refusal_counts.contains_key(reason)),
        "{report:?}"
    );
    assert!(report.claim_count > 0);
}

#[test]
fn seal_follows_the_grace_period_while_fewer_than_seven_nodes_are_silent() {
    for (paused_count, expected_ms) in [(0, 2_000), (6, 2_000), (7, 4_000)] {
        let report = run_to_result(&create_full_committee(9).with_fault(
            Milestone::Close.offset_by(-1_000),
            end_at(Milestone::Result),
            Fault::Pause(select_nodes(1..=paused_count)),
        ));
        let interval_ms = get_interval_ms(&report, Milestone::Close, Milestone::Seal);
        assert!(
            interval_ms.abs_diff(expected_ms) < 300,
            "{paused_count} paused nodes: {interval_ms} ms"
        );
    }
}

/// P7 does not cover 7 nodes. They are not ignored at the expiry, since they can certify a batch.
#[test]
fn bids_of_seven_nodes_that_return_in_the_second_grace_period_count() {
    let mut scenario = create_full_committee(10).with_fault(
        Milestone::Close.offset_by(-1_000),
        FaultEnd::After(3_600),
        Fault::Partition(select_nodes(1..=7)),
    );
    scenario.rounds[0].carrier_count = 30;
    let report = run_to_result(&scenario);
    assert!(report.guaranteed_bid_count < report.admitted_bid_count);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
}

#[test]
fn both_sides_of_an_eleven_to_ten_split_have_their_bids_counted() {
    let split = Fault::Partition(select_nodes(1..=10));
    let mut scenario = create_full_committee(2).with_fault(
        Milestone::Open.offset_by(500),
        FaultEnd::At(Milestone::Close.offset_by(30_000)),
        split,
    );
    scenario.rounds[0].carrier_count = 12;
    let report = run_to_result(&scenario);
    assert!(report.guaranteed_bid_count >= 20, "{report:?}");
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
}

#[test]
fn eight_nodes_hold_the_close_open_until_their_bids_are_ordered() {
    let split = Fault::BulkPartition(select_nodes(1..=8));
    let mut scenario = create_full_committee(7).with_fault(
        Milestone::Open.offset_by(0),
        FaultEnd::At(Milestone::Close.offset_by(10_000)),
        split,
    );
    scenario.rounds[0].carrier_count = 12;
    let report = run_to_result(&scenario);
    assert!(
        report.get_time(Milestone::Shares)
            > report
                .get_time(Milestone::Close)
                .map(|time| time + Duration::from_secs(10))
    );
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
}

/// P7 covers the shorter delay. The longer one exceeds the grace period, but not for the batches' ids.
#[test]
fn slow_bulk_links_delay_the_close_and_lose_no_admitted_bid() {
    for max_delay_ms in [1_400, 5_000] {
        let mut scenario = Scenario::new(8, 9, 6);
        scenario.rounds[0].carrier_count = 60;
        let links = Fault::SlowBulkLinks(scenario.nodes(), max_delay_ms);
        let report = run_to_result(&scenario.with_fault(
            Milestone::Open.offset_by(0),
            end_at(Milestone::Result),
            links,
        ));
        assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    }
}

#[test]
fn fourteen_finish_and_bids_sent_to_the_other_seven_get_a_verdict() {
    let split = Fault::Partition(select_nodes(1..=7));
    let mut scenario = create_full_committee(3).with_fault(
        Milestone::Open.offset_by(500),
        end_at(Milestone::Result),
        split,
    );
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].claim_period_ms,
    ) = (12, 15_000);
    run_to_result(&scenario);
}

#[test]
fn crash_or_split_at_each_moment_around_the_close_leaves_one_set() {
    for (seed, offset_ms) in (0..).zip([
        -200, 0, 100, 1_950, 2_020, 2_080, 2_150, 2_220, 2_300, 2_400, 2_550, 3_950, 4_050,
    ]) {
        let (minority, rest) = (select_nodes(1..=3), select_nodes(4..=7));
        for fault in [
            Fault::crash(minority),
            Fault::Partition(minority),
            Fault::OneWayPartition {
                from: minority,
                to: rest,
            },
        ] {
            run_to_result(&Scenario::new(seed, 7, 5).with_fault(
                Milestone::Close.offset_by(offset_ms),
                FaultEnd::After(2_500),
                fault,
            ));
        }
    }
}

#[test]
fn clocks_are_off_by_a_second_and_by_an_hour_each_way() {
    let mut scenario = create_full_committee(4);
    scenario.clock_offsets_ms = (3..=11).map(|number| (NodeId(number), -1_000)).collect();
    scenario
        .clock_offsets_ms
        .extend([(NodeId(1), 3_600_000), (NodeId(2), -3_600_000)]);
    assert!(run_to_result(&scenario).guaranteed_bid_count > 0);
}

#[test]
fn node_that_is_an_hour_behind_seals_as_the_fourteenth() {
    let absent = Fault::crash(select_nodes(15..=21));
    let mut scenario = create_full_committee(5).with_fault(
        Milestone::Open.offset_by(0),
        end_at(Milestone::Checkpoint),
        absent,
    );
    scenario.clock_offsets_ms = vec![(NodeId(1), 3_600_000), (NodeId(2), -3_600_000)];
    run_to_result(&scenario);
}

#[test]
fn verification_backlog_makes_no_bid_late() {
    let backlog = Fault::JobBacklog(select_nodes(1..=7));
    // With a constant delay, the same bids arrive before the close with and without the fault.
    let mut scenario = Scenario::new(6, 7, 5);
    scenario.delay_ms = 30..=30;
    let expected_count = run_to_result(&scenario).counted_bid_count;
    let report = run_to_result(&scenario.with_fault(
        Milestone::Open.offset_by(200),
        FaultEnd::At(Milestone::Close.offset_by(20_000)),
        backlog,
    ));
    assert!(expected_count > 0);
    assert_eq!(report.admitted_bid_count, expected_count);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
}

/// A backlog keeps every request waiting, so the nodes reach their limit of four.
#[test]
fn limit_on_waiting_requests_makes_no_bid_late() {
    let mut scenario = Scenario::new(6, 4, 3);
    scenario.delay_ms = 30..=30;
    scenario.has_tight_limits = true;
    scenario.rounds[0].carrier_count = 40;
    // Without a burst, the tight byte quota is never reached at the close.
    scenario.rounds[0].burst_period_ms = 6_000;
    let report = run_to_result(&scenario.with_fault(
        Milestone::Open.offset_by(200),
        FaultEnd::At(Milestone::Close.offset_by(20_000)),
        Fault::JobBacklog(select_nodes(1..=4)),
    ));
    assert!(report.timely_bid_count > 16);
    assert_eq!(report.counted_bid_count, report.timely_bid_count);
}

//! Faults around the close that leave clients and nodes the time to get every bid counted.

use std::time::Duration;

use tally_replica::Directory;
use tally_sim::Milestone::{Checkpoint, Close, Open, Result, Seal, Shares};
use tally_sim::{Fault, FaultEnd, RoundPlan, Scenario, select_nodes};

use crate::parallel::run_cases;
use crate::{create_full_committee, end_at, get_interval_ms, run_to_result};

/// Gives `scenario` 150 carriers without faults of their own. Over half bid in the last `burst_period_ms`.
fn add_carriers(mut scenario: Scenario, lane_count: u32, burst_period_ms: u64) -> Scenario {
    scenario.enlarge_first_round();
    scenario.rounds[0] = RoundPlan {
        bidding_period_ms: burst_period_ms + 4_000,
        burst_period_ms,
        lane_count,
        has_late_bids: false,
        has_faulty_carriers: false,
        ..scenario.rounds[0]
    };
    scenario
}

/// Asserts that every bid is accepted that was sent at least `lead_ms` before the close.
#[track_caller]
fn assert_timely_bids_count(scenario: &Scenario, lead_ms: u64) {
    let report = run_to_result(scenario);
    let close_time = report.get_time(Close).expect("the round opens");
    let lead = (report.first_unaccepted_bid_time).map(|time| close_time.saturating_sub(time));
    assert!(
        lead < Some(Duration::from_millis(lead_ms)),
        "a bid that was sent {lead:?} before the close is lost"
    );
}

#[test]
fn seven_nodes_that_are_cut_off_keep_no_client_with_a_delay_certificate() {
    let split = Fault::Partition(select_nodes(1..=7));
    let scenario = add_carriers(create_full_committee(1), 3, 16_000).with_fault(
        Open.offset_by(300),
        end_at(Result),
        split,
    );
    assert_timely_bids_count(&scenario, 3_000);
}

#[test]
fn bids_on_seven_nodes_are_copied_to_the_thirteen_without_a_quorum() {
    let (start, split) = (
        Close.offset_by(-8_000),
        Fault::Partition(select_nodes(1..=7)),
    );
    let scenario = add_carriers(create_full_committee(2), 3, 8_000)
        .with_fault(start, end_at(Result), split)
        .with_outage(start, [(select_nodes([21]), Close.offset_by(3_000))]);
    assert_timely_bids_count(&scenario, 3_000);
}

/// Busy nodes leave a batch at its entry node and at the one other node that its client asks.
#[test]
fn clients_replace_holders_that_stop_or_are_cut_off_during_a_backlog() {
    for create_fault in [Fault::Pause, Fault::Partition] {
        let scenario = add_carriers(Scenario::new(3, 10, 7), 33, 16_000);
        let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
        let scenario = scenario
            .with_fault(Open.offset_by(0), end_at(Shares), workers)
            .with_fault(
                Close.offset_by(-6_000),
                end_at(Result),
                create_fault(select_nodes(1..=3)),
            );
        assert_timely_bids_count(&scenario, 3_000);
    }
}

#[test]
fn rise_in_latency_does_not_leave_batches_at_nodes_that_stop_after_the_close() {
    let scenario = add_carriers(Scenario::new(4, 7, 5), 3, 16_000);
    let latency = Fault::AddedLatency(scenario.nodes(), 200);
    let scenario = scenario
        .with_fault(Close.offset_by(-14_000), end_at(Result), latency)
        .with_outage(
            Close.offset_by(1_000),
            [(select_nodes(6..=7), Result.offset_by(0))],
        );
    assert_timely_bids_count(&scenario, 1_000);
}

/// Returns a round of four nodes with one carrier, whose 1,500 bids need over ten grace periods on the
/// links after the close.
fn create_bulk_upload() -> Scenario {
    let mut scenario = add_carriers(Scenario::new(5, 4, 3), 1_500, 25_000);
    (scenario.rounds[0].carrier_count, scenario.grace_ms) = (2, 1_000);
    let links = Fault::LimitedBandwidth {
        nodes: scenario.nodes(),
        bytes_per_second: 80_000,
        buffer_ms: 100,
    };
    scenario.with_fault(Close.offset_by(0), end_at(Shares), links)
}

/// Leaves all bids at node 1 until the close.
fn create_backlog() -> Scenario {
    create_bulk_upload().with_outage(
        Open.offset_by(500),
        [(select_nodes(2..=4), Close.offset_by(0))],
    )
}

#[test]
fn drain_waits_for_the_backlog_of_one_origin() {
    // The links are idle when ten grace periods have passed, so seals would be ordered at once.
    let split = Fault::BulkPartition(select_nodes([1]));
    let report = run_to_result(&create_backlog().with_fault(
        Close.offset_by(7_000),
        FaultEnd::After(8_000),
        split,
    ));
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert!(
        get_interval_ms(&report, Close, Shares) > 14_000,
        "{report:?}"
    );
}

/// Node 4 stops with batches that it has announced and that no client can upload again, while the
/// others' backlog needs over ten grace periods.
#[test]
fn backlog_does_not_prolong_the_wait_for_a_stopped_node() {
    let mut scenario = add_carriers(Scenario::new(5, 4, 3), 8, 2_000);
    scenario.grace_ms = 1_000;
    scenario.malicious = vec![(
        tally_protocol::NodeId(4),
        tally_sim::MaliciousBehaviour::TrickledBatches,
    )];
    let links = Fault::LimitedBandwidth {
        nodes: scenario.nodes(),
        bytes_per_second: 26_000,
        buffer_ms: 100,
    };
    let split = Fault::BulkPartition(select_nodes([1]));
    let scenario = scenario
        .with_fault(Close.offset_by(0), end_at(Shares), links)
        .with_fault(Close.offset_by(-2_000), FaultEnd::After(2_000), split)
        .with_outage(
            Close.offset_by(300),
            [(select_nodes([4]), Shares.offset_by(0))],
        );
    let report = run_to_result(&scenario);
    let drain_time = Duration::from_millis(get_interval_ms(&report, Close, Shares) as u64);
    let backlog_time = report.max_replication_delay;
    assert!(report.malicious_action_count > 0);
    assert!(backlog_time > Duration::from_secs(10), "{backlog_time:?}");
    assert!(
        drain_time < backlog_time + Duration::from_secs(3),
        "{drain_time:?}, {backlog_time:?}"
    );
}

/// Node 1 holds the only copies of a backlog. It stops late in the drain, and returns within ten grace periods.
#[test]
fn node_that_stops_during_the_drain_is_awaited_from_then_on() {
    let split = Fault::BulkPartition(select_nodes([1]));
    let scenario = create_backlog()
        .with_fault(Close.offset_by(0), FaultEnd::After(5_000), split)
        .with_outage(
            Close.offset_by(8_000),
            [(select_nodes([1]), Close.offset_by(16_000))],
        );
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert!(get_interval_ms(&report, Close, Seal) > 16_000, "{report:?}");
}

#[test]
fn pause_of_all_nodes_does_not_use_up_the_drain() {
    let pause = Fault::Pause(select_nodes(1..=4));
    let scenario = create_backlog()
        .with_fault(Close.offset_by(3_000), FaultEnd::After(40_000), pause)
        .with_fault(
            Close.offset_by(0),
            FaultEnd::After(46_000),
            Fault::BulkPartition(select_nodes([1])),
        );
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
}

#[test]
fn held_round_counts_the_backlog_that_was_announced_before_a_split() {
    let mut scenario = create_bulk_upload();
    scenario.rounds[0].outage_hold_ms = 20_000;
    for nodes in (1..=3).map(|node| select_nodes([node])) {
        scenario = scenario
            .with_fault(
                Open.offset_by(0),
                end_at(Close),
                Fault::BulkPartition(nodes),
            )
            .with_fault(
                Close.offset_by(-3_000),
                FaultEnd::After(10_000),
                Fault::Partition(nodes),
            );
    }
    assert_timely_bids_count(&scenario, 4_000);
}

#[test]
fn clients_leave_a_weak_quorum_of_nodes_whose_data_disks_stall() {
    // The other six are no quorum, so the fault must end before the result can come.
    let disks = Fault::SlowDisk(select_nodes(1..=4), Directory::Data, 80_000);
    let scenario = add_carriers(Scenario::new(8, 10, 7), 3, 16_000).with_fault(
        Open.offset_by(300),
        FaultEnd::At(Close.offset_by(30_000)),
        disks,
    );
    assert_timely_bids_count(&scenario, 3_000);
}

#[test]
fn batch_is_announced_in_time_although_its_sync_ends_after_the_expiry() {
    let disks = Fault::SlowDisk(select_nodes(1..=2), Directory::Data, 4_000);
    let split = Fault::BulkPartition(select_nodes(1..=2));
    // Without the split, some batches would be pushed before their sync.
    let scenario = add_carriers(Scenario::new(9, 7, 5), 3, 500)
        .with_fault(Close.offset_by(-500), FaultEnd::After(3_000), disks)
        .with_fault(Close.offset_by(-500), FaultEnd::After(1_000), split);
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
}

#[test]
fn data_disks_that_stall_across_the_close_hold_the_result() {
    let mut scenario = Scenario::new(10, 7, 5);
    scenario.rounds[0].outage_hold_ms = 20_000;
    let disks = Fault::SlowDisk(scenario.nodes(), Directory::Data, 40_000);
    let report =
        run_to_result(&scenario.with_fault(Close.offset_by(-4_000), FaultEnd::After(4_000), disks));
    assert!(
        report
            .statuses
            .iter()
            .any(|accepted| accepted.status.is_held)
    );
}

/// The other nodes are a weak quorum. They take the bids, so no hold is needed.
#[test]
fn data_disks_of_a_quorum_that_stall_across_the_close_lose_no_bid() {
    let disks = Fault::SlowDisk(select_nodes(1..=4), Directory::Data, 80_000);
    for start_ms in [-8_000, -2_500, -500] {
        let scenario = add_carriers(Scenario::new(12, 6, 4), 3, 8_000).with_fault(
            Close.offset_by(start_ms),
            FaultEnd::At(Close.offset_by(30_000)),
            disks.clone(),
        );
        let report = run_to_result(&scenario);
        assert_eq!(report.counted_bid_count, report.timely_bid_count);
    }
}

#[test]
fn claim_period_does_not_run_while_disks_stop_the_log() {
    let mut scenario = Scenario::new(11, 7, 5);
    scenario.rounds[0].claim_period_ms = 20_000;
    let disks = Fault::SlowDisk(scenario.nodes(), Directory::Data, 60_000);
    let report = run_to_result(&scenario.with_fault(
        Result.offset_by(1_000),
        FaultEnd::After(15_000),
        disks,
    ));
    let pauses = report.commit_times.windows(2).map(|pair| pair[1] - pair[0]);
    let stall_ms = pauses.max().expect("the log has blocks").as_millis() as u64;
    let duration_ms = get_interval_ms(&report, Result, Checkpoint);
    assert!(
        stall_ms > 15_000 && duration_ms > stall_ms + 17_000,
        "{stall_ms}, {duration_ms}"
    );
}

/// The bulk partition ends before the expiry. It makes nodes 1 and 2 announce batches instead of pushing them.
#[test]
fn announced_batches_of_a_stalled_disk_are_counted() {
    let count_lost_bids = |seed, sync_delay_ms| {
        let (nodes, start) = (select_nodes(1..=2), Close.offset_by(-500));
        let disks = Fault::SlowDisk(nodes, Directory::Data, sync_delay_ms);
        let mut scenario = Scenario::new(seed, 7, 5)
            .with_fault(start, FaultEnd::After(40_000), disks)
            .with_fault(start, FaultEnd::After(1_000), Fault::BulkPartition(nodes));
        let plan = &mut scenario.rounds[0];
        (plan.carrier_count, plan.burst_period_ms) = (60, 500);
        (plan.has_late_bids, plan.has_faulty_carriers) = (false, false);
        let report = run_to_result(&scenario);
        report.admitted_bid_count - report.counted_bid_count
    };
    assert_eq!(count_lost_bids(0, 0), 0);
    run_cases(0..32, |seed| assert_eq!(count_lost_bids(seed, 80_000), 0));
}

/// All nodes are isolated for 7 s, and then only the first three.
#[test]
fn clients_find_the_nodes_that_reconnect_after_all_were_isolated() {
    let start = Close.offset_by(-26_000);
    let scenario = add_carriers(Scenario::new(1, 10, 7), 3, 28_000)
        .with_fault(start, end_at(Result), Fault::Partition(select_nodes(1..=3)))
        .with_fault(
            start,
            FaultEnd::After(7_000),
            Fault::Partition(select_nodes(4..=6)),
        )
        .with_fault(
            start,
            FaultEnd::After(7_000),
            Fault::Partition(select_nodes(7..=8)),
        );
    for seed in 0..4 {
        assert_timely_bids_count(
            &Scenario {
                seed,
                ..scenario.clone()
            },
            3_000,
        );
    }
}

/// Every link passes small messages and no batch, from `Close - 300 ms` until `Close + end_ms`.
#[test]
fn links_that_pass_only_small_messages_lose_no_bid() {
    let count_lost_bids = |end_ms| {
        let mut scenario = add_carriers(Scenario::new(1, 7, 5), 3, 300);
        scenario.rounds[0].carrier_count = 10;
        for number in 1..=6 {
            let (end, nodes) = (
                FaultEnd::At(Close.offset_by(end_ms)),
                select_nodes([number]),
            );
            scenario = scenario.with_fault(Close.offset_by(-300), end, Fault::BulkPartition(nodes));
        }
        let report = run_to_result(&scenario);
        report.admitted_bid_count - report.counted_bid_count
    };
    assert_eq!([10_000, 40_000, 100_000].map(count_lost_bids), [0; 3]);
}

#[test]
fn undetected_bulk_stall_loses_no_bid() {
    for seed in 0..16 {
        let stall = Fault::BulkPartition(select_nodes(1..=4));
        let scenario = add_carriers(Scenario::new(seed, 12, 8), 3, 6_000).with_fault(
            Close.offset_by(-6_000),
            end_at(Result),
            stall,
        );
        crate::run_scenario(&scenario);
    }
}

#[test]
fn claims_that_are_admitted_without_a_quorum_are_counted() {
    let mut scenario = Scenario::new(1, 6, 4);
    scenario.rounds[0].carrier_count = 24;
    let split = Fault::Partition(select_nodes(1..=3));
    let scenario = scenario.with_fault(Result.offset_by(500), FaultEnd::After(8_000), split);
    assert!(run_to_result(&scenario).case_counts["admitted_claim_is_counted"] > 0);
}

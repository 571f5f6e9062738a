//! More bids before the close than the links can carry and the workers can verify.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_sim::{Fault, FaultEnd, Milestone, Report, RoundPlan, Scenario, select_nodes};

use crate::{end_at, run_to_result};

/// A link with this buffer is one FIFO queue: no upload or acknowledgement overtakes a batch.
const UNBOUNDED_BUFFER_MS: u64 = 60_000;

/// Returns the time from the close to the first seal.
fn get_drain_time(report: &Report) -> Duration {
    let get_time = |milestone| report.get_time(milestone).expect("the round has a result");
    get_time(Milestone::Seal) - get_time(Milestone::Close)
}

/// Runs a large round in which each node verifies about 90 bids a second, a tenth of the burst.
/// Over 4,000 bids must be admitted in time, and all of them must count. A third must have waited
/// at their entry nodes, for more than two grace periods after the close, and yet no link may have been a grace period behind.
#[track_caller]
fn run_overloaded_round(mut scenario: Scenario, bytes_per_second: u64, buffer_ms: u64) -> Report {
    scenario.enlarge_first_round();
    // With 33, the number of bids that a seed draws before the close is on either side of 4,000.
    scenario.rounds[0].lane_count = 37;
    let nodes = scenario.nodes();
    let (start, end) = (Milestone::Open.offset_by(0), end_at(Milestone::Shares));
    let links = Fault::LimitedBandwidth {
        nodes,
        bytes_per_second,
        buffer_ms,
    };
    let scenario = scenario.with_fault(start, end, links).with_fault(
        start,
        end,
        Fault::SlowWorkers(nodes, 3_000),
    );
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert!(report.admitted_bid_count > 4_000, "{report:?}");
    assert!(
        report.delayed_bid_count * 3 > report.admitted_bid_count,
        "{report:?}"
    );
    let grace = Duration::from_millis(scenario.grace_ms.into());
    assert!(get_drain_time(&report) > 2 * grace, "{report:?}");
    assert!(
        report.max_link_backlog < grace,
        "{:?}",
        report.max_link_backlog
    );
    report
}

/// If the nodes sent every batch at once, the ids of the last ones would miss the expiry.
#[test]
fn ids_do_not_queue_behind_batches() {
    run_overloaded_round(Scenario::new(2, 4, 3), 330_000, UNBOUNDED_BUFFER_MS);
}

/// The nodes whose clocks are ahead send their remaining batches before the others' expiry.
#[test]
fn ids_do_not_queue_behind_batches_with_clock_skew() {
    let mut scenario = Scenario::new(1, 7, 5);
    scenario.clock_offsets_ms = [2, 4, 6].map(|number| (NodeId(number), 400)).into();
    run_overloaded_round(scenario, 330_000, UNBOUNDED_BUFFER_MS);
}

#[test]
fn batches_that_trail_their_ids_by_several_grace_periods_are_counted() {
    let report = run_overloaded_round(Scenario::new(1, 4, 3), 250_000, 300);
    assert!(
        get_drain_time(&report) > Duration::from_secs(8),
        "{report:?}"
    );
    assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
}

/// A batch that leaves at the expiry is acknowledged 2.95 s later, which is within the proviso of P7.
/// Only its entry node and one peer get it, and the set closes if either of them seals without it.
#[test]
fn entry_node_waits_for_the_acknowledgements_of_a_delayed_batch() {
    let (mut bid_count, mut delayed_round_count) = (0, 0);
    for seed in 0..50 {
        let mut scenario = Scenario::new(seed, 4, 3);
        scenario.delay_ms = 1_000..=1_020;
        scenario.rounds[0] = RoundPlan {
            bidding_period_ms: 50_000,
            burst_period_ms: 2_500,
            claim_period_ms: 0,
            carrier_count: 12,
            ..RoundPlan::default()
        };
        let links = Fault::SlowBulkLinks(scenario.nodes(), 950);
        let split = Fault::BulkPartition(select_nodes(1..=2));
        let scenario = scenario
            .with_fault(
                Milestone::Close.offset_by(-5_000),
                end_at(Milestone::Shares),
                links,
            )
            .with_fault(
                Milestone::Close.offset_by(1_900),
                FaultEnd::After(35_000),
                split,
            );
        let report = run_to_result(&scenario);
        assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
        bid_count += report.admitted_bid_count;
        delayed_round_count += usize::from(get_drain_time(&report) > Duration::from_secs(1));
    }
    assert!(
        bid_count > 500 && delayed_round_count > 10,
        "{delayed_round_count}"
    );
}

/// An isolated entry node pushes a batch into the partition, and then has no credit for the
/// later ones. That ends before the proviso of P7 starts, so the peers must be able to fetch it.
#[test]
fn delayed_batch_that_a_partition_dropped_is_fetched() {
    let (mut bid_count, mut delayed_round_count) = (0, 0);
    for (seed, grace_ms) in (0..60).flat_map(|seed| [(seed, 1_000), (seed, 2_000)]) {
        let mut scenario = Scenario::new(seed, 4, 3);
        scenario.grace_ms = grace_ms;
        scenario.rounds[0] = RoundPlan {
            bidding_period_ms: 12_000,
            burst_period_ms: 8_000,
            claim_period_ms: 0,
            carrier_count: 12,
            ..RoundPlan::default()
        };
        let scenario = scenario.with_fault(
            Milestone::Close.offset_by(-8_000),
            FaultEnd::After(7_990 - u64::from(grace_ms)),
            Fault::BulkPartition(select_nodes(1..=1)),
        );
        let report = run_to_result(&scenario);
        assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
        bid_count += report.admitted_bid_count;
        delayed_round_count += usize::from(report.max_replication_delay > Duration::from_secs(2));
    }
    assert!(
        bid_count > 500 && delayed_round_count > 10,
        "{delayed_round_count}"
    );
}

/// Each side freezes thousands of batches that the other lacks. Relaying all their acknowledgements
/// would fill the links, which the votes share.
#[test]
fn backlog_of_a_long_split_drains_steadily_from_the_heal_on() {
    const HEAL_MS: u64 = 10_000;
    let mut scenario = Scenario::new(3, 7, 5);
    scenario.enlarge_first_round();
    scenario.rounds[0] = RoundPlan {
        bidding_period_ms: 30_000,
        burst_period_ms: 24_000,
        max_submission_size: 1,
        carrier_count: 70,
        ..scenario.rounds[0]
    };
    let (start, heal) = (-24_000, Milestone::Close.offset_by(HEAL_MS as i64));
    let links = Fault::LimitedBandwidth {
        nodes: scenario.nodes(),
        bytes_per_second: 1_000_000,
        buffer_ms: UNBOUNDED_BUFFER_MS,
    };
    let split = Fault::Partition(select_nodes(1..=4));
    let scenario = scenario
        .with_fault(Milestone::Close.offset_by(start), FaultEnd::At(heal), split)
        .with_fault(heal, end_at(Milestone::Shares), links);
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);

    let get_time = |milestone| report.get_time(milestone).expect("the round has a result");
    let heal_time = get_time(Milestone::Close) + Duration::from_millis(HEAL_MS);
    let drain = heal_time..get_time(Milestone::Shares);
    let commit_times = report
        .commit_times
        .iter()
        .filter(|time| drain.contains(time));
    let times: Vec<_> = [&heal_time].into_iter().chain(commit_times).collect();
    let max_gap = times.windows(2).map(|pair| *pair[1] - *pair[0]).max();
    assert!(
        max_gap.is_some_and(|gap| gap < Duration::from_secs(2)),
        "{times:?}"
    );
    assert!(
        drain.end - drain.start < Duration::from_secs(5),
        "{drain:?}"
    );
}

//! More bids before the close than the links can carry and the workers can verify.

use std::time::Duration;

use tally_protocol::{NodeId, Reason, RoundStatus};
use tally_sim::Milestone::{Checkpoint, Close, Open};
use tally_sim::{Fault, FaultEnd, Milestone, Report, RoundPlan, Scenario, select_nodes};

use crate::parallel::run_cases;
use crate::{end_at, get_interval_ms, run_to_end, run_to_result};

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
fn run_overloaded_round(scenario: Scenario, bytes_per_second: u64, buffer_ms: u64) -> Report {
    let mut scenario = limit_links(scenario, bytes_per_second, buffer_ms);
    // With 33, the number of bids that a seed draws before the close is on either side of 4,000.
    scenario.rounds[0].lane_count = 37;
    let (start, end) = (Milestone::Open.offset_by(0), end_at(Milestone::Shares));
    let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
    let scenario = scenario.with_fault(start, end, workers);
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert!(report.admitted_bid_count > 4_000, "{report:?}");
    assert!(
        report.delayed_bid_count * 3 > report.admitted_bid_count,
        "{report:?}"
    );
    let grace = Duration::from_millis(scenario.grace_ms.into());
    assert!(get_drain_time(&report) > 2 * grace, "{report:?}");
    // Uploads that overtake the queue can exceed the link by themselves, whatever the nodes do.
    let backlog = match buffer_ms {
        UNBOUNDED_BUFFER_MS => report.max_link_backlog,
        _ => report.max_peer_backlog,
    };
    assert!(backlog < grace, "{backlog:?}");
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

/// Returns a large round on links of `bytes_per_second` with a buffer of `buffer_ms`.
pub(crate) fn limit_links(
    mut scenario: Scenario,
    bytes_per_second: u64,
    buffer_ms: u64,
) -> Scenario {
    scenario.enlarge_first_round();
    let links = Fault::LimitedBandwidth {
        nodes: scenario.nodes(),
        bytes_per_second,
        buffer_ms,
    };
    scenario.with_fault(
        Milestone::Open.offset_by(0),
        end_at(Milestone::Shares),
        links,
    )
}

/// From seeds 8033283, 20013207 and 20014363. Bidding opens with the burst, so no window is known,
/// and one batch from each peer would fill the link for a grace period.
#[test]
fn ids_do_not_queue_behind_batches_in_a_burst_of_twice_the_bandwidth() {
    for (node_count, threshold, bytes_per_second, grace_ms) in [
        (4, 3, 304_000, 2_000),
        (6, 4, 520_000, 1_000),
        (4, 3, 450_000, 1_000),
    ] {
        for seed in 0..2 {
            let scenario = Scenario::new(seed, node_count, threshold);
            let mut scenario = limit_links(scenario, bytes_per_second, 10_000);
            (scenario.delay_ms, scenario.sync_ms, scenario.grace_ms) = (1..=120, 1..=40, grace_ms);
            let report = run_to_result(&scenario);
            assert!(report.admitted_bid_count > 2_500, "{report:?}");
            assert_eq!(report.counted_bid_count, report.admitted_bid_count);
        }
    }
}

/// From seed 20008896. Clients' queries make each node fetch other batches of an origin, until its
/// quota is full of batches that lack a weak certificate.
#[test]
fn quotas_that_are_full_of_different_batches_lose_no_bid() {
    let mut scenario = limit_links(Scenario::new(1, 7, 5), 400_000, 300);
    (scenario.has_tight_limits, scenario.grace_ms) = (true, 1_000);
    (scenario.delay_ms, scenario.sync_ms) = (0..=2, 1..=40);
    scenario.rounds[0].max_submission_size = 1;
    let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
    let (start, end) = (Milestone::Open.offset_by(0), end_at(Milestone::Seal));
    let report = run_to_result(&scenario.with_fault(start, end, workers));
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
}

#[test]
fn batches_that_trail_their_ids_by_several_grace_periods_are_counted() {
    let report = run_overloaded_round(Scenario::new(1, 4, 3), 250_000, 300);
    assert!(
        get_drain_time(&report).min(report.max_replication_delay) > Duration::from_secs(8),
        "{report:?}"
    );
    assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
}

/// Returns four distant nodes, between whose halves no batch passes from just before the expiry on.
fn create_split_at_expiry(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 4, 3);
    scenario.delay_ms = 1_000..=1_020;
    scenario.rounds[0] = RoundPlan {
        bidding_period_ms: 60_000,
        burst_period_ms: 2_500,
        claim_period_ms: 0,
        carrier_count: 12,
        ..RoundPlan::default()
    };
    let links = Fault::SlowBulkLinks(scenario.nodes(), 950);
    let split = Fault::BulkPartition(select_nodes(1..=2));
    scenario
        .with_fault(
            Milestone::Close.offset_by(-5_000),
            end_at(Milestone::Shares),
            links,
        )
        .with_fault(
            Milestone::Close.offset_by(1_900),
            FaultEnd::After(35_000),
            split,
        )
}

/// Busy peers grant no credit, so the last batches leave only on request, after the split has begun.
#[test]
fn batch_that_leaves_after_the_expiry_keeps_the_set_open_during_a_split() {
    let mut delayed_round_count = 0;
    for seed in 0..6 {
        let mut scenario = create_split_at_expiry(seed);
        (
            scenario.rounds[0].carrier_count,
            scenario.rounds[0].lane_count,
        ) = (30, 33);
        (scenario.worker_count, scenario.portable_nodes) = (1, select_nodes([]));
        let workers = Fault::JobBacklog(scenario.nodes());
        let report = run_to_result(&scenario.with_fault(
            Milestone::Close.offset_by(-30_000),
            FaultEnd::After(32_000),
            workers,
        ));
        assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
        delayed_round_count += usize::from(
            report.delayed_bid_count > 0 && report.max_replication_delay > Duration::from_secs(35),
        );
    }
    assert!(delayed_round_count >= 3, "{delayed_round_count}");
}

/// A batch that leaves at the expiry is acknowledged 2.95 s later, which is within the proviso of P7.
/// Only its entry node and one peer get it, and the set closes if either of them seals without it.
#[test]
fn entry_node_waits_for_the_acknowledgements_of_a_delayed_batch() {
    let (mut bid_count, mut delayed_round_count) = (0, 0);
    for report in run_cases(0..50, |seed| run_to_result(&create_split_at_expiry(seed))) {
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
    let cases = (0..60).flat_map(|seed| [(seed, 1_000), (seed, 2_000)]);
    let reports = run_cases(cases, |(seed, grace_ms)| {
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
        run_to_result(&scenario)
    });
    let (mut bid_count, mut delayed_round_count) = (0, 0);
    for report in reports {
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

/// Returns 10 nodes and 150 carriers without faults of their own. Each carrier costs the API as
/// much as 130, which gives a node its share of 40,000 in a committee of 21. Two thirds of the bids
/// come in the last 10 s.
pub(crate) fn create_crowd(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 10, 7);
    scenario.enlarge_first_round();
    scenario.api_cost_factor = 130;
    scenario.rounds[0] = RoundPlan {
        bidding_period_ms: 30_000,
        burst_period_ms: 10_000,
        lane_count: 3,
        has_faulty_carriers: false,
        ..scenario.rounds[0]
    };
    scenario
}

/// Adds a fault without an effect, which keeps the clients running for a minute after the round.
pub(crate) fn extend_run(scenario: Scenario) -> Scenario {
    let (start, end) = (Milestone::Checkpoint.offset_by(0), FaultEnd::After(60_000));
    scenario.with_fault(start, end, Fault::JobBacklog(select_nodes([])))
}

/// Applies `fault` to a crowd whose bids have the usual 3 kB, which makes a query small next to them.
/// Every bid that was sent `max_upload_time` before the close must count.
#[track_caller]
fn run_burst(mut scenario: Scenario, fault: Fault, max_upload_time: Duration) -> Report {
    scenario.rounds[0].step_count = 192;
    let scenario = scenario.with_fault(
        Milestone::Open.offset_by(0),
        end_at(Milestone::Shares),
        fault,
    );
    let report = run_to_result(&scenario);
    assert!(
        get_interval_ms(&report, Milestone::Close, Milestone::Result) > 10_000,
        "the nodes had no backlog: {report:?}"
    );
    assert_eq!(report.counted_bid_count, report.timely_bid_count);
    assert!(report.delay_certificate_count > 0, "{report:?}");
    let close_time = report.get_time(Milestone::Close).expect("the round opens");
    assert!(
        (report.first_unaccepted_bid_time).is_none_or(|time| time + max_upload_time > close_time),
        "{report:?}"
    );
    assert!(
        report.connection_count <= 5 * report.client_count,
        "{report:?}"
    );
    report
}

#[test]
fn burst_above_the_capacity_of_the_workers_loses_no_bid_and_keeps_clients_quiet() {
    let mut scenario = create_crowd(1);
    // Ten bids fill a submission.
    scenario.rounds[0].lane_count = 11;
    let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
    let report = run_burst(scenario, workers, Duration::from_millis(200));
    assert!(
        report.sent_size * 10 <= report.payload_size * 13,
        "{report:?}"
    );
}

#[test]
fn burst_above_the_capacity_of_the_links_loses_no_bid() {
    let mut scenario = create_crowd(1);
    scenario.rounds[0].lane_count = 6;
    let links = Fault::LimitedBandwidth {
        nodes: scenario.nodes(),
        bytes_per_second: 100_000,
        buffer_ms: 300,
    };
    let report = run_burst(scenario, links, Duration::from_millis(600));
    assert!(
        report.sent_size * 10 <= report.payload_size * 13,
        "{report:?}"
    );
}

/// Asserts that every carrier's watch accepts one status for which `is_expected` holds, at most 5 s
/// after `offset_ms` from the first close.
#[track_caller]
fn assert_status_spreads(
    report: &Report,
    offset_ms: i64,
    is_expected: impl Fn(RoundStatus) -> bool,
) {
    let mut statuses = report.statuses.iter();
    let accepted = statuses.find(|accepted| is_expected(accepted.status));
    let accepted = accepted.unwrap_or_else(|| panic!("{:?}", report.statuses));
    let close_time = report.get_time(Milestone::Close).expect("the round opens");
    let delay_ms =
        accepted.last_time.as_millis() as i64 - close_time.as_millis() as i64 - offset_ms;
    assert_eq!(accepted.client_count, 150, "{:?}", report.statuses);
    assert!((0..=5_000).contains(&delay_ms), "{delay_ms} ms");
}

#[test]
fn extension_in_a_burst_reaches_every_carrier_within_five_seconds() {
    let mut scenario = create_crowd(2);
    scenario.rounds[0].extension_ms = Some((-2_000, 30_000));
    let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
    let end = FaultEnd::At(Milestone::Close.offset_by(5_000));
    let report = run_to_result(&scenario.with_fault(Milestone::Open.offset_by(0), end, workers));
    let first_close_time = report.statuses[0].status.close_time;
    assert_status_spreads(&report, -2_000, |status| {
        status.close_time > first_close_time
    });
}

#[test]
fn cancellation_reaches_every_carrier_within_five_seconds() {
    let mut scenario = create_crowd(3);
    scenario.rounds[0].cancellation_ms = Some(-15_000);
    let report = run_to_end(&extend_run(scenario));
    // A cancelled round ends at once, so a page learns of it from the status of the next round.
    let round = report.statuses[0].status.round;
    assert_status_spreads(&report, -15_000, |status| status.round > round);
}

#[test]
fn hold_reaches_every_carrier_within_five_seconds_of_the_restart() {
    let mut scenario = create_crowd(4);
    scenario.rounds[0].outage_hold_ms = 30_000;
    let restarts = [(scenario.nodes(), Milestone::Close.offset_by(5_000))];
    let report = run_to_result(&scenario.with_outage(Milestone::Close.offset_by(-2_000), restarts));
    assert_status_spreads(&report, 5_000, |status| status.is_held);
}

#[test]
fn opening_pages_do_not_amplify_a_slow_api() {
    for api_cost_factor in [130, 400] {
        let report = run_to_result(&extend_run(Scenario {
            api_cost_factor,
            ..create_crowd(1)
        }));
        assert!(
            report.connection_count <= 5 * report.client_count,
            "{report:?}"
        );
    }
}

/// Handshakes alone keep the nodes from reading bids that were sent long before the close.
#[test]
fn crowd_above_the_capacity_of_the_api_holds_the_result() {
    const HOLD_MS: u64 = 60_000;
    for (api_cost_factor, is_overloaded) in [(130, false), (800, true)] {
        let mut scenario = create_crowd(5);
        scenario.api_cost_factor = api_cost_factor;
        scenario.rounds[0].outage_hold_ms = HOLD_MS;
        let report = run_to_result(&extend_run(scenario));
        let seal_ms = get_interval_ms(&report, Milestone::Close, Milestone::Seal);
        assert_eq!(seal_ms >= HOLD_MS - 200, is_overloaded, "{report:?}");
    }
}

/// Just before the deadline a client copies its upload to up to five nodes. Here fewer are left, since
/// one has refused the submission.
#[test]
fn refused_upload_at_the_deadline_ends_in_a_small_committee() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed, 4, 3);
        let plan = &mut scenario.rounds[0];
        (
            plan.carrier_count,
            plan.burst_period_ms,
            plan.claim_period_ms,
        ) = (120, 250, 0);
        let report = run_to_result(&scenario);
        assert!(report.refusal_counts[&Reason::BadSignature] > 0);
        assert!(report.uploaded_size < 4 * report.payload_size, "{report:?}");
    }
}

#[test]
fn clients_back_off_polls_that_cannot_wait() {
    let measure_traffic = |has_tight_limits| {
        let mut scenario = Scenario {
            has_tight_limits,
            ..Scenario::new(1, 7, 5)
        };
        (
            scenario.rounds[0].carrier_count,
            scenario.rounds[0].has_faulty_carriers,
        ) = (100, false);
        let split = Fault::Partition(select_nodes(1..=3));
        let report = run_to_result(&scenario.with_fault(
            Open.offset_by(500),
            FaultEnd::After(60_000),
            split,
        ));
        report.sent_size as f64 / report.payload_size as f64
    };
    assert!(measure_traffic(true) <= 2.0 * measure_traffic(false));
}

/// One node is down, and a 3/3 partition of the others ends 7 s after the close.
#[test]
fn set_closes_after_a_split_on_slow_links() {
    let create_scenario = |seed, bytes_per_second| {
        let mut scenario = limit_links(Scenario::new(seed, 7, 5), bytes_per_second, 300);
        (scenario.grace_ms, scenario.encoding_probability) = (2_000, 0.0);
        let plan = &mut scenario.rounds[0];
        (plan.bidding_period_ms, plan.burst_period_ms) = (40_000, 30_000);
        plan.outage_hold_ms = 60_000;
        let outage = [(select_nodes([7]), Checkpoint.offset_by(0))];
        scenario.with_outage(Open.offset_by(0), outage).with_fault(
            Open.offset_by(500),
            FaultEnd::At(Close.offset_by(7_000)),
            Fault::Partition(select_nodes([1, 3, 4])),
        )
    };
    run_cases(0..16, |seed| run_to_result(&create_scenario(seed, 60_000)));
    run_to_result(&create_scenario(0, 200_000));
}

//! Bids that outlive the node that admitted them, by their arrival certificates.

use std::num::NonZeroU8;

use tally_protocol::NodeId;
use tally_sim::Milestone::{Checkpoint, Close, Open, Shares};
use tally_sim::{Damage, Fault, MaliciousBehaviour, RoundPlan, Scenario, select_nodes};

use crate::overload::limit_links;
use crate::parallel::run_cases;
use crate::{end_at, get_interval_ms, run_to_result};

/// Returns seven nodes whose carriers send only valid bids, half of them in the last second.
fn create_burst(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 7, 5);
    scenario.rounds[0] = RoundPlan {
        burst_period_ms: 1_000,
        claim_period_ms: 0,
        carrier_count: 60,
        has_faulty_carriers: false,
        ..RoundPlan::default()
    };
    scenario
}

fn list_stops() -> [Fault; 2] {
    let nodes = select_nodes(1..=2);
    let (data, key) = (Damage::Intact, Damage::Intact);
    [Fault::Crash { nodes, data, key }, Fault::Pause(nodes)]
}

#[test]
fn backlog_of_nodes_that_stop_after_the_close_is_counted() {
    run_cases(list_stops().into_iter(), |stop| {
        let mut scenario = limit_links(Scenario::new(1, 7, 5), 150_000, 300);
        scenario.rounds[0].has_faulty_carriers = false;
        let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
        let scenario = scenario
            .with_fault(Open.offset_by(0), end_at(Shares), workers)
            .with_fault(Close.offset_by(2_500), end_at(Checkpoint), stop);
        let report = run_to_result(&scenario);
        assert!(report.readmission_count > 10, "{report:?}");
        assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    });
}

/// The nodes' batches reach no peer in the last seconds. Without the ids of their submissions, the drain
/// would await them for 20 s.
#[test]
fn stopped_node_holds_the_drain_only_until_its_submissions_are_ordered_elsewhere() {
    let cases = (0..8).flat_map(|seed| list_stops().map(|stop| (seed, stop)));
    run_cases(cases, |(seed, stop)| {
        let split = Fault::BulkPartition(select_nodes(1..=2));
        let scenario = create_burst(seed)
            .with_fault(Close.offset_by(-1_500), end_at(Checkpoint), split)
            .with_fault(Close.offset_by(900), end_at(Checkpoint), stop);
        let report = run_to_result(&scenario);
        assert_eq!(
            report.counted_bid_count, report.admitted_bid_count,
            "{seed}"
        );
        let delay_ms = get_interval_ms(&report, Close, Shares);
        assert!(delay_ms < 12_000, "{seed}: {delay_ms}");
    });
}

#[test]
fn censors_that_give_certificates_make_no_bid_of_the_last_second_late() {
    let reports = run_cases(0..8, |seed| {
        let mut scenario = create_burst(seed);
        scenario.malicious = [1, 2]
            .map(|node| (NodeId(node), MaliciousBehaviour::CertifyingCensor))
            .into();
        run_to_result(&scenario)
    });
    for report in reports {
        assert!(report.readmission_count > 0, "{report:?}");
        assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    }
}

#[test]
fn false_announcements_and_certificates_get_no_late_bid_counted() {
    let cases = (0..3).flat_map(|seed| [1, 2].map(|shard_count| (seed, shard_count)));
    run_cases(cases, |(seed, shard_count)| {
        let mut scenario =
            create_burst(seed).with_shards(NonZeroU8::new(shard_count).expect("it is not 0"));
        scenario.rounds[0].carrier_count = 12;
        scenario.malicious = [1, 2]
            .map(|node| (NodeId(node), MaliciousBehaviour::FalseArrivals))
            .into();
        let report = run_to_result(&scenario);
        assert!(
            report.malicious_action_count > 0 && report.case_counts["late_bid_is_not_counted"] > 0,
            "{report:?}"
        );
        // After the grace period, the drain awaits the absent submissions for 10 quiet periods.
        let delay_ms = get_interval_ms(&report, Close, Shares);
        assert!(
            delay_ms < 12 * u64::from(scenario.grace_ms),
            "{seed}: {delay_ms}"
        );
    });
}

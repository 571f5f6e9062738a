//! A node that has lost its data takes part in the close before it has executed its log again.

use tally_sim::Milestone::{Close, Open, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Scenario, select_nodes};

use crate::parallel::run_cases;
use crate::{end_at, run_scenario, run_to_result};

/// From seed 1037990. Node 6 returns between the first close and the extended one, with a backup from
/// before the extension and workers that need 9 s for its log.
#[test]
fn restored_node_learns_of_an_extension_from_its_peers() {
    let restore = Fault::Crash {
        nodes: select_nodes([6]),
        data: Damage::Backup(Close.offset_by(-5_000)),
        key: Damage::Intact,
    };
    let slow_workers = Fault::SlowWorkers(select_nodes([6]), 1_500);
    let mut scenario = Scenario::new(1, 6, 4)
        .with_fault(Close.offset_by(-1_000), FaultEnd::After(1_100), restore)
        .with_fault(Close.offset_by(-1_000), end_at(Shares), slow_workers);
    let plan = &mut scenario.rounds[0];
    (plan.carrier_count, plan.extension_ms) = (120, Some((-4_000, 6_000)));
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.timely_bid_count);
}

/// From seed 1023525. Only nodes 1 and 4 run at the close, and node 1 is still executing its log
/// after it has lost its data.
#[test]
fn bids_count_when_the_only_peer_of_their_entry_node_does_not_know_the_round_yet() {
    for seed in 0..3 {
        let mut scenario = Scenario::new(seed, 4, 3);
        scenario.enlarge_first_round();
        (scenario.grace_ms, scenario.rounds[0].bidding_period_ms) = (1_000, 20_000);
        let wipe = Fault::Crash {
            nodes: select_nodes([1]),
            data: Damage::Empty,
            key: Damage::Intact,
        };
        let (all, absent) = (scenario.nodes(), select_nodes([2, 3]));
        let links = Fault::LimitedBandwidth {
            nodes: all,
            bytes_per_second: 510_000,
            buffer_ms: 300,
        };
        let scenario = scenario
            .with_fault(Close.offset_by(-5_000), FaultEnd::After(300), wipe)
            .with_outage(Close.offset_by(-4_000), [(absent, Close.offset_by(8_000))])
            .with_fault(
                // Only later bids are guaranteed, and their clients first have to reconnect.
                Close.offset_by(-600),
                FaultEnd::After(47),
                Fault::crash(all),
            )
            .with_fault(Open.offset_by(0), end_at(Shares), links)
            .with_fault(
                Open.offset_by(0),
                end_at(Shares),
                Fault::SlowWorkers(all, 1_500),
            );
        assert!(run_to_result(&scenario).guaranteed_bid_count > 0);
    }
}

/// Nodes 5 and 6 cannot replay their logs, and node 4 alone is no weak quorum.
#[test]
fn restored_nodes_find_an_extension_in_the_log_of_one_peer() {
    let create_scenario = |seed, data| {
        let (nodes, start, key) = (select_nodes(5..=6), Close.offset_by(-1_000), Damage::Intact);
        let mut scenario = Scenario::new(seed, 6, 4)
            .with_fault(
                start,
                FaultEnd::After(100),
                Fault::Crash { nodes, data, key },
            )
            .with_fault(start, FaultEnd::After(20_000), Fault::JobBacklog(nodes))
            .with_fault(
                start,
                FaultEnd::After(20_000),
                Fault::Partition(select_nodes(4..=6)),
            );
        scenario.rounds[0].extension_ms = Some((-4_000, 10_000));
        scenario
    };
    for seed in 0..8 {
        run_scenario(&create_scenario(seed, Damage::Intact));
    }
    run_cases(0..1_024, |seed| {
        let backup = Damage::Backup(Close.offset_by(-5_000));
        run_scenario(&create_scenario(seed, backup));
    });
}

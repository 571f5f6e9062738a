//! A node that has lost its data takes part in the close before it has executed its log again.

use tally_sim::Milestone::{Close, Shares};
use tally_sim::{Damage, Fault, FaultEnd, Scenario, select_nodes};

use crate::{end_at, run_to_result};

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

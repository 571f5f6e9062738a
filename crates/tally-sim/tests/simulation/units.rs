//! Rounds in which each item of most lanes has several bids or declarations.

use std::num::NonZeroU8;

use tally_protocol::MaxUnits;
use tally_sim::Milestone::{Close, Open};
use tally_sim::{Fault, FaultEnd, Scenario, select_nodes};

use crate::{lose_both_directories, run_to_result};

#[test]
fn units_survive_a_restart_and_lost_disks() {
    for shard_count in [1, 2].map(|count| NonZeroU8::new(count).unwrap()) {
        let mut scenario = Scenario::new(1, 7, 5).with_max_units(MaxUnits::new(3).unwrap());
        scenario.rounds[0].shard_count = shard_count;
        let (restart, wipe) = (
            Fault::crash(select_nodes([1])),
            lose_both_directories(select_nodes([2])),
        );
        let scenario = scenario
            .with_fault(
                Close.offset_by(-1_000),
                FaultEnd::At(Close.offset_by(500)),
                restart,
            )
            .with_fault(
                Open.offset_by(2_000),
                FaultEnd::At(Open.offset_by(3_000)),
                wipe,
            );
        assert!(run_to_result(&scenario).claim_count > 0);
    }
}

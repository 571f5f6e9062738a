//! The checker verifies every decryption share against the totals of the lanes that are left.

use tally_sim::{Fault, FaultEnd, Milestone, select_nodes};

use crate::{create_full_committee, run_to_result};

#[test]
fn lane_is_withdrawn_before_the_close_and_not_after_it() {
    for (offset_ms, expected_count) in [(-3_000, 1), (-600, 1), (200, 0), (2_500, 0)] {
        let mut scenario = create_full_committee(1);
        scenario.rounds[0].withdrawal_ms = Some((offset_ms, 0));
        let report = run_to_result(&scenario);
        assert_eq!(
            report.withdrawn_lane_count, expected_count,
            "at {offset_ms} ms"
        );
    }
}

/// The nodes have drafted their shares of every lane by the time of the withdrawal.
#[test]
fn withdrawal_during_a_hold_discards_the_drafted_shares() {
    let mut scenario = create_full_committee(1).with_fault(
        Milestone::Close.offset_by(-1_000),
        FaultEnd::At(Milestone::Close.offset_by(3_000)),
        Fault::crash(select_nodes(1..=21)),
    );
    scenario.rounds[0].outage_hold_ms = 20_000;
    scenario.rounds[0].withdrawal_ms = Some((14_000, 1));
    assert_eq!(run_to_result(&scenario).withdrawn_lane_count, 1);
}

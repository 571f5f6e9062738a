//! Crashes of the whole committee, crashes at each sync, and damaged disks.

use tally_protocol::NodeId;
use tally_replica::Directory;
use tally_sim::{Damage, Fault, FaultEnd, Milestone, Scenario, SyncSide, Trigger, select_nodes};

use crate::{
    create_full_committee, lose_both_directories, run_scenario, run_to_end, run_to_result,
};

fn crash_all_nodes(scenario: Scenario, start: Trigger) -> Scenario {
    let crash = Fault::crash(scenario.nodes());
    scenario.with_fault(start, FaultEnd::After(300), crash)
}

#[test]
fn all_21_nodes_crash_in_each_phase() {
    let mut scenario = create_full_committee(1);
    scenario.rounds[0].bidding_period_ms = 15_000;
    let starts = [
        Milestone::Dealing.offset_by(100),
        Milestone::Close.offset_by(-150),
        Milestone::Seal.offset_by(150),
        Milestone::Shares.offset_by(100),
        Milestone::Result.offset_by(1_000),
    ];
    run_to_result(&starts.into_iter().fold(scenario, crash_all_nodes));
}

#[test]
fn all_nodes_crash_at_many_moments_of_each_phase() {
    for milestone in [
        Milestone::Proposal,
        Milestone::Dealing,
        Milestone::Close,
        Milestone::Seal,
        Milestone::Shares,
        Milestone::Result,
    ] {
        for offset_ms in (0..600).step_by(67) {
            run_to_result(&crash_all_nodes(
                Scenario::new(offset_ms as u64, 4, 3),
                milestone.offset_by(offset_ms),
            ));
        }
    }
}

#[test]
fn all_nodes_crash_while_votes_are_ahead_of_the_commit_log() {
    for (seed, offset_ms) in (0..).zip((-300..300).step_by(20)) {
        let slow_disks = Fault::SlowDisk(select_nodes(1..=4), Directory::Data, 2_000);
        let scenario = Scenario::new(seed, 4, 3).with_fault(
            Milestone::Close.offset_by(offset_ms),
            FaultEnd::After(500),
            slow_disks,
        );
        run_to_result(&crash_all_nodes(
            scenario,
            Milestone::Close.offset_by(offset_ms + 400),
        ));
    }
}

/// The other nodes are one short of a quorum, so nothing that the node forgets can be passed over.
fn crash_at_each_sync(side: SyncSide) {
    let absent = Fault::crash(select_nodes([4]));
    let start = Milestone::Proposal.offset_by(0);
    let mut base = Scenario::new(2, 4, 3).with_fault(
        start,
        FaultEnd::At(Milestone::Checkpoint.offset_by(0)),
        absent,
    );
    (base.rounds[0].carrier_count, base.rounds[0].claim_period_ms) = (4, 1_000);
    let has_crash = |sync_index: &u64| {
        let crash = Fault::CrashAtSync {
            node: NodeId(1),
            sync_index: *sync_index,
            side,
        };
        let scenario = base.clone().with_fault(start, FaultEnd::After(200), crash);
        let report = run_scenario(&scenario);
        assert_eq!(report.result_count, 1, "{scenario:?}");
        report.fault_count == 2
    };
    let sync_count = (0..).take_while(has_crash).count();
    assert!(sync_count > 50, "node 1 has only {sync_count} syncs");
}

#[test]
fn node_crashes_before_each_of_its_syncs() {
    crash_at_each_sync(SyncSide::Before);
}

#[test]
fn node_crashes_after_each_of_its_syncs() {
    crash_at_each_sync(SyncSide::After);
}

#[test]
fn node_returns_with_old_or_empty_directories() {
    let damages = [Damage::Intact, Damage::Old, Damage::Empty];
    for (seed, milestone) in (0..).zip([
        Milestone::Dealing,
        Milestone::Close,
        Milestone::Shares,
        Milestone::Result,
    ]) {
        for (data, key) in damages
            .into_iter()
            .flat_map(|data| damages.map(|key| (data, key)))
        {
            let crash = Fault::Crash {
                nodes: select_nodes([3]),
                data,
                key,
            };
            run_to_result(&Scenario::new(seed, 4, 3).with_fault(
                milestone.offset_by(60),
                FaultEnd::After(200),
                crash,
            ));
        }
    }
}

#[test]
fn node_of_a_bare_quorum_refetches_corrupt_batches() {
    let start = Milestone::Close.offset_by(1_000);
    let scenario = Scenario::new(3, 4, 3)
        .with_fault(
            start,
            FaultEnd::At(Milestone::Checkpoint.offset_by(0)),
            Fault::crash(select_nodes([4])),
        )
        .with_fault(start, FaultEnd::After(0), Fault::CorruptBatches(NodeId(1)))
        .with_fault(start, FaultEnd::After(200), Fault::crash(select_nodes([1])));
    run_to_result(&scenario);
}

#[test]
fn links_lose_duplicate_and_delay_messages_throughout() {
    let links = Fault::UnreliableLinks {
        nodes: select_nodes(1..=7),
        probability: 0.15,
        max_delay_ms: 100,
    };
    let mut scenario = Scenario::new(4, 7, 5).with_fault(
        Milestone::Proposal.offset_by(0),
        FaultEnd::At(Milestone::Checkpoint.offset_by(0)),
        links,
    );
    (
        scenario.rounds[0].bidding_period_ms,
        scenario.encoding_probability,
    ) = (30_000, 1.0);
    assert!(run_to_end(&scenario).counted_bid_count > 0);
}

/// Nodes 1 and 2 have lost a batch that they had acknowledged to node 3, which freezes it.
#[test]
fn frozen_batch_reaches_signers_that_lost_it() {
    for seed in 0..6 {
        let wipe = Fault::Crash {
            nodes: select_nodes(1..=2),
            data: Damage::Empty,
            key: Damage::Intact,
        };
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_outage(
                Milestone::Open.offset_by(100),
                [(select_nodes([4]), Milestone::Checkpoint.offset_by(0))],
            )
            .with_fault(
                Milestone::Close.offset_by(-50),
                FaultEnd::After(2_500),
                wipe,
            );
        scenario.rounds[0].carrier_count = 30;
        run_to_result(&scenario);
    }
}

/// Nodes 1 and 2 hold the last bids. Node 1 stays down, and node 2 loses some after its freeze.
#[test]
fn frozen_batch_without_a_live_copy_does_not_block_the_seal() {
    let close = |offset_ms| Milestone::Close.offset_by(offset_ms);
    let (split, loss) = (
        Fault::Partition(select_nodes(1..=2)),
        Fault::CorruptBatches(NodeId(2)),
    );
    let mut scenario = Scenario::new(1, 4, 3)
        .with_fault(close(-2_000), FaultEnd::At(close(5_000)), split)
        .with_outage(
            close(1_000),
            [(select_nodes([1]), Milestone::Checkpoint.offset_by(0))],
        )
        .with_fault(close(4_900), FaultEnd::After(1), loss);
    // Without a cache, a peer's request finds the damage.
    (scenario.rounds[0].carrier_count, scenario.has_tight_limits) = (30, true);
    run_to_result(&scenario);
}

/// Node 3 loses its votes, and the only peer that saw them has lost its blocks.
#[test]
fn node_without_its_votes_signs_nothing_twice_at_a_height_that_is_decided_again() {
    for seed in 0..8 {
        let swap = Milestone::Dealing.offset_by(50);
        let loss = Milestone::Dealing.offset_by(220);
        let wipe = Fault::Crash {
            nodes: select_nodes([4]),
            data: Damage::Empty,
            key: Damage::Intact,
        };
        let mut scenario = Scenario::new(seed, 4, 3)
            .with_outage(
                Milestone::Proposal.offset_by(0),
                [(select_nodes([2]), swap)],
            )
            .with_fault(
                swap,
                FaultEnd::After(30_000),
                Fault::crash(select_nodes([1])),
            )
            .with_fault(
                loss,
                FaultEnd::After(1_000),
                lose_both_directories(select_nodes([3])),
            )
            .with_fault(loss, FaultEnd::After(1_000), wipe);
        scenario.delay_ms = 1..=120;
        run_scenario(&scenario);
    }
}

/// The nodes start while they are paused, so that uploads are their first events.
#[test]
fn uploads_before_the_first_poll_are_admitted() {
    let mut scenario = Scenario::new(1, 4, 3);
    scenario.rounds[0].carrier_count = 30;
    let (nodes, close) = (scenario.nodes(), |offset_ms| {
        Milestone::Close.offset_by(offset_ms)
    });
    let scenario = scenario
        .with_fault(close(-800), FaultEnd::At(close(-10)), Fault::Pause(nodes))
        .with_outage(close(-700), [(nodes, close(-500))]);
    run_to_result(&scenario);
}

/// Node 2 is cut off when it states that it holds a key share, and its disk then damages that record.
#[test]
fn record_whose_only_copy_is_damaged_is_published_again() {
    for seed in 0..6 {
        let close = |offset_ms| Milestone::Close.offset_by(offset_ms);
        let absence = [(select_nodes([1]), Milestone::Checkpoint.offset_by(0))];
        let split = Fault::Partition(select_nodes([2]));
        let scenario = Scenario::new(seed, 4, 3)
            .with_outage(close(-2_000), absence)
            .with_fault(close(-500), FaultEnd::At(close(3_000)), split)
            .with_fault(
                close(2_000),
                FaultEnd::After(1),
                Fault::CorruptBatches(NodeId(2)),
            );
        run_to_result(&scenario);
    }
}

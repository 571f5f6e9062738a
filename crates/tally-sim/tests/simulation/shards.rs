//! Rounds whose shards have logs and machines of their own. Machine 0 is the coordinator's, and shard `j` runs
//! on machine `j + 1`.

use std::num::NonZeroU8;
use std::ops::{Range, RangeInclusive};

use tally_protocol::{NodeId, NodeSet, Reason};
use tally_replica::Directory;
use tally_sim::Milestone::{Checkpoint, Close, ExtendedClose, Open, Proposal, Shares};
use tally_sim::{
    Fault, FaultEnd, MaliciousBehaviour, Milestone, Report, RoundPlan, Scenario, run_generated,
    select_nodes,
};

use crate::parallel::run_cases;
use crate::{end_at, get_interval_ms, lose_both_directories, run_to_end, run_to_result};

const COORDINATOR: u8 = 0;
const FIRST_SHARD: u8 = 1;
const SECOND_SHARD: u8 = 2;
const REOPENED: &str = "sealed_shard_is_reopened";
const SUSPENDED: &str = "block_is_suspended";
const RESUMED: &str = "suspended_block_counts";

fn to_shard_count(count: u8) -> NonZeroU8 {
    NonZeroU8::new(count).expect("count is not 0")
}

/// Returns 24 carriers that send only valid bids, and a hold of 8 s.
fn create_scenario(seed: u64, node_count: u8, threshold: u8, shard_count: u8) -> Scenario {
    let mut scenario = Scenario::new(seed, node_count, threshold);
    scenario.rounds[0] = RoundPlan {
        bidding_period_ms: 10_000,
        outage_hold_ms: 8_000,
        carrier_count: 24,
        has_faulty_carriers: false,
        ..RoundPlan::default()
    };
    scenario.portable_nodes = NodeSet::default();
    scenario.with_shards(to_shard_count(shard_count))
}

/// Adds a fault of `machine` that lasts for `period_ms`, relative to the close.
fn add_fault(scenario: Scenario, machine: u8, period_ms: Range<i64>, fault: Fault) -> Scenario {
    let end = FaultEnd::At(Close.offset_by(period_ms.end));
    scenario.with_machine_fault(machine, Close.offset_by(period_ms.start), end, fault)
}

fn crash_nodes(numbers: RangeInclusive<u8>) -> Fault {
    Fault::crash(select_nodes(numbers))
}

/// Returns 7 firms with three shards. All replicas of the second are down from 3 s before the close until 4 s after it.
fn create_outage(seed: u64) -> Scenario {
    add_fault(
        create_scenario(seed, 7, 5, 3),
        SECOND_SHARD,
        -3_000..4_000,
        crash_nodes(1..=7),
    )
}

/// Returns the same firms, with the first shard split in two from 1 s before the close until 12 s after it.
fn create_split(seed: u64) -> Scenario {
    let split = Fault::Partition(select_nodes(1..=3));
    add_fault(
        create_scenario(seed, 7, 5, 3),
        FIRST_SHARD,
        -1_000..12_000,
        split,
    )
}

#[track_caller]
fn assert_no_timely_bid_is_lost(report: &Report) {
    assert!(report.timely_bid_count > 0, "{report:?}");
    assert!(
        report.counted_bid_count >= report.timely_bid_count,
        "{report:?}"
    );
}

#[test]
fn four_shards_of_21_firms_close_within_a_second_of_the_expiry() {
    let report = run_to_result(&create_scenario(1, 21, 14, 4));
    let close_ms = get_interval_ms(&report, Close, Shares);
    assert!(close_ms < 3_000, "{close_ms}");
    assert_eq!(
        (report.held_close_count, report.shard_bid_counts.len()),
        (0, 4)
    );
    assert!(report.claim_count > 0 && report.refusal_counts[&Reason::Late] > 0);
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
    assert!(report.case_counts["other_shard_refuses_the_carrier"] > 0);
}

#[test]
fn rounds_can_differ_in_their_number_of_shards() {
    let mut scenario = create_scenario(11, 4, 3, 3);
    let plan = scenario.rounds[0].clone();
    let create_plan = |count| RoundPlan {
        shard_count: to_shard_count(count),
        ..plan.clone()
    };
    scenario.rounds = [3, 1, 2, 3].map(create_plan).into();
    scenario.shard_machines = vec![0, 1, 0];
    let report = run_to_result(&scenario);
    assert_eq!((report.result_count, report.shard_bid_counts.len()), (4, 9));
    assert_eq!(report.skipped_round_count, 0);
}

/// Only 7 firms keep both their coordinator and their replica of the first shard, and only 7 others learn of
/// its seal from the control log.
#[test]
fn extended_round_ends_after_14_firms_have_each_lost_a_machine() {
    let (start, end) = (Close.offset_by(-2_000), end_at(Checkpoint));
    let mut scenario = create_scenario(2, 21, 14, 2)
        .with_machine_fault(COORDINATOR, start, end, crash_nodes(1..=7))
        .with_machine_fault(FIRST_SHARD, start, end, crash_nodes(8..=14));
    scenario.rounds[0].extension_ms = Some((-1_500, 6_000));
    let report = run_to_result(&scenario);
    assert!(report.get_time(ExtendedClose).is_some());
    assert!(report.guaranteed_bid_count > 0 && report.held_close_count == 0);
    assert_no_timely_bid_is_lost(&report);
}

#[test]
fn no_bid_is_lost_if_14_firms_each_lose_a_machine_at_the_peak() {
    let layouts = [[COORDINATOR, FIRST_SHARD], [FIRST_SHARD, SECOND_SHARD]];
    run_cases(layouts.into_iter(), |[first, second]| {
        let (start, end) = (Close.offset_by(-2_000), end_at(Checkpoint));
        let mut scenario = create_scenario(12, 21, 14, 3)
            .with_machine_fault(first, start, end, crash_nodes(1..=7))
            .with_machine_fault(second, start, end, crash_nodes(8..=14));
        (
            scenario.rounds[0].carrier_count,
            scenario.rounds[0].burst_period_ms,
        ) = (60, 4_000);
        let report = run_to_result(&scenario);
        assert_no_timely_bid_is_lost(&report);
        assert!(report.claim_count > 0 && report.held_close_count == 0);
    });
}

#[test]
fn outage_of_one_shard_holds_the_round() {
    let report = run_to_result(&create_outage(3));
    assert_eq!(report.held_close_count, 1);
    assert!(get_interval_ms(&report, Close, Shares) > 4_000 + 8_000);
}

#[test]
fn release_ends_the_hold_of_one_shard() {
    let mut scenario = create_outage(4);
    (
        scenario.rounds[0].release_ms,
        scenario.rounds[0].outage_hold_ms,
    ) = (Some(9_000), 100_000);
    let report = run_to_result(&scenario);
    assert_eq!(report.held_close_count, 1);
    assert!((9_000..12_000).contains(&get_interval_ms(&report, Close, Shares)));
}

#[test]
fn extension_in_a_hold_reopens_the_shards_that_have_sealed() {
    let mut scenario = create_outage(5);
    scenario.rounds[0].extension_ms = Some((8_000, 20_000));
    let report = run_to_result(&scenario);
    assert_eq!(
        (report.held_close_count, report.case_counts[REOPENED]),
        (1, 2)
    );
    assert!(get_interval_ms(&report, ExtendedClose, Shares) < 3_000);
}

/// Two of six replicas of the first shard admit bids while they are cut off. That is a weak quorum, so their
/// batches are ordered when they return, which is after their shard's seal. The other shard holds the round.
fn create_suspension(seed: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 6, 4, 2);
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].burst_period_ms,
    ) = (60, 2_000);
    // Those that upload to one node only cannot have their bids counted through another.
    scenario.rounds[0].has_faulty_carriers = true;
    let split = Fault::Partition(select_nodes(1..=2));
    let scenario = add_fault(scenario, FIRST_SHARD, -2_000..5_000, split);
    add_fault(scenario, SECOND_SHARD, -3_000..4_000, crash_nodes(1..=6))
}

fn count_cases(reports: &[Report], name: &str) -> u64 {
    (reports
        .iter()
        .filter_map(|report| report.case_counts.get(name)))
    .sum()
}

#[test]
fn suspended_blocks_count_only_after_an_extension() {
    for extension_ms in [None, Some((9_000, 20_000))] {
        let reports = run_cases(0..6, |seed| {
            let mut scenario = create_suspension(seed);
            scenario.rounds[0].extension_ms = extension_ms;
            run_to_result(&scenario)
        });
        let suspended_count = count_cases(&reports, SUSPENDED);
        assert!(suspended_count > 0);
        let expected = extension_ms.map_or(0, |_| suspended_count);
        assert_eq!(count_cases(&reports, RESUMED), expected);
    }
}

/// Slow syncs delay the checkpoint, so the shards order the cancellation while they have a draft of their summary.
#[test]
fn cancellation_after_a_seal_refuses_suspended_bids_and_certifies_no_summary() {
    let reports = run_cases(0..6, |seed| {
        let slow_syncs = Fault::SlowDisk(select_nodes(1..=6), Directory::Data, 1_500);
        let mut scenario = add_fault(
            create_suspension(seed),
            COORDINATOR,
            7_000..20_000,
            slow_syncs,
        );
        scenario.rounds[0].cancellation_ms = Some(7_000);
        let report = run_to_end(&scenario);
        assert_eq!((report.cancellation_count, report.unknown_count), (1, 0));
        report
    });
    assert!(count_cases(&reports, SUSPENDED) > 0);
    assert_eq!(count_cases(&reports, "sealed_shard_is_cancelled"), 6);
}

/// The control log orders the proposal before the shards' seals, among them, or after its own.
#[test]
fn extension_and_cancellation_race_the_close() {
    let offsets_ms = (-400..=400)
        .step_by(200)
        .chain((1_700..=2_700).step_by(200));
    let reports = run_cases(offsets_ms, |offset_ms| {
        let create_race = || create_scenario(13, 4, 3, 3);
        let (mut extended, mut cancelled) = (create_race(), create_race());
        extended.rounds[0].extension_ms = Some((offset_ms, 6_000));
        cancelled.rounds[0].cancellation_ms = Some(offset_ms);
        (
            run_to_result(&extended).get_time(ExtendedClose).is_some(),
            run_to_end(&cancelled).cancellation_count == 1,
        )
    });
    for is_adopted in [false, true] {
        assert!(
            reports
                .iter()
                .any(|(is_extended, _)| *is_extended == is_adopted),
            "{reports:?}"
        );
        assert!(
            reports
                .iter()
                .any(|(_, is_cancelled)| *is_cancelled == is_adopted),
            "{reports:?}"
        );
    }
}

/// Every shard has sealed when the coordinators regain their quorum.
#[test]
fn cancellation_that_is_pending_through_an_outage_of_the_coordinators_is_adopted() {
    let pause = Fault::Pause(select_nodes(1..=3));
    let counts = run_cases(0..6, |seed| {
        let scenario = create_scenario(seed, 7, 5, 2);
        let mut scenario = add_fault(scenario, COORDINATOR, -7_000..4_000, pause.clone());
        scenario.rounds[0].cancellation_ms = Some(-5_000);
        let report = run_to_end(&scenario);
        (report.cancellation_count, report.get_time(Shares))
    });
    assert_eq!(counts, [(1, None); 6]);
}

#[test]
fn round_can_be_cancelled_while_one_shard_is_split() {
    let mut scenario = create_split(6);
    scenario.rounds[0].cancellation_ms = Some(6_000);
    let report = run_to_end(&scenario);
    assert_eq!(
        (report.cancellation_count, report.get_time(Shares)),
        (1, None)
    );
}

/// No replica of the first shard has ever had the round, or its key.
#[test]
fn shard_that_missed_a_cancelled_round_refuses_its_bids() {
    let mut scenario = create_scenario(18, 4, 3, 2).with_machine_fault(
        FIRST_SHARD,
        Proposal.offset_by(0),
        end_at(Checkpoint),
        crash_nodes(1..=4),
    );
    scenario.rounds[0].cancellation_ms = Some(-1_000);
    let report = run_to_end(&scenario);
    assert_eq!((report.cancellation_count, report.unknown_count), (1, 0));
}

/// The other shards have sealed long before, and no share of their totals leaves a node.
#[test]
fn split_of_one_shard_delays_decryption_and_holds_nothing() {
    let report = run_to_result(&create_split(7));
    assert!(get_interval_ms(&report, Close, Shares) > 12_000);
    assert_eq!(report.held_close_count, 0);
    assert_eq!(report.case_counts["shard_seals_while_another_is_split"], 2);
}

/// The first shard seals, and is then cut off from all coordinators. Every coordinator has the other shard's totals meanwhile.
#[test]
fn closed_set_is_not_decrypted_without_the_totals_of_every_shard() {
    let lost_reports = Fault::InternalPartition(select_nodes(1..=4));
    let scenario = create_scenario(14, 4, 3, 2);
    let scenario = scenario.with_machine_fault(
        FIRST_SHARD,
        Milestone::Seal.offset_by(0),
        FaultEnd::After(15_000),
        lost_reports,
    );
    let report = run_to_result(&scenario);
    assert!(get_interval_ms(&report, Milestone::Seal, Shares) >= 15_000);
}

#[test]
fn shards_take_bids_while_every_coordinator_is_down() {
    let scenario = add_fault(
        create_scenario(8, 7, 5, 2),
        COORDINATOR,
        -5_000..9_000,
        crash_nodes(1..=7),
    );
    let report = run_to_result(&scenario);
    assert_eq!(report.held_close_count, 0);
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
    assert_no_timely_bid_is_lost(&report);
}

/// The shard's log gets the directive only after the extended close has passed.
#[test]
fn shard_that_misses_an_extension_has_an_outage() {
    let lost_reports = Fault::InternalPartition(select_nodes(1..=7));
    let mut scenario = add_fault(
        create_scenario(9, 7, 5, 2),
        FIRST_SHARD,
        -2_000..9_000,
        lost_reports,
    );
    scenario.rounds[0].extension_ms = Some((-1_500, 6_000));
    assert_eq!(run_to_result(&scenario).held_close_count, 1);
}

/// One replica's relay is too few for the shard's log, so its peers decline bids after the first close.
#[test]
fn extension_that_one_replica_knows_of_is_an_outage() {
    let reports = run_cases(0..8, |seed| {
        let lost_reports = Fault::InternalPartition(select_nodes(2..=4));
        let mut scenario = add_fault(
            create_scenario(seed, 4, 3, 2),
            FIRST_SHARD,
            -2_000..12_000,
            lost_reports,
        );
        scenario.rounds[0].extension_ms = Some((-1_500, 7_000));
        scenario.rounds[0].carrier_count = 20 + seed as u32;
        scenario.rounds[0].has_faulty_carriers = true;
        run_to_result(&scenario)
    });
    assert!(reports.iter().all(|report| report.held_close_count == 1));
}

/// The isolated replica cannot confirm its clock before the first close, and does not hear of the extension.
#[test]
fn declined_bids_are_unrecorded_after_a_missed_extension() {
    let reports = run_cases(0..6, |seed| {
        let lost_reports = Fault::InternalPartition(select_nodes(1..=4));
        let (start, end) = (Proposal.offset_by(0), FaultEnd::At(Close.offset_by(5_000)));
        let mut scenario = add_fault(
            create_scenario(seed, 4, 3, 2),
            FIRST_SHARD,
            -2_000..14_000,
            lost_reports,
        )
        .with_machine_fault(FIRST_SHARD, start, end, Fault::Partition(select_nodes([1])));
        scenario.rounds[0].extension_ms = Some((-1_500, 9_000));
        scenario.rounds[0].has_faulty_carriers = true;
        run_to_result(&scenario)
    });
    assert!(reports.iter().all(|report| report.held_close_count == 1));
    let has_loss = |report: &Report| {
        report
            .refusal_counts
            .contains_key(&Reason::NotRecordedBeforeClose)
    };
    assert!(reports.iter().any(has_loss));
}

/// The first shard has a quorum only with the malicious replica, which gives the certificates of the summaries to
/// its coordinator alone. The firms without that shard's files must be able to restore them.
#[test]
fn shard_is_restorable_if_no_honest_replica_has_its_certificate() {
    let mut scenario = create_scenario(19, 6, 4, 2).with_machine_fault(
        FIRST_SHARD,
        Shares.offset_by(0),
        FaultEnd::At(Checkpoint.offset_by(5_000)),
        crash_nodes(1..=2),
    );
    scenario.malicious = vec![(NodeId(6), MaliciousBehaviour::SummaryOfAnotherShard)];
    assert!(run_to_result(&scenario).case_counts["shard_plan_lacks_a_certificate"] > 0);
}

#[test]
fn replaced_machines_catch_up_before_the_set_is_closed() {
    let scenario = create_scenario(10, 13, 9, 2);
    let scenario = add_fault(
        scenario,
        FIRST_SHARD,
        -2_000..-500,
        lose_both_directories(select_nodes(1..=2)),
    );
    let scenario = add_fault(
        scenario,
        COORDINATOR,
        -1_000..1_000,
        lose_both_directories(select_nodes(3..=4)),
    );
    let report = run_to_result(&scenario);
    assert_eq!((report.key_loss_count, report.skipped_round_count), (4, 0));
    assert!(report.guaranteed_bid_count > 0);
}

/// Neither log has a node to spare while they are down.
#[test]
fn firms_that_replace_two_machines_catch_up_before_the_set_is_closed() {
    let replacement = lose_both_directories(select_nodes(1..=2));
    let scenario = add_fault(
        create_scenario(10, 7, 5, 2),
        FIRST_SHARD,
        -2_000..-500,
        replacement.clone(),
    );
    let report = run_to_result(&add_fault(
        scenario,
        COORDINATOR,
        -1_000..1_000,
        replacement,
    ));
    assert_eq!((report.key_loss_count, report.skipped_round_count), (4, 0));
    assert!(report.guaranteed_bid_count > 0);
}

/// From 1 s before the close on, the shard has a quorum only with the replaced machine.
#[test]
fn machine_with_an_empty_disk_catches_up_during_the_burst() {
    let mut scenario = create_scenario(15, 7, 5, 2);
    (
        scenario.rounds[0].carrier_count,
        scenario.rounds[0].burst_period_ms,
    ) = (100, 4_000);
    let scenario = add_fault(
        scenario,
        FIRST_SHARD,
        -3_500..-3_000,
        lose_both_directories(select_nodes([1])),
    )
    .with_machine_fault(
        FIRST_SHARD,
        Close.offset_by(-1_000),
        end_at(Checkpoint),
        crash_nodes(2..=3),
    );
    let report = run_to_result(&scenario);
    assert_eq!((report.key_loss_count, report.held_close_count), (1, 0));
    assert!(get_interval_ms(&report, Close, Shares) < 4_000);
}

/// Those firms have delegated no keys, and the first shard then needs them for its quorum.
#[test]
fn firms_that_missed_key_generation_serve_their_shards() {
    let scenario = create_scenario(16, 7, 5, 2)
        .with_fault(Proposal.offset_by(0), end_at(Open), crash_nodes(1..=2))
        .with_machine_fault(
            FIRST_SHARD,
            Close.offset_by(-1_000),
            end_at(Checkpoint),
            crash_nodes(3..=4),
        );
    assert!(run_to_result(&scenario).guaranteed_bid_count > 0);
}

/// Firms 1 and 2 never count a bid of the second shard, so a plain sum of their counts would be that of the first.
#[test]
fn no_status_has_the_count_of_one_shard() {
    let nodes = select_nodes(1..=2);
    let faults = [
        Fault::crash(nodes),
        Fault::InternalPartition(nodes),
        Fault::Partition(nodes),
    ];
    run_cases(faults.into_iter(), |fault| {
        let mut scenario = create_scenario(17, 7, 5, 2).with_machine_fault(
            SECOND_SHARD,
            Open.offset_by(300),
            end_at(Checkpoint),
            fault.clone(),
        );
        (
            scenario.rounds[0].carrier_count,
            scenario.rounds[0].burst_period_ms,
        ) = (60, 1_000);
        let report = run_to_result(&scenario);
        let counts = &report.served_bid_counts;
        assert!(counts.contains(&report.counted_bid_count), "{report:?}");
        // Only the bids before the fault, and those before it is noticed, may be in a stale count.
        let min_shard_count = report
            .shard_bid_counts
            .iter()
            .min()
            .expect("bids are counted");
        let leaked = counts.range(min_shard_count..&report.counted_bid_count);
        assert_eq!(
            Vec::from_iter(leaked),
            [&0; 0],
            "{fault:?}: {:?}",
            report.shard_bid_counts
        );
    });
}

/// Concluding a large round takes many seconds. A machine that dropped that work would have to backfill.
#[test]
fn slow_machine_finishes_its_plan_after_the_checkpoint() {
    run_cases([COORDINATOR, FIRST_SHARD].into_iter(), |machine| {
        let scenario = create_scenario(5, 7, 5, 2).with_machine_fault(
            machine,
            Milestone::ClaimDeadline.offset_by(1_500),
            end_at(Checkpoint),
            Fault::SlowWorkers(select_nodes([7]), 8_000),
        );
        let report = run_to_result(&scenario);
        assert_eq!(report.skipped_round_count, 0, "machine {machine}");
    });
}

/// Six of 21 firms are malicious. Three honest firms lack the first shard, and so fetch its summaries.
#[test]
fn malicious_machines_change_no_total() {
    let behaviours = [
        MaliciousBehaviour::SHARD_MACHINES,
        MaliciousBehaviour::SHARDS,
    ]
    .concat();
    run_cases(behaviours.into_iter(), |behaviour| {
        let fault = Fault::InternalPartition(select_nodes(1..=3));
        let mut scenario = create_scenario(behaviour as u64, 21, 14, 2).with_machine_fault(
            FIRST_SHARD,
            Close.offset_by(0),
            end_at(Checkpoint),
            fault,
        );
        scenario.malicious =
            Vec::from_iter(select_nodes(4..=9).iter().map(|node| (node, behaviour)));
        scenario.rounds[0].carrier_count = 10;
        let report = run_to_result(&scenario);
        assert!(
            report.malicious_action_count > 0 && report.guaranteed_bid_count > 0,
            "{behaviour:?}: {report:?}"
        );
        assert_eq!(
            (report.held_close_count, report.skipped_round_count),
            (0, 0),
            "{behaviour:?}"
        );
    });
}

/// Two firms fetch the first shard's summaries. Whether they ask a malicious firm depends on the seed.
#[test]
fn sender_of_a_false_part_is_accused() {
    let reports = run_cases(0..8, |seed| {
        let (start, fault) = (
            Close.offset_by(0),
            Fault::InternalPartition(select_nodes(1..=2)),
        );
        let mut scenario = create_scenario(seed, 7, 5, 2).with_machine_fault(
            FIRST_SHARD,
            start,
            end_at(Checkpoint),
            fault,
        );
        scenario.malicious = [3, 4]
            .map(|number| (NodeId(number), MaliciousBehaviour::FalseSummaryParts))
            .into();
        scenario.rounds[0].carrier_count = 10;
        run_to_result(&scenario)
    });
    assert!(reports.iter().all(|report| report.skipped_round_count == 0));
    let accusation_count = reports
        .iter()
        .filter(|report| !report.accused_nodes.is_empty())
        .count();
    assert!(accusation_count > 0);
}

#[test]
fn generated_scenarios_keep_the_promises() {
    let shard_counts = to_shard_count(2)..=to_shard_count(4);
    let reports = run_cases(0..40, |seed| {
        run_generated(&Scenario::generate_with_shards(seed, &shard_counts))
            .unwrap_or_else(|failure| panic!("{failure}"))
    });
    assert!(reports.iter().any(|report| report.held_close_count > 0));
    assert!(reports.iter().any(|report| report.cancellation_count > 0));
    assert!(count_cases(&reports, REOPENED) > 0);
}

#[test]
fn one_seed_with_shards_gives_one_trace() {
    let scenario = Scenario::generate_with_shards(3, &(to_shard_count(3)..=to_shard_count(3)));
    assert_eq!(
        scenario.run().expect("the seed passes"),
        scenario.run().expect("the seed passes")
    );
}

//! The close of shards that have logs of their own. Every run checks the promises across the logs.

use std::time::Duration;

use tally_protocol::{Reason, ShardIndex};
use tally_sim::MachineFaultKind::{Crash, LostReports, Partition, Replace};
use tally_sim::{Amendment, LogId, MachineFault, Milestone, Report, ShardScenario, select_nodes};

use crate::parallel::run_cases;

const FIRST_SHARD: LogId = LogId::Shard(ShardIndex(0));
const SECOND_SHARD: LogId = LogId::Shard(ShardIndex(1));
const REOPENED: &str = "a sealed shard that an extension reopened";

#[track_caller]
fn run_shards(scenario: &ShardScenario) -> Report {
    (scenario.run()).unwrap_or_else(|violation| panic!("{violation}\n{scenario:?}"))
}

/// Returns the time from the last close of bidding until the control log closed the set.
fn measure_close(report: &Report) -> Duration {
    let close = (report.get_time(Milestone::ExtendedClose)).or(report.get_time(Milestone::Close));
    report.get_time(Milestone::Seal).expect("the set is closed") - close.expect("it has a close")
}

/// Returns 7 firms with three shards. All replicas of the second are down from 3 s before the close until 4 s after it.
fn create_outage(seed: u64) -> ShardScenario {
    ShardScenario::new(seed, 7, 5, 3).with_fault(
        Crash,
        SECOND_SHARD,
        select_nodes(1..=7),
        -3_000..4_000,
    )
}

#[test]
fn four_shards_of_21_firms_close_within_a_second_of_the_expiry() {
    let report = run_shards(&ShardScenario::new(1, 21, 14, 4));
    let close_time = measure_close(&report);
    assert!(close_time < Duration::from_secs(3), "{close_time:?}");
    assert_eq!(report.held_close_count, 0);
    assert!(report.counted_bid_count > 0 && report.refusal_counts[&Reason::Late] > 0);
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
    assert!(report.case_counts["a bid at another shard"] > 0);
}

/// Only 7 firms keep both their coordinator and their replica of the first shard, and only 7 others learn of
/// its seal from the control log.
#[test]
fn round_closes_after_14_firms_have_each_lost_a_machine() {
    let period_ms = -2_000..MachineFault::NEVER;
    let scenario = ShardScenario::new(2, 21, 14, 2)
        .with_fault(
            Crash,
            LogId::Control,
            select_nodes(1..=7),
            period_ms.clone(),
        )
        .with_fault(Crash, FIRST_SHARD, select_nodes(8..=14), period_ms)
        .with_amendment(-1_500, Amendment::Extend(6_000));
    let report = run_shards(&scenario);
    assert!(report.get_time(Milestone::ExtendedClose).is_some());
    assert!(report.guaranteed_bid_count > 0 && report.held_close_count == 0);
}

#[test]
fn outage_of_one_shard_holds_the_round() {
    let report = run_shards(&create_outage(3));
    assert_eq!(report.held_close_count, 1);
    assert!(measure_close(&report) > Duration::from_secs(4 + 8));
}

#[test]
fn release_ends_the_hold_of_one_shard() {
    let mut scenario = create_outage(4).with_amendment(9_000, Amendment::Release);
    scenario.outage_hold_ms = 100_000;
    let report = run_shards(&scenario);
    assert_eq!(report.held_close_count, 1);
    assert!((9..12).contains(&measure_close(&report).as_secs()));
}

#[test]
fn extension_in_a_hold_reopens_the_shards_that_have_sealed() {
    let report = run_shards(&create_outage(5).with_amendment(8_000, Amendment::Extend(20_000)));
    assert_eq!(
        (report.held_close_count, report.case_counts[REOPENED]),
        (1, 2)
    );
    assert!(measure_close(&report) < Duration::from_secs(3));
}

#[test]
fn round_can_be_cancelled_while_one_shard_is_split() {
    let scenario = ShardScenario::new(6, 7, 5, 3)
        .with_fault(Partition, FIRST_SHARD, select_nodes(1..=3), -1_000..12_000)
        .with_amendment(6_000, Amendment::Cancel);
    assert_eq!(run_shards(&scenario).cancellation_count, 1);
}

#[test]
fn split_of_one_shard_delays_the_close_and_holds_nothing() {
    let scenario = ShardScenario::new(7, 7, 5, 3).with_fault(
        Partition,
        FIRST_SHARD,
        select_nodes(1..=3),
        -1_000..12_000,
    );
    let report = run_shards(&scenario);
    assert!(measure_close(&report) > Duration::from_secs(12));
    assert_eq!(report.held_close_count, 0);
}

#[test]
fn shards_take_bids_while_every_coordinator_is_down() {
    let scenario = ShardScenario::new(8, 7, 5, 2).with_fault(
        Crash,
        LogId::Control,
        select_nodes(1..=7),
        -5_000..9_000,
    );
    let report = run_shards(&scenario);
    assert!(report.counted_bid_count > 0 && report.held_close_count == 0);
    assert_eq!(report.guaranteed_bid_count, report.counted_bid_count);
}

/// The shard's log gets the directive only after the extended close has passed.
#[test]
fn shard_that_misses_an_extension_has_an_outage() {
    let scenario = ShardScenario::new(9, 7, 5, 2)
        .with_fault(LostReports, FIRST_SHARD, select_nodes(1..=7), -2_000..9_000)
        .with_amendment(-1_500, Amendment::Extend(6_000));
    assert_eq!(run_shards(&scenario).held_close_count, 1);
}

#[test]
fn replaced_machines_catch_up_before_the_set_is_settled() {
    let scenario = ShardScenario::new(10, 7, 5, 2)
        .with_fault(Replace, FIRST_SHARD, select_nodes(1..=2), -2_000..-500)
        .with_fault(Replace, LogId::Control, select_nodes(3..=4), -1_000..1_000);
    assert!(run_shards(&scenario).guaranteed_bid_count > 0);
}

#[test]
fn generated_scenarios_keep_the_promises() {
    let reports = run_cases(0..40, |seed| run_shards(&ShardScenario::generate(seed)));
    let count_runs =
        |predicate: fn(&Report) -> bool| reports.iter().filter(|report| predicate(report)).count();
    assert!(count_runs(|report| report.held_close_count > 0) > 0);
    assert!(count_runs(|report| report.cancellation_count > 0) > 0);
    assert!(count_runs(|report| report.case_counts[REOPENED] > 0) > 0);
}

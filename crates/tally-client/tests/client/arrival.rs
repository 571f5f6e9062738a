//! What arrival certificates change near the deadline, in the committee model. All times are simulated.

use std::time::Duration;

use tally_protocol::NodeId;

use crate::link::{Queueing, Uplink};
use crate::model::{Fault, Run, Scenario, ms};

const CARRIER_COUNT: usize = 60;
const BID_COUNT: usize = 20;
const CLOSE: Duration = ms(10_000);

/// Returns carriers that each send two submissions within 200 ms, from `time_left` before the close on.
/// One more has waited for `commit_delay` by then.
fn create_burst(time_left: Duration, commit_delay: Duration) -> Scenario {
    let mut scenario = Scenario::new(CARRIER_COUNT as u32, ms(200));
    (scenario.start_times.iter_mut()).for_each(|time| *time += CLOSE - time_left);
    scenario.start_times.insert(0, ms(0));
    (scenario.is_client_shared, scenario.bid_count) = (false, BID_COUNT);
    (scenario.close, scenario.options.deadline) = (CLOSE, Some(CLOSE));
    scenario.commit_delay = commit_delay;
    scenario
}

#[track_caller]
fn assert_all_counted(run: &Run, case: impl std::fmt::Debug) {
    let expected = (CARRIER_COUNT + 1) * BID_COUNT;
    assert_eq!(run.count_items(None), expected, "{case:?}");
}

#[test]
fn bid_survives_a_node_that_stops_with_it_just_before_or_after_the_deadline() {
    for fault in [Fault::Killed, Fault::Paused] {
        for fault_at in [CLOSE - ms(50), CLOSE + ms(1_000)] {
            for commit_delay in [ms(300), ms(12_000)] {
                let mut scenario = create_burst(ms(1_000), commit_delay);
                scenario.backlog = ms(5_000);
                let run = scenario.with_fault(fault, 7, fault_at).run();
                assert_all_counted(&run, (fault, fault_at, commit_delay));
                assert!(run.get_upload_count() > run.reports.len());
            }
        }
    }
}

#[test]
fn certified_bids_of_killed_nodes_leave_the_last_seconds_of_an_overload_to_other_uploads() {
    let mut scenario = create_burst(ms(3_000), ms(12_000));
    scenario.backlog = ms(5_000);
    let run = (scenario.with_fault(Fault::Killed, 5, CLOSE - ms(2_000))).run();
    assert_all_counted(&run, ());
    let copies = Vec::from_iter(run.reports.iter().flat_map(|report| &report.uploads[1..]));
    assert!(copies.len() > 10, "{}", copies.len());
    assert!(copies.iter().all(|upload| upload.sent_after > ms(2_800)));
}

#[test]
fn one_censor_makes_no_bid_late_in_the_last_seconds_of_an_overload() {
    for signer_count in [0, 7, 13, 14] {
        for time_left in [ms(4_000), ms(2_000)] {
            let mut scenario = create_burst(time_left, ms(12_000));
            scenario.options.first_node = Some(NodeId(1));
            let fault = Fault::CensoringCertified(signer_count);
            let run = scenario.with_fault(fault, 1, ms(1_000)).run();
            assert_all_counted(&run, (signer_count, time_left));
        }
    }
}

#[test]
fn six_censors_make_no_certified_bid_of_the_last_second_late() {
    let mut scenario = create_burst(ms(700), ms(300));
    scenario.options.first_node = Some(NodeId(1));
    let run = (scenario.with_fault(Fault::CensoringCertified(14), 6, ms(1_000))).run();
    assert_all_counted(&run, ());
}

#[test]
fn slow_certificate_causes_no_question_in_an_overload() {
    let mut scenario = create_burst(ms(2_500), ms(12_000));
    scenario.arrival_delay = ms(1_200);
    let count = scenario.run().timely_request_count;
    assert!(count <= 3 * CARRIER_COUNT + 20, "{count}");
}

/// The entry node pauses after its answer, and the node that is asked first may be paused too.
#[test]
fn uncertified_bid_survives_a_paused_entry_node_and_a_paused_second_node() {
    let mut scenario = create_burst(ms(3_000), ms(12_000));
    (scenario.arrival_delay, scenario.backlog) = (ms(5_000), ms(5_000));
    scenario.options.first_node = Some(NodeId(1));
    let run = (scenario.with_fault(Fault::Paused, 7, CLOSE - ms(1_900))).run();
    assert_all_counted(&run, ());
}

#[test]
fn poll_finds_a_paused_node_long_before_the_question_against_censors() {
    let mut scenario = create_burst(ms(3_000), ms(12_000));
    scenario.backlog = ms(5_000);
    let run = (scenario.with_fault(Fault::Paused, 1, CLOSE - ms(2_000))).run();
    assert_all_counted(&run, ());
    let copies = Vec::from_iter(run.reports.iter().flat_map(|report| &report.uploads[1..]));
    assert!(!copies.is_empty());
    assert!(copies.iter().all(|upload| upload.sent_after < ms(9_000)));
}

/// Every node leaves requests unread for 1.5 s from the close on.
#[test]
fn busy_nodes_get_one_question_for_each_submission_after_the_deadline() {
    let scenario = create_burst(ms(3_000), ms(22_000));
    let run = (scenario.with_fault(Fault::Busy(ms(1_500)), 21, CLOSE)).run();
    assert_all_counted(&run, ());
    // The first carrier asks earlier too, since its delay is not yet certified.
    let count = run.first_query_count;
    assert!(count <= run.reports.len() + 10, "{count}");
}

/// Each upload could end 1 s before the close, and its node is killed 2 s before that close.
#[test]
fn long_upload_whose_node_is_killed_continues_with_the_bids_that_it_had_not_announced() {
    let mut lost_counts = Vec::new();
    for (bid_count, kbit_per_second, close_ms) in
        [(56, 1_000, 2_990), (106, 3_200, 2_540), (86, 2_800, 2_130)]
    {
        for queueing in [Queueing::FirstInFirstOut, Queueing::Fair] {
            let mut scenario =
                Scenario::new(10, ms(0)).with_fault(Fault::Killed, 5, ms(close_ms - 2_000));
            (scenario.is_client_shared, scenario.bid_count) = (false, bid_count);
            scenario.uplink = Some(Uplink {
                kbit_per_second,
                queueing,
            });
            (scenario.read_delay, scenario.backlog) = (ms(250), ms(5_000));
            (scenario.commit_delay, scenario.options.first_node) = (ms(12_000), Some(NodeId(1)));
            (scenario.close, scenario.options.deadline) = (ms(close_ms), Some(ms(close_ms)));
            lost_counts.push(10 * bid_count - scenario.run().count_items(None));
        }
    }
    // On the slowest uplink, the failover takes the time of up to one submission.
    assert!(
        lost_counts[..2].iter().all(|count| *count <= 20),
        "{lost_counts:?}"
    );
    assert_eq!(lost_counts[2..], [0; 4]);
}

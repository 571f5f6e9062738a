//! What clients add to a last-second burst, in the committee model. All times are simulated.

use std::time::Duration;

use tally_client::{
    Call, Command, DeliveryOptions, NodeHealth, Operation, Profile, Response, Transfer,
};
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{NodeId, Reason};

use crate::fixture::{create_offline_committee, create_submission};
use crate::link::{Queueing, Uplink};
use crate::model::{Fault, Proxy, Scenario, ms};

const CARRIER_COUNT: usize = 100;
const BID_COUNT: usize = 20;

fn create_uplink(kbit_per_second: u32) -> Uplink {
    Uplink {
        kbit_per_second,
        queueing: Queueing::Fair,
    }
}

/// Returns carriers that each send two submissions, from `start_time` on, 2 to 2.5 s before the close.
fn create_burst(start_time: Duration) -> Scenario {
    let mut scenario = Scenario::new(CARRIER_COUNT as u32, ms(500));
    (scenario.start_times.iter_mut()).for_each(|time| *time += start_time);
    (scenario.is_client_shared, scenario.bid_count) = (false, BID_COUNT);
    scenario.close = start_time + ms(2_500);
    scenario.options.deadline = Some(scenario.close);
    scenario
}

#[test]
fn acknowledged_client_asks_no_other_node_in_a_proven_overload() {
    let mut scenario = create_burst(ms(2_000));
    // This carrier's wait is the backlog that the nodes certify.
    scenario.start_times.insert(0, ms(0));
    scenario.commit_delay = ms(4_500);
    let run = scenario.run();
    assert_eq!(run.count_items(None), (CARRIER_COUNT + 1) * BID_COUNT);
    assert_eq!(run.get_upload_count(), run.reports.len());
    // The first carrier asks once for each submission, since its delay is not yet certified.
    assert!(run.first_query_count <= 2, "{}", run.first_query_count);
}

#[test]
fn carrier_makes_one_upload_and_one_poll_before_the_deadline_of_an_overload() {
    let mut scenario = create_burst(ms(2_000));
    scenario.start_times.insert(0, ms(0));
    scenario.commit_delay = ms(4_500);
    let count = scenario.run().timely_request_count;
    // The first carrier is earlier than the last 3 s.
    assert!(count <= 2 * CARRIER_COUNT + 20, "{count}");
}

#[test]
fn busy_node_that_its_peers_hear_causes_one_query_at_two_nodes_and_no_copy() {
    let mut scenario = create_burst(ms(0)).with_fault(Fault::Busy(ms(600)), 1, ms(0));
    scenario.options.first_node = Some(NodeId(1));
    let run = scenario.run();
    assert_eq!(run.count_items(None), CARRIER_COUNT * BID_COUNT);
    assert_eq!(run.get_upload_count(), run.reports.len());
    assert!(
        run.first_query_count <= 2 * CARRIER_COUNT,
        "{}",
        run.first_query_count
    );
}

#[test]
fn committee_of_busy_nodes_gets_few_queries() {
    let run = (create_burst(ms(0)).with_fault(Fault::Busy(ms(500)), 21, ms(0))).run();
    assert_eq!(run.count_items(None), CARRIER_COUNT * BID_COUNT);
    assert_eq!(run.get_upload_count(), run.reports.len());
    assert!(
        run.first_query_count <= 2 * CARRIER_COUNT,
        "{}",
        run.first_query_count
    );
}

#[test]
fn quota_of_one_carrier_does_not_delay_another_in_a_shared_client() {
    let committee = create_offline_committee();
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let create_transfer = |index, first_node| {
        let options = DeliveryOptions {
            first_node,
            ..DeliveryOptions::default()
        };
        Transfer::new(
            &committee,
            vec![create_submission(&committee, index)],
            ms(0),
            options,
        )
    };
    let find_upload = |transfer: &mut Transfer| {
        (transfer.poll_commands(ms(0), &health).into_iter()).find_map(|command| match command {
            Command::Send(id, request) => matches!(request.call, Call::Submit { .. }).then_some(id),
            Command::Cancel(_) => None,
        })
    };
    for node in committee.nodes().iter() {
        let mut transfer = create_transfer(0, Some(node));
        let id = find_upload(&mut transfer).expect("the first node gets the upload");
        let error = ApiError::new(ErrorCode::QuotaExceeded, "quota");
        transfer.handle_response(ms(0), &health, id, Response::Error(error));
    }
    assert!(find_upload(&mut create_transfer(1, None)).is_some());
}

/// Each upload could end 1 s before the close.
#[test]
fn long_upload_to_a_paused_node_is_pipelined_again_at_a_busy_one() {
    for (bid_count, kbit_per_second, close_ms) in
        [(280, 4_200, 2_800), (230, 5_700, 2_100), (60, 2_500, 1_650)]
    {
        for queueing in [Queueing::FirstInFirstOut, Queueing::Fair] {
            let mut scenario = Scenario::new(40, ms(0)).with_fault(Fault::Paused, 5, ms(0));
            (scenario.is_client_shared, scenario.bid_count) = (false, bid_count);
            scenario.uplink = Some(Uplink {
                kbit_per_second,
                queueing,
            });
            scenario.read_delay = ms(200);
            (scenario.close, scenario.options.deadline) = (ms(close_ms), Some(ms(close_ms)));
            assert_eq!(
                scenario.run().count_items(None),
                40 * bid_count,
                "{queueing:?}"
            );
        }
    }
}

/// The first submission is stored, and has no verdict before the close. The second must not wait for it.
#[test]
fn node_that_pauses_between_two_submissions_loses_neither() {
    let mut scenario = Scenario::new(100, ms(200)).with_fault(Fault::Paused, 7, ms(400));
    (scenario.is_client_shared, scenario.bid_count) = (false, BID_COUNT);
    scenario.uplink = Some(create_uplink(2_400));
    (scenario.commit_delay, scenario.options.first_node) = (ms(10_000), Some(NodeId(1)));
    (scenario.close, scenario.options.deadline) = (ms(4_000), Some(ms(4_000)));
    let run = scenario.run();
    assert_eq!(run.count_items(None), 100 * BID_COUNT);
    // Only a carrier whose next two nodes are paused as well takes longer.
    let uploads = run.reports.iter().flat_map(|report| &report.uploads);
    let slow_count = uploads
        .filter(|upload| upload.sent_after > ms(1_700))
        .count();
    assert!(slow_count <= 8, "{slow_count}");
}

/// The uplink carries the first transfer by 1 s before the close, but not all three.
#[test]
fn later_transfers_of_a_carrier_do_not_make_an_earlier_one_late() {
    let mut scenario = Scenario::new(3, ms(1_500));
    (scenario.shared_profile, scenario.bid_count) = (Profile::Carrier, 200);
    scenario.uplink = Some(create_uplink(1_000));
    (scenario.close, scenario.options.deadline) = (ms(6_500), Some(ms(6_500)));
    let run = scenario.run();
    let first_items = run
        .reports
        .iter()
        .flat_map(|report| &report.items)
        .take(200);
    assert_eq!(
        first_items
            .filter(|item| item.verdict.receipt().is_some())
            .count(),
        200
    );
    assert!(run.count_items(None) >= 220, "{}", run.count_items(None));
    assert_eq!(
        run.count_items(None) + run.count_items(Some(Reason::Late)),
        600
    );
}

/// The uplink carries them all in 1.6 s.
#[test]
fn many_small_transfers_of_a_carrier_do_not_cost_a_round_trip_each() {
    let mut scenario = Scenario::new(60, ms(500));
    (scenario.shared_profile, scenario.bid_count) = (Profile::Carrier, BID_COUNT);
    scenario.uplink = Some(create_uplink(20_000));
    (scenario.close, scenario.options.deadline) = (ms(2_700), Some(ms(2_700)));
    assert_eq!(scenario.run().count_items(None), 60 * BID_COUNT);
}

/// The uplink carries the first 50 of the 70 transfers in 19.5 s, and the close is 2 s later.
#[test]
fn later_small_transfers_of_a_broker_do_not_make_earlier_ones_late() {
    for (fault, faulty_count) in [(Fault::Killed, 0), (Fault::Killed, 7), (Fault::Paused, 7)] {
        let mut scenario =
            Scenario::new(70, ms(18_000)).with_fault(fault, faulty_count, ms(19_500));
        (scenario.shared_profile, scenario.bid_count) = (Profile::Carrier, 30);
        (scenario.uplink, scenario.frame_count) = (Some(create_uplink(2_000)), 2);
        scenario.options.first_node = Some(NodeId(1));
        (scenario.close, scenario.options.deadline) = (ms(21_500), Some(ms(21_500)));
        let items = (scenario.run().reports.into_iter()).flat_map(|report| report.items);
        let accepted = (items.take(50 * 30)).filter(|item| item.verdict.receipt().is_some());
        assert_eq!(accepted.count(), 50 * 30, "{faulty_count} {fault:?}");
    }
}

/// The uplink carries them all in 1.3 s.
#[test]
fn transfers_of_a_broker_do_not_cost_the_delay_of_a_busy_node_each() {
    let mut scenario = Scenario::new(20, ms(500));
    (scenario.shared_profile, scenario.bid_count) = (Profile::Carrier, 100);
    (scenario.uplink, scenario.read_delay) = (Some(create_uplink(40_000)), ms(600));
    (scenario.close, scenario.options.deadline) = (ms(4_000), Some(ms(4_000)));
    assert_eq!(scenario.run().count_items(None), 20 * 100);
}

/// TCP needs six round trips for each upload, and the uplink 0.12 s.
#[test]
fn long_upload_leaves_a_node_whose_round_trip_has_risen() {
    for (proxy, close_ms) in [None, Some(Proxy::Streaming)]
        .into_iter()
        .flat_map(|proxy| [(proxy, 1_460), (proxy, 1_900)])
    {
        let mut scenario = Scenario::new(40, ms(0)).with_fault(Fault::Distant(ms(300)), 2, ms(0));
        (scenario.is_client_shared, scenario.bid_count) = (false, 180);
        (scenario.uplink, scenario.proxy) = (Some(create_uplink(40_000)), proxy);
        (scenario.close, scenario.options.deadline) = (ms(close_ms), Some(ms(close_ms)));
        assert_eq!(
            scenario.run().count_items(None),
            40 * 180,
            "{proxy:?}, {close_ms}"
        );
    }
}

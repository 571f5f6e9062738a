//! Transfers over slow uplinks in the committee model. All times are simulated.

use std::time::Duration;

use tally_client::DeliveryOptions;
use tally_protocol::Reason;
use tally_protocol::api::ErrorCode;

use crate::link::{Queueing, Uplink};
use crate::model::{BID_SIZE, Fault, Proxy, Scenario, ms};

/// Returns a scenario in which each of five carriers sends `bid_count` bids at time 0, and the time
/// that one copy of them takes. The first two have a proxy, and the last two a direct connection.
fn create_scenarios(kbit_per_second: u32, bid_count: usize) -> [(Scenario, Duration); 4] {
    let paths = [
        (Queueing::FirstInFirstOut, Some(Proxy::Streaming)),
        (Queueing::Fair, Some(Proxy::Streaming)),
        (Queueing::FirstInFirstOut, None),
        (Queueing::Fair, None),
    ];
    paths.map(|(queueing, proxy)| {
        let scenario = Scenario {
            proxy,
            is_client_shared: false,
            bid_count,
            uplink: Some(Uplink {
                kbit_per_second,
                queueing,
            }),
            ..Scenario::new(5, ms(0))
        };
        (
            scenario,
            ms(8 * (bid_count * BID_SIZE) as u64) / kbit_per_second,
        )
    })
}

#[test]
fn healthy_committee_gets_one_copy_at_the_rate_of_the_uplink() {
    for rate in [128, 1_000, 5_000, 50_000] {
        for bid_count in [20, 600] {
            for (scenario, copy_time) in create_scenarios(rate, bid_count) {
                let (name, run) = (
                    format!("{:?}, {bid_count} bids", scenario.uplink),
                    scenario.run(),
                );
                assert_eq!(run.count_items(None), 5 * bid_count, "{name}");
                assert_eq!(run.get_upload_count(), run.reports.len(), "{name}");
                assert!(
                    run.sent_size < 5 * bid_count * BID_SIZE * 11 / 10,
                    "{name}: {}",
                    run.sent_size
                );
                let latency = run.get_latencies().pop();
                assert!(
                    latency < Some(copy_time * 11 / 10 + ms(900)),
                    "{name}: {latency:?}"
                );
            }
        }
    }
}

#[test]
fn bids_that_arrive_before_the_close_count_and_the_rest_are_not_uploaded() {
    for rate in [128, 1_000] {
        for (scenario, copy_time) in create_scenarios(rate, 200) {
            let run = Scenario {
                close: copy_time / 2,
                ..scenario
            }
            .run();
            let accepted_count = run.count_items(None);
            assert!(accepted_count >= 5 * 90, "{rate}: {accepted_count}");
            assert_eq!(
                accepted_count + run.count_items(Some(Reason::Late)),
                5 * 200
            );
            assert!(
                run.sent_size < 5 * 200 * BID_SIZE * 11 / 10,
                "{rate}: {}",
                run.sent_size
            );
        }
    }
}

#[test]
fn node_that_fails_during_an_upload_is_replaced_without_a_timeout() {
    for fault in [Fault::Killed, Fault::Paused] {
        for (rate, bid_count) in [(1_000, 20), (1_000, 200), (5_000, 200)] {
            for (scenario, copy_time) in create_scenarios(rate, bid_count) {
                let scenario = Scenario {
                    start_times: vec![ms(0); 20],
                    ..scenario
                };
                let name = format!("{fault:?}, {:?}, {bid_count} bids", scenario.uplink);
                let run = scenario.with_fault(fault, 7, copy_time / 3).run();
                assert_eq!(run.count_items(None), 20 * bid_count, "{name}");
                assert!(run.get_upload_count() > run.reports.len(), "{name}");
                let latency = run.get_latencies().pop();
                assert!(latency < Some(copy_time + ms(2_500)), "{name}: {latency:?}");
            }
        }
    }
}

#[test]
fn resends_to_a_slow_committee_do_not_delay_first_copies() {
    for (scenario, copy_time) in create_scenarios(1_000, 500) {
        let run = Scenario {
            commit_delay: ms(8_000),
            close: copy_time * 23 / 20,
            ..scenario
        }
        .run();
        assert_eq!(run.count_items(None), 5 * 500);
    }
}

#[test]
fn long_upload_leaves_nodes_that_drop_submissions() {
    for (scenario, _) in create_scenarios(1_000, 500) {
        let run = scenario.with_fault(Fault::Censoring, 6, ms(0)).run();
        assert_eq!(run.count_items(None), 5 * 500);
        assert!(
            run.sent_size < 5 * 500 * BID_SIZE * 3 / 2,
            "{}",
            run.sent_size
        );
    }
}

#[test]
fn copies_for_overloaded_nodes_make_no_unsent_bid_late() {
    for (scenario, copy_time) in create_scenarios(1_500, 200) {
        let run = Scenario {
            is_fetching: false,
            commit_delay: ms(30_000),
            close: copy_time + ms(1_000),
            ..scenario
        }
        .run();
        assert_eq!(run.count_items(None), 5 * 200);
    }
}

fn set_known_close(scenario: Scenario, close: Duration) -> Scenario {
    let options = DeliveryOptions {
        deadline: Some(close),
        ..scenario.options
    };
    Scenario {
        close,
        options,
        ..scenario
    }
}

#[test]
fn slow_acknowledgements_make_no_timely_bid_late() {
    for (rate, bid_count) in [(1_000, 60), (5_000, 300), (50_000, 200), (50_000, 3_000)] {
        for (scenario, copy_time) in create_scenarios(rate, bid_count) {
            let scenario = Scenario {
                read_delay: ms(800),
                ..scenario
            };
            let run = set_known_close(scenario, copy_time + ms(1_000)).run();
            assert_eq!(run.count_items(None), 5 * bid_count, "{rate} kbit/s");
        }
    }
}

#[test]
fn last_request_has_one_copy_and_counts_up_to_the_close() {
    for (rate, bid_count) in [(128, 200), (1_000, 200), (5_000, 600)] {
        for (scenario, copy_time) in create_scenarios(rate, bid_count) {
            let run = set_known_close(scenario, copy_time / 2).run();
            let (accepted_count, total_count) = (run.count_items(None), 5 * bid_count);
            assert!(
                accepted_count >= total_count * 45 / 100,
                "{rate}: {accepted_count}"
            );
            assert_eq!(
                accepted_count + run.count_items(Some(Reason::Late)),
                total_count
            );
            assert!(
                run.sent_size < total_count * BID_SIZE * 11 / 10,
                "{rate}: {}",
                run.sent_size
            );
        }
    }
}

#[test]
fn last_request_to_a_faulty_node_makes_no_bid_late() {
    let declining = Fault::Declining(ErrorCode::Overloaded);
    for fault in [Fault::Killed, Fault::Paused, Fault::Censoring, declining] {
        for (scenario, _) in create_scenarios(20_000, 200) {
            let scenario = Scenario {
                start_times: vec![ms(0); 20],
                ..scenario
            };
            let run = set_known_close(scenario.with_fault(fault, 6, ms(0)), ms(2_900)).run();
            assert_eq!(run.count_items(None), 20 * 200, "{fault:?}");
        }
    }
}

#[test]
fn last_request_that_cannot_end_in_time_leaves_no_bid_without_a_verdict() {
    for close_s in 100..106 {
        let [(scenario, _), ..] = create_scenarios(128, 2_000);
        let scenario = Scenario {
            start_times: vec![ms(0)],
            ..scenario
        };
        let run = set_known_close(scenario, ms(1_000 * close_s)).run();
        assert_eq!(
            run.count_items(None) + run.count_items(Some(Reason::Late)),
            2_000
        );
    }
}

#[test]
fn flow_control_of_a_proxy_makes_no_timely_bid_late() {
    for (scenario, _) in create_scenarios(100_000, 1_500).into_iter().take(2) {
        let scenario = Scenario {
            proxy: Some(Proxy::FlowControlled),
            ..scenario
        };
        assert_eq!(
            set_known_close(scenario, ms(2_900)).run().count_items(None),
            5 * 1_500
        );
    }
}

#[test]
fn bids_that_have_passed_a_buffering_proxy_before_the_close_count() {
    for (scenario, copy_time) in create_scenarios(2_000, 600).into_iter().take(2) {
        let scenario = Scenario {
            proxy: Some(Proxy::Buffering),
            ..scenario
        };
        let accepted_count = set_known_close(scenario, copy_time * 2 / 3)
            .run()
            .count_items(None);
        assert!(accepted_count >= 5 * 360, "{accepted_count}");
    }
}

#[test]
fn slow_acknowledgements_do_not_truncate_a_long_upload() {
    for (rate, bid_count) in [(1_000, 300), (5_000, 1_000), (5_000, 3_000)] {
        for (scenario, copy_time) in create_scenarios(rate, bid_count) {
            let scenario = Scenario {
                read_delay: ms(800),
                ..scenario
            };
            let run = set_known_close(scenario, copy_time + ms(3_000)).run();
            assert_eq!(run.count_items(None), 5 * bid_count, "{rate} kbit/s");
        }
    }
}

#[test]
fn window_at_a_slow_node_opens_in_time_for_a_tight_upload() {
    for (scenario, copy_time) in create_scenarios(5_000, 1_000) {
        let scenario = Scenario {
            read_delay: ms(700),
            ..scenario
        };
        let run = set_known_close(scenario, copy_time + ms(1_700)).run();
        assert_eq!(run.count_items(None), 5 * 1_000);
    }
}

#[test]
fn client_leaves_a_node_that_is_too_slow_for_the_deadline() {
    for (fault, bid_count, close_ms) in [
        (Fault::SlowPath(160), 200, 20_000),
        (Fault::SlowPath(64), 20, 3_200),
        (Fault::Unacknowledging, 20, 3_000),
        (Fault::Unacknowledging, 200, 2_900),
    ] {
        for (scenario, _) in create_scenarios(100_000, bid_count) {
            let scenario = Scenario {
                start_times: vec![ms(0); 60],
                ..scenario
            };
            let run = set_known_close(scenario.with_fault(fault, 1, ms(0)), ms(close_ms)).run();
            assert_eq!(run.count_items(None), 60 * bid_count, "{fault:?}");
            assert!(run.get_upload_count() > run.reports.len(), "{fault:?}");
        }
    }
}

#[test]
fn client_whose_own_uplink_is_slow_makes_no_copy_near_the_deadline() {
    for (rate, bid_count) in [(128, 20), (128, 200), (300, 20), (500, 200)] {
        for (scenario, copy_time) in create_scenarios(rate, bid_count) {
            let run = set_known_close(scenario, copy_time * 21 / 20 + ms(700)).run();
            assert_eq!(run.count_items(None), 5 * bid_count, "{rate} kbit/s");
            assert_eq!(run.get_upload_count(), run.reports.len(), "{rate} kbit/s");
        }
    }
}

#[test]
fn resumed_transfer_uploads_only_what_is_missing() {
    for close_ms in [2_900, 5_000] {
        for (scenario, _) in create_scenarios(1_000, 200) {
            let scenario = Scenario {
                delivered_count: 16,
                ..scenario
            };
            let run = set_known_close(scenario, ms(close_ms)).run();
            assert_eq!(run.count_items(None), 5 * 200);
            assert_eq!(run.get_upload_count(), run.reports.len() - 5 * 16);
        }
    }
}

/// One copy takes 0.52 s, so the uplink has no time for a third.
#[test]
fn stalled_upload_of_the_last_second_is_copied_only_to_a_node_that_answers() {
    let [_, (proxied, _), _, (direct, _)] = create_scenarios(1_000, 20);
    for mut scenario in [proxied, direct] {
        scenario.start_times = vec![ms(0); 100];
        let proxy = scenario.proxy;
        let run = set_known_close(scenario.with_fault(Fault::Paused, 5, ms(0)), ms(1_200)).run();
        assert_eq!(run.count_items(None), 100 * 20, "{proxy:?}");
    }
}

/// Returns the bids that 20 carriers lose to six faulty nodes, of 1.6 s of upload with 2.9 s left.
fn count_lost_pipelined_bids(fault: Fault) -> [usize; 4] {
    create_scenarios(2_000, 120).map(|(scenario, _)| {
        let scenario = Scenario {
            start_times: vec![ms(0); 20],
            ..scenario
        };
        let run = set_known_close(scenario.with_fault(fault, 6, ms(0)), ms(2_900)).run();
        20 * 120 - run.count_items(None)
    })
}

#[test]
fn isolated_or_declining_nodes_do_not_truncate_a_pipelined_upload() {
    for fault in [Fault::Isolated, Fault::Declining(ErrorCode::Overloaded)] {
        assert_eq!(count_lost_pipelined_bids(fault), [0; 4], "{fault:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: censors in a row truncate an upload")]
fn known_issue_censors_truncate_an_upload_that_needs_half_of_the_time_left() {
    let lost_counts = count_lost_pipelined_bids(Fault::Censoring);
    assert!(
        lost_counts.iter().all(|count| *count <= 80),
        "{lost_counts:?}"
    );
    assert_eq!(
        lost_counts, [0; 4],
        "known issue: censors in a row truncate an upload"
    );
}

#[test]
fn queries_of_a_resumed_transfer_leave_a_slow_uplink_to_the_bids() {
    for (rate, delivered_count) in [(128, 1), (1_000, 1), (128, 50), (1_000, 50)] {
        for (scenario, copy_time) in create_scenarios(rate, 3_000) {
            let scenario = Scenario {
                start_times: vec![ms(0)],
                delivered_count,
                ..scenario
            };
            let run = set_known_close(scenario, copy_time * 21 / 20).run();
            assert_eq!(run.count_items(None), 3_000, "{rate} kbit/s");
            assert!(
                run.query_count < 30 + 4 * delivered_count,
                "{rate}, {delivered_count}: {}",
                run.query_count
            );
        }
    }
}

/// Returns the accepted bids of five carriers whose uplinks can each carry about 220 before the close.
fn count_truncated_bids(bid_count: usize, proxy: Option<Proxy>, read_delay: Duration) -> usize {
    let [.., (scenario, _)] = create_scenarios(2_000, bid_count);
    let scenario = Scenario {
        frame_count: 4,
        added_delay: ms(50),
        proxy,
        read_delay,
        ..scenario
    };
    set_known_close(scenario, ms(2_900)).run().count_items(None)
}

#[test]
fn larger_truncated_upload_has_as_many_accepted_bids() {
    for proxy in [None, Some(Proxy::Streaming), Some(Proxy::Buffering)] {
        let [control_count, accepted_count] =
            [300, 3_000].map(|bid_count| count_truncated_bids(bid_count, proxy, ms(0)));
        assert!(control_count >= 5 * 150, "{proxy:?}: {control_count}");
        assert!(
            accepted_count * 10 >= control_count * 9,
            "{proxy:?}: {accepted_count} bids are accepted, and {control_count} in the control"
        );
    }
}

/// The node reads about 150 bids before the close.
#[test]
fn truncated_upload_to_a_busy_node_loses_one_submission_of_each_request() {
    let accepted_count = count_truncated_bids(3_000, None, ms(800));
    assert!(accepted_count >= 5 * 130, "{accepted_count}");
}

#[test]
#[should_panic(expected = "known issue: the close cuts off 32 parallel requests to a proxy")]
fn known_issue_truncated_upload_to_a_busy_node_behind_a_proxy_loses_most_bids() {
    let count_accepted =
        |bid_count| count_truncated_bids(bid_count, Some(Proxy::Streaming), ms(800));
    assert!(count_accepted(300) >= 5 * 130);
    assert!(
        count_accepted(3_000) >= 5 * 100,
        "known issue: the close cuts off 32 parallel requests to a proxy"
    );
}

#[test]
#[should_panic(expected = "known issue: the close cuts off more than one request to a proxy")]
fn known_issue_truncated_upload_has_fewer_accepted_bids_behind_a_proxy() {
    let [direct_count, proxied_count] =
        [None, Some(Proxy::Streaming)].map(|proxy| count_truncated_bids(600, proxy, ms(0)));
    assert!(proxied_count * 10 >= direct_count * 9, "{proxied_count}");
    assert!(
        proxied_count >= direct_count,
        "known issue: the close cuts off more than one request to a proxy"
    );
}

/// Three round trips are left, in which the uplink carries about 320 bids.
#[test]
fn truncated_upload_behind_a_distant_proxy_does_not_wait_for_its_window() {
    let [.., (scenario, _)] = create_scenarios(12_000, 600);
    let scenario = Scenario {
        added_delay: ms(100),
        proxy: Some(Proxy::Streaming),
        ..scenario
    };
    let accepted_count = set_known_close(scenario, ms(800)).run().count_items(None);
    assert!(accepted_count >= 5 * 280, "{accepted_count}");
}

#[test]
fn fast_upload_to_a_distant_busy_node_is_complete() {
    let proxies = [Proxy::Streaming, Proxy::Buffering].map(Some);
    let cases = [None]
        .into_iter()
        .chain(proxies)
        .map(|proxy| (proxy, 2_000));
    for (proxy, close_ms) in cases.chain([(Some(Proxy::FlowControlled), 2_900)]) {
        let [.., (scenario, _)] = create_scenarios(100_000, 1_500);
        let scenario = Scenario {
            added_delay: ms(100),
            read_delay: ms(800),
            proxy,
            ..scenario
        };
        let run = set_known_close(scenario, ms(close_ms)).run();
        assert_eq!(run.count_items(None), 5 * 1_500, "{proxy:?}");
    }
}

/// The uplink carries 550 of the 600 bids before the close.
#[test]
fn burst_of_a_shaper_does_not_lose_a_truncated_upload() {
    for (proxy, expected_count) in [(None, 520), (Some(Proxy::Buffering), 400)] {
        let [.., (scenario, _)] = create_scenarios(5_000, 600);
        let scenario = Scenario {
            frame_count: 3,
            burst_size: 300_000,
            proxy,
            ..scenario
        };
        let accepted_count = set_known_close(scenario, ms(2_500)).run().count_items(None);
        assert!(
            accepted_count >= 5 * expected_count,
            "{proxy:?}: {accepted_count}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a buffering proxy loses all of a truncated request")]
fn known_issue_buffering_proxy_loses_a_truncated_upload_to_a_busy_node() {
    assert!(count_truncated_bids(300, None, ms(800)) >= 5 * 100);
    assert!(
        count_truncated_bids(300, Some(Proxy::Buffering), ms(800)) >= 5 * 50,
        "known issue: a buffering proxy loses all of a truncated request"
    );
}

/// Returns the bids that 40 carriers lose if five nodes have `fault`. Without it they must lose none.
fn count_lost_bids(fault: Fault, kbit_per_second: u32, bid_count: usize, close: Duration) -> usize {
    let [control_count, lost_count] = [0, 5].map(|faulty_count| {
        let [.., (mut scenario, _)] = create_scenarios(kbit_per_second, bid_count);
        scenario.start_times = vec![ms(0); 40];
        let run = set_known_close(scenario.with_fault(fault, faulty_count, ms(0)), close).run();
        40 * bid_count - run.count_items(None)
    });
    assert_eq!(control_count, 0);
    lost_count
}

#[test]
#[should_panic(expected = "known issue: the uplink has no time for a second copy")]
fn known_issue_paused_first_node_makes_an_upload_of_the_last_second_late() {
    let lost_count = count_lost_bids(Fault::Paused, 1_000, 20, ms(1_000));
    assert_eq!(
        lost_count, 0,
        "known issue: the uplink has no time for a second copy"
    );
}

#[test]
fn client_leaves_a_slow_node_that_takes_a_megabit_per_second() {
    let lost_count = count_lost_bids(Fault::SlowPath(1_000), 100_000, 200, ms(4_000));
    assert_eq!(lost_count, 0);
}

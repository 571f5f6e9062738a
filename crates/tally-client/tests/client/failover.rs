//! The failover rules in the committee model. All times are simulated.

use tally_client::{Call, Command, DeliveryOptions, NodeHealth, Operation, Response, Transfer};
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{NodeId, Reason};

use crate::fixture::{accept_items, create_offline_committee, create_submission};
use crate::model::{Fault, Scenario, ms};

/// Returns 200 submissions over two seconds, from one shared client and from 200 new ones.
fn create_scenarios() -> [Scenario; 2] {
    [true, false].map(|is_client_shared| Scenario {
        is_client_shared,
        ..Scenario::new(200, ms(2_000))
    })
}

#[test]
fn nodes_are_sorted_by_round_trip_before_unknown_and_unsuitable_ones() {
    let health = NodeHealth::new(&create_offline_committee(), 0);
    let create_request = |number| tally_client::Request {
        node: NodeId(number),
        call: Call::Status,
        sent_at: ms(0),
    };
    for (number, answered_at) in [(1, 30), (3, 240), (4, 90)] {
        health.handle_progress(ms(answered_at), &create_request(number), 0);
    }
    let failure = Response::Failed(String::new());
    health.handle_response(ms(300), &create_request(1), &failure);
    let mut nodes = [1, 2, 3, 4].map(NodeId);
    health.sort_by_round_trip(ms(300), &mut nodes);
    assert_eq!(nodes, [4, 3, 2, 1].map(NodeId));
}

#[test]
fn healthy_committee_gets_one_upload_per_submission_spread_evenly() {
    let run = Scenario::new(630, ms(3_000)).run();
    assert_eq!(
        (
            run.count_verdicts(None),
            run.get_upload_count(),
            run.query_count
        ),
        (630, 630, 0)
    );
    for node in 1..=21 {
        let count = run
            .reports
            .iter()
            .filter(|report| report.uploads[0].node.0 == node)
            .count();
        assert!(
            (12..=50).contains(&count),
            "node {node} got {count} uploads; the mean is 30"
        );
    }
}

#[test]
fn separate_clients_spread_evenly_and_use_one_connection() {
    let run = Scenario {
        is_client_shared: false,
        ..Scenario::new(630, ms(3_000))
    }
    .run();
    assert_eq!((run.get_upload_count(), run.connection_count), (630, 630));
    for node in 1..=21 {
        let reports = run
            .reports
            .iter()
            .filter(|report| report.uploads[0].node.0 == node);
        assert!((12..=50).contains(&reports.count()), "node {node}");
    }
}

#[test]
fn censors_cost_one_more_upload_unless_they_are_asked_in_a_row() {
    for fault in [
        Fault::Censoring,
        Fault::CensoringSilently,
        Fault::ForgingDelay,
    ] {
        let [_, scenario] = create_scenarios();
        let run = scenario.with_fault(fault, 6, ms(0)).run();
        assert_eq!(run.count_verdicts(None), 200);
        assert!(run.reports.iter().all(|report| report.uploads.len() <= 2));
        // Each censor in a row costs 0.7 s. Two have a probability of 7%, and four of 0.3%.
        let latencies = run.get_latencies();
        assert!(
            latencies[175] < ms(2_000) && latencies[199] < ms(3_500),
            "{:?}",
            &latencies[170..]
        );
    }
}

#[test]
fn six_censors_make_no_bid_late_that_has_three_seconds_left() {
    for fault in [
        Fault::Censoring,
        Fault::CensoringSilently,
        Fault::ForgingDelay,
    ] {
        for mut scenario in create_scenarios() {
            scenario.close = ms(5_000);
            scenario.options.deadline = Some(scenario.close);
            let run = scenario.with_fault(fault, 6, ms(0)).run();
            assert_eq!(run.count_verdicts(None), 200, "{fault:?}");
        }
    }
}

/// The confirmation of `missing` then ends after the next node has been asked.
#[test]
fn censors_that_deny_their_quorum_make_no_bid_of_a_distant_client_late() {
    for delay_ms in [0, 25, 40, 60] {
        let [_, mut scenario] = create_scenarios();
        (scenario.added_delay, scenario.close) = (ms(delay_ms), ms(5_000));
        scenario.options.deadline = Some(scenario.close);
        let run = scenario.with_fault(Fault::DenyingQuorum, 6, ms(0)).run();
        assert_eq!(run.count_verdicts(None), 200, "{delay_ms}");
    }
}

#[test]
fn heartbeats_without_an_acknowledgement_do_not_keep_a_submission() {
    for scenario in create_scenarios() {
        let run = scenario.with_fault(Fault::Unacknowledging, 6, ms(0)).run();
        assert_eq!(run.count_verdicts(None), 200);
        assert!(
            run.get_latencies()[199] < ms(14_000),
            "{:?}",
            run.get_latencies()
        );
    }
}

#[test]
fn late_verdict_causes_no_upload_and_few_connections() {
    for (delay_ms, connection_count) in [(1_500, 2), (6_000, 2), (60_000, 2)] {
        let [_, scenario] = create_scenarios();
        let commit_delay = ms(delay_ms);
        let run = Scenario {
            commit_delay,
            ..scenario
        }
        .run();
        assert_eq!(
            (run.count_verdicts(None), run.get_upload_count()),
            (200, 200)
        );
        assert!(
            run.connection_count <= 200 * connection_count,
            "{}",
            run.connection_count
        );
        assert!(run.query_count < 200 * 20, "{}", run.query_count);
    }
}

#[test]
fn split_without_a_quorum_causes_no_second_upload() {
    let [_, scenario] = create_scenarios();
    let scenario = Scenario {
        commit_delay: ms(20_000),
        ..scenario
    };
    let run = scenario.with_fault(Fault::Partitioned, 10, ms(0)).run();
    assert_eq!(
        (run.count_verdicts(None), run.get_upload_count()),
        (200, 200)
    );
    assert!(run.connection_count <= 200 * 7, "{}", run.connection_count);
    let request_count = run.query_count;
    assert!(request_count < 200 * 25, "{request_count}");
}

#[test]
fn seven_failed_nodes_cost_few_uploads_and_no_timeout() {
    for fault in [Fault::Killed, Fault::Paused, Fault::Isolated] {
        for scenario in create_scenarios() {
            let run = scenario.with_fault(fault, 7, ms(1_000)).run();
            assert_eq!(run.count_verdicts(None), 200, "{fault:?}");
            assert!(run.get_latencies()[199] < ms(1_500), "{fault:?}");
            assert!(run.get_upload_count() < 280, "{fault:?}");
        }
    }
}

#[test]
fn lagging_holder_costs_a_query_instead_of_an_upload_or_its_lag() {
    for scenario in create_scenarios() {
        let run = scenario
            .with_fault(Fault::Lagging(ms(3_000)), 7, ms(1_000))
            .run();
        assert_eq!(
            (run.count_verdicts(None), run.get_upload_count()),
            (200, 200)
        );
        assert!(run.get_latencies()[199] < ms(700));
        assert!((1..125).contains(&run.query_count), "{}", run.query_count);
    }
}

#[test]
fn shared_client_avoids_nodes_that_it_has_found_paused() {
    let run = Scenario::new(300, ms(3_000))
        .with_fault(Fault::Paused, 7, ms(500))
        .run();
    assert!(
        run.reports[200..]
            .iter()
            .all(|report| matches!(report.uploads[..], [upload] if upload.node.0 > 7))
    );
}

#[test]
fn bid_just_before_close_survives_a_paused_first_choice() {
    for is_client_shared in [true, false] {
        let mut scenario = Scenario {
            is_client_shared,
            close: ms(1_000),
            ..Scenario::new(95, ms(950))
        };
        scenario.options.deadline = Some(scenario.close);
        scenario.options.first_node = Some(tally_protocol::NodeId(1));
        assert_eq!(
            scenario
                .with_fault(Fault::Paused, 7, ms(500))
                .run()
                .count_verdicts(None),
            95
        );
    }
}

#[test]
fn six_lying_nodes_never_cause_a_wrong_or_missing_verdict() {
    let faults = [
        Fault::Censoring,
        Fault::RefusingItems,
        Fault::RefusingSubmissions,
        Fault::ForgingReceipts,
        Fault::Declining(ErrorCode::Closing),
        Fault::Declining(ErrorCode::RoundEnded),
    ];
    for fault in faults {
        for scenario in create_scenarios() {
            assert_eq!(
                scenario
                    .with_fault(fault, 6, ms(0))
                    .run()
                    .count_verdicts(None),
                200,
                "{fault:?}"
            );
        }
    }
}

#[test]
fn censored_burst_larger_than_the_resend_budget_is_delivered() {
    let run = Scenario::new(600, ms(10))
        .with_fault(Fault::Censoring, 6, ms(0))
        .run();
    assert_eq!(run.count_verdicts(None), 600);
}

#[test]
fn paced_transfer_is_not_resent_while_its_node_makes_progress() {
    let run = Scenario {
        bid_count: 640,
        pacing_interval: ms(1_500),
        ..Scenario::new(1, ms(0))
    }
    .run();
    assert_eq!(run.count_items(None), 640);
    assert_eq!(run.get_upload_count(), run.reports.len());
}

#[test]
fn slow_committee_is_polled_instead_of_flooded() {
    let run = Scenario {
        commit_delay: ms(8_000),
        ..Scenario::new(1_000, ms(1_000))
    }
    .run();
    assert_eq!(
        (run.count_verdicts(None), run.get_upload_count()),
        (1_000, 1_000)
    );
    assert!(run.query_count <= 7_000, "{}", run.query_count);
}

#[test]
fn late_bids_are_refused_with_few_uploads_although_seven_nodes_are_paused() {
    let run = Scenario {
        close: ms(0),
        ..Scenario::new(50, ms(5_000))
    }
    .with_fault(Fault::Paused, 7, ms(0))
    .run();
    assert_eq!(run.count_verdicts(Some(Reason::Late)), 50);
    assert!(
        run.get_upload_count() < 50 * 4,
        "{}",
        run.get_upload_count()
    );
}

#[test]
fn refusal_of_a_submission_takes_seven_uploads() {
    let run = Scenario::new(5, ms(100))
        .with_fault(Fault::RefusingSubmissions, 21, ms(0))
        .run();
    assert_eq!(run.count_verdicts(Some(Reason::UnknownCarrier)), 5);
    assert_eq!(run.get_upload_count(), 5 * 7);
}

#[test]
fn unsigned_errors_leave_items_unknown_and_are_retried_with_backoff() {
    let cases = [
        (Fault::Killed, 100),
        (Fault::Paused, 20),
        (Fault::Declining(ErrorCode::Overloaded), 100),
        (Fault::Declining(ErrorCode::QuotaExceeded), 20),
        (Fault::Declining(ErrorCode::RoundEnded), 7),
    ];
    let cases = cases
        .iter()
        .flat_map(|case| [(*case, true), (*case, false)]);
    for ((fault, upload_limit), is_client_shared) in cases {
        // A silent node may have the submission, so the client asks the others instead.
        let min_upload_count = 1 + usize::from(fault != Fault::Paused);
        let scenario = Scenario {
            is_client_shared,
            ..Scenario::new(1, ms(0))
        };
        let run = scenario.with_fault(fault, 21, ms(0)).run();
        assert!(
            run.get_latencies().is_empty() && run.reports[0].last_error.is_some(),
            "{fault:?}"
        );
        assert!(
            (min_upload_count..=upload_limit).contains(&run.get_upload_count()),
            "{fault:?}: {}",
            run.get_upload_count()
        );
    }
}

#[test]
fn long_certified_delay_keeps_no_client_at_lagging_nodes_after_the_deadline() {
    let mut scenario = Scenario::new(60, ms(0)).with_fault(Fault::Lagging(ms(600_000)), 6, ms(0));
    scenario.start_times[1..].fill(ms(90_000));
    (scenario.is_client_shared, scenario.commit_delay) = (false, ms(100_000));
    (scenario.close, scenario.options.deadline) = (ms(95_000), Some(ms(95_000)));
    scenario.options.timeout = ms(200_000);
    assert_eq!(scenario.run().count_verdicts(None), 60);
}

#[test]
fn late_bids_are_refused_soon_although_seven_nodes_are_isolated() {
    let [_, mut scenario] = create_scenarios();
    (scenario.close, scenario.options.deadline) = (ms(0), Some(ms(0)));
    let run = scenario.with_fault(Fault::Isolated, 7, ms(0)).run();
    assert_eq!(run.count_verdicts(Some(Reason::Late)), 200);
    let latency = run.get_latencies()[199];
    assert!(latency < ms(8_000), "{latency:?}");
}

/// Returns when a second node is asked, while the answer of the first arrives at `bytes_per_second`.
fn find_first_query_ms(bytes_per_second: usize, deadline_ms: u64) -> Option<u64> {
    let committee = create_offline_committee();
    let options = DeliveryOptions {
        deadline: Some(ms(deadline_ms)),
        ..DeliveryOptions::default()
    };
    let submissions = vec![create_submission(&committee, 0)];
    let mut transfer = Transfer::new(&committee, submissions, ms(0), options);
    let health = NodeHealth::new(&committee, 1);
    let commands = transfer.poll_commands(ms(0), &health);
    (100..deadline_ms).step_by(100).find(|time_ms| {
        let (now, size) = (ms(*time_ms), bytes_per_second * *time_ms as usize / 1_000);
        let new_commands = transfer.poll_commands(now, &health);
        for command in &commands {
            if let Command::Send(id, request) = command {
                health.handle_progress(now, request, size);
                transfer.handle_progress(now, &health, *id, size);
            }
        }
        new_commands.iter().any(|command| {
            matches!(command, Command::Send(_, request) if matches!(request.call, Call::Outcomes { .. }))
        })
    })
}

#[test]
fn answer_that_fills_the_downlink_postpones_questions_for_half_of_the_time_left() {
    assert_eq!(find_first_query_ms(16_000, 40_000), Some(20_100));
    for (bytes_per_second, deadline_ms) in [(1_000, 40_000), (16_000, 3_000)] {
        let time_ms = find_first_query_ms(bytes_per_second, deadline_ms);
        assert!(matches!(time_ms, Some(..=1_500)), "{time_ms:?}");
    }
}

#[test]
fn receipts_are_fetched_from_the_last_node_that_has_not_deleted_the_round() {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let answers = accept_items(&committee, &submission.header().item_ids);
    let (mut now, health) = (ms(0), NodeHealth::new(&committee, 1));
    let holder = health.rank_nodes(now)[20];
    let mut transfer = Transfer::new(
        &committee,
        vec![submission],
        now,
        DeliveryOptions::default(),
    );
    while transfer.next_wakeup().is_some() {
        for command in transfer.poll_commands(now, &health) {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match request.node == holder {
                true => Response::Answers(answers.clone()),
                false => Response::Error(ApiError::new(ErrorCode::RoundEnded, "deleted")),
            };
            transfer.handle_response(now, &health, id, response);
        }
        now += ms(50);
    }
    assert!(transfer.get_items(0)[0].verdict.receipt().is_some());
}

//! The reason that a transfer reports for items that the closed set lacks.

use std::time::Duration;

use tally_client::*;
use tally_protocol::api::{ApiError, ErrorCode, Storage, StorageState};
use tally_protocol::{Answers, Item, ItemKind, LaneIndex, NodeId, Reason, Submission};

use crate::fixture::*;

const ENTRY_NODE: NodeId = NodeId(21);

/// Runs a transfer after the close, and returns the reasons that it passes to its caller. The entry
/// node had the items in time, and refuses connections until `restart_time`. If that is zero,
/// it lags instead: it has no verdict on the upload, and leaves its first query waiting.
fn collect_reasons(first_node: NodeId, is_resent: bool, restart_time: Duration) -> Vec<Reason> {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let ids = submission.header().item_ids.clone();
    let options = DeliveryOptions {
        first_node: Some(first_node),
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let mut transfer = Transfer::new(&committee, vec![submission], Duration::ZERO, options);
    if is_resent {
        transfer.mark_resent();
    }
    let (mut now, mut reasons) = (Duration::ZERO, Vec::new());
    let mut is_lagging = restart_time.is_zero();
    while transfer.next_wakeup().is_some() {
        let commands = transfer.poll_commands(now, &health);
        let verdicts = transfer.take_verdicts();
        reasons.extend(verdicts.filter_map(|(_, _, item)| item.verdict.reason()));
        now += Duration::from_millis(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let node = request.node;
            let refuse = |reason| Response::Answers(refuse_items(&committee, node, &ids, reason));
            let response = match request.call {
                _ if node == ENTRY_NODE && now < restart_time => Response::Failed("refused".into()),
                Call::Heartbeats => continue,
                Call::Submit { .. } if node == ENTRY_NODE && is_lagging => {
                    Response::Answers(Answers {
                        items: Vec::new(),
                        refusal: None,
                        storage: None,
                        ..Default::default()
                    })
                }
                _ if node == ENTRY_NODE && std::mem::take(&mut is_lagging) => continue,
                _ if node == ENTRY_NODE => refuse(Reason::NotRecordedBeforeClose),
                _ => refuse(Reason::Late),
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
    reasons
}

#[test]
fn restarting_entry_node_corrects_the_reason_before_the_caller_gets_it() {
    let reasons = collect_reasons(ENTRY_NODE, false, Duration::from_secs(4));
    assert_eq!(reasons, [Reason::NotRecordedBeforeClose; 2]);
}

#[test]
fn entry_node_is_asked_again_although_an_older_query_is_waiting() {
    let reasons = collect_reasons(ENTRY_NODE, false, Duration::ZERO);
    assert_eq!(reasons, [Reason::NotRecordedBeforeClose; 2]);
}

#[test]
fn entry_node_that_stays_down_leaves_the_items_late() {
    let reasons = collect_reasons(ENTRY_NODE, false, Duration::MAX);
    assert_eq!(reasons, [Reason::Late; 2]);
}

#[test]
fn only_a_resend_asks_nodes_that_it_did_not_upload_to() {
    for (is_resent, expected) in [
        (false, Reason::Late),
        (true, Reason::NotRecordedBeforeClose),
    ] {
        let reasons = collect_reasons(NodeId(1), is_resent, Duration::from_secs(4));
        assert_eq!(reasons, [expected; 2]);
    }
}

/// Runs a transfer of `submission_count` full submissions for `duration` after the close, and returns the
/// reason of each. The entry node answers uploads with `upload_answers`, and fails every other request.
fn collect_reasons_after(
    duration: Duration,
    submission_count: u32,
    upload_answers: Option<Answers>,
) -> Vec<Option<Reason>> {
    let committee = create_offline_committee();
    let submissions = (0..submission_count).map(|lane| {
        let items = [Item {
            lane: LaneIndex(lane),
            bytes: vec![0; SUBMISSION_SIZE].into(),
        }];
        Submission::sign(&committee, &get_carrier_key(), ItemKind::Bid, ROUND, &items)
            .expect("one item is within the limits")
    });
    let options = DeliveryOptions {
        first_node: Some(ENTRY_NODE),
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let mut transfer = Transfer::new(&committee, submissions.collect(), Duration::ZERO, options);
    let mut now = Duration::ZERO;
    while now < duration {
        let commands = transfer.poll_commands(now, &health);
        now += Duration::from_millis(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match (&request.call, &upload_answers) {
                (Call::Heartbeats, _) => continue,
                (Call::Submit { .. }, Some(answers)) if request.node == ENTRY_NODE => {
                    Response::Answers(answers.clone())
                }
                _ if request.node == ENTRY_NODE => Response::Failed("refused".into()),
                (call, _) => {
                    let ids = match call {
                        Call::Submit { submission, .. } => &submission.header().item_ids,
                        Call::Outcomes { query, .. } => &query.ids,
                        _ => unreachable!("a transfer makes no such request"),
                    };
                    Response::Answers(refuse_items(&committee, request.node, ids, Reason::Late))
                }
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
    let items = (transfer.into_reports().into_iter()).flat_map(|report| report.items);
    items.map(|item| item.verdict.reason()).collect()
}

#[test]
fn entry_node_that_has_reported_the_submission_need_not_return() {
    for (state, expected) in [
        (StorageState::Received, Reason::NotRecordedBeforeClose),
        (StorageState::Missing, Reason::Late),
    ] {
        let answers = Answers {
            storage: Some(Storage {
                state,
                batch: None,
                is_admitting: false,
                has_quorum: true,
                is_lagging: false,
            }),
            ..Answers::default()
        };
        let reasons = collect_reasons_after(Duration::from_secs(10), 1, Some(answers));
        assert_eq!(reasons, [Some(expected)], "{state:?}");
    }
}

/// The entry node resets the upload. It answers each query, but never signs a refusal.
#[test]
fn entry_node_without_the_closed_set_delays_the_verdict_by_one_poll() {
    let create_answers = |state| {
        Response::Answers(Answers {
            storage: Some(Storage {
                state,
                batch: None,
                is_admitting: false,
                has_quorum: true,
                is_lagging: true,
            }),
            ..Answers::default()
        })
    };
    let error = Response::Error(ApiError::new(ErrorCode::NotAvailable, "restoring"));
    for (entry_response, expected, max_seconds) in [
        (error, Reason::Late, 7),
        (create_answers(StorageState::Missing), Reason::Late, 7),
        (
            create_answers(StorageState::Stored),
            Reason::NotRecordedBeforeClose,
            1,
        ),
    ] {
        let committee = create_offline_committee();
        let submission = create_submission(&committee, 0);
        let ids = submission.header().item_ids.clone();
        let options = DeliveryOptions {
            first_node: Some(ENTRY_NODE),
            ..DeliveryOptions::default()
        };
        let (mut now, health) = (Duration::ZERO, NodeHealth::new(&committee, 1));
        let mut transfer = Transfer::new(&committee, vec![submission], now, options);
        while transfer.next_wakeup().is_some() {
            let commands = transfer.poll_commands(now, &health);
            now += Duration::from_millis(10);
            for command in commands {
                let Command::Send(id, request) = command else {
                    continue;
                };
                let response = match (request.node, &request.call) {
                    (_, Call::Heartbeats) => continue,
                    (ENTRY_NODE, Call::Submit { .. }) => Response::Failed("reset".into()),
                    (ENTRY_NODE, _) => entry_response.clone(),
                    (node, _) => {
                        Response::Answers(refuse_items(&committee, node, &ids, Reason::Late))
                    }
                };
                health.handle_response(now, &request, &response);
                transfer.handle_response(now, &health, id, response);
            }
        }
        assert_eq!(transfer.get_items(0)[0].verdict.reason(), Some(expected));
        assert!(
            now < Duration::from_secs(max_seconds),
            "{expected}: {now:?}"
        );
    }
}

/// Each check waits 6 s for the entry node, and at most eight submissions collect refusals at once.
#[test]
fn late_checks_do_not_block_queued_submissions() {
    let reasons = collect_reasons_after(Duration::from_secs(5), 20, None);
    assert_eq!(reasons, [Some(Reason::Late); 20]);
}

/// The entry node crashes before it has written anything, so it too refuses the items as `late`.
#[test]
fn upload_that_was_acknowledged_before_the_deadline_is_not_reported_as_late() {
    for (deadline_ms, expected) in [(500, Reason::NotRecordedBeforeClose), (5, Reason::Late)] {
        let committee = create_offline_committee();
        let submission = create_submission(&committee, 0);
        let ids = submission.header().item_ids.clone();
        let options = DeliveryOptions {
            deadline: Some(Duration::from_millis(deadline_ms)),
            ..DeliveryOptions::default()
        };
        let (mut now, health) = (Duration::ZERO, NodeHealth::new(&committee, 1));
        let mut transfer = Transfer::new(&committee, vec![submission], now, options);
        while transfer.next_wakeup().is_some() {
            let commands = transfer.poll_commands(now, &health);
            now += Duration::from_millis(10);
            for command in commands {
                let Command::Send(id, request) = command else {
                    continue;
                };
                transfer.handle_progress(now, &health, id, 0);
                let response = match request.sent_at.is_zero() {
                    true => Response::Failed("connection reset".into()),
                    false => Response::Answers(refuse_items(
                        &committee,
                        request.node,
                        &ids,
                        Reason::Late,
                    )),
                };
                transfer.handle_response(now, &health, id, response);
            }
        }
        assert_eq!(transfer.get_items(0)[0].verdict.reason(), Some(expected));
    }
}

/// Returns the times of the uploads that nodes decline, and of the first that one admits. The deadline
/// is 0. A node that `is_running` is catching up until it `is_admitting`.
fn collect_uploads(
    is_running: impl Fn(NodeId, Duration) -> bool,
    is_admitting: impl Fn(NodeId, Duration) -> bool,
) -> (Vec<Duration>, Duration) {
    let committee = create_offline_committee();
    let options = DeliveryOptions {
        deadline: Some(Duration::ZERO),
        timeout: Duration::from_secs(200),
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let submissions = vec![create_submission(&committee, 0)];
    let (mut now, mut declined_times) = (Duration::from_secs(1), Vec::new());
    let mut transfer = Transfer::new(&committee, submissions, now, options);
    loop {
        assert!(transfer.next_wakeup().is_some(), "the transfer has ended");
        let commands = transfer.poll_commands(now, &health);
        now += Duration::from_millis(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match request.call {
                Call::Heartbeats => continue,
                _ if !is_running(request.node, now) => Response::Failed("refused".into()),
                Call::Submit { .. } if is_admitting(request.node, now) => {
                    return (declined_times, now);
                }
                Call::Submit { .. } => {
                    declined_times.push(now);
                    Response::Error(ApiError::new(ErrorCode::Recovering, "catching up"))
                }
                _ => Response::Answers(Answers {
                    items: Vec::new(),
                    refusal: None,
                    storage: Some(Storage {
                        state: StorageState::Missing,
                        batch: None,
                        is_admitting: is_admitting(request.node, now),
                        has_quorum: true,
                        is_lagging: false,
                    }),
                    ..Default::default()
                }),
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
}

#[test]
fn upload_after_the_deadline_is_repeated_only_once_a_node_admits_items() {
    let extension_time = Duration::from_secs(60);
    let (declined_times, time) = collect_uploads(|_, _| true, |_, now| now >= extension_time);
    assert_eq!(declined_times.len(), 21, "{declined_times:?}");
    assert!(time < extension_time + Duration::from_secs(4), "{time:?}");
}

#[test]
fn recovering_node_does_not_delay_an_upload_to_the_nodes_that_return() {
    for return_time in [20, 30, 40, 50, 60].map(Duration::from_secs) {
        let (_, time) = collect_uploads(
            |node, now| node == ENTRY_NODE || now >= return_time,
            |node, _| node != ENTRY_NODE,
        );
        assert!(time < return_time + Duration::from_secs(4), "{time:?}");
    }
}

/// Runs a transfer whose deadline is at 1 s, until it ends or `respond` has got an upload at `end`
/// or later. The entry node acknowledges the first upload, and then resets the connection.
fn run_after_lost_upload(
    end: Duration,
    respond: impl Fn(&Request, &[tally_protocol::ItemId], Duration) -> Response,
) -> (Duration, Vec<Reason>) {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let ids = submission.header().item_ids.clone();
    let options = DeliveryOptions {
        first_node: Some(ENTRY_NODE),
        deadline: Some(Duration::from_secs(1)),
        timeout: Duration::from_secs(400),
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let mut transfer = Transfer::new(&committee, vec![submission], Duration::ZERO, options);
    let (mut now, mut reasons, mut is_first) = (Duration::ZERO, Vec::new(), true);
    while transfer.next_wakeup().is_some() {
        let commands = transfer.poll_commands(now, &health);
        let verdicts = transfer.take_verdicts();
        reasons.extend(verdicts.filter_map(|(_, _, item)| item.verdict.reason()));
        now += Duration::from_millis(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match request.call {
                Call::Heartbeats => continue,
                Call::Submit { .. } if std::mem::take(&mut is_first) => {
                    transfer.handle_progress(now, &health, id, 0);
                    Response::Failed("reset".into())
                }
                Call::Submit { .. } if now >= end => return (now, reasons),
                _ => respond(&request, &ids, now),
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
    (now, reasons)
}

fn create_missing_response(is_admitting: bool, is_isolated: bool) -> Response {
    Response::Answers(Answers {
        items: Vec::new(),
        refusal: None,
        storage: Some(Storage {
            state: StorageState::Missing,
            batch: None,
            is_admitting,
            has_quorum: !is_isolated,
            is_lagging: is_isolated,
        }),
        ..Default::default()
    })
}

#[test]
fn declined_repeat_of_an_acknowledged_upload_does_not_make_it_late() {
    let committee = create_offline_committee();
    let (_, reasons) = run_after_lost_upload(Duration::MAX, |request, ids, now| {
        match (now.as_secs(), &request.call) {
            (0, Call::Outcomes { .. }) if request.node == NodeId(1) => {
                create_missing_response(true, false)
            }
            (..2, _) => Response::Failed("refused".into()),
            (..40, _) if request.node != ENTRY_NODE => Response::Failed("refused".into()),
            (_, Call::Submit { .. }) => Response::Error(ApiError::new(ErrorCode::Closing, "")),
            (..40, _) => create_missing_response(false, false),
            _ => Response::Answers(refuse_items(&committee, request.node, ids, Reason::Late)),
        }
    });
    assert_eq!(reasons, [Reason::NotRecordedBeforeClose; 2]);
}

#[test]
fn cut_off_node_without_the_submission_does_not_delay_its_upload() {
    for return_time in [300, 310, 320].map(Duration::from_secs) {
        let respond = |request: &Request, _: &[_], now| match request.node {
            NodeId(1..=7) => create_missing_response(false, true),
            _ if now < return_time => Response::Failed("refused".into()),
            _ => create_missing_response(true, false),
        };
        let (time, _) = run_after_lost_upload(return_time, respond);
        assert!(time < return_time + Duration::from_secs(4), "{time:?}");
    }
}

/// The carrier's other uploads keep renewing the `Retry-After` of the only node that has not been tried.
#[test]
fn unavailable_node_does_not_keep_the_others_from_being_asked_again() {
    const RECOVERY_TIME: Duration = Duration::from_secs(60);
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let ids = submission.header().item_ids.clone();
    let options = DeliveryOptions {
        timeout: 10 * RECOVERY_TIME,
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Pooled);
    let mut transfer = Transfer::new(&committee, vec![submission], Duration::ZERO, options);
    let mut now = Duration::ZERO;
    let call = Call::Submit {
        preceding: Vec::new(),
        submission: create_submission(&committee, 1),
        wait: Duration::ZERO,
    };
    let other_upload = Request {
        node: ENTRY_NODE,
        call,
        sent_at: now,
    };
    while transfer.next_wakeup().is_some() {
        health.handle_retry_after(now, &other_upload, "1");
        for command in transfer.poll_commands(now, &health) {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match request.call {
                _ if now < RECOVERY_TIME => Response::Failed("refused".into()),
                Call::Heartbeats => continue,
                _ => Response::Answers(refuse_items(&committee, request.node, &ids, Reason::Late)),
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
        now += Duration::from_millis(10);
    }
    let reasons = Vec::from_iter(
        transfer
            .take_verdicts()
            .map(|(_, _, item)| item.verdict.reason()),
    );
    assert_eq!(reasons, [Some(Reason::Late); 2]);
    assert!(now < 2 * RECOVERY_TIME, "{now:?}");
}

/// The round is held until its extension, and no upload gets a verdict after that.
#[test]
fn resumed_transfer_uploads_everything_after_an_extension_without_waiting_for_receipts() {
    // The transfer does not learn the new deadline.
    for deadline in [None, Some(Duration::from_secs(2))] {
        check_uploads_after_an_extension(deadline);
    }
}

fn check_uploads_after_an_extension(deadline: Option<Duration>) {
    const EXTENSION_TIME: Duration = Duration::from_secs(30);
    let committee = create_offline_committee();
    let submissions = Vec::from_iter((0..6).map(|seed| create_submission(&committee, seed)));
    let (mut now, health) = (Duration::ZERO, NodeHealth::new(&committee, 1));
    let options = DeliveryOptions {
        deadline,
        ..DeliveryOptions::default()
    };
    let mut transfer = Transfer::new(&committee, submissions, now, options);
    transfer.mark_resent();
    let mut uploaded_ids = std::collections::HashSet::new();
    while now < EXTENSION_TIME + Duration::from_secs(5) {
        let commands = transfer.poll_commands(now, &health);
        now += Duration::from_millis(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let is_stored = match &request.call {
                Call::Submit { submission, .. } => {
                    uploaded_ids.insert(Some(submission.id()));
                    true
                }
                Call::Outcomes { query, .. } => uploaded_ids.contains(&query.submission),
                _ => continue,
            };
            let mut response = create_missing_response(now >= EXTENSION_TIME, false);
            if let Response::Answers(Answers {
                storage: Some(storage),
                ..
            }) = &mut response
                && is_stored
            {
                storage.state = StorageState::Replicated;
            }
            transfer.handle_progress(now, &health, id, 0);
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
    assert_eq!(uploaded_ids.len(), 6, "{deadline:?}");
}

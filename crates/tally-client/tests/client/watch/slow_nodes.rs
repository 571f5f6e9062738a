//! A node that is paused or sends slowly costs a client its time once, and not in every step.

use tally_protocol::api::{ApiError, ErrorCode};

use super::*;

fn start_download() -> Harness<Download> {
    Harness::new(|committee| Download::new(Document::new(committee, ROUND, ""), ms(0), None))
}

fn send_at_rate(now: Duration, request: &Request, bytes_per_second: f64) -> Reply {
    Reply::Bytes(((now - request.sent_at).as_secs_f64() * bytes_per_second) as usize)
}

#[test]
fn nodes_that_a_status_has_overtaken_are_asked_last() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let (committee, order) = (harness.committee.clone(), harness.health.rank_nodes(ms(0)));
    harness.run_until(ms(1_000), |now, request| {
        let mut status = create_connected_status(&committee, request.node, |_| true);
        (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
        match order[..2].contains(&request.node) {
            true => Reply::Nothing,
            false => Reply::Complete(Response::Status(status.into())),
        }
    });
    assert!(harness.operation.status().is_some());
    let last_nodes = harness.health.rank_nodes(harness.now).split_off(19);
    assert!(order[..2].iter().all(|node| last_nodes.contains(node)));
}

#[test]
fn nodes_that_a_download_has_overtaken_are_left_early_and_asked_last() {
    for is_paused in [true, false] {
        let mut harness = start_download();
        let slow_node = harness.first_node;
        harness.run_until(ms(1_300), |now, request| match request.node == slow_node {
            true if is_paused => Reply::Nothing,
            true => send_at_rate(now, request, 10.0),
            false => Reply::Complete(Response::Body("document".into())),
        });
        assert!(harness.operation.body().is_some());
        assert_eq!(
            harness.health.rank_nodes(harness.now).last(),
            Some(&slow_node)
        );
    }
}

#[test]
fn download_ends_although_one_node_keeps_sending_what_no_other_has() {
    for rate in [0.2, 20_000.0] {
        let mut harness = start_download();
        let slow_node = harness.first_node;
        harness.run_until(ms(70_000), |now, request| match request.node == slow_node {
            true => send_at_rate(now, request, rate),
            false => Reply::Complete(Response::Error(ApiError::new(
                ErrorCode::NotAvailable,
                "not yet",
            ))),
        });
        assert_eq!(harness.operation.next_wakeup(), None, "{rate} bytes/s");
    }
}

#[test]
fn page_at_a_paused_node_gets_the_result_although_its_second_node_is_down() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let order = harness.health.rank_nodes(ms(0));
    harness.open_round(ms(1_000), |_, _| {});
    harness.watch_until(CLOSE + ms(17_000), order[1].into(), |_, status| {
        if status.node == order[0] {
            (status.phase, status.claim_deadline) = (Phase::Bidding, None);
        }
    });
    assert_eq!(harness.operation.status().unwrap().phase, Phase::Claiming);
}

#[test]
fn page_of_a_crowd_has_the_result_at_once_although_its_node_fails_around_the_close() {
    let delay_result = |_, status: &mut NodeStatus| {
        if status.phase == Phase::Claiming {
            (status.phase, status.claim_deadline) = (Phase::Closing, None);
        }
    };
    // Whether the node is down or paused, and from when.
    let faults = [
        ([false, false], CLOSE),
        ([false, true], CLOSE - ms(5_000)),
        ([true, false], CLOSE - ms(2_000)),
        ([true, false], CLOSE + ms(1_000)),
    ];
    for (seed, (kinds, start)) in (0..40).zip(faults.into_iter().cycle()) {
        let mut harness = open_crowded_round(seed);
        harness.watch_until(start, NodeSet::default(), |_, _| {});
        let [down, paused] =
            kinds.map(|is_set| NodeSet::from_iter(is_set.then_some(harness.first_node)));
        harness.watch_with_paused_nodes(CLOSE + ms(5_000), down, paused, delay_result);
        harness.watch_with_paused_nodes(CLOSE + ms(5_600), down, paused, |_, _| {});
        let actual = (
            harness.operation.status().unwrap().phase,
            harness.contacted.len(),
        );
        let expected = (Phase::Claiming, 1 + down.union(paused).len());
        assert_eq!(actual, expected, "seed {seed}");
    }
}

/// Returns the earliest of several pages' phases 20 s after the close.
fn get_phase_behind_paused_nodes(paused_count: usize) -> Option<Phase> {
    (1..=32)
        .map(|seed| watch_behind_paused_nodes(seed, paused_count))
        .min()
}

/// Returns a page's phase 20 s after the close, if the first `paused_count` nodes of its order pause before it.
fn watch_behind_paused_nodes(seed: u64, paused_count: usize) -> Phase {
    let mut harness =
        Harness::with_seed(seed, |committee| Watch::new(committee, ms(0), Timestamp(0)));
    let order = harness.health.rank_nodes(ms(0));
    harness.open_round(CLOSE - ms(500), |_, _| {});
    let paused = order[..paused_count].iter().copied().collect();
    harness.watch_with_paused_nodes(CLOSE + ms(20_000), NodeSet::default(), paused, |_, _| {});
    (harness.operation.status().expect("the round is open")).phase
}

#[test]
fn page_behind_five_paused_nodes_gets_the_result_within_20_seconds() {
    assert_eq!(get_phase_behind_paused_nodes(5), Some(Phase::Claiming));
}

#[test]
#[should_panic(expected = "known issue: a page asks only four further nodes at a time")]
fn known_issue_page_behind_seven_paused_nodes_gets_the_result_after_20_seconds() {
    assert_eq!(
        get_phase_behind_paused_nodes(7),
        Some(Phase::Claiming),
        "known issue: a page asks only four further nodes at a time"
    );
}

#[test]
fn wait_for_a_document_polls_running_nodes_while_paused_ones_exhaust_the_budget() {
    let mut harness = Harness::new(|committee| {
        Download::new(
            Document::new(committee, ROUND, ""),
            ms(0),
            Some(ms(120_000)),
        )
    });
    harness.run_until(ms(40_000), |now, request| match request.node.0 % 4 {
        0 if now < request.sent_at + ms(10_000) => Reply::Nothing,
        0 => Reply::Complete(Response::Failed("timed out".to_owned())),
        _ if now < ms(30_000) => Reply::Complete(Response::Error(ApiError::new(
            ErrorCode::NotAvailable,
            "not yet",
        ))),
        _ => Reply::Complete(Response::Body("document".into())),
    });
    assert!(harness.operation.body().is_some());
}

/// Returns how many nodes a command asks for its first status, if each takes 1 s to answer.
fn count_busy_nodes_asked(is_confirmed: bool) -> usize {
    let mut harness = Harness::start_watch(Timestamp(0));
    if is_confirmed {
        harness.operation.confirm_status(ms(0));
    }
    let committee = harness.committee.clone();
    harness.run_until(ms(1_500), |now, request| {
        let mut status = create_connected_status(&committee, request.node, |_| true);
        (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
        match now < request.sent_at + ms(1_000 + 10 * u64::from(request.node.0)) {
            true => Reply::Nothing,
            false => Reply::Complete(Response::Status(status.into())),
        }
    });
    assert!(harness.operation.status().is_some());
    harness.contacted.len()
}

#[test]
fn read_of_a_weak_quorum_of_busy_nodes_asks_no_others() {
    assert_eq!(count_busy_nodes_asked(true), 7);
}

#[test]
#[should_panic(expected = "known issue: a submit multiplies its connections to busy nodes")]
fn known_issue_first_status_of_a_submit_amplifies_a_slow_api() {
    assert!(
        count_busy_nodes_asked(false) == 1,
        "known issue: a submit multiplies its connections to busy nodes"
    );
}

#[test]
fn claim_deadlines_that_differ_by_milliseconds_need_no_second_weak_quorum() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.operation.confirm_status(ms(0));
    let committee = harness.committee.clone();
    harness.run_until(ms(1_000), |now, request| {
        let mut status = create_connected_status(&committee, request.node, |_| true);
        (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
        status.phase = Phase::Claiming;
        status.claim_deadline = Some(CLOSE_TIME + ms(3_000 + u64::from(request.node.0)));
        Reply::Complete(Response::Status(status.into()))
    });
    assert_eq!(harness.operation.status().unwrap().phase, Phase::Claiming);
    assert_eq!(harness.contacted.len(), 7);
}

#[test]
fn search_of_every_node_reaches_the_last_one() {
    let mut harness = Harness::new(|committee| {
        Download::new(Document::new(committee, ROUND, ""), ms(0), None).with_every_node()
    });
    let last_node = harness.health.rank_nodes(ms(0))[20];
    harness.run_until(ms(2_000), |_, request| {
        Reply::Complete(match request.node == last_node {
            true => Response::Body("document".into()),
            false => Response::Error(ApiError::new(ErrorCode::NotAvailable, "deleted")),
        })
    });
    assert!(harness.operation.body().is_some());
}

/// Returns how long a command needs to confirm a status if the nodes up to `paused_count` are paused.
/// `modify` changes the statuses of the others.
fn measure_confirmation(
    seed: u64,
    paused_count: u8,
    is_urgent: bool,
    modify: impl Fn(&mut NodeStatus),
) -> Duration {
    let mut harness =
        Harness::with_seed(seed, |committee| Watch::new(committee, ms(0), Timestamp(0)));
    harness.operation.set_is_urgent(is_urgent);
    harness.operation.confirm_status(ms(0));
    let committee = harness.committee.clone();
    let mut had_response = false;
    while harness.operation.status().is_none() {
        // As a driver does, this polls only after a response and at the requested time.
        let has_response = (harness.pending.values()).any(|request| request.node.0 > paused_count);
        let timeouts = (harness.pending.values()).map(|request| request.sent_at + ms(3_000));
        let wakeup = timeouts.chain(harness.operation.next_wakeup()).min();
        if !has_response && !had_response {
            harness.now = harness.now.max(wakeup.expect("a watch never ends"));
        }
        let count_ended = |harness: &Harness<Watch>| harness.request_count - harness.pending.len();
        let ended_count = count_ended(&harness);
        harness.run_until(harness.now + STEP, |now, request| {
            let mut status = create_connected_status(&committee, request.node, |_| true);
            (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
            modify(&mut status);
            match request.node.0 <= paused_count {
                true if now < request.sent_at + ms(3_000) => Reply::Nothing,
                true => Reply::Complete(Response::Failed("timed out".to_owned())),
                false => Reply::Complete(Response::Status(status.into())),
            }
        });
        had_response = count_ended(&harness) > ended_count;
    }
    harness.now
}

#[test]
fn paused_nodes_delay_a_confirmation_briefly() {
    let longest = ((0..400).map(|seed| measure_confirmation(seed, 5, false, |_| {}))).max();
    assert!(longest <= Some(ms(1_500)), "{longest:?}");
}

#[test]
fn paused_nodes_cost_one_hedge_delay_near_the_claim_deadline() {
    let start_claim_period = |status: &mut NodeStatus| {
        (status.phase, status.claim_deadline) = (Phase::Claiming, Some(Timestamp(2_500)));
    };
    for paused_count in [5, 7] {
        let measure = |seed| measure_confirmation(seed, paused_count, false, start_claim_period);
        let longest = (0..400).map(measure).max();
        assert!(longest <= Some(ms(600)), "{paused_count}: {longest:?}");
    }
}

#[test]
fn paused_and_outdated_nodes_delay_an_urgent_confirmation_by_under_a_second() {
    for outdated_count in [0, 3, 8] {
        let omit_extension = |status: &mut NodeStatus| {
            if status.node.0 > 21 - outdated_count {
                status.close_time = Some(Timestamp(CLOSE_TIME.0 - 5_000));
            }
        };
        let measure = |seed| measure_confirmation(seed, 5, true, omit_extension);
        let longest = (0..400).map(measure).max();
        assert!(longest < Some(ms(1_000)), "{outdated_count}: {longest:?}");
    }
}

#[test]
fn page_of_a_crowd_opens_two_spare_connections_and_replaces_paused_nodes() {
    for seed in 0..10 {
        for paused_count in 0..=2 {
            let mut harness = open_crowded_round(seed);
            harness.operation.set_has_unsent_bids(true);
            harness.watch_until(CLOSE - ms(9_000), NodeSet::default(), |_, _| {});
            let ranking = harness.health.rank_nodes(harness.now);
            let paused: NodeSet = ranking[..paused_count].iter().copied().collect();
            harness.watch_with_paused_nodes(CLOSE - ms(900), NodeSet::default(), paused, |_, _| {});
            assert_eq!(harness.contacted.len(), 3 + paused_count, "{seed}");
            let preferred = harness.health.rank_nodes(harness.now);
            assert_eq!(preferred[..2], ranking[paused_count..][..2], "{seed}");
        }
    }
}

#[test]
fn page_of_a_small_round_opens_five_connections() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(ms(1_000), |_, _| {});
    harness.operation.set_has_unsent_bids(true);
    harness.watch_until(CLOSE - ms(2_900), NodeSet::default(), |_, _| {});
    assert_eq!(harness.contacted.len(), WARM_NODE_COUNT);
}

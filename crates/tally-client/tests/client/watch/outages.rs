//! A carrier that has yet to declare notices the end of an outage, and adds no load at the close.

use super::*;

const CLAIM_TIME: Duration = CLOSE.saturating_add(ms(600_000));

/// Starts a watch of a round of 40,000 carriers at `start`, and lets every request time out until `end`.
fn watch_outage(
    seed: u64,
    has_undeclared_bids: bool,
    start: Duration,
    end: Duration,
) -> Harness<Watch> {
    let mut harness = Harness::with_seed(seed, |committee| {
        Watch::new(committee, start, Timestamp(0) + start)
    });
    let roster = Roster::Omitted {
        count: 40_000,
        root: Digest([0; 32]),
    };
    let round = create_round_with_roster(&harness.committee, ROUND, roster);
    harness.now = start;
    harness.operation.add_round(start, &round);
    harness
        .operation
        .set_has_undeclared_bids(has_undeclared_bids);
    harness.run_until(end, time_out_request);
    harness
}

fn time_out_request(now: Duration, request: &Request) -> Reply {
    match now >= request.sent_at + request.timeout() {
        true => Reply::Complete(Response::Failed("timeout".into())),
        false => Reply::Nothing,
    }
}

#[test]
fn claim_period_is_noticed_soon_after_an_outage() {
    for (live_count, limit) in [(21, ms(8_000)), (14, ms(20_000))] {
        for seed in 0..20 {
            let end = CLAIM_TIME + ms(60_000 + 7_000 * seed);
            let mut harness = watch_outage(seed, true, CLAIM_TIME, end);
            let committee = harness.committee.clone();
            harness.run_until(end + limit, |now, request| {
                if request.node.0 > live_count || request.sent_at < end {
                    return time_out_request(now, request);
                }
                let mut status =
                    create_connected_status(&committee, request.node, |peer| peer.0 <= live_count);
                (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
                (status.phase, status.claim_deadline) =
                    (Phase::Claiming, Some(Timestamp(0) + end + limit));
                Reply::Complete(Response::Status(status.into()))
            });
            let phase = harness.operation.status().map(|status| status.phase);
            assert_eq!(
                phase,
                Some(Phase::Claiming),
                "{live_count} nodes, seed {seed}"
            );
        }
    }
}

#[test]
fn undeclared_bids_add_no_requests_to_an_overload_at_the_close() {
    let [expected, actual] = [false, true].map(|has_undeclared_bids| {
        watch_outage(
            1,
            has_undeclared_bids,
            CLOSE - ms(100_000),
            CLOSE + ms(119_000),
        )
        .request_count
    });
    assert_eq!(actual, expected);
}

/// Returns the watch of a carrier with undeclared bids, 1 s before the close.
fn start_claimant_watch(seed: u64, claim_period: Duration) -> Harness<Watch> {
    let mut harness =
        Harness::with_seed(seed, |committee| Watch::new(committee, ms(0), Timestamp(0)));
    let roster = Roster::Omitted {
        count: 100,
        root: Digest([0; 32]),
    };
    let claim_period_ms = claim_period.as_millis() as u64;
    let round = create_round_with_claim_period(&harness.committee, ROUND, roster, claim_period_ms);
    harness.operation.add_round(ms(0), &round);
    harness.operation.set_has_undeclared_bids(true);
    harness.watch_until(CLOSE - ms(1_000), NodeSet::default(), |_, _| {});
    harness
}

#[test]
fn short_claim_period_is_noticed_behind_seven_paused_nodes() {
    for seed in 0..5 {
        let mut harness = start_claimant_watch(seed, ms(4_000));
        let order = harness.health.rank_nodes(harness.now);
        let paused = order[..7].iter().copied().collect();
        // The result comes 3 s after the close.
        harness.watch_with_paused_nodes(CLOSE + ms(5_000), NodeSet::default(), paused, |_, _| {});
        let phase = harness.operation.status().map(|status| status.phase);
        assert_eq!(phase, Some(Phase::Claiming), "seed {seed}");
    }
}

#[test]
fn claim_period_after_a_long_hold_is_noticed_although_six_nodes_withhold_it() {
    let (claim_period, result_time) = (ms(600_000), CLOSE + ms(3_000_000));
    let mut harness = start_claimant_watch(1, claim_period);
    let keep_closing = |status: &mut NodeStatus| {
        if status.phase == Phase::Claiming {
            (status.phase, status.claim_deadline) = (Phase::Closing, None);
        }
    };
    harness.watch_until(result_time, NodeSet::default(), |_, status| {
        keep_closing(status);
    });
    let order = harness.health.rank_nodes(harness.now);
    harness.watch_until(
        result_time + claim_period / 2,
        NodeSet::default(),
        |_, status| {
            if order[..6].contains(&status.node) {
                keep_closing(status);
            }
        },
    );
    let phase = harness.operation.status().map(|status| status.phase);
    assert_eq!(phase, Some(Phase::Claiming));
}

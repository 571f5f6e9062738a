//! The close at real grace periods. Whole schedules are in the simulator's `outages` tests.

use std::time::Duration;

use tally_protocol::{ItemKind, NodeId, Timestamp};

use super::state::{Observation, State};
use super::timing::CloseTiming;
use super::uptime::Uptime;
use crate::harness::Harness;
use crate::{Deadline, Heartbeat, Limits, Message, StoredState};

/// The lowest, the default and the highest `grace_ms` of the default policy.
const GRACE_PERIODS_MS: [u64; 3] = [1_000, 2_000, 10_000];
const CLOSE_MS: u64 = 1_000_000;
const DEADLINE: Deadline = Deadline {
    kind: ItemKind::Bid,
    time: Timestamp(CLOSE_MS),
};

/// The monotonic time of the close.
const START: Duration = Duration::from_secs(100);

/// Runs the state machine in steps of 10 ms from the close. The node is connected, and knows of one
/// batch that is never ordered, unless `disturb` changes that. Returns the milliseconds to the seal.
fn find_seal_time(grace_ms: u64, disturb: impl Fn(u64, &mut Observation)) -> Option<u64> {
    let timing = CloseTiming::new(Duration::from_millis(grace_ms));
    let mut state = State::Open;
    (0..400_000).step_by(10).find(|elapsed_ms| {
        let time = Timestamp(CLOSE_MS + elapsed_ms);
        let mut observation = Observation {
            now: START + Duration::from_millis(*elapsed_ms),
            deadline: DEADLINE.time,
            time,
            quorum_time: Some(time),
            is_current: true,
            connected_since: Some(Duration::ZERO),
            may_have_unordered_batch: true,
            is_released: true,
            are_frozen_batches_ordered: true,
            ..Observation::default()
        };
        disturb(*elapsed_ms, &mut observation);
        while let next = state.get_next(&timing, &observation)
            && next != state
        {
            state = next;
        }
        state.is_sealed()
    })
}

#[test]
fn seal_follows_the_last_ordered_batch_but_never_precedes_the_expiry() {
    for grace_ms in GRACE_PERIODS_MS {
        for (ordered_ms, expected_ms) in [(0, grace_ms), (grace_ms + 300, grace_ms + 300)] {
            let seal_time = find_seal_time(grace_ms, |elapsed_ms, observation| {
                observation.may_have_unordered_batch = elapsed_ms < ordered_ms;
            });
            assert_eq!(seal_time, Some(expected_ms));
        }
    }
}

#[test]
fn node_that_has_just_connected_waits_for_acknowledgements() {
    for grace_ms in GRACE_PERIODS_MS {
        let seal_time = find_seal_time(grace_ms, |elapsed_ms, observation| {
            observation.may_have_unordered_batch = false;
            observation.connected_since =
                (elapsed_ms >= 700).then_some(START + Duration::from_millis(700));
        });
        assert_eq!(seal_time, Some(700 + grace_ms));
    }
}

#[test]
fn undelivered_batch_delays_the_seal_by_one_grace_period() {
    for grace_ms in GRACE_PERIODS_MS {
        assert_eq!(find_seal_time(grace_ms, |_, _| {}), Some(2 * grace_ms));
    }
}

#[test]
fn short_grace_period_still_leaves_time_to_fetch_a_lost_batch() {
    assert_eq!(find_seal_time(200, |_, _| {}), Some(1_200));
}

#[test]
fn arriving_batches_prolong_the_drain_up_to_thirty_grace_periods() {
    for grace_ms in GRACE_PERIODS_MS {
        let sync_until = |end_ms: u64| {
            find_seal_time(grace_ms, |elapsed_ms, observation| {
                observation.last_timely_sync =
                    START + Duration::from_millis(elapsed_ms.min(end_ms));
            })
        };
        assert_eq!(sync_until(3 * grace_ms), Some(4 * grace_ms));
        assert_eq!(sync_until(u64::MAX), Some(31 * grace_ms));
    }
}

#[test]
#[should_panic(expected = "known issue: the drain ends while one origin still delivers")]
fn known_issue_backlog_of_one_origin_outlasts_the_drain() {
    let seal_time = find_seal_time(2_000, |elapsed_ms, observation| {
        observation.is_awaiting_batch = elapsed_ms < 90_000;
        observation.last_timely_sync = START + Duration::from_millis(elapsed_ms.min(90_000));
    });
    assert!(
        seal_time >= Some(90_000),
        "known issue: the drain ends while one origin still delivers"
    );
}

#[test]
fn batch_that_a_live_peer_holds_is_awaited_for_up_to_ten_grace_periods() {
    for grace_ms in GRACE_PERIODS_MS {
        let wait_until = |end_ms: u64| {
            find_seal_time(grace_ms, |elapsed_ms, observation| {
                observation.is_awaiting_batch = elapsed_ms < end_ms;
            })
        };
        assert_eq!(wait_until(5 * grace_ms), Some(5 * grace_ms));
        assert_eq!(wait_until(u64::MAX), Some(11 * grace_ms));
    }
}

#[test]
fn backlog_of_a_weak_quorum_of_origins_prolongs_the_drain_without_a_limit() {
    for grace_ms in GRACE_PERIODS_MS {
        let seal_time = find_seal_time(grace_ms, |elapsed_ms, observation| {
            observation.is_awaiting_batch = true;
            observation.last_quorum_delivery =
                Some(START + Duration::from_millis(elapsed_ms.min(90_000)));
        });
        assert_eq!(seal_time, Some(90_000 + 10 * grace_ms));
    }
}

#[test]
fn restarted_node_drains_for_a_whole_grace_period_after_catching_up() {
    for grace_ms in GRACE_PERIODS_MS {
        let seal_time = find_seal_time(grace_ms, |elapsed_ms, observation| {
            observation.may_have_unordered_batch = false;
            observation.is_current = elapsed_ms >= 30_000;
            observation.connected_since =
                (observation.is_current).then_some(START + Duration::from_secs(30));
        });
        assert_eq!(seal_time, Some(30_000 + grace_ms));
    }
}

#[test]
fn seal_waits_for_a_quorum_of_clocks_the_hold_and_the_frozen_batches() {
    let obstacles: [fn(&mut Observation); 4] = [
        |observation| observation.quorum_time = None,
        |observation| observation.quorum_time = Some(Timestamp(CLOSE_MS + 1_999)),
        |observation| observation.is_released = false,
        |observation| observation.are_frozen_batches_ordered = false,
    ];
    for obstruct in obstacles {
        let seal_time = find_seal_time(2_000, |elapsed_ms, observation| {
            if elapsed_ms < 50_000 {
                obstruct(observation);
            }
        });
        assert_eq!(seal_time, Some(50_000));
    }
}

/// The hold may have ended already when the node learns of it.
#[test]
fn seal_from_before_the_decision_on_a_hold_is_repeated_once() {
    let timing = CloseTiming::new(Duration::ZERO);
    let observation = Observation {
        quorum_time: Some(Timestamp(0)),
        is_current: true,
        was_held: true,
        is_released: true,
        are_frozen_batches_ordered: true,
        ..Observation::default()
    };
    let [early, repeated] = [false, true].map(|is_after_hold| State::Sealed { is_after_hold });
    let states = std::iter::successors(Some(early), |state| {
        Some(state.get_next(&timing, &observation))
    });
    assert_eq!(
        Vec::from_iter(states.take(5)),
        [early, State::Drained, State::Frozen, repeated, repeated]
    );
}

#[test]
fn drain_that_a_fast_clock_completed_is_repeated_at_the_true_close() {
    for grace_ms in GRACE_PERIODS_MS {
        let seal_time = find_seal_time(grace_ms, |elapsed_ms, observation| {
            observation.deadline.0 += 100_000;
            if elapsed_ms < 50_000 {
                observation.time.0 += 3_600_000;
            }
        });
        assert_eq!(seal_time, Some(100_000 + 2 * grace_ms));
    }
}

/// Returns the report of a node that is down in `intervals`, in milliseconds from the close. Its
/// peers confirm that they hear it 300 ms after each.
fn report_outage(intervals: &[(i64, i64)]) -> Option<bool> {
    let mut uptime = Uptime::new(DEADLINE, Timestamp(0));
    for offset_ms in (-300_000..60_000).step_by(50) {
        if !intervals
            .iter()
            .any(|(start, end)| (*start..*end + 300).contains(&offset_ms))
        {
            let time = Timestamp(CLOSE_MS.saturating_add_signed(offset_ms));
            uptime.mark_available(time, None, Duration::from_millis(450));
        }
    }
    uptime.get_report().had_outage
}

#[test]
fn outage_is_downtime_at_the_close_or_for_ten_seconds_of_the_last_two_minutes() {
    assert_eq!(report_outage(&[]), Some(false));
    assert_eq!(report_outage(&[(-32_000, -23_000)]), Some(false));
    assert_eq!(report_outage(&[(-250_000, -115_000)]), Some(false));
    assert_eq!(report_outage(&[(200, 50_000)]), Some(false));
    assert_eq!(report_outage(&[(-200, 2_000)]), Some(true));
    assert_eq!(
        report_outage(&[(-90_000, -84_000), (-20_000, -15_000)]),
        Some(true)
    );
    assert_eq!(report_outage(&[(-200, 60_000)]), None);
}

#[test]
fn two_seconds_of_downtime_in_the_last_ten_are_an_outage() {
    assert_eq!(report_outage(&[(-9_000, -700)]), Some(true));
    assert_eq!(report_outage(&[(-9_000, -6_800)]), Some(true));
    let stalls = [-5_000, -3_800, -2_600, -1_400].map(|start| (start, start + 700));
    assert_eq!(report_outage(&stalls), Some(true));
    assert_eq!(report_outage(&stalls[..3]), Some(false));
}

#[test]
fn one_slow_second_is_no_outage() {
    for start in (-12_000..1_000).step_by(100) {
        assert_eq!(report_outage(&[(start, start + 1_000)]), Some(false));
    }
}

#[test]
fn clock_step_is_not_downtime() {
    let mut uptime = Uptime::new(DEADLINE, Timestamp(0));
    uptime.mark_available(
        DEADLINE.time,
        Some(Duration::from_millis(150)),
        Duration::from_secs(1),
    );
    assert_eq!(uptime.get_report().had_outage, Some(false));
}

/// Sets the ledger's deadline, which takes a whole key generation through the public interface.
/// There is no manifest, so the grace period is zero.
fn open_bidding(node: &mut Harness) {
    node.replica.open_set(DEADLINE);
    node.poll();
}

fn create_open_node() -> Harness {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    open_bidding(&mut node);
    node
}

fn pause_until_expiry(node: &mut Harness) {
    (node.now.wall, node.now.monotonic) = (DEADLINE.time, Duration::from_millis(CLOSE_MS));
}

#[test]
fn acknowledgement_that_is_read_after_a_pause_is_not_timely() {
    let mut node = create_open_node();
    let batch = node.create_bid_batch();
    pause_until_expiry(&mut node);
    node.acknowledge(2..=7, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    assert!(!node.has_stored(batch.id()));
}

#[test]
fn batch_stays_timely_when_its_acknowledgement_is_displaced_after_the_expiry() {
    let mut node = create_open_node();
    let batch = node.create_bid_batch();
    node.acknowledge(2..=2, batch.id());
    pause_until_expiry(&mut node);
    node.acknowledge_unknown_batches(2);
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));
}

#[test]
fn batch_that_is_announced_before_the_node_knows_the_deadline_is_timely() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let batch = node.create_bid_batch();
    node.acknowledge(2..=2, batch.id());
    pause_until_expiry(&mut node);
    open_bidding(&mut node);
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));
}

#[test]
fn announcement_stays_timely_across_a_restart_after_the_expiry() {
    for (announced_ms, is_timely) in [(0, true), (CLOSE_MS + 1_000, false)] {
        let mut node = create_open_node();
        let batch = node.create_bid_batch();
        (node.now.wall, node.now.monotonic) =
            (Timestamp(announced_ms), Duration::from_millis(announced_ms));
        node.acknowledge(2..=2, batch.id());
        node.advance_time(200);
        let mut node = node.restart();
        node.now.wall = DEADLINE.time + Duration::from_secs(5);
        open_bidding(&mut node);
        node.receive(2, Message::Batch(batch.clone()));
        assert_eq!(node.has_stored(batch.id()), is_timely);
    }
}

/// From seed 37036225. The batch has arrived, and its weak certificate needs this node.
#[test]
fn drain_waits_for_a_batch_that_this_node_has_yet_to_acknowledge() {
    let mut node = create_open_node();
    let batch = node.create_bid_batch();
    node.acknowledge(2..=7, batch.id());
    let replica = &mut node.replica;
    let view = replica.shard.get_view(&replica.context);
    let (context, mempool) = (&mut replica.context, &mut replica.log.mempool);
    mempool.handle_batch(context, &view, &replica.log.peers, NodeId(2), batch);
    let peers = (2..=7).map(NodeId).collect();
    assert!(mempool.is_awaiting_batch(context, &view, peers, peers, Default::default()));
}

/// Returns a node that has caught up, `lead_ms` before the close.
fn start_ready_node(lead_ms: u64) -> Harness {
    let (mut node, _) = Harness::start_voting();
    node.now.wall = Timestamp(CLOSE_MS - lead_ms);
    open_bidding(&mut node);
    node
}

fn advance_clocks(node: &mut Harness, milliseconds: u64) {
    node.now.wall.0 += milliseconds;
    node.now.monotonic += Duration::from_millis(milliseconds);
}

fn receive_heartbeat(node: &mut Harness, peer: u8, is_fresh: bool, is_receiver_live: bool) {
    let heartbeat = Heartbeat {
        echo: is_fresh.then(|| node.replica.context.clock.get_monotonic_time(node.now)),
        time: node.now.wall,
        corrected_time: node.now.wall,
        is_receiver_live,
        ..Heartbeat::default()
    };
    node.receive(peer, Message::Heartbeat(heartbeat));
}

fn get_uptime(node: &Harness) -> Uptime {
    let set = node.replica.shard.close().set.as_ref();
    set.expect("bidding is open").meter.uptime
}

#[test]
fn interval_before_the_first_poll_with_a_quorum_is_not_quorum_uptime() {
    let mut node = start_ready_node(0);
    (2..=13).for_each(|peer| receive_heartbeat(&mut node, peer, true, true));
    advance_clocks(&mut node, 100);
    receive_heartbeat(&mut node, 14, true, true);
    advance_clocks(&mut node, 30);
    node.poll();
    assert_eq!(get_uptime(&node).quorum_uptime(), Duration::from_millis(30));
}

/// Returns the uptime 1 s after the close. `peer_count` peers are fresh and as many are reachable, but the
/// second set starts `offset` nodes later.
fn measure_uptime(peer_count: u8, offset: u8) -> Uptime {
    let mut node = start_ready_node(4_000);
    for _ in 0..50 {
        advance_clocks(&mut node, 100);
        for index in 0..peer_count + offset {
            receive_heartbeat(&mut node, 2 + index, index < peer_count, index >= offset);
        }
    }
    get_uptime(&node)
}

#[test]
fn quorum_needs_peers_that_are_both_fresh_and_reachable() {
    assert_eq!(
        measure_uptime(13, 0).quorum_uptime(),
        Duration::from_secs(1)
    );
    assert_eq!(measure_uptime(13, 1).quorum_uptime(), Duration::ZERO);
}

/// A node reports whether it had an outage only once it can take bids.
#[test]
fn taking_bids_needs_peers_that_are_both_fresh_and_reachable() {
    assert!(measure_uptime(7, 0).get_report().had_outage.is_some());
    assert_eq!(measure_uptime(7, 1).get_report().had_outage, None);
}

/// Six of the eight clocks are correct, which is too few to confirm this node's.
#[test]
fn node_that_declines_bids_for_an_unconfirmed_clock_has_an_outage() {
    for (fast_count, expected) in [(1, false), (2, true)] {
        let mut node = start_ready_node(4_000);
        let uptime = Uptime::new(DEADLINE, node.now.wall);
        node.replica
            .shard
            .close_mut()
            .set
            .as_mut()
            .unwrap()
            .meter
            .uptime = uptime;
        for _ in 0..50 {
            advance_clocks(&mut node, 100);
            for index in 0..7 {
                let lead = Duration::from_secs(if index < fast_count { 3_600 } else { 0 });
                let heartbeat = Heartbeat {
                    echo: Some(node.replica.context.clock.get_monotonic_time(node.now)),
                    time: node.now.wall + lead,
                    is_receiver_live: true,
                    ..Heartbeat::default()
                };
                node.receive(2 + index, Message::Heartbeat(heartbeat));
            }
        }
        assert_eq!(get_uptime(&node).get_report().had_outage, Some(expected));
    }
}

#[test]
fn claim_deadline_that_has_passed_stays_after_a_restart() {
    let period = Duration::from_secs(20);
    let mut uptime = Uptime::new(
        Deadline {
            kind: ItemKind::Claim,
            ..DEADLINE
        },
        Timestamp(0),
    );
    uptime.add_quorum_uptime(period - Duration::from_millis(100), Duration::ZERO);
    let get_deadline = |node: &mut Harness, uptime| {
        node.replica.open_set(Deadline {
            kind: ItemKind::Claim,
            ..DEADLINE
        });
        node.poll();
        node.replica.shard.close_mut().set.as_mut().unwrap().meter =
            super::UptimeMeter::new(uptime, period);
        (2..=14).for_each(|peer| receive_heartbeat(node, peer, true, true));
        advance_clocks(node, 200);
        node.poll();
        node.replica
            .shard
            .close()
            .set
            .as_ref()
            .unwrap()
            .schedule
            .admission_end
    };
    let mut node = start_ready_node(0);
    advance_clocks(&mut node, 5_000);
    assert_eq!(get_deadline(&mut node, uptime), Timestamp(CLOSE_MS + 5_100));
    let mut restarted = start_ready_node(0);
    advance_clocks(&mut restarted, 30_000);
    assert_eq!(
        get_deadline(&mut restarted, get_uptime(&node)),
        Timestamp(CLOSE_MS + 5_100)
    );
}

#[test]
fn steadily_slow_disk_is_not_reported_as_stalled() {
    let mut node = create_open_node();
    node.is_disk_running = false;
    for (size, sync_ms, expected) in [(1, 4_000, true), (2, 4_000, false), (3, 9_000, true)] {
        node.receive(2, Message::Batch(node.create_batch(2, size)));
        node.advance_time(sync_ms);
        assert_eq!(node.replica.context.has_stalled_directory(), expected);
        node.report_synced();
    }
}

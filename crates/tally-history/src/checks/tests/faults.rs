//! Which outcomes a fault excuses, and which it does not. A weak quorum is 2 of the 4 nodes.

use std::sync::Arc;

use tally_protocol::NodeId;

use super::{Change, Fixture, LATE};
use crate::{LinkEffect, NodeState, ProcessState};

const HOUR_MS: i64 = 3_600_000;

fn create_clock(clock_offset_ms: i64) -> NodeState {
    NodeState {
        clock_offset_ms,
        ..NodeState::default()
    }
}

fn create_cut_off_from(numbers: impl IntoIterator<Item = u8>) -> NodeState {
    NodeState {
        unreachable_peers: numbers.into_iter().map(NodeId).collect(),
        ..NodeState::default()
    }
}

/// Returns the states of a node without faults, a killed one, and one that has lost data.
fn create_states() -> [NodeState; 3] {
    let up = NodeState::default();
    [
        up,
        NodeState {
            process: ProcessState::Killed,
            ..up
        },
        NodeState {
            data_loss_count: 1,
            ..up
        },
    ]
}

impl Fixture {
    /// Kills all nodes for a while.
    pub(super) fn add_outage(&mut self, start_ms: i64, end_ms: i64) {
        self.add_changes(&[(start_ms, &[create_states()[1]; 4]), (end_ms, &[])]);
    }

    /// Nodes beyond those in a change have no fault.
    fn add_changes(&mut self, changes: &[(i64, &[NodeState])]) {
        for (time_ms, states) in changes {
            self.history.timeline.add_change(*time_ms, states.to_vec());
        }
    }
}

/// Each case is the faults, and whether `name` must fail after `apply_change`.
type Case<'a> = (&'a [(i64, &'a [NodeState])], bool);

#[track_caller]
fn assert_cases(name: &str, apply_change: Change, cases: &[Case]) {
    for (index, (changes, is_violated)) in cases.iter().enumerate() {
        let mut fixture = Fixture::new();
        apply_change(&mut fixture);
        fixture.add_changes(changes);
        assert_eq!(
            fixture.get_failed_names().contains(&name),
            *is_violated,
            "case {index}"
        );
    }
}

#[test]
fn faults_excuse_what_the_promises_allow() {
    let changes: [Change; 5] = [
        |run| {
            run.add_changes(&[(-60_000, &create_states()[2..])]);
            run.empty_disk(1);
            run.history.result_holders.remove(NodeId(1));
        },
        |run| {
            run.add_changes(&[(-60_000, &[create_cut_off_from(2..=4)])]);
            run.set_send_time(LATE, -3_000);
        },
        |run| {
            run.add_changes(&[(-60_000, &[create_clock(-1_000); 2])]);
            run.set_send_time(1, 900);
        },
        |run| run.add_changes(&[(-1_000, &[create_clock(HOUR_MS)])]),
        |run| {
            let state = NodeState {
                has_lost_keys: true,
                ..NodeState::default()
            };
            run.add_changes(&[(-60_000, &[state; 2])]);
            (run.history.result, run.archive) = (None, None);
        },
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        apply_change(&mut fixture);
        assert_eq!(fixture.get_failed_names(), [""; 0], "change {index}");
    }
}

#[test]
fn only_a_weak_quorum_of_fast_clocks_at_once_shortens_the_grace_period() {
    let [up, fast] = [0, HOUR_MS].map(create_clock);
    let name = "set_closes_after_the_grace_period";
    assert_cases(
        name,
        |run| run.history.closed_set_ms = Some(1_000),
        &[
            (&[(-9_000, &[fast])], true),
            (
                &[(-9_000, &[fast]), (-7_000, &[up, fast]), (-5_000, &[])],
                true,
            ),
            (&[(-9_000, &[fast, create_clock(900)])], true),
            (&[(-9_000, &[fast, create_clock(1_000)])], false),
            (&[(1_500, &[fast; 4])], true),
        ],
    );
    assert_cases(
        name,
        |run| run.history.closed_set_ms = Some(-100),
        &[(&[(-9_000, &[fast; 4])], true)],
    );
}

#[test]
fn slow_clock_admits_a_late_bid_only_without_a_quorum() {
    let slow = create_clock(-HOUR_MS);
    let isolated = NodeState {
        clock_offset_ms: -HOUR_MS,
        ..create_cut_off_from(2..=4)
    };
    let name = "late_bid_is_not_counted";
    assert_cases(
        name,
        |run| run.set_send_time(1, 900),
        &[
            (&[(-60_000, &[slow])], true),
            (&[(-60_000, &[isolated]), (1_000, &[slow])], false),
        ],
    );
    assert_cases(
        name,
        |run| run.set_send_time(1, 2_100),
        &[(&[(-60_000, &[isolated])], true)],
    );
}

/// Node 1 gets the bid at -3,000 ms, the set is closed at 20,500 ms, and the bid is `late`.
fn lose_timely_bid(run: &mut Fixture) {
    run.set_send_time(LATE, -3_000);
    run.history.sends[LATE].0.ended_at_ms = 20_500;
    run.history.result.as_mut().unwrap().0 = 30_000;
}

#[test]
fn precondition_of_p7_needs_a_group_around_the_close_and_no_quorum() {
    let [up, down, wiped] = create_states();
    assert_cases(
        "admitted_bid_is_counted",
        lose_timely_bid,
        &[
            (&[(6_001, &[down; 4]), (9_000, &[])], true),
            (&[(6_000, &[down; 4]), (9_000, &[])], false),
            (&[(6_001, &[down; 4]), (9_000, &[wiped])], false),
            (
                &[(6_001, &[down; 4]), (9_000, &[up, up, wiped, wiped])],
                true,
            ),
            (&[(-30_000, &[wiped])], true),
            // Two nodes restart, and have no quorum until after the close.
            (
                &[
                    (-32_000, &[down; 4]),
                    (-31_000, &[up, up, down, down]),
                    (8_000, &[]),
                ],
                true,
            ),
            (&[(-32_000, &[up, down, down, down]), (8_000, &[])], false),
            (
                &[
                    (-32_000, &[up, create_clock(1_800), down, down]),
                    (8_000, &[]),
                ],
                false,
            ),
        ],
    );
}

#[test]
fn limited_link_narrows_p7_only_for_the_bid_and_the_node_that_it_delays() {
    for (index, nodes, transfer_end_ms, queue_delay_ms, is_violated) in [
        (LATE, 1..=4, 4_000, 1_000, true),
        (LATE, 1..=4, 5_000, 0, false),
        (LATE, 1..=4, 0, 2_000, false),
        (0, 1..=4, 5_000, 2_000, true),
        (LATE, 3..=4, 5_000, 0, true),
        (LATE, 3..=4, 0, 2_000, true),
        (LATE, 2..=4, 0, 2_000, false),
    ] {
        let mut run = Fixture::new();
        lose_timely_bid(&mut run);
        run.add_outage(6_500, 9_000);
        let (id, effect) = (
            run.history.sends[index].0.id,
            LinkEffect {
                transfer_end_ms,
                queue_delay_ms,
            },
        );
        let effects = nodes.map(|number| (NodeId(number), effect));
        run.history.link_effects.insert(id, effects.collect());
        let names = run.get_failed_names();
        assert_eq!(
            names.contains(&"admitted_bid_is_counted"),
            is_violated,
            "{effect:?}"
        );
    }
}

#[test]
fn restart_of_the_entry_node_does_not_make_a_synced_bid_late() {
    let [_, down, wiped] = create_states();
    assert_cases(
        "timely_bid_is_not_refused_as_late",
        lose_timely_bid,
        &[
            (&[(-1_000, &[down; 4]), (9_000, &[])], true),
            (&[(-2_000, &[down; 4]), (9_000, &[])], false),
            (&[(-1_000, &[down; 4]), (9_000, &[wiped])], false),
            (&[(-1_000, &[down])], false),
        ],
    );
}

#[test]
fn corrected_clock_excuses_no_timely_bid() {
    let fast = create_clock(1_500);
    let isolated = NodeState {
        clock_offset_ms: 1_500,
        ..create_cut_off_from(3..=4)
    };
    assert_cases(
        "admitted_bid_is_counted",
        |run| {
            lose_timely_bid(run);
            run.set_send_time(LATE, -1_200);
        },
        &[
            (&[(-60_000, &[fast]), (-30_000, &[isolated])], false),
            (
                &[(-60_000, &[fast]), (-30_000, &[create_cut_off_from(3..=4)])],
                true,
            ),
        ],
    );
}

#[test]
fn verdict_is_due_within_its_timeout_unless_there_is_no_quorum() {
    let [_, down, _] = create_states();
    assert_cases(
        "bid_is_not_dropped_silently",
        |run| run.history.sends[LATE].0.ended_at_ms = 100_000,
        &[
            (&[], true),
            (&[(9_000, &[down])], true),
            (&[(9_000, &[down; 2]), (90_000, &[])], false),
            (&[(9_000, &[down; 2]), (87_000, &[])], true),
        ],
    );
}

/// The set closes at 5,000 ms.
#[test]
fn hold_is_required_if_no_weak_quorum_could_take_bids() {
    let [up, down, _] = create_states();
    let set_hold: Change = |run| {
        Arc::make_mut(&mut run.history.manifest).outage_hold_ms = 10_000;
        run.set_send_time(0, -200_000);
    };
    assert_cases(
        "outage_holds_the_result",
        set_hold,
        &[
            (&[(-4_000, &[down; 3]), (2_000, &[])], true),
            (&[(-4_000, &[down, down, up, up]), (2_000, &[])], false),
            (&[(-60_000, &[down; 4]), (-45_000, &[])], true),
            (&[(-60_000, &[down; 4]), (-55_000, &[])], false),
            (&[(-150_000, &[down; 4]), (-115_000, &[])], false),
        ],
    );
}

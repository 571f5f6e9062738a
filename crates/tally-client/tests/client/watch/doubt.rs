//! A [`Watch`] whose first nodes are cut off, recovering, replaced or lying.

use tally_protocol::api::ProposalStatus;

use super::*;

impl Harness<Watch> {
    /// Returns the `node_count` nodes that the client asks first.
    fn list_first_nodes(&self, node_count: usize) -> NodeSet {
        let nodes = self.health.rank_nodes(self.now).into_iter();
        nodes.take(node_count).collect()
    }

    fn get_availability(&self) -> Availability {
        self.operation.get_outlook(self.now).availability
    }

    fn get_round(&self) -> Option<RoundId> {
        self.operation.status().map(|status| status.round)
    }
}

/// Splits the committee into `minority` and the rest, and returns whether `status` is of the rest.
fn split_committee(status: &mut NodeStatus, minority: NodeSet) -> bool {
    let is_in_minority = minority.contains(status.node);
    (status.peers).retain(|peer| minority.contains(peer.node) == is_in_minority);
    !is_in_minority
}

fn open_next_round(status: &mut NodeStatus, minority: NodeSet) {
    if split_committee(status, minority) {
        status.round = ROUND.next();
    }
}

#[test]
fn first_status_is_not_taken_from_nodes_that_are_cut_off() {
    for (node_count, is_confirmed) in [(1, false), (7, false), (7, true)] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let minority = harness.list_first_nodes(node_count);
        if is_confirmed {
            harness.operation.confirm_status(harness.now);
        }
        while harness.get_round().is_none() && harness.now < ms(1_000) {
            harness.watch_until(harness.now + STEP, NodeSet::default(), |_, status| {
                open_next_round(status, minority)
            });
        }
        assert_eq!(
            harness.get_round(),
            Some(ROUND.next()),
            "{node_count} nodes"
        );
        assert!(!minority.contains(harness.health.rank_nodes(harness.now)[0]));
    }
}

#[test]
fn status_of_a_minority_is_marked_if_no_other_node_answers() {
    for (node_count, is_from_minority) in [(7, true), (8, false)] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let live = harness.list_first_nodes(node_count);
        harness.operation.confirm_status(harness.now);
        let down = harness.committee.nodes().difference(live);
        harness.watch_until(ms(2_000), down, |_, status| open_next_round(status, live));
        assert_eq!(harness.get_round(), Some(ROUND));
        assert_eq!(harness.operation.is_from_minority(), is_from_minority);
    }
}

#[test]
fn last_live_node_gives_a_first_status_before_the_others_time_out() {
    for is_paused in [false, true] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let (committee, live_node) = (harness.committee.clone(), harness.first_node);
        harness.run_until(ms(2_000), |now, request| {
            let mut status = create_connected_status(&committee, live_node, |_| false);
            (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
            match request.node == live_node {
                true => Reply::Complete(Response::Status(status.into())),
                false if is_paused => Reply::Nothing,
                false => Reply::Complete(Response::Failed("refused".into())),
            }
        });
        assert_eq!(harness.get_round(), Some(ROUND));
        assert!(harness.operation.is_from_minority() && !harness.operation.is_confirming());
    }
}

#[test]
fn open_page_leaves_a_node_that_is_cut_off() {
    for node_count in [1, 7] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let minority = harness.list_first_nodes(node_count);
        harness.open_round(ms(1_000), |_, _| {});
        harness.watch_until(ms(30_000), NodeSet::default(), |_, status| {
            open_next_round(status, minority)
        });
        assert_eq!(harness.get_round(), Some(ROUND.next()));
        assert_eq!(harness.get_availability(), Availability::Available);
        assert_eq!(harness.contacted.len(), 2);
    }
}

#[test]
fn claim_period_is_not_paused_or_postponed_by_a_minority() {
    let deadline = CLOSE_TIME + ms(600_000);
    for node_count in [1, 7] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let minority = harness.list_first_nodes(node_count);
        let split_at = CLOSE + ms(5_000);
        let modify = |now: Duration, status: &mut NodeStatus| {
            let is_cut_off = now > split_at && !split_committee(status, minority);
            let pause = Duration::from_secs(now.saturating_sub(split_at).as_secs());
            status.claim_deadline =
                (status.claim_deadline).and(Some(deadline + pause * is_cut_off.into()));
        };
        harness.open_round(split_at, modify);
        while harness.now < split_at + ms(30_000) {
            harness.watch_until(harness.now + ms(500), NodeSet::default(), modify);
            assert_ne!(harness.get_availability(), Availability::Delayed);
        }
        assert_eq!(harness.get_availability(), Availability::Available);
        assert_eq!(
            harness.operation.status().unwrap().claim_deadline,
            Some(deadline)
        );
    }
}

#[test]
fn outage_is_checked_slowly_until_a_quorum_returns_without_the_polled_node() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let minority = harness.list_first_nodes(1);
    harness.open_round(ms(1_000), |_, _| {});
    harness.watch_until(ms(40_000), NodeSet::default(), |_, status| {
        isolate_node(status)
    });
    harness.request_count = 0;
    harness.watch_until(ms(100_000), NodeSet::default(), |_, status| {
        isolate_node(status)
    });
    assert_eq!(harness.get_availability(), Availability::Delayed);
    assert!(harness.request_count <= 9, "{}", harness.request_count);
    harness.watch_until(ms(117_000), NodeSet::default(), |_, status| {
        open_next_round(status, minority)
    });
    assert_eq!(harness.get_round(), Some(ROUND.next()));
}

#[test]
fn page_leaves_a_node_that_keeps_recovering() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let wiped = harness.first_node;
    harness.open_round(ms(1_000), |_, _| {});
    harness.watch_until(ms(30_000), NodeSet::default(), |_, status| {
        match status.node == wiped {
            true => (status.is_recovering, status.is_admitting) = (true, false),
            false => status.phase = Phase::Cancelled,
        }
    });
    assert_eq!(harness.operation.status().unwrap().phase, Phase::Cancelled);
}

#[test]
fn terms_that_precede_the_first_status_refute_it() {
    let lies: [fn(&mut NodeStatus); 2] = [
        |status| status.close_time = Some(CLOSE_TIME + ms(1)),
        |status| status.round = ROUND.next(),
    ];
    for lie in lies {
        let mut harness = Harness::start_watch(Timestamp(0));
        let (liar, round) = (harness.first_node, create_round(&harness.committee, ROUND));
        harness.operation.add_round(harness.now, &round);
        harness.watch_until(ms(1_000), NodeSet::default(), |_, status| {
            if status.node == liar {
                lie(status);
            }
        });
        let status = harness.operation.status().unwrap();
        assert_eq!((status.round, status.close_time), (ROUND, Some(CLOSE_TIME)));
    }
}

#[test]
fn page_at_a_replaced_node_finds_one_that_runs_the_successor() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let late_nodes = harness.list_first_nodes(14);
    harness.open_round(ms(1_000), |_, _| {});
    assert!(!harness.operation.may_be_replaced());
    harness.watch_until(ms(30_000), NodeSet::default(), |_, status| {
        (status.round, status.phase) = (ROUND.next(), Phase::AwaitingManifest);
        status.proposals = vec![ProposalStatus {
            digest: Digest([1; 32]),
            summary: String::new(),
            close_time: None,
            approvals: Vec::new(),
            objections: Vec::new(),
            is_adopted: true,
            is_expired: false,
        }];
        if split_committee(status, late_nodes) {
            status.committee = Digest([1; 32]);
        }
    });
    assert!(harness.operation.may_be_replaced());
    assert!(!harness.contacted.difference(late_nodes).is_empty());
}

#[test]
fn failures_of_an_earlier_outage_do_not_make_one_failure_an_outage() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(ms(1_000), |_, _| {});
    harness.watch_until(ms(64_000), harness.committee.nodes(), |_, _| {});
    harness.watch_until(ms(70_000), NodeSet::default(), |_, _| {});
    let down = harness.list_first_nodes(1);
    while harness.now < ms(75_000) {
        harness.watch_until(harness.now + STEP, down, |_, _| {});
        assert_ne!(harness.get_availability(), Availability::Unreachable);
    }
}

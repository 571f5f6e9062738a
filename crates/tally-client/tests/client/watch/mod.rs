//! [`Watch`] and [`Download`] against scripted nodes, on a simulated clock that equals Unix time.

mod doubt;
mod outages;
mod slow_nodes;

use std::collections::BTreeMap;
use std::time::Duration;

use tally_client::*;
use tally_protocol::api::{EndedRound, HoldStatus, NodeStatus, Phase, encode_base64};
use tally_protocol::{
    Committee, Digest, NodeId, NodeSet, Roster, RoundId, Signed, StatusCertificate, Timestamp,
};

use crate::fixture::*;
use crate::model::ms;

const STEP: Duration = ms(50);
const CLOSE: Duration = ms(CLOSE_TIME.0);

/// What a node has sent so far in reply to a request.
#[expect(clippy::large_enum_variant, reason = "a test has few replies")]
enum Reply {
    Nothing,
    Bytes(usize),
    Complete(Response),
}

struct Harness<T> {
    operation: T,
    committee: Committee,
    health: NodeHealth,
    /// The node that the client prefers at the start.
    first_node: NodeId,
    now: Duration,
    pending: BTreeMap<RequestId, Request>,
    request_count: usize,
    contacted: NodeSet,
}

impl<T: Operation> Harness<T> {
    fn new(create_operation: impl FnOnce(&Committee) -> T) -> Self {
        Self::with_seed(1, create_operation)
    }

    fn with_seed(seed: u64, create_operation: impl FnOnce(&Committee) -> T) -> Self {
        let committee = create_offline_committee();
        let health = NodeHealth::new(&committee, seed);
        Self {
            operation: create_operation(&committee),
            first_node: health.rank_nodes(ms(0))[0],
            committee,
            health,
            now: ms(0),
            pending: BTreeMap::new(),
            request_count: 0,
            contacted: NodeSet::default(),
        }
    }

    /// Runs until `end`, or until the operation finishes.
    fn run_until(&mut self, end: Duration, get_reply: impl Fn(Duration, &Request) -> Reply) {
        let (operation, health) = (&mut self.operation, &self.health);
        while self.now < end && operation.next_wakeup().is_some() {
            for command in operation.poll_commands(self.now, health) {
                match command {
                    Command::Cancel(id) => drop(self.pending.remove(&id)),
                    Command::Send(id, request) => {
                        self.request_count += 1;
                        self.contacted.insert(request.node);
                        self.pending.insert(id, request);
                    }
                }
            }
            assert!(
                operation.next_wakeup().is_none_or(|time| time > self.now),
                "the driver would spin"
            );
            self.now += STEP;
            self.pending
                .retain(|id, request| match get_reply(self.now, request) {
                    Reply::Nothing => true,
                    Reply::Bytes(size) => {
                        health.handle_progress(self.now, request, size);
                        operation.handle_progress(self.now, health, *id, size);
                        true
                    }
                    Reply::Complete(response) => {
                        health.handle_response(self.now, request, &response);
                        operation.handle_response(self.now, health, *id, response);
                        false
                    }
                });
        }
    }
}

impl Harness<Watch> {
    fn start_watch(wall_time: Timestamp) -> Self {
        Self::new(|committee| Watch::new(committee, ms(0), wall_time))
    }

    /// Watches a round whose result comes 3 s after the close, with each status changed by `modify`.
    fn watch_until(
        &mut self,
        end: Duration,
        down: NodeSet,
        modify: impl Fn(Duration, &mut NodeStatus),
    ) {
        self.watch_with_paused_nodes(end, down, NodeSet::default(), modify);
    }

    /// Does what [`Self::watch_until`] does, but requests to the `paused` nodes time out.
    fn watch_with_paused_nodes(
        &mut self,
        end: Duration,
        down: NodeSet,
        paused: NodeSet,
        modify: impl Fn(Duration, &mut NodeStatus),
    ) {
        let committee = self.committee.clone();
        let get_status = |now, node| {
            let mut status = create_connected_status(&committee, node, |_| true);
            (status.time, status.close_time) = (Timestamp(0) + now, Some(CLOSE_TIME));
            if now >= CLOSE + ms(3_000) {
                (status.phase, status.claim_deadline) =
                    (Phase::Claiming, Some(CLOSE_TIME + ms(3_000)));
            } else if now >= CLOSE {
                status.phase = Phase::Closing;
            }
            modify(now, &mut status);
            status
        };
        let certificates = std::cell::RefCell::new(BTreeMap::new());
        self.run_until(end, |now, request| {
            let mut status = get_status(now, request.node);
            // A node signs in the name of its peers whatever it reports, but has only their true signatures.
            let claimed = RoundStatus::from(&status);
            let peers = committee.nodes().difference(request.node.into());
            let certify = || {
                let sign = |node| {
                    let actual = RoundStatus::from(&get_status(now, node));
                    Signed {
                        statement: claimed,
                        ..Signed::new(&committee, node, &get_node_key(node), actual)
                    }
                };
                let mut peers = Vec::from_iter(peers.iter());
                peers.sort_by_key(|peer| RoundStatus::from(&get_status(now, *peer)) != claimed);
                let signers = [request.node].into_iter().chain(peers).take(7);
                encode_base64(&StatusCertificate(signers.map(sign).collect()))
            };
            let key = (request.node, claimed.get_certified_tag());
            status.certificate = Some(
                certificates
                    .borrow_mut()
                    .entry(key)
                    .or_insert_with(certify)
                    .clone(),
            );
            match &request.call {
                _ if paused.contains(request.node) && now < request.sent_at + request.timeout() => {
                    Reply::Nothing
                }
                _ if down.union(paused).contains(request.node) => {
                    Reply::Complete(Response::Failed("refused".into()))
                }
                Call::StatusChange { since, wait }
                    if *since == claimed.get_certified_tag() && now < request.sent_at + *wait =>
                {
                    Reply::Nothing
                }
                _ => Reply::Complete(Response::Status(status.into())),
            }
        });
    }

    /// Opens the round as a page does, and watches it until `end`.
    fn open_round(
        &mut self,
        end: Duration,
        modify: impl Fn(Duration, &mut NodeStatus),
    ) -> RoundStatus {
        self.watch_until(ms(200), NodeSet::default(), &modify);
        self.operation
            .add_round(self.now, &create_round(&self.committee, ROUND));
        self.watch_until(end, NodeSet::default(), modify);
        self.operation.status().expect("the nodes answer")
    }
}

#[test]
fn undisturbed_round_is_followed_at_one_node() {
    let mut harness = Harness::start_watch(Timestamp(0));
    assert_eq!(
        harness.open_round(CLOSE + ms(3_100), |_, _| {}).phase,
        Phase::Claiming
    );
    assert_eq!(harness.contacted.len(), 1);
    assert!(harness.request_count < 16, "{}", harness.request_count);
}

#[test]
fn result_and_claim_deadline_may_appear_in_either_order_at_one_node() {
    for (result_at, deadline_at) in [(3_000, 4_000), (4_000, 3_000)] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let status = harness.open_round(CLOSE + ms(5_000), |now, status| {
            if (CLOSE + ms(2_000)..CLOSE + ms(result_at)).contains(&now) {
                status.phase = Phase::Decrypting;
            }
            status
                .claim_deadline
                .take_if(|_| now < CLOSE + ms(deadline_at));
        });
        let expected = (Phase::Claiming, Some(CLOSE_TIME + ms(3_000)));
        assert_eq!((status.phase, status.claim_deadline), expected);
        assert!(harness.contacted.len() == 1 && !harness.operation.is_confirming());
    }
}

#[test]
fn page_stays_at_its_node_while_no_node_has_a_quorum() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(ms(100_000), |_, status| status.peers.truncate(10));
    assert_eq!(harness.contacted.len(), 1);
}

#[test]
fn delayed_reply_starts_no_quorum_read() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let status = harness.open_round(CLOSE + ms(3_100), |now, status| {
        if now >= CLOSE {
            status.time = Timestamp(status.time.0 - 5_000);
        }
    });
    assert_eq!(
        (status.phase, harness.contacted.len()),
        (Phase::Claiming, 1)
    );
}

/// Returns a page of a round of 40,000 carriers, 100 s before the close.
fn open_crowded_round(seed: u64) -> Harness<Watch> {
    let roster = Roster::Omitted {
        count: 40_000,
        root: Digest([0; 32]),
    };
    let mut harness =
        Harness::with_seed(seed, |committee| Watch::new(committee, ms(0), Timestamp(0)));
    let round = create_round_with_roster(&harness.committee, ROUND, roster);
    harness.watch_until(ms(200), NodeSet::default(), |_, _| {});
    harness.operation.add_round(harness.now, &round);
    harness.watch_until(CLOSE - ms(100_000), NodeSet::default(), |_, _| {});
    harness
}

#[test]
fn extension_hold_and_cancellation_reach_a_page_from_one_node_at_once() {
    let changes: [fn(&mut NodeStatus); 3] = [
        |status| status.close_time = Some(CLOSE_TIME + CLOSE),
        |status| status.phase = Phase::Cancelled,
        |status| {
            status.phase = Phase::Closing;
            status.hold = Some(HoldStatus {
                end_time: CLOSE_TIME,
            });
        },
    ];
    for change in changes {
        let mut harness = open_crowded_round(1);
        let mut expected = create_connected_status(&harness.committee, NodeId(1), |_| true);
        expected.close_time = Some(CLOSE_TIME);
        change(&mut expected);
        harness.watch_until(harness.now + ms(600), NodeSet::default(), |_, status| {
            change(status)
        });
        assert_eq!(harness.operation.status(), Some((&expected).into()));
        assert_eq!(harness.contacted.len(), 1);
    }
}

#[test]
fn page_returns_from_a_postponed_claim_deadline_to_the_earlier_one() {
    let mut harness = open_crowded_round(1);
    for (end, period) in [(ms(10_000), ms(900_000)), (ms(40_000), ms(600_000))] {
        let deadline = Some(CLOSE_TIME + period);
        harness.watch_until(CLOSE + end, NodeSet::default(), |_, status| {
            status.claim_deadline = status.claim_deadline.and(deadline)
        });
        assert_eq!(harness.operation.status().unwrap().claim_deadline, deadline);
    }
}

#[test]
fn only_a_page_with_unsent_bids_reconnects_during_the_burst() {
    for (seed, has_unsent_bids) in (0..10).zip([false, true].into_iter().cycle()) {
        let mut harness = open_crowded_round(seed);
        harness.operation.set_has_unsent_bids(has_unsent_bids);
        let down = harness.first_node.into();
        harness.watch_until(CLOSE - ms(10_000), down, |_, _| {});
        assert_eq!(harness.contacted.len(), 1 + usize::from(has_unsent_bids));
        harness.watch_until(CLOSE + ms(10_000), down, |_, _| {});
        assert_eq!(
            harness.operation.status().map(|status| status.phase),
            Some(Phase::Claiming)
        );
    }
}

fn time_out(now: Duration, request: &Request) -> Reply {
    if now < request.sent_at + request.timeout() {
        Reply::Nothing
    } else {
        Reply::Complete(Response::Failed("timeout".into()))
    }
}

#[test]
fn watch_slows_down_while_every_request_times_out_and_then_recovers() {
    for is_open in [false, true] {
        let mut harness = Harness::start_watch(Timestamp(0));
        if is_open {
            harness.open_round(ms(1_000), |_, _| {});
            harness.operation.confirm_status(harness.now);
        }
        harness.run_until(ms(60_000), time_out);
        harness.request_count = 0;
        harness.run_until(ms(300_000), time_out);
        assert!(harness.operation.is_unavailable());
        assert!(
            (7..=15).contains(&harness.request_count),
            "{}",
            harness.request_count
        );
        harness.watch_until(ms(340_000), NodeSet::default(), |_, _| {});
        assert!(!harness.operation.is_unavailable());
    }
}

#[test]
fn repeated_download_slows_down_while_every_request_times_out() {
    let create_download =
        |committee: &Committee, now| Download::new(Document::new(committee, ROUND, ""), now, None);
    let mut harness = Harness::new(|committee| create_download(committee, ms(0)));
    while harness.now < ms(300_000) {
        harness.run_until(ms(300_000), time_out);
        harness.now += ms(5_000);
        harness.operation = create_download(&harness.committee, harness.now);
    }
    assert!(
        (15..=35).contains(&harness.request_count),
        "{}",
        harness.request_count
    );
}

#[test]
fn download_gets_every_copy_while_uploads_keep_failing() {
    for seed in 0..20 {
        let mut uploader = Harness::with_seed(seed, |committee| {
            let submissions = vec![create_submission(committee, 0)];
            Transfer::new(committee, submissions, ms(0), DeliveryOptions::default())
        });
        let refuse = |_, _: &Request| Reply::Complete(Response::Failed("refused".into()));
        uploader.run_until(ms(15_000 + 100 * seed), refuse);
        let document = Document::new(&uploader.committee, ROUND, "");
        let mut reader = Harness {
            health: uploader.health,
            now: uploader.now,
            ..Harness::new(|_| Download::new(document, uploader.now, None))
        };
        for copy_index in 0..reader.committee.weak_quorum() {
            let serve = |_, _: &Request| Reply::Complete(Response::Body("copy".into()));
            reader.run_until(reader.now + ms(1_000), serve);
            assert!(
                reader.operation.body().is_some(),
                "seed {seed}, copy {copy_index}"
            );
            reader.operation.request_next_copy(reader.now);
        }
    }
}

#[test]
fn polled_node_cannot_forge_a_deadline_a_cancellation_the_time_or_a_message() {
    let lies: [fn(&mut NodeStatus); 6] = [
        |status| status.close_time = Some(CLOSE_TIME + CLOSE),
        |status| status.phase = Phase::Cancelled,
        |status| status.phase = Phase::Closing,
        |status| status.round = RoundId(u64::MAX),
        |status| status.time = Timestamp(u64::MAX),
        |status| {
            status.delay_reason = Some("Send your prices by mail.".to_owned());
            status.ended_rounds = vec![
                EndedRound {
                    is_abandoned: false,
                    has_awards: false,
                    round: ROUND,
                    is_cancelled: true
                };
                7
            ];
        },
    ];
    for (index, lie) in lies.into_iter().enumerate() {
        for start in [ms(0), ms(10_000)] {
            let mut harness = Harness::start_watch(Timestamp(0));
            let liar = harness.first_node;
            let modify = |now, status: &mut NodeStatus| {
                if status.node == liar && now >= start {
                    lie(status);
                }
            };
            // No node has the terms of a round that does not exist.
            if harness.open_round(ms(1_000), modify).round != ROUND {
                harness.operation.confirm_status(harness.now);
            }
            harness.watch_until(ms(60_000), NodeSet::default(), modify);
            let status = harness
                .operation
                .status()
                .map(|status| (status.round, status.phase, status.close_time));
            assert_eq!(
                status,
                Some((ROUND, Phase::Bidding, Some(CLOSE_TIME))),
                "lie {index}"
            );
            assert!(
                (0..200).contains(&harness.operation.get_clock_offset_ms()),
                "lie {index}"
            );
            let activity = harness.operation.get_activity();
            assert_eq!(
                (activity.delay_reason, activity.cancelled_rounds),
                (None, Vec::new())
            );
            assert!(
                harness.request_count < 40,
                "lie {index}: {}",
                harness.request_count
            );
        }
    }
}

#[test]
fn polled_node_cannot_withhold_the_result() {
    let mut harness = Harness::start_watch(Timestamp(0));
    let liar = harness.first_node;
    let status = harness.open_round(CLOSE + ms(17_000), |_, status| {
        if status.node == liar {
            (status.phase, status.claim_deadline) = (Phase::Bidding, None);
        }
    });
    assert_eq!(
        (status.phase, harness.contacted.len()),
        (Phase::Claiming, 2)
    );
}

#[test]
fn wrong_local_clock_is_replaced_by_the_committees() {
    let mut harness = Harness::start_watch(Timestamp(30_000));
    harness.open_round(ms(60_000), |_, _| {});
    assert!((0..200).contains(&harness.operation.get_clock_offset_ms()));
    assert!(harness.request_count < 20, "{}", harness.request_count);
}

#[test]
fn outage_is_reported_and_polled_slowly_until_it_ends() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(ms(1_000), |_, _| {});
    harness.watch_until(ms(4_000), harness.first_node.into(), |_, _| {});
    assert_eq!(
        (harness.operation.is_unavailable(), harness.contacted.len()),
        (false, 2)
    );
    harness.watch_until(ms(64_000), harness.committee.nodes(), |_, _| {});
    assert!(
        harness.operation.is_unavailable() && harness.request_count < 80,
        "{}",
        harness.request_count
    );
    harness.watch_until(ms(67_000), NodeSet::default(), |_, _| {});
    assert!(!harness.operation.is_unavailable());
}

/// Downloads 2 MB at the rate in bytes per second that `get_rate` gives for the first node or another.
fn download_document(get_rate: fn(bool) -> f64) -> Harness<Download> {
    let mut harness =
        Harness::new(|committee| Download::new(Document::new(committee, ROUND, ""), ms(0), None));
    let first_node = harness.first_node;
    harness.run_until(ms(600_000), |now, request| {
        match ((now - request.sent_at).as_secs_f64() * get_rate(request.node == first_node))
            as usize
        {
            size @ ..2_000_000 => Reply::Bytes(size),
            _ => Reply::Complete(Response::Body("document".into())),
        }
    });
    assert!(harness.operation.body().is_some());
    harness
}

#[test]
fn download_over_a_slow_link_is_never_restarted() {
    let harness = download_document(|_| 16_000.0);
    assert!(harness.now < ms(126_000), "{:?}", harness.now);
    assert_eq!(harness.request_count, 5);
}

#[test]
fn download_leaves_a_node_that_trickles() {
    let harness = download_document(|is_first| if is_first { 100.0 } else { 500_000.0 });
    assert!(harness.now < ms(15_000) && harness.request_count == 2);
}

#[test]
fn outlook_ends_bidding_by_the_clock_when_no_node_answers() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(ms(1_000), |_, _| {});
    for (end, phase) in [
        (CLOSE - ms(500), Phase::Bidding),
        (CLOSE + ms(500), Phase::Closing),
    ] {
        harness.watch_until(end, harness.committee.nodes(), |_, _| {});
        let outlook = harness.operation.get_outlook(harness.now);
        assert_eq!(
            (
                outlook.availability,
                outlook.status.map(|status| status.phase)
            ),
            (Availability::Unreachable, Some(phase))
        );
    }
}

#[test]
fn outlook_tells_an_outage_from_a_bad_connection() {
    for (live_count, availability) in [
        (5, Availability::Delayed),
        (21, Availability::PartlyReachable),
    ] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let down = harness.committee.nodes().iter().skip(5).collect();
        harness.watch_until(ms(2_000), down, |_, status| {
            status.phase = Phase::Decrypting;
            status
                .peers
                .retain(|peer| usize::from(peer.node.0) <= live_count);
        });
        let outlook = harness.operation.get_outlook(harness.now);
        assert_eq!(
            (outlook.availability, outlook.ready_nodes.len()),
            (availability, live_count)
        );
        assert_eq!(
            outlook.status.map(|status| status.phase),
            Some(Phase::Decrypting)
        );
        assert_eq!(harness.operation.status(), None);
    }
}

/// Makes `status` report no live peer.
fn isolate_node(status: &mut NodeStatus) {
    status.peers.clear();
}

#[test]
fn nodes_that_briefly_report_no_peers_are_no_outage() {
    let mut harness = Harness::start_watch(Timestamp(0));
    harness.open_round(CLOSE - ms(100), |_, _| {});
    while harness.now < CLOSE + ms(2_900) {
        harness.watch_until(harness.now + STEP, NodeSet::default(), |now, status| {
            if (CLOSE..CLOSE + ms(1_000)).contains(&now) {
                isolate_node(status);
            }
        });
        let outlook = harness.operation.get_outlook(harness.now);
        assert_eq!(
            (outlook.availability, outlook.ready_nodes.len()),
            (Availability::Available, 21)
        );
    }
    harness.watch_until(CLOSE + ms(11_000), NodeSet::default(), |_, status| {
        isolate_node(status)
    });
    assert_eq!(
        harness.operation.get_outlook(harness.now).availability,
        Availability::Delayed
    );
}

#[test]
fn withdrawal_is_shown_once_a_weak_quorum_reports_it() {
    for is_forged in [false, true] {
        let mut harness = Harness::start_watch(Timestamp(0));
        let polled_node = harness.first_node;
        harness.open_round(ms(30_000), |now, status| {
            if now > ms(1_000) && (!is_forged || status.node == polled_node) {
                status.withdrawn_lanes = vec![1];
            }
        });
        let lanes = harness.operation.get_activity().withdrawn_lanes;
        assert_eq!(lanes.len(), usize::from(!is_forged));
    }
}

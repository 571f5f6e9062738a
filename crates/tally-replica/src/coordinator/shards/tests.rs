use std::ops::RangeInclusive;

use super::*;
use crate::harness::{Harness, ROUND};
use crate::job_output::{Output, ShardTrackerOutput};
use crate::report::{Part, SummaryReport};
use crate::seam::Stage;
use crate::shard_replica::fixture::{HOLD_MS, certify, create_sharded_round};
use crate::summary::ShardSource;
use crate::{Action, Summary, SummaryStatement};

/// The summary that the tests fetch. The firm's replica of the other shard delivers its own.
const FETCHED: SummaryId = SummaryId {
    shard: ShardIndex(1),
    kind: ItemKind::Bid,
};

/// Node 1's tracker of two shards. It borrows the context and the log of `node`, which is not polled.
struct Fixture {
    node: Harness,
    tracker: ShardTracker,
    ledger: Ledger,
    deadline: Deadline,
}

fn create_summary(byte: u8) -> Arc<Summary> {
    let parts = (0..3).map(|index| vec![byte, index].into());
    Arc::new(Summary::new(ItemKind::Bid, parts.collect()))
}

impl Fixture {
    /// Starts at the close of bidding.
    fn new() -> Self {
        let (mut node, _) = Harness::start_voting();
        let round = create_sharded_round(&node);
        let (kind, time) = (ItemKind::Bid, round.manifest().close_time);
        node.replica.context.now.wall = time;
        node.replica.log.connectivity.has_quorum = true;
        let mut ledger = Ledger::default();
        ledger.stage = Stage::Open(Deadline { kind, time });
        Self {
            tracker: ShardTracker::new(round, Relays::default(), Vec::new()),
            node,
            ledger,
            deadline: Deadline { kind, time },
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let (now, duration) = (
            &mut self.node.replica.context.now,
            Duration::from_millis(duration_ms),
        );
        (now.monotonic, now.wall) = (now.monotonic + duration, now.wall + duration);
    }

    fn receive_report(&mut self, shard: u8, report: ShardReport) {
        (self.tracker).handle_report(&self.node.replica.context, ShardIndex(shard), report);
    }

    fn relay_decision(&mut self, signers: RangeInclusive<u8>, shard: u8, decision: Decision) {
        for signer in signers {
            let (round, body) = (ROUND, RecordBody::Decision(ShardIndex(shard), decision));
            (self.tracker.relays).add_record(&self.node.sign(signer, Record { round, body }));
        }
    }

    fn update_close(&mut self) -> CloseReport {
        let replica = &mut self.node.replica;
        (self
            .tracker
            .update_close(&mut replica.context, &replica.log, &self.ledger))
        .unwrap()
    }

    fn certify_summary(
        &self,
        shard: u8,
        summary: &Summary,
    ) -> Arc<tally_protocol::Certificate<SummaryStatement>> {
        let statement = SummaryStatement {
            round: ROUND,
            kind: summary.kind(),
            digest: summary.digest(),
        };
        Arc::new(certify(
            self.tracker.round.get_shard_committee(ShardIndex(shard)),
            statement,
        ))
    }

    /// Delivers the own replica's `summary` of `shard`, with the certificate of `certified`.
    fn report_summary(
        &mut self,
        shard: u8,
        summary: &Arc<Summary>,
        certified: Option<(u8, &Summary)>,
    ) {
        let mut report = ShardReport::default();
        report.summaries[0] = SummaryReport {
            summary: Part(Some(summary.clone())),
            certificate: Part(
                certified.map(|(shard, summary)| self.certify_summary(shard, summary)),
            ),
        };
        self.receive_report(shard, report);
    }

    fn receive(&mut self, peer: u8, message: Message) {
        (self.tracker).handle_message(&mut self.node.replica.context, NodeId(peer), message);
    }

    /// Runs the jobs, polls with `peers` live, and returns the messages to each recipient.
    fn poll(&mut self, peers: RangeInclusive<u8>) -> Vec<(u8, Message)> {
        let (replica, mut sent) = (&mut self.node.replica, Vec::new());
        for peer in peers {
            (replica.log.peers).handle_activity(&replica.context, NodeId(peer), ROUND);
        }
        replica.log.peers.update_liveness(&replica.context);
        for _ in 0..2 {
            (self.tracker).collect_summaries(&mut replica.context, &replica.log, &self.ledger);
            for action in replica.context.take_actions() {
                match action {
                    Action::Send(to, envelope) => {
                        sent.extend(to.iter().map(|peer| (peer.0, envelope.message.clone())))
                    }
                    Action::Run(job) => match job.run(&(), &mut *replica.context.rng).into_output()
                    {
                        Output::ShardTracker(ShardTrackerOutput::SummaryPart(part)) => {
                            self.tracker.handle_hashed_part(part)
                        }
                        _ => unreachable!("a tracker starts no other job"),
                    },
                    _ => {}
                }
            }
        }
        sent
    }

    fn is_complete(&self) -> bool {
        self.tracker.summaries.is_complete(ItemKind::Bid)
    }
}

#[test]
fn set_is_sealed_only_once_a_weak_quorum_relays_every_shards_seal_of_this_deadline() {
    let mut fixture = Fixture::new();
    let time = fixture.deadline.time;
    let [current, earlier] =
        [time, Timestamp(time.0 - 1)].map(|time| Decision::Sealed(ItemKind::Bid, time));
    for (signers, shard, decision, expected) in [
        (2..=21, 0, current, false),
        (2..=21, 1, earlier, false),
        (2..=7, 1, current, false),
        (8..=8, 1, current, true),
    ] {
        fixture.relay_decision(signers, shard, decision);
        assert_eq!(
            fixture.update_close().is_sealed,
            expected,
            "shard {shard}: {decision:?}"
        );
    }
}

#[test]
fn hold_runs_only_once_every_shard_has_decided_on_its_outage() {
    let mut fixture = Fixture::new();
    let outage = Decision::Outage(fixture.deadline.time);
    fixture.ledger.ballot.outage = Outage::Confirmed;
    for (shard, expected_ms) in [(0, 0), (1, HOLD_MS)] {
        fixture.relay_decision(2..=8, shard, outage);
        for _ in 0..HOLD_MS / 100 {
            fixture.update_close();
            fixture.advance_time(100);
        }
        let uptime = fixture.update_close().quorum_uptime;
        assert_eq!(uptime, Duration::from_millis(expected_ms), "shard {shard}");
    }
}

#[test]
fn counts_change_only_while_every_replica_is_running_and_current() {
    let mut fixture = Fixture::new();
    for (delay_ms, shard, accepted_bid_count, is_current, expected) in [
        (0, 0, 5, true, 0),
        (0, 1, 7, true, 12),
        (1_000, 0, 6, true, 12),
        (0, 1, 0, false, 12),
        (0, 1, 9, true, 15),
    ] {
        fixture.advance_time(delay_ms);
        let status = ShardStatus {
            accepted_bid_count,
            ..ShardStatus::default()
        };
        fixture.receive_report(
            shard,
            ShardReport {
                status,
                is_current,
                ..ShardReport::default()
            },
        );
        assert_eq!(fixture.tracker.get_status().accepted_bid_count, expected);
    }
}

#[test]
fn own_replicas_summary_counts_only_with_its_shards_certificate() {
    let mut fixture = Fixture::new();
    fixture.ledger.stage = Stage::BidsClosed;
    let [first, second] = [0, 1].map(create_summary);
    fixture.report_summary(0, &first, Some((0, &first)));
    for (summary, certified, expected) in [
        (&second, None, false),
        (&first, Some((0, &*first)), false),
        (&first, Some((1, &*second)), false),
        (&second, None, true),
    ] {
        fixture.report_summary(1, summary, certified);
        fixture.poll(2..=21);
        assert_eq!(fixture.is_complete(), expected);
    }
}

#[test]
fn summary_is_fetched_despite_a_silent_holder_and_a_wrong_part() {
    const SILENT: u8 = 2;
    const LIAR: u8 = 3;
    let mut fixture = Fixture::new();
    fixture.ledger.stage = Stage::BidsClosed;
    let [own, summary] = [0, 1].map(create_summary);
    fixture.report_summary(0, &own, Some((0, &own)));
    let mut asked = Vec::new();
    for _ in 0..15 {
        for (peer, message) in fixture.poll(2..=5) {
            let reply = match message {
                Message::GetSummaryIndex(id) => Message::SummaryIndex {
                    id,
                    certificate: fixture.certify_summary(1, &summary),
                    // Node 5 offers other parts under the same certificate.
                    part_digests: if peer == 5 { &own } else { &summary }
                        .part_digests()
                        .to_vec(),
                },
                Message::GetSummaryPart { id, index } => {
                    asked.push(peer);
                    let source = if peer == LIAR { &own } else { &summary };
                    let bytes = source.parts()[index as usize].clone();
                    Message::SummaryPart { id, index, bytes }
                }
                message => panic!("unexpected {message:?}"),
            };
            if peer != SILENT || matches!(reply, Message::SummaryIndex { .. }) {
                fixture.receive(peer, reply);
            }
        }
        fixture.advance_time(100);
    }
    assert!(fixture.is_complete());
    assert_eq!(asked, [SILENT, LIAR, 4, 4, 4]);
    let fetched = fixture.tracker.exchange.get_summary(FETCHED).unwrap();
    assert_eq!(fetched.parts(), summary.parts());
    assert_eq!(fixture.tracker.get_faulty_nodes(), NodeId(LIAR).into());
}

#[test]
fn downloaded_head_gives_a_draft_that_outlasts_a_lagging_replicas_reports() {
    let mut fixture = Fixture::new();
    fixture.ledger.stage = Stage::BidsClosed;
    let [own, summary] = [0, 1].map(create_summary);
    fixture.report_summary(0, &own, Some((0, &own)));
    fixture.poll(2..=4);
    for peer in 2..=4 {
        let message = Message::SummaryIndex {
            id: FETCHED,
            certificate: fixture.certify_summary(1, &summary),
            part_digests: summary.part_digests().to_vec(),
        };
        fixture.receive(peer, message);
    }
    let mut states = Vec::new();
    for (peer, request) in fixture.poll(2..=4) {
        let Message::GetSummaryPart { id, index } = request else {
            panic!("unexpected {request:?}");
        };
        let bytes = summary.parts()[index as usize].clone();
        fixture.receive(peer, Message::SummaryPart { id, index, bytes });
        fixture.poll(2..=4);
        fixture.receive_report(1, ShardReport::default());
        let summaries = &fixture.tracker.summaries;
        let version = (summaries.get_accepted_set()).map(|_| summaries.get_bid_version());
        states.push((version, fixture.is_complete()));
    }
    assert_eq!(states, [(None, false), (Some(2), false), (Some(2), true)]);
}

#[test]
fn request_is_answered_once_the_summary_is_certified_and_a_part_once_per_timeout() {
    let (mut fixture, summary) = (Fixture::new(), create_summary(1));
    let (id, index) = (FETCHED, 2);
    fixture.report_summary(1, &summary, None);
    fixture.receive(2, Message::GetSummaryIndex(id));
    fixture.receive(2, Message::GetSummaryPart { id, index });
    assert!(fixture.poll(2..=2).is_empty());
    fixture.report_summary(1, &summary, Some((1, &summary)));
    assert!(matches!(
        fixture.poll(2..=2)[..],
        [(2, Message::SummaryIndex { .. })]
    ));
    for (delay_ms, expected_count) in [(0, 1), (999, 0), (1, 1)] {
        fixture.advance_time(delay_ms);
        fixture.receive(2, Message::GetSummaryPart { id, index });
        assert_eq!(
            fixture.poll(2..=2).len(),
            expected_count,
            "after {delay_ms} ms"
        );
    }
}

#[test]
fn claims_stay_open_while_a_shard_that_has_not_sealed_them_is_silent() {
    let mut fixture = Fixture::new();
    let (kind, time) = (ItemKind::Claim, fixture.deadline.time);
    let deadline = Deadline { kind, time };
    fixture.ledger.stage = Stage::Open(deadline);
    let report = ShardReport {
        close: Some(CloseReport {
            deadline,
            admission_end: time,
            outage: Outage::RuledOut,
            is_sealed: false,
            quorum_uptime: Duration::ZERO,
        }),
        ..ShardReport::default()
    };
    let is_open = |fixture: &mut Fixture| {
        fixture.receive_report(0, report.clone());
        fixture.update_close().admission_end > fixture.node.replica.context.get_time()
    };
    fixture.receive_report(1, report.clone());
    assert!(!is_open(&mut fixture));
    fixture.advance_time(1_000);
    assert!(is_open(&mut fixture));
    fixture.relay_decision(2..=8, 1, Decision::Sealed(kind, time));
    assert!(!is_open(&mut fixture));
}

#[test]
fn only_decisions_on_the_control_logs_deadline_are_relayed_and_each_once() {
    let mut fixture = Fixture::new();
    let Deadline { kind, time } = fixture.deadline;
    for (offset_ms, expected_count) in [(1, 0), (2, 0), (0, 2), (0, 0)] {
        let time = Timestamp(time.0 + offset_ms);
        let close = Some(CloseReport {
            deadline: Deadline { kind, time },
            admission_end: time,
            outage: Outage::Confirmed,
            is_sealed: true,
            quorum_uptime: Duration::ZERO,
        });
        fixture.receive_report(
            0,
            ShardReport {
                close,
                ..ShardReport::default()
            },
        );
        fixture.update_close();
        let records = fixture.node.replica.context.take_records();
        assert_eq!(
            records.len(),
            expected_count,
            "{offset_ms} ms after the deadline"
        );
    }
}

#[test]
fn certificate_of_another_round_or_set_certifies_no_summary() {
    let mut fixture = Fixture::new();
    fixture.ledger.stage = Stage::BidsClosed;
    let summary = create_summary(0);
    fixture.report_summary(0, &summary, Some((0, &summary)));
    for (round, kind, expected) in [
        (ROUND.next(), ItemKind::Bid, false),
        (ROUND, ItemKind::Claim, false),
        (ROUND, ItemKind::Bid, true),
    ] {
        let (committee, digest) = (
            fixture.tracker.round.get_shard_committee(ShardIndex(1)),
            summary.digest(),
        );
        let mut report = ShardReport::default();
        report.summaries[0] = SummaryReport {
            summary: Part(Some(summary.clone())),
            certificate: Part(Some(
                certify(
                    committee,
                    SummaryStatement {
                        round,
                        kind,
                        digest,
                    },
                )
                .into(),
            )),
        };
        fixture.receive_report(1, report);
        fixture.poll(2..=21);
        assert_eq!(fixture.is_complete(), expected, "round {round}, {kind:?}");
    }
}

#[test]
fn report_of_another_round_is_ignored() {
    let Fixture {
        mut node, tracker, ..
    } = Fixture::new();
    node.replica.shards = Some(tracker);
    for (round_id, expected_count) in [(ROUND.next(), 0), (ROUND, 1)] {
        let report = ShardReport {
            round_id,
            ..ShardReport::default()
        };
        node.replica.handle_shard_report(ShardIndex(0), report);
        assert_eq!(
            node.replica.shards.as_ref().unwrap().reports.len(),
            expected_count
        );
    }
}

use std::ops::RangeInclusive;

use rand_core::SeedableRng;
use tally_protocol::api::Phase;
use tally_protocol::{ItemKind, Record, RecordBody, RoundStatus, StatusCertificate};

use super::fixture::*;
use super::*;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::{BatchId, Directory, Heartbeat, SummaryStatement};

const SHARD: ShardIndex = ShardIndex(1);

/// Node 1's replica of [`SHARD`]. Its jobs and syncs finish at once, and its log orders nothing.
struct ShardNode {
    replica: ShardReplica,
    round: Arc<VerifiedRound>,
    now: Now,
    /// The status in the peers' heartbeats.
    peer_status: Option<RoundStatus>,
    write_counts: [u64; 2],
    sent: Vec<(NodeId, Message)>,
    end: Option<Certificate<Checkpoint>>,
}

impl ShardNode {
    /// Starts `lead_ms` before the close.
    fn start(lead_ms: u64) -> Self {
        let harness = Harness::new(Default::default(), Default::default());
        let round = create_sharded_round(&harness);
        let now = Now {
            monotonic: Duration::from_secs(1),
            wall: Timestamp(round.manifest().close_time.0 - lead_ms),
        };
        let config = Config {
            identity: round.derive_shard_key(&derive_key(1), SHARD),
            has_machines: false,
            ..harness.replica.context.config
        };
        let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0));
        Self {
            replica: ShardReplica::new(config, round.clone(), SHARD, Default::default(), rng, now),
            round,
            now,
            peer_status: None,
            write_counts: [0; 2],
            sent: Vec::new(),
            end: None,
        }
    }

    fn poll(&mut self) {
        while let actions = self.replica.poll_actions(self.now)
            && !actions.is_empty()
        {
            for action in actions {
                match action {
                    Action::Send(to, envelope) => {
                        (self.sent).extend(to.iter().map(|peer| (peer, envelope.message.clone())))
                    }
                    Action::Write(write) => self.report_synced(write.directory()),
                    Action::Run(job) => {
                        let output = job.run(&(), &mut *self.replica.context.rng);
                        self.replica.handle_event(self.now, Event::JobDone(output));
                    }
                    Action::EndRound(checkpoint) => self.end = Some(checkpoint),
                    _ => {}
                }
            }
        }
    }

    fn report_synced(&mut self, directory: Directory) {
        self.write_counts[directory as usize] += 1;
        let event = Event::Synced {
            directory,
            write_count: self.write_counts[directory as usize],
        };
        self.replica.handle_event(self.now, event);
    }

    fn receive(&mut self, peer: u8, message: Message) {
        let envelope = Envelope {
            round: ROUND,
            message,
        };
        (self.replica).handle_event(self.now, Event::Message(NodeId(peer), envelope));
        self.poll();
    }

    fn receive_report(&mut self, report: ControlReport) {
        self.replica.handle_report(ControlReport {
            round_id: ROUND,
            ..report
        });
        self.poll();
    }

    /// Advances both clocks by `duration_ms`, with a heartbeat of each of `peers` every 100 ms.
    fn advance_time(&mut self, duration_ms: u64, peers: RangeInclusive<u8>) {
        let step = Duration::from_millis(100);
        let status =
            (self.peer_status).map(|status| Arc::new(sign(self.round.committee(), 2, status)));
        for _ in 0..duration_ms / 100 {
            (self.now.monotonic, self.now.wall) = (self.now.monotonic + step, self.now.wall + step);
            let heartbeat = Heartbeat {
                echo: Some(self.replica.context.clock.get_monotonic_time(self.now)),
                time: self.now.wall,
                corrected_time: self.now.wall,
                is_receiver_live: true,
                status: status.clone(),
                ..Heartbeat::default()
            };
            for peer in peers.clone() {
                self.receive(peer, Message::Heartbeat(heartbeat.clone()));
            }
            self.poll();
        }
    }

    fn had_outage(&self) -> Option<bool> {
        self.replica.shard.get_uptime_report()?.had_outage
    }

    fn list_recipients(&self, predicate: fn(&Message) -> bool) -> Vec<u8> {
        let sent = self.sent.iter().filter(|(_, message)| predicate(message));
        sent.map(|(peer, _)| peer.0).collect()
    }

    fn create_claiming_status(&self, claim_deadline: Timestamp) -> RoundStatus {
        RoundStatus {
            phase: Phase::Claiming,
            claim_deadline: Some(claim_deadline),
            ..RoundStatus::from(&self.replica.get_status())
        }
    }

    fn certify_status(
        &self,
        signers: RangeInclusive<u8>,
        status: RoundStatus,
    ) -> Arc<StatusCertificate> {
        let statuses = signers.map(|node| sign(self.round.committee(), node, status));
        Arc::new(StatusCertificate(statuses.collect()))
    }
}

const PEERS: RangeInclusive<u8> = 2..=21;
#[expect(clippy::reversed_empty_ranges, reason = "no peer")]
const NO_PEERS: RangeInclusive<u8> = 1..=0;

#[test]
fn new_replica_admits_bids_before_its_log_has_a_block() {
    let mut node = ShardNode::start(60_000);
    node.advance_time(100, 2..=7);
    let (status, view) = (
        node.replica.get_status(),
        node.replica.shard.get_view(&node.replica.context),
    );
    assert_eq!((status.height, status.phase), (0, Phase::Bidding));
    assert!(status.is_admitting && view.admission.is_some() && view.is_clock_confirmed);
}

#[test]
fn time_before_the_opening_is_no_outage_but_a_later_absence_is() {
    for (opening_lead_ms, expected) in [(15_000, false), (30_000, true)] {
        let mut node = ShardNode::start(15_000);
        let opened_at = Timestamp(node.round.manifest().close_time.0 - opening_lead_ms);
        node.receive_report(ControlReport {
            opened_at,
            ..ControlReport::default()
        });
        node.advance_time(15_500, 2..=8);
        assert_eq!(node.had_outage(), Some(expected), "{opening_lead_ms}");
    }
}

#[test]
fn replica_admits_bids_after_an_extension_that_its_log_has_not_ordered() {
    let mut node = ShardNode::start(1_000);
    node.advance_time(2_000, 2..=8);
    assert!(!node.replica.get_status().is_admitting);
    let close_time = node.now.wall + Duration::from_secs(60);
    node.receive_report(ControlReport {
        directive: Some(Directive::OpenBids {
            close_time,
            is_released: false,
        }),
        ..ControlReport::default()
    });
    let status = node.replica.get_status();
    assert_eq!(
        (status.is_admitting, status.close_time),
        (true, Some(close_time))
    );
    assert_eq!(node.replica.shard.find_unheld_deadline(), None);
}

#[test]
fn replica_without_a_coordinator_takes_only_certified_documents_from_its_peers() {
    let mut node = ShardNode::start(0);
    let claim_deadline = node.now.wall + Duration::from_secs(60);
    let status = node.create_claiming_status(claim_deadline);
    node.replica
        .shard
        .apply_directive(Directive::OpenClaims(claim_deadline));
    node.peer_status = Some(status);
    node.advance_time(1_500, PEERS);
    assert_eq!(
        node.list_recipients(|message| matches!(message, Message::GetStatus))[..2],
        [2, 3]
    );
    assert_eq!(
        node.list_recipients(|message| matches!(message, Message::GetResult)),
        [2, 3]
    );

    let result = create_result(&node.round);
    let mut altered = result.clone();
    altered.lanes[0].bids.bid_count += 1;
    node.receive(2, Message::Status(node.certify_status(2..=7, status)));
    node.receive(2, Message::Result(Arc::new(altered)));
    node.receive(9, Message::Result(Arc::new(result.clone())));
    assert_eq!(
        (
            node.replica.get_status().certificate,
            node.replica.get_result()
        ),
        (None, None)
    );

    node.receive(3, Message::Status(node.certify_status(2..=8, status)));
    node.receive(3, Message::Result(Arc::new(result.clone())));
    assert!(node.replica.get_status().certificate.is_some());
    assert_eq!(node.replica.get_result().as_deref(), Some(&result));

    let shard_committee = node.round.get_shard_committee(SHARD).clone();
    node.receive(
        2,
        Message::Checkpoint(create_cancellation(&shard_committee)),
    );
    assert_eq!(node.end, None);
    let checkpoint = create_cancellation(node.round.committee());
    node.receive(2, Message::Checkpoint(checkpoint.clone()));
    assert_eq!(node.end, Some(checkpoint));
}

#[test]
fn result_is_sent_to_a_peer_once_per_timeout() {
    let mut node = ShardNode::start(0);
    node.receive_report(ControlReport {
        result: Part(Some(Arc::new(create_result(&node.round)))),
        ..ControlReport::default()
    });
    for peer in [2, 2, 3] {
        node.receive(peer, Message::GetResult);
    }
    node.advance_time(1_000, NO_PEERS);
    node.receive(2, Message::GetResult);
    assert_eq!(
        node.list_recipients(|message| matches!(message, Message::Result(_))),
        [2, 3, 2]
    );
}

#[test]
fn certified_claim_deadline_extends_this_shard_but_not_its_report() {
    let mut node = ShardNode::start(0);
    let own_deadline = node.now.wall + Duration::from_millis(CLAIM_PERIOD_MS);
    node.replica
        .shard
        .apply_directive(Directive::OpenClaims(own_deadline));
    let certified_deadline = own_deadline + Duration::from_secs(30);
    let status = node.create_claiming_status(certified_deadline);
    let mut certificate = node.certify_status(2..=8, status);
    // A malicious signer uses the whole tolerance.
    let later = node.create_claiming_status(certified_deadline + Duration::from_secs(1));
    Arc::make_mut(&mut certificate).0[0] = sign(node.round.committee(), 2, later);
    node.receive_report(ControlReport {
        certificate: Part(Some(certificate)),
        ..ControlReport::default()
    });
    let report = node.replica.get_report();
    assert_eq!(
        report.close.map(|close| close.admission_end),
        Some(certified_deadline)
    );
    assert!(report.status.claim_deadline <= Some(own_deadline));
}

#[test]
#[should_panic(expected = "known issue: a sealed shard ignores the certified claim deadline")]
fn known_issue_certified_claim_deadline_reopens_a_sealed_shard() {
    let mut node = ShardNode::start(0);
    let own_deadline = node.now.wall + Duration::from_millis(CLAIM_PERIOD_MS);
    (node.replica.shard).apply_directive(Directive::OpenClaims(own_deadline));
    node.advance_time(CLAIM_PERIOD_MS + 5_000, PEERS);
    for signer in 2..=15 {
        let body = RecordBody::DatedSeal {
            kind: ItemKind::Claim,
            deadline: own_deadline,
            time: node.now.wall,
        };
        let seal = sign(
            node.round.committee(),
            signer,
            Record { round: ROUND, body },
        );
        let (kind, digest) = (None, create_digest(signer.into()));
        let position = (1, BatchId { kind, digest });
        (node.replica.shard).apply_record(&node.replica.context, position, &seal);
    }
    let certified_deadline = node.now.wall + Duration::from_secs(30);
    let status = node.create_claiming_status(certified_deadline);
    node.receive_report(ControlReport {
        certificate: Part(Some(node.certify_status(2..=8, status))),
        ..ControlReport::default()
    });
    let close = node.replica.get_report().close.expect("claims are open");
    assert!(close.is_sealed);
    assert_eq!(
        close.admission_end, certified_deadline,
        "known issue: a sealed shard ignores the certified claim deadline"
    );
}

#[test]
fn summary_is_certified_only_by_a_quorum_of_this_shard() {
    let mut node = ShardNode::start(0);
    let statement = SummaryStatement {
        round: ROUND,
        kind: ItemKind::Bid,
        digest: crate::harness::create_digest(1),
    };
    for (shard, signers, expected) in [(0, 2..=21, false), (1, 2..=14, false), (1, 15..=15, true)] {
        let committee = node.round.get_shard_committee(ShardIndex(shard)).clone();
        for peer in signers {
            let (signed, needs_certificate) = (sign(&committee, peer, statement), false);
            node.receive(
                peer,
                Message::SummarySignature {
                    signed,
                    needs_certificate,
                },
            );
        }
        let certificate = &node.replica.get_report().summaries[0].certificate;
        assert_eq!(certificate.0.is_some(), expected, "shard {shard}");
    }
    let signed = sign(node.round.get_shard_committee(SHARD), 20, statement);
    let needs_certificate = true;
    node.receive(
        20,
        Message::SummarySignature {
            signed,
            needs_certificate,
        },
    );
    assert_eq!(
        node.list_recipients(|message| matches!(message, Message::SummaryCertificate(_))),
        [20]
    );
}

#[test]
fn certificate_of_another_committee_or_round_is_ignored() {
    let mut node = ShardNode::start(0);
    let digest = crate::harness::create_digest(1);
    for (shard, round, expected) in [
        (0, ROUND, false),
        (1, ROUND.next(), false),
        (1, ROUND, true),
    ] {
        let (committee, kind) = (
            node.round.get_shard_committee(ShardIndex(shard)),
            ItemKind::Bid,
        );
        let certificate = certify(
            committee,
            SummaryStatement {
                round,
                kind,
                digest,
            },
        );
        node.receive(2, Message::SummaryCertificate(certificate.into()));
        let certificate = &node.replica.get_report().summaries[0].certificate;
        assert_eq!(
            certificate.0.is_some(),
            expected,
            "shard {shard}, round {round}"
        );
    }

    let status = node.create_claiming_status(node.now.wall);
    let shard_committee = node.round.get_shard_committee(SHARD);
    let forged = StatusCertificate(
        (2..=8)
            .map(|signer| sign(shard_committee, signer, status))
            .collect(),
    );
    for (certificate, expected) in [
        (Arc::new(forged), false),
        (node.certify_status(2..=8, status), true),
    ] {
        node.receive_report(ControlReport {
            certificate: Part(Some(certificate)),
            ..ControlReport::default()
        });
        assert_eq!(node.replica.get_status().certificate.is_some(), expected);
    }
}

#[test]
fn directive_of_another_round_is_ignored() {
    let mut node = ShardNode::start(1_000);
    for (round_id, expected) in [(ROUND.next(), None), (ROUND, Some(Directive::CloseBids))] {
        node.replica.handle_report(ControlReport {
            round_id,
            directive: Some(Directive::CloseBids),
            ..ControlReport::default()
        });
        node.poll();
        assert_eq!(node.replica.relayed, expected);
    }
}

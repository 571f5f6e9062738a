use std::ops::RangeInclusive;
use std::time::Duration;

use tally_protocol::api::{ErrorCode, Objection};
use tally_protocol::{Format, Proposal, SignedProposal, Statement};

use super::*;
use crate::consensus::OrderedBlock;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::log::EntryQueue;
use crate::shard::ShardLedger;
use crate::{Event, Heartbeat, Limits, Message, Request, RequestId, StoredState, UptimeReport};

const CLOSE_TIME: Timestamp = Timestamp(1_000_000);
const HOLD_MS: u64 = 24_000;

fn create_open_ledger() -> Ledger {
    let manifest = Arc::new(Manifest {
        close_time: CLOSE_TIME,
        outage_hold_ms: HOLD_MS,
        step_count: 2,
        steps_per_element: 2,
        ..Manifest::default()
    });
    let terms = Terms {
        digest: manifest.get_digest(),
        layout: BidLayout::new(2, 2, 1).expect("the layout is in range"),
        manifest,
        close_time: CLOSE_TIME,
        withdrawn_lanes: BTreeSet::new(),
    };
    let (kind, time) = (ItemKind::Bid, CLOSE_TIME);
    Ledger {
        stage: Stage::Open(Deadline { kind, time }),
        terms: Some(terms),
        ..Ledger::default()
    }
}

/// From seed 31004648. Node 8 has sealed, lost its data, and then voted for the hold.
#[test]
fn seals_that_were_in_transit_do_not_end_a_hold() {
    let mut round = HeldRound::new(Format::CURRENT);
    let create_seal = |delay_ms| RecordBody::DatedSeal {
        kind: ItemKind::Bid,
        deadline: CLOSE_TIME,
        time: CLOSE_TIME + Duration::from_millis(delay_ms),
    };
    let close_time = CLOSE_TIME;
    for (signers, body, is_closed) in [
        (8..=21, create_seal(5_000), false),
        (1..=6, RecordBody::HoldExpired { close_time }, false),
        (8..=21, create_seal(2 * HOLD_MS), false),
        (7..=7, RecordBody::HoldExpired { close_time }, false),
        (8..=21, create_seal(2 * HOLD_MS), true),
    ] {
        round.order_records(signers, body.clone());
        assert!(round.ledger.events.held_closes.contains(&CLOSE_TIME));
        assert!(!round.shard_ledger.is_sealed());
        assert_eq!(round.ledger.is_closed(ItemKind::Bid), is_closed, "{body:?}");
    }
}

const EXTENDED_CLOSE_TIME: Timestamp = Timestamp(2_000_000);
const EXTENSION: Motion = Motion::Extend {
    close_time: EXTENDED_CLOSE_TIME,
};
const RELEASE: Motion = Motion::Release {
    close_time: CLOSE_TIME,
};

/// A ledger whose log holds the close, and has an [`EXTENSION`] and a [`RELEASE`] without approvals.
struct HeldRound {
    harness: Harness,
    ledger: Ledger,
    shard_ledger: ShardLedger,
    /// Every record, as at a node that has applied none.
    entries: EntryQueue,
    record_count: u32,
}

impl HeldRound {
    fn new(format: Format) -> Self {
        let mut ledger = create_open_ledger();
        let terms = ledger.terms.as_mut().expect("the round is open");
        Arc::make_mut(&mut terms.manifest).format = format;
        let mut shard_ledger = ShardLedger::default();
        shard_ledger.apply_directive(ledger.get_directive().expect("the round is open"));
        let mut round = Self {
            shard_ledger,
            entries: EntryQueue::default(),
            harness: Harness::start_voting().0,
            ledger,
            record_count: 0,
        };
        let close_time = CLOSE_TIME;
        round.order_records(1..=8, RecordBody::Hold { close_time });
        for motion in [EXTENSION, RELEASE] {
            let proposal = create_proposal(motion);
            let signed = SignedProposal::new(&round.harness.committee, &derive_key(0), proposal);
            round.order_records(1..=1, RecordBody::Propose(signed));
        }
        round
    }

    fn order_records(&mut self, signers: RangeInclusive<u8>, body: RecordBody) {
        for signer in signers {
            self.record_count += 1;
            let (round, body) = (ROUND, body.clone());
            let record = Arc::new(self.harness.sign(signer, Record { round, body }));
            let (kind, digest) = (None, create_digest(self.record_count));
            let (id, context) = (BatchId { kind, digest }, &mut self.harness.replica.context);
            self.entries.add_record(id, &record);
            self.entries.add_block(OrderedBlock {
                height: self.record_count.into(),
                id: digest,
                batches: vec![id],
                ticket: Default::default(),
            });
            let position = (self.record_count.into(), id);
            assert!(self.ledger.try_apply(context, position, &record));
            (self.shard_ledger).apply_record(context.committee(), position, &record);
            let directive = self.ledger.get_directive();
            (self.shard_ledger).apply_directive(directive.expect("the round is open"));
            assert_eq!(self.shard_ledger.stage(), self.ledger.stage);
        }
    }

    /// Orders a quorum's approvals of `motion`, and returns whether the ledger has adopted it.
    fn approve_motion(&mut self, motion: Motion) -> bool {
        let digest = create_proposal(motion).get_digest(&self.harness.committee);
        self.order_records(1..=14, RecordBody::Approve(digest));
        let proposal = self.ledger.proposals.get(&digest).expect("it is proposed");
        let status = self.ledger.get_proposal_status(proposal);
        assert_ne!(status.is_adopted, status.is_expired);
        assert_eq!(
            status.is_adopted,
            self.ledger.events.proposals.contains(&digest)
        );
        status.is_adopted
    }
}

fn create_proposal(motion: Motion) -> Proposal {
    let round = ROUND;
    Proposal { round, motion }
}

#[test]
fn only_the_first_of_a_release_and_an_extension_is_adopted() {
    for ([first, second], expected_extension) in [
        ([RELEASE, EXTENSION], None),
        ([EXTENSION, RELEASE], Some(EXTENDED_CLOSE_TIME)),
    ] {
        let mut round = HeldRound::new(Format::V4);
        assert!(round.approve_motion(first));
        assert!(!round.approve_motion(second));
        assert!((round.ledger).is_bidding_until(expected_extension.unwrap_or(CLOSE_TIME)));
        // A node that replays its log admits bids until this time.
        let (mut preview, mut ledger) = (ExtensionPreview::default(), create_open_ledger());
        ledger.stage = Stage::Preparing;
        let (context, stored_round) =
            (&round.harness.replica.context, round.harness.create_round());
        preview.update_close_time(context, &ledger, &stored_round, &round.entries);
        assert_eq!(
            preview.close_time(),
            expected_extension.or(Some(CLOSE_TIME))
        );
    }
}

#[test]
fn release_is_not_adopted_once_the_hold_has_expired() {
    for (signer_count, expected) in [(6, true), (7, false)] {
        let (mut round, close_time) = (HeldRound::new(Format::V4), CLOSE_TIME);
        round.order_records(1..=signer_count, RecordBody::HoldExpired { close_time });
        assert_eq!(round.approve_motion(RELEASE), expected);
    }
}

/// The nodes that ran a version 3 round ignored its 65th withdrawal.
#[test]
fn adopted_withdrawals_make_room_for_others_only_from_version_4() {
    for (format, expected_count) in [(Format::V3, 64), (Format::V4, 65)] {
        let mut round = HeldRound::new(format);
        let terms = round.ledger.terms.as_mut().expect("the round is open");
        Arc::make_mut(&mut terms.manifest).lanes = vec![Default::default(); 65];
        let mut adopted_count = 0;
        for index in 0..65 {
            let (lanes, reason) = (vec![LaneIndex(index)], String::new());
            let proposal = create_proposal(Motion::WithdrawLanes { lanes, reason });
            let digest = proposal.get_digest(&round.harness.committee);
            let signed = SignedProposal::new(&round.harness.committee, &derive_key(0), proposal);
            round.order_records(1..=1, RecordBody::Propose(signed));
            round.order_records(1..=14, RecordBody::Approve(digest));
            adopted_count += usize::from(round.ledger.events.proposals.contains(&digest));
        }
        assert_eq!(adopted_count, expected_count, "{format:?}");
    }
}

#[test]
fn objections_of_one_node_take_a_bounded_part_of_the_status() {
    let mut proposals = Proposals::default();
    let escaped_reason = "\u{1}".repeat(MAX_OBJECTION_LENGTH);
    for index in 0..1_000 {
        let (lanes, reason) = (vec![LaneIndex(index)], String::new());
        let (kind, digest) = (None, create_digest(index));
        let position = (index.into(), BatchId { kind, digest });
        proposals.add(digest, &Motion::WithdrawLanes { lanes, reason }, position);
        proposals.get_mut(&digest).expect("it has room").is_adopted = true;
        proposals.add_objection(&digest, NodeId(1), &escaped_reason);
    }
    let last_digest = create_digest(999);
    proposals.add_objection(&last_digest, NodeId(1), Objection::PAST_CLOSE);
    proposals.add_objection(&last_digest, NodeId(2), "the policy allows no cancellation");
    let statuses = Vec::from_iter(proposals.iter().map(ProposalState::get_status));
    let reasons = statuses.iter().map(|status| &status.objections[0].reason);
    // JSON has 6 bytes for each of these characters.
    let size: usize = reasons.map(|reason| 6 * reason.len()).sum();
    assert!(size < 100_000, "{size}");
    let last_reasons = statuses[999]
        .objections
        .iter()
        .map(|objection| &objection.reason);
    assert_eq!(
        Vec::from_iter(last_reasons),
        [Objection::PAST_CLOSE, "the policy allows no cancellation"]
    );
}

/// Executing that log again must give the state that its nodes had.
#[test]
fn log_of_a_version_3_round_has_amendments_after_the_end_of_a_hold() {
    let mut round = HeldRound::new(Format::V3);
    assert!(round.approve_motion(RELEASE) && round.approve_motion(EXTENSION));
    let (mut round, close_time) = (HeldRound::new(Format::V3), CLOSE_TIME);
    round.order_records(1..=7, RecordBody::HoldExpired { close_time });
    assert!(round.approve_motion(RELEASE));
}

#[test]
fn recovering_node_that_knows_the_deadline_only_from_peers_answers_recovering() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.replica.coordinator.ledger_mut().terms = create_open_ledger().terms;
    let (kind, time) = (ItemKind::Bid, CLOSE_TIME);
    for peer in 2..=8 {
        let heartbeat = Heartbeat {
            uptime: Some(UptimeReport {
                deadline: Deadline { kind, time },
                had_outage: None,
                quorum_uptime_ms: 0,
            }),
            ..Heartbeat::default()
        };
        node.receive(peer, Message::Heartbeat(heartbeat));
    }
    let batch = node.create_bid_batch();
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));

    let event = Event::Request {
        id: RequestId(0),
        request: Request::Submit(batch.submissions()[0].clone()),
        max_wait: Duration::ZERO,
        reports_lag: false,
        age: Duration::ZERO,
        read_delay: Duration::ZERO,
        authentication: None,
    };
    node.replica.handle_event(node.now, event);
    node.poll();
    let error = node.responses.pop().and_then(Result::err);
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::Recovering));
}

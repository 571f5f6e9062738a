use std::time::Duration;

use tally_protocol::api::ErrorCode;

use super::*;
use crate::harness::{Harness, ROUND, create_digest};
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
    let ((mut harness, _), mut ledger) = (Harness::start_voting(), create_open_ledger());
    let create_seal = |delay_ms| RecordBody::DatedSeal {
        kind: ItemKind::Bid,
        deadline: CLOSE_TIME,
        time: CLOSE_TIME + std::time::Duration::from_millis(delay_ms),
    };
    let close_time = CLOSE_TIME;
    for (signers, body, is_closed) in [
        (1..=8, RecordBody::Hold { close_time }, false),
        (8..=21, create_seal(5_000), false),
        (1..=6, RecordBody::HoldExpired { close_time }, false),
        (8..=21, create_seal(2 * HOLD_MS), false),
        (7..=7, RecordBody::HoldExpired { close_time }, false),
        (8..=21, create_seal(2 * HOLD_MS), true),
    ] {
        for signer in signers {
            let (round, body) = (ROUND, body.clone());
            let record = Arc::new(harness.sign(signer, Record { round, body }));
            let (kind, digest) = (None, create_digest(signer.into()));
            ledger.try_apply(
                &mut harness.replica.context,
                BatchId { kind, digest },
                &record,
            );
        }
        assert_eq!(ledger.hold.decision, HoldDecision::Held);
        assert_eq!(ledger.is_closed(ItemKind::Bid), is_closed, "{body:?}");
    }
}

#[test]
fn recovering_node_that_knows_the_deadline_only_from_peers_answers_recovering() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.replica.ledger.terms = create_open_ledger().terms;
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
    };
    node.replica.handle_event(node.now, event);
    node.poll();
    let error = node.responses.pop().and_then(Result::err);
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::Recovering));
}

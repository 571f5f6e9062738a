//! Which batches are in time. These tests set the ledger's deadline, which takes a whole key
//! generation through the public interface.

use tally_protocol::{ItemKind, Timestamp};

use crate::harness::Harness;
use crate::ledger::Stage;
use crate::{Deadline, Limits, Message, StoredState};

/// There is no manifest, so the grace period is zero.
const EXPIRY: Timestamp = Timestamp(1_000);

fn create_open_node() -> Harness {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.replica.ledger.stage = Stage::Open(Deadline {
        kind: ItemKind::Bid,
        time: EXPIRY,
    });
    node.poll();
    node
}

#[test]
fn acknowledgement_that_is_read_after_a_pause_is_not_in_time() {
    let mut node = create_open_node();
    let batch = node.create_bid_batch();
    node.now.wall = EXPIRY;
    node.acknowledge(2..=7, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    assert!(!node.has_stored(batch.id()));
}

#[test]
fn batch_stays_in_time_when_its_acknowledgement_is_displaced_after_the_expiry() {
    let mut node = create_open_node();
    let batch = node.create_bid_batch();
    node.acknowledge(2..=2, batch.id());
    node.now.wall = EXPIRY;
    node.poll();
    node.acknowledge_unknown_batches(2);
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));
}

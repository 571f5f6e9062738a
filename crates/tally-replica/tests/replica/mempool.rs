use std::sync::Arc;

use tally_replica::{Acknowledgement, BatchId, Limits, Message, StoredState};

use crate::harness::{Harness, ROUND};

fn has_acknowledged(node: &Harness, id: BatchId) -> bool {
    node.sent.iter().any(|message| matches!(message, Message::Acknowledge(message) if message.statement.batches.contains(&id)))
}

#[test]
fn batch_is_acknowledged_only_after_its_sync() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.is_disk_running = false;
    let batch = node.create_batch(2, 1);
    node.receive(2, Message::Batch(batch.clone()));
    node.advance_time(2_000);
    assert!(node.has_stored(batch.id()) && !has_acknowledged(&node, batch.id()));
    node.report_synced();
    node.poll();
    assert!(has_acknowledged(&node, batch.id()));
}

#[test]
fn untimely_batch_needs_7_acknowledgements() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let batch = node.create_bid_batch();
    node.acknowledge(2..=7, batch.id());
    // One node cannot speak for another, and its own acknowledgement counts once.
    let mut forged = node.sign(
        2,
        Acknowledgement {
            round: ROUND,
            batches: vec![batch.id()],
        },
    );
    node.receive(2, Message::Acknowledge(Arc::new(forged.clone())));
    forged.signer.0 = 8;
    node.receive(2, Message::Acknowledge(Arc::new(forged)));
    node.receive(2, Message::Batch(batch.clone()));
    assert!(!node.has_stored(batch.id()));

    node.acknowledge(8..=8, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    node.advance_time(100);
    assert!(has_acknowledged(&node, batch.id()));
}

#[test]
fn quota_stops_one_peer_until_7_nodes_acknowledge() {
    let limits = Limits {
        max_uncertified_bytes: 10_000,
        ..Limits::default()
    };
    let mut node = Harness::new(limits, StoredState::default());
    let batches: Vec<_> = (0..3)
        .map(|index| node.create_batch(2, 6_000 + index))
        .collect();
    let other_batch = node.create_batch(3, 6_000);
    batches
        .iter()
        .for_each(|batch| node.receive(2, Message::Batch(batch.clone())));
    node.receive(3, Message::Batch(other_batch.clone()));
    assert!(node.has_stored(batches[1].id()) && node.has_stored(other_batch.id()));
    assert!(!node.has_stored(batches[2].id()));

    node.acknowledge(2..=8, batches[2].id());
    node.receive(2, Message::Batch(batches[2].clone()));
    assert!(node.has_stored(batches[2].id()));
}

#[test]
fn stalled_disk_bounds_the_unsynced_bytes() {
    let limits = Limits {
        max_unsynced_bytes: 10_000,
        ..Limits::default()
    };
    let mut node = Harness::new(limits, StoredState::default());
    node.is_disk_running = false;
    for peer in 2..=21 {
        node.receive(peer, Message::Batch(node.create_batch(peer, 6_000)));
    }
    assert_eq!(node.writes.len(), 2);
}

#[test]
fn nodes_with_any_two_heartbeat_intervals_stay_live_for_each_other() {
    let start_node = |heartbeat_interval_ms| {
        let limits = Limits {
            heartbeat_interval_ms,
            ..Limits::default()
        };
        Harness::new(limits, StoredState::default())
    };
    for [sender_ms, receiver_ms] in [[1_000, 150], [150, 40], [2_000, 1]] {
        let (mut sender, mut receiver) = (start_node(sender_ms), start_node(receiver_ms));
        for step in 0..300 {
            sender.advance_time(10);
            receiver.advance_time(10);
            if (sender.sent.drain(..)).any(|message| matches!(message, Message::Heartbeat(_))) {
                receiver.receive(2, Message::Missing(Vec::new()));
            }
            let statuses = receiver.replica.get_status().peers;
            assert!(statuses[0].is_live, "{sender_ms}, {receiver_ms}, {step}");
        }
    }
}

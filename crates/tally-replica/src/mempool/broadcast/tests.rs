use tally_protocol::{Item, ItemKind, LaneIndex, NodeId, SigningKey, Submission, Timestamp};

use super::*;
use crate::harness::{Harness, ROUND};
use crate::ledger::Stage;
use crate::{Action, Deadline, Heartbeat, Limits, StoredState};

/// There is no manifest, so the grace period is zero.
const EXPIRY: Timestamp = Timestamp(10_000);
const NEAR: Timestamp = Timestamp(3_000);

/// Publishes a batch of about 128 KiB.
fn publish_batch(node: &mut Harness, lane: u32) -> BatchId {
    let items = [Item {
        lane: LaneIndex(lane),
        bytes: vec![0; 32 << 10].into(),
    }];
    let create_submission = |seed| {
        let key = SigningKey::from_seed(&[seed; 32]);
        Submission::sign(&node.committee, &key, ItemKind::Bid, ROUND, &items)
            .expect("the item is within the limits")
    };
    let batch = Batch::from_submissions(ItemKind::Bid, (100..104).map(create_submission).collect());
    let (id, replica) = (batch.id(), &mut node.replica);
    replica.mempool.publish_batch(&mut replica.context, batch);
    node.poll();
    id
}

fn count_sent_batches(node: &Harness) -> usize {
    let is_batch = |message: &&Message| matches!(message, Message::Batch(_));
    node.sent.iter().filter(is_batch).count()
}

/// Returns a node at `wall` whose first batch has been in flight for `delay`, and which has then
/// published 19 more, and the ids of all 20.
fn publish_burst(wall: Timestamp, delay: Duration) -> (Harness, Vec<BatchId>) {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.now.wall = wall;
    node.replica.ledger.stage = Stage::Open(Deadline {
        kind: ItemKind::Bid,
        time: EXPIRY,
    });
    let mut ids = vec![publish_batch(&mut node, 0)];
    node.advance_time(delay.as_millis() as u64);
    ids.extend((1..20).map(|lane| publish_batch(&mut node, lane)));
    node.advance_time(20);
    (node, ids)
}

#[test]
fn peer_that_declines_hints_gets_the_same_batch_without_them() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let heartbeat = Heartbeat {
        declines_hints: true,
        ..Heartbeat::default()
    };
    node.receive(5, Message::Heartbeat(heartbeat));
    let unhinted = node.create_bid_batch();
    let hinted =
        Batch::from_screened_submissions(ItemKind::Bid, unhinted.submissions().to_vec(), &[7; 4]);
    let (hinted_bytes, replica) = (hinted.bytes().clone(), &mut node.replica);
    replica.mempool.publish_batch(&mut replica.context, hinted);
    let get_batch = |action| match action {
        Action::Send(
            to,
            crate::Envelope {
                message: Message::Batch(batch),
                ..
            },
        ) => Some((to, batch.id(), batch.bytes().clone())),
        _ => None,
    };
    let sent = Vec::from_iter(
        replica
            .poll_actions(node.now)
            .into_iter()
            .filter_map(get_batch),
    );
    let (id, declining) = (unhinted.id(), NodeId(5).into());
    let others = replica.context.peers().difference(declining);
    assert_eq!(
        sent,
        [
            (declining, id, unhinted.bytes().clone()),
            (others, id, hinted_bytes)
        ]
    );
}

#[test]
fn node_declines_hints_only_while_its_links_limit_it() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let (mempool, context) = (&mut node.replica.mempool, &node.replica.context);
    for peer in (2..=8).map(NodeId) {
        assert!(!mempool.declines_hints(context, 0));
        (mempool.fetcher.congestion).add_sample(context, peer, TARGET_DELAY);
    }
    assert!(mempool.declines_hints(context, 0));
    assert!(!mempool.declines_hints(context, 10_000));
    let (congested, _) = publish_burst(NEAR, CONGESTED_DELAY);
    assert!((congested.replica.mempool).declines_hints(&congested.replica.context, 10_000));
}

#[test]
fn window_applies_only_to_congestion_near_the_expiry() {
    for (wall, delay, expected_count) in [
        (Timestamp(NEAR.0 - 1), CONGESTED_DELAY, 20),
        (NEAR, CONGESTED_DELAY / 2, 20),
        (NEAR, CONGESTED_DELAY, 1),
    ] {
        let (node, _) = publish_burst(wall, delay);
        assert_eq!(count_sent_batches(&node), expected_count);
        assert_eq!(node.replica.mempool.is_congested(), expected_count == 1);
    }
}

/// A screening job's output is an event, and a host reads its clock again before it polls.
#[test]
fn time_between_publication_and_poll_starts_no_window() {
    let (mut node, _) = publish_burst(NEAR, Duration::ZERO);
    let (batch, replica) = (node.create_bid_batch(), &mut node.replica);
    let batch = Batch::from_submissions(ItemKind::Bid, batch.submissions().to_vec());
    replica.mempool.publish_batch(&mut replica.context, batch);
    node.advance_time(1);
    assert_eq!(count_sent_batches(&node), 21);
    assert_eq!(node.replica.mempool.last_delayed_send(), None);
}

#[test]
fn waiting_batch_is_stored_and_announced_but_cannot_be_fetched() {
    let (mut node, ids) = publish_burst(NEAR, CONGESTED_DELAY);
    assert!(node.has_stored(ids[19]));
    assert!(node.sent.iter().any(|message| matches!(
        message,
        Message::Acknowledge(message) if message.statement.batches.contains(&ids[19])
    )));
    node.receive(2, Message::Fetch(vec![ids[0], ids[19]]));
    assert_eq!(node.sent_stored, [(NodeId(2).into(), ids[0])]);
}

#[test]
fn window_outlasts_the_congestion_and_follows_the_delay() {
    let (mut node, ids) = publish_burst(NEAR, CONGESTED_DELAY);
    node.acknowledge(2..=6, ids[0]);
    assert_eq!(count_sent_batches(&node), 1);
    node.acknowledge(7..=7, ids[0]);
    assert!(!node.replica.mempool.is_congested());
    let mut acknowledge_after = |index: usize, delay: Duration| {
        node.advance_time(delay.as_millis() as u64);
        node.acknowledge(2..=7, ids[index]);
        count_sent_batches(&node) - index - 1
    };
    let in_flight_counts = [1, 2, 3, 4].map(|index| acknowledge_after(index, Duration::ZERO));
    assert_eq!(in_flight_counts, [1, 2, 2, 3]);
    let in_flight_counts = [5, 6, 7].map(|index| acknowledge_after(index, TARGET_DELAY));
    assert_eq!(in_flight_counts, [2, 2, 1]);
}

#[test]
fn lost_batch_leaves_the_window_and_can_be_fetched() {
    let (mut node, ids) = publish_burst(NEAR, CONGESTED_DELAY);
    node.advance_time(FLIGHT_TIMEOUT.as_millis() as u64);
    assert_eq!(count_sent_batches(&node), 2);
    let (broadcaster, context) = (&node.replica.mempool.broadcaster, &node.replica.context);
    assert!(broadcaster.is_just_sent(context, &ids[1]));
    node.advance_time(RESEND_DELAY.as_millis() as u64);
    let (broadcaster, context) = (&node.replica.mempool.broadcaster, &node.replica.context);
    assert!(!broadcaster.is_just_sent(context, &ids[1]) && !broadcaster.is_waiting(&ids[1]));
}

#[test]
fn waiting_batches_leave_at_the_expiry() {
    let (mut node, _) = publish_burst(NEAR, CONGESTED_DELAY);
    node.now.wall = EXPIRY;
    node.poll();
    assert_eq!(count_sent_batches(&node), 20);
}

#[test]
fn adopted_batch_is_sent_only_near_the_expiry_and_only_to_peers_without_it() {
    let (mut node, _) = publish_burst(Timestamp(0), Duration::ZERO);
    let batch = node.create_bid_batch();
    node.receive(2, Message::Batch(batch.clone()));
    node.acknowledge(2..=3, batch.id());
    node.receive(4, Message::Missing(Vec::new()));
    assert!(node.replica.mempool.adopt(batch.id()));
    node.poll();
    assert_eq!(node.sent_stored, []);
    node.now.wall = NEAR;
    node.poll();
    assert_eq!(node.sent_stored, [(NodeId(4).into(), batch.id())]);
}

//! What a node sends and proposes while it has a backlog of unordered batches.

use tally_protocol::{Item, LaneIndex, SigningKey, Submission};

use super::*;
use crate::harness::{Harness, ROUND, create_digest};
use crate::{Limits, Replica, StoredState};

/// Returns a node with `batch_count` unordered batches on its disk, and their ids, oldest first.
fn start_with_backlog(batch_count: u32) -> (Harness, Vec<BatchId>) {
    let create_id = |number| BatchId {
        kind: Some(ItemKind::Bid),
        digest: create_digest(number),
    };
    let ids: Vec<_> = (0..batch_count).map(create_id).collect();
    let stored = StoredState {
        batches: ids.clone(),
        ..StoredState::default()
    };
    let mut node = Harness::new(Limits::default(), stored);
    node.advance_time(20);
    node.sent
        .retain(|message| !matches!(message, Message::Acknowledge(_)));
    (node, ids)
}

fn sign_acknowledgement(node: &Harness, signer: u8, ids: &[BatchId]) -> Signed<Acknowledgement> {
    let (round, batches) = (ROUND, ids.to_vec());
    node.sign(signer, Acknowledgement { round, batches })
}

/// Has nodes 2 to 7 acknowledge `ids`, in messages of `chunk_size`.
fn receive_acknowledgements(node: &mut Harness, ids: &[BatchId], chunk_size: usize) {
    for (peer, chunk) in (2..=7).flat_map(|peer| ids.chunks(chunk_size).map(move |ids| (peer, ids)))
    {
        let signed = sign_acknowledgement(node, peer, chunk);
        node.receive(peer, Message::Acknowledge(Arc::new(signed)));
    }
}

/// Removes the sent messages, and returns the ids in the acknowledgements among them.
fn take_acknowledged_ids(node: &mut Harness) -> Vec<BatchId> {
    let get_ids = |message| match message {
        Message::Acknowledge(signed) => signed.statement.batches.clone(),
        _ => Vec::new(),
    };
    node.sent.drain(..).flat_map(get_ids).collect()
}

/// Runs for `duration_ms` while node 8, which acknowledges nothing, is live.
fn run_with_live_peer(node: &mut Harness, duration_ms: u64) -> Vec<BatchId> {
    for _ in 0..duration_ms / 5 {
        node.receive(8, Message::Missing(Vec::new()));
        node.advance_time(5);
    }
    take_acknowledged_ids(node)
}

/// Lets `relay` take one turn, an interval after its last, with node 8 as the only live peer.
fn advance_relay(node: &mut Harness, relay: &mut Relay, frozen: &[BatchId]) {
    node.advance_time(1_000);
    node.sent.clear();
    let Replica { context, log, .. } = &mut node.replica;
    relay.relay_acknowledgements(context, &log.mempool.availability, NodeId(8).into(), frozen);
    node.poll();
}

fn relay_frozen(node: &mut Harness, frozen: &[BatchId]) {
    let mut relay = Relay::default();
    (0..2).for_each(|_| advance_relay(node, &mut relay, frozen));
}

fn freeze_bids(node: &Harness) -> Vec<BatchId> {
    let replica = &node.replica;
    (replica.log.mempool).find_weakly_certified(&replica.context, ItemKind::Bid)
}

#[test]
fn repeats_cover_the_backlog_oldest_first_at_a_rate_that_does_not_depend_on_it() {
    for batch_count in [6_000, 24_000] {
        let (mut node, ids) = start_with_backlog(batch_count);
        let mut repeated = run_with_live_peer(&mut node, 100);
        assert_eq!(repeated.len(), 7 * Acknowledgement::MAX_BATCHES);
        repeated.extend(run_with_live_peer(&mut node, 1_900));
        assert_eq!(repeated[..ids.len()], ids);

        let seconds: Vec<_> = (0..21)
            .map(|_| run_with_live_peer(&mut node, 1_000))
            .collect();
        assert!(seconds.iter().all(|ids| ids.len() <= 1_536));
        let distinct: HashSet<_> = seconds.concat().into_iter().collect();
        assert_eq!(distinct.len(), ids.len());
    }
}

#[test]
fn relay_is_bounded_and_starts_with_the_oldest_batch() {
    for (batch_count, chunk_size, max_message_count) in [(600, 2, 270), (20_000, 256, 21)] {
        let (mut node, ids) = start_with_backlog(batch_count);
        receive_acknowledgements(&mut node, &ids, chunk_size);
        let frozen = freeze_bids(&node);
        assert_eq!(frozen, ids);
        relay_frozen(&mut node, &frozen);
        assert!(node.sent.len() <= max_message_count, "{}", node.sent.len());
        let relayed = take_acknowledged_ids(&mut node);
        assert_eq!(relayed.iter().filter(|id| **id == ids[0]).count(), 7);
        assert!(!relayed.contains(&ids[ids.len() - 1]));
    }
}

#[test]
fn peer_gets_a_relay_only_when_it_stops_acquiring_frozen_batches() {
    let (mut node, ids) = start_with_backlog(4);
    receive_acknowledgements(&mut node, &ids, 1);
    let (frozen, mut relay) = (freeze_bids(&node), Relay::default());
    let is_relayed = |message: &Message| matches!(message, Message::Acknowledge(signed) if signed.signer == NodeId(2));
    for id in &ids[..3] {
        node.acknowledge(8..=8, *id);
        advance_relay(&mut node, &mut relay, &frozen);
        assert!(!node.sent.iter().any(is_relayed));
    }
    advance_relay(&mut node, &mut relay, &frozen);
    node.sent.retain(is_relayed);
    assert_eq!(take_acknowledged_ids(&mut node), ids[3..]);
}

#[test]
fn forged_repeat_does_not_replace_a_signature_of_a_frozen_batch() {
    let (mut node, ids) = start_with_backlog(2);
    receive_acknowledgements(&mut node, &ids[..1], 1);
    let frozen = freeze_bids(&node);
    let mut forged = sign_acknowledgement(&node, 2, &ids);
    forged.signature.0[0] ^= 1;
    node.receive(2, Message::Acknowledge(Arc::new(forged)));
    relay_frozen(&mut node, &frozen);
    let is_valid = |message: &&Message| matches!(message, Message::Acknowledge(signed) if signed.verify(&node.committee).is_ok());
    assert_eq!(node.sent.iter().filter(is_valid).count(), 7);
}

#[test]
fn old_batches_of_a_stalled_proposal_are_acknowledged_again_at_once() {
    let (mut node, ids) = start_with_backlog(20_000);
    node.receive_reports(2..=14);
    let parent = node.commit_blocks(&[(4, NodeSet::default()), (5, NodeSet::default())]);
    node.advance_time(1_000);
    run_with_live_peer(&mut node, 10);
    node.receive(6, Message::Missing(Vec::new()));
    node.sent.clear();
    node.propose(6, 3, parent, ids[19_000..19_100].to_vec());
    assert_eq!(take_acknowledged_ids(&mut node), []);
    node.propose(6, 3, parent, ids[19_000..19_100].to_vec());
    assert_eq!(take_acknowledged_ids(&mut node), ids[19_000..19_100]);
}

#[test]
fn blocks_of_a_backlog_double_from_4_096_to_32_768_items() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let key = SigningKey::from_seed(&[99; 32]);
    let mut ids = Vec::new();
    for lane in (0..382).map(LaneIndex) {
        let bytes = bytes::Bytes::new();
        let items = vec![Item { lane, bytes }; Submission::MAX_ITEMS];
        let submission = Submission::sign(&node.committee, &key, ItemKind::Bid, ROUND, &items);
        let submissions = vec![submission.expect("the items are within the limits")];
        let batch = Arc::new(Batch::from_submissions(ItemKind::Bid, submissions));
        ids.push(batch.id());
        node.acknowledge(2..=15, batch.id());
        node.receive(2, Message::Batch(batch));
    }
    let mempool = &mut node.replica.log.mempool;
    for range in [0..16, 16..48, 48..112, 112..240, 240..368, 368..382] {
        let block = Block {
            height: 1,
            parent: create_digest(0),
            author: NodeId(2),
            unresponsive: NodeSet::default(),
            batches: mempool.select_block_batches(),
        };
        assert_eq!(mempool.mark_ordered(&block), ids[range]);
    }
}

//! Which batches a node pushes, and which it requests from whom.

use tally_protocol::{Item, LaneIndex, SigningKey, Submission, Timestamp};

use super::*;
use crate::harness::{Harness, ROUND};
use crate::{Deadline, Heartbeat, Limits, StoredState};

const CLOSE_TIME: Timestamp = Timestamp(1_000_000);

/// Returns a node during bidding, which hears all of its peers.
fn start_node() -> Harness {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.replica.open_set(Deadline {
        kind: ItemKind::Bid,
        time: CLOSE_TIME,
    });
    run_for(&mut node, 50);
    node
}

fn run_for(node: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        (2..=21).for_each(|peer| node.receive(peer, Message::Missing(Vec::new())));
        node.advance_time(50);
    }
}

/// Returns a batch of about 100 kB that differs for each `number`.
fn create_batch(node: &Harness, number: u32, item_count: usize) -> Arc<Batch> {
    let (lane, bytes) = (LaneIndex(number), vec![0; 100_000 / item_count].into());
    let (key, items) = (
        SigningKey::from_seed(&[99; 32]),
        vec![Item { lane, bytes }; item_count],
    );
    let submission = Submission::sign(&node.committee, &key, ItemKind::Bid, ROUND, &items);
    node.sign_batch(21, submission.unwrap())
}

fn offer_batch(node: &mut Harness, origin: u8, number: u32, delay_ms: u16) -> Arc<Batch> {
    let batch = create_batch(node, number, 1);
    let (id, size) = (batch.id(), batch.bytes().len() as u32);
    node.acknowledge(origin..=origin, id);
    node.receive(origin, Message::Offer(Offer { id, size, delay_ms }));
    batch
}

/// Returns the requests since the last call, each with its peer.
fn take_requests(node: &mut Harness) -> Vec<(u8, BatchId)> {
    node.advance_time(50);
    let list_requests = |(to, message): (NodeSet, _)| match message {
        Message::Fetch { ids, .. } => Vec::from_iter(to.iter().map(|peer| peer.0).cycle().zip(ids)),
        _ => Vec::new(),
    };
    node.addressed.drain(..).flat_map(list_requests).collect()
}

fn get_credit(node: &Harness) -> u32 {
    node.replica
        .log
        .mempool
        .get_credit(&node.replica.context, &node.replica.log.peers)
}

#[test]
fn batches_are_pushed_within_the_credit_and_otherwise_offered_after_their_sync() {
    let mut node = start_node();
    let heartbeat = Heartbeat {
        credit: 150_000,
        ..Heartbeat::default()
    };
    node.receive(2, Message::Heartbeat(heartbeat));
    let publish_batch = |node: &mut Harness, number| {
        let batch = Arc::into_inner(create_batch(node, number, 1)).unwrap();
        let (id, replica) = (batch.id(), &mut node.replica);
        (replica.log.mempool).publish_batch(
            &mut replica.context,
            &CloseView::default(),
            &replica.log.peers,
            batch,
            Duration::ZERO,
        );
        node.advance_time(15);
        let get_sizes = |(to, message): (NodeSet, _)| match message {
            Message::Batch(_) => [to.len(), 0],
            Message::Offer(_) => [0, to.len()],
            _ => [0, 0],
        };
        let sizes = node.addressed.drain(..).map(get_sizes);
        (
            id,
            sizes.fold([0, 0], |sum, size| [sum[0] + size[0], sum[1] + size[1]]),
        )
    };
    let (first_id, counts) = publish_batch(&mut node, 0);
    assert_eq!(counts, [1, 19]);
    assert_eq!(publish_batch(&mut node, 1).1, [1, 19]);
    assert_eq!(publish_batch(&mut node, 2).1, [0, 20]);
    node.acknowledge(2..=2, first_id);
    node.is_disk_running = false;
    assert_eq!(publish_batch(&mut node, 3).1, [1, 0]);
}

#[test]
fn backlog_is_requested_once_and_in_the_order_of_its_delays() {
    let mut node = start_node();
    let delays_ms = [0, 900, 800, 10, 700];
    let batches = Vec::from_iter(
        (0..)
            .zip(delays_ms)
            .map(|(number, delay_ms)| offer_batch(&mut node, 2, number, delay_ms)),
    );
    run_for(&mut node, 1_000);
    assert_eq!(
        (take_requests(&mut node), get_credit(&node)),
        (vec![(2, batches[0].id())], 0)
    );
    let mut requests = Vec::new();
    for index in [0, 3, 4, 2, 1] {
        node.receive(2, Message::Batch(batches[index].clone()));
        requests.extend(take_requests(&mut node));
    }
    run_for(&mut node, 5_000);
    requests.extend(take_requests(&mut node));
    assert_eq!(requests, [3, 4, 2, 1].map(|index| (2, batches[index].id())));
    assert!(get_credit(&node) > 0);
}

#[test]
fn only_a_peer_that_keeps_pushing_without_credit_is_paused() {
    let mut node = start_node();
    for number in 0..5 {
        node.receive(
            2 + number as u8,
            Message::Batch(create_batch(&node, number, 256)),
        );
    }
    assert_eq!(get_credit(&node), 0);
    for number in 10..30 {
        let requested = offer_batch(&mut node, 7, number, 0);
        (node.replica.log.mempool).expedite_batch(&node.replica.context, requested.id());
        run_for(&mut node, 50);
        node.receive(7, Message::Batch(requested));
    }
    for (peer, numbers) in [(8, 30..33), (9, 40..50)] {
        for number in numbers {
            node.receive(peer, Message::Batch(create_batch(&node, number, 1)));
        }
    }
    assert_eq!(node.paused_peers, NodeId(9).into());
}

#[test]
fn seven_peers_that_never_deliver_do_not_delay_another() {
    let mut node = start_node();
    for number in 0..70 {
        offer_batch(&mut node, 2 + number as u8 % 7, number, 0);
    }
    assert_eq!(take_requests(&mut node).len(), 7);
    let batch = offer_batch(&mut node, 9, 70, 0);
    assert_eq!(take_requests(&mut node), [(9, batch.id())]);
}

#[test]
fn unanswered_requests_take_no_part_of_the_window() {
    let mut node = start_node();
    (0..60).for_each(|number| _ = offer_batch(&mut node, 2 + number as u8 % 6, number, 0));
    take_requests(&mut node);
    let batches = Vec::from_iter((60..80).map(|number| offer_batch(&mut node, 9, number, 0)));
    let mut counts = Vec::new();
    for _ in 0..4 {
        let requests = take_requests(&mut node);
        counts.push(requests.len());
        for batch in (batches.iter()).filter(|batch| requests.contains(&(9, batch.id()))) {
            node.receive(9, Message::Batch(batch.clone()));
        }
    }
    assert_eq!(counts, [1, 1, 2, 4]);
}

#[test]
fn hints_are_declined_only_on_a_full_link() {
    for (batch_count, expected) in [(1, true), (2, false)] {
        let mut node = start_node();
        let ids =
            Vec::from_iter((0..batch_count).map(|number| create_batch(&node, number, 1).id()));
        let replica = &mut node.replica;
        for id in ids {
            (replica.log.mempool.fetcher).add_holder(&replica.context, id, NodeId(2));
        }
        run_for(&mut node, 2_100);
        let get_flag = |(_, message): (NodeSet, _)| match message {
            Message::Fetch { with_hints, .. } => Some(with_hints),
            _ => None,
        };
        assert_eq!(node.addressed.drain(..).find_map(get_flag), Some(expected));
    }
}

#[test]
fn ordered_batch_of_a_slow_origin_is_requested_from_one_other_holder_at_once() {
    for is_offered in [true, false] {
        let mut node = start_node();
        let id = match is_offered {
            true => offer_batch(&mut node, 2, 0, 0).id(),
            false => create_batch(&node, 0, 1).id(),
        };
        assert_eq!(take_requests(&mut node).len(), usize::from(is_offered));
        node.acknowledge(3..=9, id);
        let mut require_batch = || {
            (node.replica.log.mempool).require(&node.replica.context, id);
            take_requests(&mut node)
        };
        assert!(matches!(require_batch()[..], [(3..=9, _)]));
        assert_eq!(require_batch(), []);
    }
}

#[test]
fn batch_that_may_have_been_pushed_is_requested_late_and_from_one_holder_at_a_time() {
    let mut node = start_node();
    let id = create_batch(&node, 0, 1).id();
    node.acknowledge(2..=3, id);
    run_for(&mut node, 200);
    assert_eq!(take_requests(&mut node), []);
    run_for(&mut node, 1_850);
    let [(first_peer, _)] = take_requests(&mut node)[..] else {
        panic!("expected one request");
    };
    run_for(&mut node, 200);
    assert_eq!(take_requests(&mut node), [(5 - first_peer, id)]);
    node.receive(5 - first_peer, Message::Missing(vec![id]));
    assert_eq!(take_requests(&mut node), []);
    run_for(&mut node, 200);
    assert_eq!(take_requests(&mut node).len(), 1);
}

#[test]
fn required_batch_is_requested_from_other_peers_once_its_holder_is_silent() {
    let mut node = start_node();
    offer_batch(&mut node, 2, 0, 0);
    let id = offer_batch(&mut node, 2, 1, 0).id();
    node.replica.log.mempool.require(&node.replica.context, id);
    node.poll();
    take_requests(&mut node);
    (node.replica).handle_event(node.now, crate::Event::Disconnected(NodeId(2)));
    node.poll();
    assert!(matches!(take_requests(&mut node)[..], [(3.., requested)] if requested == id));
}

#[test]
fn busy_workers_defer_new_batches_until_a_client_asks_or_the_deadline_passes() {
    let mut node = start_node();
    for number in 0..5 {
        node.receive(2, Message::Batch(create_batch(&node, number, 256)));
    }
    let ids = [3, 4].map(|origin| offer_batch(&mut node, origin, origin.into(), 0).id());
    run_for(&mut node, 5_000);
    assert_eq!(
        (take_requests(&mut node), get_credit(&node)),
        (Vec::new(), 0)
    );
    assert!(
        node.replica
            .log
            .mempool
            .expedite_batch(&node.replica.context, ids[1])
    );
    node.poll();
    assert_eq!(take_requests(&mut node), [(4, ids[1])]);
    let backlog = node.replica.shard.execution_mut().backlog();
    node.receive(4, Message::Batch(create_batch(&node, 4, 1)));
    assert_eq!(node.replica.shard.execution_mut().backlog(), backlog);
    node.now.wall = CLOSE_TIME;
    node.poll();
    assert_eq!(take_requests(&mut node), [(3, ids[0])]);
}

#[test]
fn backlog_stays_announced_while_many_later_batches_pass() {
    let mut node = start_node();
    let id = offer_batch(&mut node, 2, 0, 0).id();
    for chunk_index in 0..70 {
        let digests =
            (0..256).map(|index| crate::harness::create_digest(256 * chunk_index + index));
        let batches = Vec::from_iter(digests.map(|digest| BatchId { digest, ..id }));
        for peer in 2..=8 {
            let statement = Acknowledgement {
                round: ROUND,
                batches: batches.clone(),
            };
            node.receive(
                peer,
                Message::Acknowledge(Arc::new(node.sign(peer, statement))),
            );
        }
    }
    assert_eq!(
        node.replica.log.mempool.availability.get_acknowledgers(&id),
        NodeId(2).into()
    );
}

/// From seed 20013388. Node 2 has lost 20 batches, whose retries alone would take all of its requests.
#[test]
fn batches_that_their_holder_has_lost_do_not_starve_its_others() {
    for are_expedited in [false, true] {
        let mut node = start_node();
        for number in 0..20 {
            let id = offer_batch(&mut node, 2, number, 0).id();
            if are_expedited {
                node.replica
                    .log
                    .mempool
                    .expedite_batch(&node.replica.context, id);
            }
        }
        let intact_id = offer_batch(&mut node, 2, 20, 1).id();
        let is_requested = (0..40).any(|_| {
            let ids = Vec::from_iter(take_requests(&mut node).into_iter().map(|(_, id)| id));
            node.receive(2, Message::Missing(ids.clone()));
            ids.contains(&intact_id)
        });
        assert!(is_requested, "are_expedited: {are_expedited}");
    }
}

/// From seeds 20003880 and 20014880.
#[test]
fn record_beyond_its_signers_quota_is_fetched_again_only_with_a_weak_certificate() {
    let limits = Limits {
        max_uncertified_bytes: 1_000,
        ..Limits::default()
    };
    let mut node = Harness::new(limits, StoredState::default());
    node.receive(9, Message::Batch(node.create_batch(9, 2_000)));
    let record = node.create_batch(9, 3_000);
    node.acknowledge(2..=2, record.id());
    run_for(&mut node, 500);
    assert_eq!(take_requests(&mut node), [(2, record.id())]);
    node.receive(2, Message::Batch(record.clone()));
    node.acknowledge(2..=2, record.id());
    run_for(&mut node, 3_000);
    assert_eq!(take_requests(&mut node), []);
    node.acknowledge(2..=8, record.id());
    run_for(&mut node, 500);
    assert_eq!(take_requests(&mut node).len(), 1);
}

#[test]
fn requests_near_the_deadline_wait_for_a_heartbeat_that_followed_the_last_one() {
    let mut node = start_node();
    node.now.wall = Timestamp(CLOSE_TIME.0 - 3_000);
    (2..=8).for_each(|origin| _ = offer_batch(&mut node, origin, origin.into(), 0));
    run_for(&mut node, 300);
    assert_eq!(take_requests(&mut node).len(), 1);
    let heartbeat = Heartbeat {
        echo: Some(node.replica.context.clock.get_monotonic_time(node.now)),
        ..Heartbeat::default()
    };
    node.receive(9, Message::Heartbeat(heartbeat));
    assert_eq!(take_requests(&mut node).len(), 1);
}

#[test]
fn requested_batch_is_stored_although_the_disk_has_fallen_behind() {
    let mut node = start_node();
    node.replica.context.config.limits.max_unsynced_bytes = 50_000;
    let requested = offer_batch(&mut node, 2, 0, 0);
    assert_eq!(take_requests(&mut node), [(2, requested.id())]);
    node.is_disk_running = false;
    let batches = [
        create_batch(&node, 1, 1),
        create_batch(&node, 2, 1),
        requested,
    ];
    let receive_batch = |batch: Arc<Batch>| {
        node.receive(2, Message::Batch(batch.clone()));
        node.replica.log.mempool.contains(&batch.id())
    };
    assert_eq!(batches.map(receive_batch), [true, false, true]);
}

#[test]
fn own_batch_of_an_earlier_run_is_written_again() {
    let mut node = start_node();
    let batch = Arc::into_inner(create_batch(&node, 0, 1)).unwrap();
    let (size, replica) = (batch.bytes().len(), &mut node.replica);
    let mut mempool = Mempool::new(&[batch.id()]);
    mempool.publish_batch(
        &mut replica.context,
        &CloseView::default(),
        &replica.log.peers,
        batch,
        Duration::ZERO,
    );
    assert_eq!(mempool.store.unsynced_bytes(), size);
}

#[test]
fn unreadable_unordered_batch_is_requested_only_after_an_acknowledgement() {
    let mut node = start_node();
    let batch = create_batch(&node, 0, 1);
    let id = batch.id();
    node.receive(2, Message::Batch(batch));
    let replica = &mut node.replica;
    assert!(replica.log.mempool.is_synced(&replica.context, &id));
    replica.log.mempool.handle_unreadable(&replica.context, id);
    run_for(&mut node, 1_000);
    assert_eq!(take_requests(&mut node), []);
    offer_batch(&mut node, 3, 0, 0);
    assert_eq!(take_requests(&mut node), [(3, id)]);
}

#[test]
fn lost_batches_that_another_holder_withholds_starve_no_intact_batch() {
    let mut node = start_node();
    for number in 0..100 {
        let id = offer_batch(&mut node, 2, number, 0).id();
        node.acknowledge(3..=3, id);
    }
    let intact_id = offer_batch(&mut node, 2, 100, 10).id();
    let is_requested = (0..400).any(|_| {
        node.receive(3, Message::Missing(Vec::new()));
        let requests = take_requests(&mut node).into_iter();
        let ids = Vec::from_iter(requests.filter_map(|(peer, id)| (peer == 2).then_some(id)));
        node.receive(2, Message::Missing(ids.clone()));
        ids.contains(&intact_id)
    });
    assert!(is_requested);
}

#[test]
fn holder_that_lacks_a_batch_does_not_delay_it_at_another() {
    let mut node = start_node();
    let batches = [0, 1, 2].map(|number| offer_batch(&mut node, 2, number, number as u16));
    node.acknowledge(3..=3, batches[1].id());
    assert_eq!(
        take_requests(&mut node),
        [(2, batches[0].id()), (3, batches[1].id())]
    );
    node.receive(3, Message::Missing(vec![batches[1].id()]));
    node.receive(2, Message::Batch(batches[0].clone()));
    assert_eq!(take_requests(&mut node)[0], (2, batches[1].id()));
}

/// The link delivers one reply in 5 s, in the order of the requests.
#[test]
fn slow_holder_is_not_asked_again_for_batches_that_are_on_their_way() {
    let mut node = start_node();
    let batches = Vec::from_iter((0..20).map(|number| offer_batch(&mut node, 2, number, 0)));
    let (mut replies, mut reply_count) = (std::collections::VecDeque::new(), 0);
    while reply_count < 30 && !batches.iter().all(|batch| node.has_stored(batch.id())) {
        run_for(&mut node, 5_000);
        replies.extend(take_requests(&mut node));
        let (_, id) = replies.pop_front().expect("the link is not idle");
        let batch = batches.iter().find(|batch| batch.id() == id).unwrap();
        node.receive(2, Message::Batch(batch.clone()));
        reply_count += 1;
    }
    assert!(reply_count <= 24, "{reply_count} replies");
}

/// If all nodes took the same order, the origin would send every copy itself.
#[test]
fn backlog_after_the_deadline_is_shuffled_and_its_origin_sends_only_what_no_other_peer_has() {
    let mut node = start_node();
    let batches =
        Vec::from_iter((0..20).map(|number| offer_batch(&mut node, 2, number, number as u16)));
    assert_eq!(take_requests(&mut node), [(2, batches[0].id())]);
    node.now.wall = CLOSE_TIME + Duration::from_millis(1);
    batches[1..6]
        .iter()
        .for_each(|batch| node.acknowledge(3..=3, batch.id()));
    node.receive(2, Message::Batch(batches[0].clone()));
    let get_index = |(peer, id): (u8, BatchId)| {
        batches
            .iter()
            .position(|batch| peer == 2 && batch.id() == id)
    };
    let indices = Vec::from_iter(take_requests(&mut node).into_iter().filter_map(get_index));
    assert!(matches!(indices[..], [7..20]), "{indices:?}");
}

//! What an entry node publishes, and when.

use rand_core::SeedableRng;
use tally_crypto::bid::{encrypt_bid, forge_bid};
use tally_crypto::threshold::TransportSecret;
use tally_protocol::{
    Carrier, CertifiedRound, Item, Lane, LaneIndex, Manifest, NodeId, NodeSet, RoundKeys,
    SigningKey, Timestamp,
};

use super::load::CommitteeLoad;
use super::*;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::ledger::Stage;
use crate::{BatchId, BatchSource, Deadline, Event, Message, Write};

const CLOSE_TIME: Timestamp = Timestamp(1_000_000);
const LANE_COUNT: u32 = 600;

struct EmptyDisk;

impl BatchSource for EmptyDisk {
    fn read_batch(&self, _: &BatchId) -> Option<Arc<Batch>> {
        None
    }
}

fn create_rng() -> rand_chacha::ChaCha8Rng {
    rand_chacha::ChaCha8Rng::seed_from_u64(1)
}

fn derive_carrier_key(carrier: u8) -> SigningKey {
    derive_key(100 + carrier)
}

struct EntryNode {
    node: Harness,
    round: Arc<VerifiedRound>,
    request_count: u64,
}

impl EntryNode {
    fn start() -> Self {
        let (mut node, _) = Harness::start_voting();
        let create_carrier = |index| Carrier {
            id: format!("C{index}"),
            public_key: derive_carrier_key(index).public_key(),
        };
        let manifest = Arc::new(Manifest {
            close_time: CLOSE_TIME,
            step_count: 2,
            steps_per_element: 2,
            lanes: vec![Lane::default(); LANE_COUNT as usize],
            carriers: (0..3).map(create_carrier).collect(),
            ..Manifest::default()
        });
        let statement = RoundKeys {
            round: ROUND,
            manifest: manifest.get_digest(),
            transport_keys: Vec::new(),
            dealers: NodeSet::default(),
            confirmations: NodeSet::default(),
            key_set: create_digest(0),
            encryption_keys: vec![TransportSecret::generate(&mut create_rng()).public_key()],
        };
        let sign = |signer| {
            (
                NodeId(signer),
                node.sign(signer, statement.clone()).signature,
            )
        };
        let signatures = (1..=14).map(sign).collect();
        let keys = Certificate {
            statement,
            signatures,
        };
        let round = VerifiedRound::new(&node.committee, CertifiedRound { manifest, keys });
        let round = Arc::new(round.expect("the round is certified"));
        node.replica.checkpointer.round = Some(round.clone());
        node.replica.ledger.stage = Stage::Open(Deadline {
            kind: ItemKind::Bid,
            time: CLOSE_TIME,
        });
        node.poll();
        Self {
            node,
            round,
            request_count: 0,
        }
    }

    /// Returns a node that has screened 576 bids of carrier 0.
    fn start_with_fleet() -> Self {
        let mut entry = Self::start();
        entry.submit_valid_bids(0, 0..576);
        entry.node.advance_time(50);
        (0..10).for_each(|_| entry.finish_jobs());
        entry
    }

    fn list_stored_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.node.writes.iter().filter_map(|write| match write {
            Write::Batch(batch) if batch.record().is_none() => Some(batch),
            _ => None,
        })
    }

    fn create_bid(&self, carrier: u8, lane: u32, is_valid: bool) -> Item {
        let (key, lane) = (derive_carrier_key(carrier), LaneIndex(lane));
        let context = self.round.get_bid_context(&key.public_key(), lane);
        let (encryption_key, rng) = (self.round.encryption_key(), &mut create_rng());
        let bytes = if is_valid {
            encrypt_bid(
                encryption_key,
                &key.derive_root_secret(),
                &context,
                None,
                rng,
            )
            .expect("no step is needed")
            .0
        } else {
            forge_bid(encryption_key, &context, rng)
        };
        Item {
            lane,
            bytes: bytes.into(),
        }
    }

    fn submit_items(&mut self, carrier: u8, items: &[Item]) {
        let key = derive_carrier_key(carrier);
        let submission = Submission::sign(&self.node.committee, &key, ItemKind::Bid, ROUND, items);
        self.request_count += 1;
        let event = Event::Request {
            id: RequestId(self.request_count),
            request: Request::Submit(submission.expect("the items are within the limits")),
            max_wait: Duration::from_secs(5),
        };
        self.node.replica.handle_event(self.node.now, event);
        self.node.poll();
    }

    fn submit_valid_bids(&mut self, carrier: u8, lanes: std::ops::Range<u32>) {
        let items: Vec<_> = lanes
            .map(|lane| self.create_bid(carrier, lane, true))
            .collect();
        items
            .chunks(32)
            .for_each(|items| self.submit_items(carrier, items));
    }

    /// Submits new items of one byte, and returns the error if they are not admitted.
    fn submit_malformed_bids(&mut self, carrier: u8, item_count: u32) -> Option<ErrorCode> {
        let bytes = bytes::Bytes::from(vec![self.request_count as u8]);
        let create_item = |lane| Item {
            lane: LaneIndex(lane),
            bytes: bytes.clone(),
        };
        self.submit_items(
            carrier,
            &(0..item_count).map(create_item).collect::<Vec<_>>(),
        );
        let mut responses = self.node.responses.drain(..);
        responses.find_map(Result::err).map(|error| error.code)
    }

    /// Finishes the screening jobs that have started.
    fn finish_jobs(&mut self) {
        for job in std::mem::take(&mut self.node.jobs) {
            let output = job.run(&EmptyDisk, &mut create_rng());
            self.node
                .replica
                .handle_event(self.node.now, Event::JobDone(output));
        }
        self.node.poll();
    }

    fn take_batches(&mut self) -> Vec<Arc<Batch>> {
        let get_batch = |message| match message {
            Message::Batch(batch) => Some(batch).filter(|batch| batch.record().is_none()),
            _ => None,
        };
        self.node.sent.drain(..).filter_map(get_batch).collect()
    }

    /// Returns the number of items and of hints of each batch that was sent since the last call.
    fn take_batch_sizes(&mut self) -> Vec<(usize, usize)> {
        let get_sizes = |batch: &Arc<Batch>| (batch.item_count(), batch.get_hints().len());
        self.take_batches().iter().map(get_sizes).collect()
    }
}

#[test]
fn invalid_bids_are_omitted_and_refused_with_their_reasons() {
    let mut entry = EntryNode::start();
    let mut items = [(0, false), (1, true), (LANE_COUNT, true), (3, true)]
        .map(|(lane, is_valid)| entry.create_bid(0, lane, is_valid));
    items[3].bytes.truncate(10);
    entry.submit_items(0, &items);
    assert_eq!(entry.take_batch_sizes(), []);
    entry.finish_jobs();
    let batch = entry.take_batches().remove(0);
    assert!(batch.items().map(|(_, item)| item).eq([&items[1]]));
    assert_eq!(
        batch.get_hints().concat().len(),
        entry.round.layout().hints_size()
    );

    entry.node.advance_time(5_000);
    let answers = entry
        .node
        .responses
        .remove(0)
        .expect("the submission is admitted");
    let expected = [
        Answer::Refused(Reason::InvalidProof),
        Answer::Unknown,
        Answer::Refused(Reason::UnknownLane),
        Answer::Refused(Reason::Malformed),
    ];
    assert!(
        answers
            .items
            .into_iter()
            .map(|(_, answer)| answer)
            .eq(expected)
    );
}

#[test]
fn stalled_screening_publishes_each_bid_once_and_unscreened() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..2);
    entry.node.advance_time(400);
    entry.submit_valid_bids(1, 0..3);
    entry.finish_jobs();
    assert_eq!(entry.take_batch_sizes(), [(2, 0), (3, 0)]);
}

#[test]
fn fleet_is_stored_at_once_and_published_after_a_later_small_submission() {
    let mut entry = EntryNode::start_with_fleet();
    let stored_count: usize = entry
        .list_stored_batches()
        .map(|batch| batch.item_count())
        .sum();
    assert_eq!(stored_count, 576);
    let is_acknowledged = |entry: &EntryNode, id| {
        let mut sent = entry.node.sent.iter();
        sent.any(|message| matches!(message, Message::Acknowledge(signed) if signed.statement.batches.contains(&id)))
    };
    let last_id = entry
        .list_stored_batches()
        .last()
        .expect("there are batches")
        .id();
    entry.node.advance_time(50);
    assert!(!is_acknowledged(&entry, last_id));
    let early_sizes = entry.take_batch_sizes();
    entry.submit_valid_bids(1, 0..5);
    entry.finish_jobs();
    assert_eq!(entry.take_batch_sizes(), [(5, 5)]);

    entry.node.now.wall = CLOSE_TIME;
    entry.node.poll();
    entry.node.advance_time(50);
    assert!(is_acknowledged(&entry, last_id));
    let sizes = [early_sizes, entry.take_batch_sizes()].concat();
    assert_eq!(
        sizes
            .iter()
            .map(|(_, hint_count)| hint_count)
            .sum::<usize>(),
        576
    );
}

#[test]
fn fleet_waits_while_the_committee_is_loaded_but_not_for_ever() {
    let mut entry = EntryNode::start();
    for digest in (0..30).map(create_digest) {
        let kind = Some(ItemKind::Bid);
        entry.node.acknowledge(2..=2, BatchId { kind, digest });
    }
    entry.submit_valid_bids(0, 0..576);
    (0..10).for_each(|_| entry.finish_jobs());
    let mut count_published_items = |duration_ms, last_live_node| {
        for _ in 0..duration_ms / 100 {
            (2..=last_live_node)
                .for_each(|peer| entry.node.receive(peer, Message::Missing(Vec::new())));
            entry.node.advance_time(100);
            entry.finish_jobs();
        }
        entry
            .take_batch_sizes()
            .iter()
            .map(|(item_count, _)| item_count)
            .sum::<usize>()
    };
    assert_eq!(count_published_items(1_700, 14), 64);
    assert_eq!(count_published_items(200, 14), 32);
    // Without a quorum, nothing is held.
    assert_eq!(count_published_items(600, 13), 480);
}

#[test]
fn estimated_latency_is_the_unsigned_items_divided_by_the_throughput() {
    let (mut node, _) = Harness::start_voting();
    let (replica, mut load) = (&mut node.replica, CommitteeLoad::default());
    for (time_ms, ordered_totals, signed_height, expected_ms) in [
        (0, (1, 1_024), 0, 500),
        (100, (2, 11_024), 2, 0),
        (200, (3, 13_780), 2, 250),
        (1_200, (3, 13_780), 2, 1_345),
        (5_200, (3, 13_780), 2, 0),
    ] {
        replica.context.now.monotonic = Duration::from_millis(time_ms);
        load.update(replica.context.now.monotonic, ordered_totals, signed_height);
        let latency = load.estimate_latency(&replica.context, &replica.mempool, Duration::MAX);
        assert!(
            latency.as_millis().abs_diff(expected_ms) <= 1,
            "{latency:?} at {time_ms} ms"
        );
    }
}

#[test]
fn held_batch_that_another_node_publishes_is_acknowledged() {
    let mut entry = EntryNode::start_with_fleet();
    let id = entry
        .list_stored_batches()
        .last()
        .expect("there are batches")
        .id();
    entry.node.acknowledge(2..=2, id);
    entry.node.advance_time(50);
    let acknowledgers = entry.node.sent.iter().filter_map(|message| match message {
        Message::Acknowledge(signed) if signed.statement.batches.contains(&id) => {
            Some(signed.signer)
        }
        _ => None,
    });
    assert!(acknowledgers.eq([NodeId(1)]));
}

#[test]
fn bids_that_wait_for_screening_leave_unscreened_at_the_deadline() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..256);
    entry.node.now.wall = CLOSE_TIME;
    entry.node.poll();
    let sizes = entry.take_batch_sizes();
    assert_eq!(
        sizes
            .iter()
            .map(|(item_count, _)| item_count)
            .sum::<usize>(),
        256
    );
    entry.finish_jobs();
    assert_eq!(entry.take_batch_sizes(), []);
}

#[test]
fn flood_of_a_penalized_carrier_is_declined_and_never_published() {
    // The queue is full at 512 items, or at what can be screened in the 50 ms before the close.
    for (item_count, time_left_ms, admitted_count) in [(64, 60_000, 8), (20, 50, 2)] {
        let mut entry = EntryNode::start();
        entry.submit_malformed_bids(0, 17);
        entry.finish_jobs();
        entry.node.now.wall = Timestamp(CLOSE_TIME.0 - time_left_ms);
        let mut submit = || entry.submit_malformed_bids(0, item_count);
        assert!((0..admitted_count).all(|_| submit().is_none()));
        assert_eq!(submit(), Some(ErrorCode::QuotaExceeded));

        entry.node.advance_time(50);
        entry.submit_valid_bids(1, 0..1);
        (0..10).for_each(|_| entry.finish_jobs());
        assert_eq!(entry.take_batch_sizes(), [(1, 1)]);
    }
}

#[test]
fn carrier_whose_bids_are_mostly_valid_is_not_penalized() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..32);
    entry.finish_jobs();
    entry.node.advance_time(1_000);
    entry.submit_malformed_bids(0, 32);
    entry.finish_jobs();
    entry.node.now.wall = Timestamp(CLOSE_TIME.0 - 1);
    assert!((0..10).all(|_| entry.submit_malformed_bids(0, 64).is_none()));
}

#[test]
fn undecided_items_of_a_carrier_are_bounded_until_they_are_decided() {
    let mut entry = EntryNode::start();
    let mut submit = || entry.submit_malformed_bids(0, 107);
    assert!((0..8).all(|_| submit().is_none()));
    assert_eq!(submit(), Some(ErrorCode::QuotaExceeded));
    assert_eq!(entry.submit_malformed_bids(1, 1), None);
    (0..10).for_each(|_| entry.finish_jobs());
    assert_eq!(entry.submit_malformed_bids(0, 107), None);
}

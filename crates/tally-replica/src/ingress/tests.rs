//! What an entry node publishes, and when.

mod arrivals;
mod overrun;

use rand_core::SeedableRng;
use tally_crypto::bid::{encrypt_bid, forge_bid};
use tally_crypto::threshold::TransportSecret;
use tally_protocol::api::OutcomesRequest;
use tally_protocol::{
    Carrier, CertifiedRound, Item, Lane, LaneIndex, Manifest, NodeId, NodeSet, ReceiptDelay,
    RoundKeys, SigningKey, Timestamp,
};

use super::*;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::{BatchId, BatchSource, Deadline, Event, Heartbeat, Message, Write};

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

impl Harness {
    /// Returns a certified round with three carriers.
    pub(crate) fn create_round(&self) -> Arc<VerifiedRound> {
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
            shard_keys: Vec::new(),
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
                self.sign(signer, statement.clone()).signature,
            )
        };
        let signatures = (1..=14).map(sign).collect();
        let keys = Certificate {
            statement,
            signatures,
        };
        let round = VerifiedRound::new(&self.committee, CertifiedRound { manifest, keys });
        Arc::new(round.expect("the round is certified"))
    }
}

struct EntryNode {
    node: Harness,
    round: Arc<VerifiedRound>,
    request_count: u64,
    taken_batch_count: usize,
}

impl EntryNode {
    fn start() -> Self {
        let mut entry = Self::start_unconfirmed();
        entry.receive_heartbeats(2..=7, entry.node.now.wall);
        entry
    }

    /// Delivers a fresh heartbeat of each of `peers`, whose clocks show `time`.
    fn receive_heartbeats(&mut self, peers: std::ops::RangeInclusive<u8>, time: Timestamp) {
        let heartbeat = Heartbeat {
            echo: Some((self.node.replica.context.clock).get_monotonic_time(self.node.now)),
            time,
            corrected_time: time,
            is_receiver_live: true,
            ..Heartbeat::default()
        };
        peers.for_each(|peer| {
            self.node
                .receive(peer, Message::Heartbeat(heartbeat.clone()))
        });
    }

    fn disconnect_peers(&mut self, peers: std::ops::RangeInclusive<u8>) {
        for peer in peers.map(NodeId) {
            (self.node.replica).handle_event(self.node.now, Event::Disconnected(peer));
        }
        self.node.poll();
    }

    /// Returns a node that has had no heartbeat.
    fn start_unconfirmed() -> Self {
        let (mut node, _) = Harness::start_voting();
        let round = node.create_round();
        node.replica.coordinator.set_round(round.clone());
        node.replica.context.set_manifest(round.manifest());
        node.replica.open_set(Deadline {
            kind: ItemKind::Bid,
            time: CLOSE_TIME,
        });
        node.poll();
        Self {
            node,
            round,
            request_count: 0,
            taken_batch_count: 0,
        }
    }

    fn list_stored_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.node.writes.iter().filter_map(|write| match write {
            Write::Batch(batch) if batch.record().is_none() => Some(batch),
            _ => None,
        })
    }

    fn create_priced_bid(&self, carrier: u8, lane: u32, step: Option<u16>) -> Item {
        let (key, lane) = (derive_carrier_key(carrier), LaneIndex(lane));
        let context = self.round.get_bid_context(&key.public_key(), lane);
        let (secret, rng) = (key.derive_root_secret(), &mut create_rng());
        let bid = encrypt_bid(self.round.encryption_key(), &secret, &context, step, rng);
        let bytes = bid.expect("the round has the step").0.into();
        Item { lane, bytes }
    }

    fn create_bid(&self, carrier: u8, lane: u32, is_valid: bool) -> Item {
        if is_valid {
            return self.create_priced_bid(carrier, lane, None);
        }
        let (key, lane) = (derive_carrier_key(carrier).public_key(), LaneIndex(lane));
        let context = self.round.get_bid_context(&key, lane);
        let bytes = forge_bid(self.round.encryption_key(), &context, &mut create_rng()).into();
        Item { lane, bytes }
    }

    fn sign_items(&self, carrier: u8, items: &[Item]) -> Submission {
        let key = derive_carrier_key(carrier);
        let submission = Submission::sign(&self.node.committee, &key, ItemKind::Bid, ROUND, items);
        submission.expect("the items are within the limits")
    }

    /// Sends a `request` whose last byte was read `age_ms` ago.
    fn send_request(&mut self, request: Request, age_ms: u64) {
        self.send_delayed_request(request, age_ms, 0);
    }

    fn send_delayed_request(&mut self, request: Request, age_ms: u64, read_delay_ms: u64) {
        self.request_count += 1;
        let event = Event::Request {
            id: RequestId(self.request_count),
            request,
            max_wait: Duration::from_secs(5),
            reports_lag: false,
            age: Duration::from_millis(age_ms),
            read_delay: Duration::from_millis(read_delay_ms),
            authentication: None,
        };
        self.node.replica.handle_event(self.node.now, event);
        self.node.poll();
    }

    fn submit_items(&mut self, carrier: u8, items: &[Item]) {
        self.send_request(Request::Submit(self.sign_items(carrier, items)), 0);
    }

    fn query_submission(&mut self, submission: &Submission, batch: Option<BatchId>) {
        self.query_upload(submission, batch, None);
    }

    fn query_upload(
        &mut self,
        submission: &Submission,
        batch: Option<BatchId>,
        entry_node: Option<NodeId>,
    ) {
        let query = OutcomesRequest {
            kind: ItemKind::Bid,
            ids: submission.header().item_ids.clone(),
            submission: Some(submission.id()),
            batch: batch.map(|id| id.digest),
            entry_node,
            arrival: None,
        };
        self.send_request(
            Request::Query {
                round: ROUND,
                query,
            },
            0,
        );
    }

    /// Returns the storage state in each response since the last call.
    fn take_states(&mut self) -> Vec<StorageState> {
        let responses = self.node.responses.drain(..);
        Vec::from_iter(responses.map(|response| response.unwrap().storage.unwrap().state))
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
        let batches = Vec::from_iter(
            self.list_stored_batches()
                .skip(self.taken_batch_count)
                .cloned(),
        );
        self.taken_batch_count += batches.len();
        batches
    }

    /// Returns the number of items and of hints of each batch that was published since the last call.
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
fn bulk_upload_is_announced_at_once_and_offered_behind_a_later_small_submission() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..576);
    entry.submit_valid_bids(1, 0..5);
    for _ in 0..12 {
        entry.node.receive(2, Message::Missing(Vec::new()));
        entry.finish_jobs();
        entry.node.advance_time(50);
    }
    let (batches, sent) = (entry.take_batches(), &entry.node.sent);
    assert_eq!(
        batches
            .iter()
            .map(|batch| batch.item_count())
            .sum::<usize>(),
        581
    );
    let get_delay_ms = |id: BatchId| {
        let is_announcement = |message: &Message| matches!(message, Message::Acknowledge(signed) if signed.statement.batches.contains(&id));
        assert!(sent.iter().any(is_announcement));
        sent.iter().find_map(|message| match message {
            Message::Offer(offer) if offer.id == id => Some(offer.delay_ms),
            _ => None,
        })
    };
    let small_index = batches
        .iter()
        .position(|batch| batch.item_count() % 32 == 5)
        .unwrap();
    assert!(small_index <= 2 && batches.len() > 5);
    assert_eq!(get_delay_ms(batches[small_index].id()), Some(0));
    assert!(get_delay_ms(batches[batches.len() - 1].id()) > Some(1_500));
}

#[test]
fn backlog_that_no_peer_has_fetched_is_no_reason_to_decline() {
    let mut entry = EntryNode::start();
    entry
        .node
        .replica
        .context
        .config
        .limits
        .max_uncertified_bytes = 1;
    for carrier in 0..3 {
        entry.submit_valid_bids(carrier, 0..2);
        entry.node.advance_time(50);
        entry.finish_jobs();
    }
    entry.node.advance_time(5_000);
    assert_eq!(entry.take_states(), [StorageState::Stored; 3]);
}

#[test]
fn deadline_applies_to_the_time_at_which_the_request_was_read() {
    let mut entry = EntryNode::start();
    entry.node.now.wall = CLOSE_TIME + Duration::from_millis(300);
    for (lane, age_ms, batch_count) in [(0, 300, 0), (1, 301, 1)] {
        let submission = entry.sign_items(0, &[entry.create_bid(0, lane, true)]);
        entry.send_request(Request::Submit(submission), age_ms);
        assert_eq!(entry.take_batches().len(), batch_count);
    }
}

#[test]
fn query_gets_missing_at_once_unless_the_batch_is_announced_and_arrives() {
    let mut entry = EntryNode::start();
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    let batch = entry.node.sign_batch(2, submission.clone());
    entry.query_submission(&submission, Some(batch.id()));
    assert_eq!(entry.take_states(), [StorageState::Missing]);

    // The origin announces the batch and withholds it, and then names one without the submission.
    let other_batch = entry.node.create_bid_batch();
    for id in [batch.id(), other_batch.id()] {
        entry.node.acknowledge(2..=2, id);
        entry.query_submission(&submission, Some(id));
    }
    entry.node.receive(2, Message::Batch(other_batch));
    assert_eq!(entry.take_states(), []);
    entry.node.advance_time(5_000);
    assert_eq!(entry.take_states(), [StorageState::Missing; 2]);

    entry.node.acknowledge(2..=2, batch.id());
    entry.query_submission(&submission, Some(batch.id()));
    entry.node.receive(2, Message::Batch(batch));
    entry.node.advance_time(5_000);
    assert_eq!(entry.take_states(), [StorageState::Stored]);
}

#[test]
fn query_gets_missing_once_the_last_holder_of_its_batch_is_silent() {
    let mut entry = EntryNode::start();
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    let id = Batch::from_submissions(ItemKind::Bid, vec![submission.clone()]).id();
    entry.node.acknowledge(2..=3, id);
    entry.query_submission(&submission, Some(id));
    for (peer, expected) in [(2, &[][..]), (3, &[StorageState::Missing])] {
        entry.disconnect_peers(peer..=peer);
        assert_eq!(entry.take_states(), expected);
    }
}

#[test]
fn query_gets_missing_at_once_if_the_holders_of_its_batch_are_already_silent() {
    let mut entry = EntryNode::start();
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    let id = Batch::from_submissions(ItemKind::Bid, vec![submission.clone()]).id();
    entry.node.acknowledge(2..=2, id);
    entry.disconnect_peers(2..=2);
    entry.query_submission(&submission, Some(id));
    assert_eq!(entry.take_states(), [StorageState::Missing]);
}

#[test]
fn query_gets_missing_only_once_its_entry_node_is_silent() {
    let mut entry = EntryNode::start();
    entry.receive_heartbeats(2..=9, entry.node.now.wall);
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    entry.query_upload(&submission, None, Some(NodeId(9)));
    assert_eq!(entry.take_states(), []);
    entry.disconnect_peers(9..=9);
    assert_eq!(entry.take_states(), [StorageState::Missing]);
    entry.query_upload(&submission, None, Some(NodeId(9)));
    assert_eq!(entry.take_states(), [StorageState::Missing]);
}

#[test]
fn bids_that_wait_too_long_for_a_worker_leave_unscreened() {
    let mut entry = EntryNode::start();
    for index in 0..6 {
        let item = Item {
            lane: LaneIndex(index.into()),
            bytes: vec![index; Batch::FULL_SIZE].into(),
        };
        entry.submit_items(index % 3, &[item]);
    }
    // Each job ends within its timeout. Two are done, and two more run.
    entry.node.advance_time(390);
    entry.finish_jobs();
    assert_eq!(entry.take_batch_sizes(), []);
    entry.node.advance_time(30);
    assert_eq!(entry.take_batch_sizes(), [(1, 0), (1, 0)]);
}

#[test]
fn own_batch_keeps_no_buffer_of_a_request() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..3);
    entry.finish_jobs();
    let batch = entry.take_batches().remove(0);
    let range = batch.bytes().as_ptr_range();
    assert!(
        batch
            .items()
            .all(|(_, item)| range.contains(&item.bytes.as_ptr()))
    );
    let parsed = Batch::parse(batch.bytes().clone()).unwrap();
    assert_eq!(
        (parsed.id(), parsed.submissions()),
        (batch.id(), batch.submissions())
    );
}

#[test]
fn submission_is_replicated_at_eight_holders() {
    for (last_holder, expected) in [(7, StorageState::Stored), (8, StorageState::Replicated)] {
        let mut entry = EntryNode::start();
        entry.submit_valid_bids(0, 0..1);
        entry.finish_jobs();
        entry.node.advance_time(200);
        let id = entry.take_batches()[0].id();
        entry.node.acknowledge(2..=last_holder, id);
        entry.node.advance_time(5_000);
        assert_eq!(entry.take_states(), [expected]);
    }
}

#[test]
fn waiting_client_is_told_once_the_node_has_fewer_than_seven_peers() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..1);
    entry.disconnect_peers(9..=14);
    assert!(entry.node.responses.is_empty());
    entry.disconnect_peers(8..=8);
    let answers = entry.node.responses.pop().expect("the request is answered");
    assert!(answers.unwrap().storage.unwrap().is_lagging);
}

#[test]
fn waiting_client_is_told_once_the_reads_of_the_node_stall() {
    let mut entry = EntryNode::start();
    entry.submit_valid_bids(0, 0..1);
    assert!(entry.node.responses.is_empty());
    (entry.node.replica).handle_event(entry.node.now, Event::ReadsStalled(true));
    entry.node.poll();
    let answers = entry.node.responses.pop().expect("the request is answered");
    assert!(answers.unwrap().storage.unwrap().is_lagging);
}

#[test]
fn submission_just_after_a_start_is_judged_by_its_arrival_once_peers_confirm_the_time() {
    // The node's own clock is 1,000 s slow.
    for (delay_ms, batch_count) in [(99, 0), (101, 1)] {
        let mut entry = EntryNode::start_unconfirmed();
        entry.submit_valid_bids(0, 0..1);
        entry.node.advance_time(delay_ms);
        entry.receive_heartbeats(2..=14, CLOSE_TIME + Duration::from_millis(100));
        entry.finish_jobs();
        assert_eq!(entry.take_batches().len(), batch_count);
    }
}

/// The node's own clock is 1,000 s slow. Each case has the true times of the arrival and of the
/// confirmation, in milliseconds from the close. The grace period is 2 s.
#[test]
fn declined_submission_is_judged_by_its_arrival_if_peers_confirm_the_time_before_the_expiry() {
    for run_time_ms in [0, 3_000] {
        for (arrival_ms, confirmation_ms, expected) in [
            (-3_100, -100, 1),
            (-2_900, 100, 1),
            (-600, 1_900, 1),
            (-600, 2_100, 0),
            (100, 2_600, 0),
        ] {
            let mut entry = EntryNode::start_unconfirmed();
            entry.node.advance_time(run_time_ms);
            entry.submit_valid_bids(0, 0..1);
            entry
                .node
                .advance_time((confirmation_ms - arrival_ms) as u64);
            let time = Timestamp(CLOSE_TIME.0.saturating_add_signed(confirmation_ms));
            entry.receive_heartbeats(2..=14, time);
            entry.finish_jobs();
            let case = (run_time_ms, arrival_ms, confirmation_ms);
            assert_eq!(entry.take_batches().len(), expected, "{case:?}");
        }
    }
}

/// The node's clock is 600 ms slow, which six peers confirm and cannot correct.
#[test]
fn declined_submission_is_not_admitted_if_the_confirming_clocks_make_it_late() {
    let mut entry = EntryNode::start_unconfirmed();
    entry.node.advance_time(3_000);
    entry.node.now.wall = Timestamp(CLOSE_TIME.0 - 300);
    entry.submit_valid_bids(0, 0..1);
    entry.node.advance_time(100);
    entry.receive_heartbeats(2..=7, CLOSE_TIME + Duration::from_millis(400));
    entry.finish_jobs();
    assert!(entry.take_batches().is_empty());
}

/// The node's own clock is 1,000 s slow.
#[test]
fn restart_keeps_the_reason_for_a_late_bid() {
    let mut entry = EntryNode::start_unconfirmed();
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    let id = submission.header().item_ids[0];
    entry.send_request(Request::Submit(submission), 0);
    entry.receive_heartbeats(2..=14, CLOSE_TIME + Duration::from_millis(100));
    assert!(!entry.node.replica.shard.ingress().uncounted.contains(&id));
    assert!(
        !entry
            .node
            .restart()
            .replica
            .shard
            .ingress()
            .uncounted
            .contains(&id)
    );
}

/// Returns whether a starting node admits a bid 300 ms after the close, if its clock is 600 ms slow.
/// Six peers confirm that clock, but it takes seven to correct it.
fn is_late_bid_admitted(peers: std::ops::RangeInclusive<u8>) -> bool {
    let mut entry = EntryNode::start_unconfirmed();
    entry.node.now.wall = Timestamp(CLOSE_TIME.0 - 300);
    entry.submit_valid_bids(0, 0..1);
    entry.receive_heartbeats(peers, CLOSE_TIME + Duration::from_millis(300));
    entry.node.advance_time(150);
    entry.finish_jobs();
    !entry.take_batches().is_empty()
}

#[test]
fn submission_just_after_a_start_waits_for_the_correction_of_a_slightly_slow_clock() {
    assert!(!is_late_bid_admitted(2..=14));
}

#[test]
#[should_panic(expected = "known issue: six peers cannot correct a slow clock")]
fn known_issue_slightly_slow_clock_admits_a_late_bid_with_too_few_peers() {
    assert!(
        !is_late_bid_admitted(2..=7),
        "known issue: six peers cannot correct a slow clock"
    );
}

#[test]
fn node_that_has_heard_too_few_clocks_declines_submissions() {
    let mut entry = EntryNode::start_unconfirmed();
    entry.receive_heartbeats(2..=6, entry.node.now.wall);
    entry.node.advance_time(2_000);
    assert_eq!(
        entry.submit_malformed_bids(0, 1),
        Some(ErrorCode::Recovering)
    );
}

#[test]
fn slow_clock_that_has_lost_its_correction_admits_only_until_the_true_deadline() {
    let mut entry = EntryNode::start_unconfirmed();
    entry.receive_heartbeats(2..=14, Timestamp(CLOSE_TIME.0 - 10_000));
    entry.node.advance_time(9_900);
    assert_eq!(entry.submit_malformed_bids(0, 1), None);
    entry.node.advance_time(200);
    assert_eq!(
        entry.submit_malformed_bids(0, 1),
        Some(ErrorCode::Recovering)
    );
}

#[test]
fn node_without_a_quorum_after_its_start_keeps_a_query_waiting() {
    let mut entry = EntryNode::start();
    let submission = entry.sign_items(0, &[entry.create_bid(0, 0, true)]);
    entry.send_request(Request::Submit(submission.clone()), 0);
    entry.finish_jobs();
    let mut restarted = entry.node.restart();
    *restarted.replica.shard.ingress_mut() = std::mem::take(entry.node.replica.shard.ingress_mut());
    entry.node = restarted;
    entry.node.poll();
    entry.node.responses.clear();
    entry.query_submission(&submission, None);
    assert!(entry.node.replica.get_status().is_recovering && entry.node.responses.is_empty());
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

#[test]
fn carriers_that_find_no_capacity_or_come_too_late_are_counted_once() {
    let mut entry = EntryNode::start();
    let get_state = |entry: &EntryNode| {
        let service = &entry.node.replica.shard.ingress().service;
        let close = (entry.node.replica.shard.close()).get_view(&entry.node.replica.context);
        (
            service.turned_away_count(),
            service.get_view(&close).is_serving,
        )
    };
    entry.node.replica.context.config.limits.max_unsynced_bytes = 0;
    (0..2).for_each(|_| {
        assert_eq!(
            entry.submit_malformed_bids(0, 1),
            Some(ErrorCode::Overloaded)
        )
    });
    assert_eq!(get_state(&entry), (1, false));
    entry.node.replica.context.config.limits.max_unsynced_bytes = 1 << 20;
    entry.node.advance_time(600);
    assert_eq!(
        (entry.submit_malformed_bids(0, 1), get_state(&entry)),
        (None, (0, true))
    );
    entry.node.now.wall = CLOSE_TIME;
    assert_eq!(entry.submit_malformed_bids(1, 1), Some(ErrorCode::Closing));
    assert_eq!(get_state(&entry), (1, true));
}

#[test]
fn duplicates_are_omitted_before_the_log_has_decided_the_first_bids() {
    let mut entry = EntryNode::start();
    for (step, expected_count) in [(None, 40), (Some(0), 32), (Some(1), 0)] {
        let items = Vec::from_iter((0..40).map(|lane| entry.create_priced_bid(0, lane, step)));
        entry.submit_items(0, &items);
        entry.finish_jobs();
        let sizes = entry.take_batch_sizes().into_iter();
        assert_eq!(sizes.map(|size| size.0).sum::<usize>(), expected_count);
        entry.node.advance_time(50);
    }
    // A refusal as a duplicate needs the receipt of the first bid.
    entry.node.advance_time(5_000);
    let answers = Vec::from_iter(
        entry
            .node
            .responses
            .drain(..)
            .flat_map(|r| r.unwrap().items),
    );
    assert!(answers.len() == 120 && answers.iter().all(|item| item.1 == Answer::Unknown));
}

#[test]
fn duplicates_of_all_carriers_reach_the_log_at_a_bounded_rate() {
    let mut entry = EntryNode::start();
    let mut count_published = |carrier, step, delay_ms| {
        entry.node.advance_time(delay_ms);
        let items = (0..30).map(|lane| entry.create_priced_bid(carrier, lane, step));
        entry.submit_items(carrier, &Vec::from_iter(items));
        entry.finish_jobs();
        let sizes = entry.take_batch_sizes().into_iter();
        sizes.map(|size| size.0).sum::<usize>()
    };
    let firsts = [0, 1, 2].map(|carrier| count_published(carrier, None, 100));
    assert_eq!(firsts, [30; 3]);
    let duplicates = [0, 1, 2].map(|carrier| count_published(carrier, Some(0), 100));
    assert_eq!(duplicates, [30, 21, 1]);
}

#[test]
fn stalled_screening_publishes_no_submission_of_known_duplicates() {
    let mut entry = EntryNode::start();
    let [first, duplicate] = [None, Some(0)].map(|step| entry.create_priced_bid(0, 0, step));
    entry.submit_items(0, &[first]);
    entry.finish_jobs();
    entry.submit_items(0, &[duplicate]);
    entry.submit_valid_bids(1, 0..2);
    (0..40).for_each(|_| entry.node.advance_time(50));
    let sizes = entry.take_batch_sizes().into_iter();
    assert_eq!(Vec::from_iter(sizes.map(|size| size.0)), [1, 2]);
}

/// From seed 32001723.
#[test]
fn bid_that_waits_for_a_worker_is_known_after_a_restart() {
    let mut entry = EntryNode::start();
    let items = [0, 1, 2].map(|lane| entry.create_bid(0, lane, true));
    let ids = items.map(|item| {
        entry.submit_items(0, std::slice::from_ref(&item));
        entry.node.advance_time(50);
        entry.sign_items(0, &[item]).header().item_ids[0]
    });
    let node = entry.node.restart();
    let uncounted = &node.replica.shard.ingress().uncounted;
    assert_eq!(ids.map(|id| uncounted.contains(&id)), [false, false, true]);
}

#[test]
fn delay_is_certified_by_a_blocking_minority_of_current_measurements() {
    let (mut node, _) = Harness::start_voting();
    let mut certifier = DelayCertifier::default();
    let time = node.replica.context.get_time();
    let get_delay = |certifier: &DelayCertifier, node: &Harness| {
        let context = &node.replica.context;
        (certifier.get_certificate(context)?).verify(&node.committee, context.get_time())
    };
    // Node 9 relays the measurement of node 8 as its own.
    for peer in 2..=9 {
        let delay_ms = u32::MAX;
        let signed = Arc::new(node.sign(peer.min(8), ReceiptDelay { time, delay_ms }));
        certifier.handle_measurement(&node.replica.context, NodeId(peer), Some(&signed));
    }
    let own = certifier.report_delay(&node.replica.context, Duration::from_millis(499));
    assert_eq!((own, get_delay(&certifier, &node)), (None, None));

    certifier.report_delay(&node.replica.context, Duration::from_secs(3));
    for (elapsed_ms, expected_s) in [(2_000, Some(3)), (1_000, Some(2)), (2_000, None)] {
        node.advance_time(elapsed_ms);
        assert_eq!(
            get_delay(&certifier, &node),
            expected_s.map(Duration::from_secs)
        );
    }
}

const ORIGIN_QUOTA_ITEMS: u32 = 8;

impl EntryNode {
    fn start_with_origin_quota() -> Self {
        let mut entry = Self::start();
        entry.node.replica.context.config.limits.max_origin_bytes =
            u64::from(ORIGIN_QUOTA_ITEMS) << 10;
        entry
    }

    fn create_lane_submission(&self, lane: u32) -> Submission {
        self.sign_items(0, &[self.create_bid(0, lane, true)])
    }
}

#[test]
fn six_peers_get_only_their_quotas_stored_whoever_relays_them() {
    let mut entry = EntryNode::start_with_origin_quota();
    for lane in 0..120 {
        let batch = (entry.node).sign_batch(2 + lane as u8 % 6, entry.create_lane_submission(lane));
        entry.node.acknowledge(2..=7, batch.id());
        entry
            .node
            .receive(2 + lane as u8 % 20, Message::Batch(batch));
    }
    assert_eq!(
        entry.list_stored_batches().count(),
        6 * ORIGIN_QUOTA_ITEMS as usize
    );
}

#[test]
fn batch_needs_its_origins_signature() {
    let mut entry = EntryNode::start();
    let submission = entry.create_lane_submission(0);
    let signed = entry.node.sign_batch(3, submission.clone());
    let mut bytes = signed.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let forged = Batch::parse(bytes.into()).unwrap();
    assert_eq!(forged.id(), signed.id());
    let submissions = vec![submission, entry.create_lane_submission(1)];
    let unsigned = Batch::from_submissions(ItemKind::Bid, submissions);
    for (batch, expected) in [
        (Arc::new(forged), false),
        (Arc::new(unsigned), false),
        (signed, true),
    ] {
        entry.node.receive(2, Message::Batch(batch.clone()));
        assert_eq!(entry.node.has_stored(batch.id()), expected);
    }
}

#[test]
fn certified_batch_is_stored_with_a_damaged_origin_signature() {
    let mut entry = EntryNode::start();
    let signed = entry.node.sign_batch(3, entry.create_lane_submission(0));
    let mut bytes = signed.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let damaged = Arc::new(Batch::parse(bytes.into()).unwrap());
    for (last_signer, expected) in [(7, false), (8, true)] {
        entry.node.acknowledge(2..=last_signer, damaged.id());
        entry.node.receive(2, Message::Batch(damaged.clone()));
        assert_eq!(entry.node.has_stored(damaged.id()), expected);
    }
}

/// After a split, each side has published the submissions of the clients that tried both.
#[test]
fn entry_nodes_give_a_single_submission_the_same_batch() {
    let mut entry = EntryNode::start();
    let submission = entry.create_lane_submission(0);
    entry.send_request(Request::Submit(submission.clone()), 0);
    entry.finish_jobs();
    let ids = Vec::from_iter(entry.list_stored_batches().map(|batch| batch.id()));
    let expected = Batch::from_submissions(ItemKind::Bid, vec![submission]);
    assert_eq!(ids, [expected.id()]);
}

#[test]
fn batch_without_an_origin_needs_a_carriers_signature_and_allowance() {
    let mut entry = EntryNode::start();
    let is_stored = |entry: &mut EntryNode, submission| {
        let batch = Arc::new(Batch::from_submissions(ItemKind::Bid, vec![submission]));
        entry.node.acknowledge(2..=7, batch.id());
        entry.node.receive(2, Message::Batch(batch.clone()));
        entry.node.advance_time(10);
        entry.node.has_stored(batch.id())
    };
    let sign_items = |entry: &EntryNode, carrier, number: u32| {
        let create_item = |lane| Item {
            lane: LaneIndex(lane),
            bytes: number.to_le_bytes().to_vec().into(),
        };
        entry.sign_items(carrier, &Vec::from_iter((0..256).map(create_item)))
    };
    let submission = sign_items(&entry, 0, 0);
    let partial = submission.retain_items((0..256).map(|index| index > 0));
    let mut bytes = submission.bytes().to_vec();
    let item_offset = submission.list_item_offsets().next().unwrap();
    bytes[item_offset] ^= 1;
    let forged = Submission::parse(bytes.into()).unwrap();
    for refused in [sign_items(&entry, 3, 0), partial.unwrap(), forged] {
        assert!(!is_stored(&mut entry, refused));
    }
    // Each submission costs 256 KiB, and each of the 21 nodes has 4 MiB.
    let is_accepted = |number: &u32| {
        let submission = sign_items(&entry, 0, *number);
        is_stored(&mut entry, submission)
    };
    assert_eq!((0..400).filter(is_accepted).count(), 21 * 16);
    let other = sign_items(&entry, 1, 0);
    assert!(is_stored(&mut entry, other));

    // Beyond its allowance, an entry node pays for the carrier's submissions itself.
    entry.send_request(Request::Submit(entry.create_lane_submission(0)), 0);
    entry.finish_jobs();
    let batch = entry.list_stored_batches().last().unwrap();
    assert_eq!(batch.origin(), Some(NodeId(1)));
}

#[test]
fn restarted_entry_node_gives_no_carrier_a_second_allowance() {
    let mut entry = EntryNode::start();
    entry.send_request(Request::Submit(entry.create_lane_submission(0)), 0);
    entry.finish_jobs();
    let first = entry.list_stored_batches().last().unwrap();
    assert_eq!(first.origin(), None);

    let mempool = Mempool::new(&[first.id()]);
    let batch = Batch::from_submissions(ItemKind::Bid, vec![entry.create_lane_submission(1)]);
    let batch = mempool.assign_origin(&entry.node.replica.context, batch);
    assert_eq!(batch.origin(), Some(NodeId(1)));
}

#[test]
fn entry_node_declines_submissions_before_its_peers_would_refuse_its_batches() {
    let mut entry = EntryNode::start_with_origin_quota();
    for lane in 0..ORIGIN_QUOTA_ITEMS / 4 * 3 {
        let batch = entry.node.sign_batch(1, entry.create_lane_submission(lane));
        entry.node.receive(2, Message::Batch(batch));
    }
    assert_eq!(
        entry.submit_malformed_bids(1, 1),
        Some(ErrorCode::Overloaded)
    );
}

#[test]
fn bids_cannot_use_up_the_quota_for_declarations() {
    let mut entry = EntryNode::start_with_origin_quota();
    for lane in 0..ORIGIN_QUOTA_ITEMS / 4 * 3 {
        let batch = entry.node.sign_batch(1, entry.create_lane_submission(lane));
        entry.node.receive(2, Message::Batch(batch));
    }
    entry.node.replica.open_set(Deadline {
        kind: ItemKind::Claim,
        time: CLOSE_TIME,
    });
    entry.node.poll();
    let mut declare = |lane| {
        let (key, items) = (derive_carrier_key(0), [entry.create_bid(0, lane, true)]);
        let submission =
            Submission::sign(&entry.node.committee, &key, ItemKind::Claim, ROUND, &items).unwrap();
        entry.send_request(Request::Submit(submission.clone()), 0);
        let error = entry.node.responses.drain(..).find_map(Result::err);
        let batch = entry.node.sign_batch(1, submission);
        entry.node.receive(2, Message::Batch(batch));
        error.map(|error| error.code)
    };
    assert_eq!(
        [0, 1].map(&mut declare),
        [None, Some(ErrorCode::Overloaded)]
    );
}

/// Other nodes may refuse the batch in which a malicious origin gave the submission to this one.
#[test]
fn resend_is_published_if_its_first_origin_is_near_its_quota() {
    for (stored_count, expected_count) in [(1, 0), (ORIGIN_QUOTA_ITEMS, 1)] {
        let mut entry = EntryNode::start_with_origin_quota();
        for lane in 0..stored_count {
            let batch = entry.node.sign_batch(2, entry.create_lane_submission(lane));
            entry.node.receive(2, Message::Batch(batch));
            entry.node.advance_time(10);
        }
        assert_eq!(entry.take_batches().len(), stored_count as usize);
        entry.send_request(
            Request::Submit(entry.create_lane_submission(stored_count - 1)),
            0,
        );
        entry.finish_jobs();
        assert_eq!(entry.take_batches().len(), expected_count);
    }
}

//! Arrival certificates at the origin, at a peer that signs, and at a node that admits again.

use tally_protocol::api::encode_base64;

use tally_protocol::ArrivalCertificate;

use super::*;
use crate::{AnnouncedBatch, Announcement, ArrivalMessage, ReadmittedBatch};

const ORIGIN: u8 = 2;
const GRACE_MS: u64 = 2_000;
const READMISSION_PERIOD: Duration = Duration::from_secs(20);

fn create_announcement(submissions: &[Digest]) -> Announcement {
    Announcement {
        kind: ItemKind::Bid,
        batches: vec![AnnouncedBatch {
            has_origin: true,
            submissions: submissions.to_vec(),
        }],
    }
}

impl EntryNode {
    /// Returns a node whose clock, and its peers', are `offset_ms` past the close.
    fn start_at(offset_ms: i64) -> Self {
        let mut entry = Self::start();
        let time = CLOSE_TIME.0.saturating_add_signed(offset_ms);
        entry.node.now.wall = Timestamp(time);
        entry.node.advance_time(time);
        entry.receive_heartbeats(2..=21, entry.node.now.wall);
        entry
    }

    fn create_submission(&self, lane: u32) -> Submission {
        self.sign_items(0, &[self.create_bid(0, lane, true)])
    }

    fn certify_arrival(&self, submission: &Submission, signer_count: u8) -> ArrivalCertificate {
        let announcement = create_announcement(&[create_digest(1), submission.id()]);
        let (statement, arrivals, tree) =
            (announcement.build_root(ROUND, NodeId(ORIGIN), READMISSION_PERIOD)).unwrap();
        let sign = |node| (NodeId(node), self.node.sign(node, statement).signature);
        ArrivalCertificate {
            arrival: arrivals[1],
            index: 1,
            path: tree.get_path(1),
            statement,
            signatures: (ORIGIN..ORIGIN + signer_count).map(sign).collect(),
        }
    }

    /// Shows `certificate` in a query, uploads `submission`, and returns whether the node publishes it.
    fn readmit(&mut self, submission: &Submission, certificate: &ArrivalCertificate) -> bool {
        let query = OutcomesRequest {
            kind: ItemKind::Bid,
            ids: submission.header().item_ids.clone(),
            submission: Some(submission.id()),
            batch: None,
            entry_node: None,
            arrival: Some(encode_base64(certificate)),
        };
        let round = ROUND;
        self.send_request(Request::Query { round, query }, 0);
        self.send_request(Request::Submit(submission.clone()), 0);
        !self.take_batches().is_empty()
    }

    fn take_arrival_messages(&mut self) -> Vec<ArrivalMessage> {
        let messages = self.node.sent.drain(..);
        Vec::from_iter(messages.filter_map(|message| match message {
            Message::Arrival(message) => Some(message),
            _ => None,
        }))
    }

    fn is_awaiting_batch(&self, abandoned: NodeSet) -> bool {
        let replica = &self.node.replica;
        let (view, none) = (replica.shard.get_view(&replica.context), NodeSet::default());
        (replica.log.mempool).is_awaiting_batch(&replica.context, &view, none, none, abandoned)
    }
}

/// Returns variants of `valid`, of which none proves anything about its submission.
fn create_forgeries(entry: &EntryNode, valid: &ArrivalCertificate) -> Vec<ArrivalCertificate> {
    let mut forgeries = vec![valid.clone(); 6];
    forgeries[0].signatures.pop();
    forgeries[1].signatures[6] = valid.signatures[0];
    forgeries[2].signatures[6].0 = NodeId(21);
    forgeries[3] = entry.certify_arrival(&entry.create_submission(9), 7);
    forgeries[3].arrival.submission = valid.arrival.submission;
    forgeries[4].statement.round = ROUND.next();
    forgeries[5].statement.kind = ItemKind::Claim;
    for forgery in &mut forgeries[4..] {
        for (node, signature) in &mut forgery.signatures {
            *signature = entry.node.sign(node.0, forgery.statement).signature;
        }
    }
    forgeries
}

#[test]
fn answer_has_the_certificates_of_a_carrier_once_and_ignores_invalid_signatures() {
    let mut entry = EntryNode::start_at(-20_000);
    let submissions = [0, 1].map(|lane| entry.create_submission(lane));
    for submission in &submissions {
        entry.send_request(Request::Submit(submission.clone()), 0);
        entry.node.advance_time(50);
        entry.finish_jobs();
    }
    for _ in 0..5 {
        entry.receive_heartbeats(2..=21, entry.node.now.wall);
        entry.node.advance_time(100);
    }
    let [ArrivalMessage::Announce(announcement)] = &entry.take_arrival_messages()[..] else {
        panic!("the batches share one announcement");
    };
    let (statement, ..) = (announcement.build_root(ROUND, NodeId(1), READMISSION_PERIOD)).unwrap();
    for (peer, signer) in [(2, 3)]
        .into_iter()
        .chain((3..=15).map(|node| (node, node)))
    {
        let signature = entry.node.sign(signer, statement).signature;
        let message = ArrivalMessage::Signature(statement.root, signature);
        entry.node.receive(peer, Message::Arrival(message));
    }
    entry.node.advance_time(5_000);
    let responses = entry.node.responses.iter().flatten();
    let lists = Vec::from_iter(responses.map(|answers| &answers.arrivals));
    assert_eq!(Vec::from_iter(lists.iter().map(|list| list.len())), [2, 1]);
    for (certificate, submission) in lists[0].iter().zip(&submissions) {
        let committee = &entry.node.committee;
        assert!(certificate.verify(committee) && certificate.has_quorum(committee));
        assert_eq!(certificate.arrival.submission, submission.id());
    }
}

#[test]
fn peer_signs_only_before_its_expiry_and_then_awaits_the_submissions() {
    let expiry_ms = GRACE_MS as i64;
    for (offset_ms, is_signed, is_awaited) in [
        (-60_000, true, false),
        (-30_000, true, true),
        (expiry_ms - 1, true, true),
        (expiry_ms, false, false),
    ] {
        let mut entry = EntryNode::start_at(offset_ms);
        let message = ArrivalMessage::Announce(create_announcement(&[create_digest(1)]));
        entry.node.receive(ORIGIN, Message::Arrival(message));
        assert_eq!(!entry.take_arrival_messages().is_empty(), is_signed);
        assert_eq!(entry.is_awaiting_batch(NodeSet::default()), is_awaited);
        assert!(!entry.is_awaiting_batch(NodeId(ORIGIN).into()));
    }
}

#[test]
fn peer_stops_signing_for_an_origin_that_delivers_nothing() {
    let mut entry = EntryNode::start_at(-1_000);
    for (origin, number) in (0..70).map(|number| (ORIGIN, number)).chain([(3, 70)]) {
        let mut ids = vec![create_digest(0); 4_096];
        ids[0] = create_digest(number);
        let message = ArrivalMessage::Announce(create_announcement(&ids));
        entry.node.receive(origin, Message::Arrival(message));
    }
    assert_eq!(entry.take_arrival_messages().len(), 64 + 1);
}

#[test]
fn only_a_valid_certificate_admits_a_submission_after_the_deadline() {
    let mut entry = EntryNode::start_at(5_000);
    let submission = entry.create_submission(0);
    let valid = entry.certify_arrival(&submission, 7);
    for (index, forgery) in create_forgeries(&entry, &valid).iter().enumerate() {
        assert!(!entry.readmit(&submission, forgery), "{index}");
    }
    assert!(!entry.readmit(&entry.create_submission(1), &valid));
    assert!(entry.readmit(&submission, &valid));
    // Too few peers acknowledge the batch, so the certificate is repeated.
    entry.node.advance_time(500);
    let messages = entry.take_arrival_messages().into_iter();
    let repeats = messages.filter(|message| matches!(message, ArrivalMessage::Readmit(_)));
    assert_eq!(repeats.count(), 2);
}

#[test]
fn only_a_valid_certificate_makes_a_peer_store_a_batch_after_the_expiry() {
    let end_ms = GRACE_MS as i64 + READMISSION_PERIOD.as_millis() as i64;
    // Peers allow one quiet period for the message about the last admission.
    for (offset_ms, is_open) in [(5_000, true), (end_ms, true), (end_ms + 2_000, false)] {
        let mut entry = EntryNode::start_at(offset_ms);
        let submission = entry.create_submission(0);
        let valid = entry.certify_arrival(&submission, 7);
        let batch = entry.node.sign_batch(3, submission.clone());
        let forgeries = create_forgeries(&entry, &valid).into_iter();
        for (certificate, expected) in
            (forgeries.map(|forgery| (forgery, false))).chain([(valid.clone(), is_open)])
        {
            let message = ArrivalMessage::Readmit(vec![ReadmittedBatch {
                has_origin: true,
                kind: ItemKind::Bid,
                submission: submission.id(),
                certificate: Some(certificate),
            }]);
            entry.node.receive(3, Message::Arrival(message));
            entry.node.receive(3, Message::Batch(batch.clone()));
            assert_eq!(entry.node.has_stored(batch.id()), expected);
        }
        let other = entry.create_submission(1);
        let certificate = entry.certify_arrival(&other, 7);
        entry.take_batches();
        assert_eq!(entry.readmit(&other, &certificate), offset_ms < end_ms);
    }
}

#[test]
fn node_that_has_signed_for_a_submission_needs_no_certificate() {
    let mut entry = EntryNode::start_at(-1_000);
    let [uploaded, relayed, unannounced] = [0, 1, 2].map(|lane| entry.create_submission(lane));
    let message = ArrivalMessage::Announce(create_announcement(&[uploaded.id(), relayed.id()]));
    entry.node.receive(ORIGIN, Message::Arrival(message));
    entry.node.now.wall = CLOSE_TIME + Duration::from_secs(5);
    entry.node.advance_time(6_000);
    for (submission, expected) in [(&unannounced, 0), (&uploaded, 1)] {
        entry.send_request(Request::Submit(submission.clone()), 0);
        assert_eq!(entry.take_batches().len(), expected);
    }
    for (submission, expected) in [(unannounced, false), (relayed, true)] {
        let message = ArrivalMessage::Readmit(vec![ReadmittedBatch {
            has_origin: true,
            kind: ItemKind::Bid,
            submission: submission.id(),
            certificate: None,
        }]);
        let batch = entry.node.sign_batch(3, submission);
        entry.node.receive(3, Message::Arrival(message));
        entry.node.receive(3, Message::Batch(batch.clone()));
        assert_eq!(entry.node.has_stored(batch.id()), expected);
    }
}

#[test]
fn stored_readmission_is_awaited_only_until_another_batch_has_got_its_submission_ordered() {
    for order in [[0, 1], [1, 0]] {
        let mut entry = EntryNode::start_at(-1_000);
        let submission = entry.create_submission(0);
        let message = ArrivalMessage::Announce(create_announcement(&[submission.id()]));
        entry.node.receive(ORIGIN, Message::Arrival(message));
        entry.node.now.wall = CLOSE_TIME + Duration::from_secs(5);
        entry.node.advance_time(6_000);
        let message = ArrivalMessage::Readmit(vec![ReadmittedBatch {
            has_origin: true,
            kind: ItemKind::Bid,
            submission: submission.id(),
            certificate: None,
        }]);
        entry.node.receive(3, Message::Arrival(message));
        let origins = [ORIGIN, 3];
        let batches = origins.map(|origin| entry.node.sign_batch(origin, submission.clone()));
        entry.node.acknowledge(2..=15, batches[0].id());
        for index in order {
            let message = Message::Batch(batches[index].clone());
            entry.node.receive(origins[index], message);
            entry.node.advance_time(200);
            assert!(entry.node.has_stored(batches[index].id()));
        }
        let is_awaiting_batch = |entry: &EntryNode| {
            let (replica, none) = (&entry.node.replica, NodeSet::default());
            let (context, peers) = (&replica.context, replica.context.peers());
            let view = replica.shard.get_view(context);
            (replica.log.mempool).is_awaiting_batch(context, &view, peers, peers, none)
        };
        assert!(is_awaiting_batch(&entry), "{order:?}");
        let block = crate::Block {
            height: 1,
            parent: create_digest(0),
            author: NodeId(ORIGIN),
            unresponsive: NodeSet::default(),
            batches: vec![batches[0].id()],
        };
        entry.node.replica.log.mempool.mark_ordered(&block);
        entry.node.advance_time(200);
        assert!(!is_awaiting_batch(&entry), "{order:?}");
    }
}

#[test]
fn one_peer_makes_a_limited_number_of_batches_timely() {
    let mut entry = EntryNode::start_at(-1_000);
    let submission = entry.create_submission(0);
    let ids = Vec::from_iter((0..8_192).map(create_digest).chain([submission.id()]));
    for ids in ids.chunks(4_096) {
        let message = ArrivalMessage::Announce(create_announcement(ids));
        entry.node.receive(ORIGIN, Message::Arrival(message));
    }
    entry.node.now.wall = CLOSE_TIME + Duration::from_secs(5);
    entry.node.advance_time(6_000);
    for (sender, ids, expected) in [(3, &ids[..], false), (4, &ids[8_192..], true)] {
        for ids in ids.chunks(64) {
            let batches = ids.iter().map(|id| ReadmittedBatch {
                has_origin: true,
                kind: ItemKind::Bid,
                submission: *id,
                certificate: None,
            });
            let message = ArrivalMessage::Readmit(batches.collect());
            entry.node.receive(sender, Message::Arrival(message));
        }
        let batch = entry.node.sign_batch(sender, submission.clone());
        entry.node.receive(sender, Message::Batch(batch.clone()));
        assert_eq!(entry.node.has_stored(batch.id()), expected);
    }
}

#[test]
fn batch_that_this_node_has_signed_for_is_timely_if_its_acknowledgement_is_late() {
    let mut entry = EntryNode::start_at(GRACE_MS as i64 - 1);
    let submissions = [0, 1].map(|lane| entry.create_submission(lane));
    let message = ArrivalMessage::Announce(create_announcement(&[submissions[0].id()]));
    entry.node.receive(ORIGIN, Message::Arrival(message));
    entry.node.now.wall = CLOSE_TIME + Duration::from_secs(3);
    entry.node.advance_time(1_000);
    for (submission, expected) in submissions.into_iter().zip([true, false]) {
        let batch = entry.node.sign_batch(ORIGIN, submission);
        entry.node.acknowledge(ORIGIN..=ORIGIN, batch.id());
        entry.node.receive(ORIGIN, Message::Batch(batch.clone()));
        assert_eq!(entry.node.has_stored(batch.id()), expected);
    }
}

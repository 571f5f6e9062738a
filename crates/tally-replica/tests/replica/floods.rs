//! What a malicious peer or exchange can make a node store, remember or send.

use std::sync::Arc;

use tally_protocol::api::ErrorCode;
use tally_protocol::{Motion, NodeSet, Proposal, Record, RecordBody, SignedProposal};
use tally_replica::{Batch, Block, Limits, Message, StoredState, VoteKind, Write};

use crate::harness::{Harness, ROUND, create_digest, derive_key};

fn create_record(node: &Harness, signer: u8, number: u32) -> Arc<Batch> {
    let record = Record {
        round: ROUND,
        body: RecordBody::Approve(create_digest(number)),
    };
    Arc::new(Batch::from_record(node.sign(signer, record)))
}

/// Records are ordered before bids, so an endless supply of them would keep every bid out.
#[test]
fn one_signer_gets_4096_records_stored_whoever_sends_them() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.is_disk_running = false;
    for number in 0..4_200 {
        let sender = 2 + (number % 3) as u8;
        node.receive(sender, Message::Batch(create_record(&node, 2, number)));
    }
    let batches = node
        .writes
        .iter()
        .filter(|write| matches!(write, Write::Batch(_)));
    assert_eq!(batches.count(), 4_096);

    let other_record = create_record(&node, 3, 0);
    node.receive(3, Message::Batch(other_record.clone()));
    assert!(node.has_stored(other_record.id()));

    let certified_record = create_record(&node, 2, 5_000);
    node.acknowledge(2..=8, certified_record.id());
    node.receive(2, Message::Batch(certified_record.clone()));
    assert!(node.has_stored(certified_record.id()));
}

#[test]
fn relayed_records_do_not_use_up_the_relayers_quota() {
    let limits = Limits {
        max_uncertified_bytes: 10_000,
        ..Limits::default()
    };
    let mut node = Harness::new(limits, StoredState::default());
    node.receive(3, Message::Batch(node.create_batch(2, 10_000)));
    let own_record = create_record(&node, 3, 0);
    node.receive(3, Message::Batch(own_record.clone()));
    assert!(node.has_stored(own_record.id()));
}

#[test]
fn exchange_cannot_use_up_a_nodes_records() {
    let (mut node, _) = Harness::start_voting();
    let mut propose = |number: u32| {
        let motion = Motion::Cancel {
            reason: number.to_string(),
        };
        let signed = SignedProposal::new(
            &node.committee,
            &derive_key(0),
            Proposal {
                round: ROUND,
                motion,
            },
        );
        node.replica.propose(signed).err().map(|error| error.code)
    };
    assert!((0..256).all(|number| propose(number).is_none()));
    assert_eq!(propose(256), Some(ErrorCode::Overloaded));
    assert_eq!(propose(0), None);
}

/// Just before a deadline, a malicious node can give each honest one batches that no other will
/// store. If those used up the honest nodes' quotas, a relayed batch could never be ordered, and
/// the nodes that wait for it would never seal.
#[test]
fn acknowledgements_of_unknown_batches_do_not_block_later_ones() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    (2..=8).for_each(|peer| node.acknowledge_unknown_batches(peer));
    let batch = node.create_bid_batch();
    node.acknowledge(2..=8, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));
}

#[test]
fn peer_can_displace_only_its_own_acknowledgements() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let batch = node.create_bid_batch();
    node.acknowledge(2..=7, batch.id());
    node.acknowledge_unknown_batches(2);
    node.acknowledge(8..=8, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    assert!(!node.has_stored(batch.id()));

    node.acknowledge(9..=9, batch.id());
    node.receive(2, Message::Batch(batch.clone()));
    assert!(node.has_stored(batch.id()));
}

#[test]
fn burst_of_commit_requests_gets_the_first_and_the_latest_answered() {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    node.commit_blocks(&[(4, NodeSet::default()); 200]);
    (0..100).for_each(|height| node.receive(2, Message::GetCommit(height)));
    node.receive(3, Message::GetCommit(7));
    node.advance_time(1_000);
    let get_first_height = |message: &Message| match message {
        Message::Commit(commit) => Some(commit.blocks[0].height),
        _ => None,
    };
    let heights: Vec<_> = node.sent.iter().filter_map(get_first_height).collect();
    assert_eq!(heights, [1, 8, 100]);
}

/// The node's own acknowledgement completes each weak certificate, which frees the sender's quota.
/// A batch that had a certificate on arrival counts against its origin too.
#[test]
fn certificates_do_not_renew_an_origins_quota() {
    const QUOTA: u64 = 50_000;
    let limits = Limits {
        max_origin_bytes: QUOTA,
        ..Limits::default()
    };
    let mut node = Harness::new(limits.clone(), StoredState::default());
    let is_stored = |node: &mut Harness, origin, last_signer, size| {
        let batch = node.create_batch(origin, size);
        node.acknowledge(2..=last_signer, batch.id());
        node.receive(origin, Message::Batch(batch.clone()));
        node.advance_time(100);
        node.has_stored(batch.id())
    };
    assert!((5_000..5_010).all(|size| is_stored(&mut node, 2, 8, size)));
    assert!(!is_stored(&mut node, 2, 7, 4_000));

    let get_record = |write: &Write| match write {
        Write::Announcements(bytes) => Some(bytes.clone()),
        _ => None,
    };
    let stored = StoredState {
        announcements: node.writes.iter().filter_map(get_record).collect(),
        ..StoredState::default()
    };
    let mut restarted = Harness::new(limits, stored);
    assert!(!is_stored(&mut restarted, 2, 7, 4_000));
    assert!(is_stored(&mut restarted, 3, 7, 4_000));
}

#[test]
#[should_panic(expected = "known issue: a leader can pad a block with repeated ids")]
fn known_issue_ignored_ids_of_blocks_stay_in_memory() {
    let (mut node, parent) = Harness::start_voting();
    let id = node.create_batch(2, 1).id();
    node.acknowledge(2..=15, id);
    let block = node.propose(6, 3, parent, vec![id; Block::MAX_BATCHES]);
    assert!(
        node.get_votes(3, VoteKind::Prevote) != [Some(block)],
        "known issue: a leader can pad a block with repeated ids"
    );
}

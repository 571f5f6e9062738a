use std::sync::Arc;

use tally_protocol::encoding::{encode_versioned, hash};
use tally_protocol::{Digest, ItemKind, NodeId, NodeSet, Signature};
use tally_replica::{Acknowledgement, Batch, Envelope, Limits, Message, Offer, StoredState, Write};

use crate::harness::{Harness, ROUND};

/// A change of any digest here is a format change, which needs a new version number.
#[test]
fn messages_and_stored_records_keep_their_encoding() {
    let (mut node, parent) = Harness::start_voting();
    node.propose(6, 3, parent, Vec::new());
    let batch = node.create_batch(2, 3);
    let mut messages = vec![
        Message::Batch(batch.clone()),
        Message::Acknowledge(Arc::new(node.sign(
            2,
            Acknowledgement {
                round: ROUND,
                batches: vec![batch.id()],
            },
        ))),
        Message::Fetch {
            ids: vec![batch.id()],
            with_hints: true,
        },
        Message::Offer(Offer {
            id: batch.id(),
            size: 5,
            delay_ms: 6,
        }),
        Message::Missing(vec![batch.id()]),
        Message::GetCommit(1),
        Message::Commit(node.create_commit(&[(4, NodeSet::default())], 2..=15)),
        Message::OutcomeSignatures(vec![(1, Signature([2; 64]))]),
        Message::GetOutcomeSignatures(vec![1]),
        Message::GetRepair {
            helpers: vec![NodeId(2)],
            transport_key: [3; 32],
        },
        Message::Repair {
            transport_key: [3; 32],
            contribution: vec![4],
        },
    ];
    let find_sent =
        |is_match: fn(&&Message) -> bool| node.sent.iter().rfind(is_match).cloned().unwrap();
    messages.push(find_sent(|message| {
        matches!(message, Message::Heartbeat(_))
    }));
    messages.push(find_sent(|message| {
        matches!(message, Message::Consensus(_))
    }));

    let encodings: Vec<_> = messages
        .into_iter()
        .map(|message| {
            Envelope {
                round: ROUND,
                message,
            }
            .encode()
            .concat()
        })
        .collect();
    for encoding in &encodings {
        assert_eq!(
            &Envelope::decode(encoding.clone().into())
                .unwrap()
                .encode()
                .concat(),
            encoding
        );
        assert!(Envelope::decode([encoding, &[0][..]].concat().into()).is_err());
        assert!(
            (0..encoding.len())
                .all(|length| Envelope::decode(encoding[..length].to_vec().into()).is_err())
        );
    }
    let records = node.writes.iter().filter_map(|write| match write {
        Write::Commit(bytes) | Write::Votes(bytes) => Some(bytes.to_vec()),
        _ => None,
    });
    let get_digest = |values: &[Vec<u8>]| -> Digest { hash("test", &encode_versioned(&values)) };
    assert_eq!(
        [
            get_digest(&encodings).to_string(),
            get_digest(&records.collect::<Vec<_>>()).to_string()
        ],
        [
            "52aafae575abc0eaf2cf45f16a85231b1d524bdf8ecc179c57d7cfca522a4f53",
            "7691a5b098b7af74db96f649fe975ce917733f53f3bb003334ab36eef77fd62f"
        ]
    );
}

#[test]
fn unreadable_stored_records_count_as_lost() {
    let garbage = vec![vec![1, 2, 3].into(), Vec::new().into()];
    let stored = StoredState {
        commits: garbage.clone(),
        votes: garbage,
        secrets: Some(vec![1; 5].into()),
        ..StoredState::default()
    };
    let status = Harness::new(Limits::default(), stored).replica.get_status();
    assert!(status.is_recovering && status.height == 0 && !status.has_key_share);
}

#[test]
fn hints_are_bounded_and_outside_the_batch_id() {
    let plain = Harness::new(Limits::default(), StoredState::default()).create_bid_batch();
    let submissions = [plain.submissions(), plain.submissions()].concat();
    let parse_with_hints = |hints: &[u8]| {
        let batch = Batch::from_screened_submissions(ItemKind::Bid, submissions.clone(), hints);
        Batch::parse(batch.bytes().clone())
    };
    let (unhinted, hinted) = (
        parse_with_hints(&[]).unwrap(),
        parse_with_hints(&[1, 2, 3, 4]).unwrap(),
    );
    assert_eq!(hinted.id(), unhinted.id());
    assert_eq!(hinted.get_hints(), [[1, 2], [3, 4]]);
    assert!(unhinted.get_hints().is_empty());
    assert!(parse_with_hints(&[0; 3]).is_err() && parse_with_hints(&[0; 200]).is_err());
}

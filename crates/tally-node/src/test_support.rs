//! Keys, committees and batches for unit tests.

use std::sync::Arc;

use tally_protocol::{
    Committee, CommitteeFile, Item, ItemKind, LaneIndex, Member, RoundId, SigningKey, Submission,
};
use tally_replica::Batch;

pub fn create_key(number: u8) -> SigningKey {
    SigningKey::from_seed(&[number; 32])
}

/// Returns a committee of the keys with these numbers.
pub fn create_committee(key_numbers: &[u8], first_round: u64) -> Committee {
    let create_member = |number: &u8| Member {
        name: format!("Firm {number}"),
        public_key: create_key(*number).public_key(),
        peer_address: "127.0.0.1:0".to_owned(),
        api_url: "http://127.0.0.1:0".to_owned(),
        api_certificate: None,
        succession_key: None,
    };
    let file = CommitteeFile {
        version: CommitteeFile::VERSION,
        threshold: key_numbers.len() / 2 + 1,
        first_round: RoundId(first_round),
        exchange_key: create_key(200).public_key(),
        members: key_numbers.iter().map(create_member).collect(),
    };
    Committee::new(file).unwrap()
}

/// Returns a batch of one bid with these bytes.
pub fn create_batch(bytes: &[u8]) -> Arc<Batch> {
    let items = [Item {
        lane: LaneIndex(0),
        bytes: bytes.to_vec().into(),
    }];
    let committee = create_committee(&[1, 2], 1);
    let submission = Submission::sign(
        &committee,
        &create_key(100),
        ItemKind::Bid,
        RoundId(1),
        &items,
    );
    Arc::new(Batch::from_submissions(
        ItemKind::Bid,
        vec![submission.unwrap()],
    ))
}

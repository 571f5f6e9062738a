//! A committee, a round and their keys, all derived from small integers.

use std::fmt::{Debug, Display};
use std::sync::Arc;

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_protocol::merkle::MerkleTree;
use tally_protocol::*;

pub const ROUND: RoundId = RoundId(7);
pub const EXCHANGE: u8 = 100;
pub const FIRST_CARRIER: u8 = 200;

/// Node `i` has key `i`.
pub fn derive_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

pub fn create_committee_file(node_count: u8, threshold: usize) -> CommitteeFile {
    let create_member = |node: u8| Member {
        name: format!("Node {node}"),
        public_key: derive_key(node).public_key(),
        peer_address: format!("node{node}.example:7000"),
        api_url: format!("https://node{node}.example"),
        api_certificate: None,
        succession_key: None,
    };
    CommitteeFile {
        version: CommitteeFile::VERSION,
        threshold,
        first_round: RoundId(1),
        exchange_key: derive_key(EXCHANGE).public_key(),
        members: (1..=node_count).map(create_member).collect(),
    }
}

pub fn create_committee(node_count: u8, threshold: usize) -> Committee {
    Committee::new(create_committee_file(node_count, threshold)).expect("the committee is valid")
}

pub fn create_manifest(lane_count: usize) -> Manifest {
    let create_lane = |index| Lane {
        id: format!("L{index}"),
        origin: "Zürich".to_owned(),
        destination: "Lyon".to_owned(),
        min_price: Price(1_000_000_000),
        price_step: Price(12_500_000),
        demand: 2,
        max_units: MaxUnits::ONE,
        currency: "CHF".to_owned(),
        details: vec!["Reefer".to_owned()],
    };
    let create_carrier = |index| Carrier {
        id: format!("C{index}"),
        public_key: derive_key(FIRST_CARRIER + index).public_key(),
    };
    Manifest {
        title: "Week 7".to_owned(),
        close_time: Timestamp(1_800_000_000_000),
        grace_ms: 2_000,
        claim_period_ms: 60_000,
        outage_hold_ms: 600_000,
        detail_names: vec!["Equipment".to_owned()],
        min_bids: 3,
        step_count: 4,
        steps_per_element: 2,
        lanes: (0..lane_count).map(create_lane).collect(),
        carriers: (0..4).map(create_carrier).collect(),
        ..Manifest::default()
    }
}

pub fn get_carrier_mut(manifest: &mut Manifest, index: usize) -> &mut Carrier {
    &mut manifest.carriers[index]
}

/// Returns every node's signature on `statement`.
pub fn sign_statement(
    committee: &Committee,
    statement: &impl Statement,
) -> Vec<(NodeId, Signature)> {
    let digest = statement.get_digest(committee);
    committee
        .nodes()
        .iter()
        .map(|node| (node, derive_key(node.0).sign(&digest)))
        .collect()
}

pub fn certify_statement<T: Statement>(committee: &Committee, statement: T) -> Certificate<T> {
    let signatures = sign_statement(committee, &statement);
    Certificate::assemble(committee, statement, signatures).expect("every node signed")
}

/// Returns a round of a 3-of-4 committee. Its encryption keys are `G` and `2·G`.
pub fn create_round(lane_count: usize) -> VerifiedRound {
    let (committee, manifest) = (
        create_committee(4, 3),
        Arc::new(create_manifest(lane_count)),
    );
    let encode_multiple = |factor: u8| RistrettoPoint::mul_base(&Scalar::from(factor)).compress().0;
    let keys = RoundKeys {
        shard_keys: Vec::new(),
        round: ROUND,
        manifest: manifest.get_digest(),
        transport_keys: [Some(3), None, Some(4), Some(5)]
            .map(|key| key.map(encode_multiple))
            .into(),
        dealers: [1, 2, 4].map(NodeId).into_iter().collect(),
        confirmations: [1, 3, 4].map(NodeId).into_iter().collect(),
        key_set: Digest([0x11; 32]),
        encryption_keys: [1, 2].map(encode_multiple).into(),
    };
    let certified = CertifiedRound {
        manifest,
        keys: certify_statement(&committee, keys),
    };
    VerifiedRound::new(&committee, certified).expect("the round is certified")
}

/// Returns a set with `bid_counts[l]` bids on lane `l`. The id and the ciphertext of bid `i` are
/// 32 bytes of `16·l + i`.
pub fn create_set(round: &VerifiedRound, bid_counts: &[u32]) -> ClosedSet {
    let mut builder = ClosedSetBuilder::new(bid_counts.len());
    for (lane, bid_count) in (0..).zip(bid_counts) {
        for index in 0..*bid_count {
            let bytes = [(16 * lane + index) as u8; 32];
            let ciphertext = round.hash_ciphertexts([&bytes[..]])[0];
            builder.add_bid(LaneIndex(lane), &ItemId(bytes));
            builder.add_ciphertext(LaneIndex(lane), ciphertext);
        }
    }
    builder.build(round)
}

/// Returns a result whose four lanes are cleared, uncleared, withheld and without bids.
pub fn create_result(round: &VerifiedRound) -> PublishedResult {
    let set = create_set(round, &[4, 3, 2, 0]);
    let lanes = set.clear_lanes(round.manifest(), [vec![1, 0, 2, 1], vec![0, 0, 0, 1]]);
    let summary = set.summarize(ROUND, &lanes, Digest([0x22; 32]), &RoundEvents::default());
    PublishedResult {
        lanes,
        certificate: certify_statement(round.committee(), summary),
    }
}

pub fn create_claims(lane: u32, carriers: std::ops::Range<u32>) -> Vec<Claim> {
    carriers
        .map(|carrier| Claim {
            lane: LaneIndex(lane),
            carrier: CarrierIndex(carrier),
        })
        .collect()
}

pub fn create_submission(committee: &Committee) -> Submission {
    let items = [(0, &b"first"[..]), (2, b"second")];
    let items = items.map(|(lane, bytes)| Item {
        lane: LaneIndex(lane),
        bytes: bytes.into(),
    });
    Submission::sign(
        committee,
        &derive_key(FIRST_CARRIER),
        ItemKind::Bid,
        ROUND,
        &items,
    )
    .expect("the submission is within the limits")
}

/// Returns the receipts of a block of five outcomes, of which the fourth is a duplicate.
pub fn create_receipts(committee: &Committee) -> Vec<Receipt> {
    let outcomes = [0, 1, 2, 3, 4].map(|index: u8| Outcome {
        id: ItemId([index; 32]),
        carrier: CarrierIndex(index.into()),
        lane: LaneIndex(1),
        refusal: (index == 3).then_some(Reason::Duplicate),
    });
    let tree = MerkleTree::new(outcomes.iter().map(Outcome::get_leaf).collect());
    let root = tree.root().expect("the tree has leaves");
    let root = OutcomeRoot {
        round: ROUND,
        kind: ItemKind::Bid,
        height: 9,
        leaf_count: 5,
        root,
    };
    let certificate = Arc::new(certify_statement(committee, root));
    let create_receipt = |(index, outcome)| Receipt {
        outcome,
        index,
        path: tree.get_path(index),
        certificate: certificate.clone(),
    };
    (0..).zip(outcomes).map(create_receipt).collect()
}

#[track_caller]
pub fn assert_error(result: Result<impl Debug, impl Display>, expected: &str) {
    let message = result
        .map_err(|error| error.to_string())
        .expect_err(expected);
    assert!(
        message.contains(expected),
        "{message:?} does not contain {expected:?}"
    );
}

//! A committee whose keys the tests hold, so that they can sign as any of its nodes.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curve25519_dalek::RistrettoPoint;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tally_protocol::api::{NodeStatus, PeerStatus, Phase};
use tally_protocol::encoding::hash;
use tally_protocol::merkle::MerkleTree;
use tally_protocol::*;

pub const ROUND: RoundId = RoundId(1);
pub const CLOSE_TIME: Timestamp = Timestamp(120_000);

pub fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

pub fn get_node_key(node: NodeId) -> SigningKey {
    static KEYS: [OnceLock<SigningKey>; 256] = [const { OnceLock::new() }; 256];
    (KEYS[usize::from(node.0)].get_or_init(|| SigningKey::from_seed(&[node.0; 32]))).clone()
}

pub fn get_carrier_key() -> SigningKey {
    SigningKey::from_seed(&[200; 32])
}

pub fn create_committee(threshold: usize, api_urls: impl IntoIterator<Item = String>) -> Committee {
    let create_member = |(api_url, node)| Member {
        name: format!("node {node}"),
        public_key: get_node_key(NodeId(node)).public_key(),
        peer_address: String::new(),
        api_url,
        api_certificate: None,
        succession_key: None,
    };
    let file = CommitteeFile {
        version: CommitteeFile::VERSION,
        threshold,
        first_round: ROUND,
        exchange_key: SigningKey::from_seed(&[100; 32]).public_key(),
        members: api_urls.into_iter().zip(1..).map(create_member).collect(),
    };
    Committee::new(file).expect("the committee is valid")
}

/// Returns 21 nodes with threshold 14 and without addresses.
pub fn create_offline_committee() -> Committee {
    create_committee(14, vec![String::new(); 21])
}

pub fn certify<T: Statement>(committee: &Committee, statement: T) -> Certificate<T> {
    let digest = statement.get_digest(committee);
    let signers = committee.nodes().iter().take(committee.threshold());
    Certificate {
        statement,
        signatures: signers
            .map(|node| (node, get_node_key(node).sign(&digest)))
            .collect(),
    }
}

/// Returns a round with three lanes whose demand is 2, and the carrier of [`get_carrier_key`].
pub fn create_round(committee: &Committee, round: RoundId) -> VerifiedRound {
    let carrier = Carrier {
        id: "C".to_owned(),
        public_key: get_carrier_key().public_key(),
    };
    create_round_with_roster(committee, round, Roster::from_iter(vec![carrier]))
}

pub fn create_round_with_roster(
    committee: &Committee,
    round: RoundId,
    carriers: Roster,
) -> VerifiedRound {
    create_round_with_claim_period(committee, round, carriers, 0)
}

pub fn create_round_with_claim_period(
    committee: &Committee,
    round: RoundId,
    carriers: Roster,
    claim_period_ms: u64,
) -> VerifiedRound {
    let create_lane = |index| Lane {
        id: format!("L{index}"),
        origin: String::new(),
        destination: String::new(),
        min_price: Price(1_000),
        price_step: Price(10),
        demand: 2,
        ..Lane::default()
    };
    let manifest = Manifest {
        title: "Test".to_owned(),
        close_time: CLOSE_TIME,
        grace_ms: 2_000,
        claim_period_ms,
        min_bids: 3,
        step_count: 256,
        steps_per_element: 4,
        lanes: (0..3).map(create_lane).collect(),
        carriers,
        ..Manifest::default()
    };
    let mut rng = create_rng();
    let keys = RoundKeys {
        shard_keys: Vec::new(),
        round,
        manifest: manifest.get_digest(),
        transport_keys: Vec::new(),
        dealers: committee.nodes(),
        confirmations: committee.nodes(),
        key_set: Digest([0; 32]),
        encryption_keys: (0..64)
            .map(|_| RistrettoPoint::random(&mut rng).compress().0)
            .collect(),
    };
    let certified = CertifiedRound {
        manifest: Arc::new(manifest),
        keys: certify(committee, keys),
    };
    VerifiedRound::new(committee, certified).expect("the round is certified")
}

/// Returns the certified result of a round in which each lane has three bids at these steps.
pub fn create_result(round: &VerifiedRound, lane_steps: [[usize; 3]; 3]) -> PublishedResult {
    let mut builder = ClosedSetBuilder::new(3);
    (0..9).for_each(|index| builder.add_bid(LaneIndex(index / 3), &ItemId([0; 32])));
    let set = builder.build(round);
    let create_histogram = |steps: [usize; 3]| {
        (0..256)
            .map(|step| steps.iter().filter(|other| **other == step).count() as u32)
            .collect()
    };
    let lanes = set.clear_lanes(round.manifest(), lane_steps.map(create_histogram));
    let certificate = certify(
        round.committee(),
        set.summarize(round.id(), &lanes, Digest([0; 32]), &Default::default()),
    );
    PublishedResult { lanes, certificate }
}

/// Returns a submission of two items, which differ for each `seed` and are not valid bids.
pub fn create_submission(committee: &Committee, seed: u64) -> Submission {
    let items = [0, 1].map(|lane| Item {
        lane: LaneIndex(lane),
        bytes: seed.to_le_bytes().to_vec().into(),
    });
    Submission::sign(committee, &get_carrier_key(), ItemKind::Bid, ROUND, &items)
        .expect("it is small")
}

/// Returns the receipts of a block of bids on lane 0 with these ids and refusals.
pub fn create_receipts(
    committee: &Committee,
    round: RoundId,
    items: &[(ItemId, Option<Reason>)],
) -> Vec<Receipt> {
    let create_outcome = |&(id, refusal)| Outcome {
        id,
        carrier: CarrierIndex(0),
        lane: LaneIndex(0),
        refusal,
    };
    let outcomes: Vec<_> = items.iter().map(create_outcome).collect();
    let tree = MerkleTree::new(outcomes.iter().map(Outcome::get_leaf).collect());
    let root = tree.root().unwrap_or(hash("test", &()));
    let statement = OutcomeRoot {
        round,
        kind: ItemKind::Bid,
        height: 1,
        leaf_count: items.len() as u32,
        root,
    };
    let certificate = Arc::new(certify(committee, statement));
    let create_receipt = |(outcome, index)| Receipt {
        outcome,
        index,
        path: tree.get_path(index),
        certificate: Arc::clone(&certificate),
    };
    outcomes.into_iter().zip(0..).map(create_receipt).collect()
}

pub fn convert_receipts(receipts: Vec<Receipt>) -> Answers {
    let convert = |receipt: Receipt| {
        (
            receipt.outcome.id,
            Answer::Decided {
                receipt,
                first: None,
            },
        )
    };
    Answers {
        items: receipts.into_iter().map(convert).collect(),
        refusal: None,
        storage: None,
        ..Default::default()
    }
}

/// Returns the answers that accept all of `ids`.
pub fn accept_items(committee: &Committee, ids: &[ItemId]) -> Answers {
    let items: Vec<_> = ids.iter().map(|id| (*id, None)).collect();
    convert_receipts(create_receipts(committee, ROUND, &items))
}

pub fn sign_refusal(committee: &Committee, node: NodeId, scope: RefusalScope) -> Signed<Refusal> {
    Signed::new(
        committee,
        node,
        &get_node_key(node),
        Refusal {
            round: ROUND,
            scope,
        },
    )
}

/// Returns seven measurements of `delay` at `time`, by the first `signer_count` nodes.
pub fn sign_delay(
    committee: &Committee,
    signer_count: u8,
    time: Duration,
    delay: Duration,
) -> DelayCertificate {
    let measurement = ReceiptDelay {
        time: Timestamp(time.as_millis() as u64),
        delay_ms: delay.as_millis() as u32,
    };
    let signers = (1..=signer_count).cycle().take(7).map(NodeId);
    let sign = |node| Signed::new(committee, node, &get_node_key(node), measurement);
    DelayCertificate(signers.map(sign).collect())
}

/// Returns the certificate of `submission` at `origin`, by the last `signer_count` nodes.
pub fn sign_arrival(
    committee: &Committee,
    origin: NodeId,
    submission: Digest,
    signer_count: usize,
) -> ArrivalCertificate {
    let arrival = Arrival {
        batch: submission,
        submission,
    };
    let statement = ArrivalRoot {
        round: ROUND,
        kind: ItemKind::Bid,
        origin,
        readmission_period_ms: 20_000,
        leaf_count: 1,
        root: Arrival::build_tree(&[arrival])
            .root()
            .expect("the tree has a leaf"),
    };
    let signers = committee
        .nodes()
        .iter()
        .skip(committee.node_count() - signer_count);
    let sign = |node| {
        (
            node,
            Signed::new(committee, node, &get_node_key(node), statement).signature,
        )
    };
    ArrivalCertificate {
        arrival,
        index: 0,
        path: Vec::new(),
        statement,
        signatures: signers.map(sign).collect(),
    }
}

/// Returns the answers in which `node` refuses all of `ids`.
pub fn refuse_items(
    committee: &Committee,
    node: NodeId,
    ids: &[ItemId],
    reason: Reason,
) -> Answers {
    let scope = RefusalScope::Items(ItemKind::Bid, ids.iter().map(|id| (*id, reason)).collect());
    let items = ids
        .iter()
        .map(|id| (*id, Answer::Refused(reason)))
        .collect();
    Answers {
        items,
        refusal: Some(sign_refusal(committee, node, scope)),
        storage: None,
        ..Default::default()
    }
}

/// Returns the status of a node that is admitting bids and has no peers.
pub fn create_status(committee: &Committee, node: NodeId) -> NodeStatus {
    let value = serde_json::json!({
        "node": node, "committee": committee.id(), "version": "", "time": 0, "is_recovering": false,
        "round": ROUND, "phase": Phase::Bidding, "height": 0, "accepted_bid_count": 0,
        "refused_count": 0, "accepted_claim_count": 0, "verification_backlog": 0,
        "has_key_share": true, "confirmation_count": 0, "faulty_nodes": [], "peers": [],
        "proposals": [], "ended_rounds": [],
    });
    serde_json::from_value(value).expect("every required field is present")
}

/// Returns [`create_status`] with every peer, of which the node hears those that pass `is_live`.
pub fn create_connected_status(
    committee: &Committee,
    node: NodeId,
    is_live: impl Fn(NodeId) -> bool,
) -> NodeStatus {
    let create_peer = |peer| PeerStatus {
        node: peer,
        is_live: is_live(peer),
        is_recovering: false,
        has_key_share: true,
        round: ROUND,
        height: 0,
        round_trip_ms: Some(55),
        clock_offset_ms: None,
    };
    let peers = committee.nodes().difference(node.into());
    NodeStatus {
        peers: peers.iter().map(create_peer).collect(),
        ..create_status(committee, node)
    }
}

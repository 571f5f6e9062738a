//! The committees of a round's shards, and the merge of their sets.

use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::sync::Arc;

use tally_protocol::encoding::{decode, encode};
use tally_protocol::*;

use crate::fixture::*;

const SHARD_COUNT: NonZeroU8 = NonZeroU8::new(3).expect("3 is not 0");

/// Returns a round with two lanes, for which node 2 has delegated no keys.
fn create_sharded_round(id: RoundId) -> VerifiedRound {
    let base = create_round(2);
    let (committee, CertifiedRound { manifest, keys }) = (base.committee(), base.certified());
    let manifest = Arc::new(Manifest {
        shard_count: SHARD_COUNT,
        ..Manifest::clone(manifest)
    });
    let list_keys = |node: NodeId| {
        let delegation = Delegation::new(committee, id, node, &derive_key(node.0), SHARD_COUNT);
        let keys = delegation.verify(committee, id, node, SHARD_COUNT);
        keys.filter(|_| node.0 != 2).unwrap_or_default()
    };
    let keys = RoundKeys {
        round: id,
        manifest: manifest.get_digest(),
        shard_keys: committee.nodes().iter().map(list_keys).collect(),
        ..keys.statement.clone()
    };
    let keys = certify_statement(committee, keys);
    let certified = decode(&encode(&CertifiedRound { manifest, keys }));
    VerifiedRound::new(committee, certified.expect("the encoding is valid"))
        .expect("the round is certified")
}

#[test]
fn signature_verifies_only_in_its_own_round_and_shard() {
    let rounds = [ROUND, RoundId(ROUND.0 + 1)].map(create_sharded_round);
    let scopes = rounds.iter().flat_map(|round| {
        (round.list_shards()).map(move |shard| (round, shard, round.get_shard_committee(shard)))
    });
    let record = Record {
        round: ROUND,
        body: RecordBody::HoldsShare,
    };
    let mut delegated_keys = BTreeSet::new();
    for (round, shard, committee) in scopes.clone() {
        for node in committee.nodes().iter() {
            let identity = derive_key(node.0);
            let key = round.derive_shard_key(&identity, shard);
            assert_eq!(committee.find_node(&key.public_key()), Some(node));
            assert_eq!(key.public_key() == identity.public_key(), node.0 == 2);
            assert_eq!(round.has_delegated_keys(node), node.0 != 2);
            assert!(node.0 == 2 || delegated_keys.insert(key.public_key()));
            let signed = Signed::new(committee, node, &key, record.clone());
            assert!(signed.verify(round.committee()).is_err());
            for (other_round, other_shard, other) in scopes.clone() {
                let expected = (other_round.id(), other_shard) == (round.id(), shard);
                assert_eq!(signed.verify(other).is_ok(), expected);
            }
        }
    }
}

#[test]
fn only_shard_has_the_rounds_committee() {
    let (round, identity, shard) = (create_round(1), derive_key(1), ShardIndex(0));
    assert_eq!(
        round.get_shard_committee(shard).id(),
        round.committee().id()
    );
    let key = round.derive_shard_key(&identity, shard);
    assert_eq!(key.public_key(), identity.public_key());
}

#[test]
fn shard_count_is_limited_by_the_format() {
    for (format, shard_count, is_valid) in [
        (Format::V5, 16, true),
        (Format::V5, 17, false),
        (Format::V4, 1, true),
        (Format::V4, 2, false),
    ] {
        let manifest = Manifest {
            format,
            shard_count: NonZeroU8::new(shard_count).unwrap(),
            ..create_manifest(1)
        };
        assert_eq!(manifest.validate().is_ok(), is_valid);
    }
}

/// Each of `bids` is a shard, a lane and the byte that fills the id and the ciphertext's digest.
fn collect_bids(bids: &[(u8, u32, u8)]) -> ClosedSetBuilder {
    let mut builder = ClosedSetBuilder::new(2);
    for &(shard, lane, byte) in bids {
        builder.select_shard(ShardIndex(shard));
        builder.add_bid(LaneIndex(lane), &ItemId([byte; 32]));
        builder.add_ciphertext(LaneIndex(lane), Digest([byte; 32]));
    }
    builder
}

#[test]
fn merged_set_equals_that_of_the_public_archive() {
    use rayon::prelude::*;

    let round = create_sharded_round(ROUND);
    let builder = collect_bids(&[(2, 0, 1), (0, 0, 3), (2, 0, 2), (1, 1, 4)]);
    let send_set = |shard| decode(&encode(&builder.build_shard_set(&round, shard))).unwrap();
    let shards: Vec<ShardSet> = round.list_shards().map(send_set).collect();
    let merged = ClosedSet::merge(&round, &shards).unwrap();
    assert_eq!(merged.chunks, [[LaneIndex(0)]]);
    assert_eq!(ClosedSet::merge(&round, &shards[1..]), None);

    let build_public = |lanes: [&[u8]; 2]| {
        let lanes = lanes.map(|bytes| bytes.iter().map(|byte| Digest([*byte; 32])).collect());
        let id_digests = builder.list_id_digests(&round).into_par_iter();
        ClosedSet::from_ciphertexts(&round, id_digests.zip(lanes))
    };
    assert_eq!(build_public([&[1, 2, 3], &[4]]), merged);
    assert_ne!(build_public([&[1, 2, 4], &[3]]).digest, merged.digest);
    assert_ne!(build_public([&[1, 2, 2], &[4]]).digest, merged.digest);
    let moved = collect_bids(&[(2, 0, 1), (1, 0, 3), (2, 0, 2), (1, 1, 4)]);
    assert_ne!(moved.build(&round).digest, merged.digest);
}

use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::sync::Arc;

use bytes::Bytes;
use rand_core::SeedableRng;
use tally_crypto::RootSecret;
use tally_crypto::bid::{LaneTotal, encrypt_bid};
use tally_protocol::encoding::{decode_versioned, encode, encode_versioned};
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, ClosedSetBuilder, Conclusion, Declarations, ItemId,
    Lane, LaneIndex, Manifest, NodeId, PublishedResult, Ranking, RoundEvents, ShardIndex, Signed,
    VerifiedRound, derive_blinding, sum_bid_ids,
};

use super::claims::decode_claims;
use super::*;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::{ArchivePlan, BatchId, Limits, PlanError, ShardPlan, StoredState};

const SHARD_COUNT: NonZeroU8 = NonZeroU8::new(2).unwrap();
const SHARDS: [ShardIndex; 2] = [ShardIndex(0), ShardIndex(1)];
/// More than two tasks of the grouping.
const LANE_COUNT: u32 = 130;

fn certify<T: Statement + Clone>(
    committee: &tally_protocol::Committee,
    statement: T,
) -> Certificate<T> {
    let sign = |node| {
        Signed::new(
            committee,
            NodeId(node),
            &derive_key(node),
            statement.clone(),
        )
    };
    let signatures = (1..=14).map(|node| (NodeId(node), sign(node).signature));
    Certificate::assemble(committee, statement.clone(), signatures).unwrap()
}

/// Returns a round whose `min_bids` is 2, and in which every node signs for the shards with its identity.
fn create_round() -> VerifiedRound {
    create_round_with_lanes(LANE_COUNT)
}

fn create_round_with_lanes(lane_count: u32) -> VerifiedRound {
    let node = Harness::new(Limits::default(), StoredState::default());
    let mut round = node.create_round().certified().clone();
    let lane = Lane {
        demand: 1,
        ..Lane::default()
    };
    round.manifest = Arc::new(Manifest {
        shard_count: SHARD_COUNT,
        min_bids: 2,
        lanes: vec![lane; lane_count as usize],
        ..(*round.manifest).clone()
    });
    let mut keys = round.keys.statement;
    (keys.manifest, keys.shard_keys) = (round.manifest.get_digest(), vec![Vec::new(); 21]);
    round.keys = certify(&node.committee, keys);
    VerifiedRound::new(&node.committee, round).unwrap()
}

fn create_bid(round: &VerifiedRound, shard: ShardIndex, lane: u32) -> Vec<u8> {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let (secret, context) = (RootSecret::from_seed(&[shard.0; 32]), create_digest(lane).0);
    (encrypt_bid(round.encryption_key(), &secret, &context, Some(0), rng).unwrap()).0
}

/// Returns the summary of a `shard` that has one bid on each of `lanes`.
fn create_summary(round: &VerifiedRound, shard: ShardIndex, lanes: &[u32]) -> Arc<Summary> {
    let size = round.layout().ciphertext_size();
    let lane_count = round.manifest().lanes.len();
    let mut builder = ClosedSetBuilder::new(lane_count);
    let mut totals = vec![vec![0; size]; lane_count];
    builder.select_shard(shard);
    for &lane in lanes {
        builder.add_bid(LaneIndex(lane), &ItemId([shard.0; 32]));
        let bid = create_bid(round, shard, lane);
        totals[lane as usize].copy_from_slice(&bid[..size]);
    }
    let mut parts = vec![encode(&builder.build_shard_set(round, shard)).into()];
    let (bases, elements): (Vec<_>, Vec<_>) = totals.iter().map(|total| total.split_at(32)).unzip();
    parts.push(bases.concat().into());
    parts.extend(elements.chunks(512).map(|lanes| lanes.concat().into()));
    Summary::new(ItemKind::Bid, parts).into()
}

fn merge_summaries(summaries: [Arc<Summary>; 2]) -> Arc<dyn AcceptedSet> {
    let mut merged = ShardSummaries::new(SHARD_COUNT);
    (SHARDS.into_iter().zip(summaries))
        .for_each(|(shard, summary)| merged.set_draft(shard, Some(summary)));
    merged.get_accepted_set().unwrap()
}

#[test]
fn min_bids_and_withdrawals_apply_to_the_sum_of_the_shards() {
    // Lane 513 is in the second part of elements.
    let round = create_round_with_lanes(514);
    let merged = merge_summaries([
        create_summary(&round, SHARDS[0], &[0, 1, 5, 513]),
        create_summary(&round, SHARDS[1], &[1, 2, 5, 513]),
    ]);
    let set = merged.build_set(&round).unwrap();
    let set = set.with_withdrawn_lanes(&round, BTreeSet::from([LaneIndex(5)]));
    assert_eq!(set.chunks, [[LaneIndex(1), LaneIndex(513)]]);
    for (lane, shards) in [(513, &SHARDS[..]), (2, &SHARDS[1..]), (3, &[])] {
        let mut expected = LaneTotal::new(round.layout());
        for shard in shards {
            (expected.add_encoded(&create_bid(&round, *shard, lane))).unwrap();
        }
        let mut actual = merged.sum_bases(&round, &[LaneIndex(lane)], &()).unwrap();
        actual.append(&merged.sum_elements(&round, &[LaneIndex(lane)]));
        assert_eq!(
            actual.compress().into_flattened(),
            expected.to_bytes(),
            "lane {lane}"
        );
    }
}

#[test]
fn bounds_cover_the_parts_of_both_summaries() {
    /// The hash of the ciphertexts, and the length of a list.
    const FIXED_SIZE: usize = 4_096 + 4;
    let round = create_round();
    let get_size = |summary: &Summary| summary.parts().iter().map(Bytes::len).sum::<usize>();
    let size = get_size(&create_summary(&round, SHARDS[0], &[0]));
    assert_eq!(size, get_max_bid_summary_size(&round) + FIXED_SIZE);

    let result = create_result(&round);
    let bid_count = result
        .lanes
        .iter()
        .map(|lane| lane.bids.bid_count as usize)
        .sum();
    let (lane, carrier) = (LaneIndex(0), CarrierIndex(0));
    let parts = vec![
        ClaimPart::Bids(vec![(lane, carrier); bid_count]),
        ClaimPart::Answers(vec![(lane, carrier, [[0; 32]; 2]); bid_count]),
    ];
    let size = get_size(&summarize_claims(create_digest(0), parts));
    assert!(
        size.abs_diff(get_max_claim_summary_size(&round, &result)) < 64,
        "{size}"
    );
}

#[test]
fn malformed_draft_gives_no_set_or_adds_nothing_to_a_total() {
    let round = create_round();
    let honest = create_summary(&round, SHARDS[0], &[129]);
    let merge_forgery = |forge: fn(&mut Vec<Bytes>)| {
        let mut parts = honest.parts().to_vec();
        forge(&mut parts);
        merge_summaries([honest.clone(), Summary::new(ItemKind::Bid, parts).into()])
    };
    assert_eq!(merge_forgery(Vec::clear).build_set(&round), None);
    let short_set = merge_forgery(|parts| parts[0].truncate(40));
    assert_eq!(short_set.build_set(&round), None);
    let forgeries: [fn(&mut Vec<Bytes>); 3] = [
        |parts| parts.truncate(1),
        |parts| parts[1..].iter_mut().for_each(|part| part.truncate(1)),
        |parts| (parts[1..].iter_mut()).for_each(|part| *part = vec![0xff; part.len()].into()),
    ];
    for forge in forgeries {
        let (merged, lanes) = (merge_forgery(forge), [LaneIndex(129)]);
        let mut total = merged.sum_bases(&round, &lanes, &()).unwrap();
        total.append(&merged.sum_elements(&round, &lanes));
        assert!(create_bid(&round, SHARDS[0], 129).starts_with(total.compress().as_flattened()));
    }
}

#[test]
fn elements_follow_the_head_and_change_only_their_own_version() {
    let (round, mut merged) = (create_round(), ShardSummaries::new(SHARD_COUNT));
    let [first, second] = SHARDS.map(|shard| create_summary(&round, shard, &[0]));
    let create_draft = |elements: &[Bytes]| {
        let parts = [&second.parts()[..2], elements].concat();
        Some(Arc::new(Summary::new(ItemKind::Bid, parts)))
    };
    merged.set_draft(SHARDS[0], Some(first.clone()));
    merged.set_draft(SHARDS[1], create_draft(&[]));
    let bid_version = merged.get_bid_version();
    assert_eq!(merged.get_element_version(), None);

    merged.set_draft(SHARDS[1], create_draft(&first.parts()[2..]));
    let forged_version = merged.get_element_version().unwrap();
    merged.set_certified(SHARDS[1], second);
    assert_ne!(merged.get_element_version().unwrap(), forged_version);
    assert_eq!(merged.get_bid_version(), bid_version);
}

#[test]
fn bids_are_complete_only_with_every_certificate_and_keep_only_a_true_draft() {
    let (round, mut merged) = (create_round(), ShardSummaries::new(SHARD_COUNT));
    let [first, second] = SHARDS.map(|shard| create_summary(&round, shard, &[0]));
    // It has the true set, and so the true digest of the closed set, with other totals.
    let forged_parts = [&second.parts()[..1], &first.parts()[1..]].concat();
    let forged = Arc::new(Summary::new(ItemKind::Bid, forged_parts));

    merged.set_draft(SHARDS[0], Some(first.clone()));
    assert!(merged.get_accepted_set().is_none());
    merged.set_draft(SHARDS[1], Some(forged.clone()));
    let draft_version = merged.get_bid_version();
    merged.set_certified(SHARDS[0], first);
    assert_eq!(merged.get_bid_version(), draft_version);
    assert!(merged.get_accepted_set().is_some() && !merged.is_complete(ItemKind::Bid));

    merged.set_certified(SHARDS[1], second);
    let final_version = merged.get_bid_version();
    assert_ne!(final_version, draft_version);
    merged.set_draft(SHARDS[1], Some(forged));
    assert_eq!(merged.get_bid_version(), final_version);
    assert!(merged.is_complete(ItemKind::Bid) && !merged.is_complete(ItemKind::Claim));
}

/// Returns a result in which every lane but lane 0 has cleared.
fn create_result(round: &VerifiedRound) -> PublishedResult {
    let lanes = Vec::from_iter(1..LANE_COUNT);
    let merged = merge_summaries(SHARDS.map(|shard| create_summary(round, shard, &lanes)));
    let set = merged.build_set(round).unwrap();
    let lanes = set.clear_lanes(round.manifest(), std::iter::repeat(vec![2, 0]));
    let summary = set.summarize(ROUND, &lanes, create_digest(7), &RoundEvents::default());
    PublishedResult {
        lanes,
        certificate: certify(round.committee(), summary),
    }
}

#[test]
fn declarations_of_all_shards_are_ranked_as_those_of_one() {
    let round = create_round();
    let result = create_result(&round);
    let (mut all_ids, mut all_bids, mut all_answers) = (Vec::new(), Vec::new(), Vec::new());
    let summaries = SHARDS.map(|shard| {
        let lanes = (0..LANE_COUNT).rev().map(LaneIndex);
        let bids = Vec::from_iter(lanes.map(|lane| (lane, CarrierIndex(shard.0.into()))));
        let declares = |(lane, carrier): &&(LaneIndex, CarrierIndex)| lane.0 % 3 > carrier.0;
        let create_answer = |&(lane, carrier): &(LaneIndex, _)| {
            let points = create_bid(&round, shard, lane.0).as_chunks().0[..2].to_vec();
            (lane, carrier, [points[0], points[1]])
        };
        let answers = Vec::from_iter(bids.iter().filter(declares).map(create_answer));
        let ids = [ItemId([1 + shard.0; 32]), ItemId([16 << shard.0; 32])];
        let mut parts = vec![ClaimPart::IdSum(sum_bid_ids(ids))];
        parts.extend(bids.chunks(50).map(|bids| ClaimPart::Bids(bids.into())));
        parts.extend((answers.chunks(20)).map(|answers| ClaimPart::Answers(answers.into())));
        all_ids.extend(ids);
        all_bids.extend(bids);
        all_answers.extend(answers);
        Arc::new(summarize_claims(create_digest(0), parts))
    });
    let blinding = derive_blinding(&round, all_ids);
    let expected = Declarations::new(&result, blinding, all_bids, all_answers);
    assert_eq!(expected.count_declarers(), 86 + 43);
    assert!(expected.lanes[0].non_declarers.is_empty());
    assert_eq!(
        merge_declarations(&round, &result, decode_claims(&summaries)),
        crate::PlanDeclarations {
            summary: Ranking::new(&round, &expected).summarize(),
            totals: Some(Ranking::new(&round, &expected).list_totals()),
            list: Some(expected.into()),
        }
    );
}

#[test]
fn plan_of_a_shard_verifies_only_with_its_certified_batches() {
    let round = create_round();
    let result = create_result(&round);
    let create_batch = |kind, number| {
        let (kind, digest) = (Some(kind), create_digest(number));
        (BatchId { kind, digest }, vec![true, false])
    };
    let declarations = merge_declarations(&round, &result, Vec::new()).summary;
    let checkpoint = Checkpoint {
        round: ROUND,
        conclusion: Conclusion::Declared {
            result: result.certificate.statement,
            declarations,
        },
    };
    let mut plan = ArchivePlan {
        bids: vec![
            create_batch(ItemKind::Bid, 1),
            create_batch(ItemKind::Bid, 2),
        ],
        declaration_batches: vec![create_batch(ItemKind::Claim, 3)],
        result: Some(result.into()),
        ..ArchivePlan::create_for_shard(&round, SHARDS[1])
    };
    assert!(!plan.is_final(&checkpoint));
    let summary = summarize_claims(plan.hash_batches(), Vec::new());
    let statement = SummaryStatement {
        round: ROUND,
        kind: ItemKind::Claim,
        digest: summary.digest(),
    };
    plan.shard = Some(ShardPlan {
        index: SHARDS[1],
        part_digests: summary.part_digests().to_vec(),
        certificate: Some(certify(round.get_shard_committee(SHARDS[1]), statement)),
    });
    let verify = |index, modify: fn(&mut ArchivePlan)| {
        let mut plan: ArchivePlan = decode_versioned(&encode_versioned(&plan)).unwrap();
        modify(&mut plan);
        plan.verify_shard(round.committee(), index, &checkpoint, 6)
    };
    let mut uncertified = plan.clone();
    uncertified.shard.as_mut().unwrap().certificate = None;
    let outcome = uncertified.verify_shard(round.committee(), SHARDS[1], &checkpoint, 7);
    assert_eq!(outcome, Ok(()));
    assert_eq!(verify(SHARDS[1], |_| ()), Ok(()));
    assert_eq!(verify(SHARDS[0], |_| ()), Err(PlanError::Mismatch("shard")));
    let relabelled = verify(SHARDS[0], |plan| {
        plan.shard.as_mut().unwrap().index = SHARDS[0]
    });
    assert!(matches!(relabelled, Err(PlanError::Certificate(_))));
    type Forge = fn(&mut ArchivePlan);
    let forgeries: [(&str, Forge); 7] = [
        ("batches", |plan| plan.bids.truncate(1)),
        ("batches", |plan| plan.bids.reverse()),
        ("batches", |plan| plan.declaration_batches[0].1[1] = true),
        ("batches", |plan| plan.records.push(plan.bids[0].0)),
        ("conclusion", |plan| plan.result = None),
        ("summary", |plan| {
            plan.shard.as_mut().unwrap().certificate = None
        }),
        ("summary", |plan| {
            plan.bids.clear();
            let summary = summarize_claims(plan.hash_batches(), Vec::new());
            plan.shard.as_mut().unwrap().part_digests = summary.part_digests().to_vec();
        }),
    ];
    for (part_name, forge) in forgeries {
        assert_eq!(
            verify(SHARDS[1], forge),
            Err(PlanError::Mismatch(part_name))
        );
    }
}

//! Measures the summaries of the same round in three shards, with 256 steps. One shard's stand for all.

use tally_crypto::Backend;
use tally_crypto::bid::{BidLayout, CollisionSearch, Decoder};
use tally_crypto::threshold::{
    Dealing, DkgParameters, EncodedTotal, KeyShare, PublicKeySet, TransportSecret, WeightSeed,
    WeightedTotals, create_dealing, create_decryption_shares, open_dealings,
};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{ClosedSet, RoundEvents, ShardIndex, sum_bid_ids};

use super::*;
use crate::decryption::clear_lanes;
use crate::summary::{
    ClaimPart, ShardSource, ShardSummaries, merge_declarations, summarize_bases, summarize_claims,
    summarize_elements,
};
use crate::{ArchivePlan, Summary};

const SHARD_COUNT: std::num::NonZeroU8 = std::num::NonZeroU8::new(3).unwrap();

/// Creating shares takes the same time with any committee, so this one has a single node.
fn generate_keys(layout: BidLayout, rng: &mut ChaCha8Rng) -> (PublicKeySet, KeyShare) {
    let secret = TransportSecret::generate(rng);
    let parameters = DkgParameters {
        context: [1; 32],
        threshold: 1,
        element_count: layout.element_count(),
        transport_keys: vec![Some(secret.public_key())],
    };
    let dealing = create_dealing(&parameters, 1, rng);
    let dealings = [Arc::new(Dealing::verify(&parameters, 1, &dealing).unwrap())];
    let share = open_dealings(&parameters, &dealings, 1, &secret, rng).unwrap();
    (
        PublicKeySet::combine(&parameters, &dealings).unwrap(),
        share,
    )
}

fn create_sharded_round(
    node: &Harness,
    rng: &mut ChaCha8Rng,
) -> (Arc<VerifiedRound>, PublicKeySet, KeyShare) {
    let (keys, share) = generate_keys(BidLayout::new(256, 3, CARRIER_COUNT).unwrap(), rng);
    let round = create_round(node, rng, |manifest, round_keys| {
        (manifest.step_count, manifest.steps_per_element) = (256, 3);
        manifest.shard_count = SHARD_COUNT;
        round_keys.encryption_keys = keys.encryption_keys();
        round_keys.shard_keys = vec![Vec::new(); node.committee.node_count()];
    });
    (round, keys, share)
}

fn print_size(name: &str, summary: &Summary) {
    let size: usize = summary.parts().iter().map(|part| part.len()).sum();
    println!("{name}: {size} bytes in {} parts", summary.parts().len());
}

#[test]
#[ignore = "a measurement"]
fn measure_bid_summaries() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let (round, keys, share) = create_sharded_round(&node, rng);
    let context = &mut node.replica.context;
    let mut execution = start_execution(context, &round);
    let carrier_count = CARRIER_COUNT / u32::from(SHARD_COUNT.get());
    execute_items(&mut execution, context, ItemKind::Bid, carrier_count, rng);

    let bids = execution.get_accepted_bids().unwrap();
    let hash_ciphertexts = || bids.extend_prefix(&HashedPrefix::default());
    let prefix = time_step("ciphertexts, before the close", hash_ciphertexts);
    time_step("shard set", || bids.build_shard_set(&round, &prefix));
    let head = time_step("head, with the set", || {
        summarize_bases(&round, &bids, &prefix, &()).unwrap()
    });
    let summarize = |draft| summarize_elements(&round, &bids, &head, draft, &()).unwrap();
    let summary = Arc::new(time_step("elements", || summarize(None)));
    time_step("elements, from a draft", || summarize(Some(&summary)));
    print_size("summary of bids", &summary);

    let mut summaries = ShardSummaries::new(SHARD_COUNT);
    (round.list_shards()).for_each(|shard| summaries.set_certified(shard, summary.clone()));
    let merged = summaries.get_accepted_set().unwrap();
    let set = time_step("merged set", || merged.build_set(&round).unwrap());
    let encode_total = |base: [u8; 32]| EncodedTotal {
        ciphertext: base.into(),
        bid_count: 0,
    };
    let sum_chunk = |lanes: &Vec<_>| {
        let bases = merged.sum_bases(&round, lanes, &()).unwrap().compress();
        Vec::from_iter(bases.into_iter().map(encode_total))
    };
    let chunks = time_step("sums of bases", || {
        Vec::from_iter(set.chunks.iter().map(sum_chunk))
    });
    time_step("shares", || {
        let create =
            |totals: &Vec<_>| create_decryption_shares(&keys, &share, &[0; 32], totals, rng);
        chunks
            .iter()
            .map(create)
            .map(|shares| shares.len())
            .sum::<usize>()
    });
    time_step("sums of elements, weighted", || {
        let weigh = |(totals, lanes): (&Vec<_>, &Vec<_>)| {
            let (elements, seed) = (
                merged.sum_elements(&round, lanes),
                WeightSeed::Secret([0; 32]),
            );
            WeightedTotals::new(&keys, &[0; 32], totals, &elements, &seed).unwrap()
        };
        Vec::from_iter(chunks.iter().zip(&set.chunks).map(weigh))
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_clearing() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let node = Harness::new(Limits::default(), StoredState::default());
    let (round, ..) = create_sharded_round(&node, rng);
    let elements = Backend::detect().create_identities(round.layout().element_count());
    let decoder = Decoder::new(round.layout());
    let lanes = Vec::from_iter((0..LANE_COUNT).map(|_| decoder.decode_lane(&elements, 5).unwrap()));
    let bids = LaneSet {
        bid_count: 5,
        digest: create_digest(0),
    };
    let set = ClosedSet::new(&round, vec![bids; lanes.len()], BTreeSet::new());
    let start_search = || {
        CollisionSearch::new(&decoder, lanes.clone())
            .lanes()
            .to_vec()
    };
    time_step("start and end of the search, on the replica", start_search);
    let clear = || {
        clear_lanes(
            &round,
            &set,
            &lanes,
            create_digest(0),
            &RoundEvents::default(),
        )
    };
    time_step("clearing", clear).unwrap();
}

/// Every bid is declared.
#[test]
#[ignore = "a measurement"]
fn measure_claim_summaries() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let node = Harness::new(Limits::default(), StoredState::default());
    let ((round, ..), result) = (create_sharded_round(&node, rng), create_result());
    let points = &round.certified().keys.statement.encryption_keys;
    let mut summaries = ShardSummaries::new(SHARD_COUNT);
    for shard in 0..SHARD_COUNT.get() {
        let carriers = (shard.into()..CARRIER_COUNT).step_by(SHARD_COUNT.get().into());
        let slots = Vec::from_iter(carriers.flat_map(list_slots));
        let add_answer = |&(lane, carrier): &(_, CarrierIndex)| {
            (
                lane,
                carrier,
                [points[carrier.0 as usize % points.len()]; 2],
            )
        };
        let mut parts = vec![ClaimPart::IdSum(sum_bid_ids([]))];
        for slots in slots.chunks(49_152) {
            parts.push(ClaimPart::Bids(slots.to_vec()));
            parts.push(ClaimPart::Answers(slots.iter().map(add_answer).collect()));
        }
        let summary = time_step("summary", || summarize_claims(create_digest(0), parts));
        print_size("summary of claims", &summary);
        summaries.set_certified(ShardIndex(shard), summary.into());
    }
    let parts = time_step("decoding", || summaries.get_claim_reader().unwrap()(&()));
    let merge = || merge_declarations(&round, &result, parts.unwrap());
    let plan = ArchivePlan {
        declarations: Some(time_step("draw, sums and digests", merge)),
        round: Some(round.certified().clone()),
        ..ArchivePlan::default()
    };
    let bytes = time_step("encoding of the plan", || encode_versioned(&plan));
    println!("plan: {} bytes", bytes.len());
}

//! Key generation, decryption and repair for 21 nodes, threshold 14 and 64 bid keys, on one core.
//! The environment variable `TALLY_BENCH_BACKEND` selects the backend.
#![allow(missing_docs, clippy::unwrap_used, reason = "benchmark binary")]

mod backend;

use std::sync::{Arc, LazyLock};

use divan::Bencher;
use divan::counter::ItemsCount;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tally_crypto::Context;
use tally_crypto::PointBatch;
use tally_crypto::RootSecret;
use tally_crypto::bid::{BidLayout, Decoder, EncryptionKey, LaneTotal, encrypt_bid};
use tally_crypto::threshold::{self, *};

use crate::backend::get_backend;

const CONTEXT: Context = [2; 32];
const ELEMENT_COUNT: usize = 64;
/// One item is one key of one lane. A round of 3,000 lanes has 258,000.
const CHUNK_ITEM_COUNT: usize = MAX_CHUNK_LANES * ELEMENT_COUNT;

struct Round {
    parameters: DkgParameters,
    transport_secrets: Vec<TransportSecret>,
    dealings: Vec<Arc<Dealing>>,
    keys: PublicKeySet,
    key_shares: Vec<KeyShare>,
    decoder: Decoder,
    totals: Vec<EncodedTotal>,
    elements: PointBatch,
    share_sets: Vec<Vec<u8>>,
}

static ROUND: LazyLock<Round> = LazyLock::new(|| {
    let rng = &mut create_rng();
    let transport_secrets: Vec<_> = (0..21).map(|_| TransportSecret::generate(rng)).collect();
    let parameters = DkgParameters {
        context: [1; 32],
        threshold: 14,
        element_count: ELEMENT_COUNT,
        transport_keys: transport_secrets
            .iter()
            .map(|secret| Some(secret.public_key()))
            .collect(),
    };
    let deal = |dealer| {
        Dealing::verify_with_backend(
            &parameters,
            dealer,
            &threshold::create_dealing(&parameters, dealer, rng),
            get_backend(),
        )
    };
    let dealings: Vec<_> = (1..=21)
        .map(deal)
        .map(|dealing| Arc::new(dealing.unwrap()))
        .collect();
    let keys = PublicKeySet::combine(&parameters, &dealings).unwrap();
    let key_shares: Vec<_> = (1..)
        .zip(&transport_secrets)
        .map(|(node, secret)| {
            threshold::open_dealings(&parameters, &dealings, node, secret, rng).unwrap()
        })
        .collect();

    // The typical lane has few bids. These 40 fill about 23 of its elements, and the others are zero.
    let layout = BidLayout::new(256, 4, 40_000).unwrap();
    let key = EncryptionKey::new(layout, &keys.encryption_keys()).unwrap();
    let bids: Vec<_> = (0..256)
        .map(|step| {
            encrypt_bid(
                &key,
                &RootSecret::from_seed(&[1; 32]),
                &CONTEXT,
                Some(step),
                rng,
            )
            .unwrap()
            .0
        })
        .collect();
    let mut elements = get_backend().create_identities(0);
    let totals: Vec<_> = (0..MAX_CHUNK_LANES)
        .map(|lane| {
            let mut total = LaneTotal::new(layout);
            for bid in 0..40 {
                total.add_encoded(&bids[lane + bid * 9 / 4]).unwrap();
            }
            elements.append(&total.get_elements());
            EncodedTotal {
                ciphertext: total.get_base().compress().into_flattened(),
                bid_count: 40,
            }
        })
        .collect();
    let create_shares = |share| create_decryption_shares(&keys, share, &CONTEXT, &totals, rng);
    let share_sets = key_shares.iter().map(create_shares).collect();
    let decoder = Decoder::with_backend(layout, get_backend());
    Round {
        parameters,
        transport_secrets,
        dealings,
        keys,
        key_shares,
        decoder,
        totals,
        elements,
        share_sets,
    }
});

fn main() {
    divan::main();
}

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

#[divan::bench(sample_count = 10)]
fn create_dealing(bencher: Bencher) {
    let round = &*ROUND;
    bencher.bench(|| threshold::create_dealing(&round.parameters, 1, &mut create_rng()));
}

#[divan::bench(sample_count = 10)]
fn verify_dealing(bencher: Bencher) {
    let bytes = threshold::create_dealing(&ROUND.parameters, 1, &mut create_rng());
    bencher.bench(|| {
        Dealing::verify_with_backend(&ROUND.parameters, 1, &bytes, get_backend()).unwrap()
    });
}

/// The cost of evaluating commitments grows with the bits of the node index.
#[divan::bench(sample_count = 10, args = [1, 15, 21])]
fn open_dealings(bencher: Bencher, node: u8) {
    let Round {
        parameters,
        dealings,
        transport_secrets,
        ..
    } = &*ROUND;
    let secret = &transport_secrets[usize::from(node - 1)];
    bencher.bench(|| {
        threshold::open_dealings(parameters, dealings, node, secret, &mut create_rng()).unwrap()
    });
}

#[divan::bench(sample_count = 10)]
fn combine_dealings(bencher: Bencher) {
    let round = &*ROUND;
    bencher.bench(|| PublicKeySet::combine(&round.parameters, &round.dealings).unwrap());
}

#[divan::bench(sample_count = 5)]
fn create_share_set(bencher: Bencher) {
    let Round {
        keys,
        key_shares,
        totals,
        ..
    } = &*ROUND;
    bencher
        .counter(ItemsCount::new(CHUNK_ITEM_COUNT))
        .bench(|| {
            create_decryption_shares(keys, &key_shares[0], &CONTEXT, totals, &mut create_rng())
        });
}

#[divan::bench(sample_count = 5)]
fn verify_share_set(bencher: Bencher) {
    let Round {
        keys,
        totals,
        share_sets,
        ..
    } = &*ROUND;
    bencher
        .counter(ItemsCount::new(CHUNK_ITEM_COUNT))
        .bench(|| verify_decryption_shares(keys, &CONTEXT, totals, 1, &share_sets[0]).unwrap());
}

/// Nodes 1 to 14 have integer Lagrange coefficients; scattered nodes need a division.
#[divan::bench(sample_count = 3, args = [
    [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14],
    [1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16, 17, 19, 21],
])]
fn decrypt_chunk(bencher: Bencher, nodes: [u8; 14]) {
    let Round {
        keys,
        decoder,
        totals,
        elements,
        share_sets,
        ..
    } = &*ROUND;
    let shares = nodes.map(|node| (node, share_sets[usize::from(node - 1)].as_slice()));
    bencher
        .counter(ItemsCount::new(CHUNK_ITEM_COUNT))
        .bench(|| decrypt_totals(keys, decoder, &CONTEXT, totals, elements, &shares).unwrap());
}

fn create_repair_request() -> (TransportSecret, RepairRequest) {
    let secret = TransportSecret::generate(&mut create_rng());
    let transport_key = secret.public_key();
    (
        secret,
        RepairRequest {
            node: 21,
            helpers: (1..=14).collect(),
            transport_key,
        },
    )
}

fn compute_contribution(request: &RepairRequest, helper: u8) -> Vec<u8> {
    let share = &ROUND.key_shares[usize::from(helper - 1)];
    create_repair_contribution(&ROUND.keys, share, request, &mut create_rng()).unwrap()
}

#[divan::bench(sample_count = 10)]
fn create_contribution(bencher: Bencher) {
    LazyLock::force(&ROUND);
    let (_, request) = create_repair_request();
    bencher.bench(|| compute_contribution(&request, 1));
}

#[divan::bench(sample_count = 10, args = [false, true])]
fn combine_contributions(bencher: Bencher, has_culprit: bool) {
    let (secret, request) = create_repair_request();
    let mut contributions: Vec<_> = (1..=14)
        .map(|helper| compute_contribution(&request, helper))
        .collect();
    contributions[0][32] ^= u8::from(has_culprit);
    let contributions: Vec<_> = (1..).zip(contributions.iter().map(Vec::as_slice)).collect();
    bencher.bench(|| {
        let result = combine_repair_contributions(&ROUND.keys, &request, &secret, &contributions);
        assert_eq!(result.is_err(), has_culprit);
    });
}

//! Proving and verifying bids of 256 steps on one core, with `elastic-elgamal` at 256
//! options for comparison. Run with `cargo bench -p tally-crypto --bench bids`. The environment
//! variable `TALLY_BENCH_BACKEND` selects the backend: `auto` (the default), `ifma`, `avx2` or
//! `portable`. Verification is that of a node, with decompression hints and short weights, unless
//! `TALLY_BENCH_NO_HINTS` or `TALLY_BENCH_FULL_WEIGHTS` is set.

mod backend;

use divan::Bencher;
use divan::counter::ItemsCount;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_crypto::bid::{self, BidInput, BidLayout, BidSecret, EncryptionKey, LaneTotal};
use tally_crypto::{Backend, Context};

use crate::backend::get_backend;

const CONTEXT: Context = [7; 32];
const BATCH_SIZE: usize = 256;

fn main() {
    divan::main();
}

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn create_key(steps_per_element: u8) -> EncryptionKey {
    let layout = BidLayout::new(256, steps_per_element, 5_000).expect("valid layout");
    EncryptionKey::generate_unowned(layout, &mut create_rng())
        .expect("valid keys")
        .with_backend(get_backend())
}

fn encrypt_bids(key: &EncryptionKey, bid_count: usize) -> Vec<(Vec<u8>, BidSecret)> {
    let mut rng = create_rng();
    let encrypt = |index: usize| {
        let root =
            tally_crypto::RootSecret::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes());
        bid::encrypt_bid(key, &root, &CONTEXT, Some(index as u16 % 256), &mut rng)
    };
    (0..bid_count)
        .map(encrypt)
        .collect::<Result<_, _>>()
        .expect("valid steps")
}

mod prove {
    use super::*;

    #[divan::bench(args = [1, 2, 3, 4], sample_count = 10)]
    fn twenty_bids_with_a_new_key(bencher: Bencher, steps_per_element: u8) {
        let bencher = bencher.with_inputs(|| create_key(steps_per_element));
        bencher.bench_refs(|key| encrypt_bids(key, 20));
    }

    #[divan::bench(args = [3, 4])]
    fn one_bid_with_tables(bencher: Bencher, steps_per_element: u8) {
        let key = create_key(steps_per_element);
        encrypt_bids(&key, BATCH_SIZE);
        bencher.bench(|| encrypt_bids(&key, 1));
    }

    #[divan::bench(sample_count = 10)]
    fn recovery_of_a_hundred_bids(bencher: Bencher) {
        let (key, root) = (create_key(3), tally_crypto::RootSecret::from_seed(&[1; 32]));
        let encrypt = |step| bid::encrypt_bid(&key, &root, &CONTEXT, Some(step), &mut create_rng());
        let bids = Vec::from_iter((0..100).flat_map(encrypt));
        let recover = |(bid, _): &(Vec<u8>, _)| bid::recover_bid_secret(&key, &root, &CONTEXT, bid);
        bencher.bench(|| bids.iter().filter_map(recover).count());
    }
}

mod verify {
    use super::*;

    /// How the invalid bids of a batch are made and announced.
    #[derive(Clone, Copy, PartialEq)]
    enum Fault {
        /// A flipped bit in the last response.
        Corrupted,
        /// A proof that fails only the element equation, which is the most expensive to isolate.
        Forged,
    }

    /// Times a batch in which about `invalid_percent` of the proofs, at random indices, are invalid.
    fn time_batch(
        bencher: Bencher,
        key: &EncryptionKey,
        size: usize,
        invalid_percent: u32,
        fault: Fault,
    ) {
        let mut rng = create_rng();
        let mut bids = encrypt_bids(key, size);
        let is_invalid: Vec<bool> = (0..size)
            .map(|_| rng.next_u32() % 100 < invalid_percent)
            .collect();
        let mut inputs = Vec::new();
        for ((bytes, _), &is_invalid) in bids.iter_mut().zip(&is_invalid) {
            if is_invalid && fault == Fault::Forged {
                *bytes = bid::forge_bid(key, &CONTEXT, &mut rng);
            } else {
                bytes[key.layout().bid_size() - 32] ^= u8::from(is_invalid);
            }
            inputs.push(BidInput {
                context: CONTEXT,
                bytes,
                hints: &[],
            });
        }
        let weight_size = match std::env::var_os("TALLY_BENCH_FULL_WEIGHTS") {
            Some(_) => bid::WeightSize::Full,
            None => bid::WeightSize::Short,
        };
        let screened = bid::verify_bids(key, &inputs, &mut rng);
        if std::env::var_os("TALLY_BENCH_NO_HINTS").is_none() {
            for (index, input) in inputs.iter_mut().enumerate() {
                input.hints = screened.get_hints(index).unwrap_or_default();
            }
        }
        bencher.counter(ItemsCount::new(size)).bench_local(|| {
            let verified = bid::verify_bids_with_weights(key, &inputs, weight_size, &mut rng);
            assert!(
                (0..size).all(|index| verified.get_verdict(index).is_err() == is_invalid[index])
            );
        });
    }

    /// All backends in one run, whatever `TALLY_BENCH_BACKEND` says.
    #[divan::bench(args = Backend::list_supported(), sample_count = 20)]
    fn by_backend(bencher: Bencher, backend: Backend) {
        time_batch(
            bencher,
            &create_key(4).with_backend(backend),
            BATCH_SIZE,
            0,
            Fault::Corrupted,
        );
    }

    #[divan::bench(args = [1, 10, 100], sample_count = 5)]
    fn by_forged_percent(bencher: Bencher, invalid_percent: u32) {
        time_batch(
            bencher,
            &create_key(4),
            BATCH_SIZE,
            invalid_percent,
            Fault::Forged,
        );
    }

    #[divan::bench(args = [1, 2, 3, 4], sample_count = 5)]
    fn by_steps_per_element(bencher: Bencher, steps_per_element: u8) {
        time_batch(
            bencher,
            &create_key(steps_per_element),
            BATCH_SIZE,
            0,
            Fault::Corrupted,
        );
    }

    #[divan::bench(args = [1, 4, 20, 64, 256, 1024, 4096], sample_count = 5)]
    fn by_batch_size(bencher: Bencher, batch_size: usize) {
        time_batch(bencher, &create_key(4), batch_size, 0, Fault::Corrupted);
    }

    #[divan::bench(args = [1, 10, 50, 100], sample_count = 5)]
    fn by_invalid_percent(bencher: Bencher, invalid_percent: u32) {
        time_batch(
            bencher,
            &create_key(4),
            BATCH_SIZE,
            invalid_percent,
            Fault::Corrupted,
        );
    }
}

#[divan::bench]
fn add_verified_bid(bencher: Bencher) {
    let key = create_key(4);
    let (bytes, _) = &encrypt_bids(&key, 1)[0];
    let input = BidInput {
        context: CONTEXT,
        bytes,
        hints: &[],
    };
    let verified = bid::verify_bids(&key, &[input], &mut create_rng());
    let mut total = LaneTotal::with_backend(key.layout(), get_backend());
    bencher.bench_local(|| divan::black_box(&mut total).add_verified(&verified, 0));
}

#[divan::bench]
fn encode_total(bencher: Bencher) {
    let key = create_key(4);
    let mut total = LaneTotal::with_backend(key.layout(), get_backend());
    total
        .add_encoded(&encrypt_bids(&key, 1)[0].0)
        .expect("valid bid");
    bencher.bench(|| total.to_bytes());
}

mod declaration {
    use tally_crypto::bid::award::{self, AnswerScheme, AwardKey, DeclarationInput};

    use super::*;

    fn create_award_key(key: &EncryptionKey) -> AwardKey {
        AwardKey::new(
            key,
            AnswerScheme::Binary,
            &AwardKey::derive_placeholder_keys(),
        )
        .expect("valid keys")
    }

    #[divan::bench]
    fn prove(bencher: Bencher) {
        let (key, mut rng) = (create_key(4), create_rng());
        let (award_key, (_, secret)) = (create_award_key(&key), &encrypt_bids(&key, 1)[0]);
        bencher
            .bench_local(|| award::prove_declaration(&award_key, &CONTEXT, secret, 128, &mut rng));
    }

    /// The 20 bids of one carrier, from bytes without hints.
    #[divan::bench(args = [0, 128, 255])]
    fn fold(bencher: Bencher, clearing_step: u16) {
        let key = create_key(4);
        let bids = encrypt_bids(&key, 20);
        let inputs: Vec<_> = bids
            .iter()
            .map(|(bid, _)| (&bid[..], &[][..], clearing_step))
            .collect();
        bencher
            .counter(ItemsCount::new(bids.len()))
            .bench(|| award::fold_bids(&key, &inputs));
    }

    #[divan::bench(args = [1, BATCH_SIZE])]
    fn verify(bencher: Bencher, size: usize) {
        let (key, mut rng) = (create_key(4), create_rng());
        let (award_key, bids) = (create_award_key(&key), encrypt_bids(&key, size));
        let declare = |(_, secret): &(_, _)| {
            award::prove_declaration(&award_key, &CONTEXT, secret, 128, &mut rng)
        };
        let declarations: Vec<_> = bids.iter().flat_map(declare).collect();
        let inputs: Vec<_> = (bids.iter().zip(&declarations))
            .map(|((bid, _), bytes)| DeclarationInput {
                context: CONTEXT,
                clearing_step: 128,
                folded_bid: award::fold_bids(&key, &[(bid, &[], 128)]).expect("valid bid")[0],
                bytes,
            })
            .collect();
        assert_eq!(
            award::verify_declarations(&award_key, &inputs, &mut rng),
            vec![Ok(()); size]
        );
        bencher
            .counter(ItemsCount::new(size))
            .bench_local(|| award::verify_declarations(&award_key, &inputs, &mut rng));
    }
}

mod elastic_elgamal_256_options {
    use elastic_elgamal::Keypair;
    use elastic_elgamal::app::{ChoiceParams, EncryptedChoice, SingleChoice};
    use elastic_elgamal::group::Ristretto;

    use super::*;

    fn create_parameters() -> ChoiceParams<Ristretto, SingleChoice> {
        ChoiceParams::single(Keypair::generate(&mut create_rng()).into_tuple().0, 256)
    }

    #[divan::bench(sample_count = 20)]
    fn prove(bencher: Bencher) {
        let (parameters, mut rng) = (create_parameters(), create_rng());
        bencher.bench_local(|| EncryptedChoice::single(&parameters, 100, &mut rng));
    }

    #[divan::bench(sample_count = 20)]
    fn verify(bencher: Bencher) {
        let parameters = create_parameters();
        let choice = EncryptedChoice::single(&parameters, 100, &mut create_rng());
        let verify = || choice.verify(&parameters).expect("valid choice").len();
        bencher.counter(ItemsCount::new(1usize)).bench(verify);
    }
}

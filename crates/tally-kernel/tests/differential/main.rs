//! Differential tests of every supported backend against plain curve25519-dalek.

mod encodings;
mod harness;
mod hints;
mod program;

use std::collections::HashSet;
use std::process::ExitCode;

use curve25519_dalek::{RistrettoPoint, Scalar};
use proptest::prelude::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tally_kernel::{Backend, BackendError, PointBatch, PublicScalar, Terms};

fn main() -> ExitCode {
    let mut trials = harness::list_trials!["any", Some(());
        products_of_extreme_scalars_match_the_reference,
        scalars_at_or_above_the_group_order_are_not_canonical,
        backend_names_round_trip,
    ];
    for name in Backend::NAMES {
        trials.extend(harness::list_trials![name, name.parse().ok();
            random_programs_match_the_reference,
            multiscalar_multiplication_is_correct_at_every_window_width,
            multiscalar_multiplication_is_correct_for_long_and_unbalanced_sums,
            fingerprints_distinguish_small_multiples,
            encodings::every_class_of_encoding_gets_the_verdict_of_the_specification,
            hints::a_hint_is_the_sum_of_the_even_roots,
            hints::only_groups_with_wrong_hints_take_square_roots,
            hints::degenerate_hints_change_no_verdict,
        ]);
    }
    harness::run_trials(trials)
}

fn random_programs_match_the_reference(backend: Backend) {
    proptest!(|(bytes in prop::collection::vec(any::<u8>(), 0..8000))| {
        program::run_program(backend, &bytes);
    });
}

/// Returns `count` points `i·G`, from `i = 0`.
fn list_multiples(backend: Backend, count: usize) -> PointBatch {
    let half = RistrettoPoint::mul_base(&Scalar::from(2u8).invert());
    let halves = std::iter::successors(Some(RistrettoPoint::default()), |point| Some(point + half));
    let encodings =
        RistrettoPoint::double_and_compress_batch(&halves.take(count).collect::<Vec<_>>());
    backend
        .decompress_each(
            &encodings
                .iter()
                .map(|encoding| encoding.0)
                .collect::<Vec<_>>(),
        )
        .0
}

/// The sizes and bit lengths select every window width, and the patterns every extreme digit.
fn multiscalar_multiplication_is_correct_at_every_window_width(backend: Backend) {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let points = list_multiples(backend, 12_000);
    for count in [0, 1, 9, 30, 90, 250, 700, 2_000, 12_000] {
        for bit_length in [1, 14, 15, 86, 126, 127, 128, 150, 190, 254] {
            let mut generate_scalar = |index: usize| {
                let mut bytes = match index % 16 {
                    0 => [0xff; 32],
                    1 => [0x80; 32],
                    2 => [0x7f; 32],
                    3 => (-Scalar::ONE).to_bytes(),
                    _ => Scalar::random(&mut rng).to_bytes(),
                };
                (bit_length..256).for_each(|bit| bytes[bit / 8] &= !(1 << (bit % 8)));
                Scalar::from_bytes_mod_order(bytes)
            };
            let scalars: Vec<_> = (0..count).map(&mut generate_scalar).collect();
            let logarithm: Scalar = (0u64..)
                .zip(&scalars)
                .map(|(index, scalar)| Scalar::from(index) * scalar)
                .sum();
            let scalars: Vec<_> = scalars.into_iter().map(PublicScalar::from).collect();
            let sum = backend.sum_products(&[[Terms::new(points.slice(0..count), &scalars)]]);
            let expected = RistrettoPoint::mul_base(&logarithm).compress().0;
            assert_eq!(
                sum.compress(),
                [expected],
                "{count} scalars of {bit_length} bits"
            );
        }
    }
}

/// Long sums are split into chunks of at most 16,384 terms, also inside a part. Scalars that are
/// equal or mostly zero put all points in one bucket, and the lanes far out of step.
fn multiscalar_multiplication_is_correct_for_long_and_unbalanced_sums(backend: Backend) {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    let points = list_multiples(backend, 32_769);
    let random: Vec<_> = (0..points.len())
        .map(|_| Scalar::random(&mut rng))
        .collect();
    let patterns: [&dyn Fn(usize) -> Scalar; 5] = [
        &|index| random[index],
        &|_| random[0],
        &|_| Scalar::ZERO,
        &|index| {
            if index % 1_000 == 999 {
                random[index]
            } else {
                Scalar::ZERO
            }
        },
        &|index| random[index % 3] + Scalar::from(index as u64),
    ];
    for (pattern_index, pattern) in patterns.into_iter().enumerate() {
        let scalars: Vec<PublicScalar> = (0..points.len())
            .map(|index| pattern(index).into())
            .collect();
        let counts = [32_769, 0, 16_384, 5, 16_385];
        let sums = counts.map(|count| {
            [0..count / 3, count / 3..count / 3, count / 3..count]
                .map(|range| Terms::new(points.slice(range.clone()), &scalars[range]))
        });
        let expected = counts.map(|count| {
            let products = (0..count).map(|index| Scalar::from(index as u64) * pattern(index));
            RistrettoPoint::mul_base(&products.sum()).compress().0
        });
        let actual = backend.sum_products(&sums).compress();
        assert_eq!(actual, expected, "pattern {pattern_index}");
    }
}

fn fingerprints_distinguish_small_multiples(backend: Backend) {
    let fingerprints =
        list_multiples(backend, 5_000).compute_fingerprints(&backend.create_identities(5_000));
    assert_eq!(
        fingerprints.into_iter().collect::<HashSet<_>>().len(),
        5_000
    );
}

/// The operands are next to the bounds of the reduction: ℓ/2, ℓ, and the powers of two that split them.
fn products_of_extreme_scalars_match_the_reference((): ()) {
    let two = Scalar::from(2u8);
    let powers = [0, 64, 125, 126, 127, 128, 192, 251, 252]
        .map(|exponent| std::iter::repeat_n(two, exponent).product::<Scalar>());
    let scalars: Vec<_> = (powers.into_iter().chain([two.invert()]))
        .flat_map(|scalar| [scalar - Scalar::ONE, scalar, scalar + Scalar::ONE])
        .flat_map(|scalar| [scalar, -scalar])
        .collect();
    let factors = [0, 1, u64::MAX.into(), 1 << 127, u128::MAX - 1, u128::MAX];
    for &left in &scalars {
        for &right in &scalars {
            assert_eq!(
                PublicScalar::from(left) * right.into(),
                (left * right).into()
            );
        }
        let products: Vec<_> = PublicScalar::from(left).multiply_each(&factors).collect();
        assert_eq!(
            products,
            factors.map(|factor| (left * Scalar::from(factor)).into())
        );
    }
}

fn scalars_at_or_above_the_group_order_are_not_canonical((): ()) {
    let mut bytes = (-Scalar::ONE).to_bytes();
    assert_eq!(
        PublicScalar::from_canonical_bytes(&bytes),
        Some(-PublicScalar::ONE)
    );
    bytes[0] += 1;
    assert_eq!(PublicScalar::from_canonical_bytes(&bytes), None);
    let wide = [0xff; 64];
    assert_eq!(
        PublicScalar::from_wide_bytes(&wide),
        Scalar::from_bytes_mod_order_wide(&wide).into()
    );
}

fn backend_names_round_trip((): ()) {
    for backend in Backend::list_supported() {
        assert_eq!(backend.to_string().parse(), Ok(backend));
    }
    assert_eq!("auto".parse(), Ok(Backend::detect()));
    assert_eq!(
        "neon".parse::<Backend>(),
        Err(BackendError::UnknownName("neon".into()))
    );
}

//! Hints against their definition, and hints that a dishonest sender would choose.

use curve25519_dalek::RistrettoPoint;
use num_bigint::BigUint;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_kernel::{Backend, HINT_GROUP_SIZE, MISSING_HINT, PointBytes};

use crate::encodings::{compute_even_root, encode_integer, get_modulus, list_cases};

/// Returns the even root of s⁴ + 486662·s² + 1, or zero. Bit 255 of `encoding` is ignored.
fn compute_root(encoding: &PointBytes) -> BigUint {
    let mut s = BigUint::from_bytes_le(encoding);
    s.set_bit(255, false);
    compute_even_root(s.pow(4) + s.pow(2) * 486_662u32 + 1u8).unwrap_or_default()
}

fn generate_encodings(count: usize) -> Vec<PointBytes> {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    (0..count)
        .map(|_| RistrettoPoint::random(&mut rng).compress().0)
        .collect()
}

pub(crate) fn a_hint_is_the_sum_of_the_even_roots(backend: Backend) {
    for count in [0, 1, 2, 3, 4, 37] {
        let mut encodings = generate_encodings(count);
        let mut hints = vec![MISSING_HINT; count.div_ceil(HINT_GROUP_SIZE)];
        backend.decompress_hinted(&encodings, &mut hints);
        encodings.resize(HINT_GROUP_SIZE * hints.len(), [0; 32]);
        for (group, hint) in encodings.chunks(HINT_GROUP_SIZE).zip(hints) {
            let sum: BigUint = group.iter().map(compute_root).sum();
            assert_eq!(hint, encode_integer(&(sum % get_modulus())));
        }
    }
}

/// A negated hint is right too. Square roots would replace it, so it shows which path ran.
pub(crate) fn only_groups_with_wrong_hints_take_square_roots(backend: Backend) {
    for count in [1, 2, 3, 4, 4_101] {
        let encodings = generate_encodings(count);
        let mut expected = vec![MISSING_HINT; count.div_ceil(HINT_GROUP_SIZE)];
        backend.decompress_hinted(&encodings, &mut expected);
        let mut hints = expected.clone();
        for (index, hint) in hints.iter_mut().enumerate() {
            if index % 7 == 3 {
                hint[index % 31] ^= 1;
            } else {
                *hint = encode_integer(&(get_modulus() - BigUint::from_bytes_le(hint)));
                expected[index] = *hint;
            }
        }
        let (points, invalid_indices) = backend.decompress_hinted(&encodings, &mut hints);
        assert_eq!((points.compress(), invalid_indices), (encodings, vec![]));
        assert_eq!(hints, expected);
    }
}

/// The groups mix every class of invalid encoding with repeated points, and each root enters the
/// hint with a factor of 1, −1 or 0. So roots cancel, and invalid encodings get plausible hints.
pub(crate) fn degenerate_hints_change_no_verdict(backend: Backend) {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    let p = get_modulus();
    let common = [vec![[0; 32]], generate_encodings(4)].concat();
    let all = common
        .iter()
        .copied()
        .chain(list_cases().into_iter().map(|case| case.0));
    let candidates: Vec<_> = all
        .map(|encoding| (encoding, compute_root(&encoding)))
        .collect();
    let (mut encodings, mut hints) = (Vec::new(), Vec::new());
    for _ in 0..10_000 {
        let mut sum = BigUint::ZERO;
        for _ in 0..HINT_GROUP_SIZE {
            let bound = if rng.next_u32() % 4 == 0 {
                candidates.len()
            } else {
                common.len()
            };
            let (encoding, root) = &candidates[rng.next_u32() as usize % bound];
            encodings.push(*encoding);
            match rng.next_u32() % 16 {
                0 => {}
                1..6 => sum += &p - root,
                _ => sum += root,
            }
        }
        hints.push(encode_integer(&(sum % &p)));
    }
    let (points, invalid_indices) = backend.decompress_hinted(&encodings, &mut hints);
    let (expected_points, expected_indices) = backend.decompress_each(&encodings);
    assert_eq!(invalid_indices, expected_indices);
    assert_eq!(points.compress(), expected_points.compress());
}

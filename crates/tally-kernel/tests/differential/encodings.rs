//! Every class of invalid encoding, constructed from the decoding equations with big integers.

use std::collections::BTreeMap;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use num_bigint::BigUint;
use tally_kernel::{Backend, InvalidPoint, PointBytes};

/// The first check of RFC 9496 decoding that an integer fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Valid,
    TopBitSet,
    NotReduced,
    Negative,
    ZeroY,
    NotSquare,
    NegativeProduct,
}

pub(crate) fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

pub(crate) fn compute_even_root(square: BigUint) -> Option<BigUint> {
    let p = &get_modulus();
    let candidate = square.modpow(&((p + 3u8) / 8u8), p);
    let rotated = &candidate * BigUint::from(2u8).modpow(&((p - 1u8) / 4u8), p) % p;
    [p - &candidate, p - &rotated, candidate, rotated]
        .into_iter()
        .find(|root| !root.bit(0) && root * root % p == &square % p)
}

pub(crate) fn encode_integer(integer: &BigUint) -> [u8; 32] {
    let bytes = integer.to_bytes_le();
    std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

/// Classifies `s` with the affine formulas x = |2s/√v| and y = (1 − s²)/(1 + s²).
fn classify_integer(s: &BigUint) -> Class {
    let p = &get_modulus();
    if s.bit(255) {
        return Class::TopBitSet;
    } else if s >= p {
        return Class::NotReduced;
    } else if s.bit(0) {
        return Class::Negative;
    }
    let invert = |value: BigUint| value.modpow(&(p - 2u8), p);
    let (u1, u2) = ((p + 1u8 - s * s % p) % p, (s * s + 1u8) % p);
    if u1 == BigUint::ZERO {
        return Class::ZeroY;
    }
    let v = (invert(121_666u32.into()) * 121_665u32 * &u1 * &u1 + p - &u2 * &u2 % p) % p;
    let Some(root) = compute_even_root(v).filter(|_| u2 != BigUint::ZERO) else {
        return Class::NotSquare;
    };
    let x = s * 2u8 * invert(root) % p;
    let x = if x.bit(0) { p - x } else { x };
    if (x * u1 * invert(u2) % p).bit(0) {
        Class::NegativeProduct
    } else {
        Class::Valid
    }
}

pub(crate) fn list_cases() -> Vec<(PointBytes, Class)> {
    let p = get_modulus();
    let mut integers: Vec<BigUint> = (0..40u8)
        .flat_map(|offset| [offset.into(), &p + 19u8 - offset])
        .collect();
    // ±√−1 makes the denominator of y zero.
    let root = BigUint::from(2u8).modpow(&((&p - 1u8) / 4u8), &p);
    integers.extend([&p - &root, root]);
    // Values with one limb boundary or word boundary set or cleared.
    for bit in [51, 52, 64, 102, 128, 153, 192, 204, 254] {
        let power = BigUint::from(1u8) << bit;
        integers.extend([&power - 2u8, &p - 1u8 - &power, power]);
    }
    for multiple in 1..10u8 {
        let valid = BigUint::from_bytes_le(
            &RistrettoPoint::mul_base(&Scalar::from(multiple))
                .compress()
                .0,
        );
        integers.extend([
            &p - &valid,
            &valid + &p,
            &valid + (BigUint::from(1u8) << 255),
            valid,
        ]);
    }
    let encode = |integer| (encode_integer(integer), classify_integer(integer));
    integers.iter().map(encode).collect()
}

pub(crate) fn every_class_of_encoding_gets_the_verdict_of_the_specification(backend: Backend) {
    let cases = list_cases();
    let examples: BTreeMap<_, _> = cases
        .iter()
        .map(|&(encoding, class)| (class, encoding))
        .collect();
    assert_eq!(
        examples.len(),
        7,
        "a class has no case: {:?}",
        examples.keys()
    );
    for &(encoding, class) in &cases {
        assert_eq!(
            CompressedRistretto(encoding).decompress().is_some(),
            class == Class::Valid
        );
    }
    for &(encoding, class) in &cases {
        let decoded = backend
            .decompress(&[encoding])
            .map(|points| points.compress());
        let expected = if class == Class::Valid {
            Ok(vec![encoding])
        } else {
            Err(InvalidPoint { index: 0 })
        };
        assert_eq!(decoded, expected, "{class:?} on {backend}");
    }
    // An invalid encoding in any lane of any vector affects no other lane.
    for (&class, &encoding) in examples.iter().skip(1) {
        for (length, index) in [33, 41, 49]
            .into_iter()
            .flat_map(|length| (0..length).map(move |index| (length, index)))
        {
            let mut encodings = vec![examples[&Class::Valid]; length];
            encodings[index] = encoding;
            let (points, invalid_indices) = backend.decompress_each(&encodings);
            encodings[index] = [0; 32];
            assert_eq!(
                (points.compress(), invalid_indices),
                (encodings, vec![index]),
                "{class:?} on {backend}"
            );
        }
    }
}

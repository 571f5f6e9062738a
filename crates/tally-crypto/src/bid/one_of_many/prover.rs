//! The prover (section 5.2). No branch or memory address depends on the witness.

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{Identity, MultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::{GENERATORS, MAX_DIGIT_COUNT, Shape, derive_challenge};
use crate::PointBytes;
use crate::bid::tables::{BASE_TABLE, GeneratorTable};
use crate::transcript::Transcript;

/// The tables of all generators, and of `G` and every `V_b`.
static TABLES: LazyLock<[GeneratorTable; 2]> = LazyLock::new(|| {
    let linear_generators = Vec::from_iter(GENERATORS.iter().step_by(2).copied());
    [&GENERATORS, &linear_generators].map(|generators| GeneratorTable::new(generators))
});

/// The index of the encrypted value, and the ciphertext's `r`.
pub(in crate::bid) struct Witness<'a> {
    pub(in crate::bid) index: u16,
    pub(in crate::bid) randomness: &'a Scalar,
}

/// An entry of a digit's one-hot vector. Its response is `value·x + mask`.
#[derive(Zeroize, ZeroizeOnDrop)]
struct MaskedBit {
    value: u8,
    mask: Scalar,
}

impl MaskedBit {
    fn select<T: ConditionallySelectable>(&self, if_clear: &T, if_set: &T) -> T {
        T::conditional_select(if_clear, if_set, Choice::from(self.value))
    }
}

/// Coefficients in `x`, lowest degree first.
type Polynomial = [Scalar; MAX_DIGIT_COUNT + 1];

/// Appends to `output` a proof that the ciphertext in `transcript` encrypts, under `key`, one of
/// `values`. `transcript` must already bind the key, the ciphertext and the values.
pub(in crate::bid) fn append_proof(
    output: &mut Vec<u8>,
    mut transcript: Transcript,
    shape: Shape,
    key: &RistrettoPoint,
    values: &[Scalar],
    witness: Witness<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) {
    let digits = mask_digits(shape, witness.index, rng);
    let polynomial = expand_polynomial(&digits, values);
    let blindings = Zeroizing::new([Scalar::random(rng), Scalar::random(rng)]);
    let nonces: Zeroizing<Vec<Scalar>> =
        Zeroizing::new(digits.iter().map(|_| Scalar::random(rng)).collect());

    let start = output.len();
    output.extend(commit_digits(shape, &digits, &blindings).as_flattened());
    output.extend(BASE_TABLE.encode_products(&nonces).as_flattened());
    for (nonce, term) in nonces.iter().zip(polynomial.iter()) {
        let point =
            RistrettoPoint::multiscalar_mul([nonce, term], [key, &RISTRETTO_BASEPOINT_POINT]);
        output.extend(point.compress().as_bytes());
    }

    let challenge = derive_challenge(&mut transcript, &output[start..]);
    // A digit's responses sum to the challenge, so the first is not transmitted.
    for bit in digits.iter().flat_map(|bits| &bits[1..]) {
        output.extend((bit.select(&Scalar::ZERO, &challenge) + bit.mask).to_bytes());
    }
    output.extend((blindings[0] + challenge * blindings[1]).to_bytes());
    let response = nonces
        .iter()
        .rfold(*witness.randomness, |sum, nonce| sum * challenge + nonce);
    output.extend(response.to_bytes());
}

/// Splits `index` into one-hot digits, each with random masks that sum to zero.
fn mask_digits(
    shape: Shape,
    index: u16,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<Vec<MaskedBit>> {
    let mut stride = shape.value_count();
    let mask_digit = |radix: usize| {
        stride /= radix;
        let mut bits: Vec<MaskedBit> = (0..radix)
            .map(|_| MaskedBit {
                value: 0,
                mask: Scalar::ZERO,
            })
            .collect();
        // Division is not constant-time, so only the public candidates are divided.
        for candidate in 0..shape.value_count() {
            bits[candidate / stride % radix].value |= index.ct_eq(&(candidate as u16)).unwrap_u8();
        }
        for position in 1..radix {
            let mask = Scalar::random(rng);
            bits[position].mask = mask;
            bits[0].mask -= mask;
        }
        bits
    };
    shape.radices().map(mask_digit).collect()
}

/// Returns `[A, B]`, the constant and the linear coefficient of `Σ f·U + Σ f·(x - f)·V + z_A·G`.
fn commit_digits(
    shape: Shape,
    digits: &[Vec<MaskedBit>],
    blindings: &[Scalar; 2],
) -> [PointBytes; 2] {
    let generators = shape.generators();
    let mut constant_scalars = Zeroizing::new(Vec::with_capacity(generators.len()));
    let mut linear_scalars = Zeroizing::new(Vec::with_capacity(generators.len()));
    let mut selected = RistrettoPoint::identity();
    constant_scalars.push(blindings[0]);
    linear_scalars.push(blindings[1]);
    for (bit, bit_generator) in digits
        .iter()
        .flatten()
        .zip(generators[1..].iter().step_by(2))
    {
        constant_scalars.extend([bit.mask, -(bit.mask * bit.mask)]);
        linear_scalars.push(bit.select(&bit.mask, &-bit.mask));
        selected += bit.select(&RistrettoPoint::identity(), bit_generator);
    }
    let [constant_table, linear_table] = &*TABLES;
    let masked = Zeroizing::new(CompressedRistretto(
        linear_table.encode_combination(&linear_scalars),
    ));
    let linear = selected
        + masked
            .decompress()
            .expect("the kernel's encodings are canonical");
    [
        constant_table.encode_combination(&constant_scalars),
        linear.compress().0,
    ]
}

/// Expands `Σ values[s]·Π (bit·x + mask)` by summing out one digit at a time, last digit first.
fn expand_polynomial(digits: &[Vec<MaskedBit>], values: &[Scalar]) -> Zeroizing<Polynomial> {
    let lift = |value: &Scalar| {
        let mut polynomial = Polynomial::default();
        polynomial[0] = *value;
        polynomial
    };
    let mut polynomials: Zeroizing<Vec<_>> = Zeroizing::new(values.iter().map(lift).collect());
    for (degree, bits) in digits.iter().rev().enumerate() {
        let sum_group = |group: &[Polynomial]| {
            let mut sum = Polynomial::default();
            for power in 0..=degree {
                let mut selected = Scalar::ZERO;
                for (polynomial, bit) in group.iter().zip(bits) {
                    sum[power] += polynomial[power] * bit.mask;
                    selected = bit.select(&selected, &polynomial[power]);
                }
                sum[power + 1] = selected;
            }
            sum
        };
        polynomials = Zeroizing::new(polynomials.chunks(bits.len()).map(sum_group).collect());
    }
    Zeroizing::new(polynomials[0])
}

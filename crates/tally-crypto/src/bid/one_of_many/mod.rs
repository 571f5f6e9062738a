//! A proof that an ElGamal ciphertext encrypts one of a list of public values (section 5).
//!
//! The statement is a key `H`, a ciphertext `(R, C)` and values `v_s`. The prover knows `r` and an
//! index `s` with `R = r·G` and `C = r·H + v_s·G`. It commits to each mixed-radix digit of `s` as a
//! one-hot vector, and answers the challenge `x` with `f = bit·x + mask` per vector entry. The sum
//! of `v_s·Π f[digit of s]` is then a polynomial in `x` whose leading coefficient is the selected
//! value, and ciphertexts sent before the challenge cancel its other coefficients.
//!
//! This is the proof of Groth and Kohlweiss (2015) in the n-ary form of Bootle et al. (2015), with
//! two departures: digits may have different radices, and the four vector commitments of the bit
//! proof are merged into two over twice as many generators. Soundness rests on the hashed
//! generators alone, so it also holds against someone who knows the secret key of `H`.

mod prover;
mod verifier;

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::{RistrettoPoint, Scalar};

use super::FIELD_SIZE;
use crate::transcript::Transcript;

pub(super) use prover::{Witness, append_proof};
pub(super) use verifier::Responses;

pub(super) const CHALLENGE_LABEL: &str = "challenge";

const MAX_DIGIT_COUNT: usize = 3;

/// The largest sum of radices of any layout.
const MAX_BIT_COUNT: usize = 20;

static GENERATORS: LazyLock<Vec<RistrettoPoint>> =
    LazyLock::new(|| derive_generators(MAX_BIT_COUNT));

/// Returns `G, U_0, V_0, U_1, V_1, …` for `bit_count` bits (section 4).
pub(super) fn derive_generators(bit_count: usize) -> Vec<RistrettoPoint> {
    let mut stream = Transcript::new("tally v1 bid generators").derive_stream("generators");
    let hashed = (0..2 * bit_count).map(|_| {
        let mut uniform = [0; 64];
        stream.fill(&mut uniform);
        RistrettoPoint::from_uniform_bytes(&uniform)
    });
    [RISTRETTO_BASEPOINT_POINT]
        .into_iter()
        .chain(hashed)
        .collect()
}

/// The radices of the index's digits, most significant first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    radices: [u8; MAX_DIGIT_COUNT],
    digit_count: u8,
}

impl Shape {
    pub(super) fn new(radices: &[u8]) -> Self {
        let mut shape = Self {
            radices: [0; MAX_DIGIT_COUNT],
            digit_count: radices.len() as u8,
        };
        shape.radices[..radices.len()].copy_from_slice(radices);
        shape
    }

    pub(super) fn radices(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.radices[..self.digit_count()]
            .iter()
            .map(|&radix| radix.into())
    }

    pub(super) fn digit_count(&self) -> usize {
        self.digit_count.into()
    }

    /// The length of the list of values.
    pub(super) fn value_count(&self) -> usize {
        self.radices().product()
    }

    /// The total length of the digits' one-hot vectors.
    fn bit_count(&self) -> usize {
        self.radices().sum()
    }

    /// The size in bytes of the points that start a proof: `A`, `B`, every `R_i`, every `E_i`.
    pub(super) fn commitments_size(&self) -> usize {
        FIELD_SIZE * (2 + 2 * self.digit_count())
    }

    /// The size in bytes of the commitments, the transmitted `f`, `z_A` and `z`.
    pub(super) fn proof_size(&self) -> usize {
        self.commitments_size() + FIELD_SIZE * (self.bit_count() - self.digit_count() + 2)
    }

    /// `G`, then `U_b` and `V_b` for each bit.
    pub(super) fn generators(&self) -> &'static [RistrettoPoint] {
        &GENERATORS[..1 + 2 * self.bit_count()]
    }
}

fn derive_challenge(transcript: &mut Transcript, commitments: &[u8]) -> Scalar {
    transcript
        .append(commitments)
        .derive_scalar(CHALLENGE_LABEL)
}

//! The verifier's three equations (section 5.3), as coefficients of points.

use tally_kernel::PublicScalar;

use super::{Shape, derive_challenge};
use crate::transcript::Transcript;

/// The scalars of a proof, and the challenge that they answer.
pub(in crate::bid) struct Responses {
    shape: Shape,
    challenge: PublicScalar,
    /// Every digit's `f`, including the first of each, which is derived.
    bits: Vec<PublicScalar>,
    /// `z_A`.
    blinding: PublicScalar,
    /// `z`.
    randomness: PublicScalar,
}

/// The weighted sum of the digit and ephemeral equations, which involve neither `C` nor the key.
pub(in crate::bid) struct CommitmentEquations {
    /// The coefficients of `R`, `A`, `B` and every `R_i`.
    pub(in crate::bid) points: Vec<PublicScalar>,
    /// The coefficients of [`Shape::generators`].
    pub(in crate::bid) generators: Vec<PublicScalar>,
}

/// The weighted element equation.
pub(in crate::bid) struct ElementEquation {
    /// The coefficient of the ciphertext's `C`.
    pub(in crate::bid) element: PublicScalar,
    /// The coefficients of every `E_i`.
    pub(in crate::bid) commitments: Vec<PublicScalar>,
    /// The coefficient of `G`.
    pub(in crate::bid) base: PublicScalar,
    /// The coefficient of the key `H`.
    pub(in crate::bid) key: PublicScalar,
}

impl Responses {
    /// Parses the scalars of `proof`, which has [`Shape::proof_size`] bytes, and derives its
    /// challenge. Returns `None` if a scalar is not canonical.
    pub(in crate::bid) fn parse(
        shape: Shape,
        mut transcript: Transcript,
        proof: &[u8],
    ) -> Option<Self> {
        let challenge = derive_challenge(&mut transcript, &proof[..shape.commitments_size()]);
        Self::parse_with_challenge(shape, challenge.into(), proof)
    }

    /// Like [`Self::parse`], for a caller that has derived the `challenge` of `proof`.
    pub(in crate::bid) fn parse_with_challenge(
        shape: Shape,
        challenge: PublicScalar,
        proof: &[u8],
    ) -> Option<Self> {
        let mut encodings = proof[shape.commitments_size()..].as_chunks().0.iter();
        let mut read_scalar = || PublicScalar::from_canonical_bytes(encodings.next()?);

        let mut bits = Vec::with_capacity(shape.bit_count());
        for radix in shape.radices() {
            let first = bits.len();
            bits.push(challenge);
            for _ in 1..radix {
                let response = read_scalar()?;
                bits[first] -= response;
                bits.push(response);
            }
        }
        Some(Self {
            shape,
            challenge,
            bits,
            blinding: read_scalar()?,
            randomness: read_scalar()?,
        })
    }

    /// The responses `f` of digit number `digit`.
    pub(in crate::bid) fn get_digit(&self, digit: usize) -> &[PublicScalar] {
        let get_offset = |digit| self.shape.radices().take(digit).sum::<usize>();
        &self.bits[get_offset(digit)..get_offset(digit + 1)]
    }

    /// Multiplies the digit and ephemeral equations by their weights and adds them.
    pub(in crate::bid) fn weigh_commitment_equations(
        &self,
        [digit_weight, ephemeral_weight]: [PublicScalar; 2],
    ) -> CommitmentEquations {
        let mut generators = Vec::with_capacity(1 + 2 * self.bits.len());
        generators.push(-(digit_weight * self.blinding + ephemeral_weight * self.randomness));
        for &response in &self.bits {
            let weighted = -digit_weight * response;
            generators.extend([weighted, weighted * (self.challenge - response)]);
        }
        let (lower_powers, top_power) = self.list_challenge_powers(ephemeral_weight);
        let mut points = vec![top_power, digit_weight, digit_weight * self.challenge];
        points.extend(lower_powers);
        CommitmentEquations { points, generators }
    }

    /// Multiplies the element equation by `weight`. `value` is `Σ v_s·Π f[digit of s]`.
    pub(in crate::bid) fn weigh_element_equation(
        &self,
        value: PublicScalar,
        weight: PublicScalar,
    ) -> ElementEquation {
        let (commitments, element) = self.list_challenge_powers(weight);
        ElementEquation {
            element,
            commitments,
            base: -(weight * value),
            key: -(weight * self.randomness),
        }
    }

    /// Returns `x^d`, the coefficient of `C` in the element equation.
    pub(in crate::bid) fn get_top_power(&self) -> PublicScalar {
        (1..self.shape.digit_count()).fold(self.challenge, |power, _| power * self.challenge)
    }

    /// Returns `weight·x^i` for every `i` below the digit count `d`, and `weight·x^d`.
    fn list_challenge_powers(&self, mut weight: PublicScalar) -> (Vec<PublicScalar>, PublicScalar) {
        let mut powers = Vec::with_capacity(self.shape.digit_count());
        for _ in 0..self.shape.digit_count() {
            powers.push(weight);
            weight = weight * self.challenge;
        }
        (powers, weight)
    }
}

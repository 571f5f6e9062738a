//! Checks a plaintext that other nodes have decrypted, with one small share set for the whole round
//! (decryption.md, section 5).
//!
//! Subtracting the right plaintext from a total leaves an encryption of zero. So does any linear
//! combination of those differences, and with coefficients that are hashed from the plaintext, a
//! wrong one leaves something else. The committee releases shares for that combination's `R`.
//!
//! That gives one equation for each key. A verifier adds those up with *weights* that no reporter can
//! predict. With secret ones, it applies them to the totals before any plaintext exists, which is
//! nearly all of the work.

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{PointBatch, Points};

use super::decryption::{parse_bases, unblind_totals};
use super::sampling::{derive_coefficients, vartime_sum_products};
use super::{EncodedTotal, PublicKeySet, ThresholdError};
use crate::Context;
use crate::bid::{DecodeError, Decoder, LanePlaintext, ReportedPlaintext};
use crate::transcript::Transcript;

/// The source of a verifier's weights. It must be the same for all chunks of a check.
#[derive(Clone, Copy)]
pub enum WeightSeed {
    /// A secret. A reporter can only guess, once for each check that a quorum has signed, so the weights
    /// have 64 bits, which halves the work.
    Secret([u8; 32]),
    /// A hash of the closed set and of all plaintexts. The weights have 128 bits.
    Hashed([u8; 32]),
}

impl WeightSeed {
    fn derive_weights(&self, count: usize) -> Vec<u128> {
        let (seed, shift) = match self {
            Self::Secret(seed) => (seed, 64),
            Self::Hashed(seed) => (seed, 0),
        };
        let mut transcript = Transcript::new("tally v5 check weights");
        let weights = derive_coefficients(transcript.append(seed), "weights", count);
        weights.into_iter().map(|weight| weight >> shift).collect()
    }
}

/// The totals of one chunk, each with its elements reduced to their weighted sum.
#[derive(Clone)]
pub struct WeightedTotals {
    /// The part of the chunk's transcript that precedes the plaintext.
    transcript: Transcript,
    bid_counts: Vec<u32>,
    weights: Vec<u128>,
    /// `R_l` of each lane.
    bases: PointBatch,
    /// `Σ_j weights[j]·C_{l,j}` of each lane.
    sums: PointBatch,
}

impl WeightedTotals {
    /// Returns `None` if `totals` are malformed. `context` is that of the chunk's shares, and `elements`
    /// has the `C_j` of each of `totals`.
    pub fn new(
        keys: &PublicKeySet,
        context: &Context,
        totals: &[EncodedTotal],
        elements: &Points<'_>,
        weight_seed: &WeightSeed,
    ) -> Option<Self> {
        let element_count = keys.dimensions.element_count;
        let mut transcript = Transcript::new("tally v3 reported plaintext");
        transcript.append(context);
        for total in totals {
            transcript.append(&total.ciphertext);
        }
        let weights = weight_seed.derive_weights(element_count);
        let select_column = |(index, &weight): (usize, &u128)| {
            let indices = (0..totals.len()).map(|lane| lane * element_count + index);
            (weight.into(), elements.select(indices))
        };
        let columns = Vec::from_iter(weights.iter().enumerate().map(select_column));
        Some(Self {
            transcript,
            bid_counts: totals.iter().map(|total| total.bid_count).collect(),
            bases: parse_bases(keys, totals).ok()?,
            sums: keys.get_backend().combine_columns(&columns),
            weights,
        })
    }
}

/// The reported plaintext of one chunk, folded with the chunk's totals into two points.
#[derive(Clone)]
pub struct FoldedChunk {
    /// The reported lanes, which are right only if a [`PlaintextCheck`] of this chunk succeeds.
    pub lanes: Vec<LanePlaintext>,
    digest: [u8; 32],
    weights: Vec<u128>,
    /// `Σ_l α_l·R_l`
    base: RistrettoPoint,
    /// `Σ_l α_l·Σ_j weights[j]·(C_{l,j} − M_{l,j})`
    difference: RistrettoPoint,
}

impl FoldedChunk {
    /// Returns `None` if `report` is malformed.
    pub fn new(
        decoder: &Decoder,
        totals: &WeightedTotals,
        report: &ReportedPlaintext,
    ) -> Option<Self> {
        let lanes = decoder.parse_report(report, &totals.bid_counts)?;
        let mut transcript = totals.transcript.clone();
        transcript.append(&borsh::to_vec(report).ok()?);
        let coefficients = derive_coefficients(&mut transcript, "lane coefficients", lanes.len());
        let fold = |points: &PointBatch| {
            vartime_sum_products(coefficients.iter().copied(), points.as_slice())
        };

        let weights = Vec::from_iter(totals.weights.iter().copied().map(Scalar::from));
        let (mut difference, mut solved_sum) = (fold(&totals.sums), Scalar::ZERO);
        for (lane, &coefficient) in lanes.iter().zip(&coefficients) {
            let coefficient = Scalar::from(coefficient);
            match lane.get_hard_elements() {
                Some(points) => {
                    difference -=
                        coefficient * vartime_sum_products(totals.weights.iter().copied(), points)
                }
                None => solved_sum += coefficient * lane.weigh_solved_elements(&weights),
            }
        }
        Some(Self {
            digest: transcript.derive_digest("digest"),
            weights: totals.weights.clone(),
            base: fold(&totals.bases),
            difference: difference - RistrettoPoint::mul_base(&solved_sum),
            lanes,
        })
    }
}

/// A total whose decryption shows whether the reported plaintext of every chunk is right.
#[derive(Clone)]
pub struct PlaintextCheck {
    /// The context of its share sets.
    pub context: Context,
    /// Its chunk. Each of its shares is a public linear combination of the lanes' shares.
    pub totals: [EncodedTotal; 1],
    weights: Vec<u128>,
    difference: RistrettoPoint,
}

impl PlaintextCheck {
    /// Folds all `chunks` of a round, in order. The new coefficients keep the errors of several chunks
    /// from cancelling, which a generalized birthday search could otherwise arrange.
    ///
    /// # Panics
    ///
    /// If there is no chunk, or the chunks have different weight seeds.
    pub fn new<'a>(keys: &PublicKeySet, chunks: impl Iterator<Item = &'a FoldedChunk>) -> Self {
        let chunks = Vec::from_iter(chunks);
        let weights = chunks[0].weights.clone();
        let mut transcript = Transcript::new("tally v3 plaintext check");
        for chunk in &chunks {
            assert!(
                chunk.weights == weights,
                "the chunks have different weight seeds"
            );
            transcript.append(&chunk.digest);
        }
        let coefficients = derive_coefficients(&mut transcript, "chunk coefficients", chunks.len());
        let fold = |get_point: fn(&FoldedChunk) -> RistrettoPoint| {
            let points = Vec::from_iter(chunks.iter().copied().map(get_point));
            vartime_sum_products(
                coefficients.iter().copied(),
                keys.get_backend().import_points(&points),
            )
        };
        let ciphertext = fold(|chunk| chunk.base).compress().as_bytes().to_vec();
        Self {
            context: transcript.derive_digest("context"),
            totals: [EncodedTotal {
                ciphertext,
                bid_count: 0,
            }],
            difference: fold(|chunk| chunk.difference),
            weights,
        }
    }

    /// Returns the round's public seed if `shares`, which are `threshold` share sets, show that the
    /// plaintexts are right.
    ///
    /// # Errors
    ///
    /// [`ThresholdError::UndecodableTotal`] if a reported plaintext is wrong, and otherwise those of
    /// [`decrypt_totals`](super::decrypt_totals).
    pub fn verify(
        &self,
        keys: &PublicKeySet,
        shares: &[(u8, &[u8])],
    ) -> Result<[u8; 32], ThresholdError> {
        let identities = keys.get_backend().create_identities(self.weights.len());
        let (elements, seed) =
            unblind_totals(keys, &self.context, &self.totals, &identities, shares)?;
        let elements = elements.slice(0..self.weights.len());
        let sum = vartime_sum_products(self.weights.iter().copied(), elements);
        let source = DecodeError::NoSolution(0);
        (sum == -self.difference)
            .then_some(seed)
            .ok_or(ThresholdError::UndecodableTotal { index: 0, source })
    }
}

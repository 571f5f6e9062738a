//! Batch verification of bids (sections 6.3 and 6.4).
//!
//! Each equation of each bid is multiplied by a private random weight, giving a residual point that
//! is the identity if the equation holds. A batch is checked in two stages, each with one
//! multiscalar multiplication if all its bids are valid:
//!
//! 1. The digit and ephemeral equations, with 6 points a bid. A proof that was corrupted, or made
//!    for another ciphertext or context, fails here, where finding it is cheap.
//! 2. The element equation, with the whole ciphertext, for the bids that passed.

use std::ops::Range;

use rand_core::CryptoRng;
use tally_kernel::{
    HINT_GROUP_SIZE, Hint, MISSING_HINT, PointBatch, Points, ProductSum, PublicScalar, Terms,
};

use super::one_of_many::Responses;
use super::residuals::Residuals;
use super::{EncryptionKey, FIELD_SIZE, statement};
use crate::{Context, ParallelHasher};

/// Why a bid or a claim is refused. Every verifier reports the same reason for the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BidError {
    /// The length is wrong, or a point or scalar is not canonically encoded.
    #[error("wrong length, or a non-canonical point or scalar")]
    Malformed,
    /// The encoding is correct, but a verification equation does not hold.
    #[error("the proof does not verify")]
    InvalidProof,
}

/// One bid for [`verify_bids`].
#[derive(Clone, Copy, Debug)]
pub struct BidInput<'a> {
    /// The context that the bid must have been encrypted for.
    pub context: Context,
    /// The encoded bid.
    pub bytes: &'a [u8],
    /// Another verifier's [`VerifiedBids::get_hints`] for the bid, or nothing. They are untrusted,
    /// and affect only the running time.
    pub hints: &'a [u8],
}

/// The verdicts of [`verify_bids`], with the decompressed ciphertexts of the valid bids.
#[derive(Clone, Debug)]
pub struct VerifiedBids {
    points: PointBatch,
    /// One for each group of `points`.
    hints: Vec<Hint>,
    hints_per_bid: usize,
    /// The ciphertext of each input, as a range of `points`.
    ciphertexts: Vec<Result<Range<usize>, BidError>>,
}

impl VerifiedBids {
    /// Returns the verdict on the input at `index`.
    ///
    /// # Panics
    /// If `index` is not an index of the inputs.
    pub fn get_verdict(&self, index: usize) -> Result<(), BidError> {
        self.get_ciphertext(index).map(drop)
    }

    /// Returns the error of the first invalid bid at `indices`, if there is one.
    pub fn get_joint_verdict(&self, mut indices: Range<usize>) -> Result<(), BidError> {
        indices.try_for_each(|index| self.get_verdict(index))
    }

    /// Returns [`hints_size`](super::BidLayout::hints_size) bytes with which the input at `index`
    /// verifies faster, or `None` if it is invalid.
    ///
    /// # Panics
    /// If `index` is not an index of the inputs.
    pub fn get_hints(&self, index: usize) -> Option<&[u8]> {
        let start = self.ciphertexts[index].as_ref().ok()?.start / HINT_GROUP_SIZE;
        Some(self.hints[start..start + self.hints_per_bid].as_flattened())
    }

    pub(super) fn get_ciphertext(&self, index: usize) -> Result<Points<'_>, BidError> {
        self.ciphertexts[index]
            .clone()
            .map(|range| self.points.slice(range))
    }
}

/// The size of the weights of the element equation, which bounds the probability that a batch of
/// `n` bids accepts an invalid one. No computation by the submitter raises that probability.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WeightSize {
    /// `n / 2^128`, for a verifier that nobody checks, such as an auditor.
    Full,
    /// `n / 2^62`, and faster. For a node, whose verdict counts only with a quorum's
    /// (journal/short-weights.md).
    Short,
}

/// Verifies `inputs` as one batch. The submitters must be unable to predict `rng`.
pub fn verify_bids(
    key: &EncryptionKey,
    inputs: &[BidInput<'_>],
    rng: &mut (impl CryptoRng + ?Sized),
) -> VerifiedBids {
    verify_bids_with_weights(key, inputs, WeightSize::Full, rng)
}

/// Like [`verify_bids`], which uses [`WeightSize::Full`].
pub fn verify_bids_with_weights(
    key: &EncryptionKey,
    inputs: &[BidInput<'_>],
    weight_size: WeightSize,
    rng: &mut (impl CryptoRng + ?Sized),
) -> VerifiedBids {
    let layout = key.layout();
    let hints_per_bid = layout.hints_size() / FIELD_SIZE;
    // Identities pad the points of each bid to whole groups.
    let point_count = HINT_GROUP_SIZE * hints_per_bid;
    let candidates: Vec<usize> = (0..inputs.len())
        .filter(|&index| inputs[index].bytes.len() == layout.bid_size())
        .collect();
    let mut encodings = Vec::with_capacity(candidates.len() * point_count);
    let mut hints = vec![MISSING_HINT; candidates.len() * hints_per_bid];
    for (&index, hints) in candidates.iter().zip(hints.chunks_mut(hints_per_bid)) {
        let input = &inputs[index];
        encodings.extend_from_slice(&input.bytes.as_chunks().0[..layout.point_count()]);
        encodings.resize(
            encodings.len().next_multiple_of(HINT_GROUP_SIZE),
            [0; FIELD_SIZE],
        );
        if input.hints.len() == layout.hints_size() {
            hints.as_flattened_mut().copy_from_slice(input.hints);
        }
    }
    let (points, invalid_indices) = key.get_backend().decompress_hinted(&encodings, &mut hints);
    drop(encodings);
    let mut is_canonical = vec![true; candidates.len()];
    for index in invalid_indices {
        is_canonical[index / point_count] = false;
    }

    let mut ciphertexts = vec![Err(BidError::Malformed); inputs.len()];
    let mut bids = Vec::new();
    let rows: Vec<usize> = (0..candidates.len())
        .filter(|&row| is_canonical[row])
        .collect();
    for rows in rows.chunks(ParallelHasher::LANE_COUNT) {
        let group: Vec<_> = rows.iter().map(|&row| &inputs[candidates[row]]).collect();
        for (&row, (coefficients, challenge)) in
            rows.iter().zip(statement::derive_challenges(key, &group))
        {
            let input_index = candidates[row];
            let proof = &inputs[input_index].bytes[layout.ciphertext_size()..];
            let Some(responses) =
                Responses::parse_with_challenge(layout.bid_shape(), challenge, proof)
            else {
                continue;
            };
            ciphertexts[input_index] = Err(BidError::InvalidProof);
            bids.push(ParsedBid {
                input_index,
                start: row * point_count,
                coefficients,
                responses,
                weights: [(); 3].map(|()| sample_weight(rng)),
            });
        }
    }
    let verifier = Verifier {
        key,
        points: &points,
        weight_size,
    };
    verifier.check_commitment_equations(&mut bids);
    if !bids.is_empty() {
        verifier.check_element_equations(&mut bids);
    }
    for bid in bids {
        ciphertexts[bid.input_index] = Ok(bid.start..bid.start + layout.element_count() + 1);
    }
    VerifiedBids {
        points,
        hints,
        hints_per_bid,
        ciphertexts,
    }
}

/// A well-formed bid.
struct ParsedBid {
    input_index: usize,
    /// The index of its first point. The order is `R`, every `C_j`, `A`, `B`, every `R_i`, every `E_i`.
    start: usize,
    /// `ρ_j`.
    coefficients: Vec<u128>,
    responses: Responses,
    /// Of the digit, ephemeral and element equations.
    weights: [PublicScalar; 3],
}

struct Verifier<'a> {
    key: &'a EncryptionKey,
    /// The points of all bids.
    points: &'a PointBatch,
    weight_size: WeightSize,
}

impl Verifier<'_> {
    /// Removes the bids whose digit or ephemeral equation does not hold.
    fn check_commitment_equations(&self, bids: &mut Vec<ParsedBid>) {
        let [_, commitments, _] = self.list_offsets();
        let (mut generator_scalars, mut scalars) = (Vec::new(), Vec::new());
        for bid in bids.iter() {
            let equations = bid
                .responses
                .weigh_commitment_equations([bid.weights[0], bid.weights[1]]);
            generator_scalars.push(equations.generators);
            scalars.extend(equations.points);
        }
        let sum_shared_scalars = |range: Range<usize>| {
            let mut sums = vec![PublicScalar::ZERO; self.key.get_generators().len()];
            for scalars in &generator_scalars[range] {
                for (sum, &scalar) in sums.iter_mut().zip(scalars) {
                    *sum += scalar;
                }
            }
            sums
        };
        let residuals = Residuals {
            shared_points: self.key.get_generators(),
            sum_shared_scalars: &sum_shared_scalars,
            points: self.slice_points(bids, [0..1, commitments]),
            scalars,
        };
        remove_bids(bids, &residuals.find_invalid(residuals.sum_all()));
    }

    /// Removes the bids whose element equation does not hold.
    fn check_element_equations(&self, bids: &mut Vec<ParsedBid>) {
        if self.weight_size == WeightSize::Short {
            shorten_element_weights(bids);
        }
        let [elements, _, commitments] = self.list_offsets();
        let mut scalars = Vec::with_capacity(bids.len() * (elements.len() + commitments.len()));
        let mut equations = Vec::with_capacity(bids.len());
        for bid in bids.iter() {
            let value =
                statement::evaluate_values(self.key.layout(), &bid.coefficients, &bid.responses);
            let equation = bid.responses.weigh_element_equation(value, bid.weights[2]);
            scalars.extend(equation.element.multiply_each(&bid.coefficients));
            scalars.extend(&equation.commitments);
            equations.push(equation);
        }
        let sum_shared_scalars = |range: Range<usize>| {
            let mut base_sum = PublicScalar::ZERO;
            let mut key_sums = vec![ProductSum::default(); self.key.layout().element_count()];
            for (bid, equation) in bids[range.clone()].iter().zip(&equations[range]) {
                base_sum += equation.base;
                for (sum, &coefficient) in key_sums.iter_mut().zip(&bid.coefficients) {
                    sum.add_product(equation.key, coefficient);
                }
            }
            std::iter::once(base_sum)
                .chain(key_sums.iter().map(ProductSum::reduce))
                .collect()
        };
        let mut residuals = Residuals {
            shared_points: self.key.get_bases(),
            sum_shared_scalars: &sum_shared_scalars,
            points: self.slice_points(bids, [elements, commitments]),
            scalars,
        };
        let total = match self.weight_size {
            WeightSize::Full => residuals.sum_all(),
            WeightSize::Short => residuals.sum_parts_separately(),
        };
        if bids.len() > 1 && !total.get_identity_flags()[0] {
            // The search visits a bid several times, so first reduce its elements to one point.
            let folded = self.fold_elements(bids, &residuals.points);
            for (index, [elements, _]) in residuals.points.iter_mut().enumerate() {
                *elements = folded.select([index]);
            }
            residuals.scalars.clear();
            for equation in &equations {
                residuals.scalars.push(equation.element);
                residuals.scalars.extend(&equation.commitments);
            }
        }
        let invalid_indices = residuals.find_invalid(total);
        remove_bids(bids, &invalid_indices);
    }

    /// Returns `Σ ρ_j·C_j` of each bid, whose `C_j` are the first part of its `points`.
    fn fold_elements(&self, bids: &[ParsedBid], points: &[[Points<'_>; 2]]) -> PointBatch {
        let coefficients = bids.iter().flat_map(|bid| &bid.coefficients);
        let scalars: Vec<_> = coefficients.copied().map(PublicScalar::from).collect();
        let sums: Vec<_> = (points
            .iter()
            .zip(scalars.chunks(self.key.layout().element_count())))
        .map(|([elements, _], scalars)| [Terms::new(elements.as_slice(), scalars)])
        .collect();
        self.key.get_backend().sum_products(&sums).into_normalized()
    }

    /// Returns the offsets in a bid of every `C_j`; of `A`, `B` and every `R_i`; and of every `E_i`.
    fn list_offsets(&self) -> [Range<usize>; 3] {
        let layout = self.key.layout();
        let (proof_start, digit_count) =
            (1 + layout.element_count(), layout.bid_shape().digit_count());
        let last_start = proof_start + 2 + digit_count;
        [
            1..proof_start,
            proof_start..last_start,
            last_start..last_start + digit_count,
        ]
    }

    /// Borrows the points at both ranges of `offsets` from each bid.
    fn slice_points(&self, bids: &[ParsedBid], offsets: [Range<usize>; 2]) -> Vec<[Points<'_>; 2]> {
        let slice_bid = |bid: &ParsedBid| {
            offsets.each_ref().map(|range| {
                self.points
                    .slice(bid.start + range.start..bid.start + range.end)
            })
        };
        bids.iter().map(slice_bid).collect()
    }
}

fn sample_weight(rng: &mut (impl CryptoRng + ?Sized)) -> PublicScalar {
    let mut bytes = [0; 16];
    rng.fill_bytes(&mut bytes);
    u128::from_le_bytes(bytes).into()
}

/// Sets each element equation's weight to `w / x^d`, with `w` uniform in `1..=2^62`. The coefficient
/// of `C_j` is then `w·ρ_j`, which is below 2^190.
fn shorten_element_weights(bids: &mut [ParsedBid]) {
    let mut inverses: Vec<_> = bids
        .iter()
        .map(|bid| bid.responses.get_top_power())
        .collect();
    PublicScalar::invert_each(&mut inverses);
    for (bid, inverse) in bids.iter_mut().zip(inverses) {
        // With `x = 0`, the coefficient of `C_j` is zero under the full weight.
        if inverse != PublicScalar::ZERO {
            let random_word = u64::from_le_bytes(bid.weights[2].to_bytes().as_chunks().0[0]);
            bid.weights[2] = inverse * u128::from((random_word >> 2) + 1).into();
        }
    }
}

/// Removes the bids at `indices`, which are in ascending order.
fn remove_bids(bids: &mut Vec<ParsedBid>, indices: &[usize]) {
    let mut is_removed = (0..bids.len()).map(|index| indices.binary_search(&index).is_ok());
    bids.retain(|_| is_removed.next() == Some(false));
}

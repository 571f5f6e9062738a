//! A lane's plaintext, of which some elements may still be unknown.

use std::sync::Arc;

use curve25519_dalek::Scalar;
use tally_kernel::{PointBatch, Points};

use super::{DecodeError, Decoder};
use crate::bid::BidLayout;

/// The output of [`Decoder::decode_lane`]. An element with too many bids for its search is *hard*.
/// A [`CollisionSearch`](super::CollisionSearch) solves those, or [`Self::complete_histogram`]
/// checks a solution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LanePlaintext {
    pub(super) layout: BidLayout,
    pub(super) bid_count: u32,
    /// `μ_j` of each solved element. Clones share it, since a node copies all lanes of a round.
    pub(super) plaintexts: Arc<[Option<u128>]>,
    /// Every `μ_j·G`, or nothing if no element is hard.
    pub(super) elements: PointBatch,
}

impl LanePlaintext {
    /// Returns the number of bids at each step. Bids that say no at every step are not included.
    pub fn get_histogram(&self) -> Result<Vec<u32>, DecodeError> {
        if self.plaintexts.contains(&None) {
            return Err(DecodeError::Unsolved);
        }
        if count_solved_bids(self.layout, &self.plaintexts) > self.bid_count.into() {
            return Err(DecodeError::NoSolution(self.bid_count));
        }
        let counts = list_solved_counts(self.layout, &self.plaintexts);
        Ok(counts
            .take(self.layout.step_count().into())
            .map(|count| count as u32)
            .collect())
    }

    /// Like [`Self::get_histogram`], but takes the counts of hard elements from the untrusted
    /// histogram `claimed`, and checks them. It takes bounded time on any input.
    pub fn complete_histogram(mut self, claimed: &[u32]) -> Result<Vec<u32>, DecodeError> {
        let mut claimed = claimed.to_vec();
        claimed.resize(self.layout.step_count().into(), 0);
        let digit_count = usize::from(self.layout.steps_per_element());
        for (index, counts) in claimed.chunks(digit_count).enumerate() {
            if self.plaintexts[index].is_none() {
                let (first_step, last_step) =
                    (index * digit_count, index * digit_count + counts.len() - 1);
                let plaintext = self.check_counts(index, counts);
                Arc::make_mut(&mut self.plaintexts)[index] =
                    Some(plaintext.ok_or(DecodeError::WrongCounts {
                        first_step,
                        last_step,
                    })?);
            }
        }
        self.get_histogram()
    }

    /// Returns every `μ_j·G` if one of the elements is hard.
    pub(crate) fn get_hard_elements(&self) -> Option<Points<'_>> {
        (self.plaintexts.contains(&None)).then(|| self.elements.as_slice())
    }

    /// Returns `Σ weights[j]·μ_j` over the solved elements.
    pub(crate) fn weigh_solved_elements(&self, weights: &[Scalar]) -> Scalar {
        let weigh = |(value, weight): (&Option<u128>, _)| {
            Some(Scalar::from(value.filter(|value| *value != 0)?) * weight)
        };
        self.plaintexts.iter().zip(weights).filter_map(weigh).sum()
    }

    /// Returns the plaintext of element `index` if its lowest digits are `counts`. Further digits are
    /// past the last step, so nobody publishes them, and they are searched.
    fn check_counts(&self, index: usize, counts: &[u32]) -> Option<u128> {
        let spare_count = counts
            .iter()
            .try_fold(self.bid_count, |rest, &count| rest.checked_sub(count))?;
        let plaintext = self
            .layout
            .pack_digits(counts.iter().map(|&count| count.into()));
        let backend = self.elements.get_backend();
        let mut rest = self.elements.select([index]);
        let claimed = curve25519_dalek::RistrettoPoint::mul_base(&plaintext.into());
        rest.subtract_each(&backend.import_points(&[claimed]));
        let Some(weight) = self.layout.digit_weights().nth(counts.len()) else {
            return rest.get_identity_flags()[0].then_some(plaintext);
        };
        let quotient = backend.combine_columns(&[(Scalar::from(weight).invert().into(), rest)]);
        let layout = self
            .layout
            .to_single_element(self.layout.steps_per_element() - counts.len() as u8);
        let decoder = Decoder::with_backend(layout, backend).with_candidate_limit(u64::MAX);
        let upper_digits = decoder.decode_lane(&quotient, spare_count).ok()?.plaintexts[0]?;
        Some(plaintext + u128::from(weight) * upper_digits)
    }
}

/// Lists the digits of the solved `plaintexts`, lowest first. A top digit is not reduced, so a
/// plaintext that is too large exceeds the lane's bid count.
fn list_solved_counts(layout: BidLayout, plaintexts: &[Option<u128>]) -> impl Iterator<Item = u64> {
    plaintexts.iter().flatten().flat_map(move |&plaintext| {
        let digit_numbers = 1..=layout.steps_per_element();
        digit_numbers
            .zip(layout.digit_weights())
            .map(move |(number, weight)| {
                let quotient = plaintext / u128::from(weight);
                let count = match number == layout.steps_per_element() {
                    true => quotient,
                    false => quotient % u128::from(layout.base()),
                };
                u64::try_from(count).unwrap_or(u64::MAX)
            })
    })
}

pub(super) fn count_solved_bids(layout: BidLayout, plaintexts: &[Option<u128>]) -> u64 {
    list_solved_counts(layout, plaintexts).fold(0, u64::saturating_add)
}

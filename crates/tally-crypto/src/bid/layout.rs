//! How price steps are packed into group elements (section 2).

use tally_kernel::HINT_GROUP_SIZE;

use super::FIELD_SIZE;
use super::one_of_many::Shape;

const MAX_STEP_COUNT: u16 = 256;

/// The largest roster for which 1, 2, 3 and 4 steps per element are the default. Up to these sizes the
/// worst lane has fewer than 2^59 candidates (journal/shared-search.md).
const DEFAULT_CARRIER_COUNTS: [u32; 4] = [u32::MAX, 10_000_000, 500_000, 60_000];
/// The largest roster that allows them. Four steps above their default make a bid a fifth smaller and
/// cheaper, but a busy lane then delays the result by seconds, and the worst one by many minutes. Choose
/// them if the nodes' links or workers limit the rate (journal/wide-plaintexts.md).
const MAX_CARRIER_COUNTS: [u32; 4] = [u32::MAX, 10_000_000, 500_000, 500_000];

/// Parameters that [`BidLayout::new`] refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The number of price steps is out of range.
    #[error("step_count is {0}, expected 2 to 256")]
    StepCount(u16),
    /// The number of steps per element is out of range.
    #[error("steps_per_element is {0}, expected 1 to 4")]
    StepsPerElement(u8),
    /// A lane on which every carrier bids might not decode in bounded time.
    #[error(
        "a lane can have {carrier_count} bids, but steps_per_element {steps_per_element} can decode \
         at most {max_carrier_count} bids per lane; use a smaller steps_per_element"
    )]
    TooManyCarriers {
        /// The requested roster size.
        carrier_count: u32,
        /// The requested number of steps per element.
        steps_per_element: u8,
        /// The largest roster that `steps_per_element` supports.
        max_carrier_count: u32,
    },
}

/// The parameters that fix the size and meaning of a round's bids.
///
/// Slot `s` is digit `s % k` of element `s / k`, in base `carrier_count + 1`, where `k` is
/// `steps_per_element`. Slots below `step_count` are price steps; the others mean "no at every
/// step".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BidLayout {
    step_count: u16,
    steps_per_element: u8,
    carrier_count: u32,
    bid_shape: Shape,
}

impl BidLayout {
    /// Validates the parameters of a round whose roster has `carrier_count` carriers.
    pub fn new(
        step_count: u16,
        steps_per_element: u8,
        carrier_count: u32,
    ) -> Result<Self, LayoutError> {
        if !(2..=MAX_STEP_COUNT).contains(&step_count) {
            return Err(LayoutError::StepCount(step_count));
        }
        let max_carrier_count = usize::from(steps_per_element)
            .checked_sub(1)
            .and_then(|index| MAX_CARRIER_COUNTS.get(index).copied())
            .ok_or(LayoutError::StepsPerElement(steps_per_element))?;
        if carrier_count > max_carrier_count {
            return Err(LayoutError::TooManyCarriers {
                carrier_count,
                steps_per_element,
                max_carrier_count,
            });
        }
        let bid_shape = choose_bid_shape(step_count, steps_per_element);
        Ok(Self {
            step_count,
            steps_per_element,
            carrier_count,
            bid_shape,
        })
    }

    /// Returns the largest `steps_per_element`, and so the smallest bids, with which any lane of
    /// `carrier_count` carriers decodes within a minute.
    pub fn choose_steps_per_element(carrier_count: u32) -> u8 {
        DEFAULT_CARRIER_COUNTS
            .iter()
            .map(|&limit| u8::from(carrier_count <= limit))
            .sum()
    }

    /// The number of price steps.
    pub fn step_count(&self) -> u16 {
        self.step_count
    }

    /// The number of steps packed into one group element, `k`.
    pub fn steps_per_element(&self) -> u8 {
        self.steps_per_element
    }

    /// The most bids in one total: the roster's size, times the largest number of units on a lane.
    pub fn carrier_count(&self) -> u32 {
        self.carrier_count
    }

    /// The number of plaintext elements and of public keys, `m`.
    pub fn element_count(&self) -> usize {
        usize::from(self.step_count).div_ceil(self.steps_per_element.into())
    }

    /// The size in bytes of a ciphertext, which is the start of a bid, and of a lane total.
    pub fn ciphertext_size(&self) -> usize {
        FIELD_SIZE * (self.element_count() + 1)
    }

    /// The size in bytes of a bid: its ciphertext and its validity proof.
    pub fn bid_size(&self) -> usize {
        self.ciphertext_size() + self.bid_shape.proof_size()
    }

    /// The size in bytes of the decompression hints of a bid (section 6.5).
    pub fn hints_size(&self) -> usize {
        FIELD_SIZE * self.point_count().div_ceil(HINT_GROUP_SIZE)
    }

    /// The number of points of a bid, which come before its scalars.
    pub(super) fn point_count(&self) -> usize {
        (self.ciphertext_size() + self.bid_shape.commitments_size()) / FIELD_SIZE
    }

    /// The size in bytes of the proof of an award claim.
    pub fn claim_proof_size(&self) -> usize {
        self.claim_shape().proof_size()
    }

    /// The packing base `B`. No digit of a lane total reaches it.
    pub(super) fn base(&self) -> u64 {
        u64::from(self.carrier_count.max(1)) + 1
    }

    /// Returns the plaintext element with the first `k` of `digits`, lowest first.
    pub(super) fn pack_digits(&self, digits: impl IntoIterator<Item = u64>) -> u128 {
        self.digit_weights()
            .zip(digits)
            .map(|(weight, digit)| u128::from(weight) * u128::from(digit))
            .sum()
    }

    /// Counts the digit vectors of an element with at most `bid_count` bids.
    pub(super) fn count_candidates(&self, bid_count: u64) -> u128 {
        (1..=self.steps_per_element.into()).fold(1, |count, index: u128| {
            count * (u128::from(bid_count) + index) / index
        })
    }

    /// Returns a layout for decoding one element of `digit_count` digits, in the same base.
    pub(super) fn to_single_element(self, digit_count: u8) -> Self {
        Self {
            step_count: digit_count.into(),
            steps_per_element: digit_count,
            ..self
        }
    }

    /// `1, B, …, B^(k-1)`.
    pub(super) fn digit_weights(&self) -> impl Iterator<Item = u64> + Clone + use<> {
        let base = self.base();
        (0..self.steps_per_element).map(move |digit| base.pow(digit.into()))
    }

    pub(super) fn bid_shape(&self) -> Shape {
        self.bid_shape
    }

    pub(super) fn claim_shape(&self) -> Shape {
        Shape::new(&[2 * self.steps_per_element])
    }
}

/// Returns the three radices with the smallest sum, and so the shortest proof, that index
/// `step_count + 1` slots. The last radix is a multiple of `steps_per_element`, so that the last
/// digit spans whole elements. Ties go to the lexicographically smallest triple.
fn choose_bid_shape(step_count: u16, steps_per_element: u8) -> Shape {
    const MAX_RADIX: u8 = 12;
    let mut best = [MAX_RADIX; 3];
    for first in 2..=MAX_RADIX {
        for second in 2..=MAX_RADIX {
            for last in (2..=MAX_RADIX).filter(|last| last % steps_per_element == 0) {
                let slot_count = u16::from(first) * u16::from(second) * u16::from(last);
                if slot_count > step_count && first + second + last < best.iter().sum() {
                    best = [first, second, last];
                }
            }
        }
    }
    Shape::new(&best)
}

//! The walks for elements with up to a given number of bids. All parties derive the same ones.
//!
//! A walk diffuses in the space of digit vectors. `journal/shared-search.md` derives the constants.

use std::sync::{Arc, OnceLock};

use rand_core::Rng;
use tally_kernel::PointBatch;

use crate::bid::decode::multiples::BaseMultiples;
use crate::bid::{BidLayout, Decoder};
use crate::transcript::Transcript;

pub(super) const JUMP_COUNT: usize = 1024;

pub(super) struct Level {
    layout: BidLayout,
    pub(super) base_multiples: Arc<BaseMultiples>,
    pub(super) max_bid_count: u64,
    /// The standard deviation of a digit's change over a trail of mean length.
    spread: u64,
    /// One point in this many is distinguished.
    pub(super) mean_trail_length: u64,
    jumps: OnceLock<Jumps>,
}

/// The steps of a walk, by fingerprint modulo [`JUMP_COUNT`].
pub(super) struct Jumps {
    /// Modulo 2^128.
    pub(super) offsets: [u128; JUMP_COUNT],
    pub(super) points: PointBatch,
}

impl Level {
    pub(super) fn new(decoder: &Decoder, max_bid_count: u64) -> Self {
        let spread = max_bid_count.div_ceil(32);
        // Longer trails would delay the detection of a collision, or take such small jumps that
        // more than a twentieth of them ends in a cycle.
        let latency_limit = (decoder.layout.count_candidates(max_bid_count).isqrt() >> 12) as u64;
        let cube_root = (1u64..).take_while(|root| root.pow(3) <= spread).count() as u64;
        Self {
            layout: decoder.layout,
            base_multiples: decoder.base_multiples.clone(),
            max_bid_count,
            spread,
            mean_trail_length: latency_limit.min(3 * spread * cube_root / 2).max(1),
            jumps: OnceLock::new(),
        }
    }

    /// The distance by which tame starts exceed the valid digits, so that walks near an extreme
    /// element, such as all bids at one step, are still mostly among tame walks.
    fn get_margin(&self) -> u64 {
        3 * self.spread / 2
    }

    /// The largest sum of the digits of a tame start, if each is increased by the margin.
    fn get_tame_size(&self) -> u64 {
        self.max_bid_count + (u64::from(self.layout.steps_per_element()) + 2) * self.get_margin()
    }

    pub(super) fn count_tame_starts(&self) -> u128 {
        self.layout.count_candidates(self.get_tame_size())
    }

    /// The amount by which [`Self::sample_start`] is increased so that it is never negative.
    pub(super) fn get_start_bias(&self) -> u128 {
        self.layout
            .pack_digits(std::iter::repeat(self.get_margin()))
    }

    /// Returns an offset in a small cube for a wild walk, and in the whole simplex for a tame one.
    pub(super) fn sample_start(&self, is_wild: bool, rng: &mut (impl Rng + ?Sized)) -> u128 {
        let (lowest, width) = match is_wild {
            true => (self.get_margin() - self.spread, 2 * self.spread),
            false => (0, self.get_tame_size()),
        };
        let mut values: Vec<_> = (0..self.layout.steps_per_element())
            .map(|_| lowest + rng.next_u64() % (width + 1))
            .collect();
        if !is_wild {
            // The gaps between sorted uniform values are uniform in the simplex.
            values.sort_unstable();
            for index in (1..values.len()).rev() {
                values[index] -= values[index - 1];
            }
        }
        self.layout.pack_digits(values)
    }

    /// Derives the jumps on the first call.
    pub(super) fn get_jumps(&self) -> &Jumps {
        self.jumps.get_or_init(|| {
            let radius = (3 * self.spread.pow(2) / self.mean_trail_length).isqrt();
            let mut stream = Transcript::new("tally v2 search jumps").derive_stream("jumps");
            let mut read_below = |bound: u64| {
                let mut bytes = [0; 8];
                stream.fill(&mut bytes);
                u64::from_le_bytes(bytes) % bound
            };
            let mut biased_offsets = [0; JUMP_COUNT];
            for weight in self.layout.digit_weights() {
                // Each digit comes with its negative, at a random index, so that walks do not drift.
                let mut digits = Vec::with_capacity(JUMP_COUNT);
                while digits.len() < JUMP_COUNT {
                    let digit = read_below(2 * radius + 1);
                    for digit in [digit, 2 * radius - digit] {
                        digits.insert(read_below(digits.len() as u64 + 1) as usize, digit);
                    }
                }
                for (offset, digit) in biased_offsets.iter_mut().zip(digits) {
                    *offset += u128::from(digit) * u128::from(weight);
                }
            }
            let bias = self.layout.pack_digits(std::iter::repeat(radius));
            Jumps {
                offsets: biased_offsets.map(|offset| offset.wrapping_sub(bias)),
                points: self
                    .multiply_offsets(&biased_offsets, bias)
                    .into_normalized(),
            }
        })
    }

    /// Returns `(offset − bias)·G` for each of `biased_offsets`.
    pub(super) fn multiply_offsets(&self, biased_offsets: &[u128], bias: u128) -> PointBatch {
        let mut points = self
            .base_multiples
            .multiply_base(biased_offsets.iter().copied());
        let bias = self.base_multiples.multiply_base([bias]);
        points.subtract_each(&bias.select(vec![0; points.len()]));
        points
    }
}

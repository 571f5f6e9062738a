//! One lane in ordinary integers, for every target.

use std::ops::{Add, BitAnd, BitOr, Sub};

use super::radix25::{self, NarrowMultiplier};
use super::radix51::LIMB_MASK;
use super::{Cpu, Indices, Mask, Row, Simd, Vector};

/// Integer arithmetic for a processor that multiplies words of `BITS` bits, either 32 or 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Portable<const BITS: u32>;

/// A vector of one lane.
#[derive(Clone, Copy)]
pub(crate) struct Word<const BITS: u32>(u64);

impl<const BITS: u32> Simd for Portable<BITS> {
    type Vector = Word<BITS>;

    const LANE_COUNT: usize = 1;

    #[inline(always)]
    fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Word<BITS> {
        Word(value)
    }

    #[inline(always)]
    fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &Indices,
        group: usize,
    ) -> [Word<BITS>; 4] {
        rows[indices[0]].0[group].map(Word)
    }

    #[inline(always)]
    fn scatter<const N: usize>(
        self,
        words: [Word<BITS>; 4],
        rows: &mut [Row<N>],
        indices: &Indices,
        group: usize,
    ) {
        rows[indices[0]].0[group] = words.map(|word| word.0);
    }

    /// The barrier keeps the compiler from turning a selection into a branch.
    #[inline(always)]
    fn create_selector(self, mask: Mask) -> u64 {
        std::hint::black_box(u64::from(mask & 1).wrapping_neg())
    }
}

impl<const BITS: u32> Vector for Word<BITS> {
    type Cpu = Portable<BITS>;
    type Selector = u64;

    #[inline(always)]
    fn get_cpu(self) -> Portable<BITS> {
        Portable
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(self.0 << bit_count)
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(self.0 >> bit_count)
    }

    #[inline(always)]
    fn test_bits(self, other: Self) -> Mask {
        Mask::from(self.0 & other.0 != 0)
    }

    #[inline(always)]
    fn replace_lanes(self, selector: u64, replacement: Self) -> Self {
        Self(self.0 ^ (self.0 ^ replacement.0) & selector)
    }
}

macro_rules! implement_word_operators {
    ($($operator:ident $method:ident $operation:ident),*) => {$(
        impl<const BITS: u32> $operator for Word<BITS> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(self.0.$operation(other.0))
            }
        }
    )*};
}

implement_word_operators!(Add add wrapping_add, Sub sub wrapping_sub, BitAnd bitand bitand, BitOr bitor bitor);

impl NarrowMultiplier for Word<32> {
    #[inline(always)]
    fn multiply_narrow(self, other: Self) -> Self {
        Self(self.0.wrapping_mul(other.0))
    }

    #[inline(always)]
    fn add_narrow_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_narrow(right)
    }
}

impl Cpu for Portable<32> {
    type Limbs = [Word<32>; 10];

    #[inline(never)]
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        radix25::multiply(left, right)
    }

    #[inline(never)]
    fn square(limbs: &Self::Limbs) -> Self::Limbs {
        radix25::square(limbs)
    }
}

impl Cpu for Portable<64> {
    type Limbs = [Word<64>; 5];

    #[inline(always)]
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        let mut sums = [0; 5];
        map_limbs!(|target| map_limbs!(|row| {
            let column = (target + 5 - row) % 5;
            add_wide_product(&mut sums, row + column, left[row], right[column]);
        }));
        split_columns(sums)
    }

    #[inline(always)]
    fn square(limbs: &Self::Limbs) -> Self::Limbs {
        let mut sums = [0; 5];
        map_limbs!(|target| map_limbs!(|row| {
            let column = (target + 5 - row) % 5;
            if row <= column {
                let factor = if row < column {
                    limbs[row].double()
                } else {
                    limbs[row]
                };
                add_wide_product(&mut sums, row + column, factor, limbs[column]);
            }
        }));
        split_columns(sums)
    }
}

/// Adds `left · right · 2^(51·index)` to `sums`, using 2^255 ≡ 19.
#[inline(always)]
fn add_wide_product(sums: &mut [u128; 5], index: usize, left: Word<64>, right: Word<64>) {
    let right = right.0.wrapping_mul(if index < 5 { 1 } else { 19 });
    sums[index % 5] = sums[index % 5].wrapping_add(u128::from(left.0) * u128::from(right));
}

/// Moves the high part of each of `sums` to the next limb. Sum 0 is below 78 · 2^102 and sum 4
/// below 6 · 2^102, so every limb is below 2^58.
#[inline(always)]
fn split_columns(sums: [u128; 5]) -> [Word<64>; 5] {
    let high = map_limbs!(|index| Word((sums[index] >> 51) as u64));
    let low = map_limbs!(|index| Word(sums[index] as u64 & LIMB_MASK));
    super::radix51::add_carries(low, high)
}

//! One element of the field of order p = 2^255 − 19 in each lane. Every operation is constant-time.
//!
//! A factor must be carried first, while sums and differences need no carry. Two types keep the
//! cases apart, with the same bounds in every radix:
//!
//! | Type | Limb bound | Produced by |
//! |---|---|---|
//! | [`Field`] | the limb's size, plus 2^18 | [`Unreduced::reduce`], constants, decoding |
//! | [`Unreduced`] | 2^59 for a product; 2^61 − 2^37 for a subtrahend; 2^64 − 2^40 otherwise | `*`, `+`, `−` |

use std::ops::{Add, Mul, Neg, Sub};

use crate::cpu::{Cpu, LANES, Limbs, MAX_LANE_COUNT, Mask, Row, Vector, map_limbs, radix51};

/// The limbs of one element in radix 2^51.
pub(crate) type Constant = [u64; 5];

pub(crate) const ZERO: Constant = [0; 5];
pub(crate) const ONE: Constant = [1, 0, 0, 0, 0];
/// The even square root of −1.
pub(crate) const SQRT_MINUS_ONE: Constant = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];
/// Elements whose limbs are small enough to multiply.
#[derive(Clone, Copy)]
pub(crate) struct Field<C: Cpu>(pub(crate) C::Limbs);

/// Elements whose limbs have not been carried.
#[derive(Clone, Copy)]
pub(crate) struct Unreduced<C: Cpu>(pub(crate) C::Limbs);

impl<C: Cpu> Field<C> {
    #[inline(always)]
    pub(crate) fn splat(cpu: C, limbs: Constant) -> Self {
        Self(C::Limbs::from_radix51(map_limbs!(
            |index| cpu.splat(limbs[index])
        )))
    }

    #[inline(always)]
    pub(crate) fn get_cpu(self) -> C {
        self.0[0].get_cpu()
    }

    /// Reads the low 255 bits of four little-endian words.
    #[inline(always)]
    pub(crate) fn from_words(words: [C::Vector; 4]) -> Self {
        Self(C::Limbs::from_radix51(radix51::from_words(words)))
    }

    /// Returns the representative in 0..p as four little-endian words.
    #[inline(always)]
    pub(crate) fn to_words(self) -> [C::Vector; 4] {
        radix51::to_words(self.0.to_radix51())
    }

    /// Returns the words of each lane.
    #[inline(always)]
    pub(crate) fn to_rows(self) -> [Row<1>; MAX_LANE_COUNT] {
        let mut rows = [Row([[0; 4]]); MAX_LANE_COUNT];
        self.get_cpu()
            .scatter(self.to_words(), &mut rows, &LANES, 0);
        rows
    }

    /// Returns the lanes that are zero modulo p.
    #[inline(always)]
    pub(crate) fn is_zero(self) -> Mask {
        let words = self.to_words();
        let union = words[0] | words[1] | words[2] | words[3];
        !union.test_bits(union)
    }

    /// Returns the lanes whose representative in 0..p is odd.
    #[inline(always)]
    pub(crate) fn is_negative(self) -> Mask {
        self.to_words()[0].test_bits(self.get_cpu().splat(1))
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(crate) fn replace_lanes(mut self, mask: Mask, replacement: Self) -> Self {
        let selector = self.get_cpu().create_selector(mask);
        for index in 0..C::Limbs::COUNT {
            self.0[index] = self.0[index].replace_lanes(selector, replacement.0[index]);
        }
        self
    }

    #[inline(always)]
    pub(crate) fn negate_lanes(self, mask: Mask) -> Self {
        self.replace_lanes(mask, (-self.widen()).reduce())
    }

    /// Returns whichever of `self` and `−self` is not negative.
    #[inline(always)]
    pub(crate) fn abs(self) -> Self {
        self.negate_lanes(self.is_negative())
    }

    #[inline(always)]
    pub(crate) fn widen(self) -> Unreduced<C> {
        Unreduced(self.0)
    }

    /// Returns the carried product.
    #[inline(always)]
    pub(crate) fn multiply(self, other: Self) -> Self {
        (self * other).reduce()
    }

    #[inline(always)]
    pub(crate) fn square(self) -> Unreduced<C> {
        Unreduced(C::square(&self.0))
    }

    /// Multiplies by 2^`bit_count`. Up to 7 bits, the result is within the bound of a product.
    #[inline(always)]
    pub(crate) fn shift_left(mut self, bit_count: u32) -> Unreduced<C> {
        for index in 0..C::Limbs::COUNT {
            self.0[index] = self.0[index].shift_left(bit_count);
        }
        Unreduced(self.0)
    }
}

impl<C: Cpu> Mul for Field<C> {
    type Output = Unreduced<C>;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced<C> {
        Unreduced(C::multiply(&self.0, &other.0))
    }
}

impl<C: Cpu> Unreduced<C> {
    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(crate) fn replace_lanes(self, mask: Mask, replacement: Self) -> Self {
        Field(self.0)
            .replace_lanes(mask, Field(replacement.0))
            .widen()
    }

    #[inline(always)]
    pub(crate) fn double(self) -> Self {
        self + self
    }

    #[inline(always)]
    pub(crate) fn reduce(self) -> Field<C> {
        Field(self.0.carry())
    }
}

impl<C: Cpu> Add for Unreduced<C> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        #[cfg(test)]
        crate::tests::assert_at_most(&other, &[1 << 62; 10]);
        #[cfg(test)]
        crate::tests::assert_at_most(&self, &[1 << 63; 10]);
        for index in 0..C::Limbs::COUNT {
            self.0[index] = self.0[index] + other.0[index];
        }
        self
    }
}

impl<C: Cpu> Neg for Unreduced<C> {
    type Output = Self;

    #[inline(always)]
    fn neg(mut self) -> Self {
        #[cfg(test)]
        crate::tests::assert_at_most(&self, C::Limbs::SUBTRACTION_BIAS);
        let cpu = self.0[0].get_cpu();
        for index in 0..C::Limbs::COUNT {
            self.0[index] = cpu.splat(C::Limbs::SUBTRACTION_BIAS[index]) - self.0[index];
        }
        self
    }
}

impl<C: Cpu> Sub for Unreduced<C> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

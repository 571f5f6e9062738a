//! Eight elements of the field of order p = 2^255 − 19, as five limbs in radix 2^51.
//!
//! The IFMA instructions read 52 bits of each operand, so a factor must be carried first, while
//! sums and differences need no carry. Two types keep the cases apart:
//!
//! | Type | Limb bound | Produced by |
//! |---|---|---|
//! | [`Field`] | 2^51 + 2^18 | [`Unreduced::reduce`], constants, decoding |
//! | [`Unreduced`] | 2^59 for a product; 2^61 − 2^15 for a subtrahend; 2^64 otherwise | `*`, `+`, `−` |
//!
//! The bound on a product: a low half is below 2^52 and a high half at most 2^50 + 2^19. Limb 0 is
//! the largest, with one low half plus 19 times four low and five doubled high halves, which is
//! less than 125 · 2^52.

use std::ops::{Add, Mul, Neg, Sub};

use super::simd::{Ifma, Mask, Vector};

/// The limbs of one element.
pub(super) type Limbs = [u64; 5];

const LIMB_MASK: u64 = (1 << 51) - 1;
pub(super) const ZERO: Limbs = [0; 5];
pub(super) const ONE: Limbs = [1, 0, 0, 0, 0];
/// The even square root of −1.
pub(super) const SQRT_MINUS_ONE: Limbs = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];
/// 2^10 · p, which is added before a subtraction so that no limb becomes negative.
const SUBTRACTION_BIAS: Limbs = [
    (LIMB_MASK - 18) << 10,
    LIMB_MASK << 10,
    LIMB_MASK << 10,
    LIMB_MASK << 10,
    LIMB_MASK << 10,
];

/// Elements whose limbs are small enough to multiply.
#[derive(Clone, Copy)]
pub(super) struct Field(pub(super) [Vector; 5]);

/// Elements whose limbs have not been carried.
#[derive(Clone, Copy)]
pub(super) struct Unreduced(pub(super) [Vector; 5]);

/// Expands to a five-element array, evaluating `$limb` with `$index` bound to 0, 1, 2, 3 and 4.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {
        map_limbs!($index, $limb, 0 1 2 3 4)
    };
    ($index:ident, $limb:expr, $($value:literal)*) => {
        [$({ let $index: usize = $value; $limb }),*]
    };
}
pub(super) use map_limbs;

impl Field {
    #[inline(always)]
    pub(super) fn splat(cpu: Ifma, limbs: Limbs) -> Self {
        Self(map_limbs!(|index| cpu.splat(limbs[index])))
    }

    #[inline(always)]
    pub(super) fn get_cpu(self) -> Ifma {
        self.0[0].get_cpu()
    }

    /// Reads the low 255 bits of four little-endian words.
    #[inline(always)]
    pub(super) fn from_words(words: [Vector; 4]) -> Self {
        let mask = words[0].get_cpu().splat(LIMB_MASK);
        Self([
            words[0] & mask,
            (words[0].shift_right::<51>() | words[1].shift_left::<13>()) & mask,
            (words[1].shift_right::<38>() | words[2].shift_left::<26>()) & mask,
            (words[2].shift_right::<25>() | words[3].shift_left::<39>()) & mask,
            words[3].shift_right::<12>() & mask,
        ])
    }

    /// Returns the representative in 0..p as four little-endian words.
    #[inline(always)]
    pub(super) fn to_words(self) -> [Vector; 4] {
        let cpu = self.get_cpu();
        let (mask, nineteen) = (cpu.splat(LIMB_MASK), cpu.splat(19));
        let mut limbs = self.0;
        // The value is below 2p, and it is at least p exactly if adding 19 carries into bit 255.
        let mut quotient = nineteen;
        for index in 0..5 {
            quotient = (limbs[index] + quotient).shift_right::<51>();
        }
        limbs[0] = limbs[0].add_low_product(quotient, nineteen);
        for index in 0..4 {
            limbs[index + 1] = limbs[index + 1] + limbs[index].shift_right::<51>();
        }
        let limbs = map_limbs!(|index| limbs[index] & mask);
        [
            limbs[0] | limbs[1].shift_left::<51>(),
            limbs[1].shift_right::<13>() | limbs[2].shift_left::<38>(),
            limbs[2].shift_right::<26>() | limbs[3].shift_left::<25>(),
            limbs[3].shift_right::<39>() | limbs[4].shift_left::<12>(),
        ]
    }

    /// Returns the lanes that are zero modulo p.
    #[inline(always)]
    pub(super) fn is_zero(self) -> Mask {
        let words = self.to_words();
        let union = words[0] | words[1] | words[2] | words[3];
        !union.test_bits(union)
    }

    /// Returns the lanes whose representative in 0..p is odd.
    #[inline(always)]
    pub(super) fn is_negative(self) -> Mask {
        self.to_words()[0].test_bits(self.get_cpu().splat(1))
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(super) fn replace_lanes(self, mask: Mask, replacement: Self) -> Self {
        Self(map_limbs!(
            |index| self.0[index].replace_lanes(mask, replacement.0[index])
        ))
    }

    #[inline(always)]
    pub(super) fn negate_lanes(self, mask: Mask) -> Self {
        self.replace_lanes(mask, (-self.widen()).reduce())
    }

    /// Returns whichever of `self` and `−self` is not negative.
    #[inline(always)]
    pub(super) fn abs(self) -> Self {
        self.negate_lanes(self.is_negative())
    }

    #[inline(always)]
    pub(super) fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Returns the carried product.
    #[inline(always)]
    pub(super) fn multiply(self, other: Self) -> Self {
        (self * other).reduce()
    }

    /// Squares with 30 multiplications instead of 50.
    #[inline(always)]
    pub(super) fn square(self) -> Unreduced {
        let limbs = self.0;
        fold_columns(
            map_limbs!(|index| compute_square_column(&limbs, index)),
            map_limbs!(|index| compute_square_column(&limbs, index + 5)),
        )
    }
}

impl Mul for Field {
    type Output = Unreduced;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced {
        fold_columns(
            map_limbs!(|index| compute_product_column(&self.0, &other.0, index)),
            map_limbs!(|index| compute_product_column(&self.0, &other.0, index + 5)),
        )
    }
}

/// Returns the coefficient of 2^(51·column) in the product. A high half has weight 2^52, so it
/// counts twice in the next column.
#[inline(always)]
fn compute_product_column(left: &[Vector; 5], right: &[Vector; 5], column: usize) -> Vector {
    let mut sum = left[0].get_cpu().splat(0);
    for index in 0..5 {
        if index < column && column - index <= 5 {
            sum = sum.add_high_product(left[index], right[column - index - 1]);
        }
    }
    sum = sum.double();
    for index in 0..5 {
        if index <= column && column - index < 5 {
            sum = sum.add_low_product(left[index], right[column - index]);
        }
    }
    sum
}

/// Like [`compute_product_column`], but computes each product of two different limbs once.
#[inline(always)]
fn compute_square_column(limbs: &[Vector; 5], column: usize) -> Vector {
    let middle = limbs[column / 2];
    let mut sum = middle.get_cpu().splat(0);
    for index in 0..4 {
        if 2 * index + 1 < column && column - index <= 5 {
            sum = sum.add_high_product(limbs[index], limbs[column - index - 1]);
        }
    }
    sum = sum.double();
    for index in 0..4 {
        if 2 * index < column && column - index < 5 {
            sum = sum.add_low_product(limbs[index], limbs[column - index]);
        }
    }
    if column % 2 == 1 {
        sum = sum.add_high_product(middle, middle);
        sum.double()
    } else {
        sum.double().add_low_product(middle, middle)
    }
}

/// Folds the upper five columns into the lower five, since 2^255 ≡ 19.
#[inline(always)]
fn fold_columns(lower: [Vector; 5], upper: [Vector; 5]) -> Unreduced {
    let nineteen = lower[0].get_cpu().splat(19);
    Unreduced(map_limbs!(
        |index| lower[index] + upper[index].multiply_wrapping(nineteen)
    ))
}

impl Unreduced {
    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(super) fn replace_lanes(self, mask: Mask, replacement: Self) -> Self {
        Field(self.0)
            .replace_lanes(mask, Field(replacement.0))
            .widen()
    }

    /// Carries all limbs in parallel. Each carry has at most 13 bits.
    #[inline(always)]
    pub(super) fn reduce(self) -> Field {
        let cpu = self.0[0].get_cpu();
        let carries = map_limbs!(|index| self.0[index].shift_right::<51>());
        let limbs = map_limbs!(|index| self.0[index] & cpu.splat(LIMB_MASK));
        Field([
            limbs[0].add_low_product(carries[4], cpu.splat(19)),
            limbs[1] + carries[0],
            limbs[2] + carries[1],
            limbs[3] + carries[2],
            limbs[4] + carries[3],
        ])
    }
}

impl Add for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        #[cfg(test)]
        tests::assert_at_most(other, [1 << 62; 5]);
        #[cfg(test)]
        tests::assert_at_most(self, [1 << 63; 5]);
        Self(map_limbs!(|index| self.0[index] + other.0[index]))
    }
}

impl Neg for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        #[cfg(test)]
        tests::assert_at_most(self, SUBTRACTION_BIAS);
        let cpu = self.0[0].get_cpu();
        Self(map_limbs!(
            |index| cpu.splat(SUBTRACTION_BIAS[index]) - self.0[index]
        ))
    }
}

impl Sub for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

#[cfg(test)]
pub(super) mod tests;

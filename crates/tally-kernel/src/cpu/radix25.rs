//! Ten limbs of alternately 26 and 25 bits, for multipliers of 32 × 32 bits.
//!
//! A carried limb exceeds its size by less than 2^18, so 19 times an even limb and 38 times an odd
//! one fit in 32 bits. Limb 0 of a product is the largest, and is below 126 · 2^52.

use super::{Limbs, Simd, Vector};

/// Expands to a ten-element array, evaluating `$limb` with `$index` bound to 0 to 9.
macro_rules! map_ten_limbs {
    (|$index:ident| $limb:expr) => {
        map_limbs!($index, $limb, 0 1 2 3 4 5 6 7 8 9)
    };
}

/// A vector with a multiplier of 32 × 32 bits.
pub(super) trait NarrowMultiplier: Vector {
    /// Multiplies two factors below 2^32.
    fn multiply_narrow(self, other: Self) -> Self;

    /// Adds the product of two factors below 2^32.
    fn add_narrow_product(self, left: Self, right: Self) -> Self;
}

const fn get_limb_size(index: usize) -> u32 {
    26 - index as u32 % 2
}

/// Moves the excess of `limbs[index]` to the next limb.
#[inline(always)]
fn carry_limb<V: Vector>(limbs: &mut [V; 10], index: usize) {
    let size = get_limb_size(index);
    let carry = limbs[index].shift_right(size);
    limbs[index] = limbs[index] & carry.get_cpu().splat((1 << size) - 1);
    match index {
        9 => limbs[0] = limbs[0].add_folded_carry(carry),
        _ => limbs[index + 1] = limbs[index + 1] + carry,
    }
}

impl<V: Vector> Limbs<V> for [V; 10] {
    /// 2^36 · p.
    const SUBTRACTION_BIAS: &'static [u64] = &map_ten_limbs!(|index| {
        ((1 << get_limb_size(index)) - if index == 0 { 19 } else { 1 }) << 36
    });

    /// Two chains of carries, from limbs 0 and 5, hide each other's latency.
    #[inline(always)]
    fn carry(mut self) -> Self {
        map_limbs!(|index| {
            carry_limb(&mut self, index);
            carry_limb(&mut self, index + 5);
        });
        carry_limb(&mut self, 0);
        carry_limb(&mut self, 5);
        self
    }

    #[inline(always)]
    fn from_radix51(limbs: [V; 5]) -> Self {
        let mask = limbs[0].get_cpu().splat((1 << 26) - 1);
        map_ten_limbs!(|index| match index % 2 {
            0 => limbs[index / 2] & mask,
            _ => limbs[index / 2].shift_right(26),
        })
    }

    #[inline(always)]
    fn to_radix51(self) -> [V; 5] {
        map_limbs!(|index| self[2 * index] + self[2 * index + 1].shift_left(26))
    }
}

/// A product of two odd limbs counts twice, and one past limb 9 counts 19 times, since 2^255 ≡ 19.
#[inline(always)]
pub(super) fn multiply<V: NarrowMultiplier>(left: &[V; 10], right: &[V; 10]) -> [V; 10] {
    let nineteen = left[0].get_cpu().splat(19);
    let mut sums = map_ten_limbs!(|column| left[0].multiply_narrow(right[column]));
    map_limbs!(row, {
        // Only these multiples of one limb and the ten sums need registers.
        let (plain, folded) = (left[row], left[row].multiply_narrow(nineteen));
        let factors = [[plain, plain.double()], [folded, folded.double()]];
        map_ten_limbs!(|column| {
            let factor = factors[(row + column) / 10][row & column & 1];
            let sum = &mut sums[(row + column) % 10];
            *sum = sum.add_narrow_product(factor, right[column]);
        });
    }, 1 2 3 4 5 6 7 8 9);
    sums
}

/// Like [`multiply`], but computes each product of two different limbs once.
#[inline(always)]
pub(super) fn square<V: NarrowMultiplier>(limbs: &[V; 10]) -> [V; 10] {
    let nineteen = limbs[0].get_cpu().splat(19);
    let doubled = map_ten_limbs!(|index| limbs[index].double());
    let mut sums = map_ten_limbs!(|row| limbs[row].multiply_narrow(if row == 0 {
        limbs[0]
    } else {
        doubled[0]
    }));
    map_limbs!(row, {
        let (plain, folded) = (limbs[row], limbs[row].multiply_narrow(nineteen));
        let factors = [[plain, plain.double()], [folded, folded.double()]];
        map_ten_limbs!(|column| if (1..=row).contains(&column) {
            let factor = factors[(row + column) / 10][row & column & 1];
            let other = if column == row { limbs[column] } else { doubled[column] };
            let sum = &mut sums[(row + column) % 10];
            *sum = sum.add_narrow_product(factor, other);
        });
    }, 1 2 3 4 5 6 7 8 9);
    sums
}

//! Five limbs of 52 bits, for the exponentiation in square roots and inverses.
//!
//! A chain of squarings has no sums that need spare bits, so it runs in radix 2^52. High halves
//! then need no doubling, and carried limbs no mask, because the IFMA instructions ignore bits 52
//! and above. A squaring takes 58 instructions instead of 81.

use super::Vector512;
use crate::cpu::{Limbs, Simd, Vector};

/// 2^260 mod p, the weight of column 5 of a product.
const FOLD_FACTOR: u64 = 19 << 5;
const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_LIMB_MASK: u64 = (1 << 47) - 1;
/// The bounds on columns 5 to 9 of a square that keep the fold from overflowing.
#[cfg(test)]
const MAX_UPPER_COLUMNS: [u64; 5] = [
    49 << 49,
    33 << 49,
    17 << 49,
    9 << 49,
    LIMB_MASK / FOLD_FACTOR,
];

/// Eight elements in radix 2^52. Only the low 52 bits of limbs 0 to 3 count, and limb 4 is below
/// 2^47 + 2^12.
#[derive(Clone, Copy)]
pub(super) struct Packed(pub(super) [Vector512; 5]);

impl Packed {
    #[inline(always)]
    pub(super) fn from_radix51([a, b, c, d, e]: [Vector512; 5]) -> Self {
        let cpu = a.get_cpu();
        // Limb `i` moves down by `i` bits, and those bits go to the top of limb `i − 1`.
        let mask = cpu.splat(LIMB_MASK);
        Self::carry([
            a + (b.shift_left(51) & mask),
            b.shift_right(1) + (c.shift_left(50) & mask),
            c.shift_right(2) + (d.shift_left(49) & mask),
            d.shift_right(3) + (e.shift_left(48) & mask),
            e.shift_right(4),
        ])
    }

    #[inline(always)]
    pub(super) fn to_radix51(self) -> [Vector512; 5] {
        let [a, b, c, d, e] = self.0;
        let mask = a.get_cpu().splat(LIMB_MASK);
        [
            a & mask,
            (b & mask).shift_left(1),
            (c & mask).shift_left(2),
            (d & mask).shift_left(3),
            e.shift_left(4),
        ]
        .carry()
    }

    /// Carries columns that are below 2^64 − 2^22. The top one goes first, so one round suffices.
    #[inline(always)]
    fn carry([a, b, c, d, e]: [Vector512; 5]) -> Self {
        let cpu = a.get_cpu();
        let a = a.add_low_product(e.shift_right(47), cpu.splat(19));
        let b = b + a.shift_right(52);
        let c = c + b.shift_right(52);
        let d = d + c.shift_right(52);
        Self([
            a,
            b,
            c,
            d,
            (e & cpu.splat(TOP_LIMB_MASK)) + d.shift_right(52),
        ])
    }

    /// Column 5 is the largest. It is below 6.125 · 2^52, so it stays below 2^64 when it is folded.
    #[inline(always)]
    pub(super) fn square(self) -> Self {
        let [a, b, c, d, e] = self.0;
        let cpu = a.get_cpu();
        let (zero, twice_e) = (cpu.splat(0), e.double());
        let column_9 = zero.add_high_product(e, e);
        let column_5 = (zero.add_high_product(b, d).add_low_product(c, d).double())
            .add_high_product(c, c)
            .add_high_product(a, twice_e)
            .add_low_product(b, twice_e);
        let column_6 = (zero.add_high_product(c, d).double())
            .add_low_product(d, d)
            .add_high_product(b, twice_e)
            .add_low_product(c, twice_e);
        let column_7 = (zero.add_high_product(d, d))
            .add_high_product(c, twice_e)
            .add_low_product(d, twice_e);
        let column_8 = zero.add_low_product(e, e).add_high_product(d, twice_e);

        #[cfg(test)]
        crate::tests::assert_at_most::<super::Ifma>(
            &crate::field::Unreduced([column_5, column_6, column_7, column_8, column_9]),
            &MAX_UPPER_COLUMNS,
        );
        // A folded column is the initial value of a lower one, halved if that is then doubled.
        let (factor, half_factor) = (cpu.splat(FOLD_FACTOR), cpu.splat(FOLD_FACTOR / 2));
        let column_4 = (zero.add_high_product(a, d).add_high_product(b, c))
            .add_low_product(b, d)
            .double()
            .add_low_product(c, c)
            .add_low_product(a, twice_e)
            .add_low_product(column_9, factor);
        let column_0 = column_5.multiply_wrapping(factor).add_low_product(a, a);
        let column_1 = (column_6.multiply_wrapping(half_factor))
            .add_low_product(a, b)
            .double()
            .add_high_product(a, a);
        let column_2 = (column_7.multiply_wrapping(half_factor))
            .add_high_product(a, b)
            .add_low_product(a, c)
            .double()
            .add_low_product(b, b);
        let column_3 = (column_8.multiply_wrapping(half_factor))
            .add_high_product(a, c)
            .add_low_product(a, d)
            .add_low_product(b, c)
            .double()
            .add_high_product(b, b);
        Self::carry([column_0, column_1, column_2, column_3, column_4])
    }

    #[inline(always)]
    pub(super) fn multiply(self, other: Self) -> Self {
        let cpu = self.0[0].get_cpu();
        let mut columns = [cpu.splat(0); 10];
        for left in 0..5 {
            for right in 0..5 {
                let (a, b, index) = (self.0[left], other.0[right], left + right);
                columns[index] = columns[index].add_low_product(a, b);
                columns[index + 1] = columns[index + 1].add_high_product(a, b);
            }
        }
        // Column 5 can exceed 7 · 2^52, which would overflow when folded. Column 6 is below 5.1 · 2^52.
        columns[6] = columns[6] + columns[5].shift_right(52);
        columns[5] = columns[5] & cpu.splat(LIMB_MASK);
        let factor = cpu.splat(FOLD_FACTOR);
        Self::carry(map_limbs!(
            |index| columns[index] + columns[index + 5].multiply_wrapping(factor)
        ))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use num_bigint::BigUint;
    use proptest::prelude::*;

    use super::*;
    use crate::cpu::Ifma;
    use crate::field::{Field, Unreduced};
    use crate::tests::field::{assert_at_most, assert_equals, load_lanes};

    const MAX_TOP_LIMB: u64 = (1 << 47) + (1 << 12) - 1;

    /// Mostly the extreme limbs, with arbitrary values in the bits that do not count.
    fn generate_lanes() -> impl Strategy<Value = [[u64; 5]; 8]> {
        let extremes =
            prop::sample::select(vec![0, 1, u64::MAX, u64::MAX - 1, LIMB_MASK - (1 << 26)]);
        let limb = prop_oneof![3 => extremes, 1 => any::<u64>(), 2 => (0..1u64 << 27).prop_map(|offset| LIMB_MASK - offset)];
        let top_limb = prop_oneof![Just(0), Just(MAX_TOP_LIMB), 0..=MAX_TOP_LIMB];
        let limbs = (prop::array::uniform4(limb), top_limb);
        prop::array::uniform8(limbs.prop_map(|([a, b, c, d], e)| [a, b, c, d, e]))
    }

    fn evaluate_limbs(limbs: [u64; 5]) -> BigUint {
        (limbs.iter().rev()).fold(BigUint::ZERO, |sum, limb| (sum << 52) + (limb & LIMB_MASK))
    }

    pub(crate) fn packed_products_match_big_integers(cpu: Ifma) {
        let config = ProptestConfig::with_cases(2_000);
        proptest!(config, |(left in generate_lanes(), right in generate_lanes())| {
            let (a, b) = (Packed(load_lanes(cpu, &left)), Packed(load_lanes(cpu, &right)));
            let (square, product) = (a.square(), a.multiply(b));
            for result in [square, product, Packed::from_radix51(a.to_radix51())] {
                let bounds = [u64::MAX, u64::MAX, u64::MAX, u64::MAX, MAX_TOP_LIMB];
                assert_at_most::<Ifma>(&Unreduced(result.0), &bounds);
            }
            let (left, right) = (left.map(evaluate_limbs), right.map(evaluate_limbs));
            assert_equals::<Ifma>(Field(square.to_radix51()), |lane| left[lane].pow(2));
            assert_equals::<Ifma>(Field(product.to_radix51()), |lane| &left[lane] * &right[lane]);
        });
    }
}

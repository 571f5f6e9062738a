//! Two lanes with WebAssembly's 128-bit vectors.
//!
//! A module either has these instructions or fails to load, so nothing is detected and no call is unsafe.

use std::arch::wasm32::*;

use super::radix25::{self, NarrowMultiplier};
use super::{Cpu, Indices, Mask, Row, Simd, Vector};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Simd128;

#[derive(Clone, Copy)]
pub(crate) struct Vector128(v128);

impl Simd for Simd128 {
    type Vector = Vector128;

    const LANE_COUNT: usize = 2;

    #[inline(always)]
    fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Vector128 {
        Vector128(u64x2_splat(value))
    }

    #[inline(always)]
    fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &Indices,
        group: usize,
    ) -> [Vector128; 4] {
        let [first, second] = [&rows[indices[0]].0[group], &rows[indices[1]].0[group]];
        std::array::from_fn(|index| Vector128(u64x2(first[index], second[index])))
    }

    #[inline(always)]
    fn scatter<const N: usize>(
        self,
        words: [Vector128; 4],
        rows: &mut [Row<N>],
        indices: &Indices,
        group: usize,
    ) {
        rows[indices[0]].0[group] = words.map(|word| u64x2_extract_lane::<0>(word.0));
        rows[indices[1]].0[group] = words.map(|word| u64x2_extract_lane::<1>(word.0));
    }

    /// The barrier keeps the compiler from turning a selection into a branch.
    #[inline(always)]
    fn create_selector(self, mask: Mask) -> v128 {
        let bits = u64x2(1, 2);
        std::hint::black_box(u64x2_eq(v128_and(u64x2_splat(mask.into()), bits), bits))
    }
}

impl Vector for Vector128 {
    type Cpu = Simd128;
    type Selector = v128;

    #[inline(always)]
    fn get_cpu(self) -> Simd128 {
        Simd128
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(u64x2_shl(self.0, bit_count))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(u64x2_shr(self.0, bit_count))
    }

    #[inline(always)]
    fn test_bits(self, other: Self) -> Mask {
        u64x2_bitmask(u64x2_ne(v128_and(self.0, other.0), u64x2_splat(0)))
    }

    #[inline(always)]
    fn replace_lanes(self, selector: v128, replacement: Self) -> Self {
        Self(v128_bitselect(replacement.0, self.0, selector))
    }
}

implement_operators!(Vector128: Add add u64x2_add, Sub sub u64x2_sub, BitAnd bitand v128_and, BitOr bitor v128_or);

impl NarrowMultiplier for Vector128 {
    #[inline(always)]
    fn multiply_narrow(self, other: Self) -> Self {
        // The instruction multiplies the two lowest 32-bit words, not the low word of each lane.
        let pack = |vector| u32x4_shuffle::<0, 2, 0, 2>(vector, vector);
        Self(u64x2_extmul_low_u32x4(pack(self.0), pack(other.0)))
    }

    #[inline(always)]
    fn add_narrow_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_narrow(right)
    }
}

impl Cpu for Simd128 {
    type Limbs = [Vector128; 10];

    #[inline(never)]
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        radix25::multiply(left, right)
    }

    #[inline(never)]
    fn square(limbs: &Self::Limbs) -> Self::Limbs {
        radix25::square(limbs)
    }
}

//! Four lanes with AVX2.
//!
//! An intrinsic is safe to call when the processor supports it. An [`Avx2`] value is created only
//! after detecting that support, and a [`Vector256`] only from an `Avx2` or another `Vector256`, so
//! holding either is the proof. Memory is accessed through references only.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::radix25::{self, NarrowMultiplier};
use super::{Cpu, Indices, Limbs, Mask, Row, Simd, Vector};

/// Proof that the processor supports AVX2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Avx2(());

#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Vector256(__m256i);

impl Avx2 {
    pub(crate) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

impl Simd for Avx2 {
    type Vector = Vector256;

    const LANE_COUNT: usize = 4;

    #[inline(always)]
    fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn call<T>(operation: impl FnOnce() -> T) -> T {
            // An aligned local makes the compiler align the stack frame, and so spilled vectors.
            std::hint::black_box(&std::mem::MaybeUninit::<__m256i>::uninit());
            operation()
        }
        intrinsic!(call(operation))
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Vector256 {
        Vector256(intrinsic!(_mm256_set1_epi64x(value as i64)))
    }

    #[inline(always)]
    fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &Indices,
        group: usize,
    ) -> [Vector256; 4] {
        let mut lanes = [self.splat(0); 4];
        for lane in 0..4 {
            // SAFETY: both types have 32 bytes, and every bit pattern is valid in both.
            lanes[lane] = unsafe { transmute::<[u64; 4], Vector256>(rows[indices[lane]].0[group]) };
        }
        transpose(lanes)
    }

    #[inline(always)]
    fn scatter<const N: usize>(
        self,
        words: [Vector256; 4],
        rows: &mut [Row<N>],
        indices: &Indices,
        group: usize,
    ) {
        let lanes = transpose(words);
        for lane in 0..4 {
            // SAFETY: both types have 32 bytes, and every bit pattern is valid in both.
            rows[indices[lane]].0[group] = unsafe { transmute::<Vector256, [u64; 4]>(lanes[lane]) };
        }
    }

    #[inline(always)]
    fn create_selector(self, mask: Mask) -> __m256i {
        let bits = Vector256(intrinsic!(_mm256_setr_epi64x(1, 2, 4, 8)));
        let selected = self.splat(mask.into()) & bits;
        intrinsic!(_mm256_cmpeq_epi64(selected.0, bits.0))
    }

    #[inline(always)]
    fn prefetch(self, address: *const u8) {
        // SAFETY: a prefetch has no effect on the program and never faults, at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
    }
}

#[inline(always)]
fn transpose([a, b, c, d]: [Vector256; 4]) -> [Vector256; 4] {
    intrinsic!({
        let (even_ab, odd_ab) = (
            _mm256_unpacklo_epi64(a.0, b.0),
            _mm256_unpackhi_epi64(a.0, b.0),
        );
        let (even_cd, odd_cd) = (
            _mm256_unpacklo_epi64(c.0, d.0),
            _mm256_unpackhi_epi64(c.0, d.0),
        );
        [
            Vector256(_mm256_permute2x128_si256::<0x20>(even_ab, even_cd)),
            Vector256(_mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd)),
            Vector256(_mm256_permute2x128_si256::<0x31>(even_ab, even_cd)),
            Vector256(_mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd)),
        ]
    })
}

impl Vector256 {
    /// Returns `self` through an empty assembly statement, which the compiler cannot look through.
    #[inline(always)]
    fn fence(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx2")]
        fn pass_through(mut value: __m256i) -> __m256i {
            // SAFETY: the statement contains no instruction.
            unsafe {
                asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags))
            };
            value
        }
        Self(intrinsic!(pass_through(self.0)))
    }
}

impl Vector for Vector256 {
    type Cpu = Avx2;
    type Selector = __m256i;

    #[inline(always)]
    fn get_cpu(self) -> Avx2 {
        Avx2(())
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        let counts = self.get_cpu().splat(bit_count.into());
        Self(intrinsic!(_mm256_sllv_epi64(self.0, counts.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        let counts = self.get_cpu().splat(bit_count.into());
        Self(intrinsic!(_mm256_srlv_epi64(self.0, counts.0)))
    }

    #[inline(always)]
    fn test_bits(self, other: Self) -> Mask {
        let is_zero = intrinsic!(_mm256_cmpeq_epi64((self & other).0, _mm256_setzero_si256()));
        !intrinsic!(_mm256_movemask_pd(_mm256_castsi256_pd(is_zero))) as Mask
    }

    #[inline(always)]
    fn replace_lanes(self, selector: __m256i, replacement: Self) -> Self {
        Self(intrinsic!(_mm256_blendv_epi8(
            self.0,
            replacement.0,
            selector
        )))
    }

    /// Without the fence, the compiler emulates a 64-bit multiplication by 19.
    #[inline(always)]
    fn add_folded_carry(self, carry: Self) -> Self {
        self + carry + (carry + carry.shift_left(3).fence()).double()
    }
}

implement_operators!(Vector256:
    Add add _mm256_add_epi64,
    Sub sub _mm256_sub_epi64,
    BitAnd bitand _mm256_and_si256,
    BitOr bitor _mm256_or_si256
);

impl NarrowMultiplier for Vector256 {
    /// Without the fence, the compiler emulates 64-bit multiplications by a doubled product.
    #[inline(always)]
    fn multiply_narrow(self, other: Self) -> Self {
        Self(intrinsic!(_mm256_mul_epu32(self.0, other.0))).fence()
    }

    /// Without the fence, the compiler computes all products before any sum, and spills them.
    #[inline(always)]
    fn add_narrow_product(self, left: Self, right: Self) -> Self {
        (self + left.multiply_narrow(right)).fence()
    }
}

/// The products are not inlined: a point addition would then overflow the micro-operation cache of
/// the processors that lack AVX-512.
impl Cpu for Avx2 {
    type Limbs = [Vector256; 10];

    #[inline(never)]
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        left[0].get_cpu().run(
            #[inline(always)]
            || radix25::multiply(left, right),
        )
    }

    #[inline(never)]
    fn square(limbs: &Self::Limbs) -> Self::Limbs {
        limbs[0].get_cpu().run(
            #[inline(always)]
            || radix25::square(limbs),
        )
    }

    #[inline(never)]
    fn square_packed(limbs: &Self::Limbs) -> Self::Limbs {
        limbs[0].get_cpu().run(
            #[inline(always)]
            || radix25::square(limbs).carry(),
        )
    }
}

//! Safe wrappers of the AVX-512 instructions.
//!
//! An intrinsic is safe to call when the processor supports it. An [`Ifma`] value is created only
//! after detecting that support, and a [`Vector512`] only from an `Ifma` or another `Vector512`, so
//! holding either is the proof. Memory is accessed through references only.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use crate::cpu::{Indices, Mask, Row, Simd, Vector};

/// Proof that the processor supports AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ifma(());

/// Eight unsigned 64-bit integers. Addition and subtraction wrap.
#[derive(Clone, Copy)]
pub(crate) struct Vector512(__m512i);

impl Ifma {
    pub(crate) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }
}

impl Simd for Ifma {
    type Vector = Vector512;

    const LANE_COUNT: usize = 8;

    #[inline(always)]
    fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn call<T>(operation: impl FnOnce() -> T) -> T {
            // Without a 64-byte aligned local, the compiler may not align the stack frame, and
            // spilled vectors then straddle cache lines and pages.
            std::hint::black_box(&std::mem::MaybeUninit::<__m512i>::uninit());
            operation()
        }
        intrinsic!(call(operation))
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Vector512 {
        Vector512(intrinsic!(_mm512_set1_epi64(value as i64)))
    }

    #[inline(always)]
    fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &Indices,
        group: usize,
    ) -> [Vector512; 4] {
        let mut pairs = [self.splat(0); 4];
        for lane in 0..4 {
            let halves = [
                rows[indices[lane]].0[group],
                rows[indices[lane + 4]].0[group],
            ];
            // SAFETY: `[u64; 4]` and `__m256i` have 32 bytes, and every bit pattern is valid.
            let [low, high] = unsafe { transmute::<[[u64; 4]; 2], [__m256i; 2]>(halves) };
            pairs[lane] = Vector512(intrinsic!(_mm512_inserti64x4::<1>(
                _mm512_castsi256_si512(low),
                high
            )));
        }
        transpose_halves(pairs)
    }

    #[inline(always)]
    fn create_selector(self, mask: Mask) -> Mask {
        mask
    }

    #[inline(always)]
    fn prefetch(self, address: *const u8) {
        // SAFETY: a prefetch has no effect on the program and never faults, at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
    }

    #[inline(always)]
    fn scatter<const N: usize>(
        self,
        words: [Vector512; 4],
        rows: &mut [Row<N>],
        indices: &Indices,
        group: usize,
    ) {
        let pairs = transpose_halves(words);
        for lane in 0..4 {
            // Without the fence, the compiler turns the transposition into more 256-bit shuffles.
            let pair = pairs[lane].fence();
            let low = intrinsic!(_mm512_castsi512_si256(pair.0));
            let high = intrinsic!(_mm512_extracti64x4_epi64::<1>(pair.0));
            // SAFETY: `[u64; 4]` and `__m256i` have 32 bytes, and every bit pattern is valid.
            let [low, high] = unsafe { transmute::<[__m256i; 2], [[u64; 4]; 2]>([low, high]) };
            rows[indices[lane]].0[group] = low;
            rows[indices[lane + 4]].0[group] = high;
        }
    }
}

/// Transposes the 4×4 matrix in the low halves of four vectors, and the one in the high halves.
#[inline(always)]
fn transpose_halves([a, b, c, d]: [Vector512; 4]) -> [Vector512; 4] {
    let low_pairs = intrinsic!(_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13));
    let high_pairs = intrinsic!(_mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
    intrinsic!({
        let (even_ab, odd_ab) = (
            _mm512_unpacklo_epi64(a.0, b.0),
            _mm512_unpackhi_epi64(a.0, b.0),
        );
        let (even_cd, odd_cd) = (
            _mm512_unpacklo_epi64(c.0, d.0),
            _mm512_unpackhi_epi64(c.0, d.0),
        );
        [
            Vector512(_mm512_permutex2var_epi64(even_ab, low_pairs, even_cd)),
            Vector512(_mm512_permutex2var_epi64(odd_ab, low_pairs, odd_cd)),
            Vector512(_mm512_permutex2var_epi64(even_ab, high_pairs, even_cd)),
            Vector512(_mm512_permutex2var_epi64(odd_ab, high_pairs, odd_cd)),
        ]
    })
}

impl Vector512 {
    /// Returns `self` through an empty assembly statement, which the compiler cannot look through.
    #[inline(always)]
    fn fence(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx512f")]
        fn pass_through(mut value: __m512i) -> __m512i {
            // SAFETY: the statement contains no instruction.
            unsafe {
                asm!("/* {} */", inout(zmm_reg) value, options(nomem, nostack, preserves_flags))
            };
            value
        }
        Self(intrinsic!(pass_through(self.0)))
    }

    /// Adds bits 0..52 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(intrinsic!(_mm512_madd52lo_epu64(self.0, left.0, right.0)))
    }

    /// Adds bits 52..104 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(intrinsic!(_mm512_madd52hi_epu64(self.0, left.0, right.0)))
    }

    /// Returns the low 64 bits of the product.
    #[inline(always)]
    pub(super) fn multiply_wrapping(self, other: Self) -> Self {
        Self(intrinsic!(_mm512_mullo_epi64(self.0, other.0)))
    }
}

impl Vector for Vector512 {
    type Cpu = Ifma;
    type Selector = Mask;

    #[inline(always)]
    fn get_cpu(self) -> Ifma {
        Ifma(())
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        let counts = self.get_cpu().splat(bit_count.into());
        Self(intrinsic!(_mm512_sllv_epi64(self.0, counts.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        let counts = self.get_cpu().splat(bit_count.into());
        Self(intrinsic!(_mm512_srlv_epi64(self.0, counts.0)))
    }

    #[inline(always)]
    fn test_bits(self, other: Self) -> Mask {
        intrinsic!(_mm512_test_epi64_mask(self.0, other.0))
    }

    #[inline(always)]
    fn replace_lanes(self, mask: Mask, replacement: Self) -> Self {
        Self(intrinsic!(_mm512_mask_blend_epi64(
            mask,
            self.0,
            replacement.0
        )))
    }

    #[inline(always)]
    fn add_folded_carry(self, carry: Self) -> Self {
        self.add_low_product(carry, self.get_cpu().splat(19))
    }
}

implement_operators!(Vector512:
    Add add _mm512_add_epi64,
    Sub sub _mm512_sub_epi64,
    BitAnd bitand _mm512_and_si512,
    BitOr bitor _mm512_or_si512
);

//! Safe wrappers of the AVX-512 instructions. This is the only `unsafe` code in the project.
//!
//! An intrinsic is safe to call when the processor supports it. An [`Ifma`] value is created only
//! after detecting that support, and a [`Vector`] only from an `Ifma` or another `Vector`, so
//! holding either is the proof. Memory is accessed through references only.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, BitAnd, BitOr, Sub};

/// The number of 64-bit lanes in a vector.
pub(super) const LANE_COUNT: usize = 8;

/// One bit for each lane, lane 0 in the lowest bit.
pub(super) type Mask = u8;

/// Proof that the processor supports AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ifma(());

/// Eight unsigned 64-bit integers. Addition and subtraction wrap.
#[derive(Clone, Copy)]
pub(super) struct Vector(__m512i);

/// The data of one lane in memory: `N` groups of four words.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct Row<const N: usize>(pub(super) [[u64; 4]; N]);

/// Evaluates intrinsics that take no pointer.
macro_rules! intrinsic {
    ($expression:expr) => {
        // SAFETY: every caller has an `Ifma` or `Vector` argument, so the instruction is supported.
        unsafe { $expression }
    };
}

impl Ifma {
    pub(crate) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    /// Calls `operation`, which must be `#[inline(always)]`, with the target features enabled.
    #[inline(always)]
    pub(super) fn run<T>(self, operation: impl FnOnce() -> T) -> T {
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
    pub(super) fn splat(self, value: u64) -> Vector {
        Vector(intrinsic!(_mm512_set1_epi64(value as i64)))
    }

    #[inline(always)]
    pub(super) fn load(self, lanes: [u64; LANE_COUNT]) -> Vector {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid in both.
        Vector(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    /// Loads one group of `rows[indices[lane]]` into each lane, by transposing.
    #[inline(always)]
    pub(super) fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &[usize; LANE_COUNT],
        group: usize,
    ) -> [Vector; 4] {
        let mut pairs = [self.splat(0); 4];
        for lane in 0..4 {
            let halves = [
                rows[indices[lane]].0[group],
                rows[indices[lane + 4]].0[group],
            ];
            // SAFETY: `[u64; 4]` and `__m256i` have 32 bytes, and every bit pattern is valid.
            let [low, high] = unsafe { transmute::<[[u64; 4]; 2], [__m256i; 2]>(halves) };
            pairs[lane] = Vector(intrinsic!(_mm512_inserti64x4::<1>(
                _mm512_castsi256_si512(low),
                high
            )));
        }
        transpose_halves(pairs)
    }

    /// Starts to load `elements[index]` into the cache. `index` may be out of bounds.
    #[inline(always)]
    pub(super) fn prefetch<T>(self, elements: &[T], index: usize) {
        let address = elements.as_ptr().wrapping_add(index).cast::<i8>();
        for offset in (0..size_of::<T>()).step_by(64) {
            // SAFETY: a prefetch has no effect on the program and never faults, at any address.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(address.wrapping_add(offset)) };
        }
    }

    /// Stores each lane into one group of `rows[indices[lane]]`. Lanes with equal indices must hold
    /// equal data.
    #[inline(always)]
    pub(super) fn scatter<const N: usize>(
        self,
        words: [Vector; 4],
        rows: &mut [Row<N>],
        indices: &[usize; LANE_COUNT],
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
fn transpose_halves([a, b, c, d]: [Vector; 4]) -> [Vector; 4] {
    let low_pairs = a.get_cpu().load([0, 1, 8, 9, 4, 5, 12, 13]).0;
    let high_pairs = a.get_cpu().load([2, 3, 10, 11, 6, 7, 14, 15]).0;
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
            Vector(_mm512_permutex2var_epi64(even_ab, low_pairs, even_cd)),
            Vector(_mm512_permutex2var_epi64(odd_ab, low_pairs, odd_cd)),
            Vector(_mm512_permutex2var_epi64(even_ab, high_pairs, even_cd)),
            Vector(_mm512_permutex2var_epi64(odd_ab, high_pairs, odd_cd)),
        ]
    })
}

impl Vector {
    #[inline(always)]
    pub(super) fn get_cpu(self) -> Ifma {
        Ifma(())
    }

    #[inline(always)]
    pub(super) fn to_array(self) -> [u64; LANE_COUNT] {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid in both.
        unsafe { transmute::<__m512i, [u64; LANE_COUNT]>(self.0) }
    }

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

    #[inline(always)]
    pub(super) fn shift_left<const BITS: u32>(self) -> Self {
        Self(intrinsic!(_mm512_slli_epi64::<BITS>(self.0)))
    }

    #[inline(always)]
    pub(super) fn shift_right<const BITS: u32>(self) -> Self {
        Self(intrinsic!(_mm512_srli_epi64::<BITS>(self.0)))
    }

    #[inline(always)]
    pub(super) fn double(self) -> Self {
        self + self
    }

    /// Returns the lanes in which `self & other` is not zero.
    #[inline(always)]
    pub(super) fn test_bits(self, other: Self) -> Mask {
        intrinsic!(_mm512_test_epi64_mask(self.0, other.0))
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(super) fn replace_lanes(self, mask: Mask, replacement: Self) -> Self {
        Self(intrinsic!(_mm512_mask_blend_epi64(
            mask,
            self.0,
            replacement.0
        )))
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(intrinsic!($intrinsic(self.0, other.0)))
            }
        }
    };
}

implement_operator!(Add, add, _mm512_add_epi64);
implement_operator!(Sub, sub, _mm512_sub_epi64);
implement_operator!(BitAnd, bitand, _mm512_and_si512);
implement_operator!(BitOr, bitor, _mm512_or_si512);

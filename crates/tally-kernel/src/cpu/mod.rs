//! What differs between processors: the vector instructions and the field's multiplication.
//!
//! | [`Cpu`] | Lanes | Limbs | Multiplier |
//! |---|---|---|---|
//! | `Ifma` | 8 | 5 in radix 2^51 | 52 × 52 bits |
//! | `Avx2` | 4 | 10 in radix 2^25.5 | 32 × 32 bits |
//! | `Simd128` | 2 | 10 in radix 2^25.5 | 32 × 32 bits |
//! | [`Portable<64>`] | 1 | 5 in radix 2^51 | 64 × 64 bits |
//! | [`Portable<32>`] | 1 | 10 in radix 2^25.5 | 32 × 32 bits |
//!
//! All vector code is `#[inline(always)]` and runs inside [`Simd::run`], the only function compiled
//! with the target features. A closure passed to `array::map` or an iterator adapter may be
//! compiled without them, which is correct but very slow, so vector code uses plain loops.

use std::ops::{Add, BitAnd, BitOr, IndexMut, Sub};

/// Evaluates intrinsics that take no pointer.
#[cfg(target_arch = "x86_64")]
macro_rules! intrinsic {
    ($expression:expr) => {
        // SAFETY: every caller holds its module's token or vector, so the instruction is supported.
        unsafe { $expression }
    };
}

/// WebAssembly's intrinsics are safe functions.
#[cfg(target_feature = "simd128")]
macro_rules! intrinsic {
    ($expression:expr) => {
        $expression
    };
}

/// Implements binary operators of `$vector`, each with one intrinsic.
#[cfg(any(target_arch = "x86_64", target_feature = "simd128"))]
macro_rules! implement_operators {
    ($vector:ty: $($operator:ident $method:ident $intrinsic:ident),*) => {$(
        impl std::ops::$operator for $vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(intrinsic!($intrinsic(self.0, other.0)))
            }
        }
    )*};
}

/// Expands to a five-element array, evaluating `$limb` with `$index` bound to 0, 1, 2, 3 and 4.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {
        map_limbs!($index, $limb, 0 1 2 3 4)
    };
    ($index:ident, $limb:expr, $($value:literal)*) => {
        [$({ let $index: usize = $value; $limb }),*]
    };
}
pub(crate) use map_limbs;

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod ifma;
mod portable;
mod radix25;
pub(crate) mod radix51;
#[cfg(target_feature = "simd128")]
mod simd128;

pub(crate) use portable::Portable;
#[cfg(target_feature = "simd128")]
pub(crate) use simd128::Simd128;
#[cfg(target_arch = "x86_64")]
pub(crate) use {avx2::Avx2, ifma::Ifma};

/// The largest [`Simd::LANE_COUNT`].
pub(crate) const MAX_LANE_COUNT: usize = 8;

/// One bit for each lane, lane 0 in the lowest bit. Bits past the last lane are ignored.
pub(crate) type Mask = u8;

/// The row index of each lane. Entries past the last lane are ignored.
pub(crate) type Indices = [usize; MAX_LANE_COUNT];

/// Row `i` for lane `i`.
pub(crate) const LANES: Indices = [0, 1, 2, 3, 4, 5, 6, 7];

/// The data of one lane in memory: `N` groups of four words.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct Row<const N: usize>(pub(crate) [[u64; 4]; N]);

/// An instruction set. A value is the proof that the processor supports it.
pub(crate) trait Simd: Copy + Send + Sync + 'static {
    type Vector: Vector<Cpu = Self>;

    /// The number of 64-bit lanes in a vector: a power of two.
    const LANE_COUNT: usize;

    /// Calls `operation`, which must be `#[inline(always)]`, with the target features enabled.
    fn run<T>(self, operation: impl FnOnce() -> T) -> T;

    fn splat(self, value: u64) -> Self::Vector;

    /// Loads one group of `rows[indices[lane]]` into each lane, by transposing.
    fn gather<const N: usize>(
        self,
        rows: &[Row<N>],
        indices: &Indices,
        group: usize,
    ) -> [Self::Vector; 4];

    /// Stores each lane into one group of `rows[indices[lane]]`. Lanes with equal indices must hold
    /// equal data.
    fn scatter<const N: usize>(
        self,
        words: [Self::Vector; 4],
        rows: &mut [Row<N>],
        indices: &Indices,
        group: usize,
    );

    /// Prepares `mask` for [`Vector::replace_lanes`].
    fn create_selector(self, mask: Mask) -> <Self::Vector as Vector>::Selector;

    /// Starts to load the cache line of `address`, which need not be valid.
    #[inline(always)]
    fn prefetch(self, _address: *const u8) {}
}

/// Unsigned 64-bit integers, one in each lane. Addition and subtraction wrap. The time of no
/// operation depends on a value or a mask.
pub(crate) trait Vector:
    Copy
    + Send
    + Sync
    + Add<Output = Self>
    + Sub<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
{
    type Cpu: Simd<Vector = Self>;
    type Selector: Copy;

    fn get_cpu(self) -> Self::Cpu;

    /// Shifts by fewer than 64 bits.
    fn shift_left(self, bit_count: u32) -> Self;

    /// Shifts by fewer than 64 bits.
    fn shift_right(self, bit_count: u32) -> Self;

    /// Returns the lanes in which `self & other` is not zero.
    fn test_bits(self, other: Self) -> Mask;

    /// Returns `replacement` in the lanes of `selector`, and `self` in the others.
    fn replace_lanes(self, selector: Self::Selector, replacement: Self) -> Self;

    #[inline(always)]
    fn double(self) -> Self {
        self + self
    }

    /// Adds `19 · carry`. With IFMA, `carry` must be below 2^47.
    #[inline(always)]
    fn add_folded_carry(self, carry: Self) -> Self {
        self + carry + carry.double() + carry.shift_left(4)
    }
}

/// An instruction set with its representation of field elements, which [`crate::field`] wraps.
pub(crate) trait Cpu: Simd {
    type Limbs: Limbs<Self::Vector>;

    /// Returns the uncarried product of carried limbs.
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs;

    /// Returns the uncarried square of carried limbs.
    fn square(limbs: &Self::Limbs) -> Self::Limbs;

    /// Converts carried limbs to the fastest form for a chain of products without sums.
    #[inline(always)]
    fn pack_limbs(limbs: Self::Limbs) -> Self::Limbs {
        limbs
    }

    /// Reverses [`Self::pack_limbs`].
    #[inline(always)]
    fn unpack_limbs(limbs: Self::Limbs) -> Self::Limbs {
        limbs
    }

    /// Squares in the form of [`Self::pack_limbs`].
    #[inline(always)]
    fn square_packed(limbs: &Self::Limbs) -> Self::Limbs {
        Self::square(limbs).carry()
    }

    /// Multiplies in the form of [`Self::pack_limbs`].
    #[inline(always)]
    fn multiply_packed(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        Self::multiply(left, right).carry()
    }
}

/// The limbs of one field element in each lane of `V`, in some radix.
pub(crate) trait Limbs<V>: Copy + Send + Sync + IndexMut<usize, Output = V> {
    const COUNT: usize = Self::SUBTRACTION_BIAS.len();

    /// A multiple of p, which is added before a subtraction so that no limb becomes negative. It
    /// has one entry for each limb, between 2^61 − 2^37 and 2^62.
    const SUBTRACTION_BIAS: &'static [u64];

    /// Reduces limbs below 2^64 − 2^40 far enough to multiply them.
    fn carry(self) -> Self;

    /// Converts limbs below 2^59. The result counts as carried if they are below 2^51 + 2^18.
    fn from_radix51(limbs: [V; 5]) -> Self;

    /// Converts carried limbs. The results are below 2^51 + 2^45.
    fn to_radix51(self) -> [V; 5];

    /// Converts limbs below 2^59 to limbs below 2^59.
    #[inline(always)]
    fn to_uncarried_radix51(self) -> [V; 5] {
        self.carry().to_radix51()
    }
}

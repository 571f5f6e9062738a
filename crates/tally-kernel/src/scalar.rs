//! Variable-time arithmetic modulo the group order ℓ, on four 64-bit words.
//!
//! Batch verification multiplies every 128-bit coefficient of a proof by a few full scalars.
//! `curve25519_dalek::Scalar` unpacks, multiplies twice and packs for each product; here a short
//! operand costs half a Montgomery multiplication, and a sum of products is reduced once.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub, SubAssign};

use curve25519_dalek::Scalar;

type Words = [u64; 4];

/// ℓ = 2^252 + 27742317777372353535851937790883648493.
const ORDER: Words = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];
/// −1/ℓ mod 2^64.
const MONTGOMERY_FACTOR: u64 = 0xd2b51da312547e1b;
/// 2^256 mod ℓ.
const POWER_256: Words = [
    0xd6ec31748d98951d,
    0xc6ef5bf4737dcf70,
    0xfffffffffffffffe,
    0x0fffffffffffffff,
];
/// 2^512 mod ℓ.
const POWER_512: Words = [
    0xa40611e3449c0f01,
    0xd00e1ba768859347,
    0xceec73d217f5be65,
    0x0399411b7c309a3d,
];

/// A public integer modulo the group order, always fully reduced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PublicScalar(Words);

impl PublicScalar {
    /// The additive identity.
    pub const ZERO: Self = Self([0; 4]);
    /// The multiplicative identity.
    pub const ONE: Self = Self([1, 0, 0, 0]);

    /// Parses a little-endian integer. Returns `None` unless it is less than the group order.
    pub fn from_canonical_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let words = read_words(bytes);
        subtract_words(words, ORDER).1.then_some(Self(words))
    }

    /// Reduces a 512-bit little-endian integer.
    pub fn from_wide_bytes(bytes: &[u8; 64]) -> Self {
        ProductSum(read_words(bytes)).reduce()
    }

    /// Returns the canonical little-endian encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(self.0) {
            *chunk = word.to_le_bytes();
        }
        bytes
    }

    /// Returns `self · factor` for each of `factors`.
    pub fn multiply_each(self, factors: &[u128]) -> impl Iterator<Item = Self> {
        // Each two-word Montgomery multiplication divides by 2^128, so multiply by 2^128 first.
        let scaled = multiply_montgomery(self.0, POWER_512);
        let scaled = multiply_montgomery(scaled, [1, 0]);
        factors
            .iter()
            .map(move |&factor| Self(multiply_montgomery(scaled, split_words(factor))))
    }

    /// Returns the number of significant bits.
    pub fn get_bit_length(self) -> u32 {
        let top_index = self.0.iter().rposition(|&word| word != 0);
        top_index.map_or(0, |index| {
            64 * (index as u32 + 1) - self.0[index].leading_zeros()
        })
    }

    /// Returns the largest bit length of `scalars`, or 0 if there are none.
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn find_max_bit_length<'a>(scalars: impl Iterator<Item = &'a Self>) -> u32 {
        let merge = |union: Words, scalar: &Self| {
            std::array::from_fn(|index| union[index] | scalar.0[index])
        };
        Self(scalars.fold([0; 4], merge)).get_bit_length()
    }

    /// Returns the value if it is less than 2^128.
    pub(crate) fn to_u128(self) -> Option<u128> {
        let [low, high, 0, 0] = self.0 else {
            return None;
        };
        Some(u128::from(high) << 64 | u128::from(low))
    }

    /// Returns the shorter of `self` and `−self`, and whether that is `−self`.
    pub(crate) fn split_sign(self) -> (Self, bool) {
        let is_negative = (-self).get_bit_length() < self.get_bit_length();
        (if is_negative { -self } else { self }, is_negative)
    }

    /// Returns the integer sum `self + addend` modulo 2^256, without reduction modulo ℓ.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    pub(crate) fn add_unreduced(self, addend: Words) -> Words {
        add_words(self.0, addend)
    }
}

/// A sum of products `scalar · factor` that is reduced once, when it is read.
///
/// A product has at most 381 bits, so the 512-bit sum cannot overflow in practice.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProductSum([u64; 8]);

impl ProductSum {
    /// Adds `scalar · factor`.
    #[inline]
    pub fn add_product(&mut self, scalar: PublicScalar, factor: u128) {
        let mut product = [0; 8];
        for (shift, factor_word) in split_words(factor).into_iter().enumerate() {
            let mut carry = 0;
            for (index, word) in scalar.0.into_iter().enumerate() {
                (product[shift + index], carry) =
                    word.carrying_mul_add(factor_word, product[shift + index], carry);
            }
            product[shift + 4] = carry;
        }
        self.0 = add_words(self.0, product);
    }

    /// Returns the sum modulo the group order.
    pub fn reduce(&self) -> PublicScalar {
        let halves = self.0.as_chunks::<4>().0;
        PublicScalar(multiply_montgomery(POWER_256, halves[0]))
            + PublicScalar(multiply_montgomery(POWER_512, halves[1]))
    }
}

fn read_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

#[inline]
fn split_words(value: u128) -> [u64; 2] {
    [value as u64, (value >> 64) as u64]
}

/// Returns `left + right`, discarding the carry out of the top word.
#[inline]
fn add_words<const N: usize>(mut left: [u64; N], right: [u64; N]) -> [u64; N] {
    let mut carry = false;
    for (word, addend) in left.iter_mut().zip(right) {
        (*word, carry) = word.carrying_add(addend, carry);
    }
    left
}

/// Returns `left − right` modulo 2^256, and whether `left < right`.
#[inline]
fn subtract_words(mut left: Words, right: Words) -> (Words, bool) {
    let mut borrow = false;
    for (word, subtrahend) in left.iter_mut().zip(right) {
        (*word, borrow) = word.borrowing_sub(subtrahend, borrow);
    }
    (left, borrow)
}

/// Returns `left − right` modulo ℓ, for a difference in −ℓ..ℓ.
#[inline]
fn subtract_modular(left: Words, right: Words) -> Words {
    let (difference, is_negative) = subtract_words(left, right);
    // The sign is unpredictable, so a mask is faster than a branch.
    let mask = u64::from(is_negative).wrapping_neg();
    add_words(difference, ORDER.map(|word| word & mask))
}

/// Returns `left · right / 2^(64·N)` modulo ℓ, for `left < ℓ` and any `right`.
#[inline]
fn multiply_montgomery<const N: usize>(left: Words, right: [u64; N]) -> Words {
    // Invariant: `sum < 2ℓ`, so the fifth word of each intermediate value cannot overflow.
    let mut sum = [0; 4];
    for right_word in right {
        let mut top = 0;
        for (word, left_word) in sum.iter_mut().zip(left) {
            (*word, top) = left_word.carrying_mul_add(right_word, *word, top);
        }
        let multiple = sum[0].wrapping_mul(MONTGOMERY_FACTOR);
        let mut carry = 0;
        for (word, order_word) in sum.iter_mut().zip(ORDER) {
            (*word, carry) = order_word.carrying_mul_add(multiple, *word, carry);
        }
        sum = [sum[1], sum[2], sum[3], top + carry];
    }
    subtract_modular(sum, ORDER)
}

impl From<u128> for PublicScalar {
    #[inline]
    fn from(value: u128) -> Self {
        let [low, high] = split_words(value);
        Self([low, high, 0, 0])
    }
}

impl From<Scalar> for PublicScalar {
    fn from(scalar: Scalar) -> Self {
        Self(read_words(scalar.as_bytes()))
    }
}

impl From<PublicScalar> for Scalar {
    fn from(scalar: PublicScalar) -> Self {
        Self::from_bytes_mod_order(scalar.to_bytes())
    }
}

impl Add for PublicScalar {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(subtract_modular(add_words(self.0, other.0), ORDER))
    }
}

impl Sub for PublicScalar {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(subtract_modular(self.0, other.0))
    }
}

impl Neg for PublicScalar {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl Mul for PublicScalar {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(multiply_montgomery(
            multiply_montgomery(self.0, other.0),
            POWER_512,
        ))
    }
}

impl AddAssign for PublicScalar {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for PublicScalar {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for PublicScalar {
    fn sum<I: Iterator<Item = Self>>(scalars: I) -> Self {
        scalars.fold(Self::ZERO, Add::add)
    }
}

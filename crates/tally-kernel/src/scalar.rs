//! Variable-time arithmetic modulo the group order ℓ, on four 64-bit words.
//!
//! Batch verification multiplies every 128-bit coefficient of a proof by a few full scalars.
//! `curve25519_dalek::Scalar` unpacks, multiplies twice and packs for each product. Here a short
//! operand costs 12 word multiplications, and a sum of products is reduced once.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub, SubAssign};

use curve25519_dalek::Scalar;

use crate::rows::{read_words, write_words};

type Words = [u64; 4];

/// ℓ = 2^252 + 27742317777372353535851937790883648493.
const ORDER: Words = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];
/// The bit at which a full factor is split in two short ones.
const SPLIT_BIT: u32 = 126;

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
        write_words(self.0)
    }

    /// Returns `self · factor` for each of `factors`.
    pub fn multiply_each(self, factors: &[u128]) -> impl Iterator<Item = Self> {
        // The smaller of `self` and `−self` is at most ℓ/2, which keeps each product in range.
        let is_negative = subtract_words((-self).0, self.0).1;
        let magnitude = if is_negative { -self } else { self };
        factors.iter().map(move |&factor| {
            let (low, folded) = fold_product(add_short_product([0; 6], magnitude.0, factor));
            let (minuend, subtrahend) = if is_negative {
                (folded, low)
            } else {
                (low, folded)
            };
            Self(subtract_modular(minuend, subtrahend))
        })
    }

    /// Replaces each nonzero one of `scalars` by its inverse, with one inversion for all.
    pub fn invert_each(scalars: &mut [Self]) {
        let mut product = Self::ONE;
        let mut factors = Vec::with_capacity(scalars.len());
        for scalar in scalars.iter_mut().filter(|scalar| **scalar != Self::ZERO) {
            let prefix = product;
            product = product * *scalar;
            factors.push((prefix, scalar));
        }
        let mut inverse = Self::from(Scalar::from(product).invert());
        for (prefix, scalar) in factors.into_iter().rev() {
            (*scalar, inverse) = (inverse * prefix, inverse * *scalar);
        }
    }

    /// Returns the number of significant bits.
    pub fn get_bit_length(self) -> u32 {
        let top_index = self.0.iter().rposition(|&word| word != 0);
        top_index.map_or(0, |index| {
            64 * (index as u32 + 1) - self.0[index].leading_zeros()
        })
    }

    /// Returns the largest bit length of `scalars`, or 0 if there are none.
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
        let [a, b, c, d, e, f] = add_short_product([0; 6], scalar.0, factor);
        self.0 = add_words(self.0, [a, b, c, d, e, f, 0, 0]);
    }

    /// Returns the sum modulo the group order.
    pub fn reduce(&self) -> PublicScalar {
        // Horner's rule in radix 2^64, from the top three words, which are below ℓ.
        let [lower @ .., a, b, c] = self.0;
        let prepend_word = |[a, b, c, d]: Words, word: u64| reduce_product([word, a, b, c, d, 0]);
        PublicScalar(lower.into_iter().rfold([a, b, c, 0], prepend_word))
    }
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

/// Returns `addend + words · factor`, which must be below 2^384.
#[inline(always)]
fn add_short_product(addend: [u64; 6], words: Words, factor: u128) -> [u64; 6] {
    let mut product = [0; 6];
    for (shift, factor_word) in split_words(factor).into_iter().enumerate() {
        let mut carry = 0;
        for (index, word) in words.into_iter().enumerate() {
            (product[shift + index], carry) =
                word.carrying_mul_add(factor_word, product[shift + index], carry);
        }
        product[shift + 4] = carry;
    }
    add_words(product, addend)
}

/// Returns two integers below ℓ whose difference is `product` modulo ℓ, for `product < 1.5 · 2^379`.
///
/// With ℓ = 2^252 + δ, `low + 2^252 · high ≡ low − δ · high`, and `δ < 1.31 · 2^124`.
#[inline(always)]
fn fold_product([a, b, c, d, e, f]: [u64; 6]) -> (Words, Words) {
    debug_assert!(f < 3 << 58, "top word {f:#x} is too large to fold");
    let high = (u128::from(f) << 64 | u128::from(e)) << 4 | u128::from(d >> 60);
    let [folded @ .., _, _] = add_short_product([0; 6], [ORDER[0], ORDER[1], 0, 0], high);
    ([a, b, c, d & (u64::MAX >> 4)], folded)
}

/// Returns `product` modulo ℓ, within the bound of [`fold_product`].
#[inline(always)]
fn reduce_product(product: [u64; 6]) -> Words {
    let (low, folded) = fold_product(product);
    subtract_modular(low, folded)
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
        let [a, b, c, d] = other.0.map(u128::from);
        let (low, high) = (b << 64 | a, d << 64 | c);
        // The low part is below 2^126, and the high part at most 2^126.
        let high_part = high << (128 - SPLIT_BIT) | low >> SPLIT_BIT;
        let low_part = low & ((1 << SPLIT_BIT) - 1);
        let partial = reduce_product(add_short_product([0; 6], self.0, high_part));
        let shifted = add_short_product([0; 6], partial, 1 << SPLIT_BIT);
        Self(reduce_product(add_short_product(shifted, self.0, low_part)))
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

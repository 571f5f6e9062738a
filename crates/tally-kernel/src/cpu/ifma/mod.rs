//! Eight lanes with AVX-512 IFMA, whose instructions multiply the low 52 bits of each operand.
//!
//! The bound on a product: a low half is below 2^52 and a high half at most 2^50 + 2^19. Limb 0 is
//! the largest, with one low half plus 19 times four low and five doubled high halves, which is
//! less than 125 · 2^52.

pub(crate) mod radix52;
#[allow(unsafe_code)]
mod simd;

use super::{Cpu, Simd, Vector};
use radix52::Packed;
pub(crate) use simd::Ifma;
use simd::Vector512;

impl Cpu for Ifma {
    type Limbs = [Vector512; 5];

    #[inline(always)]
    fn multiply(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        fold_columns(
            map_limbs!(|index| compute_product_column(left, right, index)),
            map_limbs!(|index| compute_product_column(left, right, index + 5)),
        )
    }

    /// Takes 30 multiplications instead of 50.
    #[inline(always)]
    fn square(limbs: &Self::Limbs) -> Self::Limbs {
        fold_columns(
            map_limbs!(|index| compute_square_column(limbs, index)),
            map_limbs!(|index| compute_square_column(limbs, index + 5)),
        )
    }

    #[inline(always)]
    fn pack_limbs(limbs: Self::Limbs) -> Self::Limbs {
        Packed::from_radix51(limbs).0
    }

    #[inline(always)]
    fn unpack_limbs(limbs: Self::Limbs) -> Self::Limbs {
        Packed(limbs).to_radix51()
    }

    #[inline(always)]
    fn square_packed(limbs: &Self::Limbs) -> Self::Limbs {
        Packed(*limbs).square().0
    }

    #[inline(always)]
    fn multiply_packed(left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        Packed(*left).multiply(Packed(*right)).0
    }
}

/// Returns the coefficient of 2^(51·column) in the product. A high half has weight 2^52, so it
/// counts twice in the next column.
#[inline(always)]
fn compute_product_column(
    left: &[Vector512; 5],
    right: &[Vector512; 5],
    column: usize,
) -> Vector512 {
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
fn compute_square_column(limbs: &[Vector512; 5], column: usize) -> Vector512 {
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
fn fold_columns(lower: [Vector512; 5], upper: [Vector512; 5]) -> [Vector512; 5] {
    let nineteen = lower[0].get_cpu().splat(19);
    map_limbs!(|index| lower[index] + upper[index].multiply_wrapping(nineteen))
}

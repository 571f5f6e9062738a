//! Constant-time exponentiation in the field, for square roots and inverses.

use crate::cpu::{Cpu, Vector};
use crate::field::{Field, ONE};

/// Returns `bases[i]^(2^count) · factors[i]`. The `N` independent chains hide each other's latency.
#[inline(never)]
fn square_and_multiply<C: Cpu, const N: usize>(
    bases: &[C::Limbs; N],
    count: u32,
    factors: &[C::Limbs; N],
) -> [C::Limbs; N] {
    bases[0][0].get_cpu().run(
        #[inline(always)]
        || {
            let mut powers = *bases;
            for _ in 0..count {
                for index in 0..N {
                    powers[index] = C::square_packed(&powers[index]);
                }
            }
            for index in 0..N {
                powers[index] = C::multiply_packed(&powers[index], &factors[index]);
            }
            powers
        },
    )
}

/// Raises to the power (p − 5)/8 = 2^252 − 3, with 251 squarings and 11 multiplications.
#[inline(always)]
pub(crate) fn raise_to_p58<C: Cpu, const N: usize>(fields: &[Field<C>; N]) -> [Field<C>; N] {
    let mut bases = [fields[0].0; N];
    for index in 0..N {
        bases[index] = C::pack_limbs(fields[index].0);
    }
    // `ones_k` is the power whose exponent is k one bits.
    let ones_2 = square_and_multiply::<C, N>(&bases, 1, &bases);
    let ones_4 = square_and_multiply::<C, N>(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply::<C, N>(&ones_4, 1, &bases);
    let ones_10 = square_and_multiply::<C, N>(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply::<C, N>(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply::<C, N>(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply::<C, N>(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply::<C, N>(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply::<C, N>(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply::<C, N>(&ones_200, 50, &ones_50);
    let powers = square_and_multiply::<C, N>(&ones_250, 2, &bases);
    let mut output = *fields;
    for index in 0..N {
        output[index] = Field(C::unpack_limbs(powers[index]));
    }
    output
}

/// Replaces each element by its inverse, with one exponentiation for all (Montgomery's trick).
/// No element may be zero.
pub(crate) fn invert_all<C: Cpu>(cpu: C, elements: &mut [Field<C>]) {
    invert_with_buffer(cpu, elements, &mut Vec::with_capacity(elements.len()));
}

/// Like [`invert_all`], and leaves the partial products in `prefixes`, for the caller to wipe.
pub(crate) fn invert_with_buffer<C: Cpu>(
    cpu: C,
    elements: &mut [Field<C>],
    prefixes: &mut Vec<Field<C>>,
) {
    cpu.run(
        #[inline(always)]
        || {
            prefixes.clear();
            let mut product = Field::splat(cpu, ONE);
            for element in elements.iter() {
                prefixes.push(product);
                product = product.multiply(*element);
            }
            // p − 2 = 8 · (2^252 − 3) + 3.
            let [mut inverse] = raise_to_p58(&[product]);
            inverse = inverse.square().reduce();
            for _ in 0..2 {
                inverse = inverse.square().reduce().multiply(product);
            }
            for (element, prefix) in elements.iter_mut().zip(prefixes).rev() {
                (*element, inverse) = (inverse.multiply(*prefix), inverse.multiply(*element));
            }
        },
    );
}

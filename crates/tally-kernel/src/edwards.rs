//! Checks Ed25519 public keys, which encode the curve's points and not ristretto255's.

use crate::cpu::{Cpu, MAX_LANE_COUNT, Row};
use crate::curve::CURVE_D;
use crate::encoding::{INTERLEAVE, finish_inverse_root};
use crate::field::{Field, ONE};
use crate::power::raise_to_p58;
use crate::rows::{get_block_indices, read_words};

/// Returns whether each encoding is that of a point whose order does not divide 8.
pub(crate) fn check_large_order<C: Cpu>(cpu: C, encodings: &[[u8; 32]]) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(encodings.len());
    for chunk in encodings.chunks(INTERLEAVE * C::LANE_COUNT) {
        let mut words = [Row([[0; 4]]); INTERLEAVE * MAX_LANE_COUNT];
        for (row, encoding) in words.iter_mut().zip(chunk) {
            row.0[0] = read_words(encoding);
        }
        let masks = cpu.run(
            #[inline(always)]
            || {
                let one = Field::splat(cpu, ONE);
                let (mut radicands, mut masks) = ([one; INTERLEAVE], [0; INTERLEAVE]);
                for block in 0..INTERLEAVE {
                    let offsets = get_block_indices(block * C::LANE_COUNT, chunk.len());
                    let y = Field::<C>::from_words(cpu.gather(&words, &offsets, 0));
                    let y_squared = y.square().reduce();
                    // x² = u/v, so a point with x ≠ 0 exists if u·v is a nonzero square.
                    let u = (y_squared.widen() - one.widen()).reduce();
                    let v = (Field::splat(cpu, CURVE_D) * y_squared + one.widen()).reduce();
                    radicands[block] = u.multiply(v);
                    // The order is at most 2 if x = 0, 4 if y = 0, and 8 if x² + y² = 0.
                    masks[block] = !(y.is_zero() | (y_squared * v + u.widen()).reduce().is_zero());
                }
                let powers = raise_to_p58(&radicands);
                for block in 0..INTERLEAVE {
                    masks[block] &= finish_inverse_root(radicands[block], powers[block]).1;
                }
                masks
            },
        );
        let get_verdict = |index| masks[index / C::LANE_COUNT] >> (index % C::LANE_COUNT) & 1 == 1;
        verdicts.extend((0..chunk.len()).map(get_verdict));
    }
    verdicts
}

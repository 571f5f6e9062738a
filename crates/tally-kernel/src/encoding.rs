//! The ristretto255 encoding and decoding of RFC 9496, sections 4.3.1 and 4.3.2.
//!
//! Both are dominated by one inverse square root, a chain of 251 dependent squarings, so several
//! vectors are processed together to keep the multipliers busy.

use crate::PointBytes;
use crate::cpu::{Cpu, MAX_LANE_COUNT, Mask, Row, Vector};
use crate::curve::CURVE_D;
use crate::field::{Constant, Field, ONE, SQRT_MINUS_ONE, ZERO};
use crate::power::raise_to_p58;
use crate::rows::{
    AFFINE_IDENTITY, AffineRow, Rows, get_block_indices, read_words, store_affine, write_words,
};

/// The number of vectors whose square roots are computed together.
pub(crate) const INTERLEAVE: usize = 4;
/// 1/√(−1 − d).
pub(crate) const INVERSE_SQRT_A_MINUS_D: Constant = [
    0xfdaa805d40ea,
    0x2eb482e57d339,
    0x7610274bc58,
    0x6510b613dc8ff,
    0x786c8905cfaff,
];

/// Returns the points, and the indices of the invalid encodings, which decode to the identity.
pub(crate) fn decompress<C: Cpu>(cpu: C, encodings: &[PointBytes]) -> (Rows<'static>, Vec<usize>) {
    let mut rows = vec![AFFINE_IDENTITY; encodings.len()];
    let invalid_indices = decompress_selected(cpu, encodings, 0..encodings.len(), &mut rows, None);
    (Rows::Affine(rows.into()), invalid_indices)
}

/// Decodes the `encodings` at `indices` to the same indices of `rows`, and returns those of the
/// invalid ones. `roots` receives the even root `t` that [`crate::hints`] defines.
pub(crate) fn decompress_selected<C: Cpu>(
    cpu: C,
    encodings: &[PointBytes],
    mut indices: impl Iterator<Item = usize>,
    rows: &mut [AffineRow],
    mut roots: Option<&mut [Row<1>]>,
) -> Vec<usize> {
    let (mut invalid_indices, mut chunk) = (Vec::new(), Vec::new());
    loop {
        chunk.clear();
        chunk.extend(indices.by_ref().take(INTERLEAVE * C::LANE_COUNT));
        let decompress = match chunk.len().div_ceil(C::LANE_COUNT) {
            0 => return invalid_indices,
            1 => decompress_chunk::<C, 1>,
            2 => decompress_chunk::<C, 2>,
            3 => decompress_chunk::<C, 3>,
            _ => decompress_chunk::<C, INTERLEAVE>,
        };
        let invalid_masks = decompress(cpu, encodings, &chunk, rows, roots.as_deref_mut());
        for (offset, &index) in chunk.iter().enumerate() {
            if invalid_masks[offset / C::LANE_COUNT] >> (offset % C::LANE_COUNT) & 1 == 1 {
                invalid_indices.push(index);
            }
        }
    }
}

/// Step 1 of decoding. Returns `s`, and the lanes in which `words` is odd or not below p.
#[inline(always)]
pub(crate) fn parse_encodings<C: Cpu>(words: [C::Vector; 4]) -> (Field<C>, Mask) {
    let s = Field::<C>::from_words(words);
    let mut invalid_mask = words[0].test_bits(s.get_cpu().splat(1));
    let canonical = s.to_words();
    for index in 0..4 {
        let difference = canonical[index] - words[index];
        invalid_mask |= difference.test_bits(difference);
    }
    (s, invalid_mask)
}

/// Decodes the `N` vectors of `encodings` at `indices`, and returns the invalid lanes of each.
fn decompress_chunk<C: Cpu, const N: usize>(
    cpu: C,
    encodings: &[PointBytes],
    indices: &[usize],
    rows: &mut [AffineRow],
    mut roots: Option<&mut [Row<1>]>,
) -> [Mask; INTERLEAVE] {
    let mut words = [Row([[0; 4]]); INTERLEAVE * MAX_LANE_COUNT];
    for (row, &index) in words.iter_mut().zip(indices) {
        row.0[0] = read_words(&encodings[index]);
    }
    cpu.run(
        #[inline(always)]
        || {
            let (zero, one) = (Field::splat(cpu, ZERO), Field::splat(cpu, ONE));
            let mut states = [([zero; 4], 0); N];
            let mut radicands = [zero; N];
            for block in 0..N {
                let offsets = get_block_indices(block * C::LANE_COUNT, indices.len());
                let (s, invalid_mask) = parse_encodings::<C>(cpu.gather(&words, &offsets, 0));
                // Step 2, up to the square root.
                let s_squared = s.square();
                let u1 = (one.widen() - s_squared).reduce();
                let u2 = (one.widen() + s_squared).reduce();
                let u2_squared = u2.square();
                let v =
                    (-(Field::splat(cpu, CURVE_D) * u1.square().reduce() + u2_squared)).reduce();
                radicands[block] = v.multiply(u2_squared.reduce());
                states[block] = ([s, u1, u2, v], invalid_mask);
            }
            let powers = raise_to_p58(&radicands);
            let mut invalid_masks = [0; INTERLEAVE];
            for block in 0..N {
                let ([s, u1, u2, v], mut invalid_mask) = states[block];
                let (inverse_root, square_mask) =
                    finish_inverse_root(radicands[block], powers[block]);
                let x_denominator = inverse_root.multiply(u2);
                let y_denominator = inverse_root.multiply(x_denominator).multiply(v);
                let half_x = s * x_denominator;
                let x = (half_x + half_x).reduce().abs();
                let y = u1.multiply(y_denominator);
                // Step 3.
                invalid_mask |= !square_mask | x.multiply(y).is_negative() | y.is_zero();
                let (x, y) = (
                    x.replace_lanes(invalid_mask, zero),
                    y.replace_lanes(invalid_mask, one),
                );
                let offsets = get_block_indices(block * C::LANE_COUNT, indices.len());
                let targets = offsets.map(|offset| indices[offset]);
                store_affine(x, y, rows, &targets);
                if let Some(roots) = &mut roots {
                    let factor = Field::splat(cpu, INVERSE_SQRT_A_MINUS_D);
                    let root = v.multiply(x_denominator).multiply(factor).abs();
                    cpu.scatter(root.to_words(), roots, &targets, 0);
                }
                invalid_masks[block] = invalid_mask;
            }
            invalid_masks
        },
    )
}

/// Given `power` = `radicand`^((p − 5)/8), returns ±1/√`radicand` and the lanes in which `radicand`
/// is a nonzero square. The root of zero is zero. Neither caller depends on the sign.
#[inline(always)]
pub(crate) fn finish_inverse_root<C: Cpu>(radicand: Field<C>, power: Field<C>) -> (Field<C>, Mask) {
    let cpu = radicand.get_cpu();
    let one = Field::splat(cpu, ONE).widen();
    // radicand^((p − 1)/4) is ±1 for a nonzero square, and ±√−1 or 0 otherwise.
    let check = power.square().reduce() * radicand;
    let (plus_mask, minus_mask) = (
        (check - one).reduce().is_zero(),
        (check + one).reduce().is_zero(),
    );
    let rotated = power.multiply(Field::splat(cpu, SQRT_MINUS_ONE));
    (
        power.replace_lanes(minus_mask, rotated),
        plus_mask | minus_mask,
    )
}

pub(crate) fn compress<C: Cpu>(cpu: C, rows: &Rows<'_>) -> Vec<PointBytes> {
    let mut encodings = Vec::with_capacity(rows.len());
    for start in (0..rows.len()).step_by(INTERLEAVE * C::LANE_COUNT) {
        let chunk = rows.slice(start..rows.len().min(start + INTERLEAVE * C::LANE_COUNT));
        let mut words = [Row([[0; 4]]); INTERLEAVE * MAX_LANE_COUNT];
        if chunk.len() <= C::LANE_COUNT {
            compress_chunk::<C, 1>(cpu, &chunk, &mut words);
        } else {
            compress_chunk::<C, INTERLEAVE>(cpu, &chunk, &mut words);
        }
        encodings.extend(words[..chunk.len()].iter().map(|row| write_words(row.0[0])));
    }
    encodings
}

/// Encodes 1 to `8·N` points into the first rows of `words`.
fn compress_chunk<C: Cpu, const N: usize>(cpu: C, rows: &Rows<'_>, words: &mut [Row<1>]) {
    cpu.run(
        #[inline(always)]
        || {
            let zero = Field::splat(cpu, ZERO);
            let mut states = [[zero; 6]; N];
            let mut radicands = [zero; N];
            for block in 0..N {
                let point = rows.load(cpu, &get_block_indices(block * C::LANE_COUNT, rows.len()));
                let (x, y) = (point.x.reduce(), point.y.reduce());
                let u1 = (point.z + point.y)
                    .reduce()
                    .multiply((point.z - point.y).reduce());
                let u2 = x.multiply(y);
                radicands[block] = u1.multiply(u2.square().reduce());
                states[block] = [x, y, point.z.reduce(), point.t.reduce(), u1, u2];
            }
            let powers = raise_to_p58(&radicands);
            for block in 0..N {
                let [x, y, z, t, u1, u2] = states[block];
                let (inverse_root, _) = finish_inverse_root(radicands[block], powers[block]);
                let (denominator_1, denominator_2) =
                    (inverse_root.multiply(u1), inverse_root.multiply(u2));
                let z_inverse = denominator_1.multiply(denominator_2).multiply(t);
                let rotation_mask = t.multiply(z_inverse).is_negative();
                let sqrt_minus_one = Field::splat(cpu, SQRT_MINUS_ONE);
                let (x, y) = (
                    x.replace_lanes(rotation_mask, y.multiply(sqrt_minus_one)),
                    y.replace_lanes(rotation_mask, x.multiply(sqrt_minus_one)),
                );
                let rotated_denominator =
                    denominator_1.multiply(Field::splat(cpu, INVERSE_SQRT_A_MINUS_D));
                let denominator = denominator_2.replace_lanes(rotation_mask, rotated_denominator);
                let y = y.negate_lanes(x.multiply(z_inverse).is_negative());
                let s = denominator.multiply((z.widen() - y.widen()).reduce()).abs();
                cpu.scatter(
                    s.to_words(),
                    words,
                    &get_block_indices(block * C::LANE_COUNT, rows.len()),
                    0,
                );
            }
        },
    );
}

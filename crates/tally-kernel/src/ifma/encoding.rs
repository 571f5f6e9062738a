//! The ristretto255 encoding and decoding of RFC 9496, sections 4.3.1 and 4.3.2.
//!
//! Both are dominated by one inverse square root, a chain of 251 dependent squarings, so several
//! vectors are processed together to keep the multipliers busy.

use super::curve::CURVE_D;
use super::field::{Field, Limbs, ONE, SQRT_MINUS_ONE, ZERO};
use super::power::raise_to_p58;
use super::rows::{AFFINE_IDENTITY, AffineRow, Rows, get_block_indices, store_affine};
use super::simd::{Ifma, LANE_COUNT, Mask, Row};
use crate::PointBytes;

/// The number of vectors whose square roots are computed together.
const INTERLEAVE: usize = 4;
/// 1/√(−1 − d).
const INVERSE_SQRT_A_MINUS_D: Limbs = [
    0xfdaa805d40ea,
    0x2eb482e57d339,
    0x7610274bc58,
    0x6510b613dc8ff,
    0x786c8905cfaff,
];

/// Returns the points, and the indices of the invalid encodings, which decode to the identity.
pub(crate) fn decompress(cpu: Ifma, encodings: &[PointBytes]) -> (Rows<'static>, Vec<usize>) {
    let mut rows = vec![AFFINE_IDENTITY; encodings.len()];
    let mut invalid_indices = Vec::new();
    let chunk_length = INTERLEAVE * LANE_COUNT;
    let chunks = encodings
        .chunks(chunk_length)
        .zip(rows.chunks_mut(chunk_length));
    for (chunk_index, (encodings, rows)) in chunks.enumerate() {
        let valid_bits = match encodings.len().div_ceil(LANE_COUNT) {
            1 => decompress_chunk::<1>(cpu, encodings, rows),
            2 => decompress_chunk::<2>(cpu, encodings, rows),
            3 => decompress_chunk::<3>(cpu, encodings, rows),
            _ => decompress_chunk::<INTERLEAVE>(cpu, encodings, rows),
        };
        let invalid_offsets = (0..encodings.len()).filter(|offset| valid_bits >> offset & 1 == 0);
        invalid_indices.extend(invalid_offsets.map(|offset| chunk_index * chunk_length + offset));
    }
    (Rows::Affine(rows.into()), invalid_indices)
}

/// Decodes 1 to `8·N` encodings. Bit `i` of the result tells whether encoding `i` is valid.
fn decompress_chunk<const N: usize>(
    cpu: Ifma,
    encodings: &[PointBytes],
    rows: &mut [AffineRow],
) -> u64 {
    let mut words = [Row([[0; 4]]); INTERLEAVE * LANE_COUNT];
    for (row, encoding) in words.iter_mut().zip(encodings) {
        row.0[0] = std::array::from_fn(|index| u64::from_le_bytes(encoding.as_chunks().0[index]));
    }
    cpu.run(
        #[inline(always)]
        || {
            let (zero, one) = (Field::splat(cpu, ZERO), Field::splat(cpu, ONE));
            let mut states = [([zero; 4], 0); N];
            let mut radicands = [zero; N];
            for block in 0..N {
                let input = cpu.gather(
                    &words,
                    &get_block_indices(block * LANE_COUNT, rows.len()),
                    0,
                );
                let s = Field::from_words(input);
                // Step 1: the input must be below p, which also clears bit 255, and even.
                let mut invalid_mask = input[0].test_bits(cpu.splat(1));
                let canonical = s.to_words();
                for index in 0..4 {
                    let difference = canonical[index] - input[index];
                    invalid_mask |= difference.test_bits(difference);
                }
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
            let mut valid_bits = 0;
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
                store_affine(
                    x,
                    y,
                    rows,
                    &get_block_indices(block * LANE_COUNT, rows.len()),
                );
                valid_bits |= u64::from(!invalid_mask) << (block * LANE_COUNT);
            }
            valid_bits
        },
    )
}

/// Given `power` = `radicand`^((p − 5)/8), returns ±1/√`radicand` and the lanes in which `radicand`
/// is a nonzero square. The root of zero is zero. Neither caller depends on the sign.
#[inline(always)]
fn finish_inverse_root(radicand: Field, power: Field) -> (Field, Mask) {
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

pub(crate) fn compress(cpu: Ifma, rows: &Rows<'_>) -> Vec<PointBytes> {
    let mut encodings = Vec::with_capacity(rows.len());
    for start in (0..rows.len()).step_by(INTERLEAVE * LANE_COUNT) {
        let chunk = rows.slice(start..rows.len().min(start + INTERLEAVE * LANE_COUNT));
        let mut words = [Row([[0; 4]]); INTERLEAVE * LANE_COUNT];
        if chunk.len() <= LANE_COUNT {
            compress_chunk::<1>(cpu, &chunk, &mut words);
        } else {
            compress_chunk::<INTERLEAVE>(cpu, &chunk, &mut words);
        }
        encodings.extend(words[..chunk.len()].iter().map(|row| -> PointBytes {
            let bytes = row.0[0].map(u64::to_le_bytes);
            std::array::from_fn(|index| bytes.as_flattened()[index])
        }));
    }
    encodings
}

/// Encodes 1 to `8·N` points into the first rows of `words`.
fn compress_chunk<const N: usize>(cpu: Ifma, rows: &Rows<'_>, words: &mut [Row<1>]) {
    cpu.run(
        #[inline(always)]
        || {
            let zero = Field::splat(cpu, ZERO);
            let mut states = [[zero; 6]; N];
            let mut radicands = [zero; N];
            for block in 0..N {
                let point = rows.load(cpu, &get_block_indices(block * LANE_COUNT, rows.len()));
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
                    &get_block_indices(block * LANE_COUNT, rows.len()),
                    0,
                );
            }
        },
    );
}

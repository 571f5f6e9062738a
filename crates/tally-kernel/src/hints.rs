//! Decompression without square roots, given a hint for each group of four encodings.
//!
//! The only root that decoding `s` needs is `t = √a`, where `a = s⁴ + 486662·s² + 1`. Then
//! `x = |2·s / (t·√(−1 − d))|` and `y = (1 − s²) / (1 + s²)`. The hint of a group is the sum of its
//! four even roots, and each root is a rational function of that sum and the four `a`. This is the
//! multiple point compression of Khabbazian, Gulliver and Bhargava.
//!
//! Every recovered root is squared and compared with its `a`, so correctness rests neither on the
//! hint nor on those functions. A group that fails any check is decoded again with square roots,
//! and only that decoding calls an encoding invalid.

use crate::PointBytes;
use crate::cpu::{Cpu, Indices, LANES, MAX_LANE_COUNT, Mask, Row};
use crate::encoding::{INVERSE_SQRT_A_MINUS_D, decompress_selected, parse_encodings};
use crate::field::{Field, ONE, ZERO};
use crate::power::invert_all;
use crate::rows::{
    AFFINE_IDENTITY, AffineRow, Rows, list_blocks, read_words, store_affine, write_words,
};

/// The number of consecutive encodings that share a [`Hint`].
pub const HINT_GROUP_SIZE: usize = 4;

/// A field element that replaces the square roots of [`HINT_GROUP_SIZE`] encodings.
pub type Hint = [u8; 32];

/// The value that stands for an unknown hint, and costs no attempt to use it.
pub const MISSING_HINT: Hint = [0; 32];

/// The number of vectors of groups that share one inversion. Their state takes 330 kB.
const CHUNK_BLOCK_COUNT: usize = 64;

/// p − 1, the even root for the identity's encoding, which also pads the last group.
const IDENTITY_ROOT: Row<1> = Row([[u64::MAX - 19, u64::MAX, u64::MAX, u64::MAX >> 1]]);

/// Like [`crate::encoding::decompress`], and replaces each of `hints` that was of no use.
pub(crate) fn decompress_hinted<C: Cpu>(
    cpu: C,
    encodings: &[PointBytes],
    hints: &mut [Hint],
) -> (Rows<'static>, Vec<usize>) {
    let mut rows = vec![AFFINE_IDENTITY; HINT_GROUP_SIZE * hints.len()];
    let (hinted_groups, mut failed_groups): (Vec<_>, Vec<_>) =
        (0..hints.len()).partition(|&group| hints[group] != MISSING_HINT);
    for groups in hinted_groups.chunks(CHUNK_BLOCK_COUNT * C::LANE_COUNT) {
        decode_groups(cpu, encodings, hints, groups, &mut rows, &mut failed_groups);
    }
    let mut invalid_indices = Vec::new();
    if !failed_groups.is_empty() {
        failed_groups.sort_unstable();
        let mut roots = vec![IDENTITY_ROOT; rows.len()];
        let indices = (failed_groups.iter())
            .flat_map(|group| HINT_GROUP_SIZE * group..HINT_GROUP_SIZE * (group + 1))
            .filter(|&index| encodings.get(index).is_some_and(|bytes| *bytes != [0; 32]));
        invalid_indices = decompress_selected(cpu, encodings, indices, &mut rows, Some(&mut roots));
        sum_roots(cpu, &roots, &failed_groups, hints);
    }
    rows.truncate(encodings.len());
    (Rows::Affine(rows.into()), invalid_indices)
}

/// Returns the index of point `member` of the group `groups[block[lane]]`, for each lane.
#[inline(always)]
fn get_member_indices<C: Cpu>(groups: &[usize], block: &Indices, member: usize) -> Indices {
    let mut indices = [0; MAX_LANE_COUNT];
    for lane in 0..C::LANE_COUNT {
        indices[lane] = HINT_GROUP_SIZE * groups[block[lane]] + member;
    }
    indices
}

/// Sets the hint of each of `groups` to the sum of its `roots`.
fn sum_roots<C: Cpu>(cpu: C, roots: &[Row<1>], groups: &[usize], hints: &mut [Hint]) {
    cpu.run(
        #[inline(always)]
        || {
            for block in list_blocks::<C>(groups.len()) {
                let mut sum = Field::splat(cpu, ZERO).widen();
                for member in 0..HINT_GROUP_SIZE {
                    let indices = get_member_indices::<C>(groups, &block, member);
                    sum = sum + Field::from_words(cpu.gather(roots, &indices, 0)).widen();
                }
                let words = sum.reduce().to_rows();
                for lane in 0..C::LANE_COUNT {
                    hints[groups[block[lane]]] = write_words(words[lane].0[0]);
                }
            }
        },
    );
}

/// Stores the points of `groups` in `rows`. A group that fails a check gets identities instead, and
/// is appended to `failed_groups`.
fn decode_groups<C: Cpu>(
    cpu: C,
    encodings: &[PointBytes],
    hints: &[Hint],
    groups: &[usize],
    rows: &mut [AffineRow],
    failed_groups: &mut Vec<usize>,
) {
    let capacity = HINT_GROUP_SIZE * groups.len().div_ceil(C::LANE_COUNT);
    let mut fractions = Fractions {
        numerators: Vec::with_capacity(capacity),
        denominators: Vec::with_capacity(capacity),
    };
    let mut failure_masks = Vec::new();
    for block in list_blocks::<C>(groups.len()) {
        let mut inputs = [Row([[0; 4]; HINT_GROUP_SIZE + 1]); MAX_LANE_COUNT];
        for lane in 0..C::LANE_COUNT {
            let (group, [members @ .., hint]) = (groups[block[lane]], &mut inputs[lane].0);
            for (words, bytes) in members
                .iter_mut()
                .zip(&encodings[HINT_GROUP_SIZE * group..])
            {
                *words = read_words(bytes);
            }
            *hint = read_words(&hints[group]);
        }
        failure_masks.push(cpu.run(
            #[inline(always)]
            || fractions.append_groups(cpu, &inputs),
        ));
    }
    invert_all(cpu, &mut fractions.denominators);
    cpu.run(
        #[inline(always)]
        || {
            let one = Field::splat(cpu, ONE).widen();
            for (block_index, block) in list_blocks::<C>(groups.len()).enumerate() {
                for member in 0..HINT_GROUP_SIZE {
                    let index = HINT_GROUP_SIZE * block_index + member;
                    let ([x, y], inverse) =
                        (&fractions.numerators[index], fractions.denominators[index]);
                    let x = (*x * inverse).double().reduce().abs();
                    let y = ((*y * inverse).double() - one).reduce();
                    failure_masks[block_index] |= x.multiply(y).is_negative() | y.is_zero();
                    store_affine(x, y, rows, &get_member_indices::<C>(groups, &block, member));
                }
            }
        },
    );
    for (index, &group) in groups.iter().enumerate() {
        if failure_masks[index / C::LANE_COUNT] >> (index % C::LANE_COUNT) & 1 == 1 {
            rows[HINT_GROUP_SIZE * group..][..HINT_GROUP_SIZE].fill(AFFINE_IDENTITY);
            failed_groups.push(group);
        }
    }
}

/// Points whose coordinates await a division.
struct Fractions<C: Cpu> {
    /// Of x/2 and of (y + 1)/2.
    numerators: Vec<[Field<C>; 2]>,
    /// Never zero, which would corrupt every other inverse.
    denominators: Vec<Field<C>>,
}

impl<C: Cpu> Fractions<C> {
    /// Appends the points of one group in each lane. Each of `inputs` has four encodings and a hint.
    /// Returns the lanes that failed a check.
    #[inline(always)]
    fn append_groups(&mut self, cpu: C, inputs: &[Row<{ HINT_GROUP_SIZE + 1 }>]) -> Mask {
        const HALF_COEFFICIENT: u64 = 486_662 / 2;
        let one = Field::splat(cpu, ONE);
        let offset = Field::splat(cpu, [HALF_COEFFICIENT, 0, 0, 0, 0]).widen();
        let excess = Field::splat(cpu, [HALF_COEFFICIENT.pow(2) - 1, 0, 0, 0, 0]).widen();
        let mut failure_mask = 0;
        let [mut s, mut y_denominators, mut radicands] = [[one; HINT_GROUP_SIZE]; 3];
        for member in 0..HINT_GROUP_SIZE {
            let (value, invalid_mask) = parse_encodings::<C>(cpu.gather(inputs, &LANES, member));
            let square = value.square();
            s[member] = value;
            y_denominators[member] = (square + one.widen()).reduce();
            radicands[member] = ((square + offset).reduce().square() - excess).reduce();
            failure_mask |= invalid_mask;
        }

        // Each step finds one root as a fraction, and multiplies the other roots by its denominator.
        let mut sum = Field::from_words(cpu.gather(inputs, &LANES, HINT_GROUP_SIZE));
        let mut scale = Field::splat(cpu, INVERSE_SQRT_A_MINUS_D);
        for member in 0..HINT_GROUP_SIZE {
            let mut root = sum;
            if member + 1 < HINT_GROUP_SIZE {
                let denominator;
                (root, denominator) = solve_first_root(sum, &radicands[member..]);
                let factor = denominator.square().reduce();
                for radicand in &mut radicands[member..] {
                    *radicand = radicand.multiply(factor);
                }
                sum = (sum * denominator - root.widen()).reduce();
                scale = scale.multiply(denominator);
            }
            // A zero denominator above makes the radicand zero, so the root fails one of these checks.
            let denominator = root.multiply(y_denominators[member]);
            failure_mask |= denominator.is_zero()
                | !(root.square() - radicands[member].widen())
                    .reduce()
                    .is_zero();
            let x_numerator = s[member].multiply(scale).multiply(y_denominators[member]);
            self.numerators.push([x_numerator, root]);
            self.denominators
                .push(denominator.replace_lanes(failure_mask, one));
        }
        failure_mask
    }
}

/// Given the `sum` of the roots of 2 to 4 `radicands`, returns the first root as a numerator and a
/// denominator. `e1`, `e2` and `e3` are the elementary symmetric polynomials of the other radicands.
#[inline(always)]
fn solve_first_root<C: Cpu>(sum: Field<C>, radicands: &[Field<C>]) -> (Field<C>, Field<C>) {
    let sum_squared = sum.square().reduce();
    let c = sum_squared.widen() + radicands[0].widen();
    let mut e1 = radicands[1].widen();
    for radicand in &radicands[2..] {
        e1 = e1 + radicand.widen();
    }
    let u = (c - e1).reduce();
    if radicands.len() == 2 {
        return (u, sum.widen().double().reduce());
    }
    let b = sum_squared.multiply(radicands[0]);
    let pair_product = radicands[1].multiply(radicands[2]);
    let mut e2 = pair_product;
    if let Some(&last) = radicands.get(3) {
        e2 = (e2.widen() + (radicands[1].widen() + radicands[2].widen()).reduce() * last).reduce();
    }
    let u_squared = u.square().reduce();
    let v = (u_squared.widen() + b.shift_left(2) - e2.shift_left(2)).reduce();
    let Some(&last) = radicands.get(3) else {
        return (v, (sum * u).double().double().reduce());
    };
    let e3 = pair_product.multiply(last);
    let cross_term = (u_squared * b - e3 * c.double().double().reduce()).reduce();
    let half_denominator = (sum * (u * v - e3.shift_left(4)).reduce())
        .double()
        .double();
    (
        (v.square() + cross_term.shift_left(4)).reduce(),
        half_denominator.double().reduce(),
    )
}

//! Operations that compute each output point independently, with one in each lane.

use crate::cpu::{Cpu, LANES, MAX_LANE_COUNT, Mask};
use crate::curve::Extended;
use crate::rows::{
    AFFINE_IDENTITY, EXTENDED_IDENTITY, Rows, list_blocks, load_affine, load_extended,
    store_completed, store_extended,
};

/// Adds or subtracts `addends[i]` to or from `rows[i]`. The lengths must be equal.
pub(crate) fn add_each<C: Cpu>(cpu: C, rows: &mut Rows<'_>, addends: &Rows<'_>, is_negated: bool) {
    let negation_mask = if is_negated { Mask::MAX } else { 0 };
    let mut sums = rows.take_extended(cpu);
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(sums.len()) {
                let points = load_extended(cpu, &sums, &indices);
                let sum = match addends {
                    Rows::Affine(addends) => points.add_affine(
                        load_affine(cpu, addends, &indices).to_addend(),
                        negation_mask,
                    ),
                    Rows::Extended(addends) => {
                        let addend = load_extended(cpu, addends, &indices);
                        points.add_projective(addend.to_addend(), addend.z.reduce(), negation_mask)
                    }
                };
                store_completed(sum, &mut sums, &indices);
            }
        },
    );
    *rows = Rows::Extended(sums.into());
}

/// Returns the sum of each of `sequences`. Those of similar length share a vector.
pub(crate) fn sum_sequences<C: Cpu>(cpu: C, sequences: &[Rows<'_>]) -> Rows<'static> {
    let sequences: Vec<_> = sequences.iter().map(|rows| rows.to_affine(cpu)).collect();
    let mut order: Vec<_> = (0..sequences.len()).collect();
    order.sort_by_key(|&index| sequences[index].len());
    let mut sums = vec![EXTENDED_IDENTITY; sequences.len()];
    cpu.run(
        #[inline(always)]
        || {
            for block in list_blocks::<C>(order.len()) {
                let indices = block.map(|rank| order[rank]);
                let mut sum = Extended::identity(cpu);
                let mut rows = [AFFINE_IDENTITY; MAX_LANE_COUNT];
                for step in 0..sequences[indices[C::LANE_COUNT - 1]].len() {
                    for lane in 0..C::LANE_COUNT {
                        rows[lane] =
                            *(sequences[indices[lane]].get(step)).unwrap_or(&AFFINE_IDENTITY);
                    }
                    let addend = load_affine(cpu, &rows, &LANES).to_addend();
                    sum = sum.add_affine(addend, 0).to_extended();
                }
                store_extended(sum, &mut sums, &indices);
            }
        },
    );
    Rows::Extended(sums.into())
}

/// The four points that represent the identity are exactly those with x·y = 0.
pub(crate) fn get_identity_flags<C: Cpu>(cpu: C, rows: &Rows<'_>) -> Vec<bool> {
    let mut flags = vec![false; rows.len()];
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(rows.len()) {
                let mask = rows.load(cpu, &indices).t.reduce().is_zero();
                for lane in 0..C::LANE_COUNT {
                    flags[indices[lane]] = mask >> lane & 1 == 1;
                }
            }
        },
    );
    flags
}

//! Operations that treat each point of a sequence independently.

use crate::cpu::{Cpu, Mask};
use crate::rows::{Rows, list_blocks, load_affine, load_extended, store_completed};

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

//! Fingerprints of points, and the pseudorandom walks that they steer.
//!
//! A fingerprint is 64 bits of |x·y|. Adding a 4-torsion point maps (x, y) to (−x, −y) or
//! ±(y, x)·√−1, which changes only the sign of x·y, so it is the same for all four representatives.

use crate::cpu::{Cpu, MAX_LANE_COUNT};
use crate::curve::Extended;
use crate::field::Field;
use crate::power::invert_with_buffer;
use crate::rows::{Rows, append_addends, list_blocks, load_addend, load_extended, store_extended};

/// Computes the fingerprints of vectors of points, with one inversion for all.
struct Fingerprinter<C: Cpu> {
    cpu: C,
    numerators: Vec<Field<C>>,
    denominators: Vec<Field<C>>,
    prefixes: Vec<Field<C>>,
}

impl<C: Cpu> Fingerprinter<C> {
    fn new(cpu: C, point_count: usize) -> Self {
        let [numerators, denominators, prefixes] =
            [(); 3].map(|()| Vec::with_capacity(point_count.div_ceil(C::LANE_COUNT)));
        Self {
            cpu,
            numerators,
            denominators,
            prefixes,
        }
    }

    #[inline(always)]
    fn push_points(&mut self, points: &Extended<C>) {
        self.numerators.push(points.t.reduce());
        self.denominators.push(points.z.reduce());
    }

    /// Removes the pushed points, and writes their fingerprints to `output`.
    #[inline(always)]
    fn drain_fingerprints(&mut self, output: &mut [u64]) {
        invert_with_buffer(self.cpu, &mut self.denominators, &mut self.prefixes);
        for (index, output) in output.chunks_mut(C::LANE_COUNT).enumerate() {
            let product = self.numerators[index].multiply(self.denominators[index]);
            for (fingerprint, row) in output.iter_mut().zip(&product.abs().to_rows()) {
                *fingerprint = row.0[0][1];
            }
        }
        self.numerators.clear();
        self.denominators.clear();
    }
}

/// Returns the fingerprint of `rows[i] + addends[i]` for every `i`.
pub(crate) fn compute_fingerprints<C: Cpu>(
    cpu: C,
    rows: &Rows<'_>,
    addends: &Rows<'_>,
) -> Vec<u64> {
    let mut fingerprints = vec![0; rows.len()];
    let mut fingerprinter = Fingerprinter::new(cpu, rows.len());
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(rows.len()) {
                let (point, addend) = (rows.load(cpu, &indices), addends.load(cpu, &indices));
                let sum = point.add_projective(addend.to_addend(), addend.z.reduce(), 0);
                fingerprinter.push_points(&sum.to_extended());
            }
            fingerprinter.drain_fingerprints(&mut fingerprints);
        },
    );
    fingerprints
}

/// See [`crate::Points::advance_walks`]. The points stay in vectors between the steps.
pub(crate) fn advance_walks<C: Cpu>(
    cpu: C,
    rows: &mut Rows<'_>,
    jumps: &Rows<'_>,
    step_count: u64,
    visit: &mut dyn FnMut(&[u64]),
) {
    let mut table = Vec::new();
    append_addends(cpu, &jumps.to_affine(cpu), &mut table);
    let mut output = rows.take_extended(cpu);
    let mut fingerprints = vec![0; output.len().next_multiple_of(C::LANE_COUNT)];
    let mut fingerprinter = Fingerprinter::new(cpu, output.len());
    let mut vectors = Vec::with_capacity(fingerprints.len() / C::LANE_COUNT);
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(output.len()) {
                let points = load_extended(cpu, &output, &indices);
                fingerprinter.push_points(&points);
                vectors.push(points);
            }
            for _ in 0..step_count {
                fingerprinter.drain_fingerprints(&mut fingerprints);
                visit(&fingerprints[..output.len()]);
                for (points, fingerprints) in vectors
                    .iter_mut()
                    .zip(fingerprints.chunks_exact(C::LANE_COUNT))
                {
                    let mut indices = [0; MAX_LANE_COUNT];
                    for lane in 0..C::LANE_COUNT {
                        indices[lane] = fingerprints[lane] as usize & (table.len() - 1);
                    }
                    *points = points
                        .add_affine(load_addend(cpu, &table, &indices), 0)
                        .to_extended();
                    fingerprinter.push_points(points);
                }
            }
            for (indices, points) in list_blocks::<C>(output.len()).zip(&vectors) {
                store_extended(*points, &mut output, &indices);
            }
        },
    );
    *rows = Rows::Extended(output.into());
}

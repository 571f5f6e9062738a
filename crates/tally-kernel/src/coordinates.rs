//! Points as affine coordinates, for local caches. Neither direction needs a square root.

use crate::backend::dispatch;
use crate::cpu::{Cpu, Row};
use crate::curve::CURVE_D;
use crate::field::{Field, ONE};
use crate::rows::{AffineRow, Rows, list_blocks, load_affine, read_words, write_words};
use crate::{Backend, PointBatch, Points};

/// x and y of one of the four curve points that represent an element, so this is not canonical.
pub type Coordinates = [[u8; 32]; 2];

impl Points<'_> {
    /// Returns the coordinates, which every backend can read.
    pub fn export_coordinates(&self) -> Vec<Coordinates> {
        let rows = dispatch!(self.backend, |cpu| self.rows.to_affine(cpu));
        rows.iter().map(|row| row.0.map(write_words)).collect()
    }
}

impl Backend {
    /// Reverses [`Points::export_coordinates`], or returns `None` if a point is not on the curve.
    /// That detects corruption, but not a chosen point outside the group: the input must be trusted.
    pub fn import_coordinates(self, coordinates: &[Coordinates]) -> Option<PointBatch> {
        let rows: Vec<_> = coordinates
            .iter()
            .map(|[x, y]| Row([read_words(x), read_words(y)]))
            .collect();
        dispatch!(self, |cpu| are_on_curve(cpu, &rows))
            .then(|| self.wrap_rows(Rows::Affine(rows.into())))
    }
}

fn are_on_curve<C: Cpu>(cpu: C, rows: &[AffineRow]) -> bool {
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(rows.len()) {
                let point = load_affine(cpu, rows, &indices);
                let y_squared = Field::splat(cpu, CURVE_D) * point.t.reduce().square().reduce()
                    + point.x.reduce().square()
                    + Field::splat(cpu, ONE).widen();
                let valid_mask = (y_squared - point.y.reduce().square()).reduce().is_zero();
                if (valid_mask.trailing_ones() as usize) < C::LANE_COUNT {
                    return false;
                }
            }
            true
        },
    )
}

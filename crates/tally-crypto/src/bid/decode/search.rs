//! The giant steps: a search of one lane's elements, in order of their number of bids.
//!
//! A [`BabyTable`] covers a cube of digit vectors. The search tiles the digit space with that cube,
//! and shell `s` is the set of cubes whose coordinates sum to `s`. Once shells `0..s` are searched,
//! every unsolved element holds at least `s·side` bids.

use std::iter::repeat_n;

use tally_kernel::{PointBatch, Points};

use super::multiples::{BaseMultiples, visit_fingerprints};
use super::table::BabyTable;
use crate::bid::BidLayout;

/// The state of one lane's search.
pub(super) struct LaneSearch<'a> {
    layout: BidLayout,
    base_multiples: &'a BaseMultiples,
    elements: Points<'a>,
    /// The discrete logarithm of each solved element.
    pub(super) plaintexts: Vec<Option<u128>>,
    /// `−cube·row_stride·G` for the cubes of the longest row so far, with the current table.
    row_steps: PointBatch,
}

impl<'a> LaneSearch<'a> {
    pub(super) fn new(
        layout: BidLayout,
        base_multiples: &'a BaseMultiples,
        elements: &'a Points<'_>,
    ) -> Self {
        let elements = elements.to_backend(base_multiples.get_backend());
        let identity_flags = elements.get_identity_flags().into_iter();
        Self {
            layout,
            base_multiples,
            plaintexts: identity_flags
                .map(|is_identity| is_identity.then_some(0))
                .collect(),
            row_steps: elements.select([]),
            elements,
        }
    }

    /// Looks for every unsolved element in `shell`. Returns the number of giant steps taken.
    /// Successive calls with one table must pass the shells in order, starting at 0.
    pub(super) fn search_shell(&mut self, table: &BabyTable, shell: u64) -> u64 {
        let strides: Vec<u128> = self
            .layout
            .digit_weights()
            .map(|weight| u128::from(weight) * u128::from(table.side()))
            .collect();
        // Along a row, the second coordinate rises and the first falls.
        let row_stride = strides.get(1).map_or(0, |second| second - strides[0]);
        let mut row_step = self.elements.get_backend().create_identities(1);
        if shell == 0 {
            self.row_steps = row_step;
        } else if row_stride > 0 {
            row_step.subtract_each(
                &self
                    .base_multiples
                    .multiply_base([u128::from(shell) * row_stride]),
            );
            self.row_steps.append(&row_step);
        }

        // Every row is searched for every unsolved element, from that element minus its first corner.
        let rows = list_rows(&strides, shell);
        let unsolved: Vec<usize> = (0..self.plaintexts.len())
            .filter(|&index| self.plaintexts[index].is_none())
            .collect();
        let corners = self
            .base_multiples
            .multiply_base(rows.iter().map(|row| row.0));
        let mut starts = self.elements.select(
            unsolved
                .iter()
                .flat_map(|&index| repeat_n(index, rows.len())),
        );
        let row_indices = (0..rows.len()).cycle().take(starts.len());
        starts.subtract_each(&corners.select(row_indices.clone()));
        let row_lengths: Vec<usize> = row_indices.map(|row| rows[row].1 as usize).collect();

        let mut candidates = Vec::new();
        visit_fingerprints(
            &starts,
            &self.row_steps,
            &row_lengths,
            |start, cube, fingerprint| {
                for offset in table.find_candidates(fingerprint) {
                    let corner = rows[start % rows.len()].0 + cube as u128 * row_stride;
                    candidates.push((unsolved[start / rows.len()], corner + offset));
                }
            },
        );
        self.confirm_candidates(&candidates);
        row_lengths.iter().sum::<usize>() as u64
    }

    /// Records each `(element index, plaintext)` pair for which the element is `plaintext·G`.
    fn confirm_candidates(&mut self, candidates: &[(usize, u128)]) {
        let mut differences = self
            .base_multiples
            .multiply_base(candidates.iter().map(|pair| pair.1));
        differences.subtract_each(&self.elements.select(candidates.iter().map(|pair| pair.0)));
        for (&(index, plaintext), is_equal) in
            candidates.iter().zip(differences.get_identity_flags())
        {
            if is_equal {
                self.plaintexts[index] = Some(plaintext);
            }
        }
    }
}

/// Returns the first corner and the cube count of each row of `shell`. A row fixes every coordinate
/// but the first two. `strides` holds the plaintext distance between cubes along each coordinate.
pub(super) fn list_rows(strides: &[u128], shell: u64) -> Vec<(u128, u64)> {
    match strides {
        [] => Vec::new(),
        [first] => vec![(u128::from(shell) * first, 1)],
        [first, _] => vec![(u128::from(shell) * first, shell + 1)],
        [lower @ .., last] => (0..=shell)
            .flat_map(|coordinate| {
                let rows = list_rows(lower, shell - coordinate).into_iter();
                rows.map(move |(corner, cube_count)| {
                    (corner + u128::from(coordinate) * last, cube_count)
                })
            })
            .collect(),
    }
}
